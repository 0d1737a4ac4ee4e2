//! The memory that an operator needs only while it computes one piece of output.
//!
//! Most work can be divided into batches of groups, and a [`PieceAllowance`] tells an operator when a batch is too
//! large. Some work cannot be divided, such as the list that one group aggregates to. That reserves its memory first,
//! from a part of the budget that the process's workers share. If it needs more than all of that part, its view fails.
//!
//! Such work can also take far longer than a turn should, so it may be [offloaded](Workspace::offload) to another thread.
//!
//! Invariant: a thread holds at most one reservation, and only while it computes one piece. So a worker that waits for
//! room gets it soon, and whether a view fails does not depend on what other views are doing. See
//! `journal/bounded-steps.md`.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use deltaflow_model::{Chunk, NARROW_ROW_BYTES, containment};
use parking_lot::{Condvar, Mutex};

use super::{Pieces, in_bounded_pieces};
use crate::arrangement::{Found, Groups, MemoryBudget, RunFormat, Snapshot};
use crate::wiring::Meter;
use crate::{MORE_MEMORY_HINT, PIECE_WEIGHT};

/// This fraction of the budget can be reserved. It is about the margin above full arrangements, which aim to leave a
/// sixteenth of the budget free while a process may pass its budget by a tenth.
const RESERVABLE_FRACTION: usize = 6;
/// This much can be reserved however small the budget is. The program itself takes about as much.
const MIN_RESERVABLE_BYTES: usize = 64 << 20;
/// No more can be reserved however large the budget is, since no other view runs on the worker while it works through
/// that much.
const MAX_RESERVABLE_BYTES: usize = 512 << 20;
/// An operator holds about this many copies of a group's fixed-width columns at once: as they were read, sorted and
/// recomputed, and as the changes that it consolidates and packs.
const FIXED_COPIES: usize = 6;
/// Most of those copies share their long strings.
pub(super) const STRING_COPIES: usize = 3;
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
pub(super) struct Reservation<'a> {
    memory: &'a WorkingMemory,
    bytes: usize,
}

/// Counts the memory that computing one piece takes.
pub(super) struct PieceAllowance<'a> {
    workspace: &'a Workspace,
    /// What the memory is for, as the subject of a sentence.
    purpose: &'static str,
    /// Whether the work could be done in smaller batches instead.
    is_divisible: bool,
    pub(super) taken_bytes: usize,
    reservation: Option<Reservation<'a>>,
}

/// Work that another thread is doing. If this is dropped before the work has begun, it never does.
pub(super) struct Offloaded<T> {
    outcome: mpsc::Receiver<thread::Result<Result<T, String>>>,
    _interest: Arc<()>,
}

/// The error that asks for a batch of groups to be divided.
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

    /// Waits until `bytes` are free and takes them, or fails the view if they never can be.
    pub(super) fn reserve(&self, bytes: usize, purpose: &str) -> Reservation<'_> {
        if bytes > self.limit_bytes() {
            self.fail(purpose);
        }
        let mut reserved = self.memory.reserved_bytes.lock();
        self.memory.released.wait_while(&mut reserved, |reserved| *reserved + bytes > self.limit_bytes());
        *reserved += bytes;
        Reservation { memory: &self.memory, bytes }
    }

    /// Fails the view, because what `purpose` names needs more than can be reserved.
    pub(super) fn fail(&self, purpose: &str) -> ! {
        let other_way = if self.limit_bytes() < MAX_RESERVABLE_BYTES { MORE_MEMORY_HINT } else { "" };
        containment::fail(format!(
            "{purpose} would take more than {} MiB at once. Make it smaller{other_way}",
            self.limit_bytes() >> 20
        ))
    }

    /// An allowance for work that cannot be divided.
    pub(super) fn allowance(&self, purpose: &'static str) -> PieceAllowance<'_> {
        PieceAllowance { workspace: self, purpose, is_divisible: false, taken_bytes: 0, reservation: None }
    }

    /// An allowance that reserves nothing, and refuses what would need a reservation.
    pub(super) fn small_allowance(&self, purpose: &'static str) -> PieceAllowance<'_> {
        PieceAllowance { is_divisible: true, ..self.allowance(purpose) }
    }

    /// Starts `work` on a thread of its own, with a workspace of its own, so that the worker can run other operators.
    pub(super) fn offload<T: Send + 'static>(&self, work: impl FnOnce(Self) -> T + Send + 'static) -> Offloaded<T> {
        let memory = Arc::clone(&self.memory);
        let turn = OFFLOAD_TURN.with(Arc::clone);
        let interest = Arc::new(());
        let is_wanted = Arc::downgrade(&interest);
        let (finish, outcome) = mpsc::channel();
        let run = move || {
            let _turn = turn.lock();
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

    /// Applies `work` lazily to batches of the groups of `changes`, in order, halving each batch that is too large.
    ///
    /// `work` must change no state until it has taken all that it needs from its allowance, since it may be called
    /// again for the same groups. The pieces that it returns are all drawn before it is given the next batch.
    pub(super) fn in_batches(
        &self,
        format: &Arc<RunFormat>,
        changes: Groups,
        purpose: &'static str,
        mut work: impl FnMut(&Groups, &mut PieceAllowance<'_>) -> Result<Pieces, BatchTooLarge> + 'static,
    ) -> Pieces {
        let workspace = self.clone();
        let format = Arc::clone(format);
        let mut waiting = vec![changes];
        let outputs = std::iter::from_fn(move || {
            loop {
                let batch = waiting.pop()?;
                let mut allowance = PieceAllowance { is_divisible: batch.len() > 1, ..workspace.allowance(purpose) };
                if let Ok(output) = work(&batch, &mut allowance) {
                    return Some(output);
                }
                waiting.extend(halves(&format, &batch));
            }
        });
        in_bounded_pieces(outputs.flatten())
    }
}

impl<T> Offloaded<T> {
    /// Waits a moment for the result. If the work has failed, the caller fails in the same way.
    pub(super) fn poll(&self) -> Option<T> {
        let outcome = self.outcome.recv_timeout(OFFLOAD_WAIT).ok()?;
        let contained = outcome.unwrap_or_else(|escalation| resume_unwind(escalation));
        Some(contained.unwrap_or_else(|reason| containment::fail(reason)))
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.memory.reserved_bytes.lock() -= self.bytes;
        self.memory.released.notify_all();
    }
}

impl PieceAllowance<'_> {
    /// Accounts for `bytes` that are about to be allocated.
    pub(super) fn take(&mut self, bytes: usize) -> Result<(), BatchTooLarge> {
        self.taken_bytes = self.taken_bytes.saturating_add(bytes);
        let reserved_bytes = self.reservation.as_ref().map_or(self.workspace.batch_bytes(), |held| held.bytes);
        if self.taken_bytes > reserved_bytes {
            if self.is_divisible {
                return Err(BatchTooLarge);
            }
            // The old reservation goes first, since two workers that each held one and waited for more would deadlock.
            self.reservation = None;
            self.reservation = Some(self.workspace.reserve(self.taken_bytes, self.purpose));
        }
        Ok(())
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
    pub(super) fn gather(
        &mut self,
        format: &RunFormat,
        pieces: impl Iterator<Item = Chunk>,
    ) -> Result<Chunk, BatchTooLarge> {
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

/// The second half and the first half of a `batch` of several groups, in the order in which to push them on a stack.
pub(super) fn halves(format: &RunFormat, batch: &Groups) -> [Groups; 2] {
    let middle = batch.rows_of(batch.len() / 2).start;
    [middle..batch.rows.len(), 0..middle].map(|rows| format.groups(format.as_sorted(batch.rows.slice(rows))))
}

/// The memory that working on some rows takes, given the size of their fixed-width parts and of their long strings.
pub(super) fn working_bytes(fixed_bytes: usize, long_string_bytes: usize) -> usize {
    fixed_bytes.saturating_mul(FIXED_COPIES).saturating_add(long_string_bytes.saturating_mul(STRING_COPIES))
}
