//! Continuous backup: the log is shipped to a place as it grows, and can be recovered from there as of any moment.
//!
//! ```text
//! owner/     ID.CHECKSUM.log                               which log the place belongs to
//! ticks/N/   FIRST-NEXT-TIME-TABLES-ERASED.CHECKSUM.ticks  a shipment: some ticks, with their segments
//! imported/N/ TICK-NUMBER-ERASED-ROWS.CHECKSUM.parquet     a file that a tick has imported
//! bases/     TIME-NEXT-ERASED.CHECKSUM.base                a snapshot's manifest
//! tables/, snapshots/                                      the files that those name
//! purges/    TIME.CHECKSUM.purge, TIME.CHECKSUM.keys       a purge whose rows are still in the place
//!            TIME-TABLES.CHECKSUM.erased                   says that the purges up to then have left it
//! ```
//!
//! The leading sequencer [ships](shipper) the ticks, and the one that compacts [keeps](keeper) the place in order.
//!
//! Invariant: nothing here needs a lock. Two sequencers that ship at once write the same ticks twice, and each name says
//! enough for a reader to ignore what a paused process has written too late. See `journal/continuous-backup.md`.

mod erasure;
mod imported;
mod keeper;
mod moment;
mod place;
mod progress;
mod purges;
mod recovery;
mod shipment;
mod shipper;

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::Result;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::time::Instant;

use self::keeper::BackupKeeper;
pub use self::moment::{TableOfMoment, parse_moment};
pub use self::place::ContinuousBackup;
pub use self::progress::BackupProgress;
pub(crate) use self::progress::BackupReporter;
use self::progress::ShippingReport;
pub use self::purges::LaterPurge;
pub use self::recovery::RecoveredMoment;
use self::shipper::Shipper;
use super::LeaseGrant;
use crate::tasks::{Task, spawn_apart};
use crate::{BlobStore, Log, Position, SequencerLink};

/// A sequencer goes on shipping for this long after it has lost the lead, which under load it often gets back at once.
const SHIP_AFTER_LEADING: Duration = Duration::from_secs(2);

/// Opens the place of a continuous backup. It is called again after each failure, so an engine starts while the place is down.
pub type OpenBackupPlace = Arc<dyn Fn() -> BoxFuture<'static, Result<Arc<dyn BlobStore>>> + Send + Sync>;

/// Where a log is backed up continuously, and how.
#[derive(Clone)]
pub struct BackupSettings {
    /// The place as the operator has named it. Under another name, the backup begins again.
    pub name: String,
    /// The way to that place.
    pub open: OpenBackupPlace,
    /// For how long every moment can be recovered.
    pub keep: Duration,
    /// No rows are admitted while the backup trails the log by more than this.
    pub max_lag: Option<Duration>,
}

/// Runs one sequencer's share of the work. It stops when dropped.
pub(crate) struct BackupTasks {
    context: BackupContext,
    shipper: Option<(Task, Instant)>,
    keeper: Option<(Task, u64)>,
}

/// What the shipper and the keeper both need.
#[derive(Clone)]
struct BackupContext {
    log: Log,
    link: SequencerLink,
    settings: BackupSettings,
    head: watch::Sender<Position>,
    report: watch::Sender<ShippingReport>,
}

impl BackupTasks {
    pub(crate) fn new(log: Log, link: SequencerLink, settings: BackupSettings) -> Self {
        let context =
            BackupContext { log, link, settings, head: watch::Sender::default(), report: watch::Sender::default() };
        Self { context, shipper: None, keeper: None }
    }

    /// What tells each of this sequencer's ticks how far the backup has got.
    pub(crate) fn reporter(&self) -> BackupReporter {
        BackupReporter::new(&self.context.settings, self.context.report.subscribe())
    }

    /// Starts and stops the tasks, for a sequencer that has followed the log up to `head`.
    pub(crate) fn update(&mut self, head: &Position, is_leading: bool, grant: Option<LeaseGrant>) {
        self.context.head.send_replace(head.clone());
        if is_leading {
            let start = || spawn_apart(Shipper(self.context.clone()).run());
            self.shipper = Some((self.shipper.take().map_or_else(start, |(task, _)| task), Instant::now()));
        } else if self.shipper.take_if(|(_, led_at)| led_at.elapsed() > SHIP_AFTER_LEADING).is_some() {
            self.context.report.send_modify(|report| report.shipping_trouble = None);
        }
        let epoch = grant.map(|grant| grant.epoch);
        if self.keeper.as_ref().map(|&(_, epoch)| epoch) != epoch {
            self.context.report.send_modify(|report| report.keeping_trouble = None);
            let start = |epoch| (spawn_apart(BackupKeeper { context: self.context.clone(), epoch }.run()), epoch);
            self.keeper = epoch.map(start);
        }
    }
}

impl BackupContext {
    /// The progress that the log states, if that is of this place.
    fn progress(&self) -> Option<Arc<BackupProgress>> {
        self.head.borrow().backup.clone().filter(|progress| progress.is_of(&self.settings.name))
    }

    /// Opens the place, and fails if it is another log's.
    async fn open_place(&self) -> Result<ContinuousBackup> {
        let backup = ContinuousBackup::open((self.settings.open)().await?).await?;
        let log = self.head.borrow().history_id();
        backup.claim_for(log).await.map(|()| backup)
    }
}
