//! Files, segments, ticks and batches are bounded in bytes, however few rows that comes to.

use deltaflow_model::{Code, Column, ValueRef};
use deltaflow_scalar::{array, text};
use futures::future::join_all;
use itertools::Itertools;
use parquet::file::reader::{FileReader, SerializedFileReader};
use tokio::time::sleep;

use super::*;
use crate::{AppliedTicks, PlainTables, Progress};

const MIB: usize = 1 << 20;

fn photos(key: Vec<usize>) -> Table {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: false };
    Table { key, ..Table::new(SCANS, "photos", vec![field("id", Type::Int8), field("photo", Type::Text)]) }
}

/// Rows of `width` bytes each, which do not compress.
fn wide_rows(ids: impl Iterator<Item = i64>, width: usize) -> Chunk {
    let row = |id| {
        let mut photo = vec![0; width];
        fastrand::fill(&mut photo);
        ([Value::Word(id), Value::Bytes(photo)], 1)
    };
    Chunk::from_rows(&[Layout::Word, Layout::Bytes], ids.map(row))
}

async fn start(table: Table) -> (Memory, Server) {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(table).await;
    (stores, server)
}

#[tokio::test(start_paused = true)]
async fn files_of_wide_rows_are_not_merged_into_ever_larger_ones() {
    let (stores, server) = start(photos(vec![])).await;
    for round in 0..20 {
        server.writer.submit(batch(wide_rows(round * 1000..(round + 1) * 1000, 3000))).await.unwrap();
        sleep(Duration::from_secs(10)).await;
    }
    sleep(Duration::from_secs(100)).await;
    assert!(stores.largest_ever("tables") < 17 * MIB);
    assert_eq!(PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap().rows(), 20_000);
}

#[tokio::test(start_paused = true)]
async fn wide_rows_that_replace_others_are_deferred_and_applied_in_files_of_a_bounded_size() {
    let (stores, server) = start(photos(vec![0])).await;
    server.writer.submit(batch(wide_rows(0..100, MIB))).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    let replacements = wide_rows((0..100).step_by(5), MIB);
    server.writer.submit(batch(replacements.clone())).await.unwrap();
    for wait in [100, 700] {
        sleep(Duration::from_secs(wait)).await;
        let changes = stores.names("tables").iter().filter(|name| name.extension() == "changes").count();
        assert_eq!(changes, if wait == 100 { 2 } else { 0 });
        let mut base = stores.log().base().await.unwrap();
        let mut photo_95 = None;
        while let Some((.., rows)) = base.next().await.unwrap() {
            assert!(rows.value_bytes() < 17 * MIB);
            let found = rows.column(0).words().iter().position(|&id| id == 95);
            photo_95 = found.map(|row| rows.column(1).get(row).to_value()).or(photo_95);
        }
        assert!(photo_95 == Some(replacements.column(1).get(19).to_value()));
    }
    assert!(stores.largest_ever("tables") < 17 * MIB);
}

#[tokio::test(start_paused = true)]
async fn a_table_that_only_grows_has_several_buffers_written_at_once_and_loses_no_row() {
    const WRITE_TAKES: Duration = Duration::from_secs(10);
    let stores = Memory::default().slow_to_compact(WRITE_TAKES);
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(Table { append_only: true, ..photos(vec![]) }).await;
    // With two shards, a buffer holds 64 MiB and is written two files at a time.
    let second_shard = Progress::start(server.sequencer.link(), 1);
    second_shard.applied(AppliedTicks::before(u64::MAX));
    sleep(Duration::from_secs(1)).await;
    for first in (0..220).step_by(10) {
        server.writer.submit(batch(wide_rows(first..first + 10, MIB))).await.unwrap();
    }
    sleep(WRITE_TAKES + Duration::from_secs(1)).await;
    assert_eq!(stores.names("tables").len(), 4);

    sleep(Duration::from_secs(400)).await;
    assert_eq!(PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap().rows(), 220);
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_few_wide_rows_is_spread_over_segments_and_ticks() {
    let (stores, server) = start(photos(vec![])).await;
    let submit = |first| server.writer.submit(batch(wide_rows(first..first + 4, MIB)));
    let answers = join_all((0..100).step_by(4).map(submit)).await;
    assert!(answers.iter().all(Result::is_ok));
    assert!(stores.largest_ever("segments") < 13 * MIB);
    let mut reader = server.log.read_after(Position::default());
    for _ in 0..server.log.head().await.unwrap() {
        let tick = reader.next().await.unwrap();
        assert!(tick.batches.iter().map(|(.., rows)| rows.value_bytes()).sum::<usize>() < 64 * MIB);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_fetches_few_ticks_ahead_if_they_are_large() {
    let (stores, server) = start(photos(vec![])).await;
    // A replica that has applied everything, and needs all of the log.
    let replica = Progress::start(server.sequencer.link(), 0);
    replica.applied(AppliedTicks::before(u64::MAX));
    replica.keep_from(0);
    let before = server.writer.head().await.unwrap();
    for id in 0..12 {
        server.writer.submit(batch(wide_rows(id * 8..(id + 1) * 8, MIB))).await.unwrap();
    }
    let reads = || stores.names("segments").iter().map(|name| stores.reads_of(name)).sum::<usize>();
    sleep(Duration::from_secs(5)).await;
    let reads_before = reads();

    let mut reader = server.log.read_after(before);
    sleep(Duration::from_secs(5)).await;
    assert!((1..=3).contains(&(reads() - reads_before)), "{} segments were read", reads() - reads_before);
    let mut rows = 0;
    while rows < 12 * 8 {
        rows += reader.next().await.unwrap().batches.iter().map(|(.., rows)| rows.len()).sum::<usize>();
    }
}

#[tokio::test(start_paused = true)]
async fn under_a_small_budget_ticks_are_small_and_are_fetched_one_at_a_time() {
    const BUDGET_BYTES: usize = 256 * MIB;
    let (stores, server) = start_within(BUDGET_BYTES, photos(vec![])).await;
    let replica = Progress::start(server.sequencer.link(), 0);
    replica.applied(AppliedTicks::before(u64::MAX));
    replica.keep_from(0);
    let before = server.writer.head().await.unwrap();
    let submit = |id: i64| server.writer.submit(batch(wide_rows(id * 8..(id + 1) * 8, MIB)));
    assert!(join_all((0..6).map(submit)).await.iter().all(Result::is_ok));
    let reads = || stores.names("segments").iter().map(|name| stores.reads_of(name)).sum::<usize>();
    sleep(Duration::from_secs(5)).await;
    let reads_before = reads();

    let mut reader = server.log.read_share_within(before, Place::default(), BUDGET_BYTES);
    for taken in 0..6 {
        sleep(Duration::from_millis(100)).await;
        assert!(reads() - reads_before <= taken + 1, "{} segments were read", reads() - reads_before);
        let mut rows = 0;
        while rows == 0 {
            rows = reader.next().await.unwrap().batches.iter().map(|(.., rows)| rows.len()).sum();
        }
        assert_eq!(rows, 8);
    }
}

#[tokio::test(start_paused = true)]
async fn under_a_small_budget_large_transactions_do_not_keep_live_rows_waiting() {
    let (_, server) = start_within(256 * MIB, photos(vec![])).await;
    let time = server.writer.head().await.unwrap().time;
    let transact = async |id: i64| {
        let writes = vec![(SCANS, Op::Upsert, wide_rows(id * 5..(id + 1) * 5, MIB))];
        let reading = crate::Reading { tables: Vec::new(), time, expires: None };
        server.writer.transact_if(writes, Vec::new(), Some(reading), None).await.unwrap().unwrap()
    };
    let submit = async { server.writer.submit(batch(wide_rows(100..101, 10))).await.unwrap().time };
    let (stamps, live_stamp) = tokio::join!(join_all((0..4).map(transact)), submit);
    // Each transaction fills a tick by itself.
    assert!(stamps.iter().all_unique(), "{stamps:?}");
    assert!(Some(&live_stamp) < stamps.iter().max(), "{live_stamp:?} and {stamps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_too_large_for_one_message_is_refused() {
    let (_, server) = start(photos(vec![])).await;
    let photo = Column::repeat(Layout::Bytes, ValueRef::Bytes(&vec![b'x'; MIB / 2]), 2000);
    let rows = Chunk::new(vec![Column::from(vec![0; 2000]), photo], vec![1; 2000]);
    let refusal = server.writer.transact(vec![(SCANS, Op::Upsert, rows)]).await.err();
    assert_eq!(refusal.map(|error| error.code), Some(Code::TooLarge));
}

fn nullable(name: String, ty: Type) -> Field {
    Field { name, ty, nullable: true }
}

/// A server whose process has this memory budget.
async fn start_within(budget_bytes: usize, table: Table) -> (Memory, Server) {
    let stores = Memory::default();
    let log = stores.log();
    let sequencer = Sequencer::configured(Default::default(), budget_bytes, log.clone(), RuntimeClock::from(START), 0);
    let server = Server { writer: Writer::start(log.clone(), sequencer.link()), log, sequencer };
    server.create(table).await;
    (stores, server)
}

/// The number of rows and of columns in each Parquet file that there is.
async fn shapes(stores: &Memory) -> Vec<(usize, usize)> {
    let mut shapes = Vec::new();
    for name in stores.names("tables").iter().filter(|name| name.extension() == "parquet") {
        let file = SerializedFileReader::new(stores.log().blobs.get(name).await.unwrap().unwrap()).unwrap();
        let group = file.metadata().row_group(0);
        shapes.push((group.num_rows() as usize, group.num_columns()));
    }
    shapes
}

#[tokio::test(start_paused = true)]
async fn a_value_that_parquet_cannot_hold_is_kept_in_another_file() {
    let dates = Type::Date.array().unwrap();
    let numerics = Type::Numeric(None).array().unwrap();
    let tiny = text::parse("1e-16383", Type::Numeric(None), &mut Vec::new()).unwrap().to_value();
    for (ty, ordinary, odd) in [
        (Type::Date, Value::Word(0), Value::Word(1 << 31)),
        (dates, array::of([]), array::of([ValueRef::Word(-3_000_000)])),
        (numerics, array::of([]), array::of(vec![tiny.as_ref(); 2000])),
    ] {
        let table = Table::new(SCANS, "t", vec![nullable("value".into(), ty)]);
        let written = Chunk::from_rows(&table.layouts(), [([ordinary], 1), ([odd], 1)]);
        let (stores, server) = start(table.clone()).await;
        server.writer.submit(batch(written.clone())).await.unwrap();
        sleep(Duration::from_secs(100)).await;

        let mut base = stores.log().base().await.unwrap();
        let mut expected = PlainTables::default();
        expected.apply(&(SCANS, Op::Upsert, written), &server.writer.latest().catalog);
        assert!(PlainTables::load(&mut base).await.unwrap() == expected, "{ty}");
        assert_eq!(shapes(&stores).await, [(1, 1)], "{ty}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_is_sized_by_how_long_its_values_are_in_print() {
    for (ty, value) in [(Type::Numeric(None), "1e-16383"), (Type::Char(Some(16_384)).array().unwrap(), "{a}")] {
        let value = text::parse(value, ty, &mut Vec::new()).unwrap().to_value();
        let (stores, server) = start(Table::new(SCANS, "t", vec![nullable("value".into(), ty)])).await;
        server.writer.submit(batch(Chunk::from_rows(&[Layout::Bytes], vec![([value], 1); 1500]))).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let shapes = shapes(&stores).await;
        assert!(shapes.len() == 2 && shapes.iter().all(|&(rows, _)| rows <= 1024), "{ty}: {shapes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn files_from_before_a_table_gained_columns_are_widened_only_in_pieces() {
    const ROWS: i64 = 150_000;
    for key in [vec![0], vec![]] {
        let table = Table { key, partition_by: vec![0], ..Table::new(SCANS, "t", scans().fields[..1].to_vec()) };
        let (stores, server) = start(table.clone()).await;
        let ids = |ids: std::ops::Range<i64>| Chunk::from_rows(&[Layout::Word], ids.map(|id| ([Value::Word(id)], 1)));
        server.writer.submit(batch(ids(0..ROWS))).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let added = (0..40).map(|at| nullable(format!("c{at}"), Type::Text));
        let fields = table.fields.iter().cloned().chain(added).collect();
        server.edit(Edit::Widen(Arc::new(Table { fields, ..table }))).await;
        server.writer.transact(vec![(SCANS, Op::Delete, ids(5..6))]).await.unwrap();
        sleep(Duration::from_secs(800)).await;

        assert_eq!(shapes(&stores).await, [(ROWS as usize - 1, 1)]);
        let mut base = stores.log().base().await.unwrap();
        let mut count = 0;
        while let Some((.., rows)) = base.next().await.unwrap() {
            assert!(rows.width() == 41 && rows.value_bytes() < 26 * MIB);
            count += rows.len() as i64;
        }
        assert_eq!(count, ROWS - 1);
    }
}

#[tokio::test(start_paused = true)]
async fn changes_are_deferred_and_applied_in_steps_that_suit_the_memory_budget() {
    let (stores, server) = start_within(256 * MIB, photos(vec![0])).await;
    for first in (0..120).step_by(10) {
        server.writer.submit(batch(wide_rows(first..first + 10, MIB))).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
    // With memory to spare, all of these would be deferred, and then applied at once.
    for first in 0..4 {
        server.writer.submit(batch(wide_rows((first..120).step_by(20), MIB))).await.unwrap();
        sleep(Duration::from_secs(20)).await;
    }
    sleep(Duration::from_secs(100)).await;
    assert_eq!(stores.names("tables").iter().filter(|name| name.extension() == "changes").count(), 0);
    assert_eq!(PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap().rows(), 120);
}

#[tokio::test(start_paused = true)]
async fn dropping_a_table_frees_a_disk_that_has_no_room_to_rewrite_another() {
    let (stores, server) = start(photos(vec![0])).await;
    let old = TableId(1);
    server.create(Table { id: old, name: "old".into(), ..photos(vec![]) }).await;
    server.writer.transact([SCANS, old].map(|table| (table, Op::Upsert, wide_rows(0..12, MIB))).into()).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    stores.leave_room_for(10 * MIB);
    server.writer.submit(batch(wide_rows([0, 4, 8, 11].into_iter(), MIB))).await.unwrap();
    sleep(Duration::from_secs(30)).await;

    server.edit(Edit::Drop("old".into())).await;
    sleep(Duration::from_secs(400)).await;
    assert!(stores.blob_bytes() < 13 * MIB, "{:?} are left", stores.names("tables"));
    assert_eq!(PlainTables::load(&mut stores.log().base().await.unwrap()).await.unwrap().rows(), 12);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_sequencer_reports_the_large_segments_to_be_replayed_before_it_answers() {
    let (stores, server) = start(photos(vec![])).await;
    server.writer.submit(batch(wide_rows(0..12, MIB))).await.unwrap();
    drop(server);

    let (report, reported) = std::sync::mpsc::channel();
    let log = stores.log().reporting_reads(move |bytes| report.send(bytes).unwrap_or_default());
    let server = Server::start(log, RuntimeClock::from(START));
    server.writer.head().await.unwrap();
    assert_eq!(reported.try_iter().max().map(|bytes| bytes / MIB), Some(12));
    assert_eq!(server.ids().await.unwrap(), Vec::from_iter(0..12));
}
