//! Stops a source of release 0.2.0 whose `text` columns stand for types that are compared in another way.
//!
//! That release gave `text` to every type that it lacked, and did not record whether a user had chosen it. So the user is
//! asked once. See `journal/bugs/bug-replicated-types-compare-as-text.md`.

use deltaflow_catalog::{Catalog, PostgresInflow};
use deltaflow_model::{Code, Error, Result, Type};

use super::definitions::{known_table, same_column};
use super::publication::PublishedTable;
use super::types::{bound_type, local_type};
use crate::context::required_table;

/// Fails if any column has the type that 0.2.0 chose and that this release would not, unless the user has asked for a
/// snapshot since. The message lists them all.
pub(super) fn check_text_is_confirmed(
    catalog: &Catalog,
    inflow: &PostgresInflow,
    published: &[PublishedTable],
) -> Result<()> {
    let state = &inflow.state;
    if state.is_text_confirmed || inflow.snapshots_requested != state.requests_served {
        return Ok(());
    }
    let mut names = Vec::new();
    for PublishedTable { definition, .. } in published {
        let Some(known) = known_table(state, published, definition) else { continue };
        let table = required_table(catalog, &known.name)?;
        for (old, target) in known.upstream.columns.iter().zip(&known.targets) {
            let Some((new, target)) = same_column(definition, old).zip(*target) else { continue };
            let chosen = old.type_name.as_ref().and_then(|name| bound_type(name, old)).unwrap_or(Type::Text);
            if table.fields[target].ty == chosen && local_type(catalog, new) != Some(chosen) {
                names.push(format!("{}.{}", known.name, new.name));
            }
        }
    }
    if names.is_empty() {
        return Ok(());
    }
    let message = format!(
        "these columns are plain text here, and so are not compared and sorted as in PostgreSQL: {}. To give them their own \
         types or leave them out, drop the source and its tables, and create it again. To keep them as text, run ALTER SOURCE \
         ... RESNAPSHOT",
        names.join(", ")
    );
    Err(Error::new(Code::InvalidDefinition, message))
}

#[cfg(test)]
mod tests {
    use deltaflow_catalog::ReplicatedTable;
    use serde_json::json;

    use super::super::draft::CatalogDraft;
    use super::*;

    #[test]
    fn text_that_an_earlier_release_chose_stops_the_source_until_it_is_confirmed() {
        let mut draft = CatalogDraft::of(&Catalog::default());
        draft.run("CREATE TABLE t (note text, declared text, urgency text, email text, host text, doc text)").unwrap();
        let column = |name: &str, type_name: Option<&str>| {
            let labels = json!({"schema": "public", "name": "urgency", "labels": ["low", "high"], "is_array": false});
            json!({"name": name, "number": 1, "type_oid": 1, "type_modifier": -1, "type_name": type_name,
                "is_key": false, "names_objects": false, "enum_type": (name == "urgency").then_some(labels)})
        };
        let columns = [
            column("note", Some("text")),
            column("declared", Some("integer")),
            column("urgency", None),
            column("email", None),
            column("host", Some("inet")),
            column("doc", Some("xml")),
        ];
        let table = json!({"oid": 1, "schema": "public", "name": "t", "last_column": 6, "columns": columns,
            "descendants": [], "last_defaulted_column": 0, "partitions": [], "files": [], "catalog_rows": "",
            "locales": {}});
        let published: [PublishedTable; 1] = [serde_json::from_value(table).unwrap()];
        let mut inflow = PostgresInflow::default();
        inflow.state.tables.push(ReplicatedTable {
            name: "t".into(),
            staging: None,
            is_filled: true,
            upstream: published[0].definition.clone(),
            targets: (0..6).map(Some).collect(),
            union: None,
        });
        let check = |inflow: &PostgresInflow| check_text_is_confirmed(&draft.catalog, inflow, &published);
        assert!(check(&inflow).unwrap_err().message.contains(": t.urgency, t.email, t.host. To"));
        check(&PostgresInflow { snapshots_requested: 1, ..inflow.clone() }).unwrap();
        inflow.state.is_text_confirmed = true;
        check(&inflow).unwrap();
    }
}
