//! Makes the rows of a source's table of refused records.

use deltaflow_log::Write;
use deltaflow_model::{Chunk, CommitTime, Error, Op, Table, Value};

/// Kafka's usual limit on a record, so few are ever cut short.
const MAX_TEXT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub(crate) struct SourceRecord<'a> {
    pub partition: usize,
    pub offset: i64,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
}

pub(crate) fn write<'a>(
    table: &Table,
    refused: impl Iterator<Item = (SourceRecord<'a>, &'a Error)>,
    now: CommitTime,
) -> Write {
    let row = |(record, why): (SourceRecord<'_>, &Error)| {
        let mut row = vec![
            Value::Word(record.partition as i64),
            Value::Word(record.offset),
            text(record.key),
            text(record.value),
            why.code.name().into(),
            text(Some(why.message.as_bytes())),
            Value::Word(now.as_event_time().0),
        ];
        // For any columns that a user has added.
        row.resize(table.fields.len(), Value::Null);
        (row, 1)
    };
    (table.id, Op::Upsert, Chunk::from_rows(&table.layouts(), refused.map(row)))
}

/// Bytes that a `text` can't hold are given in hexadecimal, as PostgreSQL prints a `bytea`.
fn text(bytes: Option<&[u8]>) -> Value {
    let Some(bytes) = bytes else { return Value::Null };
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into(),
        _ => {
            let digits: String = bytes.iter().take(MAX_TEXT_BYTES).map(|byte| format!("{byte:02x}")).collect();
            format!("\\x{digits}").as_str().into()
        }
    }
}
