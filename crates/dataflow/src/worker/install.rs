//! Starts the nodes that a change to the catalog adds.
//!
//! A new node gets two things from each input: the changes after the current time, which it shares with every other
//! reader, and, if it keeps state, the input's content at that time, which a [`Backfill`](crate::wiring::Backfill) reads
//! out of the arrangements upstream.

use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_ir::{Graph, Node, NodeId, Route};
use deltaflow_memory::{MemoryClass, NODE_BYTES};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::Arrangement;

use super::clock::WorkerClock;
use super::imports::WorkerImports;
use super::key_groups;
use super::node::InstalledNode;
use super::restored::RestoredState;
use super::running::RunningGraph;
use super::slices::SlicedBackfills;
use super::tables::WorkerTables;
use crate::collector::{CollectorEvent, Purpose, SinkId};
use crate::context::EngineContext;
use crate::operators::{self, ByRole, PhysicalOperator, Pieces, Preparation, StateRole, Workspace};
use crate::pipelines::{Pipeline, PipelineInput, Sortedness, compile};
use crate::wiring::{Harness, Inlet, Meter, Outlet, Subscription};
use crate::{Opening, TraceId};

/// Starts nodes on one worker, for one install or one slice.
pub(super) struct Installer<'a> {
    pub(super) context: &'a EngineContext,
    pub(super) running: &'a mut RunningGraph,
    pub(super) clock: &'a WorkerClock,
    pub(super) tables: &'a mut WorkerTables,
    pub(super) imports: &'a mut WorkerImports,
    pub(super) backfills: &'a mut SlicedBackfills,
    pub(super) restored: RestoredState,
    /// What the new nodes first send between shards.
    pub(super) opening: Opening,
}

/// Stands in for an operator that could not be built.
struct Unbuilt;

impl PhysicalOperator for Unbuilt {
    fn step(&mut self, _: CommitTime, _: Vec<Vec<Chunk>>) -> Pieces {
        unreachable!("an operator that has failed takes no step")
    }
}

impl Installer<'_> {
    /// Starts those of the `nodes` of `graph` that are not running yet. Each must come after its inputs.
    pub(super) fn start(mut self, graph: &Graph, mut nodes: Vec<NodeId>) {
        nodes.retain(|&id| !self.running.graph.contains(id));
        let pipelines = compile(graph, &nodes);
        pipelines.iter().for_each(|pipeline| self.running.graph.share(graph, pipeline.id));
        let mut members = key_groups::arrange(self.running, self.context, &nodes, &self.restored.images);
        pipelines.into_iter().for_each(|pipeline| self.start_pipeline(pipeline, &mut members));
    }

    /// Starts one pipeline. Its output is among the `members` if it belongs to a key group.
    fn start_pipeline(
        &mut self,
        Pipeline { id, node, tier, input, mut state, key_table, output }: Pipeline<'_>,
        members: &mut BTreeMap<TraceId, Arrangement>,
    ) {
        let now = self.running.now;
        let runs_here = self.running.place.is_in(tier);
        if !runs_here && matches!(input, PipelineInput::Local { .. }) {
            return;
        }
        // A node with a rescaling route receives its state, from a replica of another size, by that route.
        let rescaling_route = self.restored.routes.remove(&id);
        let is_empty = rescaling_route.is_none()
            && !matches!(node, Node::Derive { .. } | Node::Matched { .. })
            && !(matches!(node, Node::Temporal { .. } | Node::SharedTemporal { .. }) && self.running.graph.sweeps(id))
            && state.keys().any(|&role| !self.restored.images.contains_key(&TraceId { node: id, role }));
        state.extend(self.backfills.deferred_format(self.running, id).map(|format| (StateRole::Gate, format)));
        let restore = |(role, format)| {
            let image = self.restored.images.remove(&TraceId { node: id, role }).unwrap_or_default();
            let memory = &self.context.memory;
            let arrangement = match members.remove(&TraceId { node: id, role }) {
                Some(member) => member,
                None if key_table == Some(role) => {
                    Arrangement::key_table(format, memory, now, image, self.context.key_tables)
                }
                None if matches!(node, Node::Arrange { .. }) => {
                    Arrangement::restore(format, memory, now, image).postponing()
                }
                None => Arrangement::restore(format, memory, now, image),
            };
            (role, arrangement.minding(&self.clock.gaps))
        };
        let arrangements = ByRole::from_iter(state.into_iter().map(restore));
        let meter = Rc::new(Meter { node: Some(id).filter(|_| !matches!(node, Node::Table(_))), ..Meter::default() });
        arrangements.values().for_each(|it| _ = it.format().owner.set(meter.work.clone()));
        let operator = build(self.running, id, &arrangements, &meter);

        let sent = Rc::new(Outlet::default());
        let mut inlets = match input {
            PipelineInput::Imported { from, route } => {
                self.export(id, from, route, &*operator);
                if !runs_here {
                    return;
                }
                assert_eq!(
                    is_empty,
                    self.opening == Opening::Content,
                    "{id} would miss what other shards sent it before"
                );
                vec![self.imports.open(self.running, id, self.running.graph.tier(from), route.clone(), self.opening)]
            }
            PipelineInput::Local { route, clock_port } => {
                let mut inputs = self.subscribe(id, node, is_empty, &sent, &meter);
                inputs.extend(clock_port.map(|port| (port, self.clock.ticks.subscribe(now.next()))));
                connect(self.running, inputs, route, &*operator, &meter)
            }
        };
        inlets.extend(
            rescaling_route.map(|route| self.restored.rescale(self.running, self.backfills, id, route, &meter)),
        );
        if let Some(deferred) = arrangements.get(&StateRole::Gate) {
            inlets = vec![self.backfills.gate(self.running, id, inlets, deferred, &meter)];
        }

        let sketch = operator.table_sketch();
        let sorted_as = arrangements.get(&StateRole::Output).filter(|_| output == Sortedness::AsArranged);
        let harness = Harness::new(operator, inlets, now, meter).writing(arrangements.values()).sorted_as(sorted_as);
        let launched = self.running.scheduler.launch(harness);
        let mut _memory = self.context.memory.tree().reservation(MemoryClass::Definitions, None);
        _memory.set(NODE_BYTES);
        self.running.nodes.insert(id, InstalledNode { running: launched, arrangements, opening: now, _memory });
        if let (Node::Table(table), Some(sketch)) = (node, sketch)
            && self.tables.feed_table(self.running, id, sent)
        {
            let RunningGraph { place, index, multiplexer, .. } = &*self.running;
            self.context.sketches.register(&sketch, table, *place, *index, multiplexer.workers());
            self.running.watch_changes(SinkId { node: id, instance_width: 0, purpose: Purpose::Pacing });
        }
    }

    /// Subscribes to a node's inputs in this shard, and pairs each with its port. A node that `is_empty` also gets
    /// their content. A table reads what is `sent`.
    fn subscribe(
        &mut self,
        id: NodeId,
        node: &Node,
        is_empty: bool,
        sent: &Outlet,
        meter: &Rc<Meter>,
    ) -> Vec<(usize, Rc<Subscription>)> {
        if matches!(node, Node::OnWorker { worker, .. } if !self.running.multiplexer.is_assigned(*worker)) {
            return vec![(0, Subscription::closed())];
        }
        let mut inputs = Vec::new();
        let now = self.running.now;
        for (port, input) in node.inputs().into_iter().enumerate() {
            inputs.push((port, self.running.nodes[&input].outlet().subscribe(now.next())));
            inputs.extend(self.first_rows(id, input, is_empty, meter).map(|rows| (port, rows)));
        }
        if let Node::Table(table) = node {
            inputs.push((0, sent.subscribe(now.next())));
            let former_rows = is_empty.then(|| self.tables.rows_of_other_version(self.running, table, meter));
            inputs.extend(former_rows.flatten().map(|rows| (0, rows)));
        }
        inputs
    }

    /// Sends this worker's share of `input` to the shards of `node`, as its `operator` would prepare it, if this shard
    /// has a share.
    fn export(&mut self, node: NodeId, input: NodeId, route: &Route, operator: &dyn PhysicalOperator) {
        let now = self.running.now;
        let Some(source) = self.running.nodes.get(&input) else { return };
        let meter = Rc::new(Meter { node: Some(node), ..Meter::default() });
        let mut inputs = vec![source.outlet().subscribe(now.next())];
        inputs.extend(self.first_rows(node, input, self.opening == Opening::Content, &meter));
        let inlets = inputs.into_iter().map(|rows| Inlet::new(0, rows, Some(operator.preparation()))).collect();
        self.running.start_sink(SinkId::export(node), inlets, operator.combination(), meter);
        let round = self.running.graph.round(input);
        let first = self.opening.first_time(now);
        self.running.announce(CollectorEvent::Exporting { node, route: route.clone(), round, first });
    }

    /// Subscribes to the rows that `input` had before `node` began, if the node still needs any. They come in slices if
    /// it is being backfilled so, and otherwise all at once if it `is_empty`.
    fn first_rows(
        &mut self,
        node: NodeId,
        input: NodeId,
        is_empty: bool,
        meter: &Rc<Meter>,
    ) -> Option<Rc<Subscription>> {
        match self.backfills.sliced.contains_key(&node) {
            true => Some(self.backfills.slices(self.running, node, input, &self.restored, meter)),
            false => is_empty.then(|| self.running.content(input, meter)),
        }
    }
}

/// Makes the operator of the node `id`, which has these `arrangements`. A node that cannot be built is still wired up,
/// since every worker must open the same exchanges. It never runs.
fn build(
    running: &RunningGraph,
    id: NodeId,
    arrangements: &ByRole<Arrangement>,
    meter: &Rc<Meter>,
) -> Box<dyn PhysicalOperator> {
    let arrangements_of = |of: NodeId| if of == id { arrangements } else { &running.nodes[&of].arrangements };
    let workspace = Workspace::new(&running.working_memory, meter);
    contain(|| operators::build(&running.graph, id, running.now, workspace, arrangements_of)).unwrap_or_else(|reason| {
        meter.failure.get_or_init(|| reason);
        Box::new(Unbuilt)
    })
}

/// Turns subscriptions into inlets, through an exchange if the `route` moves rows between workers.
fn connect(
    running: &mut RunningGraph,
    inputs: Vec<(usize, Rc<Subscription>)>,
    route: Option<&Route>,
    operator: &dyn PhysicalOperator,
    meter: &Rc<Meter>,
) -> Vec<Inlet> {
    let place = running.place;
    let preparation = || -> Preparation {
        let prepare = operator.preparation();
        match route.cloned() {
            // Every shard has all of these rows, so this one need only drop the others' shares.
            Some(Route::Across { to, route }) => Box::new(move |rows| place.share(&prepare(rows), &route, to)),
            _ => prepare,
        }
    };
    if let Some(route) = route.filter(|&route| *route != Route::Stay && running.multiplexer.has_peers()) {
        let inputs = inputs.into_iter().map(|(_, subscription)| subscription);
        return vec![running.multiplexer.open(
            &mut running.scheduler,
            inputs,
            (route.clone(), preparation()),
            meter,
            running.now,
        )];
    }
    let inlet = |(port, subscription)| Inlet::new(port, subscription, route.map(|_| preparation()));
    inputs.into_iter().map(inlet).collect()
}
