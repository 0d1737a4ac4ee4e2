//! Gathers the clauses of a query that has brackets around its body.
//!
//! As in PostgreSQL, brackets make no subquery there. `(SELECT ... LIMIT 2) ORDER BY a` is one query, which sorts first.

use deltaflow_model::Result;
use sqlparser::ast::{self, LimitClause, SetExpr};

use crate::errors::{refuse_any, syntax, unsupported};

/// A query's body, and the clauses that stand inside or outside any brackets around it.
pub(super) struct QueryClauses<'s> {
    pub with: Option<&'s ast::With>,
    pub body: &'s SetExpr,
    pub order_by: Option<&'s ast::OrderBy>,
    pub limit: Option<&'s ast::Expr>,
    pub offset: Option<&'s ast::Expr>,
    pub fetch: Option<&'s ast::Fetch>,
    /// Whether the query says `FOR UPDATE` or `FOR SHARE`.
    pub locks: bool,
}

impl<'s> QueryClauses<'s> {
    /// Fails if the query has a clause twice.
    pub(super) fn of(query: &'s ast::Query) -> Result<Self> {
        let mut clauses = Self {
            with: None,
            body: &query.body,
            order_by: None,
            limit: None,
            offset: None,
            fetch: None,
            locks: false,
        };
        clauses.add(query)?;
        while let SetExpr::Query(inner) = clauses.body {
            clauses.add(inner)?;
        }
        Ok(clauses)
    }

    fn add(&mut self, query: &'s ast::Query) -> Result<()> {
        refuse_any(&[
            (query.locks.iter().any(|lock| lock.nonblock.is_some()), "NOWAIT or SKIP LOCKED"),
            (query.for_clause.is_some(), "FOR XML or FOR JSON"),
        ])?;
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit.as_ref(), offset.as_ref()),
            Some(LimitClause::OffsetCommaLimit { .. }) => return Err(unsupported("LIMIT #,#")),
        };
        self.body = &query.body;
        self.locks |= !query.locks.is_empty();
        set_once(&mut self.with, query.with.as_ref(), "WITH")?;
        set_once(&mut self.order_by, query.order_by.as_ref(), "ORDER BY")?;
        set_once(&mut self.limit, limit, "LIMIT")?;
        set_once(&mut self.offset, offset.map(|offset| &offset.value), "OFFSET")?;
        set_once(&mut self.fetch, query.fetch.as_ref(), "LIMIT")
    }
}

fn set_once<'s, T>(slot: &mut Option<&'s T>, clause: Option<&'s T>, name: &str) -> Result<()> {
    if slot.is_some() && clause.is_some() {
        return Err(syntax(format!("multiple {name} clauses not allowed"))
            .with_hint("Make the inner query a subquery: SELECT * FROM (...) AS q."));
    }
    *slot = slot.or(clause);
    Ok(())
}
