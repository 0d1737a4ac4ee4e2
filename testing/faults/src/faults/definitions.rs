//! Definitions that change under the load, while a node crashes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use tokio::time::sleep;

use super::clients::execute;
use super::{ANY_ROLE, Nemesis, meanwhile};
use crate::load::{Client, Stream};
use crate::record::{Promise, Protocol, Violation, clock};
use crate::{TIMEOUT, stalled};

/// Alters a table without telling its producers. Every view must be unaffected.
pub(super) fn alter_table(nemesis: &mut Nemesis) -> Result<()> {
    let tables = ["members", "stock", "sales", "takings", "flood", "inbox", "accounts", "records"];
    let table = tables[nemesis.rng.usize(..tables.len())];
    let column = format!("extra_{}", clock());
    nemesis.note(format!("{table} is altered"));
    amid_crash(nemesis, async |mut client| {
        define(&mut client, &format!("ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column} int")).await
    })?;
    execute(nemesis, &format!("SELECT count({column}) FROM {table}")).map(drop)
}

/// A reader and a subscriber must see the old definition, then the new, and never both or neither.
pub(super) fn replace_view(nemesis: &mut Nemesis) -> Result<()> {
    let view = format!("edition_{}", clock());
    let query = |edition| {
        format!("SELECT {edition} FROM {view}_of WHERE n <= (SELECT count(DISTINCT n + {edition}) FROM flood)")
    };
    execute(
        nemesis,
        &format!("CREATE TABLE IF NOT EXISTS {view}_of (n int PRIMARY KEY); INSERT INTO {view}_of VALUES (0)"),
    )?;
    execute(nemesis, &format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view} (edition) AS {}", query(1)))?;
    amid_crash(nemesis, async |mut client| {
        let reader = client.fork();
        let subscriber = client.fork();
        let is_replaced = Cell::new(false);
        let replace = async {
            sleep(Duration::from_millis(200)).await;
            define(&mut client, &format!("CREATE OR REPLACE MATERIALIZED VIEW {view} (edition) AS {}", query(2)))
                .await?;
            is_replaced.set(true);
            Ok(())
        };
        tokio::try_join!(replace, read(reader, &view, &is_replaced), follow(subscriber, &view)).map(drop)
    })?;
    execute(nemesis, &format!("DROP TABLE IF EXISTS {view}_of CASCADE")).map(drop)
}

/// Runs the work while one node or all nodes crash, either before, during or just after it.
fn amid_crash(nemesis: &mut Nemesis, work: impl AsyncFnOnce(Client) -> Result<()> + Send) -> Result<()> {
    let victims = if nemesis.rng.u8(..3) == 0 { nemesis.everyone() } else { vec![nemesis.pick(ANY_ROLE)] };
    nemesis.announce(&victims);
    let load = nemesis.load;
    let (outcome, recovery) = meanwhile(
        || load.within(2 * TIMEOUT, work),
        || {
            nemesis.sleep(0..700);
            nemesis.crash(&victims)?;
            nemesis.recover()
        },
    );
    recovery?;
    outcome.ok_or_else(|| stalled("a definition to change"))?
}

async fn define(client: &mut Client, statement: &str) -> Result<()> {
    let (answer, _) = client.insist(statement).await;
    let what = format!("{statement:.60} was answered {}", answer.body);
    ensure!(answer.succeeded(), Violation { promise: Promise::Catalog, what });
    Ok(())
}

async fn read(mut client: Client, view: &str, is_replaced: &Cell<bool>) -> Result<()> {
    let mut is_new = false;
    loop {
        let is_last = is_replaced.get();
        let answer = client.get(&format!("/v1/views/{view}")).await;
        match answer.body["rows"].to_string().as_str() {
            _ if answer.is_in_doubt() => {}
            "[[1]]" if !is_new && !is_last => {}
            "[[2]]" if is_last => return Ok(()),
            "[[2]]" => is_new = true,
            _ => bail!(breach(format!("a read was answered {}", answer.body))),
        }
        sleep(Duration::from_millis(10)).await;
    }
}

async fn follow(mut client: Client, view: &str) -> Result<()> {
    let mut complete = None;
    let mut has_lost_its_past = false;
    loop {
        let (answer, stream) = Stream::open(&mut client, Protocol::Ndjson, &[view.to_owned()], complete).await;
        let mut copies = BTreeMap::from_iter(complete.map(|_| (1, 1)));
        match stream {
            Some(mut stream) => {
                while let Some(lines) = stream.next_lines(&mut client).await {
                    for line in lines {
                        ensure!(line["error"]["code"] != "history_gone", breach(format!("a subscriber got {line}")));
                        add_changes(&mut copies, &line);
                        match (line["complete"].as_i64(), &Vec::from_iter(copies.clone())[..]) {
                            (None, _) => {}
                            (time, [(1, 1)]) if !has_lost_its_past => complete = time,
                            (_, [(2, 1)]) => return Ok(()),
                            (_, held) => bail!(breach(format!("a subscriber held {held:?} at {line}"))),
                        }
                    }
                }
            }
            None if answer.is_in_doubt() => sleep(Duration::from_millis(50)).await,
            // Only a time before the change may be gone, so the new definition must come next.
            None if answer.status == Some(410) => (complete, has_lost_its_past) = (None, true),
            None => bail!(breach(format!("a subscription was answered {}", answer.body))),
        }
        client.move_on();
    }
}

fn add_changes(copies: &mut BTreeMap<i64, i64>, line: &Value) {
    for change in line["changes"].as_array().into_iter().flatten() {
        *copies.entry(change[1][0].as_i64().unwrap_or(0)).or_default() += change[0].as_i64().unwrap_or(0);
    }
    copies.retain(|_, copies| *copies != 0);
}

fn breach(what: String) -> Violation {
    Violation { promise: Promise::Catalog, what: format!("while a view was replaced, {what}") }
}
