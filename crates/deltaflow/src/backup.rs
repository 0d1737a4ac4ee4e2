//! `deltaflow backup`, and the restore that `serve` and `cluster up` perform when they are given a backup.

use std::path::Path;

use anstream::println;
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use deltaflow_client::{ApiClient, ConnectOptions};
use deltaflow_log::local::Folder;
use deltaflow_log::{BlobName, BlobStore, Clock, Inventory, Log};
use deltaflow_model::{Code, CommitTime, Error};
use deltaflow_quorum::Bucket;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::process::{explain, keep_files_private};

/// How often a backup starts again because the engine deleted a file meanwhile. Each attempt keeps what it copied.
const ATTEMPTS: usize = 5;
pub(crate) const REVOCATIONS_ARE_LOST: &str = "a backup brings back any tokens and grants that were revoked after it \
    was made. Check SHOW TOKENS and SHOW GRANTS before you let clients in";

/// The arguments of `deltaflow backup`.
#[derive(Clone, Debug, clap::Args)]
pub struct BackupOptions {
    /// A folder, or s3://BUCKET/PREFIX, which the AWS_* variables say how to reach. What is there already isn't sent again.
    place: String,
    #[command(flatten)]
    target: ConnectOptions,
}

/// Copies the engine's state as of one time to the backup location, and prints the backup's name.
pub async fn run(BackupOptions { place, target }: BackupOptions) -> Result<()> {
    keep_files_private();
    let client = target.connect().await?;
    let backups = open(&place).await?;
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

/// Initialises `log` from `backup`, which is a location with an optional `@TIME`. Returns `false`, and changes nothing,
/// if the log was initialised already.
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

async fn attempt(client: &ApiClient, backups: &dyn BlobStore) -> Result<(CommitTime, u64)> {
    let gone = |what: &str| Error::new(Code::HistoryGone, format!("the engine no longer has {what}"));
    let style = ProgressStyle::with_template("{wide_bar} {pos} of {len} files, {eta} left")?;
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    let inventory = client.fetch("/v1/backup").await?.ok_or_else(|| gone("the snapshot"))?;
    let inventory: Inventory = serde_json::from_slice(&inventory)?;
    let report = |copied: usize, total: usize| {
        bar.set_length(total as u64);
        bar.set_position(copied as u64);
    };
    let fetch = async |blob: &BlobName| {
        let bytes = client.fetch(&format!("/v1/backup/blob?name={blob}&tick={}", inventory.tick)).await?;
        anyhow::Ok(bytes.ok_or_else(|| gone(blob.as_str()))?)
    };
    Ok((inventory.time, inventory.save(backups, fetch, report).await?))
}

async fn open(place: &str) -> Result<Box<dyn BlobStore>> {
    if is_bucket(place) {
        return Ok(Box::new(Bucket::open(place, "").await.map_err(explain)?));
    }
    ensure!(!place.contains("://"), "{place} is neither a folder nor of the form s3://BUCKET/PREFIX");
    // An engine deletes the files in its folder that it does not need, which would include a backup.
    ensure!(
        !Path::new(place).join("ticks").try_exists()?,
        "{place} is an engine's own folder, and no place for backups"
    );
    Ok(Box::new(Folder::open(place.as_ref()).map_err(explain)?))
}

fn is_bucket(place: &str) -> bool {
    place.starts_with("s3://")
}
