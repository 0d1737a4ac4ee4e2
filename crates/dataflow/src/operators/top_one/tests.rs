use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use deltaflow_ir::Expiry;
use deltaflow_model::work::{Work, WorkAccount};
use deltaflow_model::{Layout, SortKey, Value};
use deltaflow_state::{StateImage, TableSizes};

use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;

const LAYOUTS: [Layout; 2] = [Layout::Word; 2];
const EXPIRY: Expiry = Expiry { column: 1, retention: Duration::from_millis(3) };

/// Rows of a group and a time in ms.
fn chunk(rows: impl IntoIterator<Item = ([i64; 2], Diff)>) -> Chunk {
    Chunk::from_rows(&LAYOUTS, rows.into_iter().map(|([group, ms], diff)| ([group, 1000 * ms].map(Value::Word), diff)))
}

fn latest_rows() -> StateFormat {
    StateFormat::unique(&LAYOUTS, &[0], &[SortKey::ascending(1).reversed()])
}

#[test]
fn losers_that_expire_take_no_probe() {
    let memory = MemoryBudget::unbounded();
    let format = latest_rows().expiring(Some(EXPIRY));
    let winners = Arrangement::key_table(format, &memory, CommitTime(0), StateImage::default(), TableSizes::USUAL);
    let workspace = Workspace::new(&WorkingMemory::new(&memory), &Rc::default());
    let mut operator = TopOneOperator::new(&winners, &Route::Stay, &workspace);
    let old = chunk((0..100).map(|group| ([group, 1], 1)));
    let new = chunk((1..100).map(|group| ([group, 2], 1)));
    operator.step(CommitTime(2), vec![vec![old.clone(), new]]).for_each(drop);
    let account = WorkAccount::default();
    let charged = account.charge();
    let output = Vec::from_iter(operator.step(CommitTime(4), vec![vec![old.negate()]]).filter(|rows| !rows.is_empty()));
    drop(charged);
    assert_eq!(output, [chunk([([0, 1], -1)])]);
    assert_eq!([Work::KeysProbed, Work::RowsWritten].map(|work| account.counts()[work]), [0, 1]);
}

#[test]
fn each_group_has_its_latest_row_while_the_oldest_expire() {
    for seed in 0..400 {
        let mut random = fastrand::Rng::with_seed(seed);
        // A small budget makes batches small, and a table of few rows turns into runs.
        let folder = tempfile::tempdir().unwrap();
        let small_memory = MemoryBudget::new([1 << 17, 1 << 30][random.usize(..2)], folder.path().into());
        let workspace = Workspace::new(&WorkingMemory::new(&small_memory), &Rc::default());
        let format = latest_rows().expiring(Some(EXPIRY).filter(|_| seed % 4 > 0));
        let sizes = TableSizes::TINY.up_to(random.usize(..40));
        let memory = MemoryBudget::unbounded();
        let winners = Arrangement::key_table(format, &memory, CommitTime(0), StateImage::default(), sizes);
        let route = if random.bool() { Route::Stay } else { Route::Hash(vec![0]) };
        let mut operator = TopOneOperator::new(&winners, &route, &workspace);

        let mut rows: Vec<[i64; 2]> = Vec::new();
        let mut output = vec![chunk([])];
        for time in 1..20 {
            // Rows repeat, and some expire at the time at which they come.
            let count = [0, 5, 100][random.usize(..3)];
            let earliest = [-4, -2][random.usize(..2)];
            let new = Vec::from_iter((0..count).map(|_| [random.i64(0..30), time + random.i64(earliest..2)]));
            rows.extend(&new);
            let expired = rows.extract_if(.., |row| row[1] < time - 2).map(|row| (row, -1));
            let mut changes = Vec::from_iter(new.into_iter().map(|row| (row, 1)).chain(expired));
            random.shuffle(&mut changes);
            let parts = chunk(changes).pieces(70).map(operator.preparation()).chain([chunk([])]).collect();
            output.extend(operator.step(CommitTime(time as u64), vec![parts]).filter(|piece| !piece.is_empty()));

            rows.sort_unstable();
            let latest = BTreeMap::from_iter(rows.iter().map(|&row| (row[0], row)));
            let missing = chunk(latest.into_values().map(|row| (row, -1)));
            let difference = Chunk::concat(&[Chunk::concat(&output), missing]).consolidate();
            assert!(difference.is_empty(), "seed {seed} differs at {time}");
        }
    }
}
