//! Roles and tokens: each may do what it was granted, and learns nothing of the rest.

use deltaflow_tests::wait_while;
use reqwest::Method;
use serde_json::json;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::client::{Client, Engine, Reply, send};
use crate::postgres::{output, psql};

const DEPOT: &str = "
    CREATE TABLE scans (parcel int, hub int);
    CREATE TABLE wages (person text, pay int);
    CREATE MATERIALIZED VIEW by_hub AS SELECT hub, count(*) FROM scans GROUP BY hub;
    CREATE MATERIALIZED VIEW payroll AS SELECT sum(pay) FROM wages;
    INSERT INTO wages VALUES ('Ada', 100);
    CREATE ROLE scanner LOGIN; GRANT INSERT ON scans TO scanner;
    CREATE ROLE dashboard LOGIN; GRANT SELECT ON by_hub TO dashboard";

pub(crate) struct Depot {
    pub engine: Engine,
    pub owner: Client,
}

impl Depot {
    pub(crate) async fn open() -> Self {
        let engine = Engine::with_token(Some("sesame")).await;
        let owner = engine.bearing("sesame");
        owner.sql(DEPOT).await.expect(200);
        Self { engine, owner }
    }

    pub(crate) async fn issue(&self, name: &str, role: &str) -> String {
        let rows = self.owner.rows(&format!("CREATE OR REPLACE TOKEN {name} FOR ROLE {role}")).await;
        rows[0][1].as_str().unwrap().into()
    }

    pub(crate) async fn client(&self, name: &str, role: &str) -> Client {
        self.engine.bearing(&self.issue(name, role).await)
    }
}

pub(crate) async fn scan(client: &Client, producer: &str) -> Reply {
    let batch = client.batch("scans", "text/csv", "parcel,hub\n1,7");
    send(batch.header("Deltaflow-Producer", producer).header("Deltaflow-Sequence", 1)).await
}

#[tokio::test]
async fn a_scanner_writes_only_its_table_and_its_own_sequences() {
    let depot = Depot::open().await;
    let scanner = depot.client("truck_1", "scanner").await;
    for own in ["truck_1", "truck_1/backlog"] {
        scan(&scanner, own).await.expect(200);
    }
    for other in ["truck_2", "truck_11", "truck_2/truck_1", "/truck_1"] {
        scan(&scanner, other).await.fails(403, "forbidden");
    }
    scanner.sql("INSERT INTO scans VALUES (2, 7)").await.expect(200);
    for target in ["wages", "nothing", "scans?op=delete"] {
        scanner.csv(target, "parcel,hub\n1,7").await.fails(403, "forbidden");
    }
    for read in ["TABLE scans", "INSERT INTO scans SELECT * FROM scans"] {
        scanner.sql(read).await.fails(403, "forbidden");
    }
    assert_eq!(depot.owner.rows("TABLE by_hub").await, json!([[7, 3]]));
}

#[tokio::test]
async fn a_dashboard_reads_only_its_views_and_learns_of_no_others() {
    let depot = Depot::open().await;
    let wall = depot.client("wall", "dashboard").await;
    let stamp = scan(&depot.owner, "any").await.time();
    wall.get("/v1/views/by_hub").await.expect(200);
    assert_eq!(wall.rows("SELECT hub FROM by_hub WHERE count > 0").await, json!([[7]]));
    let lines = wall.subscribe("views=*").await.changes_through(stamp).await;
    assert_eq!((lines.as_array().unwrap().len(), &lines[0]["view"]), (1, &json!("by_hub")));

    for path in [
        "views/payroll",
        "views/nothing",
        "subscribe?views=by_hub,payroll",
        "plans",
        "status",
        "input",
        "backup",
        "new",
    ] {
        wall.get(&format!("/v1/{path}")).await.fails(403, "forbidden");
    }
    wall.get("/metrics").await.fails(403, "forbidden");
    for read in ["TABLE wages", "SELECT (TABLE payroll) FROM by_hub", "SHOW COLUMNS FROM wages", "TABLE wage"] {
        assert_eq!(wall.sql(read).await.fails(400, "undefined_table").get("hint"), None);
    }
    let acts = ["EXPLAIN by_hub", "CREATE TABLE t (n int)", "DROP MATERIALIZED VIEW by_hub", "CREATE ROLE mine"];
    for act in acts.into_iter().chain(["CREATE OR REPLACE TOKEN me FOR ROLE admin", "DROP TOKEN IF EXISTS wall"]) {
        wall.sql(act).await.fails(403, "forbidden");
    }
    for listing in ["TABLES", "ROLES", "GRANTS", "TOKENS"] {
        assert_eq!(wall.rows(&format!("SHOW {listing}")).await, json!([]));
    }
    assert_eq!(wall.get("/v1/catalog").await.expect(200)["items"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_granted_view_does_not_name_what_its_role_may_not_see() {
    let depot = Depot::open().await;
    let schema = "CREATE MATERIALIZED VIEW total AS TABLE payroll; CREATE MATERIALIZED VIEW hubs AS TABLE by_hub;
                  GRANT SELECT ON total, hubs TO dashboard; ALTER ROLE dashboard VIEW LIMIT 1";
    depot.owner.sql(schema).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let own = "CREATE OR REPLACE MATERIALIZED VIEW own AS SELECT hub AS mine FROM by_hub";
    wall.sql(own).await.expect(200);
    let mixed = "CREATE MATERIALIZED VIEW mixed AS SELECT mine FROM own, wages; GRANT SELECT ON mixed TO dashboard;
                 ALTER MATERIALIZED VIEW payroll SUSPEND";
    depot.owner.sql(mixed).await.expect(200);

    let mut replies = vec![wall.get("/v1/catalog").await];
    for listing in ["SHOW VIEWS", "SHOW MATERIALIZED VIEWS", "TABLE pg_matviews"] {
        replies.push(wall.sql(listing).await);
    }
    assert!(replies.iter().all(|reply| reply.text.contains("TABLE by_hub")));
    replies.extend([wall.get("/v1/views/total").await, wall.sql(own).await]);
    for reply in replies {
        assert!(!["scans", "wages", "payroll"].iter().any(|name| reply.text.contains(name)), "{}", reply.text);
    }

    depot.owner.sql("REVOKE ALL ON by_hub FROM dashboard").await.expect(200);
    let listed = wall.sql("SHOW VIEWS").await.text;
    assert!(listed.contains("AS mine FROM by_hub") && !listed.contains("TABLE by_hub"), "{listed}");
}

#[tokio::test]
async fn a_transaction_does_not_open_the_tables_behind_a_view() {
    let depot = Depot::open().await;
    depot.owner.sql("GRANT INSERT ON scans TO dashboard").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    wall.sql("BEGIN; INSERT INTO scans VALUES (1, 1); TABLE by_hub; COMMIT").await.fails(403, "forbidden");
}

#[tokio::test]
async fn changing_rows_takes_its_own_privilege_and_the_right_to_read_them() {
    let depot = Depot::open().await;
    depot.owner.sql("CREATE TABLE t (k int PRIMARY KEY, n int); CREATE ROLE clerk LOGIN").await.expect(200);
    let clerk = depot.client("clerk", "clerk").await;
    for (statement, needs) in [
        ("INSERT INTO t VALUES (1, 1) ON CONFLICT DO NOTHING", &["INSERT", "SELECT"][..]),
        (
            "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = t.n RETURNING n",
            &["INSERT", "UPDATE", "SELECT"],
        ),
        ("UPDATE t SET n = 2 RETURNING k", &["UPDATE", "SELECT"]),
        ("DELETE FROM t RETURNING n", &["DELETE", "SELECT"]),
    ] {
        for lacking in needs {
            depot.owner.sql(&format!("GRANT ALL ON t TO clerk; REVOKE {lacking} ON t FROM clerk")).await.expect(200);
            clerk.sql(statement).await.fails(403, "forbidden");
        }
        let grant = format!("REVOKE ALL ON t FROM clerk; GRANT {} ON t TO clerk", needs.join(", "));
        depot.owner.sql(&grant).await.expect(200);
        clerk.sql(statement).await.expect(200);
    }
}

#[tokio::test]
async fn copy_the_system_catalog_and_connectors_respect_roles_and_reach_no_files() {
    let depot = Depot::open().await;
    let token = depot.issue("wall", "dashboard").await;
    let run = async |user: &str, password: &str, command: &str| {
        let mut psql = psql(&depot.engine, password, &[command]);
        psql.env("PGUSER", user).stdin(std::process::Stdio::null());
        let (printed, errors) = output(psql).await;
        printed + &errors
    };
    for listing in [
        r"\d",
        r"\d+ *",
        "SELECT relname, 0 FROM pg_class UNION ALL SELECT attname, 1 FROM pg_attribute",
        "SELECT table_name, column_name FROM information_schema.columns",
    ] {
        let printed = run("wall", &token, listing).await;
        assert!(!["wages", "payroll", "person"].iter().any(|hidden| printed.contains(hidden)), "{printed}");
    }
    assert!(run("wall", &token, r"\d").await.contains("by_hub"));
    for (statement, sqlstate) in [
        ("COPY wages TO STDOUT", "42P01"),
        ("COPY wages FROM STDIN", "42P01"),
        ("COPY (SELECT * FROM by_hub, payroll) TO STDOUT", "42P01"),
        ("SELECT 'wages'::regclass", "42P01"),
        ("VERIFY by_hub", "42501"),
        ("SHOW SINKS", "42501"),
        ("CREATE SINK leak FROM by_hub INTO KAFKA (brokers = '127.0.0.1:1', topic = 'leak')", "42501"),
        ("CREATE OR REPLACE MATERIALIZED VIEW by_hub AS SELECT 1 AS hub", "42501"),
    ] {
        let printed = run("wall", &token, statement).await;
        assert!(printed.contains(sqlstate), "{statement}: {printed}");
    }
    for statement in
        ["COPY wages FROM '/etc/passwd'", "COPY wages TO PROGRAM 'cat'", "SELECT pg_read_file('/etc/passwd')"]
    {
        assert!(run("deltaflow", "sesame", statement).await.starts_with("ERROR"), "{statement}");
    }
}

#[tokio::test]
async fn a_reader_cannot_make_scanners_wait() {
    let depot = Depot::open().await;
    depot.owner.sql("CREATE TABLE notes (hub int); GRANT INSERT ON notes TO dashboard").await.expect(200);
    let token = depot.issue("wall", "dashboard").await;
    let port = depot.engine.server.pg.port();
    let address = format!("host=127.0.0.1 port={port} user=wall password={token}");
    let (wall, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    tokio::spawn(connection);
    scan(&depot.owner, "first").await.expect(200);
    wall.batch_execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO notes SELECT hub FROM by_hub; TABLE by_hub")
        .await
        .unwrap();
    scan(&depot.owner, "second").await.expect(200);
    let refusal = wall.batch_execute("COMMIT").await.unwrap_err();
    assert!(refusal.as_db_error().unwrap().detail().unwrap().contains("may not make them wait"), "{refusal:?}");
}

#[tokio::test]
async fn a_role_without_login_gets_no_sql_read() {
    let depot = Depot::open().await;
    depot.owner.sql("CREATE ROLE device; GRANT INSERT ON scans TO device").await.expect(200);
    let token = depot.issue("truck_1", "device").await;
    scan(&depot.engine.bearing(&token), "truck_1").await.expect(200);
    depot.engine.bearing(&token).sql("not even parsed").await.fails(403, "forbidden");
    let mut psql = psql(&depot.engine, &token, &["not even parsed"]);
    psql.env("PGUSER", "truck_1");
    assert!(output(psql).await.1.contains("may not send SQL"));
}

#[tokio::test]
async fn a_query_is_stopped_when_it_holds_more_than_its_role_allows() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard MEMORY LIMIT 1 MB").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let count = |most: u64| {
        format!(
            "SELECT count(DISTINCT md5((a::bigint * {most} + b)::text)) FROM generate_series(1, {most}) a, generate_series(1, {most}) b"
        )
    };
    assert_eq!(wall.rows(&count(10)).await, json!([[100]]));
    assert!(wall.sql(&count(5000)).await.fails(413, "too_large").to_string().contains("its role's 1 MB"));
}

#[tokio::test]
async fn a_monitor_sees_figures_and_no_rows() {
    let depot = Depot::open().await;
    let prometheus = depot.client("prometheus", "monitor").await;
    assert_eq!(prometheus.get("/metrics").await.status, 200);
    for path in ["/v1/views/by_hub", "/v1/input", "/v1/plans"] {
        prometheus.get(path).await.fails(403, "forbidden");
    }
}

#[tokio::test]
async fn a_grant_passes_to_a_replacement_but_not_to_whatever_takes_a_name() {
    let depot = Depot::open().await;
    let wall = depot.client("wall", "dashboard").await;
    depot.owner.sql("CREATE OR REPLACE MATERIALIZED VIEW by_hub AS SELECT hub FROM scans").await.expect(200);
    wall.get("/v1/views/by_hub").await.expect(200);
    depot.owner.sql("DROP MATERIALIZED VIEW by_hub; CREATE MATERIALIZED VIEW by_hub AS TABLE wages").await.expect(200);
    wall.get("/v1/views/by_hub").await.fails(403, "forbidden");
}

#[tokio::test]
async fn revoking_ends_subscriptions_and_connections() {
    let depot = Depot::open().await;
    for (revocation, code) in
        [("DROP TOKEN wall", "unauthorized"), ("REVOKE ALL ON by_hub FROM dashboard", "forbidden")]
    {
        let mut lines = depot.client("wall", "dashboard").await.subscribe("views=by_hub").await;
        depot.owner.sql(revocation).await.expect(200);
        wait_while!(lines.next().await["error"]["code"] != code);
        assert_eq!(lines.next_text().await, None);
    }

    let token = depot.issue("truck_1", "scanner").await;
    let port = depot.engine.server.pg.port();
    let address = format!("host=127.0.0.1 port={port} user=truck_1 password={token}");
    let (_idle, connection) = tokio_postgres::connect(&address, NoTls).await.unwrap();
    let new = depot.client("truck_1", "scanner").await;
    assert_eq!(connection.await.unwrap_err().code(), Some(&SqlState::INVALID_PASSWORD));
    scan(&depot.engine.bearing(&token), "truck_1").await.fails(401, "unauthorized");
    scan(&new, "truck_1").await.expect(200);

    depot.owner.sql("DROP ROLE scanner").await.fails(400, "dependent_objects");
    depot.owner.sql("DROP ROLE scanner CASCADE").await.expect(200);
    scan(&new, "truck_1").await.fails(401, "unauthorized");
}

#[tokio::test]
async fn revoking_ends_a_subscription_that_is_waiting_for_its_view() {
    for (revocation, code) in
        [("DROP TOKEN wall", "unauthorized"), ("REVOKE ALL ON endless FROM dashboard", "forbidden")]
    {
        let depot = Depot::open().await;
        let view = "CREATE MATERIALIZED VIEW endless AS
                        SELECT count(*) FROM scans, generate_series(1, parcel * 1000000000000) n WHERE n % 7 = hub;
                    GRANT SELECT ON endless TO dashboard";
        depot.owner.sql(view).await.expect(200);
        let wall = depot.client("wall", "dashboard").await;
        let subscriptions = [wall.subscribe("views=endless").await, wall.subscribe("query=TABLE%20endless").await];
        depot.owner.sql("INSERT INTO scans VALUES (1000, 9)").await.expect(200);
        depot.owner.rows("TABLE payroll").await;
        depot.owner.sql(revocation).await.expect(200);
        for mut lines in subscriptions {
            let mut line = lines.next().await;
            while line["error"].is_null() {
                line = lines.next().await;
            }
            assert_eq!(line["error"]["code"], code);
        }
        depot.owner.sql("DROP MATERIALIZED VIEW endless").await.expect(200);
    }
}

#[tokio::test]
async fn revoking_ends_a_subscription_that_is_waiting_for_a_backfill() {
    let depot = Depot::open().await;
    depot.owner.sql("INSERT INTO scans VALUES (1000, 9)").await.expect(200);
    let view = "CREATE MATERIALIZED VIEW endless AS
                    SELECT count(*) FROM scans, generate_series(1, parcel * 1000000000000) n WHERE n % 7 = hub";
    depot.owner.sql(view).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    for target in ["views=endless", "query=TABLE%20endless"] {
        depot.owner.sql("GRANT SELECT ON endless TO dashboard").await.expect(200);
        let path = format!("/v1/subscribe?{target}");
        let revoke = async {
            wait_while!(!depot.owner.rows("SHOW SESSIONS").await.to_string().contains("/v1/subscribe"));
            // A definition is committed at a later tick, by when the subscription has checked its rights.
            depot.owner.sql("CREATE ROLE passing").await.expect(200);
            depot.owner.sql("DROP ROLE passing; REVOKE ALL ON endless FROM dashboard").await.expect(200);
        };
        let (reply, ()) = tokio::join!(wall.get(&path), revoke);
        assert!((400..500).contains(&reply.status), "{}", reply.text);
    }
    depot.owner.sql("DROP MATERIALIZED VIEW endless CASCADE").await.expect(200);
}

#[tokio::test]
async fn revoking_ends_the_reads_that_are_waiting_for_its_view_and_no_others() {
    let depot = Depot::open().await;
    depot.owner.sql("INSERT INTO scans VALUES (1000, 9)").await.expect(200);
    let view = "CREATE MATERIALIZED VIEW endless AS
                    SELECT count(*) FROM scans, generate_series(1, parcel * 1000000000000) n WHERE n % 7 = hub;
                GRANT SELECT ON endless TO dashboard;
                CREATE ROLE other; GRANT SELECT ON endless, by_hub TO other";
    depot.owner.sql(view).await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let other = depot.client("other", "other").await;
    let revoked = async {
        let replies = tokio::join!(wall.get("/v1/views/endless"), wall.sql("TABLE endless"));
        depot.owner.sql("PURGE FROM scans WHERE hub = 9").await.expect(200);
        [replies.0, replies.1]
    };
    let revoke = async {
        wait_while!(depot.owner.rows("SHOW SESSIONS").await.to_string().matches("endless").count() < 3);
        depot.owner.sql("REVOKE ALL ON by_hub FROM other").await.expect(200);
        depot.owner.sql("REVOKE ALL ON endless FROM dashboard").await.expect(200);
    };
    let (revoked, kept, ()) = tokio::join!(revoked, other.get("/v1/views/endless"), revoke);
    for reply in revoked {
        // A statement that is bound only after the revocation finds no such view.
        assert!(matches!(reply.status, 400 | 403), "{}", reply.text);
    }
    assert_eq!(kept.expect(200)["rows"], json!([[0]]));
}

#[tokio::test]
async fn a_token_is_a_password_only_for_the_user_of_its_name() {
    let depot = Depot::open().await;
    let token = depot.issue("wall", "dashboard").await;
    let run = async |user: &str, password: &str| {
        let mut psql = psql(&depot.engine, password, &["SHOW VIEWS", "COPY (SUBSCRIBE payroll) TO STDOUT"]);
        psql.env("PGUSER", user);
        output(psql).await
    };
    let (views, errors) = run("wall", &token).await;
    assert!(views.contains("by_hub") && !views.contains("payroll") && errors.contains("42P01"), "{views}{errors}");
    for (user, password) in [("deltaflow", &*token), ("wall", "sesame"), ("nobody", &token), ("nobody", "sesame")] {
        assert!(run(user, password).await.1.contains("authentication failed"));
    }
}

#[tokio::test]
async fn a_token_has_only_so_many_connections() {
    let depot = Depot::open().await;
    depot.owner.sql("ALTER ROLE dashboard CONNECTION LIMIT 2").await.expect(200);
    let wall = depot.client("wall", "dashboard").await;
    let other = depot.client("other", "dashboard").await;
    let held = [wall.subscribe("views=*").await, wall.subscribe("views=*").await];
    wall.get("/v1/head").await.fails(429, "overloaded");
    other.get("/v1/head").await.expect(200);
    drop(held);
    wait_while!(send(wall.request(Method::GET, "/v1/head")).await.status != 200);
}

#[tokio::test]
async fn no_token_is_written_to_disk() {
    let depot = Depot::open().await;
    let token = depot.issue("truck_1", "scanner").await;
    scan(&depot.engine.bearing(&token), "truck_1").await.expect(200);
    let is_on_disk = |text: &str| {
        let grep = std::process::Command::new("grep").args(["-rqaF", text]).arg(depot.engine.data.path()).status();
        grep.unwrap().success()
    };
    assert!(is_on_disk("truck_1") && !is_on_disk(token.split_once('~').unwrap().1) && !is_on_disk("sesame"));
}

#[tokio::test]
async fn an_open_server_issues_no_tokens() {
    Engine::with_token(None).await.sql("CREATE TOKEN me FOR ROLE admin").await.fails(400, "not_supported");
}

#[tokio::test]
async fn a_subscription_and_its_grant_follow_a_renamed_view_that_is_built_again() {
    let depot = Depot::open().await;
    let owner = &depot.owner;
    let schema = "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW m AS TABLE t;
        CREATE ROLE watcher; GRANT SELECT ON m TO watcher";
    owner.sql(schema).await.expect(200);
    let mut lines = depot.client("screen", "watcher").await.subscribe("views=m").await;
    // A view under the former name would end the subscription, but a table cannot be mistaken for the view.
    let swap = "ALTER MATERIALIZED VIEW m RENAME TO old; CREATE TABLE m (n int); GRANT SELECT ON m TO watcher";
    owner.sql(swap).await.expect(200);

    for n in 1..=2 {
        owner.sql(&format!("TRUNCATE t; INSERT INTO t VALUES ({n})")).await.expect(200);
        loop {
            let line = lines.next().await;
            assert!(line["error"].is_null() && (line["view"].is_null() || line["view"] == "m"), "{line}");
            if line["changes"].as_array().is_some_and(|changes| changes.contains(&json!([1, [n]]))) {
                break;
            }
        }
    }

    let revoked = owner.sql("REVOKE SELECT ON old FROM watcher").await.time();
    loop {
        let line = lines.next().await;
        assert!(line["complete"].as_u64() < Some(revoked + 5_000), "the grant on the new table is not for this view");
        if line["error"]["code"] == "forbidden" {
            break;
        }
    }
}

#[tokio::test]
async fn a_role_resumes_all_views_unless_it_has_lost_one_of_its_own() {
    let depot = Depot::open().await;
    let owner = &depot.owner;
    let schema = "CREATE MATERIALIZED VIEW a AS SELECT 1; CREATE MATERIALIZED VIEW b AS SELECT 2;
        CREATE MATERIALIZED VIEW unseen AS SELECT 3; CREATE ROLE watcher; GRANT SELECT ON a, b TO watcher";
    owner.sql(schema).await.expect(200);
    let screen = depot.client("screen", "watcher").await;
    let resume = format!("views=*&after={}", screen.get("/v1/views/b").await.time());

    owner.sql("DROP MATERIALIZED VIEW unseen").await.expect(200);
    screen.subscribe(&resume).await;
    owner.sql("REVOKE SELECT ON b FROM watcher").await.expect(200);
    screen.get(&format!("/v1/subscribe?{resume}")).await.fails(410, "history_gone");
}

#[tokio::test]
async fn a_role_does_not_resume_all_views_with_one_whose_content_it_never_had() {
    let depot = Depot::open().await;
    let schema = "CREATE MATERIALIZED VIEW a AS SELECT 1; CREATE MATERIALIZED VIEW b AS SELECT 2;
        CREATE ROLE watcher; GRANT SELECT ON a TO watcher";
    depot.owner.sql(schema).await.expect(200);
    let screen = depot.client("screen", "watcher").await;
    let before = screen.get("/v1/views/a").await.time();

    let granted = depot.owner.sql("GRANT SELECT ON b TO watcher").await.time();
    screen.get(&format!("/v1/subscribe?views=*&after={before}")).await.fails(410, "history_gone");
    screen.subscribe(&format!("views=*&after={granted}")).await;
}

#[tokio::test]
async fn a_roles_subscription_to_all_views_ends_only_for_a_new_view_that_it_may_read() {
    let depot = Depot::open().await;
    let schema = "CREATE MATERIALIZED VIEW a AS SELECT 1; CREATE ROLE watcher; GRANT SELECT ON a TO watcher";
    depot.owner.sql(schema).await.expect(200);
    let mut lines = depot.client("screen", "watcher").await.subscribe("views=*").await;
    let created = depot.owner.sql("CREATE MATERIALIZED VIEW b AS SELECT 2").await.time();
    lines.changes_through(created).await;

    let granted = depot.owner.sql("GRANT SELECT ON b TO watcher").await.time();
    let mut line = lines.next().await;
    while let Some(complete) = line["complete"].as_u64() {
        assert!(complete < granted, "the subscription went on without the view");
        line = lines.next().await;
    }
    assert_eq!(line["error"]["code"], "history_gone");
}
