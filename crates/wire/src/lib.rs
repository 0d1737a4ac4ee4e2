//! How bytes cross a socket or rest in a file: typed, with a format version and a checksum.
//!
//! A file is wrapped in a [`Format`]'s envelope. A conversation follows a [`Protocol`]: one side runs [`serve`], and
//! the other uses a [`Client`] to make calls and open streams. Both sides send heartbeats, so a peer that is paused or
//! cut off looks like one that died: its connection ends, and the client dials until it is back.

mod client;
mod dial;
mod duplex;
mod envelope;
mod frames;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod link;
mod server;
pub mod tls;
mod transport;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use client::{Client, Responses};
pub use duplex::Duplex;
pub use envelope::{Format, FormatError, verify};
pub use server::{Replies, serve};
pub use transport::{Accept, Socket, dial_through};

/// The messages of one kind of conversation. Raise the format's version whenever their encoding changes.
pub trait Protocol: 'static {
    const FORMAT: Format;
    /// How long a peer may say nothing before it counts as lost. Longer suits a conversation that is costly to end.
    const SILENCE: Duration = link::SILENCE;
    type Request: Serialize + DeserializeOwned + Send + Sync + 'static;
    type Response: Serialize + DeserializeOwned + Send + Sync + 'static;
}

/// Tells one cluster's nodes from another's that were given the same address by mistake. It is not a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(u64);

impl ClusterId {
    pub fn named(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
    }

    /// An id for links whose two ends must also agree on `detail`, such as the name of the node that is being called.
    pub fn qualified(self, detail: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(detail, self.0))
    }
}

/// Why a conversation failed. A request that met any of these may or may not have been carried out.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WireError {
    #[error("{0}")]
    Io(Arc<io::Error>),
    #[error("the peer has gone silent")]
    Silent,
    #[error("the connection was closed")]
    Closed,
    #[error("the peer gave no answer")]
    Unanswered,
    #[error("the peer belongs to another cluster, or its configuration differs from this node's")]
    ClusterMismatch,
    #[error("no secure link could be set up: {0}")]
    Untrusted(Arc<io::Error>),
    #[error("a message of {0} bytes is too long to send")]
    TooLong(usize),
    #[error(transparent)]
    Format(#[from] FormatError),
}

impl From<io::Error> for WireError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}
