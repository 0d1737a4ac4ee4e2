//! Says which sequencer may compact the log. The lease is part of every tick, so the log itself settles who holds it.
//!
//! Invariant: a tick publishes a snapshot only if that was written under the lease of the tick before, and each new
//! lease has a higher epoch. So the blobs that were written under an earlier epoch, and are not published yet, never
//! will be.
//!
//! A holder that loses the lead keeps the lease by writing a tick now and then, so that a snapshot is not thrown away
//! whenever a tick is late. The lease's duration matters only to progress: safety rests on the epoch alone. See
//! `journal/the-whole-day.md`.

use std::time::Duration;

use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

/// How long a lease lasts after its holder's latest tick, at first. It is many times the fraction of a second for which
/// a busy leader loses the lead, and short enough compared with the time between snapshots that a dead holder is hardly
/// noticed.
const DURATION: Duration = Duration::from_secs(3);
/// A holder that does not lead renews its lease when this much is left, which gives it some thirty ticks to race for.
const RENEW_WITHIN: Duration = Duration::from_millis(1500);
/// A lease is doubled up to about an hour, which is far longer than any compaction.
const MAX_DOUBLINGS: u32 = 10;
/// How long a sequencer leaves an expired lease to the others, for each of its compactions that has failed since a
/// snapshot was published. It is ten ticks or more for them to race for.
const BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFFS: u32 = 5;

/// The right to write and publish snapshots. The default has expired, and nobody holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CompactionLease {
    /// How many leases there have been. The epoch is in the name of every blob that the holder writes.
    pub epoch: u64,
    holder: u64,
    expires: CommitTime,
}

impl CompactionLease {
    /// Whether the holder should write a tick to renew the lease, if the last tick was at `time`.
    pub(crate) fn needs_renewal(self, time: CommitTime) -> bool {
        time.saturating_add(RENEW_WITHIN) >= self.expires
    }

    /// Whether this is the `earlier` lease, renewed.
    pub(crate) fn extends(self, earlier: Self) -> bool {
        self.epoch == earlier.epoch && self.expires > earlier.expires
    }
}

/// Decides how one sequencer takes, renews and gives up the lease.
pub(crate) struct CompactionCandidate {
    sequencer: u64,
    /// The epoch of the last lease that this sequencer gave up.
    released: Option<u64>,
    /// How many leases this sequencer has lost since a snapshot was last published. Each doubles the duration of its
    /// next, so that in the end one lasts long enough however often the lead moves. A process that dies forgets the
    /// count, so restarts do not lengthen the wait for a dead holder.
    interruptions: u32,
    /// How many leases this sequencer has given up since a snapshot was last published. The cause may be its own node's.
    failures: u32,
}

impl CompactionCandidate {
    /// A candidate for the sequencer with this id.
    pub(crate) fn new(sequencer: u64) -> Self {
        Self { sequencer, released: None, interruptions: 0, failures: 0 }
    }

    /// Whether this sequencer holds `lease`. It does so until a tick has another, even after the lease has expired.
    pub(crate) fn holds(&self, lease: CompactionLease) -> bool {
        lease.holder == self.sequencer && self.released != Some(lease.epoch)
    }

    /// Whether a tick at `time` has left an expired `lease` that this sequencer may take. A leader does that only after its
    /// own compaction has failed.
    pub(crate) fn is_left_to_us(&self, lease: CompactionLease, time: CommitTime) -> bool {
        lease.epoch > 0 && self.may_take(lease, time)
    }

    fn may_take(&self, lease: CompactionLease, time: CommitTime) -> bool {
        time >= lease.expires.saturating_add(BACKOFF * self.failures)
    }

    /// The lease for this sequencer's tick at `time`, given that of the tick before.
    pub(crate) fn propose(&self, last: CompactionLease, time: CommitTime) -> CompactionLease {
        let expires = time.saturating_add(DURATION * (1 << self.interruptions));
        if self.holds(last) {
            CompactionLease { expires, ..last }
        } else if self.may_take(last, time) {
            CompactionLease { epoch: last.epoch + 1, holder: self.sequencer, expires }
        } else {
            last
        }
    }

    /// Records a tick at which the lease went from `before` to `after`, and which may have published a snapshot.
    pub(crate) fn observe(&mut self, before: CompactionLease, after: CompactionLease, is_published: bool) {
        if is_published {
            self.interruptions = 0;
            self.failures = 0;
        } else if self.holds(before) && !self.holds(after) {
            self.interruptions = MAX_DOUBLINGS.min(self.interruptions + 1);
        }
    }

    /// Stops renewing the lease of this `epoch`. Once it expires, the sequencer that has failed least takes a new one.
    pub(crate) fn release(&mut self, epoch: u64) {
        self.released = Some(epoch);
        self.failures = MAX_BACKOFFS.min(self.failures + 1);
    }
}
