//! Gives up the expired rows that the log keeps for sinks, when the stores need their room.
//!
//! Invariant: a hold lapses only if that ends a shortage, and only together with the holds that are older still. The
//! decision takes effect with the tick that publishes it, so a sink knows of it before any row is gone. See
//! `journal/holding-rows-while-there-is-room.md`.

use deltaflow_model::{CommitTime, EventTime};

use super::manifest::KEPT_AGE;
use super::table_files::TableFiles;
use super::{Manifest, SNAPSHOT_EVERY};
use crate::entry::CompactionState;
use crate::{Log, Position};

impl Log {
    /// The time of the latest hold at `position` that must lapse, if the stores need the room that it takes in `manifest`.
    pub(super) async fn holds_to_lapse(&self, manifest: &Manifest, position: &Position) -> Option<CommitTime> {
        // The files of a hold that has just lapsed are deleted only when no snapshot that is kept has them.
        if position.has_hold_lapsed_within(KEPT_AGE + 3 * SNAPSHOT_EVERY) {
            return None;
        }
        let mut asked_bytes = 0;
        for time in position.held_times() {
            let bytes = bytes_held_through(manifest, position, time);
            if bytes > std::mem::replace(&mut asked_bytes, bytes) && self.blobs.needs_room_of(bytes).await {
                tracing::warn!(
                    "the log is short of room, and gives up {} MiB of expired rows that it kept for sinks of final windows",
                    bytes.div_ceil(1 << 20)
                );
                return Some(time);
            }
        }
        None
    }
}

impl CompactionState {
    /// This state, with the holds ended whose time is no later than `through`.
    pub(super) fn lapsing(self, through: Option<CommitTime>) -> Self {
        Self { holds_lapsed_through: through.unwrap_or_default(), ..self }
    }
}

/// The size of the files of `manifest` that are kept only for the holds of this `time` or an earlier one.
fn bytes_held_through(manifest: &Manifest, position: &Position, time: CommitTime) -> u64 {
    let mut lapsed = position.clone();
    lapsed.lapse_holds(time);
    let held_of = |(&id, files): (_, &TableFiles)| {
        let table = position.catalog.table(id)?;
        let expired_bytes =
            |at: &Position| files.bytes_through(at.discardable_through(table).unwrap_or(EventTime(i64::MIN)));
        Some(expired_bytes(&lapsed) - expired_bytes(position))
    };
    manifest.tables.iter().filter_map(held_of).sum()
}
