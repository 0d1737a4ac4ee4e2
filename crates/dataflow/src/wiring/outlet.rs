//! Hands this worker's share of a collection's changes to any number of readers, who may come and go.
//!
//! Readers push back through it too. A writer waits only while *every* reader is full, so it runs at the speed of its
//! fastest reader and a slow view holds back no other. The slower readers' queues grow, and spill.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, prefetch_start};

use super::harness::TimeSlice;
use super::run_queue::{StreamFrontier, prefetch_rc};
use super::scheduler::ScheduledTask;
use crate::buffer::Buffer;

/// The writing end of a stream of changes.
#[derive(Default)]
pub(crate) struct Outlet {
    /// A lower bound on the times of future changes.
    pub(super) frontier: StreamFrontier,
    subscriptions: RefCell<Vec<Weak<Subscription>>>,
    /// Whether the writer runs at full speed whatever its readers do, since lookups wait for its state.
    pub(crate) never_waits: Cell<bool>,
}

/// Gathers an outlet's changes from some time on for one reader, until it is dropped.
pub(crate) struct Subscription {
    from: CommitTime,
    /// The time from which nothing more is delivered.
    until: Cell<CommitTime>,
    /// The frontier of the outlet.
    source: StreamFrontier,
    changes: RefCell<Vec<(CommitTime, Arc<Buffer>)>>,
    /// The reader's demand, less what has been sent since the reader stated it.
    demand: Cell<ReaderDemand>,
    reader: OnceCell<Weak<ScheduledTask>>,
    /// A writer that exists for this subscription alone.
    writer: OnceCell<Box<dyn Any>>,
}

/// What a reader is ready to be sent.
#[derive(Clone, Copy)]
pub(super) struct ReaderDemand {
    /// Changes before this time are welcome however full the queue is, since the reader may be unable to go on without
    /// them. That is what keeps backpressure from deadlocking: see the [module](super).
    pub(super) needed_before: CommitTime,
    /// The room that is left in the queue.
    pub(super) room_bytes: usize,
    /// How much may be sent before the demand lapses, since by then the reader may have what it needed. The changes wake
    /// the reader, which states its demand again within the sweep.
    pub(super) lapses_after_bytes: usize,
}

impl Outlet {
    pub(crate) fn frontier(&self) -> CommitTime {
        self.frontier.get()
    }

    /// Gives `changes` to every reader, full or not. A writer that can wait asks [`full_from`](Self::full_from) first.
    pub(crate) fn send(&self, time: CommitTime, changes: &Arc<Buffer>) {
        assert!(time >= self.frontier(), "changes at {time} came after the frontier {}", self.frontier());
        self.for_each_subscription(|subscription| {
            if subscription.takes(time) {
                subscription.push(time, changes);
            }
        });
    }

    /// Like [`send`](Self::send), but the readers that can take the `rows` at once run now, within the writer's `turn`.
    pub(super) fn hand_over(&self, time: CommitTime, rows: &Chunk, turn: TimeSlice<'_>) {
        assert!(time >= self.frontier(), "changes at {time} came after the frontier {}", self.frontier());
        let mut held = None;
        self.for_each_subscription(|subscription| {
            let is_taken = || subscription.reader().is_some_and(|it| it.take_at_once(subscription, time, rows, turn));
            if subscription.takes(time) && !is_taken() {
                subscription.push(time, held.get_or_insert_with(|| turn.pool.hold(rows.clone())));
            }
        });
    }

    /// Promises that no more changes will come before `frontier`.
    pub(crate) fn advance_to(&self, frontier: CommitTime) {
        self.frontier.advance_to(frontier);
    }

    /// The earliest time for which no reader has room, or [`CommitTime::END`] if there is none.
    pub(crate) fn full_from(&self) -> CommitTime {
        if self.never_waits.get() {
            return CommitTime::END;
        }
        let mut latest = None;
        for subscription in self.subscriptions.borrow().iter().filter_map(Weak::upgrade) {
            match subscription.demand.get() {
                ReaderDemand { room_bytes: 1.., .. } => return CommitTime::END,
                ReaderDemand { needed_before, .. } => latest = latest.max(Some(needed_before)),
            }
        }
        latest.unwrap_or(CommitTime::END)
    }

    /// Prefetches the list of readers.
    pub(super) fn prefetch_readers(&self) {
        self.subscriptions.try_borrow().inspect(|all| prefetch_start(all)).ok();
    }

    /// Whether any reader takes the changes at `time`.
    pub(super) fn is_read_at(&self, time: CommitTime) -> bool {
        self.subscriptions.borrow().iter().filter_map(Weak::upgrade).any(|subscription| subscription.from <= time)
    }

    /// The changes at `from` and later, none of which may have been sent yet.
    pub(crate) fn subscribe(&self, from: CommitTime) -> Rc<Subscription> {
        let from = if self.frontier() == CommitTime::END { CommitTime::END } else { from };
        assert!(self.frontier() <= from, "a subscription from {from} came after {}", self.frontier());
        let subscription = Rc::new(Subscription {
            from,
            until: CommitTime::END.into(),
            source: self.frontier.clone(),
            changes: RefCell::default(),
            demand: ReaderDemand::UNLIMITED.into(),
            reader: OnceCell::new(),
            writer: OnceCell::new(),
        });
        self.subscriptions.borrow_mut().push(Rc::downgrade(&subscription));
        subscription
    }

    /// Visits the subscriptions, and forgets those that have been dropped.
    fn for_each_subscription(&self, mut visit: impl FnMut(&Subscription)) {
        let subscriptions = &mut *self.subscriptions.borrow_mut();
        // Each reader is fetched into the cache while the one before it is being visited.
        subscriptions.iter().take(2).for_each(prefetch_rc);
        let prefetch_reader = |at: usize| {
            if let Some(subscription) = subscriptions.get(at).and_then(Weak::upgrade) {
                subscription.reader.get().into_iter().for_each(prefetch_rc);
            }
        };
        prefetch_reader(0);
        for (at, subscription) in subscriptions.iter().enumerate() {
            subscriptions.get(at + 2).inspect(|later| prefetch_rc(later));
            prefetch_reader(at + 1);
            subscription.upgrade().inspect(|it| visit(it));
        }
        subscriptions.retain(|subscription| subscription.strong_count() > 0);
    }
}

impl Subscription {
    /// A subscription that never delivers anything. An operator that has no other input is never woken again.
    pub(crate) fn closed() -> Rc<Self> {
        Outlet::default().subscribe(CommitTime::END)
    }

    /// Keeps the `writer` that feeds this subscription alive for as long as the subscription is.
    pub(crate) fn owning(self: Rc<Self>, writer: impl Any) -> Rc<Self> {
        assert!(self.writer.set(Box::new(writer)).is_ok(), "a subscription has one writer");
        self
    }

    /// Delivers only the changes before `until`, and then closes. No later change may have come yet.
    pub(crate) fn end_at(&self, until: CommitTime) {
        self.until.set(until);
        self.wake_reader();
    }

    /// Whether no more changes will come.
    pub(crate) fn is_closed(&self) -> bool {
        self.frontier() == CommitTime::END
    }

    fn takes(&self, time: CommitTime) -> bool {
        (self.from..self.until.get()).contains(&time)
    }

    fn push(&self, time: CommitTime, changes: &Arc<Buffer>) {
        self.changes.borrow_mut().push((time, Arc::clone(changes)));
        self.demand.update(|demand| demand.less(changes.bytes()));
        self.wake_reader();
    }

    fn reader(&self) -> Option<Rc<ScheduledTask>> {
        self.reader.get()?.upgrade()
    }

    fn wake_reader(&self) {
        self.reader().inspect(|reader| reader.wake());
    }

    /// Registers `reader` to be woken whenever changes arrive or the frontier moves.
    pub(super) fn is_read_by(&self, reader: &Rc<ScheduledTask>) {
        assert!(self.reader.set(Rc::downgrade(reader)).is_ok(), "a subscription has one reader");
        reader.frontier.follow(&self.source);
    }

    pub(super) fn frontier(&self) -> CommitTime {
        let frontier = self.source.get().max(self.from);
        if frontier < self.until.get() { frontier } else { CommitTime::END }
    }

    /// Whether the frontier is the outlet's, and will stay so until the reader is woken.
    pub(super) fn follows_outlet(&self) -> bool {
        self.until.get() == CommitTime::END && self.source.get() >= self.from
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changes.borrow().is_empty()
    }

    /// Passes on the changes that have come since the last call.
    pub(super) fn drain(&self, mut take: impl FnMut(CommitTime, Arc<Buffer>)) {
        self.changes.borrow_mut().drain(..).for_each(|(time, changes)| take(time, changes));
    }

    /// States what the reader is ready for, now that it has drained the subscription.
    pub(super) fn set_demand(&self, demand: ReaderDemand) {
        self.demand.set(demand);
    }
}

impl ReaderDemand {
    /// The demand of a reader that has not had its first turn.
    const UNLIMITED: Self =
        Self { needed_before: CommitTime::END, room_bytes: usize::MAX, lapses_after_bytes: usize::MAX };
    /// The demand of a reader that has failed, or one that has lapsed. A writer that has no other reader stops.
    pub(super) const NONE: Self = Self { needed_before: CommitTime(0), room_bytes: 0, lapses_after_bytes: 0 };

    /// What is left of the demand once `bytes` have been sent.
    fn less(self, bytes: usize) -> Self {
        let Some(lapses_after_bytes) = self.lapses_after_bytes.checked_sub(bytes) else { return Self::NONE };
        Self { room_bytes: self.room_bytes.saturating_sub(bytes), lapses_after_bytes, ..self }
    }
}
