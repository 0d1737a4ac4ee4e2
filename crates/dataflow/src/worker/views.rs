//! The views of one worker: the sinks through which each is reported, and what each costs.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use deltaflow_ir::{Node, NodeId, Selection, Tier, ViewPlan};
use deltaflow_model::ViewId;
use deltaflow_plan::staging_node;

use super::costs::ViewCosts;
use super::running::RunningGraph;
use super::slices::SlicedBackfills;
use crate::Opening;
use crate::collector::{CollectorEvent, InstalledView, Purpose, SinkId, Watch};
use crate::operators::ScanProgress;
use crate::wiring::{Inlet, Meter};

/// The views that one worker maintains.
pub(super) struct WorkerViews {
    /// Each view's plan, and the sinks that report it.
    pub(super) installed: BTreeMap<ViewId, (ViewPlan, Vec<SinkId>)>,
    pub(super) costs: ViewCosts,
    /// The views of earlier installs, with the progress of their backfills for as long as those run.
    pub(super) backfills: Vec<(Vec<ViewId>, Weak<ScanProgress>)>,
}

impl WorkerViews {
    pub(super) fn new() -> Self {
        Self { installed: BTreeMap::new(), costs: ViewCosts::new(), backfills: Vec::new() }
    }

    /// The nodes from which those of these `views` that are installed select their rows and errors.
    pub(super) fn nodes_of<'a>(&self, views: impl IntoIterator<Item = &'a ViewId>) -> impl Iterator<Item = NodeId> {
        views.into_iter().filter_map(|view| self.installed.get(view)).flat_map(|(plan, _)| plan.nodes())
    }

    /// Starts the sinks of a view whose nodes are running. `install` is the number of the install that brings it.
    pub(super) fn add(
        &mut self,
        running: &mut RunningGraph,
        backfills: &SlicedBackfills,
        install: u64,
        (view, plan, opening): (ViewId, ViewPlan, Opening),
    ) {
        let mut watches = Vec::new();
        let mut shards = BTreeSet::new();
        let sharding = running.place.sharding;
        for (index, Selection { node, instance }) in plan.selections().enumerate() {
            let holders = match running.graph.tier(*node) {
                Tier::Every => sharding.owner_of(view)..sharding.owner_of(view) + 1,
                tier => sharding.shards_of(tier),
            };
            shards.extend(holders.clone());
            if !holders.contains(&running.place.shard) {
                continue;
            }
            let content = (opening == Opening::Content).then_some(Purpose::Content { install });
            for purpose in [Purpose::Changes].into_iter().chain(content) {
                let sink = SinkId { node: *node, instance_width: instance.len(), purpose };
                let layouts = running.graph.layouts(*node)[..instance.len()].to_vec();
                start_sink(running, backfills, sink);
                running.sinks[&sink].add(view, &layouts, instance);
                watches.push(Watch { sink, instance: instance.clone(), holds_errors: index > 0 });
            }
        }
        let layouts = running.graph.layouts(plan.rows.node)[plan.rows.instance.len()..].to_vec();
        let round = plan.nodes().map(|node| running.graph.round(node)).max().expect("a view has rows");
        let upstream = running.graph.reachable(plan.nodes());
        let operators = running.view_operators(&upstream, watches.iter().map(|watch| watch.sink));
        self.costs.add(view, operators);
        let exports =
            upstream.into_iter().map(SinkId::export).filter(|sink| running.sinks.contains_key(sink)).collect();
        self.installed.insert(view, (plan, watches.iter().map(|watch| watch.sink).collect()));
        running.announce(CollectorEvent::Installed(InstalledView {
            id: view,
            layouts,
            opening,
            watches,
            shares: shards.len(),
            round,
            exports,
        }));
    }

    /// Follows the `progress` of the backfills of `views`, which were installed together.
    pub(super) fn note_backfills(&mut self, views: Vec<ViewId>, progress: &Rc<ScanProgress>) {
        self.backfills.retain(|(_, progress)| progress.strong_count() > 0);
        self.backfills.push((views, Rc::downgrade(progress)));
    }

    /// Stops reporting a `view`.
    pub(super) fn remove(&mut self, running: &RunningGraph, view: ViewId) {
        self.costs.remove(view);
        for sink in self.installed.remove(&view).into_iter().flat_map(|(_, sinks)| sinks) {
            running.sinks.get(&sink).inspect(|sink| sink.remove(view));
        }
    }
}

/// Starts the sink with this `id`, unless it is running.
fn start_sink(running: &mut RunningGraph, backfills: &SlicedBackfills, id: SinkId) {
    if !matches!(id.purpose, Purpose::Content { .. }) {
        running.watch_changes(id);
    } else if !running.sinks.contains_key(&id) {
        // Reading a view's first content runs its joins and filters, so the process may die in it. Those deaths are
        // counted under an id of their own, since other views may share the node itself.
        let meter = Rc::new(Meter { node: Some(Node::Union(vec![id.node]).id()), ..Meter::default() });
        let rows = running.content(staged(running, backfills, id.node), &meter);
        running.start_sink(id, vec![Inlet::new(0, rows, None)], None, meter);
    }
}

/// The node that has gathered the rows of `root` during a sliced backfill, or else `root` itself.
fn staged(running: &RunningGraph, backfills: &SlicedBackfills, root: NodeId) -> NodeId {
    let is_filled = |id: &NodeId| running.nodes.contains_key(id) && !backfills.awaits_slices(*id);
    staging_node(&running.graph, root).map(|node| node.id()).filter(is_filled).unwrap_or(root)
}
