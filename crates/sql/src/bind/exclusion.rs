//! `EXCLUDE` in a window's frame.
//!
//! The frame is computed as up to three pieces: its rows before those that are excluded, the current row if only its
//! ties are excluded, and its rows after. Each piece is an ordinary frame, and their results are combined.
//!
//! ```text
//! start              current             end
//!   |-- earlier --| ties [row] ties |-- later --|
//! ```
//!
//! The earlier piece ends just before the excluded rows, or at the frame's own end if that comes first. Which it is may
//! differ from row to row, so both are computed, and the one with fewer rows is taken. The later piece is alike.

use deltaflow_ir::{Aggregate, AggregateFunction, Edge};
use deltaflow_model::{Result, Type};
use deltaflow_scalar::{Coercion, Comparison, Expr};
use itertools::Itertools;

use super::Binder;
use crate::algebra::window::{AnalyticCall, FrameBound, FrameBounds, Over};
use crate::errors::refuse_any;

/// The highest index that `nth_value` may have in a frame with `EXCLUDE`. It takes a call for each lower index.
const MAX_INDEX: u32 = 16;

/// The rows around the current row that a window function reads.
#[derive(Clone)]
pub(super) struct WindowFrame {
    pub bounds: FrameBounds,
    pub exclusion: Option<Exclusion>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Exclusion {
    CurrentRow,
    Group,
    Ties,
}

/// A piece of a frame: the rows of `bounds` if `condition` holds, and otherwise those of `otherwise` or none.
struct FramePiece {
    condition: Expr,
    bounds: FrameBounds,
    otherwise: Option<FrameBounds>,
}

impl Binder<'_> {
    /// An aggregate over a frame.
    pub(super) fn over_window(&mut self, over: &Over, call: Aggregate, frame: &WindowFrame) -> Result<Expr> {
        use AggregateFunction::{Avg, BoolOr, Count, Max, Sum};
        let Some(exclusion) = frame.exclusion else { return Ok(self.over_frame(over, call, frame.bounds.clone())) };
        let ty = call.ty();
        if call.function == Avg {
            let argument = if ty == Type::Float8 {
                call.argument.clone().cast(ty, Coercion::Implicit)?
            } else {
                call.argument.clone()
            };
            let [sum, count] = [Sum, Count].map(|function| {
                self.over_window(over, Aggregate { function, argument: argument.clone(), ..call.clone() }, frame)
            });
            let count = Expr::call("nullif", vec![count?, Expr::bigint(0)])?;
            return Expr::call("/", vec![sum?.cast(ty, Coercion::Implicit)?, count])?.cast(ty, Coercion::Implicit);
        }
        let pieces = self.pieces(over, &frame.bounds, exclusion);
        let values = pieces
            .iter()
            .map(|piece| piece.value(ty, |bounds| self.over_frame(over, call.clone(), bounds)))
            .collect_vec();
        match call.function {
            Count | Sum => {
                let add = |sum: Expr, next: Expr| -> Result<Expr> {
                    let both = Expr::call("+", vec![sum.clone(), next.clone()])?.cast(ty, Coercion::Implicit)?;
                    Ok(Expr::Coalesce(vec![both, sum, next]))
                };
                values.into_iter().map(Ok).reduce(|sum, next| add(sum?, next?)).expect("there are pieces")
            }
            Max | BoolOr => Expr::call("greatest", values),
            _ => Expr::call("least", values),
        }
    }

    /// The `value` in the row of a frame that has this `index` from 0, or in its last row if there is no index.
    pub(super) fn pick(&mut self, over: &Over, value: Expr, index: Option<u32>, frame: &WindowFrame) -> Result<Expr> {
        let Some(exclusion) = frame.exclusion else {
            return Ok(self.note_window(over, AnalyticCall::Pick(value, index, frame.bounds.clone())));
        };
        refuse_any(&[(index >= Some(MAX_INDEX), &format!("nth_value beyond {MAX_INDEX} with EXCLUDE"))])?;
        let mut pieces = self.pieces(over, &frame.bounds, exclusion);
        if index.is_none() {
            pieces.reverse();
        }

        // A piece has the wanted row if the rows that it and the pieces before it have are more than the index.
        let wanted = index.unwrap_or(0);
        let mut before = Expr::bigint(0);
        let mut branches = Vec::new();
        for (position, piece) in pieces.iter().enumerate() {
            let count = piece.value(Type::Int8, |bounds| self.over_frame(over, Aggregate::count_rows(), bounds));
            let count = Expr::Coalesce(vec![count, Expr::bigint(0)]);
            for skipped in 0..=if position == 0 { 0 } else { wanted } {
                let is_here = Expr::and([
                    before.clone().compare(Comparison::Eq, Expr::bigint(skipped.into())),
                    count.clone().compare(Comparison::Gt, Expr::bigint((wanted - skipped).into())),
                ]);
                let call = |bounds| AnalyticCall::Pick(value.clone(), index.map(|_| wanted - skipped), bounds);
                branches.push((is_here, piece.value(value.ty(), |bounds| self.note_window(over, call(bounds)))));
            }
            before = Expr::call("+", vec![before, count])?;
        }
        Ok(Expr::Case(branches, Box::new(Expr::null(value.ty()))))
    }

    /// The pieces of a frame, in order.
    fn pieces(&mut self, over: &Over, whole: &FrameBounds, exclusion: Exclusion) -> Vec<FramePiece> {
        let [start, end] = whole.clone();
        let mut count = |bounds: &FrameBounds| self.over_frame(over, Aggregate::count_rows(), bounds.clone());
        let all = count(whole);
        let mut is_shorter = |bounds: &FrameBounds| count(bounds).compare(Comparison::Lt, all.clone());
        let around = |edge: fn(i64) -> Edge| {
            [[start.clone(), FrameBound::Fixed(edge(-1))], [FrameBound::Fixed(edge(1)), end.clone()]]
        };
        let sides = around(if exclusion == Exclusion::CurrentRow { Edge::Rows } else { Edge::Ties });
        let mut pieces = Vec::from(sides.map(|bounds| FramePiece {
            condition: is_shorter(&bounds),
            bounds,
            otherwise: Some(whole.clone()),
        }));
        if exclusion == Exclusion::Ties {
            // The frame has the current row if it has fewer rows before that row, and fewer after it, than it has in
            // all.
            let condition = Expr::and(around(Edge::Rows).iter().map(is_shorter));
            pieces.insert(
                1,
                FramePiece { condition, bounds: [Edge::Rows(0); 2].map(FrameBound::Fixed), otherwise: None },
            );
        }
        pieces
    }
}

impl FramePiece {
    /// The result for this piece, given the result of type `ty` for any frame. It is null if the piece is absent.
    fn value(&self, ty: Type, mut of_frame: impl FnMut(FrameBounds) -> Expr) -> Expr {
        let otherwise = self.otherwise.clone().map_or(Expr::null(ty), &mut of_frame);
        Expr::Case(vec![(self.condition.clone(), of_frame(self.bounds.clone()))], Box::new(otherwise))
    }
}
