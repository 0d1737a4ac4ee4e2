//! A sample of Marrow's views, each written as the most obvious loop. Read them beside the files in `sql/`.
//!
//! The sample has the busiest and a quieter instance of every template, all the national views, and some of the one-off
//! views.

use std::cmp::Reverse;

use itertools::Itertools;

use super::tables::{JoinedScan, RebuiltTables};
use super::{AnswerRow, AnswerValue};
use crate::MarrowSchema;
use crate::clock::{HOUR, MINUTE, SECOND, truncate};
use crate::network::{SCANNERS, ScanKind};

macro_rules! row {
    ($($cell:expr),+) => { vec![$(AnswerValue::from($cell)),+] };
}

pub(super) struct ViewCheck {
    pub view: String,
    pub answer: Box<Recompute>,
}

type Recompute = dyn Fn(&RebuiltTables) -> Vec<AnswerRow> + Send + Sync;

/// Returns the checks of the views in [`MarrowSchema::sql`].
pub(super) fn from_the_start() -> Vec<ViewCheck> {
    let mut checks = vec![
        check("parcels_per_hub", parcels_per_hub),
        check("distinct_parcels_per_hub_hour", distinct_parcels_per_hub_hour),
        check("scans_without_manifest", scans_without_manifest),
        check("silent_trucks", silent_trucks),
        check("exception_feed", exception_feed),
        check("national_totals", national_totals),
        check("biggest_customers", biggest_customers),
        check("heaviest_at_national_hub", heaviest_at_national_hub),
        check("due_within_ten_minutes", due_within_ten_minutes),
        check("never_collected", never_collected),
        check("delivered_after_damage", delivered_after_damage),
        check("delayed_routes", |tables| delayed_routes(tables, |_| true)),
        check("delayed_routes_birch", |tables| delayed_routes(tables, |parcel| parcel.route.region == "birch")),
        check("delayed_routes_alder_express", |tables| {
            delayed_routes(tables, |parcel| parcel.route.region == "alder" && parcel.manifest.service == "express")
        }),
    ];
    for region in ["alder", "rowan"] {
        checks.push(check(&format!("throughput_{region}"), move |tables| hourly_throughput(tables, region)));
    }
    for hub in [0, 20] {
        checks.push(check(&format!("hub_{hub}_activity"), move |tables| hub_activity(tables, hub)));
        checks.push(check(&format!("hub_{hub}_overdue"), move |tables| hub_overdue(tables, hub)));
    }
    for customer in [0, 20] {
        checks.push(check(&format!("customer_{customer}_status"), move |t| customer_status(t, customer)));
    }
    checks
}

/// Returns a check for each view in [`MarrowSchema::late_sql`].
pub(super) fn asked_late(schema: &MarrowSchema) -> Vec<ViewCheck> {
    let hub = schema.watched_hubs() as i32;
    vec![
        check(&format!("hub_{hub}_activity"), move |tables| hub_activity(tables, hub)),
        check("delayed_routes_overnight", |tables| delayed_routes(tables, |p| p.manifest.service == "overnight")),
        check("bulky_parcels_by_destination", bulky_parcels_by_destination),
    ]
}

fn check(view: &str, answer: impl Fn(&RebuiltTables) -> Vec<AnswerRow> + Send + Sync + 'static) -> ViewCheck {
    ViewCheck { view: view.into(), answer: Box::new(answer) }
}

// The templates

fn delayed_routes(tables: &RebuiltTables, narrowed: impl Fn(&JoinedScan) -> bool) -> Vec<AnswerRow> {
    let late = undelivered(tables).filter(|p| p.scan.scanned_at > p.manifest.promised_at && narrowed(p));
    let promises = late.map(|parcel| (parcel.route.route_id, parcel.manifest.promised_at)).into_group_map();
    let ranked = promises.into_iter().sorted_by_key(|(route, promises)| (Reverse(promises.len()), *route));
    ranked.take(50).map(|(route, promises)| row![route, promises.len(), promises.into_iter().min()]).collect()
}

fn hourly_throughput(tables: &RebuiltTables, region: &str) -> Vec<AnswerRow> {
    let scans = tables.scans.iter().filter_map(|scan| tables.join(scan)).filter(|s| s.route.region == region);
    let weights = scans.map(|s| ((s.route.route_id, truncate(s.scan.scanned_at, HOUR)), s.manifest.weight_g.into()));
    let row = |((route, hour), weights): (_, Vec<i64>)| row![route, hour, weights.len(), weights.iter().sum::<i64>()];
    weights.into_group_map().into_iter().map(row).collect()
}

fn hub_activity(tables: &RebuiltTables, hub: i32) -> Vec<AnswerRow> {
    let recent = tables.scans.iter().filter(|scan| scan.hub_id == hub && scan.scanned_at + HOUR > tables.now);
    let counts = recent.counts_by(|scan| (truncate(scan.scanned_at, MINUTE), scan.kind));
    counts.into_iter().map(|((minute, kind), scans)| row![minute, kind.name(), scans]).collect()
}

fn hub_overdue(tables: &RebuiltTables, hub: i32) -> Vec<AnswerRow> {
    let overdue = undelivered(tables).filter(|p| p.scan.hub_id == hub && p.manifest.promised_at < tables.now);
    overdue.map(|JoinedScan { manifest: m, .. }| row![m.parcel_id, m.route_id, m.service, m.promised_at]).collect()
}

fn customer_status(tables: &RebuiltTables, customer: i32) -> Vec<AnswerRow> {
    let theirs = tables.parcels().filter(|parcel| parcel.manifest.customer_id == customer);
    let counts = theirs.counts_by(|parcel| (parcel.scan.kind, parcel.manifest.service));
    counts.into_iter().map(|((kind, service), parcels)| row![kind.name(), service, parcels]).collect()
}

// The national views

fn parcels_per_hub(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let waiting = tables.latest_scans.values().filter(|scan| scan.kind != ScanKind::Delivered);
    waiting.counts_by(|scan| scan.hub_id).into_iter().map(|(hub, parcels)| row![hub, parcels]).collect()
}

/// Counts one part of the parcels at a time, since a second copy of all scans may not fit in memory.
fn distinct_parcels_per_hub_hour(tables: &RebuiltTables) -> Vec<AnswerRow> {
    const SHARES: i64 = 16;
    let visits = (0..SHARES).flat_map(|share| {
        let scans = tables.scans.iter().filter(move |scan| scan.parcel_id.rem_euclid(SHARES) == share);
        scans.map(|scan| (scan.hub_id, truncate(scan.scanned_at, HOUR), scan.parcel_id)).sorted_unstable().dedup()
    });
    let counts = visits.counts_by(|(hub, hour, _)| (hub, hour));
    counts.into_iter().map(|((hub, hour), parcels)| row![hub, hour, parcels]).collect()
}

fn scans_without_manifest(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let unknown = tables.scans.iter().filter(|scan| !tables.manifests.contains_key(&scan.parcel_id));
    unknown.map(|scan| row![scan.parcel_id, scan.hub_id, scan.kind.name(), scan.scanned_at]).collect()
}

fn silent_trucks(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let by_trucks = tables.scans.iter().filter(|scan| scan.device_id >= SCANNERS);
    let last_heard = by_trucks.map(|scan| (scan.device_id, scan.scanned_at)).into_grouping_map().max();
    let silent = last_heard.into_iter().filter(|(_, heard)| heard + 5 * SECOND < tables.now);
    silent.map(|(truck, heard)| row![truck, heard]).collect()
}

fn exception_feed(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let troubles = tables.scans.iter().filter(|scan| matches!(scan.kind, ScanKind::Damaged | ScanKind::Misrouted));
    let recent = troubles.filter(|scan| scan.scanned_at + 10 * MINUTE > tables.now);
    let overnight = recent.filter_map(|scan| {
        let manifest = tables.manifests.get(&scan.parcel_id).filter(|manifest| manifest.service == "overnight")?;
        let hub = tables.hubs.get(&scan.hub_id)?;
        Some(row![scan.scanned_at, scan.parcel_id, scan.kind.name(), hub.name.as_str(), manifest.customer_id])
    });
    overnight.collect()
}

// The one-offs

fn national_totals(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let times = || tables.scans.iter().map(|scan| scan.scanned_at);
    vec![row![tables.scans.len(), times().min(), times().max()]]
}

fn biggest_customers(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let weights = tables.manifests.values().map(|m| (m.customer_id, i64::from(m.weight_g))).into_grouping_map().sum();
    let ranked = weights.into_iter().sorted_by_key(|&(customer, weight)| (Reverse(weight), customer));
    ranked.take(20).map(|(customer, weight)| row![customer, weight]).collect()
}

fn heaviest_at_national_hub(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let there = tables.parcels().filter(|parcel| parcel.scan.hub_id == 0).map(|parcel| parcel.manifest);
    let ranked = there.sorted_by_key(|manifest| (Reverse(manifest.weight_g), manifest.parcel_id));
    ranked.take(25).map(|manifest| row![manifest.parcel_id, manifest.weight_g]).collect()
}

fn due_within_ten_minutes(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let due =
        undelivered(tables).filter(|parcel| (1..=10 * MINUTE).contains(&(parcel.manifest.promised_at - tables.now)));
    let counts = due.counts_by(|parcel| (parcel.route.region, parcel.manifest.service));
    counts.into_iter().map(|((region, service), parcels)| row![region, service, parcels]).collect()
}

fn never_collected(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let unseen = tables.manifests.values().filter(|manifest| !tables.latest_scans.contains_key(&manifest.parcel_id));
    let counts = unseen.filter(|manifest| manifest.created_at + 5 * SECOND < tables.now).counts_by(|m| m.service);
    counts.into_iter().map(|(service, parcels)| row![service, parcels]).collect()
}

fn delivered_after_damage(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let of_kind = |kind| tables.scans.iter().filter(move |scan| scan.kind == kind);
    let damage = of_kind(ScanKind::Damaged).into_group_map_by(|scan| scan.parcel_id);
    let pairs = of_kind(ScanKind::Delivered).flat_map(|delivery| {
        let earlier =
            damage.get(&delivery.parcel_id).into_iter().flatten().filter(|d| d.scanned_at < delivery.scanned_at);
        earlier.map(|damage| row![damage.parcel_id, damage.hub_id, delivery.scanned_at])
    });
    pairs.collect()
}

fn bulky_parcels_by_destination(tables: &RebuiltTables) -> Vec<AnswerRow> {
    let bulky = tables.manifests.values().filter(|manifest| manifest.weight_g > 25_000);
    let weights = bulky.filter_map(|m| Some((tables.routes.get(&m.route_id)?.dest_hub, i64::from(m.weight_g))));
    let row = |(hub, weights): (i32, Vec<i64>)| row![hub, weights.len(), weights.iter().copied().max()];
    weights.into_group_map().into_iter().map(row).collect()
}

fn undelivered(tables: &RebuiltTables) -> impl Iterator<Item = JoinedScan<'_>> {
    tables.parcels().filter(|parcel| parcel.scan.kind != ScanKind::Delivered)
}
