//! Sends the runs of a large delta ahead of it, a part at a time, so that other views share the connection meanwhile.
//!
//! Invariant: a delta takes effect all at once, when it follows its last part. Each connection gathers its own parts,
//! so if a replica dies halfway its parts are simply dropped, and the other replica's delta takes their place.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_dataflow::{EncodedRows, RowStore, SortedRun, SortedRunBuilder};
use deltaflow_model::{CommitTime, ViewId};
use serde::{Deserialize, Serialize};

use super::{HistoryPin, ViewDelta, ViewFeed};

/// The size of a part. Views take turns by parts, and several fit in a message.
const PART_BYTES: usize = 256 << 10;

/// A delta that waits for its runs to be sent.
pub(super) struct OutgoingDelta {
    pub(super) view: Arc<ViewFeed>,
    pub(super) delta: ViewDelta,
    unsent: VecDeque<(Arc<SortedRun>, Range<usize>)>,
    /// Keeps the changes that follow the delta. Without them, a view that takes a minute to send would have to be sent
    /// again, for ever.
    _pin: HistoryPin,
}

/// A part that has been chosen for a message, and has yet to be read.
pub(super) struct UnreadPart {
    view: Arc<ViewFeed>,
    through: CommitTime,
    run: Arc<SortedRun>,
    blocks: Range<usize>,
    ends_run: bool,
}

/// Consecutive blocks of one of the runs of a view's next delta.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RunPart {
    pub(super) view: ViewId,
    /// The time to which the delta brings the view.
    pub(super) through: CommitTime,
    blocks: Vec<EncodedRows>,
    ends_run: bool,
}

/// The runs that have arrived ahead of one view's next delta.
#[derive(Default)]
pub(super) struct IncomingRuns {
    pub(super) finished: Vec<Arc<SortedRun>>,
    unfinished: Option<SortedRunBuilder>,
}

impl OutgoingDelta {
    /// Prepares to send a delta that has at least one run.
    pub(super) fn new(view: &Arc<ViewFeed>, delta: ViewDelta) -> Self {
        let parts =
            |run: &Arc<SortedRun>| Vec::from_iter(run.parts(PART_BYTES).into_iter().map(|it| (run.clone(), it)));
        let unsent = delta.runs().flat_map(parts).collect();
        let pin = HistoryPin::new(std::slice::from_ref(view), delta.through());
        Self { view: view.clone(), delta, unsent, _pin: pin }
    }

    /// Takes the next part, and returns it with the most bytes that it is likely to have.
    pub(super) fn take_part(&mut self) -> (UnreadPart, usize) {
        let (run, blocks) = self.unsent.pop_front().expect("a delta is sent as soon as its last part is");
        let ends_run = self.unsent.front().is_none_or(|(_, next)| next.start == 0);
        let bytes = PART_BYTES.min(run.packed_bytes());
        (UnreadPart { view: self.view.clone(), through: self.delta.through(), run, blocks, ends_run }, bytes)
    }

    /// Whether every part has been taken.
    pub(super) fn is_ready(&self) -> bool {
        self.unsent.is_empty()
    }
}

impl UnreadPart {
    /// Reads the part, perhaps from disk. If that fails, it stops the view in this feed, and returns `None`.
    pub(super) fn read(self) -> Option<RunPart> {
        let Self { view, through, run, blocks, ends_run } = self;
        let blocks = view.stop_if_it_fails(|| run.encode(blocks))?;
        Some(RunPart { view: view.id(), through, blocks, ends_run })
    }
}

impl IncomingRuns {
    /// Stores a part, perhaps on disk.
    pub(super) fn add(&mut self, store: &RowStore, part: RunPart) {
        let run = self.unfinished.get_or_insert_with(|| SortedRunBuilder::new(store));
        part.blocks.into_iter().for_each(|block| run.push_encoded(block));
        self.finished.extend(self.unfinished.take_if(|_| part.ends_run).map(SortedRunBuilder::finish));
    }
}
