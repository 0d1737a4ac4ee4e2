//! The Kafka source, which copies a topic into a table, and the Kafka sink, which copies a view's changes to a topic.

mod client;
mod sink;
mod source;

use std::convert::Infallible;

use deltaflow_catalog::{Connector, Flow};
use deltaflow_model::Result;

use crate::context::ConnectorContext;
use crate::report::StatusReporter;

/// Runs one instance of a Kafka connector until it fails.
pub(crate) async fn run(
    context: &ConnectorContext,
    connector: &Connector,
    reporter: &StatusReporter,
) -> Result<Infallible> {
    match &connector.flow {
        Flow::Source(inflow) => source::run(context, connector, inflow, reporter).await,
        Flow::Sink(outflow) => sink::run(context, connector, outflow, reporter).await,
    }
}
