//! What links run over: TCP, unless the process is a simulation.

use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_util::either::Either;

use crate::resolve::resolve;
use crate::{WireError, tls};

/// The timeout for a TLS handshake. It is generous, since after an outage every node connects to all its peers at once.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

static DIAL: OnceLock<Box<Dial>> = OnceLock::new();

type Dial = dyn Fn(&str) -> BoxFuture<'static, io::Result<Socket>> + Send + Sync;

/// One end of a connection.
pub struct Socket {
    /// The bytes that arrive from the other end.
    pub reader: Box<dyn AsyncRead + Send + Sync + Unpin>,
    /// The bytes that go to the other end.
    pub writer: Box<dyn AsyncWrite + Send + Sync + Unpin>,
}

/// A source of incoming connections, such as a TCP listener.
pub trait Accept: Send + 'static {
    /// The next connection, and the address that it is from.
    fn next(&mut self) -> impl Future<Output = io::Result<(Socket, String)>> + Send;
}

/// Makes every client in this process connect by way of `dial`, from now on.
pub fn dial_through(dial: impl Fn(&str) -> BoxFuture<'static, io::Result<Socket>> + Send + Sync + 'static) {
    assert!(DIAL.set(Box::new(dial)).is_ok(), "a process has one network");
}

pub(crate) async fn connect(address: &str) -> io::Result<Socket> {
    match DIAL.get() {
        Some(dial) => dial(address).await,
        None => over_tcp(connect_tcp(address).await?),
    }
}

/// Whether a connection to `address` is accepted. The system does that for a paused process too.
pub async fn accepts(address: &str) -> bool {
    connect(address).await.is_ok()
}

impl Socket {
    /// Adds TLS, if this process has an identity. `callee` is the dialled address, or `None` for an accepted
    /// connection.
    pub(crate) async fn secure(self, callee: Option<&str>) -> Result<Self, WireError> {
        let stream = tokio::io::join(self.reader, self.writer);
        let handshake = async {
            match callee {
                Some(address) => tls::call(stream, address).await,
                None => tls::answer(stream).await,
            }
        };
        match timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| WireError::Silent)? {
            Ok(Either::Left(plain)) => {
                let (reader, writer) = plain.into_inner();
                Ok(Self { reader, writer })
            }
            Ok(Either::Right(secured)) => {
                let (reader, writer) = tokio::io::split(secured);
                Ok(Self { reader: Box::new(reader), writer: Box::new(writer) })
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Err(WireError::Untrusted(error.into())),
            Err(error) => Err(error.into()),
        }
    }
}

impl Accept for TcpListener {
    async fn next(&mut self) -> io::Result<(Socket, String)> {
        let (stream, peer) = self.accept().await?;
        Ok((over_tcp(stream)?, peer.to_string()))
    }
}

async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in resolve(address).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // The system may pick the port of a node that is down as the local port, and that node must still be able to
        // bind it.
        socket.set_reuseaddr(true)?;
        outcome = socket.connect(address).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn over_tcp(stream: TcpStream) -> io::Result<Socket> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok(Socket { reader: Box::new(reader), writer: Box::new(writer) })
}
