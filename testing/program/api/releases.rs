//! Restores backups of earlier releases, whose views are bound again from their text.
//!
//! `testing/program/cluster/releases` opens all else that each release has stored.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::client::Client;
use crate::restart::launch_with;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/fixtures/views");

/// That release gave each view of `range_frames.sql` a wrong answer.
#[tokio::test]
async fn the_range_frames_of_the_first_release_are_corrected() {
    let (_folder, _server, client) = restore("range_frames").await;
    let views = definitions(&client).await;
    assert_eq!(views.len(), 5);
    for change in ["SELECT 1", "INSERT INTO t SELECT k + 10, n, x, at FROM t WHERE k <> 2"] {
        client.sql(change).await.expect(200);
        for (name, query) in &views {
            assert_eq!(sorted(&client, &format!("TABLE {name}")).await, sorted(&client, query).await, "{name}");
        }
    }
    assert_eq!(sorted(&client, "TABLE plain").await, sorted(&client, "TABLE later").await);
    is_suspended(&client, "TABLE negative", "this one does not").await;
}

#[tokio::test]
async fn the_retentions_of_the_third_release_drop_no_row_too_soon() {
    let (_folder, _server, client) = restore("retentions").await;
    let rows = "INSERT INTO invoices VALUES (now() - interval '2555 days'), (now() - interval '2560 days');
        INSERT INTO exact VALUES (now() - interval '99 days'), (now() - interval '100 days 1 hour');
        INSERT INTO hourly_archive VALUES (now() - interval '364 days', 1);
        INSERT INTO lifted VALUES ('2000-01-01'); INSERT INTO scans VALUES (now())";
    client.sql(rows).await.expect(200);
    for (name, count) in [("invoices", 1), ("exact", 1), ("hourly_archive", 1), ("hours", 1), ("billed", 0)] {
        assert_eq!(client.rows(&format!("SELECT count(*) FROM {name}")).await, json!([[count]]), "{name}");
    }
    assert_eq!(client.rows("SELECT at::date FROM lifted ORDER BY 1").await, json!([["2000-01-01"], ["2999-01-01"]]));
}

#[tokio::test]
async fn a_view_that_the_first_release_misread_is_corrected_or_suspended() {
    let (_folder, _server, client) = restore("misread").await;
    let suspended = [
        ("char_constant", "other columns"),
        ("cast_in_union", "other columns"),
        ("precedence", "other columns"),
        ("refused", "this one does not"),
        ("misprinted", "lost quotes"),
        ("misprinted_reader", "lost quotes"),
        ("plain", "lost quotes"),
        ("over_plain", "reads another view"),
        ("reader", "reads another view"),
    ];
    for change in ["SELECT 1", "TRUNCATE t", "INSERT INTO t VALUES (0.2, 'z'), (0.1, 'a')"] {
        client.sql(change).await.expect(200);
        for (name, query) in definitions(&client).await {
            if !suspended.iter().any(|&(it, _)| it == name) {
                assert_eq!(sorted(&client, &format!("TABLE {name}")).await, sorted(&client, &query).await, "{name}");
            }
        }
        for (name, cause) in suspended {
            is_suspended(&client, &format!("TABLE {name}"), cause).await;
        }
    }

    // Only a view's own replacement ends its suspension, and that resumes the sound views that read it.
    is_suspended(&client, "ALTER MATERIALIZED VIEW misprinted RESUME", "CREATE OR REPLACE").await;
    is_suspended(&client, "ALTER MATERIALIZED VIEW misprinted REPLAN", "CREATE OR REPLACE").await;
    client.sql("CREATE OR REPLACE MATERIALIZED VIEW misprinted AS SELECT 'a''''b' AS x FROM t").await.expect(200);
    client.sql("CREATE OR REPLACE VIEW plain AS SELECT 'a''''b' AS x, c FROM t").await.expect(200);
    for name in ["misprinted", "reader"] {
        assert_eq!(client.rows(&format!("TABLE {name}")).await, json!([["a''b"], ["a''b"]]));
    }
    is_suspended(&client, "TABLE misprinted_reader", "lost quotes").await;
}

#[tokio::test]
async fn a_rule_that_the_first_release_misread_is_corrected() {
    let (_folder, _server, client) = restore("misread").await;
    client.sql("INSERT INTO corrected (c) VALUES ('a')").await.fails(400, "check_violation");
    client.sql("INSERT INTO corrected (c) VALUES ('z')").await.expect(200);
    assert_eq!(client.rows("SELECT x FROM corrected").await, json!([["abc"]]));

    // The texts of these have lost quotes, which their stored forms still have.
    assert_eq!(client.rows("INSERT INTO doubtful VALUES (1) RETURNING x").await, json!([["a''b"]]));
    client.sql("INSERT INTO checked VALUES ('a''b')").await.expect(200);
    client.sql("INSERT INTO checked VALUES ('a''''b')").await.fails(400, "check_violation");
}

#[tokio::test]
async fn a_rule_that_is_no_longer_accepted_refuses_rows_until_it_is_stated_again() {
    let (_folder, _server, client) = restore("altered").await;
    client.sql("INSERT INTO doubtful VALUES (1, 'given')").await.expect(200);
    for (table, column, cure) in [("doubtful", "n", "SET DEFAULT"), ("checked", "x", "DROP CONSTRAINT")] {
        let inserted = client.sql(&format!("INSERT INTO {table} ({column}) VALUES ('2')")).await;
        for (reply, status) in [(inserted, 400), (client.csv(table, &format!("{column}\n2")).await, 422)] {
            assert!(reply.expect(status).to_string().contains(cure), "{table}");
        }
    }
    client.sql("ALTER TABLE doubtful ALTER COLUMN x SET DEFAULT 'a''''b'").await.expect(200);
    client.sql("ALTER TABLE checked DROP CONSTRAINT signed").await.expect(200);
    client.sql("INSERT INTO doubtful (n) VALUES (2); INSERT INTO checked VALUES ('2')").await.expect(200);
    assert_eq!(sorted(&client, "TABLE doubtful").await, [json!([1, "given"]), json!([2, "a''b"])]);
}

#[tokio::test]
async fn definitions_keep_their_meanings_although_what_they_read_was_altered_before_the_upgrade() {
    let (_folder, _server, client) = restore("altered").await;
    for (view, windows) in [("final", 0), ("prompt", 1), ("minutes", 1)] {
        assert_eq!(client.rows(&format!("SELECT count(*) FROM {view}")).await, json!([[windows]]), "{view}");
    }
    assert_eq!(sorted(&client, "TABLE documents").await, [json!(["010", "010"]), json!(["020", "020"])]);
    assert_eq!(client.rows("INSERT INTO parcels VALUES ('3') RETURNING s").await, json!([["booked"]]));
    for (view, _) in definitions(&client).await {
        assert_eq!(client.rows(&format!("VERIFY {view}")).await[0][2], 0, "{view}");
    }
}

#[tokio::test]
async fn stored_rows_that_a_corrected_constraint_refuses_are_reported() {
    let (folder, restore) = unpack("altered").await;
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command.args(["serve", "--http=127.0.0.1:0", "--pg=127.0.0.1:0", "--workers=2", &restore, "--data=restored"]);
    command.current_dir(&folder).env_remove("DELTAFLOW_LOG").stderr(Stdio::piped());
    let mut server = command.kill_on_drop(true).spawn().unwrap();
    let mut log = BufReader::new(server.stderr.take().unwrap()).lines();
    let mut reports = Vec::new();
    loop {
        let line = timeout(Duration::from_secs(300), log.next_line()).await.unwrap().unwrap().unwrap();
        if line.contains("the stored rows have been checked") {
            break;
        }
        reports
            .extend(line.find("constraint").filter(|_| line.contains("stored rows")).map(|at| line[at..].to_owned()));
    }
    assert_eq!(reports, [r#"constraint "open" of table "parcels" is violated by 1 of its stored rows"#]);
}

#[tokio::test]
async fn the_definitions_of_the_fourth_release_know_only_ascii_until_they_are_replaced() {
    let (_folder, _server, client) = restore("letters").await;
    let rename = "ALTER TABLE towns RENAME shout TO call";
    let replace_beneath = "CREATE OR REPLACE VIEW plain_towns AS
        SELECT name, name COLLATE \"C\" ILIKE 'KÖLN' AS is_like, name COLLATE \"C\" ~ '^\\w+$' AS is_word FROM towns";
    for change in ["SELECT 1", rename, replace_beneath] {
        client.sql(change).await.expect(200);
        assert_eq!(
            client.rows("SELECT town FROM folded ORDER BY 1").await,
            json!([["BONN"], ["KÖLN"], ["KöLN"], ["üBER"]])
        );
        let row = client.rows("SELECT * FROM over_plain_towns WHERE name = 'köln'").await;
        assert_eq!(row, json!([["köln", false, false, "KöLn"]]));
        assert_eq!(client.rows("SELECT count(*) FROM plain_towns WHERE is_word").await, json!([[1]]));
        assert_eq!(client.rows("SELECT document::jsonb ->> 'NAME' FROM whole_towns").await, json!([["KöLN"]]));
        assert_eq!(client.rows("TABLE lenient").await, json!([["KöLN", 1]]));
    }
    assert_eq!(client.rows("INSERT INTO towns VALUES ('kÖln') RETURNING call").await, json!([["KöLN"]]));

    let views = client.rows("SHOW VIEWS").await;
    let in_unicode = views.as_array().unwrap().iter().filter(|view| view[5] != "C").map(|view| &view[0]);
    assert_eq!(Vec::from_iter(in_unicode), ["plain_towns"]);

    // A new text knows Unicode, even of the columns of an earlier view.
    assert_eq!(client.rows("SELECT count(*) FROM folded WHERE town ILIKE 'köln'").await, json!([[2]]));
    client
        .sql("CREATE OR REPLACE MATERIALIZED VIEW folded AS SELECT upper(name) AS town, count(*) FROM towns GROUP BY 1")
        .await
        .expect(200);
    assert_eq!(sorted(&client, "TABLE folded").await, [json!(["BONN", 1]), json!(["KÖLN", 3]), json!(["ÜBER", 1])]);

    // What the last upgrade put in doubt stays so.
    assert!(client.sql("INSERT INTO checked VALUES ('2')").await.expect(400).to_string().contains("DROP CONSTRAINT"));
    assert_eq!(client.rows("SELECT count(*) FROM final").await, json!([[0]]));
}

async fn is_suspended(client: &Client, statement: &str, words: &str) {
    let error = client.sql(statement).await.fails(409, "view_suspended").to_string();
    assert!(error.contains(words), "{statement}: {error}");
}

/// The name and the query of each materialized view.
async fn definitions(client: &Client) -> Vec<(String, String)> {
    serde_json::from_value(client.rows("SELECT matviewname, definition FROM pg_matviews ORDER BY 1").await).unwrap()
}

async fn sorted(client: &Client, query: &str) -> Vec<Value> {
    let mut rows: Vec<Value> = serde_json::from_value(client.rows(query).await).unwrap();
    rows.sort_by_key(Value::to_string);
    rows
}

/// Returns the folder of a backup, and the flag that restores it.
async fn unpack(name: &str) -> (TempDir, String) {
    let folder = TempDir::new().unwrap();
    let archive = Path::new(FIXTURES).join(name).with_extension("tar.gz");
    assert!(Command::new("tar").arg("-xzmf").arg(archive).current_dir(&folder).status().await.unwrap().success());
    let restore = format!("--restore={}", folder.path().join("backup").display());
    (folder, restore)
}

async fn restore(name: &str) -> (TempDir, Child, Client) {
    let (folder, restore) = unpack(name).await;
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (server, client) = launch_with(program, &folder.path().join("restored"), &[&restore]).await;
    (folder, server, client)
}
