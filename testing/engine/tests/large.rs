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

/// Each barcode is in many slabs, which therefore have ids in its place. The other engine keeps the scans in order of time.
#[test]
fn views_of_a_stream_whose_keys_are_stored_once_equal_their_queries() {
    let tables = |hint: &str| {
        format!(
            "CREATE TABLE scans (barcode text, hub int NOT NULL, at timestamptz NOT NULL)
                 WITH (append_only = true, {hint} event_time = 'at', retention = '24 seconds');
             CREATE TABLE parcels (barcode text PRIMARY KEY, low int NOT NULL, high int NOT NULL);
             CREATE TABLE legs (barcode text NOT NULL, low int NOT NULL, high int NOT NULL)"
        )
    };
    let queries = [
        "SELECT hub, count(*), sum(low) FROM scans JOIN parcels USING (barcode) GROUP BY 1",
        "SELECT hub, count(*) FROM scans s WHERE NOT EXISTS (SELECT FROM parcels WHERE barcode = s.barcode) GROUP BY 1",
        "SELECT hub, count(DISTINCT barcode) FROM scans GROUP BY 1",
        "SELECT hub, count(*) FROM (SELECT DISTINCT ON (barcode) hub FROM scans ORDER BY barcode, at, hub) f GROUP BY 1",
        "SELECT hub, max(at), count(*) FROM scans s JOIN legs l ON l.barcode = s.barcode AND hub BETWEEN low AND high
         GROUP BY 1",
        "SELECT right(barcode, 2) AS ending, count(*), sum(hub) FROM scans GROUP BY 1",
    ];
    let dice = Dice::new(0);
    let size = |workers| Size { memory_bytes: 32 << 20, ..Size::one_process(workers) };
    let mut rig = Rig::start(size(1), CommitTime(1));
    let mut plain = Rig::start(Size::one_process(1), CommitTime(1));
    rig.define(&tables("partition_by = 'barcode',")).unwrap();
    plain.define(&tables("")).unwrap();

    let mut ids = 1 << 40..;
    let mut views = 0;
    for second in (1..42).chain([53, 54, 55]) {
        let now = CommitTime(1000 * second);
        let barcode = || Some(format!("MR{:012}", (400 * second as usize + dice.roll(10_000)) * 7_654_321));
        let number = || Some(dice.roll(20).to_string());
        let scan = || {
            let at = if dice.percent(1) { dice.roll(second as usize) } else { second as usize - 1 };
            let barcode = if dice.percent(98) { barcode() } else { dice.pick(&[None, Some("hot".to_owned())]) };
            vec![barcode, number(), Some(format!("1970-01-01 00:00:{at:02}.{:03}", dice.roll(1000)))]
        };
        let range = || vec![barcode(), number(), number()];
        let batch = |table: &str, rows: usize, row: &dyn Fn() -> _| Batch {
            table: table.into(),
            op: Op::Upsert,
            rows: std::iter::repeat_with(row).take(rows).collect(),
        };
        for earlier_ms in [750, 500, 250, 0] {
            let batches = [batch("scans", 1500, &scan), batch("parcels", 100, &range), batch("legs", 50, &range)];
            rig.tick(CommitTime(now.0 - earlier_ms), &batches);
            plain.tick(CommitTime(now.0 - earlier_ms), &batches);
            rig.settle();
        }
        if [1, 28, 29, 30, 38, 39].contains(&second) {
            rig.define(&format!("CREATE MATERIALIZED VIEW v{views} AS {}", queries[views])).unwrap();
            views += 1;
        }
        match second {
            32 | 53 => rig.checkpoint(0),
            34 => rig.crash(0, None),
            54 => rig.crash(0, Some(size(2))),
            _ => {}
        }
        for (number, sql) in queries[..views].iter().enumerate().filter(|_| [41, 55].contains(&second)) {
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
    let size = || Size {
        memory_bytes: dice.pick(&[usize::MAX, 1 << 20]),
        key_table_seed: Some(dice.seed()),
        ..Size::one_process(1 + dice.roll(3))
    };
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

/// A stream with text keys fills, ebbs and fills again, while its table is altered and its engine restarts at other sizes.
#[test]
fn views_of_a_stream_that_ebbs_and_is_altered_equal_their_queries() {
    // Seed 4 restores coded slabs into a stream that is too small to be cut.
    for seed in seeds(3..5) {
        println!("seed {seed}");
        play_ebbing_stream(&Dice::new(seed));
    }
}

fn play_ebbing_stream(dice: &Dice) {
    let tables = |hint: &str| {
        format!(
            "CREATE TABLE scans (barcode text, hub int NOT NULL, at timestamptz NOT NULL)
                 WITH ({hint} event_time = 'at', retention = '24 seconds');
             CREATE TABLE parcels (barcode text PRIMARY KEY, low int NOT NULL, seen timestamptz NOT NULL)
                 WITH (event_time = 'seen', retention = '30 seconds')"
        )
    };
    let queries = [
        "SELECT hub, count(*), sum(low) FROM scans JOIN parcels USING (barcode) GROUP BY 1",
        "SELECT low, count(*), max(at) FROM parcels LEFT JOIN scans USING (barcode) GROUP BY 1",
        "SELECT hub, count(DISTINCT barcode) FROM scans GROUP BY 1",
        "SELECT hub, low, count(*) FROM (SELECT DISTINCT ON (barcode) barcode, hub FROM scans
         ORDER BY barcode, at DESC, hub) latest LEFT JOIN parcels USING (barcode) GROUP BY 1, 2",
        "SELECT hub, max(at), count(*) FROM scans s JOIN parcels p ON p.barcode = s.barcode AND low % 2 = hub % 2 GROUP BY 1",
        "SELECT hub, last, count(*) FROM (SELECT hub, lag(hub) OVER (PARTITION BY barcode ORDER BY at, hub) AS last
         FROM scans) legs GROUP BY 1, 2",
    ];
    let size = || Size {
        processes: dice.pick(&[1, 1, 2]),
        memory_bytes: dice.pick(&[1 << 20, 2 << 20, 2 << 20, usize::MAX]),
        key_table_seed: dice.pick(&[None, Some(dice.seed())]),
        ..Size::one_process(dice.pick(&[1, 1, 2]))
    };
    let mut current = Size { memory_bytes: 1 << 20, ..size() };
    let mut rig = Rig::start(current, CommitTime(1));
    let mut plain = Rig::start(Size::one_process(1), CommitTime(1));
    let has_deletes = dice.percent(25);
    rig.define(&tables(if has_deletes { "" } else { "append_only = true, partition_by = 'barcode'," })).unwrap();
    plain.define(&tables(if has_deletes { "" } else { "append_only = true," })).unwrap();

    let mut ids = 1 << 40..;
    let mut views = Vec::new();
    let mut sent = Vec::new();
    let mut added_columns = 0;
    let mut second = 30;
    for turn in 0..75 {
        second += if dice.percent(3) { dice.pick(&[11, 19]) } else { 1 };
        let now = CommitTime(1000 * second as u64);
        let barcode = || Some(format!("MR{:012}", (100 * second + dice.roll(4000)) * 7_654_321));
        let row = |barcode| {
            let at = if dice.percent(3) { second + dice.roll(dice.pick(&[30, 30, 200])) - 30 } else { second - 1 };
            let at = format!("1970-01-01 00:{:02}:{:02}.{:03}", at / 60, at % 60, dice.roll(1000));
            vec![barcode, Some(dice.roll(20).to_string()), Some(at)]
        };
        let scan = || row(if dice.percent(98) { barcode() } else { dice.pick(&[None, Some("hot".to_owned())]) });
        let batch = |op, rows: &[Vec<Option<String>>]| {
            let widened = rows.iter().map(|row| [&row[..], &vec![None; added_columns]].concat());
            Batch { table: "scans".into(), op, rows: widened.collect() }
        };
        for earlier_ms in [600, 300, 0] {
            sent.push(std::iter::repeat_with(scan).take(if turn % 50 < 30 { 1000 } else { 1 }).collect_vec());
            let parcels = std::iter::repeat_with(|| row(barcode())).take(100).collect();
            let mut batches = vec![
                batch(Op::Upsert, &sent[sent.len() - 1]),
                Batch { table: "parcels".into(), op: Op::Upsert, rows: parcels },
            ];
            batches.extend((has_deletes && dice.percent(4)).then(|| batch(Op::Delete, &sent[dice.roll(sent.len())])));
            rig.tick(CommitTime(now.0 - earlier_ms), &batches);
            plain.tick(CommitTime(now.0 - earlier_ms), &batches);
        }
        rig.settle();
        for (number, sql) in views.iter().copied().enumerate().filter(|_| turn % 8 == 2) {
            check(&mut rig, &format!("v{number}"), &mut plain, sql, ViewId(ids.next().unwrap()), now);
        }
        let mut define = |sql: &str| [&mut rig, &mut plain].into_iter().for_each(|rig| rig.define(sql).unwrap());
        match dice.roll(30) {
            0..4 if views.len() < 5 => {
                views.push(dice.pick(&queries));
                rig.define(&format!("CREATE MATERIALIZED VIEW v{} AS {}", views.len() - 1, views[views.len() - 1]))
                    .unwrap();
            }
            4 => {
                added_columns += 1;
                define(&format!("ALTER TABLE scans ADD c{added_columns} text"));
            }
            5 => define(&format!("ALTER TABLE scans SET (retention = '{} seconds')", dice.pick(&[12, 24, 40]))),
            6..12 => rig.checkpoint(0),
            12..16 => {
                let drawn = size();
                current = dice.pick(&[
                    current,
                    drawn,
                    Size { processes: current.processes, threads: current.threads, ..drawn },
                ]);
                rig.crash(0, Some(current));
            }
            _ => {}
        }
    }
}
