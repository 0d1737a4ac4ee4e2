//! Keeps track of who may still read each stretch of pages in a data file, and punches out those that no one may.
//!
//! The last two parts hold leases, and so do whoever is reading a part, and the pages themselves, whose rows may be
//! nowhere else. Invariant: a stretch that has been punched out is never leased again, unless it has been
//! fetched anew.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use super::extent::{Extent, FileId};
use crate::memory::disk::{Lease, PageFile};

/// A hole costs the file system a transaction, which the log's syncs may have to wait for.
const SMALLEST_HOLE_BYTES: u64 = 256 << 10;

/// The leases on the data files of one folder.
#[derive(Default)]
pub struct Leases(Mutex<HashMap<FileId, Leased>>);

struct Leased {
    file: Arc<PageFile>,
    /// Each stretch's end and lease, by its start.
    stretches: BTreeMap<u64, (u64, Weak<Lease>)>,
}

impl Leases {
    /// A lease on the pages at `extent`, which are in `file`.
    pub fn grant(&self, file: &Arc<PageFile>, extent: Extent) -> Arc<Lease> {
        let mut files = self.0.lock();
        let leased = files.entry(extent.file).or_insert_with(|| Leased { file: file.clone(), stretches: [].into() });
        leased.stretches.entry(extent.offset).or_insert((extent.whole().end, Weak::new()));
        leased.share(extent).expect("it has just been entered")
    }

    /// Another lease on what was written to or read from this folder, if it is still there.
    pub(crate) fn renew(&self, extent: Extent) -> Option<Arc<Lease>> {
        self.0.lock().get_mut(&extent.file)?.share(extent)
    }

    /// Forgets the files that have been deleted, so that their space is freed and a new copy can take their name.
    pub fn forget_deleted_files(&self) {
        let deleted: Vec<_> = self.0.lock().extract_if(|_, leased| !leased.file.is_in_folder()).collect();
        // Closing a large file takes a while, so that is done outside the lock.
        drop(deleted);
    }

    /// The stretches of a `file` that are leased, or may be again.
    pub fn stretches(&self, file: FileId) -> Vec<Range<u64>> {
        self.0.lock().get(&file).iter().flat_map(|it| &it.stretches).map(|(&start, &(end, _))| start..end).collect()
    }

    /// Gives back the blocks that are under no lease.
    pub fn reclaim(&self) {
        let holes: Vec<_> =
            self.0.lock().values_mut().map(|leased| (leased.file.clone(), leased.take_holes())).collect();
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for (file, holes) in holes {
            for Range { start, end } in holes {
                // Where this can't be done, the file is written again once half of it is dead.
                let _ = fallocate(&file.handle, flags, start, end - start);
            }
        }
    }
}

impl Leased {
    fn share(&mut self, extent: Extent) -> Option<Arc<Lease>> {
        let (_, granted) = self.stretches.get_mut(&extent.offset)?;
        let new = || Arc::new(Lease { file: self.file.clone(), start: extent.envelope().end });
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
