//! `ORDER BY`, `LIMIT`, `OFFSET` and `FETCH`.

use deltaflow_ir::{Operator, Ranking, Relation, Window};
use deltaflow_model::{Code, Error, Result, SortKey, Type, Value};
use deltaflow_scalar::{Coercion, Expr};
use itertools::Itertools;
use sqlparser::ast::{self, OrderBySort};

use super::clauses::QueryClauses;
use super::outputs::output_by_position;
use super::scope::ScopeColumn;
use super::{Binder, Clause, Query};
use crate::errors::{refuse_any, syntax, unsupported};
use crate::names;

/// One term of an `ORDER BY`, before its expression has a column.
#[derive(Clone, PartialEq)]
pub(super) struct Ordering {
    pub expr: Expr,
    descending: bool,
    nulls_first: bool,
}

impl Ordering {
    pub(super) fn new(expr: Expr, syntax: &ast::OrderByExpr) -> Result<Self> {
        let descending = match &syntax.options.sort {
            None | Some(OrderBySort::Asc) => false,
            Some(OrderBySort::Desc) => true,
            Some(OrderBySort::Using(operator)) => match &*operator.to_string() {
                "<" => false,
                ">" => true,
                other => return Err(unsupported(format_args!("ORDER BY ... USING {other}"))),
            },
        };
        Ok(Self { expr, descending, nulls_first: syntax.options.nulls_first.unwrap_or(descending) })
    }

    /// Sorts by `expr` in the default direction.
    pub(super) fn ascending(expr: Expr) -> Self {
        Self { expr, descending: false, nulls_first: false }
    }

    /// Sorts by `expr` in the direction of `key`.
    pub(super) fn like(expr: Expr, key: SortKey) -> Self {
        Self { expr, descending: key.descending, nulls_first: key.nulls_first }
    }

    /// The same term, over a value whose representation sorts as SQL says.
    pub(super) fn canonical(&self) -> Self {
        Self { expr: self.expr.clone().canonical(), ..*self }
    }

    /// The term as a sort key of a list aggregate.
    pub(super) fn into_list_key(self) -> Expr {
        self.expr.list_key(self.descending, self.nulls_first)
    }

    pub(super) fn into_pair(self) -> (Expr, SortKey) {
        let key = self.at(0);
        (self.expr, key)
    }

    pub(super) fn at(&self, column: usize) -> SortKey {
        SortKey { column, descending: self.descending, nulls_first: self.nulls_first }
    }
}

impl Binder<'_> {
    pub(super) fn order_by(&mut self, clause: Option<&ast::OrderBy>, outputs: &[ScopeColumn]) -> Result<Vec<Ordering>> {
        let items = match clause.map(|clause| &clause.kind) {
            None => return Ok(Vec::new()),
            Some(ast::OrderByKind::Expressions(items)) => items,
            Some(ast::OrderByKind::All(_)) => return Err(unsupported("ORDER BY ALL")),
        };
        items.iter().map(|item| Ordering::new(self.sort_key(&item.expr, outputs, "ORDER BY")?, item)).collect()
    }

    /// Binds a sort key, which is an output's name or position, or else an expression over the input.
    pub(super) fn sort_key(&mut self, item: &ast::Expr, outputs: &[ScopeColumn], clause: &str) -> Result<Expr> {
        let output = match item {
            ast::Expr::Nested(inner) => return self.sort_key(inner, outputs, clause),
            ast::Expr::Identifier(name) => {
                let name = names::folded(name);
                let named = outputs.iter().filter(|output| output.name == name).unique_by(|output| &output.expr);
                let ambiguous = |_| Error::new(Code::AmbiguousColumn, format!("{clause} \"{name}\" is ambiguous"));
                named.at_most_one().map_err(ambiguous)?
            }
            _ => output_by_position(item, outputs, clause)?,
        };
        output.map_or_else(|| self.expr(item), |output| Ok(output.expr.clone()))
    }

    pub(super) fn limited(&mut self, query: Query, clauses: &QueryClauses<'_>) -> Result<Query> {
        let &QueryClauses { limit, offset, fetch, .. } = clauses;
        let offset = self.count(offset, "OFFSET")?.unwrap_or(0);
        let (limit, with_ties) = match fetch {
            None => (self.count(limit, "LIMIT")?, false),
            Some(_) if limit.is_some() => return Err(syntax("multiple LIMIT clauses not allowed")),
            Some(ast::Fetch { with_ties, percent, quantity }) => {
                refuse_any(&[(*percent, "FETCH ... PERCENT")])?;
                (if quantity.is_some() { self.count(quantity.as_ref(), "FETCH")? } else { Some(1) }, *with_ties)
            }
        };
        if with_ties && query.declared_keys == 0 {
            return Err(syntax("WITH TIES cannot be specified without ORDER BY clause"));
        }
        let top = |input: Relation, ranking, offset, limit: Option<u64>| {
            // Only the query's own `ORDER BY` says which rows tie.
            let keys = if ranking == Ranking::Rank { query.declared_keys } else { query.order.len() };
            let window = Window { group: Vec::new(), order: query.order[..keys].to_vec(), ranking };
            if offset == 0 && limit.is_none() { input } else { Operator::Top { input, window, offset, limit }.into() }
        };
        let relation = match limit {
            // Ties extend the end, but the offset skips an exact number of rows.
            Some(limit @ 1..) if with_ties => {
                top(top(query.relation, Ranking::Rank, 0, Some(offset + limit)), Ranking::RowNumber, offset, None)
            }
            _ => top(query.relation, Ranking::RowNumber, offset, limit),
        };
        Ok(Query { relation, ..query })
    }

    /// Evaluates the constant of a clause such as `LIMIT`. Returns `None` if it is absent or null.
    pub(super) fn count(&mut self, count: Option<&ast::Expr>, clause: &str) -> Result<Option<u64>> {
        let Some(count) = count else { return Ok(None) };
        let operand = self.in_new_level(Clause::Limit, |binder| binder.operand(count))?;
        let count = self.coerce(operand, Type::Int8, Coercion::Assignment)?;
        if !count.columns().is_empty() || count.mentions_now() {
            return Err(unsupported(format_args!("{clause} of anything but a constant"))
                .with_hint("Compare row_number() with it instead."));
        }
        let Value::Word(count) = count.evaluate_constant()? else { return Ok(None) };
        let negative = |_| Error::new(Code::InvalidArgument, format!("{clause} must not be negative"));
        count.try_into().map(Some).map_err(negative)
    }
}
