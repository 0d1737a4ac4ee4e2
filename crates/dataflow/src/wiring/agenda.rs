//! Runs the operators that have news, each after its inputs, so that one sweep takes a tick as far as it can go.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use deltaflow_model::CommitTime;

use super::{Harness, Meter, Outlet};

#[derive(Default)]
pub(crate) struct Agenda {
    due: Rc<Due>,
    launched: u64,
}

/// By the order in which they were launched.
type Due = RefCell<BTreeMap<u64, Weak<Task>>>;

/// Keeps an operator running. Dropping it frees the operator's state at once.
pub(crate) struct Running {
    pub(crate) outlet: Rc<Outlet>,
    pub(crate) meter: Meter,
    _task: Rc<Task>,
}

struct Task {
    number: u64,
    is_due: Cell<bool>,
    harness: RefCell<Harness>,
}

impl Agenda {
    /// An operator's inputs must be launched before it.
    pub(crate) fn launch(&mut self, harness: Harness) -> Running {
        self.launched += 1;
        let (outlet, meter) = (Rc::clone(&harness.outlet), harness.meter.clone());
        let task = Rc::new(Task { number: self.launched, is_due: false.into(), harness: harness.into() });
        for inlet in &task.harness.borrow().inlets {
            let (task, due) = (Rc::downgrade(&task), Rc::clone(&self.due));
            inlet.subscription.on_news(move || task.upgrade().into_iter().for_each(|task| task.wake(&due)));
        }
        task.wake(&self.due);
        Running { outlet, meter, _task: task }
    }

    /// Gives each operator that has work one turn, on times up to `now`.
    pub(crate) fn sweep(&self, now: CommitTime) {
        let mut unfinished = Vec::new();
        let next = || self.due.borrow_mut().pop_first();
        while let Some((_, task)) = next() {
            let Some(task) = task.upgrade() else { continue };
            task.is_due.set(false);
            if task.harness.borrow_mut().work(now) {
                unfinished.push(task);
            }
        }
        unfinished.iter().for_each(|task| task.wake(&self.due));
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.due.borrow().is_empty()
    }
}

impl Task {
    fn wake(self: &Rc<Self>, due: &Due) {
        if !self.is_due.replace(true) {
            due.borrow_mut().insert(self.number, Rc::downgrade(self));
        }
    }
}
