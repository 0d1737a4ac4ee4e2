//! Tells the keys that a table has never held, so that their rows can be appended without any file being searched.
//!
//! The keys are kept in Bloom filters, in the compactor's memory alone. A key that is wrongly taken for known only goes the
//! way of an update. See `journal/new-keys-are-appended.md`.
//!
//! Invariant: once [ready](KnownKeys::is_ready), the filters pass every key that is in any of the table's files, whether of
//! rows or of changes, and whether or not its row has expired.

use std::collections::BTreeSet;

use deltaflow_model::{Chunk, Result, Table};

use super::table_writer::TableWriter;
use crate::BlobName;
use crate::tasks::offload;

/// A block of 32 bytes with this many keys passes about 1 absent key in 700.
const KEYS_PER_BLOCK: usize = 16;
/// The smallest filter takes 128 KiB.
const MIN_BLOCKS: usize = 1 << 12;
/// The filters are made again once they have this many keys for each row, since they never forget one.
const MAX_KEYS_PER_ROW: usize = 4;
/// How many rows of the files may be read into the filters for each change that the table takes in meanwhile.
const ROWS_READ_PER_CHANGE: usize = 16;
/// Odd numbers, each of which chooses a key's bit in one word of its block.
const SALTS: Block =
    [0x9E37_79B1, 0x85EB_CA77, 0xC2B2_AE3D, 0x27D4_EB2F, 0x1656_67B1, 0xD3A2_646D, 0xFD70_46C5, 0xB55A_4F09];

type Block = [u32; 8];

/// The keys that one table holds or has held.
pub(super) struct KnownKeys {
    /// The columns of the key.
    key: Vec<usize>,
    /// Only the last takes further keys. Each is about as large as all those before it.
    filters: Vec<BloomFilter>,
    /// The most memory that the filters may take.
    room_bytes: usize,
    /// The files whose keys have been read, until all have.
    read: Option<BTreeSet<BlobName>>,
}

struct BloomFilter {
    blocks: Vec<Block>,
    keys: usize,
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
        let blocks = (2 * rows / KEYS_PER_BLOCK).max(MIN_BLOCKS).min(room_bytes / size_of::<Block>());
        (blocks * KEYS_PER_BLOCK > rows).then(|| Self {
            key: table.key.clone(),
            filters: vec![BloomFilter::new(blocks)],
            room_bytes,
            read: Some(BTreeSet::new()),
        })
    }

    pub(super) fn bytes(&self) -> usize {
        self.filters.iter().map(|filter| size_of_val(&*filter.blocks)).sum()
    }

    /// Sets the most memory that the filters may grow to.
    pub(super) fn limit_to(&mut self, room_bytes: usize) {
        self.room_bytes = room_bytes;
    }

    /// Whether these filters still suit a `table` that has this many `rows`.
    pub(super) fn suits(&self, table: &Table, rows: usize) -> bool {
        let keys: usize = self.filters.iter().map(|filter| filter.keys).sum();
        let is_crowded = self.filters.iter().any(|filter| filter.keys > 2 * filter.capacity());
        self.key == table.key && !is_crowded && keys <= MAX_KEYS_PER_ROW * rows + MIN_BLOCKS * KEYS_PER_BLOCK
    }

    pub(super) fn is_ready(&self) -> bool {
        self.read.is_none()
    }

    /// Reads the keys of as many of the table's `files` as this number of `changes` pays for.
    pub(super) async fn read_some(
        mut self,
        files: Vec<BlobName>,
        changes: usize,
        writer: &TableWriter,
    ) -> Result<Self> {
        let Some(mut read) = self.read.take() else { return Ok(self) };
        let unread = Vec::from_iter(files.into_iter().filter(|blob| !read.contains(blob)));
        let mut rows_read = 0;
        for blobs in unread.chunks(writer.concurrency) {
            if rows_read > ROWS_READ_PER_CHANGE * changes {
                return Ok(Self { read: Some(read), ..self });
            }
            for rows in writer.together(blobs.iter().map(|blob| writer.read(blob)).collect()).await? {
                rows_read += rows.len();
                let insert = move || {
                    let hashes = self.hashes(&rows);
                    self.insert(&hashes, &mut vec![true; hashes.len()]);
                    self
                };
                self = offload(insert).await;
            }
            read.extend(blobs.iter().cloned());
        }
        Ok(self)
    }

    /// Records the keys of the table's next `changes`, and tells the new ones from the others.
    pub(super) fn sort(&mut self, changes: &Chunk) -> SortedChanges {
        assert!(self.is_ready(), "a key counts as new only once every file has been read");
        let hashes = self.hashes(changes);
        let mut is_new = vec![true; hashes.len()];
        self.insert(&hashes, &mut is_new);
        let is_appended = |row: usize| is_new[row] && changes.diffs()[row] > 0;
        SortedChanges { new: changes.filter(is_appended), others: changes.filter(|row| !is_appended(row)) }
    }

    /// Adds the keys that have these `hashes`, and clears `is_new` for each that was there already.
    fn insert(&mut self, hashes: &[u64], is_new: &mut [bool]) {
        self.grow();
        let (last, earlier) = self.filters.split_last_mut().expect("there is always a filter");
        // Each filter takes all the keys in turn, so that the processor waits for many blocks at once.
        for filter in earlier {
            hashes.iter().zip(&mut *is_new).for_each(|(&hash, is_new)| *is_new &= !filter.passes(hash));
        }
        for (&hash, is_new) in hashes.iter().zip(is_new).filter(|(_, is_new)| **is_new) {
            *is_new = last.insert(hash);
        }
    }

    fn grow(&mut self) {
        let blocks = self.bytes().min(self.room_bytes.saturating_sub(self.bytes())) / size_of::<Block>();
        if blocks >= MIN_BLOCKS && self.filters.last().is_some_and(|last| last.keys >= last.capacity()) {
            self.filters.push(BloomFilter::new(blocks));
        }
    }

    fn hashes(&self, rows: &Chunk) -> Vec<u64> {
        // The hash is mixed again, since rows come grouped by some of its bits.
        let mix = |hash: u64| (hash ^ (hash >> 29)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        rows.hashes(self.key.iter().copied()).into_iter().map(mix).collect()
    }
}

impl BloomFilter {
    fn new(blocks: usize) -> Self {
        Self { blocks: vec![Block::default(); blocks], keys: 0 }
    }

    fn capacity(&self) -> usize {
        self.blocks.len() * KEYS_PER_BLOCK
    }

    fn passes(&self, hash: u64) -> bool {
        let (block, bits) = self.locate(hash);
        self.blocks[block].iter().zip(bits).fold(0, |missing, (word, bit)| missing | bit & !word) == 0
    }

    /// Returns whether the key did not pass before.
    fn insert(&mut self, hash: u64) -> bool {
        let is_new = !self.passes(hash);
        let (block, bits) = self.locate(hash);
        self.blocks[block].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
        self.keys += usize::from(is_new);
        is_new
    }

    fn locate(&self, hash: u64) -> (usize, Block) {
        let block = ((hash >> 32) * self.blocks.len() as u64) >> 32;
        (block as usize, SALTS.map(|salt| 1 << ((hash as u32).wrapping_mul(salt) >> 27)))
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_model::{Field, TableId, Type};

    use super::*;

    #[test]
    fn nearly_all_new_keys_are_told_apart_while_the_filters_grow_and_no_known_one_ever_is() {
        let field = Field { name: "id".into(), ty: Type::Int8, nullable: false };
        let table = Table { key: vec![0], ..Table::new(TableId(0), "t", vec![field]) };
        let mut known = KnownKeys { read: None, ..KnownKeys::new(&table, 0, usize::MAX).unwrap() };
        let rows =
            |step: i64| Chunk::new(vec![Vec::from_iter(step * 10_000..(step + 1) * 10_000).into()], vec![1; 10_000]);
        let twice = |step| Chunk::concat(&[rows(step), rows(step)]);
        let new: usize = (0..100).map(|step| known.sort(&twice(step)).new.len()).sum();
        assert!((985_000..=1_000_000).contains(&new) && known.bytes() <= 4 * new, "{new}, {}", known.bytes());
        assert!((0..100).all(|step| known.sort(&rows(step)).new.is_empty()));
        assert!(known.suits(&table, 1_000_000) && !known.suits(&table, 100_000));
    }
}
