//! Holds back the retractions on their way to a node that is being backfilled in slices.
//!
//! Such a node gets its input's changes at once, but the rows that its input began with only slice by slice. A row may
//! thus be retracted before it has been added. An operator that only adds changes up does not mind, but one that ranks
//! rows does. For those, retractions wait here until every source has been read, and are then released in slices too.
//!
//! ```text
//! time     1          2             3             4 (all is read)    5
//! in       slice +a   -b +d         slice +b +c   -a                 release
//! out      +a         +d            +b +c         -a                 -b
//! ```
//!
//! A node that works on many rows of a group at once must not be left with every version of a busy row. Its gate records
//! the additions too, and lets a retraction through if its addition has passed.
//!
//! Invariant: what the node has not been given is the negative part of what the gate has recorded.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use deltaflow_model::{Chunk, CommitTime, Layout, diffs};
use deltaflow_state::{Arrangement, Snapshot, StateFormat};

use super::{PhysicalOperator, Pieces};

/// What the slices so far tell a [`RetractionGate`] to do.
pub(crate) struct GateOrders {
    /// Retractions at this time and later pass.
    pub(crate) opens_at: CommitTime,
    /// The ranks of the deferred retractions to release, each with the time of their release.
    pub(crate) releases: Vec<(CommitTime, RangeInclusive<i64>)>,
    /// The time of the last release, once it is known.
    pub(crate) ends_at: CommitTime,
}

/// The operator's second input makes it step at the time of each release, and keeps a time from being complete until
/// the orders for that time are known.
pub(crate) struct RetractionGate {
    /// The retractions that came before the gate opened. It is `None` once they have all been released.
    pub(crate) deferred: Option<Arrangement>,
    /// Whether `deferred` has the additions that came before the gate opened too, although they were not held back.
    pub(crate) records_additions: bool,
    pub(crate) orders: Rc<RefCell<GateOrders>>,
}

impl RetractionGate {
    /// The format in which retractions of rows with these `layouts` are kept.
    pub(crate) fn format(layouts: &[Layout]) -> StateFormat {
        StateFormat::multiset(layouts, &Vec::from_iter(0..layouts.len())).seldom_read()
    }

    /// The retractions with these `ranks` that a gate has held back, given what it has `recorded`.
    pub(crate) fn held_back(recorded: &Snapshot, ranks: RangeInclusive<i64>) -> impl Iterator<Item = Chunk> + use<> {
        recorded.scan_ranks(ranks).map(|rows| rows.filter(|row| rows.diffs()[row] < 0))
    }
}

/// Records the `changes`, and returns the changes to the positive part of the record.
fn record(recorded: &Arrangement, time: CommitTime, changes: &Chunk) -> Chunk {
    let format = recorded.format();
    let changes = format.groups(format.sort(changes));
    let found = recorded.latest().lookup(&changes);
    let passing = found.by_group(changes.len()).zip(changes.rows.diffs()).map(|(mut row, &change)| {
        let before = row.next().map_or(0, |row| found.rows.diffs()[row]);
        diffs::add(before, change).max(0) - before.max(0)
    });
    let passing = changes.rows.with_diffs(passing.collect());
    recorded.defer(time, changes.rows);
    passing.filter(|row| passing.diffs()[row] != 0)
}

impl PhysicalOperator for RetractionGate {
    fn step(&mut self, time: CommitTime, mut changes: Vec<Vec<Chunk>>) -> Pieces {
        let mut rows = changes.swap_remove(0);
        let Some(deferred) = &self.deferred else { return Box::new(rows.into_iter()) };
        let orders = &mut *self.orders.borrow_mut();
        if time < orders.opens_at && self.records_additions {
            rows.retain(|rows| !rows.is_empty());
            if !rows.is_empty() {
                rows = vec![record(deferred, time, &Chunk::concat(&rows))];
            }
        } else if time < orders.opens_at {
            for rows in rows.iter_mut().filter(|rows| rows.diffs().iter().any(|&diff| diff < 0)) {
                deferred.defer(time, rows.filter(|row| rows.diffs()[row] < 0));
                *rows = rows.filter(|row| rows.diffs()[row] > 0);
            }
        }
        let releases = orders.releases.extract_if(.., |(due, _)| *due <= time);
        let released = Vec::from_iter(releases.map(|(_, ranks)| Self::held_back(&deferred.latest(), ranks)));
        Box::new(rows.into_iter().chain(released.into_iter().flatten()))
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        self.deferred.take_if(|_| frontier > self.orders.borrow().ends_at);
    }
}
