//! Observes every node's calls to the blob store and the tick store, and checks each against that store's contract.
//!
//! What it has seen is also the log as if nothing had ever been deleted, against which the clients' records are checked.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_ir::Place;
use deltaflow_log::{Appended, BlobName, BlobStore, Log, TickIndex, TickStore};
use deltaflow_model::{Code, CommitTime, Result};
use parking_lot::Mutex;

use crate::machine::{Process, millis, true_time};

#[derive(Default)]
pub(crate) struct History(pub(crate) Mutex<Seen>);

#[derive(Default)]
pub(crate) struct Seen {
    /// Each tick that anyone was shown, and when that first happened.
    pub(crate) ticks: Vec<(Bytes, CommitTime)>,
    /// Each blob whose write was confirmed.
    blobs: BTreeMap<BlobName, Bytes>,
    deleted: BTreeSet<BlobName>,
    trimmed: TickIndex,
    /// The share of delicate moments at which a sequencer is stalled. Faults at random times would seldom hit them.
    pub(crate) ambushes: f64,
}

struct Watched {
    log: Log,
    history: Arc<History>,
    process: Arc<Process>,
}

impl History {
    pub(crate) fn watch(self: &Arc<Self>, log: Log, process: &Arc<Process>) -> Log {
        let watched = Arc::new(Watched { log, history: self.clone(), process: process.clone() });
        Log { blobs: watched.clone(), ticks: watched }
    }

    pub(crate) fn log(self: &Arc<Self>) -> Log {
        Log { blobs: self.clone(), ticks: self.clone() }
    }

    pub(crate) fn len(&self) -> TickIndex {
        self.0.lock().ticks.len() as TickIndex
    }

    /// The blobs that were confirmed, and that nobody has asked to delete.
    pub(crate) fn kept_blobs(&self) -> Vec<BlobName> {
        let seen = self.0.lock();
        seen.blobs.keys().filter(|name| !seen.deleted.contains(name)).cloned().collect()
    }

    pub(crate) fn first_kept_tick(&self) -> TickIndex {
        self.0.lock().trimmed
    }

    fn show(&self, from: TickIndex, ticks: &[Bytes]) {
        let shown = &mut self.0.lock().ticks;
        for (index, tick) in (from as usize..).zip(ticks) {
            assert!(index <= shown.len(), "tick {index} was shown before tick {}", shown.len());
            match shown.get(index) {
                Some((earlier, _)) => assert!(earlier == tick, "two different ticks were shown as tick {index}"),
                None => shown.push((tick.clone(), true_time())),
            }
        }
    }
}

impl Watched {
    async fn check_read<T: Debug>(
        &self,
        name: &BlobName,
        read: impl Future<Output = Result<Option<T>>>,
    ) -> Result<Option<T>> {
        let was_confirmed = self.history.0.lock().blobs.contains_key(name);
        let outcome = read.await;
        let is_lost = outcome.as_ref().map_or_else(|error| error.code == Code::Damaged, Option::is_none);
        let may_be_gone = !was_confirmed || self.history.0.lock().deleted.contains(name);
        assert!(!is_lost || may_be_gone, "{name} was confirmed and never deleted, but reads as {outcome:?}");
        outcome
    }

    fn ambush(&self) {
        if fastrand::f64() < self.history.0.lock().ambushes {
            self.process.machine.ailments.lock().stalled.extend(millis(..12_000));
        }
    }
}

#[async_trait]
impl BlobStore for Watched {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        self.log.blobs.put(name, bytes.clone()).await?;
        self.history.0.lock().blobs.insert(name.clone(), bytes);
        if name.as_str().ends_with(".manifest") {
            self.ambush();
        }
        Ok(())
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        self.check_read(name, self.log.blobs.get(name)).await
    }

    async fn get_shares(&self, segment: &BlobName, place: Place) -> Result<Option<Vec<Bytes>>> {
        self.check_read(segment, self.log.blobs.get_shares(segment, place)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        if folder != "segments" {
            self.ambush();
        }
        self.log.blobs.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.history.0.lock().deleted.extend(names.iter().cloned());
        self.log.blobs.delete(names).await
    }
}

#[async_trait]
impl TickStore for Watched {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        let outcome = self.log.ticks.append(index, tick.clone()).await?;
        if outcome == Appended::Won {
            self.history.show(index, &[tick]);
        }
        Ok(outcome)
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        let outcome = self.log.ticks.read(from).await;
        match &outcome {
            Ok(ticks) => self.history.show(from, ticks),
            Err(error) if error.code == Code::HistoryGone => {
                assert!(from < self.history.first_kept_tick(), "tick {from} was never trimmed, but {error}");
            }
            Err(_) => {}
        }
        outcome
    }

    async fn head(&self) -> Result<TickIndex> {
        let shown = self.history.len();
        let head = self.log.ticks.head().await?;
        assert!(head >= shown, "the head is said to be {head}, after {shown} ticks were shown");
        Ok(head)
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        assert!(before < self.history.len(), "the last tick is never trimmed");
        let trimmed = self.history.first_kept_tick().max(before);
        self.history.0.lock().trimmed = trimmed;
        self.log.ticks.trim(before).await
    }
}

#[async_trait]
impl BlobStore for History {
    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        Ok(self.0.lock().blobs.get(name).cloned())
    }

    async fn put(&self, _: &BlobName, _: Bytes) -> Result<()> {
        unreachable!("history is only read")
    }

    async fn list(&self, _: &str) -> Result<Vec<BlobName>> {
        unreachable!("history has no garbage")
    }

    async fn delete(&self, _: &[BlobName]) -> Result<()> {
        unreachable!("history is only read")
    }
}

#[async_trait]
impl TickStore for History {
    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        if from >= self.len() {
            return std::future::pending().await;
        }
        Ok(self.0.lock().ticks[from as usize..].iter().take(64).map(|(tick, _)| tick.clone()).collect())
    }

    async fn head(&self) -> Result<TickIndex> {
        Ok(self.len())
    }

    async fn append(&self, _: TickIndex, _: Bytes) -> Result<Appended> {
        unreachable!("history is only read")
    }

    async fn trim(&self, _: TickIndex) -> Result<()> {
        unreachable!("history is only read")
    }
}
