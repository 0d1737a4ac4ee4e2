//! The token, the health checks, the metrics, and requests that match nothing.

use std::sync::Arc;

use deltaflow::serve::{ServeOptions, Server};
use deltaflow_log::SystemClock;
use reqwest::Method;

use crate::client::{Engine, send};

#[tokio::test]
async fn everything_but_the_health_checks_and_the_front_page_needs_the_token() {
    let engine = Engine::with_token(Some("sesame")).await;
    for path in ["/healthz", "/readyz", "/"] {
        assert_eq!(engine.get(path).await.status, 200, "{path}");
    }
    for path in ["/metrics", "/v1/views/v", "/v1/subscribe?views=*", "/v1/sql", "/nowhere"] {
        engine.get(path).await.fails(401, "unauthorized");
    }
    let select = |token| send(engine.request(Method::POST, "/v1/sql").bearer_auth(token).body("SELECT 1"));
    for wrong in ["sesam", "sesame2", "SESAME", ""] {
        let reply = select(wrong).await;
        reply.fails(401, "unauthorized");
        assert_eq!(reply.headers["www-authenticate"], "Bearer");
    }
    select("sesame").await.expect(200);
}

#[tokio::test]
async fn without_a_token_another_site_cannot_post_through_a_browser() {
    let engine = Engine::with_token(None).await;
    let select = |site| send(engine.request(Method::POST, "/v1/sql").header("Sec-Fetch-Site", site).body("SELECT 1"));
    select("cross-site").await.fails(401, "unauthorized");
    select("same-site").await.fails(401, "unauthorized");
    select("same-origin").await.expect(200);
    let from = |origin| send(engine.request(Method::POST, "/v1/sql").header("Origin", origin).body("SELECT 1"));
    from("http://localhost:3000".into()).await.fails(401, "unauthorized");
    from("null".into()).await.fails(401, "unauthorized");
    from(format!("http://{}", engine.server.http)).await.expect(200);
}

#[tokio::test]
async fn without_a_token_a_domain_that_is_rebound_to_the_server_gets_nothing() {
    let engine = Engine::with_token(None).await;
    let catalog = |host| send(engine.request(Method::GET, "/v1/catalog").header("Host", host));
    for rebound in ["evil.example:7070", "127.0.0.1.evil.example", "localhost.evil.example:7070"] {
        catalog(rebound).await.fails(401, "unauthorized");
    }
    for own in ["localhost:7070", "127.0.0.1:7070", "[::1]:7070"] {
        catalog(own).await.expect(200);
    }
}

#[tokio::test]
async fn stray_requests_get_errors_of_the_usual_shape() {
    let engine = Engine::with_token(None).await;
    engine.get("/v2/sql").await.fails(404, "undefined_object");
    engine.get("/v1/views/%ff").await.fails(400, "bad_request");
    engine.get("/v1/views/v?asof=1").await.fails(400, "bad_request");
    let wrong_method = engine.get("/v1/sql").await;
    wrong_method.fails(405, "bad_request");
    assert_eq!(wrong_method.headers["allow"], "POST");
}

#[tokio::test]
async fn metrics_tell_of_each_worker() {
    let engine = Engine::with("CREATE TABLE t (n int)").await;
    engine.csv("t", "n\n1\n2").await.expect(200);
    let page = loop {
        let page = engine.get("/metrics").await.text;
        if page.contains(r#"worker="0""#) && page.contains(r#"worker="1""#) {
            break page;
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    };
    for name in ["worker_busy_seconds_total", "updates_processed_total", "arrangement_rows", "arrangement_bytes"] {
        assert_eq!(page.matches(&format!("\ndeltaflow_{name}{{")).count(), 2, "{page}");
    }
    assert!(page.contains("\ndeltaflow_rows_accepted_total 2\n"), "{page}");
}

#[tokio::test]
async fn metrics_count_each_operators_work_and_time_the_stages_of_ticks() {
    let engine = Engine::with("CREATE TABLE t (k int PRIMARY KEY, n int)").await;
    engine.csv("t", "k,n\n1,10\n2,20\n3,30").await.expect(200);
    let total = |page: &str, name: &str| {
        let samples = page.lines().filter(|line| line.starts_with(&format!("deltaflow_{name}{{")));
        samples.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum::<f64>()
    };
    // The checkpoint that saves the rows comes last.
    let page = loop {
        let page = engine.get("/metrics").await.text;
        if total(&page, "operator_disk_written_bytes_total") > 0.0 {
            break page;
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    };
    assert_eq!(total(&page, "operator_keys_probed_total"), 3.0, "{page}");
    assert_eq!(total(&page, "operator_rows_written_total"), 3.0, "{page}");
    assert_eq!(total(&page, "operator_disk_read_bytes_total"), 0.0, "{page}");
    assert!(total(&page, "ticks_total") > 0.0 && total(&page, "tick_stage_seconds_total") > 0.0, "{page}");
    assert_eq!(page.matches("\ndeltaflow_tick_stage_seconds_total{").count(), 4, "{page}");
}

#[tokio::test]
async fn metrics_tell_of_a_worker_that_has_no_checkpoint() {
    // With a file in the place of their folder, no checkpoint can be saved.
    let data = tempfile::tempdir().unwrap();
    std::fs::write(data.path().join("checkpoints"), "").unwrap();
    let command = tokio::process::Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_child, client) = crate::restart::launch(command, data.path()).await;
    let page = client.get("/metrics").await.text;
    let has = |name, value| page.lines().any(|line| line.starts_with(name) && line.ends_with(value));
    assert!(has("deltaflow_checkpoint_age_seconds{", " +Inf"), "{page}");
    assert!(has("deltaflow_node_in_order{", " 0"), "{page}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_openapi_description_is_true_and_whole() {
    // A backup waits for a snapshot, which takes a clock that runs.
    let data = tempfile::tempdir().unwrap();
    let options = ServeOptions { token: Some("sesame".into()), ..ServeOptions::local(data.path().into(), 2) };
    let server = Server::start(&options, Arc::new(SystemClock)).unwrap();
    server.ready().await.unwrap();
    let mut python = tokio::process::Command::new(deltaflow_tests::tools::python());
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/program/drivers/openapi.py"));
    let output = python.args([&server.http.to_string(), "sesame"]).output().await.expect("./test installs it");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
