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
use crate::clock::{MAX_STEP, uptime};
use crate::tasks::offload;
use crate::{Clock, Log, SteadyClock, SystemClock};

const FILE: &str = "clock";
/// A machine that has been up for less than this may have yet to set its clock.
const NEW_BOOT: Duration = Duration::from_mins(5);
/// A time service steps the clock within about ten seconds of the network coming up.
const CLOCK_SET_WITHIN: Duration = Duration::from_secs(20);

impl SteadyClock {
    /// The clock for the log in `folder`. If rows could expire, it does not follow a leap that the machine's uptime denies.
    /// No sequencer may be running.
    pub async fn resume(folder: &Path) -> Result<Self> {
        let log = Log::open(folder)?;
        if let Some(last) = log.last_tick().await?
            && has_just_booted(folder)
            && may_expire_rows(&log).await?
        {
            await_correction(&SystemClock, last.time).await;
        }
        let trusting = Self::default();
        let has_leapt = |&booted: &CommitTime| trusting.booted().is_some_and(|now| now.since(booted) > MAX_STEP);
        match recorded_boot(folder).filter(has_leapt) {
            Some(booted) if may_expire_rows(&log).await? => Ok(Self::since_boot(booted)),
            _ => Ok(trusting),
        }
    }

    /// Keeps the record in `folder` up to date. It is not synced, since it is of no use after a loss of power.
    pub async fn keep_recording(&self, folder: &Path) -> Infallible {
        keep_recording_time(folder, || Some(self.booted()?.saturating_add(uptime()?))).await
    }
}

/// Gives a machine that has just booted time to set its clock, if that has leapt beyond the `last_tick` of the node in `folder`.
pub async fn await_clock_after_boot(folder: &Path, last_tick: CommitTime) {
    if has_just_booted(folder) {
        await_correction(&SystemClock, last_tick).await;
    }
}

fn has_just_booted(folder: &Path) -> bool {
    recorded_boot(folder).is_none() && uptime().is_some_and(|uptime| uptime < NEW_BOOT)
}

/// Waits while `clock` implies an outage since `last_tick`, but no longer than setting a clock takes.
async fn await_correction(clock: &dyn Clock, last_tick: CommitTime) {
    const LOOK_EVERY: Duration = Duration::from_millis(250);
    let has_leapt = || clock.now().is_some_and(|now| now.since(last_tick) > MAX_STEP);
    if has_leapt() {
        tracing::warn!("the clock implies an outage. Waiting up to {CLOCK_SET_WITHIN:?}, in case it has yet to be set");
    }
    let began = tokio::time::Instant::now();
    while has_leapt() && began.elapsed() < CLOCK_SET_WITHIN {
        tokio::time::sleep(LOOK_EVERY).await;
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

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;
    use crate::ScriptedClock;

    #[tokio::test(start_paused = true)]
    async fn a_leap_after_a_boot_is_believed_only_once_the_clock_has_had_time_to_be_set() {
        let last_tick = CommitTime(1_800_000_000_000);
        for leap in [Duration::from_hours(24), Duration::from_mins(9), Duration::from_secs(6)] {
            let clock = ScriptedClock::new(last_tick.saturating_add(leap));
            let mut wait = Box::pin(await_correction(&clock, last_tick));
            timeout(CLOCK_SET_WITHIN / 2, &mut wait).await.expect_err("the clock may yet be set");
            timeout(CLOCK_SET_WITHIN, wait).await.expect("an outage needs nobody");
            clock.set(last_tick.saturating_add(MAX_STEP));
            timeout(Duration::ZERO, await_correction(&clock, last_tick)).await.expect("a small step costs nothing");
        }
    }
}
