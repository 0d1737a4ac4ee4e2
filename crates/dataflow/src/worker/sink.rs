//! Where a node's rows leave the dataflow: those that some view selects go to the first worker, and from it to the
//! collector, along with word of how far the node has got on all workers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::mpsc;

use deltaflow_model::{Chunk, CommitTime, Layout, Value, ViewId};
use foldhash::HashMap;

use crate::collector::{Event, SinkId};
use crate::operators::{Operator, Pace, Pieces, Preparation};
use crate::wiring::{Inlet, Running, Scope, launch};

/// Serves all the views that select from one node, however many they are.
pub(super) struct Sink {
    members: Rc<RefCell<Members>>,
    _running: Running,
}

/// The hashes of the members that are wanted. A row that passes by a collision is left out by the collector.
#[derive(Default)]
struct Members {
    views_by_hash: HashMap<u64, usize>,
    hashes_by_view: BTreeMap<ViewId, Vec<u64>>,
}

struct Forward {
    id: SinkId,
    members: Rc<RefCell<Members>>,
    events: Option<mpsc::Sender<Event>>,
    frontier: CommitTime,
}

impl Sink {
    pub(super) fn launch<'scope>(
        scope: Scope<'scope>,
        id: SinkId,
        inlet: Inlet<'scope>,
        events: Option<mpsc::Sender<Event>>,
    ) -> Self {
        let members = Rc::default();
        let forward = Forward { id, members: Rc::clone(&members), events, frontier: CommitTime::default() };
        // It emits nothing, so its opening time is of no account.
        let (_, running) = launch(scope, Box::new(forward), vec![inlet], CommitTime::default());
        Self { members, _running: running }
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

impl Operator for Forward {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.tell(Event::Rows { sink: self.id, time, rows: changes.concat() });
        Box::new(std::iter::empty())
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        if frontier > std::mem::replace(&mut self.frontier, frontier) {
            self.tell(Event::Advanced { sink: self.id, frontier });
        }
    }

    fn pace(&self) -> Pace {
        Pace::AsItComes
    }

    fn preparation(&self) -> Preparation {
        let (members, width) = (Rc::clone(&self.members), self.id.member_width);
        Box::new(move |rows| match &members.borrow().views_by_hash {
            wanted if wanted.is_empty() => rows.slice(0..0),
            _ if width == 0 => rows,
            wanted => {
                let hashes = rows.hashes(0..width);
                rows.filter(|row| wanted.contains_key(&hashes[row]))
            }
        })
    }
}

impl Forward {
    fn tell(&self, event: Event) {
        // If the collector is gone, that has been reported.
        let _ = self.events.as_ref().map(|events| events.send(event));
    }
}
