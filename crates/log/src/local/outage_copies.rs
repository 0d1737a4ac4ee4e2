//! Keeps a copy of a lone server's log from before an apparent outage, in case it was the clock that was wrong.
//!
//! Invariant: a copy is complete before the first tick after the outage is written, and that tick is what expires rows.
//! A copy is a data folder of its own. Its blobs are hard links, so it takes room only as the log deletes them.
//!
//! ```text
//! before-outage/TIME/    the log as it was when the server started, with its clock at TIME
//! ```

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use deltaflow_model::{CommitTime, Result};

use super::{TICKS, create_folder, has_room, reserve_of, sync_folder};
use crate::clock::LONG_OUTAGE;
use crate::compaction::{SNAPSHOTS, TABLES};
use crate::tasks::offload;
use crate::{Clock, Log, segment, sequencer};

const FOLDER: &str = "before-outage";
/// A week leaves time to notice a wrong clock after a holiday.
const KEPT_FOR: Duration = Duration::from_hours(7 * 24);
/// No copy is deleted for its age just after a start, when the clock is least to be trusted.
const SETTLED_AFTER: Duration = Duration::from_hours(1);
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Copies the log in `folder`, if it has a table with a retention and `now` is long after its last tick. No sequencer may
/// be running. Only a damaged log is an error, since a server must be able to start on a full disk.
pub async fn copy_after_outage(folder: &Path, now: CommitTime) -> Result<()> {
    let log = Log::open(folder)?;
    if log.last_tick().await?.is_none_or(|last| now.since(last.time) <= LONG_OUTAGE) {
        return Ok(());
    }
    let catalog = sequencer::recover(&log).await?.position.catalog;
    if catalog.tables().all(|table| table.retention.is_none()) {
        return Ok(());
    }
    let copy = folder.join(FOLDER).join(now.0.to_string());
    match copy_log(folder, &copy) {
        Ok(()) => tracing::warn!(
            "rows may now expire. If the clock is wrong, set it, and serve {} instead, which is kept for a week",
            copy.display()
        ),
        Err(error) => tracing::error!("rows may now expire, and cannot be kept in {}: {error}", copy.display()),
    }
    Ok(())
}

/// Deletes each copy in `folder` once it is a week old, and the oldest whenever the disk has no room for input. It returns
/// when none is left.
pub async fn expire_outage_copies(folder: &Path, clock: &dyn Clock) {
    let started = tokio::time::Instant::now();
    let listed = fs::read_dir(folder.join(FOLDER)).into_iter().flatten().flatten();
    let dated = |copy: fs::DirEntry| Some((CommitTime(copy.file_name().to_str()?.parse().ok()?), copy.path()));
    let mut copies: Vec<(CommitTime, PathBuf)> = listed.filter_map(dated).collect();
    copies.sort();
    for (made, copy) in copies {
        let is_old = || started.elapsed() > SETTLED_AFTER && clock.now().is_some_and(|now| now.since(made) > KEPT_FOR);
        // Input is refused a little before the disk is full, so a copy goes while the log's reserve is there twice.
        while has_room(folder, rustix::fs::statvfs(folder).map_or(0, |disk| reserve_of(&disk))) && !is_old() {
            tokio::time::sleep(CHECK_EVERY).await;
        }
        tracing::warn!("deleting {}, which is a week old or takes room that is needed", copy.display());
        if let Err(error) = offload(move || fs::remove_dir_all(copy)).await {
            tracing::warn!("cannot delete it: {error}");
        }
    }
}

fn copy_log(folder: &Path, copy: &Path) -> io::Result<()> {
    let draft = copy.with_file_name("draft");
    fs::remove_dir_all(&draft).ok();
    let write = || {
        for name in [TICKS, segment::FOLDER, SNAPSHOTS, TABLES].into_iter().filter(|name| folder.join(name).exists()) {
            // The files of ticks are the only ones that change.
            copy_tree(&folder.join(name), &draft.join(name), name != TICKS)?;
        }
        fs::rename(&draft, copy)?;
        sync_folder(&folder.join(FOLDER))
    };
    write().inspect_err(|_| drop(fs::remove_dir_all(&draft)))
}

fn copy_tree(from: &Path, to: &Path, may_link: bool) -> io::Result<()> {
    create_folder(to)?;
    for child in fs::read_dir(from)? {
        let child = child?;
        let target = to.join(child.file_name());
        if child.file_type()?.is_dir() {
            copy_tree(&child.path(), &target, may_link)?;
        } else if !may_link || fs::hard_link(child.path(), &target).is_err() {
            fs::copy(child.path(), &target)?;
            fs::File::open(&target)?.sync_all()?;
        }
    }
    sync_folder(to)
}
