//! What statements leave behind: in the audit log, in the list of sessions, and in a script's report of its commits.

use serde_json::json;

use crate::client::{Engine, send};
use crate::operations::{connect, listed};
use crate::roles::Depot;

#[tokio::test]
async fn no_record_holds_a_constant_of_a_statement_that_writes_or_erases_rows() {
    let depot = Depot::open().await;
    let owner = &depot.owner;
    owner.sql("CREATE TABLE people (id bigint PRIMARY KEY, email text)").await.expect(200);
    let clerk = connect(&depot, &depot.issue("clerk", "admin").await).await.unwrap();
    let check = async |statement: &str| {
        for listing in ["SHOW SESSIONS", "SHOW AUDIT LOG LIMIT 1000"] {
            let text = owner.sql(listing).await.text;
            assert!(!text.contains("lovelace") && !text.contains("181512101852"), "after {statement}: {text}");
        }
    };
    let statements = [
        ("INSERT INTO people VALUES (181512101852, 'lovelace@example.com')", true),
        ("UPDATE people SET email = E'lovelace\\n' WHERE id = 181512101852", true),
        ("DELETE FROM people WHERE email = $tag$lovelace$tag$", true),
        ("CREATE TABLE copied AS SELECT 'lovelace' AS email", true),
        ("WITH gone AS (DELETE FROM nobody WHERE email = 'lovelace' RETURNING id) TABLE gone", false),
        ("SELECT 1; PURGE FROM people WHERE /* lovelace */ email IN (U&'lovelace', 'a''lovelace') -- lovelace", true),
        ("PURGE FROM people WHERE email = \"lovelace@example.com\"", false),
        ("PURGE FROM people WHERE id = 'lovelace'", false),
        ("PURGE FROM people WHERE email = 'lovelace@example.com' OR id = 181512101852", true),
    ];
    for (statement, succeeds) in statements {
        assert_eq!(clerk.batch_execute(statement).await.is_ok(), succeeds, "{statement}");
        check(statement).await;
    }
    let purges = listed(owner, "SHOW AUDIT LOG CONTAINING 'purge' LIMIT 1").await;
    assert_eq!(purges[0]["detail"], "PURGE FROM people WHERE email = ... OR id = ...");

    clerk.execute("PURGE FROM people WHERE email = $1", &[&"lovelace@example.com"]).await.ok();
    check("a purge with a parameter").await;
}

#[tokio::test]
async fn the_next_user_of_a_connection_does_not_see_the_last_statement_on_it() {
    let depot = Depot::open().await;
    let admin = depot.issue("clerk", "admin").await;
    let wall = depot.issue("wall", "dashboard").await;
    let browser = reqwest::Client::builder().no_proxy().user_agent("browser").build().unwrap();
    let origin = format!("http://{}", depot.engine.server.http);
    send(browser.post(format!("{origin}/v1/sql")).bearer_auth(admin).body("SELECT 'hunter2'")).await.expect(200);
    send(browser.get(format!("{origin}/v1/plans")).bearer_auth(&wall)).await.fails(403, "forbidden");
    let sessions = depot.engine.bearing(&wall).sql("SHOW SESSIONS").await.text;
    assert!(sessions.contains("browser") && !sessions.contains("hunter2"), "{sessions}");
}

#[tokio::test]
async fn a_script_says_what_it_has_committed() {
    let engine = Engine::with("CREATE TABLE d (n int PRIMARY KEY); INSERT INTO d VALUES (1), (2)").await;
    let committed = |definitions, written, deleted| json!({"definitions": definitions, "tables": {"d": {"written": written, "deleted": deleted}}});
    let failed = engine.sql("INSERT INTO d VALUES (-8); SELECT 1 / (n + 8) FROM d").await.expect(400);
    assert_eq!(failed["error"]["committed"], committed(0, 1, 0));
    let rolled_back =
        engine.sql("BEGIN; INSERT INTO d VALUES (-9); SELECT 1 / (n + 9) FROM d; COMMIT").await.expect(400);
    assert_eq!(rolled_back["error"].get("committed"), None);
    let script = "CREATE VIEW v AS TABLE d; DELETE FROM d WHERE n > 0; TABLE v; INSERT INTO d VALUES (3)";
    assert_eq!(engine.sql(script).await.expect(200)["committed"], committed(1, 1, 2));
    assert!(engine.get("/metrics").await.text.contains("\ndeltaflow_rows_accepted_total 6\n"));
}
