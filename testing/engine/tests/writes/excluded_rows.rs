//! A row that makes an expression fail breaks a query only if the answer needs that row, and always if it does.

use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use itertools::Itertools;

use crate::pair::{Pair, ask};

/// Van 3 has no stops, and its cost has a text that is no number, and numbers that overflow.
const FLEET: &str = "
    CREATE TABLE vans (van int PRIMARY KEY, stops int, budget int, at int);
    CREATE TABLE costs (id int PRIMARY KEY, van int, pence int, note text, at int, since text);
    CREATE TABLE parked (van int PRIMARY KEY, label text);
    CREATE TABLE depots (depot int PRIMARY KEY, size int);
    INSERT INTO vans VALUES (1, 20, 5, 10), (2, 4, 50, 10), (3, 0, 5, 10);
    INSERT INTO costs VALUES (1, 1, 40, '2', 5, '2020-01-01'), (2, 2, 9, '7', 5, '2020-01-01'),
        (3, 3, 2147483647, 'n/a', 5, 'never'), (4, 1, 3, '1', 7, '2020-01-01');
    INSERT INTO parked VALUES (3, '3');
    INSERT INTO depots VALUES (1, 1), (2, 2), (7, 2);
    CREATE TABLE hires (starts timestamp, span interval); CREATE TABLE trips (at timestamp);
    INSERT INTO hires VALUES ('2020-01-01', '1 year'), ('2020-02-01', NULL), ('2030-01-01', '170000000 years');
    INSERT INTO trips VALUES ('2020-03-01')";

/// Values that fail for van 3 alone, which is `v`.
const SUBQUERIES: [&str; 13] = [
    "(SELECT sum(pence / v.stops) FROM costs c WHERE c.van = v.van)",
    "(SELECT max(note::int) FROM costs c WHERE c.van = v.van)",
    "(SELECT sum(pence * 2) FROM costs c WHERE c.van = v.van)",
    "(SELECT count(*) FROM costs c WHERE c.van = v.van AND pence + 1 > 5)",
    "(SELECT count(*) FROM costs c WHERE c.van = v.van AND pence / v.stops > 1)",
    "(SELECT note::int FROM costs c WHERE c.id = v.van)",
    "(SELECT id FROM costs c WHERE c.van = v.van AND note::int > 0 ORDER BY id LIMIT 1)",
    "(SELECT id FROM costs c WHERE c.van = v.van ORDER BY pence + 1 LIMIT 1)",
    "(SELECT note::int FROM costs c WHERE c.van = v.van AND c.at <= v.at ORDER BY c.at DESC LIMIT 1)",
    "(SELECT id FROM costs c WHERE c.van = v.van AND c.at <= v.at AND note::int > 1 ORDER BY c.at DESC LIMIT 1)",
    "(SELECT count(*) FROM costs c, generate_series(1, note::int) WHERE c.van = v.van)",
    "(EXISTS (SELECT FROM costs c WHERE c.van = v.van AND pence * 2 > 20))::int",
    "(7 IN (SELECT note::int FROM costs c WHERE c.van = v.van))::int",
];

/// More such values, which fail where an operator needs the value at once.
const EARLY_SUBQUERIES: [&str; 4] = [
    "(SELECT count(*) FROM costs c WHERE c.van = v.van AND since::timestamptz < now())",
    "(SELECT count(DISTINCT depot) FROM costs c JOIN depots ON depot = note::int WHERE c.van = v.van)",
    "(SELECT count(*) FROM costs c JOIN depots ON depot = pence + 4 WHERE c.van = v.van)",
    "(SELECT max(s) FROM (SELECT sum(note::int) OVER (ORDER BY id) AS s FROM costs c WHERE c.van = v.van) w)",
];

/// Queries that read `$` for no van that has no stops or is parked.
const GUARDS: [&str; 8] = [
    "SELECT van, $ AS x FROM vans v WHERE stops > 0",
    "SELECT van FROM vans v WHERE stops > 0 AND budget > $",
    "SELECT van, CASE WHEN stops > 10 THEN $ WHEN stops > 0 THEN 2 * $ END AS x FROM vans v",
    "SELECT van FROM vans v WHERE (stops > 10 AND $ > 1) OR (stops BETWEEN 1 AND 10 AND $ > 2)",
    "SELECT van FROM vans v WHERE stops - at = -10 OR $ < budget",
    "SELECT van, abs(stops) <> 0 AND $ <= 5 AS x FROM vans v",
    "SELECT van, $ AS x FROM vans v WHERE NOT EXISTS (SELECT FROM parked p WHERE p.van = v.van)",
    "SELECT v.van, $ AS x FROM vans v LEFT JOIN parked p USING (van) WHERE p.label IS NULL",
];

/// More such queries, whose guards only an error that travels can reach.
const LATE_GUARDS: [&str; 4] = [
    "SELECT van FROM vans v WHERE van IN (SELECT van FROM parked) OR $ > 1",
    "SELECT v.van, $ AS x FROM vans v, parked p, depots d WHERE v.van + d.size <= p.van AND d.depot = 1",
    "SELECT v.van, $ AS x FROM vans v JOIN parked p ON v.van = p.label::int - 1",
    "SELECT van, $ AS x FROM vans v ORDER BY stops DESC LIMIT 2",
];

/// Returns those of the `queries` that fail, or differ from PostgreSQL, when asked or as a view.
fn wrong_over_fleet(queries: impl IntoIterator<Item = String>) -> Vec<String> {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run(FLEET);
    // Whether PostgreSQL meets the bad row depends on its plan, so it gets a harmless one.
    ask(&mut pair.theirs, "UPDATE costs SET pence = 1, note = '1', since = '2020-01-01' WHERE id = 3; UPDATE hires SET span = '1 day' WHERE starts = '2030-01-01'").unwrap();
    let mut wrong = Vec::new();
    for sql in queries {
        let theirs = ask(&mut pair.theirs, &sql);
        let asked = ask(&mut pair.ours, &sql);
        let kept = ask(&mut pair.ours, &format!("CREATE MATERIALIZED VIEW kept AS {sql}"))
            .and_then(|_| ask(&mut pair.ours, "SELECT * FROM kept"));
        ask(&mut pair.ours, "DROP MATERIALIZED VIEW IF EXISTS kept").unwrap();
        if theirs.is_err() || asked != theirs || kept != theirs {
            wrong.push(format!("{sql}\n  {asked:?}, as a view {kept:?}, in PostgreSQL {theirs:?}"));
        }
    }
    wrong
}

#[test]
fn a_subquery_fails_only_for_the_rows_that_read_it() {
    let pairs = GUARDS.iter().chain(&LATE_GUARDS).cartesian_product(SUBQUERIES);
    let pairs = pairs.chain(GUARDS.iter().cartesian_product(EARLY_SUBQUERIES));
    let wrong = wrong_over_fleet(pairs.map(|(guard, subquery)| guard.replace('$', subquery)));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_row_that_nothing_asks_for_does_not_fail() {
    let queries = [
        "SELECT id FROM costs WHERE note::int > 0 ORDER BY id LIMIT 2",
        "SELECT v.van, n FROM vans v, LATERAL (SELECT note::int AS n FROM costs c WHERE c.van = v.van AND c.at <= v.at
         ORDER BY c.at DESC LIMIT 1) l WHERE stops > 0",
        "SELECT (SELECT note::int FROM costs c WHERE c.id <= v.at ORDER BY c.id DESC LIMIT 1) AS n FROM vans v",
        "SELECT (SELECT id FROM costs c WHERE c.id <= v.at AND note::int > 0 ORDER BY c.id DESC LIMIT 1) AS n FROM vans v",
        "WITH RECURSIVE r (n) AS (SELECT 4 UNION SELECT note::int FROM r JOIN costs ON id = n) SELECT n FROM r",
        "WITH RECURSIVE r (n) AS (SELECT 4 UNION SELECT (SELECT max(note::int) FROM costs WHERE van = v.van)
         FROM r JOIN vans v ON v.van = n - 3) SELECT n FROM r",
        "SELECT depot, n FROM depots, LATERAL (SELECT note::int AS n FROM costs WHERE van = depot UNION ALL SELECT size) u",
        "SELECT starts FROM hires JOIN trips ON at >= starts AND (at < starts + span OR span IS NULL)",
        "SELECT starts FROM hires JOIN trips ON at + interval '1 hour' > starts AND at < starts + span",
    ];
    let wrong = wrong_over_fleet(queries.map(String::from));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// A query of the integers `k` and `x`, in which the text `v` is cast here and there.
fn nest(dice: &Dice, depth: usize) -> String {
    if depth == 0 {
        let filter = dice.pick(&["true", "true", "k < 3", "k < 3", "v::int > 1", "k < 3 AND v::int > 1"]);
        return format!("SELECT k, {} AS x FROM t{} WHERE {filter}", dice.pick(&["id", "v::int"]), dice.roll(3));
    }
    let shape = dice.pick(&[
        "SELECT a.k, b.x FROM @a JOIN @b ON a.k = b.k",
        "SELECT a.k, a.x FROM @a JOIN @b ON a.k = b.k AND a.x <= b.x",
        "SELECT a.k, b.x FROM @a JOIN @b ON a.x = b.k",
        "SELECT a.k, b.x FROM @a LEFT JOIN @b ON a.k = b.k",
        "SELECT a.k, a.x FROM @a LEFT JOIN @b ON a.k = b.k AND b.x > a.x",
        "SELECT a.k, a.x FROM @a LEFT JOIN @b ON a.k = b.k AND b.x > 2 WHERE b.k IS NULL",
        "SELECT k, b.x FROM @a FULL JOIN @b USING (k)",
        "SELECT k, x FROM @a WHERE EXISTS (SELECT FROM @b WHERE b.k = a.k AND b.x > 1)",
        "SELECT k, x FROM @a WHERE NOT EXISTS (SELECT FROM @b WHERE b.k = a.k AND b.x > 2)",
        "SELECT k, x FROM @a WHERE EXISTS (SELECT FROM @b WHERE b.k = a.k AND b.x > a.x)",
        "SELECT k, x FROM @a WHERE x NOT IN (SELECT x FROM @b WHERE b.k = a.k)",
        "SELECT k, x FROM @a WHERE k > 2 OR x < (SELECT max(x) FROM @b WHERE b.k = a.k)",
        "SELECT k, (SELECT sum(x)::int FROM @b WHERE b.k = a.k) AS x FROM @a",
        "SELECT k, (SELECT count(*)::int FROM @b WHERE b.k <= a.k) AS x FROM @a",
        "SELECT k, (SELECT x FROM @b WHERE b.k = a.k ORDER BY x LIMIT 1) AS x FROM @a",
        "SELECT k, (SELECT v::int FROM t1 WHERE id <= a.k * 2 ORDER BY id DESC LIMIT 1) AS x FROM @a",
        "SELECT k, (SELECT id FROM t2 WHERE id <= a.k * 2 AND v::int > 1 ORDER BY id DESC LIMIT 1) AS x FROM @a",
        "SELECT k, min(x) AS x FROM @a GROUP BY k",
        "SELECT k, count(*)::int AS x FROM @a GROUP BY k HAVING count(*) < 2",
        "SELECT DISTINCT k, 1 AS x FROM @a",
        "SELECT k, k AS x FROM @a ORDER BY k LIMIT 4",
        "SELECT k, k AS x FROM @a ORDER BY k DESC LIMIT 2",
        "SELECT k, k AS x FROM @a ORDER BY k DESC LIMIT 2 OFFSET 3",
        "SELECT k, lag(max(x)) OVER (ORDER BY k) AS x FROM @a GROUP BY k",
        "SELECT k, n AS x FROM @a, generate_series(1, x % 3) n",
        "SELECT * FROM @a UNION ALL SELECT * FROM @b",
        "SELECT * FROM @a EXCEPT SELECT * FROM @b",
        "SELECT * FROM @a WHERE k < 3",
        "SELECT * FROM @a WHERE x < 3",
        "WITH RECURSIVE r (k, x) AS (SELECT 1, 1 UNION SELECT a.k, a.x % 3 FROM r JOIN @a ON a.k = r.x) SELECT * FROM r",
    ]);
    shape
        .replace("@a", &format!("({}) a", nest(dice, depth - 1)))
        .replace("@b", &format!("({}) b", nest(dice, dice.roll(depth))))
}

/// The tables that a [`nest`] reads, each of which has this `text` in one row.
fn fill(text: &str) -> String {
    let tables = ["(5, 3, '2'), (6, 4, '?')", "(5, 3, '?'), (6, 3, '3')", "(5, 2, '3'), (6, 3, '?'), (7, 4, '1')"];
    let table = |(at, rows): (usize, &str)| {
        format!(
            "CREATE TABLE t{at} (id int PRIMARY KEY, k int, v text); INSERT INTO t{at} VALUES (1, 1, '1'), (2, 1, '2'), (3, 2, '{at}'), (4, NULL, NULL), {rows};"
        )
    };
    tables.into_iter().enumerate().map(table).join("").replace('?', text)
}

#[test]
fn an_answer_never_depends_on_a_value_that_failed() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run(&fill("bad"));
    let mut mended = ["0", "2", "3", "9"].map(|text| {
        let mut client = postgres.new_database();
        client.batch_execute(&(fill(text) + "ANALYZE")).unwrap();
        client
    });
    let mut answered = 0;
    let mut needless = 0;
    for seed in seeds(0..400) {
        let sql = nest(&Dice::new(seed), 1 + seed as usize % 3);
        match ask(&mut pair.ours, &sql) {
            Err(code) => {
                assert_eq!(code, "22P02", "{sql}");
                if mended.iter_mut().chain([&mut pair.theirs]).map(|client| ask(client, &sql)).all_equal() {
                    eprintln!("PostgreSQL answers {sql}");
                    needless += 1;
                }
            }
            ours => {
                mended.iter_mut().for_each(|client| assert_eq!(ours, ask(client, &sql), "seed {seed}: {sql}"));
                answered += 1;
            }
        }
    }
    eprintln!("{answered} queries were answered, and {needless} more could have been.");
    assert!(answered >= 20 * needless, "too many queries fail that PostgreSQL answers");
}

#[test]
fn a_subquery_that_could_fail_still_guards_a_key() {
    let queries = [
        "SELECT id, size FROM costs LEFT JOIN depots ON depot = note::int WHERE $",
        "SELECT id, size FROM costs JOIN depots ON depot = note::int WHERE $",
        "SELECT * FROM (SELECT van, note::int, count(*) FROM costs GROUP BY 1, 2) q WHERE $",
        "SELECT id FROM costs WHERE note::int IN (SELECT depot FROM depots) AND $",
    ];
    let guarded = |query: &str| query.replace('$', "van IN (SELECT depot FROM depots WHERE 2 / size = 2)");
    assert_eq!(wrong_over_fleet(queries.map(guarded)), [""; 0]);
}

#[test]
fn a_condition_that_rejects_padded_rows_guards_an_outer_join() {
    let queries = [
        "SELECT id FROM costs c LEFT JOIN $ WHERE stops > 0",
        "SELECT id FROM costs c FULL JOIN $ WHERE stops > 0",
        "SELECT id FROM costs c LEFT JOIN $ WHERE stops > 10 OR budget > 10",
        "SELECT id, size FROM costs c LEFT JOIN $ LEFT JOIN depots ON depot = v.van WHERE stops > 0",
        "SELECT * FROM (SELECT stops, count(*) FROM costs c LEFT JOIN $ GROUP BY 1) q WHERE stops > 0",
        "SELECT w.* FROM (SELECT x.van, depot / size AS share FROM (SELECT van, budget / stops AS b, g FROM vans,
         generate_series(1, at) g) x FULL JOIN depots ON b < size WHERE 6 / g = 7) w JOIN parked USING (van)",
    ];
    let joined = |query: &str| query.replace('$', "vans v ON v.van = c.van AND pence / stops < 3");
    assert_eq!(wrong_over_fleet(queries.map(joined)), [""; 0]);
}
#[test]
fn a_view_that_skips_always_answers_and_the_row_that_breaks_another_is_always_named() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run(&fill("bad"));
    let set =
        |from: &str, to: &str| (0..3).map(|at| format!("UPDATE t{at} SET v = '{to}' WHERE v = '{from}';")).join("");
    ask(&mut pair.theirs, &set("bad", "7")).unwrap();
    let mut broken = 0;
    for seed in seeds(0..40) {
        let sql = nest(&Dice::new(seed), 1 + seed as usize % 3);
        let mut ours =
            |statement: &str| ask(&mut pair.ours, statement).map_err(|code| format!("{code}: {statement}: {sql}"));
        ours(&format!("CREATE MATERIALIZED VIEW strict AS {sql}")).unwrap();
        ours(&format!("CREATE MATERIALIZED VIEW lenient WITH (on_error = 'skip') AS {sql}")).unwrap();
        let [strict, lenient] = ["TABLE strict", "TABLE lenient"].map(&mut ours);
        let [errors, skipped] = ["SHOW ERRORS FROM strict", "SHOW ERRORS FROM lenient"].map(|it| ours(it).unwrap());
        let count = |listed: &[String]| listed.iter().filter(|row| row.contains(r#""v": "bad""#)).count();
        assert!(lenient.is_ok(), "seed {seed}: {lenient:?}");
        assert_eq!(strict.is_err(), count(&errors) > 0, "seed {seed}: {sql}: {errors:?}");
        assert!(count(&skipped) > 0 || strict == lenient, "seed {seed}: {sql}: {skipped:?}");
        broken += usize::from(strict.is_err());

        ours(&set("bad", "7")).unwrap();
        let mended = ours("TABLE lenient").unwrap();
        assert_eq!(ours("SHOW ERRORS FROM lenient").unwrap(), ["~0"], "seed {seed}: {sql}");
        ours(&(set("7", "bad") + "DROP MATERIALIZED VIEW strict, lenient")).unwrap();
        assert_eq!(Ok(mended), ask(&mut pair.theirs, &sql), "seed {seed}: {sql}");
    }
    assert!(broken >= 5, "only {broken} views were broken");
}
