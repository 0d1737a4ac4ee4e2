//! Replicates the tables of a PostgreSQL publication: first a snapshot, and then the changes that follow it.
//!
//! ```text
//!        ┌──── a change that the stream cannot give at one stamp ─────┐
//!        ▼                                                            │
//!  new slot ─▶ copy into staging tables ─▶ swap them in ─▶ stream the slot's transactions
//! ```
//!
//! Invariant: at every commit time, all the tables together equal the publication at one upstream commit. The log holds
//! that commit's LSN, which is written with the rows, and the slot is never told of a later one.
//!
//! See `journal/postgres-connectors.md`.

mod collations;
mod commit;
mod definitions;
mod draft;
mod encoding;
mod history;
mod identity;
mod inheritance;
mod missing;
mod net;
mod pgoutput;
mod publication;
mod rows;
mod slot;
mod snapshot;
mod stream;
mod text_columns;
mod types;
mod visibility;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use deltaflow_catalog::{Connector, Flow, PostgresInflow};
use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Result};
use parking_lot::Mutex;

use self::encoding::DatabaseEncoding;
use self::missing::MissingRows;
pub use self::missing::check_dropped_sources;
use self::publication::PublicationChange;
use self::rows::TupleValue;
pub(crate) use self::slot::release_slot;
use super::connection::PostgresConnection;
use super::startup::{ConnectionMode, connect};
use crate::context::ConnectorContext;
use crate::report::StatusReporter;

/// The changes that a source holds may take this fraction of the process's memory. Decoding and committing them takes
/// about three times as much again.
const MEMORY_FRACTION: usize = 16;
/// The changes of one stamp may take at most this much, however much memory there is. It is about 500,000 narrow rows,
/// and other input waits while a replica applies them.
const MAX_STAMP_BYTES: usize = 192 << 20;

/// One instance of a source.
struct PostgresSource<'a> {
    context: &'a ConnectorContext,
    /// The settings that the instance was started with. What it records about its tables is read from the catalog.
    connector: &'a Connector,
    reporter: &'a StatusReporter,
    encoding: DatabaseEncoding,
    /// The most memory that the changes of one commit may take.
    max_stamp_bytes: usize,
    /// The rows for whose large values this instance has taken a snapshot. If such a row is still missing, it is those
    /// values that do not fit, and another snapshot would not help.
    reloaded_rows: Arc<Mutex<ReloadedRows>>,
}

/// The columns that an update left out of each row, by the name of its table and its key.
type ReloadedRows = HashMap<(String, Vec<TupleValue>), Vec<usize>>;

/// Why streaming has stopped, though nothing has failed.
enum StreamEnd {
    /// The publication's definition may no longer be the one that the catalog has.
    Redefined,
    /// The next transaction is too large to apply at one stamp.
    TooLarge,
    /// An update has left out a large value of a row that the table does not have, or such a row may have been purged.
    LacksValues,
    /// One of the source's tables has been altered here.
    AlteredHere,
    /// An earlier release left the tables, and may have rounded their values or followed a failover that lost changes.
    Unproven,
}

/// Runs one instance of a source until it fails.
pub(crate) async fn run(
    context: &ConnectorContext,
    connector: &Connector,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    let max_stamp_bytes = (context.replicas.row_store().budget_bytes() / MEMORY_FRACTION).min(MAX_STAMP_BYTES);
    let mut control =
        connect(connector, ConnectionMode::Ordinary, &application_name(connector), reporter.stalls()).await?;
    let encoding = DatabaseEncoding::read(&mut control).await?;
    let source =
        PostgresSource { context, connector, reporter, encoding, max_stamp_bytes, reloaded_rows: Arc::default() };
    let mut ended = None;
    loop {
        let head = context.writer.head().await?;
        let inflow = source.inflow(&head)?;
        let published = publication::describe(&mut control, inflow).await?;
        let reason_for_snapshot = match (publication::compare(&inflow.state, &published), ended) {
            _ if !inflow.state.is_loaded => Some("it has none yet"),
            _ if inflow.snapshots_requested != inflow.state.requests_served => Some("one was requested"),
            _ if !inflow.state.is_text_confirmed => Some("an earlier release chose the types of its columns"),
            (_, Some(StreamEnd::Unproven)) => Some("an earlier release may have rounded values or missed a failover"),
            (_, Some(StreamEnd::TooLarge)) => Some("a transaction is too large to apply at one stamp"),
            (_, Some(StreamEnd::LacksValues)) => Some("the stream says too little of a row that is missing here"),
            _ if !definitions::tables_can_follow(&head.catalog, inflow)? => {
                Some("one of its tables or options has been altered here")
            }
            (_, Some(StreamEnd::AlteredHere)) if MissingRows::at(&head, connector.id).any() => {
                Some("the rows that it has refused may fit now")
            }
            // If the stream disagrees with a publication that seems unchanged, a change was made and undone.
            (PublicationChange::Other, _) | (PublicationChange::None, Some(StreamEnd::Redefined)) => {
                Some("the definition of its tables has changed")
            }
            (PublicationChange::NullColumnsAdded, _) => {
                source.add_columns(&published).await?;
                None
            }
            (PublicationChange::None, None | Some(StreamEnd::AlteredHere)) => None,
        };
        if let Some(reason) = reason_for_snapshot {
            tracing::info!("source \"{}\" takes a snapshot, because {reason}", connector.name);
            source.take_snapshot(&mut control, &published).await?;
        }
        ended = Some(source.stream(&mut control).await?);
    }
}

impl PostgresSource<'_> {
    async fn connect(&self, mode: ConnectionMode) -> Result<PostgresConnection> {
        connect(self.connector, mode, &application_name(self.connector), self.reporter.stalls()).await
    }

    /// The source's definition at `position`. It fails if the source has been dropped or altered since this instance
    /// began.
    fn inflow<'a>(&self, position: &'a Position) -> Result<&'a PostgresInflow> {
        let current = position.catalog.connector(&self.connector.name).filter(|it| it.has_settings_of(self.connector));
        match current.map(|connector| &connector.flow) {
            Some(Flow::PostgresSource(inflow)) => Ok(inflow),
            _ => Err(Error::new(Code::Unavailable, "it has been altered")),
        }
    }
}

/// The name under which PostgreSQL lists a source's connections.
fn application_name(source: &Connector) -> String {
    format!("deltaflow source {}", source.name)
}
