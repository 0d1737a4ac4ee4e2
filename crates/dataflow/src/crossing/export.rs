//! Divides a node's input among the cells that run it, and packs it.
//!
//! A tick's worth is done in one go. A new view may send a whole table at one time, and that is done as it comes, so
//! that it keeps no other strand waiting.

use std::collections::BTreeMap;

use deltaflow_model::{Chunk, CommitTime, Packed};
use deltaflow_plan::{Cut, Route, Tier};

use super::{BATCH_WEIGHT, Load};

pub(crate) struct Export {
    cut: Cut,
    route: Route,
    to: Tier,
    times: BTreeMap<CommitTime, Loading>,
}

#[derive(Default)]
struct Loading {
    undivided: Vec<Chunk>,
    undivided_weight: usize,
    /// By cell.
    loads: BTreeMap<usize, Load>,
    bytes: usize,
}

impl Export {
    pub(crate) fn new(cut: Cut, route: Route) -> Self {
        let Route::Across { to, .. } = route else { panic!("exports go across") };
        Self { cut, route, to, times: BTreeMap::new() }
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

    /// A load for each cell, now that all the rows of `time` have been added. Earlier times are forgotten.
    pub(crate) fn finish(&mut self, time: CommitTime) -> impl Iterator<Item = (usize, Load)> + use<> {
        self.times = self.times.split_off(&time);
        let mut loading = self.times.remove(&time).unwrap_or_default();
        self.divide(&mut loading);
        self.cut.cells_of(self.to).map(move |cell| (cell, loading.loads.remove(&cell).unwrap_or_default()))
    }

    pub(crate) fn clear(&mut self) {
        self.times.clear();
    }

    fn divide(&self, loading: &mut Loading) {
        if std::mem::take(&mut loading.undivided_weight) > 0 {
            let rows = Chunk::concat(&std::mem::take(&mut loading.undivided));
            for (cell, share) in self.cut.divide(&rows, &self.route, self.to) {
                let packed = Packed::new(&share);
                loading.bytes += packed.heap_bytes();
                loading.loads.entry(cell).or_default().rows.push(packed);
            }
        }
    }
}
