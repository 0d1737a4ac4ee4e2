//! Keeps a process's arrangements within a budget, by putting the rows of large runs on disk as they are made.
//!
//! A large run is an old one, so it is the cold state that goes. Its pages are read back one at a time, when their
//! index says that they hold a wanted key, and only the system's page cache keeps them. The files have no names and
//! die with the process: it is checkpoints that make state durable.

use std::fs::File;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use deltaflow_model::Packed;
use rustix::fs::{Advice, fadvise};
use xxhash_rust::xxh3::xxh3_64;

/// A run stays in memory if the budget has room for this many of its size. Each worker is making one as large at about
/// the same moment, and smaller, hotter runs must always find room.
const ROOM_FOR: usize = 32;

/// The memory that all the runs of a process share.
#[derive(Debug)]
pub struct Memory {
    budget_bytes: usize,
    folder: PathBuf,
    used_bytes: AtomicUsize,
}

/// Holds the rows of one run's pages.
#[derive(Debug)]
pub(super) struct SpillFile {
    /// Taken only when dropped.
    file: Option<File>,
    end: AtomicU64,
}

/// One page's rows in a [`SpillFile`].
#[derive(Debug)]
pub(super) struct Spilled {
    file: Arc<SpillFile>,
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Memory {
    /// What doesn't fit in `budget_bytes` goes to `folder`, which must exist.
    pub fn new(budget_bytes: usize, folder: PathBuf) -> Arc<Self> {
        Arc::new(Self { budget_bytes, folder, used_bytes: AtomicUsize::new(0) })
    }

    pub fn unbounded() -> Arc<Self> {
        Self::new(usize::MAX, PathBuf::new())
    }

    pub fn budget_bytes(&self) -> usize {
        self.budget_bytes
    }

    /// This can pass the budget, if the indexes alone do or the disk is full.
    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub(super) fn take(&self, bytes: usize) {
        self.used_bytes.fetch_add(bytes, Relaxed);
    }

    pub(super) fn give_back(&self, bytes: usize) {
        self.used_bytes.fetch_sub(bytes, Relaxed);
    }

    /// A file for a run of about `run_bytes`, if it is not to stay in memory and one can be had.
    pub(super) fn file_for(&self, run_bytes: usize) -> Option<Arc<SpillFile>> {
        // However full memory is, a run this small is not worth a file.
        let negligible = self.budget_bytes / 4096;
        let room = self.budget_bytes.saturating_sub(self.used_bytes());
        let file = (run_bytes > negligible.max(room / ROOM_FOR)).then(|| tempfile::tempfile_in(&self.folder))?.ok()?;
        Some(Arc::new(SpillFile { file: Some(file), end: AtomicU64::new(0) }))
    }
}

impl SpillFile {
    pub(super) fn append(self: &Arc<Self>, rows: &Packed) -> Option<Spilled> {
        let bytes = postcard::to_stdvec(rows).expect("rows are plain data");
        let offset = self.end.fetch_add(bytes.len() as u64, Relaxed);
        self.file().write_all_at(&bytes, offset).ok()?;
        Some(Spilled { file: Arc::clone(self), offset, bytes: bytes.len(), checksum: xxh3_64(&bytes) })
    }

    fn file(&self) -> &File {
        self.file.as_ref().expect("the file is open until dropped")
    }
}

impl Spilled {
    /// If the disk has lost the rows, the worker fails, and its cell starts again from a checkpoint.
    pub(super) fn read(&self) -> Packed {
        let mut bytes = vec![0; self.bytes];
        self.file.file().read_exact_at(&mut bytes, self.offset).expect("spilled state can be read back");
        assert!(xxh3_64(&bytes) == self.checksum, "spilled state was damaged on disk");
        postcard::from_bytes(&bytes).expect("spilled rows are as they were written")
    }

    pub(super) fn prefetch(&self) {
        let _ = fadvise(self.file.file(), self.offset, NonZero::new(self.bytes as u64), Advice::WillNeed);
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for SpillFile {
    /// The system takes many ticks to free a large file.
    fn drop(&mut self) {
        const LARGE_BYTES: u64 = 8 << 20;
        if let Some(file) = self.file.take().filter(|_| *self.end.get_mut() > LARGE_BYTES) {
            let _ = std::thread::Builder::new().spawn(move || drop(file));
        }
    }
}
