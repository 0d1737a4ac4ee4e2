//! Carries rows between shards, in messages that may arrive late, early, twice, and from any replica of the sender.
//!
//! ```text
//! sinks ─┬─▶ export ─▶ outgoing ═ messages ══▶ incoming ─┬─▶ import ─▶ workers
//!        └─▶ partial changes ┘                           └─▶ a view's changes
//! ```
//!
//! Rows travel on *channels*. At every tick, each shard that feeds a channel sends one *payload*, often empty, to each
//! shard that reads it, and a reader proceeds once it has a payload from them all. So a slow channel delays no other.
//!
//! Invariant: a payload is determined by the log, its sender, its channel and its time. Two replicas may list a
//! payload's rows in different orders, so each payload is taken whole from one of them.
//!
//! A new view may send a whole table at one time. Such a payload is sent in numbered parts as its rows are produced.
//! The receiver keeps them in a pool that spills to disk until it has all the parts from one replica, and then feeds
//! them to the workers as fast as they have room. See `journal/bounding-the-shard-exchange.md`.

mod blocks;
mod export;
mod import;
mod incoming;
mod message;
mod outgoing;
mod positions;

pub(crate) use self::blocks::ReceivedRows;
pub(crate) use self::export::Export;
pub(crate) use self::import::{Arrival, ShardImport};
pub(crate) use self::incoming::Incoming;
pub use self::message::ExchangeMessage;
pub(crate) use self::message::{ChannelPayload, ExchangeChannel, ReceivedPayload, unpack_batch};
pub(crate) use self::outgoing::Outgoing;
