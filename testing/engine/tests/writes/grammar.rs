//! Compares with PostgreSQL how the constructs are grouped that our parser would read in another way.

use deltaflow_tests::postgres::Postgres;
use itertools::iproduct;

use crate::pair::Pair;

#[test]
fn a_prefix_operator_takes_the_operand_that_it_does_in_postgresql() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    let before = ["", "2 *", "1 +", "2 ^", "-", "@", "7 &", "'a' ||"];
    let after = ["* 3 + 4", "- 1", "^ 2", "& 6", "<< 1", "= 4", "::int8 + 5"];
    for (before, prefix, after) in iproduct!(before, ["-", "+", "~", "@", "|/", "||/"], after) {
        pair.run(&format!("SELECT left(({before} {prefix} n {after})::text, 9) FROM (SELECT 64 / 16 AS n) t"));
    }
}

#[test]
fn a_sign_after_an_arrow_belongs_to_the_number() {
    let postgres = Postgres::start();
    assert!(
        Pair::new(&postgres).run("SELECT j->-1, j->>-2, make_interval(days=>-1) FROM (SELECT '[1, 2]'::jsonb AS j) t")
    );
}

#[test]
fn trim_keeps_its_side_in_every_form() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    let forms = ["'00120', '0'", "FROM '00120', '0'", "FROM ' 1 '", "' 1 '", "'{}' FROM ARRAY[1, 2]::text"];
    for (side, form) in iproduct!(["", "BOTH", "LEADING", "TRAILING"], forms) {
        assert!(pair.run(&format!("SELECT trim({side} {form})")));
    }
}

#[test]
fn clauses_after_brackets_belong_to_the_query_within() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run("CREATE TABLE t (id int, parcel int); INSERT INTO t SELECT n, n % 2 FROM generate_series(1, 6) n");
    for query in [
        "(SELECT DISTINCT ON (parcel) * FROM t) ORDER BY parcel, id DESC",
        "((SELECT id FROM t LIMIT 2) OFFSET 1) ORDER BY id DESC",
        "(SELECT id FROM t ORDER BY id LIMIT 2) OFFSET 2",
        "(SELECT -id AS id FROM t) ORDER BY id + 0 LIMIT 1",
        "(SELECT parcel FROM t) ORDER BY id DESC LIMIT 1",
        "(SELECT id FROM t ORDER BY parcel) FETCH FIRST 1 ROW WITH TIES",
        "(SELECT id FROM t UNION SELECT 9 LIMIT 1) ORDER BY 1 DESC",
        "(WITH w AS (SELECT 4 AS n) SELECT id FROM t LIMIT 1) ORDER BY id <> (SELECT n FROM w)",
        "SELECT * FROM ((SELECT id FROM t LIMIT 1) ORDER BY id DESC) q",
        "(SELECT id FROM t ORDER BY id LIMIT 1) UNION ALL (SELECT id FROM t ORDER BY id LIMIT 2) ORDER BY 1 LIMIT 2",
    ] {
        assert!(pair.run(query));
    }
    for clause in ["ORDER BY 1", "LIMIT 1", "OFFSET 1"] {
        assert!(!pair.run(&format!("(SELECT id FROM t {clause}) {clause}")));
    }
}

#[test]
fn create_table_as_may_name_its_columns() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    assert!(pair.run("CREATE TABLE t (hub, \"Name\") AS SELECT 1, 'Leeds', 2 AS rest"));
    assert!(pair.run("CREATE TABLE IF NOT EXISTS public.u (n) AS WITH w (a) AS (SELECT 3) TABLE w"));
    assert!(pair.run("CREATE TABLE v AS WITH w (a) AS (SELECT 4) TABLE w"));
    assert!(pair.run("SELECT hub, \"Name\", rest, n, a FROM t, u, v"));
    assert!(!pair.run("CREATE TABLE w (a, b) AS SELECT 1") && !pair.run("CREATE TABLE w (a, a) AS SELECT 1, 2"));
}
