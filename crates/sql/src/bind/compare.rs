//! Binds comparisons and the other predicates, of single values and of rows such as `(a, b)`.

use deltaflow_model::{Result, Type, Value};
use deltaflow_scalar::{Coercion, Comparison, Expr, array};
use sqlparser::ast::{self, BinaryOperator};

use super::Binder;
use super::call::arguments;
use super::operand::BoundOperand;
use super::record::with_rows_as_values;
use crate::errors::{syntax, too_deep, unsupported};
use crate::names;

/// The maximum width of rows that are compared with `<` or `>`. Each column nests the condition one level deeper.
const MAX_ORDERED_COLUMNS: usize = 32;

impl Binder<'_> {
    pub(super) fn predicate(&mut self, predicate: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        let (test, negated) = match predicate {
            IsNull(value) => (self.null_test(value, true)?, false),
            IsNotNull(value) => (self.null_test(value, false)?, false),
            IsTrue(value) => (self.condition(value, "IS TRUE")?.test_true(), false),
            IsNotTrue(value) => (self.condition(value, "IS NOT TRUE")?.test_true(), true),
            IsFalse(value) => ((!self.condition(value, "IS FALSE")?).test_true(), false),
            IsNotFalse(value) => ((!self.condition(value, "IS NOT FALSE")?).test_true(), true),
            IsUnknown(value) => (self.condition(value, "IS UNKNOWN")?.test_null(), false),
            IsNotUnknown(value) => (self.condition(value, "IS NOT UNKNOWN")?.test_null(), true),
            IsDistinctFrom(left, right) => (self.not_distinct(left, right)?, true),
            IsNotDistinctFrom(left, right) => (self.not_distinct(left, right)?, false),
            Between { expr, negated, low, high } => (self.between(expr, low, high)?, *negated),
            InList { expr, list, negated } => (self.in_list(expr, list)?, *negated),
            Like { negated, any, expr, pattern, escape_char: None }
            | ILike { negated, any, expr, pattern, escape_char: None }
                if let Some(patterns) = any.then_some(&**pattern).or_else(|| all_of(pattern)) =>
            {
                let function = if matches!(predicate, Like { .. }) { "like" } else { "ilike" };
                (self.like_any(function, expr, patterns, *negated, *any)?, false)
            }
            SimilarTo { negated, expr, pattern, escape_char } => {
                let escape = escape_char
                    .as_ref()
                    .map_or(Ok(BoundOperand::Quoted("\\".into())), |escape| self.operand(escape))?;
                let pattern = vec![self.operand(pattern)?, escape];
                let arguments = vec![self.operand(expr)?, self.apply("similar_to_escape", pattern)?.fold().into()];
                (self.apply("~", arguments)?, *negated)
            }
            Like { negated, any: false, expr, pattern, escape_char } => {
                (self.call("like", [&**expr, pattern].into_iter().chain(escape_char.as_deref()))?, *negated)
            }
            ILike { negated, any: false, expr, pattern, escape_char } => {
                (self.call("ilike", [&**expr, pattern].into_iter().chain(escape_char.as_deref()))?, *negated)
            }
            Exists { subquery, negated } => (self.exists(subquery)?, *negated),
            InSubquery { expr, subquery, negated } => (self.any_row(expr, Comparison::Eq, subquery)?, *negated),
            AnyOp { left, compare_op, right, .. } => (self.any(left, quantified(compare_op)?, right)?, false),
            AllOp { left, compare_op, right } => (self.any(left, quantified(compare_op)?.negated(), right)?, true),
            other => return Err(unsupported(format_args!("the expression {other}"))),
        };
        Ok(if negated { !test } else { test })
    }

    /// Binds the columns of a row such as `(a, b)`. A single value counts as a row of one column.
    pub(super) fn row(&mut self, row: &ast::Expr) -> Result<Vec<BoundOperand>> {
        let columns = match row {
            ast::Expr::Nested(inner) => return self.deeper(|binder| binder.row(inner)),
            ast::Expr::Tuple(values) => values.iter().collect(),
            ast::Expr::Function(call) if is_row_constructor(row) => match with_rows_as_values(call) {
                Some(call) => return self.row(&ast::Expr::Function(call)),
                None => arguments(call)?.values,
            },
            value => return Ok(vec![self.operand(value)?]),
        };
        let mut values = Vec::new();
        for column in columns {
            // Within a row, `t.*` stands for the columns of `t`.
            if let ast::Expr::QualifiedWildcard(name, _) = column {
                values.extend(self.range(&names::parts(name))?.columns.iter().map(|it| it.expr.clone().into()));
            } else {
                values.push(self.operand(column)?);
            }
        }
        Ok(values)
    }

    /// Binds the sides of a comparison. They are compared column by column only if both are written out as rows.
    fn sides(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<[Vec<BoundOperand>; 2]> {
        Ok(match is_row_constructor(left) && is_row_constructor(right) {
            true => [self.row(left)?, self.row(right)?],
            false => [vec![self.operand(left)?], vec![self.operand(right)?]],
        })
    }

    pub(super) fn compare(&mut self, left: &ast::Expr, how: Comparison, right: &ast::Expr) -> Result<Expr> {
        let [left, right] = match right {
            ast::Expr::Subquery(query) => {
                let left = self.row(left)?;
                let right = self.row_subquery(query, left.len())?;
                [left, right.into_iter().map(BoundOperand::Typed).collect()]
            }
            _ => self.sides(left, right)?,
        };
        self.compare_rows(left, how, right)
    }

    /// Compares two rows column by column. For example, `(a, b) <= (x, y)` becomes `a < x OR (a = x AND b <= y)`.
    pub(super) fn compare_rows(
        &mut self,
        left: Vec<BoundOperand>,
        how: Comparison,
        right: Vec<BoundOperand>,
    ) -> Result<Expr> {
        let [left, right] = self.alike_rows([left, right])?;
        let mut pairs = pairs(left, right)?;
        let strictly = match how {
            Comparison::Eq => return self.apply_to_each("=", pairs).map(Expr::and),
            Comparison::Ne => return self.apply_to_each("<>", pairs).map(Expr::or),
            _ if pairs.len() > MAX_ORDERED_COLUMNS => return Err(too_deep()),
            Comparison::Lt | Comparison::Le => "<",
            Comparison::Gt | Comparison::Ge => ">",
        };
        let or_equal = if matches!(how, Comparison::Le | Comparison::Ge) { "=" } else { "" };
        let last = pairs.pop().expect("a row has a column");
        let mut test = self.apply(&format!("{strictly}{or_equal}"), last)?;
        for pair in pairs.into_iter().rev() {
            let copy = self.copy_row(&pair)?;
            test = Expr::or([self.apply(strictly, copy)?, Expr::and([self.apply("=", pair)?, test])]);
        }
        Ok(test)
    }

    /// If one side is a record and the other is written out, makes a record of that one too.
    fn alike_rows(&mut self, sides: [Vec<BoundOperand>; 2]) -> Result<[Vec<BoundOperand>; 2]> {
        let is_record = |side: &Vec<BoundOperand>| matches!(&side[..], [only] if only.ty() == Some(Type::Record));
        let has_record = sides.iter().any(is_record);
        let [left, right] = sides.map(|side| match has_record && side.len() > 1 {
            true => {
                Ok(vec![Expr::record(side.into_iter().map(|value| self.settle(value)).collect::<Result<_>>()?)?.into()])
            }
            false => Ok(side),
        });
        Ok([left?, right?])
    }

    /// Binds `(start, end) OVERLAPS (start, end)`. An end may be given as a length, and a period includes only its
    /// start.
    pub(super) fn overlaps(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        let mut given = Vec::new();
        for period in [left, right] {
            let Ok(pair) = <[BoundOperand; 2]>::try_from(self.row(period)?) else {
                return Err(syntax("each side of OVERLAPS must have two values"));
            };
            given.extend(pair);
        }
        let mut ends = Vec::from_iter(self.suited("overlaps", given)?.into_iter().map(BoundOperand::Typed));
        for pair in ends.chunks_mut(2).filter(|pair| pair[1].ty() == Some(Type::Interval)) {
            let start_and_length = self.copy_row(pair)?;
            pair[1] = self.apply("+", start_and_length)?.into();
        }
        let mut periods = Vec::new();
        for pair in ends.chunks(2) {
            // If an end is null, the other is the start and the length is unknown.
            let [for_start, for_end, for_test] = [(); 3].map(|()| self.copy_row(pair));
            let start = self.apply("least", for_start?)?;
            let end = self.apply("greatest", for_end?)?;
            let is_known = !self.apply("=", for_test?)?.test_null();
            let unknown = Box::new(Expr::null(end.ty()));
            periods.push([start, Expr::Case(vec![(is_known, end)], unknown)].map(BoundOperand::Typed));
        }
        let mut test = |operator, left: &BoundOperand, right: &BoundOperand| {
            let sides = vec![self.copy(left)?, self.copy(right)?];
            self.apply(operator, sides)
        };
        let [[this_start, this_end], [that_start, that_end]] = &periods[..] else {
            unreachable!("there are two periods")
        };
        let mut branches = Vec::new();
        for (later, earlier, earlier_end, later_end) in
            [(this_start, that_start, that_end, this_end), (that_start, this_start, this_end, that_end)]
        {
            let begins_within = Expr::or([test("<", later, earlier_end)?, test("<", later_end, earlier_end)?]);
            branches.push((test(">", later, earlier)?, begins_within));
        }
        let both_end = Expr::or([test("<", this_end, that_end)?, test(">=", this_end, that_end)?]);
        Ok(Expr::Case(branches, Box::new(Expr::and([test("=", this_start, that_start)?, both_end]))))
    }

    /// Binds `LIKE` or `ILIKE`, which is the `function`, against `ANY` of the patterns in an array, or against `ALL`.
    fn like_any(
        &mut self,
        function: &str,
        value: &ast::Expr,
        patterns: &ast::Expr,
        negated: bool,
        is_any: bool,
    ) -> Result<Expr> {
        let value = self.operand(value)?;
        let patterns = self.operand(patterns)?;
        let ty = array::type_of(Type::Text)?;
        let patterns = match self.coerce(patterns, ty, Coercion::Implicit)?.fold() {
            Expr::Literal(Value::Bytes(patterns), _) => patterns,
            Expr::Literal(..) => return Ok(Expr::null(Type::Bool)),
            _ => return Err(unsupported("LIKE with an array of patterns that is not a constant")),
        };
        let tests = array::elements(&patterns, ty).map(|pattern| {
            let arguments = vec![self.copy(&value)?, Expr::Literal(pattern.to_value(), Type::Text).into()];
            self.apply(function, arguments).map(|test| if negated { !test } else { test })
        });
        tests.collect::<Result<Vec<_>>>().map(if is_any { Expr::or } else { Expr::and })
    }

    pub(super) fn copy_row(&mut self, row: &[BoundOperand]) -> Result<Vec<BoundOperand>> {
        row.iter().map(|value| self.copy(value)).collect()
    }

    fn apply_to_each(&mut self, operator: &str, pairs: Vec<Vec<BoundOperand>>) -> Result<Vec<Expr>> {
        pairs.into_iter().map(|pair| self.apply(operator, pair)).collect()
    }

    /// Binds `IS NULL` if `is_null` is set, and otherwise `IS NOT NULL`. A row within a row counts as one value.
    fn null_test(&mut self, value: &ast::Expr, is_null: bool) -> Result<Expr> {
        let Some(row) = self.written_row(value)? else { return self.expr(value)?.test_all_fields(is_null) };
        let test = |(_, field): (String, Expr)| if is_null { field.test_null() } else { !field.test_null() };
        Ok(Expr::and(row.columns.into_iter().map(test)))
    }

    fn not_distinct(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        let [left, right] = self.sides(left, right)?;
        self.apply_to_each("is not distinct from", pairs(left, right)?).map(Expr::and)
    }

    fn between(&mut self, value: &ast::Expr, low: &ast::Expr, high: &ast::Expr) -> Result<Expr> {
        let value = self.row(value)?;
        let low = self.row(low)?;
        let high = self.row(high)?;
        let copy = self.copy_row(&value)?;
        let is_above = self.compare_rows(copy, Comparison::Ge, low)?;
        let value = value.into_iter().map(|value| self.used_again(value)).collect();
        let tests = [is_above, self.compare_rows(value, Comparison::Le, high)?];
        // To PostgreSQL this is only a short way to write the two comparisons.
        Ok(Expr::and(tests.map(|test| self.marked_as_written(test))))
    }

    fn in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        if !is_row_constructor(value) {
            let value = self.operand(value)?;
            let items = self.operands(list)?;
            self.among(value, items)
        } else {
            list.iter().map(|item| self.compare(value, Comparison::Eq, item)).collect::<Result<Vec<_>>>().map(Expr::or)
        }
    }

    /// Binds `ANY`. `ALL` uses this too, since it holds when the opposite comparison holds for no candidate.
    fn any(&mut self, value: &ast::Expr, how: Comparison, candidates: &ast::Expr) -> Result<Expr> {
        match candidates {
            ast::Expr::Subquery(query) => self.any_row(value, how, query),
            ast::Expr::Array(array) => self.any_item(value, how, &array.elem),
            _ => self.any_element(value, how, candidates),
        }
    }

    /// Binds `ANY (ARRAY[...])`. A row is one value here, so its null fields equal each other.
    fn any_item(&mut self, value: &ast::Expr, how: Comparison, list: &[ast::Expr]) -> Result<Expr> {
        let value = self.operand(value)?;
        let mut items = self.operands(list)?;
        // The elements of an array get one type before they are compared. Quoted ones are texts beside a `char`.
        if matches!(value.ty(), Some(Type::Char(_))) || items.iter().any(|item| item.ty().is_some()) {
            items = self.unify("ARRAY", items)?.into_iter().map(BoundOperand::Typed).collect();
        }
        let tests = items.into_iter().map(|item| {
            let value = self.copy(&value)?;
            self.compare_rows(vec![value], how, vec![item])
        });
        tests.collect::<Result<Vec<_>>>().map(Expr::or)
    }
}

pub(super) fn comparison(operator: &BinaryOperator) -> Option<Comparison> {
    Some(match operator {
        BinaryOperator::Eq => Comparison::Eq,
        BinaryOperator::NotEq => Comparison::Ne,
        BinaryOperator::Lt => Comparison::Lt,
        BinaryOperator::LtEq => Comparison::Le,
        BinaryOperator::Gt => Comparison::Gt,
        BinaryOperator::GtEq => Comparison::Ge,
        _ => return None,
    })
}

/// Whether `value` is written as `(a, b)` or `ROW(a)`.
fn is_row_constructor(value: &ast::Expr) -> bool {
    match value {
        ast::Expr::Nested(inner) => is_row_constructor(inner),
        ast::Expr::Function(call) => names::builtin(&call.name) == "row",
        value => matches!(value, ast::Expr::Tuple(_)),
    }
}

/// The array in `ALL (array)`, which the parser takes for a call when it follows `LIKE`.
fn all_of(pattern: &ast::Expr) -> Option<&ast::Expr> {
    let ast::Expr::Function(call) = pattern else { return None };
    (names::builtin(&call.name) == "all").then(|| arguments(call).ok()?.values.pop()).flatten()
}

fn quantified(operator: &BinaryOperator) -> Result<Comparison> {
    comparison(operator).ok_or_else(|| unsupported(format_args!("{operator} with ANY or ALL")))
}

fn pairs(left: Vec<BoundOperand>, right: Vec<BoundOperand>) -> Result<Vec<Vec<BoundOperand>>> {
    if left.len() != right.len() || left.is_empty() {
        return Err(syntax("unequal number of entries in row expressions"));
    }
    Ok(left.into_iter().zip(right).map(|(left, right)| vec![left, right]).collect())
}
