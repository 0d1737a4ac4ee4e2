//! A request does what it says, once: what PostgreSQL has no statements for, and what a script reports.
//! `testing/program/drivers/whole_requests.py` compares the rest with PostgreSQL.

use reqwest::Method;
use serde_json::{Value, json};
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::client::{Client, Engine, Reply, send};
use crate::roles::Depot;

async fn connect(engine: &Engine, user: &str, password: &str) -> tokio_postgres::Client {
    let address = format!("host=127.0.0.1 port={} user={user} password={password}", engine.server.pg.port());
    let (client, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

async fn with_settings(client: &Client, settings: &Value, script: &str) -> Reply {
    let mut request = client.request(Method::POST, "/v1/sql").body(script.to_owned()).build_split();
    request.1.as_mut().unwrap().url_mut().query_pairs_mut().append_pair("settings", &settings.to_string());
    send(reqwest::RequestBuilder::from_parts(request.0, request.1.unwrap())).await
}

#[tokio::test]
async fn no_statement_commits_a_query_string_halfway() {
    let Depot { engine, owner } = Depot::open().await;
    let client = connect(&engine, "deltaflow", "sesame").await;
    let insert = "INSERT INTO scans VALUES (1, 7)";
    let purge = "PURGE FROM wages WHERE pay > 0";
    for (between, state) in [
        ("TABLE by_hub", "22012"),
        ("SHOW TABLES; SHOW TOKENS; SHOW SOURCES; SHOW SESSIONS", "22012"),
        ("EXPLAIN SELECT * FROM scans", "22012"),
        ("CREATE TOKEN fresh FOR ROLE scanner", "22012"),
        ("VERIFY by_hub", "0A000"),
        (purge, "0A000"),
    ] {
        let error = client.batch_execute(&format!("{insert}; {between}; SELECT 1/0")).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), state, "{between}");
    }
    for script in [format!("{insert}; SUBSCRIBE by_hub"), format!("{purge}; {insert}"), format!("{purge}; ROLLBACK")] {
        assert_eq!(client.batch_execute(&script).await.unwrap_err().code().unwrap().code(), "0A000", "{script}");
    }
    let counts = "SELECT (SELECT count(*) FROM scans), (SELECT count(*) FROM wages)";
    assert_eq!(owner.rows(counts).await, json!([[0, 1]]));
    assert_eq!(owner.rows("SHOW TOKENS").await, json!([]));

    client
        .batch_execute(&format!("{insert}; COMMIT; VERIFY by_hub; SET statement_timeout = 0; {purge}"))
        .await
        .unwrap();
    assert_eq!(owner.rows(counts).await, json!([[1, 0]]));
}

#[tokio::test]
async fn a_token_is_part_of_its_transaction_and_keeps_its_secret_if_that_runs_again() {
    let depot = Depot::open().await;
    let former = depot.client("screen", "dashboard").await;
    let replace = "CREATE OR REPLACE TOKEN screen FOR ROLE dashboard";
    let failure = depot.owner.sql(&format!("{replace}; GRANT SELECT ON tott TO dashboard")).await;
    assert_eq!(failure.fails(400, "undefined_table")["committed"], Value::Null);
    former.get("/v1/views/by_hub").await.expect(200);

    let client = connect(&depot.engine, "deltaflow", "sesame").await;
    client.batch_execute("BEGIN; UPDATE wages SET pay = pay + 1").await.unwrap();
    let secret: String = client.query_one(replace, &[]).await.unwrap().get("token");
    depot.owner.sql("UPDATE wages SET pay = pay * 2; CREATE ROLE other").await.expect(200);
    former.get("/v1/views/by_hub").await.expect(200);
    client.batch_execute("COMMIT").await.unwrap();
    former.get("/v1/views/by_hub").await.expect(401);
    depot.engine.bearing(&secret).get("/v1/views/by_hub").await.expect(200);
    assert_eq!(depot.owner.rows("SELECT pay FROM wages").await, json!([[201]]));
}

#[tokio::test]
async fn a_script_shows_each_secret_that_it_has_committed() {
    let Depot { engine, owner } = Depot::open().await;
    let script = "CREATE ROLE r; CREATE TOKEN a FOR ROLE r; CREATE TOKEN b, c FOR ROLE r; GRANT SELECT ON by_hub TO r";
    let answer = owner.sql(script).await.expect(200);
    let script = "CREATE TOKEN d FOR ROLE r; SELECT 1; CREATE TOKEN e FOR ROLE r; DROP TABLE missing";
    let error = owner.sql(script).await.fails(400, "undefined_table");
    for (committed, definitions, names) in
        [(&answer["committed"], 4, &["a", "b", "c"][..]), (&error["committed"], 1, &["d"])]
    {
        assert_eq!(committed["definitions"], definitions);
        let tokens = committed["tokens"].as_object().unwrap();
        assert!(tokens.keys().eq(names));
        for secret in tokens.values() {
            engine.bearing(secret.as_str().unwrap()).get("/v1/views/by_hub").await.expect(200);
        }
    }
    assert_eq!(owner.rows("SHOW TOKENS").await.as_array().unwrap().len(), 4);
}

#[tokio::test]
async fn a_client_that_replaces_its_own_token_is_shown_the_new_one() {
    let depot = Depot::open().await;
    let replace = "CREATE OR REPLACE TOKEN ada FOR ROLE admin";
    let mut secret = depot.issue("ada", "admin").await;
    for script in [replace.into(), format!("{replace}; INSERT INTO scans VALUES (1, 7)")] {
        let messages = connect(&depot.engine, "ada", &secret).await.simple_query(&script).await.unwrap();
        let token = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => row.get("token").map(String::from),
            _ => None,
        };
        let answer = depot.engine.bearing(&messages.iter().find_map(token).unwrap()).sql(&script).await.expect(200);
        secret = answer["committed"]["tokens"]["ada"].as_str().unwrap().into();
    }
    depot.engine.bearing(&secret).sql("SHOW TOKENS").await.expect(200);
}

#[tokio::test]
async fn a_script_starts_with_the_settings_that_another_has_left() {
    let engine = Engine::with("CREATE SCHEMA \"Staging\"; CREATE TABLE \"Staging\".kv AS SELECT 1 AS n").await;
    let set = "SET search_path = \"Staging\"; SET default_transaction_read_only = on; SET LOCAL app.brief = 1; \
               SELECT set_config('app.depot', 'Leeds', false)";
    let settings = with_settings(&engine, &json!({}), set).await.expect(200)["settings"].take();
    let expected = json!({"search_path": "\"Staging\"", "default_transaction_read_only": "on", "app.depot": "Leeds"});
    assert_eq!(settings, expected);
    assert_eq!(with_settings(&engine, &settings, "TABLE kv").await.expect(200)["rows"], json!([[1]]));
    with_settings(&engine, &settings, "DELETE FROM kv").await.fails(400, "read_only");
    assert_eq!(with_settings(&engine, &settings, "RESET ALL").await.expect(200)["settings"], json!({}));

    let halfway = with_settings(&engine, &json!({}), "SET app.kept = 1; COMMIT; SET app.lost = 1; TABLE kv").await;
    assert_eq!(halfway.fails(400, "undefined_table")["settings"], json!({"app.kept": "1"}));
    for script in ["SET LOCAL search_path = public", "SET TRANSACTION READ ONLY"] {
        with_settings(&engine, &settings, script).await.fails(400, "bad_request");
    }
    with_settings(&engine, &json!(["search_path"]), "SELECT 1").await.fails(400, "bad_request");
    with_settings(&engine, &json!({"colour": "red"}), "SELECT 1").await.fails(400, "undefined_object");
}
