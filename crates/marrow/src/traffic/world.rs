//! Makes the rows of one batch.
//!
//! Parcels are numbered in booking order, and every field of a manifest is derived from that number. Batches that are
//! generated separately therefore agree about each parcel.

use std::ops::Range;
use std::sync::LazyLock;

use super::chance::{Dice, Lottery, zipf};
use super::{BULK_ROWS, BatchContent, CYCLE_MS, Dispatch, ParcelTraffic};
use crate::clock::{HOUR, Micros, SECOND, micros};
use crate::network::{CUSTOMERS, HUBS, REGIONS, ROUTES, SCANNERS, SERVICES, ScanKind, TRUCKS};
use crate::rows::{GeneratedRows, HubRow, ManifestRow, RouteRow, ScanRow};

pub(super) const SCANS_PER_PARCEL: u64 = 12;
/// Hours from booking to the promised delivery, for each of `SERVICES`.
const PROMISED_HOURS: [i64; 4] = [12, 24, 48, 96];
const MANIFEST_DELAY_MS: u64 = 3_000;
const MANIFEST_CHANGE_MS: u64 = 5_000;
const BOOKINGS_PER_REROUTE: u64 = 50;
const BOOKINGS_PER_CANCELLATION: u64 = 1000;
/// The trucks are in this many convoys, and each cycle one convoy is out of signal.
const CONVOYS: i32 = 50;
/// The most that the API takes in one batch.
const LARGEST_BACKLOG: u64 = 100_000;

static ODDS: LazyLock<Odds> = LazyLock::new(Odds::new);

pub(super) struct World<'a> {
    traffic: &'a ParcelTraffic,
    dispatch: &'a Dispatch,
    odds: &'static Odds,
    dice: Dice,
    /// The parcels that may be scanned now.
    live: Range<u64>,
    silent_convoy: i32,
}

/// What becomes of a manifest.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Ordinary,
    Delayed,
    Rerouted,
    Cancelled,
}

/// The facts about a parcel, a route or a change that are drawn independently of each other.
#[derive(Clone, Copy)]
enum Fact {
    Fate,
    Route,
    SecondRoute,
    Contents,
    Ends,
    Reroute,
    Cancellation,
}

struct Odds {
    hubs: Lottery<u16>,
    routes: Lottery<u16>,
    customers: Lottery<u16>,
    services: Lottery<u8>,
    kinds: Lottery<ScanKind>,
    fates: Lottery<Fate>,
}

impl<'a> World<'a> {
    pub(super) fn new(traffic: &'a ParcelTraffic, dispatch: &'a Dispatch) -> Self {
        let Dispatch { slot, lane, content, .. } = dispatch;
        let (purpose, number) = match *content {
            BatchContent::FirstScans(first) => (1, first),
            BatchContent::Backlog(truck) => (2, truck),
            BatchContent::Scans => (3, 0),
            _ => (0, 0),
        };
        let booked = booked_by(traffic, slot.start);
        Self {
            traffic,
            dispatch,
            odds: &ODDS,
            dice: Dice::new(&[traffic.seed, slot.start, lane.index, purpose, number]),
            live: booked - traffic.live_parcels..booked,
            silent_convoy: (slot.start / CYCLE_MS % CONVOYS as u64) as i32,
        }
    }

    pub(super) fn rows(mut self) -> GeneratedRows {
        match self.dispatch.content {
            BatchContent::Hubs => GeneratedRows::Hubs((0..HUBS).map(hub).collect()),
            BatchContent::Routes => GeneratedRows::Routes((0..ROUTES).map(|route| self.route(route, 0)).collect()),
            BatchContent::FirstManifests(first) => {
                GeneratedRows::Manifests(self.bulk(first).map(|p| self.manifest(p)).collect())
            }
            BatchContent::FirstScans(first) => {
                GeneratedRows::Scans(self.bulk(first).map(|parcel| self.first_scan(parcel)).collect())
            }
            BatchContent::Bookings => GeneratedRows::Manifests(self.bookings()),
            BatchContent::Reroutes => GeneratedRows::Manifests(self.reroutes(&self.live)),
            BatchContent::Cancellations => GeneratedRows::Cancellations(self.cancellations()),
            BatchContent::Scans => GeneratedRows::Scans(self.fresh_scans(0..self.scan_count())),
            BatchContent::RouteChange => GeneratedRows::Routes(vec![self.route_change()]),
            BatchContent::Replan { routes, edition } => {
                // An ordinary change moves a route by at most one region, so every plan moves it further.
                let shift = 2 + edition as usize % (REGIONS.len() - 2);
                GeneratedRows::Routes((0..routes as usize).map(|route| self.route(route, shift)).collect())
            }
            BatchContent::Backlog(_) => GeneratedRows::Scans(self.backlog()),
            BatchContent::TooLate => GeneratedRows::Scans(self.scans_past_the_limit(6..16)),
            BatchContent::PartlyTooLate => GeneratedRows::Scans(self.scans_past_the_limit(-10..10)),
        }
    }

    /// Returns a range that includes the number of every parcel in [`Self::rows`].
    pub(super) fn parcels(&self) -> Range<u64> {
        use BatchContent::*;
        let slot = &self.dispatch.slot;
        match self.dispatch.content {
            Hubs | Routes | RouteChange | Replan { .. } => 0..0,
            FirstManifests(first) | FirstScans(first) => self.bulk(first),
            Cancellations if self.traffic.changes_mid_journey => self.live.clone(),
            Bookings | Cancellations => {
                booked_by(self.traffic, slot.start.saturating_sub(MANIFEST_CHANGE_MS))
                    ..booked_by(self.traffic, slot.end)
            }
            Backlog(_) if self.traffic.steady => self.oldest_tenth(),
            Reroutes | Scans | Backlog(_) | TooLate | PartlyTooLate => self.live.clone(),
        }
    }

    // Routes

    /// Generates a route whose region is `shift` places after its first one.
    fn route(&mut self, route: usize, shift: usize) -> RouteRow {
        let mut ends = self.fact(Fact::Ends, route as u64);
        RouteRow {
            route_id: route as i32,
            origin_hub: ends.below(HUBS as i64) as i32,
            dest_hub: ends.below(HUBS as i64) as i32,
            region: REGIONS[(route + shift) % REGIONS.len()],
            planned_minutes: 30 + self.dice.below(870) as i32,
        }
    }

    fn route_change(&mut self) -> RouteRow {
        let route = self.dice.below(ROUTES as i64);
        let moved = self.dice.below(10) == 0;
        self.route(route as usize, moved.into())
    }

    // Manifests

    fn bookings(&self) -> Vec<ManifestRow> {
        let prompt = self.booked(0).filter(|&parcel| self.fate(parcel) != Fate::Delayed);
        let delayed = self.booked(MANIFEST_DELAY_MS).filter(|&parcel| self.fate(parcel) == Fate::Delayed);
        let reroute =
            |parcel| ManifestRow { route_id: self.route_of(parcel, Fact::SecondRoute), ..self.manifest(parcel) };
        let rerouted = self.changing(Fate::Rerouted).map(reroute);
        prompt.chain(delayed).map(|parcel| self.manifest(parcel)).chain(rerouted).collect()
    }

    pub(super) fn reroutes(&self, wanted: &Range<u64>) -> Vec<ManifestRow> {
        let reroute = |(parcel, mut dice)| ManifestRow {
            route_id: self.odds.routes.draw(&mut dice).into(),
            ..self.manifest(parcel)
        };
        let changes = self.changing_mid_journey(Fact::Reroute, BOOKINGS_PER_REROUTE);
        changes.filter(|(parcel, _)| wanted.contains(parcel)).map(reroute).collect()
    }

    fn cancellations(&self) -> Vec<i64> {
        let under_way = self.changing_mid_journey(Fact::Cancellation, BOOKINGS_PER_CANCELLATION);
        self.changing(Fate::Cancelled).chain(under_way.map(|(parcel, _)| parcel)).map(|parcel| parcel as i64).collect()
    }

    fn manifest(&self, parcel: u64) -> ManifestRow {
        let mut contents = self.fact(Fact::Contents, parcel);
        let service = usize::from(self.odds.services.draw(&mut contents));
        // One delivery promise in 30 is at most two hours away, and often only seconds, so that some are missed in any
        // run.
        let allowed = match contents.below(30) {
            0 => (contents.small_fraction() * (2 * HOUR) as f64) as Micros,
            _ => PROMISED_HOURS[service] * HOUR,
        };
        let created_at = self.created_at(parcel);
        ManifestRow {
            parcel_id: parcel as i64,
            route_id: self.route_of(parcel, Fact::Route),
            customer_id: self.odds.customers.draw(&mut contents).into(),
            service: SERVICES[service],
            weight_g: 50 + (contents.small_fraction() * 29_950.0) as i32,
            created_at,
            promised_at: created_at + allowed,
        }
    }

    /// Returns when a parcel was booked. The parcels that are live at the start are spread evenly over the scans'
    /// retention, unless loaded history fills that span.
    fn created_at(&self, parcel: u64) -> Micros {
        let at_start = self.traffic.live_parcels;
        let seconds_apart = if parcel < at_start && !self.traffic.steady {
            f64::from(self.traffic.schema.retention_s) / at_start as f64
        } else {
            SCANS_PER_PARCEL as f64 / self.traffic.rate as f64
        };
        micros(self.dispatch.start_ms) + ((parcel as f64 - at_start as f64) * seconds_apart * SECOND as f64) as Micros
    }

    /// This lane's share of the parcels that were booked in the slot `ago_ms` before this one.
    fn booked(&self, ago_ms: u64) -> impl Iterator<Item = u64> {
        let by = |ms: u64| booked_by(self.traffic, ms.saturating_sub(ago_ms));
        self.dispatch.lane.share(by(self.dispatch.slot.start)..by(self.dispatch.slot.end))
    }

    /// This lane's share of the parcels that meet `fate` in this slot, soon after they were booked.
    fn changing(&self, fate: Fate) -> impl Iterator<Item = u64> {
        let booked = (!self.traffic.changes_mid_journey).then(|| self.booked(MANIFEST_CHANGE_MS));
        booked.into_iter().flatten().filter(move |&parcel| self.fate(parcel) == fate)
    }

    /// This lane's share of the slot's changes to parcels that are under way, each with dice for the rest of the change.
    /// Changes are numbered, and each picks evenly among the live parcels, so a parcel may have several.
    fn changing_mid_journey(&self, change: Fact, bookings_per_change: u64) -> impl Iterator<Item = (u64, Dice)> {
        let Dispatch { slot, lane, .. } = self.dispatch;
        let by = |ms| booked_by(self.traffic, ms) / bookings_per_change;
        let numbers = self.traffic.changes_mid_journey.then(|| lane.share(by(slot.start)..by(slot.end)));
        numbers.into_iter().flatten().map(move |number| {
            let mut dice = self.fact(change, number);
            (dice.one_of(&self.live), dice)
        })
    }

    fn fate(&self, parcel: u64) -> Fate {
        self.odds.fates.draw(&mut self.fact(Fact::Fate, parcel))
    }

    fn route_of(&self, parcel: u64, which: Fact) -> i32 {
        self.odds.routes.draw(&mut self.fact(which, parcel)).into()
    }

    // Scans

    fn scan_count(&self) -> u32 {
        let Dispatch { slot, lane, .. } = self.dispatch;
        let by = |ms| self.traffic.rate * ms / 1000;
        lane.share(by(slot.start)..by(slot.end)).count() as u32
    }

    /// Returns the parcel of each live scan, in order.
    pub(super) fn scanned_parcels(mut self) -> impl Iterator<Item = u64> {
        (0..self.scan_count()).map(move |_| self.dice.one_of(&self.live))
    }

    /// Generates the live scans at these `positions`. Each takes one roll, which picks its parcel and seeds the rest.
    pub(super) fn fresh_scans(&self, positions: impl Iterator<Item = u32>) -> Vec<ScanRow> {
        let now = self.now();
        let scan = |position: u32| {
            let mut dice = self.dice.after(position.into());
            let parcel = dice.one_of(&self.live);
            let mut dice = dice.branch();
            let age = dice.below(2 * SECOND);
            self.scan(parcel, now - age, dice)
        };
        positions.map(scan).collect()
    }

    fn first_scan(&mut self, parcel: u64) -> ScanRow {
        let earliest = self.created_at(parcel).max(self.now() - self.lateness() / 2);
        let scanned_at = earliest + self.dice.below(self.now() - earliest + 1);
        self.next_scan(parcel, scanned_at)
    }

    /// Generates a reconnected truck's scans: the parcels on three routes, during ten minutes that were five hours ago.
    fn backlog(&mut self) -> Vec<ScanRow> {
        let count = (self.traffic.rate / 5).clamp(10, LARGEST_BACKLOG);
        let parcels = self.parcels();
        let mut load: Vec<u64> = (0..2 * count).map(|_| self.dice.one_of(&parcels)).collect();
        let routes = [load[0], load[1], load[2]].map(|parcel| self.route_of(parcel, Fact::Route));
        load.retain(|&parcel| routes.contains(&self.route_of(parcel, Fact::Route)));

        let device_id = SCANNERS + CONVOYS * self.dice.below((TRUCKS / CONVOYS).into()) as i32 + self.silent_convoy;
        let from = self.now() - self.lateness() * 5 / 6;
        let span = self.lateness() / 36;
        let scan = |_| {
            let parcel = load[self.dice.below(load.len() as i64) as usize];
            let scanned_at = from + self.dice.below(span);
            ScanRow { device_id, ..self.next_scan(parcel, scanned_at) }
        };
        (0..count).map(scan).collect()
    }

    fn scans_past_the_limit(&mut self, seconds_over: Range<i64>) -> Vec<ScanRow> {
        let limit = self.now() - self.lateness();
        let scan = |seconds| {
            let parcel = self.dice.one_of(&self.live);
            self.next_scan(parcel, limit - seconds * SECOND)
        };
        seconds_over.map(scan).collect()
    }

    fn next_scan(&mut self, parcel: u64, scanned_at: Micros) -> ScanRow {
        self.dice.roll();
        self.scan(parcel, scanned_at, self.dice.branch())
    }

    /// Generates one scan of `parcel`. A parcel is delivered in the last twelfth of its life.
    fn scan(&self, parcel: u64, scanned_at: Micros, mut dice: Dice) -> ScanRow {
        let leaving = parcel < self.live.start + (self.live.end - self.live.start) / SCANS_PER_PARCEL;
        let device = dice.below((SCANNERS + TRUCKS).into()) as i32;
        let silent = device >= SCANNERS && device % CONVOYS == self.silent_convoy;
        ScanRow {
            parcel_id: parcel as i64,
            device_id: if silent { device - TRUCKS } else { device },
            hub_id: self.odds.hubs.draw(&mut dice).into(),
            kind: if leaving { ScanKind::Delivered } else { self.odds.kinds.draw(&mut dice) },
            scanned_at,
        }
    }

    /// The oldest tenth of the parcels whose scans are now held.
    fn oldest_tenth(&self) -> Range<u64> {
        let held = held_parcels(self.traffic, self.dispatch.slot.start);
        held.start..held.start + (held.end - held.start).div_ceil(10)
    }

    fn bulk(&self, first: u64) -> Range<u64> {
        first..self.live.end.min(first + BULK_ROWS)
    }

    /// Returns the random generator that decides one fact, which is the same for every batch.
    fn fact(&self, fact: Fact, about: u64) -> Dice {
        Dice::new(&[self.traffic.seed, fact as u64, about])
    }

    fn now(&self) -> Micros {
        micros(self.dispatch.due_ms())
    }

    fn lateness(&self) -> Micros {
        Micros::from(self.traffic.schema.lateness_s) * SECOND
    }
}

impl Odds {
    fn new() -> Self {
        use {Fate::*, ScanKind::*};
        let routine = 0.25;
        let trouble = 0.001;
        Self {
            hubs: Lottery::new((0..).zip([0.3].into_iter().chain(zipf(HUBS - 1, 0.7)))),
            routes: Lottery::new((0..).zip(zipf(ROUTES, 1.0))),
            customers: Lottery::new((0..).zip(zipf(CUSTOMERS, 1.0))),
            services: Lottery::new((0..).zip([0.1, 0.2, 0.5, 0.2])),
            kinds: Lottery::new([
                (Arrived, routine),
                (Sorted, routine),
                (Loaded, routine),
                (Departed, routine - 2.0 * trouble),
                (Damaged, trouble),
                (Misrouted, trouble),
            ]),
            fates: Lottery::new([(Ordinary, 0.974), (Delayed, 0.005), (Rerouted, 0.02), (Cancelled, 0.001)]),
        }
    }
}

/// Returns the parcels whose scans may be held after `ms` of traffic.
pub(super) fn held_parcels(traffic: &ParcelTraffic, ms: u64) -> Range<u64> {
    let held_since_ms = ms.saturating_sub(u64::from(traffic.schema.retention_s) * 1000);
    booked_by(traffic, held_since_ms) - traffic.live_parcels..booked_by(traffic, ms)
}

/// Returns how many parcels have been booked after `ms` of traffic.
pub(super) fn booked_by(traffic: &ParcelTraffic, ms: u64) -> u64 {
    traffic.live_parcels + ms * traffic.rate / (1000 * SCANS_PER_PARCEL)
}

fn hub(hub: usize) -> HubRow {
    HubRow { hub_id: hub as i32, name: format!("Hub {hub}"), region: REGIONS[hub % REGIONS.len()] }
}
