//! The part of a cluster's configuration that decides its answers, or where its data is kept.
//!
//! Invariant: every tick of a cluster's log states the layout that is in force, and no node is given a tick that states
//! another layout than its own. A sequencer must read a tick before it can append the next, so the first tick fixes the
//! layout. A backup holds no ticks, so a restored cluster has a layout of its own. See
//! `journal/the-layout-is-in-the-log.md`.

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::{Appended, TickIndex, TickStore};
use deltaflow_model::{Code, Error, Result};
use deltaflow_wire::{ClusterId, Format};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

const FORMAT: Format = Format::new("tick with its layout", 1);

/// What all the nodes of a cluster must agree on. The fields have the names of the configuration file's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterLayout {
    /// Among how many shards the work is divided.
    pub shards: usize,
    /// How many of the shards are root shards, which hold no tables.
    pub root_shards: usize,
    /// The stores' addresses. A blob's name picks its stores by their places in this list.
    pub stores: Vec<String>,
    /// The bucket that takes the place of the stores.
    pub bucket: Option<String>,
    /// The addresses of the nodes that are witnesses: the first three stores, or with a bucket the first three
    /// sequencers.
    pub witnesses: Vec<String>,
    /// The addresses of the cluster's own etcd nodes, if it has any.
    pub etcd: Vec<String>,
}

/// A tick store that writes this node's layout into each tick, and withholds the ticks that have another.
pub struct TicksWithLayout<T> {
    /// The store that keeps the ticks.
    pub ticks: T,
    /// The layout in this node's configuration.
    pub layout: ClusterLayout,
}

impl ClusterLayout {
    /// The id with which the nodes of this cluster greet each other, so that nodes whose layouts differ never
    /// cooperate.
    pub fn cluster_id(&self, name: &str) -> ClusterId {
        ClusterId::named(name).qualified(&FORMAT.encode(self))
    }

    /// Fails unless this layout is the `recorded` one, and then names each key that differs.
    pub fn check_against(&self, recorded: &Self) -> Result<()> {
        if self == recorded {
            return Ok(());
        }
        let pairs = self.keys().into_iter().zip(recorded.keys());
        let differences = pairs
            .filter(|(ours, theirs)| ours != theirs)
            .map(|((key, ours), (_, theirs))| format!("`{key}` is {ours}, but the cluster was created with {theirs}"));
        let message = format!("the configuration differs from the cluster's: {}", differences.format("; "));
        Err(Error::new(Code::InvalidArgument, message)
            .with_hint("Put the configuration back. To change these keys, restore a backup into a new cluster."))
    }

    /// The layout that a stored tick states.
    pub(crate) fn of_tick(stored: &[u8]) -> Option<Self> {
        decode(stored).ok().map(|(layout, _)| layout)
    }

    /// Each key of the configuration file that the layout covers, with its value.
    fn keys(&self) -> [(&'static str, String); 6] {
        let witnessing_sequencers = if self.bucket.is_some() { &self.witnesses[..] } else { &[] };
        [
            ("shards", self.shards.to_string()),
            ("root-shards", self.root_shards.to_string()),
            ("stores", format!("{:?}", self.stores)),
            ("bucket", self.bucket.clone().unwrap_or_else(|| "none".into())),
            ("sequencers", format!("{witnessing_sequencers:?} as witnesses")),
            ("etcd", format!("{:?}", self.etcd)),
        ]
    }
}

#[async_trait]
impl<T: TickStore> TickStore for TicksWithLayout<T> {
    async fn append(&self, index: TickIndex, tick: Bytes) -> Result<Appended> {
        self.ticks.append(index, FORMAT.encode(&(&self.layout, tick))).await
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        let open = |stored: &Bytes| {
            let (recorded, tick) = decode(stored)?;
            self.layout.check_against(&recorded)?;
            Ok(tick)
        };
        self.ticks.read(from).await?.iter().map(open).collect()
    }

    async fn head(&self) -> Result<TickIndex> {
        self.ticks.head().await
    }

    async fn trim(&self, before: TickIndex) -> Result<()> {
        self.ticks.trim(before).await
    }
}

/// The witnesses have checked the bytes, so a tick that can't be decoded was written by another release.
fn decode(stored: &[u8]) -> Result<(ClusterLayout, Bytes)> {
    FORMAT.decode(stored).map_err(|error| {
        Error::new(Code::UnknownVersion, format!("cannot read the cluster's log: {error}"))
            .with_hint("Take a backup with the release that wrote it, and restore that into a new cluster.")
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;

    use super::*;

    #[derive(Clone, Default)]
    struct InMemory(Arc<Mutex<Vec<Bytes>>>);

    #[async_trait]
    impl TickStore for InMemory {
        async fn append(&self, _: TickIndex, tick: Bytes) -> Result<Appended> {
            self.0.lock().push(tick);
            Ok(Appended::Won)
        }

        async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
            Ok(self.0.lock()[from as usize..].to_vec())
        }

        async fn head(&self) -> Result<TickIndex> {
            Ok(self.0.lock().len() as TickIndex)
        }

        async fn trim(&self, _: TickIndex) -> Result<()> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn a_tick_is_given_only_to_a_node_with_the_layout_that_it_states() {
        let stores = Vec::from(["a:1", "b:1", "c:1"].map(String::from));
        let layout =
            ClusterLayout { shards: 2, root_shards: 0, witnesses: stores.clone(), stores, bucket: None, etcd: vec![] };
        let right = TicksWithLayout { ticks: InMemory::default(), layout: layout.clone() };
        right.append(0, "first".into()).await.unwrap();
        assert_eq!(right.read(0).await.unwrap(), ["first"]);

        let wrong = TicksWithLayout { ticks: right.ticks.clone(), layout: ClusterLayout { shards: 3, ..layout } };
        let refusal = wrong.read(0).await.unwrap_err();
        assert!(refusal.message.ends_with("`shards` is 3, but the cluster was created with 2"), "{refusal}");
        assert_ne!(wrong.layout.cluster_id("test"), right.layout.cluster_id("test"));
    }
}
