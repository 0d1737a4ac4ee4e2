//! Reads the pages of a checkpoint that has just been opened into the system's cache, in the order in which they lie on disk.
//!
//! Every page starts cold, and a worker would read each by itself, and wait for it. A page leaves the system's cache when a
//! worker takes it, and what none has taken after a while is dropped. No file is held open meanwhile, so a sweep frees it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::MemoryBudget;
use deltaflow_state::{Extent, PageFile};
use itertools::Itertools;

use crate::threads::blocking;

const THREADS: usize = 4;
const READ_BYTES: u64 = 1 << 20;
/// How long the pages stay cached. A replica has by then read those that its live rows need.
const CACHED_FOR: Duration = Duration::from_secs(60);
/// Fewer bytes than this are read soon enough by the workers.
const LEAST_BYTES: usize = 64 << 20;

/// Starts to read the pages among `extents`, if they would all fit in the free part of the budget. Otherwise there is no
/// telling which of them will be needed.
pub(super) fn warm<'a>(folder: &Path, extents: impl Iterator<Item = &'a Extent>, memory: &MemoryBudget) {
    let pages = extents.filter(|extent| extent.body_bytes > 0).copied().unique().collect_vec();
    let bytes: usize = pages.iter().map(|extent| extent.body_bytes).sum();
    if bytes < LEAST_BYTES || bytes > memory.budget_bytes().saturating_sub(memory.resident_bytes()) {
        return;
    }
    let in_order = pages.into_iter().sorted_by_key(|extent| extent.offset);
    let files = in_order.into_group_map_by(|extent| extent.file).into_iter();
    let files: Arc<[(PathBuf, Vec<Extent>)]> = files.map(|(id, extents)| (folder.join(id.name()), extents)).collect();
    for thread in 0..THREADS {
        let files = files.clone();
        tokio::spawn(async move {
            let share = move || files.iter().skip(thread).step_by(THREADS).cloned().collect_vec();
            let (to_read, to_drop) = (share(), share());
            blocking(move || to_read.iter().for_each(|(path, extents)| _ = read(path, extents))).await;
            tokio::time::sleep(CACHED_FOR).await;
            blocking(move || to_drop.into_iter().for_each(|(path, extents)| _ = uncache(path, &extents))).await;
        });
    }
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
