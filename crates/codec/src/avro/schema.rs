//! Parses an Avro schema into what reading its data needs.

use std::collections::{HashMap, HashSet};

use deltaflow_model::{Code, Error, Field, Result, Table, Type};
use serde_json::Value;

use crate::decode::folded_name;

/// A parsed schema.
#[derive(Default)]
pub struct AvroSchema {
    /// Every type that the schema mentions. Types refer to each other by their positions here, so they may be
    /// recursive.
    pub(super) types: Vec<AvroType>,
    pub(super) root: usize,
    /// The position of each named type, by its full name.
    names: HashMap<String, usize>,
    /// The positions of the records that have a field which may be null and has another default.
    with_nullable_default: HashSet<usize>,
    /// The positions of the types that were declared with bytes, and are read with strings in their place.
    text_as_bytes: HashSet<usize>,
    /// The fields of each record, by its position.
    fields: HashMap<usize, Vec<AvroField>>,
}

/// What a schema declares of a record's field.
struct AvroField {
    /// The name under which it is read.
    name: String,
    aliases: Vec<String>,
}

/// How one value is encoded.
pub(super) enum AvroType {
    Null,
    Boolean,
    /// An `int` or a `long`, which are encoded alike.
    Integer(IntegerMeaning),
    Float,
    Double,
    String,
    /// A `bytes`, or a `fixed` of this length.
    Bytes(Option<usize>, BytesMeaning),
    /// The JSON of each symbol.
    Enum(Vec<String>),
    Array(usize),
    Map(usize),
    Union(Vec<usize>),
    /// The JSON of each field's name, and its type.
    Record(Vec<(String, usize)>),
    /// Debezium's record of a scale and an unscaled value, for a decimal without a declared scale.
    VariableScaleDecimal,
}

/// What an integer stands for. The fields are the units in a second.
#[derive(Clone, Copy)]
pub(super) enum IntegerMeaning {
    Number,
    Date,
    Time(i64),
    Timestamp(i64),
    Microseconds,
}

/// What a string of bytes stands for.
#[derive(Clone, Copy)]
pub(super) enum BytesMeaning {
    Binary,
    /// A big-endian integer, to be divided by ten to this power.
    Decimal(i64),
}

impl AvroSchema {
    /// Parses the last of `texts`. Those before it define named types that it may refer to.
    pub fn parse(texts: &[String]) -> Result<Self> {
        let mut schema = Self::default();
        for text in texts {
            // The JSON parser limits nesting, which bounds the recursion of `add`.
            let json: Value = serde_json::from_str(text).map_err(invalid)?;
            schema.root = schema.add(&json, "")?;
        }
        if schema.types.is_empty() { Err(invalid("it is empty")) } else { Ok(schema) }
    }

    /// Whether this is a record whose field `name` may hold a record with a field that may be null and has another default.
    pub fn has_nullable_default_in(&self, name: &str) -> bool {
        self.types_of(name).any(|ty| self.with_nullable_default.contains(&ty))
    }

    /// Has each field that names no column of `table` read under an alias that does, unless another field fills that
    /// column. The fields are those of this record, or of the one `within` its field of that name.
    pub fn adopt_aliases(&mut self, within: Option<&str>, table: &Table) {
        let records: Vec<usize> = match within {
            Some(name) => self.types_of(name).collect(),
            None => self.branches(&self.root).collect(),
        };
        let columns: HashSet<String> = table.fields.iter().map(|column| folded_name(&column.name)).collect();
        let mut binary = Vec::new();
        for record in records {
            let (AvroType::Record(read), Some(fields)) = (&mut self.types[record], self.fields.get_mut(&record)) else {
                continue;
            };
            let mut unfilled = &columns - &fields.iter().map(|field| folded_name(&field.name)).collect();
            for (field, (name, ty)) in fields.iter_mut().zip(read) {
                if !columns.contains(&folded_name(&field.name))
                    && let Some(alias) = field.aliases.iter().find(|alias| unfilled.remove(&folded_name(alias)))
                {
                    *name = Value::from(alias.as_str()).to_string();
                    field.name.clone_from(alias);
                }
                let is_binary = |column: &&Field| column.ty.element().unwrap_or(column.ty) == Type::Bytea;
                let mut binary_columns = table.fields.iter().filter(is_binary);
                if binary_columns.any(|it| folded_name(&it.name) == folded_name(&field.name)) {
                    binary.push(*ty);
                }
            }
        }
        // Only the column here shows that bytes which were taken for text are those of a domain over `bytea`.
        let mut seen = HashSet::new();
        while let Some(position) = binary.pop() {
            match &mut self.types[position] {
                _ if !seen.insert(position) => {}
                AvroType::Union(branches) => binary.extend(branches.iter()),
                AvroType::Array(items) => binary.push(*items),
                ty @ AvroType::String if self.text_as_bytes.contains(&position) => {
                    *ty = AvroType::Bytes(None, BytesMeaning::Binary)
                }
                _ => {}
            }
        }
    }

    /// The types that this record's field `name` may hold.
    fn types_of(&self, name: &str) -> impl Iterator<Item = usize> {
        let fields =
            |position: usize| if let AvroType::Record(fields) = &self.types[position] { &fields[..] } else { &[] };
        let named =
            self.branches(&self.root).flat_map(fields).filter(move |(field, _)| field.trim_matches('"') == name);
        named.flat_map(|(_, ty)| self.branches(ty))
    }

    /// The branches of the union at `position`, or else that type itself.
    fn branches<'a>(&'a self, position: &'a usize) -> impl Iterator<Item = usize> {
        match &self.types[*position] {
            AvroType::Union(branches) => branches.iter().copied(),
            _ => std::slice::from_ref(position).iter().copied(),
        }
    }

    /// Adds the type that `json` declares or names within `namespace`, and returns its position.
    fn add(&mut self, json: &Value, namespace: &str) -> Result<usize> {
        let list =
            |member: &str| json[member].as_array().ok_or_else(|| invalid(format_args!("\"{member}\" is not a list")));
        let kind = match json {
            Value::Array(branches) => {
                let branches = branches.iter().map(|branch| self.add(branch, namespace)).collect::<Result<_>>()?;
                return Ok(self.push(AvroType::Union(branches)));
            }
            Value::String(kind) => kind,
            _ => match &json["type"] {
                Value::String(kind) => kind,
                Value::Null => return Err(invalid("a type is missing")),
                inner => return self.add(inner, namespace),
            },
        };
        let ty = match &**kind {
            "null" => AvroType::Null,
            "boolean" => AvroType::Boolean,
            "int" | "long" => AvroType::Integer(integer_meaning(json)),
            "float" => AvroType::Float,
            "double" => AvroType::Double,
            "string" => AvroType::String,
            "bytes" if holds_text(json, json) => {
                self.text_as_bytes.insert(self.types.len());
                AvroType::String
            }
            "array" if branches_of(&json["items"]).iter().any(|item| holds_text(json, item)) => {
                let as_text = |item: &Value| if holds_text(json, item) { "string".into() } else { item.clone() };
                let items =
                    json["items"].as_array().map_or("string".into(), |it| Value::from_iter(it.iter().map(as_text)));
                let first = self.types.len();
                let items = self.add(&items, namespace)?;
                self.text_as_bytes.extend(first..=items);
                AvroType::Array(items)
            }
            "bytes" => AvroType::Bytes(None, bytes_meaning(json)),
            "array" => AvroType::Array(self.add(&json["items"], namespace)?),
            "map" => AvroType::Map(self.add(&json["values"], namespace)?),
            "record" | "enum" | "fixed" => {
                // The name is entered first, since a record's fields may refer to the record.
                let name = json["name"].as_str().ok_or_else(|| invalid("a name is missing"))?;
                let name = full_name(name, json["namespace"].as_str().unwrap_or(namespace));
                let position = self.push(AvroType::Null);
                self.names.insert(name.clone(), position);
                self.types[position] = match &**kind {
                    "enum" => AvroType::Enum(list("symbols")?.iter().map(Value::to_string).collect()),
                    "fixed" => {
                        let size = json["size"].as_u64().ok_or_else(|| invalid("a size is missing"))?;
                        AvroType::Bytes(Some(size as usize), bytes_meaning(json))
                    }
                    _ if name == "io.debezium.data.VariableScaleDecimal" => AvroType::VariableScaleDecimal,
                    _ => {
                        if list("fields")?.iter().any(has_nullable_default) {
                            self.with_nullable_default.insert(position);
                        }
                        self.fields.insert(position, list("fields")?.iter().map(declared_field).collect());
                        let inner = name.rsplit_once('.').map_or("", |(namespace, _)| namespace);
                        let field = |field: &Value| Ok((field["name"].to_string(), self.add(&field["type"], inner)?));
                        AvroType::Record(list("fields")?.iter().map(field).collect::<Result<_>>()?)
                    }
                };
                return Ok(position);
            }
            name => {
                let known = self.names.get(&full_name(name, namespace)).or(self.names.get(name));
                return known.copied().ok_or_else(|| invalid(format_args!("type \"{name}\" is not defined")));
            }
        };
        Ok(self.push(ty))
    }

    fn push(&mut self, ty: AvroType) -> usize {
        self.types.push(ty);
        self.types.len() - 1
    }
}

/// Whether the bytes that Debezium sends for a column of this type in its database are text, as they are if it does not know the type.
pub fn sends_text_as_bytes(source_type: &str) -> bool {
    !["BYTEA", "BLOB", "BINARY", "RAW", "IMAGE"].iter().any(|binary| source_type.ends_with(binary))
}

/// Whether a `value`, which is a `column` or an element of it, is such bytes. They are encoded just as a string is.
fn holds_text(column: &Value, value: &Value) -> bool {
    (value == "bytes" || value["type"] == "bytes" && value["connect.name"].is_null() && value["logicalType"].is_null())
        && source_parameter(column, "type").is_some_and(sends_text_as_bytes)
}

fn source_parameter<'a>(ty: &'a Value, name: &str) -> Option<&'a str> {
    ty["connect.parameters"][format!("__debezium.source.column.{name}")].as_str()
}

fn branches_of(ty: &Value) -> &[Value] {
    ty.as_array().map_or(std::slice::from_ref(ty), Vec::as_slice)
}

fn declared_field(field: &Value) -> AvroField {
    let aliases = field["aliases"].as_array().into_iter().flatten().filter_map(Value::as_str);
    AvroField { name: field["name"].as_str().unwrap_or_default().into(), aliases: aliases.map(Into::into).collect() }
}

fn has_nullable_default(field: &Value) -> bool {
    let branches = field["type"].as_array().map_or(&[][..], Vec::as_slice);
    let mut defaults = branches.iter().map(|branch| &branch["connect.default"]).chain([&field["default"]]);
    branches.iter().any(|branch| branch == "null") && defaults.any(|default| !default.is_null())
}

fn full_name(name: &str, namespace: &str) -> String {
    if name.contains('.') || namespace.is_empty() { name.into() } else { format!("{namespace}.{name}") }
}

/// Reads Avro's logical type, or else the name that Kafka Connect's converters give to one of Debezium's types.
fn integer_meaning(json: &Value) -> IntegerMeaning {
    let logical = json["logicalType"].as_str().map(|name| name.trim_start_matches("local-"));
    match logical.or_else(|| json["connect.name"].as_str()?.strip_prefix("io.debezium.time.")) {
        Some("date" | "Date") => IntegerMeaning::Date,
        Some("time-millis" | "Time") => IntegerMeaning::Time(1_000),
        Some("time-micros" | "MicroTime") => IntegerMeaning::Time(1_000_000),
        Some("NanoTime") => IntegerMeaning::Time(1_000_000_000),
        Some("timestamp-millis" | "Timestamp") => IntegerMeaning::Timestamp(1_000),
        Some("timestamp-micros" | "MicroTimestamp") => IntegerMeaning::Timestamp(1_000_000),
        Some("timestamp-nanos" | "NanoTimestamp") => IntegerMeaning::Timestamp(1_000_000_000),
        Some("MicroDuration") => IntegerMeaning::Microseconds,
        _ => IntegerMeaning::Number,
    }
}

fn bytes_meaning(json: &Value) -> BytesMeaning {
    match json["logicalType"].as_str() {
        Some("decimal") => BytesMeaning::Decimal(json["scale"].as_i64().unwrap_or(0)),
        _ => BytesMeaning::Binary,
    }
}

fn invalid(why: impl std::fmt::Display) -> Error {
    Error::new(Code::BadRow, format!("the record's schema is not valid Avro: {why}"))
}
