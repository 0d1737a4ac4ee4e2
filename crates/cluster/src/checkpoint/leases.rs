//! Keeps track of who may still read each stretch of pages in a data file, and punches out those that no one may.
//!
//! The last two parts hold leases, and so do whoever is reading a part, and the pages themselves, whose rows may be
//! nowhere else. Invariant: a stretch that has been punched out is never leased again, short of reading it anew, which
//! checks it.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};

use deltaflow_dataflow::Lease;
use deltaflow_wire::Format;
use itertools::Itertools;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use super::manifest::{Extent, FileId};

/// A hole costs the file system a transaction, which the log's syncs may have to wait for.
const SMALLEST_HOLE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Leases(Mutex<HashMap<FileId, Leased>>);

struct Leased {
    file: Arc<File>,
    /// Each stretch's end and lease, by its start.
    stretches: BTreeMap<u64, (u64, Weak<Lease>)>,
}

impl Leases {
    pub(super) fn grant(&self, file: &Arc<File>, extent: Extent) -> Arc<Lease> {
        let mut files = self.0.lock();
        let leased = files.entry(extent.file).or_insert_with(|| Leased { file: file.clone(), stretches: [].into() });
        leased.stretches.entry(extent.offset).or_insert((extent.offset + extent.bytes as u64, Weak::new()));
        leased.share(extent).expect("it has just been entered")
    }

    /// Another lease on what was written to or read from this folder, if it is still there.
    pub(super) fn renew(&self, extent: Extent) -> Option<Arc<Lease>> {
        self.0.lock().get_mut(&extent.file)?.share(extent)
    }

    /// Gives back the blocks that are under no lease, in those files that are `kept`, and forgets the other files.
    pub(super) fn reclaim(&self, folder: &Path, is_kept: impl Fn(FileId) -> bool) {
        let mut files = self.0.lock();
        let deleted: Vec<_> = files.extract_if(|&id, _| !is_kept(id)).collect();
        let holes: Vec<_> = files.iter_mut().map(|(&id, leased)| (id, leased.take_holes())).collect();
        drop(files);
        drop(deleted);
        for (id, holes) in holes.into_iter().filter(|(_, holes)| !holes.is_empty()) {
            // Where this can't be done, the file is written again once half of it is dead.
            let Ok(file) = File::options().write(true).open(folder.join(id.name())) else { continue };
            for Range { start, end } in holes {
                let _ = fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start);
            }
        }
    }
}

impl Leased {
    fn share(&mut self, extent: Extent) -> Option<Arc<Lease>> {
        let (end, granted) = self.stretches.get_mut(&extent.offset)?;
        let new = || Arc::new(Lease { file: self.file.clone(), end: *end - Format::TRAILER_BYTES as u64 });
        let lease = granted.upgrade().unwrap_or_else(new);
        *granted = Arc::downgrade(&lease);
        Some(lease)
    }

    fn take_holes(&mut self) -> Vec<Range<u64>> {
        let unused = self.stretches.extract_if(.., |_, (_, lease)| lease.strong_count() == 0);
        let adjoin = |this: Range<u64>, next: Range<u64>| {
            if this.end == next.start { Ok(this.start..next.end) } else { Err((this, next)) }
        };
        let holes = unused.map(|(start, (end, _))| start..end).coalesce(adjoin);
        holes.filter(|hole| hole.end - hole.start >= SMALLEST_HOLE_BYTES).collect()
    }
}
