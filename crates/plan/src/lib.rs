//! Turns queries into one shared graph of operators.

mod aggregate;
mod catalog;
mod node;
mod planner;
mod relation;

pub use aggregate::{Aggregate, AggregateFunction};
pub use catalog::{Catalog, CatalogChange, Edit, Item, View};
pub use node::{Graph, Input, JoinKind, Node, NodeId, Ranking, Route, Selection, Top, ViewPlan};
pub use planner::{Migration, Planner, check_maintainable};
pub use relation::{JoinType, Operator, Relation, Window};
