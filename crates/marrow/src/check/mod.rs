//! Checks the engine's answers against a recomputation that shares no code with it.
//!
//! The ledger says which batches were acknowledged, under which stamps. From it we make their rows again, apply them to
//! plain maps, and answer a sample of the views with plain loops. Each must equal both the sum of the changes that the
//! subscription sent and a read at the same time.

mod answers;
mod tables;

use std::fmt;

use anyhow::Result;
use deltaflow_client::{ApiClient, BatchReceipt, CompletedTime};
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use self::answers::ViewCheck;
use self::tables::RebuiltTables;
use crate::traffic::{Dispatch, ParcelTraffic};
use crate::{MarrowSchema, clock};

/// An entry of the ledger: a batch of which some rows were applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AppliedBatch {
    pub dispatch: Dispatch,
    pub receipt: BatchReceipt,
}

/// The sum of a subscription's changes, for the views that will be checked.
pub(crate) struct Sums {
    /// The multiplicity of each row, by view and by the row's JSON.
    views: HashMap<String, HashMap<Box<str>, i64>>,
    complete: u64,
}

#[derive(Debug, Serialize)]
pub(crate) struct CheckVerdict {
    pub views: usize,
    pub rows: usize,
    /// How many scans the tables held.
    pub held_scans: usize,
    /// One sentence for each answer that differs.
    pub wrong: Vec<String>,
}

/// A value of any of Marrow's types. A timestamp is its microseconds.
#[derive(Clone, PartialEq, Eq, Hash)]
enum AnswerValue {
    Null,
    Number(i64),
    Text(String),
}

type AnswerRow = Vec<AnswerValue>;

impl Sums {
    pub(crate) fn new() -> Self {
        Self::of(answers::from_the_start().into_iter().map(|check| check.view))
    }

    pub(crate) fn of(views: impl IntoIterator<Item = String>) -> Self {
        Self { views: views.into_iter().map(|view| (view, HashMap::default())).collect(), complete: 0 }
    }

    pub(crate) fn add(&mut self, progress: &CompletedTime) -> Result<()> {
        self.complete = progress.complete;
        for changes in &progress.changes {
            let Some(rows) = self.views.get_mut(&changes.view) else { continue };
            for (diff, row) in changes.rows::<&RawValue>()? {
                let (row, copies) = rows.remove_entry(row.get()).unwrap_or_else(|| (row.get().into(), 0));
                if copies + diff != 0 {
                    rows.insert(row, copies + diff);
                }
            }
        }
        Ok(())
    }

    fn rows(&self, view: &str) -> Option<Vec<(AnswerRow, i64)>> {
        let parse = |json: &str| row(serde_json::from_str(json).unwrap_or_default());
        Some(self.views.get(view)?.iter().map(|(json, copies)| (parse(json), *copies)).collect())
    }
}

/// Judges the views as of the last time in `sums`, which must be recent enough for the engine to read at.
pub(crate) async fn judge(
    client: &ApiClient,
    traffic: ParcelTraffic,
    ledger: Vec<AppliedBatch>,
    sums: Sums,
    late_views: bool,
) -> Result<CheckVerdict> {
    let mut checks = answers::from_the_start();
    if late_views {
        checks.extend(answers::asked_late(&traffic.schema));
    }
    let mut reads = Vec::new();
    for check in &checks {
        let answer = client.read(&check.view, Some(sums.complete)).await?;
        reads.push(answer.rows.into_iter().map(|values| (row(values), 1)).collect());
    }
    let recompute = move || compare(&RebuiltTables::replay(&traffic, &ledger, sums.complete), &checks, reads, &sums);
    Ok(tokio::task::spawn_blocking(recompute).await?)
}

/// Compares the summed changes with reads at the same time, for views that have no recomputation. Returns a sentence
/// for each view that differs.
pub(crate) async fn differences_from_reads(client: &ApiClient, sums: &Sums) -> Result<Vec<String>> {
    let mut wrong = Vec::new();
    for view in sums.views.keys() {
        let read = client.read(view, Some(sums.complete)).await?.rows.into_iter().map(row).collect_vec();
        if let Some(difference) = sums.rows(view).and_then(|rows| difference(rows, &read)) {
            wrong.push(format!("at {}, beside a read, a subscription to {view} {difference}", sums.complete));
        }
    }
    Ok(wrong)
}

/// Waits for the late views to catch up, and returns a time at which all had.
pub(crate) async fn await_late_views(client: &ApiClient, schema: &MarrowSchema) -> Result<u64> {
    let mut time = 0;
    for check in answers::asked_late(schema) {
        time = client.read(&check.view, None).await?.time;
    }
    Ok(time)
}

fn compare(
    tables: &RebuiltTables,
    checks: &[ViewCheck],
    reads: Vec<Vec<(AnswerRow, i64)>>,
    sums: &Sums,
) -> CheckVerdict {
    let mut verdict = CheckVerdict { views: checks.len(), rows: 0, held_scans: tables.scans.len(), wrong: Vec::new() };
    // The checks run in parallel, because with hundreds of millions of scans some take a minute each.
    let answers = std::thread::scope(|scope| {
        let threads = checks.iter().map(|check| scope.spawn(|| (check.answer)(tables))).collect_vec();
        threads.into_iter().map(|thread| thread.join().expect("a recomputation does not panic")).collect_vec()
    });
    for (ViewCheck { view, .. }, right, read) in itertools::izip!(checks, answers, reads) {
        verdict.rows += right.len();
        for (source, rows) in [("a read", Some(read)), ("the subscription", sums.rows(view))] {
            if let Some(difference) = rows.and_then(|rows| difference(rows, &right)) {
                verdict.wrong.push(format!("at {}, {source} of {view} {difference}", sums.complete));
            }
        }
    }
    verdict
}

fn difference(given: Vec<(AnswerRow, i64)>, right: &[AnswerRow]) -> Option<String> {
    let surplus = given.into_iter().chain(right.iter().map(|row| (row.clone(), -1))).into_grouping_map().sum();
    let wrong = surplus.into_iter().filter(|(_, copies)| *copies != 0).collect_vec();
    let examples = wrong.iter().take(4).map(|(row, copies)| format!("{copies:+} ({})", row.iter().join(", ")));
    (!wrong.is_empty()).then(|| format!("is off by {} rows, such as {}", wrong.len(), examples.format(", ")))
}

fn row(values: Vec<Value>) -> AnswerRow {
    let cell = |value| match value {
        Value::Null => AnswerValue::Null,
        Value::String(text) => clock::parse(&text).map_or(AnswerValue::Text(text), AnswerValue::Number),
        other => other.as_i64().map_or_else(|| AnswerValue::Text(other.to_string()), AnswerValue::Number),
    };
    values.into_iter().map(cell).collect()
}

impl fmt::Display for AnswerValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Number(number) => number.fmt(f),
            Self::Text(text) => text.fmt(f),
        }
    }
}

impl From<i64> for AnswerValue {
    fn from(number: i64) -> Self {
        Self::Number(number)
    }
}

impl From<i32> for AnswerValue {
    fn from(number: i32) -> Self {
        Self::Number(number.into())
    }
}

impl From<usize> for AnswerValue {
    fn from(count: usize) -> Self {
        Self::Number(count as i64)
    }
}

impl From<&str> for AnswerValue {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<Option<i64>> for AnswerValue {
    fn from(number: Option<i64>) -> Self {
        number.map_or(Self::Null, Self::Number)
    }
}

#[cfg(test)]
mod tests;
