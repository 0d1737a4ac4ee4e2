//! Merges two runs into one, a page at a time, as differential's spine hands out fuel.
//!
//! Runs carry no times. Every reader holds back physical compaction at the first time it has yet to read, so two runs
//! only meet here when no one could tell them apart any more, and merging them is all the compaction there is.

use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, RowOrder};
use differential_dataflow::trace::implementations::spine_fueled::{Merger, SpineBatch};
use timely::progress::frontier::AntichainRef;

use super::Moment;
use super::format::{Format, Picks, Sorted};
use super::page::{PAGE_ROWS, Page};
use super::run::{Mark, Run};

/// A run, as the spine holds it.
#[derive(Clone)]
pub(super) struct Batch {
    pub(super) run: Arc<Run>,
    pub(super) format: Rc<Format>,
}

impl SpineBatch for Batch {
    type Time = Moment;
    type Merger = RunMerger;

    fn len(&self) -> usize {
        self.run.len()
    }
}

pub(super) struct RunMerger {
    format: Rc<Format>,
    sides: [Side; 2],
    /// Merged rows that do not fill a page yet.
    loose: Vec<Sorted>,
    merged: Run,
}

/// How far one input has been read.
struct Side {
    run: Arc<Run>,
    /// The position of the first row that has not been unpacked.
    position: usize,
    /// Rows that have, and how many of those are merged.
    open: Option<(Sorted, usize)>,
}

impl Merger<Batch> for RunMerger {
    fn new(older: &Batch, newer: &Batch, since: AntichainRef<Moment>) -> Self {
        let format = Rc::clone(&older.format);
        let since = since.first().map_or(0, |&(time, _)| time);
        let sides = [older, newer].map(|batch| Side::new(&batch.run, &format, since));
        Self { format, sides, loose: Vec::new(), merged: Run::default() }
    }

    fn work(&mut self, _: &Batch, _: &Batch, fuel: &mut isize) {
        while *fuel > 0 && !self.sides.iter().all(Side::is_done) {
            *fuel -= self.pass_page().unwrap_or_else(|| self.merge_rows()) as isize;
        }
        // The spine takes fuel left over to mean that the merge is done.
        if self.sides.iter().all(Side::is_done) {
            *fuel = (*fuel).max(1);
        }
    }

    fn done(mut self) -> Option<Batch> {
        self.seal_loose_rows();
        (self.merged.len() > 0).then(|| Batch { run: Arc::new(self.merged), format: self.format })
    }
}

impl RunMerger {
    /// Takes a whole page over as it is, if it comes before all that is left of the other side, and says how many rows
    /// that was. Rows that arrive nearly in order, as those waiting to expire do, are thus not copied again and again.
    fn pass_page(&mut self) -> Option<usize> {
        let passes = |this: &Side, other: &Side| {
            let page = this.whole_page().filter(|page| page.len() >= PAGE_ROWS / 2)?;
            other.comes_after(&self.format, page).then(|| Arc::clone(page))
        };
        let (side, page) = [0, 1].into_iter().find_map(|i| Some((i, passes(&self.sides[i], &self.sides[1 - i])?)))?;
        let rows = page.len();
        self.seal_loose_rows();
        self.sides[side].position += rows;
        self.merged.push_page(page);
        Some(rows)
    }

    /// Merges until either side's open page runs out, and says how many rows that was.
    fn merge_rows(&mut self) -> usize {
        self.sides.iter_mut().for_each(Side::open_page);
        let (merged, consumed) = match self.sides.each_mut().map(|side| side.open.as_mut()) {
            [Some((left, left_at)), Some((right, right_at))] => {
                let before = *left_at + *right_at;
                (merge(&self.format, left, left_at, right, right_at), *left_at + *right_at - before)
            }
            [Some((rest, at)), None] | [None, Some((rest, at))] => {
                let rows = std::mem::replace(at, rest.rows.len())..rest.rows.len();
                (Sorted { ranks: rest.ranks[rows.clone()].to_vec(), rows: rest.rows.slice(rows.clone()) }, rows.len())
            }
            [None, None] => unreachable!("the merge is not done"),
        };
        for side in &mut self.sides {
            side.open.take_if(|(page, at)| *at == page.rows.len());
        }
        self.loose.push(merged);
        if self.loose.iter().map(|part| part.rows.len()).sum::<usize>() >= PAGE_ROWS * 3 / 4 {
            self.seal_loose_rows();
        }
        consumed
    }

    fn seal_loose_rows(&mut self) {
        if !self.loose.is_empty() {
            let (ranks, rows): (Vec<_>, Vec<_>) = self.loose.drain(..).map(|part| (part.ranks, part.rows)).unzip();
            self.merged.push_rows(&Sorted { ranks: ranks.concat(), rows: Chunk::concat(&rows) });
        }
    }
}

impl Side {
    /// Begins past the rows that may be forgotten at `since`, which lie at the front.
    fn new(run: &Arc<Run>, format: &Format, since: u64) -> Self {
        let forgotten = || run.seek(format, 0..run.len(), &Mark::of_time(CommitTime(since)), Ordering::is_lt);
        let position = if format.is_schedule { forgotten() } else { 0 };
        Self { run: Arc::clone(run), position, open: None }
    }

    fn is_done(&self) -> bool {
        self.open.is_none() && self.position == self.run.len()
    }

    fn whole_page(&self) -> Option<&Arc<Page>> {
        self.run.page_starting_at(self.position).filter(|_| self.open.is_none())
    }

    /// Whether all that is left here comes after all of `page`.
    fn comes_after(&self, format: &Format, page: &Page) -> bool {
        let next = match &self.open {
            None if self.is_done() => return true,
            None => self.position,
            Some((open, at)) => self.position - (open.rows.len() - at),
        };
        let (next_page, row) = self.run.place(next);
        match next_page.rank_at(row).cmp(&page.last_rank()) {
            Ordering::Equal => Mark::of_packed_row(format, page, page.len() - 1).compare_row(format, next_page, row),
            by_rank => by_rank,
        }
        .is_gt()
    }

    fn open_page(&mut self) {
        if self.open.is_none() && !self.is_done() {
            let (page, row) = self.run.place(self.position);
            self.position += page.len() - row;
            self.open = Some((page.unpack(), row));
        }
    }
}

/// Merges from the two positions on, advancing them, until one reaches its end.
fn merge(format: &Format, left: &Sorted, left_at: &mut usize, right: &Sorted, right_at: &mut usize) -> Sorted {
    let order = RowOrder::new(&left.rows, &right.rows, &format.order);
    let (left_diffs, right_diffs) = (left.rows.diffs(), right.rows.diffs());
    let (mut l, mut r, offset) = (*left_at, *right_at, left.rows.len());
    let mut picks = Picks::with_capacity(left.rows.len() - l + right.rows.len() - r);
    while let (Some(left_rank), Some(right_rank)) = (left.ranks.get(l), right.ranks.get(r)) {
        let take_left = if left_rank != right_rank {
            left_rank < right_rank
        } else if let unequal @ (Ordering::Less | Ordering::Greater) = order.compare(l, r) {
            unequal.is_lt()
        } else {
            picks.push(l, left_diffs[l].wrapping_add(right_diffs[r]));
            (l, r) = (l + 1, r + 1);
            continue;
        };
        // Which side is next is a coin toss, so it must not be a branch.
        let (row, diff) = std::hint::select_unpredictable(take_left, (l, left_diffs[l]), (offset + r, right_diffs[r]));
        picks.push(row, diff);
        (l, r) = (l + usize::from(take_left), r + usize::from(!take_left));
    }
    (*left_at, *right_at) = (l, r);
    picks.take_from(&Chunk::concat(&[left.rows.clone(), right.rows.clone()]), &[&left.ranks[..], &right.ranks].concat())
}
