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
pub mod release;
mod resolve;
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
pub use transport::{Accept, Socket, accepts, dial_through};

/// The messages of one kind of conversation, which are [tagged](deltaflow_tagged).
///
/// The two ends may be of neighbouring releases. A server leaves a request unanswered unless it knows all of it, and a
/// client passes over the fields of a response that it does not know.
pub trait Protocol: 'static {
    /// The protocol's name, which the two ends compare when they connect.
    const FORMAT: Format;
    /// How long a peer may be silent before it counts as lost. A conversation that is costly to restart may want
    /// longer.
    const SILENCE: Duration = link::SILENCE;
    /// What a client sends.
    type Request: Serialize + DeserializeOwned + Send + Sync + 'static;
    /// What a server sends back: once for a call, and any number of times for a stream.
    type Response: Serialize + DeserializeOwned + Send + Sync + 'static;
}

/// Tells one cluster's nodes from another's that were given the same address by mistake. It is not a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(u64);

impl ClusterId {
    /// Derives the id from the cluster's name.
    pub fn named(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
    }

    /// An id for links whose two ends must also agree on `detail`, such as the name of the node that is being called.
    pub fn qualified(self, detail: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(detail, self.0))
    }
}

/// Why a call or a stream failed. After any of these, the request may or may not have been carried out.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WireError {
    /// The operating system reported an error on the socket.
    #[error("{0}")]
    Io(Arc<io::Error>),
    /// Nothing arrived, not even a heartbeat, within the timeout.
    #[error("the peer has gone silent")]
    Silent,
    /// The link ended before the response arrived.
    #[error("the connection was closed")]
    Closed,
    /// The server's handler returned without responding.
    #[error("the peer gave no answer")]
    Unanswered,
    /// The peer stated a different [`ClusterId`].
    #[error(
        "the peer is another node than expected, or belongs to another cluster, or its configuration differs from this node's"
    )]
    ClusterMismatch,
    /// The TLS handshake failed, for example because of a certificate.
    #[error("no secure link could be set up: {0}")]
    Untrusted(Arc<io::Error>),
    /// The encoded message, of this many bytes, exceeds the limit on a frame.
    #[error("a message of {0} bytes is too long to send")]
    TooLong(usize),
    /// A frame was damaged, or the peer speaks another protocol or version.
    #[error(transparent)]
    Format(#[from] FormatError),
}

impl From<io::Error> for WireError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}
