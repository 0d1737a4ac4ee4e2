//! Reads, checks and decodes the pieces of a checkpoint part on several threads, and gives them in order.
//!
//! Most pieces are small, such as the last seconds of one view. They are handled in batches, since otherwise the time of a
//! restart goes to waking threads, and to reading again the block that a piece shares with the one before.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use deltaflow_model::ranges_within;
use deltaflow_state::cut_short;

use super::folder::{OpenPart, read_cached};
use super::manifest::{CheckpointPiece, PIECE};
use crate::threads::spawn_critical;

/// The number of threads, which take the batches in turn. With a task for each piece the runtime started hundreds of
/// threads, whose heaps took more memory than the state.
const LANES: usize = 4;
const BATCH_BYTES: usize = 1 << 20;
/// A piece counts as at least one block of the disk, which bounds the reads that a batch has in flight.
const BLOCK_BYTES: usize = 4096;

type DecodedBatch = io::Result<Vec<CheckpointPiece>>;

/// The pieces of a part, without the bodies of their pages. The threads stop when this is dropped.
pub(super) struct DecodedPieces {
    /// The threads' outputs, rotated so that the first always has the next batch.
    lanes: VecDeque<Receiver<DecodedBatch>>,
    batch: std::vec::IntoIter<CheckpointPiece>,
    /// Keeps the leases on the part's pages until the last piece has been taken.
    _part: Arc<OpenPart>,
}

impl DecodedPieces {
    pub(super) fn of(part: OpenPart) -> Self {
        let sizes = part.extents.iter().map(|(_, extent)| (extent.bytes - extent.body_bytes).max(BLOCK_BYTES));
        let batches = ranges_within(BATCH_BYTES, sizes);
        let part = Arc::new(part);
        let open_lane = |lane| {
            let (decoded, receiver) = sync_channel(1);
            let batches = Vec::from_iter(batches.iter().skip(lane).step_by(LANES).cloned());
            let part = part.clone();
            spawn_critical("decoder", move || {
                batches.into_iter().try_for_each(|batch| decoded.send(decode(&part, batch))).ok();
            });
            receiver
        };
        Self { lanes: (0..LANES).map(open_lane).collect(), batch: Default::default(), _part: part }
    }

    /// Blocks until the next piece has been decoded.
    pub(super) fn next(&mut self) -> io::Result<CheckpointPiece> {
        if self.batch.len() == 0 {
            self.batch = self.lanes[0].recv().map_err(|_| cut_short())??.into_iter();
            self.lanes.rotate_left(1);
        }
        self.batch.next().ok_or_else(cut_short)
    }
}

fn decode(part: &OpenPart, batch: Range<usize>) -> DecodedBatch {
    let extents = &part.extents[batch];
    part.disk.time(|| extents.iter().for_each(|(file, extent)| file.prefetch(extent.envelope())));
    let pieces = extents.iter().map(|(file, extent)| {
        let sealed = part.disk.time(|| read_cached(file, extent.envelope()))?;
        // A damaged file must go, or a transfer would take its pieces for sound, and leave them out.
        deltaflow_wire::verify(&sealed).map_err(|_| file.discard("a checksum does not match"))?;
        PIECE.decode(&sealed).map_err(io::Error::other)
    });
    let pieces = pieces.collect();
    extents.iter().for_each(|(file, extent)| file.uncache(extent.envelope()));
    pieces
}
