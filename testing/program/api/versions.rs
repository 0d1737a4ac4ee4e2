//! In a table with a `version_column`, an older row never replaces, deletes or brings back a newer one.

use std::collections::BTreeMap;
use std::path::Path;

use fastrand::Rng;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use crate::client::{Client, Engine};
use crate::live::skip;
use crate::restart::launch_with;

const KEYS: i64 = 10;
/// The rows beyond the keys that are played with make the files large, so that changes to them are deferred.
const SCHEMA: &str = "
    CREATE TABLE t (k int PRIMARY KEY, v bigint, note text NOT NULL) WITH (version_column = 'v');
    INSERT INTO t SELECT g * (1 - g % 2 * 2), 0, md5(g::text) FROM generate_series(100, 120000) g;
    CREATE TABLE seen (step int, k int, v bigint, note text);
    CREATE MATERIALIZED VIEW played AS SELECT k, v, note FROM t WHERE k BETWEEN 0 AND 99";
const PLAYED: &str = "SELECT k, v, note FROM t WHERE k BETWEEN 0 AND 99 ORDER BY k";

/// What the table should hold: each key's version, and its note unless it has been deleted.
#[derive(Default)]
struct Statuses(BTreeMap<i64, (i64, Option<String>)>);

impl Statuses {
    fn change(&mut self, key: i64, version: Option<i64>, note: Option<&str>) {
        let held = self.0.get(&key).map(|held| held.0);
        if let Some(version) = version.or(held).filter(|&version| Some(version) >= held) {
            self.0.insert(key, (version, note.map(Into::into)));
        }
    }

    fn has_row(&self, key: i64) -> bool {
        self.0.get(&key).is_some_and(|held| held.1.is_some())
    }

    fn rows(&self) -> Value {
        self.0.iter().filter_map(|(key, (version, note))| Some(json!([key, version, note.as_ref()?]))).collect()
    }

    /// Makes a random change, and returns the statement that does the same.
    fn statement(&mut self, random: &mut Rng, step: i64) -> String {
        let key = random.i64(0..KEYS);
        let version = step / 8 + random.i64(0..5);
        let note = format!("n{}", random.u8(..4));
        let insert = format!("INSERT INTO t (k, v, note) VALUES ({key}, {version}, '{note}')");
        let kind = random.u8(..5);
        match kind {
            0 | 1 => self.change(key, Some(version), Some(&note)),
            2 if !self.has_row(key) => self.change(key, Some(version), Some(&note)),
            3 if self.has_row(key) => self.change(key, Some(version), Some(&note)),
            4 => self.change(key, None, None),
            _ => {}
        }
        match kind {
            0 => insert,
            1 => format!("{insert} ON CONFLICT (k) DO UPDATE SET v = excluded.v, note = excluded.note"),
            2 => format!("{insert} ON CONFLICT DO NOTHING"),
            3 => format!("UPDATE t SET v = {version}, note = '{note}' WHERE k = {key}"),
            _ => format!("DELETE FROM t WHERE k = {key}"),
        }
    }

    /// Sends a random batch of upserts or deletes, which may have a key several times.
    async fn send_batch(&mut self, client: &Client, random: &mut Rng, step: i64) {
        let deletes = random.bool();
        let mut body = String::from("k,v,note\n");
        for _ in 0..random.usize(1..6) {
            let key = random.i64(0..KEYS);
            let version = Some(step / 8 + random.i64(0..5)).filter(|_| !deletes || random.bool());
            let note = format!("n{}", random.u8(..4));
            self.change(key, version, Some(&*note).filter(|_| !deletes));
            body += &format!("{key},{},{note}\n", version.map(|it| it.to_string()).unwrap_or_default());
        }
        client.csv(if deletes { "t?op=delete" } else { "t" }, &body).await.expect(200);
    }

    /// Purges by a random condition. A purged key is forgotten, and a delete is judged as a row without a note.
    fn purge(&mut self, random: &mut Rng, step: i64) -> String {
        let number = random.i64(0..4);
        let kind = random.u8(..4);
        self.0.retain(|key, (version, note)| match kind {
            0 => *key != number,
            1 => *version != step / 8 + 1 + number,
            2 => note.is_some(),
            _ => note.as_ref() != Some(&format!("n{number}")),
        });
        let version = step / 8 + 1 + number;
        let conditions =
            [format!("k = {number}"), format!("v = {version}"), "_deleted".into(), format!("note = 'n{number}'")];
        conditions[kind as usize].clone()
    }

    async fn check(&self, client: &Client, context: &str) {
        assert_eq!(client.rows(PLAYED).await, self.rows(), "{context}");
        assert_eq!(client.rows("SELECT * FROM played ORDER BY k").await, self.rows(), "{context}");
    }
}

async fn session(address: std::net::SocketAddr) -> tokio_postgres::Client {
    let options = format!("host={} port={} user=test", address.ip(), address.port());
    let (session, connection) = tokio_postgres::connect(&options, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    session
}

fn deltaflow() -> Command {
    Command::new(env!("CARGO_BIN_EXE_deltaflow"))
}

async fn back_up(client: &Client, place: &Path) {
    let outcome = deltaflow().arg("backup").arg(place).arg(format!("--http={}", client.address)).output().await;
    assert!(outcome.as_ref().unwrap().status.success(), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn random_changes_leave_the_newest_rows_through_alterations_purges_kills_and_restores() {
    futures::future::join_all((0..2).map(play)).await;
}

async fn play(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let scratch = TempDir::new().unwrap();
    let mut data = scratch.path().join("data");
    let (mut server, mut client) = launch_with(deltaflow(), &data, &[]).await;
    client.sql(SCHEMA).await.expect(200);
    let mut statuses = Statuses::default();
    let mut events =
        ["", "IN PLACE", "REBUILD", "", "IN PLACE", "REBUILD", "column", "check", "kill", "kill", "restore"];
    random.shuffle(&mut events);
    for (round, event) in (0..).zip(["backup"].into_iter().chain(events).chain(["restore", "kill"])) {
        for step in round * 8..(round + 1) * 8 {
            if random.bool() {
                statuses.send_batch(&client, &mut random, step).await;
            } else {
                // A transaction reads what it will commit.
                let statements = Vec::from_iter((0..random.usize(1..5)).map(|_| statuses.statement(&mut random, step)));
                let script =
                    format!("{}; INSERT INTO seen SELECT {step}, * FROM ({PLAYED}) AS own", statements.join("; "));
                client.sql(&script).await.expect(200);
                let seen = client.rows(&format!("SELECT k, v, note FROM seen WHERE step = {step} ORDER BY k")).await;
                assert_eq!(seen, statuses.rows(), "seed {seed}: {script}");
            }
            statuses.check(&client, &format!("seed {seed}, step {step}")).await;
        }
        let backups = scratch.path().join("backups");
        match event {
            "backup" => back_up(&client, &backups).await,
            "column" => drop(client.sql("ALTER TABLE t ADD COLUMN later int").await.expect(200)),
            "check" => drop(client.sql("ALTER TABLE t ADD CHECK (note IS NOT NULL)").await.expect(200)),
            "kill" => {
                server.kill().await.unwrap();
                (server, client) = launch_with(deltaflow(), &data, &[]).await;
            }
            "restore" => {
                back_up(&client, &backups).await;
                server.kill().await.unwrap();
                data = scratch.path().join(format!("data-{round}"));
                (server, client) = launch_with(deltaflow(), &data, &["--restore", backups.to_str().unwrap()]).await;
            }
            method => {
                let condition = statuses.purge(&mut random, round * 8);
                client.sql(&format!("PURGE {method} FROM t WHERE {condition}")).await.expect(200);
            }
        }
        statuses.check(&client, &format!("seed {seed}, after {event:?} in round {round}")).await;
    }
    assert_eq!(client.rows("VERIFY played").await[0][2], 0);
}

#[tokio::test]
async fn no_reader_or_writer_meets_a_remembered_delete_or_its_column() {
    let engine = Engine::with(
        "CREATE TABLE t (k int PRIMARY KEY, v int, n int NOT NULL) WITH (version_column = 'v');
         ALTER TABLE t ADD COLUMN note text;
         CREATE INDEX ON t (n);
         CREATE MATERIALIZED VIEW shares AS SELECT k, 12 / coalesce(n, 0) AS share FROM t WHERE 1 / (k - 2) < 9;
         INSERT INTO t VALUES (1, 1, 3, 'a'), (2, 1, 4, 'b');
         DELETE FROM t WHERE k = 2",
    )
    .await;
    let row = json!([[1, 1, 3, "a"]]);
    for query in ["TABLE t", "SELECT t.* FROM t WHERE k IN (1, 2)", "UPDATE t SET n = 3 RETURNING *"] {
        assert_eq!(engine.rows(query).await, row, "{query}");
    }
    assert_eq!(engine.get("/v1/tables/t/rows").await.expect(200)["rows"], row);
    assert_eq!(engine.rows("TABLE shares").await, json!([[1, 4]]));
    assert_eq!(engine.rows("SELECT to_json(t)::text FROM t").await, json!([[r#"{"k":1,"v":1,"n":3,"note":"a"}"#]]));
    let columns = "SELECT column_name FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position";
    assert_eq!(engine.rows(columns).await, json!([["k"], ["v"], ["n"], ["note"]]));
    assert!(!engine.get("/v1/catalog").await.text.contains("_deleted"));
    assert_eq!(engine.get("/v1/tables").await.expect(200)[0]["version_column"], "v");
    for statement in ["SELECT _deleted FROM t", "UPDATE t SET _deleted = true", "CREATE INDEX ON t (_deleted)"] {
        assert!(engine.sql(statement).await.text.contains("does not exist"), "{statement}");
    }
    engine.csv("t", "k,v,n,_deleted\n1,9,3,true\n").await.fails(400, "undefined_column");

    // Tombstones are in the index of `n` too, with nulls, and must not be taken for its first rows.
    let many = "INSERT INTO t SELECT g, 1, g FROM generate_series(10, 99) g; DELETE FROM t WHERE k >= 60";
    engine.sql(many).await.expect(200);
    let keys = Vec::from_iter([1].into_iter().chain(10..60).map(|key| [key]));
    for limit in 1..keys.len() {
        assert_eq!(engine.rows(&format!("SELECT k FROM t ORDER BY n, k LIMIT {limit}")).await, json!(keys[..limit]));
    }
    engine.sql("DELETE FROM t WHERE k >= 10").await.expect(200);

    // A statement counts only the rows that it has replaced, and `COPY` goes by versions as any write does.
    let session = session(engine.server.pg).await;
    assert_eq!(session.execute("UPDATE t SET v = 0, note = 'older'", &[]).await.unwrap(), 0);
    let mut copy = std::pin::pin!(session.copy_in("COPY t FROM STDIN (FORMAT csv)").await.unwrap());
    futures::SinkExt::send(&mut copy, &b"1,5,6,new\n1,4,6,old\n2,0,6,old\n"[..]).await.unwrap();
    copy.finish().await.unwrap();
    assert_eq!(engine.rows("TABLE t").await, json!([[1, 5, 6, "new"]]));

    let copy = "CREATE TABLE copy WITH (version_column = 'v') AS TABLE t";
    for (statement, words) in [
        (copy, "needs a primary key"),
        ("ALTER TABLE t RENAME note TO _deleted", "already exists"),
        ("UPDATE t SET k = 3", "changing the key"),
        ("UPDATE t SET v = NULL", "not-null"),
        ("CREATE TABLE u (k int PRIMARY KEY, v text) WITH (version_column = 'v')", "integer, date or timestamp"),
        (
            "CREATE TABLE u (k int PRIMARY KEY, v int, at timestamp)
               WITH (version_column = 'v', event_time = 'at', retention = '1 day')",
            "must be the event_time",
        ),
    ] {
        let reply = engine.sql(statement).await;
        assert!(reply.text.contains(words), "{statement}: {}", reply.text);
    }
}

#[tokio::test]
async fn an_expired_row_displaces_nothing_and_a_delete_is_remembered_under_another_retention() {
    let engine = Engine::with(
        "CREATE TABLE t (k int PRIMARY KEY, at timestamptz) WITH (version_column = 'at', event_time = 'at', retention = '8 hours');
         CREATE MATERIALIZED VIEW keys AS SELECT k FROM t WHERE at > now() - interval '1 day' ORDER BY k;
         INSERT INTO t VALUES (1, now()), (2, now()), (3, now())",
    )
    .await;
    engine.sql("INSERT INTO t VALUES (1, now() - interval '9 hours')").await.expect(200);
    engine.csv("t?op=delete", "k\n2\n").await.expect(200);
    skip(&engine, &engine, 7200).await;
    // A delete is never too late.
    engine.sql("ALTER TABLE t SET (retention = '6 hours', lateness = '1 hour')").await.expect(200);
    skip(&engine, &engine, 600).await;
    engine.sql("DELETE FROM t WHERE k = 3").await.expect(200);
    assert_eq!(engine.rows("TABLE keys").await, json!([[1]]));

    engine.sql("INSERT INTO t VALUES (4, now()); DELETE FROM t WHERE k = 4").await.expect(200);
    engine.sql("ALTER TABLE t SET (retention = '7 hours')").await.expect(200);
    engine.sql("INSERT INTO t VALUES (4, now() - interval '1 minute')").await.expect(200);
    assert_eq!(engine.rows("TABLE keys").await, json!([[1]]));
    skip(&engine, &engine, 8 * 3600).await;
    assert_eq!(engine.rows("TABLE keys").await, json!([]));
}
