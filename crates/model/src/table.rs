//! What a table is, and the names by which the engine knows tables and views.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Chunk, Code, Column, Error, Field, Layout, ValueRef};

/// Names a table for good: one that is dropped and made again gets a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

/// Names a view for good: one that is dropped and made again gets a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId(pub u64);

/// A table's definition. Columns are given by their positions in `fields`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub fields: Vec<Field>,
    /// The primary key. Without one, the table is a multiset.
    pub key: Vec<usize>,
    /// Refuses deletes. With a key, a row can still replace an earlier one.
    pub append_only: bool,
    /// A timestamp column, never null, which the three spans below refer to.
    pub event_time: Option<usize>,
    /// A row older than this is refused.
    pub lateness: Option<Duration>,
    /// A row dated further ahead than this is refused.
    pub earliness: Option<Duration>,
    /// At time T the table holds only rows with `event_time > T - retention`.
    pub retention: Option<Duration>,
    /// A hint: rows that agree on these columns belong on one worker.
    pub partition_by: Vec<usize>,
    /// A hint: the table is small, so every worker may hold all of it.
    pub replicated: bool,
    /// A row whose values of variable length come to more than this is refused.
    pub max_row_bytes: usize,
}

/// What a batch does to a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Adds each row, in place of any with the same key.
    Upsert,
    /// Removes the row with each key or, from a multiset, one copy of each row. The batch has all the table's columns
    /// even so; those outside a key are null.
    Delete,
}

impl Table {
    /// The usual `max_row_bytes`. Every view may keep copies of a row, and rows of 60 MiB took 700 MB each under 600 views.
    pub const DEFAULT_MAX_ROW_BYTES: usize = 1 << 20;
    /// The highest `max_row_bytes` that a table may have, which is also the most that one SQL message can carry.
    pub const HIGHEST_MAX_ROW_BYTES: usize = 16 << 20;

    /// With no key, and no options.
    pub fn new(id: TableId, name: impl Into<String>, fields: Vec<Field>) -> Self {
        let (key, append_only, event_time, lateness, earliness, retention, partition_by, replicated) =
            Default::default();
        let name = name.into();
        Self {
            id,
            name,
            fields,
            key,
            append_only,
            event_time,
            lateness,
            earliness,
            retention,
            partition_by,
            replicated,
            max_row_bytes: Self::DEFAULT_MAX_ROW_BYTES,
        }
    }

    /// The error for a row that is larger than `max_row_bytes`.
    pub fn row_too_large(&self) -> Error {
        let message =
            format!("the row is larger than {} bytes, the max_row_size of \"{}\"", self.max_row_bytes, self.name);
        let highest = Self::HIGHEST_MAX_ROW_BYTES >> 20;
        Error::new(Code::TooLarge, message)
            .with_hint(format!("Shorten its values, or create the table with a max_row_size of up to '{highest} MB'."))
    }

    pub fn layouts(&self) -> Vec<Layout> {
        self.fields.iter().map(|field| field.ty.layout()).collect()
    }

    /// Gives this table's columns to rows that it had when it had fewer, or will have when it has more.
    pub fn fit(&self, rows: Chunk) -> Chunk {
        if rows.width() == self.fields.len() {
            return rows;
        }
        let nulls = |field: &Field| Column::repeat(field.ty.layout(), ValueRef::Null, rows.len());
        let column = |(at, field)| rows.columns().get::<usize>(at).cloned().unwrap_or_else(|| nulls(field));
        rows.with_columns(self.fields.iter().enumerate().map(column).collect())
    }

    /// The columns whose hash says which worker holds a row. A row meets whatever replaces or deletes it there.
    pub fn placement(&self) -> Vec<usize> {
        let identity = if self.key.is_empty() { (0..self.fields.len()).collect() } else { self.key.clone() };
        let hint_is_usable = !self.partition_by.is_empty() && self.partition_by.iter().all(|c| identity.contains(c));
        if hint_is_usable { self.partition_by.clone() } else { identity }
    }

    /// Whether rows only ever leave by expiring.
    pub fn only_grows(&self) -> bool {
        self.append_only && self.key.is_empty()
    }
}
