//! A table's limits may be altered while rows are on their way, and a sink keeps expired rows in the log's files.

use deltaflow_catalog::{
    Archive, ArchivedWindows, Connector, ConnectorId, FinalWindows, Flow, KeptWindows, PostgresOutflow, View,
};
use deltaflow_model::EventTime;
use tokio::time::sleep;

use super::*;
use crate::entry::TickEntry;
use crate::{ConnectorRecord, ConnectorRecordId};

impl Server {
    /// Alters the limits of `scans`, as the binder would.
    async fn alter(&self, alter: impl FnOnce(&mut Table)) {
        let old = self.writer.head().await.unwrap().catalog.table(SCANS).unwrap().clone();
        let mut table = Table::clone(&old);
        table.former_limits.push(old.limits());
        alter(&mut table);
        table.revision += u32::from(table.retention != old.retention);
        self.edit(if table.revision > old.revision { Edit::Revise } else { Edit::SetRules }(Arc::new(table))).await;
    }

    /// The ids in the files of a snapshot that is later than all that has been written.
    async fn ids_in_files(&self) -> Vec<i64> {
        sleep(Duration::from_secs(30)).await;
        let mut base = self.log.latest_base(&[SCANS]).await.unwrap();
        let mut ids: Vec<i64> = Vec::new();
        while let Some((.., rows)) = base.next().await.unwrap() {
            ids.extend(rows.column(0).words());
        }
        ids.sort_unstable();
        ids
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_races_an_alteration_breaks_no_seal_and_is_answered_alike_when_resent() {
    let mut outcomes = Vec::new();
    for delay_ms in 0..60 {
        let server = Server::with(Table { lateness: None, ..scans() }).await;
        let old = || numbered(1, rows([(1, START.saturating_sub(2 * LATENESS)), (2, START)]));
        let alter = async {
            sleep(Duration::from_millis(delay_ms)).await;
            server.alter(|table| table.lateness = Some(LATENESS)).await;
        };
        let send = async {
            sleep(Duration::from_millis(30)).await;
            server.writer.submit(old()).await.unwrap()
        };
        let ((), receipt) = tokio::join!(alter, send);
        let altered_at = server.writer.head().await.unwrap().catalog.table(SCANS).unwrap().limits_since();
        assert_eq!(server.ids().await.unwrap(), if receipt.time > altered_at { vec![2] } else { vec![1, 2] });
        assert_eq!(receipt.accepted, if receipt.time > altered_at { 1 } else { 2 });

        server.alter(|table| table.lateness = Some(Duration::ZERO)).await;
        let again = server.writer.submit(old()).await.unwrap();
        assert_eq!(again, crate::Receipt { duplicate: true, ..receipt });
        outcomes.push(again.accepted);
    }
    assert!(outcomes.contains(&1) && outcomes.contains(&2), "the batch was always on one side of the alteration");
}

#[tokio::test(start_paused = true)]
async fn files_from_before_a_retention_expire_too() {
    let server = Server::with(Table { lateness: None, ..scans() }).await;
    server.writer.submit(batch(rows([(1, START.saturating_sub(Duration::from_hours(2))), (2, START)]))).await.unwrap();
    assert_eq!(server.ids_in_files().await, [1, 2]);
    server.alter(|table| table.retention = Some(Duration::from_secs(90))).await;
    assert_eq!(server.ids_in_files().await, [2]);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(server.ids_in_files().await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn expired_rows_stay_in_the_files_until_their_windows_are_archived() {
    let minute = Duration::from_secs(60);
    let server = Server::with(Table { retention: Some(minute), ..scans() }).await;
    let windows = ArchivedWindows { tables: vec!["scans".into()], start_column: 0, slide: minute, size: minute };
    let [view, table, progress, union] = ["v", "t", "p", "u"].map(String::from);
    let flow = Flow::Archive(Archive { view, table, progress, union, windows, since: CommitTime::END });
    let id = ConnectorId(1);
    let sink =
        Connector { id, name: "a".into(), resource: "t".into(), endpoint: Default::default(), flow, paused: false };
    server.edit(Edit::Connect(Arc::new(sink))).await;
    server.writer.submit(batch(rows([(1, START), (2, START.saturating_add(minute))]))).await.unwrap();
    sleep(3 * minute).await;
    assert_eq!(server.ids_in_files().await, [1, 2]);

    let EventTime(next_window) = START.saturating_add(minute).as_event_time();
    let offset = ConnectorRecord {
        id: ConnectorRecordId::offsets(id),
        revision: 1,
        note: next_window.to_string().into(),
        read_from: None,
    };
    server.writer.put_record(offset).await.unwrap().unwrap();
    assert_eq!(server.ids_in_files().await, [2]);
    server.edit(Edit::Disconnect("a".into())).await;
    assert_eq!(server.ids_in_files().await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn cleared_rows_leave_the_files_and_older_ones_that_arrive_later_stay() {
    let hour = Duration::from_hours(1);
    let server = Server::with(Table { lateness: None, retention: Some(hour), ..scans() }).await;
    let expiring = |seconds| START.saturating_sub(hour).saturating_add(Duration::from_secs(seconds));
    server.writer.submit(batch(rows([(1, expiring(20)), (2, expiring(40))]))).await.unwrap();
    assert_eq!(server.ids_in_files().await, [1, 2]);
    let lift = |table: &mut Table| {
        table.retention = None;
        table.former_limits[0].is_cleared = true;
    };
    server.alter(lift).await;
    server.writer.submit(batch(rows([(3, START.saturating_sub(2 * hour))]))).await.unwrap();
    assert_eq!(server.ids_in_files().await, [2, 3]);
}

/// Starts a log whose `scans` are kept for a minute, and have a view of final windows with a sink.
async fn with_final_sink() -> (Server, ConnectorId) {
    with_final_sink_on(&Memory::default()).await
}

async fn with_final_sink_on(stores: &Memory) -> (Server, ConnectorId) {
    let minute = Duration::from_secs(60);
    let table = Table { retention: Some(minute), ..scans() };
    // A single process gives its sequencer such a log.
    let server = Server::start(stores.log().reporting_reads(drop), RuntimeClock::from(START));
    server.create(table.clone()).await;
    let view = View {
        emits_final: true,
        windows: Some(FinalWindows {
            start_column: Some(0),
            end_column: None,
            slide: minute / 60,
            size: minute / 60,
            gap: Duration::ZERO,
            wait: minute / 6,
        }),
        ..view_of(table, 1, "v")
    };
    server.edit(Edit::Create(Item::View(Arc::new(view)))).await;
    let id = ConnectorId(2);
    let flow = Flow::PostgresSink(PostgresOutflow { views: vec!["v".into()], schema: "public".into() });
    let sink =
        Connector { id, name: "s".into(), resource: "d".into(), endpoint: Default::default(), flow, paused: false };
    server.edit(Edit::Connect(Arc::new(sink))).await;
    (server, id)
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_read_in_time_costs_a_sink_no_window_however_late_it_commits() {
    let (server, id) = with_final_sink().await;
    let read = server.writer.head().await.unwrap();
    let old = read.catalog.table(SCANS).unwrap();
    let copy = Arc::new(Table { id: TableId(read.catalog.next_id()), ..Table::clone(old) });
    read.check_archived(&copy, read.time).unwrap();
    sleep(Duration::from_secs(180)).await;
    let later = server.writer.head().await.unwrap();
    assert!(later.check_archived(&copy, later.time).is_err());

    let edits = vec![Edit::Recreate(copy.clone()), Edit::KeepOrigin { table: copy.id, origin: SCANS }];
    server.writer.change_catalog(CatalogChange { version: read.catalog.version(), edits }).await.unwrap().unwrap();
    let head = server.writer.head().await.unwrap();
    let windows =
        KeptWindows::of(&head.catalog, head.catalog.require_materialized_view("v").unwrap()).unwrap().unwrap();
    let lost = head.lost_windows(id, "v", &windows, read.time);
    assert!(lost.is_empty() && lost.end > windows.first_kept(read.time), "{lost:?}");
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_remembered_until_every_sink_of_final_windows_has_passed_it() {
    let (server, id) = with_final_sink().await;
    let mut position = server.writer.head().await.unwrap();
    let last =
        futures::TryStreamExt::try_next(&mut server.writer.log().entries(position.next - 1)).await.unwrap().unwrap();
    let mut stand_still = |connector_records| {
        let time = position.time.saturating_add(Duration::from_secs(1));
        position.advance(&TickEntry { index: position.next, time, connector_records, ..TickEntry::clone(&last) }, None);
        position.clone()
    };
    let missed = Vec::from_iter((0..1_000).map(|_| stand_still(Vec::new()).time.next()));
    let later = stand_still(Vec::new());
    assert!(missed.iter().all(|&time| later.stood_still_at(time)));

    let note = later.time.to_string().into();
    stand_still(vec![Arc::new(ConnectorRecord {
        id: ConnectorRecordId::offsets(id),
        revision: 1,
        note,
        read_from: None,
    })]);
    assert!(!stand_still(Vec::new()).stood_still_at(missed[0]));
}

#[tokio::test(start_paused = true)]
async fn a_sink_of_final_windows_keeps_expired_rows_in_the_files_however_long_it_is_away() {
    let minute = Duration::from_secs(60);
    let (server, id) = with_final_sink().await;
    server.writer.submit(batch(rows([(1, START), (2, START.saturating_add(minute))]))).await.unwrap();
    sleep(3 * minute).await;
    assert_eq!(server.ids_in_files().await, [1, 2]);

    let note = START.saturating_add(minute).to_string().into();
    let offset = ConnectorRecord { id: ConnectorRecordId::offsets(id), revision: 1, note, read_from: None };
    let head = server.writer.put_record(offset).await.unwrap().unwrap();
    // The record alone says which windows the sink has, as it must after an upgrade.
    assert!(crate::Position { expiry_holds: Arc::default(), ..head }.delivered_before(id, "v").is_some());
    sleep(65 * minute).await;
    assert_eq!(server.ids_in_files().await, [2]);
}

#[tokio::test(start_paused = true)]
async fn only_the_sink_that_is_furthest_behind_loses_its_rows_when_the_stores_need_the_room() {
    let minute = Duration::from_secs(60);
    let stores = Memory::default();
    let (server, absent) = with_final_sink_on(&stores).await;
    let late = ConnectorId(3);
    let sink = server.writer.latest().catalog.connector("s").unwrap().clone();
    server.edit(Edit::Connect(Arc::new(Connector { id: late, name: "late".into(), ..Connector::clone(&sink) }))).await;
    server.writer.submit(batch(rows([(1, START), (2, START.saturating_add(minute))]))).await.unwrap();
    sleep(3 * minute).await;
    let delivered = START.saturating_add(minute + minute / 2);
    let note = delivered.to_string().into();
    server
        .writer
        .put_record(ConnectorRecord { id: ConnectorRecordId::offsets(late), revision: 1, note, read_from: None })
        .await
        .unwrap();
    let has_lost = |sink, delivered| {
        let head = server.writer.latest();
        let view = head.catalog.require_materialized_view("v").unwrap();
        !head.lost_windows(sink, "v", &KeptWindows::of(&head.catalog, view).unwrap().unwrap(), delivered).is_empty()
    };

    println!("no row is given up for a shortage that it would not end");
    stores.want_room_for(1 << 30);
    assert_eq!(server.ids_in_files().await, [1, 2]);
    assert!(!has_lost(absent, START) && server.writer.latest().owed_since_lapse(absent, "v").is_none());

    stores.want_room_for(1);
    assert_eq!(server.ids_in_files().await, [2]);
    assert!(has_lost(absent, START) && !has_lost(late, delivered));

    assert!(server.writer.latest().owed_since_lapse(absent, "v").is_some());

    println!("the rows do not count as held again once there is room");
    stores.want_room_for(0);
    sleep(3 * minute).await;
    assert_eq!(server.ids_in_files().await, [2]);
    assert!(has_lost(absent, START) && !has_lost(late, delivered));
}

#[tokio::test(start_paused = true)]
async fn held_rows_count_for_the_room_that_their_compressed_files_take() {
    let stores = Memory::default();
    let (server, sink) = with_final_sink_on(&stores).await;
    server.writer.submit(batch(rows((0..10_000).map(|id| (id % 3, START))))).await.unwrap();
    let stored_bytes = async || {
        sleep(Duration::from_secs(180)).await;
        stores.bytes_ever(crate::compaction::TABLES) as u64
    };
    let has_lapsed = || server.writer.latest().owed_since_lapse(sink, "v").is_some();
    stores.want_room_for(stored_bytes().await + 1);
    let exactly = stored_bytes().await;
    assert!(!has_lapsed());
    stores.want_room_for(exactly);
    assert_eq!(server.ids_in_files().await, [0; 0]);
    assert!(has_lapsed());
}
