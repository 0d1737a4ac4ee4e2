//! Reads JSON objects that were not written for our table, such as the records of a Kafka topic.
//!
//! Unlike in a batch, a member that names no column is ignored, a value may be in another system's notation, and no
//! value is rounded or cut to fit.

use std::borrow::Cow;

use deltaflow_model::{Code, CommitTime, Error, Op, Result, Table, Type, Value};
use deltaflow_scalar::text::TimeFormat;

use super::builder::{BatchBuilder, Decoded};
use super::exact::ValueFit;
use super::limits::MAX_BYTES;
use super::ndjson::{MAX_MEMBERS, Object, text};
use super::notation::{Notation, NotationAmbiguity, Notations};
use super::quota::Quota;

/// What Debezium sends for a large value that an update left alone, unless the table's replica identity is full.
const UNAVAILABLE: &str = "\"__debezium_unavailable_value\"";
/// The same for other types, and for the elements of arrays: as bytes in Base64, in Avro and in hexadecimal, as integers,
/// as a UUID, and as an `hstore` in a map and in a string.
const UNAVAILABLE_FORMS: [&str; 8] = [
    UNAVAILABLE,
    r#""X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==""#,
    r#""\\x5f5f646562657a69756d5f756e617661696c61626c655f76616c7565""#,
    r#""5f5f646562657a69756d5f756e617661696c61626c655f76616c7565""#,
    "95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101",
    r#""b68a35a7-17ad-35b3-af2a-ae46edb4545a""#,
    r#"{"__debezium_unavailable_value":"__debezium_unavailable_value"}"#,
    r#""{\"__debezium_unavailable_value\":\"__debezium_unavailable_value\"}""#,
];

/// Decodes JSON objects, one at a time, into rows of a table.
pub struct Objects<'a> {
    table: &'a Table,
    op: Op,
    builder: BatchBuilder<'a>,
    object: Object<'a>,
    /// The members of the last object, and the column that each fills.
    names: Vec<Cow<'a, str>>,
    columns: Vec<Option<usize>>,
    unescaped: String,
    /// The row that the objects update, or nothing if that is not known.
    earlier_row: &'a [Value],
    lacks_earlier_row: bool,
}

impl<'a> Objects<'a> {
    /// Starts with no rows. `op` says whether the objects are rows to upsert or keys to delete.
    pub fn new(table: &'a Table, op: Op) -> Self {
        let mut builder = BatchBuilder::new(table, op, Quota::for_input(MAX_BYTES));
        builder.max_extra_names = MAX_MEMBERS;
        Self {
            table,
            op,
            builder,
            object: Object::default(),
            names: Vec::new(),
            columns: Vec::new(),
            unescaped: String::new(),
            earlier_row: &[],
            lacks_earlier_row: false,
        }
    }

    /// Computes the defaults as of this time, and not by the machine's clock.
    pub fn set_now(&mut self, now: CommitTime) {
        self.builder.set_now(now);
    }

    /// Says how dates and timestamps are written where no notation does.
    pub fn set_times(&mut self, times: TimeFormat) {
        self.builder.times = times;
    }

    /// Gives the row from which an update takes the values that it leaves out.
    pub fn set_earlier_row(&mut self, row: &'a [Value]) {
        self.earlier_row = row;
    }

    /// Whether the last object is an update that is malformed unless it is given its earlier row.
    pub fn lacks_earlier_row(&self) -> bool {
        self.lacks_earlier_row
    }

    /// Adds a row, which may be a malformed one. An object that would take too long to decode is malformed too.
    /// Fails only if the rows have become too large.
    pub fn push(&mut self, json: &'a [u8], notations: &Notations) -> Result<()> {
        self.builder.quota.begin_record(json.len());
        self.builder.open_rows(1)?;
        self.lacks_earlier_row = false;
        match self.fill_row(json, notations).and_then(|()| self.builder.fill_defaults()) {
            Err(fault) if self.builder.quota.is_out_of_time() => {
                self.builder.quota.begin_record(0);
                self.builder.reject_row(fault)
            }
            outcome => outcome,
        }
    }

    fn fill_row(&mut self, json: &'a [u8], notations: &Notations) -> Result<()> {
        self.builder.fit = ValueFit::Exact;
        match (self.object.read(json), &self.table.key[..], str::from_utf8(json)) {
            (Ok(()), ..) => {}
            // The key of a record is often the bare value of the one key column, with or without quotes.
            (Err(_), &[column], Ok(key)) if self.op == Op::Delete && !key.starts_with('{') => {
                let key: String = serde_json::from_str(key).unwrap_or_else(|_| key.to_owned());
                return self.builder.push_text(column, Ok(Some(&key)));
            }
            (Err(fault), ..) => return self.builder.reject_row(format_args!("not a JSON object: {fault}")),
        }
        if (self.columns.is_empty() || self.names != self.object.names)
            && let Err(fault) = self.match_names()
        {
            return self.builder.reject_row(fault);
        }
        for ((column, name), json) in self.columns.iter().zip(&self.names).zip(&self.object.values) {
            let Some(column) = *column else { continue };
            let json = json.get();
            let ty = self.builder.ty(column);
            let notation = notations.of(name, json, ty);
            let has_bare_numbers =
                matches!(ty.element().unwrap_or(ty), Type::Float4 | Type::Float8) && !json.contains('"');
            self.builder.fit = if has_bare_numbers { ValueFit::ExactFromJsonNumber } else { ValueFit::Exact };
            let is_left_out = is_unavailable(json, notations);
            let may_be_left_out = notation == Some(Notation::Ambiguous(NotationAmbiguity::NullOrUnchanged));
            let needs_earlier = notations.evidence.is_update && (is_left_out || may_be_left_out);
            let earlier = self.earlier_row.get(column).filter(|_| needs_earlier);
            self.lacks_earlier_row |= needs_earlier && earlier.is_none();
            match notation {
                // PostgreSQL never leaves out a null. So a null after a null is real, and a placeholder is not.
                _ if let Some(earlier) = earlier.filter(|&it| is_left_out != (*it == Value::Null)) => {
                    self.builder.push(column, Ok(earlier.as_ref()))?;
                }
                _ if is_left_out => self.builder.push(column, Err(unavailable()))?,
                _ if let Err(fault) = self.builder.check_json_length(json) => self.builder.push(column, Err(fault))?,
                Some(notation) => notation.push(json, column, &mut self.builder)?,
                None if let Some(element) = ty.element().filter(|_| json.starts_with('[')) => {
                    let literal = notations.array_literal(name, json, element);
                    self.builder.push_text(column, literal.as_deref().map(Some).map_err(Error::clone))?;
                }
                None => self.builder.push_text(column, text(json, ty, &mut self.unescaped))?,
            }
        }
        Ok(())
    }

    /// The memory that the rows' values of variable length have taken so far, including their defaults.
    pub fn value_bytes(&self) -> usize {
        MAX_BYTES - self.builder.quota.value_bytes_left()
    }

    /// Returns the rows. A malformed row's position counts the calls to [`Self::push`].
    pub fn finish(self) -> Decoded {
        self.builder.finish()
    }

    /// Works out which column each member fills.
    fn match_names(&mut self) -> Result<()> {
        if self.object.names.is_empty() {
            return Err(self.builder.names_no_column());
        }
        self.columns = self.builder.match_names(&self.object.names)?;
        self.names.clone_from(&self.object.names);
        Ok(())
    }
}

fn is_unavailable(json: &str, notations: &Notations) -> bool {
    let elements = json.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    json == UNAVAILABLE || notations.is_converted && UNAVAILABLE_FORMS.contains(&elements.unwrap_or(json))
}

fn unavailable() -> Error {
    Error::new(Code::BadRow, "the change event leaves this value out; set REPLICA IDENTITY FULL on the table upstream")
}
