//! Sources and sinks, between real engines and a real broker.

mod broker;
mod debezium;
mod formats;
mod sinks;
mod sources;
mod strikes;
mod topic;

use crate::engine::until;
