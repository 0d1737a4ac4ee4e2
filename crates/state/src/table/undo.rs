//! The rows that ids had before they changed, for reading a table at earlier times.
//!
//! Invariant: an id's row just before a time is the row of its first entry from that time on, or else its slot. So only
//! an id's first change at each time is logged.
//!
//! The entries of one id form a chain, newest first. Each also has a *jump link* to an older one, placed as in Myers'
//! random-access stack, so a search of a busy key's chain takes a logarithm of its length. An id's [link](super::links) gives the
//! head of its chain, and counts only if the entry there has that id.
//! See `journal/key-table-earlier-times.md`.

use std::collections::VecDeque;
use std::ops::Range;

use deltaflow_model::{CommitTime, prefetch};

use super::TableSizes;
use super::ids::KeyId;
use super::links::LogLinks;
use super::row::{RowField, StoredRow, append_unpacked};

/// The number of entries that were logged before some entry, plus one. Zero stands for no entry.
pub(super) type LogPosition = u64;

/// In place of the position of an entry's row, says that its id had none.
const NO_ROW: u32 = u32::MAX;

/// The log of one table.
pub(super) struct UndoLog {
    fields: Box<[RowField]>,
    chunk_bits: u32,
    /// The first of these has the entry at `tail`.
    chunks: VecDeque<LogChunk>,
    /// The size of all the chunks.
    chunk_bytes: usize,
    /// The position of the oldest entry.
    pub(super) tail: LogPosition,
    /// The position that the next entry will have.
    pub(super) head: LogPosition,
    /// Where the entries of each time begin, oldest first.
    times: VecDeque<TimeStart>,
    /// The size of all the entries that have ever been logged, with their strings.
    logged_bytes: usize,
    links: LogLinks,
    /// The head when links were last dropped. That is done again once the tail has come so far, so they are of two logs' length.
    links_reviewed_at: LogPosition,
}

#[derive(Default)]
struct LogChunk {
    entries: Vec<LogEntry>,
    rows: Vec<u8>,
}

/// An [`EntryHeader`] with its links as distances back, and where in its chunk its row begins.
struct LogEntry {
    id: KeyId,
    depth: u32,
    previous: u32,
    jump: u32,
    row: u32,
}

#[derive(Clone, Copy)]
struct TimeStart {
    time: CommitTime,
    position: LogPosition,
    logged_bytes: usize,
}

/// What an entry has besides its row.
#[derive(Clone, Copy, Default)]
pub(super) struct EntryHeader {
    pub(super) id: KeyId,
    /// The length of the chain as a skew binary number. Bit 0 says that the lowest other digit is a two.
    depth: u32,
    pub(super) previous: LogPosition,
    pub(super) jump: LogPosition,
}

impl UndoLog {
    pub(super) fn new(row_words: usize, sizes: TableSizes) -> Self {
        let fields = RowField::unpacked(row_words, 0);
        Self {
            fields,
            chunk_bits: sizes.log_chunk_bits,
            chunks: [].into(),
            chunk_bytes: 0,
            tail: 1,
            head: 1,
            times: [].into(),
            logged_bytes: 0,
            links: LogLinks::new(sizes.block_bits),
            links_reviewed_at: 1,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.chunk_bytes + self.links.bytes() + self.times.len() * size_of::<TimeStart>()
    }

    /// Prepares to log changes at `time`, and returns where that time begins.
    pub(super) fn begin(&mut self, time: CommitTime) -> LogPosition {
        if self.times.back().is_none_or(|last| last.time < time) {
            self.times.push_back(TimeStart { time, position: self.head, logged_bytes: self.logged_bytes });
        }
        self.start_of(time)
    }

    /// The position of the first entry at or after `time`, or of the oldest entry if that one is gone.
    pub(super) fn start_of(&self, time: CommitTime) -> LogPosition {
        self.first_from(time).map_or(self.head, |start| start.position.max(self.tail))
    }

    /// The size of what has been logged at or after `time`.
    pub(super) fn bytes_from(&self, time: CommitTime) -> usize {
        self.first_from(time).map_or(0, |start| self.logged_bytes - start.logged_bytes)
    }

    /// The position of the last entry of `id`, if that is at or after `from`. Otherwise it is none, or that of another id's entry.
    #[inline]
    pub(super) fn candidate(&self, id: KeyId, from: LogPosition) -> Option<LogPosition> {
        if from < self.head { linked_position(self.links.get(id)?, from..self.head) } else { None }
    }

    /// The position of the last entry of `id`, or zero if it has none.
    #[inline]
    pub(super) fn last(&self, id: KeyId) -> LogPosition {
        self.candidate(id, self.tail).filter(|&position| self.header(position).id == id).unwrap_or(0)
    }

    #[inline]
    pub(super) fn prefetch(&self, position: LogPosition) {
        prefetch(self.entry(position).0);
    }

    #[inline]
    pub(super) fn header(&self, position: LogPosition) -> EntryHeader {
        let &LogEntry { id, depth, previous, jump, .. } = self.entry(position).0;
        let back = |distance: u32| if distance == 0 { 0 } else { position - u64::from(distance) };
        EntryHeader { id, depth, previous: back(previous), jump: back(jump) }
    }

    /// The row of an entry, unless its id had none.
    #[inline]
    pub(super) fn row(&self, position: LogPosition) -> Option<StoredRow<'_>> {
        let (entry, rows) = self.entry(position);
        (entry.row != NO_ROW).then(|| StoredRow { data: &rows[entry.row as usize..], fields: &self.fields })
    }

    /// Logs the old `row` of `id`, if it had one, whose last entry is at `previous`, and which owns `text_bytes` of strings.
    ///
    /// A chain is covered by jumps of 1, 3, 7... entries. When its two newest jumps are equally long, the next entry jumps
    /// over both, and otherwise only to the previous entry. So the first seven entries jump back 1, 1, 3, 1, 1, 3 and 7.
    #[inline]
    pub(super) fn append(&mut self, id: KeyId, previous: LogPosition, row: Option<&[i64]>, text_bytes: usize) {
        let header = |position: LogPosition| if position >= self.tail { self.header(position) } else { <_>::default() };
        let last = header(previous);
        let (digits, digit, jump) = if last.depth & 1 == 0 {
            (last.depth, 2, previous)
        } else {
            let lowest = 1 << (last.depth - 1).trailing_zeros();
            (last.depth - 1 - lowest, lowest << 1, header(last.jump).jump)
        };
        let depth = digits | digit | u32::from(digits & digit != 0);

        let position = self.head;
        assert!(position - self.tail < u32::MAX.into(), "a reader has held 4 billion changes of one table or view");
        let distance = |to: LogPosition| if to >= self.tail { (position - to) as u32 } else { 0 };
        let mut entry = LogEntry { id, depth, previous: distance(previous), jump: distance(jump), row: NO_ROW };
        if self.offset(position) == 0 {
            // A chunk is given all its room at once only if the log is long.
            let chunk = self.chunks.back().map(LogChunk::as_large).unwrap_or_default();
            self.chunk_bytes += chunk.bytes();
            self.chunks.push_back(chunk);
        }
        let chunk = self.chunks.back_mut().expect("the head has a chunk");
        self.chunk_bytes -= chunk.bytes();
        if let Some(row) = row {
            entry.row = chunk.rows.len() as u32;
            append_unpacked(&mut chunk.rows, row);
        }
        chunk.entries.push(entry);
        self.chunk_bytes += chunk.bytes();
        self.head += 1;
        self.logged_bytes += size_of::<LogEntry>() + row.map_or(0, size_of_val) + text_bytes;
        self.links.set(id, position as u32);
    }

    /// Forgets the entries before `position`.
    pub(super) fn trim(&mut self, position: LogPosition) {
        self.chunk_bytes -= self.chunks.drain(..self.chunk(position)).map(|chunk| chunk.bytes()).sum::<usize>();
        self.tail = position;
        if position >= self.links_reviewed_at {
            self.links.retain(|link| linked_position(link, position..self.head).is_some());
            self.links_reviewed_at = self.head.max(position + 1);
        }
        // The newest time that began at or before the tail stands for all earlier ones.
        self.times.drain(..self.times.partition_point(|start| start.position <= position).saturating_sub(1));
    }

    fn first_from(&self, time: CommitTime) -> Option<&TimeStart> {
        self.times.get(self.times.partition_point(|start| start.time < time))
    }

    #[inline]
    fn chunk(&self, position: LogPosition) -> usize {
        (((position - 1) >> self.chunk_bits) - ((self.tail - 1) >> self.chunk_bits)) as usize
    }

    #[inline]
    fn offset(&self, position: LogPosition) -> usize {
        (position - 1) as usize & ((1 << self.chunk_bits) - 1)
    }

    #[inline]
    fn entry(&self, position: LogPosition) -> (&LogEntry, &[u8]) {
        let chunk = &self.chunks[self.chunk(position)];
        (&chunk.entries[self.offset(position)], &chunk.rows)
    }
}

/// The one of some `positions` whose low half is `link`.
#[inline]
fn linked_position(link: u32, positions: Range<LogPosition>) -> Option<LogPosition> {
    Some(positions.start + u64::from(link.wrapping_sub(positions.start as u32))).filter(|&it| it < positions.end)
}

impl LogChunk {
    /// An empty chunk with room for as much as this one holds.
    fn as_large(&self) -> Self {
        Self { entries: Vec::with_capacity(self.entries.len()), rows: Vec::with_capacity(self.rows.len() / 8 * 9) }
    }

    #[inline]
    fn bytes(&self) -> usize {
        self.entries.capacity() * size_of::<LogEntry>() + self.rows.capacity()
    }
}
