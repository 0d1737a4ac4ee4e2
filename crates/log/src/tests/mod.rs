//! The log's tests, and what they share: one table, `scans (id bigint, at timestamptz)`, and short ways to fill it.

mod admission;
mod altered_limits;
mod backups;
mod compaction;
mod compaction_leases;
mod connector_records;
mod continuous_backup;
mod flow_control;
mod foreign_and_swept_blobs;
mod former_catalogs;
mod imports;
mod key_ranges;
mod local;
pub(crate) mod memory;
mod mixed;
mod new_keys;
mod purged_copies;
mod purges;
mod receipts;
mod redefinitions;
mod resends;
mod room;
mod salvage;
mod shares;
mod table_leases;
mod versions;
mod wide_rows;

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{CatalogChange, Edit, Item, View};
use deltaflow_ir::{Operator, Place};
use deltaflow_model::{Chunk, CommitTime, Field, Layout, Op, Result, Table, TableId, Type, Value, ViewId};
use tokio::time::Instant;

use self::memory::Memory;
use crate::{Batch, Clock, Log, Origin, Position, Sequencer, Writer};

const START: CommitTime = CommitTime(1_800_000_000_000);
const LATENESS: Duration = Duration::from_secs(60);
const SCANS: TableId = TableId(0);

/// Follows the runtime's clock, which a test may pause.
struct RuntimeClock {
    started: Instant,
    from: CommitTime,
}

impl RuntimeClock {
    fn from(from: CommitTime) -> Arc<Self> {
        Arc::new(Self { started: Instant::now(), from })
    }
}

impl Clock for RuntimeClock {
    fn now(&self) -> Option<CommitTime> {
        Some(self.from.saturating_add(self.started.elapsed()))
    }
}

/// A log with one sequencer and one writer.
struct Server {
    log: Log,
    sequencer: Sequencer,
    writer: Writer,
}

impl Server {
    fn start(log: Log, clock: Arc<dyn Clock>) -> Self {
        let sequencer = Sequencer::start(log.clone(), clock, 0);
        Self { writer: Writer::start(log.clone(), sequencer.link()), log, sequencer }
    }

    /// Starts a server on stores in memory, and creates one table.
    async fn with(table: Table) -> Self {
        let server = Self::start(Memory::default().log(), RuntimeClock::from(START));
        server.create(table).await;
        server
    }

    async fn edit(&self, edit: Edit) {
        let version = self.writer.head().await.unwrap().catalog.version();
        self.writer.change_catalog(CatalogChange { version, edits: vec![edit] }).await.unwrap().unwrap();
    }

    async fn create(&self, table: Table) {
        self.edit(Edit::Create(Item::Table(Arc::new(table)))).await;
    }

    /// The id of every row in the log, in order.
    async fn ids(&self) -> Result<Vec<i64>> {
        self.ids_at(Place::default()).await
    }

    async fn ids_at(&self, place: Place) -> Result<Vec<i64>> {
        let head = self.log.ticks.head().await?;
        let mut reader = self.log.read_share_after(Position::default(), place);
        let mut ids = Vec::new();
        for _ in 0..head {
            ids.extend(reader.next().await?.batches.iter().flat_map(|(.., rows)| rows.column(0).words()));
        }
        Ok(ids)
    }
}

fn scans() -> Table {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: false };
    Table {
        append_only: true,
        event_time: Some(1),
        lateness: Some(LATENESS),
        ..Table::new(SCANS, "scans", vec![field("id", Type::Int8), field("at", Type::TimestampTz)])
    }
}

/// A materialized view of all of a `table`.
fn view_of(table: Table, id: u64, name: &str) -> View {
    View {
        id: ViewId(id),
        name: name.into(),
        materialized: true,
        sql: String::new(),
        fields: table.fields.clone(),
        order: Vec::new(),
        dependencies: [table.name.clone()].into(),
        relation: Operator::Table(Arc::new(table)).into(),
        table_widths: Default::default(),
        resolution: Default::default(),
        emits_final: false,
        windows: None,
        bound_by: deltaflow_model::BinderVersion::CURRENT,
        doubt: None,
    }
}

fn rows(rows: impl IntoIterator<Item = (i64, CommitTime)>) -> Chunk {
    let row = |(id, at): (i64, CommitTime)| ([Value::Word(id), Value::Word(at.as_event_time().0)], 1);
    Chunk::from_rows(&[Layout::Word; 2], rows.into_iter().map(row))
}

fn batch(rows: Chunk) -> Batch {
    Batch {
        table: SCANS,
        decoded_by: None,
        defaults_as_of: None,
        op: Op::Upsert,
        rows,
        malformed: Vec::new(),
        origin: None,
        fingerprint: None,
    }
}

/// A batch that can be resent.
fn numbered(sequence: i64, rows: Chunk) -> Batch {
    Batch {
        origin: Some(Origin { producer: "scanner".into(), sequence, digest: rows.checksum(), note: None }),
        ..batch(rows)
    }
}
