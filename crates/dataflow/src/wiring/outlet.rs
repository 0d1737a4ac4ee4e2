//! Hands this worker's share of a collection's changes to any number of readers, who may come and go.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};

use deltaflow_model::{Chunk, CommitTime};

use super::agenda::Task;

#[derive(Default)]
pub(crate) struct Outlet {
    /// No more changes will come before this time.
    frontier: Cell<CommitTime>,
    subscriptions: RefCell<Vec<Weak<Subscription>>>,
}

/// Gathers an outlet's changes from some time on, until it is dropped.
pub(crate) struct Subscription {
    from: CommitTime,
    frontier: Cell<CommitTime>,
    changes: RefCell<Vec<(CommitTime, Chunk)>>,
    reader: OnceCell<Weak<Task>>,
}

impl Outlet {
    pub(crate) fn frontier(&self) -> CommitTime {
        self.frontier.get()
    }

    pub(crate) fn send(&self, time: CommitTime, changes: &Chunk) {
        assert!(time >= self.frontier(), "changes at {time} came after the frontier {}", self.frontier());
        self.notify(|subscription| {
            if time >= subscription.from {
                subscription.changes.borrow_mut().push((time, changes.clone()));
            }
        });
    }

    pub(crate) fn advance_to(&self, frontier: CommitTime) {
        if frontier > self.frontier() {
            self.frontier.set(frontier);
            self.notify(|subscription| subscription.frontier.set(frontier.max(subscription.from)));
        }
    }

    /// The changes at `from` and later, none of which may have been sent yet.
    pub(crate) fn subscribe(&self, from: CommitTime) -> Rc<Subscription> {
        let from = if self.frontier() == CommitTime::END { CommitTime::END } else { from };
        assert!(self.frontier() <= from, "a subscription from {from} came after {}", self.frontier());
        let subscription =
            Subscription { from, frontier: from.into(), changes: RefCell::default(), reader: OnceCell::new() };
        let subscription = Rc::new(subscription);
        self.subscriptions.borrow_mut().push(Rc::downgrade(&subscription));
        subscription
    }

    fn notify(&self, tell: impl Fn(&Subscription)) {
        self.subscriptions.borrow_mut().retain(|subscription| {
            let Some(subscription) = subscription.upgrade() else { return false };
            tell(&subscription);
            subscription.reader.get().and_then(Weak::upgrade).inspect(Task::wake);
            true
        });
    }
}

impl Subscription {
    /// One by which nothing will ever come. What reads only such ones is never woken again.
    pub(crate) fn closed() -> Rc<Self> {
        Outlet::default().subscribe(CommitTime::END)
    }

    /// Has `reader` woken whenever changes come or the frontier moves.
    pub(super) fn is_read_by(&self, reader: &Rc<Task>) {
        assert!(self.reader.set(Rc::downgrade(reader)).is_ok(), "a subscription has one reader");
    }

    /// Stops the operator that reads this, since what it waits for cannot be computed.
    pub(crate) fn fail_reader(&self, reason: String) {
        if let Some(reader) = self.reader.get().and_then(Weak::upgrade) {
            reader.fail(reason);
        }
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changes.borrow().is_empty()
    }

    pub(super) fn frontier(&self) -> CommitTime {
        self.frontier.get()
    }

    /// Passes on the changes that have come since the last call.
    pub(super) fn drain(&self, mut take: impl FnMut(CommitTime, Chunk)) {
        self.changes.borrow_mut().drain(..).for_each(|(time, changes)| take(time, changes));
    }
}
