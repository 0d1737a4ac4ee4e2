//! Keeps the rows that can be reached from some seeds along some edges, as both come and go.
//!
//! ```text
//! seeds ─▶ ways, by depth ─▶ reached ─▶ join with edges ─▶ step ─┐
//!             ▲───────────────────── one deeper ─────────────────┘
//! ```
//!
//! Invariant: a row is reached at the least depth that has a derivation (a *way*) of it, or under `UNION ALL` at every
//! such depth. Depths are settled in ascending order and each depends only on lesser ones, so the rows of a cycle that
//! has been disconnected cannot keep one another alive. See `journal/recursion.md`.

use std::collections::BTreeMap;
use std::rc::Rc;

use deltaflow_ir as ir;
use deltaflow_model::{Chunk, Code, Column, CommitTime, Diff, Error, Layout, Type, ValueRef};
use deltaflow_scalar::{Expr, Map, PreparedMap};

use super::join::{ColumnsRead, JoinInput, by_key, pair_up};
use super::{Intake, PhysicalOperator, Pieces, first_input, rowwise};
use crate::arrangement::{Arrangement, Picks, RunFormat, Snapshot};

/// A recursion that goes deeper than this is taken to be endless, and its rows become errors.
const MAX_STEPS: i64 = 10_000;
/// A recursion that derives one row more often than this is also taken to be endless.
const MAX_WAYS: Diff = 1 << 31;

/// The tags of the three counts that [`RecursionOperator::ledger`] keeps for a row at a depth: its derivations, the
/// copies of it that were emitted, and the errors that were emitted for it.
const TALLIES: [i64; 3] = [0, 1, 2];

#[derive(Clone)]
pub(super) struct RecursionOperator {
    /// The number of columns of a recursive row.
    width: usize,
    /// Whether the recursion is a `UNION ALL`.
    all: bool,
    /// Maps a row and its depth to a row of `reached`.
    keying: Rc<PreparedMap>,
    /// Maps a row, an edge and the row's depth to the next row, followed by that same depth.
    step: Rc<PreparedMap>,
    output: Arrangement,
    /// Rows followed by a depth and one of the [`TALLIES`]. The diff is the count.
    ledger: Arrangement,
    /// The rows that have been reached, each followed by its depth and by its key for the join with `edges`.
    reached: Arrangement,
    edges: Arrangement,
}

/// The work for one time. It is done as the output is read, since a single change can cause any amount of work.
struct Descent {
    recursion: RecursionOperator,
    time: CommitTime,
    /// Changes to `reached` that have yet to be followed, each paired with an edge that leads from it.
    pairs: Pieces,
    /// By depth, the changes to the derivations of rows. A diff of zero only asks for the row to be examined again.
    unsettled: BTreeMap<i64, Vec<Chunk>>,
}

/// The formats of the output, the ledger, the reached rows and the edges, in that order.
pub(super) fn formats(input: &[Layout], recursion: &ir::Recursion) -> Vec<RunFormat> {
    let (row, edge) = input[..input.len() - 1].split_at(recursion.step.project.len());
    let width = row.len();
    let keys = recursion.key.len();
    let format =
        |parts: &[&[Layout]], key: std::ops::Range<usize>| RunFormat::new(&parts.concat(), &Vec::from_iter(key), &[]);
    vec![
        format(&[row, &[Layout::Word, Layout::Bytes]], 0..width).seldom_read(),
        format(&[row, &[Layout::Word; 2]], 0..width + usize::from(recursion.all)),
        format(&[row, &[Layout::Word], &edge[..keys]], width + 1..width + 1 + keys),
        format(&[edge], 0..keys),
    ]
}

/// Reconstructs the operator's input, its seeds and edges, from snapshots of all its arrangements.
pub(super) fn input(state: &[Snapshot]) -> Pieces {
    let [_, ledger, _, edges] = state else { unreachable!("there are four formats") };
    let width = ledger.format().layouts.len() - 2;
    let edge = edges.format().layouts.clone();
    let row = ledger.format().layouts[..width].to_vec();
    let seeds = ledger.scan().map(move |entries| {
        let is_seed = |entry| [0, 1].map(|at| entries.column(width + at).words()[entry]) == [0, TALLIES[0]];
        let seeds = entries.project(0..width).filter(is_seed);
        seeds.with_columns([seeds.columns(), &nulls(&edge, seeds.len()), &[vec![0; seeds.len()].into()]].concat())
    });
    let edges = edges.scan().map(move |edges| {
        edges.with_columns([&nulls(&row, edges.len()), edges.columns(), &[vec![1; edges.len()].into()]].concat())
    });
    Box::new(seeds.chain(edges))
}

impl PhysicalOperator for RecursionOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let changes = first_input(&changes);
        let is_edge = changes.column(changes.width() - 1).words();
        let seeds = changes.project(0..self.width).filter(|row| is_edge[row] == 0);
        let edges = changes.project(self.width..changes.width() - 1).filter(|row| is_edge[row] != 0);
        let edges = by_key(self.edges.format(), &self.edges.apply(time, &edges));
        let read = ColumnsRead::all([self.reached.format(), self.edges.format()]);
        let pairs = pair_up(edges, JoinInput::Right, self.reached.latest(), read);
        Box::new(Descent { recursion: self.clone(), time, pairs, unsettled: [(0, vec![seeds])].into() })
    }

    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}

impl RecursionOperator {
    pub(super) fn new(recursion: &ir::Recursion, arrangements: &[Arrangement]) -> Self {
        let [output, ledger, reached, edges] = std::array::from_fn(|index| arrangements[index].clone());
        let mut step = recursion.step.clone();
        let depth = |column| Expr::Column(column, Type::Int8);
        let width = step.project.len();
        let row = step.project.iter().enumerate().map(|(column, next)| Expr::Column(column, next.ty()));
        let keying =
            Map { filter: Vec::new(), project: row.chain([depth(width)]).chain(recursion.key.clone()).collect() };
        step.project.push(depth(width + edges.format().layouts.len()));
        Self {
            width,
            all: recursion.all,
            keying: keying.prepare().into(),
            step: step.prepare().into(),
            output,
            ledger,
            reached,
            edges,
        }
    }

    /// Turns `errors`, as [`rowwise::failures`] encodes them, into rows of the output.
    fn failed(&self, errors: &Chunk) -> Chunk {
        errors.with_columns(
            [&nulls(&self.output.format().layouts[..self.width], errors.len()), errors.columns()].concat(),
        )
    }
}

impl Iterator for Descent {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        let output = match self.pairs.next() {
            Some(pairs) => self.follow(&pairs),
            None => self.unsettled.pop_first().map(|(depth, rows)| self.settle(depth, &Chunk::concat(&rows)))?,
        };
        Some(self.recursion.output.apply(self.time, &output))
    }
}

impl Descent {
    /// Applies the recursive step to `pairs`, and queues the resulting rows one depth further down. Returns only
    /// errors.
    fn follow(&mut self, pairs: &Chunk) -> Chunk {
        let width = self.recursion.width;
        let edge = self.recursion.reached.format().layouts.len();
        let mapped = self.recursion.step.apply(&pairs.project((0..width).chain(edge..pairs.width()).chain([width])));
        self.put_off(&mapped.rows, 1);
        self.recursion.failed(&rowwise::failures(&pairs.project([]), mapped.failures))
    }

    /// Applies `changes` to the derivations at `depth` and decides which of their rows are reached there. All lesser
    /// depths must be settled. Returns the changes to the output.
    fn settle(&mut self, depth: i64, changes: &Chunk) -> Chunk {
        let RecursionOperator { width, all, ref keying, ref ledger, ref reached, ref edges, .. } = self.recursion;
        let tally = |rows: &Chunk, tally| followed_by(rows, [ValueRef::Word(depth), ValueRef::Word(tally)]);
        // Record the changed derivations, and read back all that the ledger has for their rows.
        ledger.apply(self.time, &tally(changes, TALLIES[0]));
        let rows = by_key(ledger.format(), &tally(&changes.with_diffs(vec![1; changes.len()]), TALLIES[0]));
        let found = ledger.latest().lookup(&rows);
        let [depths, tallies] = [width, width + 1].map(|column| found.rows.column(column).words());

        let mut copies = Picks::with_capacity(rows.len());
        let mut errors = Picks::with_capacity(0);
        let mut deeper = Vec::new();
        // Compare the copies that each row should have at this depth with those that were emitted.
        for (row, entries) in found.by_group(rows.len()).enumerate() {
            let entry = |tally| entries.clone().find(|&entry| (depths[entry], tallies[entry]) == (depth, tally));
            let [ways, old_copies, old_errors] =
                TALLIES.map(|tally| entry(tally).map_or(0, |entry| found.rows.diffs()[entry]));
            let due = if all { ways } else { Diff::from(ways > 0 && depths[entries.start] == depth) };
            let is_endless = due > MAX_WAYS || due > 0 && depth > MAX_STEPS;
            let change = [if is_endless { 0 } else { due } - old_copies, Diff::from(is_endless) - old_errors];
            copies.push(row, change[0]);
            errors.push(row, change[1]);
            // A change here may make a deeper derivation of the same row the least, or stop it from being the least.
            deeper.extend(entries.filter(|&entry| change != [0; 2] && depths[entry] > depth).map(|entry| entry as u32));
        }
        // Record what is emitted, and queue the join of the changed rows with the edges.
        let [copies, errors] = [copies, errors].map(|picks| picks.gather(&rows.rows.project(0..width)));
        ledger.apply(self.time, &Chunk::concat(&[tally(&copies, TALLIES[1]), tally(&errors, TALLIES[2])]));
        let keyed = reached.apply(self.time, &keying.apply(&tally(&copies, TALLIES[1])).rows);
        let read = ColumnsRead::all([reached.format(), edges.format()]);
        self.pairs = pair_up(by_key(reached.format(), &keyed), JoinInput::Left, edges.latest(), read);
        self.put_off(&Chunk::new(found.rows.gather_columns(&deeper), vec![0; deeper.len()]), 0);

        let endless =
            || Error::new(Code::TooComplex, "a recursive query has gone too deep or too wide, and may be endless");
        let errors = rowwise::failures(&errors.project([]), errors.positions().map(|row| (row, endless())).collect());
        let no_error = nulls(&[Layout::Word, Layout::Bytes], copies.len());
        Chunk::concat(&[copies.with_columns([copies.columns(), &no_error].concat()), self.recursion.failed(&errors)])
    }

    /// Queues `rows`, each of which is followed by a depth, to be settled at that depth plus `further`.
    fn put_off(&mut self, rows: &Chunk, further: i64) {
        let width = self.recursion.width;
        let mut by_depth: BTreeMap<i64, Vec<u32>> = BTreeMap::new();
        rows.positions()
            .zip(rows.column(width).words())
            .for_each(|(row, &depth)| by_depth.entry(depth).or_default().push(row));
        for (depth, picks) in by_depth {
            self.unsettled.entry(depth + further).or_default().push(rows.project(0..width).gather(&picks));
        }
    }
}

fn nulls(layouts: &[Layout], len: usize) -> Vec<Column> {
    layouts.iter().map(|&layout| Column::repeat(layout, ValueRef::Null, len)).collect()
}

fn followed_by(rows: &Chunk, words: [ValueRef<'_>; 2]) -> Chunk {
    rows.with_columns([rows.columns(), &words.map(|word| Column::repeat(Layout::Word, word, rows.len()))].concat())
}
