//! A bound `INSERT`, `UPDATE` or `DELETE`: a query, and the rules that turn its result into changes to a table.

use std::sync::Arc;

use deltaflow_model::{Chunk, Code, Diff, Error, Field, Result, Table};
use deltaflow_scalar::drift::check_stored;
use itertools::Itertools;

use crate::SelectSource;

/// A bound `INSERT`, `UPDATE` or `DELETE`. Run its `source`, and pass the rows to [`Self::effect`].
#[derive(Debug)]
pub struct WriteStatement {
    /// The table that the statement changes.
    pub table: Arc<Table>,
    /// The kind of change.
    pub verb: Verb,
    /// One row for each row that is added, or for a `DELETE` removed. It has the table's columns, those of `returning`,
    /// and then any that the [`Verb`] describes or that its order needs.
    pub source: SelectSource,
    /// The columns of `RETURNING`, if the statement has that clause.
    pub returning: Option<Vec<Field>>,
    /// Whether one of the statement's queries has `FOR UPDATE` or `FOR SHARE`.
    pub locks: bool,
}

/// The kind of change that a [`WriteStatement`] makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// A plain `INSERT`. If several rows have the same key, the last one wins.
    Insert,
    /// An `INSERT` with `ON CONFLICT`. It reads the table, and may not affect a row twice.
    Merge {
        /// Whether the action is `DO UPDATE`, and not `DO NOTHING`.
        updates: bool,
    },
    /// An `UPDATE`. Each row of the source ends with the old row's columns.
    Update {
        /// Whether `SET` assigns to the key. If so, one more column says whether a row already had the new key.
        assigns_key: bool,
    },
    /// A `DELETE`.
    Delete,
}

/// The changes that a [`WriteStatement`] makes. The rows have not been checked for nulls or lateness yet.
pub struct WriteEffect {
    /// The changes, in order. A negative diff deletes a row, and a positive one upserts it.
    pub changes: Chunk,
    /// The columns of `RETURNING`, with one row for each affected row.
    pub returned: Chunk,
}

impl Verb {
    /// The command tag as PostgreSQL words it, without the number of rows that follows.
    pub fn tag(self) -> &'static str {
        match self {
            Self::Insert | Self::Merge { .. } => "INSERT 0",
            Self::Update { .. } => "UPDATE",
            Self::Delete => "DELETE",
        }
    }
}

impl WriteStatement {
    /// Computes the statement's changes from `answer`, the rows of its source. Fails if they conflict on a key,
    /// or would store a date that is out of range.
    pub fn effect(&self, answer: &Chunk) -> Result<WriteEffect> {
        let width = self.table.fields.len();
        let rest = width + self.returning.as_ref().map_or(0, Vec::len);
        let rows = answer.project(0..width);
        let old = || self.old_rows(answer).expect("the statement is an update");
        match self.verb {
            Verb::Insert | Verb::Merge { .. } => check_stored(&self.table, &rows, None)?,
            Verb::Update { .. } => check_stored(&self.table, &rows, Some(&old()))?,
            Verb::Delete => {}
        }
        let changes = match self.verb {
            Verb::Merge { .. } if self.repeated_key(&rows).is_some() => {
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                return Err(Error::new(Code::MoreThanOneRow, message).with_hint("Propose each key only once."));
            }
            Verb::Insert | Verb::Merge { .. } => rows,
            Verb::Delete => rows.negate(),
            Verb::Update { assigns_key: false } if !self.table.key.is_empty() => rows,
            Verb::Update { assigns_key: false } => Chunk::concat(&[old().negate(), rows]),
            Verb::Update { assigns_key: true } => {
                let was_taken = answer.column(rest + width).words();
                self.check_new_keys(&old(), &rows, was_taken)?;
                Chunk::concat(&[old().negate(), rows])
            }
        };
        Ok(WriteEffect { changes, returned: answer.project(width..rest) })
    }

    /// The rows that an `UPDATE` or a `DELETE` has found, one for each row of `answer`.
    pub fn old_rows(&self, answer: &Chunk) -> Option<Chunk> {
        let width = self.table.fields.len();
        let first = match self.verb {
            Verb::Insert | Verb::Merge { .. } => return None,
            Verb::Update { .. } => width + self.returning.as_ref().map_or(0, Vec::len),
            Verb::Delete => 0,
        };
        Some(answer.project(first..first + width))
    }

    /// Fails if an update would give two rows the same key. A row may take a key that another row gives up in the same
    /// statement.
    fn check_new_keys(&self, old: &Chunk, new: &Chunk, was_taken: &[i64]) -> Result<()> {
        let (_, groups) = Chunk::concat(&[old.clone(), new.clone()]).group(self.table.key.iter().copied());
        let is_given_up = |row: usize| (groups[old.len() + row] as usize) < old.len();
        let collision = (0..new.len()).find(|&row| was_taken[row] != 0 && !is_given_up(row));
        let Some(row) = collision.or_else(|| self.repeated_key(new)) else { return Ok(()) };
        let Table { key, fields, .. } = &*self.table;
        let name = crate::names::of_key(&self.table).unwrap_or_default();
        let value = |&column: &usize| {
            let mut text = Vec::new();
            deltaflow_scalar::text::print(new.column(column).get(row), fields[column].ty, &mut text);
            String::from_utf8_lossy(&text).into_owned()
        };
        let names = key.iter().map(|&at| &fields[at].name).join(", ");
        let values = key.iter().map(value).join(", ");
        Err(Error::new(Code::DuplicateKey, format!("duplicate key value violates unique constraint \"{name}\""))
            .with_detail(format!("Key ({names})=({values}) already exists.")))
    }

    /// Finds a row that has the same key as another. A row with a null in its key is ignored, since it is refused
    /// later.
    fn repeated_key(&self, rows: &Chunk) -> Option<usize> {
        let (firsts, groups) = rows.group(self.table.key.iter().copied());
        let is_repeat = |row: usize, copies: Diff| copies > 1 || firsts[groups[row] as usize] as usize != row;
        let has_key = |row| self.table.key.iter().all(|&column| !rows.column(column).is_null(row));
        (0..rows.len()).find(|&row| is_repeat(row, rows.diffs()[row]) && has_key(row))
    }
}
