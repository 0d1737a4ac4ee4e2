//! Keeps a row that a join would remove from making the query fail before that join is made.
//!
//! Most errors travel with their rows (`carried/`). But a key of a join, a grouping or an order, and the argument of a
//! window function, are computed *early*, whatever joins follow. This pass runs before lowering. It finds the
//! *partners* of the rows that such an expression reads, which are the relations that they must match to reach the
//! answer. A row on which the expression fails is then let through only if it has a match in each partner:
//!
//! ```text
//! stars JOIN replies USING (question) JOIN grades ON grade = reply::int
//!
//! replies   becomes   (replies WHERE reply::int does not fail)
//!                     UNION ALL (replies WHERE reply::int fails) SEMI JOIN stars USING (question)
//! ```
//!
//! Only the failing rows and the partners' keys are stored for this. A join's condition that can only overflow is guarded
//! only within a subquery, since many joins have one. See `journal/errors-of-excluded-rows.md`.
//!
//! Invariant: a partner has at least the rows of the relation that it stands for, and nothing in it can fail. So only
//! rows that cannot affect the answer are dropped, and two failing rows never hide each other.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Function};

use super::barriers;
use super::join::tighten;
use super::limit_above::LimitAbove;
use super::magnitudes::{may_really_fail, stays_in_range};
use super::request::guards;
use crate::exprs::{as_equality, can_fail, columns_of, conjuncts, fails_itself};

/// The number of the first column of a partner. It is beyond the columns of any relation.
const FIRST_PARTNER_COLUMN: usize = 1 << 24;

/// The most partners that are matched for one relation. The limit keeps a plan in proportion to its query.
const MAX_MATCHED_PARTNERS: usize = 8;

/// Returns a relation with the same rows, in which a row that lacks a partner makes no expression fail.
pub(super) fn drop_failing_strays(relation: &Relation) -> Relation {
    let parts = relation.parts();
    if !parts.iter().any(|part| matches!(part.operator(), Operator::Join { .. })) {
        return relation.clone();
    }
    let mut at_risk = HashSet::new();
    for part in parts {
        let is_below = part.operator().inputs().into_iter().any(|input| at_risk.contains(input));
        if is_below || part.operator().exprs().into_iter().any(may_really_fail) {
            at_risk.insert(part.clone());
        }
    }
    if at_risk.is_empty() {
        return relation.clone();
    }
    let [mut barriers, for_now] = barriers::find(relation);
    barriers.retain(|barrier| !for_now.contains(barrier));
    StraySearch { barriers, at_risk, done: HashMap::new() }.visit(relation, Surroundings::default())
}

/// The state of one pass over a query.
struct StraySearch {
    /// The parts that are rewritten once for all their readers, and so without regard to them.
    barriers: HashSet<Relation>,
    /// The parts that have, or read a part that has, an expression that can fail.
    at_risk: HashSet<Relation>,
    done: HashMap<Relation, Relation>,
}

/// What the rest of the query does with the rows of one relation.
#[derive(Clone, Default)]
struct Surroundings {
    /// The partners, from the outermost join inwards.
    partners: Vec<Partner>,
    /// How many numbers have been given to the columns of partners.
    numbered_columns: usize,
    /// The conditions that a row must meet, over its own columns and those of the partners.
    terms: Vec<Expr>,
    /// The expressions that will be computed from the row.
    computed: Vec<Computation>,
    /// How many of the partners are joined only after the nearest operator above that needs its rows computed.
    late_partners: usize,
    /// The limit that the rows come to, if each of them gets that far.
    limit: Option<LimitAbove>,
}

#[derive(Clone)]
struct Partner {
    relation: Relation,
    /// The number by which the terms know the relation's first column.
    first: usize,
}

#[derive(Clone)]
struct Computation {
    /// The expression, or `None` for one that also reads another table, so that any row may make it fail.
    expr: Option<Expr>,
    /// How many of the first partners may be joined only after the expression has been computed.
    late_partners: usize,
    /// How many of those count if the expression can only overflow.
    late_for_overflow: usize,
}

impl StraySearch {
    fn visit(&mut self, relation: &Relation, around: Surroundings) -> Relation {
        if !self.at_risk.contains(relation) && !around.computed.iter().any(Computation::can_fail) {
            return relation.clone();
        }
        if !self.barriers.contains(relation) {
            return self.visit_operator(relation, around);
        }
        if !self.done.contains_key(relation) {
            let mut alone = Surroundings::default();
            alone.compute(relation.columns());
            let rewritten = self.visit_operator(relation, alone);
            self.done.insert(relation.clone(), rewritten);
        }
        around.without_strays(self.done[relation].clone())
    }

    fn visit_operator(&mut self, relation: &Relation, mut around: Surroundings) -> Relation {
        let limit = around.limit.take();
        match relation.operator() {
            Operator::Filter { input, predicate } => {
                let terms = conjuncts([predicate.clone()]);
                around.compute(terms.clone());
                around.terms.extend(terms);
                self.visit(input, around).filter(predicate.clone())
            }
            Operator::Project { input, exprs } => {
                around.restate(|column, _| Some(exprs[column].clone()));
                around.limit = limit.and_then(|limit| limit.below(exprs));
                self.visit(input, around).project(exprs.clone())
            }
            Operator::Union { .. } => relation.operator().map_inputs(|input| self.visit(input, around.clone())).into(),
            Operator::Join { left, right, kind, on } if *kind != JoinType::Full => {
                // Lowering makes an inner join of one whose padding is rejected, and may then move it before others.
                let lowered = if tighten(relation, &around.terms).is_some() { JoinType::Inner } else { *kind };
                if lowered == JoinType::Inner {
                    around.compute(conjuncts([on.clone()]));
                }
                let limit = limit.filter(|limit| lowered == JoinType::Left && limit.reads_only(left));
                let first_rows =
                    limit.as_ref().and_then(|limit| limit.candidates(left)).unwrap_or_else(|| left.clone());
                let of_left = Surroundings { limit, ..self.around_side(&around, [left, right], 0, lowered, on) };
                let of_right = self.around_side(&around, [&first_rows, right], 1, lowered, on);
                self.visit(left, of_left).join(self.visit(right, of_right), *kind, on.clone())
            }
            operator => {
                let mut below = around.clone();
                below.computed.clear();
                below.limit = LimitAbove::of(operator);
                below.late_partners = below.partners.len();
                below.restate(|column, ty| Some(Expr::Column(source_of(operator, column)?, ty)));
                let rewritten = operator.map_inputs(|input| {
                    let mut below = below.clone();
                    below.compute(computed_by(operator, input));
                    self.visit(input, below)
                });
                around.without_strays(rewritten.into())
            }
        }
    }

    /// The surroundings of one side of a join, whose other side may become a partner.
    fn around_side(
        &self,
        around: &Surroundings,
        sides: [&Relation; 2],
        side: usize,
        kind: JoinType,
        on: &Expr,
    ) -> Surroundings {
        let split = sides[0].width();
        let is_own = |column: usize| (column >= split) == (side == 1);
        let on = conjuncts([on.clone()]);
        let mut around = around.clone();

        // What reads the right side of a left join may be true of the nulls that stand in for a dropped row.
        if kind == JoinType::Left {
            around.terms.retain(|term| term.columns().range(split..FIRST_PARTNER_COLUMN).next().is_none());
        }
        // Any join but an inner one has to know which rows match, so it computes its condition at once.
        if kind != JoinType::Inner {
            let late_partners = if side == 1 { usize::MAX } else { around.partners.len() };
            around.computed.extend(on.iter().map(|term| Computation::new(Some(term.clone()), late_partners)));
        }
        let partners = around.partners.len();
        for computation in std::mem::take(&mut around.computed) {
            computation.divide(&is_own, partners, &mut around.computed);
        }

        // Renumber this side's columns from zero, and the other side's as those of a new partner.
        let needs_match = side == 1 || matches!(kind, JoinType::Inner | JoinType::Semi);
        if needs_match {
            around.terms.extend(on);
        }
        let first = around.number_columns(sides[1 - side].width());
        around.restate(|column, ty| {
            let position = column.checked_sub(split).unwrap_or(column);
            Some(Expr::Column(if is_own(column) { position } else { first + position }, ty))
        });
        if needs_match {
            self.add_partner(&mut around, sides[1 - side], first);
        }
        if side == 1 && kind != JoinType::Inner {
            around.late_partners = around.partners.len();
        }
        around
    }

    /// Adds as partners the parts of `relation` that cannot fail. The terms know its columns by the numbers from `first`.
    fn add_partner(&self, around: &mut Surroundings, relation: &Relation, first: usize) {
        let own = first..first + relation.width();
        let is_read = |around: &Surroundings, from: usize| {
            columns_of(&around.terms).range(first + from..own.end).next().is_some()
        };
        let shifted = |expr: &Expr, by: usize| expr.clone().remap(|column| by + column);
        match relation.operator() {
            _ if self.barriers.contains(relation) && can_fail(relation) => around.forget(own),
            _ if self.barriers.contains(relation) => {
                around.partners.push(Partner { relation: relation.clone(), first })
            }
            Operator::Filter { input, predicate } => {
                around.terms.extend(conjuncts([shifted(predicate, first)]));
                self.add_partner(around, input, first);
            }
            Operator::Project { input, exprs } => {
                let next = around.number_columns(input.width());
                around.restate_terms(own, |column, _| Some(shifted(&exprs[column - first], next)));
                self.add_partner(around, input, next);
            }
            Operator::Join { left, right, kind, on }
                if *kind == JoinType::Inner || *kind == JoinType::Semi && can_fail(relation) =>
            {
                // The relation moves to unused numbers, since a semi join has none for its right side.
                let next = around.number_columns(left.width() + right.width());
                around.restate_terms(own, |column, ty| Some(Expr::Column(next + column - first, ty)));
                around.terms.extend(conjuncts([shifted(on, next)]));
                self.add_partner(around, left, next);
                self.add_partner(around, right, next + left.width());
            }
            Operator::Join { left, kind: kind @ (JoinType::Left | JoinType::Anti), .. }
                if can_fail(relation) || *kind == JoinType::Left && !is_read(around, left.width()) =>
            {
                around.forget(first + left.width()..own.end);
                self.add_partner(around, left, first);
            }
            _ if !can_fail(relation) => around.partners.push(Partner { relation: relation.clone(), first }),
            // An aggregate without keys has a row even if its input has none, so that input is no partner.
            Operator::Aggregate { keys, .. } if keys.is_empty() => around.forget(own),
            operator if let [input] = operator.inputs()[..] => {
                let next = around.number_columns(input.width());
                let source = |column, ty| Some(Expr::Column(next + source_of(operator, column - first)?, ty));
                around.restate_terms(own, source);
                self.add_partner(around, input, next);
            }
            _ => around.forget(own),
        }
    }
}

/// The column of the operator's input that decides which rows have a value in its output `column`. Dropping the input
/// rows with some value there affects only the output rows with that value.
pub(super) fn source_of(operator: &Operator, column: usize) -> Option<usize> {
    let is_copied = match operator {
        Operator::Aggregate { keys, .. } => return keys.get(column).copied(),
        Operator::Top { window, .. } | Operator::Number { window, .. } => window.group.contains(&column),
        Operator::Frames { framing, .. } => framing.group.contains(&column),
        Operator::Series { input, .. } => column < input.width(),
        Operator::Distinct { .. } | Operator::Except { .. } | Operator::Intersect { .. } => true,
        _ => false,
    };
    is_copied.then_some(column)
}

/// What the operator needs to have computed for each row of `input`.
fn computed_by(operator: &Operator, input: &Relation) -> Vec<Expr> {
    let Operator::Aggregate { keys, .. } = operator else { return input.columns() };
    keys.iter().map(|&key| input.column(key)).chain(operator.exprs().into_iter().cloned()).collect()
}

impl Computation {
    fn new(expr: Option<Expr>, late_partners: usize) -> Self {
        Self { expr, late_partners, late_for_overflow: late_partners }
    }

    /// How many of the first partners are to guard the computation.
    fn guards(&self) -> usize {
        if self.expr.as_ref().is_none_or(can_fail_beyond_overflow) {
            self.late_partners
        } else {
            self.late_for_overflow
        }
    }

    /// Whether some row may make the computation fail, whatever the time.
    fn can_fail(&self) -> bool {
        self.expr.as_ref().is_none_or(|expr| !timeless_risks(expr).is_empty())
    }

    /// Adds to `parts` what this computation asks of the side of a join whose columns pass `is_own`. So many `partners`
    /// are outside the join.
    fn divide(self, is_own: &impl Fn(usize) -> bool, partners: usize, parts: &mut Vec<Self>) {
        let Some(expr) = &self.expr else { return parts.push(self) };
        let columns = expr.columns();
        if !columns.iter().any(|&column| is_own(column)) {
            return;
        }
        if columns.into_iter().all(is_own) {
            return parts.push(self);
        }
        // An expression of both sides waits for the join. An operand does not if the join finds its pairs by it, as it
        // may by any key, and by any bound that is not seen to fail.
        let is_key = as_equality(expr).is_some();
        let outside = self.late_partners.min(partners);
        if fails_itself_beyond_overflow(expr) {
            return parts.push(Self::new(None, if is_key { usize::MAX } else { outside }));
        }
        for operand in expr.children() {
            let is_bound = matches!(expr, Expr::Call(Function::Compare(_), ..)) && !operand.can_fail();
            let late_partners = if is_key || is_bound { usize::MAX } else { outside };
            let late_for_overflow = if is_key { self.late_for_overflow.min(partners) } else { 0 };
            Self { expr: Some(operand.clone()), late_partners, late_for_overflow }.divide(is_own, partners, parts);
        }
    }
}

impl Surroundings {
    fn compute(&mut self, exprs: Vec<Expr>) {
        let late_partners = self.late_partners;
        self.computed.extend(exprs.into_iter().map(|expr| Computation::new(Some(expr), late_partners)));
    }

    /// The computations that come before some join, and can fail.
    fn at_risk(&self) -> impl Iterator<Item = &Computation> {
        self.computed.iter().filter(|computation| computation.guards() > 0 && computation.can_fail())
    }

    /// Sets aside numbers for the `width` columns of a partner, and returns the first.
    fn number_columns(&mut self, width: usize) -> usize {
        self.numbered_columns += width;
        FIRST_PARTNER_COLUMN + self.numbered_columns - width
    }

    /// Replaces the row's own columns by their `definition`, and forgets the terms that read a column without one.
    fn restate(&mut self, definition: impl Fn(usize, Type) -> Option<Expr>) {
        for expr in self.computed.iter_mut().filter_map(|computation| computation.expr.as_mut()) {
            *expr = expr.clone().substitute(|column, ty| definition(column, ty).expect("the column is computed"));
        }
        self.restate_terms(0..FIRST_PARTNER_COLUMN, definition);
    }

    /// Replaces these `columns` in the terms by their `definition`, and forgets the terms that read one without.
    fn restate_terms(&mut self, columns: Range<usize>, definition: impl Fn(usize, Type) -> Option<Expr>) {
        self.terms.retain_mut(|term| {
            let mut is_defined = true;
            term.rewrite(&mut |part| {
                if let Expr::Column(column, ty) = *part
                    && columns.contains(&column)
                {
                    match definition(column, ty) {
                        Some(defined) => *part = defined,
                        None => is_defined = false,
                    }
                }
            });
            is_defined
        });
    }

    /// Forgets the terms that read any of these `columns`.
    fn forget(&mut self, columns: Range<usize>) {
        self.restate_terms(columns, |_, _| None);
    }

    /// `rows` without those that make a computation fail and that lack a partner.
    fn without_strays(&self, rows: Relation) -> Relation {
        let Some(late_partners) = self.at_risk().map(Computation::guards).max() else {
            return rows;
        };
        let at_risk: Option<Vec<&Expr>> = self.at_risk().map(|computation| computation.expr.as_ref()).collect();
        let at_risk = at_risk.map(|exprs| BTreeSet::from_iter(exprs.into_iter().flat_map(timeless_risks)));
        let only_risk = at_risk.as_ref().filter(|exprs| exprs.len() == 1).and_then(|exprs| exprs.first().copied());
        let is_failing = match &at_risk {
            Some(exprs) => Expr::or(exprs.iter().map(|&expr| fails(expr))),
            None => Expr::boolean(true),
        };
        let failing = Partner { relation: rows.clone().filter(is_failing.clone()), first: 0 };
        let mut search = PartnerSearch { around: self, late_partners, matched: BTreeSet::new() };
        match search.matching(&failing, only_risk) {
            Some(kept) => Operator::Union { inputs: vec![rows.filter((!is_failing).fold()), kept] }.into(),
            None => rows,
        }
    }
}

/// Builds the semi joins of one relation with its partners, of those with theirs, and so on.
struct PartnerSearch<'a> {
    around: &'a Surroundings,
    late_partners: usize,
    /// The positions of the partners that have been taken.
    matched: BTreeSet<usize>,
}

impl PartnerSearch<'_> {
    /// The rows of `own` that match the partners that have not been taken yet. Returns `None` if none of those is late,
    /// since the query itself then matches them in time. A key that is the `only_risk` is no use for finding a match.
    fn matching(&mut self, own: &Partner, only_risk: Option<&Expr>) -> Option<Relation> {
        let mut linked = Vec::new();
        for (at, partner) in self.around.partners.iter().enumerate().rev() {
            let link = self.link(own, partner, only_risk);
            if let Some(link) = link.filter(|_| self.matched.len() < MAX_MATCHED_PARTNERS && self.matched.insert(at)) {
                linked.push((at, partner, link));
            }
        }
        let mut rows = None;
        for (at, partner, (on, unsure_keys)) in linked {
            let is_late = at < self.late_partners;
            let Some(matches) = self.matching(partner, None).or_else(|| is_late.then(|| self.filtered(partner))) else {
                continue;
            };
            let before = rows.unwrap_or_else(|| self.filtered(own));
            rows = Some(if unsure_keys.is_empty() {
                before.join(matches, JoinType::Semi, on)
            } else {
                // A row whose key fails cannot be shown to lack a match.
                let is_unsure = Expr::or(unsure_keys.iter().map(fails));
                let matched = before.clone().filter((!is_unsure.clone()).fold()).join(matches, JoinType::Semi, on);
                Operator::Union { inputs: vec![before.filter(is_unsure), matched] }.into()
            });
        }
        rows
    }

    /// The rows of a partner that the terms on its own columns do not reject.
    fn filtered(&self, partner: &Partner) -> Relation {
        let own = self.around.terms.iter().filter(|term| partner.has_all(term));
        let own = own.map(|term| term.clone().remap(|column| column - partner.first));
        let (unsure, sure): (Vec<Expr>, Vec<Expr>) = own.partition(Expr::can_fail);
        partner.relation.clone().filter(Expr::and([sure, guards(&unsure)].concat()))
    }

    /// The condition of a semi join of `own` with `partner`, and those of the keys of `own` that can fail. Returns `None`
    /// if no term links the two, or if matching would pair every two rows of partners.
    fn link(&self, own: &Partner, partner: &Partner, only_risk: Option<&Expr>) -> Option<(Expr, Vec<Expr>)> {
        let moved = |expr: &Expr| {
            expr.clone().remap(|column| match own.has(column) {
                true => column - own.first,
                false => own.relation.width() + column - partner.first,
            })
        };
        let mut on = Vec::new();
        let mut unsure_keys = Vec::new();
        for term in self.around.terms.iter().filter(|term| !term.mentions_now()) {
            let columns = term.columns();
            let is_between = columns.iter().all(|&column| own.has(column) || partner.has(column));
            if !is_between || own.has_all(term) || partner.has_all(term) {
                continue;
            }
            let sides = as_equality(term).into_iter().flat_map(|(a, b, _)| [(a, b), (b, a)]);
            match sides.into_iter().find(|(key, other)| own.has_all(key) && partner.has_all(other)) {
                Some((key, other)) if Some(key) != only_risk && !other.can_fail() => {
                    let mut forgiving = moved(term);
                    forgiving.children_mut().for_each(|side| *side = side.clone().or_null());
                    on.push(forgiving);
                    unsure_keys.extend(key.can_fail().then(|| moved(key)));
                }
                None if own.first == 0 && !term.can_fail() => on.push(moved(term)),
                _ => {}
            }
        }
        (!on.is_empty()).then(|| (Expr::and(on), unsure_keys))
    }
}

impl Partner {
    fn has(&self, column: usize) -> bool {
        (self.first..self.first + self.relation.width()).contains(&column)
    }

    fn has_all(&self, expr: &Expr) -> bool {
        expr.columns().into_iter().all(|column| self.has(column))
    }
}

/// The largest parts of `expr` that can fail, and that do not mention `now()`.
fn timeless_risks(expr: &Expr) -> Vec<&Expr> {
    match expr.mentions_now() {
        _ if !may_really_fail(expr) => Vec::new(),
        true => expr.children().flat_map(timeless_risks).collect(),
        false => vec![expr],
    }
}

/// Whether `expr` can fail other than where a sum, a difference or a product overflows.
pub(super) fn can_fail_beyond_overflow(expr: &Expr) -> bool {
    expr.can_fail() && (expr.children().any(can_fail_beyond_overflow) || fails_itself_beyond_overflow(expr))
}

fn fails_itself_beyond_overflow(expr: &Expr) -> bool {
    use Function::{Add, Multiply, Negate, Subtract};
    !matches!(expr, Expr::Call(Add | Subtract | Multiply | Negate, ..)) && fails_itself(expr) && !stays_in_range(expr)
}

/// Whether `expr` fails for the row. The test itself never does.
pub(super) fn fails(expr: &Expr) -> Expr {
    expr.clone().test_null().or_null().test_null()
}
