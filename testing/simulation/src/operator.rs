//! An operator who keeps changing the cluster's layout and its release while the faults go on, by the edits that the manual gives.
//!
//! A store that has been let go loses its disk at once, so a store that is let go too soon shows as a lost blob. Its
//! process then runs on, as a machine that nobody switched off would.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltaflow_quorum::ClusterLayout;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::faults::Striker;
use crate::machine::{Machine, Role, any, millis, one_in};
use crate::zones;

const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(crate) struct Operator {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) striker: Arc<Striker>,
}

impl Operator {
    /// Makes one change after another, and begins none after `until`.
    pub(crate) async fn work(self, until: Instant) {
        while Instant::now() < until {
            sleep(millis(..1_500)).await;
            let layout = self.cluster.configured.lock().clone();
            let can_add = layout.stores.len() < self.cluster.those(Role::Store).len();
            let can_retire = active_stores(&layout).len() > 3;
            match fastrand::u8(..7) {
                _ if !self.cluster.zones.is_empty() => self.set_zones().await,
                0 if can_add => self.change_stores(true, false).await,
                1 | 2 if can_retire => self.change_stores(false, true).await,
                3 => self.change_other_keys().await,
                4 => self.upgrade().await,
                _ if can_add => self.change_stores(true, true).await,
                _ => {}
            }
        }
    }

    /// Moves a witness to a store that has none, if there is one, and then gives the stores other zones. The old witness's
    /// store stays, and may get a witness again.
    async fn set_zones(&self) {
        let mut layout = self.cluster.configured.lock().clone();
        let successor = format!("witness-{}", any(&active_stores(&layout)));
        if !layout.witnesses.contains(&successor) {
            layout.witnesses[fastrand::usize(..3)] = successor;
            self.put_in_force(layout.clone()).await;
        }
        let mut zones = zones::draw(layout.stores.len());
        fastrand::shuffle(&mut zones);
        layout.store_zones = zones.into_iter().map(String::from).enumerate().collect();
        self.put_in_force(layout).await;
    }

    /// Has another pool of workers take over, or moves an etcd node. Neither affects a simulated node, except that the
    /// stores must catch up under a new version of the layout.
    async fn change_other_keys(&self) {
        let mut layout = self.cluster.configured.lock().clone();
        if fastrand::bool() {
            layout.first_worker += 1;
        } else {
            layout.etcd[fastrand::usize(..3)] = format!("etcd of layout {}", layout.version + 1);
        }
        self.put_in_force(layout).await;
    }

    /// Installs the next release on some or all machines, and then rolls it back or finalizes it. A node of the old release
    /// fails if it reads a tick of the new cluster version.
    async fn upgrade(&self) {
        // The first tick has the version of whichever release writes it.
        while self.cluster.history.len() == 0 {
            sleep(LOOK_EVERY).await;
        }
        let mut machines = Vec::from_iter(self.cluster.machines.iter().filter(|machine| machine.role != Role::Etcd));
        fastrand::shuffle(&mut machines);
        let old = machines[0].release.load(Ordering::Relaxed);
        if fastrand::bool() {
            machines.truncate(fastrand::usize(1..=machines.len()));
            self.install(old + 1, &machines).await;
            return self.install(old, &machines).await;
        }
        self.install(old + 1, &machines).await;
        let layout = ClusterLayout { cluster_version: old + 1, ..self.cluster.configured.lock().clone() };
        self.put_in_force(layout).await;
        assert_eq!(self.cluster.stated.lock().last().map(|stated| stated.cluster_version), Some(old + 1));
    }

    /// Restarts each of these machines with another `release`, and does not wait for one to catch up before the next.
    async fn install(&self, release: u32, machines: &[&Arc<Machine>]) {
        for machine in machines {
            tracing::info!("OPERATOR: release {release} on {}", machine.name);
            machine.release.store(release, Ordering::Relaxed);
            self.striker.restart(machine);
            sleep(millis(..200)).await;
        }
    }

    async fn change_stores(&self, adds: bool, retires: bool) {
        let mut layout = self.cluster.configured.lock().clone();
        let leaving = any(&active_stores(&layout));
        if adds {
            layout.stores.push(format!("store-{}", layout.stores.len()));
        }
        if !retires {
            // Nothing depends on a new store having caught up, so the next change does not wait for it.
            return self.put_in_force(layout).await;
        }

        // A store that is given up without its copies counts as a bad disk.
        let is_lost = one_in(3) && self.striker.reserve_bad_disk();
        layout.retiring_store = Some(leaving);
        let mut witnesses = active_stores(&layout).into_iter().map(|store| format!("witness-{store}"));
        let successor = witnesses.rfind(|witness| !layout.witnesses.contains(witness));
        if let Some(witness) = layout.witnesses.iter_mut().find(|witness| **witness == format!("witness-{leaving}")) {
            *witness = successor.expect("three stores stay");
        }
        if !is_lost {
            self.put_in_force(layout.clone()).await;
            self.catch_up(leaving).await;
        }
        layout.retiring_store = None;
        layout.retired_stores.insert(leaving);
        self.put_in_force(layout.clone()).await;
        self.striker.discard_disk(&self.cluster.those(Role::Store)[leaving]);
        if is_lost {
            for store in active_stores(&layout) {
                self.catch_up(store).await;
            }
            self.striker.release_bad_disk();
        }
    }

    /// Writes the next version of the configuration, and waits until a witness has heard of it.
    async fn put_in_force(&self, mut layout: ClusterLayout) {
        layout.version = self.cluster.configured.lock().version + 1;
        tracing::info!("OPERATOR: {layout:?}");
        *self.cluster.configured.lock() = layout.clone();
        loop {
            let stores = self.cluster.those(Role::Store);
            if let Some(stated) = stores.iter().filter_map(|it| self.cluster.layout_of(it)).max_by_key(|it| it.version)
                && stated.version == layout.version
            {
                return self.cluster.stated.lock().push(stated);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Waits until a store has caught up under the configured layout, as its health check would say.
    async fn catch_up(&self, store: usize) {
        let store = &self.cluster.those(Role::Store)[store];
        let version = self.cluster.configured.lock().version;
        self.cluster.caught_up_under(store, version).await;
    }
}

fn active_stores(layout: &ClusterLayout) -> Vec<usize> {
    let stays = |store: &usize| !layout.retired_stores.contains(store) && layout.retiring_store != Some(*store);
    (0..layout.stores.len()).filter(stays).collect()
}
