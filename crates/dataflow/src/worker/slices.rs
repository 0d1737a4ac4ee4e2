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
use deltaflow_state::{Arrangement, StateFormat};

use super::restored::RestoredState;
use super::running::RunningGraph;
use super::slice_pace::SlicePace;
use super::sliced_scan::{PinnedSources, SlicedScan};
use crate::collector::{CollectorEvent, SinkId};
use crate::operators::{self, GateOrders, RetractionGate, StateRole, Workspace};
use crate::wiring::{Backfill, Harness, Inlet, Meter, Outlet, Subscription};
use crate::{BackfillPosition, SavedBackfills};

/// One worker's part in all the backfills that go in slices.
#[derive(Default)]
pub(super) struct SlicedBackfills {
    pub(super) wanted: WantedNodes,
    /// The backfills of the wanted nodes that were started by a slice.
    pub(super) sliced: BTreeMap<NodeId, SlicedBackfill>,
}

/// The nodes that may be backfilled in slices.
#[derive(Default)]
pub(super) struct WantedNodes {
    pub(super) graph: Arc<Graph>,
    /// The views that wait for the nodes, each with its roots.
    pub(super) views: Vec<(ViewId, Vec<NodeId>)>,
    /// The nodes, each after its inputs. Those that are running keep running.
    pub(super) nodes: Vec<NodeId>,
    /// The same nodes, for lookups.
    set: BTreeSet<NodeId>,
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
/// Nor can a node that sweeps, whose input must at every time be what its sources hold.
pub(super) fn is_sliceable(graph: &Graph, id: NodeId) -> bool {
    let node = graph.node(id);
    (only_adds_up(node) || node.route().is_some() && !matches!(node, Node::Recursion { .. })) && !graph.sweeps(id)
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

impl SlicedBackfills {
    /// Replaces the nodes that may be backfilled in slices by those that `views` and `held` need.
    pub(super) fn want(
        &mut self,
        running: &RunningGraph,
        graph: &Arc<Graph>,
        views: Vec<(ViewId, Vec<NodeId>)>,
        held: Vec<NodeId>,
    ) {
        let known = BTreeSet::from_iter(self.wanted.views.iter().map(|&(view, _)| view));
        for (view, roots) in views.iter().filter(|(view, _)| !known.contains(view) && !running.place.is_whole()) {
            let nodes = graph.reachable(roots.iter().copied()).into_iter();
            let exports = nodes.filter(|&node| graph.shard_exchange(node).is_some()).map(SinkId::export).collect();
            running.announce(CollectorEvent::Backfilling { view: *view, exports });
        }
        let nodes = graph.reachable(views.iter().flat_map(|(_, roots)| roots.iter().copied()).chain(held));
        let graph = if nodes.is_empty() { Arc::default() } else { Arc::clone(graph) };
        self.wanted = WantedNodes { graph, views, set: nodes.iter().copied().collect(), nodes };
    }

    /// The wanted nodes that have been started.
    pub(super) fn started_nodes(&self, running: &RunningGraph) -> impl Iterator<Item = NodeId> {
        self.wanted.nodes.iter().copied().filter(|&node| running.graph.contains(node))
    }

    /// Gives those of `nodes` that are being backfilled in slices all the rest at once.
    pub(super) fn finish(&mut self, running: &mut RunningGraph, nodes: &[NodeId]) {
        for &node in nodes {
            self.move_on(running, node, |shards| shards.iter_mut().for_each(|(_, bound)| *bound = SliceBound::END));
        }
    }

    /// Promises that no slice will take effect before `time`.
    pub(super) fn advance_to(&mut self, time: CommitTime) {
        self.sliced.values_mut().for_each(|backfill| backfill.advance_to(time));
    }

    /// Takes over the backfills of a checkpoint, before their nodes are started. Returns the wanted nodes to start.
    ///
    /// If the number of workers has changed, a node whose state cannot be routed to the new workers is empty again. Only
    /// this shard feeds such a node, and so this shard alone reads its sources again, as they are now.
    pub(super) fn resume(
        &mut self,
        running: &RunningGraph,
        saved: SavedBackfills,
        restored: &mut RestoredState,
    ) -> Vec<NodeId> {
        let wanted = &self.wanted.set;
        let is_rescaling = restored.is_rescaling();
        let routes = &mut restored.routes;
        // Each worker drops a staging node as soon as it has read its own share, and so might never send its former rows.
        routes.retain(|&node, _| !wanted.contains(&node) || !is_staging(&self.wanted.graph, node));
        for mut position in saved.positions.into_iter().filter(|position| wanted.contains(&position.node)) {
            let node = position.node;
            let graph = &self.wanted.graph;
            let is_routed = routes.contains_key(&node) && graph.node(node).route() != Some(&Route::Stay);
            let mut open_from = running.now.next();
            if is_rescaling && !is_routed && graph.shard_exchange(node).is_none() {
                routes.remove(&node);
                position.pinned_at = running.now;
                position.shards[running.place.shard].1 = SliceBound::START;
                open_from = running.now;
            }
            self.sliced.insert(node, SlicedBackfill::new(position, open_from));
        }
        saved.started.into_iter().filter(|node| wanted.contains(node)).collect()
    }

    /// What a checkpoint at the last tick must save of the backfills, and the sources that they have pinned.
    pub(super) fn to_save(&self, running: &RunningGraph) -> (SavedBackfills, Vec<(NodeId, Rc<PinnedSources>)>) {
        let started = Vec::from_iter(self.started_nodes(running));
        let unfinished = started.iter().filter_map(|node| self.sliced.get(node)).filter(|it| !it.has_all_slices());
        let pinned = |it: &SlicedBackfill| Some((it.position.node, it.scan.as_ref()?.pinned()));
        let positions = unfinished.clone().map(|backfill| backfill.position.clone()).collect();
        let pinned = unfinished.filter_map(pinned).collect();
        (SavedBackfills { started, positions }, pinned)
    }

    /// Subscribes to the slices of `input` that `node` is to get. The work of reading them is charged to `meter`.
    pub(super) fn slices(
        &mut self,
        running: &mut RunningGraph,
        node: NodeId,
        input: NodeId,
        restored: &RestoredState,
        meter: &Rc<Meter>,
    ) -> Rc<Subscription> {
        let SlicedBackfill { position, open_from, .. } = &self.sliced[&node];
        let pinned_at = position.pinned_at;
        let is_new = *open_from == running.now;
        let is_scanned = position.bound_of(running.place.shard) >= SliceBound::SCANNED;
        if is_scanned {
            return Subscription::closed();
        }
        let (backfill, rows) = Backfill::open(&mut running.scheduler, *open_from, meter);
        let workspace = Workspace::new(&running.working_memory, meter);
        let sources = BTreeSet::from_iter(operators::content_sources(&running.graph, input));
        let scan = Rc::new(SlicedScan::new(backfill, input, pinned_at, workspace));
        if is_new {
            running.snapshots.pin(&scan, running.now, sources.iter().map(|source| (*source, &running.nodes[source])));
        } else {
            let shares = restored.pinned_sources(&running.graph, node, &sources, pinned_at);
            running.snapshots.resume(&scan, shares);
        }
        self.sliced.get_mut(&node).expect("it was just read").scan = Some(scan);
        rows
    }

    /// The format of the retractions that `node` defers, if it is being backfilled in slices and has to defer them.
    pub(super) fn deferred_format(&self, running: &RunningGraph, node: NodeId) -> Option<StateFormat> {
        let operator = running.graph.node(node);
        (self.sliced.contains_key(&node) && !only_adds_up(operator))
            .then(|| RetractionGate::format(running.graph.layouts(operator.inputs()[0])))
    }

    /// The ranks of the retractions that `node` has deferred and has yet to be given.
    pub(super) fn unreleased(&self, running: &RunningGraph, node: NodeId) -> Option<RangeInclusive<i64>> {
        let start = self.sliced[&node].position.bound_of(running.place.shard);
        start.ranks_until(SliceBound::END, SliceBound::SCANNED.source)
    }

    /// Leads `inlets` through a gate that keeps retractions in `deferred`, and returns the inlet that comes out of it.
    pub(super) fn gate(
        &mut self,
        running: &mut RunningGraph,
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
        let records_additions = works_on_many_rows(running.graph.node(node));
        let gate = RetractionGate { deferred: Some(deferred.clone()), records_additions, orders: Rc::clone(&orders) };
        let harness = Harness::on_behalf(Box::new(gate), inlets, Rc::clone(meter));
        let gate = running.scheduler.launch(harness.writing([deferred]));
        backfill.gate = Some(GateHandle { deferred: deferred.clone(), orders, trigger });
        Inlet::new(0, gate.outlet.subscribe(running.now).owning(gate), None)
    }

    /// Whether `node` is wanted, and can take slices.
    pub(super) fn takes_slices(&self, node: NodeId) -> bool {
        self.wanted.set.contains(&node) && is_sliceable(&self.wanted.graph, node)
    }

    /// Begins the backfill of a wanted `node`. Returns the nodes that must run for it, each after its inputs.
    pub(super) fn begin(&mut self, running: &mut RunningGraph, node: NodeId) -> Vec<NodeId> {
        let graph = &self.wanted.graph;
        let mut needed = graph.reachable(graph.node(node).inputs());
        self.finish(running, &needed);
        let shards = vec![(0, SliceBound::START); running.place.sharding.shards()];
        let position = BackfillPosition { node, pinned_at: running.now, shards };
        self.sliced.insert(node, SlicedBackfill::new(position, running.now));
        needed.push(node);
        needed
    }

    /// Applies a `slice` of a node that is running, at the time of the last tick.
    pub(super) fn apply(&mut self, running: &mut RunningGraph, Slice { node, shard, round, end }: Slice) {
        self.move_on(running, node, |shards| {
            if let Some((rounds, bound)) = shards.get_mut(shard) {
                *rounds = round.max(*rounds);
                *bound = end.max(*bound);
            }
        });
    }

    /// Whether `node` is being backfilled in slices, and has yet to get the last.
    pub(super) fn awaits_slices(&self, node: NodeId) -> bool {
        self.sliced.get(&node).is_some_and(|backfill| !backfill.has_all_slices())
    }

    /// Has `change` move the shards' rounds and bounds in the backfill of `node`, and passes on the rows that this
    /// shard's bound has passed.
    fn move_on(&mut self, running: &mut RunningGraph, node: NodeId, change: impl FnOnce(&mut [(u64, SliceBound)])) {
        let Some(backfill) = self.sliced.get_mut(&node).filter(|backfill| !backfill.has_all_slices()) else { return };
        let now = running.now;
        assert!(now >= backfill.open_from, "a slice of {node} came after a checkpoint at the same time, {now}");
        let before = backfill.position.clone();
        change(&mut backfill.position.shards);
        let start = before.bound_of(running.place.shard);
        let end = backfill.position.bound_of(running.place.shard);
        backfill.pace.note_slice(now, &before, &backfill.position, running.place.shard);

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
                trigger.send(now, &running.scheduler.pool().hold(Chunk::empty(&[])));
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
                running
                    .nodes
                    .get_mut(&node)
                    .expect("a node that has a gate runs here")
                    .arrangements
                    .remove(&StateRole::Gate);
            }
        }
    }
}
