//! When a worker founds a replica, and when it gives one up. No socket or engine in here, so a simulation can run it.

use std::time::Duration;

use deltaflow_model::{Code, Error};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::membership::{ShardMembership, WorkerStatus};
use super::slots::Slots;

/// When all workers start together, waiting this many censuses for the rest lets each find its own checkpoint's other
/// parts.
const STARTUP_WAIT_POLLS: u32 = 10;
/// Only the faster twin paces input. The slower is started again from the other's checkpoint once it has lost this much
/// ground, or it would be ever less use, and keep ever more of the log.
const MAX_LAG_GROWTH: Duration = Duration::from_secs(120);
/// A replica makes way only for a twin that has counted as caught up for this long. By then the twin has closed the rest of
/// the gap, and everyone who needs it has found it.
const SETTLE: Duration = Duration::from_secs(5);

/// What a worker does at its [`SlotAssignment`]'s bidding.
pub trait LeaderActions {
    /// As the topology now has them.
    fn slots(&self) -> Slots;

    /// Asks every worker of the shard, this one included.
    fn statuses(&self) -> impl Future<Output = Vec<WorkerStatus>> + Send;

    /// Founds a replica of these workers, and leads it until it ends or this is dropped.
    fn lead(&self, members: Vec<usize>) -> impl Future<Output = Error> + Send;

    /// Called once the replica is no more.
    fn step_down(&self);

    /// How far the replica that it leads is behind the log.
    fn lag(&self) -> Option<Duration>;
}

/// One worker's part in placement.
pub struct SlotAssignment {
    /// In its shard.
    rank: usize,
    /// Its one permit is held while this worker is part of a replica.
    slot: Semaphore,
}

impl SlotAssignment {
    pub fn new(rank: usize) -> Self {
        Self { rank, slot: Semaphore::new(1) }
    }

    /// The right to be part of a replica, unless this worker is in one already.
    pub fn take_slot(&self) -> Option<SemaphorePermit<'_>> {
        self.slot.try_acquire().ok()
    }

    /// What this worker is doing, if it leads no replica.
    pub fn status(&self) -> WorkerStatus {
        if self.slot.available_permits() == 0 { WorkerStatus::Assisting } else { WorkerStatus::Idle }
    }

    /// Whether the shard could now lose any worker, or else why not.
    pub async fn caught_up(leader: &impl LeaderActions) -> Result<(), String> {
        poll_membership(leader).await.is_whole()
    }

    /// Whether there is another replica in the shard, which will not be waiting for the one that this worker leads.
    pub(super) async fn has_senior(&self, leader: &impl LeaderActions) -> bool {
        poll_membership(leader).await.has_senior(self.rank)
    }

    /// Founds a replica whenever it is this worker's turn, until one ends for a reason that trying again won't cure.
    pub async fn take_part(&self, leader: &impl LeaderActions) -> Error {
        let started = Instant::now();
        loop {
            // One who assists has nothing to decide, and most workers do.
            drop(self.slot.acquire().await);
            let membership = poll_membership(leader).await;
            if let Some(members) = membership.replica_to_form(self.rank)
                && (membership.all_answered() || started.elapsed() > STARTUP_WAIT_POLLS * membership.slots.poll_every)
                && let Some(_slot) = self.take_slot()
            {
                let error = tokio::select! {
                    error = leader.lead(members) => error,
                    reason = self.reason_to_disband(leader) => Error::new(Code::Cancelled, reason),
                };
                leader.step_down();
                if matches!(error.code, Code::Damaged | Code::UnknownVersion) {
                    return error;
                }
                tracing::warn!("the replica has ended: {error}");
            }
            sleep(membership.slots.poll_every).await;
        }
    }

    /// Resolves when the cluster would be better off without the replica that this worker leads.
    async fn reason_to_disband(&self, leader: &impl LeaderActions) -> &'static str {
        let (mut least_lag, mut needed_at) = (Duration::MAX, Instant::now());
        loop {
            let membership = poll_membership(leader).await;
            if membership.is_surplus(self.rank) {
                return "other replicas are doing its work";
            }
            if !membership.should_make_way(self.rank) {
                needed_at = Instant::now();
            } else if needed_at.elapsed() > SETTLE {
                return "workers have been added or drained";
            }
            if let Some(lag) = leader.lag() {
                least_lag = least_lag.min(lag);
                if lag - least_lag > MAX_LAG_GROWTH && membership.any_caught_up() {
                    return "it keeps falling behind the other replica";
                }
            }
            sleep(membership.slots.poll_every).await;
        }
    }
}

async fn poll_membership(leader: &impl LeaderActions) -> ShardMembership {
    ShardMembership { slots: leader.slots(), statuses: leader.statuses().await }
}
