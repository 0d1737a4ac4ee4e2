//! A sample of Marrow's views, each written as the most obvious loop. Read them beside the files in `sql/`.
//!
//! The sample has the hottest and a cooler member of every family, all the national views, and some of the one-offs.

use std::cmp::Reverse;

use itertools::Itertools;

use super::tables::{Joined, Tables};
use super::{Cell, Row};
use crate::Schema;
use crate::clock::{HOUR, MINUTE, SECOND, truncate};
use crate::network::{Kind, SCANNERS};

macro_rules! row {
    ($($cell:expr),+) => { vec![$(Cell::from($cell)),+] };
}

pub(super) struct Question {
    pub view: String,
    pub answer: Box<Recompute>,
}

type Recompute = dyn Fn(&Tables) -> Vec<Row> + Send + Sync;

/// Of the views in [`Schema::sql`].
pub(super) fn from_the_start() -> Vec<Question> {
    let mut questions = vec![
        question("parcels_per_hub", parcels_per_hub),
        question("distinct_parcels_per_hub_hour", distinct_parcels_per_hub_hour),
        question("scans_without_manifest", scans_without_manifest),
        question("silent_trucks", silent_trucks),
        question("exception_feed", exception_feed),
        question("national_totals", national_totals),
        question("biggest_customers", biggest_customers),
        question("heaviest_at_national_hub", heaviest_at_national_hub),
        question("due_within_ten_minutes", due_within_ten_minutes),
        question("never_collected", never_collected),
        question("delivered_after_damage", delivered_after_damage),
        question("delayed_routes", |tables| delayed_routes(tables, |_| true)),
        question("delayed_routes_birch", |tables| delayed_routes(tables, |parcel| parcel.route.region == "birch")),
        question("delayed_routes_alder_express", |tables| {
            delayed_routes(tables, |parcel| parcel.route.region == "alder" && parcel.manifest.service == "express")
        }),
    ];
    for region in ["alder", "rowan"] {
        questions.push(question(&format!("throughput_{region}"), move |tables| hourly_throughput(tables, region)));
    }
    for hub in [0, 20] {
        questions.push(question(&format!("hub_{hub}_activity"), move |tables| hub_activity(tables, hub)));
        questions.push(question(&format!("hub_{hub}_overdue"), move |tables| hub_overdue(tables, hub)));
    }
    for customer in [0, 20] {
        questions.push(question(&format!("customer_{customer}_status"), move |t| customer_status(t, customer)));
    }
    questions
}

/// All the views in [`Schema::late_sql`].
pub(super) fn asked_late(schema: &Schema) -> Vec<Question> {
    let hub = schema.watched_hubs() as i32;
    vec![
        question(&format!("hub_{hub}_activity"), move |tables| hub_activity(tables, hub)),
        question("delayed_routes_overnight", |tables| delayed_routes(tables, |p| p.manifest.service == "overnight")),
        question("bulky_parcels_by_destination", bulky_parcels_by_destination),
    ]
}

fn question(view: &str, answer: impl Fn(&Tables) -> Vec<Row> + Send + Sync + 'static) -> Question {
    Question { view: view.into(), answer: Box::new(answer) }
}

// The families

fn delayed_routes(tables: &Tables, narrowed: impl Fn(&Joined) -> bool) -> Vec<Row> {
    let late = undelivered(tables).filter(|p| p.scan.scanned_at > p.manifest.promised_at && narrowed(p));
    let promises = late.map(|parcel| (parcel.route.route_id, parcel.manifest.promised_at)).into_group_map();
    let ranked = promises.into_iter().sorted_by_key(|(route, promises)| (Reverse(promises.len()), *route));
    ranked.take(50).map(|(route, promises)| row![route, promises.len(), promises.into_iter().min()]).collect()
}

fn hourly_throughput(tables: &Tables, region: &str) -> Vec<Row> {
    let scans = tables.scans.iter().filter_map(|scan| tables.join(scan)).filter(|s| s.route.region == region);
    let weights = scans.map(|s| ((s.route.route_id, truncate(s.scan.scanned_at, HOUR)), s.manifest.weight_g.into()));
    let row = |((route, hour), weights): (_, Vec<i64>)| row![route, hour, weights.len(), weights.iter().sum::<i64>()];
    weights.into_group_map().into_iter().map(row).collect()
}

fn hub_activity(tables: &Tables, hub: i32) -> Vec<Row> {
    let recent = tables.scans.iter().filter(|scan| scan.hub_id == hub && scan.scanned_at + HOUR > tables.now);
    let counts = recent.counts_by(|scan| (truncate(scan.scanned_at, MINUTE), scan.kind));
    counts.into_iter().map(|((minute, kind), scans)| row![minute, kind.name(), scans]).collect()
}

fn hub_overdue(tables: &Tables, hub: i32) -> Vec<Row> {
    let overdue = undelivered(tables).filter(|p| p.scan.hub_id == hub && p.manifest.promised_at < tables.now);
    overdue.map(|Joined { manifest: m, .. }| row![m.parcel_id, m.route_id, m.service, m.promised_at]).collect()
}

fn customer_status(tables: &Tables, customer: i32) -> Vec<Row> {
    let theirs = tables.parcels().filter(|parcel| parcel.manifest.customer_id == customer);
    let counts = theirs.counts_by(|parcel| (parcel.scan.kind, parcel.manifest.service));
    counts.into_iter().map(|((kind, service), parcels)| row![kind.name(), service, parcels]).collect()
}

// The national views

fn parcels_per_hub(tables: &Tables) -> Vec<Row> {
    let waiting = tables.latest_scans.values().filter(|scan| scan.kind != Kind::Delivered);
    waiting.counts_by(|scan| scan.hub_id).into_iter().map(|(hub, parcels)| row![hub, parcels]).collect()
}

/// A share of the parcels at a time, since a second copy of all scans may not fit in memory.
fn distinct_parcels_per_hub_hour(tables: &Tables) -> Vec<Row> {
    const SHARES: i64 = 16;
    let visits = (0..SHARES).flat_map(|share| {
        let scans = tables.scans.iter().filter(move |scan| scan.parcel_id.rem_euclid(SHARES) == share);
        scans.map(|scan| (scan.hub_id, truncate(scan.scanned_at, HOUR), scan.parcel_id)).sorted_unstable().dedup()
    });
    let counts = visits.counts_by(|(hub, hour, _)| (hub, hour));
    counts.into_iter().map(|((hub, hour), parcels)| row![hub, hour, parcels]).collect()
}

fn scans_without_manifest(tables: &Tables) -> Vec<Row> {
    let unknown = tables.scans.iter().filter(|scan| !tables.manifests.contains_key(&scan.parcel_id));
    unknown.map(|scan| row![scan.parcel_id, scan.hub_id, scan.kind.name(), scan.scanned_at]).collect()
}

fn silent_trucks(tables: &Tables) -> Vec<Row> {
    let by_trucks = tables.scans.iter().filter(|scan| scan.device_id >= SCANNERS);
    let last_heard = by_trucks.map(|scan| (scan.device_id, scan.scanned_at)).into_grouping_map().max();
    let silent = last_heard.into_iter().filter(|(_, heard)| heard + 5 * SECOND < tables.now);
    silent.map(|(truck, heard)| row![truck, heard]).collect()
}

fn exception_feed(tables: &Tables) -> Vec<Row> {
    let troubles = tables.scans.iter().filter(|scan| matches!(scan.kind, Kind::Damaged | Kind::Misrouted));
    let recent = troubles.filter(|scan| scan.scanned_at + 10 * MINUTE > tables.now);
    let overnight = recent.filter_map(|scan| {
        let manifest = tables.manifests.get(&scan.parcel_id).filter(|manifest| manifest.service == "overnight")?;
        let hub = tables.hubs.get(&scan.hub_id)?;
        Some(row![scan.scanned_at, scan.parcel_id, scan.kind.name(), hub.name.as_str(), manifest.customer_id])
    });
    overnight.collect()
}

// The one-offs

fn national_totals(tables: &Tables) -> Vec<Row> {
    let times = || tables.scans.iter().map(|scan| scan.scanned_at);
    vec![row![tables.scans.len(), times().min(), times().max()]]
}

fn biggest_customers(tables: &Tables) -> Vec<Row> {
    let weights = tables.manifests.values().map(|m| (m.customer_id, i64::from(m.weight_g))).into_grouping_map().sum();
    let ranked = weights.into_iter().sorted_by_key(|&(customer, weight)| (Reverse(weight), customer));
    ranked.take(20).map(|(customer, weight)| row![customer, weight]).collect()
}

fn heaviest_at_national_hub(tables: &Tables) -> Vec<Row> {
    let there = tables.parcels().filter(|parcel| parcel.scan.hub_id == 0).map(|parcel| parcel.manifest);
    let ranked = there.sorted_by_key(|manifest| (Reverse(manifest.weight_g), manifest.parcel_id));
    ranked.take(25).map(|manifest| row![manifest.parcel_id, manifest.weight_g]).collect()
}

fn due_within_ten_minutes(tables: &Tables) -> Vec<Row> {
    let due =
        undelivered(tables).filter(|parcel| (1..=10 * MINUTE).contains(&(parcel.manifest.promised_at - tables.now)));
    let counts = due.counts_by(|parcel| (parcel.route.region, parcel.manifest.service));
    counts.into_iter().map(|((region, service), parcels)| row![region, service, parcels]).collect()
}

fn never_collected(tables: &Tables) -> Vec<Row> {
    let unseen = tables.manifests.values().filter(|manifest| !tables.latest_scans.contains_key(&manifest.parcel_id));
    let counts = unseen.filter(|manifest| manifest.created_at + 5 * SECOND < tables.now).counts_by(|m| m.service);
    counts.into_iter().map(|(service, parcels)| row![service, parcels]).collect()
}

fn delivered_after_damage(tables: &Tables) -> Vec<Row> {
    let of_kind = |kind| tables.scans.iter().filter(move |scan| scan.kind == kind);
    let damage = of_kind(Kind::Damaged).into_group_map_by(|scan| scan.parcel_id);
    let pairs = of_kind(Kind::Delivered).flat_map(|delivery| {
        let earlier =
            damage.get(&delivery.parcel_id).into_iter().flatten().filter(|d| d.scanned_at < delivery.scanned_at);
        earlier.map(|damage| row![damage.parcel_id, damage.hub_id, delivery.scanned_at])
    });
    pairs.collect()
}

fn bulky_parcels_by_destination(tables: &Tables) -> Vec<Row> {
    let bulky = tables.manifests.values().filter(|manifest| manifest.weight_g > 25_000);
    let weights = bulky.filter_map(|m| Some((tables.routes.get(&m.route_id)?.dest_hub, i64::from(m.weight_g))));
    let row = |(hub, weights): (i32, Vec<i64>)| row![hub, weights.len(), weights.iter().copied().max()];
    weights.into_group_map().into_iter().map(row).collect()
}

fn undelivered(tables: &Tables) -> impl Iterator<Item = Joined<'_>> {
    tables.parcels().filter(|parcel| parcel.scan.kind != Kind::Delivered)
}
