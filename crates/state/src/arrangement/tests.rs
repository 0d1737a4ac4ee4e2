use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_model::{Diff, Layout, SortKey, Value, ValueRef};
use fastrand::Rng;

use super::*;
use crate::{Groups, Lease, Page, PageBlock, PageFile, PageHeaders, RowMark, Run};

mod erasure;
mod expiry;
mod full_disk;
mod key_tables;
mod slabs;

const LAYOUTS: [Layout; 3] = [Layout::Bytes, Layout::Word, Layout::Word];

type ExpectedRows = BTreeMap<Vec<Value>, Diff>;

fn tally(pieces: impl IntoIterator<Item = Chunk>) -> ExpectedRows {
    let mut rows = ExpectedRows::new();
    for piece in pieces {
        for (row, &diff) in piece.diffs().iter().enumerate() {
            assert!(diff > 0, "a snapshot gave out a retraction");
            *rows.entry(piece.row(row).map(ValueRef::to_value).collect()).or_default() += diff;
        }
    }
    rows
}

/// Half of the rows are under one key, which comes to span many pages.
fn random_row(random: &mut Rng) -> Vec<Value> {
    let key = if random.bool() { "hot".to_owned() } else { format!("a rather long key {}", random.i64(0..5000)) };
    let maybe = if random.u32(..10) < 1 { Value::Null } else { random.i64(0..50).into() };
    vec![key.as_str().into(), maybe, random.i64(-100_000..100_000).into()]
}

#[test]
fn every_way_of_reading_agrees_with_a_plain_map_through_merges() {
    assert_eq!(agree_with_a_plain_map(&MemoryBudget::unbounded()), 0);
}

#[test]
fn state_beyond_the_budget_is_read_from_disk() {
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(500_000, folder.path().into());
    assert!(agree_with_a_plain_map(&memory) > 300_000);
    // The eviction thread may be holding a page.
    while memory.used_bytes() > 0 {
        std::thread::yield_now();
    }
}

#[test]
fn state_stays_in_memory_if_the_disk_will_not_have_it() {
    assert_eq!(agree_with_a_plain_map(&MemoryBudget::new(500_000, "/no/such/folder".into())), 0);
}

/// Returns how many bytes ended up on disk.
fn agree_with_a_plain_map(memory: &Arc<MemoryBudget>) -> usize {
    let mut random = Rng::with_seed(1);
    let format = StateFormat::ordered(&LAYOUTS, &[0], &[SortKey { column: 1, descending: true, nulls_first: true }]);
    let arrangement = Arrangement::new(format, memory, CommitTime(0));
    let mut expected = ExpectedRows::new();
    for time in (1..60).map(|tick| CommitTime(tick * 50)) {
        let mut changes: Vec<_> = (0..random.i64(0..4000)).map(|_| (random_row(&mut random), 1)).collect();
        changes.extend(expected.iter().filter(|_| random.u32(..200) < 1).map(|(row, _)| (row.clone(), -1)));
        changes.iter().for_each(|(row, diff)| *expected.entry(row.clone()).or_default() += diff);
        expected.retain(|_, copies| *copies != 0);
        arrangement.apply(time, &Chunk::from_rows(&LAYOUTS, changes));

        if time.0 % 500 == 0 {
            let snapshot = arrangement.latest();
            let format = arrangement.format();
            assert_eq!(tally(snapshot.scan()), expected);

            let probes: ExpectedRows = (0..300).map(|_| (random_row(&mut random), 1)).collect();
            let keys: Vec<_> = probes.keys().map(|row| row[0].clone()).collect();
            let mut wanted = expected.clone();
            wanted.retain(|row, _| keys.contains(&row[0]));
            let probes = format.groups(format.sort(&Chunk::from_rows(&LAYOUTS, probes)));
            assert_eq!(tally([snapshot.lookup(&probes).rows]), wanted);
            let pieces = snapshot.lookup_in_pieces(Rc::new(probes), (0..LAYOUTS.len()).collect());
            assert_eq!(tally(pieces.map(|found| found.rows)), wanted);
        }
    }
    arrangement.spilled_bytes()
}

/// Keys of one word, some of them null or far from the rest; and keys of two, so close that many share a rank.
#[test]
fn a_unique_key_has_its_last_row_whatever_came_before() {
    let one_word = |random: &mut Rng| match random.u32(..100) {
        0 => vec![[Value::Null, 0.into(), i64::MIN.into(), i64::MAX.into()][random.usize(..4)].clone()],
        1..30 => vec![((1 << 40) + random.i64(..0) % 3000).into()],
        _ => vec![random.i64(0..20_000).into()],
    };
    let two_words = |random: &mut Rng| {
        let word = random.i64(0..30_000);
        vec![word.into(), (-word).into()]
    };
    for (keys, key) in [(1, one_word as fn(&mut Rng) -> Vec<Value>), (2, two_words)] {
        let mut random = Rng::with_seed(2);
        let layouts = vec![Layout::Word; keys + 1];
        let format = StateFormat::unique(&layouts, &(0..keys).collect::<Vec<_>>(), &[]);
        let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
        let format = arrangement.format();
        let mut held = BTreeMap::<Vec<Value>, Vec<Value>>::new();
        for time in (1..80).map(CommitTime) {
            let mut changes = Vec::new();
            let mut before = BTreeMap::new();
            for key in (0..random.usize(..3000)).map(|_| key(&mut random)).collect::<Vec<_>>() {
                let old = held.remove(&key);
                let new = [&key[..], &[random.i64(0..5).into()]].concat();
                before.entry(new[..keys].to_vec()).or_insert(old.clone());
                changes.extend(old.map(|old| (old, -1)));
                if random.u32(..4) > 0 {
                    changes.push((new.clone(), 1));
                    held.insert(key, new);
                }
            }
            let probes = before.keys().map(|key| ([&key[..], &[0.into()]].concat(), 1));
            let probes = format.groups(format.sort(&Chunk::from_rows(&layouts, probes)));
            let expected: ExpectedRows = before.into_values().flatten().map(|row| (row, 1)).collect();
            assert_eq!(tally([arrangement.latest().lookup(&probes).rows]), expected);
            arrangement.apply(time, &Chunk::from_rows(&layouts, changes));
        }
        assert_eq!(tally(arrangement.latest().scan()), held.into_values().map(|row| (row, 1)).collect());
    }
}

#[test]
fn rows_that_cancel_are_merged_away_without_further_input() {
    let arrangement =
        Arrangement::new(StateFormat::multiset(&[Layout::Word], &[0]), &MemoryBudget::unbounded(), CommitTime(0));
    arrangement.apply(CommitTime(1), &serial_numbers(0..300_000));
    arrangement.apply(CommitTime(2), &serial_numbers(0..200_000).negate());
    tidy_fully(&arrangement);
    assert_eq!(arrangement.size().rows, 100_000);
}

fn tidy_fully(arrangement: &Arrangement) {
    arrangement.tidy();
    while arrangement.runs().unwrap().trace().is_merging_most() {
        std::thread::yield_now();
    }
}

/// Does all the merging and listing that is due, so that a test does not depend on the speed of the merge thread.
fn finish_background_work(arrangement: &Arrangement) {
    while arrangement.runs().unwrap().trace().complete_jobs() {
        arrangement.tidy();
    }
    arrangement.tidy();
}

fn serial_numbers(keys: std::ops::Range<i64>) -> Chunk {
    Chunk::new(vec![keys.clone().collect::<Vec<_>>().into()], keys.map(|_| 1).collect())
}

#[test]
fn old_keys_leave_early_and_the_pages_between_are_not_written_again() {
    let arrangement =
        Arrangement::new(StateFormat::multiset(&[Layout::Word], &[0]), &MemoryBudget::unbounded(), CommitTime(0));
    arrangement.apply(CommitTime(1), &serial_numbers(0..1_000_000));
    let middle = Arc::clone(&arrangement.latest().runs()[0].pages()[250]);
    let turnover = [serial_numbers(0..100_000).negate(), serial_numbers(1_000_000..1_100_000)];
    arrangement.apply(CommitTime(2), &Chunk::concat(&turnover));
    tidy_fully(&arrangement);
    assert_eq!(arrangement.size().rows, 1_000_000);
    assert!(arrangement.latest().runs()[0].pages().iter().any(|page| Arc::ptr_eq(page, &middle)));
}

#[test]
fn a_schedule_is_rid_of_what_it_has_released() {
    let schedule = Arrangement::new(StateFormat::schedule(&[]), &MemoryBudget::unbounded(), CommitTime(0));
    schedule.apply(CommitTime(1), &serial_numbers(10..200_010));
    schedule.apply(CommitTime(2), &serial_numbers(200_010..201_010));
    schedule.forget_before(CommitTime(50_010));
    tidy_fully(&schedule);
    assert_eq!(schedule.size().rows, 151_000);
}

#[test]
fn a_reader_sees_its_own_time_until_it_lets_the_runs_merge() {
    let arrangement =
        Arrangement::new(StateFormat::multiset(&[Layout::Word], &[0]), &MemoryBudget::unbounded(), CommitTime(0));
    let mut reader = arrangement.reader(CommitTime(0));
    let replace = |tick: i64| {
        let rows = Chunk::new(vec![vec![tick, tick - 1].into()], vec![1, -i64::from(tick > 1)]);
        arrangement.apply(CommitTime(tick as u64), &rows);
    };
    (1..=100).for_each(replace);
    assert_eq!(tally(reader.before(CommitTime(8)).scan()), ExpectedRows::from([(vec![7.into()], 1)]));
    assert_eq!(arrangement.size().rows, 199);

    reader.advance_to(CommitTime::END);
    assert!(arrangement.size().rows < 20, "{} updates are left of one row", arrangement.size().rows);
}

#[test]
fn content_is_merged_as_it_comes_though_a_reader_waits_for_it() {
    let mut random = Rng::with_seed(1);
    let opening = CommitTime(7);
    let arrangement = Arrangement::new(StateFormat::multiset(&LAYOUTS, &[0]), &MemoryBudget::unbounded(), opening);
    let reader = arrangement.reader(opening);
    for _ in 0..1000 {
        arrangement.apply(opening, &Chunk::from_rows(&LAYOUTS, (0..40).map(|_| (random_row(&mut random), 1))));
    }
    assert!(reader.before(opening.next()).runs().len() < 100);
}

/// Rows of a key and a text of `width` bytes. The texts differ in their last bytes only, so they pack into little.
fn wide_rows(keys: impl Iterator<Item = i64>, width: usize) -> Chunk {
    let row = |key: i64| ([key.into(), Value::Bytes([vec![b'x'; width], key.to_be_bytes().into()].concat())], 1);
    Chunk::from_rows(&[Layout::Word, Layout::Bytes], keys.map(row))
}

#[test]
fn pages_and_pieces_of_wide_rows_are_bounded_in_bytes() {
    const MIB: usize = 1 << 20;
    const ROWS: i64 = 3000;
    let format = StateFormat::multiset(&[Layout::Word, Layout::Bytes], &[0]);
    let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
    for part in 0..3 {
        arrangement.apply(CommitTime(1 + part as u64), &wide_rows((part..ROWS).step_by(3), 20_000));
    }
    let snapshot = arrangement.latest();
    let merged =
        crate::trace::merge::Merge::new(snapshot.format(), snapshot.runs(), CommitTime(0)).finish().unwrap().unwrap();
    for run in snapshot.runs().iter().chain([&merged]) {
        assert!(run.pages().iter().all(|page| page.body().rows.unpacked_bytes() <= MIB));
    }

    let all = wide_rows(0..ROWS, 20_000);
    let keys = Rc::new(arrangement.format().groups(arrangement.format().sort(&all)));
    let found = snapshot.clone().lookup_in_pieces(keys, [0, 1].into()).map(|found| found.rows);
    let merged = Snapshot::of_runs(snapshot.format(), vec![merged], snapshot.expired_before);
    for pieces in [Vec::from_iter(snapshot.scan()), Vec::from_iter(merged.scan()), Vec::from_iter(found)] {
        assert!(pieces.iter().all(|piece| piece.value_bytes() <= 9 * MIB));
        assert_eq!(pieces.iter().map(Chunk::checksum).fold(0, u64::wrapping_add), all.checksum());
    }
}

#[test]
fn a_scan_of_many_runs_that_each_have_one_very_wide_row_takes_them_one_at_a_time() {
    let format = || StateFormat::multiset(&[Layout::Word, Layout::Bytes], &[0]);
    let run_of = |key: i64| {
        let arrangement = Arrangement::new(format(), &MemoryBudget::unbounded(), CommitTime(0));
        arrangement.apply(CommitTime(1), &wide_rows(key..=key, 3 << 20));
        arrangement.latest().runs().to_vec()
    };
    let snapshot =
        Snapshot::new(format(), StateImage::from((0..10).flat_map(run_of).collect::<Vec<_>>()), CommitTime(1));
    let keys = snapshot.scan().map(|piece| piece.column(0).words().to_vec());
    assert_eq!(Vec::from_iter(keys), Vec::from_iter((0..10).map(|key| vec![key])));
}

#[test]
fn a_scan_of_many_overlapping_runs_of_wide_rows_keeps_to_its_share_of_the_budget() {
    const RUNS: i64 = 49;
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(256 << 20, folder.path().into());
    let format = || StateFormat::multiset(&[Layout::Word, Layout::Bytes], &[0]);
    let run_of = |first: i64| {
        let arrangement = Arrangement::new(format(), &memory, CommitTime(0));
        arrangement.apply(CommitTime(1), &wide_rows((0..200).map(|row| first + row * RUNS), 10_000));
        arrangement.latest().runs().to_vec()
    };
    let snapshot =
        Snapshot::new(format(), StateImage::from((0..RUNS).flat_map(run_of).collect::<Vec<_>>()), CommitTime(1));
    let sizes = Vec::from_iter(snapshot.scan().map(|piece| (piece.len(), piece.value_bytes())));
    assert!(sizes.iter().all(|&(_, bytes)| bytes <= 17 << 20), "{sizes:?}");
    assert_eq!(sizes.iter().map(|&(rows, _)| rows as i64).sum::<i64>(), 200 * RUNS);
}

#[test]
fn a_long_string_that_many_rows_share_does_not_make_their_pages_small() {
    let text = deltaflow_model::Column::repeat(Layout::Bytes, ValueRef::Bytes(&[b'x'; 100_000]), 2000);
    let rows = Chunk::new(vec![Vec::from_iter(0..2000).into(), text], vec![1; 2000]);
    let format = StateFormat::multiset(&rows.layouts(), &[0]);
    let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
    arrangement.apply(CommitTime(1), &rows);
    assert_eq!(arrangement.latest().runs()[0].pages().len(), 1);
}

#[test]
fn a_merge_that_overflows_is_reported_and_leaves_its_runs_as_they_were() {
    let arrangement =
        Arrangement::new(StateFormat::multiset(&[Layout::Word], &[0]), &MemoryBudget::unbounded(), CommitTime(0));
    for time in 1..=200 {
        arrangement.apply(CommitTime(time), &Chunk::from_rows(&[Layout::Word], [([Value::Word(7)], 1 << 62)]));
    }
    assert!(arrangement.merge_failure().unwrap().contains("out of range"));
    assert_eq!(arrangement.latest().runs().len(), 200);
}

#[test]
fn a_reader_that_lags_holds_back_no_merge_once_it_is_detached() {
    let format = StateFormat::multiset(&[Layout::Word], &[0]);
    let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
    let mut reader = arrangement.reader(CommitTime(0));
    // Two rows come at each even time, one after the other.
    for time in (2..=600).step_by(2) {
        for key in [time, time + 1] {
            arrangement.apply(CommitTime(time), &Chunk::from_rows(&[Layout::Word], [([Value::Word(key as i64)], 1)]));
            reader.detach();
        }
    }
    assert!(arrangement.latest().runs().len() < 64);
    for time in 1..=602 {
        reader.advance_to(CommitTime(time));
        let rows: usize = reader.before(CommitTime(time)).scan().map(|rows| rows.len()).sum();
        assert_eq!(rows as u64, ((time - 1) / 2 * 2).min(600), "before {time}");
    }
}

/// Each tick adds rows under keys in no order, and expires those of 400 ticks before. Some keys are updated while
/// young.
#[test]
fn expiring_rows_meet_their_retractions_while_runs_stay_in_order_of_age() {
    const KEPT_TICKS: u64 = 400;
    const ROWS_A_TICK: u64 = 250;
    let layouts = [Layout::Word; 2];
    for is_unique in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let memory = MemoryBudget::new(4 << 20, folder.path().into());
        let format = StateFormat::multiset(&layouts, &[0]);
        let arrangement = Arrangement::new(
            if is_unique { StateFormat { kind: crate::StateKind::Unique, ..format } } else { format },
            &memory,
            CommitTime(0),
        );
        let keys = |tick: u64| {
            (tick * ROWS_A_TICK..(tick + 1) * ROWS_A_TICK).map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64)
        };
        let rows = |tick, version: i64, diff| keys(tick).map(move |key| (vec![key.into(), version.into()], diff));

        for tick in 1..4 * KEPT_TICKS {
            let mut changes = Vec::from_iter(rows(tick, 0, 1));
            if let Some(updated) = tick.checked_sub(5).filter(|&updated| updated > 0) {
                changes.extend(rows(updated, 0, -1).chain(rows(updated, 1, 1)));
            }
            changes.extend((tick > KEPT_TICKS).then(|| rows(tick - KEPT_TICKS, 1, -1)).into_iter().flatten());
            arrangement.apply(CommitTime(tick), &Chunk::from_rows(&layouts, changes));
            finish_background_work(&arrangement);
        }

        let last = 4 * KEPT_TICKS - 1;
        let live = (last + 1 - KEPT_TICKS..=last).flat_map(|tick| rows(tick, i64::from(tick + 5 <= last), 1));
        let snapshot = arrangement.latest();
        assert_eq!(tally(snapshot.scan()), ExpectedRows::from_iter(live));
        let format = arrangement.format();
        let every_key = Chunk::from_rows(&layouts, (1..=last).flat_map(|tick| rows(tick, 0, 1)));
        assert_eq!(tally([snapshot.lookup(&format.groups(format.sort(&every_key))).rows]), tally(snapshot.scan()));
        let unlisted = snapshot.runs().iter().filter(|run| run.membership().is_none());
        assert!(2 * unlisted.map(|run| run.len()).sum::<usize>() < snapshot.stored_updates());

        let live_rows = (KEPT_TICKS * ROWS_A_TICK) as usize;
        let lengths = Vec::from_iter(snapshot.runs().iter().map(|run| run.len()));
        assert!(lengths.iter().sum::<usize>() < 3 * live_rows, "{lengths:?}");
        assert!(lengths.iter().all(|&rows| rows < live_rows / 4) && lengths.len() < 150, "{lengths:?}");
    }
}

/// Each key gets a row at each of 12 ticks that are 3 apart, so its retractions are spread over several runs.
#[test]
fn the_rows_of_a_key_meet_their_retractions_when_they_expire_one_by_one() {
    const KEPT_TICKS: i64 = 400;
    const KEYS_A_TICK: i64 = 25;
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(4 << 20, folder.path().into());
    let arrangement = Arrangement::new(StateFormat::multiset(&[Layout::Word; 2], &[0]), &memory, CommitTime(0));
    let rows = |tick: i64| {
        let keys = (0..12).map(|age| tick - 3 * age).map(|born| born * KEYS_A_TICK..(born + 1) * KEYS_A_TICK);
        let keys = Chunk::concat(&Vec::from_iter(keys.map(scattered_numbers)));
        keys.with_columns(vec![keys.column(0).clone(), vec![tick; keys.len()].into()])
    };
    let mut most_rows = 0;
    for tick in 1..4 * KEPT_TICKS {
        let expired = (tick > KEPT_TICKS).then(|| rows(tick - KEPT_TICKS).negate());
        arrangement
            .apply(CommitTime(tick as u64), &Chunk::concat(&Vec::from_iter(expired.into_iter().chain([rows(tick)]))));
        finish_background_work(&arrangement);
        // The first rows were merged into large runs while memory was plentiful, and take longer to go.
        if tick > 2 * KEPT_TICKS {
            most_rows = most_rows.max(arrangement.size().rows);
        }
    }
    let live_rows = (12 * KEYS_A_TICK * KEPT_TICKS) as usize;
    assert!(most_rows < live_rows * 5 / 4, "{most_rows} rows were stored for {live_rows}");
}

#[test]
fn pages_keep_no_wide_row_in_memory_and_can_still_be_searched_within_one_key() {
    let format = StateFormat::multiset(&[Layout::Word, Layout::Bytes], &[]);
    let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
    let rows = arrangement.apply(CommitTime(1), &wide_rows(0..500, 20_000));
    let snapshot = arrangement.latest();
    let pages = snapshot.runs()[0].pages();
    assert!(pages.len() > 1 && pages.iter().all(|page| page.last.values.is_empty()));

    let rank = pages[0].last.rank;
    let [first, last] = [123, 345].map(|row| RowMark::of_row(snapshot.format(), rank, &rows, row, 2));
    assert!(tally(snapshot.between(&first, &last)) == tally([rows.slice(123..346)]));
}

#[test]
fn a_merge_that_meets_a_lost_page_fails_the_worker_but_never_a_destructor() {
    let memory = MemoryBudget::unbounded();
    let format = || StateFormat::multiset(&[Layout::Word], &[0]);
    let saved = Arrangement::new(format(), &memory, CommitTime(0));
    saved.apply(CommitTime(1), &serial_numbers(0..100));
    // The run is opened from a file that has none of its bodies.
    let run = Arc::clone(&saved.latest().runs()[0]);
    let headers = PageBlock::new(run.pages()).unwrap().headers;
    let headers: PageHeaders = postcard::from_bytes(&postcard::to_stdvec(&headers).unwrap()).unwrap();
    let lease = Lease { file: PageFile::new(tempfile::tempfile().unwrap(), Default::default()), start: 0 };
    let run = Run::indexed(&memory, headers.open(&Arc::new(lease)), run.indexes(usize::MAX)).unwrap();

    let arrangement = Arrangement::restore(format(), &memory, CommitTime(1), StateImage::from(vec![Arc::new(run)]));
    let reader = arrangement.reader(CommitTime(1));
    (2..40).for_each(|time| _ = arrangement.apply(CommitTime(time), &serial_numbers(0..100)));
    // Dropping the reader lets the runs merge.
    drop(reader);
    let failure = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| arrangement.merge_failure())).unwrap_err();
    assert!(deltaflow_model::containment::describe(&*failure).contains("is damaged"));
}

#[test]
fn a_snapshot_finds_its_keys_after_their_runs_have_left_the_arrangement() {
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(1 << 20, folder.path().into());
    let arrangement = Arrangement::new(StateFormat::multiset(&[Layout::Word], &[0]), &memory, CommitTime(0));
    let apply = |tick: i64, rows: Chunk| {
        arrangement.apply(CommitTime(tick as u64), &rows);
        finish_background_work(&arrangement);
    };
    (1..=100).for_each(|tick| apply(tick, scattered_numbers(tick * 500..(tick + 1) * 500)));
    let early = arrangement.latest();
    assert!(early.runs().iter().any(|run| run.membership().is_some()));
    for tick in 101..=400 {
        let expired = scattered_numbers((tick - 100) * 500..(tick - 99) * 500).negate();
        apply(tick, Chunk::concat(&[expired, scattered_numbers(tick * 500..(tick + 1) * 500)]));
    }

    let keys = arrangement.format().groups(arrangement.format().sort(&scattered_numbers(500..101 * 500)));
    assert_eq!(early.lookup(&keys).rows, keys.rows);
    assert!(arrangement.latest().lookup(&keys).rows.is_empty());
}

#[test]
fn counting_wide_rows_that_many_runs_repeat_pins_one_page_at_a_time() {
    const RUNS: i64 = 30;
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(16 << 20, folder.path().into());
    // No eviction thread runs.
    memory.pretend_resident(0);
    let format = StateFormat::multiset(&[Layout::Word, Layout::Bytes], &[0, 1]);
    let rows = |ids: std::ops::Range<i64>, diff: Diff| {
        let row = |id: i64| ([Value::Word(id), Value::Bytes(format!("{id:010}").repeat(10_000).into())], diff);
        format.sort(&Chunk::from_rows(&[Layout::Word, Layout::Bytes], ids.map(row)))
    };
    // Every third run retracts a copy of each row.
    let run_of = |number: i64| {
        let mut run = Run::new(&memory);
        run.push_rows(&format, &rows(0..16, if number % 3 == 2 { -1 } else { 1 }));
        Arc::new(run)
    };
    let runs = Vec::from_iter((0..RUNS).map(run_of));
    let wanted = format.groups(rows(0..20, 1));
    let expected = Vec::from_iter(wanted.rows.column(0).words().iter().map(|&id| if id < 16 { RUNS / 3 } else { 0 }));
    let snapshot = Snapshot::new(format, StateImage::from(runs), CommitTime(0));

    assert_eq!(snapshot.count_by_page(&wanted), expected);
    assert!(memory.used_bytes() < 16 << 20, "{} MiB of pages are in memory", memory.used_bytes() >> 20);
    assert_eq!(snapshot.count(&wanted), expected);
    assert!(memory.used_bytes() > 40 << 20, "counting them together pins all their pages");
}

#[test]
fn pages_make_way_for_a_large_input_before_it_is_copied() {
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(256 << 20, folder.path().into());
    // No eviction thread runs.
    memory.pretend_resident(0);
    let format = StateFormat::multiset(&[Layout::Bytes], &[0]);
    let row = |id: usize| ([Value::Bytes(format!("{id:010}").repeat(1000).into())], 1);
    let rows = format.sort(&Chunk::from_rows(&[Layout::Bytes], (0..5000).map(row)));
    let mut run = Run::new(&memory);
    run.push_rows(&format, &rows);
    let evictable_mib = || (memory.used_bytes() - memory.unspillable_bytes()) >> 20;

    memory.make_room_for_input(5 << 20);
    assert!(evictable_mib() > 40);
    memory.make_room_for_input(19 << 20);
    assert!(evictable_mib() <= 16);
    assert_eq!(
        Snapshot::new(format, StateImage::from(vec![Arc::new(run)]), CommitTime(0))
            .scan()
            .map(|it| it.len())
            .sum::<usize>(),
        5000
    );
    assert!(memory.is_large_input(5 << 20) && !memory.is_large_input(2 << 20));
    assert!(!MemoryBudget::new(2 << 30, folder.path().into()).is_large_input(64 << 20));
}

fn scattered_numbers(serials: std::ops::Range<i64>) -> Chunk {
    let keys = Vec::from_iter(serials.clone().map(|serial| serial.wrapping_mul(0x5851_f42d_4c95_7f2d)));
    Chunk::new(vec![keys.into()], serials.map(|_| 1).collect())
}

#[test]
fn runs_that_are_loaded_into_little_memory_are_listed_as_they_come() {
    const KEYS_IN_RUN: i64 = 10_000;
    let format = StateFormat::multiset(&[Layout::Word], &[0]);
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(4 << 20, folder.path().into());
    let mut runs = Vec::new();
    for first in (0..80).map(|run| run * KEYS_IN_RUN) {
        let mut run = Run::new(&memory);
        run.push_rows(&format, &format.sort(&scattered_numbers(first..first + KEYS_IN_RUN)));
        runs.push(Arc::new(run));
        Run::make_room_for_loading(&mut runs);
        // The indexes of all the runs would take 6 MB.
        assert!(runs.iter().map(|run| run.index_bytes()).sum::<usize>() < 3 << 20);
    }
    let keys = format.groups(format.sort(&scattered_numbers(0..80 * KEYS_IN_RUN)));
    assert_eq!(Snapshot::new(format, StateImage::from(runs), CommitTime(0)).lookup(&keys).rows, keys.rows);
}

/// Distinct keys of one text each, which all have one hash and so one rank. XXH3 multiplies the first two words of a
/// text of 17 to 32 bytes, after XORing a constant into the first. If that gives zero, the second word has no effect.
fn colliding_keys(numbers: impl Iterator<Item = u64>) -> Chunk {
    let first_word = [0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe];
    let key = |number: u64| [first_word, number.to_be_bytes(), [0; 8], [0; 8]].concat();
    let keys = Chunk::from_rows(&[Layout::Bytes], numbers.map(|number| ([Value::Bytes(key(number))], 1)));
    assert!(keys.hashes([0]).windows(2).all(|pair| pair[0] == pair[1]));
    keys
}

/// To compare each of these keys with every other would take hours, and more memory than there is.
#[test]
fn keys_that_were_chosen_to_collide_are_grouped_and_found_without_comparing_all_pairs() {
    const KEYS: u64 = 120_000;
    assert_eq!(colliding_keys((0..KEYS).chain(0..KEYS)).consolidate().len() as u64, KEYS);
    let plain = || StateFormat::multiset(&[Layout::Bytes], &[0]);
    for format in [plain(), StateFormat { kind: crate::StateKind::Unique, ..plain() }] {
        let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
        let format = arrangement.format();
        arrangement.apply(CommitTime(1), &colliding_keys(0..KEYS));
        arrangement.apply(CommitTime(2), &colliding_keys((0..KEYS).step_by(3)).negate());
        for asked in [Vec::from_iter((0..2 * KEYS).step_by(2)), vec![3], vec![4], vec![3, 4, 5]] {
            let held = colliding_keys(asked.iter().copied().filter(|number| *number < KEYS && number % 3 != 0));
            let groups = format.groups(format.sort(&colliding_keys(asked.into_iter())));
            let found = arrangement.latest().lookup(&groups);
            assert!(found.rows == held && groups.rows.gather(&found.groups) == held);
        }
    }
}

#[test]
fn a_neighbourhood_is_bounded_although_no_run_is_as_long_as_its_reach() {
    let layouts = [Layout::Word; 2];
    let rows =
        |numbers: std::ops::Range<i64>| Chunk::from_rows(&layouts, numbers.map(|n| ([0, n].map(Value::from), 1)));
    let run_of = |first: i64| {
        let format = StateFormat::ordered(&layouts, &[0], &[SortKey::ascending(1)]);
        let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
        arrangement.apply(CommitTime(1), &rows(first..first + 10));
        arrangement.latest()
    };
    let snapshot = (0..1000).step_by(10).map(run_of).reduce(Snapshot::followed_by).unwrap();
    let middle = snapshot.format().groups(snapshot.format().sort(&rows(500..501)));
    let key = snapshot.mark_of(&middle, 0);
    let origin = key.of_same_key(snapshot.format(), &middle.rows, 0, 2);

    let bounds =
        |reach| snapshot.bounds_around(&key, [&origin; 2], 2, [reach; 2]).map(|it| Some(it?.values[1].clone()));
    assert_eq!(bounds(4), [496, 504].map(|n: i64| Some(n.into())));
    assert_eq!(bounds(32), [460, 539].map(|n: i64| Some(n.into())));
    assert_eq!(bounds(500), [None, None]);
}

#[test]
fn a_lookup_reads_only_its_own_keys_among_those_that_were_chosen_to_collide() {
    const KEYS: u64 = 20_000;
    let plain = || StateFormat::multiset(&[Layout::Bytes], &[0]);
    for format in [plain(), StateFormat { kind: crate::StateKind::Unique, ..plain() }] {
        let arrangement = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
        let format = arrangement.format();
        arrangement.apply(CommitTime(1), &colliding_keys(0..KEYS));
        arrangement.apply(CommitTime(2), &colliding_keys((0..KEYS).step_by(3)).negate());
        arrangement.apply(CommitTime(3), &colliding_keys([6].into_iter()));
        let groups = format.groups(format.sort(&colliding_keys([3, 4, 6, KEYS - 1, KEYS].into_iter())));
        let found = arrangement.latest().lookup_within(&groups, 100).expect("few rows have these keys");
        assert!(found.rows == colliding_keys([4, 6, KEYS - 1].into_iter()));
        assert_eq!(found.groups, [1, 2, 3]);
        assert!(arrangement.latest().updates(&groups).iter().all(|&updates| updates <= 3));
    }
}
