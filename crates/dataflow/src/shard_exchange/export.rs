//! Divides a node's input among the shards that run it, and packs it.
//!
//! An ordinary tick's rows are divided all at once. A new view may send a whole table at one time, and those rows are
//! divided and sent in batches as they arrive.

use std::collections::BTreeMap;

use deltaflow_ir::{Route, Sharding, Tier};
use deltaflow_model::{Chunk, CommitTime, Packed};
use itertools::Itertools;

use super::message::{BATCH_WEIGHT, ChannelPayload};

/// A batch of wide rows ends at this size, which takes about as long to pack and to store as a batch of narrow ones.
const BATCH_BYTES: usize = 2 << 20;

/// The sending end of one node's exchange channel.
pub(crate) struct Export {
    sharding: Sharding,
    route: Route,
    to: Tier,
    times: BTreeMap<CommitTime, ExportBuffer>,
}

/// The rows of one time that have yet to be sent.
#[derive(Default)]
struct ExportBuffer {
    undivided: Vec<Chunk>,
    undivided_weight: usize,
    undivided_bytes: usize,
    /// The packed size of the rows that have been sent ahead.
    sent_bytes: usize,
}

impl Export {
    pub(crate) fn new(sharding: Sharding, route: Route) -> Self {
        let Route::Across { to, .. } = route else { panic!("exports go across") };
        Self { sharding, route, to, times: BTreeMap::new() }
    }

    /// Buffers `rows`. If that completes a batch, returns each destination shard with its share of the batch.
    pub(crate) fn add(&mut self, time: CommitTime, rows: Chunk) -> Vec<(usize, Packed)> {
        let mut buffer = self.times.remove(&time).unwrap_or_default();
        buffer.undivided_weight += rows.heap_weight();
        buffer.undivided_bytes += rows.heap_bytes();
        buffer.undivided.push(rows);
        let is_batch = buffer.undivided_weight >= BATCH_WEIGHT || buffer.undivided_bytes >= BATCH_BYTES;
        let shares = if is_batch { self.divide(&mut buffer) } else { Vec::new() };
        self.times.insert(time, buffer);
        shares
    }

    /// The packed size of the batches that have been returned for unfinished times.
    pub(crate) fn unfinished_bytes(&self) -> usize {
        self.times.values().map(|buffer| buffer.sent_bytes).sum()
    }

    /// Returns the rest of the payload for each destination shard, once all the rows of `time` have been added. Earlier
    /// times are dropped.
    pub(crate) fn finish(&mut self, time: CommitTime) -> impl Iterator<Item = (usize, ChannelPayload)> + use<> {
        self.times = self.times.split_off(&time);
        let mut buffer = self.times.remove(&time).unwrap_or_default();
        let mut shares = self.divide(&mut buffer).into_iter().into_group_map();
        let rest = move |shard| (shard, ChannelPayload::new(shares.remove(&shard).unwrap_or_default(), Vec::new()));
        self.sharding.shards_of(self.to).map(rest)
    }

    pub(crate) fn clear(&mut self) {
        self.times.clear();
    }

    fn divide(&self, buffer: &mut ExportBuffer) -> Vec<(usize, Packed)> {
        buffer.undivided_bytes = 0;
        if std::mem::take(&mut buffer.undivided_weight) == 0 {
            return Vec::new();
        }
        let rows = Chunk::concat(&std::mem::take(&mut buffer.undivided));
        let shares = self.sharding.divide(&rows, &self.route, self.to).into_iter();
        let shares = Vec::from_iter(shares.map(|(shard, share)| (shard, Packed::new(&share))));
        buffer.sent_bytes += shares.iter().map(|(_, packed)| packed.heap_bytes()).sum::<usize>();
        shares
    }
}
