//! How far the continuous backup has got, which every tick states.
//!
//! So whichever sequencer leads next knows where to go on, compaction knows what to keep, and every gateway knows the lag.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, CommitTime, Error};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use super::BackupSettings;
use crate::{Log, Position, TickIndex};

/// A place's answer is cut to this length, since every tick repeats it.
const MAX_TROUBLE_CHARS: usize = 400;
/// The log is kept for a backup that lags by less than this even if the stores are short of room, since it would be anyway.
const HARMLESS_LAG: Duration = Duration::from_mins(1);
/// What the stores are asked whether they need, when a backup lags. The true size is not known.
const HELD_BYTES: u64 = 1 << 30;

/// The state of the continuous backup as of one tick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupProgress {
    /// A hash of the place's name.
    place: u64,
    /// The first tick that the place lacks, or zero if it has nothing yet.
    pub(crate) next: TickIndex,
    /// The time of the tick before that one, or else the time at which the backup was turned on.
    pub through: CommitTime,
    /// What is wrong with the place, if anything.
    pub trouble: Option<Arc<str>>,
    /// Whether rows are being held back until the backup has caught up.
    pub holds_input: bool,
}

/// What one sequencer's own tasks have achieved, and what they have run into.
#[derive(Clone, Default)]
pub(super) struct ShippingReport {
    /// The first tick that has not been shipped, and the time of the one before.
    pub shipped: (TickIndex, CommitTime),
    pub shipping_trouble: Option<Arc<str>>,
    pub keeping_trouble: Option<Arc<str>>,
}

/// Decides what a sequencer's ticks say about the backup.
pub(crate) struct BackupReporter {
    place: u64,
    max_lag: Option<Duration>,
    report: watch::Receiver<ShippingReport>,
}

impl BackupProgress {
    /// How far the backup trails a log that has reached `time`.
    pub fn lag(&self, time: CommitTime) -> Duration {
        time.since(self.through)
    }

    /// Whether the place has anything that can be recovered.
    pub fn has_begun(&self) -> bool {
        self.next > 0
    }

    /// Whether the backup has everything that is stamped up to `time`.
    pub fn covers(&self, time: CommitTime) -> bool {
        self.has_begun() && self.through >= time
    }

    /// The error for input that is refused because it [is held back](Self::holds_input).
    pub(crate) fn refusal(&self) -> Error {
        let error = Error::new(Code::Overloaded, "input waits for the continuous backup, so this was not applied")
            .with_hint("Wait a moment, and send it again. The setting `backup-max-lag` asks for this.");
        self.trouble.iter().fold(error, |error, trouble| error.with_detail(format!("The backup is behind: {trouble}.")))
    }

    pub(super) fn is_of(&self, place: &str) -> bool {
        self.place == xxh3_64(place.as_bytes())
    }

    /// Whether shipping can go on where it stopped, in a log that starts at the tick `oldest`.
    pub(super) fn can_continue(&self, oldest: TickIndex) -> bool {
        self.has_begun() && self.next >= oldest
    }
}

impl BackupReporter {
    pub(super) fn new(settings: &BackupSettings, report: watch::Receiver<ShippingReport>) -> Self {
        Self { place: xxh3_64(settings.name.as_bytes()), max_lag: settings.max_lag, report }
    }

    /// The progress for a tick at `time` that follows `position`.
    pub(crate) fn progress_after(&self, position: &Position, time: CommitTime) -> BackupProgress {
        let report = self.report.borrow();
        let stated = position.backup.as_ref().filter(|stated| stated.place == self.place);
        let (next, through) = stated.map_or((0, time), |stated| report.shipped.max((stated.next, stated.through)));
        BackupProgress {
            place: self.place,
            next,
            through,
            trouble: report.shipping_trouble.clone().or_else(|| report.keeping_trouble.clone()),
            holds_input: self.max_lag.is_some_and(|max_lag| next == 0 || time.since(through) > max_lag),
        }
    }
}

impl Log {
    /// The first tick that is to be kept for the continuous backup, in a log that reaches from the tick `oldest` to `head`.
    /// The hold lapses if the stores need its room, and the backup then goes on from a later snapshot.
    pub(in crate::compaction) async fn held_for_backup(&self, head: &Position, oldest: TickIndex) -> Option<TickIndex> {
        // A backup that must begin from a snapshot needs that kept only while it is being copied.
        let progress = head.backup.as_ref().filter(|it| it.can_continue(oldest) || it.trouble.is_none())?;
        let lapses = progress.lag(head.time) > HARMLESS_LAG && self.blobs.needs_room_of(HELD_BYTES).await;
        (!lapses).then_some(progress.next)
    }
}

/// Sets the trouble in this `slot`, and logs it if there was none.
pub(super) fn note_trouble(slot: &mut Option<Arc<str>>, place: &str, cause: &str) {
    let cause = String::from_iter(cause.chars().take(MAX_TROUBLE_CHARS));
    if slot.replace(format!("{place}: {cause}").into()).is_none() {
        tracing::warn!("the continuous backup is held up by {place}: {cause}");
    }
}
