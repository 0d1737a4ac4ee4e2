//! The front door: HTTP and the PostgreSQL protocol, over a log to write to and replicas to read from.
//!
//! ```text
//!  http ─────┬─ decode ───────────────▶ log
//!            ├─ session ─┬─ commit ───▶ log
//!  postgres ─┤           └─ read ◀───── replicas
//!            └─ follow ◀─────────────── replicas
//! ```
//!
//! Invariant: a gateway keeps nothing that matters. Any gateway serves any client, and one that can't reach the log
//! refuses rather than answer from what it last heard.

mod access;
mod budget;
mod decoding;
mod follow;
mod gateway;
mod http;
mod intake;
mod listener;
mod offload;
mod postgres;
mod read;
mod session;
mod tls;
mod unauthenticated;
mod verify;

pub use gateway::{Gateway, Neighbours};
pub use listener::Listener;
pub use tls::Tls;
