//! Begins a new log from one moment of a continuous backup.
//!
//! Invariant: the new log has exactly what the old one had at that moment, less what has been purged or revoked since.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{AccessEdit, Catalog, Connector, Edit, LastingRights};
use deltaflow_model::{Code, CommitTime, Error, Result};
use futures::{StreamExt, TryStreamExt};

use super::moment::{BackupMoment, describe};
use super::place::ContinuousBackup;
use crate::compaction::Manifest;
use crate::compaction::restore::read_clock;
use crate::reader::Fetched;
use crate::{Clock, Log};

/// The moment that a log has been recovered to.
#[derive(Debug)]
pub struct RecoveredMoment {
    /// The new log has everything with a stamp up to this time, and nothing later.
    pub through: CommitTime,
    /// That time, also as a date and a time of day.
    pub moment: String,
    /// What has kept it from reaching the end of the backup, if anything.
    pub fault: Option<Error>,
    /// How far commit time runs behind the clock, so that the rows of that moment do not expire at once.
    pub clock_delay: Duration,
}

impl Log {
    /// Like [`restore`](Self::restore), from a continuous `backup`, as of this `time` or else of its end.
    pub async fn recover(
        &self,
        backup: &ContinuousBackup,
        time: Option<CommitTime>,
        clock: &dyn Clock,
        keeps_tokens: bool,
    ) -> Result<Option<RecoveredMoment>> {
        if self.has_begun().await? {
            return Ok(None);
        }
        self.check_no_foreign_blobs().await?;
        let purges = backup.unerased_purges(CommitTime::END, false).await?;
        let (moment, mut fault) = self.copy_base(backup, time).await?;
        let with_files = |mut tick: Fetched| async move {
            backup.imported_by(&tick.entry).await?.copy_into(self, &mut tick.entry).await.map(|()| tick)
        };
        let ticks = moment.ticks(None).and_then(with_files).boxed();
        let mut replay = self.replay_onto(moment.base).await?;
        // In the midst of an erasure, a purge's own tick may lack its condition, or the rows that this would find.
        match replay.apply_whole(ticks, |time| purges.made_at(time)).await? {
            Some(error) if time.is_some() => return Err(error),
            error => fault = error.or(fault),
        }
        let position = replay.position().clone();
        for table in position.catalog.stored_tables() {
            for purge in purges.of(table, position.catalog.table_origin(table.id), position.time.next()) {
                replay.purge(&purge).await?;
            }
        }
        let mut last = replay.finish().await?;
        let now = read_clock(clock).await;
        let catalog = Arc::make_mut(&mut last.position.catalog);
        if keeps_tokens && (time.is_some() || fault.is_some()) {
            revoke_since(catalog, backup, now).await?;
        }
        if time.is_some() || fault.is_some() {
            let rights = rights_since(catalog, position.time, backup).await?;
            rights.revocations().iter().try_for_each(|edit| catalog.edit(edit))?;
        }
        if let Some(time) = time {
            rewind(&mut last, time, now)?;
        }
        let clock_delay = last.position.catalog.clock_delay();
        let through = self.begin_from(last, clock, keeps_tokens).await?;
        Ok(Some(RecoveredMoment { through, moment: describe(through), fault, clock_delay }))
    }

    /// Copies the last base before `time` that is whole, and returns the moment that it leads to. If that is earlier than another
    /// base would have reached, it also returns what is wrong with that one.
    async fn copy_base(
        &self,
        backup: &ContinuousBackup,
        time: Option<CommitTime>,
    ) -> Result<(BackupMoment, Option<Error>)> {
        let mut first_fault: Option<(CommitTime, Error)> = None;
        for base in backup.bases_for(time).await? {
            let copy = async {
                let moment = backup.moment_from(base, time.unwrap_or(CommitTime::END)).await?;
                self.copy_snapshot(&moment.base, &*backup.store).await.map(|()| moment)
            };
            match copy.await {
                Ok(moment) if time.is_some_and(|time| moment.time < time) => break,
                Ok(moment) => {
                    let fault = first_fault.filter(|&(lost, _)| moment.time < lost).map(|(_, error)| error);
                    let fault = fault.or_else(|| moment.lost.clone());
                    return Ok((moment, fault));
                }
                Err(error) if error.code == Code::Damaged => {
                    tracing::warn!("the base of {} is not whole: {error}", base.time);
                    first_fault.get_or_insert((base.time, error));
                }
                Err(error) => return Err(error),
            }
        }
        let changed = || Error::new(Code::Unavailable, "the backup was pruned meanwhile").with_hint("Try again.");
        Err(first_fault.map_or_else(changed, |(_, error)| error))
    }
}

/// Revokes the tokens of an earlier `catalog` that the end of the `backup` lacks, or that have expired by `now`.
async fn revoke_since(catalog: &mut Catalog, backup: &ContinuousBackup, now: CommitTime) -> Result<()> {
    let read = async {
        let last = backup.moment_from(backup.bases_for(None).await?[0], CommitTime::END).await?;
        last.lost.clone().map_or(Ok(()), Err)?;
        last.catalog().await
    };
    let (latest, _) = read.await.map_err(|error| {
        error.with_hint("So it is not known which tokens have been revoked. Restore without --keep-tokens.")
    })?;
    let revoked = catalog.access().tokens().iter().filter(|&(name, token)| {
        latest.access().tokens().get(name) != Some(token) || token.expires_at.is_some_and(|expiry| expiry <= now)
    });
    let names = revoked.map(|(name, _)| name.to_string()).collect();
    catalog.edit(&Edit::Access(AccessEdit::DropTokens(names)))
}

/// Follows the rights of the `catalog` of an earlier `time` to the end of the `backup`. A damaged part of that is passed over,
/// since a recovery must not fail for it.
///
/// Ticks are read only after the last base, and between two bases where a relation with a grant has gone.
async fn rights_since(catalog: &Catalog, time: CommitTime, backup: &ContinuousBackup) -> Result<LastingRights> {
    let mut rights = LastingRights::of(catalog);
    let first = backup.bases.partition_point(|base| base.time <= time).saturating_sub(1);
    for (index, base) in backup.bases.iter().enumerate().skip(first) {
        if !rights.has_any() {
            break;
        }
        let next = backup.bases.get(index + 1);
        let next_catalog = match next {
            Some(next) => unless_damaged(backup.read_base(next).await)?.map(|base| base.position.catalog),
            None => None,
        };
        if next_catalog.as_ref().is_none_or(|catalog| !rights.can_skip_to(catalog)) {
            let follow = async {
                let moment = backup.moment_from(base, next.map_or(CommitTime::END, |next| next.time)).await?;
                moment.follow_catalog(|at, _, after| _ = (at >= time).then(|| rights.follow(after))).await?;
                moment.lost.map_or(Ok(()), Err)
            };
            unless_damaged(follow.await)?;
        }
        next_catalog.inspect(|catalog| rights.follow(catalog));
    }
    Ok(rights)
}

fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.code == Code::Damaged => {
            tracing::warn!("a grant that was revoked may be back, so check SHOW GRANTS: {error}");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

/// Has a snapshot stay as it was at `time`. Its sources would read again all that came later, so they are paused. And if rows could
/// expire, commit time goes on from then and not from `now`.
fn rewind(snapshot: &mut Manifest, time: CommitTime, now: CommitTime) -> Result<()> {
    snapshot.position.time = time;
    let catalog = Arc::make_mut(&mut snapshot.position.catalog);
    let may_expire = catalog.tables().any(|table| table.retention.is_some());
    let mut edits = vec![Edit::DelayClock(if may_expire { now.since(time) } else { Duration::ZERO })];
    for source in catalog.connectors().filter(|connector| connector.is_external()) {
        edits.push(Edit::Connect(Arc::new(Connector { paused: true, ..(**source).clone() })));
    }
    edits.iter().try_for_each(|edit| catalog.edit(edit))
}
