//! Reads the records of a sqllogictest file that apply to PostgreSQL.

use anyhow::{Result, bail};
use itertools::Itertools;

const ENGINE: &str = "postgresql";

pub(crate) enum Record {
    Statement(String),
    Query(Query),
}

pub(crate) struct Query {
    pub line: usize,
    pub sql: String,
    /// For each column, how to print it: `I`nteger, `R`eal or `T`ext.
    pub types: Vec<char>,
    /// `nosort`, `rowsort` or `valuesort`.
    pub sort: String,
    /// A value a line, or one line with their number and their hash.
    pub expected: Vec<String>,
}

impl Record {
    pub(crate) fn as_statement(&self) -> Option<&str> {
        if let Self::Statement(sql) = self { Some(sql) } else { None }
    }

    pub(crate) fn as_query(&self) -> Option<&Query> {
        if let Self::Query(query) = self { Some(query) } else { None }
    }
}

pub(crate) fn parse(file: &str) -> Result<Vec<Record>> {
    let lines = (1..).zip(file.lines()).filter(|(_, text)| !text.starts_with('#')).collect_vec();
    lines.split(|(_, text)| text.is_empty()).filter_map(|lines| record(lines).transpose()).collect()
}

fn record(lines: &[(usize, &str)]) -> Result<Option<Record>> {
    let Some((&(line, heading), rest)) = lines.split_first() else { return Ok(None) };
    let mut body = rest.iter().map(|(_, text)| *text);
    Ok(match heading.split_whitespace().collect_vec()[..] {
        ["skipif", engine, ..] if engine != ENGINE => record(rest)?,
        ["onlyif", ENGINE, ..] => record(rest)?,
        ["skipif" | "onlyif" | "hash-threshold", ..] => None,
        ["statement", "ok"] => Some(Record::Statement(body.join("\n"))),
        ["query", types, sort, ..] => Some(Record::Query(Query {
            line,
            sql: body.by_ref().take_while(|text| *text != "----").join("\n"),
            types: types.chars().collect(),
            sort: sort.into(),
            expected: body.map(String::from).collect(),
        })),
        _ => bail!("line {line}: cannot read \"{heading}\""),
    })
}
