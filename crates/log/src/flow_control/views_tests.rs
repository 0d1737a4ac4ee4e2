//! In these tests a tick of a thousand rows comes each second, and its time is the number of that second.

use super::*;

/// Runs for `seconds`, with each view complete at a function of the time. Returns the last decision, and the runaways.
fn run(seconds: u64, tables: fn(u64) -> u64, views: &[fn(u64) -> u64]) -> (BackpressureDecision, Vec<ViewId>) {
    let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
    let mut runaways = Vec::new();
    let mut decision = None;
    for second in 1..=seconds {
        let now = Duration::from_secs(second);
        let applied = CommitTime(tables(second));
        backpressure.note_sent(now, CommitTime(second), second, 1000);
        let mut times: Vec<_> = views.iter().map(|view| CommitTime(view(second))).collect();
        runaways.extend(backpressure.runaways(now, applied, &(0..).map(ViewId).zip(times.clone()).collect::<Vec<_>>()));
        decision = Some(backpressure.review(now, applied, &mut times));
    }
    runaways.dedup();
    (decision.unwrap(), runaways)
}

const PROMPT: fn(u64) -> u64 = |now| now;
const STUCK: fn(u64) -> u64 = |now| now.min(5);
const BEHIND: fn(u64) -> u64 = |now| now.saturating_sub(8);

#[test]
fn input_waits_for_several_views_that_are_a_little_behind_but_not_for_one() {
    let (decision, runaways) = run(300, PROMPT, &[PROMPT, PROMPT, PROMPT, BEHIND, BEHIND]);
    assert_eq!((decision.done, runaways), (CommitTime(292), vec![]));
    assert_eq!(run(300, PROMPT, &[PROMPT, BEHIND]).0.done, CommitTime(300));
}

#[test]
fn input_waits_for_one_view_that_is_working_through_a_bulk_load() {
    let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
    backpressure.note_sent(Duration::ZERO, CommitTime(1), 1, 500_000);
    assert_eq!(
        backpressure.review(Duration::ZERO, CommitTime(1), &mut [CommitTime(1), CommitTime(0)]).done,
        CommitTime(0)
    );
}

#[test]
fn a_stuck_view_soon_holds_back_nothing_and_is_later_suspended() {
    let (decision, runaways) = run(20, PROMPT, &[PROMPT, STUCK]);
    assert_eq!(
        (decision, runaways),
        (BackpressureDecision { has_room: true, done: CommitTime(20), done_before: 20 }, vec![])
    );
    assert_eq!(run(120, PROMPT, &[PROMPT, STUCK]).1, [ViewId(1)]);
}

#[test]
fn when_most_views_are_stuck_input_waits_but_ticks_do_not() {
    let (decision, _) = run(2000, PROMPT, &[PROMPT, STUCK, STUCK]);
    assert_eq!((decision.has_room, decision.done), (true, CommitTime(5)));
}

#[test]
fn a_view_that_is_gaining_is_never_suspended_however_far_behind() {
    assert_eq!(run(600, PROMPT, &[PROMPT, |now| if now < 70 { 0 } else { (now - 70) * 11 / 10 }]).1, []);
}

#[test]
fn a_replica_that_is_stuck_as_a_whole_stops_taking_ticks_and_blames_no_view() {
    let (decision, runaways) = run(300, STUCK, &[STUCK, STUCK]);
    assert_eq!((decision.has_room, runaways), (false, vec![]));
}
