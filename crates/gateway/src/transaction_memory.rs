//! Bounds the uncommitted rows of one transaction, and of all of a gateway's transactions together.
//!
//! Invariant: a transaction within the limit has room once the others have ended, even if it is a limited token's. So
//! whatever is refused as overloaded can succeed later, and what never can is refused as too large.

use deltaflow_codec::decode::MAX_BYTES;
use deltaflow_memory::{MemoryClass, MemoryHolder, MemoryTree};
use deltaflow_model::{Code, Error, Result};

use crate::budget::Allowance;

pub(crate) const MAX_ROWS: usize = 1_000_000;
/// What the program and the least cache of state take of the memory budget.
const RESERVED_BYTES: usize = 112 << 20;
/// One transaction's rows may take one part in this many of the rest. The gateway, the replica and compaction each hold
/// them, and a run of commits was measured at up to six times the size of one.
const TRANSACTION_FRACTION: usize = 6;

/// What one transaction holds of the room for uncommitted rows, or one of its statements while it collects rows.
pub(crate) struct TransactionAllowance {
    allowance: Allowance,
    /// For a statement, what its transaction held when it began.
    earlier_bytes: usize,
    max_bytes: usize,
}

impl TransactionAllowance {
    /// An allowance for a transaction that holds `earlier_bytes` already. A limited `token`'s may take only half of the room.
    pub(crate) fn new(memory: &MemoryTree, token: Option<MemoryHolder>, earlier_bytes: usize) -> Self {
        let share_bytes = memory.limit_bytes(MemoryClass::Uncommitted) / if token.is_some() { 2 } else { 1 };
        let max_bytes =
            ((memory.budget_bytes() - RESERVED_BYTES) / TRANSACTION_FRACTION).min(MAX_BYTES).min(share_bytes);
        Self { allowance: Allowance(memory.reservation(MemoryClass::Uncommitted, token)), earlier_bytes, max_bytes }
    }

    /// The most that the rows of one transaction may take.
    pub(crate) fn max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Takes `bytes` more of the room, or fails and takes nothing.
    pub(crate) fn grow(&mut self, bytes: usize) -> Result<()> {
        let is_within_limit = self.earlier_bytes + self.allowance.bytes() + bytes <= self.max_bytes;
        let grown = self.allowance.check_within_half(bytes).and_then(|()| self.allowance.grow(bytes));
        grown.map_err(|error| if is_within_limit { error } else { too_large(self.max_bytes) })
    }

    /// Gives back what it holds beyond `bytes`.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        self.allowance.shrink_to(bytes);
    }
}

/// The error for a transaction that has too many rows, or more than `max_bytes`.
pub(crate) fn too_large(max_bytes: usize) -> Error {
    let reason = if max_bytes < MAX_BYTES { ", which is all that --memory allows" } else { "" };
    let message = format!("a transaction may change at most {MAX_ROWS} rows and {} MiB{reason}", max_bytes >> 20);
    Error::new(Code::TooLarge, message).with_hint("Commit more often, or send a large file with `deltaflow load`.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_transaction_fits_alone_under_every_budget() {
        let token = MemoryHolder::default();
        let largest_mib = |budget_mib: usize| {
            let memory = MemoryTree::new(budget_mib << 20);
            [None, Some(&token)].map(|token| {
                let allowance = |held| TransactionAllowance::new(&memory, token.cloned(), held);
                let mut transaction = allowance(0);
                let max_bytes = transaction.max_bytes();
                transaction.grow(max_bytes - 1).unwrap();
                allowance(max_bytes - 1).grow(1).unwrap();
                max_bytes >> 20
            })
        };
        assert!((1..2100).map(largest_mib).is_sorted());
        assert_eq!([256, 512, 1024, 64 << 10].map(largest_mib), [[24, 24], [64, 48], [64, 64], [64, 64]]);
    }
}
