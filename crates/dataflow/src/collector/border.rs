//! The collector's dealings with other cells: it divides what leaves among them, and what arrives among the workers.
//!
//! Here too the shares of a view are added up. A cell that is all there is has the only share, and nothing crosses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltaflow_model::{Chunk, Code, CommitTime, Error, ViewId};
use deltaflow_plan::{Among, NodeId, Place, Route};
use foldhash::HashMap;

use super::NewView;
use crate::crossing::{Incoming, Load, Outgoing, Strand, coalesce};
use crate::engine::Orders;
use crate::worker::{Arrival, Order};
use crate::{Changes, Parcel, Report};

/// For each time, the views that are complete then.
pub(super) type Completed = BTreeMap<CommitTime, Vec<(ViewId, Changes)>>;

pub(super) struct Border {
    place: Place,
    workers: usize,
    orders: Orders,
    incoming: Incoming,
    outgoing: Outgoing,
    exports: HashMap<NodeId, Route>,
    imports: HashMap<NodeId, Route>,
    /// The views of which this cell is the front.
    fronted: HashMap<ViewId, Fronted>,
    now: CommitTime,
    /// As last reported.
    crossed: (CommitTime, CommitTime),
}

struct Fronted {
    no_rows: Chunk,
    has_the_only_share: bool,
}

impl Border {
    pub(super) fn new(place: Place, workers: usize, orders: Orders) -> Self {
        let (incoming, exports, imports, fronted, now, crossed) = Default::default();
        let outgoing = Outgoing::new(place.cell);
        Self { place, workers, orders, incoming, outgoing, exports, imports, fronted, now, crossed }
    }

    pub(super) fn tick(&mut self, now: CommitTime) {
        self.now = now;
        self.incoming.tick(now);
    }

    pub(super) fn take(&mut self, parcel: Parcel) {
        self.incoming.take(parcel);
    }

    /// The earliest tick that is still of interest here.
    pub(super) fn oldest(&self) -> Option<CommitTime> {
        self.incoming.oldest().into_iter().chain(self.outgoing.oldest()).min()
    }

    pub(super) fn add_export(&mut self, node: NodeId, route: Route, round: usize, first: CommitTime) {
        self.exports.insert(node, route);
        self.outgoing.open(Strand::Node(node), round, first);
    }

    pub(super) fn add_import(&mut self, node: NodeId, route: Route, senders: usize, first: CommitTime) {
        self.imports.insert(node, route);
        self.incoming.expect(Strand::Node(node), senders, first);
    }

    pub(super) fn add_view(&mut self, view: &NewView, first: CommitTime) {
        let (strand, has_share, is_front) =
            (Strand::View(view.id), !view.watches.is_empty(), self.place.is_front_of(view.id));
        let has_the_only_share = is_front && has_share && view.shares == 1;
        if is_front {
            self.fronted.insert(view.id, Fronted { no_rows: Chunk::empty(&view.layouts), has_the_only_share });
        }
        if is_front && !has_the_only_share {
            self.incoming.expect(strand, view.shares, first);
        }
        if has_share && !has_the_only_share {
            self.outgoing.open(strand, view.round, first);
        }
    }

    /// Forgets it in both directions.
    pub(super) fn remove(&mut self, strand: Strand) {
        match strand {
            Strand::Node(node) => drop((self.exports.remove(&node), self.imports.remove(&node))),
            Strand::View(view) => drop(self.fronted.remove(&view)),
        }
        self.incoming.forget(strand);
        self.outgoing.close(strand);
    }

    /// The first time that has yet to be exported for `node`.
    pub(super) fn unexported(&self, node: NodeId) -> CommitTime {
        self.outgoing.next(Strand::Node(node))
    }

    /// Sends all that this cell has for `node` at its next `time`.
    pub(super) fn export(&mut self, node: NodeId, time: CommitTime, rows: &[Chunk]) {
        let route @ Route::Across { to, .. } = &self.exports[&node] else { unreachable!("exports go across") };
        let cells = self.place.cut.cells_of(*to);
        let mut loads = vec![Load::default(); cells.len()];
        for (cell, share) in coalesce(rows).flat_map(|rows| self.place.cut.divide(&rows, route, *to)) {
            loads[cell - cells.start].rows.push(share);
        }
        self.outgoing.send(Strand::Node(node), time, cells.zip(loads), &mut self.incoming);
    }

    /// Takes this cell's consolidated `share` of a view at its next `time`.
    pub(super) fn add_share(&mut self, view: ViewId, time: CommitTime, share: Load, completed: &mut Completed) {
        match self.fronted.get(&view).filter(|fronted| fronted.has_the_only_share) {
            Some(fronted) => completed.entry(time).or_default().push((view, fronted.add_up(share))),
            None => {
                let load = [(self.place.cut.front_of(view), share)];
                self.outgoing.send(Strand::View(view), time, load, &mut self.incoming);
            }
        }
    }

    /// Hands on whatever has wholly arrived.
    pub(super) fn let_in(&mut self, ticks: &BTreeSet<CommitTime>, completed: &mut Completed) {
        let mut arrivals: Vec<Vec<Arrival>> = vec![Vec::new(); self.workers];
        for (strand, time, load) in self.incoming.let_through(ticks) {
            match strand {
                Strand::View(view) => completed.entry(time).or_default().push((view, self.fronted[&view].add_up(load))),
                Strand::Node(node) => {
                    let mut shares = vec![Vec::new(); self.workers];
                    for rows in coalesce(&load.rows) {
                        let divided = self.imports[&node].divide(&rows, Among::Workers(self.workers));
                        divided.into_iter().for_each(|(worker, rows)| shares[worker].push(rows));
                    }
                    arrivals.iter_mut().zip(shares).for_each(|(all, rows)| all.push(Arrival { node, time, rows }));
                }
            }
        }
        if !arrivals[0].is_empty() {
            self.orders.give(arrivals.into_iter().map(Order::Arrived).collect());
        }
    }

    /// Reports the parcels that are ready, and says how soon to ask again.
    pub(super) fn let_out(&mut self, report: &dyn Fn(Report)) -> Option<Duration> {
        let soon = self.outgoing.dispatch(report);
        // A view may yet be installed at the last tick.
        let before = |oldest: Option<CommitTime>| oldest.map_or(self.now, |oldest| oldest.min(self.now));
        let crossed @ (sent_before, received_before) = (before(self.outgoing.oldest()), before(self.incoming.oldest()));
        if crossed != std::mem::replace(&mut self.crossed, crossed) && !self.place.is_whole() {
            report(Report::Crossed { sent_before, received_before });
        }
        soon
    }
}

impl Fronted {
    fn add_up(&self, Load { mut rows, errors }: Load) -> Changes {
        let rows = if rows.len() > 1 { Some(Chunk::concat(&rows).consolidate()) } else { rows.pop() };
        Changes { rows: rows.unwrap_or_else(|| self.no_rows.clone()), errors: decode_errors(&errors) }
    }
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
