//! Random expensive views, over wide rows and hot keys. Each may be right, late or suspended, but none may be wrong,
//! take a process beyond its memory, or delay a bystander.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use futures::future::try_join_all;
use itertools::Itertools;
use tokio::time::{sleep, timeout};

use super::clients::execute;
use super::{Nemesis, meanwhile};
use crate::load::{Client, Load};
use crate::record::{Event, Promise, Violation, clock};
use crate::system::Node;
use crate::{TIMEOUT, stalled};

const ROWS: i64 = 20_000;
const ROUNDS: i64 = 5;
const VIEWS_AT_ONCE: usize = 4;
/// A view that has neither answered nor been suspended after this long counts as late, and is dropped.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// The length of the column `s`.
const NAME_BYTES: i64 = 10;

/// One row of the table, which also has `s`, a name of its own, and `at`, a time long ago.
#[derive(Clone, Copy)]
struct Row {
    k: i64,
    /// The key to join on. Half of the rows have the same one.
    g: i64,
    /// The length of the column `w`, which for one row in a hundred is 100 kB.
    w_bytes: i64,
}

/// A query with one number for its answer, and a way to compute that number without doing the query's work.
struct Expensive {
    query: String,
    answer: Box<dyn Fn(&Rows) -> i64 + Send + Sync>,
}

/// What the table holds.
struct Rows {
    rows: Vec<Row>,
    group_sizes: HashMap<i64, i64>,
}

/// Creates some views at a time, changes their table, reads them and drops them. Once, all workers crash meanwhile.
pub(super) fn create_at_random(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&[]);
    let table = format!("lumpy_{}", clock());
    let mut rows = create_tables(nemesis, &table)?;
    let crashing_round = nemesis.rng.i64(0..ROUNDS);
    let mut outcomes = Vec::new();
    let mut longest = Duration::ZERO;
    for round in 0..ROUNDS {
        let views = Vec::from_iter(
            (0..VIEWS_AT_ONCE).map(|index| (format!("{table}_{round}_{index}"), draw(&mut nemesis.rng, &table))),
        );
        let queries = views.iter().map(|(_, view)| &view.query).join(";\n");
        nemesis.note(queries.clone());
        rows.retain(|row| row.k < 10 || row.k % 11 != round);
        let held = Rows::new(&rows);

        let mut waited = watched(nemesis, &table, &queries, || {
            for (name, view) in &views {
                execute(nemesis, &format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {}", view.query))?;
            }
            execute(nemesis, &format!("DELETE FROM {table} WHERE k >= 10 AND k % 11 = {round}")).map(drop)
        })?;
        if round == crashing_round {
            nemesis.kill(&nemesis.workers());
            nemesis.recover()?;
        }
        waited = waited.max(watched(nemesis, &table, &queries, || {
            outcomes.extend(nemesis.load.within_timeout("expensive views to be read", async |mut client| {
                try_join_all(views.iter().map(|(name, view)| read(client.fork(), name, view, &held))).await
            })??);
            let names = views.iter().map(|(name, _)| name).join(", ");
            execute(nemesis, &format!("DROP MATERIALIZED VIEW IF EXISTS {names}")).map(drop)
        })?);
        longest = longest.max(waited);
    }

    let outcomes =
        outcomes.into_iter().counts().into_iter().sorted().map(|(outcome, views)| format!("{views} {outcome}"));
    let peak_bytes = nemesis.system.nodes.iter().map(Node::peak_resident_bytes).max().unwrap_or(0);
    let summary = format!(
        "expensive views: {}; the bystander waited at most {} ms, and the largest process took {} MiB",
        outcomes.format(", "),
        longest.as_millis(),
        peak_bytes >> 20
    );
    eprintln!("{summary}");
    nemesis.note(summary);
    execute(nemesis, &format!("DROP TABLE IF EXISTS {table}, {table}_bystander CASCADE")).map(drop)
}

fn create_tables(nemesis: &Nemesis, table: &str) -> Result<Vec<Row>> {
    execute(
        nemesis,
        &format!(
            "CREATE TABLE IF NOT EXISTS {table} (k bigint PRIMARY KEY, g bigint NOT NULL, s text, w text, at timestamptz);
             CREATE TABLE IF NOT EXISTS {table}_bystander (n bigint);
             CREATE MATERIALIZED VIEW IF NOT EXISTS {table}_latest AS SELECT max(n) FROM {table}_bystander"
        ),
    )?;
    execute(
        nemesis,
        &format!(
            "INSERT INTO {table}
             SELECT k, k % 2 * (k % 1000), lpad(k::text, {NAME_BYTES}, 'p'),
               repeat(md5(k::text), CASE WHEN k % 100 = 2 THEN 3200 ELSE 1 END), '2000-01-01'
             FROM generate_series(0, {ROWS} - 1) k ON CONFLICT DO NOTHING"
        ),
    )?;
    let row = |k| Row { k, g: k % 2 * (k % 1000), w_bytes: if k % 100 == 2 { 32 * 3200 } else { 32 } };
    Ok((0..ROWS).map(row).collect())
}

/// Draws a query over the table `t`. Its size is drawn from a logarithmic scale, from trivial to far beyond any budget.
fn draw(rng: &mut Rng, t: &str) -> Expensive {
    let scale = rng.f64();
    let up_to = |most: i64| (most as f64).powf(scale) as i64 + 1;
    let p = up_to(ROWS);
    let pairs = format!("{t} a JOIN {t} b USING (g) WHERE a.k < {p}");
    let triangle = |rows: i64| rows * (rows + 1) / 2;
    match rng.u8(..14) {
        0 => Expensive::new(format!("SELECT count(*) FROM {pairs} AND a.k <> b.k"), move |rows| {
            rows.sum_below(p, |_, partners| partners - 1)
        }),
        1 => {
            let query = format!("SELECT count(DISTINCT repeat(s, {})) FROM {t} WHERE k < {p}", rng.i64(1..12_000));
            Expensive::new(query, move |rows| rows.sum_below(p, |_, _| 1))
        }
        2 => Expensive::new(format!("SELECT sum(octet_length(upper(a.w || b.s))) FROM {pairs}"), move |rows| {
            rows.sum_below(p, |row, partners| partners * (row.w_bytes + NAME_BYTES))
        }),
        3 => {
            let numbered = format!("SELECT row_number() OVER (PARTITION BY a.k ORDER BY b.s) r FROM {pairs}");
            Expensive::new(format!("SELECT sum(r) FROM ({numbered}) x"), move |rows| {
                rows.sum_below(p, |_, partners| triangle(partners))
            })
        }
        4 => {
            let running = format!("SELECT count(b.s) OVER (ORDER BY b.k, a.k) r FROM {pairs}");
            Expensive::new(format!("SELECT sum(r) FROM ({running}) x"), move |rows| {
                triangle(rows.sum_below(p, |_, partners| partners))
            })
        }
        5 => {
            let frame = "ORDER BY b.k, a.k ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING";
            let remaining = format!("SELECT count(b.s) OVER ({frame}) r FROM {pairs}");
            Expensive::new(format!("SELECT sum(r) FROM ({remaining}) x"), move |rows| {
                triangle(rows.sum_below(p, |_, partners| partners))
            })
        }
        6 => {
            let frame = format!("ORDER BY k ROWS BETWEEN {p} PRECEDING AND {p} FOLLOWING");
            let greatest = format!("SELECT w, max(w) OVER ({frame}) m FROM {t}");
            Expensive::new(format!("SELECT count(*) FROM ({greatest}) x WHERE m >= w"), |rows| rows.rows.len() as i64)
        }
        7 => {
            let lists = format!("SELECT string_agg(b.s, ',' ORDER BY b.k) list FROM {pairs} GROUP BY a.k");
            Expensive::new(format!("SELECT sum(length(list)) FROM ({lists}) x"), move |rows| {
                rows.sum_below(p, |_, partners| partners * (NAME_BYTES + 1) - 1)
            })
        }
        8 => {
            let limit = 10_i64.pow(rng.u32(1..8));
            let column = ["a.s", "a.w"][rng.usize(..2)];
            let first = format!("SELECT {column} AS v, b.k FROM {pairs} ORDER BY b.k - a.k LIMIT {limit}");
            Expensive::new(format!("SELECT count(v || k) FROM ({first}) x"), move |rows| {
                rows.sum_below(p, |_, partners| partners).min(limit)
            })
        }
        9 => {
            let digits = 1 + (scale * 8.0) as u32;
            let step = format!("SELECT n * 10 + k FROM r, {t} WHERE k < 10 AND n < {}", 10_i64.pow(digits));
            let query = format!("WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION {step}) SELECT count(*) FROM r");
            Expensive::new(query, move |_| (0..=digits).map(|digits| 10_i64.pow(digits)).sum())
        }
        10 => {
            let steps = up_to(2_000);
            let step = format!("SELECT p || repeat('x', 1000) FROM r WHERE length(p) < {steps} * 1000");
            let paths = format!("SELECT s FROM {t} WHERE k < 10 UNION {step}");
            Expensive::new(format!("WITH RECURSIVE r (p) AS ({paths}) SELECT count(*) FROM r"), move |_| {
                10 * (steps + 1)
            })
        }
        11 => {
            let length = up_to(100_000_000);
            let query = format!("SELECT count(DISTINCT n) FROM {t}, generate_series(1, k * {length}) n WHERE k < 10");
            Expensive::new(query, move |_| 9 * length)
        }
        12 => {
            let length = up_to(60_000);
            let text = format!("repeat(left(s, 1), 2 * {length}) || s");
            let query = format!("SELECT count(*) FROM {t} WHERE {text} LIKE '%' || repeat('p', {length}) || '_' || s");
            Expensive::new(query, |rows| rows.rows.len() as i64)
        }
        _ => {
            let oldest = format!("SELECT a.k, b.s, now() - b.at AS age FROM {pairs} ORDER BY b.k LIMIT 10");
            Expensive::new(format!("SELECT count(*) FROM ({oldest}) x WHERE age > interval '1 day'"), |_| 10)
        }
    }
}

impl Expensive {
    fn new(query: String, answer: impl Fn(&Rows) -> i64 + Send + Sync + 'static) -> Self {
        Self { query, answer: Box::new(answer) }
    }
}

impl Rows {
    fn new(rows: &[Row]) -> Self {
        let group_sizes = rows.iter().counts_by(|row| row.g).into_iter().map(|(g, size)| (g, size as i64)).collect();
        Self { rows: rows.to_vec(), group_sizes }
    }

    /// Sums a `term` of each row whose `k` is below `limit`, and of the number of rows that have its `g`.
    fn sum_below(&self, limit: i64, term: impl Fn(Row, i64) -> i64) -> i64 {
        self.rows.iter().filter(|row| row.k < limit).map(|&row| term(row, self.group_sizes[&row.g])).sum()
    }
}

/// Reads a view, checks its answer if it gives one in time, and says what became of it.
async fn read(mut client: Client, name: &str, view: &Expensive, rows: &Rows) -> Result<&'static str> {
    let Ok(answer) = timeout(ANSWER_WITHIN, client.insist_on_reading(name)).await else { return Ok("late") };
    if answer.code() == "view_suspended" {
        return Ok("suspended");
    }
    let expected = (view.answer)(rows).to_string();
    let what = format!("{} should be {expected}, and was answered {:.300}", view.query, answer.body.to_string());
    let is_right = answer.body["rows"][0][0].to_string().trim_matches('"') == expected;
    ensure!(is_right, Violation { promise: Promise::RightAnswer, what });
    Ok("right")
}

/// Does `work` while a watchdog guards every process's memory and a bystander is timed. Returns the bystander's longest
/// wait. The `queries` are named in any violation.
fn watched(nemesis: &Nemesis, table: &str, queries: &str, work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let is_done = AtomicBool::new(false);
    let nodes = &nemesis.system.nodes;
    let limit_bytes = nemesis.system.memory_bytes()? / 10 * 11;
    let load = nemesis.load;
    let watch = || meanwhile(|| guard_memory(nodes, limit_bytes, &is_done), || time_bystander(load, table, &is_done));
    let ((overrun, waited), outcome) = meanwhile(watch, || (work(), is_done.store(true, Relaxed)).0);
    if let Some(overrun) = overrun {
        bail!(Violation { promise: Promise::NoCrash, what: format!("{overrun}, amid these views:\n{queries}") });
    }
    outcome?;
    let waited = waited?;
    if waited > nemesis.system.bystander_limit {
        let what = format!("a bystander waited {} ms, amid these views:\n{queries}", waited.as_millis());
        nemesis.recorder.add(Event::Breach(Violation { promise: Promise::Progress, what }));
    }
    Ok(waited)
}

/// Kills the first process that has ever had more than `limit_bytes` resident, as a memory limit would, and says so.
fn guard_memory(nodes: &[Node], limit_bytes: u64, is_done: &AtomicBool) -> Option<String> {
    while !is_done.load(Relaxed) {
        thread::sleep(Duration::from_millis(20));
        if let Some(node) = nodes.iter().find(|node| node.peak_resident_bytes() > limit_bytes) {
            let overrun = format!("{} took {} MiB, and was killed", node.name, node.peak_resident_bytes() >> 20);
            node.kill();
            is_done.store(true, Relaxed);
            return Some(overrun);
        }
    }
    None
}

/// Writes to a table of its own and reads a view of it, again and again. Returns the longest that the two took together.
fn time_bystander(load: &Load, table: &str, is_done: &AtomicBool) -> Result<Duration> {
    let longest = load.within(2 * TIMEOUT, async |mut client| {
        let mut longest = Duration::ZERO;
        while !is_done.load(Relaxed) {
            let began = Instant::now();
            let number = clock();
            client.insist(&format!("INSERT INTO {table}_bystander VALUES ({number})")).await;
            let answer = client.insist_on_reading(&format!("{table}_latest")).await;
            longest = longest.max(began.elapsed());
            let what = format!("a bystander wrote {number}, and then read {}", answer.body);
            ensure!(answer.body["rows"][0][0] == number, Violation { promise: Promise::RightAnswer, what });
            sleep(Duration::from_millis(20)).await;
        }
        Ok(longest)
    });
    longest.ok_or_else(|| stalled("a bystander to be answered"))?
}
