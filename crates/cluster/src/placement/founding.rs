//! Gathers a replica's processes, as its founder or as one who is invited.

use std::time::Duration;

use deltaflow_dataflow::Shape;
use deltaflow_model::{Code, Error};
use deltaflow_wire::Replies;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::legacy::{self, PassedOver};
use super::protocol::{Charter, Control, Membership, Request, Response};
use super::{Founder, Node, mesh};
use crate::WorkerAddress;
use crate::checkpoint::{Choice, Incarnation, PartId};
use crate::courier::{self, Stranded};
use crate::replica::{Condition, Process, Replica, Restored, STATS_EVERY, rebuild, restore};
use crate::stats::Usage;

/// How long a worker that has resigned founds no replica. A spare, if there is one, takes its place in a fraction of that.
const REST_AFTER_RESIGNING: Duration = Duration::from_secs(10);
/// How long the other replica has to say how it is doing. One that takes longer is in no state to serve a view.
const CONDITION_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a replica is no more.
enum Ending {
    CannotRestore(String),
    Failed(Error),
}

/// Founds a replica and leads it for as long as it lasts.
pub(super) async fn found(node: &Node, members: Vec<usize>, passed_over: &mut PassedOver) -> Error {
    let shard = node.shard();
    if members.iter().any(|&member| member >= shard.len()) {
        return Error::new(Code::Cancelled, "workers have been removed");
    }
    // The readings may still be those of a replica that this worker assisted.
    *node.vitals.lock() = Default::default();
    let (replica, mut helm) = Replica::new(&node.host, node.vitals.clone());
    node.leading.send_replace(Some((replica.clone(), members.clone())));
    let incarnation = Incarnation::new(members.len(), node.topology.borrow().threads);
    let start_from = legacy::choose_start(node, incarnation, &shard, &members, passed_over).await;
    let charter = Charter { incarnation, shard, members, start_from };
    match &charter.start_from {
        Some(Choice { checkpoint, sources }) => {
            tracing::info!(members = ?charter.members, ?sources, "founding a replica from {checkpoint}");
        }
        None => tracing::info!(members = ?charter.members, "founding a replica from the log's tables"),
    }

    let parts_saved = helm.parts_saved.clone();
    let mut memberships: FuturesUnordered<_> =
        (1..incarnation.processes).map(|process| invite(node, &charter, process, &parts_saved)).collect();
    let others = || other_replicas(node).boxed();
    let leading = async {
        match take_place(node, &charter, 0).await {
            Ok((shape, restored)) => {
                Ending::Failed(helm.lead(&node.host, incarnation, shape, restored, Some(&others)).await)
            }
            Err(ending) => ending,
        }
    };
    let ending = tokio::select! {
        ending = leading => ending,
        Some(ending) = memberships.next() => ending,
        Stranded { shard, after } = courier::collect(&replica.post, &node.topology) => {
            passed_over.stranded_at = Some(after);
            if charter.start_from.is_none() && let Err(error) = rebuild(&node.host, replica.post.build().await).await {
                return error;
            }
            return Error::new(Code::HistoryGone, format!("shard {shard} no longer has its letters after {after}"));
        }
    };
    match ending {
        Ending::Failed(error) if error.code == Code::Overloaded => {
            // The worker keeps its seat meanwhile, so that the others pass it over when they look for a founder.
            tracing::warn!("{error}");
            drop((memberships, helm, replica));
            node.step_down();
            sleep(REST_AFTER_RESIGNING).await;
            error
        }
        Ending::Failed(error) => error,
        Ending::CannotRestore(reason) => {
            passed_over.unusable.extend(charter.start_from.as_ref().map(|choice| choice.checkpoint));
            Error::new(Code::Unavailable, format!("passing over a checkpoint: {reason}"))
        }
    }
}

/// The condition of each other replica of the shard whose leader answers in time.
async fn other_replicas(node: &Node) -> Vec<Condition> {
    let ask =
        async |worker: WorkerAddress| match timeout(CONDITION_TIMEOUT, node.peer(&worker).call(&Request::Condition))
            .await
        {
            Ok(Ok(Response::Condition(condition))) => Some(condition),
            _ => None,
        };
    let others = node.shard().into_iter().filter(|worker| worker.name != node.name);
    futures::future::join_all(others.map(ask)).await.into_iter().flatten().collect()
}

/// Serves as `process` of another's replica, until it fails or the founder hangs up.
pub(super) async fn join(node: &Node, charter: Charter, process: usize, replies: Replies<Control>) {
    let Some(_seat) = node.seating.take_seat() else { return };
    tracing::info!(members = ?charter.members, process, "joining a replica");
    *node.vitals.lock() = Default::default();
    let tell = async |news| replies.send(&Response::Membership(news)).await.is_ok();
    let (shape, Restored { part, ledger, .. }) = match take_place(node, &charter, process).await {
        Ok(place) => place,
        Err(Ending::CannotRestore(reason)) => {
            tell(Membership::CannotRestore(reason)).await;
            return;
        }
        Err(Ending::Failed(error)) => return tracing::warn!("cannot join the replica: {error}"),
    };
    let (process, saver) =
        Process::start(&node.host, charter.incarnation, shape, part.workers, ledger, &node.vitals, drop);
    let (on_saved, mut saved) = mpsc::channel(1);
    tokio::select! {
        error = process.assist(saver, on_saved) => tracing::warn!("the replica has ended: {error}"),
        () = async { while saved.recv().await.is_some() && tell(Membership::PartSaved).await {} } => {}
        () = async { while tell(Membership::Usage(usage(node))).await { sleep(STATS_EVERY).await } } => {}
    }
}

fn usage(node: &Node) -> Usage {
    node.host.usage(&node.vitals.lock().workers)
}

/// Lasts as long as the member does.
async fn invite(node: &Node, charter: &Charter, process: usize, parts_saved: &Semaphore) -> Ending {
    let worker = charter.member(process);
    let name = &worker.name;
    let lost = |how: String| Ending::Failed(Error::new(Code::Unavailable, format!("lost {name}: {how}")));
    let mut news = match node.peer(worker).stream(&Request::Join { charter: charter.clone(), process }).await {
        Ok(news) => news,
        Err(error) => return lost(error.to_string()),
    };
    loop {
        match news.next().await {
            Ok(Some(Response::Membership(Membership::PartSaved))) => parts_saved.add_permits(1),
            Ok(Some(Response::Membership(Membership::Usage(usage)))) => {
                drop(node.vitals.lock().members.insert(process, usage))
            }
            Ok(Some(Response::Membership(Membership::CannotRestore(reason)))) => return Ending::CannotRestore(reason),
            Ok(_) => return lost("it left, or is in another replica".into()),
            Err(error) => return lost(error.to_string()),
        }
    }
}

/// Loads this process's state, and then connects it to the others, which waits for them to have loaded theirs.
async fn take_place(node: &Node, charter: &Charter, process: usize) -> Result<(Shape, Restored), Ending> {
    let restored = match &charter.start_from {
        None => Restored::default(),
        Some(Choice { checkpoint, sources }) => {
            let pieces = |part: PartId| legacy::pieces(node, &charter.shard[sources[part.process]], part);
            let restored = restore(&node.host, *checkpoint, charter.incarnation, process, &node.vitals, pieces).await;
            restored.map_err(|error| Ending::CannotRestore(format!("{checkpoint}, held by {sources:?}: {error}")))?
        }
    };
    let peers = mesh::connect(node, charter, process).await.map_err(|error| {
        Ending::Failed(Error::new(Code::Unavailable, format!("cannot connect the replica's processes: {error}")))
    })?;
    Ok((
        Shape {
            place: node.host.place,
            threads: charter.incarnation.threads,
            memory: node.host.memory.clone(),
            process,
            peers,
        },
        restored,
    ))
}
