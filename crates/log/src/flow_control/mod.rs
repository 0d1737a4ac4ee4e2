//! Flow control: slows input to the speed at which the replicas can apply it.
//!
//! Every replica must process a row once it has a stamp, so excess input has to be delayed or refused before it gets
//! one. That takes a feedback loop through three kinds of process, and this module has the decisions of all three.
//! Nothing here uses a socket, a disk or a clock. Each part is given events and the current time, so the whole loop can
//! be simulated, as `src/tests/flow_control.rs` does.
//!
//! ```text
//!          requests             notices of segments                      ticks
//! clients ─────────▶ Batcher ────────────────────────▶ AdmissionControl ────────▶ tables and views
//!    ▲              (gateway)                            (sequencer)                (replica)
//!    │                │   ▲                               │       ▲                     │ complete times
//!    └────────────────┘   └───────────────────────────────┘       │                     ▼
//!      receipts, or         ticks: which segments are admitted,   └───────────── ViewBackpressure
//!      `Overloaded`         and whether input is throttled          progress
//! ```
//!
//! 1. The **batcher** (`batcher.rs`, `linger.rs`) collects requests into segments, and keeps live rows apart from
//!    backlogs, which are late rows and bulk loads. It bounds the memory that waiting requests hold, and refuses new
//!    ones while the log is throttled.
//! 2. **Admission control** (`admission.rs`) gives each tick a budget, from how far the replicas lag. It has three
//!    responses, from mild to severe. Backlogs are always limited to a window. A lag that persists makes ticks less
//!    frequent, which saves the replicas their fixed cost per tick. A lag of two seconds stops all but light input.
//! 3. **View backpressure** ([`ViewBackpressure`]) decides which tick a replica reports as applied. It leaves out the
//!    views that are new or slow on their own account, so that they do not hold back the input of all the others.
//! 4. The **overload watch** ([`OverloadWatch`]) brings back those that were left out only because a flood starved them.
//!    It goes by the work that they do for a row.
//!
//! While the replicas keep up, the interval between ticks follows what a tick costs them (`pace.rs`).
//!
//! Apart from this loop, input is slowed if compaction falls minutes behind (`compaction_lag.rs`).
//!
//! A view's budget of work, and the suspension of a view, belong to the replica and are not decided here.
//!
//! # Example
//!
//! A replica can apply 500,000 rows a second, and clients begin to send 1,000,000.
//!
//! 1. Each 95 ms tick admits 95,000 rows, which take 190 ms to apply, so the replica falls further behind at each tick.
//! 2. Once it is more than two ticks behind, lag accumulates, and the interval between ticks grows to 200 ms.
//! 3. Once 1,000,000 rows are admitted but not applied, or the oldest of them is two seconds old, the budget is zero.
//!    Ticks go on, but admit no rows and are marked as throttled.
//! 4. The batcher sees a throttled tick. If one of its segments has waited for over a second, it refuses new requests
//!    with `Overloaded`, which tells the client that nothing was applied and that it should send them again later.
//! 5. The replica works off its queue and reports its progress, and the next tick has a budget again.
//!
//! So the replica stays busy, its views stay a bounded time behind, and the excess waits at the clients.

pub(crate) mod admission;
pub(crate) mod batcher;
pub(crate) mod compaction_lag;
mod linger;
mod operator_costs;
mod overload;
pub(crate) mod pace;
mod views;

use deltaflow_model::NARROW_ROW_BYTES;

pub use self::operator_costs::OperatorReading;
pub use self::overload::{OverloadWatch, ViewReading};
pub use self::views::{BackpressureDecision, OtherShards, STRAGGLING_AFTER, ViewBackpressure};

/// A tick's rows may take this fraction of a process's memory budget. The readers of the log, the dataflow and compaction
/// together hold about ten times as much, and a tick may pass its limit by a segment.
const TICKS_PER_BUDGET: usize = 64;
/// Ticks are no smaller than under this budget, since that would spare little beside the size of the program itself.
const MIN_BUDGET_BYTES: usize = 256 << 20;
/// A budget of this size sets no limit. It has room for 32 of the largest ticks that admission control aims for.
const AMPLE_BUDGET_BYTES: usize = 2 << 30;

/// The [weight](deltaflow_model::weight) of one shard's rows in a tick that suits a process with this memory budget.
pub(crate) fn tick_weight_within(budget_bytes: usize) -> usize {
    if budget_bytes >= AMPLE_BUDGET_BYTES {
        return usize::MAX;
    }
    budget_bytes.max(MIN_BUDGET_BYTES) / TICKS_PER_BUDGET / NARROW_ROW_BYTES
}
