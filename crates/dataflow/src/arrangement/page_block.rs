//! Neighbouring pages in the form in which a checkpoint saves them: a directory, and then each page's body.
//!
//! ```text
//! | directory: for each page, its counts, its index, and its body's size and checksum | body | body | ... |
//! ```
//!
//! The directory is all that a search needs, so a restart reads nothing else, and each body is read and checked
//! when it is first needed. A body is encoded exactly as it would be for spilling. Once a block is in a file, its pages
//! can therefore be evicted without being written again, and a cold page is saved without being decoded.

use std::io;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::disk::{Lease, Spilled};
use super::index::Index;
use super::page::Page;
use super::run::Run;

/// Consecutive pages of a run, encoded for a file.
pub struct PageBlock {
    /// What is needed to search the pages and to find their bodies.
    pub directory: PageDirectory,
    /// The encoded bodies, end to end.
    pub bodies: Vec<u8>,
}

/// The pages of a block without their bodies, in sort order.
#[derive(Serialize, Deserialize)]
pub struct PageDirectory(Vec<(Arc<Page>, Arc<Index>, BodyExtent)>);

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
            let (index, body) = page.index_and_encoded_body()?;
            let extent = BodyExtent { offset: bodies.len(), bytes: body.len(), checksum: xxh3_64(&body) };
            entries.push((Arc::clone(page), index, extent));
            bodies.extend(body);
        }
        Ok(Self { directory: PageDirectory(entries), bodies })
    }
}

impl PageDirectory {
    /// Appends the pages of a directory that was deserialized to `run`, and returns them. They will read their bodies
    /// through `lease`.
    pub fn open<'a>(self, lease: &Arc<Lease>, run: &'a mut Run) -> &'a [Arc<Page>] {
        self.contents().refer_to(lease);
        let start = run.pages().len();
        for (page, index, _) in self.0 {
            page.restore_index(&index);
            run.push_indexed(page, index);
        }
        &run.pages()[start..]
    }

    /// Appends to `run` the `pages` that [`open`](Self::open) returned for another copy of this directory, so that the
    /// two runs share them.
    pub fn open_again(self, pages: &[Arc<Page>], run: &mut Run) {
        pages.iter().zip(self.0).for_each(|(page, (_, index, _))| run.push_indexed(Arc::clone(page), index));
    }

    /// Whether `bodies` are those that the directory lists, undamaged.
    pub fn matches(&self, bodies: &[u8]) -> bool {
        self.0.iter().all(|&(.., BodyExtent { offset, bytes, checksum })| {
            bodies.get(offset..offset + bytes).is_some_and(|body| xxh3_64(body) == checksum)
        })
    }

    /// Where the bodies are, for use once the block has been written.
    pub fn contents(&self) -> BlockContents {
        BlockContents(self.0.iter().map(|(page, _, extent)| (Arc::downgrade(page), *extent)).collect())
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
