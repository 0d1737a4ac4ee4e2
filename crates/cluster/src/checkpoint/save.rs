//! Saves a checkpoint part incrementally, writing only what no earlier part has written.
//!
//! Data with a similar lifetime shares a file. Holes are punched where pages are no longer needed, and if half of a file
//! is garbage all the same, its live data is written again. So the folder is little larger than the state.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{STATE_VERSION, SortedRun, TraceId};
use deltaflow_model::containment::contain;
use deltaflow_model::{CommitTime, DiskSpace, ViewId, ranges_within};
use deltaflow_state::{
    DataFiles, Extent, FileClass, FileId, Lease, PIECE_BYTES, PieceLedger, PieceSaver, StatePiece, Stored,
};
use itertools::Itertools;
use rustix::process::{Resource, getrlimit};

use super::folder::{CheckpointFolder, DataFile};
use super::manifest::{CheckpointManifest, CheckpointPiece, PIECE, StoredHead, StoredView};
use super::{CheckpointHead, CheckpointPart, PartId};
use crate::exchange::OutboxChunk;
use crate::feed::{History, Update};

/// The last checkpoint is not given up to leave less than this beyond the reserve, which is a sixteenth of that reserve.
const MIN_FREED_BYTES: u64 = 16 << 20;
/// Once saves have failed for this long, the log of a single shard need no longer have the ticks that follow the last one.
const USABLE_FOR: Duration = Duration::from_secs(120);

/// Records where the contents of the last saved or loaded part are stored, so that the next save can reuse them.
#[derive(Default)]
pub(crate) struct CheckpointLedger {
    /// Where the objects and the pages of the part are stored. A group of updates goes by its last.
    pub(super) pieces: PieceLedger,
    /// What each group of updates holds, by the address of its last.
    groups: HashMap<usize, SavedUpdates>,
    file_names: Vec<String>,
    /// The size of each arrangement in the last part.
    state_bytes: HashMap<TraceId, u64>,
    /// When a save first found the disk full, if none has succeeded since.
    full_since: Option<Instant>,
    /// Whether the last part is a partial checkpoint, which is of use only beside a whole one.
    is_partial: bool,
    /// The time of the last part's checkpoint.
    time: CommitTime,
    /// The time of the last checkpoint of which every process has its part, if that was noted since the last save. Any later
    /// part is an *orphan*, and of no use.
    complete: Option<CommitTime>,
    /// Earlier parts of whole checkpoints, oldest first, which are kept in case the last is damaged or of no use.
    older: Vec<OlderPart>,
}

/// What keeps an earlier part readable.
struct OlderPart {
    time: CommitTime,
    file_names: Vec<String>,
    _leases: Vec<Arc<Lease>>,
}

/// Consecutive updates of a view that were written as one piece.
///
/// An update is replaced by another object when it spills, so the last of a group does not vouch for the others.
struct SavedUpdates {
    first: CommitTime,
    /// The times of those whose rows were in runs.
    in_runs: Vec<CommitTime>,
}

/// The state of one save that is in progress.
struct Saving<'a> {
    old: &'a CheckpointLedger,
    pieces: PieceSaver<'a, OpenFiles<'a>>,
    groups: HashMap<usize, SavedUpdates>,
}

/// The data files that one save has begun.
struct OpenFiles<'a> {
    folder: &'a CheckpointFolder,
    by_class: HashMap<FileClass, DataFile>,
}

impl CheckpointLedger {
    /// Blocks until the part is on disk. Whether or not that succeeds, the folder keeps the last part that was
    /// saved, and the latest before it that is neither partial nor known to be an orphan, unless they are what keeps the disk full.
    pub(crate) fn save(&mut self, folder: &CheckpointFolder, id: PartId, part: CheckpointPart) -> io::Result<()> {
        let _writing = folder.lock();
        let traces = part.workers.iter().flat_map(|state| &state.traces).map(|(trace, _)| *trace).collect();
        let reusable = self.files_worth_keeping(folder);
        let files = OpenFiles { folder, by_class: HashMap::new() };
        let saving =
            Saving { old: self, pieces: PieceSaver::new(files, &self.pieces, reusable), groups: HashMap::new() };
        let saved = saving.write(id, part).map(|new| {
            let old = std::mem::take(self);
            let mut older = old.older;
            if !old.is_partial {
                older.push(OlderPart { time: old.time, file_names: old.file_names, _leases: old.pieces.into_leases() });
            }
            // Between whole checkpoints, one of several processes cannot know whether its last part will be completed.
            if !id.is_partial() || id.checkpoint.by.processes == 1 {
                older =
                    Vec::from_iter(older.into_iter().rfind(|part| old.complete.is_none_or(|time| part.time <= time)));
            }
            *self = Self { is_partial: id.is_partial(), older, ..new };
        });
        if !id.is_partial()
            && saved.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull)
            && let Ok(disk) = rustix::fs::statvfs(&folder.path)
        {
            let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
            let disk = DiskSpace { total_bytes: bytes(disk.f_blocks), free_bytes: bytes(disk.f_bavail) };
            self.note_full_disk(disk, &traces, Instant::now());
        }
        let kept = self.file_names.iter().chain(self.older.iter().flat_map(|part| &part.file_names)).collect();
        folder.sweep(&kept);
        if saved.is_ok() {
            folder.erase_if_due(&kept);
        }
        saved
    }

    /// Notes that a part of these `traces` had no room on the `disk`.
    ///
    /// Another program may take whatever is freed. So while a restart could use the last part, that is put at risk only for
    /// state that a statement has dropped, and not for what updates, merges and expiry leave behind all the time.
    pub(super) fn note_full_disk(&mut self, disk: DiskSpace, traces: &HashSet<TraceId>, now: Instant) {
        let dropped = self.state_bytes.iter().filter(|(trace, _)| !traces.contains(trace));
        let dropped_bytes: u64 = dropped.map(|(_, bytes)| bytes).sum();
        if now - *self.full_since.get_or_insert(now) > USABLE_FOR || dropped_bytes > MIN_FREED_BYTES {
            self.give_up_dead_state(disk);
        }
    }

    /// Gives up the saved parts, if they hold much that has since been dropped or has expired. Otherwise only a later part
    /// would free that, and the disk has no room for one. What is still live stays where it is, for the next part to reuse.
    ///
    /// The last part stays unless that makes room on the `disk` for the next, since a restart on a full disk needs one.
    fn give_up_dead_state(&mut self, disk: DiskSpace) {
        let missing_bytes = disk.reserve_bytes().saturating_sub(disk.free_bytes);
        let has_dead_state = self.pieces.dead_bytes() > missing_bytes + MIN_FREED_BYTES;
        if has_dead_state || !(self.is_partial || self.complete.is_some_and(|time| self.time > time)) {
            self.older.clear();
        }
        if has_dead_state {
            tracing::warn!("the disk is full, so the last checkpoint is given up to free what has been dropped since");
            self.pieces.forget_dead();
            self.file_names = self.pieces.live_bytes().into_keys().map(|file| file.name()).collect();
        }
    }

    /// Whether no part has been saved or loaded with this ledger.
    pub(crate) fn is_empty(&self) -> bool {
        self.file_names.is_empty()
    }

    /// Notes the time of the last checkpoint of which every process has saved its part. Any later part is an orphan.
    pub(crate) fn note_complete(&mut self, time: CommitTime) {
        self.complete = Some(time);
    }

    /// Notes a group of `updates`, of which there must be some.
    pub(super) fn note_updates(&mut self, updates: &[Arc<Update>], stored: &Stored) {
        let last = updates.last().expect("a group has an update");
        self.pieces.note(last, stored);
        self.groups.insert(address(last), SavedUpdates::of(updates));
    }

    /// Whether just these `updates` are stored, as they are now. If they are the `oldest` of their history, the piece may
    /// begin with others that have been trimmed.
    fn has_updates(&self, updates: &[Arc<Update>], are_oldest: bool) -> bool {
        let Some(group) = updates.last().and_then(|last| self.groups.get(&address(last))) else { return false };
        let first = updates[0].time();
        let has_same_times = group.first == first || are_oldest && group.first < first;
        has_same_times && group.in_runs.iter().copied().filter(|&time| time >= first).eq(times_in_runs(updates))
    }

    pub(super) fn note_files(&mut self, manifest: &CheckpointManifest) {
        self.file_names = manifest.file_names();
        self.state_bytes = manifest.state.image_bytes().map(|(&trace, bytes)| (trace, bytes)).into_grouping_map().sum();
        self.time = manifest.part.checkpoint.time;
    }

    /// The data files that the next part may refer to: those that are on this disk and at least half live.
    fn files_worth_keeping(&self, folder: &CheckpointFolder) -> HashSet<FileId> {
        let live_bytes = self.pieces.live_bytes();
        let worth_keeping = |(file, bytes): &(FileId, u64)| live_bytes.get(file).is_some_and(|live| 2 * live >= *bytes);
        let files = folder.data_file_bytes().into_iter().filter(worth_keeping);
        files.k_largest_by_key(max_files(), |&(_, bytes)| bytes).map(|(file, _)| file).collect()
    }
}

impl Saving<'_> {
    fn write(mut self, id: PartId, part: CheckpointPart) -> io::Result<CheckpointLedger> {
        let backfills = part.workers.first().map(|state| state.backfills.clone()).unwrap_or_default();
        let manifest = CheckpointManifest {
            state_version: STATE_VERSION,
            part: id,
            backfills,
            state: self.pieces.state(part.workers.into_iter().map(|state| state.traces).collect())?,
            head: part.head.map(|head| self.head(head)).transpose()?,
        };
        let pieces = self.pieces.finish(|OpenFiles { folder, by_class }| {
            by_class.into_values().try_for_each(DataFile::finish)?;
            folder.commit(&manifest)
        })?;
        let mut ledger = CheckpointLedger { pieces, groups: self.groups, ..CheckpointLedger::default() };
        ledger.note_files(&manifest);
        Ok(ledger)
    }

    fn head(
        &mut self,
        CheckpointHead { place, pool, build, position, views, messages }: CheckpointHead,
    ) -> io::Result<StoredHead> {
        let views = views.into_iter().map(|(id, history)| self.view(id, history)).collect::<io::Result<_>>()?;
        let store = |chunk: &Arc<OutboxChunk>| {
            self.pieces.store(chunk, |files| {
                Ok(vec![files.write(FileClass::Messages, &CheckpointPiece::Messages(chunk.read()), &[])?])
            })
        };
        let stored = messages.chunks.iter().map(store).collect::<io::Result<_>>()?;
        Ok(StoredHead { place, pool, build, position, views, released: messages.released, messages: stored })
    }

    fn view(&mut self, id: ViewId, history: History) -> io::Result<StoredView> {
        let runs = history.runs().map(|run| self.sorted_run(run)).collect::<io::Result<_>>()?;
        let History { outline, base, bundles, updates } = history;
        let base = self.updates(std::slice::from_ref(&base), false, FileClass::for_size(base.bytes_without_runs()))?;
        let mut stored = Vec::new();
        for bundle in &bundles {
            stored.push(self.pieces.store(bundle, |files| {
                Ok(vec![files.write(FileClass::Updates, &CheckpointPiece::Updates(bundle.updates()), &[])?])
            })?);
        }
        let old = self.old;
        let updates = Vec::from(updates);
        // Splitting after each update that ended a saved group reproduces the old groups, which are then reused
        // unless some of their updates have spilled since.
        let stretches = updates.split_inclusive(|update| old.pieces.has(update));
        let stretches = stretches.flat_map(|stretch| {
            let pieces = ranges_within(PIECE_BYTES, stretch.iter().map(|update| update.bytes_without_runs()));
            pieces.into_iter().map(|piece| &stretch[piece])
        });
        for stretch in stretches {
            stored.push(self.updates(stretch, stored.is_empty(), FileClass::Updates)?);
        }
        Ok(StoredView { id, outline, base, stretches: stored, runs })
    }

    /// Saves one of a view's runs a piece at a time, unless the last part stored it.
    fn sorted_run(&mut self, run: &Arc<SortedRun>) -> io::Result<Stored> {
        self.pieces.store(run, |files| {
            let append = |part| {
                let blocks = contain(|| run.encode(part)).map_err(io::Error::other)?;
                files.write(FileClass::for_size(run.packed_bytes()), &CheckpointPiece::Rows(blocks), &[])
            };
            run.parts(PIECE_BYTES).into_iter().map(append).collect()
        })
    }

    /// Writes `updates` as one piece, unless the last part stored the same in a file that is being kept.
    fn updates(&mut self, updates: &[Arc<Update>], are_oldest: bool, class: FileClass) -> io::Result<Stored> {
        let last = updates.last().expect("a group has an update");
        let write = |files: &mut OpenFiles<'_>| {
            Ok(vec![files.write(class, &CheckpointPiece::Updates(updates.to_vec()), &[])?])
        };
        self.groups.insert(address(last), SavedUpdates::of(updates));
        match self.old.has_updates(updates, are_oldest) {
            true => self.pieces.store(last, write),
            false => self.pieces.store_anew(last, write),
        }
    }
}

impl OpenFiles<'_> {
    fn write(&mut self, class: FileClass, piece: &CheckpointPiece, bodies: &[u8]) -> io::Result<Extent> {
        let file = match self.by_class.entry(class) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(none) => none.insert(self.folder.create()?),
        };
        file.append(&PIECE.encode(piece), bodies)
    }
}

impl DataFiles for OpenFiles<'_> {
    fn append(&mut self, class: FileClass, piece: StatePiece, bodies: &[u8]) -> io::Result<Extent> {
        self.write(class, &CheckpointPiece::State(piece), bodies)
    }

    fn lease(&self, class: FileClass, extent: Extent) -> Arc<Lease> {
        self.folder.leases.grant(&self.by_class[&class].file, extent)
    }
}

impl SavedUpdates {
    fn of(updates: &[Arc<Update>]) -> Self {
        Self { first: updates[0].time(), in_runs: times_in_runs(updates).collect() }
    }
}

/// The most data files that a part may refer to. They are all held open, so they get an eighth of what the process may
/// open. The smallest files beyond that are rewritten. Eight hours of checkpoints make about 6,000 files of large runs.
fn max_files() -> usize {
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8).clamp(500, 8192) as usize
}

fn times_in_runs(updates: &[Arc<Update>]) -> impl Iterator<Item = CommitTime> {
    updates.iter().filter(|update| update.has_runs()).map(|update| update.time())
}

fn address<T>(anchor: &Arc<T>) -> usize {
    Arc::as_ptr(anchor).addr()
}
