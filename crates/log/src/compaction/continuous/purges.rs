//! Says what a purge takes out of the moments before it.
//!
//! It takes the rows that met its condition then, and every earlier form of the rows that it has removed, by their keys.
//!
//! Invariant: a purge's record is in the place before its tick is, and its keys before any piece has been rewritten for it.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use deltaflow_catalog::{Catalog, CatalogChange, Purge, PurgedTable};
use deltaflow_model::{Chunk, CommitTime, Result, Table, TableId, Value};
use deltaflow_wire::Format;
use futures::TryStreamExt;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::place::{BaseName, ContinuousBackup, PURGES, TableMask};
use crate::log::unreadable;
use crate::tasks::offload;
use crate::{BlobName, PlainTables};

const FORMAT: Format = Format::tagged("backup purges");
const RECORD_EXTENSION: &str = "purge";
/// The extension of a record that has the keys too.
const KEYS_EXTENSION: &str = "keys";

/// A purge, with what it takes to repeat it in the earlier moments of a continuous backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaterPurge {
    pub(crate) time: CommitTime,
    purge: Arc<Purge>,
    table: PurgedTable,
}

/// Some purges in order, which have their keys.
#[derive(Default)]
pub(super) struct PurgeSet {
    purges: Vec<LaterPurge>,
    /// Each purge as it applies to each former table. It is remembered since its keys may be many.
    fitted: Mutex<HashMap<FittedKey, Arc<Purge>>>,
}

/// A purge's place in its set, and a former table.
type FittedKey = (usize, Arc<Table>);

impl LaterPurge {
    /// The purges in a `change` that was made at `time`, and that has led to this `catalog`.
    pub(crate) fn among(change: &CatalogChange, time: CommitTime, catalog: &Catalog) -> Vec<Self> {
        let later = |purge: &Arc<Purge>| Self { time, purge: purge.clone(), table: catalog.purged_table(&purge.table) };
        change.purges().map(later).collect()
    }
}

impl PurgeSet {
    pub(super) fn new(purges: Vec<LaterPurge>) -> Self {
        Self { purges, fitted: Mutex::default() }
    }

    /// The time of the last purge, and the tables that any may concern.
    pub(super) fn reach(&self) -> Option<(CommitTime, TableMask)> {
        let masks = self.purges.iter().flat_map(|it| it.table.names.iter().map(|name| mask_of(name, it.table.origin)));
        let tables = masks.fold(0, |all, mask| all | mask);
        Some((self.purges.last()?.time, tables))
    }

    /// The purges that were made at this `time`.
    pub(super) fn made_at(&self, time: CommitTime) -> Vec<Arc<Purge>> {
        self.purges.iter().filter(|it| it.time == time).map(|it| it.purge.clone()).collect()
    }

    /// How many of the purges were made at this time or later.
    pub(super) fn count_from(&self, time: CommitTime) -> usize {
        self.purges.iter().filter(|purge| purge.time >= time).count()
    }

    /// The purges that concern the rows which were written at `time` to this `table` with this `origin`.
    pub(super) fn of(&self, table: &Arc<Table>, origin: TableId, time: CommitTime) -> Vec<Arc<Purge>> {
        let mut fitted = self.fitted.lock().expect("nothing panics while holding this lock");
        let later = self.purges.iter().enumerate().filter(|(_, it)| it.time >= time && it.table.was(table, origin));
        let fit = |(place, later): (usize, &LaterPurge)| {
            fitted.entry((place, table.clone())).or_insert_with(|| later.purge.for_former(table).into()).clone()
        };
        later.map(fit).collect()
    }
}

impl ContinuousBackup {
    /// Records `purges`, which are in order.
    pub(super) async fn record_purges(&self, purges: &[LaterPurge]) -> Result<()> {
        for together in purges.chunk_by(|this, that| this.time == that.time) {
            self.put(&format!("{PURGES}/{}", together[0].time), RECORD_EXTENSION, FORMAT.encode(&together)).await?;
        }
        Ok(())
    }

    /// The purges up to `through` whose rows may still be in the place. If the caller `may_write`, their keys are saved there.
    pub(super) async fn unerased_purges(&self, through: CommitTime, may_write: bool) -> Result<PurgeSet> {
        let is_wanted = |&time: &CommitTime| self.erased_through() < time && time <= through;
        let times = Vec::from_iter(self.purge_records.iter().map(|&(time, _)| time).filter(is_wanted).dedup());
        let mut purges = Vec::new();
        for time in times {
            let mut found = self.read_purges(time, KEYS_EXTENSION).await?;
            if found.is_none() {
                let mut recorded = self.read_purges(time, RECORD_EXTENSION).await?.unwrap_or_default();
                for later in &mut recorded {
                    self.add_keys(later, PurgeSet::new(purges.clone())).await?;
                }
                // A keeper may have begun to rewrite what the keys were read from, but only after it had saved its own.
                found = self.listed_again().await?.read_purges(time, KEYS_EXTENSION).await?;
                if found.is_none() && may_write {
                    self.put(&format!("{PURGES}/{time}"), KEYS_EXTENSION, FORMAT.encode(&recorded)).await?;
                }
                found.get_or_insert(recorded);
            }
            purges.extend(found.into_iter().flatten());
        }
        Ok(PurgeSet::new(purges))
    }

    /// Reads a record. One that is listed and gone has been erased meanwhile.
    async fn read_purges(&self, time: CommitTime, extension: &str) -> Result<Option<Vec<LaterPurge>>> {
        let is_it = |(at, blob): &&(CommitTime, BlobName)| *at == time && blob.extension() == extension;
        let Some((_, blob)) = self.purge_records.iter().find(is_it) else { return Ok(None) };
        let decode = |bytes: Bytes| FORMAT.decode(&bytes).map_err(unreadable(blob));
        self.store.get(blob).await?.map(decode).transpose()
    }

    /// Gives a purge the keys of the rows that it has removed, unless its condition finds their earlier forms too.
    async fn add_keys(&self, later: &mut LaterPurge, earlier: PurgeSet) -> Result<()> {
        let purge = later.purge.clone();
        if purge.judges_all_forms_alike() {
            return Ok(());
        }
        // If the backup has a gap there, its last moment before the purge has to do.
        let is_before = |base: &&BaseName| base.time < later.time;
        let Some(base) = self.bases.iter().rfind(is_before) else { return Ok(()) };
        let moment = self.moment_from(base, later.time).await?;
        let earlier = Arc::new(earlier);
        let writes = || moment.writes_to(purge.table.clone(), later.table.origin, earlier.clone());

        // Only the keys that have ever met the condition are followed, so this needs no memory for the rest of the table.
        let mut candidates = BTreeSet::new();
        let mut reading = writes();
        while let Some((_, rows)) = reading.try_next().await? {
            let purge = purge.clone();
            candidates.extend(offload(move || keys_of(&purge.table, &purge.find_in(&rows))).await);
        }
        let followed = Arc::new(Purge { keys: Vec::from_iter(candidates), ..purge.of_nothing() });
        let mut held = PlainTables::default();
        let mut reading = writes();
        while let Some((op, rows)) = reading.try_next().await? {
            let followed = followed.clone();
            held.apply_to(&purge.table, op, &offload(move || followed.find_in(&rows)).await);
        }
        let removed = keys_of(&purge.table, &purge.find_in(&held.rows_of(&purge.table)));
        let keys = removed.into_iter().chain(purge.keys.iter().cloned()).sorted().dedup().collect();
        later.purge = Arc::new(Purge { keys, ..Purge::clone(&purge) });
        Ok(())
    }
}

fn keys_of(table: &Table, rows: &Chunk) -> Vec<Vec<Value>> {
    let key = |row| table.key.iter().map(|&column| rows.column(column).get(row).to_value()).collect();
    (0..rows.len()).map(key).collect()
}

/// A table is known by its origin, and across a `TRUNCATE` by its name.
pub(super) fn mask_of(name: &str, origin: TableId) -> TableMask {
    2 << (origin.0 % 31) | 1 << 32 << (xxh3_64(name.as_bytes()) % 32)
}
