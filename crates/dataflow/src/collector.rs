//! Turns what the sinks let out into each view's consolidated changes at each tick.
//!
//! This is where a family is split into its members. It has a thread of its own, so that the first worker has no more
//! to do than the others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::sync::mpsc;

use deltaflow_model::{Chunk, Code, CommitTime, Error, Layout, Value, ValueRef, ViewId};
use deltaflow_plan::NodeId;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Changes, Opening, Report};

/// What a worker has done. The first worker announces each order before any other's word of its effects can come.
#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    Tick(CommitTime),
    SinkAdded(SinkId),
    Installed { view: ViewId, layouts: Vec<Layout>, opening: Opening, watches: Vec<Watch> },
    Dropped { views: Vec<ViewId>, sinks: Vec<SinkId> },
    Rows { sink: SinkId, time: CommitTime, rows: Chunk },
    Advanced { sink: SinkId, worker: usize, frontier: CommitTime },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SinkId {
    pub(crate) node: NodeId,
    /// How many of the node's columns say which member of a family a row belongs to.
    pub(crate) member_width: usize,
    pub(crate) purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The node's changes.
    Changes,
    /// The node's content, for the views that came with this one of the installs.
    Content { install: u64 },
    /// No rows, just how far a table has got.
    Pacing,
}

/// A view's interest in a sink.
#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    pub(crate) sink: SinkId,
    pub(crate) member: Vec<Value>,
    pub(crate) holds_errors: bool,
}

#[derive(Default)]
struct Collector {
    workers: usize,
    /// From the earliest that some view has yet to be reported at.
    ticks: BTreeSet<CommitTime>,
    applied: Option<CommitTime>,
    sinks: HashMap<SinkId, Sink>,
    views: HashMap<ViewId, View>,
    /// The views that may have completed a tick since the last report.
    stirred: BTreeSet<ViewId>,
    /// What one sink's incomplete changes may take.
    most_bytes: usize,
    overflowed: Vec<ViewId>,
}

#[derive(Default)]
struct Sink {
    /// The least of the workers'.
    frontier: CommitTime,
    frontiers: Vec<CommitTime>,
    incomplete: BTreeMap<CommitTime, Vec<Chunk>>,
    incomplete_bytes: usize,
    /// If so it has lost changes, and so must never advance.
    has_overflowed: bool,
    readers: HashMap<Vec<Value>, Vec<Reader>>,
}

struct Reader {
    view: ViewId,
    holds_errors: bool,
    /// Earlier changes are part of the view's content.
    from: CommitTime,
}

struct View {
    no_rows: Chunk,
    watches: Vec<Watch>,
    /// The times before this have been reported.
    next: CommitTime,
    /// Rows, then errors.
    unreported: BTreeMap<CommitTime, [Vec<Chunk>; 2]>,
}

pub(crate) fn run(events: &mpsc::Receiver<Vec<Event>>, workers: usize, budget_bytes: usize, report: &dyn Fn(Report)) {
    /// Events come in bursts, and one report serves for a whole burst.
    const BURST: usize = 64;
    let mut collector = Collector { workers, most_bytes: (budget_bytes / 16).max(256 << 20), ..Collector::default() };
    while let Ok(first) = events.recv() {
        [first].into_iter().chain(events.try_iter().take(BURST)).flatten().for_each(|event| collector.absorb(event));
        collector.report_views(report);
        collector.report_tables(report);
        if !collector.overflowed.is_empty() {
            report(Report::Overflowed(std::mem::take(&mut collector.overflowed)));
        }
    }
}

impl Collector {
    fn absorb(&mut self, event: Event) {
        match event {
            Event::Tick(time) => {
                let oldest = self.views.values().map(|view| view.next).chain(self.applied).min();
                self.ticks = self.ticks.split_off(&oldest.unwrap_or_default());
                self.ticks.insert(time);
            }
            Event::SinkAdded(sink) => {
                self.sinks
                    .insert(sink, Sink { frontiers: vec![CommitTime::default(); self.workers], ..Sink::default() });
            }
            Event::Installed { view, layouts, opening, watches } => self.install(view, &layouts, opening, watches),
            Event::Dropped { views, sinks } => {
                views.into_iter().for_each(|view| self.remove(view));
                sinks.iter().for_each(|sink| drop(self.sinks.remove(sink)));
            }
            Event::Rows { sink, time, rows } => self.hold(sink, time, rows),
            Event::Advanced { sink, worker, frontier } => self.advance(sink, worker, frontier),
        }
    }

    fn install(&mut self, view: ViewId, layouts: &[Layout], opening: Opening, watches: Vec<Watch>) {
        let now = *self.ticks.last().expect("the first command is a tick");
        for Watch { sink, member, holds_errors } in &watches {
            let from = if sink.purpose == Purpose::Changes { now.next() } else { now };
            let readers = self.sink(*sink).readers.entry(member.clone()).or_default();
            readers.push(Reader { view, holds_errors: *holds_errors, from });
            if self.sink(*sink).has_overflowed {
                self.overflowed.push(view);
            }
        }
        let next = if opening == Opening::Content { now } else { now.next() };
        self.views.insert(view, View { no_rows: Chunk::empty(layouts), watches, next, unreported: BTreeMap::new() });
    }

    fn remove(&mut self, view: ViewId) {
        self.stirred.remove(&view);
        for Watch { sink, member, .. } in self.views.remove(&view).into_iter().flat_map(|view| view.watches) {
            let members = &mut self.sink(sink).readers;
            if members.get_mut(&member).is_some_and(|readers| {
                readers.retain(|reader| reader.view != view);
                readers.is_empty()
            }) {
                members.remove(&member);
            }
        }
    }

    /// A join that explodes can fill any memory within one time, long before its view could be seen to lag.
    fn hold(&mut self, id: SinkId, time: CommitTime, rows: Chunk) {
        let Some(sink) = self.sinks.get_mut(&id).filter(|sink| !sink.has_overflowed) else { return };
        sink.incomplete_bytes += rows.heap_bytes();
        sink.incomplete.entry(time).or_default().push(rows);
        if sink.incomplete_bytes > self.most_bytes {
            (sink.has_overflowed, sink.incomplete) = (true, BTreeMap::new());
            self.overflowed.extend(sink.readers.values().flatten().map(|reader| reader.view));
        }
    }

    /// Hands the rows of each time that every worker has now passed to the views that they belong to.
    ///
    /// Word may still come from a sink that was dropped. If it has been added again since, that word is of times before
    /// its readers began, and does no harm.
    fn advance(&mut self, id: SinkId, worker: usize, frontier: CommitTime) {
        let Some(sink) = self.sinks.get_mut(&id).filter(|sink| !sink.has_overflowed) else { return };
        sink.frontiers[worker] = frontier;
        let frontier = *sink.frontiers.iter().min().expect("there is a worker");
        if frontier == std::mem::replace(&mut sink.frontier, frontier) {
            return;
        }
        self.stirred.extend(sink.readers.values().flatten().map(|reader| reader.view));
        for (time, rows) in sink.incomplete.extract_if(..frontier, |_, _| true) {
            sink.incomplete_bytes -= rows.iter().map(Chunk::heap_bytes).sum::<usize>();
            for (member, rows) in split(&Chunk::concat(&rows).consolidate(), id.member_width) {
                for reader in sink.readers.get(&member).into_iter().flatten().filter(|reader| reader.from <= time) {
                    let view = self.views.get_mut(&reader.view).expect("a reader goes with its view");
                    view.unreported.entry(time).or_default()[usize::from(reader.holds_errors)].push(rows.clone());
                }
            }
        }
    }

    fn report_views(&mut self, report: &dyn Fn(Report)) {
        let mut completed = BTreeMap::<CommitTime, Vec<_>>::new();
        for id in std::mem::take(&mut self.stirred) {
            let view = self.views.get_mut(&id).expect("only views that exist are stirred");
            let frontier = view.frontier(&self.sinks);
            for &time in self.ticks.range((Included(view.next), Excluded(frontier.max(view.next)))) {
                completed.entry(time).or_default().push((id, view.complete(time)));
            }
        }
        completed.into_iter().for_each(|(time, views)| report(Report::Completed { time, views }));
    }

    fn report_tables(&mut self, report: &dyn Fn(Report)) {
        let tables = self.sinks.iter().filter(|(id, _)| id.purpose == Purpose::Pacing);
        let frontier = tables.map(|(_, sink)| sink.frontier).min().unwrap_or(CommitTime::END);
        if let Some(&applied) = self.ticks.range(..frontier).next_back()
            && Some(applied) > self.applied
        {
            self.applied = Some(applied);
            report(Report::Applied(applied));
        }
    }

    fn sink(&mut self, id: SinkId) -> &mut Sink {
        self.sinks.get_mut(&id).expect("a sink is announced before it is used")
    }
}

impl View {
    fn frontier(&self, sinks: &HashMap<SinkId, Sink>) -> CommitTime {
        self.watches.iter().map(|watch| sinks[&watch.sink].frontier).min().expect("a view watches its rows")
    }

    fn complete(&mut self, time: CommitTime) -> Changes {
        self.next = time.next();
        let [mut rows, errors] = self.unreported.remove(&time).unwrap_or_default();
        assert!(rows.len() <= 1, "a view's rows at one time come from one sink");
        Changes { rows: rows.pop().unwrap_or_else(|| self.no_rows.clone()), errors: decode_errors(&errors) }
    }
}

/// Each member that has rows, and those rows without the `width` columns that name it.
fn split(rows: &Chunk, width: usize) -> Vec<(Vec<Value>, Chunk)> {
    let (firsts, members) = rows.group(0..width);
    let mut shares = vec![Vec::new(); firsts.len()];
    rows.positions().zip(members).for_each(|(row, member)| shares[member as usize].push(row));
    let rest = rows.project(width..rows.width());
    let member = |row: u32| rows.row(row as usize).take(width).map(ValueRef::to_value).collect();
    let share =
        |positions: Vec<u32>| if positions.len() == rest.len() { rest.clone() } else { rest.gather(&positions) };
    firsts.into_iter().map(member).zip(shares.into_iter().map(share)).collect()
}

fn decode_errors(errors: &[Chunk]) -> Vec<(i64, Error)> {
    if errors.is_empty() {
        return Vec::new();
    }
    let bare: Vec<_> = errors.iter().map(|errors| errors.project(errors.width() - 2..errors.width())).collect();
    let errors = Chunk::concat(&bare).consolidate().sort(&[]);
    let codes = errors.column(0).words().iter().map(|&code| Code::ALL[code as usize]);
    let messages = errors.column(1).strings().iter().map(String::from_utf8_lossy);
    errors.diffs().iter().copied().zip(codes.zip(messages).map(|(code, message)| Error::new(code, message))).collect()
}
