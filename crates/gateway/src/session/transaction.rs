//! What a session has defined and inserted, but not yet committed.
//!
//! Invariant: `catalog` is the catalog at `head` with `edits` made, and `edits` are what `definitions` mean there. A
//! commit is one catalog change for all the definitions, and then one stamp for all the rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, Error, Op, Result, Table, ValueRef};
use deltaflow_plan::{Catalog, CatalogChange, Edit, Item, choose_plans};
use deltaflow_sql::Statement;

use super::Call;
use crate::Gateway;
use crate::access::Caller;
use crate::budget::Share;
use crate::decode::{MOST_BYTES, MOST_ROWS};
use crate::offload::offload;
use crate::read::Answer;

/// Each lost race is another's change made, so this many means a storm of them.
const MOST_RACES: usize = 100;
const MOST_DEFINITIONS: usize = 100_000;

pub(super) struct Transaction {
    gateway: Gateway,
    caller: Caller,
    head: Position,
    catalog: Catalog,
    definitions: Vec<Call>,
    edits: Vec<Edit>,
    /// By name, since a table that is not yet committed may still be given another id.
    inserts: BTreeMap<String, Inserts>,
    row_count: usize,
    share: Share,
}

struct Inserts {
    table: Arc<Table>,
    /// In the order of their statements, with each copy of a row listed.
    chunks: Vec<Chunk>,
}

impl Transaction {
    pub(super) fn new(gateway: &Gateway, caller: &Caller) -> Self {
        Self::empty(gateway.clone(), caller.clone(), gateway.writer.latest())
    }

    fn empty(gateway: Gateway, caller: Caller, head: Position) -> Self {
        let (catalog, share) = (Catalog::clone(&head.catalog), gateway.budget.empty_share());
        let (definitions, edits, inserts) = Default::default();
        Self { gateway, caller, head, catalog, definitions, edits, inserts, row_count: 0, share }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.definitions.is_empty() && self.inserts.is_empty()
    }

    pub(super) fn head(&self) -> &Position {
        &self.head
    }

    pub(super) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// The rows that it has inserted into `table`, oldest first.
    pub(super) fn inserted(&self, table: &Table) -> Option<Chunk> {
        self.inserts.get(&table.name).map(|inserts| Chunk::concat(&inserts.chunks))
    }

    /// The one way from a text to a statement, which is why the caller's rights are checked here.
    pub(super) async fn bind(&self, call: &Call) -> Result<Statement> {
        let rights = self.gateway.rights(&self.caller)?;
        let (call, catalog, now) = (call.clone(), rights.visible(&self.catalog), self.head.time);
        offload(move || {
            let statement = call.parsed.bind(&catalog, &call.parameters, now)?;
            rights.check_statement(&statement, &catalog).map(|()| statement)
        })
        .await
    }

    /// Moves to the head of the log. If others have changed the catalog, the definitions are bound again.
    pub(super) async fn refresh(&mut self) -> Result<()> {
        self.head = self.gateway.writer.head().await?;
        if self.head.catalog.version() == self.catalog.version() {
            return Ok(());
        }
        (self.catalog, self.edits) = (Catalog::clone(&self.head.catalog), Vec::new());
        for definition in self.definitions.clone() {
            let Statement::Define { edits, .. } = self.bind(&definition).await? else {
                unreachable!("a definition means a definition in any catalog");
            };
            self.edit(edits)?;
        }
        self.inserts.values_mut().try_for_each(|inserts| inserts.follow(&self.catalog))
    }

    pub(super) fn define(&mut self, definition: Call, edits: Vec<Edit>) -> Result<()> {
        for edit in &edits {
            if let Edit::Drop(name) = edit {
                self.inserts.remove(name);
            }
        }
        self.definitions.push(definition);
        if self.definitions.len() > MOST_DEFINITIONS {
            let message = format!("a transaction may hold at most {MOST_DEFINITIONS} CREATE and DROP statements");
            return Err(Error::new(Code::TooLarge, message).with_hint("Commit more often."));
        }
        self.edit(edits)
    }

    /// Returns the number of rows.
    pub(super) fn insert(&mut self, table: Arc<Table>, rows: &Answer) -> Result<usize> {
        let listing: Vec<u32> = rows.listing().take(MOST_ROWS + 1).map(|row| row as u32).collect();
        let copied_bytes = |&row: &u32| rows.rows.row(row as usize).map(stored_bytes).sum::<usize>();
        let bytes = listing.iter().map(copied_bytes).sum();
        self.row_count += listing.len();
        if self.row_count > MOST_ROWS || self.share.bytes() + bytes > MOST_BYTES {
            return Err(too_large());
        }
        self.share.grow(bytes)?;
        let chunk = Chunk::new(rows.rows.gather_columns(&listing), vec![1; listing.len()]);
        refuse_nulls(&table, &chunk)?;
        if !chunk.is_empty() {
            self.inserts.entry(table.name.clone()).or_insert(Inserts { table, chunks: Vec::new() }).chunks.push(chunk);
        }
        Ok(listing.len())
    }

    /// Leaves the transaction empty, whatever comes of it.
    pub(super) async fn commit(&mut self) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let outcome = async {
            self.commit_definitions().await?;
            self.commit_rows().await
        };
        let outcome = outcome.await;
        self.discard();
        outcome
    }

    pub(super) fn discard(&mut self) {
        *self = Self::empty(self.gateway.clone(), self.caller.clone(), self.head.clone());
    }

    fn edit(&mut self, edits: Vec<Edit>) -> Result<()> {
        edits.iter().try_for_each(|edit| self.catalog.edit(edit))?;
        self.edits.extend(edits);
        Ok(())
    }

    async fn commit_definitions(&mut self) -> Result<()> {
        if self.definitions.is_empty() {
            return Ok(());
        }
        for _ in 0..MOST_RACES {
            self.refresh().await?;
            if self.edits.is_empty() {
                return Ok(());
            }
            let mut draft = self.catalog.clone();
            let plans = offload(move || choose_plans(&mut draft)).await;
            let change = CatalogChange { version: self.catalog.version(), edits: [self.edits.clone(), plans].concat() };
            if let Some(after) = self.gateway.writer.change_catalog(change).await? {
                self.head = after;
                return Ok(());
            }
        }
        Err(Error::new(Code::Overloaded, "others keep changing the tables and views").with_hint("Send it again."))
    }

    async fn commit_rows(&mut self) -> Result<()> {
        if self.inserts.is_empty() {
            return Ok(());
        }
        let write = |inserts: &Inserts| (inserts.table.id, Op::Upsert, Chunk::concat(&inserts.chunks));
        match self.gateway.writer.transact(self.inserts.values().map(write).collect()).await {
            Ok(stamp) => self.head.time = stamp,
            Err(error) if self.edits.is_empty() => return Err(error),
            Err(error) => return Err(error.with_detail("The CREATE and DROP statements beside these rows did commit.")),
        }
        Ok(())
    }
}

impl Inserts {
    fn follow(&mut self, catalog: &Catalog) -> Result<()> {
        let is_same = |table: &&Arc<Table>| ***table == Table { id: table.id, ..Table::clone(&self.table) };
        let Some(table) = catalog.get(&self.table.name).and_then(Item::as_table).filter(is_same) else {
            let message = format!("table \"{}\" was dropped during this transaction", self.table.name);
            return Err(Error::new(Code::UndefinedTable, message));
        };
        self.table = table.clone();
        Ok(())
    }
}

fn stored_bytes(value: ValueRef<'_>) -> usize {
    match value {
        ValueRef::Bytes(bytes) => size_of::<i64>() + bytes.len(),
        _ => size_of::<i64>(),
    }
}

fn refuse_nulls(table: &Table, rows: &Chunk) -> Result<()> {
    let mut columns = table.fields.iter().zip(rows.columns());
    let Some((field, _)) = columns.find(|(field, column)| !field.nullable && column.nulls().is_some()) else {
        return Ok(());
    };
    let (column, table) = (&field.name, &table.name);
    let message = format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint");
    Err(Error::new(Code::NotNull, message))
}

fn too_large() -> Error {
    let message = format!("a transaction may insert at most {MOST_ROWS} rows and {} MiB", MOST_BYTES >> 20);
    Error::new(Code::TooLarge, message).with_hint("Commit more often.")
}
