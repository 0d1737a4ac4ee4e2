//! What a source makes of a publication.

use deltaflow_client::ViewSubscription;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::Database;
use crate::engine::{Engine, PASSWORD, Sql, until};

const ROUTES: &str = "id hub is_open price ratio share day at zoned took extra token bytes hours tags mood place code";
const SCHEMA: &str = r#"
    CREATE TYPE mood AS ENUM ('calm', 'busy');
    CREATE DOMAIN code AS varchar(8);
    CREATE TABLE routes (id bigint PRIMARY KEY, hub text, is_open boolean, price numeric(8, 2), ratio numeric, share float8,
        day date, at timestamp, zoned timestamptz, took interval, extra jsonb, token uuid, bytes bytea, hours time, tags text[],
        mood mood, place point, code code, doubled bigint GENERATED ALWAYS AS (2 * id) STORED);
    INSERT INTO routes SELECT n, E'é"\t\\N\n' || n, n % 2 = 0, n * -1.25, n / 7.0, n / 3.0::float8, date '1969-12-01' + n,
        timestamp '2027-01-01' + n * interval '1.000001 s', timestamptz '2027-01-01 12:00+02' + n * interval '1 min',
        n * interval '61.5 s', jsonb_build_object('n', n), md5(n::text)::uuid, int4send(n), time '08:00' + n * interval '1 s',
        ARRAY['a b', NULL, n::text], 'busy', point(n, 1), 'r' || n FROM generate_series(1, 100) AS n;
    INSERT INTO routes (id) VALUES (0);
    CREATE TABLE visits (hub int, note text);
    ALTER TABLE visits REPLICA IDENTITY FULL;
    INSERT INTO visits SELECT n % 3, nullif(n % 2, 0) FROM generate_series(1, 30) AS n;
    CREATE TABLE manifests (id int PRIMARY KEY, version int, body text);
    ALTER TABLE manifests ALTER body SET STORAGE EXTERNAL;
    INSERT INTO manifests SELECT n, 0, repeat(md5(n::text), 1000 * n) FROM generate_series(1, 50, 7) AS n;
    CREATE SCHEMA fleet;
    CREATE TABLE fleet.legs (id int PRIMARY KEY, km int) PARTITION BY HASH (id);
    CREATE TABLE legs_0 PARTITION OF fleet.legs FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE legs_1 PARTITION OF fleet.legs FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO fleet.legs SELECT n, n FROM generate_series(1, 10) AS n;
    CREATE TABLE unpublished (n int);
    CREATE PUBLICATION erp FOR TABLE routes, visits, manifests, fleet.legs WITH (publish_via_partition_root);
    ALTER DATABASE erp SET DateStyle = 'SQL, DMY'; ALTER DATABASE erp SET IntervalStyle = sql_standard"#;

/// The name of the source's slot, which changes with each snapshot.
pub(super) async fn slot(sql: &Sql) -> String {
    sql.shows("erp", |line| line["status"] == "running").await["offsets"]["slot"].as_str().unwrap().into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tables_follow_every_kind_of_change_without_another_snapshot() {
    let database = Database::start().await;
    let mut engine = database.engine(&[]);
    database.run(SCHEMA).await;
    engine.sql.run(&database.source()).await;
    let all_agree = async |sql: &Sql| {
        database.is_replicated(sql, "routes", ROUTES).await;
        database.is_replicated(sql, "visits", "hub note").await;
        database.is_replicated(sql, "manifests", "id version md5(body)").await;
        database.is_replicated(sql, "fleet.legs", "id km").await;
    };
    all_agree(&engine.sql).await;
    let first_slot = slot(&engine.sql).await;
    let types = "SELECT data_type::text FROM information_schema.columns \
        WHERE table_name = 'routes' AND column_name IN ('token', 'bytes', 'hours', 'tags', 'code') ORDER BY ordinal_position";
    assert_eq!(engine.sql.rows(types).await, database.rows(types).await);
    for write in ["INSERT INTO visits VALUES (1, 'mine')", "TRUNCATE visits"] {
        let refusal = engine.sql.0.sql(write).await.err().unwrap().to_string();
        assert!(refusal.contains("is replicated by source \"erp\""), "{refusal}");
    }

    println!("updates, deletes, changes of key, and large values that an update leaves out");
    let changes = "
        UPDATE routes SET price = price * 2 WHERE id % 3 = 0; DELETE FROM routes WHERE id % 5 = 1;
        UPDATE routes SET id = id + 1000 WHERE id % 7 = 2; INSERT INTO routes (id, hub) VALUES (1, 'back');
        DELETE FROM visits WHERE ctid IN (SELECT ctid FROM visits LIMIT 7); UPDATE visits SET note = 'x' WHERE hub = 1;
        UPDATE manifests SET version = 1; UPDATE manifests SET id = -id WHERE id < 20; UPDATE manifests SET id = 1 WHERE id = -8;
        INSERT INTO manifests VALUES (99, 0, repeat('new', 5000)); UPDATE manifests SET version = 2 WHERE id > 40;
        UPDATE fleet.legs SET id = id + 11";
    database.run(changes).await;
    all_agree(&engine.sql).await;

    println!("TRUNCATE, within a transaction and across a crash");
    engine.crash_and_restart().await;
    let truncation = "
        INSERT INTO visits VALUES (7, 'gone'); TRUNCATE visits, manifests; INSERT INTO visits VALUES (1, 'x'), (1, 'x');
        INSERT INTO manifests VALUES (12, 0, repeat(md5('x'), 5000))";
    database.run(truncation).await;
    all_agree(&engine.sql).await;

    println!("a column without a default is added in place");
    database.run("UPDATE routes SET hub = 'old'; ALTER TABLE routes ADD driver text; UPDATE routes SET driver = id WHERE id < 9").await;
    database.is_replicated(&engine.sql, "routes", "id hub driver").await;

    database
        .run("ALTER TABLE visits ADD bay int; UPDATE visits SET bay = 1 WHERE ctid = (SELECT min(ctid) FROM visits)")
        .await;
    database.is_replicated(&engine.sql, "visits", "hub note bay").await;

    println!("with a full replica identity, the old row has the large values");
    database.run("ALTER TABLE manifests REPLICA IDENTITY FULL; UPDATE manifests SET version = 3, id = id + 500").await;
    all_agree(&engine.sql).await;

    println!("the slot moves on while only other tables change");
    database.run("INSERT INTO unpublished SELECT generate_series(1, 1000)").await;
    let wal_end = database.rows("SELECT pg_current_wal_lsn()").await[0][0].as_str().unwrap().to_owned();
    let passed = format!("SELECT confirmed_flush_lsn >= '{wal_end}' FROM pg_replication_slots");
    database.comes_to(&passed, &json!([["t"]])).await;
    assert_eq!(slot(&engine.sql).await, first_slot);

    println!("only the truncation of a partitioned table needs a snapshot");
    engine.crash_and_restart().await;
    let truncation = "
        INSERT INTO visits VALUES (7, 'gone'); TRUNCATE visits, fleet.legs; INSERT INTO visits VALUES (1, 'x'), (1, 'x');
        INSERT INTO fleet.legs VALUES (12, 0)";
    database.run(truncation).await;
    all_agree(&engine.sql).await;
    assert_eq!(engine.sql.rows("SELECT * FROM erp_refused").await, json!([]));

    println!("a dropped source leaves its tables, and no slot");
    engine.sql.run("DROP SOURCE erp; INSERT INTO visits VALUES (1, 'mine')").await;
    database.comes_to("SELECT count(*) FROM pg_replication_slots", &json!([["0"]])).await;
    engine.sql.run(&database.source()).await;
    engine.sql.fails_with("erp", "that table has rows").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_the_stream_cannot_give_comes_from_a_snapshot_at_one_time() {
    let database = Database::start().await;
    let mut engine = database.engine(&["--memory", "512MiB"]);
    let schema = "
        CREATE TABLE debits (id int PRIMARY KEY, amount bigint, note text);
        CREATE TABLE credits (id int PRIMARY KEY, amount bigint);
        INSERT INTO debits VALUES (0, 1); INSERT INTO credits VALUES (0, 1);
        CREATE PUBLICATION erp FOR TABLE debits, credits";
    database.run(schema).await;
    let views = "
        CREATE TABLE debits (id int PRIMARY KEY, amount bigint, note text); CREATE TABLE credits (amount bigint, id int PRIMARY KEY);
        CREATE INDEX by_amount ON debits (amount);
        CREATE VIEW debited AS SELECT coalesce(sum(amount), 0)::bigint AS total FROM debits;
        CREATE MATERIALIZED VIEW totals AS
            SELECT total, (SELECT coalesce(sum(amount), 0)::bigint FROM credits) AS credited FROM debited";
    engine.sql.run(views).await;
    let mut subscription = ViewSubscription::new(engine.sql.0.clone(), "totals");
    let mut next_total = async || loop {
        let changes = subscription.next().await.unwrap().changes;
        let rows = changes.iter().flat_map(|changes| changes.rows::<[i64; 2]>().unwrap());
        let added = Vec::from_iter(rows.filter(|(diff, _)| *diff > 0).map(|(_, row)| row));
        if !added.is_empty() {
            return added;
        }
    };
    assert_eq!(next_total().await, [[0, 0]]);
    engine.sql.run(&database.source()).await;
    assert_eq!(next_total().await, [[1, 1]]);
    let mut slots = vec![slot(&engine.sql).await];

    println!("a transaction that is larger than a stamp may be");
    let large = "
        INSERT INTO debits SELECT n, 1, repeat('x', 1000) FROM generate_series(1, 60000) AS n;
        INSERT INTO credits VALUES (1, 60000)";
    database.run(large).await;
    assert_eq!(next_total().await, [[60001, 60001]]);
    slots.push(slot(&engine.sql).await);
    database.run("DELETE FROM debits WHERE id > 10; UPDATE credits SET amount = 10 WHERE id = 1").await;
    assert_eq!(next_total().await, [[11, 11]]);

    println!("a column with a default, and a table that joins the publication");
    database.run("ALTER TABLE credits ADD currency text DEFAULT 'EUR'").await;
    database.is_replicated(&engine.sql, "credits", "id amount currency").await;
    let another = "
        CREATE TABLE hubs (id int PRIMARY KEY, name text, secret text);
        INSERT INTO hubs VALUES (1, 'Leeds', 's'), (20, 'York', 's'); ALTER PUBLICATION erp ADD TABLE hubs (id, name) WHERE (id < 10)";
    database.run(another).await;
    until("hubs appears", async || engine.sql.0.sql("TABLE hubs").await.ok()).await;
    engine.sql.comes_to("TABLE hubs", json!([[1, "Leeds"]])).await;

    println!("a dropped column stops the source, and a crash interrupts the snapshot that follows");
    database.run("ALTER TABLE debits DROP note").await;
    engine.sql.fails_with("erp", "column \"note\" was dropped").await;
    let writer = database.connect_as("erp").await;
    writer.batch_execute("BEGIN; UPDATE debits SET amount = 0; UPDATE credits SET amount = 0").await.unwrap();
    engine.sql.run("ALTER SOURCE erp RESNAPSHOT").await;
    database.holds_up_snapshot().await;
    engine.crash_and_restart().await;
    assert_eq!(engine.sql.rows("TABLE totals").await, json!([[11, 11]]));
    writer.batch_execute("COMMIT").await.unwrap();
    engine.sql.comes_to("SELECT *, (SELECT count(note) FROM debits) FROM totals", json!([[0, 0, 0]])).await;
    slots.push(slot(&engine.sql).await);
    assert!(slots[0] != slots[1] && slots[1] != slots[2], "{slots:?}");
    database.comes_to("SELECT slot_name FROM pg_replication_slots", &json!([[slots[2]]])).await;
    assert!(engine.sql.rows("SHOW INDEXES").await.to_string().contains("by_amount"), "a snapshot lost an index");
    assert_eq!(engine.sql.rows("SHOW TABLES").await, json!([["credits"], ["debits"], ["erp_refused"], ["hubs"]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_source_reports_the_rows_that_it_has_set_aside_until_they_are_dealt_with() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let schema = "
        CREATE TABLE prices (id int PRIMARY KEY, valid_to timestamptz, price numeric, sizes int[]);
        CREATE TABLE offers (valid_to date); ALTER TABLE offers REPLICA IDENTITY FULL;
        INSERT INTO prices SELECT generate_series(1, 4); INSERT INTO offers VALUES ('2027-01-01');
        CREATE PUBLICATION erp FOR TABLE prices, offers";
    database.run(schema).await;
    sql.run(&database.source_setting_aside()).await;
    sql.shows("erp", |line| line["status"] == "running" && line["refused_rows"] == 0).await;

    let changes = "
        UPDATE prices SET valid_to = '250000-01-01' WHERE id = 1; UPDATE prices SET price = 'Infinity' WHERE id = 2;
        UPDATE prices SET sizes = '{{1},{2}}' WHERE id = 3; UPDATE offers SET valid_to = '250000-01-01'";
    database.run(changes).await;
    sql.shows("erp", |line| line["refused_rows"] == 4).await;
    // No earlier version of those rows is left, with a key or without.
    assert_eq!(sql.rows("SELECT id FROM prices").await, json!([[4]]));
    assert_eq!(sql.rows("TABLE offers").await, json!([]));

    sql.run("DELETE FROM erp_refused").await;
    sql.shows("erp", |line| line["refused_rows"] == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_do_not_fit_are_set_aside_and_a_lost_slot_is_explained() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    sql.run("CREATE TABLE loads (id int, parcels smallint, note text)").await;
    sql.run(&database.source_setting_aside()).await;
    sql.fails_with("erp", "publication \"erp\" does not exist").await;
    let schema = "
        CREATE TABLE loads (id int PRIMARY KEY, parcels int, note text, left_out int); CREATE PUBLICATION erp FOR TABLE loads;
        INSERT INTO loads VALUES (1, 10), (2, 100000), (3, 30); INSERT INTO loads VALUES (4, 0, repeat('x', 40000000))";
    database.run(schema).await;
    sql.fails_with("erp", "that table's primary key must be (id)").await;
    sql.run("DROP TABLE loads; CREATE TABLE loads (id int PRIMARY KEY, parcels smallint, note text)").await;
    let loads = "SELECT * FROM loads ORDER BY id";
    sql.comes_to(loads, json!([[1, 10, null], [3, 30, null]])).await;
    database.run("UPDATE loads SET parcels = 200000 WHERE id = 1; UPDATE loads SET parcels = 20 WHERE id = 2").await;
    sql.comes_to(loads, json!([[2, 20, null], [3, 30, null]])).await;
    let refused = sql
        .rows("SELECT upstream_table, key::jsonb ->> 'id', value::jsonb ->> 'parcels' FROM erp_refused ORDER BY 2")
        .await;
    assert_eq!(
        refused,
        json!([["public.loads", "1", "200000"], ["public.loads", "2", "100000"], ["public.loads", "4", "0"]])
    );
    database.run("DELETE FROM loads WHERE id IN (1, 4)").await;

    let administrator = database.connect_as("oracle").await;
    let losses = [
        ("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots", "it does not exist"),
        (
            "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots",
            "it has moved past",
        ),
        (
            "ALTER SYSTEM SET max_slot_wal_keep_size = 0; SELECT pg_reload_conf(); SELECT pg_switch_wal(); \
             SELECT txid_current(); SELECT pg_switch_wal(); CHECKPOINT; ALTER SYSTEM RESET ALL; SELECT pg_reload_conf()",
            "PostgreSQL has removed WAL",
        ),
    ];
    for (parcels, (loss, explanation)) in (1..).zip(losses) {
        sql.run("ALTER SOURCE erp PAUSE").await;
        database.comes_to("SELECT active FROM pg_replication_slots", &json!([["f"]])).await;
        database.run(&format!("UPDATE loads SET parcels = {parcels}")).await;
        for statement in loss.split(';') {
            administrator.batch_execute(statement).await.unwrap();
        }
        sql.run("ALTER SOURCE erp RESUME").await;
        sql.fails_with("erp", &format!("is lost: {explanation}")).await;
        sql.run("ALTER SOURCE erp RESNAPSHOT").await;
        sql.comes_to(loads, json!([[2, parcels, null], [3, parcels, null]])).await;
        slot(sql).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_whose_numbers_expand_too_far_is_set_aside_alone() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, extra json); CREATE PUBLICATION erp FOR TABLE t;
        INSERT INTO t VALUES (1, '1'), (2, ('[' || repeat('1e100000,', 700) || '1]')::json), (3, '3')";
    database.run(schema).await;
    sql.run(&database.source_setting_aside()).await;
    slot(sql).await;
    assert_eq!(sql.rows("SELECT id FROM t ORDER BY id").await, json!([[1], [3]]));
    assert_eq!(sql.rows("SELECT key::jsonb ->> 'id' FROM erp_refused").await, json!([["2"]]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_values_that_are_too_many_to_read_back_come_from_a_snapshot() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&["--memory", "2GiB"]);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, is_read boolean, body text); CREATE PUBLICATION erp FOR TABLE t;
        INSERT INTO t SELECT n, false, repeat(md5(n::text), 32000) FROM generate_series(1, 270) AS n";
    database.run(schema).await;
    sql.run(&database.source()).await;
    slot(sql).await;
    database.run("UPDATE t SET is_read = true").await;
    database.is_replicated(sql, "t", "id is_read").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_that_comes_to_fit_arrives_with_the_large_value_that_its_update_leaves_out() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let table = "CREATE TABLE t (id int PRIMARY KEY, due date, body text NOT NULL)";
    let rows = "
        ALTER TABLE t ALTER body SET STORAGE EXTERNAL; CREATE PUBLICATION erp FOR TABLE t;
        INSERT INTO t VALUES (1, '250000-01-01', repeat('x', 16000)), (2, '2027-01-01', repeat('x', 2000000))";
    database.run(&format!("{table}; {rows}")).await;
    sql.run(&format!("{table}; {}", database.source_setting_aside())).await;
    slot(sql).await;
    database.run("UPDATE t SET due = '2027-01-02'").await;
    sql.comes_to("SELECT id, length(body) FROM t", json!([[1, 16000]])).await;

    println!("a row whose large value is what does not fit causes no further snapshot");
    let second_slot = slot(sql).await;
    database.run("UPDATE t SET due = '2027-01-03'").await;
    sql.comes_to("SELECT due FROM t", json!([["2027-01-03"]])).await;
    assert_eq!(slot(sql).await, second_slot);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_character_that_has_no_equivalent_in_utf_8_sets_only_its_row_aside() {
    let database = Database::start().await;
    let Engine { sql, .. } = &database.engine(&[]);
    let administrator = database.connect_as("oracle").await;
    for (name, word, odd) in [("win1252", "é€", "81"), ("euc_jp", "日ｱ丂", "a9a1"), ("sql_ascii", "é", "ff")] {
        let creation = format!("CREATE DATABASE {name} OWNER erp ENCODING '{name}' LOCALE 'C' TEMPLATE template0");
        administrator.batch_execute(&creation).await.unwrap();
        let settings = format!("host=127.0.0.1 port={} user=erp dbname={name}", database.ports.first);
        let (client, connection) = tokio_postgres::connect(&settings, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        let rows =
            |id| format!(r"INSERT INTO {name} VALUES ({id}, convert_from('\x{odd}', '{name}')), ({id} + 1, '{word}')");
        let schema = format!(
            r#"CREATE TABLE {name} (id int PRIMARY KEY, "{word}" text); CREATE PUBLICATION "{word}" FOR TABLE {name}"#
        );
        client.batch_execute(&format!("{schema}; {}", rows(1))).await.unwrap();
        let options =
            format!("host = '{}', database = '{name}', username = 'erp', publication = '{word}'", database.host());
        sql.run(&format!("CREATE SOURCE {name} FROM POSTGRES ({options}, on_refused = 'set_aside')")).await;
        let first = sql.shows(name, |line| line["status"] == "running").await;
        client.batch_execute(&rows(3)).await.unwrap();
        sql.comes_to(&format!("TABLE {name} ORDER BY id"), json!([[2, word], [4, word]])).await;
        assert_eq!(sql.rows(&format!("SELECT count(*) FROM {name}_refused")).await, json!([[2]]));
        assert_eq!(sql.shows(name, |_| true).await["offsets"]["slot"], first["offsets"]["slot"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_locked_server_is_verified_and_its_password_is_never_seen() {
    let mut database = Database::start().await;
    let engine = database.engine(&[]);
    let sql = &engine.sql;
    database.run("CREATE TABLE hubs (id int PRIMARY KEY); INSERT INTO hubs VALUES (7); CREATE PUBLICATION erp FOR TABLE hubs").await;
    let [certificate, key] = self_signed();
    database.server.write_file("server.crt", &certificate);
    database.server.write_file("server.key", &key);
    let administrator = database.connect_as("oracle").await;
    administrator.batch_execute(&format!("ALTER USER erp PASSWORD '{PASSWORD}'")).await.unwrap();
    administrator.batch_execute("ALTER SYSTEM SET ssl = on").await.unwrap();
    database.server.write_file("pg_hba.conf", "hostssl erp erp all scram-sha-256\nhostnossl erp erp all password\n");
    tokio::task::block_in_place(|| database.server.crash_and_restart());

    let source = database.source().replace("publication =", "password = SECRET right, publication =");
    sql.run(&source).await;
    sql.fails_with("erp", "it asks for the password in clear text").await;
    let [other_certificate, _] = self_signed();
    sql.run(&format!("ALTER SOURCE erp SET (tls = true, tls_authority = '{other_certificate}')")).await;
    sql.fails_with("erp", "invalid peer certificate").await;
    sql.run(&format!("ALTER SOURCE erp SET (tls_authority = '{certificate}', password = SECRET wrong)")).await;
    sql.fails_with("erp", "password authentication failed").await;
    sql.run("ALTER SOURCE erp SET (password = SECRET right)").await;
    sql.shows("erp", |line| line["status"] == "running" && line["tables"] == "hubs" && line["error"] == Value::Null)
        .await;
    assert_eq!(sql.rows("TABLE hubs").await, json!([[7]]));
    sql.run("ALTER SOURCE erp SET (host = 'elsewhere')").await;
    sql.fails_with("erp", "DELTAFLOW_HOSTS_FOR_RIGHT does not list elsewhere:5432").await;
    engine.check_no_password_is_on_disk().await;
}

/// Makes a certificate for `localhost` and its key, in PEM.
fn self_signed() -> [String; 2] {
    let folder = TempDir::new().unwrap();
    let arguments = "req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate -subj /CN=localhost \
        -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE";
    let made = std::process::Command::new("openssl").args(arguments.split(' ')).current_dir(&folder).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    ["certificate", "key"].map(|name| std::fs::read_to_string(folder.path().join(name)).unwrap())
}
