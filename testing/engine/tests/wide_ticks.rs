//! A time that reaches an operator in parts changes no answer, and rows that exist only between its parts cost nothing.

use std::ops::Range;

use deltaflow_model::{Chunk, CommitTime, Op, ValueRef};
use deltaflow_tests::dice::Dice;
use deltaflow_tests::rig::{Batch, RandomSlices, Rig, Size};
use itertools::Itertools;

/// Under this budget, what cannot be divided may take 64 MiB.
const SMALL_BUDGET_BYTES: usize = 128 << 20;

#[test]
fn a_ranking_over_shards_keeps_the_copy_of_a_winner_that_is_not_displaced() {
    const ITEMS: i64 = 50_000;
    let mut rig = Rig::layered(&vec![vec![Size::one_process(1)]; 2], 0, Dice::new(0), CommitTime(1));
    rig.define(
        "CREATE TABLE offers (item int, price int) WITH (append_only = true);
         CREATE MATERIALIZED VIEW v AS SELECT price FROM
             (SELECT *, row_number() OVER (PARTITION BY item ORDER BY price) AS place FROM offers) r WHERE place <= 2",
    )
    .unwrap();
    let offers = |price| upsert("offers", 0..ITEMS, |item| format!("{item},{price}"));
    tick(&mut rig, &[offers(10), offers(10), offers(10), offers(10)]);
    tick(&mut rig, &[offers(5)]);
    let counts = content(&mut rig).into_iter().counts();
    assert_eq!([5, 10].map(|price| counts[&vec![price]] as i64), [ITEMS; 2]);
}

#[test]
fn a_rank_finds_all_its_ties_while_many_rows_expire() {
    const OLD: i64 = 60_000;
    for ranking in ["rank", "dense_rank"] {
        let mut rig = start(
            Size::one_process(1),
            &format!(
                "CREATE TABLE offers (id int, price int, at timestamptz)
                     WITH (append_only = true, event_time = 'at', retention = '5 seconds');
                 CREATE MATERIALIZED VIEW v AS SELECT id, at FROM
                     (SELECT *, {ranking}() OVER (ORDER BY price) AS place FROM offers) r WHERE place <= 2"
            ),
        );
        // The two cheapest offers have the first and the last id, so they expire in different parts of the tick.
        let old = upsert("offers", 0..OLD, |id| format!("{id},{},{}", (id + 1) % OLD, second(1)));
        let newer = upsert("offers", OLD..OLD + 101, |id| format!("{id},{},{}", id.min(OLD + 1), second(3)));
        rig.tick(CommitTime(3000), &[old, newer]);
        rig.tick(CommitTime(6000), &[]);
        assert_eq!(content(&mut rig).len(), 101);
    }
}

#[test]
fn a_join_never_pairs_a_row_that_leaves_with_one_that_arrives() {
    for condition in ["l.hub = w.hub", "l.hub BETWEEN w.hub AND w.hub + 1"] {
        let mut rig = start(
            Size::one_process(2),
            &format!(
                "CREATE TABLE parcels (id int PRIMARY KEY, hub int, state text);
                 CREATE MATERIALIZED VIEW v AS SELECT w.id + l.id FROM parcels w JOIN parcels l ON {condition}
                     WHERE w.state = 'waiting' AND l.state = 'loaded'"
            ),
        );
        for state in ["waiting", "loaded", "waiting"] {
            tick(&mut rig, &[upsert("parcels", 0..1000, |id| format!("{id},1,{state}"))]);
        }
        assert!(content(&mut rig).is_empty());
        assert!(updates(&mut rig) < 100_000);
    }
}

#[test]
fn a_series_never_runs_between_bounds_that_hold_at_no_time() {
    const ROWS: i64 = 200;
    const SHIFT: i64 = 100_000;
    // The first bounds come from a join. The second come from one sum, whose parts are far from its total.
    for (bounds, numbers) in [("min(a) AS lo, max(a) AS hi", 2), ("0 AS lo, abs(sum(b)) AS hi", 1)] {
        let mut rig = start(
            Size { scramble_seed: Some(0), ..Size::one_process(2) },
            &format!(
                "CREATE TABLE t (id int, a bigint, b int);
                 CREATE MATERIALIZED VIEW v AS SELECT count(n % 7) FROM
                     (SELECT {bounds} FROM t GROUP BY id < 0) b, generate_series(lo, hi) n"
            ),
        );
        let rows = |round: i64| {
            let sign = |id| if (id < ROWS / 2) == (round % 2 == 0) { -1 } else { 1 };
            upsert("t", 0..ROWS, |id| format!("{id},{},{}", round % 2 * SHIFT + id % 2, SHIFT * sign(id)))
        };
        tick(&mut rig, &[rows(0)]);
        (1..5).for_each(|round| tick(&mut rig, &[Batch { op: Op::Delete, ..rows(round - 1) }, rows(round)]));
        assert_eq!(content(&mut rig), [[numbers]]);
        assert!(updates(&mut rig) < SHIFT as u64);
    }
}

#[test]
fn pairs_that_exist_at_no_time_raise_no_errors_and_take_no_work() {
    let mut rig = start(
        Size::one_process(1),
        "CREATE TABLE readings (id int PRIMARY KEY, feed int, value text);
         CREATE TABLE feeds (feed int PRIMARY KEY, kind text, pattern text);
         CREATE MATERIALIZED VIEW v AS SELECT count(CASE WHEN kind = 'number' THEN (n || left(value, 90))::int END)
             FROM readings JOIN feeds USING (feed), generate_series(1, 600) n;
         CREATE MATERIALIZED VIEW matches AS SELECT value ~ pattern AS is_match
             FROM readings JOIN feeds USING (feed) WHERE id = 0",
    );
    let padding = "x".repeat(120_000);
    let words = [
        upsert("readings", 0..800, |id| format!("{id},1,-{id}{}", &padding[..if id == 0 { 120_000 } else { 90 }])),
        row("feeds", "1,text,a"),
    ];
    let pattern = (0..300).map(|number| format!("code{number}")).join("|");
    let digits = [upsert("readings", 0..800, |id| format!("{id},1,1")), row("feeds", &format!("1,number,{pattern}"))];
    for batches in [&words, &digits, &words, &digits] {
        tick(&mut rig, batches);
    }
    assert_eq!(content(&mut rig), [[800 * 600]]);
}

#[test]
fn ties_that_lose_do_not_make_a_rank_too_large() {
    const VIEW: &str = "CREATE MATERIALIZED VIEW v AS SELECT id, length(name) FROM
        (SELECT *, rank() OVER (ORDER BY score DESC) AS place FROM players) r WHERE place <= 1";
    const PLAYERS: i64 = 60_000;
    let name = "x".repeat(1000);
    let others = upsert("players", 1..PLAYERS, |id| format!("{id},0,{name}"));
    // On two workers one has only ties. A backfill reads the last player last, and a deletion removes the first first.
    for (threads, leader) in [(2, 0), (1, PLAYERS), (1, 0)] {
        let mut rig = start(small(threads), "CREATE TABLE players (id int PRIMARY KEY, score int, name text)");
        tick(&mut rig, &[row("players", &format!("{leader},1,Ann")), others.clone()]);
        rig.define(VIEW).unwrap();
        assert_eq!(content(&mut rig), [[leader, 3]]);
        tick(&mut rig, &[delete("players", 0..PLAYERS + 1)]);
        assert!(content(&mut rig).is_empty());
    }
}

#[test]
fn a_small_limit_is_refilled_from_many_runs_of_wide_rows() {
    const RUNS: i64 = 60;
    let mut rig = start(
        Size { memory_bytes: 16 << 20, ..Size::one_process(1) },
        "CREATE TABLE jobs (id int PRIMARY KEY, priority int, payload text);
         CREATE MATERIALIZED VIEW v AS SELECT priority, length(payload) FROM
             (SELECT * FROM jobs ORDER BY priority LIMIT 2) first",
    );
    let payload = "x".repeat(1994);
    for run in 0..RUNS {
        let ids = (0..1000).map(|row| row * RUNS + run);
        tick(&mut rig, &[batch("jobs", Op::Upsert, ids.map(|id| format!("{id},{id},{id:06}{payload}")))]);
        rig.settle();
    }
    tick(&mut rig, &[delete("jobs", 0..2000)]);
    assert_eq!(content(&mut rig), [[2000, 2000], [2001, 2000]]);
}

#[test]
fn a_window_reads_little_beyond_a_long_range_of_deleted_rows() {
    let mut rig = start(
        small(1),
        "CREATE TABLE readings (at int PRIMARY KEY, place text, unit text);
         CREATE MATERIALIZED VIEW v AS SELECT count(*), max(gap) FROM
             (SELECT *, at - lag(at) OVER (ORDER BY at) AS gap FROM readings) r GROUP BY place, unit",
    );
    let place = "x".repeat(1000);
    tick(&mut rig, &[upsert("readings", 0..120_000, |at| format!("{at},{place},kPa"))]);
    tick(&mut rig, &[delete("readings", 70_000..110_000)]);
    assert_eq!(content(&mut rig), [[80_000, 40_001]]);
}

#[test]
fn a_window_takes_rows_that_share_a_long_text_in_pieces() {
    let mut rig = start(
        small(1),
        "CREATE TABLE letters (id int PRIMARY KEY, body text);
         CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(gap + ascii(body)) FROM
             (SELECT body, id - lag(id) OVER (ORDER BY id) AS gap FROM letters) l",
    );
    let body = "0".repeat(20_000);
    tick(&mut rig, &[upsert("letters", 0..2000, |id| format!("{id},{body}"))]);
    assert_eq!(content(&mut rig), [[2000, 1999 * 49]]);
}

#[test]
fn a_list_that_is_backfilled_in_slices_keeps_one_version_of_a_busy_row() {
    for seed in 0..6 {
        let mut rig = start(small(1), "CREATE TABLE notes (id int PRIMARY KEY, topic int, body text)");
        rig.slices = Some(RandomSlices::new(Dice::new(seed)));
        let notes =
            |version: i64| upsert("notes", 0..50, |id| format!("{id},1,{}", format!("{version}").repeat(100_000)));
        tick(&mut rig, &[notes(0)]);
        rig.define(
            "CREATE MATERIALIZED VIEW v AS SELECT length(string_agg(body, '' ORDER BY id)) FROM notes GROUP BY topic",
        )
        .unwrap();
        (1..7).for_each(|version| tick(&mut rig, &[notes(version)]));
        (0..100).for_each(|_| tick(&mut rig, &[]));
        assert_eq!(content(&mut rig), [[5_000_000]]);
    }
}

#[test]
fn a_ranking_or_a_window_that_is_backfilled_in_slices_does_not_gather_the_versions_of_a_busy_row() {
    let summed = "SELECT body, sum(id) OVER (PARTITION BY topic ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS n
                  FROM notes";
    let first =
        "SELECT body, id AS n FROM (SELECT *, row_number() OVER (PARTITION BY topic ORDER BY id) AS place FROM notes) t
                 WHERE place <= 1000";
    for (query, highest) in [(summed, 190), (first, 19)] {
        for seed in 2..5 {
            let mut rig = start(small(1), "CREATE TABLE notes (id int PRIMARY KEY, topic int, body text)");
            rig.slices = Some(RandomSlices::new(Dice::new(seed)));
            let body = |id: i64, version: i64| format!("{id:02}{version:02}").repeat(25_000);
            let notes = |version: i64| upsert("notes", 0..20, |id| format!("{id},1,{}", body(id, version)));
            tick(&mut rig, &[notes(0)]);
            let totals = format!("SELECT sum(length(body)), max(n) FROM ({query}) t");
            rig.define(&format!("CREATE MATERIALIZED VIEW v AS {totals}")).unwrap();
            tick(&mut rig, &[]);

            // The backfill stands still after its first slice, while the rows are replaced.
            let slices = rig.slices.take();
            (1..14).for_each(|version| tick(&mut rig, &[notes(version)]));
            rig.slices = slices;
            (0..100).for_each(|_| tick(&mut rig, &[]));
            assert_eq!(content(&mut rig), [[2_000_000, highest]], "{query}");
        }
    }
}

fn small(threads: usize) -> Size {
    Size { memory_bytes: SMALL_BUDGET_BYTES, ..Size::one_process(threads) }
}

#[test]
fn a_join_of_unique_keys_is_right_if_a_key_changes_twice_in_a_wide_tick_and_its_partner_changes_too() {
    const KEYS: i64 = 70_000;
    for (definition, left) in [
        ("(k int PRIMARY KEY, n int)", "a"),
        ("(k int, n int) WITH (append_only = true)", "(SELECT DISTINCT ON (k) * FROM a ORDER BY k, n DESC)"),
        ("(k int, n int) WITH (append_only = true)", "(SELECT k, max(n) AS n FROM a GROUP BY k)"),
    ] {
        for from in [format!("{left} l JOIN b USING (k)"), format!("b JOIN {left} l USING (k)")] {
            let mut rig = start(
                Size::one_process(1),
                &format!(
                    "CREATE TABLE a {definition}; CREATE TABLE b (k int PRIMARY KEY, m int);
                     CREATE MATERIALIZED VIEW v AS SELECT k, n, m FROM {from}"
                ),
            );
            tick(&mut rig, &[row("a", "0,1"), row("b", "0,10")]);
            let others = upsert("a", 1..KEYS, |key| format!("{key},0"));
            tick(&mut rig, &[row("a", "0,2"), others, row("a", "0,3"), row("b", "0,20")]);
            assert_eq!(content(&mut rig), [[0, 3, 20]], "{from}");
        }
    }
}

fn start(size: Size, definitions: &str) -> Rig {
    let mut rig = Rig::start(size, CommitTime(1));
    rig.define(definitions).unwrap();
    rig
}

fn tick(rig: &mut Rig, batches: &[Batch]) {
    rig.tick(rig.time().next(), batches);
}

/// The sorted rows of the view `v`, whose columns are all words, with each copy listed.
fn content(rig: &mut Rig) -> Vec<Vec<i64>> {
    let view = rig.catalog().get("v").and_then(|item| item.as_view()).unwrap().id;
    let changes = rig.settle()[&view].values().map(|changes| changes.rows.clone()).collect_vec();
    let rows = Chunk::concat(&changes).consolidate();
    let word = |value| if let ValueRef::Word(word) = value { word } else { panic!("{value:?} is not a word") };
    let copies = |row: usize| vec![rows.row(row).map(word).collect_vec(); rows.diffs()[row].try_into().unwrap()];
    (0..rows.len()).flat_map(copies).sorted().collect()
}

/// The updates that all operators have taken in so far.
fn updates(rig: &mut Rig) -> u64 {
    rig.stats().iter().map(|worker| worker.updates).sum()
}

fn second(second: u32) -> String {
    format!("1970-01-01 00:00:{second:02}+00")
}

/// A batch of `lines`, whose values are separated by commas.
fn batch(table: &str, op: Op, lines: impl Iterator<Item = String>) -> Batch {
    let value = |text: &str| (!text.is_empty()).then(|| text.to_owned());
    Batch { table: table.into(), op, rows: lines.map(|line| line.split(',').map(value).collect()).collect() }
}

fn upsert(table: &str, numbers: Range<i64>, line: impl Fn(i64) -> String) -> Batch {
    batch(table, Op::Upsert, numbers.map(line))
}

fn row(table: &str, line: &str) -> Batch {
    upsert(table, 0..1, |_| line.into())
}

/// Deletes by key from a table of three columns.
fn delete(table: &str, keys: Range<i64>) -> Batch {
    batch(table, Op::Delete, keys.map(|key| format!("{key},,")))
}
