//! Queries whose answers are compared row by row, in order: asked once, and kept as materialized views while rows
//! change.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask, ask_in_order, server};

const ROUTES: &str = "
    CREATE TABLE r (route int, delay int, hub int, cost numeric, note text);
    INSERT INTO r VALUES (1, 5, 1, 1.50, 'the quick brown fox'), (2, 50, 2, 0.5, 'b a'), (3, 500, 1, 12, 'z y x'),
                         (4, 7, 2, 3.25, 'c a b');
    CREATE VIEW late AS SELECT route, hub FROM r ORDER BY delay DESC";
const WORST: &str = "VIEW worst AS SELECT route, delay FROM r ORDER BY delay DESC LIMIT 3";
const DEAREST: &str = "VIEW dearest AS SELECT route FROM r ORDER BY cost DESC";
const CHANGES: [&str; 2] = [
    "INSERT INTO r VALUES (5, 60, 1, 0.75, 'n m'), (0, 900, 2, 2, 'k j l')",
    "DELETE FROM r WHERE route = 3; UPDATE r SET delay = 55 WHERE route = 1",
];

#[test]
fn an_inner_order_reaches_whatever_depends_on_it() {
    compare_in_order(&[
        "SELECT * FROM worst LIMIT 1",
        "SELECT route FROM worst LIMIT 1",
        "SELECT route FROM dearest WHERE route > 0 OFFSET 1",
        "SELECT * FROM worst WHERE route > 0",
        "SELECT route + 1 AS next FROM late WHERE hub IN (SELECT 1 FROM r OFFSET 0) OR route > 1",
        "SELECT string_agg(route::text, ','), array_agg(route), jsonb_agg(route) FROM worst",
        "SELECT array_agg(DISTINCT route) AS a, array_agg(route ORDER BY hub, route) AS b FROM late",
        "SELECT hub, array_agg(route) FROM (SELECT * FROM r ORDER BY hub, delay DESC) x GROUP BY hub ORDER BY hub",
        "SELECT * FROM (SELECT * FROM r ORDER BY delay DESC) x LIMIT 1",
        "WITH a AS (SELECT route FROM r ORDER BY -delay), b AS (SELECT route * 2 AS twice FROM a) SELECT * FROM b LIMIT 2",
        "SELECT route FROM late ORDER BY route",
        "SELECT FROM late LIMIT 2",
        "SELECT route FROM late, (SELECT count(*) FROM r) total LIMIT 2",
        "SELECT ARRAY(SELECT route FROM late)",
        "SELECT route, (SELECT x.route FROM (SELECT * FROM r i WHERE i.hub = o.hub ORDER BY delay DESC) x LIMIT 1) AS top,
                ARRAY(SELECT route FROM late WHERE hub = o.hub) FROM r o ORDER BY route",
        "SELECT (SELECT array_agg(late.route)) FROM late",
        "SELECT route, row_number() OVER (), rank() OVER (), lag(route) OVER (), first_value(route) OVER (),
                sum(route) OVER (ROWS 1 PRECEDING), count(*) OVER (), cume_dist() OVER (), ntile(2) OVER () FROM late",
        "SELECT DISTINCT ON (hub) hub, route FROM (SELECT * FROM r ORDER BY hub, delay DESC) x",
        "SELECT DISTINCT ON (hub) route FROM (SELECT * FROM r ORDER BY hub, delay DESC) x ORDER BY hub",
        "SELECT string_agg(x, '') FROM (VALUES ('c'), ('a'), ('b')) t (x)",
    ]);
}

#[test]
fn an_order_that_nothing_depends_on_leaves_the_plan_as_it_is() {
    let server = server();
    let mut client = server.connect().unwrap();
    ask(&mut client, ROUTES).unwrap();
    for query in [
        "SELECT hub, sum(route) FROM # x WHERE route > 1 GROUP BY hub",
        "SELECT DISTINCT hub FROM # x",
        "SELECT route FROM # x ORDER BY hub LIMIT 1",
        "SELECT x.route, r.note FROM # x JOIN r USING (hub)",
        "SELECT note FROM r WHERE hub IN (SELECT route FROM # x)",
        "SELECT hub, rank() OVER (ORDER BY route) FROM # x",
    ] {
        let [plain, sorted] = ["", "ORDER BY cost / delay"].map(|order| {
            let query = query.replace('#', &format!("(SELECT route, hub FROM r {order})"));
            ask_in_order(&mut client, &format!("EXPLAIN {query}")).unwrap()
        });
        assert_eq!(plain, sorted, "{query}");
    }
}

#[test]
fn a_set_returning_function_gives_its_rows_in_order() {
    compare_in_order(&[
        r#"SELECT array(SELECT jsonb_array_elements_text('["c","a","b"]'))"#,
        "SELECT string_agg(x, ' ') FROM unnest(string_to_array('the quick brown fox', ' ')) x",
        "SELECT * FROM generate_series(5, 1, -1) LIMIT 3",
        "SELECT x FROM unnest(ARRAY[3, 1, 2]) WITH ORDINALITY t (x, n) WHERE n > 0",
        "SELECT route, string_agg(word, '-') FROM (SELECT * FROM r ORDER BY route) r, unnest(string_to_array(note, ' ')) word
         GROUP BY route ORDER BY route",
        "SELECT route, (SELECT string_agg(word, '-') FROM unnest(string_to_array(note, ' ')) word) FROM r ORDER BY route",
        "SELECT word FROM r, unnest(string_to_array(note, ' ')) word WHERE route = 1",
        "SELECT route, unnest(string_to_array(note, ' ')) FROM r ORDER BY delay",
        "SELECT unnest(ARRAY[9, route]) FROM worst LIMIT 3",
        "SELECT generate_series(2, 1, -1) FROM r ORDER BY delay FETCH FIRST 1 ROW WITH TIES",
        "SELECT DISTINCT ON (a) a, generate_series(1, 3) FROM (VALUES (1)) t (a) ORDER BY a",
        "SELECT DISTINCT ON (hub) route, generate_series(2, 1, -1) FROM r ORDER BY hub, delay DESC",
        "SELECT DISTINCT ON (hub) hub, generate_series(1, 3) g FROM r ORDER BY hub, g DESC",
        "SELECT DISTINCT ON (a) a, generate_series(3, 1, -1) FROM (VALUES (1)) t (a)",
    ]);
}

#[test]
fn a_deviation_is_rounded_once() {
    compare_in_order(&[
        "SELECT stddev(x) FROM (VALUES (103), (513)) t (x)",
        "SELECT g, stddev(g * i * 7919 % 1009), stddev_pop(g * i * 7919 % 1009 * 0.01)
         FROM generate_series(1, 400) g, generate_series(1, 2) i GROUP BY g ORDER BY g",
    ]);
}

#[test]
fn an_interval_is_rounded_to_its_precision() {
    compare_in_order(&[
        "SELECT interval(0) '1.6 seconds' AS a, interval(2) '1 day -01:23:45.675' AS b, interval '1.25' second(1) AS c,
                interval(6) '1:30' AS d, interval '7' second AS e",
    ]);
}

#[test]
fn unusual_casts_agree_or_are_refused() {
    compare_in_order(&[
        r#"SELECT 'abc'::"char" AS a, ''::"char" AS b, (-1)::oid AS c, '-2'::oid AS d, 4294967295::oid AS e"#,
        r#"SELECT note::"char", (-route)::oid FROM r ORDER BY route"#,
    ]);
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    assert!(!pair.run("SELECT 4294967296::oid") && !pair.run("SELECT (-1)::bigint::oid"));
    for refused in ["ARRAY[[1], [2]]::text[]", r#"65::"char""#, r#"'é'::"char""#] {
        assert_eq!(ask(&mut pair.ours, &format!("SELECT {refused}")), Err("0A000".into()), "{refused}");
    }
}

#[test]
fn a_single_byte_is_cast_by_its_code() {
    compare_in_order(&[
        r#"SELECT '3'::"char"::int AS a, ''::"char"::int AS b, ARRAY['7'::"char"]::int[] AS c, '3'::"char"::text::int AS d"#,
        r#"SELECT route::text::"char"::int FROM r ORDER BY route"#,
    ]);
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for ty in ["bigint", "smallint", "numeric", "float8", "bool", "jsonb", "bytea", "oid", "interval"] {
        assert_eq!(ask(&mut pair.ours, &format!(r#"SELECT '1'::"char"::{ty}"#)), Err("42804".into()), "{ty}");
    }
    assert!(ask(&mut pair.ours, r#"SELECT ARRAY[65]::"char"[]"#).is_err());
}

#[test]
fn a_vector_of_the_catalog_counts_from_zero_after_a_cast() {
    compare_in_order(&[
        "SELECT (v::int2[])[0] AS a, (v::int2[])[0:1] AS b, array_lower(v::int[], 1), array_upper(v::int2[], 1),
                array_position(v, 6::int2) AS c, array_position(v::int[], 7) AS d, array_positions(v, 5::int2)
         FROM (SELECT ('5 6 ' || g)::int2vector FROM generate_series(7, 8) g ORDER BY g) t (v)",
        "SELECT ('5 6'::int2vector::int2[])[0] AS a, array_upper('5 6'::int2vector::int[], 1), array_to_string(trim_array(v, 1), ' ') AS f,
                6 = ANY (v::int[]) AS b, v::int2[] @> ARRAY[7::int2] AS c, array_to_string(v::text[], ','),
                ARRAY(SELECT unnest(v::int2[])) AS d, ARRAY(SELECT generate_subscripts(v::int2[], 1)) AS e
         FROM (SELECT ('5 6 ' || g)::int2vector FROM generate_series(7, 8) g ORDER BY g) t (v)",
    ]);
}

#[test]
fn an_array_that_would_count_from_zero_is_refused() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for query in [
        "SELECT a[1] FROM (SELECT ('5 ' || g)::int2vector::int2[] FROM generate_series(7, 8) g) t (a)",
        "SELECT ('5 6'::int2vector || 7::int2)[1]",
        "SELECT '5 6'::int2vector::int2[] = '{5,6}'",
    ] {
        let refusal = format!("{:?}", ask(&mut pair.ours, query).unwrap_err());
        assert!(refusal.contains("0A000"), "{query}: {refusal}");
    }
}

#[test]
fn a_series_of_bigints_may_span_their_whole_range() {
    compare_in_order(&[
        "SELECT g FROM (VALUES
             (1, -9223372036854775807, 9223372036854775807, 4611686018427387904),
             (2, -9223372036854775808, 9223372036854775807, 9223372036854775807),
             (3, 9223372036854775807, -9223372036854775808, -9223372036854775808),
             (4, 9223372036854775807, -9223372036854775808, -3074457345618258603),
             (5, 9223372036854775807, -9223372036854775808, 1),
             (6, -9223372036854775808, 9223372036854775807, -1),
             (7, 9223372036854775805, 9223372036854775807, 1)) t (id, low, high, stride),
           generate_series(low, high, stride) g ORDER BY id, g",
        "SELECT generate_series(-9223372036854775807, 9223372036854775807, 6148914691236517204)",
    ]);
}

#[test]
fn a_constant_that_no_row_could_use_is_refused_when_the_view_is_created() {
    let server = server();
    let mut client = server.connect().unwrap();
    ask(&mut client, "CREATE TABLE t (n int, s text, at timestamptz)").unwrap();
    for (index, (refused, accepted)) in [
        ("to_char(n, 'EEEE')", "to_char(n, s)"),
        ("to_char(n, 'R' || 'N')", "to_char(n, '9' || '99')"),
        ("to_date(s, 'YYYY TZ')", "to_date(s, 'YYYY-MM-DD')"),
        ("to_timestamp(s, 'YYYY OF')", "to_timestamp(s, s)"),
        ("s ~ 'a(?=b)'", "s ~ 'a(b)'"),
        ("s !~* '('", "s !~* s"),
        ("substring(s FROM '[')", "substring(s FROM '[a]')"),
        ("regexp_count(s, '(a)\\1')", "regexp_count(s, NULL)"),
        ("regexp_replace(s, s, 'b', 'z')", "regexp_replace(s, s, 'b', 'gi')"),
        ("regexp_replace(s, '*', 'b')", "regexp_replace(s, 'a*', 'b')"),
        ("s NOT LIKE 'a\\'", "s NOT LIKE 'a\\' ESCAPE '!'"),
        ("s LIKE s ESCAPE 'ab'", "s LIKE s ESCAPE 'a'"),
        ("date_bin('1 month', at, at)", "date_bin('1 day', at, at)"),
        ("at AT TIME ZONE 'No/Where'", "at AT TIME ZONE s"),
        ("date_trunc('fortnight', at)", "date_trunc('week', at)"),
        ("format('%d', s)", "format('%s', s)"),
    ]
    .into_iter()
    .enumerate()
    {
        let mut create =
            |value| ask(&mut client, &format!("CREATE MATERIALIZED VIEW v{index} AS SELECT {value} FROM t"));
        assert!(create(refused).is_err(), "{refused} was accepted");
        assert_eq!(create(accepted).err(), None, "{accepted} was refused");
    }
}

/// PostgreSQL's materialized views are not kept up to date, so there every view is a plain one.
fn compare_in_order(queries: &[&str]) {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    assert!(pair.run(ROUTES));
    for view in [WORST, DEAREST] {
        ask(&mut pair.ours, &format!("CREATE MATERIALIZED {view}")).unwrap();
        ask(&mut pair.theirs, &format!("CREATE {view}")).unwrap();
    }
    for (index, query) in queries.iter().enumerate() {
        ask(&mut pair.ours, &format!("CREATE MATERIALIZED VIEW v{index} AS {query}")).expect(query);
    }
    for change in [None].into_iter().chain(CHANGES.map(Some)) {
        assert!(change.is_none_or(|change| pair.run(change)));
        for (index, query) in queries.iter().enumerate() {
            let expected = Ok(ask_in_order(&mut pair.theirs, query).expect(query));
            assert_eq!(ask_in_order(&mut pair.ours, query), expected, "{query}");
            assert_eq!(ask_in_order(&mut pair.ours, &format!("TABLE v{index}")), expected, "a view of {query}");
        }
    }
}

#[test]
fn an_as_of_join_takes_times_of_different_types() {
    let server = crate::pair::server();
    let mut client = server.connect().unwrap();
    let query = "SELECT cents FROM (VALUES (timestamptz '2027-02-05 10:00')) s (at)
        ASOF JOIN (VALUES (date '2027-01-01', 50), ('2027-02-01', 80), ('2027-03-01', 90)) t (since, cents)
        MATCH_CONDITION (s.at >= t.since) ON true";
    assert_eq!(crate::pair::ask(&mut client, query).unwrap(), ["80", "~1"]);
}
