//! Checks the engine's answers against a recomputation that shares no code with it.
//!
//! The ledger says which batches were acknowledged, under which stamps. From it we make their rows again, apply them to
//! plain maps, and answer a sample of the views with plain loops. Each must equal both the sum of the changes that the
//! subscription sent and a read at the same time.

mod answers;
mod tables;

use std::fmt;

use anyhow::Result;
use deltaflow_client::{Client, Progress, Receipt};
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use self::answers::Question;
use self::tables::Tables;
use crate::traffic::{Dispatch, Traffic};
use crate::{Schema, clock};

/// An entry of the ledger: a batch of which some rows were applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Applied {
    pub dispatch: Dispatch,
    pub receipt: Receipt,
}

/// The sum of a subscription's changes, for the views that will be checked.
pub(crate) struct Sums {
    /// Copies, by view and by the JSON of the row.
    views: HashMap<String, HashMap<Box<str>, i64>>,
    complete: u64,
}

#[derive(Debug, Serialize)]
pub(crate) struct Verdict {
    pub views: usize,
    pub rows: usize,
    /// How many scans the tables held.
    pub held_scans: usize,
    /// One sentence for each answer that differs.
    pub wrong: Vec<String>,
}

/// A value of any of Marrow's types. A timestamp is its microseconds.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Cell {
    Null,
    Number(i64),
    Text(String),
}

type Row = Vec<Cell>;

impl Sums {
    pub(crate) fn new() -> Self {
        Self::of(answers::from_the_start().into_iter().map(|question| question.view))
    }

    pub(crate) fn of(views: impl IntoIterator<Item = String>) -> Self {
        Self { views: views.into_iter().map(|view| (view, HashMap::default())).collect(), complete: 0 }
    }

    pub(crate) fn add(&mut self, progress: &Progress) -> Result<()> {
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

    fn rows(&self, view: &str) -> Option<Vec<(Row, i64)>> {
        let parse = |json: &str| row(serde_json::from_str(json).unwrap_or_default());
        Some(self.views.get(view)?.iter().map(|(json, copies)| (parse(json), *copies)).collect())
    }
}

/// Judges the views as of the last time in `sums`, which must be recent enough for the engine to read at.
pub(crate) async fn judge(
    client: &Client,
    traffic: Traffic,
    ledger: Vec<Applied>,
    sums: Sums,
    late_views: bool,
) -> Result<Verdict> {
    let mut questions = answers::from_the_start();
    if late_views {
        questions.extend(answers::asked_late(&traffic.schema));
    }
    let mut reads = Vec::new();
    for question in &questions {
        let answer = client.read(&question.view, Some(sums.complete)).await?;
        reads.push(answer.rows.into_iter().map(|values| (row(values), 1)).collect());
    }
    let recompute = move || compare(&Tables::replay(&traffic, &ledger, sums.complete), &questions, reads, &sums);
    Ok(tokio::task::spawn_blocking(recompute).await?)
}

/// Holds sums to reads at the same time, for views that we can't recompute. Gives a sentence for each that differs.
pub(crate) async fn differences_from_reads(client: &Client, sums: &Sums) -> Result<Vec<String>> {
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
pub(crate) async fn await_late_views(client: &Client, schema: &Schema) -> Result<u64> {
    let mut time = 0;
    for question in answers::asked_late(schema) {
        time = client.read(&question.view, None).await?.time;
    }
    Ok(time)
}

fn compare(tables: &Tables, questions: &[Question], reads: Vec<Vec<(Row, i64)>>, sums: &Sums) -> Verdict {
    let mut verdict = Verdict { views: questions.len(), rows: 0, held_scans: tables.scans.len(), wrong: Vec::new() };
    // With hundreds of millions of scans, some take a minute each.
    let answers = std::thread::scope(|scope| {
        let threads = questions.iter().map(|question| scope.spawn(|| (question.answer)(tables))).collect_vec();
        threads.into_iter().map(|thread| thread.join().expect("a recomputation does not panic")).collect_vec()
    });
    for (Question { view, .. }, right, read) in itertools::izip!(questions, answers, reads) {
        verdict.rows += right.len();
        for (source, rows) in [("a read", Some(read)), ("the subscription", sums.rows(view))] {
            if let Some(difference) = rows.and_then(|rows| difference(rows, &right)) {
                verdict.wrong.push(format!("at {}, {source} of {view} {difference}", sums.complete));
            }
        }
    }
    verdict
}

fn difference(given: Vec<(Row, i64)>, right: &[Row]) -> Option<String> {
    let surplus = given.into_iter().chain(right.iter().map(|row| (row.clone(), -1))).into_grouping_map().sum();
    let wrong = surplus.into_iter().filter(|(_, copies)| *copies != 0).collect_vec();
    let examples = wrong.iter().take(4).map(|(row, copies)| format!("{copies:+} ({})", row.iter().join(", ")));
    (!wrong.is_empty()).then(|| format!("is off by {} rows, such as {}", wrong.len(), examples.format(", ")))
}

fn row(values: Vec<Value>) -> Row {
    let cell = |value| match value {
        Value::Null => Cell::Null,
        Value::String(text) => clock::parse(&text).map_or(Cell::Text(text), Cell::Number),
        other => other.as_i64().map_or_else(|| Cell::Text(other.to_string()), Cell::Number),
    };
    values.into_iter().map(cell).collect()
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Number(number) => number.fmt(f),
            Self::Text(text) => text.fmt(f),
        }
    }
}

impl From<i64> for Cell {
    fn from(number: i64) -> Self {
        Self::Number(number)
    }
}

impl From<i32> for Cell {
    fn from(number: i32) -> Self {
        Self::Number(number.into())
    }
}

impl From<usize> for Cell {
    fn from(count: usize) -> Self {
        Self::Number(count as i64)
    }
}

impl From<&str> for Cell {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<Option<i64>> for Cell {
    fn from(number: Option<i64>) -> Self {
        number.map_or(Self::Null, Self::Number)
    }
}

#[cfg(test)]
mod tests;
