//! Top-ks and temporal filters that sweep, over tables that are large enough for them to store only some of their rows.
//!
//! The best rows leave a few at a time, all at once, and by expiring. See `docs/internals/sweeps.md`.

use deltaflow_model::work::Work;
use deltaflow_model::{CommitTime, Op};
use deltaflow_scalar::text;
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::rig::{Batch, RandomSlices, Rig, Size};
use itertools::{Itertools, iproduct};

use crate::expected::Expected;
use crate::expiry::query;
use crate::generate::{Kind, START};
use crate::in_place::table;
use crate::script::{Row, Step};
use crate::{actual, check, expected, hold_engines_to, hush_timely};

const IDS: usize = 1200;
/// The milliseconds before each tick. Rows of `e` last for 20 s, and those of `b` for 30.
const GAPS: [u64; 16] = [700, 1, 1, 900, 2, 1300, 1, 1, 3000, 1, 2, 11_000, 1, 4000, 1, 9000];

/// Rows with the columns `id`, `g`, `v` and `at`, by every kind of path that can be swept.
const SOURCES: [&str; 8] = [
    "a",
    "(SELECT DISTINCT ON (id) * FROM e ORDER BY id, at DESC, g, v)",
    "(SELECT id, l.g, b.v, b.at FROM (SELECT DISTINCT ON (id) * FROM e ORDER BY id, at DESC, g, v) l JOIN b USING (id))",
    "(SELECT id, a.g, coalesce(b.v, a.v) AS v, greatest(a.at, b.at) AS at FROM a LEFT JOIN b USING (id))",
    "(SELECT * FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.id = a.id))",
    "(SELECT a.id, d.g, a.v + d.v % 3 AS v, a.at FROM a JOIN d ON d.id = a.g)",
    "(SELECT * FROM a WHERE at < now() + interval '10 seconds' AND v % 5 <> 1)",
    "(SELECT id, g, 6000 / (v + 1) AS v, at FROM b)",
];

/// Each `$` stands for a source.
const QUERIES: [&str; 5] = [
    "SELECT id, v FROM $ ORDER BY v, id LIMIT 3",
    "SELECT g, min(v), max(id) FROM $ GROUP BY g",
    "SELECT DISTINCT ON (g) g, id FROM $ ORDER BY g, v / 100 DESC, id",
    "SELECT g, count(*) FROM $ WHERE at + interval '3 seconds' < now() GROUP BY g",
    "SELECT id, v FROM $ WHERE at + interval '17 seconds' > now() ORDER BY id LIMIT 2",
];

/// Bounds on `now()` that are carried over a join or below a top-k, and some that must not be.
const RECENT: [&str; 9] = [
    "SELECT x.id, y.v FROM w x JOIN w y ON x.g = y.g AND y.at BETWEEN x.at - interval '1 second' AND x.at WHERE ?",
    "SELECT x.id, y.v FROM w x JOIN w y ON x.id = y.id AND x.at < y.at + interval '500 ms' WHERE ?",
    "SELECT x.id, y.v FROM w x JOIN w y ON x.id = y.id AND y.at <= x.at WHERE ?",
    "SELECT x.id, y.v FROM w x JOIN w y ON x.id = y.id AND y.at - interval '300 ms' >= x.at - interval '1 second' WHERE ?",
    "SELECT x.id, y.v FROM w x LEFT JOIN w y ON x.id = y.id AND y.at > x.at WHERE ?",
    "SELECT id, v FROM (SELECT DISTINCT ON (id) * FROM w ORDER BY id, at DESC, g, v) x WHERE ?",
    "SELECT id, v FROM (SELECT DISTINCT ON (v) * FROM w ORDER BY v, at, g, id) x WHERE ?",
    "SELECT id, v FROM (SELECT DISTINCT ON (id, g) * FROM w ORDER BY id, g, at DESC, v) x WHERE ? AND v > 9",
    "SELECT g, v FROM (SELECT *, rank() OVER (PARTITION BY g ORDER BY at DESC) AS n FROM w) x WHERE ? AND n <= 30",
];

#[test]
fn operators_that_sweep_stay_right() {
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
            (vec![vec![size(3, Some(seed))]], 0, false),
            (vec![vec![size(2, None)]], 0, true),
            (vec![vec![size(1, None)], vec![size(2, None)], vec![size(1, None)]], 1, true),
        ];
        std::thread::scope(|scope| {
            for (shards, root_shards, has_faults) in runs {
                scope.spawn(move || {
                    let dice = Dice::new(!seed);
                    let mut rig = Rig::layered(&shards, root_shards, Dice::new(seed), START);
                    rig.slices = has_faults.then(|| RandomSlices::new(Dice::new(seed)));
                    let have_swept = |rig: &mut Rig| {
                        let nodes = Vec::from_iter(rig.stats().into_iter().flat_map(|worker| worker.nodes));
                        let count =
                            |work| nodes.iter().filter(|it| it.work[work] > 0).map(|it| it.node).unique().count();
                        let [swept, late] = [Work::RowsSwept, Work::LateSweeps].map(count);
                        assert!(has_faults || swept >= 15 && late >= 2, "{swept} operators swept, and {late} ran dry");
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

#[test]
fn bounds_that_are_carried_to_other_rows_stay_right() {
    hush_timely();
    let dice = Dice::new(0);
    let mut steps = vec![table("w", 0, "append_only = true", Some(60))];
    let views = RECENT.iter().map(|sql| sql.replace('?', "x.at > now() - interval '2 seconds'"));
    steps.extend(views.enumerate().map(view));
    let mut now = START;
    for gap in GAPS {
        now.0 += gap;
        let rows = (0..30).map(|_| random_row(&dice, dice.roll(40), now)).collect();
        steps.push(Step::Tick(now, vec![Batch { table: "w".into(), op: Op::Upsert, rows }]));
    }
    hold_engines_to(&expected(&Postgres::start(), &steps), 1).unwrap();
}

pub(crate) fn expected(postgres: &Postgres, script: &[Step]) -> Expected {
    let mut expected = expected::from_postgres(&mut postgres.new_database(), script).expect("there is no time limit");
    assert_eq!(expected.script.len(), script.len(), "PostgreSQL takes every statement");
    for step in &mut expected.script {
        let Step::CreateView { statement, .. } = step else { continue };
        let mut rows = expected.answers[&statement.name].values().flatten().flatten();
        statement.kinds = vec![Kind::Text; rows.next().expect("every view has rows at some time").len()];
    }
    expected
}

pub(crate) fn view((number, sql): (usize, String)) -> Step {
    Step::CreateView { statement: query(format!("q{number}"), &sql), materialized: true, is_with_next: true }
}

/// Its `v` is mostly near its `id`, so that the least of both leave together.
pub(crate) fn random_row(dice: &Dice, id: usize, now: CommitTime) -> Row {
    let mut at = Vec::new();
    text::print_rfc3339((now.0 as i64 + dice.within(-2000..=2000)) * 1000, &mut at);
    let v = if dice.percent(90) { id + dice.roll(20) } else { dice.roll(IDS) };
    let [id, g, v] = [id, dice.roll(3), v].map(|value| value.to_string());
    vec![Some(id), Some(g), dice.percent(97).then_some(v), String::from_utf8(at).ok()]
}

fn script(dice: &Dice) -> Vec<Step> {
    let mut steps = vec![
        table("a", 1, "append_only = false", None),
        table("b", 1, "append_only = false", Some(30)),
        table("d", 1, "replicated = true", None),
        table("e", 0, "append_only = true, partition_by = 'id'", Some(20)),
    ];
    let queries =
        iproduct!(SOURCES, QUERIES).map(|(source, sql)| sql.replace('$', &format!("{source} s"))).collect_vec();
    let mut now = START;
    let mut worst_gone = 0;
    for (tick, gap) in GAPS.into_iter().enumerate() {
        // Half of the views are there from the start, and the others are backfilled.
        steps.extend(queries.iter().cloned().enumerate().filter(|(number, _)| number % 2 * 2 == tick).map(view));
        now.0 += gap;
        let row = |id| random_row(dice, id, now);
        let batch = |table: &str, op, ids: Vec<usize>| Batch {
            table: table.into(),
            op,
            rows: ids.into_iter().map(row).collect(),
        };
        let gone = worst_gone..worst_gone + if tick % 5 == 4 { 200 } else { 15 };
        worst_gone = gone.end;
        let some = |count| (0..count).map(|_| worst_gone + dice.roll(IDS)).collect_vec();
        let count = if tick == 0 { 2 * IDS } else { 60 };
        steps.push(Step::Tick(
            now,
            vec![
                batch("a", Op::Upsert, some(count)),
                batch("b", Op::Upsert, some(count / 3)),
                batch("e", Op::Upsert, some(count)),
                batch("a", Op::Delete, gone.clone().collect()),
                batch("b", Op::Delete, gone.collect()),
                batch("d", Op::Upsert, if tick == 0 { vec![0, 1, 2] } else { vec![dice.roll(5)] }),
            ],
        ));
    }
    steps
}
