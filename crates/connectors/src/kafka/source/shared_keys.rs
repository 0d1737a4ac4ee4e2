//! Finds the creates from Debezium whose key another row still has, as a `DEFERRABLE` key allows upstream.
//!
//! The table here can hold only one of the two rows, and the delete of either removes it. The events do not say enough
//! to mend that, so the source stops. See `journal/bugs/bug-found-614-deferrable-keys-that-are-exchanged.md`.
//!
//! Invariant: a create that is sent for the first time, and finds its key in the table, is found before it commits.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Op, Result, Table};

use super::batch::{RowRun, SourceBatch};
use super::debezium::NotableEvent;
use super::held_rows::{Key, held_rows, values};
use super::offsets::WalPosition;
use crate::context::ConnectorContext;
use crate::thread::offload;

/// The most keys in one lookup. Many more would pass a lookup's budget, and make it a scan of the table.
const KEYS_PER_LOOKUP: usize = 4_000;

/// The index of a batch, and that of a record in it.
pub(super) type RecordPlace = (usize, u32);

/// Tells new creates from those that Debezium repeats after a crash, by how far each partition has come.
#[derive(Clone, Default)]
pub(super) struct SeenCreates {
    /// The latest position at which a row was added, by partition.
    pub added_at: BTreeMap<usize, WalPosition>,
    /// The keys that were created at that position, if they are known. The rows of a `COPY` share their positions.
    latest_keys: BTreeMap<usize, HashSet<Key>>,
}

impl SeenCreates {
    pub(super) fn up_to(added_at: BTreeMap<usize, WalPosition>) -> Self {
        Self { added_at, latest_keys: BTreeMap::new() }
    }

    /// Returns the new creates of `batches` whose key is taken, and what has been seen after them. All earlier batches
    /// must have been committed by `head`.
    pub(super) async fn find_shared_keys(
        &self,
        context: &ConnectorContext,
        head: &Position,
        table: &Arc<Table>,
        batches: &Arc<Vec<SourceBatch>>,
    ) -> Result<(Vec<RecordPlace>, Self)> {
        let mut seen = self.clone();
        if batches.iter().all(|batch| batch.notable.is_empty()) {
            return Ok((Vec::new(), seen));
        }
        let follow = {
            let table = table.clone();
            let batches = batches.clone();
            move || (seen.follow(&table, &batches), seen)
        };
        let ((mut shared, unsettled), seen) = offload(follow).await?;
        for creates in unsettled.chunks(KEYS_PER_LOOKUP) {
            let keys = creates.iter().map(|(key, _)| key.clone()).collect();
            let held = BTreeSet::from_iter(held_rows(context, head, table, keys, table.key.clone()).await?);
            shared.extend(creates.iter().filter(|(key, _)| held.contains(key)).map(|&(_, place)| place));
        }
        Ok((shared, seen))
    }

    /// Follows each key through `batches`. Returns the new creates whose key an earlier record has left taken, and those
    /// that are the first record of their key, for which only the table can tell.
    fn follow(&mut self, table: &Table, batches: &[SourceBatch]) -> (Vec<RecordPlace>, Vec<(Key, RecordPlace)>) {
        let mut is_taken = BTreeMap::<Key, bool>::new();
        let mut shared = Vec::new();
        let mut unsettled = Vec::new();
        for (index, batch) in batches.iter().enumerate() {
            for (at, op, key) in changes_of(batch, table) {
                let record = batch.record(at);
                let is_new = batch.notable.get(&at).is_some_and(|&it| self.is_new_create(record.partition, it, &key));
                // Compaction may have removed the delete before it.
                if is_new && !record.context.may_follow_compaction {
                    match is_taken.get(&key) {
                        Some(true) => shared.push((index, at)),
                        Some(false) => {}
                        None => unsettled.push((key.clone(), (index, at))),
                    }
                }
                is_taken.insert(key, op == Op::Upsert);
            }
        }
        (shared, unsettled)
    }

    fn is_new_create(&mut self, partition: usize, event: NotableEvent, key: &Key) -> bool {
        let (NotableEvent::Read(position) | NotableEvent::Create(position)) = event else { return false };
        if self.added_at.get(&partition).is_none_or(|&latest| position > latest) {
            self.added_at.insert(partition, position);
            self.latest_keys.insert(partition, HashSet::new());
        }
        matches!(event, NotableEvent::Create(_))
            && self.added_at[&partition] == position
            && self.latest_keys.get_mut(&partition).is_some_and(|keys| keys.insert(key.clone()))
    }
}

/// The index, the operation and the key of each record of `batch` that changes `table`, in their order.
pub(super) fn changes_of(batch: &SourceBatch, table: &Table) -> Vec<(u32, Op, Key)> {
    let mut changes = Vec::new();
    for RowRun { op, rows, records } in &batch.runs {
        let change = |(row, &at)| (at, *op, values(rows, row, table.key.iter().copied()));
        changes.extend(records.iter().enumerate().map(change));
    }
    changes.sort_unstable_by_key(|&(at, ..)| at);
    changes
}

/// What is wrong with such a create.
pub(super) fn shared_key() -> Error {
    let message =
        "another row has this key, as a DEFERRABLE key upstream allows, so the delete of either would remove both";
    Error::new(Code::DuplicateKey, message)
}
