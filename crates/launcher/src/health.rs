//! Asks a node whether it has caught up, so that the cluster could lose another, and asks the witnesses for its layout.
//!
//! The answer is worked out afresh for each question. A node that was paused or cut off doesn't know that it is behind.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_quorum::{Layout, Witnesses};
use deltaflow_wire::{Client, ClusterId, Format, Protocol, Replies};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::{NodeName, Role, Roster};

/// If not, why not.
pub type CaughtUp = Result<(), String>;

/// Says how far a node has got, while its check is still running.
pub type DescribeProgress = Box<dyn Fn() -> String + Send + Sync>;

/// Short enough that the most impatient caller, a gateway that waits 2 s, has heard something.
const PROGRESS_EVERY: Duration = Duration::from_millis(500);
const NO_PROGRESS_HEARD: &str = "it is slow to answer, or still catching up";
/// A witness answers from memory, so one that takes longer than this to tell the layout is taken to be away.
const LAYOUT_TIMEOUT: Duration = Duration::from_secs(1);

struct HealthProtocol;

impl Protocol for HealthProtocol {
    const FORMAT: Format = Format::new("health protocol", 3);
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
    /// Any number of these may come before the answer.
    Progress(String),
}

/// Answers for `node` with what `check` finds, and with the `layout` that its ticks state, until dropped.
///
/// While a check runs, the caller is sent the node's `progress`.
pub async fn serve<F>(
    listener: TcpListener,
    roster: &Roster,
    node: NodeName,
    check: impl Fn() -> F + Send + Sync + 'static,
    progress: Option<DescribeProgress>,
    layout: impl Fn() -> Option<Layout> + Send + Sync + 'static,
) where
    F: Future<Output = CaughtUp> + Send + 'static,
{
    let progress = Arc::new(progress);
    let answer = move |request, replies: Replies<HealthProtocol>| {
        let response = match request {
            Request::CaughtUp => check().map(Response::CaughtUp).left_future(),
            Request::Layout => std::future::ready(Response::Layout(layout())).right_future(),
        };
        let progress = progress.clone();
        async move {
            let mut response = pin!(response);
            loop {
                if let Ok(response) = timeout(PROGRESS_EVERY, &mut response).await {
                    return replies.send(&response).await;
                }
                if let Some(describe) = &*progress {
                    replies.send(&Response::Progress(describe())).await?;
                }
            }
        }
    };
    deltaflow_wire::serve(listener, greeting(roster, node), answer).await;
}

/// The layout that the cluster's log states, according to the first witness that can tell.
pub async fn ask_for_layout(roster: &Roster) -> Option<Layout> {
    let witnesses = (0..Witnesses::COUNT).map(|number| NodeName { role: roster.witness_role(), number });
    let mut answers: FuturesUnordered<_> =
        witnesses.map(|witness| call(roster, witness, Request::Layout, drop)).collect();
    while let Ok(Some(answer)) = timeout(LAYOUT_TIMEOUT, answers.next()).await {
        if let Ok(Response::Layout(Some(layout))) = answer {
            return Some(layout);
        }
    }
    None
}

/// Whether `node` has caught up, or else why not. It waits for the answer, however long that takes.
pub async fn ask(roster: &Roster, node: NodeName) -> CaughtUp {
    ask_noting_progress(roster, node, &watch::Sender::default()).await
}

/// Waits for a node's answer for at most `limit`, and otherwise fails with how far the node has got.
pub async fn ask_within(roster: &Roster, node: NodeName, limit: Duration) -> CaughtUp {
    let progress = watch::Sender::new(NO_PROGRESS_HEARD.to_owned());
    let answer = timeout(limit, ask_noting_progress(roster, node, &progress)).await;
    answer.unwrap_or_else(|_| Err(progress.borrow().clone()))
}

/// Waits for a node's answer, and meanwhile tells `report` once in each `period` how far the node has got.
///
/// A store that is copying a large disk takes long to answer, and hanging up would only make it start over.
pub async fn ask_reporting(roster: &Roster, node: NodeName, period: Duration, report: impl Fn(&str)) -> CaughtUp {
    let progress = watch::Sender::new(NO_PROGRESS_HEARD.to_owned());
    let mut asking = pin!(ask_noting_progress(roster, node, &progress));
    loop {
        match timeout(period, &mut asking).await {
            Ok(answer) => return answer,
            Err(_) => report(&progress.borrow()),
        }
    }
}

async fn ask_noting_progress(roster: &Roster, node: NodeName, progress: &watch::Sender<String>) -> CaughtUp {
    let address = roster.address(node).map_err(|error| error.to_string())?;
    if node.role == Role::Etcd {
        address.as_etcd_member().check().await.map_err(|error| error.to_string())?;
        return Witnesses::connect(&roster.witness_addresses(), roster.id())
            .catch_up()
            .await
            .map_err(|error| error.message);
    }
    match call(roster, node, Request::CaughtUp, |latest| _ = progress.send_replace(latest)).await? {
        Response::CaughtUp(caught_up) => caught_up,
        Response::Layout(_) | Response::Progress(_) => Err("it answered another question".into()),
    }
}

async fn call(
    roster: &Roster,
    node: NodeName,
    request: Request,
    on_progress: impl Fn(String),
) -> Result<Response, String> {
    let address = roster.address(node).map_err(|error| error.to_string())?;
    let client = Client::<HealthProtocol>::new(address.health(), greeting(roster, node));
    let no_answer = |error| format!("no answer: {error}");
    let mut responses = client.stream(&request).await.map_err(no_answer)?;
    loop {
        match responses.next().await.map_err(no_answer)? {
            Some(Response::Progress(latest)) => on_progress(latest),
            Some(answer) => return Ok(answer),
            None => return Err("no answer: it hung up".into()),
        }
    }
}

/// Unlike [`Roster::id`], this leaves out the layout, so that a node with the wrong one can learn the right one. It
/// names a worker, whose place in its list decides its shard but is not part of the layout.
fn greeting(roster: &Roster, node: NodeName) -> ClusterId {
    let cluster = ClusterId::named(&roster.name);
    if node.role == Role::Worker { cluster.qualified(node.to_string().as_bytes()) } else { cluster }
}
