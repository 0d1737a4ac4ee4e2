//! Batches payloads into messages, so that a tick costs a pair of shards one message per round, not one per channel.
//!
//! A channel's *round* is the number of shard exchanges upstream of it. Channels of one round become ready at about the
//! same moment, and none depends on another. So a payload waits briefly for the others of its round.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use deltaflow_model::{CommitTime, Packed};
use foldhash::HashMap;

use super::incoming::Incoming;
use super::message::{ChannelPayload, ExchangeChannel, ExchangeMessage, PayloadPart};
use super::positions::ChannelPositions;
use crate::EngineReport;

/// The longest that a payload waits for the others of its round. A slow channel causes this delay only once: after that
/// it is behind, and is not waited for.
const LINGER: Duration = Duration::from_millis(40);

/// The payloads that this shard has yet to send.
#[derive(Default)]
pub(crate) struct Outgoing {
    shard: usize,
    channels: HashMap<ExchangeChannel, Sending>,
    /// The next time and the round of each channel.
    positions: ChannelPositions<(CommitTime, usize)>,
    /// The payloads that are waiting to be batched, by time and round.
    held: BTreeMap<(CommitTime, usize), PendingMessages>,
    /// The parts of large payloads, with their destinations. They wait for nothing.
    ready: Vec<(usize, ExchangeMessage)>,
}

struct Sending {
    round: usize,
    /// The times before this have been sent.
    next: CommitTime,
    sender_id: u64,
    /// How many parts have been sent of each unfinished payload, by time and destination.
    parts_sent: BTreeMap<(CommitTime, usize), usize>,
}

struct PendingMessages {
    since: Instant,
    /// The time just after the previous tick. A channel that has not reached it is behind.
    previous: CommitTime,
    by_shard: BTreeMap<usize, ExchangeMessage>,
}

impl Outgoing {
    pub(crate) fn new(shard: usize) -> Self {
        Self { shard, ..Self::default() }
    }

    pub(crate) fn open(&mut self, channel: ExchangeChannel, round: usize, next: CommitTime) {
        self.close(channel);
        self.positions.shift(None, Some((next, round)));
        self.channels
            .insert(channel, Sending { round, next, sender_id: fastrand::u64(..), parts_sent: BTreeMap::new() });
    }

    pub(crate) fn close(&mut self, channel: ExchangeChannel) {
        self.positions.shift(self.channels.remove(&channel).map(|sending| (sending.next, sending.round)), None);
    }

    /// Sends some `rows` of the payload for the shard `to` at `time`, ahead of the rest.
    pub(crate) fn send_part(
        &mut self,
        channel: ExchangeChannel,
        time: CommitTime,
        (to, rows): (usize, Packed),
        own: &mut Incoming,
    ) {
        let sending = self.channels.get_mut(&channel).expect("a channel is opened before it is used");
        // A sink that was dropped may still deliver rows of the times before its successor began.
        if time < sending.next {
            return;
        }
        let sent = sending.parts_sent.entry((time, to)).or_default();
        let part = PayloadPart { sender_id: sending.sender_id, number: *sent, is_last: false };
        *sent += 1;
        let payload = ChannelPayload { rows: vec![rows], errors: Vec::new(), part: Some(part) };
        if to == self.shard {
            own.take_payload(to, time, channel, payload);
        } else {
            let mut message = ExchangeMessage::new(self.shard, time);
            message.add(channel, payload);
            self.ready.push((to, message));
        }
    }

    /// Takes the rest of a channel's `payloads` for its next `time`, each with its destination shard. The payload for
    /// this shard goes straight into `own`.
    pub(crate) fn send(
        &mut self,
        channel: ExchangeChannel,
        time: CommitTime,
        payloads: impl IntoIterator<Item = (usize, ChannelPayload)>,
        own: &mut Incoming,
    ) {
        let sending = self.channels.get_mut(&channel).expect("a channel is opened before it is used");
        let previous = std::mem::replace(&mut sending.next, time.next());
        self.positions.shift(Some((previous, sending.round)), Some((sending.next, sending.round)));
        for (shard, mut payload) in payloads {
            let parts_sent = sending.parts_sent.remove(&(time, shard));
            payload.part = parts_sent.map(|number| PayloadPart { sender_id: sending.sender_id, number, is_last: true });
            if shard == self.shard {
                own.take_payload(shard, time, channel, payload);
                continue;
            }
            let new = || PendingMessages { since: Instant::now(), previous, by_shard: BTreeMap::new() };
            let held = self.held.entry((time, sending.round)).or_insert_with(new);
            held.by_shard.entry(shard).or_insert_with(|| ExchangeMessage::new(self.shard, time)).add(channel, payload);
        }
    }

    /// Reports the messages that are ready, and returns the longest that the caller may wait before calling again.
    pub(crate) fn dispatch(&mut self, report: &dyn Fn(EngineReport)) -> Option<Duration> {
        self.ready.drain(..).for_each(|(to, message)| report(EngineReport::Message { to, message }));
        let is_ready = |&(time, round): &(CommitTime, usize), held: &mut PendingMessages| {
            let mut unsent = self.positions.within((held.previous, 0)..).take_while(|&(next, _)| next <= time);
            held.since.elapsed() >= LINGER || !unsent.any(|(_, other_round)| other_round == round)
        };
        for (to, message) in self.held.extract_if(.., is_ready).flat_map(|(_, held)| held.by_shard) {
            report(EngineReport::Message { to, message: message.sorted() });
        }
        self.held.values().map(|held| LINGER.saturating_sub(held.since.elapsed())).min()
    }

    /// The earliest time for which a message may still be reported.
    pub(crate) fn oldest(&self) -> Option<CommitTime> {
        let firsts = self.positions.within(..).take(1).chain(self.held.keys().next().copied());
        firsts.map(|(time, _)| time).min()
    }

    /// The first time that `channel` has not sent, or `None` if this shard does not send on it.
    pub(crate) fn next_if_open(&self, channel: ExchangeChannel) -> Option<CommitTime> {
        self.channels.get(&channel).map(|sending| sending.next)
    }

    /// The first time that `channel` has not sent.
    pub(crate) fn next(&self, channel: ExchangeChannel) -> CommitTime {
        self.channels[&channel].next
    }
}
