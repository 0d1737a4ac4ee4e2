//! Runs the documents' examples in a shell, and compares the output with what the documents show.
//!
//! In a `console` block, `$` begins a command and `>` continues it. The other lines are its output, where `...` stands
//! for anything. The program, the usual ports and `/tmp` are replaced by the test's own.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;

use deltaflow::serve::{ServeOptions, Server};
use deltaflow_log::SystemClock;
use deltaflow_tests::postgres::Postgres;
use itertools::Itertools;
use tempfile::TempDir;
use tokio::process::Command;

use crate::client::Engine;

/// The root of the repository.
pub(crate) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[tokio::test]
async fn the_readme_is_true() {
    follow("README.md", &read("README.md")).await;
}

#[tokio::test]
async fn the_tutorial_is_true() {
    follow("the tutorial", &read("docs/guides/tutorial.md")).await;
}

/// The guide starts its own server, which must give PostgreSQL a password.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_guide_from_postgres_is_true() {
    // The system does not hand out ports this low, so no other test takes one before the guide's servers have started.
    let mut unused = (28_900..29_000).filter_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()?.local_addr().ok());
    let [upstream, http, pg] = [(); 3].map(|()| unused.next().unwrap());
    let _postgres = tokio::task::block_in_place(|| {
        let mut postgres = Postgres::serve(upstream.port(), "erp");
        postgres.write_file("pg_hba.conf", "host erp oracle all trust\nhost erp all all scram-sha-256\n");
        postgres.crash_and_restart();
        postgres
    });
    let guide = read("docs/guides/postgres.md")
        .replace("postgres@", "oracle@")
        .replace("127.0.0.1:5432", &upstream.to_string());
    run_examples("the guide from PostgreSQL", &guide, &TempDir::new().unwrap(), [http, pg]).await;
}

/// Each `sql` block of the recipes is given to psql, and each `text` block is what psql must print.
#[tokio::test]
async fn the_recipes_are_true() {
    let recipes = read("docs/guides/recipes.md");
    let mut session = String::from("```console\n");
    for block in recipes.split("```").skip(1).step_by(2) {
        if let Some(statements) = block.strip_prefix("sql\n") {
            session += "$ psql -Xq postgres://deltaflow@127.0.0.1:7432 <<'SQL'\n";
            session.extend(statements.lines().chain(["SQL"]).map(|line| format!("> {line}\n")));
        } else if let Some(output) = block.strip_prefix("text\n") {
            session += output;
        }
    }
    follow("the page of recipes", &session).await;
}

#[tokio::test]
async fn the_alerts_are_valid_and_explained_and_read_metrics_that_exist() {
    let [rules, trials, advice] =
        ["examples/alerts.yml", "examples/alerts.test.yml", "docs/operations/runbook.md"].map(read);
    for check in ["check rules examples/alerts.yml", "test rules examples/alerts.test.yml"] {
        let verdict = Command::new("promtool").args(check.split(' ')).current_dir(ROOT).output().await;
        assert!(verdict.as_ref().expect("./test installs promtool").status.success(), "{verdict:?}");
    }

    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(advice.contains(&format!("| `{alert}` |")), "nothing says what to do about {alert}");
        assert!(trials.contains(&format!("alertname: {alert}\n")), "nothing shows that {alert} can fire");
    }
    let page = Engine::with_token(None).await.get("/metrics").await.text;
    let words = rules.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for metric in words.filter(|word| word.starts_with("deltaflow_")) {
        assert!(page.contains(&format!("# TYPE {metric} ")), "there is no {metric}");
    }
}

#[tokio::test]
async fn the_dashboard_has_valid_queries_of_metrics_that_exist() {
    let dashboard: serde_json::Value = serde_json::from_str(&read("examples/dashboard.json")).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array());
    let queries =
        Vec::from_iter(targets.flatten().map(|it| it["expr"].as_str().unwrap().replace("$__rate_interval", "1m")));

    // Prometheus checks a query if it is given as a recording rule. JSON is YAML too.
    let rules = Vec::from_iter(
        queries
            .iter()
            .enumerate()
            .map(|(at, query)| serde_json::json!({ "record": format!("panel:{at}"), "expr": query })),
    );
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, serde_json::json!({ "groups": [{ "name": "panels", "rules": rules }] }).to_string()).unwrap();
    let verdict = Command::new("promtool").args(["check", "rules"]).arg(file.path()).output().await.unwrap();
    assert!(verdict.status.success(), "{verdict:?}");

    let page = Engine::with_token(None).await.get("/metrics").await.text;
    let words = queries.iter().flat_map(|query| query.split(|letter: char| !letter.is_alphanumeric() && letter != '_'));
    for metric in words.filter(|word| word.starts_with("deltaflow_")) {
        assert!(page.contains(&format!("# TYPE {} ", metric.trim_end_matches("_bucket"))), "there is no {metric}");
    }
}

/// Reads a file by its path from the root of the repository.
pub(crate) fn read(path: &str) -> String {
    std::fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}

/// Runs the `console` blocks of `markdown` against a new server. `document` names the page if the test fails.
async fn follow(document: &str, markdown: &str) {
    let scratch = TempDir::new().unwrap();
    let data = scratch.path().join("data");
    let options = ServeOptions::local(data, 2);
    let server = Server::start(&options, Arc::new(SystemClock)).unwrap();
    server.ready().await.unwrap();

    run_examples(document, markdown, &scratch, [server.http, server.pg]).await;
}

/// Runs the `console` blocks of `markdown`, with `scratch` for `/tmp`, and these addresses for the usual ones of HTTP
/// and of the PostgreSQL protocol.
async fn run_examples(document: &str, markdown: &str, scratch: &TempDir, [http, pg]: [SocketAddr; 2]) {
    let text = markdown
        .replace("/tmp/", &format!("{}/", scratch.path().display()))
        .replace("target/release/deltaflow", env!("CARGO_BIN_EXE_deltaflow"))
        .replace("127.0.0.1:7070", &http.to_string())
        .replace("127.0.0.1:7432", &pg.to_string());
    let blocks = text.split("```console\n").skip(1).filter_map(|rest| rest.split("```").next());
    let (typed, shown): (Vec<_>, Vec<_>) = blocks.flat_map(str::lines).partition(|line| line.starts_with(['$', '>']));
    assert!(!shown.is_empty(), "{document} has no examples");

    let script = format!("exec 2>&1\n{}", typed.iter().map(|line| &line[2..]).join("\n"));
    // An example that waits for ever is ended, together with any server that it has started.
    let mut shell = Command::new("timeout");
    let output = shell.args(["300", "bash", "-c", &script]).env_remove("DELTAFLOW_TOKEN").current_dir(ROOT).output();
    let output = String::from_utf8(output.await.unwrap().stdout).unwrap();
    let printed = Vec::from_iter(output.lines().map(str::trim_end).filter(|line| !line.is_empty()));
    let agree = printed.len() == shown.len() && printed.iter().zip(&shown).all(|(line, shown)| fits(line, shown));
    assert!(agree, "{document} shows:\n{}\n\nbut the shell printed:\n{output}", shown.join("\n"));
}

/// Whether `line` matches `pattern`, in which `...` stands for any text.
pub(crate) fn fits(line: &str, pattern: &str) -> bool {
    match pattern.split_once("...") {
        None => line == pattern,
        Some((start, rest)) => line.strip_prefix(start).is_some_and(|line| {
            (0..=line.len()).filter_map(|skipped| line.get(skipped..)).any(|line| fits(line, rest))
        }),
    }
}
