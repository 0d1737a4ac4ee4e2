//! Tests feeds that are written by hand. Each view is a counter: one row, which holds the last time at which it
//! changed.

use std::cell::Cell;

use bytes::Bytes;
use deltaflow_dataflow::{ChangeSet, RowSet};
use deltaflow_model::{Chunk, Diff, Layout, Value};
use futures::FutureExt;

use super::*;

pub(super) const START: u64 = 1_000_000;
const TICK_MS: usize = 50;

/// A feed whose views all begin at [`START`].
pub(crate) fn counters(views: u64) -> (Feed, Vec<Arc<ViewFeed>>) {
    let feed = Feed::new(&RowStore::unbounded());
    feed.list(CommitTime(START), Some((0..views).map(|id| (ViewId(id), None)).collect()));
    let views: Vec<_> = feed.listing().views.values().cloned().collect();
    views.iter().for_each(|view| view.begin(CommitTime(START), rows(&[(START, 1)])));
    (feed, views)
}

/// Advances the view by `seconds`, with a change at every tick.
pub(crate) fn count(view: &ViewFeed, seconds: u64) {
    let from = view.complete().unwrap().0;
    for time in (from..=from + seconds * 1000).step_by(TICK_MS).skip(1) {
        step(view, time);
    }
    compact_now(view);
}

/// Advances the view by one tick, at which it gains so many rows that the update can spill.
pub(crate) fn gain_many_rows(view: &ViewFeed) {
    let time = view.complete().unwrap().0 + TICK_MS as u64;
    let word = |row: u64| (time * 1000 + row).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    view.advance(CommitTime(time), &rows(&Vec::from_iter((0..1000).map(|row| (word(row), 1)))));
}

pub(crate) fn spill_through(view: &ViewFeed, time: CommitTime) {
    // As in the feed, only what has been listed is spilled.
    view.spillable_updates();
    view.spill_through(time);
}

/// A view that goes through a seeded sequence of all that can happen to a history, beside a record of its changes.
pub(crate) struct RandomView {
    pub(crate) view: Arc<ViewFeed>,
    /// The checksum of the rows, and the errors, of every change so far.
    changes: BTreeMap<CommitTime, (u64, Vec<(Diff, Error)>)>,
    pin: Option<HistoryPin>,
    seed: u64,
}

impl RandomView {
    pub(crate) fn new(seed: u64, store: &RowStore) -> Self {
        let view = Arc::new(ViewFeed::new(ViewId(0), store.clone()));
        let content = rows(&[(START, 1)]);
        let changes = [(CommitTime(START), (content.rows.checksum(), Vec::new()))].into();
        view.begin(CommitTime(START), content);
        Self { view, changes, pin: None, seed }
    }

    pub(crate) fn below(&mut self, bound: u64) -> u64 {
        self.seed = xxhash_rust::xxh3::xxh3_64(&self.seed.to_le_bytes());
        self.seed % bound
    }

    /// Advances by one tick, and then may spill, rebase, trim or pin.
    pub(crate) fn step(&mut self) {
        let pause_ms = [50, 1000, 1000][self.below(3) as usize];
        let time = CommitTime(self.view.complete().unwrap().0 + pause_ms);
        let row_count = [0, 0, 1, 3, 300, 300, 300, 1000][self.below(8) as usize];
        let error_count = [0, 0, 0, 0, 1, 60][self.below(6) as usize];
        let chunk = rows(&Vec::from_iter((0..row_count).map(|_| (self.below(u64::MAX), 1)))).rows.to_chunk();
        let is_large = row_count == 1000;
        let rows = if is_large { RowSet::in_run(chunk, &self.view.store) } else { chunk.sort(&[]).into() };
        let error = |number| (1, Error::new(Code::Unavailable, format!("this is error number {number} of {time}")));
        let changes = ChangeSet { rows, errors: (0..error_count).map(error).collect() };
        self.view.advance(time, &changes);
        if row_count + error_count > 0 {
            self.changes.insert(time, (changes.rows.checksum(), changes.errors));
        }
        let earlier = self.readable_time();
        let spilled = earlier.max(self.readable_time());
        match self.below(16) {
            0..3 => self.view.spill_through(spilled),
            3..7 => compact_now(&self.view),
            7..10 => self.view.trim(&mut { usize::MAX / 2 }),
            10 => self.pin = (self.below(3) == 0).then(|| HistoryPin::new(std::slice::from_ref(&self.view), earlier)),
            _ => {}
        }
    }

    /// Bundles what is due, and says whether the history has any bundles.
    pub(crate) fn bundle(&self) -> bool {
        self.view.spillable_updates();
        self.view.bundle();
        !self.view.history().unwrap().bundles.is_empty()
    }

    /// Goes on from `history`, as a restarted replica would.
    pub(crate) fn restore(&mut self, history: History) {
        self.view = Arc::new(ViewFeed::new(ViewId(0), self.view.store.clone()));
        self.view.apply(ViewDelta::Whole(history));
    }

    /// Checks that `history` covers the same times as the view, with the recorded changes and their sum as its base.
    pub(crate) fn assert_matches(&self, history: &History, case: &str) {
        let Outline { since, complete, .. } = history.outline;
        assert_eq!((since, Some(complete)), (self.view.readable_from().unwrap(), self.view.complete()), "{case}");
        let found = history.unbundled().updates.into_iter().map(|update| (update.time(), update.changes()));
        let found = found.map(|(time, changes)| (time, (changes.rows.checksum(), changes.errors)));
        assert!(found.eq(self.changes.range(since.next()..).map(|(&time, it)| (time, it.clone()))), "{case}");
        let add =
            |(sum, count): (u64, usize), (_, it): (_, &(u64, Vec<_>))| (sum.wrapping_add(it.0), count + it.1.len());
        let base = history.base.unpack();
        let checksum = history
            .base
            .runs()
            .iter()
            .map(|run| run.checksum())
            .fold(RowSet::from(base.rows).checksum(), u64::wrapping_add);
        let expected = self.changes.range(..=history.base.time()).fold((0, 0), add);
        assert_eq!((checksum, base.errors.len()), expected, "{case}");
    }

    fn readable_time(&mut self) -> CommitTime {
        let since = self.view.readable_from().unwrap().0;
        CommitTime(since + self.below(self.view.complete().unwrap().0 - since + 1))
    }
}

pub(super) fn compact_now(view: &ViewFeed) {
    view.due_rebase().into_iter().for_each(|content| view.rebase(content));
    view.trim(&mut (view.store.budget_bytes() / PIN_BUDGET_FRACTION));
}

fn step(view: &ViewFeed, time: u64) {
    view.advance(CommitTime(time), &rows(&[(view.complete().unwrap().0, -1), (time, 1)]));
}

fn rows(rows: &[(u64, i64)]) -> ChangeSet {
    let rows = rows.iter().map(|&(word, diff)| ([Value::Word(word as i64)], diff));
    ChangeSet { rows: Chunk::from_rows(&[Layout::Word], rows).into(), errors: Vec::new() }
}

async fn counter_at(view: &ViewFeed, time: u64) -> Result<u64, Code> {
    let content = view.read_as_of(CommitTime(time)).await.map_err(|error| error.code)?;
    assert_eq!(content.rows.chunk().diffs(), [1]);
    Ok(content.rows.chunk().column(0).words()[0] as u64)
}

/// Sends `to` everything that `from` has, through the wire encoding.
fn relay(from: &Feed, follower: &mut Follower, to: &Feed) {
    from.pulse();
    while let Some(message) = tokio::task::unconstrained(follower.next()).now_or_never() {
        FeedReceiver::new(to.clone())
            .apply(postcard::from_bytes(&postcard::to_stdvec(&message.unwrap()).unwrap()).unwrap());
    }
}

fn mirror_of(feed: &Feed) -> (Feed, Follower, Arc<ViewFeed>) {
    let mirror = Feed::new(&RowStore::unbounded());
    let mut follower = Follower::new(feed, Positions::new());
    relay(feed, &mut follower, &mirror);
    let view = mirror.listing().views[&ViewId(0)].clone();
    (mirror, follower, view)
}

#[tokio::test]
async fn a_view_is_readable_throughout_its_last_minute_and_not_much_before() {
    let (_feed, views) = counters(1);
    (0..20).for_each(|_| count(&views[0], 10));
    for time in (START + 140_000..=START + 200_000).step_by(100 * TICK_MS) {
        assert_eq!(counter_at(&views[0], time).await, Ok(time));
    }
    assert_eq!(counter_at(&views[0], START + 120_000).await, Err(Code::HistoryGone));
}

#[tokio::test]
async fn downtime_uses_up_no_history() {
    let (_feed, views) = counters(1);
    count(&views[0], 30);
    step(&views[0], START + 86_400_000);
    count(&views[0], 30);
    assert_eq!(counter_at(&views[0], START).await, Ok(START));
}

#[tokio::test]
async fn errors_come_and_go_like_rows() {
    let (_feed, views) = counters(1);
    let error = Error::new(Code::DivisionByZero, "division by zero");
    for (time, diff) in [(START + 1, 2), (START + 2, -2)] {
        views[0].advance(CommitTime(time), &ChangeSet { errors: vec![(diff, error.clone())], ..rows(&[]) });
    }
    compact_now(&views[0]);
    assert_eq!(views[0].read_as_of(CommitTime(START + 1)).await.unwrap().errors, [(2, error)]);
    assert_eq!(views[0].read(CommitTime(START)).await.unwrap().errors, []);
}

#[tokio::test]
async fn a_slow_view_holds_back_only_the_subscriptions_that_name_it() {
    let (_feed, views) = counters(2);
    let mut both = FeedSubscription::open(views.clone(), CommitTime(START)).await.unwrap();
    let mut first = FeedSubscription::open(views[..1].to_vec(), CommitTime(START)).await.unwrap();
    step(&views[0], START + 50);
    step(&views[0], START + 100);
    assert_eq!(first.next().await.unwrap().complete, CommitTime(START + 100));
    assert!(both.next().now_or_never().is_none());

    step(&views[1], START + 50);
    let Advance { complete, updates } = both.next().await.unwrap();
    assert_eq!((complete, updates.len()), (CommitTime(START + 50), 2));
}

#[tokio::test]
async fn a_resumed_subscription_gets_each_change_once_in_small_steps_or_is_refused() {
    let (_feed, views) = counters(1);
    count(&views[0], 100);
    let refusal = FeedSubscription::resume(views.clone(), CommitTime(START)).await.err().unwrap();
    assert_eq!(refusal.code, Code::HistoryGone);

    let mut subscription = FeedSubscription::resume(views, CommitTime(START + 50_000)).await.unwrap();
    let mut times = Vec::new();
    while subscription.position() < CommitTime(START + 100_000) {
        let updates = subscription.next().await.unwrap().updates;
        assert!(updates.len() <= 40);
        times.extend(updates.iter().map(|(_, update)| update.time().0));
    }
    assert!(times.into_iter().eq((START + 50_050..=START + 100_000).step_by(TICK_MS)));
}

#[tokio::test]
async fn dropping_or_suspending_a_view_ends_its_subscriptions_here_and_in_mirrors() {
    let (feed, _) = counters(2);
    let (mirror, mut follower, _) = mirror_of(&feed);
    let views = mirror.listing().views;
    feed.list(CommitTime(START + 1), Some([(ViewId(1), Some(Error::new(Code::ViewSuspended, "too slow")))].into()));
    relay(&feed, &mut follower, &mirror);
    for (view, code) in views.values().zip([Code::UndefinedTable, Code::ViewSuspended]) {
        assert_eq!(view.reach(CommitTime(START)).await.unwrap_err().code, code);
    }
    assert!(mirror.view(ViewId(0), CommitTime(START)).await.is_err());
}

#[tokio::test]
async fn a_subscription_that_waits_for_another_view_learns_of_a_suspension_even_after_the_view_is_resumed() {
    let (feed, views) = counters(2);
    let mut subscription = FeedSubscription::open(views.clone(), CommitTime(START)).await.unwrap();
    let mut next = std::pin::pin!(subscription.next());
    assert!(futures::poll!(&mut next).is_pending());

    let suspension = Error::new(Code::ViewSuspended, "too slow");
    feed.list(CommitTime(START + 1), Some([(ViewId(0), None), (ViewId(1), Some(suspension.clone()))].into()));
    // A view is resumed under a new id.
    feed.list(CommitTime(START + 2), Some([(ViewId(0), None), (ViewId(2), None)].into()));
    step(&views[0], START + 50);
    assert_eq!(next.await.err(), Some(suspension));
}

#[tokio::test]
async fn a_subscription_is_handed_over_to_a_replacement_that_two_pools_report() {
    let directory = ViewDirectory::new(&RowStore::unbounded());
    let pools = [directory.feed(), directory.feed()];
    let list_only = |id, time| {
        pools.iter().for_each(|feed| feed.list(CommitTime(time), Some([(ViewId(id), None)].into())));
        let view = directory.view(ViewId(id));
        view.begin(CommitTime(time), rows(&[(time, 1)]));
        view
    };
    let mut subscription = FeedSubscription::open(vec![list_only(0, START)], CommitTime(START)).await.unwrap();

    let replacement = list_only(1, START + 50);
    let advance = subscription.hand_over(vec![(replacement, 1)], CommitTime(START + 50)).await.unwrap();
    let ChangeSet { rows: difference, .. } = advance.updates[0].1.changes();
    let difference = difference.chunk();
    let changes = difference.column(0).words().iter().zip(difference.diffs()).map(|(&word, &diff)| (word as u64, diff));
    assert_eq!(BTreeMap::from_iter(changes), [(START, -1), (START + 50, 1)].into());
}

/// A pin keeps two minutes of changes, but not two hours.
#[tokio::test]
async fn a_subscription_keeps_its_other_views_however_long_a_replacement_takes() {
    for (minutes, changes) in [(2, 120), (120, 1)] {
        let (_feed, views) = counters(2);
        let mut subscription = FeedSubscription::open(views.clone(), CommitTime(START)).await.unwrap();
        let replacement = Arc::new(ViewFeed::new(ViewId(2), RowStore::unbounded()));
        let successors = vec![(views[0].clone(), 1), (replacement.clone(), 1)];
        let mut handing_over = std::pin::pin!(subscription.hand_over(successors, CommitTime(START + 50)));
        assert!(futures::poll!(&mut handing_over).is_pending());

        let end = START + minutes * 60_000;
        for time in (START..=end).step_by(1000).skip(1) {
            step(&views[0], time);
            if time % 10_000 == 0 {
                compact_now(&views[0]);
            }
        }
        replacement.begin(CommitTime(end), rows(&[(end, 1)]));
        let advance = handing_over.await.unwrap();
        assert_eq!(advance.complete, CommitTime(end));
        let mut sums = BTreeMap::from([(START as i64, 1)]);
        let updates = Vec::from_iter(advance.updates.iter().filter(|(view, _)| *view == 0));
        for rows in updates.iter().map(|(_, update)| update.changes().rows.to_chunk()) {
            let changes = rows.column(0).words().iter().zip(rows.diffs());
            changes.for_each(|(&word, diff)| *sums.entry(word).or_default() += diff);
        }
        sums.retain(|_, copies| *copies != 0);
        assert_eq!((updates.len(), sums), (changes, [(end as i64, 1)].into()));
    }
}

#[tokio::test]
async fn a_change_is_encoded_once_while_it_is_recent_and_not_kept_after() {
    let (_feed, views) = counters(1);
    let mut subscription = FeedSubscription::open(views.clone(), CommitTime(START)).await.unwrap();
    step(&views[0], START + 50);
    let (_, update) = subscription.next().await.unwrap().updates.remove(0);
    let encodings = Cell::new(0);
    let encode = || {
        update.encoded(0, |_| {
            encodings.set(encodings.get() + 1);
            Bytes::new()
        });
        encodings.get()
    };
    assert_eq!([encode(), encode()], [1, 1]);
    count(&views[0], 2);
    assert_eq!([encode(), encode()], [2, 3]);
}

#[tokio::test]
async fn a_mirror_takes_each_time_from_whichever_replica_is_first() {
    let replicas = [counters(1), counters(1)];
    let (mirror, first, view) = mirror_of(&replicas[0].0);
    let mut followers = [first, Follower::new(&replicas[1].0, mirror.positions())];
    for (replica, seconds, expected) in [(0, 3, 3), (1, 2, 3), (1, 5, 7), (0, 1, 7), (0, 9, 13)] {
        count(&replicas[replica].1[0], seconds);
        relay(&replicas[replica].0, &mut followers[replica], &mirror);
        assert_eq!(view.complete(), Some(CommitTime(START + expected * 1000)));
    }
    assert_eq!(view.history().unwrap().updates.len(), 13_000 / TICK_MS);
    assert_eq!(counter_at(&view, START + 6_000).await, Ok(START + 6_000));
}

#[tokio::test]
async fn replicas_that_disagree_stop_that_view_whichever_is_ahead() {
    for right_replica_s in [1, 5] {
        let (right, right_views) = counters(2);
        let (wrong, wrong_views) = counters(2);
        let (mirror, mut follower, view) = mirror_of(&right);
        let mut wrong_follower = Follower::new(&wrong, mirror.positions());
        wrong_views[0].advance(CommitTime(START + 50), &rows(&[(START, -1), (START + 50, 1), (7, 1)]));
        step(&wrong_views[1], START + 50);
        wrong_views.iter().for_each(|view| count(view, 3));
        right_views.iter().for_each(|view| count(view, right_replica_s));
        relay(&right, &mut follower, &mirror);
        relay(&wrong, &mut wrong_follower, &mirror);
        assert_eq!(view.ending().map(|error| error.code), Some(Code::Damaged));
        assert!(mirror.listing().views[&ViewId(1)].ending().is_none());
    }
}

#[tokio::test]
async fn a_mirror_misses_a_view_that_failed_there_but_not_one_about_which_the_replicas_disagree() {
    let (right, right_views) = counters(2);
    let (wrong, wrong_views) = counters(2);
    let (mirror, mut follower, view) = mirror_of(&right);
    let mut wrong_follower = Follower::new(&wrong, mirror.positions());
    wrong_views[0].advance(CommitTime(START + 50), &rows(&[(7, 1)]));
    count(&right_views[0], 1);
    relay(&right, &mut follower, &mirror);
    relay(&wrong, &mut wrong_follower, &mirror);
    assert!(view.failure().unwrap().message.contains("disagree"));
    assert_eq!(mirror.missing_views(), []);

    let other = right_views[1].id();
    let failure = mirror.listing().views[&other].fail("its rows are damaged");
    assert_eq!(mirror.missing_views(), [(other, failure.message)]);
}

#[tokio::test]
async fn a_mirror_that_fell_out_of_the_history_starts_afresh_and_leaves_no_gap_to_resume_over() {
    let (feed, views) = counters(1);
    let (mirror, mut follower, view) = mirror_of(&feed);
    let mut subscription = FeedSubscription::open(vec![view.clone()], CommitTime(START)).await.unwrap();
    count(&views[0], 200);
    relay(&feed, &mut follower, &mirror);
    assert_eq!(subscription.next().await.err().unwrap().code, Code::HistoryGone);
    assert_eq!(counter_at(&view, START + 140_000).await, Ok(START + 140_000));
}

#[tokio::test]
async fn a_mirror_that_returns_is_not_level_until_it_has_been_told_all_that_it_missed() {
    let (feed, views) = counters(1);
    let (mirror, ..) = mirror_of(&feed);
    count(&views[0], 30);
    let mut follower = Follower::new(&feed, mirror.positions());
    FeedReceiver::new(mirror.clone()).apply(follower.next().await.unwrap());
    assert!(!follower.has_caught_up());
    relay(&feed, &mut follower, &mirror);
    assert!(follower.has_caught_up());
    assert_eq!(mirror.positions(), feed.positions());
}

#[tokio::test]
async fn a_view_that_fails_a_check_is_stopped_in_that_feed_alone() {
    let (feed, views) = counters(2);
    let (mirror, mut follower, _) = mirror_of(&feed);
    views[0].advance(CommitTime(START + 50), &rows(&[(1, -1)]));
    let error = views[0].read(CommitTime(START + 50)).await.unwrap_err();
    assert!(error.message.contains("a view lacks a row that it lost"), "{error}");
    assert_eq!(views[0].failure(), Some(error));

    step(&views[1], START + 50);
    feed.list(CommitTime(START + 50), Some((0..2).map(|id| (ViewId(id), None)).collect()));
    relay(&feed, &mut follower, &mirror);
    assert_eq!(mirror.positions(), [(ViewId(0), CommitTime(START)), (ViewId(1), CommitTime(START + 50))].into());
}

/// Has the disk lose what is in the scratch files under `folder`, which have no names. Returns whether there were any.
#[cfg(target_os = "linux")]
pub(crate) fn lose_scratch_files(folder: &std::path::Path) -> bool {
    use std::os::fd::AsRawFd;
    let folder = folder.canonicalize().unwrap();
    let is_inside = |link: &std::path::PathBuf| std::fs::read_link(link).is_ok_and(|file| file.starts_with(&folder));
    let links = std::fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path()).filter(is_inside);
    let files =
        Vec::from_iter(links).into_iter().filter_map(|link| std::fs::File::options().write(true).open(link).ok());
    // Another test may have been given the descriptor's number in between.
    let files = files.filter(|file| is_inside(&format!("/proc/self/fd/{}", file.as_raw_fd()).into()));
    files.filter(|file| file.set_len(0).is_ok()).count() > 0
}
