//! The place of a continuous backup in memory, which can be slow and can fail.

use std::collections::BTreeMap;
use std::sync::Mutex;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::Error;
use futures::FutureExt;

use super::*;
use crate::{BackupSettings, BlobName, ContinuousBackup, TickPolicy};

/// The clock at every recovery.
pub(super) const RECOVERED_AT: CommitTime = CommitTime(START.0 + 86_400_000);

#[derive(Clone, Default)]
pub(super) struct FaultyPlace(Arc<Mutex<PlaceState>>);

#[derive(Default)]
struct PlaceState {
    blobs: BTreeMap<BlobName, Bytes>,
    /// The blobs after some of the changes while a purge was yet to be erased.
    while_erasing: Vec<BTreeMap<BlobName, Bytes>>,
    refuses: bool,
    delay: Duration,
    /// Decides which calls fail, and how long each takes.
    random: Option<fastrand::Rng>,
}

impl FaultyPlace {
    pub(super) fn serve(&self, log: Log, clock: Arc<dyn Clock>, keep: Duration, max_lag: Option<Duration>) -> Server {
        let place = self.clone();
        let open = move || {
            let place = place.clone();
            async move { place.call().await.map(|()| Arc::new(place) as Arc<dyn BlobStore>) }.boxed()
        };
        let settings = BackupSettings { name: "memory".into(), open: Arc::new(open), keep, max_lag };
        let sequencer =
            Sequencer::with_backup(TickPolicy::default(), usize::MAX, log.clone(), clock, 0, Some(settings));
        Server { writer: Writer::start(log.clone(), sequencer.link()), log, sequencer }
    }

    pub(super) fn fail_some(&self, seed: u64) {
        self.0.lock().unwrap().random = Some(fastrand::Rng::with_seed(seed));
    }

    pub(super) fn refuse(&self, refuses: bool) {
        self.0.lock().unwrap().refuses = refuses;
    }

    pub(super) fn delay(&self, delay: Duration) {
        self.0.lock().unwrap().delay = delay;
    }

    /// What a disaster would leave now.
    pub(super) async fn copy(&self) -> Memory {
        in_memory(&self.0.lock().unwrap().blobs)
    }

    pub(super) fn some_states_while_erasing(&self, random: &mut fastrand::Rng) -> Vec<Memory> {
        let states = &self.0.lock().unwrap().while_erasing;
        assert!(states.len() > 20, "{}", states.len());
        random.choose_multiple(states, 10).into_iter().map(in_memory).collect()
    }

    pub(super) fn is_erasing(&self) -> bool {
        self.0.lock().unwrap().is_erasing()
    }

    async fn call(&self) -> Result<()> {
        let (delay, fails) = {
            let state = &mut *self.0.lock().unwrap();
            let drawn = state.random.as_mut().map(|random| (random.u64(0..300), random.u8(0..8) == 0));
            let (millis, fails) = drawn.unwrap_or_default();
            (state.delay + Duration::from_millis(millis), fails || state.refuses)
        };
        sleep(delay).await;
        if fails { Err(Error::new(Code::Unavailable, "status 503")) } else { Ok(()) }
    }

    /// Makes a change that may fail before or after it has taken effect.
    async fn change(&self, change: impl FnOnce(&mut BTreeMap<BlobName, Bytes>)) -> Result<()> {
        self.call().await?;
        let state = &mut *self.0.lock().unwrap();
        change(&mut state.blobs);
        if state.random.as_mut().is_some_and(|random| random.u8(0..5) == 0) && state.is_erasing() {
            state.while_erasing.push(state.blobs.clone());
        }
        let is_lost = state.random.as_mut().is_some_and(|random| random.u8(0..16) == 0);
        if is_lost { Err(Error::new(Code::Unavailable, "the answer was lost")) } else { Ok(()) }
    }
}

impl PlaceState {
    fn is_erasing(&self) -> bool {
        self.blobs.keys().any(|blob| matches!(blob.extension(), "purge" | "keys"))
    }
}

#[async_trait]
impl BlobStore for FaultyPlace {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        self.change(|blobs| drop(blobs.insert(name.clone(), bytes))).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        self.call().await.map(|()| self.0.lock().unwrap().blobs.get(name).cloned())
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.call().await?;
        Ok(self.0.lock().unwrap().blobs.keys().filter(|blob| blob.as_str().starts_with(folder)).cloned().collect())
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.change(|blobs| blobs.retain(|blob, _| !names.contains(blob))).await
    }
}

fn in_memory(blobs: &BTreeMap<BlobName, Bytes>) -> Memory {
    let memory = Memory::default();
    blobs.iter().for_each(|(name, bytes)| memory.put(name, bytes.clone()).now_or_never().unwrap().unwrap());
    memory
}

pub(super) async fn copy_of(place: &Memory, survives: impl Fn(&BlobName) -> bool) -> Memory {
    let copy = Memory::default();
    for blob in place.names("").into_iter().filter(survives) {
        copy.put(&blob, place.get(&blob).await.unwrap().unwrap()).await.unwrap();
    }
    copy
}

pub(super) async fn open(place: &Memory) -> ContinuousBackup {
    ContinuousBackup::open(Arc::new(place.clone())).await.unwrap()
}

pub(super) async fn end_of(place: &Memory) -> CommitTime {
    open(place).await.end().await.unwrap().unwrap()
}

pub(super) async fn recover(place: &Memory, time: Option<CommitTime>, keeps_tokens: bool) -> Result<Log> {
    let log = Memory::default().log();
    log.recover(&open(place).await, time, &*RuntimeClock::from(RECOVERED_AT), keeps_tokens).await.map(|_| log)
}
