//! Counts and sums by group, keeping one row for each.
//!
//! ```text
//! rows ─▶ sum what this worker has ══ route ══▶ add to the group's old row ─▶ -old, +new
//! ```
//!
//! Only partial sums move between workers, so a hot key costs its owner one row from each other worker.

use deltaflow_model::{Chunk, Column, CommitTime, Diff, Layout, ValueRef, diffs};

use super::{PhysicalOperator, Pieces, Preparation, first_input, one};
use crate::arrangement::{Arrangement, Picks, RunFormat};

/// The arrangement holds the output: each group's key, count and sums.
pub(super) struct SumOperator(pub(super) Arrangement);

pub(super) fn format(layouts: &[Layout], keys: usize) -> RunFormat {
    RunFormat::new(layouts, &(0..keys).collect::<Vec<_>>(), &[]).unique()
}

impl PhysicalOperator for SumOperator {
    fn step(&mut self, time: CommitTime, partial_sums: Vec<Vec<Chunk>>) -> Pieces {
        let [old, new] = self.add(time, &first_input(&partial_sums));
        let mut differs = vec![false; old.len()];
        for column in self.0.format().key.len()..old.width() {
            mark_unequal(old.column(column), new.column(column), &mut differs);
        }
        let mut changes = Picks::with_capacity(2 * old.len());
        for (row, (&was, &is)) in old.diffs().iter().zip(new.diffs()).enumerate() {
            if was != is || differs[row] {
                changes.push(row, -was);
                changes.push(old.len() + row, is);
            }
        }
        let changes = changes.gather(&Chunk::concat(&[old, new]));
        // A join that reads this arrangement expects the changes to be sorted.
        one(if self.0.is_read() { self.0.format().sort(&changes).rows } else { changes })
    }

    fn preparation(&self) -> Preparation {
        let keys = self.0.format().key.len();
        let layouts = self.0.format().layouts[keys..].to_vec();
        Box::new(move |rows| {
            let (firsts, groups) = rows.group(0..keys);
            let counts = Column::from(vec![1; rows.len()]);
            let summed = [&counts].into_iter().chain(&rows.columns()[keys..]);
            let sum = |(column, &layout): (&Column, &Layout)| {
                if column.layout() == layout {
                    add_up([(column, rows.diffs(), &groups)], firsts.len())
                } else {
                    // The column is widened: it holds words, and its sums are numerics.
                    deltaflow_scalar::sum_integers(column.words(), rows.diffs(), &groups, firsts.len())
                }
            };
            let sums = summed.zip(&layouts).map(sum).collect();
            let partial_sums = totals(rows.project(0..keys).gather_columns(&firsts), sums);
            partial_sums.filter(|row| partial_sums.diffs()[row] != 0)
        })
    }

    fn combination(&self) -> Option<Preparation> {
        let keys = self.0.format().key.len();
        Some(Box::new(move |partial_sums| {
            let (firsts, groups) = partial_sums.group(0..keys);
            let sum = |column| add_up([(column, partial_sums.diffs(), &groups)], firsts.len());
            let sums = partial_sums.columns()[keys..].iter().map(sum).collect();
            let combined = totals(partial_sums.project(0..keys).gather_columns(&firsts), sums);
            combined.filter(|row| combined.diffs()[row] != 0)
        }))
    }
}

impl SumOperator {
    /// Adds `partial_sums` to the state, and returns the row of each affected group before and after. A row's diff is 0
    /// where the group does not exist.
    pub(super) fn add(&self, time: CommitTime, partial_sums: &Chunk) -> [Chunk; 2] {
        let keys = self.0.format().key.len();
        let held = self.0.held_under(partial_sums);
        let old = &held.rows;
        let in_place = held.rows.positions().collect::<Vec<_>>();
        let sum = |column: usize| {
            let added = (partial_sums.column(column), partial_sums.diffs(), &held.places[..]);
            add_up([(old.column(column), old.diffs(), &in_place), added], old.len())
        };
        let new = totals(old.columns()[..keys].to_vec(), (keys..old.width()).map(sum).collect());
        self.0.replace(time, &held, &new);
        [held.rows, new]
    }
}

/// Sums values into this many `groups`. Each of the `terms` gives values, the multiplicity of each, and the group of
/// each.
fn add_up<const N: usize>(terms: [(&Column, &[Diff], &[u32]); N], groups: usize) -> Column {
    if terms[0].0.layout() == Layout::Bytes {
        return deltaflow_scalar::sum_numerics(&terms, groups);
    }
    let mut sums = vec![0i64; groups];
    for (values, diffs, owners) in terms {
        for ((&group, &word), &diff) in owners.iter().zip(values.words()).zip(diffs) {
            sums[group as usize] = diffs::add(sums[group as usize], diffs::multiply(word, diff));
        }
    }
    sums.into()
}

/// Builds one row per group. Its diff is 1, or 0 if the group's count and all its sums are zero.
fn totals(keys: Vec<Column>, sums: Vec<Column>) -> Chunk {
    let mut counts: Vec<bool> = sums[0].words().iter().map(|&count| count != 0).collect();
    if counts.contains(&false) {
        for sum in &sums[1..] {
            mark_unequal(sum, &add_up([(sum, &[], &[])], sum.len()), &mut counts);
        }
    }
    Chunk::new([keys, sums].concat(), counts.into_iter().map(Diff::from).collect())
}

/// Sets the mark of each row at which the two columns differ.
fn mark_unequal(these: &Column, those: &Column, marks: &mut [bool]) {
    let is_unequal = |(this, that): (ValueRef<'_>, ValueRef<'_>)| this != that;
    let marks = marks.iter_mut();
    match these.layout() {
        Layout::Word => marks.zip(these.words().iter().zip(those.words())).for_each(|(mark, (a, b))| *mark |= a != b),
        Layout::Bytes => marks.zip(these.iter().zip(those.iter())).for_each(|(mark, pair)| *mark |= is_unequal(pair)),
    }
}
