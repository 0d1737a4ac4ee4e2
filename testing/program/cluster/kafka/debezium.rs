//! A table in PostgreSQL, copied by Debezium itself: once with schemas, and once without.

use std::process::Stdio;

use deltaflow_tests::postgres::Postgres;
use serde_json::{Value, json};
use tokio::process::Child;
use tokio::task::block_in_place;
use tokio_postgres::NoTls;

use super::broker::Broker;
use crate::engine::Engine;

const COLUMNS: &str = "id bigint PRIMARY KEY, hub text, is_open boolean, price numeric(8, 2), ratio numeric, \
    share float8, day date, at timestamp, zoned timestamptz, took interval, extra jsonb";
const FILL: &str = r#"
    INSERT INTO routes SELECT n, 'é"' || n, n % 2 = 0, n * -1.25, n / 7.0, n / 3.0::float8, date '1969-12-01' + n,
        timestamp '2027-01-01' + n * interval '1.000001 s', timestamptz '2027-01-01 12:00+02' + n * interval '1 min',
        n * interval '61.5 s', jsonb_build_object('n', n) FROM generate_series(1, 100) AS n;
    INSERT INTO routes (id) VALUES (0)"#;
const CHANGES: [&str; 2] = [
    "UPDATE routes SET price = price * 2 WHERE id % 3 = 0; DELETE FROM routes WHERE id % 5 = 1",
    "UPDATE routes SET id = id + 1000 WHERE id % 7 = 2; INSERT INTO routes (id, hub) VALUES (1, 'back')",
];
/// The name of each copy, Debezium's settings for it, and the source's.
const COPIES: [(&str, &str, &str); 2] = [
    ("typed", "", ""),
    (
        "bare",
        "key.converter.schemas.enable=false\nvalue.converter.schemas.enable=false\n\
         decimal.handling.mode=string\ninterval.handling.mode=string",
        ", epoch_unit = 'microseconds'",
    ),
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_follows_one_in_postgres_though_debezium_is_killed() {
    let broker = Broker::with(&["typed.public.routes", "bare.public.routes"]).await;
    let Engine { sql, .. } = &broker.engine();
    let port = broker.ports.first + 4;
    let _postgres = block_in_place(|| Postgres::serve(port, "erp"));
    let address = format!("host=127.0.0.1 port={port} user=oracle dbname=erp");
    let (upstream, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    tokio::spawn(connection);
    upstream
        .batch_execute(&format!("CREATE TABLE routes ({COLUMNS}); {FILL}; CREATE PUBLICATION erp FOR ALL TABLES"))
        .await
        .unwrap();
    for (name, _, options) in COPIES {
        let topic = broker.topic(&format!("{name}.public.routes"));
        let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({topic}, format = 'debezium'{options})");
        sql.run(&format!("CREATE TABLE {name} ({COLUMNS}); {source}")).await;
    }
    let copies_agree = async || {
        let names = Vec::from_iter(COLUMNS.split(", ").filter_map(|column| column.split_once(' ')).map(|it| it.0));
        // Debezium drops the trailing zeros of a numeric that has no declared scale.
        let list = names.join("::text, ").replace("ratio", "ratio::numeric(50, 30)");
        let query = |table| format!("SELECT {list}::text FROM {table} ORDER BY {table}.id");
        let rows = upstream.query(&query("routes"), &[]).await.unwrap();
        let rows = Value::from_iter(
            rows.iter().map(|row| Value::from_iter((0..row.len()).map(|at| row.get::<_, Option<&str>>(at)))),
        );
        for (name, ..) in COPIES {
            sql.comes_to(&query(name), rows.clone()).await;
            assert_eq!(sql.rows(&format!("SELECT message FROM {name}_refused")).await, json!([]));
        }
    };

    let mut debezium = connect(&broker, port);
    copies_agree().await;
    upstream.batch_execute(CHANGES[0]).await.unwrap();
    copies_agree().await;
    // It will send much of that again.
    debezium.kill().await.unwrap();
    upstream.batch_execute(CHANGES[1]).await.unwrap();
    let _debezium = connect(&broker, port);
    copies_agree().await;
}

fn connect(broker: &Broker, postgres_port: u16) -> Child {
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
    for (name, settings, _) in COPIES {
        let connector = format!(
            "name={name}\ntopic.prefix={name}\nslot.name={name}\n{converters}{settings}\n\
             connector.class=io.debezium.connector.postgresql.PostgresConnector\nplugin.name=pgoutput\npublication.name=erp\n\
             database.hostname=127.0.0.1\ndatabase.port={postgres_port}\ndatabase.user=oracle\ndatabase.dbname=erp"
        );
        broker.write(&format!("{name}.properties"), connector);
        command.arg(format!("{name}.properties"));
    }
    command.stdout(Stdio::null()).stderr(broker.log("connect.log")).spawn().unwrap()
}
