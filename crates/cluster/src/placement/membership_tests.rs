//! A shard is drawn with a letter for each worker. The members of a replica share one, which is a capital once the replica has
//! caught up; `.` is idle and `-` is absent.

use super::*;

/// Builds the membership of a drawn shard. `machines` names each worker's machine with a letter, and workers beyond its
/// end are draining.
fn membership(drawing: &str, machines: &str, processes_per_replica: usize) -> ShardMembership {
    let status = |(worker, letter): (usize, char)| match letter {
        '.' => WorkerStatus::Idle,
        '-' => WorkerStatus::Absent,
        _ if drawing.find(letter) != Some(worker) => WorkerStatus::Assisting,
        _ => WorkerStatus::Leading {
            members: drawing.match_indices(letter).map(|(member, _)| member).collect(),
            trails: letter.is_uppercase().then_some(Duration::ZERO),
            is_stuck: false,
        },
    };
    let machine = |worker| machines.get(worker..=worker).unwrap_or("z");
    let all = Vec::from_iter((0..drawing.len()).map(machine));
    let slots = Slots::new(&all, machines.len(), processes_per_replica, Duration::ZERO);
    ShardMembership::new(slots, drawing.chars().enumerate().map(status).collect())
}

/// Draws the shard after each step of placement, until no worker has anything left to do.
fn story(start: &str, machines: &str, processes_per_replica: usize) -> String {
    story_of(start, |drawing| membership(drawing, machines, processes_per_replica))
}

fn story_of(start: &str, membership: impl Fn(&str) -> ShardMembership) -> String {
    let mut steps = vec![start.to_owned()];
    let mut names = ('p'..='z').filter(|name| !start.to_lowercase().contains(*name));
    loop {
        let now = &steps[steps.len() - 1];
        let membership = membership(now);
        let mut next = now.to_uppercase();
        for (me, letter) in now.to_uppercase().chars().enumerate() {
            if let Some(members) = membership.replica_to_form(me) {
                let name = names.next().unwrap().to_string();
                members.into_iter().for_each(|member| next.replace_range(member..=member, &name));
            } else if membership.is_surplus(me) || membership.should_make_way(me) {
                next = next.replace(letter, ".");
            }
        }
        if next == *now {
            return steps.join(" ");
        }
        steps.push(next);
        assert!(steps.len() < 20, "it never settles: {steps:?}");
    }
}

#[test]
fn the_first_idle_worker_replaces_a_lost_replica_using_a_spare() {
    assert_eq!(story("-.AA..", "mmmmmm", 2), "-.AA.. -pAAp. -PAAP.");
}

#[test]
fn no_replica_is_formed_short_of_members_or_beside_two_others() {
    assert_eq!(story("-.AA", "mmmm", 2), "-.AA");
    assert_eq!(story(".aB", "mmm", 1), ".aB .AB");
}

/// A leader that can be called but cannot call never hears of the other replica, so it does not end its own.
#[test]
fn a_spare_replaces_a_stuck_replica_that_does_not_end_but_only_beside_one_that_is_well() {
    let next_leader = |drawing, machines, stuck: &[usize]| {
        let mut membership = membership(drawing, machines, 1);
        for (worker, status) in membership.statuses.iter_mut().enumerate() {
            if let WorkerStatus::Leading { is_stuck, .. } = status {
                *is_stuck = stuck.contains(&worker);
            }
        }
        membership.next_leader()
    };
    assert_eq!(next_leader("A.b", "mmm", &[2]), Some(1));
    assert_eq!(next_leader("AB..", "mnmn", &[1]), Some(3));
    assert_eq!(next_leader("Acb.", "mmmm", &[2]), None, "one spare is enough");
    assert_eq!(next_leader("A.B", "mmm", &[0, 2]), None, "the fault is the cluster's");
}

#[test]
fn workers_who_have_yet_to_get_their_invitation_are_left_alone() {
    let mut membership = membership("aa..", "mmmm", 2);
    membership.statuses[1] = WorkerStatus::Idle;
    assert_eq!([membership.replica_to_form(1), membership.replica_to_form(2)], [None, Some(vec![2, 3])]);
}

#[test]
fn of_three_replicas_one_makes_way_and_only_for_two_that_are_caught_up() {
    assert_eq!(story("ABC", "mmm", 1), "ABC AB.");
    assert_eq!(story("aBC", "mmm", 1), "aBC .BC");
    assert_eq!(story("abC", "mmm", 1), "abC ABC AB.");
}

#[test]
fn a_shard_is_whole_only_once_its_replicas_are_level_however_overloaded_both_are() {
    let is_whole = |trails_ms: [u64; 2]| {
        let lead = |(leader, ms)| WorkerStatus::Leading {
            members: vec![leader],
            trails: Some(Duration::from_millis(ms)),
            is_stuck: false,
        };
        let statuses = trails_ms.into_iter().enumerate().map(lead).collect();
        ShardMembership { statuses, ..membership("AB", "mm", 1) }.is_whole().is_ok()
    };
    assert!(is_whole([100, 300]));
    assert!(!is_whole([2500, 100]));
    assert!(is_whole([2500, 2300]));
}

#[test]
fn replicas_never_share_a_machine() {
    assert_eq!(story("......", "mnmnmn", 2), "...... pqpq.. PQPQ..");
    assert_eq!(story("-A.A..", "mnmnmn", 2), "-A.A.. -ApAp. -APAP.");
    assert_eq!(story("-A-A...", "mnmnmnn", 2), "-A-A...");
}

#[test]
fn a_spare_with_a_machine_to_itself_helps_either_replica() {
    assert_eq!(story("-A.", "mno", 1), "-A. -Ap -AP");
    assert_eq!(story("A-.", "mno", 1), "A-. A-p A-P");
}

#[test]
fn workers_are_added_while_one_replica_or_another_carries_on() {
    assert_eq!(story("AB..", "mmmm", 2), "AB.. .Bpp .BPP ..PP qqPP QQPP");
    assert_eq!(story("AB..", "mnmn", 2), "AB.. .B.. pBp. PBP. P.P. PqPq PQPQ");
    assert_eq!(story("AB--", "mnmn", 2), "AB--");
}

#[test]
fn workers_are_drained_while_one_replica_or_another_carries_on() {
    assert_eq!(story("ABAB", "mn", 1), "ABAB .B.B pB.B PB.B P... Pq.. PQ..");
    assert_eq!(story("aaBB", "mm", 1), "aaBB ..BB p.BB PqBB PQBB PQ..");
}

#[test]
fn a_draining_worker_stands_in_for_a_replica_that_was_lost_during_a_resize() {
    assert_eq!(story("AA..", "mm", 1), "AA.. AA.p AA.P ...P q..P Qr.P QR.P QR..");
    assert_eq!(story("AA.-", "mm", 1), "AA.- AAp- AAP- ..P- q.P- QrP- QRP- QR.-");
}

#[test]
fn a_replica_makes_way_without_a_peer_only_if_every_other_worker_is_gone() {
    assert_eq!(story("AA--", "mm", 1), "AA-- ..-- p.-- Pq-- PQ--");
}

/// Tries every way in which one or two old replicas can lie among up to eight workers.
#[test]
fn a_resize_ends_with_two_replicas_and_never_stops_the_last_replica_wherever_the_old_replicas_are() {
    for (machines, processes_per_replica) in
        [("mm", 1), ("mn", 1), ("mmm", 1), ("mmmm", 2), ("mnmn", 2), ("mnmnm", 2), ("mmmmmm", 3), ("mnmnmn", 3)]
    {
        for workers in machines.len()..=8 {
            for letters in std::iter::repeat_n(['A', 'B', '.'], workers).multi_cartesian_product() {
                let start = String::from_iter(letters);
                let size = |replica: char| start.matches(replica).count();
                if size('A') == 0 || 2 * size('A') > workers || ![0, size('A')].contains(&size('B')) {
                    continue;
                }
                let story = story(&start, machines, processes_per_replica);
                let end = membership(story.rsplit(' ').next().unwrap(), machines, processes_per_replica);
                assert!(end.is_whole().is_ok(), "{machines}: {story}");
                assert!(story.split(' ').all(|step| step.contains(char::is_uppercase)), "{machines}: {story}");
            }
        }
    }
}

/// The simulation found this case.
#[test]
fn a_shard_is_not_whole_while_a_leader_has_yet_to_miss_a_member() {
    let mut membership = membership("AABB", "mmmm", 2);
    assert!(membership.is_whole().is_ok());
    membership.statuses[3] = WorkerStatus::Idle;
    assert!(membership.is_whole().is_err());
}

/// The membership of a drawn shard in which the `updated` workers have another state version than the rest.
fn mixed(drawing: &str, machines: &str, processes_per_replica: usize, updated: &[usize]) -> ShardMembership {
    let mut membership = membership(drawing, machines, processes_per_replica);
    membership.note_other_version(updated.iter().copied().filter(|&it| &drawing[it..=it] != "-").collect());
    membership
}

#[test]
fn workers_of_two_versions_form_a_smaller_replica_of_the_version_that_more_of_them_have() {
    let story = |start, updated| story_of(start, |drawing| mixed(drawing, "mmmmmmmm", 4, updated));
    assert_eq!(story("AAAA....", &[7]), "AAAA.... AAAAppp. AAAAPPP.");
    assert_eq!(story("AAAA..BB", &[5, 6, 7]), "AAAA..BB AAAA.... AAAA.ppp AAAA.PPP");
    assert!(mixed("AAAA..BB", "mmmmmmmm", 4, &[5, 6, 7]).is_whole().is_err(), "a replica is about to end");
}

#[test]
fn a_rolling_update_in_any_order_leaves_two_replicas_after_each_step_and_one_throughout() {
    for (machines, per_replica) in [("mmmm", 2), ("mnmn", 2), ("mmmmm", 2), ("mnmnmn", 2), ("mmmmmm", 3), ("mnmnmn", 3)]
    {
        for order in (0..machines.len()).permutations(machines.len()) {
            let mut told = story(&".".repeat(machines.len()), machines, per_replica);
            for (done, &worker) in order.iter().enumerate() {
                let membership = |drawing: &str| mixed(drawing, machines, per_replica, &order[..=done]);
                // The worker stops, which ends its replica, and then it starts again.
                for status in ["-", "."] {
                    let mut now = told.rsplit(' ').next().unwrap().to_owned();
                    now = now.replace(&now[worker..=worker], ".");
                    now.replace_range(worker..=worker, status);
                    told = story_of(&now, membership);
                    assert!(
                        told.split(' ').all(|step| step.contains(char::is_uppercase)),
                        "{machines} {order:?}: {told}"
                    );
                }
                let end = membership(told.rsplit(' ').next().unwrap());
                assert!(end.is_whole().is_ok(), "{machines} {order:?} at {worker}: {told}");
                assert!(
                    end.replicas().all(|it| it.members.iter().all(|&member| end.have_one_version(member, it.leader)))
                );
            }
        }
    }
}

fn in_zones(drawing: &str, zones: &str, processes_per_replica: usize) -> ShardMembership {
    let each = Vec::from_iter((0..zones.len()).map(|worker| &zones[worker..=worker]));
    let slots = Slots::in_zones(&each, zones.len(), processes_per_replica, Duration::ZERO);
    ShardMembership { slots, ..membership(drawing, zones, processes_per_replica) }
}

#[test]
fn two_of_three_zones_have_a_replica_and_the_third_replaces_one_that_is_lost() {
    let story = |start| story_of(start, |drawing| in_zones(drawing, "abcabc", 2));
    assert_eq!(story("......"), "...... pq.pq. PQ.PQ.");
    assert_eq!(story("-B.-B."), "-B.-B. -Bp-Bp -BP-BP");
    assert_eq!(story(".BC.BC"), ".BC.BC");
    assert_eq!(story("ABCABC"), "ABCABC AB.AB.");
    assert_eq!(story("-B..B-"), "-B..B-", "no replica spans two zones");
}

#[test]
fn a_replica_stands_in_beside_the_other_until_another_zone_has_one_again() {
    let story = |start| story_of(start, |drawing| in_zones(drawing, "aabbbbb", 2));
    assert_eq!(story("--BB..."), "--BB... --BBpp. --BBPP.");
    assert_eq!(story("--bb..."), "--bb... --BB... --BBpp. --BBPP.", "it waits for a state to copy");
    assert_eq!(story("..BB..."), "..BB... ppBB... PPBB...");
    assert_eq!(story("..BBCC."), "..BBCC. ppBBCC. PPBBCC. PPBB...");
    assert_eq!(story_of("-ABC", |drawing| in_zones(drawing, "abbb", 1)), "-ABC -AB.");
    assert_eq!(self::story("-B-.", "mnmn", 1), "-B-.", "two replicas on one machine would gain little");

    let is_whole = |drawing| in_zones(drawing, "aabbbbb", 2).is_whole().is_ok();
    assert_eq!(["--BBCC.", "--BBcc.", "-.BBCC.", "aaBBCC."].map(is_whole), [true, false, false, false]);
}

#[test]
fn replicas_move_into_any_zones_that_a_shard_gains_and_one_always_serves() {
    for (start, size) in [("AB.", 1), ("AABB", 2), ("AABB.", 2), ("AABB..", 2), ("AAABBB.", 3)] {
        for zones in std::iter::repeat_n("abc".chars(), start.len()).multi_cartesian_product() {
            if zones.iter().counts().values().filter(|&&workers| workers >= size).count() < REPLICAS {
                continue;
            }
            let zones = String::from_iter(zones);
            let story = story_of(start, |drawing| in_zones(drawing, &zones, size));
            let is_spread = |step: &str| {
                let places = step.chars().zip(zones.chars()).filter(|(replica, _)| replica.is_uppercase()).counts();
                places.iter().filter(|&(_, &members)| members == size).unique_by(|((_, zone), _)| zone).count() >= 2
            };
            let is_whole = |step| in_zones(step, &zones, size).is_whole().is_ok();
            for step in story.split(' ') {
                assert!(step.contains(char::is_uppercase) && (is_spread(step) || !is_whole(step)), "{zones}: {story}");
            }
            assert!(story.split(' ').next_back().is_some_and(is_whole), "{zones}: {story}");
        }
    }
}
