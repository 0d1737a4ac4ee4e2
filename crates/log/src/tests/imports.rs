//! An import is applied once and whole, is read a step at a time, and leaves no file behind.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use deltaflow_ir::Sharding;
use deltaflow_model::Code;
use futures::TryStreamExt;
use tokio::sync::watch;
use tokio::time::sleep;

use super::compaction::{base, count};
use super::purges::purge_ids;
use super::salvage::{salvage, store_of, ticks_of};
use super::*;
use crate::entry::{MAX_TICK_BYTES, TickEntry};
use crate::import::MAX_FILES;
use crate::{AppliedTicks, BatchFingerprint, ImportPart, LogRemains, NeededBlobs, Progress, Receipt, StagedPart};

/// The budget under which a step has [`STEP_ROWS`].
const SMALL_BUDGET: usize = 256 << 20;
const STEP_ROWS: i64 = 16_384;
const UNTIL_SWEPT: Duration = Duration::from_secs(100);

fn history() -> Table {
    Table { lateness: None, ..scans() }
}

fn keyed() -> Table {
    Table { key: vec![0], append_only: false, ..history() }
}

async fn start(table: Table) -> (Memory, Server) {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(table).await;
    (stores, server)
}

fn numbers(ids: std::ops::Range<i64>) -> Chunk {
    rows(ids.map(|id| (id, START)))
}

impl Server {
    async fn table(&self) -> Arc<Table> {
        self.writer.head().await.unwrap().catalog.table(SCANS).unwrap().clone()
    }

    async fn part(&self, sequence: i64, rows: Chunk) -> ImportPart {
        let identity = ("importer".into(), sequence);
        let table = self.table().await;
        ImportPart { identity, table, rows, malformed: Vec::new(), wait: None, budget_bytes: SMALL_BUDGET }
    }

    async fn stage(&self, sequence: i64, rows: Chunk) -> StagedPart {
        self.writer.stage(self.part(sequence, rows).await).await.unwrap()
    }

    async fn commit(&self, sequence: i64, parts: &[&StagedPart]) -> Result<Receipt> {
        let tickets = Vec::from_iter(parts.iter().map(|part| part.ticket.clone()));
        let digest = xxhash_rust::xxh3::xxh3_128(tickets.concat().as_bytes());
        let origin = Origin { producer: "importer".into(), sequence, digest: digest as u64, note: None };
        let fingerprint = BatchFingerprint { content: digest.to_le_bytes(), table_name: NonZeroU64::MIN };
        self.writer.commit_import(self.table().await, &tickets, origin, fingerprint).await
    }

    async fn import(&self, sequence: i64, rows: Chunk) -> Receipt {
        self.commit(sequence, &[&self.stage(sequence, rows).await]).await.unwrap()
    }

    /// The ids that each step gives to the shard at `place`, from one position until the head, with the position after the step.
    async fn steps(&self, mut from: Position, place: Place) -> Vec<(Position, Vec<i64>)> {
        let head = self.log.ticks.head().await.unwrap();
        let mut reader = self.log.read_share_after(from.clone(), place);
        let mut steps = Vec::new();
        while from.next < head {
            let tick = reader.next().await.unwrap();
            assert!(tick.position.time > from.time);
            from = tick.position;
            let ids = Vec::from_iter(tick.batches.iter().flat_map(|(.., rows)| rows.column(0).words()).copied());
            steps.extend((!ids.is_empty()).then(|| (from.clone(), ids)));
        }
        steps
    }
}

fn staged_files(stores: &Memory) -> usize {
    stores.names("tables").iter().filter(|name| name.stem().starts_with("import")).count()
}

#[tokio::test(start_paused = true)]
async fn a_large_import_is_one_tick_that_is_read_in_steps_and_from_any_of_them() {
    const STEPS: i64 = 130;
    let (_, server) = start(history()).await;
    let part = server.stage(1, numbers(0..STEPS * STEP_ROWS)).await;
    assert_eq!(server.steps(Position::default(), Place::default()).await.len(), 0);
    let receipt = server.commit(1, &[&part]).await.unwrap();

    let steps = server.steps(Position::default(), Place::default()).await;
    assert!(steps.iter().all(|(_, ids)| ids.len() <= STEP_ROWS as usize), "a tick is shorter than these steps");
    assert!(steps.iter().flat_map(|(_, ids)| ids).copied().eq(0..STEPS * STEP_ROWS));
    let last = &steps.last().unwrap().0;
    let middle = &steps[70].0;
    assert_eq!((last.time, last.next), (receipt.time, middle.next + 1));

    assert!(server.log.contains(middle).await.unwrap());
    let rest = server.steps(middle.clone(), Place::default()).await;
    let outline = |(position, ids): &(Position, Vec<i64>)| (position.time, position.running, ids.clone());
    assert!(rest.iter().map(outline).eq(steps[71..].iter().map(outline)));
}

#[tokio::test(start_paused = true)]
async fn an_outage_ends_with_the_first_step_of_an_import_that_follows_it() {
    let (_, server) = start(history()).await;
    server.import(1, numbers(0..3 * STEP_ROWS)).await;
    let (mut position, _) = server.steps(Position::default(), Place::default()).await.remove(0);
    let mut entry = std::pin::pin!(server.log.entries(position.next)).try_next().await.unwrap().unwrap();
    entry.time = entry.time.saturating_add(Duration::from_secs(60));
    position.advance(&entry, None);
    assert_eq!([1000, 2, 1].map(|ms| position.stood_still_at(CommitTime(entry.time.0 - ms))), [true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_commit_applies_once_and_only_its_own_parts() {
    let (_, server) = start(history()).await;
    let [first, second] = [server.stage(1, numbers(0..2)).await, server.stage(1, numbers(2..3)).await];
    assert_eq!(server.commit(2, &[&first]).await.unwrap_err().code, Code::BadRequest);
    assert_eq!(server.commit(1, &[&first, &first]).await.unwrap_err().code, Code::BadRequest);
    let parts = [&second, &first];
    let (one, other) = tokio::try_join!(server.commit(1, &parts), server.commit(1, &parts)).unwrap();
    assert!(one.time == other.time && one.duplicate != other.duplicate && one.accepted == 3);
    assert_eq!(server.commit(1, &[&first]).await.unwrap_err().code, Code::SequenceConflict);
    assert_eq!(server.ids().await.unwrap(), [2, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn imports_that_are_committed_together_each_take_effect_at_their_own_stamp() {
    let (_, server) = start(history()).await;
    let [first, second] = [server.stage(1, numbers(0..1)).await, server.stage(2, numbers(1..2)).await];
    let [first, second] = [[&first], [&second]];
    let receipts = tokio::try_join!(server.commit(1, &first), server.commit(2, &second)).unwrap();
    let steps = server.steps(Position::default(), Place::default()).await;
    let times = BTreeMap::from_iter(steps.into_iter().map(|(position, ids)| (ids, position.time)));
    assert_eq!(times, BTreeMap::from([(vec![0], receipts.0.time), (vec![1], receipts.1.time)]));
}

#[tokio::test(start_paused = true)]
async fn no_row_is_committed_after_it_has_become_too_late() {
    let (_, server) = start(scans()).await;
    let ago = |seconds| server.writer.latest().time.saturating_sub(Duration::from_secs(seconds));
    // The lateness is a minute, and the rows may wait for ten seconds.
    let part = server.stage(1, rows([(1, ago(59)), (2, ago(45))])).await;
    assert_eq!((part.accepted, part.refused[0].row, part.refused[0].error.code), (1, 0, Code::TooLate));
    sleep(Duration::from_secs(11)).await;
    assert_eq!(server.commit(1, &[&part]).await.unwrap_err().code, Code::Conflict);
    assert_eq!(server.ids().await.unwrap(), [0; 0]);
    server.import(1, rows([(3, ago(45))])).await;
    assert_eq!(server.ids().await.unwrap(), [3]);
}

#[tokio::test(start_paused = true)]
async fn a_table_that_only_grows_adopts_the_files_and_all_others_are_deleted() {
    let (stores, server) = start(history()).await;
    let [used, _resent] = [server.stage(1, numbers(0..10)).await, server.stage(1, numbers(0..10)).await];
    server.commit(1, &[&used]).await.unwrap();
    server.stage(2, numbers(10..20)).await;
    server.commit(2, &[]).await.unwrap();
    server.stage(3, numbers(20..30)).await;
    let waiting = server.stage(4, numbers(30..40)).await;
    let mut needed = NeededBlobs::new(stores.log());
    needed.refresh().await.unwrap();
    assert_eq!(needed.names().filter(|name| name.extension() == "parquet").count(), 1);

    sleep(UNTIL_SWEPT).await;
    assert_eq!((staged_files(&stores), count(&stores, "parquet"), base(&stores).await.rows()), (3, 3, 10));
    sleep(Duration::from_mins(57)).await;
    server.commit(4, &[&waiting]).await.unwrap();
    sleep(Duration::from_mins(2) + UNTIL_SWEPT).await;
    assert_eq!((staged_files(&stores), base(&stores).await.rows()), (2, 20));
    assert_eq!(stores.names("segments"), []);
}

#[tokio::test(start_paused = true)]
async fn the_files_are_kept_for_a_replica_that_has_yet_to_read_them() {
    let (stores, server) = start(keyed()).await;
    let before = server.writer.head().await.unwrap();
    let progress = Progress::start(server.sequencer.link(), 0);
    progress.keep_from(before.next);
    progress.applied(AppliedTicks::before(u64::MAX));
    let part = ImportPart { wait: Some(Duration::from_secs(5)), ..server.part(1, numbers(0..3)).await };
    server.commit(1, &[&server.writer.stage(part).await.unwrap()]).await.unwrap();
    sleep(2 * UNTIL_SWEPT).await;
    assert_eq!(server.steps(before, Place::default()).await[0].1, [0, 1, 2]);
    drop(progress);
    sleep(Duration::from_mins(13)).await;
    assert_eq!((staged_files(&stores), base(&stores).await.rows()), (0, 3));
}

#[tokio::test(start_paused = true)]
async fn later_rows_replace_earlier_ones_whatever_their_event_times() {
    let (stores, server) = start(keyed()).await;
    server.writer.submit(batch(numbers(0..10))).await.unwrap();
    let table = Arc::new(keyed());
    let falling = rows((0..60_000).map(|row| (row % 20_000, CommitTime(START.0 - row as u64 * 7919 % 50_000))));
    let part = ImportPart { budget_bytes: usize::MAX, ..server.part(1, falling.clone()).await };
    server.commit(1, &[&server.writer.stage(part).await.unwrap()]).await.unwrap();
    sleep(UNTIL_SWEPT).await;
    let mut expected = crate::PlainTables::default();
    expected.apply(&(table.id, Op::Upsert, falling), &server.writer.latest().catalog);
    assert!(base(&stores).await == expected);
    assert_eq!(staged_files(&stores), 0);
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_imported_rows() {
    let (stores, server) = start(history()).await;
    server.import(1, numbers(0..10)).await;
    server.edit(purge_ids(history(), 4)).await;
    sleep(UNTIL_SWEPT).await;
    let held = crate::PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap();
    assert_eq!((held.rows(), staged_files(&stores)), (4, 0));
}

#[tokio::test(start_paused = true)]
async fn a_salvage_has_all_of_an_import_or_none() {
    for table in [history(), keyed()] {
        let (stores, server) = start(table).await;
        sleep(Duration::from_secs(12)).await;
        let stamp = server.import(1, numbers(0..2 * STEP_ROWS)).await.time;
        drop(server);
        let lost = stores.names("tables").pop().unwrap();
        for is_whole in [true, false] {
            let store = store_of(&stores, |blob| is_whole || *blob != lost).await;
            let remains = LogRemains { stores: vec![store], ticks: vec![ticks_of(&stores).await] };
            assert_eq!(salvage(&stores, remains).await.unwrap().1.through >= stamp, is_whole);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_reads_little_but_its_own_rows_however_many_shards_there_are() {
    const ROWS: i64 = 16 * STEP_ROWS;
    let (stores, mut server) = start(history()).await;
    let sharding = watch::channel(Sharding { leaves: 4, root_shards: 0 }).1;
    server.writer = Writer::with_sharding(sharding, stores.log(), server.sequencer.link());
    let part = ImportPart { budget_bytes: usize::MAX, ..server.part(1, numbers(0..ROWS)).await };
    server.commit(1, &[&server.writer.stage(part).await.unwrap()]).await.unwrap();
    let place = |leaves, shard| Place { sharding: Sharding { leaves, root_shards: 1 }, shard };
    let check = |place: Place, ids: Vec<i64>, all: i64| {
        let own = place.share_of_table(&history(), &numbers(0..all)).sort(&[]);
        let read = rows(ids.into_iter().map(|id| (id, START)));
        assert!(place.share_of_table(&history(), &read).sort(&[]) == own);
        assert!(read.len() <= own.len() * 8 / 5, "{place:?} read {} rows for {}", read.len(), own.len());
    };
    let places = [place(4, 0), place(4, 3), place(3, 1), place(5, 2), place(1, 0), place(4, 4)];
    for place in places {
        let steps = server.steps(Position::default(), place).await;
        check(place, steps.into_iter().flat_map(|(_, ids)| ids).collect(), ROWS);
    }

    // Compaction groups the files that it writes too, once it has heard of several shards.
    let progress = Progress::start(server.sequencer.link(), 3);
    progress.applied(AppliedTicks::before(u64::MAX));
    sleep(Duration::from_secs(1)).await;
    server.writer.submit(batch(numbers(ROWS..2 * ROWS))).await.unwrap();
    sleep(UNTIL_SWEPT).await;
    for place in places {
        let mut base = stores.log().base().await.unwrap();
        base.narrow(&history(), place);
        let mut ids = Vec::new();
        while let Some((.., rows)) = base.next().await.unwrap() {
            ids.extend(rows.column(0).words());
        }
        check(place, ids, 2 * ROWS);
    }
}

#[tokio::test(start_paused = true)]
async fn the_most_files_fit_in_a_tick_and_sweeps_among_them_seldom_list_them() {
    let (stores, server) = start(keyed()).await;
    let mut parts = Vec::new();
    for id in 0..=MAX_FILES as i64 {
        parts.push(server.stage(1, numbers(id..id + 1)).await);
    }
    let parts = Vec::from_iter(&parts);
    assert_eq!(server.commit(1, &parts).await.unwrap_err().code, Code::TooLarge);
    server.commit(1, &parts[1..]).await.unwrap();
    let ticks = ticks_of(&stores).await.into_iter().map(|tick| TickEntry::decode(&tick).unwrap());
    let largest = ticks.map(|tick| deltaflow_wire::Format::tagged("tick").encode(&tick).len()).max().unwrap();
    assert!(largest < MAX_TICK_BYTES, "{largest}");
    sleep(UNTIL_SWEPT).await;
    assert_eq!((staged_files(&stores), base(&stores).await.rows()), (0, MAX_FILES));

    // Files that are merged are needed for another minute, and are then deleted without a listing.
    let (stores, server) = start(history()).await;
    let mut parts = Vec::new();
    for id in 0..MAX_FILES as i64 {
        parts.push(server.stage(1, numbers(id..id + 1)).await);
    }
    server.commit(1, &Vec::from_iter(&parts)).await.unwrap();
    sleep(3 * UNTIL_SWEPT).await;
    assert!(count(&stores, "parquet") < 32 && base(&stores).await.rows() == MAX_FILES);
}
