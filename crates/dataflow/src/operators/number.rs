//! Numbers the rows of each group, as `row_number`, `rank` and `dense_rank` do, by renumbering every group that
//! changes.

use std::sync::Arc;

use deltaflow_ir::Ranking;
use deltaflow_model::{Chunk, CommitTime, RowOrder, SortKey, diffs};
use deltaflow_state::{Arrangement, Groups, Snapshot, Sorted, StateFormat};

use super::ranking::PlaceCounter;
use super::workspace::{BatchTooLarge, PieceAllowance, Workspace, insert_in_pieces};
use super::{PhysicalOperator, Pieces, first_input};

pub(super) struct NumberOperator {
    numbering: Numbering,
    output: Arrangement,
    workspace: Workspace,
}

/// How rows are numbered. It holds no state, so any thread can apply it.
#[derive(Clone)]
struct Numbering {
    /// The format of the input, which is that of the output without the number.
    unnumbered: Arc<StateFormat>,
    order: Arc<[SortKey]>,
    ranking: Ranking,
}

impl PhysicalOperator for NumberOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = &self.numbering.unnumbered;
        let numbering = self.numbering.clone();
        let output = self.output.clone();
        self.workspace.in_batches(
            format,
            format.groups(format.sort(&first_input(&changes))),
            "the rows of one ranked group, with repeated rows listed separately,",
            vec![output.clone()],
            move |state, changes, allowance| numbering.renumber(&state(0), changes, allowance),
            move |revision| insert_in_pieces(&output, time, revision),
        )
    }
}

impl NumberOperator {
    pub(super) fn new(output: &Arrangement, order: &[SortKey], ranking: Ranking, workspace: Workspace) -> Self {
        let StateFormat { layouts, key, .. } = &**output.format();
        let unnumbered = Arc::new(StateFormat::ordered(&layouts[..layouts.len() - 1], key, order));
        Self { numbering: Numbering { unnumbered, order: order.into(), ranking }, output: output.clone(), workspace }
    }
}

impl Numbering {
    /// The changes to the `output` that `changes` to their groups cause.
    fn renumber(
        &self,
        output: &Snapshot,
        changes: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Sorted, BatchTooLarge> {
        let format = &self.unnumbered;
        let old = allowance.lookup(output, changes)?.rows;
        let rows = format.sort(&Chunk::concat(&[old.project(0..format.layouts.len()), changes.rows.clone()]));
        if self.ranking == Ranking::RowNumber {
            allowance.take_repeats(&rows.rows)?;
        }
        let new = self.number(&format.groups(rows));
        Ok(output.format().sort(&Chunk::concat(&[old.negate(), new])))
    }

    /// Appends its number to each row of `groups`, which are whole groups.
    fn number(&self, groups: &Groups) -> Chunk {
        // A place is at most one more than the copies before it, so it is in range if their sum is.
        diffs::volume(groups.rows.diffs());
        let order = RowOrder::new(&groups.rows, &groups.rows, &self.order);
        let mut rows = Vec::new();
        let mut numbers = Vec::new();
        let mut diffs = Vec::new();
        for group in 0..groups.len() {
            let mut places = PlaceCounter::new(self.ranking);
            for row in groups.rows_of(group) {
                let copies = groups.rows.diffs()[row];
                let place = places.next(copies, || order.equal(row - 1, row));
                // `row_number` gives each copy of a row its own number. The other rankings give all the copies the same
                // one.
                let (places, each) = if self.ranking == Ranking::RowNumber { (copies, 1) } else { (1, copies) };
                for place in place..place + places {
                    rows.push(row as u32);
                    numbers.push(place);
                    diffs.push(each);
                }
            }
        }
        Chunk::new([groups.rows.gather_columns(&rows), vec![numbers.into()]].concat(), diffs)
    }
}
