//! Sums up a file's rows by their values, as the engine's own decoder reads them.
//!
//! Invariant: a row's hash depends only on the values that the file gives to the table's columns. Its format, line ends,
//! spellings and order of columns do not count. The engine keeps these hashes, so a later release must compute the same.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use deltaflow_codec::canonical::{canonical, has_several_forms};
use deltaflow_codec::decode::{BatchDialect, BatchFormat, Decoded, MAX_BYTES, Quota};
use deltaflow_model::{Chunk, Code, Error, Field, Op, Table, TableId, Type, Value, ValueRef};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batches::{CSV, NDJSON};
use super::queries::BatchQuery;
use super::rows::FileRows;

/// The hash of every malformed row.
pub(super) const MALFORMED: u64 = 0;
/// Two files that agree in this many first rows hardly do so by chance.
const OPENING_ROWS: u64 = 100;
/// If one row in a hundred is edited, a sample of this size loses its majority less than once in a million times.
pub(super) const SAMPLE_ROWS: usize = 8;

/// What is remembered of the first rows of a file.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RowsSummary {
    /// How many of the table's columns count, so that adding one changes nothing.
    pub width: usize,
    pub rows: u64,
    /// A hash of all the rows, in their order.
    pub digest: u64,
    /// The digest of the first [`OPENING_ROWS`], if there are so many.
    pub opening: Option<u64>,
    /// The hash of the first row that is not malformed.
    pub first: Option<u64>,
    /// The lowest hashes of rows, each with whether only one row has it. These are a sample that no order changes.
    pub sample: BTreeMap<u64, bool>,
    /// The hashes of the last two rows.
    #[serde(default)]
    pub last: [u64; 2],
    /// The complement of the [pair](Self::last_pair) of the first two rows.
    #[serde(default)]
    pub first_pair: Option<u64>,
}

/// A hash of a row's key, which is too long for two keys to share it by chance.
pub(super) type KeyHash = [u64; 2];

/// Reads rows as one table does, but for its constraints and defaults.
#[derive(Clone)]
pub(super) struct ValueHasher {
    table: Table,
    key: Vec<usize>,
    dialect: BatchDialect,
}

impl RowsSummary {
    /// The summary of no rows.
    pub(super) fn new(width: usize) -> Self {
        Self { width, ..Self::default() }
    }

    /// Takes in the next row.
    pub(super) fn add(&mut self, hash: u64) {
        self.rows += 1;
        self.digest = xxh3_64_with_seed(&hash.to_le_bytes(), self.digest);
        if hash != MALFORMED {
            self.first.get_or_insert(hash);
            if self.sample.len() < SAMPLE_ROWS || self.sample.last_key_value().is_some_and(|(&last, _)| hash <= last) {
                self.sample.entry(hash).and_modify(|is_single| *is_single = false).or_insert(true);
            }
            if self.sample.len() > SAMPLE_ROWS {
                self.sample.pop_last();
            }
        }
        self.last = [self.last[1], hash];
        if self.rows == 2 {
            self.first_pair = self.last_pair().map(|pair| !pair);
        }
        if self.rows == OPENING_ROWS {
            self.opening = self.first.and(Some(self.digest));
        }
    }

    /// A hash of the last two rows in their order, if they are sound and differ.
    pub(super) fn last_pair(&self) -> Option<u64> {
        let [before, last] = self.last;
        (before != last && !self.last.contains(&MALFORMED)).then(|| xxh3_64_with_seed(&last.to_le_bytes(), before))
    }

    /// The pairs at both ends. An export of a range that overlaps these rows has one of them, unless it lies within them.
    pub(super) fn ends(&self) -> impl Iterator<Item = u64> {
        self.first_pair.into_iter().chain(self.last_pair())
    }

    /// The [ends](Self::ends) of other files that the last two rows may be. Two files that merely begin alike do not overlap.
    pub(super) fn possible_ends(&self) -> impl Iterator<Item = u64> {
        self.last_pair().into_iter().chain(self.last_pair().filter(|_| self.rows > 2).map(|pair| !pair))
    }

    /// The hashes of the rows that are remembered one by one.
    pub(super) fn known_rows(&self) -> impl Iterator<Item = u64> {
        self.sample.keys().copied().chain(self.first)
    }

    /// Every hash and digest by which these rows can be noticed in a file.
    pub(super) fn traces(&self) -> impl Iterator<Item = u64> {
        self.known_rows().chain(self.opening).chain(self.ends()).chain([self.digest])
    }
}

impl ValueHasher {
    pub(super) fn new(fields: &[Field], key: &[usize], query: &BatchQuery) -> Self {
        let fields = fields.iter().map(|field| Field { nullable: true, ..field.clone() }).collect();
        let table =
            Table { max_row_bytes: Table::HIGHEST_MAX_ROW_BYTES, ..Table::new(TableId(0), &query.table, fields) };
        Self { table, key: key.into(), dialect: query.dialect() }
    }

    /// For each of the `widths`, the hash of that many columns of each of the `rows`.
    pub(super) fn hashes(&self, rows: &FileRows, widths: &[usize]) -> Result<Vec<Vec<u64>>> {
        let mut hashes = vec![Vec::new(); widths.len()];
        self.decode(rows, |decoded| {
            for (hashes, &width) in hashes.iter_mut().zip(widths) {
                let sound = hash_columns(&decoded.rows, &self.table.fields, 0..width, width as u64, 0);
                hashes.extend(with_malformed(sound, decoded).map(|hash| hash.unwrap_or(MALFORMED)));
            }
        })?;
        Ok(hashes)
    }

    /// The key of each of the `rows`, or else why the row is malformed.
    pub(super) fn keys(&self, rows: &FileRows) -> Result<Vec<Result<KeyHash, String>>> {
        let mut keys = Vec::new();
        self.decode(rows, |decoded| {
            let hash = |seed| hash_columns(&decoded.rows, &self.table.fields, self.key.iter().copied(), 0, seed);
            let sound = hash(0).into_iter().zip(hash(1)).map(KeyHash::from).collect();
            keys.extend(with_malformed(sound, decoded).map(|key| key.map_err(str::to_owned)));
        })?;
        Ok(keys)
    }

    /// Decodes the `rows`, in parts if need be, and shows each part to `see`.
    fn decode(&self, rows: &FileRows, mut see: impl FnMut(&Decoded)) -> Result<()> {
        let format = match rows.content_type {
            CSV => BatchFormat::Csv,
            NDJSON => BatchFormat::Ndjson,
            _ => BatchFormat::Arrow,
        };
        let mut decoded_rows = 0;
        let mut add = |body: Bytes| {
            let decoded =
                format.decode_within(Quota::for_input(MAX_BYTES), body, &self.table, Op::Upsert, &self.dialect)?;
            decoded_rows += decoded.rows.len() + decoded.malformed.len();
            see(&decoded);
            Ok::<_, Error>(())
        };
        let whole =
            rows.whole.clone().map(&mut add).filter(|it| !matches!(it, Err(error) if error.code == Code::TooLarge));
        whole.unwrap_or_else(|| rows.parts(0).try_for_each(|(_, body)| add(body))).map_err(|error| {
            match &error.hint {
                Some(hint) => anyhow!("{}. {hint}", error.message),
                None => anyhow!("{}", error.message),
            }
        })?;
        ensure!(decoded_rows == rows.rows, "it is not clear where its rows end");
        Ok(())
    }
}

/// The hash of these `columns` of each of the `rows`, which begins as `start`. Each `seed` gives unrelated hashes.
fn hash_columns(
    rows: &Chunk,
    fields: &[Field],
    columns: impl Iterator<Item = usize>,
    start: u64,
    seed: u64,
) -> Vec<u64> {
    let mut hashes = vec![start; rows.len()];
    for at in columns {
        let Some(field) = fields.get(at) else { break };
        let position = at as u64 + 1;
        // A month equals 30 days, and yet adds another time to a date.
        let is_respelt = has_several_forms(field.ty) && field.ty.element().unwrap_or(field.ty) != Type::Interval;
        for (hash, value) in hashes.iter_mut().zip(rows.column(at).iter()) {
            let plain = is_respelt.then(|| canonical(value, field.ty).ok()).flatten();
            let value = match plain.as_ref().map_or(value, Value::as_ref) {
                ValueRef::Word(word) => word as u64,
                ValueRef::Bytes(bytes) => xxh3_64_with_seed(bytes, seed),
                ValueRef::Null => continue,
            };
            *hash = xxh3_64_with_seed([*hash, position, value].map(u64::to_le_bytes).as_flattened(), seed);
        }
    }
    hashes
}

/// The values of the `sound` rows of a batch that has been `decoded`, with the fault of each malformed row in its place.
fn with_malformed<T>(sound: Vec<T>, decoded: &Decoded) -> impl Iterator<Item = Result<T, &str>> {
    let count = sound.len() + decoded.malformed.len();
    let mut sound = sound.into_iter();
    let mut malformed = decoded.malformed.iter().peekable();
    (0..count).filter_map(move |row| match malformed.next_if(|(at, _)| *at as usize == row) {
        Some((_, fault)) => Some(Err(fault.as_str())),
        None => sound.next().map(Ok),
    })
}
