//! Each test reviews a replica once a second. It starts at second 0, when only view 0 exists, and one view is created
//! in each later second.

use super::*;

/// The complete time of a view at a given second, in seconds, or `None` if it has no content.
type Course = fn(u64, u64) -> Option<i64>;

fn time(second: i64) -> CommitTime {
    CommitTime((1_000_000 + 1000 * second) as u64)
}

fn head(second: u64) -> TakeoverGoal {
    TakeoverGoal { time: time(second as i64), next_view: ViewId(second + 1) }
}

fn condition(second: u64, course: Course) -> Condition {
    let complete = (0..=second).filter_map(|view| Some((ViewId(view), time(course(view, second)?)))).collect();
    Condition { is_current: true, complete, ..Condition::default() }
}

/// The seconds of the first two minutes at which the replica could not take over.
fn unable_at(own: Course, other: impl Fn(u64) -> Condition) -> Vec<u64> {
    let mut check = TakeoverCheck::new(head(0));
    let is_unable = |&second: &u64| {
        let now = Duration::from_secs(second);
        check.review(now, head(second), &condition(second, own), &[other(second)], |_| true) != Some(0)
    };
    (0..120).filter(is_unable).collect()
}

fn serves_all(second: u64) -> Condition {
    condition(second, |_, second| Some(second as i64))
}

#[test]
fn a_replica_cannot_take_over_until_it_has_computed_what_the_other_serves() {
    let lacks_content: Course = |view, second| (view > 0 || second >= 100).then_some(second as i64);
    let stands_at_checkpoint: Course = |view, second| Some(if view > 0 || second >= 100 { second as i64 } else { -1 });
    let of_last_release = |_| Condition { is_current: true, fresh: [ViewId(0)].into(), ..Condition::default() };
    let seldom_heard = |second| if second % 20 == 0 { serves_all(second) } else { Condition::default() };
    for own in [lacks_content, stands_at_checkpoint] {
        assert_eq!(unable_at(own, serves_all), Vec::from_iter(0..100));
        assert_eq!(unable_at(own, of_last_release), Vec::from_iter(0..100));
        assert_eq!(unable_at(own, seldom_heard), Vec::from_iter(0..100));
    }
}

#[test]
fn a_view_that_stands_at_a_checkpoint_of_the_last_tick_has_yet_to_be_computed() {
    let own: Course = |view, second| Some(if view > 0 || second >= 100 { second as i64 } else { 0 });
    assert_eq!(unable_at(own, serves_all), Vec::from_iter(0..100));
    let reports_late = |second| condition(second, |_, second| Some(second.saturating_sub(2) as i64));
    assert_eq!(unable_at(own, reports_late), Vec::from_iter(0..100));
}

#[test]
fn a_view_that_is_created_later_counts_too_unless_it_is_only_a_moment_behind() {
    let one_is_slow: Course = |view, second| (view != 50 || second >= 90).then_some(second as i64);
    assert_eq!(unable_at(one_is_slow, serves_all), Vec::from_iter((0..2).chain(52..90)));
    assert_eq!(unable_at(|view, second| (second > view).then_some(second as i64), serves_all), [0, 1]);
}

#[test]
fn a_view_that_is_no_better_off_elsewhere_holds_up_nothing() {
    let backfilling: Course = |_, _| None;
    assert_eq!(unable_at(backfilling, |second| condition(second, backfilling)), [0, 1]);
    let lagging: Course = |_, second| Some(second as i64 / 2 - 60);
    assert_eq!(unable_at(|_, second| Some(second as i64 / 2 - 70), |second| condition(second, lagging)), [0, 1]);
    let standing: Course = |view, _| (view == 0).then_some(-60);
    assert_eq!(unable_at(backfilling, |second| condition(second, standing)), Vec::from_iter(0..30));
}

#[test]
fn a_replica_cannot_take_over_while_it_keeps_finishing_new_views_late() {
    let late: Course = |view, second| (second >= view + 10).then_some(second as i64);
    assert_eq!(unable_at(late, serves_all), Vec::from_iter(0..120));
    // Only every tenth view is costly, and the replica finishes it just after the other has finished the next.
    let just_too_late: Course = |view, second| (view % 10 > 0 || second >= view + 11).then_some(second as i64);
    assert_eq!(unable_at(just_too_late, serves_all), Vec::from_iter(0..120));
}

#[test]
fn a_stream_of_cheap_views_does_not_keep_a_replica_from_catching_up_after_costly_ones() {
    let own: Course = |view, second| (second >= view + if view < 50 { 10 } else { 1 }).then_some(second as i64);
    assert_eq!(unable_at(own, serves_all), Vec::from_iter(0..60));
}
