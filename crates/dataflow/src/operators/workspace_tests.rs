//! Checks that each operator leaves a very large group to another thread, so that its worker can run other views.

use deltaflow_ir::{self as ir, Edge, Fold, Framed, Framing, Losers, Percentile, Ranking, Route};
use deltaflow_model::{Layout, SortKey, Strings};
use deltaflow_scalar::meter;

use super::*;
use crate::operators::piece_sizer::PieceSizer;
use crate::operators::{ByRole, PhysicalOperator, StateRole, list, number, percentiles, top, window};

/// The rows of the one group, which are several times as many as a worker may read in a turn.
const ROWS: i64 = 200_000;
const INPUT: [Layout; 2] = [Layout::Word; 2];

fn workspace() -> Workspace {
    Workspace::new(&WorkingMemory::new(&MemoryBudget::unbounded()), &Rc::default())
}

fn state(formats: impl IntoIterator<Item = (StateRole, StateFormat)>) -> ByRole<Arrangement> {
    let empty = |(role, format)| (role, Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0)));
    formats.into_iter().map(empty).collect()
}

/// Rows of one group that have these `values`.
fn group(values: std::ops::Range<i64>, diff: i64) -> Chunk {
    let len = values.clone().count();
    Chunk::new(vec![vec![0; len].into(), Vec::from_iter(values).into()], vec![diff; len])
}

/// Returns the rows of `pieces`, none of which may come while this thread's offloaded work is kept from starting.
fn computed_elsewhere(mut pieces: impl Iterator<Item = Chunk>) -> Chunk {
    let turn = OFFLOAD_TURN.with(Arc::clone);
    let busy = turn.lock();
    assert!(pieces.by_ref().take(50).all(|piece| piece.is_empty()), "the worker has computed the group itself");
    drop(busy);
    Chunk::concat(&Vec::from_iter(pieces.filter(|piece| !piece.is_empty()))).consolidate()
}

/// Gives `operator` its `first` rows, and returns what it makes of the `second` ones on another thread.
fn second_step(mut operator: impl PhysicalOperator, state: &ByRole<Arrangement>, first: Chunk, second: Chunk) -> Chunk {
    // Readers keep deleted rows from being compacted.
    let _readers = Vec::from_iter(state.values().map(|it| it.reader(CommitTime(0))));
    operator.step(CommitTime(1), vec![vec![first]]).for_each(drop);
    computed_elsewhere(operator.step(CommitTime(2), vec![vec![second]]))
}

/// The values in one `column` of `rows`, each with its diff, in ascending order.
fn values(rows: &Chunk, column: usize) -> Vec<(i64, i64)> {
    let mut values = Vec::from_iter(std::iter::zip(rows.column(column).words().to_vec(), rows.diffs().to_vec()));
    values.sort_unstable();
    values
}

fn top_after(limit: i64, changes: Chunk) -> Vec<(i64, i64)> {
    let order = vec![SortKey::ascending(1)];
    let ranking = Ranking::RowNumber;
    let top = ir::Top { group: vec![0], order, limit: limit as u64, ranking, losers: Losers::Kept, expiry: None };
    let state = state(top::formats(&INPUT, &top));
    let operator = top::TopOperator::new(&top, &Route::Stay, &state, workspace());
    values(&second_step(operator, &state, group(0..ROWS, 1), changes), 1)
}

#[test]
fn a_vast_limit_is_revised_on_another_thread() {
    assert_eq!(top_after(ROWS, group(-1..0, 1)), [(-1, 1), (ROWS - 1, -1)]);
}

#[test]
fn a_minimum_is_sought_past_many_deleted_rows_on_another_thread() {
    assert_eq!(top_after(1, group(0..ROWS - 1, -1)), [(0, -1), (ROWS - 1, 1)]);
}

#[test]
fn a_large_group_is_numbered_on_another_thread() {
    let order = [SortKey::ascending(1)];
    let state = state([(StateRole::Output, StateFormat::ordered(&[Layout::Word; 3], &[0], &order))]);
    let operator = number::NumberOperator::new(&state[&StateRole::Output], &order, Ranking::RowNumber, workspace());
    let output = second_step(operator, &state, group(0..ROWS, 1), group(-1..0, 1));
    assert_eq!(output.len() as i64, 2 * ROWS + 1);
    let stored = Chunk::concat(&Vec::from_iter(state[&StateRole::Output].latest().scan()));
    assert!(values(&stored, 2).into_iter().eq((1..=ROWS + 1).map(|number| (number, 1))));
}

#[test]
fn a_long_list_is_built_on_another_thread() {
    let entries = |rows: Chunk| {
        let texts: Strings = rows.column(1).words().iter().map(i64::to_string).collect();
        rows.with_columns(vec![rows.column(0).clone(), texts.into()])
    };
    let state = state(list::formats(&[Layout::Word, Layout::Bytes]));
    let operator = list::ListOperator::new(&state, workspace());
    assert_eq!(second_step(operator, &state, entries(group(0..ROWS, 1)), entries(group(0..1, -1))).len(), 2);
}

#[test]
fn a_percentile_that_moves_far_is_sought_on_another_thread() {
    let median = Percentile::new(0.5, false, ir::PercentileRounding::Discrete);
    for heavy in [-1, ROWS] {
        let state = state(percentiles::formats(&[Layout::Word; 5], &INPUT));
        let operator = percentiles::PercentilesOperator::new(&[median], &state, workspace());
        let output = second_step(operator, &state, group(0..ROWS, 1), group(heavy..heavy + 1, 2 * ROWS));
        assert!(values(&output, 1).contains(&(heavy, 1)));
    }
}

#[test]
fn a_frame_is_sought_past_many_deleted_rows_on_another_thread() {
    let previous = Framed { fold: Fold::Sum(1), start: Edge::Rows(-1), end: Edge::Rows(-1) };
    let framing = Framing { group: vec![0], order: vec![SortKey::ascending(1)], calls: vec![previous] };
    let state = state([(StateRole::Output, window::format(&[Layout::Word; 3], &framing, None))]);
    let _reader = state[&StateRole::Output].reader(CommitTime(0));
    let mut operator = window::operator(&framing, &state[&StateRole::Output], workspace());
    for (time, changes) in [(1, group(0..ROWS, 1)), (2, group(1..ROWS, -1))] {
        operator.step(CommitTime(time), vec![vec![changes]]).for_each(drop);
    }
    // An operator that has been restored does not know where the deleted rows end.
    let mut operator = window::operator(&framing, &state[&StateRole::Output], workspace());
    let output = computed_elsewhere(operator.step(CommitTime(3), vec![vec![group(ROWS..ROWS + 1, 1)]]));
    assert_eq!(values(&output, 2), [(0, 1)]);
}

#[test]
fn a_row_that_needs_a_reservation_is_computed_on_another_thread() {
    let costly = |rows: Chunk| {
        meter::spend(rows.len() * (32 << 20));
        rows
    };
    let output = computed_elsewhere(PieceSizer::new(&workspace()).map(one(group(0..2, 1)), costly));
    assert_eq!(values(&output, 1), [(0, 1), (1, 1)]);
}

#[test]
fn a_worker_does_not_wait_for_memory_that_another_thread_has_reserved() {
    let workspace = workspace();
    let mut allowance = PieceAllowance { kind: PieceKind::InTurn, ..workspace.allowance("a group") };
    let _reservation = workspace.reserve(workspace.limit_bytes(), "another group");
    assert!(allowance.take(workspace.batch_bytes() + 1).is_err());
}
