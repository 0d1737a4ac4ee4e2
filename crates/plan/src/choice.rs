//! Makes the planning decisions that depend on other views or on the data, once for each new view, and records them in the catalog.
//!
//! Invariant: a view's plan follows from the current catalog, and not from the catalog's history. Two replicas
//! therefore agree on every row and error, even if one has seen every view come and go and the other has just started.
//! See `journal/plans-follow-from-the-catalog.md`.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, View};
use deltaflow_ir::Relation;
use deltaflow_ir::{Choice, Parameters, QueryTemplate, SharedThresholds, SharingCandidates, Statistics};
use deltaflow_model::ViewId;

use crate::Planner;
use crate::lower::{LoweringContext, Sharing, SharingDemand, lower};
use crate::parameterized::{ParameterizedPlan, choose_parameters, choose_thresholds, template_of, with_thresholds};
use crate::prepare::prepare_view;
use crate::statistics::{Margin, recorded_statistics, restricted, tables_to_measure};
use crate::windows::{choose_schedules, windows_of};

/// From this many different queries on, new plans use per-query placement. See `journal/a-crowd-of-queries.md`.
const PLACEMENT_THRESHOLD: usize = 200;
/// From this fraction of as many on, light groupings run on a third of the workers. Each worker then has a part in about
/// a dozen queries, which is enough to even out their load. See `journal/light-groupings.md`.
const NARROWING_FRACTION: usize = 6;

/// The margin by which separate plans must be cheaper than a parameterized one, for the views to get them. The factor
/// is large because later views of the same shape use a parameterized plan for nothing.
const TO_SEPARATE: Margin = Margin { factor: 10.0, saving: 10_000.0 };

/// A view that has no recorded choice yet, with its prepared query.
struct NewView {
    id: ViewId,
    relation: Relation,
    /// The prepared query before any rewriting for `thresholds`.
    original: Relation,
    template: QueryTemplate,
    /// The thresholds that the query has been rewritten to share.
    thresholds: Option<SharedThresholds>,
}

/// Makes a [`Choice`] for the views that were added to `draft`, and applies the resulting edits to it. `measured` has
/// whatever is known of the [`tables_to_measure`] of those views, and may be empty.
///
/// The caller must append the returned edits to its catalog change. A view without a choice still gives right answers,
/// but shares little with other views.
pub fn choose_plans(draft: &mut Catalog, measured: &Statistics) -> Vec<Edit> {
    choose_plans_with_threshold(PLACEMENT_THRESHOLD, draft, measured)
}

/// Like [`choose_plans`], but uses per-query placement once there are `threshold` different queries.
pub fn choose_plans_with_threshold(threshold: usize, draft: &mut Catalog, measured: &Statistics) -> Vec<Edit> {
    let mut waiting: Vec<NewView> = draft.unplanned_views().map(NewView::new).collect();
    let mut planner = Planner::default();
    let mut edits = Vec::new();

    // A view is planned on top of the views that it reads, so each round takes those whose inputs all have choices.
    while !waiting.is_empty() {
        let unplanned: BTreeSet<ViewId> = waiting.iter().map(|view| view.id).collect();
        let is_ready = |view: &mut NewView| view.relation.views().all(|read| !unplanned.contains(&read));
        let ready = share_thresholds(draft, waiting.extract_if(.., is_ready).collect());
        planner.add_views(draft, ready.iter().flat_map(|view| view.relation.views()));
        for choice in choose(draft, &planner, &ready, threshold, measured) {
            edits.push(Edit::Plan(Arc::new(choice)));
            draft.edit(&edits[edits.len() - 1]).expect("a choice can always be recorded");
        }
    }
    edits
}

/// Makes the choices for `views`, which must not read each other. All of them list their sharing candidates before any
/// choice is made, so that views that are created together can share with each other.
fn choose(
    catalog: &Catalog,
    planner: &Planner,
    views: &[NewView],
    threshold: usize,
    measured: &Statistics,
) -> Vec<Choice> {
    let mut plans = with_statistics(catalog, planner, views, group_by_shape(catalog, views), measured);
    let older = catalog.choices().map(|choice| choice.query);
    let queries = BTreeSet::from_iter(older.chain(plans.iter().map(|(_, choice)| choice.query))).len();
    let places_per_query = queries >= threshold;
    let mut demand = demand_of(catalog, &plans);

    // Survey the sharing candidates. A query is surveyed twice if its candidates depend on those of the others, as they
    // do with per-query placement or a temporal filter.
    let mut is_due = vec![true; plans.len()];
    for _ in 0..2 {
        for ((plan, choice), is_due) in plans.iter_mut().zip(&mut is_due).filter(|(_, is_due)| **is_due) {
            let context = planner.context(Sharing::By(&demand), places_per_query, &choice.statistics);
            let survey = lower(&plan.relation, LoweringContext { is_survey: true, ..context });
            *is_due = places_per_query || survey.depends_on_demand || plan.relation.mentions_now();
            choice.candidates = survey.candidates;
        }
        demand = demand_of(catalog, &plans);
    }

    // Lower each plan again, this time to decide what it shares. The shared nodes that one plan builds are free for those that follow.
    let by_id = BTreeMap::from_iter(views.iter().map(|view| (view.id, view)));
    let mut choices = Vec::new();
    let mut plans = VecDeque::from(plans);
    while let Some((plan, choice)) = plans.pop_front() {
        let context = planner.context(Sharing::By(&demand), places_per_query, &choice.statistics);
        // Another view of an older query must get the same nodes.
        let older = catalog.choices().find(|older| older.query == choice.query);
        let narrows_light_groupings =
            older.map_or(queries >= threshold / NARROWING_FRACTION, |older| older.narrows_light_groupings);
        let context = LoweringContext { narrows_light_groupings, ..context };
        let lowered = lower(&plan.relation, context);

        // Views that could harm each other get plans of their own.
        let instances = Vec::from_iter(choice.views().map(|id| by_id[&id]));
        let shared = lowered.whole_nodes();
        let is_harmful = plan.relation != instances[0].original && {
            let hazards = planner.hazards(&lowered, plan.instances[0].len(), &instances[0].original);
            let recorded = LoweringContext { sharing: Sharing::These(&shared), ..context };
            !instances.iter().all(|view| planner.has_alone(&view.original, &hazards, recorded))
        };
        if is_harmful {
            for view in instances {
                let alone = NewView::prepared(view.id, view.original.clone());
                let (plan, own) = parameterize(&[&alone], Parameters::default()).expect("it has no parameters");
                let candidates = lower(&plan.relation, LoweringContext { is_survey: true, ..context }).candidates;
                plans.push_back((plan, Choice { candidates, statistics: choice.statistics.clone(), ..own }));
            }
            continue;
        }
        demand.fulfil(&shared);
        let windows = windows_of(&lowered.graph, lowered.root, &planner.nodes_read_by(&plan.relation));
        choices.push(Choice { shared, windows, places_per_query, narrows_light_groupings, ..choice });
    }
    let older = catalog.choices().flat_map(|choice| &choice.windows);
    choose_schedules(older, choices.iter_mut().flat_map(|choice| &mut choice.windows).collect());
    choices
}

/// Gives each plan of `views` the figures that it is to be made from.
///
/// A parameterized plan computes the answer for every value of its parameters. Where the measurements show that this
/// costs far more than the answers that are wanted, as it does when the literal is compared below a join that multiplies
/// rows, each view gets a plan of its own instead.
fn with_statistics(
    catalog: &Catalog,
    planner: &Planner,
    views: &[NewView],
    plans: Vec<(ParameterizedPlan, Choice)>,
    measured: &Statistics,
) -> Vec<(ParameterizedPlan, Choice)> {
    let recorded = recorded_statistics(catalog);
    let running = LazyCell::new(|| {
        let stays = |&view: &ViewId| {
            catalog.view(view).is_some()
                && catalog.suspension(view).is_none()
                && !catalog.replanning().contains_key(&view)
        };
        let mut running = Planner::default();
        running.add_views(catalog, catalog.choices().flat_map(|choice| choice.views()).filter(stays));
        running
    });
    let mut kept = Vec::new();
    for (plan, choice) in plans {
        let tables = tables_to_measure(catalog, &plan.relation);
        let measured = restricted(measured, &tables);
        let instances = Vec::from_iter(views.iter().filter(|view| choice.views().any(|id| id == view.id)));
        let is_wasteful = !measured.is_empty() && plan.relation != instances[0].relation && {
            let work = |relation| planner.work(relation, &measured, &measured);
            TO_SEPARATE.prefers(work(&instances[0].relation) * instances.len() as f64, work(&plan.relation))
        };
        let plans = match is_wasteful {
            true => instances.iter().filter_map(|view| parameterize(&[view], Parameters::default())).collect(),
            false => vec![(plan, choice)],
        };
        for (plan, choice) in plans {
            let statistics =
                planner.statistics_for(&plan.relation, restricted(&recorded, &tables), measured.clone(), || {
                    running.graph()
                });
            kept.push((plan, Choice { statistics, ..choice }));
        }
    }
    kept
}

/// Adds up the sharing candidates of the recorded and the `new` choices. Equal queries count once.
fn demand_of(catalog: &Catalog, new: &[(ParameterizedPlan, Choice)]) -> SharingDemand {
    let everyone = catalog.choices().map(Arc::as_ref).chain(new.iter().map(|(_, choice)| choice));
    let queries: BTreeMap<u128, &SharingCandidates> =
        everyone.map(|choice| (choice.query, &choice.candidates)).collect();
    let mut demand = SharingDemand::of(queries.into_values());
    demand.fulfil(catalog.choices().flat_map(|choice| &choice.shared));
    demand
}

/// Rewrites those of `views` that differ from each other, or from older views, by a bound or a `LIMIT`.
fn share_thresholds(catalog: &Catalog, views: Vec<NewView>) -> Vec<NewView> {
    let older = Vec::from_iter(catalog.choices().filter_map(|choice| choice.thresholds.as_ref()));
    let chosen = choose_thresholds(&Vec::from_iter(views.iter().map(|view| &view.relation)), &older);
    let rewrite = |(view, thresholds): (NewView, Option<SharedThresholds>)| match thresholds
        .as_ref()
        .and_then(|thresholds| with_thresholds(&view.relation, thresholds))
    {
        Some(relation) => NewView { template: template_of(&relation), relation, thresholds, ..view },
        None => view,
    };
    views.into_iter().zip(chosen).map(rewrite).collect()
}

/// Groups `views` into parameterized plans, many of which have a single instance.
fn group_by_shape(catalog: &Catalog, views: &[NewView]) -> Vec<(ParameterizedPlan, Choice)> {
    // A choice records one rewrite for all its views, and a view that was not rewritten may have the same shape.
    let mut by_shape: BTreeMap<(u128, Option<&SharedThresholds>), Vec<&NewView>> = BTreeMap::new();
    for view in views {
        by_shape.entry((view.template.shape, view.thresholds.as_ref())).or_default().push(view);
    }
    let mut plans = Vec::new();
    for ((shape, _), views) in by_shape {
        // Existing views of the same shape help to decide which literals vary, though their own plans stay as they are.
        let older = catalog.choices().flat_map(|choice| &choice.instances);
        let relatives = older.filter(|(id, other)| other.shape == shape && catalog.view(*id).is_some());
        let everyone = views.iter().map(|view| &view.template).chain(relatives.map(|(_, template)| template));
        // A live query reads a table of its own, so no other view will ever have its shape.
        let is_live_query = catalog.live_queries().contains_key(&views[0].id);
        let parameters = choose_parameters(&everyone.collect::<Vec<_>>()).filter(|_| !is_live_query);
        match parameters.and_then(|parameters| parameterize(&views, parameters)) {
            Some(plan) => plans.push(plan),
            None => plans.extend(views.iter().filter_map(|view| parameterize(&[view], Parameters::default()))),
        }
    }
    plans.sort_by_key(|(_, choice)| choice.instances[0].0);
    plans
}

/// One plan for all the `views`, with a choice that shares nothing yet. `None` if the parameters cannot be lifted.
fn parameterize(views: &[&NewView], parameters: Parameters) -> Option<(ParameterizedPlan, Choice)> {
    let plan = ParameterizedPlan::new(&views[0].relation, &parameters, views.iter().map(|view| &view.template))?;
    let instances = views.iter().map(|view| (view.id, view.template.clone())).collect();
    let query = plan.relation.digest();
    Some((
        plan,
        Choice {
            instances,
            parameters,
            thresholds: views[0].thresholds.clone(),
            shared: BTreeSet::new(),
            windows: BTreeMap::new(),
            places_per_query: false,
            narrows_light_groupings: false,
            query,
            candidates: SharingCandidates::new(),
            statistics: Statistics::new(),
        },
    ))
}

impl NewView {
    fn new(view: &Arc<View>) -> Self {
        Self::prepared(view.id, prepare_view(&view.relation, None))
    }

    fn prepared(id: ViewId, relation: Relation) -> Self {
        Self { id, template: template_of(&relation), original: relation.clone(), relation, thresholds: None }
    }
}
