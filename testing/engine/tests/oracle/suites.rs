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
    check(&tpch(0.01));
}

#[test]
fn nexmark_stays_right_under_inserts_and_deletes() {
    check(&nexmark(10_000, 100));
}

fn check(suite: &Suite) {
    hush_timely();
    let postgres = Postgres::start();
    let mut client = postgres.new_database();
    // With no statistics, PostgreSQL takes every table for tiny.
    client.batch_execute("SET enable_nestloop = off").expect("PostgreSQL has that setting");
    let script = script(suite);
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

fn script(suite: &Suite) -> Vec<Step> {
    let dice = Dice::new(SEED);
    let mut steps = suite.tables.iter().map(create_table).chain(suite.queries.iter().map(create_view)).collect_vec();
    let mut present = suite.tables.iter().map(|table| vec![false; table.rows.len()]).collect_vec();
    for (round, chance) in (1..).zip(ROUNDS) {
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
