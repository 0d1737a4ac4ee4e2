//! Decides, from the statuses of a shard's workers, which replicas should form and which should end.

use std::time::Duration;

use itertools::Itertools;

use super::slots::Slots;
use crate::protocol::WorkerStatus;
use crate::topology::REPLICAS;

/// A replica that trails the other by more than this could not yet take over unnoticed. The limit allows for the
/// quarter of a second between a replica's checks of the log's head.
const MAX_LAG_DIFFERENCE: Duration = Duration::from_millis(350);

/// One worker's snapshot of the statuses of all workers in its shard.
#[derive(Clone, Debug)]
pub(super) struct ShardMembership {
    pub(super) slots: Slots,
    /// The status of each worker, by rank.
    pub(super) statuses: Vec<WorkerStatus>,
}

/// A replica as its leader reports it.
struct ObservedReplica<'a> {
    leader: usize,
    members: &'a [usize],
    caught_up: bool,
    trails: Option<Duration>,
    is_stuck: bool,
    /// Whether the replica has the current shape. If not, it formed before workers were added or drained.
    fits: bool,
}

impl ShardMembership {
    pub(super) fn all_answered(&self) -> bool {
        !self.statuses.contains(&WorkerStatus::Absent)
    }

    /// The members of the replica that worker `me` should form and lead, if any, with `me` first.
    pub(super) fn replica_to_form(&self, me: usize) -> Option<Vec<usize>> {
        let members = Vec::from_iter(self.free_beside(me, &[]).take(self.slots.processes_per_replica));
        if self.is_wanted_beside(me) && self.slots.fit(&members) && members[0] == me {
            return Some(members);
        }
        self.temporary_replica().filter(|members| members[0] == me)
    }

    /// The first worker whose turn it is to form a replica, if any.
    pub(super) fn next_leader(&self) -> Option<usize> {
        (0..self.statuses.len()).find(|&worker| self.is_idle(worker) && self.replica_to_form(worker).is_some())
    }

    /// The membership as it would be if those of `workers` that are idle were absent.
    pub(super) fn without(&self, workers: &[usize]) -> Self {
        let mut without = self.clone();
        let gone = workers.iter().filter(|&&worker| self.statuses.get(worker) == Some(&WorkerStatus::Idle));
        gone.for_each(|&worker| without.statuses[worker] = WorkerStatus::Absent);
        without
    }

    /// The members of a temporary replica of any shape, its leader first, that would let the only replica of an old
    /// shape end.
    ///
    /// For example, four workers in replicas of two are to become two workers in replicas of one, and the replica of
    /// workers 2 and 3 has just ended. The other replica holds both workers that stay, and must not stop while it is
    /// the only one. So worker 3 forms a replica, although it is draining. The highest ranks are taken, since the new
    /// replicas need them least.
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

    /// Whether the shard has enough replicas without the one that `me` leads, as after a partition has healed. A
    /// replica that has yet to catch up does not count, and nor does one of an old shape, which may be about to end.
    pub(super) fn is_surplus(&self, me: usize) -> bool {
        let Some(mine) = self.replica_of(me) else { return false };
        let precedence = |replica: &ObservedReplica<'_>| (!replica.fits, !replica.caught_up, replica.leader);
        let is_better = |replica: &ObservedReplica<'_>| {
            replica.fits && replica.caught_up && !replica.is_stuck && precedence(replica) < precedence(&mine)
        };
        self.replicas_beside(me).filter(is_better).count() >= self.slots.replicas_a_side()
    }

    /// Whether the replica that `me` leads has an old shape, and should now end so that its workers can form one of the
    /// new shape. The two replicas do this one after the other, so that one always serves.
    ///
    /// If every worker outside the replica is gone, it ends all the same. That costs a pause, but otherwise the shard
    /// could never again afford to lose a worker.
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

    /// Whether a replica of the current shape could form once `replica` has ended. If two old replicas each hold a part
    /// of every possible new one, this is true of both.
    fn is_in_the_way(&self, replica: &ObservedReplica<'_>) -> bool {
        let old_replicas = || self.replicas().filter(|replica| !replica.fits);
        let in_old_replicas = Vec::from_iter(old_replicas().flat_map(|replica| replica.members).copied());
        let must_all_end = self.all_answered() && !old_replicas().any(|replica| self.could_form(replica.members));
        self.could_form(if must_all_end { &in_old_replicas } else { replica.members })
    }

    /// Whether the shard has a replica that takes precedence over that of `me`: one that has caught up, or whose leader
    /// has a lower rank. One that is stuck does not count.
    pub(super) fn has_senior(&self, me: usize) -> bool {
        self.replicas().any(|replica| !replica.is_stuck && (replica.leader < me || replica.caught_up))
    }

    /// Whether the replica that `me` leads is stuck while another is well, so that the fault is not the cluster's.
    pub(super) fn is_stuck_alone(&self, me: usize) -> bool {
        self.replica_of(me).is_some_and(|mine| mine.is_stuck)
            && self.replicas().any(|replica| replica.caught_up && !replica.is_stuck)
    }

    pub(super) fn any_caught_up(&self) -> bool {
        self.replicas().any(|replica| replica.caught_up)
    }

    /// Succeeds if the shard has as many replicas as its workers can form, all caught up and about equally far along.
    /// Otherwise it says what is missing.
    pub(super) fn is_whole(&self) -> Result<(), String> {
        let wanted = REPLICAS.min(self.slots.staying / self.slots.processes_per_replica);
        if self.replicas().any(|replica| !replica.fits) {
            return Err("its replicas are changing size".into());
        }
        // A leader takes some seconds to notice that a member has lost its power and started again.
        let assists = |member: &usize| self.statuses.get(*member) == Some(&WorkerStatus::Assisting);
        let intact = self.replicas().filter(|replica| !replica.is_stuck && replica.members[1..].iter().all(assists));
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
        let WorkerStatus::Leading { members, trails, is_stuck } = self.statuses.get(leader)? else { return None };
        Some(ObservedReplica {
            leader,
            members,
            caught_up: trails.is_some(),
            trails: *trails,
            is_stuck: *is_stuck,
            fits: self.slots.fit(members),
        })
    }

    fn replicas(&self) -> impl Iterator<Item = ObservedReplica<'_>> {
        (0..self.statuses.len()).filter_map(|leader| self.replica_of(leader))
    }

    fn replicas_beside(&self, me: usize) -> impl Iterator<Item = ObservedReplica<'_>> {
        self.replicas().filter(move |replica| self.slots.are_on_one_side(replica.leader, me))
    }

    /// Whether a replica of the current shape is needed and could form, if the `released` workers were idle too.
    fn could_form(&self, released: &[usize]) -> bool {
        (0..self.slots.staying).any(|leader| {
            self.is_wanted_beside(leader)
                && self.free_beside(leader, released).count() >= self.slots.processes_per_replica
        })
    }

    /// Whether the side of worker `me` has too few replicas of the current shape.
    fn is_wanted_beside(&self, me: usize) -> bool {
        self.replicas_beside(me).filter(|replica| replica.fits).count() < self.slots.replicas_a_side()
    }

    /// The workers that could join a replica on the side of worker `me`, if the `released` workers were idle too.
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
