//! Keeps a copy of a lone server's log from before an apparent outage, in case it was the clock that was wrong.
//!
//! Invariant: a copy is complete before the first tick after the outage is written, and that tick is what expires rows.
//! A copy is a data folder of its own. Its blobs are hard links, so it takes room only as the log deletes them.
//!
//! ```text
//! before-outage/TIME/    the log as it was when the server started or woke, with its clock at TIME
//! ```

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use deltaflow_model::{CommitTime, Result};
use tokio::sync::watch;

use super::{TICKS, create_folder, has_room, space_of, sync_folder};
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
/// While a server runs, its compaction may delete a file that is about to be copied. That ends soon, since no tick is made.
const MAX_COPY_ATTEMPTS: usize = 10;

/// A clock that allows no tick after an apparent outage until the log has been copied. A running server sees such an
/// outage when its machine resumes, or when the source of all the machine's clocks jumps.
pub struct CopyingClock {
    clock: Arc<dyn Clock>,
    /// The time as of which the last copy was made, or was found not to be needed.
    copied_at: watch::Sender<CommitTime>,
    /// The time of the last tick that was held back.
    held_back: watch::Sender<CommitTime>,
}

impl CopyingClock {
    /// Wraps `clock`, after it has copied the log in `folder` if need be. No sequencer may be running.
    pub async fn after_outage(folder: &Path, clock: Arc<dyn Clock>) -> Result<Self> {
        let now = clock.now().unwrap_or_default();
        copy_after_outage(folder, now).await?;
        Ok(Self { clock, copied_at: watch::Sender::new(now), held_back: watch::Sender::new(now) })
    }

    /// Copies the `log` in `folder` whenever a tick waits for that, and deletes old copies.
    pub async fn keep_copies(&self, folder: &Path, log: &Log) -> Infallible {
        let mut held_back = self.held_back.subscribe();
        loop {
            let outage = async {
                let is_uncopied = |time: &CommitTime| time.since(*self.copied_at.borrow()) > LONG_OUTAGE;
                *held_back.wait_for(is_uncopied).await.expect("the sender is a field")
            };
            let expiry = async {
                expire_outage_copies(folder, &*self.clock).await;
                std::future::pending().await
            };
            let now = tokio::select! { now = outage => now, never = expiry => never };
            // If the log cannot be read just now, a copy does no harm.
            if may_expire_rows(log).await.unwrap_or(true) {
                keep_copy(folder, now).await;
            }
            self.copied_at.send_replace(now);
        }
    }
}

impl Clock for CopyingClock {
    fn now(&self) -> Option<CommitTime> {
        self.clock.now()
    }

    fn resume_after(&self, last_tick: CommitTime) {
        self.clock.resume_after(last_tick);
    }

    fn note_awaited(&self, time: CommitTime) {
        self.clock.note_awaited(time);
    }

    fn tick_time(&self, last_tick: CommitTime, waited: Duration) -> Option<CommitTime> {
        let time = self.clock.tick_time(last_tick, waited)?;
        // If the clock has come back, the last copy will lack the rows that arrive before it leaps again.
        if self.copied_at.borrow().since(time) > LONG_OUTAGE {
            self.held_back.send_replace(time);
            self.copied_at.send_replace(time);
        }
        if time.since(last_tick.max(*self.copied_at.borrow())) <= LONG_OUTAGE {
            return Some(time);
        }
        self.held_back.send_replace(time);
        None
    }
}

/// Copies the log in `folder`, if it has a table with a retention and `now` is long after its last tick. No sequencer may
/// be running. Only a damaged log is an error, since a server must be able to start on a full disk.
pub(crate) async fn copy_after_outage(folder: &Path, now: CommitTime) -> Result<()> {
    let log = Log::open(folder)?;
    if log.last_tick().await?.is_none_or(|last| now.since(last.time) <= LONG_OUTAGE) {
        return Ok(());
    }
    // A recovery to an earlier moment has left the log behind the clock on purpose.
    let position = sequencer::recover(&log).await?.position;
    if now.since(position.time) > position.catalog.clock_delay() + LONG_OUTAGE && may_expire_rows(&log).await? {
        keep_copy(folder, now).await;
    }
    Ok(())
}

pub(super) async fn may_expire_rows(log: &Log) -> Result<bool> {
    Ok(sequencer::recover(log).await?.position.catalog.tables().any(|table| table.retention.is_some()))
}

async fn keep_copy(folder: &Path, now: CommitTime) {
    let copy = folder.join(FOLDER).join(now.0.to_string());
    let attempt = || {
        let folder = folder.to_owned();
        let copy = copy.clone();
        offload(move || copy_log(&folder, &copy))
    };
    let mut outcome = attempt().await;
    for _ in 1..MAX_COPY_ATTEMPTS {
        if outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            tokio::time::sleep(CHECK_EVERY).await;
            outcome = attempt().await;
        }
    }
    match outcome {
        Ok(()) => tracing::warn!(
            "rows may now expire. If the clock is wrong, set it, and serve {} instead, which is kept for a week",
            copy.display()
        ),
        Err(error) => tracing::error!("rows may now expire, and cannot be kept in {}: {error}", copy.display()),
    }
}

/// Deletes each copy in `folder` once it is a week old, and the oldest whenever the disk has no room for input. It returns
/// when none is left.
pub(crate) async fn expire_outage_copies(folder: &Path, clock: &dyn Clock) {
    let started = tokio::time::Instant::now();
    for (made, copy) in list_copies(folder) {
        let is_old = || started.elapsed() > SETTLED_AFTER && clock.now().is_some_and(|now| now.since(made) > KEPT_FOR);
        // Input is refused a little before the disk is full, so a copy goes while the log's reserve is there twice.
        while has_room(folder, space_of(folder).map_or(0, |disk| disk.reserve_bytes())) && !is_old() {
            tokio::time::sleep(CHECK_EVERY).await;
        }
        tracing::warn!("deleting {}, which is a week old or takes room that is needed", copy.display());
        if let Err(error) = offload(move || fs::remove_dir_all(copy)).await {
            tracing::warn!("cannot delete it: {error}");
        }
    }
}

/// The copies in `folder`, each with the time at which it was made, oldest first.
pub(super) fn list_copies(folder: &Path) -> Vec<(CommitTime, PathBuf)> {
    let listed = fs::read_dir(folder.join(FOLDER)).into_iter().flatten().flatten();
    let dated = |copy: fs::DirEntry| Some((CommitTime(copy.file_name().to_str()?.parse().ok()?), copy.path()));
    let mut copies = Vec::from_iter(listed.filter_map(dated));
    copies.sort();
    copies
}

fn copy_log(folder: &Path, copy: &Path) -> io::Result<()> {
    let draft = copy.with_file_name("draft");
    fs::remove_dir_all(&draft).ok();
    let write = || {
        for name in [TICKS, segment::FOLDER, SNAPSHOTS, TABLES].into_iter().filter(|name| folder.join(name).exists()) {
            // The files of ticks are the only ones that change.
            copy_tree(&folder.join(name), &draft.join(name), name != TICKS)?;
        }
        fs::write(draft.join(super::purged_copies::UNFINISHED), "")?;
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
