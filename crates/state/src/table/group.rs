//! The key group: one index, one stored key and one dense id for all of a worker's state under one key.
//!
//! ```text
//!                                     ┌──▶ a keyed table's slot
//!  key ──▶ hash ──▶ KeyIndex ──▶ id ──┼──▶ a top 1's slot
//!   ▲                                 ├──▶ a stream's rows, in slabs by id
//!   └────────── the key's slot ◀──────┘
//! ```
//!
//! The *members* of a group keep everything but their keys, and each serves its own earlier times. A member *holds* an id for as
//! long as any of its readers may find a row under it. The group remembers the ids of the last few batches of keys, so the
//! operators that follow a member's changes neither hash nor probe.
//!
//! Invariant: an id stands for one key for as long as any member holds it. See `journal/key-group.md`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, Column, Layout};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::cells::RowCodec;
use super::id_set::IdSet;
use super::ids::{IdAllocator, KeyId, NO_ID};
use super::index::{IndexSegment, KeyAddresses, KeyIndex, ranks_of};
use super::slots::SlotArray;
use super::{AT_ONCE, MAX_KEY_BYTES, TableSizes};
use crate::PIECE_WEIGHT;
use crate::format::StateFormat;
use crate::format::rank::KeyRank;
use crate::memory::MemoryBudget;

/// How many batches of keys a group remembers the ids of.
const RECENT_BATCHES: usize = 24;
/// A read by ranks looks at no more of a group's keys than this at once, however few of them are its member's.
const MAX_LISTED_KEYS: usize = 32 * PIECE_WEIGHT;
/// The keys of a range are counted one by one if it has no more segments than this.
const MAX_COUNTED_SEGMENTS: usize = 64;

/// The keys that some arrangements of one worker share. Clones refer to the same group.
#[derive(Clone)]
pub struct KeyGroup(Arc<RwLock<GroupKeys>>);

/// Everything of a group that is behind its lock. Whoever takes a member's lock too takes that first.
pub(crate) struct GroupKeys {
    pub(super) index: KeyIndex,
    pub(super) ids: IdAllocator,
    pub(super) codec: RowCodec,
    pub(super) slots: SlotArray,
    pub(crate) sizes: TableSizes,
    pub(crate) memory: Arc<MemoryBudget>,
    /// How many members hold each id, and the sum of those numbers.
    holders: Vec<u8>,
    holds: usize,
    /// The ids that have lost their last holder. They may have gained another since.
    unheld: Vec<KeyId>,
    /// What members held when they were dropped.
    abandoned: Vec<IdSet>,
    /// Counts the calls that have added or freed keys.
    pub(super) version: u64,
    pub(super) recent: Mutex<VecDeque<KnownIds>>,
}

/// The ids of a batch of keys.
pub(super) struct KnownIds {
    keys: Chunk,
    ids: Arc<[KeyId]>,
    /// If some key had no id, the group's version at the time.
    lacking_at: Option<u64>,
}

impl KeyGroup {
    /// Creates an empty group for the key of `format`.
    pub fn new(format: &StateFormat, memory: &Arc<MemoryBudget>, sizes: TableSizes) -> Self {
        let codec = RowCodec::of_keys(&format.of_keys().layouts);
        Self(Arc::new(RwLock::new(GroupKeys {
            index: KeyIndex::new(sizes.segment_keys),
            ids: IdAllocator::new(sizes.block_bits),
            slots: SlotArray::new(codec.shape, sizes.block_bits),
            codec,
            sizes,
            memory: Arc::clone(memory),
            holders: Vec::new(),
            holds: 0,
            unheld: Vec::new(),
            abandoned: Vec::new(),
            version: 0,
            recent: Mutex::default(),
        })))
    }

    /// Whether both are the same group.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// The number of keys.
    pub fn key_count(&self) -> usize {
        self.read().index.len()
    }

    /// The ids of `keys`, which have just the key's columns, if all have one and the group knows them without a probe.
    pub fn known_ids(&self, keys: &Chunk) -> Option<Arc<[KeyId]>> {
        self.read().recall_if(keys, |known| known.lacking_at.is_none())
    }

    /// The ids of those `keys` that have one.
    pub fn ids_among(&self, keys: &Chunk) -> Vec<KeyId> {
        self.read().shared_ids_of(keys).iter().copied().filter(|&id| id != NO_ID).collect()
    }

    /// Gathers some ascending `positions` of `rows`, so that the ids of their `key` stay [known](Self::known_ids).
    pub fn select(&self, rows: &Chunk, key: &[usize], positions: &[u32]) -> Chunk {
        if positions.len() == rows.len() {
            return rows.clone();
        }
        let selected = rows.gather(positions);
        let keys = self.read();
        if let Some(ids) = keys.recall(&rows.project(key.iter().copied())) {
            let ids = positions.iter().map(|&row| ids[row as usize]).collect();
            keys.remember(selected.project(key.iter().copied()), ids);
        }
        selected
    }

    /// The budget that the group's members are charged to, and the sizes of their parts.
    pub(crate) fn context(&self) -> (Arc<MemoryBudget>, TableSizes) {
        let keys = self.read();
        (Arc::clone(&keys.memory), keys.sizes)
    }

    /// Whether anything but this handle refers to the group.
    pub(crate) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub(crate) fn read(&self) -> RwLockReadGuard<'_, GroupKeys> {
        self.0.read()
    }

    pub(crate) fn write(&self) -> RwLockWriteGuard<'_, GroupKeys> {
        self.0.write()
    }

    /// Gives up all that a member has `held`. The other members' upkeep frees it.
    pub(crate) fn abandon(&self, held: &mut IdSet) {
        if held.len() > 0 {
            self.write().abandoned.push(std::mem::take(held));
        }
    }
}

impl GroupKeys {
    /// An empty set, for a new member.
    pub(crate) fn no_ids(&self) -> IdSet {
        IdSet::new(self.sizes.block_bits)
    }

    /// The part of the group's memory that is counted for a member that has `held` these ids.
    pub(crate) fn share_bytes(&self, held: &IdSet) -> usize {
        let lists = self.holders.len() + size_of_val(&*self.unheld);
        let bytes = self.index.bytes() + self.ids.bytes() + self.slots.bytes() + self.codec.text.bytes() + lists;
        (bytes as u128 * held.len() as u128).checked_div(self.holds as u128).map_or(bytes, |share| share as usize)
    }

    /// The id of each of `keys`, which have just the key's columns, or [`NO_ID`].
    pub(crate) fn ids_of(&self, keys: &Chunk) -> Arc<[KeyId]> {
        self.recall(keys).unwrap_or_else(|| {
            work::count(Work::KeysProbed, keys.len());
            self.search(keys).into()
        })
    }

    /// Does what [`ids_of`](Self::ids_of) does, for keys that other operators are likely to ask for too.
    pub(crate) fn shared_ids_of(&self, keys: &Chunk) -> Arc<[KeyId]> {
        self.recall(keys).unwrap_or_else(|| {
            let ids = self.ids_of(keys);
            self.remember(keys.clone(), Arc::clone(&ids));
            ids
        })
    }

    /// The ids of `keys`, if those very columns, or the parts of them, have been [remembered](Self::remember).
    pub(crate) fn recall(&self, keys: &Chunk) -> Option<Arc<[KeyId]>> {
        self.recall_if(keys, |known| known.lacking_at.is_none_or(|version| version == self.version))
    }

    /// A batch that is used again stays for longer than one that its operator made for itself.
    fn recall_if(&self, keys: &Chunk, is_usable: impl Fn(&KnownIds) -> bool) -> Option<Arc<[KeyId]>> {
        let is_same = |known: &KnownIds| known.keys.len() == keys.len() && addresses(&known.keys).eq(addresses(keys));
        let recent = &mut *self.recent.lock();
        let Some(at) = recent.iter().position(|known| is_same(known) && is_usable(known)) else {
            let ids = joined_ids(recent, keys)?;
            self.push_recent(recent, KnownIds { keys: keys.clone(), ids: Arc::clone(&ids), lacking_at: None });
            return Some(ids);
        };
        let known = recent.remove(at)?;
        let ids = Arc::clone(&known.ids);
        recent.push_front(known);
        Some(ids)
    }

    /// Notes the `ids` that some `keys` have.
    pub(crate) fn remember(&self, keys: Chunk, ids: Arc<[KeyId]>) {
        let lacking_at = ids.contains(&NO_ID).then_some(self.version);
        self.push_recent(&mut self.recent.lock(), KnownIds { keys, ids, lacking_at });
    }

    fn push_recent(&self, recent: &mut VecDeque<KnownIds>, known: KnownIds) {
        if !known.keys.is_empty() && known.keys.heap_bytes() <= self.memory.cache_bytes() / 4 {
            recent.retain(|known| known.lacking_at.is_none_or(|version| version == self.version));
            recent.push_front(known);
            let mut bytes = 0;
            let fits = |known: &&KnownIds| {
                bytes += known.keys.heap_bytes();
                bytes <= self.memory.cache_bytes()
            };
            recent.truncate(recent.iter().take(RECENT_BATCHES).take_while(fits).count());
        }
    }

    /// Gives ids to distinct `keys` that have none. The caller must [hold](Self::hold) each.
    pub(crate) fn add(&mut self, keys: &Chunk) -> Vec<KeyId> {
        let ids = Vec::from_iter(keys.positions().map(|_| self.ids.take()));
        self.place(keys, &ids);
        ids
    }

    /// Gives distinct `keys` the ascending `ids` that they had in a checkpoint, which are greater than any so far.
    pub(crate) fn restore(&mut self, keys: &Chunk, ids: &[KeyId]) {
        ids.iter().for_each(|&id| self.ids.skip_to(id));
        self.place(keys, ids);
    }

    /// Whether no id has ever been given out.
    pub(crate) fn is_unused(&self) -> bool {
        self.ids.end() == 0
    }

    /// Adds `id` to those that a member has `held`.
    #[inline]
    pub(crate) fn hold(&mut self, held: &mut IdSet, id: KeyId) {
        held.insert(id);
        let holders = &mut self.holders[id as usize];
        *holders = holders.checked_add(1).expect("a group has few members");
        self.holds += 1;
    }

    /// Removes `id` from those that a member has `held`, and says whether that was its last in the block.
    #[inline]
    pub(crate) fn let_go(&mut self, held: &mut IdSet, id: KeyId) -> bool {
        self.drop_hold(id);
        held.remove(id)
    }

    /// Frees up to `steps` of the keys that no member holds, once there are enough of them for a batch.
    pub(crate) fn collect(&mut self, steps: usize) {
        if self.unheld.len() >= self.sizes.upkeep_steps || !self.abandoned.is_empty() {
            self.free(steps);
        }
    }

    /// Frees up to `steps` of the keys that no member holds, and forgets the batches that it has remembered.
    pub(crate) fn tidy(&mut self, steps: usize) {
        self.recent.get_mut().clear();
        self.free(steps);
    }

    /// Some `columns` of the keys of `ids`, by their positions in the key.
    pub(crate) fn decode_columns(&self, ids: &[KeyId], columns: &[usize]) -> Vec<Column> {
        if columns.is_empty() { Vec::new() } else { self.codec.decode(&self.slots.get_all(ids), columns) }
    }

    /// The keys of `ids`.
    pub(crate) fn decode(&self, ids: &[KeyId]) -> Chunk {
        self.codec.decode_keys(&self.slots.get_all(ids))
    }

    /// Lists the `held` ids of whole segments, from the start of `ranks` or with `backwards` from their end, for as long as they
    /// are sure to be no more than `max_ids`. Some may lie outside the ranks. Also returns the farthest rank of those segments.
    pub(crate) fn list(
        &self,
        held: &IdSet,
        ranks: &RangeInclusive<KeyRank>,
        max_ids: usize,
        backwards: bool,
    ) -> (Vec<KeyId>, Option<KeyRank>) {
        let mut segments = self.index.segments_among(ranks);
        let mut ids = Vec::new();
        let mut listed = 0;
        let mut farthest = None;
        while let Some((covered, segment)) = if backwards { segments.next_back() } else { segments.next() }
            && (ids.is_empty() || ids.len() + segment.len <= max_ids)
            && listed < MAX_LISTED_KEYS
        {
            ids.append(&mut held_in(segment, held));
            listed += segment.len;
            farthest = Some(if backwards { *covered.start() } else { *covered.end() });
        }
        (ids, farthest)
    }

    /// How many of the `held` ids have these `ranks`. For a wide range of a shared group it is an estimate.
    pub(crate) fn count_ranks(&self, held: &IdSet, ranks: &RangeInclusive<KeyRank>) -> usize {
        if *ranks == (KeyRank::MIN..=KeyRank::MAX) {
            return held.len();
        }
        let segments = || self.index.segments_among(ranks);
        if segments().nth(MAX_COUNTED_SEGMENTS).is_none() {
            return segments().map(|(covered, segment)| self.count_among(segment, held, &covered, ranks)).sum();
        }
        let keys: usize = segments().map(|(_, segment)| segment.len).sum();
        let is_alone = held.len() == self.holds;
        if is_alone { keys } else { (keys as f64 * held.len() as f64 / self.index.len() as f64).ceil() as usize }
    }

    /// The least rank by which this many `keys` are `held`, counting from the rank `first`, if so many are.
    pub(crate) fn rank_after(&self, held: &IdSet, first: KeyRank, keys: usize) -> Option<KeyRank> {
        let ranks = first..=KeyRank::MAX;
        let mut passed_over = Some(keys.saturating_sub(1)).filter(|&keys| keys < held.len())?;
        for (covered, segment) in self.index.segments_among(&ranks) {
            match passed_over.checked_sub(self.count_among(segment, held, &covered, &ranks)) {
                Some(rest) => passed_over = rest,
                None => return Some(*self.ranks_among(segment, held, &ranks).select_nth_unstable(passed_over).1),
            }
        }
        None
    }

    /// How many `held` keys of a `segment`, which has `covered` some ranks, are among `ranks`.
    fn count_among(
        &self,
        segment: &IndexSegment,
        held: &IdSet,
        covered: &RangeInclusive<KeyRank>,
        ranks: &RangeInclusive<KeyRank>,
    ) -> usize {
        match ranks.contains(covered.start()) && ranks.contains(covered.end()) {
            true if held.len() == self.index.len() => segment.len,
            true => held_in(segment, held).len(),
            false => self.ranks_among(segment, held, ranks).len(),
        }
    }

    /// The ranks of those `held` keys of a `segment` that are among `ranks`, in no order.
    fn ranks_among(&self, segment: &IndexSegment, held: &IdSet, ranks: &RangeInclusive<KeyRank>) -> Vec<KeyRank> {
        let mut all = ranks_of(&self.decode(&held_in(segment, held)));
        all.retain(|rank| ranks.contains(rank));
        all
    }

    /// Stores `keys` under `ids` that have just been taken.
    fn place(&mut self, keys: &Chunk, ids: &[KeyId]) {
        if ids.is_empty() {
            return;
        }
        self.version += 1;
        self.holders.resize(self.ids.end(), 0);
        self.slots.begin_write();
        let width = self.codec.shape.width;
        let mut cells = vec![0; ids.len().min(AT_ONCE) * width];
        for (ids, picked) in ids.chunks(AT_ONCE).zip(Vec::from_iter(keys.positions()).chunks(AT_ONCE)) {
            self.codec.encode(keys, picked, &mut cells);
            ids.iter().zip(cells.chunks_exact(width)).for_each(|(&id, key)| self.slots.set(id, key));
        }
        let addresses = KeyAddresses::of(keys);
        let entries = Vec::from_iter(ids.iter().enumerate().map(|(key, &id)| addresses.entry(key, id)));
        self.index.insert(&entries, &|ids| locate(&self.slots, &self.codec, ids));
    }

    #[inline]
    fn drop_hold(&mut self, id: KeyId) {
        self.holders[id as usize] -= 1;
        self.holds -= 1;
        self.unheld.extend((self.holders[id as usize] == 0).then_some(id));
    }

    /// Frees up to `steps` of the keys that no member holds.
    pub(super) fn free(&mut self, steps: usize) {
        if let Some(mut held) = self.abandoned.pop() {
            std::iter::from_fn(|| held.pop()).take(steps).for_each(|id| self.drop_hold(id));
            self.abandoned.extend((held.len() > 0).then_some(held));
        }
        let mut ids = self.unheld.split_off(self.unheld.len().saturating_sub(steps));
        self.unheld.shrink_to(2 * (self.unheld.len() + ids.len()));
        ids.sort_unstable();
        ids.dedup();
        ids.retain(|&id| self.holders[id as usize] == 0 && !self.ids.is_free(id));
        if ids.is_empty() {
            return;
        }
        self.version += 1;
        let locate = |ids: &[KeyId]| locate(&self.slots, &self.codec, ids);
        let keys = locate(&ids);
        self.index.remove(&Vec::from_iter(ids.iter().enumerate().map(|(key, &id)| keys.entry(key, id))), &locate);
        let key = &mut vec![0; self.codec.shape.width][..];
        for id in ids {
            if self.codec.may_own_text() {
                self.slots.get(id).unpack(key);
                self.codec.free_values(key);
            }
            self.slots.vacate(id);
            if self.ids.give_back(id) {
                self.slots.clear_block(id);
            }
        }
        let is_valid =
            |known: &KnownIds| known.lacking_at.is_none() && !known.ids.iter().any(|&id| self.ids.is_free(id));
        self.recent.get_mut().retain(is_valid);
    }
}

/// Says for each of `keys` whether it is too long for a group, unless none is.
pub(crate) fn too_long(keys: &Chunk) -> Option<Vec<bool>> {
    let lengths = (keys.long_string_bytes() > MAX_KEY_BYTES).then(|| keys.long_string_bytes_by_row())?;
    Some(Vec::from_iter(lengths.into_iter().map(|bytes| bytes > MAX_KEY_BYTES))).filter(|marks| marks.contains(&true))
}

/// The ids of `keys`, if those are some of the `recent` batches end to end. Small pieces of output are joined on their way.
fn joined_ids(recent: &VecDeque<KnownIds>, keys: &Chunk) -> Option<Arc<[KeyId]>> {
    let mut ids = Vec::new();
    while ids.len() < keys.len() {
        let start = ids.len();
        let follows = |known: &&KnownIds| {
            let positions = || Vec::from_iter(start as u32..(start + known.ids.len()) as u32);
            let mut columns = known.keys.columns().iter().zip(keys.columns());
            known.lacking_at.is_none()
                && start + known.ids.len() <= keys.len()
                && known.keys.row(0).eq(keys.row(start))
                && columns.all(|(known, sought)| known.equals_gathered(sought, &positions()))
        };
        ids.extend_from_slice(&recent.iter().find(follows)?.ids);
    }
    Some(ids.into())
}

fn held_in(segment: &IndexSegment, held: &IdSet) -> Vec<KeyId> {
    let mut ids = Vec::new();
    segment.list(&mut ids);
    ids.retain(|&id| held.has(id));
    ids
}

/// The addresses of the keys that are in the slots of `ids`.
fn locate(slots: &SlotArray, codec: &RowCodec, ids: &[KeyId]) -> KeyAddresses {
    KeyAddresses::of(&codec.decode_keys(&slots.get_all(ids)))
}

/// Where in memory the values of each column are. Columns that are alive at once have the same address only if they are clones.
fn addresses(rows: &Chunk) -> impl Iterator<Item = (usize, Option<usize>)> {
    rows.columns().iter().map(|column| {
        let values = match column.layout() {
            Layout::Word => column.words().as_ptr().addr(),
            Layout::Bytes => std::ptr::from_ref(column.strings()).addr(),
        };
        (values, column.nulls().map(|nulls| nulls.as_ptr().addr()))
    })
}
