//! Expands each row into the numbers from 1 up to one of its values, in pieces of bounded size.

use deltaflow_model::{Chunk, CommitTime};

use super::{Intake, PhysicalOperator, Pieces, in_bounded_pieces, piece_rows};

/// The field is the position of the column to count up to.
pub(super) struct SeriesOperator(pub(super) usize);

impl PhysicalOperator for SeriesOperator {
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let count = self.0;
        Box::new(changes.into_iter().flatten().flat_map(move |rows| expand(rows, count)))
    }

    fn intake(&self) -> Intake {
        Intake::AsItComes
    }
}

/// Repeats each row once for each number from 1 to its value in the column `count`, and appends that number.
pub(super) fn expand(rows: Chunk, count: usize) -> Pieces {
    let counts = rows.column(count).words().to_vec();
    let mut pairs = (0..).zip(counts).flat_map(|(row, count)| (1..=count).map(move |number| (row, number)));
    in_bounded_pieces(std::iter::from_fn(move || {
        let (picks, numbers): (Vec<u32>, Vec<i64>) = pairs.by_ref().take(piece_rows(rows.fixed_row_bytes())).unzip();
        let picked = (!picks.is_empty()).then(|| rows.gather(&picks))?;
        Some(picked.with_columns([picked.columns(), &[numbers.into()]].concat()))
    }))
}
