//! Tables in PostgreSQL, copied by Debezium itself: with the configuration that the guide gives, and with lossy ones.

use std::process::Stdio;

use deltaflow_tests::postgres::Postgres;
use serde_json::{Value, json};
use tokio::process::Child;
use tokio::task::block_in_place;
use tokio_postgres::{Client, NoTls};

use super::broker::Broker;
use super::until;
use crate::engine::Engine;

const SHIPPED: &str = include_str!("../../../../packaging/debezium/postgres.properties");
const COLUMNS: &str = "id bigint PRIMARY KEY, hub text, is_open boolean, price numeric(8, 2), ratio numeric, \
    share float8, day date, at timestamp, zoned timestamptz, took interval, extra jsonb, coarse timestamp(3), \
    discount int DEFAULT 10, samples float8[]";
const FILL: &str = r#"
    INSERT INTO routes SELECT n, 'é"' || n, n % 2 = 0, n * -1.25, n / 7.0, n / 3.0::float8, date '1969-12-01' + n,
        timestamp '2027-01-01' + n * interval '1.000001 s', timestamptz '2027-01-01 12:00+02' + n * interval '1 min',
        n * interval '1 month -2 days 61.5 s', jsonb_build_object('n', n), '2027-01-08 10:00:00.123', nullif(n % 11, 0)
        FROM generate_series(1, 100) AS n;
    UPDATE routes SET samples = (SELECT array_agg(random()) FROM generate_series(1, 3000)) WHERE id IN (3, 9);
    INSERT INTO routes (id) VALUES (0)"#;
const CHANGES: [&str; 2] = [
    "UPDATE routes SET price = price * 2, discount = nullif(discount, 3) WHERE id % 3 = 0; DELETE FROM routes WHERE id % 5 = 1",
    "UPDATE routes SET id = id + 1000 WHERE id % 7 = 2; INSERT INTO routes (id, hub) VALUES (1, 'back')",
];
const WITHOUT_SCHEMAS: &str = "key.converter.schemas.enable=false\nvalue.converter.schemas.enable=false\n";
/// What Debezium needs in order to run at all.
const LEAST: &str = "connector.class=io.debezium.connector.postgresql.PostgresConnector\nplugin.name=pgoutput\n\
    key.converter=org.apache.kafka.connect.json.JsonConverter\nvalue.converter=org.apache.kafka.connect.json.JsonConverter\n";

#[test]
fn the_guide_shows_the_configuration_that_is_tested() {
    assert!(include_str!("../../../../docs/guides/kafka.md").contains(SHIPPED));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_follows_one_in_postgres_though_debezium_is_killed() {
    let broker = Broker::with(&["typed.public.routes", "bare.public.routes"]).await;
    let Engine { sql, .. } = &broker.engine();
    let (_postgres, upstream) = start_postgres(&broker, &format!("CREATE TABLE routes ({COLUMNS}); {FILL}")).await;
    let copies =
        [("typed", SHIPPED.into()), ("bare", format!("{SHIPPED}{WITHOUT_SCHEMAS}time.precision.mode=isostring"))];
    for (name, _) in &copies {
        let options =
            broker.topic(&format!("{name}.public.routes")) + ", format = 'debezium', replica_identity = 'full'";
        let columns = COLUMNS.replace("timestamp(3)", "timestamp");
        sql.run(&format!("CREATE TABLE {name} ({columns}); CREATE SOURCE {name} INTO {name} FROM KAFKA ({options})"))
            .await;
    }
    let copies_agree = async || {
        let names = Vec::from_iter(COLUMNS.split(", ").filter_map(|column| column.split_once(' ')).map(|it| it.0));
        let list = names.join("::text, ");
        let query = |table| format!("SELECT {list}::text FROM {table} ORDER BY {table}.id");
        let rows = upstream.query(&query("routes"), &[]).await.unwrap();
        let rows = Value::from_iter(
            rows.iter().map(|row| Value::from_iter((0..row.len()).map(|at| row.get::<_, Option<&str>>(at)))),
        );
        for (name, _) in &copies {
            let has_arrived = async || {
                assert_eq!(sql.rows(&format!("SELECT message FROM {name}_refused")).await, json!([]));
                (sql.rows(&query(name)).await == rows).then_some(())
            };
            until(&format!("{name} has the rows of routes"), has_arrived).await;
        }
    };

    let mut debezium = connect(&broker, &copies);
    copies_agree().await;
    upstream.batch_execute(CHANGES[0]).await.unwrap();
    copies_agree().await;
    // It will send much of that again.
    debezium.kill().await.unwrap();
    upstream.batch_execute(CHANGES[1]).await.unwrap();
    let _debezium = connect(&broker, &copies);
    copies_agree().await;

    upstream.batch_execute("TRUNCATE routes").await.unwrap();
    sql.fails_with("typed", "can't truncate").await;
    sql.run("ALTER SOURCE typed SET (on_divergence = 'continue')").await;
    sql.comes_to("SELECT message FROM typed_refused", json!([["a source can't truncate its table"]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_that_show_a_lossy_setting_or_a_shared_key_stop_their_source() {
    // Each case has a connector, a table of that name, its columns, a change, and what the dead-letter table then says.
    let large = "(SELECT array_agg(random()) FROM generate_series(1, 3000))";
    let cases = [
        ("plain", "defaults", "v int DEFAULT 10", "VALUES (1, NULL)".into(), "replace.null.with.default=false"),
        ("plain", "months", "v interval", "VALUES (1, '1 month')".into(), "interval.handling.mode=string"),
        ("bare", "units", "v timestamp(3)", "VALUES (1, '2027-01-08')".into(), "schemas.enable=true"),
        ("cut", "micros", "v timestamp", "VALUES (1, '2027-01-08 10:00:00.000001')".into(), "time.precision.mode"),
        (
            "plain",
            "moved",
            "v float8[]",
            format!("VALUES (2, {large}); UPDATE moved SET id = 1 WHERE id = 2"),
            "IDENTITY FULL",
        ),
        (
            "plain",
            "swapped",
            "v int",
            "VALUES (1, 1), (2, 2); UPDATE swapped SET id = 3 - id WHERE id > 0".into(),
            "DEFERRABLE",
        ),
    ];
    let topics = cases.each_ref().map(|(connector, table, ..)| format!("{connector}.public.{table}"));
    let broker = Broker::with(&topics.each_ref().map(String::as_str)).await;
    let Engine { sql, .. } = &broker.engine();
    let mut tables = String::new();
    for ((_, table, column, ..), topic) in cases.iter().zip(&topics) {
        let key = if *table == "swapped" { "PRIMARY KEY DEFERRABLE" } else { "PRIMARY KEY" };
        // A default in the snapshot would stop the source before the change is made.
        let first = if *table == "defaults" { "0, 5" } else { "0" };
        tables += &format!("CREATE TABLE {table} (id int {key}, {column}); INSERT INTO {table} VALUES ({first});");
        let options = broker.topic(topic) + ", format = 'debezium', epoch_unit = 'microseconds'";
        let column = column.replace("(3)", "");
        let source = format!("CREATE SOURCE {table} INTO {table} FROM KAFKA ({options})");
        sql.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY, {column}); {source}")).await;
    }
    let (_postgres, upstream) = start_postgres(&broker, &(tables + "ALTER TABLE swapped REPLICA IDENTITY FULL")).await;
    let connectors = [
        ("plain", format!("{LEAST}table.exclude.list=public.units,public.micros")),
        ("bare", format!("{LEAST}{WITHOUT_SCHEMAS}table.include.list=public.units")),
        ("cut", format!("{LEAST}time.precision.mode=connect\ntable.include.list=public.micros")),
    ];
    let _debezium = connect(&broker, &connectors);

    for (_, table, _, change, cure) in cases {
        sql.comes_to(&format!("SELECT id FROM {table}"), json!([[0]])).await;
        upstream.batch_execute(&format!("INSERT INTO {table} {change}")).await.unwrap();
        sql.fails_with(table, cure).await;
        if table == "swapped" {
            continue;
        }
        sql.comes_to(&format!("SELECT strpos(message, '{cure}') > 0 FROM {table}_refused"), json!([[true]])).await;
        assert_eq!(sql.rows(&format!("SELECT v FROM {table} WHERE id = 1")).await, json!([]), "{table}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_default_in_a_snapshot_is_stored_only_if_nulls_are_known_to_be_kept() {
    let broker = Broker::with(&["lossy.public.t", "exact.public.t"]).await;
    let Engine { sql, .. } = &broker.engine();
    let schema = "CREATE TABLE t (id int PRIMARY KEY, v int DEFAULT 10); INSERT INTO t VALUES (1, NULL), (2, 10)";
    let _upstream = start_postgres(&broker, schema).await;
    let connectors =
        [("lossy", LEAST.into()), ("exact", format!("{LEAST}value.converter.replace.null.with.default=false"))];
    let _debezium = connect(&broker, &connectors);
    for (name, _) in connectors {
        let options = broker.topic(&format!("{name}.public.t")) + ", format = 'debezium'";
        let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({options})");
        sql.run(&format!("CREATE TABLE {name} (id int PRIMARY KEY, v int); {source}")).await;
        sql.fails_with(name, "replace.null.with.default=false").await;
        assert_eq!(sql.rows(&format!("SELECT id FROM {name} WHERE v = 10")).await, json!([]));
    }
    sql.run("ALTER SOURCE exact SET (nulls = 'kept')").await;
    sql.comes_to("TABLE exact ORDER BY id", json!([[1, null], [2, 10]])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_follows_a_partitioned_one_through_a_second_snapshot() {
    let broker = Broker::with(&["erp.public.t", "erp.public.rest"]).await;
    let Engine { sql, .. } = &broker.engine();
    let schema =
        "CREATE TABLE t (id serial PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t DEFAULT;
        INSERT INTO t SELECT generate_series(1, 5)";
    let (_postgres, upstream) = start_postgres(&broker, schema).await;
    // Debezium is to make the publication.
    upstream.batch_execute("DROP PUBLICATION erp").await.unwrap();
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA ({}, format = 'debezium')", broker.topic("erp.public.t"));
    sql.run(&format!("CREATE TABLE t (id int PRIMARY KEY); {source}")).await;
    let connectors = [("erp", format!("{SHIPPED}snapshot.mode=always"))];
    let mut debezium = connect(&broker, &connectors);
    sql.comes_to("SELECT count(*) FROM t", json!([[5]])).await;
    upstream.batch_execute("INSERT INTO t VALUES (6)").await.unwrap();
    sql.comes_to("SELECT count(*) FROM t", json!([[6]])).await;

    debezium.kill().await.unwrap();
    upstream.batch_execute("DELETE FROM t WHERE id % 2 = 1").await.unwrap();
    let _debezium = connect(&broker, &connectors);
    sql.comes_to("TABLE t ORDER BY id", json!([[2], [4], [6]])).await;
}

async fn start_postgres(broker: &Broker, script: &str) -> (Postgres, Client) {
    let port = postgres_port(broker);
    let postgres = block_in_place(|| Postgres::serve(port, "erp"));
    let address = format!("host=127.0.0.1 port={port} user=oracle dbname=erp");
    let (upstream, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    tokio::spawn(connection);
    upstream.batch_execute(&format!("{script}; CREATE PUBLICATION erp FOR ALL TABLES")).await.unwrap();
    (postgres, upstream)
}

fn postgres_port(broker: &Broker) -> u16 {
    broker.ports.first + 4
}

/// Runs a connector of each name, with its settings.
fn connect(broker: &Broker, connectors: &[(&str, String)]) -> Child {
    let converters =
        ["key", "value"].map(|part| format!("{part}.converter=org.apache.kafka.connect.json.JsonConverter\n"));
    let converters = converters.concat();
    let brokers_port = broker.ports.first;
    let worker = format!(
        "{converters}bootstrap.servers=127.0.0.1:{brokers_port}\nlisteners=http://127.0.0.1:0\n\
         offset.storage.file.filename=offsets\noffset.flush.interval.ms=100\nplugin.discovery=service_load"
    );
    broker.write("worker.properties", worker);
    let mut command = broker.java("DEBEZIUM_JARS", "org.apache.kafka.connect.cli.ConnectStandalone");
    command.arg("worker.properties");
    let port = postgres_port(broker);
    for (name, settings) in connectors {
        let connector = format!(
            "{settings}\nname={name}\ntopic.prefix={name}\nslot.name={name}\npublication.name=erp\n\
             database.hostname=127.0.0.1\ndatabase.port={port}\ndatabase.user=oracle\ndatabase.dbname=erp"
        );
        broker.write(&format!("{name}.properties"), connector);
        command.arg(format!("{name}.properties"));
    }
    command.stdout(Stdio::null()).stderr(broker.log("connect.log")).spawn().unwrap()
}
