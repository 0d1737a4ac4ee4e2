//! Packs loads into parcels, so that a tick costs a pair of shards one message for each round, not one for each strand.
//!
//! A strand's *round* is how many crossings lie behind it. Strands of one round can be ready at about the same moment,
//! and none depends on another. So a load waits for the others of its round, though never for long.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use deltaflow_model::CommitTime;
use foldhash::HashMap;

use super::{ChannelPayload, ExchangeChannel, ExchangeMessage, Incoming};
use crate::EngineReport;

/// The most that a slow strand can cost the others, and it does so once: after that it is behind, and not waited for.
const LINGER: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct Outgoing {
    shard: usize,
    channels: HashMap<ExchangeChannel, Sending>,
    /// By time and round.
    held: BTreeMap<(CommitTime, usize), PendingMessages>,
}

struct Sending {
    round: usize,
    /// The times before this have been sent.
    next: CommitTime,
}

struct PendingMessages {
    since: Instant,
    /// Just after the tick before. A strand that has yet to get there is behind.
    previous: CommitTime,
    by_shard: BTreeMap<usize, Vec<(ExchangeChannel, ChannelPayload)>>,
}

impl Outgoing {
    pub(crate) fn new(shard: usize) -> Self {
        Self { shard, ..Self::default() }
    }

    pub(crate) fn open(&mut self, channel: ExchangeChannel, round: usize, next: CommitTime) {
        self.channels.insert(channel, Sending { round, next });
    }

    pub(crate) fn close(&mut self, channel: ExchangeChannel) {
        self.channels.remove(&channel);
    }

    /// Takes all of a strand's `payloads` for its next `time`, each with its shard. This shard's own goes straight in.
    pub(crate) fn send(
        &mut self,
        channel: ExchangeChannel,
        time: CommitTime,
        payloads: impl IntoIterator<Item = (usize, ChannelPayload)>,
        own: &mut Incoming,
    ) {
        let sending = self.channels.get_mut(&channel).expect("a strand is opened before it is used");
        let previous = std::mem::replace(&mut sending.next, time.next());
        for (shard, payload) in payloads {
            if shard == self.shard {
                own.take_payload(shard, time, channel, payload);
                continue;
            }
            let new = || PendingMessages { since: Instant::now(), previous, by_shard: BTreeMap::new() };
            let held = self.held.entry((time, sending.round)).or_insert_with(new);
            held.by_shard.entry(shard).or_default().push((channel, payload));
        }
    }

    /// Reports the parcels that are ready, and says how soon others will be, at the latest.
    pub(crate) fn dispatch(&mut self, report: &dyn Fn(EngineReport)) -> Option<Duration> {
        let is_ready = |&(time, round): &(CommitTime, usize), held: &mut PendingMessages| {
            let is_awaited = |other: &Sending| other.round == round && (held.previous..=time).contains(&other.next);
            held.since.elapsed() >= LINGER || !self.channels.values().any(is_awaited)
        };
        for ((time, _), held) in self.held.extract_if(.., is_ready) {
            for (to, payloads) in held.by_shard {
                report(EngineReport::Message { to, message: ExchangeMessage { from: self.shard, time, payloads } });
            }
        }
        self.held.values().map(|held| LINGER.saturating_sub(held.since.elapsed())).min()
    }

    /// The earliest time for which a parcel may yet be reported.
    pub(crate) fn oldest(&self) -> Option<CommitTime> {
        self.channels.values().map(|sending| sending.next).chain(self.held.keys().next().map(|&(time, _)| time)).min()
    }

    pub(crate) fn next(&self, channel: ExchangeChannel) -> CommitTime {
        self.channels[&channel].next
    }
}
