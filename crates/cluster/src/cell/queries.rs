//! Runs one-off queries as short-lived views, so that SQL has one meaning, and they share what views have arranged.

use std::collections::BTreeMap;

use deltaflow_dataflow::{Command, Opening};
use deltaflow_model::{Error, Result, ViewId};
use deltaflow_plan::{Graph, Relation, ViewPlan};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::footprint::Footprint;
use super::publisher::Publisher;
use crate::feed::Content;

/// No catalog will reach the ids from here up.
const FIRST_ID: u64 = 1 << 63;

pub(super) struct Query {
    pub(super) relation: Relation,
    pub(super) answer: oneshot::Sender<Result<Content>>,
    /// Resolves when the caller has gone, with the answer or without.
    pub(super) abandoned: oneshot::Receiver<()>,
}

/// Those that are running.
#[derive(Default)]
pub(super) struct Queries {
    pub(super) footprints: BTreeMap<ViewId, Footprint>,
    begun: u64,
    abandoned: JoinSet<ViewId>,
}

impl Queries {
    pub(super) fn begin(&mut self, query: Query, graph: Graph, plan: ViewPlan, publisher: &Publisher) -> Command {
        let id = ViewId(FIRST_ID + self.begun);
        self.begun += 1;
        self.footprints.insert(id, Footprint::of(&graph, &plan));
        publisher.expect_answer(id, query.answer);
        self.abandoned.spawn(async move {
            query.abandoned.await.ok();
            id
        });
        Command::Install { graph, tables: Vec::new(), views: vec![(id, plan, Opening::Content)] }
    }

    /// Waits for a caller to go. Cancel safe, and `None` while no query is running.
    pub(super) async fn next_abandoned(&mut self) -> Option<ViewId> {
        self.abandoned.join_next().await?.ok()
    }

    /// A caller who still waits is given the `reason`.
    pub(super) fn end(&mut self, id: ViewId, reason: Error, publisher: &Publisher) -> Option<Command> {
        self.footprints.remove(&id)?;
        publisher.refuse(id, reason);
        Some(Command::Drop { tables: Vec::new(), views: vec![id] })
    }
}
