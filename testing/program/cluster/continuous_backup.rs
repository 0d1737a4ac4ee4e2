//! Continuous backup of `serve` and of a cluster, to a folder and to a bucket, and recovery from it.

use std::fs::{self, File};
use std::path::Path;

use deltaflow_launcher::ClusterListing;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Child;

use crate::backups::serve;
use crate::engine::{Engine, Sql, until};
use crate::load::Load;
use crate::rig::{Cluster, Ports};
use crate::unreliable_bucket::UnreliableBucket;

/// A server that has been recovered from a continuous backup.
struct Recovered {
    _process: Child,
    _folder: TempDir,
    _ports: Ports,
    /// The stamp up to which it says that it has been recovered.
    through: u64,
    address: String,
}

impl Recovered {
    async fn from(source: &str, variables: &[(&'static str, String)]) -> Self {
        let folder = TempDir::new().unwrap();
        let ports = Ports::reserve();
        let log = folder.path().join("log");
        let mut command = serve(source, &folder.path().join("data"), &ports);
        let mut process = command.envs(variables.to_vec()).stderr(File::create(&log).unwrap()).spawn().unwrap();
        let through = until("it is recovered", async || {
            let said = fs::read_to_string(&log).unwrap();
            assert_eq!(process.try_wait().unwrap(), None, "{said}");
            said.split_once("up to the stamp ")?.1.split_once(' ')?.0.parse().ok()
        });
        let through = through.await;
        Self {
            _process: process,
            _folder: folder,
            through,
            address: format!("127.0.0.1:{}", ports.first),
            _ports: ports,
        }
    }

    fn listing(&self) -> ClusterListing {
        ClusterListing { http: vec![self.address.clone()], ..ClusterListing::default() }
    }
}

/// Waits until the line of `SHOW BACKUP` satisfies `test`, and returns it.
async fn backup_shows(sql: &Sql, what: &str, test: impl Fn(&Value) -> bool) -> Value {
    until(what, async || Some(sql.rows("SHOW BACKUP").await[0].clone()).filter(&test)).await
}

/// Waits until the backup has everything so far.
async fn await_backup(sql: &Sql) {
    let time = sql.run("SELECT 1").await;
    let has_all = async || {
        let answer = sql.0.sql("SHOW BACKUP").await.unwrap();
        (answer.time > time + answer.rows[0][1].as_u64()? && !answer.rows[0][0].is_null()).then_some(())
    };
    until("the backup has caught up", has_all).await;
}

fn has_text(folder: &Path, text: &str) -> bool {
    std::process::Command::new("grep").args(["-rq", text]).arg(folder).status().unwrap().code() != Some(1)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_loses_under_a_second_whatever_its_nodes_and_its_bucket_do() {
    let bucket = UnreliableBucket::start("safe").await;
    let place = "s3://safe/site";
    let cluster =
        Cluster::up(&format!("--nodes 12 --backup-to {place} --backup-max-lag 1s"), &bucket.aws_variables()).await;
    let sql = Sql::at(cluster.listing().http);
    let load = Load::start(&cluster).await;
    load.carries_on().await;
    cluster.kill(&["sequencer-0", "store-0"]).await;
    let amid_faults = load.latest_time();
    load.carries_on().await;
    cluster.start("sequencer-0").await;
    cluster.kill(&["sequencer-1"]).await;
    load.carries_on().await;

    // The site is cut off from its bucket, so what the bucket has now is what a disaster would leave.
    bucket.refuse_all(true);
    let is_named = |line: &Value| line[3].as_str().is_some_and(|it| it.contains(place) && it.contains("503"));
    backup_shows(&sql, "input waits for the bucket", |line| line[2] == true && is_named(line)).await;
    let metrics = sql.0.fetch("/metrics").await.unwrap().unwrap();
    assert!(String::from_utf8_lossy(&metrics).contains("deltaflow_backup_failing 1"));
    let last_acknowledged = load.latest_time();
    let after_disaster = Recovered::from(place, &bucket.server.aws_variables()).await;
    assert!(after_disaster.through + 1000 >= last_acknowledged, "{} {last_acknowledged}", after_disaster.through);

    bucket.refuse_all(false);
    load.carries_on().await;
    let stamps = load.finish().await;
    await_backup(&sql).await;
    drop(cluster);
    stamps.resume_from(after_disaster.through, after_disaster.listing()).await;
    for source in [format!("{place}@{amid_faults}"), place.into()] {
        let recovered = Recovered::from(&source, &bucket.aws_variables()).await;
        assert!(if source == place { recovered.through > last_acknowledged } else { recovered.through == amid_faults });
        stamps.resume_from(recovered.through, recovered.listing()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn mistakes_are_undone_beside_the_live_tables_and_a_purge_is_not() {
    let place = TempDir::new().unwrap();
    let ports = Ports::reserve();
    let flags = vec![&*format!("--backup-to={}", place.path().display()).leak()];
    let mut engine = Engine::start(ports.first, String::new(), flags.leak());
    let sql = Sql::at(engine.sql.0.addresses().to_vec());
    let schema = "CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE people (id int PRIMARY KEY, name text NOT NULL, mood mood, gone bool, version int NOT NULL)
            WITH (version_column = 'version');
        CREATE TABLE notes (note text);
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM people";
    sql.run(schema).await;
    let name = "Zebediah Montgomery-Featherstonehaugh the Younger";
    sql.run(&format!("INSERT INTO people VALUES (1, 'Ada', 'calm', false, 1), (2, '{name}', NULL, false, 1)")).await;
    let before = sql.run("INSERT INTO notes VALUES ('twice'), ('twice')").await;
    engine.crash_and_restart().await;
    sql.run("ALTER TYPE mood ADD VALUE 'cross'").await;
    sql.run("UPDATE people SET gone = true, version = 2 WHERE id = 2").await;
    await_backup(&sql).await;
    assert!(has_text(place.path(), "Zebediah"));
    sql.run("PURGE FROM people WHERE gone OR name = 'Hezekiah'").await;
    let deleted = sql.run("DELETE FROM people").await;
    sql.run("DROP TABLE notes").await;

    sql.run(&format!("RESTORE TABLE notes AS OF {deleted} INTO notes")).await;
    assert_eq!(sql.rows("SELECT * FROM notes").await, json!([["twice"], ["twice"]]));
    let script = format!("RESTORE TABLE people AS OF {before} INTO former; INSERT INTO people SELECT * FROM former");
    sql.run(&script).await;
    assert_eq!(sql.rows("SELECT * FROM people").await, json!([[1, "Ada", "calm", false, 1]]));
    for (statement, words) in [
        (format!("RESTORE TABLE people AS OF {before} INTO notes"), "already exists"),
        (format!("RESTORE TABLE nobody AS OF {before} INTO other"), "there was no table"),
        ("RESTORE TABLE people AS OF '2020-01-01 12:00+01' INTO other".into(), "2020-01-01T11:00"),
        ("RESTORE TABLE people AS OF 'lately' INTO other".into(), "not a moment"),
        (format!("BEGIN; RESTORE TABLE people AS OF {before} INTO other; COMMIT"), "inside a transaction"),
    ] {
        let error = sql.0.sql(&statement).await.err().unwrap().to_string();
        assert!(error.contains(words), "{statement}: {error}");
    }

    let is_erased = async || (!has_text(place.path(), "Zebediah\\|Hezekiah")).then_some(());
    until("the purge has reached every file of the backup", is_erased).await;
    let recovered = Recovered::from(&format!("{}@{before}", place.path().display()), &[]).await;
    let sql = Sql::at(vec![recovered.address.clone()]);
    assert_eq!(sql.rows("SELECT name, (SELECT * FROM total) FROM people").await, json!([["Ada", 1]]));
    assert_eq!(sql.rows("SHOW AUDIT LOG CONTAINING 'DROP TABLE notes'").await.as_array().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_goes_on_from_an_old_moment_until_its_clock_is_resumed() {
    let place = TempDir::new().unwrap();
    let ports = Ports::reserve();
    let flags = vec![&*format!("--backup-to={}", place.path().display()).leak()];
    let engine = Engine::start(ports.first, "127.0.0.1".into(), flags.leak());
    let schema = format!(
        "CREATE TABLE pings (at timestamptz NOT NULL) WITH (event_time = 'at', retention = '1 hour');
         CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM pings;
         CREATE SOURCE feed INTO pings FROM KAFKA (brokers = '127.0.0.1:{}', topic = 'pings')",
        ports.first + 1
    );
    engine.sql.run(&schema).await;
    // The row expires while the old engine runs. The new one has it for ten seconds of its own time.
    let moment = engine.sql.run("INSERT INTO pings VALUES (now() - interval '3590 seconds')").await;
    engine.sql.comes_to("SELECT * FROM total", json!([[0]])).await;
    await_backup(&engine.sql).await;
    drop(engine);

    let cluster = Cluster::up(&format!("--nodes 12 --restore {}@{moment}", place.path().display()), &[]).await;
    let sql = Sql::at(cluster.listing().http);
    let answer = sql.0.sql("SELECT * FROM total").await.unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(answer.time + 9_000 < now, "{} {now}", answer.time);
    assert!(answer.rows == [[1]] || answer.time > moment + 5_000, "{:?}", answer.rows);
    sql.shows("feed", |line| line["status"] == "paused").await;
    assert!(sql.0.sql("ALTER SOURCE feed RESUME").await.err().unwrap().to_string().contains("behind the clock"));
    assert_eq!(sql.rows("SHOW AUDIT LOG CONTAINING 'CREATE TABLE pings'").await.as_array().unwrap().len(), 1);

    sql.run("RESUME CLOCK").await;
    until("commit time is the present", async || (sql.run("SELECT 1").await >= now).then_some(())).await;
    sql.comes_to("SELECT * FROM total", json!([[0]])).await;
    sql.run("ALTER SOURCE feed RESUME").await;
}
