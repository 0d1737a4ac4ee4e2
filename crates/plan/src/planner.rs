//! Keeps one graph of operators up to date with the catalog.
//!
//! Invariant: a view's plan never changes. Later plans may share its nodes, but do not alter them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use deltaflow_catalog::Catalog;
use deltaflow_ir::{
    Choice, Graph, Node, NodeId, Operator, Relation, Selection, Skip, Statistics, TableIndex, ViewPlan,
};
use deltaflow_model::{Code, CommitTime, Error, Result, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::indexes::{add_index, table_indexes};
use crate::live_query::with_errors_as_rows;
use crate::lower::{Lowered, LoweringContext, Sharing, lower};
use crate::parameterized::ParameterizedPlan;
use crate::prepare::{prepare, prepare_view};
use crate::windows::share_schedules;
use crate::{failures, infinities};

/// The plans of all tables and materialized views. They depend only on the catalog that was last followed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Planner {
    graph: Graph,
    tables: BTreeMap<TableId, NodeId>,
    indexes: BTreeMap<TableIndex, NodeId>,
    plans: BTreeMap<ViewId, ViewPlan>,
    /// The views that have a plan, but are not installed until their nodes have been backfilled in slices.
    backfilling: BTreeSet<ViewId>,
}

/// What the engine must do to follow a change of the catalog: install first, and then drop.
#[derive(Clone, Debug, Default)]
pub struct Migration {
    /// Every node that `tables`, `indexes` and `views` need.
    pub graph: Graph,
    /// The nodes of the tables that are new, or that have a new version.
    pub tables: Vec<NodeId>,
    /// All the indexes of tables that there are from now on, each with its node, or `None` if they have not changed.
    pub indexes: Option<BTreeMap<TableIndex, NodeId>>,
    /// The views and ad-hoc queries to start, each with its plan.
    pub views: Vec<(ViewId, ViewPlan)>,
    /// The tables that no longer exist.
    pub dropped_tables: Vec<TableId>,
    /// The views that were dropped or suspended, and the ad-hoc queries that have ended.
    pub dropped_views: Vec<ViewId>,
}

impl Planner {
    /// Plans what `catalog` has gained since the last call, and forgets what it has lost or suspended.
    pub fn follow(&mut self, catalog: &Catalog) -> Migration {
        let is_live = |view: ViewId| {
            catalog.view(view).is_some() && catalog.suspension(view).is_none()
                || catalog.ad_hoc_queries().contains_key(&view)
        };

        // Add a node for each table that is new or has a new version.
        let mut tables = Vec::new();
        let mut has_altered = false;
        for table in catalog.stored_tables() {
            let known = self.tables.get(&table.id).map(|&node| self.graph.node(node));
            if !matches!(known, Some(Node::Table(known)) if known.version() == table.version()) {
                tables.push(self.graph.add(Node::Table((**table).clone())));
                has_altered |= self.tables.insert(table.id, tables[tables.len() - 1]).is_some();
            }
        }

        let indexes = self.add_indexes(catalog);
        let have_indexes_changed = std::mem::replace(&mut self.indexes, indexes) != self.indexes;

        // Plan the new views, and adopt the ready-made plans of new ad-hoc queries.
        let views = catalog.maintained_views().map(|view| view.id);
        let mut views: Vec<ViewId> = views.filter(|&id| is_live(id) && !self.plans.contains_key(&id)).collect();
        self.add_views(catalog, views.iter().copied());
        for (&id, query) in catalog.ad_hoc_queries() {
            if let Entry::Vacant(entry) = self.plans.entry(id) {
                entry.insert(self.graph.adopt(&query.graph, &query.plan));
                views.push(id);
            }
        }

        // Hold back the views that are backfilling, and install those that no longer are.
        let planned = views.into_iter().chain(std::mem::take(&mut self.backfilling)).filter(|&id| is_live(id));
        let (backfilling, views): (Vec<_>, Vec<_>) = planned.partition(|&id| catalog.is_backfilling(id));
        self.backfilling = backfilling.into_iter().collect();

        // Forget what is gone, and then the nodes that nothing needs any more.
        let dropped_tables: Vec<_> =
            self.tables.extract_if(.., |&id, _| catalog.table(id).is_none()).map(|(id, _)| id).collect();
        let dropped_views: Vec<_> = self.plans.extract_if(.., |&id, _| !is_live(id)).map(|(id, _)| id).collect();
        if has_altered || have_indexes_changed || !(dropped_tables.is_empty() && dropped_views.is_empty()) {
            let stored = self.tables.values().chain(self.indexes.values()).copied();
            self.graph.retain(stored.chain(self.plans.values().flat_map(ViewPlan::nodes)));
        }
        let migration = Migration { dropped_tables, dropped_views, ..self.installation(tables, views) };
        if have_indexes_changed { self.with_indexes(migration) } else { migration }
    }

    /// The migration that installs all of this planner's tables, indexes and views in an empty engine, other than the
    /// views that are [backfilling](Self::backfilling).
    pub fn everything(&self) -> Migration {
        let views = self.views().filter(|view| !self.backfilling.contains(view));
        self.with_indexes(self.installation(self.tables.values().copied().collect(), views.collect()))
    }

    /// The views that are being backfilled in slices, as the migration that will install them.
    pub fn backfilling(&self) -> Migration {
        self.installation(Vec::new(), self.backfilling.iter().copied().collect())
    }

    /// Whether `view` is among those that are [backfilling](Self::backfilling).
    pub fn is_backfilling(&self, view: ViewId) -> bool {
        self.backfilling.contains(&view)
    }

    /// Whether any view is [backfilling](Self::backfilling).
    pub fn has_backfills(&self) -> bool {
        !self.backfilling.is_empty()
    }

    /// The migration that installs one view, with its usual plan, and the tables that it reads in an empty engine.
    pub fn alone(catalog: &Catalog, view: ViewId) -> Migration {
        Self::alone_over(catalog, view, Table::clone)
    }

    /// Like [`Self::alone`], with each table as `adapt` returns it. That must not change the id of the table's node.
    pub fn alone_over(catalog: &Catalog, view: ViewId, adapt: impl Fn(&Table) -> Table) -> Migration {
        let relation = &catalog.view(view).expect("the view exists").relation;
        let (mut planner, tables) = Self::of_tables_under(catalog, relation, adapt);
        planner.add_views(catalog, [view].into_iter());
        planner.installation(tables, vec![view])
    }

    /// Like [`Self::alone`], for the last of `queries`, which are a view and all the views that it reads. Each is planned
    /// as an ad-hoc query at the time `now` is, so only the statistics come from its usual plan.
    pub fn alone_at(catalog: &Catalog, queries: &BTreeMap<ViewId, Relation>, now: CommitTime) -> Migration {
        let (&view, relation) = queries.last_key_value().expect("there is a view");
        let (mut planner, tables) = Self::of_tables_under(catalog, relation, Table::clone);
        let nothing_shared = BTreeSet::new();
        for (&id, relation) in queries {
            let choice = catalog.choices().find(|choice| choice.views().any(|chosen| chosen == id));
            let statistics = choice.map(|choice| choice.statistics.clone()).unwrap_or_default();
            let context = planner.context(Sharing::These(&nothing_shared), false, &statistics);
            let alone = ParameterizedPlan::alone(prepare_view(relation, Some(now)));
            let (graph, mut plans) = planner.plan_parameterized(&alone, context);
            planner.graph.import(&graph, plans[0].nodes());
            planner.add_guards(catalog, relation, &mut plans);
            planner.add_checks(infinities::watches(catalog, relation), &mut plans);
            planner.plans.insert(id, plans.remove(0));
        }
        planner.installation(tables, vec![view])
    }

    /// A planner with only the tables that `relation` reads, each as `adapt` returns it, and the nodes of those tables.
    fn of_tables_under(catalog: &Catalog, relation: &Relation, adapt: impl Fn(&Table) -> Table) -> (Self, Vec<NodeId>) {
        // The tables come first, since the view's own copies of them may lack their former limits.
        let mut planner = Self::default();
        let tables = catalog.stored_tables_under(relation);
        let tables = tables.iter().map(|table| planner.graph.add(Node::Table(adapt(table)))).collect();
        // The view may read a version of a table from before it gained columns, which is a node of its own.
        for part in catalog.without_views(relation).parts() {
            if let Operator::Table(read) = part.operator() {
                planner.graph.add(Node::Table(adapt(read)));
            }
        }
        (planner, tables)
    }

    /// The ids of the views and ad-hoc queries that have a plan.
    pub fn views(&self) -> impl Iterator<Item = ViewId> {
        self.plans.keys().copied()
    }

    /// Plans an ad-hoc query, given the `measured` statistics of its tables. If `now` is given, `now()` is that
    /// constant. Fails if the query reads a table or a view that has been dropped or suspended.
    pub fn query(
        &self,
        relation: &Relation,
        now: Option<CommitTime>,
        measured: Statistics,
    ) -> Result<(Graph, ViewPlan)> {
        self.check_sources(relation)?;
        let alone = ParameterizedPlan::alone(prepare(relation, now));
        let statistics = self.statistics_for(&alone.relation, Statistics::new(), measured, || &self.graph);
        let context = self.context(Sharing::Existing(&self.graph), false, &statistics);
        let (graph, mut plans) = self.plan_parameterized(&alone, context);
        Ok((graph, plans.remove(0)))
    }

    /// The nodes of all tables and materialized views.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// The view's plan, or `None` if the view is unknown or suspended.
    pub fn plan(&self, view: ViewId) -> Option<&ViewPlan> {
        self.plans.get(&view)
    }

    /// Plans each of `views`, and each view that they read, unless it has a plan already.
    pub(crate) fn add_views(&mut self, catalog: &Catalog, views: impl Iterator<Item = ViewId>) {
        let mut unvisited: Vec<ViewId> = views.collect();
        let mut wanted: BTreeMap<ViewId, &Relation> = BTreeMap::new();
        while let Some(id) = unvisited.pop() {
            let relation = &catalog.view(id).expect("whatever a view reads exists").relation;
            if !self.plans.contains_key(&id) && wanted.insert(id, relation).is_none() {
                unvisited.extend(relation.views());
            }
        }
        let choices: BTreeMap<ViewId, &Choice> =
            catalog.choices().flat_map(|choice| choice.views().map(|id| (id, choice.as_ref()))).collect();

        // Plan in the order of ids, which puts each view after those that it reads. All the wanted instances of a
        // parameterized plan are planned together.
        while let Some((&id, relation)) = wanted.first_key_value() {
            let relation = prepare_view(relation, None);
            let recorded = choices
                .get(&id)
                .and_then(|choice| Some((choice, ParameterizedPlan::from_choice(choice, id, &relation)?)));
            let (instances, (mut graph, mut plans)) = match recorded {
                Some((choice, parameterized)) => {
                    let sharing = Sharing::These(&choice.shared);
                    let context = self.context(sharing, choice.places_per_query, &choice.statistics);
                    let context =
                        LoweringContext { narrows_light_groupings: choice.narrows_light_groupings, ..context };
                    (choice.views().collect(), self.plan_parameterized(&parameterized, context))
                }
                None => (vec![id], self.plan_unshared(relation)),
            };
            if let Some(query) = catalog.live_queries().get(&id) {
                let reads = Vec::from_iter(query.view.relation.views().map(|view| &self.plans[&view]));
                let ends = self.ends_of(&query.view.relation);
                plans[0] = with_errors_as_rows(&mut graph, &plans[0], query.parameters().len(), &reads, &ends);
            }
            self.graph.import(&graph, plans[0].nodes());
            // All the instances read the same tables.
            self.add_guards(catalog, &catalog.view(id).expect("it is wanted").relation, &mut plans);
            for (instance, mut plan) in instances.into_iter().zip(plans) {
                if let Some(relation) = wanted.remove(&instance) {
                    if catalog.view(instance).is_some_and(|view| view.resolution.skips_errors) {
                        let tallies = relation.skips().iter().map(Skip::tally).collect();
                        self.add_checks(tallies, std::slice::from_mut(&mut plan));
                    }
                    self.add_checks(infinities::watches(catalog, relation), std::slice::from_mut(&mut plan));
                    self.plans.insert(instance, plan);
                }
            }
        }
    }

    /// Makes `plans` fail while one of the tables that `relation` reads lacks rows.
    fn add_guards(&mut self, catalog: &Catalog, relation: &Relation, plans: &mut [ViewPlan]) {
        self.add_checks(catalog.guards_of(relation).iter().map(|guard| guard.check(&[])).collect(), plans);
    }

    /// Gives `plans` the errors of these `checks` too, which have no rows.
    fn add_checks(&mut self, checks: Vec<Relation>, plans: &mut [ViewPlan]) {
        for check in checks {
            let (graph, checks) = self.plan_unshared(prepare(&check, None));
            self.graph.import(&graph, checks[0].errors.iter().map(|errors| errors.node));
            for plan in &mut *plans {
                let errors = BTreeSet::from_iter(plan.errors.iter().chain(&checks[0].errors).cloned());
                plan.errors = errors.into_iter().collect();
            }
        }
    }

    /// The context for lowering a query beside this planner's views.
    pub(crate) fn context<'a>(
        &'a self,
        sharing: Sharing<'a>,
        places_per_query: bool,
        statistics: &'a Statistics,
    ) -> LoweringContext<'a> {
        LoweringContext {
            graph: &self.graph,
            views: &self.plans,
            sharing,
            is_survey: false,
            places_per_query,
            narrows_light_groupings: false,
            statistics,
        }
    }

    /// The nodes whose errors are exactly those of the views that `relation` reads.
    pub(crate) fn ends_of(&self, relation: &Relation) -> BTreeSet<NodeId> {
        let end = |plan: &ViewPlan| failures::own_rows(&self.graph, plan).map_or(plan.rows.node, |own| own.id());
        relation.views().map(|view| end(&self.plans[&view])).collect()
    }

    /// All the nodes of the views that `relation` reads.
    pub(crate) fn nodes_read_by(&self, relation: &Relation) -> BTreeSet<NodeId> {
        self.graph.reachable(relation.views().map(|view| self.plans[&view].rows.node)).into_iter().collect()
    }

    /// Plans a prepared query by itself, without sharing and without statistics.
    pub(crate) fn plan_unshared(&self, relation: Relation) -> (Graph, Vec<ViewPlan>) {
        let nothing_shared = BTreeSet::new();
        let unmeasured = Statistics::new();
        let context = self.context(Sharing::These(&nothing_shared), false, &unmeasured);
        self.plan_parameterized(&ParameterizedPlan::alone(relation), context)
    }

    /// Returns a graph with only the nodes that `parameterized` needs, and a plan for each of its instances.
    pub(crate) fn plan_parameterized(
        &self,
        parameterized: &ParameterizedPlan,
        context: LoweringContext<'_>,
    ) -> (Graph, Vec<ViewPlan>) {
        let Lowered { mut graph, root, .. } = lower(&parameterized.relation, context);
        let root =
            share_schedules(&mut graph, root, &parameterized.windows, &self.nodes_read_by(&parameterized.relation));

        // A view fails when a view that it reads does, so it takes over the error nodes of those views and adds its
        // own.
        let read: Vec<&ViewPlan> = parameterized.relation.views().map(|view| &self.plans[&view]).collect();
        let inherited: BTreeSet<&Selection> = read.iter().flat_map(|plan| &plan.errors).collect();
        graph.import(&self.graph, inherited.iter().map(|errors| errors.node));
        let ends = self.ends_of(&parameterized.relation);
        let sources = failures::sources(&mut graph, root, parameterized.instances[0].len(), &ends);

        // The instances have the same nodes, and select from them by their own parameter values.
        let plan = |instance: &Vec<_>| {
            let own = sources.iter().map(|(node, blamed)| Selection::of(*node, blamed.iter().map(|&at| &instance[at])));
            let errors: BTreeSet<Selection> = own.chain(inherited.iter().copied().cloned()).collect();
            ViewPlan { rows: Selection::of(root, instance), errors: errors.into_iter().collect() }
        };
        let plans: Vec<ViewPlan> = parameterized.instances.iter().map(plan).collect();
        graph.retain(plans[0].nodes());
        (graph, plans)
    }

    /// A planner that has only the tables of `catalog` and their indexes.
    pub fn of_tables(catalog: &Catalog) -> Self {
        let mut planner = Self::default();
        for table in catalog.stored_tables() {
            planner.tables.insert(table.id, planner.graph.add(Node::Table((**table).clone())));
        }
        planner.indexes = planner.add_indexes(catalog);
        planner
    }

    /// The nodes of the tables' latest versions and of their indexes, each with its table. One node may come twice.
    pub fn stored_nodes(&self) -> impl Iterator<Item = (TableId, NodeId)> {
        let indexes = self.indexes.iter().map(|(index, &node)| (index.table, node));
        self.tables.iter().map(|(&table, &node)| (table, node)).chain(indexes)
    }

    /// Adds a node for each index of the tables in `catalog`, which have their nodes already. A table that awaits a
    /// purge has none, so that no lookup sees it.
    fn add_indexes(&mut self, catalog: &Catalog) -> BTreeMap<TableIndex, NodeId> {
        let mut indexes = BTreeMap::new();
        let guards = catalog.stored_tables().filter(|table| catalog.is_guard(table.id.0));
        for table in catalog.tables().chain(guards).filter(|table| !catalog.awaits_purge(table.id)) {
            for shape in table_indexes(catalog, table) {
                let index = TableIndex { table: table.id, shape };
                let node = add_index(&mut self.graph, self.tables[&table.id], &index);
                indexes.insert(index, node);
            }
        }
        indexes
    }

    /// Makes `migration` also set the indexes.
    fn with_indexes(&self, mut migration: Migration) -> Migration {
        migration.graph.import(&self.graph, self.indexes.values().copied());
        Migration { indexes: Some(self.indexes.clone()), ..migration }
    }

    /// The migration that installs these tables and views, and drops nothing.
    fn installation(&self, tables: Vec<NodeId>, views: Vec<ViewId>) -> Migration {
        let views: Vec<(ViewId, ViewPlan)> = views.into_iter().map(|id| (id, self.plans[&id].clone())).collect();
        let mut graph = Graph::default();
        graph.import(&self.graph, tables.iter().copied().chain(views.iter().flat_map(|(_, plan)| plan.nodes())));
        Migration { graph, tables, views, ..Migration::default() }
    }

    /// Fails if `relation` reads a table or a view that this planner does not have, or an earlier revision of a table.
    fn check_sources(&self, relation: &Relation) -> Result<()> {
        for part in relation.parts() {
            match part.operator() {
                Operator::Table(table) if !self.tables.contains_key(&table.id) => {
                    return Err(Error::new(
                        Code::UndefinedTable,
                        format!("relation \"{}\" does not exist", table.name),
                    ));
                }
                Operator::Table(table) if let Node::Table(known) = self.graph.node(self.tables[&table.id]) => {
                    known.check_not_revised_since(table)?;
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
