//! What a session has defined and changed, but not yet committed.
//!
//! Invariant: `catalog` is the catalog at `head` with `edits` made, and `edits` are what the definitions among `steps`
//! mean there. A commit is one request to the log, which applies all the definitions and all the rows, or none of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, NameEdit, Privilege};
use deltaflow_ir::Statistics;
use deltaflow_log::{Position, Reading, TableLease, Write};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Result, Table, ViewId};
use deltaflow_plan::{choose_backfills, choose_plans, tables_to_backfill_from, tables_to_measure};
use deltaflow_sql::{Settings, Statement};

use super::call::StatementCall;
use super::changes::TransactionChanges;
use super::read_set::ReadSet;
use super::shadow_view::ShadowViews;
use crate::Gateway;
use crate::access::{Principal, Rights};
use crate::offload::offload;

/// How often a commit is retried because another catalog change came first. So many in a row mean that the catalog is
/// overloaded.
const MAX_RACES: usize = 100;
/// The most steps in a transaction that keep their statement's syntax tree, which is all steps but plain inserts.
const MAX_CALLS: usize = 100_000;

/// The uncommitted definitions and row changes of a session, with the steps that can reproduce them.
pub(super) struct Transaction {
    gateway: Gateway,
    caller: Principal,
    head: Position,
    /// If `head` is only the latest position that the gateway knows, the earliest time at which a read may be answered.
    stale_from: Option<CommitTime>,
    catalog: Catalog,
    edits: Vec<Edit>,
    definitions: Vec<StatementCall>,
    pub changes: TransactionChanges,
    /// The privileges that the changes required, each with its table. They are checked again at the commit.
    privileges: BTreeSet<(Privilege, String)>,
    pub read_set: ReadSet,
    pub steps: Vec<Step>,
    /// The number of steps that count towards [`MAX_CALLS`].
    calls: usize,
    /// Whether any statement has asked the replicas for rows.
    pub has_read: bool,
    /// Under `REPEATABLE READ`, the time of the first read. While nothing is changed, each later read is as of it.
    pub snapshot: Option<CommitTime>,
    pub shadow_views: Option<ShadowViews>,
    /// The figures from which new views are planned. They are measured once, so that a view and its shadow view get the
    /// same plan.
    pub statistics: Option<Statistics>,
}

/// One statement, in the form that is needed to run it again.
pub(super) enum Step {
    Define(StatementCall),
    Insert(Arc<Table>, Chunk),
    /// A statement that has read tables. `told` is a digest of its outcome, if the client has seen that outcome.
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
        let catalog = Catalog::clone(&head.catalog);
        let changes = TransactionChanges::new(gateway.allowance(&caller));
        Self {
            gateway,
            caller,
            head,
            stale_from: None,
            catalog,
            edits: Vec::new(),
            definitions: Vec::new(),
            changes,
            privileges: BTreeSet::new(),
            read_set: ReadSet::default(),
            steps: Vec::new(),
            calls: 0,
            has_read: false,
            snapshot: None,
            shadow_views: None,
            statistics: None,
        }
    }

    /// Whether a commit would change nothing.
    pub(super) fn is_empty(&self) -> bool {
        self.definitions.is_empty() && self.changes.is_empty()
    }

    pub(super) fn head(&self) -> &Position {
        &self.head
    }

    pub(super) fn stale_from(&self) -> Option<CommitTime> {
        self.stale_from
    }

    pub(super) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub(super) fn definitions(&self) -> &[StatementCall] {
        &self.definitions
    }

    pub(super) fn edits(&self) -> &[Edit] {
        &self.edits
    }

    pub(super) async fn bind(&self, call: &StatementCall) -> Result<Statement> {
        self.bind_at(call, self.head.time).await
    }

    /// Binds a statement with `now` as its current time. Every statement is bound here, which is why the caller's
    /// rights are checked here.
    pub(super) async fn bind_at(&self, call: &StatementCall, now: CommitTime) -> Result<Statement> {
        let mut rights = self.gateway.rights(&self.caller)?;
        // A role has rights on the views that its transaction has created, before the log knows of them.
        if let Some(token) = self.caller.limited().filter(|_| !self.edits.is_empty())
            && let Some(role) = self.catalog.access().roles().get(&token.role)
        {
            rights = Rights::Granted(role.clone());
        }
        let catalog = rights.visible(&self.catalog);
        let whole = self.catalog.clone();
        let call = StatementCall { settings: self.with_role(call.settings.clone(), &rights), ..call.clone() };
        self.gateway
            .interpret(&self.caller, move || {
                let statement = call.parsed.bind_in(&call.settings, &catalog, &call.parameters, now)?;
                rights.authorize(statement, call.settings.role.as_deref(), &catalog, &whole)
            })
            .await
    }

    /// Fills in the caller's role.
    pub(super) fn with_role(&self, mut settings: Settings, rights: &Rights) -> Settings {
        if let Rights::Granted(role) = rights {
            settings.grants = Some(role.clone());
        }
        if let Principal::Holder(token) = &self.caller {
            settings.role = Some(token.role.clone());
        }
        settings
    }

    /// Prepares for a query that changes and locks nothing. If it may be up to `max_staleness` old, this moves only to
    /// the latest position that the gateway knows, and otherwise to the head of the log.
    pub(super) async fn refresh_for_read(&mut self, max_staleness: Option<Duration>) -> Result<()> {
        let Some(max_staleness) = max_staleness.filter(|_| self.is_empty()) else { return self.refresh().await };
        let (latest, earliest) = self.gateway.recent_head(max_staleness).await?;
        // The gateway may have yet to hear of the tick in which this session last committed.
        if latest.time < self.head.time {
            return self.refresh().await;
        }
        if !Arc::ptr_eq(&latest.catalog, &self.head.catalog) || self.catalog.version() != latest.catalog.version() {
            self.catalog = Catalog::clone(&latest.catalog);
        }
        self.head = latest;
        self.stale_from = Some(earliest);
        Ok(())
    }

    /// Moves to the head of the log. If others have changed the catalog, the definitions are bound again.
    pub(super) async fn refresh(&mut self) -> Result<()> {
        self.head = self.gateway.writer.head().await?;
        self.stale_from = None;
        if self.head.catalog.version() == self.catalog.version() {
            // Ad-hoc queries are added to the catalog and removed from it without a change of version.
            if self.definitions.is_empty() {
                self.catalog = Catalog::clone(&self.head.catalog);
            }
            return Ok(());
        }
        self.catalog = Catalog::clone(&self.head.catalog);
        self.edits = Vec::new();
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
            match edit {
                Edit::Drop(name) => self.changes.forget(name),
                Edit::Recreate(table) => self.changes.forget(&table.name),
                Edit::Names(NameEdit::Rename { from, to }) => {
                    self.changes.rename(from, to);
                    self.read_set.rename(from, to);
                }
                _ => {}
            }
        }
        self.definitions.push(definition.clone());
        self.note(Step::Define(definition))?;
        self.edit(edits)?;
        self.changes.follow(&self.catalog)
    }

    /// Adds rows that depend on nothing in any table.
    pub(super) fn insert(&mut self, table: Arc<Table>, rows: Chunk) -> Result<()> {
        self.read_set.note_write_target(&table.name);
        self.changes.add(table.clone(), &rows)?;
        if rows.is_empty() {
            return Ok(());
        }
        self.relies_on(&[Privilege::Insert], &table);
        self.note(Step::Insert(table, rows))
    }

    /// Records that the transaction's changes require these privileges on `table`.
    pub(super) fn relies_on(&mut self, privileges: &[Privilege], table: &Table) {
        self.privileges.extend(privileges.iter().map(|&privilege| (privilege, table.name.clone())));
    }

    /// Records a step, so that it can be run again.
    pub(super) fn note(&mut self, step: Step) -> Result<()> {
        self.calls += usize::from(!matches!(step, Step::Insert(..)));
        self.steps.push(step);
        if self.calls > MAX_CALLS {
            let message = format!("a transaction may hold at most {MAX_CALLS} statements other than INSERT ... VALUES");
            return Err(Error::new(Code::TooLarge, message).with_hint("Commit more often."));
        }
        Ok(())
    }

    /// Tries to commit. Returns false if the transaction's reads are outdated, in which case nothing has been applied.
    pub(super) async fn commit(&mut self, mut table_lease: Option<TableLease>) -> Result<bool> {
        if self.snapshot.is_some() && self.is_empty() {
            return Ok(true);
        }
        for _ in 0..MAX_RACES {
            if !self.definitions.is_empty() {
                self.refresh().await?;
            }
            if self.is_outdated() {
                return Ok(false);
            }
            // While the transaction was open, a privilege may have been revoked, or another table may have taken a
            // table's name.
            let rights = self.gateway.rights(&self.caller)?;
            self.privileges.iter().try_for_each(|(privilege, table)| rights.check(*privilege, table))?;
            let writes = self.changes.writes();
            // Nobody else can have written to a table that this transaction creates, so the log need not check such
            // tables.
            // A table that is created anew from its own rows must be checked even if it had none.
            let recreates = self.edits.iter().any(|edit| matches!(edit, Edit::Recreate(_)));
            let needs_check = !writes.is_empty() || recreates || self.read_set.spans_time();
            let reading = self.read_set.reading(&self.head.catalog).filter(|_| needs_check);
            if self.edits.is_empty() {
                return self.commit_rows(writes, reading, table_lease).await;
            }

            // Definitions and rows go to the log in one request, which is applied only if the catalog's version is
            // unchanged.
            let change = self.planned_change().await?;
            let is_guarded = reading.as_ref().is_some_and(|reading| !reading.tables.is_empty());
            let writer = &self.gateway.writer;
            let after = if writes.is_empty() && !is_guarded {
                writer.change_catalog(change).await?
            } else {
                writer.transact_with_change(change, &self.catalog, writes, reading, table_lease.take()).await?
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

    /// Whether the catalog has changed since a read that the transaction depends on, so that its names may mean other
    /// tables now.
    fn is_outdated(&self) -> bool {
        !self.read_set.is_of(&self.catalog) && self.read_set.reading(&self.catalog).is_some()
    }

    /// The definitions' edits, with the plans of the views that they create.
    async fn planned_change(&mut self) -> Result<CatalogChange> {
        let mut draft = self.catalog.clone();
        let drop_edits = self.shadow_views.as_ref().map(|it| it.drop_edits(&draft)).unwrap_or_default();
        drop_edits.iter().try_for_each(|edit| draft.edit(edit))?;
        // A view that replaces a running one must begin at the very tick at which the other ends.
        let head = &self.head.catalog;
        let running = head
            .materialized_views()
            .filter(|view| head.suspension(view.id).is_none() && !head.is_backfilling(view.id));
        let origins = BTreeSet::from_iter(running.map(|view| head.origin(view.id)));
        let sliceable =
            draft.unplanned_views().map(|view| view.id).filter(|&id| !origins.contains(&draft.origin(id))).collect();
        let plans = self.choose_plans(draft, sliceable).await?;
        Ok(CatalogChange { version: self.catalog.version(), edits: [self.edits.clone(), drop_edits, plans].concat() })
    }

    /// Returns the edits that record the plans of the new views in `draft`. Those of them that are `sliceable` and read
    /// large tables are backfilled in slices.
    pub(super) async fn choose_plans(&mut self, mut draft: Catalog, sliceable: Vec<ViewId>) -> Result<Vec<Edit>> {
        if self.statistics.is_none() {
            let views = || draft.unplanned_views();
            let tables: BTreeSet<_> = views().flat_map(|view| tables_to_backfill_from(&draft, view)).collect();
            let committed = tables.into_iter().filter(|&table| self.head.catalog.table(table).is_some()).collect();
            // Only the plan of a join is worth waiting for the very latest figures.
            let has_join = views().any(|view| !tables_to_measure(&draft, &view.relation).is_empty());
            let at_least = if has_join { self.head.time } else { CommitTime::default() };
            self.statistics = Some(self.gateway.replicas.statistics(committed, at_least).await);
        }
        let measured = self.statistics.clone().unwrap_or_default();
        let choose = move || {
            let mut edits = choose_plans(&mut draft, &measured);
            edits.extend(choose_backfills(&draft, &sliceable, &measured));
            edits
        };
        // A bug in the planner fails only the statement.
        let plans = offload(move || contain(choose)).await;
        plans.map_err(|reason| Error::new(Code::TooComplex, format!("the view could not be planned: {reason}")))
    }

    async fn commit_rows(
        &mut self,
        writes: Vec<Write>,
        reading: Option<Reading>,
        table_lease: Option<TableLease>,
    ) -> Result<bool> {
        let stamp = match reading {
            Some(reading) => self.gateway.writer.transact_if(writes, reading, table_lease).await?,
            None if writes.is_empty() => Some(self.head.time),
            None => Some(self.gateway.writer.transact(writes).await?),
        };
        self.head.time = stamp.unwrap_or(self.head.time);
        Ok(stamp.is_some())
    }
}
