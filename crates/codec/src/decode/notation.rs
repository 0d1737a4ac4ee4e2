//! Reads the notations that other systems use for values that JSON has no form for, such as timestamps and exact
//! decimals.
//!
//! Invariant: nothing is guessed. A number is read as a timestamp only if a schema or an option gives its unit, and a
//! value that may stand for another is refused.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use deltaflow_model::{Code, Error, Layout, Result, Type, ValueRef};
use deltaflow_scalar::infinity::{FUTURE, PAST};
use deltaflow_scalar::{check_range, text};
use serde::Deserialize;

use super::builder::BatchBuilder;
use super::ndjson;
use crate::avro::MICRO_DURATION_PREFIX;
use crate::binary_decimal;

/// PostgreSQL keeps a `numeric` with fewer digits than this in its row, since a pointer to it would be no smaller.
const MIN_LARGE_PRECISION: u16 = 30;

/// A way of writing a value in JSON that differs from how a batch writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    /// A timestamp as a count since 1970. The field is the number of units in a second.
    Epoch(u32),
    /// A time of day as a count since midnight. The field is the number of units in a second.
    TimeOfDay(u32),
    /// A date as the number of days since 1970.
    Days,
    /// A decimal as a big-endian integer in Base64, with this scale. With `None`, the integer is the `value` member of
    /// an object that also has a `scale` member.
    Base64Decimal(Option<i32>),
    /// A string whose content is JSON.
    QuotedJson,
    /// Bytes as a string in Base64.
    Base64,
    /// The text of a value as a string in Base64, which a `bytea` column takes as bytes.
    Base64Text,
    /// A notation that does not say which value is meant, and so is never read.
    Ambiguous(NotationAmbiguity),
}

/// The ways in which Debezium's events lose a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotationAmbiguity {
    /// A string that is valid both as Base64 and as hexadecimal.
    Base64OrHexadecimal,
    /// A string of bits as bytes, without its length.
    Bits,
    /// An interval as microseconds, in which a month counts as 30.4375 days.
    MicroDuration,
    /// A time that has been cut to milliseconds.
    Milliseconds,
    /// A count of a unit that Debezium chose for its column, and did not name.
    UnknownUnit,
    /// A column's default, from a converter that writes that in place of null.
    DefaultOrNull,
    /// A null, in an event that has null in place of large values that did not change.
    NullOrUnchanged,
    /// An array that has only nulls, or only Java's names for arrays, as Debezium makes of one with several dimensions.
    NestedArray,
}

/// What the schema of a change event says of one member of its row.
#[derive(Default)]
pub struct DeclaredMember {
    /// The member's name.
    pub name: String,
    /// The notation of its value, or of its elements.
    pub notation: Option<Notation>,
    /// Whether it is a string or an array of strings. Debezium declares bytes so if `binary.handling.mode` is set, and
    /// does not say which mode that is.
    pub is_string: bool,
    /// Whether its strings are plain text in the database, as far as the schema says.
    pub is_text: bool,
    /// Whether it is a time in Kafka Connect's own types, which have only milliseconds.
    pub is_connect_time: bool,
    /// Whether Debezium sends null when PostgreSQL leaves its value out.
    pub lacks_placeholder: bool,
    /// The JSON of its default, if it may also be null.
    pub default: Option<String>,
}

/// What one change event shows of how it was written.
#[derive(Clone, Copy, Default)]
pub struct EventEvidence {
    /// One of Debezium's connectors wrote it, so its times came from a database's columns.
    pub is_from_connector: bool,
    /// It was written without a schema.
    pub lacks_schema: bool,
    /// Its converter may write a member's default in place of null.
    pub replaces_nulls: bool,
    /// PostgreSQL may have left out the large values that did not change.
    pub may_omit_values: bool,
    /// It changes a row and keeps its key, so the earlier row of that key has the values that it leaves out.
    pub is_update: bool,
    /// A sink wrote it in JSON, so a `jsonb` is the value itself, and not a string that holds it.
    pub has_plain_json: bool,
}

/// Says which notation each member of an object is in.
pub struct Notations {
    declared: Vec<DeclaredMember>,
    epoch_unit: Option<u32>,
    /// Whether the records are not plain JSON, and so hold JSON in strings, and may have passed through Debezium.
    pub(super) is_converted: bool,
    is_debezium: bool,
    /// What is known of the change event that is read next.
    pub evidence: EventEvidence,
}

impl Notations {
    /// The notations of plain JSON records. With an `epoch_unit`, in units per second, numbers may stand for
    /// timestamps.
    pub fn plain(epoch_unit: Option<u32>) -> Self {
        Self {
            declared: Vec::new(),
            epoch_unit,
            is_converted: false,
            is_debezium: false,
            evidence: EventEvidence::default(),
        }
    }

    /// The notations of the JSON that Avro records stand for. Their schemas have given the dates and the bytes already.
    pub fn of_avro(epoch_unit: Option<u32>) -> Self {
        Self { is_converted: true, ..Self::plain(epoch_unit) }
    }

    /// The notations of Debezium's change events. `declared` has the members that the event's schema gives.
    pub fn of_debezium(epoch_unit: Option<u32>, declared: Vec<DeclaredMember>) -> Self {
        Self { declared, is_debezium: true, ..Self::of_avro(epoch_unit) }
    }

    /// Returns the notation of the member `name`, or `None` if its value is read like a value in a batch.
    #[inline]
    pub(super) fn of(&self, name: &str, json: &str, ty: Type) -> Option<Notation> {
        let member = self.member(name);
        if self.evidence.may_omit_values && json == "null" && is_null_when_omitted(member, ty) {
            Some(Notation::Ambiguous(NotationAmbiguity::NullOrUnchanged))
        } else if self.evidence.replaces_nulls && member.is_some_and(|it| it.default.as_deref() == Some(json)) {
            Some(Notation::Ambiguous(NotationAmbiguity::DefaultOrNull))
        } else if self.evidence.is_from_connector && json.starts_with('[') && may_have_been_nested(member, json) {
            Some(Notation::Ambiguous(NotationAmbiguity::NestedArray))
        } else {
            self.of_value(member, json, ty)
        }
    }

    /// Rewrites the member `name`, a JSON array, as an SQL array literal. Its elements are in the member's notation.
    pub(super) fn array_literal(&self, name: &str, json: &str, element: Type) -> Result<String> {
        let member = self.member(name);
        let mut unescaped = String::new();
        ndjson::array_literal(json, |item| match self.of_value(member, item, element) {
            Some(notation) => notation.text(item, element).map(Some),
            None => Ok(ndjson::text(item, element, &mut unescaped)?.map(str::to_owned)),
        })
    }

    fn member(&self, name: &str) -> Option<&DeclaredMember> {
        self.declared.iter().find(|member| member.name == name)
    }

    /// The notation of a member's value, or of one of its elements. A declared notation holds for a column of any type,
    /// except that a column of numbers takes a count as it is.
    #[inline]
    fn of_value(&self, member: Option<&DeclaredMember>, json: &str, ty: Type) -> Option<Notation> {
        use Notation::{Ambiguous, Base64, Base64Decimal, Base64Text, Days, Epoch, QuotedJson, TimeOfDay};
        use NotationAmbiguity::{Base64OrHexadecimal, Bits, MicroDuration, Milliseconds, UnknownUnit};
        use Type::{Bytea, Date, Float4, Float8, Int2, Int4, Int8, Json, Jsonb, Numeric, Time, Timestamp, TimestampTz};

        let EventEvidence { is_from_connector, lacks_schema, .. } = self.evidence;
        let declared = match member {
            Some(member) if member.is_connect_time && is_from_connector => Some(Ambiguous(Milliseconds)),
            _ => member.and_then(|member| member.notation),
        };
        match (declared, json.as_bytes()[0], ty) {
            (Some(Base64Decimal(_)), b'"' | b'{', _) => declared,
            (Some(Base64Text | Ambiguous(Bits)), b'"', Bytea) => Some(Base64),
            (Some(Base64 | Base64Text | Ambiguous(Bits)), b'"', _) => declared,
            (Some(_), b'[', Json | Jsonb) => declared,
            (_, b'-' | b'0'..=b'9', Int2 | Int4 | Int8 | Float4 | Float8 | Numeric(_)) => None,
            (Some(Epoch(_) | TimeOfDay(_) | Days | Ambiguous(_)), b'-' | b'0'..=b'9', _) => declared,
            (Some(_), ..) => None,
            (None, b'-' | b'0'..=b'9', Timestamp | TimestampTz | Time) if is_from_connector && lacks_schema => {
                Some(Ambiguous(UnknownUnit))
            }
            (None, b'-' | b'0'..=b'9', Timestamp | TimestampTz) => self.epoch_unit.map(Epoch),
            _ if !self.is_converted => None,
            (None, b'0'..=b'9', Time) => self.epoch_unit.map(TimeOfDay),
            (None, b'-' | b'0'..=b'9', Date) if self.is_debezium => Some(Days),
            (None, b'"', Json | Jsonb) if !self.evidence.has_plain_json => Some(QuotedJson),
            // Avro's bytes have become hexadecimal after `\x`, which is never Base64.
            (None, b'"', Bytea) if self.is_debezium && !json.starts_with(r#""\\x"#) => {
                let may_be_hexadecimal = member.is_some_and(|member| member.is_string) && is_hexadecimal(json);
                Some(if may_be_hexadecimal { Ambiguous(Base64OrHexadecimal) } else { Base64 })
            }
            (None, b'{', _) if json.starts_with(MICRO_DURATION_PREFIX) => Some(Ambiguous(MicroDuration)),
            _ => None,
        }
    }
}

impl Notation {
    /// Fills the column's next cell with the value that `json` stands for in this notation.
    pub(super) fn push(self, json: &str, column: usize, builder: &mut BatchBuilder<'_>) -> Result<()> {
        let ty = builder.ty(column);
        match (self, ty) {
            (Self::Epoch(_), Type::Timestamp | Type::TimestampTz)
            | (Self::TimeOfDay(_), Type::Time)
            | (Self::Days, Type::Date) => builder.push_given(column, self.word(json, ty)),
            (Self::Base64, Type::Bytea) => {
                let bytes = base64(json);
                builder.push(column, bytes.as_deref().map(ValueRef::Bytes).ok_or_else(|| invalid(json, ty)))
            }
            _ => builder.push_text(column, self.text(json, ty).as_deref().map(Some).map_err(Error::clone)),
        }
    }

    /// The text from which a column of type `ty` reads the value that `json` stands for in this notation.
    fn text(self, json: &str, ty: Type) -> Result<String> {
        let is_json = matches!(ty, Type::Json | Type::Jsonb);
        if is_json && json.starts_with('[') && self != Self::Ambiguous(NotationAmbiguity::NestedArray) {
            let items: Vec<&serde_json::value::RawValue> = serde_json::from_str(json).map_err(|_| invalid(json, ty))?;
            let item_text = |item: &str| match item.as_bytes()[0] {
                b'n' => Ok(item.to_owned()),
                b'[' => Err(invalid(json, ty)),
                _ => self.text(item, ty),
            };
            let items = items.iter().map(|item| item_text(item.get())).collect::<Result<Vec<_>>>()?;
            return Ok(format!("[{}]", items.join(",")));
        }
        let printed = |own_type| self.word(json, own_type).map(|word| text::to_string(word, own_type));
        let text = match self {
            Self::Epoch(_) => printed(Type::Timestamp)?,
            Self::TimeOfDay(_) => printed(Type::Time)?,
            Self::Days => printed(Type::Date)?,
            Self::Base64 => {
                text::to_string(ValueRef::Bytes(&base64(json).ok_or_else(|| invalid(json, ty))?), Type::Bytea)
            }
            Self::Base64Text => {
                base64(json).and_then(|it| String::from_utf8(it).ok()).ok_or_else(|| invalid(json, ty))?
            }
            Self::Base64Decimal(scale) => return decimal(json, scale).ok_or_else(|| invalid(json, ty)),
            Self::QuotedJson => return serde_json::from_str(json).map_err(|_| invalid(json, ty)),
            Self::Ambiguous(ambiguity) => return Err(Error::new(Code::InvalidText, ambiguity.message())),
        };
        Ok(if is_json { serde_json::Value::String(text).to_string() } else { text })
    }

    /// The value that `json` stands for in a notation that counts days or parts of a second.
    fn word(self, json: &str, ty: Type) -> Result<ValueRef<'static>> {
        let word = match self {
            // Debezium passes on the numbers that PostgreSQL's driver for Java has for the infinities, whatever the unit.
            Self::Epoch(_) if json == "9223372036825200000" => return Ok(ValueRef::Word(FUTURE)),
            Self::Epoch(_) if json == "-9223372036832400000" => return Ok(ValueRef::Word(PAST)),
            Self::Epoch(per_second) | Self::TimeOfDay(per_second) => text::count_in_micros(json, per_second),
            _ => json.parse().ok(),
        };
        let word = word.ok_or_else(|| invalid(json, ty))?;
        check_range(word, ty).map(|_| ValueRef::Word(word))
    }
}

impl NotationAmbiguity {
    fn message(self) -> &'static str {
        match self {
            Self::Base64OrHexadecimal => {
                "the bytes may be in hexadecimal or in Base64; leave binary.handling.mode unset in Debezium"
            }
            Self::Bits => "Debezium sends a string of bits as bytes, without its length; make the column a bytea",
            Self::MicroDuration => {
                "the interval's months and days have been turned into hours; set interval.handling.mode=string in Debezium"
            }
            Self::Milliseconds => "the time has been cut to milliseconds; leave time.precision.mode unset in Debezium",
            Self::UnknownUnit => {
                "Debezium chooses a unit of time for each column, and only a schema says which; set schemas.enable=true \
                 for its key and value converters"
            }
            Self::DefaultOrNull => {
                "the value is the column's default, which the converter may also send for a null; set \
                 value.converter.replace.null.with.default=false in Debezium, take a new snapshot if it was not set, and set \
                 nulls = 'kept' on the source"
            }
            Self::NestedArray => {
                "Debezium sends this for an array of several dimensions, whose elements it loses; leave the column out, or \
                 use a PostgreSQL source"
            }
            Self::NullOrUnchanged => {
                "the null may stand for a large value that did not change; set REPLICA IDENTITY FULL on the table \
                 upstream, and replica_identity = 'full' on the source"
            }
        }
    }
}

/// Whether Debezium sends null, and no placeholder, for a value of this member or type that PostgreSQL has left out.
fn is_null_when_omitted(member: Option<&DeclaredMember>, ty: Type) -> bool {
    use Type::{Bytea, Char, Date, Int4, Int8, Json, Jsonb, Numeric, Text, Uuid, Varchar};
    match (ty, ty.element()) {
        (Numeric(Some((precision, _))), _) if precision < MIN_LARGE_PRECISION => false,
        _ if ty.layout() == Layout::Word => false,
        _ if member.is_some_and(|member| member.lacks_placeholder) => true,
        (_, Some(Int4 | Int8 | Date | Text | Varchar(_) | Char(_) | Uuid | Json | Jsonb | Bytea)) => false,
        (Numeric(_), _) | (_, Some(_)) => true,
        _ => false,
    }
}

/// Whether Debezium may have made this array of one with several dimensions. It turns an inner array into Java's name
/// for it if the elements are strings, and otherwise into null.
fn may_have_been_nested(member: Option<&DeclaredMember>, json: &str) -> bool {
    let has_only_nulls = || json[1..json.len() - 1].split(',').all(|item| item.trim() == "null");
    let first = json.split('"').nth(1).filter(|first| first.starts_with('['));
    first.is_some_and(|it| it.trim_start_matches('[').starts_with("Ljava.") && it.contains(";@"))
        || !member.is_some_and(|member| member.is_text) && has_only_nulls()
}

fn invalid(json: &str, ty: Type) -> Error {
    Error::new(Code::InvalidText, format!("cannot read {json} as {ty}"))
}

fn is_hexadecimal(json: &str) -> bool {
    let digits = json.trim_matches('"');
    !digits.is_empty() && digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
}

fn base64(json: &str) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(serde_json::from_str::<String>(json).ok()?).ok()
}

/// Converts a Base64 decimal to text. For example, `"z8c="` with scale 2 becomes `-123.45`.
fn decimal(json: &str, scale: Option<i32>) -> Option<String> {
    #[derive(Deserialize)]
    struct Scaled {
        scale: i32,
        value: String,
    }
    let Scaled { scale, value } = match scale {
        Some(scale) => Scaled { scale, value: serde_json::from_str(json).ok()? },
        None => serde_json::from_str(json).ok()?,
    };
    binary_decimal::text(&BASE64_STANDARD.decode(value).ok().filter(|bytes| !bytes.is_empty())?, scale.into())
}
