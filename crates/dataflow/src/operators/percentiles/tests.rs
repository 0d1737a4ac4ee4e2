//! Compares the operator with sorting each group, on streams whose values drift, stay or jump about.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use deltaflow_ir::PercentileRounding;
use deltaflow_model::work::{Work, WorkAccount};

use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;

const INPUT: [Layout; 2] = [Layout::Word; 2];

fn operator(percentiles: &[Percentile], budget_bytes: usize) -> PercentilesOperator {
    let memory = MemoryBudget::new(budget_bytes, "/no/such/folder".into());
    let formats = formats(&vec![Layout::Word; 3 + 2 * percentiles.len()], &INPUT).into_iter();
    let state = formats.map(|(role, format)| (role, Arrangement::new(format, &memory, CommitTime(0)))).collect();
    PercentilesOperator::new(percentiles, &state, Workspace::new(&WorkingMemory::new(&memory), &Rc::default()))
}

/// Adds some `rows`, and deletes the oldest until no more than `kept` are `held`.
fn slide(
    operator: &mut PercentilesOperator,
    time: u64,
    held: &mut VecDeque<[Value; 2]>,
    rows: &[[Value; 2]],
    kept: usize,
) {
    held.extend(rows.iter().cloned());
    let gone = held.drain(..held.len().saturating_sub(kept)).map(|row| (row, -1));
    let changes = Chunk::from_rows(&INPUT, gone.chain(rows.iter().map(|row| (row.clone(), 1))));
    operator.step(CommitTime(time), vec![vec![changes]]).for_each(drop);
}

#[test]
fn percentiles_of_a_stream_are_those_of_its_sorted_values() {
    for seed in 0..150 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let percentiles = [0.0, 0.5, 0.9].map(|it| Percentile::new(it, random.bool(), PercentileRounding::Discrete));
        let mut operator = operator(&percentiles, [2 << 20, usize::MAX][random.usize(..2)]);
        let spread = [5, 200, 100_000][random.usize(..3)];
        let drift = random.i64(-1..=1) * spread / 4;
        let mut held = VecDeque::new();
        for time in 1..60 {
            let rows = Vec::from_iter((0..[1, 8, 30, 300][random.usize(..4)]).map(|_| {
                let value = match random.u8(..60) {
                    0 => Value::Null,
                    1 => Value::Word([i64::MIN, i64::MAX][random.usize(..2)]),
                    _ => Value::Word(drift * time as i64 + random.i64(0..spread)),
                };
                [Value::Word(random.i64(..) & random.i64(0..4)), value]
            }));
            slide(&mut operator, time, &mut held, &rows, if random.u8(..20) == 0 { 2 } else { 1000 });

            let mut groups = BTreeMap::<&Value, Vec<&Value>>::new();
            held.iter().for_each(|[key, value]| {
                groups.entry(key).or_default().extend(Some(value).filter(|it| **it != Value::Null))
            });
            let expected = groups.into_iter().map(|(key, mut values)| {
                values.sort();
                let pick = |it: &Percentile| match values.len() {
                    0 => Value::Null,
                    count => values[it.position(count as Diff) as usize].clone(),
                };
                (Vec::from_iter([key.clone()].into_iter().chain(percentiles.iter().map(pick))), 1)
            });
            let found = operator.results.latest().scan().map(|rows| rows.project(0..4).checksum());
            let expected = Chunk::from_rows(&[Layout::Word; 4], expected).checksum();
            assert_eq!(found.fold(0, u64::wrapping_add), expected, "seed {seed} differs at time {time}");
        }
    }
}

#[test]
fn a_change_to_a_busy_group_seldom_searches_its_values_however_many_there_are() {
    const GROUPS: u64 = 50;
    const TICKS: u64 = 100;
    for ticks_held in [100, 1000] {
        let percentiles = [0.25, 0.5, 0.75].map(|it| Percentile::new(it, false, PercentileRounding::Discrete));
        let mut operator = operator(&percentiles, usize::MAX);
        let mut held = VecDeque::new();
        let account = WorkAccount::default();
        for time in 1..=ticks_held + TICKS {
            let _charged = (time > ticks_held).then(|| account.charge());
            let rows = Vec::from_iter((0..GROUPS).map(|group| [group, time].map(|it| Value::Word(it as i64))));
            slide(&mut operator, time, &mut held, &rows, (GROUPS * ticks_held) as usize);
        }
        // Each group's row of output is looked up once in each tick.
        let searches = account.counts()[Work::KeysProbed] - GROUPS * TICKS;
        assert!(searches < GROUPS * TICKS / 3, "{searches} searches with {ticks_held} values in each group");
    }
}
