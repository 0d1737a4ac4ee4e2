//! A catalog and a planner that follows it, driven by SQL.

use std::sync::Arc;

use deltaflow_catalog::{ADMIN, Catalog, CatalogChange, Edit};
use deltaflow_ir::{Sharding, Statistics};
use deltaflow_model::{CommitTime, Result};
use deltaflow_plan::{ExplainOptions, Migration, Planner, choose_plans, choose_plans_with_threshold, explain};
use deltaflow_sql::{Statement, bind_live_query, parse};

/// The planning half of a database, without any engine.
#[derive(Default)]
pub(crate) struct Database {
    pub(crate) catalog: Catalog,
    pub(crate) planner: Planner,
    pub(crate) sharding: Sharding,
    pub(crate) places_per_query: bool,
    pub(crate) measured: Statistics,
}

impl Database {
    /// A database in which `definitions` have been applied.
    pub(crate) fn with(definitions: &str) -> Self {
        let mut database = Self::default();
        database.define(definitions).unwrap();
        database
    }

    /// Applies all of `script` as one change.
    pub(crate) fn define(&mut self, script: &str) -> Result<Migration> {
        let mut draft = self.catalog.clone();
        let mut all = Vec::new();
        for statement in parse(script)? {
            let Statement::Define { edits, .. } = statement.bind(&draft, &[], CommitTime(0))? else {
                panic!("not a definition: {script}");
            };
            edits.iter().try_for_each(|edit| draft.edit(edit))?;
            all.extend(edits);
        }
        all.extend(if self.places_per_query {
            choose_plans_with_threshold(0, &mut draft, &self.measured)
        } else {
            choose_plans(&mut draft, &self.measured)
        });
        self.catalog.apply(&CatalogChange { version: self.catalog.version(), edits: all })?;
        Ok(self.planner.follow(&self.catalog))
    }

    pub(crate) fn explain(&self, statement: &str) -> Result<String> {
        if let Some(query) = statement.split_once("EXPLAIN SUBSCRIBE ").map(|(_, query)| query) {
            let query = Arc::new(bind_live_query(query, &[], ADMIN, &self.catalog)?);
            let mut draft = self.catalog.clone();
            draft.edit(&Edit::AddLiveQuery(query.clone()))?;
            choose_plans(&mut draft, &self.measured);
            let options = ExplainOptions { sharding: self.sharding, ..ExplainOptions::default() };
            return explain(&draft, &query.view.relation, &options);
        }
        match parse(statement)?[0].bind(&self.catalog, &[], CommitTime(0))? {
            Statement::Explain { relation, verbose, .. } => {
                let options =
                    ExplainOptions { sharding: self.sharding, measured: self.measured.clone(), verbose, usage: None };
                explain(&self.catalog, &relation, &options)
            }
            other => panic!("not an EXPLAIN: {other:?}"),
        }
    }

    /// The number of nodes in the planner's graph.
    pub(crate) fn nodes(&self) -> usize {
        self.planner.graph().iter().count()
    }
}
