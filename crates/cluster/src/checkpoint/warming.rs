//! Reads the pages of a checkpoint that has just been opened into the system's cache, in the order in which they lie on disk.
//!
//! Every page starts cold, and a worker would read each by itself, and wait for it. A page leaves the system's cache when a
//! worker takes it, and what none has taken after a while is dropped. No file is held open meanwhile, so a sweep frees it.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use deltaflow_dataflow::MemoryBudget;
use deltaflow_state::{Extent, FileId, PageFile};
use itertools::Itertools;

use crate::threads::blocking;

const THREADS: usize = 4;
const READ_BYTES: u64 = 1 << 20;
/// How long the pages stay cached. A replica has by then read those that its live rows need.
const CACHED_FOR: Duration = Duration::from_secs(60);
/// Fewer bytes than this are read soon enough by the workers.
const LEAST_BYTES: usize = 64 << 20;

/// Starts to read the pages among `extents`.
pub(super) fn warm<'a>(folder: &Path, extents: impl Iterator<Item = &'a Extent>, memory: &MemoryBudget) {
    let files = pages_by_file(extents, memory.budget_bytes().saturating_sub(memory.resident_bytes()));
    let files = files.into_iter().map(|(id, extents)| (folder.join(id.name()), extents));
    for share in (0..THREADS).cycle().zip(files).into_group_map().into_values() {
        tokio::spawn(async move {
            let to_read = share.clone();
            blocking(move || to_read.iter().for_each(|(path, extents)| _ = read(path, extents))).await;
            tokio::time::sleep(CACHED_FOR).await;
            blocking(move || share.into_iter().for_each(|(path, extents)| _ = uncache(path, &extents))).await;
        });
    }
}

/// The extents of each file that have pages, in order. There are none unless all would fit in `free_bytes` of the budget,
/// since there is no telling which of them will be needed.
fn pages_by_file<'a>(extents: impl Iterator<Item = &'a Extent>, free_bytes: usize) -> HashMap<FileId, Vec<Extent>> {
    let pages = extents.filter(|extent| extent.body_bytes > 0).copied().unique().collect_vec();
    if !(LEAST_BYTES..=free_bytes).contains(&pages.iter().map(|extent| extent.body_bytes).sum()) {
        return HashMap::new();
    }
    pages.into_iter().sorted_by_key(|extent| extent.offset).into_group_map_by(|extent| extent.file)
}

/// A failure is ignored, since the worker that needs the page will meet it too.
fn read(path: &Path, extents: &[Extent]) -> Option<()> {
    let file = File::open(path).ok()?;
    let mut buffer = vec![0; READ_BYTES as usize];
    for range in extents.iter().map(|extent| extent.whole()) {
        for offset in range.clone().step_by(READ_BYTES as usize) {
            file.read_exact_at(&mut buffer[..READ_BYTES.min(range.end - offset) as usize], offset).ok()?;
        }
    }
    Some(())
}

fn uncache(path: PathBuf, extents: &[Extent]) -> Option<()> {
    PageFile::new(File::open(&path).ok()?, path).uncache(0..extents.last()?.whole().end);
    Some(())
}

#[test]
fn pages_are_read_once_and_in_order_if_they_fit() {
    let extent = |file, offset, body_bytes| Extent { file: FileId(file), offset, bytes: body_bytes + 9, body_bytes };
    let first = extent(1, 0, 5);
    let second = extent(1, 100, LEAST_BYTES);
    let other = extent(2, 0, 5);
    let extents = [second, other, extent(3, 0, 0), first, second];
    let expected = HashMap::from([(FileId(1), vec![first, second]), (FileId(2), vec![other])]);
    assert_eq!(pages_by_file(extents.iter(), LEAST_BYTES + 10), expected);
    assert!(pages_by_file(extents.iter(), LEAST_BYTES + 9).is_empty());
}
