//! Remembers in a folder of ticks that its log has lost some, so that a restart does not hide the loss.
//!
//! Invariant: a folder that has the mark is not opened until an operator has removed the mark.

use std::fs::File;
use std::path::Path;

use deltaflow_model::{Code, Error, Result};

use super::sync_folder;

const MARK: &str = "lost-history";

/// Marks `folder`, and returns the error with which its process is to stop.
pub fn mark_history_lost(folder: &Path) -> Error {
    if let Err(error) = File::create(folder.join(MARK)).and_then(|_| sync_folder(folder)) {
        tracing::error!("cannot record in {} that the log has lost ticks: {error}", folder.display());
    }
    refusal(folder)
}

/// Fails if `folder` has been marked.
pub fn check_history_not_lost(folder: &Path) -> Result<()> {
    if folder.join(MARK).exists() { Err(refusal(folder)) } else { Ok(()) }
}

fn refusal(folder: &Path) -> Error {
    Error::new(Code::Damaged, "the log has lost ticks that had been committed")
        .with_detail("Disks have been lost or rolled back, and acknowledged rows may be gone.")
        .with_hint(format!(
            "Bring back the newer disks, or restore a backup. To go on without those rows, stop every node, delete the \
             workers' checkpoints and any later manifests in `snapshots`, and remove {} and the same file of any other witness. \
             If a cluster then stops again, do the same, empty etcd's folders too, and start its members with --refound.",
            folder.join(MARK).display()
        ))
}
