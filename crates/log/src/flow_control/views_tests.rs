//! In these tests a tick of 50,000 rows comes each second, and its time is the number of that second.

use super::*;

fn at(second: u64) -> CommitTime {
    CommitTime(1000 * second)
}

/// Runs for `seconds`, with each view complete at a function of the time. Returns the last decision.
fn run(seconds: u64, tables: fn(u64) -> u64, views: &[fn(u64) -> u64]) -> BackpressureDecision {
    let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
    let mut decision = None;
    for second in 1..=seconds {
        let now = Duration::from_secs(second);
        let applied = at(tables(second));
        backpressure.note_sent(now, at(second), second, 50_000);
        let times: Vec<_> = (0..).map(ViewId).zip(views.iter().map(|view| at(view(second)))).collect();
        decision = Some(backpressure.review(now, applied, times.into_iter(), |_| at(second), OtherShards::NONE));
    }
    decision.unwrap()
}

const PROMPT: fn(u64) -> u64 = |now| now;
const STUCK: fn(u64) -> u64 = |now| now.min(5);
const BEHIND: fn(u64) -> u64 = |now| if now < 100 { now } else { (now - 8).max(50 + now / 2) };
const NEW_AND_BEHIND: fn(u64) -> u64 = |now| now.saturating_sub(8);

#[test]
fn input_waits_for_several_views_that_are_a_little_behind_but_not_for_one() {
    let decision = run(300, PROMPT, &[PROMPT, PROMPT, PROMPT, BEHIND, BEHIND]);
    assert_eq!(decision.done, at(292));
    assert_eq!(run(300, PROMPT, &[PROMPT, BEHIND]).done, at(300));
}

#[test]
fn only_a_bulk_load_waits_for_views_that_have_never_caught_up() {
    let decision = run(300, PROMPT, &[PROMPT, PROMPT, PROMPT, NEW_AND_BEHIND, NEW_AND_BEHIND]);
    assert_eq!(
        decision.applied,
        AppliedTicks { by_tables: 300, by_most_views: 300, by_slow_views: 292, by_all_views: 292 }
    );
    assert_eq!(run(300, PROMPT, &[NEW_AND_BEHIND]).done, at(292));
}

#[test]
fn a_bulk_load_does_not_wait_for_a_view_of_other_tables() {
    let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
    (1..=5).for_each(|second| backpressure.note_sent(Duration::from_secs(second), at(second), second, 50_000));
    let mut awaited = |loaded_at| {
        let views = (0..).map(ViewId).zip([at(5), at(5), at(2)]);
        backpressure
            .review(Duration::from_secs(5), at(5), views, |_| loaded_at, OtherShards::NONE)
            .applied
            .by_slow_views
    };
    assert_eq!([at(3), at(2)].map(&mut awaited), [2, 5]);
}

#[test]
fn a_stuck_view_soon_holds_back_nothing_but_early_ticks() {
    let decision = run(20, PROMPT, &[PROMPT, STUCK]);
    let applied = AppliedTicks { by_all_views: 9, ..AppliedTicks::before(20) };
    assert_eq!(decision, BackpressureDecision { has_room: true, done: at(20), applied });
}

#[test]
fn when_most_views_are_stuck_input_waits_but_ticks_do_not() {
    let decision = run(2000, PROMPT, &[PROMPT, STUCK, STUCK]);
    assert_eq!((decision.has_room, decision.done), (true, at(5)));
}

#[test]
fn most_views_being_stuck_on_an_old_load_does_not_hold_back_the_tables_of_one_that_keeps_up() {
    let done_after = |seconds, first: fn(u64) -> u64| {
        let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
        let review = |second| {
            let now = Duration::from_secs(second);
            backpressure.note_sent(now, at(second), second, 50_000);
            let views = (0..).map(ViewId).zip([first, STUCK, STUCK].map(|view| at(view(second))));
            backpressure.review(now, at(second), views, |_| at(6), OtherShards::NONE).done
        };
        (1..=seconds).map(review).max().unwrap()
    };
    assert_eq!([15, 30].map(|seconds| done_after(seconds, PROMPT)), [at(5), at(30)]);
    assert_eq!(done_after(30, STUCK), at(5), "the whole replica is at fault");
}

#[test]
fn a_replica_that_is_stuck_as_a_whole_stops_taking_ticks() {
    let decision = run(300, STUCK, &[STUCK, STUCK]);
    assert!(!decision.has_room);
}

#[test]
fn a_replay_keeps_the_tables_close_to_the_views_until_those_are_stuck() {
    let has_room = |head, elapsed_ms| {
        let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
        backpressure.note_head(at(head));
        let review = |backpressure: &mut ViewBackpressure, now, applied| {
            let views = (0..3).map(|view| (ViewId(view), at(0)));
            backpressure.review(now, applied, views, |_| applied, OtherShards::NONE).has_room
        };
        review(&mut backpressure, Duration::ZERO, at(0));
        (1..=20).for_each(|second| backpressure.note_sent(Duration::ZERO, at(second), second, 1000));
        review(&mut backpressure, Duration::from_millis(elapsed_ms), at(20))
    };
    assert!(has_room(20, 100));
    assert!(!has_room(100, 100));
    assert!(has_room(100, 1000));
}

#[test]
fn a_replay_runs_ahead_of_a_few_views_that_are_busy_with_one_heavy_tick_as_far_as_live_work_would() {
    // The first tick has 500,000 rows, and some views are still on it. Five others keep up with the later ticks.
    let ticks_sent = |busy_views: u64, later_weight, loaded_at, elapsed_ms| {
        let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
        backpressure.note_head(at(5000));
        let mut has_room_after = |tick| {
            let now = Duration::from_millis(if tick > 1 { elapsed_ms } else { 0 });
            if tick > 0 {
                backpressure.note_sent(now, at(tick), tick, if tick == 1 { 500_000 } else { later_weight });
            }
            let views = (0..busy_views + 5).map(|view| (ViewId(view), at(if view < 5 { tick } else { 0 })));
            backpressure.review(now, at(tick), views, |_| at(tick.min(loaded_at)), OtherShards::NONE).has_room
        };
        (0..2000).find(|&tick| !has_room_after(tick)).unwrap()
    };
    assert_eq!(ticks_sent(2, 0, 1, 600), VIEWS_WINDOW.ticks);
    assert_eq!(ticks_sent(2, 5000, 1, 600), 101, "the rows that wait are bounded as ever");
    assert_eq!(ticks_sent(2, 0, 1, 400), REPLAY_WINDOW.ticks, "the views may be about to finish");
    assert_eq!(ticks_sent(2, 10_000, 2, 600), REPLAY_WINDOW.ticks, "a load would pile up for them");
    assert_eq!(ticks_sent(17, 0, 1, 600), REPLAY_WINDOW.ticks, "they are too many");
}

#[test]
fn stuck_views_hold_back_no_tick_however_little_time_the_ticks_in_the_window_span() {
    // First a burst of ticks fills the window of a replay, and then one heavy tick fills the ordinary window.
    for (head, ticks, weight) in [(at(100), REPLAY_WINDOW.ticks, 0), (at(0), 1, VIEWS_WINDOW.weight)] {
        let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
        backpressure.note_head(head);
        (1..=ticks).for_each(|tick| backpressure.note_sent(Duration::ZERO, CommitTime(tick), tick, weight));
        let mut has_room = |now| {
            let views = (0..3).map(|view| (ViewId(view), at(0)));
            backpressure
                .review(Duration::from_secs(now), CommitTime(ticks), views, |_| at(0), OtherShards::NONE)
                .has_room
        };
        assert!(!has_room(0));
        assert!(has_room(60));
    }
}

#[test]
fn views_that_are_known_to_be_costly_hold_back_neither_input_nor_a_replay_for_a_heavy_tick() {
    for head in [at(20), at(5000)] {
        let review = |costly_views: u64| {
            let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
            backpressure.note_head(head);
            let views = |applied| (0..50).map(move |view| (ViewId(view), if view < 20 { at(0) } else { applied }));
            backpressure.review(Duration::ZERO, at(0), views(at(0)), |_| at(0), OtherShards::NONE);
            (1..=20).for_each(|tick| {
                backpressure.note_sent(Duration::ZERO, at(tick), tick, if tick == 1 { 500_000 } else { 10_000 })
            });
            backpressure.note_costly((0..costly_views).map(ViewId).collect());
            let decision =
                backpressure.review(Duration::from_secs(1), at(20), views(at(20)), |_| at(20), OtherShards::NONE);
            (decision.has_room, decision.done, decision.applied.by_slow_views)
        };
        assert_eq!([0, 20].map(review), [(head == at(20), at(0), 0), (true, at(20), 20)]);
    }
}

#[test]
fn a_flood_is_held_back_for_a_moment_after_several_views_are_left_behind() {
    // Each tick takes 100 ms. The first is light, so that two of five views are soon stuck on it.
    let ticks_held = |weight| {
        let mut backpressure = ViewBackpressure::new(CommitTime(0), 0);
        let is_held = |&tick: &u64| {
            let now = Duration::from_millis(100 * tick);
            let applied = CommitTime(100 * tick);
            if tick > 0 {
                backpressure.note_sent(now, applied, tick, if tick == 1 { 0 } else { weight });
            }
            let views = (0..5).map(|view| (ViewId(view), if view < 2 { at(0) } else { applied }));
            backpressure.review(now, applied, views, |_| applied, OtherShards::NONE).applied.by_most_views < tick
        };
        Vec::from_iter((0..40).filter(is_held))
    };
    assert_eq!(ticks_held(40_000), Vec::from_iter(1..=5));
    assert_eq!(ticks_held(250_000), Vec::from_iter(1..23));
}

#[test]
fn fewer_rows_may_wait_for_the_tables_under_a_small_budget() {
    let has_room = |budget_bytes, weight| {
        let mut backpressure = ViewBackpressure::new(CommitTime(0), 0).within(budget_bytes);
        backpressure.note_sent(Duration::ZERO, at(1), 1, weight);
        backpressure.review(Duration::ZERO, at(0), std::iter::empty(), |_| at(0), OtherShards::NONE).has_room
    };
    assert!(has_room(256 << 20, 20_000));
    assert!(!has_room(256 << 20, 100_000));
    assert!(has_room(2 << 30, 100_000));
}
