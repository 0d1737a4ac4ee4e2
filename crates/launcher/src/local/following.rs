//! Keeps a command that replaces the workers in step with the same command on other machines.
//!
//! The others do not wait for a machine that has none of the new workers. So the log may name another pool than this
//! machine's file does, and the workers that the file calls serving may be gone.

use std::future::ready;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{ASKED_AT_ONCE, CONFIG_FILE, LocalCluster};
use crate::{ClusterConfig, health};

const COMPARE_EVERY: Duration = Duration::from_secs(1);

impl LocalCluster {
    /// Runs the `steps` of a change. Whenever the log is found to be ahead of the file, they are interrupted, and begin again
    /// once the file has followed it.
    pub(super) async fn in_step_with_log(&mut self, steps: impl AsyncFn(&mut Self) -> Result<()>) -> Result<()> {
        self.check_layout().await?;
        self.certify()?;
        self.start_dead(|_| true)?;
        let file = self.folder.join(CONFIG_FILE);
        loop {
            self.follow_log().await?;
            let overtaken = async {
                while !is_behind_log(&file).await {
                    sleep(COMPARE_EVERY).await;
                }
            };
            let outcome = tokio::select! {
                outcome = steps(self) => outcome,
                () = overtaken => continue,
            };
            if outcome.is_ok() || !is_behind_log(&file).await {
                return outcome;
            }
        }
    }

    /// If the log is ahead of the file, takes the pools from the file of a node that has the log's layout. Fails if the file
    /// has missed a change of anything else.
    async fn follow_log(&mut self) -> Result<()> {
        let recorded = self.await_version(0).await?;
        if recorded.version <= self.config.layout_version() {
            return Ok(());
        }
        let is_recorded =
            |it: &ClusterConfig| it.layout_version() == recorded.version && it.check_layout(&recorded).is_ok();
        let answers = stream::iter(self.config.nodes()).map(|(name, _)| health::ask_for_config(&self.config, name));
        let answers = answers.buffer_unordered(ASKED_AT_ONCE).filter_map(|answer| ready(answer.filter(is_recorded)));
        let next = match pin!(answers).next().await {
            Some(other) => self.config.with_pools_of(&other),
            // The nodes that have such a file may all be down.
            None => self.config.with_pools_swapped(),
        };
        if is_recorded(&next) { self.change_config(next) } else { self.check_is_recorded().await }
    }
}

/// Whether the log states a later layout than the configuration `file` has.
async fn is_behind_log(file: &Path) -> bool {
    let Ok(config) = ClusterConfig::read(file) else { return false };
    let recorded = health::ask_for_layout(&config).await;
    // The command may have edited the file meanwhile.
    recorded.is_some_and(|recorded| ClusterConfig::read(file).is_ok_and(|now| recorded.version > now.layout_version()))
}
