//! Starts the nodes and sinks that a change to the catalog adds.
//!
//! A new node gets two things from each input: the changes after the current time, which it shares with every other
//! reader, and, if it keeps state, the input's content at that time, which a [`Backfill`] reads
//! out of the arrangements upstream.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use deltaflow_ir::{Graph, Node, NodeId, Route, Selection, Tier, ViewPlan};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, CommitTime, ViewId};
use deltaflow_plan::staging_node;

use super::sink::WorkerSink;
use super::slices::SlicedBackfill;
use super::snapshots::ContentReader;
use super::{Installation, InstalledNode, Worker};
use crate::arrangement::Arrangement;
use crate::collector::{CollectorEvent, InstalledView, Purpose, SinkId, Watch};
use crate::operators::{self, ContentScan, PhysicalOperator, Pieces, Preparation, Workspace};
use crate::wiring::{Backfill, Harness, Inlet, Meter, Outlet, Subscription};
use crate::{Opening, TraceId};

/// Stands in for an operator that could not be built.
struct Unbuilt;

impl PhysicalOperator for Unbuilt {
    fn step(&mut self, _: CommitTime, _: Vec<Vec<Chunk>>) -> Pieces {
        unreachable!("an operator that has failed takes no step")
    }
}

impl Worker {
    /// Starts the nodes of `graph` that the `tables`, `indexes` and `views` need and that are not running yet.
    pub(super) fn install(&mut self, installation: Installation) {
        let Installation {
            graph,
            tables,
            indexes,
            views,
            held,
            backfilling,
            sliced,
            resumed,
            opening,
            mut rescaling_routes,
        } = installation;
        self.held = held;
        self.want(&graph, backfilling, sliced);
        let resumed = self.resume_backfills(resumed, &mut rescaling_routes);
        let selected = views.iter().flat_map(|(_, plan, _)| plan.selections()).map(|selection| selection.node);
        let indexed = indexes.iter().flat_map(BTreeMap::values);
        let needed = Vec::from_iter(selected.chain(self.held.iter().chain(indexed).copied()));
        self.finish_backfills(&graph.reachable(needed.iter().copied()));
        // Tables come first, since their older versions are fed from them.
        let mut new = graph.reachable(resumed.into_iter().chain(needed).chain(tables));
        new.retain(|&id| !self.graph.contains(id));
        new.into_iter().for_each(|id| self.add_node(graph.node(id), opening, rescaling_routes.get(&id).cloned()));
        indexes.into_iter().for_each(|indexes| self.indexes.set(indexes, &self.graph, &self.nodes, self.now));
        self.installs += 1;
        let ids = views.iter().map(|&(view, ..)| view).collect();
        views.into_iter().for_each(|(view, plan, opening)| self.add_view(view, plan, opening));
        self.backfills.retain(|(_, progress)| progress.strong_count() > 0);
        self.backfills.push((ids, Rc::downgrade(&std::mem::take(&mut self.scan_progress))));
        self.note_columns_read();
        self.restored.clear();
        self.rescaling = None;
    }

    /// Starts one node. `opening` says what is first sent between shards. A node with a `rescaling_route` receives its
    /// state, from a replica of another size, by that route.
    pub(super) fn add_node(&mut self, node: &Node, opening: Opening, rescaling_route: Option<Route>) {
        let id = self.graph.add(node.clone());
        let now = self.now;
        let runs_here = self.place.is_in(self.graph.tier(id));
        if !runs_here && self.graph.shard_exchange(id).is_none() {
            return;
        }
        let mut formats = operators::formats(&self.graph, id);
        let own_formats = formats.len();
        formats.extend(self.deferred_format(id));
        let is_empty = !formats.is_empty()
            && rescaling_route.is_none()
            && !self.restored.contains_key(&TraceId { node: id, index: 0 });
        let restore = |(index, format)| {
            let runs = self.restored.remove(&TraceId { node: id, index }).unwrap_or_default();
            Arrangement::new(format, &self.memory, now, runs).minding(&self.gaps)
        };
        let arrangements: Vec<_> = formats.into_iter().enumerate().map(restore).collect();

        let arrangements_of =
            |of: NodeId| if of == id { &arrangements[..own_formats] } else { &self.nodes[&of].arrangements[..] };
        let meter = Rc::new(Meter { node: Some(id).filter(|_| !matches!(node, Node::Table(_))), ..Meter::default() });
        let workspace = Workspace::new(&self.working_memory, &meter);
        let build = || operators::build(&self.graph, id, now, workspace, arrangements_of);
        // A node that cannot be built is still wired up, since every worker must open the same exchanges. It never
        // runs.
        let operator = contain(build).unwrap_or_else(|reason| {
            meter.failure.get_or_init(|| reason);
            Box::new(Unbuilt)
        });

        self.export(id, &*operator, opening);
        let sent = Rc::new(Outlet::default());
        let mut inlets = match self.graph.shard_exchange(id) {
            _ if !runs_here => return,
            Some((input, route)) => {
                assert_eq!(is_empty, opening == Opening::Content, "{id} would miss what other shards sent it before");
                vec![self.import(id, self.graph.tier(input), route.clone(), opening)]
            }
            None => {
                let inputs = self.subscribe(id, node, is_empty, &sent, &meter);
                let route = if let Node::Broadcast { .. } = node { Some(&Route::All) } else { node.route() };
                self.connect(inputs, route, &*operator, &meter)
            }
        };
        inlets.extend(rescaling_route.map(|route| self.rescale(id, route, &meter)));
        if let Some(deferred) = arrangements.get(own_formats) {
            inlets = vec![self.gate(id, inlets, deferred, &meter)];
        }
        let sketch = operator.table_sketch();
        let running = self.scheduler.launch(Harness::new(operator, inlets, now, meter).writing(&arrangements));
        self.nodes.insert(id, InstalledNode { running, arrangements, opening: now });
        if let (Node::Table(table), Some(sketch)) = (node, sketch)
            && self.feed_table(id, sent)
        {
            self.sketches.register(&sketch, table, self.place, self.index, self.multiplexer.workers());
            self.sink(SinkId { node: id, instance_width: 0, purpose: Purpose::Pacing });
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
        if matches!(node, Node::OnWorker { worker, .. } if !self.multiplexer.is_assigned(*worker)) {
            return vec![(0, Subscription::closed())];
        }
        let mut inputs = Vec::new();
        let now = self.now;
        for (port, input) in node.inputs().into_iter().enumerate() {
            inputs.push((port, self.nodes[&input].outlet().subscribe(now.next())));
            inputs.extend(self.first_rows(id, input, is_empty, meter).map(|rows| (port, rows)));
        }
        match node {
            Node::Temporal { .. } | Node::SharedTemporal { .. } | Node::Clock { .. } => {
                inputs.push((1, self.clock.subscribe(now.next())))
            }
            // A constant never changes, but its views complete tick by tick like any others.
            Node::Constant { .. } => inputs.push((0, self.clock.subscribe(now.next()))),
            Node::Table(table) => {
                inputs.push((0, sent.subscribe(now.next())));
                inputs
                    .extend(is_empty.then(|| self.rows_of_other_version(table, meter)).flatten().map(|rows| (0, rows)));
            }
            _ => {}
        }
        inputs
    }

    /// Turns subscriptions into inlets, through an exchange if the `route` moves rows between workers.
    fn connect(
        &mut self,
        inputs: Vec<(usize, Rc<Subscription>)>,
        route: Option<&Route>,
        operator: &dyn PhysicalOperator,
        meter: &Rc<Meter>,
    ) -> Vec<Inlet> {
        let place = self.place;
        let preparation = || -> Preparation {
            let prepare = operator.preparation();
            match route.cloned() {
                // Every shard has all of these rows, so this one need only drop the others' shares.
                Some(Route::Across { to, route }) => Box::new(move |rows| place.share(&prepare(rows), &route, to)),
                _ => prepare,
            }
        };
        if let Some(route) = route.filter(|&route| *route != Route::Stay && self.multiplexer.has_peers()) {
            let inputs = inputs.into_iter().map(|(_, subscription)| subscription);
            return vec![self.multiplexer.open(
                &mut self.scheduler,
                inputs,
                (route.clone(), preparation()),
                meter,
                self.now,
            )];
        }
        let inlet = |(port, subscription)| Inlet::new(port, subscription, route.map(|_| preparation()));
        inputs.into_iter().map(inlet).collect()
    }

    fn add_view(&mut self, view: ViewId, plan: ViewPlan, opening: Opening) {
        let mut watches = Vec::new();
        let mut shards = BTreeSet::new();
        let sharding = self.place.sharding;
        for (index, Selection { node, instance }) in plan.selections().enumerate() {
            let holders = match self.graph.tier(*node) {
                Tier::Every => sharding.owner_of(view)..sharding.owner_of(view) + 1,
                tier => sharding.shards_of(tier),
            };
            shards.extend(holders.clone());
            if !holders.contains(&self.place.shard) {
                continue;
            }
            let content = (opening == Opening::Content).then_some(Purpose::Content { install: self.installs });
            for purpose in [Purpose::Changes].into_iter().chain(content) {
                let sink = SinkId { node: *node, instance_width: instance.len(), purpose };
                let layouts = self.graph.layouts(*node)[..instance.len()].to_vec();
                self.sink(sink).add(view, &layouts, instance);
                watches.push(Watch { sink, instance: instance.clone(), holds_errors: index > 0 });
            }
        }
        let layouts = self.graph.layouts(plan.rows.node)[plan.rows.instance.len()..].to_vec();
        let round = plan.nodes().map(|node| self.graph.round(node)).max().expect("a view has rows");
        let upstream = self.graph.reachable(plan.nodes());
        let operators = self.view_operators(&upstream, watches.iter().map(|watch| watch.sink));
        self.costs.add(view, operators);
        let exports = upstream.into_iter().map(SinkId::export).filter(|sink| self.sinks.contains_key(sink)).collect();
        self.views.insert(view, (plan, watches.iter().map(|watch| watch.sink).collect()));
        self.announce(CollectorEvent::Installed(InstalledView {
            id: view,
            layouts,
            opening,
            watches,
            shares: shards.len(),
            round,
            exports,
        }));
    }

    /// The sink with this `id`, which is started if it is not running yet.
    fn sink(&mut self, id: SinkId) -> &WorkerSink {
        if !self.sinks.contains_key(&id) {
            // Reading a view's first content runs its joins and filters, so the process may die in it. Those deaths are
            // counted under an id of their own, since other views may share the node itself.
            let reading = matches!(id.purpose, Purpose::Content { .. }).then(|| Node::Union(vec![id.node]).id());
            let meter = Rc::new(Meter { node: reading, ..Meter::default() });
            let rows = match id.purpose {
                Purpose::Content { .. } => self.content(self.staged(id.node), &meter),
                _ => self.nodes[&id.node].outlet().subscribe(self.now.next()),
            };
            self.announce(CollectorEvent::SinkAdded(id));
            let sink = WorkerSink::launch(
                &mut self.scheduler,
                id,
                self.now,
                vec![Inlet::new(0, rows, None)],
                None,
                meter,
                &self.events,
            );
            self.sinks.insert(id, sink);
        }
        &self.sinks[&id]
    }

    /// The node that has gathered the rows of `root` during a sliced backfill, or else `root` itself.
    fn staged(&self, root: NodeId) -> NodeId {
        let is_filled =
            |id: &NodeId| self.nodes.contains_key(id) && self.sliced.get(id).is_none_or(SlicedBackfill::has_all_slices);
        staging_node(&self.graph, root).map(|node| node.id()).filter(is_filled).unwrap_or(root)
    }

    /// Subscribes to the rows that `input` had before `node` began, if the node still needs any. They come in slices if
    /// it is being backfilled so, and otherwise all at once if it `is_empty`.
    pub(super) fn first_rows(
        &mut self,
        node: NodeId,
        input: NodeId,
        is_empty: bool,
        meter: &Rc<Meter>,
    ) -> Option<Rc<Subscription>> {
        match self.sliced.contains_key(&node) {
            true => Some(self.slices(node, input, meter)),
            false => is_empty.then(|| self.content(input, meter)),
        }
    }

    /// Subscribes to a node's content as of now. The work of reading it is charged to `meter`.
    pub(super) fn content(&mut self, id: NodeId, meter: &Rc<Meter>) -> Rc<Subscription> {
        let now = self.now;
        let (backfill, rows) = Backfill::open(&mut self.scheduler, now, meter);
        let sources =
            operators::content_sources(&self.graph, id).into_iter().map(|source| (source, &self.nodes[&source]));
        let workspace = Workspace::new(&self.working_memory, meter);
        let progress = Rc::clone(&self.scan_progress);
        // A node that has staged a view's rows is dropped before it has completed this time. So the reader keeps it
        // running, and has its own copy of the plan.
        let running = self.nodes[&id].running.clone();
        let mut graph = Graph::default();
        graph.import(&self.graph, [id]);
        let read: ContentReader = Box::new(move |state, worker| {
            drop(running);
            let ranks = &|_| Some(i64::MIN..=i64::MAX);
            let scan = ContentScan {
                now,
                state,
                ranks,
                has_constants: worker == 0,
                workspace: &workspace,
                progress: &progress,
            };
            operators::content(&graph, id, &scan)
        });
        self.snapshots.backfill(backfill, read, now, sources);
        rows
    }
}
