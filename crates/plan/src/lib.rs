//! Turns queries into one shared graph of operators.
//!
//! ```text
//! Relation --prepare--> Relation --family--> Relation --lower--> Graph --failures--> ViewPlan
//!           normal form          literals to            nodes, shared     where errors
//!                                columns                or narrow         come from
//! ```
//!
//! Start reading at [`Planner::follow`]. Nothing here does I/O or reads a clock, so every copy of the planner that
//! follows the same catalogs comes to the same nodes.

mod aggregate;
mod catalog;
mod clock;
mod explain;
mod exprs;
mod facts;
mod failures;
mod family;
mod lower;
mod node;
mod planner;
mod prepare;
mod relation;

pub use aggregate::{Aggregate, AggregateFunction};
pub use catalog::{Catalog, CatalogChange, Edit, Item, View};
pub use node::{Graph, Input, JoinKind, Node, NodeId, Ranking, Route, Selection, Top, ViewPlan};
pub use planner::{Migration, Planner};
pub use prepare::check_maintainable;
pub use relation::{JoinType, Operator, Relation, Window};
