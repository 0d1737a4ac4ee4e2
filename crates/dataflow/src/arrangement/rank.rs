//! Turns a key into one number, by which rows are sorted and found.
//!
//! Keys that are made close in time are often close in value: serial numbers, timestamps. Ranks keep such keys close,
//! so that what is in use lies in a few pages, old runs are passed over by their range alone, and merges take most
//! pages over unread. Keys that have no such order lose nothing. See `journal/keys-in-order.md`.

use deltaflow_model::{Chunk, Layout};

/// Depends on a key's values alone, so the two sides of a join agree on it.
pub(crate) type KeyRank = i64;

/// Each bit of a rank that is not needed to tell keys apart is a bit in every index.
const MIXED_BITS: u32 = 42;
/// The room that a step of one in a word makes for keys that differ in other columns.
const STEP_BITS: u32 = 10;
/// How much of the hash is added. Text has only that to tell it apart.
const SPREAD_BITS: u32 = 24;
const SPREAD_BITS_WITH_TEXT: u32 = 32;

/// A key of one word is its own rank. Any other has the sum of its words, spread by the high bits of its hash. (Rows
/// are routed to workers by the low ones.)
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
