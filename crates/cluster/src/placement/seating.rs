//! When a worker founds a replica, and when it gives one up. No socket or engine in here, so a simulation can run it.

use std::time::Duration;

use deltaflow_model::{Code, Error};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::census::{Census, Standing};
use super::seats::Seats;

/// When all workers start together, waiting this many censuses for the rest lets each find its own checkpoint's other
/// parts.
const MUSTER: u32 = 10;
/// Only the faster twin paces input. The slower is started again from the other's checkpoint once it has lost this much
/// ground, or it would be ever less use, and keep ever more of the log.
const GROUND_LOST_AT_MOST: Duration = Duration::from_secs(120);
/// A replica makes way only for a twin that has counted as caught up for this long. By then the twin has closed the rest of
/// the gap, and everyone who needs it has found it.
const SETTLE: Duration = Duration::from_secs(5);

/// What a worker does at its [`Seating`]'s bidding.
pub trait Founder {
    /// As the topology now has them.
    fn seats(&self) -> Seats;

    /// Asks every worker of the shard, this one included.
    fn standings(&self) -> impl Future<Output = Vec<Standing>> + Send;

    /// Founds a replica of these workers, and leads it until it ends or this is dropped.
    fn lead(&self, members: Vec<usize>) -> impl Future<Output = Error> + Send;

    /// Called once the replica is no more.
    fn step_down(&self);

    /// How far the replica that it leads is behind the log.
    fn lag(&self) -> Option<Duration>;
}

/// One worker's part in placement.
pub struct Seating {
    /// In its shard.
    rank: usize,
    /// Its one permit is held while this worker is part of a replica.
    seat: Semaphore,
}

impl Seating {
    pub fn new(rank: usize) -> Self {
        Self { rank, seat: Semaphore::new(1) }
    }

    /// The right to be part of a replica, unless this worker is in one already.
    pub fn take_seat(&self) -> Option<SemaphorePermit<'_>> {
        self.seat.try_acquire().ok()
    }

    /// What this worker is doing, if it leads no replica.
    pub fn standing(&self) -> Standing {
        if self.seat.available_permits() == 0 { Standing::Assisting } else { Standing::Idle }
    }

    /// Whether the shard could now lose any worker, or else why not.
    pub async fn caught_up(founder: &impl Founder) -> Result<(), String> {
        take_census(founder).await.is_whole()
    }

    /// Whether there is another replica in the shard, which will not be waiting for the one that this worker leads.
    pub(super) async fn has_senior(&self, founder: &impl Founder) -> bool {
        take_census(founder).await.has_senior(self.rank)
    }

    /// Founds a replica whenever it is this worker's turn, until one ends for a reason that trying again won't cure.
    pub async fn take_part(&self, founder: &impl Founder) -> Error {
        let started = Instant::now();
        loop {
            // One who assists has nothing to decide, and most workers do.
            drop(self.seat.acquire().await);
            let census = take_census(founder).await;
            if let Some(members) = census.replica_to_found(self.rank)
                && (census.all_answered() || started.elapsed() > MUSTER * census.seats.census_every)
                && let Some(_seat) = self.take_seat()
            {
                let error = tokio::select! {
                    error = founder.lead(members) => error,
                    reason = self.reason_to_disband(founder) => Error::new(Code::Cancelled, reason),
                };
                founder.step_down();
                if matches!(error.code, Code::Damaged | Code::UnknownVersion) {
                    return error;
                }
                tracing::warn!("the replica has ended: {error}");
            }
            sleep(census.seats.census_every).await;
        }
    }

    /// Resolves when the cluster would be better off without the replica that this worker leads.
    async fn reason_to_disband(&self, founder: &impl Founder) -> &'static str {
        let (mut least_lag, mut needed_at) = (Duration::MAX, Instant::now());
        loop {
            let census = take_census(founder).await;
            if census.is_surplus(self.rank) {
                return "other replicas are doing its work";
            }
            if !census.should_make_way(self.rank) {
                needed_at = Instant::now();
            } else if needed_at.elapsed() > SETTLE {
                return "workers have been added or drained";
            }
            if let Some(lag) = founder.lag() {
                least_lag = least_lag.min(lag);
                if lag - least_lag > GROUND_LOST_AT_MOST && census.any_caught_up() {
                    return "it keeps falling behind its twin";
                }
            }
            sleep(census.seats.census_every).await;
        }
    }
}

async fn take_census(founder: &impl Founder) -> Census {
    Census { seats: founder.seats(), standings: founder.standings().await }
}
