//! Brings an empty engine to a position in the log: from a checkpoint if one is usable, or else from the log's tables.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::Build;
use deltaflow_dataflow::{Command, HeldNodes, Install, Opening, WorkerState};
use deltaflow_ir::{Node, Place};
use deltaflow_log::{Base, Clock, Position, Progress, SystemClock, Writer};
use deltaflow_model::{CommitTime, Result};
use deltaflow_plan::Planner;
use tokio_util::task::AbortOnDropHandle;

use super::build;
use super::checkpoints::keep_log_for;
use super::lookahead::Lookahead;
use super::partial_checkpoints::{self, DeferredViews};
use super::process::Process;
use super::publisher::Publisher;
use super::replay_room::{LOOK_EVERY, ReplayRoom};
use crate::Host;
use crate::checkpoint::{
    CheckpointHead, CheckpointId, CheckpointLedger, CheckpointPart, Download, Incarnation, PartId, PartLoader,
};
use crate::exchange::OutboxSnapshot;
use crate::feed::ViewDelta;
use crate::stats::SharedHealth;
use crate::threads::blocking;

/// How many batches of the tables' rows may be in flight.
const BATCHES_IN_FLIGHT: u64 = 8;
/// How often a process that has kept unused checkpoints looks whether it needs their room. A rebuild takes far longer.
const CHECK_DISK_EVERY: Duration = Duration::from_millis(500);

/// The state that a process starts with, which is empty by default.
#[derive(Default)]
pub(crate) struct Restored {
    pub(crate) part: CheckpointPart,
    pub(crate) ledger: CheckpointLedger,
    /// Keeps the log from trimming the ticks that follow the checkpoint. Only the first process has it.
    pub(super) progress: Option<Progress>,
    /// Whether the views have stopped, so that gateways may lack their changes since the last checkpoints.
    pub(crate) ends_an_outage: bool,
}

impl Restored {
    /// If the process starts from no checkpoint, deletes those that it has, unless the disk has room for as much state again.
    /// Otherwise they stay until its own first checkpoint, which might never fit beside them, or until the disk fills.
    ///
    /// The process must hold the returned task for as long as it runs, and no longer, since the next may load them.
    #[must_use]
    pub(crate) async fn clear_the_way(&self, host: &Host) -> Option<AbortOnDropHandle<()>> {
        if !self.part.workers.is_empty() {
            return None;
        }
        let is_in_the_way =
            |host: &Host| has_less_room_than(host, 2 * host.folder.data_file_bytes().values().sum::<u64>());
        let clear = move |host: &Host| {
            host.folder.clear(|| is_in_the_way(host));
            host.folder.manifest_names()
        };
        let unused = host.on_disk(clear).await;
        Some(AbortOnDropHandle::new(tokio::spawn(clear_if_the_disk_fills(host.clone(), Arc::new(unused)))))
    }
}

/// Deletes the `unused` checkpoints if the disk fills while the folder has no others. The replay would otherwise wait
/// for ever for the room that they take.
async fn clear_if_the_disk_fills(host: Host, unused: Arc<BTreeSet<String>>) {
    let mut are_kept = !unused.is_empty();
    while are_kept {
        tokio::time::sleep(CHECK_DISK_EVERY).await;
        let unused = unused.clone();
        let clear = move |host: &Host| {
            host.folder.clear(|| has_less_room_than(host, 0) && host.folder.manifest_names() == *unused);
            host.folder.manifest_names() == *unused
        };
        are_kept = host.on_disk(clear).await;
    }
}

/// Whether the disk has less than so many `bytes` free, beyond its reserve.
fn has_less_room_than(host: &Host, bytes: u64) -> bool {
    host.memory.disk_space().is_some_and(|disk| disk.free_bytes < bytes + disk.reserve_bytes())
}

/// What a replica's views begin from.
pub(super) enum ReplicaOrigin {
    Checkpoint(Box<CheckpointHead>),
    Tables { ends_an_outage: bool },
}

/// The position and plans of a replica that is ready to read ticks.
pub(super) struct Opened {
    pub(super) position: Position,
    pub(super) planner: Arc<Planner>,
    pub(super) build: Build,
    pub(super) lookahead: Lookahead,
    pub(super) replay_room: ReplayRoom,
    pub(super) deferred: Option<DeferredViews>,
}

/// Loads what one `process` of a `replica` needs of a checkpoint. An error says why the checkpoint must be skipped.
///
/// `download` starts the transfer of a part that is on another node. Unless the state must be rescaled, the process's
/// own disk then holds all that it loaded, and `health` records that it has a checkpoint. Only the first process
/// asks for the `writer`.
pub(crate) async fn restore<Fetch: Future<Output = io::Result<Option<Download>>>>(
    host: &Host,
    checkpoint: CheckpointId,
    replica: Incarnation,
    process: usize,
    health: &SharedHealth,
    writer: impl Fn() -> Writer,
    download: impl Fn(PartId) -> Fetch,
) -> io::Result<Restored> {
    let Incarnation { processes, threads, .. } = checkpoint.by;
    let mut parts = Vec::new();
    // The old parts are divided among the new processes in turn. Of five parts and two processes, process 1 loads parts
    // 1 and 3.
    for process in (process..processes).step_by(replica.processes) {
        let id = PartId { checkpoint, process };
        parts.push((process, load(host, id, &writer, download(id).await?).await?));
    }
    if checkpoint.by.is_shaped_like(replica) {
        let age = SystemClock.now().map(|now| now.since(checkpoint.time)).unwrap_or_default();
        health.lock().checkpoint_taken = Instant::now().checked_sub(age);
        return Ok(parts.remove(0).1);
    }
    // The checkpoint has another shape, so the state is handed to the workers to redistribute.
    let states = parts.iter_mut().flat_map(|(process, old)| (*process * threads..).zip(old.part.workers.drain(..)));
    let workers = WorkerState::rescale(states.collect(), processes * threads, replica.threads);
    let Restored { part, progress, .. } = parts.into_iter().next().map(|(_, first)| first).unwrap_or_default();
    Ok(Restored {
        part: CheckpointPart { workers, ..part },
        ledger: CheckpointLedger::default(),
        progress,
        ends_an_outage: false,
    })
}

async fn load(
    host: &Host,
    id: PartId,
    writer: impl Fn() -> Writer,
    download: Option<Download>,
) -> io::Result<Restored> {
    let loading = PartLoader::begin(&host.folder, id, download).await?;
    let progress = check_origin(host, loading.origin(), writer).await?;
    let (part, ledger) = loading.finish(host.memory.clone()).await?;
    Ok(Restored { part, ledger, progress, ends_an_outage: false })
}

/// Copies a part to this node's disk without loading it. The log is kept for it for as long as a restart may take.
pub(crate) async fn fetch(host: &Host, id: PartId, writer: impl Fn() -> Writer, download: Download) -> io::Result<()> {
    let loading = PartLoader::begin(&host.folder, id, Some(download)).await?;
    let _progress = check_origin(host, loading.origin(), writer).await?;
    loading.store().await
}

/// Checks that this node could start from a part of this `origin`. If it is the first, the result retains the ticks that follow it.
async fn check_origin(
    host: &Host,
    origin: Option<(Place, usize, Build, &Position)>,
    writer: impl Fn() -> Writer,
) -> io::Result<Option<Progress>> {
    match origin {
        Some((place, ..)) if place != host.place => Err(io::Error::other(format!("it is of {place:?}"))),
        Some((_, pool, ..)) if pool != host.pool() => Err(io::Error::other("it is of another pool of workers")),
        Some((_, _, build, position)) => hold_log(host, &writer(), build, position.clone()).await.map(Some),
        None => Ok(None),
    }
}

/// Checks that the checkpoint at `position` belongs to this log and its latest build, and retains the ticks that follow
/// it.
async fn hold_log(host: &Host, writer: &Writer, build: Build, position: Position) -> io::Result<Progress> {
    let head = build::head(writer).await;
    let progress =
        (head.catalog.build(host.pool()) == build).then(|| Progress::start(host.link.clone(), host.place.shard));
    progress.iter().for_each(|progress| keep_log_for(&position, progress));
    if !host.log.vouches_for(&position, &head).await.map_err(io::Error::other)? {
        return Err(io::Error::other("it was taken from another log"));
    }
    progress.ok_or_else(|| io::Error::other("the replicas have started again since it was taken"))
}

/// Installs the views in the engine, starting from their `origin`.
pub(super) async fn open(
    origin: ReplicaOrigin,
    host: &Host,
    incarnation: Incarnation,
    writer: &Writer,
    progress: &Progress,
    process: &mut Process,
    publisher: &Publisher,
) -> Result<Opened> {
    let opening = if matches!(origin, ReplicaOrigin::Checkpoint(_)) { Opening::Changes } else { Opening::Content };
    let (mut opened, held, mut views) = match origin {
        ReplicaOrigin::Checkpoint(head) => {
            let CheckpointHead { build, position, views, messages, .. } = *head;
            let (opened, held) = plan(position, build, host, writer).await?;
            let position = &opened.position;
            publisher.exchange.open(build, process.inbox(), messages, position.time.next());
            publisher.exchange.note_saved(position.time);
            (opened, held, views)
        }
        ReplicaOrigin::Tables { ends_an_outage } => {
            let (build, base) = match host.place.is_whole() {
                true => build::begin_alone(host, writer, ends_an_outage).await?,
                false => build::join(host, writer, progress).await?,
            };
            progress.keep_from(base.position.next);
            publisher.exchange.open(build, process.inbox(), OutboxSnapshot::default(), base.position.time);
            let (mut opened, held) = plan(base.position.clone(), build, host, writer).await?;
            load_tables(base, host.place, &mut opened, writer, progress, process, publisher).await?;
            (opened, held, Vec::new())
        }
    };
    let mut migration = opened.planner.everything();
    opened.deferred = partial_checkpoints::load(host, process, incarnation, opened.build, opened.position.time).await;
    if let Some(deferred) = opened.deferred.as_mut().filter(|_| opening == Opening::Changes) {
        let (later, _) = plan(deferred.position.clone(), opened.build, host, writer).await?;
        deferred.keep_shared_state(&opened.planner, &later.planner);
    }
    if let Some(DeferredViews { histories, .. }) = &opened.deferred {
        migration.views.retain(|(id, _)| !histories.contains_key(id));
        views.retain(|(id, _)| !histories.contains_key(id));
    }
    // Give the feed the restored histories before the engine reports any changes to them.
    publisher.list(opened.position.time, &opened.position.catalog);
    let listed = publisher.feed.listing().views;
    for (id, history) in views {
        if let Some(view) = listed.get(&id).filter(|_| opened.planner.plan(id).is_some()) {
            view.apply(ViewDelta::Whole(history));
        }
    }
    process.send(Command::Tick { time: opened.position.time, batches: Vec::new() });
    opened.position.catalog.prepared_purges().iter().for_each(|purge| process.send(Command::Purge(purge.clone())));
    let install = Install { held: Some(held), opening, ..Install::default() };
    publisher.migrate(migration, install).into_iter().for_each(|command| process.send(command));
    let unerased = opened.position.catalog.recent_retractions(opened.position.time);
    unerased.for_each(|purge| process.send(Command::Purge(purge)));
    publisher.feed.pulse();
    Ok(opened)
}

/// Plans what exists at `position` and lasts until the head of the log. Fails if `build` is no longer the latest.
async fn plan(position: Position, build: Build, host: &Host, writer: &Writer) -> Result<(Opened, HeldNodes)> {
    let head = build::head(writer).await;
    if head.catalog.build(host.pool()) != build {
        return Err(build::superseded());
    }
    let purges = host.log.rebuilding_purges(&position, &head).await?;
    let replay_room = ReplayRoom::new(&host.memory, head.catalog.clone());
    let mut lookahead = Lookahead::new(head, host.place.sharding);
    lookahead.purges = purges;
    let plan = move || {
        let mut planner = Planner::default();
        let (_, held) = lookahead.follow(&mut planner, &position);
        (Opened { position, planner: Arc::new(planner), build, lookahead, replay_room, deferred: None }, held)
    };
    Ok(blocking(plan).await)
}

/// Loads the tables at artificial times near zero. No view is installed yet, so none sees those times.
async fn load_tables(
    mut base: Base,
    place: Place,
    opened: &mut Opened,
    writer: &Writer,
    progress: &Progress,
    process: &mut Process,
    publisher: &Publisher,
) -> Result<()> {
    let plans = opened.planner.everything();
    if plans.tables.is_empty() {
        return Ok(());
    }
    tracing::info!("building the views from the log's tables as of {}", base.position.time);
    for &node in &plans.tables {
        if let Node::Table(table) = plans.graph.node(node) {
            base.narrow(table, place);
        }
    }
    let mut time = CommitTime::default();
    let mut applied = publisher.applied.clone();
    process.send(Command::Tick { time, batches: Vec::new() });
    process.send(Install { graph: plans.graph, tables: plans.tables, ..Install::default() }.into());
    while let Some(batch) = base.next().await? {
        while !opened.replay_room.has_room(writer, process)? {
            // Gateways go by these figures when they decide whether a shorter retention must reload its table.
            process.note_stats();
            tokio::time::sleep(LOOK_EVERY).await;
        }
        time = time.next();
        progress.note_advance();
        let batches = opened.lookahead.without_purged_rows(&opened.position, vec![batch]).await;
        opened.replay_room.note_sent(&batches);
        process.send(Command::Tick { time, batches });
        tokio::select! {
            _ = applied.wait_for(|applied| applied.0 + BATCHES_IN_FLIGHT > time.0) => {}
            error = process.failed() => return Err(error),
        }
    }
    Ok(())
}
