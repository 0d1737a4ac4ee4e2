//! Compares with PostgreSQL the forms of query that the oracle's generator does not write.

use crate::schemas::play;

const TABLE: &str = "
    CREATE TABLE t (id int PRIMARY KEY, a int, b text, d date, j jsonb)
    INSERT INTO t VALUES (1, 1, 'x', '2030-01-31', '{\"k\": [1]}'), (2, 1, 'y y', '2030-02-28', '[]'), (3, 4, 'x', '2030-03-01', NULL), (4, NULL, NULL, NULL, '7')";

#[test]
fn grouping_sets_take_expressions_windows_and_empty_input() {
    play(&format!(
        "{TABLE}
        SELECT a % 2, b, grouping(a % 2, b), sum(id), rank() OVER (ORDER BY sum(id)) FROM t GROUP BY CUBE (a % 2, b)
        SELECT a, count(*) FROM t WHERE id < 0 GROUP BY GROUPING SETS ((a), (), ())
        SELECT a, string_agg(b, ',' ORDER BY id) FROM t GROUP BY ROLLUP (a) HAVING grouping(a) = 1 OR a > 1
        SELECT id, (SELECT max(n) FROM (SELECT count(*) n FROM t u WHERE u.a < t.a GROUP BY ROLLUP (b)) s) FROM t
        !SELECT grouping(id) FROM t GROUP BY ROLLUP (a)
        !SELECT b FROM t GROUP BY ROLLUP (id)"
    ));
}

#[test]
fn rows_are_values() {
    play(&format!(
        "{TABLE}
        SELECT count(DISTINCT (a, b)), count(t.*) FROM t
        SELECT count(u.*) FROM t LEFT JOIN t u ON u.id = t.a + 1
        SELECT to_jsonb(t), row_to_json(t)::jsonb, t::text FROM t
        SELECT jsonb_agg(s ORDER BY id) FROM (SELECT id, b FROM t) s"
    ));
}

#[test]
fn statistics_and_json_are_aggregated() {
    play(&format!(
        "{TABLE}
        SELECT regr_count(a, id), regr_slope(a, id)::real, regr_intercept(a, id)::real, corr(a, id)::real, covar_pop(a, id)::real FROM t
        SELECT b, regr_r2(a, id)::real, covar_samp(a, id)::real FROM t GROUP BY b
        SELECT json_agg(b ORDER BY id)::text, jsonb_object_agg(id, j), json_object_agg(id, a ORDER BY id)::text FROM t
        !SELECT jsonb_object_agg(b, id) FROM t
        SELECT rank(2) WITHIN GROUP (ORDER BY a), dense_rank(2) WITHIN GROUP (ORDER BY a DESC), cume_dist(1) WITHIN GROUP (ORDER BY a) FROM t
        SELECT id, sum(id) OVER (ORDER BY d RANGE '1 month'::interval PRECEDING) FROM t"
    ));
}

#[test]
fn functions_return_rows_and_operators_have_other_spellings() {
    play(&format!(
        "{TABLE}
        SELECT id, regexp_matches(b, '([xy])', 'g') FROM t
        SELECT id, part, n FROM t, regexp_split_to_table(b, ' ') WITH ORDINALITY p (part, n)
        SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']), upper('x')
        SELECT generate_series(d::timestamp, '2030-05-01', '1 month') FROM t
        SELECT b SIMILAR TO '(x|y_)%', b LIKE ANY (ARRAY['y%', NULL]), (d, d + 2) OVERLAPS (date '2030-03-01', date '2030-01-01') FROM t
        SELECT (ARRAY[1, 2, 3])[a:id], j['k'][0], format('%2$I %1$-4L|', a, coalesce(b, '')), num_nulls(a, j) FROM t
        SELECT ((SELECT 2) UNION SELECT 2), trim(LEADING FROM ' a '), make_interval(days := id) FROM t
        SELECT id top FROM t ORDER BY id USING > LIMIT 1"
    ));
}
