//! Connects each pair of a replica's processes by a socket, for the engine's own exchange.
//!
//! Invariant: both ends of a socket belong to the same incarnation. The process with the higher number connects and
//! identifies itself, and retries until it is told that it was expected. So connections left over from earlier replicas
//! do no harm.

use std::io;
use std::time::Duration;

use deltaflow_wire::tls::{self, Secured};
use deltaflow_wire::{Duplex, Format};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::WorkerNode;
use crate::protocol::ReplicaConfig;

const GREETING: Format = Format::new("exchange greeting", 3);
const WELCOME: u8 = 1;
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
const REDIAL_AFTER: Duration = Duration::from_millis(100);

/// Connects `process` to the replica's other processes. Returns blocking sockets by process, with none for this one.
///
/// There is no timeout, since the leader ends the replica if a member is lost meanwhile.
pub(super) async fn connect(
    node: &WorkerNode,
    config: &ReplicaConfig,
    process: usize,
) -> io::Result<Vec<Option<Duplex>>> {
    let earlier = futures::future::join_all((0..process).map(|earlier| async move {
        let address = &config.member(earlier).exchange;
        loop {
            match dial(address, &greeting(node, config, process)).await {
                Ok(socket) => return Some(socket),
                Err(_) => sleep(REDIAL_AFTER).await,
            }
        }
    }));
    let (earlier, later) = tokio::join!(earlier, welcome(node, config, process + 1));
    let sockets = earlier.into_iter().chain([None]).chain(later?);
    sockets.map(|socket| socket.map(Duplex::blocking).transpose()).collect()
}

async fn dial(address: &str, greeting: &[u8]) -> io::Result<Secured<TcpStream>> {
    let socket = timeout(GREETING_TIMEOUT, TcpStream::connect(address)).await??;
    socket.set_nodelay(true)?;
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
    socket.set_nodelay(true)?;
    let mut socket = tls::answer(socket).await?;
    let mut heard = vec![0; greeting_bytes];
    socket.read_exact(&mut heard).await?;
    Ok((socket, heard))
}

/// The bytes with which `process` identifies itself. They have the same length for every process of a replica.
fn greeting(node: &WorkerNode, config: &ReplicaConfig, process: usize) -> bytes::Bytes {
    GREETING.encode(&(node.cluster, config.incarnation, (process as u32).to_le_bytes()))
}
