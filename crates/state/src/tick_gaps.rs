//! Tells ticks from the other times at which operators step, which are those within a leap of the clock.
//!
//! Every worker expires its own rows at each tick, but each chooses its own steps through a leap. So only a tick is a
//! time by which an operator has surely been given all the retractions that are due.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use deltaflow_model::CommitTime;

/// The start of each leap that one worker has made, by the tick that ends it. There is one for each outage that the
/// process has replayed or lived through. Clones refer to the same gaps.
#[derive(Clone, Default)]
pub struct TickGaps(Rc<RefCell<BTreeMap<CommitTime, CommitTime>>>);

impl TickGaps {
    /// Notes that there is no tick among these `times`, although operators may have changes at them.
    pub fn note(&self, times: Range<CommitTime>) {
        self.0.borrow_mut().insert(times.end, times.start);
    }

    /// The tick at which the changes of `time` are reported.
    pub fn tick_of(&self, time: CommitTime) -> CommitTime {
        self.around(time).map_or(time, |gap| gap.end)
    }

    /// Once an operator has had all its changes at `time`, every row that expires before the result has been retracted.
    pub fn expired_before(&self, time: CommitTime) -> CommitTime {
        self.around(time).map_or(time.next(), |gap| gap.start)
    }

    fn around(&self, time: CommitTime) -> Option<Range<CommitTime>> {
        let next = self.0.borrow().range(time.next()..).next().map(|(&tick, &start)| start..tick);
        next.filter(|gap| gap.contains(&time))
    }
}
