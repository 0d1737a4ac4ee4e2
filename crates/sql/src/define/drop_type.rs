//! `DROP TYPE`.
//!
//! Invariant: no table, view, default or constraint is left that has or names a type which is dropped.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Item, NameEdit};
use deltaflow_model::{Code, EnumType, Error, Result, Table};
use itertools::Itertools;

use super::drop::drop_all;
use super::rules::RulePlace;

/// The edits that drop these `types`, and with `cascade` the views, defaults and constraints that use them. A table's column
/// cannot be dropped, so even `cascade` fails for a type that one has.
pub(super) fn drop_types(catalog: &Catalog, types: &[&'static EnumType], cascade: bool) -> Result<Vec<Edit>> {
    let doomed = |ty: &EnumType| types.iter().copied().find(|it| it.id() == ty.id());
    let refusal = |ty: &EnumType, detail: String| {
        let message = format!("cannot drop type \"{}\" because other objects depend on it", ty.name());
        Error::new(Code::DependentObjects, message).with_detail(detail)
    };
    let check_cascades = |ty, user: String| {
        let hint = "Use DROP ... CASCADE to drop the dependent objects too.";
        if cascade { Ok(()) } else { Err(refusal(ty, format!("It is used by {user}.")).with_hint(hint)) }
    };

    let mut edits = Vec::new();
    for table in catalog.tables() {
        if let Some((field, ty)) = table.fields.iter().find_map(|it| Some((it, doomed(it.ty.enum_type()?)?))) {
            let detail = format!("Column \"{}\" of \"{}\" has that type.", field.name, table.name);
            return Err(refusal(ty, detail).with_hint("Drop that table first."));
        }
        let mut kept = None;
        for (place, rule) in RulePlace::all_in(table) {
            if let Some(ty) = rule.names.iter().flat_map(|names| names.types.values()).find_map(|ty| doomed(ty)) {
                check_cascades(ty, place.title(table))?;
                place.remove(kept.get_or_insert_with(|| Table::clone(table)));
            }
        }
        edits.extend(kept.map(|table| Edit::SetRules(Arc::new(table))));
    }

    let mut views = BTreeSet::new();
    // A shadow view or a live query ends by itself, and keeps its own copy of the type until then.
    for view in
        catalog.items().filter_map(Item::as_view).filter(|it| !it.is_shadow() && catalog.get(&it.name).is_some())
    {
        let of_columns = view.fields.iter().filter_map(|field| field.ty.enum_type());
        if let Some(ty) = of_columns.chain(view.resolution.types.values().copied()).find_map(doomed) {
            check_cascades(ty, format!("view \"{}\"", view.name))?;
            views.insert(view.name.as_str());
        }
    }
    edits.extend(drop_all(catalog, views, "view", cascade)?);
    edits.extend(types.iter().map(|ty| ty.name()).unique().map(|name| Edit::Names(NameEdit::DropType(name.into()))));
    Ok(edits)
}
