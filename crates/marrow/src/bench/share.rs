//! One lane's share of the load: the batches that it sends, and the dashboards and pages that it keeps open.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use deltaflow_client::{ApiClient, BatchProducer};
use serde::{Deserialize, Serialize};

use super::dashboards::{self, Watched};
use super::importer::{HistoryImporter, ImportOutcome};
use super::options::TrafficOptions;
use super::trackers::{self, TrackerRecord};
use crate::sender::{self, LOADING, STREAMING, SentBatch};
use crate::traffic::{BatchContent, Dispatch};

/// A lane waits this long for the engine to take a batch. A batch that is given up would be in doubt, and then no answer could be
/// checked. In the stream, all the wait counts in its rows' delay.
const LONGEST_HOLD: Duration = Duration::from_secs(1800);

/// A part of the run that all lanes do together.
#[derive(Serialize, Deserialize)]
pub(super) enum RunStep {
    /// Load the bookings of a stretch of the history that began at `start_ms`. If `is_first`, the network and the
    /// initial manifests come before them.
    LoadBookings { start_ms: u64, ms: Range<u64>, is_first: bool },
    /// Load the rest of that stretch. It waits for the bookings, so that a lane that is ahead sends no scans without
    /// manifests.
    LoadScans { start_ms: u64, ms: Range<u64>, is_first: bool },
    /// Send the live traffic that follows `history_ms` of history, with the first batch due at `begin_ms`.
    Stream { begin_ms: u64, history_ms: u64 },
}

/// What one lane sent, and what its dashboards and pages saw.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ProcessShare {
    pub sent: Vec<SentBatch>,
    pub watched: Watched,
    pub tracked: TrackerRecord,
}

impl ProcessShare {
    pub(super) fn add(&mut self, other: Self) {
        self.sent.extend(other.sent);
        self.watched.add(other.watched);
        self.tracked.add(other.tracked);
    }
}

/// Does this lane's share of a step, and tells `observe` of each batch as soon as it has been applied.
pub(super) async fn perform(
    client: &ApiClient,
    load: &TrafficOptions,
    step: &RunStep,
    observe: &dyn Fn(&SentBatch),
) -> Result<ProcessShare> {
    let traffic = load.traffic();
    let lane = load.lane;
    let is_scans = |dispatch: &Dispatch| matches!(dispatch.content, BatchContent::FirstScans(_));
    let dispatches: Vec<Dispatch> = match *step {
        RunStep::LoadBookings { start_ms, ref ms, is_first } => {
            let opening = traffic.opening(start_ms, lane).filter(|dispatch| is_first && !is_scans(dispatch));
            opening.chain(traffic.history(start_ms, ms.clone(), BatchContent::Bookings, lane)).collect()
        }
        RunStep::LoadScans { start_ms, ref ms, is_first } => {
            let opening = traffic.opening(start_ms, lane).filter(|dispatch| is_first && is_scans(dispatch));
            let history = |content| traffic.history(start_ms, ms.clone(), content, lane);
            let reroutes = history(BatchContent::Reroutes).filter(|_| traffic.changes_mid_journey);
            let changes = reroutes.chain(history(BatchContent::Cancellations));
            opening.chain(changes).chain(history(BatchContent::Scans)).collect()
        }
        RunStep::Stream { begin_ms, history_ms } => {
            let streaming = stream(client, load, begin_ms, history_ms, observe);
            let tracking = trackers::track(client, load, begin_ms, history_ms);
            let (sent, watched, tracked) =
                tokio::try_join!(streaming, dashboards::watch(client, load, begin_ms), tracking)?;
            return Ok(ProcessShare { sent, watched, tracked });
        }
    };
    let client = &client.giving_up_after(LONGEST_HOLD);
    let in_batches = async |dispatches: Vec<Dispatch>| {
        // A producer with a connection of its own waits longer before it resends, which suits an engine that is kept full.
        let producers = (0..LOADING).map(|_| Ok(sender::producer(&client.apart()?))).collect::<Result<_>>()?;
        send(producers, load, dispatches.into_iter(), observe).await
    };
    if load.hold == 0 || load.hold_in_batches {
        return Ok(ProcessShare { sent: in_batches(dispatches).await?, ..ProcessShare::default() });
    }
    let importer = HistoryImporter::new(client, traffic);
    let mut rest = dispatches;
    let mut take = |is_wanted: &dyn Fn(&Dispatch) -> bool| Vec::from_iter(rest.extract_if(.., |it| is_wanted(it)));
    let reroutes = take(&|dispatch| dispatch.content == BatchContent::Reroutes);
    let cancellations = take(&|dispatch| dispatch.content == BatchContent::Cancellations);
    let urgent = take(&|dispatch| importer.table_of(dispatch).is_none());
    let import = async |dispatches| {
        let ImportOutcome { imported, left } = importer.import_all(dispatches).await?;
        anyhow::Ok([imported, in_batches(left).await?].concat())
    };
    // Cancellations follow the reroutes, which would bring their parcels back. They are small, and go all at once, since
    // batches are admitted only between two imports.
    let changes = async {
        let rerouted = import(reroutes).await?;
        let cancelled = send(sender::pool(client, STREAMING), load, cancellations.into_iter(), observe).await?;
        Ok([rerouted, cancelled].concat())
    };
    let sent = <[_; 3]>::from(tokio::try_join!(in_batches(urgent), changes, import(rest))?).concat();
    Ok(ProcessShare { sent, ..ProcessShare::default() })
}

async fn stream(
    client: &ApiClient,
    load: &TrafficOptions,
    begin_ms: u64,
    history_ms: u64,
    observe: &dyn Fn(&SentBatch),
) -> Result<Vec<SentBatch>> {
    let stretch = history_ms..history_ms + (load.warmup + load.seconds) * 1000;
    let dispatches = || load.traffic().stream(begin_ms - history_ms, stretch.clone(), load.lane);
    let client = &client.giving_up_after(LONGEST_HOLD);
    let pool = sender::pool(client, STREAMING);
    let Some(producers) = load.producers else { return send(pool, load, dispatches(), observe).await };

    let devices = load.lane.share(0..producers).map(|_| Ok(sender::producer(&client.apart()?)));
    let devices = devices.collect::<Result<_>>()?;
    let is_live = |dispatch: &Dispatch| dispatch.content == BatchContent::Scans;
    let requests = load.requests.unwrap_or(producers);
    let live = dispatches().filter(is_live).flat_map(move |dispatch| dispatch.in_pieces(requests));
    let rest = dispatches().filter(move |dispatch| !is_live(dispatch));
    let (mut sent, rest) = tokio::try_join!(send(devices, load, live, observe), send(pool, load, rest, observe))?;
    sent.extend(rest);
    Ok(sent)
}

async fn send(
    producers: Vec<BatchProducer>,
    load: &TrafficOptions,
    dispatches: impl Iterator<Item = Dispatch> + Send + 'static,
    observe: &dyn Fn(&SentBatch),
) -> Result<Vec<SentBatch>> {
    let mut ledger = Vec::new();
    let record = |sent| {
        observe(&sent);
        ledger.push(sent);
    };
    sender::send(producers, load.traffic(), dispatches, record).await?;
    Ok(ledger)
}
