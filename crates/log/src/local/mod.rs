//! Stores the log in one folder on one machine.
//!
//! ```text
//! lock        held by the one process that may use the folder
//! clock       see `boot_record`
//! ticks/      see `tick_files`
//! segments/   snapshots/   tables/     blobs, each a plain file
//! before-outage/   see `outage_copies`
//! ```
//!
//! A failed sync stops the process. The kernel may have dropped the pages and cleared the error, so a second try could
//! report success for data that is nowhere.

mod boot_record;
mod folder;
mod lost_history;
mod outage_copies;
mod purged_copies;
mod shared_folder;
mod tick_files;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use deltaflow_model::{Code, DiskSpace, Error, Result};

pub use self::boot_record::{await_clock_after_boot, keep_recording_time, recorded_time};
pub use self::folder::Folder;
pub use self::lost_history::{check_history_not_lost, mark_history_lost};
pub use self::outage_copies::CopyingClock;
#[cfg(test)]
pub(crate) use self::outage_copies::{copy_after_outage, expire_outage_copies};
pub use self::purged_copies::keep_purging_copies;
pub use self::shared_folder::SharedFolder;
use self::tick_files::TickFiles;
pub use self::tick_files::surviving_ticks;
use crate::Log;

const TICKS: &str = "ticks";

impl Log {
    /// Opens or creates a log in a local folder, which no other process may be using.
    pub fn open(folder: &Path) -> Result<Self> {
        create_folder(folder).map_err(failed("create", folder))?;
        let lock = lock(folder)?;
        let blobs = Folder::open(folder)?;
        let has = |name| folder.join(name).try_exists().map_err(failed("list", folder));
        let has_history = has(crate::segment::FOLDER)? || has(crate::compaction::SNAPSHOTS)?;
        let ticks = TickFiles::open(&folder.join(TICKS), has_history, lock)?;
        Ok(Self { blobs: Arc::new(blobs), ticks: Arc::new(ticks) })
    }
}

/// An exclusive lock on a folder.
struct Lock(File);

impl Drop for Lock {
    /// Unlocks the file. Closing it is not enough, since a child process has a copy of it for a moment after it is
    /// started.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

fn lock(folder: &Path) -> Result<Lock> {
    let path = folder.join("lock");
    let file = File::create(&path).map_err(failed("create", &path))?;
    match file.try_lock() {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::Error(error)) => Err(failed("lock", &path)(error)),
        Err(TryLockError::WouldBlock) => {
            Err(Error::new(Code::Unavailable, format!("{} is in use by another process", folder.display()))
                .with_hint("Stop that process, or choose another folder."))
        }
    }
}

/// Creates a folder and its parents, so that they survive a loss of power.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent() else { return Ok(()) };
    if path.is_dir() {
        // A process may have been killed just after it made this folder. If the parent cannot be opened or synced, as on
        // a read-only file system, then the folder is not of our making.
        File::open(parent).and_then(|parent| parent.sync_all()).ok();
        return Ok(());
    }
    create_folder(parent)?;
    fs::create_dir_all(&path)?;
    sync_folder(parent)
}

/// Fails as a full disk would, if writing this much under `folder` would eat into the log's reserve.
pub fn check_room(folder: &Path, bytes: u64) -> io::Result<()> {
    check_room_leaving(folder, bytes, |reserve| reserve)
}

/// A disk that has no room for a batch of this size counts as full.
const SMALL_BATCH_BYTES: u64 = 1 << 20;

/// Whether `disk` is short of room, and would not be with `bytes` more. Compaction is about to write `uncompacted_bytes`.
///
/// It is short if it refuses rows, and also somewhat earlier, since room takes two minutes to free. A sixteenth of what
/// has piled up over half an hour or more is at least what arrives meanwhile.
fn needs_room_of(disk: DiskSpace, uncompacted_bytes: u64, bytes: u64) -> bool {
    let for_rows = disk.reserve_bytes() + uncompacted_bytes + SMALL_BATCH_BYTES;
    let with_slack = for_rows + disk.reserve_bytes() + bytes / 16;
    [for_rows, with_slack].into_iter().any(|wanted| disk.free_bytes < wanted && wanted <= disk.free_bytes + bytes)
}

/// Whether this much and a small batch could be written under `folder`, as far as its free space goes.
pub fn has_room(folder: &Path, bytes: u64) -> bool {
    !check_room(folder, bytes + SMALL_BATCH_BYTES).is_err_and(|error| is_full(&error))
}

/// Like [`check_room`], for a table's file. Compaction may use the reserve, but a large file must leave half of it,
/// since a failed attempt's files are deleted only after another tick has been written. A small file may leave less, so
/// that dropping a table still frees a disk that something else has filled.
fn check_room_for_compaction(folder: &Path, bytes: u64) -> io::Result<()> {
    const FREE_BYTES_PER_BYTE: u64 = 8;
    check_room_leaving(folder, bytes, |reserve| (reserve / 2).min(FREE_BYTES_PER_BYTE * bytes))
}

/// Fails unless `bytes` fit on the disk. `left` says how many bytes must stay free, given the size of the reserve.
fn check_room_leaving(folder: &Path, bytes: u64, left: impl FnOnce(u64) -> u64) -> io::Result<()> {
    let disk = space_of(folder)?;
    let spare_bytes = disk.free_bytes.saturating_sub(left(disk.reserve_bytes()));
    if spare_bytes < bytes { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
}

fn space_of(folder: &Path) -> io::Result<DiskSpace> {
    let disk = rustix::fs::statvfs(folder)?;
    let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
    Ok(DiskSpace { total_bytes: bytes(disk.f_blocks), free_bytes: bytes(disk.f_bavail) })
}

/// Syncs `folder` and every folder below it. A killed process may have left names there that are not yet durable.
fn sync_tree(folder: &Path) -> io::Result<()> {
    for child in fs::read_dir(folder)? {
        let child = child?;
        if child.file_type()?.is_dir() {
            sync_tree(&child.path())?;
        }
    }
    sync_folder(folder)
}

fn sync_folder(path: &Path) -> io::Result<()> {
    must_sync(File::open(path)?.sync_all(), path);
    Ok(())
}

fn must_sync(outcome: io::Result<()>, path: &Path) {
    if let Err(error) = outcome {
        // A panic would end only this thread, if it is one of compaction's.
        tracing::error!("cannot sync {}, so what it holds is no longer known: {error}", path.display());
        std::process::abort();
    }
}

/// Writes a file that appears whole or not at all. It is durable once its folder has been synced.
fn write_whole(scratch: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let write = || {
        let mut file = File::create(scratch)?;
        io::Write::write_all(&mut file, bytes)?;
        match file.sync_all() {
            // Some file systems report a full disk only at the sync. Nothing is lost, since the file is thrown away.
            Err(error) if is_full(&error) => return Err(error),
            outcome => must_sync(outcome, scratch),
        }
        fs::rename(scratch, path)
    };
    write().inspect_err(|_| drop(fs::remove_file(scratch)))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn failed(verb: &str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| {
        if is_full(&error) {
            Error::new(Code::DiskFull, "the disk is full, so this was not applied")
                .with_detail(format!("There is no room to {verb} {}.", path.display()))
                .with_hint("Free some space, or drop a table. Input is accepted again as soon as there is room.")
        } else {
            Error::new(Code::Unavailable, format!("cannot {verb} {}: {error}", path.display()))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn room_is_asked_for_only_if_it_ends_a_shortage() {
        let needs = |free_mib: u64, held_mib: u64| {
            needs_room_of(DiskSpace { total_bytes: 1 << 40, free_bytes: free_mib << 20 }, 0, held_mib << 20)
        };
        assert!(needs(250, 10) && needs(400, 200) && needs(5_000, 100_000));
        assert!(!needs(100, 10) && !needs(400, 10) && !needs(10_000, 100_000));
    }

    #[test]
    fn a_failed_sync_on_any_thread_stops_the_process() {
        const IS_CHILD: &str = "DELTAFLOW_TEST_FAILS_A_SYNC";
        const SIGABRT: i32 = 6;
        if std::env::var_os(IS_CHILD).is_some() {
            std::thread::spawn(|| must_sync(Err(ErrorKind::Other.into()), Path::new("snapshots"))).join().ok();
            return;
        }
        let scratch = tempfile::tempdir().unwrap();
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("a_failed_sync_on_any_thread_stops_the_process").env(IS_CHILD, "1").current_dir(&scratch);
        assert_eq!(child.output().unwrap().status.signal(), Some(SIGABRT));
    }
}
