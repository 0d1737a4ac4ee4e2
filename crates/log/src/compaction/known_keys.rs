//! Tells the keys that a table has never held, so that their rows can be appended without any file being searched.
//!
//! The keys are kept in Bloom filters, in the compactor's memory alone. A key that is wrongly taken for known only goes the
//! way of an update. See `journal/new-keys-are-appended.md`.
//!
//! Invariant: once [ready](KnownKeys::is_ready), the filters pass every key that is in any of the table's files, whether of
//! rows or of changes, and whether or not its row has expired.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_model::{Chunk, Result, Table};
use futures::future::{join_all, try_join_all};

use super::table_writer::TableWriter;
use crate::BlobName;
use crate::tasks::offload;

/// A block of 32 bytes with this many keys passes about 1 absent key in 700.
const KEYS_PER_BLOCK: usize = 16;
/// The smallest filter takes 128 KiB.
const MIN_BLOCKS: usize = 1 << 12;
/// A further filter is this many times as large as all before it, so that a key is sought in few.
const GROWTH: usize = 2;
const PROBES_AT_ONCE: usize = 32;
/// The filters are made again once they have this many keys for each row, since they never forget one.
const MAX_KEYS_PER_ROW: usize = 4;
/// Odd numbers, each of which chooses a key's bit in one word of its block.
const SALTS: BitBlock =
    [0x9E37_79B1, 0x85EB_CA77, 0xC2B2_AE3D, 0x27D4_EB2F, 0x1656_67B1, 0xD3A2_646D, 0xFD70_46C5, 0xB55A_4F09];

type BitBlock = [u32; 8];

/// The keys that one table holds or has held.
pub(super) struct KnownKeys {
    /// The filters that are full, which several threads may search at once.
    full: FullFilters,
    /// The filter that takes further keys.
    open: BloomFilter,
    /// The most memory that the filters may take.
    room_bytes: usize,
    /// The files whose keys have been read, until all have.
    read: Option<BTreeSet<BlobName>>,
}

#[derive(Clone)]
struct FullFilters {
    /// The columns of the key.
    key: Vec<usize>,
    filters: Vec<Arc<BloomFilter>>,
}

struct BloomFilter {
    blocks: Vec<BitBlock>,
    keys: usize,
}

/// Some rows, with the hash of each key that has not been found so far.
pub(super) struct SoughtKeys {
    pub rows: Chunk,
    unfound: Vec<(u32, u64)>,
}

/// Some changes, divided by whether an earlier row may have their key. Each part keeps its order.
pub(super) struct SortedChanges {
    /// Upserts that are the first change that their key has ever had.
    pub new: Chunk,
    pub others: Chunk,
}

impl KnownKeys {
    /// Empty filters for a `table` that has this many `rows`, unless `room_bytes` is too little for them to be of use.
    pub(super) fn new(table: &Table, rows: usize, room_bytes: usize) -> Option<Self> {
        let blocks = (2 * rows / KEYS_PER_BLOCK).max(MIN_BLOCKS).min(room_bytes / size_of::<BitBlock>());
        (blocks * KEYS_PER_BLOCK * 3 / 2 > rows).then(|| Self {
            full: FullFilters { key: table.key.clone(), filters: Vec::new() },
            open: BloomFilter::new(blocks),
            room_bytes,
            read: Some(BTreeSet::new()),
        })
    }

    pub(super) fn bytes(&self) -> usize {
        self.filters().map(|filter| size_of_val(&*filter.blocks)).sum()
    }

    /// Sets the most memory that the filters may grow to.
    pub(super) fn limit_to(&mut self, room_bytes: usize) {
        self.room_bytes = room_bytes;
    }

    /// Whether these filters still suit a `table` that has this many `rows`.
    pub(super) fn suits(&self, table: &Table, rows: usize) -> bool {
        let keys: usize = self.filters().map(|filter| filter.keys).sum();
        let is_crowded = self.filters().any(|filter| filter.keys > 2 * filter.capacity());
        self.full.key == table.key && !is_crowded && keys <= MAX_KEYS_PER_ROW * rows + MIN_BLOCKS * KEYS_PER_BLOCK
    }

    pub(super) fn is_ready(&self) -> bool {
        self.read.is_none()
    }

    pub(super) fn has_read_nothing(&self) -> bool {
        self.read.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Those of the table's `files` whose keys have yet to be read. If there are none, the filters are ready.
    pub(super) fn unread<'a>(&mut self, files: impl Iterator<Item = &'a BlobName>) -> Vec<BlobName> {
        let Some(read) = &self.read else { return Vec::new() };
        let unread = Vec::from_iter(files.filter(|blob| !read.contains(blob)).cloned());
        self.read.take_if(|_| unread.is_empty());
        unread
    }

    /// Records the keys of the next unread `files`, in the order in which they apply. Each takes a core.
    pub(super) async fn read(mut self, files: &[BlobName], writer: &TableWriter) -> Result<(Self, Vec<SoughtKeys>)> {
        self.note_read(files.iter());
        let pieces = try_join_all(Vec::from_iter(files.iter().map(|blob| writer.read(blob)))).await?;
        Ok(self.insert(pieces).await)
    }

    /// Notes some `files` whose keys have all been recorded.
    pub(super) fn note_read<'a>(&mut self, files: impl Iterator<Item = &'a BlobName>) {
        if let Some(read) = &mut self.read {
            read.extend(files.cloned());
        }
    }

    /// Records the keys of the table's next changes, and tells the new ones from the others. Each of the `pieces` takes a core.
    pub(super) async fn sort(self, pieces: Vec<Chunk>) -> (Self, Vec<SortedChanges>) {
        assert!(self.is_ready(), "a key counts as new only once every file has been read");
        let (known, sought) = self.insert(pieces).await;
        (known, join_all(sought.into_iter().map(|piece| offload(move || piece.into_sorted()))).await)
    }

    /// Adds the keys of some `pieces`, in order. Those that are left unfound were not there before.
    async fn insert(mut self, pieces: Vec<Chunk>) -> (Self, Vec<SoughtKeys>) {
        self.make_room_for(pieces.iter().map(Chunk::len).sum());
        let search = |rows| {
            let full = self.full.clone();
            offload(move || full.search(rows))
        };
        let mut sought = join_all(Vec::from_iter(pieces.into_iter().map(search))).await;
        offload(move || {
            for piece in &mut sought {
                piece.unfound.retain(|&(_, hash)| self.open.insert(hash));
            }
            (self, sought)
        })
        .await
    }

    /// Opens another filter, if the present one has no room for so many more `keys`, and the memory has.
    fn make_room_for(&mut self, keys: usize) {
        let wanted_bytes = (GROWTH * self.bytes()).max(keys / KEYS_PER_BLOCK * size_of::<BitBlock>());
        let blocks = wanted_bytes.min(self.room_bytes.saturating_sub(self.bytes())) / size_of::<BitBlock>();
        if self.open.keys + keys > self.open.capacity() && blocks >= self.open.blocks.len() / 2 {
            self.full.filters.push(std::mem::replace(&mut self.open, BloomFilter::new(blocks)).into());
        }
    }

    fn filters(&self) -> impl Iterator<Item = &BloomFilter> {
        self.full.filters.iter().map(Arc::as_ref).chain([&self.open])
    }
}

impl FullFilters {
    fn search(&self, rows: Chunk) -> SoughtKeys {
        // The hash is mixed again, since rows come grouped by some of its bits.
        let mix = |hash: u64| (hash ^ (hash >> 29)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mut unfound =
            Vec::from_iter(rows.positions().zip(rows.hashes(self.key.iter().copied()).into_iter().map(mix)));
        for filter in &self.filters {
            // The blocks are first only copied, so that the processor waits for many of them at once.
            let passes = unfound.chunks(PROBES_AT_ONCE).flat_map(|keys| {
                let mut blocks = [BitBlock::default(); PROBES_AT_ONCE];
                blocks
                    .iter_mut()
                    .zip(keys)
                    .for_each(|(block, &(_, hash))| *block = filter.blocks[filter.block_of(hash)]);
                blocks.into_iter().zip(keys).map(|(block, &(_, hash))| has_bits(&block, hash))
            });
            let mut passes = Vec::from_iter(passes).into_iter();
            unfound.retain(|_| passes.next() == Some(false));
        }
        SoughtKeys { rows, unfound }
    }
}

impl SoughtKeys {
    pub(super) fn is_mostly_new(&self) -> bool {
        2 * self.unfound.len() > self.rows.len()
    }

    pub(super) fn into_sorted(self) -> SortedChanges {
        let Self { rows, unfound } = self;
        let mut is_new = vec![false; rows.len()];
        unfound.into_iter().for_each(|(row, _)| is_new[row as usize] = rows.diffs()[row as usize] > 0);
        SortedChanges { new: rows.filter(|row| is_new[row]), others: rows.filter(|row| !is_new[row]) }
    }
}

impl BloomFilter {
    fn new(blocks: usize) -> Self {
        Self { blocks: vec![BitBlock::default(); blocks], keys: 0 }
    }

    fn capacity(&self) -> usize {
        self.blocks.len() * KEYS_PER_BLOCK
    }

    /// Returns whether the key did not pass before.
    fn insert(&mut self, hash: u64) -> bool {
        let at = self.block_of(hash);
        let is_new = !has_bits(&self.blocks[at], hash);
        self.blocks[at].iter_mut().zip(bits_of(hash)).for_each(|(word, bit)| *word |= bit);
        self.keys += usize::from(is_new);
        is_new
    }

    fn block_of(&self, hash: u64) -> usize {
        (((hash >> 32) * self.blocks.len() as u64) >> 32) as usize
    }
}

fn bits_of(hash: u64) -> BitBlock {
    SALTS.map(|salt| 1 << ((hash as u32).wrapping_mul(salt) >> 27))
}

fn has_bits(block: &BitBlock, hash: u64) -> bool {
    block.iter().zip(bits_of(hash)).fold(0, |missing, (word, bit)| missing | bit & !word) == 0
}

#[cfg(test)]
mod tests {
    use deltaflow_model::{Field, TableId, Type};

    use super::*;

    #[tokio::test]
    async fn nearly_all_new_keys_are_told_apart_while_the_filters_grow_and_no_known_one_ever_is() {
        let field = Field { name: "id".into(), ty: Type::Int8, nullable: false };
        let table = Table { key: vec![0], ..Table::new(TableId(0), "t", vec![field]) };
        let mut known = KnownKeys { read: None, ..KnownKeys::new(&table, 0, usize::MAX).unwrap() };
        let rows =
            |step: i64| Chunk::new(vec![Vec::from_iter(step * 10_000..(step + 1) * 10_000).into()], vec![1; 10_000]);
        let mut new = [0; 2];
        for (pass, step) in (0..2).flat_map(|pass| (0..100).map(move |step| (pass, step))) {
            let sorted;
            (known, sorted) = known.sort(vec![rows(step), rows(step)]).await;
            assert!(sorted[1].new.is_empty());
            new[pass] += sorted[0].new.len();
        }
        assert!(new[0] >= 990_000 && new[1] == 0 && known.bytes() <= 6 * new[0], "{new:?}, {}", known.bytes());
        assert!(known.suits(&table, 1_000_000) && !known.suits(&table, 100_000));
    }
}
