//! Dispatchers' screens: each follows ten views on a connection of its own, and notes how old its picture gets.
//!
//! Every view is watched equally often, the busiest included. Summing all that they are sent would cost more than the
//! engine does, so only some dashboards do, and at the end each of those must agree with reads of its views.

use std::ops::Range;

use anyhow::Result;
use deltaflow_client::{Client, Subscription};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::options::Load;
use crate::check::{self, Sums};
use crate::clock::{now_ms, sleep_until};

const VIEWS_EACH: usize = 10;
/// A prime, so that the dashboards which are checked fall to all lanes, and have different views.
const CHECK_ONE_IN: u64 = 53;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Watched {
    /// How often a dashboard's completed time was this far behind the clock, just before it was given a later one.
    pub ages_ms: HashMap<u64, u64>,
    pub wrong: Vec<String>,
}

struct Dashboard {
    client: Client,
    views: Vec<String>,
    is_checked: bool,
    opens_ms: u64,
    measured_ms: Range<u64>,
}

/// Opens this lane's dashboards during the first half of the warm-up, and keeps them until the measurement is over.
pub(super) async fn watch(client: &Client, load: &Load, begin_ms: u64) -> Result<Watched> {
    let (names, mut dashboards) = (load.traffic().schema.view_names(), JoinSet::new());
    for number in load.lane.share(0..load.dashboards) {
        let dashboard = Dashboard {
            client: client.apart()?,
            views: views_of(number as usize, &names),
            is_checked: number.is_multiple_of(CHECK_ONE_IN),
            opens_ms: begin_ms + load.warmup * 500 * number / load.dashboards,
            measured_ms: load.measured_ms(begin_ms),
        };
        dashboards.spawn(dashboard.watch());
    }
    let mut watched = Watched::default();
    while let Some(finished) = dashboards.join_next().await {
        watched.add(finished??);
    }
    Ok(watched)
}

impl Watched {
    pub(super) fn add(&mut self, other: Self) {
        for (age_ms, times) in other.ages_ms {
            *self.ages_ms.entry(age_ms).or_default() += times;
        }
        self.wrong.extend(other.wrong);
    }
}

impl Dashboard {
    async fn watch(self) -> Result<Watched> {
        sleep_until(self.opens_ms).await;
        let mut subscription = Subscription::new(self.client.clone(), &self.views.join(","));
        let mut sums = Sums::of(if self.is_checked { self.views } else { Vec::new() });
        let (mut ages_ms, mut shown) = (HashMap::default(), self.opens_ms);
        while shown < self.measured_ms.end {
            let progress = subscription.next().await?;
            if progress.complete >= self.measured_ms.start {
                *ages_ms.entry(now_ms().saturating_sub(shown)).or_default() += 1;
            }
            shown = progress.complete;
            sums.add(&progress)?;
        }
        drop(subscription);
        Ok(Watched { ages_ms, wrong: check::differences_from_reads(&self.client, &sums).await? })
    }
}

/// One view from each tenth of the list. Each pass through a tenth pairs its views with others than before.
fn views_of(dashboard: usize, names: &[String]) -> Vec<String> {
    let tenths = names.chunks(names.len().div_ceil(VIEWS_EACH)).enumerate();
    tenths.map(|(place, tenth)| tenth[(dashboard + place * (dashboard / tenth.len())) % tenth.len()].clone()).collect()
}
