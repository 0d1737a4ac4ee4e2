//! Holds a key table to the answers of runs that are given the same changes.

use deltaflow_ir::{Probe, ProbeBound, ProbeLimit};

use super::*;
use crate::{HeldRows, KeyRevision};

const WORDS: [Layout; 2] = [Layout::Word; 2];

fn format() -> StateFormat {
    StateFormat::unique(&WORDS, &[0], &[])
}

fn key_table(time: CommitTime, image: StateImage) -> Arrangement {
    Arrangement::key_table(format(), &MemoryBudget::unbounded(), time, image, TableSizes::TINY)
}

fn runs(time: CommitTime, image: StateImage) -> Arrangement {
    Arrangement::restore(format(), &MemoryBudget::unbounded(), time, image)
}

fn random_key(random: &mut Rng) -> i64 {
    if random.u32(..20) == 0 { [i64::MIN, i64::MAX][random.usize(..2)] } else { random.i64(-200..200) }
}

/// Upserts and deletes of distinct keys.
fn random_upserts(random: &mut Rng) -> Groups {
    let keys = BTreeMap::from_iter((0..60).map(|_| (random_key(random), random.i64(0..4))));
    let rows =
        keys.into_iter().map(|(key, value)| (vec![Value::Word(key), value.into()], if value == 0 { -1 } else { 1 }));
    format().groups(format().sort(&Chunk::from_rows(&WORDS, rows)))
}

/// Upserts into the `table` in place, and makes the same changes to the `runs`.
fn upsert(table: &Arrangement, runs: &Arrangement, time: CommitTime, upserts: &Groups) -> Sorted {
    let old = runs.latest().lookup(upserts).rows.negate();
    let expected = runs.apply(time, &Chunk::concat(&[old, upserts.rows.filter(|row| upserts.rows.diffs()[row] > 0)]));
    let rows = &upserts.rows;
    let choose = |held: &HeldRows| {
        let revision = |key: usize| match held.places[key] {
            _ if rows.diffs()[key] < 0 => KeyRevision::Delete,
            Some(old) if held.rows.row(old as usize).eq(rows.row(key)) => KeyRevision::Keep,
            _ => KeyRevision::Take(key as u32),
        };
        (0..rows.len()).map(revision).collect()
    };
    let changes = table.revise(time, rows, &Vec::from_iter(rows.positions()), usize::MAX, choose).unwrap();
    assert_eq!(changes.len(), expected.len());
    let changes = format().sort(&changes);
    assert_eq!(changes.rows, expected);
    changes
}

#[test]
fn readers_of_every_time_carry_on_when_a_table_turns_into_runs() {
    for seed in 0..40 {
        let mut random = Rng::with_seed(seed);
        let memory = MemoryBudget::unbounded();
        let sizes = TableSizes::TINY.up_to(random.usize(1..250));
        let table = Arrangement::key_table(format(), &memory, CommitTime(0), StateImage::default(), sizes);
        let runs = runs(CommitTime(0), StateImage::default());
        let history = runs.reader(CommitTime(0));
        let mut readers = Vec::new();
        let mut images = Vec::new();
        for time in 1..30 {
            readers.push((table.reader(CommitTime(time - 1)), time));
            // A time comes in several parts, so the table may give way in the middle of one.
            for _ in 0..random.usize(0..3) {
                upsert(&table, &runs, CommitTime(time), &random_upserts(&mut random));
                _ = random.bool() && table.help_to_merge();
            }
            for (reader, since) in &mut readers {
                let before = CommitTime(random.u64(*since..=time + 1));
                assert_eq!(tally(reader.before(before).scan()), tally(history.before(before).scan()), "seed {seed}");
                match random.u8(..8) {
                    0 => *since = before.0,
                    1 => reader.detach(),
                    2 => images.push((reader.before(before).into_image(), before)),
                    _ => {}
                }
                reader.advance_to(CommitTime(*since));
            }
        }
        assert_eq!(table.size().key_table_bytes, 0, "seed {seed}");
        for (image, before) in images {
            let saved = Snapshot::new(format(), image, CommitTime(before.0 - 1));
            assert_eq!(tally(saved.scan()), tally(history.before(before).scan()), "seed {seed}");
        }
    }
}

#[test]
fn a_large_table_gives_its_memory_back_and_a_small_one_stays() {
    const BUDGET_BYTES: usize = 64 << 20;
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(BUDGET_BYTES, folder.path().into());
    let restore = |time, image| Arrangement::key_table(format(), &memory, time, image, TableSizes::USUAL);
    let [large, lagged, small] = [(); 3].map(|()| restore(CommitTime(0), StateImage::default()));
    let mut lagging = lagged.reader(CommitTime(0));
    let rows = |keys: std::ops::Range<i64>, value, diff| {
        Chunk::from_rows(&WORDS, keys.map(|key| ([Value::Word(key), Value::Word(value)], diff)))
    };
    for tick in 1..=200 {
        let time = CommitTime(tick as u64);
        large.apply(time, &rows(1000 * tick..1000 * (tick + 1), tick, 1));
        for (table, keys) in [(&lagged, 0..1000), (&small, 0..10)] {
            let old = rows(keys.clone(), tick - 1, if tick > 1 { -1 } else { 0 });
            table.apply(time, &Chunk::concat(&[old, rows(keys, tick, 1)]));
        }
        assert!(memory.key_tables.bytes() < BUDGET_BYTES / 24, "at {tick}");
    }
    assert_eq!([&large, &lagged, &small].map(|table| table.size().key_table_bytes > 0), [false, false, true]);
    assert_eq!(tally(lagging.before(CommitTime(3)).scan()), tally([rows(0..1000, 2, 1)]));
    lagging.advance_to(CommitTime(201));
    assert_eq!(memory.key_tables.bytes(), small.size().bytes);

    let restored = restore(CommitTime(200), large.reader(CommitTime(200)).before(CommitTime(201)).into_image());
    assert_eq!((restored.size().key_table_bytes, tally(restored.latest().scan()).len()), (0, 200_000));
}

#[test]
fn each_path_goes_on_from_the_image_of_the_other() {
    let mut random = Rng::with_seed(1);
    let mut paths = [key_table, runs].map(|restore| restore(CommitTime(0), StateImage::default()));
    for time in (1..100).map(CommitTime) {
        upsert(&paths[0], &paths[1], time, &random_upserts(&mut random));
        let [of_table, of_runs] = paths.each_ref().map(|path| path.reader(time).before(time.next()).into_image());
        let expected = tally(paths[1].latest().scan());
        assert_eq!(tally(Snapshot::new(format(), of_table.clone(), time).scan()), expected);
        if random.u32(..10) == 0 {
            paths = [key_table(time, of_runs), runs(time, of_table)];
            assert_eq!(tally(paths[0].latest().scan()), expected);
        }
    }
}

#[test]
fn a_join_finds_only_the_rows_that_stay() {
    let mut random = Rng::with_seed(2);
    let paths = [key_table, runs].map(|restore| restore(CommitTime(0), StateImage::default()));
    let readers = paths.each_ref().map(|path| path.reader(CommitTime(0)));
    for time in (1..30).map(CommitTime) {
        let changes = upsert(&paths[0], &paths[1], time, &random_upserts(&mut random));
        let departed = changes
            .gather(&Vec::from_iter(changes.rows.positions().filter(|&row| changes.rows.diffs()[row as usize] < 0)));
        let keys = Rc::new(random_upserts(&mut random));
        let [of_table, of_runs] = readers.each_ref().map(|reader| {
            let before = reader.before(time);
            let departures =
                Arrangement::new(before.format_of_retractions(), &MemoryBudget::unbounded(), CommitTime(0));
            departures.insert(CommitTime(1), &departed);
            let counts = before.count(&keys);
            let staying = before.followed_by(departures.latest());
            let matched = staying.match_each(&keys.rows, &[0], &[0, 1]).map(|found| tally([found.rows]));
            let found = tally(staying.lookup_in_pieces(Rc::clone(&keys), [0, 1].into()).map(|found| found.rows));
            assert_eq!(matched.as_ref(), std::ptr::eq(reader, &readers[0]).then_some(&found));
            (counts, found)
        });
        assert_eq!(of_table, of_runs);
    }
}

#[test]
fn a_range_of_keys_is_probed_as_it_was_at_an_earlier_time() {
    let mut random = Rng::with_seed(3);
    let paths = [key_table, runs].map(|restore| restore(CommitTime(0), StateImage::default()));
    let readers = paths.each_ref().map(|path| path.reader(CommitTime(0)));
    (1..20).for_each(|time| drop(upsert(&paths[0], &paths[1], CommitTime(time), &random_upserts(&mut random))));
    for _ in 0..500 {
        let [start, end] = [(); 2].map(|()| {
            let value = if random.u32(..20) == 0 { Value::Null } else { random_key(&mut random).into() };
            Some(ProbeBound { values: vec![value], is_inclusive: random.bool() }).filter(|_| random.u32(..4) > 0)
        });
        let whole = Probe { prefixes: Chunk::new(Vec::new(), vec![1]), start, end, limit: None, placed_by: None };
        let time = CommitTime(random.u64(1..=20));
        let [table, runs] = readers.each_ref().map(|reader| reader.before(time));
        let expected = tally(runs.probe(&whole, usize::MAX));
        assert_eq!(tally(table.probe(&whole, expected.len())), expected);
        assert!(expected.is_empty() || table.probe(&whole, expected.len() - 1).is_none());

        let limit = ProbeLimit { rows: random.usize(1..10), is_backwards: random.bool() };
        let found = tally(table.probe(&Probe { limit: Some(limit), ..whole }, 100));
        let passed_over = if limit.is_backwards { expected.len() - found.len() } else { 0 };
        assert!(found.len() >= limit.rows.min(expected.len()));
        assert!(found.iter().eq(expected.iter().skip(passed_over).take(found.len())));
    }
}
