//! Carries errors through filters and joins.
//!
//! Invariant: a term by which a join finds its pairs stays as it was, so no join loses its key or its band.

use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::{Code, Type};
use deltaflow_scalar::{Comparison, Expr, Function, work};

use super::grouping::{distinct_with_doubt, remaining_doubt};
use super::rows::{DeferredRows, can_travel, filtered};
use super::{ErrorCarrier, InPlace};
use crate::exprs::{as_column, as_equality, case, columns_of, conjuncts, inline};
use crate::lower::is_unique_on;
use crate::lower::join::Key;
use crate::lower::partners::can_fail_beyond_overflow;
use crate::lower::request::guards;
use crate::rewrite::may_narrow_join;

impl ErrorCarrier {
    pub(super) fn defer_filter(&mut self, input: &Relation, predicate: &Expr, in_place: &InPlace) -> DeferredRows {
        let terms = predicate.clone().conjuncts();
        let in_place = in_place | &self.sources.columns_that_find_rows(input, &terms);
        let mut input = self.deferred(input, &in_place);
        let terms = terms.iter().map(|term| inline(term, &input.columns));
        let (waiting, mut staying): (Vec<_>, Vec<_>) = terms.partition(|term| self.sources.can_wait(&input.rows, term));
        // Lowering would have pushed these down, had they not come to read an error.
        let reads_error =
            |term: &&Expr| term.any(&|part| matches!(part, Expr::Call(Function::FailWith | Function::Raise(_), ..)));
        staying.extend(guards(&Vec::from_iter(waiting.iter().filter(reads_error).cloned())));
        input.rows = filtered(input.rows, staying);
        input.pending.extend(waiting);
        input
    }

    pub(super) fn defer_join(
        &mut self,
        [left, right]: [&Relation; 2],
        kind: JoinType,
        on: &Expr,
        in_place: &InPlace,
    ) -> Option<DeferredRows> {
        let split = left.width();
        let pairs = left.clone().join(right.clone(), JoinType::Inner, Expr::boolean(true));
        let mut terms = conjuncts([on.clone()]);
        if kind == JoinType::Inner && !terms.is_empty() {
            return Some(self.defer_filter(&pairs, on, in_place));
        }
        let mut of_left = in_place | &self.sources.columns_that_find_rows(&pairs, &terms);
        let of_right = of_left.split_off(&split).into_iter().map(|column| column - split).collect();
        if kind == JoinType::Full {
            let [left, right] = [(left, &of_left), (right, &of_right)]
                .map(|(side, in_place)| self.deferred(side, in_place).carried(side, in_place, false).deferred());
            let both = side_by_side(&left, &right);
            return Some(DeferredRows { rows: left.rows.join(right.rows, kind, inline(on, &both.columns)), ..both });
        }
        let left = self.deferred(left, &of_left);
        if kind == JoinType::Inner {
            let right = self.deferred(right, &of_right);
            let rows = left.guarded().join(right.guarded(), kind, Expr::boolean(true));
            return Some(DeferredRows { rows, ..side_by_side(&left, &right) });
        }

        // A term of the right side alone is a filter of that side.
        let own = terms.extract_if(.., |term| can_travel(term) && term.columns().first() >= Some(&split));
        let right = &self.filtered_side(right, own, split);
        if kind == JoinType::Left {
            let takes_doubts = in_place.range(split..).next().is_none();
            return Some(self.defer_left_join(&left, right, &of_right, terms, takes_doubts));
        }
        self.defer_existence(&left, right, &of_right, kind, &terms).or_else(|| {
            let raised = self.raised(right);
            let both = side_by_side(&left, &DeferredRows::of(raised.clone(), raised != *right));
            let on = Expr::and(terms.iter().map(|term| inline(term, &both.columns)));
            Some(DeferredRows { rows: left.guarded().join(raised, kind, on), is_changed: both.is_changed, ..left })
        })
    }

    /// The rows of a join's `right` side that pass these `terms`, in which its columns are numbered from `split`.
    fn filtered_side(&mut self, right: &Relation, terms: impl Iterator<Item = Expr>, split: usize) -> Relation {
        let terms = Vec::from_iter(terms.map(|term| term.remap(|column| column - split)));
        let can_fail = self.fallible.contains(right) || terms.iter().any(Expr::can_fail);
        let rows = filtered(right.clone(), terms);
        self.fallible.extend(can_fail.then(|| rows.clone()));
        rows
    }

    /// A doubtful match keeps its left row from being padded, so all its right columns have the error. The pair itself is
    /// doubtful unless a left row has at most one match, and so makes one row either way.
    fn defer_left_join(
        &mut self,
        left: &DeferredRows,
        right: &Relation,
        in_place: &InPlace,
        mut terms: Vec<Expr>,
        takes_doubts: bool,
    ) -> DeferredRows {
        let split = left.columns.len();
        let mut carried = self.deferred(right, in_place).carried(right, in_place, takes_doubts);
        let shifted = |expr: Expr| expr.remap(|column| left.rows.width() + column);
        let mut doubts = Vec::from_iter(carried.error_of(None).map(shifted));
        carried.errors.remove(&None);
        let mut both = side_by_side(left, &carried.deferred());

        let mut right = carried.rows;
        let is_waiting =
            |term: &mut Expr| takes_doubts && self.sources.can_wait(&both.rows, &inline(term, &both.columns));
        let waiting = Vec::from_iter(terms.extract_if(.., is_waiting).map(|term| inline(&term, &both.columns)));
        let on = Expr::and(terms.iter().map(|term| inline(term, &both.columns)).chain(guards(&waiting)));
        if !waiting.is_empty() {
            right = right.extend([Expr::boolean(true)]);
            let error = Expr::and(waiting).failure();
            doubts.push(case(shifted(right.column(right.width() - 1)), error.clone(), Expr::null(error.ty())));
            both.is_changed = true;
        }
        let keys = Key::take_all(&mut terms, split).iter().filter_map(|key| as_column(&key.right)).collect();
        for doubt in doubts {
            both.spoil(split..both.columns.len(), &doubt);
            if !is_unique_on(&right, &keys) {
                both.doubt(doubt);
            }
        }
        DeferredRows { rows: left.guarded().join(right, JoinType::Left, on), ..both }
    }

    /// Makes a left join of a semi or an anti join whose right side has doubtful rows. A left row is doubtful if all its
    /// matches are. Returns `None` if there are no such rows, or if the sides are linked other than by keys.
    ///
    /// It does so too for a subquery that calls `raise_error` and is not linked at all. That asserts something of the whole
    /// answer, as in the view of an archive, and must fail even if the answer has no rows.
    fn defer_existence(
        &mut self,
        left: &DeferredRows,
        right: &Relation,
        in_place: &InPlace,
        kind: JoinType,
        terms: &[Expr],
    ) -> Option<DeferredRows> {
        let split = left.columns.len();
        let raises = |expr: &Expr| expr.any(&|part| matches!(part, Expr::Call(Function::Raise(Code::Raised), ..)));
        if columns_of(terms).range(..split).next().is_none()
            && right.parts().into_iter().flat_map(|part| part.operator().exprs()).chain(terms).any(raises)
        {
            return None;
        }
        let mut terms = terms.to_vec();
        let own = terms.extract_if(.., |term| term.columns().first() >= Some(&split));
        let right = self.filtered_side(right, own, split);
        let keys = Key::take_all(&mut terms, split);
        columns_of(&terms).range(split..).next().is_none().then_some(())?;
        let right = self.deferred_input(&right, in_place);
        let (rows, doubt) = right.with_doubt(true);

        let found =
            distinct_with_doubt(rows, keys.iter().map(|key| inline(&key.right, &right.columns)).collect(), doubt?);
        let column = |at: usize| found.column(at).remap(|column| left.rows.width() + column);
        let equality = |(at, key): (usize, &Key)| {
            let function = if key.nulls_match { Function::Same } else { Function::Compare(Comparison::Eq) };
            Expr::Call(function, vec![inline(&key.left, &left.columns), column(at)], Type::Bool)
        };
        let on = keys.iter().enumerate().map(equality).chain(terms.iter().map(|term| inline(term, &left.columns)));
        let least = column(found.width() - 1);
        let doubt = remaining_doubt(least.clone());
        let rows = match kind {
            JoinType::Semi => left.guarded().join(found.clone(), JoinType::Inner, Expr::and(on)),
            _ => {
                let is_kept = Expr::or([least.test_null(), !doubt.clone().test_null()]);
                left.guarded().join(found.clone(), JoinType::Left, Expr::and(on)).filter(is_kept)
            }
        };
        let mut kept = DeferredRows { rows, is_changed: true, ..left.clone() };
        kept.doubt(doubt);
        Some(kept)
    }

    /// Has the step of a recursion raise the errors of an edge, since it reads only the edges that it follows.
    pub(super) fn defer_edges(
        &mut self,
        [seed, edges]: [&Relation; 2],
        on: &Expr,
        next: &[Expr],
        all: bool,
    ) -> Option<DeferredRows> {
        let keys = Key::take_all(&mut conjuncts([on.clone()]), seed.width());
        let edges = self.carried(edges, &columns_of(keys.iter().map(|key| &key.right)), true).if_any_error()?;
        let seed = self.raised(seed);
        let step = side_by_side(&DeferredRows::of(seed.clone(), true), &edges.deferred());
        let on = Expr::and([inline(on, &step.columns)].into_iter().chain(step.pending));
        let next = next.iter().map(|expr| inline(expr, &step.columns)).collect();
        Some(DeferredRows::of(Operator::Recursion { seed, edges: edges.rows, on, next, all }.into(), true))
    }
}

/// Every pair of a `left` row and a `right` row.
fn side_by_side(left: &DeferredRows, right: &DeferredRows) -> DeferredRows {
    let both = |of_left: &[Expr], of_right: &[Expr]| {
        let shifted = of_right.iter().map(|expr| expr.clone().remap(|column| left.rows.width() + column));
        of_left.iter().cloned().chain(shifted).collect()
    };
    DeferredRows {
        rows: left.rows.clone().join(right.rows.clone(), JoinType::Inner, Expr::boolean(true)),
        pending: both(&left.pending, &right.pending),
        columns: both(&left.columns, &right.columns),
        is_changed: left.is_changed || right.is_changed,
    }
}

/// How many inputs the joins of a relation have, and which of those each of its columns is computed from.
type JoinedInputs = (usize, Rc<[BTreeSet<usize>]>);

/// The [`JoinedInputs`] of each relation that has been asked about.
#[derive(Default)]
pub(super) struct ColumnSources(HashMap<Relation, JoinedInputs>);

impl ColumnSources {
    /// The columns of `relation` that some of these `terms` compare with `now()`, or between two inputs of a join.
    fn columns_that_find_rows(&mut self, relation: &Relation, terms: &[Expr]) -> InPlace {
        columns_of(terms.iter().filter(|term| term.mentions_now() || self.finds_pairs(relation, term)))
    }

    /// Whether a join may find its pairs by `term`. It may by `a.x < b.y OR b.y IS NULL`, but not by `a.x < b.y OR a.z = 0`.
    fn finds_pairs(&mut self, relation: &Relation, term: &Expr) -> bool {
        match term {
            Expr::And(terms) => terms.iter().any(|term| self.finds_pairs(relation, term)),
            Expr::Or(choices) => {
                let mut choices =
                    choices.iter().filter(|it| !matches!(it, Expr::Call(Function::IsNull, ..))).peekable();
                choices.peek().is_some() && choices.all(|choice| self.finds_pairs(relation, choice))
            }
            _ => !term.any(&|part| matches!(part, Expr::Case(..))) && self.of_expr(relation, term).len() > 1,
        }
    }

    /// Whether `term` can fail, and no join may find its pairs by it.
    fn can_wait(&mut self, relation: &Relation, term: &Expr) -> bool {
        if !can_travel(term) || self.of_expr(relation, term).len() < 2 {
            return can_travel(term);
        }
        let sides = as_equality(term).map(|(this, that, _)| [this, that].map(|side| self.of_expr(relation, side)));
        let is_key = sides.is_some_and(|[this, that]| !this.is_empty() && !that.is_empty() && this.is_disjoint(&that));
        let mut may_narrow = false;
        term.visit(&mut |part| {
            may_narrow |= matches!(part, Expr::Call(function, ..) if may_narrow_join(*function))
                && self.of_expr(relation, part).len() > 1;
        });
        !is_key && !may_narrow && can_fail_beyond_overflow(term)
    }

    fn of_expr(&mut self, relation: &Relation, expr: &Expr) -> BTreeSet<usize> {
        let (_, columns) = self.of(relation);
        expr.columns().into_iter().flat_map(|column| columns[column].clone()).collect()
    }

    fn of(&mut self, relation: &Relation) -> JoinedInputs {
        if let Some(known) = self.0.get(relation) {
            return known.clone();
        }
        let sources = match relation.operator() {
            Operator::Filter { input, .. } => self.of(input),
            Operator::Project { input, exprs } => {
                (self.of(input).0, exprs.iter().map(|expr| self.of_expr(input, expr)).collect())
            }
            Operator::Join { left, right, .. } => {
                let [(earlier, left), (later, right)] = [left, right].map(|side| self.of(side));
                let right =
                    right.iter().map(|inputs| inputs.iter().map(|input| input.saturating_add(earlier)).collect());
                (earlier.saturating_add(later), left.iter().cloned().chain(right).take(relation.width()).collect())
            }
            _ => (1, vec![BTreeSet::from([0]); relation.width()].into()),
        };
        work::spend(size_of::<BTreeSet<usize>>() * sources.1.iter().map(BTreeSet::len).sum::<usize>());
        self.0.insert(relation.clone(), sources.clone());
        sources
    }
}
