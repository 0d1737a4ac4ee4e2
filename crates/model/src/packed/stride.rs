//! Finds a common divisor of the distances between some words, and divides by it.

/// A divisor. Its exact multiples are divided by multiplying with its inverse, which is many times faster than
/// division.
#[derive(Clone, Copy)]
pub(super) struct Stride {
    pub(super) size: u64,
    /// The multiplicative inverse, modulo 2^64, of the odd part of `size`.
    inverse: u64,
}

impl Stride {
    const ONE: Self = Self { size: 1, inverse: 1 };

    /// The greatest common divisor of the distances of `words` from `base`, or 1 if that would save too little.
    ///
    /// The first guess is the whole span, and each distance that is not a multiple reduces it. For the distances 0,
    /// 7200, 3600 and 10800, the guess 10800 fails at 7200, and their divisor 3600 fits the rest. Most columns rule out
    /// any stride within a word or two.
    pub(super) fn common(words: &[i64], base: i64, greatest: i64) -> Self {
        const MIN_STRIDE: u64 = 256;
        const MIN_WORDS: usize = 32;
        let span = greatest.abs_diff(base);
        let mut size = span;
        let mut distances = words.iter().map(|word| word.abs_diff(base));
        while size >= MIN_STRIDE && words.len() >= MIN_WORDS {
            let stride = Self::new(size);
            let limit = span / size;
            match distances.find(|&distance| stride.count(distance) > limit) {
                Some(misfit) => size = gcd(size, misfit),
                None => return stride,
            }
        }
        Self::ONE
    }

    fn new(size: u64) -> Self {
        // Each round of Newton's method doubles the number of bits that are right.
        let odd = size >> size.trailing_zeros();
        let inverse = (0..5).fold(odd, |guess, _| guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess))));
        Self { size, inverse }
    }

    /// Divides `distance` by the stride. If it is not a multiple, the result is greater than that of any multiple.
    #[inline]
    pub(super) fn count(self, distance: u64) -> u64 {
        distance.wrapping_mul(self.inverse).rotate_right(self.size.trailing_zeros())
    }
}

fn gcd(mut left: u64, mut right: u64) -> u64 {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}
