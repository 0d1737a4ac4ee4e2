//! Which key a stream without `partition_by` is given, and what a query of one key reads if it has been given none.

use deltaflow_catalog::Edit;
use deltaflow_ir::Node;
use deltaflow_model::CommitTime;
use deltaflow_plan::choose_stream_keys;
use deltaflow_sql::{Statement, parse};

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE scans (hub int NOT NULL, parcel int NOT NULL) WITH (append_only = true);
    CREATE TABLE hubs (hub int PRIMARY KEY, city text NOT NULL);
    CREATE TABLE manifests (parcel int PRIMARY KEY, at timestamptz NOT NULL) WITH (event_time = 'at', retention = '1 day')";
const JOINED: &str = "CREATE MATERIALIZED VIEW v AS SELECT hub, parcel FROM scans JOIN manifests USING (parcel)";

/// The keys that the views of `script` give to streams that are all empty.
fn keys(database: &Database, script: &str) -> Vec<Vec<usize>> {
    let mut draft = database.catalog.clone();
    for statement in parse(script).unwrap() {
        let Ok(Statement::Define { edits, .. }) = statement.bind(&draft, &[], CommitTime(0)) else {
            panic!("{script}")
        };
        edits.iter().for_each(|edit| draft.edit(edit).unwrap());
    }
    let edits = choose_stream_keys(&draft, &database.catalog, &Default::default(), |_| true);
    let key = |edit| if let Edit::Revise(table) = edit { table.partition_by.clone() } else { panic!("{edit:?}") };
    edits.into_iter().map(key).collect()
}

#[test]
fn a_stream_gets_the_key_by_which_it_is_joined_with_a_large_table() {
    assert_eq!(keys(&Database::with(SCHEMA), JOINED), [[1]]);
    assert_eq!(keys(&Database::default(), &format!("{SCHEMA}; {JOINED}")), [[1]]);
}

#[test]
fn it_gets_none_that_may_be_uneven_or_that_only_a_few_rows_need() {
    for query in [
        "SELECT city, parcel FROM scans JOIN hubs USING (hub)",
        "SELECT parcel, n FROM scans JOIN (SELECT hub, count(*) AS n FROM scans GROUP BY hub) busy USING (hub)",
        "SELECT DISTINCT ON (hub) * FROM scans JOIN hubs USING (hub) ORDER BY hub, parcel",
        "SELECT parcel FROM scans JOIN manifests USING (parcel) WHERE hub = 7",
    ] {
        let keys = keys(&Database::with(SCHEMA), &format!("CREATE MATERIALIZED VIEW v AS {query}"));
        assert!(keys.is_empty(), "{query} gives the key {keys:?}");
    }
}

#[test]
fn it_gets_none_once_something_relies_on_where_its_rows_are() {
    for reader in ["CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans", "CREATE INDEX ON scans (hub)"] {
        assert!(keys(&Database::with(&format!("{SCHEMA}; {reader}")), JOINED).is_empty(), "{reader}");
    }
}

#[test]
fn a_query_of_one_key_reads_the_copy_that_a_join_keeps() {
    let database = Database::with(&format!("{SCHEMA}; {JOINED}"));
    let reads_copy = |query: &str| {
        let bound = parse(&format!("EXPLAIN {query}")).unwrap()[0].bind(&database.catalog, &[], CommitTime(0));
        let Ok(Statement::Explain { relation, .. }) = bound else { panic!("{query}") };
        let (graph, _) = database.planner.query(&relation, Some(CommitTime(0)), Default::default()).unwrap();
        let is_running = |id| database.planner.graph().contains(id);
        graph.iter().any(|(_, node)| matches!(node, &Node::Join { right, .. } if is_running(right)))
    };
    assert!(reads_copy("SELECT sum(hub) FROM scans WHERE parcel = 7"));
    assert!(!reads_copy("SELECT sum(parcel) FROM scans WHERE hub = 7"));
}
