//! Opens a data folder and a backup from each release, which `cargo xtask fixtures` recorded in `testing/fixtures`.
//!
//! An archive also holds the answers that its release gave, so later releases may record other tables and views.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use deltaflow_wire::Format;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::client::{Client, send};
use crate::restart::launch_with;

const PROGRAM: &str = env!("CARGO_BIN_EXE_deltaflow");
const TOKEN: &str = "the-administrators-own-token";
const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/fixtures");
const SCHEMA: &str = include_str!("../../fixtures/schema.sql");
/// Changes that the backup lacks, and that the data folder has only in its latest ticks.
const LATER_CHANGES: &str = "
    ALTER TABLE hubs ADD COLUMN docks int;
    UPDATE hubs SET region = 'west' WHERE id = 2;
    DELETE FROM parcels WHERE id % 10 = 3;
    CREATE MATERIALIZED VIEW docks AS SELECT region, sum(docks) AS docks FROM hubs GROUP BY region";
/// Changes that need the views' state, and the tables' defaults. They are made after the data has been opened.
const NEXT_CHANGES: &str = "
    UPDATE hubs SET region = 'south' WHERE id = 1;
    DELETE FROM parcels WHERE id % 7 = 0;
    INSERT INTO parcels (id, hub) VALUES (1000, 2);
    INSERT INTO scans VALUES (1000, 3, '2020-01-01 09:00Z')";
const RESENT_BATCH: &str = "parcel,hub,at\n5,1,2020-01-01 08:00Z";

/// What a release answered, as pairs of a query and its rows.
#[derive(Serialize, Deserialize)]
struct Answers {
    token: String,
    batch_stamp: u64,
    at_backup: Vec<(String, Value)>,
    at_end: Vec<(String, Value)>,
}

/// Records the fixture first if `RECORD_FIXTURES` is set.
#[tokio::test]
async fn the_data_and_the_backups_of_every_release_can_be_opened() {
    if std::env::var_os("RECORD_FIXTURES").is_some() {
        record(&Path::new(FIXTURES).join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz"))).await;
    }
    let files = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let archives = Vec::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == "gz")));
    assert!(!archives.is_empty(), "run `cargo xtask fixtures`");
    for archive in archives {
        println!(
            "Opening {}. If this fails, raise STATE_VERSION if plans or operators have changed. Otherwise a format has \
             changed its meaning: undo that, or run `cargo xtask fixtures` if nobody can have this release's data yet.",
            archive.display()
        );
        tokio::join!(open_data(&archive, false), open_data(&archive, true), open_backup(&archive));
    }
}

/// The backup was made by release 0.1.0, from `range_frames.sql`. That release gave each of its views a wrong answer.
#[tokio::test]
async fn the_range_frames_of_the_first_release_are_corrected() {
    let folder = TempDir::new().unwrap();
    let archive = Path::new(FIXTURES).join("views/range_frames.tar.gz");
    run(Command::new("tar").arg("-xzmf").arg(archive).current_dir(&folder)).await;
    let restore = format!("--restore={}", folder.path().join("backup").display());
    let (_server, client) = serve(&folder.path().join("restored"), &[&restore]).await;
    let views = definitions(&client).await;
    assert_eq!(views.len(), 5);
    for change in ["SELECT 1", "INSERT INTO t SELECT k + 10, n, x, at FROM t WHERE k <> 2"] {
        client.sql(change).await.expect(200);
        for (name, definition) in &views {
            let bound_today = client.rows(&listing(&format!("({})", definition.trim_end_matches(';')))).await;
            assert_eq!(client.rows(&listing(name)).await, bound_today, "{name}");
        }
    }
    assert_eq!(client.rows(&listing("plain")).await, client.rows(&listing("later")).await);
    client.sql("TABLE negative").await.fails(400, "invalid_argument");
}

/// Opens the data folder. If its `state_is_foreign`, the checkpoints are first given a format that no release has.
async fn open_data(archive: &Path, state_is_foreign: bool) {
    let (folder, answers) = unpack(archive).await;
    let data = folder.path().join("data");
    for manifest in checkpoint_manifests(&data).iter().filter(|_| state_is_foreign) {
        fs::write(manifest, Format::new("checkpoint manifest", u16::MAX).seal(b"unknown")).unwrap();
    }
    let (_server, client) = serve(&data, &[]).await;
    check(&client, &answers, &answers.at_end).await;
}

async fn open_backup(archive: &Path) {
    let (folder, answers) = unpack(archive).await;
    let restore = format!("--restore={}", folder.path().join("backup").display());
    let (_server, client) = serve(&folder.path().join("restored"), &[&restore]).await;
    check(&client, &answers, &answers.at_backup).await;
}

/// Checks that the answers, the receipts, the tokens and the constraints have survived, and that the views go on.
async fn check(client: &Client, answers: &Answers, expected: &[(String, Value)]) {
    for (query, rows) in expected {
        assert_eq!(&client.rows(query).await, rows, "{query}");
    }
    assert_eq!(send(client.numbered_csv("scans", RESENT_BATCH, 1)).await.time(), answers.batch_stamp);
    let dispatcher = client.bearing(&answers.token);
    dispatcher.get("/v1/views/by_region").await.expect(200);
    assert_eq!(client.sql("INSERT INTO parcels (id, hub, kilos) VALUES (999, 1, -1)").await.status, 400);

    client.sql(NEXT_CHANGES).await.expect(200);
    for (name, definition) in definitions(client).await {
        let maintained = client.rows(&listing(&name)).await;
        assert_eq!(
            maintained,
            client.rows(&listing(&format!("({})", definition.trim_end_matches(';')))).await,
            "{name}"
        );
    }
}

async fn record(archive: &Path) {
    let folder = TempDir::new().unwrap();
    let data = folder.path().join("data");
    let (mut server, client) = serve(&data, &[]).await;
    for script in SCHEMA.split("\n\n") {
        client.sql(script).await.expect(200);
    }
    let token = client.rows("CREATE TOKEN wall FOR ROLE dispatch").await[0][1].as_str().unwrap().into();
    let batch_stamp = send(client.numbered_csv("scans", RESENT_BATCH, 1)).await.time();
    let at_backup = read_everything(&client).await;
    let address = client.address.to_string();
    run(Command::new(PROGRAM).args(["backup", "backup", "--token", TOKEN, "--http", &address]).current_dir(&folder))
        .await;
    while checkpoint_manifests(&data).is_empty() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    client.sql(LATER_CHANGES).await.expect(200);
    let at_end = read_everything(&client).await;
    server.kill().await.unwrap();

    let answers = Answers { token, batch_stamp, at_backup, at_end };
    fs::write(folder.path().join("answers.json"), serde_json::to_vec(&answers).unwrap()).unwrap();
    let mut tar = Command::new("tar");
    tar.args(["--numeric-owner", "--owner=0", "--group=0", "-czf"]).arg(archive);
    run(tar.args(["answers.json", "backup", "data"]).current_dir(&folder)).await;
}

async fn read_everything(client: &Client) -> Vec<(String, Value)> {
    let views = definitions(client).await.into_iter().map(|(name, _)| name);
    let mut answers = Vec::new();
    for query in ["hubs", "parcels", "scans"].map(String::from).into_iter().chain(views).map(|it| listing(&it)) {
        let rows = client.rows(&query).await;
        answers.push((query, rows));
    }
    answers
}

/// The name and the query of each materialized view.
async fn definitions(client: &Client) -> Vec<(String, String)> {
    serde_json::from_value(client.rows("SELECT matviewname, definition FROM pg_matviews ORDER BY 1").await).unwrap()
}

/// A query for all the rows of `relation`, in the order of its first two columns, which tell its rows apart.
fn listing(relation: &str) -> String {
    format!("SELECT * FROM {relation} AS listed ORDER BY 1, 2")
}

fn checkpoint_manifests(data: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(data.join("checkpoints")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|it| it == "manifest")).collect()
}

async fn serve(data: &Path, flags: &[&str]) -> (Child, Client) {
    let (server, client) = launch_with(Command::new(PROGRAM), data, &[&["--token", TOKEN], flags].concat()).await;
    (server, client.bearing(TOKEN))
}

async fn unpack(archive: &Path) -> (TempDir, Answers) {
    let folder = TempDir::new().unwrap();
    run(Command::new("tar").arg("-xzmf").arg(archive).current_dir(&folder)).await;
    let answers = serde_json::from_slice(&fs::read(folder.path().join("answers.json")).unwrap()).unwrap();
    (folder, answers)
}

async fn run(command: &mut Command) {
    assert!(command.status().await.unwrap().success(), "{command:?}");
}
