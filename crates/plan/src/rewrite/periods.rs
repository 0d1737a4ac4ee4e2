//! Finds both bounds of a band join in a condition on periods that is not written as `x BETWEEN lo AND hi`.
//!
//! These rules are applied while joins are lowered, since only then is it known which two inputs meet. They add terms
//! that the condition implies, or divide the pairs into cases. The whole condition still tests every pair that is found.
//!
//! Invariant: a pair that passes the condition passes each implied bound, and belongs to exactly one case.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, TimeFunction};
use itertools::Itertools;

use super::differences::bounds_of_difference;
use super::prefixes::bounds_of_prefix;
use super::sides::{SideSplit, are_alike, is_integer, is_less};
use crate::clock::is_instant;
use crate::exprs::{as_column, call, case, conjuncts, simplify};
use crate::ties::{MAX_TERMS, terms as size};

/// Some of the pairs of a join.
pub(crate) struct PeriodCase {
    /// The test for the pairs of this case.
    pub(crate) test: Expr,
    /// The join's condition, simplified for those pairs.
    pub(crate) terms: Vec<Expr>,
}

/// The comparisons between the sides that `terms` imply. The left side has `split` columns.
pub(crate) fn implied_bounds(terms: &[Expr], split: usize, nullable: &[bool]) -> Vec<Expr> {
    let of_term = |term| {
        let bounds = bounds_without_nulls(term, SideSplit(split));
        if bounds.is_empty() || null_that_may_pass(term, terms, nullable).is_none() { bounds } else { Vec::new() }
    };
    terms.iter().flat_map(of_term).collect()
}

/// Restates the bounds among `terms` so that a row without a match cannot make them overflow, or else leaves them out.
/// Integers saturate, and a time that fails leaves its end open. That changes a bound only where the original term fails.
pub(crate) fn without_overflow(terms: Vec<Expr>, split: usize) -> Vec<Expr> {
    let saturate = |part: &mut Expr| {
        let Expr::Call(function @ (Function::Add | Function::Subtract), operands, ty) = &*part else { return };
        if is_integer(*ty) && part.can_fail() && operands.iter().all(|operand| is_integer(operand.ty())) {
            let by = operands[1].clone();
            let by = if *function == Function::Add { by } else { call("~", [by]).shift_count(1).fold() };
            *part = Expr::Call(Function::Time(TimeFunction::Shift), vec![operands[0].clone(), by], Type::Int8);
        }
    };
    let restated = |mut term: Expr| {
        if SideSplit(split).ordered(&term).is_none() {
            return Some(term);
        }
        term.children_mut().for_each(saturate);
        let Expr::Call(Function::Compare(how), operands, _) = &mut term else { return None };
        let ends = if is_less(*how) { [i64::MIN, i64::MAX] } else { [i64::MAX, i64::MIN] };
        for (time, end) in operands.iter_mut().zip(ends).filter(|(it, _)| it.can_fail() && is_instant(it.ty())) {
            *time =
                case(time.clone().failure().test_null(), time.clone().or_null(), Expr::Literal(end.into(), time.ty()));
        }
        (!term.can_fail()).then_some(term)
    };
    terms.into_iter().filter_map(restated).collect()
}

/// Divides the pairs in two, so that each part has more bounds than the whole.
pub(crate) fn period_cases(terms: &[Expr], split: usize, nullable: &[bool]) -> Option<[PeriodCase; 2]> {
    let split = SideSplit(split);
    let case = |test: Expr| PeriodCase { terms: terms.iter().cloned().chain([test.clone()]).collect(), test };

    // `x < until OR until IS NULL` is a bound where the end is known, and true where it is open.
    let hiding_bounds = terms.iter().filter(|term| !bounds_without_nulls(term, split).is_empty());
    if let Some(end) = hiding_bounds.filter_map(|term| null_that_may_pass(term, terms, nullable)).next() {
        let without_end = |term: &Expr| {
            let mut term = term.clone();
            term.rewrite(&mut |part| _ = (*part == end).then(|| *part = Expr::null(end.ty())));
            term.fold()
        };
        let open = PeriodCase { test: end.clone().test_null(), terms: conjuncts(terms.iter().map(without_end)) };
        return Some([open, case(!end.test_null())]);
    }

    // Of two periods that overlap, the one that starts later starts within the other.
    let bounds = || terms.iter().filter_map(|term| split.ordered(term));
    let is_overlap = |(below, above): &((&Expr, Comparison, &Expr), (&Expr, Comparison, &Expr))| {
        let is_of_one_type = [below.2, above.0, above.2].iter().all(|end| are_alike(end.ty(), below.0.ty()));
        is_less(below.1) && !is_less(above.1) && is_of_one_type
    };
    let pairs = bounds().cartesian_product(bounds().collect_vec()).filter(is_overlap).collect_vec();
    let is_band = pairs.iter().any(|(below, above)| below.0 == above.0 || below.2 == above.2);
    let &((left_start, ..), (.., right_start)) = pairs.first().filter(|_| !is_band)?;
    Some([Comparison::Le, Comparison::Gt].map(|how| case(left_start.clone().compare(how, right_start.clone()))))
}

/// A column of `term` that may be null in a pair that passes all the `terms`.
fn null_that_may_pass(term: &Expr, terms: &[Expr], nullable: &[bool]) -> Option<Expr> {
    let may_pass = |column: usize| nullable[column] && !terms.iter().any(|term| term.rejects_null(&|it| it == column));
    let mut parts = Vec::new();
    term.visit(&mut |part| parts.push(part));
    parts.into_iter().find(|part| as_column(part).is_some_and(may_pass)).cloned()
}

/// The comparisons between the sides that `term` implies if none of its columns is null, unless it is one itself.
fn bounds_without_nulls(term: &Expr, split: SideSplit) -> Vec<Expr> {
    if !split.is_mixed(term) || split.compared(term).is_some() || size(term) > MAX_TERMS {
        return Vec::new();
    }
    let mut bounds = Vec::new();
    for term in conjuncts([simplify(term.clone(), &|_| false, &[])]) {
        bounds.extend(bounds_of_overlaps(&term).or_else(|| bounds_of_prefix(&term)).into_iter().flatten());
        let Expr::Call(Function::Compare(how), operands, _) = &term else { continue };
        if matches!(how, Comparison::Eq | Comparison::Ne) {
            continue;
        }
        let how_less = if is_less(*how) { *how } else { how.flipped() };
        let lesser = &operands[usize::from(!is_less(*how))];
        let greater = &operands[usize::from(is_less(*how))];
        let pairs = choices(lesser, Function::Greatest).iter().cartesian_product(choices(greater, Function::Least));
        bounds.extend(pairs.map(|(lesser, greater)| lesser.clone().compare(how_less, greater.clone())));
        bounds.extend(bounds_of_difference(lesser, how_less, greater).into_iter().flatten());
        bounds.extend(bounds_of_difference(greater, how_less.flipped(), lesser).into_iter().flatten());
    }
    bounds.retain(|bound| split.ordered(bound).is_some());
    bounds
}

/// The two operands of `expr` if it calls `extreme` and skips neither as a null, and otherwise `expr` itself.
fn choices(expr: &Expr, extreme: Function) -> &[Expr] {
    match expr {
        Expr::Call(function, both, _)
            if *function == extreme && both.len() == 2 && !both.iter().any(|it| it.nullable(&|_| false)) =>
        {
            both
        }
        _ => std::slice::from_ref(expr),
    }
}

/// If `term` is an `OVERLAPS` of periods without nulls, says that neither starts after the other ends.
fn bounds_of_overlaps(term: &Expr) -> Option<[Expr; 2]> {
    let Expr::Case(branches, otherwise) = term else { return None };
    let [(Expr::Call(Function::Compare(_), starts, _), _), _] = &branches[..] else { return None };
    let end = |start: &Expr| match start {
        Expr::Call(Function::Least, both, ty) => Some(Expr::Call(Function::Greatest, both.clone(), *ty)),
        _ => None,
    };
    let ends = [end(&starts[0])?, end(&starts[1])?];

    // An end is wrapped in a test of whether it is known, which can only turn a comparison with it from true to null.
    let unwrapped = |test: &Expr| {
        let mut test = test.clone();
        test.rewrite(&mut |part| {
            if let Expr::Case(known, unknown) = part
                && let [(_, end)] = &known[..]
                && ends.contains(end)
                && **unknown == Expr::null(end.ty())
            {
                *part = end.clone();
            }
        });
        conjuncts([test])
    };
    let is_branch_for = |later: usize, (test, result): &(Expr, Expr)| {
        let before_end = |time: &Expr| time.clone().compare(Comparison::Lt, ends[1 - later].clone());
        unwrapped(test) == conjuncts([starts[later].clone().compare(Comparison::Gt, starts[1 - later].clone())])
            && unwrapped(result) == conjuncts([Expr::or([before_end(&starts[later]), before_end(&ends[later])])])
    };
    let start_together = conjuncts([starts[0].clone().compare(Comparison::Eq, starts[1].clone())]);
    let is_overlaps = branches.iter().all(|branch| is_branch_for(0, branch) || is_branch_for(1, branch))
        && conjuncts([(**otherwise).clone()]).contains(&start_together[0]);
    is_overlaps.then(|| [0, 1].map(|at| starts[at].clone().compare(Comparison::Le, ends[1 - at].clone())))
}
