//! Abandons the evaluation of expressions that would take too much memory, before they have taken it.
//!
//! A function may make a row much longer, so a short query over a modest chunk can need any amount of memory. Every
//! subexpression is charged for the size of its value. Once the allowance is spent, the remaining ones give null and
//! cost nothing.
//!
//! Invariant: whatever is computed after that is discarded, so no visible value depends on a meter.

use std::cell::Cell;

thread_local! {
    /// The bytes that are left. It is `None` if this thread has no meter, and zero once the meter is spent.
    static ROOM_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Runs `work`, and returns `None` if the values that it computes take more than `room_bytes` in all.
pub fn within<T>(room_bytes: usize, work: impl FnOnce() -> T) -> Option<T> {
    /// Restores the enclosing meter even if `work` unwinds. A spent meter that stayed would make other views' values
    /// null.
    struct Outer(Option<usize>);
    impl Drop for Outer {
        fn drop(&mut self) {
            ROOM_BYTES.set(self.0);
        }
    }

    let _outer = Outer(ROOM_BYTES.replace(Some(room_bytes.saturating_add(1))));
    let outcome = work();
    (!is_spent()).then_some(outcome)
}

/// Charges `bytes` to the thread's meter, and returns whether they fit. Without a meter they always do.
pub fn spend(bytes: usize) -> bool {
    ROOM_BYTES.set(ROOM_BYTES.get().map(|room| room.saturating_sub(bytes)));
    !is_spent()
}

/// The bytes that the thread's meter has left, if it has one.
pub fn room_bytes() -> Option<usize> {
    ROOM_BYTES.get()
}

pub(crate) fn is_spent() -> bool {
    ROOM_BYTES.get() == Some(0)
}

#[cfg(test)]
mod tests {
    use deltaflow_model::containment::{contain, fail};

    #[test]
    fn work_that_fails_leaves_no_spent_meter_behind() {
        contain(|| super::within(1, || super::spend(2) || fail("it failed"))).unwrap_err();
        assert!(super::spend(2));
    }
}
