use deltaflow_ir::{Edge, Fold, Framed, Framing, KeyFunction, Losers, Node, Ranking, Route, RoutedInput, Top};
use deltaflow_model::{Layout, SortKey, Type, Value};
use deltaflow_scalar::{Comparison, Expr, Map};
use itertools::Itertools;

use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;

/// A key and a value.
type Row = [i64; 2];

const LAYOUTS: [Layout; 2] = [Layout::Bytes, Layout::Word];
/// The value that the derivations filter out.
const IGNORED: i64 = 3;

/// A derived node with its source.
struct Derived {
    derivation: Derivation,
    source: Arrangement,
    state: ByRole<Arrangement>,
    operator: DeriveOperator,
    workspace: Workspace,
}

impl Derived {
    /// Starts a node with no state, over a `source` as it is `now`.
    fn start(function: KeyFunction, source: &Arrangement, now: u64, piece_weight: usize) -> Self {
        let memory = MemoryBudget::new(piece_weight << 16, "/no/such/folder".into());
        let workspace = Workspace::new(&WorkingMemory::new(&memory), &Rc::default());
        let project = vec![Expr::Column(0, Type::Text), Expr::Column(1, Type::Int8)];
        let filter = vec![project[1].clone().compare(Comparison::Ne, Expr::bigint(IGNORED))];
        let derivation = Derivation { map: Map { filter, project }, function, time_bucket: None };
        let mut graph = Graph::default();
        let node = graph.add(Node::Constant { layouts: LAYOUTS.into(), rows: Vec::new() });
        let node = graph.add(Node::Arrange {
            input: RoutedInput { node, route: Route::Stay },
            key: vec![0],
            expiry: None,
            is_ordered: false,
        });
        let now = CommitTime(now);
        let empty = |(role, format)| (role, Arrangement::new(format, &memory, now));
        let state = ByRole::from_iter(formats(&graph, node, &derivation).into_iter().map(empty));
        let operator = DeriveOperator::new(&derivation, source.reader(now), &state, now, workspace.clone());
        Self { derivation, source: source.clone(), state, operator, workspace }
    }

    /// Applies `changes` in parts, and returns the pieces of output.
    fn feed(&mut self, time: u64, changes: &[(Row, i64)], part_rows: usize) -> Vec<Chunk> {
        let time = CommitTime(time);
        let part =
            |rows: &[(Row, i64)]| Chunk::from_rows(&LAYOUTS, rows.iter().map(|&(row, diff)| (values(row), diff)));
        let mut parts = changes.chunks(part_rows).map(|rows| self.source.apply(time, &part(rows))).collect_vec();
        let last = parts.pop().unwrap_or_else(|| Chunk::empty(&LAYOUTS));
        let mut pieces = Vec::new();
        parts.into_iter().for_each(|part| pieces.extend(self.operator.stage(time, vec![vec![part]])));
        pieces.extend(self.operator.step(time, vec![vec![last]]));
        self.operator.advance_to(time.next());
        pieces
    }

    fn heavy_keys(&self) -> usize {
        self.state[&StateRole::HeavyKeys].latest().scan().map(|keys| keys.len()).sum()
    }
}

fn source() -> Arrangement {
    Arrangement::new(StateFormat::multiset(&LAYOUTS, &[0]), &MemoryBudget::unbounded(), CommitTime(0))
}

fn values([key, value]: Row) -> Vec<Value> {
    vec![Value::Bytes(format!("a key that is long: {key}").into_bytes()), Value::Word(value)]
}

/// The distinct rows, the two least rows of each key, and each row with the value before it.
fn functions() -> [KeyFunction; 3] {
    let order = vec![SortKey::ascending(1)];
    let top = Top {
        group: vec![0],
        order: order.clone(),
        limit: 2,
        ranking: Ranking::RowNumber,
        losers: Losers::Kept,
        expiry: None,
    };
    let lag = Framed { fold: Fold::Nth { column: 1, index: 0 }, start: Edge::Rows(-1), end: Edge::Rows(-1) };
    [
        KeyFunction::Distinct,
        KeyFunction::Top(top),
        KeyFunction::Window(Framing { group: vec![0], order, calls: vec![lag] }),
    ]
}

/// The checksum of what one of the [`functions`] gives for these `rows`.
fn expected(function: &KeyFunction, rows: &[Row]) -> u64 {
    let rows = rows.iter().copied().filter(|row| row[1] != IGNORED).sorted().collect_vec();
    let of_key = |rows: &[Row]| match function {
        KeyFunction::Distinct => rows.iter().copied().dedup().map(values).collect_vec(),
        KeyFunction::Top(_) => rows.iter().copied().take(2).map(values).collect(),
        KeyFunction::Window(_) => {
            let before = [Value::Null].into_iter().chain(rows.iter().map(|row| Value::Word(row[1])));
            rows.iter().zip(before).map(|(&row, before)| [values(row), vec![before]].concat()).collect()
        }
    };
    let output = rows.chunk_by(|this, that| this[0] == that[0]).flat_map(of_key);
    checksum(output.map(|row| Chunk::from_rows(&[Layout::Bytes, Layout::Word, Layout::Word][..row.len()], [(row, 1)])))
}

fn checksum(pieces: impl IntoIterator<Item = Chunk>) -> u64 {
    pieces.into_iter().map(|piece| piece.checksum()).fold(0, u64::wrapping_add)
}

#[test]
fn changes_and_content_equal_a_recomputation_whichever_keys_are_heavy() {
    let mut heavy_keys = 0;
    for seed in 0..150 {
        let mut random = fastrand::Rng::with_seed(seed);
        let function = functions()[seed as usize % 3].clone();
        let piece_weight = [2, 5, 64, 8192][random.usize(..4)];
        let source = source();
        let mut node = Derived::start(function.clone(), &source, 0, piece_weight);
        let mut rows: Vec<Row> = Vec::new();
        let mut output = Vec::new();
        for time in 1..12 {
            let count = [0, 3, 30, 200][random.usize(..4)];
            let new = (0..count).map(|_| [random.i64(0..40) / random.i64(1..30), random.i64(0..60)]);
            let mut changes = new.map(|row| (row, 1)).collect_vec();
            rows.extend(changes.iter().map(|(row, _)| row));
            let odds = if time == 11 { 1 } else { [1, 2, 30, 30][random.usize(..4)] };
            changes.extend(rows.extract_if(.., |_| random.u8(..odds) == 0).map(|row| (row, -1)));

            output.extend(node.feed(time, &changes, random.usize(5..400)));
            assert_eq!(checksum(output.clone()), expected(&function, &rows), "seed {seed} differs at {time}");
            let all = source.latest();
            let content = content(&node.derivation, Box::new(all.scan()), all, &node.workspace);
            assert_eq!(checksum(content), expected(&function, &rows), "the content of seed {seed} differs at {time}");
            heavy_keys += node.heavy_keys();
            assert!(!rows.is_empty() || node.heavy_keys() == 0, "seed {seed} has a heavy key without rows");
            if random.u8(..5) == 0 {
                node = Derived::start(function.clone(), &source, time, piece_weight);
            }
        }
    }
    assert!(heavy_keys > 1000, "only {heavy_keys} keys were heavy");
}

#[test]
fn only_a_key_with_many_rows_is_stored_and_its_changes_then_cost_few_pieces() {
    for function in functions() {
        let mut node = Derived::start(function, &source(), 0, 64);
        let light = (1..=500).flat_map(|key| (0..8).map(move |value| [key, value]));
        node.feed(1, &light.chain((0..20_000).map(|value| [0, 2 * value])).map(|row| (row, 1)).collect_vec(), 5_000);
        assert_eq!(node.heavy_keys(), 1);
        assert!(node.state.values().all(|state| state.latest().scan().map(|rows| rows.len()).sum::<usize>() <= 20_000));

        let pieces = node.feed(2, &[([0, 777], 1), ([0, 0], -1), ([7, 9], 1)], 10);
        assert!(pieces.len() < 20 && pieces.iter().map(Chunk::len).sum::<usize>() < 10);
    }
}

#[test]
fn a_tally_that_is_unfinished_when_the_source_goes_idle_lets_go_of_its_runs() {
    let source = source();
    source.apply(CommitTime(1), &Chunk::from_rows(&LAYOUTS, (0..50_000).map(|key| (values([key, 0]), 1))));
    let mut derived = Derived::start(KeyFunction::Distinct, &source, 1, 8192);
    derived.feed(2, &[([0, 1], 1)], 1);
    assert!(derived.operator.tally.as_ref().is_some_and(|tally| !tally.borrow().is_complete()));
    derived.operator.advance_to(CommitTime(60_000));
    assert!(derived.operator.tally.is_none());
}
