//! Holds the rows of evicted pages that no checkpoint has saved yet, and reads back those and the others.
//!
//! The blocks of a page that is gone are used for another of its size, or punched out of their file once too many lie
//! unused. Files have no names and die with the process: it is checkpoints that make state durable. The system is told
//! not to cache either kind, since what is worth having in memory is kept there within the budget.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use deltaflow_model::containment::escalate;
use itertools::Itertools;
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: u64 = 4096;
const FILE_BYTES: u64 = 1 << 30;
const MAX_UNUSED_BYTES: u64 = 128 << 20;

#[derive(Debug)]
pub(super) struct SpillDisk {
    folder: PathBuf,
    /// The file that is being filled, and its end.
    open: Mutex<Option<(Arc<File>, u64)>>,
    cleanup: Arc<Mutex<PendingCleanup>>,
}

/// What takes too long for a worker to do.
#[derive(Debug, Default)]
struct PendingCleanup {
    /// Files that have been written to or read through, and so are in the system's cache.
    unsynced: Vec<Arc<File>>,
    /// Likewise, the blocks of single pages.
    cached: Vec<(Arc<File>, Range<u64>)>,
    /// Offsets, by the size of what is unused there.
    unused: BTreeMap<u64, Vec<(Arc<File>, u64)>>,
}

/// One page's rows on disk.
#[derive(Debug)]
pub(crate) struct Spilled {
    file: Arc<File>,
    offset: u64,
    bytes: usize,
    checksum: u64,
    owner: Owner,
}

#[derive(Debug)]
enum Owner {
    Disk(Arc<Mutex<PendingCleanup>>),
    Checkpoint { _lease: Arc<Lease> },
}

/// The right to read a page block from a file. Whoever grants it leaves those bytes alone until it is dropped.
#[derive(Debug)]
pub struct Lease {
    /// The file that holds the block.
    pub file: Arc<File>,
    /// The offset in the file at which the block's encoding ends.
    pub end: u64,
}

impl SpillDisk {
    pub(super) fn new(folder: PathBuf) -> Self {
        Self { folder, open: Mutex::new(None), cleanup: Arc::default() }
    }

    pub(super) fn write(&self, mut rows: Vec<u8>) -> Option<Spilled> {
        let bytes = rows.len();
        let checksum = xxh3_64(&rows);
        // To write part of a block, the system would first read it.
        rows.resize(bytes.next_multiple_of(BLOCK_BYTES as usize), 0);
        let (file, offset) = self.reserve(rows.len() as u64)?;
        let spilled = Spilled { file, offset, bytes, checksum, owner: Owner::Disk(Arc::clone(&self.cleanup)) };
        spilled.file.write_all_at(&rows, offset).ok()?;
        self.uncache(&spilled);
        Some(spilled)
    }

    /// Sees that the system soon drops what it has cached of the file that holds `spilled`.
    pub(super) fn uncache(&self, spilled: &Spilled) {
        let unsynced = &mut self.cleanup.lock().unsynced;
        if !unsynced.iter().rev().any(|file| Arc::ptr_eq(file, &spilled.file)) {
            unsynced.push(Arc::clone(&spilled.file));
        }
    }

    /// Gives back to the system the memory and the blocks that the files no longer need. Nothing is lost if it won't
    /// have them.
    pub(super) fn tidy(&self) {
        let unsynced = std::mem::take(&mut self.cleanup.lock().unsynced);
        for file in unsynced {
            let _ = file.sync_data();
            let _ = fadvise(&file, 0, None, Advice::DontNeed);
        }
        let cached = std::mem::take(&mut self.cleanup.lock().cached);
        for (file, Range { start, end }) in cached {
            let _ = fadvise(&file, start, NonZero::new(end - start), Advice::DontNeed);
        }
        let mut unused = self.cleanup.lock().take_surplus();
        unused.sort_by_key(|(file, blocks)| (Arc::as_ptr(file), blocks.start));
        let holes = unused.into_iter().coalesce(|this, next| {
            let adjoins = Arc::ptr_eq(&this.0, &next.0) && this.1.end == next.1.start;
            if adjoins { Ok((this.0, this.1.start..next.1.end)) } else { Err((this, next)) }
        });
        for (file, Range { start, end }) in holes {
            let _ = fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start);
        }
    }

    fn reserve(&self, bytes: u64) -> Option<(Arc<File>, u64)> {
        if let Some(place) = self.cleanup.lock().unused.get_mut(&bytes).and_then(Vec::pop) {
            return Some(place);
        }
        let mut open = self.open.lock();
        if open.as_ref().is_none_or(|&(_, end)| end >= FILE_BYTES) {
            let file = tempfile::tempfile_in(&self.folder).ok()?;
            let _ = fadvise(&file, 0, None, Advice::Random);
            *open = Some((Arc::new(file), 0));
        }
        let (file, end) = open.as_mut()?;
        Some((Arc::clone(file), std::mem::replace(end, *end + bytes)))
    }
}

impl PendingCleanup {
    /// Some of the unused blocks, if there are too many: so few that punching them takes but a moment.
    fn take_surplus(&mut self) -> Vec<(Arc<File>, Range<u64>)> {
        const MAX_HOLES: usize = 1024;
        let bytes = |size: u64, places: &Vec<_>| size * places.len() as u64;
        let is_too_much = self.unused.iter().map(|(&size, places)| bytes(size, places)).sum::<u64>() > MAX_UNUSED_BYTES;
        let largest = self.unused.iter_mut().filter(|_| is_too_much).max_by_key(|(size, places)| bytes(**size, places));
        let Some((&size, places)) = largest else { return Vec::new() };
        places
            .drain(places.len().saturating_sub(MAX_HOLES)..)
            .map(|(file, start)| (file, start..start + size))
            .collect()
    }
}

impl Spilled {
    pub(super) fn leased(lease: &Arc<Lease>, offset: u64, bytes: usize, checksum: u64) -> Self {
        let owner = Owner::Checkpoint { _lease: Arc::clone(lease) };
        Self { file: Arc::clone(&lease.file), offset, bytes, checksum, owner }
    }

    /// If the disk has lost the rows, the worker fails, and its replica starts again from a checkpoint that is sound.
    pub(super) fn read(&self, disk: &SpillDisk) -> Vec<u8> {
        let mut rows = vec![0; self.bytes];
        if let Err(error) = self.file.read_exact_at(&mut rows, self.offset) {
            escalate(format!("spilled state cannot be read back: {error}"));
        }
        disk.cleanup.lock().cached.push((Arc::clone(&self.file), self.blocks()));
        if xxh3_64(&rows) != self.checksum {
            escalate("spilled state was damaged on disk");
        }
        rows
    }

    pub(crate) fn prefetch(&self) {
        let _ = fadvise(&self.file, self.offset, NonZero::new(self.bytes as u64), Advice::WillNeed);
    }

    fn blocks(&self) -> Range<u64> {
        self.offset / BLOCK_BYTES * BLOCK_BYTES..(self.offset + self.bytes as u64).next_multiple_of(BLOCK_BYTES)
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        if let (Owner::Disk(cleanup), Range { start, end }) = (&self.owner, self.blocks()) {
            cleanup.lock().unused.entry(end - start).or_default().push((Arc::clone(&self.file), start));
        }
    }
}
