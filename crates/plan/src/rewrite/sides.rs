//! Takes a join apart, together with the filters and projections around it, so that a rule sees every spelling alike.
//!
//! Invariant: [`JoinedSides::rebuilt`] has the same rows as the relation that was taken apart.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function};

use crate::clock::is_instant;
use crate::exprs::{as_column, as_equality, can_fail, conjuncts, inline, same};
use crate::lower::is_unique_on;
use crate::ties::{MAX_TERMS, terms};

/// The number of left columns in an expression that reads those of a left row followed by those of a right row.
#[derive(Clone, Copy)]
pub(super) struct SideSplit(pub(super) usize);

/// A relation, restated as `SELECT columns FROM left kind JOIN right ON terms`.
#[derive(Clone)]
pub(super) struct JoinedSides {
    pub(super) left: Relation,
    pub(super) right: Relation,
    pub(super) kind: JoinType,
    pub(super) terms: Vec<Expr>,
    pub(super) columns: Vec<Expr>,
}

/// An equality between the sides. Each expression reads its own side's columns.
#[derive(Clone)]
pub(super) struct SideKey {
    pub(super) left: Expr,
    pub(super) right: Expr,
    pub(super) nulls_match: bool,
}

impl SideSplit {
    /// Whether `expr` reads no right column.
    pub(super) fn is_left(self, expr: &Expr) -> bool {
        !expr.any(&|part| as_column(part).is_some_and(|column| column >= self.0))
    }

    /// Whether `expr` reads right columns and no others.
    pub(super) fn is_right(self, expr: &Expr) -> bool {
        expr.columns().first().is_some_and(|&column| column >= self.0)
    }

    pub(super) fn is_mixed(self, expr: &Expr) -> bool {
        !self.is_left(expr) && !self.is_right(expr)
    }

    /// Restates an expression of right columns over the right side alone.
    pub(super) fn on_right(self, expr: &Expr) -> Expr {
        expr.clone().remap(|column| column - self.0)
    }

    /// Undoes [`Self::on_right`].
    pub(super) fn on_pair(self, expr: &Expr) -> Expr {
        expr.clone().remap(|column| column + self.0)
    }

    /// Puts two expressions in the order left, right, if there is one of each side.
    pub(super) fn one_of_each<'a>(self, this: &'a Expr, that: &'a Expr) -> Option<[&'a Expr; 2]> {
        let fits =
            |[left, right]: &[&Expr; 2]| self.is_left(left) && !left.columns().is_empty() && self.is_right(right);
        [[this, that], [that, this]].into_iter().find(fits)
    }

    /// Reads `term` as a left value that is compared with a right value.
    pub(super) fn compared(self, term: &Expr) -> Option<(&Expr, Comparison, &Expr)> {
        let Expr::Call(Function::Compare(how), operands, _) = term else { return None };
        let [left, right] = self.one_of_each(&operands[0], &operands[1])?;
        let is_usable =
            operands.iter().all(|it| it.ty().is_stored_in_order() && fails_only_by_overflow(it) && !it.mentions_now());
        is_usable.then(|| (left, if self.is_right(&operands[1]) { *how } else { how.flipped() }, right))
    }

    /// Like [`Self::compared`], for `<`, `<=`, `>` and `>=` only.
    pub(super) fn ordered(self, term: &Expr) -> Option<(&Expr, Comparison, &Expr)> {
        self.compared(term).filter(|(_, how, _)| !matches!(how, Comparison::Eq | Comparison::Ne))
    }

    /// Reads `expr` as an exact difference. Returns its left value, its right value, and whether that is subtracted.
    pub(super) fn difference(self, expr: &Expr) -> Option<(&Expr, &Expr, bool)> {
        let Expr::Call(Function::Subtract, operands, _) = uncanonical(expr) else { return None };
        let [left, right] = self.one_of_each(&operands[0], &operands[1])?;
        let is_exact = are_alike(left.ty(), right.ty()) && (is_integer(left.ty()) || is_instant(left.ty()));
        is_exact.then(|| (left, right, self.is_right(&operands[1])))
    }

    fn key(self, term: &Expr) -> Option<SideKey> {
        let (this, that, nulls_match) = as_equality(term)?;
        let [left, right] = self.one_of_each(this, that)?;
        Some(SideKey { left: left.clone(), right: self.on_right(right), nulls_match })
    }
}

impl SideKey {
    /// The test of whether the key's left value matches `right`.
    pub(super) fn matches(&self, right: Expr) -> Expr {
        if self.nulls_match { same(self.left.clone(), right) } else { self.left.clone().compare(Comparison::Eq, right) }
    }
}

impl JoinedSides {
    /// Takes apart the join below the filters and projections of `relation`, if its condition is more than equalities.
    pub(super) fn of(relation: &Relation) -> Option<Self> {
        let conditions = down_to_source(relation).filter(|part| !matches!(part.operator(), Operator::Project { .. }));
        conditions.flat_map(|part| part.operator().exprs()).any(may_compare_sides).then_some(())?;
        let mut join = Self::below(relation)?;
        join.terms = conjuncts(join.terms);
        if join.comparisons().is_empty() { None } else { Self::with_bare_sides(join) }
    }

    /// Like [`Self::of`], whatever the condition.
    pub(super) fn of_any(relation: &Relation) -> Option<Self> {
        Self::with_bare_sides(Self::below(relation)?)
    }

    /// Moves the sides' projections above the join, so that they are still computed for its result alone.
    fn with_bare_sides(join: Self) -> Option<Self> {
        let (left, mut columns) = without_projections(&join.left)?;
        let (right, of_right) = match join.kind {
            JoinType::Left => (join.right.clone(), join.right.columns()),
            _ => without_projections(&join.right)?,
        };
        columns.extend(of_right.iter().map(|expr| SideSplit(left.width()).on_pair(expr)));
        let terms = conjuncts(inline_small(&join.terms, &columns)?);
        Some(Self { left, right, kind: join.kind, terms, columns: inline_small(&join.columns, &columns)? })
    }

    fn below(relation: &Relation) -> Option<Self> {
        match relation.operator() {
            Operator::Project { input, exprs } => {
                let join = Self::below(input)?;
                Some(Self { columns: inline_small(exprs, &join.columns)?, ..join })
            }
            Operator::Filter { input, predicate } => {
                let mut join = Self::below(input)?;
                let predicate = inline_small([predicate], &join.columns)?.remove(0);
                match join.kind {
                    JoinType::Inner => join.terms.push(predicate),
                    _ if join.split().is_left(&predicate) => join.left = join.left.filter(predicate),
                    _ => return None,
                }
                Some(join)
            }
            Operator::Join { left, right, kind, on } if *kind != JoinType::Full => Some(Self {
                left: left.clone(),
                right: right.clone(),
                kind: *kind,
                terms: vec![on.clone()],
                columns: relation.columns(),
            }),
            _ => None,
        }
    }

    pub(super) fn split(&self) -> SideSplit {
        SideSplit(self.left.width())
    }

    pub(super) fn keys(&self) -> Vec<SideKey> {
        self.terms.iter().filter_map(|term| self.split().key(term)).collect()
    }

    /// The terms that read both sides, and are no keys.
    pub(super) fn comparisons(&self) -> Vec<&Expr> {
        self.terms.iter().filter(|term| self.split().is_mixed(term) && self.split().key(term).is_none()).collect()
    }

    /// The condition that a left row must meet to have any match.
    pub(super) fn left_condition(&self) -> Expr {
        Expr::and(self.terms.iter().filter(|term| self.split().is_left(term)).cloned()).fold()
    }

    /// The right rows that pass the terms on their own columns.
    pub(super) fn right_rows(&self) -> Relation {
        let own = self.terms.iter().filter(|term| self.split().is_right(term));
        filtered(self.right.clone(), Expr::and(own.map(|term| self.split().on_right(term))))
    }

    /// The join itself, and an inner join also with its sides swapped.
    pub(super) fn both_ways(self) -> impl Iterator<Item = Self> {
        let split = self.left.width();
        let moved = |expr: &Expr| expr.clone().remap(|at| at.checked_sub(split).unwrap_or(at + self.right.width()));
        let swapped = (self.kind == JoinType::Inner).then(|| Self {
            left: self.right.clone(),
            right: self.left.clone(),
            kind: self.kind,
            terms: self.terms.iter().map(moved).collect(),
            columns: self.columns.iter().map(moved).collect(),
        });
        std::iter::once(self).chain(swapped)
    }

    /// Replaces the left side by `wider`, which begins with the same columns.
    pub(super) fn widen_left(&mut self, wider: Relation) {
        let split = self.left.width();
        for expr in self.terms.iter_mut().chain(&mut self.columns) {
            *expr = expr.clone().remap(|at| if at < split { at } else { at - split + wider.width() });
        }
        self.left = wider;
    }

    /// Whether both sides may have many rows with one key, so that the pairs can far outnumber the rows.
    pub(super) fn has_many_pairs(&self) -> bool {
        let keys = self.keys();
        let of_left = BTreeSet::from_iter(keys.iter().filter_map(|key| as_column(&key.left)));
        let of_right = BTreeSet::from_iter(keys.iter().filter_map(|key| as_column(&key.right)));
        !is_unique_on(&self.left, &of_left) && !is_unique_on(&self.right, &of_right)
    }

    /// Whether the sides and the terms may be computed for rows that have no match, and that is likely to pay.
    pub(super) fn can_summarize(&self) -> bool {
        let split = self.split();
        let is_usable = |term: &Expr| match term {
            _ if !split.is_mixed(term) => !term.can_fail(),
            _ if term.mentions_now() => false,
            _ if split.key(term).is_some() => term.children().all(fails_only_by_overflow),
            // A difference is still computed only for pairs.
            Expr::Call(Function::Compare(_), operands, _) if split.compared(term).is_none() => operands
                .iter()
                .all(|it| split.difference(it).map_or(!it.can_fail(), |(a, b, _)| !a.can_fail() && !b.can_fail())),
            _ => !term.can_fail() || self.is_band_join(),
        };
        let is_safe = |side: &Relation| !is_small(side) && !can_fail(side);
        self.has_many_pairs() && self.terms.iter().all(is_usable) && is_safe(&self.left) && is_safe(&self.right)
    }

    /// Whether the join as it is written is a band join, which computes all its comparisons' operands for every row.
    fn is_band_join(&self) -> bool {
        fn is_scattered(side: &Relation) -> bool {
            match down_to_source(side).last().map(Relation::operator) {
                Some(Operator::Distinct { input }) => is_scattered(input),
                source => matches!(source, Some(Operator::Table(table)) if table.partition_by.is_empty()),
            }
        }
        let bounds = Vec::from_iter(self.comparisons().into_iter().map(|term| self.split().ordered(term)));
        let is_one_band = match bounds[..] {
            [Some(_)] => true,
            [Some(this), Some(that)] => is_less(this.1) != is_less(that.1) && (this.0 == that.0 || this.2 == that.2),
            _ => false,
        };
        let drops_left_rows = matches!(self.kind, JoinType::Inner | JoinType::Semi);
        let has_same_rows = drops_left_rows || self.left_condition() == Expr::boolean(true);
        is_one_band && has_same_rows && is_scattered(&self.left) && is_scattered(&self.right)
    }

    pub(super) fn rebuilt(self) -> Relation {
        self.left.join(self.right, self.kind, Expr::and(self.terms)).project(self.columns)
    }
}

/// The filters and projections at the top of `relation`, from the top down, and then their input.
pub(super) fn down_to_source(relation: &Relation) -> impl Iterator<Item = &Relation> + Clone {
    std::iter::successors(Some(relation), |part| match part.operator() {
        Operator::Project { input, .. } | Operator::Filter { input, .. } => Some(input),
        _ => None,
    })
}

/// Whether some term of `condition` may be more than a key or a filter of one side. Most joins are spared the rest by this.
fn may_compare_sides(condition: &Expr) -> bool {
    match condition {
        Expr::And(terms) => terms.iter().any(may_compare_sides),
        term => as_equality(term).is_none() && term.columns().len() > 1,
    }
}

/// Restates `relation` as some columns over rows that have no projection among their topmost filters.
pub(super) fn without_projections(relation: &Relation) -> Option<(Relation, Vec<Expr>)> {
    match relation.operator() {
        Operator::Project { input, exprs } if !exprs.iter().any(Expr::mentions_now) => {
            let (rows, columns) = without_projections(input)?;
            Some((rows, inline_small(exprs, &columns)?))
        }
        Operator::Filter { input, predicate } => {
            let (rows, columns) = without_projections(input)?;
            Some((rows.filter(inline_small([predicate], &columns)?.remove(0)), columns))
        }
        _ => Some((relation.clone(), relation.columns())),
    }
}

/// Inlines `definitions` in each of `exprs`, unless one grows large. Inlining can double an expression at each step.
pub(super) fn inline_small<'a>(exprs: impl IntoIterator<Item = &'a Expr>, definitions: &[Expr]) -> Option<Vec<Expr>> {
    let inlined = |expr: &Expr| {
        let mut size = 0;
        expr.visit(&mut |part| size += as_column(part).map_or(1, |column| terms(&definitions[column])));
        (size <= MAX_TERMS).then(|| inline(expr, definitions))
    };
    exprs.into_iter().map(inlined).collect()
}

/// The `rows` that pass `predicate`, with no operator added if all do.
pub(super) fn filtered(rows: Relation, predicate: Expr) -> Relation {
    let predicate = predicate.fold();
    if predicate == Expr::boolean(true) { rows } else { rows.filter(predicate) }
}

/// Whether `relation` reads only constants and replicated tables. A join with it moves no row of the other side.
fn is_small(relation: &Relation) -> bool {
    relation.parts().into_iter().all(|part| match part.operator() {
        Operator::Table(table) => table.replicated,
        operator => !matches!(operator, Operator::View { .. } | Operator::Series { .. }),
    })
}

/// Whether `expr` can fail only where arithmetic overflows. A bound is computed for every row of its side, as a key is,
/// so it must not be something that the rest of the condition may be there to guard, such as a division.
pub(crate) fn fails_only_by_overflow(expr: &Expr) -> bool {
    match expr {
        Expr::Call(Function::Add | Function::Subtract | Function::Multiply | Function::Canonical, operands, _) => {
            operands.iter().all(fails_only_by_overflow)
        }
        _ => !expr.can_fail(),
    }
}

/// Whether `expr` may be computed once and for all for any row.
pub(super) fn is_harmless(expr: &Expr) -> bool {
    !expr.can_fail() && !expr.mentions_now()
}

/// The value of which `expr` is the [canonical](Expr::canonical) form.
pub(super) fn uncanonical(expr: &Expr) -> &Expr {
    if let Expr::Call(Function::Canonical, of, _) = expr { &of[0] } else { expr }
}

pub(super) fn is_less(how: Comparison) -> bool {
    matches!(how, Comparison::Lt | Comparison::Le)
}

pub(super) fn is_integer(ty: Type) -> bool {
    matches!(ty, Type::Int2 | Type::Int4 | Type::Int8)
}

/// Whether values of these types are compared as they are stored.
pub(super) fn are_alike(this: Type, that: Type) -> bool {
    this == that || is_integer(this) && is_integer(that)
}
