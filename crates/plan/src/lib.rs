//! Turns queries into one shared graph of operators.

mod node;

pub use node::{Graph, Input, JoinKind, Node, NodeId, Ranking, Route, Selection, Top, ViewPlan};
