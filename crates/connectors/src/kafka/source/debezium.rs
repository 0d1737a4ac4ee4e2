//! Reads Debezium's change events, in JSON, with or without Kafka Connect's schema around them.
//!
//! An update is an upsert of its `after`, since Debezium sends a change of key as a delete and a create. So the table's
//! primary key must be that of the table upstream, and `before` is needed only for a delete.

use std::collections::BTreeSet;

use deltaflow_codec::decode::{Notation, Notations};
use deltaflow_model::{Code, Error, Op, Result};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::refused::bad;

/// Reads a sequence of change events, and caches what their schemas say.
pub(super) struct DebeziumEvents<'a> {
    epoch_unit: Option<u32>,
    /// The last schema of a key and the last schema of a value, each with the notations that it declares. Nearly every
    /// record repeats them.
    known: [(&'a str, Notations); 2],
    partial: &'a mut PartialUpdates,
}

/// The updates from which PostgreSQL may have left out a value, since they have no `before`.
#[derive(Clone, Default)]
pub(super) struct PartialUpdates {
    /// The index of each in its batch.
    pub records: BTreeSet<u32>,
    /// The members for which, by their schemas, Debezium then sends null.
    pub members_without_placeholder: BTreeSet<String>,
}

#[derive(Deserialize)]
struct DebeziumEvent<'a> {
    #[serde(borrow)]
    schema: Option<&'a RawValue>,
    payload: Option<&'a RawValue>,
    op: Option<&'a str>,
    before: Option<&'a RawValue>,
    after: Option<&'a RawValue>,
    source: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct EventSource<'a> {
    connector: Option<&'a str>,
}

#[derive(Deserialize)]
struct Wrapper<'a> {
    #[serde(borrow)]
    schema: &'a RawValue,
    payload: &'a RawValue,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Schema {
    field: String,
    #[serde(rename = "type")]
    kind: String,
    name: Option<String>,
    parameters: Option<DebeziumParameters>,
    fields: Vec<Schema>,
    /// The schema of an array's elements.
    items: Option<Box<Schema>>,
}

#[derive(Deserialize)]
struct DebeziumParameters {
    scale: Option<String>,
}

impl<'a> DebeziumEvents<'a> {
    pub(super) fn new(epoch_unit: Option<u32>, partial: &'a mut PartialUpdates) -> Self {
        Self { epoch_unit, known: [(); 2].map(|()| ("null", Notations::of_debezium(epoch_unit, Vec::new()))), partial }
    }

    /// Returns a record's operation, the JSON of its row, and the notations that the row is written in. `at` is its
    /// index in its batch.
    pub(super) fn read(
        &mut self,
        at: u32,
        key: Option<&'a [u8]>,
        value: Option<&'a [u8]>,
    ) -> Result<(Op, &'a [u8], &Notations)> {
        let parse = |json| serde_json::from_slice(json).map_err(|fault| bad(format!("not a change event: {fault}")));
        let Some(outer): Option<DebeziumEvent<'a>> = value.map(parse).transpose()? else { return self.delete(key) };
        let schema = outer.schema;
        let event = match outer.payload {
            Some(payload) => parse(payload.get().as_bytes())?,
            None => outer,
        };
        let (op, row) = match (event.op, event.before, event.after) {
            (Some("c" | "r" | "u"), _, Some(after)) => (Op::Upsert, after),
            (Some("d"), Some(before), _) => (Op::Delete, before),
            (Some("d"), None, _) => return self.delete(key),
            (Some("t"), ..) => return Err(Error::new(Code::NotSupported, "a source can't truncate its table")),
            _ => return Err(bad("not a change event: it needs an \"op\" of c, r or u with an \"after\", or of d")),
        };
        if event.op == Some("u") && event.before.is_none() && event.may_be_from_postgres() {
            self.partial.records.insert(at);
        }
        Ok((op, row.get().as_bytes(), self.notations(1, schema)?))
    }

    /// Reads a delete from a record's key. A tombstone counts as a delete, because compaction may have removed the
    /// delete event before it.
    fn delete(&mut self, key: Option<&'a [u8]>) -> Result<(Op, &'a [u8], &Notations)> {
        let key = key.ok_or_else(|| bad("the delete has neither a \"before\" nor a key"))?;
        let wrapper = serde_json::from_slice::<Wrapper<'a>>(key).ok();
        let row = wrapper.as_ref().map_or(key, |wrapper| wrapper.payload.get().as_bytes());
        Ok((Op::Delete, row, self.notations(0, wrapper.map(|wrapper| wrapper.schema))?))
    }

    /// Returns the notations that `schema` declares. `part` is 0 for a key and 1 for a value.
    fn notations(&mut self, part: usize, schema: Option<&'a RawValue>) -> Result<&Notations> {
        let known = &mut self.known[part];
        let text = schema.map_or("null", RawValue::get);
        if known.0 != text {
            let schema: Option<Schema> = serde_json::from_str(text).map_err(|it| bad(format!("not a schema: {it}")))?;
            let schema = schema.unwrap_or_default();
            let row = schema.fields.iter().find(|field| field.field == "after").unwrap_or(&schema);
            let declared = row.fields.iter().filter_map(|field| Some((field.field.clone(), field.notation()?)));
            let without_placeholder = row.fields.iter().filter(|field| field.lacks_placeholder());
            self.partial.members_without_placeholder.extend(without_placeholder.map(|field| field.field.clone()));
            let strings = row.fields.iter().filter(|field| field.items.as_deref().unwrap_or(field).kind == "string");
            let strings = strings.map(|field| field.field.clone()).collect();
            *known = (text, Notations::of_debezium(self.epoch_unit, declared.collect()).with_strings(strings));
        }
        Ok(&known.1)
    }
}

impl DebeziumEvent<'_> {
    fn may_be_from_postgres(&self) -> bool {
        let source = self.source.and_then(|source| serde_json::from_str::<EventSource<'_>>(source.get()).ok());
        source.is_none_or(|source| source.connector == Some("postgresql"))
    }
}

impl Schema {
    /// Whether Debezium sends null for a value of this schema that PostgreSQL has left out.
    fn lacks_placeholder(&self) -> bool {
        let value = self.items.as_deref().unwrap_or(self);
        let name = value.name.as_ref().and_then(|name| name.rsplit('.').next());
        match (&*value.kind, name) {
            ("struct", _) | (_, Some("Decimal" | "Bits")) => true,
            ("int32" | "int64" | "string" | "bytes", None | Some("Date" | "Uuid" | "Json")) => false,
            _ => self.items.is_some(),
        }
    }

    fn notation(&self) -> Option<Notation> {
        if let Some(items) = &self.items {
            return items.notation();
        }
        let scale = || self.parameters.as_ref()?.scale.as_ref()?.parse().ok();
        Some(match self.name.as_ref()?.rsplit('.').next()? {
            "Timestamp" => Notation::Epoch(1_000),
            "MicroTimestamp" => Notation::Epoch(1_000_000),
            "NanoTimestamp" => Notation::Epoch(1_000_000_000),
            "Time" => Notation::TimeOfDay(1_000),
            "MicroTime" => Notation::TimeOfDay(1_000_000),
            "NanoTime" => Notation::TimeOfDay(1_000_000_000),
            "MicroDuration" => Notation::Microseconds,
            "Decimal" => Notation::Base64Decimal(scale()),
            "VariableScaleDecimal" => Notation::Base64Decimal(None),
            _ => return None,
        })
    }
}
