//! What `deltaflow backup` calls: the list of a fold's blobs, and each blob.
//!
//! Invariant: nothing is remembered between calls, so each may go to any gateway. And the engine writes to no place that
//! a client names, nor needs the keys to one.

use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use bytes::Bytes;
use deltaflow_log::{BlobName, Inventory, TickIndex};
use deltaflow_model::{Code, Error};
use serde::Deserialize;

use super::{HttpFailure, Options};
use crate::Gateway;

/// A fold comes every ten seconds, unless the log is overloaded.
const PATIENCE: Duration = Duration::from_secs(40);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BlobOptions {
    name: BlobName,
    tick: TickIndex,
}

pub(super) async fn inventory(State(gateway): State<Gateway>) -> Result<Json<Inventory>, HttpFailure> {
    let (head, log) = (gateway.writer.head().await?, gateway.writer.log());
    let behind = |_| Error::new(Code::Unavailable, "the log has not been folded lately").with_hint("Try again.");
    Ok(Json(tokio::time::timeout(PATIENCE, log.snapshot_through(head.time)).await.map_err(behind)??))
}

pub(super) async fn blob(State(gateway): State<Gateway>, options: Options<BlobOptions>) -> Result<Bytes, HttpFailure> {
    let Query(BlobOptions { name, tick }) = options?;
    gateway.writer.keep_from(tick);
    let gone = || Error::new(Code::HistoryGone, format!("{name} is no longer kept")).with_hint("Begin again.");
    Ok(gateway.writer.log().blobs.get(&name).await?.ok_or_else(gone)?)
}
