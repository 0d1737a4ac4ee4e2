//! The table in which PostgreSQL holds, for each table that a sink writes, the instance that may write it and the
//! complete time that it is at.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Flow, View, split_name};
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, Result};
use itertools::{Itertools, izip};

use super::table::{Authorship, SinkTable};
use crate::postgres::connection::PostgresConnection;
use crate::postgres::{identifier, literal};
use crate::status::is_stale;

const NAME: &str = "deltaflow_sink_progress";
const COLUMNS: &str = "table_name text PRIMARY KEY, instance bigint NOT NULL, complete bigint, checksum bigint";

/// One instance's claim on some rows of the progress table.
pub(super) struct ProgressTable {
    /// The table's name in SQL.
    relation: String,
    /// A random number that tells this instance from all others.
    instance: i64,
    /// The names of the sink's tables, as SQL literals.
    tables: Vec<String>,
    /// The assignment that notes which transactions were under way when a row of progress was written. It is empty if
    /// the table has no column for that, and belongs to another user.
    note_snapshot: &'static str,
    /// Likewise, the assignment that notes whether a source of a table's view is failing or paused.
    note_stale: &'static str,
    views: Vec<Arc<View>>,
}

/// What all of a sink's tables held when an instance began.
pub(super) struct DeliveredContent {
    pub complete: CommitTime,
    pub checksums: Vec<u64>,
}

impl ProgressTable {
    /// Fences every other instance that writes the tables of these `views`, and creates whatever is missing. Also
    /// returns what the tables hold, if they are all at one time. A sink `is_new` until it has delivered something.
    pub(super) async fn acquire(
        connection: &mut PostgresConnection,
        schema: &str,
        views: &[Arc<View>],
        catalog: &Catalog,
        is_new: bool,
    ) -> Result<(Self, Vec<SinkTable>, Option<DeliveredContent>)> {
        let relation = format!("{}.{NAME}", identifier(schema));
        let tables = Vec::from_iter(views.iter().map(|view| literal(split_name(&view.name).1)));
        let instance = fastrand::i64(..);

        // An instance that is paused in a transaction would hold its locks for ever, so its connection is ended. The
        // planner is kept from scanning, since it takes a table that has not been analyzed yet to be small.
        let preparation = "
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE application_name = current_setting('application_name') AND usename = session_user
              AND datname = current_database() AND pid <> pg_backend_pid();
            SET enable_seqscan = off; SET lock_timeout = '30 s'; BEGIN ISOLATION LEVEL READ COMMITTED";
        connection.query(preparation).await?;
        if connection.query_value(&format!("SELECT to_regclass({})", literal(&relation))).await?.is_none() {
            connection.query(&format!("CREATE TABLE {relation} ({COLUMNS})")).await?;
        }

        let has_snapshots = provide_column(connection, &relation, "snapshot", "pg_snapshot").await?;
        let note_snapshot = if has_snapshots { ", snapshot = pg_current_snapshot()" } else { "" };
        let has_stale = provide_column(connection, &relation, "stale", "boolean").await?;
        let note_stale = if has_stale { ", stale = new.stale" } else { "" };
        let has_views = provide_column(connection, &relation, "view_name", "text").await?;

        let mut sink_tables = Vec::new();
        let mut delivered = Vec::new();
        for (view, name) in views.iter().zip(&tables) {
            let last_transaction = format!(
                "SELECT xmin, to_jsonb(progress) ->> 'snapshot' FROM {relation} AS progress \
                 WHERE table_name = {name} FOR UPDATE"
            );
            let last_transaction =
                connection.query(&last_transaction).await?.rows.into_iter().flatten().collect_tuple();
            let former = format!(
                "SELECT to_jsonb(progress) ->> 'view_name' FROM {relation} AS progress WHERE table_name = {name}"
            );
            if let Some(former) = connection.query_value(&former).await?.filter(|former| *former != view.name) {
                check_is_abandoned(catalog, schema, &former)?;
            }
            let own = if has_views { format!(", view_name = {}", literal(&view.name)) } else { String::new() };
            let claim = format!(
                "INSERT INTO {relation} VALUES ({name}, {instance}) \
                 ON CONFLICT (table_name) DO UPDATE SET instance = {instance}{note_snapshot} RETURNING complete, checksum"
            );
            let recorded = Vec::from_iter(connection.query(&claim).await?.rows.into_iter().flatten().flatten());
            connection
                .query(&format!("UPDATE {relation} SET instance = {instance}{own} WHERE table_name = {name}"))
                .await?;
            // The checksum stays while the time is null, which it is until a table with a new column has been loaded.
            let authorship = match last_transaction {
                _ if recorded.is_empty() => Authorship::Nobody,
                Some((Some(last), snapshot)) if is_new => Authorship::FormerSink { last, snapshot },
                _ => Authorship::ThisSink,
            };
            let recorded: Option<(i64, i64)> = recorded.iter().filter_map(|text| text.parse().ok()).collect_tuple();
            let (mut table, is_created) = SinkTable::provide(connection, schema, view, authorship).await?;
            if is_created {
                connection.query(&format!("UPDATE {relation} SET complete = NULL WHERE table_name = {name}")).await?;
            }
            let recorded = recorded.filter(|_| !is_created);
            table.complete = recorded.map(|(complete, _)| CommitTime(complete as u64));
            sink_tables.push(table);
            delivered.push(recorded);
        }
        connection.query("COMMIT").await?;

        let delivered = delivered.into_iter().collect::<Option<Vec<_>>>().and_then(|delivered| {
            let complete = delivered.iter().map(|(complete, _)| *complete).all_equal_value().ok()?;
            let checksums = delivered.iter().map(|(_, checksum)| *checksum as u64).collect();
            Some(DeliveredContent { complete: CommitTime(complete as u64), checksums })
        });
        Ok((
            Self { relation, instance, tables, note_snapshot, note_stale, views: views.into() },
            sink_tables,
            delivered,
        ))
    }

    /// Begins the transaction that takes the tables to the time `complete`, at which they have these `checksums`. Fails
    /// if another instance has claimed any of them. Otherwise none can until the transaction ends.
    pub(super) async fn begin(
        &self,
        connection: &mut PostgresConnection,
        latest: &Position,
        complete: CommitTime,
        checksums: &[u64],
    ) -> Result<()> {
        let Self { relation, instance, tables, note_snapshot, note_stale, views } = self;
        let values = izip!(tables, checksums, views)
            .map(|(name, &checksum, view)| format!("({name}, {}, {})", checksum as i64, is_stale(latest, &view.name)))
            .join(", ");
        let update = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; \
             UPDATE {relation} SET complete = {complete}, checksum = new.sum{note_snapshot}{note_stale} \
             FROM (VALUES {values}) AS new (name, sum, stale) \
             WHERE table_name = new.name AND instance = {instance}"
        );
        if connection.query(&update).await?.changed != tables.len() as u64 {
            return Err(Error::new(Code::Unavailable, "another instance has taken over its tables"));
        }
        Ok(())
    }
}

/// Fails if a sink still writes the `view` that a table of `schema` holds. Two sinks may name one server in two ways.
fn check_is_abandoned(catalog: &Catalog, schema: &str, view: &str) -> Result<()> {
    let writes = |flow: &Flow| matches!(flow, Flow::PostgresSink(it) if it.schema == schema && it.views.iter().any(|it| it == view));
    let Some(other) = catalog.connectors().find(|it| writes(&it.flow)) else { return Ok(()) };
    let message = format!(
        "sink \"{}\" already writes \"{view}\" to that table; give this sink another schema. If that one writes to another \
         database, set view_name to null in {NAME}",
        other.name
    );
    Err(Error::new(Code::InvalidDefinition, message))
}

/// Adds a column to the progress table if it is missing and the table is this user's, and returns whether it
/// is there.
async fn provide_column(connection: &mut PostgresConnection, relation: &str, name: &str, ty: &str) -> Result<bool> {
    let oid = format!("{}::regclass", literal(relation));
    let column = format!("SELECT 1 FROM pg_attribute WHERE attrelid = {oid} AND attname = '{name}'");
    if connection.query_value(&column).await?.is_some() {
        return Ok(true);
    }
    let owned = format!("SELECT 1 FROM pg_class WHERE oid = {oid} AND pg_has_role(relowner, 'USAGE')");
    let is_owned = connection.query_value(&owned).await?.is_some();
    if is_owned {
        connection.query(&format!("ALTER TABLE {relation} ADD IF NOT EXISTS {name} {ty}")).await?;
    }
    Ok(is_owned)
}
