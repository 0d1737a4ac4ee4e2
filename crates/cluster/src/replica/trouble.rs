//! Decides what a replica does about a view that it has trouble with, given how the shard's other replicas are doing.
//!
//! One replica cannot tell a bad view from a bad machine. Comparing with the others can, since they run the same view
//! on other machines.
//!
//! Invariant: a view is never suspended while another replica that has caught up with the log has room to spare and
//! no trouble with it. A replica that has lately had too many errors has no room for those of another view.
//! This module uses no socket or clock. See `journal/containing-failures.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltaflow_model::{CommitTime, TableId, ViewId};
use serde::{Deserialize, Serialize};

/// How long another replica must be free of the trouble before this one resigns. Each replica notices a view that is
/// bad everywhere within two of its one-second checks, and this leaves as long again for a busy machine.
const RESIGN_AFTER: Duration = Duration::from_secs(5);
/// How long a replica that had too many errors is taken to have no room for more. Its troubles end as soon as its views have
/// been suspended, and this allows for one replica to be as far behind the other as a minute of history.
const FULL_OF_ERRORS_FOR: Duration = Duration::from_secs(60);

/// How one replica is doing with its views.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Condition {
    /// Whether the replica has caught up with the log, leaving aside single views that lag.
    pub(crate) is_current: bool,
    /// The views that the replica has completed to within the last few seconds.
    pub(crate) fresh: BTreeSet<ViewId>,
    pub(crate) troubles: BTreeMap<ViewId, Trouble>,
    /// Whether at least half of the views that have begun are fresh, and all the others are among the `troubles`.
    pub(crate) has_only_stragglers: bool,
    /// Whether the replica is falling behind, with its views or with a backfill, so that slices should come less often.
    pub(crate) needs_rest: bool,
    /// Whether all the replica's processes have saved a checkpoint within the last minute.
    pub(crate) has_recent_checkpoint: bool,
    /// The time of the last checkpoint that all the replica's processes have saved.
    pub(crate) last_checkpoint: Option<CommitTime>,
    /// The shards that this replica knows to have their state: its own while it runs and is not stuck, and each other of
    /// which it hears a replica that has caught up, or that has a checkpoint and is not cut off.
    pub(crate) shards_at_work: BTreeSet<usize>,
    /// The complete time of each view and query that has one. For a view of another shard, it is how far this replica has
    /// sent its messages.
    pub(crate) complete: BTreeMap<ViewId, CommitTime>,
    /// The tables that the replica has no room to copy or to purge.
    pub(crate) tables_to_reload: BTreeSet<TableId>,
}

/// What is wrong with one view on one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trouble {
    pub(crate) cause: Cause,
    /// What the view's readers are told, if it comes to a suspension.
    pub(crate) reason: String,
}

impl Trouble {
    /// Stands for a view in the trouble of a replica that has run out of room. No view or query has this id.
    pub(super) const WHOLE_REPLICA: ViewId = ViewId(u64::MAX - 1);

    /// Whether the view has passed one of the limits on errors, all of whose reasons have these words.
    fn is_too_many_errors(&self) -> bool {
        self.cause == Cause::Failed && self.reason.contains(" different errors")
    }
}

/// The kinds of trouble, ordered from the mildest to the most severe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// The view is well behind, but may yet catch up.
    Lagging,
    /// The view is among the costliest on a node that has too little disk, or no memory for more rows. It is still served.
    Disk,
    /// The view is well behind, and there is no more room for the input that waits for it.
    Slow,
    /// The view has failed, or passed a limit on its work or its size.
    Failed,
    /// The view is among the costliest on a node that is running out of memory.
    Memory,
}

/// What a replica is to do now.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Verdict {
    /// The views to suspend in the log, and why.
    pub(super) suspend: Vec<(ViewId, String)>,
    /// The reason to give up this replica, and start again from another's checkpoint.
    pub(super) resign: Option<String>,
    /// Whether another replica serves a view that this one has trouble with. If so, this one has not caught up.
    pub(super) is_degraded: bool,
}

/// Decides between suspending a view and resigning.
#[derive(Default)]
pub(super) struct SuspensionPolicy {
    /// The outlook of each troubled view, and since when it has had that.
    outlooks: BTreeMap<ViewId, (PeerOutlook, Duration)>,
    /// When another replica last had a view with too many errors.
    other_full_of_errors_at: Option<Duration>,
}

/// How the other replicas are doing with a view that troubles this one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerOutlook {
    /// Another replica serves the view.
    Served,
    /// Another replica is still working on the view, and will either catch up or have the trouble too.
    Undecided,
    /// Another replica has the trouble too, and none that has caught up is free of it.
    Shared,
    /// The other replicas are dead, cut off, or still catching up with the log.
    Unknown,
}

impl SuspensionPolicy {
    /// Decides what this replica should do about its `own` condition at `now`. `others` are the replicas that answered,
    /// or `None` if there are never any others.
    ///
    /// For example, if a view fails here and the other replica serves it, this replica resigns after [`RESIGN_AFTER`].
    /// If it fails there too, it is suspended at once. If the other replica does not answer, it is suspended after the
    /// timeout of its cause.
    pub(super) fn review(&mut self, now: Duration, own: &Condition, others: Option<&[Condition]>) -> Verdict {
        let before = std::mem::take(&mut self.outlooks);
        if others.into_iter().flatten().flat_map(|other| other.troubles.values()).any(Trouble::is_too_many_errors) {
            self.other_full_of_errors_at = Some(now);
        }
        let is_other_full_of_errors = self.other_full_of_errors_at.is_some_and(|at| now - at < FULL_OF_ERRORS_FOR);
        let mut verdict = Verdict::default();
        for (&view, trouble @ Trouble { cause, reason }) in &own.troubles {
            let outlook = match others {
                // Which views find no room for their errors depends on the order in which a replica finishes them.
                Some(_) if is_other_full_of_errors && trouble.is_too_many_errors() => PeerOutlook::Shared,
                Some(others) => PeerOutlook::of(view, *cause, others),
                None => PeerOutlook::Shared,
            };
            let since = before.get(&view).filter(|(then, _)| *then == outlook).map_or(now, |&(_, since)| since);
            // A view's time spent merely lagging does not count towards what is done once it is worse.
            self.outlooks.insert(view, (outlook, if *cause < Cause::Slow { now } else { since }));
            let lasted = now - since;

            verdict.is_degraded |= outlook == PeerOutlook::Served;
            let suspends = match outlook {
                PeerOutlook::Shared => *cause > Cause::Lagging,
                PeerOutlook::Unknown => cause.timeout().is_some_and(|timeout| lasted >= timeout),
                PeerOutlook::Served | PeerOutlook::Undecided => false,
            };
            let is_better_off_gone = match outlook {
                PeerOutlook::Served => *cause >= Cause::Slow,
                // Memory may not last until the other replica has decided. Once alone, that replica can suspend the view.
                PeerOutlook::Undecided => *cause == Cause::Memory,
                PeerOutlook::Shared | PeerOutlook::Unknown => false,
            };
            if suspends {
                verdict.suspend.extend((view != Trouble::WHOLE_REPLICA).then(|| (view, reason.clone())));
            } else if is_better_off_gone
                && lasted >= RESIGN_AFTER
                && others.into_iter().flatten().any(|other| other.outlasts(own))
            {
                verdict.resign = Some(match view {
                    Trouble::WHOLE_REPLICA => format!("it alone has run out of room: {reason}"),
                    _ => format!("it alone has trouble with view {}: {reason}", view.0),
                });
            }
        }
        verdict
    }
}

impl PeerOutlook {
    fn of(view: ViewId, cause: Cause, others: &[Condition]) -> Self {
        // A replica that is short of disk still serves the view, so it agrees only with one that is short of disk too.
        let least_shared = cause.clamp(Cause::Disk, Cause::Slow);
        let has = |other: &Condition, view, least| other.troubles.get(&view).is_some_and(|it| it.cause >= least);
        // Replicas that have both run out of room need not agree on which of many views are the costliest.
        let is_as_full = |other: &Condition| {
            matches!(cause, Cause::Disk | Cause::Memory) && has(other, Trouble::WHOLE_REPLICA, cause)
        };
        let shares = |other: &Condition| has(other, view, least_shared) || is_as_full(other);
        let agrees = |other: &Condition| cause != Cause::Disk || other.has(view, Cause::Disk) || is_as_full(other);
        let able = || others.iter().filter(|other| other.is_current && !shares(other));
        if able().any(|other| other.fresh.contains(&view)) {
            Self::Served
        } else if able().next().is_some() {
            Self::Undecided
        } else if others.iter().any(|other| shares(other) && agrees(other)) {
            Self::Shared
        } else {
            Self::Unknown
        }
    }
}

impl Condition {
    fn has(&self, view: ViewId, cause: Cause) -> bool {
        self.troubles.get(&view).is_some_and(|trouble| trouble.cause == cause)
    }

    /// Whether this replica will stay if `other` resigns. Two replicas that have trouble with different views must not
    /// both resign, so the one whose first troubled view has the higher id stays.
    fn outlasts(&self, other: &Self) -> bool {
        let first_grave = |condition: &Self| {
            let grave = condition.troubles.iter().find(|(_, trouble)| trouble.cause >= Cause::Slow);
            grave.map_or(u64::MAX, |(view, _)| view.0)
        };
        self.is_current && first_grave(self) > first_grave(other)
    }
}

impl Cause {
    /// How long a replica waits for another to come back, before it counts as the only one and suspends the view.
    fn timeout(self) -> Option<Duration> {
        match self {
            // Answers are unharmed. If state that cannot spill comes to fill memory, the cause changes.
            Self::Lagging | Self::Disk => None,
            // Answers are only late, so there is time to replace a machine.
            Self::Slow => Some(Duration::from_secs(300)),
            // Readers wait and no checkpoint is taken, so there is time only for a restart.
            Self::Failed => Some(Duration::from_secs(20)),
            // The last replica must not die, so there is time only to ask twice more.
            Self::Memory => Some(Duration::from_secs(1)),
        }
    }
}

#[cfg(test)]
#[path = "trouble_tests.rs"]
mod tests;
