//! Stolen tokens send the costliest requests that we know of, amid the ordinary load.

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use itertools::Itertools;

use super::Nemesis;
use super::clients::execute;
use crate::load::attacks::{self, Attack};
use crate::record::{Promise, Violation, clock};

/// As many as a token may have by default.
const SLOW_SUBSCRIBERS: usize = 100;
/// Few enough to fit, with the subscribers, under the usual limit of 1,024 open files.
const STRANGERS: usize = 500;
/// As many as a token may have by default. Together their messages take half as much again as a process may grow by.
const UNFINISHED_MESSAGES: usize = 100;
/// How many of the large lookups, and of the sparse batches, are sent at once.
const AT_ONCE: usize = 8;
/// How far the attacks may raise any process's peak of resident memory. A copy of the view for each slow subscriber
/// would take three times this.
const MAX_GROWTH_BYTES: u64 = 1 << 30;

pub(super) fn attack(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&[]);
    let id = clock();
    let columns = attacks::COLUMNS;
    execute(
        nemesis,
        &format!(
            "CREATE TABLE IF NOT EXISTS exposed_{id} ({columns}) WITH (append_only = true);
            CREATE MATERIALIZED VIEW IF NOT EXISTS sums_{id} AS SELECT kind, sum(qty * cents) FROM exposed_{id} GROUP BY 1;
            CREATE TABLE IF NOT EXISTS bulky_{id} (n bigint PRIMARY KEY, padding text);
            CREATE MATERIALIZED VIEW IF NOT EXISTS wide_{id} AS SELECT * FROM bulky_{id};
            CREATE ROLE IF NOT EXISTS scanner_{id} CONNECTION LIMIT 4; GRANT INSERT ON exposed_{id} TO scanner_{id};
            CREATE ROLE IF NOT EXISTS dashboard_{id}; GRANT SELECT ON wide_{id} TO dashboard_{id};
            CREATE TABLE IF NOT EXISTS keyed_{id} (a bigint, b bigint, PRIMARY KEY (a, b));
            GRANT INSERT ON keyed_{id} TO scanner_{id};
            CREATE MATERIALIZED VIEW IF NOT EXISTS priced_{id} AS SELECT n::numeric AS amount, padding FROM bulky_{id};
            CREATE ROLE IF NOT EXISTS reader_{id}; GRANT SELECT ON priced_{id} TO reader_{id};
            CREATE ROLE IF NOT EXISTS nobody_{id} LOGIN"
        ),
    )?;
    let branches = (0..200).map(|v| format!("SELECT hub AS k FROM equal_{id} WHERE v = {v} + 2")).join(" UNION ALL ");
    execute(
        nemesis,
        &format!(
            "CREATE TABLE IF NOT EXISTS equal_{id} (hub int, v int); CREATE INDEX IF NOT EXISTS by_hub_{id} ON equal_{id} (hub);
            CREATE MATERIALIZED VIEW IF NOT EXISTS hidden_{id} AS {branches};
            CREATE MATERIALIZED VIEW IF NOT EXISTS shown_{id} AS SELECT k FROM hidden_{id}; GRANT SELECT ON shown_{id} TO reader_{id};
            CREATE ROLE IF NOT EXISTS analyst_{id} LOGIN; GRANT SELECT ON equal_{id} TO analyst_{id}"
        ),
    )?;
    let sparse_columns = attacks::sparse_columns();
    execute(
        nemesis,
        &format!(
            "CREATE TABLE IF NOT EXISTS sparse_{id} ({sparse_columns});
            CREATE ROLE IF NOT EXISTS sender_{id}; GRANT INSERT ON sparse_{id} TO sender_{id}"
        ),
    )?;
    let equal_rows = format!("SELECT 1, 1 FROM generate_series(1, 1800) WHERE NOT EXISTS (SELECT FROM equal_{id})");
    execute(nemesis, &format!("INSERT INTO equal_{id} {equal_rows}"))?;
    let rows = "SELECT n, repeat(md5(n::text), 10) FROM generate_series(1, 100000) n";
    execute(nemesis, &format!("INSERT INTO bulky_{id} {rows} ON CONFLICT DO NOTHING"))?;
    let scanner = issue_token(nemesis, &format!("scanner_{id}"))?;
    let dashboard = issue_token(nemesis, &format!("dashboard_{id}"))?;
    let reader = issue_token(nemesis, &format!("reader_{id}"))?;
    let nobody = issue_token(nemesis, &format!("nobody_{id}"))?;
    let analyst = issue_token(nemesis, &format!("analyst_{id}"))?;
    let sender = |n| issue_named_token(nemesis, &format!("sender_{id}_{n}"), &format!("sender_{id}"));
    let senders: Vec<String> = (0..AT_ONCE / 2).map(sender).try_collect()?;
    let peaks_before = Vec::from_iter(nemesis.system.nodes.iter().map(|node| node.peak_resident_bytes()));

    let unfinished = nemesis.load.within_timeout("unfinished messages to be sent", async |client| {
        client.send_unfinished_messages(&nobody, UNFINISHED_MESSAGES).await
    })?;
    let what = "a role with LOGIN was not let in by PostgreSQL's protocol".to_owned();
    ensure!(!unfinished.is_empty(), Violation { promise: Promise::Access, what });
    nemesis.load.await_progress("amid unfinished messages")?;
    drop(unfinished);

    // The subscribers and the strangers stay connected while the other attacks are made.
    let held = nemesis.load.within_timeout("slow subscribers and strangers to connect", async |client| {
        let subscriptions = client.subscribe_slowly(&dashboard, &format!("wide_{id}"), SLOW_SUBSCRIBERS).await;
        (subscriptions, client.send_endless_headers(STRANGERS).await)
    })?;
    for batch in attacks::batches() {
        send(nemesis, &scanner, &format!("/v1/tables/exposed_{id}/rows"), &batch)?;
    }
    for script in attacks::scripts() {
        send(nemesis, &nobody, "/v1/sql", &script)?;
    }
    send(nemesis, &scanner, &format!("/v1/tables/keyed_{id}/rows"), &attacks::colliding_keys())?;
    for (path, read) in attacks::reads(&format!("priced_{id}")) {
        send(nemesis, &reader, &path, &read)?;
    }
    let (path, read) = attacks::hidden_branches(&format!("shown_{id}"));
    send(nemesis, &reader, &path, &read)?;
    let lookup = attacks::large_lookup(&format!("equal_{id}"));
    send_at_once(nemesis, &[&*analyst; AT_ONCE], "/v1/sql", &lookup)?;
    // A token has only two batches decoded at a time.
    let senders = Vec::from_iter(senders.iter().cycle().take(AT_ONCE).map(String::as_str));
    send_at_once(nemesis, &senders, &format!("/v1/tables/sparse_{id}/rows"), &attacks::sparse_batch())?;
    nemesis.load.await_every_gateway("amid hostile tokens")?;
    for (node, before) in nemesis.system.nodes.iter().zip(peaks_before) {
        let growth_bytes = node.peak_resident_bytes().saturating_sub(before);
        let what = format!("hostile tokens made {} grow by {} MiB", node.name, growth_bytes >> 20);
        ensure!(growth_bytes <= MAX_GROWTH_BYTES, Violation { promise: Promise::NoCrash, what });
    }
    drop(held);

    let roles = ["scanner", "dashboard", "reader", "nobody", "analyst", "sender"]
        .map(|role| format!("DROP ROLE IF EXISTS {role}_{id} CASCADE;"))
        .concat();
    execute(
        nemesis,
        &format!("{roles} DROP TABLE IF EXISTS exposed_{id}, bulky_{id}, keyed_{id}, equal_{id}, sparse_{id} CASCADE"),
    )
    .map(drop)
}

/// Checks that every gateway answers the attack, that no process has ended, and that the ordinary load is still served.
fn send(nemesis: &Nemesis, token: &str, path: &str, attack: &Attack) -> Result<()> {
    send_at_once(nemesis, &[token], path, attack)
}

/// Like [`send`], but at once from a client for each of the `tokens`.
fn send_at_once(nemesis: &Nemesis, tokens: &[&str], path: &str, attack: &Attack) -> Result<()> {
    let name = attack.name;
    let send_one = async |token: &&str| nemesis.load.client().attack_each_gateway(token, path, attack).await;
    let answers = nemesis.load.within_timeout(name, async |_| join_all(tokens.iter().map(send_one)).await)?;
    if let Some(node) = nemesis.system.nodes.iter().find(|node| !node.is_alive()) {
        let what = format!("{} died of {name}: {}", node.name, node.last_words());
        return Err(Violation { promise: Promise::NoCrash, what }.into());
    }
    for answer in answers.into_iter().flatten() {
        let what = format!("{name} was answered {:?} {:.300}", answer.status, answer.body.to_string());
        ensure!(!answer.is_in_doubt(), Violation { promise: Promise::Progress, what });
        // A token that is not let in would make the attack prove nothing.
        let is_proper = answer.status != Some(401) && !(attack.must_be_refused && answer.succeeded());
        ensure!(is_proper, Violation { promise: Promise::Access, what });
    }
    Ok(nemesis.load.await_progress(&format!("after {name}"))?)
}

/// Issues a token that has its role's name.
fn issue_token(nemesis: &Nemesis, role: &str) -> Result<String> {
    issue_named_token(nemesis, role, role)
}

fn issue_named_token(nemesis: &Nemesis, name: &str, role: &str) -> Result<String> {
    let script = format!("CREATE OR REPLACE TOKEN {name} FOR ROLE {role}");
    let (answer, _) = nemesis.load.within_timeout("a token", async |mut client| client.insist(&script).await)?;
    Ok(answer.body["rows"][0][1].as_str().with_context(|| format!("{script} was answered {}", answer.body))?.to_owned())
}
