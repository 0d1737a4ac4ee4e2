//! Learns which operator a process keeps dying in, so that the process can start without it.
//!
//! A stack overflow, an abort or a kill for memory cannot be caught. It also comes again at each start, since the replay
//! gives the same operator the same rows. So a process that follows one which died during its replay writes down each
//! step of its own replay before taking it. What it wrote outlives it in the system's cache, and needs no sync.
//!
//! ```text
//! first process     dies in step S, which is live
//! second            dies in S during its replay, which it had marked as unfinished
//! third, fourth     write S down, and die in it
//! fifth             fails the operator instead of taking S, and so the views that need it
//! ```
//!
//! The file has [`MAX_SUSPECTS`] entries for the steps that processes died in, one for an orderly exit, and then one for
//! each worker.
//!
//! Invariant: the file is only a hint. If it is lost, old or damaged, no answer changes. See
//! `journal/when-a-view-is-suspended.md`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use deltaflow_ir::NodeId;
use deltaflow_model::{CommitTime, containment};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The room for one encoded [`CrashEntry`].
const ENTRY_BYTES: usize = 32;
/// Only so many of the latest steps are remembered. It is twice the workers of a large process.
const MAX_SUSPECTS: usize = 128;
/// A step is not taken again once this many processes are known to have died in it. One death may be a coincidence,
/// since other workers are busy with other operators at that moment.
const FATAL_DEATHS: u8 = 2;
/// A fatal step lengthens the pause before a view is tried again after another, if that comes within this time.
const DEATHS_REMEMBERED: Duration = Duration::from_secs(7 * 86_400);

/// The records that this process has open.
static OPEN_RECORDS: Mutex<Vec<Weak<CrashRecord>>> = Mutex::new(Vec::new());

/// An operator, and the time that it works on.
type OperatorStep = (NodeId, CommitTime);

/// What is known of the deaths of earlier processes, and the file in which this one prepares for its own.
pub struct CrashRecord {
    file: File,
    /// The steps up to this time may have been taken by an earlier process.
    replay_until: CommitTime,
    /// Whether the last process died during its replay. Writing steps down is otherwise not worth slowing a recovery.
    is_recording: bool,
    fatal: Vec<OperatorStep>,
}

/// One entry of the file. Bytes that are all zero decode as `Empty`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum CrashEntry {
    Empty,
    /// A worker has not finished its replay.
    Replaying,
    /// A worker is in this step of its replay.
    Taking(OperatorStep),
    /// This many processes have died in this step.
    Suspect(OperatorStep, u8),
    /// The process has exited of its own accord, whatever its workers' entries say.
    Exited,
}

/// One worker's entry in the record. It does nothing if the process keeps no record.
pub(crate) struct StepRecorder {
    record: Option<Arc<CrashRecord>>,
    /// The index of the worker's entry in the file.
    index: usize,
    is_replaying: Cell<bool>,
}

/// A step that is written down. Dropping it, even by unwinding, shows that the process survived the step.
pub(crate) struct RecordedStep<'a>(&'a StepRecorder);

impl CrashRecord {
    /// Opens or creates the record at `path`, and counts a death in each step that it shows as unfinished.
    /// `replay_until` is about the present time.
    pub fn open(path: &Path, replay_until: CommitTime) -> io::Result<Arc<Self>> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let decode = |bytes| postcard::from_bytes(bytes).unwrap_or(CrashEntry::Empty);
        let bytes = fs::read(path)?;
        let mut entries = Vec::from_iter(bytes.chunks(ENTRY_BYTES).map(decode));
        if entries.contains(&CrashEntry::Exited) {
            entries.truncate(MAX_SUSPECTS);
        }

        // The suspects come first in the file, oldest first. Several workers may have been in one step.
        let mut suspects = Vec::<(OperatorStep, u8)>::new();
        for (index, &entry) in entries.iter().enumerate() {
            match entry {
                CrashEntry::Suspect(step, deaths) => suspects.push((step, deaths)),
                CrashEntry::Taking(step) if !entries[..index].contains(&entry) => {
                    let before = suspects.extract_if(.., |(suspect, _)| *suspect == step).next();
                    suspects.push((step, before.map_or(1, |(_, deaths)| deaths.saturating_add(1))));
                }
                _ => {}
            }
        }
        suspects.drain(..suspects.len().saturating_sub(MAX_SUSPECTS));

        let mut rewritten =
            Vec::from_iter(suspects.iter().flat_map(|&(step, n)| CrashEntry::Suspect(step, n).encode()));
        rewritten.resize(bytes.len().max(rewritten.len()), 0);
        file.write_all_at(&rewritten, 0)?;
        let is_recording = entries.iter().any(|entry| matches!(entry, CrashEntry::Replaying | CrashEntry::Taking(_)));
        let fatal = suspects.into_iter().filter(|&(_, deaths)| deaths >= FATAL_DEATHS).map(|(step, _)| step).collect();
        let record = Arc::new(Self { file, replay_until, is_recording, fatal });
        let mut open = OPEN_RECORDS.lock();
        open.retain(|other| other.strong_count() > 0);
        open.push(Arc::downgrade(&record));
        Ok(record)
    }

    /// Notes in every open record that the process is about to exit of its own accord, without waiting for its workers.
    pub fn note_exit() {
        let open = OPEN_RECORDS.lock();
        open.iter().filter_map(Weak::upgrade).for_each(|record| record.write(MAX_SUSPECTS, CrashEntry::Exited));
    }

    fn write(&self, index: usize, entry: CrashEntry) {
        // A disk that refuses this costs only the hint.
        let _ = self.file.write_all_at(&entry.encode(), (index * ENTRY_BYTES) as u64);
    }
}

impl CrashEntry {
    fn encode(self) -> [u8; ENTRY_BYTES] {
        let mut bytes = [0; ENTRY_BYTES];
        postcard::to_slice(&self, &mut bytes).expect("a tag, an id, a time and a count take at most 31 bytes");
        bytes
    }
}

impl StepRecorder {
    /// Marks the replay of the process's worker number `worker` as begun.
    pub(crate) fn new(record: Option<Arc<CrashRecord>>, worker: usize) -> Self {
        let is_replaying = Cell::new(record.is_some());
        let recorder = Self { record, index: MAX_SUSPECTS + 1 + worker, is_replaying };
        recorder.write(CrashEntry::Replaying);
        recorder
    }

    /// Writes down that `node` is about to work on `time`, if that is needed. Fails the operator if that step has kept
    /// ending the process.
    pub(crate) fn begin(&self, node: NodeId, time: CommitTime) -> Option<RecordedStep<'_>> {
        let record = self.record.as_ref()?;
        if record.fatal.contains(&(node, time)) {
            let is_recent = |earlier: &CommitTime| *earlier < time && time.since(*earlier) < DEATHS_REMEMBERED;
            let earlier = BTreeSet::from_iter(record.fatal.iter().map(|&(_, time)| time).filter(is_recent));
            containment::fail(containment::reason_for_deaths(earlier.len()));
        }
        (record.is_recording && time <= record.replay_until).then(|| {
            self.write(CrashEntry::Taking((node, time)));
            RecordedStep(self)
        })
    }

    /// Marks the replay as finished if it is, given the earliest time that some operator has not completed.
    pub(crate) fn note_frontier(&self, frontier: impl FnOnce() -> Option<CommitTime>) {
        let is_past = |record: &Arc<CrashRecord>| frontier().is_some_and(|frontier| frontier > record.replay_until);
        if self.is_replaying.get() && self.record.as_ref().is_some_and(is_past) {
            self.is_replaying.set(false);
            self.write(CrashEntry::Empty);
        }
    }

    fn write(&self, entry: CrashEntry) {
        if let Some(record) = &self.record {
            record.write(self.index, entry);
        }
    }
}

impl Drop for RecordedStep<'_> {
    fn drop(&mut self) {
        self.0.write(if self.0.is_replaying.get() { CrashEntry::Replaying } else { CrashEntry::Empty });
    }
}

impl Drop for StepRecorder {
    /// A worker that is stopped in an orderly way has not died.
    fn drop(&mut self) {
        self.write(CrashEntry::Empty);
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_ir::Node;
    use deltaflow_model::containment::contain;

    use super::*;

    /// Runs a process whose two workers take a step at `time`, and then die or are stopped. Says if they took it.
    fn live(path: &Path, time: u64, dies: bool) -> bool {
        let node = Node::Constant { layouts: Vec::new(), rows: Vec::new() }.id();
        let record = CrashRecord::open(path, CommitTime(100)).unwrap();
        let recorders = [0, 1].map(|worker| StepRecorder::new(Some(record.clone()), worker));
        let steps = contain(|| recorders.each_ref().map(|recorder| recorder.begin(node, CommitTime(time))));
        let is_taken = steps.is_ok();
        if dies {
            std::mem::forget(steps);
            std::mem::forget(recorders);
        }
        is_taken
    }

    #[test]
    fn a_view_that_keeps_killing_its_node_is_tried_ever_less_often() {
        let folder = tempfile::TempDir::new().unwrap();
        let path = folder.path().join("crashes");
        let node = Node::Constant { layouts: Vec::new(), rows: Vec::new() }.id();
        let pause_after_deaths = |time| {
            while live(&path, time, true) {}
            let recorder = StepRecorder::new(CrashRecord::open(&path, CommitTime(100)).ok(), 0);
            let reason = contain(|| drop(recorder.begin(node, CommitTime(time)))).unwrap_err();
            containment::retry_pause(&reason).unwrap().as_secs()
        };
        assert_eq!([1, 2, 3, 4, 5, 6].map(pause_after_deaths), [15, 300, 3600, 21_600, 86_400, 86_400]);
    }

    #[test]
    fn only_a_step_in_which_processes_keep_dying_is_refused() {
        let folder = tempfile::TempDir::new().unwrap();
        let path = folder.path().join("crashes");
        fs::write(&path, [0xff; 100]).unwrap();
        assert!((0..5).all(|_| live(&path, 7, false)), "stops are not deaths");
        assert!((10..100).all(|time| live(&path, time, true)), "deaths in other steps do not add up");
        assert!(live(&path, 1, false));
        assert_eq!([true; 5].map(|dies| live(&path, 7, dies)), [true, true, true, false, false]);
        assert!(live(&path, 8, false));
    }
}
