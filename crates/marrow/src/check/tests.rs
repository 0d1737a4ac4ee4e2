use serde_json::json;

use super::*;
use crate::traffic::TrafficLane;

const START_MS: u64 = 1_798_761_600_000;

/// Returns the tables at `time`, as if each batch of twelve seconds' traffic had been stamped when it was due.
fn tables_at(time: u64) -> RebuiltTables {
    let traffic = ParcelTraffic { seed: 1, rate: 20_000, schema: MarrowSchema::default(), trucks: 1, steady: false };
    let dispatches = traffic.opening(START_MS).chain(traffic.stream(START_MS, 0..12_000, TrafficLane::ONLY));
    let apply = |(dispatch, order): (Dispatch, u64)| AppliedBatch {
        receipt: BatchReceipt { stamp: dispatch.due_ms(), order, accepted: 0, refused: Vec::new(), duplicate: false },
        dispatch,
    };
    RebuiltTables::replay(&traffic, &dispatches.zip(0..).map(apply).collect_vec(), time)
}

#[test]
fn every_check_is_of_a_real_view_and_has_an_answer_worth_checking() {
    let schema = MarrowSchema::default();
    let tables = tables_at(START_MS + 12_000);
    let sql = schema.sql() + &schema.late_sql();
    for ViewCheck { view, answer } in answers::from_the_start().into_iter().chain(answers::asked_late(&schema)) {
        assert!(sql.contains(&format!("VIEW {view} AS")), "there is no view {view}");
        assert!(!answer(&tables).is_empty(), "{view} is empty");
    }
}

#[test]
fn a_missing_a_doubled_or_a_changed_row_is_noticed() {
    let given = |rows: &[(i64, i64)]| rows.iter().map(|&(value, copies)| (row(vec![json!(value)]), copies)).collect();
    let right = [vec![AnswerValue::Number(1)], vec![AnswerValue::Number(2)]];
    assert_eq!(difference(given(&[(2, 1), (1, 1)]), &right), None);
    assert_eq!(difference(given(&[(1, 1)]), &right).unwrap(), "is off by 1 rows, such as -1 (2)");
    assert_eq!(difference(given(&[(1, 2), (2, 1)]), &right).unwrap(), "is off by 1 rows, such as +1 (1)");
    assert!(difference(given(&[(1, 1), (3, 1)]), &right).is_some());
}
