//! Backfills views in slices that are drawn at random.
//!
//! A replica would propose slices that suit its speed. The engine must give right answers for any slices at all, so
//! these cut tables of a few rows anywhere, let shards run ahead of each other, and sometimes skip ahead in the plan.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_dataflow::HeldNodes;
use deltaflow_ir::{Node, NodeId, Slice, SliceBound};
use deltaflow_model::{CommitTime, ViewId};

use crate::dice::Dice;

/// The stage in which a node gets its last slice. See [`RandomSlices::bound`] for the others.
const LAST_STAGE: usize = 4;

/// Draws the slices of all backfills.
pub struct RandomSlices {
    dice: Dice,
    /// The stage that each node has reached.
    stages: BTreeMap<NodeId, usize>,
}

impl RandomSlices {
    /// Creates a source of slices that follows from `dice`.
    pub fn new(dice: Dice) -> Self {
        Self { dice, stages: BTreeMap::new() }
    }

    /// The edit that has about half of the new views of `draft` backfilled in slices.
    pub(super) fn begin(&self, draft: &Catalog) -> Edit {
        Edit::BeginBackfills(draft.unplanned_views().map(|view| view.id).filter(|_| self.dice.percent(50)).collect())
    }

    /// The slices for the tick at `now`, and the views whose backfills then end.
    pub(super) fn draw(&mut self, held: &HeldNodes, shards: usize, now: CommitTime) -> (Vec<Slice>, Vec<ViewId>) {
        let nodes = held.graph.reachable(held.sliced_roots());
        self.stages.retain(|node, _| nodes.contains(node));
        let mut filled = BTreeSet::new();
        let mut slices = Vec::new();
        for node in nodes {
            let operator = held.graph.node(node);
            let has_state =
                operator.route().is_some() || matches!(operator, Node::Temporal { .. } | Node::Clock { .. });
            if !operator.inputs().iter().all(|input| filled.contains(input)) && !self.dice.percent(1) {
                continue;
            }
            let before = self.stages.get(&node).copied().unwrap_or(if has_state { 0 } else { LAST_STAGE });
            let stage = LAST_STAGE.min(before + self.dice.pick(&[0, 1, 1, 1, 2, LAST_STAGE, LAST_STAGE]));
            self.stages.insert(node, stage);
            filled.extend((stage == LAST_STAGE).then_some(node));
            for shard in (0..shards).filter(|_| before < LAST_STAGE) {
                let own_stage =
                    if stage == LAST_STAGE || self.dice.percent(85) { stage } else { self.dice.roll(LAST_STAGE + 1) };
                slices.push(Slice { node, shard, round: 0, end: self.bound(own_stage, now) });
            }
        }
        let ends = |roots: &[NodeId]| roots.iter().all(|root| filled.contains(root)) || self.dice.percent(3);
        (slices, held.backfilling.iter().filter(|(_, roots)| ends(roots)).map(|&(view, _)| view).collect())
    }

    /// A bound for a `stage`: within the first source, within any, after them all, among the retractions, or the end.
    fn bound(&self, stage: usize, now: CommitTime) -> SliceBound {
        // A rank is a key that is a number, the hash of another key, or the time at which a row expires.
        let hash = self.dice.within(-1000..=1000) * (i64::MAX / 1000);
        let rank = self.dice.pick(&[self.dice.within(-1..=8), hash, now.0 as i64 + (1 << self.dice.roll(24))]);
        match stage {
            0 => SliceBound { source: 0, rank },
            1 => SliceBound { source: self.dice.pick(&[0, 0, 1, 2]), rank },
            2 => SliceBound::SCANNED,
            3 => SliceBound { rank: hash, ..SliceBound::SCANNED },
            _ => SliceBound::END,
        }
    }
}
