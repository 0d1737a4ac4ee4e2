//! Divides a node's input among the shards that run it, and packs it.
//!
//! An ordinary tick's rows are divided all at once. A new view may send a whole table at one time, and those rows are
//! divided in batches as they arrive, so that other channels are not kept waiting.

use std::collections::BTreeMap;

use deltaflow_ir::{Route, Sharding, Tier};
use deltaflow_model::{Chunk, CommitTime, Packed};

use super::message::{BATCH_WEIGHT, ChannelPayload};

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
    /// The rows that have been divided and packed, by destination shard.
    payloads: BTreeMap<usize, ChannelPayload>,
    bytes: usize,
}

impl Export {
    pub(crate) fn new(sharding: Sharding, route: Route) -> Self {
        let Route::Across { to, .. } = route else { panic!("exports go across") };
        Self { sharding, route, to, times: BTreeMap::new() }
    }

    /// Buffers `rows`. If that completes a batch, returns how many packed bytes the export now holds.
    pub(crate) fn add(&mut self, time: CommitTime, rows: Chunk) -> Option<usize> {
        let mut buffer = self.times.remove(&time).unwrap_or_default();
        buffer.undivided_weight += rows.heap_weight();
        buffer.undivided.push(rows);
        let is_enough = buffer.undivided_weight >= BATCH_WEIGHT;
        if is_enough {
            self.divide(&mut buffer);
        }
        self.times.insert(time, buffer);
        is_enough.then(|| self.times.values().map(|buffer| buffer.bytes).sum())
    }

    /// Returns a payload for each destination shard, once all the rows of `time` have been added. Earlier times are
    /// dropped.
    pub(crate) fn finish(&mut self, time: CommitTime) -> impl Iterator<Item = (usize, ChannelPayload)> + use<> {
        self.times = self.times.split_off(&time);
        let mut buffer = self.times.remove(&time).unwrap_or_default();
        self.divide(&mut buffer);
        self.sharding.shards_of(self.to).map(move |shard| (shard, buffer.payloads.remove(&shard).unwrap_or_default()))
    }

    pub(crate) fn clear(&mut self) {
        self.times.clear();
    }

    fn divide(&self, buffer: &mut ExportBuffer) {
        if std::mem::take(&mut buffer.undivided_weight) > 0 {
            let rows = Chunk::concat(&std::mem::take(&mut buffer.undivided));
            for (shard, share) in self.sharding.divide(&rows, &self.route, self.to) {
                let packed = Packed::new(&share);
                buffer.bytes += packed.heap_bytes();
                buffer.payloads.entry(shard).or_default().rows.push(packed);
            }
        }
    }
}
