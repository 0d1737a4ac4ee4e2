//! Keeps two sinks from writing one topic, whatever addresses they reach it by.
//!
//! Invariant: a sink has recorded its topic's id in the log before it writes there, so a later sink sees the clash even
//! while the addresses of the first do not answer.

use deltaflow_catalog::{Connector, Flow};
use deltaflow_model::{Code, Error, Result};

use crate::context::ConnectorContext;
use crate::kafka::client::fetch_topic_id;
use crate::offsets::{SourceCommitter, recorded_identity};
use crate::thread::offload;

/// Fails if another sink has claimed the topic of `sink`, or is older and about to. Brokers before Kafka 2.8 have no ids,
/// so nothing is found there.
pub(super) async fn claim_topic(context: &ConnectorContext, sink: &Connector) -> Result<()> {
    let Some(id) = topic_id(sink).await? else { return Ok(()) };
    // A record says nothing once its sink has been given other brokers.
    let claim_of = |sink: &Connector| format!("{id} {}", sink.endpoint.addresses);
    let head = context.writer.head().await?;
    let has_claimed = |sink: &Connector| recorded_identity(&head, sink.id) == Some(claim_of(sink).as_bytes());
    let is_namesake = |other: &Connector| {
        matches!(other.flow, Flow::KafkaSink(_)) && other.resource == sink.resource && other.id != sink.id
    };
    for other in head.catalog.connectors().filter(|other| is_namesake(other)) {
        let goes_first = match (has_claimed(sink), has_claimed(other)) {
            (true, true) => other.id < sink.id,
            // The loss of another cluster must not stop this sink.
            (false, false) => other.id < sink.id && topic_id(other).await.is_ok_and(|it| it.as_ref() == Some(&id)),
            (_, has_claimed) => has_claimed,
        };
        if goes_first {
            let message = format!(
                "sink \"{}\" already writes to topic \"{}\"; give each sink a topic of its own",
                other.name, other.resource
            );
            return Err(Error::new(Code::InvalidDefinition, message));
        }
    }
    if has_claimed(sink) {
        return Ok(());
    }
    SourceCommitter::of_identity(context, sink.id, &head).commit_rows(claim_of(sink), Vec::new()).await
}

async fn topic_id(sink: &Connector) -> Result<Option<String>> {
    let sink = sink.clone();
    offload(move || fetch_topic_id(&sink)).await?
}
