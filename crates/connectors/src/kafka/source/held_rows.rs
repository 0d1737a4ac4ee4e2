//! Looks up the rows that a source's table has for some keys.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use deltaflow_catalog::split_name;
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Result, Table, Value};
use deltaflow_plan::LookupPlan;
use deltaflow_scalar::{Comparison, Expr};
use deltaflow_sql::{SelectSource, Statement};

use crate::context::ConnectorContext;
use crate::postgres::identifier;
use crate::thread::offload;

pub(super) type Key = Vec<Value>;

/// Returns the `selected` columns of the rows that `table` has at `head` for these different `keys`.
pub(super) async fn held_rows(
    context: &ConnectorContext,
    head: &Position,
    table: &Arc<Table>,
    keys: Vec<Key>,
    selected: Vec<usize>,
) -> Result<Vec<Vec<Value>>> {
    let columns = Vec::from_iter(table.key.iter().map(|&column| Expr::Column(column, table.fields[column].ty)));
    let is_equal = |(position, column): (usize, &Expr)| {
        column.clone().compare(Comparison::Eq, Expr::Column(table.fields.len() + position, column.ty()))
    };
    let on = Expr::and(columns.iter().enumerate().map(is_equal));
    let wanted = Relation::from(Operator::Constant { types: columns.iter().map(Expr::ty).collect(), rows: keys });
    let query = Relation::from(Operator::Table(table.clone())).join(wanted, JoinType::Semi, on).select(selected);
    let catalog = head.catalog.clone();
    let (lookup, query) = offload(move || (LookupPlan::new(&catalog, &query), query)).await?;

    let replicas = &context.replicas;
    let read = async {
        if let Some(lookup) = lookup
            && let Some(found) = replicas.lookup(&Arc::new(lookup), &[], head.time).await?
        {
            return Ok(found);
        }
        replicas.query(query, head.time, None).await
    };
    let held = replicas.while_live(read).await?.rows.to_chunk();
    Ok((0..held.len()).map(|row| values(&held, row, 0..held.width())).collect())
}

/// Returns the rows of a `query` of tables at `head`, in any order.
pub(super) async fn select(context: &ConnectorContext, head: &Position, query: &str) -> Result<Chunk> {
    let relation = match deltaflow_sql::parse(query)?[0].bind(&head.catalog, &[], head.time)? {
        Statement::Select { source: SelectSource::Query { relation, .. }, .. } => relation,
        _ => unreachable!("it is a query of a table"),
    };
    let replicas = &context.replicas;
    let rows = replicas.while_live(replicas.query(relation, head.time, None)).await?.rows;
    offload(move || rows.to_chunk()).await
}

pub(super) fn sql_name(table: &Table) -> String {
    <[&str; 2]>::from(split_name(&table.name)).map(identifier).join(".")
}

/// A hash of the values that one of the `rows` has in its `key`. It is never stored.
pub(super) fn key_hash(rows: &Chunk, row: usize, key: &[usize]) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.iter().for_each(|&column| rows.column(column).get(row).to_value().hash(&mut hasher));
    hasher.finish()
}

/// The values that one of the `rows` has in some `columns`.
pub(super) fn values(rows: &Chunk, row: usize, columns: impl Iterator<Item = usize>) -> Vec<Value> {
    columns.map(|column| rows.column(column).get(row).to_value()).collect()
}
