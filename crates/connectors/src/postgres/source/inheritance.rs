//! Gives a table that others inherit from the rows of those others, as PostgreSQL does.
//!
//! PostgreSQL publishes each table's own rows, and a key of the parent is not unique among its descendants. So the
//! parent's own rows go to the table `NAME_only`, and `NAME` is a plain view of that table and all its descendants.
//!
//! Invariant: the view changes at the commit time at which a snapshot replaces the tables.

use deltaflow_catalog::{Item, ReplicatedTable, UpstreamTable, full_name};
use deltaflow_model::Result;
use itertools::Itertools;

use super::definitions::unfit;
use super::draft::CatalogDraft;
use super::types::qualified;
use crate::postgres::identifier;

/// Ends the name of the table that has a parent's own rows.
const OWN_ROWS_SUFFIX: &str = "_only";

/// Returns the name of the table for the own rows of `upstream`, and that of its view if it has one. `known` is what
/// the source has on record for it.
pub(super) fn local_names(
    draft: &CatalogDraft,
    known: Option<&ReplicatedTable>,
    upstream: &UpstreamTable,
) -> Result<(String, Option<String>)> {
    let name = full_name(&upstream.schema, &upstream.name);
    let own_rows = format!("{name}{OWN_ROWS_SUFFIX}");
    let is_parent = !upstream.descendants.is_empty();
    // An earlier source has left both the view and the table, if this source is one that was dropped and made again.
    let is_free =
        |item: &Item| item.as_view().is_some_and(|it| !it.materialized && it.dependencies.contains(&own_rows));
    match known {
        Some(known) if !is_parent || known.union.is_some() => Ok((known.name.clone(), known.union.clone())),
        None if !is_parent => Ok((name, None)),
        None if draft.catalog.get(&name).is_none_or(is_free) => Ok((own_rows, Some(name))),
        _ => {
            let why = format!(
                "other tables inherit from it, and that table would lack their rows. Drop the source and its tables and \
                 create the source again, which makes \"{name}\" a view of \"{own_rows}\" and those others. To do \
                 without their rows, run ALTER SOURCE ... SET (inherited_rows = 'omit')"
            );
            Err(unfit(upstream, known.map_or(&name, |known| &known.name), &why))
        }
    }
}

/// Creates or replaces the view of each parent among `tables`, unless it is as it should be.
pub(super) fn define_unions(draft: &mut CatalogDraft, tables: &[ReplicatedTable]) -> Result<()> {
    for parent in tables {
        let Some(name) = &parent.union else { continue };
        let replicated = parent.upstream.columns.iter().zip(&parent.targets).filter(|(_, target)| target.is_some());
        // A column here may spell its name in another way.
        let name_in = |table: &ReplicatedTable, name: &str| {
            let target = table.upstream.columns.iter().position(|it| it.name == name).and_then(|at| table.targets[at]);
            let field = target.and_then(|at| draft.catalog.get(&table.name)?.fields().get(at));
            identifier(field.map_or(name, |field| &field.name))
        };
        let descendants = tables.iter().filter(|table| parent.upstream.descendants.contains(&table.upstream.oid));
        let select = |table: &ReplicatedTable| {
            let columns = replicated.clone().map(|(column, _)| name_in(table, &column.name)).join(", ");
            format!("SELECT {columns} FROM {}", qualified(&table.name))
        };
        let query = [parent].into_iter().chain(descendants).map(select).join(" UNION ALL ");
        if draft.catalog.get(name).and_then(Item::as_view).is_none_or(|view| view.sql != query) {
            draft.run(&format!("CREATE OR REPLACE VIEW {} AS {query}", qualified(name))).map_err(|error| {
                unfit(&parent.upstream, name, &format!("no view can unite it with its descendants: {}", error.message))
            })?;
        }
    }
    Ok(())
}
