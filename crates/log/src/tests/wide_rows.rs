//! Files, segments, ticks and batches are bounded in bytes, however few rows that comes to.

use deltaflow_model::{Code, Column, ValueRef};
use futures::future::join_all;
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
async fn a_transaction_too_large_for_one_message_is_refused() {
    let (_, server) = start(photos(vec![])).await;
    let photo = Column::repeat(Layout::Bytes, ValueRef::Bytes(&vec![b'x'; MIB / 2]), 2000);
    let rows = Chunk::new(vec![Column::from(vec![0; 2000]), photo], vec![1; 2000]);
    let refusal = server.writer.transact(vec![(SCANS, Op::Upsert, rows)]).await.err();
    assert_eq!(refusal.map(|error| error.code), Some(Code::TooLarge));
}
