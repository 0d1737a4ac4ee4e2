//! However a statement nests or repeats, it is planned or refused, on the small stack that a test thread has.

use deltaflow_model::{Code, CommitTime, Result};
use deltaflow_plan::{Catalog, Planner, choose_plans};
use deltaflow_sql::{Statement, parse};
use itertools::Itertools;

/// Each limit lies somewhere along the way, so some size falls just short of it.
fn sizes() -> impl Iterator<Item = usize> {
    std::iter::successors(Some(1), |size| Some(size + size / 3 + 1))
        .take_while(|&size| size < 400)
        .chain([3_000, 30_000])
}

fn plan(script: &str) -> Result<()> {
    let mut catalog = Catalog::default();
    for parsed in parse(&format!("CREATE TABLE t (a int, b int); {script}"))? {
        if let Statement::Define { edits, .. } = parsed.bind(&catalog, &[], CommitTime(0))? {
            edits.iter().try_for_each(|edit| catalog.edit(edit))?;
        }
    }
    choose_plans(&mut catalog);
    Planner::default().follow(&catalog);
    Ok(())
}

/// Grows a script until it is too complex, which must be the only thing that is ever wrong with it.
fn grow(script: impl Fn(usize) -> String) {
    let refusal = sizes().find_map(|size| plan(&script(size)).err()).expect("there is a limit");
    assert_eq!(refusal.code, Code::TooComplex, "{refusal}");
    assert!(plan(&script(30_000)).is_err());
}

/// A view of `whole`, in which `@` is `core` inside ever more of `before` and `after`.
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
