//! Keeps an operator that works on a time in parts from showing what it held between them.
//!
//! After half of a wide time, a sum or a minimum has a value that it has at no time. Its readers would work on that value
//! in full before its retraction came, and it may be the bound of an endless series, or raise errors.
//!
//! Invariant: the output of a time that is read has each row at most once, so it adds only rows that exist after the
//! time and retracts only rows that existed before it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::StateFormat;

use super::sort_buffer::SortBuffer;
use super::{PhysicalOperator, Pieces, Preparation, Workspace};

/// Adds up the output of all the parts of a time before it passes any on. A time that comes whole passes straight through.
pub(super) struct NetOutput {
    operator: Box<dyn PhysicalOperator>,
    /// The format of the arrangement that holds the operator's output.
    format: Arc<StateFormat>,
    held: Rc<RefCell<SortBuffer>>,
}

impl NetOutput {
    pub(super) fn new(operator: Box<dyn PhysicalOperator>, format: &Arc<StateFormat>, workspace: &Workspace) -> Self {
        Self { operator, format: Arc::clone(format), held: Rc::new(SortBuffer::new(format, workspace).into()) }
    }
}

impl PhysicalOperator for NetOutput {
    fn stage(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let held = Rc::clone(&self.held);
        Box::new(self.operator.step(time, changes).flat_map(move |piece| {
            let held = &mut *held.borrow_mut();
            if !piece.is_empty() {
                held.push(piece);
            }
            held.merging().chain([Chunk::empty(&[])])
        }))
    }

    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        if self.held.borrow().is_empty() {
            return self.operator.step(time, changes);
        }
        let held = Rc::clone(&self.held);
        let format = Arc::clone(&self.format);
        let sum = std::iter::once_with(move || held.borrow_mut().drain()).flatten();
        Box::new(self.stage(time, changes).chain(sum.map(move |piece| format.sort(&piece).rows)))
    }

    fn preparation(&self) -> Preparation {
        self.operator.preparation()
    }

    fn combination(&self) -> Option<Preparation> {
        self.operator.combination()
    }
}
