//! Marrow Logistics, the job that DeltaFlow is built for: 39,000 scanners and trucks report on parcels moving between
//! 400 hubs, and dispatchers watch 600 standing queries.
//!
//! [`MarrowSchema`] is the job's SQL, [`demo`] shows the job running, and [`mod@bench`] measures it and checks the
//! answers.
//!
//! Invariant: this crate is a client like any other. It reaches the engine only through the HTTP API and the command
//! line, and the engine knows nothing of it.

pub mod bench;
mod check;
mod clock;
pub mod demo;
mod figures;
mod network;
mod parcel_id;
pub mod rehearsal;
mod rows;
mod schema;
mod sender;
mod traffic;

pub use schema::MarrowSchema;
