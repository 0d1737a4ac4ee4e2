//! Faults that degrade a worker without stopping it. The shard's other replica is healthy, so no view may be suspended.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::clients::execute;
use super::disks::allowing_exit;
use super::{Nemesis, meanwhile};
use crate::record::{Exchange, Promise, Violation, clock};
use crate::{TIMEOUT, wait_until};

/// Long enough for the slow worker to fall well over a minute behind.
const SLOW_FOR: Duration = Duration::from_secs(150);
/// Several of the one-second rounds in which a replica looks at its disk.
const FULL_FOR: Duration = Duration::from_secs(10);

/// Lets a worker run a tenth of the time, while a view needs a third of a healthy worker's.
pub(super) fn slow_worker(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(&["worker"]);
    let mut view = Counter::create(nemesis, "count(*) FILTER (WHERE md5(repeat(n::text, 3000)) <> '')")?;
    // How many rows make a second's work depends on the machine, so it is found by trial.
    let mut rows = 100;
    while view.add(nemesis, rows)? < Duration::from_secs(1) {
        rows *= 2;
    }

    let victim = nemesis.node(node).clone();
    let is_over = AtomicBool::new(false);
    let crawl = || {
        while !is_over.load(Ordering::Relaxed) {
            victim.signal(Signal::STOP);
            thread::sleep(Duration::from_millis(90));
            victim.signal(Signal::CONT);
            thread::sleep(Duration::from_millis(10));
        }
    };
    let mut keep_busy = || {
        let began = Instant::now();
        while began.elapsed() < SLOW_FOR {
            thread::sleep(2 * view.add(nemesis, rows)?);
        }
        anyhow::Ok(())
    };
    let ((), outcome) = meanwhile(crawl, || {
        let outcome = keep_busy();
        is_over.store(true, Ordering::Relaxed);
        outcome
    });
    outcome?;
    view.finish(nemesis)
}

/// Fills a worker's disk while a view holds most of its state, and some of that has spilled.
pub(super) fn full_worker(nemesis: &mut Nemesis) -> Result<()> {
    let node = nemesis.victim(&["worker"]);
    let mut view =
        Counter::create(nemesis, "count(DISTINCT md5(n::text) || md5((n + 1)::text) || md5((n + 2)::text))")?;
    for _ in 0..8 {
        view.add(nemesis, 50_000)?;
    }
    ensure!(wait_until(TIMEOUT, || has_spilled(nemesis, node)), "no state has spilled: run this with --memory 16MiB");

    nemesis.excuse(&[node]);
    allowing_exit(nemesis, node, |nemesis| {
        let began = Instant::now();
        while began.elapsed() < FULL_FOR {
            // The worker frees some room as it deletes old checkpoints, so the disk is filled again and again.
            nemesis.system.drives[node].fill()?;
            view.add(nemesis, 10)?;
        }
        nemesis.system.drives[node].make_room()
    })?;
    view.finish(nemesis)
}

fn has_spilled(nemesis: &Nemesis, node: usize) -> bool {
    let label = format!("node=\"{}\"", nemesis.node(node).name);
    let is_spill = |line: &str| line.contains("spilled_bytes{") && line.contains(&label) && !line.ends_with(" 0");
    get(nemesis, "/metrics").is_ok_and(|page| page.body.as_str().is_some_and(|page| page.lines().any(is_spill)))
}

/// A view that counts the rows of its table, in some costly way.
struct Counter {
    name: String,
    rows: i64,
}

impl Counter {
    fn create(nemesis: &Nemesis, count: &str) -> Result<Self> {
        let name = format!("counter_{}", clock());
        let script = format!(
            "CREATE TABLE IF NOT EXISTS {name}_rows (n bigint PRIMARY KEY);
             CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS SELECT {count} FROM {name}_rows"
        );
        execute(nemesis, &script)?;
        Ok(Self { name, rows: 0 })
    }

    /// Adds rows, checks that the view comes to count them, and tells how long that took.
    fn add(&mut self, nemesis: &Nemesis, rows: i64) -> Result<Duration> {
        let numbers = format!("generate_series({}, {})", self.rows + 1, self.rows + rows);
        execute(nemesis, &format!("INSERT INTO {}_rows SELECT * FROM {numbers}", self.name))?;
        self.rows += rows;
        let began = Instant::now();
        let answer = get(nemesis, &format!("/v1/views/{}", self.name))?;
        let what = format!("a healthy view of {} rows answered {:.300}", self.rows, answer.body.to_string());
        ensure!(answer.status == Some(200), Violation { promise: Promise::Progress, what });
        ensure!(answer.body["rows"][0][0] == self.rows, Violation { promise: Promise::RightAnswer, what });
        Ok(began.elapsed())
    }

    /// Checks that the worker catches up with no help, and that the view is still there when it has.
    fn finish(mut self, nemesis: &mut Nemesis) -> Result<()> {
        nemesis.recover()?;
        self.add(nemesis, 1)?;
        execute(nemesis, &format!("DROP TABLE IF EXISTS {}_rows CASCADE", self.name)).map(drop)
    }
}

pub(super) fn get(nemesis: &Nemesis, path: &str) -> Result<Exchange, Violation> {
    nemesis.load.within_timeout(&format!("an answer for {path}"), async |mut client| {
        loop {
            let answer = client.get(path).await;
            if !answer.is_in_doubt() {
                return answer;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
}
