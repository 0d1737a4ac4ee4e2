//! Tests the replicated blob store against real stores.
//!
//! The tests of the tick store are a program of their own, `ticks.rs`. They start dozens of etcd members at once, which
//! can keep a store that runs beside them off the cores for so long that it is taken for dead.

mod store_changes;
mod stores;
mod support;
