//! Turns a view's rows into a table's upserts and deletes.
//!
//! Invariant: every row that is returned for an upsert meets the table's rules. If deletes are applied, the view has had
//! one row for each key, so a key that loses its row has no other.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, TableSink};
use deltaflow_cluster::RowSet;
use deltaflow_codec::decode::variable_bytes;
use deltaflow_model::{Chunk, Code, Error, Op, Result, Table};
use deltaflow_scalar::{Expr, Map, drift, rules};
use foldhash::HashSet;

/// Converts the rows of one view for one table.
pub(super) struct SinkRows {
    table: Arc<Table>,
    /// The table's columns, as expressions over the view's.
    columns: Map,
    /// The hashes of the keys that the view has, unless deletes are ignored.
    keys: Option<HashSet<u64>>,
}

impl SinkRows {
    pub(super) fn new(sink: &TableSink, catalog: &Catalog) -> Result<Self> {
        let columns = Map { filter: Vec::new(), project: sink.columns(catalog)? };
        Ok(Self {
            table: sink.table_in(catalog).clone(),
            columns,
            keys: (!sink.ignores_deletes).then(HashSet::default),
        })
    }

    /// Checks the view's whole `content`, and takes its keys as those that the view has.
    pub(super) fn start_from(&mut self, content: &RowSet) -> Result<()> {
        self.keys.iter_mut().for_each(HashSet::clear);
        content.stream().filter(|piece| !piece.is_empty()).try_for_each(|piece| self.note_additions(piece).map(drop))
    }

    /// The upserts of the rows that these `changes` add.
    pub(super) fn additions(&mut self, changes: Chunk) -> Result<(Op, Chunk)> {
        Ok((Op::Upsert, self.convert(&changes.filter(|row| changes.diffs()[row] > 0))?))
    }

    /// Like [`Self::additions`], and notes their keys. Fails if deletes are applied and the view already has one of those.
    pub(super) fn note_additions(&mut self, changes: Chunk) -> Result<(Op, Chunk)> {
        let has_copies = changes.diffs().iter().any(|&diff| diff > 1);
        let (op, rows) = self.additions(changes)?;
        let hashes = self.hashes(&rows);
        if let Some(keys) = &mut self.keys
            && (has_copies || !hashes.into_iter().all(|hash| keys.insert(hash)))
        {
            let message = format!(
                "the view has several rows for one key of table \"{}\". Keep one with DISTINCT ON, or use deletes = 'ignore'",
                self.table.name
            );
            return Err(Error::new(Code::DuplicateKey, message));
        }
        Ok((op, rows))
    }

    /// Forgets the keys of the rows that these `changes` retract. It writes nothing.
    pub(super) fn forget_retracted(&mut self, changes: Chunk) -> Result<(Op, Chunk)> {
        let rows = self.retracted(&changes)?;
        for hash in self.hashes(&rows) {
            self.keys.iter_mut().for_each(|keys| _ = keys.remove(&hash));
        }
        Ok((Op::Delete, rows.slice(0..0)))
    }

    /// The deletes of the keys that these `changes` have left without a row.
    pub(super) fn deletes(&mut self, changes: Chunk) -> Result<(Op, Chunk)> {
        let gone = self.absent(&self.retracted(&changes)?);
        Ok((Op::Delete, Map { filter: Vec::new(), project: self.delete_of_row() }.prepare().apply(&gone).rows))
    }

    /// Those of the table's `rows` whose keys the view does not have.
    pub(super) fn absent(&self, rows: &Chunk) -> Chunk {
        let hashes = self.hashes(rows);
        rows.filter(|row| self.keys.as_ref().is_some_and(|keys| !keys.contains(&hashes[row])))
    }

    /// The columns of the delete of a row of the table.
    pub(super) fn delete_of_row(&self) -> Vec<Expr> {
        let column = |(at, ty)| if self.table.is_part_of_delete(at) { Expr::Column(at, ty) } else { Expr::null(ty) };
        self.table.fields.iter().map(|field| field.ty).enumerate().map(column).collect()
    }

    /// The view's `rows` as the table stores them, each once.
    pub(super) fn convert(&self, rows: &Chunk) -> Result<Chunk> {
        let table = &self.table;
        let unfit = |error: Error| {
            Error::new(
                error.code,
                format!("a row of the view does not fit table \"{}\": {}", table.name, error.message),
            )
        };
        if rows.is_empty() {
            return Ok(Chunk::empty(&table.layouts()));
        }
        let cast = self.columns.prepare().apply(&rows.with_diffs(vec![1; rows.len()]));
        if let Some((_, error)) = cast.failures.into_iter().next() {
            return Err(unfit(error));
        }
        let rows = table.round_times(cast.rows);
        drift::check_stored(table, &rows, None).map_err(unfit)?;
        for (field, column) in table.fields.iter().zip(rows.columns()) {
            if !field.nullable && column.nulls().is_some_and(|nulls| nulls.contains(&true)) {
                return Err(unfit(Error::new(Code::NotNull, format!("column \"{}\" is null", field.name))));
            }
        }
        if (0..rows.len()).any(|row| rows.row(row).map(variable_bytes).sum::<usize>() > table.max_row_bytes) {
            return Err(unfit(table.row_too_large()));
        }
        let violation = rules::violations(table, &rows).next();
        violation.map_or(Ok(rows), |(_, error)| Err(unfit(error)))
    }

    fn retracted(&self, changes: &Chunk) -> Result<Chunk> {
        self.convert(&changes.filter(|row| changes.diffs()[row] < 0))
    }

    fn hashes(&self, rows: &Chunk) -> Vec<u64> {
        rows.seeded_hashes(self.table.key.iter().copied())
    }
}
