//! Sends a topic through an engine to another topic, while both the engine and the brokers are made to fail.
//!
//! Each partition's records are numbered, so a view can tell whether one was lost or doubled. A subscriber records that
//! view's changes, and the sink's topic must hold the very same ones at the very same times.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use deltaflow_client::ViewSubscription;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::broker::{Broker, Producer};
use super::topic::{History, Topic};
use super::until;
use crate::engine::{Engine, Sql};
use crate::rig::Cluster;

const SCHEMA: &str = "
    CREATE TABLE scans (lane int NOT NULL, number bigint NOT NULL) WITH (append_only = true);
    CREATE MATERIALIZED VIEW totals AS SELECT lane, count(*) AS scans, sum(number)::bigint AS total FROM scans GROUP BY lane";
/// On each partition, every 10 ms, and then one that is malformed.
const BURST: u64 = 20;

struct Flow {
    traffic: Arc<Traffic>,
    producer: JoinHandle<()>,
    recorded: watch::Receiver<(u64, History)>,
}

struct Traffic {
    /// On each partition.
    sent: AtomicU64,
    should_stop: AtomicBool,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_record_and_each_change_counts_once_whatever_is_struck() {
    let cluster = Cluster::up("--nodes 12", &[]).await;
    let mut broker = Broker::with(&["in", "out"]).await;
    let sql = Sql::at(cluster.listing().http);
    let flow = Flow::start(&sql, &broker).await;

    // After the first blow, each falls on the gateway that has both connectors.
    let gateways = ["gateway-0", "gateway-1"];
    for (number, signal) in [(0, Signal::KILL), (1, Signal::STOP), (0, Signal::STOP), (1, Signal::KILL)] {
        let other = Sql::at(vec![cluster.listing().http.remove(1 - number)]);
        if signal == Signal::KILL {
            cluster.kill(&[gateways[number]]).await
        } else {
            cluster.signal(gateways[number], signal)
        }
        flow.carries_on(&other).await;
        if signal == Signal::STOP {
            cluster.signal(gateways[number], Signal::CONT);
        }
        cluster.start(gateways[number]).await;
    }
    for node in ["sequencer-0", "store-0", "etcd-0", "worker-0"] {
        cluster.kill(&[node]).await;
        flow.carries_on(&sql).await;
        cluster.start(node).await;
    }
    broker.kill(0).await;
    broker.start().await;
    flow.carries_on(&sql).await;
    let everyone = Vec::from_iter(cluster.listing().nodes.iter().map(|node| node.name.to_string()));
    cluster.kill(&Vec::from_iter(everyone.iter().map(String::as_str))).await;
    cluster.run("up", &[]).await;
    flow.finish(&sql, &broker).await;
}

/// One of them leads each partition, and one coordinates the sink's transactions.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_of_three_brokers_may_fail() {
    let mut broker = Broker::of_nodes(3, &["in", "out"]).await;
    let Engine { sql, .. } = &broker.engine();
    let flow = Flow::start(sql, &broker).await;
    broker.signal(0, Signal::STOP);
    flow.carries_on(sql).await;
    broker.signal(0, Signal::CONT);
    for node in [1, 2, 0] {
        broker.start().await;
        broker.kill(node).await;
        flow.carries_on(sql).await;
    }
    broker.start().await;
    flow.finish(sql, &broker).await;
}

impl Flow {
    async fn start(sql: &Sql, broker: &Broker) -> Self {
        sql.run(SCHEMA).await;
        let recorded = record(sql).await;
        sql.run(&format!("CREATE SOURCE s INTO scans FROM KAFKA ({})", broker.topic("in"))).await;
        let create_sink = format!("CREATE SINK k FROM totals INTO KAFKA ({}, key = 'lane')", broker.topic("out"));
        sql.has_delivered("k", sql.run(&create_sink).await).await;
        let traffic = Arc::new(Traffic { sent: 0.into(), should_stop: false.into() });
        let producer = tokio::spawn(traffic.clone().produce(broker.producer(&[("queue.buffering.max.messages", "0")])));
        Self { traffic, producer, recorded }
    }

    /// Waits until all that has been sent is counted, and the sink has delivered that. Returns when it was counted by.
    async fn carries_on(&self, sql: &Sql) -> u64 {
        let sent = self.traffic.sent.load(SeqCst);
        let counted = until("the source has caught up", async || {
            let answer = sql.0.read("totals", None).await.unwrap();
            let lanes = Vec::from_iter(answer.rows.iter().map(|row| [1, 2].map(|at| row[at].as_u64().unwrap())));
            for &[scans, total] in &lanes {
                assert_eq!(total, scans * (scans + 1) / 2, "a record was lost or doubled");
            }
            (lanes.len() == 3 && lanes.iter().all(|[scans, _]| *scans >= sent)).then_some(answer.time)
        });
        let counted = counted.await;
        sql.has_delivered("k", counted).await;
        counted
    }

    async fn finish(mut self, sql: &Sql, broker: &Broker) {
        self.traffic.should_stop.store(true, SeqCst);
        (&mut self.producer).await.unwrap();

        let sent = self.traffic.sent.load(SeqCst);
        let complete = self.carries_on(sql).await;
        let refusals =
            "SELECT count(*), count(DISTINCT (kafka_partition::text || ' ' || kafka_offset::text)) FROM s_refused";
        sql.comes_to(refusals, json!([[3 * sent / BURST, 3 * sent / BURST]])).await;
        let topic = Topic::read(broker, "out");
        let total = |lane| json!([1, {"lane": lane, "scans": sent, "total": sent * (sent + 1) / 2}]);
        assert_eq!((topic.content(), topic.resets.len()), (Value::from_iter((0..3).map(total)), 1));
        until("the subscriber has caught up", async || (self.recorded.borrow().0 >= complete).then_some(())).await;
        assert!(topic.history == self.recorded.borrow().1, "the topic and the subscriber disagree");
    }
}

impl Traffic {
    async fn produce(self: Arc<Self>, producer: Producer) {
        while !self.should_stop.load(SeqCst) {
            let sent = self.sent.load(SeqCst);
            for lane in 0..3 {
                for number in sent + 1..=sent + BURST {
                    producer.send("in", lane, "", json!({"lane": lane, "number": number}).to_string());
                }
                producer.send("in", lane, "", "malformed");
            }
            self.sent.store(sent + BURST, SeqCst);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        producer.flush();
    }
}

/// How far the view is complete, and its changes.
async fn record(sql: &Sql) -> watch::Receiver<(u64, History)> {
    let mut subscription = ViewSubscription::new(sql.0.clone(), "totals");
    let (keep, kept) = watch::channel((0, History::new()));
    subscription.next().await.unwrap();
    tokio::spawn(async move {
        loop {
            let progress = subscription.next().await.unwrap();
            keep.send_modify(|(complete, history)| {
                for changes in &progress.changes {
                    let row = |(diff, [lane, scans, total]): (i64, [u64; 3])| {
                        (json!({"lane": lane, "scans": scans, "total": total}).to_string(), diff)
                    };
                    history.insert(changes.time().unwrap(), changes.rows().unwrap().into_iter().map(row).collect());
                }
                *complete = progress.complete;
            });
        }
    });
    kept
}
