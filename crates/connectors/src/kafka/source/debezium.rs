//! Reads Debezium's change events, in JSON, with or without Kafka Connect's schema around them.
//!
//! An update is an upsert of its `after`, since Debezium sends a change of key as a delete and a create. So the table's
//! primary key must be that of the table upstream, and `before` is needed only for a delete.

use std::collections::BTreeMap;

use deltaflow_catalog::Inflow;
use deltaflow_codec::decode::{DeclaredMember, EventEvidence, Notation, NotationAmbiguity, Notations};
use deltaflow_model::{Code, Error, Op, Result};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::batch::RecordContext;
use super::offsets::WalPosition;
use crate::refused::bad;

/// Reads a sequence of change events, and caches what their schemas say.
pub(super) struct DebeziumEvents<'a> {
    inflow: &'a Inflow,
    /// Whether the events were in Avro, and so have been read by their schemas already.
    were_avro: bool,
    /// The last schema of a key and the last schema of a value, each with the notations that it declares. Nearly every
    /// record repeats them.
    known: [(&'a str, Notations); 2],
    notable: &'a mut BTreeMap<u32, NotableEvent>,
}

/// An event that must be compared with the table. Those that add a row of a table in PostgreSQL have their place in the order in
/// which Debezium sends events.
#[derive(Clone, Copy)]
pub(super) enum NotableEvent {
    /// A read of a snapshot, which precedes the changes at its position.
    Read(WalPosition),
    Create(WalPosition),
    /// An update that leaves out some values, which the earlier row of its key has.
    PartialUpdate,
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

#[derive(Default, Deserialize)]
struct EventSource<'a> {
    connector: Option<&'a str>,
    #[serde(borrow)]
    snapshot: Option<&'a RawValue>,
    lsn: Option<&'a RawValue>,
    /// A string that holds a list of the position of the last commit and that of the change.
    sequence: Option<&'a RawValue>,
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
    optional: bool,
    default: Option<Box<RawValue>>,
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
    /// Prepares to read the events of a batch. Some are noted in `notable`, by their index in the batch.
    pub(super) fn new(inflow: &'a Inflow, were_avro: bool, notable: &'a mut BTreeMap<u32, NotableEvent>) -> Self {
        let known = [(); 2].map(|()| ("null", Notations::of_debezium(inflow.epoch_unit, Vec::new())));
        Self { inflow, were_avro, known, notable }
    }

    /// Returns a record's operation, the JSON of its row, and the notations that the row is written in. `at` is its
    /// index in its batch.
    pub(super) fn read(
        &mut self,
        at: u32,
        [key, value]: [Option<&'a [u8]>; 2],
        context: RecordContext,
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
        let source: EventSource<'_> = event.source.and_then(parsed).unwrap_or_default();
        let is_from_postgres = source.connector == Some("postgresql");
        match (event.op, is_from_postgres) {
            (Some("r"), true) => self.notable.extend(source.position().map(|it| (at, NotableEvent::Read(it)))),
            (Some("c"), true) => self.notable.extend(source.position().map(|it| (at, NotableEvent::Create(it)))),
            _ => {}
        }
        // Under a full replica identity an update has a `before`. But an update of the key is sent as a delete and a
        // create, and that create is the same under any identity.
        let may_lack_identity = match event.op {
            Some("u") => event.before.is_none(),
            Some("c") => context.has_old_key && !self.inflow.has_full_identity,
            _ => false,
        };
        // Outside a snapshot Debezium leaves `snapshot` null, and "false" is its default. A snapshot shows nothing.
        let is_vouched_for = context.keeps_nulls || self.inflow.keeps_nulls;
        let shows_replacement = source.snapshot.is_some_and(|snapshot| snapshot.get() == r#""false""#);
        let replaces_nulls = shows_replacement || source.snapshot.is_some() && !is_vouched_for;
        if context.has_nullable_default && replaces_nulls && !is_vouched_for && op == Op::Upsert {
            return Err(bad("a column has a default, which the converter may send for a null; set \
                 value.converter.ignore.default.for.nullables=true in Debezium, take a new snapshot if it was not set, and set \
                 nulls = 'kept' on the source"));
        }
        let evidence = EventEvidence {
            is_from_connector: source.connector.is_some(),
            lacks_schema: schema.is_none() && !self.were_avro,
            replaces_nulls,
            may_omit_values: may_lack_identity && (is_from_postgres || event.source.is_none()),
            is_update: event.op == Some("u"),
        };
        let notations = self.notations(1, schema)?;
        notations.evidence = evidence;
        Ok((op, row.get().as_bytes(), notations))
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
    fn notations(&mut self, part: usize, schema: Option<&'a RawValue>) -> Result<&mut Notations> {
        let known = &mut self.known[part];
        let text = schema.map_or("null", RawValue::get);
        if known.0 != text {
            let schema: Option<Schema> = serde_json::from_str(text).map_err(|it| bad(format!("not a schema: {it}")))?;
            let schema = schema.unwrap_or_default();
            let row = schema.fields.iter().find(|field| field.field == "after").unwrap_or(&schema);
            let declared = row.fields.iter().map(Schema::member).collect();
            *known = (text, Notations::of_debezium(self.inflow.epoch_unit, declared));
        }
        Ok(&mut known.1)
    }
}

impl EventSource<'_> {
    fn position(&self) -> Option<WalPosition> {
        let last_commit = || {
            let sequence: String = parsed(self.sequence?)?;
            serde_json::from_str::<[Option<&str>; 2]>(&sequence).ok()?[0]?.parse().ok()
        };
        Some(WalPosition(last_commit().unwrap_or(0), parsed(self.lsn?)?))
    }
}

impl Schema {
    fn member(&self) -> DeclaredMember {
        let value = self.items.as_deref().unwrap_or(self);
        let connect_type = value.name.as_deref().and_then(|name| name.strip_prefix("org.apache.kafka.connect.data."));
        DeclaredMember {
            name: self.field.clone(),
            notation: value.notation(),
            is_string: value.kind == "string",
            is_connect_time: matches!(connect_type, Some("Time" | "Timestamp")),
            lacks_placeholder: self.lacks_placeholder(),
            default: self.default.as_ref().filter(|_| self.optional).map(|default| default.get().into()),
        }
    }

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
        let Some(name) = &self.name else { return (self.kind == "bytes").then_some(Notation::Base64) };
        let scale = || self.parameters.as_ref()?.scale.as_ref()?.parse().ok();
        Some(match name.rsplit('.').next()? {
            "Date" => Notation::Days,
            "Timestamp" => Notation::Epoch(1_000),
            "MicroTimestamp" => Notation::Epoch(1_000_000),
            "NanoTimestamp" => Notation::Epoch(1_000_000_000),
            "Time" => Notation::TimeOfDay(1_000),
            "MicroTime" => Notation::TimeOfDay(1_000_000),
            "NanoTime" => Notation::TimeOfDay(1_000_000_000),
            "MicroDuration" => Notation::Ambiguous(NotationAmbiguity::MicroDuration),
            "Bits" => Notation::Ambiguous(NotationAmbiguity::Bits),
            "Decimal" => Notation::Base64Decimal(scale()),
            "VariableScaleDecimal" => Notation::Base64Decimal(None),
            _ => return None,
        })
    }
}

fn parsed<'a, T: Deserialize<'a>>(json: &'a RawValue) -> Option<T> {
    serde_json::from_str(json.get()).ok()
}
