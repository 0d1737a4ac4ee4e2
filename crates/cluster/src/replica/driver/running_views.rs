//! Sends ticks to the engine, and keeps its dataflow in step with the catalog.
//!
//! Invariant: the planner, the footprints and the engine all stand at `position`, except while a tick is being applied.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use deltaflow_catalog::{Build, Edit};
use deltaflow_dataflow::{Command, HeldNodes, Install, Opening};
use deltaflow_ir::{Graph, Node, NodeId, ViewPlan};
use deltaflow_log::{Position, Tick, TickIndex, Writer};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, TableId, ViewId};
use deltaflow_plan::{Migration, Planner};

use crate::Host;
use crate::feed::ViewDelta;
use crate::replica::footprint::Footprint;
use crate::replica::lookahead::{Lookahead, leave_out};
use crate::replica::opening::Opened;
use crate::replica::partial_checkpoints::DeferredViews;
use crate::replica::process::Process;
use crate::replica::publisher::Publisher;
use crate::replica::replay_room::ReplayRoom;
use crate::replica::slice_proposer::SliceProposer;
use crate::threads::blocking;

/// The engine of a replica, with the views and queries that it runs.
pub(super) struct RunningViews {
    pub(super) process: Process,
    pub(super) publisher: Publisher,
    /// The position of the last tick that was sent to the engine.
    pub(super) position: Position,
    pub(super) planner: Arc<Planner>,
    pub(super) build: Build,
    pub(super) lookahead: Lookahead,
    replay_room: Option<ReplayRoom>,
    /// The views that have plans, but are not installed until the replay reaches a partial checkpoint.
    deferred: Option<DeferredViews>,
    /// The dataflow nodes of each view and query that the engine runs.
    pub(super) footprints: HashMap<ViewId, Footprint>,
    pub(super) slice_proposer: SliceProposer,
    /// The tables that this engine has had to copy, or to search for purged rows, by the node of each such version.
    pub(super) altered_tables: HashMap<NodeId, TableId>,
    /// The time of the last checkpoint that was begun or restored.
    checkpointed_at: CommitTime,
    /// The time of the last partial checkpoint that was begun.
    partly_checkpointed_at: CommitTime,
    pub(super) host: Host,
}

impl RunningViews {
    /// Takes over an engine that has been opened. Also returns the views that are installed in it.
    pub(super) fn new(
        process: Process,
        publisher: Publisher,
        Opened { position, planner, build, lookahead, replay_room, deferred }: Opened,
        host: Host,
        writer: Writer,
    ) -> (Self, Vec<ViewId>) {
        let Migration { graph, mut views, .. } = planner.everything();
        views.retain(|&(view, _)| !is_deferred(deferred.as_ref(), view));
        let mut running = Self {
            process,
            slice_proposer: SliceProposer::new(writer, publisher.backfills.clone()),
            altered_tables: HashMap::new(),
            checkpointed_at: position.time,
            partly_checkpointed_at: position.time,
            publisher,
            position,
            planner,
            build,
            lookahead,
            replay_room: Some(replay_room),
            deferred,
            footprints: Footprint::of(&views, &graph, host.place).into_iter().collect(),
            host,
        };
        running.note_backfilling_views();
        (running, views.into_iter().map(|(view, _)| view).collect())
    }

    /// Whether a query or a checkpoint may be started after the last tick.
    pub(super) fn takes_requests(&self) -> bool {
        // A checkpoint closes its time to the nodes that await slices, and a query might need one of those.
        let is_closed = self.checkpointed_at == self.position.time && self.planner.has_backfills();
        let is_leaving_out = self.lookahead.is_leaving_out() || self.deferred.is_some();
        !is_leaving_out && !is_closed
    }

    /// Whether the next tick is a further step of an import.
    pub(super) fn is_importing(&self) -> bool {
        self.position.steps_after.is_some()
    }

    /// See [`ReplayRoom::has_room`]. Once the replay has ended, flow control holds rows back instead, apart from those of an
    /// import that has begun.
    pub(super) fn has_room_to_replay(&mut self, writer: &Writer) -> Result<bool> {
        if self.is_importing() {
            self.replay_room.get_or_insert_with(|| ReplayRoom::new(&self.host.memory, self.position.catalog.clone()));
        } else {
            self.replay_room.take_if(|_| !self.lookahead.is_replaying(&self.position));
        }
        self.replay_room.as_mut().map_or(Ok(true), |room| room.has_room(writer, &self.process))
    }

    /// Sends one tick to the engine, followed by the changes to the dataflow that its catalog change calls for. It first
    /// gives `note` the tick's time, the index of the next tick, and the rows that are sent.
    pub(super) async fn apply(
        &mut self,
        Tick { position, batches, change }: Tick,
        note: impl FnOnce(CommitTime, TickIndex, &[(TableId, Op, Chunk)]),
    ) {
        assert!(position.time > self.position.time, "tick {} follows tick {}", position.time, self.position.time);
        let batches = self.lookahead.without_purged_rows(&self.position, batches).await;
        // A purge comes after the batches of its tick, whereas a table is searched for its rows before them.
        let batches = leave_out(change.iter().flat_map(|change| change.purges()).cloned().collect(), batches).await;
        for edit in change.iter().flat_map(|change| &change.edits) {
            match edit {
                Edit::Purge(purge) => {
                    self.process.send(Command::Purge(self.lookahead.as_followed(purge, &self.position)))
                }
                Edit::PreparePurge(purge) => self.process.send(Command::Purge(purge.clone())),
                _ => {}
            }
            let altered = self.lookahead.table_altered_by(edit, &self.position);
            self.altered_tables.extend(altered.map(|table| (Node::Table(table.clone()).id(), table.id)));
        }
        self.replay_room.iter_mut().for_each(|room| room.note_sent(&batches));
        note(position.time, position.next, &batches);
        let bytes = batches.iter().map(|(.., rows)| rows.value_bytes()).sum();
        if self.host.memory.is_large_input(bytes) {
            self.host.memory.expect_input(bytes);
        }
        let pool = self.host.pool();
        // Slices that were proposed in an earlier build say nothing of how far this one has got.
        let slices =
            change.iter().flat_map(|change| change.slices(pool)).filter(|_| position.catalog.build(pool) == self.build);
        let slices = Vec::from_iter(slices.copied());
        let change = change
            .filter(|change| !matches!(change.edits[..], [Edit::Backfill { .. } | Edit::RenewShadows { .. }, ..]));
        if change.is_some() {
            // The list must change before the tick is sent, or a dropped view might become complete at the very time at
            // which another of the same name begins.
            self.publisher.list(position.time, &position.catalog);
        }
        self.process.send(Command::Tick { time: position.time, batches });
        if !slices.is_empty() {
            self.slice_proposer.note_slices(position.time, &slices, &self.host);
            self.process.send(Command::Backfill(slices));
        }
        self.position = position;
        if change.is_none() {
            return self.publisher.feed.list(self.position.time, None);
        }
        let was_all_installed = self.deferred.is_none() && !self.planner.has_backfills();
        let mut planner = std::mem::take(&mut self.planner);
        let mut lookahead = std::mem::take(&mut self.lookahead);
        let position = self.position.clone();
        let follow = move || (lookahead.follow(Arc::make_mut(&mut planner), &position), planner, lookahead);
        let ((mut migration, held), planner, lookahead) = blocking(follow).await;
        self.planner = planner;
        self.lookahead = lookahead;
        if was_all_installed && held.nodes.is_empty() && held.sliced.is_empty() {
            self.drop_before_installing(&mut migration);
        }
        self.migrate(migration, Some(held));
        self.note_backfilling_views();
    }

    /// Installs the deferred views from their partial checkpoint, if the last tick is the one at which that was taken.
    pub(super) fn install_deferred_views(&mut self) {
        let Some(deferred) = self.deferred.take_if(|it| it.position.time <= self.position.time) else { return };
        let DeferredViews { position, mut histories, workers } = deferred;
        assert_eq!(position.time, self.position.time, "the log has the tick of a partial checkpoint");
        let Migration { graph, mut views, .. } = self.planner.everything();
        let listed = self.publisher.feed.listing().views;
        views.retain(|(id, _)| {
            let Some(history) = histories.remove(id) else { return false };
            listed.get(id).inspect(|view| view.apply(ViewDelta::Whole(history)));
            true
        });
        tracing::info!("restoring {} views from the partial checkpoint at {}", views.len(), position.time);
        self.footprints.extend(Footprint::of(&views, &graph, self.host.place));
        let install = Install { restored: workers, opening: Opening::Changes, ..Install::default() };
        let commands = self.publisher.migrate(Migration { graph, views, ..Migration::default() }, install);
        commands.into_iter().for_each(|command| self.process.send(command));
    }

    pub(super) fn migrate(&mut self, mut migration: Migration, held: Option<HeldNodes>) {
        migration.views.retain(|&(view, _)| !is_deferred(self.deferred.as_ref(), view));
        self.forget(&migration.dropped_views);
        self.footprints.extend(Footprint::of(&migration.views, &migration.graph, self.host.place));
        let commands = self.publisher.migrate(migration, Install { held, ..Install::default() });
        commands.into_iter().for_each(|command| self.process.send(command));
    }

    /// Drops those views of a renewed table whose nodes the `migration` has no use for, and takes them out of it. Otherwise a
    /// `TRUNCATE` or a `PURGE` would need the memory for two of each view.
    fn drop_before_installing(&mut self, migration: &mut Migration) {
        if migration.tables.is_empty() || migration.dropped_views.is_empty() {
            return;
        }
        let backfilling = self.planner.backfilling();
        let new = [&*migration, &backfilling].map(|it| Footprint::of(&it.views, &it.graph, self.host.place));
        let needed = new.iter().flatten().flat_map(|(_, footprint)| footprint.all_nodes());
        let indexes = migration.indexes.iter().flat_map(|indexes| indexes.values().copied());
        let mut needed: HashSet<_> = needed.chain(migration.graph.reachable(indexes)).collect();
        let mut is_spare = |old: &Footprint| !old.keeps_any_of(&mut needed);
        let spare = migration.dropped_views.extract_if(.., |view| self.footprints.get(view).is_some_and(&mut is_spare));
        let spare = Vec::from_iter(spare);
        self.forget(&spare);
        let [_, drop] =
            self.publisher.migrate(Migration { dropped_views: spare, ..Migration::default() }, Install::default());
        self.process.send(drop);
    }

    fn forget(&mut self, dropped_views: &[ViewId]) {
        for view in dropped_views {
            self.footprints.remove(view);
            let reason = "the query was stopped: it went over its budget or was cancelled, or what it reads was dropped or purged";
            self.publisher.refuse(*view, Error::new(Code::Cancelled, reason));
        }
    }

    pub(super) fn begin_checkpoint(&mut self, fallback: CommitTime) -> Position {
        self.process.send(Command::Checkpoint { views: self.planner.views().collect(), fallback });
        self.checkpointed_at = self.position.time;
        self.position.clone()
    }

    /// Begins no second one at the same tick, since two processes might then save different views under one name.
    pub(super) fn begin_partial_checkpoint(&mut self, views: Vec<ViewId>) -> Option<Position> {
        (std::mem::replace(&mut self.partly_checkpointed_at, self.position.time) < self.position.time).then(|| {
            self.process.send(Command::PartialCheckpoint { views });
            self.position.clone()
        })
    }

    /// Whether a query with this `plan` would have to wait for a node that is being backfilled in slices. To install it
    /// would give that node all its remaining rows at once, and checkpoints would wait for them.
    pub(super) fn needs_unfilled_node(&self, graph: &Graph, plan: &ViewPlan) -> bool {
        if !self.planner.has_backfills() {
            return false;
        }
        let (_, footprint) = Footprint::of(&[(ViewId(0), plan.clone())], graph, self.host.place).remove(0);
        let status = self.slice_proposer.status.borrow();
        footprint.nodes.iter().any(|node| status.unfilled.contains_key(node))
    }

    /// Whether `id` is that of a view which an administrator has created, and not that of an ad-hoc or live query.
    pub(super) fn is_named_view(&self, id: ViewId) -> bool {
        let catalog = &self.position.catalog;
        catalog.view(id).is_some() && !catalog.live_queries().contains_key(&id)
    }

    /// Records the footprints of the views that have begun to backfill in slices.
    fn note_backfilling_views(&mut self) {
        let Migration { graph, mut views, .. } = self.planner.backfilling();
        views.retain(|&(view, _)| !self.footprints.contains_key(&view) && !is_deferred(self.deferred.as_ref(), view));
        if !views.is_empty() {
            self.footprints.extend(Footprint::of(&views, &graph, self.host.place));
        }
    }
}

fn is_deferred(deferred: Option<&DeferredViews>, view: ViewId) -> bool {
    deferred.is_some_and(|deferred| deferred.histories.contains_key(&view))
}
