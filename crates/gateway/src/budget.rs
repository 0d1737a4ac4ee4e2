//! Says how much a request may take of a class of [memory](deltaflow_memory) that holds input or answers.
//!
//! A request that finds the budget spent is refused at once. Making it wait would only move the queue into sockets,
//! where nobody can see it, and would keep the client from trying a gateway that has room.
//!
//! The larger a request is, the more of the budget it must leave free, so that backlogs cannot displace live rows. All
//! requests of one token count together, and must leave free as much as they hold, so that a token cannot take the
//! whole budget by stalling many requests.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deltaflow_memory::Reservation;
use deltaflow_model::{Code, Error, Result};

/// How many bytes a request must leave free for each byte that it holds, up to a quarter of the budget.
const SPARE_FOR_EACH_BYTE: usize = 8;
/// The most that is sent of an error's message, of its detail or of its hint.
const MAX_ERROR_BYTES: usize = 32 << 10;

/// A reservation that must leave the more room, the larger it is.
pub(crate) struct Allowance(pub(crate) Reservation);

impl Allowance {
    pub(crate) fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// Takes `bytes` more from the budget, or fails with [`Code::Overloaded`] and takes nothing.
    ///
    /// For example, with a limit of 1,000 bytes, a request of 20 bytes must leave 160 free and one of 100 bytes must
    /// leave 250 free. If its token already holds 400 bytes in other requests, it must leave 400 free.
    pub(crate) fn grow(&mut self, bytes: usize) -> Result<()> {
        let others = self.0.holders_other_bytes().unwrap_or(0);
        let for_smaller = (others + self.bytes() + bytes).saturating_mul(SPARE_FOR_EACH_BYTE);
        self.0.grow(bytes, for_smaller.min(self.0.limit_bytes() / 4).max(others)).map_err(|_| exhausted())
    }

    /// Fails if a limited token would hold more than half of the budget with `bytes` more, even in one request.
    pub(crate) fn check_within_half(&self, bytes: usize) -> Result<()> {
        let held_bytes = self.0.holders_other_bytes().map(|others| others + self.bytes() + bytes);
        if held_bytes.is_some_and(|held| held > self.0.limit_bytes() / 2) { Err(exhausted()) } else { Ok(()) }
    }

    /// Gives back all that it holds. It may grow again.
    pub(crate) fn release(&mut self) {
        self.0.set(0);
    }

    /// Gives back what it holds beyond `bytes`.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        self.0.set(self.bytes().min(bytes));
    }

    /// Takes `bytes` more even if the budget lacks them, for what cannot be refused. Later requests find less room.
    pub(crate) fn overdraw(&mut self, bytes: usize) {
        self.0.set(self.bytes() + bytes);
    }
}

/// An amount that is counted against a limit of a token's role until the charge is dropped.
pub(crate) struct AccountCharge {
    total: Arc<AtomicUsize>,
    amount: usize,
}

impl AccountCharge {
    pub(crate) fn within(total: &Arc<AtomicUsize>, amount: usize, limit: usize) -> Option<Self> {
        let add = |held: usize| held.checked_add(amount).filter(|&sum| sum <= limit);
        total.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Self { total: total.clone(), amount })
    }
}

impl Drop for AccountCharge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.amount, Relaxed);
    }
}

fn exhausted() -> Error {
    Error::new(Code::Overloaded, "this node holds as much unfinished input as it may")
        .with_hint("Send it again shortly, or to another node.")
}

/// As much of an error's `text` as is sent. It may quote a name of any length, and no budget counts it while it is unread.
pub(crate) fn error_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_ERROR_BYTES)]
}

#[cfg(test)]
mod tests {
    use deltaflow_memory::{MemoryClass, MemoryHolder, MemoryTree};

    use super::*;

    /// A tree in which bodies may take 1,000 MiB.
    fn tree() -> MemoryTree {
        MemoryTree::new(8_000 << 20)
    }

    fn take(tree: &MemoryTree, holder: Option<&MemoryHolder>, mib: usize) -> Result<Allowance> {
        let mut allowance = Allowance(tree.reservation(MemoryClass::Bodies, holder.cloned()));
        allowance.grow(mib << 20).map(|()| allowance)
    }

    #[test]
    fn a_refused_allowance_takes_nothing_and_a_dropped_one_gives_all_back() {
        let tree = tree();
        let first = take(&tree, None, 600).unwrap();
        assert_eq!(take(&tree, None, 160).err().unwrap().code, Code::Overloaded);
        let _second = take(&tree, None, 150).unwrap();
        drop(first);
        assert_eq!(tree.held_bytes(MemoryClass::Bodies), 150 << 20);
    }

    #[test]
    fn one_token_leaves_half_however_it_divides_its_requests() {
        let tree = &tree();
        let token = &MemoryHolder::default();
        let fill = |mib| Vec::from_iter(std::iter::from_fn(|| take(tree, Some(token), mib).ok()));
        let _held = [100, 10, 1].map(fill);
        assert_eq!(tree.held_bytes(MemoryClass::Bodies), 500 << 20);
    }

    #[test]
    fn large_requests_leave_room_for_small_ones() {
        let tree = &tree();
        let fill = |mib| Vec::from_iter(std::iter::from_fn(|| take(tree, None, mib).ok()));
        assert_eq!([20, 1].map(fill).map(|held| held.len()), [42, 152]);
    }
}
