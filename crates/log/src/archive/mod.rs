//! Keeps the log bounded: folds its rows into Parquet, saves its receipts, and deletes what that makes needless.
//!
//! Invariant: a fold only writes new blobs, and counts for nothing until a tick names its [`Manifest`]. A tick does so
//! only if the fold was built on the manifest before. So a kill at any instant leaves mere garbage, and of two
//! archivists that both think they are in charge, one just wastes its effort.

mod base;
mod duckdb;
mod manifest;
mod net;
mod parquet;
mod shelf;
mod sweep;
mod table_files;
mod tables;

use std::time::Duration;

use bytes::Bytes;
use deltaflow_model::{Code, Result};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{mpsc, watch};

pub use self::base::Base;
use self::manifest::MEMORY_FORMAT;
pub(crate) use self::manifest::Manifest;
use self::tables::Tables;
use crate::entry::Archive;
use crate::sequencer::Ledger;
use crate::tasks::{Task, offload, spawn};
use crate::{BlobName, Log, TickIndex};

pub(crate) const SNAPSHOTS: &str = "snapshots";
const TABLES: &str = "tables";

/// In running time. It is also about as much of the log as a starting sequencer or gateway has to read.
const FOLD_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Follows the log like any other reader, so nothing waits for it. Stops when dropped.
pub(crate) struct Archivist {
    pin: watch::Sender<Option<TickIndex>>,
    offers: mpsc::Receiver<Archive>,
    _task: Task,
}

impl Archivist {
    pub(crate) fn start(log: Log) -> Self {
        let (pin, pinned_from) = watch::channel(Some(0));
        let (offer, offers) = mpsc::channel(1);
        let folding = Folding { log, pinned_from, offer };
        let task = spawn(async move {
            loop {
                if let Err(error) = folding.run().await {
                    match error.code {
                        Code::Unavailable | Code::HistoryGone => tracing::info!("folding will be tried again: {error}"),
                        _ => tracing::error!("cannot fold the log, so it will grow: {error}"),
                    }
                    tokio::time::sleep(RETRY_AFTER).await;
                }
            }
        });
        Self { pin, offers, _task: task }
    }

    /// Says which is the first tick that a cell still needs.
    pub(crate) fn pin(&self, from: Option<TickIndex>) {
        self.pin.send_replace(from);
    }

    /// The next finished fold, for a tick to publish. Cancel safe.
    pub(crate) async fn offer(&mut self) -> Option<Archive> {
        self.offers.recv().await
    }
}

struct Folding {
    log: Log,
    pinned_from: watch::Receiver<Option<TickIndex>>,
    offer: mpsc::Sender<Archive>,
}

impl Folding {
    /// Builds on the last published fold, until one is published that we didn't make.
    async fn run(&self) -> Result<()> {
        let (mut published, mut ledger) = self.log.last_fold().await?;
        let mut offered: Option<Manifest> = None;
        let mut tables = Tables::new(self.log.clone(), &published);
        let mut ticks = self.log.fetched(ledger.position.next).boxed();
        sweep::sweep(&self.log, &published).await;

        while let Some(tick) = ticks.try_next().await? {
            tables.add(tick.batches, &ledger.position).await?;
            ledger.apply(&tick.entry, &tick.headers);
            if tick.entry.archive.generation > published.generation {
                let Some(ours) = offered.take().filter(|ours| ours.name == tick.entry.archive.manifest) else { break };
                published = ours;
                sweep::sweep(&self.log, &published).await;
            }
            if offered.is_none() && ledger.position.running >= published.position.running + FOLD_EVERY {
                let manifest;
                (manifest, ledger) = self.fold(&published, &mut tables, ledger).await?;
                self.offer.send(manifest.archive()).await.ok();
                offered = Some(manifest);
            }
        }
        Ok(())
    }

    /// Saves the tables and the ledger, which is lent to another thread meanwhile.
    async fn fold(&self, parent: &Manifest, tables: &mut Tables, ledger: Ledger) -> Result<(Manifest, Ledger)> {
        let generation = parent.generation + 1;
        let save = |extension, bytes: Bytes| {
            self.log.put(BlobName::new(&format!("{SNAPSHOTS}/{generation:010}"), extension, &bytes), bytes)
        };
        let files = tables.finish(&ledger.position).await?;
        let (memory, ledger) = offload(move || (MEMORY_FORMAT.encode(&ledger.memory), ledger)).await;
        let memory = save("receipts", memory).await?;
        let script = save("sql", duckdb::script(&files, &ledger.position).into()).await?;

        let pinned_from = *self.pinned_from.borrow();
        let mut manifest = parent.succeed(ledger.position.clone(), files, memory, script, pinned_from);
        manifest.name = Some(save("manifest", manifest.encode()).await?);
        Ok((manifest, ledger))
    }
}
