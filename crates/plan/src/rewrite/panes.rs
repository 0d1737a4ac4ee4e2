//! Aggregates hopping windows by *panes*, the stretches of time between the starts of two windows.
//!
//! `HOP` is bound as a union with one branch for each window that a row is in. All the rows of a pane are in the same
//! windows. So the rows are grouped by pane first, and only those groups are copied. Sums of sums and extremes of
//! extremes are exact, since no measure rounds.
//!
//! A `DISTINCT` value must count once in a window, however many panes have it. It counts in the first of those, which
//! is the one whose previous pane with that value starts before the window does.

use deltaflow_ir::{Aggregate, AggregateFunction, Edge, Fold, Framed, Framing, Operator, Relation};
use deltaflow_model::SortKey;
use deltaflow_scalar::{Comparison, Expr, Function, Map, TimeFunction};
use itertools::Itertools;

use super::sides::{SideSplit, down_to_source, filtered, inline_small};
use crate::exprs::{as_column, can_fail, conjuncts, inline, inline_map, intern};

/// The fewest windows of a row for which panes pay. A changed group is two updates, so with fewer they may add work.
const MIN_WINDOWS: usize = 3;

/// A request of some hopping windows, divided into the work before and after the rows are copied.
pub(crate) struct HopPanes {
    /// The rows that the windows are over.
    pub(crate) rows: Relation,
    /// Computes the pane, further keys and then the aggregates' arguments from the `rows`.
    pub(crate) before: Map,
    /// The start and the end of each window, from the pane in column 0.
    windows: Vec<[Expr; 2]>,
    /// Computes what was requested from a window's start and end, followed by the columns of `before`.
    after: Map,
}

impl HopPanes {
    /// Divides the `request` of `relation`, whose last columns are so many `arguments` of aggregates.
    pub(crate) fn of(relation: &Relation, request: &Map, arguments: usize) -> Option<Self> {
        // Find the union, and restate the request over it.
        let above = down_to_source(relation);
        let (rows, pane, windows) = hopping_windows(above.clone().last()?)?;
        let mut request = request.clone();
        for part in above {
            match part.operator() {
                Operator::Filter { predicate, .. } => request.filter.push(predicate.clone()),
                Operator::Project { exprs, .. } => {
                    request.filter = inline_small(&request.filter, exprs)?;
                    request.project = inline_small(&request.project, exprs)?;
                }
                _ => {}
            }
        }

        // The row's own columns are the left side, and the bounds of its window are the right side.
        let split = SideSplit(rows.width());
        let arguments = request.project.split_off(request.project.len() - arguments);
        let (filter, of_windows): (Vec<Expr>, _) =
            conjuncts(request.filter).into_iter().partition(|it| split.is_left(it));
        let mut after = Map { filter: of_windows, project: request.project };

        // A row must not fail if the filter rejects all its windows, nor in a branch that its windows do not take.
        let mut computed = filter.iter().chain(&arguments).chain(&after.filter).chain(&after.project);
        let is_always_computed = |expr: &Expr| after.filter.is_empty() && !split.is_mixed(expr);
        let is_safe = computed.all(|expr| is_always_computed(expr) || !expr.can_fail())
            && (after.filter.is_empty() || !can_fail(rows));
        if !is_safe || !arguments.iter().all(|argument| split.is_left(argument)) {
            return None;
        }
        let mut keys = vec![pane];
        after.filter.iter_mut().chain(&mut after.project).for_each(|expr| extract_keys(expr, split, &mut keys));
        Some(Self { rows: rows.clone(), before: Map { filter, project: [keys, arguments].concat() }, windows, after })
    }

    /// For each window, the map that gives what was requested from the `groups`' columns, which are like those of `before`.
    pub(crate) fn for_each_window(&self, groups: &[Expr], arguments: usize) -> Vec<Map> {
        let of_window = |bounds: &[Expr; 2]| {
            let mut map = inline_map(&self.after, &[bounds, groups].concat());
            map.project.extend_from_slice(&groups[groups.len() - arguments..]);
            map
        };
        self.windows.iter().map(of_window).collect()
    }
}

/// Rewrites the `count(DISTINCT x)` of hopping windows as a plain count, which is then lowered by panes.
pub(super) fn count_first_panes(input: &Relation, keys: &[usize], calls: &[Aggregate]) -> Option<Relation> {
    let call = calls.iter().exactly_one().ok().filter(|it| it.distinct && it.function == AggregateFunction::Count)?;
    let project = keys.iter().map(|&key| input.column(key)).chain([call.filtered_argument().canonical()]).collect();
    let HopPanes { rows, before, windows, after } = HopPanes::of(input, &Map { filter: Vec::new(), project }, 1)?;
    let is_by_window = after.project.iter().any(|key| matches!(key, Expr::Column(0 | 1, _)));
    // A group must have one value of each key, or else a value would count once for each.
    let is_grouped = |key: usize| after.project.iter().any(|column| as_column(column) == Some(2 + key));
    // A value's first pane stands for its later ones, so nothing may tell the panes apart.
    let reads_pane = after.filter.iter().chain(&after.project).any(|expr| expr.columns().contains(&2));
    (is_by_window && !reads_pane && (1..before.project.len() - 1).all(is_grouped)).then_some(())?;

    // Append to each distinct value of each pane the previous pane that has it.
    let width = before.project.len();
    let mut pane = before.project[0].clone();
    let values = filtered(rows, Expr::and(before.filter)).project(before.project).distinct();
    let previous = Framed { fold: Fold::Nth { column: 0, index: 0 }, start: Edge::Rows(-1), end: Edge::Rows(-1) };
    let values = values.framed(Framing {
        group: (1..width).collect(),
        order: vec![SortKey::ascending(0)],
        calls: vec![previous],
    });

    // Copy them for their windows, in the form that the binder gives.
    *pane.children_mut().nth(1)? = values.column(0);
    let in_window =
        |bounds: &[Expr; 2]| values.clone().extend(bounds.iter().map(|it| inline(it, std::slice::from_ref(&pane))));
    let copies = Relation::from(Operator::Union { inputs: windows.iter().map(in_window).collect() });
    let mut columns = copies.columns();
    columns.rotate_right(2);
    let Map { mut filter, mut project } = inline_map(&after, &columns);

    // The previous pane is a key of the panes' groups, so all those before the earliest window are made one.
    let long_ago = inline(&windows.last()?[0], &[values.column(0)]).shift(Expr::bigint(-1));
    let previous = Expr::Call(Function::Greatest, vec![values.column(width), long_ago], pane.ty());
    filter.push(previous.compare(Comparison::Lt, columns[0].clone()));
    project.push(values.column(width - 1));
    let counted = copies.filter(Expr::and(filter)).project(project);
    let count = Aggregate::new(AggregateFunction::Count, counted.column(keys.len()));
    Some(counted.aggregate((0..keys.len()).collect(), vec![count]))
}

/// Reads `union` as the copies of some rows for windows that are a whole number of panes long. Returns those rows, a
/// row's pane, and the bounds of its windows over that pane. Each window starts and ends before the previous one does.
pub(super) fn hopping_windows(union: &Relation) -> Option<(&Relation, Expr, Vec<[Expr; 2]>)> {
    let Operator::Union { inputs } = union.operator() else { return None };
    let Operator::Project { input: rows, exprs } = inputs[0].operator() else { return None };
    let pane @ Expr::Call(Function::Time(TimeFunction::DateBin), _, ty) = exprs.get(rows.width())? else { return None };
    let is_fixed = pane.children().step_by(2).all(|operand| matches!(operand, Expr::Literal(..)));
    let offset = |bound: &Expr| match bound {
        Expr::Call(Function::Add, operands, _) if operands[0] == *pane => {
            operands[1].as_interval().filter(|it| it.months == 0).map(|it| it.span())
        }
        _ => (bound == pane).then_some(0),
    };
    let mut offsets = Vec::new();
    let window = |branch: &Relation| {
        let Operator::Project { input, exprs } = branch.operator() else { return None };
        let [start, end] = exprs.strip_prefix(&rows.columns()[..]).filter(|_| input == rows)? else { return None };
        offsets.push([offset(start)?, offset(end)?]);
        Some([start, end].map(Expr::clone).map(|mut bound| {
            bound.rewrite(&mut |part| _ = (part == pane).then(|| *part = Expr::Column(0, *ty)));
            bound
        }))
    };
    let windows = inputs.iter().map(window).collect::<Option<Vec<_>>>()?;
    let go_back = offsets.iter().tuple_windows().all(|(this, next)| next[0] < this[0] && next[1] < this[1]);
    (is_fixed && go_back && windows.len() >= MIN_WINDOWS).then(|| (rows, pane.clone(), windows))
}

/// Moves the largest parts of `expr` that read only the row to `keys`, and makes `expr` read a window and those keys.
fn extract_keys(expr: &mut Expr, split: SideSplit, keys: &mut Vec<Expr>) {
    if split.is_right(expr) {
        *expr = split.on_right(expr);
    } else if split.is_mixed(expr) {
        expr.children_mut().for_each(|child| extract_keys(child, split, keys));
    } else if !expr.columns().is_empty() {
        *expr = Expr::Column(2 + intern(keys, expr.clone()), expr.ty());
    }
}
