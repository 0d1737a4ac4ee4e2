//! Carries a server's or a witness's estimate of the time across a restart, for as long as its machine stays up.
//!
//! The file `clock` names the machine's current boot, and says when that was. The uptime is then a second witness to how long
//! the server has been down. See `journal/a-clock-that-jumps.md`.

use std::convert::Infallible;
use std::fs;
use std::path::Path;
use std::time::Duration;

use deltaflow_model::{CommitTime, Result};

use super::outage_copies::may_expire_rows;
use crate::clock::{LONG_OUTAGE, uptime};
use crate::tasks::offload;
use crate::{Log, SteadyClock};

const FILE: &str = "clock";
/// The estimate gains at most three seconds on the uptime in this time.
const RECORD_EVERY: Duration = Duration::from_mins(1);

impl SteadyClock {
    /// The clock for the log in `folder`. If rows could expire, it does not follow a leap that the machine's uptime denies.
    /// No sequencer may be running.
    pub async fn resume(folder: &Path) -> Result<Self> {
        let trusting = Self::default();
        let has_leapt = |&booted: &CommitTime| trusting.booted().is_some_and(|now| now.since(booted) > LONG_OUTAGE);
        match recorded_boot(folder).filter(has_leapt) {
            Some(booted) if may_expire_rows(&Log::open(folder)?).await? => Ok(Self::since_boot(booted)),
            _ => Ok(trusting),
        }
    }

    /// Keeps the record in `folder` up to date. It is not synced, since it is of no use after a loss of power.
    pub async fn keep_recording(&self, folder: &Path) -> Infallible {
        loop {
            if let Some(booted) = self.booted() {
                record_boot(folder, booted).await;
            }
            tokio::time::sleep(RECORD_EVERY).await;
        }
    }
}

/// The time now, if [`keep_recording_time`] has recorded one in `folder` since the machine booted.
pub fn recorded_time(folder: &Path) -> Option<CommitTime> {
    Some(recorded_boot(folder)?.saturating_add(uptime()?))
}

/// Records the `time` in `folder` as soon as there is one, and again after each step.
pub async fn keep_recording_time(folder: &Path, time: impl Fn() -> Option<CommitTime>) -> Infallible {
    const PRECISION: Duration = Duration::from_millis(500);
    let mut recorded = CommitTime(0);
    loop {
        if let Some(booted) = time().zip(uptime()).map(|(time, uptime)| time.saturating_sub(uptime))
            && booted.since(recorded).max(recorded.since(booted)) > PRECISION
        {
            record_boot(folder, booted).await;
            recorded = booted;
        }
        tokio::time::sleep(PRECISION).await;
    }
}

async fn record_boot(folder: &Path, booted: CommitTime) {
    let Some(boot) = boot_id() else { return };
    let path = folder.join(FILE);
    let draft = path.with_extension("draft");
    let write = move || fs::write(&draft, format!("{} {boot}", booted.0)).and_then(|()| fs::rename(draft, path));
    if let Err(error) = offload(write).await {
        tracing::warn!("cannot record the time in {}: {error}", folder.display());
    }
}

fn recorded_boot(folder: &Path) -> Option<CommitTime> {
    let record = fs::read_to_string(folder.join(FILE)).ok()?;
    let (booted, boot) = record.split_once(' ')?;
    (boot == boot_id()?).then_some(CommitTime(booted.parse().ok()?))
}

fn boot_id() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}
