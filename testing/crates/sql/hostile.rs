//! Checks that a statement is either planned or refused, on a small stack, however deeply it nests or repeats.
//!
//! The fuzz test `repeats` tries many more shapes, and checks what each one costs.

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Graph, Node};
use deltaflow_model::{Chunk, Code, CommitTime, Result, Value};
use deltaflow_plan::{Planner, choose_plans};
use deltaflow_sql::{Statement, parse};
use itertools::Itertools;

/// Sizes that grow in small steps, so that for each limit some size falls just short of it.
fn sizes() -> impl Iterator<Item = usize> {
    std::iter::successors(Some(1), |size| Some(size + size / 3 + 1))
        .take_while(|&size| size < 400)
        .chain([3_000, 30_000])
}

/// Plans a script's views on half of the stack that a server's threads have.
fn plan(script: &str) -> Result<()> {
    let small = std::thread::Builder::new().stack_size(1 << 20);
    std::thread::scope(|scope| small.spawn_scoped(scope, || plan_here(script)).unwrap().join().unwrap())
}

fn plan_here(script: &str) -> Result<()> {
    let mut catalog = Catalog::default();
    for parsed in parse(&format!("CREATE TABLE t (a int, b int); {script}"))? {
        if let Statement::Define { edits, .. } = parsed.bind(&catalog, &[], CommitTime(0))? {
            edits.iter().try_for_each(|edit| catalog.edit(edit))?;
        }
    }
    choose_plans(&mut catalog, &Default::default());
    let graph = Planner::default().follow(&catalog).graph;
    let graph: Graph = postcard::from_bytes(&postcard::to_stdvec(&graph).unwrap()).unwrap();
    for (_, node) in graph.iter() {
        if let Node::Map { input, map } = node {
            let layouts = graph.layouts(*input);
            map.prepare().apply(&Chunk::from_rows(layouts, [(&vec![Value::Null; layouts.len()], 1)]));
        }
    }
    Ok(())
}

/// Grows a script until it is refused, and checks that the reason is its complexity.
fn grow(script: impl Fn(usize) -> String) {
    let refusal = sizes().find_map(|size| plan(&script(size)).err()).expect("there is a limit");
    assert_eq!(refusal.code, Code::TooComplex, "{refusal}");
    assert!(plan(&script(30_000)).is_err());
}

/// Grows a view with the text `whole`, in which `@` stands for `core` nested in more and more of `before` and `after`.
fn nest(whole: &str, before: &str, core: &str, after: &str) {
    grow(|size| {
        let nested = [before.repeat(size), core.into(), after.repeat(size)].concat();
        format!("CREATE MATERIALIZED VIEW v (c) AS {}", whole.replace('@', &nested))
    });
}

#[test]
fn nested_expressions() {
    let select = "SELECT @ FROM t";
    nest(select, "(", "a", ")");
    nest(select, "- ", "a", "");
    nest(select, "abs(", "a", ")");
    nest(select, "CASE WHEN b > 0 THEN ", "a", " END");
    nest(select, "", "a", " + b");
    nest(select, "", "a", "::text::int");
    nest(select, "", "a = 0", " OR b = 1");
}

#[test]
fn expressions_that_double() {
    nest("SELECT @ FROM t", "(", "(a > 0)", " BETWEEN (b > 0) AND true)");
    nest("SELECT @ FROM t", "CASE ", "a", " WHEN 1 THEN 2 WHEN 2 THEN 1 END");
    nest("@", "SELECT a * a AS a FROM (", "TABLE t", ") q");
    nest("@", "SELECT a FROM (", "TABLE t", ") q WHERE a > 0");
}

#[test]
fn nested_subqueries() {
    nest("SELECT x.a FROM @", "(", "t x CROSS JOIN t y", ")");
    nest("SELECT @ FROM t", "(SELECT ", "a", " FROM t x WHERE x.b < t.b)");
    nest("SELECT a FROM t WHERE @", "a NOT IN (SELECT x.b FROM t x WHERE ", "x.a < t.a", ")");
}

#[test]
fn many_subqueries() {
    nest("SELECT a FROM t WHERE @", "", "a > 0", " AND a IN (SELECT b FROM t)");
    grow(|size| {
        let counts = (0..size).map(|n| format!("(SELECT count(*) FROM t x WHERE x.a < t.b + {n}) AS c{n}")).join(", ");
        format!("CREATE MATERIALIZED VIEW v AS SELECT {counts} FROM t")
    });
}

#[test]
fn chains_of_joins() {
    for join in ["JOIN", "LEFT JOIN", "FULL JOIN"] {
        grow(|size| {
            let joins = (1..=size).map(|n| format!("{join} t t{n} ON t{n}.a = t{}.b", n - 1)).join(" ");
            format!("CREATE MATERIALIZED VIEW v AS SELECT t0.a FROM t t0 {joins}")
        });
    }
}

#[test]
fn chains_of_set_operations() {
    nest("@", "", "TABLE t", " UNION TABLE t");
    nest("@", "", "TABLE t", " EXCEPT ALL TABLE t");
}

#[test]
fn views_on_views() {
    for query in
        ["SELECT a + a AS a FROM @", "SELECT a FROM @ UNION ALL SELECT a + 1 FROM @", "SELECT x.a FROM @ x, @ y"]
    {
        grow(|size| {
            let views =
                (0..size).map(|n| format!("CREATE VIEW v{} AS {};", n + 1, query.replace('@', &format!("v{n}"))));
            format!("CREATE VIEW v0 AS TABLE t; {} CREATE MATERIALIZED VIEW m AS TABLE v{size}", views.format(""))
        });
    }
}

#[test]
fn lists_may_be_long() {
    plan(&format!("INSERT INTO t VALUES {}", (0..30_000).map(|n| format!("(-{n}, NULL)")).join(", "))).unwrap();
    plan(&format!("CREATE MATERIALIZED VIEW v AS SELECT a FROM t WHERE b IN ({})", (-15_000..15_000).join(", ")))
        .unwrap();
}

fn refusal(script: &str) -> Code {
    plan(script).expect_err("it should be refused").code
}

#[test]
fn union_all_may_not_double_without_end() {
    let doubled = |depth: usize| {
        let levels = (1..=depth).map(|n| format!("c{n} AS (TABLE c{0} UNION ALL TABLE c{0})", n - 1)).join(", ");
        format!("WITH c0 AS (SELECT 1 AS a), {levels} SELECT count(*) FROM c{depth}")
    };
    plan(&doubled(10)).unwrap();
    for statement in ["@", "CREATE MATERIALIZED VIEW v AS @", "INSERT INTO t @", "COPY (@) TO STDOUT", "EXPLAIN @"] {
        assert_eq!(refusal(&statement.replace('@', &doubled(40))), Code::TooComplex, "{statement}");
    }
    // The planner makes a plain union of a full join that matches nothing.
    let levels = (1..=40).map(|n| format!("c{n} AS (SELECT x.a FROM c{0} x FULL JOIN c{0} y ON false)", n - 1));
    assert_eq!(refusal(&format!("WITH c0 AS (TABLE t), {} TABLE c40", levels.format(", "))), Code::TooComplex);
    let views = (1..=40).map(|n| format!("CREATE MATERIALIZED VIEW v{n} AS TABLE v{0} UNION ALL TABLE v{0};", n - 1));
    assert_eq!(refusal(&format!("CREATE VIEW v0 AS TABLE t; {}", views.format(""))), Code::TooComplex);
}

#[test]
fn the_tallest_expression_in_a_plan_fits_the_stack() {
    // The planner inlines each of these sums into the next, which gives one expression taller than any that is written.
    let stacked = |terms: usize| {
        let sum = format!("SELECT a{} AS a FROM (", " + 1".repeat(terms));
        format!("CREATE MATERIALIZED VIEW v AS {}TABLE t{}", sum.repeat(4), ") q".repeat(4))
    };
    (60..200).step_by(5).filter_map(|terms| plan(&stacked(terms)).err()).for_each(|error| {
        assert_eq!(error.code, Code::TooComplex);
    });
    nest("@", "SELECT abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(a)))))))))) AS a FROM (", "TABLE t", ") q");
}

#[test]
fn backtracking_ends() {
    assert_eq!(refusal(&format!("SELECT {}1{}", "position(".repeat(40), ")".repeat(40))), Code::TooComplex);
    plan(&format!("SELECT {}'a'{}", "position('a' IN (".repeat(40), ")::text)::text".repeat(40))).unwrap();
}

#[test]
fn long_scripts_and_long_statements_are_accepted() {
    let row = |n| format!("({n}, 'parcel {n}', '2027-01-01 10:00:00+00'::timestamptz, -1.5)");
    let rows = (0..50_000).map(row).join(", ");
    plan(&format!("CREATE TABLE s (i int, s text, at timestamptz, n numeric); INSERT INTO s VALUES {rows}")).unwrap();
    plan(&"INSERT INTO t VALUES (1, 2);".repeat(30_000)).unwrap();
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT a, count(*) FROM t WHERE b = {n} GROUP BY a;");
    plan(&(0..6_000).map(view).join("")).unwrap();
    // A short query may read a plain view whose own text is long.
    let values = (0..100_000).map(|n| format!("({n}, {n})")).join(", ");
    plan(&format!("CREATE VIEW w AS VALUES {values}; CREATE VIEW x AS TABLE w; SELECT 1 FROM x, t WHERE column1 = a"))
        .unwrap();
}

#[test]
fn honest_queries_of_many_parts_are_accepted() {
    let joins = (1..=60).map(|n| format!("JOIN t t{n} ON t{n}.a = t{}.b AND t{n}.b > {n}", n - 1)).join(" ");
    plan(&format!("SELECT t0.a FROM t t0 {joins}")).unwrap();
    let counts = (0..25).map(|n| format!("(SELECT count(*) FROM t x WHERE x.a < t.b + {n})")).join(", ");
    plan(&format!("SELECT {counts} FROM t")).unwrap();
    plan(&(0..1_000).map(|n| format!("SELECT {n}, 'a'")).join(" UNION ALL ")).unwrap();
    plan(&format!("SELECT a FROM t WHERE {}", (0..1_500).map(|n| format!("a = {n}")).join(" OR "))).unwrap();
    let sums = (0..500).map(|n| format!("sum(CASE WHEN b = {n} THEN a ELSE 0 END)")).join(", ");
    plan(&format!("SELECT a, {sums} FROM t GROUP BY a")).unwrap();
}
