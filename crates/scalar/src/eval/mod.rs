//! Evaluates an expression for many rows at once, one operation after another.
//!
//! Every part of an expression is evaluated for every row, which keeps the loops tight. `AND`, `CASE` and the like can
//! still guard their operands because failures are values: [`logic`] drops those that the result did not need.

mod arithmetic;
mod array;
mod call;
mod cast;
mod compare;
mod failures;
mod json;
mod list;
mod logic;
mod math;
mod pattern;
mod sum;
mod text;
mod time;

use deltaflow_model::{Chunk, Column, Error, Result, Value, ValueRef};
pub(crate) use failures::Failures;
pub(crate) use pattern::{check_like, check_regex, check_replace_flags, is_valid_pattern};
pub(crate) use text::{MAX_GROWTH_BYTES, check_growth};
pub(crate) use time::stride;

use crate::{Expr, Function, meter, work};
use call::Call;

/// The [work] of evaluating one part of an expression, besides two units for each byte of its result, which
/// its reader copies.
const STEP_UNITS: usize = 50;

/// A selection of a chunk's rows. A column is gathered only when an expression reads it.
pub(crate) struct Rows<'a> {
    chunk: &'a Chunk,
    /// The positions of the selected rows, in increasing order. `None` selects every row.
    positions: Option<Vec<u32>>,
}

/// An expression's value for each row.
pub(crate) struct Evaluated {
    /// The values, with null for a row that failed. A literal has just one value, which stands for all rows.
    pub(crate) column: Column,
    pub(crate) failures: Failures,
}

impl<'a> Rows<'a> {
    pub(crate) fn all(chunk: &'a Chunk) -> Self {
        Self { chunk, positions: None }
    }

    pub(crate) fn at(chunk: &'a Chunk, positions: Vec<u32>) -> Self {
        Self { chunk, positions: (positions.len() < chunk.len()).then_some(positions) }
    }

    pub(crate) fn len(&self) -> usize {
        self.positions.as_ref().map_or(self.chunk.len(), Vec::len)
    }

    /// The position in the chunk of the selection's row number `row`.
    pub(crate) fn position(&self, row: u32) -> u32 {
        self.positions.as_ref().map_or(row, |positions| positions[row as usize])
    }

    /// The positions of the rows whose boolean is true.
    pub(crate) fn positions_where(&self, booleans: &[i64]) -> Vec<u32> {
        // Every position is written, and `count` advances only if it is wanted. That avoids an unpredictable branch.
        let mut kept = vec![0; booleans.len()];
        let mut count = 0;
        for (row, &boolean) in (0..).zip(booleans) {
            kept[count] = row;
            count += usize::from(boolean != 0);
        }
        kept.truncate(count);
        if let Some(positions) = &self.positions {
            kept.iter_mut().for_each(|row| *row = positions[*row as usize]);
        }
        kept
    }

    /// A chunk of `columns`, with these rows' diffs.
    pub(crate) fn with_columns(&self, columns: Vec<Column>) -> Chunk {
        let diffs = self.chunk.diffs();
        match &self.positions {
            None => self.chunk.with_columns(columns),
            Some(positions) => Chunk::new(columns, positions.iter().map(|&row| diffs[row as usize]).collect()),
        }
    }

    /// Evaluates `expr` for the selected rows, and charges the [`meter`] for the result. Once the meter is spent, the
    /// result is all nulls.
    pub(crate) fn evaluate(&self, expr: &Expr) -> Evaluated {
        if !meter::is_spent() {
            let evaluated = self.compute(expr);
            // Whatever reads a literal may copy it for each row.
            let copies = if evaluated.column.len() == 1 { self.len() } else { 1 };
            let bytes = evaluated.column.heap_bytes().saturating_mul(copies);
            work::spend(bytes.saturating_mul(2).saturating_add(STEP_UNITS));
            if meter::spend(bytes) {
                return evaluated;
            }
        }
        self.nulls(expr)
    }

    fn nulls(&self, expr: &Expr) -> Evaluated {
        Column::repeat(expr.ty().layout(), ValueRef::Null, self.len()).into()
    }

    fn compute(&self, expr: &Expr) -> Evaluated {
        let spread = |expr| self.evaluate(expr).spread(self.len());
        match expr {
            Expr::Column(index, _) => {
                let column = self.chunk.column(*index);
                self.positions.as_ref().map_or_else(|| column.clone(), |positions| column.gather(positions)).into()
            }
            Expr::Literal(value, ty) => Column::from_values(ty.layout(), [value.as_ref()]).into(),
            Expr::Now => panic!("now() reached evaluation without being planned away"),
            Expr::Call(function, arguments, ty) => {
                let mut failures = Failures::default();
                let columns = arguments.iter().map(|argument| {
                    let evaluated = self.evaluate(argument);
                    failures.merge(evaluated.failures);
                    evaluated.column
                });
                let call = Call { arguments, columns: &columns.collect::<Vec<_>>(), ty: *ty, len: self.len() };
                if meter::is_spent() { self.nulls(expr) } else { apply(*function, &call).failing(failures) }
            }
            Expr::And(terms) => logic::connect(false, terms.iter().map(spread), self.len()),
            Expr::Or(terms) => logic::connect(true, terms.iter().map(spread), self.len()),
            Expr::Case(branches, otherwise) => {
                let conditions = branches.iter().map(|(condition, _)| spread(condition));
                let results = branches.iter().map(|(_, result)| result).chain([&**otherwise]);
                logic::case(conditions, results.map(|result| self.evaluate(result)).collect(), self.len())
            }
            Expr::Coalesce(choices) => {
                logic::coalesce(choices.iter().map(|choice| self.evaluate(choice)).collect(), self.len())
            }
        }
    }
}

impl Evaluated {
    /// Repeats the single value of a literal, so that the column has `len` rows.
    pub(crate) fn spread(self, len: usize) -> Self {
        if self.column.len() == len {
            return self;
        }
        Column::repeat(self.column.layout(), self.column.get(0), len).into()
    }

    /// Makes the rows that failed `earlier`, in an argument, null. Their earlier errors take precedence.
    fn failing(self, mut earlier: Failures) -> Self {
        if earlier.is_empty() {
            return self;
        }
        let mut failed = vec![false; self.column.len()];
        earlier.rows().for_each(|row| failed[row as usize] = true);
        earlier.merge(self.failures);
        Self { column: self.column.with_nulls(&failed), failures: earlier }
    }
}

impl From<Column> for Evaluated {
    fn from(column: Column) -> Self {
        Self { column, failures: Failures::default() }
    }
}

impl Expr {
    /// The value of an expression that reads no column and does not mention `now()`.
    pub fn evaluate_constant(&self) -> Result<Value> {
        let Evaluated { column, failures } = Rows::all(&Chunk::new(Vec::new(), vec![1])).evaluate(self);
        failures.into_vec().pop().map_or_else(|| Ok(column.get(0).to_value()), |(_, error)| Err(error))
    }
}

fn apply(function: Function, call: &Call<'_>) -> Evaluated {
    match function {
        Function::Not => call.map(|boolean: i64| boolean == 0),
        Function::IsNull => compare::is_null(call),
        Function::Compare(comparison) => compare::compare(comparison, call),
        Function::Same => compare::same(call),
        Function::In => compare::is_among(call),
        Function::NullIf => compare::null_if(call),
        Function::Greatest => compare::extreme(std::cmp::Ordering::Greater, call),
        Function::Least => compare::extreme(std::cmp::Ordering::Less, call),
        Function::Canonical => compare::canonical(call),
        Function::Cast => cast::cast(call),
        Function::FitLength => call.map(|text| crate::text::fit(text, call.ty)),
        Function::Add => arithmetic::add(1, call),
        Function::Subtract => arithmetic::add(-1, call),
        Function::Multiply => arithmetic::multiply(call),
        Function::Divide => arithmetic::divide(call),
        Function::Modulo => arithmetic::modulo(call),
        Function::Negate => arithmetic::negate(call),
        Function::Raise(code) => call.map(|message: &str| Err::<bool, _>(Error::new(code, message))),
        Function::Math(function) => math::apply(function, call),
        Function::Text(function) => text::apply(function, call),
        Function::Time(function) => time::apply(function, call),
        Function::Json(function) => json::apply(function, call),
        Function::Array(function) => array::apply(function, call),
        Function::List(function) => list::apply(function, call),
        Function::Sum(function) => sum::apply(function, call),
    }
}
