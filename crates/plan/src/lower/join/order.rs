//! Chooses which two parts of a block to join next.
//!
//! Most joins look up one row by its key, and together they form a snowflake schema around a stream of events. The plan
//! joins the outermost dimensions first: `scans JOIN (manifests JOIN routes)`. The fast stream then needs a single
//! probe, and is never stored under another key. The choice looks at nodes and not at filters, so queries over the same
//! tables get the same joins, and can share them.
//!
//! A lookup never adds rows, so lookups come first. Any other join may multiply them, and among those the one with the
//! smallest estimated output comes first. Where the estimates are equal, the order is the one that was written.
//!
//! In a live query, the joins begin at its leases instead, so that each sees only the rows that subscribers want.

use std::collections::{BTreeSet, HashMap};

use deltaflow_ir::{JoinKind, NodeId};
use deltaflow_scalar::Expr;

use super::block::{JoinBlock, JoinStep};
use crate::estimate::{Estimate, JoinSide};
use crate::lower::context::Lowering;

/// The kinds of join step, from the most to the least preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd)]
enum StepKind {
    /// A lookup into a part that has no lookup of its own left to make.
    LeafLookup,
    /// Each left row matches at most one right row.
    Lookup,
    /// There is a key, but neither side is unique on it.
    ManyToMany,
    /// There is a condition, but no key.
    Keyless,
    /// No condition connects the two parts.
    Product,
}

/// The preference for a step, compared field by field. The step with the lowest rank is taken.
#[derive(PartialEq, PartialOrd)]
struct Rank {
    /// False for a step that joins by a key to rows which the leases of a live query have selected.
    is_unselective: bool,
    kind: StepKind,
    /// For a step that is not a lookup, its estimated rows and then the positions of its parts, the later one first.
    output: Option<(f64, [usize; 2])>,
    must_move: bool,
    rate: f64,
    /// A tie-break between lookups that does not depend on the order in which the query names its tables.
    nodes: [NodeId; 2],
    left_key: Vec<usize>,
}

impl Lowering<'_> {
    /// The best step to take next, or `None` if only one part is left.
    pub(in crate::lower) fn next_step(&self, block: &JoinBlock) -> Option<JoinStep> {
        // Consider each pair of parts that a condition connects. If there is none, multiply the two smallest parts.
        let mut steps: Vec<(JoinStep, StepKind)> =
            connections(block).into_iter().map(|pair| self.step(block, pair)).collect();
        if steps.is_empty() {
            let rows: Vec<f64> = block.parts.iter().map(|part| self.estimate(&part.rows).rows).collect();
            let mut smallest: Vec<usize> = (0..block.parts.len()).collect();
            smallest.sort_by(|&a, &b| rows[a].total_cmp(&rows[b]));
            steps.push((self.step(block, (*smallest.get(1)?, smallest[0])).0, StepKind::Product));
        }

        // A lookup is preferred if its right side makes no lookup itself.
        let looking: BTreeSet<usize> =
            steps.iter().filter(|(_, kind)| *kind == StepKind::Lookup).map(|(step, _)| step.left).collect();
        let ranked = steps.into_iter().map(|(step, kind)| {
            let is_outermost = kind == StepKind::Lookup && !looking.contains(&step.right);
            (self.rank(block, &step, if is_outermost { StepKind::LeafLookup } else { kind }), step)
        });
        ranked.reduce(|best, next| if next.0 < best.0 { next } else { best }).map(|(_, step)| step)
    }

    /// Whether the step's left rows must move to other workers, because they are not partitioned by the join key.
    pub(in crate::lower) fn must_move(&self, block: &JoinBlock, step: &JoinStep) -> bool {
        let rows = &block.parts[step.left].rows;
        !self.facts(rows).is_placed_within(&rows.node_columns(&step.left_key()))
    }

    /// The step that joins parts `a` and `b`. The left side is the one that looks up the other, or else the faster one.
    fn step(&self, block: &JoinBlock, (a, b): (usize, usize)) -> (JoinStep, StepKind) {
        let [forth, back] = [(a, b), (b, a)].map(|(left, right)| {
            let step =
                JoinStep { left, right, keys: block.parts[left].keys_to(&block.parts[right], &block.pending.filter) };
            let right_key: Vec<Expr> = step.keys.iter().map(|key| key.right.clone()).collect();
            let is_lookup = self.is_unique_on(&block.parts[right].rows, &right_key);
            let rows = &block.parts[left].rows;
            ((is_lookup, self.facts(rows).estimate.rate, rows.node), step)
        });
        let ((is_lookup, ..), step) = if back.0 > forth.0 { back } else { forth };
        let kind = match (is_lookup, step.keys.is_empty()) {
            (true, _) => StepKind::Lookup,
            (false, false) => StepKind::ManyToMany,
            (false, true) => StepKind::Keyless,
        };
        (step, kind)
    }

    fn rank(&self, block: &JoinBlock, step: &JoinStep, kind: StepKind) -> Rank {
        let left = &block.parts[step.left];
        let right = &block.parts[step.right];
        let written = [step.left.max(step.right), step.left.min(step.right)];
        let output = (kind > StepKind::Lookup).then(|| (self.estimate_step(block, step).rows, written));
        let rate = self.facts(&left.rows).estimate.rate + self.facts(&right.rows).estimate.rate;
        let nodes = [left.rows.node, right.rows.node];
        let left_key = left.rows.node_columns(&step.left_key());
        let is_selected = self.facts(&left.rows).is_selected || self.facts(&right.rows).is_selected;
        Rank {
            is_unselective: !is_selected || step.keys.is_empty(),
            kind,
            output,
            must_move: self.must_move(block, step),
            rate,
            nodes,
            left_key,
        }
    }

    /// The estimated output of an inner join of the step's parts, with their filters applied.
    pub(in crate::lower) fn estimate_step(&self, block: &JoinBlock, step: &JoinStep) -> Estimate {
        let right_key = step.keys.iter().map(|key| key.right.clone()).collect();
        let sides = [(step.left, step.left_key()), (step.right, right_key)].map(|(part, key)| {
            let rows = &block.parts[part].rows;
            (self.estimate(rows), self.is_unique_on(rows, &key), key)
        });
        let [left, right] = sides.each_ref().map(|(estimate, is_unique, key)| JoinSide {
            estimate,
            key: key.iter().map(|part| estimate.values_of(part)).collect(),
            is_unique: *is_unique,
        });
        Estimate::of_join(&left, &right, JoinKind::Inner)
    }
}

/// The pairs of parts that some filter reads together. A filter that reads three or more connects each to the next.
fn connections(block: &JoinBlock) -> BTreeSet<(usize, usize)> {
    let owners: HashMap<usize, usize> =
        block.parts.iter().enumerate().flat_map(|(at, part)| part.columns.0.iter().map(move |&c| (c, at))).collect();
    let mut pairs = BTreeSet::new();
    for term in &block.pending.filter {
        let read: BTreeSet<usize> = term.columns().iter().filter_map(|column| owners.get(column)).copied().collect();
        pairs.extend(read.iter().copied().zip(read.iter().copied().skip(1)));
    }
    pairs
}
