//! An overload that only a few costly views feel is refused, and a careless view is still left to lag.

use super::*;

/// A model of views that get what the tables and the cheap views leave of a thread, and at least a tenth of it. They share
/// that in inverse proportion to their costs, as under the real scheduler.
pub(super) struct CostlyViews(Vec<CostlyView>);

struct CostlyView {
    micros_per_row: u64,
    /// The ticks that have not been completed, each with the work that it still needs.
    queue: VecDeque<(CommitTime, Duration)>,
    complete: CommitTime,
    work: Duration,
    max_lag: Duration,
}

impl CostlyViews {
    pub(super) fn new(micros_per_row: &[u64]) -> Self {
        let view = |&micros_per_row| CostlyView {
            micros_per_row,
            queue: VecDeque::new(),
            complete: START,
            work: Duration::ZERO,
            max_lag: Duration::ZERO,
        };
        Self(micros_per_row.iter().map(view).collect())
    }

    pub(super) fn send(&mut self, time: CommitTime, rows: usize) {
        self.0
            .iter_mut()
            .for_each(|it| it.queue.push_back((time, Duration::from_micros(it.micros_per_row * rows as u64))));
    }

    /// Gives the views their turns, while the tables are complete at `applied`.
    pub(super) fn work_for_a_millisecond(&mut self, now: Duration, applied: CommitTime, are_tables_busy: bool) {
        let spare = Duration::from_micros(if are_tables_busy { 100 } else { 1000 });
        let has_work = |view: &CostlyView| view.queue.front().is_some_and(|&(time, _)| time <= applied);
        let claim = |view: &CostlyView| if has_work(view) { 1.0 / view.micros_per_row as f64 } else { 0.0 };
        let claims: f64 = self.0.iter().map(claim).sum();
        for view in self.0.iter_mut().filter(|view| has_work(view)) {
            let turn = spare.mul_f64(claim(view) / claims);
            view.work += turn;
            view.queue[0].1 = view.queue[0].1.saturating_sub(turn);
            while let Some((time, _)) = view.queue.pop_front_if(|(time, needed)| *time <= applied && needed.is_zero()) {
                view.complete = time;
            }
            view.max_lag = view.max_lag.max(START.saturating_add(now).since(view.complete));
        }
    }

    /// Each view's complete time, and the work that it has done.
    pub(super) fn progress(&self) -> impl Iterator<Item = (CommitTime, Duration)> {
        self.0.iter().map(|view| (view.complete, view.work))
    }

    pub(super) fn max_lags(&self) -> Vec<Duration> {
        self.0.iter().map(|view| view.max_lag).collect()
    }
}

fn with_costly_views(costly_view_micros: &'static [u64], scenario: FlowScenario) -> FlowMeasurements {
    FlowSimulation::run(FlowScenario { costly_view_micros, ..scenario })
}

fn lag_is_bounded(lag: &Duration) -> bool {
    *lag < Duration::from_secs(45)
}

#[test]
fn a_flood_that_starves_a_minority_of_the_views_is_refused_and_even_the_slowest_stays_a_bounded_time_behind() {
    const COSTS: &[u64] = &[2, 3, 3, 8];
    let unwatched = with_costly_views(COSTS, FlowScenario { is_unwatched: true, ..live(300, 480_000) });
    assert!(!unwatched.max_costly_view_lags.iter().any(lag_is_bounded), "the clock alone cannot tell");

    let measured = with_costly_views(COSTS, live(300, 480_000));
    assert!(measured.max_costly_view_lags.iter().all(lag_is_bounded), "{measured:?}");
    // The thread can do 55,000 rows a second.
    assert!((15_000_000..19_000_000).contains(&measured.live_rows_accepted), "{measured:?}");
}

#[test]
fn a_bulk_load_does_not_outrun_views_that_need_over_ten_seconds_for_its_window() {
    const COSTS: &[u64] = &[5, 10, 10, 20];
    let load = || FlowScenario { backlog_rows: 100_000_000, ..live(300, 0) };
    let unwatched = with_costly_views(COSTS, FlowScenario { is_unwatched: true, ..load() });
    assert!(!unwatched.max_costly_view_lags.iter().all(lag_is_bounded));
    assert!(with_costly_views(COSTS, load()).max_costly_view_lags.iter().all(lag_is_bounded));
}

#[test]
fn one_costly_view_slows_no_input_whatever_it_costs() {
    for costs in [&[5], &[40], &[1000]] {
        let measured = with_costly_views(costs, live(60, 200_000));
        assert_eq!((measured.rows_refused, measured.max_tick_interval), (0, LONGEST_TICK), "{costs:?}: {measured:?}");
    }
}

#[test]
fn careless_views_that_starve_each_other_hold_back_input_only_until_they_have_shown_their_cost() {
    for costs in [&[5, 1000][..], &[300, 1000, 5000]] {
        let measured = with_costly_views(costs, live(120, 200_000));
        assert!(measured.rows_refused <= 10 * 200_000, "{costs:?}: {measured:?}");
    }
}

#[test]
fn a_careless_view_does_not_set_the_pace_of_an_overload_that_it_shares() {
    for costs in [&[2, 2, 45], &[2, 2, 1000]] {
        let measured = with_costly_views(costs, live(300, 480_000));
        assert!(measured.max_costly_view_lags[..2].iter().all(lag_is_bounded), "{measured:?}");
        // At the pace of the third view, it would be 6 million at most.
        assert!(measured.live_rows_accepted > 35_000_000, "{measured:?}");
    }
}

/// The seconds at which input waits for two views. They stand at `complete`, and work for `work_ms` in each second. The first
/// tick brings a million rows, and each later one `later_weight`.
fn seconds_awaited(complete: fn(u64) -> u64, work_ms: u64, later_weight: usize) -> Vec<u64> {
    let at = |second: u64| START.saturating_add(Duration::from_secs(second));
    let mut watch = OverloadWatch::default();
    let is_awaited = |&second: &u64| {
        watch.note_sent(at(second), SCANS, if second == 101 { 1_000_000 } else { later_weight });
        let work = Duration::from_millis(work_ms * second);
        let reading = |view| ViewReading { view: ViewId(view), complete: at(complete(second)), work, tables: &[SCANS] };
        watch.review(Duration::from_secs(second - 100), at(second), &[reading(0), reading(1)]);
        watch.awaited().count() > 0
    };
    (100..300).filter(is_awaited).map(|second| second - 100).collect()
}

#[test]
fn input_does_not_wait_for_views_that_are_new_or_that_it_cannot_help() {
    assert_eq!(seconds_awaited(|_| 100, 1000, 20_000), Vec::from_iter(2..=20), "until they prove too costly");
    assert_eq!(seconds_awaited(|now| now - 5, 100, 20_000), [0; 0], "they have never caught up");
    assert_eq!(seconds_awaited(|_| 100, 1000, 0), [0; 0], "they are busy with a single change");
    assert_eq!(seconds_awaited(|_| 100, 1, 20_000), [0; 0], "they wait for another shard");
}

#[test]
fn input_ceases_to_wait_for_views_as_soon_as_their_operators_show_their_cost() {
    let at = |second: u64| START.saturating_add(Duration::from_secs(second));
    let mut watch = OverloadWatch::default();
    let is_awaited = |&second: &u64| {
        watch.note_sent(at(second), SCANS, if second == 1 { 1_000_000 } else { 20_000 });
        (0..2).filter(|_| second >= 3).for_each(|view| watch.note_costly(ViewId(view)));
        let work = Duration::from_secs(second);
        let reading = |view| ViewReading { view: ViewId(view), complete: at(0), work, tables: &[SCANS] };
        watch.review(work, at(second), &[reading(0), reading(1)]);
        watch.awaited().count() > 0
    };
    assert_eq!(Vec::from_iter((0..30).filter(is_awaited)), [2]);
}
