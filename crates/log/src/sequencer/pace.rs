//! How many rows the cells can take, judged by how far behind the fastest of them is.
//!
//! A stamp is a promise of work, so this is the last place where input can be held back. Backlogs are let in one
//! helping at a time, each once the last has been digested: as fast as the cells can go, with no rate to tune, and no
//! live row ever queues behind more than one.
//!
//! See `journal/backlogs-are-paced-by-the-cells.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use crate::TickIndex;
use crate::progress::Report;
use crate::segment::Header;

/// Input is held back while the fastest cell is this far behind, by any measure.
const MAX_LAG: Duration = Duration::from_secs(2);
const MAX_LAG_TICKS: u64 = 40;
const MAX_LAG_ROWS: usize = 1_000_000;
/// For each tick that it is behind beyond the first few, ticks are spaced out by this much more, up to a limit.
const RESPITE_AFTER_TICKS: u64 = 6;
const RESPITE_A_TICK: Duration = Duration::from_millis(50);
const MAX_RESPITE: Duration = Duration::from_millis(150);
/// What one tick may admit. The segment that crosses a limit still gets in.
const LIVE_ROWS_A_TICK: usize = 250_000;
const BACKLOG_ROWS_A_TICK: usize = 50_000;
/// A cell that has been silent for this long no longer sets the pace,
const PACES_FOR: Duration = Duration::from_secs(1);
/// and after this long, which is time enough to restart, no longer pins the log.
const PINS_FOR: Duration = Duration::from_secs(30);
/// How long a sequencer that has just started gives the cells to be heard.
const ROLL_CALL: Duration = Duration::from_secs(10);

pub(super) struct Pace {
    started: Instant,
    cells: BTreeMap<u64, (Report, Instant)>,
    /// The latest ticks, oldest first.
    loads: VecDeque<Load>,
}

struct Load {
    index: TickIndex,
    at: Instant,
    rows: usize,
    has_backlog: bool,
}

/// The rows that the next tick may admit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Budget {
    pub live_rows: usize,
    pub backlog_rows: usize,
}

impl Pace {
    pub(super) fn new(now: Instant) -> Self {
        Self { started: now, cells: BTreeMap::new(), loads: VecDeque::new() }
    }

    pub(super) fn hear(&mut self, report: Report, now: Instant) {
        self.cells.insert(report.cell, (report, now));
    }

    pub(super) fn record(&mut self, index: TickIndex, headers: &[Arc<Header>], now: Instant) {
        let rows = headers.iter().map(|header| header.rows()).sum();
        self.loads.push_back(Load {
            index,
            at: now,
            rows,
            has_backlog: headers.iter().any(|header| header.is_backlog()),
        });
        self.loads.pop_front_if(|oldest| oldest.index + MAX_LAG_TICKS < index);
        self.cells.retain(|_, (_, heard_at)| now - *heard_at < PINS_FOR);
    }

    /// How many of the ticks before `next` the fastest cell has yet to apply, in the squad where that is most. With no
    /// cell there is nobody to wait for.
    pub(super) fn lag(&self, next: TickIndex, now: Instant) -> u64 {
        let living = self.cells.values().filter(|(_, heard_at)| now - *heard_at < PACES_FOR);
        let fastest = living.filter_map(|(report, _)| Some((report.squad, report.applied?))).into_grouping_map().max();
        fastest.into_values().min().map_or(0, |applied| next.saturating_sub(applied))
    }

    /// How much later than usual the next tick should come. Even an empty tick costs a cell something, so holding back
    /// rows is not enough. And twins must see the same ticks, so this is the only place where two can become one.
    pub(super) fn respite(&self, next: TickIndex, now: Instant) -> Duration {
        let lag = self.lag(next, now);
        // A backlog stalls a cell by design, and for a moment only.
        if self.undigested(next, lag).any(|load| load.has_backlog) {
            return Duration::ZERO;
        }
        let beyond = lag.saturating_sub(RESPITE_AFTER_TICKS);
        RESPITE_A_TICK.saturating_mul(beyond.try_into().unwrap_or(u32::MAX)).min(MAX_RESPITE)
    }

    pub(super) fn budget(&self, next: TickIndex, now: Instant) -> Budget {
        let lag = self.lag(next, now);
        let undigested = || self.undigested(next, lag);
        let is_stale = undigested().next().is_some_and(|oldest| now - oldest.at >= MAX_LAG);
        if is_stale || lag >= MAX_LAG_TICKS || undigested().map(|load| load.rows).sum::<usize>() >= MAX_LAG_ROWS {
            return Budget::default();
        }
        let backlog_rows = if undigested().any(|load| load.has_backlog) { 0 } else { BACKLOG_ROWS_A_TICK };
        Budget { live_rows: LIVE_ROWS_A_TICK, backlog_rows }
    }

    fn undigested(&self, next: TickIndex, lag: u64) -> impl Iterator<Item = &Load> {
        self.loads.iter().filter(move |load| load.index + lag >= next)
    }

    /// The first tick that some cell may need. Until every cell has had time to speak, that could be any.
    pub(super) fn pinned_from(&self, now: Instant) -> Option<TickIndex> {
        if now - self.started < ROLL_CALL {
            return Some(0);
        }
        self.cells.values().filter_map(|(report, _)| report.keep_from).min()
    }
}

impl Budget {
    /// Whether there is room for a segment, which then takes it up.
    pub(super) fn spend(&mut self, header: &Header) -> bool {
        let left = if header.is_backlog() { &mut self.backlog_rows } else { &mut self.live_rows };
        let has_room = *left > 0;
        *left = left.saturating_sub(header.rows());
        has_room
    }
}
