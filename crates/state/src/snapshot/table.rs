//! Answers a snapshot's reads from a key table.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Probe, ProbeBound};
use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, Diff, Value};
use itertools::Either;

use super::{Found, Snapshot};
use crate::PIECE_WEIGHT;
use crate::format::Groups;
use crate::format::rank::KeyRank;
use crate::table::TableSnapshot;

/// A range has this many of its keys probed for one by one, which takes far less than to read a segment of the index.
const PROBED_KEYS: KeyRank = 128;

/// The rows of a key table at one time, less some that have been retracted since.
#[derive(Clone)]
pub(super) struct TableRows {
    pub(super) rows: TableSnapshot,
    /// The retractions, as a multiset with the table's key.
    pub(super) retractions: Option<Box<Snapshot>>,
}

impl Snapshot {
    /// Reads every row, faster than a [scan](Self::scan) does, in an order that differs between replicas. Only the ascending
    /// `columns` are sure to be filled in.
    pub fn sweep(&self, columns: Vec<usize>) -> impl Iterator<Item = Chunk> + use<> {
        let Some(table) = self.table() else { return Either::Left(self.scan()) };
        let format = Arc::clone(&self.format);
        Either::Right(table.whole().sweep(columns.clone()).map(move |rows| rows.spread(&format.layouts, &columns)))
    }

    /// Reads some `columns` of the row that has the `key` of each of `rows`, which may be in any order. Each row that is found
    /// comes with the position of the one that it matches, and those ascend.
    ///
    /// Returns `None` unless this is a key table and the matches are narrow, since a row is copied for each that it matches.
    /// It also does if the snapshot is [followed by](Self::followed_by) more retractions than there are `rows`.
    pub fn match_each(&self, rows: &Chunk, key: &[usize], columns: &[usize]) -> Option<Found> {
        let table = self.table()?;
        let retractions = table.retractions.as_deref();
        if retractions.is_some_and(|it| it.runs().iter().map(|run| run.weight()).sum::<usize>() > rows.len()) {
            return None;
        }
        let keys = rows.project(key.iter().copied());
        let found = table.rows.find_shared(&keys, columns, rows.len().max(PIECE_WEIGHT / 32))?;
        let Some(retractions) = retractions else { return Some(found) };

        // The retracted keys come first, so they are the first rows of their groups.
        let retracted = retractions.scan().filter(|rows| !rows.is_empty());
        let retracted = retracted.map(|rows| rows.project(self.format.key.iter().copied()));
        let all = Chunk::concat(&Vec::from_iter(retracted.chain([keys])));
        let start = all.len() - rows.len();
        let (firsts, groups) = all.group(0..all.width());
        Some(found.filter(|row| firsts[groups[start + found.groups[row] as usize] as usize] as usize >= start))
    }
}

impl TableRows {
    /// The table's snapshot, for a read that takes no account of retractions.
    pub(super) fn whole(&self) -> &TableSnapshot {
        assert!(self.retractions.is_none(), "only a lookup in pieces leaves out retracted rows");
        &self.rows
    }

    /// See [`Snapshot::lookup_within`].
    pub(super) fn lookup_within(&self, groups: &Groups, max_weight: usize) -> Option<Found> {
        let columns = Vec::from_iter(0..self.rows.format().layouts.len());
        work::count(Work::KeysProbed, groups.len());
        self.whole().lookup(groups, 0..groups.len(), &columns, max_weight)
    }

    /// See [`Snapshot::count`].
    pub(super) fn count(&self, groups: &Groups) -> Vec<Diff> {
        work::count(Work::KeysProbed, groups.len());
        let found = self.whole().lookup(groups, 0..groups.len(), &[], usize::MAX).expect("there is no limit");
        let mut counts = vec![0; groups.len()];
        found.groups.iter().for_each(|&group| counts[group as usize] = 1);
        counts
    }

    /// See [`Snapshot::lookup_in_pieces`].
    pub(super) fn lookup_in_pieces(self, groups: Rc<Groups>, columns: Rc<[usize]>) -> impl Iterator<Item = Found> {
        work::count(Work::KeysProbed, groups.len());
        let retracted = self.retractions.map(|retractions| retractions.count(&groups));
        // A range of groups whose rows are too heavy for one piece is halved. A single group is never refused.
        let mut waiting = vec![(0, groups.len())];
        std::iter::from_fn(move || {
            loop {
                let (start, end) = waiting.pop()?;
                let Some(mut found) = self.rows.lookup(&groups, start..end, &columns, 4 * PIECE_WEIGHT) else {
                    waiting.extend([(start.midpoint(end), end), (start, start.midpoint(end))]);
                    continue;
                };
                if let Some(retracted) = &retracted {
                    found = found.filter(|row| retracted[found.groups[row] as usize] == 0);
                }
                return Some(Found { rows: found.rows.spread(&self.rows.format().layouts, &columns), ..found });
            }
        })
    }

    /// Answers a [`Snapshot::probe`] for a range of keys. Only a key of one word has an order, and it is its own rank.
    pub(super) fn probe_range(&self, probe: &Probe, max_weight: usize) -> Option<Chunk> {
        let format = self.rows.format();
        assert!(format.word_key().is_some() && probe.prefixes.width() == 0, "only whole keys or a range are probed");
        let is_backwards = probe.limit.is_some_and(|limit| limit.is_backwards);
        let mut wanted_rows = probe.limit.map_or(usize::MAX, |limit| limit.rows.max(1));
        let mut remaining = ranks_between(&probe.start, &probe.end).filter(|_| !probe.prefixes.is_empty());
        let mut room = max_weight;
        let mut pieces = vec![Chunk::empty(&format.layouts)];
        while let Some(ranks) = remaining.filter(|_| wanted_rows > 0) {
            let weight = wanted_rows.min(room.saturating_add(1)).min(PIECE_WEIGHT);
            let near = (pieces.len() == 1).then(|| self.read_nearest(&ranks, weight, is_backwards)).flatten();
            let (piece, rest) = near.unwrap_or_else(|| {
                let (sorted, rest) = self.whole().read_ranks(ranks, weight, is_backwards);
                (sorted.rows, rest)
            });
            room = room.checked_sub(piece.weight())?;
            wanted_rows = wanted_rows.saturating_sub(piece.len());
            pieces.push(piece);
            remaining = rest;
        }
        Some(Chunk::concat(&pieces))
    }

    /// Does what [`TableSnapshot::read_ranks`] does, by probing for each of the first few keys that the range could have. That
    /// finishes a short range, or one of serial numbers with a small limit. Returns `None` if the rows are wide.
    fn read_nearest(
        &self,
        ranks: &RangeInclusive<KeyRank>,
        weight: usize,
        backwards: bool,
    ) -> Option<(Chunk, Option<RangeInclusive<KeyRank>>)> {
        let (first, last) = ranks.clone().into_inner();
        let mut keys = match backwards {
            true => Vec::from_iter((first.max(last.saturating_sub(PROBED_KEYS))..=last).rev()),
            false => Vec::from_iter(first..=last.min(first.saturating_add(PROBED_KEYS))),
        };
        let as_chunk = |keys: &[KeyRank]| Chunk::new(vec![keys.to_vec().into()], vec![1; keys.len()]);
        let held = self.whole().find(&as_chunk(&keys), &[], usize::MAX)?.groups;
        let farthest = keys[held.get(weight - 1).map_or(keys.len() - 1, |&at| at as usize)];
        keys = held.iter().take(weight).map(|&at| keys[at as usize]).collect();
        let columns = Vec::from_iter(0..self.rows.format().layouts.len());
        let rest = match backwards {
            true => (first < farthest).then(|| first..=farthest - 1),
            false => (farthest < last).then(|| farthest + 1..=last),
        };
        Some((self.whole().find(&as_chunk(&keys), &columns, weight)?.rows, rest))
    }
}

/// The one-word keys from `start` to `end`, unless there are none. A null bound sorts after every key.
fn ranks_between(start: &Option<ProbeBound>, end: &Option<ProbeBound>) -> Option<RangeInclusive<KeyRank>> {
    let first = match start.as_ref().map(|bound| (&bound.values[0], bound.is_inclusive)) {
        None => KeyRank::MIN,
        Some((Value::Word(key), is_inclusive)) => key.checked_add((!is_inclusive).into())?,
        Some(_) => return None,
    };
    let last = match end.as_ref().map(|bound| (&bound.values[0], bound.is_inclusive)) {
        Some((Value::Word(key), is_inclusive)) => key.checked_sub((!is_inclusive).into())?,
        _ => KeyRank::MAX,
    };
    (first <= last).then_some(first..=last)
}
