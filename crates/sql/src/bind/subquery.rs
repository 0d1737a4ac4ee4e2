//! Subqueries within expressions.
//!
//! There are only two kinds, a single value and `EXISTS`: `IN`, `ANY` and `ALL` are restated as `EXISTS`. Each stands
//! in its expression as a variable, and is joined to the rows when that expression is about to be computed.

use std::collections::BTreeSet;

use deltaflow_model::{Result, Type, Value};
use deltaflow_plan::{JoinType, Operator, Relation};
use deltaflow_scalar::{Comparison, Expr, Function};
use sqlparser::ast;

use super::Binder;
use super::operand::Operand;
use crate::algebra::decorrelate::{join, join_single};
use crate::algebra::{Rows, Variable, check_size, free_variables, project};
use crate::errors::syntax;

#[derive(Clone, PartialEq)]
pub(super) struct Subquery {
    kind: Kind,
    relation: Relation,
    free: BTreeSet<Variable>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Value,
    Exists,
}

impl Binder<'_> {
    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> Result<Expr> {
        let query = self.query(query)?;
        let [field] = &query.fields[..] else { return Err(syntax("subquery must return only one column")) };
        Ok(self.note_subquery(Kind::Value, query.visible()).read(field.ty))
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let relation = self.query(query)?.relation;
        Ok(self.any_exist(relation))
    }

    pub(super) fn any_exist(&mut self, relation: Relation) -> Expr {
        self.note_subquery(Kind::Exists, relation).read(Type::Bool)
    }

    /// The rows and the test, if `expr` asks whether any of some rows pass a test.
    pub(super) fn as_search(&self, expr: &Expr) -> Option<(Relation, Expr)> {
        let subquery = self.subqueries.get(&Variable::of(expr)?).filter(|subquery| subquery.kind == Kind::Exists)?;
        let Operator::Filter { input, predicate } = subquery.relation.operator() else { return None };
        Some((input.clone(), predicate.clone()))
    }

    /// True if the comparison is true of some row, or else null if it is null for some row, or else false.
    pub(super) fn any_row(&mut self, value: &ast::Expr, how: Comparison, query: &ast::Query) -> Result<Expr> {
        let (value, query) = (self.row(value)?, self.query(query)?);
        if value.len() != query.fields.len() {
            let amount = if value.len() < query.fields.len() { "many" } else { "few" };
            return Err(syntax(format!("subquery has too {amount} columns")));
        }
        let (candidates, scope) = self.name_columns(&query, None, None)?;
        let row = scope.columns.into_iter().map(|column| Operand::Typed(column.expr)).collect();
        let test = self.compare_rows(value, how, row)?;
        // Testing the two sides apart spares us a join of every row with every other.
        let sides = if let Expr::Call(Function::Compare(_), sides, _) = &test { sides } else { &vec![test.clone()] };
        let doubts: Vec<Expr> = sides.iter().filter(|side| self.nullable(side)).cloned().map(Expr::test_null).collect();
        let mut exists = |condition: Expr| self.any_exist(candidates.clone().filter(condition).relation);
        let found = exists(test.clone());
        let unknown = doubts.into_iter().map(|doubt| Expr::and([exists(doubt), Expr::null(Type::Bool)]));
        Ok(Expr::or(std::iter::once(found).chain(unknown)))
    }

    /// The variables that `expr` reads, looking through its subqueries.
    pub(super) fn variables_behind(&self, expr: &Expr) -> BTreeSet<Variable> {
        let (mut waiting, mut seen): (Vec<_>, _) = (Variable::all_in(expr).collect(), BTreeSet::new());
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

    /// Adds a column for each subquery in `exprs`.
    pub(super) fn with_subqueries<'e>(&self, rows: Rows, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Rows> {
        self.define(rows.clone(), &rows, exprs.into_iter().flat_map(Variable::all_in).collect())
    }

    /// The rows for which `predicate` is true. Its plain terms go first, so that subqueries see fewer rows.
    pub(super) fn filter(&self, rows: Rows, predicate: Expr) -> Result<Rows> {
        let width = rows.variables.len();
        let terms = self.when_true(predicate, false).conjuncts();
        let (nested, plain): (Vec<Expr>, Vec<Expr>) = terms.into_iter().partition(|term| self.has_subquery(term));
        let source = rows.filter(Expr::and(plain));
        let (mut rows, mut remaining) = (source.clone(), Vec::new());
        for term in nested {
            let Some((subquery, kind)) = self.as_join(&term) else {
                remaining.push(term);
                continue;
            };
            rows = self.define(rows, &source, subquery.free.clone())?;
            let inner = Rows { relation: project(subquery.relation.clone(), Vec::new()), variables: Vec::new() };
            rows = join(&rows, &source, &inner, kind, Expr::boolean(true));
            check_size(&rows.relation)?;
        }
        let rows = self.define(rows, &source, remaining.iter().flat_map(Variable::all_in).collect())?;
        Ok(rows.filter(Expr::and(remaining)).truncate(width))
    }

    fn note_subquery(&mut self, kind: Kind, relation: Relation) -> Variable {
        let subquery = Subquery { kind, free: free_variables(&relation), relation };
        let known = self.subqueries.iter().find(|(_, known)| **known == subquery).map(|(variable, _)| *variable);
        known.unwrap_or_else(|| {
            let variable = self.new_variable("?column?", kind == Kind::Value);
            self.subqueries.insert(variable, subquery);
            variable
        })
    }

    /// Adds the subqueries among `wanted` that the rows lack, each after any that it reads.
    fn define(&self, mut rows: Rows, source: &Rows, wanted: BTreeSet<Variable>) -> Result<Rows> {
        for variable in wanted {
            let Some(subquery) = self.subqueries.get(&variable).filter(|_| !rows.has(variable)) else { continue };
            rows = self.define(rows, source, subquery.free.clone())?;
            let (relation, variables) = (subquery.relation.clone(), vec![variable]);
            rows = match subquery.kind {
                Kind::Value => join_single(&rows, source, &Rows { relation, variables }),
                Kind::Exists => mark(&rows, source, relation, variable),
            };
            check_size(&rows.relation)?;
        }
        Ok(rows)
    }

    /// `EXISTS` as a whole term is a semi-join, and `NOT EXISTS` an anti-join.
    fn as_join(&self, term: &Expr) -> Option<(&Subquery, JoinType)> {
        let (test, kind) = match term {
            Expr::Call(Function::Not, negated, _) => (&negated[0], JoinType::Anti),
            _ => (term, JoinType::Semi),
        };
        let subquery = self.subqueries.get(&Variable::of(test)?)?;
        (subquery.kind == Kind::Exists).then_some((subquery, kind))
    }

    /// A condition that is true exactly when `predicate` is (or is false, if `negated`). Null and false are alike to
    /// a filter, so this leaves of `IN` one `EXISTS`, and of `NOT IN` a conjunction of `NOT EXISTS`.
    fn when_true(&self, predicate: Expr, negated: bool) -> Expr {
        let never = Expr::boolean(false);
        let each = |terms: Vec<Expr>| terms.into_iter().map(move |term| self.when_true(term, negated));
        let all = |terms: Vec<Expr>| if terms.contains(&never) { never.clone() } else { Expr::and(terms) };
        let any = |terms: Vec<Expr>| Expr::or(terms.into_iter().filter(|term| *term != never));
        let nested = self.has_subquery(&predicate);
        match predicate {
            Expr::Literal(Value::Null, _) => never,
            Expr::Call(Function::Not, mut inner, _) if nested => self.when_true(inner.remove(0), !negated),
            Expr::And(terms) if nested && negated => any(each(terms).collect()),
            Expr::Or(terms) if nested && !negated => any(each(terms).collect()),
            Expr::And(terms) | Expr::Or(terms) if nested => all(each(terms).collect()),
            _ if negated => !predicate,
            _ => predicate,
        }
    }
}

/// Each row followed by whether `relation` has any row for it.
fn mark(rows: &Rows, source: &Rows, relation: Relation, variable: Variable) -> Rows {
    let witness = Rows { relation: relation.project(vec![Expr::boolean(true)]).distinct(), variables: vec![variable] };
    let marked = join(rows, source, &witness, JoinType::Left, Expr::boolean(true));
    let found = marked.relation.column(rows.variables.len()).test_true();
    Rows { relation: marked.relation.project([rows.relation.columns(), vec![found]].concat()), ..marked }
}
