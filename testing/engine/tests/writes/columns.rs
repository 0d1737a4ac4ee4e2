//! Compares tables that gain columns, on shards that crash and rescale, with tables that had those columns from the
//! start.

use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::rig::{Batch, Rig, Size};
use itertools::Itertools;

const COLUMNS: [&str; 5] = ["k int", "at timestamptz", "a int", "b text", "c int"];
const FIRST_WIDTH: usize = 2;

#[test]
fn views_of_every_age_cannot_tell_when_a_column_was_added() {
    for seed in seeds(0..60) {
        println!("seed {seed}");
        play(&Dice::new(seed), seed);
    }
}

#[test]
fn versions_that_no_view_reads_are_freed() {
    let nodes_after = |alterations: u64| {
        let mut rig = Rig::start(Size::one_process(2), CommitTime(1));
        rig.define("CREATE TABLE t (k int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").unwrap();
        for column in 0..alterations {
            let rows = vec![std::iter::once(Some(column.to_string())).chain((0..column).map(|_| None)).collect()];
            rig.tick(CommitTime(2 + column), &[Batch { table: "t".into(), op: Op::Upsert, rows }]);
            rig.define(&format!("ALTER TABLE t ADD c{column} int")).unwrap();
        }
        rig.stats().iter().map(|worker| worker.nodes.len()).sum::<usize>()
    };
    assert_eq!(nodes_after(10), nodes_after(1));
}

fn play(dice: &Dice, seed: u64) {
    let size = || Size { key_table_seed: Some(dice.seed()), ..Size::one_process(1 + dice.roll(3)) };
    let shards = dice.several(1..=3, || vec![size()]);
    let mut altered = Rig::layered(&shards, dice.roll(2).min(shards.len() - 1), Dice::new(seed), CommitTime(1));
    let mut plain = Rig::start(Size::one_process(1), CommitTime(1));

    let key = dice.pick(&["", ", PRIMARY KEY (k)"]);
    let append_only = dice.percent(30);
    let options = dice.pick(&["", ", event_time = 'at', retention = '5 seconds'", ", replicated = true"]);
    for (rig, width) in [(&mut altered, FIRST_WIDTH), (&mut plain, COLUMNS.len())] {
        let columns = COLUMNS[..width].join(", ");
        rig.define(&format!("CREATE TABLE t ({columns}{key}) WITH (append_only = {append_only}{options})")).unwrap();
    }

    let mut width = FIRST_WIDTH;
    for second in 1..=24 {
        let batches = dice.several(0..=2, || batch(dice, second, width, append_only));
        let padded = batches.iter().cloned().update(|it| it.rows.iter_mut().for_each(|row| row.resize(5, None)));
        plain.tick(CommitTime(1000 * second), &padded.collect_vec());
        altered.tick(CommitTime(1000 * second), &batches);

        let mut alteration = String::new();
        if width < COLUMNS.len() && dice.percent(20) {
            alteration = format!("ALTER TABLE t ADD {};", COLUMNS[width]);
            width += 1;
        }
        let definition = match dice.roll(6) {
            0 | 1 => format!("CREATE MATERIALIZED VIEW v{second} AS {}", query(dice, width)),
            2 => format!("DROP MATERIALIZED VIEW IF EXISTS v{}, v{}", dice.roll(24), dice.roll(12)),
            _ => String::new(),
        };
        plain.define(&definition).unwrap();
        altered.define(&(alteration + &definition)).unwrap();
        match (dice.roll(6), dice.roll(altered.replicas())) {
            (0 | 1, replica) => altered.checkpoint(replica),
            (2, replica) => altered.crash(replica, dice.percent(50).then(size)),
            _ => {}
        }
    }
    let views = plain.catalog().materialized_views().cloned().collect_vec();
    let expected = plain.settle();
    let actual = altered.settle();
    views.iter().for_each(|view| assert_eq!(actual[&view.id], expected[&view.id], "{}", view.sql));
}

/// Deletes often miss, by just a column that some views don't have.
fn batch(dice: &Dice, second: u64, width: usize, append_only: bool) -> Batch {
    let row = || {
        let at = format!("1970-01-01 00:00:{:02}", second / 4 * 4);
        let added = (FIRST_WIDTH..width).map(|_| dice.percent(50).then(|| "1".into()));
        [Some(dice.roll(4).to_string()), Some(at)].into_iter().chain(added).collect()
    };
    let op = if !append_only && dice.percent(40) { Op::Delete } else { Op::Upsert };
    Batch { table: "t".into(), op, rows: dice.several(1..=6, row) }
}

fn query(dice: &Dice, width: usize) -> String {
    let names = COLUMNS[..width].iter().filter_map(|column| column.split(' ').next()).collect_vec();
    match (dice.roll(3), names[width - 1]) {
        (0, _) => format!("SELECT {} FROM t", names.join(", ")),
        (1, last) => format!("SELECT {last}, count(*) FROM t GROUP BY 1"),
        (_, last) => format!("SELECT x.k, y.{last} FROM t x JOIN t y ON x.k + 1 = y.k"),
    }
}
