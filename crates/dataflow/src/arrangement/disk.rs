//! Holds the rows of evicted pages.
//!
//! Files are only appended to, and the blocks of pages that are gone are punched out of them. They have no names and
//! die with the process: it is checkpoints that make state durable. The system is told not to cache them, since what is
//! worth having in memory is kept there within the budget.

use std::fs::File;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use deltaflow_model::Packed;
use itertools::Itertools;
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: u64 = 4096;
const FILE_BYTES: u64 = 1 << 30;

#[derive(Debug)]
pub(super) struct Disk {
    folder: PathBuf,
    /// The file that is being filled, and its end.
    open: Mutex<Option<(Arc<File>, u64)>>,
    chores: Arc<Mutex<Chores>>,
}

/// What takes too long for a worker to do.
#[derive(Debug, Default)]
struct Chores {
    unsynced: Vec<Arc<File>>,
    unused: Vec<(Arc<File>, Range<u64>)>,
}

/// One page's rows on disk.
#[derive(Debug)]
pub(super) struct Spilled {
    file: Arc<File>,
    offset: u64,
    bytes: usize,
    checksum: u64,
    chores: Arc<Mutex<Chores>>,
}

impl Disk {
    pub(super) fn new(folder: PathBuf) -> Self {
        Self { folder, open: Mutex::new(None), chores: Arc::default() }
    }

    pub(super) fn write(&self, rows: &Packed) -> Option<Spilled> {
        let bytes = postcard::to_stdvec(rows).expect("rows are plain data");
        let (file, offset) = self.reserve(bytes.len())?;
        let chores = Arc::clone(&self.chores);
        let spilled = Spilled { file, offset, bytes: bytes.len(), checksum: xxh3_64(&bytes), chores };
        spilled.file.write_all_at(&bytes, offset).ok()?;
        let unsynced = &mut self.chores.lock().unsynced;
        if !unsynced.iter().any(|file| Arc::ptr_eq(file, &spilled.file)) {
            unsynced.push(Arc::clone(&spilled.file));
        }
        Some(spilled)
    }

    /// Gives back to the system the memory and the blocks that the files no longer need. Nothing is lost if it won't
    /// have them.
    pub(super) fn tidy(&self) {
        let Chores { unsynced, mut unused } = std::mem::take(&mut *self.chores.lock());
        for file in unsynced {
            let _ = file.sync_data();
            let _ = fadvise(&file, 0, None, Advice::DontNeed);
        }
        unused.sort_by_key(|(file, blocks)| (Arc::as_ptr(file), blocks.start));
        let holes = unused.into_iter().coalesce(|this, next| {
            let adjoins = Arc::ptr_eq(&this.0, &next.0) && this.1.end == next.1.start;
            if adjoins { Ok((this.0, this.1.start..next.1.end)) } else { Err((this, next)) }
        });
        for (file, Range { start, end }) in holes {
            let _ = fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start);
        }
    }

    fn reserve(&self, bytes: usize) -> Option<(Arc<File>, u64)> {
        let mut open = self.open.lock();
        if open.as_ref().is_none_or(|&(_, end)| end >= FILE_BYTES) {
            let file = tempfile::tempfile_in(&self.folder).ok()?;
            let _ = fadvise(&file, 0, None, Advice::Random);
            *open = Some((Arc::new(file), 0));
        }
        let (file, end) = open.as_mut()?;
        Some((Arc::clone(file), std::mem::replace(end, *end + in_whole_blocks(bytes))))
    }
}

impl Spilled {
    /// If the disk has lost the rows, the worker fails, and its cell starts again from a checkpoint.
    pub(super) fn read(&self) -> Packed {
        let mut bytes = vec![0; self.bytes];
        self.file.read_exact_at(&mut bytes, self.offset).expect("spilled state can be read back");
        self.advise(Advice::DontNeed);
        assert!(xxh3_64(&bytes) == self.checksum, "spilled state was damaged on disk");
        postcard::from_bytes(&bytes).expect("spilled rows are as they were written")
    }

    pub(super) fn prefetch(&self) {
        self.advise(Advice::WillNeed);
    }

    fn advise(&self, advice: Advice) {
        let _ = fadvise(&self.file, self.offset, NonZero::new(in_whole_blocks(self.bytes)), advice);
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        let blocks = self.offset..self.offset + in_whole_blocks(self.bytes);
        self.chores.lock().unused.push((Arc::clone(&self.file), blocks));
    }
}

fn in_whole_blocks(bytes: usize) -> u64 {
    (bytes as u64).next_multiple_of(BLOCK_BYTES)
}
