//! Stores ticks in a series of files, each named for the index of its first tick.
//!
//! Invariant: a torn tail is dropped, and any other damage is reported. The last record alone can't say which of the
//! two it has suffered, so after each sync, and before the tick is shown to anyone, the count of ticks is synced to a file
//! of its own. That count is never high, and it includes every tick that has been shown.
//!
//! A file is filled with zeros when it is made. Appending then syncs no metadata, and goes on working on a full disk.
//!
//! ```text
//! record = length: u32 | XXH3 of the tick, seeded with its index: u64 | tick
//! ```

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, Error, Result};
use deltaflow_wire::Format;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Lock, check_history_not_lost, create_folder, failed, mark_history_lost, must_sync, sync_folder, write_whole,
};
use crate::log::{damaged, unreadable};
use crate::tasks::offload;
use crate::{Appended, TickIndex, TickStore};

/// The format of the count file, whose version stands for the layout of all the tick files.
const COUNT_FORMAT: Format = Format::new("tick count", 1);
const FILE_BYTES: usize = 1 << 20;
/// The size of a record's length and checksum.
const HEADER_BYTES: usize = 12;
const TICKS_PER_READ: usize = 1024;

pub(super) struct TickFiles {
    disk: Arc<Mutex<Disk>>,
    held: watch::Receiver<RetainedTicks>,
    failure: Arc<OnceLock<Error>>,
}

/// The durable ticks that have not been trimmed. There are few enough to keep in memory.
#[derive(Default)]
struct RetainedTicks {
    first: TickIndex,
    ticks: VecDeque<Bytes>,
}

struct Disk {
    folder: PathBuf,
    /// The first tick of each file.
    files: VecDeque<TickIndex>,
    /// The last file, and the part of it that is free.
    tail: Option<(File, Range<usize>)>,
    count: File,
    /// What was last written to `count`.
    counted: TickIndex,
    /// Why the log may no longer be used.
    failure: Arc<OnceLock<Error>>,
    held: watch::Sender<RetainedTicks>,
    _lock: Lock,
}

impl TickFiles {
    /// Loads the ticks in `folder`, and fails if any is damaged or missing. `has_history` says that there is other
    /// evidence that a tick was written.
    pub(super) fn open(folder: &Path, has_history: bool, lock: Lock) -> Result<Self> {
        create_folder(folder).map_err(failed("create", folder))?;
        check_history_not_lost(folder)?;
        let files = list(folder).map_err(failed("list", folder))?;
        let mut held = RetainedTicks { first: files.front().copied().unwrap_or(0), ticks: VecDeque::new() };
        let mut last = None;
        for &first in &files {
            let path = file_path(folder, first);
            if first != held.head() {
                return Err(lost(folder, held.head()));
            }
            let content = fs::read(&path).map_err(failed("read", &path))?;
            last = Some((path, held.load(&content).ok_or_else(|| lost(folder, held.head()))?, content));
        }
        if held.head() < read_count(folder)?.max(has_history.into()) {
            return Err(lost(folder, held.head()));
        }

        let tail = last.map(|(path, used, content)| reopen(&path, content, used).map_err(failed("write", &path)));
        let tail = tail.transpose()?;
        let count = open_count(folder, held.head()).map_err(failed("write", folder))?;
        let counted = held.head();
        let (publish, held) = watch::channel(held);
        let disk = Disk {
            folder: folder.into(),
            files,
            tail,
            count,
            counted,
            failure: Arc::default(),
            held: publish,
            _lock: lock,
        };
        Ok(Self { failure: disk.failure.clone(), disk: Arc::new(Mutex::new(disk)), held })
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Disk) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let disk = self.disk.clone();
        let work = move || {
            let mut disk = disk.lock().expect("a failed sync stops everything");
            disk.check_usable()?;
            work(&mut disk).map_err(failed("write to", &disk.folder))
        };
        offload(work).await
    }
}

#[async_trait]
impl TickStore for TickFiles {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        self.on_disk(move |disk| disk.append(index, tick)).await
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        let mut held = self.held.clone();
        let held = held.wait_for(|held| held.head() > from).await.expect("the disk lives as long as we do");
        let gone = || Error::new(Code::HistoryGone, format!("tick {from} has been trimmed"));
        let skipped = from.checked_sub(held.first).ok_or_else(gone)?;
        Ok(held.ticks.range(skipped as usize..).take(TICKS_PER_READ).cloned().collect())
    }

    async fn head(&self) -> Result<TickIndex> {
        self.failure.get().map_or_else(|| Ok(self.held.borrow().head()), |failure| Err(failure.clone()))
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        self.on_disk(move |disk| disk.trim(before)).await
    }

    async fn report_loss(&self, _lost: Option<Bytes>) -> Result<()> {
        Err(self.on_disk(|disk| Ok(disk.failure.get_or_init(|| mark_history_lost(&disk.folder)).clone())).await?)
    }
}

impl RetainedTicks {
    fn head(&self) -> TickIndex {
        self.first + self.ticks.len() as u64
    }

    /// Loads a file's ticks, and returns how many bytes they fill. Returns `None` if a good record follows a bad one,
    /// which a torn write can't explain.
    fn load(&mut self, content: &[u8]) -> Option<usize> {
        let mut rest = content;
        while let Some((checksum, tick, after)) = split_record(rest) {
            if checksum != xxh3_64_with_seed(tick, self.head()) {
                break;
            }
            self.ticks.push_back(Bytes::copy_from_slice(tick));
            rest = after;
        }
        (!holds_later_record(rest, self.head())).then_some(content.len() - rest.len())
    }
}

impl Disk {
    /// Fails if ticks have been lost, or if the folder is no longer the one that they were written to.
    fn check_usable(&mut self) -> Result<()> {
        let is_replaced = match fs::read(self.folder.join("count")) {
            Ok(bytes) => COUNT_FORMAT.decode(&bytes).is_ok_and(|count| u64::from_le_bytes(count) < self.counted),
            Err(error) => error.kind() == io::ErrorKind::NotFound && self.folder.try_exists().is_ok_and(|it| !it),
        };
        if is_replaced {
            self.failure.get_or_init(|| mark_history_lost(&self.folder));
        }
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn append(&mut self, index: TickIndex, tick: Bytes) -> io::Result<Appended> {
        if index != self.held.borrow().head() {
            return Ok(Appended::Lost);
        }
        let length = u32::try_from(tick.len()).expect("ticks are small");
        let record = [&length.to_le_bytes()[..], &xxh3_64_with_seed(&tick, index).to_le_bytes(), &tick].concat();
        if self.tail.as_ref().is_none_or(|(_, free)| free.len() < record.len()) {
            self.start_file(index, record.len())?;
        }
        let (file, free) = self.tail.as_mut().expect("a file was just started");
        file.write_all_at(&record, free.start as u64)?;
        must_sync(file.sync_data(), &self.folder);
        free.start += record.len();

        match self.count.write_all_at(&encode_count(index + 1), 0) {
            Ok(()) => {
                must_sync(self.count.sync_data(), &self.folder);
                self.counted = index + 1;
            }
            Err(error) => tracing::warn!("cannot count the ticks in {}: {error}", self.folder.display()),
        }
        self.held.send_modify(|held| held.ticks.push_back(tick));
        Ok(Appended::Won)
    }

    fn start_file(&mut self, first: TickIndex, needed_bytes: usize) -> io::Result<()> {
        let path = file_path(&self.folder, first);
        let size = FILE_BYTES.max(needed_bytes);
        self.tail = None;
        write_whole(&self.folder.join("partial"), &path, &vec![0; size])?;
        sync_folder(&self.folder)?;
        if self.files.back() != Some(&first) {
            self.files.push_back(first);
        }
        self.tail = Some((File::options().write(true).open(&path)?, 0..size));
        Ok(())
    }

    /// Deletes the files that hold only ticks before `before`. Each deletion is synced before the next, so that a loss
    /// of power can't leave a gap between files.
    fn trim(&mut self, before: TickIndex) -> io::Result<()> {
        self.held.send_if_modified(|held| {
            held.ticks.drain(..before.saturating_sub(held.first) as usize);
            held.first = held.first.max(before);
            false
        });
        while self.files.get(1).is_some_and(|&second| second <= before) {
            fs::remove_file(file_path(&self.folder, self.files[0]))?;
            self.files.pop_front();
            sync_folder(&self.folder)?;
        }
        Ok(())
    }
}

/// Each run of sound ticks in a server's `data` folder. This changes nothing, and takes no lock.
pub fn surviving_ticks(data: &Path) -> Vec<Vec<Bytes>> {
    let folder = data.join(super::TICKS);
    let mut runs: Vec<RetainedTicks> = Vec::new();
    for first in list(&folder).unwrap_or_default() {
        let mut run = runs.pop_if(|run| run.head() == first).unwrap_or(RetainedTicks { first, ticks: VecDeque::new() });
        run.load(&fs::read(file_path(&folder, first)).unwrap_or_default());
        runs.push(run);
    }
    runs.into_iter().map(|run| run.ticks.into()).collect()
}

/// Wipes any torn tail, and writes the rest again: a process that died may have left ticks that never reached the disk.
fn reopen(path: &Path, mut content: Vec<u8>, used: usize) -> io::Result<(File, Range<usize>)> {
    content[used..].fill(0);
    let file = File::options().write(true).open(path)?;
    file.write_all_at(&content, 0)?;
    must_sync(file.sync_all(), path);
    Ok((file, used..content.len()))
}

/// Whether `rest`, which begins with the bad record of tick `bad`, holds a good record of any later tick. The bad record's
/// length cannot be trusted, and the damage may cover several records, so every offset is tried.
fn holds_later_record(rest: &[u8], bad: TickIndex) -> bool {
    let written = rest.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    (HEADER_BYTES..written).any(|offset| {
        let mut indexes = bad + 1..=bad + (offset / HEADER_BYTES) as TickIndex;
        split_record(&rest[offset..]).is_some_and(|(checksum, tick, _)| {
            !tick.is_empty() && indexes.any(|index| checksum == xxh3_64_with_seed(tick, index))
        })
    })
}

fn split_record(bytes: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (tick, after) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((u64::from_le_bytes(*checksum), tick, after))
}

fn list(folder: &Path) -> io::Result<VecDeque<TickIndex>> {
    let mut firsts = Vec::new();
    for file in fs::read_dir(folder)? {
        firsts
            .extend(file?.file_name().to_str().and_then(|name| name.strip_suffix(".ticks")?.parse::<TickIndex>().ok()));
    }
    firsts.sort_unstable();
    Ok(firsts.into())
}

fn file_path(folder: &Path, first: TickIndex) -> PathBuf {
    folder.join(format!("{first:012}.ticks"))
}

/// A count that is missing or damaged is taken as zero, and the ticks are then judged by their checksums alone.
///
/// A failure to read it is an error, or a damaged last tick would be taken for a torn one, and be overwritten.
fn read_count(folder: &Path) -> Result<TickIndex> {
    let path = folder.join("count");
    match fs::read(&path).map(|bytes| COUNT_FORMAT.decode(&bytes)) {
        Ok(Ok(count)) => Ok(u64::from_le_bytes(count)),
        Ok(Err(error)) if error.is_of_another_release() => Err(unreadable(path.display())(error)),
        Ok(Err(_)) => Ok(0),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        Err(error) => Err(failed("read", &path)(error)),
    }
}

fn open_count(folder: &Path, count: TickIndex) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(folder.join("count"))?;
    let bytes = encode_count(count);
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    must_sync(file.sync_all(), folder);
    sync_folder(folder)?;
    Ok(file)
}

/// Encodes the count at a fixed length, so that it can be overwritten in place.
fn encode_count(count: TickIndex) -> Bytes {
    COUNT_FORMAT.encode(&count.to_le_bytes())
}

fn lost(folder: &Path, index: TickIndex) -> Error {
    damaged(format!("tick {index} in {} is damaged or missing", folder.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn a_tick_is_not_shown_unless_its_count_has_been_synced() {
        const IS_CHILD: &str = "DELTAFLOW_TEST_FAILS_A_SYNC";
        const SIGABRT: i32 = 6;
        if std::env::var_os(IS_CHILD).is_some() {
            let lock = crate::local::lock(Path::new(".")).unwrap();
            let files = TickFiles::open(Path::new("ticks"), false, lock).unwrap();
            let mut disk = files.disk.lock().unwrap();
            // This file can be written to, but not synced.
            disk.count = File::create("/dev/null").unwrap();
            disk.append(0, "tick".into()).unwrap();
            return;
        }
        let scratch = tempfile::tempdir().unwrap();
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("a_tick_is_not_shown_unless_its_count_has_been_synced").env(IS_CHILD, "1").current_dir(&scratch);
        assert_eq!(child.output().unwrap().status.signal(), Some(SIGABRT));
    }
}
