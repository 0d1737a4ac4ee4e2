//! Early aggregation: groups below a join, where that avoids storing a stream under another key.
//!
//! To count payments by the country of their order, a join would have to store every payment by its order. Counting by
//! order first leaves the join one row for each order. Sums of sums and extremes of extremes then give the same answer.
//!
//! This rule is for joins of two large inputs. `dimensions` has already dealt with the joins to small ones.

use deltaflow_ir::{JoinType, Node, Operator, Relation};
use deltaflow_scalar::{Expr, Map};

use super::measures::Measure;
use crate::exprs::{conjuncts, inline_map, intern};
use crate::lower::context::Lowering;
use crate::lower::dimensions::{Reader, has_high_cardinality};
use crate::lower::join::{JoinBlock, JoinPart, JoinStep, tighten};
use crate::lower::request::Needed;
use crate::lower::stream::Stream;
use crate::rewrite::HopPanes;

impl Lowering<'_> {
    /// Lowers `input` for the request `wanted`, whose last columns are the arguments of `measures`. The result may be
    /// partly aggregated already, so that one of its rows stands for many.
    pub(in crate::lower) fn lower_for_grouping(
        &mut self,
        input: &Relation,
        wanted: Map,
        measures: &[Measure],
    ) -> Stream {
        let needs_every_row = |measure: &Measure| measure.distinct.is_some() || measure.needs_every_row();
        if self.barriers.contains(input) || measures.iter().any(needs_every_row) {
            return self.lower(input, wanted);
        }
        if let Some(panes) = HopPanes::of(input, &wanted, measures.len()) {
            let groups = self.lower_for_reader(&panes.rows, panes.before.clone(), Reader::Groups(measures));
            let windows = panes.for_each_window(&groups.columns(), measures.len());
            let copies = windows.into_iter().map(|window| self.apply(groups.clone(), window)).collect();
            return self.union(copies);
        }
        if let Some(tighter) = tighten(input, &wanted.filter) {
            return self.lower_for_grouping(&tighter, wanted, measures);
        }
        match input.operator() {
            Operator::Filter { input, predicate } => {
                let filter = conjuncts(wanted.filter.into_iter().chain([predicate.clone()]));
                self.lower_for_grouping(input, Map { filter, ..wanted }, measures)
            }
            Operator::Project { input, exprs } => self.lower_for_grouping(input, inline_map(&wanted, exprs), measures),
            Operator::Join { kind: JoinType::Inner, .. } => self.join_for_grouping(input, &wanted, measures),
            Operator::Join { kind: JoinType::Left | JoinType::Semi | JoinType::Anti, .. } => {
                let mut partial = self.partial(input, wanted);
                let step = partial.step();
                self.reduce_early(&mut partial.block, &step, measures);
                self.finish_partial(partial)
            }
            _ => self.lower(input, wanted),
        }
    }

    /// Joins the inputs of a block, and aggregates before the first step for which that pays.
    fn join_for_grouping(&mut self, joins: &Relation, wanted: &Map, measures: &[Measure]) -> Stream {
        let mut block = self.block(joins, wanted);
        let mut is_reduced = false;
        while let Some(step) = self.next_step(&block) {
            if !is_reduced && self.reduce_early(&mut block, &step, measures) {
                is_reduced = true;
            } else {
                self.take_step(&mut block, step);
            }
        }
        self.finish(block)
    }

    /// Groups the step's left side by everything that is still to be read from it, if that is valid and seems to pay.
    /// Returns whether it did.
    fn reduce_early(&mut self, block: &mut JoinBlock, step: &JoinStep, measures: &[Measure]) -> bool {
        let part = &block.parts[step.left];
        let mut pending = block.pending.clone();
        let arguments = pending.project.split_off(pending.project.len() - measures.len());
        // The extremes of rows that may be retracted at any time need every row stored, which is all that the join needs.
        let stores_rows = measures.iter().any(Measure::is_extreme) && !self.facts(&part.rows).only_expires;
        let pays = self.must_move(block, step) && !self.facts(&part.rows).small && !stores_rows;
        if !pays || !arguments.iter().all(|argument| can_compute(part, argument)) {
            return false;
        }

        // The grouping keys are the expressions over this part that the rest of the query reads.
        let mut keys = Vec::new();
        for expr in pending.filter.iter_mut().chain(&mut pending.project) {
            extract_keys(expr, part, &mut keys, block.width);
        }
        let local = |exprs: &[Expr]| exprs.iter().map(|expr| part.columns.relocate(expr)).collect::<Vec<_>>();
        if keys.is_empty() || keys.iter().any(has_high_cardinality) || self.is_unique_on(&part.rows, &local(&keys)) {
            return false;
        }

        // Grouping may cost as much as the join, so prefer a shared copy of the left side if there is one.
        let right = &block.parts[step.right].rows;
        if self.shares_left_side(&part.rows, right, &step.keys) {
            return false;
        }

        // With per-query placement the groups must be stored a second time for the join. Two kinds do not repay that.
        // The join's arrangement counts equal rows by itself. And each row of a
        // table that expires is an entity with few matches, so there would be nearly as many groups as rows.
        let only_counts = arguments.iter().all(|argument| argument.columns().is_empty());
        let right_key = Vec::from_iter(step.keys.iter().map(|key| key.right.clone()));
        let expires = matches!(self.graph.node(right.node), Node::Table(table) if table.retention.is_some());
        if self.context.places_per_query && (only_counts || expires && self.is_unique_on(right, &right_key)) {
            return false;
        }

        // Replace the part with its groups, whose columns get new numbers in the block.
        let rows = self.project(part.rows.clone(), [local(&keys), local(&arguments)].concat());
        let rows = self.reduce(&rows, measures);
        let columns = Needed((block.width..block.width + rows.width()).collect());
        pending.project.extend((keys.len()..rows.width()).map(|at| rows.column(at).remap(|at| block.width + at)));
        block.width += rows.width();
        block.pending = pending;
        block.parts[step.left] = JoinPart { rows, columns };
        true
    }
}

/// Whether `expr` can be computed from `part` before the join. It must not fail, since the join may yet remove the row.
fn can_compute(part: &JoinPart, expr: &Expr) -> bool {
    part.has_all(expr) && !expr.can_fail() && !expr.mentions_now()
}

/// Replaces each largest piece of `expr` that reads only `part` with a key, numbered from `first`.
fn extract_keys(expr: &mut Expr, part: &JoinPart, keys: &mut Vec<Expr>, first: usize) {
    if can_compute(part, expr) && !expr.columns().is_empty() {
        *expr = Expr::Column(first + intern(keys, expr.clone()), expr.ty());
    } else {
        expr.children_mut().for_each(|child| extract_keys(child, part, keys, first));
    }
}
