//! Turns a view's rows into a table's upserts and deletes.
//!
//! Invariant: every row that is returned for an upsert meets the table's rules. If deletes are applied, the view has had
//! one row for each key, so a key that loses its row has no other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_catalog::{TableSink, View};
use deltaflow_cluster::RowSet;
use deltaflow_codec::decode::variable_bytes;
use deltaflow_model::{Chunk, Code, Diff, Error, Op, Result, Table};
use deltaflow_scalar::{Expr, Map, drift, rules};
use foldhash::HashSet;

/// Converts the rows of one view for one table.
pub(super) struct SinkRows {
    table: Arc<Table>,
    /// The table's columns, as expressions over the view's.
    columns: Map,
    /// The hashes of the keys that the view has, unless deletes are ignored.
    keys: Option<HashSet<u64>>,
    /// The rows that have been passed over, if deletes are ignored.
    pub(super) unfit: UnfitRows,
}

/// Counts the rows of a view that its table cannot take.
#[derive(Default)]
pub(super) struct UnfitRows {
    /// How many the view has, and how many it has had.
    pub(super) held: Diff,
    pub(super) added: Diff,
    /// What is wrong with the latest.
    pub(super) why: Option<Error>,
}

impl SinkRows {
    pub(super) fn new(sink: &TableSink, view: &View, table: &Arc<Table>) -> Result<Self> {
        Ok(Self {
            table: table.clone(),
            columns: Map { filter: Vec::new(), project: TableSink::columns_between(view, table)? },
            keys: (!sink.ignores_deletes).then(HashSet::default),
            unfit: UnfitRows::default(),
        })
    }

    /// The columns of the view that the table's key is made of.
    pub(super) fn key_sources(&self) -> BTreeSet<usize> {
        self.table.key.iter().flat_map(|&column| self.columns.project[column].columns()).collect()
    }

    /// Checks the view's whole `content`, and takes its keys and its unfit rows as those that the view has.
    pub(super) fn start_from(&mut self, content: &RowSet) -> Result<()> {
        self.keys.iter_mut().for_each(HashSet::clear);
        self.unfit = UnfitRows::default();
        let note = if self.keys.is_some() { Self::note_additions } else { Self::fitting_additions };
        content.stream().filter(|piece| !piece.is_empty()).try_for_each(|piece| note(self, piece).map(drop))
    }

    /// The upserts of those of the view's `rows` that fit.
    pub(super) fn upserts(&mut self, rows: Chunk) -> Result<(Op, Chunk)> {
        Ok((Op::Upsert, self.convert_fitting(&rows).0))
    }

    /// The upserts of the rows that these `changes` add and that fit. The others are counted.
    pub(super) fn fitting_additions(&mut self, changes: Chunk) -> Result<(Op, Chunk)> {
        let added = changes.filter(|row| changes.diffs()[row] > 0);
        let (rows, refused) = self.convert_fitting(&added);
        for (row, error) in refused {
            self.unfit.held += added.diffs()[row];
            self.unfit.added += added.diffs()[row];
            self.unfit.why = Some(error);
        }
        if self.unfit.held > 0 {
            let retracted = changes.filter(|row| changes.diffs()[row] < 0);
            self.unfit.held +=
                self.convert_fitting(&retracted).1.keys().map(|&row| retracted.diffs()[row]).sum::<Diff>();
        }
        Ok((Op::Upsert, rows))
    }

    /// The upserts of the rows that these `changes` add, whose keys it notes. Fails if the view already has one of those.
    pub(super) fn note_additions(&mut self, changes: Chunk) -> Result<(Op, Chunk)> {
        let has_copies = changes.diffs().iter().any(|&diff| diff > 1);
        let rows = self.convert(&changes.filter(|row| changes.diffs()[row] > 0))?;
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
        Ok((Op::Upsert, rows))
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

    /// The view's `rows` as the table stores them, each once. Fails if one does not fit.
    fn convert(&self, rows: &Chunk) -> Result<Chunk> {
        let (rows, refused) = self.convert_fitting(rows);
        refused.into_values().next().map_or(Ok(rows), Err)
    }

    /// Those of the view's `rows` that fit, as the table stores them, and what is wrong with each of the others, by its position.
    fn convert_fitting(&self, rows: &Chunk) -> (Chunk, BTreeMap<usize, Error>) {
        let table = &self.table;
        let mut refused = BTreeMap::new();
        if rows.is_empty() {
            return (Chunk::empty(&table.layouts()), refused);
        }
        let mut refuse = |row: usize, error: Error| {
            let message = format!("a row of the view does not fit table \"{}\": {}", table.name, error.message);
            refused.entry(row).or_insert_with(|| Error::new(error.code, message));
        };
        // Each row carries its position through the casts as its diff.
        let cast = self.columns.prepare().apply(&rows.with_diffs(rows.positions().map(Diff::from).collect()));
        cast.failures.into_iter().for_each(|(row, error)| refuse(row as usize, error));
        let positions = Vec::from_iter(cast.rows.diffs().iter().map(|&position| position as usize));
        let rows = table.round_times(cast.rows.with_diffs(vec![1; positions.len()]));
        let has_drifted = drift::check_stored(table, &rows, None).is_err();
        for (row, &position) in positions.iter().enumerate() {
            let mut columns = table.fields.iter().zip(rows.columns());
            if let Some((field, _)) = columns.find(|(field, column)| !field.nullable && column.is_null(row)) {
                refuse(position, Error::new(Code::NotNull, format!("column \"{}\" is null", field.name)));
            } else if rows.row(row).map(variable_bytes).sum::<usize>() > table.max_row_bytes {
                refuse(position, table.row_too_large());
            } else if has_drifted && let Err(error) = drift::check_stored(table, &rows.slice(row..row + 1), None) {
                refuse(position, error);
            }
        }
        rules::violations(table, &rows).for_each(|(row, error)| refuse(positions[row as usize], error));
        (if refused.is_empty() { rows } else { rows.filter(|row| !refused.contains_key(&positions[row])) }, refused)
    }

    fn retracted(&self, changes: &Chunk) -> Result<Chunk> {
        self.convert(&changes.filter(|row| changes.diffs()[row] < 0))
    }

    fn hashes(&self, rows: &Chunk) -> Vec<u64> {
        rows.seeded_hashes(self.table.key.iter().copied())
    }
}
