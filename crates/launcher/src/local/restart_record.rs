//! Remembers how far a rolling restart has got, so that it goes on from there if it is interrupted and run again.
//!
//! Invariant: a node is passed over only if it was restarted recently, with the same program, configuration and
//! authority. If the record is lost or damaged, nodes are merely restarted once more.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{CONFIG_FILE, LocalCluster};
use crate::{NodeName, Program};

const FILE_NAME: &str = "restart.json";
/// A restart that has restarted no node for this long has been given up, and the next one may have another purpose.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

/// The progress of a rolling restart that has not finished.
#[derive(Serialize, Deserialize)]
pub(super) struct RestartRecord {
    #[serde(skip)]
    path: PathBuf,
    program: Program,
    /// A hash of the configuration file and the authority's certificate.
    files_digest: u64,
    pub(super) restarted: Vec<NodeName>,
}

impl RestartRecord {
    /// The record of the restart that `cluster` is to go on with, or else an empty one.
    pub(super) async fn open(cluster: &LocalCluster) -> Result<Self> {
        let mut files = fs::read(cluster.folder.join(CONFIG_FILE))?;
        if let Some(certificates) = cluster.config.security.certificates() {
            files.extend(fs::read(certificates.authority())?);
        }
        let path = cluster.folder.join(FILE_NAME);
        let program = Program::own().await?.clone();
        let mut record = Self { path, program, files_digest: xxh3_64(&files), restarted: Vec::new() };
        record.restarted = record.restarted_earlier().unwrap_or_default();
        Ok(record)
    }

    fn restarted_earlier(&self) -> Option<Vec<NodeName>> {
        let age = fs::metadata(&self.path).ok()?.modified().ok()?.elapsed().ok()?;
        let earlier: Self = serde_json::from_slice(&fs::read(&self.path).ok()?).ok()?;
        let is_same_restart = earlier.program == self.program && earlier.files_digest == self.files_digest;
        (is_same_restart && age < FORGOTTEN_AFTER).then_some(earlier.restarted)
    }

    /// Records that these nodes have been ended and started again.
    pub(super) fn add(&mut self, names: &[NodeName]) -> Result<()> {
        self.restarted.extend(names);
        Ok(fs::write(&self.path, serde_json::to_vec(self)?)?)
    }

    /// Deletes the record, so that the next restart begins at the first node.
    pub(super) fn finish(self) -> Result<()> {
        if self.path.try_exists()? {
            fs::remove_file(&self.path)?;
        }
        Ok(())
    }
}
