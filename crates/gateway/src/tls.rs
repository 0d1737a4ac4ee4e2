//! The certificate that a gateway shows to its clients.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::{Ticketer, default_provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

#[derive(Clone)]
pub struct Tls {
    config: ServerConfig,
    /// SCRAM ties a password's proof to the certificate, so that it is of no use to a man in the middle.
    pub(crate) pem: Arc<[u8]>,
}

impl Tls {
    /// `pem` holds a chain of certificates and its key.
    pub fn from_pem(pem: &[u8]) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
        let config =
            ServerConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions()?;
        let mut config = config.with_no_client_auth().with_single_cert(chain, PrivateKeyDer::from_pem_slice(pem)?)?;
        // Scanners come and go in their thousands, and tickets let each resume without our remembering it.
        config.ticketer = Ticketer::new()?;
        Ok(Self { config, pem: pem.into() })
    }

    pub(crate) fn acceptor(&self, protocol: &str) -> TlsAcceptor {
        let mut config = self.config.clone();
        config.alpn_protocols = vec![protocol.into()];
        Arc::new(config).into()
    }
}
