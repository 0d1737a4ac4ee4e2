//! Bounds the connections of clients that have yet to show a token, and so the memory that such clients can make a
//! gateway hold.
//!
//! After an outage thousands of legitimate producers connect at once, perhaps all through one proxy, so no connection
//! is refused for its address. Instead the listener stops accepting while every slot is taken. It frees a slot by
//! closing the oldest connection of the address that has the most, once that connection has had time to show a token.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// How long a connection is safe from eviction. A TLS handshake and a request's headers take three round trips, which
/// fit in this time on a slow mobile network.
const GRACE: Duration = Duration::from_secs(1);

/// The unauthenticated connections of one listener.
pub(crate) struct UnauthenticatedConnections {
    limit: usize,
    slots: Mutex<UnauthenticatedSlots>,
    vacated: Notify,
}

#[derive(Default)]
struct UnauthenticatedSlots {
    taken: usize,
    next_id: u64,
    /// Each address's connections, oldest first, with the time each was accepted and the token that closes it.
    by_address: HashMap<IpAddr, BTreeMap<u64, (Instant, CancellationToken)>>,
}

/// One connection's slot among the unauthenticated connections. Drop it once the client has been authenticated.
pub(crate) struct UnauthenticatedConnection {
    unauthenticated: Arc<UnauthenticatedConnections>,
    address: IpAddr,
    id: u64,
}

impl UnauthenticatedConnection {
    /// Gives up the slot. Returns false if the connection has been evicted already, and so is about to be closed.
    pub(crate) fn leave(self) -> bool {
        self.unauthenticated.slots.lock().remove(self.address, self.id).is_some()
    }
}

impl UnauthenticatedConnections {
    /// Makes room for `limit` connections.
    pub(crate) fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit: limit.max(1), slots: Mutex::default(), vacated: Notify::new() })
    }

    /// Waits for a slot for a connection from `address`. The connection must be closed if the returned token is
    /// cancelled.
    pub(crate) async fn admit(self: &Arc<Self>, address: IpAddr) -> (UnauthenticatedConnection, CancellationToken) {
        while let Some(retry_at) = self.make_room() {
            timeout_at(retry_at, self.vacated.notified()).await.ok();
        }
        let evicted = CancellationToken::new();
        (self.admit_at_once(address, evicted.clone()), evicted)
    }

    /// Takes a slot for a connection from `address`. If none is free, it evicts a connection, however young.
    pub(crate) fn admit_at_once(
        self: &Arc<Self>,
        address: IpAddr,
        evicted: CancellationToken,
    ) -> UnauthenticatedConnection {
        let address = network(address);
        let mut slots = self.slots.lock();
        if slots.taken >= self.limit {
            let (address, id, _) = slots.next_to_evict();
            slots.remove(address, id).expect("it has a place").cancel();
        }
        let id = slots.next_id;
        slots.next_id += 1;
        slots.taken += 1;
        slots.by_address.entry(address).or_default().insert(id, (Instant::now(), evicted));
        UnauthenticatedConnection { unauthenticated: self.clone(), address, id }
    }

    /// Makes sure that a slot is free, evicting a connection if necessary. If none may be evicted yet, returns when to
    /// try again.
    fn make_room(&self) -> Option<Instant> {
        let mut slots = self.slots.lock();
        if slots.taken < self.limit {
            return None;
        }
        let (address, id, accepted_at) = slots.next_to_evict();
        if accepted_at.elapsed() < GRACE {
            return Some(accepted_at + GRACE);
        }
        slots.remove(address, id).expect("it has a place").cancel();
        None
    }
}

impl UnauthenticatedSlots {
    /// The oldest connection of the address that has the most.
    fn next_to_evict(&self) -> (IpAddr, u64, Instant) {
        let oldest_of_each = self.by_address.iter().filter_map(|(&address, connections)| {
            let (&id, &(accepted_at, _)) = connections.first_key_value()?;
            Some((std::cmp::Reverse(connections.len()), id, address, accepted_at))
        });
        let (_, id, address, accepted_at) = oldest_of_each.min().expect("some place is taken");
        (address, id, accepted_at)
    }

    fn remove(&mut self, address: IpAddr, id: u64) -> Option<CancellationToken> {
        let connections = self.by_address.get_mut(&address)?;
        let (_, evicted) = connections.remove(&id)?;
        if connections.is_empty() {
            self.by_address.remove(&address);
        }
        self.taken -= 1;
        Some(evicted)
    }
}

impl Drop for UnauthenticatedConnection {
    fn drop(&mut self) {
        self.unauthenticated.slots.lock().remove(self.address, self.id);
        self.unauthenticated.vacated.notify_one();
    }
}

/// Returns the address under which a client is counted. One IPv6 host usually has a whole /64 network, so that counts
/// as one address.
fn network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn the_address_with_the_most_connections_loses_its_oldest_after_a_grace() {
        let unauthenticated = UnauthenticatedConnections::new(3);
        let honest = IpAddr::from([10, 0, 0, 1]);
        let flooder = IpAddr::from([10, 0, 0, 2]);
        let began = Instant::now();
        let mut held = Vec::new();
        for address in [honest, flooder, flooder, flooder] {
            held.push(unauthenticated.admit(address).await);
        }
        assert!(began.elapsed() >= GRACE);
        assert_eq!(Vec::from_iter(held.iter().map(|(_, evicted)| evicted.is_cancelled())), [false, true, false, false]);

        // A client that has been authenticated frees its slot for the next, and is never evicted.
        let (identified, evicted) = held.remove(0);
        drop(identified);
        let _next = unauthenticated.admit(honest).now_or_never().expect("a place is free");
        assert!(!evicted.is_cancelled() && !held[1].1.is_cancelled());
    }
}
