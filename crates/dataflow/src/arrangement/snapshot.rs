//! An arrangement as of one time, and looking up many keys in it at once.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, Diff, Packed, RowOrder};

use super::cursor::Cursor;
use super::format::{Format, Groups};
use super::run::{Mark, Run};
use crate::PIECE_ROWS;

/// The runs that sum to an arrangement's rows at one time. Holding it keeps them alive, but holds back no merge.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub(super) format: Rc<Format>,
    pub(crate) runs: Vec<Arc<Run>>,
}

/// Rows that were found under some [`Groups`]' keys. None of them is cancelled by another.
pub(crate) struct Found {
    pub(crate) rows: Chunk,
    /// For each row, the group that has its key.
    pub(crate) groups: Vec<u32>,
}

/// Some rows of one page that have the rank of a group.
struct Hit<'a> {
    group: u32,
    page: &'a Packed,
    rows: Range<u32>,
}

impl Snapshot {
    pub(crate) fn format(&self) -> &Rc<Format> {
        &self.format
    }

    /// Reads every row.
    pub(crate) fn scan(&self) -> Cursor {
        Cursor::new(self, |run| 0..run.len())
    }

    /// Reads the rows from `first` through `last`, which have one rank.
    pub(crate) fn between(&self, first: &Mark, last: &Mark) -> Cursor {
        Cursor::new(self, |run| {
            let ranked = run.positions_of(first.rank);
            let start = run.seek(&self.format, ranked.clone(), first, |order| order.is_lt());
            start..run.seek(&self.format, start..ranked.end, last, |order| order.is_le())
        })
    }

    /// All the rows under the keys of `groups`: consolidated, group by group, and in order within each.
    pub(crate) fn lookup(&self, groups: &Groups) -> Found {
        self.in_order(&self.read(groups, &self.locate(groups, 0..groups.len())))
    }

    /// How many rows there are under each key of `groups`.
    pub(crate) fn count(&self, groups: &Groups) -> Vec<Diff> {
        let found = self.read(groups, &self.locate(groups, 0..groups.len()));
        let mut counts = vec![0; groups.len()];
        found.groups.iter().zip(found.rows.diffs()).for_each(|(&group, diff)| counts[group as usize] += diff);
        counts
    }

    /// All the rows under the keys of `groups`, in no order, and in pieces of a bounded size however many they are.
    pub(crate) fn lookup_in_pieces(self, groups: Rc<Groups>) -> impl Iterator<Item = Found> {
        let mut waiting = vec![(0, groups.len())];
        let mut large: Option<(u32, Cursor)> = None;
        std::iter::from_fn(move || {
            loop {
                if let Some((group, cursor)) = &mut large
                    && let Some(rows) = cursor.next()
                {
                    return Some(Found { groups: vec![*group; rows.len()], rows });
                }
                let (start, end) = waiting.pop()?;
                let hits = self.locate(&groups, start..end);
                if hits.iter().map(|hit| hit.rows.len()).sum::<usize>() <= 4 * PIECE_ROWS {
                    let found = self.read(&groups, &hits);
                    let cancels = found.rows.diffs().iter().any(|&diff| diff < 0);
                    return Some(if cancels { self.in_order(&found) } else { found });
                } else if end - start > 1 {
                    waiting.extend([(start.midpoint(end), end), (start, start.midpoint(end))]);
                } else {
                    let key = self.mark_of(&groups, start);
                    large = Some((start as u32, self.between(&key, &key)));
                }
            }
        })
    }

    /// The place of a group's key in this snapshot's order.
    pub(crate) fn mark_of(&self, groups: &Groups, group: usize) -> Mark {
        let value = |column: usize| {
            let position = self.format.key.iter().position(|&key| key == column).expect("a key's term names the key");
            groups.rows.column(groups.key[position]).get(groups.rows_of(group).start).to_value()
        };
        let values = self.format.key_terms().iter().map(|term| value(term.column)).collect();
        Mark { rank: groups.ranks[group], values }
    }

    fn locate(&self, groups: &Groups, wanted: Range<usize>) -> Vec<Hit<'_>> {
        let mut hits = Vec::with_capacity(wanted.len());
        for run in &self.runs {
            run.locate(&groups.ranks[wanted.clone()], |index, page, rows| {
                let (group, rows) = ((wanted.start + index) as u32, rows.start as u32..rows.end as u32);
                hits.push(Hit { group, page: &run.pages()[page].rows, rows });
            });
        }
        hits
    }

    /// Unpacks the hits column by column, so that the cache misses overlap, and drops other keys of the same rank.
    fn read(&self, groups: &Groups, hits: &[Hit<'_>]) -> Found {
        let (mut rows, mut owners, mut pages) =
            (Vec::with_capacity(hits.len()), Vec::with_capacity(hits.len()), vec![]);
        for hits in hits.chunk_by(|left, right| std::ptr::eq(left.page, right.page)) {
            let start = rows.len();
            for hit in hits {
                for row in hit.rows.clone() {
                    rows.push(row);
                    owners.push(hit.group);
                }
            }
            pages.push((hits[0].page, start..rows.len()));
        }
        let parts = pages.iter().map(|(page, range)| (*page, rows[range.clone()].iter().map(|&row| row as usize)));
        let rows = Packed::gather(&self.format.layouts, rows.len(), parts);

        let (held, wanted) = (rows.project(self.format.key.clone()), groups.rows.project(groups.key.clone()));
        let keys = RowOrder::by_columns(&held, &wanted, 0..held.width());
        let matches = |row: usize| keys.equal(row, groups.rows_of(owners[row] as usize).start);
        if (0..rows.len()).all(matches) {
            return Found { rows, groups: owners };
        }
        let owners = (0..rows.len()).filter(|&row| matches(row)).map(|row| owners[row]).collect();
        Found { rows: rows.filter(matches), groups: owners }
    }

    fn in_order(&self, found: &Found) -> Found {
        let sorted = self.format.sort_ranked(&found.rows, &found.groups);
        Found { rows: sorted.rows, groups: sorted.ranks }
    }
}

impl Found {
    /// The rows of each group in turn, for what [`Snapshot::lookup`] found.
    pub(crate) fn by_group(&self, groups: usize) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        (0..groups as u32).map(move |group| {
            let start = end;
            end += self.groups[start..].iter().take_while(|&&owner| owner == group).count();
            start..end
        })
    }
}
