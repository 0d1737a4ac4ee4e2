//! Runs the operators that have news, each after its inputs, so that one sweep takes a tick as far as it can go.

use std::cell::{Cell, RefCell, RefMut};
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::rc::{Rc, Weak};

use deltaflow_model::CommitTime;

use super::{Harness, Meter, Outlet};
use crate::operators::PhysicalOperator;

#[derive(Default)]
pub(crate) struct Agenda {
    due: Rc<RefCell<BinaryHeap<Turn>>>,
    launched: u64,
}

/// Keeps an operator running. Dropping it frees the operator's state at once.
#[derive(Clone)]
pub(crate) struct Running {
    pub(crate) outlet: Rc<Outlet>,
    pub(crate) meter: Rc<Meter>,
    task: Rc<Task>,
}

pub(super) struct Task {
    number: u64,
    is_due: Cell<bool>,
    due: Rc<RefCell<BinaryHeap<Turn>>>,
    harness: RefCell<Harness>,
}

/// The greatest is that of the task that was launched first.
struct Turn(u64, Weak<Task>);

impl Agenda {
    /// An operator's inputs must be launched before it.
    pub(crate) fn launch(&mut self, harness: Harness) -> Running {
        self.launched += 1;
        let (outlet, meter, due) = (Rc::clone(&harness.outlet), Rc::clone(&harness.meter), Rc::clone(&self.due));
        let task = Rc::new(Task { number: self.launched, is_due: false.into(), due, harness: harness.into() });
        task.harness.borrow().inlets.iter().for_each(|inlet| inlet.subscription.is_read_by(&task));
        task.wake();
        Running { outlet, meter, task }
    }

    /// Gives each operator that has work one turn, on times up to `now`.
    pub(crate) fn sweep(&self, now: CommitTime) {
        let mut unfinished = Vec::new();
        let next = || self.due.borrow_mut().pop();
        while let Some(Turn(_, task)) = next() {
            let Some(task) = task.upgrade() else { continue };
            task.is_due.set(false);
            if task.harness.borrow_mut().work(now) {
                unfinished.push(task);
            }
        }
        unfinished.iter().for_each(Task::wake);
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.due.borrow().is_empty()
    }
}

impl Running {
    /// Why the operator has stopped for good, if it has.
    pub(crate) fn failure(&self) -> Option<&String> {
        self.meter.failure.get()
    }

    pub(crate) fn waiting_bytes(&self) -> usize {
        self.task.harness.borrow().waiting_bytes()
    }

    pub(crate) fn operator(&self) -> RefMut<'_, dyn PhysicalOperator> {
        RefMut::map(self.task.harness.borrow_mut(), |harness| &mut *harness.operator)
    }
}

impl Task {
    pub(super) fn fail(&self, reason: String) {
        self.harness.borrow().meter.failure.get_or_init(|| reason);
    }

    pub(super) fn wake(self: &Rc<Self>) {
        if !self.is_due.replace(true) {
            self.due.borrow_mut().push(Turn(self.number, Rc::downgrade(self)));
        }
    }
}

impl Ord for Turn {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.cmp(&self.0)
    }
}

impl PartialOrd for Turn {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Turn {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for Turn {}
