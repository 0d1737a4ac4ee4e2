//! Picks the checkpoint that a new replica starts from, and who supplies each part.

use std::collections::HashSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{CheckpointId, Incarnation, PartId};

/// Replaying this much more of the log is better than drawing a whole checkpoint from the twin that is serving.
const LOCAL_CHECKPOINT_BONUS: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointChoice {
    pub(crate) checkpoint: CheckpointId,
    /// For each of its parts, a node that holds it.
    pub(crate) sources: Vec<usize>,
}

/// `members` are the replica's nodes, by process, and `held` says which nodes hold which parts. A checkpoint of another
/// shape will do, but less well, since all its state has to be dealt out again.
pub(crate) fn choose(
    replica: Incarnation,
    members: &[usize],
    held: &[(usize, PartId)],
    skipped: &HashSet<CheckpointId>,
) -> Option<CheckpointChoice> {
    let source = |part: PartId| {
        let holders = held.iter().filter(|(_, held)| *held == part).map(|&(node, _)| node);
        holders.max_by_key(|node| members.get(part.process) == Some(node))
    };
    let gather = |checkpoint: CheckpointId| {
        let sources = (0..checkpoint.by.processes).map(|process| source(PartId { checkpoint, process }));
        Some(CheckpointChoice { checkpoint, sources: sources.collect::<Option<_>>()? })
    };
    let merit = |choice: &CheckpointChoice| {
        let bonus = if choice.sources == members { LOCAL_CHECKPOINT_BONUS } else { Duration::ZERO };
        (choice.checkpoint.by.is_shaped_like(replica), choice.checkpoint.time.saturating_add(bonus))
    };
    let candidates = held.iter().map(|(_, part)| part.checkpoint).filter(|id| !skipped.contains(id));
    candidates.filter_map(gather).max_by_key(merit)
}
