//! What a protocol must supply for a subscription to be written in it.

use deltaflow_cluster::Changes;
use deltaflow_model::CommitTime;
use deltaflow_plan::View;

/// One way to write a subscription.
pub(crate) trait Encoding: Send + Sync + 'static {
    /// Subscribers with the same key are sent the same bytes for a change. With none, nothing is shared.
    fn key(&self) -> Option<SharedAs>;
    fn changes(&self, view: &View, time: CommitTime, changes: &Changes, out: &mut Vec<u8>);
    /// `sealed` is in Unix milliseconds.
    fn complete(&self, time: CommitTime, sealed: Option<i64>, out: &mut Vec<u8>);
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

/// Without the columns that only order the view, some changes may cancel out.
pub(crate) fn visible(view: &View, Changes { rows, errors }: &Changes) -> Changes {
    let width = view.fields.len();
    let rows = if rows.width() == width { rows.clone() } else { rows.project(0..width).consolidate() };
    Changes { rows, errors: errors.clone() }
}
