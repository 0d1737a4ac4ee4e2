//! Runs the clients in `clients/` against a cluster whose gateways die. Their programs are in `testing/program/drivers`.
//!
//! Each program sends rows and follows their sum until its input is closed. It prints a line whenever the sum has caught
//! up with a batch, and fails unless that sum is right and its subscription has only ever been resumed.

use std::process::Stdio;

use deltaflow_client::ApiClient;
use deltaflow_tests::tools;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::engine::Engine;
use crate::rig::{Cluster, Ports, TIMEOUT, deltaflow};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const SCHEMA: &str = "
    CREATE TABLE payments (payer text, amount bigint) WITH (append_only = true);
    CREATE ROLE shop; GRANT SELECT, INSERT ON payments TO shop;
    CREATE TOKEN backend FOR ROLE shop";

struct ClientProgram {
    child: Child,
    progress: Lines<BufReader<ChildStdout>>,
}

impl ClientProgram {
    fn start(mut command: Command, program: &str, token: &str, gateways: &[String]) -> Self {
        command.arg(format!("{ROOT}/testing/program/drivers/{program}")).arg(token);
        command.args(gateways.iter().map(|address| format!("http://{address}")));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        Self { progress: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    /// Waits until the program has seen the sum of a batch that is stamped later than `time`.
    async fn reach(&mut self, time: u64) {
        loop {
            let line = timeout(TIMEOUT, self.progress.next_line()).await.expect("the program goes on").unwrap();
            if line.expect("the program has failed").parse::<u64>().unwrap() > time {
                return;
            }
        }
    }
}

/// Builds the TypeScript client, once for all the tests.
async fn build_typescript_client() {
    static BUILT: OnceCell<()> = OnceCell::const_new();
    let build = async || {
        let mut npm = Command::new("npm");
        let output = npm.args(["run", "build"]).current_dir(format!("{ROOT}/clients/typescript")).output().await;
        let output = output.expect("./test installs npm");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    };
    BUILT.get_or_init(build).await;
}

#[tokio::test]
async fn the_producers_send_the_values_that_they_are_given_and_go_on_after_odd_answers() {
    build_typescript_client().await;
    for (interpreter, program) in
        [(tools::folder().join("frames/bin/python"), "producer.py"), ("node".into(), "producer.mjs")]
    {
        let mut command = Command::new(interpreter);
        command.arg(format!("{ROOT}/testing/program/drivers/{program}"));
        let output = command.env("PYTHONPATH", format!("{ROOT}/clients/python")).output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_typescript_and_python_clients_count_every_row_once_while_gateways_die() {
    build_typescript_client().await;
    let cluster = Cluster::up("--nodes 12", &[("DELTAFLOW_TOKEN", "sesame".into())]).await;
    let gateways = cluster.listing().http;
    let owner = ApiClient::new(gateways.clone(), Some("sesame".into())).unwrap();
    let token = owner.sql(SCHEMA).await.unwrap().rows[0][1].as_str().unwrap().to_owned();
    let mut python = Command::new(tools::folder().join("frames/bin/python"));
    python.env("PYTHONPATH", format!("{ROOT}/clients/python"));
    let mut programs = [(python, "client.py"), (Command::new("node"), "client.mjs")]
        .map(|(command, program)| ClientProgram::start(command, program, &token, &gateways));
    let mut await_progress = async || {
        let now = deltaflow_client::now_ms();
        for program in &mut programs {
            program.reach(now).await;
        }
    };

    await_progress().await;
    for gateway in ["gateway-0", "gateway-1"] {
        cluster.kill(&[gateway]).await;
        await_progress().await;
        cluster.start(gateway).await;
    }
    // Both clients are now at the first gateway. When that is paused, they hear nothing and cannot know what was applied.
    cluster.signal("gateway-0", Signal::STOP);
    await_progress().await;
    cluster.signal("gateway-0", Signal::CONT);
    await_progress().await;

    for ClientProgram { mut child, progress: _progress } in programs {
        assert!(timeout(TIMEOUT, child.wait()).await.expect("the program ends").unwrap().success());
    }
}

#[tokio::test]
async fn the_python_producer_reports_only_outcomes_that_are_true() {
    let ports = Ports::reserve();
    let engine = Engine::start(ports.first, String::new(), &[]);
    engine.sql.run("SELECT 1").await;
    let mut python = Command::new(tools::folder().join("frames/bin/python"));
    python.arg(format!("{ROOT}/testing/program/drivers/outcomes.py")).arg(format!("http://127.0.0.1:{}", ports.first));
    python.env("PYTHONPATH", format!("{ROOT}/clients/python")).kill_on_drop(true).args([
        "forked_producers_do_not_pass_for_each_other",
        "a_fork_does_not_use_its_parents_connection",
        "a_refused_batch_is_never_applied_later",
        "a_named_producer_can_start_again_at_a_batch_that_failed",
        "a_copy_that_is_applied_after_a_refusal_gives_its_receipt",
        "a_frame_that_is_applied_in_part_says_which_rows_were",
        "late_rows_of_a_frame_keep_no_others_out",
        "a_live_query_drops_no_offset_and_no_column",
        "a_live_query_takes_the_strings_in_a_list_of_json_for_strings",
    ]);
    let output = timeout(TIMEOUT, python.output()).await.expect("the program ends").unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn what_is_written_is_what_is_read_through_every_client_and_format() {
    build_typescript_client().await;
    let ports = Ports::reserve();
    let engine = Engine::start(ports.first, String::new(), &[]);
    engine.sql.run("SELECT 1").await;
    let folder = tempfile::tempdir().unwrap();
    let mut python = Command::new(tools::folder().join("frames/bin/python"));
    python.arg(format!("{ROOT}/testing/program/drivers/values.py")).arg(format!("http://127.0.0.1:{}", ports.first));
    python.arg(env!("CARGO_BIN_EXE_deltaflow")).env("PYTHONPATH", format!("{ROOT}/clients/python"));
    python.env_remove("DELTAFLOW_TOKEN").current_dir(&folder).kill_on_drop(true);
    let output = timeout(TIMEOUT, python.output()).await.expect("the program ends").unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn live_queries_and_watch_say_that_a_source_is_stopped() {
    build_typescript_client().await;
    let ports = Ports::reserve();
    let Engine { sql, .. } = &Engine::start(ports.first, String::new(), &[]);
    let source =
        format!("CREATE SOURCE s INTO scans FROM KAFKA (brokers = '127.0.0.1:{}', topic = 't')", ports.first + 1);
    sql.run("CREATE TABLE scans (id int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans").await;
    sql.run(&format!("{source}; ALTER SOURCE s PAUSE")).await;
    let address = &sql.0.addresses()[0];
    for (interpreter, program) in
        [(tools::folder().join("frames/bin/python"), "stale.py"), ("node".into(), "stale.mjs")]
    {
        let mut command = Command::new(interpreter);
        command.arg(format!("{ROOT}/testing/program/drivers/{program}")).arg(format!("http://{address}"));
        command.env("PYTHONPATH", format!("{ROOT}/clients/python")).kill_on_drop(true);
        assert!(timeout(TIMEOUT, command.status()).await.unwrap().unwrap().success(), "{program}");
    }
    let mut watch = deltaflow().args(["watch", "total", "--http", address]).stderr(Stdio::piped()).spawn().unwrap();
    let warning = timeout(TIMEOUT, BufReader::new(watch.stderr.take().unwrap()).lines().next_line()).await;
    assert!(warning.unwrap().unwrap().unwrap().contains("may be out of date"));
}
