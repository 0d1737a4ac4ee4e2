//! Reads by key or range: which queries are lookups, prepared statements, stale reads, and pages over HTTP.

use std::cell::Cell;

use serde_json::{Value, json};
use tokio_postgres::NoTls;

use crate::client::{Client, Engine};

const SCHEMA: &str = "
    CREATE TABLE routes (route int PRIMARY KEY, region text) WITH (replicated = true);
    CREATE TABLE parcels (parcel bigint PRIMARY KEY, route int, note text);
    CREATE TABLE scans (parcel bigint NOT NULL, hub int, at timestamptz NOT NULL)
      WITH (append_only = true, partition_by = 'parcel', event_time = 'at', retention = '1 day');
    CREATE VIEW latest AS SELECT DISTINCT ON (parcel) * FROM scans ORDER BY parcel, at DESC;
    CREATE MATERIALIZED VIEW status AS
      SELECT count(*) AS scans, max(hub) AS hub, parcel FROM scans GROUP BY parcel ORDER BY hub DESC;
    INSERT INTO routes SELECT g, 'r' || g FROM generate_series(0, 9) g;
    INSERT INTO parcels SELECT g, g % 10, 'n' || g % 7 FROM generate_series(0, 999) g;
    INSERT INTO scans SELECT g % 1000, nullif(g % 97, 0), now() - g * interval '1 s' FROM generate_series(0, 2999) g";

/// How many reads have run as dataflows.
async fn dataflows(client: &Client) -> u64 {
    let metrics = client.get("/metrics").await.text;
    metrics.lines().find_map(|line| line.strip_prefix("deltaflow_queries_total ")).unwrap().parse().unwrap()
}

async fn connect(engine: &Engine, user: &str, password: &str) -> tokio_postgres::Client {
    let config = format!("host=127.0.0.1 port={} user={user} password='{password}'", engine.server.pg.port());
    let (client, connection) = tokio_postgres::connect(&config, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// All the rows of a read, a page of `limit` at a time. `between` runs before each page but the first.
async fn pages(client: &Client, path: &str, limit: usize, between: impl AsyncFn(usize)) -> Vec<Value> {
    let mut rows = Vec::new();
    let mut cursor = String::new();
    loop {
        let mut page = client.get(&format!("{path}&limit={limit}{cursor}")).await.expect(200);
        let listed = page["rows"].as_array_mut().unwrap();
        let is_full = listed.len() == limit;
        rows.append(listed);
        let Some(next) = page["next"].as_str() else { return rows };
        assert!(is_full, "only the last page of {path} is short");
        cursor = format!("&cursor={next}");
        between(rows.len()).await;
    }
}

#[tokio::test]
async fn reads_and_writes_by_key_start_no_dataflow() {
    let engine = Engine::with(SCHEMA).await;
    engine.sql("CREATE INDEX by_note ON parcels (note, route); CREATE INDEX ON status (scans)").await.expect(200);
    let before = dataflows(&engine).await;
    for (statement, rows) in [
        ("SELECT route FROM parcels WHERE parcel = 17", json!([[7]])),
        ("SELECT count(*) FROM parcels WHERE parcel BETWEEN 10 AND 19", json!([[10]])),
        ("SELECT hub FROM scans WHERE parcel = 5 ORDER BY at", json!([[65], [35], [5]])),
        ("SELECT * FROM status WHERE parcel IN (5, 1000)", json!([[3, 65, 5]])),
        ("SELECT hub FROM status WHERE hub IS NOT NULL LIMIT 1", json!([[96]])),
        ("SELECT count(*) FROM status WHERE scans = 3", json!([[1000]])),
        (
            "SELECT parcel FROM parcels WHERE note = 'n3' AND route = 3 ORDER BY parcel DESC LIMIT 2",
            json!([[983], [913]]),
        ),
        (
            "SELECT hub, region FROM latest JOIN parcels USING (parcel) JOIN routes USING (route) WHERE parcel = 12",
            json!([[12, "r2"]]),
        ),
        ("UPDATE parcels SET route = route + 1 WHERE parcel = 1 RETURNING route", json!([[2]])),
        ("DELETE FROM parcels WHERE parcel = 2 RETURNING note", json!([["n2"]])),
        (
            "INSERT INTO parcels VALUES (2, 0), (3, 5) ON CONFLICT (parcel)
             DO UPDATE SET route = parcels.route + excluded.route RETURNING route",
            json!([[0], [8]]),
        ),
        (
            "BEGIN; DELETE FROM parcels WHERE parcel = 4; UPDATE parcels SET note = 'x' WHERE parcel IN (4, 5); COMMIT;
             SELECT parcel, note FROM parcels WHERE parcel IN (4, 5)",
            json!([[5, "x"]]),
        ),
    ] {
        assert_eq!(engine.rows(statement).await, rows, "{statement}");
        assert_eq!(dataflows(&engine).await, before, "{statement}");
    }

    // Without its index, a query has the same answer from a dataflow.
    engine.sql("DROP INDEX by_note").await.expect(200);
    assert_eq!(engine.rows("SELECT parcel FROM parcels WHERE note = 'x'").await, json!([[5]]));
    assert_eq!(dataflows(&engine).await, before + 1);
}

#[tokio::test]
async fn a_lookup_that_touches_too_many_rows_runs_as_a_dataflow() {
    let engine =
        Engine::with("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100000)").await;
    let before = dataflows(&engine).await;
    assert_eq!(engine.rows("SELECT count(*) FROM t WHERE k > 10").await, json!([[99_990]]));
    let sparse = "SELECT k FROM t WHERE k % 90000 = 0 ORDER BY k LIMIT 1";
    assert_eq!(engine.rows(sparse).await, json!([[90_000]]));
    assert_eq!(dataflows(&engine).await, before + 2);
}

#[tokio::test]
async fn a_prepared_lookup_follows_the_catalog_and_the_grants() {
    let engine = Engine::with_token(Some("sesame")).await;
    let admin = engine.bearing("sesame");
    admin.sql(SCHEMA).await.expect(200);
    let grant = "CREATE ROLE app LOGIN; GRANT SELECT ON status TO app; CREATE TOKEN app FOR ROLE app";
    let token = admin.rows(grant).await[0][1].as_str().unwrap().to_owned();
    let client = connect(&engine, "app", &token).await;
    let statement = client.prepare("SELECT scans + $2 FROM status WHERE parcel = $1").await.unwrap();
    let scans = async |parcel: i64| {
        client.query_opt(&statement, &[&parcel, &10_i64]).await.map(|row| row.map(|row| row.get::<_, i64>(0)))
    };
    for parcel in [0, 1, 999, 1000] {
        assert_eq!(scans(parcel).await.unwrap(), (parcel < 1000).then_some(13));
    }
    admin.sql("INSERT INTO scans VALUES (1, 1, now())").await.expect(200);
    assert_eq!(scans(1).await.unwrap(), Some(14));
    let replace =
        "CREATE OR REPLACE MATERIALIZED VIEW status AS SELECT parcel, -count(*) AS scans FROM scans GROUP BY 1";
    admin.sql(replace).await.expect(200);
    assert_eq!(scans(1).await.unwrap(), Some(6));
    admin.sql("REVOKE SELECT ON status FROM app").await.expect(200);
    scans(1).await.unwrap_err();
}

#[tokio::test]
async fn a_cursor_gives_no_more_rows_once_its_grant_is_revoked() {
    let engine = Engine::with_token(Some("sesame")).await;
    let admin = engine.bearing("sesame");
    admin.sql(SCHEMA).await.expect(200);
    let token = admin.rows("CREATE ROLE app LOGIN; CREATE TOKEN app FOR ROLE app").await[0][1].clone();
    let mut client = connect(&engine, "app", token.as_str().unwrap()).await;
    let run = async |sql: &str| drop(admin.sql(sql).await.expect(200));
    let code = |error: tokio_postgres::Error| error.code().unwrap().code().to_owned();

    run("GRANT SELECT ON status, routes TO app").await;
    client.batch_execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM status").await.unwrap();
    run("REVOKE SELECT ON routes FROM app; ALTER MATERIALIZED VIEW status RENAME TO state").await;
    assert_eq!(client.query("FETCH 2 FROM c", &[]).await.unwrap().len(), 2);
    run("REVOKE SELECT ON state FROM app").await;
    assert_eq!(code(client.query("FETCH 2 FROM c", &[]).await.unwrap_err()), "42501");

    // A prepared lookup keeps its plan from its second run on.
    run("GRANT SELECT ON scans TO app").await;
    let lookup = client.prepare("SELECT hub FROM scans WHERE parcel = $1").await.unwrap();
    for _ in 0..3 {
        let transaction = client.transaction().await.unwrap();
        let portal = transaction.bind(&lookup, &[&1_i64]).await.unwrap();
        assert_eq!(transaction.query_portal(&portal, 1).await.unwrap().len(), 1);
        run("REVOKE SELECT ON scans FROM app").await;
        assert_eq!(code(transaction.query_portal(&portal, 1).await.unwrap_err()), "42501");
        run("GRANT SELECT ON scans TO app").await;
    }
}

#[tokio::test]
async fn a_stale_read_sees_its_own_sessions_writes_and_never_goes_back() {
    let engine = Engine::with(SCHEMA).await;
    let client = connect(&engine, "deltaflow", "").await;
    client.batch_execute("SET max_staleness = '2 min'").await.unwrap_err();
    client.batch_execute("SET max_staleness = '30 s'").await.unwrap();
    let of_view = client.prepare("SELECT scans FROM status WHERE parcel = $1").await.unwrap();
    let of_table = client.prepare("SELECT count(*) FROM scans WHERE parcel = $1").await.unwrap();
    for written in 4..24_i64 {
        client.batch_execute("INSERT INTO scans VALUES (1, 1, now())").await.unwrap();
        let statement = if written % 2 == 0 { &of_view } else { &of_table };
        assert_eq!(client.query_one(statement, &[&1_i64]).await.unwrap().get::<_, i64>(0), written);

        // Over HTTP, the client itself says what it has seen.
        let stamp = engine.sql("INSERT INTO scans VALUES (2, 1, now())").await.time();
        let read =
            engine.get(&format!("/v1/views/status?where.parcel=eq.2&max_staleness=30s&not_before={stamp}")).await;
        assert_eq!(read.expect(200)["rows"][0][0], written);
    }
    engine.get("/v1/views/status?max_staleness=1s&not_before=9999999999999").await.fails(400, "bad_request");
}

#[tokio::test]
async fn pages_add_up_to_the_whole_read() {
    let engine = Engine::with(SCHEMA).await;
    let more = "
        CREATE MATERIALIZED VIEW hubs AS SELECT hub % 5 AS hub FROM scans WHERE parcel < 200;
        CREATE MATERIALIZED VIEW secret_order AS SELECT note FROM parcels WHERE parcel < 300 ORDER BY -parcel;
        CREATE MATERIALIZED VIEW wide AS
          SELECT route, CASE WHEN parcel % 3 = 0 THEN repeat('x', 3000) ELSE '' END || note AS text
          FROM parcels WHERE parcel < 150";
    engine.sql(more).await.expect(200);
    let before = dataflows(&engine).await;
    for (path, query) in [
        ("/v1/views/status?", "SELECT * FROM status"),
        ("/v1/views/hubs?", "SELECT * FROM hubs"),
        ("/v1/views/secret_order?", "SELECT * FROM secret_order"),
        ("/v1/views/wide?", "SELECT * FROM wide"),
        (
            "/v1/views/status?where.hub=lt.50&where.parcel=gte.100",
            "SELECT * FROM status WHERE hub < 50 AND parcel >= 100",
        ),
        ("/v1/views/status?order=parcel.desc", "SELECT * FROM status ORDER BY parcel DESC"),
        ("/v1/views/hubs?where.hub=is.null", "SELECT * FROM hubs WHERE hub IS NULL"),
        ("/v1/tables/parcels/rows?where.note=in.n1,n2", "SELECT * FROM parcels WHERE note IN ('n1', 'n2')"),
        (
            "/v1/tables/scans/rows?where.parcel=eq.7&order=at.desc",
            "SELECT * FROM scans WHERE parcel = 7 ORDER BY at DESC",
        ),
    ] {
        let started = dataflows(&engine).await;
        let paged = json!(pages(&engine, path, 37, async |_| ()).await);
        assert_eq!(dataflows(&engine).await, started, "{path}");
        assert_eq!(paged, engine.rows(query).await, "{path}");
    }
    assert!(dataflows(&engine).await > before, "the counter works");
    for wrong in
        ["limit=0", "where.nothing=eq.1", "where.hub=7", "where.hub=eq.x", "hub=eq.1", "limit=1&cursor=AAAAAAAAx"]
    {
        engine.get(&format!("/v1/views/status?{wrong}")).await.fails(400, "bad_request");
    }
}

#[tokio::test]
async fn pages_list_an_unchanged_row_once_and_are_of_one_time_on_request() {
    let engine = Engine::with(SCHEMA).await;
    engine.sql("CREATE MATERIALIZED VIEW ids AS SELECT parcel FROM parcels").await.expect(200);
    let whole = engine.get("/v1/views/ids").await.expect(200);
    // Each page's last row and the one after it are deleted before the next page is read.
    let delete = async |listed: usize| {
        let last = listed + listed / 200 - 2;
        engine.sql(&format!("DELETE FROM parcels WHERE parcel IN ({last}, {last} + 1)")).await.expect(200);
    };
    let remaining = (0..1000).filter(|parcel| ![200, 401, 602, 803].contains(parcel)).map(|parcel| json!([parcel]));
    assert_eq!(pages(&engine, "/v1/views/ids?", 200, delete).await, Vec::from_iter(remaining));
    let past = format!("/v1/views/ids?as_of={}", whole["time"]);
    assert_eq!(json!(pages(&engine, &past, 200, async |_| ()).await), whole["rows"]);
}

#[tokio::test]
async fn pages_are_in_the_order_of_sql_and_lose_no_value_that_equals_another() {
    for (ty, values) in [
        ("numeric", "2.50, 2.5, 2.500, 2.5, 2.50, 10, NULL, 1"),
        ("interval", "24 hours, 1 day, 24 hours, 1 day, 1 mon, 30 days, 2 hours"),
        ("jsonb", "10, 9, 1.0, 1, 1.0, 2"),
    ] {
        let engine = Engine::with(&format!(
            "CREATE TABLE t (v {ty}, id int PRIMARY KEY);
             CREATE MATERIALIZED VIEW w AS SELECT * FROM t ORDER BY -id;
             CREATE INDEX ON w (v);
             INSERT INTO t SELECT v::{ty}, id FROM unnest('{{{values}}}'::text[]) WITH ORDINALITY AS given (v, id)"
        ))
        .await;
        for path in ["/v1/tables/t/rows", "/v1/views/w"] {
            for (order, in_sql) in [("v,id", "v, id"), ("v.desc,id", "v DESC, id")] {
                let expected = engine.rows(&format!("SELECT * FROM t ORDER BY {in_sql}")).await;
                let path = format!("{path}?order={order}");
                assert_eq!(json!(pages(&engine, &path, 2, async |_| ()).await), expected, "{ty} {path}");
                assert_eq!(engine.get(&path).await.expect(200)["rows"], expected, "{ty} {path}");
            }
            for order in ["v", "v.desc"] {
                let path = format!("{path}?order={order}");
                let whole = engine.get(&path).await.expect(200);
                assert_eq!(json!(pages(&engine, &path, 1, async |_| ()).await), whole["rows"], "{ty} {path}");
            }
        }
    }
}

#[tokio::test]
async fn pages_list_an_unchanged_row_once_although_a_cursor_cannot_hold_its_sort_column() {
    let engine = Engine::with(
        "CREATE TABLE t (id int PRIMARY KEY, note text);
         CREATE MATERIALIZED VIEW hidden AS SELECT id FROM t ORDER BY -id DESC;
         CREATE MATERIALIZED VIEW long AS SELECT * FROM t ORDER BY note",
    )
    .await;
    let refill = "DELETE FROM t; INSERT INTO t SELECT g, g || repeat('x', 2100) FROM generate_series(1, 7) g";
    for path in ["/v1/views/hidden?", "/v1/views/long?", "/v1/tables/t/rows?"] {
        for change in ["DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (0, '0')"] {
            engine.sql(refill).await.expect(200);
            let rows = pages(&engine, path, 2, async |_| drop(engine.sql(change).await.expect(200))).await;
            let ids = Vec::from_iter(rows.iter().map(|row| row[0].clone()));
            assert_eq!(json!(ids), json!([1, 2, 3, 4, 5, 6, 7]), "{path} {change}");
        }
    }

    // A short prefix of a long value is enough to keep the place.
    engine.sql(refill).await.expect(200);
    let path = "/v1/tables/t/rows?order=note&limit=2";
    let first = engine.get(path).await.expect(200);
    let second = format!("{path}&cursor={}", first["next"].as_str().unwrap());
    engine.sql("DELETE FROM t WHERE id = 3").await.expect(200);
    assert_eq!(engine.get(&second).await.expect(200)["rows"][0][0], 4);
    engine.sql("DELETE FROM t WHERE id = 1").await.expect(200);
    assert_eq!(engine.get(&second).await.expect(200)["rows"][0][0], 4);
}

/// The workers complete the tick of an alteration while its plans are still being made, which the views make take a while.
#[tokio::test]
async fn a_lookup_at_the_very_time_of_an_alteration_sees_the_altered_table() {
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT a % {n}, max(b) FROM other GROUP BY 1;");
    let views = String::from_iter((2..100).map(view));
    let engine = Engine::with(&format!("CREATE TABLE other (a int, b int); {views}")).await;
    for n in 0..12 {
        let schema = format!(
            "CREATE TABLE t{n} (id int PRIMARY KEY, at timestamptz NOT NULL) WITH (event_time = 'at');
             INSERT INTO t{n} VALUES (1, now() - interval '1 day'), (2, now()), (3, now()); TABLE t{n}"
        );
        engine.sql(&schema).await.expect(200);
        let after = async |change: String, column: &str| {
            engine.sql(&change).await.expect(200);
            engine.rows(&format!("SELECT {column} FROM t{n} WHERE id IN (1, 2, 3) ORDER BY id")).await
        };
        assert_eq!(after(format!("ALTER TABLE t{n} SET (retention = '1 hour')"), "id").await, json!([[2], [3]]));
        assert_eq!(after(format!("PURGE FROM t{n} WHERE id = 3"), "id").await, json!([[2]]));
        assert_eq!(after(format!("ALTER TABLE t{n} ADD COLUMN note text"), "note").await, json!([[null]]));
    }
}

/// These lookups take a while to bind, so one that began before the alteration is often answered at its very time.
#[tokio::test]
async fn a_lookup_that_is_overtaken_by_a_shorter_retention_has_no_expired_row() {
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT a % {n}, max(b) FROM other GROUP BY 1;");
    let views = String::from_iter((2..100).map(view));
    let engine = Engine::with(&format!("CREATE TABLE other (a int, b int); {views}")).await;
    let others = String::from_iter((3..300).map(|id| format!(", {id}")));
    for n in 0..12 {
        let schema = format!(
            "CREATE TABLE t{n} (id int PRIMARY KEY, at timestamptz NOT NULL) WITH (event_time = 'at');
             INSERT INTO t{n} VALUES (1, now() - interval '1 day'), (2, now()); TABLE t{n}"
        );
        engine.sql(&schema).await.expect(200);
        let altered_at = Cell::new(None);
        let alter = async {
            altered_at.set(Some(engine.sql(&format!("ALTER TABLE t{n} SET (retention = '1 hour')")).await.time()));
        };
        let look_up = async |_| {
            let mut answers = Vec::new();
            while altered_at.get().is_none() {
                answers.push(engine.sql(&format!("SELECT id FROM t{n} WHERE id IN (1, 2{others})")).await.expect(200));
            }
            answers
        };
        let (answers, ()) = tokio::join!(futures::future::join_all((0..8).map(look_up)), alter);
        for answer in answers.concat().iter().filter(|answer| answer["time"].as_u64() >= altered_at.get()) {
            assert_eq!(answer["rows"], json!([[2]]), "at {}, altered at {altered_at:?}", answer["time"]);
        }
    }
}

#[tokio::test]
async fn pages_count_off_more_tied_rows_than_they_hold_in_memory() {
    let schema = "CREATE TABLE t (n int, rank int); INSERT INTO t SELECT n, -n FROM generate_series(1, 45000) n;
        CREATE MATERIALIZED VIEW v AS SELECT n FROM t ORDER BY rank";
    let engine = Engine::with(schema).await;
    let rows = pages(&engine, "/v1/views/v?where.n=gt.0", 10_000, async |_| {}).await;
    assert!(rows == Vec::from_iter((1..=45_000).rev().map(|n| json!([n]))));
}

#[tokio::test]
async fn pages_are_in_the_order_of_sql_however_equal_values_are_written() {
    let engine = Engine::with("CREATE TABLE unused (n int)").await;
    for (ty, values) in [
        ("numeric", "'1.50', '1.5', '-2.0', '-2', '0.00', '0', '100', '100.0', NULL"),
        ("interval", "'24 hours', '1 day', '30 days', '1 mon', '-1 day', '-24 hours', NULL"),
        ("jsonb", "'10', '9', '9.0', '[1]', 'true', NULL"),
        ("numeric[]", "'{10}', '{1.50,2}', '{1.5,2}', '{1.5,1}', NULL"),
        ("bpchar", "'a ', 'a', 'b'"),
    ] {
        let schema = format!(
            "DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (v {ty}, id int PRIMARY KEY);
             INSERT INTO t SELECT v::{ty}, row_number() OVER (ORDER BY n, v) FROM unnest(ARRAY[{values}]) v,
               generate_series(1, 45) n;
             CREATE MATERIALIZED VIEW w AS TABLE t"
        );
        engine.sql(&schema).await.expect(200);
        for is_indexed in [false, true] {
            if is_indexed {
                engine.sql("CREATE INDEX ON t (v, id); CREATE INDEX ON w (v, id)").await.expect(200);
            }
            for (order, clause) in [("v,id", "v, id"), ("v.desc,id.desc", "v DESC, id DESC")] {
                let expected = engine.rows(&format!("SELECT * FROM t ORDER BY {clause}")).await;
                for path in ["/v1/tables/t/rows", "/v1/views/w"] {
                    let before = dataflows(&engine).await;
                    let listed = pages(&engine, &format!("{path}?order={order}"), 59, async |_| ()).await;
                    assert_eq!(json!(listed), expected, "{ty} {path} {order}");
                    assert!(!is_indexed || dataflows(&engine).await == before, "{ty} {path} {order}");

                    let first_term = order.split(',').next().unwrap();
                    let listed = pages(&engine, &format!("{path}?order={first_term}"), 59, async |_| ()).await;
                    let mut ids = Vec::from_iter(listed.iter().map(|row| row[1].as_u64().unwrap()));
                    ids.sort_unstable();
                    assert_eq!(ids, Vec::from_iter(1..=expected.as_array().unwrap().len() as u64), "{ty} {path}");
                }
            }
        }
    }
}

#[tokio::test]
async fn pages_keep_their_place_when_the_table_gains_a_column() {
    let engine = Engine::with("CREATE TABLE unused (n int)").await;
    for ty in ["numeric", "jsonb"] {
        for order in ["v,n", "v.desc,n"] {
            let schema = format!(
                "DROP TABLE IF EXISTS t; CREATE TABLE t (v {ty}, n int);
                 INSERT INTO t VALUES ('1', 0), ('2', 0), ('2', 0), ('2.0', 0), ('2.0', 0), ('3', 0)"
            );
            engine.sql(&schema).await.expect(200);
            let path = format!("/v1/tables/t/rows?order={order}");
            let before = pages(&engine, &path, 2, async |_| ()).await;
            let add = async |listed| {
                let addition =
                    format!("ALTER TABLE t ADD COLUMN c{listed} {}", if listed == 2 { "text" } else { "int" });
                engine.sql(&addition).await.expect(200);
            };
            let during = pages(&engine, &path, 2, add).await;
            let values = |rows: &[Value]| Vec::from_iter(rows.iter().map(|row| row[0].to_string()));
            assert_eq!(values(&during), values(&before), "{ty} {order}");
        }
    }
}

#[tokio::test]
async fn pages_count_only_the_copies_of_a_row_when_others_differ_from_it_in_a_new_column() {
    let engine = Engine::with("CREATE TABLE t (n int); INSERT INTO t VALUES (1), (1), (1), (2)").await;
    let change = async |_| {
        engine.sql("ALTER TABLE t ADD COLUMN IF NOT EXISTS note text").await.expect(200);
        engine.sql("INSERT INTO t VALUES (1, 'new')").await.expect(200);
    };
    let rows = pages(&engine, "/v1/tables/t/rows?", 2, change).await;
    let unchanged = rows.iter().filter(|row| row[1].is_null()).map(|row| &row[0]);
    assert_eq!(json!(Vec::from_iter(unchanged)), json!([1, 1, 1, 2]));
}

#[tokio::test]
async fn pages_list_each_row_once_after_their_view_is_replaced_by_one_with_a_further_column() {
    let engine =
        Engine::with("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 5), (1, 6), (1, 7), (2, 8)").await;
    for (options, query, expected) in [
        ("", "SELECT a FROM t ORDER BY a, b", [1, 1, 1, 2]),
        ("", "SELECT a, b FROM t ORDER BY a", [1, 1, 1, 2]),
        ("order=a.desc", "SELECT a, b FROM t ORDER BY a", [2, 1, 1, 1]),
    ] {
        let define = "DROP MATERIALIZED VIEW IF EXISTS v; CREATE MATERIALIZED VIEW v AS SELECT a FROM t ORDER BY a";
        engine.sql(define).await.expect(200);
        let replace = format!("CREATE OR REPLACE MATERIALIZED VIEW v AS {query}");
        let change = async |_| drop(engine.sql(&replace).await.expect(200));
        let rows = pages(&engine, &format!("/v1/views/v?{options}"), 2, change).await;
        assert_eq!(json!(Vec::from_iter(rows.iter().map(|row| &row[0]))), json!(expected), "{query}");
    }
}

#[tokio::test]
async fn pages_keep_their_place_in_an_order_by_hidden_or_long_values() {
    let engine = Engine::with("CREATE TABLE t (id int PRIMARY KEY, score int, price numeric, note text)").await;
    let fill = "DELETE FROM t; INSERT INTO t SELECT n, n, n, n || repeat('x', 2100) FROM generate_series(1, 6) n";
    for query in [
        "SELECT id FROM t ORDER BY score",
        "SELECT id, price FROM t ORDER BY price",
        "SELECT id FROM t ORDER BY note",
        "SELECT id, note FROM t ORDER BY note",
        "SELECT id FROM t ORDER BY (9 - id) || note DESC",
    ] {
        let define = format!("DROP MATERIALIZED VIEW IF EXISTS v; CREATE MATERIALIZED VIEW v AS {query}");
        engine.sql(&define).await.expect(200);
        for change in ["DELETE FROM t WHERE id IN (1, 3)", "INSERT INTO t VALUES (0, 0, 0, '0')"] {
            engine.sql(fill).await.expect(200);
            let rows = pages(&engine, "/v1/views/v?", 3, async |_| drop(engine.sql(change).await.expect(200))).await;
            assert_eq!(json!(Vec::from_iter(rows.iter().map(|row| &row[0]))), json!([1, 2, 3, 4, 5, 6]), "{query}");
        }
    }
}

#[tokio::test]
async fn a_cursor_shows_no_hidden_value_and_is_gone_if_its_place_is_lost() {
    let schema =
        "CREATE TABLE t (id int, secret text); INSERT INTO t SELECT n, 'sesame' || n FROM generate_series(1, 6) n;
        CREATE MATERIALIZED VIEW v AS SELECT id FROM t ORDER BY secret;
        CREATE MATERIALIZED VIEW alike AS SELECT id FROM t ORDER BY repeat('x', 2100) || secret";
    let engine = Engine::with(schema).await;
    let next = async |view: &str| {
        let page = engine.get(&format!("/v1/views/{view}?limit=3")).await.expect(200);
        page["next"].as_str().unwrap().to_owned()
    };
    let cursor = next("v").await;
    // These are "sesame" in Base64, at each of the three offsets.
    assert!(["c2VzYW1l", "Nlc2FtZ", "zZXNhbW"].iter().all(|form| !cursor.contains(form)));
    engine.get(&format!("/v1/views/alike?limit=3&cursor={cursor}")).await.expect(410);

    let path = format!("/v1/views/alike?limit=3&cursor={}", next("alike").await);
    engine.sql("DELETE FROM t WHERE id = 5").await.expect(200);
    assert_eq!(engine.get(&path).await.expect(200)["rows"], json!([[4], [6]]));
    engine.sql("DELETE FROM t WHERE id = 1").await.expect(200);
    engine.get(&path).await.expect(410);
}

#[tokio::test]
async fn pages_count_off_more_equal_rows_than_they_hold_in_memory() {
    let schema = "CREATE TABLE t (n int); INSERT INTO t SELECT n / 35000 FROM generate_series(1, 45000) n;
        CREATE MATERIALIZED VIEW v AS TABLE t";
    let engine = Engine::with(schema).await;
    let rows = pages(&engine, "/v1/views/v?order=n.desc&where.n=ne.2", 10_000, async |_| {}).await;
    assert!(rows == Vec::from_iter((1..=45_000).rev().map(|n| json!([n / 35_000]))));
}

/// The path of the second page of `path`, whose first has three rows.
async fn second_page(client: &Client, path: &str) -> String {
    let first = client.get(&format!("{path}&limit=3")).await.expect(200);
    format!("{path}&limit=99&cursor={}", first["next"].as_str().unwrap())
}

#[tokio::test]
async fn a_cursor_is_gone_once_its_values_belong_to_another_order() {
    let engine = Engine::with("CREATE TABLE unused (n int)").await;
    let schema = "DROP TABLE IF EXISTS t, u CASCADE; CREATE TABLE t (a int, b int); CREATE TABLE u (a int, b int);
        INSERT INTO t SELECT n, 10 - n FROM generate_series(1, 9) n;
        CREATE MATERIALIZED VIEW v AS SELECT a, b FROM t ORDER BY a;
        CREATE VIEW beneath AS SELECT a FROM t ORDER BY b; CREATE MATERIALIZED VIEW hidden AS TABLE beneath";
    let swap = "CREATE MATERIALIZED VIEW w AS SELECT a, b FROM t ORDER BY b;
        ALTER MATERIALIZED VIEW v RENAME TO old; ALTER MATERIALIZED VIEW w RENAME TO v";
    for (path, change) in [
        ("views/v", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a, b FROM t ORDER BY a DESC"),
        ("views/v", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a, b FROM t ORDER BY a NULLS FIRST"),
        ("views/v", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a, b FROM t ORDER BY a * b"),
        ("views/v", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT b, a FROM t ORDER BY b"),
        ("views/v", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a::real, b FROM t ORDER BY a"),
        ("views/v", "DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS SELECT a, b FROM u ORDER BY a"),
        ("views/v", swap),
        ("views/hidden", "CREATE OR REPLACE VIEW beneath AS SELECT a FROM t ORDER BY -b"),
        ("tables/t/rows", "ALTER TABLE t ADD PRIMARY KEY (b)"),
        ("tables/t/rows", "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u"),
    ] {
        engine.sql(schema).await.expect(200);
        let second = second_page(&engine, &format!("/v1/{path}?")).await;
        engine.sql(change).await.expect(200);
        engine.get(&second).await.fails(410, "history_gone");
    }

    engine.sql(schema).await.expect(200);
    let second = second_page(&engine, "/v1/views/v?order=a").await;
    for other in ["order=a.desc", "order=b"] {
        engine.get(&second.replace("order=a", other)).await.fails(410, "history_gone");
    }
    // A replacement that keeps the order keeps the place too.
    engine.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a, b FROM t WHERE a < 6 ORDER BY a").await.expect(200);
    assert_eq!(engine.get(&second).await.expect(200)["rows"], json!([[4, 6], [5, 5]]));
}

#[tokio::test]
async fn pages_go_on_after_a_million_equal_rows() {
    let schema = "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (2)";
    let engine = Engine::with(schema).await;
    for _ in 0..2 {
        engine.sql("INSERT INTO t SELECT 1 FROM generate_series(1, 515000)").await.expect(200);
    }
    for path in ["/v1/views/v?", "/v1/tables/t/rows?"] {
        let rows = pages(&engine, path, 10_000, async |_| {}).await;
        assert_eq!((rows.len(), rows.last()), (1_030_001, Some(&json!([2]))), "{path}");
    }
}
