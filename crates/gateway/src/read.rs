//! Reads views and runs ad-hoc queries.
//!
//! Invariant: every read is given a `head` that was fetched from the log after its request arrived. The read resolves
//! names in that catalog and answers at that time or later, so no gateway's answer is older than one that another
//! gateway has already given.

use deltaflow_catalog::{Catalog, Item, View};
use deltaflow_cluster::Content;
use deltaflow_ir::Relation;
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Field, Layout, Result, SortKey, Type, Value};
use deltaflow_scalar::MAX_PRECISION;

use crate::Gateway;
use crate::access::Rights;
use crate::offload::{QUICK_ROWS, offload_if};

/// Rows in their order, as of one complete time. A row's diff is how many times it is listed.
pub(crate) struct Answer {
    pub time: CommitTime,
    pub fields: Vec<Field>,
    pub rows: Chunk,
}

impl Gateway {
    /// Reads a materialized view in its order, at the time `as_of` or else at `head` or later.
    pub(crate) async fn read_view(&self, head: &Position, view: &View, as_of: Option<CommitTime>) -> Result<Answer> {
        let content = self.replicas.while_live(async {
            let feed = self.replicas.view(view.id, head.time).await?;
            match as_of {
                Some(time) => feed.read_as_of(declared(time, head)?).await,
                None => feed.read(head.time).await,
            }
        });
        let content = unbroken(content.await?).map_err(|error| {
            let detail = format!("A row breaks view \"{}\", so it has no answer at this time.", view.name);
            error.with_detail(detail).with_hint(how_to_mend(&head.catalog, view))
        })?;
        Ok(Answer::sorted(content, view.fields.clone(), view.order.clone()).await)
    }

    /// Runs an ad-hoc query at `head` or later, within the memory limit of the caller's role.
    pub(crate) async fn query(&self, head: &Position, relation: Relation, rights: &Rights) -> Result<Content> {
        let max_bytes = rights.limits().map(|limits| limits.query_bytes);
        unbroken(self.replicas.while_live(self.replicas.query(relation, head.time, max_bytes)).await?)
    }

    /// Whether a read may have failed only because a view was replaced after `head`, and so is worth making again.
    pub(crate) async fn was_overtaken(&self, head: &Position, error: &Error) -> bool {
        let is_replaced = |later: &Catalog| {
            head.catalog.materialized_views().any(|view| {
                later.successor(&view.name, head.catalog.origin(view.id)).is_some_and(|next| next.id != view.id)
            })
        };
        matches!(error.code, Code::UndefinedTable | Code::ViewSuspended)
            && self.writer.head().await.is_ok_and(|later| is_replaced(&later.catalog))
    }
}

impl Answer {
    /// Sorts the rows by `order`, and then drops the columns beyond `fields`, which only the sort needed.
    pub(crate) async fn sorted(Content { time, rows, .. }: Content, fields: Vec<Field>, order: Vec<SortKey>) -> Self {
        let rows = offload_if(rows.len() > QUICK_ROWS, move || rows.sort(&order)).await;
        Self { time, rows: rows.project(0..fields.len()), fields }
    }

    /// Makes an answer with one text column, and a row for each line of `text`.
    pub(crate) fn text(time: CommitTime, name: &str, text: &str) -> Self {
        let rows = Chunk::from_rows(&[Layout::Bytes], text.split('\n').map(|line| ([Value::from(line)], 1)));
        Self { time, fields: vec![Field { name: name.into(), ty: Type::Text, nullable: false }], rows }
    }

    /// Yields the index in `rows` of each row to send, once for each copy. It is lazy, since a small chunk may stand
    /// for very many rows.
    pub(crate) fn listing(&self) -> impl Iterator<Item = usize> + use<> {
        let rows = self.rows.clone();
        (0..rows.len()).flat_map(move |row| std::iter::repeat_n(row, rows.diffs()[row] as usize))
    }
}

/// Returns the type that clients are told. A computed numeric may have a known scale, but to clients it is a plain
/// `numeric`, as in PostgreSQL.
pub(crate) fn outward(ty: Type) -> Type {
    if matches!(ty, Type::Numeric(Some((MAX_PRECISION, _)))) { Type::Numeric(None) } else { ty }
}

/// Checks that a client's `time` is not beyond the head of the log. Such a time is a mistake, such as microseconds for
/// milliseconds, and waiting for it would hide that.
pub(crate) fn declared(time: CommitTime, head: &Position) -> Result<CommitTime> {
    if time <= head.time {
        return Ok(time);
    }
    Err(Error::new(Code::BadRequest, format!("time {time} has not come yet: the log is at {}", head.time))
        .with_hint("Give a time that was declared complete, in milliseconds since the Unix epoch."))
}

/// The hint for a view in which a row causes an error.
fn how_to_mend(catalog: &Catalog, view: &View) -> String {
    let is_append_only = |name: &String| catalog.get(name).and_then(Item::as_table).is_some_and(|it| it.append_only);
    let mut hint = String::from("Delete or replace the row, and the view will recover.");
    if catalog.tables_under(&view.relation).iter().any(is_append_only) {
        hint += " If its table is append-only, an administrator can remove it with PURGE FROM table WHERE condition.";
    }
    hint
}

/// Returns the content, or its first error if some row causes one.
fn unbroken(content: Content) -> Result<Content> {
    match content.errors.iter().find(|(copies, _)| *copies > 0) {
        Some((_, error)) => Err(error.clone()),
        None => Ok(content),
    }
}
