//! Keeps the database of the cluster's own etcd small, and has it take writes again after it was full.
//!
//! Invariant: only ticks that stand are removed, and never the latest. The witnesses hold those, so etcd's copy is needed
//! only if two of them fall behind or lose their disks. It is kept for as long as it fits. See `journal/etcd-stays-small.md`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use deltaflow_log::TickIndex;
use deltaflow_model::Result;
use futures::future::join_all;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::api::{Alarm, AlarmList, MemberStatus};
use super::{CALL_TIMEOUT, Etcd};
use crate::{Witnesses, unavailable};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// etcd's history is never read, so it is dropped whenever the database has grown by this much. Small ticks take a few
/// minutes for that, and the largest half a second.
const COMPACT_AFTER_BYTES: u64 = 8 << 20;
/// Beyond this size, old ticks are removed although the log still needs them. It is an eighth of etcd's quota, and holds
/// hours of small ticks.
const MAX_DATABASE_BYTES: u64 = 256 << 20;
/// How many ticks then stay. That is a few seconds of them, and at most a quarter of the size above.
const KEPT_TICKS: TickIndex = 64;
/// A member rewrites its whole database to shrink it, and answers only afterwards.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(60);

impl Etcd {
    /// Looks after the size of the database until the future is dropped. Several nodes may do so at once.
    ///
    /// It drops the history of every key, so it is not for an etcd that other programs use too.
    pub async fn keep_small(&self, witnesses: &Witnesses) {
        let mut compacted_bytes = 0;
        loop {
            sleep(CHECK_EVERY).await;
            // Without a quorum nothing is written either, and the failure of each tick is logged.
            let Ok(status) = self.call::<MemberStatus>("maintenance/status", &json!({})).await else { continue };
            let bytes = status.db_size_in_use;
            compacted_bytes = bytes.min(compacted_bytes);
            let outcome = if !status.errors.is_empty() {
                self.end_alarms(witnesses).await
            } else if bytes > compacted_bytes + COMPACT_AFTER_BYTES {
                compacted_bytes = bytes;
                self.shrink((bytes > MAX_DATABASE_BYTES).then_some(witnesses), false).await
            } else {
                Ok(())
            };
            if let Err(error) = outcome {
                tracing::warn!("cannot make room in etcd: {error}");
            }
        }
    }

    /// Makes room and withdraws the alarms, if a member has reached its quota. Such an alarm refuses all writes, and
    /// outlasts both its cause and a restart.
    async fn end_alarms(&self, witnesses: &Witnesses) -> Result<()> {
        let Ok(AlarmList { mut alarms }) = self.call("maintenance/alarm", &json!({"action": "GET"})).await else {
            return Ok(());
        };
        alarms.retain(|it| it.alarm == "NOSPACE");
        if alarms.is_empty() {
            return Ok(());
        }
        tracing::warn!("etcd has reached its quota, so input waits while its database is rewritten");
        self.shrink(Some(witnesses), true).await?;

        // The quota counts the file, which does not shrink by itself. A member that is missed raises the alarm again.
        let endpoints = self.endpoints.lock().clone();
        let request = json!({});
        let rewrite = async |member: usize| {
            // Input must not wait for a member that is paused or cut off.
            timeout(CALL_TIMEOUT, endpoints[member].post("maintenance/status", &request)).await.ok()?.ok()?;
            timeout(REWRITE_TIMEOUT, endpoints[member].post("maintenance/defragment", &request)).await.ok()
        };
        join_all((0..endpoints.len()).map(rewrite)).await;
        for Alarm { member_id, alarm } in alarms {
            let request = json!({"action": "DEACTIVATE", "memberID": member_id, "alarm": alarm});
            self.call::<IgnoredAny>("maintenance/alarm", &request).await?;
        }
        Ok(())
    }

    /// Drops the history, after removing the older ticks if `witnesses` are given. With `waits`, it returns only once the
    /// space is free.
    async fn shrink(&self, witnesses: Option<&Witnesses>, waits: bool) -> Result<()> {
        if let Some(witnesses) = witnesses {
            let head = timeout(CALL_TIMEOUT, witnesses.head()).await;
            let head = head.map_err(|_| unavailable("the witnesses do not say which ticks they hold"))??;
            self.trim(head.saturating_sub(KEPT_TICKS)).await?;
        }
        let status: MemberStatus = self.call("maintenance/status", &json!({})).await?;
        let request = json!({"revision": status.header.revision, "physical": waits});
        let endpoints = self.endpoints.lock().clone();
        let member = &endpoints[self.favourite.load(Ordering::Relaxed) % endpoints.len()];
        // This fails if another node has just done the same. After any other failure, the database soon grows enough again.
        timeout(REWRITE_TIMEOUT, member.post("kv/compaction", &request)).await.ok();
        Ok(())
    }
}
