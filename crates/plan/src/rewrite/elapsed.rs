//! Revises an age in whole minutes, hours or days only when it changes, as in `floor(extract(epoch FROM now() - at) / 60)`.
//!
//! A row's *phase* is how far its time is into its minute. Its age is the same as at the last moment that had that
//! phase, which is in this minute if the clock has passed the phase, and otherwise in the minute before. So the clock
//! becomes two ranges of phases, each with the start of its minute, and the rows are joined with those:
//!
//! ```text
//! now() = 12:07:20     phases from 0 to 20 s: 12:07     later phases: 12:06
//! ```
//!
//! A band join then reads only the rows whose phase the clock passes. Each row is in exactly one range, and one whose
//! time is null has the phase 0. Nothing is moved that can fail.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, MathFunction, TimeFunction, Unit};

use crate::clock::{instant, turning_points};
use crate::exprs::{call, case};

/// The units of an age, in seconds.
const UNITS: [i64; 3] = [60, 3600, 86_400];
/// The start of the year 10,000. From a later time, a count of hours may be rounded up to a whole number before `floor`.
const FAR_FUTURE: i64 = 253_402_300_800_000_000;

/// The whole units that have passed since a time of the row.
#[derive(PartialEq)]
pub(crate) struct ElapsedUnits {
    since: Expr,
    unit_micros: i64,
}

impl ElapsedUnits {
    /// Finds the age that is the only reason for which `exprs` need a clock.
    pub(crate) fn only_one_in<'a>(exprs: impl Iterator<Item = &'a Expr> + Clone) -> Option<Self> {
        let mut parts = Vec::new();
        exprs.clone().for_each(|expr| expr.visit(&mut |part| parts.push(part)));
        let age = parts.into_iter().find_map(Self::of)?;
        let is_rest_solvable = exprs.cloned().all(|mut expr| {
            age.read_at(&mut expr, &instant(0));
            turning_points(&expr).is_some()
        });
        is_rest_solvable.then_some(age)
    }

    fn of(expr: &Expr) -> Option<Self> {
        let Expr::Call(Function::Math(MathFunction::Floor), rounded, Type::Numeric(_)) = expr else { return None };
        let Expr::Call(Function::Divide, quotient, _) = &rounded[0] else { return None };
        let seconds = match &quotient[0] {
            Expr::Call(Function::Cast, seconds, Type::Numeric(None)) => &seconds[0],
            seconds => seconds,
        };
        let Expr::Call(Function::Time(TimeFunction::Extract(Unit::Epoch)), age, _) = seconds else { return None };
        let Expr::Call(Function::Subtract, times, Type::Interval) = &age[0] else { return None };
        let is_unit = |&unit: &i64| call("=", [quotient[1].clone(), Expr::bigint(unit)]).fold() == Expr::boolean(true);
        let unit_micros = UNITS.into_iter().find(is_unit)? * 1_000_000;
        let is_plain = times[0] == Expr::Now && !times[1].mentions_now() && !times[1].can_fail();
        is_plain.then(|| Self { since: times[1].clone(), unit_micros })
    }

    /// The test for the rows that the rule does not hold for.
    pub(crate) fn is_inexact(&self) -> Expr {
        self.since.clone().compare(Comparison::Ge, instant(FAR_FUTURE)).test_true()
    }

    /// The row's phase, in microseconds.
    pub(crate) fn phase(&self) -> Expr {
        Expr::Coalesce(vec![self.phase_of(self.since.clone()), Expr::bigint(0)])
    }

    /// The start of the unit, and the phases above one value and up to another, for the range that `has_passed` or has not.
    pub(crate) fn range(&self, has_passed: &Expr) -> Vec<Expr> {
        let start = self.unit_of(Expr::Now);
        let now = self.phase_of(Expr::Now);
        let passed = [start.clone(), Expr::bigint(-1), now.clone()];
        let to_come = [start.shift(Expr::bigint(-self.unit_micros)), now, Expr::bigint(self.unit_micros)];
        std::iter::zip(passed, to_come).map(|(passed, to_come)| case(has_passed.clone(), passed, to_come)).collect()
    }

    /// Makes `expr` compute the age as of `time`.
    pub(crate) fn read_at(&self, expr: &mut Expr, time: &Expr) {
        expr.rewrite(&mut |part| _ = (Self::of(part).as_ref() == Some(self)).then(|| part.replace_now(time)));
    }

    fn unit_of(&self, time: Expr) -> Expr {
        let unit =
            Expr::parse(&format!("{} microseconds", self.unit_micros), Type::Interval).expect("it is an interval");
        call("date_bin", [unit, time, instant(0)])
    }

    fn phase_of(&self, time: Expr) -> Expr {
        let remainder = |micros| call("%", [micros, Expr::bigint(self.unit_micros)]);
        remainder(remainder(time.relabel(Type::Int8)).shift_count(self.unit_micros))
    }
}
