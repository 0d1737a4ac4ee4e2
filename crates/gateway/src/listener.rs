//! Accepts clients' connections.
//!
//! Invariant: no connection outlives its listener, or a client that has vanished or stopped reading.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

/// After an outage every producer reconnects at once, and one that overflows this queue waits a second to try again.
const BACKLOG: u32 = 8192;
/// How long what we send may go untaken. It is well under a view's minute of history, so a subscriber can resume.
const STUCK_FOR: Duration = Duration::from_secs(30);
const IDLE_BEFORE_PROBING: Duration = Duration::from_secs(60);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub struct Listener(TcpListener);

impl Listener {
    /// Clients may connect from now on, and wait until they are served.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG).map(Self)
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Gives each connection a task of its own.
    pub(crate) async fn serve<F>(self, converse: impl Fn(TcpStream) -> F) -> Infallible
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(_) = connections.join_next() => {}
                accepted = self.0.accept() => match accepted {
                    Ok((stream, _)) => {
                        tune(&stream).unwrap_or_else(|error| tracing::debug!(%error, "cannot tune a connection"));
                        connections.spawn(converse(stream));
                    }
                    // Most likely we are out of file descriptors, until some client leaves.
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                    }
                },
            }
        }
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(STUCK_FOR))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_BEFORE_PROBING))
}
