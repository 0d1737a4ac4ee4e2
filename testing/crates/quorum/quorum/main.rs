//! Tests the replicated blob store and tick store against real stores, witnesses and etcd members.

mod store_changes;
mod stores;
mod support;
mod ticks;
