//! The memory that an operator needs only while it computes one piece of output.
//!
//! Most work can be divided into batches of groups, and a [`PieceAllowance`] tells an operator when a batch is too
//! large. Some work cannot be divided, such as the list that one group aggregates to. That reserves its memory first,
//! from a part of the budget that the process's workers share. If it needs more than all of that part, its view fails.
//!
//! Such work can also take far longer than a turn should, so it is [offloaded](Workspace::offload) to another thread.
//!
//! Invariant: a thread holds at most one reservation, and only while it computes one piece. So whether a view fails does
//! not depend on what other views are doing. Only offloaded work waits for room, and a worker never does. See
//! `journal/bounded-steps.md`.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use deltaflow_model::{Chunk, CommitTime, NARROW_ROW_BYTES, containment};
use deltaflow_state::{Arrangement, Found, Groups, MemoryBudget, MergeCursor, Snapshot, Sorted, StateFormat};
use parking_lot::{Condvar, Mutex};

use super::{Pieces, in_bounded_pieces, one};
use crate::wiring::Meter;
use crate::{MORE_MEMORY_HINT, PIECE_WEIGHT};

/// This fraction of the budget can be reserved. It is about the margin above full arrangements, which aim to leave a
/// sixteenth of the budget free while a process may pass its budget by a tenth.
const RESERVABLE_FRACTION: usize = 6;
/// This much can be reserved however small the budget is. The program itself takes about as much.
const MIN_RESERVABLE_BYTES: usize = 64 << 20;
/// No more can be reserved however large the budget is, since the worker's other large groups wait while one is worked
/// through.
const MAX_RESERVABLE_BYTES: usize = 512 << 20;
/// An operator holds about this many copies of a group's fixed-width columns at once: as they were read, sorted and
/// recomputed, and as the changes that it consolidates and packs.
const FIXED_COPIES: usize = 6;
/// Most of those copies share their long strings.
pub(super) const STRING_COPIES: usize = 3;
/// The most memory that one group may need if the worker is to compute it itself. Working through as much takes some 10 ms.
const MAX_TURN_BYTES: usize = 8 * NARROW_ROW_BYTES * PIECE_WEIGHT;
/// The most stored updates that a worker reads for one piece, which takes about as long. Updates that cancel or are only
/// counted take no memory, so they have a limit of their own.
const MAX_TURN_UPDATES: usize = 8 * PIECE_WEIGHT;
/// How long a worker waits for offloaded work before it turns to other operators. It is half of a turn.
const OFFLOAD_WAIT: Duration = Duration::from_millis(1);

thread_local! {
    /// Held while a worker's offloaded work runs. So a worker has no more of it under way than it could do itself.
    static OFFLOAD_TURN: Arc<Mutex<()>> = Arc::default();
}

/// The part of a process's budget that work which cannot be divided reserves from.
pub(crate) struct WorkingMemory {
    budget: Arc<MemoryBudget>,
    limit_bytes: usize,
    reserved_bytes: Mutex<usize>,
    released: Condvar,
}

/// One operator's access to the working memory.
#[derive(Clone)]
pub(crate) struct Workspace {
    memory: Arc<WorkingMemory>,
    pub(super) meter: Rc<Meter>,
}

/// Some of the working memory, which is given back when this is dropped.
pub(super) struct WorkspaceReservation<'a> {
    memory: &'a WorkingMemory,
    bytes: usize,
}

/// Counts the memory and the reading that computing one piece takes.
pub(super) struct PieceAllowance<'a> {
    workspace: &'a Workspace,
    /// What the memory is for, as the subject of a sentence.
    purpose: &'static str,
    kind: PieceKind,
    pub(super) taken_bytes: usize,
    read_updates: usize,
    reservation: Option<WorkspaceReservation<'a>>,
}

/// What becomes of a piece that is larger than a batch should be.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PieceKind {
    /// It is refused, since the work can be done in smaller pieces.
    Divisible,
    /// It cannot be divided, and reserves its memory. It is refused if it would keep the worker long, or waiting.
    InTurn,
    /// It has a thread of its own, so it may take any time and waits for its memory.
    Offloaded,
}

/// Gives a snapshot of an operator's arrangement, by its position among them.
pub(super) type SnapshotSource<'a> = &'a dyn Fn(usize) -> Snapshot;

/// Work that another thread is doing. If this is dropped before the work has begun, it never does.
pub(super) struct Offloaded<T> {
    outcome: mpsc::Receiver<thread::Result<Result<T, String>>>,
    _interest: Arc<()>,
}

/// The error that asks for a batch of groups to be divided, or for one group to be offloaded.
#[derive(Debug)]
pub(super) struct BatchTooLarge;

impl WorkingMemory {
    pub(crate) fn new(budget: &Arc<MemoryBudget>) -> Arc<Self> {
        Arc::new(Self {
            budget: Arc::clone(budget),
            limit_bytes: (budget.budget_bytes() / RESERVABLE_FRACTION)
                .clamp(MIN_RESERVABLE_BYTES, MAX_RESERVABLE_BYTES),
            reserved_bytes: Mutex::new(0),
            released: Condvar::new(),
        })
    }

    /// Working memory of `limit_bytes`, for operators whose state is not kept and so has no budget.
    pub(super) fn limited_to(limit_bytes: usize) -> Arc<Self> {
        let budget = MemoryBudget::unbounded();
        Arc::new(Self { budget, limit_bytes, reserved_bytes: Mutex::new(0), released: Condvar::new() })
    }
}

impl Workspace {
    /// The workspace of the operator whose `meter` this is.
    pub(crate) fn new(memory: &Arc<WorkingMemory>, meter: &Rc<Meter>) -> Self {
        Self { memory: Arc::clone(memory), meter: Rc::clone(meter) }
    }

    pub(super) fn budget(&self) -> &Arc<MemoryBudget> {
        &self.memory.budget
    }

    /// The weight of the rows to work on at once. It is less than usual only under a budget of less than 512 MiB.
    pub(super) fn piece_weight(&self) -> usize {
        (self.budget().budget_bytes() >> 16).clamp(2, PIECE_WEIGHT)
    }

    /// The memory that a piece may take without a reservation. Working through as much takes some 10 ms.
    pub(super) fn batch_bytes(&self) -> usize {
        8 * NARROW_ROW_BYTES * self.piece_weight()
    }

    /// The most that can be reserved.
    pub(super) fn limit_bytes(&self) -> usize {
        self.memory.limit_bytes
    }

    /// Waits until `bytes` are free and takes them, or fails the view if they never can be. Only offloaded work may wait.
    pub(super) fn reserve(&self, bytes: usize, purpose: &str) -> WorkspaceReservation<'_> {
        if bytes > self.limit_bytes() {
            self.fail(purpose);
        }
        let mut reserved = self.memory.reserved_bytes.lock();
        self.memory.released.wait_while(&mut reserved, |reserved| *reserved + bytes > self.limit_bytes());
        *reserved += bytes;
        WorkspaceReservation { memory: &self.memory, bytes }
    }

    /// Takes `bytes` if they are free now.
    fn try_reserve(&self, bytes: usize) -> Option<WorkspaceReservation<'_>> {
        let mut reserved = self.memory.reserved_bytes.lock();
        *reserved = Some(*reserved + bytes).filter(|&total| total <= self.limit_bytes())?;
        Some(WorkspaceReservation { memory: &self.memory, bytes })
    }

    /// Fails the view, because what `purpose` names needs more than can be reserved.
    pub(super) fn fail(&self, purpose: &str) -> ! {
        let other_way = if self.limit_bytes() < MAX_RESERVABLE_BYTES { MORE_MEMORY_HINT } else { "" };
        containment::fail(format!(
            "{purpose} would take more than {} MiB at once. Make it smaller{other_way}",
            self.limit_bytes() >> 20
        ))
    }

    /// An allowance for work that cannot be divided, and has been offloaded.
    pub(super) fn allowance(&self, purpose: &'static str) -> PieceAllowance<'_> {
        let kind = PieceKind::Offloaded;
        PieceAllowance { workspace: self, purpose, kind, taken_bytes: 0, read_updates: 0, reservation: None }
    }

    /// An allowance that reserves nothing, and refuses what would need a reservation.
    pub(super) fn small_allowance(&self, purpose: &'static str) -> PieceAllowance<'_> {
        PieceAllowance { kind: PieceKind::Divisible, ..self.allowance(purpose) }
    }

    /// Starts `work` on a thread of its own, with a workspace of its own, so that the worker can run other operators.
    pub(super) fn offload<T: Send + 'static>(&self, work: impl FnOnce(Self) -> T + Send + 'static) -> Offloaded<T> {
        let memory = Arc::clone(&self.memory);
        let turn = OFFLOAD_TURN.with(Arc::clone);
        let interest = Arc::new(());
        let is_wanted = Arc::downgrade(&interest);
        let (finish, outcome) = mpsc::channel();
        let account = self.meter.work.clone();
        let run = move || {
            let _turn = turn.lock();
            let _charged = account.charge();
            if is_wanted.strong_count() > 0 {
                let work = || containment::contain(|| work(Self::new(&memory, &Rc::default())));
                let _ = finish.send(catch_unwind(AssertUnwindSafe(work)));
            }
        };
        if let Err(error) = thread::Builder::new().name("offload".into()).spawn(run) {
            containment::escalate(format!("cannot start a thread: {error}"));
        }
        Offloaded { outcome, _interest: interest }
    }

    /// Works lazily on batches of the groups of `changes`, in order, and offloads each group that is too large for a turn.
    ///
    /// `compute` reads the arrangements in `state`, and may be called again for the same groups. `apply` makes the changes
    /// that it has found, and the pieces that it returns are all drawn before the next batch is computed.
    pub(super) fn in_batches<T: Send + 'static>(
        &self,
        format: &Arc<StateFormat>,
        changes: Groups,
        purpose: &'static str,
        state: Vec<Arrangement>,
        compute: impl Fn(SnapshotSource<'_>, &Groups, &mut PieceAllowance<'_>) -> Result<T, BatchTooLarge>
        + Clone
        + Send
        + 'static,
        apply: impl Fn(T) -> Pieces + 'static,
    ) -> Pieces {
        let workspace = self.clone();
        let apply = Rc::new(apply);
        in_halves(format, changes, move |batch| {
            let kind = if batch.len() > 1 { PieceKind::Divisible } else { PieceKind::InTurn };
            let mut allowance = PieceAllowance { kind, ..workspace.allowance(purpose) };
            let outcome = compute(&|at| state[at].latest(), batch, &mut allowance);
            if outcome.is_ok() || batch.len() > 1 {
                return outcome.map(&*apply);
            }
            let snapshots = Vec::from_iter(state.iter().map(Arrangement::latest));
            let group = batch.clone();
            let compute = compute.clone();
            let offloaded = workspace.offload(move |workspace| {
                let outcome = compute(&|at| snapshots[at].clone(), &group, &mut workspace.allowance(purpose));
                outcome.expect("offloaded work is never refused")
            });
            let apply = Rc::clone(&apply);
            Ok(offloaded.then(move |outcome| apply(outcome)))
        })
    }
}

impl<T: 'static> Offloaded<T> {
    /// Yields empty pieces until the result has come, and then the pieces that `finish` makes of it.
    fn then(self, finish: impl Fn(T) -> Pieces + 'static) -> Pieces {
        let mut pending = Some(self);
        let polls = std::iter::from_fn(move || {
            let outcome = pending.as_ref()?.poll();
            pending.take_if(|_| outcome.is_some());
            Some(outcome.map_or_else(|| one(Chunk::empty(&[])), &finish))
        });
        Box::new(polls.flatten())
    }

    /// Waits a moment for the result. If the work has failed, the caller fails in the same way.
    pub(super) fn poll(&self) -> Option<T> {
        let outcome = self.outcome.recv_timeout(OFFLOAD_WAIT).ok()?;
        let contained = outcome.unwrap_or_else(|escalation| resume_unwind(escalation));
        Some(contained.unwrap_or_else(|reason| containment::fail(reason)))
    }
}

impl Drop for WorkspaceReservation<'_> {
    fn drop(&mut self) {
        *self.memory.reserved_bytes.lock() -= self.bytes;
        self.memory.released.notify_all();
    }
}

impl PieceAllowance<'_> {
    /// The weight of the rows to work on at once.
    pub(super) fn piece_weight(&self) -> usize {
        self.workspace.piece_weight()
    }

    /// Accounts for `bytes` that are about to be allocated.
    pub(super) fn take(&mut self, bytes: usize) -> Result<(), BatchTooLarge> {
        self.taken_bytes = self.taken_bytes.saturating_add(bytes);
        let reserved_bytes = self.reservation.as_ref().map_or(self.workspace.batch_bytes(), |held| held.bytes);
        if self.taken_bytes > reserved_bytes {
            // The old reservation goes first, since two threads that each held one and waited for more would deadlock.
            self.reservation = None;
            let reservation = match self.kind {
                PieceKind::Offloaded => Some(self.workspace.reserve(self.taken_bytes, self.purpose)),
                PieceKind::InTurn if self.taken_bytes <= MAX_TURN_BYTES => self.workspace.try_reserve(self.taken_bytes),
                PieceKind::InTurn | PieceKind::Divisible => None,
            };
            self.reservation = Some(reservation.ok_or(BatchTooLarge)?);
        }
        Ok(())
    }

    /// Accounts for the time that reading about this many stored `updates` is about to take.
    pub(super) fn read(&mut self, updates: usize) -> Result<(), BatchTooLarge> {
        self.read_updates = self.read_updates.saturating_add(updates);
        let is_allowed = self.read_updates <= MAX_TURN_UPDATES || self.kind == PieceKind::Offloaded;
        is_allowed.then_some(()).ok_or(BatchTooLarge)
    }

    /// Accounts for working on `rows`.
    pub(super) fn take_rows(&mut self, rows: &Chunk) -> Result<(), BatchTooLarge> {
        self.take(working_bytes(rows.len() * rows.fixed_row_bytes(), rows.long_string_bytes()))
    }

    /// Accounts for listing each copy of `rows` separately, as window functions must. A few rows out of a join can
    /// stand for trillions.
    pub(super) fn take_repeats(&mut self, rows: &Chunk) -> Result<(), BatchTooLarge> {
        if rows.diffs().iter().all(|&copies| copies <= 1) {
            return Ok(());
        }
        let fixed_bytes = rows.fixed_row_bytes();
        let repeated = rows.long_string_bytes_by_row().into_iter().zip(rows.diffs()).filter(|&(_, &copies)| copies > 1);
        let bytes = repeated
            .map(|(long_bytes, &copies)| working_bytes(fixed_bytes, long_bytes).saturating_mul(copies as usize - 1));
        self.take(bytes.fold(0, usize::saturating_add))
    }

    /// Gathers `pieces` in the order of their `format`, accounting for each before the next is read.
    pub(super) fn gather(&mut self, format: &StateFormat, pieces: MergeCursor) -> Result<Chunk, BatchTooLarge> {
        self.read(pieces.updates_left())?;
        let mut gathered = vec![Chunk::empty(&format.layouts)];
        for piece in pieces {
            self.take_rows(&piece)?;
            gathered.push(piece);
        }
        Ok(format.sort(&Chunk::concat(&gathered)).rows)
    }

    /// Does a [`Snapshot::lookup`], however many rows are under the keys.
    pub(super) fn lookup(&mut self, state: &Snapshot, groups: &Groups) -> Result<Found, BatchTooLarge> {
        match state.lookup_within(groups, 4 * self.workspace.piece_weight()) {
            Some(found) => self.take_rows(&found.rows).map(|()| found),
            None if groups.len() > 1 => Err(BatchTooLarge),
            None => {
                let key = state.mark_of(groups, 0);
                let rows = self.gather(state.format(), state.between(&key, &key))?;
                Ok(Found { groups: vec![0; rows.len()], rows })
            }
        }
    }
}

/// Applies `work` lazily to batches of the groups of `changes`, in order, halving each batch that it refuses. It must not
/// refuse a single group.
pub(super) fn in_halves(
    format: &Arc<StateFormat>,
    changes: Groups,
    work: impl Fn(&Groups) -> Result<Pieces, BatchTooLarge> + 'static,
) -> Pieces {
    let format = Arc::clone(format);
    let mut waiting = vec![changes];
    let outputs = std::iter::from_fn(move || {
        let batch = waiting.pop()?;
        Some(work(&batch).unwrap_or_else(|BatchTooLarge| {
            assert!(batch.len() > 1, "one group cannot be divided");
            waiting.extend(halves(&format, &batch));
            one(Chunk::empty(&[]))
        }))
    });
    in_bounded_pieces(outputs.flatten())
}

/// Inserts a `revision` into `output`, and yields its rows. A large one is inserted in pieces, as they are drawn.
pub(super) fn insert_in_pieces(output: &Arrangement, time: CommitTime, revision: Sorted) -> Pieces {
    // Where keys are unique, a row and its replacement must be inserted together, and one group has no more than those.
    if revision.rows.weight() <= 4 * PIECE_WEIGHT || output.format().is_unique() {
        output.insert(time, &revision);
        return one(revision.rows);
    }
    let output = output.clone();
    let pieces = revision.rows.pieces(PIECE_WEIGHT);
    Box::new(pieces.inspect(move |piece| output.insert(time, &output.format().as_sorted(piece.clone()))))
}

/// The second half and the first half of a `batch` of several groups, in the order in which to push them on a stack.
pub(super) fn halves(format: &StateFormat, batch: &Groups) -> [Groups; 2] {
    let middle = batch.rows_of(batch.len() / 2).start;
    [middle..batch.rows.len(), 0..middle].map(|rows| format.groups(format.as_sorted(batch.rows.slice(rows))))
}

/// The memory that working on some rows takes, given the size of their fixed-width parts and of their long strings.
pub(super) fn working_bytes(fixed_bytes: usize, long_string_bytes: usize) -> usize {
    fixed_bytes.saturating_mul(FIXED_COPIES).saturating_add(long_string_bytes.saturating_mul(STRING_COPIES))
}

#[cfg(test)]
#[path = "workspace_tests.rs"]
mod tests;
