//! The interface through which each protocol encodes a subscription.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::View;
use deltaflow_cluster::ChangeSet;
use deltaflow_model::{Chunk, CommitTime, Diff, Error, ResumePoint};

use crate::access::without_values;

/// Encodes a subscription for one protocol. A *line* is one view's changes at one time, or one complete time.
pub(crate) trait LineEncoding: Send + Sync + 'static {
    /// Subscribers whose encodings have the same key share the encoded bytes of a change. With `None`, nothing is
    /// shared.
    fn key(&self) -> Option<SharedAs>;
    /// Writes what comes before the rows of one view's changes at one time.
    fn begin(&self, view: &View, time: CommitTime, out: &mut Vec<u8>);
    /// Writes some rows of the current line. `is_first` says that no row has been written since [`Self::begin`].
    fn rows(&self, view: &View, time: CommitTime, rows: &Chunk, is_first: bool, out: &mut Vec<u8>);
    /// Writes the errors, and whatever else comes after the rows.
    fn end(&self, view: &View, time: CommitTime, errors: &[(Diff, Error)], out: &mut Vec<u8>);
    /// Writes the line that declares a time complete.
    fn complete(&self, line: CompleteLine, out: &mut Vec<u8>);

    /// Whether JSON's null is written as SQL's is.
    fn conflates_nulls(&self) -> bool {
        false
    }

    /// Whether errors are written [without their values](WithoutValues).
    fn conceals_errors(&self) -> bool {
        false
    }

    /// Writes all of one view's changes at one time, in the columns that subscribers see. If nothing changes in those,
    /// it writes nothing.
    fn changes(&self, view: &View, time: CommitTime, changes: &ChangeSet, out: &mut Vec<u8>) {
        let mut chunks = changes.rows.stream_leading(view.fields.len()).enumerate().peekable();
        if chunks.peek().is_some() || !changes.errors.is_empty() {
            self.begin(view, time, out);
            chunks.for_each(|(index, rows)| self.rows(view, time, &rows, index == 0, out));
            self.end(view, time, &changes.errors, out);
        }
    }
}

/// The encoding for a role's subscription to views. It conceals errors whatever else the role may read, since its grants may
/// change before an error is retracted.
pub(super) struct WithoutValues(pub(super) Arc<dyn LineEncoding>);

impl LineEncoding for WithoutValues {
    fn key(&self) -> Option<SharedAs> {
        self.0.key()
    }

    fn begin(&self, view: &View, time: CommitTime, out: &mut Vec<u8>) {
        self.0.begin(view, time, out);
    }

    fn rows(&self, view: &View, time: CommitTime, rows: &Chunk, is_first: bool, out: &mut Vec<u8>) {
        self.0.rows(view, time, rows, is_first, out);
    }

    fn end(&self, view: &View, time: CommitTime, errors: &[(Diff, Error)], out: &mut Vec<u8>) {
        let concealed = errors.iter().map(|(diff, it)| (*diff, Error::new(it.code, without_values(&it.message))));
        self.0.end(view, time, &Vec::from_iter(concealed), out);
    }

    fn complete(&self, line: CompleteLine, out: &mut Vec<u8>) {
        self.0.complete(line, out);
    }

    fn conflates_nulls(&self) -> bool {
        self.0.conflates_nulls()
    }

    fn conceals_errors(&self) -> bool {
        true
    }
}

/// What a subscriber is told when a time is complete.
pub(crate) struct CompleteLine {
    pub position: ResumePoint,
    /// The watermark, in Unix milliseconds.
    pub sealed: Option<i64>,
    /// In the first such line of a subscription to all views, those that it leaves out.
    pub suspended: Vec<String>,
    /// Whether a source of the views' rows is failing.
    pub is_stale: bool,
    /// The views that are computed without rows that cause errors, each with the number of those.
    pub skipped: BTreeMap<String, Diff>,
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

/// The target size of one piece of output. A piece ends with the line that takes it past this size.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
