//! Compares with PostgreSQL what an ordinary schema needs: its types, defaults and constraints, schemas, and the
//! statements that rename, empty and copy tables.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask, server};

/// Runs each line on both sides. A line that begins with `!` must fail, and any other must succeed.
pub(crate) fn play(script: &str) {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let sql = line.trim_start_matches('!');
        assert_eq!(pair.run(sql), sql == line, "{line}");
    }
}

#[test]
fn columns_of_every_type_are_stored_grouped_and_joined() {
    play(
        r#"
        CREATE TYPE state AS ENUM ('new', 'sent', 'done')
        CREATE TABLE t (id uuid PRIMARY KEY, b bytea, j json, at time(0), c char(4), ts timestamp(3), s state, ss state[], tags varchar(3)[], ns numeric(4,1)[])
        INSERT INTO t VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\x00ff', '{"b": 1,  "a": [2]}', '08:00:00.5', 'ab', '2027-01-01 00:00:00.1235', 'done', '{sent,new}', '{a,"b c"}', '{1,2.25}')
        INSERT INTO t VALUES ('00000000000000000000000000000001', 'abc', '[]', '17:30', 'ab  ', '1999-01-01 00:00:00.1235', 'new', '{}', NULL, '{NULL}')
        !INSERT INTO t (id, s) VALUES ('00000000000000000000000000000002', 'lost')
        !INSERT INTO t (id, c) VALUES ('00000000000000000000000000000002', 'abcde')
        !INSERT INTO t (id, tags) VALUES ('00000000000000000000000000000002', '{abcd}')
        SELECT * FROM t
        SELECT c, c || '|', length(c), count(*), min(s), max(at), array_agg(s ORDER BY s DESC), array_agg(id ORDER BY id) FROM t GROUP BY c
        SELECT id FROM t WHERE c = 'ab ' AND at BETWEEN '08:00' AND '17:00' AND s > 'new' AND 'sent' = ANY (ss) AND c IN ('ab', 'abcdef')
        SELECT a.id, b.id FROM t a JOIN t b ON a.c = b.c::char(2) AND a.s < b.s AND a.ns <> b.ns
        CREATE VIEW plain AS SELECT id, s FROM t WHERE s <> 'done'
        ALTER TYPE state ADD VALUE 'held' BEFORE 'sent'
        !ALTER TYPE state ADD VALUE 'held'
        INSERT INTO t (id, s, ss) VALUES ('00000000000000000000000000000002', 'held', ARRAY['held'::state])
        SELECT string_agg(s::text, ',' ORDER BY s), enum_range(NULL::state) FROM t
        SELECT * FROM plain WHERE s = 'held'
        !DROP TYPE state
        SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0
        SELECT column_name, data_type, udt_schema, udt_name, character_maximum_length, datetime_precision FROM information_schema.columns WHERE table_name = 't'
        SELECT typname, typtype, enumlabel FROM pg_enum JOIN pg_type ON pg_type.oid = enumtypid
        "#,
    );
}

#[test]
fn defaults_and_constraints_apply_to_every_insert() {
    play(
        "
        CREATE TABLE t (id uuid DEFAULT gen_random_uuid() NOT NULL, n int DEFAULT 2 + 3 CHECK (n > 0), s text DEFAULT 'x'::text, at timestamptz DEFAULT now() + interval '1 day', CONSTRAINT short CHECK (length(s) < 3))
        INSERT INTO t DEFAULT VALUES
        INSERT INTO t (n, s) VALUES (DEFAULT, NULL), (1, DEFAULT)
        INSERT INTO t (n) SELECT 7 FROM generate_series(1, 50)
        INSERT INTO t (id) VALUES (gen_random_uuid()), (gen_random_uuid())
        !INSERT INTO t (n) VALUES (0)
        !UPDATE t SET s = 'long'
        UPDATE t SET n = DEFAULT WHERE n = 1
        ALTER TABLE t ALTER n SET DEFAULT 9, ALTER s DROP DEFAULT, DROP CONSTRAINT short
        INSERT INTO t (at) VALUES (DEFAULT)
        SELECT n, s, count(DISTINCT id), bool_and(at > now() + interval '23 hours'), max(substr(id::text, 15, 1)) FROM t GROUP BY n, s
        SELECT conname, contype FROM pg_constraint WHERE conrelid = 't'::regclass
        SELECT adnum FROM pg_attrdef WHERE adrelid = 't'::regclass
        CREATE VIEW total AS SELECT sum(n) FROM t
        !ALTER TABLE t ADD PRIMARY KEY (n)
        !ALTER TABLE t ADD CHECK (n < 7)
        !ALTER TABLE t ALTER s SET NOT NULL
        ALTER TABLE ONLY t ADD CONSTRAINT t_pkey PRIMARY KEY (id)
        INSERT INTO t SELECT * FROM t ON CONFLICT (id) DO NOTHING
        TABLE total
        ",
    );
}

#[test]
fn names_are_found_by_the_search_path_and_survive_renaming() {
    play(
        r#"
        CREATE SCHEMA dev
        !CREATE SCHEMA dev
        !CREATE TABLE nowhere.t (a int)
        CREATE TABLE t (a int, b text)
        CREATE TABLE "dev.t" (other int)
        INSERT INTO t VALUES (1, 'x'), (1, 'x'), (2, 'y')
        SET search_path = dev, public
        CREATE TABLE t AS SELECT a * 10 AS a, b FROM t
        CREATE VIEW v AS SELECT t.a, p.b FROM t JOIN public.t p ON p.a * 10 = t.a
        CREATE VIEW w AS SELECT sum(a) FROM v
        SELECT current_schema(), current_schemas(true), 't'::regclass::text, 'public.t'::regclass::text
        RESET search_path
        COMMENT ON TABLE dev.t IS 'tens'
        COMMENT ON COLUMN dev.t.a IS 'ten times'
        ALTER TABLE dev.t RENAME TO tens
        ALTER TABLE dev.tens RENAME a TO ten
        ALTER VIEW dev.v RENAME TO joined
        !TABLE dev.t
        !ALTER TABLE dev.tens RENAME TO w
        INSERT INTO dev.tens (ten) VALUES (20)
        TABLE dev.w
        SELECT obj_description('dev.tens'::regclass, 'pg_class'), col_description('dev.tens'::regclass, 1)
        CREATE OR REPLACE VIEW dev.joined AS SELECT ten AS a, b FROM dev.tens
        TABLE dev.w
        SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema IN ('dev', 'public')
        ALTER TABLE dev.tens SET SCHEMA public
        !DROP SCHEMA dev
        DROP SCHEMA dev CASCADE
        TABLE tens
        "#,
    );
}

#[test]
fn a_table_is_emptied_or_swapped_within_a_transaction() {
    play(
        "
        CREATE TABLE t (a int PRIMARY KEY)
        CREATE VIEW v AS SELECT count(*) FROM t
        INSERT INTO t VALUES (1), (2)
        BEGIN; INSERT INTO t VALUES (3); TRUNCATE t; INSERT INTO t VALUES (4); TABLE v; ROLLBACK
        TABLE v
        BEGIN; INSERT INTO t VALUES (3); TRUNCATE t; INSERT INTO t VALUES (4); COMMIT
        TABLE v
        BEGIN; CREATE TABLE next AS (SELECT a + 1 AS a FROM t); ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t; UPDATE old SET a = 9; TABLE t; COMMIT
        SELECT * FROM t, old, v
        ",
    );
}

#[test]
fn a_materialized_view_follows_its_table_through_every_change() {
    let server = server();
    let ours = &mut server.connect().unwrap();
    let mut step = |sql: &str| ask(ours, sql).unwrap_or_else(|state| panic!("{sql}: {state}")).join(" ");
    step("CREATE TYPE state AS ENUM ('new'); CREATE TABLE t (s state, a int)");
    step("CREATE MATERIALIZED VIEW m AS SELECT s, sum(a) AS total FROM t GROUP BY s; INSERT INTO t VALUES ('new', 1)");
    step("ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME a TO b; ALTER MATERIALIZED VIEW m RENAME TO n");
    step("ALTER TYPE state ADD VALUE 'old'");
    step("INSERT INTO u (s, b) VALUES ('old', 2), ('new', 3); REFRESH MATERIALIZED VIEW n");
    assert_eq!(step("TABLE n"), "new,4 old,2 ~2");
    assert_eq!(step("SELECT total FROM n WHERE s = 'old'"), "2 ~1");
    step("TRUNCATE u; INSERT INTO u VALUES ('old', 5)");
    assert_eq!(step("TABLE n"), "old,5 ~1");
    step("ALTER TABLE u ADD PRIMARY KEY (s)");
    step("INSERT INTO u VALUES ('old', 6)");
    assert_eq!(step("TABLE n"), "old,6 ~1");
}

#[test]
fn uncommitted_rows_do_not_go_into_the_wrong_columns_of_a_table_that_takes_the_name() {
    let server = server();
    let [ours, theirs] = &mut [(); 2].map(|()| server.connect().unwrap());
    ask(theirs, "CREATE TABLE t (a int, b int); CREATE TABLE next (b int, a int)").unwrap();
    ask(ours, "BEGIN; INSERT INTO t (a, b) VALUES (1, 2)").unwrap();
    ask(theirs, "ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t").unwrap();
    assert_eq!(ask(ours, "SELECT a, b FROM t").unwrap_err(), "40001");
    ask(ours, "COMMIT").unwrap();
    assert_eq!(ask(theirs, "SELECT a, b FROM t").unwrap(), ["~0"]);
}
