//! Evaluates an expression for many rows at once, one operation after another.
//!
//! Every part of an expression is evaluated for every row, which keeps the loops tight. `AND`, `CASE` and the like can
//! still guard their operands because failures are values: [`logic`] drops those that the result did not need.

mod arithmetic;
mod array;
mod bytes;
mod call;
mod cast;
mod compare;
mod decimals;
mod failures;
mod format;
mod json;
mod list;
mod logic;
mod math;
mod nan;
mod pattern;
mod repeated;
mod sum;
mod text;
mod time;

use std::rc::Rc;

pub(crate) use compare::comparable;
use deltaflow_model::{Alphabet, Chunk, Code, Column, Error, Result, Type, Value, ValueRef, positions_where};
pub(crate) use failures::Failures;
pub(crate) use list::write_key;
pub(crate) use pattern::{check_like, check_regex, is_valid_pattern};
pub use pattern::{compiled_patterns, fit_patterns_to, with_fresh_patterns};
pub(crate) use repeated::Repeated;
pub(crate) use text::{MAX_GROWTH_BYTES, check_growth, starts_char};
pub(crate) use time::stride;

use crate::{Expr, Function, meter, work};
use call::Call;
use decimals::{DecimalCall, Decimals};
use repeated::RepeatedValues;

/// The [work] of evaluating one part of an expression, besides two units for each byte of its result, which
/// its reader copies.
const STEP_UNITS: usize = 50;

/// A selection of a chunk's rows. A column is gathered only when an expression reads it.
pub(crate) struct Rows<'a> {
    chunk: &'a Chunk,
    /// The positions of the selected rows, in increasing order. `None` selects every row.
    positions: Option<Rc<Vec<u32>>>,
    repeated: RepeatedValues<'a>,
}

/// An expression's value for each row, in the form in which it was computed.
#[derive(Clone)]
enum Computed {
    Stored(Evaluated),
    Decimals(Decimals),
}

/// An expression's value for each row.
#[derive(Clone)]
pub(crate) struct Evaluated {
    /// The values, with null for a row that failed. A literal has just one value, which stands for all rows.
    pub(crate) column: Column,
    pub(crate) failures: Failures,
}

impl<'a> Rows<'a> {
    /// Selects every row, for expressions that may refer to the `repeated` ones.
    pub(crate) fn all(chunk: &'a Chunk, repeated: &'a Repeated) -> Self {
        Self { chunk, positions: None, repeated: RepeatedValues::new(repeated) }
    }

    /// Keeps only the rows at `positions` in the chunk, which must all be selected now.
    pub(crate) fn narrow(&mut self, positions: Vec<u32>) {
        if positions.len() < self.len() {
            self.positions = Some(Rc::new(positions));
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.positions.as_ref().map_or(self.chunk.len(), |positions| positions.len())
    }

    /// The position in the chunk of the selection's row number `row`.
    pub(crate) fn position(&self, row: u32) -> u32 {
        self.positions.as_ref().map_or(row, |positions| positions[row as usize])
    }

    /// The positions of the rows whose boolean is true.
    pub(crate) fn positions_where(&self, booleans: &[i64]) -> Vec<u32> {
        let mut kept = positions_where(booleans.iter().map(|&boolean| boolean != 0));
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
            Some(positions) => Chunk::new(columns, positions.iter().map(move |&row| diffs[row as usize]).collect()),
        }
    }

    /// Evaluates `expr` for the selected rows, and charges the [`meter`] for the result. Once the meter is spent, the
    /// result is all nulls.
    pub(crate) fn evaluate(&self, expr: &Expr) -> Evaluated {
        self.metered(expr).stored(expr.ty())
    }

    fn metered(&self, expr: &Expr) -> Computed {
        if let Expr::Column(index, _) = expr
            && let Some(value) = self.repeated_value(*index)
        {
            return value;
        }
        if !meter::is_spent() {
            let computed = self.compute(expr);
            let bytes = match &computed {
                // Whatever reads a literal may copy it for each row.
                Computed::Stored(Evaluated { column, .. }) => {
                    column.heap_bytes().saturating_mul(if column.len() == 1 { self.len() } else { 1 })
                }
                Computed::Decimals(decimals) => decimals.heap_bytes(),
            };
            work::spend_on_value(bytes.saturating_mul(2).saturating_add(STEP_UNITS));
            if meter::spend(bytes) {
                return computed;
            }
        }
        self.nulls(expr.ty())
    }

    fn nulls(&self, ty: Type) -> Computed {
        Computed::Stored(Column::repeat(ty.layout(), ValueRef::Null, self.len()).into())
    }

    fn call(&self, function: Function, arguments: &[Expr], ty: Type) -> Computed {
        let operands: Vec<Computed> = arguments.iter().map(|argument| self.metered(argument)).collect();
        if meter::is_spent() {
            return self.nulls(ty);
        }
        if let Some(result) = (DecimalCall { arguments, operands: &operands, ty, len: self.len() }).apply(function) {
            return result;
        }
        let mut failures = Failures::default();
        let columns = operands.into_iter().zip(arguments).map(|(operand, argument)| {
            let evaluated = operand.stored(argument.ty());
            failures.merge(evaluated.failures);
            evaluated.column
        });
        let call = Call { arguments, columns: &columns.collect::<Vec<_>>(), ty, len: self.len() };
        Computed::Stored(apply(function, &call).failing(failures))
    }

    fn compute(&self, expr: &Expr) -> Computed {
        let spread = |expr| self.evaluate(expr).spread(self.len());
        Computed::Stored(match expr {
            Expr::Column(index, _) => {
                let column = self.chunk.column(*index);
                self.positions.as_ref().map_or_else(|| column.clone(), |positions| column.gather(positions)).into()
            }
            Expr::Literal(value, ty) => Column::from_values(ty.layout(), [value.as_ref()]).into(),
            Expr::Now => panic!("now() reached evaluation without being planned away"),
            Expr::Call(Function::OrNull, arguments, _) => {
                let Evaluated { column, failures } = spread(&arguments[0]);
                Evaluated::from(column).failing(failures).column.into()
            }
            Expr::Call(Function::Failure, arguments, _) => spread(&arguments[0]).failures.described(self.len()).into(),
            Expr::Call(function, arguments, ty) => return self.call(*function, arguments, *ty),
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
        })
    }
}

impl Computed {
    /// The values as a column of `ty`.
    fn stored(self, ty: Type) -> Evaluated {
        match self {
            Self::Stored(evaluated) => evaluated,
            Self::Decimals(decimals) => decimals.stored(ty).into(),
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
        let Evaluated { column, failures } =
            Rows::all(&Chunk::new(Vec::new(), vec![1]), &Repeated::NONE).evaluate(self);
        failures.into_vec().pop().map_or_else(|| Ok(column.get(0).to_value()), |(_, error)| Err(error))
    }
}

fn apply(function: Function, call: &Call<'_>) -> Evaluated {
    nan::around(function, call, |call| apply_to_numbers(function, call))
}

fn apply_to_numbers(function: Function, call: &Call<'_>) -> Evaluated {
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
        Function::LengthClass => compare::length_class(call),
        Function::Parameter => call.map(|number: i64| {
            Err::<bool, _>(Error::new(Code::UndefinedParameter, format!("the value of ${number} is not known yet")))
        }),
        Function::Cast => cast::cast(call),
        Function::FitLength => cast::fit_length(call),
        Function::Relabel | Function::OrNull => call.unchanged(),
        Function::RecordField(position) => call.map(|record: &[u8]| crate::record::field(record, position, call.ty)),
        Function::Record => call.leniently(|row| {
            crate::record::of((0..call.columns.len()).map(|field| (call.reader(field).read(row), call.type_of(field))))
        }),
        Function::Bytes(function) => bytes::apply(function, call),
        Function::Add => arithmetic::add(1, call),
        Function::Subtract => arithmetic::add(-1, call),
        Function::Multiply => arithmetic::multiply(call),
        Function::Divide => arithmetic::divide(call),
        Function::Modulo => arithmetic::modulo(call),
        Function::Negate => arithmetic::negate(call),
        Function::Raise(code) => call.map(|message: &str| Err::<bool, _>(Error::new(code, message))),
        Function::Failure => unreachable!("it is not given its argument's values"),
        Function::FailWith => {
            call.map(|description: &str| Err::<ValueRef<'_>, _>(failures::described_error(description)))
        }
        Function::Math(function) => math::apply(function, call),
        Function::Text(function) => text::apply(function, Alphabet::Ascii, call),
        Function::UnicodeText(function) => text::apply(function, Alphabet::Unicode, call),
        Function::Time(function) => time::apply(function, call),
        Function::Json(function) => json::apply(function, call),
        Function::Array(function) => array::apply(function, call),
        Function::List(function) => list::apply(function, call),
        Function::Sum(function) => sum::apply(function, call),
    }
}
