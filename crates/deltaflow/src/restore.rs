//! The restore that `serve` and `cluster up` perform when they are given a backup, or what is left of another engine's log.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use deltaflow_launcher::WITNESS_FOLDER;
use deltaflow_log::local::{Folder, surviving_ticks};
use deltaflow_log::{BlobStore, Clock, Log, LogRemains, Salvaged};
use deltaflow_model::CommitTime;
use deltaflow_quorum::{Bucket, Witness};

use crate::backup::is_bucket;
use crate::process::explain;

/// The folder in which a store keeps its blobs.
pub(crate) const BLOBS_FOLDER: &str = "blobs";
/// The file in which the sequencer that has restored a cluster says what that has, for `cluster up` to print.
pub(crate) const REPORT_FILE: &str = "restored";
pub(crate) const REVOCATIONS_ARE_LOST: &str = "a backup cannot know what was purged or revoked after it was made. Its tokens \
    are kept only with --keep-tokens. Check SHOW TOKENS and SHOW GRANTS, and repeat any later PURGE";

/// Initialises `log` from `source`, which is a place with an optional `@TIME`, and returns a sentence that says up to which
/// moment. Returns `None`, and changes nothing, if the log was initialised already.
pub(crate) async fn restore(log: &Log, source: &str, clock: &dyn Clock, keeps_tokens: bool) -> Result<Option<String>> {
    let timed = source.rsplit_once('@').and_then(|(place, time)| Some((place, Some(CommitTime(time.parse().ok()?)))));
    let (place, time) = timed.unwrap_or((source, None));
    let mut remains = LogRemains::default();
    let store: Box<dyn BlobStore> = if is_bucket(place)? {
        Box::new(Bucket::open(place, "").await.map_err(explain)?)
    } else {
        ensure!(Path::new(place).is_dir(), "there is no folder {place} to restore from");
        remains = remains_in(place.as_ref());
        Box::new(Folder::for_reading(place.as_ref()))
    };
    let restore = async {
        if time.is_some() || deltaflow_log::holds_backups(&*store).await? {
            let restored = log.restore(&*store, time, clock, keeps_tokens).await?;
            return Ok(restored.map(|time| format!("restored the backup {place}@{time}")));
        }
        remains.stores.push(store);
        let salvaged = log.salvage(&remains, clock, keeps_tokens).await?;
        Ok(salvaged.map(|Salvaged { through, moment, limit, purged_later }| {
            let purges = purged_later
                .iter()
                .map(|table| format!(". Repeat the later PURGE of \"{table}\", whose rows are back"));
            let purges = String::from_iter(purges);
            format!("salvaged {place} up to the stamp {through} ({moment}), and nothing later: {limit}{purges}")
        }))
    };
    let report = restore.await.map_err(explain).with_context(|| format!("cannot restore {source}"))?;
    if let Some(report) = &report {
        tracing::info!("{report}");
        tracing::warn!("{REVOCATIONS_ARE_LOST}");
    }
    Ok(report)
}

/// The ticks of a server whose `folder` this is, and the blobs and ticks of a node whose folder it is or holds.
fn remains_in(folder: &Path) -> LogRemains {
    let mut remains = LogRemains { stores: Vec::new(), ticks: surviving_ticks(folder) };
    let children = folder.read_dir().into_iter().flatten().flatten().map(|child| child.path());
    for node in children.chain([folder.into()]) {
        if node.join(BLOBS_FOLDER).is_dir() {
            remains.stores.push(Box::new(Folder::for_reading(&node.join(BLOBS_FOLDER))));
        }
        remains.ticks.push(Witness::ticks_in(&node.join(WITNESS_FOLDER)));
    }
    // A store's witness lies beside its blobs.
    if folder.ends_with(BLOBS_FOLDER) {
        remains.ticks.push(Witness::ticks_in(&folder.with_file_name(WITNESS_FOLDER)));
    }
    remains
}
