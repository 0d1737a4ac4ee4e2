//! Makes, once, the choices about a new view's plan that depend on the other views, and records them in the catalog.
//!
//! Invariant: a view's plan follows from the catalog as it is now, and not from how it came to be. So twins agree to
//! the last error, though one has seen every view come and go and the other started a moment ago. See
//! `journal/plans-follow-from-the-catalog.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, View};
use deltaflow_ir::Relation;
use deltaflow_ir::{Choice, Parameters, QueryTemplate, SharingCandidates};
use deltaflow_model::ViewId;

use crate::Planner;
use crate::lower::{LoweringContext, Sharing, SharingDemand, lower};
use crate::parameterized::{ParameterizedPlan, choose_parameters, template_of};
use crate::prepare::prepare;

/// So many different queries are a threshold.
const PLACEMENT_THRESHOLD: usize = 200;

struct NewView {
    id: ViewId,
    relation: Relation,
    template: QueryTemplate,
}

/// Chooses for the views that `draft` has gained since its last version. It applies the edits that it returns, which
/// belong at the end of the change. A view that goes without is still right, but shares little.
pub fn choose_plans(draft: &mut Catalog) -> Vec<Edit> {
    choose_plans_with_threshold(PLACEMENT_THRESHOLD, draft)
}

/// The same, with another idea of how many queries are a threshold.
pub fn choose_plans_with_threshold(threshold: usize, draft: &mut Catalog) -> Vec<Edit> {
    let mut waiting: Vec<NewView> = draft.unplanned_views().map(NewView::new).collect();
    let mut planner = Planner::default();
    let mut edits = Vec::new();
    while !waiting.is_empty() {
        let unplanned: BTreeSet<ViewId> = waiting.iter().map(|view| view.id).collect();
        let is_ready = |view: &mut NewView| view.relation.views().all(|read| !unplanned.contains(&read));
        let ready: Vec<NewView> = waiting.extract_if(.., is_ready).collect();
        planner.add_views(draft, ready.iter().flat_map(|view| view.relation.views()));
        for choice in choose(draft, &planner, &ready, threshold) {
            edits.push(Edit::Plan(Arc::new(choice)));
            draft.edit(&edits[edits.len() - 1]).expect("a choice can always be recorded");
        }
    }
    edits
}

/// For views that don't read each other. All of them say what they could share before any is given its choice.
fn choose(catalog: &Catalog, planner: &Planner, views: &[NewView], threshold: usize) -> Vec<Choice> {
    let mut parameterized_plans = parameterized_plans(catalog, views);
    let older = catalog.choices().map(|choice| choice.query);
    let places_per_query =
        BTreeSet::from_iter(older.chain(parameterized_plans.iter().map(|(_, choice)| choice.query))).len() >= threshold;
    let mut demand = demand_of(catalog, &parameterized_plans);
    // What one of a threshold candidates for depends on which joins the others will have built, so they are all asked twice.
    for _ in 0..=u8::from(places_per_query) {
        let survey = LoweringContext { is_survey: true, ..planner.context(Sharing::By(&demand), places_per_query) };
        parameterized_plans
            .iter_mut()
            .for_each(|(parameterized, choice)| choice.candidates = lower(&parameterized.relation, survey).candidates);
        demand = demand_of(catalog, &parameterized_plans);
    }

    let decide = |(parameterized, choice): (ParameterizedPlan, Choice)| {
        let shared =
            lower(&parameterized.relation, planner.context(Sharing::By(&demand), places_per_query)).whole_nodes();
        demand.fulfil(&shared);
        Choice { shared, places_per_query, ..choice }
    };
    parameterized_plans.into_iter().map(decide).collect()
}

fn demand_of(catalog: &Catalog, new: &[(ParameterizedPlan, Choice)]) -> SharingDemand {
    let everyone = catalog.choices().map(Arc::as_ref).chain(new.iter().map(|(_, choice)| choice));
    let queries: BTreeMap<u128, &SharingCandidates> =
        everyone.map(|choice| (choice.query, &choice.candidates)).collect();
    let mut demand = SharingDemand::of(queries.into_values());
    demand.fulfil(catalog.choices().flat_map(|choice| &choice.shared));
    demand
}

/// Sorts `views` into parameterized_plans, many of which have just one instance.
fn parameterized_plans(catalog: &Catalog, views: &[NewView]) -> Vec<(ParameterizedPlan, Choice)> {
    let mut by_shape: BTreeMap<u128, Vec<&NewView>> = BTreeMap::new();
    for view in views {
        by_shape.entry(view.template.shape).or_default().push(view);
    }
    let mut parameterized_plans = Vec::new();
    for (shape, views) in by_shape {
        let older = catalog.choices().flat_map(|choice| &choice.instances);
        let relatives = older.filter(|(id, other)| other.shape == shape && catalog.view(*id).is_some());
        let everyone = views.iter().map(|view| &view.template).chain(relatives.map(|(_, template)| template));
        match choose_parameters(&everyone.collect::<Vec<_>>()).and_then(|parameters| parameterized(&views, parameters))
        {
            Some(parameterized) => parameterized_plans.push(parameterized),
            None => parameterized_plans
                .extend(views.iter().filter_map(|view| parameterized(&[view], Parameters::default()))),
        }
    }
    parameterized_plans.sort_by_key(|(_, choice)| choice.instances[0].0);
    parameterized_plans
}

fn parameterized(views: &[&NewView], parameters: Parameters) -> Option<(ParameterizedPlan, Choice)> {
    let parameterized =
        ParameterizedPlan::new(&views[0].relation, &parameters, views.iter().map(|view| &view.template))?;
    let instances = views.iter().map(|view| (view.id, view.template.clone())).collect();
    let query = parameterized.relation.digest();
    Some((
        parameterized,
        Choice {
            instances,
            parameters,
            shared: BTreeSet::new(),
            places_per_query: false,
            query,
            candidates: SharingCandidates::new(),
        },
    ))
}

impl NewView {
    fn new(view: &Arc<View>) -> Self {
        let relation = prepare(&view.relation, None);
        Self { id: view.id, template: template_of(&relation), relation }
    }
}
