//! Zones: groups of machines that may all be lost at once. This module says which zone a node is in, and whether the
//! cluster could do without that zone.
//!
//! Invariant: a configuration that names zones passes its check only if every node is in one, and any one could be lost.
//! See `journal/zones.md`.

mod placer;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serializer};

pub(crate) use self::placer::Placer;
use crate::sizing::PAIR;
use crate::{ClusterConfig, NodeName, NodeRole, WorkerPool};

/// How many of three witnesses, or of three etcd nodes, must be left.
const QUORUM: usize = 2;

/// A zone and its machines, written `NAME=HOST,HOST` on the command line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterZone {
    /// The zone's name, such as `east-1a`.
    pub name: String,
    /// The zone's machines, spelled as in the nodes' addresses. Some may have no node.
    pub hosts: BTreeSet<String>,
}

/// What a cluster would lack without one of its zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// No node of this role would be left, or in the case of etcd no quorum.
    Role(NodeRole),
    /// Fewer than two witnesses would be left.
    Witnesses,
    /// Some files might have only one copy left, since this store has not caught up.
    Copies(NodeName),
    /// The shard with this number might have no replica left.
    Replica(usize),
}

impl FromStr for ClusterZone {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, hosts) = match text.split_once('=') {
            Some((name, hosts)) => (name, hosts.split(',').map(String::from).collect()),
            None => (text, BTreeSet::new()),
        };
        if name.is_empty() || name.contains(',') || hosts.iter().any(|host| host.is_empty() || host.contains('=')) {
            return Err(format!("{text:?} is not of the form NAME=HOST,HOST; give --zone once for each zone"));
        }
        Ok(Self { name: name.into(), hosts })
    }
}

impl std::fmt::Display for Shortfall {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Role(NodeRole::Etcd) => write!(f, "fewer than two etcd nodes would be left"),
            Self::Role(role) => write!(f, "no {role} would be left"),
            Self::Witnesses => write!(f, "fewer than two witnesses would be left"),
            Self::Copies(store) => write!(f, "{store} has not caught up"),
            Self::Replica(shard) => write!(f, "shard {shard} might have no replica left"),
        }
    }
}

impl Shortfall {
    /// How to change a configuration that has this shortfall although all its nodes are well.
    fn remedy(self) -> String {
        match self {
            Self::Role(NodeRole::Etcd) => "put each in another zone. `deltaflow cluster move-etcd` moves one.".into(),
            Self::Role(role) => format!("add one in another zone to the `{role}s`."),
            Self::Witnesses | Self::Copies(_) => {
                "the stores that are `witnesses`, or with a bucket the first three sequencers, need three zones.".into()
            }
            Self::Replica(_) => "each shard needs the workers for a whole replica in each of two zones. \
                                 `deltaflow cluster reshard` places new workers by its --zone flags."
                .into(),
        }
    }
}

impl ClusterConfig {
    /// The name of the zone that has the machine `host`.
    pub fn zone_of(&self, host: &str) -> Option<&str> {
        self.zones.iter().find(|zone| zone.hosts.contains(host)).map(|zone| zone.name.as_str())
    }

    /// What the cluster would lack if it lost `zone`, and could rely only on the other nodes that are well.
    pub fn shortfall_without(&self, zone: &str, is_well: impl Fn(NodeName) -> bool) -> Option<Shortfall> {
        let outside = self.nodes().filter(|(_, address)| self.zone_of(&address.host) != Some(zone));
        let (left, unwell): (HashSet<_>, HashSet<_>) = outside.map(|(name, _)| name).partition(|&name| is_well(name));
        let least = [(NodeRole::Gateway, 1), (NodeRole::Sequencer, 1), (NodeRole::Etcd, QUORUM.min(self.etcd.len()))];
        let is_scarce = |&(role, least): &(_, usize)| left.iter().filter(|name| name.role == role).count() < least;
        if let Some((role, _)) = least.into_iter().find(is_scarce) {
            return Some(Shortfall::Role(role));
        }
        if let Some(&store) = unwell.iter().filter(|name| name.role == NodeRole::Store).min_by_key(|name| name.number) {
            return Some(Shortfall::Copies(store));
        }
        let witnesses = self.witness_numbers().map(|number| NodeName { role: self.witness_role(), number });
        if witnesses.iter().filter(|witness| left.contains(witness)).count() < QUORUM {
            return Some(Shortfall::Witnesses);
        }
        self.shard_in_fewer_zones(&self.serving_pool(), 1, |name| left.contains(&name)).map(Shortfall::Replica)
    }

    /// Fails if the configuration names zones, and could not survive the loss of each.
    pub(crate) fn check_zones(&self) -> Result<()> {
        if self.zones.is_empty() {
            return Ok(());
        }
        ensure!(self.zones.iter().all(|zone| !zone.name.is_empty()), "each of the `zones` needs a name");
        check_disjoint(&self.zones)?;
        self.nodes().try_for_each(|(_, address)| self.known_zone_of(&address.host).map(drop))?;
        for ClusterZone { name, .. } in &self.zones {
            if let Some(shortfall) = self.shortfall_without(name, |_| true) {
                bail!("the cluster could not lose zone {name}: {shortfall}\nhint: {}", shortfall.remedy());
            }
        }
        ensure!(self.standby.iter().all(|pool| self.is_spread(pool)), "the `standby` pool could not lose every zone");
        Ok(())
    }

    /// Whether each shard of `pool` can have its two replicas in two zones.
    pub(crate) fn is_spread(&self, pool: &WorkerPool) -> bool {
        self.shard_in_fewer_zones(pool, PAIR, |_| true).is_none()
    }

    /// The configuration in which the hosts of `zones` are in those zones, and all others stay where they are.
    pub(crate) fn with_zones(&self, zones: &[ClusterZone]) -> Result<Self> {
        check_disjoint(zones)?;
        let mut next = self.clone();
        for ClusterZone { name, hosts } in zones {
            ensure!(!hosts.is_empty(), "give the machines of zone {name}, as in --zone {name}=HOST,HOST");
            hosts.iter().for_each(|host| next.put_in_zone(host, name));
        }
        Ok(next)
    }

    /// Moves `host` to the zone with this `name`. The zones stay in the order that their file gives them.
    pub(crate) fn put_in_zone(&mut self, host: &str, name: &str) {
        self.zones.retain_mut(|zone| !zone.hosts.remove(host) || !zone.hosts.is_empty());
        match self.zones.binary_search_by(|zone| zone.name.as_str().cmp(name)) {
            Ok(place) => _ = self.zones[place].hosts.insert(host.into()),
            Err(place) => self.zones.insert(place, ClusterZone { name: name.into(), hosts: [host.into()].into() }),
        }
    }

    /// The zone of each store, as the layout states it. A store that has left has none, so its machine can be forgotten.
    pub(crate) fn store_zones(&self) -> BTreeMap<usize, String> {
        let stores = self.nodes().filter(|(name, _)| name.role == NodeRole::Store);
        stores.filter_map(|(name, address)| Some((name.number, self.zone_of(&address.host)?.into()))).collect()
    }

    /// The configurations through which the cluster comes to have these `zones` too. Witnesses that would share a zone
    /// move first, one at a time. It fails if the cluster could not lose each zone in the end.
    pub(crate) fn steps_to_zones(&self, zones: &[ClusterZone]) -> Result<Vec<Self>> {
        let mut store_zones = self.with_zones(zones)?.store_zones();
        store_zones.retain(|&store, _| Some(store) != self.retiring_store);
        let mut steps = Vec::new();
        let mut latest = self.clone();
        let mut witnesses = self.witness_numbers();
        for place in 1..witnesses.len() {
            let taken = witnesses.map(|witness| store_zones.get(&witness));
            if taken[..place].contains(&taken[place])
                && let Some((&store, _)) = store_zones.iter().find(|&(_, zone)| !taken.contains(&Some(zone)))
            {
                witnesses[place] = store;
                latest = latest.followed_by(Self { witnesses: Some(witnesses), ..latest.clone() });
                steps.push(latest.clone());
            }
        }
        steps.push(latest.followed_by(latest.with_zones(zones)?));
        steps.iter().rev().try_for_each(Self::check).map(|()| steps)
    }

    fn known_zone_of(&self, host: &str) -> Result<&str> {
        let Some(zone) = self.zone_of(host) else {
            bail!(
                "{host} is in none of the `zones`\nhint: name it with --zone, in `deltaflow cluster up` or `set-zones`."
            )
        };
        Ok(zone)
    }

    /// A shard of `pool` for which fewer than `least` zones have a whole replica's workers, among those that `count`.
    fn shard_in_fewer_zones(&self, pool: &WorkerPool, least: usize, count: impl Fn(NodeName) -> bool) -> Option<usize> {
        let staying = pool.names().zip(&pool.workers).enumerate().take(pool.workers.len() - pool.draining.unwrap_or(0));
        let sizes = staying
            .filter(|(_, (name, _))| count(*name))
            .filter_map(|(index, (_, address))| Some((index % pool.shards(), self.zone_of(&address.host)?)))
            .counts();
        let whole = sizes.into_iter().filter(|&(_, size)| size >= pool.processes_per_replica());
        let zones = whole.counts_by(|((shard, _), _)| shard);
        (0..pool.shards()).find(|shard| zones.get(shard).is_none_or(|&zones| zones < least))
    }
}

fn check_disjoint(zones: &[ClusterZone]) -> Result<()> {
    match zones.iter().flat_map(|zone| &zone.hosts).duplicates().next() {
        Some(host) => bail!("{host} is in two `zones`"),
        None => Ok(()),
    }
}

/// Writes the zones as a table from each name to its hosts.
pub(crate) fn serialize<S: Serializer>(zones: &[ClusterZone], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(zones.iter().map(|zone| (&zone.name, &zone.hosts)))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ClusterZone>, D::Error> {
    Ok(BTreeMap::deserialize(deserializer)?.into_iter().map(|(name, hosts)| ClusterZone { name, hosts }).collect())
}
