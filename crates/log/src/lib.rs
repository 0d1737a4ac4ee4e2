//! The one source of truth.

mod api;
mod blob_store;
mod clock;
mod tick_store;

pub use api::*;
pub use blob_store::{BlobName, BlobStore, Location};
pub use clock::{Clock, ScriptedClock, SystemClock};
pub use tick_store::{Appended, TickIndex, TickStore};
