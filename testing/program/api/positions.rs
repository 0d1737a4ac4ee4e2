//! Subscribers that resume where the answer may be another than the one that they hold.

use std::path::Path;
use std::time::Duration;

use futures::TryStreamExt;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio_postgres::{NoTls, Row};

use crate::client::{Client, Engine, Lines, send};
use crate::live::{now, request, sign};
use crate::restart::launch_with;
use crate::roles::Depot;

const PARCELS: &str = "
    CREATE TABLE parcels (id int PRIMARY KEY, customer int); INSERT INTO parcels VALUES (1, 42), (2, 43);
    CREATE MATERIALIZED VIEW ids AS SELECT id FROM parcels";
const OF_CUSTOMER: &str = "SELECT * FROM parcels WHERE customer = $1";

type Target<'a> = &'a [(&'a str, &'a str)];

/// A time that a new subscription declares complete, bare and as a position.
async fn declared(client: &Client, target: Target<'_>) -> [String; 2] {
    let mut lines = Lines::open(request(client, &[target, &[("positions", "true")]].concat())).await;
    let line = next_complete(&mut lines).await;
    [line["complete"].to_string(), line["position"].as_str().unwrap().into()]
}

async fn next_complete(lines: &mut Lines) -> Value {
    loop {
        let line = tokio::time::timeout(Duration::from_mins(1), lines.next()).await.unwrap();
        if line["complete"].is_u64() {
            return line;
        }
    }
}

async fn resume(client: &Client, target: Target<'_>, after: &str) -> u16 {
    request(client, &[target, &[("after", after)]].concat()).send().await.unwrap().status().as_u16()
}

async fn first_event_id(request: RequestBuilder) -> String {
    let mut lines = Lines::open(request).await;
    loop {
        if let Some(id) = lines.next_text().await.unwrap().strip_prefix("id: ") {
            return id.to_owned();
        }
    }
}

async fn serve(data: &Path, flags: &[&str]) -> (Child, Client) {
    launch_with(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data, flags).await
}

/// The rows of a `SUBSCRIBE` up to its first complete time, with `dev` first in the search path.
async fn subscribe(engine: &Engine, sql: &str) -> Result<Vec<Row>, tokio_postgres::Error> {
    let address = format!("postgres://deltaflow@{}", engine.server.pg);
    let (client, connection) = tokio_postgres::connect(&address, NoTls).await?;
    tokio::spawn(connection);
    client.batch_execute("SET search_path = dev, public; SET statement_timeout = '1min'").await?;
    let mut stream = std::pin::pin!(client.query_raw(sql, [0; 0]).await?);
    let mut rows = Vec::<Row>::new();
    while !rows.last().is_some_and(|row| row.get("complete")) {
        rows.push(stream.try_next().await?.unwrap());
    }
    Ok(rows)
}

#[tokio::test]
async fn nobody_resumes_between_a_restored_engine_and_its_original() {
    let folder = TempDir::new().unwrap();
    let backup = folder.path().join("backup").display().to_string();
    let (_child, original) = serve(&folder.path().join("original"), &[]).await;
    original.sql(PARCELS).await.expect(200);
    let mut back_up = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    assert!(
        back_up.args(["backup", &backup, "--http", &original.address.to_string()]).status().await.unwrap().success()
    );
    let (_child, restored) = serve(&folder.path().join("restored"), &["--restore", &backup]).await;

    for target in [&[("views", "ids")][..], &[("query", OF_CUSTOMER), ("parameters", "[42]")]] {
        let [_, own] = declared(&restored, target).await;
        for after in declared(&original, target).await {
            assert_eq!(resume(&restored, target, &after).await, 410, "{target:?} after {after}");
        }
        assert_eq!(resume(&restored, target, &own).await, 200);
        assert_eq!(resume(&original, target, &declared(&restored, target).await[1]).await, 410);
    }

    // A browser resumes by whatever id it was given.
    let events = || restored.request(Method::GET, "/v1/subscribe?views=ids").header("Accept", "text/event-stream");
    let id = first_event_id(events()).await;
    Lines::open(events().header("Last-Event-ID", id)).await;
}

#[tokio::test]
async fn a_copy_of_a_data_folder_refuses_the_times_that_the_original_declared_since() {
    let folder = TempDir::new().unwrap();
    let [data, copy] = ["data", "copy"].map(|name| folder.path().join(name));
    let (mut child, client) = serve(&data, &[]).await;
    client.sql(PARCELS).await.expect(200);
    let [_, shared] = declared(&client, &[("views", "ids")]).await;
    child.kill().await.unwrap();
    assert!(Command::new("cp").arg("-r").args([&data, &copy]).status().await.unwrap().success());
    tokio::time::sleep(Duration::from_secs(1)).await;

    let (mut child, client) = serve(&data, &[]).await;
    client.sql("INSERT INTO parcels VALUES (3, 42)").await.expect(200);
    let later = declared(&client, &[("views", "ids")]).await;
    child.kill().await.unwrap();
    let (_child, client) = serve(&copy, &[]).await;
    client.sql("INSERT INTO parcels VALUES (4, 42)").await.expect(200);
    for after in later {
        assert_eq!(resume(&client, &[("views", "ids")], &after).await, 410);
    }
    assert_eq!(resume(&client, &[("views", "ids")], &shared).await, 200);
}

#[tokio::test]
async fn a_query_does_not_resume_in_the_answer_that_has_a_new_column() {
    let engine = Engine::with(PARCELS).await;
    let [all, ids, customers] =
        [OF_CUSTOMER, "SELECT id FROM parcels WHERE id > $1", "SELECT customer FROM parcels WHERE id = $1"]
            .map(|sql| [("query", sql), ("parameters", "[42]")]);
    let mut narrow = Lines::open(request(&engine, &[&all[..], &[("positions", "true")]].concat())).await;
    declared(&engine, &ids).await;
    engine.sql("ALTER TABLE parcels ADD COLUMN weight int").await.expect(200);

    let [time, wide] = declared(&engine, &all).await;
    let mut line = next_complete(&mut narrow).await;
    while line["complete"].as_u64() < time.parse().ok() {
        line = next_complete(&mut narrow).await;
    }
    assert_eq!(resume(&engine, &all, line["position"].as_str().unwrap()).await, 410);
    assert_eq!(resume(&engine, &all, &line["complete"].to_string()).await, 410);
    assert_eq!(resume(&engine, &all, &wide).await, 200);
    assert_eq!(resume(&engine, &ids, &wide).await, 410);
    for target in [ids, customers] {
        for after in declared(&engine, &target).await {
            assert_eq!(resume(&engine, &target, &after).await, 200, "{target:?} after {after}");
        }
    }
}

#[tokio::test]
async fn a_query_does_not_resume_in_another_table_of_the_search_path() {
    let engine = Engine::with(&format!("{PARCELS}; CREATE SCHEMA dev")).await;
    let open = async |table: &str| {
        let rows = subscribe(&engine, &format!("SUBSCRIBE (SELECT id FROM {table}) WITH POSITION")).await.unwrap();
        assert_eq!((rows[0].get("position"), rows[0].get("id")), (None::<&str>, 1));
        let last = rows.last().unwrap();
        [last.get::<_, i64>("time").to_string(), format!("'{}'", last.get::<_, &str>("position"))]
    };
    let resumes = async |after: &str| {
        let outcome = subscribe(&engine, &format!("SUBSCRIBE (SELECT id FROM parcels) AFTER {after}")).await;
        outcome
            .map_err(|error| assert_eq!(error.code().unwrap().code(), deltaflow_model::Code::HistoryGone.sqlstate()))
            .is_ok()
    };
    for after in open("parcels").await {
        assert!(resumes(&after).await);
    }
    engine.sql("CREATE TABLE dev.parcels (id int); INSERT INTO dev.parcels VALUES (1)").await.expect(200);
    let of_dev = open("parcels").await;
    assert!(resumes(&of_dev[1]).await);
    for after in open("public.parcels").await {
        assert!(!resumes(&after).await);
    }
    engine.sql("DROP TABLE dev.parcels").await.expect(200);
    for after in of_dev {
        assert!(!resumes(&after).await);
    }
}

#[tokio::test]
async fn a_renewed_token_resumes_only_in_the_answer_of_the_former_one() {
    let depot = Depot::open().await;
    depot.owner.sql(&format!("{PARCELS}; CREATE ROLE shop; GRANT SELECT ON parcels TO shop")).await.expect(200);
    let backend = depot.client("backend", "shop").await;
    let token = async |customer: u32| sign(&backend, json!({"query": OF_CUSTOMER, "parameters": [customer]})).await;
    let renew = async |customer, after: &str| resume(&depot.engine, &[("token", &token(customer).await)], after).await;
    let [time, _] = declared(&depot.engine, &[("token", &token(43).await)]).await;
    assert_eq!(renew(43, &time).await, 200);

    let [time, position] = declared(&depot.engine, &[("token", &token(42).await)]).await;
    assert_eq!([renew(42, &position).await, renew(43, &position).await, renew(43, &time).await], [200, 410, 410]);

    let events = async || request(&depot.engine, &[("token", &token(42).await)]).header("Accept", "text/event-stream");
    let id = first_event_id(events().await).await;
    Lines::open(events().await.header("Last-Event-ID", id)).await;
}

#[tokio::test]
async fn a_subscription_to_all_views_says_which_it_leaves_out() {
    let engine =
        Engine::with(&format!("{PARCELS}; CREATE MATERIALIZED VIEW other AS SELECT customer FROM parcels")).await;
    engine.sql("ALTER MATERIALIZED VIEW other SUSPEND").await.expect(200);
    assert_eq!(next_complete(&mut engine.subscribe("views=*").await).await["suspended"], json!(["other"]));
    assert_eq!(subscribe(&engine, "SUBSCRIBE *").await.unwrap().len(), 3);
    let malformed = format!("{}-x", now(&engine).await);
    send(request(&engine, &[("views", "*"), ("after", &malformed)])).await.fails(400, "bad_request");
}
