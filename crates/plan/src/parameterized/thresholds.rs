//! Rewrites views that differ by a bound or by a `LIMIT`, so that they share the nodes that see all the rows.
//!
//! With the bounds `delay > 5`, `delay > 15` and `delay > 30`, a row's *band* is the number of bounds that it passes.
//! The rows are aggregated once, by their keys and their band. Each partial result is then repeated for each bound up
//! to its band, and a view adds up the copies for its own. The views then differ only in a literal that they compare
//! with `=`, so they become one parameterized plan.
//!
//! With `LIMIT 5`, `LIMIT 10` and `LIMIT 50`, each view takes its rows from one shared top 50.
//!
//! Invariant: a rewritten query has the same answer and errors as the original, whatever the other views are. See
//! `journal/shared-expressions-and-thresholds.md`.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_ir::{Aggregate, AggregateFunction, Operator, QueryTemplate, Relation, SharedThresholds};
use deltaflow_model::{Type, Value};
use deltaflow_scalar::{Coercion, Comparison, Expr, Function};
use itertools::Itertools;

use super::{MIN_INSTANCES, template_of};
use crate::exprs::can_fail;

/// The most thresholds of one query that are considered. Each costs a rewrite of the whole query.
const MAX_SITES: usize = 8;
/// The most values that share one plan. A row is compared with each bound, and a partial result is copied for each.
const MAX_VALUES: usize = 64;
/// The most memory that a shared bound may take. Each view's query gets a copy of it for each value, which with this
/// limit comes to 16 MiB at most. The minutes between two timestamps, compared with a literal, take under 1 KiB.
const MAX_BOUND_BYTES: usize = 4096;

/// A bound below an aggregation, or a `LIMIT`.
struct ThresholdSite<'a> {
    /// The `Aggregate` or the `Top`.
    part: &'a Relation,
    /// For a bound, the filter that has it and its position among the filter's terms.
    term: Option<(&'a Relation, usize)>,
    value: Value,
}

/// One of a view's thresholds, and what is needed to compare it with those of other views.
struct ViewThreshold {
    view: usize,
    value: Value,
    /// The literals that the view compares with `=`.
    literals: Vec<Value>,
}

/// Decides for each of the prepared `queries` which thresholds it shares, if any.
///
/// A plan's nodes depend on all its values, so queries share if they are created together, or if one of the `older`
/// plans already has their value.
pub(crate) fn choose_thresholds(queries: &[&Relation], older: &[&SharedThresholds]) -> Vec<Option<SharedThresholds>> {
    let mut groups: BTreeMap<(usize, u128), Vec<ViewThreshold>> = BTreeMap::new();
    for (view, query) in queries.iter().enumerate() {
        for (at, site) in sites(query).into_iter().enumerate() {
            let QueryTemplate { shape, literals } = template_of(&site.rewrite(query, &Value::Null, &[Value::Null]));
            groups.entry((at, shape)).or_default().push(ViewThreshold { view, value: site.value, literals });
        }
    }
    let mut chosen = vec![None; queries.len()];
    for ((site, outline), mut members) in groups {
        let relatives = older.iter().filter(|old| old.site == site && old.outline == outline);
        for member in &members {
            let served = relatives.clone().find(|old| old.values.contains(&member.value));
            chosen[member.view] = chosen[member.view].take().or(served.map(|&old| old.clone()));
        }
        members.retain(|member| chosen[member.view].is_none());

        // Where other literals differ too, the plan computes every combination. That is no waste only for a threshold
        // whose views would have a parameterized plan of their own anyway.
        if !members.iter().map(|member| &member.literals).all_equal() {
            let counts = members.iter().map(|member| member.value.clone()).counts();
            members.retain(|member| counts[&member.value] >= MIN_INSTANCES);
        }
        let values = Vec::from_iter(members.iter().map(|member| member.value.clone()).collect::<BTreeSet<_>>());
        for values in values.chunks(MAX_VALUES).filter(|values| values.len() >= MIN_INSTANCES) {
            for member in members.iter().filter(|member| values.contains(&member.value)) {
                chosen[member.view] = Some(SharedThresholds { outline, site, values: values.to_vec() });
            }
        }
    }
    chosen
}

/// Rewrites a prepared query to share `thresholds`. Returns `None` if the query's own threshold is not among them.
pub(crate) fn with_thresholds(query: &Relation, thresholds: &SharedThresholds) -> Option<Relation> {
    let site = sites(query).into_iter().nth(thresholds.site)?;
    thresholds.values.contains(&site.value).then(|| site.rewrite(query, &site.value, &thresholds.values))
}

fn sites(query: &Relation) -> Vec<ThresholdSite<'_>> {
    let of_part = |part| match Relation::operator(part) {
        &Operator::Top { offset: 0, limit: Some(limit @ 1..), .. } if let Ok(limit) = i64::try_from(limit) => {
            vec![ThresholdSite { part, term: None, value: limit.into() }]
        }
        // The shared aggregation sees rows that some views exclude, so nothing in it may fail.
        Operator::Aggregate { input, aggregates, .. } if aggregates.iter().all(can_merge) => {
            let bounds = bounds_below(part, input);
            if bounds.is_empty() || can_fail(part) { Vec::new() } else { bounds }
        }
        _ => Vec::new(),
    };
    query.parts().into_iter().flat_map(of_part).take(MAX_SITES).collect()
}

/// The bounds among the filters from `input` down to the first operator that is neither a filter nor a projection.
fn bounds_below<'a>(part: &'a Relation, mut input: &'a Relation) -> Vec<ThresholdSite<'a>> {
    let mut bounds = Vec::new();
    loop {
        input = match input.operator() {
            Operator::Project { input, .. } => input,
            Operator::Filter { input: below, predicate } => {
                for (at, term) in predicate.clone().conjuncts().iter().enumerate() {
                    let site = |(_, _, value, _)| ThresholdSite { part, term: Some((input, at)), value };
                    bounds.extend(as_bound(term).map(site));
                }
                below
            }
            _ => return bounds,
        };
    }
}

/// The parts of a `term` such as `key > literal`: the key, the comparison, and the literal's value and type.
fn as_bound(term: &Expr) -> Option<(&Expr, Comparison, Value, Type)> {
    let Expr::Call(Function::Compare(comparison), sides, _) = term else { return None };
    let (key, comparison, value, ty) = match &sides[..] {
        [key, Expr::Literal(value, ty)] => (key, *comparison, value, ty),
        [Expr::Literal(value, ty), key] => (key, comparison.flipped(), value, ty),
        _ => return None,
    };
    let is_bound = !matches!(comparison, Comparison::Eq | Comparison::Ne) && *value != Value::Null;
    let mut bytes = term.literal_bytes();
    term.visit(&mut |_| bytes += size_of::<Expr>());
    (is_bound && bytes <= MAX_BOUND_BYTES && !key.mentions_now()).then(|| (key, comparison, value.clone(), *ty))
}

impl ThresholdSite<'_> {
    /// Rewrites `query` for the threshold `own`, which is one of the ascending `values`.
    fn rewrite(&self, query: &Relation, own: &Value, values: &[Value]) -> Relation {
        let replacement = match (self.part.operator(), self.term) {
            (Operator::Aggregate { input, keys, aggregates }, Some((filter, term))) => {
                let (banded, number) = with_band(input, filter, term, own, values);
                aggregate_by_band(banded, keys, aggregates, number)
            }
            (Operator::Top { input, window, .. }, _) => {
                let top = |input: Relation, limit: &Value| {
                    let limit = if let Value::Word(limit) = limit { Some(limit.unsigned_abs()) } else { None };
                    Relation::from(Operator::Top { input, window: window.clone(), offset: 0, limit })
                };
                let largest = &values[values.len() - 1];
                let shared = top(input.clone(), largest);
                if own == largest { shared } else { top(shared, own) }
            }
            _ => unreachable!("a threshold belongs to an aggregation or a top-k"),
        };
        query.rewrite(|part, operator| if part == self.part { replacement.clone() } else { operator.into() })
    }
}

/// Loosens the bound at position `term` of `filter`, which is at or below `relation`, to the loosest of `values`, and
/// appends each row's band. Also returns the least band that passes the bound `own`.
fn with_band(relation: &Relation, filter: &Relation, term: usize, own: &Value, values: &[Value]) -> (Relation, i64) {
    match relation.operator() {
        Operator::Filter { input, predicate } if relation == filter => {
            let mut terms = predicate.clone().conjuncts();
            let (key, comparison, _, ty) = as_bound(&terms[term]).expect("the site is a bound");
            let mut loosest_first = Vec::from_iter(values);
            if matches!(comparison, Comparison::Lt | Comparison::Le) {
                loosest_first.reverse();
            }
            let passes = |value: &Value| key.clone().compare(comparison, Expr::Literal(value.clone(), ty));
            let bands = (1..).zip(&loosest_first).skip(1).map(|(band, value)| (passes(value), Expr::bigint(band)));
            let band = Expr::Case(bands.collect_vec().into_iter().rev().collect(), Box::new(Expr::bigint(1)));
            let number = 1 + loosest_first.iter().position(|&value| value == own).expect("it is among the values");
            terms[term] = passes(loosest_first[0]);
            (input.clone().filter(Expr::and(terms)).extend([band]), number as i64)
        }
        Operator::Filter { input, predicate } => {
            let (banded, number) = with_band(input, filter, term, own, values);
            (banded.filter(predicate.clone()), number)
        }
        Operator::Project { input, exprs } => {
            let (banded, number) = with_band(input, filter, term, own, values);
            let exprs = exprs.iter().cloned().chain([banded.column(input.width())]).collect();
            (banded.project(exprs), number)
        }
        _ => unreachable!("only filters and projections lie above the site"),
    }
}

/// Whether the results of `call` for several bands give its exact result for them all.
fn can_merge(call: &Aggregate) -> bool {
    use AggregateFunction::*;
    match call.function {
        Min | Max | BoolAnd | BoolOr => true,
        Count | Total => !call.distinct,
        Sum | Avg => {
            !call.distinct && matches!(call.argument.ty(), Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_))
        }
        List | Percentile(_) | Mode { .. } => false,
    }
}

/// Aggregates the rows of `banded` whose last column is at least `number`, by way of a partial result for each band.
fn aggregate_by_band(banded: Relation, keys: &[usize], calls: &[Aggregate], number: i64) -> Relation {
    use AggregateFunction::*;
    // An average is the quotient of two partial results, and every other call is its own.
    let partial_calls = |call: &Aggregate| match call.function {
        Avg => {
            let exact = match call.argument.ty() {
                Type::Numeric(_) => call.argument.clone(),
                _ => call.argument.clone().cast(Type::Int8, Coercion::Implicit).expect("it is an integer"),
            };
            vec![
                Aggregate { function: Sum, argument: exact, ..call.clone() },
                Aggregate { function: Count, ..call.clone() },
            ]
        }
        _ => vec![call.clone()],
    };
    let partials = calls.iter().flat_map(partial_calls).collect_vec();
    let band = banded.width() - 1;
    let by_band = banded.aggregate(keys.iter().copied().chain([band]).collect(), partials.clone());

    // Copy each partial result for the bounds that its band passes, and keep the copies for this one.
    let copies = Relation::from(Operator::Series { input: by_band, count: keys.len() });
    let is_wanted = copies.column(copies.width() - 1).compare(Comparison::Eq, Expr::bigint(number));
    let wanted = copies.filter(is_wanted);

    // Merge the partial results. A sum whose scale is known needs no search for the greatest scale.
    let merge = |(partial, column): (&Aggregate, usize)| {
        let value = wanted.column(column);
        match (partial.function, partial.argument.ty()) {
            (Count | Total, _) | (Sum, Type::Int2 | Type::Int4) => Aggregate::new(Total, value),
            (Sum, Type::Int8) => Aggregate::new(Sum, value.with_scale(Expr::bigint(0))),
            (Sum, Type::Numeric(Some((_, scale)))) => Aggregate::new(Sum, value.with_scale(Expr::bigint(scale.into()))),
            (function, _) => Aggregate::new(function, value),
        }
    };
    let merges = partials.iter().zip(keys.len() + 1..).map(merge).collect();
    let merged = wanted.aggregate((0..keys.len()).collect(), merges);
    let mut columns = merged.columns().into_iter();
    let mut results = columns.by_ref().take(keys.len()).collect_vec();
    for call in calls {
        let mut next = || columns.next().expect("each partial result has a column");
        results.push(match call.function {
            Count => Expr::Coalesce(vec![next(), Expr::bigint(0)]),
            Avg => next().mean(next()),
            _ => next(),
        });
    }
    merged.project(results)
}
