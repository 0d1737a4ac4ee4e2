//! Clients of every gateway add one to the same row, while a producer streams other rows into its table.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::rig::{Cluster, TIMEOUT};

const CLIENTS: usize = 6;
const SCHEMA: &str = "
    CREATE TABLE counters (id int PRIMARY KEY, n bigint);
    CREATE TABLE tickets (n bigint);
    INSERT INTO counters VALUES (0, 0)";
const TAKE_TICKET: &str = "
    INSERT INTO tickets SELECT n + 1 FROM counters WHERE id = 0;
    UPDATE counters SET n = n + 1 WHERE id = 0 RETURNING n";

struct Office {
    http: reqwest::Client,
    gateways: Vec<String>,
    issued: AtomicUsize,
    in_doubt: AtomicUsize,
    is_closed: AtomicBool,
}

impl Office {
    async fn post(&self, client: usize, path: &str, body: &str) -> Value {
        let url = format!("http://{}/v1/{path}", self.gateways[client % self.gateways.len()]);
        let request = self.http.post(url).header("Content-Type", "text/csv").body(body.to_owned());
        request.send().await.unwrap().json().await.unwrap()
    }

    async fn take_tickets(&self, client: usize) -> Vec<u64> {
        let mut tickets = Vec::new();
        while !self.is_closed.load(SeqCst) {
            let answer = self.post(client, "sql", TAKE_TICKET).await;
            match (answer["rows"][0][0].as_u64(), answer["error"]["code"].as_str()) {
                (Some(ticket), _) => {
                    tickets.push(ticket);
                    self.issued.fetch_add(1, SeqCst);
                }
                (_, Some("unavailable")) => _ = self.in_doubt.fetch_add(1, SeqCst),
                (_, code) => assert!(matches!(code, Some("serialization_failure" | "overloaded")), "{answer}"),
            }
        }
        tickets
    }

    async fn stream(&self, client: usize) {
        while !self.is_closed.load(SeqCst) {
            self.post(client, "tables/counters/rows", &format!("id,n\n{},0", client + 1)).await;
        }
    }

    async fn carries_on(&self) {
        let goal = self.issued.load(SeqCst) + 3 * CLIENTS;
        while self.issued.load(SeqCst) < goal {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

async fn no_increment_is_lost(shape: &str) {
    let cluster = Cluster::up(shape, &[]).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let (issued, in_doubt, is_closed) = Default::default();
    let office = Office { http, gateways: cluster.listing().http, issued, in_doubt, is_closed };
    office.post(0, "sql", SCHEMA).await;
    let faults = async {
        for node in ["sequencer-0", "sequencer-1", "worker-0"] {
            office.carries_on().await;
            cluster.kill(&[node]).await;
            office.carries_on().await;
            cluster.start(node).await;
        }
        office.is_closed.store(true, SeqCst);
    };
    let clients = join_all((0..CLIENTS).map(|client| office.take_tickets(client)));
    let streams = join_all((0..CLIENTS).map(|client| office.stream(client)));
    let (tickets, ..) = timeout(TIMEOUT, async { tokio::join!(clients, streams, faults) }).await.unwrap();

    assert!(tickets.iter().all(|own| own.is_sorted() && !own.is_empty()), "{tickets:?}");
    assert!(tickets.iter().flatten().all_unique(), "{tickets:?}");
    let audit = "SELECT count(*), count(DISTINCT n), max(n), (SELECT n FROM counters WHERE id = 0) FROM tickets";
    let totals: Vec<usize> = serde_json::from_value(office.post(0, "sql", audit).await["rows"][0].take()).unwrap();
    let issued = office.issued.into_inner();
    let in_doubt = office.in_doubt.into_inner();
    assert!(totals.iter().all_equal() && (issued..=issued + in_doubt).contains(&totals[0]), "{totals:?}, of {issued}");
}

#[tokio::test]
async fn no_increment_is_lost_though_sequencers_fail() {
    no_increment_is_lost("--nodes 12").await;
}

#[tokio::test]
async fn nor_when_the_table_is_shared_among_shards() {
    no_increment_is_lost("--nodes 16 --shards 3 --root-shards 1").await;
}
