//! Competes for the lease of every connector in the catalog, and runs the connectors whose lease this node wins.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Connector;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::context::ConnectorContext;
#[cfg(feature = "kafka")]
use crate::kafka::run as run_instance;
use crate::lease::LeaseCandidate;
use crate::report::StatusReporter;

/// How often the catalog is checked for connectors that were created, changed or dropped.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Stands by for every connector in the catalog, and runs those whose lease this node wins, until the future is
/// dropped. `address` is how `SHOW SOURCES` and `SHOW SINKS` name this node.
pub async fn serve(context: ConnectorContext, address: String) -> Infallible {
    let mut tasks: HashMap<String, (Arc<Connector>, AbortOnDropHandle<Infallible>)> = HashMap::new();
    let candidate = LeaseCandidate::new(address);
    loop {
        let catalog = context.writer.latest().catalog;
        tasks.retain(|name, (connector, _)| catalog.connector(name) == Some(connector));
        for connector in catalog.connectors().filter(|connector| !connector.paused) {
            tasks.entry(connector.name.clone()).or_insert_with(|| {
                let task = tokio::spawn(stand_by(context.clone(), connector.clone(), candidate.clone()));
                (connector.clone(), AbortOnDropHandle::new(task))
            });
        }
        drop(catalog);
        sleep(LOOK_EVERY).await;
    }
}

/// Wins one connector's lease, runs the connector until the lease is lost, and starts over.
async fn stand_by(context: ConnectorContext, connector: Arc<Connector>, candidate: LeaseCandidate) -> Infallible {
    loop {
        let reporter = candidate.win(&context.writer, connector.id).await;
        tracing::info!("running {} \"{}\"", connector.kind(), connector.name);
        tokio::select! {
            () = candidate.hold(&context.writer, connector.id, &reporter) => {}
            never = run_with_retries(&context, &connector, &reporter) => match never {},
        }
        tracing::info!("leaving {} \"{}\" to another gateway", connector.kind(), connector.name);
    }
}

async fn run_with_retries(context: &ConnectorContext, connector: &Connector, reporter: &StatusReporter) -> Infallible {
    loop {
        let Err(error) = run_instance(context, connector, reporter).await;
        if reporter.fail(&error) {
            tracing::warn!("{} \"{}\" will try again: {error}", connector.kind(), connector.name);
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Fails, because this build has no client for the connector's system. `SHOW SOURCES` and `SHOW SINKS` list the error.
#[cfg(not(feature = "kafka"))]
async fn run_instance(_: &ConnectorContext, _: &Connector, _: &StatusReporter) -> deltaflow_model::Result<Infallible> {
    let message = "this program was built without the feature \"kafka\" of deltaflow-connectors";
    Err(deltaflow_model::Error::new(deltaflow_model::Code::Unavailable, message))
}
