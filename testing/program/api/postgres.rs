//! The PostgreSQL protocol, as `psql` and psycopg speak it. Both must be installed; `./test` sees to that.

use std::process::Stdio;

use deltaflow_tests::wait_while;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::client::Engine;

fn client(program: &str, engine: &Engine, password: &str) -> Command {
    let mut command = Command::new(program);
    command.env("PGHOST", "127.0.0.1").env("PGPORT", engine.server.pg.port().to_string()).env("PGPASSWORD", password);
    command.env("PGUSER", "deltaflow").env("PGDATABASE", "deltaflow").kill_on_drop(true);
    command
}

pub(crate) fn psql(engine: &Engine, password: &str, commands: &[&str]) -> Command {
    let mut command = client("psql", engine, password);
    command.args(["--no-psqlrc", "--no-align", "--set=VERBOSITY=verbose"]);
    command.args(commands.iter().flat_map(|sql| ["--command", sql]));
    command
}

/// What it printed, and what it complained of.
pub(crate) async fn output(mut command: Command) -> (String, String) {
    let output = command.output().await.expect("the client is installed");
    (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap())
}

#[tokio::test]
async fn psql_creates_inserts_and_selects_with_the_token_for_a_password() {
    let engine = Engine::with_token(Some("sesame")).await;
    let (_, refusal) = output(psql(&engine, "guess", &["SELECT 1"])).await;
    assert!(refusal.contains("authentication failed"), "{refusal}");

    let commands = [
        "CREATE TABLE t (n int, s text); CREATE MATERIALIZED VIEW v AS SELECT * FROM t ORDER BY n DESC",
        "INSERT INTO t VALUES (1, 'one'), (2, NULL)",
        "DROP TABLE t",
        "SELECT * FROM v",
    ];
    let (printed, errors) = output(psql(&engine, "sesame", &commands)).await;
    assert_eq!(printed, "CREATE TABLE\nCREATE MATERIALIZED VIEW\nINSERT 0 2\nn|s\n2|\n1|one\n(2 rows)\n");
    assert!(["ERROR:  2BP01", "DETAIL:", "HINT:"].iter().all(|part| errors.contains(part)), "{errors}");
}

#[tokio::test]
async fn psql_copies_a_file_in_and_out() {
    let engine = Engine::with("CREATE TABLE t (n int PRIMARY KEY, s text)").await;
    let folder = tempfile::TempDir::new().unwrap();
    let lines = String::from_iter((0..150_000).map(|n| format!("{n},x\n")));
    std::fs::write(folder.path().join("in.csv"), &lines).unwrap();
    let mut command =
        psql(&engine, "", &[r"\copy t FROM in.csv CSV", r"\copy t TO out.csv CSV", "COPY t FROM 'in.csv'"]);
    command.current_dir(&folder);
    let (printed, errors) = output(command).await;
    assert_eq!(printed, "COPY 150000\nCOPY 150000\n");
    assert!(errors.contains("a file or a program on the server"), "{errors}");
    assert!(std::fs::read_to_string(folder.path().join("out.csv")).unwrap() == lines);
}

#[tokio::test]
async fn psql_subscribes_through_copy() {
    let engine = Engine::with("CREATE TABLE t (s text); CREATE MATERIALIZED VIEW v AS SELECT * FROM t").await;
    // It writes to a pipe only when its buffer is full, so the row is a long one.
    let long = "x".repeat(1 << 16);
    engine.csv("t", &format!("s\na\tb\n{long}")).await.expect(200);
    let mut child = psql(&engine, "", &["COPY (SUBSCRIBE v) TO STDOUT"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    engine.csv("t", &format!("s\n{long}y")).await.expect(200);
    wait_while!(!lines.next_line().await.unwrap().unwrap().ends_with("\tf\t\\N\t1\t\\N\ta\\tb"));
}

#[tokio::test(flavor = "multi_thread")]
async fn psycopg_passes_its_own_suite() {
    let engine = Engine::with_token(Some("sesame")).await;
    // The system's Python, for which its package manager installed psycopg.
    let mut python = client("/usr/bin/python3", &engine, "sesame");
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/program/api/psycopg_suite.py"));
    let (_, report) = output(python).await;
    assert!(report.ends_with("\nOK\n"), "{report}");
}
