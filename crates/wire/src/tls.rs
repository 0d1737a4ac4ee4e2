//! Mutual TLS 1.3 between nodes, which authenticates them as members of the cluster and encrypts their traffic.
//!
//! Invariant: once a process has an [`Identity`], it neither opens nor accepts a link unless the other end has one too.
//! There is no fallback, and nothing is read from a peer before it has shown a certificate from the cluster's
//! authority.

use std::io;
use std::sync::{Arc, RwLock};

pub use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

static IDENTITY: RwLock<Option<Identity>> = RwLock::new(None);

/// A host's certificate and key, and the authority that it trusts.
#[derive(Clone)]
pub struct Identity {
    caller: Arc<ClientConfig>,
    callee: Arc<ServerConfig>,
}

/// A stream that is encrypted if this process has an identity, and plain otherwise.
pub type Secured<S> = Either<S, Box<TlsStream<S>>>;

impl Identity {
    /// Parses an identity from PEM. `authority` holds the certificates to trust, and `own` a certificate chain and its
    /// key.
    pub fn from_pem(authority: &[u8], own: &[u8]) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(authority) {
            roots.add(certificate?)?;
        }
        let chain: Vec<_> = CertificateDer::pem_slice_iter(own).collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(own)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(default_provider());

        let caller = ClientConfig::builder_with_provider(provider.clone()).with_protocol_versions(&[&TLS13])?;
        let mut caller =
            caller.with_root_certificates(roots.clone()).with_client_auth_cert(chain.clone(), key.clone_key())?;
        let members = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let callee = ServerConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
        let mut callee = callee.with_client_cert_verifier(members).with_single_cert(chain, key)?;
        // Links are long-lived, so there is little to gain from session resumption.
        (caller.resumption, callee.send_tls13_tickets) = (Resumption::disabled(), 0);
        Ok(Self { caller: caller.into(), callee: callee.into() })
    }

    /// Makes this the identity of the whole process for all links that open from now on. Links that are open stay open.
    pub fn assume(self) {
        *IDENTITY.write().expect("nothing panics under this lock") = Some(self);
    }

    fn current() -> Option<Self> {
        IDENTITY.read().expect("nothing panics under this lock").clone()
    }
}

/// The client configuration of this process's identity, if it has one, for other protocols such as etcd's.
pub fn caller_config() -> Option<Arc<ClientConfig>> {
    Identity::current().map(|identity| identity.caller)
}

/// Secures an outgoing connection. The other end must prove that it is the host in `address`. There is no timeout.
pub async fn call<S: AsyncRead + AsyncWrite + Unpin>(stream: S, address: &str) -> io::Result<Secured<S>> {
    let Some(identity) = Identity::current() else { return Ok(Either::Left(stream)) };
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let host = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let handshake = Box::pin(TlsConnector::from(identity.caller).connect(host, stream));
    Ok(Either::Right(Box::new(handshake.await?.into())))
}

/// Secures an incoming connection. The other end must prove that it is one of the cluster's hosts. There is no timeout.
pub async fn answer<S: AsyncRead + AsyncWrite + Unpin>(stream: S) -> io::Result<Secured<S>> {
    let Some(identity) = Identity::current() else { return Ok(Either::Left(stream)) };
    let handshake = Box::pin(TlsAcceptor::from(identity.callee).accept(stream));
    Ok(Either::Right(Box::new(handshake.await?.into())))
}
