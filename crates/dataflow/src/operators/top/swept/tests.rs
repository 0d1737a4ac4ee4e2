use std::collections::{BTreeMap, BTreeSet};

use deltaflow_ir::{Graph, Losers, Node, NodeId, Ranking, RoutedInput};
use deltaflow_model::work::WorkAccount;
use deltaflow_model::{Field, SortKey, Table, TableId, Type, Value};
use deltaflow_state::{MERGES_AT_ONCE, MemoryBudget, StateImage, TableSizes};
use fastrand::Rng;

use super::*;
use crate::operators::WorkingMemory;

const LAYOUTS: [Layout; 3] = [Layout::Word; 3];

/// A table of keys, each with a group and a score, under a top-k of the least scores.
struct Scores {
    table: Arrangement,
    rows: BTreeMap<i64, [i64; 2]>,
    graph: Graph,
    top: NodeId,
    state: ByRole<Arrangement>,
    operator: Option<Box<dyn PhysicalOperator>>,
    output: Chunk,
    now: CommitTime,
    account: WorkAccount,
    workspace: Workspace,
}

impl Scores {
    fn new(sizes: TableSizes, piece_weight: usize, group: Vec<usize>, limit: u64) -> Self {
        // When a cut is worthwhile depends on how far the stored rows have been merged.
        MERGES_AT_ONCE.set(true);
        let memory = MemoryBudget::new(piece_weight << 16, "/no/such/folder".into());
        let now = CommitTime(1000);
        let format = StateFormat::unique(&LAYOUTS, &[0], &[]);
        let table = Arrangement::key_table(format, &MemoryBudget::unbounded(), now, StateImage::default(), sizes);
        let field = Field { name: String::new(), ty: Type::Int8, nullable: false };
        let mut graph = Graph::default();
        let node = graph.add(Node::Table(Table { key: vec![0], ..Table::new(TableId(0), "", vec![field; 3]) }));
        let order = vec![SortKey::ascending(2)];
        let top = ir::Top { group, order, limit, ranking: Ranking::RowNumber, losers: Losers::Kept, expiry: None };
        let top = graph.add(Node::Top { input: RoutedInput { node, route: Route::Stay }, top });
        let empty = |(role, format)| (role, Arrangement::new(format, &MemoryBudget::unbounded(), now));
        let state = crate::operators::formats(&graph, top).into_iter().map(empty).collect();
        let workspace = Workspace::new(&WorkingMemory::new(&memory), &Rc::default());
        let rows = BTreeMap::new();
        let output = Chunk::empty(&LAYOUTS);
        let account = WorkAccount::default();
        let mut scores = Self { table, rows, graph, top, state, operator: None, output, now, account, workspace };
        scores.restart();
        scores
    }

    fn restart(&mut self) {
        let table = ByRole::from([(StateRole::Output, self.table.clone())]);
        let state_of = |id| if id == self.top { &self.state } else { &table };
        self.operator =
            Some(crate::operators::build(&self.graph, self.top, self.now, self.workspace.clone(), state_of));
    }

    /// Moves on by `ms`, and gives each of some keys a new group and score or none, in so many `parts`. Returns how many
    /// rows were swept.
    fn tick(&mut self, ms: u64, upserts: BTreeMap<i64, Option<[i64; 2]>>, parts: usize) -> u64 {
        self.now.0 += ms;
        let mut changes = Vec::new();
        for (key, new) in upserts {
            changes.extend(self.rows.remove(&key).map(|old| (row(key, old), -1)));
            changes.extend(new.map(|new| (row(key, new), 1)));
            self.rows.extend(new.map(|new| (key, new)));
        }
        let changes = self.table.apply(self.now, &Chunk::from_rows(&LAYOUTS, changes));
        let swept_before = self.count(Work::RowsSwept);
        let charged = self.account.charge();
        let operator = self.operator.as_mut().unwrap();
        let mut output = Vec::new();
        for part in 0..parts {
            let rows = vec![vec![changes.filter(|row| parts * row / changes.len() == part)], Vec::new()];
            output.extend(if part + 1 < parts {
                operator.stage(self.now, rows)
            } else {
                operator.step(self.now, rows)
            });
        }
        operator.advance_to(self.now.next());
        drop(charged);
        output.retain(|rows| !rows.is_empty());
        let output = Chunk::concat(&[output, vec![Chunk::empty(&LAYOUTS)]].concat());
        assert_eq!(output.consolidate().len(), output.len(), "a row changes twice at {}", self.now.0);
        self.output = Chunk::concat(&[self.output.clone(), output]).consolidate();
        self.count(Work::RowsSwept) - swept_before
    }

    fn count(&self, work: Work) -> u64 {
        self.account.counts()[work]
    }

    fn stored_rows(&self) -> usize {
        self.state[&StateRole::Input].latest().scan().map(|rows| rows.len()).sum()
    }

    fn assert_right(&self) {
        let Node::Top { top, .. } = self.graph.node(self.top) else { unreachable!() };
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        for (&key, &[group, score]) in &self.rows {
            groups.entry(top.group.first().map(|_| group)).or_default().insert((score, key, group));
        }
        let winners = groups.values().flat_map(|rows| rows.iter().take(top.limit as usize));
        let missing = Chunk::from_rows(&LAYOUTS, winners.map(|&(score, key, group)| (row(key, [group, score]), -1)));
        assert!(Chunk::concat(&[self.output.clone(), missing]).consolidate().is_empty(), "wrong at {}", self.now.0);
    }
}

fn row(key: i64, [group, score]: [i64; 2]) -> [Value; 3] {
    [key, group, score].map(Value::from)
}

#[test]
fn the_output_is_right_through_cuts_refills_dry_groups_and_restarts() {
    let mut swept_rows = 0;
    let mut late_sweeps = 0;
    for seed in 0..24 {
        let mut random = Rng::with_seed(seed);
        let sizes = TableSizes::TINY.up_to([usize::MAX, usize::MAX, 700][seed as usize % 3]);
        let group = if seed % 4 == 0 { vec![] } else { vec![1] };
        let mut scores = Scores::new(sizes, [2, 8][random.usize(..2)], group, [1, 3, 10][random.usize(..3)]);
        let groups = random.choice([2, 10, 300]).unwrap();
        let values = random.choice([4, 100, 100_000]).unwrap();
        for _ in 0..150 {
            let count = random.choice([0, 1, 10, 10, 200]).unwrap();
            let upsert = |_| {
                let score = if random.u8(..20) == 0 { i64::MAX } else { random.i64(0..values) };
                (random.i64(0..1200), (random.u8(..10) > 0).then_some([random.i64(0..groups).pow(2) / groups, score]))
            };
            let mut upserts: BTreeMap<_, _> = (0..count).map(upsert).collect();
            // The best rows leave, a few or many at once.
            let worst_gone = values / random.choice([200, 200, 200, 50, 50, 50, 50, 3]).unwrap();
            upserts
                .extend(scores.rows.iter().filter(|(_, [_, score])| *score < worst_gone).map(|(&key, _)| (key, None)));
            scores.tick(random.u64(1..3), upserts, random.usize(1..4));
            scores.assert_right();
            if random.u8(..25) == 0 {
                scores.restart();
            }
        }
        swept_rows += scores.count(Work::RowsSwept);
        late_sweeps += scores.count(Work::LateSweeps);
    }
    assert!(
        swept_rows > 10_000 && late_sweeps > 10,
        "{swept_rows} rows were swept, and {late_sweeps} sweeps were late"
    );
}

/// The oldest of each group's rows wins, and rows leave in the order in which they came.
#[test]
fn a_fraction_of_a_queue_is_stored_and_no_tick_waits_for_a_sweep() {
    const ROWS: i64 = 40_000;
    const ROWS_PER_TICK: i64 = 100;
    let mut random = Rng::with_seed(1);
    let mut arrival = |number: i64| (number, Some([random.i64(0..20), number]));
    let mut scores = Scores::new(TableSizes::USUAL, 256, vec![1], 1);
    scores.tick(10, (0..ROWS).map(&mut arrival).collect(), 20);
    for tick in 0..ROWS / ROWS_PER_TICK {
        let gone = tick * ROWS_PER_TICK..(tick + 1) * ROWS_PER_TICK;
        let upserts = gone.flat_map(|number| [(number, None), arrival(number + ROWS)]).collect();
        let swept_rows = scores.tick(10, upserts, 1);
        assert!(swept_rows <= ROWS as u64 / 2, "a tick swept {swept_rows} rows");
        if tick % 50 == 0 {
            assert!(scores.stored_rows() <= ROWS as usize / 4, "{} rows are stored", scores.stored_rows());
            scores.assert_right();
        }
        if tick == 200 {
            scores.restart();
        }
    }
    assert_eq!(scores.count(Work::LateSweeps), 0);
    let sweeps = scores.count(Work::RowsSwept) / ROWS as u64;
    assert!((4..=20).contains(&sweeps), "the table was swept {sweeps} times while its rows were replaced once");
}

#[test]
fn a_restart_sweeps_nothing() {
    let mut scores = Scores::new(TableSizes::USUAL, 256, vec![], 5);
    scores.tick(10, (0..10_000).map(|key| (key, Some([0, key * 7919 % 10_000]))).collect(), 10);
    assert!(scores.stored_rows() < 3000);
    scores.restart();
    assert_eq!((0..100).map(|key| scores.tick(10, [(key, None)].into(), 1)).sum::<u64>(), 0);
    scores.assert_right();
}

/// Each winner that leaves is replaced by the worst row, so that a small reserve would need a sweep for every few changes.
#[test]
fn reserves_grow_until_sweeps_are_rare() {
    const ROWS: i64 = 20_000;
    let mut scores = Scores::new(TableSizes::USUAL, 256, vec![1], 1);
    scores.tick(10, (0..ROWS).map(|key| (key, Some([key % 200, key]))).collect(), 10);
    for turn in 0..1000 {
        scores.tick(1000, [(turn % 100 * 200, Some([0, ROWS + turn]))].into(), 1);
    }
    scores.assert_right();
    let sweeps = scores.count(Work::RowsSwept) / ROWS as u64;
    assert!((1..=6).contains(&sweeps), "the table was swept {sweeps} times");
}

#[test]
fn all_rows_are_stored_again_once_the_table_has_turned_into_runs() {
    let mut scores = Scores::new(TableSizes::USUAL.up_to(70_000), 256, vec![], 1);
    let rows = |keys: std::ops::Range<i64>| keys.map(|key| (key, Some([0, key]))).collect();
    scores.tick(10, rows(0..60_000), 10);
    assert!(scores.stored_rows() < 20_000);
    scores.tick(10, rows(60_000..80_000), 10);
    scores.tick(10, (0..20_000).map(|key| (key, None)).collect(), 10);
    scores.tick(10, rows(0..20_000), 10);
    assert_eq!(scores.stored_rows(), 80_000);
    scores.assert_right();
}
