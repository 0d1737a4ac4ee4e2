//! Runs the catalog's sources and sinks. Every gateway stands by for each, and one at a time holds its lease.
//!
//! ```text
//!  topic ──▶ source ── rows, refusals and offsets, at one stamp ──▶ log
//!  topic ◀── sink ◀─── changes and complete times, in one transaction ── replicas
//! ```
//!
//! Invariant: nothing rests on the lease but economy. Two instances of a source are told apart by the log, and two of a
//! sink by the broker. So after any trouble an instance is simply dropped, and the next one asks where things stand.
//! See `journal/kafka.md`.

mod aside;
mod client;
mod lease;
mod sink;
mod source;
mod status;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_plan::{Connector, Flow};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use self::lease::Candidate;
use self::status::Gauge;
pub(crate) use self::status::{Standing, list};
use crate::Gateway;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// `address` is what `SHOW` calls this gateway.
pub(crate) async fn serve(gateway: Gateway, address: String) -> Infallible {
    let mut tasks: HashMap<String, (Arc<Connector>, AbortOnDropHandle<Infallible>)> = HashMap::new();
    let candidate = Candidate::new(address);
    loop {
        let catalog = gateway.writer.latest().catalog;
        tasks.retain(|name, (connector, _)| catalog.connector(name) == Some(connector));
        for connector in catalog.connectors().filter(|connector| !connector.paused) {
            tasks.entry(connector.name.clone()).or_insert_with(|| {
                let task = tokio::spawn(stand_by(gateway.clone(), connector.clone(), candidate.clone()));
                (connector.clone(), AbortOnDropHandle::new(task))
            });
        }
        drop(catalog);
        sleep(LOOK_EVERY).await;
    }
}

async fn stand_by(gateway: Gateway, connector: Arc<Connector>, candidate: Candidate) -> Infallible {
    loop {
        let gauge = candidate.win(&gateway.writer, connector.id).await;
        tracing::info!("running {} \"{}\"", connector.kind(), connector.name);
        tokio::select! {
            () = candidate.hold(&gateway.writer, connector.id, &gauge) => {}
            never = persevere(&gateway, &connector, &gauge) => match never {},
        }
        tracing::info!("leaving {} \"{}\" to another gateway", connector.kind(), connector.name);
    }
}

async fn persevere(gateway: &Gateway, connector: &Connector, gauge: &Gauge) -> Infallible {
    loop {
        let Err(error) = match &connector.flow {
            Flow::Source(inflow) => source::run(gateway, connector, inflow, gauge).await,
            Flow::Sink(outflow) => sink::run(gateway, connector, outflow, gauge).await,
        };
        if gauge.fail(&error) {
            tracing::warn!("{} \"{}\" will try again: {error}", connector.kind(), connector.name);
        }
        sleep(RETRY_AFTER).await;
    }
}
