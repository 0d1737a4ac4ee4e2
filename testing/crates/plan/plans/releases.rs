//! The choices that release 0.1.0 recorded name nodes by other ids, and must still give the same plans.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_ir::{Choice, LegacyIds};
use deltaflow_plan::Planner;
use itertools::Itertools;

use crate::database::Database;

#[test]
fn views_go_on_sharing_the_nodes_that_their_choices_name_by_legacy_ids() {
    let view =
        |column| format!("CREATE MATERIALIZED VIEW by_{column} AS SELECT t.{column}, u.a FROM t JOIN u USING (k);");
    let tables = "CREATE TABLE t (k int, a int, b int, c int); CREATE TABLE u (k int, a int, b int);";
    let views = ["b", "c", "k"].map(view).join("");
    let database = Database::with(&format!("{tables} {views}"));
    let graph = database.planner.graph();
    let nodes_with = |change: &dyn Fn(Choice) -> Choice| {
        let mut catalog = Catalog::default();
        database.catalog.items().for_each(|item| catalog.edit(&Edit::Create(item.clone())).unwrap());
        for choice in database.catalog.choices() {
            catalog.edit(&Edit::Plan(Arc::new(change(Choice::clone(choice))))).unwrap();
        }
        Planner::default().follow(&catalog).graph.iter().map(|(id, _)| id).collect_vec()
    };
    let with_legacy_ids = |choice: Choice| Choice {
        shared: choice.shared.iter().map(|&id| LegacyIds::default().of(graph, id)).collect(),
        ..choice
    };
    let as_recorded = nodes_with(&|choice| choice);
    assert_eq!(nodes_with(&with_legacy_ids), as_recorded);
    assert_ne!(nodes_with(&|choice| Choice { shared: Default::default(), ..choice }), as_recorded);
}
