//! Random choices that follow from a seed, so that any failure can be replayed.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};

/// Takes `&self`, so that one roll can be an argument of another.
pub struct Dice(RefCell<fastrand::Rng>);

impl Dice {
    /// Creates a generator whose choices are determined by `seed`.
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed).into())
    }

    /// A seed for other dice, which follows from the rolls so far and changes none to come.
    pub fn seed(&self) -> u64 {
        self.0.borrow().get_seed()
    }

    /// One of `0..sides`.
    pub fn roll(&self, sides: usize) -> usize {
        self.0.borrow_mut().u64(..sides as u64) as usize
    }

    /// Returns a random number in `range`.
    pub fn within(&self, range: RangeInclusive<i64>) -> i64 {
        self.0.borrow_mut().i64(range)
    }

    /// True this many times in a hundred.
    pub fn percent(&self, chance: usize) -> bool {
        self.roll(100) < chance
    }

    /// Returns a random one of `choices`, which must not be empty.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.roll(choices.len())].clone()
    }

    /// A random one of `choices`, if there are any.
    pub fn among<T>(&self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        self.shuffled(choices).pop()
    }

    /// Returns `items` in a random order.
    pub fn shuffled<T>(&self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        self.0.borrow_mut().shuffle(&mut items);
        items
    }

    /// So many of what `make` makes.
    pub fn several<T>(&self, count: RangeInclusive<i64>, make: impl FnMut() -> T) -> Vec<T> {
        std::iter::repeat_with(make).take(self.within(count) as usize).collect()
    }
}

/// The seeds that `DELTAFLOW_SEEDS` names, as `7` or `100..2000`, or else the `usual` ones.
pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(wanted) = std::env::var("DELTAFLOW_SEEDS") else { return usual };
    let number = |text: &str| text.parse::<u64>().expect("DELTAFLOW_SEEDS is like 7 or 100..2000");
    wanted.split_once("..").map_or_else(|| number(&wanted)..number(&wanted) + 1, |(from, to)| number(from)..number(to))
}
