//! More producers than the server may have open files.

use serde_json::json;
use tempfile::TempDir;
use tokio::process::Command;

use crate::client::send;
use crate::restart::launch;

#[tokio::test]
async fn producers_take_turns_when_there_are_not_enough_connections_for_all() {
    let data = TempDir::new().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 256 && exec "$0" "$@""#, env!("CARGO_BIN_EXE_deltaflow")]);
    let (_child, client) = launch(command, data.path()).await;
    client.sql("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await.expect(200);

    let batches = (0..600).map(|sequence| send(client.numbered_csv("t", "n\n1", sequence)));
    futures::future::join_all(batches).await.iter().for_each(|reply| drop(reply.expect(200)));
    assert_eq!(client.get("/v1/views/v").await.expect(200)["rows"], json!([[600]]));
}
