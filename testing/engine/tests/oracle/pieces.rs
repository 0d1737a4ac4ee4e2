//! Random rankings and aggregates over rows that expire at the very ticks at which others arrive.
//!
//! Values are few and event times fall together, so there are many ties and equal rows, and whole batches expire at
//! once. An operator that takes a part of a time for the whole goes wrong here, once times are cut up and shuffled.

use std::sync::Mutex;

use deltaflow_model::{CommitTime, Op};
use deltaflow_scalar::text;
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::rig::Batch;
use itertools::Itertools;
use postgres::Client;

use crate::expiry::{query, table};
use crate::generate::{Kind, START};
use crate::script::Step;
use crate::{expected, hold_engines_to, hush_timely};

/// Each has the columns `id`, `g`, `v` and `at`. `e` is a stream with a retention, `k` a keyed table with one, and `w` a
/// stream that only grows.
const SOURCES: [&str; 12] = [
    "SELECT * FROM e",
    "SELECT * FROM w",
    "SELECT * FROM k",
    "SELECT * FROM w WHERE at > now() - interval '2 seconds'",
    "SELECT e.id, g, w.v, e.at FROM e JOIN w USING (g)",
    "SELECT w.id, e.g, e.v + w.v AS v, e.at FROM e JOIN w ON e.id = w.g",
    "SELECT e.id, e.g, w.v, e.at FROM e JOIN w ON e.g = w.g AND e.v BETWEEN w.id AND w.id + 3",
    "SELECT a.id, g, b.v, a.at FROM w a JOIN w b USING (g) WHERE a.at > now() - interval '2 seconds' AND b.id < 4",
    "SELECT id, e.g, coalesce(k.v, -1) AS v, e.at FROM e LEFT JOIN k USING (id)",
    "SELECT * FROM k WHERE NOT EXISTS (SELECT FROM e WHERE e.id = k.id AND e.g = k.g)",
    "SELECT k.id, g, s.v, at FROM k JOIN (SELECT g, sum(v)::int AS v FROM e GROUP BY g) s USING (g)",
    "SELECT id, k.g, l.v, l.at FROM (SELECT DISTINCT ON (id) * FROM e ORDER BY id, at DESC, v, g) l JOIN k USING (id)",
];

#[test]
fn rankings_stay_right_however_a_time_is_divided() {
    hush_timely();
    let postgres = Postgres::start();
    let seeds = Mutex::new(seeds(0..16));
    let next_seed = || seeds.lock().unwrap().next();
    let failures = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let mut client = postgres.new_database();
                for seed in std::iter::from_fn(next_seed) {
                    let failure = play(&mut client, seed).err();
                    failures.lock().unwrap().extend(failure.map(|failure| format!("seed {seed}: {failure}")));
                }
            });
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

fn play(client: &mut Client, seed: u64) -> Result<(), String> {
    let script = script(&Dice::new(seed));
    let mut expected = expected::from_postgres(client, &script).expect("there is no time limit");
    assert_eq!(expected.script.len(), script.len(), "PostgreSQL takes every statement");
    for step in &mut expected.script {
        let Step::CreateView { statement, .. } = step else { continue };
        statement.kinds = vec![Kind::Text; 3];
    }
    hold_engines_to(&expected, seed).map_err(|failure| {
        let concerns_it = |step: &&Step| step.oracle_query().is_some_and(|it| failure.contains(&it.name));
        format!("{failure}\n{}", script.iter().filter(concerns_it).join("\n"))
    })
}

fn script(dice: &Dice) -> Vec<Step> {
    let mut steps = vec![table("e", 0, Some(2)), table("k", 1, Some(3)), table("w", 0, None)];
    let values = dice.pick(&[3, 12, 200]);
    let mut now = START;
    for tick in 0..9 {
        for number in 0..if tick == 0 { 14 } else { dice.roll(3) } {
            let statement = query(format!("view_{tick}_{number:02}"), &random_query(dice));
            steps.push(Step::CreateView { statement, materialized: true, is_with_next: false });
        }
        now.0 += dice.pick(&[500, 1000, 1000, 1000, 2000, 11_000]);
        let batch = |(table, op, most_rows): (&str, Op, i64)| {
            // Later rows of a batch may be better or worse than all the earlier ones.
            let drift = dice.pick(&[0, 0, -tick, tick]);
            let rows =
                dice.several(1..=most_rows, || vec![random_row(dice, now, values, drift); dice.pick(&[1, 1, 3])]);
            Batch { table: table.into(), op, rows: rows.concat() }
        };
        let batches = [("e", Op::Upsert, 50), ("w", Op::Upsert, 16), ("k", Op::Upsert, 12), ("k", Op::Delete, 4)];
        steps.push(Step::Tick(now, batches.into_iter().filter(|_| dice.percent(80)).map(batch).collect()));
    }
    steps.push(Step::Tick(CommitTime(now.0 + 60_000), Vec::new()));
    steps
}

fn random_row(dice: &Dice, now: CommitTime, values: i64, drift: i64) -> Vec<Option<String>> {
    let mut at = Vec::new();
    text::print_rfc3339((now.0 as i64 + dice.pick(&[0, 0, 0, -1000, 1000])) * 1000, &mut at);
    let numbers = [dice.within(0..=11), dice.within(0..=2), dice.within(1..=values) + drift * values / 2];
    numbers.map(|it| it.to_string()).into_iter().chain([String::from_utf8(at).unwrap()]).map(Some).collect()
}

/// A query with three columns.
fn random_query(dice: &Dice) -> String {
    const SECOND: &str = "extract(epoch FROM at)::bigint";
    let source = format!("({}) s", dice.pick(&SOURCES));
    let order = dice.pick(&["v", "v", "v DESC", "at", "at DESC", "at DESC, v"]);
    let limit = dice.pick(&[1, 1, 2, 3, 7]);
    let partition = dice.pick(&["", "", "PARTITION BY g", "PARTITION BY id"]);
    let ranked = |ranking: &str| {
        let ranks = format!("SELECT g, v, at, {ranking} AS place FROM {source}");
        format!("SELECT g, v, {SECOND} AS second FROM ({ranks}) r WHERE place <= {limit}")
    };
    match dice.roll(8) {
        0 | 1 => ranked(&format!("row_number() OVER ({partition} ORDER BY {order}, v, g, at)")),
        2 | 3 => ranked(&format!("{}() OVER ({partition} ORDER BY {order})", dice.pick(&["rank", "dense_rank"]))),
        4 => format!("SELECT g, v, id FROM {source} ORDER BY {order}, v, g, id LIMIT {limit}"),
        5 => format!("SELECT g, min(v), max(v) FROM {source} GROUP BY g"),
        6 => {
            let median = "percentile_disc(0.5) WITHIN GROUP (ORDER BY v)";
            format!("SELECT g, {median}, md5(string_agg(v::text, ',' ORDER BY v)) FROM {source} GROUP BY g")
        }
        _ => format!("SELECT count(*), sum(v), count(DISTINCT v) AS kinds FROM {source}"),
    }
}
