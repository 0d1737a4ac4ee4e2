//! Brings an empty engine to a position in the log: from a checkpoint if one will do, or else from the log's tables.

use std::io;
use std::sync::Arc;

use deltaflow_dataflow::Command;
use deltaflow_log::{Base, Log, Position, Progress};
use deltaflow_model::{CommitTime, Result};
use deltaflow_plan::{Migration, Planner};

use super::Process;
use super::checkpoints::keep_log_for;
use super::publisher::Publisher;
use crate::Host;
use crate::checkpoint::{Head, Ledger, Loading, Part, PartId, Pieces};
use crate::feed::News;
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

/// Loads a part of a checkpoint. An error says why the checkpoint must be passed over.
pub(crate) async fn restore(host: &Host, id: PartId, pieces: Pieces) -> io::Result<Restored> {
    let loading = Loading::begin(pieces, id).await?;
    let progress = match loading.position().cloned() {
        Some(position) => Some(hold_log(host, position).await?),
        None => None,
    };
    let (part, ledger) = loading.finish(host.memory.clone()).await?;
    Ok(Restored { part, ledger, progress })
}

/// Makes sure that the log goes on from `position`, and will still do so when the loading is done.
async fn hold_log(host: &Host, position: Position) -> io::Result<Progress> {
    let progress = Progress::start(host.link.clone(), 0);
    keep_log_for(&position, &progress);
    match host.log.contains(&position).await.map_err(io::Error::other)? {
        true => Ok(progress),
        false => Err(io::Error::other("it was taken from another log")),
    }
}

pub(super) async fn open(
    head: Option<Head>,
    log: &Log,
    progress: &Progress,
    process: &mut Process,
    publisher: &Publisher,
) -> Result<(Position, Arc<Planner>)> {
    let (position, planner, views) = match head {
        Some(Head { position, views }) => (position.clone(), plan(&position).await, views),
        None => {
            let base = log.base().await?;
            progress.keep_from(base.position.next);
            let (position, planner) = (base.position.clone(), plan(&base.position).await);
            load_tables(base, planner.everything(), process, publisher).await?;
            (position, planner, Vec::new())
        }
    };
    publisher.list(position.time, &position.catalog);
    let listed = publisher.feed.listing().views;
    for (id, history) in views {
        if let Some(view) = listed.get(&id) {
            view.hear(News::Whole(history));
        }
    }
    process.send(Command::Tick { time: position.time, batches: Vec::new() });
    publisher.migrate(planner.everything()).into_iter().for_each(|command| process.send(command));
    publisher.feed.pulse();
    Ok((position, planner))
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
