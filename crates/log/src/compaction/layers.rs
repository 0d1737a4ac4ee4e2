//! Saves the ledger's deduplication state incrementally, so that a snapshot writes mainly the new receipts.
//!
//! Each snapshot adds a layer: the receipts that were stamped since the snapshot before. Most receipts are forgotten
//! after a minute, so by the time that the oldest layers are merged there is little left of them to write.
//!
//! Invariant: a manifest's layers cover all time up to its position, without overlap. See `journal/saving-receipts.md`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{CommitTime, Result};
use deltaflow_wire::{Format, FormatError};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::answer::ReceiptDetail;
use crate::ledger::ConflictTracker;
use crate::ledger::DedupState;
use crate::ledger::{LazySequence, Ledger, Receipts};
use crate::log::unreadable;
use crate::tasks::offload;
use crate::{BlobName, LoadNote, Log};

/// A receipt takes about 20 bytes by position, and took 117 with tags.
const FORMAT: Format = Format::new("receipts", 2);
/// The same, and then the detail of each receipt, which takes about 30 bytes more. A layer has this format only if some
/// receipt has a detail, which none has at cluster version 1.
const DETAILED_FORMAT: Format = Format::new("receipts", 3);
/// The same, and then the notes of loads. A layer has this format only if it has a note.
const NOTED_FORMAT: Format = Format::new("receipts", 4);
/// Layers that still hold only this many receipts are always merged, since rewriting them costs little.
const FEW_RECEIPTS: usize = 100;
/// At this many layers, all are merged. Producers that send seldom keep their receipts for hours, in layers that would
/// otherwise never be merged.
const MAX_LAYERS: usize = 32;
/// A layer is decoded whole, which takes several times what its receipts do. So a span of time is divided into
/// layers of no more than one part in this many of all receipts, or else [`MANY_RECEIPTS`]. A merge of all layers then leaves
/// well under [`MAX_LAYERS`].
const LAYER_FRACTION: usize = 12;
const MANY_RECEIPTS: usize = 100_000;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Layer {
    pub blob: BlobName,
    /// The end of the layer's span of time, exclusive. The span begins where the previous layer ends.
    end: CommitTime,
    receipts: usize,
}

/// A layer in [`DETAILED_FORMAT`].
#[derive(Serialize, Deserialize)]
struct DetailedDedupState {
    state: DedupState,
    details: Vec<Option<ReceiptDetail>>,
}

/// A layer in [`NOTED_FORMAT`].
#[derive(Serialize, Deserialize)]
struct NotedDedupState {
    detailed: DetailedDedupState,
    notes: Vec<(String, Arc<LoadNote>)>,
}

impl Log {
    /// Writes the new layers of the snapshot that follows `parent`, and returns all its layers. The ledger is moved to
    /// another thread meanwhile, and is returned too.
    pub(super) async fn save_dedup_state(
        &self,
        parent: &Manifest,
        epoch: u64,
        ledger: Ledger,
    ) -> Result<(Vec<Layer>, Ledger)> {
        let mut layers = parent.dedup.clone();
        let (mut layers, spans, mut ledger) = offload(move || {
            let spans = revise(&mut layers, &ledger);
            (layers, spans, ledger)
        })
        .await;
        for span in spans {
            let end = span.end;
            let draft = move || {
                let receipts = ledger.dedup.receipts.times_in(&span).count();
                (receipts, encode(&ledger.dedup, span, receipts), ledger)
            };
            let (receipts, bytes);
            (receipts, bytes, ledger) = offload(draft).await;
            let blob = self.put_snapshot(parent.generation + 1, epoch, "receipts", bytes).await?;
            layers.push(Layer { blob, end, receipts });
        }
        layers.sort_by_key(|layer| layer.end);
        Ok((layers, ledger))
    }

    /// The ledger at a manifest's position.
    pub(super) async fn ledger(&self, manifest: &Manifest) -> Result<Ledger> {
        let conflicts = ConflictTracker::unknown_through(manifest.position.time);
        let mut ledger = Ledger { position: manifest.position.clone(), conflicts, ..Ledger::default() };
        for Layer { blob, .. } in &manifest.dedup {
            let bytes = self.fetch(blob, manifest.position.next).await?;
            let extend = move || {
                let later = decode(&bytes)?;
                ledger.dedup.receipts.extend(later.receipts);
                ledger.dedup.admitted = later.admitted;
                Ok(ledger)
            };
            ledger = offload(extend).await.map_err(unreadable(blob))?;
        }
        ledger.dedup.receipts.find_dormant(&ledger.position);
        Ok(ledger)
    }
}

/// Returns the spans of the layers to write, which hold the new receipts. If the oldest layers are worth merging, removes
/// them and includes their span too.
///
/// For example, if the two oldest layers were saved with 1,000 receipts each and 500 of those are still remembered,
/// they are merged, since 500 is within a quarter of 2,000 plus [`FEW_RECEIPTS`].
fn revise(layers: &mut Vec<Layer>, ledger: &Ledger) -> Vec<Range<CommitTime>> {
    let receipts = &ledger.dedup.receipts;
    let newest = layers.last().map_or(CommitTime(0), |last| last.end)..ledger.position.time.next();

    let is_mostly_forgotten = |oldest: &[Layer]| {
        let saved: usize = oldest.iter().map(|layer| layer.receipts).sum();
        receipts.count_before(oldest[oldest.len() - 1].end) <= FEW_RECEIPTS + saved / 4
    };
    let merged = (2..=layers.len()).take_while(|&count| is_mostly_forgotten(&layers[..count])).last();
    let merged = if layers.len() < MAX_LAYERS { merged.unwrap_or(0) } else { layers.len() };
    let oldest = layers.drain(..merged).next_back().map(|last| CommitTime(0)..last.end);
    let max_receipts = MANY_RECEIPTS.max(receipts.len() / LAYER_FRACTION);
    oldest.into_iter().chain([newest]).flat_map(|span| divide(span, receipts, max_receipts)).collect()
}

/// Divides a `span` of time into consecutive spans with about `max_receipts` or fewer, without parting those of one tick.
fn divide(span: Range<CommitTime>, receipts: &Receipts, max_receipts: usize) -> Vec<Range<CommitTime>> {
    let mut times = Vec::from_iter(receipts.times_in(&span));
    times.sort_unstable();
    let mut starts = vec![span.start];
    starts.extend(times.into_iter().step_by(max_receipts).skip(1));
    starts.dedup();
    starts.into_iter().chain([span.end]).tuple_windows().map(|(start, end)| start..end).collect()
}

/// Encodes the layer for a `span` of time, which has `count` receipts, as a [`DetailedDedupState`] or a [`DedupState`].
fn encode(DedupState { receipts, admitted }: &DedupState, span: Range<CommitTime>, count: usize) -> Bytes {
    let slice = receipts.slice(span);
    let state = (&slice, admitted);
    let notes = slice.notes();
    if !notes.is_empty() {
        NOTED_FORMAT.encode(&((state, LazySequence(count, || slice.details())), notes))
    } else if slice.details().any(|detail| detail.is_some()) {
        DETAILED_FORMAT.encode(&(state, LazySequence(count, || slice.details())))
    } else {
        FORMAT.encode(&state)
    }
}

fn decode(bytes: &[u8]) -> Result<DedupState, FormatError> {
    let NotedDedupState { detailed: DetailedDedupState { mut state, details }, notes } =
        match NOTED_FORMAT.decode(bytes) {
            Err(FormatError::UnknownVersion { .. }) => match DETAILED_FORMAT.decode(bytes) {
                Err(FormatError::UnknownVersion { .. }) => return FORMAT.decode(bytes),
                detailed => NotedDedupState { detailed: detailed?, notes: Vec::new() },
            },
            noted => noted?,
        };
    state.receipts.restore_notes(notes);
    state.receipts.details().zip(details).for_each(|(place, detail)| *place = detail);
    Ok(state)
}
