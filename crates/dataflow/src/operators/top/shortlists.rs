//! Keeps the best few rows of each recently changed group in memory, so that most changes touch no run.
//!
//! A group's *shortlist* is its winners and then some runners-up. A change that sorts after the last of them costs a probe
//! and a comparison of two numbers. The others are merged into the list. Only when too few rows are left are the stored
//! losers read. With a limit of 2:
//!
//! ```text
//! changes     shortlist     output
//!             a b | c d
//! +x -y       a b | c d                  both sort after d
//! -a          b c | d       -a +c
//! -b -c       d e | f g     -b -c +d +e  e, f and g are read from the retained rows
//! ```
//!
//! Invariant: a shortlist has every row of its group that can yet win, from the first through its own last. Only that last
//! row may have more copies than the list says. See `journal/shortlists.md`.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_ir::{self as ir, Expiry, Losers};
use deltaflow_model::{Chunk, CommitTime, Diff, KeyedRecords, Layout, RowOrder, SortKey, diffs, prefetch};
use deltaflow_state::{Groups, Picks, RowMark, Snapshot, StateFormat};

use super::{MANY_GROUPS, SEARCH_BYTES, SMALL_ROWS};
use crate::PIECE_WEIGHT;
use crate::operators::workspace::{BatchTooLarge, PieceAllowance};

/// How many runners-up a list keeps until it first runs short.
const FIRST_RUNNERS_UP: u32 = 4;
/// Each time that a list runs short it keeps twice as many, up to this number.
const USUAL_RUNNERS_UP: u32 = 32;
/// It also keeps enough for this many steps like the one that emptied it. A step rewrites the list, so this bounds the
/// work for a change.
const STEPS_PER_REFILL: u32 = 8;
/// But it never keeps more than this.
const MAX_RUNNERS_UP: u32 = 4096;

/// The shortlists of some groups of a top-k in which no rows tie.
pub(super) struct Shortlists {
    /// The format of the winners.
    format: Arc<StateFormat>,
    limit: u32,
    losers: Losers,
    expiry: Option<Expiry>,
    /// Numbers the groups.
    keys: KeyedRecords,
    /// The list of each group, by its number.
    lists: Vec<Shortlist>,
    /// The entries of all lists, with gaps between them.
    entries: Vec<ShortlistEntry>,
    /// How many of `entries` are in lists.
    listed: usize,
    /// The rows that entries refer to, among others that have left.
    rows: Chunk,
    /// Whether a group that has no list has no rows.
    has_all: bool,
}

#[derive(Clone, Copy)]
struct Shortlist {
    /// A change with a greater head than this is of no interest.
    max_head: u64,
    /// The least `micros` of any winner.
    oldest_winner: i64,
    start: u32,
    len: u16,
    capacity: u16,
    max_runners_up: u16,
    /// Whether the group has no other row that can win.
    is_whole: bool,
}

/// A row of a list, or a change to one.
#[derive(Clone, Copy, Default)]
struct ShortlistEntry {
    /// If the heads of two rows differ, they are in the order of the rows.
    head: u64,
    /// The value by which the row expires, or the greatest if it never does.
    micros: i64,
    copies: Diff,
    row: u32,
    group: u32,
}

/// The work of one step.
struct ShortlistRevision<'a, 'b> {
    /// Rows whose `micros` are no greater have expired.
    expired_micros: i64,
    /// The changes to the winners, among the lists' rows.
    output: Picks,
    /// The former last row of each list that has too few rows for the places, although its group may have more.
    short: Vec<u32>,
    allowance: &'a mut PieceAllowance<'b>,
}

/// Where the rows that are merged into lists come from.
#[derive(Clone, Copy, PartialEq)]
enum EntrySource {
    /// They are changes to the input.
    Changes,
    /// They were read from the retained rows, and carry on from where the lists end.
    Retained,
}

impl Shortlists {
    pub(super) fn new(format: &Arc<StateFormat>, top: &ir::Top, has_all: bool) -> Self {
        let key_layouts = Vec::from_iter(format.key.iter().map(|&column| format.layouts[column]));
        Self {
            format: Arc::clone(format),
            limit: top.limit as u32,
            losers: top.losers,
            expiry: if let Losers::Outlasting(expiry) = top.losers { Some(expiry) } else { top.expiry },
            keys: KeyedRecords::new(&key_layouts, key_layouts.len()),
            lists: Vec::new(),
            entries: Vec::new(),
            listed: 0,
            rows: Chunk::empty(&format.layouts),
            has_all,
        }
    }

    /// The number of groups that have a list.
    pub(super) fn len(&self) -> usize {
        self.lists.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.keys.heap_bytes() + size_of_val(&*self.lists) + size_of_val(&*self.entries) + self.rows.heap_bytes()
    }

    /// Applies `changes`, and returns the changes to the winners. `winners` gives the winners before them, and `retained`
    /// the retained rows after them. After an error the lists are of no more use.
    ///
    /// A row is taken to have left as soon as it has expired, and so changes to such a row only draw attention to its group.
    pub(super) fn revise(
        &mut self,
        time: CommitTime,
        changes: &Chunk,
        winners: impl FnOnce() -> Snapshot,
        retained: impl FnOnce() -> Snapshot,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let groups = self.groups_of(changes);
        if self.keys.len() > self.lists.len() {
            self.load(changes, &groups, winners, allowance)?;
        }
        let expired_micros = self.expiry.map_or(i64::MIN, |expiry| expiry.last_expired_micros(time));

        // Keep the changes that may sort within their lists, and any one change of a group whose winner has expired.
        groups.iter().for_each(|&group| prefetch(&self.lists[group as usize].max_head));
        let mut relevant = Vec::with_capacity(changes.len().min(PIECE_WEIGHT / 8));
        for (mut change, &group) in self.entries_of(changes).zip(&groups) {
            let list = &mut self.lists[group as usize];
            let is_due = list.oldest_winner <= expired_micros;
            if is_due | ((change.head <= list.max_head) & (change.micros > expired_micros)) {
                list.oldest_winner = i64::MAX;
                change.group = group;
                relevant.push(change);
                self.entries.get(list.start as usize).inspect(|first| prefetch(*first));
            }
        }
        if relevant.is_empty() {
            return Ok(Chunk::empty(&[]));
        }
        let order = RowOrder::new(changes, changes, self.terms());
        relevant.sort_unstable_by(|this, that| this.group.cmp(&that.group).then_with(|| this.compare(that, &order)));

        let output = Picks::with_capacity(relevant.len());
        let mut revision = ShortlistRevision { expired_micros, output, short: Vec::new(), allowance };
        relevant.dedup_by(|next, kept| {
            let is_same = next.group == kept.group && next.compare(kept, &order).is_eq();
            kept.copies = diffs::add(kept.copies, next.copies * Diff::from(is_same));
            is_same
        });
        self.merge(changes, &relevant, EntrySource::Changes, &mut revision)?;
        let is_refilled = !revision.short.is_empty();
        if is_refilled {
            self.refill(&retained().unexpired_at(time), &mut revision)?;
        }
        let output = revision.output.gather(&self.rows);
        revision.allowance.take(output.heap_bytes())?;
        self.compact();
        // A refill may bring back a last row that had more copies than its list knew of.
        Ok(if is_refilled { output.consolidate() } else { output })
    }

    /// The terms of the order within a group.
    fn terms(&self) -> &[SortKey] {
        &self.format.order[self.format.key_terms().len()..]
    }

    fn groups_of(&mut self, rows: &Chunk) -> Vec<u32> {
        if self.format.key.is_empty() && !self.keys.is_empty() {
            return vec![0; rows.len()];
        }
        self.keys.ids(&rows.project(self.format.key.iter().copied()))
    }

    /// An entry for each of `rows`, without its group.
    fn entries_of<'a>(&self, rows: &'a Chunk) -> impl Iterator<Item = ShortlistEntry> + use<'a> {
        let heads = self.terms().first().map_or_else(|| vec![0; rows.len()], |term| heads(rows, term));
        let times = self.expiry.map_or(&[][..], |expiry| rows.column(expiry.column).words());
        rows.positions().zip(heads).zip(rows.diffs()).map(|((row, head), &copies)| {
            let micros = times.get(row as usize).copied().unwrap_or(i64::MAX);
            ShortlistEntry { head, micros, copies, row, group: 0 }
        })
    }

    /// Sorts `rows`, of which no two are of one group, so that their groups can be looked up.
    fn to_look_up(&self, rows: &Chunk) -> Groups {
        self.format.groups(self.format.sort(&rows.with_diffs(vec![1; rows.len()])))
    }

    /// Starts the lists that the `groups` of `changes` lack, with their stored `winners`.
    fn load(
        &mut self,
        changes: &Chunk,
        groups: &[u32],
        winners: impl FnOnce() -> Snapshot,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<(), BatchTooLarge> {
        let mut next_group = self.lists.len() as u32;
        let empty = Shortlist {
            max_head: u64::MAX,
            oldest_winner: i64::MAX,
            start: 0,
            len: 0,
            capacity: 0,
            max_runners_up: if self.losers == Losers::Forgotten { 0 } else { FIRST_RUNNERS_UP as u16 },
            is_whole: true,
        };
        self.lists.resize(self.keys.len(), empty);
        if self.has_all {
            return Ok(());
        }
        // New groups are numbered in the order of their first rows.
        let firsts = changes.filter(|row| {
            let is_first = groups[row] == next_group;
            next_group += u32::from(is_first);
            is_first
        });
        let found = allowance.lookup(&winners(), &self.to_look_up(&firsts))?.rows;
        let mut entries = self.grouped_entries_of(&found);
        entries.iter_mut().for_each(|entry| entry.row += self.rows.len() as u32);
        self.rows.append(&found);
        for winners in entries.chunk_by(|this, next| this.group == next.group) {
            let is_whole = winners.iter().map(|winner| winner.copies).sum::<Diff>() < self.limit.into();
            self.store(winners[0].group, winners, is_whole);
        }
        Ok(())
    }

    /// An entry for each of `rows`, whose groups all have lists.
    fn grouped_entries_of(&mut self, rows: &Chunk) -> Vec<ShortlistEntry> {
        let groups = self.groups_of(rows);
        self.entries_of(rows).zip(groups).map(|(entry, group)| ShortlistEntry { group, ..entry }).collect()
    }

    /// Merges `incoming`, which are distinct `rows` of a `source` and are sorted within each group, into their lists.
    fn merge(
        &mut self,
        rows: &Chunk,
        incoming: &[ShortlistEntry],
        source: EntrySource,
        revision: &mut ShortlistRevision<'_, '_>,
    ) -> Result<(), BatchTooLarge> {
        let listed_rows = self.rows.clone();
        let order = RowOrder::new(&listed_rows, rows, self.terms());
        let limit = Diff::from(self.limit);
        let only_expires = matches!(self.losers, Losers::Outlasting(_));
        // The positions of the `rows` that join a list. They are appended to the lists' rows at the end.
        let mut admitted = Vec::with_capacity(incoming.len());
        let mut merged = Vec::with_capacity((self.limit + USUAL_RUNNERS_UP) as usize);
        for all_new in incoming.chunk_by(|this, next| this.group == next.group) {
            let group = all_new[0].group;
            let list = self.lists[group as usize];
            let max_len = self.limit as usize + usize::from(list.max_runners_up);
            let mut old = &self.entries[list.range()];
            let mut new = all_new;
            let last_row = old.last().map(|last| last.row);
            let may_extend = list.is_whole || source == EntrySource::Retained;
            let mut is_whole = list.is_whole;
            // The places that the old list, and the merged one, have left open so far.
            let mut old_places = limit;
            let mut places = limit;
            // A row that expires no later than this has expired, or is outlasted by a full set of rows that beat it.
            let mut useless_micros = revision.expired_micros;
            let mut set_micros = i64::MAX;
            let mut set_len = 0;
            merged.clear();
            loop {
                // Runners-up that no change comes between are copied unread. Any that have expired go when they would win.
                if places == 0 && old_places == 0 && !only_expires {
                    let untouched = new.first().map_or(old.len(), |new| old.partition_point(|old| old.head < new.head));
                    let kept = untouched.min(max_len - merged.len());
                    merged.extend_from_slice(&old[..kept]);
                    is_whole &= kept == untouched;
                    old = &old[untouched..];
                }
                // Take the next row in order, from the old list, from the new rows or from both.
                let next = match (old.first(), new.first()) {
                    (Some(old), Some(new)) => old.compare(new, &order),
                    (Some(_), None) => Ordering::Less,
                    (None, Some(_)) if may_extend => Ordering::Greater,
                    (None, _) => break,
                };
                let mut entry = if next.is_le() { old[0] } else { new[0] };
                let held = if next.is_le() { entry.copies.min(old_places) } else { 0 };
                if next.is_eq() {
                    entry.copies = match source {
                        EntrySource::Changes => diffs::add(entry.copies, new[0].copies),
                        EntrySource::Retained => entry.copies.max(new[0].copies),
                    };
                }
                old = &old[usize::from(next.is_le())..];
                new = &new[usize::from(next.is_ge())..];
                old_places -= held;

                if self.losers == Losers::Forgotten {
                    entry.copies = entry.copies.min(places);
                }
                let can_win = entry.copies > 0 && entry.micros > useless_micros;
                let mut won = 0;
                if can_win && merged.len() < max_len {
                    if next.is_gt() {
                        admitted.push(entry.row);
                        entry.row = (listed_rows.len() + admitted.len() - 1) as u32;
                    }
                    merged.push(entry);
                    won = entry.copies.min(places);
                    places -= won;
                    set_micros = set_micros.min(entry.micros);
                    set_len += 1;
                    if only_expires && set_len == limit {
                        useless_micros = std::mem::replace(&mut set_micros, i64::MAX);
                        set_len = 0;
                    }
                } else if can_win {
                    is_whole = false;
                }
                revision.output.push(entry.row as usize, won - held);
            }

            if self.losers == Losers::Forgotten {
                is_whole = places > 0;
            } else if places > 0 && !is_whole {
                assert!(source == EntrySource::Changes, "a refill fills every place or reads the whole group");
                revision.short.push(last_row.expect("the list was full"));
                let doubled = (2 * u32::from(list.max_runners_up)).min(USUAL_RUNNERS_UP);
                let wanted =
                    doubled.max(STEPS_PER_REFILL.saturating_mul(all_new.len() as u32 + u32::from(list.len) / 4));
                self.lists[group as usize].max_runners_up = wanted.min(MAX_RUNNERS_UP) as u16;
            }
            self.store(group, &merged, is_whole);
        }
        drop(listed_rows);
        if !admitted.is_empty() {
            let admitted = rows.gather(&admitted);
            revision.allowance.take_rows(&admitted)?;
            self.rows.append(&admitted);
        }
        Ok(())
    }

    /// Makes `entries` the list of a `group`.
    fn store(&mut self, group: u32, entries: &[ShortlistEntry], is_whole: bool) {
        let list = &mut self.lists[group as usize];
        if entries.len() > list.capacity.into() {
            list.start = self.entries.len() as u32;
            list.capacity = (entries.len() + entries.len() / 3) as u16;
            self.entries.resize(self.entries.len() + usize::from(list.capacity), ShortlistEntry::default());
        }
        self.listed = self.listed + entries.len() - usize::from(list.len);
        list.len = entries.len() as u16;
        list.is_whole = is_whole;
        list.max_head = entries.last().filter(|_| !is_whole).map_or(u64::MAX, |last| last.head);
        list.oldest_winner = entries.iter().take(self.limit as usize).map(|it| it.micros).min().unwrap_or(i64::MAX);
        self.entries[list.range()].copy_from_slice(entries);
    }

    /// Extends the lists that have run short with the `retained` rows that follow them.
    fn refill(&mut self, retained: &Snapshot, revision: &mut ShortlistRevision<'_, '_>) -> Result<(), BatchTooLarge> {
        let format = retained.format();
        let lasts = self.to_look_up(&self.rows.gather(&revision.short));
        let groups = self.groups_of(&lasts.rows);
        for &group in &groups {
            let list = &mut self.lists[group as usize];
            *list = Shortlist { is_whole: true, max_head: u64::MAX, ..*list };
        }

        let mut read = Vec::new();
        let mut searched = Vec::from_iter(lasts.rows.positions());
        if lasts.len() >= MANY_GROUPS {
            let sizes = retained.updates(&lasts);
            let small = Vec::from_iter(searched.extract_if(.., |at| sizes[*at as usize] <= SMALL_ROWS));
            read.push(revision.allowance.lookup(retained, &lasts.select(&small))?.rows);
        }
        revision.allowance.take(searched.len() * SEARCH_BYTES)?;
        for at in searched.into_iter().map(|at| at as usize) {
            let list = &mut self.lists[groups[at] as usize];
            let first = RowMark::in_group(format, &lasts, at, &lasts.rows, at, format.order.len());
            let mut rest = retained.between(&first, &retained.mark_of(&lasts, at));
            let mut weight = retained.weight_per_run(self.limit as usize + usize::from(list.max_runners_up));
            let mut wanted_rows = self.limit as usize;
            while let Some(piece) = rest.next_piece(weight) {
                revision.allowance.read(weight)?;
                revision.allowance.take(piece.heap_bytes())?;
                read.push(format.sort(&piece.filter(|row| piece.diffs()[row] > 0)).rows);
                wanted_rows = wanted_rows.saturating_sub(read[read.len() - 1].len());
                if wanted_rows == 0 {
                    list.is_whole = rest.updates_left() == 0;
                    break;
                }
                weight = (4 * weight).min(retained.weight_per_run(PIECE_WEIGHT));
            }
        }
        if read.is_empty() {
            return Ok(());
        }
        let read = Chunk::concat(&read);
        let entries = self.grouped_entries_of(&read);
        self.merge(&read, &entries, EntrySource::Retained, revision)
    }

    /// Drops the rows that have left the lists, and the gaps between lists, once they take much of the memory.
    fn compact(&mut self) {
        let allowed = self.listed + self.listed / 2 + self.lists.len() / 2 + 32;
        if self.rows.len() <= allowed && self.entries.len() <= allowed + self.listed / 2 {
            return;
        }
        let mut entries = Vec::with_capacity(self.listed + self.listed / 4);
        for list in &mut self.lists {
            let start = entries.len() as u32;
            entries.extend_from_slice(&self.entries[list.range()]);
            *list = Shortlist { start, capacity: list.len, ..*list };
        }
        let kept = (0..).zip(&mut entries).map(|(row, entry)| std::mem::replace(&mut entry.row, row));
        self.rows = self.rows.gather(&Vec::from_iter(kept));
        self.entries = entries;
    }
}

impl Shortlist {
    fn range(&self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.len)
    }
}

impl ShortlistEntry {
    /// Compares two rows of one group. Their columns are read only if their heads are equal.
    #[inline(always)]
    fn compare(&self, other: &Self, order: &RowOrder<'_>) -> Ordering {
        self.head.cmp(&other.head).then_with(|| order.compare(self.row as usize, other.row as usize))
    }
}

/// A number for each of `rows`, such that two rows whose numbers differ are in that order under `term`.
pub(super) fn heads(rows: &Chunk, term: &SortKey) -> Vec<u64> {
    let column = rows.column(term.column);
    let flip = if term.descending { i64::MAX } else { i64::MIN };
    let words = if column.layout() == Layout::Word { column.words().to_vec() } else { column.strings().heads() };
    let mut heads = Vec::from_iter(words.into_iter().map(|word| (word ^ flip) as u64));
    for (head, _) in heads.iter_mut().zip(column.nulls().unwrap_or_default()).filter(|&(_, &is_null)| is_null) {
        *head = if term.nulls_first { 0 } else { u64::MAX };
    }
    heads
}
