//! Counts the rows of each group of a `DISTINCT` under their key's [id](KeyId), so that no change needs a lookup.
//!
//! The columns of a group that are not of the key have a *code*, such as one for each hub and hour. Sixteen neighbouring ids
//! share a short list, with four bytes for each of their groups:
//!
//! ```text
//! | the code, 22 bits | the id's low 4 bits | the number of rows, 6 bits |
//! ```
//!
//! What does not fit there is in a hash table. No checkpoint has the counts. They are taken from the source after a start, a
//! little at each time, and prove nothing meanwhile.

use std::sync::Arc;

use deltaflow_model::{Chunk, Diff, KeyedRecords, Layout, diffs, prefetch, prefetch_at};
use deltaflow_state::{Charge, KeyId, MemoryBudget};
use foldhash::HashMap;

const ID_BITS: u32 = 4;
const COUNT_BITS: u32 = 6;
const MAX_COUNT: u32 = (1 << COUNT_BITS) - 1;
const MAX_CODE: u32 = u32::MAX >> (ID_BITS + COUNT_BITS);
/// A list has no more entries than this, since each change searches it.
const MAX_ENTRIES: usize = 256;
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

/// The first word is the number of these ids' groups that are in the hash table. The rest are entries, or zero where free.
#[derive(Clone, Default)]
struct GroupList(Box<[u32]>);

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
        let list_count = ids.iter().max().map_or(0, |&id| (id >> ID_BITS) as usize + 1);
        self.lists.resize(self.lists.len().max(list_count), GroupList::default());
        let (mut order, retractions): (Vec<u32>, Vec<u32>) =
            other.positions().partition(|&row| diffs[row as usize] > 0);
        order.extend(retractions);
        let mut turning = Vec::with_capacity(order.len());
        for (at, &row) in order.iter().enumerate() {
            let list_at = |at: usize| Some(&self.lists[(ids[*order.get(at)? as usize] >> ID_BITS) as usize]);
            list_at(at + 2 * LOOKAHEAD).inspect(|list| prefetch(*list));
            list_at(at + LOOKAHEAD).inspect(|list| prefetch_at(list.0.as_ptr().addr(), size_of_val(&*list.0)));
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
        let list = &mut self.lists[(id >> ID_BITS) as usize];
        let name = (code << ID_BITS | id & ((1 << ID_BITS) - 1)) << COUNT_BITS;
        let place = if code <= MAX_CODE { list.find(name) } else { None };
        let old = match place {
            Some(at) => Diff::from(list.0[at] & MAX_COUNT),
            None if list.0.first().is_some_and(|&others| others > 0) => {
                self.others.remove(&(id, code)).inspect(|_| list.0[0] -= 1).unwrap_or(0)
            }
            None => 0,
        };
        let new = diffs::add(old, diff);
        let count = u32::try_from(new).ok().filter(|&count| (1..=MAX_COUNT).contains(&count) && code <= MAX_CODE);
        if let Some((at, count)) = place.zip(count) {
            list.0[at] = name | count;
            return old;
        }
        self.list_bytes -= size_of_val(&*list.0);
        place.inspect(|&at| list.0[at] = 0);
        if new == 0 {
            list.shrink();
        } else if !count.is_some_and(|count| list.insert(name | count)) {
            list.grow_to(1);
            list.0[0] += 1;
            self.others.insert((id, code), new);
        }
        self.list_bytes += size_of_val(&*list.0);
        old
    }

    fn drop_unused_codes(&mut self) {
        let mut kept = 0;
        let renumber = |code: u32| {
            kept += u32::from(self.codes.mark(code) > 0);
            kept.wrapping_sub(1)
        };
        let new_codes = Vec::from_iter((0..self.codes.len() as u32).map(renumber));
        self.codes.retain(|groups| groups > 0);
        const LOW_BITS: u32 = ID_BITS + COUNT_BITS;
        for entry in self.lists.iter_mut().flat_map(|list| list.0.iter_mut().skip(1)).filter(|entry| **entry != 0) {
            *entry = new_codes[(*entry >> LOW_BITS) as usize] << LOW_BITS | *entry & ((1 << LOW_BITS) - 1);
        }
        self.others = self.others.drain().map(|((id, code), count)| ((id, new_codes[code as usize]), count)).collect();
    }
}

impl GroupList {
    /// The position of the entry that has this `name` above its count.
    #[inline]
    fn find(&self, name: u32) -> Option<usize> {
        // At most one entry matches, and a loop with no exit is vectorized.
        let matching = |(at, &entry): (u32, &u32)| if (entry ^ name).wrapping_sub(1) < MAX_COUNT { at } else { 0 };
        Some((1..).zip(self.0.get(1..)?).map(matching).fold(0, |all, at| all | at) as usize).filter(|&at| at > 0)
    }

    /// Adds an `entry`, unless the list is full.
    #[inline]
    fn insert(&mut self, entry: u32) -> bool {
        let len = self.0.len().max(1);
        let at = self.0.iter().skip(1).rposition(|&entry| entry == 0).map_or(len, |free| free + 1);
        if at > MAX_ENTRIES {
            return false;
        } else if at == len {
            self.grow_to((len + 1).next_multiple_of(8));
        }
        self.0[at] = entry;
        true
    }

    fn grow_to(&mut self, len: usize) {
        if len > self.0.len() {
            self.0 = self.0.iter().copied().chain(std::iter::repeat_n(0, len - self.0.len())).collect();
        }
    }

    /// Gives back the room of the free entries, if they are many.
    #[inline]
    fn shrink(&mut self) {
        let used = self.0.iter().filter(|&&word| word != 0).count();
        if used == 0 {
            self.0 = Box::default();
        } else if used + 12 < self.0.len() {
            let mut words = Vec::with_capacity((used + 1).next_multiple_of(8));
            words.push(self.0[0]);
            words.extend(self.0[1..].iter().filter(|&&entry| entry != 0));
            words.resize(words.capacity(), 0);
            self.0 = words.into();
        }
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
