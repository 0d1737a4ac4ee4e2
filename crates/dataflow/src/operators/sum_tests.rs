use std::collections::BTreeMap;

use deltaflow_model::Value;
use deltaflow_model::work::{Work, WorkAccount};
use deltaflow_state::Snapshot;

use super::*;
use crate::MemoryBudget;

/// Two keys, and then an amount that is summed twice: as a word, and as a numeric.
const INPUT: [Layout; 4] = [Layout::Bytes, Layout::Word, Layout::Word, Layout::Word];
const OUTPUT: [Layout; 5] = [Layout::Bytes, Layout::Word, Layout::Word, Layout::Word, Layout::Bytes];

fn key(group: i64) -> [Value; 2] {
    let text = ["", "short", "a key that is too long to be inline"].get(group as usize % 4);
    [text.map_or(Value::Null, |&text| text.into()), if group / 4 == 1 { Value::Null } else { Value::Word(group / 4) }]
}

fn input(changes: impl IntoIterator<Item = ([i64; 2], Diff)>) -> Chunk {
    let row = |[group, amount]: [i64; 2]| [key(group), [amount.into(), amount.into()]].concat();
    Chunk::from_rows(&INPUT, changes.into_iter().map(|(change, diff)| (row(change), diff)))
}

fn expected(rows: &[[i64; 2]]) -> Chunk {
    let mut groups = BTreeMap::<i64, Vec<i64>>::new();
    rows.iter().for_each(|&[group, amount]| groups.entry(group).or_default().push(amount));
    let row = |(group, amounts): (i64, Vec<i64>)| {
        let sum: i64 = amounts.iter().sum();
        let numeric = deltaflow_scalar::sum_integers(&[sum], &[1], &[0], 1).get(0).to_value();
        ([&key(group)[..], &[Value::Word(amounts.len() as i64), sum.into(), numeric]].concat(), 1)
    };
    Chunk::from_rows(&OUTPUT, groups.into_iter().map(row)).sort(&[])
}

fn total(pieces: impl Iterator<Item = Chunk>) -> Chunk {
    Chunk::concat(&Vec::from_iter([Chunk::empty(&OUTPUT)].into_iter().chain(pieces))).consolidate().sort(&[])
}

#[test]
fn output_images_and_readers_agree_with_adding_up_all_the_rows_whatever_the_size_of_the_cache() {
    for seed in 0..150 {
        let mut random = fastrand::Rng::with_seed(seed);
        let memory = MemoryBudget::new([1 << 20, 8 << 20, 1 << 30][random.usize(..3)], "/no/such/folder".into());
        let mut sum = SumOperator(Arrangement::new(format(&OUTPUT, 2), &memory, CommitTime(0)));
        let prepare = sum.preparation();
        let groups = [3, 60, 2000][random.usize(..3)];
        let mut rows = Vec::new();
        let mut output = Chunk::empty(&OUTPUT);
        let mut images = Vec::new();
        let mut readers = Vec::new();
        for time in (1..40).map(CommitTime) {
            let added = Vec::from_iter((0..random.usize(..90)).map(|_| [random.i64(0..groups), random.i64(-3..4)]));
            rows.extend(&added);
            let odds = [5, 30, 100][random.usize(..3)];
            let gone = rows.extract_if(.., |_| random.u8(..100) < odds).map(|row| (row, -1));
            let mut changes = Vec::from_iter(added.into_iter().map(|row| (row, 1)).chain(gone));
            random.shuffle(&mut changes);
            let parts = input(changes).pieces(random.usize(20..200));
            output = total(parts.flat_map(|part| sum.step(time, vec![vec![prepare(part)]])).chain([output]));
            assert_eq!(output, expected(&rows), "seed {seed} differs at {time}");

            match random.u8(..12) {
                0..3 => images.push((time, sum.0.image_at(time), output.clone())),
                3 => readers.push((time, sum.0.reader(time), output.clone())),
                4 => sum.0.tidy(),
                5 if random.bool() => {
                    sum = SumOperator(Arrangement::restore(format(&OUTPUT, 2), &memory, time, sum.0.image_at(time)()));
                }
                _ => {}
            }
            for (time, take, rows) in images.extract_if(.., |_| random.bool()) {
                assert_eq!(
                    total(Snapshot::new(format(&OUTPUT, 2), take(), time).scan()),
                    rows,
                    "seed {seed} at {time}"
                );
            }
            for (time, reader, rows) in readers.extract_if(.., |_| random.bool()) {
                assert_eq!(total(reader.before(time.next()).scan()), rows, "seed {seed} read at {time}");
            }
        }
    }
}

#[test]
fn a_worker_sorts_and_writes_nothing_for_an_image() {
    let mut sum = SumOperator(Arrangement::new(format(&OUTPUT, 2), &MemoryBudget::unbounded(), CommitTime(0)));
    let rows = Vec::from_iter((0..5000).map(|group| [group, 1]));
    let partial_sums = sum.preparation()(input(rows.iter().map(|&row| (row, 1))));
    let account = WorkAccount::default();
    let charged = account.charge();
    let take = sum.0.image_at(CommitTime(1));
    (1..=2).for_each(|time| sum.step(CommitTime(time), vec![vec![partial_sums.clone()]]).for_each(drop));
    let image = take();
    sum.0.tidy();
    drop(charged);
    assert_eq!([Work::RowsSorted, Work::RowsWritten].map(|work| account.counts()[work]), [0, 0]);
    assert_eq!(total(Snapshot::new(format(&OUTPUT, 2), image, CommitTime(1)).scan()), expected(&rows));
}
