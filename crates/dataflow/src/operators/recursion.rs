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

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir as ir;
use deltaflow_model::{Chunk, Code, Column, CommitTime, Diff, Error, Layout, RowOrder, Type, ValueRef};
use deltaflow_scalar::{Expr, Map, PreparedMap};
use deltaflow_state::{Arrangement, Found, Picks, Snapshot, StateFormat};

use super::join::{ColumnsRead, JoinInput, by_key, pair_up};
use super::piece_sizer::PieceSizer;
use super::sort_buffer::SortBuffer;
use super::workspace::Workspace;
use super::{ByRole, Intake, PhysicalOperator, Pieces, StateRole, first_input, in_bounded_pieces, rowwise};
use crate::PIECE_WEIGHT;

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
    /// See [`ir::Recursion::payload`].
    payload: usize,
    /// Maps a row and its depth to a row of `reached`.
    keying: Arc<PreparedMap>,
    /// Maps a row, an edge and the row's depth to the next row, followed by that same depth.
    step: Arc<PreparedMap>,
    output: Arrangement,
    /// Rows followed by a depth and one of the [`TALLIES`]. The diff is the count.
    ledger: Arrangement,
    /// The rows that have been reached, each followed by its depth and by its key for the join with `edges`.
    reached: Arrangement,
    edges: Arrangement,
    /// The work that is left at the current time.
    unsettled: Rc<RefCell<Unsettled>>,
    /// The piece sizers of `keying` and of `step`.
    sizers: [PieceSizer; 2],
    workspace: Workspace,
}

/// By depth, the rows that have yet to be settled. Each is followed by a column that is true if its diff is a change to
/// its derivations, and false if the row is only to be examined again.
struct Unsettled {
    format: Arc<StateFormat>,
    by_depth: BTreeMap<i64, SortBuffer>,
    /// The weight that all the depths together keep in memory.
    resident_weight: usize,
}

/// What settling some rows at one depth changes.
struct Decision {
    /// The changes to the copies of rows that are emitted.
    copies: Chunk,
    /// The changes to the errors that are emitted for rows.
    errors: Chunk,
    /// The entries of the ledger at greater depths that must be examined again.
    deeper: Chunk,
}

/// The formats of the output, the ledger, the reached rows and the edges.
pub(super) fn formats(input: &[Layout], recursion: &ir::Recursion) -> ByRole<StateFormat> {
    let (row, edge) = input[..input.len() - 1].split_at(recursion.step.project.len());
    let width = row.len();
    let keys = recursion.key.len();
    let format =
        |parts: &[&[Layout]], key: std::ops::Range<usize>| StateFormat::multiset(&parts.concat(), &Vec::from_iter(key));
    ByRole::from([
        (StateRole::Output, format(&[row, &[Layout::Word, Layout::Bytes]], 0..width).seldom_read()),
        (
            StateRole::Ledger,
            format(&[row, &[Layout::Word; 2]], 0..width - recursion.payload + usize::from(recursion.all)),
        ),
        (StateRole::Reached, format(&[row, &[Layout::Word], &edge[..keys]], width + 1..width + 1 + keys)),
        (StateRole::Edges, format(&[edge], 0..keys)),
    ])
}

/// Reconstructs the operator's input, its seeds and edges, from snapshots of all its arrangements.
pub(super) fn input(state: &ByRole<Snapshot>) -> Pieces {
    let [ledger, edges] = [StateRole::Ledger, StateRole::Edges].map(|role| &state[&role]);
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
    /// Applies the changes to the edges, and queues what they and the seeds derive.
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let changes = first_input(&changes);
        let is_edge = changes.column(changes.width() - 1).words();
        self.put_off(0, &changes.project(0..self.width).filter(|row| is_edge[row] == 0), true);
        let edges = changes.project(self.width..changes.width() - 1).filter(|row| is_edge[row] != 0);
        let edges = by_key(self.edges.format(), &self.edges.apply(time, &edges));
        let read = ColumnsRead::all([self.reached.format(), self.edges.format()]);
        self.follow(time, pair_up(edges, JoinInput::Right, self.reached.latest(), read))
    }

    /// Settles one depth after another. It does so as the output is read, since one change can cause any amount of work.
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let staged = self.stage(time, changes);
        let recursion = self.clone();
        let depths = std::iter::from_fn(move || {
            let unsettled = &mut *recursion.unsettled.borrow_mut();
            let (depth, mut rows) = unsettled.by_depth.pop_first()?;
            unsettled.resident_weight -= rows.resident_weight();
            let recursion = recursion.clone();
            Some(rows.drain().flat_map(move |rows| recursion.settle(time, depth, &rows)))
        });
        Box::new(staged.chain(depths.flatten()))
    }

    fn intake(&self) -> Intake {
        Intake::WholeTimes
    }
}

impl RecursionOperator {
    pub(super) fn new(recursion: &ir::Recursion, arrangements: &ByRole<Arrangement>, workspace: Workspace) -> Self {
        let roles = [StateRole::Output, StateRole::Ledger, StateRole::Reached, StateRole::Edges];
        let [output, ledger, reached, edges] = roles.map(|role| arrangements[&role].clone());
        let mut step = recursion.step.clone();
        let depth = |column| Expr::Column(column, Type::Int8);
        let width = step.project.len();
        let row = step.project.iter().enumerate().map(|(column, next)| Expr::Column(column, next.ty()));
        let keying =
            Map { filter: Vec::new(), project: row.chain([depth(width)]).chain(recursion.key.clone()).collect() };
        step.project.push(depth(width + edges.format().layouts.len()));
        let format = StateFormat::multiset(&ledger.format().layouts[..=width], &Vec::from_iter(0..width));
        let unsettled = Unsettled { format: format.into(), by_depth: BTreeMap::new(), resident_weight: 0 };
        Self {
            width,
            all: recursion.all,
            payload: recursion.payload,
            keying: keying.prepare().into(),
            step: step.prepare().into(),
            output,
            ledger,
            reached,
            edges,
            unsettled: Rc::new(unsettled.into()),
            sizers: [PieceSizer::new(&workspace), PieceSizer::new(&workspace)],
            workspace,
        }
    }

    /// Turns `errors`, as [`rowwise::failures`] encodes them, into rows of the output.
    fn failed(&self, errors: &Chunk) -> Chunk {
        errors.with_columns(
            [&nulls(&self.output.format().layouts[..self.width], errors.len()), errors.columns()].concat(),
        )
    }

    /// Applies the recursive step to `pairs` of a changed row and an edge, and queues the resulting rows one depth
    /// further down. The output has only errors.
    fn follow(&self, time: CommitTime, pairs: Pieces) -> Pieces {
        let width = self.width;
        let edge = self.reached.format().layouts.len();
        let step = Arc::clone(&self.step);
        let mapped = self.sizers[1].clone().map(pairs, move |pairs| {
            let mapped = step.apply(&pairs.project((0..width).chain(edge..pairs.width()).chain([width])));
            (mapped.rows, rowwise::failures(&pairs.project([]), mapped.failures))
        });
        let recursion = self.clone();
        Box::new(mapped.flat_map(move |(rows, errors)| {
            // The operator takes these rows in like any others, so they count as its work.
            recursion.workspace.meter.updates.update(|updates| updates + rows.len() as u64);
            let merging = recursion.put_off_by_depth(&rows, 1, true);
            std::iter::once(recursion.output.apply(time, &recursion.failed(&errors))).chain(merging)
        }))
    }

    /// Settles some of the unsettled `rows` of `depth`, and follows those that change. All lesser depths must be settled.
    fn settle(&self, time: CommitTime, depth: i64, rows: &Chunk) -> Pieces {
        let is_derivation = rows.column(self.width).words();
        let entries = tally(&rows.project(0..self.width), depth, TALLIES[0]);
        self.ledger.apply(time, &entries.filter(|row| is_derivation[row] != 0));
        let rows = by_key(self.ledger.format(), &entries.with_diffs(vec![1; entries.len()]));

        let recursion = self.clone();
        let Self { payload, all, .. } = *self;
        let outputs = self.workspace.in_batches(
            self.ledger.format(),
            rows,
            "the derivations of one row of a recursive query",
            vec![self.ledger.clone()],
            move |state, rows, allowance| {
                Ok(decide(&allowance.lookup(&state(0), rows)?, rows.len(), depth, payload, all))
            },
            move |decision| recursion.record(time, depth, decision),
        );
        let recursion = self.clone();
        Box::new(outputs.flat_map(move |output| {
            // An empty piece may lack the columns.
            let output = if output.is_empty() { Chunk::empty(&recursion.output.format().layouts) } else { output };
            let copies = output.project(0..recursion.width).filter(|row| output.column(recursion.width).is_null(row));
            let onwards = recursion.reach(time, tally(&copies, depth, TALLIES[1]));
            std::iter::once(recursion.output.apply(time, &output)).chain(onwards)
        }))
    }

    /// Records changes to the reached `rows`, each of which is followed by its depth, and follows their edges.
    fn reach(&self, time: CommitTime, rows: Chunk) -> Pieces {
        let keying = Arc::clone(&self.keying);
        let keyed = self.sizers[0].clone().map(std::iter::once(rows), move |rows| keying.apply(&rows).rows);
        let reached = self.reached.clone();
        let edges = self.edges.clone();
        let pairs = in_bounded_pieces(keyed).flat_map(move |keyed| {
            let keyed = by_key(reached.format(), &reached.apply(time, &keyed));
            pair_up(keyed, JoinInput::Left, edges.latest(), ColumnsRead::all([reached.format(), edges.format()]))
        });
        self.follow(time, Box::new(pairs))
    }

    /// Records a decision about `depth`, and yields the changes to the output.
    fn record(&self, time: CommitTime, depth: i64, Decision { copies, errors, deeper }: Decision) -> Pieces {
        self.ledger
            .apply(time, &Chunk::concat(&[tally(&copies, depth, TALLIES[1]), tally(&errors, depth, TALLIES[2])]));
        let recursion = self.clone();
        let queueing = deeper.pieces(PIECE_WEIGHT).map(move |rows| {
            drop(recursion.put_off_by_depth(&rows, 0, false));
            Chunk::empty(&[])
        });

        let endless =
            || Error::new(Code::TooComplex, "a recursive query has gone too deep or too wide, and may be endless");
        let errors = rowwise::failures(&errors.project([]), errors.positions().map(|row| (row, endless())).collect());
        let no_error = nulls(&[Layout::Word, Layout::Bytes], copies.len());
        let output =
            Chunk::concat(&[copies.with_columns([copies.columns(), &no_error].concat()), self.failed(&errors)]);
        Box::new(queueing.chain([output]))
    }

    /// Queues `rows`, each of which is followed by a depth, to be settled at that depth plus `further`. Returns the
    /// merging that is due in those queues.
    fn put_off_by_depth(&self, rows: &Chunk, further: i64, is_derivation: bool) -> Pieces {
        let mut by_depth: BTreeMap<i64, Vec<u32>> = BTreeMap::new();
        for (row, &depth) in rows.positions().zip(rows.column(self.width).words()) {
            by_depth.entry(depth + further).or_default().push(row);
        }
        let rows = rows.project(0..self.width);
        let put_off = |(depth, picks): (i64, Vec<u32>)| {
            self.put_off(depth, &rows.gather(&picks), is_derivation);
            self.unsettled.borrow().by_depth[&depth].merging()
        };
        Box::new(Vec::from_iter(by_depth.into_iter().map(put_off)).into_iter().flatten())
    }

    /// Queues `rows` to be settled at `depth`.
    fn put_off(&self, depth: i64, rows: &Chunk, is_derivation: bool) {
        let Unsettled { format, by_depth, resident_weight } = &mut *self.unsettled.borrow_mut();
        let queue = by_depth.entry(depth).or_insert_with(|| SortBuffer::new(format, &self.workspace));
        *resident_weight -= queue.resident_weight();
        queue.push(followed_by(rows, &[is_derivation.into()]));
        *resident_weight += queue.resident_weight();
        if *resident_weight > 8 * self.workspace.piece_weight() {
            by_depth.values_mut().for_each(SortBuffer::spill);
            *resident_weight = 0;
        }
    }
}

/// Decides which rows are reached at `depth`, from all the entries that were `found` in the ledger for so many `groups`.
fn decide(found: &Found, groups: usize, depth: i64, payload: usize, all: bool) -> Decision {
    let width = found.rows.width() - 2;
    let [depths, tallies] = [width, width + 1].map(|column| found.rows.column(column).words());

    let mut copies = Picks::with_capacity(groups);
    let mut errors = Picks::with_capacity(0);
    let mut deeper = Vec::new();
    // Compare the copies that each row should have at this depth with those that were emitted.
    let same_row = RowOrder::by_columns(&found.rows, &found.rows, width - payload..width);
    for entries in found.by_group(groups) {
        // A group has the rows that differ only in their payload. The first at the least depth is reached.
        let mut is_reached = entries.clone().any(|entry| depths[entry] < depth);
        let mut has_changed = false;
        let mut here = entries.clone().filter(|&entry| depths[entry] == depth).peekable();
        while let Some(&row) = here.peek() {
            let mut counts = [0; TALLIES.len()];
            while let Some(entry) = here.next_if(|&entry| same_row.equal(row, entry)) {
                counts[tallies[entry] as usize] = found.rows.diffs()[entry];
            }
            let [ways, old_copies, old_errors] = counts;
            let due = if all { ways } else { Diff::from(ways > 0 && !is_reached) };
            let is_endless = due > MAX_WAYS || due > 0 && depth > MAX_STEPS;
            let change = [if is_endless { 0 } else { due } - old_copies, Diff::from(is_endless) - old_errors];
            copies.push(row, change[0]);
            errors.push(row, change[1]);
            is_reached |= ways > 0;
            has_changed |= change != [0; 2];
        }
        // A change here may make a deeper derivation of the same row the least, or stop it from being the least.
        deeper.extend(entries.filter(|&entry| has_changed && depths[entry] > depth).map(|entry| entry as u32));
    }
    let [copies, errors] = [copies, errors].map(|picks| picks.gather(&found.rows.project(0..width)));
    Decision { copies, errors, deeper: Chunk::new(found.rows.gather_columns(&deeper), vec![1; deeper.len()]) }
}

/// Turns `rows` into entries of the ledger.
fn tally(rows: &Chunk, depth: i64, tally: i64) -> Chunk {
    followed_by(rows, &[depth, tally])
}

fn nulls(layouts: &[Layout], len: usize) -> Vec<Column> {
    layouts.iter().map(|&layout| Column::repeat(layout, ValueRef::Null, len)).collect()
}

fn followed_by(rows: &Chunk, words: &[i64]) -> Chunk {
    let words = words.iter().map(|&word| Column::repeat(Layout::Word, ValueRef::Word(word), rows.len()));
    rows.with_columns(rows.columns().iter().cloned().chain(words).collect())
}
