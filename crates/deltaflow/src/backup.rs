//! `deltaflow backup`, which copies a snapshot out of a running engine, and the places that backups go to.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use deltaflow_client::{ApiClient, ConnectOptions};
use deltaflow_launcher::BackupConfig;
use deltaflow_log::local::{Folder, SharedFolder, create_folder};
use deltaflow_log::{BackupSettings, BlobName, BlobStore, Inventory, OpenBackupPlace};
use deltaflow_model::{Code, CommitTime, Error};
use deltaflow_quorum::Bucket;
use futures::FutureExt;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::process::{explain, keep_files_private};

/// How often a backup starts again because the engine deleted a file meanwhile. Each attempt keeps what it copied.
const ATTEMPTS: usize = 5;
/// The file that a backup to a folder locks while it runs.
const LOCK_FILE: &str = ".lock";
const CONTINUOUS_FOLDER: &str = "continuous";

/// The arguments of `deltaflow backup`.
#[derive(Clone, Debug, clap::Args)]
pub struct BackupOptions {
    /// A folder, or s3://BUCKET/PREFIX, which the AWS_* variables say how to reach. What is there already is checked, and isn't sent again.
    place: String,
    #[command(flatten)]
    target: ConnectOptions,
}

/// Copies the engine's state as of one time to the backup location, and prints the backup's name.
pub async fn run(BackupOptions { place, target }: BackupOptions) -> Result<()> {
    keep_files_private();
    let client = target.connect().await?;
    let (backups, _lock) = open_for_writing(&place).await?;
    let mut sound = BTreeSet::new();
    let is_gone = |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Error| it.code == Code::HistoryGone);
    let mut attempts = 1..ATTEMPTS;
    let (time, bytes) = loop {
        match attempt(&client, &place, &*backups, &mut sound).await {
            Err(error) if is_gone(&error) && attempts.next().is_some() => {
                eprintln!("{error}; going on to a later time")
            }
            outcome => break outcome?,
        }
    };
    println!("copied {}, for the backup {place}@{time}", ByteSize(bytes));
    Ok(())
}

async fn attempt(
    client: &ApiClient,
    place: &str,
    backups: &dyn BlobStore,
    sound: &mut BTreeSet<BlobName>,
) -> Result<(CommitTime, u64)> {
    let gone = |what: &str| Error::new(Code::HistoryGone, format!("the engine no longer has {what}"));
    let style = ProgressStyle::with_template("{wide_bar} {pos} of {len} files, {eta} left")?;
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    let head: serde_json::Value =
        serde_json::from_slice(&client.fetch("/v1/head").await?.ok_or_else(|| gone("a log"))?)?;
    let inventory = client.fetch(&format!("/v1/backup?through={}", head["time"])).await?;
    let inventory = inventory.ok_or_else(|| gone("the snapshot"))?;
    let inventory: Inventory = serde_json::from_slice(&inventory)?;
    if is_bucket(place)? {
        check_not_swept(place).await?;
    }
    let report = |copied: usize, total: usize| {
        bar.set_length(total as u64);
        bar.set_position(copied as u64);
    };
    let fetch = async |blob: &BlobName| {
        let bytes = client.fetch(&format!("/v1/backup/blob?name={blob}&tick={}", inventory.tick)).await?;
        anyhow::Ok(bytes.ok_or_else(|| gone(blob.as_str()))?)
    };
    Ok((inventory.time, inventory.save(backups, sound, fetch, report).await?))
}

/// Opens a place to write a backup to. For a folder, it waits for any other backup to end, and returns the lock that keeps
/// out the next.
async fn open_for_writing(place: &str) -> Result<(Box<dyn BlobStore>, Option<File>)> {
    if is_bucket(place)? {
        return Ok((Box::new(Bucket::open(place, "").await.map_err(explain)?), None));
    }
    let folder = check_not_of_engine(place)?;
    create_folder(&folder).with_context(|| format!("cannot create {place}"))?;
    let lock = File::create(folder.join(LOCK_FILE)).with_context(|| format!("cannot write to {place}"))?;
    if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
        eprintln!("waiting for another backup to {place} to end");
        lock.lock().with_context(|| format!("cannot lock {place}"))?;
    }
    Ok((Box::new(Folder::open(&folder).map_err(explain)?), Some(lock)))
}

/// The settings of the continuous backup that `config` asks for, if any. A place that cannot be reached is no error yet.
pub(crate) fn continuous(config: &BackupConfig) -> Result<Option<BackupSettings>> {
    let Some(name) = config.absolute()?.to else { return Ok(None) };
    if !is_bucket(&name)? {
        check_not_of_engine(&name)?;
    }
    let place = name.clone();
    let open: OpenBackupPlace = Arc::new(move || {
        let place = place.clone();
        async move { open_continuous(&place).await }.boxed()
    });
    Ok(Some(BackupSettings { name, open, keep: config.keep(), max_lag: config.max_lag() }))
}

/// The part of a `place` that holds its continuous backup. It has nothing to do with the other backups there.
pub(crate) async fn open_continuous(place: &str) -> deltaflow_model::Result<Arc<dyn BlobStore>> {
    Ok(match place.starts_with("s3://") {
        true => Arc::new(Bucket::open(place, CONTINUOUS_FOLDER).await?),
        false => Arc::new(SharedFolder::new(&Path::new(place).join(CONTINUOUS_FOLDER))),
    })
}

/// Returns the absolute path of a folder, unless it is within an engine's own.
fn check_not_of_engine(place: &str) -> Result<PathBuf> {
    // An engine deletes the files in its folder that it does not need, which would include a backup. `serve` keeps its
    // ticks there, and each node of a cluster the name of its owner.
    let folder = std::path::absolute(place)?;
    let existing = folder.ancestors().find_map(|above| above.canonicalize().ok()).unwrap_or_default();
    let is_of_engine =
        |above: &&Path| above.join("ticks").is_dir() && above.join("lock").is_file() || above.join("owner").is_file();
    if let Some(engine) = existing.ancestors().find(is_of_engine) {
        bail!("{} is an engine's own folder, and no place for backups", engine.display());
    }
    Ok(folder)
}

/// Fails if a cluster keeps its log at this `place` in a bucket, or keeps the folder that the place is in. Its compaction would
/// delete the backup's files. This relies on the cluster having taken a snapshot.
async fn check_not_swept(place: &str) -> Result<()> {
    let place = format!("{}/", place.trim_end_matches('/'));
    let inner = ["/tables/", "/snapshots/", "/segments/"].into_iter().flat_map(|folder| place.match_indices(folder));
    for log in inner.map(|(at, _)| &place[..at]).chain([&*place]) {
        // A backup keeps no manifest there. The keys may be good for the place alone, and not for what is above it.
        let Ok(bucket) = Bucket::open(log, "").await else { continue };
        let is_log =
            bucket.list("snapshots").await.unwrap_or_default().iter().any(|blob| blob.as_str().ends_with(".manifest"));
        ensure!(!is_log, "{log} holds a cluster's own log, and is no place for backups");
    }
    Ok(())
}

/// Fails if `data`, which is to be the folder of a server, holds backups instead.
pub(crate) fn check_holds_no_backups(data: &Path) -> Result<()> {
    ensure!(
        !(data.join("backups").is_dir() && data.join("snapshots").is_dir() || data.join(CONTINUOUS_FOLDER).is_dir())
            || data.join("ticks").is_dir(),
        "{0} holds backups, and is no folder for a server's data\nhint: start from it with --data NEW_DIR --restore {0}.",
        data.display()
    );
    Ok(())
}

pub(crate) fn is_bucket(place: &str) -> Result<bool> {
    let is_bucket = place.starts_with("s3://");
    ensure!(is_bucket || !place.contains("://"), "{place} is neither a folder nor of the form s3://BUCKET/PREFIX");
    Ok(is_bucket)
}
