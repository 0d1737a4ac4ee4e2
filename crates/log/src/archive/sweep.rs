//! Deletes what nobody can need, given a manifest that has been published.
//!
//! Invariant: what is garbage by one published manifest is garbage by every later one. So a sweep needs no lock, and is
//! safe even from a process that was paused for an hour. Each rule goes by the number in a blob's name:
//!
//! - A segment's is the time to admit it by. If the log starts after that, the segment has been folded or is an orphan
//!   that no tick can admit any more.
//! - Any other blob's is the generation that wrote it. If that has been published and the blob is not needed, no later
//!   fold can come to need it, since each builds on the one before.

use std::collections::BTreeSet;

use deltaflow_model::Result;

use super::{Manifest, SNAPSHOTS, TABLES};
use crate::{BlobName, Log, segment};

/// Whatever is missed is found by the next sweep.
pub(super) async fn sweep(log: &Log, published: &Manifest) {
    let oldest = published.oldest();
    let needed: BTreeSet<&BlobName> = published.needed_blobs().collect();
    let is_superseded = |blob: &BlobName, generation| generation <= published.generation && !needed.contains(blob);
    let outcomes = [
        if oldest.next > 0 { log.ticks.trim(oldest.next).await } else { Ok(()) },
        delete(log, segment::FOLDER, |_, admit_by| admit_by <= oldest.time.0).await,
        delete(log, TABLES, is_superseded).await,
        delete(log, SNAPSHOTS, is_superseded).await,
    ];
    for error in outcomes.into_iter().filter_map(Result::err) {
        tracing::warn!("cannot delete what the log no longer needs: {error}");
    }
}

async fn delete(log: &Log, folder: &str, is_garbage: impl Fn(&BlobName, u64) -> bool) -> Result<()> {
    let mut blobs = log.blobs.list(folder).await?;
    blobs.retain(|blob| blob.number().is_some_and(|number| is_garbage(blob, number)));
    if blobs.is_empty() { Ok(()) } else { log.blobs.delete(&blobs).await }
}
