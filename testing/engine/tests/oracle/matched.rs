//! Joins that store only the rows without a match, as keys come and go, and self-joins that read their common side in place.
//!
//! Keys leave the table `d` seldom, and `c` at every tick, so that the joins with `c` come to store all their rows.

use deltaflow_model::Op;
use deltaflow_model::work::Work;
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::rig::{Batch, RandomSlices, Rig, Size};
use itertools::{Itertools, iproduct};

use crate::generate::START;
use crate::in_place::table;
use crate::script::Step;
use crate::swept::{expected, random_row, view};
use crate::{actual, check, hold_engines_to, hush_timely};

const IDS: usize = 500;
const TICKS: usize = 16;

/// Each `$` is a small table. The last three read a column of it, filter it, and join rows that cannot be swept.
const QUERIES: [&str; 11] = [
    "SELECT a.id, a.v, $.id AS found FROM a JOIN $ ON $.id = a.v",
    "SELECT id, at FROM a WHERE g = 1 AND v / 2 IN (SELECT id FROM $)",
    "SELECT l.id, b.g FROM (SELECT DISTINCT ON (id) * FROM e ORDER BY id, at DESC, g, v) l JOIN b USING (id) JOIN $ ON $.id = b.v",
    "SELECT l.id FROM (SELECT DISTINCT ON (v, g) * FROM e ORDER BY v, g, at DESC, id) l JOIN $ ON $.id = l.v",
    "SELECT a.id FROM a JOIN $ ON $.id = a.v ORDER BY a.id DESC LIMIT 5",
    "SELECT b.id FROM b JOIN $ ON $.id = b.v WHERE b.at + interval '2 seconds' < now()",
    "SELECT a.id FROM a JOIN $ ON $.id = a.v JOIN d other ON other.id = a.g",
    "SELECT a.id, 60 / (a.v - 11) FROM a JOIN $ ON $.id = a.v",
    "SELECT a.id, $.g FROM a JOIN $ ON $.id = a.v",
    "SELECT a.id FROM a JOIN $ ON $.id = a.v AND $.g < 2",
    "SELECT e.id FROM e JOIN $ ON $.id = e.v",
];

#[test]
fn joins_that_store_only_the_rows_without_a_match_stay_right() {
    hush_timely();
    let postgres = Postgres::start();
    for seed in seeds(0..1) {
        let expected = &expected(&postgres, &script(&Dice::new(seed)));
        // A budget of a megabyte makes pieces of 16 rows. The runs that have faults crash, lag and change their numbers of workers.
        let size = |threads, scramble_seed| Size {
            processes: 1,
            threads,
            memory_bytes: 1 << 20,
            scramble_seed,
            key_table_seed: Some(seed),
        };
        let runs = [
            (vec![vec![size(2, Some(seed))]], 0, false),
            (vec![vec![size(3, Some(seed))]], 0, true),
            (vec![vec![size(1, None), size(2, None)], vec![size(2, None)], vec![size(1, None)]], 1, true),
        ];
        std::thread::scope(|scope| {
            for (shards, root_shards, has_faults) in runs {
                scope.spawn(move || {
                    let dice = Dice::new(!seed);
                    let mut rig = Rig::layered(&shards, root_shards, Dice::new(seed), START);
                    rig.slices = has_faults.then(|| RandomSlices::new(Dice::new(seed)));
                    // A join sweeps for the first keys that go, and then stores its rows, unless it has very few.
                    let have_swept = |rig: &mut Rig| {
                        let nodes = rig.stats().into_iter().flat_map(|worker| worker.nodes);
                        let late = nodes.map(|it| (it.node, it.work[Work::LateSweeps])).filter(|it| it.1 > 0);
                        let late = late.into_grouping_map().max();
                        let is_as_planned =
                            late.len() >= 10 && late.values().filter(|&&sweeps| sweeps > 2).count() <= 2;
                        assert!(has_faults || is_as_planned, "ticks waited for these sweeps: {late:?}");
                    };
                    for record in
                        actual::from_engine_then(&expected.script, rig, has_faults.then_some(&dice), have_swept)
                    {
                        check::against_postgres(&record, &expected.answers[&record.statement.name]);
                    }
                });
            }
        });
    }
}

/// The rig's statistics say for most seeds that one value of `g` is common.
#[test]
fn self_joins_stay_right_whichever_side_is_said_to_be_common() {
    hush_timely();
    let postgres = Postgres::start();
    for seed in seeds(1..3) {
        let dice = Dice::new(seed);
        let mut steps = vec![table("e", 0, "append_only = true, partition_by = 'id'", Some(6))];
        let mut now = START;
        for (number, [this, that]) in
            [[0, 1], [1, 2], [2, 0], [1, 0], [2, 1], [0, 2]].into_iter().cycle().take(18).enumerate()
        {
            let kind = ["", "LEFT", ""][number / 6];
            let later = ["AND y.at > x.at", "", "AND y.v <> x.v"][number / 6];
            let on = format!("x.id = y.id AND y.g = {that} {later}");
            steps.push(view((number, format!("SELECT x.id, y.v FROM e x {kind} JOIN e y ON {on} WHERE x.g = {this}"))));
            now.0 += 700;
            let rows = (0..20).map(|_| random_row(&dice, dice.roll(25), now)).collect();
            steps.push(Step::Tick(now, vec![Batch { table: "e".into(), op: Op::Upsert, rows }]));
        }
        hold_engines_to(&expected(&postgres, &steps), seed).unwrap();
    }
}

fn script(dice: &Dice) -> Vec<Step> {
    let mut steps = vec![
        table("a", 1, "append_only = false", None),
        table("b", 1, "append_only = false", Some(30)),
        table("c", 1, "replicated = true", None),
        table("d", 1, "replicated = true", None),
        table("e", 0, "append_only = true, partition_by = 'id'", Some(20)),
    ];
    let queries = iproduct!(["c", "d"], QUERIES).map(|(small, sql)| sql.replace('$', small)).collect_vec();
    let mut now = START;
    for tick in 0..TICKS {
        // Half of the views are there from the start, and the others are backfilled.
        steps.extend(queries.iter().cloned().enumerate().filter(|(number, _)| number % 2 * 2 == tick).map(view));
        now.0 += dice.pick(&[1, 2, 900, 5000]);
        // No small table ever has the key 11.
        let row = |id| {
            let mut row = random_row(dice, id, now);
            row[2] = dice.percent(95).then(|| dice.roll(12).to_string());
            row
        };
        let batch = |table: &str, op, ids: Vec<usize>| Batch {
            table: table.into(),
            op,
            rows: ids.into_iter().map(row).collect(),
        };
        let some = |count, among| (0..count).map(|_| dice.roll(among)).collect_vec();
        let count = if tick % 6 == 0 { 2 * IDS } else { 20 };
        let mut batches = vec![
            batch("a", Op::Upsert, some(count, IDS)),
            batch("b", Op::Upsert, some(count, IDS)),
            batch("e", Op::Upsert, some(count, IDS)),
            batch("a", Op::Delete, some(10, IDS)),
            batch("c", Op::Upsert, some(if tick == 0 { 20 } else { 3 }, 11)),
            batch("d", Op::Upsert, some(if tick == 0 { 9 } else { 1 }, 11)),
            batch("c", Op::Delete, some(3, 11)),
        ];
        batches.extend((tick % 6 == 4).then(|| batch("d", Op::Delete, some(5, 11))));
        steps.push(Step::Tick(now, batches));
    }
    steps
}
