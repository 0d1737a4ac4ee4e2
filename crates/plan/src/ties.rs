//! Decides how a ranking breaks its ties. A *ranking* is a `Top`, a `Number` or a `Frames`.
//!
//! Invariant: ties are broken by all the columns of the ranking's input, from left to right, whichever of them a reader
//! wants. The choice among ties then depends on the rows alone, so every copy of a ranking and every plan makes the same.
//!
//! A column that can fail, reads `now()` or is costly must not be computed just to break ties. [`postpone_columns`]
//! moves it above the ranking, and the values that it is computed from break ties in its place.

use std::collections::{BTreeSet, HashMap};

use deltaflow_ir::{JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::Expr;

use crate::exprs::{as_column, inline, intern};
use crate::lower::is_unique_on;
use crate::rewrite::order_without_clock;

/// A column with more terms than this is not postponed any further, since inlining can double it at each step.
pub(crate) const MAX_TERMS: usize = 500;

/// A relation, restated as `rows.project(columns)`.
#[derive(Clone)]
struct PostponedColumns {
    rows: Relation,
    columns: Vec<Expr>,
}

/// The parts of a query that have a column which [`is_postponed`], each with those columns computed last.
#[derive(Default)]
struct Postponer(HashMap<Relation, PostponedColumns>);

/// Computes each column that [`is_postponed`] after the rankings that only pass it along. It must be called
/// before `now()` is replaced, so that a query breaks ties in the same way as a view.
///
/// `SELECT id, now() - at ... ORDER BY score LIMIT 10` then ranks `(id, at, score)`, and subtracts for ten rows.
pub(crate) fn postpone_columns(relation: &Relation) -> Relation {
    let may_change = |operator: &Operator| needs_postponing(operator) || matches!(operator, Operator::Number { .. });
    if !relation.parts().into_iter().any(|part| may_change(part.operator())) {
        return relation.clone();
    }
    let mut postponer = Postponer::default();
    relation.rewrite(|_, operator| {
        let part = postponer.ranking(&operator).unwrap_or_else(|| operator.into());
        postponer.note(&part);
        part
    })
}

/// The columns of `input` that must break the ties of a ranking by `keys`, for a reader of the columns `read`.
///
/// Those after the last one that is read are left out, since they only choose among rows that look alike to the reader.
/// So are those after a unique key, and those that are computed from earlier ones.
pub(crate) fn tie_breakers(mut input: &Relation, keys: &BTreeSet<usize>, read: &BTreeSet<usize>) -> Vec<usize> {
    while let Operator::Top { input: below, .. } = input.operator() {
        input = below;
    }
    // If a column is computed from earlier ones, this gives the end of the shortest prefix that determines it.
    let determined_by = |column: usize| {
        let Operator::Project { exprs, .. } = input.operator() else { return None };
        let position = |operand| exprs[..column].iter().position(|expr| as_column(expr) == Some(operand));
        let positions: Vec<usize> = exprs[column].columns().into_iter().map(position).collect::<Option<_>>()?;
        Some(positions.into_iter().filter(|at| !keys.contains(at)).max().map_or(0, |last| last + 1))
    };
    let read = read.range(..input.width()).filter(|column| !keys.contains(column));
    let end = read.map(|&column| determined_by(column).unwrap_or(column)).max();
    let mut columns = Vec::from_iter(0..end.unwrap_or(0));
    let leaves_ties = |&end: &usize| !is_unique_on(input, &keys.iter().copied().chain(0..end).collect());
    columns.truncate(columns.partition_point(leaves_ties));
    columns.retain(|&column| determined_by(column).is_none());
    columns
}

/// Whether `operator` is a ranking that drops rows or tells tied rows apart.
fn needs_postponing(operator: &Operator) -> bool {
    match operator {
        Operator::Top { .. } => true,
        Operator::Number { window, .. } => window.ranking == Ranking::RowNumber,
        Operator::Frames { framing, .. } => framing.tells_ties_apart(),
        _ => false,
    }
}

/// If the ranking `operator` sorts by an age, makes it sort by the time instead, which is added to its input's `columns`.
fn sorted_without_clock(operator: &Operator, columns: &mut Vec<Expr>) -> Option<Operator> {
    let mut operator = matches!(operator, Operator::Top { .. } | Operator::Number { .. }).then(|| operator.clone())?;
    let (Operator::Top { window, .. } | Operator::Number { window, .. }) = &mut operator else { return None };
    let width = columns.len();
    for key in &mut window.order {
        if let Some((time, is_reversed)) = order_without_clock(&columns[key.column]) {
            *key = SortKey { column: columns.len(), descending: key.descending != is_reversed, ..*key };
            columns.push(time.clone().canonical());
        }
    }
    (columns.len() > width).then_some(operator)
}

impl Postponer {
    /// The ranking `operator` with the postponed columns of its input above it, or `None` if there are none to move.
    fn ranking(&self, operator: &Operator) -> Option<Relation> {
        let input = *operator.inputs().first()?;
        let PostponedColumns { rows, mut columns } = self.0.get(input)?.clone();
        let by_time = sorted_without_clock(operator, &mut columns);
        let operator = by_time.as_ref().or(needs_postponing(operator).then_some(operator))?;
        let (keys, arguments) = match operator {
            Operator::Top { window, .. } | Operator::Number { window, .. } => (window.keys(), Vec::new()),
            Operator::Frames { framing, .. } => (framing.keys(), framing.columns()),
            _ => return None,
        };
        if columns.iter().enumerate().all(|(at, expr)| keys.contains(&at) || !is_postponed(expr)) {
            return None;
        }

        // The ranking needs its keys whole. The arguments of window functions follow the values that they read.
        let mut stored = Vec::new();
        for (at, expr) in columns.iter_mut().enumerate() {
            if keys.contains(&at) || as_column(expr).is_some() {
                *expr = Expr::Column(intern(&mut stored, expr.clone()), expr.ty());
            } else {
                store_operands(expr, &mut stored);
            }
        }
        let mut ranked = rows.project(stored);
        let mut extended = ranked.columns();
        let positions: HashMap<usize, usize> =
            keys.iter().chain(&arguments).map(|&at| (at, intern(&mut extended, columns[at].clone()))).collect();
        if extended.len() > ranked.width() {
            ranked = ranked.project(extended);
        }

        let width = ranked.width();
        let mut moved = operator.map_inputs(|_| ranked.clone());
        match &mut moved {
            Operator::Top { window: Window { group, order, .. }, .. }
            | Operator::Number { window: Window { group, order, .. }, .. } => {
                let order = order.iter_mut().map(|key| &mut key.column);
                group.iter_mut().chain(order).for_each(|column| *column = positions[column]);
            }
            Operator::Frames { framing, .. } => *framing = framing.remap(|column| positions[&column]),
            _ => unreachable!("it is a ranking"),
        }
        let moved = Relation::from(moved);
        columns.truncate(input.width());
        columns.extend(moved.columns().split_off(width));
        Some(moved.project(columns))
    }

    /// Records the columns of `part` that can be postponed, given those of its inputs.
    fn note(&mut self, part: &Relation) {
        let has_any = |input: &Relation| self.0.contains_key(input);
        let whole = |input: &Relation| PostponedColumns { rows: input.clone(), columns: input.columns() };
        let of = |input: &Relation| self.0.get(input).cloned().unwrap_or_else(|| whole(input));
        let (rows, mut columns) = match part.operator() {
            Operator::Project { input, exprs } if has_any(input) || exprs.iter().any(is_postponed) => {
                let input = of(input);
                (input.rows, exprs.iter().map(|expr| inline(expr, &input.columns)).collect())
            }
            Operator::Filter { input, predicate } if has_any(input) => {
                let input = of(input);
                (input.rows.filter(inline(predicate, &input.columns)), input.columns)
            }
            Operator::Join { left, right, kind, on }
                if has_any(left) && *kind != JoinType::Full || has_any(right) && *kind == JoinType::Inner =>
            {
                // A column of a side that is padded with nulls has to be computed before the padding.
                let left = of(left);
                let right = if *kind == JoinType::Inner { of(right) } else { whole(right) };
                let of_right = right.columns.into_iter().map(|expr| expr.remap(|at| left.rows.width() + at));
                let mut columns = Vec::from_iter(left.columns.into_iter().chain(of_right));
                let on = inline(on, &columns);
                columns.truncate(part.width());
                (left.rows.join(right.rows, *kind, on), columns)
            }
            _ => return,
        };
        if columns.iter().any(is_postponed) && columns.iter().all(|expr| terms(expr) <= MAX_TERMS) {
            let mut stored = Vec::new();
            columns.iter_mut().for_each(|expr| store_operands(expr, &mut stored));
            self.0.insert(part.clone(), PostponedColumns { rows: rows.project(stored), columns });
        }
    }
}

/// Whether `expr` is computed after a ranking. What is taken out of a `jsonb` is not, as the whole would have to be stored.
fn is_postponed(expr: &Expr) -> bool {
    let reads_json = || expr.any(&|part| matches!(part, Expr::Column(_, Type::Json | Type::Jsonb)));
    expr.can_fail() || expr.mentions_now() || expr.is_costly() && !reads_json()
}

/// Moves the largest parts of `expr` that need not be postponed to `stored`, and makes `expr` read them there.
fn store_operands(expr: &mut Expr, stored: &mut Vec<Expr>) {
    if is_postponed(expr) {
        expr.children_mut().for_each(|child| store_operands(child, stored));
    } else if !expr.columns().is_empty() {
        *expr = Expr::Column(intern(stored, expr.clone()), expr.ty());
    }
}

/// The number of parts in `expr`.
pub(crate) fn terms(expr: &Expr) -> usize {
    1 + expr.children().map(terms).sum::<usize>()
}
