//! Operators that are derived from an arrangement, over keys with few rows and keys with many.
//!
//! Random queries rarely group by the key that another query has arranged, so these are listed.

use itertools::iproduct;

use crate::expiry::query;
use crate::in_place::hold_queries_to_postgres;

/// Rows with the columns `id`, `g`, `v` and `at`, of which `id` is the key. They only expire, have a key that may be null,
/// or are replaced and deleted, with or without a retention.
const SOURCES: [&str; 4] = [
    "e",
    "(SELECT v AS id, g, id AS v, at FROM e)",
    "(SELECT v AS id, g, id AS v, at FROM b)",
    "(SELECT v AS id, g, id AS v, at FROM a)",
];
const FILTERS: [&str; 2] = ["true", "g <> 1"];

/// Each `$` stands for the filtered source. What is selected does not depend on how ties are broken.
const QUERIES: [&str; 12] = [
    "SELECT g, count(DISTINCT id) FROM $ GROUP BY 1",
    "SELECT g, date_trunc('second', at) AS second, count(DISTINCT id) FROM $ GROUP BY 1, 2",
    "SELECT DISTINCT id, v > 30 AS high FROM $",
    "SELECT DISTINCT ON (id) id, g, v FROM $ ORDER BY id, at, g, v",
    "SELECT id, min(v), max(g) FROM $ GROUP BY 1",
    "SELECT id, g, max(at) FROM $ GROUP BY 1, 2",
    "SELECT id, g FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY g DESC) AS n FROM $) x WHERE n <= 3",
    "SELECT id, g, v, n FROM (SELECT *, rank() OVER (PARTITION BY id ORDER BY g) AS n FROM $) x WHERE n <= 2",
    "SELECT id, v, lag(v) OVER w, lead(g) OVER w FROM $ WINDOW w AS (PARTITION BY id ORDER BY at, g, v)",
    "SELECT id, lead FROM (SELECT id, lag(v) OVER w, lead(g) OVER w FROM $ WINDOW w AS (PARTITION BY id ORDER BY at, g, v)) x",
    "SELECT id, g, sum(v) OVER (PARTITION BY g, id ORDER BY at) FROM $",
    "SELECT id, v, lag(v) OVER (PARTITION BY at ORDER BY id, g, v) FROM $",
];

/// Windows with two ends, which share one of them.
const WINDOWS: [&str; 4] = [
    "SELECT id, v FROM a WHERE at > now() AND at <= now() + interval '1 second'",
    "SELECT id, v FROM a WHERE at > now() AND at <= now() + interval '500 milliseconds'",
    "SELECT g, min(v) FROM b WHERE at BETWEEN now() - interval '3 seconds' AND now() GROUP BY 1",
    "SELECT g, min(v) FROM b WHERE at BETWEEN now() - interval '2 seconds' AND now() GROUP BY 1",
];

/// Queries that share one chain of joins, though each reads other columns of it.
const CHAINED: [&str; 3] = [
    "SELECT e.g, sum(greatest(e.v, x.v, y.v)) FROM e JOIN d x ON x.id = e.g LEFT JOIN d y ON y.id = e.id GROUP BY 1",
    "SELECT x.g, sum(least(e.id, x.v, y.g)) FROM e JOIN d x ON x.id = e.g LEFT JOIN d y ON y.id = e.id GROUP BY 1",
    "SELECT sum(e.v * x.g + y.g) FROM e JOIN d x ON x.id = e.g LEFT JOIN d y ON y.id = e.id WHERE e.v <> 5",
];

#[test]
fn derived_operators_stay_right_as_keys_gain_and_lose_rows() {
    let derived = iproduct!(SOURCES, FILTERS, QUERIES)
        .map(|(source, filter, query)| query.replace('$', &format!("{source} s WHERE {filter}")));
    let queries = derived.chain(CHAINED.map(String::from)).chain(WINDOWS.map(String::from)).enumerate();
    hold_queries_to_postgres(&Vec::from_iter(queries.map(|(number, sql)| query(format!("q{number}"), &sql))), 50);
}

/// Ways to join a small table that only the small dimension `x` looks up, and that the planner therefore merges into `x`.
const THROUGH_A_DIMENSION: [&str; 3] = [
    "JOIN d z ON z.id = x.g",
    "WHERE EXISTS (SELECT FROM d z WHERE z.id = x.g AND z.v > 20)",
    "WHERE NOT EXISTS (SELECT FROM d z WHERE z.id = x.g AND z.v > 20)",
];

#[test]
fn a_shared_chain_keeps_the_joins_of_its_dimensions() {
    let sums = ["greatest(e.v, x.v, y.v)", "least(e.id, x.v, y.g)", "e.v * x.g + y.g"];
    let queries = iproduct!(THROUGH_A_DIMENSION, sums).enumerate().map(|(number, (join, sum))| {
        let star = "e JOIN d x ON x.id = e.g LEFT JOIN d y ON y.id = e.v";
        query(format!("q{number}"), &format!("SELECT e.g, count(*), sum({sum}) FROM {star} {join} GROUP BY 1"))
    });
    hold_queries_to_postgres(&Vec::from_iter(queries), 50);
}
