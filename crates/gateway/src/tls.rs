//! The certificate that a gateway shows to its clients.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::{Ticketer, default_provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// A certificate chain and its private key, with the server's TLS settings.
#[derive(Clone)]
pub struct Tls {
    config: ServerConfig,
    /// The certificate in PEM. SCRAM binds a password's proof to it, so that the proof is of no use to a man in the
    /// middle.
    pub(crate) pem: Arc<[u8]>,
}

impl Tls {
    /// Reads a certificate chain and its private key, which `pem` must both hold.
    pub fn from_pem(pem: &[u8]) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
        let config =
            ServerConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions()?;
        let mut config = config.with_no_client_auth().with_single_cert(chain, PrivateKeyDer::from_pem_slice(pem)?)?;
        // Session tickets let thousands of devices resume their TLS sessions without the server storing any.
        config.ticketer = Ticketer::new()?;
        Ok(Self { config, pem: pem.into() })
    }

    pub(crate) fn acceptor(&self, protocol: &str) -> TlsAcceptor {
        let mut config = self.config.clone();
        config.alpn_protocols = vec![protocol.into()];
        Arc::new(config).into()
    }
}
