//! Divides a node's input among the shards that run it, and packs it.
//!
//! A tick's worth is done in one go. A new view may send a whole table at one time, and that is done as it comes, so
//! that it keeps no other strand waiting.

use std::collections::BTreeMap;

use deltaflow_model::{Chunk, CommitTime, Packed};
use deltaflow_plan::{Route, Sharding, Tier};

use super::{BATCH_WEIGHT, Load};

pub(crate) struct Export {
    sharding: Sharding,
    route: Route,
    to: Tier,
    times: BTreeMap<CommitTime, Loading>,
}

#[derive(Default)]
struct Loading {
    undivided: Vec<Chunk>,
    undivided_weight: usize,
    /// By shard.
    loads: BTreeMap<usize, Load>,
    bytes: usize,
}

impl Export {
    pub(crate) fn new(sharding: Sharding, route: Route) -> Self {
        let Route::Across { to, .. } = route else { panic!("exports go across") };
        Self { sharding, route, to, times: BTreeMap::new() }
    }

    /// Says how many bytes it now holds, or `None` if that has hardly changed.
    pub(crate) fn add(&mut self, time: CommitTime, rows: Chunk) -> Option<usize> {
        let mut loading = self.times.remove(&time).unwrap_or_default();
        loading.undivided_weight += rows.heap_weight();
        loading.undivided.push(rows);
        let is_enough = loading.undivided_weight >= BATCH_WEIGHT;
        if is_enough {
            self.divide(&mut loading);
        }
        self.times.insert(time, loading);
        is_enough.then(|| self.times.values().map(|loading| loading.bytes).sum())
    }

    /// A load for each shard, now that all the rows of `time` have been added. Earlier times are forgotten.
    pub(crate) fn finish(&mut self, time: CommitTime) -> impl Iterator<Item = (usize, Load)> + use<> {
        self.times = self.times.split_off(&time);
        let mut loading = self.times.remove(&time).unwrap_or_default();
        self.divide(&mut loading);
        self.sharding.shards_of(self.to).map(move |shard| (shard, loading.loads.remove(&shard).unwrap_or_default()))
    }

    pub(crate) fn clear(&mut self) {
        self.times.clear();
    }

    fn divide(&self, loading: &mut Loading) {
        if std::mem::take(&mut loading.undivided_weight) > 0 {
            let rows = Chunk::concat(&std::mem::take(&mut loading.undivided));
            for (shard, share) in self.sharding.divide(&rows, &self.route, self.to) {
                let packed = Packed::new(&share);
                loading.bytes += packed.heap_bytes();
                loading.loads.entry(shard).or_default().rows.push(packed);
            }
        }
    }
}
