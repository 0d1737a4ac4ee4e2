//! The work that a change takes, counted in updates, does not grow with the rows that it leaves alone.

use std::ops::Range;

use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::rig::{Batch, Rig, Size};

/// Noon on 2027-01-01.
const NOON: CommitTime = CommitTime(1_798_804_800_000);

const SCHEMA: &str = "
    CREATE TABLE scans (parcel bigint NOT NULL, hub int NOT NULL, at timestamptz NOT NULL)
        WITH (append_only = true, event_time = 'at', lateness = '6 hours', retention = '8 hours');
    CREATE TABLE parcels (parcel bigint PRIMARY KEY, route int NOT NULL, weight int NOT NULL);
    CREATE VIEW latest AS SELECT DISTINCT ON (parcel) * FROM scans ORDER BY parcel, at DESC, hub;

    CREATE MATERIALIZED VIEW hourly AS
        SELECT route, date_trunc('hour', at), count(*), sum(weight) FROM scans JOIN parcels USING (parcel) GROUP BY 1, 2;
    CREATE MATERIALIZED VIEW visitors AS SELECT hub, count(DISTINCT parcel), min(at), max(at) FROM scans GROUP BY 1;
    CREATE MATERIALIZED VIEW recent AS SELECT hub, count(*) FROM scans WHERE at > now() - interval '5 hours' GROUP BY 1;
    CREATE MATERIALIZED VIEW stock AS SELECT hub, count(*) FROM latest GROUP BY 1;
    CREATE MATERIALIZED VIEW unseen AS
        SELECT parcel FROM parcels p WHERE NOT EXISTS (SELECT FROM scans s WHERE s.parcel = p.parcel);
    CREATE MATERIALIZED VIEW longest_waiting AS SELECT parcel, at FROM latest ORDER BY at, parcel LIMIT 5";

/// The parcels of the late batch. All others share their hubs, routes and hours.
const LATE_PARCELS: Range<u32> = 0..20;

#[test]
fn a_late_batch_costs_the_same_however_much_is_held() {
    for threads in [1, 3] {
        let [few, many] = [1000, 50_000].map(|held| updates_for_late_batch(threads, held));
        assert_eq!(few, many, "on {threads} workers, the work of a late batch depends on what else is held");
        let rows = LATE_PARCELS.len() as u64;
        assert!((rows..100 * rows).contains(&many), "{rows} late rows took {many} updates");
    }
}

#[test]
fn a_change_to_a_column_that_no_view_reads_meets_no_rows_until_one_does() {
    let mut rig = Rig::start(Size::one_process(2), NOON);
    rig.define(SCHEMA).unwrap();
    rig.define("CREATE TABLE hubs (hub int PRIMARY KEY, city text NOT NULL, doors int NOT NULL)").unwrap();
    rig.define("CREATE MATERIALIZED VIEW cities AS SELECT parcel, city FROM scans JOIN hubs USING (hub)").unwrap();
    let hubs = |doors: u32| batch("hubs", 0..5, |hub| [hub.to_string(), "Leeds".into(), doors.to_string()]);
    rig.tick(NOON.next(), &[hubs(1), scans(0..5000, "11:30")]);
    assert!(updates_for(&mut rig, hubs(2)) < 100);

    rig.define("CREATE MATERIALIZED VIEW doors AS SELECT parcel, doors FROM scans JOIN hubs USING (hub)").unwrap();
    updates_for(&mut rig, hubs(3));
    let time = rig.time();
    assert_eq!(rig.settle().values().next_back().unwrap()[&time].rows.len(), 2 * 5000);
}

#[test]
fn a_shared_expression_does_not_make_a_join_read_more_columns() {
    let mut rig = Rig::start(Size::one_process(2), NOON);
    rig.define(SCHEMA).unwrap();
    rig.define(
        "CREATE TABLE hubs (hub int PRIMARY KEY, city text NOT NULL, doors int NOT NULL);
         CREATE VIEW labels AS SELECT parcel, at, upper(city) AS label FROM scans JOIN hubs USING (hub);
         CREATE MATERIALIZED VIEW by_parcel AS SELECT parcel, label FROM labels;
         CREATE MATERIALIZED VIEW by_time AS SELECT at, label FROM labels",
    )
    .unwrap();
    let hubs = |doors: u32| batch("hubs", 0..5, |hub| [hub.to_string(), "Leeds".into(), doors.to_string()]);
    rig.tick(NOON.next(), &[hubs(1), scans(0..5000, "11:30")]);
    assert!(updates_for(&mut rig, hubs(2)) < 100);
}

#[test]
fn windows_of_several_lengths_store_their_rows_once() {
    let rows_stored = |minutes: &[u32]| {
        let mut rig = Rig::start(Size::one_process(2), NOON);
        let view = |length| {
            format!(
                "CREATE MATERIALIZED VIEW last_{length} AS
                 SELECT hub, count(*) FROM scans WHERE at > now() - interval '{length} minutes' GROUP BY 1;"
            )
        };
        rig.define(SCHEMA).unwrap();
        rig.define(&minutes.iter().map(view).collect::<String>()).unwrap();
        let scan = |parcel: u32| [parcel.to_string(), "1".into(), format!("2027-01-01 11:59:00.{parcel:04}")];
        rig.tick(NOON.next(), &[batch("scans", 0..1000, scan)]);
        rig.stats().iter().flat_map(|worker| &worker.nodes).map(|node| node.rows).sum::<usize>()
    };
    assert!(rows_stored(&[5, 10, 15, 30, 45, 60]) < rows_stored(&[5, 60]) + 500);
}

#[test]
fn a_route_that_moves_to_another_region_meets_its_sums_and_not_its_scans() {
    let mut rig = Rig::start(Size::one_process(2), NOON);
    rig.define(SCHEMA).unwrap();
    rig.define(
        "CREATE TABLE routes (route int PRIMARY KEY, region text NOT NULL, km int) WITH (replicated = true);
         CREATE MATERIALIZED VIEW northern AS SELECT route, count(*)
           FROM scans JOIN parcels USING (parcel) JOIN routes USING (route) WHERE region = 'north' GROUP BY 1",
    )
    .unwrap();
    let routes = |region: &str| batch("routes", 0..7, |route| [route.to_string(), region.into(), "9".into()]);
    rig.tick(NOON.next(), &[routes("north"), parcels(0..5000), scans(0..5000, "11:30")]);
    assert!(updates_for(&mut rig, routes("south")) < 200);
}

fn updates_for_late_batch(threads: usize, held: u32) -> u64 {
    let mut rig = Rig::start(Size::one_process(threads), NOON);
    rig.define(SCHEMA).unwrap();
    let others = LATE_PARCELS.end..held;
    rig.tick(NOON.next(), &[parcels(0..held), scans(others.clone(), "08:10"), scans(others, "11:30")]);

    let updates = updates_for(&mut rig, scans(LATE_PARCELS, "08:20"));

    let time = rig.time();
    assert!(rig.settle().values().all(|view| !view[&time].rows.is_empty()), "the batch corrects every view");
    updates
}

fn updates_for(rig: &mut Rig, batch: Batch) -> u64 {
    let so_far = |rig: &mut Rig| rig.stats().iter().map(|worker| worker.updates).sum::<u64>();
    let before = so_far(rig);
    rig.tick(rig.time().next(), &[batch]);
    so_far(rig) - before
}

fn parcels(parcels: Range<u32>) -> Batch {
    batch("parcels", parcels, |parcel| [parcel.to_string(), (parcel % 7).to_string(), "500".into()])
}

fn scans(parcels: Range<u32>, at: &str) -> Batch {
    batch("scans", parcels, |parcel| [parcel.to_string(), (parcel % 5).to_string(), format!("2027-01-01 {at}")])
}

fn batch(table: &str, parcels: Range<u32>, row: impl Fn(u32) -> [String; 3]) -> Batch {
    Batch { table: table.into(), op: Op::Upsert, rows: parcels.map(|parcel| row(parcel).map(Some).into()).collect() }
}
