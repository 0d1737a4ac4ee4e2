//! Chooses the gateway for each request, either round-robin or always the same one, and avoids those that just failed.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use crate::hedging::HedgeBudget;
use crate::now_ms;

/// How long a gateway is avoided after a request to it has failed.
const AVOID_MS: u64 = 1000;
/// How long a pinned client stays away from its own gateway after that was silent. It has earned a hedge by then.
const DETOUR_MS: u64 = 30_000;

#[derive(Clone, Copy)]
enum GatewayChoice {
    /// Sends each request to the next gateway.
    RoundRobin,
    /// Keeps to one gateway, and so to one connection, for as long as that gateway works.
    Pinned,
}

/// The gateways that a client knows, and which of them have failed recently.
pub(super) struct Gateways {
    all: Vec<GatewayAddress>,
    turn: AtomicUsize,
    choice: GatewayChoice,
    /// Until this time, a pinned client prefers the gateway after its own.
    detour_until_ms: AtomicU64,
}

struct GatewayAddress {
    address: String,
    avoided_until_ms: AtomicU64,
}

impl Gateways {
    pub(super) fn new(addresses: Vec<String>) -> Self {
        assert!(!addresses.is_empty(), "a client needs a gateway");
        let all = addresses.into_iter().map(|address| GatewayAddress { address, avoided_until_ms: 0.into() }).collect();
        Self { all, turn: 0.into(), choice: GatewayChoice::RoundRobin, detour_until_ms: 0.into() }
    }

    /// Returns the same gateways for a new client, which is pinned to the next gateway in the rotation.
    pub(super) fn pinned(&self) -> Self {
        Self {
            turn: self.turn.fetch_add(1, Relaxed).into(),
            choice: GatewayChoice::Pinned,
            ..Self::new(self.addresses())
        }
    }

    pub(super) fn addresses(&self) -> Vec<String> {
        self.all.iter().map(|gateway| gateway.address.clone()).collect()
    }

    /// Returns the address for the next request. If every gateway has failed recently, picks the one that failed first.
    pub(super) fn pick(&self) -> &str {
        let now_ms = now_ms();
        let turn = match self.choice {
            GatewayChoice::RoundRobin => self.turn.fetch_add(1, Relaxed),
            GatewayChoice::Pinned => self.turn.load(Relaxed) + usize::from(now_ms < self.detour_until_ms.load(Relaxed)),
        };
        let in_turn = (0..self.all.len()).map(|step| &self.all[(turn + step) % self.all.len()]);
        let best = in_turn.min_by_key(|gateway| gateway.avoided_until_ms.load(Relaxed).max(now_ms));
        &best.expect("there is at least one gateway").address
    }

    /// Records that a request to `address` has failed, so that the next requests go elsewhere.
    pub(super) fn avoid(&self, address: &str) {
        for gateway in self.all.iter().filter(|gateway| gateway.address == address) {
            gateway.avoided_until_ms.store(now_ms() + AVOID_MS, Relaxed);
        }
    }

    /// Records that `address` has been silent. Trying it again would cost another wait, so a pinned client stays away.
    pub(super) fn leave(&self, address: &str) {
        self.avoid(address);
        let is_own = self.all[self.turn.load(Relaxed) % self.all.len()].address == address;
        self.detour_until_ms.store(if is_own { now_ms() + DETOUR_MS } else { 0 }, Relaxed);
    }

    /// Returns how long to wait before hedging, if `budget` allows that and it would come before the timeout.
    pub(super) fn hedge_after(&self, budget: &HedgeBudget) -> Option<Duration> {
        budget.hedge_after().filter(|&hedge_after| self.all.len() > 1 && hedge_after < self.timeout())
    }

    /// Returns how long to wait for a gateway that does not answer.
    ///
    /// With only one gateway, a retry would just add to its work. Pinned clients come in thousands, and would overload
    /// the other gateways if they all reconnected after each short stall.
    pub(super) fn timeout(&self) -> Duration {
        match self.choice {
            _ if self.all.len() == 1 => Duration::from_secs(30),
            GatewayChoice::RoundRobin => Duration::from_millis(400),
            GatewayChoice::Pinned => Duration::from_secs(5),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_pinned_client_hedges_early_if_it_has_another_gateway_and_then_stays_there() {
        let mut budget = HedgeBudget::default();
        let began = Instant::now();
        budget.note_answer(began, began + Duration::from_millis(150));
        assert_eq!(Gateways::new(vec!["a".into()]).pinned().hedge_after(&budget), None);
        let gateways = Gateways::new(vec!["a".into(), "b".into()]).pinned();
        assert_eq!(gateways.hedge_after(&budget), Some(Duration::from_millis(300)));
        for (silent, other) in [("a", "b"), ("b", "a")] {
            gateways.leave(silent);
            gateways.all.iter().for_each(|gateway| gateway.avoided_until_ms.store(0, Relaxed));
            assert_eq!(gateways.pick(), other);
        }
    }
}
