//! Gathers the edits that a source makes to the catalog in one change.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, split_name};
use deltaflow_log::Position;
use deltaflow_model::{Error, Result};
use deltaflow_sql::Statement;

use crate::context::{ConnectorContext, required_table};
use crate::postgres::{identifier, offload};

/// A catalog with edits that have yet to be committed.
pub(super) struct CatalogDraft {
    pub catalog: Catalog,
    edits: Vec<Edit>,
}

impl CatalogDraft {
    pub(super) fn of(catalog: &Catalog) -> Self {
        Self { catalog: catalog.clone(), edits: Vec::new() }
    }

    pub(super) fn apply(&mut self, edit: Edit) -> Result<()> {
        self.catalog.edit(&edit)?;
        self.edits.push(edit);
        Ok(())
    }

    /// Applies an edit that may give the table called `name` more columns, and has its whole rows follow.
    pub(super) fn apply_widening(&mut self, name: &str, edit: Edit) -> Result<()> {
        let before = self.catalog.clone();
        self.apply(edit)?;
        let old = required_table(&before, name)?;
        let edits = deltaflow_sql::follow_new_columns(&before, &self.catalog, &old).map_err(|error| Error {
            message: format!("{}. {}", error.message, error.detail.as_deref().unwrap_or_default()),
            ..error
        })?;
        edits.into_iter().try_for_each(|edit| self.apply(edit))
    }

    /// Applies the edits of one definition in SQL.
    pub(super) fn run(&mut self, statement: &str) -> Result<()> {
        match deltaflow_sql::parse(statement)?[0].bind(&self.catalog, &[], Default::default())? {
            Statement::Define { edits, .. } => edits.into_iter().try_for_each(|edit| self.apply(edit)),
            _ => unreachable!("a source runs only definitions"),
        }
    }

    /// Creates the schema of this full name, if it is missing.
    pub(super) fn provide_schema_of(&mut self, name: &str) -> Result<()> {
        self.run(&format!("CREATE SCHEMA IF NOT EXISTS {}", identifier(split_name(name).0)))
    }

    /// Commits the edits. The views that begin again are planned for the rows that their tables have now. Returns `None`
    /// if the catalog has changed since the draft was begun.
    pub(super) async fn commit(self, context: &ConnectorContext) -> Result<Option<Position>> {
        let Self { mut catalog, mut edits } = self;
        let version = catalog.version();
        if catalog.unplanned_views().next().is_some() {
            let views = catalog.unplanned_views();
            let read = views.flat_map(|view| deltaflow_plan::tables_to_measure(&catalog, &view.relation));
            let read = Vec::from_iter(BTreeSet::from_iter(read));
            let statistics = context.replicas.statistics(read, context.writer.latest().time).await;
            edits.extend(offload(move || deltaflow_plan::choose_plans(&mut catalog, &statistics)).await?);
        }
        context.writer.change_catalog(CatalogChange { version, edits }).await
    }
}
