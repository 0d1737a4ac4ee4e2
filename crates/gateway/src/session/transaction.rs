//! What a session has defined and changed, but not yet committed.
//!
//! Invariant: `catalog` is the catalog at `head` with `edits` made, and `edits` are what the definitions among `steps`
//! mean there. A commit is one request to the log, which applies all the definitions and all the rows, or none of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, Item, NameEdit, Privilege, PurgeMethod, split_name};
use deltaflow_ir::Statistics;
use deltaflow_log::{NotApplied, Position, Premises, Reading, TableLease, Write};
use deltaflow_model::containment::contain;
use deltaflow_model::{ADMISSION_WINDOW, Chunk, Code, CommitTime, EnumType, Error, Result, Table, TableId, ViewId};
use deltaflow_plan::{choose_backfills, choose_plans, choose_stream_keys, tables_to_backfill_from, tables_to_measure};
use deltaflow_sql::{CatalogUse, Invocation, Settings, Statement};
use tokio::time::Instant;

use super::call::{BoundCall, CatalogLookups, StatementCall};
use super::changes::{RowOrigin, TransactionChanges};
use super::commit::conflict;
use super::committed::CommittedWork;
use super::digest::OutcomeDigest;
use super::purge::purge_among;
use super::purged_facts::PurgedFacts;
use super::read_basis::{ReadBasis, define_the_same};
use super::read_set::ReadSet;
use super::shadow_lease::ShadowViews;
use super::snapshot::items_behind;
use super::tokens::issuing;
use super::trail::Trail;
use super::written::WrittenRows;
use crate::Gateway;
use crate::access::{Principal, Rights};
use crate::offload::offload;

/// How often a statement or a commit is retried because another catalog change came first. So many in a row mean that the catalog is
/// overloaded.
pub(super) const MAX_RACES: usize = 100;
/// The longest that definitions wait for a transaction that has lost such a race. It is enough to send the largest
/// transaction to a healthy log, and short enough that one which is throttled does not keep a view from being dropped.
const MAX_TURN_WAIT: Duration = Duration::from_secs(5);
/// The most steps in a transaction that keep their statement's syntax tree, which is all steps but plain inserts.
const MAX_CALLS: usize = 100_000;
/// About what one table, view or edit takes in a copy of a transaction, which shares their definitions.
const COPIED_ENTRY_BYTES: usize = 128;

/// The uncommitted definitions and row changes of a session, with the steps that can reproduce them.
#[derive(Clone)]
pub(super) struct Transaction {
    gateway: Gateway,
    caller: Principal,
    head: Position,
    /// If `head` is only the latest position that the gateway knows, the earliest time at which a read may be answered.
    stale_from: Option<CommitTime>,
    catalog: Catalog,
    edits: Arc<Vec<Edit>>,
    definitions: Trail<StatementCall>,
    pub changes: TransactionChanges,
    /// The privileges that the changes required, each with its table. They are checked again at the commit.
    privileges: BTreeSet<(Privilege, String)>,
    pub read_set: ReadSet,
    read_basis: ReadBasis,
    pub steps: Trail<Step>,
    /// The number of steps that count towards [`MAX_CALLS`].
    calls: usize,
    /// How long the steps took that would have to run again.
    pub running_time: Duration,
    /// Whether any statement has asked the replicas for rows.
    pub has_read: bool,
    /// The value of `now()` in all the statements, which the first of them fixes.
    pub now: Option<CommitTime>,
    /// When `now` was read from the head of the log, and whether the log was ticking then.
    now_read: (Instant, bool),
    /// Whether the request has already committed rows with this `now`, which therefore may not move.
    is_now_committed: bool,
    /// Under `REPEATABLE READ`, the time of the first read and the catalog that it was bound against. While nothing is
    /// changed, each later read is as of these.
    pub snapshot: Option<(CommitTime, Arc<Catalog>)>,
    pub shadow_views: Option<Arc<ShadowViews>>,
    /// The figures from which new views are planned. They are measured once, so that a view and its shadow view get the
    /// same plan.
    pub statistics: Option<Statistics>,
    /// The cheapest method of a purge that the workers are fit for.
    pub least_purge_method: PurgeMethod,
    /// What a purge takes out of the tables that sinks have filled from its rows.
    pub purged_facts: PurgedFacts,
    /// What the last attempt to commit has sent to the log.
    pub effect: CommittedWork,
}

/// One statement, in the form that is needed to run it again.
#[derive(Clone)]
pub(super) enum Step {
    Define(StatementCall),
    /// Rows that depend on nothing but their table's definition. `unseen` is their statement, if the client has not seen
    /// its outcome, in which case its request holds it anyway.
    Insert {
        table: Arc<Table>,
        rows: Chunk,
        unseen: Option<Box<(StatementCall, Invocation)>>,
    },
    /// A statement that has read tables. `told` is a digest of its outcome, if the client has seen that outcome.
    Read {
        call: StatementCall,
        invocation: Invocation,
        told: Option<OutcomeDigest>,
        written: Option<Arc<WrittenRows>>,
    },
}

impl Step {
    pub(super) fn written(&self) -> Option<Arc<WrittenRows>> {
        if let Self::Read { written, .. } = self { written.clone() } else { None }
    }

    /// Whether the step can run again with another `now()`, because the client has seen nothing that depends on it.
    fn is_unseen(&self) -> bool {
        !matches!(self, Self::Insert { unseen: None, .. } | Self::Read { told: Some(_), .. })
    }
}

impl Transaction {
    pub(super) fn new(gateway: &Gateway, caller: &Principal) -> Self {
        Self::empty(gateway.clone(), caller.clone(), gateway.writer.latest())
    }

    fn empty(gateway: Gateway, caller: Principal, head: Position) -> Self {
        let catalog = Catalog::clone(&head.catalog);
        let changes = TransactionChanges::new(gateway.allowance(&caller), gateway.transaction_allowance(&caller, 0));
        Self {
            gateway,
            caller,
            head,
            stale_from: None,
            catalog,
            edits: Arc::default(),
            definitions: Trail::default(),
            changes,
            privileges: BTreeSet::new(),
            read_set: ReadSet::default(),
            read_basis: ReadBasis::default(),
            steps: Trail::default(),
            calls: 0,
            running_time: Duration::ZERO,
            has_read: false,
            now: None,
            now_read: (Instant::now(), true),
            is_now_committed: false,
            snapshot: None,
            shadow_views: None,
            statistics: None,
            least_purge_method: PurgeMethod::Retract,
            purged_facts: PurgedFacts::default(),
            effect: CommittedWork::default(),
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

    pub(super) fn definitions(&self) -> &Trail<StatementCall> {
        &self.definitions
    }

    /// The number of statements whose syntax trees the transaction keeps.
    pub(super) fn calls(&self) -> usize {
        self.calls
    }

    pub(super) fn edits(&self) -> &[Edit] {
        &self.edits
    }

    /// Binds a statement that begins now. It `is_in_block` if it may not be the transaction's only one.
    pub(super) async fn bind(&self, call: &StatementCall, is_in_block: bool) -> Result<BoundCall> {
        let alone = Invocation::at(self.head.time);
        let now = self.now.unwrap_or(alone.now);
        self.bind_invoked(call, Invocation { now, fixes_now: is_in_block || self.now.is_some(), ..alone }).await
    }

    /// Binds a statement that is known to be a definition, and returns its edits.
    pub(super) async fn bind_definition(&self, call: &StatementCall) -> Result<Vec<Edit>> {
        match self.bind(call, true).await?.statement {
            Statement::Define { edits, .. } => Ok(self.with_purge_method(edits)),
            Statement::Issue(_) => Ok(issuing(call.issued.as_deref().expect("it has run before"))),
            _ => unreachable!("a definition means a definition in any catalog"),
        }
    }

    /// The `edits` of a definition that has just been bound. If it is a purge, it gets at least the least method.
    pub(super) fn with_purge_method(&self, edits: Vec<Edit>) -> Vec<Edit> {
        match edits.last() {
            Some(Edit::Purge(purge)) if purge.method() < self.least_purge_method => {
                self.catalog.purge_edits(purge.table.id, purge.condition.clone(), self.least_purge_method)
            }
            _ => edits,
        }
    }

    /// Every statement is bound here, which is why the caller's rights are checked here.
    pub(super) async fn bind_invoked(&self, call: &StatementCall, invocation: Invocation) -> Result<BoundCall> {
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
                let (statement, CatalogUse { mentions, mut types, reads_catalog }) =
                    call.parsed.bind_invoked(&call.settings, &catalog, &call.parameters, invocation)?;
                let statement = rights.authorize(statement, call.settings.role.as_deref(), &catalog, &whole)?;
                types.extend(call.parameters.iter().filter_map(|(_, ty)| ty.enum_type()));
                let search_path = call.settings.search_path().unwrap_or_default();
                Ok(BoundCall {
                    statement,
                    mentions,
                    lookups: CatalogLookups { search_path, types, reads_catalog },
                    invocation,
                })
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

    /// Prepares an empty transaction for a query that changes and locks nothing. If it may be up to `max_staleness`
    /// old, this moves only to the latest position that the gateway knows, and otherwise to the head of the log.
    pub(super) async fn refresh_for_read(&mut self, max_staleness: Option<Duration>) -> Result<()> {
        assert!(self.is_empty(), "a transaction with changes may have to run again");
        let Some(max_staleness) = max_staleness else { return self.refresh().await.map(drop) };
        let (latest, earliest) = self.gateway.recent_head(max_staleness).await?;
        // The gateway may have yet to hear of the tick in which this session last committed.
        if latest.time < self.head.time {
            return self.refresh().await.map(drop);
        }
        if !Arc::ptr_eq(&latest.catalog, &self.head.catalog) || self.catalog.version() != latest.catalog.version() {
            self.catalog = Catalog::clone(&latest.catalog);
        }
        self.head = latest;
        self.stale_from = Some(earliest);
        Ok(())
    }

    /// Moves to the head of the log. If others have changed the catalog, the definitions are bound again. Returns false,
    /// and stays where it is, if they have changed something that the changes were made by. The steps must then run again.
    pub(super) async fn refresh(&mut self) -> Result<bool> {
        let head = self.gateway.writer.head().await?;
        let is_same = head.catalog.version() == self.catalog.version();
        if !is_same && !self.is_empty() && !self.read_set.holds_in(&head.catalog) {
            return Ok(false);
        }
        self.head = head;
        self.stale_from = None;
        if is_same {
            // Ad-hoc queries are added to the catalog and removed from it without a change of version.
            if self.definitions.is_empty() {
                self.catalog = Catalog::clone(&self.head.catalog);
            }
            return Ok(true);
        }
        self.catalog = Catalog::clone(&self.head.catalog);
        let earlier = std::mem::take(&mut self.edits);
        for definition in self.definitions.clone().iter() {
            let edits = self.bind_definition(definition).await?;
            self.edit(edits)?;
        }
        if !define_the_same(&earlier, &self.edits) {
            self.read_basis.require_same_version();
        }
        self.changes.follow(&self.catalog).map(|()| true)
    }

    /// Adds a definition. The caller records the step that it is part of.
    pub(super) fn define(&mut self, definition: StatementCall, edits: Vec<Edit>) -> Result<()> {
        for edit in &edits {
            match edit {
                Edit::Drop(name) => self.changes.forget(name),
                Edit::Recreate(table) => self.changes.forget(&table.name),
                Edit::Revise(table) => self.check_no_row_returns(table)?,
                Edit::Names(NameEdit::Rename { from, to }) => self.changes.rename(from, to),
                _ => {}
            }
        }
        self.definitions.push(definition);
        self.edit(edits)?;
        self.changes.follow(&self.catalog)
    }

    /// Adds rows that depend on nothing in any table. For `unseen`, see [`Step::Insert`].
    pub(super) fn insert(
        &mut self,
        table: Arc<Table>,
        rows: Chunk,
        unseen: Option<Box<(StatementCall, Invocation)>>,
    ) -> Result<()> {
        self.note_write_target(&table.name);
        self.changes.add(table.clone(), &rows, RowOrigin::Listed)?;
        if rows.is_empty() {
            return Ok(());
        }
        self.relies_on(&[Privilege::Insert], &table);
        self.note(Step::Insert { table, rows, unseen })
    }

    /// The committed definition of the table that the transaction knows by this name, unless it has created that table.
    pub(super) fn committed_table(&self, name: &str) -> Option<Arc<Table>> {
        self.head.catalog.table(self.catalog.get(name)?.as_table()?.id).cloned()
    }

    /// Notes a statement that may change the rows of the table with this name, whether or not it finds any.
    pub(super) fn note_write_target(&mut self, name: &str) {
        self.rely_on_definition(name);
        if let Some(table) = self.committed_table(name) {
            self.read_set.note_write_target(&table);
        }
    }

    /// Notes that the steps must run again if others redefine what the transaction knows by this name.
    pub(super) fn rely_on_definition(&mut self, name: &str) {
        let committed = &self.head.catalog;
        self.read_set.rely_on(name, committed);
        let committed_name = self.catalog.get(name).and_then(|item| committed_name(item, committed));
        committed_name.into_iter().for_each(|name| self.read_set.rely_on(name, committed));
    }

    /// Notes what a statement that has read rows depends on in the catalog, given the `names` that it reads or writes.
    pub(super) fn note_basis(&mut self, names: BTreeSet<String>, lookups: &CatalogLookups) {
        let committed = &self.head.catalog;
        let items = items_behind(&self.catalog, &names);
        let mut names = lookups.with_rivals(names);
        names.extend(items.iter().map(|item| item.name().to_owned()));
        names.extend(items.iter().filter_map(|item| committed_name(item, committed)).cloned());
        let of_columns = items.iter().flat_map(|item| item.fields()).filter_map(|field| field.ty.enum_type());
        let of_views = items.iter().filter_map(|item| item.as_view()).flat_map(|view| view.resolution.types.values());
        let types = of_columns
            .chain(of_views.copied())
            .chain(lookups.types.iter().copied())
            .map(|ty| split_name(ty.name()).1.to_owned());
        self.read_basis.note_types(committed, types.collect());
        self.read_basis.note(committed, names, role_of(&self.caller));
        // A type that the transaction has renamed has another name for everyone else.
        let keeps_names =
            |ty: &&'static EnumType| self.catalog.namespace().types.get(ty.name()).is_some_and(|it| it.id() == ty.id());
        if lookups.reads_catalog || !committed.namespace().types.values().all(keeps_names) {
            self.read_basis.require_same_version();
        }
    }

    /// The `names` in a statement, and those that are free but would hide one of them if they were taken.
    pub(super) fn with_free_rivals(&self, names: BTreeSet<String>, lookups: &CatalogLookups) -> BTreeSet<String> {
        let mut all = lookups.with_rivals(names.clone());
        all.retain(|name| names.contains(name) || self.head.catalog.get(name).is_none());
        all
    }

    /// Records that the transaction's changes require these privileges on `table`.
    pub(super) fn relies_on(&mut self, privileges: &[Privilege], table: &Table) {
        self.privileges.extend(privileges.iter().map(|&privilege| (privilege, table.name.clone())));
    }

    /// Records a step, so that it can be run again.
    pub(super) fn note(&mut self, step: Step) -> Result<()> {
        self.calls += usize::from(!matches!(step, Step::Insert { .. }));
        self.steps.push(step);
        if self.calls > MAX_CALLS {
            let message = format!("a transaction may hold at most {MAX_CALLS} statements other than INSERT ... VALUES");
            return Err(Error::new(Code::TooLarge, message).with_hint("Commit more often."));
        }
        Ok(())
    }

    /// Tries to commit. Returns false if the transaction's reads are outdated, in which case nothing has been applied.
    pub(super) async fn commit(&mut self, mut table_lease: Option<TableLease>) -> Result<bool> {
        let has_only_read = self.is_empty() && !self.read_set.has_targets() && !self.read_set.has_left_snapshot;
        if self.snapshot.is_some() && has_only_read {
            return Ok(true);
        }
        let gateway = self.gateway.clone();
        let mut wants_turn = false;
        let mut turn = None;
        let mut may_key_streams = self.caller.limited().is_none() && table_lease.is_none();
        for _ in 0..MAX_RACES {
            if !self.definitions.is_empty() && turn.is_none() {
                // A transaction with a lease does not wait, since the one that has the turn may be waiting for it.
                turn = match table_lease {
                    Some(_) => gateway.definition_turn.try_lock().ok(),
                    None => tokio::time::timeout(MAX_TURN_WAIT, gateway.definition_turn.lock()).await.ok(),
                }
                .filter(|_| wants_turn);
            }
            if !self.definitions.is_empty() && !self.refresh().await? || self.is_outdated() {
                return Ok(false);
            }
            // While the transaction was open, a privilege may have been revoked, or another table may have taken a
            // table's name.
            let rights = self.gateway.rights(&self.caller)?;
            self.privileges.iter().try_for_each(|(privilege, table)| rights.check(*privilege, table))?;
            let writes = self.changes.writes();
            // The copy of a table's rows that a definition makes is no input.
            let arrivals = self.changes.arrivals();
            self.effect = CommittedWork::of(&self.definitions, arrivals.as_ref().unwrap_or(&writes), &self.catalog);
            let needs_check = !writes.is_empty() || !self.edits.is_empty() || self.read_set.spans_time();
            let reading = self.read_set.reading().filter(|_| needs_check);
            if needs_check && self.has_outlived_reads() {
                return Ok(false);
            }
            if self.edits.is_empty() {
                if writes.is_empty() && reading.is_none() {
                    return Ok(true);
                }
                let definitions = self.read_set.definitions();
                // A statement may have written to the successor of a table that an earlier step or attempt relied on.
                // The log would not know that successor's definition, and so could not tell that it has been replaced too.
                let is_known = |(id, ..): &Write| definitions.iter().any(|item| item.id() == id.0);
                if !writes.iter().all(is_known) && !self.read_set.holds_in(&self.head.catalog) {
                    return Ok(false);
                }
                let may_move = !self.is_now_committed && self.steps.iter().all(Step::is_unseen);
                let as_of = self.now.filter(|_| may_move).map(|now| (now, self.now_read.0));
                let premises = Premises { as_of, ..self.read_basis.premises(&self.head.catalog) };
                let stamp =
                    self.gateway.writer.transact_given(writes, definitions, reading, table_lease, premises).await?;
                self.head.time = stamp.unwrap_or(self.head.time);
                return Ok(stamp.is_some());
            }

            // Definitions and rows go to the log in one request, which is applied only if the catalog's version is
            // unchanged.
            let (change, keyed) = self.planned_change(may_key_streams && reading.is_none()).await?;
            // A stream gets its key only if the log finds that it has never been written to.
            let gives_keys = !keyed.is_empty();
            let unwritten = Reading { tables: keyed, time: CommitTime::default(), expires: None };
            let reading = if gives_keys { Some(unwritten) } else { reading };
            let is_guarded = reading.as_ref().is_some_and(|reading| !reading.tables.is_empty());
            let writer = &self.gateway.writer;
            let after = if writes.is_empty() && !is_guarded {
                writer.change_catalog(change).await?.ok_or(NotApplied::LostRace)
            } else {
                // Rows take long to send, so quicker definitions could come first every time.
                wants_turn = true;
                writer.transact_with_change(change, &self.catalog, writes, arrivals, reading, &mut table_lease).await?
            };
            match after {
                Ok(after) => {
                    self.head = after;
                    return Ok(true);
                }
                Err(NotApplied::Conflict) if gives_keys => may_key_streams = false,
                Err(NotApplied::Conflict) if is_guarded => return Ok(false),
                // Another change to the catalog came first, so the definitions are bound again.
                Err(_) => {}
            }
        }
        Err(Error::new(Code::Overloaded, "others keep changing the tables and views").with_hint("Send it again."))
    }

    /// Whether the log has passed every stamp at which the reads are known to hold.
    pub(super) fn has_outlived_reads(&self) -> bool {
        let expires = self.read_set.reading().and_then(|reading| reading.expires);
        expires.is_some_and(|expires| expires.deadline() <= self.gateway.writer.latest().time.next())
    }

    /// The tables that the log must check at the commit, as the transaction leaves their definitions.
    pub(super) fn checked_tables(&self) -> BTreeMap<TableId, Arc<Table>> {
        let ids = self.read_set.reading().into_iter().flat_map(|reading| reading.tables);
        ids.filter_map(|id| Some((id, self.catalog.table(id).or(self.head.catalog.table(id))?.clone()))).collect()
    }

    pub(super) fn discard(&mut self) {
        *self = Self::empty(self.gateway.clone(), self.caller.clone(), self.head.clone());
    }

    /// Empties a transaction that has committed, for the rest of its request, which has the same `now()`.
    pub(super) fn carry_on(&mut self) {
        let time = (self.now, self.now_read, self.is_now_committed || !self.changes.is_empty());
        self.discard();
        (self.now, self.now_read, self.is_now_committed) = time;
    }

    /// Empties the transaction so that its steps can run again, as the same transaction.
    pub(super) fn restart(&mut self) {
        self.go_back_to(Self::empty(self.gateway.clone(), self.caller.clone(), self.head.clone()));
    }

    /// Undoes all that has happened since the `saved` copy was made. If it `keeps_reads`, the commit still checks those.
    pub(super) fn roll_back_to(&mut self, mut saved: Self, keeps_reads: bool) {
        if keeps_reads {
            self.read_set.note_undone_since(&saved.read_set, !self.is_empty());
            saved.read_set = std::mem::take(&mut self.read_set);
            saved.read_basis = std::mem::take(&mut self.read_basis);
            saved.has_read = self.has_read;
        }
        self.go_back_to(saved);
        self.changes.release_later();
    }

    /// Estimates the memory that a copy takes beyond what it shares with the `earlier` one.
    pub(super) fn copy_bytes(&self, earlier: Option<&Self>) -> usize {
        let shares_catalog = |earlier: &Self| {
            Arc::ptr_eq(&earlier.edits, &self.edits) && Arc::ptr_eq(&earlier.head.catalog, &self.head.catalog)
        };
        let items =
            if earlier.is_none_or(shares_catalog) { 0 } else { self.catalog.items().count() + self.edits.len() };
        (items + self.read_set.names()) * COPIED_ENTRY_BYTES
    }

    /// Takes a former `state`, and keeps what holds for the whole transaction.
    fn go_back_to(&mut self, state: Self) {
        let earlier = std::mem::replace(self, state);
        self.now = earlier.now;
        self.now_read = earlier.now_read;
        self.is_now_committed = earlier.is_now_committed;
        self.snapshot = earlier.snapshot;
        self.shadow_views = earlier.shadow_views;
        self.statistics = earlier.statistics;
        self.least_purge_method = earlier.least_purge_method;
        self.purged_facts = earlier.purged_facts;
    }

    /// Fixes `now()`, unless an earlier statement has. It may be long past unless the log `was_ticking` when it was read.
    pub(super) fn fix_now(&mut self, now: CommitTime, was_ticking: bool) {
        if self.now.replace(now).is_none() {
            self.now_read = (Instant::now(), was_ticking);
        }
    }

    /// Fails if `now()` was fixed during an outage, and is the time at which that began. No row may be dated by it.
    pub(super) async fn check_now(&self) -> Result<()> {
        if !self.now_read.1 {
            self.gateway.writer.wait_until_ticking().await?;
            if self.has_time_leapt() {
                return Err(conflict().with_detail("It began during an outage, so its now() is out of date."));
            }
        }
        Ok(())
    }

    /// Whether the commit time has moved further since `now()` was fixed than the passing of time explains. The margin is
    /// less than the log's, so this holds whenever the log has refused rows for a leap.
    fn has_time_leapt(&self) -> bool {
        let explained = self.now_read.0.elapsed() + ADMISSION_WINDOW / 2;
        self.now.is_some_and(|now| self.gateway.writer.latest().time.since(now) > explained)
    }

    /// Moves `now()` to the latest commit time, if that has leapt or a row has become late since the transaction began, and
    /// the client has seen no result. Returns whether it did, and the steps must then run again. A row whose event time is
    /// `now()` would otherwise be backdated or refused for a delay of the log, such as a change of sequencer.
    pub(super) fn move_now_if_outdated(&mut self) -> bool {
        let Some(then) = self.now.filter(|_| !self.is_now_committed) else { return false };
        let now = self.gateway.writer.latest().time;
        let has_turned_late =
            |(id, _, rows): &Write| self.catalog.table(*id).is_some_and(|table| table.has_turned_late(rows, then, now));
        if !self.has_time_leapt() && !self.changes.writes().iter().any(has_turned_late) {
            return false;
        }
        let later = |call: &StatementCall, invocation: &Invocation| Step::Read {
            call: call.clone(),
            invocation: Invocation { time: now, now, ..*invocation },
            told: None,
            written: None,
        };
        let moved = self.steps.iter().map(|step| match step {
            Step::Define(_) => Some(step.clone()),
            Step::Insert { unseen, .. } => unseen.as_deref().map(|(call, invocation)| later(call, invocation)),
            Step::Read { call, invocation, told, .. } => told.is_none().then(|| later(call, invocation)),
        });
        let Some(moved) = moved.collect() else { return false };
        self.steps = moved;
        self.now = Some(now);
        self.now_read = (Instant::now(), true);
        true
    }

    fn edit(&mut self, edits: Vec<Edit>) -> Result<()> {
        for edit in &edits {
            // These take rows away from under a name, so they must not take rows that the transaction has yet to read.
            match edit {
                Edit::Drop(name) | Edit::Names(NameEdit::Rename { from: name, .. }) => self.note_write_target(name),
                Edit::Recreate(table) | Edit::Revise(table) => self.note_write_target(&table.name),
                _ => {}
            }
            self.catalog.edit(edit)?;
        }
        Arc::make_mut(&mut self.edits).extend(edits);
        self.catalog.check_shadows_are_unused()
    }

    /// Whether the catalog has changed since a read that the transaction depends on, so that its names may mean other
    /// tables now. A transaction with definitions commits only at the version that is checked here, and no lease keeps
    /// that version from moving on, so it keeps the reads that the changes do not concern.
    fn is_outdated(&self) -> bool {
        let committed = &self.head.catalog;
        let is_unconcerned = || {
            !self.edits.is_empty()
                && self.read_set.holds_in(committed)
                && self.read_basis.holds_in(committed, role_of(&self.caller))
        };
        !self.read_set.is_of(&self.catalog) && self.read_set.reading().is_some() && !is_unconcerned()
    }

    /// The definitions' edits, with the plans of the views that they create. Also returns the committed streams that those
    /// give keys to, of which there are none unless it `may_key_streams`.
    async fn planned_change(&mut self, may_key_streams: bool) -> Result<(CatalogChange, Vec<TableId>)> {
        if self.has_unheld_sinks() {
            return Err(conflict().with_detail("A sink may have written more of the rows that are being purged."));
        }
        deltaflow_connectors::check_dropped_sources(&self.head, &self.edits, &self.catalog)?;
        let mut draft = self.catalog.clone();
        let reloads = self.gateway.make_room_for(&self.edits, &self.head.catalog, &draft).await?;
        let mut drop_edits = Vec::from_iter(self.shadow_views.iter().map(|views| views.end()).chain(reloads));
        drop_edits.iter().try_for_each(|edit| draft.edit(edit))?;
        drop_edits.extend(self.purged_facts.edit(purge_among(&self.edits), &mut draft)?);
        self.gateway.check_room_for_views(&self.head.catalog, &draft)?;
        let keys = self.choose_stream_keys(&draft, may_key_streams).await?;
        keys.iter().try_for_each(|edit| draft.edit(edit))?;
        let revised = keys.iter().filter_map(|edit| if let Edit::Revise(table) = edit { Some(table.id) } else { None });
        let keyed = revised.filter(|&id| self.head.catalog.table(id).is_some()).collect();
        // A view that replaces a running one must begin at the very tick at which the other ends.
        let head = &self.head.catalog;
        let running = head
            .materialized_views()
            .filter(|view| head.suspension(view.id).is_none() && !head.is_backfilling(view.id));
        let origins = BTreeSet::from_iter(running.map(|view| head.origin(view.id)));
        let sliceable =
            draft.unplanned_views().map(|view| view.id).filter(|&id| !origins.contains(&draft.origin(id))).collect();
        let plans = self.choose_plans(draft, sliceable).await?;
        let mut edits = [self.edits.to_vec(), drop_edits, keys, plans].concat();
        edits.extend(self.gateway.base_of_rebuild(&edits).await);
        self.gateway.check_memory_for(&self.head.catalog, &edits).await?;
        Ok((CatalogChange { version: self.catalog.version(), edits }, keyed))
    }

    /// The figures from which the new views in `draft` are planned.
    async fn measure(&mut self, draft: &Catalog) -> Statistics {
        if self.statistics.is_none() {
            let views = || draft.unplanned_views();
            let tables: BTreeSet<_> = views().flat_map(|view| tables_to_backfill_from(draft, view)).collect();
            let committed = tables.into_iter().filter(|&table| self.head.catalog.table(table).is_some()).collect();
            // Only the plan of a join is worth waiting for the very latest figures.
            let has_join = views().any(|view| !tables_to_measure(draft, &view.relation).is_empty());
            let at_least = if has_join { self.head.time } else { CommitTime::default() };
            self.statistics = Some(self.gateway.replicas.statistics(committed, at_least).await);
        }
        self.statistics.clone().unwrap_or_default()
    }

    /// Returns the edits that give keys to the streams that the new views in `draft` read. Those are only streams that the
    /// transaction creates, unless it `may_key_committed` ones.
    async fn choose_stream_keys(&mut self, draft: &Catalog, may_key_committed: bool) -> Result<Vec<Edit>> {
        // A shadow view has been planned already.
        if self.shadow_views.is_some() || draft.unplanned_views().next().is_none() {
            return Ok(Vec::new());
        }
        let measured = self.measure(draft).await;
        let draft = draft.clone();
        let committed = self.head.catalog.clone();
        plan_aside(move || {
            let may_be_empty = |table| may_key_committed && measured.get(&table).is_none_or(|it| it.rows == 0);
            choose_stream_keys(&draft, &committed, &measured, may_be_empty)
        })
        .await
    }

    /// Returns the edits that record the plans of the new views in `draft`. Those of them that are `sliceable` and read
    /// large tables are backfilled in slices.
    pub(super) async fn choose_plans(&mut self, mut draft: Catalog, sliceable: Vec<ViewId>) -> Result<Vec<Edit>> {
        let measured = self.measure(&draft).await;
        plan_aside(move || {
            let mut edits = choose_plans(&mut draft, &measured);
            edits.extend(choose_backfills(&draft, &sliceable, &measured));
            edits
        })
        .await
    }
}

/// Has another thread `plan`. A bug in the planner fails only the statement.
async fn plan_aside(plan: impl FnOnce() -> Vec<Edit> + Send + 'static) -> Result<Vec<Edit>> {
    let edits = offload(move || contain(plan)).await;
    edits.map_err(|reason| Error::new(Code::TooComplex, format!("the view could not be planned: {reason}")))
}

/// The name that `item` has in the `committed` catalog, which differs if the transaction has renamed it.
fn committed_name<'a>(item: &Item, committed: &'a Catalog) -> Option<&'a String> {
    match item {
        Item::Table(table) => committed.table(table.id).map(|table| &table.name),
        Item::View(view) => committed.view(view.id).map(|view| &view.name),
    }
}

fn role_of(caller: &Principal) -> Option<&str> {
    caller.limited().map(|token| token.role.as_str())
}
