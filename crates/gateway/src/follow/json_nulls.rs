//! Adds up the rows that differ only in what JSON cannot show, so that no line has one row twice.
//!
//! In JSON, SQL's null and the `json` or `jsonb` value `null` are both written as `null`.

use deltaflow_cluster::{ChangeSet, RowSorter, RowStore};
use deltaflow_model::{Chunk, Column, Field, Layout, Type, Value, ValueRef};
use deltaflow_scalar::array;

/// Whether a column of this type holds JSON, or arrays of it.
pub(super) fn holds_json(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Json | Type::Jsonb)
}

/// The changes with SQL's null in place of JSON's, or `None` if they have none of JSON's. `fields` are the columns that
/// subscribers see. This reads all the rows, and may sort them through the disk.
pub(super) fn merged(changes: &ChangeSet, fields: &[Field], store: &RowStore) -> Option<ChangeSet> {
    let chunks = || changes.rows.stream_leading(fields.len());
    let has_null = |(column, field): (&Column, &Field)| {
        holds_json(field.ty) && column.iter().any(|value| without_nulls(value, field.ty).is_some())
    };
    let first = chunks().find(|rows| rows.columns().iter().zip(fields).any(has_null))?;
    let mut sorter = RowSorter::new(store, &first);
    chunks().for_each(|rows| sorter.push(with_sql_nulls(&rows, fields)));
    Some(ChangeSet { rows: sorter.finish(), errors: changes.errors.clone() })
}

fn with_sql_nulls(rows: &Chunk, fields: &[Field]) -> Chunk {
    let replace = |(column, field): (&Column, &Field)| {
        if !holds_json(field.ty) {
            return column.clone();
        }
        let replaced = Vec::from_iter(column.iter().map(|value| without_nulls(value, field.ty)));
        let values =
            column.iter().zip(&replaced).map(|(value, replaced)| replaced.as_ref().map_or(value, Value::as_ref));
        Column::from_values(Layout::Bytes, values)
    };
    rows.with_columns(rows.columns().iter().zip(fields).map(replace).collect())
}

/// The value with SQL's null in place of JSON's, or `None` if it has none of JSON's.
fn without_nulls(value: ValueRef<'_>, ty: Type) -> Option<Value> {
    let is_null = |value: ValueRef<'_>| matches!(value, ValueRef::Bytes(json) if json.trim_ascii() == b"null");
    match value {
        ValueRef::Bytes(bytes) if ty.element().is_some() => {
            let elements = array::elements(bytes, ty);
            let replaced = elements.clone().map(|element| if is_null(element) { ValueRef::Null } else { element });
            elements.clone().any(is_null).then(|| array::of(replaced))
        }
        _ => is_null(value).then_some(Value::Null),
    }
}
