//! Stores blobs as plain files.
//!
//! New rows are refused while there is still some room, so that ticks go on, tables can be dropped, and compaction,
//! which is what frees space, can still write.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::Result;

use super::{
    check_room, check_room_for_compaction, create_folder, failed, has_room, needs_room_of, space_of, sync_folder,
    write_whole,
};
use crate::compaction::{MANIFEST_EXTENSION, SNAPSHOTS, TABLES};
use crate::tasks::{offload, unique_id};
use crate::{BlobName, BlobStore};

/// The folder that holds files while they are being written.
pub(super) const SCRATCH: &str = ".partial";

/// A [`BlobStore`] in a folder, which nothing else may be writing blobs to. It is cheap to clone.
#[derive(Clone)]
pub struct Folder(Arc<Files>);

struct Files {
    root: PathBuf,
    /// The name of the next scratch file. It starts at random, so that two processes never share one, even on a file
    /// system whose locks do not keep them apart.
    scratch_files: AtomicU64,
    /// The size of the segments written since the last snapshot. The next snapshot will need about as much room again.
    uncompacted_bytes: AtomicU64,
    /// The folders known to be durable. One that merely exists may be a moment old, or left by a killed process.
    durable_folders: Mutex<BTreeMap<PathBuf, Arc<Names>>>,
}

/// The names that have been added to one folder.
#[derive(Default)]
struct Names {
    added: AtomicU64,
    /// How many of the added names are durable.
    synced: Mutex<u64>,
}

impl Folder {
    /// Whether the disk has too little room for any new segment.
    pub fn is_full(&self) -> bool {
        !has_room(&self.0.root, self.0.uncompacted_bytes.load(Ordering::Relaxed))
    }

    /// Creates the folder if need be, and clears away any files that were left half written.
    pub fn open(root: &Path) -> Result<Self> {
        // Whatever is listed counts as durable, so it must be.
        for blobs in [crate::segment::FOLDER, SNAPSHOTS, TABLES].map(|name| root.join(name)) {
            unless_missing(super::sync_tree(&blobs)).map_err(failed("sync", &blobs))?;
        }
        let scratch = root.join(SCRATCH);
        create_folder(&scratch).map_err(failed("create", &scratch))?;
        let clear = || fs::read_dir(&scratch)?.try_for_each(|file| fs::remove_file(file?.path()));
        clear().map_err(failed("clear", &scratch))?;
        Ok(Self::for_reading(root))
    }

    /// Changes nothing in the folder, so it may be read-only, or another process may be writing to it.
    pub fn for_reading(root: &Path) -> Self {
        Self(Arc::new(Files {
            root: root.into(),
            scratch_files: unique_id().into(),
            uncompacted_bytes: 0.into(),
            durable_folders: Mutex::default(),
        }))
    }
}

#[async_trait]
impl BlobStore for Folder {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        let files = self.0.clone();
        let name = name.clone();
        offload(move || files.put(&name, &bytes).map_err(failed("write", &files.path(&name)))).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        let path = self.0.path(name);
        let name = name.clone();
        let get = move || match unless_missing(fs::read(&path)).map_err(failed("read", &path))? {
            Some(bytes) => name.verify(&bytes).map(|()| Some(bytes.into())),
            None => Ok(None),
        };
        offload(get).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        let files = self.0.clone();
        let folder = folder.to_owned();
        let list = move || {
            let mut names = Vec::new();
            files.list(&folder, &mut names).map(|()| names).map_err(failed("list", &files.root.join(&folder)))
        };
        offload(list).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        let paths: Vec<PathBuf> = names.iter().map(|name| self.0.path(name)).collect();
        let delete = |path: &PathBuf| unless_missing(fs::remove_file(path)).map(drop).map_err(failed("delete", path));
        offload(move || paths.iter().try_for_each(delete)).await
    }

    async fn needs_room_of(&self, bytes: u64) -> bool {
        let files = self.0.clone();
        let needs = move |disk| needs_room_of(disk, files.uncompacted_bytes.load(Ordering::Relaxed), bytes);
        let root = self.0.root.clone();
        offload(move || space_of(&root).is_ok_and(needs)).await
    }
}

impl Files {
    fn path(&self, name: &BlobName) -> PathBuf {
        self.root.join(name.as_str())
    }

    fn put(&self, name: &BlobName, bytes: &[u8]) -> io::Result<()> {
        if name.holds_rows() {
            check_room(&self.root, 2 * bytes.len() as u64 + self.uncompacted_bytes.load(Ordering::Relaxed))?;
            self.uncompacted_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        } else if name.as_str().starts_with(TABLES) {
            check_room_for_compaction(&self.root, bytes.len() as u64)?;
        } else if name.extension() == MANIFEST_EXTENSION {
            self.uncompacted_bytes.store(0, Ordering::Relaxed);
        }
        let path = self.path(name);
        let folder = path.parent().expect("a blob is in a folder");
        let names = self.prepare(folder)?;
        let scratch = self.root.join(SCRATCH).join(self.scratch_files.fetch_add(1, Ordering::Relaxed).to_string());
        // The scratch folder is nearly always empty, so a cleaner may have removed it.
        write_whole(&scratch, &path, bytes).or_else(|error| {
            fs::create_dir(self.root.join(SCRATCH)).map_err(|_| error)?;
            write_whole(&scratch, &path, bytes)
        })?;
        names.sync(folder)
    }

    fn prepare(&self, folder: &Path) -> io::Result<Arc<Names>> {
        let mut durable = self.durable_folders.lock().expect("a failed sync stops everything");
        if !durable.contains_key(folder) {
            fs::create_dir_all(folder)?;
            folder.ancestors().skip(1).take_while(|above| above.starts_with(&self.root)).try_for_each(sync_folder)?;
        }
        Ok(durable.entry(folder.into()).or_default().clone())
    }

    fn list(&self, folder: &str, names: &mut Vec<BlobName>) -> io::Result<()> {
        for child in unless_missing(fs::read_dir(self.root.join(folder)))?.into_iter().flatten() {
            let child = child?;
            let path = Path::new(folder).join(child.file_name()).display().to_string();
            if child.file_type()?.is_dir() { self.list(&path, names)? } else { names.extend(path.parse().ok()) }
        }
        Ok(())
    }
}

impl Names {
    /// Makes durable a name that has just been added.
    ///
    /// Syncs run one at a time, and each covers all the names added before it began. If two ran at once, one might fail
    /// and lose the other's name. The other would then succeed, and confirm a lost blob just before the process stops.
    fn sync(&self, folder: &Path) -> io::Result<()> {
        let ours = self.added.fetch_add(1, Ordering::SeqCst) + 1;
        let mut synced = self.synced.lock().expect("a failed sync stops everything");
        if *synced < ours {
            let added = self.added.load(Ordering::SeqCst);
            sync_folder(folder)?;
            *synced = added;
        }
        Ok(())
    }
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
