//! Builds one dataflow for the nodes and sinks that a change to the catalog adds.
//!
//! A new node gets two things from each input: the changes after the current time, which it shares with every other
//! reader, and, if it keeps state, the input's content at that time, which the [`Background`](super::Background) reads
//! out of the arrangements upstream.

use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_model::ViewId;
use deltaflow_plan::{Graph, Node, NodeId, Route, Selection, ViewPlan};

use super::sink::Sink;
use super::{Installed, Worker};
use crate::arrangement::Arrangement;
use crate::collector::{Event, Purpose, SinkId, Watch};
use crate::wiring::{Inlet, Outlet, Rows, Scope, Subscription, launch};
use crate::{Opening, TraceId, operators};

/// A dataflow under construction.
struct Builder<'worker, 'scope> {
    worker: &'worker mut Worker,
    scope: Scope<'scope>,
    /// The changes to each node that can be had in this dataflow so far.
    streams: BTreeMap<NodeId, Stream<'scope>>,
    clock: Option<Stream<'scope>>,
}

#[derive(Clone)]
struct Stream<'scope> {
    rows: Rows<'scope>,
    subscription: Option<Rc<Subscription>>,
}

impl Worker {
    pub(super) fn install(&mut self, graph: &Graph, tables: &[NodeId], views: Vec<(ViewId, ViewPlan, Opening)>) {
        let selected = views.iter().flat_map(|(_, plan, _)| plan.selections()).map(|selection| selection.node);
        let needed = graph.reachable(tables.iter().copied().chain(selected));
        self.timely.clone().dataflow(|scope| {
            let mut builder = Builder { worker: self, scope, streams: BTreeMap::new(), clock: None };
            for id in needed {
                if !builder.worker.graph.contains(id) {
                    builder.add_node(graph.node(id));
                }
            }
            views.into_iter().for_each(|(view, plan, opening)| builder.add_view(view, plan, opening));
        });
        self.restored.clear();
    }
}

impl<'scope> Builder<'_, 'scope> {
    fn add_node(&mut self, node: &Node) {
        let (id, now) = (self.worker.graph.add(node.clone()), self.worker.now);
        let formats = operators::formats(&self.worker.graph, id);
        let is_empty = !formats.is_empty() && !self.worker.restored.contains_key(&TraceId { node: id, index: 0 });
        let restore = |(index, format)| {
            let runs = self.worker.restored.remove(&TraceId { node: id, index }).unwrap_or_default();
            Arrangement::new(format, &self.worker.memory, now, runs)
        };
        let arrangements: Vec<_> = formats.into_iter().enumerate().map(restore).collect();

        let (route, mut inlets) = (node.route(), Vec::new());
        for (port, input) in node.inputs().into_iter().enumerate() {
            inlets.push(self.changes(input).into_inlet(port, route));
            if is_empty {
                inlets.push(self.content(input).into_inlet(port, route));
            }
        }
        match node {
            Node::Temporal { .. } => inlets.push(self.clock().into_inlet(1, None)),
            // It never changes, but its views complete tick by tick like any others.
            Node::Constant { .. } => inlets.push(self.clock().into_inlet(0, None)),
            Node::Table(table) => {
                let sent = Outlet::default();
                inlets.push(self.subscribe(&sent).into_inlet(0, None));
                self.worker.tables.insert(table.id, (id, sent));
            }
            _ => {}
        }

        let Worker { graph, nodes, .. } = &*self.worker;
        let arrangements_of = |of: NodeId| if of == id { &arrangements[..] } else { &nodes[&of].arrangements[..] };
        let (rows, running) = launch(self.scope, operators::build(graph, id, now, arrangements_of), inlets, now);
        self.worker.nodes.insert(id, Installed { running, arrangements, opening: now });
        self.streams.insert(id, Stream { rows, subscription: None });
        if let Node::Table(_) = node {
            self.sink(SinkId { node: id, member_width: 0, purpose: Purpose::Pacing });
        }
    }

    fn add_view(&mut self, view: ViewId, plan: ViewPlan, opening: Opening) {
        let mut watches = Vec::new();
        for (index, Selection { node, member }) in plan.selections().enumerate() {
            let content = (opening == Opening::Content).then(|| Purpose::Content { dataflow: self.scope.addr()[0] });
            for purpose in [Purpose::Changes].into_iter().chain(content) {
                let sink = SinkId { node: *node, member_width: member.len(), purpose };
                let layouts = self.worker.graph.layouts(*node)[..member.len()].to_vec();
                self.sink(sink).add(view, &layouts, member);
                watches.push(Watch { sink, member: member.clone(), holds_errors: index > 0 });
            }
        }
        let layouts = self.worker.graph.layouts(plan.rows.node)[plan.rows.member.len()..].to_vec();
        self.worker.views.insert(view, (plan, watches.iter().map(|watch| watch.sink).collect()));
        self.worker.tell(|| Event::Installed { view, layouts, opening, watches });
    }

    fn sink(&mut self, id: SinkId) -> &Sink {
        if !self.worker.sinks.contains_key(&id) {
            let rows = match id.purpose {
                Purpose::Content { .. } => self.content(id.node),
                Purpose::Changes | Purpose::Pacing => self.changes(id.node),
            };
            self.worker.tell(|| Event::SinkAdded(id));
            let inlet = rows.into_inlet(0, Some(&Route::Hash(Vec::new())));
            self.worker.sinks.insert(id, Sink::launch(self.scope, id, inlet, self.worker.events.clone()));
        }
        &self.worker.sinks[&id]
    }

    fn changes(&mut self, id: NodeId) -> Stream<'scope> {
        if !self.streams.contains_key(&id) {
            self.streams.insert(id, self.subscribe(self.worker.nodes[&id].outlet()));
        }
        self.streams[&id].clone()
    }

    fn clock(&mut self) -> Stream<'scope> {
        let clock = self.clock.take().unwrap_or_else(|| self.subscribe(&self.worker.clock));
        self.clock.insert(clock).clone()
    }

    /// A node's rows as of now, all at that time.
    fn content(&mut self, id: NodeId) -> Stream<'scope> {
        let (outlet, Worker { graph, nodes, background, now, .. }) = (Outlet::default(), &mut *self.worker);
        let (rows, subscription) = outlet.subscribe(self.scope, *now);
        let sources = operators::content_sources(graph, id).into_iter().map(|source| (source, &nodes[&source]));
        background.read_content(id, *now, sources, outlet, Rc::downgrade(&subscription));
        Stream { rows, subscription: Some(subscription) }
    }

    fn subscribe(&self, outlet: &Outlet) -> Stream<'scope> {
        let (rows, subscription) = outlet.subscribe(self.scope, self.worker.now.next());
        Stream { rows, subscription: Some(subscription) }
    }
}

impl<'scope> Stream<'scope> {
    fn into_inlet(self, port: usize, route: Option<&Route>) -> Inlet<'scope> {
        Inlet { port, rows: self.rows, route: route.cloned(), subscription: self.subscription }
    }
}
