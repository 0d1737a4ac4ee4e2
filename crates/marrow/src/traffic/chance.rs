//! Seeded randomness that is the same on every machine and in every version.
//!
//! A batch is generated twice, perhaps by different builds: once to be sent, and once to check the answers. Libraries
//! may change their random sequences between versions, so the generator is written here.

use std::ops::Range;

/// A sequence of random numbers (SplitMix64), determined by the numbers that it was made from.
pub(super) struct Dice(u64);

impl Dice {
    const STEP: u64 = 0x9E37_79B9_7F4A_7C15;

    pub(super) fn new(seeds: &[u64]) -> Self {
        Self(seeds.iter().fold(0, |state, seed| Self(state ^ seed).roll()))
    }

    pub(super) fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(Self::STEP);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        mixed ^ (mixed >> 31)
    }

    /// Returns a number that is at least 0 and less than `end`.
    pub(super) fn below(&mut self, end: i64) -> i64 {
        ((u128::from(self.roll()) * end as u128) >> 64) as i64
    }

    pub(super) fn one_of(&mut self, numbers: &Range<u64>) -> u64 {
        numbers.start + self.below((numbers.end - numbers.start) as i64) as u64
    }

    /// Returns this sequence as it will be after so many more `rolls`.
    pub(super) fn after(&self, rolls: u64) -> Self {
        Self(self.0.wrapping_add(rolls.wrapping_mul(Self::STEP)))
    }

    /// Returns another sequence, which is determined by how far this one has got and does not advance it.
    pub(super) fn branch(&self) -> Self {
        Self::new(&[!self.0])
    }

    /// Returns a number that is at least 0 and less than 1.
    pub(super) fn fraction(&mut self) -> f64 {
        (self.roll() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns a number between 0 and 1 that is skewed towards 0.
    pub(super) fn small_fraction(&mut self) -> f64 {
        let fraction = self.fraction();
        let square = fraction * fraction;
        square * square
    }
}

/// A table in which each value appears in proportion to its probability, so that a skewed draw is one lookup.
pub(super) struct Lottery<T> {
    tickets: Vec<T>,
}

impl<T: Copy> Lottery<T> {
    /// The size of the table, which is large enough for the rarest route to appear several times.
    const TICKETS: usize = 1 << 20;

    /// The shares must sum to one.
    pub(super) fn new(shares: impl IntoIterator<Item = (T, f64)>) -> Self {
        let mut tickets = Vec::with_capacity(Self::TICKETS);
        let mut dealt = 0.0;
        for (prize, share) in shares {
            dealt += share;
            tickets.resize((dealt * Self::TICKETS as f64).round() as usize, prize);
        }
        assert_eq!(tickets.len(), Self::TICKETS, "the shares sum to {dealt}");
        Self { tickets }
    }

    pub(super) fn draw(&self, dice: &mut Dice) -> T {
        self.tickets[dice.roll() as usize % Self::TICKETS]
    }
}

/// Divides `whole` into `count` shares by Zipf's law: the second is half the first, the third a third of it.
pub(super) fn zipf(count: usize, whole: f64) -> impl Iterator<Item = f64> {
    let weights = (1..=count).map(|rank| 1.0 / rank as f64);
    let total: f64 = weights.clone().sum();
    weights.map(move |weight| whole * weight / total)
}
