//! All of Marrow's views, each written as plain loops over a partition of the parcels. Read them beside `sql/`.
//!
//! The views are arranged by what they read, and those that can be derived from the same totals share them.

use std::cmp::Reverse;

use foldhash::HashSet;
use itertools::Itertools;

use super::content::{JsonCell, RecomputedViews, TimestampCell as At};
use super::partition::{JoinedScan, NetworkTables, ParcelPartition};
use super::recompute::{TotalsByKey, ViewRecomputation, count, fold, group, listing, regroup};
use crate::MarrowSchema;
use crate::clock::{HOUR, MINUTE, Micros, SECOND, truncate};
use crate::network::ScanKind::{Arrived, Damaged, Delivered, Departed, Misrouted, Sorted};
use crate::network::{SCANNERS, ScanKind};
use crate::parcel_id::ParcelId;

type Recomputations = Vec<Box<dyn ViewRecomputation>>;

/// Returns the recomputations of the views in [`MarrowSchema::sql`] and [`MarrowSchema::late_sql`]. They may also give
/// rows for instances of a template that do not exist.
pub(super) fn all(schema: &MarrowSchema) -> Recomputations {
    let last_hub = schema.watched_hubs() as i32;
    let mut all = vec![listing(rows_of_single_parcels), listing(move |part, views| hub_overdue(part, last_hub, views))];
    all.extend(of_scans(last_hub));
    all.extend(of_scans_by_parcel());
    all.extend(of_manifests());
    all.extend(of_latest_scans());
    all.extend(of_parcels());
    all
}

fn of_scans(last_hub: i32) -> Recomputations {
    vec![
        fold(|part| group(part.scans().map(|scan| ((scan.hub_id, scan.kind), scan.scanned_at))), by_hub_and_kind),
        fold(
            |part| group(part.scans().filter(|s| s.device_id >= SCANNERS).map(|s| (s.device_id, s.scanned_at))),
            |trucks, network, views| {
                for (truck, heard) in trucks.iter().filter(|(_, heard)| heard.max + 5 * SECOND < network.now) {
                    views.add("silent_trucks", &[truck, &At(heard.max)]);
                }
                for (truck, scans) in largest(trucks.iter().map(|(&truck, scans)| (truck, scans.count)), 40).skip(20) {
                    views.add("busiest_trucks_page_two", &[&truck, &scans]);
                }
            },
        ),
        fold(
            |part| count(part.scans().filter(|scan| is_trouble(scan.kind)).map(|scan| (scan.device_id, scan.kind))),
            |troubles, _, views| {
                for device in troubles.keys().map(|&(device, _)| device).unique() {
                    let [damaged, misrouted] =
                        [Damaged, Misrouted].map(|kind| Some(troubles.get(&(device, kind))?.count));
                    if device >= SCANNERS {
                        views.add("trouble_by_truck", &[&device, &damaged, &misrouted]);
                    }
                    if damaged.is_some() && misrouted.is_some() {
                        views.add("devices_with_both_troubles", &[&device]);
                    }
                }
            },
        ),
        fold(
            move |part| {
                let recent = part.scans().filter(|s| s.hub_id <= last_hub && s.scanned_at + HOUR > part.network.now);
                count(recent.map(|scan| (scan.hub_id, truncate(scan.scanned_at, MINUTE), scan.kind)))
            },
            |groups, _, views| {
                for ((hub, minute, kind), scans) in groups {
                    views.add(&format!("hub_{hub}_activity"), &[&At(minute), &kind, &scans.count]);
                }
            },
        ),
        fold(
            |part| count(part.scans().map(|scan| (scan.device_id, scan.kind))),
            |groups, _, views| {
                for ((device, kind), scans) in groups {
                    views.add("scans_by_device", &[&device, &kind, &scans.count]);
                }
            },
        ),
        fold(
            |part| group(part.scans().map(|scan| (scan.scanned_at / HOUR % 24, scan.device_id >= SCANNERS))),
            |hours, _, views| {
                for (hour, by_truck) in hours {
                    views.add("scans_by_hour_of_day", &[&hour, &by_truck.count, &by_truck.sum]);
                }
            },
        ),
        fold(
            |part| {
                let recent = part.scans().filter(|s| s.hub_id == 0 && s.scanned_at + 30 * SECOND > part.network.now);
                count(recent.map(|scan| scan.device_id % 40))
            },
            |doors, _, views| counts("national_hub_doors", doors, views),
        ),
        fold(
            |part| {
                let damage = part.scans().filter(|scan| scan.kind == Damaged);
                damage.map(|s| (Reverse(s.scanned_at), part.id(s.parcel_id), s.hub_id)).k_smallest(100).collect_vec()
            },
            |reports, _, views| {
                for (Reverse(scanned_at), parcel, hub) in reports.into_iter().k_smallest(100) {
                    views.add("newest_damage_reports", &[&At(scanned_at), &parcel, &hub]);
                }
            },
        ),
    ]
}

/// Derives views from the number and the times of the scans of each kind at each hub.
fn by_hub_and_kind(groups: TotalsByKey<(i32, ScanKind)>, network: &NetworkTables, views: &mut RecomputedViews) {
    let nation = regroup(groups.values().map(|&totals| ((), totals))).remove(&());
    let scans = nation.map_or(0, |all| all.count);
    views.add("national_totals", &[&scans, &nation.map(|all| At(all.min)), &nation.map(|all| At(all.max))]);

    let by_hub = regroup(groups.iter().map(|(&(hub, _), &totals)| (hub, totals)));
    for (&hub, all) in &by_hub {
        let scans = |kind| groups.get(&(hub, kind)).map(|totals| totals.count);
        if 1000 * scans(Damaged).unwrap_or(0) > all.count {
            views.add("damage_prone_hubs", &[&hub]);
        }
        if let Some((arrived, departed)) = scans(Arrived).zip(scans(Departed)).filter(|(arrived, left)| arrived > left)
        {
            views.add("hubs_filling_up", &[&hub, &(arrived - departed)]);
        }
    }

    for (&hub, row) in &network.hubs {
        let damage = groups.get(&(hub, Damaged));
        views.add("damage_by_hub", &[&row.name, &damage.map_or(0, |d| d.count), &damage.map(|d| At(d.max))]);
        if groups.get(&(hub, Misrouted)).is_none_or(|misrouted| misrouted.max + MINUTE <= network.now) {
            views.add("hubs_without_recent_trouble", &[&hub]);
        }
    }

    let regions = by_hub.iter().map(|(&hub, all)| (network.hubs[&hub].region, (hub, all.count))).into_group_map();
    for (region, hubs) in regions {
        for (index, (hub, _)) in largest(hubs, 3).enumerate() {
            views.add("top_hubs_of_each_region", &[&region, &network.hubs[&hub].name, &(index + 1)]);
        }
    }

    let misrouted = groups.iter().filter(|((_, kind), _)| *kind == Misrouted);
    let by_region = regroup(misrouted.map(|((hub, _), &totals)| (network.hubs[hub].region, totals)));
    let total: i64 = by_region.values().map(|scans| scans.count).sum();
    for (region, scans) in by_region {
        views.add("misrouted_share_by_region", &[&region, &scans.count, &total]);
    }
}

/// The views that aggregate each parcel's scans together with each other or with its manifest.
fn of_scans_by_parcel() -> Recomputations {
    vec![
        fold(
            |part| {
                let mut visits = Vec::new();
                let mut of_parcel = Vec::new();
                for record in part.records() {
                    of_parcel.extend(record.scans.iter().map(|scan| (scan.hub_id, (scan.scanned_at / HOUR) as i32)));
                    of_parcel.sort_unstable();
                    visits.extend(of_parcel.drain(..).dedup());
                }
                count(visits)
            },
            |groups, _, views| {
                for ((hub, hour), parcels) in groups {
                    views.add("distinct_parcels_per_hub_hour", &[&hub, &At(Micros::from(hour) * HOUR), &parcels.count]);
                }
            },
        ),
        fold(
            |part| {
                let booked = part.records().filter_map(|record| Some((record.manifest?, record.scans)));
                group(booked.flat_map(|(manifest, scans)| {
                    scans.iter().map(|scan| ((manifest.route_id, truncate(scan.scanned_at, HOUR)), manifest.weight_g))
                }))
            },
            |groups, network, views| {
                for ((route, hour), weights) in groups {
                    let view = format!("throughput_{}", network.routes[&route].region);
                    views.add(&view, &[&route, &At(hour), &weights.count, &weights.sum]);
                }
            },
        ),
        fold(
            |part| {
                let damaged = part.records().filter(|record| record.scans.iter().any(|scan| scan.kind == Damaged));
                count(
                    damaged.filter_map(|record| record.manifest).filter(|m| m.weight_g > 10_000).map(|m| m.customer_id),
                )
            },
            |customers, _, views| counts("claims_to_expect", customers, views),
        ),
        fold(
            |part| {
                let unseen =
                    part.records().filter(|record| record.scans.is_empty()).filter_map(|record| record.manifest);
                count(unseen.filter(|m| m.created_at + 5 * SECOND < part.network.now).map(|manifest| manifest.service))
            },
            |services, _, views| counts("never_collected", services, views),
        ),
    ]
}

fn rows_of_single_parcels(part: &ParcelPartition, views: &mut RecomputedViews) {
    let network = part.network;
    for record in part.records() {
        if let Some(manifest) = record.manifest.filter(|manifest| manifest.weight_g > 29_900) {
            views.add("watch_list", &[&part.id(manifest.parcel_id), &"overweight"]);
        }
        let Some(latest) = record.latest else { continue };
        let parcel = part.id(latest.parcel_id);
        if latest.kind == Misrouted {
            views.add("watch_list", &[&parcel, &"misrouted"]);
        }
        let of_kind = |kind| record.scans.iter().filter(move |scan| scan.kind == kind);
        let reports = of_kind(Damaged).count();
        if reports > 1 {
            views.add("damaged_twice", &[&parcel, &reports]);
        }
        for damage in of_kind(Damaged) {
            for delivery in of_kind(Delivered).filter(|delivery| delivery.scanned_at > damage.scanned_at) {
                views.add("delivered_after_damage", &[&parcel, &damage.hub_id, &At(delivery.scanned_at)]);
            }
        }

        let is_audited = match parcel {
            ParcelId::Serial(number) => number % 1000 == 7,
            ParcelId::Barcode(barcode) => barcode.as_ref().ends_with("07"),
        };
        for scan in record.scans {
            let hub_name = || &network.hubs[&scan.hub_id].name;
            let at = At(scan.scanned_at);
            let is_exception = is_trouble(scan.kind) && scan.scanned_at + 10 * MINUTE > network.now;
            match record.manifest {
                None => views.add("scans_without_manifest", &[&parcel, &scan.hub_id, &scan.kind, &at]),
                Some(manifest) if is_exception && manifest.service == "overnight" => {
                    views.add("exception_feed", &[&at, &parcel, &scan.kind, hub_name(), &manifest.customer_id]);
                }
                Some(_) => {}
            }
            if is_audited && hub_name().ends_with('0') {
                let code = scan.kind.name()[..3].to_uppercase();
                views.add("audit_sample", &[&format!("MRW-{parcel}"), &code, hub_name(), &at]);
            }
        }
    }
}

fn hub_overdue(part: &ParcelPartition, last_hub: i32, views: &mut RecomputedViews) {
    let overdue = undelivered(part).filter(|p| p.scan.hub_id <= last_hub && p.manifest.promised_at < part.network.now);
    for JoinedScan { scan, manifest: m, .. } in overdue {
        let view = format!("hub_{}_overdue", scan.hub_id);
        views.add(&view, &[&part.id(m.parcel_id), &m.route_id, &m.service, &At(m.promised_at)]);
    }
}

fn of_manifests() -> Recomputations {
    let band = |weight_g| match weight_g {
        ..1000 => "small",
        1000..10_000 => "medium",
        _ => "bulky",
    };
    vec![
        fold(
            move |part| group(part.manifests().map(|manifest| (band(manifest.weight_g), manifest.weight_g))),
            |bands, _, views| {
                for (band, weights) in bands {
                    views.add("weight_bands", &[&band, &weights.count, &weights.min, &weights.max]);
                }
            },
        ),
        fold(
            |part| {
                let recent = part.manifests().filter(|manifest| manifest.created_at + 30 * MINUTE > part.network.now);
                count(recent.map(|manifest| (truncate(manifest.created_at, MINUTE), manifest.service)))
            },
            |groups, _, views| {
                for ((minute, service), parcels) in groups {
                    views.add("bookings_per_minute", &[&At(minute), &service, &parcels.count]);
                }
            },
        ),
        fold(
            |part| group(part.manifests().map(|manifest| (manifest.customer_id, manifest.weight_g))),
            |customers, _, views| {
                for (customer, weight_g) in largest(customers.into_iter().map(|(id, weights)| (id, weights.sum)), 20) {
                    views.add("biggest_customers", &[&customer, &weight_g]);
                }
            },
        ),
        fold(
            |part| {
                count(part.manifests().flat_map(|m| [(m.service, false, m.customer_id), (m.service, true, m.route_id)]))
            },
            |distinct, _, views| {
                for (service, is_route) in group(distinct.into_keys().map(|(service, is_route, _)| (service, is_route)))
                {
                    views.add("customers_per_service", &[&service, &(is_route.count - is_route.sum), &is_route.sum]);
                }
            },
        ),
        fold(|part| group(part.manifests().map(|m| (m.route_id, m.service == "overnight"))), by_route),
        fold(
            |part| {
                let bulky = part.manifests().filter(|manifest| manifest.weight_g > 25_000);
                group(bulky.map(|manifest| (part.network.routes[&manifest.route_id].dest_hub, manifest.weight_g)))
            },
            |hubs, _, views| {
                for (hub, weights) in hubs {
                    views.add("bulky_parcels_by_destination", &[&hub, &weights.count, &weights.max]);
                }
            },
        ),
    ]
}

/// Derives views from the routes, and from each route's count of manifests and sum of overnight ones.
fn by_route(manifests: TotalsByKey<i32>, network: &NetworkTables, views: &mut RecomputedViews) {
    let region = |hub| network.hubs[&hub].region;
    let regions = |route| (region(network.routes[&route].origin_hub), region(network.routes[&route].dest_hub));
    for ((from, to), parcels) in regroup(manifests.iter().map(|(&route, &totals)| (regions(route), totals))) {
        views.add("region_to_region", &[&from, &to, &parcels.count]);
    }

    let routes = || network.routes.values();
    let idle = routes().filter(|route| manifests.get(&route.route_id).is_none_or(|overnight| overnight.sum == 0));
    counts("idle_routes", count(idle.map(|route| route.region)), views);

    let minutes = group(routes().map(|route| (route.region, route.planned_minutes)));
    let by_ends = routes().into_group_map_by(|route| (route.origin_hub, route.dest_hub));
    for route in routes() {
        if minutes[route.region].max == i64::from(route.planned_minutes) {
            views.add("slowest_route_of_region", &[&route.region, &route.route_id, &route.planned_minutes]);
        }
        let ways_back = by_ends.get(&(route.dest_hub, route.origin_hub)).into_iter().flatten();
        for back in ways_back.filter(|back| route.route_id < back.route_id) {
            views.add(
                "round_trips",
                &[&route.route_id, &back.route_id, &(route.planned_minutes + back.planned_minutes)],
            );
        }
    }
}

fn of_latest_scans() -> Recomputations {
    vec![
        fold(
            |part| group(part.latest_scans().map(|scan| (scan.hub_id, scan.kind != Delivered))),
            |hubs, network, views| {
                let total: i64 = hubs.values().map(|parcels| parcels.count).sum();
                for (hub, waiting) in &hubs {
                    if waiting.sum > 0 {
                        views.add("parcels_per_hub", &[hub, &waiting.sum]);
                    }
                    if 100 * waiting.count > total {
                        views.add("crowded_hubs", &[hub, &waiting.count]);
                    }
                }
                counts("hubs_by_size", count(hubs.values().map(|parcels| parcels.count.to_string().len())), views);
                let by_region = regroup(hubs.iter().map(|(hub, &parcels)| (network.hubs[hub].region, parcels)));
                counts("parcels_per_region", by_region, views);
            },
        ),
        fold(
            |part| {
                let waiting = part.latest_scans().filter(|scan| scan.kind != Delivered);
                let stuck = waiting.filter(|scan| scan.scanned_at + 20 * SECOND < part.network.now);
                group(stuck.map(|scan| (part.network.hubs[&scan.hub_id].region, scan.scanned_at)))
            },
            |regions, _, views| {
                for (region, times) in regions {
                    views.add("stuck_parcels", &[&region, &times.count, &At(times.min)]);
                }
            },
        ),
    ]
}

fn of_parcels() -> Recomputations {
    vec![
        fold(
            |part| {
                let late = undelivered(part).filter(|p| p.scan.scanned_at > p.manifest.promised_at);
                group(late.map(|p| ((p.route.route_id, p.manifest.service), p.manifest.promised_at)))
            },
            delayed_routes,
        ),
        fold(
            |part| count(part.parcels().map(|p| (p.manifest.customer_id, p.scan.kind, p.manifest.service))),
            |groups, _, views| {
                for ((customer, kind, service), parcels) in groups {
                    views.add(&format!("customer_{customer}_status"), &[&kind, &service, &parcels.count]);
                }
            },
        ),
        fold(
            |part| {
                let delivered = part.parcels().filter(|parcel| parcel.scan.kind == Delivered);
                group(delivered.map(|p| (p.manifest.service, p.scan.scanned_at > p.manifest.promised_at)))
            },
            |services, _, views| {
                for (service, is_late) in services {
                    views.add("service_scorecard", &[&service, &(is_late.count - is_late.sum), &is_late.sum]);
                }
            },
        ),
        fold(
            |part| group(undelivered(part).map(|parcel| (parcel.route.region, parcel.manifest.weight_g))),
            |regions, _, views| {
                for (region, grams) in regions {
                    let tonnes = format!("{}.{:06}", grams.sum / 1_000_000, grams.sum % 1_000_000);
                    views.add("tonnage_by_region", &[&region, &tonnes]);
                }
            },
        ),
        fold(
            |part| {
                let there = part.parcels().filter(|parcel| parcel.scan.hub_id == 0).map(|parcel| parcel.manifest);
                there.map(|m| (Reverse(m.weight_g), part.id(m.parcel_id))).k_smallest(25).collect_vec()
            },
            |parcels, _, views| {
                for (Reverse(weight_g), parcel) in parcels.into_iter().k_smallest(25) {
                    views.add("heaviest_at_national_hub", &[&parcel, &weight_g]);
                }
            },
        ),
        fold(
            |part| {
                let urgency = |p: JoinedScan| (p.route.region, (p.manifest.promised_at, part.id(p.manifest.parcel_id)));
                Vec::from_iter(undelivered(part).map(urgency).into_grouping_map().min())
            },
            |parcels, _, views| {
                for (region, (promised_at, parcel)) in parcels.into_iter().into_grouping_map().min() {
                    views.add("most_urgent_per_region", &[&region, &parcel, &At(promised_at)]);
                }
            },
        ),
        fold(
            |part| {
                let overdue = undelivered(part).filter(|parcel| parcel.manifest.promised_at < part.network.now);
                count(overdue.map(|parcel| parcel.manifest.customer_id))
            },
            |customers, _, views| {
                let repeated = customers.into_iter().map(|(id, overdue)| (id, overdue.count)).filter(|&(_, n)| n >= 2);
                for (customer, overdue) in largest(repeated, 30) {
                    views.add("worst_served_customers", &[&customer, &overdue]);
                }
            },
        ),
        fold(
            |part| {
                let is_due = |p: &JoinedScan| (1..=10 * MINUTE).contains(&(p.manifest.promised_at - part.network.now));
                count(undelivered(part).filter(is_due).map(|parcel| (parcel.route.region, parcel.manifest.service)))
            },
            |groups, _, views| {
                for ((region, service), parcels) in groups {
                    views.add("due_within_ten_minutes", &[&region, &service, &parcels.count]);
                }
            },
        ),
        fold(
            |part| {
                let is_outside = |JoinedScan { scan, route, .. }: &JoinedScan| {
                    part.network.hubs[&scan.hub_id].region != route.region
                        && ![0, route.origin_hub, route.dest_hub].contains(&scan.hub_id)
                };
                count(part.parcels().filter(is_outside).map(|parcel| parcel.route.region))
            },
            |regions, _, views| counts("outside_their_region", regions, views),
        ),
        fold(
            |part| {
                let there = part.parcels().filter(|parcel| parcel.scan.hub_id == parcel.route.dest_hub);
                let ready = there.filter(|parcel| matches!(parcel.scan.kind, Arrived | Sorted));
                count(ready.map(|parcel| (parcel.route.dest_hub, parcel.manifest.service)))
            },
            |groups, _, views| {
                groups.keys().for_each(|(hub, service)| views.add("ready_for_last_mile", &[hub, service]))
            },
        ),
        fold(
            |part| {
                let is_late =
                    |p: &JoinedScan| p.manifest.service == "overnight" && p.scan.scanned_at > p.manifest.promised_at;
                count(part.parcels().filter(|p| p.scan.kind == Damaged || is_late(p)).map(|p| p.manifest.customer_id))
            },
            |customers, _, views| customers.keys().for_each(|customer| views.add("customers_to_call", &[customer])),
        ),
    ]
}

/// Derives every instance of the template from the promises of the late parcels, by route and service.
fn delayed_routes(promises: TotalsByKey<(i32, &str)>, network: &NetworkTables, views: &mut RecomputedViews) {
    let by_view = regroup(promises.into_iter().flat_map(|((route, service), totals)| {
        let region = network.routes[&route].region;
        let narrowings = [String::new(), format!("_{region}"), format!("_{service}"), format!("_{region}_{service}")];
        narrowings.map(|narrowing| ((format!("delayed_routes{narrowing}"), route), totals))
    }));
    let names: HashSet<&String> = by_view.keys().map(|(view, _)| view).collect();
    for name in names {
        let routes = by_view.iter().filter(|((view, _), _)| view == name);
        let ranked = routes.map(|((_, route), late)| (Reverse(late.count), route, late.min)).k_smallest(50);
        for (Reverse(parcels), route, oldest) in ranked {
            views.add(name, &[route, &parcels, &At(oldest)]);
        }
    }
}

fn undelivered<'a>(part: &'a ParcelPartition) -> impl Iterator<Item = JoinedScan<'a>> {
    part.parcels().filter(|parcel| parcel.scan.kind != Delivered)
}

fn is_trouble(kind: ScanKind) -> bool {
    matches!(kind, Damaged | Misrouted)
}

/// Returns the `limit` ids that have the largest values, from the largest down. A tie goes to the lower id.
fn largest(values: impl IntoIterator<Item = (i32, i64)>, limit: usize) -> impl Iterator<Item = (i32, i64)> {
    values.into_iter().k_smallest_by_key(limit, |&(id, value)| (Reverse(value), id))
}

/// Adds a row with the key and the count of each group.
fn counts<K: JsonCell>(view: &str, groups: TotalsByKey<K>, views: &mut RecomputedViews) {
    for (key, totals) in groups {
        views.add(view, &[&key, &totals.count]);
    }
}
