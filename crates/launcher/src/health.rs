//! Asks a node whether it has caught up, so that the cluster could lose another.
//!
//! The answer is worked out afresh for each question. A node that was paused or cut off doesn't know that it is behind.

use deltaflow_quorum::Witnesses;
use deltaflow_wire::{Client, ClusterId, Format, Protocol, Replies};
use tokio::net::TcpListener;

use crate::{NodeName, Role, Roster};

/// If not, why not.
pub type CaughtUp = Result<(), String>;

struct HealthProtocol;

impl Protocol for HealthProtocol {
    const FORMAT: Format = Format::new("health protocol", 1);
    type Request = ();
    type Response = CaughtUp;
}

/// Answers each question with what `check` finds, until dropped.
pub async fn serve<F>(listener: TcpListener, cluster: ClusterId, check: impl Fn() -> F + Send + Sync + 'static)
where
    F: Future<Output = CaughtUp> + Send + 'static,
{
    let answer = move |(), replies: Replies<HealthProtocol>| {
        let checking = check();
        async move { replies.send(&checking.await).await }
    };
    deltaflow_wire::serve(listener, cluster, answer).await;
}

pub async fn ask(roster: &Roster, node: NodeName) -> CaughtUp {
    let address = roster.address(node).map_err(|error| error.to_string())?;
    if node.role == Role::Etcd {
        address.as_etcd_member().check().await.map_err(|error| error.to_string())?;
        return Witnesses::connect(&roster.witness_addresses(), roster.id())
            .catch_up()
            .await
            .map_err(|error| error.message);
    }
    let answer = Client::<HealthProtocol>::new(address.health(), roster.id()).call(&()).await;
    answer.unwrap_or_else(|error| Err(format!("no answer: {error}")))
}
