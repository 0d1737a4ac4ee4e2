//! Subscriptions to queries, and the signed tokens and allowed origins with which web pages use them.

use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use deltaflow_model::CommitTime;
use futures::StreamExt;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio_postgres::NoTls;

use crate::client::{ALLOWED_ORIGIN, Client, Engine, Lines, send};
use crate::roles::Depot;

const PARCELS: &str = "
    CREATE TABLE parcels (id int PRIMARY KEY, customer text, weight int);
    INSERT INTO parcels VALUES (1, 'ada', 10), (2, 'ada', 20), (3, 'bob', 30)";
const OF_CUSTOMER: &str = "SELECT id, weight FROM parcels WHERE customer = $1";

pub(crate) fn request(client: &Client, options: &[(&str, &str)]) -> RequestBuilder {
    let encoded = reqwest::Url::parse_with_params("http://any/", options).unwrap();
    client.request(Method::GET, &format!("/v1/subscribe?{}", encoded.query().unwrap()))
}

pub(crate) fn query(client: &Client, sql: &str, parameters: &Value) -> RequestBuilder {
    request(client, &[("query", sql), ("parameters", &parameters.to_string())])
}

/// A subscription to a query, and the sum of what it has been sent.
pub(crate) struct Watch {
    lines: Lines,
    columns: Value,
    rows: Vec<Value>,
    pub errors: Vec<Value>,
    pub complete: u64,
}

impl Watch {
    pub(crate) async fn open(request: RequestBuilder) -> Self {
        let mut lines = Lines::open(request).await;
        let columns = lines.next().await["columns"].take();
        Self { lines, columns, rows: Vec::new(), errors: Vec::new(), complete: 0 }
    }

    /// Reads until `time` is complete, and returns the rows then, or else the error that ends the subscription.
    pub(crate) async fn at(&mut self, time: u64) -> Value {
        while self.complete < time {
            let line = self.lines.next().await;
            if let Some(error) = line.get("error") {
                return error.clone();
            }
            self.complete = line["complete"].as_u64().unwrap_or(self.complete);
            for (name, sum) in [("changes", &mut self.rows), ("errors", &mut self.errors)] {
                for change in line[name].as_array().into_iter().flatten() {
                    let diff = change[0].as_i64().unwrap();
                    (diff..0).for_each(|_| drop(sum.remove(sum.iter().position(|it| *it == change[1]).unwrap())));
                    (0..diff).for_each(|_| sum.push(change[1].clone()));
                }
            }
        }
        self.rows.sort_by_key(Value::to_string);
        json!(self.rows)
    }
}

pub(crate) async fn now(client: &Client) -> u64 {
    client.sql("SELECT 1").await.time()
}

/// Moves the commit time forward by `seconds`, and returns once a tick has that time.
pub(crate) async fn skip(engine: &Engine, client: &Client, seconds: u64) -> u64 {
    let time = now(client).await + 1000 * seconds;
    engine.clock.set(CommitTime(time));
    while now(client).await < time {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    time
}

async fn live_queries(client: &Client) -> usize {
    client.rows("SHOW LIVE QUERIES").await.as_array().unwrap().len()
}

/// A depot with parcels, and the token of a backend that may read them but may not log in.
async fn shop() -> (Depot, Client) {
    let depot = Depot::open().await;
    depot.owner.sql(PARCELS).await.expect(200);
    depot.owner.sql("CREATE ROLE shop; GRANT SELECT ON parcels TO shop").await.expect(200);
    let backend = depot.client("backend", "shop").await;
    (depot, backend)
}

pub(crate) async fn sign(backend: &Client, body: Value) -> String {
    let reply = send(backend.request(Method::POST, "/v1/signed-tokens").body(body.to_string())).await;
    reply.expect(200)["token"].as_str().unwrap().into()
}

#[tokio::test]
async fn subscribers_of_one_query_share_it_and_get_only_their_own_rows() {
    let engine = Engine::with(PARCELS).await;
    let mut ada = Watch::open(query(&engine, OF_CUSTOMER, &json!(["ada"]))).await;
    let mut bob =
        Watch::open(query(&engine, "select id as n, weight from parcels where customer=$1", &json!(["bob"]))).await;
    let mut nobody = Watch::open(query(&engine, OF_CUSTOMER, &json!([null]))).await;
    assert_eq!(bob.columns, json!([{"name": "n", "type": "integer"}, {"name": "weight", "type": "integer"}]));
    assert_eq!(ada.at(1).await, json!([[1, 10], [2, 20]]));
    assert_eq!(live_queries(&engine).await, 1);

    let stamp = engine.sql("UPDATE parcels SET customer = 'bob' WHERE id = 2").await.time();
    assert_eq!(ada.at(stamp).await, json!([[1, 10]]));
    assert_eq!(bob.at(stamp).await, json!([[2, 20], [3, 30]]));
    assert_eq!(nobody.at(stamp).await, json!([]));

    // A second subscriber to the same values, and other kinds of query.
    assert_eq!(Watch::open(query(&engine, OF_CUSTOMER, &json!(["ada"]))).await.at(1).await, json!([[1, 10]]));
    for (sql, parameters, answer) in [
        ("SELECT count(*), sum($2::int) FROM parcels WHERE customer = $1", json!(["eve", 1]), json!([[0, null]])),
        ("SELECT id FROM parcels ORDER BY weight DESC LIMIT 1", json!([]), json!([[3]])),
        ("SELECT id FROM parcels WHERE id = ANY($1)", json!([[1, "3", null]]), json!([[1], [3]])),
    ] {
        assert_eq!(Watch::open(query(&engine, sql, &parameters)).await.at(1).await, answer);
    }
    for (sql, parameters, code) in [
        (OF_CUSTOMER, json!([]), "undefined_parameter"),
        ("DELETE FROM parcels", json!([]), "syntax_error"),
        ("TABLE parcel", json!([]), "undefined_table"),
        ("SELECT 1 FROM parcels WHERE id = $1", json!(["one"]), "invalid_text"),
    ] {
        let reply = send(query(&engine, sql, &parameters)).await;
        assert!(reply.expect(400)["error"]["code"].as_str().unwrap().starts_with(code), "{}", reply.text);
    }
}

#[tokio::test]
async fn a_new_label_restarts_only_the_queries_that_use_its_enum() {
    let engine = Engine::with(PARCELS).await;
    let schema = "CREATE TYPE colour AS ENUM ('red'); CREATE TABLE paint (c colour); INSERT INTO paint VALUES ('red');
        CREATE VIEW labels AS SELECT enum_last(NULL::colour)::text AS last";
    engine.sql(schema).await.expect(200);
    let mut users = Vec::new();
    for text in
        ["SELECT enum_last(NULL::colour)::text", "SELECT enum_last(c)::text FROM paint", "SELECT last FROM labels"]
    {
        let mut user = Watch::open(query(&engine, text, &json!([]))).await;
        assert_eq!(user.at(1).await, json!([["red"]]));
        users.push(user);
    }
    let mut bystander = Watch::open(query(&engine, OF_CUSTOMER, &json!(["ada"]))).await;
    bystander.at(1).await;

    let stamp = engine.sql("ALTER TYPE colour ADD VALUE 'blue'").await.time();
    for mut user in users {
        assert_eq!(user.at(stamp + 1).await, json!([["blue"]]));
    }
    let after = bystander.complete.to_string();
    Watch::open(request(&engine, &[("query", OF_CUSTOMER), ("parameters", r#"["ada"]"#), ("after", &after)])).await;
}

#[tokio::test]
async fn a_subscription_resumes_without_a_gap_or_is_refused() {
    let engine = Engine::with(PARCELS).await;
    let resume = |customer: &str, after: u64| {
        request(
            &engine,
            &[("query", OF_CUSTOMER), ("parameters", &json!([customer]).to_string()), ("after", &after.to_string())],
        )
    };
    let before = now(&engine).await;
    send(resume("ada", before)).await.fails(410, "history_gone");
    let mut first = Watch::open(query(&engine, OF_CUSTOMER, &json!(["ada"]))).await;
    first.at(1).await;
    let Watch { rows, complete, .. } = first;

    let stamp = engine.sql("DELETE FROM parcels WHERE id = 1").await.time();
    let mut second = Watch { rows: rows.clone(), ..Watch::open(resume("ada", complete)).await };
    assert_eq!(second.at(stamp).await, json!([[2, 20]]));
    send(resume("ada", before)).await.fails(410, "history_gone");
    send(resume("bob", complete)).await.fails(410, "history_gone");

    // An outage outlasts the lease. The subscriber is never told that its rows have gone, and neither is one who resumes.
    let later = skip(&engine, &engine, 600).await;
    assert_eq!(second.at(later).await, json!([[2, 20]]));
    let stamp = engine.sql("INSERT INTO parcels VALUES (4, 'ada', 40)").await.time();
    let mut third = Watch { rows, ..Watch::open(resume("ada", complete)).await };
    assert_eq!(third.at(stamp).await, json!([[2, 20], [4, 40]]));
}

#[tokio::test]
async fn a_new_column_keeps_a_query_resumable_unless_it_changes_what_the_query_means() {
    let engine = Engine::with(PARCELS).await;
    let queries = [
        ("SELECT id, customer, weight FROM parcels WHERE id = $1", 200),
        ("SELECT count(*), max(b.weight) FROM parcels a JOIN parcels b USING (customer) WHERE a.id = $1", 200),
        ("SELECT (SELECT max(weight) FROM parcels WHERE customer = p.customer) FROM parcels p WHERE id = $1", 200),
        ("SELECT weight FROM parcels WHERE id > $1 ORDER BY id LIMIT 1", 200),
        ("SELECT * FROM parcels WHERE id = $1", 410),
        ("SELECT (SELECT max(id + colour) FROM parcels) FROM (SELECT $1::int AS colour) outside", 410),
    ];
    for (sql, _) in queries {
        Watch::open(query(&engine, sql, &json!([1]))).await.at(1).await;
    }
    let after = now(&engine).await.to_string();
    engine.sql("ALTER TABLE parcels ADD COLUMN colour int").await.expect(200);
    for (sql, status) in queries {
        let resumption = request(&engine, &[("query", sql), ("parameters", "[1]"), ("after", &after)]);
        assert_eq!(resumption.send().await.unwrap().status(), status, "{sql}");
    }
}

#[tokio::test]
async fn a_live_query_is_in_no_listing_blocks_no_statement_and_goes_when_unused() {
    let engine = Engine::with(PARCELS).await;
    engine.sql("CREATE MATERIALIZED VIEW heavy AS SELECT * FROM parcels WHERE weight > 15").await.expect(200);
    let listings = async || {
        let mut listings = vec![engine.get("/v1/catalog").await.expect(200)["items"].take()];
        for sql in ["SHOW TABLES", "SHOW VIEWS", "SELECT count(*) FROM pg_class"] {
            listings.push(engine.rows(sql).await);
        }
        listings
    };
    let before = listings().await;
    let mut ada = Watch::open(query(&engine, "SELECT id FROM heavy WHERE customer = $1", &json!(["ada"]))).await;
    assert_eq!(ada.at(1).await, json!([[2]]));
    assert_eq!(listings().await, before);

    let replace = "CREATE OR REPLACE MATERIALIZED VIEW heavy AS SELECT * FROM parcels WHERE weight < 15";
    assert_eq!(ada.at(engine.sql(replace).await.time()).await, json!([[1]]));
    assert_eq!(ada.at(engine.sql("DROP MATERIALIZED VIEW heavy").await.time()).await["code"], "undefined_table");
    assert_eq!(live_queries(&engine).await, 0);

    let mut bob = Watch::open(query(&engine, OF_CUSTOMER, &json!(["bob"]))).await;
    assert_eq!(bob.at(engine.sql("PURGE FROM parcels WHERE id = 3").await.time()).await, json!([]));
    drop(bob);
    while live_queries(&engine).await > 0 {
        skip(&engine, &engine, 30).await;
    }
}

#[tokio::test]
async fn one_subscribers_bad_row_or_huge_answer_does_not_reach_the_others() {
    let engine = Engine::with(PARCELS).await;
    let sql = "SELECT 60 / weight FROM parcels WHERE customer = $1";
    let mut ada = Watch::open(query(&engine, sql, &json!(["ada"]))).await;
    let mut bob = Watch::open(query(&engine, sql, &json!(["bob"]))).await;
    let stamp = engine.sql("INSERT INTO parcels VALUES (4, 'bob', 0)").await.time();
    assert_eq!((ada.at(stamp).await, bob.at(stamp).await), (json!([[3], [6]]), json!([[2]])));
    assert_eq!((&ada.errors[..], &bob.errors[..]), (&[][..], &[json!("division by zero")][..]));
    bob.at(engine.sql("DELETE FROM parcels WHERE id = 4").await.time()).await;
    assert!(bob.errors.is_empty());

    let sql = "SELECT n, repeat('x', 100000) FROM generate_series(1, $1::int) n";
    let mut small = Watch::open(query(&engine, sql, &json!([1]))).await;
    send(query(&engine, sql, &json!([200]))).await.fails(413, "too_large");
    assert_eq!(small.at(now(&engine).await).await.as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_role_subscribes_within_its_grants_and_limits() {
    let (depot, backend) = shop().await;
    send(query(&backend, "TABLE wages", &json!([]))).await.fails(400, "undefined_table");
    depot
        .owner
        .sql("GRANT INSERT ON wages TO shop; CREATE ROLE truck; GRANT INSERT ON scans TO truck")
        .await
        .expect(200);
    send(query(&backend, "SELECT (SELECT max(pay) FROM wages) FROM parcels", &json!([]))).await.fails(403, "forbidden");
    send(query(&depot.client("truck", "truck").await, "SELECT 1", &json!([]))).await.fails(403, "forbidden");

    // A query that holds too much is stopped. The role's other query goes on, and it may start no third.
    depot.owner.sql("ALTER ROLE shop LIVE QUERY LIMIT 2 MEMORY LIMIT 1 MB").await.expect(200);
    let mut ada = Watch::open(query(&backend, OF_CUSTOMER, &json!(["ada"]))).await;
    let costly = "SELECT count(DISTINCT md5(n::text)) FROM parcels, generate_series(1, weight) n WHERE id = $1";
    let mut costly = Watch::open(query(&backend, costly, &json!([3]))).await;
    send(query(&backend, "TABLE parcels", &json!([]))).await.fails(429, "overloaded");
    let stamp = depot.owner.sql("UPDATE parcels SET weight = 100000 WHERE id = 3").await.time();
    assert_eq!(costly.at(u64::MAX).await["code"], "view_suspended");
    assert_eq!(ada.at(stamp).await, json!([[1, 10], [2, 20]]));

    let stamp = depot.owner.sql("REVOKE SELECT ON parcels FROM shop").await.time();
    assert_eq!(ada.at(stamp).await["code"], "forbidden");
}

#[tokio::test]
async fn a_prepared_subscription_takes_parameters_by_the_postgresql_protocol() {
    let engine = Engine::with(PARCELS).await;
    let address = format!("host=127.0.0.1 port={} user=deltaflow", engine.server.pg.port());
    let (client, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    tokio::spawn(connection);
    let statement = client.prepare("SUBSCRIBE (SELECT weight FROM parcels WHERE id = $1)").await.unwrap();
    let mut rows = Box::pin(client.query_raw(&statement, [3_i32]).await.unwrap());
    let mut changes = Vec::new();
    while changes.len() < 3 {
        let row = rows.next().await.unwrap().unwrap();
        if !row.get::<_, bool>("complete") {
            changes.push((row.get::<_, i64>("diff"), row.get::<_, i32>("weight")));
            engine.sql("UPDATE parcels SET weight = 99").await.expect(200);
        }
    }
    assert_eq!(changes, [(1, 30), (-1, 30), (1, 99)]);
}

#[tokio::test]
async fn a_signed_token_opens_one_customers_rows_and_nothing_else() {
    let (depot, backend) = shop().await;
    let page: &Client = &depot.engine;
    let token = sign(&backend, json!({"query": OF_CUSTOMER, "parameters": ["ada"]})).await;
    assert_eq!(Watch::open(request(page, &[("token", &token)])).await.at(1).await, json!([[1, 10], [2, 20]]));

    // Nothing beside the token can change what it shows, and it is no use for anything else.
    for more in [("parameters", r#"["bob"]"#), ("query", "TABLE parcels"), ("views", "*")] {
        send(request(page, &[("token", &token), more])).await.fails(400, "bad_request");
    }
    send(request(page, &[("token", &token), ("token", &token), ("views", "*")])).await.fails(401, "unauthorized");
    for path in ["/v1/catalog", "/v1/views/by_hub", "/v1/signed-tokens", "/v1/sql", "/v1/subscribe/"] {
        page.get(&format!("{path}?token={token}")).await.fails(401, "unauthorized");
        page.bearing(&token).get(path).await.fails(401, "unauthorized");
    }

    // No part of the token can be changed.
    let parts: Vec<&str> = token.split('.').collect();
    let altered = |part: usize, from: &str, to: &str| {
        let text = String::from_utf8(URL_SAFE_NO_PAD.decode(parts[part]).unwrap()).unwrap();
        let encoded = URL_SAFE_NO_PAD.encode(text.replace(from, to));
        token.replace(parts[part], &encoded)
    };
    depot.issue("root", "admin").await;
    let unsigned = altered(0, "EdDSA", "none").replace(parts[2], "");
    for forged in [altered(1, "ada", "bob"), altered(0, "backend", "root"), unsigned, String::new()] {
        send(request(page, &[("token", &forged)])).await.fails(401, "unauthorized");
    }

    // The signer cannot sign for more than it may read, and the server's own token cannot sign.
    let sign_by =
        |client: &Client, body: Value| send(client.request(Method::POST, "/v1/signed-tokens").body(body.to_string()));
    sign_by(&backend, json!({"query": "TABLE wages"})).await.fails(400, "undefined_table");
    sign_by(&backend, json!({"query": "TABLE parcels", "expires_in_seconds": 3601})).await.fails(400, "bad_request");
    sign_by(&depot.owner, json!({"query": "TABLE parcels"})).await.fails(403, "forbidden");

    // One page cannot take all of its signer's connections.
    let token = sign(&backend, json!({"query": OF_CUSTOMER, "parameters": ["bob"]})).await;
    let _open = futures::future::join_all((0..8).map(|_| Watch::open(request(page, &[("token", &token)])))).await;
    send(request(page, &[("token", &token)])).await.fails(429, "overloaded");
}

#[tokio::test]
async fn a_signed_token_sees_no_errors_text_and_ends_when_it_expires_or_its_signer_is_revoked() {
    let (depot, backend) = shop().await;
    let page: &Client = &depot.engine;
    let sql = "SELECT id FROM parcels WHERE weight = $1 AND customer::int > 0";
    let brief = sign(&backend, json!({"query": sql, "parameters": [10], "expires_in_seconds": 5})).await;
    let mut watch = Watch::open(request(page, &[("token", &brief)])).await;
    watch.at(1).await;
    assert_eq!(watch.errors, [json!("a row breaks the query")]);
    let later = skip(&depot.engine, &depot.owner, 7).await;
    assert_eq!(watch.at(later).await["message"], "the signed token has expired");
    send(request(page, &[("token", &brief)])).await.fails(401, "unauthorized");

    let token = sign(&backend, json!({"query": OF_CUSTOMER, "parameters": ["ada"]})).await;
    let mut watch = Watch::open(request(page, &[("token", &token)])).await;
    watch.at(1).await;
    depot.issue("backend", "shop").await;
    let stamp = depot.owner.sql("INSERT INTO parcels VALUES (4, 'ada', 40)").await.time();
    assert_eq!(watch.at(stamp).await["code"], "unauthorized");
    assert_eq!(watch.rows.len(), 2);
    send(request(page, &[("token", &token)])).await.fails(401, "unauthorized");
}

#[tokio::test]
async fn only_pages_of_an_allowed_origin_may_read_responses_and_refusals() {
    let engine = Engine::with_token(Some("sesame")).await;
    for (origin, is_allowed) in [(ALLOWED_ORIGIN, true), ("https://shop.example.evil.example", false), ("null", false)]
    {
        for (method, status) in [(Method::OPTIONS, 204), (Method::GET, 401)] {
            let reply = send(engine.request(method, "/v1/subscribe?token=stale").header("Origin", origin)).await;
            assert_eq!(reply.status, status);
            assert_eq!(
                reply.headers.get("access-control-allow-origin").map(|it| it == origin),
                is_allowed.then_some(true)
            );
        }
    }
}

#[tokio::test]
async fn parameters_in_an_in_list_match_the_rows_that_they_do_in_a_select() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, weight real, code char(4)); INSERT INTO t VALUES (1, 1.1, 'ab')";
    let engine = Engine::with(schema).await;
    for (list, values) in [
        ("weight IN ($1::numeric, $2::numeric)", json!(["2.2", "1.1"])),
        ("weight IN ($1::numeric, 1.1) AND id = $2", json!(["2.2", 1])),
        ("code IN ($1::text, $2::text)", json!(["ab  ", "cd  "])),
    ] {
        let mut watch = Watch::open(query(&engine, &format!("SELECT id FROM t WHERE {list}"), &values)).await;
        assert_eq!(watch.at(now(&engine).await).await, json!([[1]]), "{list}");
    }
}
