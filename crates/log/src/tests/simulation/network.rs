//! One machine's unreliable view of the stores and the sequencers.
//!
//! It does everything that their contracts allow: a call may be slow before or after it takes effect, may fail after it
//! has, and may take effect after its caller has died. A message may be lost, repeated or overtaken.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, Error, Result};
use fastrand::Rng;
use tokio::time::{Instant, sleep, sleep_until};

use crate::tests::memory::Memory;
use crate::{Appended, BlobName, BlobStore, Link, Log, TickIndex, TickStore};

/// The links to whichever sequencers are running.
pub(super) type Sequencers = Arc<Mutex<Vec<Option<Link>>>>;

#[derive(Clone)]
pub(super) struct Machine {
    stores: Memory,
    weather: Arc<Mutex<Weather>>,
}

struct Weather {
    random: Rng,
    /// The share of calls and messages that go wrong.
    trouble: f64,
    /// The share of delicate moments that are struck.
    ambushes: f64,
    /// Until then nothing gets in or out, as in a pause or a partition.
    stalled_until: Instant,
}

impl Machine {
    pub(super) fn new(stores: Memory, random: Rng) -> Self {
        Self {
            stores,
            weather: Arc::new(Mutex::new(Weather {
                random,
                trouble: 0.0,
                ambushes: 0.0,
                stalled_until: Instant::now(),
            })),
        }
    }

    pub(super) fn log(&self) -> Log {
        Log { blobs: Arc::new(self.clone()), ticks: Arc::new(self.clone()) }
    }

    pub(super) fn link(&self, sequencers: &Sequencers) -> Link {
        let ((link, mut messages), machine, sequencers) = (Link::local(), self.clone(), sequencers.clone());
        tokio::spawn(async move {
            while let Some(message) = messages.recv().await {
                for sequencer in sequencers.lock().unwrap().iter().flatten() {
                    for _ in 0..1 + u8::from(machine.goes_wrong()) - u8::from(machine.goes_wrong()) {
                        let (sequencer, message) = (sequencer.clone(), message.clone());
                        machine.later(async move { sequencer.send(&message) });
                    }
                }
            }
        });
        link
    }

    pub(super) fn set_trouble(&self, trouble: f64) {
        self.weather.lock().unwrap().trouble = trouble;
    }

    pub(super) fn set_ambushes(&self, share: f64) {
        self.weather.lock().unwrap().ambushes = share;
    }

    pub(super) fn stall(&self, span: Duration) {
        self.weather.lock().unwrap().stalled_until = Instant::now() + span;
    }

    fn goes_wrong(&self) -> bool {
        let mut weather = self.weather.lock().unwrap();
        weather.random.f64() < weather.trouble
    }

    async fn travel(&self) {
        let longest_ms = if self.goes_wrong() { 300 } else { 3 };
        let delay_ms = self.weather.lock().unwrap().random.u64(1..=longest_ms);
        sleep(Duration::from_millis(delay_ms)).await;
        let stalled_until = self.weather.lock().unwrap().stalled_until;
        sleep_until(stalled_until).await;
    }

    fn later(&self, effect: impl Future<Output: Send> + Send + 'static) {
        let machine = self.clone();
        tokio::spawn(async move {
            machine.travel().await;
            effect.await;
        });
    }

    async fn ask<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.travel().await;
        let outcome = call.await;
        self.travel().await;
        if self.goes_wrong() { Err(unavailable()) } else { outcome }
    }

    /// Once sent, it goes ahead whatever becomes of the caller.
    async fn change<T: Send + 'static>(&self, call: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
        if self.goes_wrong() {
            return Err(unavailable());
        }
        let (machine, gives_up) = (self.clone(), self.goes_wrong());
        let sent = tokio::spawn(async move { machine.ask(call).await });
        if gives_up { Err(unavailable()) } else { sent.await.unwrap() }
    }

    /// Now and then stalls the machine at a delicate moment, which faults at random times would seldom hit.
    fn ambush(&self) {
        let mut weather = self.weather.lock().unwrap();
        if weather.random.f64() < weather.ambushes {
            weather.stalled_until = Instant::now() + Duration::from_millis(weather.random.u64(..12_000));
        }
    }
}

#[async_trait]
impl BlobStore for Machine {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        let (stores, blob) = (self.stores.clone(), name.clone());
        self.change(async move { stores.put(&blob, bytes).await }).await?;
        if name.extension() == crate::archive::MANIFEST_EXTENSION {
            self.ambush();
        }
        Ok(())
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        self.ask(self.stores.get(name)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        if folder != crate::segment::FOLDER {
            self.ambush();
        }
        self.ask(self.stores.list(folder)).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        let (stores, names) = (self.stores.clone(), names.to_vec());
        self.change(async move { stores.delete(&names).await }).await
    }
}

#[async_trait]
impl TickStore for Machine {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        let stores = self.stores.clone();
        Ok(self.change(async move { stores.append(index, tick).await }).await.unwrap_or(Appended::InDoubt))
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        self.ask(self.stores.read(from)).await
    }

    async fn head(&self) -> Result<TickIndex> {
        self.ask(self.stores.head()).await
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        let stores = self.stores.clone();
        self.change(async move { stores.trim(before).await }).await
    }
}

fn unavailable() -> Error {
    Error::new(Code::Unavailable, "no answer")
}
