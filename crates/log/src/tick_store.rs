//! The interface to the store that decides the order of ticks, which may be local files or etcd.
//!
//! Invariant: once any call has shown a tick to anyone, that tick is durable, is the only one ever to have its index,
//! and is counted by every [`TickStore::head`] that begins later.

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::Result;

/// A tick's place in the log. The first is 0, and there are no gaps.
pub type TickIndex = u64;

/// A list of small records that grows only by compare-and-swap. Any call may be cancelled by dropping it.
#[async_trait]
pub trait TickStore: Send + Sync + 'static {
    /// Appends `tick` if `index` is the head. An index that has been trimmed is taken, not free.
    ///
    /// An error means that it was surely not written. Whatever the outcome, the caller may try the same index again,
    /// with other bytes, and learns which tick stands by reading it.
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended>;

    /// Some consecutive ticks starting at `from`. Waits, for as long as it takes, until there is at least one.
    ///
    /// Fails with [`Code::HistoryGone`](deltaflow_model::Code::HistoryGone) if `from` has been trimmed. Followers call
    /// this once a tick, so at the head it must be cheap.
    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>>;

    /// The index that the next tick will have, by a quorum read that begins after this call does. It must not be
    /// answered from a lease or a cache.
    async fn head(&self) -> Result<TickIndex>;

    /// Allows the ticks before this index, which is less than the head, to be forgotten.
    async fn trim(&self, before: TickIndex) -> Result<()>;

    /// Tells the store that it lacks a tick which it has shown, and gives that tick if it is at hand. A store that outlasts its
    /// process then stops until an operator has dealt with the loss, and may return the error that it stops with.
    async fn report_loss(&self, _lost: Option<Bytes>) -> Result<()> {
        Ok(())
    }

    /// How many shards have workers in other processes, which may be away while this one runs.
    fn remote_shards(&self) -> usize {
        0
    }

    /// The [cluster version](deltaflow_wire::release) of the latest tick that this process has heard of. A log that only
    /// one process uses has that process's version.
    fn cluster_version(&self) -> u32 {
        deltaflow_wire::release::CLUSTER_VERSION
    }
}

/// The outcome of [`TickStore::append`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    /// The tick is durable at the index, and may be acted on.
    Won,
    /// Another tick has the index.
    Lost,
    /// No answer came. The tick may have been written, or may yet be.
    InDoubt,
}
