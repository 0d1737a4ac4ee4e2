//! Binds what follows `OVER`: the partition, its order, and the frame around each row.

use deltaflow_ir::Edge;
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Coercion, Comparison, Expr};
use itertools::Itertools;
use sqlparser::ast::{self, NamedWindowExpr, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType};

use super::exclusion::{Exclusion, WindowFrame};
use super::order::Ordering;
use super::{Binder, Clause};
use crate::algebra::window::{FrameBound, Over};
use crate::errors::{syntax, unsupported};
use crate::names;
use deltaflow_scalar::postgres::unconstrained;

impl Binder<'_> {
    pub(super) fn over(&mut self, window: &WindowType) -> Result<(Over, WindowFrame)> {
        let WindowSpec { partition_by, order_by, window_frame, .. } = match window {
            WindowType::NamedWindow(name) => self.named_window(name)?,
            WindowType::WindowSpec(window) => self.spelled_out(window)?,
        };
        let exclusion = partition_by.iter().find_map(exclusion_in).flatten();
        let partition =
            partition_by.iter().filter(|key| exclusion_in(key).is_none()).map(|key| self.expr(key)).try_collect()?;
        let order = order_by.iter().map(|item| Ordering::new(self.expr(&item.expr)?, item).map(Ordering::into_pair));
        let over = Over { partition, order: order.try_collect()? };

        let ast::WindowFrame { units, start_bound: start, end_bound: end } = window_frame.unwrap_or_default();
        let end = end.unwrap_or(WindowFrameBound::CurrentRow);
        let is_backwards = side(&start) > side(&end);
        if is_backwards || start == WindowFrameBound::Following(None) || end == WindowFrameBound::Preceding(None) {
            return Err(windowing(format!("a frame cannot start at {start} and end at {end}")));
        }
        if units == WindowFrameUnits::Groups && over.order.is_empty() {
            return Err(windowing("GROUPS mode requires an ORDER BY clause".into()));
        }
        let bounds = [self.bound(&start, -1, units, &over)?, self.bound(&end, 1, units, &over)?];
        Ok((over, WindowFrame { bounds, exclusion }))
    }

    /// Binds the start of a frame if `end` is negative, and otherwise its end.
    fn bound(
        &mut self,
        bound: &WindowFrameBound,
        end: i64,
        units: WindowFrameUnits,
        over: &Over,
    ) -> Result<FrameBound> {
        let distance = match bound {
            WindowFrameBound::CurrentRow if units == WindowFrameUnits::Range && over.order.is_empty() => None,
            WindowFrameBound::CurrentRow => Some(0),
            WindowFrameBound::Preceding(None) | WindowFrameBound::Following(None) => None,
            WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) => {
                // The parser takes whatever is in quotes here for an interval.
                let offset = match &**offset {
                    ast::Expr::Interval(ast::Interval { value, leading_field: None, .. }) => value,
                    _ => offset,
                };
                if units == WindowFrameUnits::Range {
                    return self.range_bound(offset, side(bound), end, over);
                }
                let count = self.count(Some(offset), "a frame's offset")?;
                Some(self.or_stand_in(count, 1).ok_or_else(bad_offset)?.cast_signed() * side(bound))
            }
        };
        let edge = if units == WindowFrameUnits::Rows { Edge::Rows } else { Edge::Ties };
        Ok(FrameBound::Fixed(distance.map_or(Edge::Unbounded, edge)))
    }

    /// Binds a `RANGE` bound that lies `offset` after the current row in the order, or before it if `side` is negative.
    fn range_bound(&mut self, offset: &ast::Expr, side: i64, end: i64, over: &Over) -> Result<FrameBound> {
        let [(value, key)] = &over.order[..] else {
            return Err(windowing("RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column".into()));
        };
        let (ty, offset_type) = match unconstrained(value.ty()) {
            // A sum of bigints saturates. A start that follows the row, or an end that precedes it, must be able to pass
            // the greatest or the least bigint, or the frame would take in rows that have that value.
            Type::Int8 if side != end => (Type::Numeric(None), Type::Int8),
            Type::Int2 | Type::Int4 | Type::Int8 => (Type::Int8, Type::Int8),
            Type::Float4 | Type::Float8 => (Type::Float8, Type::Float8),
            Type::Date | Type::Timestamp => (Type::Timestamp, Type::Interval),
            ty @ (Type::TimestampTz | Type::Interval) => (ty, Type::Interval),
            Type::Time => (Type::Interval, Type::Interval),
            ty @ Type::Numeric(_) => (ty, ty),
            ty => return Err(unsupported(format_args!("RANGE with offset PRECEDING/FOLLOWING for column type {ty}"))),
        };
        let offset = self.in_new_level(Clause::Limit, |binder| binder.operand(offset))?;
        let offset = Some(self.coerce(offset, offset_type, Coercion::Implicit)?.fold());
        let offset = offset.filter(|offset| *offset != Expr::null(offset_type));
        let mut offset = self.or_stand_in(offset, Expr::parse("1", offset_type)?).ok_or_else(bad_offset)?;
        // Adding days or months does not change a time of day.
        if let Some(interval) = offset.as_interval().filter(|_| unconstrained(value.ty()) == Type::Time) {
            offset = Expr::parse(&format!("{} microseconds", interval.micros), offset_type)?;
        }
        if Expr::call(">=", vec![offset.clone(), Expr::parse("0", offset_type)?])?.fold() != Expr::boolean(true)
            || offset.may_be_nan()
        {
            return Err(bad_offset());
        }
        // With months, a later timestamp's frame could start earlier near the end of a month, and frames must never
        // move back. That cannot happen to dates, which all have the same time of day.
        if matches!(value.ty(), Type::Timestamp | Type::TimestampTz)
            && offset.as_interval().is_some_and(|interval| interval.months != 0)
        {
            return Err(unsupported("a frame of months or years over timestamps")
                .with_hint("Give it in days, or order by a date."));
        }
        // Nor may they when the clocks are changed.
        if ty == Type::TimestampTz
            && self.times.has_uneven_days()
            && offset.as_interval().is_some_and(|it| it.days != 0)
        {
            return Err(unsupported("a frame of days over timestamptz, in a time zone that has changed its clocks")
                .with_hint("Give it in hours, or order by the local time, as in ORDER BY at::timestamp."));
        }
        let is_infinite = ty == Type::Float8 && offset == Expr::parse("Infinity", ty)?;
        let offset = if (side < 0) == key.descending { offset } else { Expr::call("-", vec![offset])?.fold() };
        let of = value.clone().cast(ty, Coercion::Implicit)?;
        let mut bound = match offset.as_word().filter(|_| ty == Type::Int8) {
            Some(offset) => of.clone().shift_count(offset),
            None => Expr::call("+", vec![of.clone(), offset])?.cast(ty, Coercion::Implicit)?,
        };
        if is_infinite {
            // The sum of opposite infinities would be NaN. In PostgreSQL every number then lies within the bound.
            let infinity =
                |sign: i64| Expr::parse(if (sign < 0) == key.descending { "Infinity" } else { "-Infinity" }, ty);
            let is_opposite = of.clone().compare(Comparison::Eq, infinity(-side)?);
            bound = Expr::Case(vec![(is_opposite, infinity(end)?)], Box::new(bound));
        }
        Ok(FrameBound::Value { of: of.canonical(), bound: bound.canonical() })
    }

    /// Binds the `WINDOW` clause.
    pub(super) fn name_windows(&mut self, definitions: &[ast::NamedWindowDefinition]) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let window = match definition {
                NamedWindowExpr::NamedWindow(base) => self.named_window(base)?,
                NamedWindowExpr::WindowSpec(window) => self.spelled_out(window)?,
            };
            self.level().named_windows.push((names::folded(name), window));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<WindowSpec> {
        let name = names::folded(name);
        let found = self.level().named_windows.iter().find(|(known, _)| *known == name);
        let missing = || Error::new(Code::UndefinedObject, format!("window \"{name}\" does not exist"));
        found.map(|(_, window)| window.clone()).ok_or_else(missing)
    }

    /// Expands a window definition with the clauses that it inherits from the window that it names.
    fn spelled_out(&mut self, window: &WindowSpec) -> Result<WindowSpec> {
        let Some(name) = &window.window_name else { return Ok(window.clone()) };
        let mut base = self.named_window(name)?;
        if window.partition_by.iter().any(|key| exclusion_in(key).is_none())
            || (!window.order_by.is_empty() && !base.order_by.is_empty())
        {
            return Err(syntax(format!("cannot override the PARTITION BY or ORDER BY of window \"{name}\"")));
        }
        if base.window_frame.is_some() {
            return Err(windowing(format!("cannot copy window \"{name}\" because it has a frame clause")));
        }
        base.order_by.extend(window.order_by.iter().cloned());
        base.partition_by.extend(window.partition_by.iter().cloned());
        Ok(WindowSpec { window_frame: window.window_frame.clone(), ..base })
    }
}

/// If a key of `PARTITION BY` is the call that the parser puts there for `EXCLUDE`, the rows that it excludes.
fn exclusion_in(key: &ast::Expr) -> Option<Option<Exclusion>> {
    let ast::Expr::Function(call) = key else { return None };
    Some(match names::builtin(&call.name).strip_prefix("exclude ")? {
        "current row" => Some(Exclusion::CurrentRow),
        "group" => Some(Exclusion::Group),
        "ties" => Some(Exclusion::Ties),
        _ => None,
    })
}

pub(super) fn windowing(message: String) -> Error {
    Error::new(Code::Windowing, message)
}

fn side(bound: &WindowFrameBound) -> i64 {
    match bound {
        WindowFrameBound::Preceding(_) => -1,
        WindowFrameBound::CurrentRow => 0,
        WindowFrameBound::Following(_) => 1,
    }
}

fn bad_offset() -> Error {
    Error::new(Code::InvalidArgument, "a frame's offset must be a constant, and neither null nor negative")
}
