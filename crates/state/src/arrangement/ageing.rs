//! Lets the writer of a key table find the rows that expire in the table itself. The writer of runs needs a schedule for that.

use std::ops::Range;

use deltaflow_ir::Expiry;
use deltaflow_model::{Chunk, CommitTime};

use super::{Arrangement, LayoutWriter};
use crate::table::KeyTable;

impl Arrangement {
    /// Whether the rows are in a key table. Once they are not, they never are again.
    pub fn is_key_table(&self) -> bool {
        self.runs().is_none()
    }

    /// Has a key table keep track of when its rows expire.
    pub fn follow_expiry(&self, expiry: Expiry) {
        self.table().inspect(|table| table.follow_expiry(expiry));
    }

    /// Deletes at `time` a piece of the rows that [expire](Self::follow_expiry) `by` a time, and returns their retractions, of
    /// which there may be none. Returns `None` if no such row is left, or if this is not a key table.
    pub fn expire_piece(&self, time: CommitTime, by: CommitTime) -> Option<Chunk> {
        let table = self.table()?;
        if self.help_to_merge() { Some(Chunk::empty(&self.format.layouts)) } else { table.expire_piece(time, by) }
    }

    /// One of `times` by which about this many `rows` of a key table [expire](Self::follow_expiry) among them, if so many do.
    pub fn expiry_after(&self, times: &Range<CommitTime>, rows: usize) -> Option<CommitTime> {
        self.table()?.expiry_after(times, rows)
    }

    pub(super) fn table(&self) -> Option<KeyTable> {
        if let LayoutWriter::Table(writer) = self.writer() { Some(writer.table()) } else { None }
    }
}
