//! `cluster.json`, which tells other programs where a local cluster listens and what its processes are.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{LaunchedProcess, NodeName, NodeRole};

const FILE_NAME: &str = "cluster.json";

/// The contents of `cluster.json`: the gateways' addresses and the processes on this machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterListing {
    /// The token that clients must present, if the cluster has one.
    pub token: Option<String>,
    /// If the gateways speak TLS, the certificate of the cluster's authority.
    pub authority: Option<PathBuf>,
    /// The `host:port` at which each gateway serves HTTP.
    pub http: Vec<String>,
    /// The `host:port` at which each gateway serves the PostgreSQL protocol.
    pub pg: Vec<String>,
    /// The nodes that have been started on this machine.
    pub nodes: Vec<ListedNode>,
}

/// One node that has been started on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedNode {
    /// The node's name, such as `worker-0`.
    pub name: NodeName,
    /// The role from the node's name, repeated for programs that read the file.
    pub role: NodeRole,
    /// The latest process to run this node. It may have died since.
    #[serde(flatten)]
    pub process: LaunchedProcess,
    /// The folder that holds the node's data.
    pub data: PathBuf,
    /// The host that the node listens on, without a port.
    pub address: String,
    /// The node's network namespace, or `None` unless the cluster's nodes are isolated.
    pub netns: Option<String>,
    /// The [`STATE_VERSION`](deltaflow_dataflow::STATE_VERSION) of the program that the process runs.
    #[serde(default)]
    pub state_version: u32,
}

impl ClusterListing {
    /// Reads the listing in a cluster's `folder`. It is empty if no node has ever been started.
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE_NAME);
        if !path.try_exists()? {
            return Ok(Self::default());
        }
        serde_json::from_slice(&fs::read(&path)?).with_context(|| format!("cannot understand {}", path.display()))
    }

    /// The entry of the node with this `name`, if it has been started on this machine.
    pub fn node(&self, name: NodeName) -> Option<&ListedNode> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub(crate) fn is_alive(&self, name: NodeName) -> bool {
        self.node(name).is_some_and(|node| node.process.is_alive())
    }

    pub(crate) fn record(&mut self, node: ListedNode) {
        match self.nodes.iter_mut().find(|listed| listed.name == node.name) {
            Some(listed) => *listed = node,
            None => self.nodes.push(node),
        }
    }

    /// Replaces the file atomically. Only its owner may read it, since it holds the token.
    pub(crate) fn write(&self, folder: &Path) -> Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        serde_json::to_writer_pretty(&mut draft, self)?;
        draft.as_file().sync_all()?;
        draft.persist(folder.join(FILE_NAME))?;
        Ok(fs::File::open(folder)?.sync_all()?)
    }
}
