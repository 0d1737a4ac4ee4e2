//! What happens in one run of the oracle test, in a form that can be printed, and shortened.

use std::fmt;

use deltaflow_model::CommitTime;
use deltaflow_tests::rig::Batch;
use itertools::Itertools;

use crate::generate::{Kind, START};

/// The names of lookups, and no others, begin with this.
pub(crate) const LOOKUP_PREFIX: &str = "lookup";

/// Values as text.
pub(crate) type Row = Vec<Option<String>>;

#[derive(Clone)]
pub(crate) enum Step {
    CreateTable(TableDefinition),
    CreateView {
        statement: OracleQuery,
        materialized: bool,
        /// Whether the view is created in one change of the catalog with the next step, if that creates a view too.
        is_with_next: bool,
    },
    /// A subscription to a query with parameters. PostgreSQL is given a view that has their values as literals.
    Subscribe {
        statement: OracleQuery,
        with_parameters: String,
        /// The value of each parameter, as a SQL expression.
        values: Vec<String>,
    },
    /// Drops a view, or the live query of a subscription.
    DropView(String),
    /// A one-off query.
    Ask(OracleQuery),
    /// A query that is answered only if it can be a lookup.
    LookUp(OracleQuery),
    /// A `CREATE INDEX`, of which PostgreSQL is not told.
    CreateIndex(String),
    Tick(CommitTime, Vec<Batch>),
    /// Any other definition of which PostgreSQL is not told, since it changes no answer that is checked.
    Define(String),
    /// Removes rows from the table of this name. It counts only if a tick follows at once.
    Remove(String, Removal),
    /// The view of this name may fail from now on. No checkpoint is taken and no replica crashes until it has been dropped.
    Doom(String),
    /// So many of the next steps are sent without waiting, so that operators fall behind by different amounts.
    Hurry(usize),
    /// The views that the steps up to the next of another kind drop and create make one change of the catalog.
    OneChange,
    /// In a run with faults, a replica crashes.
    Crash,
}

/// A statement that removes rows, and may give the views of its table new ids.
#[derive(Clone)]
pub(crate) enum Removal {
    /// Purges the rows that have this `value` in the column of this position and name.
    Purge { column: (usize, &'static str), value: String, is_in_place: bool },
    /// Shortens the retention to so many seconds.
    Retention(u64),
}

#[derive(Clone)]
pub(crate) struct TableDefinition {
    pub(crate) name: String,
    pub(crate) columns: String,
    pub(crate) options: String,
    /// The primary key is the first so many columns.
    pub(crate) key_width: usize,
    /// Columns that PostgreSQL needs an index on, to answer soon.
    pub(crate) indexed: Vec<&'static str>,
    /// The column of the event time, and for how many seconds a row is kept.
    pub(crate) retention: Option<(usize, u64)>,
}

#[derive(Clone)]
pub(crate) struct OracleQuery {
    pub(crate) name: String,
    pub(crate) sql: String,
    pub(crate) in_postgres: String,
    pub(crate) kinds: Vec<Kind>,
    pub(crate) comparison: Comparison,
}

/// How far an answer can be compared with PostgreSQL's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Comparison {
    Rows,
    /// It fails exactly when PostgreSQL's does, and otherwise has the same rows.
    MayFail,
    /// SQL leaves a choice of rows, so only their number is compared. Shards of all sizes must still choose alike.
    Ambiguous,
}

impl TableDefinition {
    /// The position of the column that the options name as `version_column`.
    pub(crate) fn version_column(&self) -> Option<usize> {
        let (name, _) = self.options.split_once("version_column = '")?.1.split_once('\'')?;
        self.columns.split(", ").position(|column| column.split(' ').next() == Some(name))
    }
}

impl OracleQuery {
    pub(crate) fn is_lookup(&self) -> bool {
        self.name.starts_with(LOOKUP_PREFIX)
    }
}

impl Step {
    pub(crate) fn oracle_query(&self) -> Option<&OracleQuery> {
        match self {
            Self::CreateView { statement, .. }
            | Self::Subscribe { statement, .. }
            | Self::Ask(statement)
            | Self::LookUp(statement) => Some(statement),
            _ => None,
        }
    }
}

/// Scripts that are a little shorter than this one at step `index`, most promising first.
pub(crate) fn shortenings(script: &[Step], index: usize) -> Vec<Vec<Step>> {
    let with = |step: Option<Step>| [&script[..index], step.as_slice(), &script[index + 1..]].concat();
    let mut shorter = vec![with(None)];
    if let Step::Tick(time, batches) = &script[index] {
        for (position, batch) in batches.iter().enumerate() {
            let (first, second) = batch.rows.split_at(batch.rows.len() / 2);
            for rows in [&[], first, second].into_iter().filter(|rows| rows.len() < batch.rows.len()) {
                let mut batches = batches.clone();
                batches[position].rows = rows.to_vec();
                batches.retain(|batch| !batch.rows.is_empty());
                shorter.push(with(Some(Step::Tick(*time, batches))));
            }
        }
    }
    shorter
}

/// As SQL, where it is a statement.
impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CreateTable(table) => {
                write!(f, "CREATE TABLE {} ({}) WITH ({});", table.name, table.columns, table.options)
            }
            Self::CreateView { statement, materialized, .. } => {
                write!(
                    f,
                    "CREATE {}VIEW {} AS {};",
                    if *materialized { "MATERIALIZED " } else { "" },
                    statement.name,
                    statement.sql
                )
            }
            Self::Subscribe { statement, with_parameters, values } => {
                write!(f, "SUBSCRIBE ({with_parameters}); -- {} with {}", statement.name, values.join(", "))
            }
            Self::DropView(name) => write!(f, "-- drop {name}"),
            Self::Ask(statement) => write!(f, "{}; -- {}", statement.sql, statement.name),
            Self::LookUp(statement) => write!(f, "{}; -- {} as a lookup", statement.sql, statement.name),
            Self::CreateIndex(sql) | Self::Define(sql) => write!(f, "{sql};"),
            Self::Remove(table, Removal::Purge { column: (_, column), value, is_in_place }) => {
                let method = if *is_in_place { "IN PLACE " } else { "" };
                write!(f, "PURGE {method}FROM {table} WHERE {column} = '{value}';")
            }
            Self::Remove(table, Removal::Retention(seconds)) => {
                write!(f, "ALTER TABLE {table} SET (retention = '{seconds} seconds');")
            }
            Self::Doom(name) => write!(f, "-- {name} may fail"),
            Self::Hurry(steps) => write!(f, "-- hurry through {steps} steps"),
            Self::OneChange => write!(f, "-- in one change"),
            Self::Crash => write!(f, "-- crash"),
            Self::Tick(time, batches) => {
                write!(f, "-- tick at +{:?}", time.since(START))?;
                batches.iter().try_for_each(|Batch { table, op, rows }| {
                    write!(f, "\n--   {op:?} {} in {table}: {}", rows.len(), rows.iter().take(12).map(tuple).join(", "))
                })
            }
        }
    }
}

/// A row as in `VALUES`.
pub(crate) fn tuple(row: &Row) -> String {
    format!("({})", row.iter().map(|value| value.as_ref().map_or("NULL".into(), |text| format!("'{text}'"))).join(", "))
}
