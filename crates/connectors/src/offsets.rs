//! Commits the rows of a source or an archive together with its offsets, and finds the committed offsets in the log. Their format is the
//! connector's own, but it is always one line of JSON. More lines may follow, which users are not shown.
//!
//! Invariant: each commit is the next revision of one connector record, so an instance that another has overtaken
//! commits nothing.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::ConnectorId;
use deltaflow_log::{ConnectorRecord, ConnectorRecordId, Divert, Position, Write};
use deltaflow_model::{Code, CommitTime, Error, Result, Table, ViewId};

use crate::context::ConnectorContext;

/// How long a source waits before it offers the same rows again to a log that is overloaded.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(200);

/// The right of one instance of a source to commit, which ends when another instance commits.
pub(crate) struct SourceCommitter<'a> {
    context: &'a ConnectorContext,
    id: ConnectorRecordId,
    /// The revision of the offsets that this instance last read or wrote.
    revision: u64,
    /// The view that must still have this id at each commit.
    read_from: Option<ViewId>,
}

impl<'a> SourceCommitter<'a> {
    /// Prepares to commit what follows the offsets that `source` has at `position`.
    pub(crate) fn at(context: &'a ConnectorContext, source: ConnectorId, position: &Position) -> Self {
        let id = ConnectorRecordId::offsets(source);
        Self { context, id, revision: position.connector_records.revision(id), read_from: None }
    }

    /// Commits nothing once `view` has been replaced.
    pub(crate) fn reading(self, view: ViewId) -> Self {
        Self { read_from: Some(view), ..self }
    }

    /// Prepares to commit the next revision of what `source` has recorded at `position` about the identity of the
    /// other side. That is a record of its own, which the release that did not keep it passes over.
    pub(crate) fn of_identity(context: &'a ConnectorContext, source: ConnectorId, position: &Position) -> Self {
        let id = identity_id(source);
        Self { context, id, revision: position.connector_records.revision(id), read_from: None }
    }

    /// Applies `writes` and stores `offsets` at one stamp, and returns once both are durable. `Conflict` means that the
    /// rows' defaults are out of date, and that nothing was applied. After any other error the instance must end, because
    /// the commit may have been applied or not.
    pub(crate) async fn commit(
        &mut self,
        offsets: String,
        writes: Vec<Write>,
        divert: Divert,
        defaults_as_of: Option<CommitTime>,
    ) -> Result<()> {
        let revision = self.revision + 1;
        let record = ConnectorRecord { id: self.id, revision, note: offsets.into(), read_from: self.read_from };
        let writer = &self.context.writer;
        loop {
            match writer.commit_with_defaults(record.clone(), writes.clone(), divert.clone(), defaults_as_of).await {
                Ok(Some(_)) => break,
                Ok(None) => return Err(Error::new(Code::Unavailable, "another instance has read further")),
                Err(error) if error.code == Code::Overloaded => tokio::time::sleep(OVERLOAD_PAUSE).await,
                Err(error) => return Err(error),
            }
        }
        self.revision = revision;
        Ok(())
    }

    /// Like [`Self::commit`], for tables that limit neither lateness nor earliness.
    pub(crate) async fn commit_rows(&mut self, offsets: String, mut writes: Vec<Write>) -> Result<()> {
        writes.retain(|(.., rows)| !rows.is_empty());
        // No limit can be given to a table that a connector needs, so none can come between this check and the commit.
        let catalog = self.context.writer.latest().catalog;
        if let Some(table) = writes.iter().filter_map(|(id, ..)| catalog.table(*id)).find(|it| limits_event_time(it)) {
            let message = format!("table \"{}\" limits lateness or earliness, or once did", table.name);
            return Err(Error::new(Code::InvalidDefinition, message));
        }
        self.commit(offsets, writes, Arc::new(|_| unreachable!("these tables take rows of any time")), None).await
    }
}

/// The offsets that `source` had committed at `position`, or `None` if it has committed none yet.
pub(crate) fn committed_offsets(position: &Position, source: ConnectorId) -> Option<&str> {
    committed_note(position, source)?.lines().next()
}

/// Like [`committed_offsets`], but with the lines that may follow them.
pub(crate) fn committed_note(position: &Position, source: ConnectorId) -> Option<&str> {
    let (record, _) = position.connector_records.get(ConnectorRecordId::offsets(source))?;
    Some(str::from_utf8(&record.note).expect("a source writes its offsets as text"))
}

/// How many records a Kafka `source` had noted as refused at `position`.
pub(crate) fn committed_refusals(position: &Position, source: ConnectorId) -> u64 {
    committed_note(position, source).and_then(|note| note.lines().nth(6)?.parse().ok()).unwrap_or(0)
}

/// What `source` had recorded at `position` about the identity of the other side, if anything.
pub(crate) fn recorded_identity(position: &Position, source: ConnectorId) -> Option<&[u8]> {
    position.connector_records.get(identity_id(source)).map(|(record, _)| &record.note[..])
}

/// Whether the log may refuse a row of `table` for its event time. A lateness that has been reset leaves its cutoff.
pub(crate) fn limits_event_time(table: &Table) -> bool {
    let mut limits = table.former_limits.iter().copied().chain([table.limits()]);
    table.event_time.is_some() && limits.any(|it| it.lateness.is_some() || it.earliness.is_some())
}

fn identity_id(source: ConnectorId) -> ConnectorRecordId {
    ConnectorRecordId(source, 2)
}
