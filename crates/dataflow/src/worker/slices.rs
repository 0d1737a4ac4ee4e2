//! Backfills the nodes of a view on large tables in [`Slice`]s, at the ticks that the log names.
//!
//! A node's first slice starts it. From then on it gets its input's changes like any other node, and the arrangements
//! behind that input are pinned as they were at that moment. Each further slice feeds it a range of the pinned rows, as
//! a change at the slice's own tick. So the node never lags by more than a slice, and a checkpoint saves it like any
//! other, together with the pinned runs and the bound that has been reached.
//!
//! ```text
//! input's changes ──────────────────┬─▶ route ─▶ (retraction gate) ─▶ node
//! pinned sources ─▶ slice by slice ─┘
//! ```
//!
//! Invariant: nothing reads a node until it has had its last slice. Whatever needs the node sooner gives it all the rest
//! at once. So any sequence of slices gives right answers, and the proposals in `slice_proposals` affect only the pace.
//!
//! Invariant: a slice comes just after its tick, so a node that awaits slices completes a time only at the next tick.
//! See `journal/backfilling-in-slices.md`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Graph, Losers, Node, NodeId, Route, Slice, SliceBound};
use deltaflow_model::{Chunk, CommitTime, ViewId};
use deltaflow_plan::staging_node;

use super::slice_proposals::SlicePace;
use super::sliced_scan::{PinnedSources, SlicedScan};
use super::{RescalingRoutes, Worker};
use crate::arrangement::{Arrangement, RunFormat, Snapshot};
use crate::collector::{CollectorEvent, SinkId};
use crate::operators::{self, GateOrders, RetractionGate, Workspace};
use crate::wiring::{Backfill, Harness, Inlet, Meter, Outlet, Subscription};
use crate::{BackfillPosition, Opening, Run, SavedBackfills, TraceId};

/// The index of the first trace in which a node's pinned sources are saved. Its own arrangements have lower indexes.
const FIRST_PINNED_TRACE: usize = 16;

/// The nodes that may be backfilled in slices.
#[derive(Default)]
pub(super) struct WantedNodes {
    pub(super) graph: Arc<Graph>,
    /// The views that wait for the nodes, each with its roots.
    pub(super) views: Vec<(ViewId, Vec<NodeId>)>,
    /// The nodes, each after its inputs. Those that are running keep running.
    pub(super) nodes: Vec<NodeId>,
}

/// One worker's part in the backfill of one node.
pub(super) struct SlicedBackfill {
    pub(super) position: BackfillPosition,
    /// The reader of the pinned sources, if this shard has some of the node's input.
    pub(super) scan: Option<Rc<SlicedScan>>,
    /// The gate in front of the node, if the node runs in this shard and needs one.
    pub(super) gate: Option<GateHandle>,
    pub(super) pace: SlicePace,
    /// The earliest time at which a slice can still take effect.
    open_from: CommitTime,
}

/// The worker's end of a [`RetractionGate`].
pub(super) struct GateHandle {
    pub(super) deferred: Arrangement,
    orders: Rc<RefCell<GateOrders>>,
    trigger: Outlet,
}

/// Whether a node can be backfilled in slices. A recursion cannot, since it may never end if retractions are deferred.
pub(super) fn is_sliceable(node: &Node) -> bool {
    only_adds_up(node) || node.route().is_some() && !matches!(node, Node::Recursion { .. })
}

/// Whether `node` only gathers the rows that a view begins with.
fn is_staging(graph: &Graph, node: NodeId) -> bool {
    graph.node(node).inputs().into_iter().any(|input| staging_node(graph, input).is_some_and(|it| it.id() == node))
}

/// Whether a node's state follows from the sum of its changes, even while that is negative, so that their order does not
/// matter.
fn only_adds_up(node: &Node) -> bool {
    matches!(
        node,
        Node::Arrange { .. }
            | Node::Sum { .. }
            | Node::Distinct { .. }
            | Node::List { .. }
            | Node::Temporal { .. }
            | Node::Clock { .. }
    )
}

/// Whether a node may work on many rows of a group at once, of which any may be replaced at any time.
fn works_on_many_rows(node: &Node) -> bool {
    match node {
        Node::Number { .. } | Node::Window { .. } => true,
        Node::Top { top, .. } => top.limit > 1 && top.losers == Losers::Kept,
        _ => false,
    }
}

impl SlicedBackfill {
    fn new(position: BackfillPosition, open_from: CommitTime) -> Self {
        Self { position, scan: None, gate: None, pace: SlicePace::new(open_from), open_from }
    }

    /// Whether every shard has had its last slice. The node may still be working on it.
    pub(super) fn has_all_slices(&self) -> bool {
        self.position.least_bound() == SliceBound::END
    }

    /// Promises that no slice will take effect before `time`.
    fn advance_to(&mut self, time: CommitTime) {
        self.open_from = self.open_from.max(time);
        self.scan.iter().for_each(|scan| scan.advance_to(time));
        self.gate.iter().for_each(|gate| gate.trigger.advance_to(time));
    }
}

impl BackfillPosition {
    /// The bound that every shard has reached.
    pub(super) fn least_bound(&self) -> SliceBound {
        self.shards.iter().map(|&(_, bound)| bound).min().expect("there is a shard")
    }

    /// The bound up to which `shard` has passed rows on. It releases no retraction until all shards have read everything.
    pub(super) fn bound_of(&self, shard: usize) -> SliceBound {
        let limit = if self.least_bound() < SliceBound::SCANNED { SliceBound::SCANNED } else { SliceBound::END };
        self.shards[shard].1.min(limit)
    }
}

impl Worker {
    /// Replaces the nodes that may be backfilled in slices by those that `views` and `held` need.
    pub(super) fn want(&mut self, graph: &Arc<Graph>, views: Vec<(ViewId, Vec<NodeId>)>, held: Vec<NodeId>) {
        let known = BTreeSet::from_iter(self.wanted.views.iter().map(|&(view, _)| view));
        for (view, roots) in views.iter().filter(|(view, _)| !known.contains(view) && !self.place.is_whole()) {
            let nodes = graph.reachable(roots.iter().copied()).into_iter();
            let exports = nodes.filter(|&node| graph.shard_exchange(node).is_some()).map(SinkId::export).collect();
            self.announce(CollectorEvent::Backfilling { view: *view, exports });
        }
        let nodes = graph.reachable(views.iter().flat_map(|(_, roots)| roots.iter().copied()).chain(held));
        let graph = if nodes.is_empty() { Arc::default() } else { Arc::clone(graph) };
        self.wanted = WantedNodes { graph, views, nodes };
    }

    /// The wanted nodes that have been started.
    pub(super) fn started_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.wanted.nodes.iter().copied().filter(|&node| self.graph.contains(node))
    }

    /// Applies `slices` at the time of the last tick. Those of a node that is not wanted, or needs none, are ignored.
    pub(super) fn apply_slices(&mut self, slices: Vec<Slice>) {
        let wanted = BTreeSet::from_iter(self.wanted.nodes.iter().copied());
        for Slice { node, shard, round, end } in slices {
            if !wanted.contains(&node) || !is_sliceable(self.wanted.graph.node(node)) {
                continue;
            } else if !self.graph.contains(node) {
                self.start_sliced(node);
            }
            self.move_backfill(node, |shards| {
                if let Some((rounds, bound)) = shards.get_mut(shard) {
                    *rounds = round.max(*rounds);
                    *bound = end.max(*bound);
                }
            });
        }
    }

    /// Gives those of `nodes` that are being backfilled in slices all the rest at once.
    pub(super) fn finish_backfills(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.move_backfill(node, |shards| shards.iter_mut().for_each(|(_, bound)| *bound = SliceBound::END));
        }
    }

    /// Promises that no slice will take effect before `time`.
    pub(super) fn advance_backfills(&mut self, time: CommitTime) {
        self.sliced.values_mut().for_each(|backfill| backfill.advance_to(time));
    }

    /// Takes over the backfills of a checkpoint, before their nodes are started. Returns the wanted nodes to start.
    ///
    /// If the number of workers has changed, a node whose state cannot be routed to the new workers is empty again. Only
    /// this shard feeds such a node, and so this shard alone reads its sources again, as they are now.
    pub(super) fn resume_backfills(&mut self, saved: SavedBackfills, routes: &mut RescalingRoutes) -> Vec<NodeId> {
        let wanted = BTreeSet::from_iter(self.wanted.nodes.iter().copied());
        // Each worker drops a staging node as soon as it has read its own share, and so might never send its former rows.
        routes.retain(|&node, _| !wanted.contains(&node) || !is_staging(&self.wanted.graph, node));
        for mut position in saved.positions.into_iter().filter(|position| wanted.contains(&position.node)) {
            let node = position.node;
            let graph = &self.wanted.graph;
            let is_routed = routes.contains_key(&node) && graph.node(node).route() != Some(&Route::Stay);
            let mut open_from = self.now.next();
            if self.rescaling.is_some() && !is_routed && graph.shard_exchange(node).is_none() {
                routes.remove(&node);
                position.pinned_at = self.now;
                position.shards[self.place.shard].1 = SliceBound::START;
                open_from = self.now;
            }
            self.sliced.insert(node, SlicedBackfill::new(position, open_from));
        }
        saved.started.into_iter().filter(|node| wanted.contains(node)).collect()
    }

    /// What a checkpoint at the last tick must save of the backfills, and the sources that they have pinned.
    pub(super) fn backfills_to_save(&self) -> (SavedBackfills, Vec<(NodeId, Rc<PinnedSources>)>) {
        let started = Vec::from_iter(self.started_nodes());
        let unfinished = started.iter().filter_map(|node| self.sliced.get(node)).filter(|it| !it.has_all_slices());
        let pinned = |it: &SlicedBackfill| Some((it.position.node, it.scan.as_ref()?.pinned()));
        let positions = unfinished.clone().map(|backfill| backfill.position.clone()).collect();
        let pinned = unfinished.filter_map(pinned).collect();
        (SavedBackfills { started, positions }, pinned)
    }

    /// Subscribes to the slices of `input` that `node` is to get. The work of reading them is charged to `meter`.
    pub(super) fn slices(&mut self, node: NodeId, input: NodeId, meter: &Rc<Meter>) -> Rc<Subscription> {
        let SlicedBackfill { position, open_from, .. } = &self.sliced[&node];
        let pinned_at = position.pinned_at;
        let is_new = *open_from == self.now;
        let is_scanned = position.bound_of(self.place.shard) >= SliceBound::SCANNED;
        if is_scanned {
            return Subscription::closed();
        }
        let (backfill, rows) = Backfill::open(&mut self.scheduler, *open_from, meter);
        let workspace = Workspace::new(&self.working_memory, meter);
        let sources = BTreeSet::from_iter(operators::content_sources(&self.graph, input));
        let scan = Rc::new(SlicedScan::new(backfill, input, pinned_at, workspace));
        if is_new {
            self.snapshots.pin(&scan, self.now, sources.iter().map(|source| (*source, &self.nodes[source])));
        } else {
            let shares = self.saved_sources(node, &sources, pinned_at);
            self.snapshots.resume(&scan, shares);
        }
        self.sliced.get_mut(&node).expect("it was just read").scan = Some(scan);
        rows
    }

    /// The format of the retractions that `node` defers, if it is being backfilled in slices and has to defer them.
    pub(super) fn deferred_format(&self, node: NodeId) -> Option<RunFormat> {
        let operator = self.graph.node(node);
        (self.sliced.contains_key(&node) && !only_adds_up(operator))
            .then(|| RetractionGate::format(self.graph.layouts(operator.inputs()[0])))
    }

    /// The ranks of the retractions that `node` has deferred and has yet to be given.
    pub(super) fn unreleased(&self, node: NodeId) -> Option<RangeInclusive<i64>> {
        let start = self.sliced[&node].position.bound_of(self.place.shard);
        start.ranks_until(SliceBound::END, SliceBound::SCANNED.source)
    }

    /// Leads `inlets` through a gate that keeps retractions in `deferred`, and returns the inlet that comes out of it.
    pub(super) fn gate(
        &mut self,
        node: NodeId,
        mut inlets: Vec<Inlet>,
        deferred: &Arrangement,
        meter: &Rc<Meter>,
    ) -> Inlet {
        let backfill = self.sliced.get_mut(&node).expect("only a node that is being backfilled has a gate");
        let is_open = backfill.position.least_bound() >= SliceBound::SCANNED;
        let opens_at = if is_open { CommitTime::default() } else { CommitTime::END };
        let orders = Rc::new(RefCell::new(GateOrders { opens_at, releases: Vec::new(), ends_at: CommitTime::END }));
        let trigger = Outlet::default();
        inlets.push(Inlet::new(1, trigger.subscribe(backfill.open_from), None));
        let records_additions = works_on_many_rows(self.graph.node(node));
        let gate = RetractionGate { deferred: Some(deferred.clone()), records_additions, orders: Rc::clone(&orders) };
        let harness = Harness::on_behalf(Box::new(gate), inlets, Rc::clone(meter));
        let running = self.scheduler.launch(harness.writing(std::slice::from_ref(deferred)));
        backfill.gate = Some(GateHandle { deferred: deferred.clone(), orders, trigger });
        Inlet::new(0, running.outlet.subscribe(self.now).owning(running), None)
    }

    /// Starts a node that is to get its first content in slices, and whatever it reads that is not running yet.
    fn start_sliced(&mut self, node: NodeId) {
        let graph = Arc::clone(&self.wanted.graph);
        let upstream = graph.reachable(graph.node(node).inputs());
        self.finish_backfills(&upstream);
        let shards = vec![(0, SliceBound::START); self.place.sharding.shards()];
        let position = BackfillPosition { node, pinned_at: self.now, shards };
        self.sliced.insert(node, SlicedBackfill::new(position, self.now));
        for id in upstream.into_iter().chain([node]) {
            if !self.graph.contains(id) {
                self.add_node(graph.node(id), Opening::Content, None);
            }
        }
        self.note_columns_read();
    }

    /// Has `change` move the shards' rounds and bounds in the backfill of `node`, and passes on the rows that this
    /// shard's bound has passed.
    fn move_backfill(&mut self, node: NodeId, change: impl FnOnce(&mut [(u64, SliceBound)])) {
        let Some(backfill) = self.sliced.get_mut(&node).filter(|backfill| !backfill.has_all_slices()) else { return };
        let now = self.now;
        assert!(now >= backfill.open_from, "a slice of {node} came after a checkpoint at the same time, {now}");
        let before = backfill.position.clone();
        change(&mut backfill.position.shards);
        let start = before.bound_of(self.place.shard);
        let end = backfill.position.bound_of(self.place.shard);
        backfill.pace.note_slice(now, &before, &backfill.position, self.place.shard);

        if let Some(scan) = backfill.scan.as_ref().filter(|_| start < end.min(SliceBound::SCANNED)) {
            scan.read(now, start..end);
        }
        if let Some(GateHandle { orders, trigger, .. }) = &backfill.gate {
            let orders = &mut *orders.borrow_mut();
            if backfill.position.least_bound() >= SliceBound::SCANNED {
                orders.opens_at = orders.opens_at.min(now);
            }
            if let Some(ranks) = start.ranks_until(end, SliceBound::SCANNED.source) {
                orders.releases.push((now, ranks));
                trigger.send(now, &self.scheduler.pool().hold(Chunk::empty(&[])));
            }
            if backfill.has_all_slices() {
                orders.ends_at = now;
            }
        }

        // Free what is no longer needed. The scan and the gate keep it for as long as they still have work.
        if let Some(scan) = backfill.scan.take_if(|_| end >= SliceBound::SCANNED) {
            scan.advance_to(CommitTime::END);
        }
        if backfill.has_all_slices() {
            backfill.advance_to(CommitTime::END);
            if backfill.gate.take().is_some() {
                self.nodes.get_mut(&node).expect("a node that has a gate runs here").arrangements.pop();
            }
        }
    }

    /// The `sources` that a checkpoint has pinned for `node`: one set for each worker whose share this worker reads.
    fn saved_sources(
        &self,
        node: NodeId,
        sources: &BTreeSet<NodeId>,
        pinned_at: CommitTime,
    ) -> Vec<BTreeMap<NodeId, Snapshot>> {
        let former = self.rescaling.iter().flat_map(|rescaling| &rescaling.states).map(|(_, state)| &state.traces);
        let former = former.flatten().map(|(trace, runs)| (trace, runs));
        let is_pinned = |(trace, _): &(&TraceId, _)| trace.node == node && trace.index >= FIRST_PINNED_TRACE;
        let traces = Vec::from_iter(self.restored.iter().chain(former).filter(is_pinned));
        let snapshot = |(&source, &(_, runs)): (&NodeId, &(_, &Vec<Arc<Run>>))| {
            (source, Snapshot::new(operators::formats(&self.graph, source).swap_remove(0), runs.clone(), pinned_at))
        };
        traces.chunks(sources.len().max(1)).map(|share| sources.iter().zip(share).map(snapshot).collect()).collect()
    }
}

/// The traces under which the `pinned` sources of `node` are saved: each share in turn, with its sources in order.
pub(super) fn pinned_traces(node: NodeId, pinned: &PinnedSources) -> impl Iterator<Item = (TraceId, Vec<Arc<Run>>)> {
    let shares = pinned.get().expect("sources are pinned before they complete a later time");
    let snapshots = shares.iter().flat_map(BTreeMap::values);
    (FIRST_PINNED_TRACE..).zip(snapshots).map(move |(index, source)| (TraceId { node, index }, source.runs.clone()))
}
