//! Finds the cheapest way to get a query's rows.

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Chunk, Result, SortKey};
use deltaflow_scalar::{Expr, Map};
use itertools::Itertools;

use crate::SelectSource;
use crate::algebra::limit_drift;
use crate::bind::Query;

impl SelectSource {
    pub(crate) fn of(query: &Query, catalog: &Catalog, now: &Expr) -> Result<Self> {
        if let Operator::View { id, .. } = query.relation.operator()
            && catalog
                .view(*id)
                .is_some_and(|view| view.order == query.order && view.fields.len() == query.fields.len())
        {
            return Ok(Self::View(*id));
        }
        let relation = limit_drift(catalog, &query.relation);
        Ok(match evaluate(&relation, now)? {
            Some(rows) if query.order.is_empty() => Self::Rows(rows),
            Some(rows) => Self::Rows(rows.sort(&query.order).project(0..query.fields.len())),
            None => Self::Query { relation, order: query.order.clone() },
        })
    }

    /// The source of a write, whose rows keep the columns that only `order` needs.
    pub(crate) fn of_write(relation: &Relation, order: Vec<SortKey>, catalog: &Catalog, now: &Expr) -> Result<Self> {
        let relation = limit_drift(catalog, relation);
        Ok(match evaluate(&relation, now)? {
            Some(rows) if order.is_empty() => Self::Rows(rows),
            Some(rows) => Self::Rows(rows.sort(&order)),
            None => Self::Query { relation, order },
        })
    }
}

/// The rows of a relation that only filters and projects constants, in the order that they were written.
fn evaluate(relation: &Relation, now: &Expr) -> Result<Option<Chunk>> {
    let (input, mut map) = match relation.operator() {
        Operator::Constant { types, rows } => {
            let layouts = types.iter().map(|ty| ty.layout()).collect_vec();
            return Ok(Some(Chunk::from_rows(&layouts, rows.iter().map(|row| (row, 1)))));
        }
        Operator::Filter { input, predicate } => {
            (input, Map { filter: vec![predicate.clone()], project: input.columns() })
        }
        Operator::Project { input, exprs } => (input, Map { filter: Vec::new(), project: exprs.clone() }),
        _ => return Ok(None),
    };
    let Some(rows) = evaluate(input, now)? else { return Ok(None) };
    map.filter.iter_mut().chain(&mut map.project).for_each(|expr| expr.replace_now(now));
    let mapped = map.prepare().apply(&rows);
    mapped.failures.into_iter().next().map_or(Ok(Some(mapped.rows)), |(_, error)| Err(error))
}
