//! Makes, once, the choices about a new view's plan that depend on the other views, and records them in the catalog.
//!
//! Invariant: a view's plan follows from the catalog as it is now, and not from how it came to be. So twins agree to
//! the last error, though one has seen every view come and go and the other started a moment ago. See
//! `journal/plans-follow-from-the-catalog.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_model::ViewId;
use serde::{Deserialize, Serialize};

use crate::family::{Family, Parameters, Template};
use crate::lower::{Demand, Sharing, Surroundings, Wishes, lower};
use crate::prepare::prepare;
use crate::{Catalog, Edit, NodeId, Planner, Relation, View};

/// So many different queries are a crowd.
const CROWD: usize = 200;

/// How some views of one shape are planned, as one query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    pub(crate) members: Vec<(ViewId, Template)>,
    pub(crate) parameters: Parameters,
    /// The nodes that it takes whole.
    pub(crate) shared: BTreeSet<NodeId>,
    /// Whether it was planned as one of a [crowd](crate::lower).
    pub(crate) is_crowded: bool,
    /// For later choices: the digest of the query, and what it could have shared.
    query: u128,
    wishes: Wishes,
}

struct NewView {
    id: ViewId,
    relation: Relation,
    template: Template,
}

/// Chooses for the views that `draft` has gained since its last version. It applies the edits that it returns, which
/// belong at the end of the change. A view that goes without is still right, but shares little.
pub fn choose_plans(draft: &mut Catalog) -> Vec<Edit> {
    choose_plans_for_crowds_of(CROWD, draft)
}

/// The same, with another idea of how many queries are a crowd.
pub fn choose_plans_for_crowds_of(crowd: usize, draft: &mut Catalog) -> Vec<Edit> {
    let mut waiting: Vec<NewView> = draft.unplanned_views().map(NewView::new).collect();
    let (mut planner, mut edits) = (Planner::default(), Vec::new());
    while !waiting.is_empty() {
        let unplanned: BTreeSet<ViewId> = waiting.iter().map(|view| view.id).collect();
        let is_ready = |view: &mut NewView| view.relation.views().all(|read| !unplanned.contains(&read));
        let ready: Vec<NewView> = waiting.extract_if(.., is_ready).collect();
        planner.add_views(draft, ready.iter().flat_map(|view| view.relation.views()));
        for choice in choose(draft, &planner, &ready, crowd) {
            edits.push(Edit::Plan(Arc::new(choice)));
            draft.edit(&edits[edits.len() - 1]).expect("a choice can always be recorded");
        }
    }
    edits
}

/// For views that don't read each other. All of them say what they could share before any is given its choice.
fn choose(catalog: &Catalog, planner: &Planner, views: &[NewView], crowd: usize) -> Vec<Choice> {
    let mut families = families(catalog, views);
    let older = catalog.choices().map(|choice| choice.query);
    let is_crowded = BTreeSet::from_iter(older.chain(families.iter().map(|(_, choice)| choice.query))).len() >= crowd;
    let mut demand = demand_of(catalog, &families);
    // What one of a crowd wishes for depends on which joins the others will have built, so they are all asked twice.
    for _ in 0..=u8::from(is_crowded) {
        let survey = Surroundings { is_survey: true, ..planner.surroundings(Sharing::By(&demand), is_crowded) };
        families.iter_mut().for_each(|(family, choice)| choice.wishes = lower(&family.relation, survey).wishes);
        demand = demand_of(catalog, &families);
    }

    let decide = |(family, choice): (Family, Choice)| {
        let shared = lower(&family.relation, planner.surroundings(Sharing::By(&demand), is_crowded)).whole_nodes();
        demand.fulfil(&shared);
        Choice { shared, is_crowded, ..choice }
    };
    families.into_iter().map(decide).collect()
}

fn demand_of(catalog: &Catalog, new: &[(Family, Choice)]) -> Demand {
    let everyone = catalog.choices().map(Arc::as_ref).chain(new.iter().map(|(_, choice)| choice));
    let queries: BTreeMap<u128, &Wishes> = everyone.map(|choice| (choice.query, &choice.wishes)).collect();
    let mut demand = Demand::of(queries.into_values());
    demand.fulfil(catalog.choices().flat_map(|choice| &choice.shared));
    demand
}

/// Sorts `views` into families, many of which have just one member.
fn families(catalog: &Catalog, views: &[NewView]) -> Vec<(Family, Choice)> {
    let mut by_shape: BTreeMap<u128, Vec<&NewView>> = BTreeMap::new();
    for view in views {
        by_shape.entry(view.template.shape).or_default().push(view);
    }
    let mut families = Vec::new();
    for (shape, views) in by_shape {
        let older = catalog.choices().flat_map(|choice| &choice.members);
        let relatives = older.filter(|(id, other)| other.shape == shape && catalog.view(*id).is_some());
        let everyone = views.iter().map(|view| &view.template).chain(relatives.map(|(_, template)| template));
        match Parameters::of(&everyone.collect::<Vec<_>>()).and_then(|parameters| family(&views, parameters)) {
            Some(family) => families.push(family),
            None => families.extend(views.iter().filter_map(|view| family(&[view], Parameters::default()))),
        }
    }
    families.sort_by_key(|(_, choice)| choice.members[0].0);
    families
}

fn family(views: &[&NewView], parameters: Parameters) -> Option<(Family, Choice)> {
    let family = Family::new(&views[0].relation, &parameters, views.iter().map(|view| &view.template))?;
    let members = views.iter().map(|view| (view.id, view.template.clone())).collect();
    let query = family.relation.digest();
    Some((
        family,
        Choice { members, parameters, shared: BTreeSet::new(), is_crowded: false, query, wishes: Wishes::new() },
    ))
}

impl Choice {
    pub(crate) fn views(&self) -> impl Iterator<Item = ViewId> {
        self.members.iter().map(|(id, _)| *id)
    }

    /// The query that it is about, given one of its views. `None` if it was made by a version of the planner that took
    /// the view apart differently.
    pub(crate) fn family(&self, id: ViewId, relation: &Relation) -> Option<Family> {
        let is_understood = self.members.contains(&(id, Template::of(relation)));
        let templates = self.members.iter().map(|(_, template)| template);
        is_understood.then(|| Family::new(relation, &self.parameters, templates))?
    }
}

impl NewView {
    fn new(view: &Arc<View>) -> Self {
        let relation = prepare(&view.relation, None);
        Self { id: view.id, template: Template::of(&relation), relation }
    }
}
