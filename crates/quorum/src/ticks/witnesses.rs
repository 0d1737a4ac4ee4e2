//! The client of the witnesses. It asks all three, and accepts what two of them agree on.
//!
//! Invariant: two answers make a quorum only if both witnesses belong to one layout, and neither knows of a later one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_log::TickIndex;
use deltaflow_model::{Code, Error, Result};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use tokio::time::{sleep, timeout};

use super::protocol::{WitnessProtocol, WitnessRequest, WitnessStatus};
use crate::layout::Connections;
use crate::{CurrentLayout, unavailable};

/// The pause before asking again a witness that is unreachable or has not caught up.
const RETRY_AFTER: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A client of the three witnesses. Clones share its connections.
#[derive(Clone)]
pub struct Witnesses(Arc<Connections<WitnessProtocol>>);

impl Witnesses {
    /// The number of witnesses in every cluster. Two of them are a quorum.
    pub const COUNT: usize = 3;

    /// Creates a client that connects on demand to whichever witnesses the layout names.
    pub fn connect(layout: &CurrentLayout) -> Self {
        Self(Connections::new(layout))
    }

    pub(crate) fn layout(&self) -> &CurrentLayout {
        &self.0.layout
    }

    /// Fails unless both witnesses other than `replaced` have caught up, so that ticks can stand without it.
    pub(crate) async fn check_others(&self, replaced: usize) -> Result<()> {
        for witness in (0..Self::COUNT).filter(|&witness| witness != replaced) {
            self.check_caught_up(&self.layout().get().witnesses[witness]).await?;
        }
        Ok(())
    }

    /// Fails unless the witness at `address` has caught up. One that the layout does not name has nothing to copy.
    pub(crate) async fn check_caught_up(&self, address: &str) -> Result<()> {
        match self.ask_at(address, &WitnessRequest::Status).await {
            Some(status) if status.has_caught_up => Ok(()),
            _ => Err(unavailable(format!("the witness at {address} is down or has not caught up"))),
        }
    }

    /// Waits until both witnesses other than `replaced` hold the tick at `index`.
    pub(super) async fn await_others(&self, replaced: usize, index: TickIndex) -> Result<()> {
        for witness in (0..Self::COUNT).filter(|&witness| witness != replaced) {
            let status = self.ask(witness, &WitnessRequest::Read(index)).await;
            status.ok_or_else(|| unavailable("a witness is down, so no other can be replaced"))?;
        }
        Ok(())
    }

    /// Whether no witness has ever seen a tick, which is true only of a new cluster. All three must say so, since two
    /// may have lost their disks.
    pub async fn know_no_ticks(&self) -> Result<bool> {
        let statuses = join_all((0..Self::COUNT).map(|witness| self.ask(witness, &WitnessRequest::Status))).await;
        let heads: Option<Vec<TickIndex>> = statuses.into_iter().map(|status| Some(status?.head)).collect();
        let heads = heads.ok_or_else(|| unavailable("cannot reach all three of the log's witnesses"))?;
        Ok(heads.iter().all(|&head| head == 0))
    }

    /// Tells the other two witnesses not to wait for the one at `address`. Each heeds this until it has caught up or is
    /// restarted. It fails if that witness answers, or if either of the others does not.
    pub async fn declare_lost(&self, address: &str) -> Result<()> {
        let layout = self.layout().get();
        if !layout.witnesses.iter().any(|witness| witness == address) {
            return Err(Error::new(Code::InvalidArgument, format!("the cluster has no witness at {address}")));
        }
        if self.ask_at(address, &WitnessRequest::Status).await.is_some() {
            return Err(Error::new(Code::InvalidArgument, format!("the witness at {address} is running")));
        }
        for other in layout.witnesses.iter().filter(|witness| *witness != address) {
            let status = self.ask_at(other, &WitnessRequest::DeclareLost(address.into())).await;
            status.ok_or_else(|| unavailable(format!("cannot reach the witness at {other}")))?;
        }
        Ok(())
    }

    /// Succeeds once the witnesses hold whatever etcd may have forgotten: two or more answer, and all of those have
    /// caught up. An unreachable third is not waited for, since its own node reports it.
    pub async fn catch_up(&self) -> Result<()> {
        let statuses = join_all((0..Self::COUNT).map(|witness| self.ask(witness, &WitnessRequest::CatchUp))).await;
        let statuses: Vec<WitnessStatus> = statuses.into_iter().flatten().collect();
        if statuses.len() < 2 {
            return Err(unavailable("cannot reach two of the log's three witnesses"));
        }
        match statuses.iter().all(|status| status.has_caught_up) {
            true => Ok(()),
            false => Err(unavailable("the witnesses are still comparing their ticks")),
        }
    }

    /// Waits until the tick at `from` stands, and returns it with some of the standing ticks that follow it.
    pub(super) async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        loop {
            // Asking afresh lets a witness that was outvoted give its corrected answer.
            if let Ok(outcome) = timeout(CALL_TIMEOUT, self.layout().retry_on_change(|_| self.read_once(from))).await {
                return outcome;
            }
        }
    }

    /// An index past every tick that stands. Such a tick is held by two witnesses, and so by one of any two that have
    /// caught up.
    pub(crate) async fn head(&self) -> Result<TickIndex> {
        let [one, other] = self.first_two(&WitnessRequest::Status, |status| status.has_caught_up).await?;
        Ok(one.head.max(other.head))
    }

    /// Offers a tick to all witnesses without waiting, since a read shows the outcome. A witness that misses the offer
    /// copies the tick from the others.
    pub(super) fn offer(&self, index: TickIndex, tick: Bytes) {
        let layout = self.layout().get();
        for address in (0..Self::COUNT).flat_map(|witness| layout.witnesses_at(witness)) {
            let client = self.0.to(address, address);
            let request = WitnessRequest::Offer(index, tick.clone());
            tokio::spawn(async move { timeout(CALL_TIMEOUT, client.call(&request)).await });
        }
    }

    pub(super) async fn trim(&self, before: TickIndex) -> Result<()> {
        self.first_two(&WitnessRequest::Trim(before), |_| true).await.map(drop)
    }

    /// Tells every witness that the log has lost ticks. The log stops once two have heard.
    pub(super) async fn report_loss(&self, log: Option<u64>) {
        let report = WitnessRequest::ReportLoss(log);
        let reports = (0..Self::COUNT).map(|witness| self.ask(witness, &report));
        timeout(CALL_TIMEOUT, join_all(reports)).await.ok();
    }

    /// The status of one witness, if it answers.
    pub(crate) async fn status_of(&self, witness: usize) -> Option<WitnessStatus> {
        self.ask(witness, &WitnessRequest::Status).await
    }

    /// Asks the witness that has this number in the current layout, and adopts the layout that it knows of.
    pub(super) async fn ask(&self, witness: usize, request: &WitnessRequest) -> Option<WitnessStatus> {
        let layout = self.layout().get();
        let statuses = join_all(layout.witnesses_at(witness).into_iter().map(|address| self.ask_at(address, request)));
        let statuses: Vec<WitnessStatus> = statuses.await.into_iter().collect::<Option<_>>()?;
        statuses.into_iter().reduce(joint_status)
    }

    /// Like [`ask`](Self::ask), for the witness at `address`, whether or not it counts towards a quorum.
    pub(super) async fn ask_at(&self, address: &str, request: &WitnessRequest) -> Option<WitnessStatus> {
        let client = self.0.to(address, address);
        let status = client.call(request).await.ok()?;
        self.layout().adopt(&status.layout);
        Some(status)
    }

    /// Returns the ticks from `from` on that two witnesses have held at the same time.
    ///
    /// Two answers that agree do not show that. Either witness may have returned with an old disk after it answered, and
    /// caught up before the other held the tick. The order in which answers arrive does not tell which was given first. So
    /// both are asked again, and the read ends when both have confirmed the ticks, or when the third has.
    async fn read_once(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        let request = WitnessRequest::Read(from);
        let ask = |witness| self.insist(witness, &request, |_| true).map(move |status| (witness, status));
        let mut statuses = FuturesUnordered::from_iter((0..Self::COUNT).map(ask));
        let mut answers: Vec<(usize, Vec<Bytes>)> = Vec::new();
        // The ticks that two witnesses have agreed on, and which of those two have yet to confirm them.
        let mut agreed = Vec::new();
        let mut unconfirmed = Vec::new();
        while let Some((witness, WitnessStatus { first, ticks, .. })) = statuses.next().await {
            if from < first {
                return Err(Error::new(Code::HistoryGone, format!("tick {from} is gone: the log begins at {first}")));
            }
            if let confirmed @ 1.. = common_prefix(&agreed, &ticks) {
                if !unconfirmed.contains(&witness) || unconfirmed.len() == 1 {
                    return Ok(ticks[..confirmed].to_vec());
                }
                agreed.truncate(confirmed);
                unconfirmed.retain(|&other| other != witness);
            } else if agreed.is_empty() {
                let shared = answers.iter().map(|(other, theirs)| (common_prefix(theirs, &ticks), *other));
                if let Some((length @ 1.., other)) = shared.max() {
                    agreed = ticks[..length].to_vec();
                    unconfirmed = vec![other, witness];
                    statuses.extend([other, witness].map(ask));
                }
                answers.push((witness, ticks));
            }
        }
        if agreed.is_empty() {
            tracing::error!("each witness holds a different tick {from}, so etcd has forgotten it twice");
        }
        std::future::pending().await
    }

    /// The first two statuses for which `counts` holds, or an error after the timeout.
    async fn first_two(
        &self,
        request: &WitnessRequest,
        counts: fn(&WitnessStatus) -> bool,
    ) -> Result<[WitnessStatus; 2]> {
        let attempt = |_| self.ask_all(request, counts).take(2).collect::<Vec<_>>();
        let statuses = timeout(CALL_TIMEOUT, self.layout().retry_on_change(attempt)).await;
        let statuses = statuses.ok().and_then(|statuses| statuses.try_into().ok());
        statuses.ok_or_else(|| unavailable("cannot reach two of the log's three witnesses"))
    }

    /// Asks each witness repeatedly, until it gives a status for which `counts` holds.
    fn ask_all(
        &self,
        request: &WitnessRequest,
        counts: fn(&WitnessStatus) -> bool,
    ) -> impl Stream<Item = WitnessStatus> + Unpin {
        (0..Self::COUNT).map(move |witness| self.insist(witness, request, counts)).collect::<FuturesUnordered<_>>()
    }

    async fn insist(
        &self,
        witness: usize,
        request: &WitnessRequest,
        counts: fn(&WitnessStatus) -> bool,
    ) -> WitnessStatus {
        loop {
            match self.ask(witness, request).await {
                Some(status) if counts(&status) => return status,
                _ => sleep(RETRY_AFTER).await,
            }
        }
    }
}

/// The status of a witness that is being replaced and of its successor, taken as one.
fn joint_status(old: WitnessStatus, mut new: WitnessStatus) -> WitnessStatus {
    new.ticks.truncate(common_prefix(&old.ticks, &new.ticks));
    WitnessStatus {
        first: old.first.max(new.first),
        head: old.head.max(new.head),
        has_caught_up: old.has_caught_up && new.has_caught_up,
        clock: old.clock.min(new.clock),
        ..new
    }
}

fn common_prefix(these: &[Bytes], those: &[Bytes]) -> usize {
    these.iter().zip(those).take_while(|(this, that)| this == that).count()
}
