//! Solves comparisons for `now()`. For example, `now() - interval '1 hour' >= at` becomes `now() >= at + '1 hour'`.
//!
//! Call the side with `now()` `moving` and the other side `fixed`. `moving > fixed` is the same as `moving >=` the next
//! value after `fixed`. Every comparison therefore reduces to finding when `moving` reaches a given value.

use deltaflow_scalar::{Comparison, Expr, Function};

use super::doubt::doubts;
use super::invert::TurningPoints;
use super::micros::{RECENT, instant};

/// One end of the time during which a row passes a filter.
pub(crate) enum Bound {
    /// `now() >=` this instant.
    From(Expr),
    /// `now() <` this instant.
    Until(Expr),
}

impl Bound {
    /// Recognizes a `term` that has already been solved for `now()`.
    pub(crate) fn of(term: &Expr) -> Option<Self> {
        match oriented(term)? {
            (Expr::Now, Comparison::Ge, from) => Some(Self::From(from.clone())),
            (Expr::Now, Comparison::Lt, until) => Some(Self::Until(until.clone())),
            _ => None,
        }
    }

    /// The term that [`Self::of`] reads as this bound.
    pub(crate) fn as_term(&self) -> Expr {
        Expr::Now
            .compare(if matches!(self, Self::From(_)) { Comparison::Ge } else { Comparison::Lt }, self.at().clone())
    }

    /// The instant at which the bound takes effect.
    pub(crate) fn at(&self) -> &Expr {
        let (Self::From(at) | Self::Until(at)) = self;
        at
    }
}

/// Restates each comparison in `expr` in terms of [`Bound`]s, where that is possible.
pub(crate) fn solve_for_now(mut expr: Expr) -> Expr {
    expr.rewrite(&mut |part| {
        if let Some((solved, overflows)) = solve(part)
            && overflows.is_empty()
            && doubts(part).is_empty()
        {
            *part = solved;
        }
    });
    expr
}

/// Solves a `term` that overflows or has [doubts] for some rows at some time. Returns the solved term, and a test that cannot
/// fail for the rows that never overflow. For those the two terms are the same, unless they are in doubt.
pub(crate) fn solve_within_range(term: &Expr) -> Option<(Expr, Expr)> {
    /// A time beyond the end of the calendar, in the year 255,000.
    const NEVER: i64 = 8_000_000_000_000_000_000;
    let (solved, overflows) = solve(term)?;
    if overflows.is_empty() {
        return (!doubts(term).is_empty()).then(|| (solved, Expr::boolean(true)));
    }
    let is_never = |point: Expr| {
        Expr::or([point.clone().compare(Comparison::Le, instant(0)), point.compare(Comparison::Ge, instant(NEVER))])
    };

    // A row that neither begins nor ceases to overflow may do so all the time.
    let mut trial = term.clone();
    trial.replace_now(&instant(RECENT));
    let is_in_range = Expr::and(overflows.into_iter().map(is_never).chain([!trial.test_null()]));
    Some((solved, is_in_range.or_null().test_true().fold()))
}

/// The instants between which `expr` is constant, as expressions over a row that is not in doubt. `None` if they cannot
/// be determined.
pub(crate) fn turning_points(expr: &Expr) -> Option<Vec<Expr>> {
    if *expr == Expr::Now {
        return None;
    }
    if let Some(bound) = Bound::of(expr) {
        return Some(vec![bound.at().clone()]);
    }
    gather(expr.children().map(turning_points)).or_else(|| match expr {
        Expr::Call(Function::Compare(_) | Function::Same | Function::In, operands, _) => {
            gather(operands[1..].iter().map(|other| meeting_points(&operands[0], other)))
        }
        _ => None,
    })
}

/// Restates one comparison in terms of bounds on `now()`, if its moving side reaches each value only once. Also
/// returns the instants at which that side begins or ceases to overflow, which the bounds ignore.
fn solve(term: &Expr) -> Option<(Expr, Vec<Expr>)> {
    let (moving, comparison, fixed) = oriented(term)?;
    let [reached, passed] = TurningPoints::of_both(moving, fixed)?.map(TurningPoints::into_condition);
    let reached = reached?;
    let passed = passed?;
    let solved = match comparison {
        Comparison::Ge => reached,
        Comparison::Gt => passed,
        Comparison::Lt => !reached,
        Comparison::Le => !passed,
        Comparison::Eq => Expr::and([reached, !passed]),
        Comparison::Ne => Expr::or([!reached, passed]),
    };
    Some((solved.fold(), TurningPoints::of_overflows(moving)?))
}

/// The instants at which any comparison between `left` and `right` can change its result.
fn meeting_points(left: &Expr, right: &Expr) -> Option<Vec<Expr>> {
    let (moving, fixed) = if left.mentions_now() { (left, right) } else { (right, left) };
    if fixed.mentions_now() {
        return None;
    }
    match moving {
        Expr::Coalesce(_) | Expr::Case(..) | Expr::Call(Function::Greatest | Function::Least, ..) => {
            gather(moving.children().map(|choice| turning_points(choice).or_else(|| meeting_points(choice, fixed))))
        }
        _ => {
            let [reached, passed] = TurningPoints::of_both(moving, fixed)?;
            Some([reached.points, passed.points, TurningPoints::of_overflows(moving)?].concat())
        }
    }
}

/// If `term` is a comparison with `now()` on one side only, returns its parts with that side first.
fn oriented(term: &Expr) -> Option<(&Expr, Comparison, &Expr)> {
    let Expr::Call(Function::Compare(comparison), sides, _) = term else { return None };
    match (sides[0].mentions_now(), sides[1].mentions_now()) {
        (true, false) => Some((&sides[0], *comparison, &sides[1])),
        (false, true) => Some((&sides[1], comparison.flipped(), &sides[0])),
        _ => None,
    }
}

/// Concatenates the lists, or returns `None` if any of them is `None`.
fn gather(lists: impl Iterator<Item = Option<Vec<Expr>>>) -> Option<Vec<Expr>> {
    Some(lists.collect::<Option<Vec<_>>>()?.concat())
}
