//! Decides, from the statuses of a shard's workers, which replicas should form and which should end.

use std::cmp::Reverse;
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
    /// The workers whose state version is not this worker's, as during a rolling update. No replica has both kinds.
    of_other_version: Vec<usize>,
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

impl ObservedReplica<'_> {
    /// Whether the shard can count on the replica to last.
    fn is_well(&self) -> bool {
        self.fits && self.caught_up && !self.is_stuck
    }
}

impl ShardMembership {
    pub(super) fn new(slots: Slots, statuses: Vec<WorkerStatus>) -> Self {
        Self { slots, statuses, of_other_version: Vec::new() }
    }

    /// Whether it could matter which state version each worker has.
    pub(super) fn depends_on_versions(&self) -> bool {
        let complete = self.replicas().filter(|replica| replica.fits && replica.caught_up);
        self.slots.processes_per_replica > 1 && complete.count() < REPLICAS
    }

    /// Notes which `workers` have another state version than this one.
    pub(super) fn note_other_version(&mut self, workers: Vec<usize>) {
        self.of_other_version = workers;
    }

    pub(super) fn all_answered(&self) -> bool {
        !self.statuses.contains(&WorkerStatus::Absent)
    }

    /// The members of the replica that worker `me` should form and lead, if any, with `me` first.
    pub(super) fn replica_to_form(&self, me: usize) -> Option<Vec<usize>> {
        let members = Vec::from_iter(self.free_beside(me, &[]).take(self.slots.processes_per_replica));
        // A leader that can be called but cannot call never learns that it alone is stuck, so its end is not awaited.
        let lasting = self.replicas().filter(|it| it.fits && !self.is_stuck_alone(it.leader));
        // With more sides than replicas, those with the first idle workers have their turn first.
        let is_about_to_lead = |&other: &usize| {
            !self.slots.are_on_one_side(other, me)
                && self.is_idle(other)
                && self.free_beside(other, &[]).count() >= self.slots.processes_per_replica
        };
        let leaders = lasting.map(|replica| replica.leader).chain((0..me).filter(is_about_to_lead));
        if self.slots.fit(&members) && members[0] == me && self.slots.has_room(me, leaders) {
            return Some(members);
        }
        let stand_in = || (self.slots.fit(&members) && self.wants_stand_in_beside(me)).then_some(members);
        let unusual = self.smaller_replica_beside(me).or_else(|| self.temporary_replica()).or_else(stand_in);
        unusual.filter(|members| members[0] == me)
    }

    /// Whether a second replica should form in the zone of worker `me`, because the only replica is there and no other zone
    /// could form one. That *stand-in* lets the shard lose a worker, and lasts until another zone has a replica again.
    fn wants_stand_in_beside(&self, me: usize) -> bool {
        let is_beside = |lone: ObservedReplica<'_>| lone.is_well() && self.slots.are_on_one_side(lone.leader, me);
        self.slots.has_zones && self.replicas().exactly_one().is_ok_and(is_beside) && !self.could_form(&[])
    }

    /// The members of a smaller replica that should form on the side of worker `me`, because that side [is
    /// split](Self::is_split_beside). They are the idle workers of whichever version has more of them.
    ///
    /// For example, the workers 2, 3 and 4 were a replica, and worker 4 has been updated. Workers 2 and 3 form a replica.
    /// Once worker 3 has been updated too, workers 3 and 4 do. So the shard can lose any worker after each step.
    fn smaller_replica_beside(&self, me: usize) -> Option<Vec<usize>> {
        if !self.is_split_beside(me) || self.replicas_beside(me).any(|replica| !replica.fits) {
            return None;
        }
        let idle = (0..self.slots.staying).filter(|&it| self.is_idle(it) && self.slots.are_on_one_side(it, me));
        let groups = idle.map(|worker| Vec::from_iter(self.free_beside(worker, &[])));
        groups.min_by_key(|group| Reverse(group.len())).filter(|group| group.len() < self.slots.processes_per_replica)
    }

    /// Whether the side of worker `me` lacks a replica and has enough workers for one, but they are of two versions.
    fn is_split_beside(&self, me: usize) -> bool {
        let is_taken = |worker: &usize| self.replicas().any(|replica| replica.fits && replica.members.contains(worker));
        // A worker that has told its version is there, even if it has been passed over.
        let is_there =
            |worker: &usize| self.statuses[*worker] != WorkerStatus::Absent || self.of_other_version.contains(worker);
        let side = (0..self.slots.staying).filter(|&worker| self.slots.are_on_one_side(worker, me));
        let left = Vec::from_iter(side.filter(|worker| is_there(worker) && !is_taken(worker)));
        left.len() >= self.slots.processes_per_replica
            && left.iter().any(|&worker| !self.have_one_version(worker, left[0]))
            && self.is_wanted_beside(me)
    }

    /// Whether `replica` is too small because its side [is split](Self::is_split_beside).
    fn is_small_for_its_version(&self, replica: &ObservedReplica<'_>) -> bool {
        replica.members.len() < self.slots.processes_per_replica && self.is_split_beside(replica.leader)
    }

    fn have_one_version(&self, worker: usize, other: usize) -> bool {
        self.of_other_version.contains(&worker) == self.of_other_version.contains(&other)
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
            let is_welcome = members.first().is_none_or(|&leader| self.have_one_version(worker, leader));
            if is_welcome
                && members.len() < self.slots.processes_per_replica
                && without_members.could_form(lone.members)
            {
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
        let better = || self.replicas().filter(|replica| replica.is_well() && precedence(replica) < precedence(&mine));
        let is_elsewhere =
            |other: ObservedReplica<'_>| other.is_well() && !self.slots.are_on_one_side(other.leader, me);
        let stands_in =
            self.slots.has_zones && mine.fits && better().count() < REPLICAS && !self.replicas().any(is_elsewhere);
        !stands_in && !self.slots.has_room(me, better().map(|replica| replica.leader))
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
    /// of every possible new one, this is true of both. It is also true of a replica that is small for its version, if
    /// a larger one could form.
    fn is_in_the_way(&self, replica: &ObservedReplica<'_>) -> bool {
        if self.is_small_for_its_version(replica)
            && self.replicas_beside(replica.leader).filter(|replica| !replica.fits).count() == 1
            && self.free_beside(replica.leader, &[]).next().is_some()
        {
            return true;
        }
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
        let lasts = |it: &ObservedReplica<'_>| it.fits || self.is_small_for_its_version(it) && !self.is_in_the_way(it);
        if !self.replicas().all(|replica| lasts(&replica)) {
            return Err("its replicas are changing size".into());
        }
        // A leader takes some seconds to notice that a member has lost its power and started again.
        let assists = |member: &usize| self.statuses.get(*member) == Some(&WorkerStatus::Assisting);
        let intact = self.replicas().filter(|replica| !replica.is_stuck && replica.members[1..].iter().all(assists));
        // A stand-in counts only while no worker of another zone is there, which would take the check to mean that it has caught up.
        let present = self.statuses.iter().positions(|status| *status != WorkerStatus::Absent);
        let is_one_zone_left = self.slots.has_zones && present.map(|worker| self.slots.seat_of(worker)).all_equal();
        let seat_of = |leader| if is_one_zone_left { leader } else { self.slots.seat_of(leader) };
        let seated = intact.filter_map(|replica| Some((seat_of(replica.leader), replica.trails?)));
        let best_of_each = seated.sorted().dedup_by(|one, next| one.0 == next.0).map(|(_, trails)| trails);
        match best_of_each.k_smallest(wanted).collect_vec()[..] {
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
        self.slots.has_room(me, self.replicas().filter(|replica| replica.fits).map(|replica| replica.leader))
    }

    /// The workers that could join a replica with worker `me`, if the `released` workers were idle too.
    fn free_beside(&self, me: usize, released: &[usize]) -> impl Iterator<Item = usize> {
        let is_free = move |worker: &usize| self.is_idle(*worker) || released.contains(worker);
        let is_suitable =
            move |&worker: &usize| self.slots.are_on_one_side(worker, me) && self.have_one_version(worker, me);
        (0..self.slots.staying).filter(is_free).filter(is_suitable)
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
