//! What a sink leaves in its topic.

use rdkafka::producer::Producer as _;
use serde_json::json;

use super::broker::Broker;
use super::topic::Topic;
use super::until;
use crate::engine::{Engine, Sql};
use crate::rig::TIMEOUT;

const SCHEMA: &str = "
    CREATE TABLE parcels (id int PRIMARY KEY, hub int, weight int);
    CREATE MATERIALIZED VIEW loads AS SELECT hub, count(*) AS parcels FROM parcels GROUP BY hub;
    INSERT INTO parcels VALUES (1, 7, 1), (2, 7, 1), (3, 8, 1), (4, 9, 1)";

fn load(copies: i64, hub: u32, parcels: u32) -> serde_json::Value {
    json!([copies, {"hub": hub, "parcels": parcels}])
}

#[tokio::test]
async fn a_sink_fences_a_rival_and_its_successor_carries_on_from_it() {
    let broker = Broker::with(&["loads"]).await;
    let mut engine = broker.engine();
    let sql = &engine.sql;
    let create = |view| format!("CREATE SINK k FROM {view} INTO KAFKA ({}, key = 'hub')", broker.topic("loads"));
    sql.run(SCHEMA).await;
    sql.has_delivered("k", sql.run(&create("loads")).await).await;

    println!("a zombie has a long transaction open");
    sql.run("ALTER SINK k PAUSE").await;
    engine.crash_and_restart().await;
    // It outlasts our timeout, so only a fence can end it.
    let settings = [("transactional.id", "deltaflow-sink-loads"), ("transaction.timeout.ms", "600000")];
    let sql = &engine.sql;
    let zombie = broker.producer(&settings);
    zombie.0.init_transactions(TIMEOUT).and_then(|()| zombie.0.begin_transaction()).unwrap();
    (0..200).for_each(|_| zombie.send("loads", 0, "", r#"{"complete": 1, "checksum": "0"}"#));
    zombie.flush();
    let moved_at = sql.run("INSERT INTO parcels VALUES (2, 8, 0)").await;
    sql.has_delivered("k", sql.run("ALTER SINK k RESUME").await).await;
    zombie.0.commit_transaction(TIMEOUT).unwrap_err();
    let topic = Topic::read(&broker, "loads");
    assert_eq!(topic.history.keys().collect::<Vec<_>>(), [topic.resets.first().unwrap(), &moved_at]);
    assert_eq!(topic.content(), json!([load(1, 7, 1), load(1, 8, 2), load(1, 9, 1)]));
    assert_eq!(Vec::from_iter(topic.keys), [7, 8, 9].map(|hub| format!("{{\"hub\":{hub}}}")));

    println!("another view takes the topic over, and a row breaks it");
    let other = "CREATE MATERIALIZED VIEW other AS SELECT hub, 1 / weight AS parcels FROM parcels";
    sql.has_delivered(
        "k",
        sql.run(&format!("DROP MATERIALIZED VIEW loads CASCADE; {other}; {}", create("other"))).await,
    )
    .await;
    let topic = Topic::read(&broker, "loads");
    assert_eq!(topic.content(), json!([[1, "division by zero"], load(1, 7, 1), load(1, 8, 1), load(1, 9, 1)]));
    assert_eq!((topic.resets.len(), topic.history.last_key_value().unwrap().1.len()), (1, 3));

    println!("the view is replaced");
    let mended = "CREATE OR REPLACE MATERIALIZED VIEW other AS SELECT hub, 1 AS parcels FROM parcels";
    sql.has_delivered("k", sql.run(mended).await + 1).await;
    let topic = Topic::read(&broker, "loads");
    assert_eq!((topic.content(), topic.resets.len()), (json!([load(1, 7, 1), load(2, 8, 1), load(1, 9, 1)]), 1));
}

#[tokio::test]
async fn a_topic_that_is_made_again_under_a_running_sink_gets_the_whole_view() {
    let broker = Broker::with(&["changes", "upserts"]).await;
    let Engine { sql, .. } = &broker.engine();
    sql.run(SCHEMA).await;
    for (sink, options) in [("changes", ""), ("upserts", ", format = 'upsert', key = 'hub'")] {
        let create = format!("CREATE SINK {sink} FROM loads INTO KAFKA ({}{options})", broker.topic(sink));
        sql.has_delivered(sink, sql.run(&create).await).await;
        broker.recreate(sink, 3).await;
    }
    sql.has_delivered("changes", sql.run("INSERT INTO parcels VALUES (5, 7, 1)").await).await;
    let content = Topic::read(&broker, "changes").content();
    assert_eq!(content, json!([load(1, 7, 3), load(1, 8, 1), load(1, 9, 1)]));
    let source = format!("CREATE SOURCE s INTO copied FROM KAFKA ({})", broker.topic("upserts"));
    sql.run(&format!("CREATE TABLE copied (hub int PRIMARY KEY, parcels int); {source}")).await;
    sql.comes_to("SELECT * FROM copied ORDER BY hub", json!([[7, 3], [8, 1], [9, 1]])).await;
}

/// The broker writes a transaction's markers after it has answered the commit, and until then its records cannot be
/// read. Here an open transaction of another producer makes that moment last.
#[tokio::test]
async fn a_keyed_sink_does_not_take_records_that_cannot_be_read_yet_for_lost_ones() {
    let broker = Broker::with(&["loads"]).await;
    let Engine { sql, .. } = &broker.engine();
    sql.run(SCHEMA).await;
    let create =
        format!("CREATE SINK k FROM loads INTO KAFKA ({}, format = 'upsert', key = 'hub')", broker.topic("loads"));
    sql.has_delivered("k", sql.run(&create).await).await;
    let other = broker.producer(&[("transactional.id", "other"), ("transaction.timeout.ms", "600000")]);
    other.0.init_transactions(TIMEOUT).and_then(|()| other.0.begin_transaction()).unwrap();
    (0..3).for_each(|partition| other.send("loads", partition, "{}", "{}"));
    other.flush();

    sql.run("INSERT INTO parcels VALUES (5, 7, 1)").await;
    // The sink checks its topic every 5 s.
    for _ in 0..80 {
        let sinks = sql.rows("SHOW SINKS").await.to_string();
        assert!(!sinks.contains("lost records"), "{sinks}");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_sink_ends_a_transaction_that_the_broker_left_hanging() {
    let hanging: [(&str, &[usize]); 2] = [("everywhere", &[0, 1, 2]), ("in_part", &[1, 2])];
    let mut broker = Broker::with(&hanging.map(|(sink, _)| sink)).await;
    let engine = broker.engine();
    let sql = &engine.sql;
    sql.run(SCHEMA).await;
    for (sink, _) in hanging {
        let create = format!("CREATE SINK {sink} FROM loads INTO KAFKA ({})", broker.topic(sink));
        sql.has_delivered(sink, sql.run(&create).await).await;
    }

    // Rows keep coming while the sinks stop, so that their last transactions carry changes for every partition.
    let mut parcels = 4;
    let insert_for_ever = async {
        loop {
            let rows = format!("SELECT n, n % 50, 1 FROM generate_series({}, {}) n", parcels + 1, parcels + 50);
            parcels += 50;
            sql.run(&format!("INSERT INTO parcels {rows}")).await;
        }
    };
    let stop_all = async {
        for (sink, _) in hanging {
            sql.has_delivered(sink, sql.run("SELECT count(*) FROM parcels").await).await;
            sql.run(&format!("ALTER SINK {sink} PAUSE")).await;
        }
        // Work that is under way may still finish, and the broker then takes a moment to write its markers.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    };
    tokio::select! { () = stop_all => {}, () = insert_for_ever => {} }
    broker.kill(0).await;
    for (sink, partitions) in hanging {
        partitions.iter().for_each(|&partition| broker.lose_last_marker(sink, partition));
    }
    broker.start().await;

    for (sink, _) in hanging {
        sql.has_delivered(sink, sql.run(&format!("ALTER SINK {sink} RESUME")).await).await;
        let expected = sql.rows("SELECT hub, parcels FROM loads ORDER BY hub::text || ','").await;
        let expected = expected.as_array().unwrap().iter().map(|row| json!([1, {"hub": row[0], "parcels": row[1]}]));
        let topic = Topic::read(&broker, sink);
        assert_eq!(topic.content(), serde_json::Value::from_iter(expected));
        assert_eq!(topic.resets.len(), 1, "the view is not sent again");
    }
}

/// Nobody remembers what was delivered: the view has forgotten that time, and the process is a new one.
#[tokio::test]
async fn after_an_outage_longer_than_the_views_history_a_sink_sends_the_difference() {
    let mut broker = Broker::with(&["whole", "trimmed"]).await;
    let mut engine = broker.engine();
    engine.sql.run(SCHEMA).await;
    for sink in ["whole", "trimmed"] {
        let create = format!("CREATE SINK {sink} FROM loads INTO KAFKA ({})", broker.topic(sink));
        engine.sql.has_delivered(sink, engine.sql.run(&create).await).await;
    }
    broker.kill(0).await;

    engine.sql.run("INSERT INTO parcels VALUES (3, 6, 1), (5, 5, 1)").await;
    let changed_at = engine.sql.run("INSERT INTO parcels VALUES (5, 7, 1)").await;
    engine.sql.fails_with("whole", "cannot write to topic").await;
    engine.crash_and_restart().await;
    until("the view has forgotten", async || {
        let answer = engine.sql.0.read("loads", Some(changed_at)).await;
        answer.err().filter(|error| format!("{error:#}").contains("too long ago"))
    })
    .await;
    engine.sql.run("ALTER SINK trimmed PAUSE").await;
    broker.start().await;
    // Not before the kill, which would undo it: a broker saves where its partitions start only once a minute.
    broker.trim("trimmed", 0..3, 2).await;
    engine.sql.run("ALTER SINK trimmed RESUME").await;

    let content = json!([load(1, 6, 1), load(1, 7, 3), load(1, 9, 1)]);
    engine.sql.has_delivered("whole", changed_at).await;
    let whole = Topic::read(&broker, "whole");
    assert_eq!((whole.content(), whole.resets.len(), whole.history.len()), (content.clone(), 1, 2));
    assert_eq!(whole.history.last_key_value().unwrap().1.len(), 4, "hub 9 is not sent again, nor hub 5 at all");

    engine.sql.has_delivered("trimmed", changed_at).await;
    let trimmed = Topic::read(&broker, "trimmed");
    assert_eq!(trimmed.content(), content);
    assert!(trimmed.resets.last() > Some(&changed_at), "what the topic had said can't be known, so it starts again");
}

/// Has the keyed sink `k` deliver the view `shares` and drops it. Then replaces the view by one of another `query`, and
/// returns the statement that creates the sink again.
async fn deliver_and_replace(broker: &Broker, sql: &Sql, query: &str) -> String {
    let view = |query| format!("CREATE OR REPLACE MATERIALIZED VIEW shares AS {query}");
    let sink =
        format!("CREATE SINK k FROM shares INTO KAFKA ({}, format = 'upsert', key = 'id')", broker.topic("loads"));
    sql.run(&format!("{SCHEMA}; INSERT INTO parcels VALUES (5, 7, 0)")).await;
    sql.run(&view("SELECT id, weight AS share FROM parcels WHERE weight > 0")).await;
    sql.has_delivered("k", sql.run(&sink).await).await;
    sql.run("DROP SINK k").await;
    sql.run(&view(query)).await;
    sink
}

#[tokio::test]
async fn a_keyed_sink_does_not_resume_from_a_broken_view_whose_other_rows_are_those_of_the_topic() {
    let broker = Broker::with(&["loads"]).await;
    let Engine { sql, .. } = &broker.engine();
    sql.run(&deliver_and_replace(&broker, sql, "SELECT id, 1 / weight AS share FROM parcels").await).await;
    sql.fails_with("k", "a row breaks the view").await;
}

#[tokio::test]
async fn a_keyed_sink_sends_a_row_that_its_topic_has_lost_though_the_last_checksum_counts_it() {
    let broker = Broker::with(&["loads"]).await;
    broker.recreate("loads", 1).await;
    let Engine { sql, .. } = &broker.engine();
    let sink = deliver_and_replace(&broker, sql, "SELECT id, weight AS share FROM parcels WHERE id < 5").await;
    broker.trim("loads", [0], 1).await;
    let created = sql.run(&sink).await;
    sql.fails_with("k", "set cleanup.policy=compact").await;
    broker.compact("loads").await;
    sql.has_delivered("k", created).await;
    let source = format!("CREATE SOURCE s INTO copied FROM KAFKA ({})", broker.topic("loads"));
    sql.run(&format!("CREATE TABLE copied (id int PRIMARY KEY); {source}")).await;
    sql.comes_to("SELECT count(*) FROM copied", json!([[4]])).await;
}

#[tokio::test]
async fn a_keyed_sink_stops_if_it_must_compare_with_a_topic_whose_records_have_all_expired() {
    let broker = Broker::with(&["loads"]).await;
    broker.recreate("loads", 1).await;
    let Engine { sql, .. } = &broker.engine();
    let sink = deliver_and_replace(&broker, sql, "SELECT id, weight AS share FROM parcels WHERE id > 1").await;
    // The topic has four rows and the marker of their transaction.
    broker.trim("loads", [0], 5).await;
    sql.run(&sink).await;
    sql.fails_with("k", "set cleanup.policy=compact").await;
}

#[tokio::test]
async fn a_sink_reads_back_a_topic_that_compresses_well_within_its_memory() {
    let broker = Broker::with(&["loads"]).await;
    let engine = broker.engine_with(&["--memory", "256MiB"]);
    let sql = &engine.sql;
    let columns = "id, repeat('x', 100000) AS x, repeat('y', 100000) AS y, repeat('z', 100000) AS z";
    sql.run(&format!("CREATE TABLE t (id int); CREATE MATERIALIZED VIEW v AS SELECT {columns} FROM t")).await;
    sql.has_delivered("k", sql.run(&format!("CREATE SINK k FROM v INTO KAFKA ({})", broker.topic("loads"))).await)
        .await;
    for first in (0..1200).step_by(100) {
        sql.has_delivered("k", sql.run(&format!("INSERT INTO t SELECT generate_series({first}, {first} + 99)")).await)
            .await;
    }
    let before_mib = engine.peak_memory_mib();
    let replaced =
        sql.run(&format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT {columns} FROM t WHERE id > 0")).await;
    sql.has_delivered("k", replaced + 1).await;
    let peak_mib = engine.peak_memory_mib();
    println!("the peak went from {before_mib} MiB to {peak_mib} MiB");
    assert!(peak_mib < before_mib + 128);
}

#[tokio::test]
async fn a_sink_reads_back_a_topic_that_is_larger_than_its_memory() {
    let broker = Broker::with(&["loads"]).await;
    let engine = broker.engine_with(&["--memory", "256MiB"]);
    let sql = &engine.sql;
    // A long name makes the records far larger than the view's rows. They come to about 600 MB.
    let columns = Vec::from_iter((0..100).map(|column| format!("id AS {}_{column}", "c".repeat(50)))).join(", ");
    sql.run(&format!("CREATE TABLE t (id int); CREATE MATERIALIZED VIEW v AS SELECT {columns} FROM t")).await;
    sql.run("INSERT INTO t SELECT generate_series(1, 100000)").await;
    sql.has_delivered("k", sql.run(&format!("CREATE SINK k FROM v INTO KAFKA ({})", broker.topic("loads"))).await)
        .await;
    let before_mib = engine.peak_memory_mib();
    let replaced =
        sql.run(&format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT {columns} FROM t WHERE id = 1")).await;
    sql.has_delivered("k", replaced + 1).await;
    let peak_mib = engine.peak_memory_mib();
    println!("the peak went from {before_mib} MiB to {peak_mib} MiB");
    assert!(peak_mib < before_mib + 256);
}

#[tokio::test]
async fn a_sink_does_not_take_anothers_topic_under_another_name_of_its_brokers() {
    let broker = Broker::with(&["loads"]).await;
    let Engine { sql, .. } = &broker.engine();
    sql.run(&format!("{SCHEMA}; CREATE MATERIALIZED VIEW other AS SELECT * FROM loads WHERE hub = 7")).await;
    let options = broker.topic("loads");
    sql.has_delivered("k", sql.run(&format!("CREATE SINK k FROM loads INTO KAFKA ({options})")).await).await;
    sql.run(&format!("CREATE SINK rival FROM other INTO KAFKA ({})", options.replace("127.0.0.1", "localhost"))).await;
    let is_refused = |line: &serde_json::Value| line["error"].to_string().contains("already writes");
    assert!(is_refused(&sql.shows("rival", |line| line["complete"].is_u64() || is_refused(line)).await));
    sql.has_delivered("rival", sql.run("DROP SINK k").await).await;

    println!("another listener of the same brokers");
    let login = "sasl_mechanism = 'SCRAM-SHA-256', username = 'marrow', password = SECRET right";
    sql.run(&format!("CREATE SINK locked FROM loads INTO KAFKA ({}, {login})", broker.locked_topic("loads"))).await;
    assert!(is_refused(&sql.shows("locked", |line| line["complete"].is_u64() || is_refused(line)).await));
}
