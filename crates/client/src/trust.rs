//! Decides whether a client uses TLS, and which certificate authorities it trusts.
//!
//! Invariant: a client that uses TLS does so with every gateway, so a mistake in one address cannot expose its token.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reqwest::Certificate;

#[derive(Clone)]
pub(super) enum Trust {
    /// Plain HTTP.
    Network,
    System,
    Authority(PathBuf, Vec<Certificate>),
}

impl Trust {
    pub(super) fn new(addresses: &[String], authority: Option<&Path>) -> Result<Self> {
        Ok(match authority {
            Some(file) => {
                let pem = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
                Self::Authority(file.into(), Certificate::from_pem_bundle(&pem)?)
            }
            None if addresses.iter().any(|address| address.starts_with("https://")) => Self::System,
            None => Self::Network,
        })
    }

    pub(super) fn authority(&self) -> Option<&Path> {
        if let Self::Authority(file, _) = self { Some(file) } else { None }
    }

    pub(super) fn url(&self, address: &str, path: &str) -> String {
        let scheme = if let Self::Network = self { "http" } else { "https" };
        format!("{scheme}://{}{path}", address.split_once("://").map_or(address, |(_, bare)| bare))
    }

    /// Creates a connection pool. The system's certificates are read only if they are needed, because that takes
    /// milliseconds and a benchmark creates thousands of pools.
    pub(super) fn connection_pool(&self) -> reqwest::Result<reqwest::Client> {
        let pool = reqwest::Client::builder().no_proxy();
        match self {
            Self::Network => pool.tls_certs_only([]).build(),
            Self::System => pool.build(),
            Self::Authority(_, certificates) => pool.tls_certs_only(certificates.clone()).build(),
        }
    }
}
