//! The time that one witness votes for, which does not follow its wall clock astray. This module reads no clock itself.
//!
//! A wall clock that is set wrongly, or stops, parts from its machine's monotonic clock. So once its time has been confirmed,
//! a witness carries it forward by the monotonic clock, and that is the time that it *keeps*.
//!
//! Invariant: the kept time steps only to a time that another witness keeps, or that every witness's wall clock tells. A
//! witness that has long been silent is left out. See `journal/witnesses-keep-time.md`.

use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use crate::Witnesses;
use crate::clock::TOLERANCE;

/// A witness that has just started has no vote for this long, unless it has compared its time with both its peers' sooner.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(3);
/// A witness that is silent may be about to deny a step, until it has been silent for longer than a restart takes.
const DOWN_AFTER: Duration = Duration::from_secs(60);
/// A longer gap between two comparisons is this witness's own absence.
const MAX_ROUND: Duration = Duration::from_secs(3);

/// What one witness's clocks say. Times are since the Unix epoch.
#[derive(Clone, Copy)]
pub(super) struct ClockReading {
    pub(super) witness: usize,
    pub(super) wall: Duration,
    pub(super) kept: Option<Duration>,
}

/// One witness's account of the time.
pub(super) struct KeptTime {
    started: Instant,
    /// The time that was last confirmed, and when.
    confirmed: Option<(Duration, Instant)>,
    /// The time that an earlier run would be keeping, and when, if the wall clock is behind it.
    doubted: Option<(Duration, Instant)>,
    /// When the clocks were last compared.
    compared: Instant,
    /// For how long each witness has been found silent while another answered.
    silent_for: [Duration; Witnesses::COUNT],
    has_heard_both: bool,
}

impl KeptTime {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            started: now,
            confirmed: None,
            doubted: None,
            compared: now,
            silent_for: Default::default(),
            has_heard_both: false,
        }
    }

    /// Goes on with the `time` that an earlier run would be keeping now.
    pub(super) fn resume(&mut self, time: Duration, now: Instant) {
        self.confirmed = Some((time, now));
    }

    /// Like [`resume`](Self::resume), but only once a peer is found to keep that `time` too.
    pub(super) fn resume_if_seconded(&mut self, time: Duration, now: Instant) {
        self.doubted = Some((time, now));
    }

    /// The kept time, once there is one.
    pub(super) fn at(&self, now: Instant) -> Option<Duration> {
        self.confirmed.map(|(time, at)| time.saturating_add(now - at))
    }

    /// The time to vote for, given what the `wall` clock says.
    pub(super) fn vote(&self, wall: Duration, now: Instant) -> Option<Duration> {
        match self.at(now) {
            kept if (kept.is_none() || !self.has_heard_both) && now - self.started < CONFIRMED_WITHIN => None,
            Some(kept) if !agree(kept, wall) => Some(kept),
            _ => Some(wall),
        }
    }

    /// Compares this witness's `wall` clock with the clocks of those `peers` that have just answered.
    pub(super) fn compare(&mut self, wall: Duration, peers: &[ClockReading], now: Instant) {
        let gap = (now - std::mem::replace(&mut self.compared, now)).min(MAX_ROUND);
        if !peers.is_empty() {
            self.silent_for.iter_mut().for_each(|silence| *silence += gap);
            peers.iter().for_each(|peer| self.silent_for[peer.witness] = Duration::ZERO);
        }
        self.has_heard_both |= peers.len() == 2;
        // This witness never hears itself, so the middle one of the three silences is that of the missing peer.
        let [_, silence, _] = self.silent_for.into_iter().sorted().collect_array().expect("there are three");
        let has_heard_all_but_for = |wait| peers.len() == 2 || peers.len() == 1 && silence >= wait;
        let own = self.at(now);
        let theirs = peers.iter().filter_map(|peer| peer.kept).sorted().collect_vec();
        if has_heard_all_but_for(DOWN_AFTER) && peers.iter().all(|peer| agree(peer.wall, wall)) {
            self.confirmed = Some((wall, now));
            return;
        }
        let doubted = self.doubted.filter(|_| own.is_none()).map(|(time, at)| time.saturating_add(now - at));
        let kept_near = |time| theirs.iter().copied().find(|&kept| agree(kept, time));
        let seconded = kept_near(wall).or_else(|| kept_near(doubted?));
        let time = seconded.or(match theirs[..] {
            [early, late] => Some(own.unwrap_or(wall).clamp(early, late)),
            _ if own.is_some() => None,
            // One kept time may be that of a machine that was frozen, so two witnesses that have just booted outvote it.
            _ => {
                let is_shared = peers.iter().any(|peer| peer.kept.is_none() && agree(peer.wall, wall));
                (is_shared && has_heard_all_but_for(CONFIRMED_WITHIN)).then_some(wall)
            }
        });
        // Small corrections are left out, since they could add up to anything.
        if let Some(time) = time.filter(|&time| own.is_none_or(|own| !agree(own, time))) {
            self.confirmed = Some((time, now));
        }
    }
}

fn agree(one: Duration, other: Duration) -> bool {
    one.abs_diff(other) <= TOLERANCE
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON_S: i64 = 1_000_000_000;
    const DAY_S: i64 = 86_400;

    struct Rig {
        began: Instant,
        now: Instant,
        witnesses: [Option<KeptTime>; 3],
    }

    impl Rig {
        fn started_with(errors_s: [i64; 3]) -> Self {
            let now = Instant::now();
            let mut rig = Self { began: now, now, witnesses: [(); 3].map(|()| Some(KeptTime::new(now))) };
            rig.run(5, |_| errors_s);
            rig
        }

        /// By how much the vote of each running witness is wrong after some `seconds`, given its wall clock's error in each.
        fn run(&mut self, seconds: i64, errors_s: impl Fn(i64) -> [i64; 3]) -> Vec<i64> {
            let mut votes = Vec::new();
            for second in 1..=seconds {
                self.now += Duration::from_secs(1);
                let true_s = NOON_S + (self.now - self.began).as_secs() as i64;
                let walls = errors_s(second).map(|error_s| Duration::from_secs((true_s + error_s) as u64));
                votes.clear();
                for own in 0..3 {
                    let read = |it: usize| {
                        Some(ClockReading {
                            witness: it,
                            wall: walls[it],
                            kept: self.witnesses[it].as_ref()?.at(self.now),
                        })
                    };
                    let peers = Vec::from_iter((0..3).filter(|&peer| peer != own).filter_map(read));
                    let Some(witness) = &mut self.witnesses[own] else { continue };
                    witness.compare(walls[own], &peers, self.now);
                    votes.extend(witness.vote(walls[own], self.now).map(|vote| vote.as_secs() as i64 - true_s));
                }
            }
            votes
        }

        fn restart(&mut self, witness: usize) {
            self.witnesses[witness] = Some(KeptTime::new(self.now));
        }
    }

    #[test]
    fn two_wall_clocks_that_leap_or_run_fast_are_not_followed_even_across_their_restarts() {
        assert_eq!(Rig::started_with([0; 3]).run(600, |second| [second / 2, second / 2, 0]), [1, 1, 0]);
        let mut rig = Rig::started_with([0; 3]);
        assert_eq!(rig.run(600, |_| [DAY_S, DAY_S, 0]), [0; 3]);
        for restarted in [&[0][..], &[1], &[2], &[1, 2]] {
            restarted.iter().for_each(|&witness| rig.restart(witness));
            assert_eq!(rig.run(100, |_| [DAY_S, DAY_S, 0]), [0; 3]);
        }
    }

    #[test]
    fn a_wall_clock_that_stops_or_steps_back_is_not_followed_while_another_witness_is_down() {
        let mut rig = Rig::started_with([0; 3]);
        rig.witnesses[0] = None;
        rig.run(100, |_| [0; 3]);
        assert_eq!(rig.run(600, |second| [0, -second, 0]), [-1, 0]);
        assert_eq!(rig.run(600, |second| [0, -3 * (second / 4), 0]), [0, 0]);
    }

    #[test]
    fn a_witness_that_restarts_with_a_slow_clock_goes_by_its_record_if_the_only_peer_agrees() {
        for (record_ahead_s, error_s) in [(0, 0), (3600, -DAY_S)] {
            let mut rig = Rig::started_with([0; 3]);
            rig.witnesses[0] = None;
            let kept = rig.witnesses[1].as_ref().unwrap().at(rig.now).unwrap();
            rig.restart(1);
            rig.witnesses[1].as_mut().unwrap().resume_if_seconded(kept + Duration::from_secs(record_ahead_s), rig.now);
            assert_eq!(rig.run(100, |_| [0, -DAY_S, 0]), [error_s, 0]);
        }
    }

    #[test]
    fn a_witness_does_not_take_its_own_pause_or_one_peers_absence_for_the_others() {
        let mut rig = Rig::started_with([0; 3]);
        let absent = rig.witnesses[1].take();
        rig.run(100, |_| [DAY_S, DAY_S, 0]);
        rig.now += 2 * DOWN_AFTER;
        rig.witnesses[1] = absent;
        rig.witnesses[2] = None;
        assert_eq!(rig.run(30, |_| [DAY_S, DAY_S, 0]), [0; 2]);
    }

    #[test]
    fn a_step_of_every_running_witness_is_followed() {
        let mut rig = Rig::started_with([0; 3]);
        assert_eq!(rig.run(1, |_| [DAY_S; 3]), [DAY_S; 3]);
        rig.witnesses[0] = None;
        assert_eq!(rig.run(30, |_| [2 * DAY_S; 3]), [DAY_S; 2]);
        assert_eq!(rig.run(30, |_| [2 * DAY_S; 3]), [2 * DAY_S; 2]);
    }

    #[test]
    fn a_machine_that_was_frozen_does_not_hand_its_time_to_two_that_have_booted() {
        let mut rig = Rig::started_with([-DAY_S; 3]);
        rig.witnesses[2] = None;
        for witness in [1, 2] {
            rig.restart(witness);
            rig.run(100, |_| [-DAY_S, 0, 0]);
        }
        assert_eq!(rig.run(1, |_| [-DAY_S, 0, 0]), [0; 3]);
    }

    #[test]
    fn one_wrong_clock_never_spreads_whichever_witnesses_restart() {
        for (error_s, order) in [-DAY_S, DAY_S].into_iter().cartesian_product((0..3).permutations(3)) {
            let mut rig = Rig::started_with([error_s, 0, 0]);
            rig.witnesses[order[2]] = None;
            for witness in order {
                rig.restart(witness);
                rig.run(100, |_| [error_s, 0, 0]);
            }
            assert_eq!(rig.run(1, |_| [error_s, 0, 0]), [0; 3]);
        }
    }
}
