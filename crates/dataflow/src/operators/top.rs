//! Keeps the first few rows of each group, without ever reading the whole of a large one.
//!
//! A group's new winners are among its old winners and its changes, unless some have left and the places must be
//! filled from the losers. Those are kept in order, so filling reads on from the last old winner: everything before it
//! has either won or gone, and the traces of what has gone are never waded through again.

use std::cmp::Ordering;
use std::ops::Range;

use deltaflow_ir::{self as ir};
use deltaflow_ir::{Losers, Ranking};
use deltaflow_model::{Chunk, CommitTime, Diff, Layout, RowOrder, SortKey, diffs};

use super::ranking::PlaceCounter;
use super::{PhysicalOperator, Pieces, Preparation, first_input, one};
use crate::arrangement::{Arrangement, Groups, Picks, RowMark, RunFormat, Snapshot, TopKCandidates};

pub(super) struct TopOperator {
    limit: Diff,
    ranking: Ranking,
    /// How many terms of the arrangements' order decide a row's place. The rest only keep ties in order.
    deciding_terms: usize,
    winners: Arrangement,
    /// The winners, and those losers that can come to win, if any can.
    retained: Option<Arrangement>,
}

pub(super) fn formats(layouts: &[Layout], top: &ir::Top) -> Vec<RunFormat> {
    let format = || RunFormat::new(layouts, &top.group, &top.order);
    let winners = if top.limit == 1 && top.ranking == Ranking::RowNumber { format().unique() } else { format() };
    match top.losers {
        Losers::Forgotten => vec![winners],
        Losers::Outlasting(expiry) => vec![winners, format().only(TopKCandidates { places: top.limit, expiry })],
        Losers::Kept => vec![winners, format().seldom_read()],
    }
}

/// Those of some rows of `retained` that are still there at `now`.
pub(super) fn present(retained: &RunFormat, rows: Chunk, now: CommitTime) -> Chunk {
    match retained.candidates {
        Some(candidates) => candidates.expiry.unexpired(&rows, now),
        None => rows,
    }
}

impl PhysicalOperator for TopOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = self.winners.format();
        let changes = format.groups(format.sort(&first_input(&changes)));
        if let Some(retained) = &self.retained {
            let candidate_rows = retained.format().candidates.map(|candidates| candidates.among(&changes, time));
            retained
                .defer(time, candidate_rows.map_or_else(|| changes.rows.clone(), |rows| changes.rows.gather(&rows)));
            retained.forget_before(time);
        }
        let old = self.winners.latest().lookup(&changes);

        let rows = Chunk::concat(&[old.rows.clone(), changes.rows.clone()]);
        let selection = Selection::new(self, &rows);
        let (mut settled, mut underfull) = (Picks::with_capacity(rows.len()), Vec::new());
        for (group, winners) in (0..).zip(old.by_group(changes.len())) {
            let changed = changes.rows_of(group as usize);
            let changed = old.rows.len() + changed.start..old.rows.len() + changed.end;
            // Past the last winner of a full group there may be losers, which are not in this contest.
            let horizon = (self.retained.is_some() && selection.is_full(winners.clone())).then(|| winners.end - 1);
            let settled_before = settled.len();
            let places = selection.settle(winners.clone(), changed.clone(), horizon, &mut settled);
            if horizon.is_some() && places.next_untied() <= self.limit {
                settled.truncate(settled_before);
                winners.clone().for_each(|row| settled.push(row, -rows.diffs()[row]));
                underfull.push(UnderfullGroup { group, winners, changed });
            }
        }
        let settled = settled.gather(&rows);
        let output = match self.retained.as_ref().filter(|_| !underfull.is_empty()) {
            None => format.as_sorted(settled),
            Some(retained) => {
                let filled = selection.fill_all(underfull, &retained.latest(), &changes, time);
                format.sort(&Chunk::concat(&[filled, vec![settled]].concat()))
            }
        };
        self.winners.insert(time, &output);
        one(output.rows)
    }

    /// A row is often replaced by one that differs only in columns that are gone by now. Those two need not be sorted.
    fn preparation(&self) -> Preparation {
        let cancels = self.retained.as_ref().is_some_and(|retained| retained.format().candidates.is_none());
        Box::new(move |rows| if cancels { rows.consolidate() } else { rows })
    }
}

impl TopOperator {
    pub(super) fn new(top: &ir::Top, arrangements: &[Arrangement]) -> Self {
        let decides = |term: &&SortKey| {
            top.ranking == Ranking::RowNumber
                || top.group.contains(&term.column)
                || top.order.iter().any(|key| key.column == term.column)
        };
        Self {
            limit: top.limit.min(Diff::MAX as u64 - 1) as Diff,
            ranking: top.ranking,
            deciding_terms: arrangements[0].format().order.iter().take_while(decides).count(),
            winners: arrangements[0].clone(),
            retained: arrangements.get(1).cloned(),
        }
    }
}

/// Decides between the rows of one chunk, a group at a time.
struct Selection<'a> {
    top: &'a TopOperator,
    rows: &'a Chunk,
    order: RowOrder<'a>,
    deciding: RowOrder<'a>,
}

/// A full group that has lost more winners than its changes make up for.
struct UnderfullGroup {
    group: u32,
    /// Among the rows of the contest.
    winners: Range<usize>,
    changed: Range<usize>,
}

impl<'a> Selection<'a> {
    fn new(top: &'a TopOperator, rows: &'a Chunk) -> Self {
        let format = top.winners.format();
        let within_group = |terms: usize| RowOrder::new(rows, rows, &format.order[format.key_terms().len()..terms]);
        Self { top, rows, order: within_group(format.order.len()), deciding: within_group(top.deciding_terms) }
    }

    fn is_full(&self, winners: Range<usize>) -> bool {
        let mut places = PlaceCounter::new(self.top.ranking);
        for row in winners {
            places.next(self.rows.diffs()[row], || self.deciding.equal(row - 1, row));
        }
        places.next_untied() > self.top.limit
    }

    /// Walks the old `winners` and the `changes` in order, as far as the place of `horizon`, and notes in `output` how
    /// the winners change.
    fn settle(
        &self,
        winners: Range<usize>,
        changes: Range<usize>,
        horizon: Option<usize>,
        output: &mut Picks,
    ) -> PlaceCounter {
        let (mut winners, mut changes, diffs) = (winners, changes, self.rows.diffs());
        let (mut places, mut previous, mut closed) = (PlaceCounter::new(self.top.ranking), 0, false);
        while !winners.is_empty() || !(closed || changes.is_empty()) {
            let next = match (winners.is_empty(), closed || changes.is_empty()) {
                (false, false) => self.order.compare(winners.start, changes.start),
                (true, _) => Ordering::Greater,
                (_, true) => Ordering::Less,
            };
            let (won, changed) = (next.is_le().then(|| winners.next()), next.is_ge().then(|| changes.next()));
            let (won, changed) = (won.flatten(), changed.flatten());
            let row = won.or(changed).expect("one of the two has a row left");
            if won.is_none() && horizon.is_some_and(|horizon| self.deciding.compare(row, horizon).is_gt()) {
                break;
            }
            let held = won.map_or(0, |row| diffs[row]);
            // If losers aren't kept, this is negative for one that leaves.
            let copies = diffs::add(held, changed.map_or(0, |row| diffs[row]));
            let mut kept = 0;
            if copies > 0 && !closed {
                let room = self.top.limit + 1 - places.next(copies, || self.deciding.equal(previous, row));
                kept = if room <= 0 || self.top.ranking == Ranking::RowNumber { room.clamp(0, copies) } else { copies };
                (previous, closed) = (row, kept < copies);
            }
            output.push(row, kept - held);
        }
        places
    }

    /// The new winners of groups that are `underfull`. Searching a group costs as much as reading dozens of rows, so where
    /// there are many, the small ones are read whole and all at once.
    fn fill_all(
        &self,
        mut underfull: Vec<UnderfullGroup>,
        retained: &Snapshot,
        changes: &Groups,
        now: CommitTime,
    ) -> Vec<Chunk> {
        const MANY_GROUPS: usize = 4;
        const SMALL_ROWS: usize = 64;
        let keys = |underfull: &[UnderfullGroup]| {
            changes.select(&underfull.iter().map(|underfull| underfull.group).collect::<Vec<_>>())
        };
        let mut filled = Vec::new();
        if underfull.len() >= MANY_GROUPS {
            let mut sizes = retained.updates(&keys(&underfull)).into_iter();
            let small: Vec<_> =
                underfull.extract_if(.., |_| sizes.next().is_some_and(|rows| rows <= SMALL_ROWS)).collect();
            let mut found = retained.lookup(&keys(&small));
            if let Some(TopKCandidates { expiry, .. }) = retained.format().candidates {
                let times = found.rows.column(expiry.column).words();
                found = found.filter(|row| expiry.of(times[row]) > now);
            }
            let (selection, mut winners) = (Selection::new(self.top, &found.rows), Picks::with_capacity(small.len()));
            for rows in found.by_group(small.len()) {
                selection.settle(0..0, rows, None, &mut winners);
            }
            filled.push(winners.gather(&found.rows));
        }
        filled.extend(underfull.into_iter().map(|underfull| self.fill(underfull, retained, changes, now)));
        filled
    }

    /// The new winners of one group, found by reading on from its last old one.
    fn fill(
        &self,
        UnderfullGroup { group, winners, changed }: UnderfullGroup,
        retained: &Snapshot,
        changes: &Groups,
        now: CommitTime,
    ) -> Chunk {
        let (format, group, horizon) = (retained.format(), group as usize, winners.end - 1);
        let ahead = winners.chain(changed).filter(|&row| self.deciding.compare(row, horizon).is_lt());
        let mut known = self.rows.gather(&ahead.map(|row| row as u32).collect::<Vec<_>>());

        let first = RowMark::of_row(format, changes.ranks[group], self.rows, horizon, self.top.deciding_terms);
        let mut rest = retained.between(&first, &retained.mark_of(changes, group));
        let mut read_weight = 4;
        loop {
            let more = rest.next_piece(read_weight).map(|rows| present(format, rows, now));
            let exhausted = more.is_none();
            known = format.sort(&Chunk::concat(&[known].into_iter().chain(more).collect::<Vec<_>>())).rows;

            let mut winners = Picks::with_capacity(known.len());
            let places = Selection::new(self.top, &known).settle(0..0, 0..known.len(), None, &mut winners);
            // Where ties share a place, only a loser shows that there are no more of them to come.
            let no_more_ties = self.top.ranking == Ranking::RowNumber || winners.len() < known.len();
            if exhausted || places.next_untied() > self.top.limit && no_more_ties {
                return winners.gather(&known);
            }
            read_weight *= 4;
        }
    }
}
