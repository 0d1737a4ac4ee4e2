//! Limits the rate of each token's requests and rows at a gateway.
//!
//! Each rate is a leaky bucket that holds one second's worth. Work is let in while the bucket has any room, and may
//! overfill it, so a batch of any size gets through, and the next waits for as long as that one was worth.

use std::collections::HashMap;
use std::time::Duration;

use deltaflow_catalog::{AccessToken, Limits};
use deltaflow_model::{Code, Error, Result};
use tokio::time::Instant;

use super::{Principal, SignedToken};
use crate::Gateway;

/// The longest sleep before a bucket is looked at again, so that a change to the role takes effect soon.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// What a rate counts.
#[derive(Clone, Copy)]
pub(crate) enum RateUnit {
    /// HTTP requests and SQL statements.
    Requests,
    /// Rows that are written.
    Rows,
}

/// How much of one rate a token has lately used.
#[derive(Default)]
pub(super) struct LeakyBucket {
    level: f64,
    leaked_at: Option<Instant>,
}

/// The requests that the pages of one signer have lately made, by the digests of their signed tokens.
#[derive(Default)]
pub(super) struct PageRates(HashMap<[u8; 32], LeakyBucket>);

impl PageRates {
    /// Counts a request unless the page has used its part of the signer's rate, which is half, and says whether it did.
    fn admit(&mut self, page: [u8; 32], signers_per_second: u64, now: Instant) -> bool {
        // A bucket of requests is empty a second after its last use.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, bucket| bucket.leaked_at.is_some_and(|then| now - then < Duration::from_secs(1)));
        }
        self.0.entry(page).or_default().add(1, signers_per_second.div_ceil(2), now).is_ok()
    }
}

impl LeakyBucket {
    /// Adds `amount` if there is room, and otherwise returns how long it is until there will be.
    fn add(&mut self, amount: usize, per_second: u64, now: Instant) -> Result<(), Duration> {
        let rate = per_second as f64;
        let elapsed = self.leaked_at.replace(now).map_or(Duration::ZERO, |then| now - then);
        self.level = (self.level - rate * elapsed.as_secs_f64()).max(0.0);
        let excess = self.level + 1.0 - rate;
        if excess > 0.0 {
            return Err(Duration::from_secs_f64(excess / rate));
        }
        self.level += amount as f64;
        Ok(())
    }
}

impl RateUnit {
    fn limit(self, limits: Limits) -> Option<u64> {
        match self {
            Self::Requests => limits.requests_per_second,
            Self::Rows => limits.rows_per_second,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Requests => "requests",
            Self::Rows => "rows",
        }
    }
}

impl Gateway {
    /// Counts `amount` against the caller's rate, or fails if the caller is ahead of that rate.
    pub(crate) fn check_rate(&self, caller: &Principal, unit: RateUnit, amount: usize) -> Result<()> {
        let Some((token, limit)) = self.rate_of(caller, unit) else { return Ok(()) };
        self.add_to_bucket(token, unit, amount, limit).map_err(|_| {
            let message =
                format!("token \"{}\" has passed its role's limit of {limit} {} a second", token.name, unit.name());
            Error::new(Code::Overloaded, message).with_hint("Wait and send it again, or have the RATE LIMIT raised.")
        })
    }

    /// Counts a request with a signed token against the rate of its signer, of which one page may not use all.
    pub(crate) fn check_page_rate(&self, signed: &SignedToken) -> Result<()> {
        let signer = signed.principal();
        if let Some((token, limit)) = self.rate_of(&signer, RateUnit::Requests)
            && !self.authenticator.accounts.of(token).page_rates.lock().admit(signed.digest, limit, Instant::now())
        {
            return Err(Error::new(
                Code::Overloaded,
                "a signed token may use only half of its signer's rate of requests",
            ));
        }
        self.check_rate(&signer, RateUnit::Requests, 1)
    }

    /// Waits until the caller is within its rate, and counts `amount` against it. SQL is slowed in this way, since its
    /// clients do not expect to send a statement again.
    pub(crate) async fn pace(&self, caller: &Principal, unit: RateUnit, amount: usize) {
        while let Some((token, limit)) = self.rate_of(caller, unit)
            && let Err(pause) = self.add_to_bucket(token, unit, amount, limit)
        {
            tokio::time::sleep(pause.min(MAX_PAUSE)).await;
        }
    }

    fn rate_of<'a>(&self, caller: &'a Principal, unit: RateUnit) -> Option<(&'a AccessToken, u64)> {
        Some((caller.limited()?, unit.limit(self.limits(caller)?)?))
    }

    fn add_to_bucket(&self, token: &AccessToken, unit: RateUnit, amount: usize, limit: u64) -> Result<(), Duration> {
        self.authenticator.accounts.of(token).rates.lock()[unit as usize].add(amount, limit, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_page_leaves_half_of_its_signers_rate() {
        let start = Instant::now();
        let mut pages = PageRates::default();
        let mut admitted = |page, now| (0..100).filter(|_| pages.admit([page; 32], 20, now)).count();
        assert!((0..50).all(|page| admitted(page, start) == 10));
        assert_eq!(admitted(0, start), 0);
        assert_eq!(admitted(0, start + Duration::from_millis(500)), 5);
    }

    #[test]
    fn a_large_batch_gets_through_and_is_paid_for_afterwards() {
        let start = Instant::now();
        let mut bucket = LeakyBucket::default();
        assert_eq!(bucket.add(511, 128, start), Ok(()));
        assert_eq!(bucket.add(1, 128, start + Duration::from_secs(1)), Err(Duration::from_secs(2)));
        assert_eq!(bucket.add(1, 128, start + Duration::from_secs(3)), Ok(()));
    }
}
