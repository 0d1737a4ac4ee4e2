//! Reads the rows of a table or a view that pass some filters, a page at a time.
//!
//! A page begins at a position in the order of the rows, and not at a count of them. So the gateway keeps nothing
//! between pages, any gateway can serve the next one, and a late page costs no more than the first.
//!
//! Invariant: each page is exact as of its own time, which is never earlier than that of the page before. A row that
//! does not change meanwhile is on exactly one page.

mod cursor;
mod query;

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::View;
use deltaflow_cluster::{Content, RowSorter, RowStore, unreadable};
use deltaflow_log::Position;
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, CommitTime, Result};
use deltaflow_plan::LookupPlan;

pub(crate) use self::cursor::PageCursor;
pub(crate) use self::query::{PageQuery, PageRequest};
use crate::Gateway;
use crate::access::Principal;
use crate::offload::QUICK_ROWS;
use crate::read::{Answer, Freshness, explain_broken};

/// How often a lookup is tried again, since the later tick may alter the table too, and how long it waits for that tick.
const MAX_LATER_TICKS: usize = 3;
const NEXT_TICK_WITHIN: Duration = Duration::from_secs(20);
/// The most rows that a page picks out in memory. It is enough for the largest page, unless its cursor counts off many
/// rows. Then they are sorted through the disk.
const MAX_HELD_ROWS: usize = 12_000;
/// Rows are also sorted through the disk once those that have been picked out take more than this.
const MAX_HELD_BYTES: usize = 16 << 20;
/// How many more rows than it needs a page asks of an index at first, if the index has only nearly its order.
const FIRST_SPARE_ROWS: usize = 64;
/// It asks for four times as many until they are enough, or are more than this, which no lookup would give.
const MAX_SPARE_ROWS: usize = 1 << 16;

/// Some rows, and where the next ones begin if there are any.
pub(crate) struct RowsPage {
    pub answer: Answer,
    pub next: Option<PageCursor>,
}

impl Gateway {
    /// Reads a page of `view`: as a lookup if an index serves it, and otherwise by one pass over the view.
    pub(crate) async fn read_page_of_view(
        &self,
        caller: &Principal,
        head: &Position,
        view: &View,
        query: PageQuery,
        freshness: Freshness,
        as_of: Option<CommitTime>,
    ) -> Result<RowsPage> {
        let query = Arc::new(query);
        if as_of.is_none() {
            let found = self.look_up_page(caller, head, &query, freshness).await;
            if let Some(content) = found.map_err(|error| explain_broken(error, &head.catalog, view))? {
                return self.finish_page(caller, content, query).await;
            }
        }
        let content = self.view_content(head, view, freshness, as_of).await?;
        let store = self.replicas.row_store().clone();
        let (content, query) = self.scan(caller, move || (contain(|| filtered(content, &query, &store)), query)).await;
        self.finish_page(caller, content.map_err(unreadable)?, query).await
    }

    /// Reads a page of a table: as a lookup if an index serves it, and otherwise as a query.
    pub(crate) async fn read_page_of_table(
        &self,
        caller: &Principal,
        head: &Position,
        query: PageQuery,
        freshness: Freshness,
    ) -> Result<RowsPage> {
        let query = Arc::new(query);
        if let Some(content) = self.look_up_page(caller, head, &query, freshness).await? {
            return self.finish_page(caller, content, query).await;
        }
        // A role that may not send SQL may not make the workers read a whole table in this way either.
        let rights = self.rights(caller)?;
        rights.check_login().map_err(|error| {
            error.with_hint("No index serves this read. Filter by a key, create an index, or ALTER ROLE ... LOGIN.")
        })?;
        let content = self.query(head.catalog.guarded(query.relation()), freshness, &rights).await?;
        self.finish_page(caller, content, query).await
    }

    /// Answers a lookup. At the tick that alters or purges a table its index cannot answer, so a caller who may run no query
    /// instead tries again at a later tick.
    async fn look_up_across_changes(
        &self,
        caller: &Principal,
        plan: &Arc<LookupPlan>,
        mut freshness: Freshness,
    ) -> Result<Option<Content>> {
        for _ in 0..MAX_LATER_TICKS {
            let content = self.lookup(plan, &[], freshness).await?;
            if content.is_some() || self.rights(caller)?.check_login().is_ok() {
                return Ok(content);
            }
            let missed_by = freshness.bound(self.writer.head()).await?.time;
            let mut positions = self.writer.positions();
            let later =
                tokio::time::timeout(NEXT_TICK_WITHIN, positions.wait_for(|position| position.time > missed_by)).await;
            freshness.at_least = later.ok().and_then(Result::ok).map_or(missed_by, |position| position.time);
        }
        self.lookup(plan, &[], freshness).await
    }

    async fn look_up_page(
        &self,
        caller: &Principal,
        head: &Position,
        query: &Arc<PageQuery>,
        freshness: Freshness,
    ) -> Result<Option<Content>> {
        // An index has the stored order. If the page has another, read on past the rows that the two may rank otherwise.
        let mut spare = if query.has_sort_keys() { FIRST_SPARE_ROWS } else { 0 };
        while spare <= MAX_SPARE_ROWS {
            let relation = query.stored_relation(spare);
            let plan = self.plan_lookup(caller, &head.catalog, &relation, query.stored_position()).await?;
            let Some(plan) = plan else { break };
            let Some(content) = self.look_up_across_changes(caller, &plan, freshness).await? else { break };
            if !query.has_sort_keys() {
                return Ok(Some(content));
            }
            let query = query.clone();
            let check = move || contain(|| query.is_covered_by(&content.rows, spare).then_some(content));
            if let Some(content) = self.scan(caller, check).await.map_err(unreadable)? {
                return Ok(Some(content));
            }
            spare *= 4;
        }
        Ok(None)
    }

    /// Makes a page of `content`, which has at least the first rows that `query` selects.
    async fn finish_page(&self, caller: &Principal, content: Content, query: Arc<PageQuery>) -> Result<RowsPage> {
        let fields = query.fields.clone();
        if query.rows_needed().is_none() {
            return Ok(RowsPage { answer: self.sorted(content, fields, query.order.clone()).await?, next: None });
        }
        let Answer { time, rows, .. } = self.sorted(content, query.all_fields(), query.order.clone()).await?;
        let is_long = rows.is_large() || rows.len() > QUICK_ROWS;
        let cut = move || contain(|| query.cut(&rows, time));
        let (rows, next) = if is_long { self.scan(caller, cut).await } else { cut() }.map_err(unreadable)??;
        Ok(RowsPage { answer: Answer { time, rows: rows.project(0..fields.len()).into(), fields }, next })
    }
}

/// The rows of `content` that `query` selects. If it needs only some, few more than those are kept.
fn filtered(content: Content, query: &PageQuery, store: &RowStore) -> Content {
    let filter = query.filter().prepare();
    let mut passing = content.rows.stream().map(|rows| filter.apply(&rows).rows).filter(|rows| !rows.is_empty());
    let none = Chunk::empty(&Vec::from_iter(query.all_fields().iter().map(|field| field.ty.layout())));
    let mut kept = vec![none.clone()];
    if let Some(needed) = query.rows_needed().filter(|&needed| needed <= MAX_HELD_ROWS) {
        let mut kept_rows = 0;
        let mut kept_bytes = 0;
        while kept_bytes <= MAX_HELD_BYTES {
            let Some(more) = passing.next() else { return Content { rows: Chunk::concat(&kept).into(), ..content } };
            kept_rows += more.len();
            kept_bytes += more.heap_bytes();
            kept.push(more);
            if kept_rows > 2 * needed {
                let first = Chunk::concat(&kept).sort(&query.order).slice(0..needed);
                kept_rows = needed;
                kept_bytes = first.heap_bytes();
                kept = vec![first];
            }
        }
    }
    let mut sorter = RowSorter::new(store, &none);
    kept.into_iter().chain(passing).for_each(|rows| sorter.push(rows));
    Content { rows: sorter.finish(), ..content }
}
