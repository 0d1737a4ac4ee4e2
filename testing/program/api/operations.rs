//! An operator's tools on one server: the list of sessions, the ways to stop them, the audit log, and roles' limits.

use std::time::Duration;

use deltaflow_tests::wait_while;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::client::{Client, Engine, NOON, send};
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

/// Waits until a session of this `application` is running something, and returns its id.
async fn active_session_of(client: &Client, application: &str) -> Value {
    loop {
        let sessions = listed(client, "SHOW SESSIONS").await;
        if let Some(session) = sessions.iter().find(|it| it["application"] == application && it["state"] != "idle") {
            return session["id"].clone();
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_batch_that_is_cancelled_while_it_arrives_is_not_applied() {
    let engine = Engine::with("CREATE TABLE t (a int)").await;
    let mut upload = TcpStream::connect(engine.server.http).await.unwrap();
    let start = "POST /v1/tables/t/rows HTTP/1.1\r\nHost: localhost\r\nUser-Agent: truck\r\nContent-Type: text/csv\r\n\
        Content-Length: 6\r\n\r\na\n1\n";
    upload.write_all(start.as_bytes()).await.unwrap();
    engine.sql(&format!("CANCEL QUERY {}", active_session_of(&engine, "truck").await)).await.expect(200);

    // The connection goes on to serve the next request.
    upload.write_all(b"2\nGET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").await.unwrap();
    let mut answers = String::new();
    upload.read_to_string(&mut answers).await.unwrap();
    assert!(answers.starts_with("HTTP/1.1 400") && answers.contains("cancelled"), "{answers}");
    assert!(answers.contains("HTTP/1.1 200"), "{answers}");
    assert_eq!(engine.rows("TABLE t").await, json!([]));
}

#[tokio::test]
async fn a_session_is_ended_although_its_client_reads_slowly() {
    let engine = Engine::with("CREATE TABLE t (a int); INSERT INTO t VALUES (1)").await;
    let mut socket = TcpStream::connect(engine.server.pg).await.unwrap();
    let framed = |body: &[u8]| [&(body.len() as u32 + 4).to_be_bytes(), body].concat();
    socket.write_all(&framed(b"\0\x03\0\0user\0deltaflow\0application_name\0deaf\0\0")).await.unwrap();
    let query = format!("SELECT {} FROM t\0", ["repeat('x', 60000 + a)"; 400].join(", "));
    socket.write_all(&[b"Q", &framed(query.as_bytes())[..]].concat()).await.unwrap();
    // Once the row has begun to arrive, the rest of it is more than the sockets hold.
    socket.read_exact(&mut vec![0; 64 << 10]).await.unwrap();
    let id = active_session_of(&engine, "deaf").await;
    engine.sql(&format!("CANCEL SESSION {id}")).await.expect(200);

    // The client reads just enough for its connection not to count as stuck.
    let mut read_bytes = 0;
    while listed(&engine, "SHOW SESSIONS").await.iter().any(|session| session["id"] == id) {
        tokio::time::sleep(Duration::from_millis(100)).await;
        read_bytes += socket.read(&mut vec![0; 32 << 10]).await.unwrap_or_default();
        assert!(read_bytes < 10 << 20, "the session waits for its client to read the whole row");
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
    wait_while!(stream.chunk().await.is_ok_and(|chunk| chunk.is_some()));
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
    depot.owner.sql(&format!("DROP ROLE IF EXISTS \"{token}\"")).await.expect(200);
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
    assert_eq!(texts, ["DROP ROLE IF EXISTS \"wall~...\"", "CREATE OR REPLACE TOKEN wall FOR ROLE dashboard"]);
    assert!(depot.owner.get("/metrics").await.text.contains("\ndeltaflow_refusals_total 33\n"));
}

#[tokio::test]
async fn no_client_is_answered_before_its_audit_record_is_on_disk() {
    let depot = Depot::open().await;
    let wall = depot.engine.bearing(&depot.issue("wall", "dashboard").await);
    // A search waits at a pipe until its other end is opened, and no record can be written meanwhile.
    let audit = depot.engine.data.path().join("audit");
    let pipe = audit.join("action.jsonl");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let is_recorded = |kind, text| std::fs::read_to_string(audit.join(kind)).unwrap_or_default().contains(text);
    let pass_ticks = async |count| {
        for _ in 0..count {
            depot.owner.get("/readyz").await;
        }
    };
    let definition = async {
        pass_ticks(3).await;
        depot.owner.sql("CREATE ROLE auditor").await.expect(200);
        is_recorded("definition.jsonl", "auditor")
    };
    let refusal = async {
        pass_ticks(3).await;
        wall.get("/v1/views/payroll").await.fails(403, "forbidden");
        is_recorded("refusal.jsonl", "forbidden") && is_recorded("login.jsonl", "wall")
    };
    let release = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let other_end = std::fs::File::options().read(true).write(true).open(&pipe).unwrap();
        std::fs::remove_file(&pipe).unwrap();
        drop(other_end);
    };
    let (_, definition, refusal, ()) =
        tokio::join!(depot.owner.sql("SHOW AUDIT LOG OF ACTIONS"), definition, refusal, release);
    assert!(definition && refusal);
}

#[tokio::test]
async fn a_token_expires_and_its_connections_end_with_it() {
    let depot = Depot::open().await;
    let past = "CREATE TOKEN old FOR ROLE dashboard VALID UNTIL '2001-01-01'";
    depot.owner.sql(past).await.fails(400, "invalid_definition");
    let token = depot.issue("wall", "dashboard VALID FOR '5 seconds'").await;
    assert!(listed(&depot.owner, "SHOW TOKENS").await[0]["valid_until"].is_string());
    let wall = depot.engine.bearing(&token);
    let session = connect(&depot, &token).await.unwrap();
    let mut lines = wall.subscribe("views=by_hub").await;

    depot.engine.clock.set(NOON.saturating_add(Duration::from_secs(60)));
    wait_while!(lines.next().await["error"]["code"] != "unauthorized");
    let refusal = wall.get("/v1/views/by_hub").await.fails(401, "unauthorized");
    assert_eq!(refusal["message"], "token \"wall\" has expired");
    session.batch_execute("SELECT 1").await.unwrap_err();
}

#[tokio::test]
async fn a_role_has_timeouts_that_its_sessions_cannot_raise() {
    let depot = Depot::open().await;
    let limits = "SET statement_timeout = '100ms' SET idle_in_transaction_session_timeout TO 50";
    depot.owner.sql(&format!("ALTER ROLE dashboard {limits}")).await.expect(200);
    let session = connect(&depot, &depot.issue("wall", "dashboard").await).await.unwrap();
    let endless = "SET statement_timeout = 0; SELECT sum(a % 7 * b) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE (a + b) % 3 = 1";
    assert_eq!(session.batch_execute(endless).await.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    session.batch_execute("BEGIN").await.unwrap();
    while !session.is_closed() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_token_that_passes_its_rate_is_held_back_and_others_are_not() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE scanner RATE LIMIT 1 ROWS PER SECOND").await.expect(200);
    let [greedy, modest] = [depot.client("greedy", "scanner").await, depot.client("modest", "scanner").await];
    greedy.csv("scans", &format!("parcel,hub{}", "\n1,7".repeat(1000))).await.expect(200);
    greedy.csv("scans", "parcel,hub\n1,7").await.fails(429, "overloaded");
    modest.csv("scans", "parcel,hub\n1,7").await.expect(200);
    // SQL waits for its turn, here until the timeout.
    greedy.sql("SET statement_timeout = 50; INSERT INTO scans VALUES (1, 7)").await.fails(400, "cancelled");
    depot
        .owner
        .sql("ALTER ROLE scanner RATE LIMIT 0 ROWS PER SECOND RATE LIMIT 1 REQUESTS PER SECOND")
        .await
        .expect(200);
    greedy.csv("scans", "parcel,hub\n1,7").await.expect(200);
    wait_while!(greedy.get("/v1/catalog").await.status != 429);
}

#[tokio::test]
async fn a_role_with_a_view_limit_changes_its_own_views_and_nothing_else() {
    let depot = Depot::open().await;
    let analyst = depot.client("ada", "dashboard").await;
    let busy = "CREATE MATERIALIZED VIEW busy AS SELECT hub FROM by_hub WHERE count > 1";
    analyst.sql(busy).await.fails(403, "forbidden");
    depot.owner.sql("ALTER ROLE dashboard VIEW LIMIT 2; GRANT INSERT ON scans TO dashboard").await.expect(200);
    depot.owner.sql("INSERT INTO scans VALUES (1, 7), (2, 7), (3, 9)").await.expect(200);
    analyst.sql("CREATE MATERIALIZED VIEW leak AS TABLE wages").await.fails(400, "undefined_table");
    analyst.sql("CREATE MATERIALIZED VIEW leak AS TABLE scans").await.fails(403, "forbidden");
    analyst.sql("CREATE OR REPLACE MATERIALIZED VIEW payroll AS TABLE by_hub").await.fails(400, "duplicate_table");
    analyst.sql(&format!("{busy}; CREATE MATERIALIZED VIEW tally AS SELECT count(*) FROM busy")).await.expect(200);
    assert_eq!(analyst.rows("TABLE tally").await, json!([[1]]));
    analyst.sql("CREATE OR REPLACE MATERIALIZED VIEW busy AS SELECT hub FROM by_hub").await.expect(200);
    assert_eq!(analyst.rows("TABLE tally").await, json!([[2]]));

    for act in [
        "CREATE MATERIALIZED VIEW third AS TABLE by_hub",
        "CREATE OR REPLACE MATERIALIZED VIEW by_hub AS SELECT 1 AS hub",
        "DROP MATERIALIZED VIEW by_hub CASCADE",
        "DROP TABLE scans CASCADE",
        "ALTER MATERIALIZED VIEW busy SUSPEND",
        "ALTER ROLE dashboard VIEW LIMIT 100",
    ] {
        assert!(analyst.sql(act).await.status >= 400, "{act}");
    }
    depot.owner.sql("CREATE MATERIALIZED VIEW report AS TABLE tally").await.expect(200);
    let refusal = analyst.sql("DROP MATERIALIZED VIEW busy CASCADE").await.fails(400, "dependent_objects");
    assert!(!refusal.to_string().contains("report"));
    depot.owner.sql("DROP MATERIALIZED VIEW report").await.expect(200);
    analyst.sql(&format!("DROP MATERIALIZED VIEW busy CASCADE; {busy}")).await.expect(200);
}

#[tokio::test]
async fn a_flood_of_refusals_hides_no_other_clients() {
    let depot = Depot::open().await;
    let wall = depot.client("wall", "dashboard").await;
    depot.issue("truck", "scanner").await;
    for number in 0..10_001 {
        wall.get(&format!("/v1/views/v{number}")).await.fails(403, "forbidden");
    }
    depot.engine.bearing("truck~guess").get("/v1/catalog").await.fails(401, "unauthorized");
    let log = listed(&depot.owner, "SHOW AUDIT LOG OF REFUSALS LIMIT 1000").await;
    assert!(log.iter().any(|it| it["token"] == "truck" && it["detail"].to_string().contains("wrong")));
    let of_wall = log.iter().filter(|it| it["token"] == "wall" && it["address"] == "127.0.0.1");
    assert_eq!(of_wall.map(|it| it["count"].as_u64().unwrap()).sum::<u64>(), 10_001);
}
