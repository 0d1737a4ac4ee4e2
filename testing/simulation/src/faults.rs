//! The faults that are injected into the simulated cluster.
//!
//! Invariant: it never does what the cluster is not meant to survive. Only one clock is ever wrong, and a disk goes bad
//! only once the last has been mended, by the cluster's own account. Everything else may happen at once.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::TaskTracker;

use crate::cluster::Cluster;
use crate::disk::Image;
use crate::etcd::Keys;
use crate::machine::{Machine, Role, any, millis, one_in};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Kill,
    PowerLoss,
    Stall,
    CutOff,
    SlowDisk,
    FullDisk,
    WrongClock,
    EmptyDisk,
    OldDisk,
    /// Bits flip, and files are cut short.
    Rot,
    /// No store can read its blobs.
    FailingReads,
    /// The machine receives nothing from one other machine.
    CutOneWay,
    Partition,
    SlowNetwork,
    NoisyNetwork,
    /// Every machine loses power.
    Blackout,
    /// Power fails, here or everywhere, just as a sync is about to take effect.
    PowerLossInSync,
    /// The disk that a store shares with an etcd member is rolled back, so that both forget at once.
    OldHostDisk,
    /// The clock that a store shares with a sequencer is wrong.
    WrongHostClock,
}

pub(crate) struct Striker {
    cluster: Arc<Cluster>,
    /// The one machine whose clock may be wrong.
    odd_clock: Arc<Machine>,
    state: Mutex<State>,
    /// Each ends when its machine has been started again.
    restarts: TaskTracker,
}

#[derive(Default)]
struct State {
    faults: u64,
    bad_disks: u64,
    is_mending: bool,
    /// Rot is found only when a file is read, so no node can say that it has been mended. It comes last.
    has_rot: bool,
    backups: BTreeMap<String, Image>,
    etcd_backup: Keys,
    /// How many more syncs succeed, and for how long the power then stays off.
    fuse: Option<(u32, Duration)>,
}

impl Fault {
    /// Those that disable at most one node, which must not stop the cluster.
    pub(crate) const OF_ONE_NODE: [Self; 10] = [
        Self::Kill,
        Self::PowerLoss,
        Self::Stall,
        Self::CutOff,
        Self::SlowDisk,
        Self::FullDisk,
        Self::WrongClock,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::CutOneWay,
    ];
    /// Those that leave a blob short of copies.
    pub(crate) const OF_DISKS: [Self; 6] =
        [Self::Kill, Self::SlowDisk, Self::FullDisk, Self::FailingReads, Self::EmptyDisk, Self::OldDisk];
    /// Those that strike all the nodes of one host, and those that make the other hosts lag or stay away meanwhile.
    pub(crate) const OF_HOSTS: [Self; 8] = [
        Self::OldHostDisk,
        Self::OldHostDisk,
        Self::WrongHostClock,
        Self::Kill,
        Self::CutOff,
        Self::CutOneWay,
        Self::Partition,
        Self::Blackout,
    ];
    pub(crate) const WORSE: [Self; 7] = [
        Self::Rot,
        Self::FailingReads,
        Self::Partition,
        Self::SlowNetwork,
        Self::NoisyNetwork,
        Self::Blackout,
        Self::PowerLossInSync,
    ];
}

impl Striker {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        let odd_clock = any(&[cluster.those(Role::Store), cluster.those(Role::Sequencer)].concat());
        let striker = Arc::new(Self { cluster, odd_clock, state: Mutex::default(), restarts: TaskTracker::new() });
        let hooked = striker.clone();
        crate::system::on_sync(move |path| hooked.sync(path));
        striker
    }

    /// How many faults there have been, and how many of them were bad disks.
    pub(crate) fn counts(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.faults, state.bad_disks)
    }

    /// Picks a machine to which `fault` applies.
    pub(crate) fn victim(&self, fault: Fault) -> Arc<Machine> {
        let stores = self.cluster.those(Role::Store);
        let workers = self.cluster.those(Role::Worker);
        match fault {
            Fault::WrongClock | Fault::WrongHostClock => self.odd_clock.clone(),
            Fault::OldHostDisk => any(&stores[..3]),
            Fault::EmptyDisk | Fault::OldDisk if one_in(3) => any(&self.cluster.etcd.members),
            Fault::EmptyDisk | Fault::OldDisk | Fault::Rot | Fault::SlowDisk | Fault::FullDisk => any(&stores),
            _ if one_in(2) && !workers.is_empty() => any(&workers),
            _ if one_in(3) => any(&stores),
            _ => any(&self.cluster.machines),
        }
    }

    /// Injects `fault` into one machine. The fault ends by itself after `span`.
    pub(crate) fn strike(self: &Arc<Self>, fault: Fault, victim: &Arc<Machine>, span: Duration) {
        tracing::info!("FAULT: {fault:?} on {} for {span:?}", victim.name);
        self.state.lock().faults += 1;
        self.back_up();
        let all = &self.cluster.machines;
        match fault {
            Fault::Kill => self.stop(victim, Machine::kill, span),
            Fault::PowerLoss => self.stop(victim, Machine::cut_power, span),
            Fault::Blackout => self.black_out(span),
            Fault::PowerLossInSync => self.state.lock().fuse = Some((fastrand::u32(..30), span)),
            Fault::Stall => victim.ailments.lock().stalled.extend(span),
            Fault::SlowDisk => victim.ailments.lock().slow_disk.extend(span),
            Fault::FullDisk => victim.ailments.lock().full_disk.extend(span),
            Fault::FailingReads => {
                self.cluster
                    .those(Role::Store)
                    .iter()
                    .for_each(|store| store.ailments.lock().failing_reads.extend(span));
            }
            Fault::SlowNetwork => victim.ailments.lock().slow_network.extend(span),
            Fault::NoisyNetwork => victim.ailments.lock().noisy_network.extend(span),
            Fault::WrongClock => victim.ailments.lock().clock_error_ms = any(&[-1, 1]) * any(&[900, 6_000, 32_400_000]),
            Fault::WrongHostClock => {
                let error_ms = any(&[-1, 1]) * any(&[900, 6_000, 32_400_000]);
                self.cluster.on_host_of(victim).iter().for_each(|node| node.ailments.lock().clock_error_ms = error_ms);
            }
            Fault::CutOneWay => deafen(victim, &all[fastrand::usize(..all.len())], span),
            Fault::CutOff => self.split(|machine| machine.name == victim.name, span),
            Fault::Partition => self.split(|_| fastrand::bool(), span),
            Fault::EmptyDisk | Fault::OldDisk | Fault::OldHostDisk | Fault::Rot => self.spoil_disk(fault, victim, span),
        }
    }

    /// Injects `fault` into all the machines of a `zone` at once. If they are cut off, they still reach each other.
    pub(crate) fn strike_together(self: &Arc<Self>, fault: Fault, zone: &[Arc<Machine>], span: Duration) {
        tracing::info!("FAULT: {fault:?} in the zone of {} for {span:?}", zone[0].name);
        match fault {
            Fault::CutOff => self.split(|machine| zone.iter().any(|lost| lost.name == machine.name), span),
            Fault::EmptyDisk => {
                self.strike_together(Fault::PowerLoss, zone, span);
                zone.iter().for_each(|machine| machine.disk.replace(Image::new()));
                self.state.lock().bad_disks += 1;
            }
            _ => zone.iter().for_each(|machine| self.strike(fault, machine, span)),
        }
    }

    /// Has one host lag, and then rolls back the disk of a second while the third is away. Chance alone seldom does that.
    pub(crate) async fn outvote_a_host(self: &Arc<Self>) {
        let mut stores = self.cluster.those(Role::Store)[..3].to_vec();
        fastrand::shuffle(&mut stores);
        self.outvote_host_of(&stores).await;
    }

    /// Does that to the hosts of these three `stores`: the first forgets, the second lags, and the third is away.
    pub(crate) async fn outvote_host_of(self: &Arc<Self>, stores: &[Arc<Machine>]) {
        self.outvote_beside(stores, &self.cluster.on_host_of(&stores[1])).await;
    }

    /// Does the same, but of the second host's nodes only these are `lagging`.
    pub(crate) async fn outvote_beside(self: &Arc<Self>, stores: &[Arc<Machine>], lagging: &[Arc<Machine>]) {
        let forgetful = &stores[0];
        let knowing = self.cluster.on_host_of(&stores[2]);
        let lag = millis(100..1_500);
        self.split(|machine| lagging.iter().any(|node| node.name == machine.name), lag + millis(1..50));
        let disk = forgetful.disk.durable();
        let keys = self.cluster.etcd.keys.lock().clone();
        sleep(lag).await;

        tracing::info!("FAULT: the host of {} forgets, and that of {} goes away", forgetful.name, stores[2].name);
        self.state.lock().backups.insert(forgetful.name.clone(), disk);
        self.state.lock().etcd_backup = keys;
        self.spoil_disk(Fault::OldHostDisk, forgetful, millis(..300));
        let away = millis(300..4_000);
        knowing.iter().for_each(|node| self.stop(node, Machine::cut_power, away));
    }

    /// Stops injecting faults, and waits until every machine has been started.
    pub(crate) async fn relent(&self) {
        self.state.lock().fuse = None;
        self.cluster.history.0.lock().ambushes = 0.0;
        self.restarts.close();
        self.restarts.wait().await;
        self.restarts.reopen();
    }

    /// Claims the one bad disk that the cluster may have at a time, unless it has one already.
    pub(crate) fn reserve_bad_disk(&self) -> bool {
        let mut state = self.state.lock();
        !state.has_rot && !std::mem::replace(&mut state.is_mending, true)
    }

    /// Lets other disks go bad again, once the cluster has got over the one that was reserved.
    pub(crate) fn release_bad_disk(&self) {
        self.state.lock().is_mending = false;
    }

    /// Empties the disk of a store that has left the cluster.
    pub(crate) fn discard_disk(&self, store: &Arc<Machine>) {
        self.stop(store, Machine::cut_power, millis(..2_000));
        store.disk.replace(Image::new());
    }

    /// Restarts a machine's node if it is running. One that is down will be started by whatever stopped it.
    pub(crate) fn restart(&self, machine: &Arc<Machine>) {
        if machine.is_up() {
            self.stop(machine, Machine::kill, millis(..100));
        }
    }

    fn stop(&self, victim: &Arc<Machine>, how: fn(&Machine), span: Duration) {
        how(victim);
        let cluster = self.cluster.clone();
        let victim = victim.clone();
        self.restarts.spawn(async move {
            sleep(span + Duration::from_millis(1)).await;
            cluster.start(&victim);
        });
    }

    fn black_out(&self, span: Duration) {
        for machine in &self.cluster.machines {
            self.stop(machine, Machine::cut_power, span.mul_f64(fastrand::f64()));
        }
    }

    fn split(&self, side: impl Fn(&Machine) -> bool, span: Duration) {
        let (these, those): (Vec<_>, Vec<_>) = self.cluster.machines.iter().partition(|machine| side(machine));
        for (this, that) in these.iter().flat_map(|this| those.iter().map(move |that| (this, that))) {
            deafen(this, that, span);
            deafen(that, this, span);
        }
    }

    fn back_up(&self) {
        let store = self.cluster.any(Role::Store);
        let mut state = self.state.lock();
        if one_in(4) {
            state.backups.insert(store.name.clone(), store.disk.durable());
        }
        if one_in(2) {
            state.etcd_backup = self.cluster.etcd.keys.lock().clone();
        }
    }

    /// One member's bad disk is taken to make the whole of etcd forget, which is the worst that it can do.
    fn spoil_disk(self: &Arc<Self>, fault: Fault, victim: &Arc<Machine>, span: Duration) {
        let mut state = self.state.lock();
        if state.is_mending || state.has_rot {
            return;
        }
        (state.is_mending, state.has_rot, state.bad_disks) = (true, fault == Fault::Rot, state.bad_disks + 1);
        self.stop(victim, Machine::cut_power, span);
        match (victim.role, fault) {
            (_, Fault::OldHostDisk) => {
                self.cluster.on_host_of(victim).iter().for_each(|node| self.stop(node, Machine::cut_power, span));
                self.cluster.etcd.keys.lock().clone_from(&state.etcd_backup);
                victim.disk.replace(state.backups.get(&victim.name).cloned().unwrap_or_default());
            }
            (Role::Etcd, Fault::EmptyDisk) => self.cluster.etcd.keys.lock().clear(),
            (Role::Etcd, _) => self.cluster.etcd.keys.lock().clone_from(&state.etcd_backup),
            (_, Fault::EmptyDisk) => victim.disk.replace(Image::new()),
            (_, Fault::OldDisk) => victim.disk.replace(state.backups.get(&victim.name).cloned().unwrap_or_default()),
            _ => victim.disk.replace(rot(victim.disk.durable())),
        }
        tracing::info!("FAULT: the disk of {} is bad", victim.name);
        let has_etcd_forgotten = victim.role == Role::Etcd || fault == Fault::OldHostDisk;
        if has_etcd_forgotten {
            self.cluster.etcd.elect_after_forgetting();
        }
        tokio::spawn(self.clone().await_mending(victim.clone(), has_etcd_forgotten));
    }

    async fn await_mending(self: Arc<Self>, victim: Arc<Machine>, has_etcd_forgotten: bool) {
        if has_etcd_forgotten {
            // It has no account to give, but is over its loss once the log has moved on and the witnesses have all of it.
            let ticks = self.cluster.history.len();
            while self.cluster.history.len() < ticks + 5 {
                sleep(millis(..200)).await;
            }
            for store in self.cluster.those(Role::Store) {
                self.cluster.caught_up(&store).await;
            }
        }
        self.cluster.caught_up(&victim).await;
        tracing::info!("the disk of {} has been mended", victim.name);
        self.state.lock().is_mending = false;
    }

    fn sync(&self, path: &Path) {
        let Some(machine) = self.cluster.machines.iter().find(|machine| path.starts_with(&machine.disk.root)) else {
            return;
        };
        let mut state = self.state.lock();
        match state.fuse.take() {
            Some((0, span)) if fastrand::bool() => self.black_out(span),
            Some((0, span)) => self.stop(machine, Machine::cut_power, span),
            fuse => state.fuse = fuse.map(|(syncs, span)| (syncs - 1, span)),
        }
        machine.disk.sync(path);
    }
}

fn deafen(listener: &Machine, speaker: &Machine, span: Duration) {
    listener.ailments.lock().deaf_to.entry(speaker.name.clone()).or_default().extend(span);
}

fn rot(mut image: Image) -> Image {
    for bytes in image.values_mut().flatten().filter(|bytes| !bytes.is_empty() && one_in(3)) {
        let at = fastrand::usize(..bytes.len());
        if fastrand::bool() { bytes.truncate(at) } else { bytes[at] ^= 1 << fastrand::u8(..8) }
    }
    image
}
