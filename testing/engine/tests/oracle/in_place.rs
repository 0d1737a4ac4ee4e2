//! Joins that read an arranged node in place, with every combination of a kind of join, a right side and a filter.
//!
//! Random queries rarely join two sides that are both unique on the key, so these are listed.

use deltaflow_model::{CommitTime, Op};
use deltaflow_scalar::text;
use deltaflow_tests::dice::Dice;
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::rig::Batch;
use itertools::{Itertools, iproduct};

use crate::expiry::query;
use crate::generate::{Kind, START};
use crate::script::{Comparison, OracleQuery, Step, TableDefinition};
use crate::{expected, hold_engines_to, hush_timely};

/// The number of different ids.
const IDS: usize = 60;
/// The milliseconds before each tick.
const GAPS: [u64; 8] = [700, 1, 1500, 900, 2500, 1300, 7000, 60_000];

/// Sides with one row for an `id`. That of the last may be null.
const SIDES: [&str; 4] = [
    "b",
    "(SELECT DISTINCT ON (id) * FROM e ORDER BY id, at DESC, g, v)",
    "(SELECT id, count(*)::int AS g, sum(v)::int AS v FROM e GROUP BY id)",
    "(SELECT v AS id, count(*)::int AS g, sum(id)::int AS v FROM e GROUP BY v)",
];
/// Filters on the right side. The last is true of a row of nulls.
const RIGHT_FILTERS: [&str; 3] = ["true", "r.v > 20", "coalesce(r.v, 0) < 30"];
/// Filters on the left side.
const LEFT_FILTERS: [&str; 3] = ["true", "a.v < 40", "a.at + interval '1 second' < now()"];

/// `d` is a small table. The first three store the unfiltered joins that the next ones then share.
const WITH_DIMENSION: [&str; 8] = [
    "SELECT a.id, a.g, a.v, a.at > 'epoch' AS x, d.v AS w FROM a JOIN d ON d.id = a.g",
    "SELECT e.id, e.g, e.v, e.at < a.at AS x, a.v AS w FROM e JOIN a USING (id)",
    "SELECT a.id, b.g, a.v, a.at < b.at AS x, b.v AS w FROM a JOIN b ON a.v = b.id",
    "SELECT a.id, d.v FROM a JOIN d ON d.id = a.g WHERE a.at < now()",
    "SELECT e.id, a.v FROM e JOIN a USING (id) WHERE e.at + interval '1 second' < now()",
    "SELECT a.id, b.v FROM a JOIN b ON a.v = b.id WHERE a.at < now()",
    "SELECT b.g, count(*), sum(a.v) FROM a JOIN b USING (id) JOIN d ON d.id = a.g GROUP BY 1",
    "SELECT a.id, a.v FROM a JOIN b USING (id) JOIN d ON d.id = a.g WHERE b.g = 1 ORDER BY 2, 1 LIMIT 4",
];

/// The first two partition `e` by a column with nulls. The others group it by that column, or look such groups up.
const BESIDE_JOINS: [&str; 13] = [
    "SELECT e.id, e.g, e.v, e.at < a.at AS x, a.g AS w FROM e JOIN a ON a.id = e.v",
    "SELECT e.id, e.g, e.v, e.at < b.at AS x, b.g AS w FROM e JOIN b ON b.id = e.v",
    "SELECT v, count(*), min(id), max(g), count(DISTINCT g) AS kinds FROM e GROUP BY v",
    "SELECT DISTINCT g, v FROM e WHERE id > 9",
    "SELECT v, sum(6 / (id - 7)) FROM e WHERE g = 1 GROUP BY v",
    "SELECT id, (SELECT count(*) FROM e WHERE e.v = a.v AND e.g > 0) FROM a",
    "SELECT id FROM a WHERE (SELECT max(e.id) FROM e WHERE e.v = a.v) > 30",
    "SELECT id, (SELECT sum(b.g) FROM b WHERE b.v = a.v) FROM a",
    "SELECT id, n FROM a FULL JOIN (SELECT v, count(*) AS n FROM b GROUP BY v) r USING (v)",
    "SELECT id, n FROM a JOIN (SELECT v, count(*) AS n FROM b GROUP BY v) r ON r.v IS NOT DISTINCT FROM a.v",
    "SELECT id FROM a WHERE v NOT IN (SELECT v FROM e WHERE id = 3)",
    "SELECT g, count(*) FROM e WHERE v NOT IN (SELECT v FROM a WHERE id < 4 AND v IS NOT NULL) GROUP BY g",
    "SELECT id FROM a WHERE v NOT IN (SELECT id FROM e WHERE v = 3)",
];

/// Only a row that the join and the clock let through may fail.
const FALLIBLE: [&str; 3] = [
    "SELECT id, 6 / (v - 7) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.id = a.id AND b.v > 5)",
    "SELECT id, 6 / (v - 7) FROM a WHERE at < now() AND NOT EXISTS (SELECT FROM b WHERE b.id = a.id)",
    "SELECT a.id, 6 / (b.v - 7) FROM a LEFT JOIN b ON b.id = a.id AND b.v <> 7",
];

#[test]
fn joins_that_read_their_sides_in_place_stay_right() {
    hold_queries_to_postgres(&queries(), 0);
}

#[test]
fn groupings_beside_joins_stay_right() {
    let named = |(number, sql): (usize, &str)| {
        let comparison = if sql.contains('/') { Comparison::MayFail } else { Comparison::Rows };
        OracleQuery { comparison, ..query(format!("q{number}"), sql) }
    };
    hold_queries_to_postgres(&BESIDE_JOINS.into_iter().enumerate().map(named).collect_vec(), 0);
}

/// Checks views of these `queries` over the tables `a`, `b`, `d` and `e`. So many percent of the rows have one of two ids.
pub(crate) fn hold_queries_to_postgres(queries: &[OracleQuery], hot_percent: usize) {
    hush_timely();
    let postgres = Postgres::start();
    let script = script(&Dice::new(0), queries, hot_percent);
    let mut expected = expected::from_postgres(&mut postgres.new_database(), &script).expect("there is no time limit");
    assert_eq!(expected.script.len(), script.len(), "PostgreSQL takes every statement");
    for step in &mut expected.script {
        let Step::CreateView { statement, .. } = step else { continue };
        let mut rows = expected.answers[&statement.name].values().flatten().flatten();
        let row = rows.next().unwrap_or_else(|| panic!("{} never has rows, which proves little", statement.sql));
        statement.kinds = vec![Kind::Text; row.len()];
    }
    // Each seed has other sizes, statistics, slices and crashes.
    std::thread::scope(|scope| {
        for seed in 0..4 {
            let expected = &expected;
            scope.spawn(move || hold_engines_to(expected, seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
        }
    });
}

fn queries() -> Vec<OracleQuery> {
    let joins = iproduct!(SIDES, RIGHT_FILTERS, LEFT_FILTERS).flat_map(|(side, right, left)| {
        let on = format!("r.id = a.id AND {right}");
        [
            format!("SELECT a.id, r.v FROM a JOIN {side} r ON {on} WHERE {left}"),
            format!("SELECT a.id, r.v, coalesce(r.g, -1) AS g FROM a LEFT JOIN {side} r ON {on} WHERE {left}"),
            format!("SELECT a.id, a.v FROM a WHERE {left} AND EXISTS (SELECT FROM {side} r WHERE {on})"),
            format!("SELECT a.id, a.v FROM a WHERE {left} AND NOT EXISTS (SELECT FROM {side} r WHERE {on})"),
        ]
    });
    let exact = WITH_DIMENSION.map(String::from).into_iter().chain(joins).map(|sql| (sql, Comparison::Rows));
    let all = exact.chain(FALLIBLE.map(|sql| (sql.into(), Comparison::MayFail))).enumerate();
    all.map(|(number, (sql, comparison))| OracleQuery { comparison, ..query(format!("q{number}"), &sql) }).collect()
}

fn script(dice: &Dice, queries: &[OracleQuery], hot_percent: usize) -> Vec<Step> {
    let mut steps = vec![
        table("a", 1, "append_only = false", None),
        table("b", 1, "append_only = false", Some(8)),
        table("d", 1, "replicated = true", None),
        table("e", 0, "append_only = true, partition_by = 'id'", Some(3)),
    ];
    let mut now = START;
    for (tick, gap) in GAPS.into_iter().enumerate() {
        // A third of the views are there from the start, and the others are backfilled, a third at a time.
        let due = queries.iter().enumerate().filter(|(number, _)| number / 3 % 3 == tick);
        steps.extend(due.map(|(_, statement)| Step::CreateView {
            statement: statement.clone(),
            materialized: true,
            is_with_next: true,
        }));
        now.0 += gap;
        let batches = [
            ("a", Op::Upsert, 30, IDS),
            ("a", Op::Delete, 8, IDS),
            ("b", Op::Upsert, 30, IDS),
            ("b", Op::Delete, 8, IDS),
            ("d", Op::Upsert, 4, 4),
            ("d", Op::Delete, 1, 4),
            ("e", Op::Upsert, 40, IDS),
        ];
        let batch = |(table, op, rows, ids): (&str, Op, usize, usize)| {
            let ids = |number: usize| if 100 * number < hot_percent * rows { 2 } else { ids };
            // Every other row comes twice.
            let rows = (0..rows).flat_map(|number| vec![random_row(dice, ids(number), now); 1 + number % 2]).collect();
            Batch { table: table.into(), op, rows }
        };
        steps.push(Step::Tick(now, batches.into_iter().map(batch).collect_vec()));
    }
    steps
}

fn random_row(dice: &Dice, ids: usize, now: CommitTime) -> Vec<Option<String>> {
    let mut at = Vec::new();
    text::print_rfc3339((now.0 as i64 + dice.within(-2000..=2000)) * 1000, &mut at);
    let [id, g, v] = [ids, 4, IDS].map(|values| dice.roll(values).to_string());
    vec![Some(id), Some(g), dice.percent(85).then_some(v), String::from_utf8(at).ok()]
}

pub(crate) fn table(name: &str, key_width: usize, options: &str, retention_seconds: Option<u64>) -> Step {
    let key = if key_width > 0 { ", PRIMARY KEY (id)" } else { "" };
    let expiry = retention_seconds.map(|seconds| format!(", event_time = 'at', retention = '{seconds} seconds'"));
    Step::CreateTable(TableDefinition {
        name: name.into(),
        columns: format!("id int NOT NULL, g int NOT NULL, v int, at timestamptz NOT NULL{key}"),
        options: format!("{options}{}", expiry.unwrap_or_default()),
        key_width,
        indexed: Vec::new(),
        retention: retention_seconds.map(|seconds| (3, seconds)),
    })
}
