//! The part of a cluster's configuration that decides which workers serve, and where its data is kept.
//!
//! Invariant: every tick of a cluster's log states the layout that is in force. The first tick fixes version 0. A
//! configuration with a later version is only a proposal, and no node acts on it until a tick states it. A backup holds
//! no ticks, so a restored cluster has a layout of its own. See `journal/the-layout-is-in-the-log.md` and
//! `journal/changing-stores.md`.

mod current;
mod ticks;

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_model::{Code, Error, Result};
use deltaflow_wire::ClusterId;
use deltaflow_wire::release::OLDEST_PEER_VERSION;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::current::Connections;
pub use self::current::CurrentLayout;
pub use self::ticks::TicksWithLayout;
pub(crate) use self::ticks::content_of_tick;
use crate::Witnesses;
use crate::blobs::COPIES;

/// What all the nodes of a cluster must agree on. Most fields have the names of the configuration file's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterLayout {
    /// The layout's version, which is 0 in a new cluster and rises with every change.
    pub version: u64,
    /// Among how many shards the serving workers divide the work.
    pub shards: usize,
    /// How many of the shards are root shards, which hold no tables.
    pub root_shards: usize,
    /// The number of the first worker of the pool that serves.
    pub first_worker: usize,
    /// The address of every store that the cluster has had. A blob's name picks its stores by their places in this list.
    pub stores: Vec<String>,
    /// The zone of each store that has not left, by its number. It is empty in a cluster without zones.
    pub store_zones: BTreeMap<usize, String>,
    /// The store that is assigned no more blobs, but whose copies the others may still need.
    pub retiring_store: Option<usize>,
    /// The stores that have left the cluster.
    pub retired_stores: BTreeSet<usize>,
    /// The bucket that takes the place of the stores.
    pub bucket: Option<String>,
    /// The addresses of the witnesses, which run in three of the stores, or with a bucket in the first three sequencers.
    pub witnesses: [String; Witnesses::COUNT],
    /// The addresses of the cluster's own etcd nodes, if it has any.
    pub etcd: Vec<String>,
    /// The [cluster version](deltaflow_wire::release), which says what may be stored. The first tick has that of its
    /// author's release. In a layout from a configuration file it is the least that is asked for, and usually 0.
    pub cluster_version: u32,
    /// What the log records beside the configuration's keys.
    pub lineage: LayoutLineage,
}

/// How a layout in the log follows from the earlier ones. It is the default in a layout from a configuration file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutLineage {
    /// The hash of the cluster's layout of version 0, in every later one.
    origin: Option<u64>,
    /// The witness that is being replaced. For one tick, neither the old nor the new one counts by itself.
    vacant_witness: Option<usize>,
    /// The address of the old witness during that tick. It and the new one count as one witness, where they agree.
    former_witness: Option<String>,
}

impl ClusterLayout {
    /// The id with which the nodes of this cluster greet each other. It covers the cluster's first layout, so nodes that
    /// would create the cluster with different layouts never cooperate. Nor do releases that cannot run side by side.
    pub fn cluster_id(&self, name: &str) -> ClusterId {
        ClusterId::named(name).qualified(&self.origin().to_le_bytes()).qualified(&OLDEST_PEER_VERSION.to_le_bytes())
    }

    /// Fails if this layout contradicts the `recorded` one, and then names each key that differs.
    ///
    /// An earlier version is no contradiction, since its node follows the log. Nor is a later one, which is a proposal.
    pub fn check_against(&self, recorded: &Self) -> Result<()> {
        let is_of_another_origin = self.version == 0 && self.origin() != recorded.origin();
        if !is_of_another_origin && (self.version != recorded.version || self.keys() == recorded.keys()) {
            return Ok(());
        }
        let has = if recorded.version == 0 { "was created with" } else { "has" };
        let pairs = self.keys().into_iter().zip(recorded.keys());
        let differences = pairs
            .filter(|(ours, theirs)| ours != theirs)
            .map(|((key, ours), (_, theirs))| format!("`{key}` is {ours}, but the cluster {has} {theirs}"));
        let message = format!("the configuration differs from the cluster's: {}", differences.format("; "));
        Err(Error::new(Code::InvalidArgument, message).with_hint(
            "Put the configuration back. To change these keys, use `deltaflow cluster reshard`, `add-store`, \
             `retire-store`, `replace-store`, `move-etcd` or `set-zones`.",
        ))
    }

    /// Fails if a release whose latest cluster version is `known` must not run under this layout.
    pub fn check_release(&self, known: u32) -> Result<()> {
        let version = self.cluster_version;
        if version <= known {
            return Ok(());
        }
        let message = format!("this release of DeltaFlow knows cluster versions up to {known}, but not {version}");
        Err(Error::new(Code::UnknownVersion, message)
            .with_hint("Run the release that the cluster was upgraded to. A finalized upgrade cannot be rolled back."))
    }

    /// Fails unless a cluster can change from this layout to `next` in one step, and lose nothing.
    pub fn check_successor(&self, next: &Self) -> Result<()> {
        let changed = |these: &[String], those: &[String]| these.iter().zip(those).filter(|(a, b)| a != b).count();
        let zones: Option<BTreeSet<_>> = next.active_stores().map(|store| next.store_zones.get(&store)).collect();
        let retired = || next.retired_stores.difference(&self.retired_stores);
        let rules = [
            (next.version > self.version, "`layout-version` must rise"),
            (next.bucket == self.bucket, "the `bucket` cannot change"),
            (
                next.stores.starts_with(&self.stores),
                "new `stores` go at the end of the list, and the others stay in it",
            ),
            (next.retired_stores.is_superset(&self.retired_stores), "a retired store cannot return"),
            (
                retired().count() <= 1 || self.share_a_zone(retired()),
                "only one store, or the stores of one zone, can be retired at a time",
            ),
            (next.bucket.is_some() || next.active_stores().count() >= COPIES, "three stores must stay"),
            (
                next.store_zones.is_empty() || zones.is_some_and(|it| it.len() >= COPIES),
                "the stores need three `zones`",
            ),
            (changed(&self.witnesses, &next.witnesses) <= 1, "only one of the `witnesses` can change at a time"),
            (self.bucket.is_none() || next.witnesses == self.witnesses, "the first three `sequencers` cannot change"),
            (next.etcd.len() == self.etcd.len(), "the number of `etcd` nodes cannot change"),
            (changed(&self.etcd, &next.etcd) <= 1, "only one `etcd` node can move at a time"),
        ];
        let Some((_, rule)) = rules.into_iter().find(|(holds, _)| !holds) else { return Ok(()) };
        let message = format!("layout {} cannot follow layout {}: {rule}", next.version, self.version);
        Err(Error::new(Code::InvalidArgument, message))
    }

    /// Whether the log states this layout later than `other`.
    pub fn is_later_than(&self, other: &Self) -> bool {
        let order = |layout: &Self| (layout.version, layout.lineage.vacant_witness.is_none(), layout.cluster_version);
        order(self) > order(other)
    }

    /// Whether these stores are all in one zone, so that no blob is assigned to more than one of them.
    pub(crate) fn share_a_zone<'a>(&self, stores: impl Iterator<Item = &'a usize>) -> bool {
        matches!(stores.map(|store| self.store_zones.get(store)).all_equal_value(), Ok(Some(_)))
    }

    /// The numbers of the stores that may hold blobs.
    pub(crate) fn member_stores(&self) -> impl Iterator<Item = usize> {
        (0..self.stores.len()).filter(|store| !self.retired_stores.contains(store))
    }

    /// The numbers of the stores that blobs are assigned to.
    pub(crate) fn active_stores(&self) -> impl Iterator<Item = usize> {
        self.member_stores().filter(|&store| Some(store) != self.retiring_store)
    }

    /// The addresses of the witnesses that must agree in order to count as the one with this number. While that is being
    /// replaced, they are the old and the new one, or in a tick of cluster version 1 there are none.
    pub(crate) fn witnesses_at(&self, number: usize) -> Vec<&str> {
        match &self.lineage.former_witness {
            _ if self.lineage.vacant_witness != Some(number) => vec![&self.witnesses[number]],
            Some(former) => vec![former, &self.witnesses[number]],
            None => Vec::new(),
        }
    }

    /// The number of the witness that is being replaced.
    pub(crate) fn vacant_witness(&self) -> Option<usize> {
        self.lineage.vacant_witness
    }

    /// The layout of the tick after one that stands with this layout, or `None` if it is the same.
    ///
    /// A witness is replaced in two steps, so that a quorum of each layout overlaps every quorum of the next. For
    /// example, to go from the witnesses A, B and C to D, B and C, one tick must stand on B and C, or on one of those
    /// with both A and D. Otherwise D and B could commit ticks while A and C told a reader that there were none.
    fn step_towards(&self, proposal: Option<&Self>) -> Option<Self> {
        let origin = Some(self.origin());
        if self.lineage.vacant_witness.is_some() {
            return Some(Self { lineage: LayoutLineage { origin, ..LayoutLineage::default() }, ..self.clone() });
        }
        let proposal = proposal.filter(|proposal| self.check_successor(proposal).is_ok())?;
        let vacant_witness = self.replaced_witness(proposal);
        let former_witness = vacant_witness.map(|number| self.witnesses[number].clone());
        Some(Self {
            lineage: LayoutLineage { origin, vacant_witness, former_witness },
            cluster_version: self.cluster_version.max(proposal.cluster_version),
            ..proposal.clone()
        })
    }

    fn replaced_witness(&self, next: &Self) -> Option<usize> {
        (0..Witnesses::COUNT).find(|&number| self.witnesses[number] != next.witnesses[number])
    }

    fn origin(&self) -> u64 {
        // A cluster without zones keeps the id that it was created with, before that key existed.
        let keys = || self.keys().into_iter().filter(|&(key, _)| key != "zones" || !self.store_zones.is_empty());
        self.lineage.origin.unwrap_or_else(|| xxh3_64(keys().map(|(_, value)| value).join("\n").as_bytes()))
    }

    /// Each key of the configuration file that the layout covers, with its value.
    fn keys(&self) -> [(&'static str, String); 11] {
        let witnesses = if self.bucket.is_some() { "sequencers" } else { "witnesses" };
        [
            ("layout-version", self.version.to_string()),
            ("shards", self.shards.to_string()),
            ("root-shards", self.root_shards.to_string()),
            ("first-worker", self.first_worker.to_string()),
            ("stores", format!("{:?}", self.stores)),
            ("retiring-store", self.retiring_store.map_or_else(|| "none".into(), |store| store.to_string())),
            ("retired-stores", format!("[{}]", self.retired_stores.iter().format(", "))),
            ("bucket", self.bucket.clone().unwrap_or_else(|| "none".into())),
            (witnesses, format!("{:?} as witnesses", self.witnesses)),
            ("etcd", format!("{:?}", self.etcd)),
            ("zones", format!("{:?} for the stores", self.store_zones)),
        ]
    }
}

#[cfg(test)]
mod tests;
