//! Limits the rate of each token's requests and rows at a gateway.
//!
//! Each rate is a leaky bucket that holds one second's worth. Work is let in while the bucket has any room, and may
//! overfill it, so a batch of any size gets through, and the next waits for as long as that one was worth.

use std::time::Duration;

use deltaflow_catalog::{AccessToken, Limits};
use deltaflow_model::{Code, Error, Result};
use tokio::time::Instant;

use super::Principal;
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
    fn a_large_batch_gets_through_and_is_paid_for_afterwards() {
        let start = Instant::now();
        let mut bucket = LeakyBucket::default();
        assert_eq!(bucket.add(511, 128, start), Ok(()));
        assert_eq!(bucket.add(1, 128, start + Duration::from_secs(1)), Err(Duration::from_secs(2)));
        assert_eq!(bucket.add(1, 128, start + Duration::from_secs(3)), Ok(()));
    }
}
