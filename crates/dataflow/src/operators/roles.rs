//! Names the arrangements of a node by what they are for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a node keeps one of its arrangements for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum StateRole {
    /// The rows from which the node's content follows. It is all that joins, lookups and backfills read.
    Output,
    /// The rows of the input that may yet be needed, where the output does not have them.
    Input,
    /// The changes that are due later. A table that keeps its rows only as a schedule has that as its output instead.
    Schedule,
    /// A recursion's counts of derivations.
    Ledger,
    /// The rows that a recursion has reached.
    Reached,
    /// The edges of a recursion.
    Edges,
    /// The keys for which a derived node keeps state, each with a copy for every row that it has.
    HeavyKeys,
    /// The retractions that a [gate](super::RetractionGate) holds back during a backfill in slices.
    Gate,
    /// The output of another node, which a backfill in slices has pinned. These are numbered in the order of reading.
    Pinned(usize),
    /// The keys of the groups of which a top-k that sweeps stores only the best rows.
    CutKeys,
    /// Which of its input's rows a [`Node::Matched`](deltaflow_ir::Node::Matched) stores.
    Storing,
}

/// A format, an arrangement or a snapshot for each of a node's roles.
pub(crate) type ByRole<T> = BTreeMap<StateRole, T>;
