//! Turns a key into one number, its *rank*, by which rows are sorted and found.
//!
//! Keys that are created close in time are often close in value, such as serial numbers and timestamps. Ranks keep such
//! keys close. The keys in use then lie in a few pages, old runs are skipped by their range alone, and merges reuse
//! most pages unread. Keys that have no such order lose nothing. See `journal/keys-in-order.md`.

use deltaflow_model::{Chunk, Layout};

/// The rank of a key. It depends only on the key's values, so the two sides of a join agree on it. Different keys may
/// have the same rank.
pub type KeyRank = i64;

/// How the rank of a key of several columns is made. Each bit beyond those needed to tell keys apart costs a bit per key
/// in every index.
struct RankLayout {
    /// Each word of the key is shifted left by this much, which leaves room for keys that differ in other columns.
    step_bits: u32,
    /// How many bits of the key's hash are added. A new key that has an old key's rank costs a read from disk.
    spread_bits: u32,
}

/// The layout for a key that has only words. Its hash moves a key past no more than 2^14 neighbouring serial numbers.
/// Pairs of small integers have little but the hash to tell them apart, and among 10 million of them one in 500 shares a
/// rank. With 24 bits it was one in three, and the reads from disk made an operator several times slower.
const ONLY_WORDS: RankLayout = RankLayout { step_bits: 18, spread_bits: 32 };
/// The layout for a key that has text, which only the hash tells apart. With 60 million keys in a worker, one in 1,100
/// shares a rank.
const WITH_TEXT: RankLayout = RankLayout { step_bits: 10, spread_bits: 36 };
/// A rank keeps this many of the low bits of the sum of its words.
const WORD_BITS: u32 = 32;

/// Computes the rank of each row's `key`. A key of one word is its own rank. Any other key's rank is the sum of its
/// shifted words and the high bits of its hash.
pub(crate) fn ranks(rows: &Chunk, key: &[usize]) -> Vec<KeyRank> {
    let words = key.iter().map(|&column| rows.column(column)).filter(|column| column.layout() == Layout::Word);
    let RankLayout { step_bits, spread_bits } = match (key, words.clone().count()) {
        ([], _) => return vec![0; rows.len()],
        (&[only], 1) => return rows.column(only).words().to_vec(),
        (_, words) if words == key.len() => ONLY_WORDS,
        _ => WITH_TEXT,
    };
    let mut ranks = rows.hashes(key.iter().copied());
    ranks.iter_mut().for_each(|hash| *hash >>= 64 - spread_bits);
    for column in words {
        for (rank, &word) in ranks.iter_mut().zip(column.words()) {
            *rank = rank.wrapping_add((word as u64) << step_bits);
        }
    }
    ranks.into_iter().map(|rank| (rank % (1 << (WORD_BITS + step_bits))) as KeyRank).collect()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn ranks_of_pairs(pairs: impl Iterator<Item = (i64, i64)>) -> Vec<KeyRank> {
        let (firsts, seconds): (Vec<_>, Vec<_>) = pairs.unzip();
        let diffs = vec![1; firsts.len()];
        ranks(&Chunk::new(vec![firsts.into(), seconds.into()], diffs), &[0, 1])
    }

    #[test]
    fn pairs_of_small_integers_seldom_share_a_rank() {
        let ranks = ranks_of_pairs((0..200).cartesian_product(0..5000));
        let shared = ranks.len() - ranks.iter().sorted_unstable().dedup().count();
        assert!(shared < 300, "{shared} of a million keys have an earlier key's rank, and about 110 are expected");
    }

    #[test]
    fn keys_with_distant_serial_numbers_keep_their_order() {
        assert!(ranks_of_pairs((0..10_000).map(|step| (step % 100, step * 20_000))).is_sorted());
    }
}
