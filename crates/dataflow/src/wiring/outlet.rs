//! Lets a dataflow read a collection that is made outside it, on the same worker.
//!
//! A timely dataflow can't be changed once it is built. So each change to the catalog builds a new one, which
//! subscribes to the nodes that older ones already run.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use deltaflow_model::{Chunk, CommitTime};
use timely::dataflow::operators::generic::source;
use timely::scheduling::Activator;

use super::{Rows, Scope};

/// This worker's share of a collection's changes, and how far it has got.
#[derive(Default)]
pub(crate) struct Outlet {
    /// No more changes will come before this time.
    frontier: Cell<CommitTime>,
    subscriptions: RefCell<Vec<Weak<Subscription>>>,
}

/// Keeps a subscription's stream open until it is dropped.
pub(crate) struct Subscription {
    from: CommitTime,
    frontier: Cell<CommitTime>,
    waiting: RefCell<Vec<(CommitTime, Chunk)>>,
    activator: Activator,
}

impl Outlet {
    pub(crate) fn frontier(&self) -> CommitTime {
        self.frontier.get()
    }

    pub(crate) fn send(&self, time: CommitTime, changes: &Chunk) {
        self.notify(|subscription| {
            if time >= subscription.from {
                subscription.waiting.borrow_mut().push((time, changes.clone()));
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
    pub(crate) fn subscribe<'scope>(&self, scope: Scope<'scope>, from: CommitTime) -> (Rows<'scope>, Rc<Subscription>) {
        assert!(self.frontier() <= from, "a subscription from {from} came after {}", self.frontier());
        let mut handle = None;
        let rows =
            source::<_, timely::container::NoopBuilder<Vec<Chunk>>, _, _>(scope, "Outlet", |capability, info| {
                let activator = scope.activator_for(info.address);
                let new = Subscription { from, frontier: Cell::new(from), waiting: RefCell::default(), activator };
                let (subscription, mut capability) = (Rc::downgrade(handle.insert(Rc::new(new))), Some(capability));
                move |output| {
                    let (Some(subscription), Some(held)) = (subscription.upgrade(), &mut capability) else {
                        return capability = None;
                    };
                    for (time, changes) in subscription.waiting.take() {
                        output.session_with_builder(&held.delayed(&time.0)).give_container(&mut vec![changes]);
                    }
                    match subscription.frontier.get() {
                        CommitTime::END => capability = None,
                        frontier => held.downgrade(&frontier.0),
                    }
                }
            });
        let handle = handle.expect("a source is constructed at once");
        self.subscriptions.borrow_mut().push(Rc::downgrade(&handle));
        (rows, handle)
    }

    fn notify(&self, tell: impl Fn(&Subscription)) {
        self.subscriptions.borrow_mut().retain(|subscription| {
            let Some(subscription) = subscription.upgrade() else { return false };
            tell(&subscription);
            subscription.activator.activate();
            true
        });
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.activator.activate();
    }
}
