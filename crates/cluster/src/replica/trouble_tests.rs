use super::Cause::*;
use super::*;

const VIEW: ViewId = ViewId(1);

fn healthy() -> Condition {
    Condition {
        has_only_stragglers: false,
        needs_rest: false,
        last_checkpoint: None,
        has_recent_checkpoint: false,
        is_current: true,
        fresh: [VIEW, ViewId(2)].into(),
        troubles: BTreeMap::new(),
        shards_at_work: BTreeSet::new(),
        tables_to_reload: Default::default(),
        complete: BTreeMap::new(),
    }
}

fn troubled_by(view: ViewId, cause: Cause) -> Condition {
    let mut condition = healthy();
    condition.fresh.retain(|&fresh| fresh != view || cause == Disk);
    condition.troubles.insert(view, Trouble { cause, reason: String::new() });
    condition
}

fn troubled(cause: Cause) -> Condition {
    troubled_by(VIEW, cause)
}

/// What a replica does first and after how many seconds, or else how it reports itself after an hour.
fn outcome(own: &Condition, others: Option<&[Condition]>) -> (&'static str, u64) {
    let mut policy = SuspensionPolicy::default();
    let mut verdict = Verdict::default();
    for second in 0..3600 {
        verdict = policy.review(Duration::from_secs(second), own, others);
        if !verdict.suspend.is_empty() {
            return ("suspends", second);
        } else if verdict.resign.is_some() {
            return ("resigns", second);
        }
    }
    (if verdict.is_degraded { "is degraded" } else { "carries on" }, 0)
}

fn beside(own: Cause, other: Condition) -> (&'static str, u64) {
    outcome(&troubled(own), Some(&[other]))
}

#[test]
fn a_replica_that_alone_is_in_trouble_never_suspends_the_view() {
    let outcomes = [Lagging, Disk, Slow, Failed, Memory].map(|cause| beside(cause, healthy()).0);
    assert_eq!(outcomes, ["is degraded", "is degraded", "resigns", "resigns", "resigns"]);
}

#[test]
fn a_view_that_every_replica_fails_is_suspended_at_once() {
    for cause in [Disk, Slow, Failed, Memory] {
        assert_eq!(beside(cause, troubled(cause)), ("suspends", 0));
        assert_eq!(beside(cause, Condition { is_current: false, ..troubled(cause) }), ("suspends", 0));
        assert_eq!(outcome(&troubled(cause), None), ("suspends", 0));
    }
    assert_eq!(beside(Lagging, troubled(Lagging)).0, "carries on");
    assert_eq!(outcome(&troubled(Lagging), None).0, "carries on");
}

#[test]
fn replicas_that_are_both_full_of_errors_need_not_fail_the_same_views() {
    let full_of_errors = |view| {
        let mut condition = troubled_by(view, Failed);
        condition.troubles.get_mut(&view).unwrap().reason = "its rows raise 5000 different errors".into();
        condition
    };
    let other = [full_of_errors(ViewId(2))];
    assert_eq!(outcome(&full_of_errors(VIEW), Some(&other)), ("suspends", 0));
    assert_eq!(outcome(&full_of_errors(VIEW), Some(&[healthy()])).0, "resigns");
    assert_eq!(outcome(&troubled(Failed), Some(&other)).0, "resigns");

    let suspends_after = |seconds| {
        let mut policy = SuspensionPolicy::default();
        policy.review(Duration::ZERO, &healthy(), Some(&other));
        !policy.review(Duration::from_secs(seconds), &full_of_errors(VIEW), Some(&[healthy()])).suspend.is_empty()
    };
    assert_eq!([10, 100].map(suspends_after), [true, false]);
}

#[test]
fn a_replica_that_is_short_of_disk_still_serves_the_view() {
    assert_eq!(beside(Slow, troubled(Disk)).0, "resigns");
    assert_eq!(beside(Disk, troubled(Slow)).0, "carries on");
}

#[test]
fn a_replica_waits_for_one_that_is_still_at_work_unless_its_memory_is_running_out() {
    assert_eq!(beside(Failed, troubled(Lagging)).0, "carries on");
    assert_eq!(beside(Memory, troubled(Lagging)).0, "resigns");
}

#[test]
fn the_last_replica_never_resigns_and_waits_for_another_as_long_as_it_can_afford() {
    for others in [vec![], vec![Condition { is_current: false, ..healthy() }]] {
        let outcomes = [Disk, Slow, Failed, Memory].map(|cause| outcome(&troubled(cause), Some(&others)));
        assert_eq!(outcomes, [("carries on", 0), ("suspends", 300), ("suspends", 20), ("suspends", 1)]);
    }
}

#[test]
fn of_two_replicas_that_fail_different_views_only_one_resigns() {
    let other = troubled_by(ViewId(2), Failed);
    assert_eq!(beside(Failed, other.clone()).0, "resigns");
    assert_eq!(outcome(&other, Some(&[troubled(Failed)])).0, "is degraded");
}

fn out_of_room(blamed: Option<ViewId>, cause: Cause) -> Condition {
    let views = blamed.into_iter().chain([Trouble::WHOLE_REPLICA]);
    Condition { troubles: views.map(|view| (view, Trouble { cause, reason: String::new() })).collect(), ..healthy() }
}

#[test]
fn replicas_that_have_both_run_out_of_room_suspend_a_view_even_if_they_blame_different_ones() {
    for (own, other) in [(Disk, Disk), (Disk, Memory), (Memory, Memory)] {
        let others = [out_of_room(Some(ViewId(2)), other)];
        assert_eq!(outcome(&out_of_room(Some(VIEW), own), Some(&others)), ("suspends", 0));
    }
}

#[test]
fn a_replica_whose_tables_have_filled_its_memory_resigns_only_if_the_other_has_room() {
    let full = out_of_room(None, Memory);
    assert_eq!(outcome(&full, Some(&[healthy()])).0, "resigns");
    for others in [Some(&[full.clone()][..]), Some(&[]), None] {
        assert_eq!(outcome(&full, others).0, "carries on");
    }
}
