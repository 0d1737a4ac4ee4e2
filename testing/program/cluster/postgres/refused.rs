//! What reads a table fails for exactly as long as the table lacks a row that its source has refused.

use deltaflow_client::ViewSubscription;
use serde_json::json;

use super::Database;
use super::sources::slot;
use crate::engine::{Engine, Sql, until};

/// Waits until `query` fails because `table` lacks so many `rows`.
async fn lacks(sql: &Sql, query: &str, table: &str, rows: usize) {
    let words = format!("table \"{table}\" lacks {rows} row");
    let failure = async || Some(sql.0.sql(query).await.err()?.to_string()).filter(|error| error.contains(&words));
    let error = until(&format!("{query} says that {words}"), failure).await;
    assert!(error.contains("source \"erp\"") && error.contains("\"erp_refused\""), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_reader_fails_until_the_last_refused_row_is_mended() {
    let database = Database::start().await;
    let mut engine = database.engine(&[]);
    let schema = "
        CREATE TABLE prices (id int PRIMARY KEY, due date, pence numeric); CREATE TABLE hubs (id int PRIMARY KEY);
        INSERT INTO prices SELECT n, NULL, n FROM generate_series(1, 4) AS n; INSERT INTO hubs VALUES (1);
        CREATE PUBLICATION erp FOR TABLE prices, hubs; CREATE SCHEMA live";
    database.run(schema).await;
    engine.sql.run(&database.source()).await;
    let first_slot = slot(&engine.sql).await;
    let views = "
        CREATE MATERIALIZED VIEW total AS SELECT sum(pence)::int AS pence FROM prices;
        CREATE MATERIALIZED VIEW doubled AS SELECT 2 * pence FROM total; CREATE VIEW plain AS TABLE prices;
        CREATE MATERIALIZED VIEW third AS SELECT pence FROM prices WHERE id = 3;
        CREATE MATERIALIZED VIEW fourth AS SELECT pence FROM prices WHERE id = 4;
        CREATE MATERIALIZED VIEW others AS TABLE hubs";
    engine.sql.run(views).await;
    engine
        .sql
        .run(&format!("CREATE SINK boards FROM total INTO POSTGRES ({}, schema = 'live')", database.options()))
        .await;
    database.comes_to("TABLE live.total", &json!([["10"]])).await;
    let mut subscription = ViewSubscription::new(engine.sql.0.clone(), "total");
    subscription.next().await.unwrap();

    database
        .run("UPDATE prices SET due = '250000-01-01' WHERE id = 1; UPDATE prices SET pence = 'Infinity' WHERE id = 2")
        .await;
    let by_key = "SELECT pence FROM prices WHERE id = 3";
    let readers =
        ["TABLE total", "TABLE doubled", "TABLE plain", "TABLE third", "TABLE fourth", "TABLE prices", by_key];
    for query in readers {
        lacks(&engine.sql, query, "prices", 2).await;
    }
    assert_eq!(engine.sql.rows("VERIFY doubled").await[0][2], 0);
    engine.sql.fails_with("boards", "lacks 2 rows").await;
    assert_eq!(database.rows("TABLE live.total").await, json!([["10"]]));
    assert_eq!(engine.sql.rows("TABLE others").await, json!([[1]]));
    assert_eq!(engine.sql.rows("SHOW TABLES").await, json!([["erp_refused"], ["hubs"], ["prices"]]));

    println!("a subscriber gets the error at the time at which the rows go");
    let changes = until("the view changes", async || subscription.next().await.unwrap().changes.pop()).await;
    assert_eq!(changes.rows::<[i64; 1]>().unwrap().into_iter().find(|(diff, _)| *diff > 0), Some((1, [7])));
    let address = &engine.sql.0.addresses()[0];
    let read =
        reqwest::get(format!("http://{address}/v1/views/total?as_of={}", changes.time().unwrap())).await.unwrap();
    assert!(read.text().await.unwrap().contains("lacks 2 rows"));
    let page = reqwest::get(format!("http://{address}/v1/tables/prices/rows")).await.unwrap();
    assert!(page.text().await.unwrap().contains("lacks 2 rows"));

    println!("the count outlasts a crash, the deletion of the records, and changes to good rows and bad");
    engine.sql.run("DELETE FROM erp_refused").await;
    engine.crash_and_restart().await;
    let sql = &engine.sql;
    let changes = "
        UPDATE prices SET pence = 5, id = 11 WHERE id = 1; UPDATE prices SET pence = 30 WHERE id = 3;
        DELETE FROM prices WHERE id = 4; INSERT INTO prices VALUES (5, NULL, 50), (6, '260000-01-01', 0), (7, '250000-01-01', 0);
        DELETE FROM prices WHERE id = 7";
    database.run(changes).await;
    lacks(sql, "TABLE total", "prices", 3).await;
    sql.run("CREATE MATERIALIZED VIEW later AS SELECT count(*) FROM prices").await;
    lacks(sql, "TABLE later", "prices", 3).await;
    database.run("UPDATE prices SET due = NULL WHERE id = 11; DELETE FROM prices WHERE id = 6").await;
    lacks(sql, by_key, "prices", 1).await;
    database.run("UPDATE prices SET pence = 2 WHERE id = 2").await;
    database.is_replicated(sql, "prices", "id due pence").await;
    assert_eq!(sql.rows("TABLE doubled").await, json!([[174]]));
    assert_eq!(sql.rows(by_key).await.to_string().replace('"', ""), "[[30]]");
    database.comes_to("TABLE live.total", &json!([["87"]])).await;
    assert_eq!(sql.rows("VERIFY total").await[0][2], 0);
    assert_eq!(slot(sql).await, first_slot);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_count_of_refused_rows_follows_snapshots_truncations_and_options() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let schema = "
        CREATE TABLE offers (due date); ALTER TABLE offers REPLICA IDENTITY FULL; CREATE TABLE days (day date PRIMARY KEY);
        INSERT INTO offers VALUES ('250000-01-01'), ('250000-01-01'), ('2027-01-01'); INSERT INTO days VALUES ('250000-01-01');
        CREATE PUBLICATION erp FOR TABLE offers, days";
    database.run(schema).await;
    sql.run("CREATE TABLE offers (due date); CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM offers").await;
    sql.run(&database.source()).await;
    lacks(sql, "TABLE counted", "offers", 2).await;
    lacks(sql, "TABLE days", "days", 1).await;

    println!("one of two copies goes, and a key that did not fit is mended");
    let changes = "
        DELETE FROM offers WHERE ctid = '(0,1)' OR due = '2027-01-01'; INSERT INTO offers VALUES (NULL);
        UPDATE days SET day = '2027-01-01'";
    database.run(changes).await;
    lacks(sql, "TABLE counted", "offers", 1).await;
    assert_eq!(sql.rows("TABLE days").await, json!([["2027-01-01"]]));

    println!("a row that was purged here is not taken for the one that was refused");
    sql.run("PURGE FROM days WHERE true").await;
    database.run("INSERT INTO days VALUES ('250000-01-01')").await;
    lacks(sql, "TABLE days", "days", 1).await;
    database.run("DELETE FROM days WHERE day = '2027-01-01'; INSERT INTO days VALUES ('260000-01-01')").await;
    lacks(sql, "TABLE days", "days", 2).await;
    database.run("DELETE FROM days").await;

    println!("the option sets rows aside, until it is reset");
    sql.run("ALTER SOURCE erp SET (on_refused = 'set_aside')").await;
    database.run("INSERT INTO days VALUES ('2027-01-02')").await;
    until("the view answers", async || sql.0.sql("TABLE counted").await.ok()).await;
    assert_eq!(sql.rows("TABLE counted").await, json!([[1]]));
    sql.run("ALTER SOURCE erp SET (on_refused = 'fail_reads')").await;
    lacks(sql, "TABLE counted", "offers", 1).await;

    database.run("TRUNCATE offers; INSERT INTO offers VALUES (NULL), (NULL)").await;
    database.is_replicated(sql, "offers", "due").await;

    println!("a table that has left the publication, or whose source is dropped, is not taken for whole");
    database.run("INSERT INTO offers VALUES ('250000-01-01'); INSERT INTO days VALUES ('250000-01-01')").await;
    lacks(sql, "TABLE days", "days", 1).await;
    database.run("ALTER PUBLICATION erp DROP TABLE days").await;
    sql.fails_with("erp", "has left the publication").await;
    sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    sql.fails_with("erp", "has left the publication while it lacks refused rows").await;
    lacks(sql, "TABLE days", "days", 1).await;
    lacks(sql, "TABLE counted", "offers", 1).await;
    assert!(sql.0.sql("DROP SOURCE erp").await.is_err_and(|error| error.to_string().contains("lacks rows")));
    sql.run("ALTER SOURCE erp SET (on_refused = 'set_aside'); DROP SOURCE erp").await;
    sql.run("TABLE days").await;
    assert_eq!(sql.rows("TABLE counted").await, json!([[2]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_that_has_expired_is_not_taken_for_a_refused_one() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let table = "CREATE TABLE orders (id int PRIMARY KEY, at timestamptz NOT NULL, due date)";
    let old = "INSERT INTO orders SELECT -n, now() - interval '2 days' FROM generate_series(1, 2) AS n";
    let publication = "CREATE TABLE marks (n int); CREATE PUBLICATION erp FOR TABLE orders, marks";
    database.run(&format!("{table}; {old}; {publication}")).await;
    sql.run(&format!("{table} WITH (event_time = 'at', retention = '1 day'); {}", database.source())).await;
    // The keys of the second lot are too many to list.
    for (expired, rows) in [(-1, 1), (-2, 300)] {
        let first_slot = slot(sql).await;
        database.run(&format!("INSERT INTO orders SELECT generate_series(1, {rows}), now(), '250000-01-01'")).await;
        lacks(sql, "TABLE orders", "orders", rows).await;
        database.run(&format!("DELETE FROM orders WHERE id = {expired}; INSERT INTO marks VALUES (1)")).await;
        database.is_replicated(sql, "marks", "n").await;
        lacks(sql, "TABLE orders", "orders", rows).await;
        assert_eq!(slot(sql).await == first_slot, rows == 1);
        database.run("DELETE FROM orders WHERE id > 0").await;
        until("it can be read", async || sql.0.sql("TABLE orders").await.ok()).await;
    }

    println!("the retention can be shortened, and not lengthened");
    assert!(sql.0.sql("ALTER TABLE orders SET (retention = '2 days')").await.is_err());
    sql.run("ALTER TABLE orders SET (retention = '1 hour')").await;
    database.run("INSERT INTO orders VALUES (1, now()), (2, now() - interval '2 hours')").await;
    sql.comes_to("SELECT id FROM orders", json!([[1]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_is_refused_if_the_type_here_would_change_its_key() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let cases = [
        ("timestamptz", "date", "'2027-01-04'", "'2027-01-04 06:00'"),
        ("timestamp", "timestamp(0)", "'2027-01-04'", "'2027-01-04 00:00:00.1'"),
        ("numeric", "numeric(9, 1)", "10", "10.01"),
        ("bigint", "real", "16777216", "16777217"),
        ("text", "int", "'7'", "'07'"),
    ];
    database.run("CREATE PUBLICATION erp").await;
    for (n, (upstream, here, fit, unfit)) in cases.into_iter().enumerate() {
        let table = |ty| format!("CREATE TABLE t{n} (id {ty} PRIMARY KEY, n int)");
        let rows = format!("SET TimeZone = 'UTC'; INSERT INTO t{n} VALUES ({fit}, 1), ({unfit}, 2)");
        database.run(&format!("{}; {rows}; ALTER PUBLICATION erp ADD TABLE t{n}", table(upstream))).await;
        sql.run(&table(here)).await;
    }
    sql.run(&database.source()).await;
    for table in (0..cases.len()).map(|n| format!("t{n}")) {
        lacks(sql, &format!("TABLE {table}"), &table, 1).await;
        database.run(&format!("DELETE FROM {table} WHERE n = 2")).await;
        database.is_replicated(sql, &table, "n").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_value_is_rounded_or_cut_once_its_column_has_been_widened_upstream() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let cases = [
        ("numeric(6, 2)", "numeric(8, 4)", "0.02", "0.0149"),
        ("varchar(3)", "varchar(9)", "abc", "abc  "),
        ("timestamptz(0)", "timestamptz", "2027-01-04 06:00", "2027-01-04 06:00:00.4"),
        ("real", "float8", "0.5", "0.123456789"),
        ("date", "timestamp", "2027-01-04", "2027-01-04 06:00"),
        ("numeric(6, 2)[]", "numeric[]", "{1.5}", "{1.5,1.555}"),
    ];
    let tables = || cases.into_iter().enumerate().map(|(n, case)| (format!("t{n}"), case));
    database.run("CREATE PUBLICATION erp").await;
    for (table, (narrow, _, fit, _)) in tables() {
        // Without a key, a delete names its row by the value that does not fit.
        let create = format!("CREATE TABLE {table} (id int, v {narrow}); ALTER TABLE {table} REPLICA IDENTITY FULL");
        database.run(&format!("{create}; INSERT INTO {table} VALUES (1, '{fit}')")).await;
        database.run(&format!("ALTER PUBLICATION erp ADD TABLE {table}")).await;
        sql.run(&format!("CREATE TABLE {table} (id int, v {narrow})")).await;
    }
    sql.run(&database.source()).await;
    slot(sql).await;
    for (table, (_, wide, _, unfit)) in tables() {
        database
            .run(&format!("ALTER TABLE {table} ALTER v TYPE {wide}; INSERT INTO {table} VALUES (2, '{unfit}')"))
            .await;
    }
    sql.fails_with("erp", "given another type").await;
    sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    for (table, (_, _, _, unfit)) in tables() {
        let query = format!("TABLE {table}");
        lacks(sql, &query, &table, 1).await;
        database.run(&format!("INSERT INTO {table} VALUES (1, '{unfit}')")).await;
        lacks(sql, &query, &table, 2).await;
        database.run(&format!("DELETE FROM {table} WHERE v = '{unfit}'")).await;
        database.is_replicated(sql, &table, "id").await;
    }
    let reasons = sql.rows("SELECT DISTINCT message LIKE '%would round or cut%' FROM erp_refused").await;
    assert_eq!(reasons, json!([[true]]));
}
