//! Creates, widens and swaps a source's tables, so that they follow the definitions in PostgreSQL.
//!
//! Invariant: a table is taken over only while it is empty, so a snapshot replaces no rows but those of an earlier one.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{
    Catalog, Connector, Edit, Flow, Item, PostgresInflow, ReplicatedTable, ReplicationState, UpstreamColumn,
    UpstreamTable, full_name,
};
use deltaflow_codec::decode::folded_name;
use deltaflow_ir::{Operator, Relation};
use deltaflow_log::Position;
use deltaflow_model::{Code, Error, Field, Result, Table, TableId, Type};

use super::PostgresSource;
use super::draft::CatalogDraft;
use super::inheritance::{define_unions, local_names};
use super::missing::MissingRows;
use super::publication::{PublicationChange, PublishedTable, compare};
use super::text_columns::check_text_is_confirmed;
use super::types::{local_type, qualified, sql_name};
use crate::context::required_table;
use crate::offsets::limits_event_time;
use crate::postgres::identifier;

impl PostgresSource<'_> {
    /// Begins a snapshot: creates the tables that are missing, and an empty staging table for each. Returns the
    /// position just after that change. The snapshot's number is above `highest_slot`, the highest that any of the
    /// source's slots has, which is beyond the catalog's if a backup has been restored here.
    pub(super) async fn create_staging_tables(
        &self,
        published: &[PublishedTable],
        highest_slot: u64,
    ) -> Result<Position> {
        published.iter().for_each(PublishedTable::warn_of_languages);
        loop {
            let head = self.context.writer.head().await?;
            let inflow = self.inflow(&head)?;
            let mut draft = CatalogDraft::of(&head.catalog);

            // Give up all tables for the moment, and drop what an unfinished snapshot has left.
            draft.apply(self.recording(inflow, ReplicationState::default()))?;
            for staging in inflow.state.tables.iter().filter_map(|table| table.staging.clone()) {
                draft.apply(Edit::Drop(staging))?;
            }

            let is_requested = inflow.snapshots_requested != inflow.state.requests_served;
            if !is_requested {
                inflow.state.tables.iter().try_for_each(|known| check_is_still_published(known, published))?;
            }
            check_text_is_confirmed(&head.catalog, inflow, published)?;
            let mut tables: Vec<ReplicatedTable> = Vec::new();
            for described @ PublishedTable { definition, .. } in published {
                let known = known_table(&inflow.state, published, definition);
                if let Some(known) = known.filter(|_| !is_requested) {
                    check_columns_remain(known, definition)?;
                }
                let table = draft.stage(known, described)?;
                if let Some(known) = known.filter(|_| !is_requested) {
                    check_no_column_is_usurped(known, definition, &table.targets)?;
                }
                if table.name == inflow.refused || tables.iter().any(|other| other.name == table.name) {
                    return Err(unfit(definition, &table.name, "this source needs that name for another table"));
                }
                if !inflow.sets_rows_aside {
                    let staging = TableId(draft.catalog.next_id() - 1);
                    draft.apply(Edit::Guard(staging))?;
                }
                tables.push(table);
            }
            for left in inflow.state.tables.iter().filter(|old| tables.iter().all(|new| new.name != old.name)) {
                if !inflow.sets_rows_aside
                    && MissingRows::at(&head, self.connector.id).any_in(&head.catalog, &left.name)
                {
                    let message = format!(
                        "table \"{}\" has left the publication while it lacks refused rows; publish it again, or set \
                         on_refused = 'set_aside' to keep it without them",
                        left.name
                    );
                    return Err(Error::new(Code::BadRow, message));
                }
                draft.apply(Edit::LiftGuard(left.name.clone()))?;
            }
            self.check_unfilled_are_empty(&head, &tables).await?;

            let state = ReplicationState {
                slot: inflow.state.slot.clone().or_else(|| Some(super::slot::new_prefix(&self.connector.name))),
                snapshots_begun: inflow.state.snapshots_begun.max(highest_slot).saturating_add(1),
                requests_served: inflow.snapshots_requested,
                is_loaded: false,
                tables,
                is_text_confirmed: true,
            };
            draft.apply(self.recording(inflow, state.clone()))?;
            // Try the end of the snapshot now, so that no rows are copied in vain.
            self.swapping(&draft.catalog, inflow, state)?;
            if let Some(position) = draft.commit(self.context).await? {
                let named = position.catalog.connector(&self.connector.name).filter(|_| inflow.state.slot.is_none());
                self.context.slot_owners.lock().expect("nothing panics under this lock").extend(named.cloned());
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

            let draft = self.swapping(&head.catalog, inflow, inflow.state.clone())?;
            if draft.commit(self.context).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// The change to `catalog` that swaps in the staging tables of `state`.
    fn swapping(
        &self,
        catalog: &Catalog,
        inflow: &PostgresInflow,
        mut state: ReplicationState,
    ) -> Result<CatalogDraft> {
        state.is_loaded = true;
        let mut swaps = Vec::new();
        for table in &mut state.tables {
            let staging = table.staging.take().expect("only this instance ends its snapshot");
            if !required_table(catalog, &staging)?.fields.starts_with(&required_table(catalog, &table.name)?.fields) {
                return Err(Error::new(Code::Unavailable, format!("table \"{}\" has been altered", table.name)));
            }
            table.is_filled = true;
            swaps.push((table.name.clone(), staging));
        }
        let mut draft = CatalogDraft::of(catalog);
        draft.apply(self.recording(inflow, state.clone()))?;
        for (name, staging) in swaps {
            draft.apply_widening(&name, Edit::SwapIn { name: name.clone(), staging })?;
        }
        define_unions(&mut draft, &state.tables)?;
        Ok(draft)
    }

    /// Adds the columns that the `published` tables have gained, which must all be null in the existing rows.
    pub(super) async fn add_columns(&self, published: &[PublishedTable]) -> Result<()> {
        loop {
            let head = self.context.writer.head().await?;
            let inflow = self.inflow(&head)?;
            if !inflow.state.is_loaded || compare(&inflow.state, published) != PublicationChange::NullColumnsAdded {
                return Err(Error::new(Code::Unavailable, "another instance has changed its tables"));
            }
            let mut draft = CatalogDraft::of(&head.catalog);
            let mut state = inflow.state.clone();
            for (known, described @ PublishedTable { definition, .. }) in state.tables.iter_mut().zip(published) {
                let old = required_table(&head.catalog, &known.name)?;
                let (mut new, targets) = with_new_columns(&head.catalog, &old, Some(known), definition)?;
                described.collate_new_columns(&mut new, old.fields.len());
                check_no_column_is_usurped(known, definition, &targets)?;
                if !targets.starts_with(&known.targets) {
                    return Err(Error::new(Code::Unavailable, format!("table \"{}\" has been altered", known.name)));
                }
                if new.fields != old.fields {
                    draft.apply_widening(&known.name, Edit::Widen(Arc::new(new)))?;
                }
                known.targets = targets;
                known.upstream = definition.clone();
            }
            draft.apply(self.recording(inflow, state))?;
            if draft.commit(self.context).await?.is_some() {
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
}

impl CatalogDraft {
    /// Creates a staging table for `published`, and the table itself if there is none. `known` is what the source has on
    /// record for it.
    fn stage(&mut self, known: Option<&ReplicatedTable>, published: &PublishedTable) -> Result<ReplicatedTable> {
        let upstream = &published.definition;
        let (name, union) = local_names(self, known, upstream)?;
        self.provide_enums(&name, known, upstream).map_err(|error| unfit(upstream, &name, &error.message))?;
        if self.catalog.get(&name).is_none() {
            self.create_table(&name, published)?;
        }
        let Some(Item::Table(table)) = self.catalog.get(&name) else {
            return Err(unfit(upstream, &name, "a view has that name"));
        };
        if let Some(other) = self.catalog.connectors().find(|other| other.dependencies().contains(&&*name)) {
            return Err(unfit(upstream, &name, &format!("{} \"{}\" uses that table", other.kind(), other.name)));
        }
        if table.versioning.is_some() {
            return Err(unfit(upstream, &name, "it has a version_column, which would pass over some changes"));
        }
        let old_width = table.fields.len();
        let (mut table, targets) = with_new_columns(&self.catalog, table, known, upstream)?;
        published.collate_new_columns(&mut table, old_width);
        check_fit(&table, upstream, &targets)?;
        if let Some(&at) = table.defaults.keys().find(|&&at| known.is_none() && !targets.contains(&Some(at))) {
            let why =
                format!("column \"{}\" is not published, and would be null; drop its default", table.fields[at].name);
            return Err(unfit(upstream, &name, &why));
        }
        // The staging table is a new one, so no cutoff of a lateness that has been reset applies to it.
        for limits in &mut table.former_limits {
            limits.lateness = None;
            limits.earliness = None;
        }

        let id = TableId(self.catalog.next_id());
        let staging = format!("{name}{}{})", ReplicatedTable::STAGING_INFIX, id.0);
        self.apply(Edit::Create(Item::Table(Arc::new(Table { id, name: staging.clone(), ..table }))))?;
        let is_filled = known.is_some_and(|known| known.is_filled);
        Ok(ReplicatedTable { name, staging: Some(staging), is_filled, upstream: upstream.clone(), targets, union })
    }

    /// Creates the enums of the columns that the table called `name` is about to gain, and brings the labels of all its
    /// enums up to date.
    fn provide_enums(&mut self, name: &str, known: Option<&ReplicatedTable>, upstream: &UpstreamTable) -> Result<()> {
        for column in &upstream.columns {
            let Some(labelled) = &column.enum_type else { continue };
            let table = self.catalog.get(name);
            let ty = match table.and_then(|table| Some(&table.fields()[target_of(column, upstream, table.fields())?])) {
                Some(field) => Some(field.ty),
                None if table.is_some() && is_left_out(known, column) => None,
                None => self.provide_enum(labelled).map(|()| local_type(&self.catalog, column))?,
            };
            if let Some(local) = ty.and_then(Type::enum_type) {
                self.follow_labels(local, labelled)?;
            }
        }
        Ok(())
    }

    /// Creates a table with the columns and the key of `published`, and its schema. Only the key is `NOT NULL`, since
    /// the stream does not say when PostgreSQL drops such a constraint.
    fn create_table(&mut self, name: &str, published: &PublishedTable) -> Result<()> {
        let upstream = &published.definition;
        let define = |column: &UpstreamColumn| {
            let cure = "create the table here first, with that column as text or without it";
            Ok(format!(
                "{} {}{}",
                identifier(&column.name),
                sql_name(new_type(&self.catalog, upstream, name, column, cure)?),
                published.collation_of(&column.name).map_or(String::new(), |it| format!(" COLLATE \"{}\"", it.name()))
            ))
        };
        let mut parts = upstream.columns.iter().map(define).collect::<Result<Vec<_>>>()?;
        let key = Vec::from_iter(upstream.columns.iter().filter(|it| it.is_key).map(|it| identifier(&it.name)));
        if !key.is_empty() {
            parts.push(format!("PRIMARY KEY ({})", key.join(", ")));
        }
        let max_row_mib = Table::HIGHEST_MAX_ROW_BYTES >> 20;
        let statement =
            format!("CREATE TABLE {} ({}) WITH (max_row_size = '{max_row_mib} MB')", qualified(name), parts.join(", "));
        self.provide_schema_of(name)
            .and_then(|()| self.run(&statement))
            .map_err(|error| unfit(upstream, name, &error.message))
    }
}

/// Whether the stream alone can keep the tables of `inflow` right. It cannot if a table has gained a column that was
/// left out, which its rows lack, if a table would refuse a row as late, or if it is not guarded as the options say.
pub(super) fn tables_can_follow(catalog: &Catalog, inflow: &PostgresInflow) -> Result<bool> {
    for known in &inflow.state.tables {
        let table = required_table(catalog, &known.name)?;
        if limits_event_time(&table)
            || catalog.guard(table.id).is_none() != inflow.sets_rows_aside
            || with_new_columns(catalog, &table, Some(known), &known.upstream)?.1 != known.targets
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Finds the record of a published table by its name. A table that has been renamed is found by its id, unless another
/// has taken its old name.
pub(super) fn known_table<'a>(
    state: &'a ReplicationState,
    published: &[PublishedTable],
    upstream: &UpstreamTable,
) -> Option<&'a ReplicatedTable> {
    let has_name_of = |known: &ReplicatedTable, table: &UpstreamTable| {
        *known.union.as_ref().unwrap_or(&known.name) == full_name(&table.schema, &table.name)
    };
    let is_taken = |known: &ReplicatedTable| published.iter().any(|it| has_name_of(known, &it.definition));
    let by_name = state.tables.iter().find(|known| has_name_of(known, upstream));
    by_name.or_else(|| state.tables.iter().find(|known| known.upstream.oid == upstream.oid && !is_taken(known)))
}

/// The type for a new `column` of the table called `name`. Fails, with this `cure`, if there is none.
fn new_type(
    catalog: &Catalog,
    upstream: &UpstreamTable,
    name: &str,
    column: &UpstreamColumn,
    cure: &str,
) -> Result<Type> {
    local_type(catalog, column).ok_or_else(|| {
        let ty = column.type_name.as_ref().map_or("a type or a collation".into(), |ty| format!("the type {ty}"));
        let fault = match column.names_objects {
            true => "its text would keep the names that objects had when the row was written",
            false => "its text would be compared and sorted in another way",
        };
        let why = format!(
            "column \"{}\" has {ty}, which tables here lack, and {fault}. Leave it out of the publication, or {cure}",
            column.name
        );
        unfit(upstream, name, &why)
    })
}

/// Whether `column` stays out of a table that exists and lacks it. It does if the user left it out at the start.
fn is_left_out(known: Option<&ReplicatedTable>, column: &UpstreamColumn) -> bool {
    known.is_none_or(|known| {
        known
            .upstream
            .columns
            .iter()
            .zip(&known.targets)
            .any(|(old, target)| old.name == column.name && target.is_none())
    })
}

/// The position among `fields` of the one that a `column` of `upstream` fills. An exact name wins. Columns whose names
/// differ only by case or underscores are paired in their order.
fn target_of(column: &UpstreamColumn, upstream: &UpstreamTable, fields: &[Field]) -> Option<usize> {
    let exact = |column: &UpstreamColumn| fields.iter().position(|field| field.name == column.name);
    exact(column).or_else(|| {
        let name = folded_name(&column.name);
        let mut rivals = upstream.columns.iter().filter(|it| folded_name(&it.name) == name && exact(it).is_none());
        let is_free =
            |field: &Field| folded_name(&field.name) == name && upstream.columns.iter().all(|it| it.name != field.name);
        (0..fields.len()).filter(|&at| is_free(&fields[at])).nth(rivals.position(|it| it.name == column.name)?)
    })
}

/// Returns `table` with a column for each that `upstream` has gained since it was `known`, and the position in that
/// table of each upstream column.
fn with_new_columns(
    catalog: &Catalog,
    table: &Table,
    known: Option<&ReplicatedTable>,
    upstream: &UpstreamTable,
) -> Result<(Table, Vec<Option<usize>>)> {
    let mut table = table.clone();
    let mut targets = Vec::new();
    for column in &upstream.columns {
        let mut target = target_of(column, upstream, &table.fields);
        if target.is_none() && !is_left_out(known, column) {
            // Rows are placed by the columns that a table without a key was created with, and must not move.
            if table.key.is_empty() {
                table.partition_by = table.placement();
            }
            target = Some(table.fields.len());
            let ty = new_type(catalog, upstream, &table.name, column, "add it to the table here as text")?;
            table.fields.push(Field { name: column.name.clone(), ty, nullable: true });
        }
        targets.push(target);
    }
    // A delete gives the names that objects have by then, and so would not find its row.
    let identifies = |target: &usize| table.key.is_empty() || table.key.contains(target);
    let mut columns = upstream.columns.iter().zip(&targets);
    if let Some((column, _)) =
        columns.find(|(column, target)| column.names_objects && target.as_ref().is_some_and(identifies))
    {
        let why = format!(
            "column \"{}\" holds the names of objects, which may change, so the table needs a primary key without it",
            column.name
        );
        return Err(unfit(upstream, &table.name, &why));
    }
    Ok((table, targets))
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

/// Fails unless the table that fills `known` is published under the same name and with the same row filter. Views would
/// otherwise go on with old rows, with some of the rows, or with those of a table that has been put aside.
fn check_is_still_published(known: &ReplicatedTable, published: &[PublishedTable]) -> Result<()> {
    let old = &known.upstream;
    let find = |test: &dyn Fn(&UpstreamTable) -> bool| published.iter().map(|it| &it.definition).find(|it| test(it));
    let namesake = find(&|new| (&new.schema, &new.name) == (&old.schema, &old.name));
    let why = match (namesake, find(&|new| new.oid == old.oid)) {
        (Some(new), _) if new.oid != old.oid => "another table has taken its name. To load that one".into(),
        (Some(new), _) if new.filter != old.filter => {
            "its row filter has changed. To load the rows that are published now".into()
        }
        (Some(_), _) => return Ok(()),
        (None, Some(new)) => format!(
            "it is now called {}.{}. If another table has taken its place, publish that one first. To carry on",
            new.schema, new.name
        ),
        (None, None) => {
            "it has left the publication. Publish it again, or the table that has taken its place, or else it \
            keeps its last rows here as an ordinary table. To carry on"
                .into()
        }
    };
    Err(unfit(old, &known.name, &format!("{why}, run ALTER SOURCE ... RESNAPSHOT")))
}

/// Fails if a column that is being replicated has been dropped, renamed or given another type. Views would otherwise
/// find nulls in it, or compare it in another way than PostgreSQL, without anyone having been told.
fn check_columns_remain(known: &ReplicatedTable, upstream: &UpstreamTable) -> Result<()> {
    let mut replicated = known.upstream.columns.iter().zip(&known.targets).filter(|(_, target)| target.is_some());
    let Some((column, _)) = replicated.find(|(old, _)| same_column(upstream, old).is_none()) else { return Ok(()) };
    let why = format!(
        "column \"{}\" was dropped, renamed or given another type. To carry on with the table as it is here, run \
         ALTER SOURCE ... RESNAPSHOT: a column that is gone is then null, and a row is refused if a type here would round \
         or cut one of its values. To get the new definition, drop the source and its tables, and create it again",
        column.name
    );
    Err(unfit(upstream, &known.name, &why))
}

/// Fails if by these `targets` a new column would fill one that another has filled so far, because its name fits better.
fn check_no_column_is_usurped(
    known: &ReplicatedTable,
    upstream: &UpstreamTable,
    targets: &[Option<usize>],
) -> Result<()> {
    let old = &known.upstream.columns;
    for (new, target) in
        upstream.columns.iter().zip(targets).filter(|(new, _)| old.iter().all(|it| it.name != new.name))
    {
        if let Some(at) = known.targets.iter().position(|filled| filled.is_some() && filled == target) {
            let why = format!(
                "the new column \"{}\" would take the place of \"{}\" here. To let it, run ALTER SOURCE ... RESNAPSHOT",
                new.name, old[at].name
            );
            return Err(unfit(upstream, &known.name, &why));
        }
    }
    Ok(())
}

/// The column of `upstream` that has the name and the type of `old`.
pub(super) fn same_column<'a>(upstream: &'a UpstreamTable, old: &UpstreamColumn) -> Option<&'a UpstreamColumn> {
    let is_same_type = |new: &UpstreamColumn| {
        new.type_name == old.type_name || (new.type_oid, new.type_modifier) == (old.type_oid, old.type_modifier)
    };
    upstream.columns.iter().find(|new| new.name == old.name && is_same_type(new))
}

pub(super) fn unfit(upstream: &UpstreamTable, name: &str, why: &str) -> Error {
    let message = format!("cannot replicate {}.{} into \"{name}\": {why}", upstream.schema, upstream.name);
    Error::new(Code::InvalidDefinition, message)
}
