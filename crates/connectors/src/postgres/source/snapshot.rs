//! Loads a consistent snapshot of a publication, however large, and makes it visible at one commit time.
//!
//! Invariant: the rows are read in the transaction that creates the slot, so they hold exactly the transactions that
//! the slot will not give. A snapshot that is interrupted has no effect, and is begun again.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::UpstreamTable;
use deltaflow_model::{Code, Error, Result};
use itertools::Itertools;
use tokio::sync::mpsc;

use super::encoding::DatabaseEncoding;
use super::history::ServerHistory;
use super::identity::UpstreamIdentity;
use super::missing::MissingRows;
use super::publication::{self, PublishedTable};
use super::rows::{SourceWrites, TargetTable, Tuple, TupleValue, tuple_bytes};
use super::slot::{self, AppliedCommit, SlotOffsets};
use super::{PostgresSource, ReloadedRows};
use crate::context::required_table;
use crate::offsets::SourceCommitter;
use crate::postgres::connection::{PostgresConnection, ServerMessage};
use crate::postgres::startup::ConnectionMode;
use crate::postgres::{identifier, literal, offload};

/// The most memory that the rows of one commit take. A commit takes about two ticks whatever its size, so this allows
/// about half a million narrow rows a second.
const MAX_COMMIT_BYTES: usize = 24 << 20;

impl PostgresSource<'_> {
    /// Replaces the source's slot by a new one, and the rows of its tables by those at the start of that slot.
    pub(super) async fn take_snapshot(
        &self,
        control: &mut PostgresConnection,
        published: &[PublishedTable],
    ) -> Result<()> {
        // Try the server first, so that a missing right or setting does not make staging tables at every attempt.
        let mut connection = self.connect(ConnectionMode::Replication).await?;
        lock_tables(&mut connection, published).await?;
        let latest = self.context.writer.latest();
        let slots = slot::list(control, &self.inflow(&latest)?.state).await?;
        slot::check_can_create(control, slots.len()).await?;
        let highest_slot = slots.iter().map(|(_, number)| *number).max().unwrap_or(0);
        let begun = self.create_staging_tables(published, highest_slot).await?;
        let inflow = self.inflow(&begun)?;
        let state = &inflow.state;
        slot::drop_before(control, state, state.snapshots_begun).await?;
        self.reporter.snapshotting();

        // Create the slot, which waits for the transactions that are writing to end.
        let slot = slot::current(state);
        let history = ServerHistory::read(&mut connection).await?;
        connection.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        let lsn = slot::create(&mut connection, &slot, history.has_failover_slots).await?;

        // A table that is truncated or rewritten after a snapshot was taken looks empty in that snapshot. The lock
        // prevents that from now on, and the table's file shows whether it has happened already.
        lock_tables(&mut connection, published).await?;
        if publication::describe(&mut connection, inflow).await? != published {
            return Err(Error::new(Code::Unavailable, "a published table was altered while the snapshot began"));
        }

        let mut targets = Vec::new();
        for replicated in &state.tables {
            let staging = replicated.staging.as_deref().expect("it has just been created");
            targets.push(TargetTable::new(&begun.catalog, staging, replicated)?);
        }
        let refused = required_table(&begun.catalog, &inflow.refused)?;
        let mut committer = SourceCommitter::at(self.context, self.connector.id, &begun);
        let offsets = SlotOffsets::encode(&slot, lsn, AppliedCommit { start: lsn, time: None }, history.mark);
        let identity = UpstreamIdentity::of(&slot, published).encode();
        SourceCommitter::of_identity(self.context, self.connector.id, &begun).commit_rows(identity, Vec::new()).await?;
        committer.commit_rows(offsets.clone(), Vec::new()).await?;

        // Read, decode and commit at the same time. Each stage holds at most two commits' rows.
        let (hand_over_read, mut read) = mpsc::channel(1);
        let (hand_over_decoded, mut decoded) = mpsc::channel(1);
        let commit_bytes = MAX_COMMIT_BYTES.min(self.max_stamp_bytes / 4);
        let reading = async move {
            // No lock keeps a schema from being renamed, so that another table comes to have the name.
            for (target, table) in targets.into_iter().map(Arc::new).zip(published) {
                check_has_name(&mut connection, &table.definition).await?;
                copy_table(&mut connection, &self.encoding, table, target, commit_bytes, &hand_over_read).await?;
                check_has_name(&mut connection, &table.definition).await?;
            }
            connection.query("COMMIT").await
        };
        let decoding = async move {
            let mut missing = MissingRows::default();
            while let Some((target, tuples)) = read.recv().await {
                let mut writes = SourceWrites::new(refused.clone(), self.context.writer.latest().time);
                let reloaded = self.reloaded_rows.clone();
                let decode = move || {
                    forget_blameless_values(&mut reloaded.lock(), &target, &tuples, &writes)?;
                    let rows = Vec::from_iter(tuples.iter().map(|tuple| (tuple, lsn)));
                    writes.upsert(&target, &rows).map(|()| (target, writes))
                };
                let (target, mut writes) = offload(decode).await??;
                missing.note_keys(&target, [], std::mem::take(&mut writes.refused_keys));
                let lacked = missing.of(&target) + writes.refused as u64;
                writes.writes.extend(missing.set(&target, lacked, &self.connector.name, &refused.name));
                _ = hand_over_decoded.send((missing.noted_with(&offsets), writes)).await;
            }
            Ok(())
        };
        let committing = async {
            while let Some((note, SourceWrites { writes, accepted, refused, .. })) = decoded.recv().await {
                committer.commit_rows(note, writes).await?;
                self.context.rows.add(accepted, refused);
            }
            Ok(())
        };
        tokio::try_join!(reading, decoding, committing)?;
        self.swap_in_staging_tables(state.snapshots_begun).await
    }
}

/// Forgets the `reloaded` rows among `tuples` unless it is their large values that do not fit. A row that fits, or that
/// would not without them either, deserves another snapshot when it next lacks them.
fn forget_blameless_values(
    reloaded: &mut ReloadedRows,
    target: &TargetTable,
    tuples: &[Tuple],
    writes: &SourceWrites,
) -> Result<()> {
    if reloaded.is_empty() {
        return Ok(());
    }
    for tuple in tuples {
        let key = target.table.key.iter().map(|&column| tuple[column].clone()).collect();
        let row = (target.replicated.name.clone(), key);
        let Some(left_out) = reloaded.get(&row) else { continue };
        let mut rest = tuple.clone();
        left_out.iter().for_each(|&column| rest[column] = TupleValue::Unchanged);
        if !target.may_fit(&rest) || writes.count_unfit(target, &[tuple])? == 0 {
            reloaded.remove(&row);
        }
    }
    Ok(())
}

async fn check_has_name(connection: &mut PostgresConnection, table: &UpstreamTable) -> Result<()> {
    let name = literal(&format!("{}.{}", identifier(&table.schema), identifier(&table.name)));
    if connection.query_value(&format!("SELECT to_regclass({name})::oid")).await? != Some(table.oid.to_string()) {
        return Err(Error::new(Code::Unavailable, "a published table was renamed during the snapshot"));
    }
    Ok(())
}

/// Reads no rows from each table, which needs the right to read it, and locks it until the transaction ends.
async fn lock_tables(connection: &mut PostgresConnection, published: &[PublishedTable]) -> Result<()> {
    for table in published {
        connection.query(&format!("{} LIMIT 0", selection(table))).await?;
    }
    Ok(())
}

/// The query for a table's published rows. The children of a table are published separately, unless it is partitioned.
fn selection(PublishedTable { definition: table, .. }: &PublishedTable) -> String {
    let columns = table.columns.iter().map(|column| identifier(&column.name)).join(", ");
    let only = if table.file.is_some() { "ONLY" } else { "" };
    let filter = table.filter.as_deref().unwrap_or("true");
    format!("SELECT {columns} FROM {only} {}.{} WHERE ({filter})", identifier(&table.schema), identifier(&table.name))
}

/// Reads a table, and hands its rows over in groups of about `commit_bytes`.
async fn copy_table(
    connection: &mut PostgresConnection,
    encoding: &DatabaseEncoding,
    table: &PublishedTable,
    target: Arc<TargetTable>,
    commit_bytes: usize,
    hand_over: &mpsc::Sender<(Arc<TargetTable>, Vec<Tuple>)>,
) -> Result<()> {
    // No lock keeps a partition from being attached during the snapshot, and its rows are older. They are left out by their
    // `tableoid`. A user with rights on single columns may not read that, and must then begin again.
    let oid = table.definition.oid;
    let known = format!("ANY ('{{{}}}'::oid[])", table.partitions.iter().map(|it| it.0).chain([oid]).join(","));
    let right = format!("SELECT 1 WHERE has_column_privilege({oid}::oid, 'tableoid', 'SELECT')");
    let may_filter = connection.query_value(&right).await?.is_some();
    let rows = if may_filter { format!("{} AND tableoid = {known}", selection(table)) } else { selection(table) };
    connection.begin_copy(&format!("COPY ({rows}) TO STDOUT (ENCODING {})", literal(&encoding.name))).await?;
    let mut tuples = Vec::new();
    let mut bytes = 0;
    while let Some(line) = connection.receive_copy_data().await? {
        let line = ServerMessage { body: encoding.decode(line.body), ..line };
        let tuple = target.arrange(copy_values(&line).map(Ok))?;
        bytes += line.body.len().max(tuple_bytes(&tuple));
        tuples.push(tuple);
        if bytes >= commit_bytes {
            bytes = 0;
            _ = hand_over.send((target.clone(), std::mem::take(&mut tuples))).await;
        }
    }
    if !tuples.is_empty() {
        _ = hand_over.send((target, tuples)).await;
    }
    connection.reply().await?;
    let attached =
        format!("SELECT 1 FROM pg_partition_tree({oid}::oid) WHERE isleaf AND NOT relid::oid = {known} LIMIT 1");
    if !may_filter && connection.query_value(&attached).await?.is_some() {
        return Err(Error::new(Code::Unavailable, "a partition was attached during the snapshot"));
    }
    Ok(())
}

/// Splits a line of `COPY`'s text format into its values. In a line that was truncated, the last value and all that
/// would follow are too large.
fn copy_values(line: &ServerMessage) -> impl Iterator<Item = TupleValue> {
    let terminator = if line.is_truncated { b'\t' } else { b'\n' };
    let whole_values = line.body.iter().rposition(|&byte| byte == terminator).map(|end| &line.body[..end]);
    let value = |text: &[u8]| match text {
        b"\\N" => TupleValue::Null,
        _ if text.contains(&b'\\') => TupleValue::Text(unescaped(text)),
        _ => TupleValue::Text(line.body.slice_ref(text)),
    };
    let values = whole_values.into_iter().flat_map(|values| values.split(|&byte| byte == b'\t'));
    values.map(value).chain(std::iter::repeat(TupleValue::TooLarge))
}

/// Undoes the escapes that `COPY TO` writes.
fn unescaped(text: &[u8]) -> Bytes {
    let mut plain = Vec::with_capacity(text.len());
    let mut bytes = text.iter().copied();
    while let Some(byte) = bytes.next() {
        plain.push(match if byte == b'\\' { bytes.next() } else { None } {
            Some(b'b') => 0x08,
            Some(b'f') => 0x0c,
            Some(b'n') => b'\n',
            Some(b'r') => b'\r',
            Some(b't') => b'\t',
            Some(b'v') => 0x0b,
            escaped => escaped.unwrap_or(byte),
        });
    }
    plain.into()
}
