//! Runs ad-hoc queries as short-lived views, so that they have the same semantics as views and share their
//! arrangements.
//!
//! With one shard, a query is installed at once. Several shards must all install it at the same tick, so there it is
//! written to the log first, and the shard that proposed it owns its answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{AdHocQuery, Catalog, CatalogChange, Edit};
use deltaflow_ir::{Node, Place, Relation};
use deltaflow_log::Writer;
use deltaflow_model::{Code, Error, Result, ViewId};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::amend::amend;
use super::suspension::suspend;
use crate::checkpoint::nonce;
use crate::feed::Content;

/// The lowest id of an ad-hoc query. No catalog will ever give a view an id this high.
pub(super) const FIRST_ID: u64 = 1 << 63;
/// How long a query that this replica did not propose stays in the log. It may be the other replica's, or its caller
/// may be gone.
pub(super) const UNCLAIMED_QUERY_TIMEOUT: Duration = Duration::from_secs(120);

/// An ad-hoc query, and the channels to its caller.
pub(super) struct QueryRequest {
    pub(super) relation: Relation,
    pub(super) max_bytes: Option<u64>,
    pub(super) answer: oneshot::Sender<Result<Content>>,
    /// Resolves when the caller has gone, with the answer or without.
    pub(super) abandoned: oneshot::Receiver<()>,
}

/// The ad-hoc queries that a replica is running or withdrawing.
pub(super) struct Queries {
    place: Place,
    writer: Writer,
    /// The queries whose callers are waiting, and the bytes that each may hold.
    running: BTreeMap<ViewId, Option<u64>>,
    ending: JoinSet<(ViewId, Error)>,
    withdrawing: JoinSet<()>,
    /// The queries in the log that this shard owns but this replica did not propose, and when each was first seen.
    unclaimed: BTreeMap<ViewId, Duration>,
}

impl Queries {
    pub(super) fn new(place: Place, writer: Writer) -> Self {
        Self {
            place,
            writer,
            running: BTreeMap::new(),
            ending: JoinSet::new(),
            withdrawing: JoinSet::new(),
            unclaimed: BTreeMap::new(),
        }
    }

    /// Gives a query an id that this shard owns. With several shards, it also proposes the query to the log.
    pub(super) fn begin(
        &mut self,
        abandoned: oneshot::Receiver<()>,
        max_bytes: Option<u64>,
        query: Option<AdHocQuery>,
    ) -> ViewId {
        let ids = (FIRST_ID + (nonce() >> 2)..).map(ViewId);
        let id = ids.into_iter().find(|&id| self.place.is_owner_of(id)).expect("only an owner shard is asked");
        let writer = self.writer.clone();
        self.running.insert(id, max_bytes);
        self.ending.spawn(async move {
            if let Some(query) = query
                && let Err(refusal) = propose(&writer, id, Arc::new(query)).await
            {
                return (id, refusal);
            }
            abandoned.await.ok();
            (id, Error::new(Code::Cancelled, "the query was cancelled"))
        });
        id
    }

    /// The queries that have a limit on their memory, whichever replica they were sent to.
    pub(super) fn limits(&self, catalog: &Catalog) -> BTreeMap<ViewId, u64> {
        let in_log = catalog.ad_hoc_queries().iter().map(|(id, query)| (id, &query.max_bytes));
        let ad_hoc = in_log.chain(&self.running).filter_map(|(&id, &max_bytes)| Some((id, max_bytes?)));
        let roles = catalog.access().roles();
        let live = catalog.live_queries().iter();
        ad_hoc.chain(live.filter_map(|(&id, query)| Some((id, roles.get(&query.role)?.limits.query_bytes)))).collect()
    }

    /// Stops a live query on every replica, by suspending its view in the log.
    pub(super) fn stop_live(&mut self, id: ViewId, reason: String) {
        let writer = self.writer.clone();
        self.withdrawing.spawn(async move { suspend(&writer, &[(id, reason)]).await });
    }

    /// Waits until a caller goes away or the log refuses a query. It is safe to cancel, and returns `None` if no query
    /// is running.
    pub(super) async fn next_ending(&mut self) -> Option<(ViewId, Error)> {
        self.ending.join_next().await?.ok()
    }

    /// Whether the query was sent to this replica, and its caller is waiting.
    pub(super) fn is_awaited(&self, id: ViewId) -> bool {
        self.running.contains_key(&id)
    }

    /// Ends a query, and returns whether to drop it from the engine now. One in the log is dropped at the tick that
    /// withdraws it.
    pub(super) fn end(&mut self, id: ViewId) -> bool {
        // With one shard, the log holds only the queries that another pool of workers has left there.
        if !self.place.is_whole() || self.writer.latest().catalog.ad_hoc_queries().contains_key(&id) {
            let writer = self.writer.clone();
            let withdraw =
                move |catalog: &Catalog| catalog.ad_hoc_queries().contains_key(&id).then_some(Edit::EndQuery(id));
            self.withdrawing.spawn(async move { amend(&writer, withdraw).await });
        }
        self.running.remove(&id).is_some() && self.place.is_whole()
    }

    /// Withdraws the queries that have been unclaimed for too long. `running` is how long the replica has been running.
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

/// Writes an ad-hoc query to the log, retrying if the catalog changes meanwhile. It fails if a table has been revised,
/// since the query would then run at a later time than the definition that it was planned for.
async fn propose(writer: &Writer, id: ViewId, query: Arc<AdHocQuery>) -> Result<()> {
    let mut catalog = writer.latest().catalog;
    loop {
        for (_, node) in query.graph.iter() {
            if let Node::Table(read) = node
                && let Some(table) = catalog.table(read.id)
            {
                table.check_not_revised_since(read)?;
            }
        }
        let version = catalog.version();
        match writer.change_catalog(CatalogChange { version, edits: vec![Edit::StartQuery(id, query.clone())] }).await?
        {
            Some(position) if position.catalog.ad_hoc_queries().contains_key(&id) => return Ok(()),
            Some(_) => return Err(Error::new(Code::UndefinedTable, "the query reads a table that has been dropped")),
            None => catalog = writer.head().await?.catalog,
        }
    }
}
