//! Chooses how the links between a cluster's nodes are secured.
//!
//! Invariant: the choice follows from the configuration that all nodes share, and not from one node's own flags, so nodes
//! that are started at different times agree. See `journal/other-users-of-the-machine.md`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use deltaflow_quorum::ClusterLayout;
use deltaflow_quorum::etcd::Etcd;

use crate::security::is_loopback;
use crate::{Certificates, ClusterConfig};

/// Where, in a user's home, the nodes that this user starts by hand keep their certificates.
const IN_HOME: &str = ".deltaflow/node-certificates";

impl ClusterConfig {
    /// Whether nodes and etcd ask each other for certificates. Without `--tls` they do if they share a machine, since its
    /// other users can reach any port on loopback.
    pub fn has_secured_links(&self) -> bool {
        let is_one_machine = || self.node_certificates.is_some() || self.nodes().all(|(_, at)| is_loopback(&at.host));
        self.security.tls.is_some() || !self.plain_links && is_one_machine()
    }

    /// The folder with the certificate by which the nodes at `host` prove who they are, unless links are plain. Without
    /// `--tls`, the certificate is made if it is missing.
    pub fn certificates_for_links(&self, host: &str) -> Result<Option<PathBuf>> {
        if self.security.tls.is_some() || !self.has_secured_links() {
            return Ok(self.security.tls.clone());
        }
        let make = || {
            let in_home = || Some(std::env::home_dir()?.join(IN_HOME));
            let folder = self.node_certificates.clone().or_else(in_home).context("this user has no home")?;
            Certificates(&folder).certify_for_good(host)?;
            anyhow::Ok(Some(folder))
        };
        make().context(
            "cannot make the certificates that keep this machine's other users out of the cluster\n\
             hint: name a folder with `node-certificates` in the configuration, or if you trust those users, set `plain-links`.",
        )
    }

    /// Has this process use the certificate of `host` on its links to nodes, unless those are plain.
    pub fn assume_identity(&self, host: &str) -> Result<()> {
        self.certificates_for_links(host)?.map_or(Ok(()), |folder| Certificates(&folder).assume_identity(host))
    }

    /// The client URLs of the etcd nodes in `layout`, or of the operator's etcd if the cluster has none.
    pub fn etcd_client_urls(&self, layout: &ClusterLayout) -> Vec<String> {
        let scheme = if self.has_secured_links() { "https" } else { "http" };
        layout.etcd.iter().map(|member| format!("{scheme}://{member}")).chain(self.etcd_urls.clone()).collect()
    }

    /// A client of those URLs. The operator's etcd knows the nodes' certificates only if they are the operator's too.
    pub fn etcd_client(&self, layout: &ClusterLayout) -> Etcd {
        let urls = self.etcd_client_urls(layout);
        let knows_the_nodes = self.etcd_urls.is_empty() || self.security.tls.is_some();
        if knows_the_nodes { Etcd::new(&urls, &self.name) } else { Etcd::anonymous(&urls, &self.name) }
    }
}
