//! Tests with ticks and states far larger than the oracle's, so that operators process a time in parts, runs merge in
//! the background and pages spill. Each view is compared with the same query, run once on an engine that maintains no
//! views.

use deltaflow_dataflow::Changes;
use deltaflow_model::{Chunk, CommitTime, Op, ViewId};
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::rig::{Batch, Rig, Size};
use itertools::Itertools;

const TABLES: &str = "
    CREATE TABLE events (thing int NOT NULL, kind int, score int, note text, at timestamptz NOT NULL)
        WITH (append_only = true, partition_by = 'thing', event_time = 'at', retention = '9 seconds');
    CREATE TABLE things (thing int PRIMARY KEY, kind int, label text);
    CREATE TABLE tags (thing int, tag int) WITH (append_only = true);
    CREATE TABLE kinds (kind int PRIMARY KEY, region int, name text) WITH (replicated = true)";

#[test]
fn large_views_equal_their_queries() {
    for seed in seeds(0..2) {
        println!("seed {seed}");
        play(&Dice::new(seed), seed, 10..34);
    }
}

/// Each outage is longer than the retention, so the workers expire whole tables, in steps that no view may show.
#[test]
fn large_views_equal_their_queries_after_outages() {
    for seed in seeds(0..2) {
        println!("seed {seed}");
        play(&Dice::new(seed), seed, (10..15).chain(26..30).chain([41, 52, 53]));
    }
}

/// A budget of 1 MiB makes these operators sort on disk, and work on sixteen rows at a time.
#[test]
fn recursions_lists_and_windows_that_work_in_tiny_pieces_equal_their_queries() {
    const LINKS: &str = "CREATE TABLE links (id int PRIMARY KEY, origin int, target int)";
    let recursive = |union: &str, condition: &str| {
        let step = format!("SELECT start, target FROM r JOIN links ON origin = hub WHERE {condition}");
        format!(
            "WITH RECURSIVE r (start, hub) AS (SELECT id % 3, origin FROM links WHERE id < 90 {union} {step}) TABLE r"
        )
    };
    let queries = [
        recursive("UNION", "true"),
        recursive("UNION ALL", "target > origin + 20"),
        "SELECT origin % 50 AS g, string_agg(target::text, ',' ORDER BY id) FROM links GROUP BY 1".into(),
        "SELECT id, sum(target) OVER (PARTITION BY id % 2 ORDER BY origin), lead(id, 3) OVER (ORDER BY id) FROM links"
            .into(),
    ];
    let dice = Dice::new(0);
    let mut rig = Rig::start(Size { memory_bytes: 1 << 20, ..Size::one_process(2) }, CommitTime(1));
    let mut plain = Rig::start(Size::one_process(1), CommitTime(1));
    rig.define(LINKS).unwrap();
    plain.define(LINKS).unwrap();
    for (number, sql) in queries.iter().enumerate() {
        rig.define(&format!("CREATE MATERIALIZED VIEW v{number} AS {sql}")).unwrap();
    }

    let mut ids = 1 << 40..;
    for second in 1..12 {
        let now = CommitTime(1000 * second);
        let batches = [Op::Upsert, Op::Delete].map(|op| {
            let link = || [1000, 300, 300].map(|below| Some(dice.roll(below).to_string())).to_vec();
            Batch {
                table: "links".into(),
                op,
                rows: std::iter::repeat_with(link).take(dice.pick(&[3, 100, 900])).collect(),
            }
        });
        rig.tick(now, &batches);
        plain.tick(now, &batches);
        for (number, sql) in queries.iter().enumerate() {
            check(&mut rig, &format!("v{number}"), &mut plain, sql, ViewId(ids.next().unwrap()), now);
        }
    }
}

/// Compares the view `name` with what `plain` answers to the view's query, which it runs under this `id`.
fn check(rig: &mut Rig, name: &str, plain: &mut Rig, sql: &str, id: ViewId, now: CommitTime) {
    let (_, Changes { rows, errors }) = plain.query(id, sql).unwrap().unwrap();
    let view = rig.catalog().get(name).and_then(|item| item.as_view()).unwrap().id;
    let changes = rig.settle()[&view].values().map(|changes| changes.rows.clone()).collect_vec();
    let difference = Chunk::concat(&[changes, vec![rows.negate()]].concat()).consolidate();
    assert!(errors.is_empty() && difference.is_empty(), "{} rows differ at {now} in {sql}", difference.len());
}

/// Plays random batches, views and crashes, with a tick in each of these `seconds`.
fn play(dice: &Dice, seed: u64, seconds: impl Iterator<Item = u64>) {
    let size = || Size { memory_bytes: dice.pick(&[usize::MAX, 1 << 20]), ..Size::one_process(1 + dice.roll(3)) };
    let shards = dice.several(1..=dice.pick(&[1, 3]), || vec![size()]);
    let mut rig = Rig::layered(&shards, dice.roll(2).min(shards.len() - 1), Dice::new(seed), CommitTime(1));
    rig.per_query_threshold = dice.pick(&[None, Some(0), Some(6)]);
    let mut plain = Rig::start(Size::one_process(1), CommitTime(1));
    rig.define(TABLES).unwrap();
    plain.define(TABLES).unwrap();

    let mut views = Vec::new();
    let mut ids = 1 << 40..;
    let things = dice.pick(&[50, 3000, 40_000]);
    for second in seconds {
        let now = CommitTime(1000 * second + dice.pick(&[0, 0, 1, 999]));
        let batches = batches(dice, second as i64, things);
        rig.tick(now, &batches);
        plain.tick(now, &batches);
        for _ in 0..if views.is_empty() { 8 } else { dice.roll(3) / 2 } {
            let name = format!("v{}", ids.next().unwrap());
            let sql = query(dice);
            rig.define(&format!("CREATE MATERIALIZED VIEW {name} AS {sql}")).unwrap();
            views.push((name, sql));
        }
        if dice.percent(15) {
            rig.define(&format!("DROP MATERIALIZED VIEW {}", views.remove(dice.roll(views.len())).0)).unwrap();
        }
        match (dice.roll(8), dice.roll(rig.replicas())) {
            (0 | 1, replica) => rig.checkpoint(replica),
            (2, replica) => rig.crash(replica, dice.percent(70).then(size)),
            _ => {}
        }
        for (name, sql) in views.iter().filter(|_| dice.percent(25)) {
            check(&mut rig, name, &mut plain, sql, ViewId(ids.next().unwrap()), now);
        }
    }
}

fn batches(dice: &Dice, second: i64, things: usize) -> Vec<Batch> {
    let number = |below: usize| Some(dice.roll(below).to_string());
    let batch = |table: &str, op, rows: usize, row: &dyn Fn() -> Vec<Option<String>>| Batch {
        table: table.into(),
        op,
        rows: std::iter::repeat_with(row).take(rows).collect(),
    };
    // Many rows leave at once, and a score that rises with time lets few of them be forgotten.
    let ages = dice.pick(&[1, 10]);
    let scores = dice.pick(&[3, 100_000]);
    let drift = dice.pick(&[-100_000, 0, 100_000]);
    let event = || {
        let at = second - dice.roll(ages) as i64;
        let score = dice.percent(99).then(|| (drift * at + dice.roll(scores) as i64).to_string());
        let at = format!("1970-01-01 00:00:{at:02}{}", dice.pick(&["", "", "", ".0005", ".001", ".999"]));
        vec![number(things), number(7), score, Some("note ".repeat(dice.roll(4))), Some(at)]
    };
    vec![
        batch("events", Op::Upsert, dice.pick(&[0, 30, 3000, 3000, 70_000]), &event),
        batch("things", Op::Upsert, dice.pick(&[0, 5, things]), &|| vec![number(things), number(7), number(3)]),
        batch("things", Op::Delete, dice.pick(&[0, 5, things / 4]), &|| vec![number(things), None, None]),
        batch("tags", Op::Upsert, dice.pick(&[0, things / 8]), &|| vec![number(things), number(5)]),
        batch("kinds", Op::Upsert, dice.roll(4), &|| vec![number(7), number(3), number(4)]),
    ]
}

fn query(dice: &Dice) -> String {
    let window = dice.pick(&["true", "at > now() - interval '4 seconds'", "at >= now() - interval '6 seconds'"]);
    let (join, more) = dice.pick(&[
        ("", "note"),
        ("", "note"),
        ("JOIN tags USING (thing)", "tag"),
        ("JOIN things t USING (thing)", "label"),
        ("JOIN things t USING (thing)", "t.kind"),
        ("JOIN things t USING (thing) JOIN kinds k ON k.kind = t.kind", "name"),
        ("JOIN things t USING (thing) JOIN kinds k ON k.kind = t.kind", "k.kind"),
        ("LEFT JOIN things t USING (thing)", "label"),
    ]);
    let rows = format!("events e {join} WHERE {window}");
    let group = dice.pick(&["thing", "e.kind", "thing % 500", more]);
    let order = dice.pick(&["score", "score DESC", "note, score"]);
    let limit = dice.pick(&[1, 2, 5, 300]);
    match dice.roll(5) {
        0 => format!("SELECT {group} AS g, min(score), max(score), max({more}) AS most FROM {rows} GROUP BY 1"),
        1 => format!("SELECT {group} AS g, {more} AS m, count(*), sum(score) FROM {rows} GROUP BY 1, 2"),
        2 => format!("SELECT note, score FROM {rows} ORDER BY {order} LIMIT {limit} OFFSET {}", dice.pick(&[0, 3])),
        3 => {
            format!("SELECT DISTINCT ON ({group}) {group} AS g, note, score, at FROM {rows} ORDER BY {group}, {order}")
        }
        _ => format!(
            "SELECT * FROM (SELECT {group} AS g, note, score, row_number() OVER (PARTITION BY {group} ORDER BY {order})
             AS place FROM {rows}) ranked WHERE place <= {limit}"
        ),
    }
}
