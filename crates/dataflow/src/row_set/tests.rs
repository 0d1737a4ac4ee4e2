//! Compares sets that spill under a tiny budget with the same rows consolidated in memory.

use deltaflow_model::containment::contain;
use deltaflow_model::{Layout, Value};
use tempfile::TempDir;

use super::*;
use crate::MemoryBudget;

const BUDGET_BYTES: usize = 1 << 20;
const LAYOUTS: [Layout; 3] = [Layout::Word, Layout::Bytes, Layout::Word];

fn tiny_store() -> (TempDir, RowStore) {
    let folder = TempDir::new().unwrap();
    let store = RowStore::new(&MemoryBudget::new(BUDGET_BYTES, folder.path().into()));
    (folder, store)
}

/// Rows with nulls, short and long strings, and diffs of either sign. A lower `spread` makes more of them equal.
fn random_rows(rng: &mut fastrand::Rng, spread: i64) -> Chunk {
    let rows = (0..rng.usize(..200)).map(|_| {
        let first = if rng.u8(..20) == 0 { Value::Null } else { Value::Word(rng.i64(..spread) % spread) };
        let text = "ab".repeat(rng.usize(..4).pow(3));
        ([first, Value::from(&*text), Value::Word(rng.i64(0..3))], [-1, 1, 2][rng.usize(..3)])
    });
    Chunk::from_rows(&LAYOUTS, rows)
}

fn values(rows: &Chunk) -> Vec<(Vec<Value>, Diff)> {
    (0..rows.len()).map(|row| (rows.row(row).map(|value| value.to_value()).collect(), rows.diffs()[row])).collect()
}

fn sorter_of(store: &RowStore, parts: &[Chunk], order: Vec<SortKey>) -> RowSorter {
    let mut sorter = RowSorter::new(store, &parts[0]).ordered_by(order);
    for part in parts {
        sorter.push(part.clone());
        assert!(store.resident_bytes() <= BUDGET_BYTES / 8);
    }
    sorter
}

#[test]
fn a_set_is_the_sum_of_its_rows_in_any_order_and_at_any_size() {
    let (_folder, store) = tiny_store();
    for (seed, (parts, spread)) in (0..).zip([(1, 2), (3, 1000), (40, 3), (40, 1000), (400, 20), (400, 100_000)]) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let parts = Vec::from_iter((0..parts).map(|_| random_rows(&mut rng, spread)));
        let expected = Chunk::concat(&parts).consolidate();

        let set = sorter_of(&store, &parts, Vec::new()).finish();
        assert_eq!(values(&set.to_chunk().sort(&[])), values(&expected.sort(&[])));
        assert_eq!((set.len(), set.checksum()), (expected.len(), expected.checksum()));
        let leading = Vec::from_iter(set.stream_leading(1).chain([Chunk::empty(&LAYOUTS[..1])]));
        assert_eq!(values(&Chunk::concat(&leading).sort(&[])), values(&expected.project([0]).consolidate().sort(&[])));

        let order = vec![SortKey { column: 1, descending: true, nulls_first: false }];
        let ordered = sorter_of(&store, &parts, order.clone()).finish_within(4);
        assert_eq!(values(&ordered.to_chunk()), values(&expected.sort(&order)));

        let pieces = sorter_of(&store, &parts, Vec::new()).into_pieces();
        assert_eq!(pieces.map(|rows| rows.checksum()).fold(0, u64::wrapping_add), expected.checksum());

        let mut difference = sorter_of(&store, &parts, Vec::new());
        difference.push_set(&set, true);
        assert!(difference.finish().is_empty());
    }
    assert_eq!(store.resident_bytes(), 0);
}

#[test]
fn a_set_fails_if_it_fits_neither_in_memory_nor_on_disk() {
    let store = RowStore::new(&MemoryBudget::new(BUDGET_BYTES, "/no/such/folder".into()));
    let mut rng = fastrand::Rng::with_seed(0);
    let mut sorter = RowSorter::new(&store, &Chunk::empty(&LAYOUTS));
    let reason = contain(|| (0..10_000).for_each(|_| sorter.push(random_rows(&mut rng, 1 << 60)))).unwrap_err();
    assert!(reason.contains("the disk has no room"), "{reason}");
    assert!(store.resident_bytes() <= BUDGET_BYTES / 2);
}
