//! The queries of `queries.py`, planned by hand from the library's own operators. Words are bytes, and nothing is null.
//!
//! The manifests and the routes are each arranged once, and every join shares those arrangements. Sums are kept in the
//! differences. Queries that differ only by literals are written as one, which groups by the columns that they compare.

use std::hash::Hash;

use differential_dataflow::difference::{IsZero, Semigroup};
use differential_dataflow::input::{Input as _, InputSession};
use differential_dataflow::operators::CountTotal;
use differential_dataflow::operators::arrange::upsert::arrange_from_upsert;
use differential_dataflow::trace::implementations::{ValBuilder, ValSpine};
use differential_dataflow::{AsCollection, ExchangeData, VecCollection};
use harness::{Answer, Manifest, Scan, WATCHED_CUSTOMERS, WATCHED_HUBS, WORST_ROUTES};
use serde::{Deserialize, Serialize};
use timely::dataflow::operators::vec::Map;
use timely::dataflow::{InputHandleVec, Scope};

type Time = u32;
type Rows<'scope, Row, Diff = isize> = VecCollection<'scope, Time, Row, Diff>;
type Upserts<Key, Value> = InputHandleVec<Time, (Key, Option<Value>, Time)>;
/// A route's negated total delay, the route, and its number of parcels. The worst route sorts first.
type Delay = (i64, i32, i64);

pub struct Inputs {
    pub scans: InputSession<Time, Scan, isize>,
    pub manifests: Upserts<i64, Manifest>,
    pub regions: Upserts<i32, u8>,
}

impl Inputs {
    pub fn advance_to(&mut self, time: Time) {
        self.scans.advance_to(time);
        self.scans.flush();
        self.manifests.advance_to(time);
        self.regions.advance_to(time);
    }
}

/// The outputs are in `harness`'s order.
pub fn build(scope: Scope<'_, Time>, many: bool) -> (Inputs, Vec<Rows<'_, Answer>>) {
    let (scans_input, scans) = scope.new_collection::<Scan, isize>();
    let mut inputs = Inputs { scans: scans_input, manifests: Upserts::new(), regions: Upserts::new() };
    let manifests = arrange_from_upsert::<ValBuilder<_, _, _, _>, ValSpine<i64, Manifest, _, _>, _, _>(
        inputs.manifests.to_stream(scope),
        "manifests",
    );
    let regions = arrange_from_upsert::<ValBuilder<_, _, _, _>, ValSpine<i32, u8, _, _>, _, _>(
        inputs.regions.to_stream(scope),
        "regions",
    );

    // No scan is taken back, so the latest can be kept as a difference, and compaction discards the others.
    let latest = scans
        .clone()
        .inner
        .map(|((parcel, hub, kind, at), time, _)| (parcel, time, Latest { at, hub, kind }))
        .as_collection()
        .count_total();
    let parcels = latest.clone().arrange_by_key().join_core(
        manifests.clone(),
        |_, scan, &(route, customer, service, _, promised_at)| {
            Some((route, customer, service, scan.kind, (scan.at - promised_at).max(0)))
        },
    );

    let per_hub = total(latest.map(|(_, scan)| scan.hub)).map(|(hub, n)| [hub.into(), n as i64, 0, 0, 0]);
    let by_region = total(sum_and_count(parcels.clone().map(|(route, .., overdue)| (route, overdue))))
        .join_core(regions.clone(), |&route, &(total, n), &region| Some((region, (-total, route, n))));
    let by_region = worst(by_region);
    let delays = worst(by_region.clone().map(|(_, delay)| ((), delay)))
        .map(|((), (negated, route, n))| [route.into(), -negated, n, 0, 0]);
    let weighed = scans
        .clone()
        .map(|(parcel, .., at)| (parcel, (at / 3_600_000) as i32))
        .join_core(manifests, |_, &hour, &(route, _, _, grams, _)| Some(((route, hour), i64::from(grams))));
    let hourly = total(sum_and_count(weighed));
    let throughput = if many {
        hourly
            .map(|((route, hour), sums)| (route, (hour, sums)))
            .join_core(regions.clone(), |&route, &(hour, (total, n)), &region| {
                Some([region.into(), route.into(), hour.into(), n, total])
            })
    } else {
        hourly.map(|((route, hour), (total, n))| [route.into(), hour.into(), n, total, 0])
    };
    let activity = total(scans.flat_map(move |(_, hub, kind, at)| {
        (!many || hub < WATCHED_HUBS).then_some((hub, (at / 60_000) as i32, kind))
    }))
    .map(|((hub, minute, kind), n)| [hub.into(), minute.into(), kind.into(), n as i64, 0]);
    let status = total(parcels.clone().flat_map(move |(_, customer, service, kind, _)| {
        (!many || customer < WATCHED_CUSTOMERS).then_some((customer, kind, service))
    }))
    .map(|((customer, kind, service), n)| [customer.into(), kind.into(), service.into(), n as i64, 0]);

    let mut outputs = vec![per_hub, delays, throughput, activity, status];
    if many {
        let regional_delays =
            by_region.map(|(region, (negated, route, n))| [region.into(), route.into(), -negated, n, 0]);
        let by_service =
            total(sum_and_count(parcels.map(|(route, _, service, _, overdue)| ((route, service), overdue))))
                .map(|((route, service), sums)| (route, (service, sums)))
                .join_core(regions, |&route, &(service, (total, n)), &region| {
                    Some(((region, service), (-total, route, n)))
                });
        let service_delays = worst(by_service)
            .map(|((region, service), (negated, route, n))| [region.into(), service.into(), route.into(), -negated, n]);
        outputs.extend([regional_delays, service_delays]);
    }
    (inputs, outputs)
}

/// Moves each row's value into its difference, beside a count.
fn sum_and_count<Key: ExchangeData>(rows: Rows<'_, (Key, i64)>) -> Rows<'_, Key, (i64, i64)> {
    rows.inner.map(|((key, value), time, diff)| (key, time, (value * diff as i64, diff as i64))).as_collection()
}

/// Adds up each key's differences. Each worker adds up its own first, so that a hot key does not swamp its owner.
fn total<Key: ExchangeData + Hash, Diff: ExchangeData + Semigroup>(rows: Rows<'_, Key, Diff>) -> Rows<'_, (Key, Diff)> {
    rows.consolidate_stream().count_total()
}

fn worst<Key: ExchangeData + Hash>(delays: Rows<'_, (Key, Delay)>) -> Rows<'_, (Key, Delay)> {
    delays.reduce(|_, sorted, kept| kept.extend(sorted.iter().take(WORST_ROUTES).map(|&(&delay, _)| (delay, 1))))
}

/// A scan as a difference, where the sum of two is the later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Latest {
    at: i64,
    hub: i32,
    kind: u8,
}

impl IsZero for Latest {
    fn is_zero(&self) -> bool {
        false
    }
}

impl Semigroup for Latest {
    fn plus_equals(&mut self, other: &Self) {
        *self = (*self).max(*other);
    }
}
