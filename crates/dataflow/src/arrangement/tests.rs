use std::collections::BTreeMap;

use deltaflow_model::{Diff, Layout, SortKey, Value, ValueRef};
use fastrand::Rng;

use super::*;

const LAYOUTS: [Layout; 3] = [Layout::Bytes, Layout::Word, Layout::Word];

type Rows = BTreeMap<Vec<Value>, Diff>;

fn tally(pieces: impl IntoIterator<Item = Chunk>) -> Rows {
    let mut rows = Rows::new();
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
    assert_eq!(agree_with_a_plain_map(&Memory::unbounded()).disk_bytes, 0);
}

#[test]
fn state_beyond_the_budget_is_read_from_disk() {
    let folder = tempfile::tempdir().unwrap();
    let memory = Memory::new(500_000, folder.path().into());
    let size = agree_with_a_plain_map(&memory);
    assert!(size.disk_bytes > 500_000 && size.memory_bytes < 500_000, "{size:?}");
    assert_eq!(memory.used_bytes(), 0);
}

#[test]
fn state_stays_in_memory_if_the_disk_will_not_have_it() {
    assert_eq!(agree_with_a_plain_map(&Memory::new(500_000, "/no/such/folder".into())).disk_bytes, 0);
}

fn agree_with_a_plain_map(memory: &Arc<Memory>) -> Size {
    let mut random = Rng::with_seed(1);
    let format = Format::new(&LAYOUTS, &[0], &[SortKey { column: 1, descending: true, nulls_first: true }]);
    let (arrangement, mut expected) = (Arrangement::new(format, memory, CommitTime(0), Vec::new()), Rows::new());
    for time in (1..60).map(|tick| CommitTime(tick * 50)) {
        let mut changes: Vec<_> = (0..random.i64(0..4000)).map(|_| (random_row(&mut random), 1)).collect();
        changes.extend(expected.iter().filter(|_| random.u32(..200) < 1).map(|(row, _)| (row.clone(), -1)));
        changes.iter().for_each(|(row, diff)| *expected.entry(row.clone()).or_default() += diff);
        expected.retain(|_, copies| *copies != 0);
        arrangement.apply(time, &Chunk::from_rows(&LAYOUTS, changes));

        if time.0 % 500 == 0 {
            let (snapshot, format) = (arrangement.latest(), arrangement.format());
            assert_eq!(tally(snapshot.scan()), expected);

            let probes: Rows = (0..300).map(|_| (random_row(&mut random), 1)).collect();
            let keys: Vec<_> = probes.keys().map(|row| row[0].clone()).collect();
            let mut wanted = expected.clone();
            wanted.retain(|row, _| keys.contains(&row[0]));
            let probes = format.groups(format.sort(&Chunk::from_rows(&LAYOUTS, probes)));
            assert_eq!(tally([snapshot.lookup(&probes).rows]), wanted);
            assert_eq!(tally(snapshot.lookup_in_pieces(Rc::new(probes)).map(|found| found.rows)), wanted);
        }
    }
    arrangement.size()
}

#[test]
fn unique_keys_that_share_a_rank_are_told_apart() {
    let format = Format::new(&[Layout::Word; 2], &[0], &[]).unique();
    let rows = |keys: &[i64], value, diff| {
        Chunk::new(vec![keys.to_vec().into(), vec![value; keys.len()].into()], vec![diff; keys.len()])
    };
    let sorted = format.sort(&rows(&(0..300_000).collect::<Vec<_>>(), 0, 1));
    let twin = sorted.ranks.windows(2).position(|pair| pair[0] == pair[1]).expect("some of so many ranks collide");
    let [first, second] = [twin, twin + 1].map(|row| sorted.rows.column(0).words()[row]);

    let arrangement = Arrangement::new(format, &Memory::unbounded(), CommitTime(0), Vec::new());
    arrangement.insert(CommitTime(1), &sorted);
    arrangement.apply(CommitTime(2), &Chunk::concat(&[rows(&[first], 0, -1), rows(&[first], 7, 1)]));
    let format = arrangement.format();
    let found = arrangement.latest().lookup(&format.groups(format.sort(&rows(&[first, second], 0, 1))));
    assert_eq!(found.rows, Chunk::concat(&[rows(&[first], 7, 1), rows(&[second], 0, 1)]));
}

#[test]
fn rows_that_cancel_are_merged_away_without_further_input() {
    let arrangement =
        Arrangement::new(Format::new(&[Layout::Word], &[0], &[]), &Memory::unbounded(), CommitTime(0), vec![]);
    let rows = |keys: std::ops::Range<i64>| {
        Chunk::new(vec![keys.clone().collect::<Vec<_>>().into()], keys.map(|_| 1).collect())
    };
    arrangement.apply(CommitTime(1), &rows(0..300_000));
    arrangement.apply(CommitTime(2), &rows(0..200_000).negate());
    while arrangement.tidy() {}
    assert_eq!(arrangement.size().rows, 100_000);
}

#[test]
fn a_reader_sees_its_own_time_until_it_lets_the_runs_merge() {
    let arrangement =
        Arrangement::new(Format::new(&[Layout::Word], &[0], &[]), &Memory::unbounded(), CommitTime(0), Vec::new());
    let mut reader = arrangement.reader(CommitTime(0));
    let replace = |tick: i64| {
        let rows = Chunk::new(vec![vec![tick, tick - 1].into()], vec![1, -i64::from(tick > 1)]);
        arrangement.apply(CommitTime(tick as u64), &rows);
    };
    (1..=100).for_each(replace);
    assert_eq!(tally(reader.before(CommitTime(8)).scan()), Rows::from([(vec![7.into()], 1)]));
    assert_eq!(arrangement.size().rows, 199);

    reader.advance_to(CommitTime::END);
    assert!(arrangement.size().rows < 20, "{} updates are left of one row", arrangement.size().rows);
}
