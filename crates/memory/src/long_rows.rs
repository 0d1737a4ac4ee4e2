//! Lets only a few threads at a time work on very long rows.
//!
//! No piece of work is smaller than a row, and a thread holds several copies of the row that it works on. A dozen threads
//! make those faster than any measurement could notice. So while such rows are about, threads take turns.
//!
//! Invariant: no thread waits for longer than [`MAX_WAIT`] at a time, so one that holds a lock cannot stop the others for good.

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A turn needs this many times its row's size of the budget: six copies, of which all turns may fill three eighths.
const BUDGET_PER_BYTE: usize = 16;
/// Rows are not long if there is room for this many turns, which is one for each of 16 workers and their merge threads.
const AMPLE_TURNS: usize = 32;
/// Threads take turns for this long after the last long row.
const REMEMBERED: Duration = Duration::from_secs(1);
const MAX_WAIT: Duration = Duration::from_secs(5);

thread_local! {
    /// While the thread is [at work](LongRowTurns::work), whether it has a turn.
    static HAS_TURN: Cell<Option<bool>> = const { Cell::new(None) };
}

/// The turns of one process.
#[derive(Debug)]
pub struct LongRowTurns {
    budget_bytes: usize,
    /// The size of the longest recent row, or zero if none was long.
    row_bytes: AtomicUsize,
    /// How many turns are taken, and when a long row was last met.
    taken: Mutex<(usize, Instant)>,
    ended: Condvar,
}

/// Ends a thread's work, even if that unwinds.
struct WorkInTurn<'a>(&'a LongRowTurns);

impl LongRowTurns {
    /// The turns of a process that keeps a budget of `budget_bytes`.
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, row_bytes: 0.into(), taken: Mutex::new((0, Instant::now())), ended: Condvar::new() }
    }

    /// Does a short stretch of `work`, which needs a turn if long rows are about, or from when it [meets](Self::meet) one.
    pub fn work<T>(&self, work: impl FnOnce() -> T) -> T {
        HAS_TURN.set(Some(false));
        let _ends = WorkInTurn(self);
        if self.row_bytes.load(Relaxed) > 0 {
            self.take_turn();
        }
        work()
    }

    /// Notes that this thread is about to copy so many `rows`, which take `bytes` together.
    #[inline]
    pub fn meet(&self, rows: usize, bytes: usize) {
        if bytes > (self.budget_bytes / BUDGET_PER_BYTE / AMPLE_TURNS).saturating_mul(rows.max(1)) {
            self.taken.lock().1 = Instant::now();
            self.row_bytes.fetch_max(bytes / rows.max(1), Relaxed);
            self.take_turn();
        }
    }

    #[cold]
    fn take_turn(&self) {
        if HAS_TURN.get() != Some(false) {
            return;
        }
        let mut taken = self.taken.lock();
        if taken.1.elapsed() > REMEMBERED {
            return self.row_bytes.store(0, Relaxed);
        }
        let turns = (self.budget_bytes / BUDGET_PER_BYTE / self.row_bytes.load(Relaxed).max(1)).max(1);
        // A turn that ends is handed to the thread that has waited longest, or its holder would take it again at once.
        if taken.0 < turns || self.ended.wait_for(&mut taken, MAX_WAIT).timed_out() {
            taken.0 += 1;
        }
        HAS_TURN.set(Some(true));
    }
}

impl Drop for WorkInTurn<'_> {
    fn drop(&mut self) {
        if HAS_TURN.take() == Some(true) {
            let mut taken = self.0.taken.lock();
            taken.0 -= usize::from(!self.0.ended.notify_one());
        }
    }
}

#[test]
fn threads_take_turns_only_once_a_long_row_has_been_met_and_no_more_than_fit() {
    let turns = LongRowTurns::new(256 << 20);
    let taken = || turns.taken.lock().0;
    assert_eq!(turns.work(|| (turns.meet(1_000, 15 << 20), taken()).1), 0);
    std::thread::scope(|scope| {
        let second = turns.work(|| {
            turns.meet(1, 15 << 20);
            // The row is remembered however slow this machine is.
            turns.taken.lock().1 += Duration::from_secs(3_600);
            let began = Instant::now();
            let turns = &turns;
            let second = scope.spawn(move || turns.work(|| taken() == 1 || began.elapsed() >= MAX_WAIT));
            std::thread::sleep(Duration::from_millis(50));
            second
        });
        assert!(second.join().unwrap());
    });
    assert_eq!(taken(), 0);
}
