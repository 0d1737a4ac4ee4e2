//! Finds the rare rows for which the usual turning points of a comparison are not exact.
//!
//! A row's own step, as in `current_date + days`, may leave the calendar at some times and not at others. And a quotient
//! has only 16 digits, so in `extract(epoch FROM now() - at) / 60 > n` it cannot tell apart the microseconds of a very
//! great age. Nor can a sum with a `NaN` be undone. Such rows get more turning points, which every other row is spared.
//!
//! Invariant: outside its doubts, a comparison equals its solved form. See `journal/rows-in-doubt-of-the-clock.md`.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, TIMESTAMPS, TimeFunction};

use super::invert::{TurningPoints, is_instant};
use super::micros::{LONGEST_SPAN, instant, months_and_micros, number};
use super::numbers::{CountThreshold, NumberThreshold, is_exact_number, overflows};
use super::zones::LocalMonths;
use crate::exprs::{call, fails_itself};

/// A time that no clock will read, in the year 97,000.
const END_OF_CLOCK: i64 = 3_000_000_000_000_000_000;

/// The most ticks on either side of a threshold that become turning points.
const MAX_BLURRED_TICKS: i32 = 8;

/// The rows and times at which a comparison must not be solved in the usual way. Neither condition can fail or be null.
#[derive(PartialEq)]
pub(crate) struct ClockDoubt {
    /// The rows that are in doubt at some time.
    pub(crate) rows: Expr,
    /// When such a row is in doubt. Once this holds, it always does.
    pub(crate) when: Expr,
    /// The further turning points of such a row, or `None` if there are too many.
    pub(crate) points: Option<Vec<Expr>>,
}

/// The doubts of all the comparisons in `expr` that have turning points.
pub(crate) fn doubts(expr: &Expr) -> Vec<ClockDoubt> {
    let mut found = Vec::new();
    expr.visit(&mut |part| {
        if let Expr::Call(Function::Compare(_) | Function::Same | Function::In, operands, _) = part {
            for other in &operands[1..] {
                add_doubts(&operands[0], other, &mut found);
                add_doubts(other, &operands[0], &mut found);
            }
        }
    });
    found.retain(|doubt| doubt.rows != Expr::boolean(false));
    found
}

fn add_doubts(moving: &Expr, fixed: &Expr, found: &mut Vec<ClockDoubt>) {
    if !moving.mentions_now() || fixed.mentions_now() {
        return;
    }
    if let Expr::Coalesce(_) | Expr::Case(..) | Expr::Call(Function::Greatest | Function::Least, ..) = moving {
        return moving.children().for_each(|choice| add_doubts(choice, fixed, found));
    }
    let Some([reached, passed]) = TurningPoints::of_both(moving, fixed) else { return };
    // The points can be large, and copying or searching them is charged to the statement's budget of work.
    if moving.any(&|part| matches!(part, Expr::Call(Function::Time(TimeFunction::InZone), ..))) {
        let overflow_points = TurningPoints::of_overflows(moving).unwrap_or_default();
        found.extend(ClockDoubt::of_zones(&[reached.points, passed.points, overflow_points].concat()));
        moving.visit(&mut |part| found.extend(LocalMonths::of(part).map(|months| months.doubt())));
    }
    moving.visit(&mut |part| found.extend(ClockDoubt::of_step(part)));
    if is_exact_number(moving.ty()) {
        let own = NumberThreshold::new(fixed.clone(), false).undo(moving);
        let strict = NumberThreshold::new(fixed.clone(), true).undo(moving);
        let thresholds = own.into_iter().chain(strict).chain(overflows(moving).into_iter().flatten());
        found.extend(thresholds.filter_map(|threshold| ClockDoubt::of_quotient(&threshold)));
        found.extend(ClockDoubt::of_nans(moving, fixed));
        found.dedup();
    }
}

impl ClockDoubt {
    /// The doubt of a `sum` of `now()` and a step, for the rows whose step takes it out of the calendar at some time.
    fn of_step(sum: &Expr) -> Option<Self> {
        let Expr::Call(Function::Add | Function::Subtract, operands, ty) = sum else { return None };
        let [start, step] = &operands[..] else { return None };
        if !is_instant(*ty) || !start.mentions_now() || !fails_itself(sum) {
            return None;
        }
        let lacks = |value: &Expr, now| at_time(value, now).or_null().test_null();
        let rows = Expr::and([!lacks(start, 0), !lacks(step, 0), Expr::or([lacks(sum, 0), lacks(sum, END_OF_CLOCK)])]);

        // Months would add twenty points, and make every plan with a row's own interval five times as large.
        let has_months = step.ty() == Type::Interval && months_and_micros(step.clone()).0 != Expr::bigint(0);
        let crossings = [TIMESTAMPS.start, TIMESTAMPS.end].map(|limit| TurningPoints::of(sum, instant(limit)));
        let points = all_points(crossings.into_iter()).filter(|_| !has_months);
        Some(Self { rows: rows.fold(), when: Expr::boolean(true), points })
    }

    /// The doubt of the rows that add a `NaN` to the `moving` side of a comparison, or have one on the `fixed` side of a
    /// comparison that is undone by turning it round. Their result never changes.
    fn of_nans(moving: &Expr, fixed: &Expr) -> Option<Self> {
        let mut suspects = Vec::new();
        let mut step = moving;
        while is_exact_number(step.ty()) {
            suspects.extend(step.children().filter(|operand| !operand.mentions_now()));
            if matches!(step, Expr::Call(Function::Subtract, operands, Type::Numeric(_)) if operands[1].mentions_now())
            {
                suspects.push(fixed);
            }
            step = step.children().find(|operand| operand.mentions_now())?;
        }
        suspects.retain(|suspect| suspect.may_be_nan());
        let rows = Expr::or(suspects.into_iter().map(|it| it.clone().or_null().test_nan().test_true()));
        Some(Self { rows: rows.fold(), when: Expr::boolean(true), points: Some(Vec::new()) })
    }

    /// The doubt of a `threshold` on a quotient, for the rows whose dividend can reach it and is blurred there.
    ///
    /// The dividend changes by whole milliseconds, so it has only a few values within the blur. Each gets a stretch.
    pub(super) fn of_quotient(threshold: &CountThreshold<'_>) -> Option<Self> {
        let blur = threshold.blur.as_ref()?;
        let is_within = |value: &Expr, limit: f64| {
            let bound = |comparison, limit: f64| call(comparison, [value.clone(), number(&format!("{limit:.0}"))]);
            Expr::and([bound("<", limit), bound(">", -limit)])
        };
        let is_reachable = [(Comparison::Lt, LONGEST_SPAN), (Comparison::Gt, -LONGEST_SPAN)]
            .map(|(comparison, limit)| threshold.micros.clone().compare(comparison, Expr::bigint(limit)));
        let rows = Expr::and([!is_within(&blur.nearest, blur.sharp_below), Expr::and(is_reachable)]);

        // A dividend that has stayed well short of the blur since the epoch has not come near the threshold.
        let is_short = [blur.dividend, &at_time(blur.dividend, 0)].map(|it| is_within(it, 0.9 * blur.sharp_below));
        let ticks = (blur.widest * 1000.0).ceil().min(f64::from(MAX_BLURRED_TICKS)) as i32 + 1;
        let crossings = (-ticks..=ticks).map(|tick| {
            let value = call("+", [blur.nearest.clone(), number(&format!("{tick}e-3"))]);
            TurningPoints::of_count(NumberThreshold::new(value, false).undo(blur.dividend)?)
        });
        Some(Self {
            rows: rows.fold().or_null().test_true().fold(),
            when: !Expr::and(is_short).or_null().test_true(),
            points: all_points(crossings).filter(|_| ticks <= MAX_BLURRED_TICKS),
        })
    }
}

fn at_time(expr: &Expr, now: i64) -> Expr {
    let mut stopped = expr.clone();
    stopped.replace_now(&instant(now));
    stopped
}

fn all_points(crossings: impl Iterator<Item = Option<TurningPoints>>) -> Option<Vec<Expr>> {
    Some(crossings.map(|crossing| Some(crossing?.points)).collect::<Option<Vec<_>>>()?.concat())
}
