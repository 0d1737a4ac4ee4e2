//! Erases the pieces of data files that no checkpoint needs, since they may hold rows that have been purged.
//!
//! Invariant: no byte is erased that a manifest in the folder names, that is under a lease, or that anyone may be about to
//! read or to reuse. See `journal/erasing-purged-values.md`.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use deltaflow_state::FileId;
use itertools::Itertools;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use super::PartId;
use super::folder::CheckpointFolder;

/// Holes cost the file system transactions, so they are made only after every so many saves, or after this long.
pub(super) const SAVES_PER_ERASURE: usize = 6;
const ERASE_EVERY: Duration = Duration::from_secs(30);

/// Decides when a folder's dead pieces are erased.
#[derive(Default)]
pub(crate) struct FolderErasure {
    /// Whether rows have ever been purged. Until then, erasing is not worth its cost.
    pub(crate) is_wanted: AtomicBool,
    /// The saves since a replica last began to load a part. The first of them may be its predecessor's, which does not know
    /// what the new one will reuse.
    saves: AtomicUsize,
    erased_at: Mutex<Option<Instant>>,
    /// Whoever reads a part holds a clone, since a sweep may delete that part's manifest meanwhile.
    pub(super) readers: Arc<()>,
    /// The gaps between the live pieces at the last erasure.
    erased: Mutex<HashSet<(FileId, Range<u64>)>>,
}

impl FolderErasure {
    pub(super) fn note_loading(&self) {
        self.saves.store(0, SeqCst);
        self.erased.lock().clear();
    }
}

impl CheckpointFolder {
    /// Erases the dead pieces if that is due. Call it after each save and its sweep, which has `kept` these
    /// files, with the folder locked.
    pub(super) fn erase_if_due(&self, kept: &HashSet<&String>) {
        let FolderErasure { is_wanted, saves, erased_at, readers, .. } = &self.erasure;
        let is_late = erased_at.lock().get_or_insert_with(Instant::now).elapsed() >= ERASE_EVERY;
        if saves.fetch_add(1, SeqCst) + 1 >= if is_late { 2 } else { SAVES_PER_ERASURE }
            && is_wanted.load(SeqCst)
            && Arc::strong_count(readers) == 1
        {
            saves.store(0, SeqCst);
            *erased_at.lock() = Some(Instant::now());
            if let Err(error) = self.erase_dead_pieces(kept) {
                tracing::warn!("cannot erase the remains of old checkpoints yet: {error}");
            }
        }
    }

    /// Deletes every checkpoint, if the folder `is_unused` once no save or transfer is under way. It blocks.
    pub(crate) fn clear(&self, is_unused: impl FnOnce() -> bool) {
        let _writing = self.lock();
        if is_unused() {
            self.delete_all_but(&HashSet::new());
        }
    }

    /// The names of the manifests in the folder. It blocks.
    pub(crate) fn manifest_names(&self) -> BTreeSet<String> {
        self.names().filter(|name| PartId::from_name(name).is_some()).collect()
    }

    /// Whether the folder has no file. It blocks.
    pub(crate) fn is_empty(&self) -> bool {
        self.names().next().is_none()
    }

    fn erase_dead_pieces(&self, kept: &HashSet<&String>) -> io::Result<()> {
        let mut live = HashMap::<FileId, Vec<Range<u64>>>::new();
        for part in
            self.names().chain(kept.iter().copied().cloned()).filter_map(|name| PartId::from_name(&name)).unique()
        {
            self.manifest(part)?.1.extents().for_each(|it| live.entry(it.file).or_default().push(it.whole()));
        }
        let erased = std::mem::take(&mut *self.erasure.erased.lock());
        let mut gaps = HashSet::new();
        for (id, mut pieces) in live {
            let file = File::options().write(true).open(self.path.join(id.name()))?;
            let end = file.metadata()?.len();
            pieces.extend(self.leases.stretches(id));
            pieces.push(end..end);
            pieces.sort_by_key(|piece| piece.start);
            let mut passed = 0;
            for piece in pieces {
                let gap = passed..piece.start;
                passed = passed.max(piece.end);
                if !gap.is_empty() && gaps.insert((id, gap.clone())) && !erased.contains(&(id, gap.clone())) {
                    self.disk.time(|| erase(&file, gap))?;
                }
            }
        }
        *self.erasure.erased.lock() = gaps;
        Ok(())
    }
}

/// Makes a `range` of the file read as zeros, also where it shares a block with other bytes.
fn erase(file: &File, Range { start, end }: Range<u64>) -> io::Result<()> {
    static ZEROS: [u8; 1 << 16] = [0; _];
    match fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start) {
        Err(rustix::io::Errno::OPNOTSUPP) => (start..end)
            .step_by(ZEROS.len())
            .try_for_each(|at| file.write_all_at(&ZEROS[..ZEROS.len().min((end - at) as usize)], at)),
        outcome => Ok(outcome?),
    }
}
