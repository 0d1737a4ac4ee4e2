use std::collections::BTreeMap;

use deltaflow_ir::{Graph, Node};
use deltaflow_model::{Field, Layout, Table, TableId, Type, Value};
use deltaflow_scalar::{Expr, Map};
use deltaflow_state::{MemoryBudget, StateFormat, StateImage, TableSizes};
use fastrand::Rng;

use super::*;
use crate::operators::WorkingMemory;

const LAYOUTS: [Layout; 3] = [Layout::Word; 3];

/// A table of keys, each with a start and an end in milliseconds, under two filters: the first for the end, and the second
/// for the start.
struct Deadlines {
    table: Arrangement,
    rows: BTreeMap<i64, [i64; 2]>,
    filters: Vec<SweptTemporalOperator>,
    visible: BTreeMap<i64, i64>,
    now: CommitTime,
    workspace: Workspace,
}

impl Deadlines {
    fn new(sizes: TableSizes, piece_weight: usize) -> Self {
        let memory = MemoryBudget::new(piece_weight << 16, "/no/such/folder".into());
        let now = CommitTime(1000);
        let format = StateFormat::unique(&LAYOUTS, &[0], &[]);
        let table = Arrangement::key_table(format, &MemoryBudget::unbounded(), now, StateImage::default(), sizes);
        let workspace = Workspace::new(&WorkingMemory::new(&memory), &Rc::default());
        let mut deadlines =
            Self { table, rows: BTreeMap::new(), filters: Vec::new(), visible: BTreeMap::new(), now, workspace };
        deadlines.restart();
        deadlines
    }

    fn restart(&mut self) {
        let field = Field { name: String::new(), ty: Type::Int8, nullable: false };
        let mut graph = Graph::default();
        let table = graph.add(Node::Table(Table { key: vec![0], ..Table::new(TableId(0), "", vec![field; 3]) }));
        let column = |at| Expr::Column(at, Type::Int8);
        let mut input = table;
        self.filters.clear();
        for project in [
            vec![column(0), column(1), Expr::bigint(i64::MIN), column(2)],
            vec![column(0), column(1), Expr::bigint(i64::MAX)],
        ] {
            input = graph.add(Node::Map { input, map: Map { filter: Vec::new(), project } });
            let swept = SweptInput::new(&graph, input, self.now, |_| &self.table);
            input = graph.add(Node::Temporal { input });
            assert!(graph.sweeps(input));
            let account =
                Arrangement::new(StateFormat::schedule(graph.layouts(input)), self.workspace.budget(), self.now);
            let filter = SweptTemporalOperator::new(swept, &account, self.now, self.workspace.clone());
            self.filters.push(filter);
        }
    }

    /// Moves on by `ms`, and gives each of some keys a new lifetime or none. Returns how many pieces the filters made.
    fn tick(&mut self, ms: u64, upserts: BTreeMap<i64, Option<[i64; 2]>>) -> usize {
        self.now.0 += ms;
        let row = |key: i64, [start, end]: [i64; 2]| [key, 1000 * start, 1000 * end].map(Value::from);
        let mut changes = Vec::new();
        for (key, lifetime) in upserts {
            changes.extend(self.rows.remove(&key).map(|old| (row(key, old), -1)));
            changes.extend(lifetime.map(|new| (row(key, new), 1)));
            self.rows.extend(lifetime.map(|new| (key, new)));
        }
        let changes = self.table.apply(self.now, &Chunk::from_rows(&LAYOUTS, changes));
        let mut parts = Vec::from_iter([0, 1].map(|half| changes.filter(|row| 2 * row / changes.len() == half)));
        let mut pieces = 0;
        for (at, filter) in self.filters.iter_mut().enumerate() {
            let mut output = Vec::new();
            for rows in parts {
                let mut columns = rows.columns().to_vec();
                columns.insert(2, vec![[i64::MIN, i64::MAX][at]; rows.len()].into());
                output.extend(filter.step(self.now, vec![vec![rows.with_columns(columns)], Vec::new()]));
            }
            filter.advance_to(self.now.next());
            pieces += output.len();
            output.retain(|rows| !rows.is_empty());
            parts = [output, vec![Chunk::empty(&LAYOUTS[..2])]].concat();
        }
        for rows in parts {
            for (&key, diff) in rows.column(0).words().iter().zip(rows.diffs()) {
                *self.visible.entry(key).or_default() += diff;
            }
        }
        pieces
    }

    fn assert_right(&mut self) {
        self.visible.retain(|_, copies| *copies != 0);
        let living = self.rows.iter().filter(|&(_, &[start, end])| (start..end).contains(&(self.now.0 as i64)));
        assert!(self.visible == living.map(|(&key, _)| (key, 1)).collect(), "wrong at {}", self.now.0);
    }
}

#[test]
fn the_output_is_right_through_cuts_sweeps_leaps_and_restarts() {
    for seed in 0..6 {
        let mut random = Rng::with_seed(seed);
        let mut deadlines = Deadlines::new(TableSizes::TINY.up_to([usize::MAX, usize::MAX, 500][seed as usize % 3]), 2);
        for _ in 0..300 {
            let now = deadlines.now.0 as i64;
            let reach = random.choice([3, 100, 400]).unwrap();
            let count = random.choice([0, 1, 10, 10, 150]).unwrap();
            let upsert = |_| {
                let lifetime = [now + random.i64(-2..reach), now + random.i64(0..2 * reach)];
                (random.i64(0..1000), (random.u8(..10) > 0).then_some(lifetime))
            };
            let upserts = (0..count).map(upsert).collect();
            deadlines.tick(if random.u8(..15) == 0 { random.u64(1..100) } else { random.u64(1..3) }, upserts);
            deadlines.assert_right();
            if random.u8(..50) == 0 {
                deadlines.restart();
            }
        }
    }
}

#[test]
fn a_fraction_of_the_deadlines_is_stored_and_no_tick_reads_the_whole_table() {
    const ROWS: i64 = 40_000;
    let mut random = Rng::with_seed(1);
    let mut deadlines = Deadlines::new(TableSizes::USUAL, 1024);
    deadlines.tick(10, (0..ROWS).map(|key| (key, Some([0, random.i64(2000..12_000)]))).collect());
    for _ in 0..1200 {
        let pieces = deadlines.tick(10, BTreeMap::new());
        assert!(pieces < 16, "a tick took {pieces} pieces, and the table is twenty");
        let stored = deadlines.filters[0].0.borrow().schedule.changes().size().rows;
        assert!(stored <= ROWS as usize / 4, "{stored} changes are stored");
    }
    deadlines.assert_right();
}
