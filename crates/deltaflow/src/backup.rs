//! `deltaflow backup`, and the restoring that `serve` and `cluster up` do when they are given one.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use deltaflow_client::{Client, Target};
use deltaflow_log::local::Folder;
use deltaflow_log::{BlobName, BlobStore, Clock, Inventory, Log};
use deltaflow_model::{Code, CommitTime, Error};
use deltaflow_quorum::Bucket;

use crate::process::{explain, keep_files_private};

/// Each leaves less for the next to copy.
const ATTEMPTS: usize = 5;
pub(crate) const REVOCATIONS_ARE_LOST: &str = "a backup brings back any tokens and grants that were revoked after it \
    was made. Check SHOW TOKENS and SHOW GRANTS before you let clients in";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// A folder, or s3://BUCKET/PREFIX, which the AWS_* variables say how to reach. What is there already isn't sent again.
    place: String,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Options { place, target }: Options) -> Result<()> {
    keep_files_private();
    let (client, backups) = (target.connect().await?, open(&place).await?);
    let is_gone = |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Error| it.code == Code::HistoryGone);
    let mut attempts = 1..ATTEMPTS;
    let (time, bytes) = loop {
        match attempt(&client, &*backups).await {
            Err(error) if is_gone(&error) && attempts.next().is_some() => {
                eprintln!("{error}; going on to a later time")
            }
            outcome => break outcome?,
        }
    };
    println!("copied {}, for the backup {place}@{time}", ByteSize(bytes));
    Ok(())
}

/// Begins `log` with `backup`, which is a place and perhaps `@TIME`. Says whether it did, and had not begun before.
pub(crate) async fn restore(log: &Log, backup: &str, clock: &dyn Clock) -> Result<bool> {
    let timed = backup.rsplit_once('@').and_then(|(place, time)| Some((place, Some(CommitTime(time.parse().ok()?)))));
    let (place, time) = timed.unwrap_or((backup, None));
    ensure!(is_bucket(place) || Path::new(place).is_dir(), "there is no folder {place} to restore from");
    let restored = log.restore(&*open(place).await?, time, clock).await;
    let restored = restored.map_err(explain).with_context(|| format!("cannot restore {backup}"))?;
    if let Some(time) = restored {
        tracing::info!("restored the backup {place}@{time}");
        tracing::warn!("{REVOCATIONS_ARE_LOST}");
    }
    Ok(restored.is_some())
}

async fn attempt(client: &Client, backups: &dyn BlobStore) -> Result<(CommitTime, u64)> {
    let gone = |what: &str| Error::new(Code::HistoryGone, format!("the engine no longer has {what}"));
    let inventory = client.fetch("/v1/backup").await?.ok_or_else(|| gone("the fold"))?;
    let inventory: Inventory = serde_json::from_slice(&inventory)?;
    let fetch = async |blob: &BlobName| {
        let bytes = client.fetch(&format!("/v1/backup/blob?name={blob}&tick={}", inventory.tick)).await?;
        anyhow::Ok(bytes.ok_or_else(|| gone(blob.as_str()))?)
    };
    Ok((inventory.time, inventory.save(backups, fetch).await?))
}

async fn open(place: &str) -> Result<Box<dyn BlobStore>> {
    if is_bucket(place) {
        return Ok(Box::new(Bucket::open(place, "").await.map_err(explain)?));
    }
    ensure!(!place.contains("://"), "{place} is neither a folder nor of the form s3://BUCKET/PREFIX");
    // An engine deletes whatever in its folder it has no use for.
    ensure!(
        !Path::new(place).join("ticks").try_exists()?,
        "{place} is an engine's own folder, and no place for backups"
    );
    Ok(Box::new(Folder::open(place.as_ref()).map_err(explain)?))
}

fn is_bucket(place: &str) -> bool {
    place.starts_with("s3://")
}
