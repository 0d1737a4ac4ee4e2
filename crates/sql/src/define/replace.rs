//! `CREATE OR REPLACE` of a view that exists.
//!
//! A view's plan never changes, so the view is created anew. Every view that depends on it is also created anew from
//! its text.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Item, View};
use deltaflow_model::{Code, Error, Result};
use sqlparser::ast::{CreateView, Ident, ViewColumnDef};

use super::archive::check_replacement;
use super::invalid;
use super::view::{bind_query, bind_view};
use crate::parse::with_view_syntax;

/// The edits that put `view` in the place of the one with its name.
pub(super) fn replace(catalog: &Catalog, view: View) -> Result<Vec<Edit>> {
    let mut affected = BTreeSet::from([view.name.clone()]);
    let mut dependents = Vec::new();
    // Each view comes after all that it reads, so one pass finds indirect dependents too.
    for other in catalog.items().filter_map(Item::as_view) {
        if !other.dependencies.is_disjoint(&affected) {
            affected.insert(other.name.clone());
            dependents.push(other);
        }
    }
    if !view.dependencies.is_disjoint(&affected) {
        return Err(invalid(format!("view \"{}\" would depend on itself", view.name)));
    }

    // The creator of a shadow view knows it by its id, and would never drop one with a new id, so it is dropped here.
    let shadow_views = Vec::from_iter(dependents.extract_if(.., |other| other.is_shadow()));
    let mut edits = Vec::from_iter(shadow_views.iter().rev().map(|other| Edit::Drop(other.name.clone())));
    let name = view.name.clone();
    let mut draft = catalog.clone();
    edits.iter().try_for_each(|edit| draft.edit(edit))?;
    check_replacement(&draft, &view)?;
    edits.push(Edit::Replace(Arc::new(view)));
    for dependent in dependents {
        draft.edit(&edits[edits.len() - 1])?;
        let bind = |syntax, is_final| bind_again(dependent, syntax, is_final, catalog, &draft);
        let view = with_view_syntax(&dependent.sql, dependent.materialized, bind).map_err(|error| {
            Error::new(Code::DependentObjects, format!("cannot replace \"{name}\" because other objects depend on it"))
                .with_detail(format!("View \"{}\" would fail: {error}.", dependent.name))
                .with_hint("Keep the columns that it reads, or drop it first.")
        })?;
        check_replacement(&draft, &view)?;
        edits.push(Edit::Replace(Arc::new(view)));
    }
    Ok(edits)
}

/// Binds a dependent view against the catalog `after` the replacement. A view's text lacks its list of column names, so
/// that list is recovered by comparing the view's names with those of its query.
fn bind_again(view: &View, mut syntax: CreateView, is_final: bool, before: &Catalog, after: &Catalog) -> Result<View> {
    let fields_in = |catalog: &Catalog| bind_query(&catalog.known_to(view), &syntax, is_final).map(|it| it.0.fields);
    let own = fields_in(before)?;
    let new = fields_in(after)?;
    let renamed =
        view.fields.iter().zip(&own).rposition(|(given, own)| given.name != own.name).map_or(0, |last| last + 1);
    if !own[..renamed].iter().map(|field| &field.name).eq(new.iter().take(renamed).map(|field| &field.name)) {
        return Err(invalid("the names that it gives to its columns would go to others"));
    }
    let column = |name: &str| ViewColumnDef { name: Ident::with_quote('"', name), data_type: None, options: None };
    syntax.columns = view.fields[..renamed].iter().map(|field| column(&field.name)).collect();
    bind_view(&after.known_to(view), &view.name, &syntax, is_final).map(|view| after.on_whole_tables(view))
}
