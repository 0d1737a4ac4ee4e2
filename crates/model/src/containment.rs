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

/// How long a view stays suspended after its node has kept dying in it, the first time, the second time and so on. A
/// kill from outside cannot be told from one that the view caused, so the view is tried again, ever less often.
const RETRY_PAUSES: [(u64, &str); 5] =
    [(15, "15 seconds"), (300, "5 minutes"), (3600, "an hour"), (21_600, "6 hours"), (86_400, "a day")];

/// The reason to give when a node keeps dying in a view, and has done so on this many `earlier` occasions.
pub fn reason_for_deaths(earlier: usize) -> String {
    let (_, pause) = RETRY_PAUSES[earlier.min(RETRY_PAUSES.len() - 1)];
    format!(
        "its node died several times in a row while working on it, and has started without it. It will be tried again \
         after {pause}. Look in the node's log and the system's for a crash or a kill for memory"
    )
}

/// How long a view that has just failed for this `reason` waits to be resumed, or `None` if only a user may resume it.
pub fn retry_pause(reason: &str) -> Option<std::time::Duration> {
    let earlier = (0..RETRY_PAUSES.len()).find(|&earlier| reason.contains(&reason_for_deaths(earlier)))?;
    Some(std::time::Duration::from_secs(RETRY_PAUSES[earlier].0))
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
