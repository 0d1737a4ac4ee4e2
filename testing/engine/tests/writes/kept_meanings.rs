//! Views, rules and prepared statements keep their meanings, as PostgreSQL's do, while what they read is altered.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask, ask_in_order, server};
use crate::schemas::play;

/// Runs each line on DeltaFlow alone. What follows ` => ` is the rows or the SQLSTATE, and any other line must succeed.
fn expect(script: &str) {
    let server = server();
    let mut client = server.connect().unwrap();
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (sql, expected) = line.split_once(" => ").map_or((line, None), |(sql, rows)| (sql, Some(rows)));
        match (ask_in_order(&mut client, sql), expected) {
            (Ok(rows), _) if sql.starts_with("VERIFY") => assert_eq!(rows[0].split(',').nth(2), Some("0"), "{sql}"),
            (Ok(rows), Some(expected)) => assert_eq!(rows[..rows.len() - 1].join(" "), expected, "{sql}"),
            (reply, expected) => assert_eq!(reply.err().as_deref(), expected, "{sql}"),
        }
    }
}

const CLOSURES: &str = "
    CREATE TABLE parcels (code text, hub int, due int); CREATE TABLE closures (hub int, reopens int, due int)
    INSERT INTO parcels VALUES ('a', 1, 1), ('b', 1, 3), ('c', 2, 1); INSERT INTO closures VALUES (1, 2, 0), (1, 2, 7)";

#[test]
fn a_views_new_column_changes_none_of_its_readers() {
    let reads = "TABLE held\n TABLE joined\n TABLE once\n TABLE board\n TABLE whole";
    play(&format!(
        "{CLOSURES}
        CREATE VIEW closed AS SELECT hub, reopens FROM closures
        CREATE VIEW held AS SELECT code FROM parcels p WHERE EXISTS (SELECT FROM closed c WHERE c.hub = p.hub AND reopens > due)
        CREATE VIEW joined AS SELECT code, reopens FROM parcels NATURAL JOIN closed
        CREATE VIEW once AS SELECT count(*) FROM (SELECT DISTINCT * FROM closed) c
        CREATE VIEW board AS SELECT * FROM closed UNION SELECT 0, 0
        CREATE VIEW whole AS SELECT c::text FROM (TABLE closed) c
        CREATE OR REPLACE VIEW closed AS SELECT hub, reopens, due FROM closures
        {reads}
        ALTER VIEW closed RENAME reopens TO opens; ALTER VIEW closed RENAME due TO reopens; ALTER VIEW closed RENAME TO shut
        CREATE OR REPLACE VIEW shut AS SELECT hub, reopens + 2 AS opens, due AS reopens, 'x' AS code FROM closures
        {reads}"
    ));
}

#[test]
fn a_view_may_lose_or_move_a_column_unless_an_answer_depends_on_it() {
    for kind in ["VIEW", "MATERIALIZED VIEW"] {
        expect(&format!(
            "{CLOSURES}
            CREATE {kind} closed AS SELECT reopens, hub, due FROM closures ORDER BY -due
            CREATE MATERIALIZED VIEW stuck AS SELECT code FROM parcels WHERE hub IN (SELECT hub FROM closed)
            CREATE MATERIALIZED VIEW second AS WITH c (x, y) AS (SELECT * FROM closed) SELECT y FROM c
            CREATE VIEW dues AS SELECT due FROM closed
            CREATE VIEW once AS SELECT count(*) FROM (SELECT DISTINCT * FROM closed) c
            CREATE OR REPLACE {kind} closed AS SELECT hub, due FROM closures => 2BP01
            DROP VIEW once
            CREATE OR REPLACE {kind} closed AS SELECT due, hub FROM closures ORDER BY -due
            TABLE dues => 7 0
            CREATE OR REPLACE {kind} closed AS SELECT hub, due, 'x' AS reopens FROM closures
            TABLE second => 1 1
            VERIFY second
            DROP MATERIALIZED VIEW second
            CREATE OR REPLACE {kind} closed AS SELECT hub AS id, due FROM closures => 2BP01
            TABLE stuck => a b"
        ));
    }
}

#[test]
fn a_rule_follows_the_new_labels_of_an_enum() {
    play(
        "CREATE SCHEMA dev; SET search_path = dev; CREATE TYPE state AS ENUM ('moving', 'done')
        CREATE TABLE public.raw (note text, status text CHECK (raw.status::state IS NOT NULL), list text CHECK (list::state[] <> '{}'))
        CREATE TABLE public.open (id int, s state DEFAULT enum_first(NULL::state) CHECK (s <> enum_last(s)), CHECK (s = ANY (enum_range(s))))
        RESET search_path; CREATE TYPE state AS ENUM ('other')
        ALTER TABLE raw RENAME status TO stage; ALTER TABLE raw RENAME note TO status; ALTER TABLE raw RENAME TO scans
        ALTER TYPE dev.state ADD VALUE 'held'
        ALTER TYPE dev.state ADD VALUE 'booked' BEFORE 'moving'
        INSERT INTO scans VALUES ('x', 'held', '{booked}')
        !INSERT INTO scans VALUES ('held', 'other')
        INSERT INTO open VALUES (1, DEFAULT), (2, 'done') RETURNING s
        !INSERT INTO open VALUES (3, 'held')",
    );
}

#[test]
fn a_constant_of_an_enum_follows_its_labels_and_keeps_its_type() {
    expect(
        "CREATE TYPE state AS ENUM ('moving')
        CREATE MATERIALIZED VIEW valid AS VALUES (pg_input_is_valid('held', 'state'), TRY_CAST('held' AS state)::text)
        CREATE MATERIALIZED VIEW first AS VALUES (enum_first(NULL::state)::text)
        ALTER TYPE state ADD VALUE 'held'
        TABLE valid => t,held
        DROP TYPE state => 2BP01
        VERIFY valid
        VERIFY first",
    );
}

#[test]
fn the_json_of_a_whole_row_has_the_present_names_of_its_columns() {
    let reads =
        "TABLE docs\n TABLE origins\n TABLE of_view\n TABLE of_query\n SELECT to_jsonb(p) FROM parcels p (a, b)";
    play(&format!(
        "CREATE TABLE parcels (origin text, goal text, CHECK (to_jsonb(parcels) ->> 'origin' <> 'Hull'))
        INSERT INTO parcels VALUES ('York', 'Leeds')
        CREATE VIEW docs AS SELECT origin, to_jsonb(p) AS body FROM parcels p
        CREATE VIEW origins AS SELECT body ->> 'origin' FROM docs
        CREATE VIEW of_view AS SELECT jsonb_agg(d.* ORDER BY origin) FROM docs d
        CREATE VIEW of_query AS SELECT to_jsonb(p) FROM (SELECT * FROM parcels) p
        ALTER TABLE parcels RENAME origin TO x; ALTER TABLE parcels RENAME goal TO origin; ALTER TABLE parcels RENAME x TO goal
        {reads}
        INSERT INTO parcels VALUES ('Hull', 'York')
        !INSERT INTO parcels VALUES ('York', 'Hull')
        ALTER VIEW docs RENAME body TO content
        {reads}"
    ));
}

const SCANS: &str = "
    CREATE TABLE scans (hub int, at timestamptz NOT NULL) WITH (append_only = true, event_time = 'at', lateness = '9 hours')
    INSERT INTO scans VALUES (1, now() - interval '3 hours'); CREATE VIEW staged AS SELECT * FROM scans";
const WINDOWS: &str = "SELECT window_start, count(*) FROM TUMBLE(staged, at, '1 minute') GROUP BY 1, window_end";

#[test]
fn a_final_view_keeps_its_wait_until_it_is_itself_replaced() {
    expect(&format!(
        "{SCANS}
        CREATE MATERIALIZED VIEW final AS {WINDOWS} EMIT FINAL
        ALTER TABLE scans SET (lateness = '1 hour')
        ALTER TABLE scans SET (lateness = '1 minute')
        VERIFY final
        CREATE OR REPLACE VIEW staged AS SELECT * FROM scans
        SELECT count(*) FROM final => 0
        CREATE OR REPLACE MATERIALIZED VIEW final AS {WINDOWS} EMIT FINAL
        SELECT count(*) FROM final => 1
        VERIFY final"
    ));
}

#[test]
fn windows_over_a_plain_view_outlast_a_new_column() {
    expect(&format!(
        "{SCANS}
        CREATE MATERIALIZED VIEW final AS {WINDOWS} EMIT FINAL; CREATE MATERIALIZED VIEW recent AS {WINDOWS}
        CREATE SINK minutes FROM recent INTO ARCHIVE
        ALTER TABLE scans ADD COLUMN truck int
        ALTER TABLE scans ADD COLUMN door int
        VERIFY final
        CREATE OR REPLACE MATERIALIZED VIEW recent AS {WINDOWS}
        CREATE OR REPLACE VIEW staged AS SELECT truck, at FROM scans
        VERIFY final
        CREATE OR REPLACE VIEW staged AS SELECT at + interval '1 day' AS at FROM scans => 2BP01"
    ));
}

#[test]
fn an_archived_view_may_round_in_another_way() {
    let [old, new] = [1, 2].map(|scale| WINDOWS.replace("count(*)", &format!("round(avg(hub), {scale}) AS mean")));
    expect(&format!(
        "{SCANS}
        CREATE MATERIALIZED VIEW recent AS {old}; CREATE SINK minutes FROM recent INTO ARCHIVE
        CREATE OR REPLACE MATERIALIZED VIEW recent AS {new}
        SELECT mean FROM minutes => 1.00"
    ));
}

#[test]
fn a_definition_cannot_freeze_the_sessions_role_or_schema() {
    for name in ["current_user", "session_user", "current_role", "user", "current_schema", "current_schema()"] {
        expect(&format!(
            "CREATE TABLE t (who text DEFAULT {name}) => 0A000
            CREATE TABLE t (who text CHECK (who = {name})) => 0A000
            CREATE TABLE t AS SELECT {name} AS who
            ALTER TABLE t ALTER who SET DEFAULT upper({name}) => 0A000
            CREATE VIEW mine AS SELECT * FROM t WHERE who = {name} => 0A000
            CREATE MATERIALIZED VIEW mine AS SELECT * FROM t WHERE who = {name} => 0A000
            DELETE FROM t WHERE who = {name} RETURNING 1 => 1"
        ));
    }
}

#[test]
fn a_prepared_statement_fails_once_its_columns_have_other_names() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| {
        ask(client, "CREATE TABLE t (arrived int, lost int)").unwrap();
        let texts = ["SELECT * FROM t WHERE lost = $1", "INSERT INTO t VALUES ($1, 2) RETURNING *"];
        let statements = texts.map(|text| client.prepare(text).unwrap());
        ask(client, "DROP TABLE t; CREATE TABLE t (lost int, arrived int)").unwrap();
        let errors = statements.map(|statement| {
            let error = client.query(&statement, &[&1]).err()?;
            // JDBC and asyncpg look at the routine to tell that they should prepare the statement again.
            error.as_db_error().map(|it| (it.code().clone(), it.message().to_owned(), it.routine().map(String::from)))
        });
        (errors, ask(client, "TABLE t"))
    });
    assert_eq!(ours, theirs);
}

#[test]
fn a_whole_row_gains_later_columns_and_nothing_else_does() {
    let reads = "TABLE docs\n TABLE above\n TABLE complete\n TABLE padded\n TABLE grouped\n TABLE frozen\n TABLE of_view\n TABLE printed";
    play(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, CHECK (to_jsonb(t) ->> 'n' <> '13')); CREATE TABLE u (k int, n int)
        INSERT INTO t VALUES (1); INSERT INTO u VALUES (1, 5), (9, 6)
        CREATE VIEW docs AS SELECT *, to_jsonb(p) AS body, p::text AS line FROM t p (key)
        CREATE VIEW above AS SELECT body ->> 'n' FROM docs
        CREATE VIEW printed AS SELECT concat(t, '.'), format('%s', t) FROM t
        CREATE VIEW complete AS SELECT id FROM t WHERE t IS NOT NULL
        CREATE VIEW padded AS SELECT n, to_jsonb(t), t IS NULL AS is_missing FROM u LEFT JOIN t ON id = k
        CREATE VIEW grouped AS SELECT to_jsonb(t), count(*) FROM t GROUP BY id
        CREATE VIEW frozen AS SELECT ROW(t.*)::text AS line, to_jsonb(q) FROM t, (SELECT * FROM t) q
        CREATE VIEW base AS SELECT k FROM u; CREATE VIEW of_view AS SELECT *, to_jsonb(b) FROM base b
        ALTER TABLE t ADD n int; CREATE OR REPLACE VIEW base AS SELECT k, n FROM u
        INSERT INTO t VALUES (2, 20)
        !INSERT INTO t VALUES (3, 13)
        {reads}
        ALTER TABLE t ADD note text; ALTER TABLE t RENAME n TO m
        INSERT INTO t VALUES (3, 13, 'x')
        {reads}"
    ));
}

#[test]
fn no_column_is_added_beneath_a_comparison_of_whole_rows() {
    for definition in [
        "CREATE MATERIALIZED VIEW v AS SELECT a FROM t WHERE t = (1, 2)",
        "CREATE VIEW v AS SELECT t.a FROM t JOIN u ON t = u",
        "CREATE VIEW v AS SELECT a FROM t WHERE t IN (SELECT u FROM u)",
        "CREATE VIEW v AS SELECT t FROM t EXCEPT SELECT u FROM u",
        "CREATE VIEW passed AS SELECT t AS r FROM t; CREATE VIEW v AS SELECT 1 FROM passed WHERE r = (1, 2)",
    ] {
        expect(&format!(
            "CREATE TABLE t (a int, b int); CREATE TABLE u (a int, b int)
            {definition}
            ALTER TABLE t ADD c int => 2BP01"
        ));
    }
    expect(
        "CREATE TABLE t (a int, b int, CONSTRAINT odd CHECK (t <> (1, 2)))
        ALTER TABLE t ADD c int => 42P16
        ALTER TABLE t ADD c int, DROP CONSTRAINT odd
        CREATE MATERIALIZED VIEW docs AS SELECT to_jsonb(t) ->> 'd' FROM t
        ALTER TABLE t ADD d int; INSERT INTO t (d) VALUES (4)
        TABLE docs => 4
        VERIFY docs",
    );
    expect(
        "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2); CREATE VIEW base AS TABLE t
        CREATE VIEW passed AS SELECT base AS r FROM base; CREATE VIEW v AS SELECT 1 FROM passed WHERE r = (1, 2)
        CREATE OR REPLACE VIEW base AS SELECT a, b, 3 AS c FROM t => 2BP01
        CREATE OR REPLACE VIEW base AS SELECT a, b FROM t WHERE a > 0
        TABLE v => 1",
    );
}

#[test]
fn a_type_is_dropped_only_with_what_names_it() {
    play(
        "CREATE SCHEMA away; CREATE TYPE a AS ENUM ('x'); CREATE TYPE b AS ENUM ('x'); CREATE TYPE away.c AS ENUM ('x')
        CREATE TABLE t (s text CHECK (s::b = 'x'), d text DEFAULT 'x'::away.c::text)
        CREATE VIEW v AS SELECT s::a > 'x' AS is_later FROM t; CREATE VIEW w AS TABLE v
        !DROP TYPE a
        !DROP TYPE b
        !DROP TYPE away.c
        DROP TYPE a, b CASCADE; DROP SCHEMA away CASCADE
        !TABLE w
        INSERT INTO t (s) VALUES ('y') RETURNING d",
    );
}
