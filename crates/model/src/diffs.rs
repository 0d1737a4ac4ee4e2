//! Arithmetic on multiplicities, and on sums that are weighted by them.
//!
//! A join multiplies multiplicities, so four tables with 60,000 rows under one key pass 64 bits. Each function here
//! gives the exact result, or [fails](crate::containment::fail) the view that is being computed.
//!
//! Invariant: no result is `Diff::MIN`, so any diff can be negated without a check.

use crate::{Diff, containment};

/// The exact sum.
#[inline]
pub fn add(this: Diff, that: Diff) -> Diff {
    in_range(this.checked_add(that))
}

/// The exact product.
#[inline]
pub fn multiply(this: Diff, that: Diff) -> Diff {
    in_range(this.checked_mul(that))
}

/// The exact sum of all `diffs`.
pub fn sum(diffs: &[Diff]) -> Diff {
    diffs.iter().copied().fold(0, add)
}

/// How many copies `diffs` add and remove in all. If that is in range, so is the sum of any of them, in any order.
pub fn volume(diffs: &[Diff]) -> Diff {
    diffs.iter().map(|diff| in_range(diff.checked_abs())).fold(0, add)
}

#[inline]
fn in_range(result: Option<Diff>) -> Diff {
    match result {
        Some(exact) if exact != Diff::MIN => exact,
        _ => overflow(),
    }
}

/// Fails the view, because a count or a sum is out of range.
#[cold]
#[inline(never)]
pub fn overflow() -> ! {
    containment::fail("a count of its rows, or a sum over them, is out of range for bigint")
}
