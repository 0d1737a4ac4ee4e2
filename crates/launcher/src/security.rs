//! Keeps an engine without TLS or a token from being exposed to a network by accident.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use crate::Certificates;

/// Failed attempts are not rate limited, so a token must be too long to guess.
const MIN_TOKEN_LENGTH: usize = 16;

/// The settings that protect an engine's network traffic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Security {
    /// Encrypts all traffic, and has nodes prove who they are, with the certificates in this folder.
    #[arg(long, value_name = "DIR")]
    pub tls: Option<PathBuf>,
    /// Allows other users, and addresses beyond loopback, without --tls or a token. Only where you trust them all.
    #[arg(long, env = "DELTAFLOW_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    pub insecure: bool,
    /// Lets web pages from these origins call the HTTP API, such as `https://example.com`. They still need a token.
    #[arg(long, env = "DELTAFLOW_ALLOW_ORIGINS", value_delimiter = ',', value_name = "ORIGINS", value_parser = origin)]
    #[serde(rename = "allow-origins", skip_serializing_if = "Vec::is_empty")]
    pub allow_origins: Vec<String>,
}

impl Security {
    /// The folder of certificates, or `None` if TLS is off.
    pub fn certificates(&self) -> Option<Certificates<'_>> {
        self.tls.as_deref().map(Certificates)
    }

    /// Fails unless it is safe, or explicitly allowed, for nodes to talk to each other at this host.
    pub fn check_node(&self, host: &str) -> Result<()> {
        self.check(host, self.tls.is_some(), "--tls DIR")
    }

    /// Fails unless it is safe, or explicitly allowed, to serve clients at this host.
    pub fn check_gateway(&self, host: &str, token: Option<&str>) -> Result<()> {
        for text in &self.allow_origins {
            origin(text)?;
        }
        let is_safe = self.tls.is_some() && token.is_some_and(|token| token.len() >= MIN_TOKEN_LENGTH);
        self.check(host, is_safe, &format!("--tls DIR, and {MIN_TOKEN_LENGTH} or more characters in DELTAFLOW_TOKEN"))
    }

    /// Fails unless it is safe, or explicitly allowed, to reach etcd at this URL.
    pub(crate) fn check_url(&self, url: &str) -> Result<()> {
        let (scheme, rest) = url.split_once("://").unwrap_or_default();
        let address = rest.trim_end_matches('/');
        self.check(address.rsplit_once(':').map_or(address, |(host, _)| host), scheme == "https", "an https:// URL")
    }

    fn check(&self, host: &str, is_safe: bool, remedy: &str) -> Result<()> {
        if !(is_safe || self.insecure || is_loopback(host)) {
            bail!(
                "{host} is beyond loopback, where others could read or change the data, so it needs {remedy}\n\
                 hint: see docs/operations/security.md, or on a network that you trust, pass --insecure."
            );
        }
        Ok(())
    }
}

/// Accepts an origin only in the form in which a browser sends it, since any other would silently match nothing.
fn origin(text: &str) -> Result<String> {
    let authority = text.strip_prefix("https://").or_else(|| text.strip_prefix("http://")).unwrap_or_default();
    let is_allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || ".-_:[]".contains(c);
    if authority.is_empty() || !authority.chars().all(is_allowed) {
        bail!("\"{text}\" is not an origin: write it in lower case and with no path, as in https://example.com:8443");
    }
    Ok(text.into())
}

pub(crate) fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}
