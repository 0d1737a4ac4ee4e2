//! Opens a connection to PostgreSQL: TCP, TLS, authentication, and the settings that fix the text form of values.
//!
//! Invariant: a password is never sent as it is except over TLS to a server whose certificate has been verified, and no
//! error quotes it.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use deltaflow_catalog::{Connector, ConnectorEndpoint};
use deltaflow_model::{Code, Error, Result};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::connection::{MessageCursor, PostgresConnection, ServerSocket, broken, malformed};
use super::offload;
use crate::report::StallMonitor;
use crate::secrets::reveal;

/// How long connecting and logging in may take together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A silent connection is probed this often. A statement may rightly take hours, so this is how a lost server is
/// noticed.
const PROBE_EVERY: Duration = Duration::from_secs(3);
/// A connection is given up once the server has acknowledged nothing for this long. No probe is sent while data is
/// unacknowledged, and the kernel's own limit is a quarter of an hour. This one is above a sink's `lock_timeout`.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(45);
/// These settings make values print and parse as they do here, whatever the server's defaults are. With `row_security`
/// off, a policy causes an error where it would have hidden rows.
const SETTINGS: &str = "SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = 'UTC'; \
    SET extra_float_digits = 3; SET bytea_output = hex; SET standard_conforming_strings = on; SET row_security = off; \
    SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET jit = off; \
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('transaction_timeout', 'idle_session_timeout')";

/// What a connection will be used for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ConnectionMode {
    /// It runs only SQL.
    Ordinary,
    /// It runs the commands of logical replication too.
    Replication,
}

/// Connects to the connector's database. The server lists the connection under `application`.
pub(super) async fn connect(
    connector: &Connector,
    mode: ConnectionMode,
    application: &str,
    stalls: &StallMonitor,
) -> Result<PostgresConnection> {
    let endpoint = &connector.endpoint;
    let password = endpoint.password.as_ref().map(|secret| reveal(secret, endpoint)).transpose()?;
    let attempt = async {
        let mut connection = PostgresConnection::over(open_socket(endpoint).await?, stalls.clone());
        let user = endpoint.username.as_deref().unwrap_or_default();
        let mut parameters = vec![
            ("user", user),
            ("database", &connector.resource),
            ("application_name", application),
            ("client_encoding", "UTF8"),
        ];
        parameters.extend((mode == ConnectionMode::Replication).then_some(("replication", "database")));
        let mut message = BytesMut::new();
        frontend::startup_message(parameters, &mut message).map_err(broken)?;
        connection.send_raw(&message).await?;
        authenticate(&mut connection, endpoint, password.as_deref()).await?;
        connection.reply().await?;
        connection.query(SETTINGS).await?;
        Ok(connection)
    };
    let outcome = tokio::time::timeout(CONNECT_TIMEOUT, attempt).await;
    outcome.unwrap_or_else(|_| Err(broken(format_args!("{} did not answer in time", endpoint.addresses))))
}

async fn open_socket(endpoint: &ConnectorEndpoint) -> Result<Box<dyn ServerSocket>> {
    let address = &endpoint.addresses;
    let failed = |why: std::io::Error| broken(format_args!("{address}: {why}"));
    let mut socket = open_tcp(address).await.map_err(failed)?;
    if !endpoint.tls {
        return Ok(Box::new(socket));
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await.map_err(failed)?;
    if socket.read_u8().await.map_err(failed)? != b'S' {
        return Err(broken(format_args!("{address} does not offer TLS")));
    }
    let host = address.rsplit_once(':').map_or(&**address, |(host, _)| host).trim_matches(['[', ']']);
    let host = ServerName::try_from(host.to_owned()).map_err(broken)?;
    let endpoint = endpoint.clone();
    let config = offload(move || tls_config(&endpoint)).await??;
    Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(host, socket).await.map_err(failed)?))
}

/// Opens a TCP connection that fails if the server goes silent.
async fn open_tcp(address: &str) -> std::io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY))?;
    #[cfg(target_os = "linux")]
    SockRef::from(&socket).set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    Ok(socket)
}

/// Makes a configuration that verifies the server's certificate and host name. It may read the system's certificates.
fn tls_config(endpoint: &ConnectorEndpoint) -> Result<ClientConfig> {
    let certificates = |pem: &str| CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>();
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(match &endpoint.tls_authority {
        Some(pem) => certificates(pem).map_err(broken)?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    let builder = ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    let builder = builder.map_err(broken)?.with_root_certificates(authorities);
    let (Some(certificate), Some(secret)) = (&endpoint.tls_certificate, &endpoint.tls_key) else {
        return Ok(builder.with_no_client_auth());
    };
    // The parser's own error may quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(reveal(secret, endpoint)?.as_bytes())
        .map_err(|_| broken(format_args!("{} is not a private key in PEM", secret.variable())))?;
    builder.with_client_auth_cert(certificates(certificate).map_err(broken)?, key).map_err(broken)
}

/// Answers the server's requests for authentication until it is satisfied.
async fn authenticate(
    connection: &mut PostgresConnection,
    endpoint: &ConnectorEndpoint,
    password: Option<&str>,
) -> Result<()> {
    const OK: u32 = 0;
    const CLEARTEXT: u32 = 3;
    const MD5: u32 = 5;
    const SASL: u32 = 10;
    const SASL_CONTINUE: u32 = 11;
    const SASL_FINAL: u32 = 12;

    let refuse = |why: &str| Error::new(Code::Unauthorized, format!("cannot log in to PostgreSQL: {why}"));
    let password = || password.map(str::as_bytes).ok_or_else(|| refuse("it asks for a password, and none is set"));
    // This holds the exchange from its start until the server has proved that it knows the password too.
    let mut scram: Option<ScramSha256> = None;
    loop {
        let message = connection.receive().await?;
        if message.tag != b'R' {
            return Err(malformed());
        }
        let mut request = MessageCursor(message.body);
        let mut answer = BytesMut::new();
        let written = match (request.u32()?, &mut scram) {
            (OK, None) => return Ok(()),
            (CLEARTEXT, None) if endpoint.tls => frontend::password_message(password()?, &mut answer),
            (CLEARTEXT, None) => return Err(refuse("it asks for the password in clear text, which needs tls = true")),
            (MD5, None) => {
                let user = endpoint.username.as_deref().unwrap_or_default();
                let hash = md5_hash(user.as_bytes(), password()?, request.u32()?.to_be_bytes());
                frontend::password_message(hash.as_bytes(), &mut answer)
            }
            (SASL, None) => {
                let exchange = scram.insert(ScramSha256::new(password()?, ChannelBinding::unsupported()));
                frontend::sasl_initial_response(SCRAM_SHA_256, exchange.message(), &mut answer)
            }
            (SASL_CONTINUE, Some(exchange)) => {
                exchange.update(&request.0).and_then(|()| frontend::sasl_response(exchange.message(), &mut answer))
            }
            (SASL_FINAL, Some(exchange)) => exchange.finish(&request.0).map(|()| scram = None),
            _ => return Err(refuse("it asks for a method other than SCRAM, MD5, a password or a certificate")),
        };
        written.map_err(broken)?;
        connection.send_raw(&answer).await?;
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Dropping a connection's packets needs a firewall, so this checks only what the kernel is told.
    #[tokio::test]
    async fn the_kernel_gives_up_data_that_is_never_acknowledged() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = open_tcp(&listener.local_addr().unwrap().to_string()).await.unwrap();
        assert_eq!(SockRef::from(&socket).tcp_user_timeout().unwrap(), Some(ACKNOWLEDGEMENT_TIMEOUT));
    }
}
