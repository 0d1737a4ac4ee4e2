//! Recomputes views one partition of the parcels at a time, on all cores.
//!
//! Every view is either a list of rows that each concern one parcel, or follows from totals that can be added up over
//! the partitions. Invariant: memory depends on the size of a partition and the number of groups, not on the scans
//! held.

use std::hash::Hash;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use foldhash::HashMap;

use super::content::RecomputedViews;
use super::partition::{NetworkTables, ParcelPartition, SortedLedger};

/// A partition has 2^19 parcels. With twelve scans for each, a thread needs about 300 MB.
pub(super) const PARTITION_BITS: u32 = 19;
/// A batch has scans of any of the live parcels, so it is searched once for each partition of those, which for a day's
/// parcels would take eight hours of CPU. A thread therefore searches for several partitions at once, with 25 MB for
/// each: as many as bring the searches of a batch down to this number, but no more than this number.
const PARTITIONS_AT_ONCE: u64 = 32;

/// What a whole recomputation found.
pub(super) struct RecomputedTotals {
    pub views: RecomputedViews,
    pub held_scans: u64,
    /// How many rows about parcels were made again, which should be as many as were acknowledged.
    pub applied_rows: u64,
}

/// The recomputation of one view, or of several that share their totals.
pub(super) trait ViewRecomputation: Sync {
    fn absorb(&self, partition: &ParcelPartition);
    fn finish(self: Box<Self>, network: &NetworkTables, views: &mut RecomputedViews);
}

/// A result for some partitions, to which that for others can be added.
pub(super) trait PartialResult: Default + Send {
    fn merge(&mut self, other: Self);
}

/// The count, sum and extremes of a group's values.
#[derive(Clone, Copy)]
pub(super) struct GroupTotals {
    pub count: i64,
    pub sum: i64,
    pub min: i64,
    pub max: i64,
}

pub(super) type TotalsByKey<K> = HashMap<K, GroupTotals>;

struct FoldedView<R, Partial, Finish> {
    total: Mutex<R>,
    partial: Partial,
    finish: Finish,
}

/// Runs every recomputation over partitions of 2^`partition_bits` parcels.
pub(super) fn run(
    ledger: &SortedLedger,
    recomputations: Vec<Box<dyn ViewRecomputation>>,
    partition_bits: u32,
) -> RecomputedTotals {
    let network = ledger.network();
    let parcels_end = ledger.parcels_end();
    let next_parcel = AtomicU64::new(0);
    let held_scans = AtomicU64::new(0);
    let applied_rows = AtomicU64::new(0);
    let at_once = ((ledger.live_parcels() >> partition_bits) / PARTITIONS_AT_ONCE).clamp(1, PARTITIONS_AT_ONCE);
    let step = at_once << partition_bits;
    let work = || {
        while let first = next_parcel.fetch_add(step, Relaxed)
            && first < parcels_end
        {
            for partition in ledger.partitions(first..parcels_end.min(first + step), partition_bits, &network) {
                held_scans.fetch_add(partition.scans().len() as u64, Relaxed);
                applied_rows.fetch_add(partition.applied_rows, Relaxed);
                recomputations.iter().for_each(|recomputation| recomputation.absorb(&partition));
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(work);
        }
    });
    let mut views = RecomputedViews::default();
    recomputations.into_iter().for_each(|recomputation| recomputation.finish(&network, &mut views));
    RecomputedTotals { views, held_scans: held_scans.into_inner(), applied_rows: applied_rows.into_inner() }
}

/// Defines views by a `partial` result for each partition, and by how to `finish` from the merged results.
pub(super) fn fold<R: PartialResult + 'static>(
    partial: impl Fn(&ParcelPartition) -> R + Sync + 'static,
    finish: impl Fn(R, &NetworkTables, &mut RecomputedViews) + Sync + 'static,
) -> Box<dyn ViewRecomputation> {
    Box::new(FoldedView { total: Mutex::default(), partial, finish })
}

/// Defines views in which each row concerns one parcel.
pub(super) fn listing(
    list: impl Fn(&ParcelPartition, &mut RecomputedViews) + Sync + 'static,
) -> Box<dyn ViewRecomputation> {
    let partial = move |partition: &ParcelPartition| {
        let mut views = RecomputedViews::default();
        list(partition, &mut views);
        views
    };
    fold(partial, |listed, _, views| views.merge(listed))
}

/// Groups values by their keys.
pub(super) fn group<K: Hash + Eq>(rows: impl IntoIterator<Item = (K, impl Into<i64>)>) -> TotalsByKey<K> {
    regroup(rows.into_iter().map(|(key, value)| {
        let value = value.into();
        (key, GroupTotals { count: 1, sum: value, min: value, max: value })
    }))
}

/// Counts the copies of each key.
pub(super) fn count<K: Hash + Eq>(keys: impl IntoIterator<Item = K>) -> TotalsByKey<K> {
    group(keys.into_iter().map(|key| (key, 0)))
}

/// Combines the groups that have the same key.
pub(super) fn regroup<K: Hash + Eq>(groups: impl IntoIterator<Item = (K, GroupTotals)>) -> TotalsByKey<K> {
    let mut totals = TotalsByKey::default();
    add_groups(&mut totals, groups);
    totals
}

fn add_groups<K: Hash + Eq>(totals: &mut TotalsByKey<K>, groups: impl IntoIterator<Item = (K, GroupTotals)>) {
    for (key, more) in groups {
        let add = |total: &mut GroupTotals| {
            total.count += more.count;
            // Times are grouped for their extremes alone, and their sum would overflow.
            total.sum = total.sum.wrapping_add(more.sum);
            total.min = total.min.min(more.min);
            total.max = total.max.max(more.max);
        };
        totals.entry(key).and_modify(add).or_insert(more);
    }
}

impl<R, Partial, Finish> ViewRecomputation for FoldedView<R, Partial, Finish>
where
    R: PartialResult,
    Partial: Fn(&ParcelPartition) -> R + Sync,
    Finish: Fn(R, &NetworkTables, &mut RecomputedViews) + Sync,
{
    fn absorb(&self, partition: &ParcelPartition) {
        let partial = (self.partial)(partition);
        self.total.lock().expect("merging does not panic").merge(partial);
    }

    fn finish(self: Box<Self>, network: &NetworkTables, views: &mut RecomputedViews) {
        (self.finish)(self.total.into_inner().expect("merging does not panic"), network, views);
    }
}

impl<K: Hash + Eq + Send> PartialResult for TotalsByKey<K> {
    fn merge(&mut self, other: Self) {
        add_groups(self, other);
    }
}

/// The first few rows of each partition, among which are the first few of all.
impl<T: Send> PartialResult for Vec<T> {
    fn merge(&mut self, other: Self) {
        self.extend(other);
    }
}

impl PartialResult for RecomputedViews {
    fn merge(&mut self, other: Self) {
        for (view, content) in other.0 {
            self.0.entry(view).or_default().merge(content);
        }
    }
}
