//! What `INSERT`, `UPDATE` and `DELETE` come to: a query, and a way to read changes off its answer.

use std::sync::Arc;

use deltaflow_model::{Chunk, Code, Diff, Error, Field, Result, Table};
use itertools::Itertools;

use crate::SelectSource;

#[derive(Debug)]
pub struct WriteStatement {
    pub table: Arc<Table>,
    pub verb: Verb,
    /// For each row that it adds, or for a `DELETE` removes: the table's columns, those of `returning`, and then what
    /// the verb calls for.
    pub source: SelectSource,
    pub returning: Option<Vec<Field>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// Of several rows with one key, the last stands.
    Insert,
    /// With `ON CONFLICT`, which has read the table, and may affect no row twice.
    Merge {
        updates: bool,
    },
    /// The row as it was comes last. If the key is assigned to, it is followed by whether a row had the new one.
    Update {
        assigns_key: bool,
    },
    Delete,
}

/// What a [`WriteStatement`] does. Nothing has checked its rows for nulls or lateness yet.
pub struct WriteEffect {
    /// In order. A negative diff deletes, and a positive one upserts.
    pub changes: Chunk,
    /// A row for each that was affected, with the columns of `RETURNING`.
    pub returned: Chunk,
}

impl Verb {
    /// As PostgreSQL words it, before the number of rows.
    pub fn tag(self) -> &'static str {
        match self {
            Self::Insert | Self::Merge { .. } => "INSERT 0",
            Self::Update { .. } => "UPDATE",
            Self::Delete => "DELETE",
        }
    }
}

impl WriteStatement {
    /// Given the rows of its source.
    pub fn effect(&self, answer: &Chunk) -> Result<WriteEffect> {
        let width = self.table.fields.len();
        let rest = width + self.returning.as_ref().map_or(0, Vec::len);
        let rows = answer.project(0..width);
        let old = || answer.project(rest..rest + width);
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

    /// A row may take a key that another gives up in the same statement, but an update never makes one row of two.
    fn check_new_keys(&self, old: &Chunk, new: &Chunk, was_taken: &[i64]) -> Result<()> {
        let (_, groups) = Chunk::concat(&[old.clone(), new.clone()]).group(self.table.key.iter().copied());
        let is_given_up = |row: usize| (groups[old.len() + row] as usize) < old.len();
        let collision = (0..new.len()).find(|&row| was_taken[row] != 0 && !is_given_up(row));
        let Some(row) = collision.or_else(|| self.repeated_key(new)) else { return Ok(()) };
        let Table { name, key, fields, .. } = &*self.table;
        let value = |&column: &usize| {
            let mut text = Vec::new();
            deltaflow_scalar::text::print(new.column(column).get(row), fields[column].ty, &mut text);
            String::from_utf8_lossy(&text).into_owned()
        };
        let names = key.iter().map(|&at| &fields[at].name).join(", ");
        let values = key.iter().map(value).join(", ");
        Err(Error::new(Code::DuplicateKey, format!("duplicate key value violates unique constraint \"{name}_pkey\""))
            .with_detail(format!("Key ({names})=({values}) already exists.")))
    }

    /// A row that has the key of another. One with a null in its key is left to be refused for that.
    fn repeated_key(&self, rows: &Chunk) -> Option<usize> {
        let (firsts, groups) = rows.group(self.table.key.iter().copied());
        let is_repeat = |row: usize, copies: Diff| copies > 1 || firsts[groups[row] as usize] as usize != row;
        let has_key = |row| self.table.key.iter().all(|&column| !rows.column(column).is_null(row));
        (0..rows.len()).find(|&row| is_repeat(row, rows.diffs()[row]) && has_key(row))
    }
}
