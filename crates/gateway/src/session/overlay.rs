//! Lets a transaction read its own changes, though no worker knows of them.
//!
//! The query is rewritten to mention only what is committed. A table that the transaction inserted into becomes that
//! table with the new rows as a constant; a materialized view that this affects, or that is new, becomes its query.

use std::sync::Arc;

use deltaflow_model::{Chunk, Table, ValueRef};
use deltaflow_plan::{JoinType, Operator, Relation};
use deltaflow_scalar::Expr;
use foldhash::HashMap;

use super::Transaction;

pub(super) fn apply(relation: &Relation, transaction: &Transaction) -> Relation {
    if transaction.is_empty() {
        return relation.clone();
    }
    Overlay { transaction, rewritten: HashMap::default() }.rewrite(relation)
}

struct Overlay<'a> {
    transaction: &'a Transaction,
    rewritten: HashMap<Relation, Relation>,
}

impl Overlay<'_> {
    fn rewrite(&mut self, relation: &Relation) -> Relation {
        for part in relation.parts() {
            if !self.rewritten.contains_key(part) {
                let rewritten = self.rewrite_part(part);
                self.rewritten.insert(part.clone(), rewritten);
            }
        }
        self.rewritten[relation].clone()
    }

    /// Its inputs are rewritten already.
    fn rewrite_part(&mut self, part: &Relation) -> Relation {
        let transaction = self.transaction;
        let committed = &transaction.head().catalog;
        match part.operator() {
            Operator::Table(table) => {
                let inserted = transaction.inserted(table);
                match (committed.table(table.id), inserted) {
                    (Some(_), None) => part.clone(),
                    (Some(_), Some(rows)) => upsert(part, table, constant(table, &rows)),
                    (None, rows) => constant(table, &rows.unwrap_or_else(|| Chunk::empty(&table.layouts()))),
                }
            }
            Operator::View { id, types } => {
                let query = &transaction.catalog().view(*id).expect("it was just bound").relation;
                let rewritten = self.rewrite(query);
                let is_untouched = committed.view(*id).is_some() && rewritten == *query;
                if is_untouched { part.clone() } else { rewritten.select(0..types.len()) }
            }
            operator => operator.map_inputs(|input| self.rewritten[input].clone()).into(),
        }
    }
}

/// Of several rows with one key, the last stands.
fn constant(table: &Arc<Table>, rows: &Chunk) -> Relation {
    let mut rows = rows.gather(&rows.positions().rev().collect::<Vec<_>>());
    if !table.key.is_empty() {
        rows = rows.gather(&rows.group(table.key.iter().copied()).0);
    }
    let types = table.fields.iter().map(|field| field.ty).collect();
    let rows = (0..rows.len()).map(|row| rows.row(row).map(ValueRef::to_value).collect()).collect();
    Operator::Constant { types, rows }.into()
}

fn upsert(old: &Relation, table: &Table, new: Relation) -> Relation {
    let same = |&key: &usize| {
        let sides = vec![old.column(key), Expr::Column(old.width() + key, old.types()[key])];
        Expr::call("=", sides).expect("every type has equality")
    };
    let kept = match table.key.as_slice() {
        [] => old.clone(),
        key => old.clone().join(new.clone(), JoinType::Anti, Expr::And(key.iter().map(same).collect())),
    };
    Operator::Union { inputs: vec![kept, new] }.into()
}
