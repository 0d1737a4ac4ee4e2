//! A resend gets the first answer however it decodes, and no number of resends makes a tick too large.

use std::num::NonZeroU64;

use deltaflow_model::{Code, Error};
use futures::future::join_all;
use tokio::time::sleep;

use super::*;
use crate::answer::{BatchAnswer, ReceiptDetail};
use crate::entry::{MAX_TICK_BYTES, PASSED_OVER_BYTES, PassedOver, Stamp};
use crate::ledger::Receipts;
use crate::segment::BatchHeader;
use crate::{BatchFingerprint, Reading, Receipt, Refusal};

/// A batch whose body is always the same, and which has been decoded to one row and these `malformed` ones.
fn decoded(producer: &str, sequence: i64, malformed: impl IntoIterator<Item = usize>) -> Batch {
    let refusal = |row| Refusal { row, error: Error::new(Code::BadRow, "not a number") };
    Batch {
        malformed: malformed.into_iter().map(refusal).collect(),
        origin: Some(Origin { producer: producer.into(), sequence, digest: 0, note: None }),
        fingerprint: Some(BatchFingerprint { content: [7; 16], table_name: NonZeroU64::MAX }),
        ..batch(rows([(1, START)]))
    }
}

fn refused_rows(receipt: &Receipt) -> Vec<usize> {
    receipt.refused.iter().map(|refusal| refusal.row).collect()
}

#[tokio::test(start_paused = true)]
async fn the_refused_rows_of_each_producer_are_remembered_across_a_restart() {
    let mut server = Server::with(Table { lateness: None, ..scans() }).await;
    let mut receipts = Vec::new();
    for producer in 0..20 {
        receipts.push(server.writer.submit(decoded(&producer.to_string(), 1, 0..producer)).await.unwrap());
    }
    sleep(Duration::from_secs(200)).await;
    server = Server::start(server.log, RuntimeClock::from(START.saturating_add(Duration::from_hours(1))));
    for (producer, first) in receipts.into_iter().enumerate() {
        let all_well_formed = Batch { rows: rows([(1, START); 30]), ..decoded(&producer.to_string(), 1, []) };
        let second = server.writer.submit(all_well_formed).await.unwrap();
        assert_eq!((second.time, second.accepted, refused_rows(&second)), (first.time, 1, refused_rows(&first)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_list_of_refused_rows_is_remembered_across_a_restart() {
    let mut server = Server::with(scans()).await;
    let late = START.saturating_sub(2 * LATENESS);
    let scattered = |sequence, count: usize| Batch {
        rows: rows((0..count).map(|row| (1, if row % 3 == 0 { late } else { START }))),
        ..decoded("scanner", sequence, (0..count).map(|row| 2 * row + 1))
    };
    let codes = |receipt: &Receipt| Vec::from_iter(receipt.refused.iter().map(|it| (it.row, it.error.code)));
    let mut receipts = Vec::new();
    for (sequence, count) in (0..).zip([500, 50_000, 5_001, 2]) {
        receipts.push(server.writer.submit(scattered(sequence, count)).await.unwrap());
    }
    sleep(Duration::from_secs(200)).await;
    server = Server::start(server.log, RuntimeClock::from(START.saturating_add(Duration::from_secs(300))));
    for (sequence, first) in (0..).zip(receipts) {
        let second = server.writer.submit(decoded("scanner", sequence, [])).await.unwrap();
        assert_eq!((second.time, second.accepted, second.duplicate), (first.time, first.accepted, true));
        assert!(codes(&second) == codes(&first), "batch {sequence}");
    }
}

#[test]
fn lists_of_refused_rows_have_limited_room_of_which_one_owner_takes_half() {
    let stamp = Stamp { time: START, order: 0, judged_at: START };
    let fingerprint = BatchFingerprint { content: [7; 16], table_name: NonZeroU64::MAX };
    let every_other = |rows| BatchAnswer::new(1, 0, (0..rows).step_by(2).map(|row| (row, Code::BadRow)));
    let mut receipts = Receipts::default();
    let apply = |receipts: &mut Receipts, producer: &str, sequence, answer: &BatchAnswer| {
        let origin = Some(Origin { producer: producer.into(), sequence, digest: 0, note: None });
        let detail = Some(ReceiptDetail { fingerprint, answer: answer.clone() });
        let batch = BatchHeader { weight: 1, origin, detail, record: None };
        let has_room = receipts.has_room_for(&batch, &Receipts::default(), 0);
        if has_room {
            receipts.record(&batch, stamp, Duration::ZERO);
        }
        has_room
    };
    let long = every_other(100_000);
    let applied = (0..2_000).take_while(|&sequence| apply(&mut receipts, "careless", sequence, &long)).count();
    assert_eq!(applied, (62_500_usize * 1_024 / 2).div_ceil(long.run_bytes()));
    assert!(apply(&mut receipts, "careless", 2_000, &every_other(200)), "a short list needs no room");
    assert!(apply(&mut receipts, "careful", 0, &long));

    receipts.tidy(&Position { time: START, running: Duration::from_secs(100), ..Position::default() });
    assert!(apply(&mut receipts, "careless", 2_001, &long), "only the 64 latest receipts are left");
}

#[tokio::test(start_paused = true)]
async fn other_content_is_a_conflict_even_if_its_quick_hash_is_the_same() {
    let server = Server::with(scans()).await;
    server.writer.submit(decoded("scanner", 1, [])).await.unwrap();
    let mut crafted = decoded("scanner", 1, []);
    crafted.fingerprint.as_mut().unwrap().content[0] += 1;
    assert_eq!(server.writer.submit(crafted).await.unwrap_err().code, Code::SequenceConflict);
}

#[tokio::test(start_paused = true)]
async fn a_receipt_of_the_previous_release_still_recognises_its_batch() {
    let server = Server::with(scans()).await;
    let first = server.writer.submit(Batch { fingerprint: None, ..decoded("scanner", 1, [0]) }).await.unwrap();
    assert_eq!(server.writer.submit(decoded("scanner", 1, [0])).await.unwrap(), Receipt { duplicate: true, ..first });
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_guard_has_a_conflict_gets_no_receipt() {
    let server = Server::with(scans()).await;
    let reading = Reading { tables: vec![SCANS], time: server.writer.latest().time, expires: None };
    server.writer.submit(batch(rows([(2, START)]))).await.unwrap();
    let guarded = server.writer.submit_if(decoded("scanner", 1, []), reading, None);
    let (guarded, copy) = tokio::join!(guarded, server.writer.submit(decoded("scanner", 1, [])));
    assert_eq!(guarded.unwrap_err().code, Code::Conflict);
    assert!(!copy.unwrap().duplicate);
    assert_eq!(server.ids().await.unwrap(), [2, 1]);
}

#[tokio::test(start_paused = true)]
async fn the_last_note_of_a_load_is_remembered_across_snapshots_and_a_restart() {
    let mut server = Server::with(scans()).await;
    for sequence in 1..=2 {
        let mut noted = decoded("load-0123456789abcdef-file", sequence, []);
        noted.origin.as_mut().unwrap().note =
            Some(Arc::new(crate::LoadNote { table: SCANS, text: sequence.to_string() }));
        server.writer.mark(Some(SCANS), noted.origin.unwrap(), noted.fingerprint.unwrap()).await.unwrap();
        sleep(Duration::from_secs(200)).await;
    }
    server = Server::start(server.log, RuntimeClock::from(START.saturating_add(Duration::from_hours(1))));
    let loads = server.writer.loads(SCANS, &server.writer.head().await.unwrap()).await.unwrap();
    assert_eq!(Vec::from_iter(loads.iter().map(|load| load.note.as_deref())), [Some("2")]);
}

#[tokio::test(start_paused = true)]
async fn only_the_producers_of_a_load_share_their_sequences_between_owners() {
    let server = Server::with(scans()).await;
    let is_duplicate =
        async |name, sequence| server.writer.submit(decoded(name, sequence, [])).await.unwrap().duplicate;
    assert!(!is_duplicate("monday/load-0123456789abcdef", 1).await);
    assert!(is_duplicate("tuesday/load-0123456789abcdef", 1).await);
    assert!(!is_duplicate("tuesday/load-0123456789abcdef", 2).await);
    assert!(is_duplicate("load-0123456789abcdef", 2).await);
    assert!(!is_duplicate("monday/load-5", 1).await && !is_duplicate("tuesday/load-5", 1).await);
}

#[tokio::test(start_paused = true)]
async fn another_owners_load_into_a_former_table_of_the_same_name_does_not_pass_for_this_one() {
    let server = Server::with(scans()).await;
    let mut earlier = decoded("thief/load-0123456789abcdef", 1, []);
    // Of two batches with one fingerprint, only the table makes the digests differ.
    earlier.origin.as_mut().unwrap().digest = 1;
    server.writer.submit(earlier).await.unwrap();
    let outcome = server.writer.submit(decoded("load-0123456789abcdef", 1, [])).await;
    assert_eq!(outcome.unwrap_err().code, Code::SequenceConflict);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_resends_is_spread_over_ticks_that_etcd_accepts() {
    let stores = Memory::default();
    let server = Server::start(stores.log(), RuntimeClock::from(START));
    server.create(scans()).await;
    // Some of the batches have long lists of refused rows, which a tick repeats.
    let resend = |number: usize| match number % 50 {
        0 => Batch { rows: rows([(1, START); 1_000]), ..decoded("scanner", 0, (0..1_000).map(|row| 2 * row)) },
        _ => decoded("scanner", 1, []),
    };
    for number in 0..2 {
        server.writer.submit(resend(number)).await.unwrap();
    }
    let writers = [(); 3].map(|()| Writer::start(server.log.clone(), server.sequencer.link()));
    let resends = (0..36_000).map(|number| {
        tokio::spawn({
            let writer = writers[number % 3].clone();
            let batch = resend(number);
            async move { writer.submit(batch).await.unwrap().duplicate }
        })
    });
    assert!(join_all(Vec::from_iter(resends)).await.into_iter().all(Result::unwrap));

    let ticks = stores.history().ticks;
    for index in 0..ticks.head().await.unwrap() {
        let tick_bytes = ticks.read(index).await.unwrap()[0].len();
        assert!(tick_bytes <= MAX_TICK_BYTES + 1024, "tick {index} has {tick_bytes} bytes");
    }
}

#[test]
fn no_reason_to_pass_over_a_batch_takes_more_room_than_is_allowed_for_it() {
    let stamp = Stamp { time: CommitTime::END, order: u32::MAX, judged_at: CommitTime::END };
    let answer = BatchAnswer::new(100_000, 100_000, [(99_999, Code::TooEarly)].into_iter());
    let format = deltaflow_wire::Format::tagged("tick");
    let bytes = |count| format.encode(&vec![(u32::MAX, PassedOver::Answered(stamp, answer.clone())); count]);
    assert!(bytes(2).len() - bytes(1).len() <= PASSED_OVER_BYTES);
}
