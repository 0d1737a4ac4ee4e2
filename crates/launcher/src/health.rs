//! Asks a node whether it has caught up, so that the cluster could lose another, and asks the witnesses for its layout.
//!
//! The answer is worked out afresh for each question. A node that was paused or cut off doesn't know that it is behind.

use std::time::Duration;

use deltaflow_quorum::{Layout, Witnesses};
use deltaflow_wire::{Client, ClusterId, Format, Protocol, Replies};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::{NodeName, Role, Roster};

/// If not, why not.
pub type CaughtUp = Result<(), String>;

/// A witness answers from memory, so one that takes longer than this to tell the layout is taken to be away.
const LAYOUT_TIMEOUT: Duration = Duration::from_secs(1);

struct HealthProtocol;

impl Protocol for HealthProtocol {
    const FORMAT: Format = Format::new("health protocol", 2);
    type Request = Request;
    type Response = Response;
}

#[derive(Serialize, Deserialize)]
enum Request {
    CaughtUp,
    Layout,
}

#[derive(Serialize, Deserialize)]
enum Response {
    CaughtUp(CaughtUp),
    /// Only a witness that holds a tick knows it.
    Layout(Option<Layout>),
}

/// Answers for `node` with what `check` finds, and with the `layout` that its ticks state, until dropped.
pub async fn serve<F>(
    listener: TcpListener,
    roster: &Roster,
    node: NodeName,
    check: impl Fn() -> F + Send + Sync + 'static,
    layout: impl Fn() -> Option<Layout> + Send + Sync + 'static,
) where
    F: Future<Output = CaughtUp> + Send + 'static,
{
    let answer = move |request, replies: Replies<HealthProtocol>| {
        let response = match request {
            Request::CaughtUp => check().map(Response::CaughtUp).left_future(),
            Request::Layout => std::future::ready(Response::Layout(layout())).right_future(),
        };
        async move { replies.send(&response.await).await }
    };
    deltaflow_wire::serve(listener, greeting(roster, node), answer).await;
}

/// The layout that the cluster's log states, according to the first witness that can tell.
pub async fn ask_for_layout(roster: &Roster) -> Option<Layout> {
    let witnesses = (0..Witnesses::COUNT).map(|number| NodeName { role: roster.witness_role(), number });
    let mut answers: FuturesUnordered<_> = witnesses.map(|witness| call(roster, witness, Request::Layout)).collect();
    while let Ok(Some(answer)) = timeout(LAYOUT_TIMEOUT, answers.next()).await {
        if let Ok(Response::Layout(Some(layout))) = answer {
            return Some(layout);
        }
    }
    None
}

/// Whether `node` has caught up, or else why not.
pub async fn ask(roster: &Roster, node: NodeName) -> CaughtUp {
    let address = roster.address(node).map_err(|error| error.to_string())?;
    if node.role == Role::Etcd {
        address.as_etcd_member().check().await.map_err(|error| error.to_string())?;
        return Witnesses::connect(&roster.witness_addresses(), roster.id())
            .catch_up()
            .await
            .map_err(|error| error.message);
    }
    match call(roster, node, Request::CaughtUp).await? {
        Response::CaughtUp(caught_up) => caught_up,
        Response::Layout(_) => Err("it answered another question".into()),
    }
}

async fn call(roster: &Roster, node: NodeName, request: Request) -> Result<Response, String> {
    let address = roster.address(node).map_err(|error| error.to_string())?;
    let client = Client::<HealthProtocol>::new(address.health(), greeting(roster, node));
    client.call(&request).await.map_err(|error| format!("no answer: {error}"))
}

/// Unlike [`Roster::id`], this leaves out the layout, so that a node with the wrong one can learn the right one. It
/// names a worker, whose place in its list decides its squad but is not part of the layout.
fn greeting(roster: &Roster, node: NodeName) -> ClusterId {
    let cluster = ClusterId::named(&roster.name);
    if node.role == Role::Worker { cluster.qualified(node.to_string().as_bytes()) } else { cluster }
}
