//! Lets a table's defaults and constraints be abandoned between one slice of rows and the next.
//!
//! Their time is bounded for each row but not for a whole input, and a budget of [work](crate::work) cannot depend on
//! whether anyone is waiting.
//!
//! Invariant: work that may be preempted changes nothing that outlives it. Outside [`unless`], [`point`] does nothing.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

thread_local! {
    static MUST_STOP: RefCell<Option<Box<dyn Fn() -> bool>>> = const { RefCell::new(None) };
}

/// What [`point`] unwinds with. Unlike a panic, it does not run the process's panic hook.
struct Preempted;

/// Runs `work`, and returns `None` if `must_stop` is true at one of its [`point`]s.
pub fn unless<T>(must_stop: impl Fn() -> bool + 'static, work: impl FnOnce() -> T) -> Option<T> {
    let enclosing = MUST_STOP.replace(Some(Box::new(must_stop)));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    MUST_STOP.set(enclosing);
    match outcome {
        Ok(value) => Some(value),
        Err(payload) if payload.is::<Preempted>() => None,
        Err(panic) => resume_unwind(panic),
    }
}

/// Unwinds to [`unless`] if the work must stop. Nothing between the two may catch that, as `contain` would.
pub fn point() {
    if MUST_STOP.with_borrow(|must_stop| must_stop.as_ref().is_some_and(|must_stop| must_stop())) {
        resume_unwind(Box::new(Preempted));
    }
}
