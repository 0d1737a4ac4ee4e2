//! Counts the work that is done for each operator. Unlike times, counts do not depend on what else the machine is doing.
//!
//! Code that does work calls [`count`] once for a whole chunk, which adds to a number in the calling thread. It need not
//! know whom it works for. Whoever does know [charges](WorkAccount::charge) an account for a while:
//!
//! ```
//! use deltaflow_model::work::{self, Work, WorkAccount};
//!
//! let account = WorkAccount::default();
//! {
//!     let _charged = account.charge();
//!     work::count(Work::RowsSorted, 1024);
//! }
//! assert_eq!(account.counts()[Work::RowsSorted], 1024);
//! ```
//!
//! Invariant: work is counted for at most one account, which is the one that its thread began to charge last.

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::ops::Index;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

const KINDS: usize = Work::ALL.len();

thread_local! {
    /// The work that this thread has done since `CHARGED` last changed.
    static PENDING: [Cell<u64>; KINDS] = const { [const { Cell::new(0) }; KINDS] };
    static CHARGED: RefCell<Option<WorkAccount>> = const { RefCell::new(None) };
}

/// A kind of work. Its [description](Self::description) says what is counted.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each has a description")]
pub enum Work {
    KeysProbed,
    RunsSearched,
    RowsWritten,
    RowsMerged,
    RowsSorted,
    RowsCopied,
    DiskReadBytes,
    DiskWrittenBytes,
    RowsSwept,
    LateSweeps,
}

/// The work that has been done for one operator, on any thread. Clones share their counts.
#[derive(Clone, Debug, Default)]
pub struct WorkAccount(Arc<[AtomicU64; KINDS]>);

/// What an account held at one moment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkCounts([u64; KINDS]);

/// Charges its thread's work to an account. Dropping it settles that account, and goes back to the one before.
#[must_use]
pub struct WorkCharge {
    before: Option<WorkAccount>,
    not_send: PhantomData<*const ()>,
}

/// Counts an `amount` of `work` for the account that this thread is charging, if there is one.
#[inline]
pub fn count(work: Work, amount: usize) {
    PENDING.with(|pending| pending[work as usize].update(|count| count + amount as u64));
}

impl Work {
    /// Every kind, in the order of their declaration.
    pub const ALL: [Self; 10] = [
        Self::KeysProbed,
        Self::RunsSearched,
        Self::RowsWritten,
        Self::RowsMerged,
        Self::RowsSorted,
        Self::RowsCopied,
        Self::DiskReadBytes,
        Self::DiskWrittenBytes,
        Self::RowsSwept,
        Self::LateSweeps,
    ];

    /// The name of the count, as in its metric.
    pub fn name(self) -> &'static str {
        match self {
            Self::KeysProbed => "keys_probed",
            Self::RunsSearched => "runs_searched",
            Self::RowsWritten => "rows_written",
            Self::RowsMerged => "rows_merged",
            Self::RowsSorted => "rows_sorted",
            Self::RowsCopied => "rows_copied",
            Self::DiskReadBytes => "disk_read_bytes",
            Self::DiskWrittenBytes => "disk_written_bytes",
            Self::RowsSwept => "rows_swept",
            Self::LateSweeps => "late_sweeps",
        }
    }

    /// A sentence that says what is counted.
    pub fn description(self) -> &'static str {
        match self {
            Self::KeysProbed => "Keys that an operator has looked up in state.",
            Self::RunsSearched => "Sorted runs that it has searched, once for each key that was sought in each.",
            Self::RowsWritten => "Rows that it has written to its state.",
            Self::RowsMerged => "Rows of its state that merges have rewritten.",
            Self::RowsSorted => "Rows that it has sorted, in merges too.",
            Self::RowsCopied => "Rows that it has copied from one chunk to another.",
            Self::DiskReadBytes => "What it has read from disk, of state and of queued changes.",
            Self::DiskWrittenBytes => "What has been written to disk for it, by spilling and by checkpoints.",
            Self::RowsSwept => {
                "Rows that it has read again from tables, because it stores only those that it needs soonest."
            }
            Self::LateSweeps => "Sweeps that a top-k had to wait for, because a group had used up its reserve.",
        }
    }
}

impl WorkAccount {
    /// The account that this thread is charging, for work that will go on elsewhere or later.
    pub fn current() -> Option<Self> {
        CHARGED.with_borrow(Clone::clone)
    }

    /// Charges this thread's work to this account, until the result is dropped.
    pub fn charge(&self) -> WorkCharge {
        WorkCharge { before: switch_to(Some(self.clone())), not_send: PhantomData }
    }

    /// The work so far, without that of the charges which are still open.
    pub fn counts(&self) -> WorkCounts {
        WorkCounts(self.0.each_ref().map(|count| count.load(Relaxed)))
    }
}

impl Index<Work> for WorkCounts {
    type Output = u64;

    fn index(&self, work: Work) -> &u64 {
        &self.0[work as usize]
    }
}

impl Drop for WorkCharge {
    fn drop(&mut self) {
        switch_to(self.before.take());
    }
}

/// Adds the pending work to the account that was being charged, and returns that account.
fn switch_to(next: Option<WorkAccount>) -> Option<WorkAccount> {
    let charged = CHARGED.replace(next);
    PENDING.with(|pending| {
        // Most turns of an operator do no work, and so touch no shared count.
        for (kind, amount) in pending.iter().map(Cell::take).enumerate().filter(|&(_, amount)| amount > 0) {
            charged.as_ref().inspect(|account| _ = account.0[kind].fetch_add(amount, Relaxed));
        }
    });
    charged
}

#[test]
fn work_goes_to_the_innermost_charge_of_its_own_thread() {
    let [outer, inner] = [(); 2].map(|()| WorkAccount::default());
    count(Work::RowsMerged, 1);
    let charged = outer.charge();
    count(Work::RowsMerged, 20);
    {
        let _charged = inner.charge();
        count(Work::RowsMerged, 300);
    }
    let handed_over = WorkAccount::current().unwrap();
    let elsewhere = move || {
        count(Work::RowsMerged, 4000);
        let _charged = handed_over.charge();
        count(Work::RowsMerged, 50_000);
    };
    std::thread::spawn(elsewhere).join().unwrap();
    count(Work::RowsMerged, 600_000);
    drop(charged);
    assert_eq!([outer, inner].map(|account| account.counts()[Work::RowsMerged]), [650_020, 300]);
}
