//! Reads JSON objects that were written with no thought of our table, such as a topic's records.
//!
//! Unlike a batch's, their members that name no column are ignored, and a value may be in a notation of its own.

use std::borrow::Cow;

use deltaflow_model::{Code, Error, Op, Result, Table};
use deltaflow_scalar::text;

use super::ndjson::{Object, Scratch, value};
use super::notation::Notations;
use super::{Decoded, Sheet};

/// What Debezium sends for a large value that an update left alone, unless the table's replica identity is full.
const UNAVAILABLE: &str = "\"__debezium_unavailable_value\"";

pub(crate) struct Objects<'a> {
    table: &'a Table,
    op: Op,
    sheet: Sheet<'a>,
    object: Object<'a>,
    /// The members of the last object, and the column that each fills.
    names: Vec<Cow<'a, str>>,
    columns: Vec<Option<usize>>,
    scratch: Scratch,
    encoded: Vec<u8>,
}

impl<'a> Objects<'a> {
    pub(crate) fn new(table: &'a Table, op: Op) -> Self {
        let (object, names, columns, scratch, encoded) = Default::default();
        Self { table, op, sheet: Sheet::new(table, op), object, names, columns, scratch, encoded }
    }

    /// Adds a row, which may be a malformed one. Fails only if the rows have become too large.
    pub(crate) fn push(&mut self, json: &'a [u8], notations: &Notations) -> Result<()> {
        self.sheet.open_rows(1)?;
        match (self.object.read(json), &self.table.key[..], str::from_utf8(json)) {
            (Ok(()), ..) => {}
            // A record's key is often just its one column, in quotes or not.
            (Err(_), &[column], Ok(key)) if self.op == Op::Delete && !key.starts_with('{') => {
                let key = serde_json::from_str(key).unwrap_or_else(|_| key.to_owned());
                return self.sheet.push(column, text::parse(&key, self.sheet.ty(column), &mut self.encoded));
            }
            (Err(fault), ..) => return self.spoil(format_args!("not a JSON object: {fault}")),
        }
        if (self.columns.is_empty() || self.names != self.object.names)
            && let Err(fault) = self.match_names()
        {
            return self.spoil(fault);
        }
        for ((column, name), json) in self.columns.iter().zip(&self.names).zip(&self.object.values) {
            let Some(column) = *column else { continue };
            let (json, ty) = (json.get(), self.sheet.ty(column));
            match notations.of(name, json, ty) {
                _ if json == UNAVAILABLE => self.sheet.push(column, Err(unavailable()))?,
                Some(notation) => self.sheet.push(column, notation.read(json, ty, &mut self.encoded))?,
                None => self.sheet.push(column, value(json, ty, &mut self.scratch))?,
            }
        }
        Ok(())
    }

    pub(crate) fn finish(self) -> Decoded {
        self.sheet.finish()
    }

    /// A member fills the column of its name or else, as in SQL, of its name in lower case.
    fn match_names(&mut self) -> Result<()> {
        let named = |name: &str| self.table.fields.iter().map(|field| &field.name).find(|column| *column == name);
        let known = self.object.names.iter().map(|name| named(name).or_else(|| named(&name.to_ascii_lowercase())));
        let known: Vec<Option<&String>> = known.collect();
        let mut columns = self.sheet.match_names(known.iter().flatten())?.into_iter();
        if columns.len() == 0 {
            return Err(Error::new(Code::BadRow, format!("it names no column of \"{}\"", self.table.name)));
        }
        self.columns = known.iter().map(|name| name.and_then(|_| columns.next()?)).collect();
        self.names.clone_from(&self.object.names);
        Ok(())
    }

    fn spoil(&mut self, fault: impl std::fmt::Display) -> Result<()> {
        self.sheet.spoil_row(fault);
        Ok(())
    }
}

fn unavailable() -> Error {
    Error::new(Code::BadRow, "the change event leaves this value out; set REPLICA IDENTITY FULL on the table upstream")
}
