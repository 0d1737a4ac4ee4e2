//! Gathers the payloads of each channel, and releases a time once every sender's payload has arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_model::CommitTime;
use foldhash::{HashMap, HashSet};

use super::blocks::Blocks;
use super::message::{ChannelPayload, ExchangeChannel, ExchangeMessage, PayloadPart, ReceivedPayload};
use super::positions::ChannelPositions;
use crate::MemoryBudget;

/// The payloads that this shard has received and not yet released.
pub(crate) struct Incoming {
    blocks: Blocks,
    /// The time of the last tick.
    now: CommitTime,
    channels: HashMap<ExchangeChannel, Arrivals>,
    /// The next time of each channel that is expected.
    positions: ChannelPositions<CommitTime>,
    /// The channels that may have a complete time to release.
    dirty: HashSet<ExchangeChannel>,
}

#[derive(Default)]
struct Arrivals {
    /// `None` until this shard installs the channel. Other shards may install it, and send on it, earlier.
    expected: Option<Expected>,
    times: BTreeMap<CommitTime, PartialInput>,
}

struct Expected {
    senders: usize,
    /// The times before this have been released.
    next: CommitTime,
}

/// What has arrived on one channel for one time.
#[derive(Default)]
struct PartialInput {
    /// The shards whose payloads have arrived, in ascending order.
    senders: Vec<usize>,
    payload: ReceivedPayload,
    /// The large payloads of which only some parts have arrived, by shard and by the id of the sending end.
    unfinished: BTreeMap<(usize, u64), UnfinishedPayload>,
}

#[derive(Default)]
struct UnfinishedPayload {
    parts: BTreeMap<usize, ReceivedPayload>,
    /// The number of parts, once the last has arrived.
    count: Option<usize>,
}

impl Incoming {
    pub(crate) fn new(memory: &Arc<MemoryBudget>) -> Self {
        let blocks = Blocks::new(memory);
        Self {
            blocks,
            now: CommitTime::default(),
            channels: HashMap::default(),
            positions: ChannelPositions::default(),
            dirty: HashSet::default(),
        }
    }

    /// Whether the payloads that are waiting fit neither in memory nor on disk.
    pub(crate) fn is_overdrawn(&self) -> bool {
        self.blocks.is_overdrawn()
    }

    pub(crate) fn tick(&mut self, now: CommitTime) {
        self.now = now;
        self.channels.retain(|&channel, arrivals| {
            match arrivals.expected {
                Some(_) => self.dirty.extend(arrivals.times.contains_key(&now).then_some(channel)),
                None => arrivals.forget_before(now),
            }
            arrivals.expected.is_some() || !arrivals.times.is_empty()
        });
    }

    /// Declares that from `next` on, this many `senders` each send a payload on `channel` at every tick.
    pub(crate) fn expect(&mut self, channel: ExchangeChannel, senders: usize, next: CommitTime) {
        let arrivals = self.channels.entry(channel).or_default();
        let earlier = arrivals.expected.replace(Expected { senders, next });
        self.positions.shift(earlier.map(|expected| expected.next), Some(next));
        arrivals.forget_before(next);
        self.dirty.insert(channel);
    }

    /// Stops expecting `channel`. Payloads for later times are kept, since the channel may be installed again by then.
    pub(crate) fn forget(&mut self, channel: ExchangeChannel) {
        let expected = self.channels.get_mut(&channel).and_then(|arrivals| arrivals.expected.take());
        self.positions.shift(expected.map(|expected| expected.next), None);
    }

    pub(crate) fn take(&mut self, ExchangeMessage { from, time, payloads, empty }: ExchangeMessage) {
        empty.into_iter().for_each(|channel| self.take_payload(from, time, channel, ChannelPayload::default()));
        payloads.into_iter().for_each(|(channel, payload)| self.take_payload(from, time, channel, payload));
    }

    /// Adds a payload or a part of one, unless its time has been released or the same shard's payload has already
    /// arrived.
    pub(super) fn take_payload(
        &mut self,
        from: usize,
        time: CommitTime,
        channel: ExchangeChannel,
        payload: ChannelPayload,
    ) {
        let arrivals = self.channels.entry(channel).or_default();
        if time < arrivals.expected.as_ref().map_or(self.now, |expected| expected.next) {
            return;
        }
        let senders = arrivals.expected.as_ref().map_or(0, |expected| expected.senders);
        let new = || PartialInput { senders: Vec::with_capacity(senders), ..PartialInput::default() };
        let partial = arrivals.times.entry(time).or_insert_with(new);
        let Err(at) = partial.senders.binary_search(&from) else { return };
        let rows = payload.rows.into_iter().map(|rows| self.blocks.hold(rows)).collect();
        let received = ReceivedPayload { rows, errors: payload.errors };
        let whole = match payload.part {
            Some(part) => partial.assemble(from, part, received),
            None => Some(received),
        };
        if let Some(whole) = whole {
            partial.senders.insert(at, from);
            partial.payload.extend(whole);
            partial.unfinished.retain(|&(shard, _), _| shard != from);
            if partial.senders.len() == senders {
                self.dirty.insert(channel);
            }
        }
    }

    /// Takes the times that are complete. Each channel's times come in order, and none is skipped. `ticks` must reach
    /// back to [`oldest`](Self::oldest).
    pub(crate) fn take_complete(
        &mut self,
        ticks: &BTreeSet<CommitTime>,
    ) -> Vec<(ExchangeChannel, CommitTime, ReceivedPayload)> {
        let mut complete = Vec::new();
        for channel in self.dirty.drain() {
            let Some(Arrivals { expected: Some(expected), times }) = self.channels.get_mut(&channel) else { continue };
            while let Some(first) = times.first_entry()
                && first.get().senders.len() == expected.senders
                && ticks.range(expected.next..).next() == Some(first.key())
            {
                self.positions.shift(Some(expected.next), Some(first.key().next()));
                expected.next = first.key().next();
                complete.push((channel, *first.key(), first.remove().payload));
            }
        }
        complete
    }

    /// The earliest time that some channel is waiting for.
    pub(crate) fn oldest(&self) -> Option<CommitTime> {
        self.positions.within(..).next()
    }
}

impl PartialInput {
    /// Adds one `part` of a payload from the shard `from`, and returns the whole payload if it was the only one
    /// missing.
    fn assemble(&mut self, from: usize, part: PayloadPart, rows: ReceivedPayload) -> Option<ReceivedPayload> {
        let unfinished = self.unfinished.entry((from, part.sender_id)).or_default();
        unfinished.parts.insert(part.number, rows);
        unfinished.count = unfinished.count.or(part.is_last.then_some(part.number + 1));
        (unfinished.count? == unfinished.parts.len()).then(|| {
            let mut whole = ReceivedPayload::default();
            std::mem::take(&mut unfinished.parts).into_values().for_each(|part| whole.extend(part));
            whole
        })
    }
}

impl Arrivals {
    fn forget_before(&mut self, time: CommitTime) {
        self.times = self.times.split_off(&time);
    }
}
