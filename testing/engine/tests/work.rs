//! The work that a change takes, counted in updates, does not grow with the rows that it leaves alone.

use std::ops::Range;

use deltaflow_marrow::MarrowSchema;
use deltaflow_model::work::Work;
use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::rig::{Batch, Rig, Size};
use itertools::Itertools;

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
fn a_join_keeps_no_copy_of_rows_that_are_already_arranged_by_its_key() {
    const PARCELS: u32 = 5000;
    let rows_stored = |query: &str| {
        let mut rig = Rig::start(Size::one_process(2), NOON);
        rig.define(&format!(
            "CREATE TABLE scans (parcel bigint NOT NULL, hub int NOT NULL, at timestamptz NOT NULL)
                 WITH (append_only = true, partition_by = 'parcel', event_time = 'at', retention = '8 hours');
             CREATE TABLE parcels (parcel bigint PRIMARY KEY, route int NOT NULL, due timestamptz NOT NULL);
             CREATE TABLE routes (route int PRIMARY KEY) WITH (replicated = true);
             CREATE VIEW latest AS SELECT DISTINCT ON (parcel) * FROM scans ORDER BY parcel, at DESC, hub;
             CREATE MATERIALIZED VIEW stock AS SELECT hub, count(*) FROM latest GROUP BY 1;
             CREATE MATERIALIZED VIEW answer AS {query}"
        ))
        .unwrap();
        let parcel = |parcel: u32| [parcel.to_string(), (parcel % 7).to_string(), "2027-01-01 11:00".into()];
        let routes = batch("routes", 0..7, |route| [route.to_string()]);
        rig.tick(NOON.next(), &[routes, batch("parcels", 0..PARCELS, parcel), scans(0..PARCELS, "11:30")]);
        rig.stats().iter().flat_map(|worker| &worker.nodes).map(|node| node.rows).sum::<usize>()
    };
    let without_join = rows_stored("SELECT count(*) FROM parcels");
    for rows in [
        "latest JOIN parcels USING (parcel) WHERE hub < 9",
        "parcels p WHERE route < 9 AND EXISTS (SELECT FROM latest l WHERE l.parcel = p.parcel)",
        "parcels p WHERE EXISTS (SELECT FROM latest l WHERE l.parcel = p.parcel AND hub < 9)",
        "parcels p WHERE NOT EXISTS (SELECT FROM latest l WHERE l.parcel = p.parcel AND hub < 9)",
        "parcels p LEFT JOIN latest l ON l.parcel = p.parcel AND hub < 9 GROUP BY hub",
        "parcels p WHERE due < now() AND NOT EXISTS (SELECT FROM latest l WHERE l.parcel = p.parcel)",
        "latest JOIN parcels USING (parcel) JOIN routes USING (route) GROUP BY hub",
    ] {
        let added = rows_stored(&format!("SELECT count(*) FROM {rows}")).saturating_sub(without_join);
        assert!(added < PARCELS as usize / 10, "counting {rows} stores {added} rows");
    }
}

#[test]
fn a_scan_is_probed_once_for_all_the_views_by_its_key_before_and_after_a_restart() {
    const PARCELS: u32 = 4000;
    let mut rig = Rig::start(Size::one_process(1), NOON);
    rig.define(
        "CREATE TABLE scans (parcel text NOT NULL, hub int NOT NULL, at timestamptz NOT NULL)
             WITH (append_only = true, partition_by = 'parcel', event_time = 'at', retention = '8 hours');
         CREATE TABLE parcels (parcel text PRIMARY KEY, route int NOT NULL, weight int NOT NULL)",
    )
    .unwrap();
    rig.tick(rig.time().next(), &[parcels(0..PARCELS)]);
    for (name, query) in [
        ("loads", "SELECT hub, sum(weight) FROM scans JOIN parcels USING (parcel) GROUP BY 1"),
        ("strays", "SELECT * FROM scans s WHERE NOT EXISTS (SELECT FROM parcels WHERE parcel = s.parcel)"),
        ("visitors", "SELECT hub, count(DISTINCT parcel) FROM scans GROUP BY 1"),
        (
            "stock",
            "SELECT hub, sum(weight), max(at) FROM (SELECT DISTINCT ON (parcel) * FROM scans ORDER BY parcel, at DESC, hub) l
             JOIN parcels USING (parcel) GROUP BY 1",
        ),
    ] {
        rig.define(&format!("CREATE MATERIALIZED VIEW {name} AS {query}")).unwrap();
    }
    let mut minutes = 10..;
    let mut probes_of_a_round = |rig: &mut Rig| {
        let so_far = |rig: &mut Rig| rig.stats()[0].nodes.iter().map(|node| node.work[Work::KeysProbed]).sum::<u64>();
        let before = so_far(rig);
        rig.tick(rig.time().next(), &[scans(0..PARCELS, &format!("11:{}", minutes.next().unwrap()))]);
        so_far(rig) - before
    };
    for start in ["first", "second"] {
        // The first round after a start has the DISTINCT look its keys up, and count its groups.
        let [_, probes] = [(); 2].map(|()| probes_of_a_round(&mut rig));
        assert!(probes < u64::from(PARCELS) * 3 / 2, "{PARCELS} scans took {probes} probes after the {start} start");
        rig.checkpoint(0);
        rig.crash(0, None);
    }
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

/// Queries over Marrow's tables, with every kind of aggregate, ranking and join. When a route changes, no answer
/// changes by more rows if the route has more parcels.
const BY_REGION: [&str; 21] = [
    "SELECT region, count(*) FROM parcels GROUP BY 1",
    "SELECT region, hub_id, sum(weight_g), avg(parcel_id), sum(weight_g / 8.0) a, sum(weight_g::float8) b FROM parcels GROUP BY 1, 2",
    "SELECT region, min(scanned_at), max(parcel_id), bool_and(weight_g > 9) FROM parcels GROUP BY 1",
    "SELECT region, count(DISTINCT customer_id), sum(DISTINCT hub_id), max(parcel_id) FROM parcels GROUP BY 1",
    "SELECT kind, sum(planned_minutes), max(parcel_id) FILTER (WHERE kind = 'sorted'), max(region) a FROM parcels GROUP BY 1",
    "SELECT count(*) FILTER (WHERE hub_id = dest_hub), min(parcel_id) FROM parcels WHERE region <> 'alder'",
    "SELECT region, count(*) FROM parcels WHERE promised_at > now() GROUP BY 1",
    "SELECT DISTINCT region, service FROM parcels",
"SELECT region, count(DISTINCT parcel_id) FILTER (WHERE kind = 'sorted') FROM parcels GROUP BY 1",
"SELECT region, hub_id, count(DISTINCT s.parcel_id), count(*) AS scans
     FROM scans s JOIN manifests USING (parcel_id) JOIN routes USING (route_id) GROUP BY 1, 2",
    "SELECT DISTINCT ON (region) region, parcel_id FROM parcels ORDER BY region, parcel_id DESC",
    "SELECT parcel_id, region FROM parcels ORDER BY region, parcel_id LIMIT 5 OFFSET 2",
    "SELECT * FROM (SELECT region, parcel_id, rank() OVER (PARTITION BY region ORDER BY parcel_id) AS place FROM parcels) r
     WHERE place <= 3",
    "SELECT h.name, max(parcel_id) FROM parcels r JOIN hubs h ON h.hub_id = r.dest_hub GROUP BY 1",
    "SELECT r.region, h.name, max(parcel_id) FROM manifests m LEFT JOIN routes r USING (route_id)
     LEFT JOIN hubs h ON h.hub_id = r.dest_hub GROUP BY 1, 2",
    "SELECT region, sum(weight_g) FROM scans JOIN manifests USING (parcel_id) LEFT JOIN routes USING (route_id) GROUP BY 1",
    "SELECT region, max(m.parcel_id) FROM manifests m JOIN routes USING (route_id)
     WHERE NOT EXISTS (SELECT FROM scans s WHERE s.parcel_id = m.parcel_id AND kind = 'damaged') GROUP BY 1",
    "SELECT service, max(parcel_id) FROM manifests
     WHERE route_id IN (SELECT route_id FROM routes WHERE region = 'alder') GROUP BY 1",
    "SELECT service, max(parcel_id) FROM manifests m
     WHERE NOT EXISTS (SELECT FROM routes r WHERE r.route_id = m.route_id AND region = 'alder') GROUP BY 1",
    "SELECT parcel_id, kind FROM parcels",
    "SELECT route_id, count(*) FROM scans JOIN manifests USING (parcel_id) JOIN routes USING (route_id)
     WHERE region = 'alder' GROUP BY 1",
];

#[test]
fn a_route_that_moves_costs_marrow_the_same_with_a_hundred_times_the_parcels() {
    for hints in [true, false] {
        let schema = MarrowSchema { views: 140, hints, ..MarrowSchema::default() };
        let [few, many] =
            [300, 30_000].map(|parcels| updates_for_route_changes(&(schema.sql() + &schema.late_sql()), parcels));
        assert_eq!(few, many, "with hints = {hints}");
    }
}

#[test]
fn a_route_that_moves_costs_each_kind_of_query_the_same_with_a_hundred_times_the_parcels() {
    for hints in [true, false] {
        let marrow = MarrowSchema { hints, ..MarrowSchema::default() }.sql();
        let (tables, _) = marrow.split_once("CREATE MATERIALIZED VIEW").unwrap();
        let views =
            BY_REGION.iter().enumerate().map(|(at, query)| format!("CREATE MATERIALIZED VIEW v{at} AS {query};"));
        let script = format!("{tables} {}", views.format(""));
        let [few, many] = [300, 30_000].map(|parcels| updates_for_route_changes(&script, parcels));
        assert_eq!(few, many, "with hints = {hints}");
    }
}

#[test]
fn a_column_of_a_route_that_no_view_reads_is_not_stored_with_its_parcels() {
    let marrow = MarrowSchema::default().sql();
    let (tables, _) = marrow.split_once("CREATE MATERIALIZED VIEW").unwrap();
    let script = format!(
        "{tables} CREATE MATERIALIZED VIEW regions AS SELECT parcel_id, hub_id, kind, weight_g, region FROM parcels;
         CREATE MATERIALIZED VIEW destinations AS SELECT parcel_id, kind, service, promised_at, dest_hub FROM parcels;
         CREATE MATERIALIZED VIEW both_ends AS SELECT parcel_id, kind, created_at, origin_hub, dest_hub FROM parcels"
    );
    let [few, many] = [300, 30_000].map(|parcels| updates_for_route_changes(&script, parcels));
    assert_eq!(few[2], many[2]);
    assert!(many[0] > 30_000, "a view that lists each parcel's region changes with it");
}

/// Puts this many `parcels` on one route of Marrow's tables, and counts the updates when first the route's region
/// changes, then its destination, and then its planned minutes.
///
/// The parcels' other columns repeat every 30 rows, so that more parcels make no more groups.
fn updates_for_route_changes(script: &str, parcels: u32) -> [u64; 3] {
    let mut rig = Rig::start(Size::one_process(1), NOON);
    rig.define(script).unwrap();
    let route = |region: &str, destination: u32, minutes: u32| {
        batch("routes", 0..1, |_| ["0".into(), "0".into(), destination.to_string(), region.into(), minutes.to_string()])
    };
    let hubs = batch("hubs", 0..5, |hub| [hub.to_string(), format!("Hub {hub}"), "cedar".into()]);
    let manifests = batch("manifests", 0..parcels, |parcel| {
        let (service, promised_at) = [("overnight", "11:00"), ("express", "12:05")][parcel as usize % 2];
        let [created_at, promised_at] = ["10:00", promised_at].map(|time| format!("2027-01-01 {time}"));
        [
            parcel.to_string(),
            "0".into(),
            (parcel % 3).to_string(),
            service.into(),
            "26000".into(),
            created_at,
            promised_at,
        ]
    });
    let scans = batch("scans", 0..parcels, |parcel| {
        [parcel.to_string(), "7".into(), (parcel % 5).to_string(), "sorted".into(), "2027-01-01 11:30".into()]
    });
    rig.tick(NOON.next(), &[hubs, route("alder", 1, 60), manifests, scans]);
    [route("birch", 1, 60), route("birch", 2, 60), route("birch", 2, 90)].map(|change| updates_for(&mut rig, change))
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

fn batch<const N: usize>(table: &str, parcels: Range<u32>, row: impl Fn(u32) -> [String; N]) -> Batch {
    Batch { table: table.into(), op: Op::Upsert, rows: parcels.map(|parcel| row(parcel).map(Some).into()).collect() }
}
