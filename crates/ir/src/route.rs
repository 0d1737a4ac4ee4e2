//! Partitions rows among the workers of a shard, or among the shards of a tier.
//!
//! Invariant: a row's destination depends on its values alone, so a retraction goes where the original row went.

use std::ops::Range;

use deltaflow_model::Chunk;
use serde::{Deserialize, Serialize};

use crate::Tier;
use crate::partition::Partition;

/// A rule that gives each row one or more destinations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// Rows stay on their worker.
    Stay,
    /// Rows are partitioned by a hash of these columns, in this order. With no columns, all rows go to one worker.
    Hash(Vec<usize>),
    /// Rows are partitioned by hash, but within a shard they go to only one worker or a few.
    Assigned {
        /// The workers of each shard that receive the rows.
        worker: AssignedWorker,
        /// The columns whose hash chooses the shard, and one of those workers.
        by: Vec<usize>,
    },
    /// A hash of these columns chooses a few neighbouring workers, and a hash of the whole row chooses one of those.
    /// The rows of a hot key are thus spread over several workers.
    Scatter(Vec<usize>),
    /// Each worker that [`Route::Scatter`] may choose for the same key gets a copy. It routes the other side of a join.
    Cover(Vec<usize>),
    /// Every worker gets a copy of each row, so the receiving node may only serve as one side of a join.
    All,
    /// A shard exchange: rows are routed to a shard, and then to a worker of that shard. Only sharded plans have these.
    Across {
        /// The tier whose shards receive the rows.
        to: Tier,
        /// The rule for both steps.
        route: Box<Route>,
    },
}

/// One worker in each shard, or a few neighbours, identified in a way that does not depend on how many a shard has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignedWorker(u16);

/// The destinations that a route chooses from. Each has one [`Partition`] of the keys.
#[derive(Clone, Copy)]
pub enum Among {
    /// The workers of one shard. [`Place::workers`](crate::Place::workers) gives them.
    Workers {
        /// How many workers the shard has.
        workers: usize,
        /// How many shards its tier has.
        shards: usize,
    },
    /// This many shards of one tier.
    Shards(usize),
}

/// The first destination of each row of a chunk.
enum Places {
    /// All rows have this destination.
    All(usize),
    /// One destination for each row.
    Each(Vec<u64>),
}

impl AssignedWorker {
    /// The bit that assigns the neighbours too. The other bits choose the first worker.
    const HAS_NEIGHBOURS: u16 = 1 << 15;

    /// The one worker that a `hash` chooses.
    pub(crate) fn of_hash(hash: u16) -> Self {
        Self(hash & !Self::HAS_NEIGHBOURS)
    }

    /// This worker and those that follow it, which together are a third of their shard's.
    pub fn with_neighbours(self) -> Self {
        Self(self.0 | Self::HAS_NEIGHBOURS)
    }

    /// Whether the `worker` with this index is assigned, in a shard with this many `workers`.
    pub fn includes(self, worker: usize, workers: usize) -> bool {
        (worker + workers - self.first_among(workers)) % workers < self.count_among(workers)
    }

    fn first_among(self, workers: usize) -> usize {
        usize::from(self.0 & !Self::HAS_NEIGHBOURS) % workers
    }

    fn count_among(self, workers: usize) -> usize {
        if self == self.with_neighbours() { workers.div_ceil(3) } else { 1 }
    }
}

impl Route {
    /// Partitions by a hash of the columns `by`. If a `worker` is assigned, no others receive rows.
    pub fn by(by: Vec<usize>, worker: Option<AssignedWorker>) -> Self {
        match worker {
            Some(worker) => Self::Assigned { worker, by },
            None => Self::Hash(by),
        }
    }

    /// The only workers of each shard that receive rows, if the route names any.
    pub fn assigned_worker(&self) -> Option<AssignedWorker> {
        match self {
            Self::Assigned { worker, .. } => Some(*worker),
            Self::Across { route, .. } => route.assigned_worker(),
            _ => None,
        }
    }

    /// Splits `rows` by destination, keeping their order. Destinations that get no rows are left out.
    pub fn divide(&self, rows: &Chunk, among: Among) -> Vec<(usize, Chunk)> {
        let (sorted, shares) = self.partition(rows, among);
        shares.into_iter().map(|(place, share)| (place, sorted.slice(share))).collect()
    }

    /// Like [`divide`](Self::divide), but returns one reordered chunk and each destination's range within it.
    ///
    /// If rows `a`, `b` and `c` go to destinations 2, 0 and 2, the result is the chunk `b, a, c` with the ranges `[(0,
    /// 0..1), (2, 1..3)]`. Destinations that get copies of the same rows share a range.
    pub fn partition(&self, rows: &Chunk, among: Among) -> (Chunk, Vec<(usize, Range<usize>)>) {
        let count = among.count();
        let copies = self.copies(among);

        // Sort the rows by their first destination.
        let (sorted, ends) = match self.first_places(rows, among) {
            Places::Each(firsts) => sort_by_place(rows, &firsts, count),
            Places::All(first) => (rows.clone(), std::iter::repeat_n(0, first).chain([rows.len()]).collect()),
        };

        // Turn the end offsets into ranges, and skip the empty ones.
        let starts = [0].into_iter().chain(ends.iter().copied());
        let shares = starts.zip(&ends).map(|(start, &end)| start..end).enumerate().filter(|(_, rows)| !rows.is_empty());

        // Give each range to its first destination and to the following ones that need copies, wrapping around.
        let copy = |(first, rows): (usize, Range<usize>)| {
            (first..first + copies).map(move |place| (place % count, rows.clone()))
        };
        (sorted, shares.flat_map(copy).collect())
    }

    /// The rows that [`divide`](Self::divide) would give to the destination `place`.
    pub fn share(&self, rows: &Chunk, among: Among, place: usize) -> Chunk {
        let count = among.count();
        let copies = self.copies(among);
        let gets = |first: usize| (place + count - first) % count < copies;
        match self.first_places(rows, among) {
            Places::Each(firsts) => rows.filter(|row| gets(firsts[row] as usize)),
            Places::All(first) if gets(first) => rows.clone(),
            Places::All(_) => rows.slice(0..0),
        }
    }

    /// Filters the `rows` that were sent to `place`, so that a row that was copied to several destinations is kept by
    /// one.
    pub fn originals(&self, rows: &Chunk, among: Among, place: usize) -> Chunk {
        match self {
            Self::All => Self::Hash(Vec::new()).share(rows, among, place),
            Self::Cover(columns) => Self::Hash(columns.clone()).share(rows, among, place),
            Self::Across { route, .. } => route.originals(rows, among, place),
            Self::Stay | Self::Hash(_) | Self::Assigned { .. } | Self::Scatter(_) => rows.clone(),
        }
    }

    /// How many consecutive destinations get each row.
    fn copies(&self, among: Among) -> usize {
        match self {
            Self::Stay | Self::Hash(_) | Self::Assigned { .. } | Self::Scatter(_) => 1,
            Self::Cover(_) => among.scatter_ways(),
            Self::All => among.count(),
            Self::Across { route, .. } => route.copies(among),
        }
    }

    /// The first of each row's consecutive destinations.
    fn first_places(&self, rows: &Chunk, among: Among) -> Places {
        let count = among.count() as u64;
        let hashed = |columns: &[usize]| {
            let hashes = rows.hashes(columns.iter().copied()).into_iter();
            hashes.map(move |hash| among.place_of(hash))
        };
        match self {
            Self::Stay => unreachable!("rows that stay have no place to choose"),
            _ if count == 1 => Places::All(0),
            Self::All => Places::All(0),
            Self::Assigned { worker, by } if matches!(among, Among::Workers { .. }) => {
                let first = worker.first_among(among.count());
                match (among, worker.count_among(among.count())) {
                    (Among::Workers { shards, .. }, workers @ 2..) if !by.is_empty() => {
                        let place = |hash| first as u64 + Among::Workers { workers, shards }.place_of(hash);
                        let places = rows.hashes(by.iter().copied()).into_iter().map(place);
                        Places::Each(places.map(|place| place.checked_sub(count).unwrap_or(place)).collect())
                    }
                    _ => Places::All(first),
                }
            }
            Self::Hash(by) | Self::Assigned { by, .. } if by.is_empty() => Places::All(0),
            Self::Hash(by) | Self::Assigned { by, .. } | Self::Cover(by) => Places::Each(hashed(by).collect()),
            Self::Scatter(columns) => {
                let ways = among.scatter_ways();
                let steps = rows.hashes(0..rows.width()).into_iter().map(|hash| among.scatter_step(hash, ways));
                Places::Each(hashed(columns).zip(steps).map(|(first, step)| (first + step) % count).collect())
            }
            Self::Across { route, .. } => route.first_places(rows, among),
        }
    }
}

impl Among {
    /// The number of destinations.
    pub fn count(self) -> usize {
        let (Self::Workers { workers: count, .. } | Self::Shards(count)) = self;
        count
    }

    /// How many destinations the rows of one key are scattered over. See `journal/hot-keys-in-joins.md`.
    fn scatter_ways(self) -> usize {
        (3 * self.count()).div_ceil(8).clamp(2, 8).min(self.count())
    }

    /// The destination of a key that has this `hash`.
    #[inline]
    fn place_of(self, hash: u64) -> u64 {
        let slot = Partition::slot_of(hash);
        match self {
            // The product wraps once for each shard, which leaves the slot's position within its shard's range.
            Self::Workers { workers, shards } => Partition::index_of(slot.wrapping_mul(shards as u16), workers),
            Self::Shards(shards) => Partition::index_of(slot, shards),
        }
    }

    /// How far beyond its key's destination a scattered row with this `hash` goes. The rows that reach one shard agree
    /// in the bits that chose it, so workers are chosen by others.
    #[inline]
    fn scatter_step(self, hash: u64, ways: usize) -> u64 {
        let bits = match self {
            Self::Workers { .. } => hash.swap_bytes() as u16,
            Self::Shards(_) => Partition::slot_of(hash.swap_bytes()),
        };
        Partition::index_of(bits, ways)
    }
}

/// A stable counting sort of `rows` by their destinations in `places`. Also returns the end offset of each destination.
fn sort_by_place(rows: &Chunk, places: &[u64], count: usize) -> (Chunk, Vec<usize>) {
    debug_assert_eq!(places.len(), rows.len(), "each row has one destination");

    // Count the rows of each destination, and replace the counts with start offsets.
    let mut next = vec![0; count];
    places.iter().for_each(|&place| next[place as usize] += 1);
    next.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));

    // Put each row in its destination's next free position. Each start offset ends up as an end offset.
    let mut order = vec![0; rows.len()];
    for (row, &place) in rows.positions().zip(places) {
        order[next[place as usize]] = row;
        next[place as usize] += 1;
    }
    (if order.is_sorted() { rows.clone() } else { rows.gather(&order) }, next)
}
