//! Tests feeds in which view 0 is many times the memory budget, and view 1 is empty.

use std::ops::Range;

use deltaflow_dataflow::{ChangeSet, MemoryBudget, RowSorter};
use deltaflow_model::{Chunk, Diff};
use tempfile::TempDir;

use super::tests::{START, compact_now};
use super::*;

const BUDGET_BYTES: usize = 1 << 20;
/// The rows do not compress, so this many take several messages.
const ROWS: i64 = 400_000;

/// A feed with a disk and a budget of its own.
struct SpillingFeed {
    feed: Feed,
    folder: TempDir,
}

/// One connection from a replica to a mirror.
struct FeedConnection {
    follower: Follower,
    receiver: FeedReceiver,
}

impl SpillingFeed {
    fn empty() -> Self {
        let folder = TempDir::new().unwrap();
        let store = RowStore::new(&MemoryBudget::new(BUDGET_BYTES, folder.path().into()));
        Self { feed: Feed::new(&store), folder }
    }

    fn replica() -> Self {
        let replica = Self::empty();
        replica.feed.list(CommitTime(START), Some([(ViewId(0), None), (ViewId(1), None)].into()));
        replica.view(0).begin(CommitTime(START), replica.changes(&[(0..ROWS, 1)]));
        replica.view(1).begin(CommitTime(START), replica.changes(&[]));
        replica
    }

    fn view(&self, id: u64) -> Arc<ViewFeed> {
        self.feed.listing().views[&ViewId(id)].clone()
    }

    fn changes(&self, ranges: &[(Range<i64>, Diff)]) -> ChangeSet {
        let mut sorter = RowSorter::new(self.feed.store(), &rows(0..0, 1));
        ranges.iter().for_each(|(range, diff)| sorter.push(rows(range.clone(), *diff)));
        ChangeSet { rows: sorter.finish(), errors: Vec::new() }
    }

    /// Advances both views to `time`, with these changes to the large one.
    fn advance(&self, time: u64, ranges: &[(Range<i64>, Diff)]) {
        self.view(0).advance(CommitTime(time), &self.changes(ranges));
        self.view(1).advance(CommitTime(time), &self.changes(&[]));
        self.feed.pulse();
    }

    async fn assert_holds(&self, time: u64, range: Range<i64>) {
        let content = self.view(0).read_as_of(CommitTime(time)).await.unwrap();
        assert!(content.rows.to_chunk() == rows(range, 1).sort(&[]), "the content at {time} is wrong");
    }
}

impl FeedConnection {
    fn open(replica: &SpillingFeed, mirror: &SpillingFeed) -> Self {
        let follower = Follower::new(&replica.feed, mirror.feed.positions());
        Self { follower, receiver: FeedReceiver::new(mirror.feed.clone()) }
    }

    async fn pass_one(&mut self) {
        let encoded = self.follower.next().await.unwrap().encode().await;
        assert!(encoded.len() < 2 << 20, "a message has {} bytes", encoded.len());
        self.receiver.apply(FeedMessage::decode(encoded.into()).await.unwrap());
    }

    async fn pass_until(&mut self, mirror: &SpillingFeed, time: u64) {
        while mirror.feed.positions().get(&ViewId(0)) < Some(&CommitTime(time)) {
            self.pass_one().await;
        }
    }
}

fn rows(range: Range<i64>, diff: Diff) -> Chunk {
    let scattered = |factor: i64| Vec::from_iter(range.clone().map(|row| row.wrapping_mul(factor))).into();
    let columns = vec![scattered(0x2545_f491_4f6c_dd1d), scattered(0x5851_f42d_4c95_7f2d)];
    Chunk::new(columns, vec![diff; range.clone().count()])
}

#[tokio::test]
async fn a_large_view_is_right_at_every_time_and_small_changes_do_not_rewrite_it() {
    let replica = SpillingFeed::replica();
    let largest_run = || replica.view(0).history().unwrap().base.runs()[0].clone();
    let first = largest_run();
    for step in 0..60 {
        let moved = step * 100..(step + 1) * 100;
        replica.advance(START + 1 + step as u64, &[(ROWS + moved.start..ROWS + moved.end, 1), (moved, -1)]);
        compact_now(&replica.view(0));
        assert!(replica.view(0).history().unwrap().base.runs().len() <= 5);
    }
    assert!(Arc::ptr_eq(&first, &largest_run()));
    replica.advance(START + 61, &[(6000..ROWS, -1), (ROWS + 6000..2 * ROWS, 1)]);
    for _ in ["before the base has moved", "after"] {
        replica.assert_holds(START + 7, 700..ROWS + 700).await;
        replica.assert_holds(START + 61, ROWS..2 * ROWS).await;
        compact_now(&replica.view(0));
    }
    assert_eq!(replica.view(0).history().unwrap().base.time(), CommitTime(START + 61));
    assert!(replica.feed.store().resident_bytes() <= BUDGET_BYTES / 8);
}

#[tokio::test]
async fn a_view_that_has_lost_all_its_rows_at_once_can_be_read_as_it_was_before() {
    let replica = SpillingFeed::replica();
    replica.advance(START + 1, &[(0..ROWS, -1)]);
    compact_now(&replica.view(0));
    assert_eq!(replica.view(0).history().unwrap().base.time(), CommitTime(START + 1));
    replica.assert_holds(START, 0..ROWS).await;
    replica.assert_holds(START + 1, 0..0).await;
}

#[tokio::test]
async fn a_wide_change_holds_up_no_other_view_and_comes_whole_from_the_replica_that_survives() {
    let replicas = [SpillingFeed::replica(), SpillingFeed::replica()];
    let mirror = SpillingFeed::empty();
    let [mut dying, mut surviving] = replicas.each_ref().map(|replica| FeedConnection::open(replica, &mirror));
    dying.pass_until(&mirror, START).await;
    replicas.iter().for_each(|replica| replica.advance(START + 1, &[(0..ROWS, -1), (ROWS..2 * ROWS, 1)]));

    // The first replica dies when it has sent some of the change.
    for tick in 2..5 {
        replicas.iter().for_each(|replica| replica.advance(START + tick, &[]));
        dying.pass_one().await;
        assert_eq!(mirror.view(0).complete(), Some(CommitTime(START)));
        assert_eq!(mirror.view(1).complete(), Some(CommitTime(START + tick)));
    }
    surviving.pass_until(&mirror, START + 4).await;
    mirror.assert_holds(START, 0..ROWS).await;
    mirror.assert_holds(START + 4, ROWS..2 * ROWS).await;
    assert!(mirror.feed.store().resident_bytes() <= BUDGET_BYTES / 8);

    // Had it only been paused, the rest of its change would be ignored.
    (0..20).for_each(|tick| replicas[0].advance(START + 5 + tick, &[]));
    dying.pass_until(&mirror, START + 24).await;
    mirror.assert_holds(START + 24, ROWS..2 * ROWS).await;
}

#[tokio::test]
async fn a_reader_that_needs_minutes_for_a_large_view_keeps_its_history_but_only_so_much() {
    let replica = SpillingFeed::replica();
    let mirror = SpillingFeed::empty();
    let mut connection = FeedConnection::open(&replica, &mirror);
    connection.pass_one().await;
    let mut subscription = FeedSubscription::open(vec![replica.view(0)], CommitTime(START)).await.unwrap();
    subscription.keep_history();
    let run = |seconds: Range<i64>| {
        for second in seconds {
            replica.advance(START + 1000 * second as u64, &[(ROWS + second - 1..ROWS + second, 1)]);
            compact_now(&replica.view(0));
        }
    };
    run(1..201);
    assert_eq!(subscription.next().await.unwrap().updates[0].1.time(), CommitTime(START + 1000));
    connection.pass_until(&mirror, START + 200_000).await;
    mirror.assert_holds(START + 200_000, 0..ROWS + 200).await;

    run(201..2000);
    assert_eq!(subscription.next().await.err().unwrap().code, Code::HistoryGone);
}

#[tokio::test]
async fn a_view_that_a_mirrors_disk_refused_is_fetched_again_but_never_from_the_middle_of_a_transfer() {
    let replica = SpillingFeed::replica();
    let mirror = SpillingFeed::empty();
    std::fs::remove_dir(mirror.folder.path()).unwrap();
    let mut connection = FeedConnection::open(&replica, &mirror);
    connection.pass_one().await;
    assert!(mirror.view(0).is_lost_by_disk());
    assert_eq!(mirror.view(0).ending().unwrap().code, Code::Unavailable);
    assert_eq!(mirror.feed.missing_views().len(), 1);

    std::fs::create_dir(mirror.folder.path()).unwrap();
    assert!(mirror.feed.refetch_refused() && connection.receiver.is_outdated());
    while !connection.follower.has_caught_up() {
        connection.pass_one().await;
    }
    assert!(mirror.view(0).is_backfilling());
    assert_eq!(mirror.feed.missing_views().len(), 1);

    replica.advance(START + 1, &[(0..10, -1)]);
    FeedConnection::open(&replica, &mirror).pass_until(&mirror, START + 1).await;
    mirror.assert_holds(START + 1, 10..ROWS).await;
    assert!(!mirror.feed.refetch_refused());
    assert_eq!(mirror.feed.missing_views(), []);
}

#[tokio::test]
async fn a_history_of_many_small_changes_goes_to_disk_and_is_right_at_every_time() {
    let replica = SpillingFeed::empty();
    replica.feed.list(CommitTime(START), Some([(ViewId(0), None), (ViewId(1), None)].into()));
    let small = |rows: Chunk| ChangeSet { rows: rows.into(), errors: Vec::new() };
    let view = replica.view(0);
    view.begin(CommitTime(START), small(rows(0..100, 1)));
    for step in 1..=300 {
        let changes = [rows(100 * (step - 1)..100 * step, -1), rows(100 * step..100 * (step + 1), 1)];
        view.advance(CommitTime(START + step as u64), &small(Chunk::concat(&changes)));
    }
    compact(vec![view.clone()], 0);
    let packed_bytes: usize = view.history().unwrap().updates.iter().map(|update| update.bytes_without_runs()).sum();
    assert!(packed_bytes + replica.feed.store().resident_bytes() < BUDGET_BYTES / 4, "{packed_bytes} bytes are packed");

    let mirror = SpillingFeed::empty();
    FeedConnection::open(&replica, &mirror).pass_until(&mirror, START + 300).await;
    for (feed, step) in [(&replica, 0), (&replica, 150), (&mirror, 7), (&mirror, 300)] {
        let content = feed.view(0).read_as_of(CommitTime(START + step as u64)).await.unwrap();
        assert!(content.rows.to_chunk().sort(&[]) == rows(100 * step..100 * (step + 1), 1).sort(&[]));
    }
}

#[tokio::test]
async fn changes_that_are_too_small_to_spill_are_bundled_and_are_right_at_every_time() {
    const STEPS: i64 = 2_000;
    let replica = SpillingFeed::empty();
    replica.feed.list(CommitTime(START), Some([(ViewId(0), None), (ViewId(1), None)].into()));
    let small = |rows: Chunk| ChangeSet { rows: rows.into(), errors: Vec::new() };
    let time = |step: i64| CommitTime(START + 50 * step as u64);
    let view = replica.view(0);
    view.begin(time(0), small(rows(0..1, 1)));
    for step in 1..=STEPS {
        view.advance(time(step), &small(Chunk::concat(&[rows(step - 1..step, -1), rows(step..step + 1, 1)])));
        if step % 500 == 0 {
            compact(vec![view.clone()], 0);
        }
    }
    let history = view.history().unwrap();
    assert!(4 * history.unspillable_bytes() < history.unbundled().unspillable_bytes());

    let mirror = SpillingFeed::empty();
    FeedConnection::open(&replica, &mirror).pass_until(&mirror, time(STEPS).0).await;
    let first = (history.outline.since.0 - START) as i64 / 50;
    for feed in [&replica, &mirror] {
        for step in (first..=STEPS).step_by(97) {
            let content = feed.view(0).read_as_of(time(step)).await.unwrap();
            assert!(content.rows.to_chunk().sort(&[]) == rows(step..step + 1, 1).sort(&[]));
        }
        let mut subscription = FeedSubscription::resume(vec![feed.view(0)], time(first)).await.unwrap();
        let mut times = Vec::new();
        while subscription.position() < time(STEPS) {
            times.extend(subscription.next().await.unwrap().updates.iter().map(|(_, update)| update.time()));
        }
        assert!(times.into_iter().eq((first + 1..=STEPS).map(time)));
    }
    assert_eq!(view.compare_with(&mirror.view(0)), Some((time(first)..=time(STEPS), true)));
}

#[tokio::test]
async fn changes_that_are_too_small_to_spill_stop_the_views_with_the_most() {
    let replica = SpillingFeed::empty();
    replica.feed.list(CommitTime(START), Some([(ViewId(0), None), (ViewId(1), None)].into()));
    let views = [replica.view(0), replica.view(1)];
    for (view, steps) in views.iter().zip([1_000, 10]) {
        view.begin(CommitTime(START), replica.changes(&[]));
        (1..steps).for_each(|step| view.advance(CommitTime(START + step), &replica.changes(&[(0..1, 1)])));
    }
    stop_largest_histories(&views, 1 << 20);
    assert!(views[0].failure().is_none());
    stop_largest_histories(&views, 100 << 10);
    assert!(views[0].failure().unwrap().message.contains("minute of changes") && views[1].failure().is_none());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_view_that_a_mirrors_disk_has_lost_is_fetched_again() {
    let replica = SpillingFeed::replica();
    let mirror = SpillingFeed::empty();
    FeedConnection::open(&replica, &mirror).pass_until(&mirror, START).await;
    assert!(super::tests::lose_scratch_files(mirror.folder.path()));
    let rows = mirror.view(0).read(CommitTime(START)).await.unwrap().rows;
    assert_eq!(
        crate::unreadable(deltaflow_model::containment::contain(|| rows.stream().count()).unwrap_err()).code,
        Code::Unavailable
    );
    let ending = tokio::time::timeout(Duration::from_secs(120), mirror.view(0).reach(CommitTime(START + 1))).await;
    assert_eq!(ending.expect("the loss is noticed").unwrap_err().code, Code::Unavailable);

    assert!(mirror.feed.refetch_refused());
    FeedConnection::open(&replica, &mirror).pass_until(&mirror, START).await;
    mirror.assert_holds(START, 0..ROWS).await;
}

#[tokio::test]
async fn the_base_of_a_large_view_loses_the_rows_that_a_purge_has_retracted() {
    let replica = SpillingFeed::replica();
    replica.advance(START + 50, &[(0..3, -1)]);
    replica.view(0).note_purge(CommitTime(START + 50));
    replica.view(0).due_rebase().into_iter().for_each(|content| replica.view(0).rebase(content));
    assert_eq!(replica.view(0).history().unwrap().base.rows(), ROWS as usize - 3);
    assert!(replica.view(0).due_rebase().is_none());
    replica.assert_holds(START, 0..ROWS).await;
}
