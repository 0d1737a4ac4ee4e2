//! Whatever figures a view is planned from, its deadlines are swept for and not stored.

use deltaflow_ir::TableStatistics;
use itertools::iproduct;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE routes (route int PRIMARY KEY, region text NOT NULL) WITH (replicated = true);
    CREATE TABLE manifests (parcel bigint PRIMARY KEY, route int NOT NULL, customer int NOT NULL, booked timestamptz NOT NULL,
        due timestamptz NOT NULL) WITH (event_time = 'booked', retention = '9 hours');
    CREATE TABLE scans (parcel bigint NOT NULL, kind text NOT NULL, at timestamptz NOT NULL)
        WITH (append_only = true, partition_by = 'parcel', event_time = 'at', retention = '8 hours');
    CREATE VIEW latest AS SELECT DISTINCT ON (parcel) * FROM scans ORDER BY parcel, at DESC, kind;
    CREATE VIEW parcels AS SELECT * FROM latest JOIN manifests USING (parcel) JOIN routes USING (route)";

/// With these beside it, a view may find the joins of all rows built already.
const NEIGHBOURS: [&str; 3] = [
    "CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM routes",
    "CREATE MATERIALIZED VIEW other AS SELECT route, kind, count(*) FROM parcels GROUP BY 1, 2",
    "CREATE MATERIALIZED VIEW other AS SELECT * FROM parcels",
];

const QUERIES: [&str; 4] = [
    "SELECT customer, count(*) FROM parcels WHERE due < now() AND kind <> 'delivered' GROUP BY 1",
    "SELECT parcel, region FROM parcels WHERE due < now() AND kind <> 'delivered'",
    "SELECT region, count(*) FROM parcels WHERE due > now() AND due - interval '10 minutes' <= now() GROUP BY 1",
    "SELECT parcel FROM manifests m WHERE due < now() AND NOT EXISTS (SELECT FROM latest l WHERE l.parcel = m.parcel)",
];

#[test]
fn a_plan_that_is_made_from_other_figures_keeps_its_sweep() {
    let mut filters_above_joins = 0;
    for (neighbour, manifests, scans_per_manifest, is_busy) in
        iproduct!(NEIGHBOURS, [0, 1_000_000, 40_000_000], [0, 1, 12], [false, true])
    {
        let mut database = Database::with(&format!("{SCHEMA}; {neighbour}"));
        let scans = manifests * scans_per_manifest;
        for (name, rows, changes_per_minute, distinct) in [
            ("routes", 12_000, 0, vec![12_000, 8]),
            ("manifests", manifests, if is_busy { 20_000_000 } else { 0 }, vec![manifests, 12_000, 50_000]),
            ("scans", scans, scans.min(10_000_000), vec![manifests, 7]),
        ] {
            let id = database.catalog.get(name).and_then(|item| item.as_table()).unwrap().id;
            database.measured.insert(id, TableStatistics { rows, changes_per_minute, distinct, shares: Vec::new() });
        }
        for query in QUERIES {
            let plan = database.explain(&format!("EXPLAIN {query}")).unwrap();
            let mut filters = plan.lines().filter(|line| line.contains("Temporal filter"));
            assert!(filters.all(|line| line.contains("due soonest")), "{:?}\n{plan}", database.measured);
            filters_above_joins +=
                usize::from(plan.split_once("Temporal").unwrap().1.lines().nth(2).unwrap().contains("oin"));
        }
    }
    assert!(filters_above_joins > 0);
}
