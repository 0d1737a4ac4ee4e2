//! Starts the nodes and sinks that a change to the catalog adds, with one timely dataflow for all their exchanges.
//!
//! A new node gets two things from each input: the changes after the current time, which it shares with every other
//! reader, and, if it keeps state, the input's content at that time, which the [`Background`](super::Background) reads
//! out of the arrangements upstream.

use std::rc::Rc;

use deltaflow_model::ViewId;
use deltaflow_plan::{Graph, Node, NodeId, Route, Selection, ViewPlan};

use super::sink::Sink;
use super::{Installed, Worker};
use crate::arrangement::Arrangement;
use crate::collector::{Event, Purpose, SinkId, Watch};
use crate::operators::{self, Operator};
use crate::wiring::{Harness, Inlet, Meter, Outlet, Scope, Subscription, exchange};
use crate::{Opening, TraceId};

impl Worker {
    pub(super) fn install(&mut self, graph: &Graph, tables: &[NodeId], views: Vec<(ViewId, ViewPlan, Opening)>) {
        let selected = views.iter().flat_map(|(_, plan, _)| plan.selections()).map(|selection| selection.node);
        let mut new = graph.reachable(tables.iter().copied().chain(selected));
        new.retain(|&id| !self.graph.contains(id));
        self.timely.clone().dataflow(|scope| new.into_iter().for_each(|id| self.add_node(scope, graph.node(id))));
        self.installs += 1;
        views.into_iter().for_each(|(view, plan, opening)| self.add_view(view, plan, opening));
        self.restored.clear();
    }

    fn add_node(&mut self, scope: Scope<'_>, node: &Node) {
        let (id, now) = (self.graph.add(node.clone()), self.now);
        let formats = operators::formats(&self.graph, id);
        let is_empty = !formats.is_empty() && !self.restored.contains_key(&TraceId { node: id, index: 0 });
        let restore = |(index, format)| {
            let runs = self.restored.remove(&TraceId { node: id, index }).unwrap_or_default();
            Arrangement::new(format, &self.memory, now, runs)
        };
        let arrangements: Vec<_> = formats.into_iter().enumerate().map(restore).collect();

        let arrangements_of = |of: NodeId| if of == id { &arrangements[..] } else { &self.nodes[&of].arrangements[..] };
        let (operator, meter) = (operators::build(&self.graph, id, now, arrangements_of), Rc::default());

        let mut inputs = Vec::new();
        for (port, input) in node.inputs().into_iter().enumerate() {
            inputs.push((port, self.nodes[&input].outlet().subscribe(now.next())));
            inputs.extend(is_empty.then(|| (port, self.content(input))));
        }
        match node {
            Node::Temporal { .. } => inputs.push((1, self.clock.subscribe(now.next()))),
            // It never changes, but its views complete tick by tick like any others.
            Node::Constant { .. } => inputs.push((0, self.clock.subscribe(now.next()))),
            Node::Table(table) => {
                let (_, sent) = self.tables.entry(table.id).or_insert((id, Outlet::default()));
                inputs.push((0, sent.subscribe(now.next())));
            }
            _ => {}
        }
        let inlets = self.connect(scope, inputs, node.route(), &*operator, &meter);
        let running = self.agenda.launch(Harness::new(operator, inlets, now, meter));
        self.nodes.insert(id, Installed { running, arrangements, opening: now });
        if let Node::Table(_) = node {
            self.sink(SinkId { node: id, member_width: 0, purpose: Purpose::Pacing });
        }
    }

    fn connect(
        &self,
        scope: Scope<'_>,
        inputs: Vec<(usize, Rc<Subscription>)>,
        route: Option<&Route>,
        operator: &dyn Operator,
        meter: &Rc<Meter>,
    ) -> Vec<Inlet> {
        if let Some(route) = route.filter(|&route| *route != Route::Stay && scope.peers() > 1) {
            let inputs = inputs.into_iter().map(|(_, subscription)| subscription).collect();
            return vec![exchange(scope, inputs, route.clone(), operator.preparation(), Rc::clone(meter), self.now)];
        }
        let inlet = |(port, subscription)| Inlet::new(port, subscription, route.map(|_| operator.preparation()));
        inputs.into_iter().map(inlet).collect()
    }

    fn add_view(&mut self, view: ViewId, plan: ViewPlan, opening: Opening) {
        let mut watches = Vec::new();
        for (index, Selection { node, member }) in plan.selections().enumerate() {
            let content = (opening == Opening::Content).then_some(Purpose::Content { install: self.installs });
            for purpose in [Purpose::Changes].into_iter().chain(content) {
                let sink = SinkId { node: *node, member_width: member.len(), purpose };
                let layouts = self.graph.layouts(*node)[..member.len()].to_vec();
                self.sink(sink).add(view, &layouts, member);
                watches.push(Watch { sink, member: member.clone(), holds_errors: index > 0 });
            }
        }
        let layouts = self.graph.layouts(plan.rows.node)[plan.rows.member.len()..].to_vec();
        self.views.insert(view, (plan, watches.iter().map(|watch| watch.sink).collect()));
        self.announce(Event::Installed { view, layouts, opening, watches });
    }

    fn sink(&mut self, id: SinkId) -> &Sink {
        if !self.sinks.contains_key(&id) {
            let rows = match id.purpose {
                Purpose::Content { .. } => self.content(id.node),
                Purpose::Changes | Purpose::Pacing => self.nodes[&id.node].outlet().subscribe(self.now.next()),
            };
            self.announce(Event::SinkAdded(id));
            let sink = Sink::launch(&mut self.agenda, id, self.timely.index(), rows, Rc::clone(&self.events));
            self.sinks.insert(id, sink);
        }
        &self.sinks[&id]
    }

    /// A node's rows as of now, all at that time.
    fn content(&mut self, id: NodeId) -> Rc<Subscription> {
        let outlet = Outlet::default();
        let subscription = outlet.subscribe(self.now);
        let sources =
            operators::content_sources(&self.graph, id).into_iter().map(|source| (source, &self.nodes[&source]));
        self.background.read_content(id, self.now, sources, outlet, Rc::downgrade(&subscription));
        subscription
    }
}
