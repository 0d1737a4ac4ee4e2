//! Says where each row goes: to which worker of a shard, or to which shard of a tier.
//!
//! Invariant: that depends on the row's values alone, so a retraction follows the row that it undoes.

use std::ops::Range;

use deltaflow_model::Chunk;
use serde::{Deserialize, Serialize};

use crate::Tier;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// Rows stay on their worker.
    Stay,
    /// Rows go where a hash of these columns, in this order, says. With no columns, they all go to one worker.
    Hash(Vec<usize>),
    /// Within a shard, all rows go to the one worker. Among shards, it is as [`Route::Hash`] of `by`.
    Assigned { worker: AssignedWorker, by: Vec<usize> },
    /// Each row goes to one of a few workers that these columns name, by a hash of the whole row. So a hot key's rows
    /// are shared among them.
    Scatter(Vec<usize>),
    /// Each of the workers that [`Route::Scatter`] may choose gets a copy, to be the other side of its join.
    Cover(Vec<usize>),
    /// Every worker gets a copy of each row, so the node is only fit to be one side of a join.
    All,
    /// Rows follow `route` twice: to a shard of a tier, and then to a worker there. Only a [`Sharding`](crate::Sharding) makes these.
    Across { to: Tier, route: Box<Route> },
}

/// One worker of each shard, however many that has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignedWorker(pub(crate) u16);

/// How many places there are to choose from. The two kinds of choice are independent of each other.
#[derive(Clone, Copy)]
pub enum Among {
    Workers(usize),
    Shards(usize),
}

enum Places {
    All(usize),
    Each(Vec<u64>),
}

impl AssignedWorker {
    pub fn among(self, workers: usize) -> usize {
        usize::from(self.0) % workers
    }
}

impl Route {
    /// By a hash of these columns, but within a shard to the `worker` if there is one.
    pub fn by(by: Vec<usize>, worker: Option<AssignedWorker>) -> Self {
        match worker {
            Some(worker) => Self::Assigned { worker, by },
            None => Self::Hash(by),
        }
    }

    /// The only worker that is sent anything, if the route names one.
    pub fn assigned_worker(&self) -> Option<AssignedWorker> {
        match self {
            Self::Assigned { worker, .. } => Some(*worker),
            Self::Across { route, .. } => route.assigned_worker(),
            _ => None,
        }
    }

    /// The share of each place that gets any, with the rows in their order.
    pub fn divide(&self, rows: &Chunk, among: Among) -> Vec<(usize, Chunk)> {
        let (sorted, shares) = self.partition(rows, among);
        shares.into_iter().map(|(place, share)| (place, sorted.slice(share))).collect()
    }

    /// The same, with the shares laid end to end in one chunk.
    pub fn partition(&self, rows: &Chunk, among: Among) -> (Chunk, Vec<(usize, Range<usize>)>) {
        let count = among.count();
        let copies = self.copies(among);
        let (sorted, ends) = match self.first_places(rows, among) {
            Places::Each(firsts) => sort_by_place(rows, &firsts, count),
            Places::All(first) => (rows.clone(), std::iter::repeat_n(0, first).chain([rows.len()]).collect()),
        };
        let starts = [0].into_iter().chain(ends.iter().copied());
        let shares = starts.zip(&ends).map(|(start, &end)| start..end).enumerate().filter(|(_, rows)| !rows.is_empty());
        let copy = |(first, rows): (usize, Range<usize>)| {
            (first..first + copies).map(move |place| (place % count, rows.clone()))
        };
        (sorted, shares.flat_map(copy).collect())
    }

    /// What [`divide`](Self::divide) gives to one `place`.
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

    /// Of the `rows` that a `place` was given, those that aren't copies of another's.
    pub fn originals(&self, rows: &Chunk, among: Among, place: usize) -> Chunk {
        match self {
            Self::All => Self::Hash(Vec::new()).share(rows, among, place),
            Self::Cover(columns) => Self::Hash(columns.clone()).share(rows, among, place),
            Self::Across { route, .. } => route.originals(rows, among, place),
            Self::Stay | Self::Hash(_) | Self::Assigned { .. } | Self::Scatter(_) => rows.clone(),
        }
    }

    /// How many neighbouring places get each row.
    fn copies(&self, among: Among) -> usize {
        match self {
            Self::Stay | Self::Hash(_) | Self::Assigned { .. } | Self::Scatter(_) => 1,
            Self::Cover(_) => among.scatter_ways(),
            Self::All => among.count(),
            Self::Across { route, .. } => route.copies(among),
        }
    }

    /// The first of them for each row.
    fn first_places(&self, rows: &Chunk, among: Among) -> Places {
        let count = among.count() as u64;
        let hashed = |columns: &[usize]| {
            let hashes = rows.hashes(columns.iter().copied()).into_iter();
            hashes.map(move |hash| among.pick(hash, count))
        };
        match self {
            Self::Stay => unreachable!("rows that stay have no place to choose"),
            _ if count == 1 => Places::All(0),
            Self::All => Places::All(0),
            Self::Assigned { worker, .. } if matches!(among, Among::Workers(_)) => {
                Places::All(worker.among(among.count()))
            }
            Self::Hash(by) | Self::Assigned { by, .. } if by.is_empty() => Places::All(0),
            Self::Hash(by) | Self::Assigned { by, .. } | Self::Cover(by) => Places::Each(hashed(by).collect()),
            Self::Scatter(columns) => {
                let ways = among.scatter_ways() as u64;
                let steps = rows.hashes(0..rows.width()).into_iter().map(|hash| among.pick(hash.swap_bytes(), ways));
                Places::Each(hashed(columns).zip(steps).map(|(first, step)| (first + step) % count).collect())
            }
            Self::Across { route, .. } => route.first_places(rows, among),
        }
    }
}

impl Among {
    fn count(self) -> usize {
        let (Self::Workers(count) | Self::Shards(count)) = self;
        count
    }

    /// Among how many neighbours a key's rows are scattered. See `journal/hot-keys-in-joins.md`.
    fn scatter_ways(self) -> usize {
        (3 * self.count()).div_ceil(8).clamp(2, 8).min(self.count())
    }

    /// One of `count`. Workers go by a hash's low bits. All the others have their uses too, so shards go by a new mix.
    fn pick(self, hash: u64, count: u64) -> u64 {
        let bits = match self {
            Self::Workers(_) => hash & 0xffff,
            Self::Shards(_) => hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48,
        };
        (bits * count) >> 16
    }
}

/// The rows by their `places`, and where each place's end.
fn sort_by_place(rows: &Chunk, places: &[u64], count: usize) -> (Chunk, Vec<usize>) {
    let mut next = vec![0; count];
    places.iter().for_each(|&place| next[place as usize] += 1);
    next.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
    let mut order = vec![0; rows.len()];
    for (row, &place) in rows.positions().zip(places) {
        order[next[place as usize]] = row;
        next[place as usize] += 1;
    }
    (if order.is_sorted() { rows.clone() } else { rows.gather(&order) }, next)
}
