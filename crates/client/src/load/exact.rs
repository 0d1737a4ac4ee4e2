//! Reads the two types of Parquet of which its library's default reading loses a part.
//!
//! The library reads an `INT96` timestamp as nanoseconds, which wrap outside the years 1677 to 2262, and it leaves out the
//! months of an `INTERVAL`. So columns of those types are read a second time, as microseconds or as months.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, IntervalDayTimeType, IntervalMonthDayNano, IntervalYearMonthType, TimestampMicrosecondType,
    TimestampMillisecondType,
};
use arrow_array::{ArrayRef, GenericListArray, IntervalMonthDayNanoArray, OffsetSizeTrait, RecordBatch};
use arrow_schema::{DataType, FieldRef, IntervalUnit, Schema, TimeUnit};
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::basic::{ConvertedType, Type};

use super::oversized::ParquetRange;

/// Reads a range of a Parquet file, a batch at a time.
pub(super) struct ExactReader {
    pub plain: ParquetRecordBatchReader,
    /// The reader of the columns that are read twice, and their positions among the range's columns.
    second: Option<(ParquetRecordBatchReader, Vec<usize>)>,
}

impl ExactReader {
    /// Prepares to read `batch_rows` at a time from the first row of `range`, and at most `max_rows` in all.
    pub(super) fn new(range: &ParquetRange, batch_rows: usize, max_rows: Option<usize>) -> Result<Self> {
        let build = |reader: ParquetRecordBatchReaderBuilder<File>| match max_rows {
            Some(max_rows) => reader.with_limit(max_rows).build(),
            None => reader.build(),
        };
        let plain = range.reader_from_start(batch_rows, ArrowReaderOptions::new())?;
        let mut fields = plain.schema().fields().to_vec();
        let mut columns = Vec::new();
        for (leaf, stored) in plain.parquet_schema().columns().iter().enumerate() {
            let column = plain.parquet_schema().get_column_root_idx(leaf);
            if (stored.physical_type() == Type::INT96 || stored.converted_type() == ConvertedType::INTERVAL)
                && (range.columns.is_empty() || range.columns.contains(&column))
                && let Some(field) = second_field(&fields[column])
            {
                fields[column] = field;
                columns.push(column);
            }
        }
        if columns.is_empty() {
            return Ok(Self { plain: build(plain)?, second: None });
        }
        let position = |column: &usize| range.columns.iter().position(|it| it == column).unwrap_or(*column);
        let positions = columns.iter().map(position).collect();
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
        let second = ParquetRange { columns, ..range.clone() }.reader_from_start(batch_rows, options)?;
        Ok(Self { plain: build(plain)?, second: Some((build(second)?, positions)) })
    }

    fn read(&mut self) -> Result<Option<RecordBatch>> {
        let Some(plain) = self.plain.next().transpose()? else { return Ok(None) };
        let Some((reader, positions)) = &mut self.second else { return Ok(Some(plain)) };
        let second = reader.next().context("its columns are not equally long")??;
        let mut columns = plain.columns().to_vec();
        for (&position, second) in positions.iter().zip(second.columns()) {
            columns[position] = combine(&columns[position], second);
        }
        let names = plain.schema_ref().fields().iter().map(|field| field.name());
        let corrected =
            RecordBatch::try_from_iter_with_nullable(names.zip(columns).map(|(name, it)| (name, it, true)))?;
        Ok(Some(corrected))
    }
}

impl Iterator for ExactReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

/// Whether a `column` has a day from before the Gregorian calendar began.
pub(super) fn has_julian_days(column: &ArrayRef) -> bool {
    /// This is 1582-10-15, in days since 1970.
    const FIRST_DAY: i64 = -141_427;
    const DAY_MS: i64 = 86_400_000;
    match column.data_type() {
        DataType::Date32 => column.as_primitive::<Date32Type>().iter().flatten().any(|day| i64::from(day) < FIRST_DAY),
        DataType::Timestamp(TimeUnit::Millisecond, _) => {
            column.as_primitive::<TimestampMillisecondType>().iter().flatten().any(|ms| ms < FIRST_DAY * DAY_MS)
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            column.as_primitive::<TimestampMicrosecondType>().iter().flatten().any(|us| us < FIRST_DAY * DAY_MS * 1000)
        }
        DataType::List(_) => has_julian_days(column.as_list::<i32>().values()),
        _ => false,
    }
}

/// The field to ask for in the second reading, if the first loses something. Other nested types than lists are left
/// alone, since the engine refuses them.
fn second_field(field: &FieldRef) -> Option<FieldRef> {
    let ty = match field.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        DataType::Interval(IntervalUnit::DayTime) => DataType::Interval(IntervalUnit::YearMonth),
        DataType::List(item) => DataType::List(second_field(item)?),
        DataType::LargeList(item) => DataType::LargeList(second_field(item)?),
        _ => return None,
    };
    Some(Arc::new(field.as_ref().clone().with_data_type(ty)))
}

/// The values that the two readings of a column make together.
fn combine(first: &ArrayRef, second: &ArrayRef) -> ArrayRef {
    match first.data_type() {
        DataType::List(_) => combine_lists::<i32>(first, second),
        DataType::LargeList(_) => combine_lists::<i64>(first, second),
        DataType::Interval(_) => {
            let months = second.as_primitive::<IntervalYearMonthType>();
            let intervals = first.as_primitive::<IntervalDayTimeType>().iter().zip(months).map(|(rest, months)| {
                // Parquet's milliseconds have no sign.
                let nanos = i64::from(rest?.milliseconds.cast_unsigned()) * 1_000_000;
                Some(IntervalMonthDayNano::new(months?, rest?.days, nanos))
            });
            Arc::new(IntervalMonthDayNanoArray::from_iter(intervals))
        }
        _ => second.clone(),
    }
}

fn combine_lists<O: OffsetSizeTrait>(first: &ArrayRef, second: &ArrayRef) -> ArrayRef {
    let (item, offsets, values, nulls) = first.as_list::<O>().clone().into_parts();
    let values = combine(&values, second.as_list::<O>().values());
    let item = Arc::new(item.as_ref().clone().with_data_type(values.data_type().clone()));
    Arc::new(GenericListArray::new(item, offsets, values, nulls))
}
