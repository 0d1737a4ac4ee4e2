//! A real folder, with a record of which of its writes would survive a loss of power.
//!
//! A file's bytes are durable once the file is synced, and its name once its folder is. Anything else may or may not
//! be there. A node's files only ever grow, so a sync need only note the new end of one.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::local::Folder;
use deltaflow_log::{BlobName, BlobStore};
use deltaflow_model::{Code, Error, Result};
use parking_lot::Mutex;
use tokio::time::{sleep, sleep_until};

use crate::machine::{Process, millis, one_in};

/// Listing a longer folder at every sync took half of all the time. Its sync is taken to cover the files that were synced
/// before it, and no deletion.
const LONGEST_LISTING: usize = 32;

/// The content of every file. A folder has `None`.
pub(crate) type Image = BTreeMap<PathBuf, Option<Vec<u8>>>;

pub(crate) struct Disk {
    pub(crate) root: PathBuf,
    synced: Mutex<Synced>,
    /// What it will hold when the machine next starts, if that is not what it holds now.
    fate: Mutex<Option<Image>>,
}

/// What has been synced, by inode.
#[derive(Default)]
struct Synced {
    files: HashMap<u64, Vec<u8>>,
    folders: HashMap<u64, Vec<Child>>,
    /// The number of each one's last sync.
    turns: HashMap<u64, u64>,
    syncs: u64,
}

#[derive(Clone)]
struct Child {
    name: OsString,
    inode: u64,
    is_folder: bool,
}

impl Disk {
    pub(crate) fn empty(root: PathBuf) -> Self {
        Self { root, synced: Mutex::default(), fate: Mutex::new(Some(Image::new())) }
    }

    pub(crate) fn sync(&self, path: &Path) {
        let mut file = File::open(path).unwrap();
        let metadata = file.metadata().unwrap();
        let mut synced = self.synced.lock();
        synced.note_turn(metadata.ino());
        if metadata.is_dir() {
            let listing = synced.folders.entry(metadata.ino()).or_default();
            if listing.len() < LONGEST_LISTING {
                *listing = children(path);
            }
        } else {
            let bytes = synced.files.entry(metadata.ino()).or_default();
            file.seek(SeekFrom::Start(bytes.len() as u64)).unwrap();
            file.read_to_end(bytes).unwrap();
        }
    }

    pub(crate) fn lose_power(&self) {
        self.replace(self.durable());
    }

    /// One of the states in which a loss of power could leave it now.
    pub(crate) fn durable(&self) -> Image {
        self.fate.lock().clone().unwrap_or_else(|| {
            let mut image = Image::new();
            self.synced.lock().salvage(&self.root, fs::metadata(&self.root).unwrap().ino(), &mut image);
            image
        })
    }

    pub(crate) fn replace(&self, image: Image) {
        *self.fate.lock() = Some(image);
    }

    pub(crate) fn mount(&self) {
        let Some(image) = self.fate.lock().take() else { return };
        fs::remove_dir_all(&self.root).ok();
        fs::create_dir_all(&self.root).unwrap();
        for (path, content) in &image {
            content.as_ref().map_or_else(|| fs::create_dir(path), |bytes| fs::write(path, bytes)).unwrap();
        }
        *self.synced.lock() = Synced::default();
        image.keys().chain([&self.root]).for_each(|path| self.sync(path));
    }
}

impl Synced {
    fn note_turn(&mut self, inode: u64) {
        self.syncs += 1;
        self.turns.insert(inode, self.syncs);
    }

    fn salvage(&self, folder: &Path, inode: u64, image: &mut Image) {
        let listing = self.folders.get(&inode).cloned().unwrap_or_default();
        let by_luck = one_in(4);
        let is_stale = listing.len() >= LONGEST_LISTING;
        let came_before_sync = |child: &Child| self.turns.get(&child.inode) < self.turns.get(&inode);
        let later = children(folder).into_iter().filter(|child| by_luck || (is_stale && came_before_sync(child)));
        let by_name = BTreeMap::from_iter(listing.into_iter().chain(later).map(|child| (child.name.clone(), child)));
        for Child { name, inode, is_folder } in by_name.into_values() {
            let path = folder.join(name);
            if is_folder {
                self.salvage(&path, inode, image);
            }
            image.insert(path.clone(), (!is_folder).then(|| self.torn(&path, inode)));
        }
    }

    /// What was synced, and perhaps some of what was written since.
    fn torn(&self, file: &Path, inode: u64) -> Vec<u8> {
        let synced = self.files.get(&inode).cloned().unwrap_or_default();
        match fs::metadata(file) {
            Ok(now) if now.ino() == inode && now.len() as usize > synced.len() && fastrand::bool() => {
                fs::read(file).unwrap()[..fastrand::usize(synced.len()..=now.len() as usize)].to_vec()
            }
            _ => synced,
        }
    }
}

fn children(folder: &Path) -> Vec<Child> {
    let child = |entry: fs::DirEntry| Child {
        name: entry.file_name(),
        inode: entry.ino(),
        is_folder: entry.file_type().unwrap().is_dir(),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(child).collect()
}

/// A store's folder, whose operations take as long as its machine's simulated disk does.
pub(crate) struct Paced {
    pub(crate) folder: Folder,
    pub(crate) process: Arc<Process>,
}

impl Paced {
    async fn delay<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.wait().await?;
        let outcome = call.await;
        self.wait().await?;
        outcome
    }

    async fn wait(&self) -> Result<()> {
        let ailments = &self.process.machine.ailments;
        let is_slow = ailments.lock().slow_disk.lasts();
        sleep(if is_slow { millis(..2_000) } else { millis(..2) }).await;
        let stalled = ailments.lock().stalled;
        if let Some(end) = stalled.end() {
            sleep_until(end).await;
        }
        if self.process.ended.is_cancelled() { Err(Error::new(Code::Unavailable, "the store is dead")) } else { Ok(()) }
    }
}

#[async_trait]
impl BlobStore for Paced {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        if self.process.machine.ailments.lock().full_disk.lasts() {
            *self.process.machine.ailments.lock().refused_writes.entry(name.to_string()).or_default() += 1;
            return Err(Error::new(Code::DiskFull, "the disk is full"));
        }
        self.delay(self.folder.put(name, bytes)).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        let outcome = self.delay(self.folder.get(name)).await;
        if self.process.machine.ailments.lock().failing_reads.lasts() {
            return Err(Error::new(Code::Unavailable, format!("cannot read {name}: too many open files")));
        }
        outcome
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.delay(self.folder.list(folder)).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.delay(self.folder.delete(names)).await
    }
}
