//! Chooses the type that a replicated column has here, and keeps the labels of enums in step with PostgreSQL's.
//!
//! Invariant: a column that the source creates is compared and sorted as it is upstream. One that would not be is
//! replicated only into a column that a user has declared.

use deltaflow_catalog::{Catalog, UpstreamColumn, UpstreamEnum, full_name, split_name};
use deltaflow_model::{Code, EnumType, Error, Result, Type};
use itertools::Itertools;

use super::draft::CatalogDraft;
use crate::postgres::{identifier, literal};

/// The types that tables here lack, and that PostgreSQL compares as it does text, or does not sort at all.
const KEPT_AS_TEXT: [&str; 7] = ["name", "\"char\"", "refcursor", "point", "polygon", "xml", "jsonpath"];

/// The type that a new column gets here, or `None` if no type here behaves as its own does. An enum must have been
/// [created](CatalogDraft::provide_enum).
pub(super) fn local_type(catalog: &Catalog, column: &UpstreamColumn) -> Option<Type> {
    if let Some(upstream) = &column.enum_type {
        let ty = Type::Enum(catalog.namespace().types.get(&full_name(&upstream.schema, &upstream.name))?);
        return if upstream.is_array { ty.array() } else { Some(ty) };
    }
    let name = column.type_name.as_deref()?;
    let bound = |name: &str| bound_type(name, column);
    if KEPT_AS_TEXT.contains(&name) { Some(Type::Text) } else { bound(name).or_else(|| bound(&unlimited(name))) }
}

/// The type that has exactly this `name` here, if `column` can have it.
pub(super) fn bound_type(name: &str, column: &UpstreamColumn) -> Option<Type> {
    let key = if column.is_key { "PRIMARY KEY" } else { "" };
    let mut draft = CatalogDraft::of(&Catalog::default());
    draft.run(&format!("CREATE TABLE t (c {name} {key})")).ok()?;
    Some(draft.catalog.get("t")?.fields()[0].ty)
}

/// The name of the type that holds all the values of the type `name`, such as `interval[]` for `interval day[]`.
fn unlimited(name: &str) -> String {
    let array = if name.ends_with("[]") { "[]" } else { "" };
    match name.split_once('(').and_then(|(base, rest)| Some((base, rest.split_once(')')?.1))) {
        _ if name.starts_with("interval") => format!("interval{array}"),
        Some(("character", _)) => format!("bpchar{array}"),
        Some((base, rest)) => format!("{base}{rest}"),
        None => name.into(),
    }
}

/// The name of a type in SQL.
pub(super) fn sql_name(ty: Type) -> String {
    let Some(definition) = ty.enum_type() else { return ty.to_string() };
    format!("{}{}", qualified(definition.name()), if ty.element().is_some() { "[]" } else { "" })
}

/// A full name in SQL.
pub(super) fn qualified(name: &str) -> String {
    <[&str; 2]>::from(split_name(name)).map(identifier).join(".")
}

impl CatalogDraft {
    /// Creates an enum with the name and the labels of `upstream`, unless a type has that name.
    pub(super) fn provide_enum(&mut self, upstream: &UpstreamEnum) -> Result<()> {
        let name = full_name(&upstream.schema, &upstream.name);
        if self.catalog.namespace().types.contains_key(&name) {
            return Ok(());
        }
        let labels = upstream.labels.iter().map(|label| literal(label)).join(", ");
        self.provide_schema_of(&name)?;
        self.run(&format!("CREATE TYPE {} AS ENUM ({labels})", qualified(&name)))
    }

    /// Gives the enum `local` each label of `upstream` that it lacks. Fails if the two sort their labels differently.
    /// A label that has been renamed upstream stays here beside its new name, and no row has it.
    pub(super) fn follow_labels(&mut self, local: &EnumType, upstream: &UpstreamEnum) -> Result<()> {
        let local = self.catalog.namespace().types[local.name()];
        let has = |label: &&String| local.value(label).is_some();
        if !upstream.labels.iter().filter_map(|label| local.value(label)).is_sorted() {
            let message = format!(
                "type \"{}\" has its labels in another order than PostgreSQL's {}.{}; create the type and the table anew",
                local.name(),
                upstream.schema,
                upstream.name
            );
            return Err(Error::new(Code::InvalidDefinition, message));
        }
        for (position, label) in upstream.labels.iter().enumerate().filter(|(_, label)| !has(label)) {
            // Labels are added in order, so this one comes after all the earlier ones if it goes just before the next
            // that is known, or at the end.
            let next = upstream.labels[position..].iter().find(has);
            let place = next.map_or(String::new(), |next| format!("BEFORE {}", literal(next)));
            self.run(&format!("ALTER TYPE {} ADD VALUE {} {place}", qualified(local.name()), literal(label)))?;
        }
        Ok(())
    }
}
