//! Compares what an engine reported with what PostgreSQL answered, and with what another engine reported.

use std::collections::BTreeMap;

use deltaflow_model::{Chunk, CommitTime, Diff, ValueRef};
use deltaflow_scalar::{Interval, text};
use itertools::Itertools;

use crate::actual::Record;
use crate::expected::Answer;
use crate::generate::{Kind, START};
use crate::script::{Comparison, Row, tuple};

/// At every time that the view completed, its changes so far sum to the right answer.
pub(crate) fn against_postgres(record: &Record<'_>, answers: &BTreeMap<CommitTime, Answer>) {
    let name = &record.statement.name;
    if let (true, Some((opened, _))) = (record.lasted, record.changes.first_key_value()) {
        assert!(record.changes.keys().eq(answers.range(opened..).map(|(time, _)| time)), "{name} skipped a time");
    }
    let mut content = None::<Chunk>;
    let mut errors = 0;
    for (time, changes) in &record.changes {
        let moment = format!("{name} at +{:?}", time.since(START));
        assert_eq!(
            changes.rows.consolidate().len(),
            changes.rows.len(),
            "the changes of {moment} are not consolidated"
        );
        let sum = Chunk::concat(&content.into_iter().chain([changes.rows.clone()]).collect_vec()).consolidate();
        assert!(sum.diffs().iter().all(|&diff| diff > 0), "{moment} has retracted a row that it never had");
        errors += changes.errors.iter().map(|(diff, _)| diff).sum::<Diff>();
        assert!(errors >= 0, "{moment} has retracted an error that it never had");

        let may_be_anothers = record.has_shared_errors && record.statement.comparison == Comparison::MayFail;
        assert!(
            (errors > 0) == answers[time].is_none() || errors > 0 && may_be_anothers,
            "whether {moment} fails; its errors changed by {:?}",
            changes.errors
        );
        match (&answers[time], record.statement.comparison) {
            (None, _) => {}
            (Some(rows), Comparison::Ambiguous) => {
                assert_eq!(sum.diffs().iter().sum::<Diff>(), rows.len() as Diff, "the size of {moment}")
            }
            (Some(rows), _) => same_rows(record, &sum, rows, &moment),
        }
        content = Some(sum);
    }
}

/// Replicas take turns to feed a subscriber, so their changes must be the very same, down to the scale of a numeric.
pub(crate) fn against_replica(record: &Record<'_>, replica: &Record<'_>) {
    let opened_together = record.changes.keys().next() == replica.changes.keys().next();
    for (time, changes) in record.changes.iter().skip(usize::from(!opened_together)) {
        let moment = format!("{} at +{:?}", record.statement.name, time.since(START));
        assert!(replica.changes[time] == *changes, "replicas differ on {moment}");
    }
}

fn same_rows(record: &Record<'_>, ours: &Chunk, theirs: &[Row], moment: &str) {
    let print = |(value, &ty)| (value != ValueRef::Null).then(|| text::to_string(value, ty));
    let ours = ours
        .diffs()
        .iter()
        .enumerate()
        .map(|(row, &diff)| (ours.row(row).zip(&record.types).map(print).collect(), diff));
    let mut surplus = BTreeMap::<Row, Diff>::new();
    for (row, diff) in ours.chain(theirs.iter().map(|row| (row.clone(), -1))) {
        let values = row.into_iter().zip_eq(&record.statement.kinds);
        *surplus
            .entry(values.map(|(value, &kind)| value.map(|value| canonical(value, kind))).collect())
            .or_default() += diff;
    }
    let wrong = surplus
        .iter()
        .filter(|(_, diff)| **diff != 0)
        .take(10)
        .map(|(row, diff)| format!("\n  {diff:+} {}", tuple(row)))
        .join("");
    assert!(wrong.is_empty(), "{moment} should have {} rows, and has these too many or too few:{wrong}", theirs.len());
}

/// One text for all the values that SQL holds to be equal.
fn canonical(value: String, kind: Kind) -> String {
    match kind {
        Kind::Number if value.contains('.') => value.trim_end_matches('0').trim_end_matches('.').into(),
        Kind::Span => value.parse::<Interval>().expect("it is an interval").span().to_string(),
        Kind::Float if value == "-0" => "0".into(),
        _ => value,
    }
}
