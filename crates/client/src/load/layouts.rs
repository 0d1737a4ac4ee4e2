//! Understands the folders that data tools write: Hive's partitions, and tables that have a log of their files.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use percent_encoding::percent_decode_str;

/// What Hive, Spark, Arrow and DuckDB write for a null in a folder's name.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
/// The folders in which table formats record which files belong to a table, each with the name of its format.
pub(super) const TABLE_LOGS: [(&str, &str); 3] =
    [("_delta_log", "Delta Lake"), (".hoodie", "Hudi"), ("_spark_metadata", "Spark streaming")];

/// The value, or null, that a file's path gives each partition column.
pub(super) type PartitionValues = BTreeMap<String, Option<String>>;

/// The values in the names of the `folders` above a file, such as `region=north`. The innermost of two for one column wins.
pub(super) fn partition_values<'a>(folders: impl Iterator<Item = &'a str>) -> Result<PartitionValues> {
    let decode = |text| percent_decode_str(text).decode_utf8().with_context(|| format!("{text} is not UTF-8"));
    let pair = |(name, value)| {
        Ok((decode(name)?.into_owned(), Some(decode(value)?.into_owned()).filter(|value| value != NULL_PARTITION)))
    };
    folders.filter_map(|folder| folder.split_once('=')).map(pair).collect()
}

/// Fails if a file or a folder of this `name` shows that the files around it are those of a table format. Such a table
/// keeps the files of rows that were deleted, replaced or never committed.
pub(super) fn check_not_table_log(name: &str) -> Result<()> {
    let format = match TABLE_LOGS.iter().find(|(log, _)| *log == name) {
        Some((_, format)) => format,
        None if name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz") => "Iceberg",
        None if name.starts_with("ducklake-") && name.ends_with(".parquet") => "DuckLake",
        None if name.starts_with("_committed_") || name.starts_with("_started_") => "Databricks",
        None if name == "_metadata_acid" || name.starts_with("delete_delta_") => "transactional Hive",
        None if name.starts_with("manifest-list-") => "Paimon",
        None => return Ok(()),
    };
    bail!(
        "{name} shows that it holds {format} files, of which only some may be current. Export the table to a new folder \
         of just Parquet files, and load that"
    )
}
