//! Tracks the rows for which an expression has failed. Usually there are none, and then nothing is allocated.

use deltaflow_model::{Code, Column, Error, Layout, Value};

/// The first error of each row that has one, in increasing order of rows.
#[derive(Clone, Default)]
pub(crate) struct Failures(Vec<(u32, Error)>);

impl Failures {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|&(row, _)| row)
    }

    pub(crate) fn contains(&self, row: u32) -> bool {
        self.0.binary_search_by_key(&row, |&(row, _)| row).is_ok()
    }

    /// Records a failure. `row` must be greater than every row that is already recorded.
    pub(crate) fn push(&mut self, row: u32, error: Error) {
        debug_assert!(self.0.last().is_none_or(|&(last, _)| last < row), "failures must be pushed in order");
        self.0.push((row, error));
    }

    /// Adds the `later` failures of the rows that have none yet.
    pub(crate) fn merge(&mut self, later: Self) {
        if !later.is_empty() {
            self.0.extend(later.0);
            self.0.sort_by_key(|&(row, _)| row);
            self.0.dedup_by_key(|&mut (row, _)| row);
        }
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(u32) -> bool) {
        self.0.retain(|&(row, _)| keep(row));
    }

    /// Maps each row to a new number. The mapping must preserve the order of the rows.
    pub(crate) fn renumber(mut self, number: impl Fn(u32) -> u32) -> Self {
        self.0.iter_mut().for_each(|(row, _)| *row = number(*row));
        self
    }

    /// The failures of these `rows`, which are in increasing order, numbered by their positions in that list.
    pub(crate) fn gather(&self, rows: &[u32]) -> Self {
        let kept = |(row, error): &(u32, Error)| Some((rows.binary_search(row).ok()? as u32, error.clone()));
        Self(self.0.iter().filter_map(kept).collect())
    }

    pub(crate) fn into_vec(self) -> Vec<(u32, Error)> {
        self.0
    }

    /// For each of `len` rows, null, or the [description](crate::Expr::description_of) of its error.
    pub(crate) fn described(self, len: usize) -> Column {
        let mut texts = vec![Value::Null; len];
        for (row, error) in self.0 {
            texts[row as usize] = Value::Bytes(crate::Expr::description_of(&error).into());
        }
        Column::from_values(Layout::Bytes, texts.iter().map(Value::as_ref))
    }
}

/// The error that one of the texts of [`Failures::described`] stands for.
pub(super) fn described_error(description: &str) -> Error {
    let (code, message) = description.split_once(' ').expect("a description has both");
    Error::new(Code::ALL[code.parse::<usize>().expect("a description begins with a number")], message)
}
