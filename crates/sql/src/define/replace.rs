//! `CREATE OR REPLACE` of a view that exists.
//!
//! A view's plan never changes, so the view is created anew. Every view that depends on it is also created anew from
//! its text.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Item, NameEdit, View};
use deltaflow_model::{Code, EnumType, Error, Result};
use deltaflow_scalar::{Expr, Function};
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

/// The edits that give an enum type a new `definition`, and that replace each view whose query has the old labels in it.
pub(super) fn redefine_enum(catalog: &Catalog, definition: &'static EnumType) -> Result<Vec<Edit>> {
    let mut draft = catalog.clone();
    let mut edits = vec![Edit::Names(NameEdit::DefineType(definition))];
    draft.edit(&edits[0])?;
    let views = catalog.items().filter_map(Item::as_view).filter(|view| !view.is_shadow());
    for old in views.filter(|view| lists_labels(view, definition)) {
        // It may have been replaced already, as the dependent of an earlier one.
        let Some(old) = draft.get(&old.name).and_then(Item::as_view).filter(|now| now.id == old.id) else { continue };
        let bind = |syntax, is_final| bind_again(old, syntax, is_final, &draft, &draft);
        for edit in replace(&draft, with_view_syntax(&old.sql, old.materialized, bind)?)? {
            draft.edit(&edit)?;
            edits.push(edit);
        }
    }
    Ok(edits)
}

/// Whether the view's query parses text as this enum, as a cast and `array_agg` do, or may call a function such as
/// `enum_range`. Such a call is bound as a constant, so only the view's text shows it.
fn lists_labels(view: &View, definition: &EnumType) -> bool {
    let is_it = |expr: &Expr| expr.ty().enum_type().is_some_and(|known| known.id() == definition.id());
    let parses = |expr: &Expr| matches!(expr, Expr::Call(Function::Cast, from, _) if is_it(expr) && from[0].ty().enum_type().is_none());
    let sql = view.sql.to_lowercase();
    ["enum_range", "enum_first", "enum_last"].iter().any(|function| sql.contains(function))
        || view.relation.parts().into_iter().flat_map(|part| part.operator().exprs()).any(|expr| expr.any(&parses))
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
