//! One lane's share of the load: the batches that it sends, and the dashboards that it keeps open.

use anyhow::Result;
use deltaflow_client::{ApiClient, BatchProducer};
use serde::{Deserialize, Serialize};

use super::dashboards::{self, Watched};
use super::options::TrafficOptions;
use crate::sender::{self, STREAMING, SentBatch};
use crate::traffic::{BatchContent, Dispatch};

/// What one lane sent, and what its dashboards saw.
#[derive(Serialize, Deserialize)]
pub(super) struct ProcessShare {
    pub streamed: Vec<SentBatch>,
    pub watched: Watched,
}

impl ProcessShare {
    pub(super) fn add(&mut self, other: Self) {
        self.streamed.extend(other.streamed);
        self.watched.add(other.watched);
    }
}

/// Sends this lane's batches and runs its dashboards. The first batch is due at `begin_ms`.
pub(super) async fn perform(client: &ApiClient, load: &TrafficOptions, begin_ms: u64) -> Result<ProcessShare> {
    let (streamed, watched) =
        tokio::try_join!(stream(client, load, begin_ms), dashboards::watch(client, load, begin_ms))?;
    Ok(ProcessShare { streamed, watched })
}

async fn stream(client: &ApiClient, load: &TrafficOptions, begin_ms: u64) -> Result<Vec<SentBatch>> {
    let history_ms = load.history_ms();
    let stretch = history_ms..history_ms + (load.warmup + load.seconds) * 1000;
    let dispatches = || load.traffic().stream(begin_ms - history_ms, stretch.clone(), load.lane);
    let pool = sender::pool(client, STREAMING);
    let Some(producers) = load.producers else { return send(pool, load, dispatches()).await };

    let devices = load.lane.share(0..producers).map(|_| Ok(sender::producer(&client.apart()?)));
    let is_live = |dispatch: &Dispatch| dispatch.content == BatchContent::Scans;
    let requests = load.requests.unwrap_or(producers);
    let live = dispatches().filter(is_live).flat_map(move |dispatch| dispatch.in_pieces(requests));
    let rest = dispatches().filter(move |dispatch| !is_live(dispatch));
    let (mut sent, rest) = tokio::try_join!(send(devices.collect::<Result<_>>()?, load, live), send(pool, load, rest))?;
    sent.extend(rest);
    Ok(sent)
}

async fn send(
    producers: Vec<BatchProducer>,
    load: &TrafficOptions,
    dispatches: impl Iterator<Item = Dispatch> + Send + 'static,
) -> Result<Vec<SentBatch>> {
    let mut ledger = Vec::new();
    sender::send(producers, load.traffic(), dispatches, |sent| ledger.push(sent)).await?;
    Ok(ledger)
}
