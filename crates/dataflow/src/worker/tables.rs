//! Feeds the tables, and lets a table gain columns or get another retention, while the views that were planned before go
//! on as if it had not.
//!
//! A node is identified by what it computes, so the altered table is a new node. It starts from the rows of the old node,
//! and receives the table's batches from then on. The old node stays for as long as any view reads it, and is fed the
//! new node's changes. It cannot be fed the batches, since only the whole of a row says whether a delete matches it.
//!
//! ```text
//!  sent ─▶ t (a, b, c) ─▶ new views
//!              └─ narrow ─▶ t (a, b) ─▶ old views
//! ```
//!
//! When the table is altered again, every old version is fed from the newest from the next tick on, so that those in between
//! can be dropped.
//!
//! Shadow views may also read a revision that has yet to be committed. It starts from the latest version's rows and follows
//! its changes, without those that a purge removes. Nothing else waits for it, until an install names it as the table.
//!
//! See `journal/adding-a-column.md` and `journal/purging-without-a-pause.md`.

use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_ir::{Node, NodeId};
use deltaflow_model::containment::escalate;
use deltaflow_model::{Chunk, CommitTime, Table, TableId};

use super::purges::{self, WorkerPurges};
use super::running::RunningGraph;
use super::snapshots::ContentReader;
use crate::collector::{Purpose, SinkId};
use crate::context::EngineContext;
use crate::operators;
use crate::wiring::{Backfill, Harness, Inlet, Meter, Outlet, Running, Subscription};

/// The inputs of one worker's tables.
#[derive(Default)]
pub(super) struct WorkerTables {
    /// The node of each table's latest version, and the outlet through which that is sent the table's batches.
    latest: BTreeMap<TableId, (NodeId, Rc<Outlet>)>,
    /// The relays, by the version of a table that each feeds.
    pub(super) relays: BTreeMap<NodeId, Relay>,
    /// The relays of revisions that have been promoted, until they have sent the changes from before that. One may outlast
    /// its node's place in the graph, since the next revision may have yet to copy that node.
    finishing: Vec<Relay>,
    pub(super) purges: WorkerPurges,
}

/// Feeds another version of a table from the latest.
pub(super) struct Relay {
    source: NodeId,
    /// For an upcoming revision, the outlet that will send it batches. It steps at every tick already, since its rows
    /// may expire at other times than the source's.
    upcoming: Option<Rc<Outlet>>,
    changes: Rc<Subscription>,
    /// The former sources, which are kept running until they have sent their last changes.
    former_sources: Vec<(Rc<Subscription>, Running)>,
    pub(super) running: Running,
}

impl Relay {
    /// Why the relay or one of its former sources has failed, if one has.
    pub(super) fn failure(&self) -> Option<&String> {
        self.running.failure().or_else(|| self.former_sources.iter().find_map(|(_, source)| source.failure()))
    }

    /// Takes no changes of the source after the last tick.
    fn leave_source(&mut self, running: &RunningGraph) {
        self.changes.end_at(running.now.next());
        self.former_sources.push((Rc::clone(&self.changes), running.nodes[&self.source].running.clone()));
    }
}

impl WorkerTables {
    /// The node of each table's latest version.
    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.latest.values().map(|(node, _)| *node)
    }

    /// Sends each table its `rows` at `time`. A table steps even if it has none, since some of its rows may expire.
    pub(super) fn send(&self, running: &RunningGraph, time: CommitTime, mut rows: BTreeMap<TableId, Chunk>) {
        let latest = self.latest.iter().map(|(table, (node, sent))| (*node, sent, rows.remove(table)));
        for (node, sent, rows) in latest.chain(self.upcoming().map(|(node, sent)| (node, sent, None))) {
            let rows = rows.unwrap_or_else(|| Chunk::empty(running.graph.layouts(node)));
            sent.send(time, &running.scheduler.pool().hold(rows));
        }
    }

    /// Carries out the purges that are due at the coming `time`. Returns those of the tick's `rows` that are
    /// still to be sent.
    pub(super) fn retract_purged_rows(
        &mut self,
        running: &mut RunningGraph,
        time: CommitTime,
        mut rows: BTreeMap<TableId, Chunk>,
    ) -> BTreeMap<TableId, Chunk> {
        for purge in std::mem::take(&mut self.purges.due).into_values() {
            let Some(&(node, _)) = self.latest.get(&purge.table.id) else { continue };
            self.purges.erasure.tables.insert(purge.table.id);
            let sent = rows.remove(&purge.table.id);
            purges::retract(running, node, purge, time, sent);
        }
        rows
    }

    /// Promises that no table will be sent rows before `frontier`.
    pub(super) fn advance_to(&self, frontier: CommitTime) {
        self.latest.values().for_each(|(_, sent)| sent.advance_to(frontier));
        self.upcoming().for_each(|(_, sent)| sent.advance_to(frontier));
    }

    /// Sends no more rows to these `tables` after `now`.
    pub(super) fn remove(&mut self, tables: &[TableId], now: CommitTime) {
        for (_, (_, sent)) in self.latest.extract_if(.., |table, _| tables.contains(table)) {
            // The table's input may be in the middle of a leap, which nothing would finish.
            sent.advance_to(now.next());
        }
    }

    /// The rows with which a table's node begins, if another version of the table is running.
    pub(super) fn rows_of_other_version(
        &self,
        running: &mut RunningGraph,
        table: &Table,
        meter: &Rc<Meter>,
    ) -> Option<Rc<Subscription>> {
        let &(source, _) = self.latest.get(&table.id)?;
        let other = table_of(running, source).clone();
        let table = table.clone();
        let unpurged = self.purges.filter(running, source, Node::Table(table.clone()).id());
        let now = running.now;
        // Keep the source running, since it may be dropped at this very time, before it has completed the time.
        let kept = running.nodes[&source].running.clone();
        let reshape: ContentReader = Box::new(move |state, _| {
            drop(kept);
            let rows = operators::table_content(&other, &state(source), now);
            Box::new(rows.map(move |rows| unpurged(table.fit(rows))))
        });
        let (backfill, rows) = Backfill::open(&mut running.scheduler, now, meter);
        let sources = std::iter::once((source, &running.nodes[&source]));
        running.snapshots.backfill(backfill, reshape, now, sources);
        Some(rows)
    }

    /// Connects a table's new node, which reads from `sent`. Returns whether it is the latest version of the table, and
    /// so the one that batches go to.
    pub(super) fn feed_table(&mut self, running: &mut RunningGraph, node: NodeId, sent: Rc<Outlet>) -> bool {
        let table = table_of(running, node);
        match self.latest.get(&table.id) {
            Some(&(latest, _)) if table_of(running, latest).version() > table.version() => {
                self.relay(running, latest, node, sent, None);
                false
            }
            Some(&(latest, _)) if table_of(running, latest).revision < table.revision => {
                let relayed = Rc::new(Outlet::default());
                running.nodes[&node].running.add_inlet(Inlet::new(0, relayed.subscribe(running.now.next()), None));
                self.relay(running, latest, node, relayed, Some(sent));
                false
            }
            _ => {
                self.make_latest(running, node, sent);
                true
            }
        }
    }

    /// Sends a table's batches to `node` from the next tick on, if that is an upcoming revision.
    pub(super) fn promote(&mut self, running: &mut RunningGraph, context: &EngineContext, node: NodeId) {
        let Some(sent) = self.relays.get_mut(&node).and_then(|relay| relay.upcoming.take()) else { return };
        let mut relay = self.relays.remove(&node).expect("it was just found");
        relay.leave_source(running);
        self.finishing.push(relay);
        self.make_latest(running, node, sent);
        if let Some(sketch) = running.nodes[&node].running.operator().table_sketch() {
            let RunningGraph { place, index, multiplexer, .. } = &*running;
            context.sketches.register(&sketch, table_of(running, node), *place, *index, multiplexer.workers());
        }
        running.watch_changes(SinkId { node, instance_width: 0, purpose: Purpose::Pacing });
    }

    /// Extends `roots` with the latest versions of tables from which the nodes that they need are fed.
    pub(super) fn with_followed(&self, running: &RunningGraph, mut roots: Vec<NodeId>) -> Vec<NodeId> {
        if !self.relays.is_empty() {
            let source = |node: &NodeId| self.relays.get(node).map(|relay| relay.source);
            let needed = running.graph.reachable(roots.iter().copied());
            roots.extend(needed.iter().flat_map(|node| std::iter::successors(source(node), source)));
        }
        roots
    }

    /// Stops the former sources of relays that have sent all that was wanted of them, and the relays that have.
    pub(super) fn release_former_sources(&mut self) {
        self.relays.values_mut().for_each(|relay| relay.former_sources.retain(|(changes, _)| !changes.is_closed()));
        if let Some(reason) = self.finishing.iter().find_map(Relay::failure) {
            escalate(format!("the former revision of a table has failed: {reason}"));
        }
        self.finishing.retain(|relay| relay.running.outlet.frontier() < CommitTime::END);
    }

    /// Each upcoming revision, with the outlet through which it is made to step.
    fn upcoming(&self) -> impl Iterator<Item = (NodeId, &Rc<Outlet>)> {
        self.relays.iter().filter_map(|(&node, relay)| Some((node, relay.upcoming.as_ref()?)))
    }

    /// Makes `node` the version that is `sent` its table's batches, and that feeds all other versions.
    fn make_latest(&mut self, running: &mut RunningGraph, node: NodeId, sent: Rc<Outlet>) {
        if let Some((former, its_sent)) = self.latest.insert(table_of(running, node).id, (node, sent)) {
            // The former version's input may be in the middle of a leap, and the relay may be dropped at once.
            its_sent.advance_to(running.now.next());
            self.redirect_relays(running, former, node);
            self.relay(running, node, former, its_sent, None);
        }
    }

    /// Has the relays that read the `former` version read the `newest` from the next tick on.
    fn redirect_relays(&mut self, running: &RunningGraph, former: NodeId, newest: NodeId) {
        for (&follower, relay) in self.relays.iter_mut().filter(|(_, relay)| relay.source == former) {
            relay.leave_source(running);
            relay.changes = running.nodes[&newest].outlet().subscribe(running.now.next());
            let unpurged = self.purges.filter(running, newest, follower);
            relay.running.add_inlet(Inlet::new(0, Rc::clone(&relay.changes), Some(unpurged)));
            relay.source = newest;
        }
    }

    fn relay(
        &mut self,
        running: &mut RunningGraph,
        source: NodeId,
        follower: NodeId,
        sent: Rc<Outlet>,
        upcoming: Option<Rc<Outlet>>,
    ) {
        let changes = running.nodes[&source].outlet().subscribe(running.now.next());
        let inlet = Inlet::new(0, Rc::clone(&changes), Some(self.purges.filter(running, source, follower)));
        let table = table_of(running, follower);
        let narrow = Box::new(operators::Narrow { width: table.fields.len(), takes_deletes: !table.only_grows() });
        let relay =
            running.scheduler.launch(Harness::new(narrow, vec![inlet], running.now, Rc::default()).sending_to(sent));
        self.relays.insert(follower, Relay { source, upcoming, changes, former_sources: Vec::new(), running: relay });
    }
}

pub(super) fn table_of(running: &RunningGraph, node: NodeId) -> &Table {
    let Node::Table(table) = running.graph.node(node) else { unreachable!("{node} is not a table") };
    table
}
