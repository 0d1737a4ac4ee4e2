//! Takes out of a query the checks that a date or a timestamp is finite, which the binder puts in each difference and the like.
//!
//! A check can fail, and most of the planner's rules are only for expressions that cannot. So each is traced to the columns
//! from which an infinity could reach it. If there are none, as for an event time, it is dropped. In a materialized view it
//! otherwise becomes a *watch*: a filter beside the view's plan, which fails while such a column has that infinity in any
//! row. A view that tests for infinities or for failures itself keeps its checks, and so fails only for the rows that reach them.
//!
//! Invariant: a plan that is made from [`for_view`] also has the errors of [`watches`]. See `journal/infinity-and-nan.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Aggregate, Fold, Operator, Relation};
use deltaflow_model::{Code, Type, Value};
use deltaflow_scalar::infinity::{FUTURE, PAST, is_time};
use deltaflow_scalar::{Expr, Function};

const INFINITIES: [i64; 2] = [PAST, FUTURE];

/// The error of a watch. A plan does not depend on names, so the message can have none.
const MESSAGE: &str = "cannot compute with an infinite date or timestamp, and a column that the view computes with has one. \
    If the view leaves such rows out, say so with isfinite()";

/// The columns of tables and views from which an infinity can come, each as the position of that leaf among the query's
/// parts and a column of it. `None` says that it can also come from elsewhere.
type InfinitySources = Option<BTreeSet<(usize, usize)>>;
/// The sources of each of the [`INFINITIES`].
type TimeOrigin = [InfinitySources; 2];

/// The query without the checks that can never fail.
pub(crate) fn for_query(query: &Relation) -> Relation {
    without_checks(query, false).0
}

/// The query without the checks that can never fail, and without those for which its [`watches`] stand.
pub(crate) fn for_view(query: &Relation) -> Relation {
    without_checks(query, true).0
}

/// Relations without rows, which fail if the checks that [`for_view`] drops could have.
pub(crate) fn watches(catalog: &Catalog, query: &Relation) -> Vec<Relation> {
    let watched = without_checks(query, true).1;
    let parts = if watched.is_empty() { Vec::new() } else { query.parts() };
    let watch = |((leaf, column), mut infinities): ((usize, usize), BTreeSet<i64>)| {
        let rows = match parts[leaf].operator() {
            Operator::Table(table) => Relation::of_table(table),
            _ => {
                let inlined = catalog.without_views(parts[leaf]);
                let origin = &origins(&inlined.parts())[&inlined][column];
                infinities.retain(|&infinity| !is_impossible(&origin[usize::from(infinity == FUTURE)]));
                parts[leaf].clone()
            }
        };
        (!infinities.is_empty()).then(|| {
            let is_infinite = rows.column(column).is_among_infinities(infinities);
            let message = Expr::Literal(MESSAGE.into(), Type::Text);
            let if_infinite = Expr::Case(vec![(is_infinite.clone(), message)], Box::new(Expr::null(Type::Text)));
            let raise = Expr::Call(Function::Raise(Code::DatetimeOverflow), vec![if_infinite], Type::Bool);
            rows.filter(Expr::and([is_infinite, raise])).project(Vec::new())
        })
    };
    watched.into_iter().filter_map(watch).collect()
}

/// Drops the checks that cannot fail, and if it `may_watch`, those that a watch can stand for. Also returns the infinities
/// that each column of a leaf is to be watched for.
fn without_checks(query: &Relation, may_watch: bool) -> (Relation, BTreeMap<(usize, usize), BTreeSet<i64>>) {
    let parts = query.parts();
    let has = |test: &dyn Fn(&Expr) -> bool| parts.iter().flat_map(|it| it.operator().exprs()).any(|it| it.any(&test));
    let mut watched: BTreeMap<(usize, usize), BTreeSet<i64>> = BTreeMap::new();
    if !has(&|part| part.checked_time().is_some()) {
        return (query.clone(), watched);
    }
    let is_wary = |part: &Expr| {
        part.is_infinite_literal() || matches!(part, Expr::Call(Function::Failure | Function::OrNull, ..))
    };
    let may_watch = may_watch && !has(&is_wary);
    let origins = origins(&parts);
    let unchecked = query.rewrite(|part, mut operator| {
        let columns = columns_read_by(part, &origins);
        let mut is_unneeded = |time: &Expr| {
            let [Some(past), Some(future)] = origin_of(time, &columns) else { return false };
            let is_finite = past.is_empty() && future.is_empty();
            for (infinity, sources) in INFINITIES.into_iter().zip([past, future]).filter(|_| may_watch) {
                sources.into_iter().for_each(|source| _ = watched.entry(source).or_default().insert(infinity));
            }
            is_finite || may_watch
        };
        operator.exprs_mut().into_iter().for_each(|expr| expr.drop_finite_checks(&mut is_unneeded));
        operator.into()
    });
    (unchecked, watched)
}

/// The origin of each column of each of a query's `parts`.
fn origins<'a>(parts: &[&'a Relation]) -> HashMap<&'a Relation, Vec<TimeOrigin>> {
    let mut origins: HashMap<&Relation, Vec<TimeOrigin>> = HashMap::new();
    for (position, &part) in parts.iter().enumerate() {
        let read = columns_read_by(part, &origins);
        let of_column = |(column, &ty): (usize, &Type)| {
            let own = || INFINITIES.map(|_| Some(BTreeSet::from([(position, column)])));
            match part.operator() {
                _ if !is_time(ty) => finite(),
                Operator::Table(table) if table.event_time == Some(column) && !table.has_gained_event_time => finite(),
                Operator::Table(_) | Operator::View { .. } => own(),
                Operator::Constant { rows, .. } => INFINITIES
                    .map(|infinity| rows.iter().all(|row| row[column] != Value::Word(infinity)).then(BTreeSet::new)),
                Operator::Project { exprs, .. } => origin_of(&exprs[column], &read),
                Operator::Aggregate { keys, aggregates, .. } => match keys.get(column) {
                    Some(&key) => read[key].clone(),
                    None => of_aggregate(&aggregates[column - keys.len()], &read),
                },
                Operator::Frames { framing, .. } if column >= read.len() => {
                    match framing.calls[column - read.len()].fold {
                        Fold::Least(of) | Fold::Greatest(of) => read[of].clone(),
                        Fold::Nth { column: of, .. } | Fold::Last { column: of, .. } => read[of].clone(),
                        Fold::Sum(_) | Fold::Place | Fold::DensePlace => unknown(),
                    }
                }
                Operator::Union { inputs } => either(inputs.iter().map(|input| &origins[input][column])),
                Operator::Recursion { .. } => unknown(),
                _ => read[column].clone(),
            }
        };
        let columns = part.types().iter().enumerate().map(of_column).collect();
        origins.insert(part, columns);
    }
    origins
}

/// The origins of the columns that the expressions of `part` read.
fn columns_read_by(part: &Relation, origins: &HashMap<&Relation, Vec<TimeOrigin>>) -> Vec<TimeOrigin> {
    match part.operator() {
        Operator::Recursion { seed, edges, .. } => [vec![unknown(); seed.width()], origins[edges].clone()].concat(),
        Operator::Join { left, right, .. } => [&origins[left][..], &origins[right]].concat(),
        operator => operator.inputs().first().map_or_else(Vec::new, |&input| origins[input].clone()),
    }
}

/// An aggregate whose result is a time gives one of its arguments.
fn of_aggregate(call: &Aggregate, columns: &[TimeOrigin]) -> TimeOrigin {
    if is_time(call.argument.ty()) { origin_of(&call.argument, columns) } else { unknown() }
}

fn origin_of(time: &Expr, columns: &[TimeOrigin]) -> TimeOrigin {
    [0, 1].map(|at| union(time.sources_of(INFINITIES[at])?.into_iter().map(|column| &columns[column][at])))
}

fn either<'a>(origins: impl Iterator<Item = &'a TimeOrigin> + Clone) -> TimeOrigin {
    [0, 1].map(|at| union(origins.clone().map(|origin| &origin[at])))
}

fn union<'a>(all: impl Iterator<Item = &'a InfinitySources>) -> InfinitySources {
    Some(all.map(Option::as_ref).collect::<Option<Vec<_>>>()?.into_iter().flatten().copied().collect())
}

fn is_impossible(sources: &InfinitySources) -> bool {
    sources.as_ref().is_some_and(BTreeSet::is_empty)
}

fn finite() -> TimeOrigin {
    [Some(BTreeSet::new()), Some(BTreeSet::new())]
}

fn unknown() -> TimeOrigin {
    [None, None]
}
