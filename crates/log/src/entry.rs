//! A tick as it is stored: a time, and every decision that was taken at it.
//!
//! A tick names segments and lists only the exceptions among their batches, so its size doesn't follow the number of
//! batches. A refusal is not recorded at all, since a segment's writer can tell when no tick will ever admit it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::CatalogChange;
use deltaflow_model::CommitTime;
use deltaflow_wire::{Format, FormatError};
use serde::{Deserialize, Serialize};

use crate::answer::BatchAnswer;
use crate::compaction_lease::CompactionLease;
use crate::import::Import;
use crate::segment::Header;
use crate::{BackupProgress, BlobName, ConnectorRecord, TickIndex};

/// The most that a tick's admissions and connector records may take. etcd refuses a request of more than 1.5 MiB.
pub(crate) const MAX_TICK_BYTES: usize = 1 << 20;
/// The most that a tick takes to name a segment.
pub(crate) const ADMISSION_BYTES: usize = 192;
/// The most that a tick takes to say why a batch is passed over, apart from a list of refused rows.
pub(crate) const PASSED_OVER_BYTES: usize = 160;

/// A tick of more bytes than this is compressed. Only connectors' offsets make one so large, and they repeat themselves.
const COMPRESS_ABOVE_BYTES: usize = 2048;

/// The most that one batch, with this connector `record`, adds to a tick, apart from a list of refused rows.
pub(crate) fn max_batch_bytes(record: Option<&ConnectorRecord>) -> usize {
    PASSED_OVER_BYTES + record.map_or(0, |record| record.note.len())
}

/// The time of a `tick` as a [`TickStore`](crate::TickStore) holds it, if it can be read.
pub fn time_of_tick(tick: &[u8]) -> Option<CommitTime> {
    TickEntry::decode(tick).ok().map(|entry| entry.time)
}

/// The stored form of one tick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TickEntry {
    pub index: TickIndex,
    pub time: CommitTime,
    /// The id of the sequencer that made the tick.
    pub author: u64,
    pub admitted: Vec<Admission>,
    /// The connector records of the batches that are applied. They are repeated here for readers that fetch no
    /// segments.
    pub connector_records: Vec<Arc<ConnectorRecord>>,
    /// A segment that changes the catalog, after the rows have been applied. If it has rows too, the next tick admits
    /// them.
    pub change: Option<BlobName>,
    /// Whether rows are being held back because the replicas lag.
    pub throttled: bool,
    /// How many shards have a replica that keeps up with the log, as far as the sequencer hears.
    pub shards_at_work: u32,
    /// The state of compaction. It is repeated in every tick, so that the last tick alone tells where to start reading.
    pub compaction: CompactionState,
    /// Which sequencer may publish the next snapshot.
    pub compaction_lease: CompactionLease,
    /// Whether the log takes its identity from this tick, because an earlier release has begun it without one.
    pub names_log: bool,
    /// How far the continuous backup has got, if there is one.
    pub backup: Option<Arc<BackupProgress>>,
}

/// A segment that a tick admits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Admission {
    pub segment: BlobName,
    /// The `order` in the stamp of the segment's first batch. The other batches are numbered consecutively.
    pub first_order: u32,
    /// The batches that are not applied, by rising place in the segment.
    pub passed_over: Vec<(u32, PassedOver)>,
    /// The segment's import, if that is applied. It is repeated here for readers that fetch only shares.
    pub import: Option<Arc<Import>>,
}

/// Why a batch in an admitted segment is not applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PassedOver {
    /// The same batch was applied before, at this stamp.
    Duplicate(Stamp),
    /// The producer has used this sequence for other content.
    SequenceConflict,
    /// The sequence was applied so long ago that its receipt is no longer kept.
    AlreadyApplied,
    /// The batch must be judged again. Either a table of its segment has been redefined meanwhile, or another copy of the
    /// request, judged later, was told that nothing was applied, which this copy would make false.
    JudgeAgain,
    /// The batch's connector record is not the next revision, or its connector has been dropped.
    Overtaken,
    /// A table that the batch's guard names has been written to.
    Outdated,
    /// The log has no room to remember another producer, or another gap in this producer's sequences.
    NoRoom,
    /// The same batch was applied before, at this stamp and with this answer. Cluster version 1 lacks this.
    Answered(Stamp, BatchAnswer),
}

/// When a batch was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub time: CommitTime,
    pub order: u32,
    pub judged_at: CommitTime,
}

/// How much of the log has been compacted, and how much has been trimmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CompactionState {
    /// How many snapshots have been published.
    pub generation: u64,
    /// The manifest of the last snapshot.
    pub manifest: Option<BlobName>,
    /// The first tick that may still be read.
    pub oldest: TickIndex,
    /// The running time that the last snapshot has reached. Releases before 0.3.0 did not record it.
    pub running: Option<Duration>,
    /// Whether rows may have been purged before the last snapshot.
    pub has_purged: bool,
    /// The sinks that hold back expired rows as of this time, or an earlier one, lose them, because the stores need the room.
    pub holds_lapsed_through: CommitTime,
}

impl CompactionState {
    /// How far the last snapshot trails a tick at this `running` time. It is zero if an earlier release took that snapshot.
    pub(crate) fn lag(&self, running: Duration) -> Duration {
        let unrecorded = if self.generation == 0 { Duration::ZERO } else { running };
        running.saturating_sub(self.running.unwrap_or(unrecorded))
    }
}

impl TickEntry {
    const FORMAT: Format = Format::tagged("tick");
    /// An envelope around a frame of Zstandard, which holds a tick in [`Self::FORMAT`].
    const COMPRESSED: Format = Format::new("compressed tick", 1);

    /// The bytes that a [`TickStore`](crate::TickStore) is given. In a cluster, six nodes keep each tick in memory.
    pub(crate) fn encode(&self) -> Bytes {
        let plain = Self::FORMAT.encode(self);
        if plain.len() <= COMPRESS_ABOVE_BYTES {
            return plain;
        }
        Self::COMPRESSED.seal(&zstd::bulk::compress(&plain, 1).expect("compressing in memory cannot fail"))
    }

    /// The inverse of [`Self::encode`].
    pub(crate) fn decode(stored: &[u8]) -> Result<Self, FormatError> {
        match Self::COMPRESSED.open(stored) {
            Ok(frame) => {
                let plain = zstd::bulk::decompress(frame, 16 * MAX_TICK_BYTES).map_err(|_| FormatError::Damaged)?;
                Self::FORMAT.decode(&plain)
            }
            Err(FormatError::WrongKind { .. }) => Self::FORMAT.decode(stored),
            Err(error) => Err(error),
        }
    }

    /// The first tick of a restored log, which only publishes the restored snapshot.
    pub(crate) fn first(time: CommitTime, compaction: CompactionState) -> Self {
        Self {
            index: 0,
            time,
            author: 0,
            admitted: Vec::new(),
            connector_records: Vec::new(),
            change: None,
            throttled: false,
            shards_at_work: 0,
            compaction,
            compaction_lease: CompactionLease::default(),
            names_log: false,
            backup: None,
        }
    }

    /// The catalog change that the tick makes, given a header for each of its segments. A segment that is admitted for
    /// its rows may hold a change too, but that change was made by the tick before or was passed over.
    pub(crate) fn change_in<'a>(&self, headers: &'a [Arc<Header>]) -> Option<&'a CatalogChange> {
        self.change.as_ref().and(headers.last())?.change().map(Arc::as_ref)
    }

    /// Every segment that the tick admits, in the order that they apply.
    pub(crate) fn segments(&self) -> impl Iterator<Item = &BlobName> {
        self.admitted.iter().map(|admission| &admission.segment).chain(&self.change)
    }
}

impl Admission {
    pub(crate) fn passed_over(&self, batch: u32) -> Option<PassedOver> {
        let found = self.passed_over.binary_search_by_key(&batch, |&(place, _)| place);
        found.ok().map(|at| self.passed_over[at].1.clone())
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_catalog::ConnectorId;

    use super::*;
    use crate::ConnectorRecordId;

    #[test]
    fn a_tick_with_many_offsets_is_stored_in_a_fraction_of_their_text() {
        let record = |source: u64| {
            let offsets = Vec::from_iter((0..128).map(|partition| 5_000_000_000 + source * 31 + partition * 7 % 40));
            let id = ConnectorRecordId::offsets(ConnectorId(source));
            Arc::new(ConnectorRecord { id, revision: 9, note: format!("{offsets:?}").into(), read_from: None })
        };
        let small = TickEntry::first(CommitTime(5), CompactionState::default());
        let large = TickEntry { connector_records: (0..16).map(record).collect(), ..small.clone() };
        assert!(4 * large.encode().len() < TickEntry::FORMAT.encode(&large).len());
        for entry in [small, large] {
            assert_eq!(TickEntry::decode(&entry.encode()).as_ref(), Ok(&entry));
            assert_eq!(TickEntry::decode(&TickEntry::FORMAT.encode(&entry)), Ok(entry));
        }
    }
}
