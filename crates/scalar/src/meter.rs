//! Gives up on expressions that would take too much memory, before they have taken it.
//!
//! A function may make a row much longer, so a short text and a modest chunk can come to any size. Here every part of
//! an expression is charged for its value, and once the room is spent the rest are null and cost nothing.
//!
//! Invariant: whatever is computed after that is thrown away, so no value that anyone sees depends on a meter.

use std::cell::Cell;

thread_local! {
    /// None if nothing is being metered, and zero once it is spent.
    static ROOM_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// What `work` gives, unless the expressions that it evaluates come to more than `room_bytes`.
pub fn within<T>(room_bytes: usize, work: impl FnOnce() -> T) -> Option<T> {
    /// Puts back the outer meter even if `work` unwinds. A spent one that stayed would make other views' values null.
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

/// Says whether there was room.
pub fn spend(bytes: usize) -> bool {
    ROOM_BYTES.set(ROOM_BYTES.get().map(|room| room.saturating_sub(bytes)));
    !is_spent()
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
