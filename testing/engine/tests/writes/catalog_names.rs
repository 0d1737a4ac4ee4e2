//! The system catalog lists indexes, types and cursors by the names that PostgreSQL's does.

use deltaflow_tests::postgres::Postgres;

use crate::pair::Pair;

#[test]
fn indexes_and_enums_are_named_within_their_schemas() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for step in [
        "CREATE SCHEMA ops; CREATE SCHEMA old; CREATE TYPE ops.kind AS ENUM ('a');
         CREATE TABLE ops.scans (hub int, kind ops.kind); CREATE INDEX by_hub ON ops.scans (hub); CREATE INDEX ON ops.scans (kind)",
        "ALTER TABLE ops.scans SET SCHEMA old; CREATE TABLE ops.scans (hub int); CREATE INDEX IF NOT EXISTS by_hub ON ops.scans (hub)",
        "SET search_path = ops; ALTER TABLE scans RENAME TO later",
    ] {
        assert!(pair.run(step));
        assert!(pair.run("SELECT schemaname, indexname, indexdef FROM pg_indexes WHERE schemaname IN ('ops', 'old')"));
        assert!(pair.run("SELECT typname, pg_type_is_visible(oid) FROM pg_type WHERE typname IN ('kind', '_kind', 'int4')"));
    }
    assert!(!pair.run("ALTER TABLE later SET SCHEMA old"));
    assert!(pair.run("DROP INDEX old.by_hub; ALTER TABLE later SET SCHEMA old; DROP INDEX old.by_hub"));
}

#[test]
fn pg_cursors_lists_the_open_cursors() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for step in ["BEGIN; DECLARE a CURSOR FOR SELECT 1; DECLARE b CURSOR WITH HOLD FOR SELECT 2", "COMMIT", "CLOSE b"] {
        assert!(pair.run(step) && pair.run("SELECT name, is_holdable FROM pg_catalog.pg_cursors"));
    }
}
