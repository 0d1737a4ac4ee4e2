//! The queries of `queries.py`, planned by hand as well as we know how. Words are bytes, and nothing is null.
//!
//! Queries that differ only by literals are written as one, which groups by the columns that they compare.

use dbsp::typed_batch::SpineSnapshot;
use dbsp::utils::{Tup2, Tup3, Tup4, Tup5};
use dbsp::{MapHandle, OrdZSet, OutputHandle, RootCircuit, ZSetHandle};
use harness::{WATCHED_CUSTOMERS, WATCHED_HUBS, WORST_ROUTES};

type Answer = Tup5<i64, i64, i64, i64, i64>;

/// Rows have the columns of `harness`'s, and the outputs are in its order.
pub struct Ports {
    pub scans: ZSetHandle<Tup4<i64, i32, u8, i64>>,
    pub manifests: MapHandle<i64, Tup5<i32, i32, u8, i32, i64>, i64>,
    pub regions: MapHandle<i32, u8, i64>,
    pub outputs: Vec<OutputHandle<SpineSnapshot<OrdZSet<Answer>>>>,
}

pub fn build(root: &mut RootCircuit, many: bool) -> Ports {
    let (scans, scans_port) = root.add_input_zset::<Tup4<i64, i32, u8, i64>>();
    let (manifests, manifests_port) = root.add_input_map::<i64, Tup5<i32, i32, u8, i32, i64>, i64, _>(|_, _| ());
    let (regions, regions_port) = root.add_input_map::<i32, u8, i64, _>(|_, _| ());

    // This aggregate keeps only the winner, which is enough since no scan is taken back.
    let latest = scans
        .map_index(|&Tup4(parcel, hub, kind, at)| (parcel, Tup3(at, hub, kind)))
        .chain_aggregate(|&first, _| first, |so_far, &scan, _| so_far.max(scan));
    let parcels = latest.join(&manifests, |_, &Tup3(at, _, kind), &Tup5(route, customer, service, _, promised_at)| {
        Tup5(route, customer, service, kind, (at - promised_at).max(0))
    });

    let per_hub =
        latest.map(|(_, &Tup3(_, hub, _))| hub).weighted_count().map(|(&hub, &n)| Tup5(hub.into(), n, 0, 0, 0));
    let by_region = parcels
        .map_index(|&Tup5(route, .., overdue)| (route, overdue))
        .aggregate_linear(|&overdue| Tup2(overdue, 1i64))
        .join_index(&regions, |&route, &Tup2(total, n), &region| Some((region, Tup3(-total, route, n))))
        .topk_asc(WORST_ROUTES);
    let delays = by_region
        .map_index(|(_, &delay)| (0u8, delay))
        .topk_asc(WORST_ROUTES)
        .map(|(_, &Tup3(negated, route, n))| Tup5(route.into(), -negated, n, 0, 0));
    let hourly = scans
        .map_index(|&Tup4(parcel, .., at)| (parcel, (at / 3_600_000) as i32))
        .join_index(&manifests, |_, &hour, &Tup5(route, _, _, grams, _)| Some((Tup2(route, hour), grams)))
        .aggregate_linear(|&grams| Tup2(1i64, i64::from(grams)));
    let throughput = if many {
        hourly
            .map_index(|(&Tup2(route, hour), &Tup2(n, total))| (route, Tup3(hour, n, total)))
            .join(&regions, |&route, &Tup3(hour, n, total), &region| {
                Tup5(region.into(), route.into(), hour.into(), n, total)
            })
    } else {
        hourly.map(|(&Tup2(route, hour), &Tup2(n, total))| Tup5(route.into(), hour.into(), n, total, 0))
    };
    let activity = scans
        .flat_map(move |&Tup4(_, hub, kind, at)| {
            (!many || hub < WATCHED_HUBS).then_some(Tup3(hub, (at / 60_000) as i32, kind))
        })
        .weighted_count()
        .map(|(&Tup3(hub, minute, kind), &n)| Tup5(hub.into(), minute.into(), kind.into(), n, 0));
    let status = parcels
        .flat_map(move |&Tup5(_, customer, service, kind, _)| {
            (!many || customer < WATCHED_CUSTOMERS).then_some(Tup3(customer, kind, service))
        })
        .weighted_count()
        .map(|(&Tup3(customer, kind, service), &n)| Tup5(customer.into(), kind.into(), service.into(), n, 0));

    let mut outputs = vec![per_hub, delays, throughput, activity, status];
    if many {
        let regional_delays =
            by_region.map(|(&region, &Tup3(negated, route, n))| Tup5(region.into(), route.into(), -negated, n, 0));
        let service_delays = parcels
            .map_index(|&Tup5(route, _, service, _, overdue)| (Tup2(route, service), overdue))
            .aggregate_linear(|&overdue| Tup2(overdue, 1i64))
            .map_index(|(&Tup2(route, service), &Tup2(total, n))| (route, Tup3(service, total, n)))
            .join_index(&regions, |&route, &Tup3(service, total, n), &region| {
                Some((Tup2(region, service), Tup3(-total, route, n)))
            })
            .topk_asc(WORST_ROUTES)
            .map(|(&Tup2(region, service), &Tup3(negated, route, n))| {
                Tup5(region.into(), service.into(), route.into(), -negated, n)
            });
        outputs.extend([regional_delays, service_delays]);
    }
    let outputs = outputs.iter().map(|output| output.accumulate_output()).collect();
    Ports { scans: scans_port, manifests: manifests_port, regions: regions_port, outputs }
}
