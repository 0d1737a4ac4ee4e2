//! The progress of the views that are backfilling, for `SHOW BACKFILLS` and `GET /v1/status`.

use std::fmt;

use deltaflow_catalog::Catalog;
use deltaflow_cluster::{BackfillStats, ProcessStats};
use deltaflow_model::{Chunk, Layout, Value, ViewId};
use itertools::Itertools;

use crate::Gateway;

/// How far one view's backfill has got. Each figure is `None` while the workers report nothing to base it on.
pub(crate) struct BackfillReport {
    /// The rows that the view's operators have taken in.
    pub(crate) rows: Option<u64>,
    /// The share of its rows that the worker which is furthest behind has read.
    pub(crate) percent: Option<u64>,
    /// The longest time that any worker still needs, at its speed so far.
    pub(crate) seconds_left: Option<u64>,
}

impl BackfillReport {
    /// Gathers what the `processes` report of `view`.
    pub(crate) fn of(view: ViewId, processes: &[ProcessStats]) -> Self {
        let absorbed = processes.iter().flat_map(|process| &process.backfilling).filter(|(id, _)| *id == view);
        let backfills = processes.iter().flat_map(|process| &process.workers).flat_map(|worker| &worker.backfills);
        let scans = backfills.filter(|(views, _)| views.contains(&view)).map(|(_, stats)| stats);
        Self {
            rows: absorbed.map(|&(_, rows)| rows).max(),
            percent: scans.clone().map(|stats| (100.0 * stats.share_read()) as u64).min(),
            seconds_left: scans.filter_map(BackfillStats::time_left).max().map(|left| left.as_secs_f64().ceil() as u64),
        }
    }
}

impl fmt::Display for BackfillReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.percent {
            Some(percent) => write!(f, "{percent}%")?,
            None => write!(f, "{} rows", self.rows.unwrap_or(0))?,
        }
        self.seconds_left.map_or(Ok(()), |left| write!(f, ", about {left} s left"))
    }
}

impl Gateway {
    /// The rows of `SHOW BACKFILLS`: one for each view of `catalog` that is running and has no complete time yet.
    pub(crate) async fn list_backfills(&self, catalog: &Catalog) -> Chunk {
        let processes = self.replicas.stats().await;
        let has_begun = |view| {
            self.replicas.view_if_heard(view).is_some_and(|feed| feed.complete().is_some() || feed.ending().is_some())
        };
        let views =
            catalog.materialized_views().filter(|view| catalog.suspension(view.id).is_none() && !has_begun(view.id));
        let figure = |figure: Option<u64>| figure.map_or(Value::Null, |figure| figure.cast_signed().into());
        let rows = views.sorted_by_key(|view| &view.name).map(|view| {
            let BackfillReport { rows, percent, seconds_left } = BackfillReport::of(view.id, &processes);
            ([Value::from(&*view.name), figure(rows), figure(percent), figure(seconds_left)], 1)
        });
        Chunk::from_rows(&[Layout::Bytes, Layout::Word, Layout::Word, Layout::Word], rows)
    }
}
