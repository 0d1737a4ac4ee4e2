//! When a worker founds a cell, and when it gives one up. No socket or engine in here, so a simulation can run it.

use std::time::Duration;

use deltaflow_model::{Code, Error};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::census::{Census, Standing};

const CENSUS_EVERY: Duration = Duration::from_millis(200);
/// A census older than this proves nothing: the process may have been paused since.
const CENSUS_HOLDS_FOR: Duration = Duration::from_millis(1500);
/// When all workers start together, waiting this long for the rest lets each find its own checkpoint's other parts.
const MUSTER: Duration = Duration::from_secs(2);
/// Only the faster twin paces input. The slower is started again from the other's checkpoint once it has lost this much
/// ground, or it would be ever less use, and keep ever more of the log.
const GROUND_LOST_AT_MOST: Duration = Duration::from_secs(120);

/// What a worker does at its [`Seating`]'s bidding.
pub trait Founder {
    /// Asks every worker, this one included.
    fn standings(&self) -> impl Future<Output = Vec<Standing>> + Send;

    /// Founds a cell of these workers, and leads it until it ends or this is dropped.
    fn lead(&self, members: Vec<usize>) -> impl Future<Output = Error> + Send;

    /// Called once the cell is no more.
    fn step_down(&self);

    /// How far the cell that it leads is behind the log.
    fn lag(&self) -> Option<Duration>;
}

/// One worker's part in placement.
pub struct Seating {
    index: usize,
    processes_per_cell: usize,
    /// Its one permit is held while this worker is part of a cell.
    seat: Semaphore,
    /// The latest, and when it began.
    census: Mutex<Option<(Instant, Census)>>,
}

impl Seating {
    pub fn new(index: usize, processes_per_cell: usize) -> Self {
        Self { index, processes_per_cell, seat: Semaphore::new(1), census: Mutex::default() }
    }

    /// The right to be part of a cell, unless this worker is in one already.
    pub fn take_seat(&self) -> Option<SemaphorePermit<'_>> {
        self.seat.try_acquire().ok()
    }

    /// `leading` says whether the cell that this worker leads has caught up, if it leads one.
    pub fn standing(&self, leading: Option<bool>) -> Standing {
        match leading {
            Some(caught_up) => Standing::Leading { caught_up },
            None if self.seat.available_permits() == 0 => Standing::Assisting,
            None => Standing::Idle,
        }
    }

    /// Whether the cluster could now lose any worker, or else why not.
    pub fn caught_up(&self) -> Result<(), String> {
        let census = self.census.lock();
        let (_, census) = census
            .as_ref()
            .filter(|(at, _)| at.elapsed() < CENSUS_HOLDS_FOR)
            .ok_or("it is looking for the other workers")?;
        census.is_whole(self.processes_per_cell)
    }

    /// Founds a cell whenever it is this worker's turn, until one ends for a reason that trying again won't cure.
    pub async fn take_part(&self, founder: &impl Founder) -> Error {
        let started = Instant::now();
        loop {
            let census = self.take_census(founder).await;
            if let Some(members) = census.cell_to_found(self.index, self.processes_per_cell)
                && (census.all_answered() || started.elapsed() > MUSTER)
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
                tracing::warn!("the cell has ended: {error}");
            }
            sleep(CENSUS_EVERY).await;
        }
    }

    /// Resolves when the cluster would be better off without the cell that this worker leads.
    async fn reason_to_disband(&self, founder: &impl Founder) -> &'static str {
        let mut least_lag = Duration::MAX;
        loop {
            let census = self.take_census(founder).await;
            if census.is_surplus(self.index) {
                return "two other cells are at work";
            }
            if let Some(lag) = founder.lag() {
                least_lag = least_lag.min(lag);
                if lag - least_lag > GROUND_LOST_AT_MOST && census.any_caught_up() {
                    return "it keeps falling behind its twin";
                }
            }
            sleep(CENSUS_EVERY).await;
        }
    }

    async fn take_census(&self, founder: &impl Founder) -> Census {
        let began = Instant::now();
        let census = Census(founder.standings().await);
        *self.census.lock() = Some((began, census.clone()));
        census
    }
}
