//! Reads the slabs whose keys have been [replaced with ids](crate::slab::coder).
//!
//! A lookup finds the ids of its keys, and then their rows. A scan reads the rows, and then the keys of their ids. Any other
//! read first [decodes](Snapshot::decoded) the rows that it may need into ordinary runs.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, Unpacker};
use itertools::{Either, Itertools};

use super::{Found, Hit, PAGES_AT_ONCE, Snapshot};
use crate::PIECE_WEIGHT;
use crate::format::rank::KeyRank;
use crate::format::{Groups, StateFormat};
use crate::run::cursor::MergeCursor;
use crate::run::extract::ExtractShape;
use crate::run::{Run, RunRole};

/// A scan that must cancel retractions decodes about this many rows of each run of keys at once.
const DECODED_ROWS_PER_RUN: usize = 1024;

/// The coded part of a snapshot. It has no retractions.
#[derive(Clone)]
pub(crate) struct CodedRows {
    /// The runs of keys, in order of their ids.
    pub(super) keys: Snapshot,
    /// The coded runs.
    pub(super) rows: Snapshot,
    /// The grain of the times that lookups need, if they may use [extracts](crate::run::extract).
    pub(super) extract_grain_micros: Option<i64>,
}

impl CodedRows {
    /// Takes the coded runs and the runs of keys out of `runs`, and returns them unless no run is coded.
    pub(super) fn take_from(
        runs: &mut Vec<Arc<Run>>,
        format: &Arc<StateFormat>,
        expired_before: CommitTime,
    ) -> Option<Arc<Self>> {
        let (rows, mut keys): (Vec<_>, Vec<_>) =
            runs.extract_if(.., |run| run.role() != RunRole::Plain).partition(|run| run.role() == RunRole::Coded);
        keys.sort_by_key(|run| run.ids().map(|ids| ids.start));
        (!rows.is_empty()).then(|| {
            let keys = Snapshot::of_plain_runs(format.of_keys(), keys, CommitTime::default());
            Arc::new(Self {
                keys,
                rows: Snapshot::of_plain_runs(format, rows, expired_before),
                extract_grain_micros: None,
            })
        })
    }

    /// Finds exactly the rows of the `wanted` groups.
    pub(super) fn locate(&self, groups: &Groups, wanted: Vec<u32>) -> Vec<Hit<'_>> {
        let (ids, owners): (Vec<KeyRank>, Vec<u32>) = self.keys.ids_of(groups, wanted).sorted_unstable().unzip();
        let mut hits = self.rows.locate_ranks(&ids, (0..ids.len() as u32).collect(), false);
        hits.iter_mut().for_each(|hit| hit.group = owners[hit.group as usize]);
        hits
    }

    /// Reads `columns` of the rows at `hits`. Their keys are those of their groups.
    pub(super) fn read(&self, groups: &Groups, hits: &[Hit<'_>], columns: &[usize]) -> Found {
        let key = &self.rows.format.key;
        let found = self.unpack(hits, &Vec::from_iter(columns.iter().copied().filter(|at| !key.contains(at))));
        let firsts = Vec::from_iter(found.groups.iter().map(|&group| groups.rows_of(group as usize).start as u32));
        let mut values = found.rows.columns().iter().cloned();
        let column = |column: &usize| match key.iter().position(|part| part == column) {
            Some(part) => Some(groups.rows.column(groups.key[part]).gather(&firsts)),
            None => values.next(),
        };
        Found { rows: found.rows.with_columns(columns.iter().filter_map(column).collect()), groups: found.groups }
    }

    /// Unpacks `columns` of the rows at `hits`, from extracts where that spares the disk.
    fn unpack(&self, hits: &[Hit<'_>], columns: &[usize]) -> Found {
        let Some(grain_micros) = self.extract_grain_micros else { return self.rows.unpack(hits, columns) };
        // The expiry column is read whenever any hit may have expired. It is always kept, so that a reader has one shape.
        let kept = columns.iter().copied().chain(self.rows.format.expiry.map(|expiry| expiry.column));
        let shape = ExtractShape { columns: kept.sorted().dedup().collect(), grain_micros };
        let by_page = hits.chunk_by(|this, next| Arc::ptr_eq(this.page, next.page));
        let pages = Vec::from_iter(by_page.clone().map(|hits| hits[0].page));
        let pages = shape.stand_ins(&self.rows.format, &pages, self.rows.expired_before);
        let moved = by_page
            .zip(&pages)
            .flat_map(|(hits, page)| hits.iter().map(move |hit| Hit { page, rows: hit.rows.clone(), ..*hit }));
        self.rows.unpack(&Vec::from_iter(moved), columns)
    }

    /// Fills in the keys of coded `rows`, which have these ascending `ids`.
    pub(crate) fn decode(&self, mut ids: &[KeyRank], rows: &Chunk) -> Chunk {
        let mut pages = Vec::new();
        while let Some(&id) = ids.first() {
            let runs = self.keys.runs();
            let run = &runs[runs.partition_point(|run| run.ids().is_some_and(|ids| ids.end <= id))];
            let first_id = run.ids().filter(|ids| ids.contains(&id)).expect("a coded row's key is kept").start;
            let (page, rest) = run.extents((id - first_id) as usize..run.len()).next().expect("the run has the id");
            let (here, later) = ids.split_at(ids.partition_point(|&other| other < id + rest.len() as KeyRank));
            page.start_reading();
            pages.push((page, Vec::from_iter(here.iter().map(|other| (other - id) as u32 + rest.start as u32))));
            ids = later;
        }
        let mut unpacker = Unpacker::new(self.keys.format.layouts.iter().copied().enumerate(), rows.len());
        for pages in pages.chunks(PAGES_AT_ONCE) {
            let bodies = Vec::from_iter(pages.iter().map(|(page, _)| page.body()));
            let parts = bodies.iter().zip(pages).map(|(body, (_, rows))| (&body.rows, &rows[..]));
            unpacker.push_scattered(&Vec::from_iter(parts));
        }
        let mut columns = rows.columns().to_vec();
        for (&column, key) in self.rows.format.key.iter().zip(unpacker.finish().columns()) {
            columns[column] = key.clone();
        }
        rows.with_columns(columns)
    }

    /// Reads the rows whose keys have these `ranks`, in no order. A piece may be empty.
    fn scan(self: Arc<Self>, ranks: &RangeInclusive<KeyRank>) -> impl Iterator<Item = Chunk> + use<> {
        let join = |this: Range<KeyRank>, next: Range<KeyRank>| match this.end == next.start {
            true => Ok(this.start..next.end),
            false => Err((this, next)),
        };
        let ids = Vec::from_iter(self.ids_among(ranks).coalesce(join));
        let runs = self.rows.runs().to_vec();
        runs.into_iter().cartesian_product(ids).flat_map(move |(run, ids)| {
            let coded = Arc::clone(&self);
            let positions = |run: &Run| self.rows.positions_in(run, &(ids.start..=ids.end - 1));
            let cursor = MergeCursor::new(&self.rows.format, &[run], positions);
            let mut cursor = cursor.without_expired(self.rows.expired_before);
            std::iter::from_fn(move || {
                let (ids, rows) = (!cursor.is_done()).then(|| cursor.take_from_one_run(PIECE_WEIGHT / 4))?;
                Some(coded.decode(&ids, &rows))
            })
        })
    }

    /// For each run of keys that has some of these `ranks`, the ids of those keys.
    fn ids_among(&self, ranks: &RangeInclusive<KeyRank>) -> impl Iterator<Item = Range<KeyRank>> {
        self.keys.runs().iter().filter_map(|run| {
            let Range { start, end } = Some(self.keys.positions_in(run, ranks)).filter(|keys| !keys.is_empty())?;
            run.ids().map(|ids| ids.start + start as KeyRank..ids.start + end as KeyRank)
        })
    }

    /// Estimates how many rows have these `ranks`.
    pub(super) fn rows_among(&self, ranks: &RangeInclusive<KeyRank>) -> usize {
        let keys: usize = self.ids_among(ranks).map(Iterator::count).sum();
        (keys as f64 * self.rows_per_key()).ceil() as usize
    }

    /// The least rank by which the keys of some run have about this many `rows`, counting from the rank `first`.
    pub(super) fn rank_after(&self, first: KeyRank, rows: usize) -> Option<KeyRank> {
        self.keys.rank_after(first, (rows as f64 / self.rows_per_key()).ceil() as usize)
    }

    fn rows_per_key(&self) -> f64 {
        self.rows.stored_updates() as f64 / self.keys.stored_updates() as f64
    }
}

impl Snapshot {
    /// Declares that the same few columns are looked up at every tick, so that they are worth keeping in memory by themselves.
    /// A lookup may then give any time in the expiry column that has the same quotient by `grain_micros` as the true one.
    pub fn read_often(mut self, grain_micros: i64) -> Self {
        if self.coded.is_some()
            && self.may_read_disk()
            && let Some(coded) = &mut self.coded
        {
            Arc::make_mut(coded).extract_grain_micros = Some(grain_micros);
        }
        self.with_each_part(|part| part.read_often(grain_micros))
    }

    /// In a snapshot of runs of keys, pairs each id of the keys of the `wanted` groups with its group.
    pub(crate) fn ids_of(&self, groups: &Groups, wanted: Vec<u32>) -> impl Iterator<Item = (KeyRank, u32)> + use<> {
        let found = self.resolve(groups, &self.locate(groups, wanted, false), &self.format.key);
        found.rows.diffs().to_vec().into_iter().zip(found.groups)
    }

    /// A snapshot with no coded runs, whose rows of these `ranks` are the same as this one's. They must be few.
    pub(super) fn decoded(&self, ranks: RangeInclusive<KeyRank>) -> Cow<'_, Self> {
        let Some(coded) = &self.coded else { return Cow::Borrowed(self) };
        let mut runs = self.plain_runs().to_vec();
        for rows in in_pieces(Arc::clone(coded).scan(&ranks)).filter(|rows| !rows.is_empty()) {
            let mut run = Run::new(coded.rows.runs()[0].memory());
            run.push_rows(&self.format, &self.format.sort(&rows));
            runs.push(Arc::new(run));
        }
        Cow::Owned(Self::of_plain_runs(&self.format, runs, self.expired_before))
    }

    /// Reads the rows that have these `ranks`, some of which are `coded`.
    pub(super) fn scan_with(
        &self,
        coded: &Arc<CodedRows>,
        ranks: RangeInclusive<KeyRank>,
    ) -> impl Iterator<Item = Chunk> + use<> {
        if self.plain_runs().iter().all(|run| run.size().retractions == 0) {
            let plain = Self { coded: None, ..self.clone() };
            let plain = plain.cursor(|run| plain.positions_in(run, &ranks)).with_few_reads();
            return Either::Left(plain.chain(in_pieces(Arc::clone(coded).scan(&ranks))));
        }
        // A retraction may undo a coded row, so both kinds are read in order.
        Either::Right(DecodingCursors::new(self.clone(), ranks).flatten())
    }
}

/// Gives cursors over both the plain and the coded rows of a snapshot, in order and a few ranks at a time.
pub(crate) struct DecodingCursors {
    whole: Snapshot,
    first_unread: Option<KeyRank>,
    last: KeyRank,
}

impl DecodingCursors {
    pub(crate) fn new(whole: Snapshot, ranks: RangeInclusive<KeyRank>) -> Self {
        Self { whole, first_unread: Some(*ranks.start()), last: *ranks.end() }
    }
}

impl Iterator for DecodingCursors {
    type Item = MergeCursor;

    fn next(&mut self) -> Option<MergeCursor> {
        let first = self.first_unread.filter(|&first| first <= self.last)?;
        let last = self.whole.coded.as_ref().and_then(|coded| coded.rank_after(first, DECODED_ROWS_PER_RUN));
        let last = last.map_or(self.last, |last| last.min(self.last));
        self.first_unread = last.checked_add(1);
        let part = self.whole.decoded(first..=last);
        Some(part.cursor(|run| part.positions_in(run, &(first..=last))))
    }
}

/// Joins small `parts` into pieces.
fn in_pieces(parts: impl Iterator<Item = Chunk>) -> impl Iterator<Item = Chunk> {
    /// Each part counts as at least this weight, since it took a search.
    const MIN_WEIGHT: usize = 32;
    parts.batching(|parts| {
        let mut weight = 0;
        let parts = Vec::from_iter(parts.take_while_inclusive(|part| {
            weight += part.heap_weight().max(MIN_WEIGHT);
            weight < PIECE_WEIGHT / 4
        }));
        (!parts.is_empty()).then(|| Chunk::concat(&parts))
    })
}
