//! Tests the checks themselves: a short correct record passes, and each way of falsifying it is reported as the right
//! violation.

use serde_json::{Value, json};

use super::Checker;
use crate::record::{Entry, Promise};

const NOW: i64 = 1_800_000_000_000;

/// A batch with one late row is acknowledged, resent, seen by a subscriber and read. Another follows. So do a
/// read that fails for now, a transaction, a read by the PostgreSQL protocol, and one with a revoked token.
fn honest() -> Vec<Value> {
    let name = |sequence| json!({"producer": "till", "sequence": sequence});
    let exchange =
        |began_after, status, body| json!({"gateway": "", "began_after": began_after, "status": status, "body": body});
    let sending = |sequence, rows| json!({"sending": {"name": name(sequence), "table": "sales", "is_delete": false, "rows": rows}});
    let wrote =
        |sequence, exchange| json!({"wrote": {"batch": name(sequence), "is_impostor": false, "exchange": exchange}});
    let receipt = |duplicate| json!({"time": NOW, "order": 0, "refused": [{"row": 1}], "duplicate": duplicate});
    let heard = |lines| json!({"heard": {"subscription": 1, "lines": lines}});
    let complete = |time| json!({"complete": time, "sealed": time - 14_000});
    let change = json!({"view": "spenders", "time": NOW, "changes": [[1, ["Ann", 5]]]});
    let read = exchange(8, 200, json!({"time": NOW + 50, "rows": [["Ann", 5]]}));
    let both = json!([["Ann", 5], ["Bo", 1]]);
    vec![
        json!({"created": {"views": ["spenders"], "in_doubt": false, "exchange": exchange(0, 200, json!({}))}}),
        json!({"subscribed": {"subscription": 1, "views": ["spenders"], "exchange": exchange(1, 200, json!({}))}}),
        heard(json!([complete(NOW - 50)])),
        sending(1, json!([["Ann", "tea", 5, NOW], ["Ann", "tea", 7, NOW - 20_000]])),
        wrote(1, exchange(4, 207, receipt(false))),
        wrote(1, exchange(5, 207, receipt(true))),
        heard(json!([change, complete(NOW + 50)])),
        json!({"listed": exchange(7, 200, json!({"time": NOW + 50, "rows": [["spenders"]]}))}),
        json!({"read": {"view": "spenders", "how": "latest", "exchange": read}}),
        sending(2, json!([["Bo", "jam", 1, NOW - 12_000]])),
        wrote(2, exchange(10, 200, json!({"time": NOW + 100, "order": 0, "refused": [], "duplicate": false}))),
        json!({"began": {"is_cluster": true}}),
        json!({"read": {"view": "spenders", "how": "latest", "exchange": exchange(12, 503, json!({}))}}),
        json!({"transferred": {"number": 7, "manner": "insert", "outcome": "committed"}}),
        json!({"audited": exchange(14, 200, json!({"rows": [[7]]}))}),
        json!({"read": {"view": "spenders", "how": "postgres", "exchange": exchange(15, 200, json!({"rows": both}))}}),
        json!({"knocked": {"has_right": false, "exchange": exchange(16, 401, json!({}))}}),
    ]
}

fn broken_promises(events: Vec<Value>) -> Vec<Promise> {
    let mut checker = Checker::default();
    for (line, event) in (1..).zip(events) {
        checker.see(line, &Entry { clock: NOW, event: serde_json::from_value(event).unwrap() });
    }
    checker.conclude().unwrap().violations.iter().map(|violation| violation.promise).collect()
}

#[test]
fn an_honest_record_passes() {
    assert_eq!(broken_promises(honest()), []);
}

#[test]
fn each_lie_is_caught() {
    let lies = [
        ("a batch is lost", 9, "/read/exchange/body/rows", json!([]), Promise::RightAnswer),
        ("a batch counts twice", 7, "/heard/lines/0/changes/0/0", json!(2), Promise::RightAnswer),
        ("a change comes after its stamp", 7, "/heard/lines/0/time", json!(NOW + 50), Promise::RightAnswer),
        ("a change comes before its stamp", 7, "/heard/lines/0/time", json!(NOW - 50), Promise::RightAnswer),
        ("a resend gets a new stamp", 6, "/wrote/exchange/body/time", json!(NOW + 1), Promise::KeptOnce),
        ("a resend is called new", 6, "/wrote/exchange/body/duplicate", json!(false), Promise::KeptOnce),
        ("a read is stale", 9, "/read/exchange/body/time", json!(NOW), Promise::OnlyForward),
        ("a complete time is reopened", 11, "/wrote/exchange/body/time", json!(NOW + 50), Promise::OnlyForward),
        ("a stamp is hours ahead", 11, "/wrote/exchange/body/time", json!(NOW + 7_200_000), Promise::OnlyForward),
        ("a timely row is refused", 4, "/sending/rows/1/3", json!(NOW - 10_000), Promise::Lateness),
        ("an ancient row is accepted", 10, "/sending/rows/0/3", json!(NOW - 60_000), Promise::Lateness),
        ("a seal is broken", 7, "/heard/lines/1/sealed", json!(NOW - 11_000), Promise::Lateness),
        ("a view is forgotten", 8, "/listed/body/rows", json!([]), Promise::Catalog),
        ("an outage is called the end", 13, "/read/exchange/status", json!(500), Promise::Progress),
        ("a commit is lost", 15, "/audited/body/rows", json!([]), Promise::KeptOnce),
        ("a commit counts twice", 15, "/audited/body/rows", json!([[7], [7]]), Promise::KeptOnce),
        (
            "a read that tells no time is stale",
            16,
            "/read/exchange/body/rows",
            json!([["Ann", 5]]),
            Promise::RightAnswer,
        ),
        ("a revoked token is let in", 17, "/knocked/exchange/status", json!(200), Promise::Access),
        ("a refused commit counts", 14, "/transferred/outcome", json!({"refused": "40001"}), Promise::KeptOnce),
        ("a good commit is refused", 14, "/transferred/outcome", json!({"refused": "42601"}), Promise::Progress),
    ];
    for (lie, line, field, value, promise) in lies {
        let mut events = honest();
        *events[line - 1].pointer_mut(field).unwrap() = value;
        assert!(broken_promises(events).contains(&promise), "not caught: {lie}");
    }
}
