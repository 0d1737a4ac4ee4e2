//! Lowers semi, anti and outer joins, which all depend on whether a row has any match.
//!
//! An outer join is the inner join together with the unmatched rows, padded with nulls. The request is applied to each
//! of those branches separately, so `LEFT JOIN ... WHERE right.id IS NULL` reduces to an anti join without a special
//! rule. The usual left join, which looks up one row by its key and needs both branches, is a single node.

use std::ops::Range;

use deltaflow_ir::{JoinKind, JoinType, Node, Operator, Relation};
use deltaflow_scalar::{Expr, Function, Map};

use super::band::ConditionalJoin;
use super::block::{JoinBlock, JoinStep, guards_of_side};
use super::key::{Key, take_left_terms, take_right_terms};
use crate::exprs::{as_column, as_equality, columns_of, conjuncts, is_never_true, same, simplify};
use crate::lower::context::Lowering;
use crate::lower::request::Needed;
use crate::lower::stream::Stream;

/// A semi, anti or outer join whose two sides have been lowered. They are the two parts of `block`.
pub(in crate::lower) struct PartialJoin {
    pub(in crate::lower) block: JoinBlock,
    kind: JoinType,
    /// How many of the block's first pending filters form the join's condition. The rest apply after the join.
    condition_terms: usize,
}

impl PartialJoin {
    pub(in crate::lower) fn step(&self) -> JoinStep {
        let [left, right] = [0, 1].map(|at| &self.block.parts[at]);
        JoinStep { left: 0, right: 1, keys: left.keys_to(right, &self.block.pending.filter[..self.condition_terms]) }
    }
}

impl Lowering<'_> {
    pub(in crate::lower) fn lower_partial_join(&mut self, join: &Relation, request: Map) -> Stream {
        if let Some(tighter) = tighten(join, &request.filter) {
            return self.lower(&tighter, request);
        }
        let partial = self.partial(join, request);
        self.finish_partial(partial)
    }

    /// Lowers the two sides, each with the filters that it may have and with only the columns that are read.
    pub(in crate::lower) fn partial(&mut self, join: &Relation, mut request: Map) -> PartialJoin {
        let &Operator::Join { ref left, ref right, kind, ref on } = join.operator() else {
            unreachable!("it is a join")
        };
        let mut terms = conjuncts([on.clone()]);
        let split = left.width();
        let mut left_filter = Vec::new();
        let mut right_filter = Vec::new();
        if kind != JoinType::Full {
            left_filter.extend(request.filter.extract_if(.., |term| can_sink(term, split)));
            right_filter = take_right_terms(&mut terms, split);
            right_filter.extend(guards_of_side(right, split, &terms).into_iter().map(|it| it.remap(|at| at - split)));
            // The terms of the condition that read only the left side remove no row, unless it is a semi join.
            let removes = |term: &&Expr| kind == JoinType::Semi || term.columns().iter().any(|&at| at >= split);
            let both = Vec::from_iter(terms.iter().filter(removes).chain(&request.filter).cloned());
            left_filter.extend(guards_of_side(left, 0, &both));
        }
        if kind == JoinType::Semi {
            left_filter.extend(take_left_terms(&mut terms, split));
        }
        let condition_terms = terms.len();
        let pending = Map { filter: [terms, request.filter].concat(), project: request.project };
        let parts = vec![self.part(left, 0, left_filter, &pending), self.part(right, split, right_filter, &pending)];
        PartialJoin { block: JoinBlock { parts, pending, width: split + right.width() }, kind, condition_terms }
    }

    /// Plans the join of the two lowered sides, and applies the pending request to each branch.
    pub(in crate::lower) fn finish_partial(
        &mut self,
        PartialJoin { block, kind, condition_terms }: PartialJoin,
    ) -> Stream {
        let columns = Needed(block.parts.iter().flat_map(|part| part.columns.0.clone()).collect());
        let [left, right] = [0, 1].map(|at| block.parts[at].rows.clone());
        let mut request = columns.relocate_map(&block.pending);
        let terms = request.filter.drain(..condition_terms).collect();
        self.join_streams(left, right, kind, terms, &request)
    }

    /// Joins two streams on `terms`, and applies `request`. Both read the left columns followed by the right ones.
    pub(in crate::lower) fn join_streams(
        &mut self,
        left: Stream,
        right: Stream,
        kind: JoinType,
        terms: Vec<Expr>,
        request: &Map,
    ) -> Stream {
        let terms = self.simplify_condition(&left, &right, terms.into_iter());
        let branches = match kind {
            JoinType::Inner => vec![self.join_on(left.clone(), right.clone(), &terms, left.width() + right.width())],
            JoinType::Semi => vec![self.matching(left, right, terms, JoinKind::Semi)],
            JoinType::Anti => vec![self.matching(left, right, terms, JoinKind::Anti)],
            JoinType::Left | JoinType::Full => self.outer_branches(&left, &right, &terms, kind, &request.filter),
        };
        let branches = branches.into_iter().map(|branch| self.apply(branch, request.clone())).collect();
        self.union(branches)
    }

    /// Removes null tests on columns that cannot be null. The binder adds such tests for `NOT IN`.
    fn simplify_condition(&self, left: &Stream, right: &Stream, terms: impl Iterator<Item = Expr>) -> Vec<Expr> {
        let columns = [left, right].into_iter().flat_map(|side| std::iter::repeat(side).zip(side.columns()));
        let nullable: Vec<bool> = columns.map(|(side, column)| self.is_nullable(side, &column)).collect();
        conjuncts(terms.map(|term| simplify(term, &|column| nullable[column], &[])))
    }

    /// The inner join, followed by the unmatched rows of each side that the join preserves, padded with nulls.
    /// `filter` is what will be applied to them.
    fn outer_branches(
        &mut self,
        left: &Stream,
        right: &Stream,
        terms: &[Expr],
        kind: JoinType,
        filter: &[Expr],
    ) -> Vec<Stream> {
        let nulls = |side: &Stream| side.types().into_iter().map(Expr::null).collect::<Vec<_>>();
        let mut branches = match self.left_lookup(left, right, terms, filter) {
            Some(rows) => vec![rows],
            None => vec![
                self.join_on(left.clone(), right.clone(), terms, left.width() + right.width()),
                self.matching(left.clone(), right.clone(), terms.to_vec(), JoinKind::Anti).padded(&right.types()),
            ],
        };
        if kind == JoinType::Full {
            let terms = terms.iter().map(|term| swap_sides(term, left.width(), right.width())).collect();
            let alone = self.matching(right.clone(), left.clone(), terms, JoinKind::Anti);
            branches.push(self.project(alone, [nulls(left), right.columns()].concat()));
        }
        branches
    }

    /// The left join as one node, if `terms` find at most one right row by equalities, and `filter` can pass a pair.
    fn left_lookup(&mut self, left: &Stream, right: &Stream, terms: &[Expr], filter: &[Expr]) -> Option<Stream> {
        let mut terms = terms.to_vec();
        let right = self.filter(right.clone(), take_right_terms(&mut terms, left.width()));
        let keys = Key::take_all(&mut terms, left.width());
        let is_lookup =
            terms.is_empty() && self.is_unique_on(&right, &Vec::from_iter(keys.iter().map(|key| key.right.clone())));
        let wants_pairs = !self.simplify_condition(left, &right, filter.iter().cloned()).iter().any(is_never_true);

        // An expression of the right side may fail only for a row that has a match, which takes an inner join.
        let can_fail = right.map.can_fail() || keys.iter().any(|key| key.right.can_fail());
        (is_lookup && wants_pairs && !can_fail).then(|| self.join(left.clone(), right, keys, JoinKind::Left))
    }

    /// The pairs of rows that pass `terms`, which read the left columns followed by the right ones. Only the
    /// first `read` columns of the pairs are sure to be filled in.
    pub(super) fn join_on(&mut self, left: Stream, right: Stream, terms: &[Expr], read: usize) -> Stream {
        let mut terms = conjuncts(terms.iter().cloned());
        let split = left.width();
        let left = self.filter(left, take_left_terms(&mut terms, split));
        let right = self.filter(right, take_right_terms(&mut terms, split));
        let keys = Key::take_all(&mut terms, split);
        let ConditionalJoin { pairs, enforced } =
            self.join_by_condition(left, right, keys, &terms, &(0..read).collect());
        terms.retain(|term| !enforced.contains(term));
        self.filter(pairs, terms)
    }

    /// The left rows that have a match under `terms` for a semi join, or those that have none for an anti join.
    fn matching(&mut self, left: Stream, right: Stream, mut terms: Vec<Expr>, kind: JoinKind) -> Stream {
        // A row has no match under `a OR b` if it has none under `a` and none under `b`.
        if let ([Expr::Or(choices)], JoinKind::Anti) = (&terms[..], kind) {
            let unmatched = |left, choice: &Expr| self.matching(left, right.clone(), conjuncts([choice.clone()]), kind);
            return choices.iter().fold(left, unmatched);
        }
        let right = self.filter(right, take_right_terms(&mut terms, left.width()));

        // `NOT IN` removes the left rows that are null if the right side has any row. The others need not be stored for that.
        if let ([is_null @ Expr::Call(Function::IsNull, tested, _)], JoinKind::Anti) = (&terms[..], kind)
            && as_column(&tested[0]).is_some()
            && !left.map.can_fail()
            && !matches!(self.graph.node(left.node), Node::Union(_))
        {
            let [nulls, others] = [is_null.clone(), !is_null.clone()].map(|test| self.filter(left.clone(), vec![test]));
            let nulls = self.matching(nulls, right, Vec::new(), kind);
            return self.union(vec![others, nulls]);
        }
        let mut residue = terms.clone();
        let mut keys = Key::take_all(&mut residue, left.width());

        // A condition beyond equalities is first reduced to equalities with the values that have a match.
        if !residue.is_empty() {
            let right = self.loosest_bounds(right, &keys, &residue, left.width());
            let (matched, terms) = self.matched_values(&left, right, &terms);
            return self.matching(left, matched, terms, kind);
        }

        // The physical join needs at most one right row for each key.
        let right = self.project(right, keys.iter().map(|key| key.right.clone()).collect());
        let right = self.distinct(right);
        for (at, key) in keys.iter_mut().enumerate() {
            key.right = right.column(at);
        }
        self.join(left, right, keys, kind)
    }

    /// Whether a left row matches depends only on the columns that `terms` read. Returns the values of those columns
    /// that have a match, and the equalities that look up a left row among them.
    ///
    /// For `l.a < r.b`, the distinct values of `l.a` are joined with the right side, and the equality is on `l.a`.
    fn matched_values(&mut self, left: &Stream, right: Stream, terms: &[Expr]) -> (Stream, Vec<Expr>) {
        let needed = Needed::new(columns_of(terms));
        let (of_left, of_right) = needed.0.split_at(needed.0.partition_point(|&column| column < left.width()));
        let values = self.distinct(left.select(of_left.iter().copied()));
        let right = right.select(of_right.iter().map(|column| column - left.width()));
        let pairs = self.join_on(
            values,
            right,
            &terms.iter().map(|term| needed.relocate(term)).collect::<Vec<_>>(),
            of_left.len(),
        );
        let finds = |(at, &column)| same(left.column(column), pairs.column(at).remap(|at| left.width() + at));
        (pairs.select(0..of_left.len()), of_left.iter().enumerate().map(finds).collect())
    }
}

/// Simplifies an outer join whose padded rows `filter` would remove, such as a left join to an inner join. Returns
/// `None` if there is nothing to simplify.
pub(in crate::lower) fn tighten(join: &Relation, filter: &[Expr]) -> Option<Relation> {
    let Operator::Join { left, right, kind, on } = join.operator() else { return None };
    let split = left.width();
    let width = left.width() + right.width();
    let needs = |side: Range<usize>| filter.iter().any(|term| term.rejects_null(&|column| side.contains(&column)));
    match kind {
        JoinType::Left if needs(split..width) => Some(left.clone().join(right.clone(), JoinType::Inner, on.clone())),
        JoinType::Full if needs(0..split) => Some(left.clone().join(right.clone(), JoinType::Left, on.clone())),
        JoinType::Full if needs(split..width) => {
            let swapped = right.clone().join(left.clone(), JoinType::Left, swap_sides(on, split, right.width()));
            Some(swapped.select((right.width()..width).chain(0..right.width())))
        }
        _ => None,
    }
}

/// Whether `term` can be pushed into the left side. An equality between columns is pushed even if it can fail, since it
/// may be the key of a join below.
fn can_sink(term: &Expr, split: usize) -> bool {
    let may_be_key = as_equality(term).is_some_and(|(a, b, _)| !a.columns().is_empty() && !b.columns().is_empty());
    (may_be_key || !term.can_fail()) && term.columns().iter().all(|&column| column < split)
}

fn swap_sides(term: &Expr, left_width: usize, right_width: usize) -> Expr {
    term.clone().remap(|column| if column < left_width { column + right_width } else { column - left_width })
}
