//! The options that batches are sent with, as paths of the HTTP API.

use anyhow::Result;
use deltaflow_codec::decode::{BatchDialect, CsvSeparators};
use deltaflow_scalar::SessionZone;
use deltaflow_scalar::text::TimeFormat;
use itertools::Itertools;

use super::inputs::LoadInput;
use super::layouts::PartitionValues;
use super::rows::FileReading;
use crate::percent_encoded;

/// How the engine is to read the batches of one file.
#[derive(Clone, Default)]
pub(super) struct BatchQuery {
    pub table: String,
    pub skips_bad_rows: bool,
    pub ignores_extra_columns: bool,
    pub null: Option<String>,
    pub separators: CsvSeparators,
    pub date_order: Option<String>,
    pub epoch_unit: Option<String>,
    pub time_zone: Option<SessionZone>,
    /// The values that the file's path gives to columns of the table.
    pub defaults: PartitionValues,
}

impl BatchQuery {
    /// Takes the values of the partitions that `input` is in, for the columns of this `reading`.
    pub(super) fn enter(&mut self, input: &LoadInput, reading: &FileReading) -> Result<()> {
        let of_columns = input.partition_values()?.into_iter().filter(|(name, _)| reading.has_column(name));
        let unless_null = |value: Option<String>| value.filter(|value| Some(value) != self.null.as_ref());
        self.defaults = of_columns.map(|(name, value)| (name, unless_null(value))).collect();
        Ok(())
    }

    /// The path and the query that batches are posted to.
    pub(super) fn path(&self) -> String {
        let defaults = serde_json::to_string(&self.defaults).expect("strings have a form in JSON");
        let [delimiter, decimal] = [self.separators.delimiter, self.separators.decimal]
            .map(|mark| mark.map(|mark| char::from(mark).to_string()));
        let query = [
            ("on_error", self.skips_bad_rows.then_some("skip")),
            ("extra_columns", self.ignores_extra_columns.then_some("ignore")),
            ("null", self.null.as_deref()),
            ("delimiter", delimiter.as_deref()),
            ("decimal", decimal.as_deref()),
            ("date_order", self.date_order.as_deref()),
            ("epoch_unit", self.epoch_unit.as_deref()),
            ("time_zone", self.time_zone.as_ref().map(SessionZone::name)),
            ("defaults", (!self.defaults.is_empty()).then_some(&*defaults)),
        ];
        let mut query =
            query.into_iter().filter_map(|(name, value)| Some(format!("{name}={}", percent_encoded(value?))));
        format!("/v1/tables/{}/rows?{}", percent_encoded(&self.table), query.join("&"))
    }

    /// The same options, as the decoder takes them.
    pub(super) fn dialect(&self) -> BatchDialect {
        fn choice<T>(word: Option<&str>, choices: impl IntoIterator<Item = (&'static str, T)>) -> Option<T> {
            choices.into_iter().find_map(|(known, choice)| known.eq_ignore_ascii_case(word?).then_some(choice))
        }
        BatchDialect {
            null: self.null.clone(),
            separators: self.separators,
            ignores_extra_columns: self.ignores_extra_columns,
            times: TimeFormat {
                date_order: choice(self.date_order.as_deref(), TimeFormat::DATE_ORDERS),
                epoch_unit: choice(self.epoch_unit.as_deref(), TimeFormat::EPOCH_UNITS),
                zone: self.time_zone.clone(),
            },
            defaults: self.defaults.clone(),
            now: None,
        }
    }
}
