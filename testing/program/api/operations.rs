//! An operator's tools on one server: the list of sessions, the ways to stop them, and the audit log.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::client::{Client, send};
use crate::roles::Depot;

/// Connects by the PostgreSQL protocol with a token.
pub(crate) async fn connect(depot: &Depot, token: &str) -> Result<tokio_postgres::Client, tokio_postgres::Error> {
    let user = token.split('~').next().unwrap();
    let address = depot.engine.server.pg;
    let options =
        format!("host={} port={} user={user} password={token} application_name=test", address.ip(), address.port());
    let (client, connection) = tokio_postgres::connect(&options, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns the rows of a listing as objects.
pub(crate) async fn listed(client: &Client, statement: &str) -> Vec<Value> {
    let answer = client.sql(statement).await.expect(200);
    let names =
        Vec::from_iter(answer["columns"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().to_owned()));
    let object =
        |row: &Value| Value::Object(names.iter().cloned().zip(row.as_array().unwrap().iter().cloned()).collect());
    answer["rows"].as_array().unwrap().iter().map(object).collect()
}

/// Waits until a session is in this state, and returns it.
async fn session_in(client: &Client, state: &str) -> Value {
    loop {
        if let Some(session) = listed(client, "SHOW SESSIONS").await.into_iter().find(|it| it["state"] == state) {
            return session;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_statement_is_cancelled_and_then_its_session_is_ended() {
    let depot = Depot::open().await;
    let wall = connect(&depot, &depot.issue("wall", "dashboard").await).await.unwrap();
    let cancel = async {
        let session = session_in(&depot.owner, "subscribed").await;
        let described = ["token", "role", "protocol", "application", "query"].map(|column| session[column].clone());
        assert_eq!(json!(described), json!(["wall", "dashboard", "postgres", "test", "SUBSCRIBE\n by_hub"]));

        // Another token sees only its own session, and cannot stop this one.
        let other = depot.client("other", "dashboard").await;
        assert_eq!(listed(&other, "SHOW SESSIONS").await.len(), 1);
        other.sql(&format!("CANCEL SESSION {}", session["id"])).await.fails(400, "undefined_object");
        other.sql("SHOW AUDIT LOG").await.fails(403, "forbidden");

        depot.owner.sql(&format!("CANCEL QUERY {}", session["id"])).await.expect(200);
        session["id"].clone()
    };
    let (outcome, id) = tokio::join!(wall.batch_execute("SELECT 'é'; SUBSCRIBE\n by_hub;"), cancel);
    assert_eq!(outcome.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));

    wall.batch_execute("BEGIN").await.unwrap();
    assert_eq!(session_in(&depot.owner, "idle in transaction").await["id"], id);
    depot.owner.sql(&format!("CANCEL SESSION {id}")).await.expect(200);
    while !wall.is_closed() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_subscription_over_http_is_listed_and_ended() {
    let depot = Depot::open().await;
    let wall = depot.client("wall", "dashboard").await;
    let mut stream = wall.request(Method::GET, "/v1/subscribe?views=by_hub").send().await.unwrap();
    let session = session_in(&depot.owner, "subscribed").await;
    assert_eq!(session["query"], "GET /v1/subscribe?views=by_hub");
    depot.owner.sql(&format!("CANCEL QUERY {}", session["id"])).await.expect(200);
    while stream.chunk().await.is_ok_and(|chunk| chunk.is_some()) {}
}

#[tokio::test]
async fn the_audit_log_has_logins_refusals_and_definitions_but_no_secret() {
    let depot = Depot::open().await;
    let token = depot.issue("wall", "dashboard").await;
    let wall = depot.engine.bearing(&token);
    wall.get("/v1/views/payroll").await.fails(403, "forbidden");
    wall.sql("DROP MATERIALIZED VIEW by_hub").await.fails(403, "forbidden");
    for _ in 0..30 {
        send(depot.engine.request(Method::GET, "/v1/catalog").bearer_auth("wall~guess"))
            .await
            .fails(401, "unauthorized");
    }
    connect(&depot, "wall~guess").await.unwrap_err();
    connect(&depot, &token).await.unwrap();
    depot.owner.sql(&format!("DROP TOKEN IF EXISTS \"{token}\"")).await.expect(200);
    depot.owner.sql("BEGIN; DROP ROLE scanner; ROLLBACK").await.expect(200);

    let log = listed(&depot.owner, "SHOW AUDIT LOG LIMIT 1000").await;
    let count = |kind: &str, token: &str, protocol: &str, outcome: &str| -> u64 {
        let fits = |it: &&Value| {
            it["kind"] == kind && it["token"] == token && it["protocol"] == protocol && it["outcome"] == outcome
        };
        log.iter().filter(fits).map(|it| it["count"].as_u64().unwrap()).sum()
    };
    assert_eq!(count("refusal", "wall", "http", "unauthorized"), 30, "{log:#?}");
    assert_eq!(count("refusal", "wall", "http", "forbidden"), 2);
    assert_eq!(count("refusal", "wall", "postgres", "unauthorized"), 1);
    assert_eq!(count("login", "wall", "postgres", "ok"), 1);
    assert!(log.len() < 30, "repeats are counted, and not listed");
    assert!(log.iter().all(|it| it["address"] == "127.0.0.1"));

    let definitions = listed(&depot.owner, "SHOW AUDIT LOG OF DEFINITIONS LIMIT 2").await;
    let texts = Vec::from_iter(definitions.iter().map(|it| it["detail"].clone()));
    assert_eq!(texts, ["DROP TOKEN IF EXISTS \"wall~...\"", "CREATE OR REPLACE TOKEN wall FOR ROLE dashboard"]);
    assert!(depot.owner.get("/metrics").await.text.contains("\ndeltaflow_refusals_total 33\n"));
}
