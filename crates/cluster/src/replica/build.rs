//! Lets a replica that has no checkpoint rejoin the other shards.
//!
//! Such a replica can load its tables from the log. But its views need every message that the other shards have sent
//! since the views began, and those are soon released. So it starts a new *build*: every replica of its pool ends, and
//! starts again from one snapshot of the log's tables. That snapshot is at least a minute old, and from before the views
//! stopped, so they come back with their history, and subscribers see only a pause.
//! A purge may also start a new build, even where there is only one replica. A new pool of
//! workers begins in the same way, and disturbs no other pool.
//!
//! Invariant: replicas of different builds exchange nothing, and no checkpoint is used outside its build and its pool.

use std::collections::BTreeSet;
use std::time::Duration;

use deltaflow_catalog::{Build, Edit};
use deltaflow_log::{Base, Position, Progress, Writer};
use deltaflow_model::{Code, Error, Result, TableId};

use super::amend::amend;
use crate::Host;

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// The log's latest build for this `pool` of workers.
async fn latest(writer: &Writer, pool: usize) -> Build {
    head(writer).await.catalog.build(pool)
}

/// Returns the head of the log. It retries forever, since an error here might cause a good checkpoint to be skipped.
pub(crate) async fn head(writer: &Writer) -> Position {
    loop {
        match writer.head().await {
            Ok(head) => return head,
            Err(_) => tokio::time::sleep(RETRY_AFTER).await,
        }
    }
}

/// Resolves once the log has a later build than `build`. This is watched separately, since a replica that is stuck
/// would never read as far as the tick that announces it.
pub(super) async fn until_superseded(writer: &Writer, pool: usize, build: Build) -> Error {
    match writer.positions().wait_for(|position| position.catalog.build(pool) > build).await {
        Ok(_) => superseded(),
        Err(_) => stopped(),
    }
}

/// The error with which a replica ends when a new build begins.
pub(crate) fn superseded() -> Error {
    Error::new(Code::Unavailable, "every replica is to start again from the log's tables")
}

/// Returns the latest build and the tables that it starts from. It fails if the log no longer has those.
pub(super) async fn join(host: &Host, writer: &Writer, progress: &Progress) -> Result<(Build, Base)> {
    let build = latest(writer, host.pool()).await;
    progress.keep_from(build.base);
    let gone = || Error::new(Code::HistoryGone, "the log no longer has the tables that the other replicas began from");
    Ok((build, host.log.base_at(build.base).await?.ok_or_else(gone)?))
}

/// Returns the latest build, and the tables for a replica that has no other shard to agree with. If it `ends_an_outage`,
/// they are from before the views stopped, though from no earlier than the build.
pub(super) async fn begin_alone(host: &Host, writer: &Writer, ends_an_outage: bool) -> Result<(Build, Base)> {
    let build = latest(writer, host.pool()).await;
    let usual = host.log.base().await?;
    if ends_an_outage
        && let next = host.log.base_before_pins().await?.max(build.base)
        && next < usual.position.next
        && let Some(base) = host.log.base_at(next).await?
    {
        return Ok((build, base));
    }
    Ok((build, usual))
}

/// Starts a new build in place of `old`, unless another replica already has.
pub(crate) async fn rebuild(host: &Host, writer: &Writer, old: Build) -> Result<()> {
    tracing::warn!("no checkpoint of this replica will do, so its whole pool must start from the log's tables");
    let progress = Progress::start(host.link.clone(), host.place.shard);
    // The views stopped when the shard was lost, which may be minutes ago. They were complete at the last checkpoints.
    let base = match host.is_serving() {
        true => host.log.base_before_pins().await?,
        false => host.log.base().await?.position.next,
    };
    progress.keep_from(base);
    let pool = host.pool();
    amend(writer, |catalog| (catalog.build(pool) == old).then_some(Edit::Rebuild { pool, base })).await;
    Ok(())
}

/// Has all replicas start again and reload these `tables`, unless the `pool` has left the build `old` already.
pub(super) async fn reload(writer: &Writer, pool: usize, old: Build, tables: &BTreeSet<TableId>) {
    tracing::warn!("there is no room to copy or to purge a table, so the workers start again from the log's tables");
    let base = writer.base_tick().await.ok().map(Edit::RestartFrom);
    let edits = Vec::from_iter(tables.iter().copied().map(Edit::Reload).chain(base));
    amend(writer, |catalog| if catalog.build(pool) == old { edits.clone() } else { Vec::new() }).await;
}

/// The error for whoever asks something of a replica that has ended.
pub(super) fn stopped() -> Error {
    Error::new(Code::Unavailable, "the replica has stopped").with_hint("Try again.")
}
