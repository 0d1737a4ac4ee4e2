//! Gathers the payloads of each channel, and releases a time once every sender's payload has arrived.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_model::CommitTime;
use foldhash::{HashMap, HashSet};

use super::message::{ChannelPayload, ExchangeChannel, ExchangeMessage};

/// The payloads that this shard has received and not yet released.
#[derive(Default)]
pub(crate) struct Incoming {
    /// The time of the last tick.
    now: CommitTime,
    channels: HashMap<ExchangeChannel, Arrivals>,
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
    payload: ChannelPayload,
}

impl Incoming {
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
        arrivals.expected = Some(Expected { senders, next });
        arrivals.forget_before(next);
        self.dirty.insert(channel);
    }

    /// Stops expecting `channel`. Payloads for later times are kept, since the channel may be installed again by then.
    pub(crate) fn forget(&mut self, channel: ExchangeChannel) {
        self.channels.entry(channel).and_modify(|arrivals| arrivals.expected = None);
    }

    pub(crate) fn take(&mut self, ExchangeMessage { from, time, payloads }: ExchangeMessage) {
        payloads.into_iter().for_each(|(channel, payload)| self.take_payload(from, time, channel, payload));
    }

    /// Adds one payload, unless its time has been released or the same shard's payload has already arrived.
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
        let partial = arrivals.times.entry(time).or_default();
        if let Err(at) = partial.senders.binary_search(&from) {
            partial.senders.insert(at, from);
            partial.payload.rows.extend(payload.rows);
            partial.payload.errors.extend(payload.errors);
            self.dirty.insert(channel);
        }
    }

    /// Takes the times that are complete. Each channel's times come in order, and none is skipped. `ticks` must reach
    /// back to [`oldest`](Self::oldest).
    pub(crate) fn take_complete(
        &mut self,
        ticks: &BTreeSet<CommitTime>,
    ) -> Vec<(ExchangeChannel, CommitTime, ChannelPayload)> {
        let mut complete = Vec::new();
        for channel in self.dirty.drain() {
            let Some(Arrivals { expected: Some(expected), times }) = self.channels.get_mut(&channel) else { continue };
            while let Some(first) = times.first_entry()
                && first.get().senders.len() == expected.senders
                && ticks.range(expected.next..).next() == Some(first.key())
            {
                expected.next = first.key().next();
                complete.push((channel, *first.key(), first.remove().payload));
            }
        }
        complete
    }

    /// The earliest time that some channel is waiting for.
    pub(crate) fn oldest(&self) -> Option<CommitTime> {
        self.channels.values().filter_map(|arrivals| Some(arrivals.expected.as_ref()?.next)).min()
    }
}

impl Arrivals {
    fn forget_before(&mut self, time: CommitTime) {
        self.times = self.times.split_off(&time);
    }
}
