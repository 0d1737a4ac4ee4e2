//! Asks a node whether it has caught up, so that the cluster could lose another, and asks the witnesses for its layout.
//!
//! The answer is computed anew for each request, since a node that was paused or cut off does not know that it is
//! behind.

use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{NodeLiveness, NodeUsage};
use deltaflow_quorum::{ClusterLayout, CurrentLayout, Witnesses};
use deltaflow_wire::release::OLDEST_PEER_VERSION;
use deltaflow_wire::{Client, ClusterId, Format, Protocol, Replies, WireError};
use futures::future::{BoxFuture, join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::reach::reachable;
use crate::{Address, ClusterConfig, NodeName, NodeRole, Program};

/// `Ok` if a node has caught up, or else the reason why it has not.
pub type CaughtUp = Result<(), String>;

/// Says how far a node has got, while its check is still running.
pub type DescribeProgress = Box<dyn Fn() -> String + Send + Sync>;

/// Answers another gateway's question.
pub type AnswerPeer = Box<dyn Fn(String) -> BoxFuture<'static, Option<String>> + Send + Sync>;

/// What a node can tell about itself, besides whether it has caught up.
pub struct NodeReports {
    /// Says how far the node has got, if its role can.
    pub progress: Option<DescribeProgress>,
    /// Measures the node's use of its machine.
    pub usage: Box<dyn Fn() -> Option<NodeUsage> + Send + Sync>,
    /// Answers other gateways, if the node is a gateway.
    pub peer: Option<AnswerPeer>,
    /// The node's latest configuration.
    pub configured: watch::Receiver<ClusterConfig>,
    /// Takes the latest layout that another node's configuration proposes, and when that arrived.
    pub proposed: watch::Sender<Option<(ClusterLayout, Instant)>>,
}

/// Short enough that the caller with the shortest timeout, a gateway that waits 2 s, has received a progress report.
const PROGRESS_EVERY: Duration = Duration::from_millis(500);
const NO_PROGRESS_HEARD: &str = "it is slow to answer, or still catching up";
/// A witness answers from memory, so one that takes longer than this to return the layout counts as unavailable.
const LAYOUT_TIMEOUT: Duration = Duration::from_secs(1);
/// Half of the time that a connection may take, so that a name server which passes this leaves time to connect.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

struct HealthProtocol;

impl Protocol for HealthProtocol {
    const FORMAT: Format = Format::tagged("health protocol");
    type Request = HealthRequest;
    type Response = HealthResponse;
}

#[derive(Serialize, Deserialize)]
enum HealthRequest {
    CaughtUp,
    Layout,
    Usage,
    /// A question from one gateway to another, which only the gateways understand.
    Peer(String),
    Program,
    /// Tells a sequencer of a layout that the log has yet to take up.
    Propose(Box<ClusterLayout>),
    Config,
    /// Asks which of these nodes the node can connect to.
    Reach(Vec<NodeName>),
}

#[derive(Serialize, Deserialize)]
enum HealthResponse {
    CaughtUp(CaughtUp),
    /// The cluster's layout, which only a witness that holds a tick knows.
    Layout(Option<Box<ClusterLayout>>),
    /// How far the node has got. Any number of these may come before the answer.
    Progress(String),
    Usage(Option<NodeUsage>),
    Peer(Option<String>),
    Program(Option<Program>),
    Proposed,
    /// The node's configuration, in the format of its file.
    Config(Option<String>),
    Reached(Vec<NodeName>),
}

/// Serves the health protocol for `node` until dropped, answering with the results of `check` and `layout`.
///
/// While a check runs, the caller is sent the node's `progress`.
pub async fn serve<F>(
    listener: TcpListener,
    config: &ClusterConfig,
    node: NodeName,
    check: impl Fn() -> F + Send + Sync + 'static,
    NodeReports { progress, usage, peer, configured, proposed }: NodeReports,
    layout: impl Fn() -> Option<ClusterLayout> + Send + Sync + 'static,
) where
    F: Future<Output = CaughtUp> + Send + 'static,
{
    let progress = Arc::new(progress);
    let answer = move |request, replies: Replies<HealthProtocol>| {
        let response = match request {
            HealthRequest::CaughtUp => check().map(HealthResponse::CaughtUp).boxed(),
            HealthRequest::Layout => ready(HealthResponse::Layout(layout().map(Box::new))).boxed(),
            HealthRequest::Usage => ready(HealthResponse::Usage(usage())).boxed(),
            HealthRequest::Peer(question) => match &peer {
                Some(answer) => answer(question).map(HealthResponse::Peer).boxed(),
                None => ready(HealthResponse::Peer(None)).boxed(),
            },
            HealthRequest::Program => Program::own().map(|own| HealthResponse::Program(own.ok().cloned())).boxed(),
            HealthRequest::Propose(layout) => {
                proposed.send_replace(Some((*layout, Instant::now())));
                ready(HealthResponse::Proposed).boxed()
            }
            HealthRequest::Config => ready(HealthResponse::Config(toml::to_string(&*configured.borrow()).ok())).boxed(),
            HealthRequest::Reach(names) => {
                let config = configured.borrow().clone();
                async move { HealthResponse::Reached(reachable(&config, names).await) }.boxed()
            }
        };
        let progress = progress.clone();
        async move {
            let mut response = pin!(response);
            loop {
                if let Ok(response) = timeout(PROGRESS_EVERY, &mut response).await {
                    return replies.send(&response).await;
                }
                if let Some(describe) = &*progress {
                    replies.send(&HealthResponse::Progress(describe())).await?;
                }
            }
        }
    };
    deltaflow_wire::serve(listener, greeting(config, node), answer).await;
}

/// The layout that the cluster's log states, according to the first witness that knows of the configuration's version.
/// If none does, it is the latest that any of them knows of.
pub async fn ask_for_layout(config: &ClusterConfig) -> Option<ClusterLayout> {
    let witnesses = config.witness_numbers().map(|number| NodeName { role: config.witness_role(), number });
    let mut answers: FuturesUnordered<_> =
        witnesses.into_iter().map(|witness| call(config, witness, HealthRequest::Layout, drop)).collect();
    let mut latest: Option<ClusterLayout> = None;
    while latest.as_ref().is_none_or(|latest| latest.version < config.layout_version())
        && let Ok(Some(answer)) = timeout(LAYOUT_TIMEOUT, answers.next()).await
    {
        if let Ok(HealthResponse::Layout(Some(layout))) = answer
            && latest.as_ref().is_none_or(|latest| layout.is_later_than(latest))
        {
            latest = Some(*layout);
        }
    }
    latest
}

/// Proposes the configuration's layout to every sequencer that answers, since their own files may not have it yet.
pub async fn propose_layout(config: &ClusterConfig) {
    let propose = |number| {
        let request = HealthRequest::Propose(Box::new(config.layout()));
        timeout(LAYOUT_TIMEOUT, call(config, NodeName { role: NodeRole::Sequencer, number }, request, drop))
    };
    join_all((0..config.sequencers.len()).map(propose)).await;
}

/// Finds out whether `node` answers within `limit`, and what it has used of its machine.
pub async fn probe(config: &ClusterConfig, node: NodeName, limit: Duration) -> NodeLiveness {
    let Ok(address) = config.address(node) else { return NodeLiveness::Down };
    let probing = async {
        let port = if node.role == NodeRole::Etcd {
            if address.as_etcd_member().answers().await {
                return NodeLiveness::Up(None);
            }
            address.first()
        } else {
            if let Ok(HealthResponse::Usage(usage)) = call(config, node, HealthRequest::Usage, drop).await {
                return NodeLiveness::Up(usage);
            }
            address.health()
        };
        // The system accepts connections for a paused process, and refuses them for one that is gone.
        match TcpStream::connect(port).await {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => NodeLiveness::Down,
            _ => NodeLiveness::Unresponsive,
        }
    };
    timeout(limit, probing).await.unwrap_or(NodeLiveness::Unresponsive)
}

/// Puts a `question` to a gateway, and returns its answer if it gives one within `limit`.
pub async fn ask_gateway(config: &ClusterConfig, gateway: NodeName, question: &str, limit: Duration) -> Option<String> {
    match timeout(limit, call(config, gateway, HealthRequest::Peer(question.into()), drop)).await {
        Ok(Ok(HealthResponse::Peer(answer))) => answer,
        _ => None,
    }
}

/// The program that `node` runs, or why it does not say. An etcd member never does.
pub async fn ask_for_program(config: &ClusterConfig, node: NodeName) -> Result<Program, String> {
    match call(config, node, HealthRequest::Program, drop).await? {
        HealthResponse::Program(Some(program)) => Ok(program),
        _ => Err("it cannot read its own program".into()),
    }
}

/// Fails if one of `nodes` runs a release that this one cannot run beside. None can once the `recorded` layout is of a
/// later version. Safety does not depend on this, since such nodes refuse each other's connections.
pub async fn check_no_old_node(
    config: &ClusterConfig,
    recorded: &ClusterLayout,
    nodes: impl Iterator<Item = NodeName>,
) -> anyhow::Result<()> {
    if recorded.cluster_version >= OLDEST_PEER_VERSION {
        return Ok(());
    }
    let ask = async |node| Some((node, timeout(LAYOUT_TIMEOUT, ask_for_program(config, node)).await.ok()?.ok()?));
    let answers = join_all(nodes.filter(|node| node.role != NodeRole::Etcd).map(ask)).await;
    match answers.into_iter().flatten().find(|(_, program)| program.cluster_version < OLDEST_PEER_VERSION) {
        Some((node, program)) => anyhow::bail!(
            "{node} runs {program}, which cannot run beside this release\n\
             hint: this upgrade needs a full stop. Take a backup, stop every node on every machine, as with \
             `deltaflow cluster down`, and then start them all with this program."
        ),
        None => Ok(()),
    }
}

/// The configuration that `node` has, if it answers with one that this release can read.
pub(crate) async fn ask_for_config(config: &ClusterConfig, node: NodeName) -> Option<ClusterConfig> {
    match call(config, node, HealthRequest::Config, drop).await {
        Ok(HealthResponse::Config(text)) => toml::from_str(&text?).ok(),
        _ => None,
    }
}

/// Those of `others` that `node` can connect to. There are none unless it answers within `limit`.
pub(crate) async fn ask_what_it_reaches(
    config: &ClusterConfig,
    node: NodeName,
    others: &[NodeName],
    limit: Duration,
) -> Vec<NodeName> {
    match timeout(limit, call(config, node, HealthRequest::Reach(others.to_vec()), drop)).await {
        Ok(Ok(HealthResponse::Reached(names))) => names,
        _ => Vec::new(),
    }
}

/// Fails if the file of `node` lists other nodes for it to call than `config` does, or puts the workers in other zones. It may
/// then know of only one replica or one sequencer, or form replicas in any zones, although it has caught up.
pub async fn check_file(config: &ClusterConfig, node: NodeName, limit: Duration) -> CaughtUp {
    if !matches!(node.role, NodeRole::Gateway | NodeRole::Worker) {
        return Ok(());
    }
    let its = timeout(limit, ask_for_config(config, node)).await.ok().flatten().ok_or(NO_PROGRESS_HEARD)?;
    if its.workers != config.workers || its.sequencers != config.sequencers {
        return Err("its configuration lists other workers or sequencers than this machine's".into());
    }
    let agrees = config.workers.iter().all(|worker| its.zone_of(&worker.host) == config.zone_of(&worker.host));
    if agrees || node.role != NodeRole::Worker {
        Ok(())
    } else {
        Err("it has other zones; run `deltaflow cluster set-zones` on its machine".into())
    }
}

/// Asks whether `node` has caught up, and waits for the answer however long that takes.
pub async fn ask(config: &ClusterConfig, node: NodeName) -> CaughtUp {
    ask_noting_progress(config, node, &watch::Sender::default()).await
}

/// Fails only if a restart of `node` would help. A node that is starting, catching up or waiting for others passes.
pub async fn check_alive(config: &ClusterConfig, node: NodeName) -> Result<(), String> {
    if node.role == NodeRole::Etcd {
        let is_left_out = is_left_out_of_etcd(config, node).await;
        return if is_left_out { Err("it does not follow the other members".into()) } else { Ok(()) };
    }
    let address = config.address(node).map_err(|error| error.to_string())?;
    // A silent name server would look like a silent node.
    let Ok(Ok(_)) = timeout(LOOKUP_TIMEOUT, lookup_host(address.health())).await else { return Ok(()) };
    // A node that is starting refuses the connection, and one that is configured otherwise refuses the greeting.
    let client = Client::<HealthProtocol>::new(address.health(), greeting(config, node));
    match client.call(&HealthRequest::Layout).await {
        Err(WireError::Silent) => Err("it does not answer".into()),
        _ => Ok(()),
    }
}

/// Whether this etcd member alone fails its check. A member that was unreachable while the others compacted their log
/// never follows them again, and nor does one whose data is damaged.
pub(crate) async fn is_left_out_of_etcd(config: &ClusterConfig, node: NodeName) -> bool {
    let fits_the_symptom = async |(number, member): (usize, &Address)| {
        member.as_etcd_member().check().await.is_err() == (number == node.number)
    };
    !join_all(config.etcd.iter().enumerate().map(fits_the_symptom)).await.contains(&false)
        || has_damaged_data(config, node).await
}

async fn has_damaged_data(config: &ClusterConfig, member: NodeName) -> bool {
    config.etcd_client(&config.layout()).is_at_odds(member.number).await
}

/// Waits for a node's answer for at most `limit`, and otherwise fails with how far the node has got.
pub async fn ask_within(config: &ClusterConfig, node: NodeName, limit: Duration) -> CaughtUp {
    let progress = watch::Sender::new(NO_PROGRESS_HEARD.to_owned());
    let answer = timeout(limit, ask_noting_progress(config, node, &progress)).await;
    answer.unwrap_or_else(|_| Err(progress.borrow().clone()))
}

/// Waits for a node's answer, and meanwhile tells `report` once in each `period` how far the node has got.
///
/// A store that is copying a large disk takes long to answer, and hanging up would only make it start over.
pub async fn ask_reporting(
    config: &ClusterConfig,
    node: NodeName,
    period: Duration,
    report: impl Fn(&str),
) -> CaughtUp {
    let progress = watch::Sender::new(NO_PROGRESS_HEARD.to_owned());
    let mut asking = pin!(ask_noting_progress(config, node, &progress));
    loop {
        match timeout(period, &mut asking).await {
            Ok(answer) => return answer,
            Err(_) => report(&progress.borrow()),
        }
    }
}

async fn ask_noting_progress(config: &ClusterConfig, node: NodeName, progress: &watch::Sender<String>) -> CaughtUp {
    let address = config.address(node).map_err(|error| error.to_string())?;
    if node.role == NodeRole::Etcd {
        address.as_etcd_member().check().await.map_err(|error| error.to_string())?;
        if has_damaged_data(config, node).await {
            return Err("its data differs from that of the other members; restart it".into());
        }
        let layout = match config.layout_version() {
            0 => config.layout(),
            _ => ask_for_layout(config).await.ok_or("cannot reach any of the log's witnesses")?,
        };
        let cluster = layout.cluster_id(&config.name);
        return Witnesses::connect(&CurrentLayout::new(layout, cluster))
            .catch_up()
            .await
            .map_err(|error| error.message);
    }
    match call(config, node, HealthRequest::CaughtUp, |latest| _ = progress.send_replace(latest)).await? {
        HealthResponse::CaughtUp(caught_up) => caught_up,
        _ => Err("it answered a different request".into()),
    }
}

async fn call(
    config: &ClusterConfig,
    node: NodeName,
    request: HealthRequest,
    on_progress: impl Fn(String),
) -> Result<HealthResponse, String> {
    let address = config.address(node).map_err(|error| error.to_string())?;
    let client = Client::<HealthProtocol>::new(address.health(), greeting(config, node));
    let no_answer = |error| format!("no answer: {error}");
    let mut responses = client.stream(&request).await.map_err(no_answer)?;
    loop {
        match responses.next().await.map_err(no_answer)? {
            Some(HealthResponse::Progress(latest)) => on_progress(latest),
            Some(answer) => return Ok(answer),
            None => return Err("no answer: it hung up".into()),
        }
    }
}

/// The id that a health connection must present. Unlike [`ClusterLayout::cluster_id`], it leaves out the layout, so that a node
/// with the wrong one can learn the right one. It includes a worker's name, since a worker's position in its list
/// decides its shard but is not part of the layout.
fn greeting(config: &ClusterConfig, node: NodeName) -> ClusterId {
    let cluster = ClusterId::named(&config.name);
    if node.role == NodeRole::Worker { cluster.qualified(node.to_string().as_bytes()) } else { cluster }
}

#[cfg(test)]
#[path = "health_tests.rs"]
mod tests;
