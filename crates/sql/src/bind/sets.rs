//! `UNION`, `INTERSECT` and `EXCEPT`.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Field, Result, Type, Value};
use deltaflow_scalar::{Coercion, Expr, common_type};
use itertools::{Itertools, izip};
use sqlparser::ast::{self, SelectItem, SetExpr, SetOperator, SetQuantifier};

use super::collation::DerivedCollation;
use super::operand::BoundOperand;
use super::{Binder, Query};
use crate::algebra::{check_dimensions, equality, project};
use crate::errors::{syntax, unsupported};

impl Binder<'_> {
    /// Binds a chain of set operations in a loop, since generated queries have chains that are too long for recursion.
    pub(super) fn set_operations(&mut self, mut chain: &SetExpr) -> Result<Query> {
        let mut steps = Vec::new();
        while let SetExpr::SetOperation { left, op, set_quantifier, right } = chain {
            steps.push((op, set_quantifier, right));
            chain = left;
        }
        let bare_parameters = self.bare_parameters.len();
        let mut query = self.side(chain)?;
        for (operator, quantifier, right) in steps.into_iter().rev() {
            let all = match quantifier {
                SetQuantifier::All => true,
                SetQuantifier::Distinct | SetQuantifier::None => false,
                other => return Err(unsupported(format_args!("{operator} {other}"))),
            };
            let right = self.side(right)?;
            query = self.set_operation(&query, *operator, all, &right)?;
            check_dimensions(&query.relation)?;
        }
        self.bare_parameters.truncate(bare_parameters);
        Ok(query)
    }

    /// Binds one side of a set operation. A constant such as `'a'::text` is hidden from [`Self::column_of`], since it has a type.
    fn side(&mut self, mut syntax: &SetExpr) -> Result<Query> {
        let query = self.body(syntax, None)?;
        while let SetExpr::Query(inner) = syntax {
            syntax = &inner.body;
        }
        let (SetExpr::Select(select), Some(exprs)) = (syntax, select_list(&query.relation)) else {
            return Ok(query);
        };
        let has_type = |item: &SelectItem| match item {
            SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. } => !is_literal(value),
            _ => true,
        };
        let is_typed = |at: usize| {
            select.projection.len() == query.fields.len() && select.projection.get(at).is_some_and(has_type)
        };
        let is_text =
            |at: usize| matches!(exprs[at], Expr::Literal(_, Type::Text)) || self.bare_parameter(&exprs[at]).is_some();
        if !(0..exprs.len()).any(|at| is_text(at) && is_typed(at)) {
            return Ok(query);
        }
        let column =
            |at: usize| if is_text(at) && !is_typed(at) { exprs[at].clone() } else { query.relation.column(at) };
        let relation = query.relation.clone().project((0..exprs.len()).map(column).collect());
        Ok(Query { relation, ..query })
    }

    pub(super) fn set_operation(
        &mut self,
        left: &Query,
        operator: SetOperator,
        all: bool,
        right: &Query,
    ) -> Result<Query> {
        if left.fields.len() != right.fields.len() {
            return Err(syntax(format!("each {operator} query must have the same number of columns")));
        }
        let mut fields = Vec::new();
        for (index, this, that) in izip!(0.., &left.fields, &right.fields) {
            let types = [left, right].map(|side| self.column_of(side, index).ty());
            let ty = common_type(&operator.to_string(), &types)?;
            fields.push(Field { name: this.name.clone(), ty, nullable: this.nullable || that.nullable });
        }
        // A column of the result is like a table's, so no `COLLATE` clause counts for the next operation.
        let mut collations = Vec::new();
        for column in 0..fields.len() {
            let together = left.collation(column).with(right.collation(column));
            if together == DerivedCollation::ExplicitConflict || !(all && operator == SetOperator::Union) {
                self.resolve(together)?;
            }
            collations.push(together.of_column());
        }
        let left = self.conformed(left, &fields)?;
        let right = self.conformed(right, &fields)?;
        let relation = match operator {
            SetOperator::Union if all => union(left, right),
            SetOperator::Union => equality::distinct(union(with_copies(left), with_copies(right))),
            SetOperator::Intersect => equality::intersect(left, right, all),
            SetOperator::Except => equality::except(left, right, all),
            SetOperator::Minus => return Err(unsupported(operator).with_hint("Write EXCEPT.")),
        };
        Ok(Query { collations, ..Query::unordered(relation, fields) })
    }

    /// One column of a query. A quoted literal, `NULL` or a parameter in the select list can still take any type.
    pub(super) fn column_of(&self, query: &Query, index: usize) -> BoundOperand {
        let Some(exprs) = select_list(&query.relation) else {
            return query.relation.column(index).into();
        };
        match &exprs[index] {
            Expr::Literal(Value::Bytes(text), Type::Text) => BoundOperand::Quoted(String::from_utf8_lossy(text).into()),
            Expr::Literal(Value::Null, Type::Text) => BoundOperand::Null,
            other => self.bare_parameter(other).unwrap_or_else(|| query.relation.column(index).into()),
        }
    }

    /// Casts the columns of one side of a set operation to the types of `fields`.
    pub(super) fn conformed(&mut self, side: &Query, fields: &[Field]) -> Result<Relation> {
        let cast =
            |(index, field): (usize, &Field)| self.coerce(self.column_of(side, index), field.ty, Coercion::Implicit);
        Ok(project(side.relation.clone(), fields.iter().enumerate().map(cast).try_collect()?))
    }
}

/// The expressions of a query's columns, unless anything but a limit has been applied to them.
fn select_list(relation: &Relation) -> Option<&[Expr]> {
    match relation.operator() {
        Operator::Project { exprs, .. } => Some(exprs),
        Operator::Top { input, .. } => select_list(input),
        _ => None,
    }
}

fn is_literal(mut value: &ast::Expr) -> bool {
    while let ast::Expr::Nested(inner) = value {
        value = inner;
    }
    matches!(value, ast::Expr::Value(_))
}

/// Builds `UNION ALL`, flattened so that a long chain does not become a tall tree.
fn union(left: Relation, right: Relation) -> Relation {
    let mut inputs = if let Operator::Union { inputs } = left.operator() { inputs.clone() } else { vec![left] };
    inputs.push(right);
    Operator::Union { inputs }.into()
}

/// Removes an outermost `DISTINCT`, for a caller that is about to apply its own.
pub(super) fn with_copies(relation: Relation) -> Relation {
    if let Operator::Distinct { input } = relation.operator() { input.clone() } else { relation }
}
