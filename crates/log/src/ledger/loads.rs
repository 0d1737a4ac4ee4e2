//! What the log remembers of the files that `deltaflow load` has sent, and for how long.
//!
//! The command keeps no state, so a file that the log has forgotten would be loaded again, after however long.
//!
//! Invariant: a load is forgotten only once loading its file again can repeat no row. That is when its table has been
//! dropped or truncated, or all its rows must have expired. See `journal/bugs/bug-load-forgets-files.md`.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use deltaflow_model::{CommitTime, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::Position;

/// Release 0.3.0, which made no notes, marked each file with this sequence plus the origin of its table.
const TABLE_MARK: i64 = 1 << 60;
const PREFIX: &str = "load-";
const HASH_DIGITS: usize = 16;

/// What the command says about a file with each batch of it. The log keeps the latest.
#[derive(Debug, Serialize, Deserialize)]
pub struct LoadNote {
    /// The origin of the table that the batch was for.
    pub table: TableId,
    /// The command's own words, which the engine does not read.
    pub text: String,
}

/// What the log remembers of one producer of the command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RememberedLoad {
    /// The producer's name, without its owner.
    pub name: String,
    /// The first and the last of each range of sequences that it has used.
    pub sequences: Vec<(i64, i64)>,
    /// The time of its last batch.
    pub time: CommitTime,
    /// How many rows the batch with its highest sequence applied.
    pub accepted: u32,
    /// The text of its last note.
    pub note: Option<String>,
}

/// The origin of the table that a producer has loaded, if its `note` or its `applied` sequences say.
pub(super) fn target_of(note: Option<&Arc<LoadNote>>, applied: &BTreeMap<i64, i64>) -> Option<TableId> {
    let marked =
        || applied.range(TABLE_MARK..2 * TABLE_MARK).next().map(|(mark, _)| TableId(mark.abs_diff(TABLE_MARK)));
    note.map(|note| note.table).or_else(marked)
}

/// The tables that files have been loaded into.
pub(super) struct LoadTargets<'a> {
    /// The table of each [file](file_of) that has a [target](target_of), or `None` if that table is gone.
    tables: HashMap<String, Option<&'a Table>>,
    now: CommitTime,
}

impl<'a> LoadTargets<'a> {
    /// Looks up the tables of these `producers`, each of which is a name and its [target](target_of).
    pub(super) fn new<'p>(now: &'a Position, producers: impl Iterator<Item = (&'p str, Option<TableId>)>) -> Self {
        let catalog = &now.catalog;
        let by_origin: HashMap<_, _> =
            catalog.tables().map(|table| (catalog.table_origin(table.id), &**table)).collect();
        let tables =
            producers.filter_map(|(name, target)| Some((file_of(name)?.to_owned(), by_origin.get(&target?).copied())));
        Self { tables: tables.collect(), now: now.time }
    }

    /// Whether `producer` is a load, and a table may still hold rows that it sent up to `last_stamp`.
    pub(super) fn may_hold_rows_of(&self, producer: &str, last_stamp: CommitTime) -> bool {
        let have_expired = |table: &Table| {
            // Former limits may have let later rows in, and a default would give the rows new event times.
            let has_default = table.event_time.is_some_and(|column| table.defaults.contains_key(&column));
            let newest = table.newest_accepted(last_stamp).filter(|_| table.former_limits.is_empty() && !has_default);
            newest.is_some() && newest <= table.expired_through(self.now)
        };
        file_of(producer).is_some_and(|file| self.tables.get(file).is_none_or(|table| !table.is_none_or(have_expired)))
    }
}

/// The name of a producer without its owner, if `deltaflow load` derived it from a table and a file. It is `load-` and
/// 16 hexadecimal digits, which more may follow.
pub(super) fn load_of(name: &str) -> Option<&str> {
    let load = name.split_once('/').map_or(name, |(_, load)| load);
    let hash = load.strip_prefix(PREFIX)?.get(..HASH_DIGITS)?;
    hash.bytes().all(|digit| digit.is_ascii_hexdigit()).then_some(load)
}

/// The owner of a load. All those whose names have none count as one owner's.
pub(super) fn loader_of(name: &str) -> &str {
    name.split_once('/').map_or("", |(owner, _)| owner)
}

/// The name of a load up to the end of its hash, which its parts, copies and repeats share.
pub(super) fn file_of(name: &str) -> Option<&str> {
    Some(&name[..name.len() - load_of(name)?.len() + PREFIX.len() + HASH_DIGITS])
}
