//! Chooses the checkpoint that a new replica starts from, and the worker that supplies each of its parts.

use std::collections::HashSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{CheckpointId, Incarnation, PartId};

/// How much older a checkpoint on the members' own disks may be and still be preferred. Replaying this much more of the
/// log costs less than fetching a whole checkpoint from the replica that is serving.
const LOCAL_CHECKPOINT_BONUS: Duration = Duration::from_secs(30);

/// A complete checkpoint, and where its parts can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointChoice {
    pub(crate) checkpoint: CheckpointId,
    /// For each part of the checkpoint, the rank of a worker that holds it.
    pub(crate) sources: Vec<usize>,
}

/// Returns the best checkpoint of which every part is available, leaving out those that are `skipped`.
///
/// `members` has the rank of the worker that runs each process of the new replica, and `held` says which workers hold
/// which parts. A checkpoint with the replica's numbers of processes and threads is preferred, since any other must be
/// rescaled. Among those the latest wins, with [`LOCAL_CHECKPOINT_BONUS`] added to one that needs no fetching.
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
