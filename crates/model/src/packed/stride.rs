//! Finds what the distances between some words are all multiples of, and divides by it.

/// Divides exactly by multiplying, which is many times as fast.
#[derive(Clone, Copy)]
pub(super) struct Stride {
    pub(super) size: u64,
    /// Of the odd part of `size`, modulo 2^64.
    inverse: u64,
}

impl Stride {
    const ONE: Self = Self { size: 1, inverse: 1 };

    /// Guesses the whole span, and narrows the guess at each word that doesn't fit. Most columns rule any stride out
    /// within a word or two.
    pub(super) fn common(words: &[i64], base: i64, greatest: i64) -> Self {
        const MIN_STRIDE: u64 = 256;
        const MIN_WORDS: usize = 32;
        let span = greatest.abs_diff(base);
        let (mut size, mut distances) = (span, words.iter().map(|word| word.abs_diff(base)));
        while size >= MIN_STRIDE && words.len() >= MIN_WORDS {
            let (stride, limit) = (Self::new(size), span / size);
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

    /// For a `distance` that is not a multiple, this is greater than for any that is.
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
