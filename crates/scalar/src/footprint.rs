//! Abandons large [work](crate::work) once its process is over its memory budget.
//!
//! Units of work count all that is ever allocated. A long array is copied and freed many times, while a long constant in
//! an `IN` list is copied and kept, and both spend the same units. Only the size of the process tells them apart, so
//! that is measured after every few million units.
//!
//! Invariants: work that spends no more than any short statement may is never abandoned, whatever other threads do.
//! Whatever abandoned work has computed is discarded, so no visible value depends on a measurement.

use std::cell::Cell;

use deltaflow_model::{Code, Error, ProcessResources, Result};

/// The process is measured after this many units.
const MEASURE_EVERY_UNITS: usize = 4 << 20;
/// Work may always spend this many units. It is the budget for binding a short statement, and one more measurement.
const ASSURED_UNITS: usize = 64 << 20;
/// Work may also always spend a unit for each this many bytes of the budget, which is within the tenth that it may be
/// passed by.
const BUDGET_BYTES_PER_ASSURED_UNIT: usize = 16;
/// Smaller budgets count as this one, since the program itself takes much of them.
const MIN_BUDGET_BYTES: usize = 256 << 20;

thread_local! {
    static CURRENT: Cell<Option<WorkFootprint>> = const { Cell::new(None) };
}

/// What is known of the memory that the thread's work holds.
#[derive(Clone, Copy)]
struct WorkFootprint {
    budget_bytes: usize,
    /// The least that the process has been found to take.
    least_resident_bytes: usize,
    spent_units: usize,
    /// Why the work is refused, once it is.
    refusal: Option<fn() -> Error>,
}

/// Runs `work`, and fails if it spends many units while the process takes more than `budget_bytes`.
pub fn within<T>(budget_bytes: usize, work: impl FnOnce() -> Result<T>) -> Result<T> {
    /// Restores the enclosing limit even if `work` unwinds.
    struct EnclosingFootprint(Option<WorkFootprint>);
    impl Drop for EnclosingFootprint {
        fn drop(&mut self) {
            CURRENT.set(self.0);
        }
    }

    let _enclosing = EnclosingFootprint(CURRENT.replace(Some(WorkFootprint::new(budget_bytes))));
    let outcome = work();
    CURRENT.get().and_then(|footprint| footprint.refusal).map_or(outcome, |refusal| Err(refusal()))
}

/// Whether work may go on whose budget falls from `remaining` units to `left`.
#[inline]
pub(crate) fn allows(remaining: usize, left: usize) -> bool {
    let periods = remaining / MEASURE_EVERY_UNITS - left / MEASURE_EVERY_UNITS;
    periods == 0 || measure(periods * MEASURE_EVERY_UNITS)
}

/// Records that work has spent these further `units`, and returns whether it may go on.
#[cold]
fn measure(units: usize) -> bool {
    let Some(mut footprint) = CURRENT.get() else { return true };
    let Some(process) = ProcessResources::measure() else { return true };
    footprint.note(units, process.resident_bytes as usize);
    CURRENT.set(Some(footprint));
    footprint.refusal.is_none()
}

impl WorkFootprint {
    fn new(budget_bytes: usize) -> Self {
        let budget_bytes = budget_bytes.max(MIN_BUDGET_BYTES);
        Self { budget_bytes, least_resident_bytes: usize::MAX, spent_units: 0, refusal: None }
    }

    /// Records that the process takes `resident_bytes` after these further `units`.
    fn note(&mut self, units: usize, resident_bytes: usize) {
        self.spent_units = self.spent_units.saturating_add(units);
        self.least_resident_bytes = self.least_resident_bytes.min(resident_bytes);
        let assured_units = ASSURED_UNITS.max(self.budget_bytes / BUDGET_BYTES_PER_ASSURED_UNIT);
        if self.spent_units > assured_units && resident_bytes > self.budget_bytes {
            // Other threads make the process grow too, but this one cannot hold more than it has allocated.
            let held_bytes = self.spent_units.min(resident_bytes - self.least_resident_bytes);
            self.refusal = Some(if held_bytes > self.budget_bytes / 2 { too_large } else { no_room });
        }
    }
}

fn too_large() -> Error {
    Error::new(Code::TooLarge, "planning the statement would take more memory than this node has")
        .with_hint("Put its long constants in a table, split it into several statements, or raise --memory.")
}

fn no_room() -> Error {
    Error::new(Code::Overloaded, "this node has too little memory left to plan so large a statement")
        .with_hint("Send it again shortly, or to another node, or split it into several statements.")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How work is refused that spends `units_mib` while a process with a budget of 512 MiB grows between two sizes.
    fn refusal(units_mib: usize, from_mib: usize, to_mib: usize) -> Option<Code> {
        let mut footprint = WorkFootprint::new(512 << 20);
        footprint.note(0, from_mib << 20);
        footprint.note(units_mib << 20, to_mib << 20);
        footprint.refusal.map(|refusal| refusal().code)
    }

    #[test]
    fn only_large_work_is_refused_and_only_while_the_process_is_over_its_budget() {
        assert_eq!(refusal(64, 100, 5_000), None);
        assert_eq!(refusal(5_000, 100, 512), None);
        assert_eq!(refusal(400, 100, 513), Some(Code::TooLarge));
        // Here most of the memory is that of other threads, so the statement may be sent again.
        assert_eq!(refusal(400, 480, 513), Some(Code::Overloaded));
        assert_eq!(refusal(100, 100, 513), Some(Code::Overloaded));
    }
}
