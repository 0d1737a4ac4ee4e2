//! Keeps one graph of operators in step with the catalog.
//!
//! Invariant: a view's plan never changes. What is planned later may share its nodes, but leaves them alone.
//!
//! Views are planned a change at a time, however many changes the catalog has had since it was last followed. So a
//! planner that starts late comes to the same plans as one that saw it all, unless views were dropped on the way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_model::{Code, CommitTime, Error, Result, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::family::{Family, Template};
use crate::lower::{Demand, Lowered, Sharing, Surroundings, lower};
use crate::prepare::{check_maintainable, prepare};
use crate::{Catalog, Graph, Node, NodeId, Operator, Relation, Selection, View, ViewPlan, explain, failures};

/// The plans of all tables and materialized views. Planners that follow the same catalogs hold the same plans.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Planner {
    graph: Graph,
    tables: BTreeMap<TableId, NodeId>,
    plans: BTreeMap<ViewId, ViewPlan>,
    origins: BTreeMap<ViewId, Origin>,
    demand: Demand,
}

/// What the engine must do to follow a change of the catalog: install first, and then drop.
#[derive(Clone, Debug, Default)]
pub struct Migration {
    /// All that `tables` and `views` read.
    pub graph: Graph,
    pub tables: Vec<NodeId>,
    pub views: Vec<(ViewId, ViewPlan)>,
    pub dropped_tables: Vec<TableId>,
    pub dropped_views: Vec<ViewId>,
}

/// Where a plan came from.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Origin {
    name: String,
    template: Template,
    /// The digest of the relation that was lowered: the view's own, or its family's.
    query: u128,
}

struct NewView {
    id: ViewId,
    name: String,
    relation: Relation,
    template: Template,
}

impl Planner {
    /// Plans what `catalog` has gained since the last call, and forgets what it has lost or suspended.
    pub fn follow(&mut self, catalog: &Catalog) -> Migration {
        let is_live = |view: ViewId| catalog.view(view).is_some() && catalog.suspension(view).is_none();
        let dropped_tables: Vec<_> =
            self.tables.extract_if(.., |&id, _| catalog.table(id).is_none()).map(|(id, _)| id).collect();
        let dropped_views: Vec<_> = self.plans.extract_if(.., |&id, _| !is_live(id)).map(|(id, _)| id).collect();
        if !(dropped_tables.is_empty() && dropped_views.is_empty()) {
            self.forget_unused();
        }

        let mut tables = Vec::new();
        for table in catalog.tables() {
            if !self.tables.contains_key(&table.id) {
                let node = self.graph.add(Node::Table((**table).clone()));
                self.tables.insert(table.id, node);
                tables.push(node);
            }
        }
        let new = catalog.materialized_views().filter(|view| is_live(view.id) && !self.plans.contains_key(&view.id));
        let new: Vec<&View> = new.map(Arc::as_ref).collect();
        for change in new.chunk_by(|this, that| catalog.were_made_together(this.id, that.id)) {
            self.add_change(change);
        }
        let views = new.iter().map(|view| view.id).collect();
        Migration { dropped_tables, dropped_views, ..self.installation(tables, views) }
    }

    /// What takes an empty engine to where this planner is.
    pub fn everything(&self) -> Migration {
        self.installation(self.tables.values().copied().collect(), self.plans.keys().copied().collect())
    }

    /// Plans a one-off query, with `now()` standing still. Fails if something that it reads is gone.
    pub fn query(&self, relation: &Relation, now: CommitTime) -> Result<(Graph, ViewPlan)> {
        self.check_sources(relation)?;
        let alone = Family::alone(prepare(relation, Some(now)));
        let (graph, mut plans) = self.plan_family(&alone);
        Ok((graph, plans.remove(0)))
    }

    /// The plan that `relation` has or would have as a materialized view, and what it shares with which views.
    /// With `verbose`, each node shows its id, by which the metrics know it.
    pub fn explain(&self, relation: &Relation, verbose: bool) -> String {
        if let Err(error) = self.check_sources(relation) {
            return error.message;
        }
        let stopped_clock = check_maintainable(relation).is_err().then(CommitTime::default);
        let view = NewView::new(ViewId(u64::MAX), "", prepare(relation, stopped_clock));
        let existing = self.origins.iter().find(|(_, origin)| origin.template == view.template);
        let id = existing.map_or(view.id, |(&id, _)| id);
        let mut draft = self.clone();
        if existing.is_none() {
            draft.add_views(&[view]);
        }
        let others = self.plans.iter().filter(|(other, _)| **other != id);
        let others = others.map(|(other, plan)| (self.origins[other].name.as_str(), plan));
        explain::explain(&draft.graph, &draft.plans[&id], others, verbose)
    }

    /// The nodes of all tables and materialized views.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    pub fn plan(&self, view: ViewId) -> Option<&ViewPlan> {
        self.plans.get(&view)
    }

    /// Plans the views of one change, each after those that it reads.
    fn add_change(&mut self, views: &[&View]) {
        let mut waiting: Vec<NewView> =
            views.iter().map(|view| NewView::new(view.id, &view.name, prepare(&view.relation, None))).collect();
        while !waiting.is_empty() {
            let is_ready = |view: &mut NewView| views_read(&view.relation).all(|read| self.plans.contains_key(&read));
            let ready: Vec<NewView> = waiting.extract_if(.., is_ready).collect();
            assert!(!ready.is_empty(), "view {} reads one that does not exist", waiting[0].name);
            self.add_views(&ready);
        }
    }

    /// Plans views that don't read each other. All of them say what they could share before any is given a plan.
    fn add_views(&mut self, views: &[NewView]) {
        let families = self.families(views);
        for (family, _) in &families {
            let survey = lower(&family.relation, self.surroundings(Sharing::Survey));
            self.demand.record(family.relation.digest(), survey.wishes);
        }
        for (family, views) in families {
            let (graph, plans) = self.plan_family(&family);
            self.graph.import(&graph, plans.iter().flat_map(ViewPlan::nodes));
            for (view, plan) in views.into_iter().zip(plans) {
                let origin = Origin {
                    name: view.name.clone(),
                    template: view.template.clone(),
                    query: family.relation.digest(),
                };
                self.origins.insert(view.id, origin);
                self.plans.insert(view.id, plan);
            }
        }
    }

    /// Sorts `views` into families, many of which have just one member.
    fn families<'a>(&self, views: &'a [NewView]) -> Vec<(Family, Vec<&'a NewView>)> {
        let mut by_shape: BTreeMap<u128, Vec<&NewView>> = BTreeMap::new();
        for view in views {
            by_shape.entry(view.template.shape).or_default().push(view);
        }
        let mut families = Vec::new();
        for (shape, views) in by_shape {
            let members: Vec<&Template> = views.iter().map(|view| &view.template).collect();
            let relatives = self.origins.values().map(|origin| &origin.template).filter(|other| other.shape == shape);
            match Family::of(&views[0].relation, &members, &relatives.collect::<Vec<_>>()) {
                Some(family) => families.push((family, views)),
                None => {
                    families.extend(views.into_iter().map(|view| (Family::alone(view.relation.clone()), vec![view])))
                }
            }
        }
        families.sort_by_key(|(_, views)| views[0].id);
        families
    }

    /// A plan for each member, and just the nodes that they need.
    fn plan_family(&self, family: &Family) -> (Graph, Vec<ViewPlan>) {
        let Lowered { mut graph, root, .. } = lower(&family.relation, self.surroundings(Sharing::By(&self.demand)));
        let read: Vec<&ViewPlan> = views_read(&family.relation).map(|view| &self.plans[&view]).collect();
        let inherited: BTreeSet<&Selection> = read.iter().flat_map(|plan| &plan.errors).collect();
        graph.import(&self.graph, inherited.iter().map(|errors| errors.node));
        let ends = read.iter().map(|plan| plan.rows.node).collect();
        let sources = failures::sources(&mut graph, root, family.members[0].len(), &ends);

        let plan = |member: &Vec<_>| {
            let own = sources.iter().map(|(node, blamed)| Selection::of(*node, blamed.iter().map(|&at| &member[at])));
            let errors: BTreeSet<Selection> = own.chain(inherited.iter().copied().cloned()).collect();
            ViewPlan { rows: Selection::of(root, member), errors: errors.into_iter().collect() }
        };
        let plans: Vec<ViewPlan> = family.members.iter().map(plan).collect();
        graph.retain(plans[0].nodes());
        (graph, plans)
    }

    fn surroundings<'a>(&'a self, sharing: Sharing<'a>) -> Surroundings<'a> {
        Surroundings { graph: &self.graph, views: &self.plans, sharing }
    }

    fn installation(&self, tables: Vec<NodeId>, views: Vec<ViewId>) -> Migration {
        let views: Vec<(ViewId, ViewPlan)> = views.into_iter().map(|id| (id, self.plans[&id].clone())).collect();
        let mut graph = Graph::default();
        graph.import(&self.graph, tables.iter().copied().chain(views.iter().flat_map(|(_, plan)| plan.nodes())));
        Migration { graph, tables, views, ..Migration::default() }
    }

    fn forget_unused(&mut self) {
        self.origins.retain(|id, _| self.plans.contains_key(id));
        self.demand.retain(&self.origins.values().map(|origin| origin.query).collect());
        self.graph.retain(self.tables.values().copied().chain(self.plans.values().flat_map(ViewPlan::nodes)));
    }

    fn check_sources(&self, relation: &Relation) -> Result<()> {
        for part in relation.parts() {
            match part.operator() {
                Operator::Table(table) if !self.tables.contains_key(&table.id) => {
                    return Err(Error::new(
                        Code::UndefinedTable,
                        format!("relation \"{}\" does not exist", table.name),
                    ));
                }
                Operator::View { id, .. } if !self.plans.contains_key(id) => {
                    return Err(Error::new(
                        Code::ViewSuspended,
                        "the query reads a view that was suspended or dropped",
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl NewView {
    fn new(id: ViewId, name: &str, relation: Relation) -> Self {
        Self { id, name: name.to_owned(), template: Template::of(&relation), relation }
    }
}

fn views_read(relation: &Relation) -> impl Iterator<Item = ViewId> {
    relation.parts().into_iter().filter_map(|part| match part.operator() {
        Operator::View { id, .. } => Some(*id),
        _ => None,
    })
}
