//! Makes whatever reads a table fail while that table is known to lack rows.
//!
//! A *guard* is a table without a name, which has the id after that of the table that it guards. It is empty, or has one
//! row with the text of an error. A source writes that row at the stamp at which it refuses a row of the guarded table,
//! and the plan of each reader raises it. So the failure is a function of the log, like any other error of a view.
//!
//! Invariant: a table gets its guard before anything reads it, and its views start again if it loses the guard. So a
//! catalog yields the same plans whatever its history. See `journal/refused-rows-fail-views.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Chunk, Code, Field, Op, Table, TableId, Type, Value};
use deltaflow_scalar::{Comparison, Expr, Function};

use crate::{Catalog, Item};

/// The key of a guard's one row. A guard has a key so that a lookup can probe it.
const KEY: i64 = 0;

/// The guard of one table.
#[derive(Clone)]
pub struct TableGuard(Arc<Table>);

impl TableGuard {
    /// The table that holds the guard's row.
    pub fn table(&self) -> &Arc<Table> {
        &self.0
    }

    /// The write that makes readers fail with this `message`, or that lets them carry on if there is none.
    pub fn write(&self, message: Option<&str>) -> (TableId, Op, Chunk) {
        let op = if message.is_some() { Op::Upsert } else { Op::Delete };
        let row = [Value::from(KEY), message.map_or(Value::Null, Value::from)];
        (self.0.id, op, Chunk::from_rows(&self.0.layouts(), [(row, 1)]))
    }

    /// A relation with columns of these `types` that never has a row, and that fails while the guard has one.
    pub fn check(&self, types: &[Type]) -> Relation {
        let rows = Relation::from(Operator::Table(self.0.clone()));
        let has_key = rows.column(0).compare(Comparison::Eq, Expr::bigint(KEY));
        let failure = Expr::Call(Function::Raise(Code::BadRow), vec![rows.column(1)], Type::Bool);
        rows.filter(Expr::and([has_key, failure])).project(types.iter().map(|&ty| Expr::null(ty)).collect())
    }
}

impl Catalog {
    /// The guard of a table, if it has one.
    pub fn guard(&self, table: TableId) -> Option<TableGuard> {
        self.table(TableId(table.0 + 1)).filter(|_| self.guarded.contains(&table)).cloned().map(TableGuard)
    }

    /// The guards of the tables that `relation` reads directly. A view that it reads has errors of its own.
    pub fn guards_of(&self, relation: &Relation) -> Vec<TableGuard> {
        if self.guarded.is_empty() {
            return Vec::new();
        }
        let table = |part: &Relation| if let Operator::Table(table) = part.operator() { Some(table.id) } else { None };
        let tables = BTreeSet::from_iter(relation.parts().into_iter().filter_map(table));
        tables.into_iter().filter_map(|table| self.guard(table)).collect()
    }

    /// A query with the rows of `relation`, which fails while one of the tables that it reads lacks rows.
    pub fn guarded(&self, relation: Relation) -> Relation {
        let checks = Vec::from_iter(self.guards_of(&relation).iter().map(|guard| guard.check(relation.types())));
        if checks.is_empty() { relation } else { Operator::Union { inputs: [vec![relation], checks].concat() }.into() }
    }

    /// The tables that `relation` reads, directly or through views, and their guards.
    pub fn stored_tables_under(&self, relation: &Relation) -> Vec<Arc<Table>> {
        let names = self.tables_under(relation);
        let with_guard = |table: &Arc<Table>| [Some(table.clone()), self.guard(table.id).map(|guard| guard.0)];
        self.stored_tables().filter(|table| names.contains(&table.name)).flat_map(with_guard).flatten().collect()
    }

    /// Whether the item with this id is a guard.
    pub fn is_guard(&self, id: u64) -> bool {
        id.checked_sub(1).is_some_and(|table| self.guarded.contains(&TableId(table)))
    }

    pub(crate) fn add_guard(&mut self, table: TableId) {
        assert_eq!(table.0 + 1, self.next_id, "a guard is created just after its table");
        let field = |name: &str, ty, nullable| Field { name: name.into(), ty, nullable };
        let fields = vec![field("key", Type::Int8, false), field("message", Type::Text, true)];
        let guard = Table { key: vec![0], ..Table::new(TableId(self.next_id), "(refused rows)", fields) };
        Arc::make_mut(&mut self.items).insert(self.next_id, Item::Table(Arc::new(guard)));
        Arc::make_mut(&mut self.guarded).insert(table);
        self.next_id += 1;
    }

    /// Drops the guard of the table called `name`, if it has one, and renews the views whose plans read that guard.
    pub(crate) fn lift_guard(&mut self, name: &str) {
        if self.get(name).map(Item::id).is_some_and(|id| self.remove_guard(id)) {
            self.renew_views_keeping_suspensions(name);
        }
    }

    /// Removes the guard of the item with this id, and returns whether it had one.
    pub(crate) fn remove_guard(&mut self, id: u64) -> bool {
        let is_guarded = self.guarded.contains(&TableId(id));
        if is_guarded {
            self.remove_item(id + 1);
            Arc::make_mut(&mut self.guarded).remove(&TableId(id));
        }
        is_guarded
    }
}
