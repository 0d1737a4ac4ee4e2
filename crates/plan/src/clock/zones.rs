//! Finds the rows whose turning points lie where a time zone's clocks are changed.
//!
//! `now() AT TIME ZONE z >= x` usually turns once, and `invert.rs` gives that point. If `x` is in the hour that is shown
//! twice, it turns three times: when the first pass reaches `x`, when the clocks go back, and when the second pass does.
//! Such rows are in [doubt](ClockDoubt), and get all three points. The way back from a local time has the same trouble
//! in the hour that is skipped.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, TimeFunction};
use itertools::Itertools;

use super::doubt::ClockDoubt;
use super::micros::months_and_micros;
use crate::exprs::{call, fails_itself};

/// The most crossings in one comparison whose combinations are listed. `now() - interval '1 day'` has two for each of `>=`
/// and `>`, and one with months has far more than a plan has room for.
const MAX_CROSSINGS: usize = 4;

impl ClockDoubt {
    /// The doubt of a comparison with these usual turning `points`, if any of them depends on a zone.
    pub(super) fn of_zones(points: &[Expr]) -> Option<Self> {
        let mut crossings = Vec::new();
        for point in points {
            point.visit(&mut |part| crossings.extend(nth_crossing(part, 2).map(|last| (part.clone(), last))));
        }
        let differ = |(first, last): (Expr, Expr)| first.compare(Comparison::Ne, last).or_null().test_true();
        let tests = Vec::from_iter(crossings.into_iter().unique().map(differ));
        let points = (tests.len() <= MAX_CROSSINGS).then(|| points.iter().flat_map(alternatives).collect());
        (!tests.is_empty()).then(|| Self { rows: Expr::or(tests), when: Expr::boolean(true), points })
    }
}

/// The step by which a row's own count of months is added to `now()` in a zone. See `shift` in `scalar/src/typing/local.rs`.
///
/// Its turning points would be far too many. Few intervals have months, so it is solved as if this one had none, and the rows
/// that have some are in doubt.
pub(super) struct LocalMonths<'a> {
    pub(super) start: &'a Expr,
    step: &'a Expr,
    zone: &'a Expr,
}

impl<'a> LocalMonths<'a> {
    pub(super) fn of(sum: &'a Expr) -> Option<Self> {
        let in_zone = |expr: &'a Expr| match expr {
            Expr::Call(Function::Time(TimeFunction::InZone), operands, _) => Some((&operands[0], &operands[1])),
            _ => None,
        };
        let (Expr::Call(Function::Add | Function::Subtract, operands, _), zone @ Expr::Case(..)) = in_zone(sum)? else {
            return None;
        };
        let (start, _) = in_zone(&operands[0]).filter(|(_, same)| *same == zone)?;
        let step = &operands[1];
        let is_fixed = !step.mentions_now() && !zone.mentions_now() && !fails_itself(sum);
        (is_fixed && step.may_have_months()).then_some(Self { start, step, zone })
    }

    /// The count of months. For a row that is not in doubt, it is zero or null.
    pub(super) fn count(&self) -> Expr {
        months_and_micros(self.step.clone()).0
    }

    pub(super) fn doubt(&self) -> ClockDoubt {
        let [months, days, micros] = self.step.clone().split_interval().map(|part| call("=", [part, Expr::bigint(0)]));
        let is_utc = call("=", [self.zone.clone(), Expr::Literal("UTC".into(), Type::Text)]);
        let is_idle = Expr::or([self.step.clone().test_null(), Expr::and([is_utc, months, days, micros])]);
        ClockDoubt { rows: !is_idle.or_null().test_true(), when: Expr::boolean(true), points: None }
    }
}

/// If `part` is the first of three crossings, returns the one at the position `which`.
fn nth_crossing(part: &Expr, which: u8) -> Option<Expr> {
    let Expr::Call(Function::Time(function), operands, ty) = part else { return None };
    let function = match function {
        TimeFunction::LocalCrossing(0) => TimeFunction::LocalCrossing(which),
        TimeFunction::InstantCrossing(0) => TimeFunction::InstantCrossing(which),
        _ => return None,
    };
    Some(Expr::Call(Function::Time(function), operands.clone(), *ty))
}

/// The `point` with each choice of the crossings in it.
fn alternatives(point: &Expr) -> Vec<Expr> {
    // Find an outermost crossing. Replacing it leaves those within it as they are.
    fn outermost(expr: &Expr) -> Option<&Expr> {
        nth_crossing(expr, 0).map(|_| expr).or_else(|| expr.children().find_map(outermost))
    }
    let Some(first) = outermost(point) else { return vec![point.clone()] };
    let replaced = |whole: &Expr, old: &Expr, new: &Expr| {
        let mut whole = whole.clone();
        whole.rewrite(&mut |part| {
            if part == old {
                *part = new.clone();
            }
        });
        whole
    };
    let value = first.children().next().expect("a crossing has a value");
    let choices = alternatives(value).into_iter().flat_map(|other| {
        let mut crossing = first.clone();
        *crossing.children_mut().next().expect("a crossing has a value") = other;
        [0, 1, 2].map(|which| nth_crossing(&crossing, which).expect("it is a first crossing"))
    });
    choices.map(|choice| replaced(point, first, &choice)).collect()
}
