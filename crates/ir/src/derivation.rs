//! The parameters of a [`Node::Derive`], which computes a function of each key's rows and keeps no copy of them.

use std::time::Duration;

use deltaflow_scalar::{Expr, Map};
use serde::{Deserialize, Serialize};

use crate::{Framing, Graph, Node, NodeId, Route, RoutedInput, Top};

/// What is computed from the rows that an arranged node, the *source*, has under one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Derivation {
    /// Makes the function's input from the source's rows. It cannot fail, and copies each column of the key once.
    pub map: Map,
    /// The function. It groups by every column of the key, so rows with different keys do not affect each other.
    pub function: KeyFunction,
    /// If this is set, the times by which the rows of one group expire lie in one bucket of this length. Buckets are counted
    /// from the Unix epoch.
    pub time_bucket: Option<Duration>,
}

/// An operator whose output for a key follows from that key's rows alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyFunction {
    /// What a [`Node::Distinct`] computes.
    Distinct,
    /// What a [`Node::Top`] computes.
    Top(Top),
    /// What a [`Node::Window`] computes. No call reads a column of the key.
    Window(Framing),
}

impl KeyFunction {
    /// The columns by which the function groups an input of this `width`.
    pub fn group(&self, width: usize) -> Vec<usize> {
        match self {
            Self::Distinct => (0..width).collect(),
            Self::Top(Top { group, .. }) | Self::Window(Framing { group, .. }) => group.clone(),
        }
    }
}

impl Derivation {
    /// The node that computes the function from a copy of its input, in a graph where an empty constant stands for that
    /// input.
    pub fn storing_node(&self) -> (Graph, NodeId) {
        let mut graph = Graph::default();
        let layouts = self.map.project.iter().map(|expr| expr.ty().layout()).collect();
        let input = RoutedInput { node: graph.add(Node::Constant { layouts, rows: Vec::new() }), route: Route::Stay };
        let id = graph.add(match self.function.clone() {
            KeyFunction::Distinct => Node::Distinct { input },
            KeyFunction::Top(top) => Node::Top { input, top },
            KeyFunction::Window(framing) => Node::Window { input, framing, expiry: None },
        });
        (graph, id)
    }

    /// The position in the function's input of each column of the source's `key`.
    pub fn key_columns(&self, key: &[usize]) -> Vec<usize> {
        let copy_of = |&column: &usize| {
            let is_copy = |expr: &Expr| matches!(*expr, Expr::Column(copied, _) if copied == column);
            self.map.project.iter().position(is_copy).expect("a derivation copies its key")
        };
        key.iter().map(copy_of).collect()
    }
}
