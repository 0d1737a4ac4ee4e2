//! Puts operators into timely dataflows, and carries rows between workers and between dataflows.

mod harness;
mod outlet;
mod router;
mod waiting;

use deltaflow_model::Chunk;

pub(crate) use self::harness::{Inlet, Meter, Running, launch};
pub(crate) use self::outlet::{Outlet, Subscription};
pub(crate) use self::router::partition;

/// A dataflow whose times are commit times.
pub(crate) type Scope<'scope> = timely::dataflow::Scope<'scope, u64>;

/// A collection's changes. Each happens at the time of the message that carries it.
pub(crate) type Rows<'scope> = timely::dataflow::Stream<'scope, u64, Vec<Chunk>>;
