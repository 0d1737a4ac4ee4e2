//! Counts and sums by group, keeping one row for each.
//!
//! ```text
//! rows ─▶ sum what this worker has ══ route ══▶ add to the group's old row ─▶ -old, +new
//! ```
//!
//! Only partial sums move between workers, so a hot key costs its owner one row from each other worker.

use std::sync::LazyLock;

use deltaflow_model::{Chunk, Column, CommitTime, Diff, Layout, diffs, positions_where};
use deltaflow_state::{Arrangement, StateFormat, TouchedRows};

use super::reduction::while_it_pays;
use super::{PhysicalOperator, Pieces, Preparation, first_input, one};

/// The arrangement holds the output: each group's key, count and sums.
pub(super) struct SumOperator(pub(super) Arrangement);

pub(super) fn format(layouts: &[Layout], keys: usize) -> StateFormat {
    StateFormat::unique(layouts, &(0..keys).collect::<Vec<_>>(), &[])
}

impl PhysicalOperator for SumOperator {
    fn step(&mut self, time: CommitTime, partial_sums: Vec<Vec<Chunk>>) -> Pieces {
        one(self.add(time, &first_input(&partial_sums), |groups| {
            let mut ids = Vec::with_capacity(2 * groups.ids.len());
            for (old, &new) in (groups.first_old..).zip(&groups.ids) {
                if !groups.records.have_same_values(old, new) {
                    ids.extend(groups.exists(old).then_some(old));
                    ids.extend(groups.exists(new).then_some(new));
                }
            }
            let diffs = ids.iter().map(|&id| if id < groups.first_old { 1 } else { -1 }).collect();
            Chunk::new(groups.records.columns(self.0.format().layouts.len(), &ids), diffs)
        }))
    }

    fn preparation(&self) -> Preparation {
        let keys = self.0.format().key.len();
        let layouts = self.0.format().layouts[keys + 1..].to_vec();
        let has_numerics = layouts.contains(&Layout::Bytes);
        let by_group = move |rows: &Chunk| {
            let (firsts, groups) = rows.group(0..keys);
            let sum = |(column, &layout): (&Column, &Layout)| {
                if column.layout() == layout {
                    add_up(column, rows.diffs(), &groups, firsts.len())
                } else {
                    // The column is widened: it holds words, and its sums are numerics.
                    deltaflow_scalar::sum_integers(column.words(), rows.diffs(), &groups, firsts.len())
                }
            };
            let counts = add_terms(rows.diffs().iter().copied(), &groups, firsts.len());
            totals(
                rows,
                keys,
                &firsts,
                [counts].into_iter().chain(rows.columns()[keys..].iter().zip(&layouts).map(sum)),
            )
        };
        // Encoding a numeric for each row would cost more than grouping does.
        if has_numerics {
            Box::new(move |rows| by_group(&rows))
        } else {
            while_it_pays(by_group, move |rows| each_alone(&rows, keys))
        }
    }

    fn combination(&self) -> Option<Preparation> {
        let keys = self.0.format().key.len();
        Some(Box::new(move |partial_sums| {
            let (firsts, groups) = partial_sums.group(0..keys);
            let sum = |column| add_up(column, partial_sums.diffs(), &groups, firsts.len());
            totals(&partial_sums, keys, &firsts, partial_sums.columns()[keys..].iter().map(sum))
        }))
    }
}

impl SumOperator {
    /// Adds `partial_sums` to the state, and returns what `describe` makes of the affected groups.
    pub(super) fn add(
        &self,
        time: CommitTime,
        partial_sums: &Chunk,
        describe: impl FnOnce(&TouchedRows<'_>) -> Chunk,
    ) -> Chunk {
        let count = self.0.format().key.len();
        let copies = partial_sums.diffs();
        self.0.update(time, partial_sums, |mut groups| {
            for (column, added) in partial_sums.columns().iter().enumerate().skip(count) {
                if added.layout() == Layout::Word {
                    groups.records.add(column, &groups.ids_by_row, terms(added, copies));
                    continue;
                }
                let old = groups.records.column(column, &groups.ids);
                let in_place = Vec::from_iter(0..old.len() as u32);
                let terms = [(&old, &vec![1; old.len()][..], &in_place[..]), (added, copies, &groups.places())];
                groups.records.set(column, &groups.ids, &deltaflow_scalar::sum_numerics(&terms, old.len()));
            }
            // In the middle of a time, a group may have a count of zero and yet have sums.
            for at in 0..groups.ids.len() {
                let id = groups.ids[at];
                let is_zero = |column| groups.records.has(id, column, zero(partial_sums.column(column).layout()), 0);
                let exists = groups.records.word(id, count) != 0 || !(count + 1..partial_sums.width()).all(is_zero);
                groups.set_exists(id, exists);
            }
            describe(&groups)
        })
    }
}

/// Makes a partial sum of each of `rows`, whose first `keys` columns are its group and whose others are words.
fn each_alone(rows: &Chunk, keys: usize) -> Chunk {
    let (key, summed) = rows.columns().split_at(keys);
    let counts = Column::from_words(rows.diffs().iter().copied());
    let sums = summed.iter().map(|column| Column::from_words(terms(column, rows.diffs())));
    Chunk::new(key.iter().cloned().chain([counts]).chain(sums).collect(), vec![1; rows.len()])
}

/// Each of `values`, which are words, times its number of `copies`.
fn terms(values: &Column, copies: &[Diff]) -> impl Iterator<Item = i64> {
    values.words().iter().zip(copies).map(|(&word, &copies)| diffs::multiply(word, copies))
}

/// Sums `values` into this many `groups`, given the number of `copies` of each and the group that is its owner.
fn add_up(values: &Column, copies: &[Diff], owners: &[u32], groups: usize) -> Column {
    match values.layout() {
        Layout::Word => add_terms(terms(values, copies), owners, groups),
        Layout::Bytes => deltaflow_scalar::sum_numerics(&[(values, copies, owners)], groups),
    }
}

fn add_terms(terms: impl Iterator<Item = i64>, owners: &[u32], groups: usize) -> Column {
    let mut sums = vec![0; groups];
    for (&group, term) in owners.iter().zip(terms) {
        sums[group as usize] = diffs::add(sums[group as usize], term);
    }
    sums.into()
}

/// Builds a row for each group, of the first `keys` columns of its first row, its count and its `sums`. A group is left
/// out if all of those are zero.
fn totals(rows: &Chunk, keys: usize, firsts: &[u32], sums: impl Iterator<Item = Column>) -> Chunk {
    let sums = Vec::from_iter(sums);
    let mut is_kept = vec![false; firsts.len()];
    for sum in &sums {
        let nothing = zero(sum.layout()).get(0);
        match sum.layout() {
            Layout::Word => is_kept.iter_mut().zip(sum.words()).for_each(|(is_kept, &sum)| *is_kept |= sum != 0),
            Layout::Bytes => is_kept.iter_mut().zip(sum.iter()).for_each(|(is_kept, sum)| *is_kept |= sum != nothing),
        }
    }
    let kept = positions_where(is_kept.into_iter());
    let firsts = Vec::from_iter(kept.iter().map(|&group| firsts[group as usize]));
    let pick =
        |column: &Column, rows: &[u32]| if rows.len() == column.len() { column.clone() } else { column.gather(rows) };
    let key = rows.columns()[..keys].iter().map(|column| pick(column, &firsts));
    Chunk::new(key.chain(sums.iter().map(|sum| pick(sum, &kept))).collect(), vec![1; kept.len()])
}

/// A column whose one value is the sum of nothing.
fn zero(layout: Layout) -> &'static Column {
    static ZEROS: LazyLock<[Column; 2]> = LazyLock::new(|| [vec![0].into(), deltaflow_scalar::sum_numerics(&[], 1)]);
    &ZEROS[usize::from(layout == Layout::Bytes)]
}

#[cfg(test)]
#[path = "sum_tests.rs"]
mod tests;
