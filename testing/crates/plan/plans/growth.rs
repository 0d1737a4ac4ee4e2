//! Plans grow with the text of a query, even where a naive planner's would grow exponentially.

use deltaflow_ir::Node;
use deltaflow_model::CommitTime;
use deltaflow_plan::Planner;
use deltaflow_sql::parse;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::database::Database;

const TABLE: &str = "CREATE TABLE t (a int PRIMARY KEY, b int);";

/// Defines `depth` plain views and materializes the last one. In each `query`, `$` stands for the previous view.
fn stack(depth: usize, query: impl Fn(usize) -> String) -> Database {
    let layer = |at: usize| format!("CREATE VIEW v{} AS {};", at + 1, query(at).replace('$', &format!("v{at}")));
    let layers = (0..depth).map(layer).join("");
    Database::with(&format!(
        "{TABLE} CREATE VIEW v0 AS TABLE t; {layers} CREATE MATERIALIZED VIEW top AS TABLE v{depth}"
    ))
}

#[test]
fn views_that_each_read_the_last_twice() {
    let database = stack(30, |at| format!("SELECT * FROM $ WHERE a <> {at} UNION SELECT * FROM $ WHERE b <> {at}"));
    assert!(database.nodes() < 1000, "{} nodes", database.nodes());
}

/// Thirteen layers make 8,192 branches, and one more would pass the binder's limit on branches of `UNION ALL`.
#[test]
fn views_that_each_read_the_last_twice_and_keep_duplicates() {
    let database = stack(13, |at| format!("SELECT * FROM $ WHERE a <> {at} UNION ALL SELECT * FROM $ WHERE b <> {at}"));
    assert!(database.nodes() < 400, "{} nodes", database.nodes());
}

#[test]
fn expressions_that_each_read_the_last_twice() {
    let database = stack(40, |_| "SELECT greatest(a, b) AS a, least(a, b) AS b FROM $".into());
    assert!(postcard::to_stdvec(&database.planner).unwrap().len() < 1_000_000);
}

#[test]
fn a_long_chain_of_outer_joins() {
    let joins = (1..=30).map(|at| format!("LEFT JOIN t t{at} ON t{at}.a = t{}.b", at - 1)).join(" ");
    let database = Database::with(&format!("{TABLE} CREATE MATERIALIZED VIEW v AS SELECT t30.b FROM t t0 {joins}"));
    assert!(database.nodes() < 500, "{} nodes", database.nodes());
}

/// This is how pgcli lists the columns of foreign keys.
#[test]
fn two_ordered_arrays_that_are_unnested_side_by_side_are_planned() {
    let names = |key: &str, table: &str| {
        format!(
            "unnest((SELECT array_agg(attname ORDER BY i)
             FROM (SELECT unnest({key}) AS attnum, generate_subscripts({key}, 1) AS i) x
             JOIN pg_attribute a USING (attnum) WHERE a.attrelid = k.{table}))"
        )
    };
    let query = format!(
        "SELECT ps.nspname, p.relname, {}, cs.nspname, c.relname, {} FROM pg_constraint k
         JOIN pg_class p ON p.oid = k.confrelid JOIN pg_namespace ps ON ps.oid = p.relnamespace
         JOIN pg_class c ON c.oid = k.conrelid JOIN pg_namespace cs ON cs.oid = c.relnamespace WHERE k.contype = 'f'",
        names("confkey", "confrelid"),
        names("conkey", "conrelid"),
    );
    parse(&query).unwrap()[0].bind(&Database::with(TABLE).catalog, &[], CommitTime(0)).unwrap();
}

/// This is how TypeORM lists the columns of a table.
#[test]
fn a_query_that_calls_many_functions_of_the_system_catalog_is_planned() {
    let table = |at| format!("CREATE TABLE t{at} (a int PRIMARY KEY, b text, c numeric(5, 2), d varchar(4));");
    let database = Database::with(&(0..400).map(table).join(""));
    let query = "SELECT c.*, format_type(a.atttypid, a.atttypmod), (udt_schema || '.' || udt_name)::regtype::text,
            col_description((quote_ident(table_schema) || '.' || quote_ident(table_name))::regclass::oid, ordinal_position)
        FROM information_schema.columns c LEFT JOIN pg_attribute a ON a.attname = column_name AND a.attrelid = (
            SELECT r.oid FROM pg_class r LEFT JOIN pg_namespace s ON s.oid = r.relnamespace
            WHERE r.relname = table_name AND s.nspname = table_schema)
        WHERE table_schema = 'public' AND table_name = 't0'";
    parse(query).unwrap()[0].bind(&database.catalog, &[], CommitTime(0)).unwrap();
}

#[test]
fn sixty_tables_in_any_order_make_no_product() {
    let tables = (0..60).map(|at| format!("t t{}", at * 7 % 60)).join(", ");
    let links = (1..60).map(|at| format!("t{at}.a = t{}.b", at - 1)).join(" AND ");
    let database =
        Database::with(&format!("{TABLE} CREATE MATERIALIZED VIEW v AS SELECT t0.a FROM {tables} WHERE {links}"));
    assert!(
        !database.planner.graph().iter().any(|(_, node)| matches!(node, Node::Arrange { key, .. } if key.is_empty()))
    );
}

#[test]
fn a_parameterized_plan_made_one_view_at_a_time_stops_growing_and_survives_a_checkpoint() {
    let instance =
        |b| format!("CREATE MATERIALIZED VIEW v{b} AS SELECT a % 10, count(*) FROM t WHERE b = {b} GROUP BY 1");
    let mut database = Database::with(TABLE);
    (0..3).for_each(|b| drop(database.define(&instance(b)).unwrap()));
    let nodes = database.nodes();
    database.planner = postcard::from_bytes::<Planner>(&postcard::to_stdvec(&database.planner).unwrap()).unwrap();
    (3..100).for_each(|b| drop(database.define(&instance(b)).unwrap()));
    assert_eq!(database.nodes(), nodes);
}

#[test]
fn the_tallest_query_that_the_binder_allows_fits_the_stack() {
    let database =
        stack(45, |_| "SELECT max(a) AS a, b FROM $ JOIN (SELECT a FROM t) other USING (a) GROUP BY b".into());
    assert!(database.nodes() < 1000, "{} nodes", database.nodes());
}

#[test]
fn a_planner_that_starts_late_comes_to_the_same_plans_whatever_was_dropped() {
    let templates = [
        "SELECT x.a, 6 / y.b FROM t x JOIN t y ON x.b = y.a WHERE y.b = $",
        "SELECT y.b FROM t x JOIN t y ON x.b = y.a WHERE x.a <> $",
        "SELECT count(*) FROM t WHERE b = $",
    ];
    let mut database = Database::with(TABLE);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let statement = |_| match (random.random_range(0..12), random.random_range(0..=templates.len())) {
            (name, 0) => format!("CREATE MATERIALIZED VIEW over{name} AS TABLE v{name};"),
            (name, template) => {
                let query = templates[template - 1].replace('$', &name.to_string());
                format!(
                    "DROP MATERIALIZED VIEW IF EXISTS v{name} CASCADE; CREATE MATERIALIZED VIEW v{name} AS {query};"
                )
            }
        };

        // Some scripts read a missing view or create an existing one. Those are refused, which is fine here.
        database.define(&(0..2).map(statement).join("")).ok();
        let catalog = postcard::from_bytes(&postcard::to_stdvec(&database.catalog).unwrap()).unwrap();
        assert_eq!(Planner::default().follow(&catalog).views, database.planner.everything().views);
    }
}
