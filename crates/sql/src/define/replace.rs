//! `CREATE OR REPLACE` of a view that exists.
//!
//! A view's plan never changes, so the view is created anew. Every view that depends on it is also created anew from
//! its text.
//!
//! Invariant: a view that is created anew reads only the tables and views that it read before. The rights of its owner
//! were checked for those, and whoever replaces a view beneath it may have many more.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Item, View};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Code, Error, Result, Value};
use deltaflow_scalar::Expr;
use sqlparser::ast::{Ident, ViewColumnDef};

use super::archive::check_replacement;
use super::invalid;
use super::view::{bind_query, bind_view};
use crate::bind::Query;
use crate::parse::{ViewSyntax, with_view_syntax};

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
        let bind = |syntax: &_| bind_again(dependent, syntax, catalog, &draft);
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
fn bind_again(view: &View, syntax: &ViewSyntax, before: &Catalog, after: &Catalog) -> Result<View> {
    let bound_in = |catalog: &Catalog| {
        let (query, relations) = bind_query(&catalog.known_to(view), syntax)?;
        relations.values().all(|name| view.dependencies.contains(name)).then_some(query).ok_or_else(misprinted)
    };
    let Query { relation, fields: own, .. } = bound_in(before)?;
    let may_lack_quotes = view.sql.contains("''") || view.sql.contains("\\'");
    if own.len() != view.fields.len() || may_lack_quotes && strings_in(&relation) != strings_in(&view.relation) {
        return Err(misprinted());
    }
    let new = bound_in(after)?.fields;
    let renamed =
        view.fields.iter().zip(&own).rposition(|(given, own)| given.name != own.name).map_or(0, |last| last + 1);
    if !own[..renamed].iter().map(|field| &field.name).eq(new.iter().take(renamed).map(|field| &field.name)) {
        return Err(invalid("the names that it gives to its columns would go to others"));
    }
    let column = |name: &str| ViewColumnDef { name: Ident::with_quote('"', name), data_type: None, options: None };
    let mut syntax = syntax.clone();
    syntax.statement.columns = view.fields[..renamed].iter().map(|field| column(&field.name)).collect();
    bind_view(&after.known_to(view), &view.name, &syntax).map(|view| after.on_whole_tables(view))
}

/// The error for a view of release 0.1.0, which stored a print of the query that could mean something else.
fn misprinted() -> Error {
    invalid("its stored text is not the query that it was created with, so replace it with that query first")
}

/// The constants of `relation` that are stored as bytes.
fn strings_in(relation: &Relation) -> BTreeSet<&Value> {
    let mut constants = BTreeSet::new();
    for part in relation.parts() {
        if let Operator::Constant { rows, .. } = part.operator() {
            constants.extend(rows.iter().flatten());
        }
        for expr in part.operator().exprs() {
            expr.visit(&mut |part| {
                constants.extend(if let Expr::Literal(value, _) = part { Some(value) } else { None })
            });
        }
    }
    constants.retain(|value| matches!(value, Value::Bytes(_)));
    constants
}
