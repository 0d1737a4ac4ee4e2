//! The state that the demo displays, which comes only from what it sent and from its one subscription.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result};
use deltaflow_client::CompletedTime;
use foldhash::HashMap;
use itertools::Itertools;
use serde::de::IgnoredAny;

use super::buttons::{ButtonRequest, REQUESTS};
use super::story::{ROUTES_IN_THE_STORY, Truck};
use crate::clock::{self, Micros};
use crate::figures::Delays;
use crate::sender::SentBatch;
use crate::traffic::BatchContent;

pub(super) const DELAYED_ROUTES: &str = "delayed_routes";
/// The length of the window over which rates and freshness are computed.
const RECENT_MS: u64 = 5000;

/// A row of `delayed_routes`: the route, its late parcels and its oldest delivery promise.
type DelayedRow<'a> = (i32, u64, &'a str);
/// A row of a `throughput` view: the route, the hour, the scans and their weight.
type ThroughputRow<'a> = (i32, &'a str, i64, IgnoredAny);

#[derive(Default)]
pub(super) struct Board {
    pub truck: Option<Truck>,
    pub sealed: Option<u64>,
    /// The actions that the console's buttons have asked for, until they are taken up.
    pub requests: HashMap<String, Option<String>>,
    /// The multiplicity of each row of the view `delayed_routes`.
    delayed: HashMap<Delayed, i64>,
    /// Scans by route and hour, from the `throughput` views.
    hourly: BTreeMap<(i32, Micros), i64>,
    ticks: VecDeque<PulseTick>,
    batches: VecDeque<PendingBatch>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Delayed {
    pub route: i32,
    pub parcels: u64,
    pub oldest_promise: Micros,
}

/// The rates and the freshness over the last [`RECENT_MS`].
pub(super) struct Pulse {
    pub complete: u64,
    pub scans_a_second: u64,
    pub changes_a_second: u64,
    pub freshness: Delays,
}

struct PulseTick {
    complete: u64,
    seen_ms: u64,
    changes: u64,
}

struct PendingBatch {
    stamp: u64,
    due_ms: u64,
    scans: u64,
}

impl Board {
    pub(super) fn note(&mut self, SentBatch { applied, .. }: &SentBatch) {
        if applied.dispatch.content == BatchContent::Scans {
            let stamp = applied.receipt.stamp;
            let scans = applied.receipt.accepted;
            self.batches.push_back(PendingBatch { stamp, due_ms: applied.dispatch.due_ms(), scans });
        }
    }

    pub(super) fn apply(&mut self, progress: &CompletedTime, seen_ms: u64) -> Result<()> {
        let mut count = 0;
        for changes in &progress.changes {
            count += changes.rows::<IgnoredAny>()?.len() as u64;
            if changes.view == DELAYED_ROUTES {
                self.change_delayed(changes.rows()?)?;
            } else if changes.view.starts_with("throughput_") {
                self.change_hourly(changes.rows()?)?;
            } else if changes.view == REQUESTS {
                self.requests.extend(changes.rows::<ButtonRequest>()?.into_iter().map(|(_, request)| request));
            }
        }
        self.sealed = progress.sealed;
        self.ticks.push_back(PulseTick { complete: progress.complete, seen_ms, changes: count });
        self.ticks.retain(|tick| tick.complete + RECENT_MS >= progress.complete);
        let oldest = self.ticks[0].complete;
        self.batches.retain(|batch| batch.stamp > oldest);
        Ok(())
    }

    /// Replaces the views' content by the `opening` of a new subscription. The requests in it are old ones.
    pub(super) fn start_again(&mut self, opening: &CompletedTime, seen_ms: u64) -> Result<()> {
        self.delayed.clear();
        self.hourly.clear();
        let pending = std::mem::take(&mut self.requests);
        self.apply(opening, seen_ms)?;
        self.requests = pending;
        Ok(())
    }

    /// Returns the delayed routes, with the most delayed first.
    pub(super) fn delayed(&self) -> Vec<Delayed> {
        self.delayed.keys().copied().sorted_by_key(|row| (Reverse(row.parcels), row.route)).collect()
    }

    pub(super) fn scans_in_hour(&self, route: i32, hour: Micros) -> u64 {
        self.hourly.get(&(route, hour)).map_or(0, |&scans| scans as u64)
    }

    /// When a stamp was seen complete, if that has happened.
    pub(super) fn seen_ms(&self, stamp: u64) -> Option<u64> {
        self.ticks.iter().find(|tick| tick.complete >= stamp).map(|tick| tick.seen_ms)
    }

    /// Returns the recent figures, or `None` until there are enough measurements.
    pub(super) fn pulse(&self) -> Option<Pulse> {
        let first = self.ticks.front()?;
        let last = self.ticks.back()?;
        let a_second = |count: u64| (count * 1000).checked_div(last.complete - first.complete);
        let seen = self.batches.iter().filter_map(|b| Some((self.seen_ms(b.stamp)?.saturating_sub(b.due_ms), b.scans)));
        Some(Pulse {
            complete: last.complete,
            scans_a_second: a_second(seen.clone().map(|(_, scans)| scans).sum())?,
            changes_a_second: a_second(self.ticks.iter().skip(1).map(|tick| tick.changes).sum())?,
            freshness: Delays::of(seen)?,
        })
    }

    fn change_delayed(&mut self, changes: Vec<(i64, DelayedRow)>) -> Result<()> {
        for (diff, (route, parcels, promise)) in changes {
            *self.delayed.entry(Delayed { route, parcels, oldest_promise: timestamp(promise)? }).or_default() += diff;
        }
        self.delayed.retain(|_, copies| *copies != 0);
        Ok(())
    }

    fn change_hourly(&mut self, changes: Vec<(i64, ThroughputRow)>) -> Result<()> {
        for (diff, (route, hour, scans, _)) in changes {
            if ROUTES_IN_THE_STORY.contains(&route) {
                *self.hourly.entry((route, timestamp(hour)?)).or_default() += diff * scans;
            }
        }
        self.hourly.retain(|_, scans| *scans != 0);
        Ok(())
    }
}

fn timestamp(text: &str) -> Result<Micros> {
    clock::parse(text).with_context(|| format!("{text:?} is not a timestamp"))
}
