//! Changes a cluster's shards, stores, etcd nodes and zones while it goes on serving.
//!
//! Each command is a series of edits of the configuration file, with a wait after each. An operator who runs
//! `deltaflow node` can make the same edits.
//!
//! Invariant: the file records how far a change has got, so a command may be interrupted at any moment and run again.
//! A worker or a store is stopped only once the log states a layout that does without it.

use std::fs;
use std::future::ready;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use deltaflow_quorum::ClusterLayout;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use super::{ASKED_AT_ONCE, LocalCluster, POLL_EVERY, REPORT_EVERY, write_config};
use crate::{
    Address, ClusterConfig, ClusterZone, JoiningStore, LeavingStore, NodeName, NodeRole, Reshard, WorkerPool, health,
};

/// A store that is being started answers well within this time.
const SILENT_AFTER: Duration = Duration::from_secs(8);

impl LocalCluster {
    /// Changes the number of shards. New workers compute every view beside the old ones, and then take over from them.
    /// `announce` is told of each step.
    pub async fn reshard(&mut self, reshard: &Reshard, announce: impl Fn(&str)) -> Result<()> {
        self.in_step_with_log(async |cluster| cluster.reshard_steps(reshard, &announce).await).await
    }

    async fn reshard_steps(&mut self, reshard: &Reshard, announce: impl Fn(&str)) -> Result<()> {
        if !reshard.is_met_by(&self.config.serving_pool(), &self.config) {
            if !self.config.standby.as_ref().is_some_and(|standby| reshard.is_met_by(standby, &self.config)) {
                self.add_standby(reshard, &announce).await?;
            }
            self.promote_standby(reshard, &announce).await?;
        }
        self.remove_standby(&announce).await
    }

    /// Adds a store, retires one, or does both at once. `announce` is told of each step.
    pub async fn change_stores(
        &mut self,
        joining: Option<&JoiningStore>,
        leaving: Option<&LeavingStore>,
        announce: impl Fn(&str),
    ) -> Result<()> {
        self.check_layout().await?;
        let next = self.config.with_stores_changed(joining, leaving, self.own_host(0))?;
        self.check_log_can_follow(&next).await?;
        self.change_config(next)?;
        self.start_dead(|_| true)?;
        if let Some(lost) = leaving.filter(|leaving| leaving.lost) {
            self.await_layout(NodeRole::Store).await?;
            // No store catches up while another is silent, so the command for the zone's last store does the waiting.
            if let Some(other) = self.silent_store_in_zone_of(lost.name, joining).await {
                announce(&format!(
                    "{other}, in the same zone, is down too. Files have two copies until it is started, or replaced with --lost"
                ));
                self.check_is_recorded().await?;
                return self.remove_strays().await.map(drop);
            }
        }
        announce("the stores are copying the files that are now assigned to them");
        // If the command was run earlier on another machine, that may have stopped the retiring store by now.
        let leaving = leaving.map(|leaving| leaving.name);
        let has_left = |layout: &ClusterLayout| leaving.is_some_and(|it| layout.retired_stores.contains(&it.number));
        tokio::select! {
            outcome = self.await_layout_and(NodeRole::Store) => outcome?,
            _ = self.await_recorded(has_left) => {}
        }
        if let Some(name) = leaving {
            announce(&format!("letting {name} go"));
            self.change_config(self.config.with_store_retired(name.number))?;
            self.await_layout_and(NodeRole::Store).await?;
        }
        self.check_is_recorded().await?;
        self.remove_strays().await.map(drop)
    }

    /// A store that shares the zone of the `lost` one and has long been silent, other than the one that is `joining`.
    async fn silent_store_in_zone_of(&self, lost: NodeName, joining: Option<&JoiningStore>) -> Option<NodeName> {
        let zone = self.config.zone_of(&self.config.stores[lost.number].host)?;
        let if_silent = async |name: NodeName| {
            let answering = async {
                while health::ask_for_config(&self.config, name).await.is_none() {
                    sleep(POLL_EVERY).await;
                }
            };
            timeout(SILENT_AFTER, answering).await.is_err().then_some(name)
        };
        let in_zone = self.config.store_zones().into_iter().filter(|(_, its)| its == zone);
        let names = in_zone.map(|(number, _)| NodeName { role: NodeRole::Store, number });
        let others = names.filter(|&name| joining.is_none_or(|joining| joining.name != name));
        join_all(others.map(if_silent)).await.into_iter().flatten().next()
    }

    /// Fails if the log could never go on to the layout of `next`, because an earlier change has yet to take effect.
    async fn check_log_can_follow(&self, next: &ClusterConfig) -> Result<()> {
        self.certify()?;
        match health::ask_for_layout(&self.config).await {
            Some(recorded) if recorded.version < self.config.layout_version() => {
                let hint = "an earlier change has yet to take effect, so see that through first";
                recorded.check_successor(&next.layout()).map_err(|error| anyhow!("{}\nhint: {hint}.", error.message))
            }
            _ => Ok(()),
        }
    }

    /// Moves an etcd node to `address`, where it joins the other two as a new member. `announce` is told of each step.
    pub async fn move_etcd(&mut self, name: NodeName, address: &Address, announce: impl Fn(&str)) -> Result<()> {
        self.check_layout().await?;
        let next = self.config.with_etcd_moved(name, address)?;
        self.start_dead(|node| node != name)?;
        if next != self.config {
            next.check()?;
            self.check_log_can_follow(&next).await?;
            let others = Vec::from_iter(self.named(NodeRole::Etcd).into_iter().filter(|&other| other != name));
            self.keep_running_until_caught_up(&others).await?;
            announce(&format!("removing {name} from {}", self.config.address(name)?));
            self.remove_nodes(|node| node == name).await?;
            // The disk names the old address, so the member must never start from it again.
            remove_folder(&self.folder.join(name.to_string()).join("etcd"))?;
            self.change_config(next)?;
        }
        announce(&format!("{name} is joining at {address}"));
        self.await_layout_and(NodeRole::Etcd).await?;
        self.check_is_recorded().await
    }

    /// Puts machines in `zones`, and waits until the files and the replicas are spread. `announce` is told of each step.
    pub async fn set_zones(&mut self, zones: &[ClusterZone], announce: impl Fn(&str)) -> Result<()> {
        self.check_layout().await?;
        self.certify()?;
        let steps = self.config.steps_to_zones(zones)?;
        // Machines are named before nodes go there, perhaps in place of a lost zone's. Nothing could catch up until then.
        let named = self.config.with_zones(zones)?;
        let hosts = || self.config.nodes().map(|(_, address)| &address.host);
        let names_no_node = !hosts().any(|host| zones.iter().any(|zone| zone.hosts.contains(host)));
        if hosts().all(|host| named.zone_of(host) == self.config.zone_of(host))
            && (names_no_node || named != self.config)
        {
            announce("no node changes its zone");
            return self.change_config(named);
        }
        self.start_dead(|_| true)?;
        for next in steps {
            // The log takes one step at a time, and an interrupted command may have left one pending.
            self.await_layout_and(NodeRole::Store).await?;
            if next.witnesses != self.config.witnesses {
                announce("a witness is moving to a zone that has none");
            }
            self.change_config(next)?;
        }
        announce("the stores are copying files, so that each is in three zones");
        self.await_layout_and(NodeRole::Store).await?;
        announce("the workers are forming each shard's replicas in two zones");
        self.await_nodes(&self.named(NodeRole::Worker)).await?;
        self.check_is_recorded().await
    }

    /// Configures a standby pool of new workers, in place of any that there is.
    pub(super) async fn add_standby(&mut self, reshard: &Reshard, announce: impl Fn(&str)) -> Result<()> {
        if self.config.standby.is_some() {
            self.remove_standby(&announce).await?;
        }
        self.check_is_recorded().await?;
        // An interrupted command may have left workers and folders with the names that the new ones will have.
        self.remove_stray_workers().await?;
        self.change_config(reshard.begin(&self.config, |worker| self.own_host(worker))?)
    }

    /// Has the standby pool serve, once it has caught up and is as `reshard` asks on every machine. The other pool stands by
    /// from then on.
    pub(super) async fn promote_standby(&mut self, reshard: &Reshard, announce: impl Fn(&str)) -> Result<()> {
        let standby = self.config.standby.as_ref().context("the cluster has no standby pool")?;
        let names = Vec::from_iter(standby.names());
        announce(&format!("{} new workers are computing the views in {} shards", names.len(), standby.shards()));
        let mut report_at = Instant::now();
        loop {
            self.await_nodes(&names).await?;
            let Some(name) = self.worker_of_another_size(standby, reshard).await else { break };
            if Instant::now() >= report_at {
                eprintln!("waiting for {name}: it was given another size; run the same command on its machine");
                report_at = Instant::now() + REPORT_EVERY;
            }
            sleep(POLL_EVERY).await;
        }
        announce("the new workers have caught up, and are taking over");
        self.change_config(self.config.with_pools_swapped())
    }

    /// A worker of `pool` that an earlier command with other flags has left running on another machine. It has the name and
    /// the address of the worker that is to replace it.
    async fn worker_of_another_size(&self, pool: &WorkerPool, reshard: &Reshard) -> Option<NodeName> {
        let differs = async |name| {
            let config = health::ask_for_config(&self.config, name).await?;
            // What no flag gives may differ, since its default depends on the machine.
            let is_as_asked = config.pool_of(name).is_some_and(|its| its == *pool || reshard.is_met_by(&its, &config));
            (!is_as_asked).then_some(name)
        };
        let answers = stream::iter(pool.names()).map(differs).buffer_unordered(ASKED_AT_ONCE);
        answers.filter_map(ready).next().await
    }

    /// Stops the standby pool, once the log and every gateway rely on the other.
    pub(super) async fn remove_standby(&mut self, announce: impl Fn(&str)) -> Result<()> {
        self.await_layout_and(NodeRole::Gateway).await?;
        self.check_is_recorded().await?;
        if let Some(standby) = &self.config.standby {
            announce(&format!("stopping the {} workers that are not needed", standby.workers.len()));
            self.change_config(ClusterConfig { standby: None, ..self.config.clone() })?;
        }
        self.remove_stray_workers().await
    }

    async fn remove_stray_workers(&self) -> Result<()> {
        let stopped = self.remove_strays().await?.into_iter().filter(|name| name.role == NodeRole::Worker);
        stopped.into_iter().try_for_each(|name| remove_folder(&self.folder.join(name.to_string())))
    }

    /// Writes the configuration file, unless the cluster could not make that change.
    pub(super) fn change_config(&mut self, next: ClusterConfig) -> Result<()> {
        self.config.check_change(&next)?;
        if next.layout_version() > self.config.layout_version() {
            self.config.layout().check_successor(&next.layout())?;
        }
        next.check_exposure()?;
        write_config(&self.folder, &next)?;
        self.config = next;
        Ok(())
    }

    /// Waits until the nodes of `role` have caught up under the configuration's layout.
    pub(super) async fn await_layout_and(&self, role: NodeRole) -> Result<()> {
        self.await_layout(role).await?;
        self.await_nodes(&self.named(role)).await
    }

    /// Starts the nodes of `role`, and waits until the log states the configuration's layout.
    async fn await_layout(&self, role: NodeRole) -> Result<()> {
        // A new store must be running before the log takes up a layout that names it.
        self.start(&self.among_own(&self.named(role)), None)?;
        // The sequencers are asked only so that the operator is told what keeps them from changing the layout. One is enough.
        let explain = async {
            let sequencers = self.named(NodeRole::Sequencer);
            let outcomes = join_all(sequencers.chunks(1).map(|one| self.keep_running_until_caught_up(one))).await;
            outcomes.into_iter().reduce(Result::or).expect("a cluster has a sequencer")?;
            std::future::pending().await
        };
        tokio::select! {
            recorded = self.await_version(self.config.layout_version()) => recorded.map(drop),
            outcome = explain => outcome,
        }
    }

    /// Waits until these nodes have caught up, and keeps running both them and the nodes that they may depend on.
    pub(super) async fn await_nodes(&self, names: &[NodeName]) -> Result<()> {
        tokio::select! {
            outcome = self.keep_running_until_caught_up(names) => outcome,
            error = self.keep_starting_dead() => Err(error),
        }
    }

    /// Waits until the log states a layout of this `version` or a later one, and returns that. It says what it waits for.
    pub(super) async fn await_version(&self, version: u64) -> Result<ClusterLayout> {
        let report = async {
            loop {
                sleep(REPORT_EVERY).await;
                match health::ask_for_layout(&self.config).await {
                    Some(_) => eprintln!("waiting for the log to take up layout {version}"),
                    None => {
                        eprintln!("waiting for the log's witnesses: no {} tells its layout", self.config.witness_role())
                    }
                }
            }
        };
        tokio::select! {
            recorded = self.await_recorded(|recorded| recorded.version >= version) => Ok(recorded),
            error = self.keep_starting_dead() => Err(error),
            never = report => never,
        }
    }

    /// Starts those of this machine's nodes that are not running, as after a power cut, and for which `is_needed` holds.
    pub(super) fn start_dead(&self, is_needed: impl Fn(NodeName) -> bool) -> Result<()> {
        let listing = self.listing()?;
        let dead = Vec::from_iter(self.names().into_iter().filter(|&name| is_needed(name) && !listing.is_alive(name)));
        if dead.is_empty() { Ok(()) } else { self.start(&dead, None) }
    }

    /// Starts this machine's dead nodes from time to time, until that fails. Workers are left out, since during an upgrade
    /// one might come back with another program than its pool runs.
    async fn keep_starting_dead(&self) -> anyhow::Error {
        loop {
            sleep(REPORT_EVERY).await;
            if let Err(error) = self.start_dead(|name| name.role != NodeRole::Worker) {
                return error;
            }
        }
    }

    /// Waits in silence until the log states a layout that `is_awaited`, and returns that.
    async fn await_recorded(&self, is_awaited: impl Fn(&ClusterLayout) -> bool) -> ClusterLayout {
        loop {
            match health::ask_for_layout(&self.config).await {
                Some(recorded) if is_awaited(&recorded) => return recorded,
                _ => sleep(POLL_EVERY).await,
            }
        }
    }

    /// Fails unless the configuration's layout is the one in force.
    pub(super) async fn check_is_recorded(&self) -> Result<()> {
        let version = self.config.layout_version();
        let recorded = self.await_version(version).await?;
        ensure!(
            recorded.version == version,
            "the cluster has layout {}, but this machine's cluster.toml has layout {version}\n\
             hint: copy that file from the machine on which the cluster was last changed.",
            recorded.version
        );
        self.config.check_layout(&recorded)
    }

    /// Stops the nodes that the configuration no longer has, and returns their names.
    async fn remove_strays(&self) -> Result<Vec<NodeName>> {
        self.remove_nodes(|name| self.config.address(name).is_err()).await
    }

    pub(super) fn named(&self, role: NodeRole) -> Vec<NodeName> {
        self.config.nodes().map(|(name, _)| name).filter(|name| name.role == role).collect()
    }
}

fn remove_folder(folder: &std::path::Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        // A folder that is a mount point has been emptied, which is enough.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ResourceBusy) => Ok(()),
        outcome => outcome.with_context(|| format!("cannot remove {}", folder.display())),
    }
}
