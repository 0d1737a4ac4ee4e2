//! Marrow Logistics, the job that DeltaFlow is built for: 39,000 scanners and trucks report on parcels moving between
//! 400 hubs, and dispatchers watch 600 standing queries.

mod network;
mod schema;

pub use schema::Schema;
