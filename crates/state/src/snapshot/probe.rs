//! Answers a [`Probe`] from a snapshot. Any thread may do it.

use std::cmp::Ordering;
use std::ops::Range;

use deltaflow_ir::{Probe, ProbeBound, ProbeLimit};
use deltaflow_model::{Chunk, Value};

use crate::format::rank::{KeyRank, ranks};
use crate::run::Run;
use crate::run::mark::RowMark;
use crate::snapshot::Snapshot;

/// The rows between two marks. Each mark comes with the test of the rows that lie before that end.
struct MarkedRange([MarkedBound; 2]);

/// One end of a range, and the test of how a row compares with it.
type MarkedBound = (RowMark, fn(Ordering) -> bool);

impl Snapshot {
    /// The rows that `probe` asks for, consolidated. Returns `None` if it would read updates of more than `max_weight`.
    pub fn probe(&self, probe: &Probe, max_weight: usize) -> Option<Chunk> {
        let format = &self.format;
        let prefixes = &probe.prefixes;
        let is_whole_keys = probe.start.is_none() && probe.end.is_none() && probe.limit.is_none();
        if is_whole_keys && prefixes.width() == format.key.len() && !format.key.is_empty() {
            let found = self.lookup_within(&format.groups_of_keys(prefixes), max_weight)?.rows;
            return Some(found).filter(|rows| self.table().is_none() || rows.weight() <= max_weight);
        }
        if let Some(table) = self.table() {
            return table.probe_range(probe, max_weight);
        } else if let Some(stream) = self.stream() {
            return stream.probe(probe, max_weight);
        }

        let key_ranks =
            (prefixes.width() >= format.key.len()).then(|| ranks(prefixes, &Vec::from_iter(0..format.key.len())));
        let mut pieces = vec![Chunk::empty(&format.layouts)];
        let mut room = max_weight;
        for row in 0..prefixes.len() {
            let range = MarkedRange::new(probe, row, key_ranks.as_ref().map(|ranks| ranks[row]));
            // A range of several ranks is of keys of one word, which are never coded.
            let rows = self.decoded(range.0[0].0.rank..=range.0[1].0.rank);
            let positions = Vec::from_iter(rows.runs().iter().map(|run| range.positions(self, run)));
            pieces.push(match probe.limit {
                Some(limit) => rows.read_one_end(&positions, limit, &mut room)?,
                None => rows.read_positions(&positions, &mut room)?,
            });
        }
        Some(Chunk::concat(&pieces))
    }

    /// Whether a probe might have to wait for the disk.
    pub fn may_read_disk(&self) -> bool {
        let rows = self.stream().map_or(self, |stream| &stream.numbered);
        rows.table().is_none() && rows.runs_of_rows().next().is_some_and(|run| run.memory().may_have_spilled())
    }

    /// Reads these `positions` of each run, and takes their weight out of `room`.
    fn read_positions(&self, positions: &[Range<usize>], room: &mut usize) -> Option<Chunk> {
        // Counting comes first, since weighing a range of wide rows visits each of its pages.
        room.checked_sub(positions.iter().map(Range::len).sum())?;
        *room = room.checked_sub(self.runs().iter().zip(positions).map(|(run, at)| run.weight_of(at.clone())).sum())?;
        let mut positions = positions.iter().cloned();
        let pieces = self.cursor(|_| positions.next().expect("each run has a range"));
        Some(Chunk::concat(&Vec::from_iter(pieces.chain([Chunk::empty(&self.format.layouts)]))).consolidate())
    }

    /// Reads at least `limit.rows` rows from one end of the `positions` of each run, or all if they are fewer.
    ///
    /// Suppose that two rows are wanted from the start of runs `1 4 7` and `2 3 5`. The runs' second rows are 4 and 3,
    /// so everything up to 3 is read. If retractions leave too few of those, twice as many are tried.
    fn read_one_end(&self, positions: &[Range<usize>], limit: ProbeLimit, room: &mut usize) -> Option<Chunk> {
        let format = &*self.format;
        let mut reach = limit.rows.max(1);
        loop {
            let long_runs = self.runs().iter().zip(positions).filter(|(_, at)| at.len() > reach);
            let marks = long_runs.map(|(run, at)| {
                run.mark_at(format, if limit.is_backwards { at.end - reach } else { at.start + reach - 1 })
            });
            let order = |this: &_, that: &_| RowMark::compare_mark(that, format, this);
            let horizon = match limit.is_backwards {
                true => marks.max_by(|this, that| order(this, that)),
                false => marks.min_by(|this, that| order(this, that)),
            };
            let Some(horizon) = horizon else { return self.read_positions(positions, room) };
            let nearest = self.runs().iter().zip(positions).map(|(run, at)| match limit.is_backwards {
                true => run.seek(format, at.clone(), &horizon, Ordering::is_lt)..at.end,
                false => at.start..run.seek(format, at.clone(), &horizon, Ordering::is_le),
            });
            let rows = self.read_positions(&Vec::from_iter(nearest), room)?;
            if rows.len() >= limit.rows {
                return Some(rows);
            }
            reach *= 2;
        }
    }
}

impl MarkedRange {
    /// The range of one `row` of the probe's prefixes. Without a `key_rank`, the prefix is empty and the range is one
    /// of keys, which are their own ranks.
    fn new(probe: &Probe, row: usize, key_rank: Option<KeyRank>) -> Self {
        let end = |bound: &Option<ProbeBound>, open_rank: KeyRank, is_end: bool| {
            let prefix = probe.prefixes.row(row).map(|value| value.to_value());
            let values = Vec::from_iter(prefix.chain(bound.iter().flat_map(|bound| bound.values.clone())));
            let rank = key_rank.unwrap_or(match values.first() {
                Some(&Value::Word(word)) => word,
                Some(_) => KeyRank::MAX,
                None => open_rank,
            });
            let takes_ties = bound.as_ref().is_none_or(|bound| bound.is_inclusive);
            let is_before: fn(Ordering) -> bool = if takes_ties == is_end { Ordering::is_le } else { Ordering::is_lt };
            (RowMark { rank, values }, is_before)
        };
        Self([end(&probe.start, KeyRank::MIN, false), end(&probe.end, KeyRank::MAX, true)])
    }

    fn positions(&self, snapshot: &Snapshot, run: &Run) -> Range<usize> {
        let [(first, before_start), (last, before_end)] = &self.0;
        if first.rank == last.rank && !run.may_hold(first.rank) {
            return 0..0;
        }
        let start = run.seek(&snapshot.format, 0..run.len(), first, *before_start);
        let end = run.seek(&snapshot.format, start..run.len(), last, *before_end);
        run.skip_expired_pages(start..end, snapshot.expired_before)..end
    }
}
