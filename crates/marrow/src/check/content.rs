//! The content of views, in a form whose size does not depend on theirs.
//!
//! A row is its JSON text, as the API writes it. A view is summarised by the sum of its rows' hashes, which does not
//! depend on their order and can be built from changes or in parts.

use std::fmt::Write;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use itertools::Itertools;

use crate::clock::Micros;
use crate::network::ScanKind;
use crate::parcel_id::ParcelId;

/// The rows of a view up to this size are also kept, so that a report can say which of them are wrong. It covers all
/// but a dozen of the 600 views, and bounds what the check keeps of them to a few hundred megabytes.
const MAX_LISTED_ROWS: usize = 10_000;
const EXAMPLES: usize = 4;

/// A summary of a multiset of rows. Two different multisets have the same one with a probability of about 2⁻⁶⁴.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct RowsFingerprint {
    pub rows: i64,
    hash_sum: u64,
}

/// The fingerprint of one view, and its rows if they are few.
#[derive(Clone, Debug, Default)]
pub(super) struct ViewContent {
    pub fingerprint: RowsFingerprint,
    /// All the rows, or only some if there are more than [`MAX_LISTED_ROWS`].
    listed: Vec<Box<str>>,
}

/// The recomputed content of views, by name. A view without rows may be absent.
#[derive(Default)]
pub(super) struct RecomputedViews(pub HashMap<String, ViewContent>);

/// A value that can be written as the API writes it.
pub(super) trait JsonCell {
    fn write(&self, out: &mut String);
}

/// An event time in a row of a view.
pub(super) struct TimestampCell(pub Micros);

impl RowsFingerprint {
    pub(super) fn add(&mut self, row: &str, copies: i64) {
        self.rows += copies;
        self.hash_sum = self.hash_sum.wrapping_add(FixedState::default().hash_one(row).wrapping_mul(copies as u64));
    }

    /// Describes how these rows differ from the `right` ones, if they do.
    pub(super) fn difference(self, right: Self) -> Option<String> {
        (self != right).then(|| match self.rows == right.rows {
            true => format!("has {} rows, as it should, but not the right ones", self.rows),
            false => format!("has {} rows in place of {}", self.rows, right.rows),
        })
    }
}

impl ViewContent {
    pub(super) fn add(&mut self, row: &str) {
        self.fingerprint.add(row, 1);
        if self.listed.len() < MAX_LISTED_ROWS {
            self.listed.push(row.into());
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.fingerprint.rows += other.fingerprint.rows;
        self.fingerprint.hash_sum = self.fingerprint.hash_sum.wrapping_add(other.fingerprint.hash_sum);
        self.listed.extend(other.listed.into_iter().take(MAX_LISTED_ROWS - self.listed.len()));
    }

    /// Describes how this content differs from the `right` one, if it does, with examples if both are small.
    pub(super) fn difference(&self, right: &Self) -> Option<String> {
        let summary = self.fingerprint.difference(right.fingerprint)?;
        if [self, right].iter().any(|content| content.fingerprint.rows > content.listed.len() as i64) {
            return Some(summary);
        }
        let signed = self.listed.iter().map(|row| (row, 1)).chain(right.listed.iter().map(|row| (row, -1)));
        let wrong = signed.into_grouping_map().sum().into_iter().filter(|(_, copies)| *copies != 0).sorted();
        let examples = wrong.take(EXAMPLES).map(|(row, copies)| format!("{copies:+} {row}"));
        Some(format!("{summary}: {}", examples.format(", ")))
    }
}

impl RecomputedViews {
    /// Adds one row to a view.
    pub(super) fn add(&mut self, view: &str, cells: &[&dyn JsonCell]) {
        let row = json_row(cells);
        match self.0.get_mut(view) {
            Some(content) => content.add(&row),
            None => self.0.entry(view.into()).or_default().add(&row),
        }
    }
}

/// Writes a row as the API writes it.
pub(super) fn json_row(cells: &[&dyn JsonCell]) -> String {
    let mut row = String::with_capacity(128);
    for (index, cell) in cells.iter().enumerate() {
        row.push(if index == 0 { '[' } else { ',' });
        cell.write(&mut row);
    }
    row.push(']');
    row
}

macro_rules! numbers_are_cells {
    ($($number:ty),+) => {$(
        impl JsonCell for $number {
            fn write(&self, out: &mut String) {
                _ = write!(out, "{self}");
            }
        }
    )+};
}
numbers_are_cells!(i32, i64, usize);

/// None of Marrow's text needs escaping.
impl JsonCell for &str {
    fn write(&self, out: &mut String) {
        out.extend(["\"", self, "\""]);
    }
}

impl JsonCell for String {
    fn write(&self, out: &mut String) {
        self.as_str().write(out);
    }
}

impl JsonCell for ScanKind {
    fn write(&self, out: &mut String) {
        self.name().write(out);
    }
}

impl JsonCell for ParcelId {
    fn write(&self, out: &mut String) {
        match self {
            Self::Serial(number) => number.write(out),
            Self::Barcode(barcode) => barcode.as_ref().write(out),
        }
    }
}

/// The fraction of a second has no trailing zeros, as in `"2027-01-01T03:00:00.25Z"`.
impl JsonCell for TimestampCell {
    fn write(&self, out: &mut String) {
        let time = chrono::DateTime::from_timestamp_micros(self.0).expect("Marrow's times are close to the present");
        let text = time.to_rfc3339_opts(chrono::SecondsFormat::Micros, true);
        out.extend(["\"", text.trim_end_matches('Z').trim_end_matches('0').trim_end_matches('.'), "Z\""]);
    }
}

impl<T: JsonCell> JsonCell for Option<T> {
    fn write(&self, out: &mut String) {
        match self {
            Some(value) => value.write(out),
            None => out.push_str("null"),
        }
    }
}
