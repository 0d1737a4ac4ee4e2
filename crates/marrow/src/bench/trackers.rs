//! Simulates customers' pages. Each subscribes to one parcel or one customer, on its own connection, and is replaced by
//! another page after a while. Every page sums its changes, and the sums are checked against the ledger.

use std::ops::Range;

use anyhow::Result;
use deltaflow_client::{ApiClient, ViewSubscription};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::options::TrafficOptions;
use crate::check::{TRACKED_VIEW, TrackedSum, TrackedThing};
use crate::clock::{now_ms, sleep_until};
use crate::network::CUSTOMERS;
use crate::sender::SentBatch;
use crate::traffic::{BatchContent, ParcelTraffic};

/// One page in this many follows a customer, for as long as there are customers to go round.
const CUSTOMER_ONE_IN: u64 = 5;
/// A prime, by which successive pages are scattered over the live parcels.
const PARCEL_STRIDE: u64 = 104_729;

/// What the pages of one lane, or of all, have seen.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TrackerRecord {
    /// A histogram of the time from when a page was due to open until it had its first answer.
    pub first_answers_ms: HashMap<u64, u64>,
    /// How many lines of changes with each stamp became complete at each wall-clock time.
    changes_seen: HashMap<(u64, u64), u64>,
    pub sums: Vec<TrackedSum>,
}

/// One of the places that pages take in turn, so that their number stays the same.
struct TrackerSlot {
    client: ApiClient,
    traffic: ParcelTraffic,
    number: u64,
    slots: u64,
    /// When each of its pages opens. The last time is when the last page closes.
    turns_ms: Vec<u64>,
    traffic_start_ms: u64,
    measured_ms: Range<u64>,
}

/// Creates the customers' view, and keeps both queries running until the returned tasks are dropped, as the pages of an
/// application that is already in use would.
pub(super) async fn prepare(client: &ApiClient, load: &TrafficOptions) -> Result<JoinSet<()>> {
    let mut tasks = JoinSet::new();
    if load.subscriptions > 0 {
        client.sql(TRACKED_VIEW).await?;
        for thing in [TrackedThing::Parcel(-1), TrackedThing::Customer(-1)] {
            let mut subscription = subscribe(&client.apart()?, thing, load.barcodes);
            subscription.next().await?;
            tasks.spawn(async move { while subscription.next().await.is_ok() {} });
        }
    }
    Ok(tasks)
}

/// Opens this lane's pages during the warm-up, and then replaces them in turn until the measurement is over.
pub(super) async fn track(
    client: &ApiClient,
    load: &TrafficOptions,
    begin_ms: u64,
    history_ms: u64,
) -> Result<TrackerRecord> {
    let measured_ms = load.measured_ms(begin_ms);
    let mut slots = JoinSet::new();
    for number in load.lane.share(0..load.subscriptions) {
        let first_ms = begin_ms + load.warmup * 800 * number / load.subscriptions;
        let openings = (number..load.churn * load.seconds).step_by(load.subscriptions as usize);
        let later_ms = openings.map(|opening| measured_ms.start + opening * 1000 / load.churn);
        let slot = TrackerSlot {
            client: client.apart()?,
            traffic: load.traffic(),
            number,
            slots: load.subscriptions,
            turns_ms: [first_ms].into_iter().chain(later_ms).chain([measured_ms.end]).collect(),
            traffic_start_ms: begin_ms - history_ms,
            measured_ms: measured_ms.clone(),
        };
        slots.spawn(slot.run());
    }
    let mut record = TrackerRecord::default();
    while let Some(finished) = slots.join_next().await {
        record.add(finished??);
    }
    Ok(record)
}

impl TrackerRecord {
    pub(super) fn add(&mut self, other: Self) {
        for (delay_ms, times) in other.first_answers_ms {
            *self.first_answers_ms.entry(delay_ms).or_default() += times;
        }
        for (seen, times) in other.changes_seen {
            *self.changes_seen.entry(seen).or_default() += times;
        }
        self.sums.extend(other.sums);
    }

    /// A histogram of the time from when the earliest live batch of a stamp was due until a page had its changes.
    pub(super) fn change_delays_ms(&self, sent: &[SentBatch]) -> Vec<(u64, u64)> {
        let mut due_ms = HashMap::<u64, u64>::default();
        for sent in sent.iter().filter(|sent| !matches!(sent.applied.dispatch.content, BatchContent::Backlog(_))) {
            let earliest = due_ms.entry(sent.applied.receipt.stamp).or_insert(u64::MAX);
            *earliest = sent.applied.dispatch.due_ms().min(*earliest);
        }
        let delay = |stamp: u64, seen_ms: u64| seen_ms.saturating_sub(*due_ms.get(&stamp).unwrap_or(&stamp));
        self.changes_seen.iter().map(|(&(stamp, seen_ms), &times)| (delay(stamp, seen_ms), times)).collect()
    }
}

impl TrackerSlot {
    async fn run(self) -> Result<TrackerRecord> {
        let mut record = TrackerRecord::default();
        for (turn, times) in (0..).zip(self.turns_ms.windows(2)) {
            let opens_ms = times[0];
            sleep_until(opens_ms).await;
            let mut sum = TrackedSum::new(self.thing(turn, opens_ms));
            let mut subscription = subscribe(&self.client, sum.thing, self.traffic.schema.barcodes);
            sum.add(&subscription.next().await?)?;
            if self.measured_ms.contains(&opens_ms) {
                *record.first_answers_ms.entry(now_ms().saturating_sub(opens_ms)).or_default() += 1;
            }

            let mut closing = std::pin::pin!(sleep_until(times[1]));
            loop {
                let progress = tokio::select! {
                    () = &mut closing => break,
                    progress = subscription.next() => progress?,
                };
                for changes in progress.changes.iter().filter(|_| progress.complete >= self.measured_ms.start) {
                    *record.changes_seen.entry((changes.time()?, now_ms())).or_default() += 1;
                }
                sum.add(&progress)?;
            }
            record.sums.push(sum);
        }
        Ok(record)
    }

    /// What the page that opens at `opens_ms` follows. Parcels are dealt to slots by their numbers, so no two pages
    /// follow the same parcel at once.
    fn thing(&self, turn: u64, opens_ms: u64) -> TrackedThing {
        let page = turn * self.slots + self.number;
        if self.number.is_multiple_of(CUSTOMER_ONE_IN) && self.number / CUSTOMER_ONE_IN < CUSTOMERS as u64 {
            return TrackedThing::Customer((page / CUSTOMER_ONE_IN % CUSTOMERS as u64) as i32);
        }
        let live = self.traffic.live_at(opens_ms - self.traffic_start_ms);
        let near = live.start + page * PARCEL_STRIDE % (live.end - live.start);
        TrackedThing::Parcel((near - near % self.slots + self.number) as i64)
    }
}

fn subscribe(client: &ApiClient, thing: TrackedThing, barcodes: bool) -> ViewSubscription {
    let (query, parameter) = thing.query(barcodes);
    ViewSubscription::to_query(client.clone(), query, &[parameter])
}
