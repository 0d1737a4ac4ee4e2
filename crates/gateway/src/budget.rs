//! Bounds the bytes that clients can make a gateway hold.
//!
//! A request that finds the budget spent is refused at once. Making it wait would only move the queue into sockets,
//! where nobody can see it, and would keep the client from trying a gateway that has room.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use deltaflow_model::{Code, Error, Result};

#[derive(Clone)]
pub(crate) struct Budget {
    limit_bytes: usize,
    spent_bytes: Arc<AtomicUsize>,
}

/// The right to hold some bytes, until it is dropped.
pub(crate) struct Share {
    budget: Budget,
    bytes: usize,
}

impl Budget {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, spent_bytes: Arc::default() }
    }

    pub(crate) fn empty_share(&self) -> Share {
        Share { budget: self.clone(), bytes: 0 }
    }

    pub(crate) fn spent_bytes(&self) -> usize {
        self.spent_bytes.load(Relaxed)
    }
}

impl Share {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn grow(&mut self, bytes: usize) -> Result<()> {
        let Budget { limit_bytes, spent_bytes } = &self.budget;
        let spend = |spent: usize| spent.checked_add(bytes).filter(|total| total <= limit_bytes);
        spent_bytes.fetch_update(Relaxed, Relaxed, spend).map_err(|_| {
            Error::new(Code::Overloaded, "this node holds as much unfinished input as it may")
                .with_hint("Send it again shortly, or to another node.")
        })?;
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.spent_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_share_takes_nothing_and_a_dropped_one_gives_all_back() {
        let budget = Budget::new(100);
        let (mut first, mut second) = (budget.empty_share(), budget.empty_share());
        first.grow(60).unwrap();
        assert_eq!(second.grow(41).unwrap_err().code, Code::Overloaded);
        second.grow(40).unwrap();
        drop(first);
        assert_eq!(budget.spent_bytes(), 40);
    }
}
