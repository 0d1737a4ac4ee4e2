//! `CREATE OR REPLACE` of a view that exists.
//!
//! A view's plan never changes, so the view is created anew. Every view that depends on it is also created anew from
//! its text.
//!
//! Invariant: a view that is created anew reads only the tables and views that it read before. The rights of its owner
//! were checked for those, and whoever replaces a view beneath it may have many more.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Doubt, Edit, Flow, Item, KnownColumn, NameEdit, SinkFormat, SuspensionCause, View};
use deltaflow_ir::Relation;
use deltaflow_model::{Code, EnumType, Error, Result, Table, Type, ViewId};
use deltaflow_scalar::{Expr, Function};

use super::archive::check_replacement;
use super::invalid;
use super::rules::{RulePlace, follow_change};
use super::time_limits::is_final_view_of;
use super::view::{bind_query, bind_text};
use crate::bind::later_columns::check_query_compares_no_rows;
use crate::bind::{Binder, QueryParameters};
use crate::parse::{ViewSyntax, with_view_syntax};
use crate::system::read_columns::read_columns;

/// The edits that put `view` in the place of the one with its name.
pub(super) fn replace(catalog: &Catalog, view: View) -> Result<Vec<Edit>> {
    let (affected, dependents) = affected_views(catalog, |other| other.dependencies.contains(&view.name));
    if view.dependencies.contains(&view.name) || !view.dependencies.is_disjoint(&affected) {
        return Err(invalid(format!("view \"{}\" would depend on itself", view.name)));
    }
    check_replacement(catalog, &view)?;
    check_expired_windows_stay(catalog, &view)?;
    let refusal = format!("cannot replace \"{}\" because other objects depend on it", view.name);
    let old_fields = catalog.get(&view.name).map_or(&[][..], Item::fields);
    let gains_column = view.fields.iter().any(|new| old_fields.iter().all(|old| old.name != new.name));
    if gains_column && dependents.iter().any(|it| it.dependencies.contains(&view.name) && has_rows(it)) {
        check_passed_rows(&dependents, &refusal)?;
    }
    with_dependents(catalog, Some(Edit::Replace(Arc::new(view))), dependents, &refusal)
}

/// Fails if `view` lacks the `EMIT FINAL` by which a sink keeps the expired windows of the view that it replaces. The sink would
/// delete them, and it has the only copy.
fn check_expired_windows_stay(catalog: &Catalog, view: &View) -> Result<()> {
    let loses_windows = |old: &Arc<View>| {
        old.name == view.name
            && catalog
                .tables_read_by(old)
                .iter()
                .any(|table| table.retention.is_some() || table.former_limits.iter().any(|it| it.retention.is_some()))
    };
    for sink in catalog.connectors().filter(|sink| !view.is_final() && catalog.final_views_of(sink).any(loses_windows))
    {
        if !matches!(&sink.flow, Flow::KafkaSink(outflow) if outflow.format == SinkFormat::Changes) {
            let message = format!(
                "cannot replace \"{}\" because sink \"{}\" would delete its expired windows",
                view.name, sink.name
            );
            let hint = "Keep EMIT FINAL. Or else drop the sink, and give a new one another table or topic.";
            return Err(Error::new(Code::DependentObjects, message).with_hint(hint));
        }
    }
    Ok(())
}

/// The edits that make `change` to the retention of `table`, and that bind again each view whose windows leave by it.
pub(super) fn with_final_views(catalog: &Catalog, change: Edit, table: &Table) -> Result<Vec<Edit>> {
    let (_, dependents) = affected_views(catalog, |view| !view.is_shadow() && is_final_view_of(view, table));
    let refusal = format!("cannot alter \"{}\" because other objects rely on its limits", table.name);
    with_dependents(catalog, Some(change), dependents, &refusal)
}

/// The edits that give an enum type a new `definition`, and that bind again each view and rule with the old labels in it.
pub(super) fn redefine_enum(catalog: &Catalog, definition: &'static EnumType) -> Result<Vec<Edit>> {
    let change = Edit::Names(NameEdit::DefineType(definition));
    let mut after = catalog.clone();
    after.edit(&change)?;
    let (_, dependents) = affected_views(catalog, |view| !view.is_shadow() && lists_labels(view, definition));
    let refusal = format!("cannot alter type \"{}\" because other objects depend on it", definition.name());
    let mut edits = with_dependents(catalog, Some(change), dependents, &refusal)?;
    let has_type = |table: &&Arc<Table>| {
        let named = RulePlace::all_in(table).flat_map(|(_, rule)| &rule.names).flat_map(|names| names.types.values());
        let of_columns = table.fields.iter().filter_map(|field| field.ty.enum_type());
        of_columns.chain(named.copied()).any(|ty| ty.id() == definition.id())
    };
    for table in catalog.tables().filter(has_type) {
        edits.extend(follow_change(catalog, &after, table)?);
    }
    Ok(edits)
}

/// The edits that rename a column of `item`, and that bind again each view and rule with that name in its values, as
/// `to_jsonb` of a whole row has.
pub(super) fn rename_column(catalog: &Catalog, item: &Item, column: usize, to: &str) -> Result<Vec<Edit>> {
    let change = Edit::Names(NameEdit::RenameColumn { relation: item.name().into(), column, to: to.into() });
    let mut after = catalog.clone();
    after.edit(&change)?;
    let meaning = |catalog: &Catalog, id| meaning_in(catalog, catalog.view(id)?);
    let (_, dependents) = affected_views(catalog, |view| {
        view.dependencies.contains(item.name()) && meaning(catalog, view.id) != meaning(&after, view.id)
    });
    let refusal = format!("cannot rename a column of \"{}\" because other objects depend on it", item.name());
    let mut edits = with_dependents(catalog, Some(change), dependents, &refusal)?;
    if let Some(table) = item.as_table() {
        edits.extend(follow_change(catalog, &after, table)?);
    }
    Ok(edits)
}

/// The edits that bind again each view and constraint with the whole row of the table `old`, if a change that turned the
/// catalog `before` into `after` has given that table more columns.
pub fn follow_new_columns(before: &Catalog, after: &Catalog, old: &Table) -> Result<Vec<Edit>> {
    let new = after.get(&old.name).and_then(Item::as_table).expect("the change keeps the name");
    if new.fields.len() == old.fields.len() {
        return Ok(Vec::new());
    }
    let is_new = |&(table, column): &_| table == new.id && column >= old.fields.len();
    let is_stale = |view: &View| match meaning_in(after, view) {
        Some(relation) => read_columns(&relation).iter().any(is_new),
        None => before.get(&view.name).and_then(Item::as_view).is_some_and(|view| meaning_in(before, view).is_some()),
    };
    let (_, dependents) =
        affected_views(after, |view| !view.is_shadow() && view.dependencies.contains(&old.name) && is_stale(view));
    let refusal = format!("cannot add a column to \"{}\" because other objects depend on it", old.name);
    check_passed_rows(&dependents, &refusal)?;
    let mut edits = with_dependents(after, None, dependents, &refusal)?;
    edits.extend(follow_change(before, after, &Table { id: new.id, ..old.clone() })?);
    Ok(edits)
}

/// Fails if one of the `dependents` of a relation that gains a column may compare its whole row, which another only passes on.
fn check_passed_rows(dependents: &[&Arc<View>], refusal: &str) -> Result<()> {
    let passing = Vec::from_iter(dependents.iter().filter(|view| has_rows(view)));
    for reader in dependents.iter().filter(|view| passing.iter().any(|it| view.dependencies.contains(&it.name))) {
        check_query_compares_no_rows(&reader.relation).map_err(|error| would_fail(reader, refusal, &error))?;
    }
    Ok(())
}

/// Whether one of the view's columns holds rows.
pub(super) fn has_rows(view: &View) -> bool {
    view.fields.iter().any(|field| field.ty == Type::Record)
}

/// What the text of `view` means in `catalog`, unless it cannot be bound there.
fn meaning_in(catalog: &Catalog, view: &View) -> Option<Relation> {
    let bound = with_view_syntax(&view.sql, view.materialized, |text| bind_query(&catalog.known_to(view), text));
    Some(bound.ok()?.query.relation)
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
    change: Option<Edit>,
    mut dependents: Vec<&Arc<View>>,
    refusal: &str,
) -> Result<Vec<Edit>> {
    // The creator of a shadow view knows it by its id, and would never drop one with a new id, so it is dropped here.
    let shadow_views = Vec::from_iter(dependents.extract_if(.., |other| other.is_shadow()));
    let mut edits = Vec::from_iter(shadow_views.iter().rev().map(|other| Edit::Drop(other.name.clone())));
    let mut draft = catalog.clone();
    let mut applied = 0;
    edits.extend(change);
    let mut suspensions = Vec::new();
    for dependent in dependents {
        // A role cannot replace such a view, and binding it would name what is hidden from the role.
        if catalog.visible_text(dependent).is_none() {
            return Err(Error::new(Code::DependentObjects, refusal).with_hint("Ask an administrator."));
        }
        edits[applied..].iter().try_for_each(|edit| draft.edit(edit))?;
        applied = edits.len();
        if let Some(doubt) = dependent.doubt {
            let view = dependent.in_doubt(ViewId(draft.next_id()), doubt);
            suspensions.push(Edit::suspend(view.id, SuspensionCause::InDoubt, doubt.cause()));
            edits.push(Edit::Replace(Arc::new(view)));
            continue;
        }
        // The draft's copy has followed any renaming.
        let bind = |syntax: &_| bind_again(draft.view(dependent.id).unwrap_or(dependent), syntax, &draft);
        let view = with_view_syntax(&dependent.sql, dependent.materialized, bind)
            .map_err(|error| would_fail(dependent, refusal, &error))?;
        check_replacement(&draft, &view)?;
        suspensions.extend(catalog.carry_suspension(dependent.id, view.id, |it| it == SuspensionCause::Administrator));
        edits.push(Edit::Replace(Arc::new(view)));
    }
    // These come last, since no view can be created on a suspended one. A reader goes first, so as to keep its own reason.
    edits.extend(suspensions.into_iter().rev());
    Ok(edits)
}

fn would_fail(dependent: &View, refusal: &str, error: &Error) -> Error {
    Error::new(Code::DependentObjects, refusal)
        .with_detail(format!("View \"{}\" would fail: {error}.", dependent.name))
        .with_hint("Keep the columns that it reads, or drop it first.")
}

/// Whether the view's query parses text as this enum, as a cast and `array_agg` do, or may call a function such as
/// `enum_range`. Such a call is bound as a constant, so only the view's text shows it.
fn lists_labels(view: &View, definition: &EnumType) -> bool {
    let is_it = |expr: &Expr| expr.ty().enum_type().is_some_and(|known| known.id() == definition.id());
    let parses = |expr: &Expr| matches!(expr, Expr::Call(Function::Cast, from, _) if is_it(expr) && from[0].ty().enum_type().is_none());
    let sql = view.sql.to_lowercase();
    let names_it = view.resolution.types.values().any(|named| named.id() == definition.id());
    ["enum_range", "enum_first", "enum_last"].iter().any(|function| sql.contains(function))
        || names_it && ["try_cast", "pg_input_is_valid"].iter().any(|function| sql.contains(function))
        || view.relation.parts().into_iter().flat_map(|part| part.operator().exprs()).any(|expr| expr.any(&parses))
}

/// Binds the stored text of `view` again. Fails if the text no longer gives the view's columns.
pub fn bind_stored_text(catalog: &Catalog, view: &View) -> Result<Relation> {
    let bound = with_view_syntax(&view.sql, view.materialized, |syntax| bind_again(view, syntax, catalog));
    let layouts = |view: &View| Vec::from_iter(view.relation.types().iter().map(|ty| ty.layout()));
    let differs = || invalid(Doubt::OtherColumns.cause());
    let bound = bound.and_then(|bound| (layouts(&bound) == layouts(view)).then_some(bound).ok_or_else(differs));
    let explain =
        |error: Error| Error { message: format!("cannot bind view \"{}\": {}", view.name, error.message), ..error };
    bound.map(|bound| bound.relation).map_err(explain)
}

/// Binds the text of `view` against a `catalog` in which what it reads may have been replaced.
fn bind_again(view: &View, syntax: &ViewSyntax, catalog: &Catalog) -> Result<View> {
    check_lost_columns(view, syntax, catalog)?;
    let bound = bind_text(catalog, view, syntax)?;
    let reads_no_more = bound.dependencies.is_subset(&view.dependencies);
    reads_no_more.then_some(bound).ok_or_else(|| invalid("it would read what it has not read so far"))
}

/// Fails if the answer of `view` depends on a column that a view in `catalog` has just lost, even if only by way of `*`.
fn check_lost_columns(view: &View, syntax: &ViewSyntax, catalog: &Catalog) -> Result<()> {
    let has_lost = |(name, known): (&String, &Vec<KnownColumn>)| {
        let located = catalog.get(name).into_iter().flat_map(|read| view.resolution.known_columns(read));
        located.zip(known).any(|((_, position), known)| position.is_none() && known.present.is_some())
    };
    if !view.resolution.view_columns.iter().any(has_lost) {
        return Ok(());
    }
    let known = catalog.known_to(view);
    let mut binder = Binder::new(&known, QueryParameters::Given(&[]));
    binder.lost_columns = Some(Vec::new());
    let read = read_columns(&binder.query(&syntax.statement.query)?.relation);
    let first_read = |lost: &Arc<Table>| {
        read.iter().find(|(table, _)| *table == lost.id).map(|&(_, column)| lost.fields[column].name.clone())
    };
    let missing = binder.lost_columns.iter().flatten().find_map(first_read);
    missing.map_or(Ok(()), |name| Err(Error::new(Code::UndefinedColumn, format!("column \"{name}\" does not exist"))))
}
