//! Compares an answer with the one that the corpus expects.

use std::fmt;

use itertools::Itertools;
use md5::{Digest, Md5};

use crate::record::Query;

#[derive(Clone, PartialEq)]
pub(crate) enum Verdict {
    Right,
    /// The view could not be created.
    Refused(String),
    /// Reading it gave an error, such as a division by zero.
    Failed(String),
    Wrong(String),
}

impl Verdict {
    pub(crate) fn of(query: &Query, rows: Vec<Vec<Option<&str>>>) -> Self {
        let print_row = |row: Vec<_>| row.into_iter().zip(&query.types).map(|(value, ty)| print(value, *ty)).collect();
        let mut rows: Vec<Vec<String>> = rows.into_iter().map(print_row).collect();
        if query.sort == "rowsort" {
            rows.sort();
        }
        let mut values = rows.concat();
        if query.sort == "valuesort" {
            values.sort();
        }
        if values == query.expected || [hashed(&values)] == *query.expected {
            Self::Right
        } else {
            Self::Wrong(format!("expected {}, not {}", query.expected.join(" "), values.iter().take(30).join(" ")))
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Right => f.write_str("right"),
            Self::Refused(why) => write!(f, "refused: {why}"),
            Self::Failed(why) => write!(f, "failed: {why}"),
            Self::Wrong(how) => write!(f, "WRONG: {how}"),
        }
    }
}

pub(crate) fn tally(verdicts: &[Verdict]) -> String {
    let count = |kind: fn(&Verdict) -> bool| verdicts.iter().filter(|verdict| kind(verdict)).count();
    format!(
        "{} right, {} refused, {} failed, {} wrong",
        count(|verdict| matches!(verdict, Verdict::Right)),
        count(|verdict| matches!(verdict, Verdict::Refused(_))),
        count(|verdict| matches!(verdict, Verdict::Failed(_))),
        count(|verdict| matches!(verdict, Verdict::Wrong(_))),
    )
}

/// As SQLite's own runner prints a value.
fn print(value: Option<&str>, ty: char) -> String {
    let Some(text) = value else { return "NULL".into() };
    match (ty, text.parse::<f64>()) {
        ('I', Ok(number)) => text.parse().unwrap_or(number as i64).to_string(),
        ('R', Ok(number)) => format!("{number:.3}"),
        _ if text.is_empty() => "(empty)".into(),
        _ => text.into(),
    }
}

fn hashed(values: &[String]) -> String {
    let digest = values.iter().fold(Md5::new(), |hash, value| hash.chain_update(value).chain_update("\n")).finalize();
    format!("{} values hashing to {:02x}", values.len(), digest.iter().format(""))
}
