//! Tests of self-expiring arrangements. A row is a key and an event time, and expires at that time.

use std::time::Duration;

use deltaflow_ir::Expiry;

use super::*;

const DATED: [Layout; 2] = [Layout::Word; 2];

fn expiring(is_unique: bool, memory: &Arc<MemoryBudget>) -> Arrangement {
    let format = StateFormat::multiset(&DATED, &[0]).expiring(Some(Expiry { column: 1, retention: Duration::ZERO }));
    Arrangement::new(
        if is_unique { StateFormat { kind: crate::StateKind::Unique, ..format } } else { format },
        memory,
        CommitTime(0),
    )
}

/// Changes, each given as a key, an expiry and a diff.
fn dated(changes: impl IntoIterator<Item = (i64, u64, Diff)>) -> Chunk {
    let change = |(key, expiry, diff): (i64, u64, Diff)| ([Value::Word(key), Value::Word(1000 * expiry as i64)], diff);
    Chunk::from_rows(&DATED, changes.into_iter().map(change))
}

fn scattered(serial: u64) -> i64 {
    serial.wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64
}

/// Checks a scan of `snapshot`, and lookups of the keys of `asked` with and without the expiry column.
fn assert_holds(snapshot: &Snapshot, expected: &Chunk, asked: &Chunk) {
    let format = snapshot.format();
    assert!(tally(snapshot.scan()) == tally([expected.clone()]));
    let keys = format.groups(format.sort(&Chunk::concat(&[expected.clone(), asked.clone()])));
    assert!(tally([snapshot.lookup(&keys).rows]) == tally([expected.clone()]));
    assert_eq!(snapshot.count(&keys).iter().sum::<Diff>(), expected.diffs().iter().sum::<Diff>());
}

/// Ticks are 10 ms apart, so most rows expire between two. One reader keeps up, and one lags by up to 40 ticks.
#[test]
fn every_reader_sees_a_row_until_the_tick_that_retracts_it() {
    let folder = tempfile::tempdir().unwrap();
    let small = MemoryBudget::new(300_000, folder.path().into());
    for (is_unique, memory) in [(false, &small), (true, &small), (false, &MemoryBudget::unbounded())] {
        let mut random = Rng::with_seed(3);
        let arrangement = expiring(is_unique, memory);
        let mut prompt = arrangement.reader(CommitTime(0));
        let mut lagging = arrangement.reader(CommitTime(0));
        let mut held = BTreeMap::<i64, u64>::new();
        let mut history = vec![dated([])];
        for tick in 1..240 {
            let now = CommitTime(10 * tick);
            let mut changes =
                Vec::from_iter(held.extract_if(.., |_, expiry| *expiry <= now.0).map(|it| (it.0, it.1, -1)));
            // Some ticks only expire rows. At the others, new rows replace old ones, or in a multiset retract them early.
            let keys = (0..random.choice([0, 0, 30, 600]).unwrap()).map(|_| scattered(random.u64(..8000)));
            for key in std::collections::BTreeSet::from_iter(keys) {
                let floor = held.get(&key).filter(|_| is_unique).map_or(now.0, |&old| old);
                let expiry = floor + random.u64(1..600);
                changes
                    .extend(held.insert(key, expiry).map(|old| (key, old, -1)).into_iter().chain([(key, expiry, 1)]));
            }
            arrangement.insert(now, &arrangement.format().sort(&dated(changes)));
            arrangement.complete_before(now.next());
            finish_background_work(&arrangement);
            history.push(dated(held.iter().map(|(&key, &expiry)| (key, expiry, 1))));

            let [before, after] = history.last_chunk().unwrap();
            assert_holds(&prompt.before(now), before, after);
            assert_holds(&prompt.before(now.next()), after, before);
            prompt.advance_to(now.next());
            if tick % 7 == 0 {
                lagging.detach();
            }
            if tick % 40 == 0 {
                for earlier in (tick - 39..tick).step_by(5) {
                    lagging.advance_to(CommitTime(10 * earlier));
                    assert_holds(&lagging.before(CommitTime(10 * earlier)), &history[earlier as usize - 1], after);
                }
                lagging.advance_to(now.next());
            }
        }
    }
}

#[test]
fn the_writer_sees_an_expiring_row_until_it_has_retracted_it() {
    let arrangement = expiring(true, &MemoryBudget::unbounded());
    let insert = |time, change| arrangement.insert(CommitTime(time), &arrangement.format().sort(&dated([change])));
    insert(1, (1, 5, 1));
    insert(1, (2, 5, 1));
    insert(10, (1, 5, -1));
    assert_holds(&arrangement.latest(), &dated([(2, 5, 1)]), &dated([(1, 5, 1)]));
    insert(10, (2, 5, -1));
    insert(20, (3, 50, 1));
    assert_holds(&arrangement.latest(), &dated([(3, 50, 1)]), &dated([(1, 5, 1), (2, 5, 1)]));
}

#[test]
fn a_step_between_ticks_hides_no_row_that_another_worker_has_yet_to_retract() {
    let gaps = TickGaps::default();
    let arrangement = expiring(false, &MemoryBudget::unbounded()).minding(&gaps);
    let reader = arrangement.reader(CommitTime(0));
    arrangement.apply(CommitTime(1), &dated([(1, 50, 1), (2, 50, 1), (3, 200, 1)]));
    gaps.note(CommitTime(2)..CommitTime(100));
    arrangement.apply(CommitTime(60), &dated([(1, 50, -1)]));
    arrangement.apply(CommitTime(100), &dated([(2, 50, -1)]));
    assert_holds(&reader.before(CommitTime(100)), &dated([(2, 50, 1), (3, 200, 1)]), &dated([(1, 50, 1)]));
    assert_holds(&reader.before(CommitTime(101)), &dated([(3, 200, 1)]), &dated([(2, 50, 1)]));
}

/// Keys come in no order. One row in a hundred is late, and in the second round one in a hundred is dated far ahead.
#[test]
fn old_runs_are_dropped_whole_and_no_stray_row_keeps_them_alive() {
    const KEPT_TICKS: u64 = 400;
    const ROWS_A_TICK: u64 = 500;
    for (ticks_ahead, has_late_rows) in [(0, false), (0, true), (10 * KEPT_TICKS, false), (10 * KEPT_TICKS, true)] {
        let folder = tempfile::tempdir().unwrap();
        let arrangement = expiring(false, &MemoryBudget::new(2 << 20, folder.path().into()));
        let step = |tick: u64, rows: u64| {
            let expiry = |row: u64| match row % 100 {
                0 if has_late_rows => tick + 3,
                1 => tick + KEPT_TICKS + ticks_ahead,
                _ => tick + KEPT_TICKS,
            };
            let rows = (0..rows).map(|row| (scattered(tick * ROWS_A_TICK + row), expiry(row), 1));
            arrangement.apply(CommitTime(tick), &dated(rows));
            arrangement.complete_before(CommitTime(tick + 1));
            finish_background_work(&arrangement);
        };
        (1..3 * KEPT_TICKS).for_each(|tick| step(tick, ROWS_A_TICK));
        let live_rows = (KEPT_TICKS * ROWS_A_TICK) as usize;
        let limit = if ticks_ahead == 0 { live_rows * 9 / 8 } else { live_rows * 8 / 5 };
        assert!(arrangement.size().rows < limit, "{} rows are stored for {live_rows}", arrangement.size().rows);

        // The pages of the older half stay as they are until they go. Only late rows get new ones.
        let pages = |snapshot: Snapshot| Vec::from_iter(snapshot.runs().iter().flat_map(|run| run.pages()).cloned());
        let earlier = pages(arrangement.latest());
        (3 * KEPT_TICKS..3 * KEPT_TICKS + 100).for_each(|tick| step(tick, ROWS_A_TICK));
        let later = pages(arrangement.latest());
        let is_old = |page: &&Arc<Page>| page.expiries.last.0 < 3 * KEPT_TICKS + KEPT_TICKS / 2;
        let is_new = |page: &&Arc<Page>| !earlier.iter().any(|it| Arc::ptr_eq(it, page));
        let late_keys = Vec::from_iter((0..(3 * KEPT_TICKS + 100) * ROWS_A_TICK).step_by(100).map(scattered));
        let mut written = later.iter().filter(is_old).filter(is_new).flat_map(|page| page.index().distinct_ranks());
        let old_keys = Vec::from_iter(earlier.iter().filter(is_old).flat_map(|page| page.index().distinct_ranks()));
        assert!(written.all(|key| has_late_rows && late_keys.contains(&key) && !old_keys.contains(&key)));

        step(20 * KEPT_TICKS, 0);
        assert_eq!(arrangement.size().rows, 0);
    }
}

#[test]
fn a_lone_run_is_rid_of_its_expired_rows_without_further_input() {
    let arrangement = expiring(false, &MemoryBudget::unbounded());
    arrangement.apply(CommitTime(1), &dated((0..100_000).map(|row| (scattered(row), 2 + row % 100, 1))));
    arrangement.apply(CommitTime(100), &dated([]));
    arrangement.complete_before(CommitTime(101));
    finish_background_work(&arrangement);
    finish_background_work(&arrangement);
    assert_eq!(arrangement.size().rows, 1000);
}

#[test]
fn rows_expire_although_their_merges_wait_for_room() {
    const TICKS: u64 = 200;
    const ROWS_A_TICK: u64 = 20_000;
    for (is_unique, budget_mib) in [(false, 2), (true, 2), (false, 128), (true, 128)] {
        let folder = tempfile::tempdir().unwrap();
        let memory = MemoryBudget::new(budget_mib << 20, folder.path().into());
        memory.pretend_resident(0);
        memory.pretend_disk_full(true);
        let arrangement = expiring(is_unique, &memory);
        let step = |tick: u64, rows: u64| {
            let rows = (0..rows).map(|row| (scattered(tick * ROWS_A_TICK + row), tick + 10 * TICKS, 1));
            arrangement.apply(CommitTime(tick), &dated(rows));
            arrangement.complete_before(CommitTime(tick + 1));
            arrangement.tidy();
        };
        (1..TICKS).for_each(|tick| step(tick, ROWS_A_TICK));
        (20 * TICKS..20 * TICKS + 3).for_each(|tick| step(tick, 0));
        assert_eq!(arrangement.size().rows, 0, "unique: {is_unique}, budget: {budget_mib} MiB");
    }
}
