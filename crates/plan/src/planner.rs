//! Keeps one graph of operators in step with the catalog.

use deltaflow_model::{CommitTime, Result, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Graph, NodeId, Relation, ViewPlan};

/// The plans of all tables and materialized views. Planners that follow the same catalogs hold the same plans.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Planner {}

/// What the engine must do to follow a change of the catalog: install first, and then drop.
#[derive(Clone, Debug, Default)]
pub struct Migration {
    /// All that `tables` and `views` read.
    pub graph: Graph,
    pub tables: Vec<NodeId>,
    pub views: Vec<(ViewId, ViewPlan)>,
    pub dropped_tables: Vec<TableId>,
    pub dropped_views: Vec<ViewId>,
}

impl Planner {
    /// Plans what `catalog` has gained since the last call, and forgets what it has lost.
    pub fn follow(&mut self, _catalog: &Catalog) -> Migration {
        todo!()
    }

    /// What takes an empty engine to where this planner is.
    pub fn everything(&self) -> Migration {
        todo!()
    }

    /// Plans a one-off query, bound against the catalog last followed, with `now()` standing still.
    pub fn query(&self, _relation: &Relation, _now: CommitTime) -> (Graph, ViewPlan) {
        todo!()
    }

    /// The plan that `relation` has or would have as a materialized view, and what it shares with which views.
    pub fn explain(&self, _relation: &Relation) -> String {
        todo!()
    }

    /// The nodes of all tables and materialized views.
    pub fn graph(&self) -> &Graph {
        todo!()
    }

    pub fn plan(&self, _view: ViewId) -> Option<&ViewPlan> {
        todo!()
    }
}

/// Refuses a query that cannot be maintained incrementally, with the reason. Planning any other cannot fail.
pub fn check_maintainable(_relation: &Relation) -> Result<()> {
    Ok(())
}
