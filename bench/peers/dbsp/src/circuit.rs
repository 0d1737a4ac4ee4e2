//! The core queries of `queries.py`, planned by hand as well as we know how. Words are bytes, and nothing is null.

use dbsp::typed_batch::SpineSnapshot;
use dbsp::utils::{Tup2, Tup3, Tup4, Tup5};
use dbsp::{MapHandle, OrdZSet, OutputHandle, RootCircuit, ZSetHandle};

/// Each view's name, and for each of its columns whether it is a number or a word.
pub const VIEWS: [(&str, &str); 5] =
    [("per_hub", "nn"), ("delays", "nnn"), ("throughput", "nnnn"), ("activity", "nnwn"), ("status", "nwwn")];

pub type Answer = Tup4<i64, i64, i64, i64>;

/// Rows have the columns of `queries.py`, less `step`.
pub struct Ports {
    pub scans: ZSetHandle<Tup4<i64, i32, u8, i64>>,
    pub manifests: MapHandle<i64, Tup5<i32, i32, u8, i32, i64>, i64>,
    pub routes: MapHandle<i32, u8, i64>,
    pub views: [OutputHandle<SpineSnapshot<OrdZSet<Answer>>>; 5],
}

pub fn build(root: &mut RootCircuit) -> Ports {
    let (scans, scans_port) = root.add_input_zset::<Tup4<i64, i32, u8, i64>>();
    let (manifests, manifests_port) = root.add_input_map::<i64, Tup5<i32, i32, u8, i32, i64>, i64, _>(|_, _| ());
    let (routes, routes_port) = root.add_input_map::<i32, u8, i64, _>(|_, _| ());

    // This aggregate keeps only the winner, which is enough since no scan is taken back.
    let latest = scans
        .map_index(|&Tup4(parcel, hub, kind, at)| (parcel, Tup3(at, hub, kind)))
        .chain_aggregate(|&first, _| first, |so_far, &scan, _| so_far.max(scan));
    let parcels = latest.join(&manifests, |_, &Tup3(at, _, kind), &Tup5(route, customer, service, _, promised_at)| {
        Tup5(route, customer, service, kind, (at - promised_at).max(0))
    });

    let per_hub = latest.map(|(_, &Tup3(_, hub, _))| hub).weighted_count().map(|(&hub, &n)| Tup4(hub.into(), n, 0, 0));
    let delays = parcels
        .map_index(|&Tup5(route, .., overdue)| (route, overdue))
        .aggregate_linear(|&overdue| Tup2(overdue, 1i64))
        .join_index(&routes, |&route, &Tup2(total, n), _| Some((0u8, Tup3(-total, route, n))))
        .topk_asc(50)
        .map(|(_, &Tup3(negated, route, n))| Tup4(route.into(), -negated, n, 0));
    let throughput = scans
        .map_index(|&Tup4(parcel, .., at)| (parcel, (at / 3_600_000) as i32))
        .join_index(&manifests, |_, &hour, &Tup5(route, _, _, grams, _)| Some((Tup2(route, hour), grams)))
        .aggregate_linear(|&grams| Tup2(1i64, i64::from(grams)))
        .map(|(&Tup2(route, hour), &Tup2(n, total))| Tup4(route.into(), hour.into(), n, total));
    let activity = scans
        .map(|&Tup4(_, hub, kind, at)| Tup3(hub, (at / 60_000) as i32, kind))
        .weighted_count()
        .map(|(&Tup3(hub, minute, kind), &n)| Tup4(hub.into(), minute.into(), kind.into(), n));
    let status = parcels
        .map(|&Tup5(_, customer, service, kind, _)| Tup3(customer, kind, service))
        .weighted_count()
        .map(|(&Tup3(customer, kind, service), &n)| Tup4(customer.into(), kind.into(), service.into(), n));

    let views = [per_hub, delays, throughput, activity, status].map(|view| view.accumulate_output());
    Ports { scans: scans_port, manifests: manifests_port, routes: routes_port, views }
}
