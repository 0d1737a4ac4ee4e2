//! Measures what each view costs a worker, which decides how much of the worker's time its operators get.
//!
//! An operator's *demand* is the working time that it needs for each second of commit time, so 1 is a whole worker. A
//! view's *cost* is the sum of its operators' demands, each divided among the views that share the operator.
//!
//! Invariant: neither depends on how far an operator lags or how long it has waited. So a view that has fallen behind,
//! after a restart or a burst, keeps its claim on the worker. Only one that needs too much loses it. See
//! `journal/scheduling-by-cost.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use deltaflow_model::CommitTime;

use super::Meter;
use super::fair_queue::is_costly;

/// Demand is averaged over about this much commit time. A burst of a few ticks' rows then changes it little, and an
/// operator that is stuck on one time has the demand of a whole worker after this much work.
const AVERAGING_PERIOD: Duration = Duration::from_millis(500);

/// What one operator needs of its worker.
#[derive(Default)]
pub(crate) struct OperatorDemand {
    demand: Cell<f64>,
    /// The operator's total working time and its frontier when its demand was last measured.
    measured_at: Cell<(Duration, CommitTime)>,
    /// How many views need the operator.
    views: Cell<u32>,
    /// The cost of the cheapest of those views, or the operator's own demand if there is none.
    of_cheapest_view: Cell<f64>,
}

/// The operators that one view needs on one worker.
pub(crate) struct ViewOperators(Vec<Rc<Meter>>);

impl OperatorDemand {
    /// The cost at which the operator is scheduled.
    pub(super) fn get(&self) -> f64 {
        self.of_cheapest_view.get()
    }

    /// Whether only costly views need the operator.
    pub(crate) fn is_high(&self) -> bool {
        is_costly(self.get())
    }

    /// Brings the demand up to date, given the operator's total working time and its frontier. Each of the operator's
    /// views must then be [appraised](ViewOperators::appraise) again.
    pub(super) fn measure(&self, busy: Duration, frontier: CommitTime) {
        let (busy_before, frontier_before) = self.measured_at.replace((busy, frontier));
        let work = (busy - busy_before).div_duration_f64(AVERAGING_PERIOD);
        let progress = frontier.since(frontier_before).div_duration_f64(AVERAGING_PERIOD);
        // This is an exponential moving average over commit time, with the new work spread evenly over the progress.
        let forgotten = -(-progress).exp_m1();
        let added = if progress > 0.0 { work * forgotten / progress } else { work };
        self.demand.update(|demand| demand * (1.0 - forgotten) + added);
        self.of_cheapest_view.set(if self.views.get() == 0 { self.demand.get() } else { f64::INFINITY });
    }
}

impl ViewOperators {
    pub(crate) fn new(meters: Vec<Rc<Meter>>) -> Self {
        meters.iter().for_each(|meter| meter.cost.views.update(|views| views + 1));
        Self(meters)
    }

    /// Computes the view's cost, and gives it to each of its operators that has no cheaper view.
    pub(crate) fn appraise(&self) {
        let operators = || self.0.iter().map(|meter| &meter.cost);
        let share: f64 = operators().map(|it| it.demand.get() / f64::from(it.views.get())).sum();
        // What a view needs beyond a whole worker is not divided. It could not keep up however many others were like it.
        let excess = operators().map(|it| it.demand.get()).sum::<f64>() - 1.0;
        operators().for_each(|it| it.of_cheapest_view.update(|cost| cost.min(share.max(excess))));
    }
}

impl Drop for ViewOperators {
    fn drop(&mut self) {
        self.0.iter().for_each(|meter| meter.cost.views.update(|views| views - 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Measures an operator that has worked for `work_ms` on each of `ticks` ticks, which are 50 ms apart.
    fn work(meter: &Meter, ticks: u64, work_ms: u64) {
        for _ in 0..ticks {
            let (busy, frontier) = meter.cost.measured_at.get();
            meter.cost.measure(busy + Duration::from_millis(work_ms), CommitTime(frontier.0 + 50));
        }
    }

    fn percent(meter: &Meter) -> u64 {
        (100.0 * meter.cost.get()).round() as u64
    }

    #[test]
    fn demand_follows_the_work_for_each_second_of_commit_time() {
        let meter = Meter::default();
        work(&meter, 100, 10);
        assert_eq!(percent(&meter), 20);

        let (busy, frontier) = meter.cost.measured_at.get();
        meter.cost.measure(busy, frontier);
        assert_eq!(percent(&meter), 20, "waiting changes nothing");
        meter.cost.measure(busy + 4 * AVERAGING_PERIOD, frontier);
        assert_eq!(percent(&meter), 420, "it is stuck on one time");
        work(&meter, 100, 10);
        assert_eq!(percent(&meter), 20);
    }

    #[test]
    fn a_shared_operator_has_the_cost_of_its_cheapest_view() {
        let [shared, cheap, dear, template] = [(); 4].map(|()| Rc::new(Meter::default()));
        let mut views =
            Vec::from_iter([&cheap, &dear].map(|own| ViewOperators::new(vec![shared.clone(), own.clone()])));
        views.extend((0..100).map(|_| ViewOperators::new(vec![template.clone()])));
        for (meter, work_ms) in [(&shared, 10), (&cheap, 1), (&dear, 30), (&template, 150)] {
            work(meter, 200, work_ms);
        }
        views.iter().for_each(ViewOperators::appraise);
        assert_eq!([&shared, &cheap, &dear, &template].map(|meter| percent(meter)), [12, 12, 70, 200]);
    }
}
