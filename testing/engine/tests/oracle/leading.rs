//! Windows that are given only their first rows, and hopping windows that go by panes, over rows with many ties and nulls.
//!
//! Each list ends with queries that just miss a rule's conditions. `pairs.rs` shows that the others take the rules.

use deltaflow_model::Op;
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::rig::Batch;

use crate::generate::START;
use crate::in_place::table;
use crate::script::Step;
use crate::swept::{expected, random_row, view};
use crate::{hold_engines_to, hush_timely};

/// Each `$` is a table. PostgreSQL is told at each `~` to break ties as the engine does, by all the columns.
const WINDOWS: [&str; 32] = [
    "SELECT DISTINCT g, first_value(id) OVER (PARTITION BY g ORDER BY v DESC~) FROM $",
    "SELECT DISTINCT v / 2, first_value(at) OVER (PARTITION BY v / 2 ORDER BY g~) FROM $",
    "SELECT DISTINCT g, first_value(id) OVER w, last_value(at) OVER w FROM $ \
     WINDOW w AS (PARTITION BY g ORDER BY v~ ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
    "SELECT DISTINCT last_value(id) OVER (ORDER BY v DESC NULLS LAST~ ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM $",
    "SELECT g, max(x) FROM (SELECT g, first_value(id) OVER (PARTITION BY g ORDER BY v~) AS x FROM $) r WHERE x > g GROUP BY g",
    "SELECT id, x FROM (SELECT id, row_number() OVER w AS n, lead(id) OVER w AS x FROM $ WINDOW w AS (PARTITION BY g ORDER BY v DESC~)) r WHERE n = 1",
    "SELECT id, x, y FROM (SELECT id, row_number() OVER w AS n, lead(at, 3, 'epoch') OVER w AS x, lag(id) OVER w AS y FROM $ \
     WINDOW w AS (ORDER BY v~)) r WHERE n - 1 < 3",
    "SELECT id, x FROM (SELECT id, rank() OVER w AS n, sum(id) OVER w AS x FROM $ WINDOW w AS (PARTITION BY g ORDER BY v)) r WHERE n <= 3",
    "SELECT id, x FROM (SELECT id, dense_rank() OVER w AS n, count(*) OVER (w GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS x FROM $ \
     WINDOW w AS (PARTITION BY g ORDER BY v)) r WHERE n = 2",
    "SELECT v, x FROM (SELECT v, row_number() OVER w AS n, sum(id) OVER w AS x FROM $ WINDOW w AS (PARTITION BY g ORDER BY v)) r WHERE n < 3",
    "SELECT v, x FROM (SELECT v, rank() OVER w AS n, lead(v) OVER w AS x FROM $ WINDOW w AS (PARTITION BY g ORDER BY v)) r WHERE n = 1",
    "SELECT id, x FROM (SELECT id, row_number() OVER w AS n, nth_value(id, 3) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS x \
     FROM $ WINDOW w AS (PARTITION BY g ORDER BY v~)) r WHERE n = 1",
    "SELECT id, row_number() OVER (ORDER BY v DESC~) FROM $ ORDER BY v DESC, id DESC, 2 LIMIT 4",
    "SELECT id, rank() OVER (PARTITION BY g ORDER BY v, at) FROM $ ORDER BY v, id, 2 LIMIT 5 OFFSET 2",
    "SELECT id, lead(id, 2) OVER (ORDER BY v~), lag(at) OVER (ORDER BY v~) FROM $ ORDER BY v FETCH FIRST 3 ROWS WITH TIES",
    "SELECT id, sum(id) OVER (ORDER BY v DESC) FROM $ ORDER BY v DESC, 2, 1 LIMIT 6",
    "SELECT DISTINCT ON (g) id, lead(id) OVER (PARTITION BY g ORDER BY v~) FROM $ ORDER BY g, v, id DESC, 2",
    "SELECT row_number() OVER w AS n, lead(id) OVER w FROM $ WINDOW w AS (ORDER BY v~) ORDER BY n LIMIT 3",
    "SELECT DISTINCT v, first_value(id) OVER (PARTITION BY g ORDER BY v~) FROM $",
    "SELECT DISTINCT g, last_value(v) OVER (PARTITION BY g ORDER BY v) FROM $",
    "SELECT DISTINCT g, nth_value(id, 2) OVER (PARTITION BY g ORDER BY v~ ROWS UNBOUNDED PRECEDING) FROM $",
    "SELECT DISTINCT g, first_value(id) OVER (PARTITION BY g ORDER BY v~ ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM $",
    "SELECT DISTINCT g, first_value(id) OVER (PARTITION BY g ORDER BY v~ ROWS 2 PRECEDING) FROM $",
    "SELECT DISTINCT g, x FROM (SELECT g, id, first_value(v) OVER (PARTITION BY g ORDER BY v) AS x FROM $) r WHERE id > 30",
    "SELECT g, count(x) FROM (SELECT g, first_value(id) OVER (PARTITION BY g ORDER BY v) AS x FROM $) r GROUP BY g",
    "SELECT id, x FROM (SELECT id, rank() OVER w AS n, sum(id) OVER (w RANGE BETWEEN CURRENT ROW AND 2 FOLLOWING) AS x FROM $ \
     WINDOW w AS (PARTITION BY g ORDER BY v)) r WHERE n = 1",
    "SELECT id, x FROM (SELECT id, rank() OVER w AS n, count(*) OVER w AS x FROM $ WINDOW w AS (PARTITION BY g ORDER BY v)) r WHERE x <= 9 OR n = 1",
    "SELECT id, rank() OVER (ORDER BY v) FROM $ ORDER BY v DESC, id LIMIT 4",
    "SELECT id, rank() OVER (ORDER BY v NULLS FIRST) FROM $ ORDER BY v, id LIMIT 4",
    "SELECT id, lead(id) OVER (PARTITION BY g ORDER BY at~) FROM $ ORDER BY at, id, 2 LIMIT 2",
    "SELECT DISTINCT ON (g) id, rank() OVER (ORDER BY v) FROM $ ORDER BY g, v, id",
    "SELECT id FROM (SELECT id, lag(v::numeric) OVER (ORDER BY v~) AS x FROM $) r WHERE x < 2.5",
];

/// Each `@` is the hopping windows of a table.
const HOPS: [&str; 15] = [
    "SELECT d.g, window_start, count(*), max(h.v) FROM @ JOIN d ON d.id = h.v GROUP BY 1, 2",
    "SELECT window_end, sum(d.v + h.id) FROM d JOIN @ ON d.g = h.g AND d.id <> h.v GROUP BY 1",
    "SELECT d.v, window_start, count(d.id) FROM @ LEFT JOIN d ON d.id = h.id AND h.v > 1 WHERE window_end > now() GROUP BY 1, 2",
    "SELECT window_start, count(*) FROM @ WHERE NOT EXISTS (SELECT FROM d WHERE d.id = h.v) AND h.at > window_start + '1 s' GROUP BY 1",
    "SELECT x.g, window_start, count(DISTINCT h.id) FROM d x, @, d y WHERE x.id = h.v AND y.id = h.g GROUP BY 1, 2",
    "SELECT v, window_start, count(*) AS n, count(DISTINCT id) FROM @ GROUP BY 1, 2",
    "SELECT window_end, count(DISTINCT v) FILTER (WHERE g = 1) AS n, min(v), count(DISTINCT g) FROM @ GROUP BY 1 HAVING count(*) > 2",
    "SELECT d.g, window_start, count(DISTINCT h.g) AS n, count(DISTINCT h.id) FROM @ JOIN d ON d.id = h.v GROUP BY 1, 2",
    "SELECT window_start, count(*) FROM @ JOIN d ON d.at >= window_start AND d.at < window_end GROUP BY 1",
    "SELECT window_start, count(d.id) FROM @ LEFT JOIN d ON d.g = h.g AND d.at < window_start GROUP BY 1",
    "SELECT window_start, count(*) FROM @ RIGHT JOIN d ON d.id = h.id GROUP BY 1",
    "SELECT window_start, sum(DISTINCT v), count(DISTINCT id) FROM @ GROUP BY 1",
    "SELECT g, count(*) AS n, count(DISTINCT v) FROM @ GROUP BY 1",
    "SELECT window_start, date_bin('2 s', at, 'epoch'), count(DISTINCT g) FROM @ GROUP BY 1, 2",
    "SELECT window_start, count(DISTINCT g) FROM @ WHERE date_bin('2 s', at, 'epoch') > window_start GROUP BY 1",
];
const HOP: [&str; 2] = [
    "HOP($, at, '2 s', '8 s') h",
    "(SELECT t.*, window_start, window_start + '8 s' AS window_end \
     FROM $ t, generate_series(0, 3) n, date_bin('2 s', at - n * interval '2 s', 'epoch') window_start) h",
];

#[test]
fn windows_that_are_given_only_their_first_rows_stay_right() {
    check(&WINDOWS);
}

#[test]
fn hopping_windows_that_are_restated_for_panes_stay_right() {
    check(&HOPS);
}

fn check(queries: &[&str]) {
    hush_timely();
    let postgres = Postgres::start();
    for seed in seeds(0..2) {
        let dice = Dice::new(seed);
        let mut steps = vec![
            table("a", 1, "append_only = false", None),
            table("e", 0, "append_only = true", Some(9)),
            table("d", 1, dice.pick(&["replicated = true", "replicated = false"]), None),
        ];
        for (number, sql) in queries.iter().enumerate() {
            let source = ["a", "e"][(number + seed as usize) % 2];
            let [own, in_postgres] = [("", HOP[0]), (", id, g, v, at", HOP[1])]
                .map(|(ties, hop)| sql.replace('~', ties).replace('@', hop).replace('$', source));
            let mut step = view((number, own));
            if let Step::CreateView { statement, .. } = &mut step {
                statement.in_postgres = in_postgres;
            }
            steps.push(step);
        }
        let mut now = START;
        for _ in 0..10 {
            now.0 += dice.pick(&[1, 700, 3000]);
            let batch = |table: &str, op, count, ids| {
                let row = |_| {
                    let mut row = random_row(&dice, dice.roll(ids), now);
                    row[2] = dice.percent(85).then(|| dice.roll(7).to_string());
                    row
                };
                Batch { table: table.into(), op, rows: (0..count).map(row).collect() }
            };
            let writes =
                [("a", 14, 40), ("e", 12, 40), ("d", 3, 8)].map(|(it, count, ids)| batch(it, Op::Upsert, count, ids));
            let deletes = [batch("a", Op::Delete, 12, 40), batch("d", Op::Delete, 1, 8)];
            steps.push(Step::Tick(now, deletes.into_iter().chain(writes).collect()));
        }
        hold_engines_to(&expected(&postgres, &steps), seed).unwrap();
    }
}
