//! Keeps a command that replaces the workers in step with the same command on other machines.
//!
//! The others do not wait for a machine that has none of the new workers. So the log may name another pool than this
//! machine's file does, and the workers that the file calls serving may be gone.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{ASKED_AT_ONCE, CONFIG_FILE, LocalCluster};
use crate::{ClusterConfig, Reshard, health};

const COMPARE_EVERY: Duration = Duration::from_secs(1);

impl LocalCluster {
    /// Runs the `steps` of a change to the pool that is `asked` for. Whenever the log is found to be ahead of the file, they
    /// are interrupted, and begin again once the file has followed it.
    pub(super) async fn in_step_with_log(
        &mut self,
        asked: &Reshard,
        steps: impl AsyncFn(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.check_layout().await?;
        self.certify()?;
        self.start_dead(|_| true)?;
        let file = self.folder.join(CONFIG_FILE);
        loop {
            self.follow_log(asked).await?;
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

    /// Makes the edits that other machines have made, if the log is ahead of the file. Fails if no edits of this change
    /// lead to the log's layout.
    async fn follow_log(&mut self, asked: &Reshard) -> Result<()> {
        let recorded = self.await_version(0).await?;
        let followed = match (recorded.version.saturating_sub(self.config.layout_version()), &self.config.standby) {
            (0, _) => return Ok(()),
            (1, Some(_)) => Some(self.config.with_pools_swapped()),
            // The standby pool took over, and then the change was abandoned.
            (2, Some(_)) => Some(self.config.with_pools_swapped().with_pools_swapped()),
            // The command has begun late. Its flags might not be those of the others, so the workers must be there.
            (1, None) => {
                match asked.begin(&self.config, |worker| self.own_host(worker)).map(|it| it.with_pools_swapped()) {
                    Ok(next) if has_serving_worker(&next).await => Some(next),
                    _ => None,
                }
            }
            _ => None,
        };
        match followed.filter(|next| next.layout_version() == recorded.version && next.check_layout(&recorded).is_ok())
        {
            Some(next) => self.change_config(next),
            None => self.check_is_recorded().await,
        }
    }
}

/// Whether the log states a later layout than the configuration `file` has.
async fn is_behind_log(file: &Path) -> bool {
    let Ok(config) = ClusterConfig::read(file) else { return false };
    let recorded = health::ask_for_layout(&config).await;
    // The command may have edited the file meanwhile.
    recorded.is_some_and(|recorded| ClusterConfig::read(file).is_ok_and(|now| recorded.version > now.layout_version()))
}

/// Whether any worker of the serving pool answers at its address.
async fn has_serving_worker(config: &ClusterConfig) -> bool {
    let questions = stream::iter(config.serving_pool().names()).map(|name| health::ask_for_program(config, name));
    questions.buffer_unordered(ASKED_AT_ONCE).any(async |answer| answer.is_ok()).await
}
