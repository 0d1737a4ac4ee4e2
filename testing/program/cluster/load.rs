//! Producers that resend each batch to any gateway until it is acknowledged, and a check of what became of them.
//!
//! A producer's rows carry its sequence, and it has one batch in flight. So for each producer the view must show
//! sequences 1 to N, once each, where N is what was last acknowledged or one more.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use deltaflow_launcher::ClusterListing;
use itertools::Itertools;
use reqwest::header::AUTHORIZATION;
use reqwest::{Certificate, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::rig::{Cluster, TIMEOUT};

const PRODUCERS: usize = 4;
const ROWS_PER_BATCH: u64 = 50;
const MAX_RESENT: usize = 10;
const SCHEMA: &str = "
    CREATE TABLE scans (producer int NOT NULL, sequence bigint NOT NULL, parcel int NOT NULL)
        WITH (append_only = true, partition_by = 'parcel');
    CREATE MATERIALIZED VIEW totals AS
        SELECT producer, count(*) AS scans, count(DISTINCT sequence) AS batches, max(sequence) AS latest
        FROM scans GROUP BY producer ORDER BY producer";

pub(crate) struct Load {
    record: Arc<Record>,
    producers: JoinSet<(usize, Vec<u64>)>,
}

/// For each producer, the stamp of each batch.
pub(crate) struct Stamps(Vec<Vec<u64>>);

struct Record {
    gateways: Gateways,
    /// Each producer's latest acknowledged sequence.
    acknowledged: [AtomicU64; PRODUCERS],
    /// The latest stamp that has been acknowledged, or time that has been read.
    latest_time: AtomicU64,
    should_stop: AtomicBool,
}

#[derive(Debug, Deserialize)]
struct Receipt {
    time: u64,
    order: u32,
    duplicate: bool,
    /// How many requests the batch took. One that timed out may have been applied all the same.
    #[serde(skip)]
    attempts: usize,
}

#[derive(Deserialize)]
struct Totals {
    time: u64,
    rows: Vec<(usize, u64, u64, u64)>,
}

impl Load {
    pub(crate) async fn start(cluster: &Cluster) -> Self {
        Self::start_on(cluster.listing()).await
    }

    /// Starts the load on the gateways of any engine.
    pub(crate) async fn start_on(engine: ClusterListing) -> Self {
        let gateways = Gateways::new(engine);
        let create = gateways.http.post(format!("{}/v1/sql", gateways.addresses[0])).body(SCHEMA);
        create.send().await.unwrap().error_for_status().unwrap().json::<IgnoredAny>().await.unwrap();

        let record = Arc::new(Record::new(gateways));
        let producers = (0..PRODUCERS).map(|producer| record.clone().produce(producer)).collect();
        Self { record, producers }
    }

    /// Waits until every producer has had more batches acknowledged, and checks that they are counted.
    pub(crate) async fn carries_on(&self) {
        let goals = self.record.acknowledged().map(|sequence| sequence + 10);
        let progress = async {
            while self.record.acknowledged().iter().zip(goals).any(|(&sequence, goal)| sequence < goal) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TIMEOUT, progress).await.expect("batches are still acknowledged");
        self.record.check().await;
    }

    /// The latest stamp that has been acknowledged, or time that has been read.
    pub(crate) fn latest_time(&self) -> u64 {
        self.record.latest_time.load(Ordering::SeqCst)
    }

    pub(crate) async fn finish(self) -> Stamps {
        self.record.should_stop.store(true, Ordering::SeqCst);
        let stamps = self.producers.join_all().await.into_iter().sorted().map(|(_, stamps)| stamps).collect();
        assert_eq!(self.record.check().await, self.record.acknowledged());
        Stamps(stamps)
    }
}

impl Stamps {
    /// Checks that an engine has exactly the batches stamped up to `time`, and their receipts. Then resends the last of
    /// those and some that came after, as producers would, and checks that each counts once.
    pub(crate) async fn resume_from(&self, time: u64, engine: ClusterListing) -> [u64; PRODUCERS] {
        let record = Record::new(Gateways::new(engine));
        let kept = self.0.iter().map(|stamps| stamps.partition_point(|&stamp| stamp <= time) as u64).collect_vec();
        assert_eq!(record.check().await[..], kept, "at {time}");

        let last = self.0.iter().flatten().max().unwrap();
        let resend = async |(producer, stamps): (usize, &Vec<u64>)| {
            for (sequence, &stamp) in (1..).zip(stamps).skip(kept[producer] as usize - 1).take(MAX_RESENT) {
                let receipt = record.send(producer, sequence).await;
                if stamp <= time {
                    assert!(receipt.duplicate && receipt.time == stamp, "{receipt:?}");
                } else {
                    assert!((!receipt.duplicate || receipt.attempts > 1) && receipt.time > *last, "{receipt:?}");
                }
                record.acknowledged[producer].store(sequence, Ordering::SeqCst);
            }
        };
        futures::future::join_all(self.0.iter().enumerate().map(resend)).await;
        assert_eq!(record.check().await, record.acknowledged());
        record.acknowledged()
    }
}

/// Each producer's latest sequence, as an engine has it.
pub(crate) async fn totals(engine: ClusterListing) -> [u64; PRODUCERS] {
    Record::new(Gateways::new(engine)).check().await
}

impl Record {
    fn new(gateways: Gateways) -> Self {
        let acknowledged = Default::default();
        let latest_time = Default::default();
        let should_stop = Default::default();
        Self { gateways, acknowledged, latest_time, should_stop }
    }

    async fn produce(self: Arc<Self>, producer: usize) -> (usize, Vec<u64>) {
        let mut stamps = Vec::new();
        for sequence in (1..).take_while(|_| !self.should_stop.load(Ordering::SeqCst)) {
            let floor = self.latest_time.load(Ordering::SeqCst);
            let receipt = self.send(producer, sequence).await;
            assert!(receipt.time >= floor, "{receipt:?} is stamped before {floor}");
            self.latest_time.fetch_max(receipt.time, Ordering::SeqCst);
            self.acknowledged[producer].store(sequence, Ordering::SeqCst);
            stamps.push(receipt.time);
            if sequence % 5 == 0 {
                let repeat = self.send(producer, sequence).await;
                assert_eq!((repeat.time, repeat.order, repeat.duplicate), (receipt.time, receipt.order, true));
            }
        }
        (producer, stamps)
    }

    async fn send(&self, producer: usize, sequence: u64) -> Receipt {
        let rows = (0..ROWS_PER_BATCH).map(|parcel| format!("{producer},{sequence},{parcel}")).join("\n");
        let attempts = AtomicUsize::new(0);
        let request = |base| {
            attempts.fetch_add(1, Ordering::Relaxed);
            let request = self.gateways.http.post(format!("{base}/v1/tables/scans/rows"));
            let request = request.header("Deltaflow-Producer", producer).header("Deltaflow-Sequence", sequence);
            request.header("Content-Type", "text/csv").body(format!("producer,sequence,parcel\n{rows}"))
        };
        let receipt = self.gateways.insist(request).await;
        Receipt { attempts: attempts.into_inner(), ..receipt }
    }

    /// Returns each producer's latest sequence, as the view has it.
    async fn check(&self) -> [u64; PRODUCERS] {
        let acknowledged = self.acknowledged();
        let floor = self.latest_time.load(Ordering::SeqCst);
        let totals: Totals = self.gateways.insist(|base| self.gateways.http.get(base + "/v1/views/totals")).await;
        assert!(totals.time >= floor, "a read at {} came after {floor} had been seen", totals.time);
        self.latest_time.fetch_max(totals.time, Ordering::SeqCst);

        let mut counted = [0; PRODUCERS];
        for (producer, scans, batches, latest) in totals.rows {
            assert_eq!((scans, batches), (latest * ROWS_PER_BATCH, latest), "a batch was lost, split or doubled");
            counted[producer] = latest;
        }
        assert!(counted.iter().zip(acknowledged).all(|(&counted, acknowledged)| counted >= acknowledged));
        counted
    }

    fn acknowledged(&self) -> [u64; PRODUCERS] {
        self.acknowledged.each_ref().map(|sequence| sequence.load(Ordering::SeqCst))
    }
}

struct Gateways {
    addresses: Vec<String>,
    http: reqwest::Client,
    turn: AtomicUsize,
}

impl Gateways {
    fn new(ClusterListing { token, authority, http, .. }: ClusterListing) -> Self {
        let scheme = if authority.is_some() { "https" } else { "http" };
        let addresses = http.iter().map(|address| format!("{scheme}://{address}")).collect();
        let trusted = authority.map(|file| Certificate::from_pem(&std::fs::read(file).unwrap()).unwrap());
        let credentials = token.iter().map(|token| (AUTHORIZATION, format!("Bearer {token}").parse().unwrap()));
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(trusted).default_headers(credentials.collect());
        Self { addresses, http: http.build().unwrap(), turn: 0.into() }
    }

    /// Tries one gateway after another, ever more patiently, until one gives a definite answer. It must be 200.
    async fn insist<T: DeserializeOwned>(&self, request: impl Fn(String) -> RequestBuilder) -> T {
        let first = self.turn.fetch_add(1, Ordering::Relaxed);
        let tries = async {
            for (address, tries) in self.addresses.iter().cycle().skip(first % self.addresses.len()).zip(1..) {
                let request = request(address.clone()).timeout(tries * Duration::from_millis(300));
                if let Ok(response) = request.send().await
                    && let (status, Ok(body)) = (response.status(), response.text().await)
                    && !matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
                {
                    assert_eq!(status, StatusCode::OK, "{body}");
                    return serde_json::from_str(&body).unwrap();
                }
                sleep(Duration::from_millis(20)).await;
            }
            unreachable!("there is always another gateway to try")
        };
        timeout(TIMEOUT, tries).await.expect("some gateway answers")
    }
}
