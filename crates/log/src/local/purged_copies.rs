//! Repeats each purge in the [copies](super::outage_copies) that were made of a lone server's log before it.
//!
//! A copy may have the only rows that a wrong clock has expired, so it cannot just be deleted. It is a log of its own: it is
//! given the purge, and runs until it has compacted the rows away.
//!
//! Invariant: a copy's commit time advances only by the time that it runs, so it expires no row that the true time has not.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, Purge, PurgeMethod};
use deltaflow_model::{CommitTime, Result};
use tokio::time::{Instant, sleep};

use super::outage_copies::list_copies;
use super::{TICKS, failed};
use crate::tasks::spawn;
use crate::{Clock, Log, Sequencer, TICK, Writer};

const CHECK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// A file that is in a copy until its purges have been compacted, so that a restart carries on with that.
const UNFINISHED: &str = "purging";
/// A copy takes no rows, so its sequencer needs only enough to compact.
const BUDGET_BYTES: usize = 64 << 20;

/// A clock that goes on from a copy's last tick.
struct CopysClock(CommitTime, Instant);

impl Clock for CopysClock {
    fn now(&self) -> Option<CommitTime> {
        Some(self.0.saturating_add(self.1.elapsed()))
    }
}

/// Repeats the purges that the `original` log gets in each of its copies in `folder`, until the future is dropped.
pub async fn keep_purging_copies(folder: &Path, original: &Writer) -> Infallible {
    let mut tasks = BTreeMap::new();
    loop {
        if original.latest().catalog.may_have_purged() {
            let copies = list_copies(folder);
            tasks.retain(|copy, _| copies.contains(copy));
            for (made, copy) in copies {
                tasks.entry((made, copy.clone())).or_insert_with(|| spawn(follow(copy, made, original.clone())));
            }
        }
        sleep(CHECK_EVERY).await;
    }
}

/// Repeats in one `copy` the purges after the time `done`.
async fn follow(copy: PathBuf, mut done: CommitTime, original: Writer) {
    // A copy that somebody has served has checkpoints, and rows of its own.
    while copy.join(TICKS).exists() && !copy.join("checkpoints").exists() {
        if (next_purge(&original, done).is_some() || copy.join(UNFINISHED).exists())
            && let Err(error) = run(&copy, &mut done, &original).await
        {
            tracing::warn!("cannot purge {} yet. You may delete it instead: {error}", copy.display());
            sleep(RETRY_AFTER).await;
        }
        sleep(CHECK_EVERY).await;
    }
}

/// Runs the `copy` until its log begins after its last purge.
async fn run(copy: &Path, done: &mut CommitTime, original: &Writer) -> Result<()> {
    let log = Log::open(copy)?;
    // What an earlier release has left is the way back to that release, which could not read this one's ticks.
    let position = crate::sequencer::recover(&log).await?.position;
    if position.history_id() == 0 {
        tracing::warn!("{} is an earlier release's, and keeps the purged rows until it is deleted", copy.display());
        *done = CommitTime::END;
        return Ok(());
    }
    let marker = copy.join(UNFINISHED);
    fs::write(&marker, "").map_err(failed("create", &marker))?;
    let clock = Arc::new(CopysClock(position.time, Instant::now()));
    let sequencer = Sequencer::configured(TICK, BUDGET_BYTES, log.clone(), clock, 0);
    let writer = Writer::start(log.clone(), sequencer.link());
    let mut purged_before = position.next;
    // The files that a snapshot replaces have been deleted once the next one is published.
    let mut trimmed_in = None;
    while marker.exists() {
        if let Some(purge) = next_purge(original, *done) {
            let catalog = writer.head().await?.catalog;
            if let Some(edits) = edits_for(&purge, &original.latest().catalog, &catalog) {
                let change = CatalogChange { version: catalog.version(), edits };
                let Some(after) = writer.change_catalog(change).await? else { continue };
                purged_before = after.next;
                trimmed_in = None;
            }
            *done = purge.table.purged_at;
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

fn next_purge(original: &Writer, after: CommitTime) -> Option<Arc<Purge>> {
    let catalog = original.latest().catalog;
    catalog.purges_since(&Catalog::default()).find(|purge| !purge.is_erased() && purge.table.purged_at > after).cloned()
}

/// The edits that repeat a `purge` of the `original` catalog in that of a `copy`, if it has the table.
fn edits_for(purge: &Purge, original: &Catalog, copy: &Catalog) -> Option<Vec<Edit>> {
    let origin = original.table_origin(purge.table.id);
    let table = copy.tables().find(|table| copy.table_origin(table.id) == origin)?;
    Some(copy.purge_edits(table.id, purge.condition_within(table.fields.len()), PurgeMethod::Rebuild))
}
