//! Joins rows with the two ranges of phases that `rewrite/elapsed.rs` puts in place of a clock.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Map};

use crate::lower::context::Lowering;
use crate::lower::request::{Needed, columns_read};
use crate::lower::stream::Stream;
use crate::rewrite::ElapsedUnits;

impl Lowering<'_> {
    /// Applies a `request` that needs a clock only for `age`.
    pub(in crate::lower) fn apply_by_phases(&mut self, rows: Stream, request: &Map, age: &ElapsedUnits) -> Stream {
        let [exact, inexact] = [!age.is_inexact(), age.is_inexact()].map(|test| self.filter(rows.clone(), vec![test]));
        let inexact = self.apply_by_clock(inexact, request, true, |exprs, clock| {
            exprs.into_iter().for_each(|expr| expr.replace_now(clock));
            1
        });

        // Join the columns that are read, and the row's phase, with the start and the bounds of its range.
        let mut needed = Needed::new(columns_read(request));
        let width = needed.0.len();
        let project = needed.0.iter().map(|&column| rows.column(column)).chain([age.phase()]).collect();
        let exact = self.project(exact, project);
        let exact = self.settle(&exact);
        let both = self.constant(&[Type::Bool], vec![vec![0.into()], vec![1.into()]]);
        let ranges = self.project(both.clone(), age.range(&both.column(0)));
        let [phase, after, until] = [0, 2, 3].map(|at| Expr::Column(width + at, Type::Int8));
        let is_within = [phase.clone().compare(Comparison::Gt, after), phase.clone().compare(Comparison::Le, until)];
        let timed = self.join_on(exact, ranges, &is_within, width + 2);

        let last_change = timed.column(width + 1).shift(phase);
        let timed = self.project(timed.clone(), [&timed.columns()[..width], &[last_change]].concat());
        let mut request = request.clone();
        let time = Expr::Column(rows.width(), Type::TimestampTz);
        request.filter.iter_mut().chain(&mut request.project).for_each(|expr| age.read_at(expr, &time));
        needed.0.push(rows.width());
        let exact = self.apply(timed, needed.relocate_map(&request));
        self.union(vec![exact, inexact])
    }
}
