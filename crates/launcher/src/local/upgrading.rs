//! Moves a cluster to the program that this process runs, which may be a later or an earlier one, while it goes on serving.
//!
//! Invariant: a node is never of an earlier release than a node that stores data through it or sends it a feed. So the
//! roles change in one order for an upgrade, and in the reverse order for a rollback. What is left to do is found out
//! from the nodes themselves, so a command may be interrupted, and then run again with either program. Only a node
//! that has died changes out of turn, since it is started with the command's program.

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::upkeep::MAX_RESTARTS_DURING_CHANGE;
use super::{ASKED_AT_ONCE, LocalCluster, POLL_EVERY, REPORT_EVERY};
use crate::{NewWorkers, NodeName, NodeRole, Program, Reshard, WorkerPool, health};

/// The order of an upgrade. An etcd node runs etcd itself, and is left alone.
const ROLES: [NodeRole; 4] = [NodeRole::Store, NodeRole::Sequencer, NodeRole::Gateway, NodeRole::Worker];

impl LocalCluster {
    /// Has every node run this program, and returns that. The workers are replaced by a standby pool of new `workers`,
    /// and the other nodes are restarted one by one. `announce` is told of each step.
    pub async fn upgrade(&mut self, workers: &NewWorkers, announce: impl Fn(&str)) -> Result<&'static Program> {
        let own = Program::own().await?;
        let steps = async |cluster: &mut Self| cluster.upgrade_steps(workers, own, &announce).await;
        self.in_step_with_log(steps).await.map(|()| own)
    }

    async fn upgrade_steps(&mut self, workers: &NewWorkers, own: &Program, announce: impl Fn(&str)) -> Result<()> {
        // Unless this program is ahead of the log, no other is behind it.
        let is_rollback = self.await_version(0).await?.cluster_version == own.cluster_version;
        // The pools are examined first, since the command on another machine may soon stop some of their workers.
        let serving = self.config.serving_pool();
        let same_shards = Reshard {
            shards: serving.shards(),
            root_shards: Some(serving.root_shards()),
            zones: Vec::new(),
            workers: workers.clone(),
        };
        let is_serving_done = same_shards.is_met_by(&serving, &self.config) && self.runs(&serving, own).await?;
        let has_standby = match &self.config.standby {
            Some(standby) if !is_serving_done && same_shards.is_met_by(standby, &self.config) => {
                self.runs(standby, own).await?
            }
            _ => false,
        };

        let mut roles = ROLES;
        if is_rollback {
            roles.reverse();
        }
        for role in roles {
            if role != NodeRole::Worker {
                self.restart_role(role, own, &announce).await?;
                continue;
            }
            if !is_serving_done {
                if !has_standby {
                    self.add_standby(&same_shards, &announce).await?;
                }
                self.promote_standby(&same_shards, &announce).await?;
            }
            self.remove_standby(&announce).await?;
        }
        Ok(())
    }

    /// Raises the cluster version to this program's, and returns it. Earlier releases can never run the cluster again.
    pub async fn finalize(&mut self) -> Result<u32> {
        self.check_layout().await?;
        self.certify()?;
        self.start_dead(|_| true)?;
        let version = Program::own().await?.cluster_version;
        for name in ROLES.into_iter().flat_map(|role| self.named(role)) {
            let program = self.program_of(name).await?;
            let hint = "hint: run `deltaflow cluster upgrade` first.";
            ensure!(program.cluster_version >= version, "{name} still runs {program}\n{hint}");
        }
        self.change_config(self.config.with_cluster_version(version))?;
        self.await_layout_and(NodeRole::Gateway).await?;
        self.check_is_recorded().await.map(|()| version)
    }

    /// Restarts the nodes of `role` that run another program than `own`, one at a time. Those on other machines are
    /// waited for in their turn, so that commands on several machines never stop two nodes at once.
    async fn restart_role(&self, role: NodeRole, own: &Program, announce: impl Fn(&str)) -> Result<()> {
        let names = self.named(role);
        for &name in &names {
            if self.program_of(name).await? == *own {
                continue;
            }
            if !self.among_own(&[name]).is_empty() {
                self.await_nodes(&names).await?;
                announce(&format!("restarting {name}"));
                if let Some(node) = self.listing()?.node(name) {
                    node.process.kill().await;
                }
            }
            let mut report_at = Instant::now();
            while self.program_of(name).await? != *own {
                if Instant::now() >= report_at {
                    announce(&format!("waiting for {name} to be restarted on its own machine"));
                    report_at = Instant::now() + REPORT_EVERY;
                }
                sleep(POLL_EVERY).await;
            }
        }
        self.await_nodes(&names).await
    }

    /// Whether every worker of `pool` runs `program`. One that does not settles it, although others may be down.
    async fn runs(&self, pool: &WorkerPool, program: &Program) -> Result<bool> {
        let mut answers = stream::iter(pool.names()).map(|name| self.program_of(name)).buffer_unordered(ASKED_AT_ONCE);
        while let Some(answer) = answers.next().await {
            if answer? != *program {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Waits until a node says which program it runs. If it belongs on this machine and is not running, it is started.
    async fn program_of(&self, name: NodeName) -> Result<Program> {
        let mut report_at = Instant::now() + REPORT_EVERY;
        let mut starts = 0..MAX_RESTARTS_DURING_CHANGE;
        loop {
            let why_not = match health::ask_for_program(&self.config, name).await {
                Ok(program) => return Ok(program),
                Err(why_not) => why_not,
            };
            if !self.among_own(&[name]).is_empty() && !self.listing()?.is_alive(name) {
                ensure!(starts.next().is_some(), self.exit_report(name));
                self.start(&[name], None)?;
            } else if Instant::now() > report_at {
                eprintln!("waiting for {name}: {why_not}");
                report_at = Instant::now() + REPORT_EVERY;
            }
            sleep(POLL_EVERY).await;
        }
    }
}
