//! Restates an aggregate of hopping windows so that it can go by [panes](super::panes).
//!
//! - A join that does not read a window's bounds matches all the copies of a row alike. So the rows are joined first, and
//!   copied afterwards.
//! - A `count(DISTINCT x)` goes by panes of its own. So each is an aggregate by itself, and those are joined on their keys.
//!   They all have the same groups, since each has all the rows.

use std::ops::Range;

use deltaflow_ir::{Aggregate, AggregateFunction, JoinType, Operator, Relation};
use deltaflow_scalar::{Expr, Map};

use super::panes::{HopPanes, count_first_panes, hopping_windows};
use super::sides::{filtered, inline_small};
use crate::exprs::{conjuncts, inline, same};

/// In the expressions of a [`CopiedRows`], so many columns are the bounds of a window. Those of a row follow them.
const BOUNDS: usize = 2;

/// A relation, restated as a filter and a projection of some rows that are copied for each of their windows.
struct CopiedRows {
    rows: Relation,
    /// The columns of the `rows` that they had before any join.
    own: Range<usize>,
    /// A row's pane, and the bounds of each of its windows over that pane.
    pane: Expr,
    windows: Vec<[Expr; 2]>,
    after: Map,
    has_join: bool,
}

/// Restates an aggregate by both rules, as far as either lets it go by panes.
pub(super) fn for_panes(input: &Relation, keys: &[usize], calls: &[Aggregate]) -> Option<Relation> {
    let copied = CopiedRows::of(input)?;
    let copies = if copied.has_join { copied.rebuilt() } else { input.clone() };
    let goes_alone = |&at: &usize| count_first_panes(&copies, keys, &calls[at..=at]).is_some();
    let (alone, together): (Vec<usize>, Vec<usize>) = (0..calls.len()).partition(goes_alone);
    let calls_at = |positions: &[usize]| Vec::from_iter(positions.iter().map(|&at| calls[at].clone()));
    let has_together = !together.is_empty() || alone.is_empty();
    if has_together && !goes_by_panes(&copies, keys, &calls_at(&together)) {
        return None;
    }

    // Join the aggregates one by one, and note where each call's result is.
    let mut parts = has_together.then_some(&together[..]).into_iter().chain(alone.chunks(1));
    let first = parts.next()?;
    let mut joined = copies.clone().aggregate(keys.to_vec(), calls_at(first));
    let mut results = Vec::from_iter(first.iter().copied().zip(keys.len()..));
    for part in parts {
        let groups = copies.clone().aggregate(keys.to_vec(), calls_at(part));
        let split = joined.width();
        let on = (0..keys.len()).map(|key| same(joined.column(key), groups.column(key).remap(|at| split + at)));
        let on = Expr::and(on);
        results.push((part[0], split + keys.len()));
        joined = joined.join(groups, JoinType::Inner, Expr::boolean(true)).filter(on);
    }
    results.sort_unstable();
    let is_one = matches!(joined.operator(), Operator::Aggregate { .. });
    Some(if is_one { joined } else { joined.select((0..keys.len()).chain(results.into_iter().map(|(_, at)| at))) })
}

fn goes_by_panes(copies: &Relation, keys: &[usize], calls: &[Aggregate]) -> bool {
    use AggregateFunction::{List, Mode, Percentile};
    let can_combine = |call: &Aggregate| !call.distinct && !matches!(call.function, List | Mode { .. } | Percentile(_));
    let project = keys.iter().map(|&key| copies.column(key)).chain(calls.iter().map(Aggregate::filtered_argument));
    let request = Map { filter: Vec::new(), project: project.collect() };
    calls.iter().all(can_combine) && HopPanes::of(copies, &request, calls.len()).is_some()
}

impl CopiedRows {
    fn of(relation: &Relation) -> Option<Self> {
        // A chain of joins that reads one part twice at each step has exponentially many paths, so only one is followed.
        let is_hop = |part: &&Relation| hopping_windows(part).is_some();
        Self::down_to(relation, relation.parts().into_iter().find(is_hop)?)
    }

    /// Restates `relation` over the windows `hop`, which are among its parts.
    fn down_to(relation: &Relation, hop: &Relation) -> Option<Self> {
        match relation.operator() {
            Operator::Union { .. } => {
                let (rows, pane, windows) = hopping_windows(relation)?;
                let moved = |column: Expr| column.remap(|at| (at + BOUNDS) % relation.width());
                let after = Map { filter: Vec::new(), project: relation.columns().into_iter().map(moved).collect() };
                Some(Self { rows: rows.clone(), own: 0..rows.width(), pane, windows, after, has_join: false })
            }
            Operator::Project { input, exprs } if !exprs.iter().any(Expr::mentions_now) => {
                let mut copied = Self::down_to(input, hop)?;
                copied.after.project = inline_small(exprs, &copied.after.project)?;
                Some(copied)
            }
            Operator::Filter { input, predicate } => {
                let mut copied = Self::down_to(input, hop)?;
                let terms = conjuncts(inline_small([predicate], &copied.after.project)?);
                let (of_windows, of_rows): (Vec<Expr>, _) = terms.into_iter().partition(reads_bounds);
                // A term that compares a bound with the other side of a join may be that join's key.
                let is_own = |column: usize| column.checked_sub(BOUNDS).is_none_or(|at| copied.own.contains(&at));
                of_windows.iter().flat_map(Expr::columns).all(is_own).then_some(())?;
                copied.rows = filtered(copied.rows, Expr::and(of_rows).remap(|at| at - BOUNDS));
                copied.after.filter.extend(of_windows);
                Some(copied)
            }
            Operator::Join { left, right, kind, on } if *kind != JoinType::Full && left.parts().contains(&hop) => {
                let mut copied = Self::down_to(left, hop)?;
                let first = BOUNDS + copied.rows.width();
                copied.after.project.extend(right.columns().into_iter().map(|column| column.remap(|at| first + at)));
                let on = copied.of_rows(on)?;
                copied.after.project.truncate(relation.width());
                Some(Self { rows: copied.rows.join(right.clone(), *kind, on), has_join: true, ..copied })
            }
            Operator::Join { left, right, kind: JoinType::Inner, on } => {
                let mut copied = Self::down_to(right, hop)?;
                let first = left.width();
                for expr in copied.after.filter.iter_mut().chain(&mut copied.after.project) {
                    *expr = expr.clone().remap(|at| if at < BOUNDS { at } else { first + at });
                }
                let of_left = left.columns().into_iter().map(|column| column.remap(|at| BOUNDS + at));
                copied.after.project.splice(0..0, of_left);
                let on = copied.of_rows(on)?;
                Some(Self {
                    rows: left.clone().join(copied.rows, JoinType::Inner, on),
                    own: first + copied.own.start..first + copied.own.end,
                    pane: copied.pane.remap(|at| first + at),
                    has_join: true,
                    ..copied
                })
            }
            _ => None,
        }
    }

    /// Restates `expr`, which reads the result of `after`, over the rows before they are copied.
    fn of_rows(&self, expr: &Expr) -> Option<Expr> {
        let expr = inline_small([expr], &self.after.project)?.remove(0);
        (!reads_bounds(&expr)).then(|| expr.remap(|at| at - BOUNDS))
    }

    /// The relation, with its copies in the form that the binder gives.
    fn rebuilt(self) -> Relation {
        let pane = std::slice::from_ref(&self.pane);
        let in_window = |bounds: &[Expr; 2]| self.rows.clone().extend(bounds.iter().map(|bound| inline(bound, pane)));
        let copies = Relation::from(Operator::Union { inputs: self.windows.iter().map(in_window).collect() });
        let mut columns = copies.columns();
        columns.rotate_right(BOUNDS);
        let project = self.after.project.iter().map(|column| inline(column, &columns)).collect();
        filtered(copies, inline(&Expr::and(self.after.filter), &columns)).project(project)
    }
}

fn reads_bounds(expr: &Expr) -> bool {
    expr.columns().first().is_some_and(|&column| column < BOUNDS)
}
