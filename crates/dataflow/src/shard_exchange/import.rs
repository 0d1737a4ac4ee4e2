//! Unpacks what other shards have sent for a node, and divides it among the workers, a batch at a time.

use std::collections::VecDeque;

use deltaflow_ir::{Among, NodeId, Route};
use deltaflow_model::{Chunk, CommitTime, Packed};
use serde::{Deserialize, Serialize};

use super::message::{BATCH_WEIGHT, unpack};

/// The receiving end of one node's exchange channel.
pub(crate) struct Import {
    node: NodeId,
    route: Route,
    /// The rows that have yet to be delivered, in order of time.
    times: VecDeque<(CommitTime, Vec<Packed>)>,
}

/// Some of one worker's input to a node at one time.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub(crate) node: NodeId,
    pub(crate) time: CommitTime,
    pub(crate) rows: Vec<Chunk>,
    pub(crate) is_last: bool,
}

impl Import {
    pub(crate) fn new(node: NodeId, route: Route) -> Self {
        Self { node, route, times: VecDeque::new() }
    }

    /// Queues all the rows of the next `time`.
    pub(crate) fn add(&mut self, time: CommitTime, rows: Vec<Packed>) {
        self.times.push_back((time, rows));
    }

    /// Divides one batch among the workers' `arrivals`, and returns whether more rows are left.
    pub(crate) fn deliver_batch(&mut self, arrivals: &mut [Vec<Arrival>]) -> bool {
        let mut room = BATCH_WEIGHT;
        while let Some((time, waiting)) = self.times.front_mut().filter(|_| room > 0) {
            let mut batch = Vec::new();
            while let Some(rows) = waiting.pop_if(|_| room > 0) {
                room = room.saturating_sub(rows.weight());
                batch.push(rows);
            }
            let mut shares = vec![Vec::new(); arrivals.len()];
            let divided = unpack(&batch).map(|rows| self.route.divide(&rows, Among::Workers(arrivals.len())));
            divided.into_iter().flatten().for_each(|(worker, rows)| shares[worker].push(rows));
            let node = self.node;
            let time = *time;
            let is_last = waiting.is_empty();
            arrivals.iter_mut().zip(shares).for_each(|(all, rows)| all.push(Arrival { node, time, rows, is_last }));
            self.times.pop_front_if(|_| is_last);
        }
        !self.times.is_empty()
    }
}
