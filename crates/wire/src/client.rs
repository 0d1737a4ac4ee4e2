//! The client side of a protocol.
//!
//! Calls share one link, which is redialled in the background. While the link is down, calls fail at once, so nothing
//! piles up behind a dead peer. Each stream has a link of its own, so that a slow reader delays only its own sender.
//!
//! An [on-demand](Client::on_demand) client keeps its link only while it has calls to make, so a node can know of a
//! thousand others and be connected to a few.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::mem::discriminant;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use deltaflow_tagged::UnknownFields;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::dial::Peer;
use crate::link::{Exchange, Frame, Link, Outbox};
use crate::server::MAX_IN_FLIGHT;
use crate::{ClusterId, Protocol, WireError};

/// An on-demand client disconnects after it has been idle for between one and two times this long.
const LINGER: Duration = Duration::from_secs(3);

/// A connection to one server of the protocol `P`. Clones share the link, which closes when the last clone is dropped.
pub struct Client<P: Protocol> {
    peer: Arc<Peer>,
    state: watch::Receiver<State<P>>,
    /// The number of calls in flight, if this is an on-demand client.
    demand: Option<watch::Sender<usize>>,
    _connector: Arc<AbortOnDropHandle<()>>,
}

/// The current session, or why there is none. It is `None` until an attempt to connect has succeeded or failed.
type State<P> = Option<Result<Arc<Session<P>>, WireError>>;

impl<P: Protocol> Client<P> {
    /// Starts dialling `host:port`, on the current Tokio runtime.
    pub fn new(address: impl Into<String>, cluster: ClusterId) -> Self {
        Self::start(address.into(), cluster, None)
    }

    /// Creates a client that connects when it is used, and disconnects when it is idle.
    pub fn on_demand(address: impl Into<String>, cluster: ClusterId) -> Self {
        Self::start(address.into(), cluster, Some(watch::Sender::new(0)))
    }

    fn start(address: String, cluster: ClusterId, demand: Option<watch::Sender<usize>>) -> Self {
        let peer = Arc::new(Peer { address, format: P::FORMAT, cluster, silence: P::SILENCE });
        let (publish, state) = watch::channel(None);
        let connector = match &demand {
            Some(demand) => tokio::spawn(connect_on_demand(peer.clone(), publish, demand.subscribe())),
            None => tokio::spawn(stay_connected(peer.clone(), publish)),
        };
        Self { peer, state, demand, _connector: Arc::new(AbortOnDropHandle::new(connector)) }
    }

    /// The server's address, as `host:port`.
    pub fn address(&self) -> &str {
        &self.peer.address
    }

    /// Whether the link is up at this moment.
    pub fn is_connected(&self) -> bool {
        matches!(*self.state.borrow(), Some(Ok(_)))
    }

    /// Whether the link has failed, and is being redialled. That of an idle on-demand client has not.
    pub fn has_failed(&self) -> bool {
        matches!(*self.state.borrow(), Some(Err(_)))
    }

    /// Waits, with no timeout, until the link is up.
    pub async fn connected(&self) {
        let _demand = self.demand.as_ref().map(Demand::raise);
        self.state.clone().wait_for(|state| matches!(state, Some(Ok(_)))).await.ok();
    }

    /// Sends a request and returns its first response. Dropping the future cancels the server's handler.
    pub async fn call(&self, request: &P::Request) -> Result<P::Response, WireError> {
        let _demand = self.demand.as_ref().map(Demand::raise);
        self.session().await?.call(request).await
    }

    /// Sends a request on a new link and returns all its responses, in order. Dropping them cancels the server's
    /// handler.
    pub async fn stream(&self, request: &P::Request) -> Result<Responses<P>, WireError> {
        if self.demand.is_none() {
            self.session().await?;
        }
        let link = self.peer.dial().await?;
        link.outbox().send(0, request).await?;
        Ok(Responses { link, _protocol: PhantomData })
    }

    async fn session(&self) -> Result<Arc<Session<P>>, WireError> {
        let mut state = self.state.clone();
        state.wait_for(Option::is_some).await.ok().and_then(|state| state.clone()).unwrap_or(Err(WireError::Closed))
    }
}

impl<P: Protocol> Clone for Client<P> {
    fn clone(&self) -> Self {
        let Self { peer, state, demand, _connector } = self;
        Self { peer: peer.clone(), state: state.clone(), demand: demand.clone(), _connector: _connector.clone() }
    }
}

/// The stream of responses to one request.
pub struct Responses<P: Protocol> {
    link: Link,
    _protocol: PhantomData<fn() -> P>,
}

impl<P: Protocol> Responses<P> {
    /// Waits for the next response, or returns `None` once the server's handler has returned. It is cancel safe.
    pub async fn next(&mut self) -> Result<Option<P::Response>, WireError> {
        loop {
            match self.link.receive(UnknownFields::Skip).await? {
                Frame::Heartbeat => {}
                Frame::Message(_, response) => return Ok(Some(response?)),
                Frame::End(_) => return Ok(None),
            }
        }
    }
}

/// A guard that keeps an on-demand client's link up until it is dropped.
struct Demand<'a>(&'a watch::Sender<usize>);

impl<'a> Demand<'a> {
    fn raise(calls: &'a watch::Sender<usize>) -> Self {
        calls.send_modify(|calls| *calls += 1);
        Self(calls)
    }
}

impl Drop for Demand<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|calls| *calls -= 1);
    }
}

async fn connect_on_demand<P: Protocol>(
    peer: Arc<Peer>,
    state: watch::Sender<State<P>>,
    mut calls: watch::Receiver<usize>,
) {
    while calls.wait_for(|&calls| calls > 0).await.is_ok() {
        let unused = async {
            loop {
                sleep(LINGER).await;
                let calls = calls.borrow_and_update();
                if *calls == 0 && !calls.has_changed() {
                    // Clear the state before another call can be counted, so that no call finds a link that is about to
                    // close.
                    break drop(state.send_replace(None));
                }
            }
        };
        tokio::select! {
            () = stay_connected(peer.clone(), state.clone()) => {}
            () = unused => {}
        }
    }
}

/// Keeps redialling `peer`, and publishes each session or failure to `state`.
async fn stay_connected<P: Protocol>(peer: Arc<Peer>, state: watch::Sender<State<P>>) {
    let fail = |error: WireError| {
        let is_new_kind = !matches!(&*state.borrow(), Some(Err(last)) if discriminant(last) == discriminant(&error));
        if is_new_kind {
            tracing::warn!("out of touch with {}: {error}", peer.address);
        }
        state.send_replace(Some(Err(error)));
    };
    loop {
        let mut link = peer.dial_until_answered(fail).await;
        let session = Arc::new(Session::new(link.outbox().clone()));
        if state.send_replace(Some(Ok(session.clone()))).is_some() {
            tracing::info!("in touch with {}", peer.address);
        }
        fail(session.deliver(&mut link).await);
    }
}

/// The calls in flight on one link.
struct Session<P: Protocol> {
    outbox: Outbox,
    room: Semaphore,
    next_exchange: AtomicU64,
    waiting: Mutex<HashMap<Exchange, oneshot::Sender<P::Response>>>,
}

impl<P: Protocol> Session<P> {
    fn new(outbox: Outbox) -> Self {
        Self { outbox, room: Semaphore::new(MAX_IN_FLIGHT), next_exchange: 0.into(), waiting: Mutex::default() }
    }

    async fn call(&self, request: &P::Request) -> Result<P::Response, WireError> {
        let _room = self.room.acquire().await;
        let exchange = self.next_exchange.fetch_add(1, Ordering::Relaxed);
        let (answer, answered) = oneshot::channel();
        self.waiting().insert(exchange, answer);
        let _cancel = CancelOnDrop { session: self, exchange };
        self.outbox.send(exchange, request).await?;
        tokio::select! {
            biased;
            response = answered => response.map_err(|_| WireError::Unanswered),
            () = self.outbox.closed() => Err(WireError::Closed),
        }
    }

    /// Hands responses to their callers until the link fails.
    async fn deliver(&self, link: &mut Link) -> WireError {
        loop {
            match link.receive(UnknownFields::Skip).await {
                Ok(Frame::Heartbeat) => {}
                Ok(Frame::Message(_, Err(error))) => return error.into(),
                Ok(Frame::Message(exchange, Ok(response))) => {
                    if let Some(answer) = self.waiting().remove(&exchange) {
                        answer.send(response).ok();
                    }
                }
                Ok(Frame::End(exchange)) => drop(self.waiting().remove(&exchange)),
                Err(error) => return error,
            }
        }
    }

    fn waiting(&self) -> MutexGuard<'_, HashMap<Exchange, oneshot::Sender<P::Response>>> {
        self.waiting.lock().expect("nothing panics while holding this lock")
    }
}

/// Tells the server to cancel a call whose future is dropped before the response arrives.
struct CancelOnDrop<'a, P: Protocol> {
    session: &'a Session<P>,
    exchange: Exchange,
}

impl<P: Protocol> Drop for CancelOnDrop<'_, P> {
    fn drop(&mut self) {
        if self.session.waiting().remove(&self.exchange).is_some()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let outbox = self.session.outbox.clone();
            let exchange = self.exchange;
            runtime.spawn(async move { outbox.end(exchange).await });
        }
    }
}
