//! Decides when a worker forms a replica and when it ends one. It uses no socket or engine, so a simulation can run it.

use std::time::Duration;

use deltaflow_model::{Code, Error};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::membership::ShardMembership;
use super::slots::Slots;
use crate::protocol::WorkerStatus;

/// After it starts, a worker waits for up to this many polls for the others to answer. When all workers start together,
/// that lets a new replica find every part of its checkpoint.
const STARTUP_WAIT_POLLS: u32 = 10;
/// Only the faster replica applies backpressure to input. Once the slower one's lag has grown by this much, it restarts
/// from the other's checkpoint. Otherwise it would fall ever further behind, and retain ever more of the log.
const MAX_LAG_GROWTH: Duration = Duration::from_secs(120);
/// A replica of an old shape ends only once the other replica has counted as caught up for this long. By then the other
/// has closed the rest of the gap, and every gateway and shard has found it.
const SETTLE: Duration = Duration::from_secs(5);

/// The actions that a [`SlotAssignment`] asks of its worker. A simulation implements them without a dataflow.
pub trait LeaderActions {
    /// The shard's slots according to the current topology.
    fn slots(&self) -> Slots;

    /// Asks every worker of the shard for its status, this one included, and returns the answers by rank.
    fn statuses(&self) -> impl Future<Output = Vec<WorkerStatus>> + Send;

    /// Forms a replica of these workers, and leads it until it ends or the future is dropped.
    fn lead(&self, members: Vec<usize>) -> impl Future<Output = Error> + Send;

    /// Clears the worker's state once the replica that it led has ended.
    fn step_down(&self);

    /// How far the replica that this worker leads is behind the log, if that is known.
    fn lag(&self) -> Option<Duration>;
}

/// Assigns one worker's single slot to a replica: either one that the worker forms, or one that it is invited to.
pub struct SlotAssignment {
    /// The worker's rank in its shard.
    rank: usize,
    /// A semaphore with one permit, which is held while this worker is part of a replica.
    slot: Semaphore,
}

impl SlotAssignment {
    /// Creates the assignment of an idle worker with this `rank` in its shard.
    pub fn new(rank: usize) -> Self {
        Self { rank, slot: Semaphore::new(1) }
    }

    /// Takes the worker's slot until the permit is dropped. Returns `None` if the worker is already in a replica.
    pub fn take_slot(&self) -> Option<SemaphorePermit<'_>> {
        self.slot.try_acquire().ok()
    }

    /// The status of this worker, given that it leads no replica.
    pub fn status(&self) -> WorkerStatus {
        if self.slot.available_permits() == 0 { WorkerStatus::Assisting } else { WorkerStatus::Idle }
    }

    /// Succeeds if the shard could now lose any worker, and otherwise says why it could not.
    pub async fn caught_up(leader: &impl LeaderActions) -> Result<(), String> {
        poll_membership(leader).await.is_whole()
    }

    /// Whether the shard has another replica that takes precedence, and so will not be waiting for this worker's
    /// replica.
    pub(super) async fn has_senior(&self, leader: &impl LeaderActions) -> bool {
        poll_membership(leader).await.has_senior(self.rank)
    }

    /// Whether the replica that takes precedence over this worker's has yet to catch up.
    pub(super) async fn is_senior_behind(&self, leader: &impl LeaderActions) -> bool {
        let membership = poll_membership(leader).await;
        membership.has_senior(self.rank) && !membership.any_caught_up()
    }

    /// Forms a replica whenever it is this worker's turn. Returns when one ends for a reason that a retry cannot fix.
    pub async fn take_part(&self, leader: &impl LeaderActions) -> Error {
        let started = Instant::now();
        loop {
            // A member of another worker's replica has nothing to decide, so it waits here and does not poll.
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

    /// Resolves when the replica that this worker leads should end: it is surplus, has an old shape, or keeps falling
    /// behind.
    async fn reason_to_disband(&self, leader: &impl LeaderActions) -> &'static str {
        let mut least_lag = Duration::MAX;
        let mut needed_at = Instant::now();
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
