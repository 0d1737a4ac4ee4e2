//! `SHOW TABLES` and the other listings that are answered from the catalog.

use std::time::Duration;

use deltaflow_catalog::{Catalog, ConnectorKind, Item, Limits, View};
use deltaflow_ir::Operator;
use deltaflow_model::{Collation, Field, Result, SortKey, Type, Value};
use itertools::Itertools;

use crate::bind::Query;
use crate::names;
use crate::parse::Listing;

pub(crate) fn list(catalog: &Catalog, listing: &Listing) -> Result<Query> {
    let items = catalog.items().sorted_by_key(|item| item.name());
    let views = items.clone().filter_map(Item::as_view);
    let roles = catalog.access().roles().iter();
    let text = |text: &str| Value::from(text);
    let definition = |view: &View| catalog.visible_text(view).map_or(Value::Null, text);
    let flag = |flag: bool| Value::from(i64::from(flag));
    let zone = |view: &View| text(view.resolution.locale.zone_name());
    let order = |view: &View| text(view.resolution.locale.date_order_name());
    let collation =
        |view: &View| text(if view.resolution.locale.is_unicode { Collation::CUtf8 } else { Collation::C }.name());
    Ok(match listing {
        Listing::Tables => {
            answer([("name", Type::Text)], items.filter_map(Item::as_table).map(|table| [text(&table.name)]))
        }
        Listing::Views => answer(
            [
                ("name", Type::Text),
                ("materialized", Type::Bool),
                ("definition", Type::Text),
                ("time_zone", Type::Text),
                ("date_order", Type::Text),
                ("collation", Type::Text),
            ],
            views.map(|view| {
                [text(&view.name), flag(view.materialized), definition(view), zone(view), order(view), collation(view)]
            }),
        ),
        Listing::MaterializedViews => answer(
            [
                ("name", Type::Text),
                ("definition", Type::Text),
                ("time_zone", Type::Text),
                ("date_order", Type::Text),
                ("collation", Type::Text),
            ],
            views
                .filter(|view| view.materialized)
                .map(|view| [text(&view.name), definition(view), zone(view), order(view), collation(view)]),
        ),
        Listing::Indexes => answer(
            [("name", Type::Text), ("on", Type::Text), ("method", Type::Text), ("columns", Type::Text)],
            items.flat_map(|item| catalog.indexes_on(catalog.permanent_id(item)).map(move |index| (item, index))).map(
                |(item, index)| {
                    let columns = index.columns.iter().map(|key| spelled_sort_key(item, key)).join(", ");
                    [
                        text(&index.name),
                        text(item.name()),
                        text(if index.is_hash { "hash" } else { "btree" }),
                        text(&columns),
                    ]
                },
            ),
        ),
        Listing::Roles => answer(
            [
                ("name", Type::Text),
                ("login", Type::Bool),
                ("connection_limit", Type::Int8),
                ("memory_limit_mb", Type::Int8),
                ("live_query_limit", Type::Int8),
                ("view_limit", Type::Int8),
                ("requests_per_second", Type::Int8),
                ("rows_per_second", Type::Int8),
                ("statement_timeout_ms", Type::Int8),
                ("idle_session_timeout_ms", Type::Int8),
                ("idle_in_transaction_timeout_ms", Type::Int8),
            ],
            roles.map(|(name, role)| {
                let Limits { login, connections, query_bytes, live_queries, views, .. } = role.limits;
                let optional = |limit: Option<u64>| limit.map_or(Value::Null, |limit| limit.cast_signed().into());
                let timeout = |span: Option<Duration>| optional(span.map(|span| span.as_millis() as u64));
                [
                    text(name),
                    flag(login),
                    i64::from(connections).into(),
                    (query_bytes >> 20).cast_signed().into(),
                    i64::from(live_queries).into(),
                    i64::from(views).into(),
                    optional(role.limits.requests_per_second),
                    optional(role.limits.rows_per_second),
                    timeout(role.limits.statement_timeout),
                    timeout(role.limits.idle_session_timeout),
                    timeout(role.limits.idle_in_transaction_timeout),
                ]
            }),
        ),
        Listing::Grants => answer(
            [("role", Type::Text), ("name", Type::Text), ("privileges", Type::Text)],
            roles.flat_map(|(name, role)| role.grants.iter().map(move |grant| (name, grant))).map(
                |(role, (on, held))| {
                    [text(role), text(on), text(&held.iter().map(|privilege| privilege.name()).join(", "))]
                },
            ),
        ),
        Listing::Tokens => answer(
            [("name", Type::Text), ("role", Type::Text), ("valid_until", Type::TimestampTz)],
            catalog.access().tokens().values().map(|token| {
                let expiry = token.expires_at.map_or(Value::Null, |time| time.as_event_time().0.into());
                [text(&token.name), text(&token.role), expiry]
            }),
        ),
        // An id is text, since it is too large for a `bigint`.
        Listing::Queries => answer(
            [("id", Type::Text), ("asked_at", Type::TimestampTz), ("tables", Type::Text), ("operators", Type::Int8)],
            catalog.ad_hoc_queries().iter().sorted_by_key(|(_, query)| query.asked_at).map(|(id, query)| {
                let tables = query.tables().filter_map(|table| catalog.table(table)).map(|table| &table.name);
                let tables = tables.sorted().dedup().join(", ");
                let operators = query.graph.iter().count() as i64;
                [text(&id.0.to_string()), query.asked_at.as_event_time().0.into(), text(&tables), operators.into()]
            }),
        ),
        Listing::LiveQueries => answer(
            [("id", Type::Text), ("role", Type::Text), ("query", Type::Text), ("stopped", Type::Text)],
            catalog.live_queries().iter().map(|(&id, query)| {
                let reason = catalog.suspension(id).unwrap_or_default();
                [text(&id.0.to_string()), text(&query.role), text(&query.view.sql), text(reason)]
            }),
        ),
        Listing::Columns(name) => {
            let fields = names::look_up(catalog, &names::relation(catalog, name)?)?.visible_fields();
            answer(
                [("name", Type::Text), ("type", Type::Text), ("nullable", Type::Bool)],
                fields.map(|field| [text(&field.name), text(&field.ty.to_string()), flag(field.nullable)]),
            )
        }
    })
}

/// A column of an index on `item`, as `CREATE INDEX` would give it.
fn spelled_sort_key(item: &Item, key: &SortKey) -> String {
    format!("{}{}", item.fields()[key.column].name, spelled_direction(key))
}

/// The words that follow a column's name in an index, with a space before them.
pub(crate) fn spelled_direction(key: &SortKey) -> &'static str {
    match (key.descending, key.nulls_first) {
        (false, false) => "",
        (false, true) => " NULLS FIRST",
        (true, true) => " DESC",
        (true, false) => " DESC NULLS LAST",
    }
}

/// The columns of `SHOW SOURCES` or `SHOW SINKS`. The gateway makes the rows, since a connector's status is not in the
/// catalog.
pub(crate) fn connector_fields(kind: ConnectorKind) -> Vec<Field> {
    let (relations, progress): (_, &[_]) = match kind {
        ConnectorKind::Source => (
            "tables",
            &[
                ("refused_rows", Type::Int8),
                ("lag_records", Type::Int8),
                ("lag_bytes", Type::Int8),
                ("offsets", Type::Jsonb),
            ],
        ),
        ConnectorKind::Sink => ("views", &[("lag_ms", Type::Int8), ("complete", Type::Int8)]),
    };
    let described =
        ["name", "system", relations, "address", "resource", "status"].map(|name| (name, Type::Text, false));
    let last = if kind == ConnectorKind::Source { ("exact", Type::Bool) } else { ("missed", Type::Text) };
    let progress = progress.iter().copied().chain([("gateway", Type::Text), ("error", Type::Text), last]);
    let columns = described.into_iter().chain(progress.map(|(name, ty)| (name, ty, true)));
    columns.map(|(name, ty, nullable)| Field { name: name.into(), ty, nullable }).collect()
}

/// The columns of `SHOW BACKFILLS`. The gateway makes the rows from the workers' statistics.
pub(crate) fn backfill_fields() -> Vec<Field> {
    let progress = ["rows", "percent", "seconds_left"].map(|name| (name, Type::Int8, true));
    let columns = [("name", Type::Text, false)].into_iter().chain(progress);
    columns.map(|(name, ty, nullable)| Field { name: name.into(), ty, nullable }).collect()
}

pub(crate) fn answer<const WIDTH: usize>(
    columns: [(&str, Type); WIDTH],
    rows: impl Iterator<Item = [Value; WIDTH]>,
) -> Query {
    let rows = Vec::from_iter(rows.map(Vec::from));
    let field = |(at, (name, ty)): (usize, (&str, Type))| Field {
        name: name.into(),
        ty,
        nullable: rows.iter().any(|row| row[at] == Value::Null),
    };
    let fields = columns.into_iter().enumerate().map(field).collect();
    let constant = Operator::Constant { types: columns.map(|(_, ty)| ty).into(), rows };
    Query::unordered(constant.into(), fields)
}
