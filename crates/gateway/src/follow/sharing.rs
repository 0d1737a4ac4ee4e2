//! Finds or makes the shared snapshot that a subscriber needs, and charges it to the subscriber's token.

use std::sync::Arc;

use deltaflow_catalog::View;
use deltaflow_cluster::{Changes, Content, Update, ViewFeed, visible_changes};
use deltaflow_model::{Chunk, CommitTime, Result};

use super::snapshots::{Correction, SharedSnapshot, SnapshotKey, charge};
use crate::Gateway;
use crate::access::Principal;
use crate::budget::Allowance;
use crate::offload::{QUICK_ROWS, offload, offload_if};

impl Gateway {
    /// Charges `rows` to the budget for snapshots while they are sent to a limited role that reads a whole view.
    pub(crate) fn room_to_send(&self, caller: &Principal, rows: &Chunk) -> Result<Option<Allowance>> {
        if caller.limited().is_none() {
            return Ok(None);
        }
        let mut allowance = self.snapshot_allowance(caller);
        charge(&mut allowance, rows.heap_bytes()).map(|()| Some(allowance))
    }

    /// Returns the content of a view at `time`, as a snapshot that may be of another time and the correction that it
    /// then needs.
    pub(super) async fn share_content(
        &self,
        caller: &Principal,
        view: &Arc<View>,
        feed: &ViewFeed,
        time: CommitTime,
    ) -> Result<(Arc<SharedSnapshot>, Option<Correction>)> {
        let slot = self.snapshots.slot(SnapshotKey::Content(view.id));
        let mut latest = slot.lock().await;
        // Reuse the snapshot that another subscriber holds, if few rows have changed between its time and ours.
        if let Some(snapshot) = latest.upgrade()
            && let Some(updates) = snapshot.few_updates_to(time, feed)
        {
            if updates.is_empty() {
                return Ok((snapshot, None));
            }
            let view = view.clone();
            let allowance = self.snapshot_allowance(caller);
            let base = snapshot.clone();
            if let Some(correction) = offload(move || base.correction(&view, time, &updates, allowance)).await? {
                return Ok((snapshot, Some(correction)));
            }
        }
        // Otherwise read the view, and offer the new snapshot to later subscribers.
        let Content { rows, errors, .. } = feed.read_as_of(time).await?;
        let view = view.clone();
        let allowance = self.snapshot_allowance(caller);
        let is_long = rows.len() > QUICK_ROWS;
        let make = move || SharedSnapshot::new(time, visible_changes(&view, &Changes { rows, errors }), allowance);
        let snapshot = offload_if(is_long, make).await?;
        *latest = Arc::downgrade(&snapshot);
        Ok((snapshot, None))
    }

    /// Returns the changes in an update, unpacked once for all the subscribers that are being sent it.
    pub(super) async fn share_update(
        &self,
        caller: &Principal,
        view: &Arc<View>,
        update: Arc<Update>,
    ) -> Result<Arc<SharedSnapshot>> {
        let slot = self.snapshots.slot(SnapshotKey::Update(view.id, update.time()));
        let mut shared = slot.lock().await;
        if let Some(snapshot) = shared.upgrade() {
            return Ok(snapshot);
        }
        let view = view.clone();
        let allowance = self.snapshot_allowance(caller);
        let snapshot =
            offload(move || SharedSnapshot::new(update.time(), visible_changes(&view, &update.changes()), allowance))
                .await?;
        *shared = Arc::downgrade(&snapshot);
        Ok(snapshot)
    }
}
