//! The parameters of the operators that read rows in the order of a value: percentiles and band joins.

use serde::{Deserialize, Serialize};

/// Picks one of a group's values by its position in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Percentile {
    /// The bits of the fraction, which is a float from 0 to 1.
    fraction_bits: u64,
    /// Whether the fraction counts from the greatest value.
    pub descending: bool,
    /// How the fraction becomes a position.
    pub rounding: PercentileRounding,
}

/// How a fraction of a group's values becomes the position of one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PercentileRounding {
    /// The first value that completes the fraction, as in `percentile_disc`.
    Discrete,
    /// The earlier of the two values between which `percentile_cont` interpolates.
    Earlier,
    /// The later of those two values.
    Later,
}

/// The condition of a band join: a point lies between the bounds of an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Band {
    /// How a point is compared with the lower bound.
    pub lower: BandEdge,
    /// How a point is compared with the upper bound.
    pub upper: BandEdge,
}

/// One end of a [`Band`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BandEdge {
    /// The intervals have no bound at this end, and hold null in its place.
    Unbounded,
    /// A point that equals the bound is inside.
    Inclusive,
    /// A point that equals the bound is outside.
    Exclusive,
}

impl Percentile {
    /// Creates a percentile. The `fraction` must be from 0 to 1.
    pub fn new(fraction: f64, descending: bool, rounding: PercentileRounding) -> Self {
        assert!((0.0..=1.0).contains(&fraction), "the binder checks a percentile's fraction");
        Self { fraction_bits: fraction.to_bits(), descending, rounding }
    }

    /// The share of the values that come before the one that is picked.
    pub fn fraction(self) -> f64 {
        f64::from_bits(self.fraction_bits)
    }

    /// The position of the picked value among `count` values in ascending order, from 0. There must be at least one.
    ///
    /// Of 10 values, the fraction 0.5 picks position 4 as `Discrete` or `Earlier`, and position 5 as `Later`.
    pub fn position(self, count: i64) -> i64 {
        let last = count - 1;
        let position = match self.rounding {
            PercentileRounding::Discrete => (self.fraction() * count as f64).ceil() as i64 - 1,
            PercentileRounding::Earlier => (self.fraction() * last as f64).floor() as i64,
            PercentileRounding::Later => (self.fraction() * last as f64).ceil() as i64,
        };
        let position = position.clamp(0, last);
        if self.descending { last - position } else { position }
    }
}

impl Band {
    /// How many columns follow an interval's key and are not output: its length class, and its two bounds.
    pub const INTERVAL_COLUMNS: usize = 3;

    /// The length class of intervals whose lengths are not known. Any other class `c` has lengths below 2^`c`.
    pub const ANY_LENGTH: i64 = 64;

    /// The columns of the intervals that a band join outputs, if they have `width` columns of which `keys` are the key.
    pub fn output_columns(keys: usize, width: usize) -> impl Iterator<Item = usize> + Clone {
        (0..keys).chain(keys + Self::INTERVAL_COLUMNS..width)
    }
}
