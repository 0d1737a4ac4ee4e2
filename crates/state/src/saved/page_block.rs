//! Neighbouring pages in the form in which a checkpoint saves them: their headers, and then each page's body.
//!
//! ```text
//! | headers: for each page, its ranks and counts, and its body's size and checksum | body | body | ... |
//! ```
//!
//! A restart reads the headers, and whatever [finds their ranks](crate::saved::finder). Each body is read and checked
//! when it is first needed. A body is encoded exactly as it would be for spilling. Once a block is in a file, its pages
//! can therefore be evicted without being written again, and a cold page is saved without being decoded.

use std::io;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::memory::disk::{Lease, Spilled};
use crate::run::page::Page;

/// Consecutive pages of a run, encoded for a file.
pub struct PageBlock {
    /// What stays in memory of each page, and where its body is.
    pub headers: PageHeaders,
    /// The encoded bodies, end to end.
    pub bodies: Vec<u8>,
}

/// The pages of a block without their bodies, in sort order.
#[derive(Serialize, Deserialize)]
pub struct PageHeaders(Vec<(Arc<Page>, BodyExtent)>);

/// Where each page's body is in a block. It doesn't keep the pages alive.
pub struct BlockContents(Vec<(Weak<Page>, BodyExtent)>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct BodyExtent {
    /// The distance from the start of the block's first body.
    offset: usize,
    bytes: usize,
    checksum: u64,
}

impl PageBlock {
    /// Encodes `pages`. This does not count as using them, so it neither brings their bodies into memory nor keeps them
    /// there. It fails with [`io::ErrorKind::InvalidData`] if the disk has lost one of them.
    pub fn new(pages: &[Arc<Page>]) -> io::Result<Self> {
        pages.iter().for_each(|page| page.start_reading());
        let mut bodies = Vec::with_capacity(pages.iter().map(|page| page.body_bytes()).sum());
        let mut entries = Vec::with_capacity(pages.len());
        for page in pages {
            let body = page.encoded_body()?;
            let extent = BodyExtent { offset: bodies.len(), bytes: body.len(), checksum: xxh3_64(&body) };
            entries.push((Arc::clone(page), extent));
            bodies.extend(body);
        }
        Ok(Self { headers: PageHeaders(entries), bodies })
    }
}

impl PageHeaders {
    /// Returns the pages of headers that were deserialized. They will read their bodies through `lease`.
    pub fn open(self, lease: &Arc<Lease>) -> Vec<Arc<Page>> {
        self.contents().refer_to(lease);
        self.0.into_iter().map(|(page, _)| page).collect()
    }

    /// Whether `bodies` are those that the headers list, undamaged.
    pub fn matches(&self, bodies: &[u8]) -> bool {
        self.0.iter().all(|&(_, BodyExtent { offset, bytes, checksum })| {
            bodies.get(offset..offset + bytes).is_some_and(|body| xxh3_64(body) == checksum)
        })
    }

    /// Where the bodies are, for use once the block has been written.
    pub fn contents(&self) -> BlockContents {
        BlockContents(self.0.iter().map(|(page, extent)| (Arc::downgrade(page), *extent)).collect())
    }
}

impl BlockContents {
    /// Makes the pages read their bodies through `lease` from now on, whenever they are not in memory.
    pub fn refer_to(&self, lease: &Arc<Lease>) {
        for (page, BodyExtent { offset, bytes, checksum }) in &self.0 {
            if let Some(page) = page.upgrade() {
                page.move_to(Spilled::leased(lease, lease.start + *offset as u64, *bytes, *checksum));
            }
        }
    }
}
