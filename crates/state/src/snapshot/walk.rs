//! Walks through one key's rows in order, outwards from any place among them.
//!
//! A [`MergeCursor`](crate::MergeCursor) unpacks and sorts some rows of every run, which suits thousands of rows. A walk
//! merges the runs a row at a time and unpacks nothing, which suits the few rows beside a change. See
//! `journal/walking-packed-rows.md`.

use std::cmp::Ordering;
use std::sync::Arc;

use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, Diff, Layout, Packed, SortKey, Unpacker, Value, ValueRef, diffs};

use crate::format::rank::KeyRank;
use crate::format::{Groups, with_words};
use crate::run::lane::{RunLane, WalkDirection, WalkedKey, lead_of};
use crate::run::mark::{RowMark, compare, first_difference};
use crate::run::page::Page;
use crate::snapshot::Snapshot;

/// How many keys ahead the disk is asked for pages. Each key may need a page of several runs.
const KEYS_AHEAD: usize = 64;

/// Reads the rows under the keys of some [`Groups`], a key at a time.
pub struct RowWalk<'a> {
    snapshot: &'a Snapshot,
    groups: &'a Groups,
    key: WalkedKey<'a>,
    /// The terms of the order that follow the key.
    terms: &'a [SortKey],
    /// The runs that may have the key, each with the page and the row from which the walk began in it.
    origins: Vec<(usize, (usize, usize))>,
    /// The two ends of what has been walked since then, by direction.
    fronts: [WalkFront<'a>; 2],
    /// Room for the positions of the heads that are updates to one row.
    tied: Vec<usize>,
    /// The pages of the groups before this one have been asked for, or need not be.
    prefetched: usize,
}

struct WalkFront<'a> {
    lanes: Vec<RunLane<'a>>,
    has_begun: bool,
    /// The next update of each run that has one.
    heads: Vec<LaneHead>,
}

#[derive(Clone, Copy)]
struct LaneHead {
    lane: usize,
    row: usize,
    lead: i64,
}

/// A distinct row that a walk has passed.
#[derive(Clone, Copy)]
pub struct WalkedRow<'a> {
    /// The sum of the row's updates. It is zero if the row has been deleted or has expired.
    pub copies: Diff,
    page: &'a Arc<Page>,
    row: usize,
    rank: KeyRank,
    lead: i64,
}

impl Snapshot {
    /// Prepares to walk the rows under the keys of `groups`. The format must not be unique.
    pub fn walk<'a>(&'a self, groups: &'a Groups) -> RowWalk<'a> {
        assert!(!self.format.is_unique(), "the updates to a unique key do not add up");
        let lanes = Vec::from_iter(self.runs().iter().map(|run| RunLane::new(run)));
        let may_have_spilled = self.runs().first().is_some_and(|run| run.memory().may_have_spilled());
        RowWalk {
            snapshot: self,
            groups,
            key: WalkedKey { format: &self.format, mark: RowMark { rank: 0, values: Vec::new() } },
            terms: &self.format.order[self.format.key_terms().len()..],
            origins: Vec::with_capacity(lanes.len()),
            fronts: [lanes.clone(), lanes].map(|lanes| WalkFront { lanes, has_begun: false, heads: Vec::new() }),
            tied: Vec::new(),
            prefetched: if may_have_spilled { 0 } else { groups.len() },
        }
    }
}

impl<'a> RowWalk<'a> {
    /// Turns to the key of a `group`. A [`seek`](Self::seek) must follow.
    pub fn turn_to(&mut self, group: usize) {
        let Self { snapshot, groups, .. } = *self;
        while self.prefetched < groups.len().min(group + KEYS_AHEAD) {
            snapshot.runs().iter().for_each(|run| run.start_reading(groups.ranks[self.prefetched]));
            self.prefetched += 1;
        }
        // A null has the same rank as the word zero.
        let rank = groups.ranks[group];
        self.key.mark = match snapshot.format.word_key() {
            Some(_) if rank != 0 => RowMark { rank, values: Vec::new() },
            _ => snapshot.mark_of(groups, group),
        };
        self.origins.clear();
        let [_, forward] = &mut self.fronts;
        for (run, lane) in forward.lanes.iter_mut().enumerate() {
            if lane.turn_to(&self.key) {
                self.origins.push((run, (0, 0)));
            }
        }
    }

    /// Begins again, just before the rows that begin with this many values after the key. `value` gives each by its column.
    #[inline]
    pub fn seek<'v>(&mut self, terms: usize, value: impl Fn(usize) -> ValueRef<'v>) {
        self.seek_past(Ordering::Less, terms, value);
    }

    /// Begins again, so that the rows that have these `values` after the key come next in one `direction`.
    pub(super) fn jump(&mut self, direction: WalkDirection, values: &[Value]) {
        let terms = self.terms;
        let value = |column| values[terms.iter().take_while(|term| term.column != column).count()].as_ref();
        self.seek_past([Ordering::Equal, Ordering::Less][direction as usize], values.len(), value);
    }

    /// Seeks to just after the rows whose comparison with the values is at most `passed`.
    #[inline]
    fn seek_past<'v>(&mut self, passed: Ordering, terms: usize, value: impl Fn(usize) -> ValueRef<'v>) {
        let key = &self.key;
        let key_terms = key.format.order.len() - self.terms.len();
        let terms = &self.terms[..terms.min(self.terms.len())];
        let passes_mark = |mark: &RowMark| {
            let marked = terms.iter().zip(&mark.values[key_terms..]);
            first_difference(marked.map(|(term, marked)| compare(term, marked.as_ref(), value(term.column)))) <= passed
        };
        let lead = terms.first().map_or(0, |term| lead_of(term, value(term.column)));
        let passes_row = |rows: &Packed, row: usize| {
            packed_lead(terms, rows, row).cmp(&lead).then_with(|| compare_packed(terms, rows, row, &value)) <= passed
        };
        let [_, forward] = &mut self.fronts;
        for (run, origin) in &mut self.origins {
            *origin = forward.lanes[*run].find(key, passes_mark, passes_row);
        }
        self.fronts.iter_mut().for_each(|front| front.has_begun = false);
        key.format.write_lead.note_looked_up(self.origins.len());
        work::count(Work::KeysProbed, 1);
        work::count(Work::RunsSearched, self.origins.len());
    }

    /// Passes the next row in one `direction`, even if it has no copies. The two directions do not affect each other.
    pub fn step(&mut self, direction: WalkDirection) -> Option<WalkedRow<'a>> {
        let Self { snapshot, key, terms, origins, fronts, tied, .. } = self;
        if let [backward @ WalkFront { has_begun: false, .. }, forward] = fronts
            && direction == WalkDirection::Backward
        {
            origins.iter().for_each(|&(run, _)| backward.lanes[run].follow(&forward.lanes[run]));
        }
        let WalkFront { lanes, has_begun, heads } = &mut fronts[direction as usize];
        let next_head = |lanes: &mut [RunLane<'a>], lane: usize| {
            let row = lanes[lane].step(key, direction)?;
            Some(LaneHead { lane, row, lead: packed_lead(terms, &lanes[lane].body().rows, row) })
        };
        if !std::mem::replace(has_begun, true) {
            heads.clear();
            for &(lane, origin) in &*origins {
                lanes[lane].go_to(key, origin);
                heads.extend(next_head(lanes, lane));
            }
        }

        // Find the heads with the nearest lead, and among those the ones with the nearest row.
        let leads = heads.iter().map(|head| head.lead);
        let lead = if direction == WalkDirection::Forward { leads.min() } else { leads.max() }?;
        let is_exact = |term: &SortKey| key.format.layouts[term.column] == Layout::Word;
        let settled = usize::from(terms.first().is_some_and(is_exact) && ![i64::MIN, i64::MAX].contains(&lead));
        let nearer = if direction == WalkDirection::Forward { Ordering::Less } else { Ordering::Greater };
        tied.clear();
        for (at, head) in heads.iter().enumerate().filter(|(_, head)| head.lead == lead) {
            let order = tied.first().map_or(Ordering::Equal, |&best| {
                let other = heads[best];
                let [these, those] = [head.lane, other.lane].map(|lane| lanes[lane].body());
                compare_rows(&terms[settled..], (&these.rows, head.row), (&those.rows, other.row))
            });
            if order == nearer {
                tied.clear();
            }
            if order != nearer.reverse() {
                tied.push(at);
            }
        }

        let LaneHead { lane, row, .. } = heads[tied[0]];
        let page = lanes[lane].page();
        let is_hidden = page.expiries.first < snapshot.expired_before
            && snapshot.hides_packed(key.mark.rank, &lanes[lane].body().rows, row);
        let mut copies = 0;
        for &at in tied.iter().rev() {
            let LaneHead { lane, row, .. } = heads[at];
            copies = diffs::add(copies, lanes[lane].body().rows.diff(row));
            match next_head(lanes, lane) {
                Some(next) => heads[at] = next,
                None => drop(heads.swap_remove(at)),
            }
        }
        work::count(Work::RowsSorted, tied.len());
        Some(WalkedRow { copies: if is_hidden { 0 } else { copies }, page, row, rank: key.mark.rank, lead })
    }

    /// Compares a `walked` row with one of the same key, whose `value` in each column is given.
    #[inline]
    pub(super) fn compare<'v>(&self, walked: &WalkedRow<'_>, value: impl Fn(usize) -> ValueRef<'v>) -> Ordering {
        let lead = self.terms.first().map_or(0, |term| lead_of(term, value(term.column)));
        walked.lead.cmp(&lead).then_with(|| compare_packed(self.terms, &walked.page.body().rows, walked.row, &value))
    }

    /// Unpacks the `walked` rows, each with its number of copies.
    pub fn rows(&self, walked: &[WalkedRow<'_>]) -> Chunk {
        let (rows, places) = self.unpack(walked);
        Chunk::new(rows.gather_columns(&places), walked.iter().map(|row| row.copies).collect())
    }

    /// Unpacks the `walked` rows in any order and with any diffs, and says where each has gone.
    pub(super) fn unpack(&self, walked: &[WalkedRow<'_>]) -> (Chunk, Vec<u32>) {
        let format = self.key.format;
        let mut order =
            Vec::from_iter(walked.iter().zip(0..).map(|(it, at)| (Arc::as_ptr(it.page), it.row as u32, at)));
        order.sort_unstable_by_key(|&(page, ..)| page);
        let mut unpacker = Unpacker::new(format.layouts.iter().copied().enumerate(), walked.len());
        let walked_at = |&(.., at): &(_, _, u32)| &walked[at as usize];
        for rows in order.chunk_by(|this, that| this.0 == that.0) {
            unpacker.push(&walked_at(&rows[0]).page.body().rows, rows.iter().map(|&(_, row, _)| row as usize));
        }
        let mut places = vec![0; walked.len()];
        order.iter().zip(0..).for_each(|(&(.., at), place)| places[at as usize] = place);
        let rows = unpacker.finish();
        let ranks = || order.iter().map(|it| walked_at(it).rank).collect();
        (format.word_key().map_or_else(|| rows.clone(), |key| with_words(&rows, key, ranks())), places)
    }
}

impl WalkedRow<'_> {
    /// The row's value in a `column` that is not part of the key.
    pub fn value(&self, column: usize) -> Value {
        self.values()(column)
    }

    /// Gives the [`value`](Self::value) in any column, with one visit to the page.
    pub(super) fn values(&self) -> impl Fn(usize) -> Value {
        let body = self.page.body();
        move |column| {
            body.rows.plain_word(column, self.row).map_or_else(|| body.rows.get(column, self.row), Value::Word)
        }
    }

    /// Estimates the row's [weight](deltaflow_model::weight).
    #[inline]
    pub fn weight(&self) -> usize {
        self.page.weight_of(1)
    }
}

impl Snapshot {
    fn hides_packed(&self, rank: KeyRank, rows: &Packed, row: usize) -> bool {
        self.format.expiry.is_some_and(|expiry| {
            // If the time is the key, only the rank has it.
            let time = self.format.value(rank, rows, expiry.column, row);
            let micros = if let Value::Word(micros) = time { micros } else { 0 };
            expiry.of(micros) < self.expired_before
        })
    }
}

#[inline]
fn packed_lead(terms: &[SortKey], rows: &Packed, row: usize) -> i64 {
    terms.first().map_or(0, |term| match rows.plain_word(term.column, row) {
        Some(word) => lead_of(term, ValueRef::Word(word)),
        None => lead_of(term, rows.get(term.column, row).as_ref()),
    })
}

fn compare_packed<'v>(terms: &[SortKey], rows: &Packed, row: usize, value: impl Fn(usize) -> ValueRef<'v>) -> Ordering {
    first_difference(terms.iter().map(|term| match rows.plain_word(term.column, row) {
        Some(word) => compare(term, ValueRef::Word(word), value(term.column)),
        None => compare(term, rows.get(term.column, row).as_ref(), value(term.column)),
    }))
}

#[inline]
fn compare_rows(terms: &[SortKey], (these, this): (&Packed, usize), (those, that): (&Packed, usize)) -> Ordering {
    for term @ &SortKey { column, .. } in terms {
        let order = match (these.plain_word(column, this), those.plain_word(column, that)) {
            (Some(this), Some(that)) => compare(term, ValueRef::Word(this), ValueRef::Word(that)),
            _ => compare(term, these.get(column, this).as_ref(), those.get(column, that).as_ref()),
        };
        if order.is_ne() {
            return order;
        }
    }
    Ordering::Equal
}

#[cfg(test)]
mod tests;
