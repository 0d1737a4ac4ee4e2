//! Names, checks and drops a source's replication slots.
//!
//! Each snapshot has a slot of its own, whose name ends with the snapshot's number. An instance drops only slots with
//! lower numbers than its own, so one that has been overtaken cannot take the slot from its successor.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Connector, Flow, ReplicationState};
use deltaflow_model::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::history::HistoryMark;
use crate::postgres::connection::{PostgresConnection, malformed};
use crate::postgres::literal;
use crate::postgres::startup::{ConnectionMode, connect};
use crate::report::StallMonitor;

/// How much of a source's name goes in a slot's name, which may have 63 bytes.
const MAX_NAME_BYTES: usize = 30;
/// How long to wait for the process that used a slot to end, before looking again.
const RELEASE_PAUSE: Duration = Duration::from_millis(50);
/// How often, and how far apart, a gateway tries to drop the slot of a source that has been dropped.
const DROP_ATTEMPTS: u32 = 60;
const DROP_PAUSE: Duration = Duration::from_secs(10);
/// Why a slot is lost if the server has been restored from a copy.
pub(super) const GONE_BACK: &str = "PostgreSQL has gone back to before changes that this source has applied";
/// Why a slot is lost if this cluster has been restored from a backup.
pub(super) const LEFT_TO_ORIGINAL: &str =
    "a backup is restored here, and the slot is the original cluster's; drop it yourself if that cluster is gone";

/// A position in PostgreSQL's write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lsn(pub u64);

/// A source's offsets, as the log stores them.
#[derive(Serialize, Deserialize)]
pub(super) struct SlotOffsets {
    pub slot: String,
    /// The tables hold exactly the transactions that committed before this position.
    pub lsn: String,
    /// The members of the last [`AppliedCommit`]. Release 0.1.0 wrote neither.
    last_commit: Option<String>,
    last_commit_time: Option<u64>,
    /// The [`HistoryMark`] of the WAL that `lsn` is in. Releases before 0.5.0 did not write it.
    history: Option<String>,
}

/// The last transaction that has changed the tables. A server that has been restored from a copy reuses positions in
/// its WAL, so a source shows that the history is still its own by finding this commit again.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct AppliedCommit {
    /// Where the commit's record begins. No other transaction has been applied from there on.
    pub start: Lsn,
    /// When it committed, in PostgreSQL's microseconds, or `None` if there is no such transaction, as after a snapshot.
    pub time: Option<u64>,
}

/// The state of a slot in PostgreSQL.
pub(super) struct SlotStatus {
    /// Whether the server has removed WAL that the slot needs.
    is_invalidated: bool,
    confirmed: Lsn,
}

/// Chooses how the names of a new source's slots begin. It is random, since other clusters may read the same server.
pub(super) fn new_prefix(source: &str) -> String {
    let plain = source.chars().map(|it| if it.is_ascii_alphanumeric() { it.to_ascii_lowercase() } else { '_' });
    format!("deltaflow_{}_{:08x}", String::from_iter(plain.take(MAX_NAME_BYTES)), fastrand::u32(..))
}

/// The name of the slot of the latest snapshot.
pub(super) fn current(state: &ReplicationState) -> String {
    format!("{}_{}", state.slot.as_deref().unwrap_or_default(), state.snapshots_begun)
}

/// Fails, with advice, if the server's settings leave the source no way to create a slot, once it has dropped its
/// `own_slots`.
pub(super) async fn check_can_create(control: &mut PostgresConnection, own_slots: usize) -> Result<()> {
    let query = format!(
        "SELECT CASE WHEN current_setting('wal_level') <> 'logical' THEN 'set wal_level = logical' \
         WHEN count(*) - {own_slots} >= current_setting('max_replication_slots')::int THEN 'raise max_replication_slots' END \
         FROM pg_replication_slots"
    );
    let Some(advice) = control.query_value(&query).await? else { return Ok(()) };
    Err(Error::new(
        Code::Unavailable,
        format!("cannot create a replication slot: {advice} in PostgreSQL, and restart it"),
    ))
}

/// Returns the state of a slot, or `None` if it does not exist.
pub(super) async fn status(control: &mut PostgresConnection, slot: &str) -> Result<Option<SlotStatus>> {
    let query =
        format!("SELECT wal_status, confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = {}", literal(slot));
    let reply = control.query(&query).await?;
    let Some([wal_status, confirmed]) = reply.rows.first().map(Vec::as_slice) else { return Ok(None) };
    let confirmed = confirmed.as_deref().map_or(Ok(Lsn(0)), str::parse)?;
    Ok(Some(SlotStatus { is_invalidated: wal_status.as_deref() == Some("lost"), confirmed }))
}

/// Creates a slot in a transaction that has just begun, which gets the slot's snapshot. Returns the slot's position.
pub(super) async fn create(connection: &mut PostgresConnection, slot: &str, has_failover: bool) -> Result<Lsn> {
    let options = if has_failover { "(SNAPSHOT 'use', FAILOVER)" } else { "USE_SNAPSHOT" };
    let created = connection.query(&format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput {options}")).await?;
    created.rows.first().and_then(|row| row.get(1)?.as_ref()).ok_or_else(malformed)?.parse()
}

/// Lets standbys synchronize a slot that was created without that option, by an earlier release or on a standby.
pub(super) async fn enable_failover(connection: &mut PostgresConnection, slot: &str) -> Result<()> {
    let lacks_it = format!("SELECT 1 FROM pg_replication_slots WHERE slot_name = {} AND NOT failover", literal(slot));
    if connection.query_value(&lacks_it).await?.is_some() {
        connection.query(&format!("ALTER_REPLICATION_SLOT {slot} (FAILOVER)")).await?;
    }
    Ok(())
}

/// Ends the connection of whichever instance is using a slot, and waits until the slot is free.
pub(super) async fn take_over(control: &mut PostgresConnection, slot: &str) -> Result<()> {
    let query = format!(
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = {}",
        literal(slot)
    );
    // A process that is paused does not end, although each query is answered at once.
    let stalls = control.stalls();
    let released = async {
        while control.query_value(&query).await?.is_some() {
            sleep(RELEASE_PAUSE).await;
        }
        Ok(())
    };
    stalls.watch(released).await
}

/// Fails unless a slot with this `status` can give every transaction after `lsn`. `wal_end` is where the server's WAL
/// ends. Returns the position up to which the slot has been confirmed.
pub(super) fn check_resumable(
    source: &str,
    slot: &str,
    status: Option<SlotStatus>,
    lsn: Lsn,
    wal_end: Lsn,
) -> Result<Lsn> {
    let why = match status {
        None => "it does not exist, as happens when it is dropped or the server fails over",
        Some(SlotStatus { is_invalidated: true, .. }) => {
            "PostgreSQL has removed WAL that it needed (see max_slot_wal_keep_size)"
        }
        Some(SlotStatus { confirmed, .. }) if confirmed > lsn => {
            "it has moved past changes that this source lacks, as when another client reads it"
        }
        Some(_) if wal_end < lsn => GONE_BACK,
        Some(SlotStatus { confirmed, .. }) => return Ok(confirmed),
    };
    Err(lost(source, slot, why))
}

/// The error of a `source` whose slot cannot give it the transactions that it lacks.
pub(super) fn lost(source: &str, slot: &str, why: &str) -> Error {
    let message = format!(
        "replication slot {slot} is lost: {why}. The tables keep their last rows. To load them again, run \
         ALTER SOURCE {source} RESNAPSHOT"
    );
    Error::new(Code::HistoryGone, message)
}

/// Where the server's WAL ends.
pub(super) async fn wal_end(control: &mut PostgresConnection) -> Result<Lsn> {
    let query = "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END";
    control.query_value(query).await?.ok_or_else(malformed)?.parse()
}

/// Returns the name and the number of each slot that the source has.
pub(super) async fn list(control: &mut PostgresConnection, state: &ReplicationState) -> Result<Vec<(String, u64)>> {
    let Some(prefix) = state.slot.as_ref().map(|prefix| format!("{prefix}_")) else { return Ok(Vec::new()) };
    let listing =
        format!("SELECT slot_name FROM pg_replication_slots WHERE starts_with(slot_name, {})", literal(&prefix));
    let names = control.query(&listing).await?.rows.into_iter().flatten().flatten();
    Ok(names.filter_map(|slot| slot.strip_prefix(&prefix)?.parse().ok().map(|number| (slot, number))).collect())
}

/// Drops the source's slots whose numbers are below `number`.
pub(super) async fn drop_before(control: &mut PostgresConnection, state: &ReplicationState, number: u64) -> Result<()> {
    for (slot, its_number) in list(control, state).await? {
        if its_number < number {
            take_over(control, &slot).await?;
            let name = literal(&slot);
            control
                .query(&format!(
                    "SELECT pg_drop_replication_slot({name}) FROM pg_replication_slots WHERE slot_name = {name}"
                ))
                .await?;
        }
    }
    Ok(())
}

/// Drops the slots of a connector that has been dropped, which would otherwise keep the server's WAL for ever.
pub(crate) async fn release_slot(connector: Arc<Connector>) {
    let Flow::PostgresSource(inflow) = &connector.flow else { return };
    if inflow.state.slot.is_none() {
        return;
    }
    for attempt in 1..=DROP_ATTEMPTS {
        let dropped = async {
            let mut control =
                connect(&connector, ConnectionMode::Ordinary, "deltaflow", &StallMonitor::default()).await?;
            drop_before(&mut control, &inflow.state, u64::MAX).await
        };
        match dropped.await {
            Ok(()) => return,
            Err(error) if attempt == DROP_ATTEMPTS => {
                tracing::warn!("drop the replication slot {} by hand, since {error}", current(&inflow.state));
            }
            Err(_) => sleep(DROP_PAUSE).await,
        }
    }
}

impl SlotOffsets {
    /// Returns the JSON that records that the slot has been read up to `lsn`.
    pub(super) fn encode(slot: &str, lsn: Lsn, last: AppliedCommit, history: HistoryMark) -> String {
        let offsets = Self {
            slot: slot.into(),
            lsn: lsn.to_string(),
            last_commit: Some(last.start.to_string()),
            last_commit_time: last.time,
            history: Some(history.to_string()),
        };
        serde_json::to_string(&offsets).expect("it is plain data")
    }

    pub(super) fn history(&self) -> Result<Option<HistoryMark>> {
        self.history.as_deref().map(str::parse).transpose()
    }

    pub(super) fn last_commit(&self) -> Result<AppliedCommit> {
        let start = self.last_commit.as_ref().unwrap_or(&self.lsn).parse()?;
        Ok(AppliedCommit { start, time: self.last_commit_time })
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let half = |digits| u32::from_str_radix(digits, 16).map(u64::from).map_err(|_| malformed());
        let (high, low) = text.split_once('/').ok_or_else(malformed)?;
        Ok(Self(half(high)? << 32 | half(low)?))
    }
}
