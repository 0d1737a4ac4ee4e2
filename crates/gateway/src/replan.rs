//! Watches the tables' statistics, and gives a new plan to views whose plan has become far too expensive.
//!
//! Every gateway does this. All the progress of a replanning is in the catalog and the feeds, so any gateway may finish
//! what another began, and the catalog's version lets only one of them take each step.
//!
//! Invariant: a view is switched to its new plan only once that plan has all the history that subscribers are promised.
//! See `journal/planning-from-statistics.md`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use deltaflow_catalog::{CatalogChange, Edit};
use deltaflow_ir::{Statistics, TableStatistics};
use deltaflow_log::Position;
use deltaflow_model::containment::contain;
use deltaflow_model::{CommitTime, Result, ViewId};
use deltaflow_plan::{propose_replan, tables_to_measure};

use crate::Gateway;
use crate::offload::offload;

/// How often a gateway looks at the catalog, which costs next to nothing unless something is due.
const POLL_EVERY: Duration = Duration::from_secs(1);
/// How often the tables are measured, in commit time. A measurement is one request to each of a few workers.
const MEASURE_EVERY: Duration = Duration::from_secs(10);
/// The pause after a replanning was cancelled, for example because there was no memory for both plans. It doubles with
/// each cancellation in a row.
const FIRST_BACKOFF: Duration = Duration::from_secs(300);
/// A new plan counts as caught up if it is no further behind the log than this.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(3);

/// One gateway's memory of what it has looked at. Losing it costs only some repeated work.
#[derive(Default)]
struct Replanner {
    /// The earliest time for the next measurement.
    next_measurement: Option<CommitTime>,
    /// The catalog version and the statistics for which no plan was worth replacing.
    reviewed: Option<(u64, Statistics)>,
    /// A materialized view of the replanning that was under way at the last look, by its new id.
    watched: Option<ViewId>,
    cancellations: u32,
}

impl Gateway {
    /// Takes each step of replanning that is due, until the future is dropped.
    pub(crate) async fn keep_plans_current(&self) -> Infallible {
        let mut replanner = Replanner::default();
        loop {
            tokio::time::sleep(POLL_EVERY).await;
            if let Err(error) = replanner.step(self).await {
                tracing::debug!("replanning has to wait: {error}");
            }
        }
    }
}

impl Replanner {
    async fn step(&mut self, gateway: &Gateway) -> Result<()> {
        let head = gateway.writer.latest();
        self.note_outcome(&head);
        let edits = match head.catalog.replanning().is_empty() {
            true => self.proposal(gateway, &head).await,
            false => conclusion(gateway, &head).unwrap_or_default(),
        };
        let Some(first) = edits.first() else { return Ok(()) };
        gateway.check_memory_for(&head.catalog, &edits).await?;
        let step = match first {
            Edit::BeginReplan(views) => {
                let names = views.iter().filter_map(|&view| Some(head.catalog.view(view)?.name.as_str()));
                format!("planning {} again, since the tables have changed", Vec::from_iter(names).join(", "))
            }
            Edit::FinishReplan => "the views have been switched to their new plans".into(),
            _ => "the new plans break ties differently, so the views keep their old plans".into(),
        };
        if gateway.writer.change_catalog(CatalogChange { version: head.catalog.version(), edits }).await?.is_some() {
            tracing::info!("{step}");
        }
        Ok(())
    }

    /// Backs off if the replanning that was under way has been cancelled, whichever node began or cancelled it.
    fn note_outcome(&mut self, head: &Position) {
        // The first view of a replanning is always materialized, since the others read it or share its plan.
        let under_way = head.catalog.replanning().values().next().copied();
        match std::mem::replace(&mut self.watched, under_way) {
            Some(ended) if Some(ended) != under_way && head.catalog.view(ended).is_none() => {
                let backoff = FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(self.cancellations));
                self.next_measurement = Some(head.time.saturating_add(backoff));
                self.cancellations += 1;
            }
            Some(ended) if Some(ended) != under_way => self.cancellations = 0,
            _ => {}
        }
    }

    /// Measures the tables if that is due, and returns the edits that begin a replanning if one is worth it.
    async fn proposal(&mut self, gateway: &Gateway, head: &Position) -> Vec<Edit> {
        if head.time < *self.next_measurement.get_or_insert(head.time.saturating_add(MEASURE_EVERY)) {
            return Vec::new();
        }
        self.next_measurement = Some(head.time.saturating_add(MEASURE_EVERY));
        let catalog = head.catalog.clone();
        let tables = offload(move || {
            let views = catalog.materialized_views();
            BTreeSet::from_iter(views.flat_map(|view| tables_to_measure(&catalog, &view.relation)))
        });
        let measured = gateway.replicas.statistics(Vec::from_iter(tables.await), head.time).await;

        // A review plans every query with a join twice, so it is repeated only when it could come out differently.
        let is_reviewed = |(version, reviewed): &(u64, Statistics)| {
            let is_alike = |(table, now)| reviewed.get(table).is_some_and(|then| are_alike(then, now));
            *version == head.catalog.version() && measured.iter().all(is_alike)
        };
        if self.reviewed.as_ref().is_some_and(is_reviewed) {
            return Vec::new();
        }
        let catalog = head.catalog.clone();
        let (proposal, measured) = offload(move || (contain(|| propose_replan(&catalog, &measured)), measured)).await;

        // A bug in the planner must not end the gateway. The views then keep the plans that they have.
        let edits = proposal
            .inspect_err(|reason| tracing::warn!("the plans could not be reviewed: {reason}"))
            .unwrap_or_default();
        self.reviewed = edits.is_empty().then_some((head.catalog.version(), measured));
        edits
    }
}

/// The edits that end the replanning that is under way, or `None` if its new views are not ready.
///
/// The plans may still come to differ before the switch commits, so the edits say how far they were compared.
fn conclusion(gateway: &Gateway, head: &Position) -> Option<Vec<Edit>> {
    let mut from = CommitTime::default();
    let mut through = CommitTime::END;
    for (&old, &new) in head.catalog.replanning().iter().filter(|&(_, &new)| head.catalog.view(new).is_some()) {
        let new = gateway.replicas.view_if_heard(new)?;
        if !new.has_full_history() || head.time.since(new.complete()?) > CAUGHT_UP_WITHIN {
            return None;
        }
        let (compared, are_equal) = new.compare_with(&*gateway.replicas.view_if_heard(old)?)?;
        if !are_equal {
            return Some(vec![Edit::CancelReplan]);
        }
        from = from.max(*compared.start());
        through = through.min(*compared.end());
    }
    Some(vec![Edit::FinishReplan, Edit::PlansAgreed { from, through }])
}

/// Whether each figure is within a factor of two of the other measurement's.
fn are_alike(this: &TableStatistics, that: &TableStatistics) -> bool {
    let figures = |table: &TableStatistics| [&[table.rows, table.changes_per_minute][..], &table.distinct].concat();
    figures(this).into_iter().zip(figures(that)).all(|(this, that)| this.max(that) / 2 <= this.min(that))
}
