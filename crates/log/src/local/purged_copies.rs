//! Repeats each purge in the [copies](super::outage_copies) that were made of a lone server's log before it.
//!
//! A copy may have the only rows that a wrong clock has expired, so it cannot just be deleted. It is a log of its own: it is
//! given the purge, and runs until it has compacted the rows away.
//!
//! Invariant: a copy's commit time advances only by the time that it runs, so it expires no row that the true time has not.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Purge, PurgeMethod};
use deltaflow_model::{Chunk, CommitTime, Op, Result, Table, Type, Value};
use deltaflow_scalar::Expr;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::outage_copies::list_copies;
use super::{TICKS, failed};
use crate::tasks::spawn;
use crate::{Clock, Log, Position, Sequencer, TickPolicy, Writer};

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
    let position = crate::sequencer::recover(&log).await?.position;
    fs::write(&marker, "").map_err(failed("create", &marker))?;
    let clock = Arc::new(CopysClock(position.time, Instant::now()));
    let sequencer = Sequencer::configured(TickPolicy::default(), BUDGET_BYTES, log.clone(), clock, 0);
    let writer = Writer::start(log.clone(), sequencer.link());
    let mut purged_before = position.next;
    // The files that a snapshot replaces have been deleted once the next one is published.
    let mut trimmed_in = None;
    while marker.exists() {
        if let Some((purge, source)) = next_purge(purges) {
            let catalog = writer.head().await?.catalog;
            if let Some(table) = counterpart(&purge.table, &source, &catalog) {
                let condition = match delete_lost_rows(&purge, original, table, &writer).await? {
                    // Those deletes have left tombstones, which have the purged keys.
                    true if let Some(versioning) = table.versioning => Expr::Column(versioning.mark, Type::Bool),
                    true => Expr::boolean(false),
                    false => purge.condition_within(table.fields.len()),
                };
                purged_before = purge_copy(table, condition, &purge.keys, &writer).await?.next;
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

/// Purges a `table` of the `copy`, and returns the position after that.
async fn purge_copy(table: &Table, condition: Expr, keys: &[Vec<Value>], copy: &Writer) -> Result<Position> {
    loop {
        let catalog = copy.head().await?.catalog;
        let edits = catalog.purge_edits_with(table.id, condition.clone(), keys.to_vec(), PurgeMethod::Rebuild);
        if let Some(after) = copy.change_catalog(CatalogChange { version: catalog.version(), edits }).await? {
            return Ok(after);
        }
    }
}

fn next_purge(purges: &PendingPurges) -> Option<(Arc<Purge>, Arc<Catalog>)> {
    purges.borrow().front().cloned()
}

/// The table that the catalog of a `copy` has in place of this `table` of the `original`.
fn counterpart<'a>(table: &Arc<Table>, original: &Catalog, copy: &'a Catalog) -> Option<&'a Arc<Table>> {
    let purged = original.purged_table(table);
    let former = copy.tables().filter(|former| purged.was(former, copy.table_origin(former.id)));
    former.min_by_key(|former| copy.table_origin(former.id) != purged.origin)
}

/// A row may have changed since the copy was made, so that the condition of a `purge` would misjudge it. Unless rows cannot
/// change, this deletes from the copy's `table` those that the `original` no longer has, and returns true. The condition still
/// judges the rows that have expired there, which are what the copy is for, and the former values of the rows that remain.
///
/// A row is known by its key, or else by all its values. Nothing ties it to a later form that differs in those, so it goes even
/// if it has only been updated. See `journal/bugs/bug-keeper-06-copy-is-purged-of-other-rows.md`.
async fn delete_lost_rows(purge: &Purge, original: &Writer, table: &Table, copy: &Writer) -> Result<bool> {
    let is_read_only = copy.head().await?.catalog.check_not_replicated(&table.name).is_err();
    if is_read_only || table.only_grows() && purge.table.only_grows() {
        return Ok(false);
    }
    let is_keyed = !table.key.is_empty();
    let identity = if is_keyed { table.key.clone() } else { (0..table.fields.len()).collect() };
    let identities = |rows: &Chunk| rows.hashes(identity.iter().copied());

    // Count the copies of each row that the original has. It has none if the table has been dropped or truncated since.
    original.log().snapshot_through(purge.table.purged_at).await?;
    let mut present = original.log().latest_base(&[purge.table.id]).await?;
    let later = present.position.catalog.table(purge.table.id).unwrap_or(&purge.table);
    let expiry = table.event_time.zip(later.expired_through(present.position.time));
    let mut kept = HashMap::<u64, u32>::new();
    while let Some((_, op, rows)) = present.next().await? {
        original.keep_from(present.position.next);
        for row in identities(&rows) {
            let copies = kept.entry(row).or_default();
            *copies = match op {
                Op::Upsert if is_keyed => 1,
                Op::Upsert => copies.saturating_add(1),
                Op::Delete => copies.saturating_sub(1),
            };
        }
    }

    let has_columns = purge.condition.columns().iter().all(|&column| column < table.fields.len());
    // Even a purge of nothing applies the deferred changes, so that the files hold just the copy's rows.
    purge_copy(table, Expr::boolean(false), &[], copy).await?;
    copy.log().snapshot_through(copy.head().await?.time).await?;
    let mut copied = copy.log().latest_base(&[table.id]).await?;
    while let Some((.., rows)) = copied.next().await? {
        copy.keep_from(copied.position.next);
        // Without a key, each copy that the original has spares just one here.
        let spare = |row| {
            let copies = kept.get_mut(&row).filter(|copies| **copies > 0);
            copies.map(|copies| *copies -= u32::from(!is_keyed)).is_some()
        };
        let is_kept = Vec::from_iter(identities(&rows).into_iter().map(spare));
        let has_expired = |row: usize| expiry.is_some_and(|(at, through)| rows.column(at).words()[row] <= through.0);
        let judged = rows.filter(|row| if is_kept[row] { has_columns } else { has_expired(row) });
        let doomed = Chunk::concat(&[rows.filter(|row| !is_kept[row] && !has_expired(row)), purge.find_in(&judged)]);
        for rows in doomed.pieces(DELETED_WEIGHT).filter(|rows| !rows.is_empty()) {
            delete_however_late(table, rows, copy).await?;
        }
    }
    Ok(true)
}

/// Deletes `rows` from the `copy`. Only rows that come with a change of the catalog can be exempt from their table's lateness.
async fn delete_however_late(table: &Table, rows: Chunk, copy: &Writer) -> Result<()> {
    loop {
        let catalog = copy.head().await?.catalog;
        let change = CatalogChange { version: catalog.version(), edits: Vec::new() };
        let writes = vec![(table.id, Op::Delete, rows.clone())];
        if copy.transact_with_change(change, &catalog, writes, Some(Vec::new()), None, &mut None).await?.is_ok() {
            return Ok(());
        }
    }
}
