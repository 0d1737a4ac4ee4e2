//! Reads Debezium's change events, in JSON, with or without Kafka Connect's schema around them.
//!
//! An update is an upsert of its `after`, since Debezium sends a change of key as a delete and a create. So the table's
//! primary key must be that of the table upstream, and `before` is needed only for a delete.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::Inflow;
use deltaflow_codec::avro::{AvroField, AvroSchema, sends_text_as_bytes};
use deltaflow_codec::decode::{DeclaredMember, EventEvidence, Notation, NotationAmbiguity, Notations};
use deltaflow_model::{Code, Error, Op, Result};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batch::RecordContext;
use super::columns::{EventColumn, EventColumns};
use super::history::{EventFacts, SnapshotRead};
use super::offsets::WalPosition;
use super::versions::EventVersion;
use crate::refused::bad;

/// The most columns of an event that are compared, which bounds the time for that. MySQL allows this many.
const MAX_COLUMNS: usize = 4_096;

/// The longest `varchar` that PostgreSQL can declare. Debezium gives a higher length for one that has no limit.
const MAX_VARCHAR_LENGTH: u32 = 10 << 20;

/// The types in the database whose values a smaller scale rounds.
const TYPES_WITH_SCALE: [&str; 6] = ["NUMERIC", "TIMESTAMP", "TIMESTAMPTZ", "TIME", "TIMETZ", "INTERVAL"];

/// Reads a sequence of change events, and caches what their schemas say.
pub(super) struct DebeziumEvents<'a> {
    inflow: &'a Inflow,
    /// Whether the events were in Avro, and so have been read by their schemas already.
    were_avro: bool,
    /// The last schema of a key and the last schema of a value, each with the notations that it declares. Nearly every
    /// record repeats them.
    known: [(&'a str, Notations); 2],
    notable: &'a mut BTreeMap<u32, NotableEvent>,
    /// The columns in the last schema of a value, and those that the last event had, if it had that schema.
    declared: Arc<[EventColumn]>,
    last_columns: Option<Arc<[EventColumn]>>,
    /// Where each event comes from, by its index.
    pub facts: BTreeMap<u32, EventFacts>,
}

/// The name of an object's member, which is copied only if it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct MemberName<'a>(#[serde(borrow)] Cow<'a, str>);

type Members<'a> = BTreeMap<MemberName<'a>, &'a RawValue>;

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
    /// These are the positions of MySQL, Oracle and SQL Server.
    file: Option<&'a RawValue>,
    pos: Option<&'a RawValue>,
    scn: Option<&'a RawValue>,
    commit_lsn: Option<&'a RawValue>,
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
    /// The labels of an enum, between commas.
    allowed: Option<String>,
    #[serde(rename = "__debezium.source.column.type")]
    source_type: Option<String>,
    #[serde(rename = "__debezium.source.column.length")]
    source_length: Option<String>,
    #[serde(rename = "__debezium.source.column.scale")]
    source_scale: Option<String>,
}

impl<'a> DebeziumEvents<'a> {
    /// Prepares to read the events of a batch. Some are noted in `notable`, by their index in the batch.
    pub(super) fn new(inflow: &'a Inflow, were_avro: bool, notable: &'a mut BTreeMap<u32, NotableEvent>) -> Self {
        let known = [(); 2].map(|()| ("null", Notations::of_debezium(inflow.epoch_unit, Vec::new())));
        Self { inflow, were_avro, known, notable, declared: Arc::default(), last_columns: None, facts: BTreeMap::new() }
    }

    /// Gives the `columns` that the schema of the next events declares.
    pub(super) fn declare(&mut self, columns: &Arc<[EventColumn]>) {
        if !Arc::ptr_eq(&self.declared, columns) {
            self.declared = columns.clone();
            self.last_columns = None;
        }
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
            has_plain_json: context.is_from_sink && !self.were_avro,
        };
        self.notations(1, schema)?.evidence = evidence;
        // An event that a program of the user's own has written may leave out its nulls, and may have any key.
        let has_all_columns = op == Op::Upsert && (evidence.is_from_connector || !evidence.lacks_schema);
        let key = key.filter(|_| evidence.is_from_connector);
        let is_read = event.op == Some("r");
        let columns = if has_all_columns { self.columns(key, event.before, row) } else { None };
        let columns = columns.map(|it| EventColumns { has_fixed_order: is_from_postgres && !is_read, ..it });
        let keyless_row = (is_read && key.is_none()).then(|| hash([row.get()]));
        let sent_ms = event.ts_ms.and_then(parsed);
        self.facts.insert(at, EventFacts { columns, sent_ms, keyless_row, ..source.facts(is_read) });
        Ok((op, row.get().as_bytes(), &self.known[1].1))
    }

    fn columns(&mut self, key: Option<&[u8]>, before: Option<&RawValue>, after: &RawValue) -> Option<EventColumns> {
        let after: Members<'_> = parsed(after)?;
        let before: Members<'_> = before.and_then(parsed).unwrap_or_default();
        let key: Members<'_> = key.and_then(|key| serde_json::from_slice(unwrapped(key).1).ok()).unwrap_or_default();
        let names = || after.keys().map(|name| (&*name.0, key.contains_key(name)));
        let last = self.last_columns.take().filter(|last| {
            last.len() == after.len().min(MAX_COLUMNS)
                && last.iter().zip(names()).all(|(it, (name, is_key))| it.name == name && it.is_key == is_key)
        });
        let declared = last.unwrap_or_else(|| {
            let by_name = BTreeMap::from_iter(self.declared.iter().enumerate().map(|(at, column)| (&*column.name, at)));
            let column = |(name, is_key): (&str, bool)| EventColumn {
                name: name.into(),
                is_key,
                place: by_name.get(name).copied(),
                ..by_name.get(name).map(|&at| self.declared[at].clone()).unwrap_or_default()
            };
            names().take(MAX_COLUMNS).map(column).collect()
        });
        self.last_columns = Some(declared.clone());
        let has_value =
            |row: &Members<'_>, name: &MemberName<'_>| row.get(name).is_some_and(|json| json.get() != "null");
        let has_values = after.keys().map(|name| [has_value(&before, name), has_value(&after, name)]).collect();
        let is_replaced = |(name, new): (&MemberName<'_>, &&RawValue)| {
            has_value(&before, name) && before.get(name).is_some_and(|old| old.get() != new.get())
        };
        let replaced = after.iter().positions(is_replaced).collect();
        Some(EventColumns { declared, has_values, replaced, has_fixed_order: false })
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
                self.declared = row.fields.iter().map(Schema::column).collect();
                self.last_columns = None;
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
    let read = || {
        let event = DebeziumEvent::parse(value).ok()?;
        parsed::<EventSource<'_>>(event.source?)?.facts(event.op == Some("r")).read
    };
    read().is_some_and(|read| read.is_first)
}

/// The columns that the Avro `schema` of a change event declares.
pub(super) fn avro_columns(schema: &AvroSchema) -> Arc<[EventColumn]> {
    let column = |field: &AvroField| EventColumn {
        name: field.name.clone(),
        types: [Some(hash([&*field.kind]) as u32), source_type_hash(field.source_type.each_ref())],
        padded_to: padded_length(field.source_type.each_ref()),
        cut_at: text_length(field.source_type.each_ref()),
        labels: label_hashes(field.labels.as_deref()),
        place: None,
        is_key: false,
        fills_rows: !field.defaults_to_null,
    };
    schema.fields_in("after").map(column).collect()
}

/// A hash of the type and the scale in the database, for the types that share a schema. A snapshot and the stream describe some
/// others differently, such as a `serial`.
fn source_type_hash([name, length, scale]: [&Option<String>; 3]) -> Option<u32> {
    let described = match name.as_deref()? {
        "TEXT" | "VARCHAR" => ["TEXT", ""],
        "_TEXT" | "_VARCHAR" => ["_TEXT", ""],
        // These are the lengths of a `numeric` that has no precision.
        "NUMERIC" if matches!(length.as_deref(), None | Some("0" | "131089")) => ["NUMERIC", ""],
        // An array's name has an underscore before that of its elements.
        name if TYPES_WITH_SCALE.contains(&name.trim_start_matches('_')) => [name, scale.as_deref()?],
        name @ ("BPCHAR" | "_BPCHAR" | "MONEY" | "JSON" | "JSONB") => [name, ""],
        _ => return None,
    };
    Some(hash(described) as u32)
}

/// The `n` of a `char(n)` in the database, or of an array of those.
fn padded_length([name, length, _]: [&Option<String>; 3]) -> Option<u32> {
    length.as_ref().filter(|_| matches!(name.as_deref(), Some("BPCHAR" | "_BPCHAR")))?.parse().ok()
}

/// The `n` of a `varchar(n)` in the database, or of an array of those. For a text of any length it is the highest number.
fn text_length([name, length, _]: [&Option<String>; 3]) -> Option<u32> {
    let limit = || length.as_ref()?.parse().ok().filter(|length| (1..=MAX_VARCHAR_LENGTH).contains(length));
    match name.as_deref()?.trim_start_matches('_') {
        "TEXT" => Some(u32::MAX),
        "VARCHAR" => Some(limit().unwrap_or(u32::MAX)),
        _ => None,
    }
}

fn label_hashes(labels: Option<&str>) -> Vec<u32> {
    labels.iter().flat_map(|labels| labels.split(',')).map(|label| hash([label]) as u32).collect()
}

/// The [upstream table](EventFacts::table) for which Debezium would name a `topic` so, unless it routes its events.
pub(super) fn table_named_by(topic: &str) -> Option<u32> {
    let (rest, table) = topic.rsplit_once('.')?;
    let (name, schema) = rest.rsplit_once('.')?;
    let as_in_events = [name, schema, table].map(|part| format!("\"{part}\""));
    Some(hash(as_in_events.iter().map(String::as_str)) as u32)
}

/// A hash that is stored, and so must never change.
fn hash<'a>(texts: impl IntoIterator<Item = &'a str>) -> u64 {
    texts.into_iter().fold(0, |seed, text| xxh3_64_with_seed(text.as_bytes(), seed))
}

impl EventSource<'_> {
    fn facts(&self, is_read: bool) -> EventFacts {
        let hash_of = |members: &[Option<&RawValue>]| hash(members.iter().map(|it| it.map_or("", RawValue::get)));
        let committed_ms = self.ts_ms.and_then(parsed);
        let position = if !is_read && self.connector == Some("postgresql") { self.position() } else { None };
        let version = |(WalPosition(last_commit, lsn), committed_ms)| EventVersion { lsn, last_commit, committed_ms };
        // An incremental snapshot marks neither its beginning nor its end.
        let mark = self.snapshot.map_or("", |mark| mark.get().trim_matches('"'));
        let is_first = mark.starts_with("first");
        let is_last = mark.starts_with("last");
        let read = (is_read && (is_first || is_last || mark == "true")).then(|| SnapshotRead {
            snapshot: hash_of(&[self.lsn, self.file, self.pos, self.scn, self.commit_lsn]),
            is_first,
            is_last,
        });
        let table = hash_of(&[self.name, self.schema.or(self.db), self.table]) as u32;
        EventFacts {
            table,
            committed_ms,
            sent_ms: None,
            version: position.zip(committed_ms).map(version),
            read,
            columns: None,
            keyless_row: None,
        }
    }

    fn position(&self) -> Option<WalPosition> {
        let last_commit = || {
            let sequence: String = parsed(self.sequence?)?;
            serde_json::from_str::<[Option<&str>; 2]>(&sequence).ok()?[0]?.parse().ok()
        };
        Some(WalPosition(last_commit().unwrap_or(0), parsed(self.lsn?)?))
    }
}

impl Schema {
    fn column(&self) -> EventColumn {
        let value = self.items.as_deref().unwrap_or(self);
        let parameters = value.parameters.as_ref();
        let scale = parameters.and_then(|it| it.scale.as_deref());
        let kind = hash([&*self.kind, &value.kind, value.name.as_deref().unwrap_or(""), scale.unwrap_or("")]);
        let in_database = self.parameters.as_ref().map(|it| [&it.source_type, &it.source_length, &it.source_scale]);
        EventColumn {
            name: self.field.clone(),
            types: [Some(kind as u32), in_database.and_then(source_type_hash)],
            padded_to: in_database.and_then(padded_length),
            cut_at: in_database.and_then(text_length),
            labels: label_hashes(parameters.and_then(|it| it.allowed.as_deref())),
            place: None,
            is_key: false,
            fills_rows: !self.optional || self.default.is_some(),
        }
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
