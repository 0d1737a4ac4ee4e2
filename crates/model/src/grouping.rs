//! Finds the rows of a chunk that agree on some columns.

use crate::{Chunk, Column, Layout, RowOrder, bounds};

const VACANT: u32 = u32::MAX;

impl Chunk {
    /// Groups the rows that agree on `columns`. Returns the first row of each group, and the group of each row. Groups
    /// are numbered in the order of their first rows.
    pub fn group(&self, columns: impl IntoIterator<Item = usize> + Clone) -> (Vec<u32>, Vec<u32>) {
        if let Some(grouped) = by_array(self.len(), &mut columns.clone().into_iter().map(|at| self.column(at))) {
            return grouped;
        }
        let hashes = self.seeded_hashes(columns.clone());
        // Hash collisions are rare, so group by hash alone and then verify the result one column at a time.
        let (firsts, groups) = by_hash(&hashes, |_, _| true);
        if firsts.len() == self.len() {
            return (firsts, groups);
        }
        let leaders: Vec<u32> = groups.iter().map(|&group| firsts[group as usize]).collect();
        if columns.clone().into_iter().all(|at| self.column(at).equals_gathered(self.column(at), &leaders)) {
            return (firsts, groups);
        }
        let order = RowOrder::by_columns(self, self, columns);
        by_hash(&hashes, |this, that| order.equal(this, that))
    }
}

/// Groups this many `rows` with no hashing and no comparing, if the `columns` are numbers whose ranges are so small that
/// an array can have a slot for every key.
fn by_array(rows: usize, columns: &mut dyn Iterator<Item = &Column>) -> Option<(Vec<u32>, Vec<u32>)> {
    /// Clearing this many slots takes less time than hashing one row.
    const SLOTS_PER_ROW: usize = 8;
    let max_slots = (SLOTS_PER_ROW * rows).min(1 << 20) as u64;
    let mut slots = 1;
    let mut codes: Vec<u32> = Vec::new();
    for column in columns {
        let words = (column.layout() == Layout::Word && column.nulls().is_none()).then(|| column.words())?;
        let fitting = |(least, greatest): (i64, i64)| {
            (greatest.abs_diff(least) < max_slots / slots).then(|| (least, greatest.abs_diff(least) + 1))
        };
        // The first few values rule out most columns.
        fitting(bounds(&words[..rows.min(8)]))?;
        let (least, values) = fitting(bounds(words))?;
        codes.resize(rows, 0);
        codes.iter_mut().zip(words).for_each(|(code, word)| *code += (word - least) as u32 * slots as u32);
        slots *= values;
    }
    codes.resize(rows, 0);
    let mut groups = vec![VACANT; slots as usize];
    let mut firsts = vec![0; rows.min(slots as usize + 1)];
    let mut len = 0;
    // A vacant slot is greater than any group, so the loop needs no branch.
    for (row, code) in (0..).zip(&mut codes) {
        let group = &mut groups[*code as usize];
        firsts[len as usize] = row;
        *group = len.min(*group);
        len += u32::from(*group == len);
        *code = *group;
    }
    firsts.truncate(len as usize);
    Some((firsts, codes))
}

/// Groups the rows whose `hashes` agree and that are `equal`.
fn by_hash(hashes: &[u64], equal: impl Fn(usize, usize) -> bool) -> (Vec<u32>, Vec<u32>) {
    let mask = (2 * hashes.len()).next_power_of_two() - 1;
    let mut slots = vec![VACANT; mask + 1];
    let mut firsts = Vec::with_capacity(hashes.len());
    let groups = (0..).zip(hashes).map(|(row, &hash)| {
        let mut slot = hash as usize & mask;
        loop {
            let Some(&first) = firsts.get(slots[slot] as usize) else {
                slots[slot] = firsts.len() as u32;
                firsts.push(row);
                return slots[slot];
            };
            if hashes[first as usize] == hash && equal(first as usize, row as usize) {
                return slots[slot];
            }
            slot = (slot + 1) & mask;
        }
    });
    let groups = groups.collect();
    (firsts, groups)
}
