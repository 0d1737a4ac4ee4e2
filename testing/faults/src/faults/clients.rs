//! Faults that clients cause.

use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;

use super::{ANY_ROLE, Nemesis};
use crate::load::Stream;
use crate::record::{Millis, Promise, Protocol, Violation, clock};
use crate::schema::Table;
use crate::{TIMEOUT, stalled, wait_until};

pub(super) fn overload(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&[]);
    Ok(nemesis.load.overload()?)
}

/// Uploads a backlog, and crashes a node while the late rows are queued for admission.
pub(super) fn upload_backlog(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(ANY_ROLE);
    let is_taken = nemesis.load.send_waves(Table::Backlog, 10);
    nemesis.sleep(0..700);
    nemesis.crash(&[node])?;
    nemesis.endure()?;
    nemesis.restart_the_dead()?;
    ensure!(wait_until(TIMEOUT, is_taken), stalled("a backlog to be taken"));
    Ok(())
}

/// Subscribes to megabytes, on every gateway, and reads none of it.
pub(super) fn stop_reading(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&[]);
    let view = format!("torrent_{}", clock());
    let query = "SELECT *, repeat('x', 100) AS padding FROM flood";
    execute(nemesis, &format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS {query}"))?;
    let views = [view.clone(), "roll".into(), "tills".into()];
    let wanted = 3 * nemesis.load.gateways().len();
    let _unread = nemesis.load.within_timeout("subscriptions to open", async |mut client| {
        let mut streams = Vec::new();
        while streams.len() < wanted {
            if let (_, Some(stream)) = Stream::open(&mut client, Protocol::Ndjson, &views, None).await {
                streams.push(stream);
                client.move_on();
            }
        }
        streams
    })?;
    nemesis.sleep(2_000..3_000);
    nemesis.load.await_progress("while a subscriber reads nothing")?;
    execute(nemesis, &format!("DROP MATERIALIZED VIEW IF EXISTS {view}")).map(drop)
}

pub(super) fn explode(nemesis: &mut Nemesis) -> Result<()> {
    let Bomb { table, insert, query } = Bomb::plant(nemesis)?;
    let view = format!("blast_{}", clock());
    let mut scripts = [format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS {query}"), insert];
    nemesis.rng.shuffle(&mut scripts);
    nemesis.note(format!("{:.120}, then {:.120}", scripts[0], scripts[1]));
    scripts.iter().try_for_each(|script| execute(nemesis, script).map(drop))?;

    let restart = |nemesis: &mut Nemesis| {
        nemesis.note("everything is restarted".into());
        nemesis.kill(&nemesis.everyone());
        nemesis.recover()
    };
    if nemesis.rng.bool() {
        nemesis.sleep(0..1_000);
        restart(nemesis)?;
    }
    await_suspension(nemesis, &view)?;
    restart(nemesis)?;
    await_suspension(nemesis, &view)?;
    execute(nemesis, &format!("DROP TABLE IF EXISTS {table} CASCADE")).map(drop)
}

/// Sends the exploding query as an ad-hoc query, disconnects, and sends it again, as an impatient client would.
pub(super) fn explode_once(nemesis: &mut Nemesis) -> Result<()> {
    let Bomb { table, insert, query } = Bomb::plant(nemesis)?;
    execute(nemesis, &insert)?;
    nemesis.load.within_timeout("a query to time out", async |mut client| {
        for _ in 0..3 {
            client.sql(&query).await;
        }
    })?;
    nemesis.load.await_progress("after an exploding query")?;
    execute(nemesis, &format!("DROP TABLE IF EXISTS {table} CASCADE")).map(drop)
}

/// 4,000 rows, and a query that joins them with themselves twice over, which makes 64 billion.
struct Bomb {
    table: String,
    insert: String,
    query: String,
}

impl Bomb {
    /// Creates and fills the table, but does not run the query.
    fn plant(nemesis: &mut Nemesis) -> Result<Self> {
        nemesis.announce(&[]);
        let table = format!("fuse_{}", clock());
        execute(nemesis, &format!("CREATE TABLE IF NOT EXISTS {table} (k int, n bigint PRIMARY KEY)"))?;
        let insert = format!("INSERT INTO {table} VALUES {}", (0..4_000).map(|n| format!("(1, {n})")).join(", "));
        let columns = ["a.n, b.n AS m, c.n AS o", "count(DISTINCT a.n * b.n + c.n)"][nemesis.rng.usize(..2)];
        let query = format!("SELECT {columns} FROM {table} a JOIN {table} b USING (k) JOIN {table} c USING (k)");
        Ok(Self { table, insert, query })
    }
}

fn await_suspension(nemesis: &Nemesis, view: &str) -> Result<()> {
    let answer = nemesis.load.within_timeout("an exploding view to be suspended", async |mut client| {
        loop {
            let answer = client.get(&format!("/v1/views/{view}")).await;
            if !answer.is_in_doubt() {
                return answer;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })?;
    let what = format!("an exploding view answered {:.300}", answer.body.to_string());
    ensure!(answer.status == Some(409), Violation { promise: Promise::RightAnswer, what });
    Ok(nemesis.load.await_progress("while a view is suspended")?)
}

/// Returns the time at which it took effect.
pub(super) fn execute(nemesis: &Nemesis, script: &str) -> Result<Millis> {
    let (answer, _) = nemesis.load.within_timeout("a script", async |mut client| client.insist(script).await)?;
    let what = format!("{script:.60} was answered {}", answer.body);
    Ok(answer.time().ok_or(Violation { promise: Promise::Catalog, what })?)
}
