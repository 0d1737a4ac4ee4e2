//! Suggests a `CREATE TABLE` from the first rows of a file.
//!
//! Invariant: each column gets a type that takes every value that was looked at, and that loses nothing of it. So a
//! code such as `007` is text.

use std::fmt;

use anyhow::{Result, ensure};
use arrow_ipc::reader::StreamReader;
use arrow_schema::DataType;
use csv_core::ReadFieldResult;
use deltaflow_codec::decode::folded_name;
use itertools::Itertools;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::batches::{CSV, FileBatch, NDJSON};
use super::layouts::PartitionValues;

/// How many rows are looked at, at least. Reading that many takes well under a second.
const SAMPLE_ROWS: usize = 200_000;

const TEXT: &str = "text";
const JSONB: &str = "jsonb";
/// In each of these lists, a type takes the values of those before it.
const WIDENINGS: [[&str; 3]; 2] = [["bigint", "numeric", "double precision"], ["date", "timestamp", "timestamptz"]];

/// The columns that have been seen, in order, each with its type unless it has only had nulls.
#[derive(Default)]
struct SeenColumns(Vec<(String, Option<String>)>);

/// How CSV writes its nulls and its fractions.
#[derive(Clone, Copy)]
pub(super) struct CsvMarks<'a> {
    pub null: Option<&'a str>,
    pub has_decimal_comma: bool,
}

/// Returns the statement that creates `table` for the rows of `batches`, and for the `partitions` of all the files.
pub(super) fn create_table(
    table: &str,
    batches: impl Iterator<Item = Result<FileBatch>>,
    partitions: &[PartitionValues],
    csv: CsvMarks<'_>,
) -> Result<String> {
    let mut columns = SeenColumns::default();
    let mut rows = 0;
    for batch in batches {
        let batch = batch?;
        match batch.content_type {
            CSV => columns.see_csv(&batch.body, batch.delimiter, csv),
            NDJSON => {
                // A line that is not an object says nothing about the columns, and the load will report it.
                let lines = batch.body.split(|&byte| byte == b'\n');
                lines.for_each(|line| _ = serde_json::Deserializer::from_slice(line).deserialize_map(&mut columns));
            }
            _ => {
                let schema = StreamReader::try_new(&batch.body[..], None)?.schema();
                columns.0 =
                    schema.fields().iter().map(|it| (it.name().clone(), Some(sql_type(it.data_type())))).collect();
                break;
            }
        }
        rows += batch.rows;
        if rows >= SAMPLE_ROWS {
            break;
        }
    }
    ensure!(!columns.0.is_empty(), "it has no rows");
    let in_file = Vec::from_iter(columns.0.iter().map(|(name, _)| folded_name(name)));
    for (name, value) in partitions.iter().flatten().filter(|(name, _)| !in_file.contains(&folded_name(name))) {
        columns.see(name, value.as_deref().filter(|&value| Some(value) != csv.null).map(scalar_type));
    }
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let lines = columns.0.iter().map(|(name, ty)| format!("    {} {}", quoted(name), ty.as_deref().unwrap_or(TEXT)));
    Ok(format!("CREATE TABLE {} (\n{}\n);", table.splitn(2, '.').map(quoted).join("."), lines.format(",\n")))
}

impl SeenColumns {
    /// Notes that the column `name` has a value of type `ty`, or a null.
    fn see(&mut self, name: &str, ty: Option<&str>) {
        let position = self.0.iter().position(|(known, _)| known == name).unwrap_or(self.0.len());
        if position == self.0.len() {
            self.0.push((name.into(), None));
        }
        let known = &mut self.0[position].1;
        if let Some(ty) = ty.filter(|&ty| known.as_deref() != Some(ty)) {
            *known = Some(known.as_deref().map_or(ty, |known| common_type(known, ty)).into());
        }
    }

    fn see_csv(&mut self, mut body: &[u8], delimiter: u8, CsvMarks { null, has_decimal_comma }: CsvMarks<'_>) {
        let type_of = |text: &str| match scalar_type(text) {
            "numeric" | "double precision" if has_decimal_comma && text.contains('.') => TEXT,
            TEXT if has_decimal_comma && !text.contains([':', '.']) => scalar_type(&text.replacen(',', ".", 1)),
            ty => ty,
        };
        let mut parser = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
        let mut field = vec![0; body.len() + 1];
        let mut length = 0;
        let mut is_quoted = false;
        let mut header = Vec::new();
        let mut is_header = true;
        let mut position = 0;
        loop {
            let (result, read, written) = parser.read_field(body, &mut field[length..]);
            is_quoted |= body[..read].contains(&b'"');
            body = &body[read..];
            length += written;
            match result {
                ReadFieldResult::End => return,
                ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull => {}
                ReadFieldResult::Field { record_end } => {
                    let text = String::from_utf8_lossy(&field[..std::mem::take(&mut length)]);
                    let is_null = !std::mem::take(&mut is_quoted) && (text.is_empty() || null == Some(&text));
                    if is_header {
                        self.see(&text, None);
                        header.push(text.into_owned());
                    } else if let Some(name) = header.get(position) {
                        self.see(name, (!is_null).then(|| type_of(&text)));
                    }
                    position = if record_end { 0 } else { position + 1 };
                    is_header &= !record_end;
                }
            }
        }
    }
}

impl<'de> Visitor<'de> for &mut SeenColumns {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some((name, json)) = members.next_entry::<String, &RawValue>()? {
            let json = json.get();
            let ty = match json.as_bytes()[0] {
                b'n' => None,
                b'{' | b'[' => Some(JSONB),
                b'"' => Some(time_type(&json[1..json.len() - 1]).unwrap_or(TEXT)),
                _ => Some(scalar_type(json)),
            };
            // A text column takes only JSON's strings, so a column that mixes them with other values must be `jsonb`.
            let is_string = |ty: &str| ty == TEXT || WIDENINGS[1].contains(&ty);
            let known = self.0.iter().find(|(known, _)| *known == name).and_then(|(_, ty)| ty.as_deref());
            let is_mixed = known
                .zip(ty)
                .is_some_and(|(known, ty)| common_type(known, ty) == TEXT && !(is_string(known) && is_string(ty)));
            self.see(&name, if is_mixed { Some(JSONB) } else { ty });
        }
        Ok(())
    }
}

/// The narrowest type that takes the values of both types.
fn common_type<'a>(left: &'a str, right: &'a str) -> &'a str {
    let wider = |types: &[&'static str; 3]| {
        let rank = |ty| types.iter().position(|it| *it == ty);
        Some(types[rank(left)?.max(rank(right)?)])
    };
    match WIDENINGS.iter().find_map(wider) {
        Some(wider) => wider,
        None if left == right => left,
        None if left == JSONB || right == JSONB => JSONB,
        None => TEXT,
    }
}

/// The narrowest type for a value that is written without quotes in JSON, or in any way in CSV.
fn scalar_type(text: &str) -> &'static str {
    let digits = text.strip_prefix('-').unwrap_or(text);
    let has_leading_zero = matches!(digits.as_bytes(), [b'0', b'0'..=b'9', ..]);
    let is_number = digits.starts_with(|first: char| first.is_ascii_digit()) && !has_leading_zero;
    match text.parse::<f64>() {
        Ok(_) if is_number && text.parse::<i64>().is_ok() => "bigint",
        Ok(_) if is_number && !text.contains(['e', 'E']) => "numeric",
        Ok(float) if is_number && float.is_finite() => "double precision",
        _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => "boolean",
        _ => time_type(text).unwrap_or(TEXT),
    }
}

/// The type of a date or a timestamp in ISO's format, or `None` for any other text.
fn time_type(text: &str) -> Option<&'static str> {
    if !matches!(text.as_bytes(), [_, _, _, _, b'-', _, _, b'-', _, _, ..]) || text.contains(['[', ',']) {
        None
    } else if text.parse::<jiff::Timestamp>().is_ok() {
        Some("timestamptz")
    } else {
        text.parse::<jiff::civil::DateTime>()
            .ok()
            .map(|_| if text.len() == "2027-01-01".len() { "date" } else { "timestamp" })
    }
}

/// The type for a column of a Parquet file.
fn sql_type(ty: &DataType) -> String {
    match ty {
        DataType::Boolean => "boolean".into(),
        DataType::Int8 | DataType::Int16 | DataType::UInt8 => "smallint".into(),
        DataType::Int32 | DataType::UInt16 => "integer".into(),
        DataType::Int64 | DataType::UInt32 => "bigint".into(),
        DataType::UInt64 => "numeric".into(),
        DataType::Float32 => "real".into(),
        DataType::Float64 => "double precision".into(),
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            format!("numeric({precision}, {scale})")
        }
        DataType::Date32 | DataType::Date64 => "date".into(),
        DataType::Time32(_) | DataType::Time64(_) => "time".into(),
        DataType::Timestamp(_, None) => "timestamp".into(),
        DataType::Timestamp(_, Some(_)) => "timestamptz".into(),
        DataType::Duration(_) | DataType::Interval(_) => "interval".into(),
        DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_) => "bytea".into(),
        DataType::Dictionary(_, values) => sql_type(values),
        DataType::List(element) | DataType::LargeList(element) => sql_type(element.data_type()) + "[]",
        _ => TEXT.into(),
    }
}
