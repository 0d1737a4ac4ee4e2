//! Checks key tables against a full copy of every time.

mod model;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use deltaflow_ir::Expiry;
use deltaflow_model::{Layout, Value};
use fastrand::Rng;
use itertools::Itertools;

use self::model::{Content, Scenario, content_of_runs};
use super::index::{KeyAddresses, KeyIndex, SearchStep};
use super::*;
use crate::Snapshot;
use crate::format::rank::KeyRank;
use crate::memory::disk::{Lease, PageFile};
use crate::saved::page_block::PageBlock;

#[test]
fn every_held_time_reads_as_a_full_copy_does() {
    for seed in 0..100 {
        let mut scenario = Scenario::new(seed, TableSizes::TINY);
        (0..250).for_each(|_| scenario.step());
        scenario.check_that_all_is_freed();
    }
}

#[test]
fn tables_that_share_their_keys_come_and_go_and_read_as_if_alone() {
    for seed in 3000..3040 {
        let mut rng = Rng::with_seed(seed);
        let mut members = vec![Scenario::new(seed, TableSizes::TINY)];
        let group = members[0].table.group();
        for _ in 0..600 {
            let at = rng.usize(..members.len());
            match rng.u8(..60) {
                0 if members.len() > 1 => drop(members.swap_remove(at)),
                1 | 2 if members.len() < 4 => members.push(members[at].neighbour(rng.u64(..))),
                _ => members[at].step(),
            }
        }
        members.truncate(1);
        members.remove(0).empty();
        (0..2000).for_each(|_| group.write().tidy(16));
        assert_eq!(group.key_count(), 0, "seed {seed}");
        assert!(!group.read().codec.may_own_text(), "seed {seed}");
    }
}

#[test]
fn a_member_with_few_of_its_groups_keys_takes_a_few_bytes_for_each_other() {
    let dense = words(TableSizes::USUAL);
    put(&dense, 1, 0..100_000, 0);
    let format = Arc::new(StateFormat::unique(&[Layout::Word; 40], &[0], &[]));
    let sparse = KeyTable::new(&format, &dense.group());
    let mut rng = Rng::with_seed(1);
    let row = |key: i64| {
        (std::array::from_fn::<_, 40, _>(|at| Value::Word(if at == 0 { 200 * key } else { rng.i64(..) })), 1)
    };
    sparse.insert(CommitTime(1), &format.sort(&Chunk::from_rows(&format.layouts, (0..500).map(row))));
    assert_eq!((dense.group().key_count(), values(&sparse.latest()).len()), (100_000, 500));
    assert!(sparse.bytes() < 16 * 100_000, "it takes {} bytes", sparse.bytes());
}

#[test]
fn a_key_of_twelve_letters_and_digits_after_a_prefix_takes_eight_bytes() {
    let format = StateFormat::unique(&[Layout::Bytes], &[0], &[]);
    let group = KeyGroup::new(&format, &MemoryBudget::unbounded(), TableSizes::USUAL);
    let mut rng = Rng::with_seed(1);
    let mut letter = || b"23456789ABCDEFGHJKLMNPQRSTUVWXYZ"[rng.usize(..32)];
    let row = |_| ([Value::Bytes([&b"AB"[..], &[(); 12].map(|()| letter())].concat())], 1);
    let keys = Chunk::from_rows(&format.layouts, (0..10 << 12).map(row));
    let group = &mut *group.write();
    let ids = group.add(&keys);
    assert!(group.decode(&ids) == keys && group.search(&keys) == ids);
    assert!(group.slots.bytes() < 9 * keys.len(), "the keys take {} bytes", group.slots.bytes());
}

#[test]
fn remembered_ids_follow_joined_pieces_and_are_forgotten_once_they_are_free() {
    let table = words(TableSizes::TINY);
    let group = table.group();
    put(&table, 1, 0..20, 0);
    let keys =
        |keys: std::ops::Range<i64>| Chunk::new(vec![Vec::from_iter(keys.clone()).into()], keys.map(|_| 1).collect());
    let [low, high] = [keys(0..10), keys(10..20)];
    let ids = [&high, &low].map(|keys| group.ids_among(keys)).concat();
    assert_eq!(group.known_ids(&Chunk::concat(&[high.clone(), low.clone()])).as_deref(), Some(&ids[..]));
    assert_eq!(group.known_ids(&Chunk::concat(&[high.clone(), keys(0..1), keys(2..11)])), None);

    write(&table, 2, 0..10, 0, -1);
    put(&table, 3, 30..40, 0);
    assert_eq!((group.key_count(), group.known_ids(&low), group.known_ids(&high).is_some()), (20, None, true));
}

#[test]
fn the_usual_sizes_give_the_same_answers() {
    for seed in 1000..1004 {
        let mut scenario = Scenario::new(seed, TableSizes::USUAL).with_keys(20_000, 4000);
        (0..40).for_each(|_| scenario.step());
        scenario.check_that_all_is_freed();
    }
}

#[test]
fn other_threads_read_and_save_while_the_writer_goes_on() {
    for seed in 2000..2012 {
        let mut scenario = Scenario::new(seed, TableSizes::TINY);
        let published: Mutex<Vec<(TableSnapshot, Content)>> = Mutex::default();
        let is_done = AtomicBool::new(false);
        let traffic = scenario.traffic.clone();
        let read = |mut rng: Rng| {
            while !is_done.load(Relaxed) {
                let Some((snapshot, content)) = rng.choice(published.lock().iter()).cloned() else { continue };
                traffic.check(&mut rng, &snapshot, &content);
                if rng.bool() {
                    assert_eq!(content_of_runs(snapshot.format(), snapshot.image().runs()), content, "seed {seed}");
                }
            }
        };
        let mut write = || {
            let mut reader = scenario.table.reader(scenario.time.next());
            for _ in 0..150 {
                scenario.time = scenario.time.next();
                reader.advance_to(scenario.time);
                let mut published = published.lock();
                published.push((reader.before(scenario.time), scenario.content.clone()));
                published.retain(|_| scenario.rng.u8(..8) > 0);
                drop(published);
                (0..3).for_each(|_| scenario.write());
            }
        };
        std::thread::scope(|scope| {
            (0..2).for_each(|thread| _ = scope.spawn(move || read(Rng::with_seed(seed + thread))));
            let outcome = scope.spawn(&mut write).join();
            is_done.store(true, Relaxed);
            outcome.unwrap();
        });
    }
}

#[test]
fn nothing_is_logged_without_a_reader() {
    let table = words(TableSizes::USUAL);
    (1..50).for_each(|time| put(&table, time, 0..100, time));
    let _reader = table.reader(CommitTime(51));
    put(&table, 50, 0..100, 50);
    assert_eq!(table.0.store.read().log.head, 1);
}

#[test]
fn a_row_takes_room_for_its_earlier_times_only_while_it_has_any() {
    const KEYS: i64 = 10 << 12;
    let table = words(TableSizes::USUAL);
    let mut reader = table.reader(CommitTime(1));
    let bytes_per_key = || {
        let store = table.0.store.read();
        (store.slots.bytes() + store.log.bytes()) / KEYS as usize
    };
    put(&table, 1, 0..KEYS, 0);
    assert!(bytes_per_key() > 30);
    // The log is never empty from here on.
    for time in 2..6 {
        reader.advance_to(CommitTime(time as u64));
        put(&table, time, 0..10, time);
    }
    assert!(bytes_per_key() < 4, "a key takes {} bytes", bytes_per_key());
    assert_eq!(values(&reader.before(CommitTime(5))).iter().sum::<i64>(), 10 * 4);
}

#[test]
fn a_key_is_logged_once_for_each_time_and_found_in_few_steps() {
    let table = words(TableSizes::USUAL);
    let reader = table.reader(CommitTime(1));
    for (time, value) in (1..=5000).cartesian_product([-1, 0]) {
        put(&table, time, 7..8, time + value);
    }
    let store = table.0.store.read();
    assert_eq!(store.log.head, 5001);
    for from in 1..=5000 {
        let step = |&position: &u64| {
            let entry = store.log.header(position);
            [entry.jump, entry.previous].into_iter().find(|&older| older >= from)
        };
        assert!(std::iter::successors(Some(5000), step).count() <= 30);
    }
    drop(store);
    assert_eq!(values(&reader.before(CommitTime(1235))), [1234]);
}

#[test]
fn an_old_snapshot_keeps_at_most_a_row_for_each_key() {
    let table = words(TableSizes::USUAL);
    put(&table, 1, 0..5000, 0);
    let snapshot = table.reader(CommitTime(2)).before(CommitTime(2));
    let mut bytes = Vec::new();
    for tick in 1..=200 {
        // Half of the keys change, and others come and go.
        put(&table, 1000 * tick, 0..2500, tick);
        put(&table, 1000 * tick, 10_000 * tick..10_000 * tick + 2500, tick);
        write(&table, 1000 * tick, 10_000 * (tick - 1) + 1000..10_000 * (tick - 1) + 2500, 1.max(tick - 1), -1);
        write(&table, 1000 * tick, 10_000 * tick..10_000 * tick + 1000, tick, -1);
        bytes.push(table.bytes());
    }
    assert!(bytes[100..].iter().max() <= bytes[..50].iter().max(), "{bytes:?}");
    assert_eq!(values(&snapshot), [0; 5000]);
}

#[test]
fn images_write_in_proportion_to_the_changes_and_stay_about_twice_the_table() {
    const KEYS: usize = 20_000;
    let table = words(TableSizes { small_run_weight: 256, ..TableSizes::USUAL });
    put(&table, 1, 0..KEYS as i64, 0);
    let mut older = image(&table, 2).runs();
    for time in 2..200 {
        put(&table, time, time * 7919 % 19_000..time * 7919 % 19_000 + 500, time);
        let runs = image(&table, time + 1).runs();
        let new = runs.iter().filter(|run| !older.iter().any(|old| Arc::ptr_eq(old, run)));
        assert!(new.map(|run| run.len()).sum::<usize>() <= 2500, "at {time}");
        assert!(runs.iter().map(|run| run.len()).sum::<usize>() <= 3 * KEYS + 2500, "at {time}");
        older = runs;
    }
    assert!(older.iter().map(|run| run.len()).sum::<usize>() <= 2 * KEYS + 2500);
    let unchanged = image(&table, 300).runs();
    assert!(unchanged.iter().map(Arc::as_ptr).eq(older.iter().map(Arc::as_ptr)));
}

#[test]
fn small_images_do_not_pile_up_runs() {
    let table = words(TableSizes::USUAL);
    for time in 1..500 {
        put(&table, time, time..time + 1, 0);
        assert!(image(&table, time + 1).runs().len() <= 10);
    }
}

#[test]
fn saved_pages_leave_memory_and_can_be_read_again() {
    let table = words(TableSizes::TINY);
    put(&table, 1, 0..10_000, 5);
    let image = image(&table, 2);
    let [run] = &image.runs()[..] else { panic!("a first image is one run") };
    image.evict_saved();
    assert!(run.pages().iter().all(|page| page.is_in_memory()), "pages that have not been saved stay");

    let _file = save(run);
    let used_bytes = table.0.memory.used_bytes();
    image.evict_saved();
    let body_bytes: usize = run.pages().iter().map(|page| page.body_bytes()).sum();
    assert_eq!(table.0.memory.used_bytes(), used_bytes - body_bytes);
    assert_eq!(content_of_runs(&table.0.format, image.runs()).len(), 10_000);
}

#[test]
fn an_image_is_searched_on_disk_without_indexes() {
    let table = words(TableSizes { small_run_weight: 0, ..TableSizes::USUAL });
    let spread = |keys: std::ops::Range<i64>, step: i64, diff: i64| {
        let keys = Vec::from_iter(keys.map(|key| key * step));
        table
            .0
            .format
            .sort(&Chunk::new(vec![keys.clone().into(), vec![step; keys.len()].into()], vec![diff; keys.len()]))
    };
    for (time, step, diff) in [(1, 2, 1), (2, 7, 1), (3, 11, -1), (4, 33, 1)] {
        upsert(&table, CommitTime(time), &spread(0..20_000 / step, step, diff).rows, usize::MAX).unwrap();
        image(&table, time as i64 + 1).runs();
    }
    let image = image(&table, 5);
    let _files = Vec::from_iter(image.runs().iter().map(|run| save(run)));
    let keys = table.0.format.groups(spread(0..20_100, 1, 1));
    let saved = Snapshot::new(table.0.format.alike(), image.runs().into(), CommitTime(4));
    image.evict_saved();
    assert!(image.runs().len() > 2 && image.runs().iter().all(|run| run.spilled_bytes() > 0 && run.index_bytes() == 0));
    assert_eq!(saved.lookup(&keys).rows, table.entries(keys.rows.project([0]), None, usize::MAX).unwrap().old.rows);
}

#[test]
fn rows_that_have_expired_are_not_restored() {
    let expiry = Expiry { column: 1, retention: std::time::Duration::ZERO };
    let format = Arc::new(StateFormat::unique(&[Layout::Word; 2], &[0], &[]).expiring(Some(expiry)));
    let memory = MemoryBudget::unbounded();
    let table = KeyTable::new(&format, &KeyGroup::new(&format, &memory, TableSizes::TINY));
    put(&table, 1, 0..10, 10_000);
    put(&table, 1, 10..40, 30_000);
    image(&table, 2).runs();
    // A row that is deleted before it expires must stay deleted.
    write(&table, 2, 39..40, 30_000, -1);
    let restored = KeyTable::restore(
        &format,
        &KeyGroup::new(&format, &memory, TableSizes::TINY),
        CommitTime(20),
        &image(&table, 3).runs(),
    )
    .unwrap();
    assert_eq!(values(&restored.latest()), [30_000; 29]);
}

#[test]
fn keys_of_one_rank_are_told_apart() {
    // The ranks are forged, as a client could forge keys to have them. The hashes are poor, so that many buckets overflow.
    let locate = |ids: &[u32]| KeyAddresses {
        ranks: ids.iter().map(|&id| if id % 10 == 0 { i64::from(id) - 9000 } else { 42 }).collect(),
        hashes: ids.iter().map(|&id| Rng::with_seed((id / 20).into()).u64(..)).collect(),
    };
    let ids = Vec::from_iter(0..30_000);
    let keys = locate(&ids);
    let has = |index: &KeyIndex, id: u32| {
        let mut search = index.segments_of(&[keys.ranks[id as usize]])[0].search(keys.hashes[id as usize]);
        let mut steps = std::iter::repeat_with(|| search.step()).take_while(|step| !matches!(step, SearchStep::Absent));
        steps.any(|step| matches!(step, SearchStep::Candidate(found) if found == id))
    };
    let entries = Vec::from_iter(ids.iter().map(|&id| keys.entry(id as usize, id)));
    let mut index = KeyIndex::new(64);
    index.insert(&entries, &locate);
    assert!(ids.iter().all(|&id| has(&index, id)));
    index.remove(&entries[..29_990], &locate);
    assert!(ids.iter().all(|&id| has(&index, id) == (id >= 29_990)));
    assert!(index.bytes() < 4096, "{} bytes are left", index.bytes());
}

#[test]
fn a_table_tells_keys_of_one_rank_apart() {
    // A rank has 36 bits of the hash of a text, so among so many there are some pairs.
    let format = Arc::new(StateFormat::unique(&[Layout::Bytes, Layout::Word], &[0], &[]));
    let rows = (0..1_000_000).map(|key| ([Value::Bytes(format!("{key}").into()), Value::Word(key)], 1));
    let all = format.sort(&Chunk::from_rows(&format.layouts, rows));
    let ties =
        Vec::from_iter((1..all.ranks.len() as u32).filter(|&at| all.ranks[at as usize - 1] == all.ranks[at as usize]));
    assert!(!ties.is_empty());
    let [firsts, seconds] = [1, 0].map(|back| all.gather(&Vec::from_iter(ties.iter().map(|at| at - back))));
    let both = format.sort(&Chunk::concat(&[firsts.rows.clone(), seconds.rows.clone()]));

    let table = KeyTable::new(&format, &KeyGroup::new(&format, &MemoryBudget::unbounded(), TableSizes::TINY));
    let reader = table.reader(CommitTime(1));
    table.insert(CommitTime(1), &firsts);
    table.insert(CommitTime(2), &seconds);
    table.insert(CommitTime(3), &format.sort(&firsts.rows.negate()));
    for (before, expected) in [(2, &firsts), (3, &both), (4, &seconds)] {
        let snapshot = reader.before(CommitTime(before));
        assert_eq!(snapshot.find(&both.rows.project([0]), &[0, 1], usize::MAX).unwrap().rows, expected.rows);
        assert_eq!(values(&snapshot), expected.rows.column(1).words());
        let restored = KeyTable::restore(
            &format,
            &KeyGroup::new(&format, &table.0.memory, TableSizes::TINY),
            CommitTime(3),
            &snapshot.image().runs(),
        );
        assert_eq!(values(&restored.unwrap().latest()), expected.rows.column(1).words());
    }
}

#[test]
fn a_restore_reserves_for_the_rows_that_are_left_and_keeps_few_pages() {
    let table = words(TableSizes::USUAL);
    let mut random = Rng::with_seed(1);
    let rows = (0..100_000).map(|key| ([key, random.i64(..)].map(Value::Word), 1));
    table.insert(CommitTime(1), &table.0.format.sort(&Chunk::from_rows(&[Layout::Word; 2], rows)));
    let mut runs = image(&table, 2).runs();
    let bytes = runs[0].bytes();
    runs.extend([(); 2].map(|()| Arc::new(table.latest().copy(KeyRank::MIN..=KeyRank::MAX, usize::MAX, 0).0)));
    assert!((bytes / 2..bytes * 3 / 2).contains(&ImageReader::expected_bytes(&table.0.format, &runs, CommitTime(1))));

    let _files = Vec::from_iter(runs.iter().map(|run| save(run)));
    let pieces = ImageReader::new(&table.0.format, &runs, CommitTime(1), TableSizes::USUAL);
    assert_eq!(pieces.map(|piece| piece.rows.len()).sum::<usize>(), 100_000);
    assert!(runs.iter().all(|run| run.pages().iter().filter(|page| page.is_in_memory()).count() <= 1));
}

#[test]
fn keys_that_several_joins_ask_for_are_searched_once_for_each_version() {
    let table = words(TableSizes::TINY);
    let reader = table.reader(CommitTime(1));
    let keys = Chunk::new(vec![Vec::from_iter(0..100).into()], vec![1; 100]);
    let found = |before| reader.before(CommitTime(before)).find_shared(&keys, &[1], usize::MAX).unwrap().groups;
    put(&table, 1, 0..10, 0);
    assert_eq!([found(2), found(2), found(1)], [(0..10).collect(), (0..10).collect(), Vec::new()]);
    put(&table, 2, 10..30, 0);
    assert_eq!([found(2), found(3)], [(0..10).collect_vec(), (0..30).collect()]);
    assert_eq!(table.group().read().recent.lock().len(), 1);
}

#[test]
fn wide_rows_are_read_a_few_at_a_time() {
    let format = Arc::new(StateFormat::unique(&[Layout::Word, Layout::Bytes], &[0], &[]));
    let table = KeyTable::new(&format, &KeyGroup::new(&format, &MemoryBudget::unbounded(), TableSizes::USUAL));
    let rows = (0..100).map(|key| ([Value::Word(key), Value::Bytes(vec![key as u8; 25_600])], 1));
    let groups = format.groups(format.sort(&Chunk::from_rows(&format.layouts, rows)));
    upsert(&table, CommitTime(1), &groups.rows, 0).expect("no row is replaced");
    assert!(table.bytes() > 100 * 25_600);
    assert!(upsert(&table, CommitTime(2), &groups.rows, 1000).is_none());
    assert!(table.latest().lookup(&groups, 0..100, &[0], 1000).is_some());
    assert!(table.latest().lookup(&groups, 0..1, &[0, 1], 1).is_some());
    let (first, rest) = table.latest().read_ranks(0..=99, 1000, false);
    assert_eq!((first.rows.len(), rest), (11, Some(11..=99)), "a piece ends with the row that passes its weight");
}

/// A table of a key and a value.
fn words(sizes: TableSizes) -> KeyTable {
    let format = Arc::new(StateFormat::unique(&[Layout::Word; 2], &[0], &[]));
    KeyTable::new(&format, &KeyGroup::new(&format, &MemoryBudget::unbounded(), sizes))
}

/// Gives each key of `rows` its one row there, or deletes it, and returns the old rows.
fn upsert(table: &KeyTable, time: CommitTime, rows: &Chunk, max_weight: usize) -> Option<Chunk> {
    let entries = table.entries(rows.project(table.0.format.key.clone()), None, max_weight)?;
    let writes = rows.positions().zip(rows.diffs()).map(|(row, &diff)| KeyWrite { key: row, row, is_put: diff > 0 });
    table.write(time, &entries, &writes.collect_vec(), rows);
    Some(entries.old.rows)
}

fn put(table: &KeyTable, time: i64, keys: std::ops::Range<i64>, value: i64) {
    write(table, time, keys, value, 1);
}

fn write(table: &KeyTable, time: i64, keys: std::ops::Range<i64>, value: i64, diff: i64) {
    let len = keys.clone().count();
    let rows = Chunk::new(vec![Vec::from_iter(keys).into(), vec![value; len].into()], vec![diff; len]);
    table.insert(CommitTime(time as u64), &table.0.format.sort(&rows));
}

fn image(table: &KeyTable, before: i64) -> TableImage {
    table.reader(CommitTime(before as u64)).before(CommitTime(before as u64)).image()
}

/// Writes the pages of `run` to a file, as a checkpoint does.
fn save(run: &Run) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    let block = PageBlock::new(run.pages()).unwrap();
    std::fs::write(file.path(), &block.bodies).unwrap();
    let lease = Lease { file: PageFile::new(file.reopen().unwrap(), file.path().into()), start: 0 };
    block.headers.contents().refer_to(&Arc::new(lease));
    file
}

/// The second column of every row.
fn values(snapshot: &TableSnapshot) -> Vec<i64> {
    snapshot.scan_ranks(KeyRank::MIN..=KeyRank::MAX).flat_map(|rows| rows.column(1).words().to_vec()).collect()
}

#[test]
#[should_panic(expected = "a retraction names a row that the key table does not hold")]
fn a_retraction_of_another_row_under_a_key_is_refused() {
    let table = words(TableSizes::TINY);
    put(&table, 1, 0..10, 1);
    let other = Chunk::from_rows(&[Layout::Word; 2], [([Value::Word(3), Value::Word(2)], -1)]);
    table.insert(CommitTime(2), &table.0.format.sort(&other));
}

#[test]
#[should_panic(expected = "rows were taken for sorted that are not")]
fn rows_that_are_not_sorted_are_not_taken_for_sorted() {
    let rows = [2, 1].map(|value| ([Value::Word(3), Value::Word(value)], 1));
    words(TableSizes::TINY).0.format.as_sorted(Chunk::from_rows(&[Layout::Word; 2], rows));
}
