//! Where a node's rows leave the dataflow: each worker tells the collector of those that some view selects, and of how
//! far it has got.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_model::{Chunk, CommitTime, Layout, Value, ViewId};
use foldhash::HashMap;

use crate::collector::{CollectorEvent, Purpose, SinkId};
use crate::operators::{Intake, PhysicalOperator, Pieces};
use crate::wiring::{Agenda, Harness, Inlet, Running};

/// Serves all the views that select from one node, however many they are.
pub(super) struct Sink {
    members: Rc<RefCell<Members>>,
    pub(super) running: Running,
}

/// The hashes of the members that are wanted. A row that passes by a collision is left out by the collector.
#[derive(Default)]
struct Members {
    views_by_hash: HashMap<u64, usize>,
    hashes_by_view: BTreeMap<ViewId, Vec<u64>>,
}

struct Forward {
    id: SinkId,
    worker: usize,
    members: Rc<RefCell<Members>>,
    events: Rc<RefCell<Vec<CollectorEvent>>>,
}

impl Sink {
    pub(super) fn launch(
        agenda: &mut Agenda,
        id: SinkId,
        worker: usize,
        inlets: Vec<Inlet>,
        events: Rc<RefCell<Vec<CollectorEvent>>>,
    ) -> Self {
        let members = Rc::default();
        let forward = Forward { id, worker, members: Rc::clone(&members), events };
        // It emits nothing, so its opening time is of no account.
        let harness = Harness::new(Box::new(forward), inlets, CommitTime::default(), Rc::default());
        Self { members, running: agenda.launch(harness) }
    }

    pub(super) fn add(&self, view: ViewId, layouts: &[Layout], member: &[Value]) {
        let hash = Chunk::from_rows(layouts, [(member, 1)]).hashes(0..member.len())[0];
        let members = &mut *self.members.borrow_mut();
        *members.views_by_hash.entry(hash).or_default() += 1;
        members.hashes_by_view.entry(view).or_default().push(hash);
    }

    pub(super) fn remove(&self, view: ViewId) {
        let members = &mut *self.members.borrow_mut();
        for hash in members.hashes_by_view.remove(&view).unwrap_or_default() {
            members.views_by_hash.entry(hash).and_modify(|views| *views -= 1);
        }
        members.views_by_hash.retain(|_, views| *views > 0);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.members.borrow().hashes_by_view.is_empty()
    }
}

impl PhysicalOperator for Forward {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let wanted = changes.into_iter().flatten().filter_map(|rows| self.wanted(rows));
        self.events.borrow_mut().extend(wanted.map(|rows| CollectorEvent::Rows { sink: self.id, time, rows }));
        Box::new(std::iter::empty())
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.events.borrow_mut().push(CollectorEvent::Advanced { sink: self.id, worker: self.worker, frontier });
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}

impl Forward {
    fn wanted(&self, rows: Chunk) -> Option<Chunk> {
        match &self.members.borrow().views_by_hash {
            _ if self.id.purpose == Purpose::Export => Some(rows).filter(|rows| !rows.is_empty()),
            wanted if wanted.is_empty() => None,
            _ if self.id.instance_width == 0 => Some(rows),
            wanted => {
                let hashes = rows.hashes(0..self.id.instance_width);
                Some(rows.filter(|row| wanted.contains_key(&hashes[row]))).filter(|rows| !rows.is_empty())
            }
        }
    }
}
