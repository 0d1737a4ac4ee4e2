//! What a protocol must supply for a subscription to be written in it.

use deltaflow_catalog::View;
use deltaflow_cluster::Changes;
use deltaflow_model::{Chunk, CommitTime, Diff, Error};

/// One way to write a subscription.
pub(crate) trait LineEncoding: Send + Sync + 'static {
    /// Subscribers with the same key are sent the same bytes for a change. With none, nothing is shared.
    fn key(&self) -> Option<SharedAs>;
    /// Writes what comes before the rows of one view's changes at one time.
    fn begin(&self, view: &View, time: CommitTime, out: &mut Vec<u8>);
    /// Writes some of those rows. `is_first` says that none have been written since [`Self::begin`].
    fn rows(&self, view: &View, time: CommitTime, rows: &Chunk, is_first: bool, out: &mut Vec<u8>);
    /// Writes the errors, and whatever else comes after the rows.
    fn end(&self, view: &View, time: CommitTime, errors: &[(Diff, Error)], out: &mut Vec<u8>);
    /// `sealed` is in Unix milliseconds.
    fn complete(&self, time: CommitTime, sealed: Option<i64>, out: &mut Vec<u8>);

    /// Writes all of one view's changes at one time.
    fn changes(&self, view: &View, time: CommitTime, changes: &Changes, out: &mut Vec<u8>) {
        self.begin(view, time, out);
        self.rows(view, time, &changes.rows, true, out);
        self.end(view, time, &changes.errors, out);
    }
}

/// The encodings that subscribers share.
#[derive(Clone, Copy)]
pub(crate) enum SharedAs {
    Lines,
    LinesWithStrings,
    Events,
    EventsWithStrings,
    TextRows,
    BinaryRows,
    CopyRows,
}
