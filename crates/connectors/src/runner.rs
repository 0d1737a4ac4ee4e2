//! Competes for the lease of every connector in the catalog, and runs the connectors whose lease this node wins.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Connector, Flow};
use deltaflow_model::Result;
use itertools::Itertools;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::context::ConnectorContext;
#[cfg(feature = "kafka")]
use crate::kafka;
use crate::lease::LeaseCandidate;
use crate::report::StatusReporter;
use crate::{archive, final_windows, postgres, refused, table_sink};

/// How often the catalog is checked for connectors that were created, changed or dropped.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Stands by for every connector in the catalog, and runs those whose lease this node wins, until the future is
/// dropped. `address` is how `SHOW SOURCES` and `SHOW SINKS` name this node.
///
/// The future is boxed so that the connectors are compiled in this crate (`journal/a-quick-loop.md`).
#[inline(never)]
pub fn serve(context: ConnectorContext, address: String) -> futures::future::BoxFuture<'static, Infallible> {
    Box::pin(follow_catalog(context, address))
}

async fn follow_catalog(context: ConnectorContext, address: String) -> Infallible {
    #[cfg(feature = "kafka")]
    crate::KafkaLimits::set_budget(context.replicas.row_store().budget_bytes());
    let mut tasks: HashMap<String, (Arc<Connector>, AbortOnDropHandle<Infallible>)> = HashMap::new();
    let mut known: Vec<Arc<Connector>> = Vec::new();
    let candidate = LeaseCandidate::new(address);
    loop {
        let catalog = context.writer.latest().catalog;
        tasks.retain(|name, (connector, _)| catalog.connector(name).is_some_and(|it| it.has_settings_of(connector)));
        // Release what dropped connectors hold in other systems. Every gateway tries, since any of them may be down.
        let is_dropped = |known: &Connector| catalog.connectors().all(|connector| connector.id != known.id);
        let owners = || context.slot_owners.lock().expect("nothing panics under this lock");
        let with_slots = Vec::from_iter(owners().extract_if(.., |owner| is_dropped(owner)));
        for dropped in with_slots.iter().chain(&known).filter(|it| is_dropped(it)).unique_by(|it| it.id) {
            tokio::spawn(postgres::source::release_slot(dropped.clone()));
        }
        known = catalog.connectors().cloned().collect();
        for connector in catalog.connectors().filter(|it| !it.paused || catalog.spool(it.id).is_some()) {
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
        let counting =
            async { Some(refused::keep_counting(&context, connector.id, connector.refused()?, &reporter).await) };
        tokio::select! {
            () = candidate.hold(&context.writer, connector.id, &reporter) => {}
            never = run_with_retries(&context, &connector, &reporter) => match never {},
            never = final_windows::keep_releasing(&context, &connector, &reporter) => match never {},
            Some(never) = counting => match never {},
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

/// Runs one instance of a connector until it fails.
async fn run_instance(
    context: &ConnectorContext,
    connector: &Connector,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    match &connector.flow {
        #[cfg(feature = "kafka")]
        Flow::KafkaSource(inflow) => kafka::source::run(context, connector, inflow, reporter).await,
        #[cfg(feature = "kafka")]
        Flow::KafkaSink(outflow) => kafka::sink::run(context, connector, outflow, reporter).await,
        #[cfg(not(feature = "kafka"))]
        Flow::KafkaSource(_) | Flow::KafkaSink(_) => {
            let message = "this program was built without the feature \"kafka\" of deltaflow-connectors";
            Err(deltaflow_model::Error::new(deltaflow_model::Code::Unavailable, message))
        }
        Flow::Archive(settings) => archive::run(context, connector, settings, reporter).await,
        Flow::TableSink(sink) => table_sink::run(context, connector, sink, reporter).await,
        Flow::PostgresSource(_) => postgres::source::run(context, connector, reporter).await,
        Flow::PostgresSink(outflow) => postgres::sink::run(context, connector, outflow, reporter).await,
    }
}
