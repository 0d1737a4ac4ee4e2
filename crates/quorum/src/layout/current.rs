//! What one process knows of the cluster's layout, and its connections to the nodes that the layout names.

use std::collections::HashMap;
use std::sync::Arc;

use deltaflow_wire::{Client, ClusterId, Protocol};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::ClusterLayout;

/// Gives the address to dial for an address in the layout.
type AddressResolver = Arc<dyn Fn(&str) -> String + Send + Sync>;

/// The latest layout that this process has heard of. Clones share it.
///
/// A process hears of a layout from a tick, or from a witness or a store that has heard of it.
#[derive(Clone)]
pub struct CurrentLayout {
    latest: watch::Sender<Arc<ClusterLayout>>,
    cluster: ClusterId,
    resolve: AddressResolver,
}

/// A client for each node that has been called, by its address and its name.
pub(crate) struct Connections<P: Protocol> {
    pub(crate) layout: CurrentLayout,
    clients: Mutex<HashMap<(String, String), Client<P>>>,
    /// The runtime for the clients' tasks. The runtime of the first caller may not last.
    runtime: Handle,
}

impl CurrentLayout {
    /// Starts from `layout`, which must either be of version 0 or have come from the log.
    pub fn new(layout: ClusterLayout, cluster: ClusterId) -> Self {
        Self { latest: watch::Sender::new(Arc::new(layout)), cluster, resolve: Arc::new(str::to_owned) }
    }

    /// Dials the address that `resolve` gives for each address in the layout, as a simulated network requires.
    pub fn resolving(self, resolve: impl Fn(&str) -> String + Send + Sync + 'static) -> Self {
        Self { resolve: Arc::new(resolve), ..self }
    }

    /// The id with which the cluster's nodes greet each other.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// The latest layout.
    pub fn get(&self) -> Arc<ClusterLayout> {
        self.latest.borrow().clone()
    }

    /// Returns a receiver that wakes at each later layout.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterLayout>> {
        self.latest.subscribe()
    }

    /// Moves on to a layout that the log has stated, unless it is no later than the current one.
    pub fn adopt(&self, stated: &ClusterLayout) {
        self.latest.send_if_modified(|latest| {
            let is_later = stated.is_later_than(latest);
            if is_later {
                if stated.version > latest.version {
                    tracing::info!("the cluster's layout is now of version {}", stated.version);
                }
                *latest = Arc::new(stated.clone());
            }
            is_later
        });
    }

    /// Runs `attempt`, and starts it again whenever the layout changes before its outcome has been returned.
    pub(crate) async fn retry_on_change<F: Future>(&self, attempt: impl Fn(Arc<ClusterLayout>) -> F) -> F::Output {
        let mut changes = self.subscribe();
        loop {
            let layout = changes.borrow_and_update().clone();
            tokio::select! {
                biased;
                outcome = attempt(layout.clone()) => if Arc::ptr_eq(&layout, &self.get()) {
                    return outcome;
                },
                _ = changes.changed() => {}
            }
        }
    }
}

impl<P: Protocol> Connections<P> {
    /// Creates an empty set of clients, whose tasks will run on the current Tokio runtime.
    pub(crate) fn new(layout: &CurrentLayout) -> Arc<Self> {
        Arc::new(Self { layout: layout.clone(), clients: Mutex::default(), runtime: Handle::current() })
    }

    /// The client for the node at `address`, which connects on demand.
    ///
    /// The node must greet with this `name`. An IP address can pass from one node to another, and a quorum must never
    /// count one disk twice.
    pub(crate) fn to(&self, address: &str, name: &str) -> Client<P> {
        let connect = || {
            let _runtime = self.runtime.enter();
            Client::on_demand((self.layout.resolve)(address), self.layout.cluster.qualified(name.as_bytes()))
        };
        self.clients.lock().entry((address.to_owned(), name.to_owned())).or_insert_with(connect).clone()
    }
}
