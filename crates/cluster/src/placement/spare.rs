//! Deletes the checkpoints of a worker that has become a spare. It saves no others, so they would keep purged rows for good.
//!
//! Invariant: they are deleted only while some replica of the shard has caught up without them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use deltaflow_model::Error;
use tokio::time::{Instant, sleep};

use super::{LeaderActions, WorkerNode};
use crate::protocol::WorkerStatus;
use crate::threads::blocking;

const CHECK_EVERY: Duration = Duration::from_secs(5);
/// While two replicas are well, a spare keeps its checkpoints for this long, in which a restart may need it again.
const KEPT_FOR: Duration = Duration::from_secs(15);
/// While only one is, it keeps them for this long, in case the rest of its own replica comes back.
const KEPT_FOR_PARTNERS: Duration = Duration::from_secs(120);

impl WorkerNode {
    pub(super) async fn keep_clearing_while_spare(self: Arc<Self>) -> Error {
        let mut needed_at = Instant::now();
        loop {
            sleep(CHECK_EVERY).await;
            if self.status() != WorkerStatus::Idle {
                needed_at = Instant::now();
            }
            if needed_at.elapsed() < KEPT_FOR
                || !self.host.folder.erasure.is_wanted.load(SeqCst)
                || self.host.on_disk(|host| host.folder.is_empty()).await
            {
                continue;
            }
            let is_well =
                |it: &WorkerStatus| matches!(it, WorkerStatus::Leading { trails: Some(_), is_stuck: false, .. });
            let well = self.statuses().await.into_iter().filter(is_well).count();
            if well > usize::from(needed_at.elapsed() < KEPT_FOR_PARTNERS) {
                tracing::info!("deleting the checkpoints of this spare, which may hold purged rows");
                let node = self.clone();
                blocking(move || node.host.folder.clear(|| node.status() == WorkerStatus::Idle)).await;
            }
        }
    }
}
