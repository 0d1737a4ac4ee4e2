//! Writes rows as JSON: each an array in column order.
//!
//! Every change of every view passes through here once, so this writes bytes directly rather than by way of serde.

use deltaflow_model::{Chunk, Field, Type, ValueRef, word_to_float};
use deltaflow_scalar::text;
use serde::{Deserialize, Serialize};

/// How to write a `bigint`. JavaScript rounds numbers beyond 2^53, so a browser asks for strings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Bigints {
    /// As a JSON number, such as `7`.
    #[default]
    Number,
    /// As a JSON string, such as `"7"`.
    String,
}

/// Writes the rows of chunks that have these `fields`.
#[derive(Clone, Copy)]
pub struct RowWriter<'a> {
    /// The name and the type of each column of the chunks.
    pub fields: &'a [Field],
    /// How to write the values of `bigint` columns.
    pub bigints: Bigints,
}

impl RowWriter<'_> {
    /// Writes `[diff, row], ...` as elements of a JSON array. `is_first` says that the array has no elements yet.
    pub fn changes(self, chunk: &Chunk, is_first: bool, out: &mut Vec<u8>) {
        for (row, &diff) in chunk.diffs().iter().enumerate() {
            if row > 0 || !is_first {
                out.push(b',');
            }
            out.push(b'[');
            integer(diff, out);
            out.push(b',');
            self.row(chunk, row, out);
            out.push(b']');
        }
    }

    /// Writes one row of `chunk` as a JSON array, in column order.
    pub fn row(self, chunk: &Chunk, row: usize, out: &mut Vec<u8>) {
        array(chunk.row(row).zip(self.fields), out, |(value, field), out| self.value(value, field.ty, out));
    }

    /// Writes the given `columns` of one row as `{"name": value, ...}`.
    pub fn object(self, chunk: &Chunk, row: usize, columns: impl Iterator<Item = usize>, out: &mut Vec<u8>) {
        list(*b"{}", columns, out, |column, out| {
            string(self.fields[column].name.as_bytes(), out);
            out.push(b':');
            self.value(chunk.column(column).get(row), self.fields[column].ty, out);
        });
    }

    fn value(self, value: ValueRef<'_>, ty: Type, out: &mut Vec<u8>) {
        match (value, ty) {
            (ValueRef::Null, _) => out.extend_from_slice(b"null"),
            (ValueRef::Word(word), Type::Int8) if self.bigints == Bigints::String => {
                quoted(out, |out| integer(word, out))
            }
            (ValueRef::Word(word), Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid) => integer(word, out),
            (ValueRef::Word(word), Type::Bool) => out.extend_from_slice(if word == 0 { b"false" } else { b"true" }),
            (ValueRef::Word(word), Type::Timestamp | Type::TimestampTz) => {
                quoted(out, |out| text::print_rfc3339(word, out))
            }
            (ValueRef::Word(word), Type::Float4 | Type::Float8) if word_to_float(word).is_finite() => {
                text::print(value, ty, out);
            }
            (ValueRef::Bytes(bytes), Type::Text | Type::Varchar(_) | Type::Name | Type::SingleByte) => {
                string(bytes, out)
            }
            (ValueRef::Bytes(json), Type::Jsonb) => out.extend_from_slice(json),
            // Valid JSON has line breaks only between its tokens, and a row must stay on one line.
            (ValueRef::Bytes(json), Type::Json) => {
                out.extend(json.iter().map(|&byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte }));
            }
            (_, Type::Char(_) | Type::Bytea | Type::Enum(_) | Type::Record) => {
                string(text::to_string(value, ty).as_bytes(), out)
            }
            (ValueRef::Bytes(bytes), _) if let Some(element) = ty.element() => {
                array(deltaflow_scalar::array::elements(bytes, ty), out, |value, out| self.value(value, element, out));
            }
            _ => quoted(out, |out| text::print(value, ty, out)),
        }
    }
}

/// Writes any value with serde. It is meant for the small parts of an answer that surround the rows.
pub fn any(value: &(impl Serialize + ?Sized), out: &mut Vec<u8>) {
    serde_json::to_writer(out, value).expect("our own types serialise, and a vector takes any bytes");
}

fn array<T>(items: impl Iterator<Item = T>, out: &mut Vec<u8>, write: impl FnMut(T, &mut Vec<u8>)) {
    list(*b"[]", items, out, write);
}

fn list<T>(
    [open, close]: [u8; 2],
    items: impl Iterator<Item = T>,
    out: &mut Vec<u8>,
    mut write: impl FnMut(T, &mut Vec<u8>),
) {
    out.push(open);
    for (position, item) in items.enumerate() {
        if position > 0 {
            out.push(b',');
        }
        write(item, out);
    }
    out.push(close);
}

fn string(utf8: &[u8], out: &mut Vec<u8>) {
    if utf8.iter().any(|&byte| byte < b' ' || byte == b'"' || byte == b'\\') {
        any(&String::from_utf8_lossy(utf8), out);
    } else {
        quoted(out, |out| out.extend_from_slice(utf8));
    }
}

fn integer(integer: i64, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
}

fn quoted(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.push(b'"');
    write(out);
    out.push(b'"');
}
