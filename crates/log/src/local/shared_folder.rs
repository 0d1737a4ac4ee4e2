//! Stores blobs in a folder that several processes write to, and that the log does not depend on.
//!
//! Invariant: whatever fails there is only an error. A [`Folder`] stops the process when a sync fails, as the log's own must.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, Error, Result};

use super::Folder;
use super::folder::SCRATCH;
use crate::tasks::{offload, unique_id};
use crate::{BlobName, BlobStore};

/// A file that has been half written for this long was left by a process that died.
const ABANDONED_AFTER: Duration = Duration::from_secs(30);

/// The folder of a continuous backup.
pub struct SharedFolder {
    root: PathBuf,
    reader: Folder,
}

impl SharedFolder {
    /// Changes nothing in the folder, which the first write creates if need be.
    pub fn new(root: &Path) -> Self {
        Self { root: root.into(), reader: Folder::for_reading(root) }
    }
}

#[async_trait]
impl BlobStore for SharedFolder {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        let scratch = self.root.join(SCRATCH).join(unique_id().to_string());
        let path = self.root.join(name.as_str());
        let failed = |error| Error::new(Code::Unavailable, format!("cannot write {name}: {error}"));
        offload(move || write(&scratch, &path, &bytes).inspect_err(|_| drop(fs::remove_file(&scratch))))
            .await
            .map_err(failed)
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        self.reader.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.reader.list(folder).await
    }

    /// Also deletes the folders that this leaves empty, and the files that were left half written.
    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.reader.delete(names).await?;
        let mut folders = Vec::from_iter(names.iter().map(|name| self.root.join(name.as_str()).with_file_name("")));
        folders.dedup();
        let scratch = self.root.join(SCRATCH);
        let tidy = move || {
            folders.iter().for_each(|folder| drop(fs::remove_dir(folder)));
            for file in fs::read_dir(scratch).into_iter().flatten().flatten() {
                let age = file.metadata().and_then(|file| file.modified()).map(|time| time.elapsed());
                if matches!(age, Ok(Ok(age)) if age > ABANDONED_AFTER) {
                    fs::remove_file(file.path()).ok();
                }
            }
        };
        offload(tidy).await;
        Ok(())
    }
}

fn write(scratch: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let [scratch_folder, folder] = [scratch, path].map(|file| file.parent().expect("a file is in a folder"));
    create_durably(scratch_folder)?;
    let mut file = File::create(scratch)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    create_durably(folder)?;
    fs::rename(scratch, path)?;
    File::open(folder)?.sync_all()
}

fn create_durably(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}
