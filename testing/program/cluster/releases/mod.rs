//! Opens what each release has stored, which `cargo xtask fixtures` recorded in `testing/fixtures`.
//!
//! An archive holds the folder of one process, a backup of it, and the folders of a cluster. It also holds the answers that
//! its release gave, so later releases may record other tables and views.

mod record;

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use deltaflow_client::ApiClient;
use deltaflow_wire::Format;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::SemaphorePermit;

use crate::engine::{Sql, until};
use crate::rig::{Ports, TIMEOUT, TURNS};

const PROGRAM: &str = env!("CARGO_BIN_EXE_deltaflow");
const TOKEN: &str = "the-administrators-own-token";
const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/fixtures");
/// A cluster's log states its nodes' addresses, so every recorded cluster has the ports from this one on.
const CLUSTER_PORT: u16 = 24_701;
/// Changes that need the views' state, and the tables' defaults. They are made after the data has been opened.
const NEXT_CHANGES: &str = "
    UPDATE hubs SET region = 'south' WHERE id = 1;
    DELETE FROM parcels WHERE id % 7 = 0;
    INSERT INTO parcels (id, hub) VALUES (1000, 2);
    INSERT INTO scans VALUES (1000, 3, '2020-01-01 09:00Z');
    INSERT INTO depots (id) VALUES (3);
    INSERT INTO pings VALUES (3, now())";

/// What a release answered about one of the things that it stored.
#[derive(Serialize, Deserialize)]
struct Answers {
    /// The token of the role `dispatch`.
    token: String,
    /// The receipt of the batch that [`send_batch`] sends.
    receipt: Value,
    /// The position of each source, by name.
    offsets: Vec<(String, Value)>,
    /// Pairs of a query and its rows.
    rows: Vec<(String, Value)>,
}

/// Records the fixture first if `RECORD_FIXTURES` is set. `RECORDED_PROGRAM` may name the build that is to write it.
#[tokio::test(flavor = "multi_thread")]
async fn the_folders_and_the_backups_of_every_release_can_be_opened() {
    if std::env::var_os("RECORD_FIXTURES").is_some() {
        record::record(&std::env::var("RECORDED_PROGRAM").unwrap_or(PROGRAM.into())).await;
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
        open_cluster(&archive).await;
    }
}

/// Opens the folder of one process. If its `state_is_foreign`, the checkpoints are first given a format that no release has.
async fn open_data(archive: &Path, state_is_foreign: bool) {
    let (folder, answers) = unpack(archive, "data").await;
    let data = folder.path().join("data");
    for manifest in checkpoint_manifests(&data).iter().filter(|_| state_is_foreign) {
        fs::write(manifest, Format::new("checkpoint manifest", u16::MAX).seal(b"unknown")).unwrap();
    }
    let server = Serving::start(PROGRAM, &data, &[]);
    check(&server.sql, &answers).await;
}

async fn open_backup(archive: &Path) {
    let (folder, answers) = unpack(archive, "backup").await;
    let restore = format!("--restore={}", folder.path().join("backup").display());
    let unasked = Serving::start(PROGRAM, &folder.path().join("unasked"), &[&restore]);
    unasked.sql.rows("SELECT 1").await;
    let dispatcher = ApiClient::new(unasked.sql.0.addresses(), Some(answers.token.clone())).unwrap();
    assert!(dispatcher.read("by_region", None).await.is_err(), "a token came back unasked");
    drop(unasked);

    let flags = [&*restore, "--keep-tokens"];
    let server = Serving::start(PROGRAM, &folder.path().join("restored"), &flags);
    check(&server.sql, &answers).await;
}

async fn open_cluster(archive: &Path) {
    let (folder, answers) = unpack(archive, "cluster").await;
    let cluster = FixedCluster::up(PROGRAM, &folder.path().join("cluster"), &[]).await;
    check(&cluster.sql, &answers).await;
}

/// Checks that the rows, roles, receipts, positions and rules have survived, and that the views and the archive go on.
async fn check(sql: &Sql, answers: &Answers) {
    for (query, rows) in &answers.rows {
        let mut found = sql.rows(query).await;
        // Releases before 0.5.0 listed three columns, and their views are in UTC with the month first.
        if query == "SHOW VIEWS" && rows[0].get(3).is_none() {
            for row in found.as_array_mut().unwrap() {
                assert_eq!(row.as_array_mut().unwrap().split_off(3)[..2], ["UTC", "MDY"]);
            }
        }
        assert_eq!(&found, rows, "{query}");
    }
    for (source, offsets) in &answers.offsets {
        assert_eq!(&sql.shows(source, |_| true).await["offsets"], offsets, "{source}");
    }
    let resent = send_batch(sql).await;
    assert_eq!((&resent["time"], &resent["duplicate"]), (&answers.receipt["time"], &json!(true)));
    let dispatcher = ApiClient::new(sql.0.addresses(), Some(answers.token.clone())).unwrap();
    dispatcher.read("by_region", None).await.unwrap();
    assert!(dispatcher.read("latest", None).await.is_err(), "the role has no grant on it");

    let refusal = async |statement| format!("{:#}", sql.0.sql(statement).await.err().expect(statement));
    assert!(refusal("INSERT INTO parcels (id, hub, kilos) VALUES (999, 1, -1)").await.contains("violates check"));
    assert!(refusal("INSERT INTO hubs (id, region) VALUES (4, 'it''s')").await.contains("violates check"));
    assert!(refusal("INSERT INTO depots VALUES (3, 31)").await.contains("violates check"));
    assert!(refusal("TABLE resting").await.contains("an administrator suspended it"));

    sql.run("ALTER MATERIALIZED VIEW resting RESUME").await;
    sql.run(NEXT_CHANGES).await;
    assert_eq!(sql.rows("SELECT state, kilos::text FROM parcels WHERE id = 1000").await, json!([["new", "1.50"]]));
    sql.comes_to("SELECT hub, pings FROM totals_archive ORDER BY 1", json!([[1, 2], [2, 1], [3, 1]])).await;
    for (name, definition) in definitions(sql).await {
        let query = definition.trim_end_matches(';').trim_end_matches(" EMIT FINAL");
        // The text of `renamed` has the names that its table and its column had when it was created.
        let query = query.replace("sites", "depots").replace("berths", "bays");
        assert_eq!(sql.rows(&listing(&name)).await, sql.rows(&listing(&format!("({query})"))).await, "{name}");
    }
}

/// Sends the same batch each time, and returns its receipt.
async fn send_batch(sql: &Sql) -> Value {
    let url = format!("http://{}/v1/tables/scans/rows", sql.0.addresses()[0]);
    let request = reqwest::Client::builder().no_proxy().build().unwrap().post(url).bearer_auth(TOKEN);
    let request = request.header("Deltaflow-Producer", "truck").header("Deltaflow-Sequence", 1);
    let request = request.header("Content-Type", "text/csv").body("parcel,hub,at\n5,1,2020-01-01 08:00Z");
    let body = request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
    serde_json::from_slice(&body).unwrap()
}

/// The name and the query of each materialized view.
async fn definitions(sql: &Sql) -> Vec<(String, String)> {
    serde_json::from_value(sql.rows("SELECT matviewname, definition FROM pg_matviews ORDER BY 1").await).unwrap()
}

/// A query for all the rows of `relation`, in the order of its first two columns, which tell its rows apart.
fn listing(relation: &str) -> String {
    format!("SELECT * FROM {relation} AS listed ORDER BY 1, 2")
}

fn checkpoint_manifests(data: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(data.join("checkpoints")).into_iter().flatten().map(|entry| entry.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|it| it == "manifest")).collect()
}

/// Unpacks one `part` of an archive, and returns the answers that belong to it.
async fn unpack(archive: &Path, part: &str) -> (TempDir, Answers) {
    let folder = TempDir::new().unwrap();
    let answers = format!("{part}.json");
    run(Command::new("tar").arg("-xzmf").arg(archive).args([part, &answers]).current_dir(&folder)).await;
    let answers = serde_json::from_slice(&fs::read(folder.path().join(answers)).unwrap()).unwrap();
    (folder, answers)
}

async fn run(command: &mut Command) {
    let status = tokio::time::timeout(TIMEOUT, command.kill_on_drop(true).status()).await.expect("the command ends");
    assert!(status.unwrap().success(), "{command:?}");
}

fn as_administrator(port: u16) -> Sql {
    Sql(ApiClient::new(vec![format!("127.0.0.1:{port}")], Some(TOKEN.into())).unwrap())
}

/// `serve` of some release.
struct Serving {
    process: Child,
    sql: Sql,
    _ports: Ports,
}

impl Serving {
    fn start(program: &str, data: &Path, flags: &[&str]) -> Self {
        let ports = Ports::reserve();
        let mut command = Command::new(program);
        command.args(["serve", "--workers=2", "--pg=127.0.0.1:0", &format!("--http=127.0.0.1:{}", ports.first)]);
        command.arg("--data").arg(data).args(flags).env("DELTAFLOW_TOKEN", TOKEN).kill_on_drop(true);
        let process = command.stderr(File::create(data.with_extension("log")).unwrap()).spawn().unwrap();
        Self { process, sql: as_administrator(ports.first), _ports: ports }
    }
}

/// A cluster of some release, at [`CLUSTER_PORT`].
struct FixedCluster {
    program: String,
    folder: PathBuf,
    sql: Sql,
    /// Holding the port before the cluster's keeps other tests away.
    _sentinel: TcpListener,
    _turn: SemaphorePermit<'static>,
}

impl FixedCluster {
    async fn up(program: &str, folder: &Path, shape: &[&str]) -> Self {
        let turn = TURNS.acquire().await.unwrap();
        let sentinel =
            until("the ports are free", async || TcpListener::bind(("127.0.0.1", CLUSTER_PORT - 1)).ok()).await;
        let sql = as_administrator(CLUSTER_PORT);
        let cluster = Self { program: program.into(), folder: folder.into(), sql, _sentinel: sentinel, _turn: turn };
        run(Command::new(program).args(["cluster", "up"]).arg(folder).args(shape).env("DELTAFLOW_TOKEN", TOKEN)).await;
        cluster
    }
}

impl Drop for FixedCluster {
    fn drop(&mut self) {
        std::process::Command::new(&self.program).args(["cluster", "down"]).arg(&self.folder).status().ok();
    }
}
