//! Reads a snapshot in ranges of ranks, for a backfill that goes in slices.
//!
//! An arrangement that has no key, such as one side of a cross join, has only one rank. If its rows are sorted by a
//! number, that number stands in for the rank here, so that such an arrangement can be divided too.

use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_model::{Chunk, Layout, SortKey, Value};
use itertools::Either;

use crate::format::rank::KeyRank;
use crate::run::Run;
use crate::run::mark::RowMark;
use crate::snapshot::{Snapshot, SnapshotRows};

impl Snapshot {
    /// Reads the rows that have these `ranks`, in no particular order. Unless the state is ordered, the copies of a row
    /// may come in several pieces.
    pub fn scan_ranks(&self, ranks: RangeInclusive<KeyRank>) -> impl Iterator<Item = Chunk> + use<> {
        match &self.rows {
            SnapshotRows::Table(table) => Either::Left(Either::Left(table.whole().scan_ranks(ranks))),
            SnapshotRows::Stream(stream) => Either::Left(Either::Right(stream.scan_ranks(ranks))),
            SnapshotRows::Runs(_) => Either::Right(match &self.coded {
                Some(coded) => Either::Left(Box::new(self.scan_with(coded, ranks))),
                None => Either::Right(self.cursor(|run| self.positions_in(run, &ranks)).with_few_reads()),
            }),
        }
    }

    /// The number of updates that have these `ranks`, including those that cancel. That of coded rows is an estimate.
    pub fn updates_among(&self, ranks: RangeInclusive<KeyRank>) -> usize {
        if let Some(table) = self.table() {
            return table.whole().count_ranks(ranks);
        } else if let Some(stream) = self.stream() {
            return stream.updates_among(ranks);
        }
        let coded = self.coded.iter().map(|coded| coded.rows_among(&ranks));
        self.plain_runs().iter().map(|run| self.positions_in(run, &ranks).len()).chain(coded).sum()
    }

    /// The least rank by which some run has this many `updates`, counting from the rank `first`, if any run has so many.
    pub fn rank_after(&self, first: KeyRank, updates: usize) -> Option<KeyRank> {
        if let Some(table) = self.table() {
            return table.whole().rank_after(first, updates);
        } else if let Some(stream) = self.stream() {
            return stream.rank_after(first, updates);
        }
        let rank_in = |run: &Arc<Run>| {
            let position = self.positions_in(run, &(first..=KeyRank::MAX)).nth(updates.saturating_sub(1))?;
            let Some(term) = self.stand_in() else { return run.rank_at(position) };
            Some(match run.mark_at(&self.format, position).values[0] {
                Value::Word(number) => number,
                _ if term.nulls_first => KeyRank::MIN,
                _ => KeyRank::MAX,
            })
        };
        let coded = self.coded.as_ref().and_then(|coded| coded.rank_after(first, updates));
        self.plain_runs().iter().filter_map(rank_in).chain(coded).min()
    }

    /// The term of the order whose values stand in for ranks, if there is one.
    fn stand_in(&self) -> Option<&SortKey> {
        let is_rising_number = |term: &&SortKey| self.format.layouts[term.column] == Layout::Word && !term.descending;
        self.format.stored_order().first().filter(|_| self.format.key.is_empty()).filter(is_rising_number)
    }

    /// The rows of `run` that have these `ranks`. Nulls that stand in count as the least or the greatest rank.
    pub(super) fn positions_in(&self, run: &Run, ranks: &RangeInclusive<KeyRank>) -> Range<usize> {
        if ranks.start() == ranks.end() && self.stand_in().is_none() && !run.may_hold(*ranks.start()) {
            return 0..0;
        }
        let first_from = |rank: KeyRank| {
            let mark = match self.stand_in() {
                Some(_) => RowMark { rank: run.rank_at(0).unwrap_or_default(), values: vec![Value::Word(rank)] },
                None => RowMark { rank, values: Vec::new() },
            };
            run.seek(&self.format, 0..run.len(), &mark, Ordering::is_lt)
        };
        let start = if *ranks.start() == KeyRank::MIN { 0 } else { first_from(*ranks.start()) };
        start..ranks.end().checked_add(1).map_or(run.len(), first_from)
    }
}
