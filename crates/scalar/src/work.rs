//! A budget of work, which bounds the time and the memory that one statement takes to parse, bind and plan.
//!
//! The basic operations of those phases, such as copying or visiting a subexpression, call [`spend`]. One unit stands
//! for about a byte allocated or a few nanoseconds. Units are counted and not timed, so a busy machine accepts the same
//! statements as an idle one.
//!
//! When the budget runs out, [`spend`] unwinds to [`within`]. Returning an error would not work: the parser treats an
//! error as a reason to backtrack, and the planner has no errors. See `journal/bounding-the-cost-of-sql.md`.
//!
//! Invariant: work that is given a budget changes nothing that outlives it, so it can be abandoned at any point.
//! Outside a budget, [`spend`] does nothing.
//!
//! The dataflow's threads use the same units to bound the functions whose time is more than linear in their arguments.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use deltaflow_model::Result;

use crate::footprint;

/// How much one budget may [`repeat`] free of charge. It is what the two attempts at one row can compile.
const FREE_UNITS: usize = 100_000_000;

thread_local! {
    /// The units that are left, or `None` if this thread has no budget.
    static REMAINING: Cell<Option<usize>> = const { Cell::new(None) };
    /// Whether the budget leaves out the work that is linear in the size of values.
    static IS_FOR_FUNCTIONS: Cell<bool> = const { Cell::new(false) };
    /// What is left of the budget's [`FREE_UNITS`].
    static FREE: Cell<usize> = const { Cell::new(0) };
    /// The outcomes of [`repeat`], which are held until the budget ends.
    static REPEATED: RefCell<Vec<Arc<dyn Any>>> = const { RefCell::new(Vec::new()) };
    /// Whether the budget is for work that is [`retried`].
    static IS_RETRIED: Cell<bool> = const { Cell::new(false) };
}

/// What [`spend`] unwinds with. Unlike a panic, it does not run the process's panic hook.
struct Exhausted;

/// Runs `work`, and returns `None` if it would spend more than `units`. An enclosing budget is not charged.
pub fn within<T>(units: usize, work: impl FnOnce() -> T) -> Option<T> {
    run(units, false, work)
}

/// The same as [`within`], but counts only what functions charge for their own work, and not the values that evaluating
/// an expression passes around. The [`meter`](crate::meter) bounds those.
pub fn of_functions_within<T>(units: usize, work: impl FnOnce() -> T) -> Option<T> {
    run(units, true, work)
}

/// The same as [`of_functions_within`], for work that is retried in smaller pieces or with a larger budget, so that no
/// result depends on whether it fits. It is also charged for computing again what was freed for lack of memory.
pub fn try_within<T>(units: usize, work: impl FnOnce() -> T) -> Option<T> {
    run(units, true, || retried(work))
}

/// The same as [`within`], for work that is done elsewhere if it does not fit. It repeats nothing free of charge either.
pub fn try_all_within<T>(units: usize, work: impl FnOnce() -> T) -> Option<T> {
    run(units, false, || retried(work))
}

/// Marks the current budget as one whose work is retried, and runs `work`.
fn retried<T>(work: impl FnOnce() -> T) -> T {
    IS_RETRIED.set(true);
    work()
}

/// Runs `work` that was charged once, and whose outcome was freed for lack of memory. Only [`retried`] work is charged
/// again in full, since whether other work fits must not depend on the memory.
///
/// Another budget is charged for what exceeds [`FREE_UNITS`], which bounds its time. It holds the outcome until it ends,
/// and so repeats nothing twice. Work that fits on a thread that has done nothing before therefore always fits.
pub(crate) fn repeat<T: 'static>(work: impl Fn() -> Result<Arc<T>>) -> Result<Arc<T>> {
    if IS_RETRIED.get() || REMAINING.get().is_none() {
        return work();
    }
    let free = run(FREE.get(), true, || (work(), REMAINING.get().expect("this is a budget")));
    let (outcome, left) = free.unwrap_or_else(|| (work(), 0));
    FREE.set(left);
    outcome.inspect(|outcome| REPEATED.with_borrow_mut(|held| held.push(outcome.clone())))
}

/// Charges for computing and copying a value.
#[inline]
pub(crate) fn spend_on_value(units: usize) {
    if !IS_FOR_FUNCTIONS.get() {
        spend(units);
    }
}

fn run<T>(units: usize, is_for_functions: bool, work: impl FnOnce() -> T) -> Option<T> {
    let enclosing = REMAINING.replace(Some(units));
    let was_for_functions = IS_FOR_FUNCTIONS.replace(is_for_functions);
    let was_retried = IS_RETRIED.replace(false);
    let enclosing_free = FREE.replace(FREE_UNITS);
    let enclosing_repeated = REPEATED.take();
    let outcome = catch_unwind(AssertUnwindSafe(work));
    REPEATED.set(enclosing_repeated);
    FREE.set(enclosing_free);
    REMAINING.set(enclosing);
    IS_FOR_FUNCTIONS.set(was_for_functions);
    IS_RETRIED.set(was_retried);
    match outcome {
        Ok(value) => Some(value),
        Err(payload) if payload.is::<Exhausted>() => None,
        Err(panic) => resume_unwind(panic),
    }
}

/// Charges the current budget, and abandons the work if that is exhausted. A destructor must not call this.
#[inline]
pub fn spend(units: usize) {
    if let Some(remaining) = REMAINING.get() {
        match remaining.checked_sub(units) {
            // The work of functions holds no memory that a meter does not bound.
            Some(left) if IS_FOR_FUNCTIONS.get() || footprint::allows(remaining, left) => REMAINING.set(Some(left)),
            _ => resume_unwind(Box::new(Exhausted)),
        }
    }
}

/// Adds to the current budget, for work that turns out to have more input than was known at its start.
pub fn grant(units: usize) {
    REMAINING.set(REMAINING.get().map(|remaining| remaining.saturating_add(units)));
}
