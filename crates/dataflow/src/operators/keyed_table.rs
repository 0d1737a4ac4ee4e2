//! Turns the batches sent to a table with a primary key into changes to its rows, and takes rows out when they expire.

#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{self as model, Chunk, CommitTime, RowOrder, VersionVerdict, Versioning};
use deltaflow_state::{Arrangement, HeldRows, KeyRevision};
use parking_lot::Mutex;

use super::keyed_expiry::KeyedExpiry;
use super::keyed_revision::{KeyedChanges, revise_in_batches};
use super::table::RUN_WEIGHT;
use super::table::admission::TableAdmission;
use super::{ByRole, Intake, PhysicalOperator, Pieces, StateRole, first_input};
use crate::table_sketch::{SharedSketch, TableSketch, record_expiry};

#[derive(Clone)]
pub(super) struct KeyedTableOperator {
    table: Rc<model::Table>,
    rows: Arrangement,
    expiry: Option<KeyedExpiry>,
    sketch: SharedSketch,
}

impl PhysicalOperator for KeyedTableOperator {
    fn step(&mut self, now: CommitTime, sent: Vec<Vec<Chunk>>) -> Pieces {
        let expired = self.expiry.as_ref().map(|expiry| expiry.expire(now)).into_iter().flatten();
        let expired = record_expiry(&self.sketch, now, expired);
        // The rows that expire go first, so an upsert finds only rows that its changes may retract.
        let Self { table, rows, expiry, sketch } = self.clone();
        let revise = move || {
            let admission = TableAdmission::new(&table, now, &expiry.and_then(|expiry| expiry.schedule()), &sketch);
            let sent = first_input(&sent);
            let changes = match table.versioning {
                Some(versioning) => keep_newest(versioning, rows, now, admission.unexpired_versions(&sent)),
                None => revise_in_batches(&rows, now, admission.expired_as_deletes(&sent), RUN_WEIGHT, last_changes),
            };
            changes.inspect(move |changes| admission.record(changes))
        };
        Box::new(expired.chain(std::iter::once_with(revise).flatten()))
    }

    fn intake(&self) -> Intake {
        Intake::InOrder
    }

    fn table_sketch(&self) -> Option<SharedSketch> {
        Some(Arc::clone(&self.sketch))
    }
}

impl KeyedTableOperator {
    pub(super) fn new(table: &model::Table, arrangements: &ByRole<Arrangement>, now: CommitTime) -> Self {
        let rows = arrangements[&StateRole::Output].clone();
        let expiry = KeyedExpiry::of(table, arrangements, now);
        let size = rows.size();
        let restored = super::table::content(table, &rows.latest(), now);
        let sketch = TableSketch::new(table, now, size.rows.saturating_sub(size.undone_rows()), restored);
        Self { table: Rc::new(table.clone()), rows, expiry, sketch: Arc::new(Mutex::new(sketch)) }
    }
}

/// Lets the last of the `sent` changes to each key replace or delete its row.
fn last_changes(sent: &KeyedChanges, held: &HeldRows) -> Vec<KeyRevision> {
    let mut lasts = sent.firsts.clone();
    sent.rows.positions().zip(&sent.keys).for_each(|(row, &key)| lasts[key as usize] = row);
    let order = RowOrder::by_columns(&sent.rows, &held.rows, (0..sent.rows.width()).rev());
    let revision = |(last, place): (u32, &Option<u32>)| match *place {
        _ if sent.rows.diffs()[last as usize] < 0 => KeyRevision::Delete,
        Some(old) if order.equal(last as usize, old as usize) => KeyRevision::Keep,
        _ => KeyRevision::Take(last),
    };
    lasts.into_iter().zip(&held.places).map(revision).collect()
}

/// Gives each key of `rows` the newest of what it has and what it is `sent`, and yields the changes.
///
/// A key can only be given one of the sent rows, so the tombstones that take their versions from held rows go in a second pass.
fn keep_newest(versioning: Versioning, rows: Arrangement, now: CommitTime, sent: Chunk) -> Pieces {
    let buried = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&buried);
    let choose = move |sent: &KeyedChanges, held: &HeldRows| {
        let version = |place: &Option<u32>| place.and_then(|old| versioning.of(&held.rows, old as usize));
        let versions = held.places.iter().map(|place| version(place).unwrap_or(Versioning::NONE)).collect();
        let verdicts = versioning.judge(&sent.rows, &sent.keys, versions);
        noted.borrow_mut().push(versioning.buried(&sent.rows, &verdicts));
        let order = RowOrder::by_columns(&sent.rows, &held.rows, (0..sent.rows.width()).rev());
        let revision = |(verdict, place): (VersionVerdict, &Option<u32>)| match (verdict, *place) {
            (VersionVerdict::Take(new), Some(old)) if order.equal(new as usize, old as usize) => KeyRevision::Keep,
            (VersionVerdict::Take(new), _) => KeyRevision::Take(new),
            (VersionVerdict::Keep, _) => KeyRevision::Keep,
            (VersionVerdict::Forget | VersionVerdict::Bury(..), _) => KeyRevision::Delete,
        };
        verdicts.into_iter().zip(&held.places).map(revision).collect()
    };
    let first = revise_in_batches(&rows, now, sent, RUN_WEIGHT, choose);
    let bury = move |tombstones| revise_in_batches(&rows, now, tombstones, RUN_WEIGHT, last_changes);
    Box::new(first.chain(std::iter::once_with(move || buried.take()).flatten().flat_map(bury)))
}
