//! Divides a node's input among the shards that run it, and packs it.
//!
//! A tick's worth is done in one go. A new view may send a whole table at one time, and that is done as it comes, so
//! that it keeps no other strand waiting.

use std::collections::BTreeMap;

use deltaflow_ir::{Route, Sharding, Tier};
use deltaflow_model::{Chunk, CommitTime, Packed};

use super::{BATCH_WEIGHT, ChannelPayload};

pub(crate) struct Export {
    sharding: Sharding,
    route: Route,
    to: Tier,
    times: BTreeMap<CommitTime, ExportBuffer>,
}

#[derive(Default)]
struct ExportBuffer {
    undivided: Vec<Chunk>,
    undivided_weight: usize,
    /// By shard.
    payloads: BTreeMap<usize, ChannelPayload>,
    bytes: usize,
}

impl Export {
    pub(crate) fn new(sharding: Sharding, route: Route) -> Self {
        let Route::Across { to, .. } = route else { panic!("exports go across") };
        Self { sharding, route, to, times: BTreeMap::new() }
    }

    /// Says how many bytes it now holds, or `None` if that has hardly changed.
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

    /// A load for each shard, now that all the rows of `time` have been added. Earlier times are forgotten.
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
