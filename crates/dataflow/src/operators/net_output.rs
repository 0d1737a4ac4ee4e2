//! Keeps an operator that works on a time in parts from showing what it held between them.
//!
//! After half of a wide time, a sum or a minimum has a value that it has at no time. Its readers would work on that value
//! in full before its retraction came, and it may be the bound of an endless series, or raise errors.
//!
//! The parts of a time are gathered, and divided again by group. Each group is then changed in one step, and its output is
//! final. Only if the parts do not fit in memory are they taken as they come, and their output is sorted and added up.
//! See `journal/wide-ticks.md`.
//!
//! Invariant: the output of a time that is read has each row at most once, so it adds only rows that exist after the
//! time and retracts only rows that existed before it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, ranges_within};
use deltaflow_state::{Arrangement, BufferCharge, StateFormat};

use super::sort_buffer::SortBuffer;
use super::{ByRole, PhysicalOperator, Pieces, Preparation, StateRole, Workspace};

/// At most this many pieces of input are gathered, which is a worker's share of a tick of three million rows.
const MAX_GATHERED_PIECES: usize = 32;
/// The gathered input is divided into steps of about this many pieces.
const STEP_PIECES: usize = 2;
/// A step of more pieces than this would keep other views waiting, so a group that has so many is taken in parts.
const MAX_STEP_PIECES: usize = 4;

/// Passes on only the sum of the output of all the parts of a time. A time that comes whole passes straight through.
pub(super) struct NetOutput {
    steps: NettedSteps,
    workspace: Workspace,
    /// The parts of the current time, unless they have proved too many.
    gathered: Option<GatheredInput>,
}

/// An operator whose groups are independent, and the output that it has made so far for groups that are not finished.
#[derive(Clone)]
pub(super) struct NettedSteps {
    operator: Rc<RefCell<Box<dyn PhysicalOperator>>>,
    /// The format of the arrangement that holds the operator's output. Its key is the group, in the input too.
    format: Arc<StateFormat>,
    held: Rc<RefCell<SortBuffer>>,
    /// The arrangements that the operator writes.
    state: Rc<[Arrangement]>,
}

/// Input that the operator has not seen, in the order in which it came.
struct GatheredInput {
    chunks: Vec<Chunk>,
    weight: usize,
    charge: BufferCharge,
}

impl NetOutput {
    pub(super) fn new(operator: Box<dyn PhysicalOperator>, state: &ByRole<Arrangement>, workspace: &Workspace) -> Self {
        Self {
            steps: NettedSteps::new(operator, state, workspace),
            workspace: workspace.clone(),
            gathered: Some(GatheredInput::new(workspace)),
        }
    }
}

impl PhysicalOperator for NetOutput {
    fn stage(&mut self, time: CommitTime, mut changes: Vec<Vec<Chunk>>) -> Pieces {
        let Some(gathered) = &mut self.gathered else { return self.steps.stage(time, changes.remove(0)) };
        changes.remove(0).into_iter().for_each(|rows| gathered.push(rows));
        let max_weight = MAX_GATHERED_PIECES * self.workspace.piece_weight();
        let max_bytes = self.workspace.batch_bytes();
        let is_too_much = |it: &mut GatheredInput| {
            it.weight > max_weight || it.charge.bytes() > max_bytes || it.charge.is_over_share()
        };
        let Some(GatheredInput { chunks, charge, .. }) = self.gathered.take_if(is_too_much) else {
            return Box::new(std::iter::empty());
        };
        while_charged(charge, self.steps.stage_each(time, chunks, STEP_PIECES * self.workspace.piece_weight()))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        if self.gathered.as_ref().is_some_and(|gathered| gathered.chunks.is_empty()) {
            return self.steps.operator.borrow_mut().step(time, changes);
        }
        let staged = self.stage(time, changes);
        let Some(GatheredInput { chunks, weight, charge }) = self.gathered.replace(GatheredInput::new(&self.workspace))
        else {
            return Box::new(staged.chain(self.steps.sum()));
        };

        // Divide the input by group, a chunk at a time, and then take one step for each share.
        let piece_weight = self.workspace.piece_weight();
        let shares = Rc::new(RefCell::new(vec![Vec::new(); weight.div_ceil(STEP_PIECES * piece_weight)]));
        let dividing = chunks.into_iter().map({
            let shares = Rc::clone(&shares);
            let format = Arc::clone(&self.steps.format);
            move |rows| {
                divide(rows, &format.key, &mut shares.borrow_mut());
                Chunk::empty(&[])
            }
        });
        let steps = self.steps.clone();
        let shares = std::iter::once_with(move || shares.take()).flatten().filter(|share| !share.is_empty());
        let stepping = shares.flat_map(move |share| -> Pieces {
            match share.iter().map(Chunk::weight).sum::<usize>() <= MAX_STEP_PIECES * piece_weight {
                true => steps.step(time, share),
                false => Box::new(steps.stage_each(time, share, STEP_PIECES * piece_weight).chain(steps.sum())),
            }
        });
        while_charged(charge, Box::new(dividing.chain(stepping)))
    }

    fn preparation(&self) -> Preparation {
        self.steps.preparation()
    }

    fn combination(&self) -> Option<Preparation> {
        self.steps.operator.borrow().combination()
    }
}

impl NettedSteps {
    pub(super) fn new(operator: Box<dyn PhysicalOperator>, state: &ByRole<Arrangement>, workspace: &Workspace) -> Self {
        let format = Arc::clone(state[&StateRole::Output].format());
        let held = Rc::new(SortBuffer::new(&format, workspace).into());
        Self { operator: Rc::new(operator.into()), format, held, state: state.values().cloned().collect() }
    }

    pub(super) fn preparation(&self) -> Preparation {
        self.operator.borrow().preparation()
    }
}

/// None of these methods does anything before its output is drawn.
impl NettedSteps {
    /// The operator's output for some `changes`.
    pub(super) fn step(&self, time: CommitTime, changes: Vec<Chunk>) -> Pieces {
        let Self { operator, state, .. } = self.clone();
        let merging =
            std::iter::from_fn(move || state.iter().any(Arrangement::help_to_merge).then(|| Chunk::empty(&[])));
        let output = std::iter::once_with(move || operator.borrow_mut().step(time, vec![changes])).flatten();
        // A step may have no piece at all, and the worker's turn can end only after one.
        Box::new(merging.chain(output).chain([Chunk::empty(&[])]))
    }

    /// Holds back the operator's output for some `changes`.
    pub(super) fn stage(&self, time: CommitTime, changes: Vec<Chunk>) -> Pieces {
        let held = Rc::clone(&self.held);
        Box::new(self.step(time, changes).flat_map(move |piece| {
            let held = &mut *held.borrow_mut();
            if !piece.is_empty() {
                held.push(piece);
            }
            held.merging().chain([Chunk::empty(&[])])
        }))
    }

    /// Stages `chunks` in steps of about this `weight`. The additions go first, since the last part of a time may have a
    /// retraction before the addition that it undoes, and is meant to be taken in one step.
    fn stage_each(&self, time: CommitTime, chunks: Vec<Chunk>, weight: usize) -> Pieces {
        let this = self.clone();
        let of_sign = |sign| chunks.iter().map(move |rows| rows.filter(|row| rows.diffs()[row].signum() == sign));
        let chunks = Vec::from_iter(of_sign(1).chain(of_sign(-1)).filter(|rows| !rows.is_empty()));
        let parts = ranges_within(weight, chunks.iter().map(Chunk::weight)).into_iter();
        let mut chunks = chunks.into_iter();
        Box::new(parts.flat_map(move |part| this.stage(time, chunks.by_ref().take(part.len()).collect())))
    }

    /// The sum of the output that has been held back.
    pub(super) fn sum(&self) -> Pieces {
        let Self { held, format, .. } = self.clone();
        let pieces = std::iter::once_with(move || held.borrow_mut().drain()).flatten();
        Box::new(pieces.map(move |piece| format.sort(&piece).rows))
    }
}

impl GatheredInput {
    fn new(workspace: &Workspace) -> Self {
        Self { chunks: Vec::new(), weight: 0, charge: BufferCharge::new(workspace.budget()) }
    }

    fn push(&mut self, rows: Chunk) {
        if !rows.is_empty() {
            self.weight += rows.weight();
            self.charge.set(self.charge.bytes() + rows.heap_bytes());
            self.chunks.push(rows);
        }
    }
}

/// Adds each of `rows` to the one of `shares` that its `key` hashes to. The rows of a share keep their order.
fn divide(rows: Chunk, key: &[usize], shares: &mut [Vec<Chunk>]) {
    if key.is_empty() || shares.len() == 1 {
        return shares[0].push(rows);
    }
    let mut positions = Vec::from_iter(shares.iter().map(|_| Vec::with_capacity(2 * rows.len() / shares.len())));
    for (row, hash) in rows.positions().zip(rows.seeded_hashes(key.iter().copied())) {
        // Hash tables use the bits at either end, so the keys of one share must not agree in those.
        positions[(hash >> 20) as usize % 4096 * shares.len() / 4096].push(row);
    }
    let filled = shares.iter_mut().zip(positions).filter(|(_, positions)| !positions.is_empty());
    filled.for_each(|(share, positions)| share.push(rows.gather(&positions)));
}

/// Keeps the `charge` for some input until the last of the `pieces` that are made from it has been drawn.
fn while_charged(charge: BufferCharge, pieces: Pieces) -> Pieces {
    Box::new(pieces.inspect(move |_| _ = charge.bytes()))
}

#[cfg(test)]
#[path = "net_output_tests.rs"]
mod tests;
