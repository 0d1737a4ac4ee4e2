//! The collector's dealings with other shards: it divides what leaves among them, and what arrives among the workers.
//!
//! Here too the shares of a view are added up. A shard that is all there is has the only share, and nothing crosses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Packed, ViewId, diffs};
use deltaflow_plan::{NodeId, Place, Route};
use foldhash::HashMap;

use super::NewView;
use crate::crossing::{Export, Import, Incoming, Load, Outgoing, Strand, unpack};
use crate::engine::Orders;
use crate::worker::Order;
use crate::{Changes, Parcel, Report};

/// For each time, the views that are complete then.
pub(super) type Completed = BTreeMap<CommitTime, Vec<(ViewId, Changes)>>;

pub(super) struct Border {
    place: Place,
    workers: usize,
    orders: Orders,
    incoming: Incoming,
    outgoing: Outgoing,
    exports: HashMap<NodeId, Export>,
    imports: HashMap<NodeId, Import>,
    /// Those that have rows to hand on.
    unloading: BTreeSet<NodeId>,
    /// The views of which this shard is the front.
    fronted: HashMap<ViewId, Fronted>,
    now: CommitTime,
    /// As last reported.
    crossed: (CommitTime, CommitTime),
    /// The views whose shares could not be added up, and why, until the collector takes them.
    pub(super) failed: Vec<(ViewId, String)>,
}

/// One shard's changes to a view at one time. The rows are consolidated.
#[derive(Default)]
pub(super) struct Share {
    pub(super) rows: Option<Chunk>,
    pub(super) errors: Vec<Chunk>,
}

struct Fronted {
    no_rows: Chunk,
    has_the_only_share: bool,
    /// If so its changes at some time are lost, and no later time may be reported.
    has_failed: bool,
}

impl Border {
    pub(super) fn new(place: Place, workers: usize, orders: Orders) -> Self {
        let (incoming, exports, imports, unloading, fronted, now, crossed) = Default::default();
        let outgoing = Outgoing::new(place.shard);
        Self {
            place,
            workers,
            orders,
            incoming,
            outgoing,
            exports,
            imports,
            unloading,
            fronted,
            now,
            crossed,
            failed: Vec::new(),
        }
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
        self.exports.insert(node, Export::new(self.place.sharding, route));
        self.outgoing.open(Strand::Node(node), round, first);
    }

    pub(super) fn add_import(&mut self, node: NodeId, route: Route, senders: usize, first: CommitTime) {
        self.imports.insert(node, Import::new(node, route));
        self.incoming.expect(Strand::Node(node), senders, first);
    }

    pub(super) fn add_view(&mut self, view: &NewView, first: CommitTime) {
        let (strand, has_share, is_front) =
            (Strand::View(view.id), !view.watches.is_empty(), self.place.is_owner_of(view.id));
        let has_the_only_share = is_front && has_share && view.shares == 1;
        if is_front {
            self.fronted.insert(
                view.id,
                Fronted { no_rows: Chunk::empty(&view.layouts), has_the_only_share, has_failed: false },
            );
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

    pub(super) fn export(&mut self, node: NodeId) -> &mut Export {
        self.exports.get_mut(&node).expect("an export is announced before it is used")
    }

    /// Sends what has been added to the export for `node`, at each tick before `frontier`.
    pub(super) fn send_export(&mut self, node: NodeId, frontier: CommitTime, ticks: &BTreeSet<CommitTime>) {
        let first = self.outgoing.next(Strand::Node(node));
        for &time in ticks.range(first..frontier.max(first)) {
            let loads = self.export(node).finish(time);
            self.outgoing.send(Strand::Node(node), time, loads, &mut self.incoming);
        }
    }

    /// Takes this shard's `share` of a view at its next `time`.
    pub(super) fn add_share(&mut self, view: ViewId, time: CommitTime, share: Share, completed: &mut Completed) {
        if self.fronted.get(&view).is_some_and(|fronted| fronted.has_the_only_share) {
            return self.complete(view, time, || share, completed);
        }
        let [rows, errors] =
            [share.rows.as_slice(), &share.errors].map(|parts| parts.iter().map(Packed::new).collect());
        let load = (self.place.sharding.owner_of(view), Load { rows, errors });
        self.outgoing.send(Strand::View(view), time, [load], &mut self.incoming);
    }

    /// Hands on some of what has wholly arrived.
    pub(super) fn let_in(&mut self, ticks: &BTreeSet<CommitTime>, completed: &mut Completed) {
        for (strand, time, Load { rows, errors }) in self.incoming.let_through(ticks) {
            match strand {
                Strand::View(view) => {
                    let sum = || Share {
                        rows: unpack(&rows).map(|rows| rows.consolidate()),
                        errors: errors.iter().map(Packed::unpack).collect(),
                    };
                    self.complete(view, time, sum, completed);
                }
                Strand::Node(node) => {
                    self.imports.get_mut(&node).expect("only what is expected is let through").add(time, rows);
                    self.unloading.insert(node);
                }
            }
        }
        if !self.unloading.is_empty() {
            let mut arrivals = vec![Vec::new(); self.workers];
            self.unloading.retain(|node| self.imports.get_mut(node).is_some_and(|import| import.unload(&mut arrivals)));
            self.orders.give(arrivals.into_iter().map(Order::Arrived).collect());
        }
    }

    /// Notes that a view of which this shard is the front is complete at `time`, with the `sum` of all shards' shares.
    fn complete(&mut self, view: ViewId, time: CommitTime, sum: impl FnOnce() -> Share, completed: &mut Completed) {
        let fronted = self.fronted.get_mut(&view).expect("only a view's front adds it up");
        if fronted.has_failed {
            return;
        }
        match contain(|| fronted.changes(sum())) {
            Ok(changes) => completed.entry(time).or_default().push((view, changes)),
            Err(reason) => {
                fronted.has_failed = true;
                self.failed.push((view, reason));
            }
        }
    }

    /// Reports the parcels that are ready, and says how soon there will be more to let in or out.
    pub(super) fn let_out(&mut self, report: &dyn Fn(Report)) -> Option<Duration> {
        let soon = self.outgoing.dispatch(report);
        // A view may yet be installed at the last tick.
        let before = |oldest: Option<CommitTime>| oldest.map_or(self.now, |oldest| oldest.min(self.now));
        let crossed @ (sent_before, received_before) = (before(self.outgoing.oldest()), before(self.incoming.oldest()));
        if crossed != std::mem::replace(&mut self.crossed, crossed) && !self.place.is_whole() {
            report(Report::Crossed { sent_before, received_before });
        }
        if self.unloading.is_empty() { soon } else { Some(Duration::ZERO) }
    }
}

impl Fronted {
    fn changes(&self, Share { rows, errors }: Share) -> Changes {
        let rows = rows.unwrap_or_else(|| self.no_rows.clone());
        // Whoever gets these may count them, or drop columns and consolidate them again, with no fear of overflow.
        diffs::volume(rows.diffs());
        Changes { rows, errors: decode_errors(&errors) }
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
