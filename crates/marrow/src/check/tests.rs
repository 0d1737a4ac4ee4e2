//! These tests show that the check notices what is wrong. `testing/program/marrow.rs` shows that it accepts what a real
//! engine answers, and that it fails one whose tables were tampered with.

use itertools::Itertools;

use super::*;
use crate::traffic::{BatchContent, Replanning, TrafficLane};

const START_MS: u64 = 1_798_761_600_000;
const LENGTH_MS: u64 = 25_000;
const ONE_PARTITION: u32 = 20;

fn traffic() -> ParcelTraffic {
    let schema = MarrowSchema { barcodes: true, ..MarrowSchema::default() };
    ParcelTraffic { replanning: Some(Replanning::All), ..ParcelTraffic::new(10_000, schema) }
}

/// Returns the ledger of a run in which each batch was stamped when it was due.
fn ledger() -> Vec<AppliedBatch> {
    let traffic = traffic();
    let stream = traffic.stream(START_MS, 0..LENGTH_MS, TrafficLane::ONLY);
    let apply = |(dispatch, order): (Dispatch, u64)| {
        let accepted = traffic.rows(&dispatch).len() as u64;
        let receipt = BatchReceipt {
            stamp: dispatch.due_ms(),
            order,
            accepted,
            expired: 0,
            refused: Vec::new(),
            duplicate: false,
        };
        AppliedBatch { dispatch, receipt }
    };
    traffic.opening(START_MS, TrafficLane::ONLY).chain(stream).zip(0..).map(apply).collect()
}

/// Returns what an engine would answer if it had applied exactly `applied`.
fn answers_after(applied: &[AppliedBatch]) -> (Vec<ViewRead>, Sums) {
    let traffic = traffic();
    let complete = START_MS + LENGTH_MS;
    let ledger = SortedLedger::new(&traffic, applied, complete);
    let mut content = recompute::run(&ledger, answers::all(&traffic.schema), ONE_PARTITION).views.0;
    let names = traffic.schema.view_names().into_iter().chain(traffic.schema.late_view_names());
    let reads = names.map(|view| (view.clone(), content.remove(&view).unwrap_or_default())).collect_vec();
    let views = reads.iter().map(|(view, read)| (view.clone(), read.fingerprint)).collect();
    (reads.into_iter().map(|(view, read)| (view, Ok(Some(read)))).collect(), Sums { views, complete })
}

#[test]
fn the_answers_do_not_depend_on_the_partitions_and_nearly_all_have_rows() {
    let (reads, sums) = answers_after(&ledger());
    // The partitions are small enough that three are searched for at once.
    let verdict = compare(&traffic(), &ledger(), &reads, &sums, 9);
    assert_eq!((verdict.views, verdict.wrong), (604, Vec::new()));
    let empty = sums.views.iter().filter(|(_, content)| content.rows == 0).map(|(view, _)| view);
    let is_rare = |view: &str| ["_overdue", "damaged_twice", "both_troubles"].iter().any(|end| view.ends_with(end));
    let empty = empty.filter(|view| !is_rare(view)).collect_vec();
    assert!(empty.is_empty(), "{empty:?}");
}

#[test]
fn one_row_too_many_is_noticed_in_every_view_by_read_and_by_subscription() {
    let (mut reads, mut sums) = answers_after(&ledger());
    reads.iter_mut().for_each(|(_, read)| read.as_mut().unwrap().as_mut().unwrap().add("[1]"));
    sums.views.values_mut().for_each(|fingerprint| fingerprint.add("[1]", 1));
    assert_eq!(compare(&traffic(), &ledger(), &reads, &sums, ONE_PARTITION).wrong.len(), 2 * 604);
}

#[test]
fn a_batch_that_was_lost_or_applied_twice_is_noticed() {
    let ledger = ledger();
    let last = |is_it: fn(BatchContent) -> bool| {
        ledger.iter().rposition(|batch| is_it(batch.dispatch.content) && batch.receipt.accepted > 0).unwrap()
    };
    let without = |index: usize| [&ledger[..index], &ledger[index + 1..]].concat();
    let scans = last(|content| content == BatchContent::Scans);
    for (applied, view) in [
        (without(scans), "national_totals"),
        ([&ledger[..], &ledger[scans..=scans]].concat(), "national_totals"),
        (without(last(|content| content == BatchContent::Cancellations)), "weight_bands"),
        (without(last(|content| matches!(content, BatchContent::Replan { .. }))), "tonnage_by_region"),
    ] {
        let (reads, sums) = answers_after(&applied);
        let wrong = compare(&traffic(), &ledger, &reads, &sums, ONE_PARTITION).wrong;
        assert!(wrong.iter().any(|sentence| sentence.contains(view)), "{view}: {wrong:?}");
    }
}

#[test]
fn a_changed_row_is_shown_in_a_small_view_and_noticed_in_a_large_one() {
    let content = |rows: i64, last: &str| {
        let mut content = ViewContent::default();
        (1..rows).for_each(|number| content.add(&format!("[{number}]")));
        content.add(last);
        content
    };
    let summary = "rows, as it should, but not the right ones";
    assert_eq!(content(3, "[8]").difference(&content(3, "[8]")), None);
    assert_eq!(content(3, "[8]").difference(&content(3, "[9]")), Some(format!("has 3 {summary}: +1 [8], -1 [9]")));
    assert_eq!(content(20_000, "[8]").difference(&content(20_000, "[9]")), Some(format!("has 20000 {summary}")));
}
