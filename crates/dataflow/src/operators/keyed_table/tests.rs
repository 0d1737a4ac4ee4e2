use std::collections::BTreeMap;
use std::time::Duration;

use deltaflow_model::{Diff, Field, Layout, TableId, Type, Value};
use deltaflow_state::{StateImage, TableSizes};

use super::*;
use crate::MemoryBudget;

/// Rows of a key and an event time in ms, which is also when they expire.
fn chunk(rows: impl IntoIterator<Item = ((i64, i64), Diff)>) -> Chunk {
    let rows = rows.into_iter().map(|((key, ms), diff)| ([key, 1000 * (ms - 1)].map(Value::Word), diff));
    Chunk::from_rows(&[Layout::Word; 2], rows)
}

fn start(now: CommitTime, old: &ByRole<Arrangement>, sizes: TableSizes) -> (KeyedTableOperator, ByRole<Arrangement>) {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: false };
    let fields = vec![field("key", Type::Int8), field("at", Type::TimestampTz)];
    let table = model::Table {
        key: vec![0],
        event_time: Some(1),
        retention: Some(Duration::from_millis(1)),
        ..model::Table::new(TableId(1), "t", fields)
    };
    let memory = MemoryBudget::unbounded();
    let restore = |(role, format)| {
        let image = old.get(&role).map_or_else(StateImage::default, |old| old.image_at(now)());
        match role {
            StateRole::Output => (role, Arrangement::key_table(format, &memory, now, image, sizes)),
            _ => (role, Arrangement::restore(format, &memory, now, image)),
        }
    };
    let state = crate::operators::table::formats(&table).into_iter().map(restore).collect();
    (KeyedTableOperator::new(&table, &state, now), state)
}

#[test]
fn rows_expire_on_time_in_either_form_and_across_restarts() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let sizes = |random: &mut fastrand::Rng| TableSizes::TINY.up_to(random.usize(..600));
        let (mut operator, mut state) = start(CommitTime(9), &ByRole::new(), sizes(&mut random));
        let mut rows = BTreeMap::new();
        let mut output = chunk([]);
        for now in (1..25).map(|tick| 10 * tick) {
            // An upsert may move a row's time either way.
            let count = [0, 5, 300][random.usize(..3)];
            let change =
                |_| ((random.i64(0..500), now + random.i64(-5..100)), if random.u8(..8) == 0 { -1 } else { 1 });
            let sent = Vec::from_iter((0..count).map(change));
            for &((key, ms), diff) in &sent {
                _ = if diff > 0 { rows.insert(key, ms) } else { rows.remove(&key) };
            }
            rows.retain(|_, ms| *ms > now);
            let time = CommitTime(now as u64);
            let pieces = operator.step(time, vec![vec![chunk(sent)]]).filter(|piece| !piece.is_empty());
            output = Chunk::concat(&Vec::from_iter(pieces.chain([output]))).consolidate();
            let missing = chunk(rows.clone().into_iter().map(|row| (row, -1)));
            assert!(Chunk::concat(&[output.clone(), missing]).consolidate().is_empty(), "seed {seed} at {now}");
            if random.u8(..6) == 0 {
                (operator, state) = start(time, &state, sizes(&mut random));
            }
        }
    }
}

#[test]
fn a_key_table_has_no_schedule_and_tells_the_clock_when_its_rows_expire() {
    let (mut operator, state) = start(CommitTime(1), &ByRole::new(), TableSizes::USUAL);
    let rows = chunk((0..20_000).map(|key| ((key, 1000 + key * 7919 % 20_000), 1)));
    operator.step(CommitTime(2), vec![vec![rows]]).for_each(drop);
    assert_eq!(state[&StateRole::Schedule].size().rows, 0);
    let end = |last, rows| state[&StateRole::Output].expiry_after(&(CommitTime(5000)..CommitTime(last)), rows);
    assert_eq!([end(30_000, 10), end(5010, 10)], [Some(CommitTime(5009)), None]);
    assert!(end(30_000, 2000).is_some_and(|time| (6000..9000).contains(&time.0)));
}
