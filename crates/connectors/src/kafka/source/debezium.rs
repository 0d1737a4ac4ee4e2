//! Reads Debezium's change events, in JSON, with or without Kafka Connect's schema around them.
//!
//! An update is an upsert of its `after`, since Debezium sends a change of key as a delete and a create. So the table's
//! primary key must be that of the table upstream, and `before` is needed only for a delete.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::Inflow;
use deltaflow_codec::avro::sends_text_as_bytes;
use deltaflow_codec::decode::{DeclaredMember, EventEvidence, Notation, NotationAmbiguity, Notations};
use deltaflow_model::{Code, Error, Op, Result};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::batch::RecordContext;
use super::history::{DebeziumTable, EventColumns, EventFacts};
use super::versions::EventVersion;
use crate::refused::bad;

/// Reads a sequence of change events, and caches what their schemas say.
pub(super) struct DebeziumEvents<'a> {
    inflow: &'a Inflow,
    /// Whether the events were in Avro, and so have been read by their schemas already.
    were_avro: bool,
    /// The last schema of a key and the last schema of a value, each with the notations that it declares. Nearly every
    /// record repeats them.
    known: [(&'a str, Notations); 2],
    /// The columns whose values Debezium masks, cuts or may lose, by the last schema of a value.
    masked: Vec<String>,
    /// The table and the columns of the last event, which the next is likely to share.
    last_table: Option<Arc<DebeziumTable>>,
    last_columns: Option<Arc<EventColumns>>,
    /// Where each event comes from, by its index.
    pub facts: BTreeMap<u32, EventFacts>,
}

/// The name of an object's member, which is copied only if it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct MemberName<'a>(#[serde(borrow)] Cow<'a, str>);

type Members<'a> = BTreeMap<MemberName<'a>, &'a RawValue>;

#[derive(Deserialize)]
struct DebeziumEvent<'a> {
    #[serde(borrow)]
    schema: Option<&'a RawValue>,
    payload: Option<&'a RawValue>,
    op: Option<&'a str>,
    before: Option<&'a RawValue>,
    after: Option<&'a RawValue>,
    source: Option<&'a RawValue>,
    ts_ms: Option<&'a RawValue>,
}

#[derive(Default, Deserialize)]
struct EventSource<'a> {
    connector: Option<&'a str>,
    #[serde(borrow)]
    snapshot: Option<&'a RawValue>,
    lsn: Option<&'a RawValue>,
    /// A string that holds a list of the position of the last commit and that of the change.
    sequence: Option<&'a RawValue>,
    ts_ms: Option<&'a RawValue>,
    name: Option<&'a RawValue>,
    db: Option<&'a RawValue>,
    schema: Option<&'a RawValue>,
    table: Option<&'a RawValue>,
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
    #[serde(rename = "__debezium.source.column.type")]
    source_type: Option<String>,
    #[serde(alias = "truncateLength")]
    masked: Option<String>,
}

impl<'a> DebeziumEvents<'a> {
    /// Prepares to read the events of a batch.
    pub(super) fn new(inflow: &'a Inflow, were_avro: bool) -> Self {
        let known = [(); 2].map(|()| ("null", Notations::of_debezium(inflow.epoch_unit, Vec::new())));
        let facts = BTreeMap::new();
        Self { inflow, were_avro, known, masked: Vec::new(), last_table: None, last_columns: None, facts }
    }

    /// Returns a record's operation, the JSON of its row, and the notations that the row is written in. `at` is its
    /// index in its batch.
    pub(super) fn read(
        &mut self,
        at: u32,
        [key, value]: [Option<&'a [u8]>; 2],
        context: RecordContext,
    ) -> Result<(Op, &'a [u8], &Notations)> {
        let Some(event) = value.map(DebeziumEvent::parse).transpose()? else { return self.delete(key) };
        let schema = event.schema;
        let (op, row) = match (event.op, event.before, event.after) {
            (Some("c" | "r" | "u"), _, Some(after)) => (Op::Upsert, after),
            (Some("d"), Some(before), _) => (Op::Delete, before),
            (Some("d"), None, _) => return self.delete(key),
            (Some("t"), ..) => return Err(Error::new(Code::NotSupported, "a source can't truncate its table")),
            _ => return Err(bad("not a change event: it needs an \"op\" of c, r or u with an \"after\", or of d")),
        };
        let source: EventSource<'_> = event.source.and_then(parsed).unwrap_or_default();
        let is_from_postgres = source.connector == Some("postgresql");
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
            has_plain_json: context.is_from_sink && !self.were_avro,
        };
        self.notations(1, schema)?.evidence = evidence;
        let is_read = event.op == Some("r");
        let committed_ms = source.ts_ms.and_then(parsed);
        let needs_columns = op == Op::Upsert && is_from_postgres && self.inflow.needs_evidence;
        let facts = EventFacts {
            table: self.table(&source),
            is_from_connector: source.connector.is_some(),
            is_from_postgres,
            is_read,
            committed_ms: committed_ms.unwrap_or(0),
            sent_ms: event.ts_ms.and_then(parsed).unwrap_or(0),
            version: committed_ms.filter(|_| is_from_postgres && !is_read).and_then(|ms| source.version(ms)),
            columns: if needs_columns { self.columns(key, row) } else { None },
        };
        self.facts.insert(at, facts);
        Ok((op, row.get().as_bytes(), &self.known[1].1))
    }

    fn table(&mut self, source: &EventSource<'_>) -> Arc<DebeziumTable> {
        let name = |part: Option<&RawValue>| part.and_then(parsed).unwrap_or_default();
        let table = DebeziumTable([source.name, source.schema.or(source.db), source.table].map(name));
        self.last_table.take_if(|last| **last != table);
        self.last_table.get_or_insert_with(|| Arc::new(table)).clone()
    }

    /// The columns of an event, and whether each has a value.
    fn columns(&mut self, key: Option<&[u8]>, after: &RawValue) -> Option<(Arc<EventColumns>, Vec<bool>)> {
        let mut after: Members<'_> = parsed(after)?;
        after.retain(|name, _| !self.masked.iter().any(|masked| *masked == name.0));
        let key: Members<'_> = key.and_then(|key| serde_json::from_slice(unwrapped(key).1).ok()).unwrap_or_default();
        let are_named = |members: &Members<'_>, names: &[String]| members.keys().map(|name| &*name.0).eq(names);
        let names = |members: &Members<'_>| Vec::from_iter(members.keys().map(|name| name.0.to_string()));
        self.last_columns.take_if(|last| !are_named(&after, &last.names) || !are_named(&key, &last.key));
        let columns =
            self.last_columns.get_or_insert_with(|| Arc::new(EventColumns { names: names(&after), key: names(&key) }));
        Some((columns.clone(), after.values().map(|json| json.get() != "null").collect()))
    }

    /// Reads a delete from a record's key. A tombstone counts as a delete, because compaction may have removed the
    /// delete event before it.
    fn delete(&mut self, key: Option<&'a [u8]>) -> Result<(Op, &'a [u8], &Notations)> {
        let key = key.ok_or_else(|| bad("the delete has neither a \"before\" nor a key"))?;
        let (schema, row) = unwrapped(key);
        Ok((Op::Delete, row, self.notations(0, schema)?))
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
            if part == 1 {
                self.masked =
                    row.fields.iter().filter(|field| field.is_masked()).map(|field| field.field.clone()).collect();
            }
            *known = (text, Notations::of_debezium(self.inflow.epoch_unit, declared));
        }
        Ok(&mut known.1)
    }
}

impl<'a> DebeziumEvent<'a> {
    /// Reads an event, which may be wrapped together with its schema.
    fn parse(value: &'a [u8]) -> Result<Self> {
        let parse = |json| serde_json::from_slice(json).map_err(|fault| bad(format!("not a change event: {fault}")));
        let outer: Self = parse(value)?;
        match outer.payload {
            Some(payload) => Ok(Self { schema: outer.schema, ..parse(payload.get().as_bytes())? }),
            None => Ok(outer),
        }
    }
}

/// The schema of a record's `key`, if it has one, and the key itself.
fn unwrapped(key: &[u8]) -> (Option<&RawValue>, &[u8]) {
    serde_json::from_slice::<Wrapper<'_>>(key).map_or((None, key), |it| (Some(it.schema), it.payload.get().as_bytes()))
}

/// Whether `value` is the first event of a snapshot of its table.
pub(super) fn begins_snapshot(value: &[u8]) -> bool {
    let is_first = || {
        let event = DebeziumEvent::parse(value).ok().filter(|event| event.op == Some("r"))?;
        Some(parsed::<EventSource<'_>>(event.source?)?.snapshot?.get().starts_with("\"first"))
    };
    is_first() == Some(true)
}

impl EventSource<'_> {
    fn version(&self, committed_ms: u64) -> Option<EventVersion> {
        let last_commit = || {
            let sequence: String = parsed(self.sequence?)?;
            serde_json::from_str::<[Option<&str>; 2]>(&sequence).ok()?[0]?.parse().ok()
        };
        Some(EventVersion { lsn: parsed(self.lsn?)?, last_commit: last_commit().unwrap_or(0), committed_ms })
    }
}

impl Schema {
    /// Whether a setting hides some of its values. Only a string can hold every `numeric`, such as a NaN.
    fn is_masked(&self) -> bool {
        let is_lossy = |ty: &str| {
            ty.trim_start_matches('_') == "NUMERIC" && self.items.as_deref().unwrap_or(self).kind != "string"
        };
        self.parameters
            .as_ref()
            .is_some_and(|it| it.masked.is_some() || it.source_type.as_deref().is_some_and(is_lossy))
    }

    fn member(&self) -> DeclaredMember {
        let value = self.items.as_deref().unwrap_or(self);
        let connect_type = value.name.as_deref().and_then(|name| name.strip_prefix("org.apache.kafka.connect.data."));
        let source_type = self.parameters.as_ref().and_then(|it| it.source_type.as_ref());
        let is_foreign = source_type.is_some_and(|ty| sends_text_as_bytes(ty));
        DeclaredMember {
            name: self.field.clone(),
            notation: match value.notation() {
                Some(Notation::Base64) if is_foreign => Some(Notation::Base64Text),
                notation => notation,
            },
            is_string: value.kind == "string",
            is_text: value.kind == "string" && value.name.is_none() && source_type.is_none_or(|ty| ty != "_NUMERIC"),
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
