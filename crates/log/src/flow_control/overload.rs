//! Finds an overload that only the costlier views feel, and names the views that input must then wait for.
//!
//! A worker serves its tables and its cheap views first. So a flood starves the costlier views, and by the clock they look
//! as stuck as a careless view does. What differs is the *work* that they do for a row, which starving does not change.
//!
//! - A view is **affordable** while it needs no more than [`MAX_WORK_PER_WEIGHT`] for each row of its own tables.
//! - A shard is **overloaded** when more than one view in a hundred, and so at least two, are affordable and yet have
//!   fallen behind with rows piling up.
//! - Input then waits for all such views until they have worked through the overload, the slowest included, unless that
//!   costs [many times](MAX_COST_RATIO) what the others do.
//! - A view that is new, or has long lagged without an overload, has no **standing** until it catches up.
//!
//! Invariant: no view is waited for unless another is overloaded too. See `journal/overload-that-few-views-feel.md`.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use deltaflow_model::{CommitTime, TableId, ViewId};

use super::views::{LONE_IN, STRAGGLING_AFTER, TIME_PER_WEIGHT};

/// A view that needs more of a thread than this for a narrow row does under 20,000 rows a second, which is hardly more
/// than the light input that never waits for views. Windows, sessions and top-k need a tenth of this or less.
pub(super) const MAX_WORK_PER_WEIGHT: Duration = Duration::from_micros(50);
/// The work that an affordable view may do beyond what its rows allow.
const SPARE_WORK: Duration = Duration::from_millis(500);
/// During an overload, a view may save up this much of the work that its rows allow. They cost it work again when they
/// expire, which may be while input is held back and earns it nothing.
const MAX_SAVED_WORK: Duration = Duration::from_secs(30);
/// A view has fallen behind once it trails the tables by this much, which is the longest that an answer should be stale.
const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// Rows pile up for a view if this weight waits behind the tick that it is working on. Holding back input does nothing for
/// a view that is late because of a single large change.
const PILED_WEIGHT: usize = 10_000;
/// The slowest views are waited for if a row costs them at most this many times what it costs the next. So a careless view
/// does not set the pace of an overload that it happens to share.
const MAX_COST_RATIO: f64 = 8.0;
/// Input waits until the views are this far past the last sign of overload. Their lag comes and goes as input is held back
/// and let in again, and each burst would otherwise be admitted in full before it was noticed.
const CALM_AFTER: Duration = Duration::from_secs(10);
/// Views that together work for less than this share of the time wait for something else, such as another shard. The
/// scheduler gives the costliest views twice as much.
const MIN_WORKING_SHARE: f64 = 0.05;
/// How long they must have done so. It spans three reviews, since the workers' figures may be a little old.
const IDLE_AFTER: Duration = Duration::from_millis(2500);

/// Decides which views input waits for because of an overload, in one shard that reads tables.
#[derive(Default)]
pub struct OverloadWatch {
    /// For each table, the recent ticks that brought it rows, each with the weight of all its rows so far.
    inputs: HashMap<TableId, VecDeque<(CommitTime, usize)>>,
    /// The views that have standing.
    accounts: HashMap<ViewId, ViewAccount>,
    reviewed_at: Duration,
    /// When the views that lag were last found at work.
    worked_at: Duration,
}

/// What is known of a view at a review.
pub struct ViewReading<'a> {
    /// The view that was read.
    pub view: ViewId,
    /// The time through which this shard has done its part of the view.
    pub complete: CommitTime,
    /// All the time that this shard's threads have spent in the view's operators, including those that it shares.
    pub work: Duration,
    /// The tables that the view reads.
    pub tables: &'a [TableId],
}

/// The work that a view has done, set against the rows that it has got through.
#[derive(Clone, Copy, Default)]
struct ViewAccount {
    /// The complete time and the total work at the last review.
    complete: CommitTime,
    work: Duration,
    /// The seconds of work beyond what the completed rows allow. It is negative if the view has saved some.
    debt_seconds: f64,
    /// The work and the weight of rows since the view last kept up with no overload, which give its cost.
    recent_work: Duration,
    recent_weight: usize,
    /// How long the view has been behind without being waited for.
    unaided_for: Duration,
    /// The time that the view must complete before input stops waiting for it, if it does wait.
    awaited_through: Option<CommitTime>,
    /// Whether the view has got through some rows while input waited for it. Until then it is waited for only with others.
    has_proved: bool,
}

impl OverloadWatch {
    /// Records that the tick at `time` was sent to the dataflow, with rows of this `weight` for a `table`.
    pub fn note_sent(&mut self, time: CommitTime, table: TableId, weight: usize) {
        let ticks = self.inputs.entry(table).or_insert_with(|| [(CommitTime::default(), 0)].into());
        ticks.push_back((time, ticks.back().map_or(0, |&(_, total)| total) + weight));
    }

    /// Forgets the tables that no longer exist.
    pub fn retain_tables(&mut self, exists: impl Fn(TableId) -> bool) {
        self.inputs.retain(|&table, _| exists(table));
    }

    /// Takes away the standing of a `view` that has a [costly](super::OperatorReading::is_costly_since) operator, unless it has
    /// got through some rows of an overload.
    pub fn note_costly(&mut self, view: ViewId) {
        if self.accounts.get(&view).is_some_and(|account| !account.has_proved) {
            self.accounts.remove(&view);
        }
    }

    /// The views that input waits for, as of the last review.
    pub fn awaited(&self) -> impl Iterator<Item = ViewId> {
        self.accounts.iter().filter(|(_, account)| account.awaited_through.is_some()).map(|(&view, _)| view)
    }

    /// Reviews every view that has content, while the tables are complete at `applied`. Call this about once a second, with
    /// a clock that stands still while the process is paused.
    ///
    /// For example, say that four views of nine are 2 s behind, and that a row costs them 2, 3, 9 and 400 µs. The last is
    /// not affordable. The others are more than one, so input waits for them, including the one at 9 µs.
    pub fn review(&mut self, now: Duration, applied: CommitTime, readings: &[ViewReading<'_>]) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let before = std::mem::take(&mut self.accounts);
        // These are the views that speak for an overload, each with the seconds that a row costs it.
        let mut swamped = Vec::new();
        let mut lagging_work = Duration::ZERO;
        for &ViewReading { view, complete, work, tables } in readings {
            let is_behind = applied.since(complete) >= BEHIND_AFTER;
            let settled = ViewAccount { complete, work, ..ViewAccount::default() };
            let is_unsettled = |it: &ViewAccount| is_behind || it.awaited_through.is_some() || it.complete == complete;
            let Some(mut account) = before.get(&view).copied().filter(is_unsettled) else {
                self.accounts.extend((!is_behind).then_some((view, settled)));
                continue;
            };
            let worked = work.saturating_sub(account.work);
            account.advance(complete, work, self.weight_between(tables, account.complete, complete));
            // The tick that the view is working on may be nearly done, so its rows count in the view's favor. They count
            // for less until it has proved itself, so that careless views are soon found out.
            let next = self.next_tick(tables, complete);
            let weight_in_hand = self.weight_between(tables, complete, next);
            let per_weight = if account.has_proved { MAX_WORK_PER_WEIGHT } else { TIME_PER_WEIGHT };
            if account.debt_seconds > (SPARE_WORK + per_weight.mul_f64(weight_in_hand as f64)).as_secs_f64() {
                account.awaited_through = None;
            } else if is_behind && self.weight_between(tables, next, CommitTime::END) >= PILED_WEIGHT {
                let weight = account.recent_weight + weight_in_hand;
                swamped.push((view, account.recent_work.as_secs_f64() / weight.max(1) as f64));
            }
            if is_behind {
                lagging_work += worked;
                account.unaided_for += if account.awaited_through.is_none() { elapsed } else { Duration::ZERO };
            }
            if account.unaided_for <= STRAGGLING_AFTER {
                self.accounts.insert(view, account);
            }
        }

        let is_working = lagging_work >= elapsed.mul_f64(MIN_WORKING_SHARE);
        if is_working || self.accounts.values().all(|it| applied.since(it.complete) < BEHIND_AFTER) {
            self.worked_at = now;
        }
        if is_working {
            self.await_if_overloaded(swamped, readings.len(), applied);
        } else if now - self.worked_at >= IDLE_AFTER {
            self.accounts.values_mut().for_each(|account| account.awaited_through = None);
        }
        self.forget_before(applied.saturating_sub(BEHIND_AFTER));
    }

    /// Has input wait for the `swamped` views, if they are enough among so many `views` to show an overload.
    fn await_if_overloaded(&mut self, mut swamped: Vec<(ViewId, f64)>, views: usize, applied: CommitTime) {
        self.accounts.values_mut().filter(|it| !it.has_proved).for_each(|account| account.awaited_through = None);
        swamped.sort_by(|(_, this), (_, that)| that.total_cmp(this));
        let Some(&(_, shared_cost)) = swamped.get(views.div_ceil(LONE_IN)) else { return };
        for (view, cost) in swamped {
            if let Some(account) = self.accounts.get_mut(&view).filter(|_| cost <= MAX_COST_RATIO * shared_cost) {
                account.awaited_through = Some(applied.saturating_add(CALM_AFTER));
            }
        }
    }

    /// Forgets the ticks before `time` that every view with standing has completed, except for the last of them.
    fn forget_before(&mut self, time: CommitTime) {
        let time = self.accounts.values().map(|account| account.complete).fold(time, CommitTime::min);
        for ticks in self.inputs.values_mut() {
            ticks.drain(..ticks.partition_point(|&(sent, _)| sent <= time).saturating_sub(1));
        }
    }

    /// The first tick after `time` that brought rows to one of the `tables`, or the end of time.
    fn next_tick(&self, tables: &[TableId], time: CommitTime) -> CommitTime {
        let inputs = tables.iter().filter_map(|table| self.inputs.get(table));
        let next = inputs.filter_map(|ticks| ticks.get(ticks.partition_point(|&(sent, _)| sent <= time)));
        next.map(|&(sent, _)| sent).min().unwrap_or(CommitTime::END)
    }

    /// The weight of the rows that came for the `tables` after the time `from`, and through the time `to`.
    fn weight_between(&self, tables: &[TableId], from: CommitTime, to: CommitTime) -> usize {
        let between = |ticks: &VecDeque<(CommitTime, usize)>| {
            let total_at = |time| ticks[ticks.partition_point(|&(sent, _)| sent <= time).saturating_sub(1)].1;
            total_at(to).saturating_sub(total_at(from))
        };
        tables.iter().filter_map(|table| self.inputs.get(table)).map(between).sum()
    }
}

impl ViewAccount {
    /// Records that the view is now `complete`, which took it through rows of this `weight`, and has done this much `work`.
    fn advance(&mut self, complete: CommitTime, work: Duration, weight: usize) {
        let worked = work.saturating_sub(std::mem::replace(&mut self.work, work));
        let max_saved = if self.awaited_through.is_some() { MAX_SAVED_WORK } else { Duration::ZERO };
        let debt_seconds = self.debt_seconds + worked.as_secs_f64() - MAX_WORK_PER_WEIGHT.as_secs_f64() * weight as f64;
        self.debt_seconds = debt_seconds.max(-max_saved.as_secs_f64());
        self.recent_work += worked;
        self.recent_weight += weight;
        self.complete = complete;
        self.has_proved |= self.awaited_through.is_some() && weight > 0;
        if self.awaited_through.take_if(|through| *through <= complete).is_some() {
            self.unaided_for = Duration::ZERO;
        }
    }
}
