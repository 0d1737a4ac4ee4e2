//! Says which of an arrangement's older runs may hold a rank, in one probe however many runs there are.
//!
//! A large arrangement has some fifty runs, and a key is in one or two of them. Asking each run costs fifty cache
//! misses, and needs every page's index in memory. So older runs are *listed* in a directory, after which their indexes
//! may leave memory. The directory is a multimap from the hash of a rank to runs. It has no false negatives.
//!
//! The hash picks a *stripe*, which is the unit of rewriting. A stripe keeps 32 more bits of each hash, in sorted
//! order. Their leading bits are a *bucket*, and are implied by an entry's position, so only the *remainder* is stored:
//!
//! ```text
//! runs        0: tag of run A    1: tag of run B
//! bucket      0                  1          2    end
//! starts      0                  3          5    6
//! entries     1a,0  77,1  9f,0   5b,0 5b,1  e4,1       remainder, position in `runs`
//! ```
//!
//! An entry takes about three bytes. Of 60 million entries in 256 stripes, one absent rank in 18,000 matches any.
//!
//! Invariant: a run's entries stay for as long as anything refers to the run. A directory can therefore be shared by
//! snapshots of any age while it changes. See `journal/one-probe-for-all-runs.md`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use deltaflow_model::{PackedWords, prefetch};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::format::rank::KeyRank;
use crate::memory::{Charge, MemoryBudget};
use crate::run::index::LOOKUPS_AT_ONCE;

/// A bucket has on average between this many entries and twice as many, so that it lies in one or two cache lines.
const MIN_BUCKET_ENTRIES: usize = 4;
/// There is a stripe for each this much of the memory budget, so that rewriting one takes a small part of the budget.
const BUDGET_BYTES_PER_STRIPE: usize = 1 << 20;
/// With more stripes than this, finding one would be a cache miss of its own.
const MAX_STRIPES: usize = 256;

/// The directory of one arrangement on one worker.
#[derive(Debug)]
pub struct RunDirectory {
    stripes: RwLock<Vec<Stripe>>,
    /// How many of a hash's leading bits pick its stripe.
    stripe_bits: u32,
    /// This is held from when a stripe is read until its new content is in place.
    rewriting: Mutex<()>,
    /// The memory of the stripes.
    charge: Mutex<Charge>,
    entries: AtomicUsize,
    bytes: AtomicUsize,
}

/// A run's membership of a directory. Once it is dropped, the run's entries go when their stripes are next rewritten.
#[derive(Debug)]
pub struct Membership {
    /// The directory that has the run's ranks.
    pub directory: Arc<RunDirectory>,
    /// The random number by which a checkpoint refers to this member.
    pub id: u64,
}

/// Identifies a member of a directory, by the address of its [`Membership`]. Stripes hold weak references, which keep
/// that address from being used again.
pub(crate) type MemberTag = usize;

/// An entry that is not packed: 32 bits of a hash, and below them the position of a run in some list.
pub(crate) type LooseEntry = u64;

#[derive(Debug)]
struct Stripe {
    /// Neighbouring stripes share this list if it is the same, which keeps it in the CPU cache.
    runs: Arc<[Weak<Membership>]>,
    packed: PackedEntries,
    version: Arc<StripeVersion>,
}

/// Stands for one content of one stripe. A checkpoint tells by its address whether it has saved that content before.
#[derive(Debug)]
pub struct StripeVersion;

/// The entries of a stripe, which refer to runs by their positions in a list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PackedEntries {
    remainder_bits: u32,
    /// The position of each bucket's first entry, and then the number of entries.
    starts: PackedWords,
    /// Each entry's remainder, and above it the position of its run.
    entries: PackedWords,
    len: usize,
}

impl Membership {
    pub(crate) fn new(directory: &Arc<RunDirectory>) -> Arc<Self> {
        Arc::new(Self { directory: Arc::clone(directory), id: fastrand::u64(..) })
    }

    pub(crate) fn tag(self: &Arc<Self>) -> MemberTag {
        Arc::as_ptr(self).addr()
    }
}

impl RunDirectory {
    pub(crate) fn new(memory: &Arc<MemoryBudget>) -> Arc<Self> {
        Self::with_stripes(memory, (memory.budget_bytes() / BUDGET_BYTES_PER_STRIPE).clamp(2, MAX_STRIPES).ilog2())
    }

    /// Creates an empty directory of two to the power of `stripe_bits` stripes.
    pub(crate) fn with_stripes(memory: &Arc<MemoryBudget>, stripe_bits: u32) -> Arc<Self> {
        let empty = |_| Stripe { runs: Arc::default(), packed: PackedEntries::new(&[]), version: StripeVersion.into() };
        Arc::new(Self {
            stripes: RwLock::new((0..1 << stripe_bits).map(empty).collect()),
            stripe_bits,
            rewriting: Mutex::new(()),
            charge: Mutex::new(Charge::new(memory)),
            entries: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
        })
    }

    /// The number of stripes, which is a power of two.
    pub fn stripe_count(&self) -> usize {
        1 << self.stripe_bits
    }

    /// The present version of a `stripe`, with its list of runs and its entries.
    pub(crate) fn stripe(&self, stripe: usize) -> (Arc<StripeVersion>, Arc<[Weak<Membership>]>, PackedEntries) {
        let Stripe { runs, packed, version } = &self.stripes.read()[stripe];
        (Arc::clone(version), Arc::clone(runs), packed.clone())
    }

    /// The number of entries, including those of runs that are gone.
    pub(crate) fn entries(&self) -> usize {
        self.entries.load(Relaxed)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// The stripe of `rank`, and the bits of its hash that the stripe keeps.
    #[inline]
    pub(crate) fn hash(&self, rank: KeyRank) -> (usize, u32) {
        let product = u128::from(rank as u64) * 0x9e37_79b9_7f4a_7c15;
        let mixed = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((mixed >> (64 - self.stripe_bits)) as usize, (mixed >> (32 - self.stripe_bits)) as u32)
    }

    /// Calls `found` with the index of each of `ranks` and each member that may hold it.
    ///
    /// A probe takes three dependent loads, each of which is prefetched in a loop of its own.
    pub(crate) fn probe(&self, ranks: &[KeyRank], mut found: impl FnMut(usize, MemberTag)) {
        let stripes = self.stripes.read();
        let mut probes = Vec::with_capacity(ranks.len().min(LOOKUPS_AT_ONCE));
        for (ranks, first) in ranks.chunks(LOOKUPS_AT_ONCE).zip((0..).step_by(LOOKUPS_AT_ONCE)) {
            for (stripe, hash) in ranks.iter().map(|&rank| self.hash(rank)) {
                prefetch(&stripes[stripe]);
                probes.push((&stripes[stripe], hash, 0..0));
            }
            for (Stripe { packed, .. }, hash, _) in &probes {
                packed.starts.prefetch(packed.bucket(*hash)..packed.bucket(*hash) + 2);
            }
            for (Stripe { packed, .. }, hash, entries) in &mut probes {
                let bucket = packed.bucket(*hash);
                *entries = packed.starts.get(bucket) as usize..packed.starts.get(bucket + 1) as usize;
                packed.entries.prefetch(entries.clone());
            }
            for (index, (Stripe { runs, packed, .. }, hash, entries)) in (first..).zip(probes.drain(..)) {
                let mask = packed.remainder_mask();
                for entry in entries.map(|at| packed.entries.get(at) as u64) {
                    if (entry ^ u64::from(hash)) & mask == 0 {
                        found(index, runs[(entry >> packed.remainder_bits) as usize].as_ptr().addr());
                    }
                }
            }
        }
    }

    /// Rewrites one `stripe` with the entries that are `added`, which refer to runs by their positions in `members`,
    /// and without the entries of runs that are gone.
    pub(crate) fn rewrite(&self, stripe: usize, members: &[Arc<Membership>], mut added: Vec<LooseEntry>) {
        let _rewriting = self.rewriting.lock();
        // The members come first in the new list of runs, so the added entries need no renumbering.
        let mut runs = Vec::from_iter(members.iter().map(Arc::downgrade));
        let (_, old_runs, old) = self.stripe(stripe);
        let mut entries = old.of_living(&old_runs, &mut runs, added.len());
        added.sort_unstable();
        added.dedup();
        entries.append(&mut added);
        // This sort finds the two sorted stretches, and merges them.
        entries.sort_by_key(|entry| entry >> 32);
        self.replace(stripe, runs, PackedEntries::new(&entries));
    }

    /// Gives a `stripe` new entries, which refer to `runs`, and returns its new version.
    pub(crate) fn replace(
        &self,
        stripe: usize,
        runs: Vec<Weak<Membership>>,
        packed: PackedEntries,
    ) -> Arc<StripeVersion> {
        let mut charge = self.charge.lock();
        let previous = Arc::clone(&self.stripes.read()[stripe.saturating_sub(1)].runs);
        let is_same = previous.iter().map(Weak::as_ptr).eq(runs.iter().map(Weak::as_ptr));
        let version = Arc::new(StripeVersion);
        let runs = if is_same { previous } else { runs.into() };
        let new = Stripe { runs, packed: packed.clone(), version: Arc::clone(&version) };
        let old = std::mem::replace(&mut self.stripes.write()[stripe], new).packed;
        self.entries.store(self.entries() + packed.len - old.len, Relaxed);
        self.bytes.store(self.bytes() + packed.bytes() - old.bytes(), Relaxed);
        charge.set(self.bytes());
        version
    }
}

impl PackedEntries {
    /// Packs `entries`, which are in order of hash.
    fn new(entries: &[LooseEntry]) -> Self {
        let bucket_bits = (entries.len() / MIN_BUCKET_ENTRIES).max(1).ilog2();
        let remainder_bits = 32 - bucket_bits;
        let mut starts = vec![0; (1 << bucket_bits) + 1];
        entries.iter().for_each(|entry| starts[(entry >> 32 >> remainder_bits) as usize + 1] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let pack = |&entry: &u64| {
            let remainder = (entry >> 32) % (1 << remainder_bits);
            (remainder | u64::from(entry as u32) << remainder_bits) as i64
        };
        let packed = PackedWords::new(&Vec::from_iter(entries.iter().map(pack)));
        Self { remainder_bits, starts: PackedWords::new(&starts), entries: packed, len: entries.len() }
    }

    #[inline]
    fn bucket(&self, hash: u32) -> usize {
        (u64::from(hash) >> self.remainder_bits) as usize
    }

    #[inline]
    fn remainder_mask(&self) -> u64 {
        (1 << self.remainder_bits) - 1
    }

    /// Unpacks the entries of those of its `own_runs` that still exist, in order of hash, with room for `more`. They
    /// refer to `runs`, to which those runs are added unless they are there.
    fn of_living(
        &self,
        own_runs: &[Weak<Membership>],
        runs: &mut Vec<Weak<Membership>>,
        more: usize,
    ) -> Vec<LooseEntry> {
        const GONE: u32 = u32::MAX;
        let mut position_of = |run: &Weak<Membership>| {
            let known = runs.iter().position(|other| other.ptr_eq(run));
            runs.extend(known.is_none().then(|| Weak::clone(run)));
            known.unwrap_or(runs.len() - 1) as u32
        };
        let positions = own_runs.iter().map(|run| if run.strong_count() > 0 { position_of(run) } else { GONE });
        let positions = Vec::from_iter(positions);

        // Count the buckets that begin at each entry. The running sum is then the entry's bucket, with no branch.
        let mut entries = Vec::with_capacity(self.len + 1 + more);
        entries.resize(self.len + 1, 0);
        (1..1 << (32 - self.remainder_bits)).for_each(|bucket| entries[self.starts.get(bucket) as usize] += 1);
        let mut bucket = 0;
        let mut kept = 0;
        for at in 0..self.len {
            bucket += entries[at];
            let packed = self.entries.get(at) as u64;
            let position = positions[(packed >> self.remainder_bits) as usize];
            let hash = bucket << self.remainder_bits | packed & self.remainder_mask();
            entries[kept] = hash << 32 | u64::from(position);
            kept += usize::from(position != GONE);
        }
        entries.truncate(kept);
        entries
    }

    fn bytes(&self) -> usize {
        if self.len == 0 { 0 } else { self.starts.heap_bytes() + self.entries.heap_bytes() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists a run that holds `ranks`.
    fn list(directory: &Arc<RunDirectory>, ranks: &[KeyRank]) -> Arc<Membership> {
        let member = Membership::new(directory);
        let mut added = vec![Vec::new(); directory.stripe_count()];
        for (stripe, hash) in ranks.iter().map(|&rank| directory.hash(rank)) {
            added[stripe].push(u64::from(hash) << 32);
        }
        for (stripe, added) in added.into_iter().enumerate() {
            directory.rewrite(stripe, std::slice::from_ref(&member), added);
        }
        member
    }

    fn holders(directory: &RunDirectory, ranks: &[KeyRank]) -> Vec<Vec<MemberTag>> {
        let mut holders = vec![Vec::new(); ranks.len()];
        directory.probe(ranks, |index, tag| holders[index].push(tag));
        holders
    }

    #[test]
    fn every_rank_is_found_in_its_runs_and_few_others_are_however_the_ranks_are_spread() {
        let mut random = fastrand::Rng::with_seed(1);
        let scattered = Vec::from_iter((0..200_000).map(|_| random.i64(0..1 << 36)));
        let evenly_spaced = Vec::from_iter((0..200_000).map(|step| step << 20));
        let clustered = Vec::from_iter([i64::MIN].into_iter().chain(0..200_000).chain([i64::MAX]));
        let runs = [vec![5], scattered, evenly_spaced, clustered, Vec::new()];
        let directory = RunDirectory::new(&MemoryBudget::new(8 << 20, Default::default()));
        let members = runs.each_ref().map(|ranks| list(&directory, ranks));
        for (ranks, member) in runs.iter().zip(&members) {
            assert!(holders(&directory, ranks).iter().all(|holders| holders.contains(&member.tag())));
        }
        assert!(directory.bytes() < 3 * directory.entries() + directory.entries() / 4);

        let absent = Vec::from_iter((0..400_000).map(|_| random.i64(1 << 40..i64::MAX)));
        assert!(holders(&directory, &absent).concat().len() < 25, "about 7 are expected");
    }

    #[test]
    fn the_entries_of_a_run_go_at_the_first_rewrite_after_the_run() {
        let directory = RunDirectory::new(&MemoryBudget::unbounded());
        let first = list(&directory, &Vec::from_iter(0..3000));
        let second = list(&directory, &Vec::from_iter(2000..4000));
        assert_eq!(directory.entries(), 5000);
        drop(first);
        let third = list(&directory, &[0]);
        assert_eq!(directory.entries(), 2001);
        assert_eq!(holders(&directory, &[0, 1, 2000]), [vec![third.tag()], vec![], vec![second.tag()]]);
    }
}
