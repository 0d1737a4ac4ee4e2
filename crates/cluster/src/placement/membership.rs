//! What one worker makes of what all the workers of its shard are doing.

use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::slots::{REPLICAS, Slots};

/// A twin that trails the other by more than this could not yet take over unnoticed. It allows for the quarter of a second
/// between a replica's looks at the log.
const MAX_LAG_DIFFERENCE: Duration = Duration::from_millis(350);

/// What a worker is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerStatus {
    /// Dead, paused or cut off, as far as can be told.
    Absent,
    Idle,
    Assisting,
    Leading {
        /// Itself first.
        members: Vec<usize>,
        /// How far it trails the log, if that is so little that it counts as caught up.
        trails: Option<Duration>,
    },
}

#[derive(Clone, Debug)]
pub(super) struct ShardMembership {
    pub(super) slots: Slots,
    /// By rank.
    pub(super) statuses: Vec<WorkerStatus>,
}

struct ObservedReplica<'a> {
    leader: usize,
    members: &'a [usize],
    caught_up: bool,
    trails: Option<Duration>,
    /// If not, it was founded before workers were added or drained.
    fits: bool,
}

impl ShardMembership {
    pub(super) fn all_answered(&self) -> bool {
        !self.statuses.contains(&WorkerStatus::Absent)
    }

    /// The members of the replica that worker `me` should found, if any, with itself first.
    pub(super) fn replica_to_form(&self, me: usize) -> Option<Vec<usize>> {
        let members = Vec::from_iter(self.free_beside(me, &[]).take(self.slots.processes_per_replica));
        if self.is_wanted_beside(me) && self.slots.fit(&members) && members[0] == me {
            return Some(members);
        }
        self.temporary_replica().filter(|members| members[0] == me)
    }

    /// The members of a replica of any shape, its leader first, that would let a lone replica of an old shape make way.
    ///
    /// Say that four workers in replicas of two are to become two in replicas of one, and the replica of workers 2 and 3 has just
    /// ended. The other replica holds both workers that stay, and must not stop while it has no twin. So worker 3, though
    /// it is draining, founds one. The highest ranks are taken, since those are the least needed by the new replicas.
    fn temporary_replica(&self) -> Option<Vec<usize>> {
        let lone = self.replicas().exactly_one().ok().filter(|replica| !replica.fits)?;
        if self.could_form(&[]) {
            return None;
        }
        let mut members = Vec::new();
        for worker in (0..self.statuses.len()).rev().filter(|&worker| self.is_idle(worker)) {
            // A worker is taken only if the lone replica could still be replaced without it.
            let mut without_members = self.clone();
            members
                .iter()
                .chain([&worker])
                .for_each(|&member| without_members.statuses[member] = WorkerStatus::Assisting);
            if members.len() < self.slots.processes_per_replica && without_members.could_form(lone.members) {
                members.push(worker);
            }
        }
        (!members.is_empty()).then_some(members)
    }

    /// Whether there are replicas enough without the one that `me` leads, as after a partition has healed. A replica that has
    /// yet to catch up doesn't count, and nor does one of an old shape, which may be about to make way.
    pub(super) fn is_surplus(&self, me: usize) -> bool {
        let Some(mine) = self.replica_of(me) else { return false };
        let precedence = |replica: &ObservedReplica<'_>| (!replica.fits, !replica.caught_up, replica.leader);
        let is_better = |replica: &ObservedReplica<'_>| {
            replica.fits && replica.caught_up && precedence(replica) < precedence(&mine)
        };
        self.replicas_beside(me).filter(is_better).count() >= self.slots.replicas_a_side()
    }

    /// Whether the replica that `me` leads is of an old shape, and should now give its workers to one of the new. Twins
    /// take turns at this, and each leaves the other to carry on.
    ///
    /// If every worker outside the replica is gone, it makes way all the same. That costs a pause, but until then the shard
    /// could not lose a worker, and nothing else would ever change that.
    pub(super) fn should_make_way(&self, me: usize) -> bool {
        let Some(mine) = self.replica_of(me).filter(|mine| !mine.fits) else { return false };
        let goes_later = |replica: &ObservedReplica<'_>| replica.leader > me || !self.is_in_the_way(replica);
        let carries_on = |replica: ObservedReplica<'_>| {
            replica.caught_up && (replica.fits || goes_later(&replica) || !mine.caught_up)
        };
        let is_gone = |worker: usize| worker >= self.slots.staying && self.statuses[worker] == WorkerStatus::Absent;
        let is_all_that_is_left =
            (0..self.statuses.len()).all(|worker| mine.members.contains(&worker) || is_gone(worker));
        (self.replicas().any(carries_on) || is_all_that_is_left)
            && self.replicas().all(|replica| replica.caught_up || !replica.fits)
            && self.is_in_the_way(&mine)
    }

    /// Whether a replica of the present shape could be founded once `replica` has ended. If two old replicas each hold a part of
    /// every possible new one, both count.
    fn is_in_the_way(&self, replica: &ObservedReplica<'_>) -> bool {
        let old_replicas = || self.replicas().filter(|replica| !replica.fits);
        let in_old_replicas = Vec::from_iter(old_replicas().flat_map(|replica| replica.members).copied());
        let must_all_end = self.all_answered() && !old_replicas().any(|replica| self.could_form(replica.members));
        self.could_form(if must_all_end { &in_old_replicas } else { replica.members })
    }

    pub(super) fn has_senior(&self, me: usize) -> bool {
        self.replicas().any(|replica| replica.leader < me || replica.caught_up)
    }

    pub(super) fn any_caught_up(&self) -> bool {
        self.replicas().any(|replica| replica.caught_up)
    }

    /// Whether as many replicas are caught up, and level with each other, as these workers can make, or else why not.
    pub(super) fn is_whole(&self) -> Result<(), String> {
        let wanted = REPLICAS.min(self.slots.staying / self.slots.processes_per_replica);
        if self.replicas().any(|replica| !replica.fits) {
            return Err("its replicas are changing size".into());
        }
        // A leader takes some seconds to notice that a member has lost its power and started again.
        let assists = |member: &usize| self.statuses.get(*member) == Some(&WorkerStatus::Assisting);
        let intact = self.replicas().filter(|replica| replica.members[1..].iter().all(assists));
        match intact.filter_map(|replica| replica.trails).k_smallest(wanted).collect_vec()[..] {
            ref caught_up if caught_up.len() < wanted => {
                Err(format!("{} of {wanted} replicas have caught up with the log", caught_up.len()))
            }
            [first, .., last] if last - first > MAX_LAG_DIFFERENCE => {
                Err(format!("one replica is still {:.1?} behind the other replica", last - first))
            }
            _ => Ok(()),
        }
    }

    fn replica_of(&self, leader: usize) -> Option<ObservedReplica<'_>> {
        let WorkerStatus::Leading { members, trails } = self.statuses.get(leader)? else { return None };
        Some(ObservedReplica {
            leader,
            members,
            caught_up: trails.is_some(),
            trails: *trails,
            fits: self.slots.fit(members),
        })
    }

    fn replicas(&self) -> impl Iterator<Item = ObservedReplica<'_>> {
        (0..self.statuses.len()).filter_map(|leader| self.replica_of(leader))
    }

    fn replicas_beside(&self, me: usize) -> impl Iterator<Item = ObservedReplica<'_>> {
        self.replicas().filter(move |replica| self.slots.are_on_one_side(replica.leader, me))
    }

    /// Whether a replica of the present shape is wanted and could be founded, if the `released` workers were idle too.
    fn could_form(&self, released: &[usize]) -> bool {
        (0..self.slots.staying).any(|leader| {
            self.is_wanted_beside(leader)
                && self.free_beside(leader, released).count() >= self.slots.processes_per_replica
        })
    }

    /// Whether this worker's side has too few replicas of the present shape.
    fn is_wanted_beside(&self, me: usize) -> bool {
        self.replicas_beside(me).filter(|replica| replica.fits).count() < self.slots.replicas_a_side()
    }

    /// Those who could join a replica on this worker's side, if the `released` were idle too.
    fn free_beside(&self, me: usize, released: &[usize]) -> impl Iterator<Item = usize> {
        let is_free = move |worker: &usize| self.is_idle(*worker) || released.contains(worker);
        (0..self.slots.staying).filter(is_free).filter(move |&worker| self.slots.are_on_one_side(worker, me))
    }

    /// Whether the worker is in no replica, and has not been invited to one.
    fn is_idle(&self, worker: usize) -> bool {
        self.statuses.get(worker) == Some(&WorkerStatus::Idle)
            && !self.replicas().any(|replica| replica.members.contains(&worker))
    }
}

#[cfg(test)]
#[path = "membership_tests.rs"]
mod tests;
