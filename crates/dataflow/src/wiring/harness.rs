//! Feeds an [`PhysicalOperator`], so that no operator has to know of frontiers or of taking turns.
//!
//! Changes wait here by time. An operator that keeps or reads state gets times in order, and others get changes as
//! they come. Output is drawn from the operator only for a slice of time before the worker moves on, so that a wide
//! change holds back the views behind it and no others.
//!
//! Invariant: an operator that fails never completes another time, so nothing that it left half done is ever declared.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, CommitTime};

use super::waiting::Waiting;
use super::{Meter, Outlet, Subscription};
use crate::operators::{Intake, PhysicalOperator, Pieces, Preparation};

const SLICE: Duration = Duration::from_millis(2);
const LITTLE_WEIGHT: usize = 512;

pub(crate) struct Harness {
    pub(super) operator: Box<dyn PhysicalOperator>,
    pub(super) inlets: Vec<Inlet>,
    ports: usize,
    /// The time as of which the operator was made. What comes at this time is its inputs' content, not a change.
    opening: CommitTime,
    waiting: BTreeMap<CommitTime, Waiting>,
    /// No more steps will come before this time.
    unstepped: CommitTime,
    emitting: Option<(CommitTime, Pieces)>,
    pub(super) outlet: Rc<Outlet>,
    pub(super) meter: Rc<Meter>,
    counts_updates: bool,
}

/// One stream into an operator.
pub(crate) struct Inlet {
    /// Which of the operator's inputs it feeds.
    pub(super) port: usize,
    pub(super) subscription: Rc<Subscription>,
    /// Unless that was done on the way here.
    pub(super) prepare: Option<Preparation>,
    /// What must live for the subscription to be fed.
    pub(super) _source: Option<Box<dyn std::any::Any>>,
}

impl Inlet {
    pub(crate) fn new(port: usize, subscription: Rc<Subscription>, prepare: Option<Preparation>) -> Self {
        Self { port, subscription, prepare, _source: None }
    }
}

impl Harness {
    pub(crate) fn new(
        operator: Box<dyn PhysicalOperator>,
        inlets: Vec<Inlet>,
        opening: CommitTime,
        meter: Rc<Meter>,
    ) -> Self {
        let ports = inlets.iter().map(|inlet| inlet.port + 1).max().expect("an operator has an input");
        Self {
            operator,
            inlets,
            ports,
            opening,
            waiting: BTreeMap::new(),
            unstepped: CommitTime::default(),
            emitting: None,
            outlet: Rc::default(),
            meter,
            counts_updates: true,
        }
    }

    /// Takes over an outlet that has readers already.
    pub(crate) fn sending_to(self, outlet: Rc<Outlet>) -> Self {
        Self { outlet, ..self }
    }

    /// For an operator that works on behalf of the one whose meter it has, on updates that the other will count.
    pub(super) fn on_behalf(self) -> Self {
        Self { counts_updates: false, ..self }
    }

    pub(super) fn waiting_bytes(&self) -> usize {
        self.waiting.values().map(Waiting::heap_bytes).sum()
    }

    /// Works on the times up to `now` for one slice, and says whether it had to leave some.
    pub(super) fn work(&mut self, now: CommitTime) -> bool {
        if self.meter.failure.get().is_none() {
            match contain(|| self.work_and_advance(now)) {
                Ok(yielded) => return yielded,
                Err(reason) => _ = self.meter.failure.set(reason),
            }
        }
        // Until the operator's views are dropped, its input is thrown away.
        self.emitting = None;
        self.waiting.clear();
        self.inlets.iter().for_each(|inlet| inlet.subscription.drain(|_, _| {}));
        false
    }

    fn work_and_advance(&mut self, now: CommitTime) -> bool {
        let inputs = || self.inlets.iter().map(|inlet| &inlet.subscription);
        let frontier = inputs().map(|input| input.frontier()).min().expect("an operator has an input");
        let has_work = self.emitting.is_some() || !self.waiting.is_empty() || inputs().any(|input| input.has_changes());
        // Most turns only pass a frontier on, which takes less time than it does to read the clock.
        let began = has_work.then(Instant::now);
        let yielded = began.is_some_and(|began| self.lease_tables(began, frontier, now));

        let unstepped = self.waiting.keys().next().map_or(frontier, |&time| frontier.min(time));
        if unstepped > std::mem::replace(&mut self.unstepped, unstepped) {
            self.operator.advance_to(unstepped);
        }
        let unfinished = self.emitting.as_ref().map_or(unstepped, |&(time, _)| unstepped.min(time));
        if self.counts_updates && unfinished > self.outlet.frontier().max(self.opening) {
            self.meter.updates_at_last_time.set(self.meter.updates.get());
        }
        self.outlet.advance_to(unfinished);
        began.inspect(|began| self.meter.busy.update(|busy| busy + began.elapsed()));
        yielded
    }

    fn lease_tables(&mut self, began: Instant, frontier: CommitTime, now: CommitTime) -> bool {
        self.receive();
        while self.emitting.is_some() || self.begin_step(frontier, now) {
            self.emit(began);
            if (self.emitting.is_some() || !self.waiting.is_empty()) && began.elapsed() > SLICE {
                return true;
            }
        }
        false
    }

    fn receive(&mut self) {
        for Inlet { port, subscription, prepare, .. } in &self.inlets {
            subscription.drain(|time, changes| {
                let changes = match prepare {
                    Some(prepare) => prepare(changes),
                    None => changes,
                };
                self.waiting.entry(time).or_insert_with(|| Waiting::new(self.ports)).push(*port, changes);
            });
        }
    }

    /// Sends on some of a step's output. Small pieces go as one, since every reader pays for each.
    fn emit(&mut self, began: Instant) {
        let (time, pieces) = self.emitting.as_mut().expect("a step has begun");
        let (time, mut gathered, mut weight) = (*time, Vec::new(), 0);
        for drawn in 1.. {
            let Some(piece) = pieces.next() else {
                self.emitting = None;
                break;
            };
            weight += piece.heap_weight();
            gathered.extend(Some(piece).filter(|piece| !piece.is_empty()));
            if weight >= LITTLE_WEIGHT || drawn > 1 && began.elapsed() > SLICE {
                break;
            }
        }
        if !gathered.is_empty() {
            self.outlet.send(time, &Chunk::concat(&gathered));
        }
    }

    /// Hands the operator the earliest changes, if it can have them yet. Other workers may be ahead of this one, but
    /// nothing here passes `now`, as of which a node may yet be installed.
    fn begin_step(&mut self, frontier: CommitTime, now: CommitTime) -> bool {
        let Some(mut earliest) = self.waiting.first_entry().filter(|earliest| *earliest.key() <= now) else {
            return false;
        };
        let (time, waiting) = (*earliest.key(), earliest.get_mut());
        let changes = match self.operator.intake() {
            Intake::AsItComes => Some(waiting.take_all()),
            // Content has no order to keep, and may be a whole table.
            Intake::WholeTimes if time == self.opening => waiting.take_part(time < frontier),
            Intake::InParts if time <= frontier => waiting.take_part(time < frontier),
            Intake::InParts | Intake::WholeTimes => (time < frontier).then(|| waiting.take_all()),
        };
        let Some(changes) = changes else { return false };
        if waiting.is_empty() {
            earliest.remove();
        }
        if self.counts_updates {
            let rows: usize = changes.iter().flatten().map(Chunk::len).sum();
            self.meter.updates.update(|updates| updates + rows as u64);
        }
        let pieces = self.operator.step(time, changes);
        let pieces: Pieces = match time == self.opening {
            true if self.operator.works_as_it_is_read() => Box::new(pieces.map(|piece| piece.slice(0..0))),
            true => Box::new(std::iter::empty()),
            false => pieces,
        };
        self.emitting = Some((time, pieces));
        true
    }
}
