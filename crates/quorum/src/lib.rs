//! Keeps the log on several machines, so that it outlives any one of them, and any one disk.
//!
//! ```text
//! blob ──▶ its three stores ──▶ durable once two have synced it            (or a bucket)
//! tick ──▶ etcd picks one for each index ──▶ three witnesses ──▶ it stands once two hold it
//! ```
//!
//! Invariant: a disk may have been emptied or rolled back while its process was down, and nothing on it says so. So
//! after every start a store, a witness or an etcd member catches up before its lack of something counts as evidence.

mod blobs;
mod clock;
pub mod etcd;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod hedge;
mod layout;
mod ticks;

use deltaflow_model::{Code, Error};

pub use blobs::{Bucket, Store, Stores};
pub use clock::{MedianClock, clock_error};
pub use layout::{ClusterLayout, CurrentLayout, LayoutLineage, TicksWithLayout};
pub use ticks::{Ticks, Witness, Witnesses};

fn unavailable(message: impl Into<String>) -> Error {
    Error::new(Code::Unavailable, message)
}
