//! The token and certificates with which the clients authenticate themselves and the engine.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

pub(crate) struct Credentials {
    pub(super) token: Option<String>,
    pub(super) is_encrypted: bool,
    pub(super) tls: ClientConfig,
}

impl Credentials {
    /// With an `authority`, which is a PEM file, every connection is encrypted.
    pub(crate) fn new(token: Option<String>, authority: Option<&Path>) -> Result<Self> {
        let mut trusted = RootCertStore::empty();
        if let Some(authority) = authority {
            trusted.add(CertificateDer::from_pem_file(authority)?)?;
        }
        let tls =
            ClientConfig::builder_with_provider(Arc::new(default_provider())).with_safe_default_protocol_versions()?;
        Ok(Self {
            token,
            is_encrypted: authority.is_some(),
            tls: tls.with_root_certificates(trusted).with_no_client_auth(),
        })
    }
}
