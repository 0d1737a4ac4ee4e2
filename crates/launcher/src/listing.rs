//! `cluster.json`, which tells other programs where a local cluster listens and what its processes are.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{NodeName, NodeProcess, NodeRole};

const FILE_NAME: &str = "cluster.json";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterListing {
    pub token: Option<String>,
    /// If the gateways speak TLS, the certificate of the cluster's authority.
    pub authority: Option<PathBuf>,
    pub http: Vec<String>,
    pub pg: Vec<String>,
    pub nodes: Vec<ListedNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedNode {
    pub name: NodeName,
    pub role: NodeRole,
    /// The latest to run this node. It may have died since.
    #[serde(flatten)]
    pub process: NodeProcess,
    pub data: PathBuf,
    pub address: String,
    pub netns: Option<String>,
}

impl ClusterListing {
    /// Empty if no node has ever been started.
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE_NAME);
        if !path.try_exists()? {
            return Ok(Self::default());
        }
        serde_json::from_slice(&fs::read(&path)?).with_context(|| format!("cannot understand {}", path.display()))
    }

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

    /// A reader sees the old file or the new, never a part. Only its owner may read it, since it holds the token.
    pub(crate) fn write(&self, folder: &Path) -> Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        serde_json::to_writer_pretty(&mut draft, self)?;
        draft.as_file().sync_all()?;
        draft.persist(folder.join(FILE_NAME))?;
        Ok(())
    }
}
