//! The certificate that a gateway shows to its clients.

use std::sync::Arc;

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::{Ticketer, default_provider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

type PemError = Box<dyn std::error::Error + Send + Sync>;

/// A certificate that can be replaced while the gateway serves. Clones share it.
#[derive(Clone)]
pub struct Tls(Arc<Mutex<Arc<GatewayCertificate>>>);

/// A certificate chain and its private key, with the server's TLS settings for each protocol.
pub(crate) struct GatewayCertificate {
    pub for_http: TlsAcceptor,
    pub for_postgres: TlsAcceptor,
    /// The certificate in PEM. SCRAM binds a password's proof to it, so that the proof is of no use to a man in the
    /// middle.
    pub pem: Vec<u8>,
}

impl Tls {
    /// Reads a certificate chain and its private key, which `pem` must both hold.
    pub fn from_pem(pem: &[u8]) -> Result<Self, PemError> {
        Ok(Self(Arc::new(Mutex::new(GatewayCertificate::from_pem(pem)?.into()))))
    }

    /// Shows the certificate of `other` to all clients that connect from now on.
    pub fn replace_by(&self, other: &Self) {
        let certificate = other.current();
        *self.0.lock() = certificate;
    }

    pub(crate) fn current(&self) -> Arc<GatewayCertificate> {
        self.0.lock().clone()
    }
}

impl GatewayCertificate {
    fn from_pem(pem: &[u8]) -> Result<Self, PemError> {
        let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
        let config =
            ServerConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions()?;
        let mut config = config.with_no_client_auth().with_single_cert(chain, PrivateKeyDer::from_pem_slice(pem)?)?;
        // Session tickets let thousands of devices resume their TLS sessions without the server storing any.
        config.ticketer = Ticketer::new()?;
        let acceptor = |protocol: &str| {
            let mut config = config.clone();
            config.alpn_protocols = vec![protocol.into()];
            TlsAcceptor::from(Arc::new(config))
        };
        Ok(Self { for_http: acceptor("http/1.1"), for_postgres: acceptor("postgresql"), pem: pem.into() })
    }
}
