//! Runs one-off queries as short-lived views, so that SQL has one meaning, and they share what views have arranged.
//!
//! A lone replica installs one at once. Several must all do so at the same tick, so there it goes by way of the log, as a
//! *question*, and the replica that asks is its front.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{AdHocQuery, Catalog, CatalogChange, Edit};
use deltaflow_ir::{Place, Relation};
use deltaflow_log::Writer;
use deltaflow_model::{Code, Error, Result, ViewId};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::amend::amend;
use crate::checkpoint::nonce;
use crate::feed::Content;

/// No catalog will reach the ids from here up.
const FIRST_ID: u64 = 1 << 63;
/// A question that this twin didn't ask may be its twin's, or may have outlived its asker.
const UNCLAIMED_QUERY_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct QueryRequest {
    pub(super) relation: Relation,
    pub(super) most_bytes: Option<u64>,
    pub(super) answer: oneshot::Sender<Result<Content>>,
    /// Resolves when the caller has gone, with the answer or without.
    pub(super) abandoned: oneshot::Receiver<()>,
}

pub(super) struct Queries {
    place: Place,
    writer: Writer,
    /// Those whose callers wait, and the bytes that each may hold.
    running: BTreeMap<ViewId, Option<u64>>,
    ending: JoinSet<(ViewId, Error)>,
    withdrawing: JoinSet<()>,
    /// When each was first seen.
    unclaimed: BTreeMap<ViewId, Duration>,
}

impl Queries {
    pub(super) fn new(place: Place, writer: Writer) -> Self {
        let (running, ending, withdrawing, unclaimed) = Default::default();
        Self { place, writer, running, ending, withdrawing, unclaimed }
    }

    /// Names a query, and puts its `question` in the log if it has one.
    pub(super) fn begin(
        &mut self,
        abandoned: oneshot::Receiver<()>,
        most_bytes: Option<u64>,
        question: Option<AdHocQuery>,
    ) -> ViewId {
        let ids = (FIRST_ID + (nonce() >> 2)..).map(ViewId);
        let id = ids.into_iter().find(|&id| self.place.is_owner_of(id)).expect("only an owner shard is asked");
        let writer = self.writer.clone();
        self.running.insert(id, most_bytes);
        self.ending.spawn(async move {
            if let Some(question) = question
                && let Err(refusal) = ask(&writer, id, Arc::new(question)).await
            {
                return (id, refusal);
            }
            abandoned.await.ok();
            (id, Error::new(Code::Cancelled, "the query was cancelled"))
        });
        id
    }

    /// The queries that have a limit on their bytes, whichever replica was asked.
    pub(super) fn limits(&self, catalog: &Catalog) -> BTreeMap<ViewId, u64> {
        let questions = catalog.ad_hoc_queries().iter().map(|(id, question)| (id, &question.max_bytes));
        questions.chain(&self.running).filter_map(|(&id, &most_bytes)| Some((id, most_bytes?))).collect()
    }

    /// Waits for a caller to go, or a question to be refused. Cancel safe, and `None` while no query is running.
    pub(super) async fn next_ending(&mut self) -> Option<(ViewId, Error)> {
        self.ending.join_next().await?.ok()
    }

    /// Says whether the query is to be dropped now. A question is dropped at the tick that withdraws it.
    pub(super) fn end(&mut self, id: ViewId) -> bool {
        if !self.place.is_whole() {
            let writer = self.writer.clone();
            let withdraw =
                move |catalog: &Catalog| catalog.ad_hoc_queries().contains_key(&id).then_some(Edit::EndQuery(id));
            self.withdrawing.spawn(async move { amend(&writer, withdraw).await });
        }
        self.running.remove(&id).is_some() && self.place.is_whole()
    }

    /// Withdraws the questions that nobody seems to wait for, now that the replica has been `running` for so long.
    pub(super) fn sweep(&mut self, catalog: &Catalog, running: Duration) {
        while self.withdrawing.try_join_next().is_some() {}
        let unclaimed =
            catalog.ad_hoc_queries().keys().filter(|&id| self.place.is_owner_of(*id) && !self.running.contains_key(id));
        self.unclaimed = unclaimed.map(|&id| (id, *self.unclaimed.get(&id).unwrap_or(&running))).collect();
        let stale = self.unclaimed.extract_if(.., |_, seen| *seen + UNCLAIMED_QUERY_TIMEOUT < running);
        for (id, _) in stale.collect::<Vec<_>>() {
            self.end(id);
        }
    }
}

async fn ask(writer: &Writer, id: ViewId, question: Arc<AdHocQuery>) -> Result<()> {
    let mut version = writer.latest().catalog.version();
    loop {
        match writer
            .change_catalog(CatalogChange { version, edits: vec![Edit::StartQuery(id, question.clone())] })
            .await?
        {
            Some(position) if position.catalog.ad_hoc_queries().contains_key(&id) => return Ok(()),
            Some(_) => return Err(Error::new(Code::UndefinedTable, "the query reads a table that has been dropped")),
            None => version = writer.head().await?.catalog.version(),
        }
    }
}
