//! Queries that speak of all pairs of rows cost no more than their rows, in each usual spelling.
//!
//! Work is counted in updates on one worker, so it does not depend on how fast the machine is.

use std::ops::Range;
use std::thread;

use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::rig::{Batch, Rig, Size};

/// Noon on 2027-01-01.
const NOON: CommitTime = CommitTime(1_798_804_800_000);
const SIZES: [u64; 2] = [400, 3200];
/// How much more a row may cost at the larger size. Listing the pairs costs eight times as much.
const MAX_RATIO: u64 = 2;

const COLUMNS: &str = "(id int PRIMARY KEY, k int, t int, until int, at timestamptz, v int, ids int[])";

#[test]
fn an_exists_needs_one_witness() {
    let conditions = [
        "b.id <> a.id",
        "b.v IS DISTINCT FROM a.v",
        "(b.v, b.t) <> (a.v, a.t)",
        "(b.t, b.id) > (a.t, a.id)",
        "b.t < a.t AND b.v <> a.v",
        "b.at BETWEEN a.at - interval '1 day' AND a.at",
        "b.t > a.t AND b.t < a.t + 100000",
        "b.at <= a.at AND a.at - b.at < interval '1 day'",
        "b.t <= a.t AND b.until::bigint + 100000 > a.t",
    ];
    check(conditions.iter().flat_map(|condition| {
        let exists = format!("EXISTS (SELECT FROM b WHERE b.k = a.k AND {condition})");
        [
            format!("SELECT count(*) FROM a WHERE {exists}"),
            format!("SELECT id FROM a WHERE NOT {exists}"),
            format!("SELECT id, {exists} FROM a"),
        ]
    }));
}

#[test]
fn a_join_on_periods_uses_both_bounds() {
    let conditions = [
        "a.t >= b.t AND (a.t < b.until OR b.until IS NULL)",
        "(b.t IS NULL OR a.t >= b.t) AND coalesce(a.t < b.until, true)",
        "a.t BETWEEN b.t AND coalesce(b.until, a.t)",
        "a.t < b.until AND b.t < a.until",
        "(a.t < b.until OR b.until IS NULL) AND (b.t < a.until OR a.until IS NULL)",
        "a.t < b.t + 25 AND b.t < a.t + 25",
        "greatest(a.t, b.t) < least(a.until, b.until)",
        "(a.at, interval '15 s') OVERLAPS (b.at, interval '15 s')",
        "a.t::text LIKE b.until::text || '%'",
        "abs(a.t - b.t) < 30",
        "abs(a.t::float8 - b.t) < 30",
        "a.t - b.t BETWEEN 0 AND 30",
        "a.at >= b.at AND a.at - b.at < interval '30 s'",
        "abs(extract(epoch FROM a.at - b.at)) / 60 < 0.5",
    ];
    check(conditions.iter().flat_map(|condition| {
        ["", "LEFT"].map(|kind| format!("SELECT a.id, b.v FROM a {kind} JOIN b ON a.k = b.k AND {condition}"))
    }));
}

#[test]
fn the_nearest_rows_are_found_without_the_others() {
    let earlier = "b.k = a.k AND b.t <= a.t";
    let lateral = |rest: &str| {
        format!("SELECT id, n.* FROM a LEFT JOIN LATERAL (SELECT a.v * b.v FROM b WHERE {earlier} {rest}) n ON true")
    };
    check([
        format!("SELECT id, (SELECT max(b.t) FROM b WHERE {earlier}) FROM a"),
        format!("SELECT id, (SELECT max(b.v) FROM b WHERE {earlier}) FROM a"),
        format!("SELECT id, (SELECT max(b.t) FROM b WHERE {earlier} AND b.t > a.t - 100000) FROM a"),
        "SELECT a.id, min(b.at) FROM a LEFT JOIN b ON b.at > a.at GROUP BY 1".into(),
        "SELECT a.id, min(b.at - a.at) FROM b, a WHERE b.k = a.k AND b.at > a.at GROUP BY 1".into(),
        format!("SELECT DISTINCT ON (a.id) a.id, b.v FROM a JOIN b ON {earlier} ORDER BY a.id, b.t DESC"),
        format!(
            "SELECT * FROM (SELECT a.id, b.v, row_number() OVER (PARTITION BY a.id ORDER BY b.t DESC) AS n
             FROM a LEFT JOIN b ON {earlier}) r WHERE n = 1"
        ),
        lateral("ORDER BY b.t DESC LIMIT 1"),
        lateral("ORDER BY a.t - b.t LIMIT 1"),
        lateral("ORDER BY b.t DESC LIMIT 3"),
        lateral("ORDER BY b.t LIMIT 2"),
        lateral("AND a.v > 5 AND b.t > a.t - 100000 ORDER BY b.t DESC LIMIT 1"),
        lateral("AND a.t - b.t < 100000 ORDER BY b.t DESC LIMIT 1 OFFSET 1"),
        "SELECT id, (SELECT b.v FROM b WHERE (b.t, b.id) < (a.t, a.id) ORDER BY b.t DESC, b.id DESC LIMIT 1) FROM a"
            .into(),
    ]);
}

#[test]
fn a_join_on_an_arrays_elements_is_a_join_on_an_equality() {
    let conditions = [
        "b.id = ANY (a.ids)",
        "a.id::bigint = ANY (b.ids)",
        "a.ids @> ARRAY[b.id]",
        "a.ids && b.ids",
        "a.ids <@ b.ids",
    ];
    check(conditions.iter().flat_map(|condition| {
        [
            format!("SELECT a.id, b.v FROM a, b WHERE {condition}"),
            format!("SELECT a.id, b.v FROM a LEFT JOIN b ON {condition}"),
            format!("SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE {condition})"),
            format!("SELECT id, (SELECT sum(v) FROM b WHERE {condition}) FROM a"),
        ]
    }));
}

#[test]
fn a_join_on_an_arrays_elements_keeps_its_key() {
    // Half of all the arrays share the element `k`, and only the key is selective.
    let tests = ["ARRAY[a.k, a.id] && ARRAY[b.k, b.id]", "ARRAY[a.k, a.id] @> ARRAY[b.k, b.id]"];
    check(tests.map(|test| format!("SELECT a.id, b.v FROM a JOIN b ON a.id / 2 = b.id / 2 AND {test}")));
}

#[test]
fn a_top_k_is_seen_behind_an_expression_and_behind_the_clock() {
    let ranks = [
        "# - 1 = 0",
        "#::int <= 3",
        "(# = 1) IS TRUE",
        "CASE WHEN # = 1 THEN 'latest' END = 'latest'",
        "# - 1 IN (0, 1)",
    ];
    let ranks = ranks.map(|test| {
        let test = test.replace('#', "row_number() OVER (PARTITION BY k ORDER BY id DESC)");
        format!("SELECT v FROM (SELECT v, {test} AS is_kept FROM a) r WHERE is_kept")
    });
    let ages = ["now() - at", "extract(epoch FROM now() - at) / 60"]
        .map(|age| format!("SELECT id, {age} AS age FROM a ORDER BY age DESC, id LIMIT 5"));
    check(ranks.into_iter().chain(ages));
}

#[test]
fn a_moving_mean_and_the_clock_revise_only_the_rows_that_they_pass() {
    let value = "v::text::float8";
    check([
        format!(
            "SELECT count(*) FROM (SELECT {value} AS v, avg({value}) OVER (PARTITION BY k) AS m FROM a) r WHERE v > 1.9 * m"
        ),
        format!("SELECT count(*) FROM a WHERE {value} > (SELECT 1.9 * avg({value}) FROM a b WHERE b.k = a.k)"),
        "SELECT id, floor(extract(epoch FROM now() - at) / 60) FROM a WHERE at < now() - interval '20 minutes'".into(),
        "SELECT floor(extract(epoch FROM now() - at) / 3600)::int, count(*) FROM a GROUP BY 1".into(),
    ]);
}

#[test]
fn a_row_is_not_copied_for_each_of_its_hopping_windows() {
    for call in ["count(*)", "avg(v), max(v)", "count(DISTINCT v)"] {
        let view = format!("SELECT window_start, k, {call} FROM HOP(a, at, '2 hours', '100 hours') GROUP BY 1, 2");
        let [each_row, _] = costs(&view, SIZES[1]);
        assert!(each_row < 10, "{view} takes {each_row} updates for a row");
    }
}

#[test]
fn nor_is_it_through_a_join_or_beside_a_distinct_count() {
    let hop = "HOP(a, at, '2 hours', '100 hours') h";
    let views = [
        format!("SELECT window_start, b.k, count(*) FROM {hop} JOIN b USING (id) GROUP BY 1, 2"),
        format!("SELECT window_start, sum(h.v) FROM b JOIN {hop} ON b.id = h.k WHERE b.v >= 0 GROUP BY 1"),
        format!("SELECT window_end, b.k, max(b.v) FROM {hop} LEFT JOIN b ON b.id = h.k GROUP BY 1, 2"),
        format!("SELECT window_end, count(*) FROM {hop} WHERE EXISTS (SELECT FROM b WHERE b.id = h.id) GROUP BY 1"),
        format!("SELECT window_start, k, count(*) AS n, count(DISTINCT v) FROM {hop} GROUP BY 1, 2"),
        format!(
            "SELECT window_start, count(DISTINCT h.v) AS n, count(DISTINCT b.k) FROM {hop} JOIN b USING (id) GROUP BY 1"
        ),
    ];
    for view in views {
        let [each_row, _] = costs(&view, SIZES[1]);
        assert!(each_row < 25, "{view} takes {each_row} updates for a row");
    }
}

#[test]
fn each_way_to_ask_for_the_latest_rows_costs_only_those() {
    let newest = "WINDOW w AS (PARTITION BY k ORDER BY at DESC)";
    let whole = "(PARTITION BY k ORDER BY at ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)";
    let ranked = |rank: &str, other: &str, test: &str| {
        format!(
            "SELECT id, x FROM (SELECT id, {rank}() OVER w AS n, {other} OVER w AS x FROM a {newest}) r WHERE {test}"
        )
    };
    check([
        format!("SELECT DISTINCT k, first_value(id) OVER w FROM a {newest}"),
        format!("SELECT DISTINCT k, first_value(v::numeric) OVER w FROM a {newest}"),
        format!("SELECT DISTINCT k, first_value(v) OVER {whole}, last_value(v) OVER {whole} FROM a"),
        "SELECT DISTINCT date_trunc('day', at), first_value(v) OVER (PARTITION BY date_trunc('day', at) ORDER BY at DESC) FROM a"
            .into(),
        format!("SELECT k, max(x) FROM (SELECT k, first_value(v) OVER w AS x FROM a {newest}) r GROUP BY k"),
        ranked("row_number", "lead(id)", "n = 1"),
        ranked("row_number", "sum(v)", "n - 1 < 3"),
        ranked("rank", "lead(v, 2)", "n <= 2"),
        "SELECT id, row_number() OVER (ORDER BY at DESC) FROM a ORDER BY at DESC LIMIT 10".into(),
        format!("SELECT id, sum(v) OVER w FROM a {newest} ORDER BY at DESC, id LIMIT 10"),
        format!("SELECT DISTINCT ON (k) id, rank() OVER w, lead(v) OVER w FROM a {newest} ORDER BY k, at DESC"),
        "SELECT row_number() OVER w AS n, lead(v) OVER w FROM a WINDOW w AS (ORDER BY at DESC) ORDER BY n LIMIT 3".into(),
    ]);
}

fn check(views: impl IntoIterator<Item = String>) {
    // A rig mostly waits for its next report, so each view has one of its own.
    let runs = views.into_iter().map(|view| thread::spawn(move || (SIZES.map(|rows| costs(&view, rows)), view)));
    let mut too_costly = Vec::new();
    for run in Vec::from_iter(runs) {
        let ([small, large], view) = run.join().unwrap();
        println!("{small:?} and then {large:?} for {view}");
        too_costly.extend((0..2).any(|at| large[at] > MAX_RATIO * small[at]).then_some(view));
    }
    assert!(too_costly.is_empty(), "{too_costly:#?}");
}

/// The updates for each of so many `rows` that come at once, and then for one more row in each table.
fn costs(view: &str, rows: u64) -> [u64; 2] {
    let mut rig = Rig::start(Size::one_process(1), NOON);
    rig.define(&format!("CREATE TABLE a {COLUMNS}; CREATE TABLE b {COLUMNS}; CREATE MATERIALIZED VIEW v AS {view}"))
        .unwrap();
    rig.settle();
    let [filled, changed] = [0..rows, rows..rows + 1].map(|ids| {
        rig.tick(rig.time().next(), &batches(ids));
        rig.stats().iter().map(|worker| worker.updates).sum::<u64>()
    });
    [filled / rows, changed - filled]
}

/// Rows of two keys, ten seconds apart. One period has no end.
fn batches(ids: Range<u64>) -> [Batch; 2] {
    [("a", 3), ("b", 0)].map(|(table, delay)| {
        let row = |id: u64| {
            let time = 10 * id + delay;
            let at = chrono::DateTime::from_timestamp(1_790_000_000 + time as i64, 0).unwrap().to_rfc3339();
            let numbers = [Some(id), Some(id % 2), Some(time), (id != 7).then_some(time + 25)];
            let rest = [at, (id * 7919 % 10_007).to_string(), format!("{{{id}, {}, {id}}}", id / 2)];
            numbers.map(|number| number.map(|it| it.to_string())).into_iter().chain(rest.map(Some)).collect()
        };
        Batch { table: table.into(), op: Op::Upsert, rows: ids.clone().map(row).collect() }
    })
}
