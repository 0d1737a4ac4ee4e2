//! `EXPLAIN` of a lookup.

use deltaflow_catalog::Catalog;
use deltaflow_ir::Node;
use deltaflow_model::{Field, SortKey};
use itertools::Itertools;

use super::{BoundPlan, KeyValues, LookupInput, LookupPlan, LookupSource, ProbePlan};

impl LookupPlan {
    /// Prints the probes in the order in which they are made. `catalog` is the one that the plan was made for.
    pub fn describe(&self, catalog: &Catalog) -> String {
        let lines =
            self.inputs.iter().filter_map(LookupInput::as_probe).map(|probe| self.describe_probe(catalog, probe));
        let is_rowwise = self.graph.iter().all(|(_, node)| matches!(node, Node::Table(_) | Node::Map { .. }));
        let rest = if is_rowwise { "" } else { "\n  Run the query once over those rows" };
        format!("Lookup\n{}{rest}\n", lines.format("\n"))
    }

    fn describe_probe(&self, catalog: &Catalog, probe: &ProbePlan) -> String {
        let (name, fields) = probe.source.name_and_fields(catalog);
        let terms = probe.shape.terms(probe.layouts.len());
        let equalities = probe.prefix.iter().zip(&terms).map(|(values, term)| {
            let column = column_name(fields, term.column);
            match values {
                KeyValues::Listed(list) if list.len() == 1 => format!("{column} = {}", list[0]),
                KeyValues::Listed(list) => format!("{column} in ({})", list.iter().format(", ")),
                &KeyValues::Column { input, column: other } => match self.inputs[input].as_probe() {
                    Some(earlier) => {
                        let (name, fields) = earlier.source.name_and_fields(catalog);
                        format!("{column} = each {name}.{}", column_name(fields, other))
                    }
                    None => format!("{column} = each listed value"),
                },
            }
        });
        let bounds = [(&probe.start, false), (&probe.end, true)].into_iter().filter_map(|(bound, is_end)| {
            let BoundPlan { values, is_inclusive, .. } = bound.as_ref()?;
            let term = terms[probe.prefix.len()];
            let sign = if is_end != term.descending { "<" } else { ">" };
            let or_equal = if *is_inclusive { "=" } else { "" };
            Some(format!("{} {sign}{or_equal} {}", column_name(fields, term.column), values[0]))
        });
        let conditions = equalities.chain(bounds).join(" AND ");

        let term_name = |term: &SortKey| column_name(fields, term.column) + if term.descending { " desc" } else { "" };
        let declared_terms = terms.iter().take(probe.shape.key.len() + probe.shape.order.len());
        let kind = if let LookupSource::View(_) = probe.source { "view" } else { "table" };
        let mut line = format!("  Probe {kind} {name} by ({})", declared_terms.map(term_name).format(", "));
        if !conditions.is_empty() {
            line += &format!(" where {conditions}");
        }
        if let Some((is_backwards, (limit, offset))) = probe.reads_backwards.zip(self.limit) {
            let end = if is_backwards { "last" } else { "first" };
            line += &format!(", taking the {end} {}", limit.saturating_add(offset));
        }
        line
    }
}

impl LookupSource {
    fn name_and_fields(self, catalog: &Catalog) -> (&str, &[Field]) {
        let found = match self {
            Self::Table { id, .. } => catalog.table(id).map(|table| (&*table.name, &*table.fields)),
            Self::View(id) => catalog.view(id).map(|view| (&*view.name, &*view.fields)),
        };
        found.expect("a lookup reads what its catalog has")
    }
}

/// A column that only a view's order needs has no name.
fn column_name(fields: &[Field], column: usize) -> String {
    fields.get(column).map_or_else(|| format!("#{column}"), |field| field.name.clone())
}
