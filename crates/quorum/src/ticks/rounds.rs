//! What a witness keeps asking its peers, apart from their ticks: the time, and whether they are running.
//!
//! While one peer is silent, a witness vouches for the other, so that this can restart without stopping the log. It notes
//! etcd's term, and then sees that peer running and caught up.
//!
//! Invariant: while etcd is still in the term of a voucher, it has forgotten no tick that the peer has held since. Each of
//! them was chosen by etcd, which can forget only by electing a leader. See `journal/a-witness-vouches.md`.

use std::time::Duration;

use deltaflow_model::CommitTime;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Witness;
use super::kept_time::ClockReading;
use super::protocol::WitnessRequest;
use crate::clock::{TOLERANCE, since_epoch};
use crate::etcd::MemberTerm;

const ROUND_EVERY: Duration = Duration::from_millis(500);
/// Rounds are more frequent until the witness's time is confirmed, since no tick is made without it.
const FIRST_ROUNDS_EVERY: Duration = Duration::from_millis(100);
/// The time in a slower answer is too old to be compared.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

/// One witness's word that another was running and had caught up, after etcd's members had reached these terms.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WitnessVoucher {
    pub(super) witness: String,
    pub(super) terms: Vec<MemberTerm>,
}

impl Witness {
    /// The time that this witness keeps whatever its wall clock says, once it has one.
    pub fn kept_time(&self) -> Option<CommitTime> {
        self.time.lock().at(Instant::now()).map(|time| CommitTime(0).saturating_add(time))
    }

    /// Has the witness go on with the `time` that it would be keeping now, had it not been restarted. A time that is
    /// ahead of the wall clock is ignored, so that an old or a copied record can expire no row.
    pub fn resume_time(&self, time: CommitTime) {
        if let Some(wall) = self.clock.now().filter(|&wall| time.since(wall) <= TOLERANCE) {
            self.time.lock().resume(since_epoch(time.min(wall)), Instant::now());
        }
    }

    pub(super) async fn keep_making_rounds(&self) {
        let mut terms = Vec::new();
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

            match &answers[..] {
                [(peer, status, _)] => {
                    if status.has_caught_up && !terms.is_empty() {
                        *self.voucher.lock() = Some(WitnessVoucher { witness: layout.witnesses[*peer].clone(), terms });
                    }
                    terms = if status.has_caught_up { self.etcd.terms().await } else { Vec::new() };
                }
                [] => {}
                _ => {
                    terms.clear();
                    *self.voucher.lock() = None;
                }
            }
            let is_confirmed = self.time.lock().at(Instant::now()).is_some();
            sleep(if is_confirmed { ROUND_EVERY } else { FIRST_ROUNDS_EVERY }).await;
        }
    }
}
