//! Finds the running views whose plans have become far too expensive for what their tables now hold.
//!
//! Invariant: a plan is never replaced by one that would itself be replaced if the tables went back to the figures that
//! the first was made from. A load that swings between two states therefore cannot make two plans take turns.

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_ir::{Choice, Relation, Statistics};
use deltaflow_model::ViewId;

use crate::backfill::choose_backfills;
use crate::parameterized::ParameterizedPlan;
use crate::prepare::prepare_view;
use crate::statistics::{FAR_CHEAPER, Margin, restricted, tables_to_measure, with_shares};
use crate::{Planner, choose_plans};

/// The margin for replacing a plan that is running. Both plans run for a while and the new one may share less, so the
/// factor is well beyond the one for a new view. The saving is that of storing 10,000 rows a second, or 10 million rows once.
const TO_REPLAN: Margin = Margin { factor: FAR_CHEAPER, saving: 40_000.0 };

/// Returns the edits that begin to replan the views of the one plan that would gain most from the `measured` statistics,
/// and the views that read them. Returns no edits if no plan would gain enough, or if a replanning is under way.
pub fn propose_replan(catalog: &Catalog, measured: &Statistics) -> Vec<Edit> {
    if !catalog.replanning().is_empty() {
        return Vec::new();
    }

    // List the plans that might gain, dearest first. No new plan costs less than one instance does by itself.
    let mut planner = Planner::default();
    let mut candidates = Vec::new();
    for choice in catalog.choices() {
        let Some((instance, whole)) = queries_of(catalog, choice) else { continue };
        if restricted(measured, &tables_to_measure(catalog, &whole)).is_empty() {
            continue;
        }
        planner.add_views(catalog, whole.views());
        let work = planner.work(&whole, &choice.statistics, measured);
        let works_less =
            work > TO_REPLAN.saving && TO_REPLAN.prefers(planner.work(&instance, measured, measured), work);
        if works_less || copies_far_less(&planner, &whole, &with_shares(&choice.statistics, measured), choice, measured)
        {
            candidates.push((work, choice));
        }
    }
    candidates.sort_by(|(this, _), (that, _)| that.total_cmp(this));
    let proposal = candidates.into_iter().find_map(|(_, choice)| try_replan(catalog, &mut planner, choice, measured));
    proposal.unwrap_or_default()
}

/// Plans the views of `old` again in a draft, and returns the edits if their new plans are worth it.
fn try_replan(catalog: &Catalog, planner: &mut Planner, old: &Choice, measured: &Statistics) -> Option<Vec<Edit>> {
    let views =
        Vec::from_iter(old.views().filter(|&view| catalog.view(view).is_some() && catalog.suspension(view).is_none()));
    let begin = Edit::BeginReplan(views.clone());
    let mut draft = catalog.clone();
    draft.edit(&begin).ok()?;
    let shadows: Vec<ViewId> = views.iter().map(|view| draft.replanning().get(view).copied()).collect::<Option<_>>()?;
    let new_views = Vec::from_iter(draft.unplanned_views().map(|view| view.id));
    let mut plans = choose_plans(&mut draft, measured);
    plans.extend(choose_backfills(&draft, &new_views, measured));

    // The instances of a parameterized plan may have got separate plans, whose work adds up.
    let new = draft.choices().filter(|choice| choice.views().any(|view| shadows.contains(&view)));
    let new: Vec<(Relation, &Statistics)> =
        new.map(|choice| Some((queries_of(&draft, choice)?.1, &choice.statistics))).collect::<Option<_>>()?;
    let (_, old_query) = queries_of(catalog, old)?;
    let works_if = |actual: &Statistics| {
        let new_work = new.iter().map(|(query, planned_from)| planner.work(query, planned_from, actual)).sum::<f64>();
        (new_work, planner.work(&old_query, &old.statistics, actual))
    };
    let (new_work, old_work) = works_if(measured);
    let would_go_back = !old.statistics.is_empty() && {
        let (new_work, old_work) = works_if(&old.statistics);
        TO_REPLAN.prefers(old_work, new_work)
    };
    let copies_less = matches!(&new[..], [(query, figures)] if copies_far_less(planner, query, figures, old, measured));
    let is_better = TO_REPLAN.prefers(new_work, old_work) || copies_less && !TO_REPLAN.prefers(old_work, new_work);
    (is_better && !would_go_back).then(|| [vec![begin], plans].concat())
}

/// Whether the `query` of the choice `old` would copy far fewer rows if it were planned from the figures `new`. A choice that
/// was made for the shares of values keeps to them, even if they swing.
fn copies_far_less(planner: &Planner, query: &Relation, new: &Statistics, old: &Choice, measured: &Statistics) -> bool {
    old.statistics.values().flat_map(|figures| &figures.shares).all(|shares| shares.is_empty())
        && planner.copies_far_less(query, new, &old.statistics, measured)
}

/// The prepared query of one of the choice's running views, and the query that computes all of them.
fn queries_of(catalog: &Catalog, choice: &Choice) -> Option<(Relation, Relation)> {
    let view = choice.views().filter(|&view| catalog.suspension(view).is_none()).find_map(|view| catalog.view(view))?;
    let instance = prepare_view(&view.relation, None);
    let whole = ParameterizedPlan::from_choice(choice, view.id, &instance)?.relation;
    Some((instance, whole))
}
