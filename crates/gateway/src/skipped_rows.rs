//! Counts the rows that views with `on_error = 'skip'` leave out, so that their readers can be told.
//!
//! Invariant: a count is of the same time as the answer that it goes with, unless the view's feed does not have that time.

use std::time::Duration;

use deltaflow_catalog::{Catalog, Item, View};
use deltaflow_model::{CommitTime, Diff};

use crate::Gateway;

/// How long an answer waits for this gateway's copy of a view to reach its time. The workers have reached it already.
const FEED_TIMEOUT: Duration = Duration::from_secs(10);

impl Gateway {
    /// How many rows `view` lacks at `time`, because it or a view that it reads has skipped them.
    pub(crate) async fn skipped_rows(&self, catalog: &Catalog, view: &View, time: CommitTime) -> Diff {
        if !view.resolution.may_lack_rows {
            return 0;
        }
        let mut ids = if view.materialized { vec![view.id] } else { Vec::from_iter(view.relation.views()) };
        ids.retain(|&id| catalog.view(id).is_none_or(|read| read.resolution.may_lack_rows));
        let mut count = 0;
        for feed in ids.into_iter().filter_map(|id| self.replicas.view_if_heard(id)) {
            if feed.complete().is_some_and(|complete| complete < time) {
                tokio::time::timeout(FEED_TIMEOUT, feed.reach(time)).await.ok();
            }
            count += feed.skipped_rows(time);
        }
        count
    }

    /// The same for each of the views with these `names` that lacks any.
    pub(crate) async fn skipped_rows_of<'a>(
        &self,
        catalog: &Catalog,
        names: impl IntoIterator<Item = &'a String>,
        time: CommitTime,
    ) -> Vec<(&'a String, Diff)> {
        let mut counts = Vec::new();
        for name in names {
            if let Some(view) = catalog.get(name).and_then(Item::as_view) {
                counts.push((name, self.skipped_rows(catalog, view, time).await));
            }
        }
        counts.retain(|(_, count)| *count > 0);
        counts
    }
}

/// What a reader of the view with this `name` is told of the `count` rows that it lacks.
pub(crate) fn skipped_notice(name: &str, count: Diff) -> crate::session::SqlNotice {
    let lack = match count {
        0 => "from all its rows again".into(),
        1 => "without 1 row that causes an error".into(),
        _ => format!("without {count} rows that cause errors"),
    };
    let hint = "An administrator can list them with SHOW ERRORS FROM and the view's name.";
    crate::session::SqlNotice { message: format!("\"{name}\" is computed {lack}"), hint }
}
