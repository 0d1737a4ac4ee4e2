//! `CREATE OR REPLACE` of a view that exists.
//!
//! A view's plan never changes, so the view is created anew. Every view that depends on it is also created anew from
//! its text.
//!
//! Invariant: a view that is created anew reads only the tables and views that it read before. The rights of its owner
//! were checked for those, and whoever replaces a view beneath it may have many more.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Doubt, Edit, Item, NameEdit, SuspensionCause, View};
use deltaflow_ir::Relation;
use deltaflow_model::{Code, EnumType, Error, Result, ViewId};
use deltaflow_scalar::{Expr, Function};

use super::archive::check_replacement;
use super::invalid;
use super::view::{bind_query, bind_text};
use crate::parse::{ViewSyntax, with_view_syntax};

/// The edits that put `view` in the place of the one with its name.
pub(super) fn replace(catalog: &Catalog, view: View) -> Result<Vec<Edit>> {
    let (affected, dependents) = affected_views(catalog, |other| other.dependencies.contains(&view.name));
    if view.dependencies.contains(&view.name) || !view.dependencies.is_disjoint(&affected) {
        return Err(invalid(format!("view \"{}\" would depend on itself", view.name)));
    }
    check_replacement(catalog, &view)?;
    let refusal = format!("cannot replace \"{}\" because other objects depend on it", view.name);
    with_dependents(catalog, Edit::Replace(Arc::new(view)), dependents, &refusal)
}

/// The edits that give an enum type a new `definition`, and that replace each view whose query has the old labels in it.
pub(super) fn redefine_enum(catalog: &Catalog, definition: &'static EnumType) -> Result<Vec<Edit>> {
    let (_, dependents) = affected_views(catalog, |view| !view.is_shadow() && lists_labels(view, definition));
    let refusal = format!("cannot alter type \"{}\" because other objects depend on it", definition.name());
    with_dependents(catalog, Edit::Names(NameEdit::DefineType(definition)), dependents, &refusal)
}

/// The views for which `is_stale` holds and those that depend on them, as a set of names and in the catalog's order.
fn affected_views(catalog: &Catalog, is_stale: impl Fn(&View) -> bool) -> (BTreeSet<String>, Vec<&Arc<View>>) {
    let mut affected = BTreeSet::new();
    let mut dependents = Vec::new();
    // Each view comes after all that it reads, so one pass finds indirect dependents too.
    for other in catalog.items().filter_map(Item::as_view) {
        if !other.dependencies.is_disjoint(&affected) || is_stale(other) {
            affected.insert(other.name.clone());
            dependents.push(other);
        }
    }
    (affected, dependents)
}

/// The edits that make `change`, and then create the `dependents` anew. `refusal` is the error if one of them would fail.
/// Those that are in doubt, or that an administrator has suspended, stay suspended.
fn with_dependents(
    catalog: &Catalog,
    change: Edit,
    mut dependents: Vec<&Arc<View>>,
    refusal: &str,
) -> Result<Vec<Edit>> {
    // The creator of a shadow view knows it by its id, and would never drop one with a new id, so it is dropped here.
    let shadow_views = Vec::from_iter(dependents.extract_if(.., |other| other.is_shadow()));
    let mut edits = Vec::from_iter(shadow_views.iter().rev().map(|other| Edit::Drop(other.name.clone())));
    let mut draft = catalog.clone();
    edits.iter().try_for_each(|edit| draft.edit(edit))?;
    edits.push(change);
    let mut suspensions = Vec::new();
    for dependent in dependents {
        // A role cannot replace such a view, and binding it would name what is hidden from the role.
        if catalog.visible_text(dependent).is_none() {
            return Err(Error::new(Code::DependentObjects, refusal).with_hint("Ask an administrator."));
        }
        draft.edit(&edits[edits.len() - 1])?;
        if let Some(doubt) = dependent.doubt {
            let view = dependent.in_doubt(ViewId(draft.next_id()), doubt);
            suspensions.push(Edit::suspend(view.id, SuspensionCause::InDoubt, doubt.cause()));
            edits.push(Edit::Replace(Arc::new(view)));
            continue;
        }
        let bind = |syntax: &_| bind_again(dependent, syntax, catalog, &draft);
        let view = with_view_syntax(&dependent.sql, dependent.materialized, bind).map_err(|error| {
            Error::new(Code::DependentObjects, refusal)
                .with_detail(format!("View \"{}\" would fail: {error}.", dependent.name))
                .with_hint("Keep the columns that it reads, or drop it first.")
        })?;
        check_replacement(&draft, &view)?;
        suspensions.extend(catalog.carry_suspension(dependent.id, view.id, |it| it == SuspensionCause::Administrator));
        edits.push(Edit::Replace(Arc::new(view)));
    }
    // These come last, since no view can be created on a suspended one. A reader goes first, so as to keep its own reason.
    edits.extend(suspensions.into_iter().rev());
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

/// Binds the stored text of `view` again. Fails if the text no longer gives the view's columns.
pub fn bind_stored_text(catalog: &Catalog, view: &View) -> Result<Relation> {
    let bound = with_view_syntax(&view.sql, view.materialized, |syntax| bind_again(view, syntax, catalog, catalog));
    let layouts = |view: &View| Vec::from_iter(view.relation.types().iter().map(|ty| ty.layout()));
    let differs = || invalid(Doubt::OtherColumns.cause());
    let bound = bound.and_then(|bound| (layouts(&bound) == layouts(view)).then_some(bound).ok_or_else(differs));
    let explain =
        |error: Error| Error { message: format!("cannot bind view \"{}\": {}", view.name, error.message), ..error };
    bound.map(|bound| bound.relation).map_err(explain)
}

/// Binds a dependent view against the catalog `after` the replacement. A view's text lacks its list of column names, so
/// that list is recovered by comparing the view's names with those of its query.
fn bind_again(view: &View, syntax: &ViewSyntax, before: &Catalog, after: &Catalog) -> Result<View> {
    let fields_in = |catalog: &Catalog| {
        let (query, relations) = bind_query(&catalog.known_to(view), syntax)?;
        let reads_no_more = relations.values().all(|name| view.dependencies.contains(name));
        reads_no_more.then_some(query.fields).ok_or_else(|| invalid("it would read what it has not read so far"))
    };
    let own = fields_in(before)?;
    let new = fields_in(after)?;
    let renamed =
        view.fields.iter().zip(&own).rposition(|(given, own)| given.name != own.name).map_or(0, |last| last + 1);
    if !own[..renamed].iter().map(|field| &field.name).eq(new.iter().take(renamed).map(|field| &field.name)) {
        return Err(invalid("the names that it gives to its columns would go to others"));
    }
    bind_text(after, view, syntax, &view.fields[..renamed])
}
