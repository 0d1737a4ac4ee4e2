//! `GET /v1/views/NAME` and `GET /v1/tables/NAME/rows`: reads with filters, an order, a limit and paging.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use deltaflow_catalog::{Item, Privilege};
use deltaflow_codec::decode::Quota;
use deltaflow_codec::json::Bigints;
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, Result, TableId};
use deltaflow_sql::parse_staleness;

use super::answer;
use super::extract::{Name, Options};
use super::failure::HttpFailure;
use crate::Gateway;
use crate::access::{Principal, Rights};
use crate::operations::SessionActivity;
use crate::page::{PageCursor, PageQuery, PageRequest, RowsPage};
use crate::read::{Freshness, declared};
use crate::session::changes_with_time;

/// The prefix of the options that filter by a column, which keeps the columns' names apart from the other options.
const FILTER_PREFIX: &str = "where.";
/// The options of both kinds of read, as an error lists them.
const COMMON_OPTIONS: &str = "`where`.COLUMN, `order`, `limit`, `cursor`, `max_staleness`, `not_before`, `bigint`";
/// The most rows in one page. A page of this size still fits in a lookup.
const MAX_LIMIT: u64 = 10_000;
/// Longer filters are resolved off the async threads. These have at most 500 values, which take under a millisecond.
const QUICK_FILTER_BYTES: usize = 1 << 10;

/// The options of a read.
#[derive(Default)]
struct ReadOptions {
    request: PageRequest,
    as_of: Option<CommitTime>,
    max_staleness: Option<Duration>,
    not_before: CommitTime,
    bigints: Bigints,
}

pub(super) async fn view(
    gateway: State<Gateway>,
    caller: Extension<Principal>,
    session: Extension<Arc<SessionActivity>>,
    name: Name,
    options: Options<Vec<(String, String)>>,
) -> Result<Response, HttpFailure> {
    let _timer = gateway.monitor.latencies.reads.start_timer();
    let Path(name) = name?;
    let options = ReadOptions::parse(options?, true)?;
    loop {
        let (head, freshness, rights) = options.position(&gateway, &caller).await?;
        rights.check(Privilege::Select, &name)?;
        let view = head.catalog.require_materialized_view(&name)?;
        let query = if options.request.is_everything() {
            None
        } else {
            let catalog = head.catalog.clone();
            let source = view.clone();
            let secret = gateway.shared_secret();
            let resolve =
                move |request: &PageRequest, quota| PageQuery::of_view(&catalog, &source, request, &secret, quota);
            Some(options.query(&gateway, &caller, resolve).await?)
        };
        let read = async {
            // A view takes account of the passing of time only at ticks, so the answer is that of a tick, and says so.
            let as_of = match options.as_of {
                Some(time) if changes_with_time(&head.catalog, &view.relation) => {
                    Some(freshness.bound(gateway.writer.log().last_tick_by(declared(time, &head)?, &head)).await?)
                }
                other => other,
            };
            options.check_not_too_early(as_of)?;
            match query {
                Some(query) => gateway.read_page_of_view(&caller, &head, view, query, freshness, as_of).await,
                None => {
                    let answer = gateway.read_view(&head, view, freshness, as_of).await?;
                    Ok(RowsPage { answer, next: None })
                }
            }
        };
        let page = gateway.interruptible(&caller, &session, gateway.statement_timeout(&caller, None), read);
        match unless_outdated(&gateway, &caller, &head, &name, freshness, page).await {
            Err(error) if gateway.was_overtaken(&head, &error).await? => {}
            page => return options.respond(&gateway, &caller, &name, page.map_err(HttpFailure::of_view)?).await,
        }
    }
}

pub(super) async fn table(
    gateway: State<Gateway>,
    caller: Extension<Principal>,
    session: Extension<Arc<SessionActivity>>,
    name: Name,
    options: Options<Vec<(String, String)>>,
) -> Result<Response, HttpFailure> {
    let _timer = gateway.monitor.latencies.reads.start_timer();
    let Path(name) = name?;
    let options = ReadOptions::parse(options?, false)?;
    loop {
        let (head, freshness, rights) = options.position(&gateway, &caller).await?;
        rights.check(Privilege::Select, &name)?;
        let missing = || Error::new(Code::UndefinedTable, format!("table \"{name}\" does not exist"));
        let table = head.catalog.get(&name).and_then(Item::as_table).ok_or_else(missing)?;
        let catalog = head.catalog.clone();
        let source = table.clone();
        let secret = gateway.shared_secret();
        let query = options
            .query(&gateway, &caller, move |request, quota| {
                PageQuery::of_table(&catalog, &source, request, &secret, quota)
            })
            .await?;
        let read = gateway.read_page_of_table(&caller, &head, query, freshness);
        let page = gateway.interruptible(&caller, &session, gateway.statement_timeout(&caller, None), read);
        match unless_outdated(&gateway, &caller, &head, &name, freshness, page).await {
            Err(error) if gateway.was_overtaken(&head, &error).await? => {}
            // A role that may not send SQL is refused if the index went with its table, as it does in a `TRUNCATE`.
            Err(error) if error.code == Code::Forbidden && is_gone(&gateway, table.id, freshness).await? => {}
            page => return options.respond(&gateway, &caller, &name, page?).await,
        }
    }
}

/// Whether a table has been dropped or replaced by now.
async fn is_gone(gateway: &Gateway, table: TableId, freshness: Freshness) -> Result<bool> {
    Ok(freshness.bound(gateway.writer.head()).await?.catalog.table(table).is_none())
}

/// Awaits a `page` of what had this `name` at `head`, unless the caller's rights or the name's meaning changed before the
/// page's time.
async fn unless_outdated(
    gateway: &Gateway,
    caller: &Principal,
    head: &Position,
    name: &str,
    freshness: Freshness,
    page: impl Future<Output = Result<RowsPage>>,
) -> Result<RowsPage> {
    let names = BTreeSet::from([name.to_owned()]);
    let read = async {
        let page = gateway.unless_revoked(caller, head, freshness, page.await, |page| page.answer.time).await?;
        gateway.check_names_held(head, &names, freshness, page.answer.time).await.map(|()| page)
    };
    let page = gateway.while_granted(caller, &head.catalog, &names, read).await;
    page.map_err(|error| gateway.as_seen_by(caller, &head.catalog, &names, error))
}

impl ReadOptions {
    /// Reads the options of a query string. `as_of` is among them only for what `reads_past` times, as a view does.
    fn parse(Query(pairs): Query<Vec<(String, String)>>, reads_past: bool) -> Result<Self> {
        let mut options = Self::default();
        for (name, value) in pairs {
            let invalid = |expected: &str| bad_request(format!("{name} must be {expected}, and not \"{value}\""));
            let time = || value.parse().map(CommitTime).map_err(|_| invalid("a time in milliseconds"));
            match name.as_str() {
                "as_of" if reads_past => options.as_of = Some(time()?),
                "not_before" => options.not_before = options.not_before.max(time()?),
                "max_staleness" => options.max_staleness = parse_staleness(&value)?,
                "bigint" => {
                    options.bigints =
                        serde_json::from_value(value.as_str().into()).map_err(|_| invalid("number or string"))?
                }
                "limit" => {
                    let limit = value.parse().ok().filter(|limit| (1..=MAX_LIMIT).contains(limit));
                    options.request.limit = Some(limit.ok_or_else(|| invalid(&format!("from 1 to {MAX_LIMIT}")))?);
                }
                "order" => options.request.order = Some(value),
                "cursor" => {
                    let cursor = PageCursor::decode(&value)?;
                    options.not_before = options.not_before.max(cursor.time);
                    options.request.cursor = Some(cursor);
                }
                _ => {
                    let column = name.strip_prefix(FILTER_PREFIX).ok_or_else(|| {
                        let past = if reads_past { ", `as_of`" } else { "" };
                        bad_request(format!("unknown field `{name}`, expected one of {COMMON_OPTIONS}{past}"))
                            .with_hint(format!("To filter by a column, write {FILTER_PREFIX}{name}=eq.VALUE."))
                    })?;
                    options.request.filters.push((column.into(), value));
                }
            }
        }
        options.check_not_too_early(options.as_of)?;
        Ok(options)
    }

    fn check_not_too_early(&self, as_of: Option<CommitTime>) -> Result<()> {
        let Some(as_of) = as_of.filter(|&as_of| as_of < self.not_before) else { return Ok(()) };
        let message = format!("as_of is {as_of}, but the read must not be earlier than {}", self.not_before);
        Err(Error::new(Code::BadRequest, message).with_hint("Give a later as_of, or leave one of them out."))
    }

    /// The position whose catalog the read uses, how recent its answer must be, and the caller's rights.
    async fn position(&self, gateway: &Gateway, caller: &Principal) -> Result<(Position, Freshness, Rights)> {
        // A time that this gateway has not heard of yet takes the head of the log, which also shows whether it is real.
        let latest_named = self.not_before.max(self.as_of.unwrap_or_default());
        if let Some(max_staleness) = self.max_staleness {
            let (latest, earliest) = gateway.recent_head(max_staleness).await?;
            if latest_named <= latest.time {
                let freshness = Freshness { at_least: earliest.max(self.not_before), may_be_stale: true };
                return Ok((latest, freshness, gateway.rights(caller)?));
            }
        }
        let (head, rights) = gateway.head_for(caller).await?;
        declared(self.not_before, &head)?;
        let freshness = Freshness { at_least: head.time, may_be_stale: self.max_staleness.is_some() };
        Ok((head, freshness, rights))
    }

    /// Makes the request's query by `resolve`. The values of its filters are decoded like any other input.
    async fn query(
        &self,
        gateway: &Gateway,
        caller: &Principal,
        resolve: impl Fn(&PageRequest, Quota) -> Result<PageQuery> + Send + 'static,
    ) -> Result<PageQuery> {
        let request = self.request.clone();
        let sent_bytes = request.filters.iter().map(|(_, test)| test.len()).sum();
        gateway.decode(caller, sent_bytes, QUICK_FILTER_BYTES, move |quota| resolve(&request, quota)).await
    }

    async fn respond(
        &self,
        gateway: &Gateway,
        caller: &Principal,
        name: &str,
        page: RowsPage,
    ) -> Result<Response, HttpFailure> {
        let rows = &page.answer.rows;
        let room = (gateway.room_to_send(caller, rows)?, gateway.reader_account(caller).admit_answer(rows)?);
        let next = self.request.limit.map(|_| ("next", page.next.map(|cursor| cursor.encode()).into()));
        let is_stale = !deltaflow_connectors::stale_among(&gateway.writer.latest(), [&name.to_owned()]).is_empty();
        let names = [name.to_owned()];
        let skipped =
            gateway.skipped_rows_of(&gateway.writer.catalog_at(page.answer.time), &names, page.answer.time).await;
        let skipped = skipped.into_iter().map(|(_, count)| ("skipped", count.into()));
        let extra = next.into_iter().chain(is_stale.then(|| ("stale", true.into()))).chain(skipped);
        Ok(answer::respond(page.answer, extra, self.bigints, room).await?)
    }
}

fn bad_request(message: impl Into<String>) -> Error {
    Error::new(Code::BadRequest, message)
}
