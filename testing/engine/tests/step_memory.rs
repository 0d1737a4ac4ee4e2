//! The memory that a step takes is bounded, however much a small input makes it read or produce.
//!
//! Each test involves several times [`MAX_GROWTH_BYTES`] of rows. The allocator is shared by the whole process, so the
//! tests take turns.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use deltaflow_dataflow::{BufferPool, MemoryBudget, RowSorter, RowStore};
use deltaflow_model::{self as model, Chunk, CommitTime, Layout as ValueLayout, Op, Packed, Value};
use deltaflow_tests::rig::{Batch, Rig, Size};
use itertools::Itertools;

const BUDGET_BYTES: usize = 32 << 20;
/// How far the heap may grow during one tick.
const MAX_GROWTH_BYTES: usize = 160 << 20;
/// This many wide rows take 320 MB.
const WIDE_ROWS: Range<usize> = 0..8000;

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: PeakAllocator = PeakAllocator;

struct PeakAllocator;

#[test]
fn deleting_wide_rows_by_key_reads_them_in_pieces() {
    let _turn = take_turn();
    let mut rig =
        start("CREATE TABLE t (id int PRIMARY KEY, body text); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t");
    load_wide_rows(&mut rig);
    tick_within_bounds(&mut rig, batch("t", Op::Delete, WIDE_ROWS.map(|id| vec![Some(id.to_string()), None])));
}

#[test]
fn repeating_the_wide_rows_of_a_table_without_a_key_counts_them_in_pieces() {
    let _turn = take_turn();
    let mut rig = start("CREATE TABLE t (id int, body text); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t");
    let padding = "x".repeat(40_000);
    let rows = || (0..600).map(|id| vec![Some(id.to_string()), Some(format!("{id}{padding}"))]);
    (0..8).for_each(|_| tick_within_bounds(&mut rig, batch("t", Op::Upsert, rows())));
}

#[test]
fn percentiles_read_the_wide_values_of_many_groups_in_batches() {
    let _turn = take_turn();
    let mut rig = start(
        "CREATE TABLE t (id int, body text) WITH (append_only = true);
         CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM
             (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY body) AS m FROM t GROUP BY id) g WHERE length(m) > 5",
    );
    load_wide_rows(&mut rig);
    let short = WIDE_ROWS.map(|id| vec![Some(id.to_string()), Some("z".into())]);
    tick_within_bounds(&mut rig, batch("t", Op::Upsert, short));
}

#[test]
fn a_band_join_reads_the_wide_points_of_many_keys_in_pieces() {
    let _turn = take_turn();
    let mut rig = start(
        "CREATE TABLE t (id int, body text) WITH (append_only = true);
         CREATE TABLE bands (k int, lo int, hi int) WITH (append_only = true);
         CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t JOIN bands ON id % 200 = k AND id BETWEEN lo AND hi
             WHERE length(body || lo) > 5",
    );
    load_wide_rows(&mut rig);
    let bands = (0..200).map(|key| [key, 0, 10_000].map(|it| Some(it.to_string())).to_vec());
    tick_within_bounds(&mut rig, batch("bands", Op::Upsert, bands));
}

#[test]
fn joins_and_series_make_fewer_rows_at_once_if_they_have_many_columns() {
    const COLUMNS: usize = 1000;
    let _turn = take_turn();
    let columns = |form: fn(usize) -> String| (0..COLUMNS).map(form).join(", ");
    let both = columns(|column| format!("a.c{column}, b.c{column}"));
    let one = columns(|column| format!("a.c{column}"));
    for rest in [
        format!("JOIN t b USING (k) WHERE coalesce({both}) = ''"),
        format!("JOIN t b ON a.k BETWEEN b.k AND b.k + 1 WHERE coalesce({both}) = ''"),
        format!(", generate_series(1, k * 100) n WHERE coalesce({one}, n::text) = ''"),
    ] {
        let mut rig = start(&format!(
            "CREATE TABLE t (k int, {}); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t a {rest}",
            columns(|column| format!("c{column} text"))
        ));
        let row = |number: usize| [vec![Some("1".into()), Some(number.to_string())], vec![None; COLUMNS - 1]].concat();
        tick_within_bounds(&mut rig, batch("t", Op::Upsert, (0..100).map(row)));
    }
}

#[test]
fn views_that_work_on_one_large_write_share_it() {
    let _turn = take_turn();
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT max(body || {n}) FROM t WHERE id % 7 <> {n};");
    let mut rig = start_with(
        2,
        &format!("CREATE TABLE t (id int, body text) WITH (append_only = true); {}", (0..60).map(view).join("")),
    );
    let rows = (0..150_000).map(|id| vec![Some(id.to_string()), Some(format!("{id:032}"))]);
    tick_within_bounds(&mut rig, batch("t", Op::Upsert, rows));
}

#[test]
fn many_new_views_read_a_table_in_small_pieces() {
    let _turn = take_turn();
    let mut rig = start("CREATE TABLE t (id int, body text) WITH (append_only = true)");
    let rows = (0..4000).map(|id| vec![Some(id.to_string()), Some(format!("{id:0500}"))]);
    rig.tick(rig.time().next(), &[batch("t", Op::Upsert, rows)]);
    rig.settle();
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT max(md5(body || id * {n})) FROM t;");
    within_bounds(|| {
        rig.define(&(1..=150).map(view).join("")).unwrap();
        rig.settle();
    });
}

#[test]
fn a_merge_takes_fewer_runs_at_once_if_their_rows_are_very_wide() {
    let _turn = take_turn();
    let folder = tempfile::tempdir().unwrap();
    let store = RowStore::new(&MemoryBudget::new(256 << 20, folder.path().into()));
    let layouts = [model::Layout::Bytes];
    let mut sorter = RowSorter::new(&store, &Chunk::empty(&layouts));
    within_bounds(|| {
        for number in 0..64 {
            let text = format!("{number:02}").repeat(2_500_000);
            sorter.push(Chunk::from_rows(&layouts, [([Value::from(&*text)], 1)]));
        }
        assert_eq!(sorter.finish().len(), 64);
    });
}

#[test]
fn a_large_batch_is_packed_unpacked_and_spilled_without_spare_copies() {
    const BATCH_BYTES: usize = 19_000_000;
    let _turn = take_turn();
    let row = |id: usize| ([Value::Bytes(format!("{id:010}").repeat(1000).into())], 1);
    let rows = Chunk::from_rows(&[ValueLayout::Bytes], (0..BATCH_BYTES / 10_000).map(row));
    let copies = |growth: usize| (growth + BATCH_BYTES / 2) / BATCH_BYTES;

    let packed = Packed::new(&rows);
    let packing = growth_during(|| drop(Packed::new(&rows)));
    let unpacking = growth_during(|| assert!(packed.unpack() == rows));
    let folder = tempfile::tempdir().unwrap();
    let pool = BufferPool::for_shard_exchange(&MemoryBudget::new(256 << 20, folder.path().into()));
    let buffer = pool.hold(rows.clone());
    let spilling = growth_during(|| drop(pool.hold(rows.slice(0..1))));
    assert_eq!([packing, unpacking, spilling].map(copies), [1, 1, 0]);
    assert!(buffer.read() == rows);
}

fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn start(definitions: &str) -> Rig {
    start_with(1, definitions)
}

fn start_with(threads: usize, definitions: &str) -> Rig {
    let mut rig = Rig::start(Size { memory_bytes: BUDGET_BYTES, ..Size::one_process(threads) }, CommitTime(1));
    rig.define(definitions).unwrap();
    rig.settle();
    rig
}

fn load_wide_rows(rig: &mut Rig) {
    let padding = "x".repeat(40_000);
    for ids in &WIDE_ROWS.chunks(200) {
        let rows = ids.map(|id| vec![Some(id.to_string()), Some(format!("{id}{padding}"))]);
        rig.tick(rig.time().next(), &[batch("t", Op::Upsert, rows)]);
        rig.settle();
    }
}

fn batch(table: &str, op: Op, rows: impl Iterator<Item = Vec<Option<String>>>) -> Batch {
    Batch { table: table.into(), op, rows: rows.collect() }
}

fn tick_within_bounds(rig: &mut Rig, batch: Batch) {
    within_bounds(|| {
        rig.tick(rig.time().next(), &[batch]);
        rig.settle();
    });
}

fn within_bounds(work: impl FnOnce()) {
    assert!(growth_during(work) < MAX_GROWTH_BYTES);
}

fn growth_during(work: impl FnOnce()) -> usize {
    let before = LIVE_BYTES.load(Relaxed);
    PEAK_BYTES.store(before, Relaxed);
    work();
    let growth = PEAK_BYTES.load(Relaxed) - before;
    println!("The heap grew by {} MiB.", growth >> 20);
    growth
}

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: Every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for PeakAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(LIVE_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: The caller's promises about `layout` are the ones that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: The block came from `System`, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}
