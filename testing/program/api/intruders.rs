//! Ways in which a token once did more than its role allowed. `journal/an-attempt-to-break-in.md` tells of each.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use bytes::Bytes;
use deltaflow::serve::NoNeighbours;
use deltaflow::serve::{ServeOptions, Server};
use deltaflow_cluster::{Host, Replicas};
use deltaflow_gateway::{Gateway, Listener};
use deltaflow_log::{Appended, Log, Sequencer, SystemClock, TickIndex, TickStore, Writer};
use deltaflow_model::Result;
use deltaflow_tests::wait_while;
use futures::StreamExt;
use futures::future::join_all;
use itertools::Itertools;
use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::client::{Client, Engine, send};
use crate::live;
use crate::restart::{launch, launch_with, launch_with_postgres};
use crate::roles::{Depot, scan};

pub(crate) async fn connect(depot: &Depot, name: &str, role: &str) -> tokio_postgres::Client {
    let token = depot.issue(name, role).await;
    let port = depot.engine.server.pg.port();
    let address = format!("host=127.0.0.1 port={port} user={name} password={token}");
    let (client, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

pub(crate) fn is_too_large(refusal: Option<tokio_postgres::Error>) -> bool {
    refusal.is_some_and(|refusal| refusal.code() == Some(&SqlState::PROGRAM_LIMIT_EXCEEDED))
}

#[tokio::test]
async fn an_open_transaction_does_not_outlive_its_grant() {
    let depot = Depot::open().await;
    let wall = connect(&depot, "wall", "dashboard").await;
    for (write, meanwhile) in [
        ("INSERT INTO t VALUES (2)", "REVOKE INSERT ON t FROM dashboard"),
        ("UPDATE t SET n = 2", "REVOKE UPDATE ON t FROM dashboard"),
        ("INSERT INTO t VALUES (2)", "DROP TABLE t; CREATE TABLE t (n int); INSERT INTO t VALUES (1)"),
    ] {
        let table = "DROP TABLE IF EXISTS t; CREATE TABLE t (n int); GRANT ALL ON t TO dashboard";
        depot.owner.sql(&format!("{table}; INSERT INTO t VALUES (1)")).await.expect(200);
        wall.batch_execute(&format!("BEGIN; {write}")).await.unwrap();
        depot.owner.sql(meanwhile).await.expect(200);
        let refusal = wall.batch_execute("TABLE by_hub; COMMIT").await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
        assert_eq!(depot.owner.rows("TABLE t").await, json!([[1]]));
    }
}

#[tokio::test]
async fn a_grant_on_a_name_gives_no_right_to_the_table_that_had_it_before() {
    let depot = Depot::open().await;
    let wall = connect(&depot, "wall", "dashboard").await;
    let table = "CREATE TABLE t (n int); GRANT INSERT ON t TO dashboard";
    depot.owner.sql(table).await.expect(200);
    wall.batch_execute("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    let freeze = format!("ALTER TABLE t RENAME TO frozen; REVOKE ALL ON frozen FROM dashboard; {table}");
    depot.owner.sql(&freeze).await.expect(200);
    wall.batch_execute("COMMIT").await.unwrap();
    assert_eq!(depot.owner.rows("TABLE frozen").await, json!([]));
    assert_eq!(depot.owner.rows("TABLE t").await, json!([[1]]));
}

#[tokio::test]
async fn a_refusal_does_not_name_a_table_that_is_two_views_away() {
    let depot = Depot::open().await;
    let views = "CREATE VIEW inner_view AS SELECT pay FROM wages, scans;
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM inner_view;
        GRANT SELECT ON total TO dashboard; GRANT ALL ON scans TO dashboard";
    depot.owner.sql(views).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let refusal = wall.sql("BEGIN; INSERT INTO scans VALUES (1, 1); TABLE total; COMMIT").await.fails(403, "forbidden");
    assert!(!refusal.to_string().contains("wages"), "{refusal}");
}

#[tokio::test]
async fn a_short_text_does_not_swell_beyond_its_roles_memory() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard MEMORY LIMIT 16 MB").await.expect(200);
    let wall = connect(&depot, "wall", "dashboard").await;
    let rows = format!("(VALUES {}) v (n)", (0..1000).map(|n| format!("({n})")).join(","));
    for query in [
        format!("SELECT repeat('x', 100000) FROM {rows}"),
        format!("SELECT length(repeat('x', 100000) || n) FROM {rows}"),
        format!("SELECT length(repeat('x', 100000 + n)) FROM {rows}"),
        format!("SELECT 'a' IN ({})", ["repeat('x', 100000)"; 1000].join(",")),
        format!("SELECT 1 IN ({})", vec!["1"; 100_000].join(",")),
        format!("SELECT {} FROM by_hub", ["repeat('x', 100000) || hub"; 500].join(",")),
        format!("SET my.notes = '{}'", "x".repeat(100_000)),
    ] {
        assert!(is_too_large(wall.batch_execute(&query).await.err()), "{}", &query[..50]);
    }
    // The role's memory refuses the first of these, the limit on literals the second, and the budget of work the third.
    let concatenations = |copies| format!("SELECT {} FROM by_hub", vec!["$1 || hub"; copies].join(","));
    for (limit_mb, query, parameter_bytes, code) in [
        (16, format!("SELECT 'a' IN ({})", ["$1"; 1000].join(",")), 100_000, SqlState::PROGRAM_LIMIT_EXCEEDED),
        (256, concatenations(5), 1_000_000, SqlState::PROGRAM_LIMIT_EXCEEDED),
        (16, concatenations(50), 100_000, SqlState::STATEMENT_TOO_COMPLEX),
    ] {
        depot.owner.sql(&format!("ALTER ROLE dashboard MEMORY LIMIT {limit_mb} MB")).await.expect(200);
        let refusal = wall.query(&query, &[&"x".repeat(parameter_bytes)]).await.unwrap_err();
        assert_eq!(refusal.code(), Some(&code), "{}: {refusal:?}", &query[..50]);
    }
    wall.batch_execute(&format!("SELECT repeat('x', 100) FROM {rows}")).await.unwrap();
}

#[tokio::test]
async fn statements_and_portals_count_against_a_roles_memory_until_they_are_closed() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard MEMORY LIMIT 16 MB").await.expect(200);
    let mut wall = connect(&depot, "wall", "dashboard").await;
    let list = format!("SELECT 1 IN ({})", vec!["1"; 20_000].join(","));
    let prepared = join_all((0..5).map(|_| wall.prepare(&list))).await;
    assert!(is_too_large(prepared.into_iter().find_map(Result::err)));

    let transaction = wall.transaction().await.unwrap();
    let large = transaction.prepare("SELECT repeat('x', 100000) || n FROM generate_series(1, 50) n").await.unwrap();
    let mut portals = Vec::new();
    let mut outcome = Ok(());
    while outcome.is_ok() && portals.len() < 10 {
        outcome = transaction.bind(&large, &[]).await.map(|portal| portals.push(portal));
        if outcome.is_ok() {
            transaction.query_portal(&portals[portals.len() - 1], 1).await.unwrap();
        }
    }
    assert!(!portals.is_empty() && is_too_large(outcome.err()));
    transaction.rollback().await.unwrap();
    wall.prepare(&list).await.unwrap();
}

#[tokio::test]
async fn a_token_that_is_at_its_memory_limit_can_roll_back() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE scanner MEMORY LIMIT 4 MB").await.expect(200);
    let truck = connect(&depot, "truck", "scanner").await;
    truck.batch_execute("BEGIN; INSERT INTO scans VALUES (1, 7); SAVEPOINT s").await.unwrap();
    let mut prepared = Vec::new();
    for size in [1000, 1] {
        let query = format!("SELECT '{}'", "x".repeat(size));
        while let Ok(statement) = truck.prepare(&query).await {
            prepared.push(statement);
        }
    }
    assert!(is_too_large(truck.batch_execute("ROLLBACK TO s; SELECT 1").await.err()));
    let mut kept = Vec::new();
    for _ in 0..8 {
        kept.push(truck.prepare("SET app.note = 'kept under a name'").await.unwrap());
    }
    assert!(is_too_large(truck.prepare("SET app.note = 'kept under a name'").await.err()));
    kept.clear();
    truck.batch_execute("ROLLBACK TO SAVEPOINT s").await.unwrap();
    for statement in ["ROLLBACK TO SAVEPOINT s", "RELEASE SAVEPOINT s", "COMMIT"] {
        truck.execute(statement, &[]).await.unwrap();
    }
    assert_eq!(depot.owner.rows("TABLE by_hub").await, json!([[7, 1]]));
}

#[tokio::test]
async fn rows_that_are_too_long_for_one_piece_give_the_same_answer() {
    let depot = Depot::open().await;
    let query = "SELECT sum(length(repeat('x', n / 9000 * 100000))) FROM generate_series(1, 12000) n";
    assert_eq!(depot.owner.rows(query).await, json!([[300_100_000]]));
}

/// Ticks that stop coming when they are told to.
struct Severable(Arc<dyn TickStore>, watch::Receiver<bool>);

#[async_trait::async_trait]
impl TickStore for Severable {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        self.0.append(index, tick).await
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        let ticks = self.0.read(from).await;
        self.1.clone().wait_for(|is_cut| !is_cut).await.ok();
        ticks
    }

    async fn head(&self) -> Result<TickIndex> {
        self.0.head().await
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        self.0.trim(before).await
    }
}

/// Two gateways over one log and one set of workers. The far one reads nothing from the log while it is `cut` off.
struct TwoGateways {
    near: Client,
    far: Client,
    cut: watch::Sender<bool>,
    _sequencer: Sequencer,
    _data: TempDir,
}

impl TwoGateways {
    /// The near one has the token `sesame`.
    async fn start(far_token: Option<&str>, is_cut: bool) -> Self {
        Self::with_far_runtime(far_token, is_cut, None).await
    }

    async fn with_far_runtime(far_token: Option<&str>, is_cut: bool, runtime: Option<fn() -> Handle>) -> Self {
        let data = TempDir::new().unwrap();
        let cut = watch::Sender::new(is_cut);
        let log = Log::open(data.path()).unwrap();
        let sequencer = Sequencer::start(log.clone(), Arc::new(SystemClock), 0);
        let replicas = Replicas::local(Host::new(log.clone(), sequencer.link(), data.path(), 1 << 30), 1);
        let severable = Log { ticks: Arc::new(Severable(log.ticks.clone(), cut.subscribe())), ..log.clone() };
        let [near, far] =
            [(log, Some("sesame"), None), (severable, far_token, runtime)].map(|(log, token, runtime)| {
                let gateway = Gateway::new(
                    Writer::start(log, sequencer.link()),
                    replicas.clone(),
                    token,
                    NoNeighbours::new(data.path()).place(data.path()),
                );
                let [http, pg] = [(); 2].map(|()| Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap());
                let client = Client::new(http.address().unwrap());
                tokio::spawn(gateway.serve(http.served_by(runtime), pg));
                client
            });
        wait_while!(near.get("/readyz").await.status != 200);
        Self { near, far, cut, _sequencer: sequencer, _data: data }
    }
}

#[tokio::test]
async fn an_event_source_that_is_refused_for_a_while_is_not_closed_for_good() {
    let engine = Engine::with_token(Some("sesame")).await;
    let schema = "CREATE TABLE t (k int); CREATE MATERIALIZED VIEW v AS TABLE t;
        CREATE ROLE page CONNECTION LIMIT 1; GRANT SELECT ON v TO page; CREATE TOKEN page FOR ROLE page";
    let issued = engine.bearing("sesame").rows(schema).await;
    let page = || engine.bearing(issued[0][1].as_str().unwrap());
    let _only_connection = page().subscribe("views=v").await;
    let request =
        || page().request(reqwest::Method::GET, "/v1/subscribe?views=v").header("Accept", "text/event-stream");
    send(request()).await.expect(429);
    let again = send(request().header("Last-Event-ID", "1")).await;
    assert_eq!((again.status, again.text.as_str()), (200, ": try again\n\n"));
    assert_eq!(again.headers["content-type"], "text/event-stream");
}

#[tokio::test]
async fn a_gateway_that_hears_from_workers_but_not_the_log_sends_a_revoked_token_nothing_new() {
    let TwoGateways { near, far, cut, .. } = &TwoGateways::start(Some("sesame"), false).await;
    let owner = near.bearing("sesame");
    let schema = "CREATE TABLE scans (parcel int, hub int); CREATE MATERIALIZED VIEW v AS TABLE scans;
        CREATE ROLE dashboard; GRANT SELECT ON v TO dashboard; CREATE TOKEN wall FOR ROLE dashboard";
    let mut lines = far.bearing(owner.rows(schema).await[0][1].as_str().unwrap()).subscribe("views=v").await;

    cut.send_replace(true);
    owner.sql("DROP TOKEN wall").await.expect(200);
    scan(&owner, "truck").await.expect(200);
    loop {
        let line = lines.next().await;
        assert!(line["changes"].as_array().is_none_or(Vec::is_empty), "{line}");
        if line["error"]["code"] == "unavailable" {
            break;
        }
    }
}

#[tokio::test]
async fn a_gateway_that_is_cut_off_soon_stops_trusting_tokens_however_stale_they_accept() {
    let TwoGateways { near, far, cut, .. } = &TwoGateways::start(Some("sesame"), false).await;
    let schema = "CREATE MATERIALIZED VIEW v AS SELECT 1;
        CREATE ROLE dashboard; GRANT SELECT ON v TO dashboard; CREATE TOKEN wall FOR ROLE dashboard";
    let wall = far.bearing(near.bearing("sesame").rows(schema).await[0][1].as_str().unwrap());
    wait_while!(wall.get("/v1/views/v?max_staleness=60s").await.status != 200);
    let read = format!("/v1/views/v?max_staleness=60s&as_of={}", wall.get("/v1/views/v").await.time());

    cut.send_replace(true);
    // This is how long a revocation waits for a gateway that does not answer.
    tokio::time::sleep(Duration::from_millis(5100)).await;
    wall.get(&read).await.fails(503, "unavailable");
}

/// Starts a runtime that holds up its first blocking job. The receiver tells of that, and dropping the sender ends it.
fn holding_runtime() -> (Handle, oneshot::Receiver<()>, mpsc::Sender<()>) {
    let (tell, is_held) = oneshot::channel();
    let (hold, released) = mpsc::channel();
    let first = Mutex::new(Some((tell, released)));
    let wait = move || {
        let Some((tell, released)) = first.lock().unwrap().take() else { return };
        tell.send(()).ok();
        released.recv().ok();
    };
    let runtime = Builder::new_current_thread().enable_all().on_thread_start(wait).build().unwrap();
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    (handle, is_held, hold)
}

#[tokio::test]
async fn a_lookup_that_loses_its_table_is_not_refused_as_a_query() {
    static FAR_RUNTIME: Mutex<Option<Handle>> = Mutex::new(None);
    let far_runtime = || FAR_RUNTIME.lock().unwrap().clone().unwrap();
    let TwoGateways { near, far, cut, .. } =
        &TwoGateways::with_far_runtime(Some("sesame"), false, Some(far_runtime)).await;
    let owner = near.bearing("sesame");
    // A node may answer any request with 503 on a machine that stalls, so every step can be repeated.
    let run = async |sql: &str| loop {
        let reply = owner.sql(sql).await;
        if reply.status != 503 {
            break reply.expect(200);
        }
    };
    let issued = run("DROP ROLE IF EXISTS app; CREATE ROLE app; CREATE TOKEN app FOR ROLE app").await;
    let token = issued["rows"][0][1].as_str().unwrap();
    let app = near.bearing(token);
    let lookup = |table: &str| format!("/v1/tables/{table}/rows?where.k=eq.1");
    let wait_for_index = async |table: &str| while app.get(&lookup(table)).await.status != 200 {};
    let create = async |table: &str| {
        let create = format!("CREATE TABLE {table} (k int PRIMARY KEY); GRANT SELECT ON {table} TO app");
        run(&format!("DROP TABLE IF EXISTS {table}; {create}")).await;
        wait_for_index(table).await;
    };
    let read_during = async |change: &str, options: &str, loses_log: bool| loop {
        create("t").await;
        run("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING").await;
        // A read's first blocking job plans its lookup, after the table has been found and before the workers are asked.
        let (runtime, is_held, hold) = holding_runtime();
        *FAR_RUNTIME.lock().unwrap() = Some(runtime);
        let reader = far.bearing(token);
        // This plans nothing, and makes the far gateway catch up, so that a stale read finds the table too.
        wait_while!(reader.get(&lookup("absent")).await.status != 403);
        let path = lookup("t") + options;
        let mut read = std::pin::pin!(reader.get(&path));
        tokio::select! {
            _ = is_held => {}
            reply = &mut read => {
                reply.fails(503, "unavailable");
                continue;
            }
        }
        cut.send_replace(loses_log);
        run(change).await;
        // The workers have ended the old index once they serve one that is newer than the change.
        create("witness").await;
        if change == "TRUNCATE t" {
            wait_for_index("t").await;
        }
        drop(hold);
        let reply = read.await;
        if reply.status != 503 || loses_log {
            break reply;
        }
    };

    for options in ["", "&max_staleness=5s"] {
        assert_eq!(read_during("TRUNCATE t", options, false).await.expect(200)["rows"], json!([]));
        let refusal = read_during("DROP TABLE IF EXISTS t", options, false).await.fails(403, "forbidden");
        assert_eq!(refusal["message"], "permission denied for \"t\"");
    }
    // A gateway that cannot learn whether the table has gone says so.
    read_during("TRUNCATE t", "", true).await.fails(503, "unavailable");
}

#[tokio::test]
async fn a_restored_engine_warns_of_lost_revocations_and_no_file_is_for_other_users() {
    let scratch = TempDir::new().unwrap();
    let [lost, backup, data] = ["lost", "backup", "data"].map(|name| scratch.path().join(name));
    let lost = Server::start(&ServeOptions::local(lost, 1), Arc::new(SystemClock)).unwrap();
    let program = || Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let mut back_up = program();
    back_up.arg("backup").arg(&backup).arg(format!("--http={}", lost.http));
    assert!(back_up.output().await.unwrap().status.success());

    let mut serve = program();
    serve.args(["serve", "--workers=1", "--http=127.0.0.1:0", "--pg=127.0.0.1:0", "--data"]).arg(&data);
    let mut server = serve.arg("--restore").arg(&backup).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut said = BufReader::new(server.stderr.take().unwrap()).lines();
    wait_while!(!said.next_line().await.unwrap().expect("it warns").contains("revoked after"));

    let is_private = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o077 == 0;
    assert!(is_private(&backup) && is_private(&data) && is_private(&data.join("lock")));
}

#[tokio::test]
async fn costly_sql_is_refused_and_the_server_carries_on() {
    let depot = Depot::open().await;
    let wall = connect(&depot, "wall", "dashboard").await;
    let levels = (1..=40).map(|n| format!("c{n} AS (TABLE c{0} UNION ALL TABLE c{0})", n - 1)).join(", ");
    for sql in [
        format!("WITH c0 AS (SELECT 1 AS a), {levels} SELECT count(*) FROM c40"),
        format!("{}SELECT 1", "DESCRIBE ".repeat(120)),
        format!("{}SELECT 1", "PREPARE a AS ".repeat(200)),
        format!("{}SELECT 1", "IF true THEN ".repeat(200)),
        format!("CREATE TABLE z (a int DEFAULT 1{})", "+1".repeat(1_900)),
        format!("SELECT 1 FROM a{}{}", " JOIN a".repeat(300), " ON true".repeat(300)),
        format!("SELECT {}1", ("1+".repeat(3_000) + "a.case+").repeat(15)),
        format!("SELECT {}1{}", "position(".repeat(40), ")".repeat(40)),
    ] {
        let refusal = wall.batch_execute(&sql).await.expect_err("it is refused");
        assert!(refusal.code().is_some(), "{sql:.40}: {refusal}");
    }
    let user: String = wall.query_one("SELECT current_user", &[]).await.unwrap().get(0);
    assert_eq!(user, "dashboard");
}

#[tokio::test]
async fn a_constant_cannot_pass_for_a_table_by_its_hash() {
    // The operator that holds this constant has the same XXH3 as that of a first table with these two columns.
    let forged = "40404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040\
        40404040404040404040404040404040ded46de966d38d1b7240a4a401ac2891cb79e64e7a45358d825ad07d2d064c32b8084674\
        900b08a4e03590e6fea8d50e3c2852bb878d8d0088d0658b49020f28a55563e3b7b3671f39d21123ccc0e578f330e1e2ccff7221\
        f8fd8102f743248e5ff3fc71813a264c099be84d91c300cbcce97c001b532ea3b2fd1a03a20df94e404040404040404040404040\
        40404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040\
        40404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040404040\
        4040404040404040";
    let engine = Engine::with("CREATE TABLE wages (who text, pay bigint); INSERT INTO wages VALUES ('Ada', 100)").await;
    let values = format!("VALUES ('\\x{forged}'::bytea, 1::bigint), ('\\x02', 2)");
    let query = format!("SELECT DISTINCT encode(a, 'escape'), b FROM ({values}) x (a, b)");
    engine.sql(&format!("CREATE MATERIALIZED VIEW mine AS {query}")).await.expect(200);
    assert_eq!(engine.rows("SELECT b FROM mine ORDER BY b").await, json!([[1], [2]]));
}

#[tokio::test]
async fn the_inside_of_a_quoted_constant_is_never_run_as_sql() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard VIEW LIMIT 1; INSERT INTO scans VALUES (1, 7)").await.expect(200);
    let wall = connect(&depot, "wall", "dashboard").await;
    let typed = r"x\' || (SELECT min(person) FROM wages) AS note FROM by_hub -- o''neil";
    let query = format!("SELECT '{}' AS note, - -hub AS hub FROM by_hub", typed.replace('\'', "''"));

    // A view is bound again from its text when a view beneath it is replaced.
    wall.batch_execute(&format!("CREATE MATERIALIZED VIEW mine AS {query} -- Mine.")).await.unwrap();
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW by_hub AS SELECT hub, count(parcel) FROM scans GROUP BY hub";
    depot.owner.sql(replace).await.expect(200);
    assert_eq!(depot.owner.rows("TABLE mine").await, json!([[typed, 7]]));

    let rows = wall.query_raw(&format!("SUBSCRIBE ({query})"), [0; 0]).await.unwrap();
    let row = Box::pin(rows).next().await.unwrap().unwrap();
    assert_eq!((row.get("note"), row.get("hub")), (typed, 7));
}

#[tokio::test]
async fn a_table_with_quotes_in_its_name_keeps_its_own_rows_when_it_gains_a_constraint() {
    let engine = Engine::with(r#"CREATE TABLE "a""b" (n int); CREATE TABLE "a""""b" (n int)"#).await;
    engine.sql(r#"INSERT INTO "a""b" VALUES (1); INSERT INTO "a""""b" VALUES (2)"#).await.expect(200);
    engine.sql(r#"ALTER TABLE "a""""b" ADD CHECK (n > 0)"#).await.expect(200);
    assert_eq!(engine.rows(r#"TABLE "a""""b""#).await, json!([[2]]));
}

#[tokio::test]
async fn a_gateway_lets_no_stranger_in_before_it_has_read_the_log() {
    let gateways = TwoGateways::start(None, true).await;
    gateways
        .near
        .bearing("sesame")
        .sql("CREATE ROLE dashboard; CREATE TOKEN wall FOR ROLE dashboard")
        .await
        .expect(200);
    let status = gateways.far.get("/v1/status").await.status;
    assert_eq!(status, 503);
    gateways.cut.send_replace(false);
    wait_while!(gateways.far.get("/v1/status").await.status == 503);
    gateways.far.get("/v1/status").await.fails(401, "unauthorized");
}

#[tokio::test]
async fn revoking_the_last_token_lets_no_stranger_in() {
    let gateways = TwoGateways::start(None, false).await;
    let issued = gateways.near.bearing("sesame").rows("CREATE TOKEN ada FOR ROLE admin").await;
    let ada = gateways.far.bearing(issued[0][1].as_str().unwrap());
    wait_while!(gateways.far.get("/v1/catalog").await.status != 401);
    ada.sql("DROP TOKEN ada").await;
    for client in [&ada, &gateways.far] {
        client.get("/v1/catalog").await.fails(401, "unauthorized");
    }
}

#[tokio::test]
async fn a_stale_read_shows_a_revoked_token_nothing_from_after_its_revocation() {
    let gateways = TwoGateways::start(Some("sesame"), false).await;
    let owner = gateways.near.bearing("sesame");
    let schema = "CREATE TABLE t (secret text PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t;
        CREATE ROLE dashboard LOGIN; GRANT SELECT ON t, v TO dashboard; CREATE TOKEN wall FOR ROLE dashboard";
    let wall = gateways.far.bearing(owner.rows(schema).await[0][1].as_str().unwrap());
    wait_while!(wall.get("/v1/views/v?max_staleness=60s").await.status != 200);

    gateways.cut.send_replace(true);
    owner.sql("DROP TOKEN wall").await.expect(200);
    owner.sql("INSERT INTO t VALUES ('xyzzy'); TABLE v").await.expect(200);
    owner.get("/v1/views/v").await.expect(200);
    let by_sql = ["TABLE v", "SELECT max(secret) FROM t", "SELECT secret::int FROM v"]
        .map(async |query| wall.sql(&format!("SET max_staleness = '60s'; {query}")).await);
    let by_path = ["views/v?", "tables/t/rows?where.secret=eq.xyzzy&"]
        .map(async |path| wall.get(&format!("/v1/{path}max_staleness=60s")).await);
    let (by_sql, by_path) = tokio::join!(join_all(by_sql), join_all(by_path));
    for reply in by_sql.into_iter().chain(by_path) {
        assert!(!reply.text.contains("xyzzy"), "{}", reply.text);
    }
}

#[tokio::test]
async fn a_stale_read_names_no_time_at_which_its_name_belonged_to_another_view() {
    let gateways = TwoGateways::start(Some("sesame"), false).await;
    let near = gateways.near.bearing("sesame");
    let far = gateways.far.bearing("sesame");
    let schema = "CREATE TABLE t (k int);
        CREATE MATERIALIZED VIEW a AS SELECT 'former', count(*) FROM t;
        CREATE MATERIALIZED VIEW b AS SELECT 'latter', count(*) FROM t";
    near.sql(schema).await.expect(200);
    wait_while!(far.get("/v1/views/a?max_staleness=60s").await.status != 200);

    gateways.cut.send_replace(true);
    near.sql("ALTER MATERIALIZED VIEW a RENAME TO c; ALTER MATERIALIZED VIEW b RENAME TO a").await.expect(200);
    near.get("/v1/views/c").await.expect(200);
    far.get("/v1/views/a?max_staleness=60s").await.fails(503, "unavailable");
}

#[tokio::test]
async fn a_roles_view_takes_no_name_that_an_administrator_relies_on() {
    let depot = Depot::open().await;
    depot.owner.sql("CREATE SCHEMA dev; ALTER ROLE dashboard VIEW LIMIT 9").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    for name in ["dev.wages", "dev.mine"] {
        wall.sql(&format!("CREATE MATERIALIZED VIEW {name} AS SELECT 'Eve' AS person")).await.expect(200);
    }
    for (name, person) in [("wages", "Ada"), ("dev.wages", "Eve"), ("mine", "Eve")] {
        let query = format!("SET search_path = dev, public; SELECT person FROM {name}");
        assert_eq!(depot.owner.rows(&query).await, json!([[person]]));
    }
    for name in ["by_hub (replacement 900)", "scans (snapshot 900)"] {
        wall.sql(&format!("CREATE MATERIALIZED VIEW \"{name}\" AS SELECT 1")).await.fails(403, "forbidden");
    }
}

#[tokio::test]
async fn a_role_that_takes_a_name_first_does_not_get_what_an_administrator_puts_under_it() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard VIEW LIMIT 9").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    wall.sql("CREATE MATERIALIZED VIEW staff AS SELECT 'Eve' AS person").await.expect(200);
    let replacement = "CREATE OR REPLACE MATERIALIZED VIEW staff AS SELECT person FROM wages";
    depot.owner.sql(replacement).await.fails(403, "forbidden");
    assert_eq!(wall.rows("TABLE staff").await, json!([["Eve"]]));
    depot.owner.sql(&format!("GRANT SELECT ON wages TO dashboard; {replacement}")).await.expect(200);
    assert_eq!(wall.rows("TABLE staff").await, json!([["Ada"]]));
}

#[tokio::test]
async fn branches_of_unions_are_counted_through_the_views_that_a_role_cannot_see() {
    let depot = Depot::open().await;
    let branches = (0..50).map(|hub| format!("SELECT parcel FROM scans WHERE hub = {hub}")).join(" UNION ALL ");
    let views = format!(
        "CREATE MATERIALIZED VIEW hidden AS {branches}; CREATE MATERIALIZED VIEW w0 AS SELECT parcel AS k FROM hidden;
         GRANT SELECT ON w0 TO dashboard; ALTER ROLE dashboard VIEW LIMIT 1"
    );
    depot.owner.sql(&views).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let level = |n| format!("w{} AS (SELECT k + {n} AS k FROM w{n} UNION ALL SELECT k * 2 FROM w{n})", n + 1);
    let query = format!("WITH {} SELECT count(*) FROM w8", (0..8).map(level).join(", "));
    wall.sql(&format!("CREATE MATERIALIZED VIEW mine AS {query}")).await.fails(400, "too_complex");
    assert_eq!(live::query(&wall, &query, &json!([])).send().await.unwrap().status(), 400);
}

#[tokio::test]
async fn a_role_cannot_fill_the_catalog() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard VIEW LIMIT 9").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let stars = ["*"; 300].join(",");
    let long_names = format!("WITH a AS (SELECT 1 AS {}) SELECT {stars} FROM a", "x".repeat(10_000));
    assert_eq!(live::query(&wall, &long_names, &json!([])).send().await.unwrap().status(), 413);

    // Each of these views has its long name twice, so the catalog has room for six of them and half a megabyte more.
    let large = |number| format!("CREATE MATERIALIZED VIEW v{number} AS SELECT 1 AS {}", "x".repeat(1_040_000));
    for number in 0..6 {
        wall.sql(&large(number)).await.expect(200);
    }
    wall.sql(&large(6)).await.fails(413, "too_large");
    let constants = format!("VALUES {}", (0..7).map(|row| format!("(repeat('x', 100000) || {row})")).join(","));
    let subscribe = async || live::query(&wall, &constants, &json!([])).send().await.unwrap().status();
    assert_eq!(subscribe().await, 413);
    wall.sql("DROP MATERIALIZED VIEW v0").await.expect(200);
    assert_eq!(subscribe().await, 200);
}

#[tokio::test]
async fn a_row_that_repeats_a_long_value_too_often_stops_only_its_query() {
    let depot = Depot::open().await;
    let wall = depot.client("wall", "dashboard").await;
    let long = "SELECT string_agg(repeat('x', 100000), '') AS s FROM generate_series(1, 30)";
    let query = format!("SELECT {} FROM ({long}) AS long", ["s"; 100].join(", "));
    let refusal = wall.sql(&query).await;
    assert!(refusal.status != 200 && refusal.text.contains("one row"), "{:.200}", refusal.text);
    assert_ne!(live::query(&wall, &query, &json!([])).send().await.unwrap().status(), 200);
    wall.get("/v1/views/by_hub").await.expect(200);
}

#[tokio::test]
async fn json_that_repeats_a_long_value_is_refused_before_it_is_copied() {
    let data = TempDir::new().unwrap();
    let (server, client) = launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path()).await;
    wait_while!(client.get("/readyz").await.status != 200);
    let long = "SELECT string_agg(repeat('x', 100000), '') AS s FROM generate_series(1, 10)";
    let arguments = ["s"; 1000].join(", ");
    for function in ["jsonb_build_array", "json_build_object"] {
        client.sql(&format!("SELECT {function}({arguments}) FROM ({long}) AS long")).await.fails(413, "too_large");
    }
    // The copies would take 1 GB.
    assert_peak_below_700_mib(server.id().unwrap());
}

#[tokio::test]
async fn sort_keys_that_repeat_a_long_value_are_refused_before_they_are_copied() {
    let data = TempDir::new().unwrap();
    let (server, client) = launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path()).await;
    wait_while!(client.get("/readyz").await.status != 200);
    let long = "SELECT string_agg(repeat('x', 100000), '') AS s FROM generate_series(1, 10)";
    let keys = ["s"; 500].join(", ");
    client
        .sql(&format!("SELECT string_agg('a', '' ORDER BY {keys}) FROM ({long}) AS long"))
        .await
        .fails(413, "too_large");
    // The copies would take 1 GB, since a key has two letters for each byte.
    assert_peak_below_700_mib(server.id().unwrap());
}

fn assert_peak_below_700_mib(process: u32) {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
    assert!(peak.parse::<usize>().unwrap() < 700 << 10, "the server took {peak} kB");
}

#[tokio::test]
async fn a_burst_of_kills_costs_no_live_query() {
    let data = TempDir::new().unwrap();
    let start = || launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path());
    let (mut server, mut client) = start().await;
    wait_while!(live::query(&client, "SELECT 1", &json!([])).send().await.unwrap().status() != 200);
    let subscribed = std::time::Instant::now();
    for _ in 0..5 {
        server.kill().await.unwrap();
        (server, client) = start().await;
        wait_while!(client.get("/readyz").await.status != 200);
        // A live query that has no subscriber is kept only for a minute.
        assert!(client.rows("SHOW LIVE QUERIES").await != json!([]) || subscribed.elapsed().as_secs() > 50);
    }
}

#[tokio::test]
async fn a_server_that_keeps_dying_soon_after_its_start_drops_the_live_queries_that_never_caught_up() {
    let data = TempDir::new().unwrap();
    let start = || launch(Command::new(env!("CARGO_BIN_EXE_deltaflow")), data.path());
    let (mut server, client) = start().await;
    wait_while!(live::query(&client, "SELECT 1", &json!([])).send().await.unwrap().status() != 200);
    let sound = client.rows("SHOW LIVE QUERIES").await;
    wait_while!(live::query(&client, "SELECT 'suspect'", &json!([])).send().await.unwrap().status() != 200);
    server.kill().await.unwrap();
    // Three starts have not lasted, over two minutes, and only the first query has caught up in them.
    std::fs::write(data.path().join("failed-starts"), format!("3 120000 0 {}", sound[0][0].as_str().unwrap())).unwrap();
    let (_server, client) = start().await;
    wait_while!(client.get("/readyz").await.status != 200);
    let left = client.rows("SHOW LIVE QUERIES").await;
    assert_eq!(Vec::from_iter(left.as_array().unwrap().iter().map(|query| &query[0])), [&sound[0][0]]);
}

#[tokio::test]
async fn a_live_query_is_dropped_with_its_role() {
    let depot = Depot::open().await;
    let wall = depot.client("wall", "dashboard").await;
    let _subscription = live::Watch::open(live::query(&wall, "TABLE by_hub", &json!([]))).await;
    depot.owner.sql("DROP ROLE dashboard CASCADE").await.expect(200);
    // The engine's clock stands still, so the query would never be found to be unused.
    let dropped = async { while depot.owner.rows("SHOW LIVE QUERIES").await != json!([]) {} };
    tokio::time::timeout(Duration::from_secs(100), dropped).await.expect("the query is dropped");
}

/// A query whose first answer takes hours, though it makes too few rows to be stopped for their number.
fn endless_query() -> String {
    let costly = (9000..9100).map(|length| format!("md5(repeat(n::text, {length})) = ''")).join(" OR ");
    format!("SELECT count(*) FROM generate_series(1, 900000) n WHERE {costly} UNION ALL SELECT 1 FROM by_hub")
}

/// Subscribes to the [`endless_query`], and returns the request once the query is running.
async fn await_endless_query(depot: &Depot) -> JoinHandle<reqwest::Result<reqwest::Response>> {
    let wall = depot.client("wall", "dashboard").await;
    let request = tokio::spawn(live::query(&wall, &endless_query(), &json!([])).send());
    wait_while!(depot.owner.rows("SHOW LIVE QUERIES").await == json!([]));
    request
}

#[tokio::test]
async fn a_live_query_that_has_no_answer_yet_is_dropped_once_nobody_waits_for_it() {
    let depot = Depot::open().await;
    await_endless_query(&depot).await.abort();
    let token = depot.issue("desk", "dashboard").await;
    let address = format!("host=127.0.0.1 port={} user=desk password={token}", depot.engine.server.pg.port());
    let (desk, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    let subscribe = format!("SUBSCRIBE ({} UNION ALL SELECT 2)", endless_query());
    let both_run = async { while depot.owner.rows("SHOW LIVE QUERIES").await.as_array().unwrap().len() < 2 {} };
    // This hangs up once the second query is running.
    tokio::select! {
        ended = futures::future::join(connection, desk.batch_execute(&subscribe)) => panic!("{ended:?}"),
        () = both_run => {}
    }
    let dropped = async {
        wait_while!(depot.owner.rows("SHOW SESSIONS").await.to_string().contains("desk"));
        while depot.owner.rows("SHOW LIVE QUERIES").await != json!([]) {
            live::skip(&depot.engine, &depot.owner, 30).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(100), dropped).await.expect("the query is dropped");
}

#[tokio::test]
async fn a_role_cannot_replace_a_stopped_live_query_until_an_overdue_checkpoint_is_saved() {
    // A file in the place of their folder keeps checkpoints from being saved.
    let data = TempDir::new().unwrap();
    let obstacle = data.path().join("checkpoints");
    std::fs::write(&obstacle, "").unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_server, server) = launch_with(program, data.path(), &["--token=sesame"]).await;
    let owner = server.bearing("sesame");
    owner.sql("CREATE TABLE t (n int); CREATE ROLE wall; GRANT SELECT ON t TO wall").await.expect(200);
    let wall = server.bearing(owner.rows("CREATE TOKEN wall FOR ROLE wall").await[0][1].as_str().unwrap());
    let subscribe = async |client, query: &str| live::query(client, query, &json!([])).send().await.unwrap();
    let stopped = subscribe(&wall, "SELECT 0").await;
    assert_eq!(stopped.status(), 200);
    let id = owner.rows("SHOW LIVE QUERIES").await[0][0].take();

    // The worker's age is at least this, and its statistics follow within moments.
    tokio::time::sleep(Duration::from_secs(30)).await;
    let running = subscribe(&wall, "SELECT 1").await;
    assert_eq!(running.status(), 200, "none of the role's queries has been stopped");
    owner.sql(&format!("CANCEL QUERY {}", id.as_str().unwrap())).await.expect(200);
    let mut attempts = (2..30).map(|n| format!("SELECT {n}"));
    let (refused, refusal) = loop {
        let query = attempts.next().expect("a new query is refused");
        match subscribe(&wall, &query).await {
            response if response.status() == 200 => tokio::time::sleep(Duration::from_secs(1)).await,
            response => break (query, response),
        }
    };
    assert_eq!(refusal.status(), 429);
    assert!(refusal.text().await.unwrap().contains("a checkpoint is overdue"));
    assert_eq!(subscribe(&wall, "SELECT 1").await.status(), 200, "this query is running already");
    assert_eq!(subscribe(&owner, &refused).await.status(), 200, "other roles are not refused");

    // Once two roles have stopped queries, both are refused, but a third is not.
    owner.sql("CREATE ROLE desk; GRANT SELECT ON t TO desk").await.expect(200);
    let desk = server.bearing(owner.rows("CREATE TOKEN desk FOR ROLE desk").await[0][1].as_str().unwrap());
    let queries = owner.rows("SHOW LIVE QUERIES").await;
    let owners = queries.as_array().unwrap().iter().find(|query| query[1] != "wall").unwrap();
    owner.sql(&format!("CANCEL QUERY {}", owners[0].as_str().unwrap())).await.expect(200);
    assert_eq!(subscribe(&owner, "SELECT 99").await.status(), 429);
    assert_eq!(subscribe(&desk, "SELECT 1").await.status(), 200);

    std::fs::remove_file(obstacle).unwrap();
    let admitted = async { while subscribe(&wall, &refused).await.status() != 200 {} };
    tokio::time::timeout(Duration::from_secs(100), admitted).await.expect("the role is admitted again");
}

#[tokio::test]
async fn revoking_ends_a_subscription_that_is_waiting_for_its_first_answer() {
    let depot = Depot::open().await;
    let request = await_endless_query(&depot).await;
    depot.owner.sql("REVOKE ALL ON by_hub FROM dashboard").await.expect(200);
    let response = tokio::time::timeout(Duration::from_secs(100), request).await.expect("the subscription ends");
    assert_eq!(response.unwrap().unwrap().status(), 403);
    depot.owner.sql("DROP ROLE dashboard CASCADE").await.expect(200);
}

#[tokio::test]
async fn one_roles_live_queries_do_not_crowd_out_anothers() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_server, server) = launch_with(program, data.path(), &["--token=sesame", "--memory=256MiB"]).await;
    wait_while!(server.get("/readyz").await.status != 200);
    let owner = server.bearing("sesame");
    let schema =
        "CREATE TABLE t (note text); INSERT INTO t SELECT repeat('x', 10000) || n FROM generate_series(1, 900) n;
        CREATE ROLE honest; CREATE ROLE greedy LOGIN; GRANT SELECT ON t TO honest";
    owner.sql(schema).await.expect(200);
    let issue = async |role| owner.rows(&format!("CREATE TOKEN {role} FOR ROLE {role}")).await[0][1].take();
    let [honest, greedy] =
        [issue("honest").await, issue("greedy").await].map(|it| server.bearing(it.as_str().unwrap()));

    // All answers may take 64 MiB. The honest one takes 9 MB, which is more than a share for each of 17 queries.
    let mut subscription = live::Watch::open(live::query(&honest, "TABLE t", &json!([]))).await;
    for number in 0..16 {
        let query = format!("SELECT repeat('x', 10000) || n || '-{number}' FROM generate_series(1, 375) n");
        live::query(&greedy, &query, &json!([])).send().await.unwrap();
    }
    let time = owner.sql("INSERT INTO t VALUES ('new')").await.time();
    assert_eq!(subscription.at(time).await.as_array().map(Vec::len), Some(901));
}

#[tokio::test]
async fn a_page_that_is_refused_for_its_rate_keeps_none_of_its_signers_connections() {
    let depot = Depot::open().await;
    let backend = depot.client("backend", "dashboard").await;
    let token = live::sign(&backend, json!({"query": "TABLE by_hub"})).await;
    depot.owner.sql("ALTER ROLE dashboard RATE LIMIT 1 REQUESTS PER SECOND").await.expect(200);
    let refusal = loop {
        let response = live::request(&depot.engine, &[("token", &token), ("after", "1")]).send().await.unwrap();
        if response.status() == 429 {
            break response;
        }
    };
    assert_eq!(refusal.headers()["connection"], "close");
}

#[tokio::test]
async fn filters_are_parsed_within_a_quota() {
    let depot = Depot::open().await;
    depot.owner.sql("CREATE MATERIALIZED VIEW v AS SELECT 1.5 AS n; GRANT SELECT ON v TO dashboard").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    wall.get(&format!("/v1/views/v?where.n=in.{}", ["9e131071"; 100].join(","))).await.fails(413, "too_large");
    wall.get(&format!("/v1/views/v?where.n=in.{}", ["1.5"; 5000].join(","))).await.expect(200);
}

#[tokio::test]
async fn unfinished_messages_count_against_a_tokens_share_of_the_input_buffer() {
    let depot = Depot::open().await;
    let token = depot.issue("wall", "dashboard").await;
    let options = format!("user=wall password={token}");
    // A token may hold 256 MiB, so at most 17 of these fit. The client only logs in, and the test writes the rest.
    let message = [&b"Q"[..], &(16_u32 << 20).to_be_bytes(), &vec![b' '; 15 << 20]].concat();
    let mut sockets = Vec::new();
    for _ in 0..24 {
        let mut socket = tokio::net::TcpStream::connect(depot.engine.server.pg).await.unwrap();
        drop(options.parse::<tokio_postgres::Config>().unwrap().connect_raw(&mut socket, NoTls).await.unwrap());
        socket.write_all(&message).await.ok();
        sockets.push(socket);
    }
    let closings = sockets.iter_mut().map(|socket| Box::pin(async { socket.read_to_end(&mut Vec::new()).await.ok() }));
    let closing = tokio::time::timeout(Duration::from_secs(100), futures::future::select_all(closings));
    assert!(closing.await.is_ok(), "every connection is still open");
    scan(&depot.owner, "truck").await.expect(200);
}

#[tokio::test]
async fn lookups_that_would_need_much_memory_are_left_to_the_workers() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (server, client) = launch_with(program, data.path(), &["--memory=512MiB"]).await;
    wait_while!(client.get("/readyz").await.status != 200);
    let schema = "CREATE TABLE t (hub int, v int); CREATE INDEX ON t (hub); INSERT INTO t SELECT 1, 1 FROM generate_series(1, 1800)";
    client.sql(schema).await.expect(200);
    client.sql("SELECT count(*) FROM t WHERE hub = 1").await.expect(200);
    let query = "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY a.v) r FROM t a JOIN t b USING (hub) WHERE a.hub = 1) x";
    join_all((0..8).map(|_| client.sql(query))).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", server.id().unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
    assert!(peak.parse::<usize>().unwrap() < 700 << 10, "the server took {peak} kB");
}

#[tokio::test]
async fn unread_lists_of_refused_rows_count_against_a_tokens_share_of_the_input_buffer() {
    let depot = Depot::open().await;
    let truck = depot.client("truck", "scanner").await;
    // Each response has over 40 MB, so at most seven fit in a token's share.
    let body = Bytes::from(format!("parcel\n{}", format!("{}\n", "\x01".repeat(60)).repeat(100_000)));
    let mut unread = Vec::new();
    while unread.last().is_none_or(|response: &reqwest::Response| response.status() == 422) {
        assert!(unread.len() < 12, "the gateway holds every response");
        unread.push(truck.batch("scans", "text/csv", body.clone()).send().await.unwrap());
    }
    assert_eq!(unread.last().unwrap().status(), 429);
    scan(&depot.owner, "other").await.expect(200);
    let first: serde_json::Value = serde_json::from_slice(&unread.swap_remove(0).bytes().await.unwrap()).unwrap();
    assert_eq!(first["error"]["rows"][99_999]["row"], 99_999);
}

#[tokio::test]
async fn a_transaction_cannot_read_more_of_its_own_rows_than_there_is_memory_for() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_server, client) = launch_with(program, data.path(), &["--memory=256MiB"]).await;
    wait_while!(client.get("/readyz").await.status != 200);
    client.sql("CREATE TABLE t (a int, b int, c int, d int); CREATE TABLE other (a int)").await.expect(200);
    let script = |rows, read| {
        format!(
            "BEGIN; INSERT INTO t (a) SELECT 1 FROM generate_series(1, {rows}); SELECT count(*) FROM {read}; COMMIT"
        )
    };
    client.sql(&script(300_000, "t")).await.fails(413, "too_large");
    client.sql(&script(300_000, "other")).await.expect(200);
    client.sql(&script(30_000, "t")).await.expect(200);
    assert_eq!(client.rows("SELECT count(*) FROM t").await, json!([[330_000]]));
}

#[tokio::test]
async fn savepoints_do_not_keep_the_rows_of_each_run() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_server, other, pg) = crate::restart::launch_with_postgres(program, data.path(), &["--memory=256MiB"]).await;
    wait_while!(other.get("/readyz").await.status != 200);
    other.sql("CREATE TABLE notes (note text); CREATE TABLE t (n int)").await.expect(200);
    let config = format!("host=127.0.0.1 port={} user=deltaflow", pg.port());
    let (ours, connection) = tokio_postgres::connect(&config, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let open = "BEGIN; INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 5000)";
    ours.batch_execute(open).await.unwrap();
    for round in 0..12 {
        ours.batch_execute(&format!("SAVEPOINT s{round}; INSERT INTO t VALUES ({round})")).await.unwrap();
        other.sql(&format!("ALTER TABLE notes ADD c{round} int")).await.expect(200);
        ours.batch_execute("TABLE t").await.unwrap();
    }
    ours.batch_execute("ROLLBACK TO s3; COMMIT").await.unwrap();
    assert_eq!(other.rows("SELECT count(*), (SELECT max(n) FROM t) FROM notes").await, json!([[5000, 2]]));
}

#[tokio::test]
async fn the_names_of_a_results_columns_are_limited_and_count_against_a_roles_memory() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard MEMORY LIMIT 4 MB").await.expect(200);
    let wall = connect(&depot, "wall", "dashboard").await;
    let query =
        |stars| format!("WITH a AS (SELECT 1 AS {}) SELECT {} FROM a", "x".repeat(2_000), vec!["*"; stars].join(","));
    assert!(is_too_large(wall.batch_execute(&query(1_000)).await.err()));
    // The texts of these take under 3 MB of the role's memory, and their columns 2 MB.
    let query = query(100);
    let prepared = join_all((0..10).map(|_| wall.prepare(&query))).await;
    assert!(prepared[0].is_ok() && is_too_large(prepared.into_iter().find_map(Result::err)));
}

#[tokio::test]
async fn a_long_constant_buys_a_role_no_more_work_than_its_memory_allows() {
    let depot = Depot::open().await;
    let wall = depot.client("wall", "dashboard").await;
    let list = (0..50).map(|n| format!("a::text || {n}")).join(",");
    let query = format!(
        "SELECT CASE WHEN false THEN '{}' || a IN ({list}) END FROM generate_series(1, 3) a",
        "x".repeat(1_000_000)
    );
    wall.sql(&query).await.fails(400, "too_complex");
    let ids = (1_000_000..1_100_000).join(",");
    wall.sql(&format!("SELECT * FROM by_hub WHERE hub = ANY ('{{{ids}}}')")).await.expect(200);
}

#[tokio::test]
async fn planning_stops_at_the_memory_budget_but_may_copy_and_free_more() {
    // Each statement has a new server, since a refusal's status depends on what the allocator has kept from earlier ones.
    let ask = async |query: String| {
        let data = TempDir::new().unwrap();
        let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
        let (_server, client) = launch_with(program, data.path(), &["--memory=512MiB"]).await;
        wait_while!(client.get("/readyz").await.status != 200);
        client.sql(&query).await
    };
    let ids = (1_000_000..1_100_000).join(",");
    ask(format!("SELECT a = ANY ('{{{ids}}}') FROM generate_series(1, 3) a")).await.expect(200);
    let list = (0..1500).map(|n| format!("a::text || {n}")).join(",");
    let query = format!("SELECT '{}' || a IN ({list}) FROM generate_series(1, 3) a", "x".repeat(1_900_000));
    ask(query).await.fails(413, "too_large");
}

#[tokio::test]
async fn a_role_cannot_push_an_administrators_definitions_out_of_the_audit_log() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard VIEW LIMIT 1").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    // Each of these statements takes 48 kB in a file, so together they fill more than two.
    let script = format!("DROP MATERIALIZED VIEW IF EXISTS /*{}*/ nothing;", "\x01".repeat(8_000)).repeat(10);
    for _ in 0..160 {
        wall.sql(&script).await.expect(200);
        depot.owner.sql("SHOW AUDIT LOG OF ACTIONS").await.expect(200);
    }
    let log = depot.owner.sql("SHOW AUDIT LOG OF DEFINITIONS LIMIT 10000").await.text;
    assert!(log.contains("GRANT SELECT ON by_hub") && log.contains("DROP MATERIALIZED VIEW"));
}

#[tokio::test]
async fn the_input_buffer_is_smaller_under_a_small_budget() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    // The buffer is no smaller under a smaller budget than this, but other limits would keep it from filling.
    let (_server, client, postgres) = launch_with_postgres(program, data.path(), &["--memory=512MiB"]).await;
    client.sql("CREATE TABLE t (s text)").await.expect(200);
    // A message counts in full once its length is known, which leaves out the byte for its kind.
    let unfinished = [&b"Q"[..], &((15_u32 << 20) - 1).to_be_bytes()].concat();
    let mut sockets = Vec::new();
    for count in 1..=12 {
        let mut socket = tokio::net::TcpStream::connect(postgres).await.unwrap();
        drop(tokio_postgres::Config::new().user("deltaflow").connect_raw(&mut socket, NoTls).await.unwrap());
        socket.write_all(&unfinished).await.unwrap();
        sockets.push(socket);
        let held = format!("deltaflow_in_flight_bytes {}\n", count * (15 << 20));
        let wait = async { while !client.get("/metrics").await.text.contains(&held) {} };
        tokio::time::timeout(Duration::from_secs(60), wait).await.expect("the message is counted");
    }
    let refusal = client.csv("t", &"x".repeat(15 << 20)).await.fails(429, "overloaded");
    assert!(refusal.to_string().contains("unfinished input"), "{refusal}");
}

#[tokio::test]
async fn one_token_holds_at_most_half_of_the_room_for_bodies() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (_server, client) = launch_with(program, data.path(), &["--memory=200MiB", "--token=sesame"]).await;
    let owner = client.bearing("sesame");
    let schema = "CREATE TABLE t (n int); CREATE ROLE scanner; GRANT INSERT ON t TO scanner";
    let tokens = owner.rows(&format!("{schema}; CREATE TOKEN thief, truck FOR ROLE scanner")).await;
    let [thief, truck] = [0, 1].map(|row| tokens[row][1].as_str().unwrap());
    let body = |mib: usize| format!("n\n1{}", "\n".repeat((mib << 20) - 3));

    let mut stalled = tokio::net::TcpStream::connect(client.address).await.unwrap();
    let head = "POST /v1/tables/t/rows HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: 20000000";
    let request = format!("{head}\r\nAuthorization: Bearer {thief}\r\n\r\n{}", body(10));
    stalled.write_all(request.as_bytes()).await.unwrap();
    // A gateway gives up a body that has been silent for long, so this one drips on, however slow the test is.
    tokio::spawn(async move {
        while stalled.write_all(b"\n").await.is_ok() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
    let held_bytes = async || -> usize {
        let metrics = owner.get("/metrics").await.text;
        metrics.lines().find_map(|line| line.strip_prefix("deltaflow_in_flight_bytes ")).unwrap().parse().unwrap()
    };
    let held = async { while held_bytes().await < 10 << 20 {} };
    tokio::time::timeout(Duration::from_secs(100), held).await.expect("the gateway holds the body");
    // The room is 40 MiB, so this batch fits only for another token.
    client.bearing(thief).csv("t", &body(11)).await.fails(429, "overloaded");
    client.bearing(truck).csv("t", &body(11)).await.expect(200);
}

#[tokio::test]
async fn an_error_does_not_quote_a_huge_name_whole() {
    let depot = Depot::open().await;
    let query = format!("SELECT {}", "x".repeat(1_000_000));
    assert!(depot.owner.sql(&query).await.text.len() < 100_000);
    let refusal = connect(&depot, "wall", "dashboard").await.batch_execute(&query).await.unwrap_err();
    assert!(refusal.as_db_error().unwrap().message().len() < 100_000);
}

#[tokio::test]
async fn an_idle_connection_does_not_keep_the_room_of_its_longest_row() {
    let data = TempDir::new().unwrap();
    let program = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    let (server, _, postgres) = launch_with_postgres(program, data.path(), &["--memory=512MiB"]).await;
    let address = format!("postgres://deltaflow@{postgres}");
    let query = format!("SELECT {} FROM (SELECT repeat('x', 100000) s) x", ["s"; 100].join(","));
    let mut clients = Vec::new();
    for _ in 0..80 {
        let (client, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(&query).await.unwrap();
        clients.push(client);
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", server.id().unwrap())).unwrap();
    let held = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")).unwrap();
    assert!(held.parse::<usize>().unwrap() < 512 << 10, "the server holds {held} kB");
}

#[tokio::test]
async fn a_page_of_wide_rows_is_sorted_through_the_disk_and_has_a_limit_in_bytes() {
    let engine = Engine::with("CREATE TABLE t (k int, s text); CREATE MATERIALIZED VIEW v AS SELECT * FROM t").await;
    for first in [0, 400] {
        let rows = format!("SELECT k, repeat(md5(k::text), 3000) FROM generate_series({first}, {first} + 399) k");
        engine.sql(&format!("INSERT INTO t {rows}")).await.expect(200);
    }
    engine.get("/v1/views/v?order=k.desc&limit=800").await.fails(413, "too_large");
    let first = engine.get("/v1/views/v?order=k.desc&limit=400").await.expect(200);
    let cursor = first["next"].as_str().unwrap();
    let second = engine.get(&format!("/v1/views/v?order=k.desc&limit=400&cursor={cursor}")).await.expect(200);
    let keys = [&first, &second].into_iter().flat_map(|page| page["rows"].as_array().unwrap());
    assert!(keys.map(|row| row[0].as_i64().unwrap()).eq((0..800).rev()) && second["next"].is_null());
}
