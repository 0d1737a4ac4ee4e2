//! The restore that `serve` and `cluster up` perform when they are given a backup, or what is left of another engine's log.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use deltaflow_launcher::WITNESS_FOLDER;
use deltaflow_log::local::{Folder, surviving_ticks};
use deltaflow_log::{BlobStore, Clock, ContinuousBackup, Log, LogRemains, RecoveredMoment, Salvaged, parse_moment};
use deltaflow_model::CommitTime;
use deltaflow_quorum::{Bucket, Witness};

use crate::backup::{is_bucket, open_continuous};
use crate::process::explain;

/// The folder in which a store keeps its blobs.
pub(crate) const BLOBS_FOLDER: &str = "blobs";
/// The file in which the sequencer that has restored a cluster says what that has, for `cluster up` to print.
pub(crate) const REPORT_FILE: &str = "restored";
const RECOVERED: &str = "recovered the continuous backup";
const GRANTS_ARE_OLD: &str = "roles and grants are as they were at that moment, so check SHOW GRANTS. Tokens that had not been \
    revoked are kept only with --keep-tokens. SHOW SOURCES and SHOW SINKS say which of those have been paused";
const REVOCATIONS_ARE_LOST: &str = "a backup cannot know what was purged or revoked after it was made. Its tokens \
    are kept only with --keep-tokens. Check SHOW TOKENS and SHOW GRANTS, and repeat any later PURGE";

/// Initialises `log` from `source`, which is a place with an optional `@TIME`, and returns a sentence that says up to which
/// moment. Returns `None`, and changes nothing, if the log was initialised already.
pub(crate) async fn restore(log: &Log, source: &str, clock: &dyn Clock, keeps_tokens: bool) -> Result<Option<String>> {
    let (place, time) = place_and_time(source)?;
    let mut remains = LogRemains::default();
    let store: Box<dyn BlobStore> = if is_bucket(place)? {
        Box::new(Bucket::open(place, "").await.map_err(explain)?)
    } else {
        ensure!(Path::new(place).is_dir(), "there is no folder {place} to restore from");
        remains = remains_in(place.as_ref());
        Box::new(Folder::for_reading(place.as_ref()))
    };
    let restore = async {
        let backups = deltaflow_log::backup_times(&*store).await?;
        let continuous = ContinuousBackup::open(open_continuous(place).await?).await?;
        let is_continuous = match time {
            Some(time) => !continuous.is_empty() && !backups.contains(&time),
            None => continuous.end().await? > backups.last().copied(),
        };
        if is_continuous {
            let recovered = log.recover(&continuous, time, clock, keeps_tokens).await?;
            return Ok(recovered.map(|recovered| describe_recovery(place, recovered)));
        }
        if time.is_some() || !backups.is_empty() {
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
        tracing::warn!("{}", caution_about(report));
    }
    Ok(report)
}

/// Gives the gateway whose folder is `data` the audit log of the continuous backup at `source`, if there is one.
pub(crate) async fn restore_audit_log(source: &str, data: &Path) {
    let restore = async {
        let place = open_continuous(place_and_time(source)?.0);
        anyhow::Ok(deltaflow_gateway::restore_audit_log(place, data).await?)
    };
    if let Err(error) = restore.await {
        tracing::warn!("any audit log in {source} has not been restored, or not all of it: {error:#}");
    }
}

/// What the operator must check after the restore that gave this `report`.
pub(crate) fn caution_about(report: &str) -> &'static str {
    if report.starts_with(RECOVERED) { GRANTS_ARE_OLD } else { REVOCATIONS_ARE_LOST }
}

fn place_and_time(source: &str) -> Result<(&str, Option<CommitTime>)> {
    match source.rsplit_once('@').map(|(place, time)| (place, time, parse_moment(time))) {
        Some((place, _, Ok(time))) => Ok((place, Some(time))),
        // A place's own name may have the sign too.
        Some((_, time, Err(error))) if time.contains(':') && !Path::new(source).is_dir() => Err(explain(error)),
        _ => Ok((source, None)),
    }
}

fn describe_recovery(place: &str, RecoveredMoment { moment, fault, clock_delay, .. }: RecoveredMoment) -> String {
    let mut report = format!("{RECOVERED} {place} up to the stamp {moment}");
    if let Some(fault) = fault {
        report += &format!(", and nothing later: {fault}");
    }
    if !clock_delay.is_zero() {
        report += &format!(
            ". So that its rows do not expire at once, commit time goes on from then, {} s behind the clock, until you run \
             RESUME CLOCK",
            clock_delay.as_secs()
        );
    }
    report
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
