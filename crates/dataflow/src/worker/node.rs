//! What a worker keeps of one node.

use std::rc::Rc;

use deltaflow_memory::Reservation;
use deltaflow_model::CommitTime;
use deltaflow_state::Arrangement;

use crate::operators::ByRole;
use crate::wiring::{Outlet, Running};

/// A node that is running.
pub(super) struct InstalledNode {
    pub(super) running: Running,
    pub(super) arrangements: ByRole<Arrangement>,
    pub(super) opening: CommitTime,
    pub(super) _memory: Reservation,
}

impl InstalledNode {
    pub(super) fn outlet(&self) -> &Rc<Outlet> {
        &self.running.outlet
    }

    pub(super) fn tidy(&self) {
        for arrangement in self.arrangements.values() {
            arrangement.complete_before(self.outlet().frontier());
            arrangement.tidy();
        }
    }
}
