//! Answers lookups, by probing tables on the workers and views in this process, all as of one time.
//!
//! A lookup writes nothing to the log and installs nothing. It reads snapshots that are published anyway, so any
//! process of either replica that has the time can answer. See `journal/lookups.md`.
//!
//! Invariant: an answer is what the query gives over every input stamped at or before the answer's time.

mod table_client;
mod table_probe;
mod view_indexes;

use std::sync::Arc;

use deltaflow_catalog::Catalog;
use deltaflow_dataflow::{IndexSnapshot, LookupBudget, LookupRun, LookupStep, ProbeFailure, ReadTime};
use deltaflow_ir::{Probe, TableIndex};
use deltaflow_model::{Chunk, CommitTime, Error, Result, TableId, Value};
use deltaflow_plan::{LookupInput, LookupPlan, LookupSource, ProbePlan, declared_view_indexes};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub(crate) use self::table_client::TableClient;
pub(crate) use self::table_probe::{TableProbe, answer_probe};
pub(crate) use self::view_indexes::ViewIndexes;
use crate::threads::blocking_if;
use crate::{Content, Replicas, ViewFeed};

/// A lookup starts again at a later time if an index no longer has the time that it began at. That happens when one of
/// its sources lags behind another by more than the second for which snapshots are kept, so it is not tried for long.
const MAX_ATTEMPTS: usize = 3;

/// Limits the probes that wait for the disk or read many rows at once. This many keep a disk's queue full.
static SLOW_PROBES: Semaphore = Semaphore::const_new(32);
/// Limits the lookups that compute for more than a moment at once, and so the cores and the memory that they take.
static SLOW_STEPS: Semaphore = Semaphore::const_new(4);

/// The rows that the parts of an index have found, and the time as of which they were read.
pub(crate) type ProbeOutcome = Result<(CommitTime, Vec<Chunk>), ProbeMiss>;

/// Why a probe has no rows to give.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ProbeMiss {
    /// It would read more rows than a lookup may.
    TooLarge,
    /// This copy of the index is backfilling or damaged, or the index has been dropped.
    NoIndex,
    /// The index no longer has the time that was asked for.
    Expired,
    /// The view holds an error, or has been dropped or suspended, so that no query can read it.
    Failed(Error),
}

impl Replicas {
    /// Answers a lookup at one complete time, `at_least` or later. That must be the time of a tick, and the plan must
    /// be for the catalog at that tick. Returns `None` if the query has to run as a dataflow after all, because it
    /// touches too many rows or an index is not ready.
    pub async fn lookup(
        &self,
        plan: &Arc<LookupPlan>,
        parameters: &[Value],
        at_least: CommitTime,
    ) -> Result<Option<Content>> {
        Ok(self.lookup_with_inputs(plan, parameters, at_least).await?.map(|(content, _)| content))
    }

    /// Like [`Self::lookup`], but also returns all the rows that it read from tables.
    pub async fn lookup_with_inputs(
        &self,
        plan: &Arc<LookupPlan>,
        parameters: &[Value],
        at_least: CommitTime,
    ) -> Result<Option<(Content, Vec<(TableId, Chunk)>)>> {
        for attempt in 0..MAX_ATTEMPTS {
            let mut inputs = Vec::new();
            match self.attempt_lookup(plan, parameters, at_least, attempt == 0, &mut inputs).await {
                Ok((time, rows)) => return Ok(Some((Content { time, rows: rows.into(), errors: Vec::new() }, inputs))),
                Err(ProbeMiss::Failed(error)) => return Err(error),
                Err(ProbeMiss::TooLarge | ProbeMiss::NoIndex) => break,
                Err(ProbeMiss::Expired) => {}
            }
        }
        Ok(None)
    }

    /// Builds the indexes that `catalog` declares on views, so that no lookup waits for them. They are kept for some
    /// minutes after the last call that names them.
    pub fn keep_declared_indexes(&self, catalog: &Catalog) {
        for view in catalog.materialized_views() {
            for shape in declared_view_indexes(catalog, view) {
                let Some(feed) = self.view_if_heard(view.id).filter(|feed| feed.complete().is_some()) else { break };
                let layouts = Vec::from_iter(view.relation.types().iter().map(|ty| ty.layout()));
                self.view_indexes().keep(feed, &shape, &layouts);
            }
        }
    }

    /// Waits until the index of `view` that `probe` reads has been built, or has failed to be.
    pub async fn build_index(&self, view: Arc<ViewFeed>, probe: &ProbePlan) {
        let any_time = ReadTime::AtLeast(CommitTime::default().next());
        self.view_indexes().find(view, &probe.shape, &probe.layouts, any_time).await.ok();
    }

    async fn attempt_lookup(
        &self,
        plan: &Arc<LookupPlan>,
        parameters: &[Value],
        at_least: CommitTime,
        is_first_attempt: bool,
        inputs: &mut Vec<(TableId, Chunk)>,
    ) -> Result<(CommitTime, Chunk), ProbeMiss> {
        // The first probe chooses the time, unless the probes themselves may depend on it. In that case, and when the
        // sources have proved to be far apart, it is the latest tick that this process has heard of.
        let mut when = ReadTime::AtLeast(at_least);
        if plan.reads_time || !is_first_attempt {
            when = ReadTime::Exactly(self.latest_tick().max(at_least));
        }
        let mut run = LookupRun::new(plan, parameters.iter().cloned(), when.earliest());
        loop {
            let step;
            (run, step) = next_step(run, plan).await;
            let (input, probe) = match step {
                LookupStep::Probe(input, probe) => (input, probe),
                LookupStep::Done(answer) => return Ok((when.earliest(), answer.map_err(ProbeMiss::Failed)?)),
                // A dataflow has larger limits, and reports its failures in the usual way.
                LookupStep::OverBudget | LookupStep::Failed(_) => return Err(ProbeMiss::TooLarge),
            };
            let LookupInput::Probe(probed) = &plan.inputs[input] else { unreachable!("a constant is not probed") };
            let max_weight = LookupBudget::FULL.weight.saturating_sub(run.weight());
            let (time, parts) = self.probe(probed, probe, when, at_least, max_weight).await?;
            when = ReadTime::Exactly(time);
            run.supply(probed, &parts);
            if let LookupSource::Table { id, .. } = probed.source {
                inputs.extend(parts.into_iter().map(|rows| (id, rows)));
            }
        }
    }

    async fn probe(
        &self,
        probed: &ProbePlan,
        probe: Probe,
        when: ReadTime,
        listed_at: CommitTime,
        max_weight: usize,
    ) -> ProbeOutcome {
        match probed.source {
            LookupSource::Table { id, is_replicated, retention_since } => {
                let index = TableIndex { table: id, shape: probed.shape.clone() };
                let request = TableProbe { index, probe, when, max_weight };
                let (time, parts) = self.probe_table(request, is_replicated).await?;
                // A worker may complete the tick that alters a table before it has been told to replace the index.
                let is_old = time <= retention_since || parts.iter().any(|part| part.width() < probed.layouts.len());
                if is_old { Err(ProbeMiss::NoIndex) } else { Ok((time, parts)) }
            }
            LookupSource::View(id) => {
                let view = self.view(id, listed_at).await.map_err(ProbeMiss::Failed)?;
                let (time, snapshot) = self.view_indexes().find(view, &probed.shape, &probed.layouts, when).await?;
                Ok((time, probe_snapshots(vec![(snapshot, probe)], max_weight).await?))
            }
        }
    }
}

/// Takes the next step of `run`: in place if it is quick, and otherwise on another thread.
async fn next_step(mut run: LookupRun, plan: &Arc<LookupPlan>) -> (LookupRun, LookupStep) {
    match run.step(plan, LookupBudget::QUICK) {
        LookupStep::OverBudget => {}
        step => return (run, step),
    }
    let permit = SLOW_STEPS.acquire().await;
    let plan = plan.clone();
    blocking_if(true, move || {
        let step = run.step(&plan, LookupBudget::FULL);
        drop(permit);
        (run, step)
    })
    .await
}

/// Makes each probe of its snapshot: in place if they read a few rows from memory, and otherwise on another thread.
async fn probe_snapshots(probes: Vec<(IndexSnapshot, Probe)>, max_weight: usize) -> Result<Vec<Chunk>, ProbeMiss> {
    let quick_weight = LookupBudget::QUICK.weight.min(max_weight);
    let is_slow = |(snapshot, probe): &(IndexSnapshot, Probe)| {
        // Each prefix costs a search of every run, which takes about as long as reading this many rows.
        const PREFIX_WEIGHT: usize = 16;
        snapshot.may_block() || PREFIX_WEIGHT * probe.prefixes.len() > quick_weight
    };
    let is_slow = probes.iter().any(is_slow);
    let probe_all = move |mut room: usize| {
        let within_room = |(snapshot, probe): &(IndexSnapshot, Probe)| {
            snapshot.probe(probe, room).inspect(|rows| room = room.saturating_sub(rows.weight()))
        };
        probes.iter().map(within_room).collect::<Result<Vec<_>, _>>()
    };
    let mut found = if is_slow { Err(ProbeFailure::TooLarge) } else { probe_all(quick_weight) };
    if found == Err(ProbeFailure::TooLarge) {
        let permit = SLOW_PROBES.acquire().await;
        found = blocking_if(true, move || (probe_all(max_weight), permit).0).await;
    }
    found.map_err(|failure| match failure {
        ProbeFailure::TooLarge => ProbeMiss::TooLarge,
        ProbeFailure::Unreadable(reason) => {
            tracing::warn!("an index cannot be read: {reason}");
            ProbeMiss::NoIndex
        }
    })
}
