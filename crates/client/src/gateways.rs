//! Chooses the gateway for each request: all in turn or always the same, passing over those that failed a moment ago.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use crate::now_ms;

const SHUN_MS: u64 = 1000;

#[derive(Clone, Copy)]
enum Habit {
    Roams,
    /// Keeps to one gateway, and so to one connection.
    Stays,
}

pub(super) struct Gateways {
    all: Vec<Gateway>,
    turn: AtomicUsize,
    habit: Habit,
}

struct Gateway {
    address: String,
    shunned_until_ms: AtomicU64,
}

impl Gateways {
    pub(super) fn new(addresses: Vec<String>) -> Self {
        assert!(!addresses.is_empty(), "a client needs a gateway");
        let all = addresses.into_iter().map(|address| Gateway { address, shunned_until_ms: 0.into() }).collect();
        Self { all, turn: 0.into(), habit: Habit::Roams }
    }

    /// The same gateways, for a client that stays with the one whose turn it is now.
    pub(super) fn settle(&self) -> Self {
        Self { turn: self.turn.fetch_add(1, Relaxed).into(), habit: Habit::Stays, ..Self::new(self.addresses()) }
    }

    pub(super) fn addresses(&self) -> Vec<String> {
        self.all.iter().map(|gateway| gateway.address.clone()).collect()
    }

    /// If all are shunned, picks the one that failed longest ago.
    pub(super) fn pick(&self) -> &str {
        let turn = match self.habit {
            Habit::Roams => self.turn.fetch_add(1, Relaxed),
            Habit::Stays => self.turn.load(Relaxed),
        };
        let now_ms = now_ms();
        let in_turn = (0..self.all.len()).map(|step| &self.all[(turn + step) % self.all.len()]);
        let best = in_turn.min_by_key(|gateway| gateway.shunned_until_ms.load(Relaxed).max(now_ms));
        &best.expect("there is at least one gateway").address
    }

    pub(super) fn shun(&self, address: &str) {
        for gateway in self.all.iter().filter(|gateway| gateway.address == address) {
            gateway.shunned_until_ms.store(now_ms() + SHUN_MS, Relaxed);
        }
    }

    /// How long to bear with a silent gateway. With nowhere else to go, leaving would only add to its work; and
    /// clients that stay come in thousands, who would swamp the others if they all reconnected at each hiccup.
    pub(super) fn patience(&self) -> Duration {
        match self.habit {
            _ if self.all.len() == 1 => Duration::from_secs(30),
            Habit::Roams => Duration::from_millis(400),
            Habit::Stays => Duration::from_secs(5),
        }
    }
}
