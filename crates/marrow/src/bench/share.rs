//! One lane's share of the load: the batches that it sends, and the dashboards that it keeps open.

use anyhow::Result;
use deltaflow_client::{Client, Producer};
use serde::{Deserialize, Serialize};

use super::dashboards::{self, Watched};
use super::options::Load;
use crate::sender::{self, STREAMING, Sent};
use crate::traffic::{Cargo, Dispatch};

/// What came of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    pub streamed: Vec<Sent>,
    pub watched: Watched,
}

impl Share {
    pub(super) fn add(&mut self, other: Self) {
        self.streamed.extend(other.streamed);
        self.watched.add(other.watched);
    }
}

/// The first batch is due at `begin_ms`.
pub(super) async fn perform(client: &Client, load: &Load, begin_ms: u64) -> Result<Share> {
    let (streamed, watched) =
        tokio::try_join!(stream(client, load, begin_ms), dashboards::watch(client, load, begin_ms))?;
    Ok(Share { streamed, watched })
}

async fn stream(client: &Client, load: &Load, begin_ms: u64) -> Result<Vec<Sent>> {
    let history_ms = load.history_ms();
    let stretch = history_ms..history_ms + (load.warmup + load.seconds) * 1000;
    let dispatches = || load.traffic().stream(begin_ms - history_ms, stretch.clone(), load.lane);
    let pool = sender::pool(client, STREAMING);
    let Some(producers) = load.producers else { return send(pool, load, dispatches()).await };

    let devices = load.lane.share(0..producers).map(|_| Ok(sender::producer(&client.apart()?)));
    let (is_live, requests) =
        (|dispatch: &Dispatch| dispatch.cargo == Cargo::Scans, load.requests.unwrap_or(producers));
    let live = dispatches().filter(is_live).flat_map(move |dispatch| dispatch.in_pieces(requests));
    let rest = dispatches().filter(move |dispatch| !is_live(dispatch));
    let (mut sent, rest) = tokio::try_join!(send(devices.collect::<Result<_>>()?, load, live), send(pool, load, rest))?;
    sent.extend(rest);
    Ok(sent)
}

async fn send(
    producers: Vec<Producer>,
    load: &Load,
    dispatches: impl Iterator<Item = Dispatch> + Send + 'static,
) -> Result<Vec<Sent>> {
    let mut ledger = Vec::new();
    sender::send(producers, load.traffic(), dispatches, |sent| ledger.push(sent)).await?;
    Ok(ledger)
}
