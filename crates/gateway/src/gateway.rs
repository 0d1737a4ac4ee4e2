//! The state that all connections of a gateway share.

use std::ops::Deref;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use deltaflow_cluster::Replicas;
use deltaflow_connectors::RowCounters;
use deltaflow_log::{BackupSettings, Writer};
use deltaflow_memory::MemoryTree;
use deltaflow_model::{NodeLiveness, NodeUsage, Result};

use crate::access::accounts::Authenticator;
use crate::arriving_bodies::ArrivingBodies;
use crate::decoding::DecodingRoom;
use crate::definition_memory::DefinitionWeights;
use crate::follow::ReplacedViews;
use crate::intake::IntakeStats;
use crate::live::LiveQueries;
use crate::load_turns::LoadTurns;
use crate::monitoring::ClusterMonitor;
use crate::operations::{AuditLog, SessionRegistry};
use crate::readiness::LatestTrial;
use crate::recent_heads::RecentHeads;
use crate::request_memory::LongHeads;
use crate::single_runs::RecentRuns;

/// Serves clients. It can't tell whether its log and its replicas are in this process or on other machines.
#[derive(Clone)]
pub struct Gateway(Arc<Parts>);

/// The contents of a [`Gateway`]. They are behind one `Arc`, since each request clones the gateway several times, on
/// threads that would contend for every reference count.
pub struct Parts {
    /// The name of this node.
    pub(crate) name: String,
    pub(crate) writer: Writer,
    pub(crate) replicas: Replicas,
    pub(crate) authenticator: Authenticator,
    pub(crate) memory: MemoryTree,
    pub(crate) decoding_room: DecodingRoom,
    pub(crate) arriving_bodies: ArrivingBodies,
    pub(crate) definition_weights: parking_lot::Mutex<DefinitionWeights>,
    pub(crate) long_heads: LongHeads,
    pub(crate) counters: Counters,
    pub(crate) recent_heads: RecentHeads,
    pub(crate) recent_runs: RecentRuns,
    pub(crate) replaced_views: parking_lot::Mutex<ReplacedViews>,
    pub(crate) latest_trial: LatestTrial,
    pub(crate) intake: IntakeStats,
    pub(crate) load_turns: LoadTurns,
    pub(crate) live_queries: LiveQueries,
    /// Held by the one `VERIFY` that may run at a time.
    pub(crate) verifying: tokio::sync::Mutex<()>,
    /// Held by a transaction with definitions and rows that has lost a race for the catalog's version, so that this
    /// gateway's other definitions let it go first. Correctness does not depend on it.
    pub(crate) definition_turn: tokio::sync::Mutex<()>,
    pub(crate) sessions: SessionRegistry,
    pub(crate) audit: Arc<AuditLog>,
    /// Where the continuous backup is, if there is one.
    pub(crate) backup: OnceLock<BackupSettings>,
    pub(crate) monitor: ClusterMonitor,
    pub(crate) neighbours: Box<dyn Neighbours>,
}

/// Where a gateway is in its cluster.
pub struct GatewayPlace<'a> {
    /// The name of the gateway's node.
    pub name: String,
    /// The gateway's position in the list of gateways.
    pub number: usize,
    /// The node's data folder, in which the audit log is kept.
    pub data: &'a Path,
    /// The way to the cluster's other nodes.
    pub neighbours: Box<dyn Neighbours>,
}

/// The other nodes of a cluster. A gateway uses this only to describe the cluster to its clients.
#[async_trait::async_trait]
pub trait Neighbours: Send + Sync {
    /// The `host:port` at which each gateway speaks HTTP.
    fn gateways(&self) -> Vec<String>;

    /// Returns the name of each node that is not a worker, with `Ok` if the node has caught up and the reason if it has
    /// not.
    async fn check_nodes(&self) -> Vec<(String, Result<(), String>)>;

    /// Finds out whether each node answers, this one included. Unlike a check, a probe costs a node almost nothing.
    async fn probe_nodes(&self) -> Vec<NodeProbe>;

    /// Finds out whether each of the cluster's zones could be lost, given the names of the nodes that seem `well`.
    async fn check_zones(&self, _well: &[&str]) -> Vec<ZoneCheck> {
        Vec::new()
    }

    /// Returns the name of each other gateway, with what [`Gateway::answer_peer`] returned there, if it did in time.
    async fn ask_other_gateways(&self, request: &str) -> Vec<(String, Option<String>)>;
}

/// Whether the cluster could lose one of its zones now.
pub struct ZoneCheck {
    /// The zone's name.
    pub name: String,
    /// The zone's machines.
    pub hosts: std::collections::BTreeSet<String>,
    /// What the cluster would lack without the zone, if anything.
    pub shortfall: Option<String>,
}

/// What a probe has found out about one node.
pub struct NodeProbe {
    /// The node's name, such as `store-1`.
    pub name: String,
    /// The node's role, such as `store`.
    pub role: String,
    /// The name or the address of the node's machine.
    pub host: String,
    /// Whether the node answers.
    pub liveness: NodeLiveness,
}

impl NodeProbe {
    pub(crate) fn usage(&self) -> Option<&NodeUsage> {
        if let NodeLiveness::Up(usage) = &self.liveness { usage.as_ref() } else { None }
    }
}

/// The counts behind this gateway's metrics.
#[derive(Default)]
pub(crate) struct Counters {
    /// Shared with the sources that run on this node, whose rows count too.
    pub rows: Arc<RowCounters>,
    /// Batches that were refused as overloaded, and that the client should send again.
    pub batches_deferred: AtomicU64,
    /// Reads that were answered from indexes.
    pub lookups: AtomicU64,
    /// Reads that ran as dataflows.
    pub queries: AtomicU64,
    pub subscribers: AtomicU64,
    pub subscribers_dropped: AtomicU64,
    pub subscription_bytes: AtomicU64,
}

impl Gateway {
    /// Creates a gateway. With a `token`, clients must present that token or one that was created with it.
    pub fn new(
        writer: Writer,
        replicas: Replicas,
        token: Option<&str>,
        GatewayPlace { name, number, data, neighbours }: GatewayPlace<'_>,
    ) -> Self {
        let memory = replicas.row_store().memory().tree().clone();
        Self(Arc::new(Parts {
            writer,
            decoding_room: DecodingRoom::within(&memory),
            definition_weights: DefinitionWeights::new(&memory).into(),
            long_heads: LongHeads::within(&memory),
            memory,
            replicas,
            authenticator: Authenticator::new(token),
            arriving_bodies: ArrivingBodies::default(),
            counters: Counters::default(),
            recent_runs: RecentRuns::default(),
            recent_heads: RecentHeads::default(),
            replaced_views: Default::default(),
            latest_trial: LatestTrial::default(),
            intake: IntakeStats::default(),
            load_turns: LoadTurns::default(),
            live_queries: LiveQueries::default(),
            verifying: tokio::sync::Mutex::default(),
            definition_turn: tokio::sync::Mutex::default(),
            sessions: SessionRegistry::new(number),
            audit: AuditLog::new(&name, data),
            backup: OnceLock::new(),
            monitor: ClusterMonitor::default(),
            name,
            neighbours,
        }))
    }
}

impl Deref for Gateway {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}
