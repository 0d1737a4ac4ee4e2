//! What has been revoked stays revoked, and a row's values go nowhere that they should not.

use std::process::Stdio;

use reqwest::Method;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::client::Engine;
use crate::commands::deltaflow;
use crate::restart::launch_with;
use crate::roles::Depot;

#[tokio::test]
async fn a_role_reads_its_own_views_only_while_it_may_read_what_they_read() {
    let depot = Depot::open().await;
    let role = "CREATE ROLE analyst LOGIN VIEW LIMIT 9; GRANT SELECT ON wages, scans, payroll TO analyst";
    depot.owner.sql(role).await.expect(200);
    let ada = depot.client("ada", "analyst").await;
    for view in ["mine AS TABLE wages", "deep AS SELECT pay, hub FROM mine, scans", "other AS TABLE scans"] {
        ada.sql(&format!("CREATE MATERIALIZED VIEW {view}")).await.expect(200);
    }
    let mut lines = ada.subscribe("views=deep").await;
    for (change, readable) in [
        ("REVOKE SELECT ON wages FROM analyst", "other payroll"),
        ("REVOKE ALL ON scans FROM analyst; GRANT SELECT ON wages TO analyst", "mine payroll"),
        ("GRANT SELECT ON scans TO analyst", "mine deep other payroll"),
    ] {
        depot.owner.sql(change).await.expect(200);
        for view in ["mine", "deep", "other", "payroll"] {
            let status = if readable.contains(view) { 200 } else { 403 };
            ada.sql(&format!("TABLE {view}")).await.expect(status);
            ada.get(&format!("/v1/views/{view}")).await.expect(status);
        }
        if readable == "other payroll" {
            ada.sql("CREATE MATERIALIZED VIEW again AS TABLE mine").await.expect(403);
            let ended = async { while lines.next().await["error"]["code"] != "forbidden" {} };
            tokio::time::timeout(std::time::Duration::from_secs(300), ended).await.unwrap();
        }
    }

    depot.owner.sql("REVOKE SELECT ON scans FROM analyst").await.expect(200);
    ada.sql("CREATE OR REPLACE MATERIALIZED VIEW other AS TABLE wages").await.expect(200);
    ada.sql("TABLE other").await.expect(200);
}

#[tokio::test]
async fn a_server_whose_last_token_was_revoked_stays_closed_after_a_restart() {
    let data = TempDir::new().unwrap();
    let serve = |flags| launch_with(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path(), flags);
    let (mut server, client) = serve(&["--token=the-servers-own-token"]).await;
    for statement in ["CREATE TOKEN boss FOR ROLE admin", "DROP TOKEN boss"] {
        client.bearing("the-servers-own-token").sql(statement).await.expect(200);
    }
    server.kill().await.unwrap();
    let (_server, client) = serve(&[]).await;
    client.sql("SELECT 1").await.fails(401, "unauthorized");
}

#[tokio::test]
async fn a_rows_error_tells_a_role_no_value_of_a_table_that_it_cannot_read() {
    let depot = Depot::open().await;
    let schema = "CREATE MATERIALIZED VIEW parsed AS SELECT max(person::int) AS n FROM wages;
        GRANT SELECT ON parsed TO dashboard";
    depot.owner.sql(schema).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    for (client, sees_values) in [(&depot.owner, true), (&wall, false)] {
        let mut told = Vec::new();
        for path in ["/v1/views/parsed", "/v1/views/parsed?where.n=eq.1"] {
            told.push(client.get(path).await.text);
        }
        for query in ["TABLE parsed", "SELECT n FROM parsed WHERE n = 1", "SELECT count(*) FROM parsed a, parsed b"] {
            told.push(client.sql(query).await.text);
        }
        for options in ["views=parsed", "query=SELECT+n+FROM+parsed"] {
            let mut lines = client.subscribe(options).await;
            told.push(loop {
                if let Some(errors) = lines.next().await.get("errors") {
                    break errors.to_string();
                }
            });
        }
        for text in told {
            assert!(text.contains("invalid input syntax") && text.contains("Ada") == sees_values, "{text}");
        }
    }

    // Subscribers share the bytes of a change, but only with those who may see the same.
    let mut whole = depot.owner.subscribe("views=parsed").await;
    let mut concealed = wall.subscribe("views=parsed").await;
    let stamp = depot.owner.sql("INSERT INTO wages VALUES ('Grace', 1)").await.time();
    assert!(whole.changes_through(stamp).await.to_string().contains("Grace"));
    assert!(!concealed.changes_through(stamp).await.to_string().contains("Grace"));
    depot.owner.sql("DELETE FROM wages WHERE pay = 1; GRANT SELECT ON wages TO dashboard").await.expect(200);
    assert!(wall.sql("TABLE parsed").await.text.contains("Ada"));
}

#[tokio::test]
async fn a_server_without_a_token_serves_other_users_of_the_machine_only_if_it_is_told_to() {
    use std::os::unix::fs::MetadataExt;

    for (flags, is_served) in [(&[][..], false), (&["--insecure"], true)] {
        let data = TempDir::new().unwrap();
        if data.path().metadata().unwrap().uid() != 0 {
            return eprintln!("skipped, since only root can act as another user");
        }
        let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
        let (_server, client, postgres) = crate::restart::launch_with_postgres(program, data.path(), flags).await;
        client.sql("SELECT 1").await.expect(200);
        let request = r"GET /v1/catalog HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n";
        let login = r"\x00\x00\x00\x10\x00\x03\x00\x00user\x00u\x00\x00X\x00\x00\x00\x04";
        for (port, sent) in [(client.address.port(), request), (postgres.port(), login)] {
            let script = format!("exec 3<>/dev/tcp/127.0.0.1/{port}; printf '{sent}' >&3; cat <&3");
            let said = Command::new("bash").args(["-c", &script]).current_dir("/").uid(65534).output().await.unwrap();
            let said = String::from_utf8_lossy(&said.stdout);
            assert!(!said.is_empty() && said.contains("serves only the user") != is_served, "{said}");
        }
    }
}

#[tokio::test]
async fn the_list_of_sessions_leaves_out_the_values_in_a_url() {
    let engine = Engine::with("CREATE TABLE t (email text)").await;
    let path = "/v1/subscribe?query=SELECT+1+FROM+t+WHERE+email=$1&parameters=[%22secret%22]";
    let _stream = engine.request(Method::GET, path).send().await.unwrap().error_for_status().unwrap();
    let sessions = engine.rows("SHOW SESSIONS").await.to_string();
    assert!(sessions.contains("email=$1&parameters=...") && !sessions.contains("secret"), "{sessions}");
}

#[tokio::test]
async fn an_error_that_quotes_a_row_sends_no_command_to_the_terminal() {
    let engine = Engine::with(
        "CREATE TABLE t (n int, note text); CREATE MATERIALIZED VIEW v AS SELECT note::int FROM t;
         INSERT INTO t VALUES (1, chr(27) || '[2J')",
    )
    .await;
    let mut watch = deltaflow(&engine, &["watch", "v"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut shown = vec![BufReader::new(watch.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap()];
    let folder = TempDir::new().unwrap();
    std::fs::write(folder.path().join("t.csv"), "n,note\n\x1b[2J,x\n").unwrap();
    for flags in [&[][..], &["--skip-bad-rows"]] {
        let output = deltaflow(&engine, &["load", "t", "t.csv"]).args(flags).current_dir(&folder).output().await;
        shown.push(String::from_utf8(output.unwrap().stderr).unwrap());
    }
    assert!(shown.iter().all(|text| text.contains("[2J") && !text.contains('\x1b')), "{shown:?}");
}
