//! The intermediate representations of a query, as plain data.
//!
//! A [`Relation`] is a logical plan: the binder produces it, and the catalog stores it. A [`Graph`] of [`Node`]s is a
//! physical plan: the planner produces it, and workers run it. A [`Route`] and a [`Sharding`] say which worker and
//! which shard each row belongs to.
//!
//! Invariant: nothing here plans or runs a query, so the log can store plans and partition rows without the planner.
//!
//! Most of these types are stored in the log by the positions of their fields and variants, and a [`NodeId`] is a hash
//! of that encoding. Reordering fields or variants therefore changes the stored format.

mod aggregate;
mod choice;
mod derivation;
mod digest;
mod frames;
mod graph;
mod index;
mod lineage;
mod node;
mod ordered;
mod partition;
mod readers;
mod relation;
mod route;
mod sharding;
mod skips;
mod slice;
mod statistics;
mod swept;
mod tier;
mod top;

pub use aggregate::{Aggregate, AggregateFunction};
pub use choice::{Choice, Parameters, QueryTemplate, SharedThresholds, SharingCandidates, WindowChoice};
pub use derivation::{Derivation, KeyFunction};
pub use digest::digest;
pub use frames::{Edge, Fold, Framed, Framing};
pub use graph::Graph;
pub use index::{IndexShape, Probe, ProbeBound, ProbeLimit, TableIndex};
pub use lineage::Lineage;
pub use node::{JoinKind, Node, NodeId, Recursion, RoutedInput, Selection, ViewPlan};
pub use ordered::{Band, BandEdge, Percentile, PercentileRounding};
pub use partition::Partition;
pub use readers::columns_read;
pub use relation::{JoinType, Operator, Relation, Window};
pub use route::{Among, AssignedWorker, Route};
pub use sharding::{Place, Sharding};
pub use skips::Skip;
pub use slice::{Slice, SliceBound};
pub use statistics::{Statistics, TableStatistics};
pub use tier::Tier;
pub use top::{Expiry, Losers, Ranking, Top};
