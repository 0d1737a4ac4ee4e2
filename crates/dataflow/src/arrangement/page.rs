//! About a thousand sorted rows: packed, in memory or on disk, behind an index that is always in memory.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::Packed;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::format::{Format, Sorted};
use super::index::Index;
use super::mark::Mark;
use super::spill::{SpillFile, Spilled};

pub(super) const PAGE_ROWS: usize = 1024;

/// The unit in which a [`Run`](super::Run) is merged, spilled and saved.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub(super) index: Index,
    /// The last row, so that a search can pass the page by without reading it.
    pub(super) last: Mark,
    pub(super) len: usize,
    /// How many of the rows have a negative diff.
    pub(super) retractions: usize,
    rows: Rows,
}

#[derive(Debug)]
enum Rows {
    InMemory(Packed),
    OnDisk(Spilled),
}

impl Page {
    /// Of some of the `sorted` rows: at least one, and no more than a page holds.
    pub(super) fn new(format: &Format, sorted: &Sorted, rows: Range<usize>) -> Self {
        Self {
            index: Index::new(&sorted.ranks[rows.clone()]),
            last: Mark::of_row(format, sorted.ranks[rows.end - 1], &sorted.rows, rows.end - 1, format.order.len()),
            len: rows.len(),
            retractions: sorted.rows.diffs()[rows.clone()].iter().filter(|&&diff| diff < 0).count(),
            rows: Rows::InMemory(Packed::of_rows(&sorted.rows, rows)),
        }
    }

    #[inline]
    pub(super) fn rows(&self) -> Cow<'_, Packed> {
        self.rows.load()
    }

    /// Has the disk start on the rows, if that is where they are, so that many reads can overlap.
    pub(super) fn prefetch(&self) {
        if let Rows::OnDisk(spilled) = &self.rows {
            spilled.prefetch();
        }
    }

    /// The same page with its rows in `file`, unless they are on disk already, or the disk won't take them.
    pub(super) fn spill(&self, file: &Arc<SpillFile>) -> Option<Self> {
        let Rows::InMemory(rows) = &self.rows else { return None };
        let rows = Rows::OnDisk(file.append(rows)?);
        Some(Self { index: self.index.clone(), last: self.last.clone(), rows, ..*self })
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let rows = if let Rows::InMemory(rows) = &self.rows { rows.heap_bytes() } else { 0 };
        size_of::<Self>() + self.index.heap_bytes() + size_of_val(&*self.last.values) + rows
    }

    pub(super) fn disk_bytes(&self) -> usize {
        if let Rows::OnDisk(spilled) = &self.rows { spilled.bytes() } else { 0 }
    }
}

impl Rows {
    #[inline]
    fn load(&self) -> Cow<'_, Packed> {
        match self {
            Self::InMemory(rows) => Cow::Borrowed(rows),
            Self::OnDisk(spilled) => Cow::Owned(spilled.read()),
        }
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.load().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Packed::deserialize(deserializer).map(Self::InMemory)
    }
}
