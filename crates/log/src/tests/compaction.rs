//! The log is compacted into Parquet, gives the same tables back, and stops growing.

use deltaflow_catalog::NameEdit;
use deltaflow_model::{Code, Column, ColumnBuilder, ValueRef};
use deltaflow_scalar::text;
use fastrand::Rng;
use tokio::time::sleep;

use super::*;
use crate::PlainTables;
use crate::{BlobName, NeededBlobs, Progress};

/// Long enough for whatever has been written to be in the base.
const UNTIL_COMPACTED: Duration = Duration::from_secs(100);

async fn start(table: Table) -> (Memory, Server) {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(table).await;
    (stores, server)
}

/// The base, checked against the whole history.
pub(super) async fn base(stores: &Memory) -> PlainTables {
    let mut base = stores.log().base().await.unwrap();
    let tables = PlainTables::load(&mut base).await.unwrap();
    assert!(tables == replay(&stores.history(), &base.position).await);
    tables
}

pub(super) fn count(stores: &Memory, extension: &str) -> usize {
    stores.names("tables").iter().filter(|name| name.extension() == extension).count()
}

#[tokio::test(start_paused = true)]
async fn the_needed_blobs_follow_the_rows_from_segments_into_files_and_are_never_ones_that_were_swept() {
    let (stores, server) = start(scans()).await;
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    let mut needed = NeededBlobs::new(stores.log());
    let count_needed =
        |needed: &NeededBlobs, extension| needed.names().filter(|name| name.extension() == extension).count();
    needed.refresh().await.unwrap();
    assert_eq!((count_needed(&needed, "rows"), count_needed(&needed, "parquet")), (1, 0));

    for _ in 0..UNTIL_COMPACTED.as_secs() {
        sleep(Duration::from_secs(1)).await;
        let held_before: Vec<BlobName> =
            ["segments", "tables", "snapshots"].into_iter().flat_map(|it| stores.names(it)).collect();
        needed.refresh().await.unwrap();
        assert_eq!(needed.names().find(|name| !held_before.contains(name)), None);
    }
    assert_eq!((count_needed(&needed, "rows"), count_needed(&needed, "parquet")), (0, 1));
}

#[tokio::test(start_paused = true)]
async fn every_type_comes_back_exactly() {
    let samples: [(Type, [&str; 3]); 25] = [
        (Type::Bool, ["true", "false", "true"]),
        (Type::Int2, ["-32768", "32767", "0"]),
        (Type::Int4, ["-2147483648", "2147483647", "0"]),
        (Type::Int8, ["-9223372036854775808", "9223372036854775807", "0"]),
        (Type::Float4, ["NaN", "-Infinity", "1e-45"]),
        (Type::Float8, ["NaN", "0.1", "-5e-324"]),
        (Type::Numeric(None), ["1.500", "-1e60", "0.00"]),
        (Type::Numeric(Some((6, 2))), ["1.5", "-9999.99", "0"]),
        (Type::Text, ["", "naïve", "a string too long to be held inline"]),
        (Type::Char(Some(3)), ["", "a ", "abc"]),
        (Type::Time, ["00:00", "12:34:56.789", "24:00"]),
        (Type::Bytea, ["", r"\x00ff", "abc"]),
        (Type::Json, ["null", " [1,  2] ", r#"{"b":1,"a":2}"#]),
        (
            Type::Uuid,
            [
                "00000000000000000000000000000000",
                "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
                "ffffffffffffffffffffffffffffffff",
            ],
        ),
        (
            Type::Enum(deltaflow_model::EnumType::define(0, "e", &["z", "", "a"].map(String::from)).unwrap()),
            ["z", "", "a"],
        ),
        (Type::Numeric(None).array().unwrap(), ["{}", "{0,1.50}", "{NULL}"]),
        (Type::Text.array().unwrap(), ["{}", r#"{"","a\"b","NULL"}"#, "{NULL}"]),
        (Type::Varchar(Some(3)), ["a", "ab ", "abc"]),
        (Type::Date, ["0001-01-01", "1969-12-31", "9999-12-31"]),
        (Type::Timestamp, ["0001-01-01", "1969-12-31 23:59:59.999999", "9999-12-31"]),
        (Type::TimestampTz, ["0001-01-01", "2027-01-01 12:00+05", "9999-12-31"]),
        (Type::Date, ["-infinity", "1970-01-01", "infinity"]),
        (Type::TimestampTz, ["infinity", "-infinity", "infinity"]),
        (Type::Numeric(Some((3, 1))), ["NaN", "1", "nan"]),
        (Type::Interval, ["24 hours", "-1 mon +2 days -00:00:00.000003", "178000000 years -2000000000 hours"]),
    ];
    let fields = samples
        .iter()
        .enumerate()
        .map(|(at, &(ty, _))| Field { name: format!("{ty} {at}"), ty, nullable: true })
        .collect();
    let column = |(ty, texts): &(Type, [&str; 3])| {
        let mut column = ColumnBuilder::new(ty.layout(), 4);
        column.push(ValueRef::Null);
        texts.iter().for_each(|sample| column.push(text::parse(sample, *ty, &mut Vec::new()).unwrap()));
        column.finish()
    };
    let (stores, server) = start(Table { fields, event_time: None, lateness: None, ..scans() }).await;
    server.writer.submit(batch(Chunk::new(samples.iter().map(column).collect(), vec![1; 4]))).await.unwrap();
    sleep(UNTIL_COMPACTED).await;
    assert_eq!((base(&stores).await.rows(), count(&stores, "parquet")), (4, 1));
}

#[tokio::test(start_paused = true)]
async fn text_keys_that_come_in_order_leave_earlier_files_alone() {
    let fields = vec![Field { name: "label".into(), ty: Type::Text, nullable: false }];
    let table = Table { fields, key: vec![0], append_only: false, event_time: None, lateness: None, ..scans() };
    let (stores, server) = start(table).await;
    for numbers in [0..120_000, 120_000..120_010] {
        let labels: Vec<String> = numbers.map(|number| format!("shipment-eu-{number:09}")).collect();
        let column = Column::from_values(Layout::Bytes, labels.iter().map(|label| ValueRef::Bytes(label.as_bytes())));
        server.writer.submit(batch(Chunk::new(vec![column], vec![1; labels.len()]))).await.unwrap();
        sleep(Duration::from_secs(20)).await;
    }
    assert_eq!((count(&stores, "parquet"), count(&stores, "changes")), (2, 0));
}

#[tokio::test(start_paused = true)]
async fn new_keys_that_come_in_no_order_read_an_earlier_file_once_and_an_old_key_still_finds_it() {
    let (stores, server) = start(Table { key: vec![0], append_only: false, lateness: None, ..scans() }).await;
    let scattered = |number: i64| (number.wrapping_mul(0x1E37_79B9_7F4A_7C15), START);
    let upsert = async |numbers: std::ops::Range<i64>| {
        server.writer.submit(batch(rows(numbers.map(scattered)))).await.unwrap();
        sleep(Duration::from_secs(20)).await;
    };
    upsert(0..1000).await;
    let first = stores.names("tables").remove(0);
    for round in 1..5 {
        upsert(1000 * round..1000 * (round + 1)).await;
    }
    assert_eq!(stores.reads_of(&first), 1);

    upsert(7..8).await;
    sleep(UNTIL_COMPACTED).await;
    assert_eq!(base(&stores).await.rows(), 5000);
    assert!(!stores.names("tables").contains(&first));
}

#[tokio::test(start_paused = true)]
async fn a_few_changes_to_a_large_table_are_deferred_and_then_collapse() {
    for key in [vec![0], vec![]] {
        let (stores, server) = start(Table { key, append_only: false, lateness: None, ..scans() }).await;
        let write = |op, ids: &[i64]| (SCANS, op, rows(ids.iter().map(|&id| (id, START))));
        server.writer.transact(vec![write(Op::Upsert, &(0..120_000).collect::<Vec<_>>())]).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        for _ in 0..2 {
            let changes =
                vec![write(Op::Delete, &[5, 5, 6, -1]), write(Op::Upsert, &[5, 7]), write(Op::Delete, &[7, 8])];
            server.writer.transact(changes).await.unwrap();
            sleep(UNTIL_COMPACTED).await;
        }
        let before = base(&stores).await;
        assert_eq!((count(&stores, "parquet"), count(&stores, "changes")), (1, 2));

        sleep(Duration::from_secs(600)).await;
        assert!(base(&stores).await == before);
        assert_eq!(count(&stores, "changes"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_bytes_held_level_off_under_steady_expiry() {
    let (stores, server) = start(Table { retention: Some(Duration::from_secs(75)), ..scans() }).await;
    let mut random = Rng::with_seed(0);
    let mut sizes = Vec::new();
    for _ in 0..600 {
        let now = server.writer.latest().time;
        let second = sleep(Duration::from_secs(1));
        let scans = rows((0..1000).map(|_| (random.i64(..), CommitTime(now.0 - random.u64(..30_000)))));
        server.writer.submit(batch(scans)).await.unwrap();
        second.await;
        sizes.push(stores.bytes());
    }
    let peak = |seconds: &[usize]| *seconds.iter().max().unwrap() as f64;
    assert!(peak(&sizes[180..]) < 1.03 * peak(&sizes[..180]));
    assert!(base(&stores).await.rows() > 50_000);
}

#[tokio::test(start_paused = true)]
async fn a_trickle_of_rows_and_absurd_dates_make_few_files() {
    let (stores, server) = start(Table { retention: Some(Duration::from_hours(8)), ..scans() }).await;
    let far_ahead = (0..1000).map(|day| (0, START.saturating_add(Duration::from_hours(24 * day))));
    server.writer.submit(batch(rows(far_ahead))).await.unwrap();
    for id in 0..100 {
        server.writer.submit(batch(rows([(id, server.writer.latest().time)]))).await.unwrap();
        sleep(Duration::from_secs(10)).await;
    }
    sleep(UNTIL_COMPACTED).await;
    assert_eq!(base(&stores).await.rows(), 1100);
    assert!(count(&stores, "parquet") < 10);
}

#[tokio::test(start_paused = true)]
async fn a_replica_pins_the_log_only_while_it_lives() {
    let (stores, server) = start(scans()).await;
    let progress = Progress::start(server.sequencer.link(), 0);
    progress.keep_from(0);
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    sleep(10 * UNTIL_COMPACTED).await;
    assert_eq!(server.ids().await.unwrap(), [1]);

    drop(progress);
    sleep(UNTIL_COMPACTED / 2).await;
    assert_eq!(server.ids().await.unwrap_err().code, Code::HistoryGone);
    assert_eq!(base(&stores).await.rows(), 1);
    let age = server.writer.latest().running - server.log.base().await.unwrap().position.running;
    assert!((60..=81).contains(&age.as_secs()));
}

#[tokio::test(start_paused = true)]
async fn a_new_build_starts_before_a_checkpoint_of_the_last_ten_minutes() {
    let server = Server::with(scans()).await;
    sleep(UNTIL_COMPACTED).await;
    let progress = Progress::start(server.sequencer.link(), 0);
    let checkpoint = server.writer.latest();
    progress.keep_from(checkpoint.next);
    for _ in 0..75 {
        let next = server.log.base_before_pins().await.unwrap();
        sleep(Duration::from_secs(7)).await;
        let base = server.log.base_at(next).await.unwrap().unwrap().position;
        assert!(base.next <= checkpoint.next && checkpoint.running - base.running <= Duration::from_secs(81));
    }
    // A much older pin adds no more than those minutes to the replay, and hides no checkpoint within them.
    sleep(Duration::from_mins(5)).await;
    let base = server.log.base_at(server.log.base_before_pins().await.unwrap()).await.unwrap().unwrap().position;
    assert!((630..=680).contains(&(server.writer.latest().running - base.running).as_secs()));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_stuck_loses_its_pin() {
    let server = Server::with(scans()).await;
    let progress = Progress::start(server.sequencer.link(), 0);
    progress.keep_from(0);
    sleep(Duration::from_hours(2) + UNTIL_COMPACTED).await;
    assert_eq!(server.ids().await.unwrap_err().code, Code::HistoryGone);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_advances_keeps_its_pin_until_it_stops() {
    let server = Server::with(scans()).await;
    let progress = Progress::start(server.sequencer.link(), 0);
    progress.keep_from(0);
    for _ in 0..5 {
        sleep(Duration::from_mins(25)).await;
        progress.note_advance();
    }
    assert!(server.ids().await.is_ok());
    sleep(Duration::from_mins(30) + UNTIL_COMPACTED).await;
    assert_eq!(server.ids().await.unwrap_err().code, Code::HistoryGone);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_table_leaves_no_files() {
    let (stores, server) = start(scans()).await;
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    sleep(UNTIL_COMPACTED).await;
    server.edit(Edit::Drop("scans".into())).await;
    sleep(UNTIL_COMPACTED).await;
    assert_eq!((stores.names("tables"), stores.names("segments")), (vec![], vec![]));
}

/// The tables at a position, from every tick before it.
async fn replay(history: &Log, until: &Position) -> PlainTables {
    let mut tables = PlainTables::default();
    let mut position = Position::default();
    let mut reader = history.read_after(Position::default());
    while position.next < until.next {
        let tick = reader.next().await.unwrap();
        tick.batches.iter().for_each(|write| tables.apply(write, &position.catalog));
        position = tick.position;
    }
    assert_eq!((position.time, position.running, &position.catalog), (until.time, until.running, &until.catalog));
    tables.at(until)
}

#[tokio::test(start_paused = true)]
async fn the_script_for_duckdb_names_columns_by_position_and_keeps_apart_names_that_differ_in_case() {
    let (stores, server) = start(Table { lateness: None, ..scans() }).await;
    let other = TableId(1);
    server.create(Table { id: other, name: "Scans".into(), lateness: None, ..scans() }).await;
    server.writer.transact([SCANS, other].map(|table| (table, Op::Upsert, rows([(1, START)]))).into()).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    server.edit(Edit::Names(NameEdit::RenameColumn { relation: "scans".into(), column: 0, to: "AT".into() })).await;
    sleep(Duration::from_secs(20)).await;

    let name = stores.names("snapshots").into_iter().filter(|name| name.extension() == "sql").max().unwrap();
    let script = String::from_utf8(stores.log().blobs.get(&name).await.unwrap().unwrap().into()).unwrap();
    for part in [r#"AS file("AT", "at_2")"#, r#"VIEW "scans" AS"#, r#"VIEW "Scans_2" AS"#] {
        assert!(script.contains(part), "{script}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_script_for_duckdb_lists_every_column_since_a_new_one_is_in_no_file() {
    let (stores, server) = start(Table { lateness: None, ..scans() }).await;
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
    sleep(Duration::from_secs(20)).await;

    let name = stores.names("snapshots").into_iter().filter(|name| name.extension() == "sql").max().unwrap();
    let script = String::from_utf8(stores.log().blobs.get(&name).await.unwrap().unwrap().into()).unwrap();
    assert!(script.contains(r#"(SELECT NULL::BIGINT AS "id", NULL::TIMESTAMPTZ AS "at" WHERE false)"#), "{script}");
}
