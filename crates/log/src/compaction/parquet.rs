//! Encodes rows as a Parquet file, and decodes them without loss.
//!
//! Each column has a [`ColumnEncoding`], which the file itself records. Parquet has no type for every `numeric` or every
//! `interval`, so those are stored as they print, as are UUIDs, enums and arrays.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{Chunk, Column, ColumnBuilder, Field, Layout, Type, ValueRef, float_to_word, word_to_float};
use deltaflow_scalar::infinity::{from_parquet, to_parquet};
use deltaflow_scalar::text;
use parquet::basic::{Compression, Encoding, LogicalType, Repetition, TimeUnit, Type as Physical, ZstdLevel};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::{ByteArray, DataType};
use parquet::errors::{ParquetError, Result};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnPath, Type as Schema};

use super::size::FILE_BYTES;
use super::slot_groups::SlotGroups;

/// Values are converted for the library this many at a time, so that they are still in the cache when it encodes them.
const ROWS_AT_ONCE: usize = 4096;

/// How one column of a file is encoded.
#[derive(Clone, Copy)]
pub(super) enum ColumnEncoding {
    /// The values are bit-packed as differences, if they are integers or times. Others go through a dictionary.
    Differences,
    /// The values go through a dictionary, until that is full, and through zstd.
    Dictionary,
}

/// Encodes the rows as one row group, since a file is small enough to be read at once.
pub(super) fn encode(fields: &[Field], rows: &Chunk, encodings: &[ColumnEncoding]) -> Result<Bytes> {
    encode_groups(fields, rows, encodings, &SlotGroups(vec![rows.len()]))
}

/// Encodes the rows as one row group for each of their `groups`.
pub(super) fn encode_groups(
    fields: &[Field],
    rows: &Chunk,
    encodings: &[ColumnEncoding],
    groups: &SlotGroups,
) -> Result<Bytes> {
    let columns = || fields.iter().zip(rows.columns());
    let schemas = columns().map(|(field, column)| schema(field, is_optional(field, column)).map(Arc::new));
    let schema = Schema::group_type_builder("row").with_fields(schemas.collect::<Result<_>>()?).build()?;

    let mut file = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties(fields, encodings)))?;
    groups.metadata().into_iter().for_each(|ranges| file.append_key_value_metadata(ranges));
    let mut end = 0;
    for &count in groups.0.iter().filter(|&&count| count > 0 || rows.is_empty()) {
        let start = end;
        end += count;
        let mut group = file.next_row_group()?;
        for (index, (field, column)) in columns().enumerate() {
            let mut writer = group.next_column()?.expect("the schema has a column for each field");
            let values = rows.project([index]);
            for first in (start..end).step_by(ROWS_AT_ONCE) {
                let some = values.slice(first..end.min(first + ROWS_AT_ONCE));
                write_values(writer.untyped(), field.ty, is_optional(field, column), some.column(0))?;
            }
            writer.close()?;
        }
        group.close()?;
    }
    Ok(file.into_inner()?.into())
}

/// The size of each column of `rows` under one `encoding`.
pub(super) fn column_bytes(fields: &[Field], rows: &Chunk, encoding: ColumnEncoding) -> Result<Vec<u64>> {
    let file = SerializedFileReader::new(encode(fields, rows, &vec![encoding; rows.width()])?)?;
    Ok(file.metadata().row_group(0).columns().iter().map(|column| column.compressed_size() as u64).collect())
}

/// For each of the rows, whether it can be encoded. Arithmetic can give values beyond the range that their type reads.
pub(super) fn can_encode(fields: &[Field], rows: &Chunk) -> Vec<bool> {
    let is_fit = |(value, field): (ValueRef<'_>, &Field)| match value {
        ValueRef::Word(word) if types(field.ty).0 == Physical::INT32 => {
            i32::try_from(to_parquet(word, field.ty)).is_ok()
        }
        ValueRef::Bytes(_) if is_printed(field.ty) => print(value, field.ty, &mut Vec::new(), &mut Vec::new()).is_ok(),
        _ => true,
    };
    (0..rows.len()).map(|row| rows.row(row).zip(fields).all(is_fit)).collect()
}

/// Decodes a file. The result has only those `fields` that the table had when the file was written.
pub(super) fn decode(fields: &[Field], file: Bytes) -> Result<Chunk> {
    let file = SerializedFileReader::new(file)?;
    let fields = &fields[..fields.len().min(file.metadata().file_metadata().schema_descr().num_columns())];
    let decode_group = |group| {
        let group = file.get_row_group(group)?;
        let rows = group.metadata().num_rows() as usize;
        let column = |(index, field): (usize, &Field)| read_column(group.get_column_reader(index)?, field.ty, rows);
        Ok(Chunk::new(fields.iter().enumerate().map(column).collect::<Result<_>>()?, vec![1; rows]))
    };
    let mut groups: Vec<Chunk> = (0..file.num_row_groups()).map(decode_group).collect::<Result<_>>()?;
    Ok(match groups.len() {
        0 => Chunk::empty(&Vec::from_iter(fields.iter().map(|field| field.ty.layout()))),
        1 => groups.remove(0),
        _ => Chunk::concat(&groups),
    })
}

fn is_optional(field: &Field, column: &Column) -> bool {
    field.nullable || column.nulls().is_some()
}

fn schema(field: &Field, is_optional: bool) -> Result<Schema> {
    let (physical, logical) = types(field.ty);
    let repetition = if is_optional { Repetition::OPTIONAL } else { Repetition::REQUIRED };
    Schema::primitive_type_builder(&field.name, physical).with_logical_type(logical).with_repetition(repetition).build()
}

fn types(ty: Type) -> (Physical, Option<LogicalType>) {
    match ty {
        Type::Bool => (Physical::BOOLEAN, None),
        Type::Int2 => (Physical::INT32, Some(LogicalType::integer(16, true))),
        Type::Int4 => (Physical::INT32, None),
        Type::Int8 | Type::Oid | Type::RegProc => (Physical::INT64, None),
        Type::Float4 => (Physical::FLOAT, None),
        Type::Float8 => (Physical::DOUBLE, None),
        Type::Date => (Physical::INT32, Some(LogicalType::Date)),
        Type::Timestamp => (Physical::INT64, Some(LogicalType::timestamp(false, TimeUnit::MICROS))),
        Type::TimestampTz => (Physical::INT64, Some(LogicalType::timestamp(true, TimeUnit::MICROS))),
        Type::Time => (Physical::INT64, Some(LogicalType::time(false, TimeUnit::MICROS))),
        Type::Bytea | Type::Record => (Physical::BYTE_ARRAY, None),
        Type::Json | Type::Jsonb => (Physical::BYTE_ARRAY, Some(LogicalType::Json)),
        Type::Text
        | Type::Varchar(_)
        | Type::Char(_)
        | Type::SingleByte
        | Type::Name
        | Type::Numeric(_)
        | Type::Interval
        | Type::Uuid
        | Type::Enum(_)
        | Type::Array(_)
        | Type::Int2Vector => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
    }
}

/// The type that DuckDB gives to a column of this type.
pub(super) fn type_in_duckdb(ty: Type) -> &'static str {
    match (ty, types(ty)) {
        (Type::Int2, _) => "SMALLINT",
        (Type::Date, _) => "DATE",
        (Type::Time, _) => "TIME",
        (Type::Timestamp, _) => "TIMESTAMP",
        (Type::TimestampTz, _) => "TIMESTAMPTZ",
        (_, (Physical::BOOLEAN, _)) => "BOOLEAN",
        (_, (Physical::INT32, _)) => "INTEGER",
        (_, (Physical::INT64, _)) => "BIGINT",
        (_, (Physical::FLOAT, _)) => "FLOAT",
        (_, (Physical::DOUBLE, _)) => "DOUBLE",
        (_, (_, Some(LogicalType::Json))) => "JSON",
        (_, (_, Some(_))) => "VARCHAR",
        (_, (_, None)) => "BLOB",
    }
}

fn properties(fields: &[Field], encodings: &[ColumnEncoding]) -> WriterProperties {
    let mut properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    let is_integer = |field: &Field| matches!(types(field.ty).0, Physical::INT32 | Physical::INT64);
    for (field, encoding) in fields.iter().zip(encodings).filter(|(field, _)| is_integer(field)) {
        let path = || ColumnPath::new(vec![field.name.clone()]);
        properties = properties.set_column_encoding(path(), Encoding::DELTA_BINARY_PACKED);
        if let ColumnEncoding::Differences = encoding {
            properties = properties
                .set_column_dictionary_enabled(path(), false)
                .set_column_compression(path(), Compression::UNCOMPRESSED);
        }
    }
    properties.build()
}

fn write_values(writer: &mut ColumnWriter<'_>, ty: Type, is_optional: bool, column: &Column) -> Result<usize> {
    let levels = || (0..column.len()).map(|row| i16::from(!column.is_null(row))).collect();
    let levels: Option<Vec<i16>> = is_optional.then(levels);
    let levels = levels.as_deref();
    match writer {
        ColumnWriter::BoolColumnWriter(writer) => writer.write_batch(&words(column, |word| word != 0), levels, None),
        ColumnWriter::Int32ColumnWriter(writer) => writer.write_batch(&narrowed(column, ty)?, levels, None),
        ColumnWriter::Int64ColumnWriter(writer) => {
            writer.write_batch(&words(column, |word| to_parquet(word, ty)), levels, None)
        }
        ColumnWriter::FloatColumnWriter(writer) => {
            writer.write_batch(&words(column, |word| word_to_float(word) as f32), levels, None)
        }
        ColumnWriter::DoubleColumnWriter(writer) => writer.write_batch(&words(column, word_to_float), levels, None),
        ColumnWriter::ByteArrayColumnWriter(writer) => writer.write_batch(&texts(column, ty)?, levels, None),
        _ => unreachable!("no type is stored that way"),
    }
}

/// The values that are not null.
fn words<T>(column: &Column, convert: impl Fn(i64) -> T) -> Vec<T> {
    let words = column.words().iter().map(|&word| convert(word));
    match column.nulls() {
        Some(nulls) => words.zip(nulls).filter(|&(_, &is_null)| !is_null).map(|(word, _)| word).collect(),
        None => words.collect(),
    }
}

fn narrowed(column: &Column, ty: Type) -> Result<Vec<i32>> {
    let narrowed: Option<_> = words(column, |word| to_parquet(word, ty).try_into().ok()).into_iter().collect();
    narrowed.ok_or_else(|| ParquetError::General("a value does not fit in 32 bits".into()))
}

/// Appends the text of a value to `buffer`, and checks that it reads back, since the segment that holds the original
/// will be deleted.
fn print(value: ValueRef<'_>, ty: Type, buffer: &mut Vec<u8>, scratch: &mut Vec<u8>) -> Result<()> {
    if text::padding_bytes(value, ty) > FILE_BYTES {
        return Err(ParquetError::General(format!("a value of type {ty} is too long to print")));
    }
    let start = buffer.len();
    text::print(value, ty, buffer);
    if parse(&buffer[start..], ty, scratch)? != value {
        return Err(ParquetError::General(format!("a value of type {ty} does not read back as it was printed")));
    }
    Ok(())
}

/// The values that are not null, as slices of one buffer.
fn texts(column: &Column, ty: Type) -> Result<Vec<ByteArray>> {
    let mut buffer = Vec::new();
    let mut spans = Vec::with_capacity(column.len());
    let mut scratch = Vec::new();
    for value in column.iter() {
        let (start, ValueRef::Bytes(bytes)) = (buffer.len(), value) else { continue };
        if is_printed(ty) {
            print(value, ty, &mut buffer, &mut scratch)?;
        } else {
            buffer.extend_from_slice(bytes);
        }
        spans.push(start..buffer.len());
    }
    let buffer = Bytes::from(buffer);
    Ok(spans.into_iter().map(|span| buffer.slice(span).into()).collect())
}

fn read_column(reader: ColumnReader, ty: Type, rows: usize) -> Result<Column> {
    match reader {
        ColumnReader::BoolColumnReader(reader) => read_words(reader, rows, i64::from),
        ColumnReader::Int32ColumnReader(reader) => read_words(reader, rows, |word| from_parquet(word.into(), ty)),
        ColumnReader::Int64ColumnReader(reader) => read_words(reader, rows, |word| from_parquet(word, ty)),
        ColumnReader::FloatColumnReader(reader) => read_words(reader, rows, |float| float_to_word(float.into())),
        ColumnReader::DoubleColumnReader(reader) => read_words(reader, rows, float_to_word),
        ColumnReader::ByteArrayColumnReader(reader) => {
            let mut column = ColumnBuilder::new(Layout::Bytes, rows);
            let mut scratch = Vec::new();
            for value in read_values(reader, rows)? {
                match value {
                    Some(text) if is_printed(ty) => column.push(parse(text.data(), ty, &mut scratch)?),
                    Some(text) => column.push(ValueRef::Bytes(text.data())),
                    None => column.push(ValueRef::Null),
                }
            }
            Ok(column.finish())
        }
        _ => Err(ParquetError::General(format!("{ty} is not stored that way"))),
    }
}

fn read_words<T: DataType>(reader: ColumnReaderImpl<T>, rows: usize, convert: impl Fn(T::T) -> i64) -> Result<Column> {
    let values =
        read_values(reader, rows)?.map(|value| value.map_or(ValueRef::Null, |value| ValueRef::Word(convert(value))));
    Ok(Column::from_values(Layout::Word, values))
}

fn read_values<T: DataType>(
    mut reader: ColumnReaderImpl<T>,
    rows: usize,
) -> Result<impl Iterator<Item = Option<T::T>>> {
    let mut levels = Vec::new();
    let mut values = Vec::with_capacity(rows);
    if reader.read_records(rows, Some(&mut levels), None, &mut values)?.0 < rows {
        return Err(ParquetError::EOF("a column is shorter than its file".into()));
    }
    let mut values = values.into_iter();
    Ok((0..rows).map(move |row| if levels.get(row) == Some(&0) { None } else { values.next() }))
}

fn is_printed(ty: Type) -> bool {
    matches!(ty, Type::Numeric(_) | Type::Interval | Type::Uuid | Type::Enum(_) | Type::Array(_) | Type::Int2Vector)
}

fn parse<'a>(printed: &'a [u8], ty: Type, scratch: &'a mut Vec<u8>) -> Result<ValueRef<'a>> {
    text::parse(str::from_utf8(printed)?, ty, scratch).map_err(|error| ParquetError::External(error.into()))
}
