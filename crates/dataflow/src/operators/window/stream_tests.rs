//! Feeds both kinds of window operator a stream whose oldest rows keep leaving, and compares them with computing each group
//! from scratch.

use std::time::Duration;

use deltaflow_model::work::{Work, WorkAccount};
use deltaflow_model::{SortKey, Value};

use super::tests::random_call;
use super::*;
use crate::MemoryBudget;
use crate::operators::WorkingMemory;

/// A key, a time in microseconds, and a value.
type Row = [Value; 3];

struct Stream {
    framing: Framing,
    layouts: [Layout; 3],
    state: Arrangement,
    workspace: Workspace,
    operator: Box<dyn PhysicalOperator>,
}

impl Stream {
    fn new(framing: Framing, key: Layout, expiry: Option<Expiry>, budget_bytes: usize) -> Self {
        let layouts = [key, Layout::Word, Layout::Word];
        let output = [&layouts[..], &vec![Layout::Word; framing.calls.len()]].concat();
        let state = Arrangement::new(format(&output, &framing, expiry), &MemoryBudget::unbounded(), CommitTime(0));
        let memory = WorkingMemory::new(&MemoryBudget::new(budget_bytes, "/no/such/folder".into()));
        let workspace = Workspace::new(&memory, &Rc::default());
        Self { operator: operator(&framing, &state, workspace.clone()), framing, layouts, state, workspace }
    }

    fn step(&mut self, time: u64, changes: &[(Row, i64)]) -> Chunk {
        let changes = Chunk::from_rows(&self.layouts, changes.iter().cloned());
        for part in changes.pieces(50) {
            self.operator.stage(CommitTime(time), vec![vec![part]]).for_each(drop);
        }
        let pieces = self.operator.step(CommitTime(time), vec![vec![Chunk::empty(&self.layouts)]]);
        self.gather(pieces)
    }

    fn gather(&self, pieces: Pieces) -> Chunk {
        Chunk::concat(&Vec::from_iter(pieces.filter(|piece| !piece.is_empty()).chain([self.computed(&[])])))
    }

    fn computed(&self, rows: &[(Row, i64)]) -> Chunk {
        let format = StateFormat::ordered(&self.layouts, &self.framing.group, &self.framing.order);
        let groups = by_key(&format, &Chunk::from_rows(&self.layouts, rows.iter().cloned()));
        let stretch = Stretch::new(&self.framing, &format, &groups, [false; 2]);
        output(&stretch.state(0..stretch.len(), None), self.framing.calls.len())
    }
}

#[test]
fn a_stream_gives_what_recomputing_does() {
    for seed in 0..300 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let order = vec![SortKey { column: 1, descending: random.bool(), nulls_first: false }];
        let framing = loop {
            let calls = (0..random.usize(1..3)).map(|_| random_call(random)).collect();
            let framing = Framing { group: Vec::from_iter((seed % 7 > 0).then_some(0)), order: order.clone(), calls };
            if framing.reach().is_some() == (seed % 2 == 0) {
                break framing;
            }
        };
        let key = [Layout::Word, Layout::Bytes][random.usize(..2)];
        let expiry = Expiry { column: 1, retention: Duration::from_millis(8) };
        let budget_bytes = [4, 64, 512, 8192][random.usize(..4)] << 16;
        let mut stream = Stream::new(framing, key, random.bool().then_some(expiry), budget_bytes);

        let mut rows: Vec<(Row, i64)> = Vec::new();
        let mut total = stream.computed(&[]);
        for time in 10..40 {
            let has_expired = |row: &Row| matches!(row[1], Value::Word(at) if expiry.of(at) <= CommitTime(time));
            let purged_from = 1000 * (time as i64 - random.i64(0..40));
            let is_purged = |row: &Row| (purged_from.into()..Value::Word(purged_from + 3000)).contains(&row[1]);
            let gone = rows.extract_if(.., |(row, _)| has_expired(row) || is_purged(row) || random.u8(..100) == 0);
            let mut changes = Vec::from_iter(gone.map(|(row, copies)| (row, -copies)));
            for _ in 0..[0, 3, 60][random.usize(..3)] {
                let key = match (random.i64(..) & random.i64(0..4), key) {
                    (1, _) => Value::Null,
                    (number, Layout::Word) => Value::Word(number),
                    (number, Layout::Bytes) => number.to_string().as_str().into(),
                };
                let lateness = [1, 7][random.usize(..2)];
                let at = 1000 * time as i64 - 20 * random.i64(0..50 * lateness);
                let row = ([key, at.into(), random.i64(0..4).into()], [1, 1, 1, 1, 1, 2, 20][random.usize(..7)]);
                rows.push(row.clone());
                changes.push(row);
            }
            changes.extend([1, -1].map(|diff| ([Value::Null, i64::MAX.into(), 0.into()], diff)));
            let output = stream.step(time, &changes);
            let repeats_rows = output.consolidate().len() < output.len();
            assert!(stream.framing.reach().is_none() || !repeats_rows, "seed {seed} undoes its output at time {time}");
            total = Chunk::concat(&[total, output]).consolidate();
            assert_eq!(total.checksum(), stream.computed(&rows).checksum(), "seed {seed} differs at time {time}");
        }
        stream.state.complete_before(CommitTime(40));
        let state = stream.state.latest();
        let scanned = content(&stream.framing, state.clone(), Box::new(state.scan()), &stream.workspace);
        assert_eq!(stream.gather(scanned).checksum(), total.checksum(), "seed {seed} has other content");
    }
}

#[test]
fn a_late_row_and_the_oldest_one_leaving_cost_the_same_with_ten_times_the_history() {
    const KEYS: i64 = 20;
    const ROWS_A_TICK: i64 = 10;
    let lag = Framed { fold: Fold::Nth { column: 2, index: 0 }, start: Edge::Rows(-1), end: Edge::Rows(-1) };
    let latest = Framed { fold: Fold::Last { column: 2, marker: None }, start: Edge::Unbounded, end: Edge::Rows(0) };
    let of_neighbours = Framed { fold: Fold::Sum(2), start: Edge::Ties(-1), end: Edge::Ties(0) };
    for call in [lag, latest, of_neighbours] {
        let [short, long] = [30, 300].map(|ticks_held: i64| {
            let framing = Framing { group: vec![0], order: vec![SortKey::ascending(1)], calls: vec![call] };
            let mut stream = Stream::new(framing, Layout::Word, None, usize::MAX);
            let rows_of = |tick: i64, diff: i64| {
                let row = move |key: i64, at: i64| ([key, 1000 * (tick - at) + at, at].map(Value::Word), diff);
                (0..KEYS * ROWS_A_TICK).filter(move |_| tick > 0).map(move |it| row(it % KEYS, it / KEYS))
            };
            // Half of the keys have a first row that never leaves.
            stream.step(0, &Vec::from_iter((0..KEYS / 2).map(|key| ([key, i64::MIN, 0].map(Value::Word), 1))));
            // Merges make some ticks dearer, so the median tick is taken.
            let mut costs = Vec::from_iter((1..2 * ticks_held).map(|tick| {
                let account = WorkAccount::default();
                let charged = account.charge();
                stream.step(tick as u64, &Vec::from_iter(rows_of(tick, 1).chain(rows_of(tick - ticks_held, -1))));
                drop(charged);
                account.counts()[Work::RowsSorted] - account.counts()[Work::RowsMerged]
            }));
            let steady = &mut costs[ticks_held as usize..];
            *steady.select_nth_unstable(steady.len() / 2).1 / (2 * KEYS * ROWS_A_TICK) as u64
        });
        assert!(long <= 2 * short && long < 100, "a change passes {short} and then {long} rows for {call:?}");
    }
}

#[test]
fn short_frames_store_no_retraction_for_a_row_that_expires() {
    let lag = Framed { fold: Fold::Nth { column: 2, index: 0 }, start: Edge::Rows(-1), end: Edge::Rows(-1) };
    let framing = Framing { group: vec![0], order: vec![SortKey::ascending(1)], calls: vec![lag] };
    let expiry = Expiry { column: 1, retention: Duration::from_millis(8) };
    let mut stream = Stream::new(framing, Layout::Word, Some(expiry), usize::MAX);
    let rows_of = |tick: i64, diff: i64| {
        (0..10).filter(move |_| tick > 0).map(move |key| ([key, 1000 * tick, 0].map(Value::Word), diff))
    };
    let account = WorkAccount::default();
    let charged = account.charge();
    for tick in 1..=100 {
        stream.step(tick as u64, &Vec::from_iter(rows_of(tick, 1).chain(rows_of(tick - 8, -1))));
    }
    drop(charged);
    assert_eq!(account.counts()[Work::RowsWritten], 1000);
}
