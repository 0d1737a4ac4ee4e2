//! Finds the rows of a table that have expired, with no schedule beside it.
//!
//! A tree has a lower bound on the event times of each sixteen slots, then of each sixteen of those groups, and so on. It takes
//! half a byte for a key. Ids follow arrival, so the rows that expire together mostly lie together.
//!
//! ```text
//! bounds                     3                    to find the times up to 4, only the first group is read
//!                  3                   7
//! slots      3   4   5   6       7   9   -   8
//! ```
//!
//! Invariant: no row has an event time below a bound that is above it. A bound may be too low, and is raised only when a search
//! reaches it, so a row whose time rises costs nothing. See `journal/key-table-expiry.md`.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_ir::Expiry;
use deltaflow_model::{Chunk, CommitTime};

use super::ids::KeyId;
use super::store::TableStore;
use super::{KeyTable, KeyWrite, TableEntries};
use crate::PIECE_WEIGHT;
use crate::snapshot::Found;

/// A bound covers two to the power of this many slots, or bounds of the level below.
const FAN_BITS: u32 = 4;
const LEVELS: usize = (KeyId::BITS / FAN_BITS) as usize;
/// An estimate of a number of rows rests on this many of them.
const SAMPLED_ROWS: usize = 64;

/// The bounds on one word of a table's rows.
pub(super) struct AgeBounds {
    /// The position of the event time among the words of a row.
    pub(super) word: usize,
    /// The lowest level comes first. The last has at most one bound.
    levels: [Vec<i64>; LEVELS],
}

/// One search for the rows whose event times are `latest` or earlier.
struct AgeSearch<'a> {
    store: &'a TableStore,
    latest: i64,
    found: Vec<KeyId>,
    /// The search stops once it has found so many rows, or read so many groups in vain.
    effort: usize,
}

impl KeyTable {
    /// Has the table keep track of when its rows expire.
    pub(crate) fn follow_expiry(&self, expiry: Expiry) {
        assert!(self.0.expiry.set(expiry).is_ok(), "a table's rows expire in one way");
        let store = &mut *self.0.store.write();
        let column = store.value_columns.binary_search(&expiry.column).expect("a slot has the event time");
        store.ages = Some(AgeBounds::new(store.codec.words[column], store.held.end()));
    }

    /// Deletes at `time` a piece of the rows that expire `by` a time, and returns their retractions, or `None` if none is left.
    pub(crate) fn expire_piece(&self, time: CommitTime, by: CommitTime) -> Option<Chunk> {
        // The greatest time is the bound of slots that have no row.
        let latest = self.0.expiry.get()?.last_expired_micros(by).min(i64::MAX - 1);
        let mut store = self.0.store.write();
        let mut ids = store.find_aged(latest, self.0.sizes.expired_rows)?;
        let mut rows = store.slots.get_all(&ids);
        let keys = store.group.read();
        rows.truncate(store.rows_within(&keys, (&ids, &rows), &self.0.columns, PIECE_WEIGHT).max(1));
        ids.truncate(rows.len());
        let rows = store.decode_ids(&keys, &ids, &rows, &self.0.columns).with_diffs(vec![-1; ids.len()]);
        let entries = TableEntries {
            keys: rows.project(self.0.format.key.iter().copied()),
            ids: ids.into(),
            old: Found { groups: rows.positions().collect(), rows },
            versions: [store.version, keys.version],
        };
        if store.group.is_shared() {
            keys.remember(entries.keys.clone(), Arc::clone(&entries.ids));
        }
        drop(keys);
        drop(store);
        let deletes = Vec::from_iter(entries.old.groups.iter().map(|&row| KeyWrite { key: row, row, is_put: false }));
        self.write(time, &entries, &deletes, &entries.old.rows);
        Some(entries.old.rows)
    }

    /// One of `times` by which about this many `rows` expire among them, if so many do.
    pub(crate) fn expiry_after(&self, times: &Range<CommitTime>, rows: usize) -> Option<CommitTime> {
        let expiry = self.0.expiry.get()?;
        let [before, last] = [times.start, times.end].map(|time| CommitTime(time.0.saturating_sub(1)));
        let micros = expiry.last_expired_micros(before).saturating_add(1)..=expiry.last_expired_micros(last);
        Some(expiry.of(self.0.store.read().age_after(micros, rows)?)).filter(|time| times.contains(time))
    }
}

impl AgeBounds {
    /// Bounds that are as low as can be, for this many `ids`.
    fn new(word: usize, ids: usize) -> Self {
        let level = |level: usize| vec![i64::MIN; ids.div_ceil(1 << (FAN_BITS * (level as u32 + 1)))];
        Self { word, levels: std::array::from_fn(level) }
    }

    pub(super) fn bytes(&self) -> usize {
        self.levels.iter().map(|level| size_of_val(&**level)).sum()
    }

    /// Notes that `id` has a row with this event time.
    #[inline]
    pub(super) fn lower(&mut self, id: KeyId, micros: i64) {
        let mut at = id as usize;
        for level in &mut self.levels {
            at >>= FAN_BITS;
            match level.get_mut(at) {
                Some(bound) if *bound <= micros => return,
                Some(bound) => *bound = micros,
                None => level.extend(std::iter::repeat_n(i64::MAX, at - level.len()).chain([micros])),
            }
        }
    }

    /// Whether some row may have an event time that is `latest` or earlier.
    fn may_have(&self, latest: i64) -> bool {
        self.levels[LEVELS - 1].iter().any(|&bound| bound <= latest)
    }

    /// Searches below one bound, and raises it as far as it can.
    fn visit(&mut self, level: usize, at: usize, search: &mut AgeSearch<'_>) -> i64 {
        if self.levels[level][at] <= search.latest && search.effort > 0 {
            let below = at << FAN_BITS..(at + 1) << FAN_BITS;
            let mut least = i64::MAX;
            if let Some(lower) = level.checked_sub(1) {
                for at in below.start..below.end.min(self.levels[lower].len()) {
                    least = least.min(self.visit(lower, at, search));
                }
            } else {
                let found_before = search.found.len();
                for id in below.map(|id| id as KeyId) {
                    let micros = search.store.present_word(id, self.word).unwrap_or(i64::MAX);
                    search.found.extend((micros <= search.latest).then_some(id));
                    least = least.min(micros);
                }
                search.effort = search.effort.saturating_sub((search.found.len() - found_before).max(1));
            }
            self.levels[level][at] = least;
        }
        self.levels[level][at]
    }
}

impl TableStore {
    /// The ids of up to about `max_rows` rows whose event times are `latest` or earlier. Only `None` says that there are none.
    fn find_aged(&mut self, latest: i64, max_rows: usize) -> Option<Vec<KeyId>> {
        let mut ages = self.ages.take_if(|ages| ages.may_have(latest))?;
        let mut search = AgeSearch { store: self, latest, found: Vec::new(), effort: max_rows };
        ages.visit(LEVELS - 1, 0, &mut search);
        let found = search.found;
        self.ages = Some(ages);
        Some(found)
    }

    /// The event time by which about this many `rows` are among `times`, if so many are. It reads only a sample.
    fn age_after(&self, times: RangeInclusive<i64>, rows: usize) -> Option<i64> {
        let ages = self.ages.as_ref().filter(|ages| ages.may_have(*times.end()))?;
        let stride = (rows / SAMPLED_ROWS).max(1);
        let mut random = fastrand::Rng::with_seed(0);
        let ids = (0..self.held.end()).step_by(stride).map(|first| (first + random.usize(..stride)) as KeyId);
        let sample = ids.filter_map(|id| self.present_word(id, ages.word)).filter(|micros| times.contains(micros));
        let mut sample = Vec::from_iter(sample);
        let nth = (rows / stride).saturating_sub(1);
        (sample.len() > nth + 1).then(|| *sample.select_nth_unstable(nth).1)
    }

    /// One word of the row that `id` has now, if it has one. The id need not be in use.
    #[inline]
    fn present_word(&self, id: KeyId, word: usize) -> Option<i64> {
        let row = self.held.has(id).then(|| self.slots.get(id))?;
        (!self.codec.shape.is_vacant(row)).then(|| row.word(word))
    }
}
