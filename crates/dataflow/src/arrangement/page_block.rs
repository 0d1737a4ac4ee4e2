//! Neighbouring pages in the form in which a checkpoint saves them.
//!
//! Each page's rows are encoded exactly as they would be for spilling. Once a block is in a file, its pages can
//! therefore be evicted without being written again, and a spilled page is saved without being decoded.

use std::sync::{Arc, Weak};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use super::disk::{Lease, Spilled};
use super::page::Page;

/// Consecutive pages of a run, which are serialized together.
pub struct PageBlock {
    /// The pages, in sort order.
    pub pages: Vec<Arc<Page>>,
    /// Where each page's rows lie in the serialized block.
    pub contents: BlockContents,
    /// For each page, its index and then its rows. This is empty in a block that was deserialized.
    bytes: Vec<u8>,
}

/// Where each page's rows are in a block's encoding. It doesn't keep the pages alive.
#[derive(Clone, Default)]
pub struct BlockContents(Vec<PageExtent>);

#[derive(Clone)]
struct PageExtent {
    page: Weak<Page>,
    /// How far before the end of the encoding the rows begin. What precedes a block in its file is not known here.
    from_end: usize,
    bytes: usize,
    checksum: u64,
}

impl PageBlock {
    /// Encodes `pages`. This does not count as using them, so it neither brings their rows into memory nor keeps them
    /// there.
    pub fn new(pages: Vec<Arc<Page>>) -> Self {
        pages.iter().for_each(|page| page.prefetch());
        let mut bytes = Vec::with_capacity(pages.iter().map(|page| page.index_bytes() + page.row_bytes()).sum());
        let mut entries = Vec::with_capacity(pages.len());
        for page in &pages {
            let rows = page.encoded_rows();
            bytes = postcard::to_io(&(page, rows.len()), bytes).expect("a page is plain data");
            entries.push(PageExtent::new(page, bytes.len(), &rows));
            bytes.extend(rows);
        }
        entries.iter_mut().for_each(|entry| entry.from_end = bytes.len() - entry.from_end);
        Self { pages, contents: BlockContents(entries), bytes }
    }

    fn decode(mut rest: &[u8]) -> Option<Self> {
        let mut pages = Vec::new();
        let mut entries = Vec::new();
        while !rest.is_empty() {
            let ((page, row_bytes), after) = postcard::take_from_bytes::<(Page, usize)>(rest).ok()?;
            let rows;
            (rows, rest) = after.split_at_checked(row_bytes)?;
            let page = Arc::new(page.with_rows(postcard::from_bytes(rows).ok()?));
            entries.push(PageExtent::new(&page, after.len(), rows));
            pages.push(page);
        }
        Some(Self { pages, contents: BlockContents(entries), bytes: Vec::new() })
    }
}

impl BlockContents {
    /// Makes the pages read their rows through `lease` from now on, whenever the rows are not in memory.
    pub fn refer_to(&self, lease: &Arc<Lease>) {
        for &PageExtent { ref page, from_end, bytes, checksum } in &self.0 {
            if let Some(page) = page.upgrade() {
                page.move_to(Spilled::leased(lease, lease.end - from_end as u64, bytes, checksum));
            }
        }
    }
}

impl PageExtent {
    fn new(page: &Arc<Page>, from_end: usize, rows: &[u8]) -> Self {
        Self { page: Arc::downgrade(page), from_end, bytes: rows.len(), checksum: xxh3_64(rows) }
    }
}

impl Serialize for PageBlock {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for PageBlock {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Deserialize::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom("a page is malformed"))
    }
}
