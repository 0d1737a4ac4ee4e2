//! The Kafka source, which copies a topic into a table, and the Kafka sink, which copies a view's changes to a topic.

mod client;
mod fetches;
mod headers;
pub(crate) mod limits;
mod registry;
pub(crate) mod sink;
pub(crate) mod source;
