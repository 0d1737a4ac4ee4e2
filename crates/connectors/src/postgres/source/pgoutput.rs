//! Assembles whole transactions from the messages of the `pgoutput` plugin, in version 1 of its protocol. In that
//! version the server sends a transaction only once it has committed, and never interleaves two. This module does no
//! I/O.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use deltaflow_catalog::UpstreamTable;
use deltaflow_model::{Code, Error, Result};

use super::StreamEnd;
use super::encoding::DatabaseEncoding;
use super::publication::PublishedTable;
use super::rows::{TargetTable, Tuple, TupleValue, tuple_bytes};
use super::slot::{AppliedCommit, Lsn};
use crate::postgres::connection::{MessageCursor, malformed};

/// A transaction that has committed upstream.
#[derive(Default)]
pub(super) struct UpstreamTransaction {
    /// Each change, with the index of its table among the source's.
    pub changes: Vec<(usize, UpstreamChange)>,
    /// Roughly how much memory the changes take.
    pub bytes: usize,
    /// The position just after the commit.
    pub end: Lsn,
    pub commit: AppliedCommit,
    /// The id that it has in PostgreSQL.
    pub id: u32,
}

/// One change to a table.
pub(super) enum UpstreamChange {
    /// An insert has no `old` row and a delete has no `new` row. An update has an `old` row only if it changed the key
    /// or the table's replica identity is full. Unless it is full, `old` has only the key.
    Row {
        old: Option<Tuple>,
        new: Option<Tuple>,
        is_insert: bool,
    },
    Truncate,
}

/// What one message leads to.
pub(super) enum AssemblyStep {
    Continue,
    Committed(UpstreamTransaction),
    Stop(StreamEnd),
}

/// The state of one replication stream.
pub(super) struct TransactionAssembler<'a> {
    encoding: &'a DatabaseEncoding,
    targets: Arc<[TargetTable]>,
    /// The index among `targets` of each table that the stream has described as the catalog has it, by upstream id.
    described: HashMap<u32, usize>,
    /// The index among `targets` of the table that each partition belongs to, by upstream id.
    partitions: HashMap<u32, usize>,
    /// The index among `targets` and the upstream id of each table or partition whose updates and deletes do not say
    /// which row here they mean.
    unidentified: HashSet<(usize, u32)>,
    /// The transaction whose commit is yet to come.
    open: Option<UpstreamTransaction>,
}

impl<'a> TransactionAssembler<'a> {
    /// Begins a stream. `published` has a table for each of `targets`.
    pub(super) fn new(
        targets: Arc<[TargetTable]>,
        published: &[PublishedTable],
        encoding: &'a DatabaseEncoding,
    ) -> Self {
        let tables = published.iter().enumerate();
        let partitions =
            tables.flat_map(|(index, it)| it.partitions.iter().map(move |&(oid, _)| (oid, index))).collect();
        Self { encoding, targets, described: HashMap::new(), partitions, unidentified: HashSet::new(), open: None }
    }

    /// How much memory the open transaction takes, or `None` between transactions.
    pub(super) fn open_bytes(&self) -> Option<usize> {
        self.open.as_ref().map(|open| open.bytes)
    }

    /// Takes the next message.
    pub(super) fn step(&mut self, mut message: MessageCursor) -> Result<AssemblyStep> {
        match message.u8()? {
            b'B' => {
                let commit = AppliedCommit { start: Lsn(message.u64()?), time: Some(message.u64()?) };
                self.open = Some(UpstreamTransaction { commit, id: message.u32()?, ..UpstreamTransaction::default() });
            }
            b'C' => {
                // The end of the commit follows its flags and its start.
                message.bytes(1 + 8)?;
                let end = Lsn(message.u64()?);
                return Ok(AssemblyStep::Committed(UpstreamTransaction {
                    end,
                    ..self.open.take().ok_or_else(malformed)?
                }));
            }
            b'R' => {
                // The server also describes the partitions of a table that it publishes as a whole. One that is not
                // known has been attached since the snapshot, and may be gone again with its rows.
                let oid = message.u32()?;
                let as_table = self.targets.iter().position(|target| target.replicated.upstream.oid == oid);
                let Some(index) = as_table.or(self.partitions.get(&oid).copied()) else {
                    return Ok(AssemblyStep::Stop(StreamEnd::Redefined));
                };
                let upstream = &self.targets[index].replicated.upstream;
                // The replica identity that counts is that of the partition, and not that of its parent.
                let is_parent = as_table.is_some() && upstream.file.is_none();
                if is_parent || identifies_rows(MessageCursor(message.0.clone()), upstream, self.encoding)? {
                    self.unidentified.remove(&(index, oid));
                } else {
                    self.unidentified.insert((index, oid));
                }
                // A description that does not match matters only if a change follows.
                if as_table.is_some() && describes(message, upstream, self.encoding)? {
                    self.described.insert(oid, index);
                } else {
                    self.described.remove(&oid);
                }
            }
            kind @ (b'I' | b'U' | b'D') => {
                let Some(&index) = self.described.get(&message.u32()?) else {
                    return Ok(AssemblyStep::Stop(StreamEnd::Redefined));
                };
                if kind != b'I' && self.unidentified.iter().any(|&(table, _)| table == index) {
                    return Err(unidentified(&self.targets[index].replicated.upstream));
                }
                let mut bytes = message.0.len();
                let mut old = None;
                let mut new = None;
                while !message.0.is_empty() {
                    let row = if message.u8()? == b'N' { &mut new } else { &mut old };
                    row.replace(tuple(&mut message, &self.targets[index], self.encoding)?);
                }
                bytes = bytes.max(old.iter().chain(&new).map(tuple_bytes).sum());
                self.push(index, UpstreamChange::Row { old, new, is_insert: kind == b'I' }, bytes)?;
            }
            b'T' => {
                let count = message.u32()?;
                let _options = message.u8()?;
                for _ in 0..count {
                    let Some(&index) = self.described.get(&message.u32()?) else {
                        return Ok(AssemblyStep::Stop(StreamEnd::Redefined));
                    };
                    self.push(index, UpstreamChange::Truncate, size_of::<UpstreamChange>())?;
                }
            }
            // The names of types and the origins of transactions are of no use here.
            b'Y' | b'O' => {}
            _ => return Err(malformed()),
        }
        Ok(AssemblyStep::Continue)
    }

    fn push(&mut self, table: usize, change: UpstreamChange, bytes: usize) -> Result<()> {
        let open = self.open.as_mut().ok_or_else(malformed)?;
        open.changes.push((table, change));
        open.bytes += bytes;
        Ok(())
    }
}

/// Whether the rest of a `Relation` message describes `table`, either as it is or before it gained its last columns.
fn describes(mut message: MessageCursor, table: &UpstreamTable, encoding: &DatabaseEncoding) -> Result<bool> {
    let _schema = message.name()?;
    let _name = message.name()?;
    // Under these two replica identities, the columns that are flagged are those of the key.
    let flags_key = matches!(message.u8()?, b'd' | b'i');
    for position in 0..usize::from(message.u16()?) {
        let Some(column) = table.columns.get(position) else { return Ok(false) };
        let is_flagged = message.u8()? & 1 == 1;
        let matches = encoding.decode(message.raw_name()?) == column.name
            && message.u32()? == column.type_oid
            && message.u32()? as i32 == column.type_modifier;
        if !matches || flags_key && is_flagged != column.is_key {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether, by the rest of a `Relation` message, an update or a delete says which row of `table` it means: by all its
/// values, or by its key.
fn identifies_rows(mut message: MessageCursor, table: &UpstreamTable, encoding: &DatabaseEncoding) -> Result<bool> {
    let _schema = message.name()?;
    let _name = message.name()?;
    // PostgreSQL allows no update and no delete under the identity `NOTHING`.
    if matches!(message.u8()?, b'f' | b'n') {
        return Ok(true);
    }
    let mut flagged = Vec::new();
    for _ in 0..message.u16()? {
        let is_flagged = message.u8()? & 1 == 1;
        flagged.extend(is_flagged.then_some(encoding.decode(message.raw_name()?)));
        let _type_and_modifier = message.bytes(4 + 4)?;
    }
    let mut key = table.columns.iter().filter(|column| column.is_key).peekable();
    Ok(key.peek().is_some() && key.all(|column| flagged.iter().any(|name| *name == column.name)))
}

fn unidentified(UpstreamTable { schema, name, .. }: &UpstreamTable) -> Error {
    let message = format!(
        "cannot apply an update or a delete of {schema}.{name}: its replica identity, or that of a partition, is not \
         the published table's key. Give it, or each of its partitions, REPLICA IDENTITY FULL, and run ALTER SOURCE \
         ... RESNAPSHOT"
    );
    Error::new(Code::InvalidDefinition, message)
}

/// Reads one row.
fn tuple(message: &mut MessageCursor, target: &TargetTable, encoding: &DatabaseEncoding) -> Result<Tuple> {
    let count = message.u16()?;
    if usize::from(count) > target.replicated.targets.len() {
        return Err(malformed());
    }
    target.arrange((0..count).map(|_| match message.u8()? {
        b'n' => Ok(TupleValue::Null),
        b'u' => Ok(TupleValue::Unchanged),
        b't' => {
            let length = message.u32()? as usize;
            Ok(TupleValue::Text(encoding.decode(message.bytes(length)?)))
        }
        _ => Err(malformed()),
    }))
}
