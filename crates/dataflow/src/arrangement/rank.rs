//! Turns a key into one number, its *rank*, by which rows are sorted and found.
//!
//! Keys that are created close in time are often close in value, such as serial numbers and timestamps. Ranks keep such
//! keys close. The keys in use then lie in a few pages, old runs are skipped by their range alone, and merges reuse
//! most pages unread. Keys that have no such order lose nothing. See `journal/keys-in-order.md`.

use deltaflow_model::{Chunk, Layout};

/// The rank of a key. It depends only on the key's values, so the two sides of a join agree on it. Different keys may
/// have the same rank.
pub(crate) type KeyRank = i64;

/// The width of a rank that is not simply the key. Each bit beyond those needed to tell keys apart costs a bit per key
/// in every index.
const MIXED_BITS: u32 = 42;
/// Each word of a key is shifted left by this much, which leaves room for keys that differ in other columns.
const STEP_BITS: u32 = 10;
/// How many bits of the key's hash are added to the rank, if the key has only words.
const SPREAD_BITS: u32 = 24;
/// How many bits of the hash are added if the key has text, which only the hash tells apart. A new key that has an old
/// key's rank costs a read from disk. With 60 million keys in a worker, this width makes that one key in 1,100.
const SPREAD_BITS_WITH_TEXT: u32 = 36;

/// Computes the rank of each row's `key`. A key of one word is its own rank. Any other key's rank is the sum of its
/// shifted words and the high bits of its hash. The low bits are avoided because they route rows to workers.
pub(super) fn ranks(rows: &Chunk, key: &[usize]) -> Vec<KeyRank> {
    let words = key.iter().map(|&column| rows.column(column)).filter(|column| column.layout() == Layout::Word);
    let spread_bits = match (key, words.clone().count()) {
        ([], _) => return vec![0; rows.len()],
        (&[only], 1) => return rows.column(only).words().to_vec(),
        (_, words) if words == key.len() => SPREAD_BITS,
        _ => SPREAD_BITS_WITH_TEXT,
    };
    let mut ranks = rows.hashes(key.iter().copied());
    ranks.iter_mut().for_each(|hash| *hash >>= 64 - spread_bits);
    for column in words {
        for (rank, &word) in ranks.iter_mut().zip(column.words()) {
            *rank = rank.wrapping_add((word as u64) << STEP_BITS);
        }
    }
    ranks.into_iter().map(|rank| (rank % (1 << MIXED_BITS)) as KeyRank).collect()
}
