//! What a client is told: stamps, refusals and the answers to resends.

use std::collections::BTreeMap;

use deltaflow_model::{Code, Error};
use futures::future::join_all;
use tokio::time::sleep;

use super::*;
use crate::entry::{PassedOver, Stamp};
use crate::ledger::Receipts;
use crate::segment::BatchHeader;
use crate::{Receipt, Refusal, ScriptedClock};

fn refused(receipt: &Receipt) -> Vec<(usize, Code)> {
    receipt.refused.iter().map(|refusal| (refusal.row, refusal.error.code)).collect()
}

#[tokio::test(start_paused = true)]
async fn refusals_count_rows_as_the_request_did() {
    let server = Server::with(Table { earliness: Some(LATENESS), ..scans() }).await;
    let late = START.saturating_sub(2 * LATENESS);
    let early = START.saturating_add(2 * LATENESS);
    let malformed = [0, 2, 6].map(|row| Refusal { row, error: Error::new(Code::BadRow, "not a number") }).into();
    let sent = Batch { malformed, ..batch(rows([(1, late), (3, START), (4, early), (5, START)])) };

    let receipt = server.writer.submit(sent).await.unwrap();
    let expected = [(0, Code::BadRow), (1, Code::TooLate), (2, Code::BadRow), (4, Code::TooEarly), (6, Code::BadRow)];
    assert_eq!((receipt.accepted, refused(&receipt)), (2, expected.into()));
    assert!(receipt.refused[1].error.message.contains("is before 2027-01-15T07:59:00"), "the message names the cutoff");
    assert_eq!(server.ids().await.unwrap(), [3, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_resend_gets_the_first_answer_though_its_rows_are_now_too_late() {
    let server = Server::with(scans()).await;
    let sent = || numbered(7, rows([(1, START), (2, START.saturating_sub(2 * LATENESS))]));
    let first = server.writer.submit(sent()).await.unwrap();
    sleep(3 * LATENESS).await;
    assert_eq!(server.writer.submit(sent()).await.unwrap(), Receipt { duplicate: true, ..first });
}

#[tokio::test(start_paused = true)]
async fn copies_in_one_segment_apply_once() {
    let server = Server::with(scans()).await;
    let copies = [1, 2, 1, 2, 3, 1].map(|id| server.writer.submit(numbered(id, rows([(id, START), (-id, START)]))));
    let receipts: Vec<Receipt> = join_all(copies).await.into_iter().map(Result::unwrap).collect();
    assert_eq!(
        receipts.iter().map(|receipt| receipt.duplicate).collect::<Vec<_>>(),
        [false, false, true, true, false, true]
    );
    assert!(receipts[0].order < receipts[1].order && receipts[1].order < receipts[4].order);
    assert_eq!(server.ids().await.unwrap(), [1, -1, 2, -2, 3, -3]);
}

#[tokio::test(start_paused = true)]
async fn a_sequence_is_used_up_only_by_applying_something() {
    let server = Server::with(scans()).await;
    let submit = |rows| server.writer.submit(numbered(1, rows));
    assert_eq!(submit(rows([(1, START.saturating_sub(2 * LATENESS))])).await.unwrap().accepted, 0);
    assert_eq!(submit(rows([])).await.unwrap().accepted, 0);
    assert_eq!(submit(rows([(2, START)])).await.unwrap().accepted, 1);
    assert_eq!(submit(rows([(3, START)])).await.unwrap_err().code, Code::SequenceConflict);
    let as_delete = Batch { op: Op::Delete, ..numbered(1, rows([(2, START)])) };
    assert_eq!(server.writer.submit(as_delete).await.unwrap_err().code, Code::SequenceConflict);
}

#[tokio::test(start_paused = true)]
async fn old_sequences_are_known_in_any_order_and_across_restarts() {
    let mut server = Server::with(Table { lateness: None, ..scans() }).await;
    let sequences: Vec<i64> = [i64::MAX, i64::MIN].into_iter().chain((0..100).map(|n| n * 37 % 101)).collect();
    let submit = async |server: &Server, sequence| server.writer.submit(numbered(sequence, rows([(1, START)]))).await;
    for &sequence in &sequences {
        assert!(!submit(&server, sequence).await.unwrap().duplicate);
    }
    sleep(Duration::from_secs(50)).await;
    assert!(submit(&server, i64::MAX).await.unwrap().duplicate, "it is less than a minute old");

    sleep(Duration::from_secs(200)).await;
    server = Server::start(server.log, RuntimeClock::from(START.saturating_add(Duration::from_hours(6 * 24))));
    let (forgotten, latest) = sequences.split_at(sequences.len() - 64);
    for &sequence in forgotten {
        assert_eq!(submit(&server, sequence).await.unwrap_err().code, Code::AlreadyApplied);
    }
    for &sequence in latest {
        assert!(submit(&server, sequence).await.unwrap().duplicate);
    }
    assert!(!submit(&server, 100 * 37 % 101).await.unwrap().duplicate, "the one gap is still free");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_saves_the_new_receipts_and_a_restart_finds_them_all() {
    let stores = Memory::default();
    let mut server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(Table { lateness: None, ..scans() }).await;
    let submit = async |server: &Server, producer: i64, sequence| {
        let origin = Some(Origin { producer: producer.to_string(), sequence, digest: 0, note: None });
        server.writer.submit(Batch { origin, ..batch(rows([(1, START)])) }).await
    };
    let idle = submit(&server, -1, 0).await.unwrap();
    let mut saved = BTreeMap::new();
    for second in 0..200 {
        tokio::join!(join_all((0..50).map(|busy| submit(&server, busy, second))), sleep(Duration::from_secs(1)));
        for name in stores.names("snapshots").into_iter().filter(|name| name.extension() == "receipts") {
            saved.insert(name.clone(), server.log.blobs.get(&name).await.unwrap().unwrap().len());
        }
    }
    let bytes_a_receipt = saved.values().sum::<usize>() / (200 * 50);
    assert!(bytes_a_receipt < 40, "{bytes_a_receipt} bytes were saved for each receipt, which takes about 20");

    server = Server::start(server.log, RuntimeClock::from(START.saturating_add(Duration::from_hours(1))));
    assert_eq!(submit(&server, -1, 0).await.unwrap(), Receipt { duplicate: true, ..idle });
    assert_eq!(submit(&server, 7, 0).await.unwrap_err().code, Code::AlreadyApplied);
    for sequence in 200 - 64..=200 {
        assert_eq!(submit(&server, 7, sequence).await.unwrap().duplicate, sequence < 200);
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_over_a_week_forgets_no_producer() {
    let mut server = Server::with(Table { lateness: None, ..scans() }).await;
    for (hours, duplicate) in [(1, false), (8 * 24, true), (16 * 24, true)] {
        server = Server::start(server.log, RuntimeClock::from(START.saturating_add(Duration::from_hours(hours))));
        assert_eq!(server.writer.submit(numbered(1, rows([(1, START)]))).await.unwrap().duplicate, duplicate);
        sleep(Duration::from_secs(40)).await;
    }
}

#[test]
fn a_producer_that_was_idle_for_over_a_week_begins_afresh() {
    let mut receipts = Receipts::default();
    let mut send = |hours, digest| {
        let running = Duration::from_hours(hours);
        let stamp = Stamp { time: START.saturating_add(running), order: 0, judged_at: START };
        let origin = Origin { producer: "scanner".into(), sequence: 1, digest, note: None };
        let objection = receipts.objection(&origin, None, stamp, running);
        if objection.is_none() {
            receipts.record(&BatchHeader { weight: 1, origin: Some(origin), ..BatchHeader::default() }, stamp, running);
        }
        objection
    };
    assert_eq!(send(1, 1), None);
    assert_eq!(send(7 * 24 + 1, 2), Some(PassedOver::SequenceConflict));
    assert_eq!(send(8 * 24, 2), None);
    assert!(matches!(send(8 * 24 + 1, 2), Some(PassedOver::Duplicate(_))));
}

#[tokio::test(start_paused = true)]
async fn rows_are_judged_again_when_the_clock_leaps() {
    let clock = Arc::new(ScriptedClock::new(START));
    let server = Server::start(Memory::default().log(), clock.clone());
    server.create(scans()).await;
    let later = START.saturating_add(Duration::from_hours(2));
    clock.set(later);
    let receipt = server.writer.submit(batch(rows([(1, START), (2, later)]))).await.unwrap();
    assert_eq!(refused(&receipt), [(0, Code::TooLate)]);
    assert_eq!(server.ids().await.unwrap(), [2]);
}

#[tokio::test(start_paused = true)]
async fn one_late_row_fails_a_whole_transaction() {
    let server = Server::with(scans()).await;
    let write = |id, at| (SCANS, Op::Upsert, rows([(id, at)]));
    let refusal = server.writer.transact(vec![write(1, START), write(2, CommitTime(0))]).await.unwrap_err();
    assert_eq!(refusal.code, Code::TooLate);
    server.writer.transact(vec![write(3, START), write(4, START)]).await.unwrap();
    assert_eq!(server.ids().await.unwrap(), [3, 4]);
}

#[tokio::test(start_paused = true)]
async fn of_two_changes_to_one_version_one_is_applied() {
    let server = Server::with(scans()).await;
    let drop_scans =
        || server.writer.change_catalog(CatalogChange { version: 1, edits: vec![Edit::Drop("scans".into())] });
    let outcomes = join_all([drop_scans(), drop_scans()]).await;
    assert_eq!(outcomes.into_iter().filter_map(Result::unwrap).count(), 1);
    assert_eq!(server.writer.submit(batch(rows([(1, START)]))).await.unwrap_err().code, Code::UndefinedTable);
}

#[tokio::test(start_paused = true)]
async fn with_no_sequencer_the_answer_is_in_doubt() {
    let Server { writer, sequencer, .. } = Server::with(scans()).await;
    drop(sequencer);
    assert_eq!(writer.submit(batch(rows([(1, START)]))).await.unwrap_err().code, Code::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_receipt_counts_the_accepted_rows_that_had_expired_already() {
    let server = Server::with(Table { lateness: None, retention: Some(LATENESS), ..scans() }).await;
    let sent = || numbered(1, rows([(1, START), (2, START.saturating_sub(2 * LATENESS))]));
    let receipt = server.writer.submit(sent()).await.unwrap();
    assert_eq!((receipt.accepted, receipt.expired), (2, 1));

    tokio::time::sleep(2 * LATENESS).await;
    assert_eq!(server.writer.submit(sent()).await.unwrap(), Receipt { duplicate: true, ..receipt });
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_no_room_refuses_new_producers_and_gaps_and_forgets_nothing() {
    let start = |log: Log, from| {
        let sequencer = Sequencer::configured(Default::default(), 0, log.clone(), RuntimeClock::from(from), 0);
        Server { writer: Writer::start(log.clone(), sequencer.link()), log, sequencer }
    };
    let mut server = start(Memory::default().log(), START);
    server.create(Table { lateness: None, ..scans() }).await;
    let submit = async |server: &Server, producer: usize, sequence| {
        let origin = Some(Origin { producer: producer.to_string(), sequence, digest: 0, note: None });
        server.writer.submit(Batch { origin, ..batch(rows([(1, START)])) }).await
    };
    let mut applied = 0;
    for first in (0..52_000).step_by(1_000) {
        let answers = join_all((first..first + 1_000).map(|producer| submit(&server, producer, 0))).await;
        applied += answers.iter().flatten().count();
    }
    assert_eq!(applied, 50_000);

    sleep(Duration::from_secs(200)).await;
    server = start(server.log, START.saturating_add(Duration::from_hours(24)));
    assert_eq!(submit(&server, 60_000, 0).await.unwrap_err().code, Code::TooLarge);
    assert!(submit(&server, 0, 0).await.unwrap().duplicate);
    for sequence in 1..64 {
        assert!(!submit(&server, 0, 10 * sequence).await.unwrap().duplicate);
    }
    assert_eq!(submit(&server, 0, 1_000).await.unwrap_err().code, Code::TooLarge);
    assert!(!submit(&server, 0, 631).await.unwrap().duplicate, "consecutive sequences take no room");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_makes_many_producers_leaves_room_for_the_others() {
    let log = Memory::default().log();
    let sequencer = Sequencer::configured(Default::default(), 0, log.clone(), RuntimeClock::from(START), 0);
    let server = Server { writer: Writer::start(log.clone(), sequencer.link()), log, sequencer };
    server.create(Table { lateness: None, ..scans() }).await;
    let applied = async |pattern: &str, producers: usize| {
        let submit = |number: usize| {
            let origin = Some(Origin {
                producer: pattern.replace('#', &number.to_string()),
                sequence: 0,
                digest: 0,
                note: None,
            });
            server.writer.submit(Batch { origin, ..batch(rows([(1, START)])) })
        };
        let mut applied = 0;
        for first in (0..producers).step_by(1_000) {
            applied += join_all((first..first + 1_000).map(submit)).await.iter().flatten().count();
        }
        applied
    };
    assert_eq!(applied("careless/#", 33_000).await, 31_250);
    assert_eq!(applied("stolen/#", 16_000).await, 15_625);
    // Those two owners have taken only their first 64 producers each from the common room.
    assert_eq!(applied("unowned-#", 51_000).await, 50_000 - 2 * 64);
    assert_eq!(applied("truck-#/boot", 12_000).await, 12_000);
    assert_eq!(applied("careful/#", 1_000).await, 1_000);
}

#[test]
fn a_producer_that_leaves_many_gaps_leaves_room_for_the_others() {
    let stamp = Stamp { time: START, order: 0, judged_at: START };
    let origin = |producer: String, sequence| Origin { producer, sequence, digest: 0, note: None };
    let mut receipts = Receipts::default();
    let mut apply = |origin: Origin, running| {
        let batch = BatchHeader { origin: Some(origin), weight: 1, ..BatchHeader::default() };
        let has_room = receipts.has_room_for(&batch, &Receipts::default(), 0);
        if has_room {
            receipts.record(&batch, stamp, running);
        }
        has_room
    };
    let mut gaps = 0;
    while apply(origin("stolen".into(), 2 * gaps), Duration::from_millis(gaps as u64)) {
        gaps += 1;
    }
    assert!((0..39_000).all(|truck| apply(origin(format!("truck-{truck}"), 0), Duration::from_hours(1))));
}

/// Records a batch if there is room for it in this many mebibytes, and says whether there was.
fn fits(receipts: &mut Receipts, budget_mib: usize, producer: String, sequence: i64) -> bool {
    let origin = Some(Origin { producer, sequence, digest: 0, note: None });
    let batch = BatchHeader { origin, weight: 1, ..BatchHeader::default() };
    let has_room = receipts.has_room_for(&batch, &Receipts::default(), budget_mib << 20);
    if has_room {
        receipts.record(&batch, Stamp { time: START, order: 0, judged_at: START }, Duration::ZERO);
    }
    has_room
}

#[test]
fn producers_and_their_gaps_are_refused_before_they_fill_a_small_budget() {
    let mut receipts = Receipts::default();
    let mut admitted = |name: fn(usize) -> String| (0..).take_while(|&n| fits(&mut receipts, 256, name(n), 0)).count();
    let counts = [admitted(|n| format!("fleet/{n}")), admitted(|n| n.to_string()), admitted(|n| format!("{n}/boot"))];
    assert!(counts.iter().all(|&count| count > 1_000), "nobody is kept out by those before: {counts:?}");
    assert!(counts.iter().sum::<usize>() * 4_096 < 96 << 20, "{counts:?} have no room for all their receipts");

    let mut gaps = |n: usize| (1..64).take_while(|turn| fits(&mut receipts, 256, n.to_string(), turn << 40)).count();
    assert_eq!(gaps(0), 63);
    let first_refused = (1..counts[1]).find(|&n| gaps(n) < 63).expect("gaps take memory too");
    let name = || (first_refused + 1).to_string();
    assert!((1..200).all(|sequence| fits(&mut receipts, 256, name(), sequence)), "a known producer carries on");
    assert!(fits(&mut receipts, 256, name(), 205), "even if a few of its batches arrive out of order");
}

#[test]
fn half_a_gibibyte_has_room_for_a_fleet_beside_an_owner_that_has_taken_all_it_can() {
    let mut receipts = Receipts::default();
    assert!((0..).take_while(|n| fits(&mut receipts, 512, format!("stolen/{n}"), 0)).count() > 24_000);
    assert!((0..39_000).all(|n| fits(&mut receipts, 512, format!("scanner-{n}"), 0)));
}

#[tokio::test(start_paused = true)]
async fn batches_that_apply_nothing_wait_while_too_many_are_remembered() {
    let log = Memory::default().log();
    let sequencer = Sequencer::configured(Default::default(), 256 << 20, log.clone(), RuntimeClock::from(START), 0);
    let server = Server { writer: Writer::start(log.clone(), sequencer.link()), log, sequencer };
    server.create(scans()).await;
    let began = tokio::time::Instant::now();
    for first in (0..36_000).step_by(4_000) {
        let answers = join_all((first..first + 4_000).map(|n| server.writer.submit(numbered(n, rows([]))))).await;
        assert!(answers.iter().all(|answer| answer.as_ref().err().is_none_or(|it| it.code == Code::Overloaded)));
    }
    assert!(began.elapsed() >= crate::lateness::ADMISSION_WINDOW, "the last waited until the first were forgotten");
    assert!(began.elapsed() < 2 * crate::lateness::ADMISSION_WINDOW);
    assert_eq!(server.writer.submit(numbered(0, rows([(1, START)]))).await.unwrap().accepted, 1);
}

/// The position after this many `days` of running, with the catalog of `position`.
fn days_on(position: &crate::Position, days: u64) -> crate::Position {
    let running = Duration::from_hours(24 * days);
    crate::Position { time: START.saturating_add(running), running, ..position.clone() }
}

fn batch_of(producer: &str, sequence: i64) -> BatchHeader {
    BatchHeader {
        weight: 1,
        origin: Some(Origin { producer: producer.into(), sequence, digest: 0, note: None }),
        ..BatchHeader::default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_loaded_file_is_remembered_while_its_table_may_have_its_rows() {
    const FILE: &str = "etl/load-0123456789abcdef";
    let month = Some(Duration::from_hours(30 * 24));
    let expiring = Table { retention: month, earliness: Some(LATENESS), ..scans() };
    // Each case has a table, the origin in the file's mark, and the last of the days below on which the file is known.
    for (table, origin, last_day) in [
        (Table { retention: None, ..scans() }, Some(SCANS.0), 1_000),
        (Table { earliness: None, ..expiring.clone() }, Some(SCANS.0), 1_000),
        (expiring.clone(), None, 1_000),
        (expiring, Some(SCANS.0), 30),
        (scans(), Some(SCANS.0 + 99), 7),
    ] {
        let position = Server::with(table).await.writer.head().await.unwrap();
        let mut receipts = Receipts::default();
        let batches = [batch_of(FILE, 1), batch_of(&format!("{FILE}-parts"), 1)];
        let mark = origin.map(|origin| batch_of(FILE, 1 << 60 | origin as i64));
        for batch in batches.iter().chain(&mark) {
            receipts.record(batch, Stamp { time: START, order: 0, judged_at: START }, Duration::ZERO);
        }
        for day in [7, 8, 30, 40, 1_000] {
            let now = days_on(&position, day);
            receipts.tidy(&now);
            let stamp = Stamp { time: now.time, order: 0, judged_at: now.time };
            for origin in batches.iter().flat_map(|batch| &batch.origin) {
                let is_known = receipts.objection(origin, None, stamp, now.running).is_some();
                assert_eq!(is_known, day <= last_day, "{origin:?} on day {day} of {last_day}");
            }
        }
    }
}

#[test]
fn old_files_keep_out_only_their_owners_new_files() {
    const BUDGET_BYTES: usize = 256 << 20;
    let mut receipts = Receipts::default();
    let has_room =
        |receipts: &Receipts, name: &str| receipts.has_room_for(&batch_of(name, 1), &Receipts::default(), BUDGET_BYTES);
    let mut files = 0;
    for round in 0..8 {
        let now = days_on(&crate::Position::default(), 8 * round);
        receipts.tidy(&now);
        for name in (files..files + 5_000).map(|file| format!("load-{file:016x}")) {
            if has_room(&receipts, &name) {
                receipts.record(&batch_of(&name, 1), Stamp { time: now.time, order: 0, judged_at: START }, now.running);
                files += 1;
            }
        }
    }
    // An eighth of the budget holds 15,738 dormant files, so the fourth round is the last that gets in.
    assert_eq!(files, 20_000);
    assert!(has_room(&receipts, "scanner") && has_room(&receipts, "etl/load-0123456789abcdef"));
}
