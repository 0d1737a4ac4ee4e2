//! Divides a tick's imports into steps, so that a reader's memory does not follow their size.
//!
//! The last step has the tick's own time and its other rows. Each earlier one takes one of the milliseconds before that, which the
//! sequencer has left free. So a replica applies, checkpoints and publishes a step as it does a tick.
//!
//! Invariant: the steps follow from the ticks alone, so all replicas of all shards have the same rows at each time.

use std::time::Duration;

use deltaflow_ir::{Place, Tier};
use deltaflow_model::{CommitTime, Op, Result, TableId, ranges_within};
use futures::future::try_join_all;
use itertools::Itertools;

use super::Import;
use crate::compaction::FetchedFile;
use crate::entry::TickEntry;
use crate::segment::Write;
use crate::{BlobName, Log, Position, TickIndex};

/// An import takes at most this many milliseconds, which is half of the time that a segment has to be admitted in.
const MAX_STEPS: usize = 2000;

/// All of a tick, or one step of its imports.
pub(crate) struct TickStep {
    pub index: TickIndex,
    pub time: CommitTime,
    files: Vec<StepFile>,
    /// The tick, if this is its last step.
    pub entry: Option<TickEntry>,
}

#[derive(Clone)]
struct StepFile {
    table: TableId,
    blob: BlobName,
    is_replicated: bool,
    is_grouped: bool,
}

/// The files of one step, which have yet to be decoded.
pub(crate) struct FetchedStep(Vec<(TableId, FetchedFile)>);

impl Import {
    /// How long before the import's stamp the previous tick should be.
    pub(crate) fn span(&self) -> Duration {
        Duration::from_millis(self.steps().len().clamp(1, MAX_STEPS) as u64)
    }

    fn steps(&self) -> Vec<Vec<StepFile>> {
        let &Self { table, is_replicated, .. } = self;
        let step = |range: std::ops::Range<usize>| {
            let files = self.files[range].iter();
            files
                .map(|it| StepFile { table, blob: it.blob.clone(), is_replicated, is_grouped: it.is_grouped })
                .collect()
        };
        ranges_within(self.step_weight, self.files.iter().map(|file| file.weight)).into_iter().map(step).collect()
    }
}

impl TickStep {
    /// The steps of a tick that follows one at the time `previous`. If there are too few milliseconds between, they are larger.
    pub(crate) fn divide(entry: TickEntry, previous: CommitTime) -> Vec<Self> {
        let wanted = entry.imports().flat_map(|import| import.steps()).collect_vec();
        let count = wanted.len().min(entry.time.since(previous).as_millis() as usize).max(1);
        let step = |number: usize| Self {
            index: entry.index,
            time: CommitTime(entry.time.0 - (count - 1 - number) as u64),
            files: wanted[number * wanted.len() / count..(number + 1) * wanted.len() / count].concat(),
            entry: None,
        };
        let mut steps = Vec::from_iter((0..count).map(step));
        steps[count - 1].entry = Some(entry);
        steps
    }

    pub(crate) fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    /// Fetches as much of the step's files as the shard at `place` needs.
    pub(crate) async fn fetch_files(&self, log: &Log, place: Place) -> Result<FetchedStep> {
        let fetch = async |file: &StepFile| {
            let place = Some(place).filter(|_| file.is_grouped);
            Ok((file.table, log.fetch_table_file(&file.blob, place, self.index).await?))
        };
        let needed = self.files.iter().filter(|file| file.is_replicated || place.is_in(Tier::Leaves));
        try_join_all(needed.map(fetch).collect_vec()).await.map(FetchedStep)
    }
}

impl FetchedStep {
    /// The step's rows, given a `position` whose catalog has their tables.
    pub(crate) async fn decode(self, position: &Position) -> Result<Vec<Write>> {
        let decode = async |(id, file): (TableId, FetchedFile)| {
            let table = position.catalog.table(id).expect("only a table that exists is written to");
            Ok((id, Op::Upsert, file.decode(table).await?))
        };
        let mut writes: Vec<Write> = try_join_all(self.0.into_iter().map(decode).collect_vec()).await?;
        writes.retain(|(.., rows)| !rows.is_empty());
        Ok(writes)
    }
}
