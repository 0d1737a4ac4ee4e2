//! Connects each pair of a replica's processes by a socket, for the engine's own exchange.
//!
//! Invariant: both ends of a socket belong to the same incarnation. The process with the higher number connects and
//! identifies itself, and retries until it is told that it was expected. So connections left over from earlier replicas
//! do no harm.

use std::io;
use std::time::Duration;

use deltaflow_wire::tls::{self, Secured};
use deltaflow_wire::{Duplex, Format};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::WorkerNode;
use crate::protocol::ReplicaConfig;

const GREETING: Format = Format::new("exchange greeting", 3);
const WELCOME: u8 = 1;
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A process gives up once this many attempts to connect have failed, over at least [`DIAL_FOR`]. An attempt does not
/// fail because its peer is still loading its state, since the system accepts the connection meanwhile.
const MIN_DIALS: u32 = 5;
const DIAL_FOR: Duration = Duration::from_secs(5);
/// A connection fails once the peer's system has acknowledged nothing for this long, which ends the replica. The system
/// acknowledges however busy the process is.
const MAX_SILENCE: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// Why a process could not be connected to the others.
pub(super) enum MeshFailure {
    /// The process with this number could not be reached.
    CannotReach(usize),
    Io(io::Error),
}

/// Connects `process` to the replica's other processes. Returns blocking sockets by process, with none for this one.
///
/// It waits for as long as the others take to load their state. The leader ends the replica if one is lost meanwhile.
pub(super) async fn connect(
    node: &WorkerNode,
    config: &ReplicaConfig,
    process: usize,
) -> Result<Vec<Option<Duplex>>, MeshFailure> {
    let earlier = futures::future::try_join_all((0..process).map(|earlier| async move {
        let address = &config.member(earlier).exchange;
        let began = Instant::now();
        let mut dials = 0;
        while dials < MIN_DIALS || began.elapsed() < DIAL_FOR {
            match dial(address, &greeting(node, config, process)).await {
                Ok(socket) => return Ok(Some(socket)),
                Err(_) => sleep(REDIAL_AFTER).await,
            }
            dials += 1;
        }
        Err(MeshFailure::CannotReach(earlier))
    }));
    let (earlier, later) = tokio::try_join!(earlier, welcome(node, config, process + 1).map_err(MeshFailure::Io))?;
    let sockets = earlier.into_iter().chain([None]).chain(later);
    sockets.map(|socket| socket.map(Duplex::blocking).transpose().map_err(MeshFailure::Io)).collect()
}

fn configure(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    socket.set_tcp_user_timeout(Some(MAX_SILENCE))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY))
}

async fn dial(address: &str, greeting: &[u8]) -> io::Result<Secured<TcpStream>> {
    let socket = timeout(GREETING_TIMEOUT, TcpStream::connect(address)).await??;
    configure(&socket)?;
    let mut socket = tls::call(socket, address).await?;
    socket.write_all(greeting).await?;
    socket.flush().await?;
    match socket.read_u8().await? {
        WELCOME => Ok(socket),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// Accepts a connection from each process numbered `first` or higher, and returns the sockets in that order.
async fn welcome(
    node: &WorkerNode,
    config: &ReplicaConfig,
    first: usize,
) -> io::Result<Vec<Option<Secured<TcpStream>>>> {
    let expected: Vec<_> = (first..config.members.len()).map(|process| greeting(node, config, process)).collect();
    let mut sockets: Vec<_> = expected.iter().map(|_| None).collect();
    // Greetings are read concurrently, so that a connection that sends nothing cannot keep the replica from forming.
    let mut callers = FuturesUnordered::new();
    while sockets.iter().any(Option::is_none) {
        tokio::select! {
            accepted = node.exchange.accept() => callers.push(timeout(GREETING_TIMEOUT, read_greeting(accepted?.0, expected[0].len()))),
            Some(outcome) = callers.next() => {
                if let Ok(Ok((mut socket, heard))) = outcome
                    && let Some(caller) = expected.iter().position(|greeting| *greeting == heard)
                {
                    socket.write_u8(WELCOME).await?;
                    socket.flush().await?;
                    sockets[caller] = Some(socket);
                }
            }
        }
    }
    Ok(sockets)
}

async fn read_greeting(socket: TcpStream, greeting_bytes: usize) -> io::Result<(Secured<TcpStream>, Vec<u8>)> {
    configure(&socket)?;
    let mut socket = tls::answer(socket).await?;
    let mut heard = vec![0; greeting_bytes];
    socket.read_exact(&mut heard).await?;
    Ok((socket, heard))
}

/// The bytes with which `process` identifies itself. They have the same length for every process of a replica.
fn greeting(node: &WorkerNode, config: &ReplicaConfig, process: usize) -> bytes::Bytes {
    GREETING.encode(&(node.cluster, config.incarnation, (process as u32).to_le_bytes()))
}
