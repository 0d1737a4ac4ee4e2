//! The switches of `shim.c`, which give a running node a wrong clock or a bad disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::Node;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// In the order of `struct switches`.
#[derive(Clone, Copy)]
pub(crate) enum Switch {
    ClockOffsetSeconds,
    SyncDelayMs,
    SyncsFail,
    WritesFail,
    SyncsLie,
    /// Which `Syncs` are delayed.
    DelayedSyncs,
    /// The error number with which every read of a store's blobs fails.
    BlobReadError,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Syncs {
    All,
    OfTicks,
    OfRows,
    OfFolders,
}

pub(crate) struct Shim {
    folder: PathBuf,
}

impl Shim {
    /// A node looks for its switches as it starts, so they are made for every name that one might have.
    pub(super) fn install(parent: &Path) -> Result<Self> {
        let folder = parent.join("shim");
        fs::create_dir(&folder)?;
        fs::write(folder.join("shim.so"), LIBRARY)?;
        let roles = ["gateway", "store", "sequencer", "worker"];
        let names = roles.iter().flat_map(|role| (0..32).map(move |place| format!("{role}-{place}")));
        for name in names.chain(["serve".to_owned()]) {
            fs::write(folder.join(name), [0; 7 * size_of::<i64>()])?;
        }
        Ok(Self { folder })
    }

    pub(super) fn environment(&self) -> [(&str, PathBuf); 2] {
        [("LD_PRELOAD", self.folder.join("shim.so")), ("FAULTS_SWITCHES", self.folder.clone())]
    }

    /// The value holds, across restarts too, until it is set to 0.
    pub(crate) fn set(&self, node: &Node, switch: Switch, value: i64) -> Result<()> {
        let file = File::options().write(true).open(self.folder.join(&node.name))?;
        Ok(file.write_all_at(&value.to_ne_bytes(), (switch as usize * size_of::<i64>()) as u64)?)
    }
}
