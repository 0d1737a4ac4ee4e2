//! Accepts clients' connections.
//!
//! Invariant: no connection outlives its listener, or a client that has vanished or stopped reading.
//! Invariant: however many clients come, the process can still open its own files and reach its peers.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use deltaflow_model::{Code, Error};
use futures::FutureExt;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::http::AllowedOrigins;
use crate::local_users::is_another_user;
use crate::unauthenticated::{UnauthenticatedConnection, UnauthenticatedConnections};
use crate::{Gateway, Tls};

/// The length of the kernel's accept queue. After an outage every producer reconnects at once, and one that overflows
/// the queue waits a second to try again.
const BACKLOG: u32 = 8192;
/// How long data that we send may go unacknowledged before the connection is closed. It is well under a view's minute
/// of history, so a subscriber can resume.
const STUCK_FOR: Duration = Duration::from_secs(30);
const IDLE_BEFORE_PROBING: Duration = Duration::from_secs(60);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(15);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// How many of the process's file descriptors are kept from clients, or a quarter of them if that is less. A
/// checkpoint may have 8,192 files, which are open twice while it is being loaded.
const RESERVED_FILES: usize = 20_000;

/// How many of a listener's clients may be connected without having shown a token. Each can make us hold its headers
/// and the buffers of TLS, which is a little over 100 kB.
const MAX_UNAUTHENTICATED: usize = 1024;

/// How many clients may be connected at once, to all listeners together.
static MAX_CONNECTIONS: LazyLock<usize> = LazyLock::new(|| {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into()) as usize;
    files - RESERVED_FILES.min(files / 4)
});
static FREE_CONNECTION_SLOTS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*MAX_CONNECTIONS));

/// A bound TCP socket on which a gateway accepts the clients of one protocol.
pub struct Listener {
    socket: TcpListener,
    /// The TLS configuration. If there is one, no client is served without TLS.
    pub(crate) tls: Option<Tls>,
    pub(crate) origins: AllowedOrigins,
    /// Returns the runtime that serves the connections, if that is not the one which accepts them.
    runtime: Option<fn() -> Handle>,
    /// Whether the machine's other users are served while the gateway has no token.
    trusts_other_users: bool,
}

impl Listener {
    /// Binds `address`. Clients may connect from now on, and wait until the gateway starts to serve them.
    pub fn bind(address: SocketAddr, tls: Option<Tls>) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self {
            socket: socket.listen(BACKLOG)?,
            tls,
            origins: AllowedOrigins::default(),
            runtime: None,
            trusts_other_users: false,
        })
    }

    /// Lets the web pages of these origins, such as `https://example.com`, call the HTTP API on this listener.
    pub fn allowing_origins(self, origins: &[String]) -> Self {
        Self { origins: AllowedOrigins(origins.into()), ..self }
    }

    /// Serves the connections on the threads of another `runtime`, so that however busy they are, they delay no other
    /// task. The function is first called when a client connects.
    pub fn served_by(self, runtime: Option<fn() -> Handle>) -> Self {
        Self { runtime, ..self }
    }

    /// Says whether the machine's other users are served while the gateway has no token. By default they are not.
    pub fn trusting_other_users(self, trusts_other_users: bool) -> Self {
        Self { trusts_other_users, ..self }
    }

    /// The address that is bound, which tells the port if port 0 was asked for.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Gives each connection a task of its own. `converse` drops the [`UnauthenticatedConnection`] once it knows who the client is.
    /// Another user of the machine gets the bytes of a `refusal` instead, if the `gateway` has no token to ask for.
    pub(crate) async fn serve<F>(
        self,
        gateway: &Gateway,
        refusal: fn(&Error) -> Vec<u8>,
        converse: impl Fn(TcpStream, IpAddr, UnauthenticatedConnection) -> F,
    ) -> Infallible
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut connections = JoinSet::new();
        let unauthenticated = UnauthenticatedConnections::new(MAX_UNAUTHENTICATED.min(*MAX_CONNECTIONS / 4));
        loop {
            let accept = async { (FREE_CONNECTION_SLOTS.acquire().await, self.accept().await) };
            tokio::select! {
                Some(_) = connections.join_next() => {}
                (connection_permit, accepted) = accept => match accepted {
                    Ok((stream, peer, runtime)) if self.turns_away(gateway, &stream, peer) => {
                        let refusing = refuse(stream, refusal(&another_user()));
                        connections.spawn_on(refusing.map(move |()| drop(connection_permit)), &runtime);
                    }
                    Ok((stream, peer, runtime)) => {
                        tune(&stream).unwrap_or_else(|error| tracing::debug!(%error, "cannot tune a connection"));
                        let (unauthenticated, evicted) = unauthenticated.admit(peer.ip()).await;
                        let conversation = converse(stream, peer.ip(), unauthenticated);
                        let task = evicted.run_until_cancelled_owned(conversation).map(move |_| drop(connection_permit));
                        connections.spawn_on(task, &runtime);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                    }
                },
            }
        }
    }

    fn turns_away(&self, gateway: &Gateway, stream: &TcpStream, peer: SocketAddr) -> bool {
        !self.trusts_other_users
            && gateway.may_be_open()
            && stream.local_addr().map_or(true, |server| is_another_user(peer, server))
    }

    /// Accepts a connection, and returns it with the runtime that is to serve it.
    async fn accept(&self) -> io::Result<(TcpStream, SocketAddr, Handle)> {
        let (stream, peer) = self.socket.accept().await?;
        let Some(runtime) = self.runtime.map(|runtime| runtime()) else { return Ok((stream, peer, Handle::current())) };
        // A socket is polled by the runtime that registered it, so it is registered again.
        let _entered = runtime.enter();
        Ok((TcpStream::from_std(stream.into_std()?)?, peer, runtime.clone()))
    }
}

/// Whether so few connections are free that clients should disconnect between requests, to let waiting clients in.
pub(crate) fn is_near_connection_limit() -> bool {
    FREE_CONNECTION_SLOTS.available_permits() < *MAX_CONNECTIONS / 8
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(STUCK_FOR))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_BEFORE_PROBING))
}

fn another_user() -> Error {
    Error::new(Code::Unauthorized, "this server has no token, so it serves only the user who has started it")
        .with_hint("Start it with DELTAFLOW_TOKEN, or with --insecure if you trust every user of this machine.")
}

/// Sends a `refusal`, and reads on for a moment, since closing with unread bytes would reset the connection.
async fn refuse(mut stream: TcpStream, refusal: Vec<u8>) {
    let exchange = async {
        // A PostgreSQL client shows an error only after its requests for encryption, of eight bytes each, have been declined.
        while stream.read_u64().await? >> 32 == 8 {
            stream.write_all(b"N").await?;
        }
        stream.write_all(&refusal).await?;
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    tokio::time::timeout(REFUSAL_TIMEOUT, exchange).await.ok();
}
