//! Keeps a node out of a folder that is in use, or that holds another node's data.
//!
//! A cluster repairs an empty or an old disk, but it cannot tell that a disk holds the ticks of another cluster.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use deltaflow_launcher::NodeName;
use deltaflow_wire::{Format, FormatError};

const FORMAT: Format = Format::new("node's folder", 1);

/// An exclusive lock on a node's folder, which is released when it is dropped.
pub(super) struct FolderLock {
    _locked: File,
}

impl FolderLock {
    /// Locks `folder`, and records `node` of `cluster` as its owner. Fails if it is locked or has another owner.
    pub(super) fn acquire(folder: &Path, cluster: &str, node: NodeName) -> Result<Self> {
        let place = folder.display();
        let us = format!("{node} of cluster {cluster}");
        let is_servers = folder.join("lock").is_file() && !folder.join("owner").is_file();
        ensure!(!is_servers, "{place} holds the data of `deltaflow serve`, not of {us}");
        let open = || {
            deltaflow_log::local::create_folder(folder)?;
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join("owner"))
        };
        let mut file = open().with_context(|| format!("cannot use {place}"))?;
        file.try_lock().with_context(|| format!("{place} is in use by another process"))?;

        let mut sealed = Vec::new();
        file.read_to_end(&mut sealed)?;
        match FORMAT.decode::<String>(&sealed) {
            Ok(owner) => ensure!(owner == us, "{place} holds the data of {owner}, not of {us}"),
            // The folder is new, or the write of its owner was torn. In either case the node may start.
            Err(FormatError::Damaged) => {
                file.set_len(0)?;
                file.rewind()?;
                file.write_all(&FORMAT.encode(&us))?;
                file.sync_all()?;
            }
            Err(foreign) => bail!("cannot use {place}: {foreign}"),
        }
        Ok(Self { _locked: file })
    }
}
