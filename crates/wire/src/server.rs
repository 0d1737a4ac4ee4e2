//! The server side of a protocol.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_tagged::UnknownFields;
use tokio::task::JoinSet;

use crate::link::{Exchange, Frame, Link, Outbox};
use crate::{Accept, ClusterId, Protocol, Socket, WireError};

/// The server stops reading a link while more than this many of its requests are running.
pub(crate) const MAX_IN_FLIGHT: usize = 1024;
/// The pause after a failed accept. The usual cause is a lack of file descriptors, which retrying at once won't cure.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Runs `handle` for each request, each in a task of its own, and so in no particular order.
///
/// A handler is cancelled when its caller gives up or is disconnected. This function never returns: drop the future to
/// stop serving.
pub async fn serve<P, H, F>(mut listener: impl Accept, cluster: ClusterId, handle: H)
where
    P: Protocol,
    H: Fn(P::Request, Replies<P>) -> F + Send + Sync + 'static,
    F: Future<Output: Send> + Send + 'static,
{
    let handle = Arc::new(handle);
    let mut links = JoinSet::new();
    loop {
        match listener.next().await {
            Ok((socket, peer)) => {
                let handle = handle.clone();
                links.spawn(async move {
                    match serve_link(socket, cluster, &*handle).await {
                        Err(error @ (WireError::ClusterMismatch | WireError::Untrusted(_) | WireError::Format(_))) => {
                            tracing::warn!("refused {peer}: {error}")
                        }
                        Err(error) => tracing::debug!("lost {peer}: {error}"),
                    }
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_BACKOFF).await;
            }
        }
        while links.try_join_next().is_some() {}
    }
}

/// Where a handler sends its responses: one for a call, any number for a stream.
pub struct Replies<P: Protocol> {
    outbox: Outbox,
    exchange: Exchange,
    _protocol: PhantomData<fn() -> P>,
}

impl<P: Protocol> Replies<P> {
    /// Sends one response. It waits while the caller is slow to read, which gives the handler backpressure.
    pub async fn send(&self, response: &P::Response) -> Result<(), WireError> {
        self.outbox.send(self.exchange, response).await
    }
}

/// Serves the requests of one connection until it fails.
async fn serve_link<P: Protocol, F: Future<Output: Send> + Send + 'static>(
    socket: Socket,
    cluster: ClusterId,
    handle: &impl Fn(P::Request, Replies<P>) -> F,
) -> Result<std::convert::Infallible, WireError> {
    let mut link = Link::greet(socket.secure(None).await?, P::FORMAT, cluster, P::SILENCE).await?;
    let mut tasks = JoinSet::new();
    let mut running = HashMap::new();
    loop {
        tokio::select! {
            Some(finished) = tasks.join_next() => match finished {
                Ok(exchange) => drop(running.remove(&exchange)),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                Err(_cancelled) => {}
            },
            frame = link.receive(UnknownFields::Refuse), if running.len() <= MAX_IN_FLIGHT => match frame? {
                Frame::Heartbeat => {}
                Frame::Message(exchange, Err(error)) => {
                    tracing::warn!("left a request unanswered: {error}");
                    link.outbox().end(exchange).await;
                }
                Frame::Message(exchange, Ok(request)) => {
                    let outbox = link.outbox().clone();
                    let handling = handle(request, Replies { outbox: outbox.clone(), exchange, _protocol: PhantomData });
                    let task = tasks.spawn(async move {
                        handling.await;
                        outbox.end(exchange).await;
                        exchange
                    });
                    running.insert(exchange, task);
                }
                Frame::End(exchange) => {
                    if let Some(task) = running.remove(&exchange) {
                        task.abort();
                    }
                }
            },
        }
    }
}
