//! Brings a cell that has no checkpoint in among the others.
//!
//! Its tables it can load from the log. But its views need what other cells sent long ago, and they can't make that
//! again, since they have moved on or are waiting for this very cell. So it runs its tables alone until it is up to
//! date, and then has every cell start all views afresh, at one tick.

use std::time::Duration;

use deltaflow_log::{Position, TickIndex, Writer};
use deltaflow_plan::Edit;
use tokio::task::JoinSet;

use super::amend::amend;

/// Cells that lose their checkpoints tend to do so together, and one rebuilding will do for them all.
const WAIT_FOR_OTHERS: Duration = Duration::from_secs(1);

pub(super) struct Joining {
    /// The head of the log when the cell started. The other cells keep for it the letters that are later.
    head: TickIndex,
    asking: JoinSet<()>,
}

impl Joining {
    pub(super) fn new(head: &Position) -> Self {
        Self { head: head.next, asking: JoinSet::new() }
    }

    /// Whether the cell can run the views from the tick after `position` on, which perhaps `rebuilds` them.
    pub(super) fn is_over(&mut self, position: &Position, rebuilds: bool, writer: &Writer) -> bool {
        let catalog = &position.catalog;
        if position.next < self.head {
            return false;
        } else if rebuilds || catalog.materialized_views().next().is_none() && catalog.questions().is_empty() {
            return true;
        }
        if self.asking.is_empty() {
            let (writer, builds) = (writer.clone(), catalog.builds());
            self.asking.spawn(async move {
                tokio::time::sleep(WAIT_FOR_OTHERS).await;
                tracing::warn!("no checkpoint of this cell is left, so every cell must build its views again");
                amend(&writer, |catalog| (catalog.builds() == builds).then_some(Edit::Rebuild)).await;
            });
        }
        false
    }
}
