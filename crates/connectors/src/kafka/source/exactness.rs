//! Lets a source of Debezium's events commit only while the [evidence](super::evidence) shows that its table is right.
//!
//! Invariant: the evidence is read after the events and before they are committed. Debezium sends both in one order, so an
//! event that follows a fault is committed only if the fault's message has been held up on its way to Kafka.

use std::time::Duration;

use deltaflow_catalog::{Connector, Inflow};
use deltaflow_model::{Code, Error, Result};

use super::batch::SourceBatch;
use super::evidence::{Evidence, TableScan, TableVerdict};
use super::evidence_topics::EvidenceTopics;
use super::history::{DebeziumTable, EventHistory};
use super::offsets::Offsets;
use super::past::TopicPast;
use super::snapshot::{SnapshotTally, UnwrittenRows};
use super::{SourceTables, TopicIdentity, has_several_sources};
use crate::context::ConnectorContext;
use crate::kafka::client::Consumer;
use crate::offsets::SourceCommitter;
use crate::postgres::{identifier, literal};
use crate::report::{STALLED_AFTER, SourceLag, StatusReporter};
use crate::thread::{DedicatedThread, offload};

/// Heartbeats alone are saved this rarely, since a source that starts again can read them again.
const SAVE_EVERY: Duration = Duration::from_mins(1);

/// Watches over one instance of a source.
pub(super) struct ExactnessGuard<'a> {
    context: &'a ConnectorContext,
    source: &'a Connector,
    inflow: &'a Inflow,
    tables: &'a SourceTables,
    evidence: Evidence,
    topics: Option<DedicatedThread<EvidenceTopics>>,
    /// When the last heartbeat came, by the log's clock.
    heard_ms: Option<u64>,
    verdict: TableVerdict,
    tally: Option<SnapshotTally>,
}

impl<'a> ExactnessGuard<'a> {
    /// Goes on from the saved `evidence`. Also returns the offsets to commit, if the source is to skip some records: those
    /// before a snapshot that has just been announced, or all that exist if a new source starts at the end.
    pub(super) async fn start(
        context: &'a ConnectorContext,
        source: &'a Connector,
        inflow: &'a Inflow,
        tables: &'a SourceTables,
        evidence: Option<Evidence>,
        committed: &Option<Offsets>,
    ) -> Result<(Self, Option<Offsets>)> {
        let now = context.writer.head().await?.time;
        let has_unseen_past = committed.is_some() || inflow.starts_at_end;
        let since = inflow.resnapshot_at.or(has_unseen_past.then_some(now));
        let mut evidence = evidence.unwrap_or_else(|| Evidence::new(None, since.map_or(0, |it| it.0)));
        let old = committed.clone().unwrap_or_default();
        let is_plain = old.history.has_plain_events && old.history.upstream.is_none();
        let announced = inflow.resnapshot_at.filter(|&at| Some(at) != old.history.skipped.0 && !is_plain);
        let mut skipped = None;
        if announced.is_some() || committed.is_none() && inflow.starts_at_end {
            let topic = source.clone();
            let find = move || match announced {
                Some(at) => Consumer::new(&topic, &[])?.fetch_offsets_since(at.0),
                None => Consumer::new(&topic, &[])?.fetch_ends(),
            };
            let mut next = offload(find).await??;
            next.iter_mut().zip(&old.next).for_each(|(next, &reached)| *next = reached.max(*next));
            let mut history = EventHistory::default();
            history.skipped = (announced, next.clone());
            let caught_up_at = announced.unwrap_or(now);
            skipped = Some(Offsets { next, history, caught_up_at, refusals: old.refusals, ..Offsets::default() });
            evidence.forget_scans();
        }
        let verdict = TableVerdict::AwaitsSnapshot;
        Ok((
            Self { context, source, inflow, tables, evidence, topics: None, heard_ms: None, verdict, tally: None },
            skipped,
        ))
    }

    pub(super) fn upstream(&self) -> Option<&DebeziumTable> {
        self.evidence.upstream.as_ref()
    }

    /// Fails unless the `batches` that lead from the `past` to `offsets` may be committed. If they complete an announced
    /// snapshot, it first deletes the rows that the snapshot lacks, at the `committed` offsets.
    pub(super) async fn check(
        &mut self,
        past: &TopicPast<'_>,
        batches: &[SourceBatch],
        offsets: &Offsets,
        committed: Option<&Offsets>,
        committer: &mut SourceCommitter<'_>,
    ) -> Result<()> {
        self.read_evidence(&offsets.history).await?;
        self.judge(&offsets.history)?;
        let TableVerdict::AwaitsRows { scan, is_announced } = self.verdict else {
            self.tally = None;
            return Ok(());
        };
        let mut tally = match self.tally.take().filter(|tally| tally.scan == scan) {
            Some(tally) => tally,
            None => SnapshotTally::recall(scan, past, &offsets.history.skipped.1).await?,
        };
        // Events from before the snapshot may still add or delete rows, so the table is compared only after their commit.
        let has_earlier_events = tally.count(batches, &self.tables.rows);
        let is_at_end = batches.last().is_some_and(|batch| batch.records_behind == 0);
        if tally.has_shared_keys {
            let what = "has two rows that have one key here; give the primary key its types upstream";
            self.evidence.note_fault(what, scan.ended_ms);
        } else if let Some(committed) = committed
            && !has_earlier_events
            && tally.is_whole(is_at_end)
            && self.evidence.is_streaming_after(scan)
        {
            self.settle(scan, is_announced, tally, committed, committer).await?;
        } else {
            self.tally = Some(tally);
        }
        self.judge(&offsets.history)
    }

    async fn read_evidence(&mut self, history: &EventHistory) -> Result<()> {
        // A table may be empty, so until an event names it, it is taken to be the one that the topic is named for.
        let presumed = || self.evidence.upstream.clone().or_else(|| DebeziumTable::named_by(&self.source.resource));
        let upstream = history.upstream.clone().or_else(|| presumed().filter(|_| !history.has_plain_events));
        if upstream != self.evidence.upstream {
            self.evidence = Evidence::new(upstream.clone(), self.evidence.since_ms);
            self.topics = None;
        }
        let Some(upstream) = upstream else { return Ok(()) };
        let is_first = self.topics.is_none();
        let topics = match &self.topics {
            Some(topics) => topics,
            None => {
                let source = self.source.clone();
                let table = self.tables.rows.clone();
                let open = move || EvidenceTopics::new(&source, &upstream, &table);
                self.topics.insert(DedicatedThread::start("kafka", open).await?)
            }
        };
        let mut evidence = self.evidence.clone();
        let evidence = topics.call(move |topics| topics.read_into(&mut evidence).map(|()| evidence)).await?;
        if is_first {
            self.heard_ms = evidence.heartbeat_ms();
        } else if evidence.heartbeat_ms() != self.evidence.heartbeat_ms() {
            self.heard_ms = Some(self.context.writer.latest().time.0);
        }
        self.evidence = evidence;
        Ok(())
    }

    fn judge(&mut self, history: &EventHistory) -> Result<()> {
        let Some(upstream) = &self.evidence.upstream else { return Ok(()) };
        self.verdict = self.evidence.judge(&self.tables.rows, history, self.inflow.resnapshot_at.map(|at| at.0));
        match &self.verdict {
            TableVerdict::Wrong(why) => {
                let cure = new_snapshot(self.source, upstream);
                Err(Error::new(Code::BadRow, format!("the table may become wrong, as {why}; {cure}")))
            }
            TableVerdict::Refused(why) => Err(refusal(self.source, why)),
            _ => Ok(()),
        }
    }

    /// Compares the table with a `scan` whose rows have all come.
    async fn settle(
        &mut self,
        scan: TableScan,
        is_announced: bool,
        tally: SnapshotTally,
        committed: &Offsets,
        committer: &mut SourceCommitter<'_>,
    ) -> Result<()> {
        let is_first = tally.is_first;
        let mut unwritten = UnwrittenRows::of(tally);
        while let Some(keys) = unwritten.next(self.context, &self.tables.rows).await? {
            // Another source may have been created since the snapshot's last read, and have written some of these keys.
            let is_shared = has_several_sources(&self.context.writer.head().await?.catalog, &self.tables.rows);
            let what = match (is_shared, is_announced) {
                (true, _) if is_first => break,
                (true, _) => {
                    "has had a snapshot, and the rows that it lacks cannot be told from those of other sources; give each \
                     source a table of its own"
                }
                (false, false) => "has had a snapshot that nobody announced, and that lacks some of the rows here",
                (false, true) => {
                    keys.delete(self.context, self.tables, committed, committer).await?;
                    continue;
                }
            };
            self.evidence.note_fault(what, scan.ended_ms);
            return Ok(());
        }
        self.evidence.settle(scan);
        Ok(())
    }

    /// Stores the evidence in the source's `identity`, unless only a few heartbeats have come since that was last done.
    pub(super) async fn save(&self, identity: &mut TopicIdentity, recorder: &mut SourceCommitter<'_>) -> Result<()> {
        let due_ms = |saved: &Evidence| saved.heartbeat_ms().map_or(0, |ms| ms + SAVE_EVERY.as_millis() as u64);
        let is_recent = |saved: &Evidence| {
            saved.has_findings_of(&self.evidence) && self.evidence.heartbeat_ms() < Some(due_ms(saved))
        };
        if !identity.evidence.as_ref().is_some_and(is_recent) {
            identity.evidence = Some(self.evidence.clone());
            recorder.commit_rows(serde_json::json!(identity).to_string(), Vec::new()).await?;
        }
        Ok(())
    }

    /// Reports the state of a source that has so many `records_behind`.
    pub(super) fn report(&self, reporter: &StatusReporter, records_behind: u64) {
        let lag = SourceLag::Records(records_behind);
        let timeout_ms = STALLED_AFTER.as_millis() as u64;
        let now_ms = self.context.writer.latest().time.0;
        match self.verdict {
            _ if self.evidence.upstream.is_none() => reporter.behind(lag),
            TableVerdict::Exact if self.heard_ms.is_some_and(|ms| ms + timeout_ms > now_ms) => reporter.behind(lag),
            TableVerdict::Exact => reporter.hears_nothing(lag),
            TableVerdict::AwaitsRows { scan, .. }
                if records_behind == 0
                    && self.evidence.heartbeat_ms() > Some(scan.ended_ms + timeout_ms)
                    && self.tally.as_ref().is_some_and(|tally| !tally.is_whole(true)) =>
            {
                let why =
                    format!("Debezium's snapshot had {} rows, and some have not come; check its transforms", scan.rows);
                reporter.awaits_rows(lag, Some(why));
            }
            _ => reporter.awaits_rows(lag, None),
        }
    }
}

/// The error of a `source` that cannot be exact.
pub(super) fn refusal(source: &Connector, why: &str) -> Error {
    let message = format!(
        "the table may become wrong, as {why}; mend that as the guide to Debezium says, and run ALTER SOURCE {0} RESNAPSHOT, or \
         accept it with ALTER SOURCE {0} SET (exact = false)",
        identifier(&source.name)
    );
    Error::new(Code::InvalidDefinition, message)
}

/// The cure for a table that no longer equals the one `upstream`.
pub(super) fn new_snapshot(source: &Connector, upstream: &DebeziumTable) -> String {
    let table = literal(&format!("{}.{}", identifier(&upstream.0[1]), identifier(&upstream.0[2])));
    let name = identifier(&source.name);
    format!("run ALTER SOURCE {name} RESNAPSHOT here, and then SELECT deltaflow_cdc.snapshot({table}) upstream")
}
