//! A worker with the real placement and no engine.
//!
//! The real [`SlotAssignment`] decides, and invitations last as long as their real connections. In place of a dataflow, whose
//! threads no seed could replay, a replica takes a while to catch up and then just exists.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_cluster::{LeaderActions, SlotAssignment, Slots, WorkerStatus};
use deltaflow_model::{Code, Error};
use deltaflow_wire::{Client, ClusterId, Format, Protocol, Replies};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::machine::millis;
use crate::network::Listener;

pub(crate) struct Worker {
    slot_assignment: SlotAssignment,
    slots: Slots,
    peers: Vec<Client<Control>>,
    pub(crate) leading: Mutex<Option<Replica>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Replica {
    pub(crate) members: Vec<usize>,
    pub(crate) caught_up: bool,
    /// Distinguishes this replica from an earlier one with the same members.
    incarnation: u64,
}

struct Control;

impl Protocol for Control {
    const FORMAT: Format = Format::tagged("simulated worker");
    const SILENCE: Duration = Duration::from_secs(3);
    type Request = Request;
    type Response = WorkerStatus;
}

#[derive(Serialize, Deserialize)]
enum Request {
    WorkerStatus,
    /// Answered once if it is accepted, and then kept open.
    Join,
}

impl Worker {
    pub(crate) fn new(
        slot_assignment: SlotAssignment,
        slots: Slots,
        peers: Vec<String>,
        cluster: ClusterId,
    ) -> Arc<Self> {
        let peers = peers.into_iter().map(|address| Client::on_demand(address, cluster)).collect();
        Arc::new(Self { slot_assignment, slots, peers, leading: Mutex::default() })
    }

    pub(crate) async fn run(self: Arc<Self>, listener: Listener, cluster: ClusterId) {
        let worker = self.clone();
        let serving =
            deltaflow_wire::serve(listener, cluster, move |request, replies| worker.clone().answer(request, replies));
        tokio::join!(serving, self.slot_assignment.take_part(&*self));
    }

    pub(crate) fn status(&self) -> WorkerStatus {
        match self.leading.lock().clone() {
            Some(Replica { members, caught_up, .. }) => {
                WorkerStatus::Leading { members, trails: caught_up.then(Default::default), is_stuck: false }
            }
            None => self.slot_assignment.status(),
        }
    }

    async fn answer(self: Arc<Self>, request: Request, replies: Replies<Control>) {
        match request {
            Request::WorkerStatus => drop(replies.send(&self.status()).await),
            Request::Join => {
                let Some(_slot) = self.slot_assignment.take_slot() else { return };
                replies.send(&WorkerStatus::Assisting).await.ok();
                std::future::pending().await
            }
        }
    }

    /// Forms a replica of `members`, and returns when that replica ends.
    async fn gather(&self, members: &[usize]) -> Option<()> {
        let invite = async |&member: &usize| {
            let mut updates = self.peers[member].stream(&Request::Join).await.ok()?;
            updates.next().await.ok()?.map(|_| updates)
        };
        let invitations: Option<Vec<_>> = join_all(members[1..].iter().map(invite)).await.into_iter().collect();
        let mut departures: FuturesUnordered<_> =
            invitations?.into_iter().map(async |mut updates| updates.next().await).collect();
        let catch_up = async {
            sleep(millis(..3_000)).await;
            self.leading.lock().iter_mut().for_each(|replica| replica.caught_up = true);
            std::future::pending().await
        };
        tokio::select! {
            Some(_) = departures.next() => None,
            never = catch_up => never,
        }
    }
}

impl LeaderActions for Worker {
    fn slots(&self) -> Slots {
        self.slots.clone()
    }

    async fn statuses(&self) -> Vec<WorkerStatus> {
        let answers = join_all(self.peers.iter().map(|peer| peer.call(&Request::WorkerStatus))).await;
        answers.into_iter().map(|answer| answer.unwrap_or(WorkerStatus::Absent)).collect()
    }

    async fn lead(&self, members: Vec<usize>) -> Error {
        tracing::info!("forming a replica of {members:?}");
        *self.leading.lock() =
            Some(Replica { members: members.clone(), caught_up: false, incarnation: fastrand::u64(..) });
        self.gather(&members).await;
        Error::new(Code::Unavailable, "a member was lost")
    }

    async fn reach_log(&self) {}

    fn step_down(&self) {
        *self.leading.lock() = None;
    }

    fn lag(&self) -> Option<Duration> {
        None
    }
}
