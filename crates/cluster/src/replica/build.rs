//! Brings a replica that has no checkpoint in among the others.
//!
//! Its tables it can load from the log. But its views need all that the other replicas have sent since the views began,
//! and that is soon released. So it starts a new *build*: every replica ends, and begins again from one of the log's bases.
//! That is a minute old, so the views come back with their history, and subscribers see only a pause. A purge begins a
//! new build too, even where there is only one replica.
//!
//! Invariant: replicas of different builds take nothing from each other, and no checkpoint outlives its build.

use std::time::Duration;

use deltaflow_catalog::{Build, Edit};
use deltaflow_log::{Base, Position, Progress, Writer};
use deltaflow_model::{Code, Error, Result};

use super::amend::amend;
use crate::Host;

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// The log's latest build.
pub(super) async fn latest(writer: &Writer) -> Build {
    head(writer).await.catalog.build()
}

/// The head of the log. It never gives up, since a good checkpoint might then be passed over.
pub(super) async fn head(writer: &Writer) -> Position {
    loop {
        match writer.head().await {
            Ok(head) => return head,
            Err(_) => tokio::time::sleep(RETRY_AFTER).await,
        }
    }
}

/// Resolves once the log has a later build than this. A replica that is stuck would never read as far as the tick that says so.
pub(super) async fn until_superseded(writer: &Writer, build: Build) -> Error {
    match writer.positions().wait_for(|position| position.catalog.build() > build).await {
        Ok(_) => superseded(),
        Err(_) => super::stopped(),
    }
}

/// Why a replica ends when a new build begins.
pub(crate) fn superseded() -> Error {
    Error::new(Code::Unavailable, "every replica is to start again from the log's tables")
}

/// The latest build and its base. If the log no longer has that, there has to be a new one.
pub(super) async fn join(host: &Host, writer: &Writer, progress: &Progress) -> Result<(Build, Base)> {
    loop {
        let build = latest(writer).await;
        progress.keep_from(build.base);
        match host.log.base_at(build.base).await? {
            Some(base) => return Ok((build, base)),
            None => rebuild(host, build).await?,
        }
    }
}

/// Ends the build `old`, unless another replica has.
pub(crate) async fn rebuild(host: &Host, old: Build) -> Result<()> {
    tracing::warn!("no checkpoint of this replica will do, so every replica must start again from the log's tables");
    let (writer, progress) =
        (Writer::start(host.log.clone(), host.link.clone()), Progress::start(host.link.clone(), host.place.shard));
    let base = host.log.base().await?.position.next;
    progress.keep_from(base);
    amend(&writer, |catalog| (catalog.build() == old).then_some(Edit::Rebuild { base })).await;
    Ok(())
}
