//! What `/readyz` says of gateways that can read and cannot write.

use std::net::Ipv4Addr;
use std::sync::Arc;

use deltaflow_cluster::{Host, Replicas};
use deltaflow_gateway::{Gateway, GatewayPlace, Listener, Neighbours, NodeProbe};
use deltaflow_log::{Log, Sequencer, SequencerLink, SystemClock, Writer};
use deltaflow_wire::ClusterId;
use tempfile::TempDir;

use crate::client::Client;

/// The other gateway, if there is one.
struct OtherGateway(Option<Gateway>);

#[async_trait::async_trait]
impl Neighbours for OtherGateway {
    fn gateways(&self) -> Vec<String> {
        Vec::new()
    }

    async fn check_nodes(&self) -> Vec<(String, Result<(), String>)> {
        Vec::new()
    }

    async fn probe_nodes(&self) -> Vec<NodeProbe> {
        Vec::new()
    }

    async fn ask_other_gateways(&self, request: &str) -> Vec<(String, Option<String>)> {
        let Some(other) = &self.0 else { return Vec::new() };
        vec![("other".into(), other.answer_peer(request).await)]
    }
}

/// Asks until the answer has this status, and a body with these words. A busy machine may give other answers first.
async fn comes_to_answer(client: &Client, path: &str, status: u16, words: &str) {
    let asking = async {
        loop {
            let reply = client.request(reqwest::Method::GET, path).send().await.unwrap();
            if reply.status() == status && reply.text().await.unwrap().contains(words) {
                return;
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), asking).await.expect("it answers so in the end");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_takes_no_input_is_not_ready_and_is_used_only_while_no_other_is() {
    let data = TempDir::new().unwrap();
    let log = Log::open(data.path()).unwrap();
    let sequencer = Sequencer::start(log.clone(), Arc::new(SystemClock), 0);
    let replicas = Replicas::local(Host::new(log.clone(), sequencer.link(), data.path(), 1 << 30), 1);
    let start = |link, other| {
        let neighbours = Box::new(OtherGateway(other));
        let place = GatewayPlace { name: "gateway".into(), number: 0, data: data.path(), neighbours };
        let gateway = Gateway::new(Writer::start(log.clone(), link), replicas.clone(), None, place);
        let [http, pg] = [(); 2].map(|()| Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), None).unwrap());
        let client = Client::new(http.address().unwrap());
        tokio::spawn(gateway.clone().serve(http, pg));
        (gateway, client)
    };
    // Nothing listens on this port, and the system never hands it out.
    let nowhere = || SequencerLink::connect(["127.0.0.1:1".into()], ClusterId::named("test"));

    let (healthy, client) = start(sequencer.link(), None);
    comes_to_answer(&client, "/readyz", 200, "ready").await;
    let (cut_off, client) = start(nowhere(), Some(healthy));
    comes_to_answer(&client, "/readyz", 503, "it reaches no sequencer").await;
    comes_to_answer(&client, "/readyz?fail_open=true", 503, "it reaches no sequencer").await;
    assert!(cut_off.caught_up().await.is_err());

    let (_, client) = start(nowhere(), Some(cut_off));
    comes_to_answer(&client, "/readyz?fail_open=true", 200, "ready").await;
}
