//! Lets an error travel with its row, so that it counts only if the row reaches the answer.
//!
//! Lowering leaves an expression that can fail above the inner joins. But it cannot leave one above a grouping, a top-k,
//! a union or the padding of an outer join, and those are what a subquery is made of. This pass runs before lowering. Below
//! such an operator it turns the failure into data: the value is null, and a hidden column describes the error. Above the
//! operator, reading the value raises that error:
//!
//! ```text
//! SELECT van, sum(pence / stops) FROM costs GROUP BY van          becomes
//!
//! SELECT van, CASE WHEN error IS NULL THEN total ELSE fail_with(error) END
//! FROM (SELECT van, sum(or_null(pence / stops)) AS total, min(failure(pence / stops)) AS error FROM costs GROUP BY van)
//! ```
//!
//! Any join, `LIMIT`, `CASE` or `OR` that does not need the value then hides its error. A row whose *filter* fails is kept as a
//! *doubtful* row, whose error is raised unless something else excludes the row.
//!
//! What an operator finds its rows by cannot wait: the keys of joins, groupings and orders, and conditions on `now()`. Those
//! stay *in place*, and `partners.rs` guards them. See `journal/errors-that-travel-with-their-rows.md`.
//!
//! Invariant: a query that reports no error has the answer that it would have whatever values stood in for the failures. So
//! wherever a doubtful row may take the place of another row, each column in which the two could differ has its error.

mod grouping;
mod joins;
mod padding;
mod rows;

use std::collections::{BTreeSet, HashMap, HashSet};

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::Expr;

use self::grouping::is_as_of;
use self::joins::ColumnSources;
use self::rows::{CarriedRows, DeferredRows};
use super::barriers::projects_now;
use crate::exprs::{case, columns_of, inline};
use crate::ties::{MAX_TERMS, terms};

/// Some columns of a relation that a reader finds rows by, and that must therefore be computed where they were.
type InPlace = BTreeSet<usize>;

/// Returns a relation with the same rows, whose errors are raised as late as they can be.
pub(super) fn carry_errors(relation: &Relation) -> Relation {
    // A query in which no error travels keeps its plan.
    if with_late_errors(relation) == *relation {
        return relation.clone();
    }
    with_late_errors(&padding::without_rejected_padding(relation))
}

fn with_late_errors(relation: &Relation) -> Relation {
    let mut carrier = ErrorCarrier::default();
    for part in relation.parts() {
        let is_below = part.operator().inputs().into_iter().any(|input| carrier.fallible.contains(input));
        if is_below || part.operator().exprs().into_iter().any(Expr::can_fail) {
            carrier.fallible.insert(part.clone());
        }
    }
    carrier.raised(relation)
}

/// The state of one pass over a query.
#[derive(Default)]
struct ErrorCarrier {
    /// The parts that have, or read a part that has, an expression that can fail.
    fallible: HashSet<Relation>,
    raised: HashMap<Relation, Relation>,
    deferred: HashMap<(Relation, InPlace), DeferredRows>,
    sources: ColumnSources,
}

impl ErrorCarrier {
    /// Rewrites `relation` for a reader that takes all its rows, so that every error of those rows is raised.
    fn raised(&mut self, relation: &Relation) -> Relation {
        if !self.fallible.contains(relation) {
            return relation.clone();
        }
        if !self.raised.contains_key(relation) {
            let rewritten = match excludes_rows(relation) {
                true => self.deferred(relation, &InPlace::new()).raised(relation),
                false => self.with_inputs_raised(relation),
            };
            self.raised.insert(relation.clone(), rewritten);
        }
        self.raised[relation].clone()
    }

    fn with_inputs_raised(&mut self, relation: &Relation) -> Relation {
        let operator = relation.operator().map_inputs(|input| self.raised(input));
        if operator.inputs() == relation.operator().inputs() { relation.clone() } else { operator.into() }
    }

    /// Restates `relation` so that what can fail comes last, apart from the columns that stay `in_place`.
    fn deferred(&mut self, relation: &Relation, in_place: &InPlace) -> DeferredRows {
        if !self.fallible.contains(relation) {
            return DeferredRows::of(relation.clone(), false);
        }
        let key = (relation.clone(), in_place.clone());
        if !self.deferred.contains_key(&key) {
            let deferred = self.defer_operator(relation, in_place).unwrap_or_else(|| {
                let rows = self.with_inputs_raised(relation);
                DeferredRows::of(rows.clone(), rows != *relation)
            });
            self.deferred.insert(key.clone(), deferred);
        }
        self.deferred[&key].clone()
    }

    /// Returns `None` for an operator through which no error travels.
    fn defer_operator(&mut self, relation: &Relation, in_place: &InPlace) -> Option<DeferredRows> {
        match relation.operator() {
            Operator::Filter { input, predicate } => Some(self.defer_filter(input, predicate, in_place)),
            Operator::Project { input, exprs } if !projects_now(relation) => {
                let input = self.deferred(input, &columns_of(in_place.iter().map(|&column| &exprs[column])));
                let columns = Vec::from_iter(exprs.iter().map(|expr| inline(expr, &input.columns)));
                // Inlining can double an expression at each step.
                columns.iter().all(|expr| terms(expr) <= MAX_TERMS).then_some(DeferredRows { columns, ..input })
            }
            Operator::Join { left, right, kind, on } => self.defer_join([left, right], *kind, on, in_place),
            Operator::Aggregate { input, keys, aggregates } => self.defer_aggregate(input, keys, aggregates, in_place),
            Operator::Distinct { input } => self.defer_distinct(input),
            Operator::Top { input, window, offset, limit } => self.defer_top(input, window, *offset, *limit, in_place),
            Operator::Frames { input, framing } => self.defer_frames(input, framing, in_place),
            Operator::Union { .. } => Some(self.carried(relation, in_place, true).deferred()),
            Operator::Series { input, count } => self.defer_series(input, *count, in_place),
            Operator::Recursion { seed, edges, on, next, all } => self.defer_edges([seed, edges], on, next, *all),
            _ => None,
        }
    }

    /// Like [`Self::deferred`], for an operator that stores its input, and that computes the columns `in_place` to do so.
    /// Their errors travel that far only if they could be excluded on the way.
    fn deferred_input(&mut self, input: &Relation, in_place: &InPlace) -> DeferredRows {
        if excludes_rows(input) { self.deferred(input, &InPlace::new()) } else { self.deferred(input, in_place) }
    }

    /// The rows of `input` with their errors as data. They include the doubtful rows if the reader `takes_doubts`.
    ///
    /// A union stays a union of projections, which is how lowering knows an as-of join and breaks its ties.
    fn carried(&mut self, input: &Relation, in_place: &InPlace, takes_doubts: bool) -> CarriedRows {
        let Operator::Union { inputs } = input.operator() else {
            return self.deferred_input(input, in_place).carried(input, in_place, takes_doubts);
        };
        let branch = |branch| self.deferred_input(branch, in_place).carried(branch, in_place, takes_doubts);
        let branches = Vec::from_iter(inputs.iter().map(branch));
        let slots = BTreeSet::from_iter(branches.iter().flat_map(|branch| branch.errors.keys().copied()));
        let is_changed = branches.iter().any(|branch| branch.is_changed);
        let width = input.width();
        let aligned = |CarriedRows { rows, errors, .. }: CarriedRows| {
            let (rows, columns) = match rows.operator() {
                Operator::Project { input, exprs } => (input.clone(), exprs.clone()),
                _ => (rows.clone(), rows.columns()),
            };
            let hidden =
                slots.iter().map(|slot| errors.get(slot).map_or(Expr::null(Type::Text), |&at| columns[at].clone()));
            rows.project(columns[..width].iter().cloned().chain(hidden).collect())
        };
        let rows = match is_changed {
            true => Operator::Union { inputs: branches.into_iter().map(aligned).collect() }.into(),
            false => input.clone(),
        };
        CarriedRows { rows, width, errors: slots.into_iter().zip(width..).collect(), is_changed }
    }

    /// A row whose count fails makes one doubtful row, whose number has the error.
    fn defer_series(&mut self, input: &Relation, count: usize, in_place: &InPlace) -> Option<DeferredRows> {
        let width = input.width();
        let in_place = in_place.iter().map(|&column| if column == width { count } else { column }).collect();
        let carried = self.carried(input, &in_place, true).if_any_error()?;
        let error = carried.error_of(Some(count));
        let mut columns = carried.rows.columns();
        if let Some(error) = &error {
            let one = Expr::Literal(1.into(), columns[count].ty());
            columns[count] = case(error.clone().test_null(), columns[count].clone(), one);
        }
        let rows = Relation::from(Operator::Series { input: carried.rows.clone().project(columns), count });
        let mut series = CarriedRows { rows, ..carried }.deferred();
        series.columns.push(series.rows.column(series.rows.width() - 1));
        if let Some(error) = error {
            series.spoil([width], &error);
            series.doubt(error);
        }
        Some(series)
    }
}

/// Whether the nearest operator that is not a filter or a projection may leave out rows that SQL need not compute.
fn excludes_rows(relation: &Relation) -> bool {
    match relation.operator() {
        Operator::Filter { input, .. } | Operator::Project { input, .. } => excludes_rows(input),
        Operator::Top { window, .. } => window.group.is_empty(),
        Operator::Frames { framing, .. } => is_as_of(framing),
        operator => matches!(operator, Operator::Join { .. } | Operator::Recursion { .. }),
    }
}
