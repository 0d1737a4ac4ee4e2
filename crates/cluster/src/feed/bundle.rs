//! Consecutive updates of one view, compressed together.
//!
//! A small update takes several times the size of its rows, and each that lives for a minute keeps a page of the allocator
//! from being given back. The updates of one view are also much alike. See `journal/bundles-of-small-changes.md`.
//!
//! Invariant: a bundle gives back the updates that it was made of, with the same runs.

use std::sync::Arc;

use deltaflow_dataflow::SortedRun;
use deltaflow_model::CommitTime;

use super::update::{Update, UpdateBody};

/// The fastest of the usual levels. A bundle is kept for only a minute.
const COMPRESSION_LEVEL: i32 = 1;

/// One or more consecutive updates.
#[derive(Debug)]
pub(crate) struct UpdateBundle {
    checksum_before: u64,
    /// The time of each update, and the checksum of the view's content after it.
    steps: Box<[(CommitTime, u64)]>,
    /// The compressed bodies of the updates, and their size before compression.
    bodies: Box<[u8]>,
    plain_bytes: usize,
    /// The runs of the updates in order, each with its update's time.
    runs: Box<[(CommitTime, Arc<SortedRun>)]>,
}

impl UpdateBundle {
    pub(super) fn of(updates: &[Arc<Update>]) -> Self {
        let plain = postcard::to_stdvec(&Vec::from_iter(updates.iter().map(|it| it.body()))).expect("it is plain data");
        let runs = updates.iter().flat_map(|update| update.runs().iter().map(|run| (update.time(), run.clone())));
        Self {
            checksum_before: updates[0].checksum_before(),
            steps: updates.iter().map(|update| (update.time(), update.checksum())).collect(),
            bodies: zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("any bytes compress").as_slice().into(),
            plain_bytes: plain.len(),
            runs: runs.collect(),
        }
    }

    /// Copies of the updates.
    pub(crate) fn updates(&self) -> Vec<Arc<Update>> {
        let plain = zstd::bulk::decompress(&self.bodies, self.plain_bytes).expect("a bundle is as it was made");
        let bodies: Vec<UpdateBody> = postcard::from_bytes(&plain).expect("a bundle holds bodies");
        let mut runs = self.runs.iter().map(|(_, run)| run.clone());
        let mut before = self.checksum_before;
        let restore = |(&(time, checksum), body): (&(CommitTime, u64), _)| {
            let update = Update::with_body(time, std::mem::replace(&mut before, checksum), checksum, body);
            assert!(update.attach_runs(&mut runs), "a bundle has the runs of its updates");
            Arc::new(update)
        };
        self.steps.iter().zip(bodies).map(restore).collect()
    }

    /// The time of the first update.
    pub(super) fn first(&self) -> CommitTime {
        self.steps[0].0
    }

    /// The time of the last update.
    pub(super) fn last(&self) -> CommitTime {
        self.steps[self.steps.len() - 1].0
    }

    /// The checksum after the last update at `time` or earlier, if there is one.
    pub(super) fn checksum_at(&self, time: CommitTime) -> Option<u64> {
        Some(self.steps[self.steps.partition_point(|&(at, _)| at <= time).checked_sub(1)?].1)
    }

    /// The runs of the updates that are later than `time`.
    pub(super) fn runs_after(&self, time: CommitTime) -> impl Iterator<Item = &Arc<SortedRun>> {
        self.runs.iter().filter(move |(at, _)| *at > time).map(|(_, run)| run)
    }

    /// The memory that the bundle takes, without its runs.
    pub(super) fn bytes_without_runs(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.steps) + self.bodies.len()
    }
}
