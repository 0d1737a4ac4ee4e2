//! Starts the nodes and sinks that a change to the catalog adds.
//!
//! A new node gets two things from each input: the changes after the current time, which it shares with every other
//! reader, and, if it keeps state, the input's content at that time, which the [`Background`](super::Background) reads
//! out of the arrangements upstream.

use std::collections::BTreeSet;
use std::rc::Rc;

use deltaflow_ir::{Graph, Node, NodeId, Route, Selection, Tier, ViewPlan};
use deltaflow_model::ViewId;

use super::background::Recipe;
use super::sink::Sink;
use super::{Heirs, Installed, Worker};
use crate::arrangement::Arrangement;
use crate::collector::{CollectorEvent, InstalledView, Purpose, SinkId, Watch};
use crate::operators::{self, PhysicalOperator, Preparation};
use crate::wiring::{Harness, Inlet, Meter, Outlet, Subscription};
use crate::{Opening, TraceId};

impl Worker {
    pub(super) fn install(
        &mut self,
        graph: &Graph,
        tables: &[NodeId],
        views: Vec<(ViewId, ViewPlan, Opening)>,
        opening: Opening,
        heirs: &Heirs,
    ) {
        let selected = views.iter().flat_map(|(_, plan, _)| plan.selections()).map(|selection| selection.node);
        // Tables come first, since their older shapes follow them.
        let mut new = graph.reachable(selected.chain(self.held.iter().chain(tables).copied()));
        new.retain(|&id| !self.graph.contains(id));
        new.into_iter().for_each(|id| self.add_node(graph.node(id), opening, heirs.get(&id).cloned()));
        self.installs += 1;
        views.into_iter().for_each(|(view, plan, opening)| self.add_view(view, plan, opening));
        self.note_columns_read();
        self.restored.clear();
        self.rescaling = None;
    }

    /// `opening` says what is first sent between shards. A node with a `legacy` inherits its state by that route.
    fn add_node(&mut self, node: &Node, opening: Opening, legacy: Option<Route>) {
        let (id, now) = (self.graph.add(node.clone()), self.now);
        let runs_here = self.place.is_in(self.graph.tier(id));
        if !runs_here && self.graph.shard_exchange(id).is_none() {
            return;
        }
        let formats = operators::formats(&self.graph, id);
        let is_empty =
            !formats.is_empty() && legacy.is_none() && !self.restored.contains_key(&TraceId { node: id, index: 0 });
        let restore = |(index, format)| {
            let runs = self.restored.remove(&TraceId { node: id, index }).unwrap_or_default();
            Arrangement::new(format, &self.memory, now, runs)
        };
        let arrangements: Vec<_> = formats.into_iter().enumerate().map(restore).collect();

        let arrangements_of = |of: NodeId| if of == id { &arrangements[..] } else { &self.nodes[&of].arrangements[..] };
        let (operator, meter) = (operators::build(&self.graph, id, now, arrangements_of), Rc::default());

        self.export(id, &*operator, opening);
        let sent = Rc::new(Outlet::default());
        let mut inlets = match self.graph.shard_exchange(id) {
            _ if !runs_here => return,
            Some((input, route)) => {
                assert_eq!(is_empty, opening == Opening::Content, "{id} would miss what other shards sent it before");
                vec![self.import(id, self.graph.tier(input), route.clone(), opening)]
            }
            None => {
                let inputs = self.subscribe(node, is_empty, &sent);
                let route = if let Node::Broadcast { .. } = node { Some(&Route::All) } else { node.route() };
                self.connect(inputs, route, &*operator, &meter)
            }
        };
        inlets.extend(legacy.map(|route| self.inherit(id, route, &meter)));
        let running = self.agenda.launch(Harness::new(operator, inlets, now, meter));
        self.nodes.insert(id, Installed { running, arrangements, opening: now });
        if matches!(node, Node::Table(_)) && self.feed_table(id, sent) {
            self.sink(SinkId { node: id, instance_width: 0, purpose: Purpose::Pacing });
        }
    }

    /// All that a node reads in this shard, by port. A table reads what is `sent`.
    fn subscribe(&mut self, node: &Node, is_empty: bool, sent: &Outlet) -> Vec<(usize, Rc<Subscription>)> {
        if matches!(node, Node::OnWorker { worker: home, .. } if !self.switchboard.is_at(*home)) {
            return vec![(0, Subscription::closed())];
        }
        let (mut inputs, now) = (Vec::new(), self.now);
        for (port, input) in node.inputs().into_iter().enumerate() {
            inputs.push((port, self.nodes[&input].outlet().subscribe(now.next())));
            inputs.extend(is_empty.then(|| (port, self.content(input))));
        }
        match node {
            Node::Temporal { .. } | Node::Clock { .. } => inputs.push((1, self.clock.subscribe(now.next()))),
            // It never changes, but its views complete tick by tick like any others.
            Node::Constant { .. } => inputs.push((0, self.clock.subscribe(now.next()))),
            Node::Table(table) => {
                inputs.push((0, sent.subscribe(now.next())));
                inputs.extend(is_empty.then(|| self.rows_of_other_shape(table)).flatten().map(|rows| (0, rows)));
            }
            _ => {}
        }
        inputs
    }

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
        if let Some(route) = route.filter(|&route| *route != Route::Stay && self.switchboard.has_peers()) {
            let inputs = inputs.into_iter().map(|(_, subscription)| subscription);
            return vec![self.switchboard.open(
                &mut self.agenda,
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
        let (mut watches, mut shards, sharding) = (Vec::new(), BTreeSet::new(), self.place.sharding);
        for (index, Selection { node, instance: member }) in plan.selections().enumerate() {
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
                let sink = SinkId { node: *node, instance_width: member.len(), purpose };
                let layouts = self.graph.layouts(*node)[..member.len()].to_vec();
                self.sink(sink).add(view, &layouts, member);
                watches.push(Watch { sink, instance: member.clone(), holds_errors: index > 0 });
            }
        }
        let layouts = self.graph.layouts(plan.rows.node)[plan.rows.instance.len()..].to_vec();
        let round = plan.nodes().map(|node| self.graph.round(node)).max().expect("a view has rows");
        let upstream = if self.place.is_whole() { Vec::new() } else { self.graph.reachable(plan.nodes()) };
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

    fn sink(&mut self, id: SinkId) -> &Sink {
        if !self.sinks.contains_key(&id) {
            let rows = match id.purpose {
                Purpose::Content { .. } => self.content(id.node),
                _ => self.nodes[&id.node].outlet().subscribe(self.now.next()),
            };
            self.announce(CollectorEvent::SinkAdded(id));
            let sink = Sink::launch(
                &mut self.agenda,
                id,
                self.index,
                vec![Inlet::new(0, rows, None)],
                Rc::clone(&self.events),
            );
            self.sinks.insert(id, sink);
        }
        &self.sinks[&id]
    }

    /// A node's rows as of now, all at that time.
    pub(super) fn content(&mut self, id: NodeId) -> Rc<Subscription> {
        let outlet = Outlet::default();
        let subscription = outlet.subscribe(self.now);
        let sources =
            operators::content_sources(&self.graph, id).into_iter().map(|source| (source, &self.nodes[&source]));
        let now = self.now;
        let recipe: Recipe = Box::new(move |graph, state, worker| operators::content(graph, id, now, state, worker));
        self.background.read(recipe, now, sources, outlet, Rc::downgrade(&subscription));
        subscription
    }
}
