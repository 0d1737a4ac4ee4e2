//! The definition of a table, and the ids of tables and views.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    BinderVersion, Chunk, Code, Collation, Column, CommitTime, Error, Field, Layout, Result, RuleNames, TimeLimits,
    Type, ValueRef, Versioning, round_time,
};

/// The permanent id of a table. A table that is dropped and created again gets a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

/// The permanent id of a view. A view that is dropped and created again gets a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId(pub u64);

/// A table's definition. Columns are given by their positions in `fields`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table {
    /// The id by which the log and the plans refer to the table.
    pub id: TableId,
    /// The name by which SQL refers to the table.
    pub name: String,
    /// The columns, in order.
    pub fields: Vec<Field>,
    /// The primary key. Without one, the table is a multiset.
    pub key: Vec<usize>,
    /// The name that the primary key was given, if any.
    pub key_name: Option<String>,
    /// Whether deletes are refused. If the table has a key, a row can still replace an earlier one.
    pub append_only: bool,
    /// The event time column, a timestamp that is never null. `lateness`, `earliness` and `retention` refer to it.
    pub event_time: Option<usize>,
    /// A row whose event time is further in the past than this is refused.
    pub lateness: Option<Duration>,
    /// A row whose event time is further in the future than this is refused.
    pub earliness: Option<Duration>,
    /// At time T the table holds only rows with `event_time > T - retention`.
    pub retention: Option<Duration>,
    /// Whether the limits were set or reviewed by release 0.4.0 or a later one. See [`Self::has_outdated_limits`].
    pub has_reviewed_limits: bool,
    /// The values that the three options had before each alteration, oldest first.
    pub former_limits: Vec<TimeLimits>,
    /// How many times the event time column or the retention has been altered, or a purge has copied the table. Workers
    /// store each revision anew.
    pub revision: u32,
    /// The digest of the last purge that made a revision, or zero. It tells apart the copies that two purges prepare.
    pub purge_digest: u128,
    /// The time of that purge, or zero. It is [`CommitTime::END`] until the purge has been committed.
    pub purged_at: CommitTime,
    /// Whether the table's node passes its rows on without storing them. This is set only for an engine that has all its
    /// views before its first row, and whose time is too early for any row to expire.
    #[serde(skip)]
    pub is_streamed: bool,
    /// A hint: rows that agree on these columns belong on one worker.
    pub partition_by: Vec<usize>,
    /// A hint: the table is small, so every worker may hold all of it.
    pub replicated: bool,
    /// A hint: the table has few of the keys of whatever it is joined with, so that it should be joined first.
    pub is_selective: bool,
    /// A row whose values of variable length come to more than this is refused.
    pub max_row_bytes: usize,
    /// The number of decimals of a second that each column such as a `timestamp(3)` keeps.
    pub precisions: BTreeMap<usize, u8>,
    /// The collation of each column that does not have the default one.
    pub collations: BTreeMap<usize, Collation>,
    /// The `DEFAULT` of each column that has one.
    pub defaults: BTreeMap<usize, StoredExpr>,
    /// The `CHECK` constraints, by name.
    pub checks: BTreeMap<String, StoredExpr>,
    /// The `version_column`, and the hidden column among `fields` that comes with it.
    pub versioning: Option<Versioning>,
    /// Whether the `event_time` was set after the table was created. Only then can a row have an infinite one.
    pub has_gained_event_time: bool,
}

/// An expression in a table's definition.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredExpr {
    /// A print of the expression, with the names that its columns had then. It is the definition, and tools are shown it.
    pub sql: String,
    /// The bound expression, serialized by the crate that defines and evaluates expressions.
    pub encoded: Vec<u8>,
    /// The binder that made `encoded` from `sql`.
    pub bound_by: BinderVersion,
    /// What the names in `sql` mean. Releases before 0.4.0 did not record that, and a rule that is in doubt has none.
    pub names: Option<RuleNames>,
}

/// What a batch does to a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Adds each row, in place of any with the same key.
    Upsert,
    /// Removes the row with each key or, from a multiset, one copy of each row. The batch has all the table's columns
    /// even so; those outside a key are null, apart from a version.
    Delete,
}

impl Table {
    /// The usual `max_row_bytes`. Every view may keep copies of a row, and rows of 60 MiB took 700 MB each under 600
    /// views.
    pub const DEFAULT_MAX_ROW_BYTES: usize = 1 << 20;
    /// The highest `max_row_bytes` that a table may have, which is also the most that one SQL message can carry.
    pub const HIGHEST_MAX_ROW_BYTES: usize = 16 << 20;

    /// Defines a table with no key and no options.
    pub fn new(id: TableId, name: impl Into<String>, fields: Vec<Field>) -> Self {
        let name = name.into();
        Self {
            id,
            name,
            fields,
            key: Vec::new(),
            key_name: None,
            append_only: false,
            event_time: None,
            lateness: None,
            earliness: None,
            retention: None,
            has_reviewed_limits: true,
            former_limits: Vec::new(),
            revision: 0,
            purge_digest: 0,
            purged_at: CommitTime::default(),
            is_streamed: false,
            partition_by: Vec::new(),
            replicated: false,
            is_selective: false,
            max_row_bytes: Self::DEFAULT_MAX_ROW_BYTES,
            precisions: BTreeMap::new(),
            collations: BTreeMap::new(),
            defaults: BTreeMap::new(),
            checks: BTreeMap::new(),
            versioning: None,
            has_gained_event_time: false,
        }
    }

    /// The definition without its names, defaults and constraints, and with the lateness and earliness that it was
    /// created with. All of those apply before a row reaches the log. Plans are identified by this, so that changing
    /// those changes no plan.
    pub fn anonymous(&self) -> Self {
        let fields = self.fields.iter().map(|field| Field { name: String::new(), ..*field }).collect();
        let TimeLimits { lateness, earliness, .. } = self.former_limits.first().copied().unwrap_or(self.limits());
        Self {
            name: String::new(),
            fields,
            lateness,
            earliness,
            has_reviewed_limits: true,
            former_limits: Vec::new(),
            purged_at: CommitTime::default(),
            defaults: BTreeMap::new(),
            checks: BTreeMap::new(),
            key: self.key.clone(),
            key_name: None,
            partition_by: self.partition_by.clone(),
            precisions: self.precisions.clone(),
            collations: BTreeMap::new(),
            ..*self
        }
    }

    /// Like [`Self::anonymous`], and also without the labels of enums, on which the storing of rows does not depend.
    pub fn storage(&self) -> Self {
        let mut table = self.anonymous();
        table.fields.iter_mut().filter(|field| field.ty.enum_type().is_some()).for_each(|field| field.ty = Type::Bytea);
        table
    }

    /// The error for a row that is larger than `max_row_bytes`.
    pub fn row_too_large(&self) -> Error {
        let message =
            format!("the row is larger than {} bytes, the max_row_size of \"{}\"", self.max_row_bytes, self.name);
        let highest = Self::HIGHEST_MAX_ROW_BYTES >> 20;
        Error::new(Code::TooLarge, message)
            .with_hint(format!("Shorten its values, or create the table with a max_row_size of up to '{highest} MB'."))
    }

    /// The layout of each column.
    pub fn layouts(&self) -> Vec<Layout> {
        self.fields.iter().map(|field| field.ty.layout()).collect()
    }

    /// Adapts `rows` from another version of this table to its columns, by dropping trailing columns or appending
    /// nulls.
    pub fn fit(&self, rows: Chunk) -> Chunk {
        if rows.width() == self.fields.len() {
            return rows;
        }
        let nulls = |field: &Field| Column::repeat(field.ty.layout(), ValueRef::Null, rows.len());
        let column = |(at, field)| rows.columns().get::<usize>(at).cloned().unwrap_or_else(|| nulls(field));
        rows.with_columns(self.fields.iter().enumerate().map(column).collect())
    }

    /// Rounds the times in `rows`, which have this table's columns, to the `precisions` of those columns.
    pub fn round_times(&self, rows: Chunk) -> Chunk {
        if self.precisions.is_empty() {
            return rows;
        }
        let mut columns = rows.columns().to_vec();
        for (&at, &decimals) in &self.precisions {
            let rounded = columns[at].iter().map(|value| match value {
                ValueRef::Word(micros) => ValueRef::Word(round_time(micros, self.fields[at].ty, decimals)),
                null => null,
            });
            columns[at] = Column::from_values(Layout::Word, rounded);
        }
        rows.with_columns(columns)
    }

    /// The columns whose hash decides which worker holds a row. A row and whatever replaces or deletes it agree on
    /// them.
    pub fn placement(&self) -> Vec<usize> {
        let identity = if self.key.is_empty() { (0..self.fields.len()).collect() } else { self.key.clone() };
        let hint_is_usable = !self.partition_by.is_empty() && self.partition_by.iter().all(|c| identity.contains(c));
        if hint_is_usable { self.partition_by.clone() } else { identity }
    }

    /// Orders the definitions that one table has had, as far as they are stored differently.
    pub fn version(&self) -> (u32, usize) {
        (self.revision, self.fields.len())
    }

    /// Fails if this table is a later revision of `read`. A query of that one would go by the former retention, or
    /// find rows that have been purged.
    pub fn check_not_revised_since(&self, read: &Self) -> Result<()> {
        if self.revision <= read.revision {
            return Ok(());
        }
        let message = format!("table \"{}\" was altered while the query was being prepared", self.name);
        Err(Error::new(Code::UndefinedTable, message).with_hint("Send it again."))
    }

    /// The columns by which a table without a primary key keeps its rows, so that joins and lookups need no copy of them.
    pub fn stream_key(&self) -> Option<&[usize]> {
        (self.only_grows() && !self.partition_by.is_empty() && !self.is_streamed).then_some(&self.partition_by)
    }

    /// Whether rows only ever leave by expiring.
    pub fn only_grows(&self) -> bool {
        self.append_only && self.key.is_empty()
    }
}
