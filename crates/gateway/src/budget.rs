//! Bounds the bytes that clients can make a gateway hold.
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

use deltaflow_model::{Code, Error, Result};

/// How many bytes a request must leave free for each byte that it holds, up to a quarter of the budget.
const SPARE_FOR_EACH_BYTE: usize = 8;
/// The most that is sent of an error's message, of its detail or of its hint.
const MAX_ERROR_BYTES: usize = 32 << 10;

/// A limit on the bytes that all allowances hold together. Clones share the count.
#[derive(Clone)]
pub(crate) struct ByteBudget {
    limit_bytes: usize,
    spent_bytes: Arc<AtomicUsize>,
}

/// The right to hold some bytes, until it is dropped.
pub(crate) struct Allowance {
    budget: ByteBudget,
    bytes: usize,
    /// The same bytes, as a charge to the account of the client's token if that token has limits.
    charge: Option<AccountCharge>,
}

impl ByteBudget {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, spent_bytes: Arc::default() }
    }

    pub(crate) fn empty_allowance(&self, charge: Option<AccountCharge>) -> Allowance {
        Allowance { budget: self.clone(), bytes: 0, charge }
    }

    pub(crate) fn spent_bytes(&self) -> usize {
        self.spent_bytes.load(Relaxed)
    }
}

impl Allowance {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes `bytes` more from the budget, or fails with [`Code::Overloaded`] and takes nothing.
    ///
    /// For example, with a limit of 1,000 bytes, a request of 20 bytes must leave 160 free and one of 100 bytes must
    /// leave 250 free. If its token already holds 400 bytes in other requests, it must leave 400 free.
    pub(crate) fn grow(&mut self, bytes: usize) -> Result<()> {
        let ByteBudget { limit_bytes, spent_bytes } = &self.budget;
        let others = self.charge.as_ref().map_or(0, AccountCharge::others);
        let spare_bytes =
            (others + self.bytes + bytes).saturating_mul(SPARE_FOR_EACH_BYTE).min(limit_bytes / 4).max(others);
        let spend = |spent: usize| spent.checked_add(bytes).filter(|&total| total + spare_bytes <= *limit_bytes);
        spent_bytes.fetch_update(Relaxed, Relaxed, spend).map_err(|_| exhausted())?;
        self.add(bytes);
        Ok(())
    }

    /// Fails if a limited token would hold more than half of the budget with `bytes` more, even in one request.
    pub(crate) fn check_within_half(&self, bytes: usize) -> Result<()> {
        let held_bytes = self.charge.as_ref().map(|charge| charge.others() + self.bytes + bytes);
        if held_bytes.is_some_and(|held| held > self.budget.limit_bytes / 2) { Err(exhausted()) } else { Ok(()) }
    }

    /// Gives back all that it holds. It may grow again.
    pub(crate) fn release(&mut self) {
        *self = self.budget.empty_allowance(self.charge.as_ref().map(|charge| AccountCharge::empty(&charge.total)));
    }

    /// Takes `bytes` more even if the budget lacks them, for what cannot be refused. Later requests find less room.
    pub(crate) fn overdraw(&mut self, bytes: usize) {
        self.budget.spent_bytes.fetch_add(bytes, Relaxed);
        self.add(bytes);
    }

    fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.charge.iter_mut().for_each(|charge| charge.grow(bytes));
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.budget.spent_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// An amount that is added to one of an account's totals until the charge is dropped.
pub(crate) struct AccountCharge {
    total: Arc<AtomicUsize>,
    amount: usize,
}

impl AccountCharge {
    pub(crate) fn empty(total: &Arc<AtomicUsize>) -> Self {
        Self { total: total.clone(), amount: 0 }
    }

    pub(crate) fn within(total: &Arc<AtomicUsize>, amount: usize, limit: usize) -> Option<Self> {
        let add = |held: usize| held.checked_add(amount).filter(|&sum| sum <= limit);
        total.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Self { total: total.clone(), amount })
    }

    pub(crate) fn amount(&self) -> usize {
        self.amount
    }

    /// The part of the total that the token's other charges make up.
    pub(crate) fn others(&self) -> usize {
        self.total.load(Relaxed) - self.amount
    }

    pub(crate) fn grow(&mut self, amount: usize) {
        self.total.fetch_add(amount, Relaxed);
        self.amount += amount;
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
    use super::*;

    #[test]
    fn a_refused_allowance_takes_nothing_and_a_dropped_one_gives_all_back() {
        let budget = ByteBudget::new(100);
        let mut first = budget.empty_allowance(None);
        let mut second = budget.empty_allowance(None);
        first.grow(60).unwrap();
        assert_eq!(second.grow(16).unwrap_err().code, Code::Overloaded);
        second.grow(15).unwrap();
        drop(first);
        assert_eq!(budget.spent_bytes(), 15);
    }

    #[test]
    fn one_token_leaves_half_however_it_divides_its_requests() {
        let budget = ByteBudget::new(1000);
        let token = Arc::default();
        let take = |bytes| {
            let mut allowance = budget.empty_allowance(Some(AccountCharge::empty(&token)));
            allowance.grow(bytes).ok().map(|()| allowance)
        };
        let _held: Vec<Allowance> =
            [100, 10, 1].into_iter().flat_map(|bytes| std::iter::from_fn(move || take(bytes))).collect();
        assert_eq!(budget.spent_bytes(), 500);
    }

    #[test]
    fn large_requests_leave_room_for_small_ones() {
        let budget = ByteBudget::new(1000);
        let take = |bytes| {
            Some(budget.empty_allowance(None)).and_then(|mut allowance| allowance.grow(bytes).ok().map(|()| allowance))
        };
        let large: Vec<Allowance> = std::iter::from_fn(|| take(20)).collect();
        let small: Vec<Allowance> = std::iter::from_fn(|| take(1)).collect();
        assert_eq!((large.len(), small.len()), (42, 152));
    }
}
