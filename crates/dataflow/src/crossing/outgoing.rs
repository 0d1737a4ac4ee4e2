//! Packs loads into parcels, so that a tick costs a pair of shards one message for each round, not one for each strand.
//!
//! A strand's *round* is how many crossings lie behind it. Strands of one round can be ready at about the same moment,
//! and none depends on another. So a load waits for the others of its round, though never for long.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use deltaflow_model::CommitTime;
use foldhash::HashMap;

use super::{Incoming, Load, Parcel, Strand};
use crate::Report;

/// The most that a slow strand can cost the others, and it does so once: after that it is behind, and not waited for.
const LINGER: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct Outgoing {
    shard: usize,
    strands: HashMap<Strand, Sending>,
    /// By time and round.
    held: BTreeMap<(CommitTime, usize), Held>,
}

struct Sending {
    round: usize,
    /// The times before this have been sent.
    next: CommitTime,
}

struct Held {
    since: Instant,
    /// Just after the tick before. A strand that has yet to get there is behind.
    previous: CommitTime,
    by_shard: BTreeMap<usize, Vec<(Strand, Load)>>,
}

impl Outgoing {
    pub(crate) fn new(shard: usize) -> Self {
        Self { shard, ..Self::default() }
    }

    pub(crate) fn open(&mut self, strand: Strand, round: usize, next: CommitTime) {
        self.strands.insert(strand, Sending { round, next });
    }

    pub(crate) fn close(&mut self, strand: Strand) {
        self.strands.remove(&strand);
    }

    /// Takes all of a strand's `loads` for its next `time`, each with its shard. This shard's own goes straight in.
    pub(crate) fn send(
        &mut self,
        strand: Strand,
        time: CommitTime,
        loads: impl IntoIterator<Item = (usize, Load)>,
        own: &mut Incoming,
    ) {
        let sending = self.strands.get_mut(&strand).expect("a strand is opened before it is used");
        let previous = std::mem::replace(&mut sending.next, time.next());
        for (shard, load) in loads {
            if shard == self.shard {
                own.take_load(shard, time, strand, load);
                continue;
            }
            let new = || Held { since: Instant::now(), previous, by_shard: BTreeMap::new() };
            let held = self.held.entry((time, sending.round)).or_insert_with(new);
            held.by_shard.entry(shard).or_default().push((strand, load));
        }
    }

    /// Reports the parcels that are ready, and says how soon others will be, at the latest.
    pub(crate) fn dispatch(&mut self, report: &dyn Fn(Report)) -> Option<Duration> {
        let is_ready = |&(time, round): &(CommitTime, usize), held: &mut Held| {
            let is_awaited = |other: &Sending| other.round == round && (held.previous..=time).contains(&other.next);
            held.since.elapsed() >= LINGER || !self.strands.values().any(is_awaited)
        };
        for ((time, _), held) in self.held.extract_if(.., is_ready) {
            for (to, loads) in held.by_shard {
                report(Report::Parcel { to, parcel: Parcel { from: self.shard, time, loads } });
            }
        }
        self.held.values().map(|held| LINGER.saturating_sub(held.since.elapsed())).min()
    }

    /// The earliest time for which a parcel may yet be reported.
    pub(crate) fn oldest(&self) -> Option<CommitTime> {
        self.strands.values().map(|sending| sending.next).chain(self.held.keys().next().map(|&(time, _)| time)).min()
    }

    pub(crate) fn next(&self, strand: Strand) -> CommitTime {
        self.strands[&strand].next
    }
}
