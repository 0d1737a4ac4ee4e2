//! Limits a lookup to the slabs of time in which the changed groups lie, as those of `DISTINCT parcel, hour` do.

use std::time::Duration;

use deltaflow_ir::{Derivation, Expiry};
use deltaflow_model::bounds;
use deltaflow_state::{Groups, Snapshot, StateFormat};

/// A batch of keys is divided into no more lookups than this, since each has a fixed cost. A tick usually needs two: one for
/// the rows that arrive, and one for those that expire.
const MAX_LOOKUPS: usize = 8;

/// The [buckets](deltaflow_ir::Derivation::time_bucket) of a derived node.
pub(super) struct TimeBuckets {
    /// When the changed rows expire.
    expiry: Expiry,
    length_micros: i64,
}

impl TimeBuckets {
    pub(super) fn new(expiry: Expiry, length: Duration) -> Self {
        Self { expiry, length_micros: length.as_micros() as i64 }
    }

    /// Divides the `wanted` keys of some `changes` into sets, each with a part of the `source` that has all the rows of its
    /// changed groups.
    pub(super) fn divide(&self, changes: &Groups, wanted: Vec<u32>, source: &Snapshot) -> Vec<(Vec<u32>, Snapshot)> {
        let times = changes.rows.column(self.expiry.column).words();
        let mut sets: Vec<([i64; 2], Vec<u32>)> = Vec::new();
        let mut others = Vec::new();
        for key in wanted {
            let (first, last) = bounds(&times[changes.rows_of(key as usize)]);
            let buckets = [first, last].map(|time| time.div_euclid(self.length_micros));
            match sets.iter().position(|(own, _)| *own == buckets) {
                Some(at) => sets[at].1.push(key),
                None if sets.len() + 1 < MAX_LOOKUPS => sets.push((buckets, vec![key])),
                None => others.push(key),
            }
        }
        let expiry_at = |bucket: i64| self.expiry.of(bucket.saturating_mul(self.length_micros));
        let limited = sets.into_iter().map(|([first, last], keys)| {
            (keys, source.clone().expiring_within(expiry_at(first)..=expiry_at(last + 1)))
        });
        limited.chain([(others, source.clone())]).collect()
    }
}

/// The length of the stretches of time within which `derivation` cannot tell the expiry column of its `source` apart.
pub(super) fn grain_micros(derivation: &Derivation, source: &StateFormat) -> i64 {
    let exprs = derivation.map.filter.iter().chain(&derivation.map.project);
    let readers = exprs.filter(|expr| source.expiry.is_some_and(|expiry| expr.columns().contains(&expiry.column)));
    match (readers.count(), derivation.time_bucket) {
        (0, _) => i64::MAX,
        (1, Some(length)) => length.as_micros() as i64,
        _ => 1,
    }
}
