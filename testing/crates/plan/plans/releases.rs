//! Release 0.1.0 gave other hashes to nodes and live queries. Its choices must still give the same plans, and its live
//! queries must still be found.

use std::sync::Arc;

use deltaflow_catalog::{ADMIN, Catalog, Edit, LiveQuery};
use deltaflow_ir::{Choice, LegacyIds};
use deltaflow_plan::Planner;
use deltaflow_sql::bind_live_query_beside;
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

#[test]
fn a_live_query_is_shared_with_the_first_release_unless_its_digest_was_forged() {
    let empty = Database::with("CREATE TABLE t (k int, a int)").catalog;
    let text = "SELECT a FROM t WHERE k = $1";
    let bind = |text, catalog: &Catalog, may_roll_back| {
        bind_live_query_beside(text, &[], ADMIN, catalog, catalog, may_roll_back).unwrap()
    };
    let is_found_as = |running: LiveQuery, may_roll_back| {
        let mut catalog = empty.clone();
        catalog.edit(&Edit::AddLiveQuery(Arc::new(running))).unwrap();
        catalog.live_query_like(&bind(text, &catalog, may_roll_back)).is_some()
    };
    let legacy = bind(text, &empty, true);
    let current = bind(text, &empty, false);
    assert_ne!(legacy.digest, current.digest);
    let forged = LiveQuery { digest: legacy.digest, ..bind("SELECT a FROM t WHERE k > $1", &empty, true) };
    for may_roll_back in [true, false] {
        assert!(is_found_as(legacy.clone(), may_roll_back));
        assert!(is_found_as(current.clone(), may_roll_back));
        assert!(!is_found_as(forged.clone(), may_roll_back));
    }
}
