//! Binds comparisons and the other predicates, of single values and of rows such as `(a, b)`.

use deltaflow_model::Result;
use deltaflow_scalar::{Comparison, Expr};
use sqlparser::ast::{self, BinaryOperator};

use super::Binder;
use super::call::arguments;
use super::operand::BoundOperand;
use crate::errors::{syntax, too_deep, unsupported};
use crate::names;

/// The maximum width of rows that are compared with `<` or `>`. Each column nests the condition one level deeper.
const MAX_ORDERED_COLUMNS: usize = 32;

impl Binder<'_> {
    pub(super) fn predicate(&mut self, predicate: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        let (test, negated) = match predicate {
            IsNull(value) => (self.each_of(value, Expr::test_null)?, false),
            IsNotNull(value) => (self.each_of(value, |value| !value.test_null())?, false),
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
        self.operands(columns_of(row)?)
    }

    pub(super) fn compare(&mut self, left: &ast::Expr, how: Comparison, right: &ast::Expr) -> Result<Expr> {
        let left = self.row(left)?;
        let right = match right {
            ast::Expr::Subquery(query) => {
                self.row_subquery(query, left.len())?.into_iter().map(BoundOperand::Typed).collect()
            }
            _ => self.row(right)?,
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

    pub(super) fn copy_row(&mut self, row: &[BoundOperand]) -> Result<Vec<BoundOperand>> {
        row.iter().map(|value| self.copy(value)).collect()
    }

    fn apply_to_each(&mut self, operator: &str, pairs: Vec<Vec<BoundOperand>>) -> Result<Vec<Expr>> {
        pairs.into_iter().map(|pair| self.apply(operator, pair)).collect()
    }

    fn each_of(&mut self, row: &ast::Expr, test: impl Fn(Expr) -> Expr) -> Result<Expr> {
        let tests = self.row(row)?.into_iter().map(|value| self.settle(value).map(&test));
        tests.collect::<Result<Vec<_>>>().map(Expr::and)
    }

    fn not_distinct(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        let pairs = pairs(self.row(left)?, self.row(right)?)?;
        self.apply_to_each("is not distinct from", pairs).map(Expr::and)
    }

    fn between(&mut self, value: &ast::Expr, low: &ast::Expr, high: &ast::Expr) -> Result<Expr> {
        let value = self.row(value)?;
        let low = self.row(low)?;
        let high = self.row(high)?;
        let copy = self.copy_row(&value)?;
        Ok(Expr::and([self.compare_rows(copy, Comparison::Ge, low)?, self.compare_rows(value, Comparison::Le, high)?]))
    }

    fn in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        if columns_of(value)?.len() == 1 {
            self.call("in", std::iter::once(value).chain(list))
        } else {
            self.any_item(value, Comparison::Eq, list)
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

    fn any_item(&mut self, value: &ast::Expr, how: Comparison, list: &[ast::Expr]) -> Result<Expr> {
        let value = self.row(value)?;
        let tests = list.iter().map(|item| {
            let value = self.copy_row(&value)?;
            let item = self.row(item)?;
            self.compare_rows(value, how, item)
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

fn columns_of(row: &ast::Expr) -> Result<Vec<&ast::Expr>> {
    match row {
        ast::Expr::Nested(inner) => columns_of(inner),
        ast::Expr::Tuple(values) => Ok(values.iter().collect()),
        ast::Expr::Function(call) if names::builtin(&call.name) == "row" => Ok(arguments(call)?.values),
        value => Ok(vec![value]),
    }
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
