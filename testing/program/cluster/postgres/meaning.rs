//! A query of replicated tables gives the answer that it has in PostgreSQL, or the source stops and says why.

use serde_json::json;

use super::Database;
use super::changes::replicating;
use crate::engine::Engine;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_enum_keeps_its_order_as_labels_are_added_and_renamed() {
    let schema = r#"
        CREATE SCHEMA "Fleet"; CREATE TYPE "Fleet"."Urgency" AS ENUM ('low', 'normal', 'high', 'it''s critical');
        CREATE DOMAIN level AS "Fleet"."Urgency"; CREATE DOMAIN pence AS int; CREATE DOMAIN price AS pence;
        CREATE TABLE t (id int PRIMARY KEY, n level, seen "Fleet"."Urgency"[], price price, wait interval day);
        INSERT INTO t VALUES (1, 'low', '{high}', 9, '10 days'), (2, 'high', '{low}', 10, '9 days'),
            (3, 'it''s critical', NULL, 100, '2 days')"#;
    let (database, Engine { sql, .. }) = &replicating(schema, "TABLE t").await;
    let ranks = "(SELECT id, rank() OVER (ORDER BY n) AS a, rank() OVER (ORDER BY seen[1]) AS b,
        rank() OVER (ORDER BY price) AS c, rank() OVER (ORDER BY wait) AS d FROM t) AS ranks";
    database.is_replicated(sql, ranks, "id a b c d").await;
    sql.run("CREATE MATERIALIZED VIEW pressing AS SELECT id FROM t WHERE n >= 'high'").await;

    for label in ["'zero' BEFORE 'low'", "'raised' BEFORE 'high'", "'acute' AFTER 'high'", "'dire'"] {
        database.run(&format!(r#"ALTER TYPE "Fleet"."Urgency" ADD VALUE {label}"#)).await;
    }
    database.run(r#"ALTER TYPE "Fleet"."Urgency" RENAME VALUE 'low' TO 'slight'"#).await;
    database.run("INSERT INTO t VALUES (4, 'zero'), (5, 'raised'), (6, 'acute'), (7, 'dire')").await;
    database.is_replicated(sql, ranks, "id a b c d").await;
    assert_eq!(sql.rows("TABLE pressing ORDER BY id").await, json!([[2], [3], [6], [7]]));

    println!("a column of another enum is added");
    database.run("CREATE TYPE size AS ENUM ('s', 'l'); ALTER TABLE t ADD size size; UPDATE t SET size = 'l'").await;
    database.is_replicated(sql, "(SELECT id FROM t WHERE size > 's') AS large", "id").await;

    println!("labels that have changed places");
    let exchange =
        [("s", "x"), ("l", "s"), ("x", "l")].map(|(a, b)| format!("ALTER TYPE size RENAME VALUE '{a}' TO '{b}'"));
    database.run(&exchange.join("; ")).await;
    sql.fails_with("erp", "type \"size\" has its labels in another order").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicated_text_has_the_letters_that_it_has_upstream() {
    let schema = r#"CREATE TABLE t (id int PRIMARY KEY, plain text, list varchar(9)[] COLLATE "POSIX", icu text COLLATE "en-x-icu");
        INSERT INTO t VALUES (1, 'KÖLN', '{KÖLN}', 'KÖLN'), (2, 'köln', '{köln}', 'köln')"#;
    let (database, Engine { sql, .. }) = &replicating(schema, "TABLE t").await;
    let uses = |text: &str| {
        format!(r"(SELECT id, concat(lower({text}), {text} ILIKE 'köln', {text} ~ '^\w+$') AS x FROM t) AS uses")
    };
    for text in ["plain", "list[1]", "icu"] {
        database.is_replicated(sql, &uses(text), "id x").await;
    }
    database.run(r#"ALTER TABLE t ADD later text COLLATE "C", ADD later_icu text COLLATE "de-x-icu""#).await;
    database.run("UPDATE t SET later = plain, later_icu = plain").await;
    for text in ["later", "later_icu"] {
        database.is_replicated(sql, &uses(text), "id x").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_type_that_text_cannot_stand_for_is_replicated_only_on_request() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let types = "
        CREATE TYPE pair AS (n int, named regclass); CREATE DOMAIN named AS regtype; CREATE TABLE old ();
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE PUBLICATION erp";
    database.run(types).await;
    sql.run(&database.source()).await;
    let cases = [
        ("inet", "compared"),
        ("int4range", "compared"),
        ("text COLLATE caseless", "compared"),
        ("regclass", "names"),
        ("aclitem[]", "names"),
        ("named[]", "names"),
        ("pair", "names"),
    ];
    for (number, (ty, fault)) in cases.into_iter().enumerate() {
        let table = format!("t{number}");
        database
            .run(&format!("CREATE TABLE {table} (id int PRIMARY KEY, n {ty}); ALTER PUBLICATION erp SET TABLE {table}"))
            .await;
        sql.fails_with("erp", &format!("into \"{table}\": column \"n\" has")).await;
        sql.fails_with("erp", fault).await;
    }

    println!("a column that was declared as text has the name from when its row was written");
    sql.run("CREATE TABLE t6 (id int PRIMARY KEY, n text)").await;
    database.run("INSERT INTO t6 VALUES (1, '(1,old)')").await;
    database.is_replicated(sql, "t6", "id n").await;
    database.run("ALTER TABLE old RENAME TO new; INSERT INTO t6 VALUES (2, '(2,new)')").await;
    sql.comes_to("SELECT n FROM t6 ORDER BY id", json!([["(1,old)"], ["(2,new)"]])).await;

    println!("a column that is added upstream");
    database.run("ALTER TABLE t6 ADD host inet; UPDATE t6 SET host = '10.0.0.0/8'").await;
    sql.fails_with("erp", "column \"host\" has the type inet").await;
    sql.run("ALTER TABLE t6 ADD host text").await;
    database.is_replicated(sql, "t6", "id host").await;

    println!("a name cannot identify a row");
    sql.run("CREATE TABLE keyless (n text)").await;
    database.run("CREATE TABLE keyless (n regclass); ALTER PUBLICATION erp ADD TABLE keyless").await;
    sql.fails_with("erp", "the table needs a primary key without it").await;
}

const FAMILY: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE child (PRIMARY KEY (id), note text) INHERITS (t);
    CREATE TABLE grandchild () INHERITS (child); ALTER TABLE grandchild REPLICA IDENTITY FULL;
    INSERT INTO t VALUES (1, 1); INSERT INTO child VALUES (1, 10, 'a'); INSERT INTO grandchild VALUES (1, 100), (1, 100)";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_parent_has_the_rows_of_the_tables_that_inherit_from_it() {
    let (database, Engine { sql, .. }) = &replicating(FAMILY, "TABLE t").await;
    sql.run("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t").await;
    assert_eq!(sql.rows("TABLE t_only").await, json!([[1, 1]]));
    database.run("UPDATE t SET n = n + 1; DELETE FROM ONLY child").await;
    sql.comes_to("TABLE total", json!([[204]])).await;
    database.is_replicated(sql, "child", "id n note").await;

    println!("a column is added, a child leaves, and another comes before it is published");
    database.run("ALTER TABLE t ADD bay int; UPDATE t SET bay = n; ALTER TABLE grandchild NO INHERIT child").await;
    database.is_replicated(sql, "t", "id n bay").await;
    database.run("CREATE TABLE late () INHERITS (t); INSERT INTO late VALUES (1, 1000)").await;
    sql.fails_with("erp", "table late inherits from public.t, but is not published").await;
    database.run("ALTER PUBLICATION erp ADD TABLE late").await;
    sql.comes_to("TABLE total", json!([[1002]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_that_becomes_a_parent_stops_the_source_unless_inherited_rows_are_omitted() {
    let (database, Engine { sql, .. }) = &replicating("CREATE TABLE t (id int PRIMARY KEY)", "ALL TABLES").await;
    database.run("CREATE TABLE child () INHERITS (t); INSERT INTO t VALUES (1); INSERT INTO child VALUES (2)").await;
    sql.fails_with("erp", "other tables inherit from it").await;
    assert_eq!(sql.rows("TABLE t").await, json!([]));
    sql.run("ALTER SOURCE erp SET (inherited_rows = 'omit')").await;
    sql.comes_to("TABLE t", json!([[1]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_column_fills_one_whose_name_differs_only_by_case() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let table = r#"CREATE TABLE t ("Id" int PRIMARY KEY, "hubId" int, "Bay" int, bay int)"#;
    database.run(&format!("{table}; INSERT INTO t VALUES (1, 7, 8, 9); CREATE PUBLICATION erp FOR TABLE t")).await;
    sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY, hub_id int, bay int); {}", database.source())).await;
    sql.comes_to("TABLE t", json!([[1, 7, 9]])).await;

    println!("a new column takes the place of such a one only on request");
    database.run("ALTER TABLE t ADD hub_id int; UPDATE t SET hub_id = 5").await;
    sql.fails_with("erp", "would take the place of \"hubId\" here. To let it, run ALTER SOURCE ... RESNAPSHOT").await;
    sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    sql.comes_to("SELECT hub_id FROM t", json!([[5]])).await;

    println!("a parent and its child may each spell a name in their own way");
    sql.run("CREATE TABLE parent_only (id int PRIMARY KEY, hub_id int)").await;
    let family = r#"CREATE TABLE parent (id int PRIMARY KEY, "hubId" int); CREATE TABLE child () INHERITS (parent)"#;
    database.run(&format!("{family}; INSERT INTO child VALUES (1, 7); ALTER PUBLICATION erp ADD TABLE parent")).await;
    database.is_replicated(sql, "parent", "id").await;
    assert_eq!(sql.rows("SELECT hub_id FROM parent").await, json!([[7]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_default_that_a_source_would_not_apply_is_refused() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run("CREATE TABLE t AS SELECT 1 AS n; CREATE PUBLICATION erp FOR TABLE t").await;
    sql.run(&format!("CREATE TABLE t (n int DEFAULT 0, origin text DEFAULT 'erp'); {}", database.source())).await;
    let line = sql
        .shows("erp", |line| line["status"] == "running" || line["error"].to_string().contains("drop its default"))
        .await;
    assert_ne!(line["status"], "running");
    sql.run("ALTER TABLE t ALTER origin DROP DEFAULT").await;
    database.is_replicated(sql, "t", "n").await;
    let refusal = sql.0.sql("ALTER TABLE t ALTER origin SET DEFAULT 'erp'").await.err().unwrap().to_string();
    assert!(refusal.contains("is not published"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_needs_rights_on_only_the_published_columns() {
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, pay int); INSERT INTO t VALUES (1, 100);
        CREATE TABLE parted (id int PRIMARY KEY, pay int) PARTITION BY LIST (id);
        CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (2, 100);
        REVOKE SELECT ON t, parted FROM erp; GRANT SELECT (id) ON t, parted TO erp";
    let published = "TABLE t (id), parted (id) WITH (publish_via_partition_root)";
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    database.run(&format!("{schema}; CREATE PUBLICATION erp FOR {published}")).await;
    sql.run(&database.source()).await;
    database.is_replicated(sql, "t", "id").await;
    database.is_replicated(sql, "parted", "id").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_row_in_a_view_gains_the_columns_that_are_added_upstream() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    let (database, Engine { sql, .. }) = &replicating(schema, "TABLE t").await;
    sql.run("CREATE MATERIALIZED VIEW docs AS SELECT *, to_jsonb(t)::text AS doc FROM t").await;
    database.run("ALTER TABLE t ADD a int; UPDATE t SET a = 2").await;
    sql.comes_to("TABLE docs", json!([[1, r#"{"a": 2, "id": 1}"#]])).await;
    database.run("ALTER TABLE t ADD b int DEFAULT 3").await;
    sql.comes_to("TABLE docs", json!([[1, r#"{"a": 2, "b": 3, "id": 1}"#]])).await;
}
