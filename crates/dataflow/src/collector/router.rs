//! Routes rows between this shard and the others: outgoing rows by shard, and incoming rows by worker.
//!
//! The router also adds up the shards' partial changes to each view that this shard owns. If there is only one shard,
//! its partial changes are the whole, and nothing is exchanged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{NodeId, Place, Route};
use deltaflow_model::containment::escalate;
use deltaflow_model::{Chunk, CommitTime, Packed, ViewId};
use foldhash::{HashMap, HashSet};

use super::InstalledView;
use super::output::{Completed, PartialChanges, ViewOutputs};
use crate::buffer::BufferPool;
use crate::shard_exchange::{
    ChannelPayload, ExchangeChannel, Export, Incoming, Outgoing, ReceivedPayload, ShardImport,
};
use crate::worker_commands::{WorkerCommand, WorkerCommands};
use crate::{EngineReport, ExchangeMessage, MemoryBudget, RowStore};

/// The collector's end of the shard exchange.
pub(super) struct Router {
    place: Place,
    workers: usize,
    commands: WorkerCommands,
    incoming: Incoming,
    outgoing: Outgoing,
    exports: HashMap<NodeId, Export>,
    imports: HashMap<NodeId, ShardImport>,
    /// The nodes whose imports may have a batch that can be delivered to the workers.
    delivering: BTreeSet<NodeId>,
    pub(super) outputs: ViewOutputs,
    /// Holds the errors of all views until they are reported or sent.
    pub(super) error_pool: Arc<BufferPool>,
    /// The views that this shard owns and that no other shard computes a part of.
    unshared: HashSet<ViewId>,
    now: CommitTime,
    /// The two times of the last [`EngineReport::Exchanged`].
    exchanged: (CommitTime, CommitTime),
}

impl Router {
    pub(super) fn new(place: Place, workers: usize, commands: WorkerCommands, memory: &Arc<MemoryBudget>) -> Self {
        let outgoing = Outgoing::new(place.shard);
        Self {
            place,
            workers,
            commands,
            incoming: Incoming::new(memory),
            outgoing,
            exports: HashMap::default(),
            imports: HashMap::default(),
            delivering: BTreeSet::new(),
            outputs: ViewOutputs::new(RowStore::new(memory)),
            error_pool: BufferPool::for_errors(memory),
            unshared: HashSet::default(),
            now: CommitTime::default(),
            exchanged: Default::default(),
        }
    }

    pub(super) fn tick(&mut self, now: CommitTime) {
        self.now = now;
        self.incoming.tick(now);
    }

    pub(super) fn take(&mut self, message: ExchangeMessage) {
        self.incoming.take(message);
        if self.incoming.is_overdrawn() {
            escalate("the rows from other shards that are waiting here fit neither in memory nor on disk");
        }
    }

    /// Notes that one worker has room for more of `node`'s input, after this `batch` of it.
    pub(super) fn acknowledge(&mut self, node: NodeId, batch: u64) {
        if let Some(import) = self.imports.get_mut(&node) {
            import.acknowledge(batch);
            self.delivering.extend(import.can_deliver().then_some(node));
        }
    }

    /// The earliest tick that some channel has yet to send or receive.
    pub(super) fn oldest(&self) -> Option<CommitTime> {
        self.incoming.oldest().into_iter().chain(self.outgoing.oldest()).min()
    }

    /// The time before which this shard has sent its partial changes to `view`, and the rows of these `exports`.
    pub(super) fn sent_before(&self, view: ViewId, exports: impl Iterator<Item = NodeId>) -> CommitTime {
        let channels = exports.map(ExchangeChannel::Node).chain([ExchangeChannel::View(view)]);
        channels.filter_map(|channel| self.outgoing.next_if_open(channel)).fold(self.now, CommitTime::min)
    }

    pub(super) fn add_export(&mut self, node: NodeId, route: Route, round: usize, first: CommitTime) {
        self.exports.insert(node, Export::new(self.place.sharding, route));
        self.outgoing.open(ExchangeChannel::Node(node), round, first);
    }

    pub(super) fn add_import(&mut self, node: NodeId, route: Route, senders: usize, first: CommitTime) {
        self.imports.insert(node, ShardImport::new(node, route, self.place));
        self.incoming.expect(ExchangeChannel::Node(node), senders, first);
    }

    pub(super) fn add_view(&mut self, view: &InstalledView, first: CommitTime) {
        let channel = ExchangeChannel::View(view.id);
        let has_share = !view.watches.is_empty();
        let is_owner = self.place.is_owner_of(view.id);
        let has_the_only_share = is_owner && has_share && view.shares == 1;
        if is_owner {
            self.outputs.add(view.id, &view.layouts);
        }
        self.unshared.extend(has_the_only_share.then_some(view.id));
        if is_owner && !has_the_only_share {
            self.incoming.expect(channel, view.shares, first);
        }
        if has_share && !has_the_only_share {
            self.outgoing.open(channel, view.round, first);
        }
    }

    /// Closes `channel` in both directions.
    pub(super) fn remove(&mut self, channel: ExchangeChannel) {
        match channel {
            ExchangeChannel::Node(node) => drop((self.exports.remove(&node), self.imports.remove(&node))),
            ExchangeChannel::View(view) => {
                self.unshared.remove(&view);
                self.outputs.remove(view);
            }
        }
        self.incoming.forget(channel);
        self.outgoing.close(channel);
    }

    pub(super) fn export(&mut self, node: NodeId) -> &mut Export {
        self.exports.get_mut(&node).expect("an export is announced before it is used")
    }

    /// Adds `rows` to the export for `node`, and sends them ahead if there are many. Returns how many bytes the export
    /// has sent of times that are unfinished.
    pub(super) fn add_to_export(&mut self, node: NodeId, time: CommitTime, rows: Chunk) -> usize {
        for share in self.export(node).add(time, rows) {
            self.outgoing.send_part(ExchangeChannel::Node(node), time, share, &mut self.incoming);
        }
        self.export(node).unfinished_bytes()
    }

    /// Sends what has been added to the export for `node`, at each tick before `frontier`.
    pub(super) fn send_export(&mut self, node: NodeId, frontier: CommitTime, ticks: &BTreeSet<CommitTime>) {
        let first = self.outgoing.next(ExchangeChannel::Node(node));
        for &time in ticks.range(first..frontier.max(first)) {
            let payloads = self.export(node).finish(time);
            self.outgoing.send(ExchangeChannel::Node(node), time, payloads, &mut self.incoming);
        }
    }

    /// Whether this is the only shard.
    pub(super) fn is_whole(&self) -> bool {
        self.place.is_whole()
    }

    /// Whether this shard's changes to `view` go through the exchange, on their way to being added up.
    pub(super) fn is_exchanged(&self, view: ViewId) -> bool {
        !self.unshared.contains(&view)
    }

    /// Sends some `rows` of this shard's large `share` of a view's changes to the view's owner, ahead of the rest.
    pub(super) fn send_share_ahead(
        &mut self,
        view: ViewId,
        time: CommitTime,
        rows: &Chunk,
        share: &mut PartialChanges,
    ) {
        let packed = Packed::new(rows);
        share.sent_packed_bytes += packed.heap_bytes();
        share.sent_value_bytes += rows.value_bytes();
        let part = (self.place.sharding.owner_of(view), packed);
        self.outgoing.send_part(ExchangeChannel::View(view), time, part, &mut self.incoming);
    }

    /// Takes this shard's partial changes to a view at the view's next `time`, and passes them to the view's owner.
    pub(super) fn add_share(
        &mut self,
        view: ViewId,
        time: CommitTime,
        share: PartialChanges,
        completed: &mut Completed,
    ) {
        if !self.is_exchanged(view) {
            return self.outputs.complete(view, time, |_| share, completed);
        }
        let errors = share.errors().map(|errors| Packed::new(&errors)).collect();
        let rows = share.rows.into_iter().flat_map(|rows| rows.into_pieces()).map(|rows| Packed::new(&rows)).collect();
        let payload = (self.place.sharding.owner_of(view), ChannelPayload::new(rows, errors));
        self.outgoing.send(ExchangeChannel::View(view), time, [payload], &mut self.incoming);
    }

    /// Delivers the times for which every sender's payload has arrived: to `completed` for a view, and to the workers,
    /// one batch per call, for a node.
    pub(super) fn deliver_arrivals(&mut self, ticks: &BTreeSet<CommitTime>, completed: &mut Completed) {
        for (channel, time, ReceivedPayload { rows, errors }) in self.incoming.take_complete(ticks) {
            match channel {
                ExchangeChannel::View(view) => {
                    let sum = |store: &RowStore| {
                        let mut sum = PartialChanges::received(rows);
                        errors.iter().for_each(|errors| sum.add_errors(store, &self.error_pool, &errors.unpack()));
                        sum
                    };
                    self.outputs.complete(view, time, sum, completed);
                }
                ExchangeChannel::Node(node) => {
                    self.imports.get_mut(&node).expect("only what is expected is released").add(time, rows);
                    self.delivering.insert(node);
                }
            }
        }
        if !self.delivering.is_empty() {
            let mut arrivals = vec![Vec::new(); self.workers];
            for node in std::mem::take(&mut self.delivering) {
                if let Some(import) = self.imports.get_mut(&node).filter(|import| import.can_deliver()) {
                    import.deliver_batch(&mut arrivals);
                }
            }
            self.commands.send(arrivals.into_iter().map(WorkerCommand::Arrived).collect());
        }
    }

    /// Reports the messages that are ready to be sent, and returns how soon the router will have more work.
    pub(super) fn dispatch(&mut self, report: &dyn Fn(EngineReport)) -> Option<Duration> {
        let soon = self.outgoing.dispatch(report);
        // A view may yet be installed at the last tick.
        let before = |oldest: Option<CommitTime>| oldest.map_or(self.now, |oldest| oldest.min(self.now));
        let exchanged @ (sent_before, received_before) =
            (before(self.outgoing.oldest()), before(self.incoming.oldest()));
        if exchanged != std::mem::replace(&mut self.exchanged, exchanged) && !self.place.is_whole() {
            report(EngineReport::Exchanged { sent_before, received_before });
        }
        if self.outputs.is_merging() { Some(Duration::ZERO) } else { soon }
    }
}
