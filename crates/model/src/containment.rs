//! Confines a failure to the views on whose behalf the work was being done.
//!
//! Every replica, and every replay, runs the same code on the same rows. If an assertion about one view ended the
//! process, it would end every process, again at each start. So work for a view runs inside [`contain`], and its caller
//! stops that view. See `journal/containing-failures.md`.
//!
//! Invariant: after a failure, the caller of [`contain`] never again reports a result that depends on state which the
//! failed work could have left half changed.

use std::any::Any;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

thread_local! {
    static IS_ACTIVE: Cell<bool> = const { Cell::new(false) };
}

/// The payload of [`fail`].
struct Failure(String);

/// The payload of [`escalate`].
struct Escalation(String);

/// Runs `work`. If it calls [`fail`] or panics, the error is the reason, in words that can follow "the view is
/// suspended:".
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let was_active = IS_ACTIVE.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_ACTIVE.set(was_active);
    outcome.map_err(|payload| {
        if payload.is::<Escalation>() {
            resume_unwind(payload);
        }
        match payload.downcast::<Failure>() {
            Ok(failure) => failure.0,
            Err(panic) => format!("an internal check failed ({}), which is a bug to report", describe(&*panic)),
        }
    })
}

/// Abandons the work of the nearest [`contain`], because its rows have exceeded a limit. This is not a bug, so unlike a
/// panic it prints nothing.
#[cold]
pub fn fail(reason: impl Into<String>) -> ! {
    resume_unwind(Box::new(Failure(reason.into())))
}

/// Unwinds through every [`contain`], for a failure that is no view's fault, such as that of a disk.
#[cold]
pub fn escalate(reason: impl Into<String>) -> ! {
    resume_unwind(Box::new(Escalation(reason.into())))
}

/// Whether a panic on this thread would now be caught by [`contain`]. A panic hook must then leave the process alive.
pub fn is_active() -> bool {
    IS_ACTIVE.get()
}

/// The message of a panic, of [`fail`] or of [`escalate`].
pub fn describe(payload: &(dyn Any + Send)) -> &str {
    let formatted = payload.downcast_ref::<String>();
    let failure = payload.downcast_ref::<Failure>().map(|failure| &failure.0);
    let escalation = payload.downcast_ref::<Escalation>().map(|escalation| &escalation.0);
    let literal = payload.downcast_ref::<&str>().copied();
    formatted.or(failure).or(escalation).map(String::as_str).or(literal).unwrap_or("a panic with no message")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_and_panics_are_contained_and_an_escalation_is_not() {
        assert_eq!(contain(|| fail("too many")), Err::<(), _>("too many".to_owned()));
        assert!(contain(|| assert!(!is_active(), "oh dear")).unwrap_err().contains("oh dear"));
        let escaped = catch_unwind(|| contain(|| contain(|| escalate("the disk failed")))).unwrap_err();
        assert_eq!(describe(&*escaped), "the disk failed");
        assert!(!is_active());
    }
}
