//! TPC-H's and Nexmark's queries stand as views, all at once, while rows of every table come and go at random.

use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::dice::Dice;
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::suites::{Query, Suite, Table, nexmark, tpch};
use itertools::Itertools;

use crate::generate::{Kind, START};
use crate::script::{Comparison, OracleQuery, Step, TableDefinition};
use crate::{expected, hold_engines_to, hush_timely};

/// After each round, each row has this chance in a hundred of being there, whether or not it was before.
const ROUNDS: [usize; 6] = [50, 90, 80, 100, 70, 0];

/// TPC-H's correlated subqueries look rows up by these.
const LOOKED_UP: [&str; 2] = ["l_orderkey", "l_partkey"];

const SEED: u64 = 0;

#[test]
fn tpch_stays_right_under_inserts_and_deletes() {
    check(&tpch(0.01), &ROUNDS);
}

#[test]
fn nexmark_stays_right_under_inserts_and_deletes() {
    check(&nexmark(10_000, 100), &ROUNDS);
}

/// The random scripts have few rows, and percentiles and band joins search only in groups that have many.
#[test]
fn percentiles_and_band_joins_stay_right_in_large_groups() {
    let dice = Dice::new(SEED);
    let number = |below: usize| dice.percent(97).then(|| (dice.roll(below) as i64 - 50).to_string());
    let row = |id: usize| {
        // Half of the rows are in three large groups, and the others in hundreds of small ones.
        let group = if dice.percent(50) { dice.roll(3) } else { dice.roll(400) };
        let length = dice.pick(&[0, 3, 3, 20, 150]);
        let price = format!("{}.{}", dice.roll(300), dice.pick(&["5", "50", "25"]));
        let note = format!("n{}", dice.roll(500));
        vec![
            Some(id.to_string()),
            Some(group.to_string()),
            number(5000),
            number(60),
            Some(length.to_string()),
            Some(price),
            Some(note),
        ]
    };
    let table = |name, rows: usize| {
        let columns = "id int, g int, v int, few int, length int, price numeric, note text";
        Table { name, columns, key_width: 1, rows: (0..rows).map(row).collect() }
    };
    let of_pairs =
        |on: &str| format!("SELECT a.id % 9 AS a, b.id % 5 AS b, count(*) FROM s a JOIN e b ON {on} GROUP BY 1, 2");
    let queries = [
        "SELECT percentile_disc(ARRAY[0, 0.1, 0.5, 0.99, 1]) WITHIN GROUP (ORDER BY v)::text FROM s".into(),
        "SELECT g, percentile_cont(0.25) WITHIN GROUP (ORDER BY v DESC) AS a, percentile_disc(0.7) WITHIN GROUP (ORDER BY few) AS b,
                percentile_disc(0.3) WITHIN GROUP (ORDER BY note) FILTER (WHERE v > 0) AS c FROM s GROUP BY g".into(),
        "SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY v * interval '1 minute') FROM s".into(),
        "SELECT g % 3 AS g, mode() WITHIN GROUP (ORDER BY few DESC) AS a, round(mode() WITHIN GROUP (ORDER BY price), 2) AS b FROM s GROUP BY 1".into(),
        "SELECT id FROM s WHERE v > (SELECT avg(v) FROM e)".into(),
        "SELECT id FROM s a WHERE few <= (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY few) FROM e b WHERE b.g = a.g)".into(),
        "SELECT id FROM s a WHERE NOT EXISTS (SELECT FROM e b WHERE b.g = a.g AND b.v > a.v)".into(),
        "SELECT id FROM s a WHERE EXISTS (SELECT FROM e b WHERE a.v BETWEEN b.v AND b.v + b.length / 3)".into(),
        of_pairs("a.v BETWEEN b.v AND b.v + b.length"),
        of_pairs("a.g = b.g AND b.v > a.v - a.length AND b.v < a.v + 10"),
        of_pairs("a.g = b.g AND a.few < b.few"),
        of_pairs("a.g = b.g AND a.note >= b.note"),
        of_pairs("a.price > b.price AND a.price <= b.price + b.length"),
    ];
    let query = |(number, sql): (usize, String)| Query { name: format!("q{number}"), in_postgres: sql.clone(), sql };
    let queries = queries.into_iter().enumerate().map(query).collect();
    check(&Suite { tables: vec![table("s", 2000), table("e", 600)], queries }, &[50, 99, 98, 100, 99, 30, 0]);
}

fn check(suite: &Suite, rounds: &[usize]) {
    hush_timely();
    let postgres = Postgres::start();
    let mut client = postgres.new_database();
    // With no statistics, PostgreSQL takes every table for tiny.
    client.batch_execute("SET enable_nestloop = off").expect("PostgreSQL has that setting");
    let script = script(suite, rounds);
    let mut expected = expected::from_postgres(&mut client, &script).expect("PostgreSQL has no time limit");
    assert_eq!(expected.script.len(), script.len(), "PostgreSQL takes every statement");
    for step in &mut expected.script {
        let Step::CreateView { statement, .. } = step else { continue };
        let answers = expected.answers[&statement.name].values().flatten();
        assert!(!answers.clone().all_equal(), "{} never changes, which proves little", statement.name);
        // As text, so that even the scale of a numeric must be PostgreSQL's.
        statement.kinds = vec![Kind::Text; answers.flatten().next().expect("it changes").len()];
    }
    hold_engines_to(&expected, SEED).unwrap_or_else(|failure| panic!("{failure}"));
}

fn script(suite: &Suite, rounds: &[usize]) -> Vec<Step> {
    let dice = Dice::new(SEED);
    let mut steps = suite.tables.iter().map(create_table).chain(suite.queries.iter().map(create_view)).collect_vec();
    let mut present = suite.tables.iter().map(|table| vec![false; table.rows.len()]).collect_vec();
    for (round, &chance) in (1..).zip(rounds) {
        let mut batches = Vec::new();
        for (table, is_present) in suite.tables.iter().zip(&mut present) {
            let was_present = std::mem::replace(is_present, table.rows.iter().map(|_| dice.percent(chance)).collect());
            let rows = || was_present.iter().zip(&*is_present);
            batches.push(table.batch(Op::Delete, rows().positions(|(was, is)| *was && !is)));
            batches.push(table.batch(Op::Upsert, rows().positions(|(was, is)| !was && *is)));
        }
        batches.retain(|batch| !batch.rows.is_empty());
        steps.push(Step::Tick(CommitTime(START.0 + 1000 * round), batches));
    }
    steps
}

fn create_table(table: &Table) -> Step {
    Step::CreateTable(TableDefinition {
        name: table.name.into(),
        columns: table.columns.into(),
        options: "append_only = false".into(),
        key_width: table.key_width,
        indexed: LOOKED_UP.into_iter().filter(|column| table.columns.contains(column)).collect(),
        retention: None,
    })
}

fn create_view(Query { name, sql, in_postgres }: &Query) -> Step {
    let name = name.clone();
    let sql = sql.clone();
    let in_postgres = in_postgres.clone();
    let statement = OracleQuery { name, sql, in_postgres, kinds: Vec::new(), comparison: Comparison::Rows };
    Step::CreateView { statement, materialized: true, is_with_next: false }
}
