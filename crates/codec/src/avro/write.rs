//! Writes rows as Avro records, and makes their schema.

use dashu_int::IBig;
use deltaflow_model::{Chunk, Code, Error, Field, Result, Type, ValueRef, is_infinite_time, word_to_float};
use deltaflow_scalar::{MAX_PRECISION, text};
use serde_json::{Value, json};

/// Writes the rows of chunks that have these `fields`.
///
/// Every field is a union with null and has null as its default, so that the schema of a view that gains or loses a
/// column stays compatible with the one before.
#[derive(Clone, Copy)]
pub struct AvroRowWriter<'a> {
    /// The name and the type of each column of the chunks.
    pub fields: &'a [Field],
}

impl AvroRowWriter<'_> {
    /// The schema of a record called `name` that has these `columns`. A type that Avro lacks is written as its text.
    pub fn schema(self, name: &str, columns: impl Iterator<Item = usize>) -> Value {
        let field = |column: usize| {
            let Field { name, ty, .. } = &self.fields[column];
            let ty = match *ty {
                Type::Bool => json!("boolean"),
                Type::Int2 | Type::Int4 => json!("int"),
                Type::Int8 => json!("long"),
                Type::Float4 => json!("float"),
                Type::Float8 => json!("double"),
                Type::Date => json!({"type": "int", "logicalType": "date"}),
                Type::Time => json!({"type": "long", "logicalType": "time-micros"}),
                Type::Bytea => json!("bytes"),
                Type::Uuid => json!({"type": "string", "logicalType": "uuid"}),
                Type::Timestamp => json!({"type": "long", "logicalType": "local-timestamp-micros"}),
                Type::TimestampTz => json!({"type": "long", "logicalType": "timestamp-micros"}),
                ty if let Some((precision, scale)) = decimal(ty) => {
                    json!({"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale})
                }
                _ => json!("string"),
            };
            json!({"name": avro_name(name), "type": ["null", ty], "default": null})
        };
        json!({"type": "record", "name": name, "fields": Value::from_iter(columns.map(field))})
    }

    /// Writes these `columns` of one row. Fails at a `NaN` in a decimal and at an infinite time, which Avro cannot hold.
    pub fn record(
        self,
        chunk: &Chunk,
        row: usize,
        columns: impl Iterator<Item = usize>,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        for column in columns {
            let Field { name, ty, .. } = &self.fields[column];
            let value = chunk.column(column).get(row);
            let unfit = || {
                let value = text::to_string(value, *ty);
                Error::new(Code::OutOfRange, format!("column \"{name}\" is {value}, which Avro cannot hold"))
            };
            Self::long((value != ValueRef::Null).into(), out);
            match (value, *ty) {
                (ValueRef::Null, _) => {}
                (ValueRef::Word(word), Type::Bool) => out.push(word as u8),
                (ValueRef::Word(word), Type::Float4) => out.extend((word_to_float(word) as f32).to_le_bytes()),
                (ValueRef::Word(word), Type::Float8) => out.extend(word_to_float(word).to_le_bytes()),
                (ValueRef::Word(word), Type::Int2 | Type::Int4 | Type::Int8 | Type::Time) => Self::long(word, out),
                (ValueRef::Word(word), Type::Date | Type::Timestamp | Type::TimestampTz) => {
                    Self::long((!is_infinite_time(word)).then_some(word).ok_or_else(unfit)?, out);
                }
                (ValueRef::Bytes(bytes), Type::Bytea) => Self::bytes(bytes, out),
                (_, ty) if decimal(ty).is_some() => {
                    // The text has exactly the type's number of decimals, so without its point it is the unscaled
                    // value.
                    let digits = text::to_string(value, ty).replace('.', "");
                    let bytes = digits.parse::<IBig>().map_err(|_| unfit())?.to_be_bytes();
                    Self::bytes(if bytes.is_empty() { &[0] } else { &bytes }, out);
                }
                (_, ty) => Self::bytes(text::to_string(value, ty).as_bytes(), out),
            }
        }
        Ok(())
    }

    /// Writes an `int` or a `long`, or the index of a union's branch.
    pub fn long(integer: i64, out: &mut Vec<u8>) {
        let mut bits = (integer << 1 ^ integer >> 63) as u64;
        while bits >= 0x80 {
            out.push(bits as u8 | 0x80);
            bits >>= 7;
        }
        out.push(bits as u8);
    }

    /// Writes a `bytes` or a `string`.
    pub fn bytes(bytes: &[u8], out: &mut Vec<u8>) {
        Self::long(bytes.len() as i64, out);
        out.extend_from_slice(bytes);
    }
}

/// The precision and the scale of a type that is written as an Avro decimal. A computed numeric has no declared
/// precision.
fn decimal(ty: Type) -> Option<(u16, u16)> {
    if let Type::Numeric(digits) = ty { digits.filter(|&(precision, _)| precision < MAX_PRECISION) } else { None }
}

/// Replaces the characters that an Avro name cannot have with underscores.
fn avro_name(name: &str) -> String {
    let start = name.starts_with(|first: char| first.is_ascii_digit()).then_some('_');
    start.into_iter().chain(name.chars().map(|it| if it.is_ascii_alphanumeric() { it } else { '_' })).collect()
}
