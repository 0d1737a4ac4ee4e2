//! Tests of streams in slabs, against a plain map. A row is a text key, a number and an event time.

use std::collections::BTreeSet;
use std::time::Duration;

use deltaflow_ir::Expiry;
use deltaflow_model::work::{Work, WorkAccount};

use super::*;
use crate::MERGES_AT_ONCE;
use crate::run::RunRole;
use crate::slab::queue::ExpiryQueue;

const RETENTION_MS: u64 = 960;
const TICK_MS: u64 = 10;
const EXPIRY: Expiry = Expiry { column: 2, retention: Duration::from_millis(RETENTION_MS) };

/// A stream with its queue, and the rows that it should have.
struct Stream {
    rows: Arrangement,
    queue: ExpiryQueue,
    now: CommitTime,
    expected: ExpectedRows,
}

fn format() -> StateFormat {
    StateFormat::stream(&LAYOUTS, &[0], EXPIRY)
}

fn row(key: Option<u64>, number: i64, at_ms: u64) -> Vec<Value> {
    let key = key
        .map_or(Value::Null, |key| format!("K{:012x}", key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16).as_str().into());
    vec![key, number.into(), (1000 * at_ms as i64).into()]
}

fn expiry_of(row: &[Value]) -> CommitTime {
    let Value::Word(time) = row[2] else { unreachable!() };
    EXPIRY.of(time)
}

fn chunk(rows: impl IntoIterator<Item = (Vec<Value>, Diff)>) -> Chunk {
    Chunk::from_rows(&LAYOUTS, rows)
}

fn rows_in_role(snapshot: &Snapshot, role: RunRole) -> usize {
    snapshot.all_runs().filter(|run| run.role() == role).map(|run| run.len()).sum()
}

impl Stream {
    fn new(memory: &Arc<MemoryBudget>, now: CommitTime, image: StateImage, expected: ExpectedRows) -> Self {
        let rows = Arrangement::restore(format(), memory, now, image);
        Self { queue: ExpiryQueue::new(&rows, now), rows, now, expected }
    }

    fn empty(memory: &Arc<MemoryBudget>) -> Self {
        Self::new(memory, CommitTime(10_000), StateImage::default(), ExpectedRows::new())
    }

    /// Moves on by `ms`, checks that exactly the rows that expire are retracted, and applies the `changes`.
    fn tick(&mut self, ms: u64, changes: Vec<(Vec<Value>, Diff)>) {
        self.now.0 += ms;
        let now = self.now;
        let mut retracted = Vec::new();
        while let Some(due) = self.queue.next_due(now) {
            retracted.push(self.queue.apply(now, &due).negate());
        }
        let expired = ExpectedRows::from_iter(self.expected.extract_if(.., |row, _| expiry_of(row) <= now));
        assert!(tally(retracted) == expired, "the wrong rows expired at {}", now.0);

        let changes = Vec::from_iter(changes.into_iter().filter(|(row, _)| expiry_of(row) > now));
        changes.iter().for_each(|(row, diff)| *self.expected.entry(row.clone()).or_default() += diff);
        self.expected.retain(|_, copies| *copies != 0);
        self.queue.apply(now, &chunk(changes));
        self.rows.complete_before(now.next());
    }

    /// Rows of the next tick, of keys that each last about as long as the retention.
    fn journeys(&self, random: &mut Rng, rows: u64) -> Vec<(Vec<Value>, Diff)> {
        let newest = self.now.0 * rows / TICK_MS / 12;
        let live = RETENTION_MS * rows / TICK_MS / 12;
        let mut scan =
            || row(Some(newest - random.u64(..live)), random.i64(0..1000), self.now.0 + random.u64(..TICK_MS));
        (0..rows).map(|_| (scan(), 1)).collect()
    }
}

/// Checks each way of reading `snapshot`.
fn assert_reads(snapshot: &Snapshot, expected: &ExpectedRows, random: &mut Rng) {
    assert!(tally(snapshot.scan()) == *expected);
    let middle = snapshot.rank_after(i64::MIN, random.usize(1..100)).unwrap_or(0);
    assert!(
        tally(snapshot.scan_ranks(i64::MIN..=middle).chain(snapshot.scan_ranks(middle + 1..=i64::MAX))) == *expected
    );

    let asked = expected.keys().filter(|_| random.u8(..20) == 0).cloned().chain([row(Some(1), 0, 0), row(None, 0, 0)]);
    let asked = BTreeMap::from_iter(asked.map(|row| (row[0].clone(), row)));
    let keys = snapshot.format().groups(snapshot.format().sort(&chunk(asked.values().map(|row| (row.clone(), 1)))));
    let mut wanted = expected.clone();
    wanted.retain(|row, _| asked.contains_key(&row[0]));
    let found = snapshot.lookup(&keys);
    let key_of = |group: u32| keys.rows.column(0).get(group as usize);
    assert!(found.groups.iter().enumerate().all(|(row, &group)| found.rows.column(0).get(row) == key_of(group)));
    assert!(tally([found.rows]) == wanted);
    assert_eq!(snapshot.count(&keys).iter().sum::<Diff>(), wanted.values().sum::<Diff>());
    let pieces = snapshot.clone().lookup_in_pieces(Rc::new(keys.clone()), [0, 1, 2].into());
    assert!(tally(pieces.map(|found| found.rows)) == wanted);

    let first = snapshot.expired_before.0 + random.u64(..RETENTION_MS);
    let times = CommitTime(first)..=CommitTime(first + 100);
    let near = snapshot.clone().expiring_within(times.clone()).lookup(&keys).rows;
    wanted.retain(|row, _| times.contains(&expiry_of(row)));
    assert!(tally([near.filter(|row| times.contains(&EXPIRY.of(near.column(2).words()[row])))]) == wanted);
}

/// Rows come late, twice, dated ahead and under a hot or a null key. Some are deleted, and the clock leaps.
#[test]
fn a_stream_agrees_with_a_plain_map_through_seals_leaps_and_restores() {
    for seed in 0..6 {
        MERGES_AT_ONCE.set(seed % 2 == 0);
        let mut random = Rng::with_seed(seed);
        let folder = tempfile::tempdir().unwrap();
        let memory = MemoryBudget::new(60_000, folder.path().into());
        let mut stream = Stream::empty(&memory);
        let mut lagging = (stream.rows.reader(stream.now), stream.now, stream.expected.clone());
        let mut most_coded = 0;
        for tick in 1..400 {
            let mut changes = stream.journeys(&mut random, 30);
            for _ in 0..random.choice([0, 0, 0, 1, 2, 100]).unwrap() * usize::from(tick % 5 == 0) {
                let at_ms = stream.now.0 + random.choice([0, 0, 500, 5000]).unwrap() - random.u64(..RETENTION_MS);
                changes.push((row(random.choice([None, Some(0)]).unwrap(), random.i64(0..3), at_ms), random.i64(1..3)));
            }
            if tick % 50 == 0 {
                changes.extend((0..200).map(|number| (row(Some(0), number, stream.now.0), 1)));
            }
            if seed >= 2 && random.bool() {
                changes.extend(random.choice(stream.expected.keys()).map(|row| (row.clone(), -1)));
            }
            stream.tick(if tick % 130 == 0 { tick * 3 } else { TICK_MS }, changes);
            most_coded = most_coded.max(rows_in_role(&stream.rows.latest(), RunRole::Coded));

            lagging.0.detach();
            if tick % 20 == 0 {
                if seed >= 4 {
                    stream.rows.erase_undone_rows(stream.now);
                }
                stream.rows.tidy();
                assert_reads(&lagging.0.before(lagging.1.next()), &lagging.2, &mut random);
                let snapshot = lagging.0.before(stream.now.next());
                assert_reads(&snapshot, &stream.expected, &mut random);
                if tick % 60 == 0 {
                    stream = Stream::new(&memory, stream.now, snapshot.into_image(), stream.expected);
                }
                lagging = (stream.rows.reader(stream.now), stream.now, stream.expected.clone());
            }
        }
        assert!(most_coded > 1000 || !MERGES_AT_ONCE.get(), "only {most_coded} rows were coded");

        drop(lagging);
        stream.tick(1 << 40, Vec::new());
        finish_background_work(&stream.rows);
        assert_eq!(stream.rows.size().rows, 0);
    }
}

#[test]
fn a_key_of_many_slabs_is_stored_once_and_a_sealed_slab_is_never_written_again() {
    MERGES_AT_ONCE.set(true);
    const ROWS_A_TICK: u64 = 2400;
    const TICKS_HELD: u64 = RETENTION_MS / TICK_MS;
    let mut random = Rng::with_seed(1);
    let mut stream = Stream::empty(&MemoryBudget::unbounded());
    let mut run = |stream: &mut Stream, ticks: u64| {
        for _ in 0..ticks {
            stream.now.0 += TICK_MS;
            while stream.queue.next_due(stream.now).is_some() {}
            let rows = chunk(stream.journeys(&mut random, ROWS_A_TICK));
            stream.queue.apply(stream.now, &rows);
            stream.rows.tidy();
        }
        Vec::from_iter(stream.rows.latest().runs_of_rows().cloned())
    };
    let earlier = run(&mut stream, 2 * TICKS_HELD + TICKS_HELD / 2);
    let later = run(&mut stream, TICKS_HELD / 4);
    let is_old = |run: &&Arc<Run>| run.last_expiry().0 < stream.now.0 + RETENTION_MS / 2;
    assert!(later.iter().filter(is_old).all(|run| earlier.iter().any(|it| Arc::ptr_eq(it, run))));

    // A key and its index take 15 bytes, and the rest of a row takes two.
    let bytes_a_row = stream.rows.size().bytes as f64 / (ROWS_A_TICK * TICKS_HELD) as f64;
    assert!(bytes_a_row < 12.0, "a row takes {bytes_a_row} bytes");
}

#[test]
fn rows_that_are_dated_far_ahead_are_cut_into_a_few_dozen_slabs_too() {
    MERGES_AT_ONCE.set(true);
    let mut random = Rng::with_seed(1);
    let mut stream = Stream::empty(&MemoryBudget::unbounded());
    let ahead_ms = 1000 * RETENTION_MS;
    for _ in 0..50 {
        stream.now.0 += TICK_MS;
        let booking = |_| (row(Some(random.u64(..)), 0, stream.now.0 + random.u64(..ahead_ms)), 1);
        stream.queue.apply(stream.now, &chunk((0..3000).map(booking)));
    }
    finish_background_work(&stream.rows);
    let all = stream.rows.latest();
    let soon = all.clone().expiring_within(stream.now..=CommitTime(stream.now.0 + 2 * RETENTION_MS));
    assert!(soon.stored_updates() < all.stored_updates() / 5);
    assert!(all.all_runs().count() < 200);
}

/// A stream that has had two retentions of rows, most of which are coded.
fn coded_stream(memory: &Arc<MemoryBudget>, random: &mut Rng) -> Stream {
    MERGES_AT_ONCE.set(true);
    let mut stream = Stream::empty(memory);
    for _ in 0..2 * RETENTION_MS / TICK_MS {
        let rows = stream.journeys(random, 30);
        stream.tick(TICK_MS, rows);
    }
    assert!(rows_in_role(&stream.rows.latest(), RunRole::Coded) > 1000);
    stream
}

/// State becomes too small for slabs when its traffic ebbs, or, as here, when it is given more memory.
#[test]
fn coded_slabs_are_restored_whole_in_a_stream_that_has_become_too_small_to_cut() {
    let mut random = Rng::with_seed(1);
    let folder = tempfile::tempdir().unwrap();
    let saved = coded_stream(&MemoryBudget::new(60_000, folder.path().into()), &mut random);
    let image = saved.rows.latest().into_image();
    let mut stream = Stream::new(&MemoryBudget::unbounded(), saved.now, image, saved.expected);
    for _ in 0..10 {
        let rows = stream.journeys(&mut random, 30);
        stream.tick(RETENTION_MS / 9, rows);
        finish_background_work(&stream.rows);
        assert_reads(&stream.rows.latest(), &stream.expected, &mut random);
    }
}

#[test]
fn erasing_takes_rows_and_their_keys_out_of_coded_slabs() {
    let folder = tempfile::tempdir().unwrap();
    let mut random = Rng::with_seed(31);
    let mut stream = coded_stream(&MemoryBudget::new(60_000, folder.path().into()), &mut random);
    let stored_keys = |snapshot: Snapshot| {
        let runs = snapshot.all_runs().filter(|run| run.ids().is_some()).cloned().collect();
        let keys = Snapshot::of_plain_runs(snapshot.format().of_keys(), runs, CommitTime::default());
        BTreeSet::from_iter(tally(keys.scan()).into_keys().map(|mut key| key.remove(0)))
    };
    for _ in 0..4 {
        let coded = stored_keys(stream.rows.latest());
        let is_lasting =
            |row: &&Vec<Value>| coded.contains(&row[0]) && expiry_of(row).0 > stream.now.0 + RETENTION_MS / 2;
        let purged =
            BTreeSet::from_iter(stream.expected.keys().filter(is_lasting).rev().take(9).map(|row| row[0].clone()));
        assert!(!purged.is_empty());
        let rows = stream.expected.iter().filter(|(row, _)| purged.contains(&row[0]));
        stream.tick(1, rows.map(|(row, copies)| (row.clone(), -copies)).collect());
        let mut has_begun = false;
        for round in 0..100 {
            stream.tick(1, vec![(row(Some(round % 7), round as i64, stream.now.0), 1)]);
            finish_background_work(&stream.rows);
            has_begun = has_begun || stream.rows.erase_undone_rows(stream.now);
            if round % 10 == 0 {
                assert_reads(&stream.rows.latest().unexpired_at(stream.now), &stream.expected, &mut random);
            }
        }
        assert_eq!(stream.rows.size().undone_rows(), 0);
        assert!(stored_keys(stream.rows.latest()).is_disjoint(&purged));
        assert!(rows_in_role(&stream.rows.latest(), RunRole::Coded) > stream.expected.len() / 4);
    }
}

#[test]
fn the_retractions_of_a_coded_slab_are_not_merged_again_and_again() {
    let mut random = Rng::with_seed(1);
    let folder = tempfile::tempdir().unwrap();
    let mut stream = coded_stream(&MemoryBudget::new(60_000, folder.path().into()), &mut random);
    let slab = stream.now.0 + 800..stream.now.0 + 840;
    let deleted = stream.expected.iter().filter(|(row, _)| slab.contains(&expiry_of(row).0));
    stream.tick(TICK_MS, deleted.map(|(row, copies)| (row.clone(), -copies)).collect());
    for _ in 0..20 {
        let rows = stream.journeys(&mut random, 30);
        stream.tick(TICK_MS, rows);
    }
    let is_busy = |_| {
        stream.rows.tidy();
        stream.rows.in_runs().trace().complete_jobs()
    };
    assert!(!(0..100).all(is_busy), "the merges never end");
    assert_reads(&stream.rows.latest(), &stream.expected, &mut random);
}

/// Each tick brings a third of a slab, and a twentieth of the rows are for any earlier slab.
#[test]
fn nearly_all_the_rows_of_a_fast_load_are_coded_and_few_are_also_kept_by_time() {
    MERGES_AT_ONCE.set(true);
    const ROWS_A_MS: u64 = 500;
    let mut random = Rng::with_seed(1);
    let mut stream = Stream::empty(&MemoryBudget::unbounded());
    let start_ms = stream.now.0 - RETENTION_MS + 10;
    for ms in (start_ms..start_ms + RETENTION_MS).step_by(12) {
        stream.now.0 += 1;
        while stream.queue.next_due(stream.now).is_some() {}
        let scan = |_| {
            let at_ms = if random.u8(..20) == 0 { random.u64(start_ms..=ms) } else { ms + random.u64(..12) };
            (
                row(
                    Some((at_ms * ROWS_A_MS - random.u64(..RETENTION_MS * ROWS_A_MS)) / 12),
                    random.i64(0..1000),
                    at_ms,
                ),
                1,
            )
        };
        stream.queue.apply(stream.now, &chunk((0..12 * ROWS_A_MS).map(scan)));
    }
    finish_background_work(&stream.rows);
    let all = stream.rows.latest();
    let plain = rows_in_role(&all, RunRole::Plain);
    assert!(plain < all.stored_updates() / 10, "{plain} of {} rows have their keys", all.stored_updates());
    let by_time_bytes = stream.rows.size().bytes - stream.rows.in_runs().trace().size().bytes;
    assert!(by_time_bytes < 2 * all.stored_updates(), "the rows that expire next take {by_time_bytes} bytes");
}

/// The numbers are 64 random bits, so the slabs are far larger than the budget, and their keys and rounded times are not.
#[test]
fn a_reader_of_few_columns_stops_reading_the_disk_and_sees_no_row_that_has_expired() {
    MERGES_AT_ONCE.set(true);
    const GRAIN_MICROS: i64 = 100_000;
    let mut random = Rng::with_seed(1);
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(3 << 20, folder.path().into());
    memory.pretend_resident(0);
    let mut stream = Stream::empty(&memory);
    for _ in 0..RETENTION_MS / TICK_MS + 10 {
        let now = stream.now.0;
        let scan = |_| (row(Some(random.u64(..5000)), random.i64(..), now + random.u64(..TICK_MS)), 1);
        stream.tick(TICK_MS, (0..2000).map(scan).collect());
    }
    finish_background_work(&stream.rows);

    let coarse = |rows: Chunk| {
        let buckets = Vec::from_iter(rows.column(2).words().iter().map(|time| time / GRAIN_MICROS));
        rows.with_columns(vec![rows.column(0).clone(), buckets.into()])
    };
    let all = stream.rows.latest();
    let mut read_bytes = Vec::new();
    for first in 0..20 {
        let keys = chunk((first..5000).step_by(20).map(|key| (row(Some(key), 0, 0), 1)));
        let keys = Rc::new(all.format().groups(all.format().sort(&keys)));
        let account = WorkAccount::default();
        let charged = account.charge();
        let pieces = all.clone().read_often(GRAIN_MICROS).lookup_in_pieces(Rc::clone(&keys), [0, 2].into());
        let found = tally(pieces.map(|found| coarse(found.rows)));
        drop(charged);
        read_bytes.push(account.counts()[Work::DiskReadBytes]);
        let asked = BTreeSet::from_iter((0..keys.len()).map(|key| keys.rows.column(0).get(key).to_value()));
        let wanted = stream.expected.iter().filter(|(row, _)| asked.contains(&row[0]));
        assert!(found == tally([coarse(chunk(wanted.map(|(row, &copies)| (row.clone(), copies))))]));
    }
    assert!(read_bytes[19] < read_bytes[0] / 4, "the lookups read {read_bytes:?} bytes");
}

#[test]
fn rows_expire_although_their_seal_waits_for_room() {
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(2 << 20, folder.path().into());
    memory.pretend_resident(0);
    memory.pretend_disk_full(true);
    let rows = chunk((0..400_000).map(|key| (row(Some(key), 0, 10_000 - key % RETENTION_MS / 2), 1)));
    let mut run = Run::new(&memory);
    run.push_rows(&format(), &format().sort(&rows));
    let rows = Arrangement::restore(format(), &memory, CommitTime(10_000), StateImage::from(vec![Arc::new(run)]));
    rows.tidy();
    rows.apply(CommitTime(20_000), &chunk([]));
    rows.complete_before(CommitTime(20_001));
    rows.forget_before(CommitTime(20_001));
    rows.tidy();
    assert!(memory.used_bytes() < 1 << 20, "{} bytes are still held", memory.used_bytes());
}
