//! Turns queries into one shared graph of operators.
//!
//! ```text
//! Relation --prepare--> Relation --family--> Relation --lower--> Graph --failures--> ViewPlan
//!           normal form          literals to            nodes, shared     where errors
//!                                columns                or narrow         come from
//! ```
//!
//! Start reading at [`Planner::follow`]. What depends on other views is settled beforehand by [`choose_plans`], and
//! kept in the catalog. Nothing here does I/O or reads a clock, so one catalog always comes to the same nodes.

mod access;
mod aggregate;
mod catalog;
mod choice;
mod clock;
mod connector;
mod cost;
mod explain;
mod exprs;
mod facts;
mod failures;
mod family;
mod frames;
mod graph;
mod heirs;
mod inline;
mod lower;
mod node;
mod planner;
mod prepare;
mod readers;
mod relation;
mod route;
mod sharding;
mod top;

pub use access::{ADMIN, Access, AccessEdit, Limits, MONITOR, Privilege, Role, Token, Verifier};
pub use aggregate::{Aggregate, AggregateFunction};
pub use catalog::{Build, Catalog, CatalogChange, Edit, Item, Purge, Question, View};
pub use choice::{Choice, choose_plans, choose_plans_for_crowds_of};
pub use connector::{Brokers, Connector, ConnectorId, ConnectorKind, Envelope, Flow, Inflow, Outflow, Secret};
pub use cost::{check_cost, check_heights, check_union_branches};
pub use explain::explain;
pub use frames::{Edge, Fold, Framed, Framing};
pub use graph::Graph;
pub use node::{Input, JoinKind, Node, NodeId, Recursion, Selection, ViewPlan};
pub use planner::{Migration, Planner};
pub use relation::{JoinType, Operator, Relation, Window};
pub use route::{Among, Home, Route};
pub use sharding::{Place, Sharding, Tier};
pub use top::{Expiry, Losers, Ranking, Top};
