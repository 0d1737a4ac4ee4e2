//! Copies a topic into a table.
//!
//! Invariant: every record before the offsets in the log is in the table or among the refused records, exactly once,
//! and no later record is, apart from one at which the source has stopped. Rows, refused records and offsets are committed together, as the next revision of one
//! connector record, so an instance that another has overtaken commits nothing.

mod batch;
mod compaction;
mod debezium;
mod evidence;
mod evidence_topics;
mod exactness;
mod gaps;
mod held_rows;
mod history;
mod merge;
mod offsets;
mod partial_updates;
mod past;
mod reader;
mod record_keys;
mod restored;
mod snapshot;
mod unreadable;
mod versions;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deltaflow_catalog::{Catalog, Connector, Envelope, Flow, Inflow};
use deltaflow_log::{Divert, Write};
use deltaflow_model::{Code, CommitTime, Error, Result, Table};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};

use self::batch::{SourceBatch, SourceRecord};
use self::evidence::Evidence;
use self::exactness::ExactnessGuard;
use self::offsets::Offsets;
use self::past::TopicPast;
use self::reader::TopicReader;
use self::record_keys::ForeignKeys;
use self::versions::RecentVersions;
use crate::context::{ConnectorContext, required_table};
use crate::kafka::registry::{AvroTranscoder, RegistryClient};
use crate::offsets::{SourceCommitter, recorded_identity};
use crate::refused;
use crate::report::{SourceLag, StatusReporter};
use crate::thread::{DedicatedThread, offload};

/// The most batches in one commit. One commit is in flight at a time and takes a tick or two. The next commit carries
/// what was read meanwhile, up to this limit and [`MAX_BYTES_PER_COMMIT`].
const MAX_BATCHES_PER_COMMIT: usize = 20;
const MAX_BYTES_PER_COMMIT: usize = 64 << 20;
/// The batches that wait for a commit may take this fraction of the process's memory. Committing and applying them
/// takes several times as much again.
const MEMORY_FRACTION: usize = 32;
/// How often records are decoded while their default times keep turning late. After that they are refused, so that a
/// lateness that is shorter than a commit cannot stop the source.
const MAX_DECODINGS: usize = 10;

/// The tables that a source writes: one for its rows and one for the records that it refuses.
#[derive(Clone, PartialEq)]
struct SourceTables {
    rows: Arc<Table>,
    refused: Arc<Table>,
}

/// What the log holds of the topic that a source's offsets belong to.
#[derive(Default, Serialize, Deserialize)]
struct TopicIdentity {
    id: Option<String>,
    /// The brokers at which a partition was found to have lost records that were read. The evidence does not last, so
    /// this is remembered. It holds only for those brokers, since they may have been named by mistake.
    lost_records_at: Option<String>,
    /// By partition, the offset of the last record at which the source has stopped. That is among the refused records already.
    #[serde(default)]
    stopped_at: BTreeMap<usize, i64>,
    /// What an exact source has read of the evidence behind Debezium's events.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    evidence: Option<Evidence>,
}

/// Runs one instance of a source until it fails. Reading and committing overlap.
pub(crate) async fn run(
    context: &ConnectorContext,
    source: &Connector,
    inflow: &Inflow,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    let head = context.writer.head().await?;
    let tables = SourceTables::of(inflow, &head.catalog)?;
    let mut committed = Offsets::at(&head, source.id);
    let mut committer = SourceCommitter::at(context, source.id, &head);
    let mut identity: TopicIdentity =
        recorded_identity(&head, source.id).and_then(|it| serde_json::from_slice(it).ok()).unwrap_or_default();
    if identity.lost_records_at.as_ref() == Some(&source.endpoint.addresses) {
        let message = "the topic has lost records that were read, so its offsets now stand for other records; drop the \
            source and create it again";
        return Err(Error::new(Code::HistoryGone, message));
    }
    let mut recorder = SourceCommitter::of_identity(context, source.id, &head);
    let mut guard = None;
    if inflow.envelope == Envelope::Debezium && inflow.needs_evidence {
        let evidence = identity.evidence.clone();
        let (started, skipped) = ExactnessGuard::start(context, source, inflow, &tables, evidence, &committed).await?;
        started.save(&mut identity, &mut recorder).await?;
        if let Some(offsets) = skipped {
            committer.commit_rows(offsets.encode(), Vec::new()).await?;
            committed = Some(offsets);
        }
        guard = Some(started);
    } else if identity.evidence.take().is_some() {
        recorder.commit_rows(serde_json::json!(identity).to_string(), Vec::new()).await?;
    }
    let mut versions = RecentVersions::default();
    // The latest version that earlier instances have applied, for as long as `versions` lacks theirs.
    let mut forgotten_through = committed.as_ref().map(|it| it.history.latest_version);
    let reader =
        match open_reader(source, inflow, &tables.rows, committed.clone(), identity.id.clone(), head.time).await {
            Ok(reader) => reader,
            Err(error) => return stop(error, source, identity, recorder).await,
        };

    let (hand_over, mut read) = mpsc::channel(MAX_BATCHES_PER_COMMIT);
    let max_bytes = (context.replicas.row_store().budget_bytes() / MEMORY_FRACTION).min(MAX_BYTES_PER_COMMIT);
    let room = Semaphore::new(max_bytes);
    let room_for = |batch: &SourceBatch| batch.bytes().min(max_bytes);
    let reading = async {
        loop {
            // The log's time is right even if this machine's clock is not.
            let positions = context.writer.positions();
            let batch = reader.call(move |reader| reader.next_batch(|| positions.borrow().time)).await?;
            room.acquire_many(room_for(&batch) as u32).await.expect("it is never closed").forget();
            _ = hand_over.send(batch).await;
        }
    };
    let committing = async {
        loop {
            let mut batches = Vec::new();
            read.recv_many(&mut batches, MAX_BATCHES_PER_COMMIT).await;
            room.add_permits(batches.iter().map(room_for).sum());
            let last = &batches[batches.len() - 1];
            let (history, refusals) =
                committed.as_ref().map(|it| (it.history.clone(), it.refusals)).unwrap_or_default();
            let mut offsets = Offsets { history, refusals, ..last.offsets.clone() };
            let records_behind = last.records_behind;
            if identity.id.is_none() && last.topic_id.is_some() {
                identity.id.clone_from(&last.topic_id);
                recorder.commit_rows(serde_json::json!(identity).to_string(), Vec::new()).await?;
            }
            let foreign_keys = &mut offsets.history.foreign_keys;
            batches.iter().for_each(|batch| foreign_keys.add(batch.foreign_keys));
            let mut has_marks = false;
            if *foreign_keys != ForeignKeys::default() {
                batches.iter_mut().for_each(|batch| has_marks |= batch.mark_foreign_keys(*foreign_keys));
            }
            if inflow.envelope == Envelope::Debezium {
                let mut next = offsets.next.clone();
                for record in batches.iter().flat_map(|batch| (0..batch.received).map(|at| batch.record(at))) {
                    next[record.partition] = next[record.partition].min(record.offset);
                }
                let latest = context.writer.latest();
                let past = TopicPast { source, inflow, table: &tables.rows, next: &next, now: latest.time };
                let mut new_versions = batches.iter().flat_map(|it| it.facts.values()).filter_map(|it| it.version);
                if forgotten_through.take_if(|latest| new_versions.any(|it| it.precedes(latest))).is_some() {
                    versions = past.recent_versions().await?;
                }
                let table = tables.rows.clone();
                let is_shared = has_several_sources(&latest.catalog, &table);
                let needs_evidence = inflow.needs_evidence;
                let follow = move || {
                    let outdated = offsets.history.follow(&batches, &mut versions, &table, is_shared, needs_evidence);
                    (outdated, offsets, batches, versions)
                };
                let outdated;
                (outdated, offsets, batches, versions) = offload(follow).await?;
                let outdated = outdated.map_err(|why| exactness::refusal(source, &why))?;
                if let Some(guard) = &mut guard {
                    // A column that is added here may be wrong at once, even if no event follows.
                    tables.check_unaltered(inflow, &latest.catalog)?;
                    let outcome = guard.check(&past, &batches, &offsets, committed.as_ref(), &mut committer).await;
                    guard.save(&mut identity, &mut recorder).await?;
                    outcome?;
                }
                has_marks |= !outdated.is_empty();
                outdated.into_iter().for_each(|(batch, at)| batches[batch].mark_outdated(at));
            }
            if committed.as_ref() != Some(&offsets) {
                let mut batches = Arc::new(batches);
                for decoding in 1..=MAX_DECODINGS {
                    // The records may have a column that was added after they were decoded, and that the rows therefore
                    // lack.
                    let head = context.writer.head().await?;
                    tables.check_unaltered(inflow, &head.catalog)?;
                    if decoding > 1 || has_marks || batches[0].has_stale_defaults(&tables.rows, head.time) {
                        let inflow = inflow.clone();
                        let table = tables.rows.clone();
                        let decode_again = move || {
                            let mut batches = Arc::unwrap_or_clone(batches);
                            SourceBatch::decode_again(&mut batches, &inflow, &table, head.time)
                                .map(|()| Arc::new(batches))
                        };
                        batches = offload(decode_again).await??;
                    }
                    batches = partial_updates::complete(context, &head, inflow, &tables, batches).await?;
                    let mut refusals = Vec::from_iter(batches.iter().flat_map(SourceBatch::refusals));
                    if !inflow.may_diverge {
                        check_no_divergence(
                            &refusals,
                            &cure(source, inflow, guard.as_ref()),
                            inflow,
                            &tables.refused,
                            &mut identity,
                            &mut recorder,
                            head.time,
                        )
                        .await?;
                    }
                    refusals.retain(|(record, _)| identity.stopped_at.get(&record.partition) != Some(&record.offset));
                    offsets.refusals = committed.as_ref().map_or(0, |it| it.refusals) + refusals.len() as u64;
                    let may_decode_again = decoding < MAX_DECODINGS && !tables.rows.defaults.is_empty();
                    match commit(
                        context,
                        &mut committer,
                        &tables,
                        batches.clone(),
                        &refusals,
                        &offsets,
                        may_decode_again,
                    )
                    .await
                    {
                        Ok(()) => break,
                        Err(error) if error.code == Code::Conflict && may_decode_again => {}
                        Err(error) => return Err(error),
                    }
                }
                committed = Some(offsets);
            }
            match &guard {
                Some(guard) => guard.report(reporter, records_behind),
                None => reporter.behind(SourceLag::Records(records_behind)),
            }
        }
    };
    let outcome: Result<Infallible> = tokio::select! {
        outcome = reading => outcome,
        failure = committing => return failure,
    };
    let Err(error) = outcome;
    stop(error, source, identity, recorder).await
}

/// Starts a reader on a thread of its own, as [`TopicReader::open`] describes.
async fn open_reader(
    source: &Connector,
    inflow: &Inflow,
    table: &Arc<Table>,
    from: Option<Offsets>,
    topic_id: Option<String>,
    now: CommitTime,
) -> Result<DedicatedThread<TopicReader>> {
    let avro = RegistryClient::of(&source.endpoint)?
        .map(|it| AvroTranscoder::new(it, &source.resource, table.clone(), inflow.envelope));
    let source = source.clone();
    let inflow = inflow.clone();
    let table = table.clone();
    DedicatedThread::start("kafka", move || TopicReader::open(&source, inflow, table, from, topic_id, avro, now)).await
}

fn has_several_sources(catalog: &Catalog, table: &Table) -> bool {
    catalog
        .connectors()
        .filter(|it| matches!(&it.flow, Flow::KafkaSource(inflow) if inflow.table == table.name))
        .count()
        > 1
}

/// Ends an instance with the reader's `error`, and records it first if it says that the topic has lost records.
async fn stop(
    error: Error,
    source: &Connector,
    mut identity: TopicIdentity,
    mut recorder: SourceCommitter<'_>,
) -> Result<Infallible> {
    if error.code == Code::HistoryGone {
        identity.lost_records_at = Some(source.endpoint.addresses.clone());
        recorder.commit_rows(serde_json::json!(identity).to_string(), Vec::new()).await?;
    }
    Err(error)
}

/// What the user can do about a table that has become wrong.
fn cure(source: &Connector, inflow: &Inflow, guard: Option<&ExactnessGuard<'_>>) -> String {
    match (guard.and_then(ExactnessGuard::upstream), inflow.envelope) {
        (Some(upstream), _) => exactness::new_snapshot(source, upstream),
        (None, Envelope::Debezium) => {
            "empty the table, create the source again with start = 'latest', and then have Debezium take a new snapshot"
                .into()
        }
        (None, Envelope::Json) => "empty it and create the source again".into(),
    }
}

/// Fails if the table would be wrong after one of the `refusals`. A table that follows Debezium needs every event, since
/// it would otherwise lack a row or keep an old one. The first such record is copied to the refused records, once.
async fn check_no_divergence(
    refusals: &[(SourceRecord<'_>, &Error)],
    cure: &str,
    inflow: &Inflow,
    refused_table: &Table,
    identity: &mut TopicIdentity,
    recorder: &mut SourceCommitter<'_>,
    now: CommitTime,
) -> Result<()> {
    let diverging =
        refusals.iter().filter(|(record, _)| inflow.envelope == Envelope::Debezium || record.context.may_hide_deletes);
    let Some(&(record, why)) = diverging.min_by_key(|(record, _)| (record.partition, record.offset)) else {
        return Ok(());
    };
    if identity.stopped_at.insert(record.partition, record.offset) != Some(record.offset) {
        let copy = refused::write(refused_table, [record.refused(why)].into_iter(), now);
        recorder.commit_rows(serde_json::json!(identity).to_string(), vec![copy]).await?;
    }
    let message = format!(
        "the table may become wrong at offset {} of partition {}: {}; {cure}, or set on_divergence = 'continue' and mend \
         its rows",
        record.offset, record.partition, why.message
    );
    Err(Error::new(why.code, message))
}

/// Commits the rows of `batches` and their `refusals` together with `offsets`. If the caller `may_decode_again`, it fails with
/// `Conflict` when the rows' defaults have become too old.
async fn commit(
    context: &ConnectorContext,
    committer: &mut SourceCommitter<'_>,
    tables: &SourceTables,
    batches: Arc<Vec<SourceBatch>>,
    refusals: &[(SourceRecord<'_>, &Error)],
    offsets: &Offsets,
    may_decode_again: bool,
) -> Result<()> {
    let defaults_as_of = may_decode_again.then_some(batches[0].now);
    let now = context.writer.latest().time;
    // The runs come first, so that a write's index is also its run's index.
    let runs = batches.iter().flat_map(|batch| &batch.runs);
    let mut writes: Vec<Write> = runs.map(|run| (tables.rows.id, run.op, run.rows.clone())).collect();
    writes.push(refused::write(&tables.refused, refusals.iter().map(|(record, why)| record.refused(why)), now));

    let well_formed: usize = batches.iter().flat_map(|batch| &batch.runs).map(|run| run.rows.len()).sum();
    let malformed: usize = batches.iter().map(|batch| batch.malformed.len()).sum();
    // Only the log knows which rows are too late or too early. It calls `divert` to turn those into refused records.
    let diverted = Arc::new(AtomicUsize::new(0));
    let refused = tables.refused.clone();
    let count = diverted.clone();
    let divert: Divert = Arc::new(move |untimely| {
        count.store(untimely.len(), Relaxed);
        let runs = Vec::from_iter(batches.iter().flat_map(|batch| batch.runs.iter().map(move |run| (batch, run))));
        let record = |write: usize, row: usize| runs[write].0.record(runs[write].1.records[row]);
        refused::write(&refused, untimely.iter().map(|(write, row, why)| record(*write, *row).refused(why)), now)
    });
    committer.commit(offsets.encode(), writes, divert, defaults_as_of).await?;
    let diverted = diverted.load(Relaxed);
    context.rows.add(well_formed - diverted, malformed + diverted);
    Ok(())
}

impl SourceTables {
    fn of(inflow: &Inflow, catalog: &Catalog) -> Result<Self> {
        Ok(Self { rows: required_table(catalog, &inflow.table)?, refused: required_table(catalog, &inflow.refused)? })
    }

    /// Fails if `catalog` has other definitions of them, so that the source starts again with those.
    fn check_unaltered(&self, inflow: &Inflow, catalog: &Catalog) -> Result<()> {
        match Self::of(inflow, catalog)? == *self {
            true => Ok(()),
            false => Err(Error::new(Code::Unavailable, "its table has been altered")),
        }
    }
}

#[cfg(test)]
mod tests;
