//! Simulates dashboards. Each follows ten views on its own connection, and records how stale its data gets.
//!
//! Every view is watched equally often, including the busiest. Summing all the changes would cost more CPU than the
//! engine uses, so only some dashboards do, and at the end their sums must agree with reads of their views.

use std::ops::Range;

use anyhow::Result;
use deltaflow_client::{ApiClient, ViewSubscription};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::options::TrafficOptions;
use crate::check::{self, Sums};
use crate::clock::{now_ms, sleep_until};

const VIEWS_EACH: usize = 10;
/// One dashboard in this many is checked. It is a prime, so that the checked ones cover all lanes and different views.
const CHECK_ONE_IN: u64 = 53;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Watched {
    /// A histogram of how far a dashboard's completed time was behind the clock just before each update.
    pub ages_ms: HashMap<u64, u64>,
    pub wrong: Vec<String>,
}

struct Dashboard {
    client: ApiClient,
    views: Vec<String>,
    is_checked: bool,
    opens_ms: u64,
    measured_ms: Range<u64>,
}

/// Opens this lane's dashboards during the first half of the warm-up, and keeps them until the measurement is over.
pub(super) async fn watch(client: &ApiClient, load: &TrafficOptions, begin_ms: u64) -> Result<Watched> {
    let names = load.traffic().schema.view_names();
    let mut dashboards = JoinSet::new();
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
        let mut subscription = ViewSubscription::new(self.client.clone(), &self.views.join(","));
        let mut sums = Sums::of(if self.is_checked { self.views } else { Vec::new() });
        let mut ages_ms = HashMap::default();
        let mut shown = self.opens_ms;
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

/// Returns a dashboard's views, one from each tenth of the list, in combinations that differ between dashboards.
fn views_of(dashboard: usize, names: &[String]) -> Vec<String> {
    let tenths = names.chunks(names.len().div_ceil(VIEWS_EACH)).enumerate();
    tenths.map(|(place, tenth)| tenth[(dashboard + place * (dashboard / tenth.len())) % tenth.len()].clone()).collect()
}
