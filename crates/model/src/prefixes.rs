//! Sorts the 64-bit numbers that stand for rows. Each has some leading bits of its row's sort key, and then the row's position.

/// Input that consists of up to about this many sorted stretches is sorted by merging them. Other input is sorted
/// afresh.
const MAX_STRETCHES: usize = 16;
/// From this many rows on, they are sorted by digits, unless they are in no more stretches than the next limit allows.
const MIN_ROWS_FOR_DIGITS: usize = 128;
const MAX_LONG_STRETCHES: usize = 4;
/// The counts of a digit of this many bits, and the ends of its buckets, still fit in the nearest caches.
const MAX_DIGIT_BITS: u32 = 11;

/// Sorts `numbers`. Those that agree in their leading `key_bits` must be in order already. `expects_ties` says that the first of
/// those bits often repeat.
pub fn sort_prefixes(numbers: &mut Vec<u64>, key_bits: u32, expects_ties: bool) {
    let stretches = 1 + numbers.windows(2).filter(|pair| pair[0] > pair[1]).take(MAX_STRETCHES).count();
    if stretches > MAX_LONG_STRETCHES && numbers.len() >= MIN_ROWS_FOR_DIGITS {
        // Two digits tell nearly all rows apart if their ranks are distinct, and a third is for the rows of one rank.
        let digit_bits = numbers.len().ilog2().min(MAX_DIGIT_BITS);
        let leading_bits = key_bits.min(if expects_ties { 3 } else { 2 } * digit_bits);
        sort_by_digits(numbers, leading_bits, digit_bits);
        if leading_bits < key_bits {
            sort_ties(numbers, leading_bits);
        }
    } else if stretches > MAX_STRETCHES {
        numbers.sort_unstable();
    } else if stretches > 1 {
        numbers.sort();
    }
}

/// Sorts `numbers` by their leading `bits`, and keeps the order of those that tie. It takes one pass for each digit, from the
/// last digit to the first, and none has a branch that depends on the numbers.
fn sort_by_digits(numbers: &mut Vec<u64>, bits: u32, max_digit_bits: u32) {
    let digits = bits.div_ceil(max_digit_bits);
    let mut sorted = vec![0; numbers.len()];
    let mut next = [0_u32; 1 << MAX_DIGIT_BITS];
    for digit in (0..digits).rev() {
        let [first_bit, end_bit] = [digit, digit + 1].map(|digit| digit * bits / digits);
        let values = 1 << (end_bit - first_bit);
        let mask = (values - 1) % next.len();
        let value = |number: u64| (number >> (u64::BITS - end_bit)) as usize & mask;
        next[..values].fill(0);
        numbers.iter().for_each(|&number| next[value(number)] += 1);
        next[..values].iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
        for &number in &*numbers {
            let next = &mut next[value(number)];
            sorted[*next as usize] = number;
            *next += 1;
        }
        std::mem::swap(numbers, &mut sorted);
    }
}

/// Finishes sorting `numbers` that are in the order of their leading `bits`.
fn sort_ties(numbers: &mut [u64], bits: u32) {
    let mut end = 0;
    while let Some(at) = numbers[end..].windows(2).position(|pair| pair[0] > pair[1]).map(|at| end + at) {
        let number = numbers[at];
        let ties = |other: &&u64| (*other ^ number).leading_zeros() >= bits;
        let start = at - numbers[..at].iter().rev().take_while(ties).count();
        end = at + numbers[at..].iter().take_while(ties).count();
        numbers[start..end].sort_unstable();
    }
}
