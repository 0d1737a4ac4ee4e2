//! Counts and sums by group, keeping one row for each.
//!
//! ```text
//! rows ─▶ sum what this worker has ══ route ══▶ add to the group's old row ─▶ -old, +new
//! ```
//!
//! Only partial sums change workers, so a hot key costs its owner one row from each of the others.

use deltaflow_model::{Chunk, Column, CommitTime, Layout, ValueRef};

use super::{Operator, Pieces, Preparation, first_input, one};
use crate::arrangement::Arrangement;

/// Holds its output: each group's key, count and sums.
pub(super) struct Sum(pub(super) Arrangement);

impl Operator for Sum {
    fn step(&mut self, time: CommitTime, partial_sums: Vec<Vec<Chunk>>) -> Pieces {
        let format = self.0.format();
        let keys = format.key.len();
        let changed = format.groups(format.sort(&add_up(&first_input(&partial_sums), keys)));
        let old = self.0.latest().lookup(&changed).rows;
        let new = add_up(&Chunk::concat(&[changed.rows, old.clone()]), keys);
        one(self.0.apply(time, &Chunk::concat(&[old.negate(), new])))
    }

    fn preparation(&self) -> Preparation {
        let keys = self.0.format().key.len();
        Box::new(move |rows| {
            let mut columns = rows.columns().to_vec();
            columns.insert(keys, vec![1; rows.len()].into());
            add_up(&rows.with_columns(columns), keys)
        })
    }
}

/// One row for each group, with the sums of the columns after the keys; or none, if those are all zero, the count among them.
fn add_up(rows: &Chunk, keys: usize) -> Chunk {
    let (firsts, groups) = rows.group(0..keys);
    let sum = |column: &Column| match column.layout() {
        Layout::Bytes => deltaflow_scalar::sum_numerics(column, rows.diffs(), &groups, firsts.len()),
        Layout::Word => {
            let mut sums = vec![0i64; firsts.len()];
            for ((&group, word), &diff) in groups.iter().zip(column.words()).zip(rows.diffs()) {
                sums[group as usize] = sums[group as usize].wrapping_add(word.wrapping_mul(diff));
            }
            sums.into()
        }
    };
    let (keys, summed) = rows.columns().split_at(keys);
    let sums: Vec<Column> = summed.iter().map(sum).collect();
    let columns = keys.iter().map(|key| key.gather(&firsts)).chain(sums.iter().cloned()).collect();
    let zero = deltaflow_scalar::sum_numerics(&Column::from_values(Layout::Bytes, []), &[], &[], 1);
    let counts =
        |group: usize| sums.iter().map(|sum| sum.get(group)).any(|sum| sum != ValueRef::Word(0) && sum != zero.get(0));
    Chunk::new(columns, vec![1; firsts.len()]).filter(counts)
}
