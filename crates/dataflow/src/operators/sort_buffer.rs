//! An external sort, for operators that must see all of some changes before they can work on any.
//!
//! A few changes are simply kept. Many go into an arrangement of their own, whose pages spill like any others. It lives
//! only within one time, so no checkpoint has it.

use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::{Arrangement, BufferCharge, StateFormat};

use super::workspace::Workspace;
use super::{Pieces, one};

/// Changes that will be read back in the order of a format.
pub(super) struct SortBuffer {
    format: Arc<StateFormat>,
    workspace: Workspace,
    recent: Vec<Chunk>,
    recent_weight: usize,
    recent_charge: BufferCharge,
    spilled: Option<Spill>,
}

/// The changes that were too many to keep in memory. They count as waiting for the operator until this is dropped.
struct Spill {
    changes: Arrangement,
    bytes: usize,
    workspace: Workspace,
}

impl SortBuffer {
    pub(super) fn new(format: &Arc<StateFormat>, workspace: &Workspace) -> Self {
        let format = Arc::clone(format);
        let recent_charge = BufferCharge::new(workspace.budget());
        Self {
            format,
            workspace: workspace.clone(),
            recent: Vec::new(),
            recent_weight: 0,
            recent_charge,
            spilled: None,
        }
    }

    pub(super) fn push(&mut self, changes: Chunk) {
        self.recent_weight += changes.weight();
        self.recent_charge.set(self.recent_charge.bytes() + changes.heap_bytes());
        self.recent.push(changes);
        if self.recent_weight > 4 * self.workspace.piece_weight() || self.recent_charge.is_over_share() {
            self.spill();
        }
    }

    /// The weight of the changes that cannot be evicted from memory.
    pub(super) fn resident_weight(&self) -> usize {
        self.recent_weight
    }

    pub(super) fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.spilled.is_none()
    }

    /// Whether the changes will come back in several pieces.
    pub(super) fn has_spilled(&self) -> bool {
        self.spilled.is_some()
    }

    /// Lets all the changes so far be evicted from memory.
    pub(super) fn spill(&mut self) {
        if self.recent.is_empty() {
            return;
        }
        let spill = self.spilled.get_or_insert_with(|| {
            let format = StateFormat::ordered(&self.format.layouts, &self.format.key, &self.format.order).seldom_read();
            let changes = Arrangement::new(format, self.workspace.budget(), CommitTime::default());
            Spill { changes, bytes: 0, workspace: self.workspace.clone() }
        });
        spill.changes.apply(CommitTime(1), &Chunk::concat(&std::mem::take(&mut self.recent)));
        self.recent_weight = 0;
        self.recent_charge.set(0);
        spill.set_bytes(spill.changes.size().bytes);
    }

    /// If changes come faster than their runs are merged, does that merging, in empty pieces of output.
    pub(super) fn merging(&self) -> Pieces {
        let changes = self.spilled.as_ref().map(|spill| spill.changes.clone());
        Box::new(std::iter::from_fn(move || changes.as_ref()?.help_to_merge().then(|| Chunk::empty(&[]))))
    }

    /// Empties the buffer. The pieces follow each other in order, and all the changes to one row are in the same piece.
    /// The rows within a piece are in no particular order.
    pub(super) fn drain(&mut self) -> Pieces {
        if self.has_spilled() {
            self.spill();
        }
        self.recent_weight = 0;
        self.recent_charge.set(0);
        let Some(spill) = self.spilled.take() else {
            self.recent.push(Chunk::empty(&self.format.layouts));
            return one(Chunk::concat(&std::mem::take(&mut self.recent)));
        };
        let mut cursor = spill.changes.latest().merge_cursor();
        let weight = spill.changes.latest().weight_per_run(spill.workspace.piece_weight());
        Box::new(std::iter::from_fn(move || {
            // The closure owns all of the spill, so that its bytes are counted until the last piece has been read.
            let _spill = &spill;
            cursor.next_piece(weight)
        }))
    }
}

impl Spill {
    fn set_bytes(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        self.workspace.meter.queued_bytes.update(|queued| (queued + bytes).saturating_sub(before));
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::MemoryBudget;
    use crate::operators::WorkingMemory;

    #[test]
    fn hundreds_of_buffers_keep_only_a_share_of_the_budget_from_being_evicted() {
        const BUDGET_BYTES: usize = 256 << 20;
        let folder = tempfile::tempdir().unwrap();
        let memory = WorkingMemory::new(&MemoryBudget::new(BUDGET_BYTES, folder.path().into()));
        let workspace = Workspace::new(&memory, &Rc::default());
        let rows = Chunk::new(vec![Vec::from_iter(0..10_000).into(); 4], vec![1; 10_000]);
        let format = Arc::new(StateFormat::multiset(&rows.layouts(), &[0]));
        let mut buffers = Vec::from_iter((0..200).map(|_| SortBuffer::new(&format, &workspace)));
        buffers.iter_mut().for_each(|buffer| buffer.push(rows.clone()));

        let resident_rows: usize = buffers.iter().map(SortBuffer::resident_weight).sum();
        assert!(resident_rows * rows.fixed_row_bytes() < BUDGET_BYTES / 8);
        assert!(buffers.iter_mut().all(|buffer| Chunk::concat(&Vec::from_iter(buffer.drain())) == rows));
    }
}
