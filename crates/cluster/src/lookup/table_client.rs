//! Sends a probe of a table to the processes that hold its rows, and to the other replica's if those are slow or lost.
//!
//! A request says which process of how many it is meant for, and any other refuses it. So what this client believes
//! about the replicas affects only how soon it gets an answer.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use deltaflow_dataflow::ReadTime;
use deltaflow_ir::{Among, Probe};
use deltaflow_model::{Chunk, CommitTime};
use deltaflow_wire::Client;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{ProbeMiss, ProbeOutcome, TableProbe};
use crate::protocol::{WorkerProtocol, WorkerRequest, WorkerResponse, WorkerStatus};
use crate::{Topology, WorkerAddress};

/// A probe that has had no answer for this long goes to the other replica too. A probe of memory takes under a
/// millisecond and one of the disk a few, so this is seldom spent, and it is all that a paused node costs.
const HEDGE_AFTER: Duration = Duration::from_millis(8);
/// While a shard is being probed, its workers are asked this often which replicas they lead.
const SURVEY_EVERY: Duration = Duration::from_millis(500);
/// A worker that does not answer that question for this long counts as leading none.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica that could not be reached is not asked again for the same probe until this much later.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Probes the tables of all leaf shards. It connects to a shard only when that is first probed.
pub(crate) struct TableClient {
    topology: watch::Receiver<Topology>,
    shards: Vec<Arc<Mutex<ShardReplicas>>>,
    /// Counts the probes of replicated tables, so that they go to the shards in turn.
    replicated_probes: AtomicUsize,
}

/// What is known of one shard's replicas.
#[derive(Default)]
struct ShardReplicas {
    /// A client for each worker. An address may pass to a worker of another name, which it greets otherwise.
    clients: HashMap<WorkerAddress, Client<WorkerProtocol>>,
    /// Each replica, by the rank of its leader.
    replicas: BTreeMap<usize, Arc<KnownReplica>>,
    /// The rank of the leader whose replica last answered first. It is asked first, which also keeps its cache warm.
    preferred: Option<usize>,
    surveyed_at: Option<Instant>,
}

struct KnownReplica {
    /// A client for each process, in order.
    processes: Vec<Client<WorkerProtocol>>,
    is_caught_up: bool,
}

impl TableClient {
    pub(crate) fn new(topology: watch::Receiver<Topology>) -> Self {
        let shards = (0..topology.borrow().sharding.leaves).map(|_| Arc::default()).collect();
        Self { topology, shards, replicated_probes: AtomicUsize::new(0) }
    }

    /// Probes the shards that may hold the rows. It waits for as long as one of them has no replica.
    pub(crate) async fn probe(&self, request: TableProbe, is_replicated: bool) -> ProbeOutcome {
        if is_replicated {
            return self.probe_shard(self.replicated_probes.fetch_add(1, Relaxed) % self.shards.len(), request).await;
        }
        let shares = request.probe.divide(Among::Shards(self.shards.len()));
        let ask = |shard, share| self.probe_shard(shard, share);
        at_one_time(&request, shares, ask).await
    }

    /// Asks the shard's replicas one after another, without withdrawing earlier requests, until one answers.
    async fn probe_shard(&self, shard: usize, request: TableProbe) -> ProbeOutcome {
        let mut asked = FuturesUnordered::new();
        let mut has_been_asked = BTreeMap::<usize, Option<ProbeMiss>>::new();
        loop {
            let replicas = self.replicas_of(shard);
            // A replica that lacks the index or the time is no reason to give up while the other may have it.
            let has_missed = |(leader, _): &(usize, _)| has_been_asked.get(leader).is_some_and(Option::is_some);
            let mut dependable = replicas.iter().filter(|(_, replica)| replica.is_caught_up);
            if let Some(miss) = has_been_asked.values().flatten().next().filter(|_| dependable.all(has_missed)) {
                return Err(miss.clone());
            }
            if let Some((leader, replica)) = replicas.into_iter().find(|(it, _)| !has_been_asked.contains_key(it)) {
                has_been_asked.insert(leader, None);
                let request = &request;
                asked.push(async move { (leader, probe_replica(&replica, self.shards.len(), request).await) });
            }
            let (leader, outcome) = tokio::select! {
                Some(finished) = asked.next() => finished,
                () = sleep(HEDGE_AFTER) => continue,
            };
            match outcome {
                Some(Err(miss @ (ProbeMiss::NoIndex | ProbeMiss::Expired))) => {
                    _ = has_been_asked.insert(leader, Some(miss))
                }
                Some(outcome) => {
                    self.shards[shard].lock().preferred = Some(leader);
                    return outcome;
                }
                None => _ = has_been_asked.remove(&leader),
            }
        }
    }

    /// The shard's replicas by the ranks of their leaders, in the order in which to ask them.
    fn replicas_of(&self, shard: usize) -> Vec<(usize, Arc<KnownReplica>)> {
        let mut known = self.shards[shard].lock();
        if known.surveyed_at.is_none_or(|surveyed_at| surveyed_at.elapsed() >= SURVEY_EVERY) {
            known.surveyed_at = Some(Instant::now());
            self.survey(shard, &mut known);
        }
        let mut replicas = Vec::from_iter(known.replicas.iter().map(|(&leader, replica)| (leader, replica.clone())));
        replicas.sort_by_key(|(leader, replica)| (!replica.is_caught_up, Some(*leader) != known.preferred));
        replicas
    }

    /// Asks each of the shard's workers, in the background, whether it leads a replica.
    fn survey(&self, shard: usize, known: &mut ShardReplicas) {
        let topology = self.topology.borrow();
        let client_of = |worker: &WorkerAddress| {
            let client = known.clients.get(worker).cloned();
            (worker.clone(), client.unwrap_or_else(|| worker.client(topology.cluster)))
        };
        let by_rank = Vec::from_iter(topology.shard(shard).map(client_of));
        known.clients = by_rank.iter().cloned().collect();
        known.replicas.retain(|&leader, _| leader < by_rank.len());
        let by_rank: Arc<[_]> = by_rank.into_iter().map(|(_, client)| client).collect();
        for rank in 0..by_rank.len() {
            let by_rank = by_rank.clone();
            let known = self.shards[shard].clone();
            tokio::spawn(async move {
                let replica = match timeout(SURVEY_TIMEOUT, by_rank[rank].call(&WorkerRequest::Status)).await {
                    Ok(Ok(WorkerResponse::Status(WorkerStatus::Leading { members, trails, .. }))) => {
                        let processes =
                            members.iter().map(|&member| by_rank.get(member).cloned()).collect::<Option<_>>();
                        processes.map(|processes| KnownReplica { processes, is_caught_up: trails.is_some() })
                    }
                    _ => None,
                };
                match replica {
                    Some(replica) => known.lock().replicas.insert(rank, Arc::new(replica)),
                    None => known.lock().replicas.remove(&rank),
                };
            });
        }
    }
}

/// Probes the processes that may hold the rows, of a replica of one of so many `shards`. If one is lost, it returns `None`
/// after a pause.
async fn probe_replica(replica: &KnownReplica, shards: usize, request: &TableProbe) -> Option<ProbeOutcome> {
    let processes = replica.processes.len();
    // A worker is chosen by a range of slots, so the workers of one process together have that process's range.
    let shares = request.probe.divide(Among::Workers { workers: processes, shards });
    let ask = async |process: usize, probe| match replica.processes[process]
        .call(&WorkerRequest::Probe { probe, process, processes })
        .await
    {
        Ok(WorkerResponse::Probed(outcome)) => outcome.map_err(Some),
        _ => Err(None),
    };
    match at_one_time(request, shares, ask).await {
        Ok(found) => Some(Ok(found)),
        Err(Some(miss)) => Some(Err(miss)),
        Err(None) => {
            sleep(RETRY_AFTER).await;
            None
        }
    }
}

/// Has `ask` make each of the `shares` of `request`, which come with the places that they are for. If the places choose
/// different times, they are all asked again for the earliest of those.
async fn at_one_time<E, F: Future<Output = Result<(CommitTime, Vec<Chunk>), E>>>(
    request: &TableProbe,
    shares: Vec<(usize, Probe)>,
    ask: impl Fn(usize, TableProbe) -> F,
) -> Result<(CommitTime, Vec<Chunk>), E> {
    let mut when = request.when;
    // Rows are dealt out by a hash, so twice an even share is enough unless they all have one key.
    let max_weight = request.max_weight.min(2 * request.max_weight / shares.len().max(1));
    loop {
        let share = |probe: &Probe| TableProbe { index: request.index.clone(), probe: probe.clone(), when, max_weight };
        let found = try_join_all(shares.iter().map(|(place, probe)| ask(*place, share(probe)))).await?;
        let earliest = found.iter().map(|(time, _)| *time).min().unwrap_or(when.earliest());
        if found.iter().all(|(time, _)| *time == earliest) {
            return Ok((earliest, found.into_iter().flat_map(|(_, parts)| parts).collect()));
        }
        when = ReadTime::Exactly(earliest);
    }
}
