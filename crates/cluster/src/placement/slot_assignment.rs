//! Decides when a worker forms a replica and when it ends one. It uses no socket or engine, so a simulation can run it.

use std::time::Duration;

use deltaflow_model::{Code, Error};
use itertools::Itertools;
use parking_lot::Mutex;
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
/// A replica ends once it alone has been stuck for this long. That is time enough to reconnect after a partition.
const MAX_STUCK_ALONE: Duration = Duration::from_secs(5);
/// A worker whose turn it has been for this many polls is passed over. It is well beyond [`STARTUP_WAIT_POLLS`].
const TURN_POLLS: u32 = 25;
/// A worker whose replica could not keep up stands aside for this many polls, so that a spare can take its place.
const STAND_ASIDE_POLLS: u32 = 10;

/// The actions that a [`SlotAssignment`] asks of its worker. A simulation implements them without a dataflow.
pub trait LeaderActions {
    /// The shard's slots according to the current topology.
    fn slots(&self) -> Slots;

    /// Asks every worker of the shard for its status, this one included, and returns the answers by rank.
    fn statuses(&self) -> impl Future<Output = Vec<WorkerStatus>> + Send;

    /// Those of these `workers` that cannot be in a replica with this one, since they have another state version.
    fn of_other_version(&self, _workers: Vec<usize>) -> impl Future<Output = Vec<usize>> + Send {
        std::future::ready(Vec::new())
    }

    /// Forms a replica of these workers, and leads it until it ends or the future is dropped.
    fn lead(&self, members: Vec<usize>) -> impl Future<Output = Error> + Send;

    /// Waits until the log answers this worker.
    fn reach_log(&self) -> impl Future<Output = ()> + Send;

    /// Gives up what the worker has read of the log, since it is not about to lead a replica.
    fn stop_following_log(&self) {}

    /// Clears the worker's state once the replica that it led has ended.
    fn step_down(&self);

    /// How far the replica that this worker leads is behind the log, if that is known and it has opened its state.
    fn lag(&self) -> Option<Duration>;
}

/// Assigns one worker's single slot to a replica: either one that the worker forms, or one that it is invited to.
pub struct SlotAssignment {
    /// The worker's rank in its shard.
    rank: usize,
    /// A semaphore with one permit, which is held while this worker is part of a replica.
    slot: Semaphore,
    /// The workers that this one neither waits for nor invites, as long as there are enough others.
    passed_over: Mutex<Vec<usize>>,
}

impl SlotAssignment {
    /// Creates the assignment of an idle worker with this `rank` in its shard.
    pub fn new(rank: usize) -> Self {
        Self { rank, slot: Semaphore::new(1), passed_over: Mutex::default() }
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

    /// Leaves `worker` out of the replicas that this one forms, until it is seen to lead one or cannot be done without.
    pub(super) fn pass_over(&self, worker: usize) {
        tracing::warn!("passing over the worker of rank {worker}");
        self.passed_over.lock().push(worker);
    }

    /// The `membership` without the workers that are passed over.
    fn dependable(&self, membership: ShardMembership) -> ShardMembership {
        let mut passed_over = self.passed_over.lock();
        passed_over.retain(|&worker| !matches!(membership.statuses.get(worker), Some(WorkerStatus::Leading { .. })));
        while membership.next_leader().is_some() && membership.without(&passed_over).next_leader().is_none() {
            passed_over.remove(0);
        }
        membership.without(&passed_over)
    }

    /// Whether the replica that takes precedence over this worker's has yet to catch up.
    pub(super) async fn is_senior_behind(&self, leader: &impl LeaderActions) -> bool {
        let membership = poll_membership(leader).await;
        membership.has_senior(self.rank) && !membership.any_caught_up()
    }

    /// Forms a replica whenever it is this worker's turn. Returns when one ends for a reason that a retry cannot fix.
    pub async fn take_part(&self, leader: &impl LeaderActions) -> Error {
        let started = Instant::now();
        // The other worker whose turn it is, and the number of polls for which it has been.
        let mut turn = None;
        loop {
            // A member of another worker's replica has nothing to decide, so it waits here and does not poll.
            drop(self.slot.acquire().await);
            let membership = self.dependable(poll_membership(leader).await);
            turn = membership.next_leader().filter(|&next| next != self.rank).map(|next| match turn {
                Some((worker, polls)) if worker == next => (next, polls + 1),
                _ => (next, 1),
            });
            if let Some((worker, _)) = turn.take_if(|(_, polls)| *polls > TURN_POLLS) {
                self.pass_over(worker);
            }
            if let Some(members) = membership.replica_to_form(self.rank)
                && (membership.all_answered() || started.elapsed() > STARTUP_WAIT_POLLS * membership.slots.poll_every)
                && let Some(_slot) = self.take_slot()
            {
                let (error, is_unwell) = tokio::select! {
                    error = leader.lead(members) => (error, false),
                    (reason, is_unwell) = self.reason_to_disband(leader) => (Error::new(Code::Cancelled, reason), is_unwell),
                };
                leader.step_down();
                if matches!(error.code, Code::Damaged | Code::UnknownVersion) {
                    return error;
                }
                tracing::warn!("the replica has ended: {error}");
                if is_unwell {
                    // The worker keeps its slot meanwhile, so that the others do not choose it.
                    sleep(STAND_ASIDE_POLLS * membership.slots.poll_every).await;
                    leader.reach_log().await;
                }
            } else if membership.next_leader().is_none() {
                leader.stop_following_log();
            }
            sleep(membership.slots.poll_every).await;
        }
    }

    /// Resolves when the replica that this worker leads should end: it is surplus, has an old shape, is stuck, or keeps
    /// falling behind. Returns the reason, and whether that is a fault of the replica's.
    async fn reason_to_disband(&self, leader: &impl LeaderActions) -> (&'static str, bool) {
        let mut least_lag = Duration::MAX;
        let mut needed_at = Instant::now();
        let mut stuck_since = None;
        loop {
            let membership = poll_membership(leader).await;
            if membership.is_surplus(self.rank) {
                return ("other replicas are doing its work", false);
            }
            stuck_since = membership.is_stuck_alone(self.rank).then(|| stuck_since.unwrap_or_else(Instant::now));
            if stuck_since.is_some_and(|since| since.elapsed() > MAX_STUCK_ALONE) {
                return ("it is cut off from the log or from another shard, or one of its disks hangs", true);
            }
            if !membership.should_make_way(self.rank) {
                needed_at = Instant::now();
            } else if needed_at.elapsed() > SETTLE {
                return ("workers have been added or drained", false);
            }
            if let Some(lag) = leader.lag() {
                least_lag = least_lag.min(lag);
                if lag - least_lag > MAX_LAG_GROWTH && membership.any_caught_up() {
                    return ("it keeps falling behind the other replica", true);
                }
            }
            sleep(membership.slots.poll_every).await;
        }
    }
}

async fn poll_membership(leader: &impl LeaderActions) -> ShardMembership {
    let mut membership = ShardMembership::new(leader.slots(), leader.statuses().await);
    if membership.depends_on_versions() {
        let present = membership.statuses.iter().positions(|status| *status != WorkerStatus::Absent).collect();
        membership.note_other_version(leader.of_other_version(present).await);
    }
    membership
}
