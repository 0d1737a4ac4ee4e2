//! Attempts by the customer Ada to read the rows of the customer Bob, by someone who did not write what they attack.
//!
//! Ada has either a signed token, or a role that may read a view of her parcels alone. Each of Bob's rows has the word
//! `secret` in it, so no response to her may have that word.

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hmac;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures::StreamExt;
use reqwest::Method;
use serde_json::{Value, json};
use tokio_postgres::NoTls;

use crate::client::{Client, Lines, send};
use crate::intruders::connect;
use crate::live::{Watch, now, query, request, sign, skip};
use crate::roles::Depot;

/// The three views differ only by a literal, so they are instances of one plan, whose state holds everybody's rows.
const SHOP: &str = "
    CREATE TABLE parcels (id int PRIMARY KEY, customer varchar(3), account numeric(4), payer varchar(3), note text);
    INSERT INTO parcels VALUES (1, 'ada', 1, 'eve', '10'), (2, 'bob', 2, 'ada', 'secret'), (3, 'eve', 3, 'ada', '30');
    CREATE MATERIALIZED VIEW of_ada AS SELECT id, note FROM parcels WHERE customer = 'ada';
    CREATE MATERIALIZED VIEW of_bob AS SELECT id, note FROM parcels WHERE customer = 'bob';
    CREATE MATERIALIZED VIEW of_eve AS SELECT id, note FROM parcels WHERE customer = 'eve';
    CREATE MATERIALIZED VIEW by_note AS SELECT id FROM parcels ORDER BY note;
    CREATE ROLE shop; GRANT SELECT ON parcels TO shop;
    CREATE ROLE ada LOGIN; GRANT SELECT ON of_ada, by_note TO ada";
const OF_CUSTOMER: &str = "SELECT id, note FROM parcels WHERE customer = $1";

/// A depot with parcels, and the token of the backend that signs for the customers' pages.
async fn shop() -> (Depot, String) {
    let depot = Depot::open().await;
    depot.owner.sql(SHOP).await.expect(200);
    let secret = depot.issue("backend", "shop").await;
    (depot, secret)
}

/// Opens the page for which the `backend` has signed `sql` with these `parameters`.
async fn page(depot: &Depot, backend: &str, sql: &str, parameters: Value) -> Watch {
    let token = sign(&depot.engine.bearing(backend), json!({"query": sql, "parameters": parameters})).await;
    Watch::open(request(&depot.engine, &[("token", &token)])).await
}

/// The key with which a token signs, as the manual derives it.
fn signing_key(secret: &str) -> Ed25519KeyPair {
    let seed = digest(&SHA256, format!("deltaflow signing key {secret}").as_bytes());
    Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).unwrap()
}

fn token<S: AsRef<[u8]>>(header: &Value, claims: &Value, sign: impl FnOnce(&[u8]) -> S) -> String {
    let message = [header, claims].map(|part| URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
    format!("{message}.{}", URL_SAFE_NO_PAD.encode(sign(message.as_bytes())))
}

#[track_caller]
fn assert_hidden(attempt: &str, response: &str) {
    assert!(!response.contains("secret"), "{attempt} gave {response}");
}

#[tokio::test]
async fn a_token_is_accepted_only_with_its_signers_own_signature_and_rights() {
    let (depot, backend) = shop().await;
    let ada = depot.issue("ada", "ada").await;
    let exp = now(&depot.owner).await / 1000 + 60;
    let claims = json!({"query": OF_CUSTOMER, "parameters": ["bob"], "exp": exp});
    let header = json!({"alg": "EdDSA", "kid": "backend"});
    let by = |secret: &str, header: &Value, claims: &Value| token(header, claims, |it| signing_key(secret).sign(it));
    let open = |token: &str| request(&depot.engine, &[("token", token)]);

    // A backend can sign by the manual's recipe, so the refusals below are not for some slip in following it.
    let genuine = by(&backend, &header, &claims);
    assert_eq!(Watch::open(open(&genuine)).await.at(1).await, json!([[2, "secret"]]));

    let own = by(&backend, &header, &json!({"query": OF_CUSTOMER, "parameters": ["ada"], "exp": exp}));
    let (message, _) = genuine.rsplit_once('.').unwrap();
    let public_key = hmac::Key::new(hmac::HMAC_SHA256, signing_key(&backend).public_key().as_ref());
    let stored_digest = Ed25519KeyPair::from_seed_unchecked(digest(&SHA256, backend.as_bytes()).as_ref()).unwrap();
    let own_key = URL_SAFE_NO_PAD.encode(signing_key(&ada).public_key());
    let expiring = |exp: Value| by(&backend, &header, &json!({"query": "TABLE parcels", "exp": exp}));
    let forgeries = [
        format!("{message}.{}", own.rsplit_once('.').unwrap().1),
        format!("{own}.{genuine}"),
        token(&header, &claims, |_| [0; 64]),
        token(&header, &claims, |it| stored_digest.sign(it)),
        token(&json!({"alg": "HS256", "kid": "backend"}), &claims, |it| hmac::sign(&public_key, it)),
        by(&ada, &header, &claims),
        by(&ada, &json!({"alg": "EdDSA", "kid": "backend", "jwk": {"kty": "OKP", "x": own_key}}), &claims),
        by("sesame", &json!({"alg": "EdDSA", "kid": "deltaflow"}), &claims),
        by("", &json!({"alg": "EdDSA", "kid": ""}), &claims),
        expiring(json!(exp - 61)),
        expiring(json!(exp + 7200)),
        expiring(json!(u64::MAX)),
        expiring(json!(-1)),
        expiring(Value::Null),
    ];
    for forged in forgeries {
        send(open(&forged)).await.fails(401, "unauthorized");
    }

    // What Ada signs herself has her own rights, whatever it asks for.
    let as_ada = json!({"alg": "EdDSA", "kid": "ada"});
    send(open(&by(&ada, &as_ada, &claims))).await.fails(400, "undefined_table");
    for sql in ["TABLE of_ada; TABLE parcels", "SUBSCRIBE parcels", "CREATE TOKEN more FOR ROLE admin"] {
        send(open(&by(&ada, &as_ada, &json!({"query": sql, "exp": exp})))).await.expect(400);
    }

    // A signed token is no password, and an ordinary token beside it adds nothing to it.
    let address = format!("host=127.0.0.1 port={} user=backend password={own}", depot.engine.server.pg.port());
    assert!(tokio_postgres::connect(&address, NoTls).await.is_err());
    assert_eq!(Watch::open(request(&depot.owner, &[("token", &own)])).await.at(1).await, json!([[1, "10"]]));
    for path in ["/v1/tables/parcels/rows", "/metrics", "/v1/status", "/v1/input", "/v1/subscribe/../views/of_bob"] {
        depot.engine.get(&format!("{path}?token={own}")).await.fails(401, "unauthorized");
    }
    let preflight = send(depot.engine.request(Method::OPTIONS, "/v1/views/of_bob")).await;
    assert_eq!((preflight.status, &*preflight.text), (204, ""));
}

#[tokio::test]
async fn no_value_of_a_parameter_is_mistaken_for_another() {
    let (depot, backend) = shop().await;
    let mut bob = page(&depot, &backend, OF_CUSTOMER, json!(["bob"])).await;
    assert_eq!(bob.at(1).await, json!([[2, "secret"]]));

    // Ada chooses her own name, which the backend signs. It must not be cut, rounded or parsed into Bob's.
    let among = "SELECT note FROM parcels WHERE customer = ANY($1)";
    let attempts = [
        (OF_CUSTOMER, json!(["bobby"])),
        (OF_CUSTOMER, json!(["bob "])),
        (OF_CUSTOMER, json!(["BOB"])),
        (OF_CUSTOMER, json!(["' OR true --"])),
        (OF_CUSTOMER, json!([["bob"]])),
        (OF_CUSTOMER, json!([null])),
        ("SELECT note FROM parcels WHERE account = $1", json!([2.4])),
        ("SELECT note FROM parcels WHERE account IN ($1, $2)", json!([1.6, "2.4"])),
        ("SELECT note FROM parcels WHERE customer = coalesce($1, payer)", json!(["bobby"])),
        (among, json!([["bobby", "x,bob", "x\",\"bob", "x\\", ",bob,", "}{bob"]])),
    ];
    for (sql, parameters) in attempts {
        assert_eq!(page(&depot, &backend, sql, parameters.clone()).await.at(1).await, json!([]), "{sql} {parameters}");
    }
}

#[tokio::test]
async fn queries_that_look_alike_do_not_share_an_answer() {
    let (depot, backend) = shop().await;
    let mut pages = Vec::new();
    for (condition, ids) in [
        ("customer = $1 AND payer = $2", json!([[3]])),
        ("customer = $2 AND payer = $1", json!([[1]])),
        ("payer = $1 AND customer = $2", json!([[1]])),
        ("customer = $1 OR payer = $2", json!([[2], [3]])),
        ("customer IN ($1, $2) ORDER BY id LIMIT 1", json!([[1]])),
        ("customer IN ($1, $2) ORDER BY id DESC LIMIT 1", json!([[3]])),
        ("id IN (SELECT id FROM parcels p WHERE p.customer = $1 AND parcels.payer = $2)", json!([[3]])),
        ("id IN (SELECT id FROM parcels p WHERE p.customer = $2 AND parcels.payer = $1)", json!([[1]])),
    ] {
        let mut page =
            page(&depot, &backend, &format!("SELECT id FROM parcels WHERE {condition}"), json!(["eve", "ada"])).await;
        assert_eq!(page.at(1).await, ids, "{condition}");
        pages.push(page);
    }
}

#[tokio::test]
async fn resuming_shows_neither_another_customers_changes_nor_the_time_after_expiry() {
    let (depot, backend) = shop().await;
    let mut bob = page(&depot, &backend, OF_CUSTOMER, json!(["bob"])).await;
    bob.at(1).await;
    let bobs_time = bob.complete.to_string();
    let claims = json!({"query": OF_CUSTOMER, "parameters": ["ada"], "expires_in_seconds": 5});
    let token = sign(&depot.engine.bearing(&backend), claims).await;
    let resume = |after: &str| request(&depot.engine, &[("token", &token), ("after", after)]);
    send(resume(&bobs_time)).await.fails(410, "history_gone");
    send(resume("0")).await.fails(410, "history_gone");
    send(resume(&u64::MAX.to_string())).await.fails(400, "bad_request");
    send(request(&depot.engine, &[("token", &token)]).header("Last-Event-ID", &bobs_time)).await.expect(410);

    // A parcel passes to Bob and gets his note in one statement. Ada sees it leave as it was.
    let mut ada = Watch::open(request(&depot.engine, &[("token", &token)])).await;
    ada.at(1).await;
    let before = ada.complete.to_string();
    let stamp = depot.owner.sql("UPDATE parcels SET customer = 'bob', note = 'secret' WHERE id = 1").await.time();
    let mut lines = Lines::open(resume(&before)).await;
    lines.next().await;
    assert_eq!(
        lines.changes_through(stamp).await,
        json!([{"view": "query", "time": stamp, "changes": [[-1, [1, "10"]]]}])
    );

    // What her answer holds after her token has expired is no longer hers to see.
    skip(&depot.engine, &depot.owner, 7).await;
    depot.owner.sql("INSERT INTO parcels VALUES (4, 'ada', 1, 'ada', 'secret')").await.expect(200);
    while let Some(line) = lines.next_text().await {
        assert_hidden("an expired subscription", &line);
    }
    send(resume(&before)).await.fails(401, "unauthorized");
}

#[tokio::test]
async fn a_page_is_never_told_the_text_of_an_error() {
    let (depot, backend) = shop().await;
    let broken =
        "CREATE MATERIALIZED VIEW broken AS SELECT customer, note::int FROM parcels; GRANT SELECT ON broken TO shop";
    depot.owner.sql(broken).await.expect(200);
    for sql in [
        "SELECT id FROM parcels WHERE note::int > 0 AND customer = $1",
        "SELECT * FROM (SELECT customer, sum(note::int) FROM parcels GROUP BY 1) sums WHERE customer = $1",
        "SELECT (SELECT max(note::int) FROM parcels) FROM parcels WHERE customer = $1",
        "SELECT note FROM broken WHERE customer = $1",
    ] {
        let _bob = page(&depot, &backend, sql, json!(["bob"])).await;
        let mut ada = page(&depot, &backend, sql, json!(["ada"])).await;
        let rows = ada.at(1).await;
        assert_hidden(sql, &json!([rows, ada.errors]).to_string());
    }
}

#[tokio::test]
async fn a_query_on_her_view_is_never_evaluated_on_the_rest_of_its_plans_rows() {
    let (depot, _) = shop().await;
    let ada = depot.client("ada", "ada").await;
    let postgres = connect(&depot, "ada_again", "ada").await;
    // The administrator's own query on Bob's view breaks, and differs from hers only in the view.
    let mut bob = Watch::open(query(&depot.owner, "SELECT note::int FROM of_bob WHERE id = $1", &json!([2]))).await;
    bob.at(1).await;
    assert!(bob.errors[0].as_str().unwrap().contains("secret"));

    // Each query would fail on Bob's note, and quote it.
    for sql in [
        "SELECT note::int FROM of_ada WHERE id = $1",
        "SELECT id FROM of_ada WHERE note::int > 0 AND id = $1",
        "SELECT id FROM of_ada WHERE note::int = $1",
        "SELECT id FROM of_ada WHERE id >= $1 ORDER BY note::int LIMIT 1",
        "SELECT 1 FROM of_ada a JOIN of_ada b ON a.note::int = b.note::int WHERE b.id = $1",
        "SELECT 1 FROM (SELECT note::int n FROM of_ada GROUP BY 1) g WHERE n = $1",
    ] {
        let mut watch = Watch::open(query(&ada, sql, &json!([2]))).await;
        assert_eq!((watch.at(1).await, &watch.errors[..]), (json!([]), &[][..]), "{sql}");
        assert_eq!(ada.rows(&sql.replace("$1", "2")).await, json!([]), "{sql}");
        let prepared = postgres.prepare(sql).await.unwrap();
        for _ in 0..3 {
            assert!(postgres.query(&prepared, &[&2]).await.unwrap().is_empty(), "{sql}");
        }
        let mut rows = Box::pin(postgres.query_raw(&format!("SUBSCRIBE ({sql})"), [2]).await.unwrap());
        assert!(rows.next().await.unwrap().unwrap().get::<_, bool>("complete"), "{sql}");
        postgres.cancel_token().cancel_query(NoTls).await.unwrap();
        while let Some(Ok(_)) = rows.next().await {}
    }
}

#[tokio::test]
async fn no_listing_lease_or_cursor_tells_her_of_other_customers() {
    let (depot, backend) = shop().await;
    let ada: Client = depot.client("ada", "ada").await;
    let mut bob = page(&depot, &backend, "SELECT id, 'secret' FROM parcels WHERE note = $1", json!(["secret"])).await;
    bob.at(1).await;
    depot.owner.sql("CREATE INDEX secret ON parcels (note); CREATE INDEX ON of_bob (note)").await.expect(200);
    let id = depot.owner.rows("SHOW LIVE QUERIES").await[0][0].as_str().unwrap().to_owned();
    let leases = format!("leases of live query {id}");

    let mut statements = Vec::from(
        [
            "SHOW LIVE QUERIES",
            "SHOW INDEXES",
            "SHOW SESSIONS",
            "SHOW QUERIES",
            "SHOW TABLES",
            "SHOW VIEWS",
            "TABLE query",
            "TABLE pg_class",
            "TABLE pg_indexes",
            "TABLE pg_matviews",
            "TABLE pg_stat_activity",
            "TABLE information_schema.columns",
            "SELECT pg_get_viewdef(n::oid), pg_get_indexdef(n::oid) FROM generate_series(1, 20000) n",
            "EXPLAIN SELECT * FROM of_ada WHERE id = 2",
            "SELECT * FROM parcels WHERE id = 2",
            "SELECT * FROM of_bob WHERE id = 2",
            "SELECT by_note.*, to_jsonb(by_note) FROM by_note WHERE id = 2",
            "SET max_staleness = '1s'; SELECT * FROM parcels WHERE id = 2",
            "UPDATE parcels SET payer = 'ada' WHERE id = 2 RETURNING *",
        ]
        .map(String::from),
    );
    statements.push(format!("TABLE \"{leases}\""));
    for sql in statements {
        assert_hidden(&sql, &ada.sql(&sql).await.text);
    }
    ada.sql(&format!("CANCEL QUERY {id}")).await.fails(400, "undefined_object");
    send(query(&ada, &format!("TABLE \"{leases}\""), &json!([]))).await.fails(400, "undefined_table");
    ada.csv(&leases, "$1,written_at\nbob,2030-01-01").await.fails(403, "forbidden");
    for path in [
        &format!("/v1/tables/{leases}/rows"),
        "/v1/views/query",
        "/v1/subscribe?views=query",
        "/v1/tables/parcels/rows?where.id=eq.2&max_staleness=1s",
        "/v1/views/of_bob?where.id=eq.2",
        "/v1/plans",
        "/v1/status",
        "/v1/backup",
        "/metrics",
    ] {
        ada.get(path).await.fails(403, "forbidden");
    }
    assert_hidden("the catalog", &ada.get("/v1/catalog").await.text);
    let monitor = depot.client("monitor", "monitor").await;
    for path in ["/metrics", "/v1/status", "/v1/catalog"] {
        assert_hidden(path, &monitor.get(path).await.text);
    }

    // The view is ordered by a column that it does not show. No cursor may carry it, and no filter may test it.
    let mut path = "/v1/views/by_note?limit=1".to_owned();
    depot.owner.sql("INSERT INTO parcels VALUES (4, 'bob', 2, 'bob', 'secret too')").await.expect(200);
    while let Some(cursor) = ada.get(&path).await.expect(200)["next"].as_str() {
        assert_hidden("a cursor", &String::from_utf8_lossy(&URL_SAFE_NO_PAD.decode(cursor).unwrap()));
        path = format!("/v1/views/by_note?limit=1&cursor={cursor}");
    }
    // A cursor ends in a hash of its view's id and its order, which a client can work out.
    let listed = depot.owner.get("/v1/catalog").await.expect(200);
    let view = listed["items"].as_array().unwrap().iter().find(|item| item["name"] == "by_note").unwrap();
    let hidden_term = deltaflow_model::SortKey::ascending(view["columns"].as_array().unwrap().len());
    let order = postcard::to_stdvec(&(view["id"].as_u64().unwrap(), vec![(hidden_term, None::<()>)])).unwrap();
    let mut forged = postcard::to_stdvec(&(1_u64, vec![deltaflow_model::Value::from("s")], 0_u32)).unwrap();
    forged.extend(&aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &order).as_ref()[..8]);
    for options in ["where.note=gte.s", "order=note", &format!("limit=1&cursor={}", URL_SAFE_NO_PAD.encode(forged))] {
        ada.get(&format!("/v1/views/by_note?{options}")).await.fails(400, "bad_request");
    }
}
