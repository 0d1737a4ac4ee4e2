//! Gathers the loads of each strand, and lets a time through once all of them have come.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_model::CommitTime;
use foldhash::{HashMap, HashSet};

use super::{Load, Parcel, Strand};

#[derive(Default)]
pub(crate) struct Incoming {
    /// The time of the last tick.
    now: CommitTime,
    strands: HashMap<Strand, Arrivals>,
    /// Those that may have a time to let through.
    stirred: HashSet<Strand>,
}

#[derive(Default)]
struct Arrivals {
    /// Other shards may install a strand, and send on it, before this one knows of it.
    expected: Option<Expected>,
    times: BTreeMap<CommitTime, Gathering>,
}

struct Expected {
    senders: usize,
    /// The times before this have been let through.
    next: CommitTime,
}

#[derive(Default)]
struct Gathering {
    /// In order.
    heard: Vec<usize>,
    load: Load,
}

impl Incoming {
    pub(crate) fn tick(&mut self, now: CommitTime) {
        self.now = now;
        self.strands.retain(|&strand, arrivals| {
            match arrivals.expected {
                Some(_) => self.stirred.extend(arrivals.times.contains_key(&now).then_some(strand)),
                None => arrivals.forget_before(now),
            }
            arrivals.expected.is_some() || !arrivals.times.is_empty()
        });
    }

    /// From `next` on, this many `senders` each send a load at every tick.
    pub(crate) fn expect(&mut self, strand: Strand, senders: usize, next: CommitTime) {
        let arrivals = self.strands.entry(strand).or_default();
        arrivals.expected = Some(Expected { senders, next });
        arrivals.forget_before(next);
        self.stirred.insert(strand);
    }

    /// Loads for later times are kept, since the strand may be installed again by then.
    pub(crate) fn forget(&mut self, strand: Strand) {
        self.strands.entry(strand).and_modify(|arrivals| arrivals.expected = None);
    }

    pub(crate) fn take(&mut self, Parcel { from, time, loads }: Parcel) {
        loads.into_iter().for_each(|(strand, load)| self.take_load(from, time, strand, load));
    }

    pub(super) fn take_load(&mut self, from: usize, time: CommitTime, strand: Strand, load: Load) {
        let arrivals = self.strands.entry(strand).or_default();
        if time < arrivals.expected.as_ref().map_or(self.now, |expected| expected.next) {
            return;
        }
        let gathering = arrivals.times.entry(time).or_default();
        if let Err(at) = gathering.heard.binary_search(&from) {
            gathering.heard.insert(at, from);
            gathering.load.rows.extend(load.rows);
            gathering.load.errors.extend(load.errors);
            self.stirred.insert(strand);
        }
    }

    /// Each strand's times come in order, and none is skipped. `ticks` reaches back to [`oldest`](Self::oldest).
    pub(crate) fn let_through(&mut self, ticks: &BTreeSet<CommitTime>) -> Vec<(Strand, CommitTime, Load)> {
        let mut complete = Vec::new();
        for strand in self.stirred.drain() {
            let Some(Arrivals { expected: Some(expected), times }) = self.strands.get_mut(&strand) else { continue };
            while let Some(first) = times.first_entry()
                && first.get().heard.len() == expected.senders
                && ticks.range(expected.next..).next() == Some(first.key())
            {
                expected.next = first.key().next();
                complete.push((strand, *first.key(), first.remove().load));
            }
        }
        complete
    }

    /// The earliest time that some strand waits for.
    pub(crate) fn oldest(&self) -> Option<CommitTime> {
        self.strands.values().filter_map(|arrivals| Some(arrivals.expected.as_ref()?.next)).min()
    }
}

impl Arrivals {
    fn forget_before(&mut self, time: CommitTime) {
        self.times = self.times.split_off(&time);
    }
}
