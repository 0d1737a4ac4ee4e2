//! A view shares no node that could be overwhelmed by rows which the view does not ask for.

use deltaflow_ir::Node;
use itertools::Itertools;

use crate::database::Database;

const TABLE: &str = "CREATE TABLE t (k int, s text, n bigint);";

/// Creates a view for each of `values` together, and returns each node of the first one's plan.
fn first_plan(template: &str, values: &[u64]) -> Vec<Node> {
    let view =
        |value: &u64| format!("CREATE MATERIALIZED VIEW v{value} AS {};", template.replace('$', &value.to_string()));
    let database = Database::with(&format!("{TABLE} {}", values.iter().map(view).join("")));
    let first = database.planner.views().next().expect("there is a view");
    let graph = database.planner.graph();
    let nodes = graph.reachable(database.planner.plan(first).expect("it has a plan").nodes());
    nodes.into_iter().map(|id| graph.node(id).clone()).collect()
}

#[test]
fn work_without_a_bound_is_done_only_for_the_rows_of_a_view() {
    for (template, values) in [
        ("SELECT string_agg(s, ',') FROM t WHERE k = $", [1, 2, 3]),
        ("SELECT count(*) FROM t WHERE k = $ AND s ~ 'a+b'", [1, 2, 3]),
        ("SELECT count(*) FROM t WHERE k > $ AND s ~ 'a+b'", [3, 2, 1]),
        ("SELECT count(*) FROM t WHERE k <> $ AND s ~ 'a+b'", [1, 2, 3]),
        ("SELECT count(*) FROM t, generate_series(1, n) WHERE k = $", [1, 2, 3]),
        ("SELECT count(*) FROM t a JOIN t b ON a.k = b.k AND a.n <> b.n WHERE a.k = $", [1, 2, 3]),
        ("SELECT b.s FROM t a JOIN t b ON a.n = b.n WHERE a.k = $", [1, 2, 3]),
        ("SELECT count(*) FROM t a JOIN t b ON a.n = b.n WHERE a.k = $", [1, 2, 3]),
        ("SELECT s, row_number() OVER (ORDER BY n) FROM t WHERE k = $", [1, 2, 3]),
        ("SELECT s FROM t ORDER BY k, s LIMIT $", [1, 10, 10_000_000]),
    ] {
        assert_eq!(first_plan(template, &values), first_plan(template, &values[..1]), "{template}");
    }
}

#[test]
fn work_in_proportion_to_the_rows_is_still_shared() {
    for template in ["SELECT sum(6 / n) FROM t WHERE k = $", "SELECT s FROM t ORDER BY k, s LIMIT $"] {
        assert_ne!(first_plan(template, &[1, 2, 3]), first_plan(template, &[1]), "{template}");
    }
}
