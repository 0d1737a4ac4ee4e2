//! Gives each row the windows of time that it falls in. A window includes its start and not its end.

use deltaflow_ir::{Aggregate, AggregateFunction, Edge, Operator};
use deltaflow_model::{Result, SortKey, Type, Value};
use deltaflow_scalar::{Comparison, Expr};

use super::window::{AnalyticCall, FrameBound, Over};
use super::{LogicalRows, Variable};

/// Copies each row for every window that contains it. The windows have one `size` and start at each multiple of
/// `slide`, both in microseconds.
///
/// For example, with a slide of 10 and a size of 25, a row at time 47 is in the windows that start at 40 and 30. The
/// one that starts at 20 has ended.
pub(crate) fn fixed(
    rows: LogicalRows,
    time: &Expr,
    slide: i64,
    size: i64,
    bounds: [Variable; 2],
) -> Result<LogicalRows> {
    debug_assert!(slide > 0 && size > 0, "the lengths of windows are positive");
    let rows = rows.filter(!time.clone().test_null());
    let latest = period_start(time, slide)?;
    let mut inputs = Vec::new();
    for earlier in (0..size).step_by(slide as usize) {
        let [start, end] = [later(&latest, -earlier)?, later(&latest, size - earlier)?];
        let has_not_ended = (size - earlier < slide).then(|| time.clone().compare(Comparison::Lt, end.clone()));
        let rows = rows.clone().filter(Expr::and(has_not_ended));
        inputs.push(rows.project(rows.relation.columns().into_iter().chain([start, end])));
    }
    let relation = if inputs.len() == 1 { inputs.remove(0) } else { Operator::Union { inputs }.into() };
    Ok(LogicalRows { relation, variables: [&rows.variables[..], &bounds].concat() })
}

/// Adds session windows: runs of rows with the same `keys` that end once no row has come for `gap` microseconds.
///
/// For example, with a gap of 5, rows at times 1, 3 and 10 form the sessions from 1 to 8 and from 10 to 15.
pub(crate) fn sessions(
    rows: LogicalRows,
    time: &Expr,
    gap: i64,
    keys: Vec<Expr>,
    [start, end]: [Variable; 2],
) -> Result<LogicalRows> {
    let rows = rows.filter(!time.clone().test_null());
    let ty = time.ty();
    let width = rows.variables.len();
    let greatest = |value| Aggregate::new(AggregateFunction::Max, value);
    let mut over = Over { partition: keys, order: vec![(time.clone(), SortKey::ascending(0))] };

    // A row opens a session unless the previous row is less than `gap` earlier. For now, `end` names that row's time.
    let rows =
        over.add(rows, &[(end, AnalyticCall::Pick(time.clone(), Some(0), [Edge::Rows(-1); 2].map(FrameBound::Fixed)))]);
    let continues = time.clone().compare(Comparison::Lt, later(&end.read(ty), gap)?);
    let opening = Expr::Case(vec![(continues, Expr::null(ty))], Box::new(time.clone()));
    // The session starts at the latest opening so far, and ends `gap` after the last row that has the same start.
    let so_far = [Edge::Unbounded, Edge::Ties(0)].map(FrameBound::Fixed);
    let mut rows = over.add(rows, &[(start, AnalyticCall::Aggregate(greatest(opening), so_far))]);
    rows.variables.remove(width);
    rows.relation = rows.relation.select((0..width).chain([width + 1]));

    over.partition.push(start.read(ty));
    Ok(over.add_totals(rows.clone(), &rows, vec![(end, greatest(later(time, gap)?))]))
}

/// The last multiple of so many microseconds since the epoch that is no later than `time`.
pub(crate) fn period_start(time: &Expr, micros: i64) -> Result<Expr> {
    Expr::call("date_bin", vec![span(micros)?, time.clone(), Expr::Literal(Value::Word(0), time.ty())])
}

/// Adds a constant number of microseconds to a timestamp.
pub(crate) fn later(time: &Expr, micros: i64) -> Result<Expr> {
    if micros == 0 { Ok(time.clone()) } else { Expr::call("+", vec![time.clone(), span(micros)?]) }
}

fn span(micros: i64) -> Result<Expr> {
    Expr::parse(&format!("{micros} microseconds"), Type::Interval)
}
