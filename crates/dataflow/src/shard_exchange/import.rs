//! Unpacks what other shards have sent for a node, and divides it among the workers, a batch at a time.

use std::collections::VecDeque;

use deltaflow_ir::{NodeId, Place, Route};
use deltaflow_model::{Chunk, CommitTime};
use serde::{Deserialize, Serialize};

use super::blocks::ReceivedRows;
use super::message::{BATCH_WEIGHT, unpack_batch};

/// The receiving end of one node's exchange channel.
pub(crate) struct ShardImport {
    node: NodeId,
    route: Route,
    place: Place,
    /// The rows that have yet to be delivered, in order of time.
    times: VecDeque<(CommitTime, Vec<ReceivedRows>)>,
    /// The batch that the workers must acknowledge before they get another, and how many of them have yet to.
    unacknowledged: Option<(u64, usize)>,
}

/// Some of one worker's input to a node at one time.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub(crate) node: NodeId,
    pub(crate) time: CommitTime,
    pub(crate) rows: Vec<Chunk>,
    pub(crate) is_last: bool,
    /// The id of a batch that more rows are waiting behind. The worker acknowledges it once the node has room for them.
    pub(crate) batch: Option<u64>,
}

impl ShardImport {
    pub(crate) fn new(node: NodeId, route: Route, place: Place) -> Self {
        Self { node, route, place, times: VecDeque::new(), unacknowledged: None }
    }

    /// Queues all the rows of the next `time`.
    pub(crate) fn add(&mut self, time: CommitTime, rows: Vec<ReceivedRows>) {
        self.times.push_back((time, rows));
    }

    /// Whether there are rows to deliver, and the workers have room for them.
    pub(crate) fn can_deliver(&self) -> bool {
        !self.times.is_empty() && self.unacknowledged.is_none()
    }

    /// Divides one batch among the workers' `arrivals`. If rows are left, they wait until every worker acknowledges it.
    pub(crate) fn deliver_batch(&mut self, arrivals: &mut [Vec<Arrival>]) {
        let mut room = BATCH_WEIGHT;
        while let Some((time, waiting)) = self.times.front_mut().filter(|_| room > 0) {
            let mut shares = vec![Vec::new(); arrivals.len()];
            let rows = unpack_batch(waiting, &mut room);
            let divided = rows.map(|rows| self.route.divide(&rows, self.place.workers(arrivals.len())));
            divided.into_iter().flatten().for_each(|(worker, rows)| shares[worker].push(rows));
            let node = self.node;
            let time = *time;
            let is_last = waiting.is_empty();
            self.times.pop_front_if(|_| is_last);
            let batch = (room == 0 && !self.times.is_empty()).then(|| fastrand::u64(..));
            self.unacknowledged = batch.map(|batch| (batch, arrivals.len()));
            for (all, rows) in arrivals.iter_mut().zip(shares) {
                all.push(Arrival { node, time, rows, is_last, batch });
            }
        }
    }

    /// Notes that one worker has room after `batch`. The batch may be one of a node that has since been dropped.
    pub(crate) fn acknowledge(&mut self, batch: u64) {
        if let Some((_, workers)) = self.unacknowledged.as_mut().filter(|(awaited, _)| *awaited == batch) {
            *workers -= 1;
        }
        self.unacknowledged.take_if(|&mut (_, workers)| workers == 0);
    }
}
