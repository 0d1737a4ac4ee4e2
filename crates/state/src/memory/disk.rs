//! Reads pages' bodies from a checkpoint's files, and provides scratch space for what must leave memory unsaved.
//!
//! The blocks of a page that is gone are used for another of its size, or punched out of their file once too many lie
//! unused. A file with no pages left is closed, which frees it at once. Scratch files have no names and die with the
//! process: it is checkpoints that make state durable. The system is told to cache only a little of either kind, since what is worth
//! having in memory is kept there within the budget.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use deltaflow_model::DiskSpace;
use deltaflow_model::work::{self, Work};
use itertools::Itertools;
use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: u64 = 4096;
const FILE_BYTES: u64 = 1 << 30;
const MAX_UNUSED_BYTES: u64 = 128 << 20;
/// How long a small amount may stay in the system's cache. Its files stay open meanwhile, even if they have been deleted.
const MAX_CACHED_FOR: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct SpillDisk {
    folder: PathBuf,
    /// The file that is being filled, and its end.
    open: Mutex<Option<(Arc<File>, u64)>>,
    cleanup: Arc<Mutex<PendingCleanup>>,
    /// The bytes that have been written since the latest sync began.
    pub(crate) unsynced_bytes: AtomicUsize,
    /// How many reads have found a checkpoint's file damaged.
    pub(crate) damaged_reads: AtomicU64,
    /// Whether the latest write failed.
    pub(crate) is_refusing: AtomicBool,
    #[cfg(test)]
    pub(crate) seems_full: AtomicBool,
    /// While anyone holds a clone, writes leave only an eighth of the disk's reserve, and not half.
    pub(crate) reserve_borrowers: Arc<()>,
}

/// What takes too long for a worker to do.
#[derive(Debug, Default)]
struct PendingCleanup {
    /// Every scratch file, so that the worker that drops a file's last page need not wait for it to be freed.
    files: Vec<Arc<File>>,
    /// Files that have been written to, and so are in the system's cache.
    unsynced: Vec<Arc<File>>,
    /// Likewise, the blocks of single pages.
    cached: Vec<(Arc<File>, Range<u64>)>,
    /// When the system was last told to drop those.
    uncached_at: Option<Instant>,
    /// Offsets, by the size of what is unused there.
    unused: BTreeMap<u64, Vec<(Weak<File>, u64)>>,
}

/// One page's body, or one chunk of a queue, on disk.
#[derive(Debug)]
pub struct Spilled {
    file: Arc<File>,
    offset: u64,
    bytes: usize,
    checksum: u64,
    owner: Owner,
}

#[derive(Debug)]
enum Owner {
    Disk(Arc<Mutex<PendingCleanup>>),
    Checkpoint(Arc<Lease>),
}

/// The right to read a page block from a file. Whoever grants it leaves those bytes alone until it is dropped.
#[derive(Debug)]
pub struct Lease {
    /// The file that holds the block.
    pub file: Arc<PageFile>,
    /// The offset in the file at which the block's bodies begin.
    pub start: u64,
}

/// An open file of a checkpoint, from which pages are read.
#[derive(Debug)]
pub struct PageFile {
    /// The open file, which can still be read after it has been deleted.
    pub handle: Arc<File>,
    path: PathBuf,
}

impl PageFile {
    /// Takes the file that was opened at `path`, and turns off the kernel's read-ahead, since pages are read singly.
    pub fn new(handle: File, path: PathBuf) -> Arc<Self> {
        let _ = fadvise(&handle, 0, None, Advice::Random);
        Arc::new(Self { handle: Arc::new(handle), path })
    }

    /// Whether the file's name still refers to it. A copy that was fetched later may have the same name.
    pub fn is_in_folder(&self) -> bool {
        let identity = |metadata: io::Result<fs::Metadata>| metadata.map(|file| (file.dev(), file.ino())).ok();
        identity(fs::metadata(&self.path)).is_some_and(|named| Some(named) == identity(self.handle.metadata()))
    }

    /// Deletes a file that has proved damaged, and returns the error to report. No checkpoint that needs the file can
    /// be opened after this, by this process or a later one, so the same damage never stops a replica twice.
    pub fn discard(&self, problem: &str) -> io::Error {
        let outcome = match self.is_in_folder().then(|| fs::remove_file(&self.path)) {
            Some(Err(error)) => format!("it must be deleted by hand ({error})"),
            _ => "it has been deleted, and its state will be recovered from another replica or the log".into(),
        };
        io::Error::new(
            io::ErrorKind::InvalidData,
            format!("{} is damaged ({problem}), so {outcome}", self.path.display()),
        )
    }

    /// Has the system start to read a `range` of the file.
    pub fn prefetch(&self, range: Range<u64>) {
        let _ = fadvise(&self.handle, range.start, NonZero::new(range.end - range.start), Advice::WillNeed);
    }

    /// Drops a `range` of the file from the system's cache, except for what has yet to be synced.
    pub fn uncache(&self, range: Range<u64>) {
        let Range { start, end } = whole_blocks(range);
        let _ = fadvise(&self.handle, start, NonZero::new(end - start), Advice::DontNeed);
    }
}

impl SpillDisk {
    pub(crate) fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            open: Mutex::new(None),
            cleanup: Arc::default(),
            unsynced_bytes: AtomicUsize::new(0),
            damaged_reads: AtomicU64::new(0),
            is_refusing: AtomicBool::new(false),
            #[cfg(test)]
            seems_full: AtomicBool::new(false),
            reserve_borrowers: Arc::default(),
        }
    }

    pub(crate) fn write(&self, rows: Vec<u8>) -> Option<Spilled> {
        let spilled = self.write_given(rows, self.space());
        self.is_refusing.store(spilled.is_none(), Relaxed);
        spilled
    }

    fn write_given(&self, mut rows: Vec<u8>, space: Option<DiskSpace>) -> Option<Spilled> {
        let bytes = rows.len();
        let checksum = xxh3_64(&rows);
        // To write part of a block, the system would first read it.
        rows.resize(bytes.next_multiple_of(BLOCK_BYTES as usize), 0);
        let (file, offset) = self.reserve(rows.len() as u64, space)?;
        let spilled = Spilled { file, offset, bytes, checksum, owner: Owner::Disk(Arc::clone(&self.cleanup)) };
        spilled.file.write_all_at(&rows, offset).ok()?;
        work::count(Work::DiskWrittenBytes, rows.len());
        self.unsynced_bytes.fetch_add(rows.len(), Relaxed);
        self.uncache(&spilled);
        Some(spilled)
    }

    pub(crate) fn space(&self) -> Option<DiskSpace> {
        #[cfg(test)]
        if self.seems_full.load(Relaxed) {
            return Some(DiskSpace { total_bytes: 1 << 40, free_bytes: 0 });
        }
        let disk = rustix::fs::statvfs(&self.folder).ok()?;
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        Some(DiskSpace { total_bytes: bytes(disk.f_blocks), free_bytes: bytes(disk.f_bavail) })
    }

    /// Sees that the system soon drops what it has cached of the file that holds `spilled`.
    fn uncache(&self, spilled: &Spilled) {
        let unsynced = &mut self.cleanup.lock().unsynced;
        if !unsynced.iter().rev().any(|file| Arc::ptr_eq(file, &spilled.file)) {
            unsynced.push(Arc::clone(&spilled.file));
        }
    }

    /// Whether it is time to [tidy](Self::tidy), if the system may cache `max_bytes` for a while. Most small runs are merged
    /// away within that while, and so never need to reach the disk.
    pub(crate) fn is_untidy(&self, max_bytes: usize) -> bool {
        let cleanup = self.cleanup.lock();
        let read_bytes: u64 = cleanup.cached.iter().map(|(_, blocks)| blocks.end - blocks.start).sum();
        self.unsynced_bytes.load(Relaxed) + read_bytes as usize > max_bytes
            || self.is_refusing.load(Relaxed)
            || cleanup.unsynced.is_empty() && cleanup.cached.is_empty()
            || cleanup.uncached_at.is_none_or(|at| at.elapsed() > MAX_CACHED_FOR)
    }

    /// Gives back to the system the memory and the blocks that the files no longer need. Nothing is lost if it won't
    /// have them.
    pub(crate) fn tidy(&self) {
        self.cleanup.lock().uncached_at = Some(Instant::now());
        self.unsynced_bytes.store(0, Relaxed);
        let unsynced = std::mem::take(&mut self.cleanup.lock().unsynced);
        for file in unsynced {
            let _ = file.sync_data();
            let _ = fadvise(&file, 0, None, Advice::DontNeed);
        }
        let cached = std::mem::take(&mut self.cleanup.lock().cached);
        for (file, Range { start, end }) in cached {
            let _ = fadvise(&file, start, NonZero::new(end - start), Advice::DontNeed);
        }
        let empty_files = self.cleanup.lock().take_empty_files();
        drop(empty_files);
        let is_short = self.space().is_some_and(|space| space.free_bytes < space.reserve_bytes() + MAX_UNUSED_BYTES);
        let unused = self.cleanup.lock().take_surplus(if is_short { 0 } else { MAX_UNUSED_BYTES });
        Self::punch_out(unused);
    }

    /// Gives back all the blocks of pages that are gone, so that the files no longer hold their rows.
    pub(crate) fn erase_unused(&self) {
        let mut cleanup = self.cleanup.lock();
        let of_size = |(size, places): (u64, Vec<(Weak<File>, u64)>)| {
            places.into_iter().filter_map(move |(file, start)| Some((file.upgrade()?, start..start + size)))
        };
        let unused = std::mem::take(&mut cleanup.unused).into_iter().flat_map(of_size).collect();
        drop(cleanup);
        Self::punch_out(unused);
    }

    fn punch_out(mut unused: Vec<(Arc<File>, Range<u64>)>) {
        unused.sort_by_key(|(file, blocks)| (Arc::as_ptr(file), blocks.start));
        let holes = unused.into_iter().coalesce(|this, next| {
            let adjoins = Arc::ptr_eq(&this.0, &next.0) && this.1.end == next.1.start;
            if adjoins { Ok((this.0, this.1.start..next.1.end)) } else { Err((this, next)) }
        });
        for (file, Range { start, end }) in holes {
            let _ = fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start);
        }
    }

    fn reserve(&self, bytes: u64, space: Option<DiskSpace>) -> Option<(Arc<File>, u64)> {
        if let Some((file, offset)) = self.cleanup.lock().unused.get_mut(&bytes).and_then(Vec::pop) {
            return Some((file.upgrade().expect("a file's unused blocks are forgotten before it is closed"), offset));
        }
        // The log may share the disk, and must still be able to write the tick that drops or suspends a view.
        let fraction = if Arc::strong_count(&self.reserve_borrowers) > 1 { 8 } else { 2 };
        if space.is_some_and(|space| space.free_bytes < bytes + space.reserve_bytes() / fraction) {
            return None;
        }
        let mut open = self.open.lock();
        if open.as_ref().is_none_or(|&(_, end)| end >= FILE_BYTES) {
            let file = Arc::new(tempfile::tempfile_in(&self.folder).ok()?);
            let _ = fadvise(&file, 0, None, Advice::Random);
            self.cleanup.lock().files.push(Arc::clone(&file));
            *open = Some((file, 0));
        }
        let (file, end) = open.as_mut()?;
        Some((Arc::clone(file), std::mem::replace(end, *end + bytes)))
    }
}

impl PendingCleanup {
    /// The files that hold no page and are not being filled. Their unused blocks are forgotten.
    fn take_empty_files(&mut self) -> Vec<Arc<File>> {
        let empty = Vec::from_iter(self.files.extract_if(.., |file| Arc::strong_count(file) == 1));
        if !empty.is_empty() {
            let is_kept = |file: &Weak<File>| empty.iter().all(|empty| Arc::as_ptr(empty) != file.as_ptr());
            self.unused.values_mut().for_each(|places| places.retain(|(file, _)| is_kept(file)));
        }
        empty
    }

    /// Some of the unused blocks, if they take over `max_bytes`: so few that punching them takes but a moment.
    fn take_surplus(&mut self, max_bytes: u64) -> Vec<(Arc<File>, Range<u64>)> {
        const MAX_HOLES: usize = 1024;
        let bytes = |size: u64, places: &Vec<_>| size * places.len() as u64;
        let is_too_much = self.unused.iter().map(|(&size, places)| bytes(size, places)).sum::<u64>() > max_bytes;
        let largest = self.unused.iter_mut().filter(|_| is_too_much).max_by_key(|(size, places)| bytes(**size, places));
        let Some((&size, places)) = largest else { return Vec::new() };
        places
            .drain(places.len().saturating_sub(MAX_HOLES)..)
            .filter_map(|(file, start)| Some((file.upgrade()?, start..start + size)))
            .collect()
    }
}

impl Spilled {
    pub(crate) fn leased(lease: &Arc<Lease>, offset: u64, bytes: usize, checksum: u64) -> Self {
        let owner = Owner::Checkpoint(Arc::clone(lease));
        Self { file: Arc::clone(&lease.file.handle), offset, bytes, checksum, owner }
    }

    /// Reads and checks the bytes. Any failure is of the kind [`io::ErrorKind::InvalidData`].
    pub(crate) fn read(&self, disk: &SpillDisk) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.bytes];
        work::count(Work::DiskReadBytes, self.bytes);
        let outcome = self.file.read_exact_at(&mut bytes, self.offset);
        disk.cleanup.lock().cached.push((Arc::clone(&self.file), self.blocks()));
        let problem = match outcome {
            Ok(()) if xxh3_64(&bytes) == self.checksum => return Ok(bytes),
            Ok(()) => "a checksum does not match".into(),
            Err(error) => error.to_string(),
        };
        disk.damaged_reads.fetch_add(1, Relaxed);
        Err(match &self.owner {
            Owner::Checkpoint(lease) => lease.file.discard(&problem),
            Owner::Disk(_) => {
                io::Error::new(io::ErrorKind::InvalidData, format!("spilled state is damaged: {problem}"))
            }
        })
    }

    /// Has the system start to read the bytes.
    pub fn prefetch(&self) {
        let _ = fadvise(&self.file, self.offset, NonZero::new(self.bytes as u64), Advice::WillNeed);
    }

    fn blocks(&self) -> Range<u64> {
        whole_blocks(self.offset..self.offset + self.bytes as u64)
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        if let (Owner::Disk(cleanup), Range { start, end }) = (&self.owner, self.blocks()) {
            cleanup.lock().unused.entry(end - start).or_default().push((Arc::downgrade(&self.file), start));
        }
    }
}

/// Widens a range of a file to the blocks that it touches.
fn whole_blocks(range: Range<u64>) -> Range<u64> {
    range.start / BLOCK_BYTES * BLOCK_BYTES..range.end.next_multiple_of(BLOCK_BYTES)
}

#[test]
fn a_scratch_file_is_closed_once_its_last_page_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let disk = SpillDisk::new(folder.path().into());
    let [first, second] = [1, 2].map(|byte| disk.write(vec![byte; 100]).unwrap());
    let file = Arc::downgrade(&first.file);
    // The file counts as full.
    *disk.open.lock() = None;
    drop(first);
    disk.tidy();
    assert_eq!(second.read(&disk).unwrap(), [2; 100]);

    drop(second);
    disk.tidy();
    assert!(file.upgrade().is_none());
    assert_eq!(disk.write(vec![3; 100]).unwrap().read(&disk).unwrap(), [3; 100]);
}

#[test]
fn spilling_leaves_half_of_the_reserve_but_may_use_its_own_blocks_again() {
    let folder = tempfile::tempdir().unwrap();
    let disk = SpillDisk::new(folder.path().into());
    let write = |free_mib: u64| {
        disk.write_given(vec![1; 100], Some(DiskSpace { total_bytes: 800 << 20, free_bytes: free_mib << 20 }))
    };
    let first = write(51).unwrap();
    assert!(write(50).is_none());
    drop(first);
    assert!(write(0).is_some());
}

#[test]
fn the_process_is_measured_while_the_disk_is_busy() {
    let folder = tempfile::tempdir().unwrap();
    let memory = super::MemoryBudget::new(1 << 40, folder.path().into());
    let _busy = memory.disk.cleanup.lock();
    memory.watch_process();
    let deadline = Instant::now() + Duration::from_secs(60);
    for _ in 0..3 {
        while memory.resident_bytes.swap(0, Relaxed) == 0 {
            assert!(Instant::now() < deadline, "the process is no longer measured");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
