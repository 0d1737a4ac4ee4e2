//! Chooses the bounds between a table's key ranges, and sorts rows into those ranges.
//!
//! Invariant: a row's range depends on the [prefix](Prefix) of its key alone, so all changes to one key meet in one range.

use std::sync::Arc;

use deltaflow_model::{Chunk, Table};

use super::net::{KeySpan, Prefix, prefixes};
use crate::tasks::offload;

/// Bounds are chosen among about this many keys, which puts a few hundred into each range.
const SAMPLED_KEYS: usize = 4096;

/// The first prefix of each range, in rising order. The first range also has all lower prefixes.
#[derive(Clone)]
pub(super) struct KeyBounds(Arc<[Prefix]>);

impl KeyBounds {
    pub(super) fn new(starts: Vec<Prefix>) -> Self {
        assert!(starts.iter().skip(1).is_sorted_by(|this, next| this < next), "key ranges are in order");
        Self(starts.into())
    }

    /// Some keys of these `rows`, which are among `total_rows` that bounds are to be chosen for.
    pub(super) async fn sample(table: &Arc<Table>, rows: Chunk, total_rows: usize) -> Vec<Prefix> {
        let table = table.clone();
        offload(move || prefixes(&table, &rows).step_by(1 + total_rows / SAMPLED_KEYS).collect()).await
    }

    /// The bounds of as many as `count` ranges, which share the different ones of these `keys` about equally.
    pub(super) fn among(mut keys: Vec<Prefix>, count: usize) -> Self {
        keys.sort_unstable();
        keys.dedup();
        let count = count.min(keys.len());
        Self::new((0..count).map(|range| keys[range * keys.len() / count]).collect())
    }

    pub(super) fn starts(&self) -> &[Prefix] {
        &self.0
    }

    /// The range that has all the keys of this `span`, if one does.
    pub(super) fn range_of(&self, span: KeySpan) -> Option<usize> {
        Some(self.locate(&span.min)).filter(|&range| range == self.locate(&span.max))
    }

    /// The `rows` of each range, in their order.
    pub(super) async fn split(&self, table: &Arc<Table>, rows: Chunk) -> Vec<Chunk> {
        let bounds = self.clone();
        let table = table.clone();
        let split = move || {
            let mut positions = vec![Vec::new(); bounds.0.len()];
            rows.positions()
                .zip(prefixes(&table, &rows))
                .for_each(|(row, key)| positions[bounds.locate(&key)].push(row));
            positions.iter().map(|positions| rows.gather(positions)).collect()
        };
        offload(split).await
    }

    fn locate(&self, key: &Prefix) -> usize {
        self.0[1..].partition_point(|start| start <= key)
    }
}
