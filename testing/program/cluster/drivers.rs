//! Runs common drivers and tools against a cluster. `./test` installs them, and their programs are in
//! `testing/program/drivers`.
//!
//! Each tool takes a *tour* of the cluster and of a real PostgreSQL with the same tables, and must print the same of both.
//! Then each follows a view, which PostgreSQL can't do, under load and with a worker dead.

use std::process::Stdio;

use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::tools;
use deltaflow_tests::wait_while;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::load::Load;
use crate::rig::{Cluster, Ports, TIMEOUT};

const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/program/drivers");
pub(crate) const TOKEN: &str = "sesame";
const ONE_LEG: &str = "DROP TABLE legs CASCADE; CREATE TABLE legs (parcel_id bigint, leg smallint, hub_id int);
    CREATE MATERIALIZED VIEW load AS SELECT hub_id, count(*) AS parcels FROM legs GROUP BY hub_id;
    INSERT INTO legs VALUES (1, 1, 7)";

#[tokio::test(flavor = "multi_thread")]
async fn psql_psycopg_sqlalchemy_jdbc_and_node_all_work() {
    let cluster = Cluster::up("--nodes 12", &[("DELTAFLOW_TOKEN", TOKEN.into())]).await;
    let ports = Ports::reserve();
    let _postgres = tokio::task::block_in_place(|| Postgres::serve(ports.first, "deltaflow"));
    let ours = &cluster.listing().pg[0];
    let theirs = &format!("127.0.0.1:{}", ports.first);

    let tours = ["schema.sql", "tour.psql", "arrays.psql", "cursors.psql", "tour.py", "Tour.java", "tour.js"];
    for tour in tours.into_iter().chain(["whole_requests.py", "Requests.java"]) {
        let (found, expected) = tokio::join!(run(tour, ours), run(tour, theirs));
        assert_same(tour, &found, &expected);
    }
    let load = Load::start(&cluster).await;
    cluster.kill(&["worker-0"]).await;
    for follower in ["follow.py", "Follow.java", "follow.js"] {
        psql(ours, ONE_LEG).await;
        assert_eq!(run(follower, ours).await, "1 7 1\n-1 7 1\n1 7 2\n57014\n2\n", "{follower}");
    }
    psql_cancels_at_control_c(ours).await;
    let mut openapi = client(tools::python(), ours);
    openapi.args(["openapi.py", &cluster.listing().http[0], TOKEN]);
    output(openapi).await;
    assert!(run("../api/psycopg_suite.py", ours).await.ends_with("\nOK\n"));

    psql(ours, "CREATE TABLE pings (at timestamp) WITH (event_time = 'at', lateness = '6 hours')").await;
    for (command, shows) in [
        (r"\d+ pings", "Options: event_time=at, lateness=06:00:00"),
        (r"\d+ load", "count(*) AS parcels FROM legs GROUP BY hub_id;"),
        (r"\dm+", "materialized view"),
        (r"\l", "UTF8"),
        (r"\du", "Superuser"),
        (r"\dn", "public"),
        (r"\dx", "(0 rows)"),
    ] {
        let printed = psql(ours, command).await;
        assert!(printed.contains(shows), "{command} printed\n{printed}");
    }
    load.finish().await;
}

pub(crate) fn assert_same(program: &str, found: &str, expected: &str) {
    let differences = found.lines().zip(expected.lines()).filter(|(found, expected)| found != expected);
    assert!(found == expected, "{program} first differs at {:#?}, in\n{found}", differences.take(1).last());
}

async fn psql_cancels_at_control_c(address: &str) {
    // It writes to a pipe only when its buffer is full, which the lines that say `complete` see to.
    let mut command = client("psql", address);
    let mut psql = command.args(["-Xc", "COPY (SUBSCRIBE load) TO STDOUT"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(psql.stdout.take().unwrap()).lines();
    assert!(lines.next_line().await.unwrap().unwrap().ends_with("\t7\t2"));
    kill_process(Pid::from_raw(psql.id().unwrap().cast_signed()).unwrap(), Signal::INT).unwrap();
    wait_while!(lines.next_line().await.unwrap().is_some());
    let complaint = String::from_utf8(psql.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(complaint.contains("canceling statement due to user request"), "{complaint}");
}

/// Runs one of the programs, with the tool that its name calls for.
async fn run(program: &str, address: &str) -> String {
    let mut command = match program.rsplit('.').next() {
        Some("py") => client(tools::python(), address),
        Some("java") => client("java", address),
        Some("js") => client("node", address),
        _ => client("psql", address),
    };
    command.args(program.ends_with("sql").then_some("-Xqf")).arg(program);
    output(command).await
}

async fn psql(address: &str, script: &str) -> String {
    let mut command = client("psql", address);
    command.args(["-Xqc", script]);
    output(command).await
}

pub(crate) fn client(program: impl AsRef<std::ffi::OsStr>, address: &str) -> Command {
    let (host, port) = address.split_once(':').unwrap();
    let mut command = Command::new(program);
    command.envs([("PGHOST", host), ("PGPORT", port), ("PGUSER", "deltaflow"), ("PGDATABASE", "deltaflow")]);
    command.envs([("PGPASSWORD", TOKEN), ("TZ", "UTC"), ("LC_ALL", "C.UTF-8"), ("NODE_NO_WARNINGS", "1")]);
    command
        .env("CLASSPATH", tools::folder().join("java/*"))
        .env("NODE_PATH", tools::folder().join("node/node_modules"));
    command.current_dir(PROGRAMS).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

/// What it printed, and then what it complained of.
pub(crate) async fn output(command: Command) -> String {
    output_within(TIMEOUT, command).await
}

pub(crate) async fn output_within(limit: std::time::Duration, mut command: Command) -> String {
    let output = timeout(limit, command.output()).await.expect("it ends").expect("./test installs it");
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{:?} failed:\n{text}", command.as_std().get_args());
    text
}
