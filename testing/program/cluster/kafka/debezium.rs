//! Tables in PostgreSQL, copied by Debezium itself: with the configuration that the guide gives, and with lossy ones.

use std::path::PathBuf;
use std::process::Stdio;

use deltaflow_tests::postgres::{Postgres, programs};
use itertools::Itertools;
use serde_json::{Value, json};
use tokio::process::Child;
use tokio::task::block_in_place;
use tokio_postgres::{Client, NoTls};

use super::broker::Broker;
use super::until;
use crate::engine::{Engine, Sql};

const SHIPPED: &str = include_str!("../../../../packaging/debezium/postgres.properties");
const SETUP: &str = include_str!("../../../../packaging/debezium/setup.sql");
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
/// What Debezium needs in order to run at all, beside a connector with the shipped configuration.
const LEAST: &str = "connector.class=io.debezium.connector.postgresql.PostgresConnector\nplugin.name=pgoutput\n\
    message.prefix.exclude.list=deltaflow\n\
    key.converter=org.apache.kafka.connect.json.JsonConverter\nvalue.converter=org.apache.kafka.connect.json.JsonConverter\n";

/// A name, a table's definition upstream, a statement there, and what its source then says, if it stops. The table here has
/// only `id` and `v`.
const MIGRATIONS: &str = "
    converted | (id int PRIMARY KEY, v int) | ALTER TABLE @ ALTER v TYPE int USING v * 100 | has been rewritten
    shortened | (id int PRIMARY KEY, v varchar(9)) | ALTER TABLE @ ALTER v TYPE varchar(3) | has been rewritten
    lengthened | (id int PRIMARY KEY, v varchar(3)) | ALTER TABLE @ ALTER v TYPE varchar(9); ALTER TABLE @ ALTER v TYPE text |
    retyped | (id int PRIMARY KEY, v int) | ALTER TABLE @ ALTER v TYPE oid | another type
    renamed | (id int PRIMARY KEY, v int) | ALTER TABLE @ RENAME v TO w | dropped or renamed
    replaced | (id int PRIMARY KEY, v int, w int) | ALTER TABLE @ DROP v; ALTER TABLE @ RENAME w TO v | column \"v\"
    readded | (id int PRIMARY KEY, v int) | ALTER TABLE @ DROP v, ADD v int | column \"v\"
    promoted | (id int PRIMARY KEY, w int) | ALTER TABLE @ RENAME w TO v | has been renamed
    tagged | (id int PRIMARY KEY, w int) | ALTER TABLE @ ADD v text[] DEFAULT ARRAY['a'] | added with values
    drawn | (id int PRIMARY KEY, w int) | ALTER TABLE @ ADD v int DEFAULT floor(random()) | has been rewritten
    added | (id int PRIMARY KEY, w int) | ALTER TABLE @ ADD v int, ALTER v SET DEFAULT 5 |
    neighboured | (id int PRIMARY KEY, v int, w int) | ALTER TABLE @ ALTER w TYPE bigint; ALTER TABLE @ DROP w; CLUSTER @ USING @_pkey |
    relabelled | (id int PRIMARY KEY, v old_mood) | ALTER TYPE old_mood RENAME VALUE '1' TO '2' | a label
    labelled | (id int PRIMARY KEY, v mood) | ALTER TYPE mood ADD VALUE '2' |
    rekeyed | (id int PRIMARY KEY, v int) | ALTER TABLE @ DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (v) | the table here has another
    truncated | (id int PRIMARY KEY, v int) | ALTER TABLE @ DISABLE TRIGGER ALL; TRUNCATE @ | truncate
    swapped | (id int PRIMARY KEY, v int) | CREATE TABLE copy (LIKE @ INCLUDING ALL); DROP TABLE @; ALTER TABLE copy RENAME TO @ | not in the publication
    lapsed | (id int PRIMARY KEY, v int) | ALTER PUBLICATION deltaflow_cdc_erp DROP TABLE @; DELETE FROM @; ALTER PUBLICATION deltaflow_cdc_erp ADD TABLE @ | the publication
    cut | PARTED | TRUNCATE @_low | truncated
    dropped | PARTED | DROP TABLE @_low | lost a partition
    detached | PARTED | ALTER TABLE @ DETACH PARTITION @_low | lost a partition
    attached | PARTED | CREATE TABLE @_new (LIKE @); INSERT INTO @_new VALUES (30); ALTER TABLE @ ATTACH PARTITION @_new DEFAULT | with rows
    extended | PARTED | CREATE TABLE @_new (LIKE @); ALTER TABLE @ ATTACH PARTITION @_new DEFAULT; INSERT INTO @ VALUES (30) |";
const PARTED: &str = "(id int PRIMARY KEY, v int) PARTITION BY RANGE (id); CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (0) TO (5); \
    CREATE TABLE @_high PARTITION OF @ FOR VALUES FROM (5) TO (20)";
/// A name, the columns upstream, and why no source can follow them exactly.
const REFUSALS: [(&str, &str, &str); 9] = [
    ("computed", "id int PRIMARY KEY, v int GENERATED ALWAYS AS (id * 2) STORED", "generated column"),
    ("spans", "id int PRIMARY KEY, v interval[]", "interval[]"),
    ("keyless", "id int, v int", "is missing"),
    ("deferred", "id int PRIMARY KEY DEFERRABLE, v int", "DEFERRABLE"),
    ("spelled", "id text PRIMARY KEY, v int", "might have one key here"),
    ("excluded", "id int PRIMARY KEY, v int", "left out of Debezium's events"),
    ("masked", "id int PRIMARY KEY, v text", "left out of Debezium's events"),
    ("routed", "id int PRIMARY KEY, v int", "the key of Debezium's records is (v)"),
    ("unlisted", "id int PRIMARY KEY, v int", "in no publication"),
];

/// `cargo xtask bless --test cluster the_shipped_configuration` copies the script again.
#[test]
fn the_shipped_configuration_holds_the_script_that_is_shipped() {
    let lines = SETUP.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with("--"));
    let script = lines.map(|line| format!("  {} \\\n", line.replace('\\', r"\\").replace(';', ";;"))).join("");
    let setting = "database.initial.statements=";
    let others = SHIPPED.split_once(setting).unwrap().0;
    let expected = format!("{others}{setting}\\\n{script}  ; SELECT deltaflow_cdc.beat(false)\n");
    if std::env::var_os("BLESS").is_some() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debezium/postgres.properties");
        return std::fs::write(path, expected).unwrap();
    }
    assert!(SHIPPED == expected, "postgres.properties has another setup.sql");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_follows_one_in_postgres_though_debezium_is_killed() {
    let broker = Broker::with(&["typed.public.routes", "bare.public.routes"]).await;
    let Engine { sql, .. } = &broker.engine();
    let (_postgres, upstream) =
        start_postgres(&broker, programs(), &format!("CREATE TABLE routes ({COLUMNS}); {FILL}")).await;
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
    for (name, _) in &copies {
        sql.shows(name, |line| line["status"] == "running" && line["exact"] == true).await;
    }
    // It will send much of that again.
    debezium.kill().await.unwrap();
    upstream.batch_execute(CHANGES[1]).await.unwrap();
    let _debezium = connect(&broker, &copies);
    copies_agree().await;

    upstream.batch_execute("TRUNCATE routes").await.unwrap();
    sql.fails_with("typed", "truncate").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_is_exact_or_stops_and_the_database_is_not_harmed() {
    let migrations = Vec::from_iter(MIGRATIONS.lines().skip(1).map(|line| {
        let line = line.replace("PARTED", PARTED).replace('@', line.split('|').next().unwrap().trim());
        line.split('|').map(|part| part.trim().to_owned()).collect_array::<4>().unwrap()
    }));
    let names = migrations.iter().map(|[name, ..]| &**name).chain(REFUSALS.map(|it| it.0));
    let names = Vec::from_iter(names.chain(["large", "emptied"]));
    let topics = Vec::from_iter(names.iter().map(|name| format!("erp.public.{name}")));
    let broker = Broker::with(&Vec::from_iter(topics.iter().map(String::as_str))).await;
    let Engine { sql, .. } = &broker.engine();
    let mut schema = "CREATE TYPE mood AS ENUM ('1'); CREATE TYPE old_mood AS ENUM ('1');
        CREATE TABLE large (id int PRIMARY KEY, v int); INSERT INTO large SELECT generate_series(1, 1000);
        CREATE TABLE emptied (id int PRIMARY KEY, v int); INSERT INTO emptied VALUES (1);
        CREATE TABLE virtual (n int, twice int GENERATED ALWAYS AS (n * 2)); INSERT INTO virtual VALUES (1);"
        .to_owned();
    for [name, definition, ..] in &migrations {
        schema += &format!("CREATE TABLE {name} {definition}; INSERT INTO {name} VALUES (1, '1');");
    }
    for (name, columns, _) in REFUSALS {
        schema += &format!("CREATE TABLE {name} ({columns}); INSERT INTO {name} VALUES ('1');");
    }
    // Only since version 18 does a generated column keep a table with the full identity from being updated.
    let programs = std::env::var_os("POSTGRES_18").expect("./test sets POSTGRES_18").into();
    let (mut postgres, upstream) = start_postgres(&broker, programs, &schema).await;
    let source = |name: &str, topic: &str| {
        let source =
            format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({}, format = 'debezium')", broker.topic(topic));
        let is_text = ["shortened", "lengthened", "relabelled", "labelled", "masked"].contains(&name);
        format!("CREATE TABLE {name} (id int PRIMARY KEY, v {}); {source};", if is_text { "text" } else { "int" })
    };
    sql.run(&names.iter().zip(&topics).map(|(name, topic)| source(name, topic)).join("")).await;
    let settings = "table.exclude.list=public.unlisted\ncolumn.exclude.list=public.excluded.v\nmessage.key.columns=public.routed:v\n\
        column.mask.with.3.chars=public.masked.v";
    let mut connectors = [("erp", format!("{SHIPPED}{settings}"))];
    let mut debezium = connect(&broker, &connectors);
    let run = async |script: &str| upstream.batch_execute(script).await.unwrap();
    let runs = async |name: &str| sql.shows(name, |line| line["status"] == "running").await;

    println!("a setup that cannot be exact is refused");
    for (name, _, why) in REFUSALS {
        sql.fails_with(name, why).await;
        sql.run(&format!("DROP SOURCE {name}")).await;
    }

    println!("the application can change every table, and only those that are read have the full identity");
    run("CREATE TABLE later (n int); INSERT INTO later VALUES (1); DELETE FROM later; UPDATE computed SET id = 2;
        DELETE FROM virtual; DELETE FROM keyless; ALTER TABLE spans ADD twice int GENERATED ALWAYS AS (id * 2); DELETE FROM spans")
    .await;
    let full = "SELECT relname::text FROM pg_class WHERE relreplident = 'f' AND relname IN ('large', 'cut_low', 'unlisted', 'later')";
    let full = upstream.query(full, &[]).await.unwrap();
    assert_eq!(full.iter().map(|row| row.get::<_, &str>(0)).sorted().collect_vec(), ["cut_low", "large"]);

    println!("a migration stops a source only if it changes what that has stored");
    for [name, _, migration, _] in &migrations {
        runs(name).await;
        run(migration).await;
        run(&format!("INSERT INTO {name} (id) SELECT 9 WHERE '{name}' <> 'rekeyed'")).await;
    }
    for [name, .., fault] in &migrations {
        if fault.is_empty() {
            equals_upstream(sql, &upstream, name).await;
            runs(name).await;
        } else {
            sql.fails_with(name, fault).await;
        }
        if name != "dropped" {
            sql.run(&format!("DROP SOURCE {name}")).await;
        }
    }

    println!("the cure that the error names works");
    sql.run("ALTER SOURCE dropped RESNAPSHOT").await;
    run("SELECT deltaflow_cdc.snapshot('dropped')").await;
    equals_upstream(sql, &upstream, "dropped").await;
    runs("dropped").await;

    println!("a snapshot of some rows deletes nothing");
    let signal = json!({"type": "blocking", "data-collections": ["public.large"],
        "additional-conditions": [{"data-collection": "public.large", "filter": "SELECT * FROM large WHERE id <= 10"}]});
    run(&format!("INSERT INTO deltaflow_cdc.signals VALUES ('1', 'execute-snapshot', '{signal}')")).await;
    let records =
        |line: &Value| line["offsets"].as_array().into_iter().flatten().filter_map(Value::as_u64).sum::<u64>();
    sql.shows("large", |line| records(line) == 1_010).await;
    run("UPDATE large SET v = 1 WHERE id = 1").await;
    equals_upstream(sql, &upstream, "large").await;

    println!("the slot moves on while no table changes");
    let end: String = upstream.query_one("SELECT pg_current_wal_lsn()::text", &[]).await.unwrap().get(0);
    let has_passed = format!("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn > '{end}'");
    until("the WAL is released", async || upstream.query_opt(&has_passed, &[]).await.unwrap()).await;

    println!(
        "readers are told that Debezium is dead, and a table that has lost rows meanwhile waits for an announced snapshot"
    );
    debezium.kill().await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let is_told = async || {
        let request = http.post(format!("http://127.0.0.1:{}/v1/sql", broker.ports.first + 3)).body("TABLE emptied");
        request.send().await.unwrap().text().await.unwrap().contains("gets no answer").then_some(())
    };
    until("the table is stale", is_told).await;
    run("DELETE FROM emptied; UPDATE large SET v = 2 WHERE id = 2").await;
    connectors[0].1 += "\nsnapshot.mode=always";
    debezium = connect(&broker, &connectors);
    sql.fails_with("emptied", "nobody announced").await;
    assert_eq!(sql.rows("SELECT id FROM emptied").await, json!([[1]]));
    equals_upstream(sql, &upstream, "large").await;
    runs("large").await;
    sql.run("ALTER SOURCE emptied RESNAPSHOT").await;
    run("SELECT deltaflow_cdc.snapshot('emptied')").await;
    equals_upstream(sql, &upstream, "emptied").await;
    runs("emptied").await;

    println!("the application does not notice that the script is broken");
    run("BEGIN; DROP VIEW deltaflow_cdc.followed; ALTER TABLE large ALTER v TYPE bigint; TRUNCATE large; ROLLBACK")
        .await;

    println!("a source stops on another timeline");
    debezium.kill().await.unwrap();
    connectors[0].1 += "\nsnapshot.mode=initial";
    let recover =
        r#"touch data/recovery.signal; echo "restore_command = 'false'\nhot_standby = off" >>data/postgresql.conf"#;
    block_in_place(|| postgres.crash_and_restart_after(recover));
    let _debezium = connect(&broker, &connectors);
    sql.fails_with("large", "another server or timeline").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_the_shipped_configuration_a_source_must_be_inexact_and_stops_at_a_lossy_setting() {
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
    ];
    let topics = cases.each_ref().map(|(connector, table, ..)| format!("{connector}.public.{table}"));
    let others = ["plain.public.t", "kept.public.t", "skips.public.t"];
    let broker = Broker::with(&[&topics.each_ref().map(String::as_str)[..], &others].concat()).await;
    let Engine { sql, .. } = &broker.engine();
    let mut tables =
        "CREATE TABLE t (id int PRIMARY KEY, v int DEFAULT 10); INSERT INTO t VALUES (1, NULL), (2, 10);".to_owned();
    for ((_, table, column, ..), topic) in cases.iter().zip(&topics) {
        // A default in the snapshot would stop the source before the change is made.
        let first = if *table == "defaults" { "0, 5" } else { "0" };
        tables +=
            &format!("CREATE TABLE {table} (id int PRIMARY KEY, {column}); INSERT INTO {table} VALUES ({first});");
        let options = broker.topic(topic) + ", format = 'debezium', epoch_unit = 'microseconds', exact = false";
        let column = column.replace("(3)", "");
        let source = format!("CREATE SOURCE {table} INTO {table} FROM KAFKA ({options})");
        sql.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY, {column}); {source}")).await;
    }
    let (_postgres, upstream) = start_postgres(&broker, programs(), &tables).await;
    let connectors = [
        ("plain", format!("{LEAST}table.exclude.list=public.units,public.micros,deltaflow_cdc[.].*")),
        ("bare", format!("{LEAST}{WITHOUT_SCHEMAS}table.include.list=public.units")),
        ("cut", format!("{LEAST}time.precision.mode=connect\ntable.include.list=public.micros")),
        ("kept", format!("{LEAST}value.converter.replace.null.with.default=false\ntable.include.list=public.t")),
        ("skips", format!("{SHIPPED}skipped.operations=d\ntable.include.list=public.t")),
    ];
    let _debezium = connect(&broker, &connectors);

    for (_, table, _, change, cure) in cases {
        sql.comes_to(&format!("SELECT id FROM {table}"), json!([[0]])).await;
        upstream.batch_execute(&format!("INSERT INTO {table} {change}")).await.unwrap();
        sql.fails_with(table, cure).await;
        sql.comes_to(&format!("SELECT strpos(message, '{cure}') > 0 FROM {table}_refused"), json!([[true]])).await;
        assert_eq!(sql.rows(&format!("SELECT v FROM {table} WHERE id = 1")).await, json!([]), "{table}");
    }

    for name in ["plain", "kept", "skips"] {
        let options = broker.topic(&format!("{name}.public.t")) + ", format = 'debezium'";
        let source = format!("CREATE SOURCE {name} INTO {name} FROM KAFKA ({options})");
        sql.run(&format!("CREATE TABLE {name} (id int PRIMARY KEY, v int); {source}")).await;
    }
    sql.fails_with("skips", "as skipped.operations does").await;

    println!("a default in a snapshot is stored only if nulls are known to be kept");
    for name in ["plain", "kept"] {
        sql.fails_with(name, "with the shipped postgres.properties").await;
        assert_eq!(sql.rows(&format!("TABLE {name}")).await, json!([]));
        let request = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = request.post(format!("http://127.0.0.1:{}/v1/sql", broker.ports.first + 3));
        let answer = request.body(format!("ALTER SOURCE {name} SET (exact = false)")).send().await.unwrap();
        assert!(answer.text().await.unwrap().contains("is not exact"));
        sql.fails_with(name, "replace.null.with.default=false").await;
        assert_eq!(sql.rows(&format!("SELECT id FROM {name} WHERE v = 10")).await, json!([]));
    }
    sql.run("ALTER SOURCE kept SET (nulls = 'kept')").await;
    sql.comes_to("TABLE kept ORDER BY id", json!([[1, null], [2, 10]])).await;
    sql.shows("kept", |line| line["status"] == "running" && line["exact"] == false).await;
}

async fn equals_upstream(sql: &Sql, upstream: &Client, table: &str) {
    let query = format!("SELECT id, v::text FROM {table} ORDER BY id");
    let rows = upstream.query(&query, &[]).await.unwrap();
    sql.comes_to(&query, rows.iter().map(|row| json!([row.get::<_, i32>(0), row.get::<_, Option<&str>>(1)])).collect())
        .await;
}

async fn start_postgres(broker: &Broker, programs: PathBuf, script: &str) -> (Postgres, Client) {
    let port = postgres_port(broker);
    let postgres = block_in_place(|| Postgres::serve_with(programs, port, "erp"));
    let address = format!("host=127.0.0.1 port={port} user=oracle dbname=erp");
    let (upstream, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    tokio::spawn(connection);
    upstream.batch_execute(script).await.unwrap();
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
        let publication = if settings.starts_with(SHIPPED) { "deltaflow_cdc" } else { "other" };
        let connector = format!(
            "{settings}\nname={name}\ntopic.prefix={name}\nslot.name={name}\npublication.name={publication}_{name}\n\
             database.hostname=127.0.0.1\ndatabase.port={port}\ndatabase.user=oracle\ndatabase.dbname=erp"
        );
        broker.write(&format!("{name}.properties"), connector);
        command.arg(format!("{name}.properties"));
    }
    command.stdout(Stdio::null()).stderr(broker.log("connect.log")).spawn().unwrap()
}
