//! Compares a window operator that must work in tiny pieces with one that computes each group from scratch.

use deltaflow_ir::Ranking;
use deltaflow_model::{Column, SortKey, Value, ValueRef, containment};

use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;

const INPUT: [Layout; 3] = [Layout::Word; 3];

fn operator(framing: &Framing, budget_bytes: usize) -> WindowOperator {
    let memory = MemoryBudget::new(budget_bytes, "/no/such/folder".into());
    let layouts = vec![Layout::Word; INPUT.len() + framing.calls.len()];
    let state = Arrangement::new(format_with_values(&layouts, framing), &memory, CommitTime(0));
    WindowOperator::new(framing, &state, Workspace::new(&WorkingMemory::new(&memory), &Rc::default()))
}

/// Gives the operator `changes` in parts, and returns its pieces of output.
fn feed(operator: &mut WindowOperator, time: u64, changes: &Chunk, part_rows: usize) -> Vec<Chunk> {
    for part in changes.pieces(part_rows) {
        operator.stage(CommitTime(time), vec![vec![part]]).for_each(drop);
    }
    let pieces = operator.step(CommitTime(time), vec![vec![Chunk::empty(&INPUT)]]);
    pieces.filter(|piece| !piece.is_empty()).collect()
}

fn framing(calls: Vec<Framed>) -> Framing {
    Framing { group: vec![0], order: vec![SortKey::ascending(1)], calls }
}

fn chunk(rows: impl IntoIterator<Item = ([i64; 3], i64)>) -> Chunk {
    Chunk::from_rows(&INPUT, rows.into_iter().map(|(row, diff)| (row.map(Value::Word), diff)))
}

pub(super) fn random_call(random: &mut fastrand::Rng) -> Framed {
    let edge = [Edge::Rows, Edge::Ties][random.usize(..2)];
    let first = random.i64(-6..4);
    let start = if random.bool() { Edge::Unbounded } else { edge(first) };
    let end = if random.u8(..12) == 0 { Edge::Unbounded } else { edge(first + random.i64(0..7)) };
    let folds = [
        Fold::Sum(2),
        Fold::Least(2),
        Fold::Greatest(2),
        Fold::Nth { column: 2, index: 0 },
        Fold::Last { column: 2, marker: None },
    ];
    match random.usize(..folds.len() + 2).checked_sub(2) {
        Some(fold) => Framed { fold: folds[fold], start, end },
        None => Framed::ranking([Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank][random.usize(..3)]),
    }
}

#[test]
fn a_sweep_in_tiny_pieces_gives_what_recomputing_does() {
    for seed in 0..400 {
        let mut random = fastrand::Rng::with_seed(seed);
        let framing = framing((0..random.usize(1..3)).map(|_| random_call(&mut random)).collect());
        let mut swept = operator(&framing, [2, 4, 16][random.usize(..3)] << 16);
        let mut rows: Vec<[i64; 3]> = Vec::new();
        let mut output = Vec::new();
        for time in 1..10 {
            // Each time deletes some or all of the rows in one range, and inserts rows in another.
            let mut range = || {
                let start = random.i64(-50..200);
                start..start + [3, 40, 300][random.usize(..3)]
            };
            let [deleted, inserted] = [range(), range()];
            let odds = random.u8(1..4);
            let gone = rows.extract_if(.., |row| deleted.contains(&row[1]) && random.u8(..odds) == 0);
            let mut changes = Vec::from_iter(gone.map(|row| (row, -1)));
            for _ in 0..[0, 2, 30, 200][random.usize(..4)] {
                let row = [random.i64(..) & random.i64(0..3), random.i64(inserted.clone()), random.i64(0..4)];
                rows.push(row);
                changes.push((row, 1));
            }
            random.shuffle(&mut changes);
            output.extend(feed(&mut swept, time, &chunk(changes), random.usize(5..100)));

            let all = chunk(rows.iter().map(|&row| (row, 1)));
            let expected = feed(&mut operator(&framing, usize::MAX), 1, &all, usize::MAX);
            let difference = Vec::from_iter(expected.iter().map(Chunk::negate).chain(output.iter().cloned()));
            assert!(
                difference.is_empty() || Chunk::concat(&difference).consolidate().is_empty(),
                "seed {seed} differs at time {time} for {framing:?}"
            );
        }
    }
}

#[test]
fn a_running_total_is_built_and_changed_in_one_pass_of_small_pieces() {
    const ROWS: i64 = 200_000;
    let framing = framing(vec![Framed { fold: Fold::Sum(2), start: Edge::Unbounded, end: Edge::Rows(0) }]);
    let mut operator = operator(&framing, 64 << 20);
    let mut check = |time, changes: Chunk, expected_rows: i64| {
        let pieces = feed(&mut operator, time, &changes, 10_000);
        let rows = pieces.iter().map(Chunk::len).sum::<usize>() as i64;
        assert!((expected_rows..expected_rows * 11 / 10).contains(&rows), "{rows} rows came out at time {time}");
        assert!(pieces.iter().all(|piece| piece.len() < 20_000), "a piece at time {time} is large");
    };
    let scattered = |offset| (0..ROWS).map(move |row| [0, row * 7919 % ROWS * 2 + offset, 1]);
    check(1, chunk(scattered(0).map(|row| (row, 1))), ROWS);
    check(2, chunk([([0, -1, 1], 1)]), 2 * ROWS);
    check(3, chunk(scattered(1).map(|row| (row, 1))), 3 * ROWS - 2);
    check(4, chunk(scattered(0).chain(scattered(1)).map(|row| (row, -1))), 2 * ROWS);
}

#[test]
fn a_long_string_that_is_the_value_of_many_frames_is_stored_once() {
    const ROWS: usize = 1_000;
    let long = vec![b'z'; 100_000];
    let strings = (0..ROWS).map(|row| ValueRef::Bytes(if row == 0 { &long } else { b"a" }));
    let rows = Chunk::new(vec![Column::from_values(Layout::Bytes, strings)], vec![1; ROWS]);
    let cases = [
        (Fold::Greatest(0), ROWS),
        (Fold::Nth { column: 0, index: 0 }, ROWS),
        (Fold::Last { column: 0, marker: None }, 1),
    ];
    for (fold, end) in cases {
        let values = folds::fold(fold, &rows, &[], std::iter::repeat_n((0..end, None), ROWS));
        assert!((0..ROWS).all(|row| values.get(row) == ValueRef::Bytes(&long)));
        assert!(Chunk::new(vec![values], vec![1; ROWS]).heap_bytes() < 2 * long.len(), "{fold:?} made copies");
    }
}

/// An operator whose rows have a string as their third column, from which all its calls pick.
fn string_operator(framing: &Framing, working: &Arc<WorkingMemory>) -> WindowOperator {
    let layouts = [vec![Layout::Word; 2], vec![Layout::Bytes; 1 + framing.calls.len()]].concat();
    let state = Arrangement::new(format_with_values(&layouts, framing), &MemoryBudget::unbounded(), CommitTime(0));
    WindowOperator::new(framing, &state, Workspace::new(working, &Rc::default()))
}

/// Gives the operator the changes of one time, each as a group, a position, a string and a diff. Returns its output.
fn feed_strings(operator: &mut WindowOperator, time: u64, changes: &[([i64; 2], Vec<u8>, i64)]) -> Vec<Chunk> {
    let rows = changes.iter().map(|([group, at], string, diff)| {
        ([Value::Word(*group), Value::Word(*at), ValueRef::Bytes(string).to_value()], *diff)
    });
    let changes = Chunk::from_rows(&[Layout::Word, Layout::Word, Layout::Bytes], rows);
    operator.step(CommitTime(time), vec![vec![changes]]).filter(|piece| !piece.is_empty()).collect()
}

/// Working memory of which 64 MiB can be reserved.
fn working_memory() -> Arc<WorkingMemory> {
    WorkingMemory::new(&MemoryBudget::new(384 << 20, "/no/such/folder".into()))
}

#[test]
fn many_calls_that_pick_a_long_string_are_charged_for_their_copies() {
    let run = |fold, calls: usize, groups: i64| {
        let framing = framing(vec![Framed { fold, start: Edge::Rows(-1), end: Edge::Rows(0) }; calls]);
        let mut operator = string_operator(&framing, &working_memory());
        let rows = |group| [([group, 0], b"a".to_vec(), 1), ([group, 1], vec![b'z'; 1_000_000], 1)];
        let changes = Vec::from_iter((0..groups).flat_map(rows));
        containment::contain(|| feed_strings(&mut operator, 1, &changes).iter().map(Chunk::len).sum::<usize>())
    };
    let last = Fold::Last { column: 2, marker: None };
    for fold in [Fold::Greatest(2), Fold::Nth { column: 2, index: 1 }, last] {
        assert!(run(fold, 100, 1).is_err_and(|reason| reason.contains("more than 64 MiB")), "{fold:?} was not charged");
    }
    // Strings that are not picked cost nothing, and groups that fit one at a time are not refused together.
    assert_eq!(run(Fold::Least(2), 100, 1), Ok(2));
    assert_eq!(run(last, 30, 3), Ok(6));
}

#[test]
fn many_calls_over_many_strings_with_small_frames_are_computed_in_parts() {
    let call = Framed { fold: Fold::Last { column: 2, marker: None }, start: Edge::Rows(-1), end: Edge::Rows(0) };
    let mut operator = string_operator(&framing(vec![call; 30]), &working_memory());
    let changes = Vec::from_iter((0..4_000).map(|at| ([0, at], format!("{at:1000}").into_bytes(), 1)));
    let output = feed_strings(&mut operator, 1, &changes);
    assert_eq!(output.iter().flat_map(Chunk::diffs).sum::<i64>(), 4_000);
}

#[test]
fn holding_changes_back_for_their_strings_gives_what_recomputing_does() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let count = random.usize(1..4);
        let calls = std::iter::repeat_with(|| random_call(&mut random));
        let framing = framing(calls.filter(|call| folds::picked_column(call.fold).is_some()).take(count).collect());
        let mut swept = string_operator(&framing, &WorkingMemory::limited_to([2, 200, 2_000][random.usize(..3)]));
        let mut rows = Vec::new();
        let mut output = Vec::new();
        for time in 1..8 {
            // A group is swept only if it is large compared with its changes.
            let start = random.i64(0..300);
            let near = start..start + [3, 40, 300][random.usize(..3)];
            let mut changes = Vec::new();
            for _ in 0..if time == 1 { 1_000 } else { random.usize(1..18) } {
                if time > 1 && random.bool() {
                    let found = rows.iter().position(|([_, at], ..): &([i64; 2], _, _)| near.contains(at));
                    changes.extend(found.map(|at| rows.swap_remove(at)).map(|(key, string, _)| (key, string, -1)));
                    continue;
                }
                let at = random.i64(if time == 1 { 0..400 } else { near.clone() });
                let row = ([0, at], format!("{:20}", random.u8(..)).into_bytes(), 1);
                rows.push(row.clone());
                changes.push(row);
            }
            output.extend(feed_strings(&mut swept, time, &changes));

            let expected = feed_strings(&mut string_operator(&framing, &working_memory()), 1, &rows);
            let difference = Vec::from_iter(expected.iter().map(Chunk::negate).chain(output.iter().cloned()));
            assert!(Chunk::concat(&difference).consolidate().is_empty(), "seed {seed} differs at time {time}");
        }
    }
}

#[test]
fn the_worker_does_not_wait_for_a_stretch_with_large_frames() {
    const ROWS: i64 = 50_000;
    let framing = framing(vec![Framed { fold: Fold::Sum(2), start: Edge::Rows(0), end: Edge::Unbounded }]);
    let mut operator = operator(&framing, 64 << 20);
    let workspace = operator.windows.workspace.clone();
    let changes = chunk((0..ROWS).map(|row| ([0, row, 1], 1)));

    // While all the working memory is taken, the stretch cannot be revised. The operator still yields.
    let reservation = workspace.reserve(workspace.limit_bytes(), PURPOSE);
    let mut pieces = operator.step(CommitTime(1), vec![vec![changes]]);
    pieces.by_ref().take(100).for_each(drop);
    assert!(pieces.next().is_some_and(|piece| piece.is_empty()));
    drop(reservation);
    assert!(pieces.any(|piece| !piece.is_empty()));
}
