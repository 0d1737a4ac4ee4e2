//! Reads the rows of a table or a view that pass some filters, a page at a time.
//!
//! A page begins at a position in the order of the rows, and not at a count of them. So the gateway keeps nothing
//! between pages, any gateway can serve the next one, and a late page costs no more than the first.
//!
//! Invariant: each page is exact as of its own time, which is never earlier than that of the page before. A row that
//! does not change meanwhile is on exactly one page.

mod cursor;
mod query;

use deltaflow_catalog::View;
use deltaflow_cluster::{Content, RowSorter, RowStore, unreadable};
use deltaflow_log::Position;
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, CommitTime, Result};

pub(crate) use self::cursor::PageCursor;
pub(crate) use self::query::{PageQuery, PageRequest};
use crate::Gateway;
use crate::access::Principal;
use crate::offload::QUICK_ROWS;
use crate::read::{Answer, Freshness, explain_broken};

/// The most rows that a page picks out in memory. It is enough for the largest page, unless its cursor counts off many
/// rows. Then they are sorted through the disk.
const MAX_HELD_ROWS: usize = 12_000;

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
        if let Some(content) = self.look_up_page(caller, head, &query, freshness).await? {
            return self.finish_page(caller, content, query).await;
        }
        // A role that may not send SQL may not make the workers read a whole table in this way either.
        let rights = self.rights(caller)?;
        rights.check_login().map_err(|error| {
            error.with_hint("No index serves this read. Filter by a key, create an index, or ALTER ROLE ... LOGIN.")
        })?;
        let content = self.query(query.relation(), freshness, &rights).await?;
        self.finish_page(caller, content, query).await
    }

    async fn look_up_page(
        &self,
        caller: &Principal,
        head: &Position,
        query: &PageQuery,
        freshness: Freshness,
    ) -> Result<Option<Content>> {
        match self.plan_lookup(caller, &head.catalog, &query.relation(), query.position().to_vec()).await? {
            Some(plan) => self.lookup(&plan, &[], freshness).await,
            None => Ok(None),
        }
    }

    /// Makes a page of `content`, which has at least the first rows that `query` selects.
    async fn finish_page(&self, caller: &Principal, content: Content, query: PageQuery) -> Result<RowsPage> {
        let fields = query.fields.clone();
        if query.rows_needed().is_none() {
            return Ok(RowsPage { answer: self.sorted(content, fields, query.order).await?, next: None });
        }
        let Answer { time, rows, .. } = self.sorted(content, query.visible.clone(), query.order.clone()).await?;
        let is_long = rows.is_large() || rows.len() > QUICK_ROWS;
        let cut = move || contain(|| query.cut(&rows, time));
        let (rows, next) = if is_long { self.scan(caller, cut).await } else { cut() }.map_err(unreadable)??;
        Ok(RowsPage { answer: Answer { time, rows: rows.project(0..fields.len()).into(), fields }, next })
    }
}

/// The rows of `content` that `query` selects. If it needs only some, few more than those are kept.
fn filtered(content: Content, query: &PageQuery, store: &RowStore) -> Content {
    let map = query.filter();
    let filter = map.clone().prepare();
    let passing = content.rows.stream().map(|rows| filter.apply(&rows).rows);
    let none = Chunk::empty(&Vec::from_iter(map.project.iter().map(|column| column.ty().layout())));
    let rows = match query.rows_needed().filter(|&needed| needed <= MAX_HELD_ROWS) {
        Some(needed) => {
            let keep_first = |kept: Chunk, more: Chunk| {
                let rows = Chunk::concat(&[kept, more]);
                if rows.len() > 2 * needed { rows.sort(&query.order).slice(0..needed) } else { rows }
            };
            passing.fold(none, keep_first).into()
        }
        None => {
            let mut sorter = RowSorter::new(store, &none);
            passing.for_each(|rows| sorter.push(rows));
            sorter.finish()
        }
    };
    Content { rows, ..content }
}
