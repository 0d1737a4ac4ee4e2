//! Queries whose values must be PostgreSQL's, where the binder or the planner restates what was written.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask, server};

/// Runs each line of `script` on both, and fails with all the lines on which they differ or PostgreSQL fails.
fn same(script: &str) {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    let mut wrong = Vec::new();
    for sql in script.lines().map(str::trim) {
        let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| ask(client, sql));
        wrong.extend((ours != theirs || theirs.is_err()).then(|| format!("{sql}\n  {ours:?}\n  {theirs:?}")));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn equal_ages_tie_whatever_their_scale() {
    same(
        "CREATE TABLE jobs (id int, priority int, queued numeric)
         INSERT INTO jobs VALUES (1, 1, 17), (2, 9, 17.0), (3, 5, 17.000), (4, 9, 18)
         SELECT id, rank() OVER (ORDER BY extract(epoch FROM now()) - queued DESC) FROM jobs
         SELECT id FROM jobs ORDER BY extract(epoch FROM now()) - queued DESC FETCH FIRST 1 ROW WITH TIES
         SELECT id FROM jobs ORDER BY extract(epoch FROM now()) - queued DESC, priority DESC LIMIT 1",
    );
}

#[test]
fn the_lists_of_a_group_pair_up_as_its_rows_do() {
    same("CREATE TABLE t (g int, n int, a text, b text, at int)
         INSERT INTO t VALUES (1, 3, 'p', '9', 5), (1, 2, 'q', '1', 5), (1, 1, 'q', 'x', 5), (1, 4, NULL, '5', 4), (2, 7, 'r', '2', 1)
         INSERT INTO t SELECT 3, 0, repeat('a', 99) || n, repeat('b', 99) || 9 - n, 1 FROM generate_series(1, 8) n
         SELECT g, unnest(x), unnest(y), unnest(z) FROM (SELECT g, array_agg(a) x, array_agg(b) y, array_agg(n) z FROM t GROUP BY g) s
         SELECT string_to_table(x, ','), jsonb_array_elements(y) FROM (SELECT string_agg(b, ',') x, jsonb_agg(n) y FROM t) s
         SELECT unnest(x), unnest(y) FROM (SELECT array_agg(a ORDER BY at) x, array_agg(b ORDER BY at) y FROM t GROUP BY ROLLUP (g)) s
         SELECT unnest(x), unnest(y), z FROM (SELECT array_agg(a) x, array_agg(n) y, array_agg(n ORDER BY n) z FROM t) s
         SELECT g FROM t GROUP BY g HAVING ((array_agg(a ORDER BY at DESC))[1], (array_agg(b ORDER BY at DESC))[1]) IN (SELECT a, b FROM t)
         SELECT (x ->> '5', y ->> '5') IN (SELECT n::text, b FROM t) FROM (SELECT jsonb_object_agg(at, n) x, jsonb_object_agg(at, b) y FROM t) s
         SELECT unnest(x), cardinality(y) FROM (SELECT array_agg(b::int) FILTER (WHERE b < 'a') x, array_agg(a) y FROM t) s");
}

#[test]
fn a_key_of_grouping_sets_is_read_only_where_it_is_written() {
    same("CREATE TABLE t (hub int, code text, tags int[])
         INSERT INTO t VALUES (1, 'X1', '{1}'), (3, 'S1', '{}'), (NULL, 'S1', '{3}')
         SELECT code NOT LIKE 'X%', code LIKE 'X%' FROM t GROUP BY ROLLUP (code, code LIKE 'X%')
         SELECT CASE hub WHEN 1 THEN 'a' ELSE 'b' END, CASE WHEN hub = 1 THEN 'a' END FROM t GROUP BY ROLLUP (hub, hub = 1)
         SELECT hub IS NOT NULL, hub IS NULL, grouping(hub IS NULL) FROM t GROUP BY ROLLUP (hub, 2)
         SELECT hub NOT IN (1, 2), count(hub IN (1, 2)) FROM t GROUP BY ROLLUP (hub, hub IN (1, 2))
         SELECT hub FROM t GROUP BY ROLLUP (hub, hub >= 1) HAVING hub BETWEEN 1 AND 2 OR hub IS NULL
         SELECT hub = ANY (tags) FROM t GROUP BY ROLLUP ((hub, tags), cardinality(tags))
         SELECT hub IS DISTINCT FROM 1 FROM t GROUP BY ROLLUP (hub, hub IS NOT DISTINCT FROM 1)
         SELECT DISTINCT (hub + 1) * 2, hub + 1 IN (SELECT 2), (hub + 1)::text FROM t GROUP BY CUBE (hub + 1, code) ORDER BY (hub + 1) * 2
         SELECT x, y FROM (SELECT hub AS x, hub AS y FROM t) s GROUP BY GROUPING SETS ((x), (y))");
}

#[test]
fn a_prepared_statement_finds_the_keys_of_its_grouping_sets() {
    let server = server();
    for sql in [
        "SELECT a + 1 FROM (VALUES (1)) v (a) WHERE a + 1 > $1 GROUP BY ROLLUP (a + 1) ORDER BY 1",
        "SELECT DISTINCT 2 AS c FROM (VALUES (1)) v (a) WHERE a > $1 GROUP BY ROLLUP (c) ORDER BY c",
    ] {
        let rows = server.connect().unwrap().query(sql, &[&0_i32]).unwrap();
        assert_eq!(Vec::<Option<i32>>::from_iter(rows.iter().map(|row| row.get(0))), [Some(2), None], "{sql}");
    }
}

#[test]
fn keys_of_grouping_sets_may_differ_only_in_their_parameters_or_be_in_every_set() {
    let server = server();
    let mut client = server.connect().unwrap();
    let sql = "SELECT a + $1, a + $2 FROM (VALUES (1)) v (a) GROUP BY ROLLUP (1, 2) ORDER BY 1, 2";
    let rows = client.query(sql, &[&1_i32, &2_i32]).unwrap();
    let rows = Vec::<[Option<i32>; 2]>::from_iter(rows.iter().map(|row| [row.get(0), row.get(1)]));
    assert_eq!(rows, [[Some(2), Some(3)], [Some(2), None], [None, None]]);
    assert_eq!(client.query("SELECT 0, 0 FROM (VALUES (1)) v (a) GROUP BY 1, 2, ROLLUP (a)", &[]).unwrap().len(), 2);
}

#[test]
fn one_expression_is_refused_as_two_keys_of_grouping_sets() {
    let server = server();
    let sql = "SELECT a AS x, a AS y FROM (VALUES (1)) v (a) GROUP BY GROUPING SETS ((x), (y))";
    assert_eq!(ask(&mut server.connect().unwrap(), sql), Err("0A000".into()));
}

#[test]
fn rows_with_nulls_are_tested_as_in_postgresql() {
    same(
        "CREATE TABLE t (id int, a int, b text)
         INSERT INTO t VALUES (1, 1, NULL), (2, 2, 'z'), (3, NULL, NULL), (NULL, NULL, NULL), (4, 0, '')
         SELECT id, p IS NULL, p IS NOT NULL FROM (SELECT id, CASE WHEN id > 0 THEN (a, b) END AS p FROM t) s
         SELECT id, coalesce((a, b), (0, 'x'::text)) IS NULL, ((a, b), a) IS NULL, ROW((a, b)) IS NOT NULL FROM t
         SELECT id, p IS NULL, p IS NOT NULL FROM (SELECT id, ((a, b), a) AS p FROM t) s
         SELECT id, (SELECT u FROM t u WHERE u.id = t.id) IS NOT NULL, t IS NULL FROM t
         SELECT id, (a, b) = ANY (ARRAY[(1, NULL::text), (2, 'z'::text)]), (a, b) <> ALL (ARRAY[(1, NULL::text)]) FROM t
         SELECT id, ROW(a) IN (ROW(a)), ROW(a) NOT IN (ROW(1), ROW(2)), (a, b) IN ((1, NULL), (2, 'z')) FROM t
         SELECT id, ROW(t.*) = ROW(t.*), t = t, ROW(t.*) = t, t IN ((id, a, b)), ROW(t.*) IN (SELECT * FROM t) FROM t
         SELECT id, p = ROW(a), ROW(a) IS DISTINCT FROM p, ROW(a) IN (p) FROM (SELECT id, a, ROW(a) AS p FROM t) s",
    );
}

#[test]
fn statistics_of_floats_take_any_magnitude() {
    same("CREATE TABLE t (g int, x float8, y float8)
         INSERT INTO t VALUES (1, 1e-174, 1), (1, 3e-174, 2), (2, 'inf', 1), (2, 2, 1), (3, 1, 1), (3, 2, -1), (3, 3, -3)
         SELECT g, variance(x), stddev(x) < 1e-100, regr_sxx(y, x), covar_pop(x, x) < 1e-100 FROM t GROUP BY g
         SELECT g, corr(x, y), regr_slope(x, y), regr_r2(x, y), regr_intercept(x, y), covar_samp(x, y) FROM t WHERE g > 1 GROUP BY g
         SELECT g, corr(y, x), regr_slope(y, x), regr_r2(y, x), regr_sxy(y, x) FROM t WHERE g > 1 GROUP BY g
         SELECT regr_r2(x, y), regr_slope(x, y) > 0 FROM t WHERE g = 1
         SELECT regr_intercept(y * 1e120, x * 1e120) > 0 FROM t WHERE g = 3
         SELECT variance('1'), stddev_pop('1')");
}

#[test]
fn a_variance_that_could_not_be_exact_is_refused() {
    let server = server();
    let sql = "SELECT variance(x) FROM (VALUES (3e-500), (4e-500 - 1e-16383)) v (x)";
    assert_eq!(ask(&mut server.connect().unwrap(), sql), Err("0A000".into()));
}

#[test]
fn functions_of_doubles_give_the_nearest_double() {
    same(
        "SELECT n, power(10::float8, n), exp(n::float8), ln(n + 23::float8), sin(n::float8), atan2(n, 0.1) FROM generate_series(-22, 22) n",
    );
}

#[test]
fn a_table_made_by_a_query_keeps_only_the_limits_that_were_written() {
    same("CREATE TABLE a (v varchar(3), n numeric(4, 1), at timestamp(1), c char(2))
         INSERT INTO a VALUES ('abc', 1, '2020-01-01', 'x')
         CREATE VIEW w AS SELECT at::timestamp(0) AS at, v::varchar(9) AS v FROM a
         CREATE TABLE cast_ AS SELECT '2020-01-01'::timestamp(0) AS a, s.*, 1::numeric(5, 2) AS c, w.at FROM (SELECT n::numeric(6, 3) AS b FROM a) s, w
         INSERT INTO cast_ VALUES ('2027-01-01 10:00:00.66', 1.23456, 1.23456, '2027-01-01 10:00:00.66')
         SELECT * FROM cast_
         CREATE TABLE made AS SELECT lag(v) OVER () AS a, max(c) AS b, array_agg(v) AS c, n::numeric AS d, max(at) AS e FROM a GROUP BY v, n
         INSERT INTO made VALUES ('abcdef', 'ab', '{abcdef}', 1.2345, '2027-01-01 10:00:00.66')
         SELECT * FROM made
         CREATE TABLE kept AS SELECT coalesce(n, n) AS a, at, n AS b FROM a UNION ALL SELECT n, at, 2.55 FROM a
         INSERT INTO kept VALUES (1.2345, '2027-01-01 10:00:00.66', 1.2345)
         SELECT * FROM kept");
}

#[test]
fn json_has_the_values_that_postgresql_gives_it() {
    same(
        r#"SELECT to_jsonb(g.*), to_jsonb(h), h, to_jsonb(o) FROM generate_series(1, 1) g, unnest('{2}'::int[]) h (x), unnest('{3}'::int[]) WITH ORDINALITY o
         SELECT to_jsonb(e), to_jsonb(e.*), ROW(e.*), json_agg(e.*) FROM jsonb_array_elements('[1]') e GROUP BY e.value
         SELECT to_jsonb(7::oid), json_build_object('a', 7::oid), to_json(ARRAY[7::oid]), jsonb_agg(7::oid)
         SELECT j -> 'a', j ->> 'a', j #> '{a,y}', j #>> '{a}', json_object_keys(j) FROM (SELECT '{"z": 1, "a": {"y":1e1,  "b":2}}'::json) s (j)
         SELECT string_agg(key || value::text, ' ') FROM json_each('{"z": 1, "aa": {"y":1,  "b":2}, "z": [1,2]}')
         SELECT json_array_elements('[{"y":1,  "b":2}, 1.0e1]'), json_array_elements_text('[{"y":1,  "b":2}, "\u0041"]')"#,
    );
}

#[test]
fn an_inner_join_shows_the_using_column_that_needs_no_conversion() {
    same(
        "CREATE TABLE a (k int, c varchar(3)); CREATE TABLE b (k numeric, c text); CREATE TABLE c (k numeric(4, 1))
         INSERT INTO a VALUES (1, 'x'); INSERT INTO b VALUES (1.00, 'x'); INSERT INTO c VALUES (1)
         SELECT k, c FROM a NATURAL JOIN b
         SELECT k FROM b JOIN a USING (k)
         SELECT k FROM a LEFT JOIN b USING (k)
         SELECT k FROM a JOIN c USING (k)
         SELECT k FROM c JOIN a USING (k)
         SELECT k FROM c JOIN b USING (k)
         SELECT k FROM b JOIN c USING (k)",
    );
}

#[test]
fn distinct_intervals_keep_their_months_and_days_in_a_sum() {
    same("CREATE TABLE t (g int, stay interval)
         INSERT INTO t VALUES (1, '1 month'), (1, '2 months'), (1, '1 month'), (1, '25 hours'), (1, NULL), (2, '1 day'), (2, '24 hours'), (3, NULL)
         SELECT g, sum(DISTINCT stay), avg(DISTINCT stay), count(DISTINCT stay) FROM t WHERE g <> 2 GROUP BY g
         SELECT sum(DISTINCT stay) = '1 day', count(DISTINCT stay) FROM t WHERE g = 2");
}

#[test]
fn a_correlated_recursion_has_rows_for_each_spelling_of_an_outer_value() {
    let reach = "(WITH RECURSIVE r (hub) AS (SELECT 1 UNION SELECT b FROM r JOIN $ ON a = hub) SELECT count(*) FROM r)";
    let edges =
        ["(SELECT * FROM links WHERE km <= max_km) l", "(SELECT DISTINCT a, b FROM links WHERE takes <= max_time) l"];
    same(&format!(
        "CREATE TABLE links (a int, b int, km numeric, takes interval); CREATE TABLE trucks (max_km numeric, max_time interval)
         INSERT INTO links VALUES (1, 2, 4, '1 hour'), (2, 3, 5, '2 hours'); INSERT INTO trucks VALUES (10.0, '1 day'), (10, '24 hours')
         SELECT max_km, {} FROM trucks",
        edges.map(|edges| reach.replace('$', edges)).join(", ")
    ));
}

#[test]
fn a_join_finds_every_element_of_a_long_array() {
    same("CREATE TABLE lists AS SELECT n % 2 AS k, n, ARRAY(SELECT i % 700 FROM generate_series(1, n) i) AS ids FROM unnest('{0,1,255,256,257,512,900}'::int[]) n
         CREATE TABLE ones AS SELECT id % 2 AS k, id FROM generate_series(0, 800) id
         SELECT n, count(*), sum(id) FROM lists JOIN ones ON id = ANY (ids) GROUP BY n
         SELECT n, count(*), sum(id) FROM lists l LEFT JOIN ones o ON l.k = o.k AND id = ANY (ids) GROUP BY n
         SELECT a.n, b.n FROM lists a JOIN lists b ON a.ids @> b.ids
         SELECT a.n, b.n FROM lists a JOIN lists b ON a.k = b.k AND a.ids[257:] && b.ids");
}

#[test]
fn a_view_may_compare_the_clock_with_many_values_of_a_row() {
    let server = server();
    let mut client = server.connect().unwrap();
    let rows =
        "SELECT i, now() - i * interval '1 day' - interval '12 hours', '1 day', 1440 FROM generate_series(0, 13) i";
    ask(&mut client, &format!("CREATE TABLE t (id int, at timestamptz, sla interval, mins int); INSERT INTO t {rows}"))
        .unwrap();
    let tests = [
        "at < now() - $ * sla",
        "at < now() - make_interval(mins => mins * $)",
        "floor(extract(epoch FROM now() - at) / 60) > mins * $",
    ];
    for (test, count) in tests.into_iter().zip([6, 5, 12]) {
        let arms = (1..=count).rev().map(|n| format!("WHEN {test} THEN $ ").replace('$', &n.to_string()));
        let view =
            format!("CREATE MATERIALIZED VIEW v AS SELECT id, CASE {} ELSE 0 END AS n FROM t", String::from_iter(arms));
        ask(&mut client, &view).expect(&view);
        let right = ask(&mut client, &format!("SELECT count(*) FROM v WHERE n = least(id, {count})"));
        assert_eq!(right.unwrap(), ["14", "~1"], "{view}");
        ask(&mut client, "DROP MATERIALIZED VIEW v").unwrap();
    }
}

#[test]
fn many_left_joins_may_search_one_array() {
    let joins = String::from_iter((1..=12).map(|n| format!(" LEFT JOIN d d{n} ON d{n}.k = ANY (f.tags)")));
    same(&format!(
        "CREATE TABLE f (tags int[]); CREATE TABLE d (k int); INSERT INTO f VALUES ('{{1}}'), ('{{2}}'); INSERT INTO d VALUES (1)
         SELECT * FROM f {joins}"
    ));
}

#[test]
fn a_pair_from_a_set_returning_function_is_one_column() {
    same(
        r#"CREATE TABLE t (n int, j jsonb)
         INSERT INTO t VALUES (1, '{"a": 1, "b c": "x,\"y", "": null}'), (2, '{"z": [1]}')
         SELECT jsonb_each(j) AS e FROM t
         SELECT *, q, (e).key, (q.e).value -> 0 FROM (SELECT n, jsonb_each(j) AS e FROM t) q
         SELECT b, (a).value IS NULL FROM (SELECT DISTINCT jsonb_each_text(j) AS e, 5 FROM t) q (a, b)
         SELECT m, (e).key FROM (SELECT jsonb_each(j) AS e, -n AS m FROM t ORDER BY 2 LIMIT 1) q
         WITH w AS (SELECT jsonb_each(j) AS e FROM t) SELECT (e).value FROM (SELECT * FROM w UNION ALL TABLE w) q
         INSERT INTO t VALUES (3, jsonb_build_object('long', repeat('x', 100000)))
         SELECT length((e).value) FROM (SELECT jsonb_each_text(j) AS e FROM t) q"#,
    );
}

#[test]
fn a_cast_cuts_a_name_and_a_computed_char_has_no_length() {
    same(&format!(
        "SELECT repeat('é', 40)::name, '{0}'::name, '{{{0}}}'::name[]
         CREATE TABLE t AS SELECT 'ab'::char(4) AS x
         CREATE VIEW v AS SELECT max(x) AS m, array_agg(x) AS a, min(x)::char(3) AS k FROM t
         CREATE TABLE copied AS TABLE v
         INSERT INTO copied VALUES ('z', '{{z}}', 'z'), ('longer', '{{longer}}', NULL)
         TABLE copied",
        "x".repeat(70)
    ));
}

#[test]
fn templates_read_signs_and_centuries_as_postgresql_does() {
    same("SELECT x, t, to_number(x, t) FROM unnest('{-12,12-,12+,<12>,1-,-1+,1.2-}'::text[]) x, unnest('{999,99S,99MI,99PL,SG99,99PR,99.9MI}'::text[]) t
         SELECT c, y, e, w, to_date(c || y || e, 'CC ' || w || ' BC') FROM unnest('{21,-6,00}'::text[]) c, unnest('{/00,/05,/105}'::text[]) y, unnest('{/AD,/BC}'::text[]) e, unnest('{YY,YYY}'::text[]) w");
}

#[test]
fn a_time_that_postgresql_reads_in_a_way_that_nobody_means_is_refused() {
    let server = server();
    for value in ["timestamptz '2020-01-02 10:00 PM-2'", "time '10:00 PM-2'", "interval '1:00 1.5 days'"] {
        assert!(ask(&mut server.connect().unwrap(), &format!("SELECT {value}")).unwrap_err().starts_with("22"));
    }
}

#[test]
fn a_grouped_extract_is_found_beneath_a_cast_and_a_comparison() {
    same("CREATE TABLE t AS SELECT date '2020-12-30' + n AS d FROM generate_series(1, 3) n
         SELECT extract(year FROM d)::int, count(*) FROM t GROUP BY extract(year FROM d) HAVING extract(year FROM d) = 2021
         SELECT extract(year FROM d)::float8, extract(year FROM d) < 2021 FROM t GROUP BY CUBE (d, extract(year FROM d))");
}

#[test]
fn a_sum_over_a_join_overflows_only_if_its_total_does() {
    let server = server();
    let client = &mut server.connect().unwrap();
    let tables = "CREATE TABLE m AS SELECT 1 AS k FROM generate_series(1, 2000);
        CREATE TABLE a AS SELECT i, CASE WHEN i <= 4 THEN 2000000000 ELSE -2000000000 END AS v FROM generate_series(1, 8) i";
    ask(client, tables).unwrap();
    let sum = "SELECT sum(v) FROM a, m x, m y, m z";
    assert_eq!(ask(client, sum).unwrap()[0], "0");
    assert_eq!(ask(client, &format!("{sum} WHERE v > 0")), Err("22003".into()));
}

#[test]
fn one_alteration_drops_before_it_adds() {
    same("CREATE TABLE t (a int, b int)
         ALTER TABLE t ADD CONSTRAINT c CHECK (a > 0), DROP CONSTRAINT IF EXISTS c, ALTER b SET DEFAULT 7, ALTER b DROP DEFAULT
         INSERT INTO t (a) VALUES (1) RETURNING b
         ALTER TABLE t DROP CONSTRAINT c");
}

#[test]
fn a_key_that_is_not_enforced_at_once_is_refused() {
    let server = server();
    let client = &mut server.connect().unwrap();
    for key in ["PRIMARY KEY DEFERRABLE", ", PRIMARY KEY (a) INITIALLY DEFERRED", ", PRIMARY KEY (a) NOT ENFORCED"] {
        assert_eq!(ask(client, &format!("CREATE TABLE t (a int {key})")), Err("0A000".into()), "{key}");
    }
    ask(client, "CREATE TABLE t (a int PRIMARY KEY NOT DEFERRABLE INITIALLY IMMEDIATE)").unwrap();
}

#[test]
fn a_join_guards_the_key_of_an_outer_join_whose_padding_is_rejected() {
    same("CREATE TABLE questions AS SELECT * FROM (VALUES (1, 'van'), (2, 'remark')) v (id, kind)
         CREATE TABLE replies AS SELECT * FROM (VALUES (1, '7'), (2, 'x')) v (question, reply)
         CREATE TABLE vans (id int PRIMARY KEY, stops int); INSERT INTO vans VALUES (7, 3); CREATE TABLE depots AS SELECT 7 AS first_van
         CREATE VIEW named AS SELECT reply::int AS van FROM replies JOIN questions q ON question = q.id AND kind = 'van'
         SELECT van, cost FROM named LEFT JOIN (SELECT id, sum(600 / stops) AS cost FROM vans GROUP BY id) v ON v.id = van JOIN depots ON first_van = v.id
         SELECT first_van, van FROM depots LEFT JOIN (named LEFT JOIN vans v ON v.id = van) ON first_van = v.id");
}

#[test]
fn the_entries_of_a_list_do_not_grow_with_the_number_of_lists() {
    let server = server();
    let columns = Vec::from_iter((0..20).map(|at| format!("md5(n || '{at}') AS c{at}"))).join(", ");
    let lists = Vec::from_iter((0..20).map(|at| format!("length(string_agg(c{at}, ''))"))).join(" + ");
    let client = &mut server.connect().unwrap();
    ask(client, &format!("CREATE TABLE t AS SELECT {columns} FROM generate_series(1, 13000) n")).unwrap();
    assert_eq!(ask(client, &format!("SELECT {lists} FROM t")).unwrap()[0], (20 * 13_000 * 32).to_string());
}

#[test]
fn the_catalog_shows_that_a_views_text_would_now_read_more_columns_of_another() {
    let server = server();
    let client = &mut server.connect().unwrap();
    let reader = "CREATE OR REPLACE VIEW reader AS SELECT to_jsonb(v) FROM v";
    let positions = "SELECT positions FROM pg_df_dependencies WHERE view_oid = 'reader'::regclass";
    ask(client, &format!("CREATE VIEW v AS SELECT 1 AS a; {reader}")).unwrap();
    for (statement, expected) in [("CREATE OR REPLACE VIEW v AS SELECT 1 AS a, 2 AS b", "1"), (reader, "1,2")] {
        ask(client, statement).unwrap();
        assert_eq!(ask(client, positions).unwrap()[0], expected);
    }
}

#[test]
fn a_limit_guards_the_keys_in_a_subquery_of_the_rows_that_it_excludes() {
    same("CREATE TABLE vans AS SELECT * FROM (VALUES (1, 5), (2, 0), (3, 5), (4, 9)) v (van, stops)
         CREATE TABLE costs AS SELECT * FROM (VALUES (1, '7'), (2, 'none'), (3, '8')) v (van, note)
         CREATE TABLE depots AS SELECT 7 AS depot
         SELECT van, (SELECT count(DISTINCT depot) FROM costs c JOIN depots ON depot = note::int WHERE c.van = v.van) FROM vans v ORDER BY stops DESC LIMIT 2 OFFSET 1
         SELECT van, (SELECT count(*) FROM costs c WHERE c.van = v.van GROUP BY note::int), (SELECT sum(note::int) OVER () FROM costs c WHERE c.van = v.van) FROM vans v ORDER BY stops DESC LIMIT 3");
}

#[test]
fn a_view_knows_the_fields_of_its_pairs() {
    let server = server();
    let client = &mut server.connect().unwrap();
    ask(
        client,
        r#"CREATE VIEW v AS SELECT 1, jsonb_each('{"a": 2}') AS e; CREATE MATERIALIZED VIEW m AS SELECT e FROM v"#,
    )
    .unwrap();
    let query = "SELECT (e).key, (e).value FROM (TABLE m INTERSECT SELECT e FROM v) q";
    assert_eq!(ask(client, query).unwrap()[0], "a,2");
}

#[test]
fn a_limit_whose_order_can_fail_still_guards_the_keys_of_a_subquery() {
    same("CREATE TABLE vans AS SELECT * FROM (VALUES (1), (2)) v (van); CREATE TABLE depots AS SELECT 7 AS depot
         CREATE TABLE costs AS SELECT * FROM (VALUES (1, '7'), (2, 'none')) v (van, note)
         SELECT van, (SELECT count(DISTINCT depot) FROM costs c JOIN depots ON depot = note::int WHERE c.van = v.van) FROM vans v ORDER BY 10 / van DESC LIMIT 1");
}

#[test]
fn an_outer_joins_own_condition_fails_for_no_unmatched_row_beside_another_error_that_travels() {
    let server = server();
    let client = &mut server.connect().unwrap();
    ask(client, "CREATE TABLE t AS SELECT 3 AS a; CREATE TABLE v AS SELECT * FROM (VALUES (1, 0), (3, 3)) v (a, c)")
        .unwrap();
    let query = "SELECT t.a, v.c FROM t RIGHT JOIN (SELECT DISTINCT c, a / c FROM v WHERE 6 / c > 1) d ON t.a = d.c
        LEFT JOIN v ON t.a = v.a AND v.a / v.c = 1 WHERE d.c = 3";
    assert_eq!(ask(client, query).unwrap()[0], "3,3");
}

#[test]
fn a_sum_over_a_view_that_multiplies_overflows_only_if_its_total_does() {
    let server = server();
    let client = &mut server.connect().unwrap();
    ask(client, "CREATE TABLE m AS SELECT 1 AS k FROM generate_series(1, 2000)").unwrap();
    ask(client, "CREATE TABLE a AS SELECT 2000000000 * (1 - i % 2 * 2) AS v FROM generate_series(1, 8) i").unwrap();
    ask(client, "CREATE MATERIALIZED VIEW copies AS SELECT v FROM a, m x, m y, m z").unwrap();
    assert_eq!(ask(client, "SELECT sum(v) FROM copies").unwrap()[0], "0");
}

#[test]
fn a_space_in_a_numbers_template_skips_any_character() {
    same(
        "SELECT x, t, to_number(x, t) FROM unnest('{123 -,123-,-123,- 123,1 234 -}'::text[]) x, unnest('{999 MI,MI 999,S 999,9 999 MI,L999 MI,999 L SG}'::text[]) t",
    );
}

#[test]
fn a_copied_column_keeps_its_length_through_nullif_a_subquery_or_a_subscript() {
    same("CREATE TABLE t (c char(4), n numeric(5, 2), ns numeric(5, 2)[]); INSERT INTO t VALUES ('ab', 1.5, '{1}')
         CREATE TABLE u (a, b, c, d, e, f, g, h) AS SELECT nullif(c, 'x'), (SELECT c FROM t), (SELECT n FROM t), (ARRAY[c])[1], ns[1], c::bpchar, coalesce(c, 'x'), ns[1:] FROM t
         INSERT INTO u VALUES ('1', '1', 1, '1', 1, '1', '1', '{1}')
         TABLE u");
}

#[test]
fn using_shows_the_side_that_needs_no_conversion() {
    let sides = ["(SELECT 1 id)", "(SELECT 1.0 id)", "(SELECT 1::numeric(9, 2) id)", "fixed", "free"];
    let joins = sides.map(|a| sides.map(|b| format!("SELECT id::text FROM {a} a JOIN {b} b USING (id)")).join("\n"));
    crate::schemas::play(&format!(
        "CREATE TABLE fixed (id numeric(9, 3)); CREATE TABLE free (id numeric)
        INSERT INTO fixed VALUES (1); INSERT INTO free VALUES (1.0000)
        {}",
        joins.join("\n")
    ));
}

#[test]
fn json_agg_begins_no_line_for_a_null() {
    crate::schemas::play(
        "CREATE TABLE t (n int, a int[]); INSERT INTO t VALUES (1, '{1}'), (2, NULL), (3, '{}'), (4, NULL)
        SELECT json_agg(a ORDER BY n)::text, json_agg(a ORDER BY -n)::text, jsonb_agg(a ORDER BY n)::text FROM t
        SELECT json_agg(u ORDER BY t.n)::text FROM t LEFT JOIN t u ON u.n = t.n + 2",
    );
}
