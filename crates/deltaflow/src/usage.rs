//! Measures what this process has used of its machine, for the console and the metrics.

use std::path::PathBuf;
use std::sync::OnceLock;

use deltaflow_launcher::CertificateWatch;
use deltaflow_log::local::{Folder, has_room};
use deltaflow_model::{NodeUsage, ProcessResources};
use parking_lot::Mutex;

/// Knows a process's data folder, and holds the watches on its certificates.
pub(crate) struct NodeMeter {
    data: PathBuf,
    /// The folder of blobs, if the process is a store.
    pub(crate) blobs: OnceLock<Folder>,
    certificates: Mutex<Vec<CertificateWatch>>,
}

impl NodeMeter {
    pub(crate) fn new(data: PathBuf) -> Self {
        Self { data, blobs: OnceLock::new(), certificates: Mutex::default() }
    }

    /// Keeps `watch` running, and counts its certificates among the process's.
    pub(crate) fn hold(&self, watch: CertificateWatch) {
        self.certificates.lock().push(watch);
    }

    /// Returns `None` on a system that does not report on processes.
    pub(crate) fn measure(&self) -> Option<NodeUsage> {
        let disk = rustix::fs::statvfs(&self.data).ok();
        Some(NodeUsage {
            process: ProcessResources::measure()?,
            disk_bytes: disk.as_ref().map_or(0, |disk| disk.f_blocks * disk.f_frsize),
            free_disk_bytes: disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize),
            is_disk_full: self.blobs.get().map_or_else(|| !has_room(&self.data, 0), Folder::is_full),
            certificate_expiry_s: self.certificates.lock().iter().map(CertificateWatch::expiry_s).min(),
        })
    }
}
