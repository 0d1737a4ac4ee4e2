//! Serves clients over HTTP and the PostgreSQL protocol, writing to the log and reading from the replicas.
//!
//! ```text
//!  http ─────┬─ decode ───────────────▶ log
//!            ├─ session ─┬─ commit ───▶ log
//!  postgres ─┤           └─ read ◀───── replicas
//!            └─ follow ◀─────────────── replicas
//! ```
//!
//! Invariant: a gateway keeps no durable state but its audit log. Any gateway can serve any client, and a gateway that
//! cannot reach the log refuses a request instead of answering from stale information.

mod access;
mod arriving_bodies;
mod backfills;
mod budget;
mod connection_memory;
mod decoding;
mod definition_memory;
mod disk_room;
mod explain;
mod failing_rows;
mod follow;
mod gateway;
mod http;
mod intake;
mod listener;
mod listing;
mod live;
mod load_turns;
mod local_users;
mod lookup;
mod monitoring;
mod offload;
mod operations;
mod page;
mod postgres;
mod read;
mod readiness;
mod rebinding;
mod recent_heads;
mod recovery;
mod replan;
mod request_memory;
mod retry;
mod serve;
mod session;
mod single_runs;
mod skipped_rows;
mod statement_memory;
mod tls;
mod transaction_memory;
mod unauthenticated;
mod verify;
mod view_limit;
mod violations;

pub use gateway::{Gateway, GatewayPlace, Neighbours, NodeProbe, ZoneCheck};
pub use listener::Listener;
pub use operations::restore_audit_log;
pub use tls::Tls;
