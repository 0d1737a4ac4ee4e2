//! Forms a replica out of several workers' processes, as its leader or as an invited member.

use std::io;
use std::time::{Duration, Instant};

use deltaflow_dataflow::STATE_VERSION;
use deltaflow_dataflow::Shape;
use deltaflow_log::Writer;
use deltaflow_model::{Code, Error};
use deltaflow_wire::Replies;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::mesh::MeshFailure;
use super::recovery::{self, SkippedCheckpoints};
use super::{LeaderActions, WorkerNode, catching_up, fetching, mesh};
use crate::WorkerAddress;
use crate::checkpoint::{CheckpointChoice, Incarnation, PartId, nonce};
use crate::exchange_client::{self, MessagesLost};
use crate::protocol::{MemberReport, ReplicaConfig, RestoreFailure, WorkerProtocol, WorkerRequest, WorkerResponse};
use crate::replica::{
    Condition, PartOutcome, Process, Replica, Restored, STATS_EVERY, head, partial_checkpoints, restore,
};
use crate::stats::Usage;

/// How long a worker that has resigned waits before it forms a replica again. A spare, if there is one, takes its place
/// in a fraction of that time.
const REST_AFTER_RESIGNING: Duration = Duration::from_secs(10);
/// How long the other replica has to say how it is doing. One that takes longer is in no state to serve a view.
const CONDITION_TIMEOUT: Duration = Duration::from_secs(1);

/// The reason why a replica ended, or never started.
pub(super) enum Ending {
    /// A member that was invited only to fetch its part has done so.
    Fetched,
    CannotRestore(RestoreFailure),
    /// The process `from` cannot connect to the process `to`.
    CannotReach {
        from: usize,
        to: usize,
    },
    Failed(Error),
}

impl Ending {
    pub(super) fn cannot_restore(
        CheckpointChoice { checkpoint, sources }: &CheckpointChoice,
        error: &io::Error,
    ) -> Self {
        let reason = format!("{checkpoint}, held by {sources:?}: {error}");
        Self::CannotRestore(RestoreFailure { reason, obstacle: error.kind().into() })
    }
}

/// Forms a replica of `members` and leads it. Returns the reason why it ended.
pub(super) async fn form(node: &WorkerNode, members: Vec<usize>, skipped: &mut SkippedCheckpoints) -> Error {
    // The health readings may still be those of a replica in which this worker was a member.
    *node.health.lock() = Default::default();
    let writer = node.writer();
    let ending = tokio::select! {
        ending = lead(node, members, skipped, &writer) => ending,
        never = watch_log(node, &writer) => never,
    };
    if ending.code == Code::Overloaded {
        // The worker keeps its slot while it waits, so that the others do not choose it as a leader or a member.
        tracing::warn!("{ending}");
        drop(writer);
        node.stop_following_log();
        node.step_down();
        sleep(REST_AFTER_RESIGNING).await;
    }
    ending
}

/// Keeps noting whether the log's stores and sequencers answer. This is watched apart from the replica, which may wait for anything.
async fn watch_log(node: &WorkerNode, writer: &Writer) -> Error {
    loop {
        node.health.lock().seeks_log_since.get_or_insert_with(Instant::now);
        head(writer).await;
        if !node.host.link.is_cut_off() {
            node.health.lock().seeks_log_since = None;
        }
        sleep(STATS_EVERY).await;
    }
}

async fn lead(node: &WorkerNode, members: Vec<usize>, skipped: &mut SkippedCheckpoints, writer: &Writer) -> Error {
    let shard = node.shard();
    if members.iter().any(|&member| member >= shard.len()) {
        return Error::new(Code::Cancelled, "workers have been removed");
    }
    let (replica, mut runner) = Replica::new(&node.host, node.health.clone());
    node.leading.send_replace(Some((replica.clone(), members.clone())));
    let incarnation = Incarnation::new(members.len(), node.topology.borrow().threads);
    let start_from = match recovery::choose_start(node, writer, incarnation, &shard, &members, skipped).await {
        Ok(start_from) => start_from,
        Err(error) => return error,
    };
    node.health.lock().awaits_checkpoint = false;
    let mut config = ReplicaConfig { incarnation, shard, members, start_from, partial: None, only_fetches: false };
    let fetching = match fetching::fetch_until_recent(node, &mut config, skipped).await {
        Ok(fetching) => fetching,
        Err(ending) => return note_ending(node, &config, skipped, ending),
    };
    let from = config.start_from.as_ref().map(|choice| choice.checkpoint.time);
    config.partial = partial_checkpoints::choose(&node.host, incarnation, from.unwrap_or_default()).await;
    match &config.start_from {
        Some(CheckpointChoice { checkpoint, sources }) => {
            tracing::info!(members = ?config.members, ?sources, "forming a replica from {checkpoint}");
        }
        None => tracing::info!(members = ?config.members, "forming a replica from the log's tables"),
    }

    // Invite the other members while this process loads its own state. Losing any of them ends the replica.
    let note_part = runner.note_part.clone();
    let mut member_streams: FuturesUnordered<_> =
        (1..incarnation.processes).map(|process| invite(node, &config, process, &note_part)).collect();
    let others = || conditions(node, node.shard()).boxed();
    let leading = async {
        match take_place(node, &config, 0).await {
            Ok((shape, restored)) => Ending::Failed(
                runner.lead(&node.host, writer.clone(), incarnation, shape, restored, Some(&others)).await,
            ),
            Err(ending) => ending,
        }
    };
    let ending = tokio::select! {
        ending = leading => ending,
        Some(ending) = member_streams.next() => ending,
        time = catching_up::until_shortcut(node, writer, &mut skipped.shortcuts, from, fetching) => {
            skipped.wanted_from = Some(time);
            return Error::new(Code::Cancelled, "it will catch up sooner from the other replica's checkpoint");
        }
        MessagesLost { shard, after } = exchange_client::collect(&replica, &node.topology) => {
            skipped.messages_lost_after = Some(after);
            if config.start_from.is_none() {
                skipped.unjoinable = Some(replica.exchange.build().await);
            }
            return Error::new(Code::HistoryGone, format!("shard {shard} no longer has its exchange messages after {after}"));
        }
    };
    note_ending(node, &config, skipped, ending)
}

/// Remembers what the next attempt must avoid, and returns the error that this one ends with.
fn note_ending(node: &WorkerNode, config: &ReplicaConfig, skipped: &mut SkippedCheckpoints, ending: Ending) -> Error {
    match ending {
        Ending::Failed(error) => error,
        Ending::Fetched => Error::new(Code::Unavailable, "a member has left"),
        Ending::CannotReach { from, to } => {
            // Either may be at fault, so chance decides which is left out. If the other was, the next attempt shows it.
            let reason = format!("{} cannot reach {}", config.member(from).name, config.member(to).name);
            match [from, to][nonce() as usize % 2] {
                0 => return Error::new(Code::Overloaded, format!("this replica resigns, since {reason}")),
                process => node.slot_assignment.pass_over(config.members[process]),
            }
            Error::new(Code::Unavailable, reason)
        }
        Ending::CannotRestore(RestoreFailure { reason, obstacle }) => {
            config.start_from.as_ref().inspect(|choice| skipped.note_failure(choice.checkpoint, obstacle));
            Error::new(Code::Unavailable, format!("skipping a checkpoint: {reason}"))
        }
    }
}

/// The condition of each other replica whose leader is among `workers` and answers in time.
pub(super) async fn conditions(node: &WorkerNode, workers: Vec<WorkerAddress>) -> Vec<Condition> {
    let ask = async |worker: WorkerAddress| match timeout(
        CONDITION_TIMEOUT,
        node.peer(&worker).call(&WorkerRequest::Condition),
    )
    .await
    {
        Ok(Ok(WorkerResponse::Condition(condition))) => Some(condition),
        _ => None,
    };
    let others = workers.into_iter().filter(|worker| worker.name != node.name);
    futures::future::join_all(others.map(ask)).await.into_iter().flatten().collect()
}

/// Runs as `process` of a replica that another worker leads, until the replica fails or the leader disconnects.
pub(super) async fn join(node: &WorkerNode, config: ReplicaConfig, process: usize, replies: Replies<WorkerProtocol>) {
    let Some(_slot) = node.slot_assignment.take_slot() else { return };
    let purpose = if config.only_fetches { "fetching a checkpoint for" } else { "joining" };
    tracing::info!(members = ?config.members, process, "{purpose} a replica");
    node.stop_following_log();
    *node.health.lock() = Default::default();
    let watch_disk = async {
        let mut hangs = false;
        loop {
            sleep(STATS_EVERY).await;
            if hangs != node.host.folder.disk.is_hung() {
                hangs = !hangs;
                replies.send(&WorkerResponse::MemberReport(MemberReport::DiskHangs(hangs))).await.ok();
            }
        }
    };
    tokio::select! {
        () = assist(node, config, process, &replies) => {}
        () = watch_disk => {}
    }
}

async fn assist(node: &WorkerNode, config: ReplicaConfig, index: usize, replies: &Replies<WorkerProtocol>) {
    let tell = async |reports| replies.send(&WorkerResponse::MemberReport(reports)).await.is_ok();
    let place = match config.only_fetches {
        true => fetching::fetch_part(node, &config, index).await.and(Err(Ending::Fetched)),
        false => take_place(node, &config, index).await,
    };
    let (shape, restored) = match place {
        Ok(place) => place,
        Err(Ending::Fetched) => {
            tell(MemberReport::Fetched).await;
            return;
        }
        Err(Ending::CannotRestore(failure)) => {
            tell(MemberReport::CannotRestore(failure)).await;
            return;
        }
        Err(Ending::CannotReach { to, .. }) => {
            tell(MemberReport::CannotReach(to)).await;
            return;
        }
        Err(Ending::Failed(error)) => return tracing::warn!("cannot join the replica: {error}"),
    };
    let _clearing = restored.clear_the_way(&node.host).await;
    let Restored { part, ledger, .. } = restored;
    let (process, saver) =
        Process::start(&node.host, config.incarnation, shape, part.workers, ledger, &node.health, drop);
    let partial_saver = saver.for_partial_checkpoints(config.start_from.is_some());
    if let Some(checkpoint) = config.partial {
        let states = partial_checkpoints::load_states(&node.host, PartId::partial(checkpoint, index)).await;
        tell(MemberReport::PartialLoaded(states.map(|states| process.stage(states)).is_some())).await;
    }
    let (note_part, mut parts) = mpsc::channel(1);
    let report = |outcome| match outcome {
        PartOutcome::Saved => MemberReport::PartSaved,
        PartOutcome::Failed => MemberReport::PartFailed,
        PartOutcome::Abandoned => MemberReport::PartAbandoned,
    };
    tokio::select! {
        error = process.assist(saver, note_part) => tracing::warn!("the replica has ended: {error}"),
        never = partial_saver.assist() => match never {},
        () = async { while let Some(outcome) = parts.recv().await && tell(report(outcome)).await {} } => {}
        () = async { while tell(MemberReport::Usage(usage(node))).await { sleep(STATS_EVERY).await } } => {}
    }
}

fn usage(node: &WorkerNode) -> Usage {
    node.host.usage(&node.health.lock().workers)
}

/// Invites the member that is to run `process`, and records its reports. Returns when that member is lost, or done.
pub(super) async fn invite(
    node: &WorkerNode,
    config: &ReplicaConfig,
    process: usize,
    note_part: &mpsc::UnboundedSender<PartOutcome>,
) -> Ending {
    let worker = config.member(process);
    let name = &worker.name;
    let lost = |how: String| Ending::Failed(Error::new(Code::Unavailable, format!("lost {name}: {how}")));
    let invitation = WorkerRequest::Join { config: config.clone(), process, state_version: STATE_VERSION };
    let mut reports = match node.peer(worker).stream(&invitation).await {
        Ok(reports) => reports,
        Err(error) => return lost(error.to_string()),
    };
    if config.partial.is_none() && !config.only_fetches {
        node.health.lock().members_partial.push(None);
    }
    loop {
        match reports.next().await {
            Ok(Some(WorkerResponse::MemberReport(MemberReport::PartialLoaded(is_loaded)))) => {
                node.health.lock().members_partial.push(config.partial.filter(|_| is_loaded))
            }
            Ok(Some(WorkerResponse::MemberReport(MemberReport::Fetched))) => {
                // The member has freed its slot for the next invitation by the time that the stream ends.
                while let Ok(Some(_)) = reports.next().await {}
                return Ending::Fetched;
            }
            Ok(Some(WorkerResponse::MemberReport(MemberReport::PartSaved))) => _ = note_part.send(PartOutcome::Saved),
            Ok(Some(WorkerResponse::MemberReport(MemberReport::PartFailed))) => _ = note_part.send(PartOutcome::Failed),
            Ok(Some(WorkerResponse::MemberReport(MemberReport::PartAbandoned))) => {
                _ = note_part.send(PartOutcome::Abandoned)
            }
            Ok(Some(WorkerResponse::MemberReport(MemberReport::Usage(usage)))) => {
                drop(node.health.lock().members.insert(process, usage))
            }
            Ok(Some(WorkerResponse::MemberReport(MemberReport::CannotRestore(failure)))) => {
                return Ending::CannotRestore(failure);
            }
            Ok(Some(WorkerResponse::MemberReport(MemberReport::CannotReach(to)))) if to < process => {
                return Ending::CannotReach { from: process, to };
            }
            Ok(Some(WorkerResponse::MemberReport(MemberReport::DiskHangs(hangs)))) => {
                let hung_members = &mut node.health.lock().hung_members;
                _ = if hangs { hung_members.insert(process) } else { hung_members.remove(&process) };
            }
            Ok(_) => return lost("it left, or is in another replica".into()),
            Err(error) => return lost(error.to_string()),
        }
    }
}

/// Loads this process's state, and then connects it to the others, which waits for them to have loaded theirs.
async fn take_place(node: &WorkerNode, config: &ReplicaConfig, process: usize) -> Result<(Shape, Restored), Ending> {
    let restored = match &config.start_from {
        None => {
            let mut empty = Restored::default();
            if process == 0 && node.host.place.is_whole() && node.host.is_serving() {
                empty.ends_an_outage = !conditions(node, node.shard()).await.iter().any(|other| other.is_current);
            }
            empty
        }
        Some(choice @ CheckpointChoice { checkpoint, sources }) => {
            let download = |part: PartId| recovery::download(node, &config.shard[sources[part.process]], part);
            let writer = || node.writer();
            let restoring =
                restore(&node.host, *checkpoint, config.incarnation, process, &node.health, writer, download);
            restoring.await.map_err(|error| Ending::cannot_restore(choice, &error))?
        }
    };
    let peers = mesh::connect(node, config, process).await.map_err(|failure| match failure {
        MeshFailure::CannotReach(to) => Ending::CannotReach { from: process, to },
        MeshFailure::Io(error) => {
            Ending::Failed(Error::new(Code::Unavailable, format!("cannot connect the replica's processes: {error}")))
        }
    })?;
    let threads = config.incarnation.threads;
    Ok((Shape { process, peers, ..node.host.on_disk(move |host| host.shape(threads)).await }, restored))
}
