//! A private network for one cluster: a bridge on this machine, with a network namespace attached for each node.
//!
//! Subnets come from 198.18.0.0/15, which is set aside for testing networks. The bridge is named after its subnet, and
//! only one of that name can exist, so creating it is what reserves the subnet.
//!
//! Invariant: a command may be killed at any moment. Changes are made one at a time on the whole machine, and a link's
//! alias is set last, so a link without the expected alias is unfinished or out of date, and is made anew.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ClusterConfig, NodeName};

const LINKS_FOLDER: &str = "/sys/class/net";
const RANGE: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
const SUBNETS: u32 = 128;
const PREFIX_LENGTH: u32 = 22;
const SUBNET_SIZE: u32 = 1 << (32 - PREFIX_LENGTH);

pub(crate) struct IsolatedNetwork {
    cluster_name: String,
    subnet: u32,
}

impl IsolatedNetwork {
    /// Finds a free subnet. The search starts at a hash of the name, so that a cluster that is down is likely to find
    /// its subnet still free. It stays free for as long as the lock is held.
    pub(crate) fn unused(cluster_name: &str, _: &NetworkLock) -> Result<Self> {
        let start = xxh3_64(cluster_name.as_bytes()) as u32 % SUBNETS;
        let mut networks =
            (start..start + SUBNETS).map(|n| Self { cluster_name: cluster_name.into(), subnet: n % SUBNETS });
        networks
            .find(|network| !link_folder(&network.bridge()).exists())
            .context("too many isolated clusters are running")
    }

    /// The network that `config` describes, or `None` if the cluster's nodes are not isolated.
    pub(crate) fn of(config: &ClusterConfig) -> Option<Self> {
        let address: Ipv4Addr = config.gateways.first()?.host.parse().ok()?;
        let subnet = address.to_bits().checked_sub(RANGE.to_bits())? / SUBNET_SIZE;
        (subnet < SUBNETS).then(|| Self { cluster_name: config.name.clone(), subnet })
    }

    pub(crate) fn host(&self, node: usize) -> String {
        self.address(node as u32 + 2).to_string()
    }

    /// The `nth` of the hosts that no node of `config` has.
    pub(crate) fn free_host(&self, config: &ClusterConfig, nth: usize) -> String {
        let taken = HashSet::<&String>::from_iter(config.taken_addresses().map(|address| &address.host));
        (0..).map(|node| self.host(node)).filter(|host| !taken.contains(host)).nth(nth).expect("the range has no end")
    }

    pub(crate) fn namespace(&self, node: NodeName) -> String {
        format!("{}-{node}", self.cluster_name)
    }

    /// Creates the bridge, unless the cluster has it already.
    pub(crate) fn reserve(&self, lock: &NetworkLock) -> Result<()> {
        let bridge = self.bridge();
        if let Some(owner) = self.owner() {
            ensure!(owner == self.cluster_name, "cluster {owner} has taken this one's addresses");
            return Ok(());
        }
        if link_folder(&bridge).exists() {
            lock.ip(&[], format!("link delete {bridge}"))?;
        }
        // Left to itself, a bridge changes its hardware address as ports join, and stale ARP entries lose packets.
        lock.ip(
            &[],
            format!(
                "link add {bridge} address 02:df:00:00:00:{:02x} type bridge
                 address add {}/{PREFIX_LENGTH} dev {bridge}
                 link set {bridge} up alias {}",
                self.subnet,
                self.address(1),
                self.cluster_name,
            ),
        )
    }

    /// Creates the bridge, and a namespace for each node that is neither running nor attached at its host.
    pub(crate) fn create(&self, config: &ClusterConfig, is_running: impl Fn(NodeName) -> bool) -> Result<()> {
        ensure!(config.nodes().count() as u32 + 3 <= SUBNET_SIZE, "too many nodes to isolate on one machine");
        let lock = NetworkLock::take()?;
        self.reserve(&lock)?;
        for (node, address) in config.nodes() {
            let namespace = self.namespace(node);
            let port = self.port(&address.host)?;
            let is_attached = namespace_exists(&namespace) && alias(&port).as_ref() == Some(&namespace);
            if is_attached || is_running(node) {
                continue;
            }
            self.detach([(node, &address.host)].into_iter(), &lock)?;
            lock.ip(&[], format!("netns add {namespace}\nlink add {port} type veth peer name eth0 netns {namespace}"))?;
            let inside =
                format!("address add {}/{PREFIX_LENGTH} dev eth0\nlink set eth0 up\nlink set lo up", address.host);
            lock.ip(&["-netns", &namespace], inside)?;
            lock.ip(&[], format!("link set {port} master {} up alias {namespace}", self.bridge()))?;
        }
        Ok(())
    }

    /// Removes the nodes' namespaces and the bridge, where they exist.
    pub(crate) fn remove(&self, config: &ClusterConfig) -> Result<()> {
        let lock = NetworkLock::take()?;
        self.detach(config.nodes().map(|(name, address)| (name, &address.host)), &lock)?;
        if self.is_ours() { lock.ip(&[], format!("link delete {}", self.bridge())) } else { Ok(()) }
    }

    /// Removes the namespaces of these nodes, each of which is given with its host.
    pub(crate) fn remove_nodes<'a>(&self, nodes: impl Iterator<Item = (NodeName, &'a String)>) -> Result<()> {
        self.detach(nodes, &NetworkLock::take()?)
    }

    fn detach<'a>(&self, nodes: impl Iterator<Item = (NodeName, &'a String)>, lock: &NetworkLock) -> Result<()> {
        let is_ours = self.is_ours();
        let mut script = Vec::new();
        for (node, host) in nodes {
            let port = self.port(host)?;
            // A namespace lingers, and its link with it, for as long as any of its sockets does.
            if is_ours && link_folder(&port).exists() {
                script.push(format!("link delete {port}"));
            }
            if namespace_exists(&self.namespace(node)) {
                script.push(format!("netns delete {}", self.namespace(node)));
            }
        }
        if script.is_empty() { Ok(()) } else { lock.ip(&[], script.join("\n")) }
    }

    fn is_ours(&self) -> bool {
        self.owner().is_some_and(|owner| owner == self.cluster_name)
    }

    /// The name of the cluster that has this subnet now.
    fn owner(&self) -> Option<String> {
        alias(&self.bridge())
    }

    fn bridge(&self) -> String {
        format!("dflow{}", self.subnet)
    }

    /// The name of the bridge's port that leads to `host`.
    fn port(&self, host: &str) -> Result<String> {
        let offset =
            host.parse::<Ipv4Addr>().ok().and_then(|host| host.to_bits().checked_sub(self.address(2).to_bits()));
        let node = offset.filter(|node| node + 3 < SUBNET_SIZE);
        let node = node
            .with_context(|| format!("{host} is not in the cluster's network, {}/{PREFIX_LENGTH}", self.address(0)))?;
        Ok(format!("{}n{node}", self.bridge()))
    }

    fn address(&self, offset: u32) -> Ipv4Addr {
        Ipv4Addr::from_bits(RANGE.to_bits() + self.subnet * SUBNET_SIZE + offset)
    }
}

/// The sole right to change the networks of this machine's clusters.
pub(crate) struct NetworkLock(File);

impl NetworkLock {
    pub(crate) fn take() -> Result<Self> {
        let file = File::open(LINKS_FOLDER).with_context(|| format!("isolating nodes needs {LINKS_FOLDER}"))?;
        file.lock()?;
        Ok(Self(file))
    }

    /// Runs a script of `ip` commands, one a line.
    fn ip(&self, options: &[&str], script: String) -> Result<()> {
        let hint = "isolating nodes needs root, and the `ip` program (`apt-get install iproute2`)";
        let mut command = Command::new("ip");
        // The program outlives a command that is killed, so it shares the lock, in place of an output that it never uses.
        command.args(options).args(["-batch", "-"]).stdin(Stdio::piped()).stdout(self.0.try_clone()?);
        let mut child = command.spawn().context(hint)?;
        writeln!(child.stdin.take().expect("it is piped"), "{script}").context(hint)?;
        ensure!(child.wait()?.success(), "cannot change the cluster's network: {hint}");
        Ok(())
    }
}

fn link_folder(link: &str) -> std::path::PathBuf {
    Path::new(LINKS_FOLDER).join(link)
}

fn alias(link: &str) -> Option<String> {
    let alias = std::fs::read_to_string(link_folder(link).join("ifalias")).ok()?;
    Some(alias.trim().to_owned()).filter(|alias| !alias.is_empty())
}

fn namespace_exists(namespace: &str) -> bool {
    Path::new("/var/run/netns").join(namespace).exists()
}
