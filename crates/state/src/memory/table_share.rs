//! Keeps the key tables of a process within their share of its budget.
//!
//! A key table cannot leave memory, so when the tables near their share, the largest turn into runs, which can. One that has
//! done so counts until its last reader has left it. See `journal/key-table-memory.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::memory::{Charge, MemoryBudget};

/// The tables may take so many twentieths of the budget, less so many bytes, by whichever pair gives them more. The first
/// leaves a small budget to the program and a burst of wide rows. In a large one, all other state can go cold.
const SHARES: [(usize, usize); 2] = [(8, 96 << 20), (14, 320 << 20)];
/// A table gives way when the room that is left is less than this fraction of it.
const ROOM_FRACTION: usize = 2;
/// However small the budget is, they may take this fraction of it.
const LEAST_SHARE_FRACTION: usize = 32;
/// A table that has less than this fraction of an even share never has to give way, since that would free little.
const SMALL_FRACTION: usize = 8;
/// A stream adds keys to its group only while no more than so many quarters of the share are taken.
const AMPLE_QUARTERS: usize = 3;

/// What all the key tables of a process take.
#[derive(Debug, Default)]
pub(crate) struct TableAccounts {
    bytes: AtomicUsize,
    tables: AtomicUsize,
}

/// One table's part of the tables' share, which is counted until this is dropped.
pub(crate) struct TableShare {
    memory: Arc<MemoryBudget>,
    bytes: usize,
}

/// The memory that one table takes, as a part of the budget and of the tables' share.
pub(crate) struct TableCharge(Charge, TableShare);

impl TableAccounts {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }
}

impl TableShare {
    fn new(memory: &Arc<MemoryBudget>) -> Self {
        memory.key_tables.tables.fetch_add(1, Relaxed);
        Self { memory: Arc::clone(memory), bytes: 0 }
    }

    /// Reserves `bytes`, unless a table of that size would have to give way.
    pub(crate) fn reserve(memory: &Arc<MemoryBudget>, bytes: usize) -> Option<Self> {
        let mut share = Self::new(memory);
        let grown = |total: usize| Some(total + bytes).filter(|&total| !is_excessive(memory, bytes, total));
        memory.key_tables.bytes.fetch_update(Relaxed, Relaxed, grown).ok()?;
        share.bytes = bytes;
        Some(share)
    }

    pub(crate) fn set(&mut self, bytes: usize) {
        if bytes != self.bytes {
            let growth = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
            self.memory.key_tables.bytes.fetch_add(growth, Relaxed);
        }
    }
}

impl Drop for TableShare {
    fn drop(&mut self) {
        self.set(0);
        self.memory.key_tables.tables.fetch_sub(1, Relaxed);
    }
}

impl TableCharge {
    pub(crate) fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self(Charge::new(memory), TableShare::new(memory))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.bytes()
    }

    pub(crate) fn set(&mut self, bytes: usize) {
        self.0.set(bytes);
        self.1.set(bytes);
    }

    /// Whether the table should give way.
    pub(crate) fn is_excessive(&self) -> bool {
        let TableShare { memory, bytes } = &self.1;
        is_excessive(memory, *bytes, memory.key_tables.bytes())
    }

    /// Whether state that can do without more of the share should leave the rest to the tables.
    pub(crate) fn is_scarce(&self) -> bool {
        let memory = &self.1.memory;
        memory.key_tables.bytes() > share_bytes(memory) / 4 * AMPLE_QUARTERS
    }
}

/// Whether a table of `bytes` should give way, while all take `total_bytes`. A larger one needs more room, so the largest go first.
fn is_excessive(memory: &MemoryBudget, bytes: usize, total_bytes: usize) -> bool {
    let share = share_bytes(memory);
    total_bytes + bytes / ROOM_FRACTION > share
        && bytes > share / SMALL_FRACTION / memory.key_tables.tables.load(Relaxed)
}

fn share_bytes(memory: &MemoryBudget) -> usize {
    let budget = memory.budget_bytes();
    let shares = SHARES.map(|(twentieths, withheld_bytes)| (budget / 20 * twentieths).saturating_sub(withheld_bytes));
    shares.into_iter().fold(budget / LEAST_SHARE_FRACTION, usize::max)
}

#[test]
fn a_large_budget_is_mostly_for_tables_and_a_small_one_is_not() {
    for (budget_mib, tables_mib) in [(256, 6..9), (1 << 10, 360..400), (32 << 10, 20 << 10..23 << 10)] {
        let memory = MemoryBudget::new(budget_mib << 20, std::path::PathBuf::new());
        let shares = Vec::from_iter(std::iter::from_fn(|| TableShare::reserve(&memory, budget_mib << 12)));
        assert!(
            tables_mib.contains(&(memory.key_tables.bytes() >> 20)),
            "{} tables fit in {budget_mib} MiB",
            shares.len()
        );
    }
}
