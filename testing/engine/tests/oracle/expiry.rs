//! Views whose state expires of its own accord, with a query for each rule and enough rows for several pages.
//!
//! Event times fall between ticks, some rows are late and some are dated ahead, and one outage expires only some rows.

use deltaflow_model::{CommitTime, Op};
use deltaflow_scalar::text;
use deltaflow_tests::dice::Dice;
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::rig::Batch;
use itertools::Itertools;

use crate::generate::{Kind, START};
use crate::script::{Comparison, LOOKUP_PREFIX, OracleQuery, Step, TableDefinition};
use crate::{expected, hold_engines_to, hush_timely};

/// The number of different ids.
const IDS: usize = 700;
/// The milliseconds before each tick.
const GAPS: [u64; 12] = [700, 1, 1500, 900, 2500, 1300, 600, 11_000, 800, 3000, 4000, 60_000];

/// `e` is a stream with a retention, `k` a keyed table with one, and `w` a stream that is read through sliding windows.
const QUERIES: [&str; 21] = [
    // Both sides of joins, of each kind.
    "SELECT e.id, e.v, e.at < k.at FROM e JOIN k USING (id)",
    "SELECT a.id, a.g, b.v FROM e a JOIN e b ON a.v = b.id AND a.at < b.at WHERE a.g < 2 AND b.g = 3",
    "SELECT id, e.at > now() FROM e WHERE NOT EXISTS (SELECT FROM k WHERE k.id = e.id)",
    "SELECT e.id, e.at < k.at FROM e LEFT JOIN k ON k.id = e.v",
    "SELECT a.id, b.id AS other, a.at < b.at FROM k a JOIN k b ON a.v = b.v",
    "SELECT e.g, count(*) FROM e JOIN k ON e.g = k.g AND e.at BETWEEN k.at AND k.at + interval '50 ms' GROUP BY 1",
    "SELECT w.id, w.at < k.at FROM w JOIN k USING (id) WHERE w.at > now() - interval '3 seconds'",
    // Winners whose losers are forgotten, alone and in a join.
    "SELECT DISTINCT ON (id) id, g, v FROM e ORDER BY id, at DESC, g, v",
    "SELECT id, k.v FROM (SELECT DISTINCT ON (id) id, g FROM e ORDER BY id, at DESC, g) l JOIN k USING (id, g)",
    "SELECT g, id FROM (SELECT *, rank() OVER (PARTITION BY g ORDER BY at DESC) AS place FROM e) r WHERE place <= 3",
    // Losers that are kept until they expire.
    "SELECT g, (extract(epoch FROM min(at)) * 1000000)::bigint, max(v) FROM e GROUP BY g",
    "SELECT id, v FROM e ORDER BY at, id, v LIMIT 5",
    "SELECT g, (extract(epoch FROM min(at)) * 1000000)::bigint FROM k GROUP BY g",
    "SELECT g, id FROM (SELECT *, rank() OVER (PARTITION BY g ORDER BY at) AS place FROM e) r WHERE place <= 3",
    // Distinct rows, each of which lasts as long as its latest copy.
    "SELECT g, count(DISTINCT id) FROM e GROUP BY g",
    "SELECT DISTINCT id, g % 2 FROM w WHERE at > now() - interval '4 seconds'",
    "SELECT id FROM k WHERE EXISTS (SELECT FROM e WHERE e.id = k.id)",
    // Short frames. Of the two queries that have the same window, the later is backfilled from the other's state.
    "SELECT id, lead(v, 2) OVER (ORDER BY id), at > now() FROM k",
    "SELECT g, lag(v) OVER (PARTITION BY g ORDER BY at, id, v) FROM e",
    "SELECT id - v, lag(v) OVER (PARTITION BY g ORDER BY at, id, v) FROM e",
    "SELECT g, max(v) OVER (PARTITION BY g ORDER BY v, at ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) FROM w
     WHERE at > now() - interval '4 seconds'",
];

#[test]
fn state_that_expires_of_its_own_accord_stays_right() {
    hush_timely();
    let postgres = Postgres::start();
    let script = script(&Dice::new(0));
    let mut expected = expected::from_postgres(&mut postgres.new_database(), &script).expect("there is no time limit");
    assert_eq!(expected.script.len(), script.len(), "PostgreSQL takes every statement");
    for step in &mut expected.script {
        let (Step::CreateView { statement, .. } | Step::LookUp(statement)) = step else { continue };
        let mut rows = expected.answers[&statement.name].values().flatten().flatten();
        statement.kinds = vec![Kind::Text; rows.next().expect("every query has rows at some time").len()];
    }
    // Each seed has other sizes, budgets, slices and crashes.
    std::thread::scope(|scope| {
        for seed in 0..4 {
            let expected = &expected;
            scope.spawn(move || hold_engines_to(expected, seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
        }
    });
}

fn script(dice: &Dice) -> Vec<Step> {
    let mut steps = vec![table("e", 0, Some(6)), table("k", 1, Some(8)), table("w", 0, None)];
    let mut now = START;
    for (tick, gap) in GAPS.into_iter().enumerate() {
        // A third of the views are there from the start, and the others are backfilled.
        let due = QUERIES.iter().enumerate().filter(|(number, _)| number % 3 * 2 == tick);
        steps.extend(due.map(|(number, sql)| Step::CreateView {
            statement: query(format!("q{number}"), sql),
            materialized: true,
            is_with_next: false,
        }));
        now.0 += gap;
        let batches = [("e", Op::Upsert, 600), ("k", Op::Upsert, 150), ("k", Op::Delete, 20), ("w", Op::Upsert, 150)];
        let batch = |(table, op, rows): (&str, Op, usize)| {
            // Every other row comes twice.
            let rows = (0..rows).flat_map(|number| vec![random_row(dice, now); 1 + number % 2]).collect();
            Batch { table: table.into(), op, rows }
        };
        // At every third tick rows only expire.
        steps.push(Step::Tick(now, batches.into_iter().filter(|_| tick % 3 != 2).map(batch).collect()));
        if tick + 1 < GAPS.len() {
            let ids = (0..60).map(|_| dice.roll(IDS)).join(", ");
            let sql = format!("SELECT id, g, v FROM e WHERE id IN ({ids})");
            steps.push(Step::LookUp(query(format!("{LOOKUP_PREFIX}{tick}"), &sql)));
        }
    }
    steps
}

fn random_row(dice: &Dice, now: CommitTime) -> Vec<Option<String>> {
    let offset_ms = if dice.percent(80) { dice.within(-300..=0) } else { dice.within(-9000..=15_000) };
    let mut at = Vec::new();
    text::print_rfc3339((now.0 as i64 + offset_ms) * 1000 + dice.pick(&[0, 0, 1, -1, 400]), &mut at);
    let numbers = [dice.roll(IDS), dice.roll(6), dice.roll(IDS)].map(|number| number.to_string());
    numbers.into_iter().chain([String::from_utf8(at).expect("a timestamp is ASCII")]).map(Some).collect()
}

pub(crate) fn table(name: &str, key_width: usize, retention_seconds: Option<u64>) -> Step {
    let key = if key_width > 0 { ", PRIMARY KEY (id)" } else { "" };
    let retention = retention_seconds.map(|seconds| format!(", retention = '{seconds} seconds'")).unwrap_or_default();
    Step::CreateTable(TableDefinition {
        name: name.into(),
        columns: format!("id int NOT NULL, g int NOT NULL, v int NOT NULL, at timestamptz NOT NULL{key}"),
        options: format!("append_only = {}, partition_by = 'id', event_time = 'at'{retention}", key_width == 0),
        key_width,
        indexed: Vec::new(),
        retention: retention_seconds.map(|seconds| (3, seconds)),
    })
}

pub(crate) fn query(name: String, sql: &str) -> OracleQuery {
    OracleQuery { name, sql: sql.into(), in_postgres: sql.into(), kinds: Vec::new(), comparison: Comparison::Rows }
}
