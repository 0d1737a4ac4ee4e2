use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_model::{Layout, SortKey, Value};
use deltaflow_state::{StateImage, TableSizes};

use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;

const LAYOUTS: [Layout; 2] = [Layout::Word; 2];

fn chunk(rows: impl IntoIterator<Item = ([i64; 2], Diff)>) -> Chunk {
    Chunk::from_rows(&LAYOUTS, rows.into_iter().map(|(row, diff)| (row.map(Value::Word), diff)))
}

#[test]
fn each_group_has_its_latest_row_while_the_oldest_expire() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        // A small budget makes batches small, and a table of few rows turns into runs.
        let folder = tempfile::tempdir().unwrap();
        let small_memory = MemoryBudget::new([1 << 17, 1 << 30][random.usize(..2)], folder.path().into());
        let workspace = Workspace::new(&WorkingMemory::new(&small_memory), &Rc::default());
        let format = StateFormat::unique(&LAYOUTS, &[0], &[SortKey::ascending(1).reversed()]);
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
            let new = Vec::from_iter((0..count).map(|_| [random.i64(0..30), time + random.i64(-4..2)]));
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
