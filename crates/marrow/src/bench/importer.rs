//! Loads a lane's share of the history through bulk imports.
//!
//! Whatever an import cannot take is sent in ordinary batches: deletes, scans that are about to be too late, and rows that the
//! engine has no room to stage. So the tables get the same rows either way.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use deltaflow_client::{ApiClient, BatchReceipt, BatchUpload, BulkImport};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::check::AppliedBatch;
use crate::clock::now_ms;
use crate::sender::{self, SentBatch};
use crate::traffic::{BatchContent, Dispatch, ParcelTraffic};

/// A batch of the history has up to 50,000 rows, so a part has up to 24 MB.
const BATCHES_PER_PART: usize = 10;
const PARTS_PER_IMPORT: usize = 16;
/// The next import is staged while one is applied.
const IMPORTS_AT_ONCE: usize = 2;
const PARTS_AT_ONCE: usize = 3;
/// A part may wait for its commit until its scans would be too late, within these bounds.
const MIN_WAIT_S: u64 = 20;
const MAX_WAIT_S: u64 = 900;
/// This allows for scans that are dated before their batch, and for the time that a part takes to reach a gateway.
const MARGIN_MS: u64 = 5000;

/// What has become of some batches.
#[derive(Default)]
pub(super) struct ImportOutcome {
    pub imported: Vec<SentBatch>,
    /// Those that must be sent as ordinary batches.
    pub left: Vec<Dispatch>,
}

pub(super) struct HistoryImporter<'a> {
    client: &'a ApiClient,
    traffic: ParcelTraffic,
    producer: String,
    next_sequence: AtomicU64,
}

/// A part that has been staged whole, and each of its batches with its number of rows.
type StagedBatches = (String, Vec<(Dispatch, u64)>);

impl<'a> HistoryImporter<'a> {
    pub(super) fn new(client: &'a ApiClient, traffic: ParcelTraffic) -> Self {
        Self { client, traffic, producer: sender::producer_name(), next_sequence: 1.into() }
    }

    /// Imports as many of the `dispatches` as it can.
    pub(super) async fn import_all(&self, dispatches: Vec<Dispatch>) -> Result<ImportOutcome> {
        let mut outcome = ImportOutcome::default();
        let mut imports = Vec::new();
        for (table, run) in &dispatches.into_iter().chunk_by(|dispatch| self.table_of(dispatch)) {
            let run = run.collect_vec();
            match table {
                Some(table) => {
                    // The first import is small, since the engine is idle until that has been staged.
                    let (first, rest) = run.split_at(run.len().min(BATCHES_PER_PART * PARTS_AT_ONCE));
                    let runs = [first].into_iter().chain(rest.chunks(BATCHES_PER_PART * PARTS_PER_IMPORT));
                    imports.extend(runs.map(|it| (table, it.to_vec())));
                }
                None => outcome.left.extend(run),
            }
        }
        let imports = imports.iter().map(|(table, some)| self.import(table, some));
        let mut imports = stream::iter(imports.collect_vec()).buffer_unordered(IMPORTS_AT_ONCE);
        while let Some(ImportOutcome { imported, left }) = imports.try_next().await? {
            outcome.imported.extend(imported);
            outcome.left.extend(left);
        }
        Ok(outcome)
    }

    /// The table that a batch can be imported into, if it can be.
    pub(super) fn table_of(&self, dispatch: &Dispatch) -> Option<&'static str> {
        match dispatch.content {
            BatchContent::FirstManifests(_) | BatchContent::Bookings | BatchContent::Reroutes => Some("manifests"),
            BatchContent::Scans if self.seconds_left(dispatch) >= MIN_WAIT_S => Some("scans"),
            _ => None,
        }
    }

    /// For how long the rows of a batch will be in time. Manifests always are.
    fn seconds_left(&self, dispatch: &Dispatch) -> u64 {
        let late_at_ms = dispatch.due_ms() + 1000 * u64::from(self.traffic.schema.lateness_s);
        let left_s = late_at_ms.saturating_sub(now_ms() + MARGIN_MS) / 1000;
        if dispatch.content == BatchContent::Scans { left_s } else { u64::MAX }
    }

    async fn import(&self, table: &'static str, dispatches: &[Dispatch]) -> Result<ImportOutcome> {
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        let import = BulkImport::new(self.client.apart()?, table.into(), self.producer.clone(), sequence);
        let parts = dispatches.chunks(BATCHES_PER_PART).map(|part| self.stage(&import, table, part)).collect_vec();
        let parts: Vec<_> = stream::iter(parts).buffered(PARTS_AT_ONCE).try_collect().await?;
        let (staged, left): (Vec<StagedBatches>, Vec<Vec<Dispatch>>) = parts.into_iter().partition_result();
        let mut outcome = ImportOutcome { imported: Vec::new(), left: left.concat() };
        if staged.is_empty() {
            return Ok(outcome);
        }
        let committed = import.commit(&staged.iter().map(|(ticket, _)| &**ticket).collect_vec()).await?;
        let batches = staged.into_iter().flat_map(|(_, batches)| batches).collect_vec();
        match committed {
            Ok(receipt) => {
                let rows: u64 = batches.iter().map(|(_, rows)| rows).sum();
                anyhow::ensure!(receipt.accepted == rows, "an import of {rows} rows has applied {}", receipt.accepted);
                // The batches share a stamp and an order, and the ledger keeps them in the order in which they applied.
                outcome.imported.extend(batches.into_iter().map(|(dispatch, accepted)| {
                    let applied = AppliedBatch { dispatch, receipt: BatchReceipt { accepted, ..receipt.clone() } };
                    SentBatch { applied, own_delay_ms: 0, receipt_ms: 0 }
                }));
            }
            Err(refusal) if refusal.code == "serialization_failure" => {
                eprintln!("an import is sent in batches instead: {}", refusal.error);
                outcome.left.extend(batches.into_iter().map(|(dispatch, _)| dispatch));
            }
            Err(refusal) => return Err(refusal.error),
        }
        Ok(outcome)
    }

    /// Stages some batches as one part, or else gives them back.
    async fn stage(
        &self,
        import: &BulkImport,
        table: &'static str,
        dispatches: &[Dispatch],
    ) -> Result<Result<StagedBatches, Vec<Dispatch>>> {
        let traffic = self.traffic;
        let batches = dispatches.to_vec();
        let encode = move || {
            let rows = batches.iter().map(|it| traffic.rows(it).to_arrow(traffic.schema.barcodes).1).collect_vec();
            let counts = rows.iter().map(|rows| rows.num_rows() as u64);
            (batches.into_iter().zip(counts).filter(|(_, rows)| *rows > 0).collect(), BatchUpload::part(table, &rows))
        };
        let (batches, upload) = tokio::task::spawn_blocking(encode).await?;
        let wait_s = self.seconds_left(&dispatches[0]).clamp(1, MAX_WAIT_S);
        match import.stage(&upload, Some(wait_s)).await? {
            Ok(staged) if staged.refused_rows == 0 => Ok(Ok((staged.part, batches))),
            Err(refusal) if refusal.code != "too_large" => Err(refusal.error),
            _ => Ok(Err(dispatches.to_vec())),
        }
    }
}
