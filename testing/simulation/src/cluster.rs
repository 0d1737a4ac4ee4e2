//! The machines of a cluster, and the real parts that run on each, wired as `deltaflow node` wires them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltaflow_cluster::{SlotAssignment, Slots};
use deltaflow_ir::Sharding;
use deltaflow_log::local::Folder;
use deltaflow_log::{Log, Sequencer, SequencerLink, Writer};
use deltaflow_model::{Code, Error, Result};
use deltaflow_quorum::{
    ClusterLayout, CurrentLayout, MedianClock, Store, Stores, Ticks, TicksWithLayout, Witness, Witnesses,
};
use deltaflow_wire::ClusterId;
use deltaflow_wire::release::CLUSTER_VERSION;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::Instrument;

use crate::clients::LEAF;
use crate::disk::{Disk, Paced};
use crate::etcd::Etcd;
use crate::history::History;
use crate::machine::{Machine, Process, Role, any, millis, one_in};
use crate::network::{Listener, Network};
use crate::worker::Worker;
use crate::zones;

const NAME: &str = "simulated";
/// How many stores wait to be added, in a cluster whose layout changes.
const SPARE_STORES: usize = 3;

pub(crate) struct Cluster {
    pub(crate) machines: Vec<Arc<Machine>>,
    pub(crate) etcd: Arc<Etcd>,
    pub(crate) history: Arc<History>,
    pub(crate) processes_per_replica: usize,
    /// The zone of each machine, by its name. It is empty in a cluster without zones.
    pub(crate) zones: BTreeMap<String, &'static str>,
    /// Whether an operator changes the layout.
    pub(crate) is_reshaped: bool,
    /// The layout in the configuration file.
    pub(crate) configured: Mutex<ClusterLayout>,
    /// Every version of the layout that the log is known to have stated, oldest first.
    pub(crate) stated: Mutex<Vec<ClusterLayout>>,
    network: Arc<Network>,
    /// The running nodes, by the name of their machine.
    nodes: Mutex<BTreeMap<String, (Arc<Process>, Node)>>,
}

/// What a running process offers to clients and operators.
#[derive(Clone)]
pub(crate) enum Node {
    Store(Arc<Store>, Arc<Witness>),
    Sequencer(Arc<Sequencer>),
    Gateway(Writer),
    Replica(Log, SequencerLink),
    Worker(Arc<Worker>),
}

impl Cluster {
    pub(crate) fn new(scratch: &Path, is_reshaped: bool, has_zones: bool) -> Arc<Self> {
        let stores = if has_zones { fastrand::usize(3..=9) } else { any(&[3, 3, 3, 4]) };
        let sequencers = any(&[2, 2, 3]);
        let mut layout = ClusterLayout {
            stores: (0..stores).map(|number| format!("store-{number}")).collect(),
            witnesses: std::array::from_fn(|number| format!("witness-{number}")),
            etcd: (0..3).map(|number| format!("etcd-{number}")).collect(),
            ..ClusterLayout::default()
        };
        let stores = if is_reshaped && !has_zones { stores + SPARE_STORES } else { stores };
        let roles = [(Role::Store, stores), (Role::Etcd, 3), (Role::Sequencer, sequencers), (Role::Gateway, 2)];
        let processes_per_replica = fastrand::usize(1..=3);
        // Their chatter is costly, and has no bearing on the log.
        let workers = if one_in(if has_zones { 2 } else { 6 }) {
            2 * processes_per_replica + fastrand::usize(..=processes_per_replica)
        } else {
            0
        };
        let machine = |role, number| {
            let name = format!("{role:?}-{number}").to_lowercase();
            let disk = Disk::empty(scratch.join(&name));
            let (ailments, process) = Default::default();
            Arc::new(Machine { role, number, name, disk, release: CLUSTER_VERSION.into(), ailments, process })
        };
        let machines: Vec<_> = (roles.into_iter().chain([(Role::Replica, 2), (Role::Worker, workers)]))
            .flat_map(|(role, count)| (0..count).map(move |number| machine(role, number)))
            .collect();
        let zones = if has_zones { zones::of_machines(&machines, processes_per_replica) } else { BTreeMap::new() };
        if has_zones && !is_reshaped {
            layout.store_zones = layout.stores.iter().map(|store| zones[store].into()).enumerate().collect();
        }
        let members = machines.iter().filter(|machine| machine.role == Role::Etcd).cloned().collect();
        let etcd = Arc::new(Etcd::new(members));
        Arc::new(Self {
            machines,
            etcd,
            history: Arc::default(),
            processes_per_replica,
            zones,
            is_reshaped,
            configured: Mutex::new(layout.clone()),
            stated: Mutex::new(vec![layout]),
            network: Network::install(),
            nodes: Mutex::default(),
        })
    }

    pub(crate) fn those(&self, role: Role) -> Vec<Arc<Machine>> {
        self.machines.iter().filter(|machine| machine.role == role).cloned().collect()
    }

    /// The nodes that share a host with this one, itself included. Store N, etcd member N and sequencer N do.
    pub(crate) fn on_host_of(&self, node: &Machine) -> Vec<Arc<Machine>> {
        let shares = |other: &&Arc<Machine>| {
            other.number == node.number && matches!(other.role, Role::Store | Role::Etcd | Role::Sequencer)
        };
        self.machines.iter().filter(shares).cloned().collect()
    }

    pub(crate) fn any(&self, role: Role) -> Arc<Machine> {
        any(&self.those(role))
    }

    /// Starts a machine's node, unless it is running.
    pub(crate) fn start(self: &Arc<Self>, machine: &Arc<Machine>) {
        if machine.is_up() {
            return;
        }
        machine.disk.mount();
        let ended = Default::default();
        let lost_power = Default::default();
        let process = Arc::new(Process { machine: machine.clone(), ended, lost_power });
        *machine.process.lock() = Some(process.clone());
        let cluster = self.clone();
        let span = tracing::info_span!("", on = machine.name);
        let life = async move {
            tokio::select! {
                biased;
                () = process.ended.cancelled() => {}
                () = Wiring::new(&cluster, &process).run() => {}
            }
            cluster.nodes.lock().retain(|_, (process, _)| !process.ended.is_cancelled());
        };
        tokio::spawn(life.instrument(span));
    }

    /// Makes a call to a node, which gets no answer if that is down or dies meanwhile.
    pub(crate) async fn call<T>(&self, machine: &Machine, call: impl AsyncFnOnce(Node) -> Result<T>) -> Result<T> {
        let no_answer = || Error::new(Code::Unavailable, format!("{} is down", machine.name));
        let (process, node) = self.nodes.lock().get(&machine.name).cloned().ok_or_else(no_answer)?;
        tokio::select! {
            biased;
            () = process.ended.cancelled() => Err(no_answer()),
            outcome = call(node) => outcome,
        }
    }

    /// The log as a running replica's machine reaches it.
    pub(crate) async fn log_of(&self, replica: &Machine) -> Log {
        let log = async |node| if let Node::Replica(log, _) = node { Ok(log) } else { unreachable!("it is a replica") };
        self.call(replica, log).await.unwrap()
    }

    /// Returns the workers that are running.
    pub(crate) fn workers(&self) -> Vec<Arc<Worker>> {
        let worker = |(process, node): &(Arc<Process>, Node)| match node {
            Node::Worker(worker) if !process.ended.is_cancelled() => Some(worker.clone()),
            _ => None,
        };
        self.nodes.lock().values().filter_map(worker).collect()
    }

    /// Waits as `deltaflow cluster start` does, until the cluster could lose another node.
    pub(crate) async fn caught_up(&self, machine: &Machine) {
        self.caught_up_under(machine, 0).await;
    }

    /// The latest layout that a running store's witness knows the log to have stated.
    pub(crate) fn layout_of(&self, store: &Machine) -> Option<ClusterLayout> {
        if let (_, Node::Store(_, witness)) = self.nodes.lock().get(&store.name)? { witness.layout() } else { None }
    }

    /// Waits until a node has caught up, and in the case of a store under this `version` of the layout or a later one.
    pub(crate) async fn caught_up_under(&self, machine: &Machine, version: u64) {
        let check = async |node| match node {
            Node::Store(_, witness) if witness.layout().map_or(0, |layout| layout.version) < version => {
                Err(Error::new(Code::Unavailable, "it has yet to learn of the layout"))
            }
            Node::Store(store, witness) => {
                store.repair().await?;
                witness.catch_up().await
            }
            Node::Sequencer(sequencer) => sequencer.catch_up().await,
            Node::Gateway(writer) => writer.head().await.map(drop),
            Node::Replica(..) => Ok(()),
            Node::Worker(worker) => {
                SlotAssignment::caught_up(&*worker).await.map_err(|why| Error::new(Code::Unavailable, why))
            }
        };
        while machine.role != Role::Etcd && self.call(machine, check).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    }
}

struct Wiring<'a> {
    cluster: &'a Cluster,
    process: &'a Arc<Process>,
    layout: CurrentLayout,
    release: u32,
}

impl<'a> Wiring<'a> {
    /// Wires a process that starts from any layout that the log has stated, as one with an old disk or file may.
    fn new(cluster: &'a Cluster, process: &'a Arc<Process>) -> Self {
        let stated = cluster.stated.lock();
        let first = if cluster.is_reshaped { any(&stated) } else { stated[0].clone() };
        let network = cluster.network.clone();
        let caller = process.clone();
        let layout = CurrentLayout::new(first, id()).resolving(move |port| network.address(&caller, port.into()));
        Self { cluster, process, layout, release: process.machine.release.load(Ordering::Relaxed) }
    }

    async fn run(self) {
        tokio::join!(self.run_role(), self.keep_learning_layout());
    }

    /// Stands for the configuration file, through which a node that is far out of date finds the witnesses in the end.
    async fn keep_learning_layout(&self) {
        if !self.cluster.is_reshaped {
            return;
        }
        loop {
            sleep(millis(..10_000)).await;
            self.layout.adopt(self.cluster.stated.lock().last().unwrap());
        }
    }

    async fn run_role(&self) {
        match self.process.machine.role {
            Role::Store => self.run_store().await,
            Role::Sequencer => self.run_sequencer().await,
            Role::Gateway => {
                // So that a leaf meets segments that were dealt for its cut, and others that were not.
                let sharding = if self.process.machine.number == 0 { LEAF.sharding } else { Sharding::WHOLE };
                self.offer(Node::Gateway(Writer::with_sharding(watch::channel(sharding).1, self.log(), self.link())));
            }
            Role::Replica => self.offer(Node::Replica(self.log(), self.link())),
            Role::Worker => self.run_worker().await,
            Role::Etcd => {}
        }
        std::future::pending().await
    }

    async fn run_store(&self) {
        let machine = &self.process.machine;
        let disk =
            Paced { folder: Folder::open(&machine.disk.root.join("blobs")).unwrap(), process: self.process.clone() };
        // This fails only if the power just has.
        let Ok(store) = Store::open(Arc::new(disk), machine.number, self.stores(), self.ticks()).await else { return };
        let folder = machine.disk.root.join("witness");
        let address = format!("witness-{}", machine.number);
        let witness = Witness::open(&folder, address, self.witnesses(), self.etcd(), machine.clone()).unwrap();
        self.offer(Node::Store(store.clone(), witness.clone()));
        store.share_disk_with(witness.clone());
        tokio::join!(store.run(self.listen("store"), id()), witness.clone().run(self.listen("witness"), id()), async {
            panic!("{} has failed: {}", machine.name, witness.failed().await)
        });
    }

    async fn run_sequencer(&self) {
        let machine = &self.process.machine;
        let clock = Arc::new(MedianClock::start(machine.clone(), &self.witnesses()));
        let ticks = self.ticks();
        let sequencer = Arc::new(Sequencer::start(self.log_over(ticks.clone()), clock, machine.number as u32));
        self.offer(Node::Sequencer(sequencer.clone()));
        tokio::select! {
            () = sequencer.link().serve(self.listen("sequencer"), id()) => {}
            error = sequencer.failed() => panic!("{} has failed: {error}", machine.name),
            () = self.keep_proposing(&ticks), if self.cluster.is_reshaped => {}
        }
    }

    async fn keep_proposing(&self, ticks: &TicksWithLayout<Ticks>) {
        let witnesses = self.witnesses();
        let stores = self.stores();
        loop {
            let configured = self.cluster.configured.lock().clone();
            ticks.propose(&configured, &witnesses, &stores).await.ok();
            sleep(millis(..500)).await;
        }
    }

    async fn run_worker(&self) {
        let peers = self.addresses(Role::Worker, "worker");
        let machines = Vec::from_iter(peers.iter().map(String::as_str));
        let workers = self.cluster.those(Role::Worker);
        let zones = Vec::from_iter(workers.iter().filter_map(|worker| self.cluster.zones.get(&worker.name).copied()));
        let size = self.cluster.processes_per_replica;
        let poll_every = Duration::from_millis(200);
        let slots = if zones.is_empty() {
            Slots::new(&machines, peers.len(), size, poll_every)
        } else {
            Slots::in_zones(&zones, peers.len(), size, poll_every)
        };
        let worker = Worker::new(SlotAssignment::new(self.process.machine.number), slots, peers, id());
        self.offer(Node::Worker(worker.clone()));
        worker.run(self.listen("worker"), id()).await;
    }

    fn offer(&self, node: Node) {
        self.cluster.nodes.lock().insert(self.process.machine.name.clone(), (self.process.clone(), node));
    }

    fn log(&self) -> Log {
        self.log_over(self.ticks())
    }

    fn log_over(&self, ticks: Arc<TicksWithLayout<Ticks>>) -> Log {
        self.cluster.history.watch(Log { blobs: Arc::new(self.stores()), ticks }, self.process)
    }

    fn ticks(&self) -> Arc<TicksWithLayout<Ticks>> {
        Arc::new(TicksWithLayout::new(Ticks::new(self.etcd(), self.witnesses()), &self.layout).of_release(self.release))
    }

    fn stores(&self) -> Stores {
        let zone = self.cluster.zones.get(&self.process.machine.name).map(|&zone| zone.to_owned());
        Stores::connect(&self.layout).in_zone(watch::channel(zone).1)
    }

    fn witnesses(&self) -> Witnesses {
        Witnesses::connect(&self.layout)
    }

    fn etcd(&self) -> deltaflow_quorum::etcd::Etcd {
        deltaflow_quorum::etcd::Etcd::with_endpoints(self.cluster.etcd.endpoints(self.process), NAME)
    }

    fn link(&self) -> SequencerLink {
        SequencerLink::connect(self.addresses(Role::Sequencer, "sequencer"), id())
    }

    fn listen(&self, service: &str) -> Listener {
        self.cluster.network.listen(self.process, format!("{service}-{}", self.process.machine.number))
    }

    fn addresses(&self, role: Role, service: &str) -> Vec<String> {
        let address = |number| self.cluster.network.address(self.process, format!("{service}-{number}"));
        (0..self.cluster.those(role).len()).map(address).collect()
    }
}

fn id() -> ClusterId {
    ClusterId::named(NAME)
}
