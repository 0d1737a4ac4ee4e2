//! Carries errors through the operators that combine the rows of a group: aggregates, `DISTINCT`, top-k and windows.
//!
//! Invariant: the columns that define a group stay in place, so a row's error concerns only its own group.

use std::collections::BTreeSet;

use deltaflow_ir::{Aggregate, AggregateFunction, Edge, Fold, Framed, Framing, Operator, Relation, Window};
use deltaflow_model::{Code, SortKey, Type};
use deltaflow_scalar::{Comparison, Expr};
use itertools::Itertools;

use super::rows::{CarriedRows, DeferredRows, can_travel};
use super::{ErrorCarrier, InPlace, excludes_rows};
use crate::exprs::{call, columns_of, fails_itself, inline, intern};
use crate::lower::magnitudes::stays_in_range;
use crate::lower::partners::can_fail_beyond_overflow;

impl ErrorCarrier {
    /// A call fails if its argument does for any row of the group. A doubtful row makes every call fail, and its group
    /// doubtful.
    pub(super) fn defer_aggregate(
        &mut self,
        input: &Relation,
        keys: &[usize],
        calls: &[Aggregate],
        in_place: &InPlace,
    ) -> Option<DeferredRows> {
        let stays = |at: usize| in_place.contains(&(keys.len() + at));
        let staying = Vec::from_iter((0..calls.len()).filter(|&at| stays(at)).flat_map(|at| calls[at].exprs()));
        let takes_doubts = staying.is_empty();
        let input = self.deferred_input(input, &columns_of(staying).into_iter().chain(keys.iter().copied()).collect());
        let (rows, doubt) = input.with_doubt(takes_doubts);

        // Make each call forgiving, and note what in it can fail.
        let mut calls = calls.to_vec();
        let mut causes = Vec::new();
        for (at, call) in calls.iter_mut().enumerate() {
            call.exprs_mut().for_each(|expr| *expr = inline(expr, &input.columns));
            if !stays(at) && can_travel(&call.filtered_argument()) {
                causes.push((Some(keys.len() + at), call.filtered_argument()));
                call.exprs_mut().for_each(|expr| *expr = expr.clone().or_null());
            }
        }
        causes.extend(doubt.map(|_| (None, Expr::and(input.pending))));
        causes.first()?;

        // Add a call that finds each group's error. Where all errors are alike a count will do, and takes no more rows.
        let width = keys.len() + calls.len();
        for (_, cause) in &causes {
            let function =
                if overflow_message(cause).is_some() { AggregateFunction::Count } else { AggregateFunction::Min };
            calls.push(Aggregate::new(function, cause.clone().failure()));
        }
        let mut columns = rows.columns();
        let positions = keys.iter().map(|&key| intern(&mut columns, input.columns[key].clone())).collect();
        let rows = if columns.len() > rows.width() { rows.project(columns) } else { rows };
        let mut groups = DeferredRows::of(rows.aggregate(positions, calls), true);
        for ((column, cause), found) in causes.into_iter().zip(groups.columns.split_off(width)) {
            let is_any = found.clone().compare(Comparison::Gt, Expr::bigint(0));
            let message = overflow_message(&cause);
            let failing = |value: Expr| match &message {
                Some(message) => value.failing_if(is_any.clone(), Code::OutOfRange, message),
                None => value.unless_failure(found.clone()),
            };
            for value in &mut groups.columns[column.map_or(keys.len()..width, |column| column..column + 1)] {
                *value = failing(value.clone());
            }
            groups.pending.extend((column.is_none() && !keys.is_empty()).then(|| failing(Expr::boolean(true))));
        }
        Some(groups)
    }

    pub(super) fn defer_distinct(&mut self, input: &Relation) -> Option<DeferredRows> {
        let input = self.deferred_input(input, &(0..input.width()).collect());
        let (rows, doubt) = input.with_doubt(true);
        // A constant is no key, so that the `true` of an `EXISTS` does not hide that the others are unique.
        let mut keys = Vec::new();
        let key = |expr: Expr| match expr {
            Expr::Literal(..) => expr,
            _ => Expr::Column(intern(&mut keys, expr.clone()), expr.ty()),
        };
        let columns = input.columns.into_iter().map(key).collect();
        let rows = distinct_with_doubt(rows, keys, doubt?);
        let mut distinct = DeferredRows { columns, ..DeferredRows::of(rows.clone(), true) };
        distinct.doubt(remaining_doubt(rows.column(rows.width() - 1)));
        Some(distinct)
    }

    /// A doubtful row competes like any other. It does not matter if it loses, unless an offset counts it. A row whose
    /// sort key fails might have won, so it comes first and is doubtful.
    pub(super) fn defer_top(
        &mut self,
        input: &Relation,
        window: &Window,
        offset: u64,
        limit: Option<u64>,
        in_place: &InPlace,
    ) -> Option<DeferredRows> {
        let differing = Vec::from_iter((0..input.width()).filter(|column| !window.group.contains(column)));
        let takes_doubts = offset == 0 && !differing.iter().any(|column| in_place.contains(column));
        let waits_for_order = takes_doubts && !window.group.is_empty() && !excludes_rows(input);
        let keys = if waits_for_order { window.group.iter().copied().collect() } else { window.keys() };
        let carried = self.carried(input, &(in_place | &keys), takes_doubts).if_any_error()?;
        let of_order = window.order.iter().filter_map(|key| carried.errors.get(&Some(key.column)).copied());
        let of_order = of_order.unique().collect_vec();
        let doubts = of_order.iter().chain(carried.errors.get(&None)).map(|&it| carried.rows.column(it)).collect_vec();

        let order = of_order.into_iter().map(SortKey::ascending).chain(window.order.iter().copied()).collect();
        let rows =
            Operator::Top { input: carried.rows, window: Window { order, ..window.clone() }, offset, limit }.into();
        let mut top = CarriedRows { rows, ..carried }.deferred();
        for doubt in doubts {
            top.spoil(differing.iter().copied(), &doubt);
            top.doubt(doubt);
        }
        Some(top)
    }

    /// A function that picks one row's value picks its error too. The other functions compute their arguments in place.
    pub(super) fn defer_frames(
        &mut self,
        input: &Relation,
        framing: &Framing,
        in_place: &InPlace,
    ) -> Option<DeferredRows> {
        let width = input.width();
        // No partner can guard the inner rows of an as-of join, so their errors always travel.
        let in_place =
            BTreeSet::from_iter(in_place.iter().copied().filter(|&column| column < width || !is_as_of(framing)));
        let mut staying = &framing.keys() | &in_place.range(..width).copied().collect();
        for (call, result) in framing.calls.iter().zip(width..) {
            let has_bounds = [call.start, call.end].iter().any(|edge| matches!(edge, Edge::Value { .. }));
            if picked(&mut { call.fold }).is_none() || has_bounds || in_place.contains(&result) {
                staying.extend(Framing { calls: vec![*call], ..framing.clone() }.columns());
            }
        }
        let carried = self.carried(input, &staying, is_as_of(framing)).if_any_error()?;

        let mut extended = framing.clone();
        let mut spoiled = Vec::new();
        for (mut call, result) in framing.calls.iter().copied().zip(width..) {
            let Some(&mut column) = picked(&mut call.fold) else { continue };
            for &hidden in [Some(column), None].iter().filter_map(|slot| carried.errors.get(slot)) {
                *picked(&mut call.fold)? = hidden;
                spoiled.push((result, carried.rows.width() + intern(&mut extended.calls, call)));
            }
        }
        let results = carried.rows.width()..carried.rows.width() + framing.calls.len();
        let rows = carried.rows.framed(extended);
        let mut framed = CarriedRows { rows: rows.clone(), ..carried }.deferred();
        framed.columns.extend(results.map(|column| rows.column(column)));
        spoiled.into_iter().for_each(|(result, error)| framed.spoil([result], &rows.column(error)));
        Some(framed)
    }
}

/// Whether `framing` is that of an as-of join, in which each row takes the last marked row up to itself.
pub(super) fn is_as_of(framing: &Framing) -> bool {
    framing.calls.iter().all(|call| {
        matches!(call, Framed { fold: Fold::Last { marker: Some(_), .. }, start: Edge::Unbounded, end: Edge::Rows(0) })
    })
}

/// The column from which `fold` picks one row's value, if that is what it does.
fn picked(fold: &mut Fold) -> Option<&mut usize> {
    if let Fold::Nth { column, .. } | Fold::Last { column, .. } = fold { Some(column) } else { None }
}

/// The distinct values of the `keys` of `rows`, and last a text for [`remaining_doubt`].
pub(super) fn distinct_with_doubt(rows: Relation, mut keys: Vec<Expr>, doubt: Expr) -> Relation {
    // An aggregate without keys would have a row even for no input.
    if keys.is_empty() {
        keys.push(Expr::boolean(true));
    }
    let count = keys.len();
    keys.push(Expr::Coalesce(vec![doubt, Expr::Literal("".into(), Type::Text)]));
    let least = Aggregate::new(AggregateFunction::Min, Expr::Column(count, Type::Text));
    rows.project(keys).aggregate((0..count).collect(), vec![least])
}

/// The error of a distinct value that only doubtful rows have. One sure row is enough to settle it.
pub(super) fn remaining_doubt(least: Expr) -> Expr {
    call("nullif", [least, Expr::Literal("".into(), Type::Text)])
}

/// The message of every error of `expr`, if it can fail only where numbers overflow.
fn overflow_message(expr: &Expr) -> Option<String> {
    if can_fail_beyond_overflow(expr) {
        return None;
    }
    let mut types = BTreeSet::new();
    expr.visit(&mut |part| types.extend((fails_itself(part) && !stays_in_range(part)).then(|| part.ty())));
    let is_number =
        |ty: &Type| matches!(ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric(_));
    match types.iter().exactly_one() {
        Ok(ty @ (Type::Int2 | Type::Int4 | Type::Int8)) => Some(format!("{ty} out of range")),
        _ => types.iter().all(is_number).then(|| "value out of range".into()),
    }
}
