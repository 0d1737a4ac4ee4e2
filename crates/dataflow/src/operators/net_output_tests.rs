use deltaflow_model::Layout;
use deltaflow_model::work::{Work, WorkAccount};

use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;
use crate::operators::sum::{self, SumOperator};

/// Counts `rows` rows by `group`, in parts, at each of two times. Checks the output, and returns how many rows were sorted.
fn count_twice(rows: i64, group: impl Fn(i64) -> i64) -> u64 {
    let memory = MemoryBudget::unbounded();
    let workspace = Workspace::new(&WorkingMemory::new(&memory), &Rc::default());
    let counts = Arrangement::new(sum::format(&[Layout::Word; 2], 1), &memory, CommitTime(0));
    let state = ByRole::from([(StateRole::Output, counts.clone())]);
    let mut operator = NetOutput::new(Box::new(SumOperator(counts)), &state, &workspace);
    let ones = vec![1; rows as usize];
    let input = Chunk::new(vec![Vec::from_iter((0..rows).map(group)).into(), ones.clone().into()], ones);
    let groups = input.project([0]).consolidate();
    let counted = |times: u64| {
        let counts = Vec::from_iter(groups.diffs().iter().map(|count| count * times as i64));
        Chunk::new(vec![groups.column(0).clone(), counts.into()], vec![1; groups.len()]).filter(|_| times > 0)
    };

    let account = WorkAccount::default();
    for time in [1, 2] {
        let mut output = Vec::new();
        let charged = account.charge();
        input.pieces(10_000).for_each(|part| output.extend(operator.stage(CommitTime(time), vec![vec![part]])));
        output.extend(operator.step(CommitTime(time), vec![vec![input.slice(0..0)]]));
        drop(charged);
        output.retain(|piece| !piece.is_empty());
        let expected = Chunk::concat(&[counted(time - 1).negate(), counted(time)]);
        assert!(Chunk::concat(&output).sort(&[]) == expected.sort(&[]), "the output at {time} is not the net change");
    }
    account.counts()[Work::RowsSorted]
}

#[test]
fn a_wide_time_that_fits_in_memory_is_not_sorted() {
    assert_eq!(count_twice(100_000, |row| row % 7000), 0);
}

#[test]
fn a_group_that_is_too_large_for_one_step_shows_only_its_last_count() {
    assert!((1..28_000).contains(&count_twice(100_000, |row| row % 2 * (row % 14_000))));
}

#[test]
fn a_time_that_is_too_wide_to_gather_shows_only_its_last_counts() {
    assert!(count_twice(300_000, |row| row % 700) > 0);
}

/// Fails if a step leaves it with fewer than no rows.
struct RowCounter(i64);

impl PhysicalOperator for RowCounter {
    fn step(&mut self, _: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.0 += changes[0].iter().flat_map(Chunk::diffs).sum::<i64>();
        assert!(self.0 >= 0, "rows were retracted before they were added");
        Box::new(std::iter::empty())
    }
}

#[test]
fn a_last_part_that_is_cut_into_steps_has_its_additions_taken_first() {
    let memory = MemoryBudget::unbounded();
    let workspace = Workspace::new(&WorkingMemory::new(&memory), &Rc::default());
    let output = Arrangement::new(StateFormat::multiset(&[Layout::Word], &[0]), &memory, CommitTime(0));
    let mut operator = NetOutput::new(Box::new(RowCounter(0)), &[(StateRole::Output, output)].into(), &workspace);
    let rows = |count: usize, diff| Chunk::new(vec![vec![0_i64; count].into()], vec![diff; count]);
    operator.stage(CommitTime(1), vec![vec![rows(1, 1)]]).for_each(drop);
    operator.step(CommitTime(1), vec![vec![rows(30_000, -1), rows(30_000, 1)]]).for_each(drop);
}
