//! Bounds the uncommitted rows of one transaction, and of all of a gateway's transactions together.
//!
//! Invariant: a transaction within the limit has room once the others have ended, even if it is a limited token's. So
//! whatever is refused as overloaded can succeed later, and what never can is refused as too large.

use deltaflow_codec::decode::MAX_BYTES;
use deltaflow_model::{Code, Error, Result};

use crate::budget::{AccountCharge, Allowance, ByteBudget};

pub(crate) const MAX_ROWS: usize = 1_000_000;
/// What the program and the least cache of state take of the memory budget.
const RESERVED_BYTES: usize = 112 << 20;
/// One transaction's rows may take one part in this many of the rest. The gateway, the replica and compaction each hold
/// them, and a run of commits was measured at up to six times the size of one.
const TRANSACTION_FRACTION: usize = 6;
/// All transactions together have this many sixteenths of the memory budget, of which large ones must leave a quarter
/// free. With four, concurrent commits overran a budget of 512 MiB.
const ROOM_SIXTEENTHS: usize = 3;
/// A smaller budget serves only to force state onto the disk.
const MIN_BUDGET_BYTES: usize = 256 << 20;
/// From this budget on, only the limit on all of a gateway's input applies to transactions together.
const AMPLE_BUDGET_BYTES: usize = 2 << 30;

/// The room that a gateway's transactions share.
pub(crate) struct TransactionMemory {
    max_transaction_bytes: usize,
    room_bytes: usize,
    uncommitted: ByteBudget,
}

/// What one transaction holds of that room, or one of its statements while it collects rows.
pub(crate) struct TransactionAllowance {
    allowance: Allowance,
    /// For a statement, what its transaction held when it began.
    earlier_bytes: usize,
    max_bytes: usize,
}

impl TransactionMemory {
    /// The room in a process whose memory budget is `budget_bytes`.
    pub(crate) fn within(budget_bytes: usize) -> Self {
        let budget_bytes = budget_bytes.max(MIN_BUDGET_BYTES);
        let max_transaction_bytes = ((budget_bytes - RESERVED_BYTES) / TRANSACTION_FRACTION).min(MAX_BYTES);
        let room_bytes =
            if budget_bytes < AMPLE_BUDGET_BYTES { budget_bytes / 16 * ROOM_SIXTEENTHS } else { usize::MAX };
        Self { max_transaction_bytes, room_bytes, uncommitted: ByteBudget::new(room_bytes) }
    }

    /// An allowance for a transaction that holds `earlier_bytes` already. If that is a limited token's, it has a
    /// `charge`, and may take only half of the room.
    pub(crate) fn empty_allowance(&self, charge: Option<AccountCharge>, earlier_bytes: usize) -> TransactionAllowance {
        let share_bytes = if charge.is_some() { self.room_bytes / 2 } else { self.room_bytes };
        let max_bytes = self.max_transaction_bytes.min(share_bytes);
        TransactionAllowance { allowance: self.uncommitted.empty_allowance(charge), earlier_bytes, max_bytes }
    }
}

impl TransactionAllowance {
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
}

/// The error for a transaction that has too many rows, or more than `max_bytes`.
pub(crate) fn too_large(max_bytes: usize) -> Error {
    let reason = if max_bytes < MAX_BYTES { ", which is all that --memory allows" } else { "" };
    let message = format!("a transaction may change at most {MAX_ROWS} rows and {} MiB{reason}", max_bytes >> 20);
    Error::new(Code::TooLarge, message).with_hint("Commit more often, or send a large file with `deltaflow load`.")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn the_largest_transaction_fits_alone_under_every_budget() {
        let token = Arc::default();
        let largest_mib = |budget_mib: usize| {
            let memory = TransactionMemory::within(budget_mib << 20);
            [None, Some(&token)].map(|token| {
                let allowance = |held| memory.empty_allowance(token.map(AccountCharge::empty), held);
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
