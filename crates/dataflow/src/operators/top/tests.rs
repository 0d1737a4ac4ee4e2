use std::rc::Rc;
use std::time::Duration;

use deltaflow_model::Value;
use deltaflow_model::work::{Work, WorkAccount};
use deltaflow_state::MERGES_AT_ONCE;

use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;

/// Prunes for a top 2 a batch in which group 0 gains the values from 100 and loses those from 200, and group 1
/// gains three. Returns the values that are left. Only 110 and 210 expire later than the rest.
fn pruned(losers: Losers) -> Vec<i64> {
    let values = Vec::from_iter((100..120).rev().chain(200..220).chain(1..4));
    let column = |of: fn(i64) -> i64| Vec::from_iter(values.iter().copied().map(of));
    let groups = column(|value| i64::from(value < 100));
    let times = column(|value| if value % 100 == 10 { 9_000 } else { 5_000 });
    let diffs = column(|value| if value < 200 { 1 } else { -1 });
    let rows = Chunk::new(vec![groups.into(), values.clone().into(), times.into()], diffs);
    let top = ir::Top {
        group: vec![0],
        order: vec![SortKey::ascending(1)],
        limit: 2,
        ranking: Ranking::RowNumber,
        losers,
        expiry: None,
    };
    prune(formats(&rows.layouts(), &top).values().last().unwrap(), 2, rows).column(1).words().to_vec()
}

#[test]
fn a_large_group_keeps_only_its_retractions_and_the_additions_that_can_win() {
    let with_retractions = |additions: &[i64]| Vec::from_iter(additions.iter().copied().chain(200..220));
    assert_eq!(pruned(Losers::Forgotten), with_retractions(&[1, 2, 3, 100, 101]));
    let expiry = ir::Expiry { column: 2, retention: Duration::from_secs(1) };
    assert_eq!(pruned(Losers::Outlasting(expiry)), with_retractions(&[1, 2, 3, 100, 101, 110]));
}

const INPUT: [Layout; 3] = [Layout::Word; 3];

/// A top-k of rows that have a group, a score and an id.
fn operator(ranking: Ranking, limit: u64, budget_bytes: usize) -> TopOperator {
    let memory = MemoryBudget::new(budget_bytes, "/no/such/folder".into());
    let order = vec![SortKey::ascending(1)];
    let top = ir::Top { group: vec![0], order, limit, ranking, losers: Losers::Kept, expiry: None };
    let empty = |(role, format)| (role, Arrangement::new(format, &memory, CommitTime(0)));
    let state = ByRole::from_iter(formats(&INPUT, &top).into_iter().map(empty));
    TopOperator::new(&top, &Route::Stay, &state, Workspace::new(&WorkingMemory::new(&memory), &Rc::default()))
}

fn chunk(rows: impl IntoIterator<Item = ([i64; 3], i64)>) -> Chunk {
    Chunk::from_rows(&INPUT, rows.into_iter().map(|(row, diff)| (row.map(Value::Word), diff)))
}

/// Gives the operator `changes` in parts, and returns all its pieces of output.
fn feed(operator: &mut dyn PhysicalOperator, time: u64, changes: &Chunk, part_rows: usize) -> Vec<Chunk> {
    let mut pieces = Vec::new();
    for part in changes.pieces(part_rows) {
        pieces.extend(operator.stage(CommitTime(time), vec![vec![part]]));
    }
    pieces.extend(operator.step(CommitTime(time), vec![vec![Chunk::empty(&INPUT)]]));
    pieces
}

fn joined(pieces: Vec<Chunk>) -> Chunk {
    Chunk::concat(&Vec::from_iter(pieces.into_iter().filter(|piece| !piece.is_empty()).chain([Chunk::empty(&INPUT)])))
}

#[test]
fn a_time_that_comes_in_many_parts_reads_the_ties_once() {
    const TIES: i64 = 100_000;
    // Pieces are smaller while runs wait to be merged.
    MERGES_AT_ONCE.set(true);
    let mut operator = TiedTopOperator::new(operator(Ranking::Rank, 1, 64 << 20));
    let ties = |diff| (0..TIES).map(move |id| ([0, 1, id * 7919 % TIES], diff));
    let times = [
        (chunk(ties(1)), TIES),
        (chunk([([0, 0, 0], 1)]), TIES + 1),
        (chunk([([0, 0, 0], -1)].into_iter().chain(ties(-1))), 1),
    ];
    for (time, (changes, expected_rows)) in (1..).zip(times) {
        // A piece reads about a thousand rows under this budget, so pieces measure the work.
        let pieces = feed(&mut operator, time, &changes, 1_000);
        assert!(pieces.len() < 1_000, "time {time} took {} pieces", pieces.len());
        assert_eq!(joined(pieces).len(), expected_rows as usize);
    }
}

#[test]
fn ties_that_are_swept_in_tiny_pieces_give_what_ranking_all_the_rows_does() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let ranking = [Ranking::Rank, Ranking::DenseRank][random.usize(..2)];
        let limit = [1, 2, 3, 30][random.usize(..4)];
        let mut operator = TiedTopOperator::new(operator(ranking, limit, [2, 4, 16][random.usize(..3)] << 16));
        let mut rows: Vec<[i64; 3]> = Vec::new();
        let mut output = Chunk::empty(&INPUT);
        for time in 1..10 {
            let scores = random.i64(0..5)..8;
            let count = [0, 2, 30, 200][random.usize(..4)];
            let new = (0..count).map(|_| [random.i64(0..3), random.i64(scores.clone()), random.i64(0..40)]);
            let mut changes = Vec::from_iter(new.map(|row| (row, 1)));
            rows.extend(changes.iter().map(|(row, _)| row));
            let worst_deleted = random.i64(0..8);
            let odds = random.u8(1..4);
            let gone = rows.extract_if(.., |row| row[1] <= worst_deleted && random.u8(..odds) == 0);
            changes.extend(gone.map(|row| (row, -1)));

            let changed = joined(feed(&mut operator, time, &chunk(changes), random.usize(5..100)));
            assert_eq!(changed.consolidate().len(), changed.len(), "seed {seed} changes a row twice");
            output.append(&changed);
            let wins = |row: &&[i64; 3]| {
                let mut ahead =
                    Vec::from_iter(rows.iter().filter(|it| it[0] == row[0] && it[1] < row[1]).map(|it| it[1]));
                if ranking == Ranking::DenseRank {
                    ahead.sort_unstable();
                    ahead.dedup();
                }
                (ahead.len() as u64) < limit
            };
            let missing = chunk(rows.iter().filter(wins).map(|&row| (row, -1)));
            assert!(
                Chunk::concat(&[output.clone(), missing]).consolidate().is_empty(),
                "seed {seed} differs at {time}"
            );
        }
    }
}

/// A top-k of rows that have a group, a score and a time, with its arrangements.
fn cached_operator(top: &ir::Top, budget_bytes: usize) -> (CachedTopOperator, ByRole<Arrangement>) {
    let memory = MemoryBudget::new(budget_bytes, "/no/such/folder".into());
    let empty = |(role, format)| (role, Arrangement::new(format, &memory, CommitTime(0)));
    let state = ByRole::from_iter(formats(&INPUT, top).into_iter().map(empty));
    let workspace = Workspace::new(&WorkingMemory::new(&memory), &Rc::default());
    (CachedTopOperator::new(TopOperator::new(top, &Route::Hash(vec![0]), &state, workspace), top), state)
}

#[test]
fn shortlists_of_any_size_give_what_sorting_all_the_rows_does() {
    for seed in 0..400 {
        let mut random = fastrand::Rng::with_seed(seed);
        let expiry = ir::Expiry { column: 2, retention: Duration::from_millis(random.u64(2..15)) };
        let by_score = SortKey { column: 1, descending: random.bool(), nulls_first: false };
        let (losers, expiry, term) = [
            (Losers::Kept, None, by_score),
            (Losers::Kept, Some(expiry), SortKey::ascending(2)),
            (Losers::Outlasting(expiry), Some(expiry), by_score),
            (Losers::Outlasting(expiry), Some(expiry), SortKey::ascending(2)),
            (Losers::Forgotten, None, by_score),
            (Losers::Forgotten, Some(expiry), SortKey::ascending(2).reversed()),
        ][random.usize(..6)];
        let limit = [1, 1, 2, 3, 20][random.usize(..5)];
        let top = ir::Top { group: vec![0], order: vec![term], limit, ranking: Ranking::RowNumber, losers, expiry };
        let (mut operator, state) = cached_operator(&top, [1 << 20, 4 << 20, 1 << 30][random.usize(..3)]);
        let prepare = operator.preparation();
        let groups = [1, 3, 40][random.usize(..3)];
        let scores = [3, 1000][random.usize(..2)];
        let mut rows: Vec<[i64; 3]> = Vec::new();
        let mut output = Chunk::empty(&INPUT);
        for time in 20..60 {
            let count = [0, 3, 40, 150][random.usize(..4)];
            let row = |_| [random.i64(0..groups), random.i64(0..scores), 1000 * time - 500 * random.i64(0..6)];
            let added = Vec::from_iter((0..count).map(row));
            rows.extend(&added);
            let odds = if losers == Losers::Kept { [0, 5, 5, 60][random.usize(..4)] } else { 0 };
            let now = CommitTime(time as u64);
            let leaves = |row: &mut [i64; 3]| expiry.is_some_and(|it| it.of(row[2]) <= now) || random.u8(..100) < odds;
            let gone = rows.extract_if(.., leaves).map(|row| (row, -1));
            let changes = chunk(added.into_iter().map(|row| (row, 1)).chain(gone));
            for part in changes.pieces([30, 10_000][random.usize(..2)]) {
                output.append(&joined(operator.step(now, vec![vec![prepare(part)]]).collect()));
            }
            output = output.consolidate().sort(&[]);

            let sorted = chunk(rows.iter().map(|&row| (row, 1))).sort(&[SortKey::ascending(0), term]);
            let owners = sorted.column(0).words();
            let wins = |row: usize| row.checked_sub(limit as usize).is_none_or(|ahead| owners[ahead] != owners[row]);
            assert_eq!(output, sorted.filter(wins).consolidate().sort(&[]), "seed {seed} differs at {time}");
            if random.u8(..8) == 0 {
                let format = formats(&INPUT, &top).remove(&StateRole::Output).unwrap();
                let stored = Snapshot::new(format, state[&StateRole::Output].image_at(now)(), now);
                assert_eq!(joined(stored.scan().collect()).consolidate().sort(&[]), output, "seed {seed} at {time}");
            }
        }
    }
}

#[test]
fn winners_that_keep_leaving_seldom_have_runs_read_or_written() {
    let order = vec![SortKey::ascending(1)];
    let top =
        ir::Top { group: vec![0], order, limit: 1, ranking: Ranking::RowNumber, losers: Losers::Kept, expiry: None };
    let (mut operator, _) = cached_operator(&top, 8 << 30);
    let scores = |score: i64, diff| (0..10).map(move |group| ([group, score, 0], diff));
    feed(&mut operator, 1, &chunk((0..300).flat_map(|score| scores(score, 1))), 10_000);
    let touches_runs = |&score: &i64| {
        let account = WorkAccount::default();
        let charged = account.charge();
        assert_eq!(joined(feed(&mut operator, score as u64 + 2, &chunk(scores(score, -1)), 10_000)).len(), 20);
        drop(charged);
        account.counts()[Work::KeysProbed] + account.counts()[Work::RowsWritten] > 0
    };
    assert!((0..200).filter(touches_runs).count() < 20);
}
