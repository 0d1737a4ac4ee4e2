//! Brings an empty engine to a position in the log: from a checkpoint if one will do, or else from the log's tables.

use std::io;
use std::sync::Arc;

use deltaflow_dataflow::{Command, Opening, WorkerState};
use deltaflow_log::{Base, Position, Progress, Writer};
use deltaflow_model::{CommitTime, Result};
use deltaflow_plan::{Build, Migration, Planner};

use super::checkpoints::keep_log_for;
use super::publisher::Publisher;
use super::{Process, build};
use crate::Host;
use crate::checkpoint::{CheckpointId, Head, Incarnation, Ledger, Loading, Part, PartId, Pieces};
use crate::feed::News;
use crate::post::Kept;
use crate::threads::blocking;

/// How many batches of the tables' rows may be in flight.
const BATCHES_IN_FLIGHT: u64 = 8;

/// What a process starts with. The default is nothing.
#[derive(Default)]
pub(crate) struct Restored {
    pub(crate) part: Part,
    pub(crate) ledger: Ledger,
    /// Holds on to the ticks that follow the part, if it is the first process's.
    pub(super) progress: Option<Progress>,
}

/// Where a cell stands once it is open.
pub(super) struct Opened {
    pub(super) position: Position,
    pub(super) planner: Arc<Planner>,
    pub(super) build: Build,
}

/// Loads what one `process` of a `cell` needs of a checkpoint. An error says why that must be passed over.
pub(crate) async fn restore<Fetch: Future<Output = io::Result<Pieces>>>(
    host: &Host,
    checkpoint: CheckpointId,
    cell: Incarnation,
    process: usize,
    pieces: impl Fn(PartId) -> Fetch,
) -> io::Result<Restored> {
    let Incarnation { processes, threads, .. } = checkpoint.by;
    let mut parts = Vec::new();
    for process in (process..processes).step_by(cell.processes) {
        let id = PartId { checkpoint, process };
        parts.push((process, load(host, id, pieces(id).await?).await?));
    }
    if checkpoint.by.is_shaped_like(cell) {
        return Ok(parts.remove(0).1);
    }
    let states = parts.iter_mut().flat_map(|(process, old)| (*process * threads..).zip(old.part.workers.drain(..)));
    let workers = WorkerState::inherit(states.collect(), processes * threads, cell.threads);
    let Restored { part, progress, .. } = parts.into_iter().next().map(|(_, first)| first).unwrap_or_default();
    Ok(Restored { part: Part { workers, ..part }, ledger: Ledger::default(), progress })
}

async fn load(host: &Host, id: PartId, pieces: Pieces) -> io::Result<Restored> {
    let loading = Loading::begin(pieces, id).await?;
    let progress = match loading.origin() {
        Some((place, ..)) if place != host.place => return Err(io::Error::other(format!("it is of {place:?}"))),
        Some((_, build, position)) => Some(hold_log(host, build, position.clone()).await?),
        None => None,
    };
    let (part, ledger) = loading.finish(host.memory.clone(), host.folder.clone()).await?;
    Ok(Restored { part, ledger, progress })
}

/// Makes sure that the log goes on from `position`, and will still do so when the loading is done.
async fn hold_log(host: &Host, build: Build, position: Position) -> io::Result<Progress> {
    if !host.place.is_whole() && build::latest(&Writer::start(host.log.clone(), host.link.clone())).await != build {
        return Err(io::Error::other("the cells have started again since it was taken"));
    }
    let progress = Progress::start(host.link.clone(), host.place.cell);
    keep_log_for(&position, &progress);
    match host.log.contains(&position).await.map_err(io::Error::other)? {
        true => Ok(progress),
        false => Err(io::Error::other("it was taken from another log")),
    }
}

pub(super) async fn open(
    head: Option<Head>,
    host: &Host,
    writer: &Writer,
    progress: &Progress,
    process: &mut Process,
    publisher: &Publisher,
) -> Result<Opened> {
    let opening = if head.is_some() { Opening::Changes } else { Opening::Content };
    let (opened, views) = match head {
        Some(Head { build, position, views, letters, .. }) => {
            publisher.post.open(build, process.inbox(), letters, position.time.next());
            publisher.post.note_saved(position.time);
            (Opened { planner: plan(&position).await, position, build }, views)
        }
        None => {
            let (build, base) = match host.place.is_whole() {
                true => (Build::default(), host.log.base().await?),
                false => build::join(host, writer, progress).await?,
            };
            progress.keep_from(base.position.next);
            publisher.post.open(build, process.inbox(), Kept::default(), base.position.time);
            let (position, planner) = (base.position.clone(), plan(&base.position).await);
            load_tables(base, planner.everything(), process, publisher).await?;
            (Opened { position, planner, build }, Vec::new())
        }
    };
    publisher.list(opened.position.time, &opened.position.catalog);
    let listed = publisher.feed.listing().views;
    for (id, history) in views {
        if let Some(view) = listed.get(&id) {
            view.hear(News::Whole(history));
        }
    }
    process.send(Command::Tick { time: opened.position.time, batches: Vec::new() });
    publisher.migrate(opened.planner.everything(), opening).into_iter().for_each(|command| process.send(command));
    publisher.feed.pulse();
    Ok(opened)
}

async fn plan(position: &Position) -> Arc<Planner> {
    let catalog = position.catalog.clone();
    blocking(move || {
        let mut planner = Planner::default();
        planner.follow(&catalog);
        Arc::new(planner)
    })
    .await
}

/// Fills the tables at made-up times, long before the base's own, which no view is there to see.
async fn load_tables(mut base: Base, plans: Migration, process: &mut Process, publisher: &Publisher) -> Result<()> {
    if plans.tables.is_empty() {
        return Ok(());
    }
    tracing::info!("building the views from the log's tables as of {}", base.position.time);
    let (mut time, mut applied) = (CommitTime::default(), publisher.applied.clone());
    process.send(Command::Tick { time, batches: Vec::new() });
    process.send(Command::Install { graph: plans.graph, tables: plans.tables, views: Vec::new() });
    while let Some(batch) = base.next().await? {
        time = time.next();
        process.send(Command::Tick { time, batches: vec![batch] });
        tokio::select! {
            _ = applied.wait_for(|applied| applied.0 + BATCHES_IN_FLIGHT > time.0) => {}
            error = process.failed() => return Err(error),
        }
    }
    Ok(())
}
