use std::collections::BTreeMap;

use deltaflow_model::{Diff, Layout, SortKey, Value, ValueRef};
use rand::prelude::*;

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
fn random_row(random: &mut impl Rng) -> Vec<Value> {
    let key =
        if random.random() { "hot".to_owned() } else { format!("a rather long key {}", random.random_range(0..5000)) };
    let maybe = if random.random_ratio(1, 10) { Value::Null } else { random.random_range(0..50).into() };
    vec![key.as_str().into(), maybe, random.random_range(-100_000..100_000).into()]
}

#[test]
fn every_way_of_reading_agrees_with_a_plain_map_through_merges() {
    let mut random = SmallRng::seed_from_u64(1);
    let format = Format::new(&LAYOUTS, &[0], &[SortKey { column: 1, descending: true, nulls_first: true }]);
    let (arrangement, mut expected) = (Arrangement::new(format, CommitTime(0), Vec::new()), Rows::new());
    for time in (1..60).map(|tick| CommitTime(tick * 50)) {
        let mut changes: Vec<_> = (0..random.random_range(0..4000)).map(|_| (random_row(&mut random), 1)).collect();
        changes.extend(expected.iter().filter(|_| random.random_ratio(1, 200)).map(|(row, _)| (row.clone(), -1)));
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
}

#[test]
fn a_reader_sees_its_own_time_until_it_lets_the_runs_merge() {
    let arrangement = Arrangement::new(Format::new(&[Layout::Word], &[0], &[]), CommitTime(0), Vec::new());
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
