//! Encodes keys, rows and change events in JSON or in Avro.
//!
//! An encoded *row* is what an upsert's value would be. In Avro it begins with the frame of the value's schema, so the
//! rows of two schemas never compare equal.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_catalog::{KeptWindows, Outflow, SinkFormat, View, WindowBound};
use deltaflow_cluster::RowSet;
use deltaflow_codec::avro::{AvroRowWriter, AvroSchema};
use deltaflow_codec::canonical::{canonical, has_several_forms, without_trailing_zeros};
use deltaflow_codec::json::{self, Bigints, RowWriter};
use deltaflow_model::{Chunk, Diff, EventTime, Field, Result, Type, Value, ValueRef};
use deltaflow_scalar::{array, text};
use serde_json::json;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::difference::{KeyedChange, WindowId};
use crate::kafka::registry::{RegistryClient, frame};
use crate::kafka::sink::records::{key_columns, window_start_in};

/// The most that an error shows of a key.
const MAX_DESCRIBED_KEY_BYTES: usize = 200;

/// Encodes the rows of one view.
pub(super) struct KeyedEncoder {
    view: Arc<View>,
    /// The view's windows, if the topic keeps them after they have left the view.
    pub windows: Option<KeptWindows>,
    key: Vec<usize>,
    /// The columns of the key that are written in their [canonical] form.
    canonical: Vec<usize>,
    format: SinkFormat,
    avro: Option<AvroFrames>,
}

/// What the registry has said of a sink's schemas.
struct AvroFrames {
    key: Vec<u8>,
    value: Vec<u8>,
    key_schema: AvroSchema,
    row_schema: AvroSchema,
}

/// A row of the view, as it is written.
pub(super) struct EncodedRow {
    pub key: Vec<u8>,
    pub row: Vec<u8>,
    pub copies: Diff,
    pub window: Option<WindowId>,
}

/// Where a record's value holds its row: the length of the frame at its start, and the range of the rest.
pub(super) type RowPlace = (usize, Range<usize>);

impl KeyedEncoder {
    /// Makes an encoder, which writes Avro if there is a `registry`. The schemas are registered as those of `topic`.
    pub(super) async fn new(
        view: Arc<View>,
        windows: Option<KeptWindows>,
        outflow: &Outflow,
        topic: &str,
        registry: Option<RegistryClient>,
    ) -> Result<Self> {
        let key = key_columns(&view, &outflow.key)?;
        let mut avro = None;
        if let Some(registry) = registry {
            let writer = AvroRowWriter { fields: &view.fields };
            let key_schema = writer.schema("deltaflow.Key", key.iter().copied());
            let mut value_schema = writer.schema("deltaflow.Value", 0..view.fields.len());
            let row_schema = AvroSchema::parse(&[value_schema.to_string()])?;
            if outflow.format == SinkFormat::Debezium {
                let origin = json!([{"name": "table", "type": "string"}, {"name": "ts_ms", "type": "long"}]);
                value_schema = json!({"type": "record", "name": "deltaflow.Envelope", "fields": [
                    {"name": "before", "type": ["null", value_schema], "default": null},
                    {"name": "after", "type": ["null", "deltaflow.Value"], "default": null},
                    {"name": "source", "type": {"type": "record", "name": "deltaflow.Source", "fields": origin}},
                    {"name": "op", "type": "string"},
                    {"name": "ts_ms", "type": "long"},
                ]});
            }
            avro = Some(AvroFrames {
                key: frame(registry.register(&format!("{topic}-key"), &key_schema).await?),
                value: frame(registry.register(&format!("{topic}-value"), &value_schema).await?),
                key_schema: AvroSchema::parse(&[key_schema.to_string()])?,
                row_schema,
            });
        }
        // Equal values that are written differently, such as 1.0 and 1.00, must make one key.
        let canonical = key.iter().copied().filter(|&column| has_several_forms(view.fields[column].ty)).collect();
        Ok(Self { view, windows, key, canonical, format: outflow.format, avro })
    }

    /// Encodes the rows of `set` whose diffs have this `sign`.
    pub(super) fn rows(&self, set: &RowSet, sign: Diff) -> impl Iterator<Item = Result<EncodedRow>> + use<'_> {
        set.stream_leading(self.view.fields.len()).flat_map(move |rows| {
            let rows = rows.filter(|row| rows.diffs()[row].signum() == sign);
            (0..rows.len()).map(move |row| {
                let key = self.encode_key(&rows, row)?;
                let value = self.record(&rows, row, 0..rows.width(), self.avro.as_ref().map(|it| &*it.value))?;
                Ok(EncodedRow { key, row: value, copies: rows.diffs()[row], window: self.window_of(&rows, row) })
            })
        })
    }

    /// The row that a record's `value` has in this place. If the record is in the other format, a byte is put before the
    /// row, so that it equals none of the view's.
    pub(super) fn row_in(&self, value: &[u8], (frame, rest): RowPlace) -> Option<Vec<u8>> {
        let has_envelope = rest.start > frame;
        let mark: &[u8] = if has_envelope == (self.format == SinkFormat::Debezium) { &[] } else { &[u8::MAX] };
        Some([mark, value.get(..frame)?, value.get(rest)?].concat())
    }

    /// Returns the value of the record for `change`, and where that holds the new row. It is `None` for a tombstone.
    pub(super) fn value(
        &self,
        KeyedChange { time, before, after, .. }: &KeyedChange,
    ) -> Option<(Vec<u8>, Option<RowPlace>)> {
        let frame = self.avro.as_ref().map_or(&[][..], |avro| &avro.value);
        if self.format != SinkFormat::Debezium {
            return after.as_ref().map(|row| (row.clone(), Some((frame.len(), frame.len()..row.len()))));
        }
        let op = match (before, after) {
            (None, _) => "c",
            (_, None) => "d",
            _ => "u",
        };
        // A row that an earlier schema wrote cannot be given in this one.
        let is_readable = |row: &&[u8]| self.avro.is_some() || row.starts_with(b"{");
        let [before, after] = [before, after].map(|row| row.as_ref()?.strip_prefix(frame).filter(is_readable));
        let mut value = frame.to_vec();
        let mut place = 0..0;
        for (member, row) in [("{\"before\":", before), (",\"after\":", after)] {
            match self.avro {
                Some(_) => AvroRowWriter::long(row.is_some().into(), &mut value),
                None => value.extend(member.bytes().chain(if row.is_some() { "" } else { "null" }.bytes())),
            }
            let row = row.unwrap_or_default();
            place = value.len()..value.len() + row.len();
            value.extend_from_slice(row);
        }
        if self.avro.is_some() {
            for text in [&*self.view.name, op] {
                AvroRowWriter::bytes(text.as_bytes(), &mut value);
                AvroRowWriter::long(time.0 as i64, &mut value);
            }
        } else {
            value.extend_from_slice(b",\"source\":{\"table\":");
            json::any(&self.view.name, &mut value);
            value.extend(format!(r#","ts_ms":{time}}},"op":"{op}","ts_ms":{time}}}"#).bytes());
        }
        Some((value, after.map(|_| (frame.len(), place))))
    }

    /// The beginning of a key as JSON, for an error message.
    pub(super) fn describe_key(&self, key: &[u8]) -> String {
        let json = match &self.avro {
            Some(avro) => avro.key_schema.to_json(&key[avro.key.len()..], usize::MAX).unwrap_or_default(),
            None => key.to_vec(),
        };
        String::from_utf8_lossy(&json[..json.len().min(MAX_DESCRIBED_KEY_BYTES)]).into_owned()
    }

    /// A hash of the value that a consumer takes a key to be, however the key is written. It is `None` for a key of
    /// another schema.
    pub(super) fn hash_of_key_value(&self, key: &[u8]) -> Option<u128> {
        let members = self.members_of_key(key)?;
        let plain = |(name, json): (String, Box<RawValue>)| {
            let text = serde_json::from_str(json.get()).unwrap_or_else(|_| json.get().to_owned());
            let field = self.view.fields.iter().find(|field| field.name == name);
            let plain = match field.map_or(Type::Numeric(None), |field| field.ty) {
                Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric(_) => {
                    without_trailing_zeros(&text).to_owned()
                }
                ty => match self.value_of(json.get(), ty).and_then(|value| canonical(value.as_ref(), ty).ok()) {
                    None | Some(Value::Null) => text,
                    Some(value) => text::to_string(value.as_ref(), ty),
                },
            };
            xxh3_128(format!("{name}\0{plain}").as_bytes())
        };
        Some(members.into_iter().map(plain).fold(0, u128::wrapping_add))
    }

    /// Whether a key that has the value of `key` would be written in other bytes now. A key of another schema cannot be
    /// read, so it may be.
    pub(super) fn writes_key_otherwise(&self, key: &[u8]) -> bool {
        let Some(members) = self.members_of_key(key) else { return true };
        let value = |(column, field): (usize, &Field)| {
            let json = if self.key.contains(&column) { members.get(&field.name)?.get() } else { "null" };
            self.value_of(json, field.ty)
        };
        let fields = &self.view.fields;
        // A key that has no value in the view's types never returns.
        let Some(values) = fields.iter().enumerate().map(value).collect::<Option<Vec<_>>>() else { return false };
        let row = Chunk::from_rows(&Vec::from_iter(fields.iter().map(|field| field.ty.layout())), [(values, 1)]);
        self.encode_key(&row, 0)
            .is_ok_and(|now| now != key && self.hash_of_key_value(&now) == self.hash_of_key_value(key))
    }

    /// Reads the `json` of one column of a key as a value of the type `ty`.
    fn value_of(&self, json: &str, ty: Type) -> Option<Value> {
        if let Some(element) = ty.element()
            && let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json)
        {
            let items: Vec<Value> =
                items.iter().map(|item| self.value_of(item.get(), element)).collect::<Option<_>>()?;
            return Some(array::of(items.iter().map(Value::as_ref)));
        }
        let text = serde_json::from_str(json).unwrap_or_else(|_| json.to_owned());
        let text = match ty {
            _ if json == "null" => return Some(Value::Null),
            // In Avro, a string holds the JSON.
            Type::Json | Type::Jsonb if self.avro.is_none() => json,
            Type::Int2 | Type::Int4 | Type::Int8 => without_trailing_zeros(&text),
            _ => &text,
        };
        text::parse(text, ty, &mut Vec::new()).map(ValueRef::to_value).ok()
    }

    /// The JSON of each column of a key, or `None` for a key of another schema.
    fn members_of_key(&self, key: &[u8]) -> Option<HashMap<String, Box<RawValue>>> {
        let json = match &self.avro {
            Some(avro) => avro.key_schema.to_json(key.strip_prefix(&avro.key[..])?, usize::MAX).ok()?,
            None => key.to_vec(),
        };
        serde_json::from_slice(&json).ok()
    }

    /// The final window that the `key` and the `row` of a record name, for one whose headers do not. Release 0.2.0 wrote such
    /// records, and so does a view without `EMIT FINAL`.
    pub(super) fn window_named_by(&self, key: &[u8], row: &[u8]) -> Option<WindowId> {
        let bound = self.windows.as_ref()?.bound?;
        let start_in = |record: &[u8], avro: Option<(&Vec<u8>, &AvroSchema)>| match avro {
            Some((frame, schema)) => {
                window_start_in(&schema.to_json(record.strip_prefix(&frame[..])?, usize::MAX).ok()?, &self.view, bound)
            }
            None => window_start_in(record, &self.view, bound),
        };
        let row = row.strip_prefix(&[u8::MAX]).unwrap_or(row);
        let start = start_in(key, self.avro.as_ref().map(|it| (&it.key, &it.key_schema)))
            .or_else(|| start_in(row, self.avro.as_ref().map(|it| (&it.value, &it.row_schema))))?;
        Some(self.window_id(bound, start.saturating_add(bound.offset).0))
    }

    fn window_of(&self, rows: &Chunk, row: usize) -> Option<WindowId> {
        let bound = self.windows.as_ref()?.bound?;
        let ValueRef::Word(value) = rows.column(bound.column).get(row) else { return None };
        Some(self.window_id(bound, value))
    }

    /// The column's name counts too, since the view that replaces this one may select the other bound of its windows.
    fn window_id(&self, WindowBound { column, offset }: WindowBound, bound: i64) -> WindowId {
        let hash = xxh3_64_with_seed(self.view.fields[column].name.as_bytes(), bound as u64);
        WindowId { hash, start: Some(EventTime(bound).saturating_sub(offset)) }
    }

    fn encode_key(&self, rows: &Chunk, row: usize) -> Result<Vec<u8>> {
        let frame = self.avro.as_ref().map(|avro| &*avro.key);
        if self.canonical.is_empty() {
            return self.record(rows, row, self.key.iter().copied(), frame);
        }
        let mut values = Vec::from_iter(rows.row(row).map(ValueRef::to_value));
        for &column in &self.canonical {
            values[column] = canonical(rows.column(column).get(row), self.view.fields[column].ty)?;
        }
        let layouts = Vec::from_iter(rows.columns().iter().map(|column| column.layout()));
        self.record(&Chunk::from_rows(&layouts, [(values, 1)]), 0, self.key.iter().copied(), frame)
    }

    /// Encodes some `columns` of a row: in Avro after `frame`, or in JSON if there is none.
    fn record(
        &self,
        rows: &Chunk,
        row: usize,
        columns: impl Iterator<Item = usize>,
        frame: Option<&[u8]>,
    ) -> Result<Vec<u8>> {
        let fields = &self.view.fields;
        let mut out = frame.unwrap_or_default().to_vec();
        match frame {
            Some(_) => AvroRowWriter { fields }.record(rows, row, columns, &mut out)?,
            None => RowWriter { fields, bigints: Bigints::Number }.object(rows, row, columns, &mut out),
        }
        Ok(out)
    }
}
