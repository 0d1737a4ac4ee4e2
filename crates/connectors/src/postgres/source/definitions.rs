//! Creates, widens and swaps a source's tables, so that they follow the definitions in PostgreSQL.
//!
//! Invariant: a table is taken over only while it is empty, so a snapshot replaces no rows but those of an earlier one.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{
    Catalog, CatalogChange, Connector, Edit, Flow, Item, PostgresInflow, ReplicatedTable, ReplicationState,
    UpstreamColumn, UpstreamTable, full_name, split_name,
};
use deltaflow_ir::{Operator, Relation};
use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Field, Result, Table, TableId, Type};
use deltaflow_sql::Statement;

use super::PostgresSource;
use super::publication::{PublicationChange, PublishedTable, compare};
use crate::context::required_table;
use crate::offsets::limits_event_time;
use crate::postgres::{identifier, offload};

/// A catalog with edits that have yet to be committed.
struct CatalogDraft {
    catalog: Catalog,
    edits: Vec<Edit>,
}

impl PostgresSource<'_> {
    /// Begins a snapshot: creates the tables that are missing, and an empty staging table for each. Returns the
    /// position just after that change. The snapshot's number is above `highest_slot`, the highest that any of the
    /// source's slots has, which is beyond the catalog's if a backup has been restored here.
    pub(super) async fn create_staging_tables(
        &self,
        published: &[PublishedTable],
        highest_slot: u64,
    ) -> Result<Position> {
        loop {
            let head = self.context.writer.head().await?;
            let inflow = self.inflow(&head)?;
            let mut draft = CatalogDraft::of(&head);

            // Give up all tables for the moment, and drop what an unfinished snapshot has left.
            draft.apply(self.recording(inflow, ReplicationState::default()))?;
            for staging in inflow.state.tables.iter().filter_map(|table| table.staging.clone()) {
                draft.apply(Edit::Drop(staging))?;
            }

            let is_requested = inflow.snapshots_requested != inflow.state.requests_served;
            let mut tables: Vec<ReplicatedTable> = Vec::new();
            for PublishedTable { definition, .. } in published {
                let known = known_table(&inflow.state, published, definition);
                if let Some(known) = known.filter(|_| !is_requested) {
                    check_columns_remain(known, definition)?;
                }
                let table = draft.stage(known, definition)?;
                if table.name == inflow.refused || tables.iter().any(|other| other.name == table.name) {
                    return Err(unfit(definition, &table.name, "this source needs that name for another table"));
                }
                tables.push(table);
            }
            self.check_unfilled_are_empty(&head, &tables).await?;

            let state = ReplicationState {
                slot: inflow.state.slot.clone().or_else(|| Some(super::slot::new_prefix(&self.connector.name))),
                snapshots_begun: inflow.state.snapshots_begun.max(highest_slot).saturating_add(1),
                requests_served: inflow.snapshots_requested,
                is_loaded: false,
                tables,
            };
            draft.apply(self.recording(inflow, state))?;
            if let Some(position) = self.commit_draft(draft).await? {
                return Ok(position);
            }
        }
    }

    /// Ends the snapshot with this `number`: replaces every table by its staging table, at one commit time.
    pub(super) async fn swap_in_staging_tables(&self, number: u64) -> Result<()> {
        loop {
            let head = self.context.writer.head().await?;
            let inflow = self.inflow(&head)?;
            if inflow.state.snapshots_begun != number {
                return Err(Error::new(Code::Unavailable, "another instance has begun a later snapshot"));
            }
            // A client's rows may have been on their way to a table while the source took it over.
            self.check_unfilled_are_empty(&head, &inflow.state.tables).await?;

            let mut state = ReplicationState { is_loaded: true, ..inflow.state.clone() };
            let mut swaps = Vec::new();
            for table in &mut state.tables {
                let staging = table.staging.take().expect("only this instance ends its snapshot");
                let new = required_table(&head.catalog, &staging)?;
                if !new.fields.starts_with(&required_table(&head.catalog, &table.name)?.fields) {
                    return Err(Error::new(Code::Unavailable, format!("table \"{}\" has been altered", table.name)));
                }
                table.is_filled = true;
                swaps.push(Edit::SwapIn { name: table.name.clone(), staging });
            }
            let mut draft = CatalogDraft::of(&head);
            draft.apply(self.recording(inflow, state))?;
            swaps.into_iter().try_for_each(|swap| draft.apply(swap))?;

            // The views that read the tables begin again, and are planned for the rows that have been loaded.
            let read = draft.catalog.unplanned_views();
            let read = read.flat_map(|view| deltaflow_plan::tables_to_measure(&draft.catalog, &view.relation));
            let read = Vec::from_iter(BTreeSet::from_iter(read));
            let statistics = self.context.replicas.statistics(read, head.time).await;
            let mut catalog = draft.catalog.clone();
            draft.edits.extend(offload(move || deltaflow_plan::choose_plans(&mut catalog, &statistics)).await?);
            if self.commit_draft(draft).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Adds the columns that the `published` tables have gained, which must all be null in the existing rows.
    pub(super) async fn add_columns(&self, published: &[PublishedTable]) -> Result<()> {
        loop {
            let head = self.context.writer.head().await?;
            let inflow = self.inflow(&head)?;
            if !inflow.state.is_loaded || compare(&inflow.state, published) != PublicationChange::NullColumnsAdded {
                return Err(Error::new(Code::Unavailable, "another instance has changed its tables"));
            }
            let mut draft = CatalogDraft::of(&head);
            let mut state = inflow.state.clone();
            for (known, PublishedTable { definition, .. }) in state.tables.iter_mut().zip(published) {
                let old = required_table(&head.catalog, &known.name)?;
                let (new, targets) = with_new_columns(&old, Some(known), definition);
                if !targets.starts_with(&known.targets) {
                    return Err(Error::new(Code::Unavailable, format!("table \"{}\" has been altered", known.name)));
                }
                if new.fields != old.fields {
                    draft.apply(Edit::Widen(Arc::new(new)))?;
                }
                known.targets = targets;
                known.upstream = definition.clone();
            }
            draft.apply(self.recording(inflow, state))?;
            if self.commit_draft(draft).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Fails if a table that no snapshot has filled yet has rows at `head`.
    async fn check_unfilled_are_empty(&self, head: &Position, tables: &[ReplicatedTable]) -> Result<()> {
        for replicated in tables.iter().filter(|table| !table.is_filled) {
            let Ok(table) = required_table(&head.catalog, &replicated.name) else { continue };
            let any_row = Relation::from(Operator::Table(table)).select([]).distinct();
            let replicas = &self.context.replicas;
            if !replicas.while_live(replicas.query(any_row, head.time, None)).await?.rows.is_empty() {
                let why = "that table has rows, which a snapshot would replace; empty it or drop it";
                return Err(unfit(&replicated.upstream, &replicated.name, why));
            }
        }
        Ok(())
    }

    /// The edit that records `state` in the source's definition.
    fn recording(&self, inflow: &PostgresInflow, state: ReplicationState) -> Edit {
        let flow = Flow::PostgresSource(PostgresInflow { state, ..inflow.clone() });
        Edit::Connect(Arc::new(Connector { flow, ..self.connector.clone() }))
    }

    /// Commits the draft's edits. Returns `None` if the catalog has changed since the draft was begun.
    async fn commit_draft(&self, CatalogDraft { catalog, edits }: CatalogDraft) -> Result<Option<Position>> {
        self.context.writer.change_catalog(CatalogChange { version: catalog.version(), edits }).await
    }
}

impl CatalogDraft {
    fn of(position: &Position) -> Self {
        Self { catalog: Catalog::clone(&position.catalog), edits: Vec::new() }
    }

    fn apply(&mut self, edit: Edit) -> Result<()> {
        self.catalog.edit(&edit)?;
        self.edits.push(edit);
        Ok(())
    }

    /// Creates a staging table for `upstream`, and the table itself if there is none. `known` is what the source has on
    /// record for it.
    fn stage(&mut self, known: Option<&ReplicatedTable>, upstream: &UpstreamTable) -> Result<ReplicatedTable> {
        let name = known.map_or_else(|| full_name(&upstream.schema, &upstream.name), |known| known.name.clone());
        if self.catalog.get(&name).is_none() {
            self.create_table(&name, upstream)?;
        }
        let Some(Item::Table(table)) = self.catalog.get(&name) else {
            return Err(unfit(upstream, &name, "a view has that name"));
        };
        if let Some(other) = self.catalog.connectors().find(|other| other.dependencies().contains(&&*name)) {
            return Err(unfit(upstream, &name, &format!("{} \"{}\" uses that table", other.kind(), other.name)));
        }
        let (mut table, targets) = with_new_columns(table, known, upstream);
        check_fit(&table, upstream, &targets)?;
        // The staging table is a new one, so no cutoff of a lateness that has been reset applies to it.
        for limits in &mut table.former_limits {
            limits.lateness = None;
            limits.earliness = None;
        }

        let id = TableId(self.catalog.next_id());
        let staging = format!("{name}{}{})", ReplicatedTable::STAGING_INFIX, id.0);
        self.apply(Edit::Create(Item::Table(Arc::new(Table { id, name: staging.clone(), ..table }))))?;
        let is_filled = known.is_some_and(|known| known.is_filled);
        Ok(ReplicatedTable { name, staging: Some(staging), is_filled, upstream: upstream.clone(), targets })
    }

    /// Creates a table with the columns and the key of `upstream`, and its schema. Only the key is `NOT NULL`, since
    /// the stream does not say when PostgreSQL drops such a constraint.
    fn create_table(&mut self, name: &str, upstream: &UpstreamTable) -> Result<()> {
        let define = |column: &UpstreamColumn| format!("{} {}", identifier(&column.name), local_type(column));
        let mut parts = Vec::from_iter(upstream.columns.iter().map(define));
        let key = Vec::from_iter(upstream.columns.iter().filter(|it| it.is_key).map(|it| identifier(&it.name)));
        if !key.is_empty() {
            parts.push(format!("PRIMARY KEY ({})", key.join(", ")));
        }
        let max_row_mib = Table::HIGHEST_MAX_ROW_BYTES >> 20;
        let [schema, table] = <[&str; 2]>::from(split_name(name)).map(identifier);
        let statements = [
            format!("CREATE SCHEMA IF NOT EXISTS {schema}"),
            format!("CREATE TABLE {schema}.{table} ({}) WITH (max_row_size = '{max_row_mib} MB')", parts.join(", ")),
        ];
        for statement in statements {
            let edits =
                bind_definition(&self.catalog, &statement).map_err(|error| unfit(upstream, name, &error.message))?;
            edits.into_iter().try_for_each(|edit| self.apply(edit))?;
        }
        Ok(())
    }
}

/// Whether the stream alone can keep the tables of `state` right. It cannot if a table has gained a column that was
/// left out, which its rows lack, or if a table would refuse a row as late.
pub(super) fn tables_can_follow(catalog: &Catalog, state: &ReplicationState) -> Result<bool> {
    for known in &state.tables {
        let table = required_table(catalog, &known.name)?;
        if limits_event_time(&table) || with_new_columns(&table, Some(known), &known.upstream).1 != known.targets {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Finds the record of a published table by its name. A table that has been renamed is found by its id, unless another
/// has taken its old name.
fn known_table<'a>(
    state: &'a ReplicationState,
    published: &[PublishedTable],
    upstream: &UpstreamTable,
) -> Option<&'a ReplicatedTable> {
    let has_name_of =
        |known: &ReplicatedTable, table: &UpstreamTable| known.name == full_name(&table.schema, &table.name);
    let is_taken = |known: &ReplicatedTable| published.iter().any(|it| has_name_of(known, &it.definition));
    let by_name = state.tables.iter().find(|known| has_name_of(known, upstream));
    by_name.or_else(|| state.tables.iter().find(|known| known.upstream.oid == upstream.oid && !is_taken(known)))
}

/// The type that a new column gets here. A type that tables cannot have is kept as its text.
fn local_type(column: &UpstreamColumn) -> Type {
    let bound = |name: &String| {
        let key = if column.is_key { "PRIMARY KEY" } else { "" };
        let edits = bind_definition(&Catalog::default(), &format!("CREATE TABLE t (c {name} {key})")).ok()?;
        if let [Edit::Create(item)] = &edits[..] { Some(item.fields()[0].ty) } else { None }
    };
    column.type_name.as_ref().and_then(bound).unwrap_or(Type::Text)
}

fn bind_definition(catalog: &Catalog, script: &str) -> Result<Vec<Edit>> {
    match deltaflow_sql::parse(script)?[0].bind(catalog, &[], Default::default())? {
        Statement::Define { edits, .. } => Ok(edits),
        _ => unreachable!("CREATE is a definition"),
    }
}

/// Returns `table` with a column for each that `upstream` has gained since it was `known`, and the position in that
/// table of each upstream column. A column that the user left out of the table at the start stays out.
fn with_new_columns(
    table: &Table,
    known: Option<&ReplicatedTable>,
    upstream: &UpstreamTable,
) -> (Table, Vec<Option<usize>>) {
    let is_left_out = |name: &str| {
        known.is_none_or(|known| {
            known.upstream.columns.iter().zip(&known.targets).any(|(old, target)| old.name == name && target.is_none())
        })
    };
    let mut table = table.clone();
    let mut targets = Vec::new();
    for column in &upstream.columns {
        let mut target = table.fields.iter().position(|field| field.name == column.name);
        if target.is_none() && !is_left_out(&column.name) {
            // Rows are placed by the columns that a table without a key was created with, and must not move.
            if table.key.is_empty() {
                table.partition_by = table.placement();
            }
            target = Some(table.fields.len());
            table.fields.push(Field { name: column.name.clone(), ty: local_type(column), nullable: true });
        }
        targets.push(target);
    }
    (table, targets)
}

/// Fails unless `table` can take every change that PostgreSQL can make to `upstream`.
fn check_fit(table: &Table, upstream: &UpstreamTable, targets: &[Option<usize>]) -> Result<()> {
    let key = upstream.columns.iter().zip(targets).filter(|(column, _)| column.is_key);
    let why = if table.append_only || table.lateness.is_some() || table.earliness.is_some() {
        "a replicated table cannot be append_only, or limit lateness or earliness".into()
    } else if BTreeSet::from_iter(key.clone().map(|(_, target)| *target))
        != table.key.iter().copied().map(Some).collect()
    {
        match itertools::join(key.map(|(column, _)| &column.name), ", ") {
            names if names.is_empty() => "that table has a primary key, and the published table has none".into(),
            names => format!("that table's primary key must be ({names})"),
        }
    } else if targets.iter().all(Option::is_none) {
        "the two have no column in common".into()
    } else {
        return Ok(());
    };
    Err(unfit(upstream, &table.name, &why))
}

/// Fails if a column that is being replicated has been dropped, renamed or given another type. Views would otherwise
/// find nulls or rounded values in it without anyone having been told.
fn check_columns_remain(known: &ReplicatedTable, upstream: &UpstreamTable) -> Result<()> {
    let remains = |old: &UpstreamColumn| {
        upstream.columns.iter().any(|new| new.name == old.name && new.type_name == old.type_name)
    };
    let mut replicated = known.upstream.columns.iter().zip(&known.targets).filter(|(_, target)| target.is_some());
    let Some((column, _)) = replicated.find(|(old, _)| !remains(old)) else { return Ok(()) };
    let why = format!(
        "column \"{}\" was dropped, renamed or given another type. To carry on with the table as it is here, with null \
         in any column that is gone, run ALTER SOURCE ... RESNAPSHOT",
        column.name
    );
    Err(unfit(upstream, &known.name, &why))
}

fn unfit(upstream: &UpstreamTable, name: &str, why: &str) -> Error {
    let message = format!("cannot replicate {}.{} into \"{name}\": {why}", upstream.schema, upstream.name);
    Error::new(Code::InvalidDefinition, message)
}
