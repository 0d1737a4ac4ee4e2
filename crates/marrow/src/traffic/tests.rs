use std::collections::HashSet;

use itertools::Itertools;

use super::*;
use crate::clock::{HOUR, MINUTE, micros};
use crate::rows::{ManifestRow, ScanRow};

const START_MS: u64 = 1_798_761_600_000;

fn traffic() -> ParcelTraffic {
    ParcelTraffic::new(12_345, MarrowSchema::default())
}

fn cycle(traffic: ParcelTraffic, lanes: u64) -> impl Iterator<Item = Dispatch> {
    (0..lanes).flat_map(move |index| traffic.stream(START_MS, 0..CYCLE_MS, TrafficLane { index, count: lanes }))
}

fn scans(dispatch: &Dispatch) -> Vec<ScanRow> {
    let GeneratedRows::Scans(scans) = traffic().rows(dispatch) else { return Vec::new() };
    scans
}

fn live_scans(lanes: u64) -> Vec<ScanRow> {
    cycle(traffic(), lanes).filter(|dispatch| dispatch.content == BatchContent::Scans).flat_map(|d| scans(&d)).collect()
}

fn manifests(lanes: u64) -> Vec<ManifestRow> {
    let of = |dispatch| {
        if let GeneratedRows::Manifests(manifests) = traffic().rows(&dispatch) { manifests } else { Vec::new() }
    };
    cycle(traffic(), lanes).flat_map(of).sorted_by_key(|manifest| manifest.parcel_id).collect()
}

#[test]
fn the_seed_and_the_dispatch_decide_the_rows() {
    let dispatch = cycle(traffic(), 1).find(|dispatch| dispatch.content == BatchContent::Scans).unwrap();
    assert_eq!(traffic().rows(&dispatch), traffic().rows(&dispatch));
    assert_ne!(traffic().rows(&dispatch), ParcelTraffic { seed: 2, ..traffic() }.rows(&dispatch));
}

#[test]
fn lanes_add_up_to_the_same_load() {
    assert_eq!(live_scans(1).len(), 20 * 12_345);
    assert_eq!(live_scans(7).len(), 20 * 12_345);
    assert_eq!(manifests(1), manifests(7));
}

#[test]
fn pieces_add_up_to_the_same_load() {
    let live = cycle(traffic(), 3).filter(|dispatch| dispatch.content == BatchContent::Scans);
    let pieces = live.flat_map(|dispatch| dispatch.in_pieces(1000)).collect_vec();
    assert_eq!(pieces.len(), 20 * 1000);
    assert_eq!(pieces.iter().flat_map(scans).count(), 20 * 12_345);
}

#[test]
fn one_hub_gets_three_scans_in_ten() {
    let scans = live_scans(1);
    let share = scans.iter().filter(|scan| scan.hub_id == 0).count() as f64 / scans.len() as f64;
    assert!((0.29..0.31).contains(&share), "{share}");
}

#[test]
fn some_manifests_are_rerouted_and_keep_the_rest() {
    let rerouted = manifests(1).into_iter().tuple_windows().filter(|(a, b)| a.parcel_id == b.parcel_id).collect_vec();
    // 2% of the parcels booked in the first 15 s.
    assert!((250..370).contains(&rerouted.len()), "{}", rerouted.len());
    assert!(rerouted.iter().all(|(before, after)| *after == ManifestRow { route_id: after.route_id, ..*before }));
}

#[test]
fn a_backlog_is_five_hours_old_and_from_a_truck_that_was_silent() {
    let dispatch = cycle(traffic(), 1).find(|dispatch| dispatch.content == BatchContent::Backlog(0)).unwrap();
    let heard: HashSet<i32> = live_scans(1).iter().map(|scan| scan.device_id).collect();
    assert_eq!(scans(&dispatch).len(), 12_345 / 5);
    for scan in scans(&dispatch) {
        assert!((5 * HOUR - 10 * MINUTE..=5 * HOUR).contains(&(micros(dispatch.due_ms()) - scan.scanned_at)));
        assert!(!heard.contains(&scan.device_id));
    }
}

#[test]
fn a_storm_of_backlogs_lands_within_one_second() {
    let storm =
        cycle(ParcelTraffic { trucks: 70, ..traffic() }, 3).filter(|d| matches!(d.content, BatchContent::Backlog(_)));
    let due = storm.map(|dispatch| dispatch.due_ms()).sorted().collect_vec();
    assert_eq!(due.len(), 70);
    assert!(due[69] - due[0] < 1000);
}

#[test]
fn every_plan_moves_the_busiest_route_and_one_moves_them_all() {
    let traffic = ParcelTraffic { replanning: Some(Replanning::All), ..traffic() };
    let stream = traffic.stream(START_MS, 0..4 * CYCLE_MS, TrafficLane::ONLY);
    let plans = stream.filter(|dispatch| matches!(dispatch.content, BatchContent::Replan { .. })).map(|dispatch| {
        let GeneratedRows::Routes(routes) = traffic.rows(&dispatch) else { panic!("a plan is a batch of routes") };
        (dispatch.slot.start / 1000, routes.len(), routes[0].region)
    });
    let expected = [(17, 1, "cedar"), (37, 1, "elm"), (57, 1, "fir"), (60, ROUTES, "hazel"), (77, 1, "juniper")];
    assert_eq!(plans.collect_vec(), expected);
}

#[test]
fn scans_pick_among_as_many_parcels_as_are_asked_for() {
    let traffic = traffic().with_live_parcels(300_000_000);
    let dispatch = cycle(traffic, 1).find(|dispatch| dispatch.content == BatchContent::Scans).unwrap();
    let GeneratedRows::Scans(all) = traffic.rows(&dispatch) else { panic!("the batch holds scans") };
    let positions = traffic.scanned_parcels(&dispatch).positions(|parcel| parcel < 150_000_000);
    let older = traffic.scans_at(&dispatch, &positions.map(|position| position as u32).collect_vec());
    assert!((all.len() / 3..all.len() * 2 / 3).contains(&older.len()));
    assert_eq!(older, all.into_iter().filter(|scan| scan.parcel_id < 150_000_000).collect_vec());
}

#[test]
fn long_journeys_are_rerouted_and_cancelled_at_any_moment_whatever_the_lanes() {
    const LIVE: u64 = 100_000_000;
    let traffic = ParcelTraffic { rate: 600_000, changes_mid_journey: true, ..traffic() }.with_live_parcels(LIVE);
    // For each change, the tenth of its parcel's journey in which it comes.
    let tenths = |content, lanes| {
        let of = |dispatch: Dispatch| {
            let parcels = match traffic.rows(&dispatch) {
                GeneratedRows::Manifests(manifests) => manifests.iter().map(|it| it.parcel_id).collect(),
                GeneratedRows::Cancellations(parcels) => parcels,
                rows => panic!("{rows:?}"),
            };
            assert!(parcels.iter().all(|&parcel| traffic.parcels_in(&dispatch).contains(&(parcel as u64))));
            let oldest = traffic.live_at(dispatch.slot.start).start;
            parcels.into_iter().map(move |parcel| (parcel as u64 - oldest) * 10 / LIVE)
        };
        cycle(traffic, lanes).filter(|dispatch| dispatch.content == content).flat_map(of).counts()
    };
    // A million parcels are booked in the cycle.
    for (content, total) in [(BatchContent::Reroutes, 20_000), (BatchContent::Cancellations, 1000)] {
        let counts = tenths(content, 1);
        assert_eq!((counts.len(), counts.values().sum::<usize>()), (10, total));
        assert!(counts.values().all(|count| (total / 15..total / 7).contains(count)), "{counts:?}");
        assert_eq!(tenths(content, 7), counts);
    }
}
