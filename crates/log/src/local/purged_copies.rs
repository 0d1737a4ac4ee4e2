//! Repeats each purge in the [copies](super::outage_copies) that were made of a lone server's log before it.
//!
//! A copy may have the only rows that a wrong clock has expired, so it cannot just be deleted. It is a log of its own: it is
//! given the purge, and runs until it has compacted the rows away.
//!
//! Invariant: a copy's commit time advances only by the time that it runs, so it expires no row that the true time has not.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Purge, PurgeMethod};
use deltaflow_model::{Chunk, CommitTime, Op, Result, Table};
use deltaflow_scalar::Expr;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::outage_copies::list_copies;
use super::{TICKS, failed};
use crate::tasks::spawn;
use crate::{Clock, Log, Position, Sequencer, TICK, Writer};

const CHECK_EVERY: Duration = Duration::from_secs(1);
const CATALOGS_KEPT_FOR: Duration = Duration::from_mins(1);
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// A file that is in a copy until its purges have been compacted, so that a restart carries on with that. A new copy has
/// it, since its last minutes may hold a purge.
pub(super) const UNFINISHED: &str = "purging";
/// A copy takes no rows, so its sequencer needs only enough to compact.
const BUDGET_BYTES: usize = 64 << 20;
/// The weight of the rows that are deleted from a copy at once.
const DELETED_WEIGHT: usize = 10_000;

/// The purges that one copy has yet to get, oldest first, each with the original's catalog after it.
type PendingPurges = watch::Sender<VecDeque<(Arc<Purge>, Arc<Catalog>)>>;

/// A clock that goes on from a copy's last tick.
struct CopysClock(CommitTime, Instant);

impl Clock for CopysClock {
    fn now(&self) -> Option<CommitTime> {
        Some(self.0.saturating_add(self.1.elapsed()))
    }
}

/// Repeats the purges that the `original` log gets in each of its copies in `folder`, until the future is dropped.
pub async fn keep_purging_copies(folder: &Path, original: &Writer) -> Infallible {
    let mut followers = BTreeMap::new();
    let mut seen = Position::default();
    loop {
        let latest = original.latest();
        if latest.catalog.may_have_purged() {
            let copies = list_copies(folder);
            followers.retain(|copy, _| copies.contains(copy));
            for (made, copy) in copies {
                let (purges, _) = followers.entry((made, copy.clone())).or_insert_with(|| {
                    let purges = PendingPurges::default();
                    (purges.clone(), spawn(follow(copy, purges, original.clone())))
                });
                let found = purges_between(original, &seen, &latest).into_iter();
                purges.send_modify(|purges| purges.extend(found.filter(|(purge, _)| purge.table.purged_at > made)));
            }
        }
        seen = latest;
        sleep(CHECK_EVERY).await;
    }
}

/// The purges between two positions, each with a catalog that has it. A catalog forgets a purge with its table's id, so this looks
/// at every one.
fn purges_between(original: &Writer, from: &Position, to: &Position) -> Vec<(Arc<Purge>, Arc<Catalog>)> {
    let times = from.time.max(to.time.saturating_sub(CATALOGS_KEPT_FOR)).0..to.time.0;
    let mut earlier = from.catalog.clone();
    let mut purges = Vec::new();
    for catalog in times.map(|time| original.catalog_at(CommitTime(time))).chain([to.catalog.clone()]) {
        if earlier.version() == to.catalog.version() {
            break;
        } else if catalog.version() > earlier.version() {
            let new = catalog.purges_since(&earlier).filter(|purge| !purge.is_erased());
            purges.extend(new.map(|purge| (purge.clone(), catalog.clone())));
            earlier = catalog;
        }
    }
    purges
}

/// Repeats the `purges` in one `copy`, as they come.
async fn follow(copy: PathBuf, purges: PendingPurges, original: Writer) {
    // A copy that somebody has served has checkpoints, and rows of its own.
    while copy.join(TICKS).exists() && !copy.join("checkpoints").exists() {
        if (next_purge(&purges).is_some() || copy.join(UNFINISHED).exists())
            && let Err(error) = run(&copy, &purges, &original).await
        {
            tracing::warn!("cannot purge {} yet. You may delete it instead: {error}", copy.display());
            sleep(RETRY_AFTER).await;
        }
        sleep(CHECK_EVERY).await;
    }
}

/// Runs the `copy` until its log begins after its last purge.
async fn run(copy: &Path, purges: &PendingPurges, original: &Writer) -> Result<()> {
    let log = Log::open(copy)?;
    let marker = copy.join(UNFINISHED);
    // What an earlier release has left is the way back to that release, which could not read this one's ticks.
    let position = crate::sequencer::recover(&log).await?.position;
    if position.history_id() == 0 {
        tracing::warn!("{} is an earlier release's, and keeps the purged rows until it is deleted", copy.display());
        purges.send_modify(VecDeque::clear);
        fs::remove_file(marker).ok();
        return Ok(());
    }
    fs::write(&marker, "").map_err(failed("create", &marker))?;
    let clock = Arc::new(CopysClock(position.time, Instant::now()));
    let sequencer = Sequencer::configured(TICK, BUDGET_BYTES, log.clone(), clock, 0);
    let writer = Writer::start(log.clone(), sequencer.link());
    let mut purged_before = position.next;
    // The files that a snapshot replaces have been deleted once the next one is published.
    let mut trimmed_in = None;
    while marker.exists() {
        if let Some((purge, source)) = next_purge(purges) {
            let catalog = writer.head().await?.catalog;
            if let Some(table) = counterpart(&purge.table, &source, &catalog) {
                let condition = match delete_lost_keys(&purge, original, table, &writer).await? {
                    true => Expr::boolean(false),
                    false => purge.condition_within(table.fields.len()),
                };
                let edits = catalog.purge_edits(table.id, condition, PurgeMethod::Rebuild);
                let change = CatalogChange { version: catalog.version(), edits };
                let Some(after) = writer.change_catalog(change).await? else { continue };
                purged_before = after.next;
                trimmed_in = None;
            }
            purges.send_modify(|purges| drop(purges.pop_front()));
            continue;
        }
        let compaction = log.compaction().await?;
        if compaction.oldest >= purged_before
            && *trimmed_in.get_or_insert(compaction.generation) < compaction.generation
        {
            return fs::remove_file(&marker).map_err(failed("delete", &marker));
        }
        sleep(CHECK_EVERY).await;
    }
    Ok(())
}

fn next_purge(purges: &PendingPurges) -> Option<(Arc<Purge>, Arc<Catalog>)> {
    purges.borrow().front().cloned()
}

/// The table that the catalog of a `copy` has in place of this `table` of the `original`. A `TRUNCATE` keeps only its definition.
fn counterpart<'a>(table: &Table, original: &Catalog, copy: &'a Catalog) -> Option<&'a Arc<Table>> {
    let has_origin_of = |id| move |other: &&Arc<Table>| copy.table_origin(other.id) == original.table_origin(id);
    let was_truncated = |other: &&Arc<Table>| {
        other.name == table.name
            && other.key == table.key
            && table.fields.starts_with(&other.fields)
            && !original.tables().any(|present| has_origin_of(present.id)(other))
    };
    copy.tables().find(has_origin_of(table.id)).or_else(|| copy.tables().find(was_truncated))
}

/// A row may have changed since the copy was made, so that the condition of a `purge` would misjudge it. If keys can tell, this
/// deletes from the copy's `table` those that the `original` no longer has, and returns true. The condition still judges the rows
/// that have expired there, which are what the copy is for, and the former values of the keys that remain.
async fn delete_lost_keys(purge: &Purge, original: &Writer, table: &Table, copy: &Writer) -> Result<bool> {
    let reads_only_keys = purge.condition.columns().iter().all(|column| table.key.contains(column));
    if table.key.is_empty() || reads_only_keys {
        return Ok(false);
    }
    let has_columns = purge.condition.columns().iter().all(|&column| column < table.fields.len());
    let keys_of = |rows: &Chunk| rows.hashes(table.key.iter().copied());
    original.log().snapshot_through(purge.table.purged_at).await?;
    let mut present = original.log().latest_base(&[purge.table.id]).await?;
    let Some(later) = present.position.catalog.table(purge.table.id) else { return Ok(false) };
    let expiry = table.event_time.zip(later.expired_through(present.position.time));
    let mut kept_keys = HashSet::new();
    while let Some((_, op, rows)) = present.next().await? {
        original.keep_from(present.position.next);
        match op {
            Op::Delete => keys_of(&rows).iter().for_each(|key| _ = kept_keys.remove(key)),
            _ => kept_keys.extend(keys_of(&rows)),
        }
    }

    copy.log().snapshot_through(copy.head().await?.time).await?;
    let mut copied = copy.log().latest_base(&[table.id]).await?;
    while let Some((_, op, rows)) = copied.next().await? {
        copy.keep_from(copied.position.next);
        let keys = keys_of(&rows);
        let lost = rows.filter(|row| op != Op::Delete && !kept_keys.contains(&keys[row]));
        let has_expired = |row: usize| expiry.is_some_and(|(at, through)| lost.column(at).words()[row] <= through.0);
        let former = rows.filter(|row| op != Op::Delete && has_columns && kept_keys.contains(&keys[row]));
        let judged = Chunk::concat(&[lost.filter(has_expired), former]);
        let doomed = Chunk::concat(&[lost.filter(|row| !has_expired(row)), purge.find_in(&judged)]);
        for rows in doomed.pieces(DELETED_WEIGHT).filter(|rows| !rows.is_empty()) {
            copy.transact(vec![(table.id, Op::Delete, rows)]).await?;
        }
    }
    Ok(true)
}
