//! The endpoints that `deltaflow backup` calls: one lists the blobs of a log snapshot, and one returns a blob.
//!
//! Invariant: nothing is remembered between calls, so each call may go to any gateway. The engine never writes to a
//! location that a client names, and needs no credentials for one.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use bytes::Bytes;
use deltaflow_log::{BlobName, Inventory, TickIndex};
use deltaflow_model::{Code, CommitTime, Error};
use serde::Deserialize;

use super::extract::Options;
use super::failure::HttpFailure;
use crate::Gateway;
use crate::operations::SessionActivity;

/// How long a backup waits for a log snapshot. Compaction makes one every ten seconds, unless the log is overloaded.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct InventoryOptions {
    /// What the snapshot must hold, if not all that is in the log. A client that asks again then waits for no later one.
    through: Option<CommitTime>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BlobOptions {
    name: BlobName,
    tick: TickIndex,
}

pub(super) async fn inventory(
    State(gateway): State<Gateway>,
    session: Extension<Arc<SessionActivity>>,
    options: Options<InventoryOptions>,
) -> Result<Json<Inventory>, HttpFailure> {
    let Query(InventoryOptions { through }) = options?;
    gateway.audit.action(&session, "backup").await;
    let head = gateway.writer.head().await?;
    let snapshot = gateway.writer.log().snapshot_through(through.unwrap_or(head.time));
    let behind = |_| Error::new(Code::Unavailable, "the log has not been compacted lately").with_hint("Try again.");
    Ok(Json(tokio::time::timeout(SNAPSHOT_TIMEOUT, snapshot).await.map_err(behind)??))
}

pub(super) async fn blob(State(gateway): State<Gateway>, options: Options<BlobOptions>) -> Result<Bytes, HttpFailure> {
    let Query(BlobOptions { name, tick }) = options?;
    gateway.writer.keep_from(tick);
    let gone = || Error::new(Code::HistoryGone, format!("{name} is no longer kept")).with_hint("Begin again.");
    Ok(gateway.writer.log().blobs.get(&name).await?.ok_or_else(gone)?)
}
