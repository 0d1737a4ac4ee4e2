//! Finds the ids of a group's keys.
//!
//! A probe is a chain of cache misses: the bucket, the slot, and perhaps a long string. Each is asked for some keys before it
//! is needed, so the processor works on those keys meanwhile.
//!
//! ```text
//! key i + 32    asks for its bucket
//! key i + 20    takes an id from its bucket, and asks for the slot
//! key i +  8    asks for the long strings of the slot's key
//! key i         compares the key
//! ```

use deltaflow_model::Chunk;

use super::group::GroupKeys;
use super::ids::{KeyId, NO_ID};
use super::index::{KeyAddresses, KeySearch, SearchStep};

/// How many keys ahead of the one that is compared each link of a probe is asked for.
const BUCKET_AHEAD: usize = 32;
const SLOT_AHEAD: usize = 20;
const TEXT_AHEAD: usize = 8;

impl GroupKeys {
    /// The id of each of `keys`, which have just the key's columns, or [`NO_ID`].
    pub(super) fn search(&self, keys: &Chunk) -> Vec<KeyId> {
        let len = keys.len();
        let addresses = KeyAddresses::of(keys);
        let matcher = self.codec.matcher(keys);
        let has_long_keys = self.codec.may_own_text();
        let mut ids = Vec::with_capacity(len);
        let segments = self.index.segments_of(&addresses.ranks);
        let mut searches = [KeySearch::default(); BUCKET_AHEAD];
        let mut steps = [SearchStep::Absent; BUCKET_AHEAD];
        for newest in 0..len + BUCKET_AHEAD {
            let key_at = |ahead: usize| Some(newest.wrapping_sub(BUCKET_AHEAD - ahead)).filter(|&key| key < len);
            if let Some(key) = key_at(0) {
                let mut step = steps[key % BUCKET_AHEAD];
                ids.push(loop {
                    match step {
                        SearchStep::Candidate(id) if matcher.matches(key, self.slots.get(id)) => break id,
                        SearchStep::Candidate(_) | SearchStep::Pending => {}
                        SearchStep::Absent => break NO_ID,
                    }
                    step = searches[key % BUCKET_AHEAD].step();
                });
            }
            if let Some(key) = key_at(TEXT_AHEAD) {
                match steps[key % BUCKET_AHEAD] {
                    SearchStep::Candidate(id) if has_long_keys => matcher.prefetch(self.slots.get(id)),
                    SearchStep::Pending => steps[key % BUCKET_AHEAD] = self.fetch(searches[key % BUCKET_AHEAD].step()),
                    _ => {}
                }
            }
            if let Some(key) = key_at(SLOT_AHEAD) {
                steps[key % BUCKET_AHEAD] = self.fetch(searches[key % BUCKET_AHEAD].step());
            }
            if let Some(key) = key_at(BUCKET_AHEAD) {
                searches[key % BUCKET_AHEAD] = segments[key].search(addresses.hashes[key]);
                searches[key % BUCKET_AHEAD].prefetch();
            }
        }
        ids
    }

    /// Prefetches the slot that a `step` has come to, if any.
    #[inline(always)]
    fn fetch(&self, step: SearchStep) -> SearchStep {
        if let SearchStep::Candidate(id) = step {
            self.slots.prefetch(id);
        }
        step
    }
}
