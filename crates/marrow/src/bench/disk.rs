//! Measures the engine's folder from outside, using only a Parquet reader.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use parquet::file::metadata::ParquetMetaDataReader;
use serde::Serialize;
use walkdir::WalkDir;

/// The disk space that the engine uses. In a cluster every copy counts. Holes in sparse files do not count.
#[derive(Debug, Default, Serialize)]
pub(super) struct DiskUsage {
    pub bytes: u64,
    /// The size of the table files of `scans`, which do not yet hold the latest scans.
    pub scan_bytes: u64,
    pub scan_rows: u64,
}

impl DiskUsage {
    /// Measures `folder`. The engine is still running, so files that are deleted meanwhile are skipped.
    pub(super) fn measure(folder: &Path) -> Self {
        let mut disk = Self::default();
        for entry in WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.file_type().is_file()) {
            let bytes = entry.metadata().map_or(0, |file| file.len().min(512 * file.blocks()));
            disk.bytes += bytes;
            if let Some(rows) = scans_in(entry.path()) {
                disk.scan_bytes += bytes;
                disk.scan_rows += rows;
            }
        }
        disk
    }
}

fn scans_in(path: &Path) -> Option<u64> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(&File::open(path).ok()?).ok()?;
    let file = footer.file_metadata();
    let holds_scans = file.schema_descr().columns().iter().any(|column| column.name() == "scanned_at");
    holds_scans.then_some(file.num_rows() as u64)
}
