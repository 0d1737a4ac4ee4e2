//! Subqueries within expressions.
//!
//! There are only two kinds, a single value and `EXISTS`: `IN`, `ANY` and `ALL` are restated as `EXISTS`. Each stands
//! in its expression as a variable, which [`attach`](super::attach) defines when the expression is about to be computed.

use std::collections::BTreeSet;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Field, Result, Type};
use deltaflow_scalar::{Comparison, Expr, Function};
use sqlparser::ast;

use super::operand::BoundOperand;
use super::{Binder, Query};
use crate::algebra::{Variable, at_most_one_row, free_variables, project};
use crate::errors::syntax;

#[derive(Clone)]
pub(super) struct Subquery {
    pub kind: SubqueryKind,
    pub relation: Relation,
    pub free: BTreeSet<Variable>,
    pub value: Variable,
    /// The variable for the subquery's number of rows, unless that is sure to be at most one. It is created before
    /// `value`.
    pub count: Option<Variable>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum SubqueryKind {
    Value,
    Exists,
}

impl Binder<'_> {
    /// Binds a subquery that may have only one row, and returns its columns.
    pub(super) fn row_subquery(&mut self, query: &ast::Query, width: usize) -> Result<Vec<Expr>> {
        let query = self.query_of_width(query, width)?;
        self.note_collation(query.collation(0).of_column());
        let value = |(column, field): (usize, &Field)| {
            let relation = project(query.relation.clone(), vec![query.relation.column(column)]);
            let Subquery { value, count, .. } = self.note_subquery(SubqueryKind::Value, relation);
            let value = value.read(field.ty);
            if let Some(count) = count { value.unless_several(count.read(Type::Int8)) } else { value }
        };
        Ok(query.fields.iter().enumerate().map(value).collect())
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let relation = self.query(query)?.relation;
        Ok(self.any_exist(relation))
    }

    pub(super) fn any_exist(&mut self, relation: Relation) -> Expr {
        self.note_subquery(SubqueryKind::Exists, relation).value.read(Type::Bool)
    }

    /// If `expr` is an `EXISTS` of a filter, returns the filter's input and its predicate.
    pub(super) fn as_search(&self, expr: &Expr) -> Option<(Relation, Expr)> {
        let subquery =
            self.subqueries.get(&Variable::of(expr)?).filter(|subquery| subquery.kind == SubqueryKind::Exists)?;
        let Operator::Filter { input, predicate } = subquery.relation.operator() else { return None };
        Some((input.clone(), predicate.clone()))
    }

    /// Binds `value op ANY (query)`. It is true if the comparison is true for some row, or else null if it is null for
    /// some row, or else false.
    pub(super) fn any_row(&mut self, value: &ast::Expr, how: Comparison, query: &ast::Query) -> Result<Expr> {
        let value = self.row(value)?;
        let query = self.query_of_width(query, value.len())?;
        self.any_of(value, how, &query)
    }

    pub(super) fn any_of(&mut self, value: Vec<BoundOperand>, how: Comparison, query: &Query) -> Result<Expr> {
        let (candidates, scope) = self.name_columns(query, None, None)?;
        let row = scope.columns.into_iter().map(|column| BoundOperand::Typed(column.expr)).collect();
        let test = self.compare_rows(value, how, row)?;
        // Testing each side for null separately avoids a cross join.
        let sides = if let Expr::Call(Function::Compare(_), sides, _) = &test { sides } else { &vec![test.clone()] };
        let has_sets = self.levels.iter().any(|level| level.has_sets);
        let doubts: Vec<Expr> =
            sides.iter().filter(|side| has_sets || self.nullable(side)).cloned().map(Expr::test_null).collect();
        let mut exists = |condition: Expr| self.any_exist(candidates.clone().filter(condition).relation);
        let found = exists(test.clone());
        let unknown = doubts.into_iter().map(|doubt| Expr::and([exists(doubt), Expr::null(Type::Bool)]));
        Ok(Expr::or(std::iter::once(found).chain(unknown)))
    }

    /// The variables that `expr` reads, looking through its subqueries.
    pub(super) fn variables_behind(&self, expr: &Expr) -> BTreeSet<Variable> {
        let mut waiting: Vec<_> = Variable::all_in(expr).collect();
        let mut seen = BTreeSet::new();
        while let Some(variable) = waiting.pop() {
            if seen.insert(variable) {
                waiting.extend(self.subqueries.get(&variable).into_iter().flat_map(|subquery| &subquery.free));
            }
        }
        seen.retain(|variable| !self.subqueries.contains_key(variable));
        seen
    }

    pub(super) fn has_subquery(&self, expr: &Expr) -> bool {
        Variable::all_in(expr).any(|variable| self.subqueries.contains_key(&variable))
    }

    pub(super) fn query_of_width(&mut self, query: &ast::Query, width: usize) -> Result<Query> {
        let query = self.query(query)?;
        match query.fields.len() {
            found if found == width => Ok(query),
            _ if width == 1 => Err(syntax("subquery must return only one column")),
            found => Err(syntax(format!("subquery must return {width} columns, not {found}"))),
        }
    }

    pub(super) fn note_subquery(&mut self, kind: SubqueryKind, relation: Relation) -> &Subquery {
        let known = self.subqueries.values().find(|known| known.kind == kind && known.relation == relation);
        let value = known.map(|known| known.value).unwrap_or_else(|| {
            let count = (kind == SubqueryKind::Value && !at_most_one_row(&relation))
                .then(|| self.new_variable("?column?", true));
            let value = self.new_variable("?column?", kind == SubqueryKind::Value);
            let subquery = Subquery { kind, free: free_variables(&relation), relation, value, count };
            self.subqueries.extend(count.into_iter().chain([value]).map(|variable| (variable, subquery.clone())));
            value
        });
        &self.subqueries[&value]
    }
}
