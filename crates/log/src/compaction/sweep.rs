//! Deletes what nobody can need, given a manifest that has been published.
//!
//! Invariant: what is garbage by one published manifest is garbage by every later one. So a sweep needs no lock, and is
//! safe even from a process that was paused for an hour. Each rule goes by the number in a blob's name:
//!
//! - A segment's number is its admission deadline. If the log starts after that, the segment has been compacted or is
//!   an orphan that no tick can admit any more.
//! - Any other blob's number is the generation that wrote it. If that has been published and the blob is not needed, no
//!   later snapshot can come to need it, since each builds on the one before.
//! - Such a blob's second number is the epoch of the lease that it was written under. Once a tick has a higher epoch,
//!   no later tick publishes a snapshot of that one. So if a manifest from that tick or later does not need it, none
//!   ever will.
//! - A file that an [import](crate::import) has staged has no such numbers. It is garbage if no snapshot has adopted it, and the
//!   log starts after the import's commit or its deadline.
//!
//! A backup's files have the same names as a log's. So whatever a backup's record in the same place names is kept.

use std::collections::BTreeSet;

use deltaflow_model::Result;

use super::{Manifest, SNAPSHOTS, TABLES, backup};
use crate::{BlobName, Log, segment};

/// The tables' folder is listed once in as many snapshots as it has thousands of files, and at least every five minutes.
const FILES_LISTED_PER_SNAPSHOT: usize = 1000;
const MAX_SNAPSHOTS_UNLISTED: usize = 30;

/// Trims ticks and deletes garbage blobs. `published` must be no older than the last snapshot as of some tick whose
/// lease has this `epoch`. Whatever is missed is found by the next sweep. Returns whether nothing failed.
pub(crate) async fn sweep(log: &Log, published: &Manifest, epoch: u64) -> bool {
    sweep_after(log, None, published, epoch).await
}

/// The same, given the manifest before, if that was `swept`. Among many files, most sweeps then delete just those that the one
/// manifest needed and the other does not.
pub(super) async fn sweep_after(log: &Log, swept: Option<&Manifest>, published: &Manifest, epoch: u64) -> bool {
    let oldest = published.oldest();
    let needed: BTreeSet<&BlobName> = published.needed_blobs().collect();
    let is_superseded = |generation| generation <= published.generation;
    let is_abandoned = |blob: &BlobName| blob.epoch().is_some_and(|written_under| written_under < epoch);
    let is_spent = published.position.spent_import_files(oldest.time);
    let is_garbage = |blob: &BlobName| {
        let is_over = blob.number().map(|generation| is_superseded(generation) || is_abandoned(blob));
        !needed.contains(blob) && is_over.unwrap_or_else(|| is_spent(blob))
    };
    let list_every = (needed.len() / FILES_LISTED_PER_SNAPSHOT).clamp(1, MAX_SNAPSHOTS_UNLISTED);
    let files = async {
        match swept.filter(|_| !published.generation.is_multiple_of(list_every as u64)) {
            Some(swept) => Ok(swept.needed_blobs().filter(|blob| blob.as_str().starts_with(TABLES)).cloned().collect()),
            None => log.blobs.list(TABLES).await,
        }
    };
    let is_past_deadline = |segment: &BlobName| segment.number().is_some_and(|admit_by| admit_by <= oldest.time.0);
    let outcomes = [
        if oldest.next > 0 { log.ticks.trim(oldest.next).await } else { Ok(()) },
        delete(log, log.blobs.list(segment::FOLDER), is_past_deadline).await,
        delete(log, files, is_garbage).await,
        delete(log, log.blobs.list(SNAPSHOTS), is_garbage).await,
    ];
    for error in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
        tracing::warn!("cannot delete what the log no longer needs: {error}");
    }
    outcomes.iter().all(Result::is_ok)
}

async fn delete(
    log: &Log,
    candidates: impl Future<Output = Result<Vec<BlobName>>>,
    is_garbage: impl Fn(&BlobName) -> bool,
) -> Result<()> {
    let (mut blobs, backed_up) = futures::try_join!(candidates, backup::contents(&*log.blobs))?;
    blobs.retain(|blob| is_where_logs_write(blob) && !backed_up.contains(blob));
    blobs.retain(|blob| is_garbage(blob));
    if blobs.is_empty() { Ok(()) } else { log.blobs.delete(&blobs).await }
}

/// Whether a log would give a blob this path. Anything deeper is of a backup or a log that has been put within this one.
fn is_where_logs_write(blob: &BlobName) -> bool {
    match Vec::from_iter(blob.as_str().split('/'))[..] {
        [TABLES, table, _] => table.parse::<u64>().is_ok(),
        [folder, _] => folder != TABLES,
        _ => false,
    }
}
