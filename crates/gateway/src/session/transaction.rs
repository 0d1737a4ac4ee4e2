//! What a session has defined and changed, but not yet committed.
//!
//! Invariant: `catalog` is the catalog at `head` with `edits` made, and `edits` are what the definitions among `steps`
//! mean there. A commit is one request to the log, which applies all the definitions and all the rows, or none of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, Privilege};
use deltaflow_log::{Position, Reading, TableLease, Write};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Result, Table};
use deltaflow_plan::choose_plans;
use deltaflow_sql::Statement;

use super::StatementCall;
use super::basis::Basis;
use super::changes::TransactionChanges;
use super::shadow_view::ShadowViews;
use crate::Gateway;
use crate::access::Principal;
use crate::offload::offload;

/// Each lost race is another's change made, so this many means a storm of them.
const MAX_RACES: usize = 100;
/// Of the steps that keep their statement's syntax.
const MAX_CALLS: usize = 100_000;

pub(super) struct Transaction {
    gateway: Gateway,
    caller: Principal,
    head: Position,
    catalog: Catalog,
    edits: Vec<Edit>,
    definitions: Vec<StatementCall>,
    pub changes: TransactionChanges,
    /// Those that its changes took, each with its table.
    privileges: BTreeSet<(Privilege, String)>,
    pub basis: Basis,
    pub steps: Vec<Step>,
    calls: usize,
    /// Whether any statement has asked the replicas for rows.
    pub has_read: bool,
    pub shadow_views: Option<ShadowViews>,
}

/// One statement, as it takes to run it again.
pub(super) enum Step {
    Define(StatementCall),
    Insert(Arc<Table>, Chunk),
    /// It has read tables. `told` is a digest of its outcome, if the client is given that.
    Read {
        call: StatementCall,
        now: CommitTime,
        told: Option<u64>,
    },
}

impl Transaction {
    pub(super) fn new(gateway: &Gateway, caller: &Principal) -> Self {
        Self::empty(gateway.clone(), caller.clone(), gateway.writer.latest())
    }

    fn empty(gateway: Gateway, caller: Principal, head: Position) -> Self {
        let (catalog, changes) = (Catalog::clone(&head.catalog), TransactionChanges::new(gateway.allowance(&caller)));
        let (edits, definitions, basis, steps, calls, has_read, shadow_views) = Default::default();
        Self {
            gateway,
            caller,
            head,
            catalog,
            edits,
            definitions,
            changes,
            privileges: BTreeSet::new(),
            basis,
            steps,
            calls,
            has_read,
            shadow_views,
        }
    }

    /// Whether a commit would change nothing.
    pub(super) fn is_empty(&self) -> bool {
        self.definitions.is_empty() && self.changes.is_empty()
    }

    pub(super) fn head(&self) -> &Position {
        &self.head
    }

    pub(super) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub(super) fn edits(&self) -> &[Edit] {
        &self.edits
    }

    pub(super) async fn bind(&self, call: &StatementCall) -> Result<Statement> {
        self.bind_at(call, self.head.time).await
    }

    /// The one way from a text to a statement, which is why the caller's rights are checked here.
    pub(super) async fn bind_at(&self, call: &StatementCall, now: CommitTime) -> Result<Statement> {
        let rights = self.gateway.rights(&self.caller)?;
        let catalog = rights.visible(&self.catalog);
        let mut call = call.clone();
        if let Principal::Holder(token) = &self.caller {
            call.settings.role = Some(token.role.clone());
        }
        self.gateway
            .interpret(&self.caller, move || {
                let statement = call.parsed.bind_in(&call.settings, &catalog, &call.parameters, now)?;
                rights.check_statement(&statement, &catalog).map(|()| statement)
            })
            .await
    }

    /// Moves to the head of the log. If others have changed the catalog, the definitions are bound again.
    pub(super) async fn refresh(&mut self) -> Result<()> {
        self.head = self.gateway.writer.head().await?;
        if self.head.catalog.version() == self.catalog.version() {
            // One-off queries come and go within a version.
            if self.definitions.is_empty() {
                self.catalog = Catalog::clone(&self.head.catalog);
            }
            return Ok(());
        }
        (self.catalog, self.edits) = (Catalog::clone(&self.head.catalog), Vec::new());
        for definition in self.definitions.clone() {
            let Statement::Define { edits, .. } = self.bind(&definition).await? else {
                unreachable!("a definition means a definition in any catalog");
            };
            self.edit(edits)?;
        }
        self.changes.follow(&self.catalog)
    }

    pub(super) fn define(&mut self, definition: StatementCall, edits: Vec<Edit>) -> Result<()> {
        for edit in &edits {
            if let Edit::Drop(name) = edit {
                self.changes.forget(name);
            }
        }
        self.definitions.push(definition.clone());
        self.note(Step::Define(definition))?;
        let widens = edits.iter().any(|edit| matches!(edit, Edit::Widen(_)));
        self.edit(edits)?;
        if widens { self.changes.follow(&self.catalog) } else { Ok(()) }
    }

    /// Adds rows that depend on nothing in any table.
    pub(super) fn insert(&mut self, table: Arc<Table>, rows: Chunk) -> Result<()> {
        self.basis.aim_at(&table.name);
        self.changes.add(table.clone(), &rows)?;
        if rows.is_empty() {
            return Ok(());
        }
        self.relies_on(&[Privilege::Insert], &table);
        self.note(Step::Insert(table, rows))
    }

    pub(super) fn relies_on(&mut self, privileges: &[Privilege], table: &Table) {
        self.privileges.extend(privileges.iter().map(|&privilege| (privilege, table.name.clone())));
    }

    pub(super) fn note(&mut self, step: Step) -> Result<()> {
        self.calls += usize::from(!matches!(step, Step::Insert(..)));
        self.steps.push(step);
        if self.calls > MAX_CALLS {
            let message = format!("a transaction may hold at most {MAX_CALLS} statements other than INSERT ... VALUES");
            return Err(Error::new(Code::TooLarge, message).with_hint("Commit more often."));
        }
        Ok(())
    }

    /// Says whether it could. If not, what it has read is outdated, and nothing has been applied.
    pub(super) async fn commit(&mut self, mut turn: Option<TableLease>) -> Result<bool> {
        for _ in 0..MAX_RACES {
            if !self.definitions.is_empty() {
                self.refresh().await?;
            }
            if self.is_outdated() {
                return Ok(false);
            }
            // It may have been kept open while a right was revoked, or while another table took the name of one.
            let rights = self.gateway.rights(&self.caller)?;
            self.privileges.iter().try_for_each(|(privilege, table)| rights.check(*privilege, table))?;
            let writes = self.changes.writes();
            // Nobody else can have written to a table that this transaction creates, so those need no guard.
            let reading =
                self.basis.reading(&self.head.catalog).filter(|_| !writes.is_empty() || self.basis.spans_time());
            if self.edits.is_empty() {
                return self.commit_rows(writes, reading, turn).await;
            }

            let change = self.planned_change().await?;
            let is_guarded = reading.as_ref().is_some_and(|reading| !reading.tables.is_empty());
            let writer = &self.gateway.writer;
            let after = if writes.is_empty() && !is_guarded {
                writer.change_catalog(change).await?
            } else {
                writer.transact_with_change(change, &self.catalog, writes, reading, turn.take()).await?
            };
            match after {
                Some(after) => {
                    self.head = after;
                    return Ok(true);
                }
                None if is_guarded => return Ok(false),
                // Another change to the catalog came first, so the definitions are bound again.
                None => {}
            }
        }
        Err(Error::new(Code::Overloaded, "others keep changing the tables and views").with_hint("Send it again."))
    }

    pub(super) fn discard(&mut self) {
        *self = Self::empty(self.gateway.clone(), self.caller.clone(), self.head.clone());
    }

    fn edit(&mut self, edits: Vec<Edit>) -> Result<()> {
        edits.iter().try_for_each(|edit| self.catalog.edit(edit))?;
        self.edits.extend(edits);
        Ok(())
    }

    /// Whether the names that it has read have changed their meaning, for all that it can tell.
    fn is_outdated(&self) -> bool {
        !self.basis.is_of(&self.catalog) && self.basis.reading(&self.catalog).is_some()
    }

    /// The definitions' edits, with the plans of the views that they create.
    async fn planned_change(&self) -> Result<CatalogChange> {
        let mut draft = self.catalog.clone();
        let dismissal = self.shadow_views.as_ref().map(|it| it.dismissal(&draft)).unwrap_or_default();
        dismissal.iter().try_for_each(|edit| draft.edit(edit))?;
        let plans = offload(move || choose_plans(&mut draft)).await;
        Ok(CatalogChange { version: self.catalog.version(), edits: [self.edits.clone(), dismissal, plans].concat() })
    }

    async fn commit_rows(
        &mut self,
        writes: Vec<Write>,
        reading: Option<Reading>,
        turn: Option<TableLease>,
    ) -> Result<bool> {
        let stamp = match reading {
            Some(reading) => self.gateway.writer.transact_if(writes, reading, turn).await?,
            None if writes.is_empty() => Some(self.head.time),
            None => Some(self.gateway.writer.transact(writes).await?),
        };
        self.head.time = stamp.unwrap_or(self.head.time);
        Ok(stamp.is_some())
    }
}
