//! The clients. They do what the documents tell a client to do, and record it. They judge nothing.

pub(crate) mod attacks;
mod catalog;
mod client;
mod credentials;
mod intruder;
mod kafka;
mod photos;
mod postgres;
mod producer;
mod reader;
mod stream;
mod subscriber;
mod teller;
mod volume;
mod warden;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub(crate) use self::client::Client;
pub(crate) use self::credentials::Credentials;
pub(crate) use self::stream::Stream;
use self::subscriber::Habit;
use self::volume::Volume;
use crate::record::{Event, Line, Manner, Millis, Protocol, Reading, Recorder, Violation, clock};
use crate::schema::Table;
use crate::{TIMEOUT, stalled, wait_until};

const PRODUCERS: usize = 6;
/// How far back the clients read. It exceeds the promised minute, to check that reads beyond the history fail properly.
const MEMORY: Millis = 70_000;

pub(crate) struct Load {
    runtime: Runtime,
    shared: Arc<Shared>,
    rng: Mutex<Rng>,
    /// The clients that must see their last request through.
    finishing: TaskTracker,
}

struct Shared {
    gateways: Vec<String>,
    credentials: Credentials,
    recorder: Arc<Recorder>,
    stop: CancellationToken,
    /// Starts at the clock, so that a second run on one cluster reuses no name.
    next_number: AtomicU64,
    /// When the latest acknowledged batch was first sent, and its stamp.
    acknowledged: Mutex<(Millis, Millis)>,
    /// The latest time that a subscription to all the standing views declared.
    complete: AtomicI64,
    recently_complete: Mutex<VecDeque<Millis>>,
    volume: Mutex<Volume>,
}

impl Load {
    /// Makes the tables and views, then starts the clients.
    pub(crate) fn start(
        gateways: Vec<String>,
        credentials: Credentials,
        recorder: Arc<Recorder>,
        rng: Rng,
        rows_per_second: u32,
    ) -> Result<Self> {
        let shared = Arc::new(Shared {
            gateways,
            credentials,
            recorder,
            stop: CancellationToken::new(),
            next_number: AtomicU64::new(clock() as u64 * 1_000),
            acknowledged: Mutex::default(),
            complete: AtomicI64::new(0),
            recently_complete: Mutex::default(),
            volume: Mutex::default(),
        });
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let load = Self { runtime, shared, rng: Mutex::new(rng), finishing: TaskTracker::new() };
        load.within_timeout("making the tables", catalog::set_up)??;
        for _ in 0..PRODUCERS {
            load.finishing.spawn_on(producer::produce(load.client()), load.runtime.handle());
        }
        load.finishing.spawn_on(photos::upload(load.client()), load.runtime.handle());
        load.finishing.spawn_on(producer::pour(load.client(), rows_per_second), load.runtime.handle());
        load.runtime.spawn(teller::transfer_by_http(load.client(), &[Manner::Insert]));
        load.runtime.spawn(catalog::churn(load.client()));
        load.runtime.spawn(catalog::list(load.client()));
        for _ in 0..3 {
            load.runtime.spawn(reader::read(load.client()));
        }
        for habit in [Habit::Faithful, Habit::Faithful, Habit::Fresh, Habit::Rewinding, Habit::Sleepy] {
            load.runtime.spawn(subscriber::subscribe(load.client(), habit, &[Protocol::Ndjson]));
        }
        load.runtime.spawn(teller::transfer_by_postgres(load.client(), &[Manner::Insert]));
        load.runtime
            .spawn(teller::transfer_by_http(load.client(), &[Manner::Update, Manner::OnConflict, Manner::Move]));
        for _ in 0..2 {
            use Manner::{ForUpdate, Move, Returning, Serializable, Update};
            let manners = &[Update, Move, ForUpdate, Serializable, Returning];
            load.runtime.spawn(teller::transfer_by_postgres(load.client(), manners));
        }
        load.runtime.spawn(reader::read_by_postgres(load.client()));
        for habit in [Habit::Faithful, Habit::Fresh, Habit::Rewinding, Habit::Sleepy] {
            load.runtime.spawn(subscriber::subscribe(load.client(), habit, &[Protocol::Postgres, Protocol::Events]));
        }
        if load.shared.credentials.token.is_some() {
            load.runtime.spawn(warden::issue_and_revoke(load.client()));
        }
        // These clients' seeds come from a copy, so that the clients which are made later get the same seeds without them.
        let mut seeds = load.rng.lock().clone().fork();
        for _ in 0..4 {
            load.runtime.spawn(subscriber::subscribe_to_queries(Client::new(load.shared.clone(), seeds.fork())));
        }
        load.runtime.spawn(reader::look_up(Client::new(load.shared.clone(), seeds.fork())));
        load.runtime.spawn(reader::look_up_prepared(Client::new(load.shared.clone(), seeds.fork())));
        Ok(load)
    }

    /// Adds a source and sinks, and the clients at their other ends.
    pub(crate) fn connect(&self, broker: &str) -> Result<()> {
        self.within_timeout("making the connectors", async |client| kafka::set_up(client, broker).await)??;
        self.finishing.spawn_on(kafka::feed(self.client(), broker.to_owned()), self.runtime.handle());
        for view in kafka::SUNK {
            self.finishing.spawn_on(kafka::drain(self.client(), broker.to_owned(), view), self.runtime.handle());
        }
        Ok(())
    }

    pub(crate) fn gateways(&self) -> &[String] {
        &self.shared.gateways
    }

    /// The most disk that one copy of the log may take, given what has been written.
    pub(crate) fn allowed_log_bytes(&self) -> u64 {
        self.shared.volume.lock().allowed_bytes()
    }

    /// Waits for a batch that is sent from now on to be acknowledged, and then declared complete.
    pub(crate) fn await_progress(&self, when: &str) -> Result<(), Violation> {
        let now = clock();
        if !wait_until(TIMEOUT, || self.shared.acknowledged.lock().0 > now) {
            return Err(stalled(&format!("an acknowledgement {when}")));
        }
        self.await_complete(when)
    }

    /// Sends more bulk, all at once, and returns a way to ask whether all is answered. It is seen through either way.
    pub(crate) fn send_waves(&self, table: Table, waves: usize) -> impl Fn() -> bool + use<> {
        let send = |mut client| async move { producer::send_wave(&mut client, table).await };
        let sendings: Vec<_> =
            (0..waves).map(|_| self.finishing.spawn_on(send(self.client()), self.runtime.handle())).collect();
        move || sendings.iter().all(JoinHandle::is_finished)
    }

    /// Waits until every gateway answers. The other clients would merely avoid a gateway that never recovers.
    pub(crate) fn await_every_gateway(&self, when: &str) -> Result<(), Violation> {
        let read = async |mut client| reader::read_from_each_gateway(&mut client, "tills", Reading::Latest).await;
        self.within_timeout(&format!("every gateway to answer {when}"), read)
    }

    /// Reads from the engine at `address`, which was restored from a backup that began after that line of the record.
    pub(crate) fn read_restored(&self, address: &str, time: Millis, began_after: Line) -> Result<(), Violation> {
        let read = async |client| reader::read_restored(client, address, time, began_after).await;
        self.within_timeout("a restored engine to answer", read)
    }

    /// Offers three times what the engine has just been seen to take, and waits until it has taken it all.
    pub(crate) fn overload(&self) -> Result<(), Violation> {
        self.within_timeout("taking a flood", producer::overload)
    }

    /// Runs one more client to its end.
    pub(crate) fn within_timeout<T>(&self, what: &str, work: impl AsyncFnOnce(Client) -> T) -> Result<T, Violation> {
        self.within(TIMEOUT, work).ok_or_else(|| stalled(what))
    }

    pub(crate) fn within<T>(&self, limit: Duration, work: impl AsyncFnOnce(Client) -> T) -> Option<T> {
        let client = self.client();
        self.runtime.block_on(async { tokio::time::timeout(limit, work(client)).await }).ok()
    }

    /// Learns the fate of every batch, and reads everything once more from every gateway.
    pub(crate) fn finish(&self) -> Result<(), Violation> {
        self.shared.stop.cancel();
        self.finishing.close();
        self.within_timeout("the last batches and records to be settled", async |_| self.finishing.wait().await)?;
        self.await_complete("at the end")?;
        self.within_timeout("listing the transactions", teller::audit)?;
        self.within_timeout("reading every view from every gateway", reader::read_everything)
    }

    fn await_complete(&self, when: &str) -> Result<(), Violation> {
        let stamp = self.shared.acknowledged.lock().1;
        let is_complete = wait_until(TIMEOUT, || self.shared.complete.load(SeqCst) >= stamp);
        if is_complete { Ok(()) } else { Err(stalled(&format!("stamp {stamp} to be complete {when}"))) }
    }

    pub(crate) fn client(&self) -> Client {
        Client::new(self.shared.clone(), self.rng.lock().fork())
    }
}

impl Shared {
    fn record(&self, event: Event) {
        self.recorder.add(event);
    }

    fn fresh_number(&self) -> u64 {
        self.next_number.fetch_add(1, SeqCst)
    }

    fn note_complete(&self, time: Millis) {
        let mut times = self.recently_complete.lock();
        if self.complete.fetch_max(time, SeqCst) < time {
            times.push_back(time);
        }
        while times.pop_front_if(|oldest| *oldest < time - MEMORY).is_some() {}
    }

    fn some_complete_time(&self, rng: &mut Rng) -> Option<Millis> {
        rng.choice(self.recently_complete.lock().iter()).copied()
    }
}

async fn nap(millis: u64) {
    tokio::time::sleep(Duration::from_millis(millis)).await;
}
