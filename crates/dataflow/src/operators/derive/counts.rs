//! Counts the rows of each group of a `DISTINCT` under their key's [id](KeyId), so that no change needs a lookup.
//!
//! The columns of a group that are not of the key have a *code*, such as one for each hub and hour. Neighbouring ids
//! share a [list](super::group_list), which has the code and the count of each of their groups in about two bytes.
//!
//! What does not fit there is in a hash table. No checkpoint has the counts. They are taken from the source after a start, a
//! little at each time, and prove nothing meanwhile.

use std::sync::Arc;

use deltaflow_model::{Chunk, Diff, KeyedRecords, Layout, diffs, prefetch};
use deltaflow_state::{Charge, KeyId, MemoryBudget};
use foldhash::HashMap;

use super::group_list::{GroupEntry, GroupList, LIST_IDS, MAX_COUNT};

/// How many rows ahead a list's entries are fetched into the cache. Its address is fetched twice as far ahead.
const LOOKAHEAD: usize = 8;

/// The number of rows in each group. While the first rows are being counted, that may be negative.
pub(super) struct GroupCounts {
    /// The mark of a code is the number of its groups.
    codes: KeyedRecords,
    used_codes: usize,
    lists: Vec<GroupList>,
    list_bytes: usize,
    others: HashMap<(KeyId, u32), Diff>,
    charge: Charge,
}

impl GroupCounts {
    /// Counts for groups whose other columns have these `layouts`.
    pub(super) fn new(layouts: &[Layout], memory: &Arc<MemoryBudget>) -> Self {
        let codes = KeyedRecords::new(layouts, layouts.len());
        Self {
            codes,
            used_codes: 0,
            lists: Vec::new(),
            list_bytes: 0,
            others: HashMap::default(),
            charge: Charge::new(memory),
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let other_bytes = self.others.capacity() * size_of::<((KeyId, u32), Diff)>();
        self.codes.heap_bytes() + size_of_val(&*self.lists) + self.list_bytes + other_bytes
    }

    /// Counts some changes, given the `ids` of their keys and their `other` columns. Returns the positions of those that begin or
    /// end a group. The additions are counted first, so a group that loses one row and gains another has neither.
    pub(super) fn apply(&mut self, ids: &[KeyId], other: &Chunk) -> Vec<u32> {
        let codes = self.codes.ids(other);
        let diffs = other.diffs();
        let list_count = ids.iter().max().map_or(0, |&id| id as usize / LIST_IDS + 1);
        self.lists.resize(self.lists.len().max(list_count), GroupList::default());
        let (mut order, retractions): (Vec<u32>, Vec<u32>) =
            other.positions().partition(|&row| diffs[row as usize] > 0);
        order.extend(retractions);
        let mut turning = Vec::with_capacity(order.len());
        for (at, &row) in order.iter().enumerate() {
            let id_at = |at: usize| Some(ids[*order.get(at)? as usize] as usize);
            id_at(at + 2 * LOOKAHEAD).inspect(|id| prefetch(&self.lists[id / LIST_IDS]));
            id_at(at + LOOKAHEAD).inspect(|id| self.lists[id / LIST_IDS].prefetch(id % LIST_IDS));
            let code = codes[row as usize];
            let diff = diffs[row as usize];
            let old = self.add(ids[row as usize], code, diff);
            if (old == 0) != (old + diff == 0) {
                let groups = self.codes.mark(code);
                let new_groups = if old == 0 { groups + 1 } else { groups - 1 };
                self.codes.set_mark(code, new_groups);
                self.used_codes = self.used_codes + usize::from(groups == 0) - usize::from(new_groups == 0);
                turning.push(row);
            }
        }
        // Renumbering visits every entry, so it waits until the unused codes take a good part of the memory.
        if self.codes.len() > 2 * self.used_codes && 16 * self.codes.heap_bytes() > self.bytes() {
            self.drop_unused_codes();
        }
        if self.others.len() < self.others.capacity() / 8 {
            self.others.shrink_to(2 * self.others.len());
        }
        self.charge.set(self.bytes());
        turning
    }

    /// Changes the count of one group, and returns it as it was.
    #[inline]
    fn add(&mut self, id: KeyId, code: u32, diff: Diff) -> Diff {
        let list = &mut self.lists[id as usize / LIST_IDS];
        let slot = id as usize % LIST_IDS;
        let found = list.find(slot, code);
        let old = match found {
            Some((_, count)) => count.into(),
            None if list.others > 0 => self.others.remove(&(id, code)).inspect(|_| list.others -= 1).unwrap_or(0),
            None => 0,
        };
        let new = diffs::add(old, diff);
        let entry = (1..=MAX_COUNT.into()).contains(&new).then_some(GroupEntry { code, count: new as u32 });
        self.list_bytes -= list.heap_bytes();
        match (found, entry) {
            (Some((at, _)), Some(entry)) => list.set(at, entry),
            (None, Some(entry)) if list.insert(slot, entry) => {}
            _ => {
                found.inspect(|&(at, _)| list.remove(slot, at));
                if new != 0 {
                    list.others += 1;
                    self.others.insert((id, code), new);
                }
            }
        }
        self.list_bytes += list.heap_bytes();
        old
    }

    fn drop_unused_codes(&mut self) {
        let mut kept = 0;
        let renumber = |code: u32| {
            let earlier = kept;
            kept += u32::from(self.codes.mark(code) > 0);
            earlier
        };
        let new_codes = Vec::from_iter((0..self.codes.len() as u32).map(renumber));
        self.codes.retain(|groups| groups > 0);
        self.lists.iter_mut().for_each(|list| list.renumber(&new_codes));
        self.others = self.others.drain().map(|((id, code), count)| ((id, new_codes[code as usize]), count)).collect();
    }
}

#[test]
fn counts_equal_those_of_a_map_through_crowded_lists_large_counts_and_new_codes() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut counts = GroupCounts::new(&[Layout::Word], &MemoryBudget::unbounded());
        let mut model = std::collections::BTreeMap::<(KeyId, i64), Diff>::new();
        let (id_range, value_range) = [(3, 400), (200, 5), (40, 40)][seed as usize % 3];
        for round in 0..60 {
            let new = |_| {
                (
                    (random.u32(..id_range), 20 * round + random.i64(0..value_range)),
                    [1, 1, 2, 70, -1][random.usize(..5)],
                )
            };
            let mut changes = Vec::from_iter((0..300).map(new));
            changes.extend(
                model.iter().filter(|((_, value), _)| *value < 20 * round).map(|(&group, count)| (group, -count)),
            );
            let ids = Vec::from_iter(changes.iter().map(|&((id, _), _)| id));
            let values = Vec::from_iter(changes.iter().map(|&((_, value), _)| value));
            let turning = counts.apply(&ids, &Chunk::new(vec![values.into()], changes.iter().map(|it| it.1).collect()));
            let mut order = Vec::from_iter(0..changes.len() as u32);
            order.sort_by_key(|&row| changes[row as usize].1 < 0);
            order.retain(|&row| {
                let (group, diff) = changes[row as usize];
                let old = model.remove(&group).unwrap_or(0);
                model.extend((old + diff != 0).then_some((group, old + diff)));
                old == 0 || old + diff == 0
            });
            assert_eq!(turning, order, "seed {seed}");
        }
        assert!(counts.codes.len() < 1000, "{} codes are kept", counts.codes.len());
    }
}

#[test]
fn each_count_equals_that_of_a_map_whatever_the_widths_and_no_list_is_left_without_groups() {
    for seed in 0..60 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut counts = GroupCounts::new(&[Layout::Word], &MemoryBudget::unbounded());
        counts.lists.resize(3, GroupList::default());
        let mut model = std::collections::BTreeMap::<(KeyId, u32), Diff>::new();
        let last_id = random.choice([0, 2, 31, 3 * LIST_IDS as KeyId - 1]).unwrap();
        let span = u32::MAX >> random.u32(..32);
        let base = random.u32(..=u32::MAX - span);
        let most = random.choice([1, 3, 100, 300]).unwrap();
        for _ in 0..4000 {
            let new = (random.u32(..=last_id), base + random.u32(..=span));
            let (group, diff) = match (random.u8(..5), model.range(new..).next()) {
                (0, Some((&group, &count))) => (group, -count),
                (1, Some((&group, _))) => (group, random.choice([-1, 1]).unwrap()),
                _ => (new, random.i64(1..=most)),
            };
            let old = model.remove(&group).unwrap_or(0);
            model.extend((old + diff != 0).then_some((group, old + diff)));
            assert_eq!(counts.add(group.0, group.1, diff), old, "seed {seed}");
        }
        assert_eq!(counts.list_bytes, counts.lists.iter().map(GroupList::heap_bytes).sum::<usize>());
        let mut groups = Vec::from_iter(model);
        random.shuffle(&mut groups);
        groups.into_iter().for_each(|((id, code), count)| assert_eq!(counts.add(id, code, -count), count));
        assert!(counts.list_bytes == 0 && counts.others.is_empty() && counts.lists.iter().all(|list| list.others == 0));
    }
}

#[test]
fn a_group_among_a_few_hundred_codes_takes_about_two_bytes() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut counts = GroupCounts::new(&[Layout::Word], &MemoryBudget::unbounded());
    let ids = Vec::from_iter((0..100_000).map(|_| random.u32(..10_000)));
    let values = Vec::from_iter(ids.iter().map(|_| random.i64(0..500)));
    let groups = counts.apply(&ids, &Chunk::new(vec![values.into()], vec![1; ids.len()])).len();
    assert!(counts.bytes() < 2 * groups, "{groups} groups take {} bytes", counts.bytes());
}
