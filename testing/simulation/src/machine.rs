//! A simulated machine, its current faults, and the process that runs on it.
//!
//! Every ailment lasts until a set time, so all of them heal by themselves.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use deltaflow_log::Clock;
use deltaflow_model::CommitTime;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::disk::Disk;
use crate::system::elapsed;

const START: CommitTime = CommitTime(1_800_000_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    /// With a witness, which is idle unless the layout names it.
    Store,
    Etcd,
    Sequencer,
    Gateway,
    /// Reads the log as a replica does.
    Replica,
    /// Is placed as a worker is.
    Worker,
}

pub(crate) struct Machine {
    pub(crate) role: Role,
    pub(crate) number: usize,
    pub(crate) name: String,
    pub(crate) disk: Disk,
    /// The cluster version of the release that is installed, which a process takes when it starts.
    pub(crate) release: AtomicU32,
    pub(crate) ailments: Mutex<Ailments>,
    pub(crate) process: Mutex<Option<Arc<Process>>>,
}

#[derive(Default)]
pub(crate) struct Ailments {
    /// Nothing gets in or out, or reaches the disk. Timers still run, which a real pause would stop.
    pub(crate) stalled: Until,
    /// The machines whose messages do not arrive here, and until when.
    pub(crate) deaf_to: BTreeMap<String, Until>,
    pub(crate) slow_network: Until,
    /// Connections are reset, and bits flipped in flight.
    pub(crate) noisy_network: Until,
    pub(crate) slow_disk: Until,
    pub(crate) full_disk: Until,
    /// How often the full disk has refused each blob.
    pub(crate) refused_writes: BTreeMap<String, usize>,
    /// Every read of a blob fails, though the blob is intact.
    pub(crate) failing_reads: Until,
    pub(crate) clock_error_ms: i64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Until(pub(crate) Option<Instant>);

/// One run of a node. Once it has ended, nothing that it does has any effect.
pub(crate) struct Process {
    pub(crate) machine: Arc<Machine>,
    pub(crate) ended: CancellationToken,
    /// Whether the process ended by a loss of power, in which case its peers are not told.
    pub(crate) lost_power: AtomicBool,
}

impl Machine {
    pub(crate) fn is_up(&self) -> bool {
        self.process.lock().is_some()
    }

    pub(crate) fn kill(&self) {
        if let Some(process) = self.process.lock().take() {
            process.ended.cancel();
        }
    }

    pub(crate) fn cut_power(&self) {
        if let Some(process) = &*self.process.lock() {
            process.lost_power.store(true, Ordering::Relaxed);
        }
        self.kill();
        self.disk.lose_power();
    }

    /// Until when nothing gets from here to there.
    pub(crate) fn cut_off_from(&self, there: &Self) -> Until {
        let stalled = self.ailments.lock().stalled;
        let there = there.ailments.lock();
        stalled.max(there.stalled).max(there.deaf_to.get(&self.name).copied().unwrap_or_default())
    }

    pub(crate) fn latency_to(&self, there: &Self) -> Duration {
        let is_slow = [self, there].iter().any(|machine| machine.ailments.lock().slow_network.lasts());
        if is_slow { millis(..300) } else { millis(..3) }
    }

    /// Takes as long as a message would.
    pub(crate) async fn travel_to(&self, there: &Self) {
        sleep(self.latency_to(there)).await;
        while let Some(healed) = self.cut_off_from(there).end() {
            sleep_until(healed).await;
        }
    }
}

impl Clock for Machine {
    fn now(&self) -> Option<CommitTime> {
        Some(CommitTime(true_time().0.saturating_add_signed(self.ailments.lock().clock_error_ms)))
    }
}

impl Until {
    pub(crate) fn extend(&mut self, span: Duration) {
        self.0 = self.0.max(Some(Instant::now() + span));
    }

    pub(crate) fn lasts(self) -> bool {
        self.end().is_some()
    }

    /// When it ends, if it has yet to.
    pub(crate) fn end(self) -> Option<Instant> {
        self.0.filter(|&end| end > Instant::now())
    }
}

pub(crate) fn true_time() -> CommitTime {
    START.saturating_add(elapsed())
}

pub(crate) fn millis(range: impl RangeBounds<u64>) -> Duration {
    Duration::from_millis(fastrand::u64(range))
}

pub(crate) fn one_in(chances: u32) -> bool {
    fastrand::u32(..chances) == 0
}

pub(crate) fn any<T: Clone>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())].clone()
}
