//! The rounds in which a witness compares its clocks with its peers'.

use std::time::Duration;

use deltaflow_model::CommitTime;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Witness;
use super::kept_time::ClockReading;
use super::protocol::WitnessRequest;
use crate::clock::{TOLERANCE, since_epoch};

const ROUND_EVERY: Duration = Duration::from_millis(500);
/// Rounds are more frequent until the witness's time is confirmed, since no tick is made without it.
const FIRST_ROUNDS_EVERY: Duration = Duration::from_millis(100);
/// The time in a slower answer is too old to be compared.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

impl Witness {
    /// The time that this witness keeps whatever its wall clock says, once it has one.
    pub fn kept_time(&self) -> Option<CommitTime> {
        self.time.lock().at(Instant::now()).map(|time| CommitTime(0).saturating_add(time))
    }

    /// Has the witness go on with the `time` that it would be keeping now, had it not been restarted. A time that is
    /// ahead of the wall clock needs a peer to second it, so that an old or a copied record can expire no row.
    pub fn resume_time(&self, time: CommitTime) {
        match self.clock.now().filter(|&wall| time.since(wall) <= TOLERANCE) {
            Some(wall) => self.time.lock().resume(since_epoch(time.min(wall)), Instant::now()),
            None => self.time.lock().resume_if_seconded(since_epoch(time), Instant::now()),
        }
    }

    pub(super) async fn keep_making_rounds(&self) {
        loop {
            let layout = self.witnesses.layout().get();
            let asked = Instant::now();
            let ask = async |peer: usize| {
                let status = self.witnesses.ask_at(&layout.witnesses[peer], &WitnessRequest::Status).await?;
                Some((peer, status, Instant::now()))
            };
            let answers = Vec::from_iter(join_all(self.peers().map(ask)).await.into_iter().flatten());

            let timely = answers.iter().filter(|&&(_, _, arrived)| arrived - asked <= MAX_ROUND_TRIP);
            let readings = Vec::from_iter(timely.filter_map(|(peer, status, arrived)| {
                let by_now = |time| since_epoch(time).saturating_add(arrived.elapsed());
                Some(ClockReading {
                    witness: *peer,
                    wall: by_now(status.wall_clock?),
                    kept: status.kept_time.map(by_now),
                })
            }));
            // The wall clock is read first, so that a pause in between can only make the kept time early.
            if let Some(wall) = self.clock.now() {
                self.time.lock().compare(since_epoch(wall), &readings, Instant::now());
            }

            let is_confirmed = self.time.lock().at(Instant::now()).is_some();
            sleep(if is_confirmed { ROUND_EVERY } else { FIRST_ROUNDS_EVERY }).await;
        }
    }
}
