//! `DROP TABLE`, `DROP VIEW` and `DROP MATERIALIZED VIEW`.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, Edit, Item};
use deltaflow_model::{Code, Error, Result};
use sqlparser::ast::{ObjectName, ObjectType};

use crate::errors::unsupported;
use crate::{Statement, names};

pub(crate) fn drop(
    catalog: &Catalog,
    object: ObjectType,
    targets: &[ObjectName],
    if_exists: bool,
    cascade: bool,
) -> Result<Statement> {
    let (tag, kind) = match object {
        ObjectType::Table => ("DROP TABLE", "table"),
        ObjectType::View => ("DROP VIEW", "view"),
        ObjectType::MaterializedView => ("DROP MATERIALIZED VIEW", "materialized view"),
        other => return Err(unsupported(format_args!("DROP {other}"))),
    };
    let mut doomed = BTreeSet::new();
    for target in targets {
        match names::relation(catalog, target).and_then(|name| names::look_up(catalog, &name)) {
            Ok(item) if names::kind_of(item) == kind => doomed.insert(item.name()),
            Ok(item) => {
                let hint = format!("Use DROP {}.", names::kind_of(item).to_uppercase());
                return Err(names::wrong_kind(item, kind).with_hint(hint));
            }
            Err(_) if if_exists => continue,
            Err(error) => return Err(error),
        };
    }
    Ok(Statement::Define { tag, edits: drop_all(catalog, doomed, kind, cascade)? })
}

/// The edits that drop the `doomed` tables and views, which are of this `kind`, and with `cascade` all that depends on
/// them.
pub(super) fn drop_all<'a>(
    catalog: &'a Catalog,
    mut doomed: BTreeSet<&'a str>,
    kind: &str,
    cascade: bool,
) -> Result<Vec<Edit>> {
    // Each view comes after all that it reads, so one pass finds indirect dependents too.
    for view in catalog.items().filter_map(Item::as_view) {
        let Some(needed) = view.dependencies.iter().find(|name| doomed.contains(name.as_str())) else { continue };
        if doomed.insert(&view.name) && !cascade && !view.is_shadow() {
            let message = format!("cannot drop {kind} \"{needed}\" because other objects depend on it");
            return Err(Error::new(Code::DependentObjects, message)
                .with_detail(format!("View \"{}\" depends on \"{needed}\".", view.name))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
    }
    let newest_first = catalog.items().rev().map(Item::name).filter(|name| doomed.contains(name));
    // Without `CASCADE`, the catalog itself refuses to drop what a connector needs.
    let stranded =
        catalog.connectors().filter(|it| cascade && it.dependencies().iter().any(|name| doomed.contains(name)));
    let edits =
        stranded.map(|it| Edit::Disconnect(it.name.clone())).chain(newest_first.map(|name| Edit::Drop(name.into())));
    Ok(edits.collect())
}
