//! Reads runs that are on a disk that has since filled, while pages that could not be written take up the memory.

use deltaflow_model::work::{Work, WorkAccount};

use super::*;

const LABELS: [Layout; 2] = [Layout::Word, Layout::Bytes];
const SMALL_RUNS: i64 = 24;
const SMALL_RUN_ROWS: i64 = 100;
const ROWS: i64 = 2 * SMALL_RUNS * SMALL_RUN_ROWS;

fn labels(ids: std::ops::Range<i64>) -> Chunk {
    // The keys are scattered, so that all runs overlap.
    let key = |id: i64| Value::Word(id.wrapping_mul(0x5851_f42d_4c95_7f2d));
    Chunk::from_rows(&LABELS, ids.map(|id| ([key(id), Value::Bytes(format!("{id:x<4000}").into())], 1)))
}

fn run_of(rows: &Chunk, format: &StateFormat, memory: &Arc<MemoryBudget>) -> Arc<Run> {
    let mut run = Run::new(memory);
    run.push_rows(format, &format.sort(rows));
    Arc::new(run)
}

/// Scans one large run, many small ones and the retractions of so many `deleted` rows. The disk refuses writes before
/// each piece for which it `is_full`. Returns how many times the runs were read, and the memory that the scan left in use.
fn scan(deleted: i64, is_full: fn(usize) -> bool) -> (u64, usize) {
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(4 << 20, folder.path().into());
    // No eviction thread runs.
    memory.pretend_resident(0);
    let format = StateFormat::multiset(&LABELS, &[0]);
    let run_of = |rows: Chunk| run_of(&rows, &format, &memory);
    let mut runs = vec![run_of(labels(ROWS / 2..ROWS))];
    runs.extend((0..SMALL_RUNS).map(|run| run_of(labels(run * SMALL_RUN_ROWS..(run + 1) * SMALL_RUN_ROWS))));
    runs.extend((deleted > 0).then(|| run_of(labels(0..deleted).negate())));
    let stored_bytes: usize = runs.iter().map(|run| run.bytes()).sum();
    memory.pretend_disk_full(true);
    let _unwritable = run_of(labels(0..1000));
    let used_bytes = memory.used_bytes();

    let account = WorkAccount::default();
    let charged = account.charge();
    let mut pieces = Snapshot::new(format, StateImage::from(runs.clone()), CommitTime(0)).scan();
    let rows = tally((0..).map_while(|piece| {
        memory.pretend_disk_full(is_full(piece));
        pieces.next()
    }));
    drop(charged);
    assert!(rows == tally([labels(deleted..ROWS)]));
    (account.counts()[Work::DiskReadBytes] / stored_bytes as u64, memory.used_bytes().saturating_sub(used_bytes))
}

#[test]
fn a_scan_on_a_full_disk_reads_each_page_about_once_if_no_rows_cancel() {
    let (reads, _) = scan(0, |_| true);
    assert!(reads < 2, "the runs were read {reads} times");
}

#[test]
fn a_scan_on_a_full_disk_merges_rows_that_cancel_in_few_pieces() {
    let (reads, _) = scan(150, |_| true);
    assert!(reads < 10, "the runs were read {reads} times");
}

#[test]
fn a_scan_on_a_full_disk_gives_all_the_copies_of_an_ordered_row_in_one_piece() {
    let memory = MemoryBudget::unbounded();
    let format = StateFormat::ordered(&LABELS, &[0], &[]);
    let runs = Vec::from_iter([0..ROWS, 0..ROWS / 2, 7..9].map(|ids| run_of(&labels(ids), &format, &memory)));
    memory.pretend_disk_full(true);
    let pieces = Vec::from_iter(Snapshot::new(format, StateImage::from(runs), CommitTime(0)).scan());
    assert!(pieces.len() > 1);
    assert_eq!(pieces.iter().map(|piece| piece.consolidate().len()).sum::<usize>(), ROWS as usize);
}

#[test]
fn a_scan_on_a_full_disk_does_not_keep_the_pages_that_it_reads() {
    let (_, kept_bytes) = scan(0, |_| true);
    assert!(kept_bytes < 6 << 20, "{kept_bytes} bytes were kept");
}

#[test]
fn a_scan_gives_every_row_once_while_room_comes_and_goes() {
    for deleted in [0, 150] {
        scan(deleted, |piece| piece % 3 == 1);
    }
}
