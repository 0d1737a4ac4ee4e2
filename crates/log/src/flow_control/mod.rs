//! Flow control: how much input is let in, and when.

pub(crate) mod admission;
mod backfill;
pub(crate) mod batcher;
mod linger;
mod views;

pub use self::backfill::BackfillingViews;
pub use self::views::{BackpressureDecision, RUNAWAY_AFTER, STRAGGLING_AFTER, ViewBackpressure};
