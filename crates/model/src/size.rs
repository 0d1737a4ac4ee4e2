//! Measures rows, so that files, pages and batches can be bounded whatever the width of a row.
//!
//! Work on narrow rows costs about the same for each row, and work on wide rows about the same for each byte. A limit
//! that must bound both is given as a *weight*: the number of rows, or the number of bytes divided by
//! [`NARROW_ROW_BYTES`] if that is more. So 8,192 rows of 40 bytes and two rows of 1 MiB both weigh 8,192.

use std::ops::Range;
use std::sync::Arc;

use crate::column::ValueSlice;
use crate::{Chunk, Diff, Layout, Strings, Table};

/// Rows of up to this many bytes weigh one each. The limits on weights were tuned as numbers of rows, on rows of some
/// tens of bytes, and this leaves them as they were for rows of up to about twenty columns.
pub const NARROW_ROW_BYTES: usize = 256;

/// The weight of this many `rows`, which take this many `bytes` in all.
pub fn weight(rows: usize, bytes: usize) -> usize {
    rows.max(bytes / NARROW_ROW_BYTES)
}

/// Cuts a sequence of items, given by their `sizes`, into consecutive ranges whose sizes add up to at most `limit`. An
/// item that is larger than the limit has a range to itself.
pub fn ranges_within(limit: usize, sizes: impl IntoIterator<Item = usize>) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    let mut filled = 0;
    for (item, size) in sizes.into_iter().enumerate() {
        filled += size;
        match ranges.last_mut() {
            Some(last) if filled <= limit => last.end += 1,
            _ => {
                ranges.push(item..item + 1);
                filled = size;
            }
        }
    }
    ranges
}

impl Chunk {
    /// The bytes that every row takes in memory, not counting its long strings.
    pub fn fixed_row_bytes(&self) -> usize {
        fixed_row_bytes(self.columns().iter().map(|column| column.layout()))
    }

    /// The total length of the strings that do not fit in the fixed part of their rows. Unlike
    /// [`heap_bytes`](Self::heap_bytes), this counts a string once for each row that has it, as a file or a message may
    /// have to, and leaves out the strings of other chunks that share its memory.
    pub fn long_string_bytes(&self) -> usize {
        self.long_strings().map(|strings| strings.long_lengths().sum::<usize>()).sum()
    }

    /// The same as [`long_string_bytes`](Self::long_string_bytes), for each row.
    pub fn long_string_bytes_by_row(&self) -> Vec<usize> {
        let mut bytes = vec![0; self.len()];
        for strings in self.long_strings() {
            bytes.iter_mut().zip(strings.long_lengths()).for_each(|(bytes, length)| *bytes += length);
        }
        bytes
    }

    /// The bytes that the rows would take in memory if they shared nothing.
    pub fn value_bytes(&self) -> usize {
        self.len() * self.fixed_row_bytes() + self.long_string_bytes()
    }

    /// The [`weight`] of the rows. It takes no pass over them unless there are long strings.
    pub fn weight(&self) -> usize {
        weight(self.len(), self.value_bytes())
    }

    /// The [`weight`] of the memory that the chunk holds on to, which takes no pass over the rows.
    pub fn heap_weight(&self) -> usize {
        weight(self.len(), self.heap_bytes())
    }

    /// Cuts the chunk into pieces that each weigh at most `limit`, or are one row.
    pub fn pieces(&self, limit: usize) -> impl Iterator<Item = Self> + use<> {
        let fixed = self.fixed_row_bytes();
        let ranges = if fixed <= NARROW_ROW_BYTES && self.long_strings().next().is_none() {
            (0..self.len()).step_by(limit).map(|start| start..self.len().min(start + limit)).collect()
        } else {
            let sizes = self.long_string_bytes_by_row().into_iter().map(|long| NARROW_ROW_BYTES.max(fixed + long));
            ranges_within(limit.saturating_mul(NARROW_ROW_BYTES), sizes)
        };
        let whole = self.clone();
        ranges.into_iter().map(move |rows| whole.slice(rows))
    }

    /// The columns that may have long strings.
    fn long_strings(&self) -> impl Iterator<Item = &Strings> {
        self.columns().iter().filter_map(|column| match column.values() {
            ValueSlice::Strings(strings) if strings.may_be_long() => Some(strings),
            _ => None,
        })
    }
}

impl Table {
    /// The bytes that each of the table's rows takes in memory, not counting its long strings.
    pub fn fixed_row_bytes(&self) -> usize {
        fixed_row_bytes(self.fields.iter().map(|field| field.ty.layout()))
    }

    /// Like [`fit`](Self::fit), but lazily and in pieces that each take at most `max_bytes`, or are one row. Rows may
    /// take many times their size once they have the columns that the table has gained.
    pub fn fit_in_pieces(self: &Arc<Self>, rows: Chunk, max_bytes: usize) -> impl Iterator<Item = Chunk> + use<> {
        let fixed = self.fixed_row_bytes();
        let ranges = ranges_within(max_bytes, rows.long_string_bytes_by_row().into_iter().map(|long| fixed + long));
        let table = self.clone();
        ranges.into_iter().map(move |range| table.fit(rows.slice(range)))
    }
}

/// The bytes that a row with these columns takes in a chunk, with its diff and without its long strings.
pub(crate) fn fixed_row_bytes(layouts: impl Iterator<Item = Layout>) -> usize {
    let bytes = |layout| match layout {
        Layout::Word => size_of::<i64>(),
        Layout::Bytes => Strings::VIEW_BYTES,
    };
    size_of::<Diff>() + layouts.map(bytes).sum::<usize>()
}
