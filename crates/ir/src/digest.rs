//! The hashes that identify nodes and relations.
//!
//! Invariant: whatever is taken to be equal because its hash is equal has been hashed by [`digest`]. A client chooses
//! most of what is hashed, so with a weaker hash it could make a constant of its own pass for another's table.

use sha2::{Digest, Sha256};

/// The first 128 bits of the SHA-256 of `content`.
pub fn digest(content: &[u8]) -> u128 {
    u128::from_be_bytes(*Sha256::digest(content).first_chunk().expect("SHA-256 gives 32 bytes"))
}
