//! When running views are planned again, and what other statements do to a replanning that is under way.

use deltaflow_catalog::{CatalogChange, Edit, Item};
use deltaflow_ir::TableStatistics;
use deltaflow_plan::{Planner, propose_replan};

use crate::database::Database;

const SCHEMA: &str = "CREATE TABLE a (x int); CREATE TABLE b (x int, y int); CREATE TABLE c (y int)";
const VIEWS: &str = "CREATE MATERIALIZED VIEW v AS SELECT x, y FROM a JOIN b USING (x) JOIN c USING (y);
    CREATE VIEW plain AS SELECT x FROM v; CREATE MATERIALIZED VIEW reader AS SELECT max(x) FROM plain";
/// The distinct counts of `x` and `y` under which the join by `x` multiplies rows, and those under which the other does.
const FEW_X: [u64; 2] = [10, 100_000];
const FEW_Y: [u64; 2] = [100_000, 10];

/// Measures 100,000 rows in each table, except that the one which is joined by the column with many values has 10.
fn measure(database: &mut Database, [x, y]: [u64; 2]) {
    let tables = [("a", vec![x], y), ("b", vec![x, y], 100_000), ("c", vec![y], x)];
    let figures = tables.map(|(name, distinct, rows)| {
        let table = database.catalog.get(name).and_then(Item::as_table).unwrap().id;
        (table, TableStatistics { rows, changes_per_minute: 0, distinct, shares: Vec::new() })
    });
    database.measured = figures.into();
}

fn commit(database: &mut Database, edits: Vec<Edit>) {
    database.catalog.apply(&CatalogChange { version: database.catalog.version(), edits }).unwrap();
    database.planner.follow(&database.catalog);
    let mut restarted = Planner::default();
    restarted.follow(&database.catalog);
    assert!(restarted.graph() == database.planner.graph(), "a planner that starts now has other plans");
}

/// Begins a replanning if one is proposed, and says whether one was.
fn begin(database: &mut Database) -> bool {
    let edits = propose_replan(&database.catalog, &database.measured);
    commit(database, edits);
    !database.catalog.replanning().is_empty()
}

/// A database whose views were created on empty tables, and are now being planned again.
fn replanning() -> Database {
    let mut database = Database::with(&format!("{SCHEMA}; {VIEWS}"));
    measure(&mut database, FEW_X);
    assert!(begin(&mut database));
    database
}

#[test]
fn a_plan_that_suits_the_measurements_is_kept() {
    let mut database = Database::with(&format!("{SCHEMA}; {VIEWS}"));
    measure(&mut database, FEW_Y);
    assert!(!begin(&mut database));
}

#[test]
fn two_plans_never_take_turns() {
    let mut database = replanning();
    assert!(propose_replan(&database.catalog, &database.measured).is_empty(), "one replanning runs at a time");
    commit(&mut database, vec![Edit::FinishReplan]);
    for figures in [FEW_X, FEW_Y, FEW_X] {
        measure(&mut database, figures);
        assert!(!begin(&mut database));
    }
}

#[test]
fn the_switch_starts_no_node_and_leaves_the_views_as_they_were_defined() {
    let mut database = replanning();
    let running = database.planner.graph().clone();
    commit(&mut database, vec![Edit::FinishReplan]);
    assert!(database.planner.graph().iter().all(|(node, _)| running.contains(node)));
    assert_eq!(Vec::from_iter(database.catalog.items().map(Item::name)), ["a", "b", "c", "v", "plain", "reader"]);
    assert!(database.define("DROP MATERIALIZED VIEW v").is_err());
    database.define("CREATE MATERIALIZED VIEW later AS SELECT x FROM plain; DROP TABLE a CASCADE").unwrap();
}

#[test]
fn a_statement_that_concerns_the_views_cancels_their_replanning() {
    for statement in [
        "DROP MATERIALIZED VIEW reader",
        "DROP TABLE a CASCADE",
        "DROP MATERIALIZED VIEW v CASCADE; DROP TABLE a",
        "CREATE VIEW later AS SELECT x FROM plain",
        "CREATE OR REPLACE VIEW plain AS SELECT y AS x FROM v",
        "ALTER MATERIALIZED VIEW reader SUSPEND",
        "ALTER MATERIALIZED VIEW v REPLAN",
    ] {
        let mut database = replanning();
        database.define(statement).unwrap();
        assert!(database.catalog.replanning().is_empty(), "{statement}");
        assert!(database.catalog.materialized_views().all(|view| !view.is_shadow()), "{statement}");
    }

    let mut database = replanning();
    database.define("ALTER TABLE a ADD COLUMN z int; CREATE MATERIALIZED VIEW other AS SELECT z FROM a").unwrap();
    assert_eq!(database.catalog.replanning().len(), 3);
    commit(&mut database, vec![Edit::FinishReplan]);
}

#[test]
fn a_somewhat_cheaper_plan_is_chosen_only_if_the_usual_one_is_not_running() {
    let view =
        |name: &str| format!("CREATE MATERIALIZED VIEW {name} AS SELECT x, y FROM a JOIN b USING (x) JOIN c USING (y)");
    let adopts_measurements = |older_views: &str| {
        let mut database = Database::with(&format!("{SCHEMA}; {older_views}"));
        let tables = [("a", 300_000, vec![100_000]), ("b", 100_000, vec![100_000; 2]), ("c", 10_000, vec![10_000])];
        for (name, rows, distinct) in tables {
            let table = database.catalog.get(name).and_then(Item::as_table).unwrap().id;
            database
                .measured
                .insert(table, TableStatistics { rows, changes_per_minute: 0, distinct, shares: Vec::new() });
        }
        database.define(&view("new")).unwrap();
        !database.catalog.choices().last().unwrap().statistics.is_empty()
    };
    assert!(adopts_measurements(""));
    assert!(!adopts_measurements(&view("old")));
}

#[test]
fn a_join_that_three_views_share_is_replaced_for_all_of_them() {
    let query = "SELECT a.id + $ FROM s a JOIN s b ON a.truck = b.truck JOIN p ON a.v = p.src AND b.v = p.dst";
    let mut database =
        Database::with("CREATE TABLE s (id int PRIMARY KEY, truck int, v int); CREATE TABLE p (src int, dst int)");
    let views = ["1", "2", "3"].map(|n| format!("CREATE MATERIALIZED VIEW v{n} AS {}", query.replace('$', n)));
    database.define(&views.join(";")).unwrap();
    for (name, distinct) in [("s", vec![200_000, 100, 200_000]), ("p", vec![200_000; 2])] {
        let table = database.catalog.get(name).and_then(Item::as_table).unwrap().id;
        database
            .measured
            .insert(table, TableStatistics { rows: 200_000, changes_per_minute: 0, distinct, shares: Vec::new() });
    }
    let mut replanned = 0;
    while begin(&mut database) {
        replanned += database.catalog.replanning().len();
        commit(&mut database, vec![Edit::FinishReplan]);
    }
    assert_eq!(replanned, 3);
}

#[test]
fn a_self_join_stops_copying_its_common_side_once_that_is_known() {
    const STREAM: &str = "CREATE TABLE s (id text NOT NULL, kind int NOT NULL, at timestamptz NOT NULL)
        WITH (append_only = true, partition_by = 'id', event_time = 'at', retention = '8 hours')";
    const JOIN: &str =
        "SELECT d.id FROM s d JOIN s e ON e.id = d.id AND e.at > d.at WHERE d.kind = 0 AND e.kind IN (1, 7)";
    // The rows of the stream, the shares of the kinds 0 and 1 in a million, and the only kind that is then copied.
    let cases = [
        (9_000_000, [2000, 100_000], Some("kind = 0")),
        (9_000_000, [100_000, 2000], Some("kind IN")),
        (9_000_000, [20_000, 100_000], None),
        (90_000_000, [10, 10_000], None),
        (900_000, [2000, 100_000], None),
    ];
    let measure = |database: &mut Database, rows, shares: [u32; 2]| {
        let mut hashes = [TableStatistics::SEED; 2];
        deltaflow_model::Column::from(vec![0, 1]).mix_into(&mut hashes);
        let shares = vec![[].into(), hashes.map(TableStatistics::fingerprint).into_iter().zip(shares).collect()];
        let table = database.catalog.get("s").and_then(Item::as_table).unwrap().id;
        let distinct = vec![rows / 12, 8, rows];
        database.measured = [(table, TableStatistics { rows, changes_per_minute: rows, distinct, shares })].into();
    };
    for (rows, shares, copied) in cases {
        let mut database = Database::with(&format!("{STREAM}; CREATE MATERIALIZED VIEW v AS {JOIN}"));
        measure(&mut database, rows, shares);
        assert_eq!(begin(&mut database), copied.is_some(), "{rows} rows and {shares:?}");
        let Some(copied) = copied else { continue };
        commit(&mut database, vec![Edit::FinishReplan]);
        let plan = database.explain("EXPLAIN v").unwrap();
        let copies = Vec::from_iter(plan.split("Arrange").skip(1).map(|rest| rest.lines().nth(1).unwrap()));
        assert!(matches!(copies[..], [only] if only.contains(copied)), "{plan}");
        assert!(deltaflow_plan::recorded_statistics(&database.catalog).is_empty(), "no other view's plan changes");
        for shares in [shares, [shares[1], shares[0]]] {
            measure(&mut database, rows, shares);
            assert!(!begin(&mut database));
        }
    }
}
